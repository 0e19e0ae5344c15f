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
    /// A step has the same text, but a method, function or constant that it uses does not.
    EditedDependency,
}

/// The statements of a path, each with the index of the equal statement that the idle object runs.
pub(super) type Matches<'a> = Vec<(&'a MigrationStatement, Option<usize>)>;

fn iter_missing<'a>(matches: &Matches<'a>) -> impl Iterator<Item = &'a MigrationStatement> {
    matches.iter().filter(|(_, index)| index.is_none()).map(|(statement, _)| *statement)
}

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
        // Formats 1 and 2 have no flow, but an unchanged `migrate` has that of the new code.
        let mut described_shape = shape.clone();
        for (owner, migration) in &mut described_shape.migrations {
            if migration.flow.is_none() && new_shape.has_same_migration(shape, owner) {
                migration.flow.clone_from(&new_shape.get_migration(owner)?.flow);
            }
        }
        Some(Self {
            generation: skipped,
            shape,
            stored,
            earlier: MigrationPath::new(stored, skipped, &described_shape),
            later: MigrationPath::new(skipped, target, new_shape),
        })
    }

    /// Returns the matches of the earlier and the later path in `actual`, and its other statements.
    pub fn match_statements(&'a self, actual: &'a MigrationPath) -> ([Matches<'a>; 2], Vec<&'a MigrationStatement>) {
        let mut unmatched: Vec<_> = actual.statements.iter().enumerate().collect();
        let matches = [&self.earlier, &self.later].map(|path| {
            let matches = path.statements.iter().map(|statement| {
                let is_equal =
                    |other: &MigrationStatement| other.hash == statement.hash && other.uses == statement.uses;
                let position = unmatched.iter().position(|(_, other)| is_equal(other));
                (statement, position.map(|position| unmatched.remove(position).0))
            });
            matches.collect()
        });
        (matches, unmatched.into_iter().map(|(_, statement)| statement).collect())
    }

    /// Returns how `field` may differ after `actual`, the migration that the code with `new_shape` gives the idle object.
    pub fn compare_field(&self, field: &FieldShape, actual: &MigrationPath, new_shape: &Shape) -> Option<Divergence> {
        let name = field.name.as_str();
        let ([mut earlier, mut later], unmatched) = self.match_statements(actual);
        for matches in [&mut earlier, &mut later] {
            matches.retain(|(statement, _)| {
                statement.uses_name(name) && !statement.has_effect(FieldEffect::SelfAssignment, name)
            });
        }
        let is_declared = new_shape.get_field(name).is_some();
        // Without a flow, a statement that only the idle object runs may be the earlier step and not a replacement.
        let lacks_flow = actual.is_exact
            && !self.earlier.is_exact
            && !self.earlier.has_unevaluated_condition
            && self.earlier.uses_name(name);
        let is_replaced = unmatched.iter().any(|statement| {
            statement.has_effect(FieldEffect::SelfAssignment, name)
                || (statement.may_change(field) && !lacks_flow && !self.has_edited_dependency(statement))
                || (!is_declared && !statement.uses.is_empty())
        });
        let is_exact = actual.is_exact && self.earlier.is_exact;
        if is_replaced
            || !(is_declared || actual.uses_name(name))
            || (!is_exact && !lacks_flow && actual.may_change(field))
        {
            return None;
        }
        let is_overwritten = later.first().is_some_and(|(statement, _)| statement.overwrites_field(name));
        let may_change = |statement| {
            actual.list_dependents(statement).into_iter().any(|dependent| {
                self.earlier.has_same_text(dependent)
                    && (dependent.may_change(field) || actual.changes_through_variable(dependent, field))
            })
        };
        let is_affected = |statement| match may_change(statement) {
            true => !is_overwritten,
            false => statement.uses_name(name) && self.later.may_change(field),
        };
        if unmatched.iter().any(|statement| self.has_edited_dependency(statement) && is_affected(statement)) {
            return Some(Divergence::EditedDependency);
        }
        let may_be_kept = lacks_flow && unmatched.iter().any(|statement| statement.uses_name(name));
        let missing_earlier = iter_missing(&earlier).filter(|statement| {
            // An inexact path also has statements that did not run, or that only read.
            let is_certain = self.earlier.is_exact
                || !self.stored.declares_field(name)
                || (statement.uses[name] >= NameUse::Assignment && (lacks_flow || !new_shape.has_migration_of(name)));
            let is_needed = (is_certain && statement.may_change(field)) || (lacks_flow && actual.may_change(field));
            is_needed && !is_overwritten && !may_be_kept
        });
        let missing_later = iter_missing(&later)
            .filter(|statement| statement.may_change(field) && !self.is_repetition(statement, actual));
        let missing: Vec<_> = missing_earlier.chain(missing_later).collect();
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

    /// Returns whether the new code's `statement` differs from one of the earlier path only in the code that it uses.
    pub fn has_edited_dependency(&self, statement: &MigrationStatement) -> bool {
        let mut originals =
            self.earlier.statements.iter().filter(|other| other.own_hash == statement.own_hash).peekable();
        self.earlier.is_exact && originals.peek().is_some() && originals.all(|other| other.hash != statement.hash)
    }

    /// Returns whether both versions run `statement`, and once is enough: it has no condition on the version, or it
    /// recomputes a field.
    pub fn is_repetition(&self, statement: &MigrationStatement, actual: &MigrationPath) -> bool {
        actual.statements.iter().any(|other| other.hash == statement.hash)
            && (statement.versions.iter().any(|range| *range.end() == u32::MAX)
                || statement.effect.is_some()
                || self.generation.undeclared_fields.iter().any(|stale| statement.may_change(stale)))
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
