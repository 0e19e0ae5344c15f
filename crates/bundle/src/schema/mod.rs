//! What the objects of each class store.
//!
//! The compiler describes each class with a [`Declaration`]. A [`crate::DeployPlan`] compares those with the active
//! deploy's, and stores the resulting [`ClassGenerations`] in the new bundle. So they reach every engine and every
//! backup together with the code.

mod added_subclasses;
pub(crate) mod assignability;
mod compaction;
mod enumerations;
pub(crate) mod field_enums;
mod generations;
mod messages;
mod pattern_labels;
mod removed_properties;
mod reservations;
mod string_patterns;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

pub use self::{
    enumerations::*, generations::*, messages::*, pattern_labels::describe_pattern_labels,
    removed_properties::RemovedProperties, reservations::*,
};
use crate::{Guard, GuardId, describe_guard, legacy};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// In the order of [`crate::Bundle::classes`].
    pub declarations: Vec<Declaration>,
    /// All that the source declares, whether or not a type of a field names them.
    pub enumerations: Vec<Enumeration>,
    /// The [`ValueType::enum_names`] of [`crate::Bundle::guards`].
    pub parameter_enum_names: EnumNames,
    pub precision: Precision,
    /// Whether only built-in classes have a `static queries`. Releases up to 0.4.0 did not record it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_query_list: bool,
    /// By the name of the class. This field and the following ones are empty in the compiler's output.
    pub generations: BTreeMap<String, ClassGenerations>,
    /// The `enumerations` with which the objects of the source generations were written.
    pub source_enumerations: Vec<Enumeration>,
    /// The members of `enumerations` that earlier deploys removed, and whose names and values no member has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_enum_members: Vec<Enumeration>,
    /// Each has the name of its class. Only a candidate has any: its plan moves them to `generations`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requested_sources: Vec<(String, RequestedSource)>,
    /// The names of the classes that only earlier deploys had.
    pub removed_classes: BTreeSet<String>,
    pub messages: MessageHistory,
    /// Present while objects may have been written last under a bundle of format 1 to 3.
    pub legacy: Option<legacy::Schema>,
}

/// How much of the source the compiler of a bundle has recorded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precision {
    #[default]
    Complete,
    /// Format 3 has no [`Schema::enumerations`].
    TypesOnly,
    /// Formats 1 and 2 also lack some fields. The first has no types, and the second misses parts of some.
    Approximate,
}

/// The literal of each member, by a name such as `Status.Sold`.
pub type EnumMembers = BTreeMap<String, Guard>;
pub type EnumNames = BTreeMap<GuardId, BTreeSet<String>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Including the inherited ones, and those that only an assignment in a constructor creates.
    pub fields: Vec<FieldShape>,
    /// The names of its methods and accessors, including the inherited ones. `None` up to release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_names: Option<BTreeSet<String>>,
    /// Whether the class itself has a `static version`, or a function in `static migrations`.
    pub declares_version: bool,
    /// Whether a `migrate` runs when the version of this class rises. The compiler generates it from `static migrations`.
    pub has_migration: bool,
    /// The keys of the class's own `static migrations`. `None` up to release 0.5.0, whose applications wrote `migrate` themselves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration_versions: Option<BTreeSet<u32>>,
    /// The [`ValueType::enum_members`] of the parameters, by the name of the method. Empty ones are absent.
    pub parameter_enum_members: BTreeMap<String, EnumMembers>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldShape {
    pub name: String,
    pub origin: FieldOrigin,
    pub content: Content,
    /// The field starts without a part of its type, as in `{} as Totals`, so the code must expect that.
    pub is_asserted: bool,
    /// All that the field can hold: each collection, a `Counter` for each pair of bounds that a constructor gives it, and
    /// one type for its plain values. `content` has only one of those, and lacks parts of some types. It is empty if `content`
    /// is complete, and `None` up to release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alternatives: Option<Vec<Content>>,
    /// Whether a class of a `vatline:` module declares it. Those store nothing that they do not declare.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_built_in: bool,
    /// For a collection of a built-in class with several calls of `create`, its content under the type arguments of each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub instantiations: Vec<Content>,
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
    /// Those of each [`Enumeration`] in the type.
    pub enum_members: EnumMembers,
    /// The enums that supply the literals of a guard, if the compiler knows them all. The `rest` of a `Record` has those of
    /// its keys. Empty before format 3.
    pub enum_names: EnumNames,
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

    pub fn is_collection(&self) -> bool {
        matches!(self, Self::Map { .. } | Self::List(_))
    }

    pub fn is_counter(&self) -> bool {
        matches!(self, Self::Counter { .. })
    }

    pub fn is_plain(&self) -> bool {
        matches!(self, Self::Value(_))
    }

    pub fn has_same_kind(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    /// Returns the names of the properties of all object types in it.
    pub(crate) fn list_property_names(&self) -> BTreeSet<&str> {
        self.iter_property_names().collect()
    }

    fn iter_property_names(&self) -> impl Iterator<Item = &str> {
        let guards = self.list_types().into_iter().flat_map(|value_type| &value_type.guards);
        let properties = guards.flat_map(|guard| match guard {
            Guard::Object { properties, .. } => &properties[..],
            _ => &[],
        });
        properties.map(|(name, _)| name.as_str())
    }
}

impl FieldShape {
    /// Returns all that it can hold, as far as its compiler has recorded that.
    pub fn list_contents(&self) -> &[Content] {
        let alternatives = self.alternatives.as_deref().filter(|alternatives| !alternatives.is_empty());
        alternatives.unwrap_or(std::slice::from_ref(&self.content))
    }

    /// Returns [`Self::list_contents`] in TypeScript syntax.
    pub fn describe_type(&self) -> String {
        Vec::from_iter(self.list_contents().iter().map(Content::to_string)).join(" | ")
    }

    /// Returns whether code relies on the type of its entries. A built-in class only passes a caller's values on, and no
    /// application can convert them. So only a dry run checks those, and one of an earlier type cannot stop the object.
    pub fn has_interpreted_entries(&self) -> bool {
        !self.is_built_in
    }

    pub fn has_collection(&self) -> bool {
        self.list_contents().iter().any(Content::is_collection)
    }

    pub fn names_undefined(&self) -> bool {
        matches!(&self.content, Content::Value(value) if value.has_member(ValueType::ROOT, &Guard::Undefined))
    }

    /// Returns whether it has the same kind of content as `other`, or an unchecked one.
    pub(crate) fn may_hold_kind_of(&self, other: &Self) -> bool {
        self.list_contents().iter().any(|content| {
            other.list_contents().iter().any(|other| content.has_same_kind(other) && other.is_collection())
        }) || self.content.has_same_kind(&other.content)
            || matches!(&self.content, Content::Value(value) if value.is_unchecked())
    }

    /// Returns its name, and `name.property` for each property at any depth.
    pub(crate) fn list_paths(&self) -> Vec<String> {
        let properties =
            BTreeSet::from_iter(self.list_contents().iter().flat_map(Content::iter_property_names)).into_iter();
        properties.map(|property| format!("{}.{property}", self.name)).chain([self.name.clone()]).collect()
    }
}

impl Declaration {
    pub(crate) fn has_valid_indexes(&self) -> bool {
        let contents = self.fields.iter().flat_map(|field| field.list_contents().iter().chain([&field.content]));
        contents.flat_map(Content::list_types).all(ValueType::has_valid_indexes)
    }
}

/// Returns the name of a field as the source writes it: `#x` for `#C.x`.
pub fn format_field_name(stored_name: &str) -> String {
    let private_name = stored_name.strip_prefix('#').and_then(|name| name.split_once('.'));
    private_name.map_or_else(|| stored_name.to_owned(), |(_, name)| format!("#{name}"))
}

impl fmt::Display for ValueType {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&describe_guard(&self.guards, Self::ROOT))
    }
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Value(value) => value.fmt(formatter),
            Self::Map { key, value } => write!(formatter, "PersistentMap<{key}, {value}>"),
            Self::List(element) => write!(formatter, "PersistentList<{element}>"),
            Self::Counter { min, max } => {
                let bounds = [("min", min), ("max", max)].into_iter().filter_map(|(name, bound)| match bound {
                    Bound::Absent | Bound::Unknown => None,
                    Bound::Constant(value) => Some(format!("{name}: {value}")),
                    Bound::Computed => Some(format!("{name}: (computed)")),
                    Bound::Source(hash) => {
                        Some(format!("{name}: (computed by code with hash {:016x})", u64::from_be_bytes(*hash)))
                    }
                });
                match &*bounds.collect::<Vec<_>>().join(", ") {
                    "" => write!(formatter, "Counter"),
                    bounds => write!(formatter, "Counter with {{ {bounds} }}"),
                }
            }
        }
    }
}
