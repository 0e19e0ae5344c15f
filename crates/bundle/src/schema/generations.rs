//! The generations that the objects of a class can have, and the conversion between them.
//!
//! # Invariants
//! - A class has objects of its target generation and of at most one source, apart from [`Source::Legacy`].
//! - An object's versions are those of its generation. A revert raises them without rewriting any header.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::ClassId;

use super::{Content, FieldShape};
use crate::{Bundle, compute_class_id};

/// The number of the deploy that started a generation, or 0 for the first generation of a class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GenerationId(pub u32);

/// The objects of a class that have the same fields and versions. Each timeline counts those of each generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    /// The name and the version of each ancestor, the base class first, and then those of the class.
    pub versions: Vec<(String, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassGenerations {
    /// The generation of new and upgraded objects.
    pub target: Generation,
    /// The objects that the backfill of this deploy converts. The directory knows whether any remain.
    pub source: Option<Source>,
    /// The collections that may have entries of an earlier type. The engine checks each entry that is read.
    pub retyped_collections: BTreeSet<String>,
    /// The fields, and the nested properties as `field.property`, whose values releases up to 0.3.0 may have kept in
    /// the objects after a deploy removed them.
    pub stale_paths: BTreeSet<String>,
    /// Whether the class existed under a release up to 0.3.0. Release 0.1.0 recorded no removals, and the later ones did
    /// not record which classes it had. So an upgrade checks each new field for a stored value, even an optional one.
    #[serde(default)]
    pub may_have_stale_fields: bool,
    #[serde(default)]
    pub name_history: NameHistory,
}

/// The names whose meaning in stored objects can differ from their declarations. Release 0.4.0 recorded none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NameHistory {
    /// The fields, and the nested properties as `field.property`, that earlier deploys removed.
    pub removed_paths: BTreeSet<String>,
    /// The removed fields that return in the source's conversion without an `--accept-change`. Its migration must use them.
    pub returning_fields: BTreeSet<String>,
    /// For each of the `retyped_collections`, the properties that the object types of its entries have lost.
    pub removed_properties: BTreeMap<String, super::RemovedProperties>,
    /// The methods and accessors that deploys have added. An object can have an undeclared field with such a name.
    pub added_members: BTreeSet<String>,
    /// The fields whose previous type has [`super::Precision::Approximate`], unless an `--accept-change` names them. The
    /// dry run refuses an undeclared property in them, which the deploy may have renamed.
    pub unconfirmed_fields: BTreeSet<String>,
    /// Like `unconfirmed_fields`, but the previous deploy did not record them at all, so the field itself may be renamed.
    pub unrecorded_fields: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Generation(Conversion),
    Legacy(LegacyConversion),
}

/// What turns an object of the source generation into one of the target.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversion {
    pub generation: Generation,
    /// Those of `generation`.
    pub fields: Vec<FieldShape>,
    /// Whether `fields` have [`super::Precision::Approximate`].
    pub is_approximate: bool,
    /// The initializers of each of these fields run first, if the object has no value for it.
    pub initialized_fields: BTreeSet<String>,
    /// The name of each class whose `migrate` runs next, with its `fromVersion`, the base class first.
    pub steps: Vec<(String, u32)>,
    /// These must have no value afterwards.
    pub removed_fields: BTreeSet<String>,
    /// These must match their declarations afterwards.
    pub checked_fields: BTreeMap<String, FieldCheck>,
    /// For each field that gains an optional property, its stored contents, in which those properties are `undefined`. A
    /// guard allows undeclared properties, so a caller can have stored any value under such a name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub new_properties: BTreeMap<String, Vec<Content>>,
    /// For a task queue, the class and the name of each method that the deploy changes. The dry run refuses a task that
    /// replies to one of them and holds no reservation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub changed_replies: BTreeSet<(ClassId, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldCheck {
    /// No object in the value has a property that its type does not declare.
    Exact,
    AllowsUndeclared,
}

/// Objects that get the upgrade that [`super::Schema::legacy`] describes, and then join the target generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LegacyConversion {
    pub generations: Vec<GenerationId>,
    /// These must pass [`FieldCheck::AllowsUndeclared`] afterwards.
    pub checked_fields: BTreeSet<String>,
}

/// The argument of one `vatline deploy --convert`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestedSource {
    pub generation: Generation,
    pub fields: Vec<FieldShape>,
}

/// A class whose stored objects need a dry run and a backfill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backfill {
    pub class_name: String,
    pub class_id: ClassId,
    pub sources: Vec<GenerationId>,
}

impl GenerationId {
    /// Returns the column that counts the generation's objects in a timeline's `ClassCount` row.
    pub fn format_count_column(self, class_name: &str) -> String {
        match self {
            Self(0) => class_name.to_owned(),
            Self(id) => format!("{class_name}@{id}"),
        }
    }

    /// Returns the class name and the generation of a result of [`Self::format_count_column`].
    pub fn parse_count_column(column: &str) -> Option<(&str, Self)> {
        let (class_name, id) = column.split_once('@').unwrap_or((column, "0"));
        Some((class_name, Self(id.parse().ok()?)))
    }
}

impl Generation {
    pub fn get_version(&self, class_name: &str) -> Option<u32> {
        find_version(&self.versions, class_name)
    }

    /// Returns the version in the header of a new object: that of the nearest class that has raised its own.
    pub fn get_header_version(&self) -> u32 {
        find_header_version(&self.versions)
    }
}

pub(crate) fn find_version(versions: &[(String, u32)], class_name: &str) -> Option<u32> {
    versions.iter().find(|(name, _)| name == class_name).map(|&(_, version)| version)
}

pub(crate) fn find_header_version(versions: &[(String, u32)]) -> u32 {
    versions.iter().map(|&(_, version)| version).rfind(|&version| version > 1).unwrap_or(1)
}

impl Source {
    /// Returns whether `deploy --convert` has named the generation in which release 0.1.0 kept the objects of all versions.
    /// The argument is [`ClassGenerations::may_have_stale_fields`].
    pub fn has_mixed_versions(&self, has_legacy_objects: bool) -> bool {
        has_legacy_objects && matches!(self, Self::Generation(source) if source.generation.id == GenerationId(0))
    }

    pub fn list_generations(&self) -> Vec<GenerationId> {
        match self {
            Self::Generation(conversion) => vec![conversion.generation.id],
            Self::Legacy(conversion) => conversion.generations.clone(),
        }
    }
}

impl Backfill {
    pub fn list_count_columns(&self) -> Vec<String> {
        self.sources.iter().map(|source| source.format_count_column(&self.class_name)).collect()
    }
}

impl Bundle {
    /// Returns the classes that have a source generation, in ascending order of name.
    pub fn list_backfills(&self) -> Vec<Backfill> {
        let describe_backfill = |(class_name, generations): (&String, &ClassGenerations)| {
            let sources = generations.source.as_ref()?.list_generations();
            Some(Backfill { class_name: class_name.clone(), class_id: compute_class_id(class_name), sources })
        };
        self.schema.generations.iter().filter_map(describe_backfill).collect()
    }
}
