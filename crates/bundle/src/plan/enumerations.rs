//! Requires `--accept-change` for each [`crate::Enumeration`] whose stored values may change their meaning.

use std::collections::{BTreeMap, BTreeSet};

use super::{DeployMode, Planner, classes::ClassView, format_acceptance};
use crate::{
    Enumeration, Precision, Schema,
    schema::field_enums::{list_changed_enum_members, split_member_name},
};

impl Planner<'_> {
    /// `kept_classes` has the active and the new declaration of each class that both deploys have.
    pub(super) fn compare_enumerations(
        &mut self,
        active: &Schema,
        candidate: &Schema,
        kept_classes: &[(&ClassView, &ClassView)],
    ) {
        let mut changes = BTreeMap::new();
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
                 `version` and convert the values in `migrate` of each class that stores any, and confirm that with `{}`",
                format_acceptance(name)
            ));
        }
        if self.request.mode == DeployMode::Revert {
            self.compare_source_enumerations(&active.source_enumerations, &candidate.enumerations);
        }
        if active.precision != Precision::Complete {
            self.require_confirmation(active, candidate);
        }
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
