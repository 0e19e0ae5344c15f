//! Keeps the initializers that a deploy changes or removes, for the objects that have not run them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::DeployNumber;

use super::{
    Content, FieldEffect, FieldOrigin, FieldShape, GenerationState, MigrationPath, MigrationStatement, Shape,
    ValueType,
    assignability::{Unchecked, can_read_field},
    comparison::{Comparison, Reader},
    format_field_name,
};
use crate::Guard;

/// Among the `used_fields` of a parameter property that gets a computed argument of `super`. No field has this name.
pub const CONSTRUCTOR_INPUT: &str = "constructor";

/// By the name of the field.
pub type Initializers = BTreeMap<String, Initializer>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Initializer {
    /// A JavaScript expression that cannot fail. It has only literals, `Counter` and empty collections.
    Constant(String),
    Computed {
        hash: [u8; 8],
        /// That of the methods, functions and constants that it uses.
        dependency_hash: [u8; 8],
        /// The fields of the class among its names.
        used_fields: BTreeSet<String>,
    },
}

/// An object gets this instead of a later initializer if its last upgrade was before `last_deploy`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierInitializer {
    pub field_name: String,
    /// The last deploy that had it.
    pub last_deploy: DeployNumber,
    pub initializer: Initializer,
}

/// The initializers of one class before and after a deploy.
#[derive(Clone, Copy)]
pub(super) struct InitializerChange<'a> {
    pub deployed_number: DeployNumber,
    pub deployed: &'a Initializers,
    /// Whether `deployed` comes from the JavaScript of an earlier format. No source restores such a computed initializer.
    pub is_derived: bool,
    pub new: &'a Initializers,
}

/// Returns the name of the generated prototype method that evaluates the initializer of `field_name` in `class_name`.
/// A class has these methods in initialization order.
pub fn format_initializer_name(class_name: &str, field_name: &str) -> String {
    format!("#initialize {class_name}.{field_name}")
}

impl Initializer {
    pub fn uses_field(&self, name: &str) -> bool {
        matches!(self, Self::Computed { used_fields, .. } if used_fields.contains(name))
    }
}

impl FieldShape {
    pub fn names_undefined(&self) -> bool {
        matches!(&self.content, Content::Value(value) if value.has_member(ValueType::ROOT, &Guard::Undefined))
    }
}

impl Shape {
    pub fn iter_initialized_names(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().filter(|field| field.origin == FieldOrigin::Initializer).map(|field| &*field.name)
    }

    fn has_initializer(&self, name: &str) -> bool {
        self.iter_initialized_names().any(|other| other == name)
    }
}

impl Comparison<'_> {
    pub(super) fn update_earlier_initializers(&mut self) {
        let Reader { history, target, shape, .. } = *self.reader;
        let Some((current, deployed)) = history.get_current_generation().zip(history.get_deployed_shape()) else {
            return;
        };
        // In a rollback, the objects that have not migrated stay as the older code expects them.
        if !current.is_ahead_of(target) && self.stored.state != (GenerationState::Empty { is_readable: false }) {
            let new_steps = MigrationPath::new(current, target, shape);
            deployed.fields.iter().for_each(|field| self.keep_initializer(field, deployed, &new_steps));
            shape.fields.iter().for_each(|field| self.discard_initializers(field, deployed, &new_steps));
            let is_deleted = |name: &str| shape.get_field(name).is_none() && new_steps.may_delete(name);
            (self.differences.details.earlier_initializers)
                .retain(|earlier| !is_deleted(&earlier.field_name) || self.path.uses_name(&earlier.field_name));
            let missed_steps = MigrationPath::new(self.stored, current, deployed);
            for field in shape.fields.iter().filter(|field| field.origin == FieldOrigin::Initializer) {
                match deployed.get_field(&field.name) {
                    Some(FieldShape { origin: FieldOrigin::Initializer, .. }) => {}
                    Some(_) if field.names_undefined() => self.keep_undefined(field),
                    _ => {
                        self.compare_initializer_inputs(field, &missed_steps, &new_steps);
                        self.compare_earlier_readers(field, &missed_steps, &new_steps);
                    }
                }
                self.require_defined_result(field);
            }
        }
    }

    /// Finds the earlier initializers that an idle object needs, and that the engine cannot evaluate.
    pub(super) fn compare_computed_initializers(&mut self) {
        let Reader { shape, initializers, .. } = *self.reader;
        for earlier in self.differences.details.earlier_initializers.clone() {
            let name = &earlier.field_name;
            // Only the engine can tell whether an object of format 1 lacks a field of the first shape.
            let is_left_to_engine = self.stored.may_have_format_1()
                && self.stored.shapes.iter().take(1).flat_map(Shape::iter_initialized_names).any(|other| other == name);
            if matches!(earlier.initializer, Initializer::Computed { .. })
                && !is_left_to_engine
                && (self.path.uses_initial_value(name, shape)
                    || (earlier.last_deploy == initializers.deployed_number
                        && self.find_pending_reader(name).is_some()))
            {
                self.differences.conflicts.push(format!(
                    "objects that are older than {0} may not have run its earlier initializer, which is no constant; \
                     keep the field with that initializer and the code that it uses, and assign any other value in the \
                     constructor or in `migrate`; to let them run edited functions or constants, raise the version and \
                     add `this.{1} = this.{1}` to `migrate`",
                    self.describe_name(name),
                    format_field_name(name)
                ));
            }
        }
    }

    /// Returns whether this deploy changes the initializer of the field `name`, and whether `steps` get the initial
    /// values of the deployed code. One value can then be their result for all objects.
    pub(super) fn can_replace_steps(&self, name: &str, steps: &MigrationPath) -> bool {
        let InitializerChange { deployed, new, .. } = self.reader.initializers;
        deployed.get(name) != new.get(name)
            && !self.stored.details.earlier_initializers.iter().any(|earlier| steps.uses_name(&earlier.field_name))
    }

    /// Records the initializer of the `deployed` `field`, if the deploy changes it and objects may lack the field.
    fn keep_initializer(&mut self, field: &FieldShape, deployed: &Shape, new_steps: &MigrationPath) {
        let Reader { shape, initializers, .. } = *self.reader;
        let Some(initializer) = initializers.deployed.get(&field.name) else { return };
        let is_self_assignment =
            |statement: &MigrationStatement| statement.has_effect(FieldEffect::SelfAssignment, &field.name);
        let mut new_uses = new_steps.statements.iter().filter(|statement| statement.uses_name(&field.name));
        let accepts_edits = self.path.statements.iter().any(is_self_assignment) && new_uses.all(is_self_assignment);
        let is_kept = match (initializer, initializers.new.get(&field.name)) {
            // With a self-assignment its functions and constants can be edited, unless a step converts the earlier results.
            (Initializer::Computed { hash, .. }, Some(Initializer::Computed { hash: new_hash, .. }))
                if accepts_edits =>
            {
                hash == new_hash
            }
            (initializer, new) => Some(initializer) == new,
        };
        // The correction of a step includes the initializers of its fields.
        let is_corrected = !new_steps.has_migration
            && deployed.strip_migration_details() != shape.strip_migration_details()
            && self.path.uses_name(&field.name);
        let lacks_initializer = |stored: &&Shape| !stored.has_initializer(&field.name);
        let older_shapes: Vec<_> = self.stored.shapes.iter().filter(lacks_initializer).collect();
        // Format 1 did not record the fields of earlier deploys, so any of its objects may need the first initializer.
        let may_be_missed = !older_shapes.is_empty()
            || (self.stored.may_have_format_1()
                && (matches!(initializer, Initializer::Constant(_)) || !initializers.is_derived)
                && self.stored.details.earlier_initializers.iter().all(|earlier| earlier.field_name != field.name));
        if is_kept || is_corrected || !may_be_missed {
            return;
        }
        // An object is upgraded only if its version or its set of initializers is not the deployed one.
        let is_current = |stored: &&Shape| {
            stored
                .get_field(&field.name)
                .is_none_or(|older| older.origin == FieldOrigin::None && !field.names_undefined())
                && BTreeSet::from_iter(stored.iter_initialized_names()) == shape.iter_initialized_names().collect()
        };
        if self.stored.versions == self.reader.target.versions
            && shape.get_field(&field.name).is_some()
            && older_shapes.iter().any(is_current)
        {
            let class_name = &self.reader.history.class_name;
            self.differences.conflicts.push(format!(
                "{} loses its initializer, which older objects may not have run; set `static version = {}` in {class_name}",
                self.describe_field(field),
                self.reader.history.declared_version.saturating_add(1)
            ));
        }
        self.differences.details.earlier_initializers.push(EarlierInitializer {
            field_name: field.name.clone(),
            last_deploy: initializers.deployed_number,
            initializer: initializer.clone(),
        });
    }

    /// Discards the earlier initializers of the new code's `field` that it has itself, or whose values it cannot use.
    fn discard_initializers(&mut self, field: &FieldShape, deployed: &Shape, new_steps: &MigrationPath) {
        let Reader { classes, initializers, .. } = *self.reader;
        let is_readable = |stored| can_read_field(stored, field, classes, Unchecked::Matches);
        // Otherwise the deploy is accepted only if no object has the field.
        let is_continued = deployed.get_field(&field.name).is_some_and(is_readable) || new_steps.may_change(field);
        self.differences.details.earlier_initializers.retain(|earlier| {
            let is_restored = matches!(earlier.initializer, Initializer::Computed { .. })
                && initializers.new.get(&field.name) == Some(&earlier.initializer);
            earlier.field_name != field.name || (is_continued && !is_restored)
        });
    }

    /// Records that the optional `field`, which gains an initializer, stays `undefined` in the existing objects.
    fn keep_undefined(&mut self, field: &FieldShape) {
        if self.may_lack_field(&field.name) {
            self.differences.details.earlier_initializers.push(EarlierInitializer {
                field_name: field.name.clone(),
                // The deployed code stores no cell for `undefined`, so its own objects need the record too.
                last_deploy: DeployNumber(self.reader.initializers.deployed_number.0 + 1),
                initializer: Initializer::Constant("undefined".into()),
            });
        }
    }

    /// Makes the engine verify `field` if a pending step assigned it when it could be `undefined`. The initializer would
    /// replace that value in a called object, but it precedes the step in an idle one.
    fn require_defined_result(&mut self, field: &FieldShape) {
        let later_generations = self.reader.history.generations.iter().filter(|later| later.is_ahead_of(self.stored));
        let was_optional = |shape: &Shape| {
            shape.get_field(&field.name).is_some_and(|earlier| earlier.origin == FieldOrigin::None)
                && shape.has_migration_of(&field.name)
        };
        if !field.names_undefined()
            && self.path.may_assign(&field.name)
            && later_generations.flat_map(|later| &later.shapes).any(was_optional)
        {
            self.differences.converted_fields.insert(field.name.clone());
        }
    }

    /// Checks that no pending step or initializer of earlier code would see the new initializer of `field`.
    fn compare_earlier_readers(&mut self, field: &FieldShape, missed_steps: &MigrationPath, new_steps: &MigrationPath) {
        let name = field.name.as_str();
        let count_self_assignments = |path: &MigrationPath| {
            path.statements.iter().filter(|statement| statement.has_effect(FieldEffect::SelfAssignment, name)).count()
        };
        if count_self_assignments(&self.path) > count_self_assignments(missed_steps) {
            return;
        }
        let gets_initializer = self.may_lack_field(name)
            && (self.stored.declares_field(name)
                || self.differences.details.earlier_initializers.iter().all(|earlier| earlier.field_name != name));
        let paths = [missed_steps, &self.path];
        let is_read = gets_initializer && paths.iter().all(|path| path.uses_name(name) && !path.overwrites_field(name));
        let is_deleted = paths.iter().all(|path| path.may_delete(name)) && !new_steps.may_assign(name);
        let reader = match self.find_pending_reader(name).filter(|_| gets_initializer) {
            Some(reader_name) => format!("the initializer of {}", self.describe_name(reader_name)),
            None if is_read || is_deleted => "an older step".into(),
            None => return,
        };
        let (version, member) = (self.stored.get_header_version(), format_field_name(name));
        self.differences.conflicts.push(format!(
            "{} gains an initializer, which objects of version {version} would run before {reader} that uses the field; \
             omit the initializer, and assign the field in the constructor and in a new step, or, if their result is \
             right, add `this.{member} = this.{member}` to a step that they run",
            self.describe_field(field)
        ));
    }

    /// Returns a field whose deployed initializer reads the field `name`, and may have yet to give an object its value.
    fn find_pending_reader(&self, name: &str) -> Option<&str> {
        let is_pending_reader = |(reader_name, initializer): &(&String, &Initializer)| {
            initializer.uses_field(name)
                && self.path.uses_initial_value(reader_name, self.reader.shape)
                && self.stored.shapes.iter().any(|stored| !stored.has_initializer(reader_name))
        };
        Some(self.reader.initializers.deployed.iter().find(is_pending_reader)?.0)
    }

    fn may_lack_field(&self, name: &str) -> bool {
        let mut fields = self.stored.shapes.iter().map(|shape| shape.get_field(name));
        fields.any(|field| field.is_none_or(|field| field.origin == FieldOrigin::None))
    }

    /// Checks that the new initializer of `field` reads nothing that a pending step changes, since it precedes them all.
    fn compare_initializer_inputs(
        &mut self,
        field: &FieldShape,
        missed_steps: &MigrationPath,
        new_steps: &MigrationPath,
    ) {
        let Reader { shape, initializers, .. } = *self.reader;
        let Some(initializer) = initializers.new.get(&field.name) else { return };
        if new_steps.may_assign(&field.name) || !self.may_lack_field(&field.name) {
            return;
        }
        if initializer.uses_field(CONSTRUCTOR_INPUT) {
            let name = self.describe_field(field);
            let problem = format!("{name} gets an argument of `super` that is no constant, so stored objects lack it");
            self.require_migration(problem, "assign the new field");
        }
        let is_outdated = |input: &&FieldShape| {
            input.name != field.name
                && initializer.uses_field(&input.name)
                && missed_steps.statements.iter().chain(&self.path.statements).any(|statement| {
                    statement.may_change(input) && !statement.has_effect(FieldEffect::SelfAssignment, &input.name)
                })
        };
        if let Some(input) = shape.fields.iter().find(is_outdated) {
            let problem = format!(
                "the initializer of {} reads {}, which older objects have yet to migrate",
                self.describe_field(field),
                self.describe_field(input)
            );
            self.require_migration(problem, "assign the new field");
        }
    }
}
