//! Decides which migrations a stored object needs.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatline_bundle::{
    Bundle, Declaration, FieldOrigin, FieldShape, compute_class_id,
    legacy::{self, ClassHistory, Generation, GenerationState, MigrationPath, PendingMigration, Shape},
};
use vatline_model::ClassId;

use super::renumbering::Renumbering;
use crate::layout::Header;

/// The generations of one class.
pub struct Generations {
    pub history: ClassHistory,
    keeps_base_calls: bool,
    /// By [`Header::initializer_hash`]: the fields that such an object lacks only if its own code has left them so,
    /// each with the id of the first generation in which that holds.
    retained_absences: FxHashMap<[u8; 4], BTreeMap<String, u32>>,
    /// The optional fields that only earlier code has initialized.
    lost_initializers: BTreeSet<String>,
    /// The collections that may have entries of an earlier type.
    pub retyped_collections: Vec<FieldShape>,
    /// See [`ClassHistory::list_unverified_fields`].
    pub unverified_fields: Vec<FieldShape>,
    /// The names of the fields with [`vatline_bundle::FieldShape::is_asserted`].
    pub asserted_fields: BTreeSet<String>,
}

/// What turns an outdated object into one that the deployed code can use.
pub struct Upgrade<'a> {
    pub header: Header,
    /// The class whose `migrate` to call, with its `fromVersion`, the base class first.
    pub steps: Vec<(ClassId, u32)>,
    /// Set if the object has missed a migration of format 1.
    pub pending_migration: Option<PendingMigration>,
    /// See [`vatline_bundle::legacy::Migration::has_unevaluated_condition`].
    pub has_unevaluated_condition: bool,
    pub stored_generation: &'a Generation,
    target: &'a Generation,
    deployed_shape: Option<&'a Shape>,
}

impl Generations {
    pub fn new(
        bundle: &Bundle,
        legacy: &legacy::Schema,
        class_name: &str,
        declaration: &Declaration,
        static_version: u32,
    ) -> Self {
        let (history, keeps_base_calls) = (legacy.build_history(class_name, static_version), legacy.keeps_base_calls);
        let classes: Vec<_> = bundle.classes.iter().map(|class| class.id).collect();
        let asserted_fields = declaration.fields.iter().filter(|field| field.is_asserted);
        let retained_absences = list_retained_absences(&history);
        Self {
            retyped_collections: history.list_retyped_collections(&classes),
            unverified_fields: history.list_unverified_fields(&classes),
            asserted_fields: asserted_fields.map(|field| field.name.clone()).collect(),
            lost_initializers: list_lost_initializers(&history),
            history,
            keeps_base_calls,
            retained_absences,
        }
    }

    pub fn get_current(&self) -> &Generation {
        self.history.get_current_generation().expect("the constructor requires it")
    }

    /// `current` is the header of a new object. Returns `None` if the code cannot read an object with `stored`.
    pub fn plan_upgrade(&self, stored: &Header, current: &Header) -> Option<Upgrade<'_>> {
        let current = &Header { revisions: stored.revisions, ..*current };
        let is_readable = |generation: &&Generation| generation.state != GenerationState::Empty { is_readable: false };
        let (stored_generation, target) =
            (self.history.get_generation(stored.generation).filter(is_readable)?, self.get_current());
        let deployed_shape = target.shapes.last();
        let is_same_generation = (stored.generation, stored.version) == (current.generation, current.version);
        if stored_generation.is_ahead_of(target) || is_same_generation {
            // A rollback leaves the object in its generation, so that no migration runs twice.
            let header = Header { version: stored.version, generation: stored.generation, ..*current };
            return Some(Upgrade {
                header,
                steps: Vec::new(),
                pending_migration: None,
                has_unevaluated_condition: false,
                stored_generation,
                target,
                deployed_shape,
            });
        }
        let steps = stored_generation.iter_steps(stored.version, target);
        let steps = steps.map(|step| (compute_class_id(step.class_name), step.from_version)).collect();
        let pending_migration = match deployed_shape {
            Some(shape) => {
                stored_generation.find_pending_migration(stored.version, (target, shape), self.keeps_base_calls)
            }
            None => (stored.version < current.version).then_some(PendingMigration::SingleCall),
        };
        let has_unevaluated_condition = (stored_generation.iter_steps(u32::MAX, target))
            .filter_map(|step| deployed_shape?.get_migration(step.class_name))
            .any(|migration| migration.has_unevaluated_condition());
        Some(Upgrade {
            header: *current,
            steps,
            pending_migration,
            has_unevaluated_condition,
            stored_generation,
            target,
            deployed_shape,
        })
    }

    /// Returns whether the history has the declarations of an object with `stored`. Format 1 recorded none.
    pub fn has_shape(&self, stored: &Header) -> bool {
        self.retained_absences.contains_key(&stored.initializer_hash)
    }

    /// Returns whether an object with `stored` gets the initializer's value if it lacks the field `name`.
    pub fn needs_initializer(&self, stored: &Header, name: &str) -> bool {
        let first_generation = self.retained_absences.get(&stored.initializer_hash).and_then(|names| names.get(name));
        first_generation.is_none_or(|&id| id > stored.generation.0)
    }

    /// Returns the fields that an object with `stored` has even if they have no cell, because they can be `undefined`.
    pub fn list_optional_fields(&self, stored: &Header) -> BTreeSet<String> {
        let shapes = self.history.get_generation(stored.generation).map_or(&[][..], |generation| &generation.shapes);
        let is_optional = |field: &&FieldShape| field.origin == FieldOrigin::None || field.names_undefined();
        let is_meant = |name: &String| {
            shapes.last().is_some_and(|shape| shape.get_field(name).is_some()) || self.is_deleted_by_migration(name)
        };
        let fields = shapes.iter().flat_map(|shape| &shape.fields);
        fields.filter(is_optional).map(|field| field.name.clone()).filter(is_meant).collect()
    }

    /// Returns whether a `migrate` of the deployed hierarchy may delete the field `name`.
    pub fn is_deleted_by_migration(&self, name: &str) -> bool {
        let is_deleted = |shape: &Shape| shape.migrations.iter().any(|(_, migration)| migration.may_delete(name));
        self.get_current().shapes.last().is_none_or(is_deleted)
    }

    /// Iterates over the optional fields whose initializer an object with `stored` has run, and the deployed code lacks.
    pub fn iter_lost_initializers(&self, stored: &Header) -> impl Iterator<Item = &str> {
        let names = self.retained_absences.get(&stored.initializer_hash).into_iter().flatten();
        names
            .map(|(name, _)| name.as_str())
            .filter(move |name| self.lost_initializers.contains(*name) && !self.needs_initializer(stored, name))
    }

    /// Returns whether the type of the deployed field `name` names `undefined`.
    pub fn is_optional(&self, name: &str) -> bool {
        self.history
            .get_deployed_shape()
            .and_then(|shape| shape.get_field(name))
            .is_some_and(FieldShape::names_undefined)
    }
}

pub fn hash_initializers<'a>(field_names: impl Iterator<Item = &'a str>) -> [u8; 4] {
    let mut names: Vec<&str> = field_names.collect();
    names.sort_unstable();
    let hash = blake3::hash(names.join("\0").as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn list_lost_initializers(history: &ClassHistory) -> BTreeSet<String> {
    let is_deployed = |name: &str| {
        history.get_deployed_shape().is_some_and(|shape| shape.iter_initialized_names().any(|other| other == name))
    };
    let fields = history.generations.iter().flat_map(|generation| &generation.shapes).flat_map(|shape| &shape.fields);
    let is_lost = |field: &&FieldShape| {
        field.origin == FieldOrigin::Initializer && field.names_undefined() && !is_deployed(&field.name)
    };
    fields.filter(is_lost).map(|field| field.name.clone()).collect()
}

/// A field stays absent if its initializer has run on the object, or if it was `undefined` and its type still names that,
/// as it did with each initializer since.
fn list_retained_absences(history: &ClassHistory) -> FxHashMap<[u8; 4], BTreeMap<String, u32>> {
    let deployed = history.get_deployed_shape();
    let is_optional =
        |name: &str| deployed.and_then(|deployed| deployed.get_field(name)).is_some_and(FieldShape::names_undefined);
    let has_initializer = |field: &&FieldShape| field.origin == FieldOrigin::Initializer;
    let mut absences = FxHashMap::<_, BTreeMap<_, _>>::default();
    let mut required_names = BTreeSet::new();
    for generation in history.generations.iter().rev() {
        let is_rolled_back = history.get_current_generation().is_some_and(|current| generation.is_ahead_of(current));
        for shape in generation.shapes.iter().rev() {
            let hash = hash_initializers(shape.iter_initialized_names());
            let fields = shape.fields.iter().filter(|field| {
                has_initializer(field) || (is_optional(&field.name) && !required_names.contains(&field.name))
            });
            absences.entry(hash).or_default().extend(fields.map(|field| (field.name.clone(), generation.id.0)));
            let is_required =
                |field: &&FieldShape| !is_rolled_back && has_initializer(field) && !field.names_undefined();
            required_names.extend(shape.fields.iter().filter(is_required).map(|field| &field.name));
        }
    }
    absences
}

impl Upgrade<'_> {
    /// Iterates over the shapes that the object can have, each with the deployed one.
    pub fn iter_shape_pairs(&self) -> impl Iterator<Item = (&Shape, &Shape)> {
        self.stored_generation.shapes.iter().filter_map(|stored| Some((stored, self.deployed_shape?)))
    }

    pub fn deletes_field(&self, name: &str) -> bool {
        self.deployed_shape
            .is_some_and(|shape| MigrationPath::new(self.stored_generation, self.target, shape).may_delete(name))
    }

    /// Returns whether the initial value of the field `name` can affect the upgraded object.
    pub fn uses_initial_value(&self, name: &str) -> bool {
        self.deployed_shape.is_some_and(|shape| {
            let path = MigrationPath::new(self.stored_generation, self.target, shape);
            path.uses_initial_value(name, shape)
        })
    }

    /// See [`MigrationPath::writes_contents`].
    pub fn writes_contents(&self, field: &FieldShape) -> bool {
        self.deployed_shape
            .is_some_and(|shape| MigrationPath::new(self.stored_generation, self.target, shape).writes_contents(field))
    }

    pub fn list_renumberings<'b>(&'b self, field: &'b FieldShape) -> Vec<Renumbering<'b>> {
        let Generation { shapes, undeclared_fields, .. } = self.stored_generation;
        let stored = shapes.iter().flat_map(|shape| &shape.fields).chain(undeclared_fields);
        let stored = stored.filter(|stored| stored.name == field.name);
        stored.flat_map(|stored| Renumbering::list_changes(&stored.content, &field.content)).collect()
    }

    /// Returns whether the deploy was accepted on the condition that a migration converts `field`.
    pub fn converts_field(&self, field: &FieldShape) -> bool {
        self.stored_generation.converted_fields.contains(&field.name)
    }
}
