//! Finds the divergences of an object that skips a version which the statements that name one field do not show.

use std::collections::BTreeSet;

use super::{
    FieldShape, MigrationPath, MigrationStatement, NameUse, Shape, format_field_name,
    skipped_versions::{Matches, SkippedVersion},
};

/// The fields whose self-assignment declares that the result of a statement is right.
pub(super) struct RelatedFields<'a>(Vec<&'a FieldShape>);

impl<'a> RelatedFields<'a> {
    /// Selects the fields of `shape` that `statement` of `path` affects, or else those that it uses, or else all.
    pub fn find(statement: &MigrationStatement, path: &MigrationPath, shape: &'a Shape) -> Self {
        let (dependents, inputs) = (path.list_dependents(statement), path.list_inputs(statement));
        let compute_rank = |field: &FieldShape| {
            let is_changed = dependents.iter().any(|dependent| dependent.may_change(field));
            (is_changed, is_changed || inputs.iter().any(|input| input.uses_name(&field.name)))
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
    /// The statements that only the idle object runs.
    unmatched: Vec<&'a MigrationStatement>,
}

impl<'a> StepInteractions<'a> {
    pub fn new(skipped: &'a SkippedVersion<'a>, actual: &'a MigrationPath, shape: &'a Shape) -> Self {
        let ([earlier, _], unmatched) = skipped.match_statements(actual);
        Self { skipped, actual, shape, earlier, unmatched }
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
            "run a step under a `return`, `break`, `continue`, condition or variable that differs in those that migrate \
             through version {skipped_version}; give each step its own conditions and variables, and replace each \
             jump that can skip another step with an `if`"
        );
        for statement in self.iter_changed_inputs().chain(self.iter_added_inputs()).chain(self.list_stale_readers()) {
            add_conflict(statement, self.actual, &problem);
        }
        conflicts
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
                && self.shape.fields.iter().any(|field| statement.may_change(field))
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
