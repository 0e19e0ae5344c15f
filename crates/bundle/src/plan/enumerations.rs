//! Requires `--accept-change` for each [`crate::Enumeration`] whose stored values may change their meaning.

use std::collections::{BTreeMap, BTreeSet};

use super::{DeployMode, Planner, classes::ClassView, format_acceptance};
use crate::{
    Enumeration, Precision, Schema, is_tuple_name,
    schema::field_enums::{list_changed_enum_members, split_member_name},
};

impl Planner<'_> {
    /// `kept_classes` has the active and the new declaration of each class that both deploys have. Returns the
    /// [`Schema::removed_enum_members`] of `candidate`.
    pub(super) fn compare_enumerations(
        &mut self,
        active: &Schema,
        candidate: &Schema,
        kept_classes: &[(&ClassView, &ClassView)],
    ) -> Vec<Enumeration> {
        let (mut changes, mut removed_members) = (BTreeMap::new(), Vec::new());
        for removed in &active.removed_enum_members {
            let successor = find_successor(removed, active, candidate);
            if let Some(change) = successor.and_then(|successor| removed.find_changed_member(successor)) {
                changes.insert(&*removed.name, format!("{change} after an earlier deploy removed that member"));
            }
            add_removed_members(&mut removed_members, removed, successor);
        }
        for enumeration in active.enumerations.iter().filter(|enumeration| !is_tuple_name(&enumeration.name)) {
            add_removed_members(&mut removed_members, enumeration, find_successor(enumeration, active, candidate));
        }
        for (active_class, class) in kept_classes {
            for stored in active_class.fields {
                let field = class.get_field(&stored.name).into_iter();
                for member in field.flat_map(|field| list_changed_enum_members(&stored.content, &field.content)) {
                    let change = format!("changes the meaning of {member} in {}", class.describe_field(&stored.name));
                    changes.entry(split_member_name(member).0).or_insert(change);
                }
            }
        }
        changes.extend(active.enumerations.iter().filter_map(|enumeration| {
            Some((&*enumeration.name, enumeration.find_change(&active.enumerations, &candidate.enumerations)?))
        }));
        for (name, change) in changes.iter().filter(|(name, _)| !self.request.accepts_change(name)) {
            self.refusals.push(format!(
                "the deploy {change}, so stored values would be misread; keep the existing members as they are, or raise \
                 `version` and convert the values in the migration of each class that stores any, and confirm that with `{}`",
                format_acceptance(name)
            ));
        }
        if self.request.mode == DeployMode::Revert {
            self.compare_source_enumerations(&active.source_enumerations, &candidate.enumerations);
        }
        if active.precision != Precision::Complete {
            self.require_confirmation(active, candidate);
        }
        removed_members
    }

    fn compare_source_enumerations(&mut self, source: &[Enumeration], candidate: &[Enumeration]) {
        for enumeration in source.iter().filter(|enumeration| !self.request.accepts_change(&enumeration.name)) {
            self.refusals.extend(enumeration.find_change(source, candidate).map(|change| {
                format!(
                    "for the objects that have not migrated, the deploy {change}; they run nothing in a revert, so declare \
                     it as it was before the active deploy, or confirm with `{}` that they keep their meaning",
                    format_acceptance(&enumeration.name)
                )
            }));
        }
    }

    /// Requires the author to confirm the enumerations that `active`, which has a legacy format, did not record.
    fn require_confirmation(&mut self, active: &Schema, candidate: &Schema) {
        let recorded = Vec::from_iter(active.declarations.iter().flat_map(|declaration| {
            let types = declaration.fields.iter().flat_map(|field| field.content.list_types());
            types.map(|value_type| &value_type.enum_members).chain(declaration.parameter_enum_members.values())
        }));
        let is_recorded = |enumeration: &Enumeration| {
            let mut members = enumeration.iter_qualified_members();
            members.all(|(name, value)| recorded.iter().any(|members| members.get(&name) == Some(&value)))
        };
        let names: BTreeSet<_> = (candidate.enumerations.iter())
            .filter(|enumeration| !is_recorded(enumeration) && !self.request.accepts_change(&enumeration.name))
            .map(|enumeration| &*enumeration.name)
            .collect();
        if !names.is_empty() {
            self.refusals.push(format!(
                "an earlier release stored the active deploy, and did not record these enums or tuple labels as the new \
                 code declares them: {}; check that each stored value keeps its meaning, and confirm that once with `{}`",
                Vec::from_iter(names.iter().copied()).join(", "),
                Vec::from_iter(names.iter().copied().map(format_acceptance)).join(" ")
            ));
        }
    }
}

/// Returns the declaration of `candidate` that continues `earlier`, which has members that `active` declares or has removed.
/// One with another name must have a member of the active declaration.
fn find_successor<'a>(earlier: &Enumeration, active: &Schema, candidate: &'a Schema) -> Option<&'a Enumeration> {
    let mut declarations = active.enumerations.iter();
    let declaration = declarations.find(|other| other.name == earlier.name && other.scope == earlier.scope);
    let has_common_member = |other: &Enumeration| {
        declaration.is_some_and(|own| own.members.iter().any(|(name, value)| other.members.get(name) == Some(value)))
    };
    let successors = earlier.list_successors(&active.enumerations, &candidate.enumerations);
    let successors = successors.into_iter().filter(|other| other.name == earlier.name || has_common_member(other));
    successors.max_by_key(|other| declaration.is_some_and(|own| own.is_part_of(other)))
}

/// Adds the members of `earlier` whose names and values `successor` lacks to `removed_members`, under the name of `successor`.
fn add_removed_members(removed_members: &mut Vec<Enumeration>, earlier: &Enumeration, successor: Option<&Enumeration>) {
    let mut members = earlier.members.clone();
    members.retain(|name, value| {
        successor
            .is_none_or(|kept| !kept.members.contains_key(name) && kept.members.values().all(|other| other != value))
    });
    let Enumeration { name, scope, .. } = successor.unwrap_or(earlier);
    match removed_members.iter_mut().find(|other| other.name == *name && other.scope == *scope) {
        Some(removed) => removed.members.extend(members),
        None if members.is_empty() => {}
        None => removed_members.push(Enumeration { name: name.clone(), scope: scope.clone(), members }),
    }
}
