//! Maintains the [`NameHistory`] of each class, and refuses a removed name that returns without a confirmation.

use std::collections::{BTreeMap, BTreeSet};

use super::{Planner, classes::ClassView, format_acceptance};
use crate::{
    ClassGenerations, Content, FieldShape, Guard, NameHistory, Precision, RemovedProperties, Source, ValueType,
};

impl Planner<'_> {
    /// Returns the history of `planned`, which succeeds the `generations` of `active`.
    pub(super) fn extend_name_history(
        &mut self,
        (active, generations): (&ClassView, &ClassGenerations),
        (class, planned): (&ClassView, &ClassGenerations),
    ) -> NameHistory {
        // Such a deploy requires that the class has no objects.
        if planned.source.is_none() && planned.target.id != generations.target.id {
            return NameHistory::default();
        }
        let source_fields = match &generations.source {
            Some(Source::Generation(conversion)) => &conversion.fields[..],
            _ => &[],
        };
        let history = &generations.name_history;
        let [active_paths, paths] = [list_paths(active.fields, class.fields), list_paths(class.fields, active.fields)];
        let mut returning_paths = &(&paths - &active_paths) & &history.removed_paths;
        let mut returning_fields = BTreeSet::new();
        match &planned.source {
            // A hotfix can keep what the unconverted objects still have.
            Some(_) if planned.target.id == generations.target.id => {
                returning_paths = &returning_paths - &list_paths(source_fields, class.fields);
                returning_fields.clone_from(&history.returning_fields);
            }
            Some(Source::Generation(conversion)) if !conversion.steps.is_empty() => {
                let is_unconfirmed = |path: &String| {
                    returning_paths.contains(path) && !self.request.accepts_change(&class.describe_field(path))
                };
                let fields = class
                    .fields
                    .iter()
                    .filter(|field| !field.is_built_in && list_field_paths(field).iter().any(is_unconfirmed));
                returning_fields = fields.map(|field| field.name.clone()).collect();
                returning_paths.clear();
            }
            _ => {}
        }
        returning_fields.retain(|name| {
            class.get_field(name).is_some() && !self.request.accepts_change(&class.describe_field(name))
        });
        self.refuse_returning_paths(class, &returning_paths);

        let mut added_members = history.added_members.clone();
        if let (Some(active_names), Some(names)) = (active.member_names, class.member_names) {
            added_members.extend((names - active_names).into_iter().filter(|name| active.get_field(name).is_none()));
            added_members.retain(|name| names.contains(name));
        }
        let is_approximate = self.precision == Precision::Approximate && self.replaces_code();
        let unconfirmed_fields = class.fields.iter().filter(|field| {
            is_approximate && !field.is_built_in && !self.request.accepts_change(&class.describe_field(&field.name))
        });
        let (unconfirmed_fields, unrecorded_fields) =
            unconfirmed_fields.map(|field| field.name.clone()).partition(|name| active.get_field(name).is_some());
        NameHistory {
            removed_paths: &(&history.removed_paths | &active_paths) - &paths,
            returning_fields,
            removed_properties: list_removed_properties(history, active.fields, class, planned),
            added_members,
            unconfirmed_fields,
            unrecorded_fields,
        }
    }

    /// The confirmation of a field includes its properties.
    fn refuse_returning_paths(&mut self, class: &ClassView, returning_paths: &BTreeSet<String>) {
        for field in class.fields.iter().filter(|field| !field.is_built_in) {
            let paths =
                if returning_paths.contains(&field.name) { vec![field.name.clone()] } else { list_field_paths(field) };
            for path in paths.iter().filter(|path| returning_paths.contains(*path)) {
                let path = class.describe_field(path);
                if !self.request.accepts_change(&path) {
                    self.refusals.push(format!(
                        "the deploy declares {path} again, which an earlier deploy removed, so the objects have lost its \
                         value and would start with a new one; use another name, assign it in the migration of a \
                         higher version, or confirm with `{}` that its initial value is right for every object",
                        format_acceptance(&path)
                    ));
                }
            }
        }
    }
}

/// Returns the name of `field`, `FIELD.NAME` for each outermost property, and `FIELD.PARENT.NAME` for each one that is in the
/// property `PARENT`, at any depth. A recursive type has no finite set of full paths.
fn list_field_paths(field: &FieldShape) -> Vec<String> {
    let mut paths = BTreeSet::new();
    for value_type in field.list_contents().iter().flat_map(Content::list_types) {
        let (mut pending, mut visited) = (vec![(field.name.clone(), ValueType::ROOT)], BTreeSet::new());
        while let Some((prefix, id)) = pending.pop() {
            match &value_type.guards[id.0 as usize] {
                _ if !visited.insert((prefix.clone(), id)) => {}
                Guard::Object { properties, rest } => {
                    paths.extend(properties.iter().map(|(name, _)| format!("{prefix}.{name}")));
                    pending.extend(properties.iter().map(|(name, id)| (format!("{}.{name}", field.name), *id)));
                    pending.extend(rest.map(|rest| (prefix, rest)));
                }
                guard => pending.extend(guard.list_children().into_iter().map(|child| (prefix.clone(), child))),
            }
        }
    }
    paths.into_iter().chain([field.name.clone()]).collect()
}

/// Omits the paths in the alternatives of a field whose namesake in `other_fields` has none recorded.
fn list_paths(fields: &[FieldShape], other_fields: &[FieldShape]) -> BTreeSet<String> {
    let list_comparable_paths = |field: &FieldShape| match other_fields
        .iter()
        .any(|other| other.name == field.name && other.alternatives.is_none())
    {
        true => list_field_paths(&FieldShape { alternatives: None, ..field.clone() }),
        false => list_field_paths(field),
    };
    fields.iter().flat_map(list_comparable_paths).collect()
}

/// Returns [`NameHistory::removed_properties`]. A collection can have the entries of the active one with its name, or of a
/// removed one that a migration has moved.
fn list_removed_properties(
    history: &NameHistory,
    active_fields: &[FieldShape],
    class: &ClassView,
    planned: &ClassGenerations,
) -> BTreeMap<String, RemovedProperties> {
    let mut removed_properties = history.removed_properties.clone();
    removed_properties.retain(|name, _| planned.retyped_collections.contains(name));
    for field in class.fields.iter().filter(|field| planned.retyped_collections.contains(&field.name)) {
        let is_new = active_fields.iter().all(|other| other.name != field.name);
        let origins = active_fields.iter().filter(|earlier| {
            earlier.has_collection()
                && (earlier.name == field.name || (is_new && class.get_field(&earlier.name).is_none()))
        });
        // A revert restores a removed collection with its earlier entries.
        let mut removals = removed_properties.remove(&field.name).filter(|_| is_new).unwrap_or_default();
        for earlier in origins {
            let earlier_removals = history.removed_properties.get(&earlier.name).unwrap_or(RemovedProperties::NONE);
            removals.add_removals(earlier, earlier_removals, field);
        }
        removed_properties.insert(field.name.clone(), removals);
    }
    removed_properties.retain(|_, removals| !removals.is_empty());
    removed_properties
}
