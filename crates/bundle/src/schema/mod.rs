//! What the objects of each class store, and whether other code can read them.
//!
//! The compiler describes each class with a [`Declaration`]. The directory compares the declarations with the
//! [`ClassHistory`] of the deployed bundle, and stores the extended history in the new bundle. So the history reaches
//! every engine and every backup together with the code.

mod assignability;
mod comparison;
mod derived_initializers;
mod flow;
pub(crate) mod format_1;
mod history;
mod initializers;
mod messages;
mod ownership;
mod paths;
mod pending_migrations;
mod plan;
mod refinement;
mod rewrites;
mod skipped_versions;
mod source_changes;
mod statement_details;
mod step_interactions;
mod type_only_modules;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::{
    derived_initializers::InitializerInputs, flow::*, history::*, initializers::*, messages::*, pending_migrations::*,
    plan::*, statement_details::*,
};
use crate::{Guard, GuardId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// In the order of [`crate::Bundle::classes`].
    pub declarations: Vec<Declaration>,
    /// Of every class that was ever deployed. Empty in the compiler's output and in format 1.
    pub histories: Vec<ClassHistory>,
    /// By the names of the class and of the field or method. A member with the default details is absent.
    #[serde(skip)]
    pub members: BTreeMap<(String, String), MemberDetails>,
    /// Empty in the compiler's output.
    #[serde(skip)]
    pub messages: MessageHistory,
    /// Whether it was compiled to format 1 or 2, which have no `members`.
    #[serde(skip)]
    pub has_earlier_format: bool,
    /// Whether it may replace a bundle of format 1 or 2 that has other code. False in a stored bundle.
    #[serde(skip)]
    pub accepts_changed_source: bool,
    /// By the name of the class.
    #[serde(skip)]
    pub initializers: BTreeMap<String, Initializers>,
    /// The [`ValueType::enum_names`] of [`crate::Bundle::guards`].
    #[serde(skip)]
    pub parameter_enum_names: EnumNames,
    /// By the key in [`ValueType::enum_members`]. It has only the merged and the ambient members.
    #[serde(skip)]
    pub enum_member_origins: BTreeMap<String, EnumMemberOrigin>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EnumMemberOrigin {
    /// It is not in the enum's first declaration, so the guards of formats 1 and 2 lack it.
    pub is_merged: bool,
    /// Its declaration has no code, so the modules of format 1 lack it.
    pub is_ambient: bool,
    /// Its module only supplies types, so only the modules of format 1 can have it.
    pub is_type_only: bool,
}

pub type EnumNames = BTreeMap<GuardId, BTreeSet<String>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberDetails {
    /// Its type has a part that the compiler of format 2 missed, such as a nested cast or an argument of a base class.
    pub is_refined: bool,
    /// The field starts without a part of its type, as in `{} as Totals`, so the code must expect that.
    pub is_asserted: bool,
    /// Only `declare` or a merged interface declares the field, so formats 1 and 2 lack it.
    pub is_ambient: bool,
    /// The [`ValueType::enum_members`] of a method's parameters.
    pub enum_members: BTreeMap<String, Guard>,
}

/// The skipped fields that describe upgrades, as format 3 appends them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UpgradeDetails {
    initializers: BTreeMap<String, Initializers>,
    /// Those of the declarations, and then those of the histories.
    flows: Vec<Option<Flow>>,
    generations: Vec<GenerationDetails>,
    /// In the order of [`Schema::iter_enum_names_mut`]. Missing ones at the end are empty.
    enum_names: Vec<EnumNames>,
}

impl Schema {
    pub(crate) fn collect_upgrade_details(&self) -> UpgradeDetails {
        let generations = self.histories.iter().flat_map(|history| &history.generations);
        let shapes = generations.clone().flat_map(|generation| &generation.shapes);
        let migrations = (self.declarations.iter().flat_map(|declaration| &declaration.migration))
            .chain(shapes.flat_map(|shape| &shape.migrations).map(|(_, migration)| migration));
        let fields = self.declarations.iter().flat_map(|declaration| &declaration.fields);
        let declared_type_count = fields.flat_map(|field| field.content.list_types()).count();
        let mut enum_names: Vec<_> = self.clone().iter_enum_names_mut().map(std::mem::take).collect();
        let used_count = enum_names.iter().rposition(|names| !names.is_empty()).map_or(0, |index| index + 1);
        enum_names.truncate(used_count.max(declared_type_count));
        UpgradeDetails {
            enum_names,
            initializers: self.initializers.clone(),
            flows: migrations.map(|migration| migration.flow.clone()).collect(),
            generations: generations.map(|generation| generation.details.clone()).collect(),
        }
    }

    /// Reverses [`Self::collect_upgrade_details`].
    pub(crate) fn set_upgrade_details(&mut self, details: UpgradeDetails) {
        let UpgradeDetails { initializers, flows, generations, enum_names } = details;
        self.initializers = initializers;
        self.iter_enum_names_mut().zip(enum_names).for_each(|(target, names)| *target = names);
        let generations = self.histories.iter_mut().flat_map(|history| &mut history.generations).zip(generations);
        let shapes = generations.flat_map(|(generation, details)| {
            generation.details = details;
            &mut generation.shapes
        });
        let migrations = (self.declarations.iter_mut().flat_map(|declaration| &mut declaration.migration))
            .chain(shapes.flat_map(|shape| &mut shape.migrations).map(|(_, migration)| migration));
        migrations.zip(flows).for_each(|(migration, flow)| migration.flow = flow);
    }

    /// Iterates over those of the declared fields, of the parameters, of the histories and of the earlier signatures.
    fn iter_enum_names_mut(&mut self) -> impl Iterator<Item = &mut EnumNames> {
        fn iter_field_names(field: &mut FieldShape) -> impl Iterator<Item = &mut EnumNames> {
            field.content.list_types_mut().into_iter().map(|value_type| &mut value_type.enum_names)
        }
        let declared_fields = self.declarations.iter_mut().flat_map(|declaration| &mut declaration.fields);
        let generations = self.histories.iter_mut().flat_map(|history| &mut history.generations);
        let stored_fields = generations.flat_map(|generation| {
            generation.shapes.iter_mut().flat_map(|shape| &mut shape.fields).chain(&mut generation.undeclared_fields)
        });
        (declared_fields.flat_map(iter_field_names))
            .chain([&mut self.parameter_enum_names])
            .chain(stored_fields.flat_map(iter_field_names))
            .chain(self.messages.signatures.iter_mut().map(|earlier| &mut earlier.signature.arguments.enum_names))
    }

    pub fn get_member(&self, class_name: &str, member_name: &str) -> Option<&MemberDetails> {
        self.members.get(&(class_name.to_owned(), member_name.to_owned()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Including the inherited ones, and those that only an assignment in a constructor creates.
    pub fields: Vec<FieldShape>,
    /// Whether the class itself has a `static version`.
    pub declares_version: bool,
    /// Describes the `migrate` that runs when the version of this class rises.
    pub migration: Option<Migration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldShape {
    pub name: String,
    pub origin: FieldOrigin,
    pub content: Content,
}

/// Where a field's first value comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldOrigin {
    Initializer,
    /// The constructor sets it, and the code does not expect `undefined`.
    Constructor,
    /// It can start as `undefined`.
    None,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    Value(ValueType),
    Counter { min: Bound, max: Bound },
    Map { key: ValueType, value: ValueType },
    List(ValueType),
}

/// A bound of a `Counter`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    Absent,
    Constant(f64),
    /// What format 2 has instead of [`Self::Source`].
    Computed,
    /// The source does not show whether there is one.
    Unknown,
    /// The hash of the code that computes it. The result can differ between objects.
    Source([u8; 8]),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueType {
    /// They refer only to each other. The first one is the type.
    pub guards: Vec<Guard>,
    /// The literal of each member of the enums in the type, by a name such as `Status.Sold`. A constant object
    /// whose values are a type counts as an enum, and so do the labels of a tuple.
    pub enum_members: BTreeMap<String, Guard>,
    /// The enums that supply the literals of a guard, if the compiler knows them all. The `rest` of a `Record` has those of
    /// its keys. Empty before format 3.
    #[serde(skip)]
    pub enum_names: EnumNames,
}

/// What the source of a `migrate` method shows, including the methods, functions and constants that it uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// Identifies the source.
    pub hash: [u8; 8],
    /// The property names and strings in it, each with the highest `fromVersion` that the conditions around it allow.
    pub used_names: BTreeMap<String, u32>,
    /// The property names that it assigns or deletes.
    pub assigned_names: BTreeSet<String>,
    /// `None` before format 3.
    #[serde(skip)]
    pub flow: Option<Flow>,
}

impl Migration {
    pub fn new(source: &str, used_names: BTreeMap<String, u32>, assigned_names: BTreeSet<String>) -> Self {
        let hash = hash_words(source.split_whitespace().chain(used_names.keys().map(String::as_str)));
        Self { hash, used_names, assigned_names, flow: None }
    }

    /// Returns whether it contains `super.migrate`.
    pub fn calls_base(&self) -> bool {
        self.used_names.contains_key("migrate")
    }

    pub fn uses_name(&self, name: &str, from_version: u32) -> bool {
        self.used_names.get(name).is_some_and(|&max_version| from_version <= max_version)
    }
}

impl Bound {
    pub fn from_number(number: f64) -> Self {
        if number.is_finite() { Self::Constant(number) } else { Self::Absent }
    }
}

impl ValueType {
    pub const ROOT: GuardId = GuardId(0);

    pub fn new(guards: Vec<Guard>) -> Self {
        Self { guards, enum_members: BTreeMap::new(), enum_names: BTreeMap::new() }
    }

    pub fn new_unknown() -> Self {
        Self::new(vec![Guard::Any])
    }

    /// Returns whether it says nothing about its values.
    pub fn is_unchecked(&self) -> bool {
        self.guards == [Guard::Any]
    }

    fn has_valid_indexes(&self) -> bool {
        self.guards
            .iter()
            .flat_map(Guard::list_children)
            .chain([Self::ROOT])
            .all(|id| (id.0 as usize) < self.guards.len())
    }
}

impl Content {
    pub fn list_types(&self) -> Vec<&ValueType> {
        match self {
            Self::Value(value) | Self::List(value) => vec![value],
            Self::Map { key, value } => vec![key, value],
            Self::Counter { .. } => Vec::new(),
        }
    }

    fn list_types_mut(&mut self) -> Vec<&mut ValueType> {
        match self {
            Self::Value(value) | Self::List(value) => vec![value],
            Self::Map { key, value } => vec![key, value],
            Self::Counter { .. } => Vec::new(),
        }
    }
}

impl Declaration {
    pub(crate) fn has_valid_indexes(&self) -> bool {
        self.fields.iter().flat_map(|field| field.content.list_types()).all(ValueType::has_valid_indexes)
    }
}

/// Returns the [`ValueType::enum_members`] that show an exchange of the `labels` of a tuple.
pub fn describe_tuple_labels(labels: &[&str]) -> Vec<(String, Guard)> {
    let tuple_name = Vec::from_iter(BTreeSet::from_iter(labels.iter().copied())).join(", ");
    let describe_label = |(index, label)| (format!("[{tuple_name}].{label}"), Guard::NumberLiteral(index as f64));
    labels.iter().enumerate().map(describe_label).collect()
}

/// Returns the name of a field as the source writes it: `#x` for `#C.x`.
pub fn format_field_name(stored_name: &str) -> String {
    let private_name = stored_name.strip_prefix('#').and_then(|name| name.split_once('.'));
    private_name.map_or_else(|| stored_name.to_owned(), |(_, name)| format!("#{name}"))
}

/// Which of the two members a class declares itself.
#[derive(Clone, Copy)]
pub struct UpgradeMembers {
    pub has_version: bool,
    pub has_migrate: bool,
}

/// Returns the index of the class whose `migrate` runs when the version of `lineage[0]` rises. The other elements are
/// its ancestors, the parent first.
///
/// A class without a `migrate` uses an inherited one only if no ancestor has a version. It would otherwise run twice.
pub fn find_migration_owner(lineage: &[UpgradeMembers]) -> Option<usize> {
    let owner = lineage.iter().position(|class| class.has_migrate)?;
    let last_versioned = lineage.iter().rposition(|class| class.has_version);
    (owner == 0 || last_versioned == Some(0)).then_some(owner)
}
