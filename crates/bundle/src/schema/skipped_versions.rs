//! Compares the migration of an object that skips a version with those of an object that was called under it.
//!
//! The idle object must run the statements that the called one runs, as often and in the same order, or else a statement
//! that only idle objects run must replace them. Each deploy is compared with the last code of the preceding version,
//! which has passed the same comparison. So the result holds for any number of skipped versions.

use super::{ClassHistory, FieldEffect, FieldShape, Generation, MigrationPath, MigrationStatement, NameUse, Shape};

/// The latest version that the objects of a generation skip.
pub(super) struct SkippedVersion<'a> {
    pub generation: &'a Generation,
    pub shape: &'a Shape,
    stored: &'a Generation,
    /// The shapes of the versions before the skipped one.
    older_shapes: Vec<&'a Shape>,
    /// How the code of that version migrated the objects.
    pub earlier: MigrationPath,
    /// How the new code migrates them from there.
    pub later: MigrationPath,
}

pub(super) enum Divergence {
    MissingStep,
    /// Only steps are missing that convert the value of an initializer, so another initializer can replace them.
    MissingConversion,
    ExchangedSteps,
}

/// The statements of a path that use one field, each with the index of the equal statement that the idle object runs.
type Matches<'a> = Vec<(&'a MigrationStatement, Option<usize>)>;

impl<'a> SkippedVersion<'a> {
    /// The new code has `new_shape`, and upgrades objects to `target`.
    pub fn find(
        history: &'a ClassHistory,
        stored: &'a Generation,
        target: &Generation,
        new_shape: &Shape,
    ) -> Option<Self> {
        let precedes =
            |first: &Generation, second: &Generation| second.is_ahead_of(first) && !first.is_ahead_of(second);
        let skipped = history.generations.iter().rfind(|other| precedes(stored, other) && precedes(other, target))?;
        let shape = skipped.shapes.last()?;
        let older_generations =
            history.generations.iter().filter(|other| precedes(other, skipped) && !stored.is_ahead_of(other));
        Some(Self {
            generation: skipped,
            shape,
            stored,
            older_shapes: older_generations.flat_map(|generation| &generation.shapes).collect(),
            earlier: MigrationPath::new(stored, skipped, shape),
            later: MigrationPath::new(skipped, target, new_shape),
        })
    }

    /// Returns how `field` may differ after `actual`, the migration that the code with `new_shape` gives the idle object.
    pub fn compare_field(&self, field: &FieldShape, actual: &MigrationPath, new_shape: &Shape) -> Option<Divergence> {
        let name = field.name.as_str();
        let mut unmatched: Vec<_> = actual.statements.iter().enumerate().collect();
        let [earlier, later]: [Matches; 2] = [&self.earlier, &self.later].map(|path| {
            let matches = path.statements.iter().map(|statement| {
                let is_equal =
                    |other: &MigrationStatement| other.hash == statement.hash && other.uses == statement.uses;
                let position = unmatched.iter().position(|(_, other)| is_equal(other));
                (statement, position.map(|position| unmatched.remove(position).0))
            });
            matches
                .filter(|(statement, _)| {
                    statement.uses_name(name) && !statement.has_effect(FieldEffect::SelfAssignment, name)
                })
                .collect()
        });
        let is_declared = new_shape.get_field(name).is_some();
        let is_replaced = unmatched.iter().any(|(_, statement)| statement.may_change(field) || !is_declared);
        let is_exact = actual.is_exact && self.earlier.is_exact;
        if is_replaced || !(is_declared || actual.uses_name(name)) || (!is_exact && actual.may_change(field)) {
            return None;
        }
        let is_missing =
            |(statement, index): &&(&MigrationStatement, Option<usize>)| index.is_none() && statement.may_change(field);
        let is_overwritten = later.first().is_some_and(|(statement, _)| statement.overwrites_field(name));
        let missing_earlier = earlier.iter().filter(is_missing).filter(|(statement, _)| {
            // An inexact path also has statements that did not run, or that only read.
            let is_certain = self.earlier.is_exact
                || !self.stored.declares_field(name)
                || (statement.uses[name] >= NameUse::Assignment && !new_shape.has_migration_of(name));
            !is_overwritten && is_certain
        });
        let missing_later: Vec<_> =
            later.iter().filter(is_missing).filter(|(statement, _)| !self.is_repetition(statement, actual)).collect();
        if !missing_later.is_empty() && self.is_converted_back(field, &earlier) {
            return None;
        }
        let missing: Vec<_> = missing_earlier.chain(missing_later).map(|(statement, _)| *statement).collect();
        if !missing.is_empty() {
            let is_conversion = !actual.uses_name(name)
                && missing.iter().all(|statement| self.converts_initial_value(statement, name, new_shape));
            return Some(if is_conversion { Divergence::MissingConversion } else { Divergence::MissingStep });
        }
        let mut final_runs =
            earlier.iter().filter(|(first, _)| later.iter().all(|(second, _)| second.hash != first.hash));
        let is_exchanged = final_runs.any(|(first, first_index)| {
            later.iter().any(|(second, second_index)| {
                second_index.is_some()
                    && second_index < first_index
                    && (first.may_change(field) || second.may_change(field))
            })
        });
        (is_exact && is_exchanged).then_some(Divergence::ExchangedSteps)
    }

    /// Returns whether both versions run `statement`, and once is enough: it has no condition on the version, or it
    /// recomputes a field.
    fn is_repetition(&self, statement: &MigrationStatement, actual: &MigrationPath) -> bool {
        actual.statements.iter().any(|other| other.hash == statement.hash)
            && (statement.versions.iter().any(|range| *range.end() == u32::MAX)
                || statement.effect.is_some()
                || self.generation.undeclared_fields.iter().any(|stale| statement.may_change(stale)))
    }

    /// Returns whether the later step may undo the skipped version, as in a rollback with a higher version. `field` then
    /// has an older declaration again, or has lost the step that used it.
    fn is_converted_back(&self, field: &FieldShape, earlier: &Matches) -> bool {
        let has_field =
            |shape: &Shape| shape.get_field(&field.name).is_some_and(|other| other.content == field.content);
        self.older_shapes.iter().any(|shape| has_field(shape))
            && (!has_field(self.shape) || earlier.iter().any(|(_, index)| index.is_none()))
    }

    /// Returns whether `statement` derives the field `name` only from its own initial value, or from that of a field
    /// that it renames.
    fn converts_initial_value(&self, statement: &MigrationStatement, name: &str, new_shape: &Shape) -> bool {
        let mut sources = self.shape.fields.iter().filter(|field| statement.uses_name(&field.name)).peekable();
        sources.peek().is_some()
            && statement.uses.keys().all(|name| !self.stored.declares_field(name))
            && sources.all(|source| {
                source.name == name || (new_shape.get_field(&source.name).is_none() && !self.earlier.may_change(source))
            })
    }
}
