//! The statements of a `migrate`, each with the versions that reach it and with its uses of names.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use super::{Content, FieldShape, Generation, Migration, Shape, StatementDetails, StoredStatement, format_field_name};
use crate::Guard;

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
#[serde(from = "StoredStatement", into = "StoredStatement")]
pub struct MigrationStatement {
    /// Identifies the source.
    pub hash: [u8; 8],
    /// The same without the methods, functions and constants that it uses.
    pub own_hash: [u8; 8],
    /// The values of `fromVersion` that reach it.
    pub versions: Vec<RangeInclusive<u32>>,
    /// The strongest use of each property name and string.
    pub uses: BTreeMap<String, NameUse>,
    /// What it does to the named field whenever its version reaches it.
    pub effect: Option<(FieldEffect, String)>,
    pub details: StatementDetails,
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

/// Returns a hash of `sources` that does not depend on whitespace.
pub fn hash_sources<'a>(sources: impl IntoIterator<Item = &'a str>) -> [u8; 8] {
    hash_words(sources.into_iter().flat_map(str::split_whitespace))
}

pub(super) fn hash_words<'a>(words: impl Iterator<Item = &'a str>) -> [u8; 8] {
    let hash = blake3::hash(words.collect::<String>().as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

impl MigrationStatement {
    pub fn uses_name(&self, name: &str) -> bool {
        self.uses.contains_key(name)
    }

    pub fn may_change(&self, field: &FieldShape) -> bool {
        let min_use = if field.content.is_immutable() { NameUse::Assignment } else { NameUse::Mutation };
        self.uses.get(&field.name) >= Some(&min_use)
    }

    pub fn overwrites_field(&self, name: &str) -> bool {
        self.has_effect(FieldEffect::Overwrite, name) || self.has_effect(FieldEffect::Deletion, name)
    }

    pub fn has_effect(&self, effect: FieldEffect, name: &str) -> bool {
        self.effect.as_ref().is_some_and(|other| other.0 == effect && other.1 == name)
    }

    /// Returns whether it is `this.name = this.name`, also in a flow that has no effects.
    pub(super) fn is_self_assignment(&self, name: &str) -> bool {
        let source = format!("this.{0} = this.{0}", format_field_name(name));
        self.has_effect(FieldEffect::SelfAssignment, name)
            || (self.uses_name(name) && ["", ";"].iter().any(|end| self.own_hash == hash_sources([&*source, end])))
    }

    fn has_input(&self, other: &Self) -> bool {
        other.details.id.as_ref().is_some_and(|id| self.details.input_ids.contains(id))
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
    /// Returns whether [`Self::list_statements`] has only the statements that a version reaches.
    pub fn has_exact_flow(&self) -> bool {
        self.flow.as_ref().is_some_and(|flow| !flow.has_unevaluated_condition)
    }

    /// See [`Flow::has_unevaluated_condition`].
    pub fn has_unevaluated_condition(&self) -> bool {
        self.flow.as_ref().is_some_and(|flow| flow.has_unevaluated_condition)
    }

    /// Returns whether it may change `field` for any version.
    pub(super) fn may_change(&self, field: &FieldShape) -> bool {
        match &self.flow {
            Some(flow) => flow.statements.iter().any(|statement| statement.may_change(field)),
            None => self.uses_name(&field.name, 1),
        }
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
                    hash: self.hash,
                    own_hash: self.hash,
                    versions: vec![1..=max_version],
                    uses: [(name.clone(), if is_assigned { NameUse::Deletion } else { NameUse::NestedWrite })].into(),
                    effect: None,
                    details: StatementDetails::default(),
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
    /// See [`Migration::has_exact_flow`].
    pub is_exact: bool,
    /// See [`Flow::has_unevaluated_condition`].
    pub has_unevaluated_condition: bool,
    pub has_migration: bool,
}

impl MigrationPath {
    /// The code has `shape`, and upgrades objects to `target`.
    pub fn new(stored: &Generation, target: &Generation, shape: &Shape) -> Self {
        let steps = stored.iter_steps(u32::MAX, target);
        let calls: Vec<_> =
            steps.filter_map(|step| Some((shape.get_migration(step.class_name)?, step.from_version))).collect();
        Self {
            statements: calls.iter().flat_map(|(migration, version)| migration.list_statements(*version)).collect(),
            is_exact: calls.iter().all(|(migration, _)| migration.has_exact_flow()),
            has_unevaluated_condition: calls.iter().any(|(migration, _)| migration.has_unevaluated_condition()),
            has_migration: !calls.is_empty(),
        }
    }

    pub fn uses_name(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.uses_name(name))
    }

    pub fn may_change(&self, field: &FieldShape) -> bool {
        self.statements.iter().any(|statement| statement.may_change(field))
    }

    pub fn may_delete(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.uses.get(name) == Some(&NameUse::Deletion))
    }

    pub fn may_assign(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.uses.get(name) >= Some(&NameUse::Assignment))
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

    /// Iterates over the descriptions of `statement`, which belongs to another path of the same code.
    pub(super) fn iter_counterparts(
        &self,
        statement: &MigrationStatement,
    ) -> impl Iterator<Item = &MigrationStatement> {
        self.statements.iter().filter(|other| other.details.id.is_some() && other.details.id == statement.details.id)
    }

    pub(super) fn has_counterpart(&self, statement: &MigrationStatement) -> bool {
        self.iter_counterparts(statement).next().is_some()
    }

    /// Returns whether a statement has the text of `statement`, which can belong to other code.
    pub(super) fn has_same_text(&self, statement: &MigrationStatement) -> bool {
        self.statements.iter().any(|other| other.own_hash == statement.own_hash)
    }

    /// Returns `statement`, and then its direct and indirect inputs.
    pub(super) fn list_inputs<'a>(&'a self, statement: &'a MigrationStatement) -> Vec<&'a MigrationStatement> {
        collect_closure(statement, self.statements.iter().rev(), MigrationStatement::has_input)
    }

    /// Returns `statement`, and then those of which it is a direct or indirect input.
    pub(super) fn list_dependents<'a>(&'a self, statement: &'a MigrationStatement) -> Vec<&'a MigrationStatement> {
        collect_closure(statement, self.statements.iter(), |member, candidate| candidate.has_input(member))
    }

    /// Returns whether `statement` may change the object in `field` through a variable.
    pub(super) fn changes_through_variable(&self, statement: &MigrationStatement, field: &FieldShape) -> bool {
        statement.details.mutates_variable
            && !field.content.is_immutable()
            && self.list_inputs(statement)[1..].iter().any(|input| input.may_change(field))
    }

    pub fn deletes_field(&self, name: &str) -> bool {
        self.statements.iter().any(|statement| statement.has_effect(FieldEffect::Deletion, name))
    }
}

/// Returns `first`, and each of `candidates` to which an earlier element of the result `is_linked`.
fn collect_closure<'a>(
    first: &'a MigrationStatement,
    candidates: impl Iterator<Item = &'a MigrationStatement>,
    is_linked: impl Fn(&MigrationStatement, &MigrationStatement) -> bool,
) -> Vec<&'a MigrationStatement> {
    let mut closure = vec![first];
    for candidate in candidates {
        if closure.iter().any(|member| is_linked(member, candidate)) {
            closure.push(candidate);
        }
    }
    closure
}
