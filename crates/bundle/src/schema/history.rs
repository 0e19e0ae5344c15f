//! The shapes that the objects of a class can have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::ClassId;

use super::{
    Content, EarlierInitializer, FieldShape, Migration,
    assignability::{Unchecked, can_read_field},
};
use crate::GuardId;

/// The number of the deploy that started a generation, or 0 for the first generation of a class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationId(pub u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassHistory {
    pub class_name: String,
    /// The class's `static version`. After a rollback it is above the version in the current generation.
    pub declared_version: u32,
    /// The generation of new and upgraded objects. `None` if the class has been removed.
    pub current: Option<GenerationId>,
    /// In ascending order of id.
    pub generations: Vec<Generation>,
}

/// The objects of a class that have passed the same migrations. Each timeline counts the objects of each generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    /// The name and the version of each ancestor, the base class first, and then those of the class.
    pub versions: Vec<(String, u32)>,
    /// One for each distinct declaration that has written objects of the generation.
    pub shapes: Vec<Shape>,
    /// Fields of earlier generations that a migration may have left, and its own that rolled-back code has lacked.
    pub undeclared_fields: Vec<FieldShape>,
    /// Set if format 1 raised the class's version to this one. That format had one version for a whole hierarchy and
    /// no generations, so an object's header can have any lower version.
    pub format_1_version: Option<u32>,
    pub state: GenerationState,
    /// The fields that the code can read only after a migration. The engine verifies that it has converted them.
    pub converted_fields: BTreeSet<String>,
    #[serde(skip)]
    pub details: GenerationDetails,
}

/// What the upgrade of a generation's objects needs, from format 3 on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GenerationDetails {
    /// In ascending order of deploy.
    pub earlier_initializers: Vec<EarlierInitializer>,
    /// The fields whose initializer replaces their steps, each with the last generation that had the earlier initializer.
    pub reinitialized_fields: BTreeMap<String, GenerationId>,
    /// The fields whose stored value may be stale. The engine verifies that the migration has written them.
    pub stale_fields: BTreeSet<String>,
    /// For each of them in which only nested properties may be stale, the holder, the object's guard in the deployed
    /// type, and the name of those. The holder is the nearest declared property that contains it, or is empty.
    pub stale_properties: BTreeMap<String, Vec<(String, GuardId, String)>>,
    /// The new fields whose steps the objects may miss as they skip a version. The engine verifies that they have run.
    pub filled_fields: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GenerationState {
    /// It may have objects, and the code can read them.
    Open,
    /// A deploy has found that it has no objects, and no code adds any.
    Empty { is_readable: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub fields: Vec<FieldShape>,
    /// By class name.
    pub migrations: Vec<(String, Migration)>,
}

/// One call of `migrate`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MigrationStep<'a> {
    pub class_name: &'a str,
    pub from_version: u32,
}

impl GenerationId {
    /// Returns the column that counts the generation's objects in a timeline's `ClassCount` row.
    pub fn format_count_column(self, class_name: &str) -> String {
        match self {
            Self(0) => class_name.to_owned(),
            Self(id) => format!("{class_name}@{id}"),
        }
    }
}

impl ClassHistory {
    pub fn get_generation(&self, id: GenerationId) -> Option<&Generation> {
        let index = self.generations.binary_search_by_key(&id.0, |generation| generation.id.0).ok()?;
        Some(&self.generations[index])
    }

    pub fn get_current_generation(&self) -> Option<&Generation> {
        self.get_generation(self.current?)
    }

    pub fn get_deployed_shape(&self) -> Option<&Shape> {
        self.get_current_generation()?.shapes.last()
    }

    /// Returns the deployed collections whose type excludes entries of an earlier one. That has the same name, or a
    /// dropped one from which a migration may have moved it.
    pub fn list_retyped_collections(&self, classes: &[ClassId]) -> Vec<FieldShape> {
        let Some(deployed) = self.get_deployed_shape() else {
            return Vec::new();
        };
        let iter_shapes = || self.iter_shapes(&self.class_name).map(|(_, shape)| shape);
        let may_have_moved = |source: &str, destination: &str| {
            let mut migrations = iter_shapes().flat_map(|shape| &shape.migrations);
            deployed.get_field(source).is_none()
                && migrations
                    .any(|(_, migration)| migration.uses_name(source, 1) && migration.uses_name(destination, 1))
        };
        let is_retyped = |field: &&FieldShape| {
            iter_shapes().flat_map(|shape| &shape.fields).any(|earlier| {
                (earlier.name == field.name || may_have_moved(&earlier.name, &field.name))
                    && (std::mem::discriminant(&earlier.content) == std::mem::discriminant(&field.content)
                        || matches!(&earlier.content, Content::Value(value) if value.is_unchecked()))
                    && !can_read_field(earlier, field, classes, Unchecked::Conflicts)
            })
        };
        let collections =
            deployed.fields.iter().filter(|field| matches!(field.content, Content::Map { .. } | Content::List(_)));
        collections.filter(is_retyped).cloned().collect()
    }

    /// Returns the deployed fields that may hold values of another type, because an earlier type left them unchecked.
    pub fn list_unverified_fields(&self, classes: &[ClassId]) -> Vec<FieldShape> {
        let is_unverified = |field: &&FieldShape| {
            let mut earlier_fields = self
                .generations
                .iter()
                .flat_map(|generation| &generation.shapes)
                .filter_map(|shape| shape.get_field(&field.name));
            earlier_fields.any(|earlier| {
                matches!(earlier.content, Content::Value(_))
                    && can_read_field(earlier, field, classes, Unchecked::Matches)
                    && !can_read_field(earlier, field, classes, Unchecked::Conflicts)
            })
        };
        self.get_deployed_shape().into_iter().flat_map(|shape| &shape.fields).filter(is_unverified).cloned().collect()
    }

    /// If the deployed code is a rollback, records the fields of later generations that it does not maintain.
    pub(super) fn record_stale_fields(&mut self) {
        let Some(current) = self.get_current_generation().cloned() else { return };
        let Some(deployed) = current.shapes.last() else { return };
        for generation in self.generations.iter_mut().filter(|generation| generation.is_ahead_of(&current)) {
            for field in generation.shapes.iter().flat_map(|shape| shape.iter_extra_fields(deployed)) {
                if !generation.undeclared_fields.contains(field) {
                    generation.undeclared_fields.push(field.clone());
                }
            }
        }
    }

    /// Iterates over the shapes of all generations, each with the version that `class_name` has in it.
    pub(super) fn iter_shapes(&self, class_name: &str) -> impl DoubleEndedIterator<Item = (u32, &Shape)> {
        let generations = self.generations.iter();
        generations
            .filter_map(move |generation| Some((generation.get_version(class_name)?, &generation.shapes)))
            .flat_map(|(version, shapes)| shapes.iter().map(move |shape| (version, shape)))
    }
}

impl Generation {
    pub fn new(id: GenerationId, versions: Vec<(String, u32)>) -> Self {
        let (shapes, undeclared_fields) = (Vec::new(), Vec::new());
        Self {
            id,
            versions,
            shapes,
            undeclared_fields,
            format_1_version: None,
            state: GenerationState::Open,
            converted_fields: BTreeSet::new(),
            details: GenerationDetails::default(),
        }
    }

    /// Returns whether any of its shapes has the field `name`.
    pub fn declares_field(&self, name: &str) -> bool {
        self.shapes.iter().any(|shape| shape.get_field(name).is_some())
    }

    pub fn get_version(&self, class_name: &str) -> Option<u32> {
        self.versions.iter().find(|(name, _)| name == class_name).map(|&(_, version)| version)
    }

    /// Returns the version in the header of a new object: that of the nearest class that has raised its own.
    pub fn get_header_version(&self) -> u32 {
        self.versions.iter().map(|&(_, version)| version).rfind(|&version| version > 1).unwrap_or(1)
    }

    /// Returns whether its objects have passed a migration that those of `other` have not, as after a rollback.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        other.versions.iter().any(|(name, version)| self.get_version(name) > Some(*version))
    }

    /// Iterates over the classes whose version in `target` is above that of an object of this generation, the base
    /// class first. A base class that the object did not have has nothing to migrate.
    pub fn iter_steps<'a>(&self, header_version: u32, target: &'a Self) -> impl Iterator<Item = MigrationStep<'a>> {
        let max_version = if self.format_1_version > Some(header_version) { header_version } else { u32::MAX };
        target.versions.iter().filter_map(move |(class_name, version)| {
            let from_version = self.get_version(class_name)?.min(max_version);
            (from_version < *version).then_some(MigrationStep { class_name, from_version })
        })
    }
}

impl Shape {
    pub fn get_field(&self, name: &str) -> Option<&FieldShape> {
        self.fields.iter().find(|field| field.name == name)
    }

    pub fn get_migration(&self, class_name: &str) -> Option<&Migration> {
        self.migrations.iter().find(|(name, _)| name == class_name).map(|(_, migration)| migration)
    }

    /// Returns whether a migration uses `name` for any version.
    pub(super) fn has_migration_of(&self, name: &str) -> bool {
        self.migrations.iter().any(|(_, migration)| migration.uses_name(name, 1))
    }

    pub(super) fn has_same_migration(&self, other: &Self, class_name: &str) -> bool {
        let get_hash = |shape: &Self| shape.get_migration(class_name).map(|migration| migration.hash);
        get_hash(self) == get_hash(other)
    }

    /// Iterates over the fields that `other` lacks.
    pub fn iter_extra_fields(&self, other: &Self) -> impl Iterator<Item = &FieldShape> {
        self.fields.iter().filter(|field| other.get_field(&field.name).is_none())
    }

    pub(super) fn has_same_field_names(&self, other: &Self) -> bool {
        self.iter_extra_fields(other).chain(other.iter_extra_fields(self)).next().is_none()
    }
}
