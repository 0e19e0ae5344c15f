//! The shapes that the objects of a class can have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::ClassId;

use super::{EarlierInitializer, Migration};
use crate::{
    Content, FieldOrigin, FieldShape, GenerationId, GuardId,
    schema::{
        assignability::{Strictness, can_read_field},
        find_header_version, find_version,
    },
};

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

impl ClassHistory {
    pub(super) fn for_format_1(class_name: &str, static_version: u32) -> Self {
        let generation = Generation {
            id: GenerationId(0),
            versions: vec![(class_name.into(), static_version)],
            shapes: Vec::new(),
            undeclared_fields: Vec::new(),
            format_1_version: Some(static_version),
            state: GenerationState::Open,
            converted_fields: BTreeSet::new(),
            details: GenerationDetails::default(),
        };
        let (class_name, current) = (class_name.into(), Some(generation.id));
        Self { class_name, declared_version: static_version, current, generations: vec![generation] }
    }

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
        let iter_shapes = || self.generations.iter().flat_map(|generation| &generation.shapes);
        let may_have_moved = |source: &str, destination: &str| {
            let mut migrations = iter_shapes().flat_map(|shape| &shape.migrations);
            deployed.get_field(source).is_none()
                && migrations
                    .any(|(_, migration)| migration.uses_name(source, 1) && migration.uses_name(destination, 1))
        };
        let is_retyped = |field: &&FieldShape| {
            iter_shapes().flat_map(|shape| &shape.fields).any(|earlier| {
                (earlier.name == field.name || may_have_moved(&earlier.name, &field.name))
                    && earlier.may_hold_kind_of(field)
                    && !can_read_field(earlier, field, classes, Strictness::Readable)
            })
        };
        let collections = deployed.fields.iter().filter(|field| field.content.is_collection());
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
                    && can_read_field(earlier, field, classes, Strictness::UncheckedMatches)
                    && !can_read_field(earlier, field, classes, Strictness::Readable)
            })
        };
        self.get_deployed_shape().into_iter().flat_map(|shape| &shape.fields).filter(is_unverified).cloned().collect()
    }
}

impl Generation {
    pub fn get_version(&self, class_name: &str) -> Option<u32> {
        find_version(&self.versions, class_name)
    }

    /// See [`crate::Generation::get_header_version`].
    pub fn get_header_version(&self) -> u32 {
        find_header_version(&self.versions)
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

    pub fn iter_initialized_names(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().filter(|field| field.origin == FieldOrigin::Initializer).map(|field| &*field.name)
    }

    /// Iterates over the fields that `other` lacks.
    pub fn iter_extra_fields(&self, other: &Self) -> impl Iterator<Item = &FieldShape> {
        self.fields.iter().filter(|field| other.get_field(&field.name).is_none())
    }
}
