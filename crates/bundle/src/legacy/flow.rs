//! What the compilers of formats 2 and 3 recorded about a `migrate`. The upgrades of their objects depend on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};

use super::{Generation, Shape};
use crate::{Content, FieldShape, Guard};

/// It includes the methods, functions and constants that the `migrate` uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// The property names and strings in it, each with the highest `fromVersion` that the conditions around it allow.
    pub used_names: BTreeMap<String, u32>,
    /// The property names that it assigns or deletes.
    pub assigned_names: BTreeSet<String>,
    /// `None` in format 2.
    pub flow: Option<Flow>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    /// In the order of the source. A condition on the data is a statement of its own.
    pub statements: Vec<MigrationStatement>,
    /// Whether `fromVersion` has an effect that the compiler cannot evaluate. The statements then have only the
    /// upper bounds of their versions.
    pub has_unevaluated_condition: bool,
}

/// It includes the methods and the functions that the statement calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MigrationStatement {
    /// The values of `fromVersion` that reach it.
    pub versions: Vec<RangeInclusive<u32>>,
    /// The strongest use of each property name and string.
    pub uses: BTreeMap<String, NameUse>,
    /// What it does to the named field whenever its version reaches it.
    pub effect: Option<(FieldEffect, String)>,
}

/// What a statement may do to a field that has the name. The values give the order, and the positions the encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NameUse {
    Read = 0,
    /// It passes on the object in the field, if that has one, so other code may change it.
    Mutation = 1,
    Assignment = 3,
    Deletion = 4,
    /// It writes a part of that object, as in `this.totals.sum = 0` and `this.totals.set(key, 0)`.
    NestedWrite = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldEffect {
    /// `this.total = this.total`.
    SelfAssignment,
    /// The new value does not depend on the old one.
    Overwrite,
    /// The same for a nested property with the name.
    NestedOverwrite,
    Deletion,
}

impl MigrationStatement {
    pub fn uses_name(&self, name: &str) -> bool {
        self.uses.contains_key(name)
    }

    fn overwrites_field(&self, name: &str) -> bool {
        matches!(&self.effect, Some((FieldEffect::Overwrite | FieldEffect::Deletion, other)) if other == name)
    }
}

impl Content {
    /// Returns whether only an assignment can change the field.
    fn is_immutable(&self) -> bool {
        let is_mutable = |guard: &Guard| match guard {
            Guard::Union(_) => false,
            Guard::Any | Guard::Opaque(_) | Guard::Bytes | Guard::Date | Guard::Object { .. } => true,
            guard => !guard.list_children().is_empty(),
        };
        matches!(self, Self::Value(value) if !value.guards.iter().any(is_mutable))
    }
}

impl Migration {
    /// Returns whether it contains `super.migrate`.
    pub(super) fn calls_base(&self) -> bool {
        self.used_names.contains_key("migrate")
    }

    pub(super) fn uses_name(&self, name: &str, from_version: u32) -> bool {
        self.used_names.get(name).is_some_and(|&max_version| from_version <= max_version)
    }

    /// See [`Flow::has_unevaluated_condition`].
    pub fn has_unevaluated_condition(&self) -> bool {
        self.flow.as_ref().is_some_and(|flow| flow.has_unevaluated_condition)
    }

    pub fn may_delete(&self, name: &str) -> bool {
        match &self.flow {
            Some(flow) => flow.statements.iter().any(|statement| statement.uses.get(name) == Some(&NameUse::Deletion)),
            None => self.assigned_names.contains(name),
        }
    }

    /// Returns the statements that `from_version` may reach. Without a flow, each name counts as one.
    pub fn list_statements(&self, from_version: u32) -> Vec<MigrationStatement> {
        let Some(flow) = &self.flow else {
            let describe_name = |(name, &max_version): (&String, &u32)| {
                let is_assigned = self.assigned_names.contains(name);
                MigrationStatement {
                    versions: vec![1..=max_version],
                    uses: [(name.clone(), if is_assigned { NameUse::Deletion } else { NameUse::NestedWrite })].into(),
                    effect: None,
                }
            };
            return self.used_names.iter().filter(|name| from_version <= *name.1).map(describe_name).collect();
        };
        let is_reached =
            |statement: &&MigrationStatement| statement.versions.iter().any(|range| range.contains(&from_version));
        flow.statements.iter().filter(is_reached).cloned().collect()
    }
}

/// The migrations that take the objects of one generation to another.
pub struct MigrationPath {
    /// In the order in which they run.
    pub statements: Vec<MigrationStatement>,
    /// See [`Flow::has_unevaluated_condition`].
    pub has_unevaluated_condition: bool,
}

impl MigrationPath {
    /// The code has `shape`, and upgrades objects to `target`.
    pub fn new(stored: &Generation, target: &Generation, shape: &Shape) -> Self {
        let steps = stored.iter_steps(u32::MAX, target);
        let calls: Vec<_> =
            steps.filter_map(|step| Some((shape.get_migration(step.class_name)?, step.from_version))).collect();
        Self {
            statements: calls.iter().flat_map(|(migration, version)| migration.list_statements(*version)).collect(),
            has_unevaluated_condition: calls.iter().any(|(migration, _)| migration.has_unevaluated_condition()),
        }
    }

    pub fn uses_name(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.uses_name(name))
    }

    pub fn may_delete(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.uses.get(name) == Some(&NameUse::Deletion))
    }

    /// Returns whether a statement that the version is known to reach writes a part of the object in `field`.
    pub fn writes_contents(&self, field: &FieldShape) -> bool {
        !self.has_unevaluated_condition
            && !field.content.is_immutable()
            && self.statements.iter().any(|statement| statement.uses.get(&field.name) == Some(&NameUse::NestedWrite))
    }

    /// Returns whether the result does not depend on the value that the field `name` had.
    pub fn overwrites_field(&self, name: &str) -> bool {
        let first_use = self.statements.iter().find(|statement| statement.uses_name(name));
        first_use.is_some_and(|statement| statement.overwrites_field(name))
    }

    /// Returns whether the value of the field `name` before the path can affect an object of `shape`.
    pub fn uses_initial_value(&self, name: &str, shape: &Shape) -> bool {
        (shape.get_field(name).is_some() || self.uses_name(name)) && !self.overwrites_field(name)
    }
}
