//! Finds the divergences of an idle object which the statements that name one field do not show.

use std::collections::BTreeSet;

use super::{
    Content, FieldShape, MigrationPath, MigrationStatement, NameUse, Shape,
    comparison::{Comparison, Reader},
    format_field_name,
    skipped_versions::{Matches, SkippedVersion},
};
use crate::Guard;

/// The fields whose self-assignment declares that the result of a statement is right.
struct RelatedFields<'a>(Vec<&'a FieldShape>);

impl<'a> RelatedFields<'a> {
    /// Selects the fields of `shape` that `statement` of `path` affects, or else the references that it uses, or else
    /// the other fields that it uses, or else all.
    pub fn find(statement: &MigrationStatement, path: &MigrationPath, shape: &'a Shape) -> Self {
        let (dependents, inputs) = (path.list_dependents(statement), path.list_inputs(statement));
        let compute_rank = |field: &FieldShape| {
            let is_changed = dependents.iter().any(|dependent| dependent.may_change(field));
            let is_used = inputs.iter().any(|input| input.uses_name(&field.name));
            let is_reference = |guard: &Guard| matches!(guard, Guard::AnyReference | Guard::Reference { .. });
            let has_reference =
                matches!(&field.content, Content::Value(value) if value.guards.iter().any(is_reference));
            [is_used, is_used && has_reference, is_changed].iter().rposition(|is_true| *is_true)
        };
        let max_rank = shape.fields.iter().map(compute_rank).max();
        Self(shape.fields.iter().filter(|field| Some(compute_rank(field)) == max_rank).collect())
    }

    pub fn has_self_assignment(&self, statements: &[&MigrationStatement]) -> bool {
        self.0.iter().any(|field| statements.iter().any(|statement| statement.is_self_assignment(&field.name)))
    }

    /// Returns the end of a conflict's sentence.
    pub fn format_remedy(&self) -> String {
        let Some(member) = self.0.first().map(|field| format_field_name(&field.name)) else { return String::new() };
        format!(", or, if the result is right, add `this.{member} = this.{member}` for their version only")
    }
}

pub(super) struct StepInteractions<'a> {
    skipped: &'a SkippedVersion<'a>,
    /// What the idle object runs.
    actual: &'a MigrationPath,
    /// That of the new code.
    shape: &'a Shape,
    earlier: Matches<'a>,
    later: Matches<'a>,
    /// The statements that only the idle object runs.
    unmatched: Vec<&'a MigrationStatement>,
}

impl<'a> StepInteractions<'a> {
    pub fn new(skipped: &'a SkippedVersion<'a>, actual: &'a MigrationPath, shape: &'a Shape) -> Self {
        let ([earlier, later], unmatched) = skipped.match_statements(actual);
        Self { skipped, actual, shape, earlier, later, unmatched }
    }

    /// Returns one sentence for each conflict of the objects of `version`, with its remedy.
    pub fn list_conflicts(&self, version: u32) -> BTreeSet<String> {
        let skipped_version = self.skipped.generation.get_header_version();
        let mut conflicts = BTreeSet::new();
        let mut add_conflict = |statement, path, problem: &str| {
            let fields = RelatedFields::find(statement, path, self.shape);
            if !fields.has_self_assignment(&self.unmatched) && !fields.has_self_assignment(&[statement]) {
                conflicts.insert(format!("objects of version {version} would {problem}{}", fields.format_remedy()));
            }
        };
        let problem = format!(
            "run a step under a `return`, `break`, `continue`, `try`, condition or variable that differs in those that \
             migrate through version {skipped_version}; give each step its own conditions, variables and `try`, and \
             replace each jump that can skip another step with an `if`"
        );
        for statement in self.iter_changed_inputs().chain(self.iter_added_inputs()).chain(self.list_stale_readers()) {
            add_conflict(statement, self.actual, &problem);
        }
        let problem = format!(
            "miss a step that uses another object, or that writes through a variable or a computed name, in those that \
             migrate through version {skipped_version}; make `migrate` run each such step for them too, in the same \
             order and with the same methods, functions and constants"
        );
        for (matches, path) in [(&self.earlier, &self.skipped.earlier), (&self.later, &self.skipped.later)] {
            for (statement, _) in matches.iter().filter(|(_, index)| index.is_none()) {
                if self.has_unnamed_effect(statement, path)
                    && !self.skipped.is_repetition(statement, self.actual)
                    && !self.is_replaced(statement, path)
                {
                    add_conflict(statement, path, &problem);
                }
            }
        }
        for statement in self.iter_edited_effects().chain(self.iter_exchanged_effects()) {
            add_conflict(statement, self.actual, &problem);
        }
        conflicts
    }

    /// Returns whether `statement` of `path` may change anything but the fields that it names.
    fn has_unnamed_effect(&self, statement: &MigrationStatement, path: &MigrationPath) -> bool {
        statement.details.has_external_effect
            || self.shape.fields.iter().any(|field| path.changes_through_variable(statement, field))
    }

    /// Returns whether `other`, which the idle object runs, may have an effect on the same state as `statement` of `path`.
    fn has_related_effect(
        &self,
        statement: &MigrationStatement,
        path: &MigrationPath,
        other: &MigrationStatement,
    ) -> bool {
        let RelatedFields(fields) = RelatedFields::find(statement, path, self.shape);
        if !self.has_unnamed_effect(other, self.actual) {
            return !statement.details.has_external_effect && fields.iter().any(|field| other.may_change(field));
        }
        let RelatedFields(other_fields) = RelatedFields::find(other, self.actual, self.shape);
        fields.is_empty() || fields.iter().any(|field| other_fields.contains(field))
    }

    fn is_replaced(&self, statement: &MigrationStatement, path: &MigrationPath) -> bool {
        let mut replacements = self.unmatched.iter().filter(|other| !self.skipped.has_edited_dependency(other));
        replacements.any(|other| self.has_related_effect(statement, path, other))
    }

    /// Iterates over the external effects of the earlier steps that have an input whose code has been edited.
    fn iter_edited_effects(&self) -> impl Iterator<Item = &'a MigrationStatement> {
        let edited = self.unmatched.iter().filter(|statement| self.skipped.has_edited_dependency(statement));
        (edited.flat_map(|statement| self.actual.list_dependents(statement)))
            .filter(|statement| statement.details.has_external_effect && self.skipped.earlier.has_same_text(statement))
    }

    /// Iterates over the unnamed effects of the later steps that precede a related one of the earlier steps.
    fn iter_exchanged_effects(&self) -> impl Iterator<Item = &'a MigrationStatement> {
        let path = &self.skipped.later;
        self.later.iter().filter_map(move |&(statement, index)| {
            let index = index.filter(|_| path.is_exact && self.has_unnamed_effect(statement, path))?;
            let successor_indexes = self.earlier.iter().filter_map(|(_, other)| other.filter(|other| *other > index));
            (successor_indexes.map(|index| &self.actual.statements[index]))
                .any(|other| !path.has_counterpart(other) && self.has_related_effect(statement, path, other))
                .then_some(statement)
        })
    }

    /// Iterates over the statements of the later steps that have other inputs in the idle object.
    fn iter_changed_inputs(&self) -> impl Iterator<Item = &'a MigrationStatement> {
        self.actual.statements.iter().filter(|statement| {
            let mut counterparts = self.skipped.later.iter_counterparts(statement);
            counterparts.any(|other| other.details.input_ids != statement.details.input_ids)
        })
    }

    /// Iterates over the statements of the earlier steps that now have an input from the later ones.
    fn iter_added_inputs(&self) -> impl Iterator<Item = &'a MigrationStatement> {
        let SkippedVersion { earlier, later, .. } = self.skipped;
        let is_added = |input: &&MigrationStatement| later.has_counterpart(input) && !earlier.has_same_text(input);
        let matches = self.earlier.iter().filter(|(original, _)| original.details.id.is_some() && later.is_exact);
        matches.filter_map(|(_, index)| self.actual.statements.get((*index)?)).filter(move |statement| {
            let is_recomputed = statement.effect.is_some() && later.has_counterpart(statement);
            !is_recomputed
                && (self.has_unnamed_effect(statement, self.actual)
                    || self.shape.fields.iter().any(|field| statement.may_change(field)))
                && self.actual.list_inputs(statement).iter().any(is_added)
        })
    }

    /// Returns the statements of the later steps with an input that the idle object evaluates before an earlier step
    /// changes what it reads.
    fn list_stale_readers(&self) -> Vec<&'a MigrationStatement> {
        let SkippedVersion { earlier, later, .. } = self.skipped;
        let (statements, mut stale_readers) = (&self.actual.statements, Vec::new());
        for (input_index, input) in statements.iter().enumerate().filter(|(_, input)| later.has_counterpart(input)) {
            let mut readers = self.actual.list_dependents(input).split_off(1);
            readers.retain(|reader| later.has_counterpart(reader));
            let successors = statements.iter().enumerate().skip(input_index + 1);
            for (index, writer) in successors.filter(|(_, writer)| self.may_change_input(writer, input)) {
                // A writer that both versions run is idempotent, so it matters only to a new reader that follows it.
                stale_readers.extend(readers.extract_if(.., |reader| {
                    !later.has_counterpart(writer)
                        || (earlier.has_same_text(writer)
                            && writer.versions.iter().any(|range| *range.end() == u32::MAX)
                            && !earlier.has_same_text(reader)
                            && statements[index..].contains(reader))
                }));
            }
        }
        stale_readers
    }

    /// Returns whether `writer` may change a field or a nested property that `input` uses.
    fn may_change_input(&self, writer: &MigrationStatement, input: &MigrationStatement) -> bool {
        input.uses.keys().any(|name| {
            let is_changed = match self.shape.get_field(name) {
                Some(field) => writer.may_change(field),
                None => writer.uses.get(name) >= Some(&NameUse::NestedWrite),
            };
            is_changed && !writer.is_self_assignment(name)
        })
    }
}

impl Comparison<'_> {
    /// Finds the pending steps that use another object whose class has changed since they were deployed.
    pub(super) fn compare_remote_dependencies(&mut self) {
        let (Reader { history, target, shape, .. }, stored) = (self.reader, self.stored);
        if self.path.statements.iter().all(|statement| statement.details.remote.code_hashes.is_empty()) {
            return;
        }
        let mut originals = Vec::new();
        for generation in history.generations.iter().filter(|generation| generation.is_ahead_of(stored)) {
            let paths = generation.shapes.iter().map(|deployed| MigrationPath::new(stored, generation, deployed));
            originals.extend(paths.flat_map(|path| path.statements).filter(|other| other.details.has_external_effect));
        }
        let skipped = SkippedVersion::find(history, stored, target, shape);
        let earlier_matches =
            skipped.iter().flat_map(|skipped| skipped.match_statements(&self.path).0.into_iter().next());
        let earlier_indexes: Vec<_> = earlier_matches.flatten().filter_map(|(_, index)| index).collect();
        let new_statements =
            self.path.statements.iter().enumerate().filter(|(index, _)| !earlier_indexes.contains(index));
        let new_statements: Vec<_> = new_statements.map(|(_, statement)| statement).collect();
        for statement in &self.path.statements {
            let originals = originals.iter().filter(|original| original.own_hash == statement.own_hash);
            // The minimum is `None` if any deploy had the same code, as the target of a rollback has.
            let changes = originals.map(|original| statement.details.remote.find_change(&original.details.remote));
            let Some(member) = changes.min().flatten() else { continue };
            let fields = RelatedFields::find(statement, &self.path, shape);
            if !fields.has_self_assignment(&new_statements) {
                self.differences.conflicts.push(format!(
                    "objects of {} with version {} would run a step that creates or calls another object, but {member} \
                     has changed since that step was deployed; edit that statement of `migrate` to suit the new code{}",
                    history.class_name,
                    stored.get_header_version(),
                    fields.format_remedy()
                ));
            }
        }
    }
}
