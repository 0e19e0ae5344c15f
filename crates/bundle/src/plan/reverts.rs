//! Requires a revert to undo the whole upgrade of an object, and nothing else.
//!
//! The objects that have not migrated run nothing in a revert. So they would differ from the others in any step of the
//! hierarchy that it keeps or adds.

use std::collections::BTreeMap;

use super::classes::ClassView;
use crate::{ClassGenerations, Source};

/// Describes each such step, if `planned` reverts the `active` generations of `class`.
pub(super) fn list_unmatched_steps(
    class: &ClassView,
    active_classes: &BTreeMap<&str, ClassView>,
    active: &ClassGenerations,
    planned: &ClassGenerations,
) -> Vec<String> {
    let (Some(Source::Generation(upgrade)), Some(Source::Generation(revert))) = (&active.source, &planned.source)
    else {
        return Vec::new();
    };
    if planned.target.id != upgrade.generation.id {
        return Vec::new();
    }
    let kept_steps = upgrade.steps.iter().filter_map(|(name, _)| {
        let version = planned.target.get_version(name)?;
        (revert.generation.get_version(name) == Some(version)).then(|| {
            format!(
                "the revert of {} keeps the step of {name}, which its remaining objects would never run; raise \
                 {name}.version too, and undo that step in its migration",
                class.name
            )
        })
    });
    let is_changed = |name: &str| {
        active.target.get_version(name) != upgrade.generation.get_version(name)
            || upgrade.initialized_fields.iter().any(|field| active_classes[name].get_field(field).is_some())
    };
    let added_steps = revert.steps.iter().filter(|(name, _)| !is_changed(name)).map(|(name, _)| {
        format!(
            "the revert of {} adds a step of {name}, which its remaining objects would never run; keep {name}.version \
             until the backfill has finished",
            class.name
        )
    });
    kept_steps.chain(added_steps).collect()
}
