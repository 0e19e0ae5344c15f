//! Requires each function of `static migrations` to run once on each stored object, or the operator to confirm that it need not.
//!
//! A function runs when an object passes its version, so only the keys of the two deploys are compared. An `--accept-change` with the
//! name of the class that declares the function removes a finding.

use std::collections::BTreeMap;

use super::{
    DeployMode, DeployRequest,
    classes::{ClassView, VersionOwner},
    format_acceptance, list_code,
    versions::VersionDifferences,
};
use crate::{Bundle, Source, schema::find_version};

pub(super) struct MigrationChecker<'a> {
    request: DeployRequest<'a>,
    /// The steps of the active deploy by the name of the converted class, if the request is a revert with other code.
    reverted_steps: BTreeMap<&'a str, &'a [(String, u32)]>,
}

impl<'a> MigrationChecker<'a> {
    /// `request` has the mode that the operator gave, because a backfill can end just before its revert.
    pub fn new(request: DeployRequest<'a>, active: Option<&'a Bundle>, candidate: Option<&Bundle>) -> Self {
        let is_revert = request.mode == DeployMode::Revert && active.map(list_code) != candidate.map(list_code);
        let generations = active.into_iter().filter(|_| is_revert).flat_map(|active| &active.schema.generations);
        let reverted_steps = generations.filter_map(|(name, generations)| match &generations.source {
            Some(Source::Generation(conversion)) => Some((&**name, &conversion.steps[..])),
            _ => None,
        });
        Self { request, reverted_steps: reverted_steps.collect() }
    }

    /// Describes each class with a new function for a version that the objects of `active` already have.
    pub fn list_late_functions(
        &self,
        active: &ClassView,
        class: &ClassView,
        versions: &VersionDifferences,
    ) -> Vec<String> {
        let describe_owner = |owner: &VersionOwner| {
            let (name, option) = (owner.name, format_acceptance(owner.name));
            let stored_version = find_version(&versions.stored_versions, name).unwrap_or(owner.own_version);
            // A function can move within the hierarchy.
            let is_known = |version: u32| {
                active.lineage.iter().filter(|earlier| earlier.has_function(version)).any(|earlier| {
                    let is_removed = class.get_owner(earlier.name).is_none_or(|kept| !kept.has_function(version));
                    earlier.name == name || (is_removed && self.request.mode == DeployMode::Ordinary)
                })
            };
            let version = owner.migration_versions?.range(..=stored_version).find(|&&version| !is_known(version))?;
            let time = if self.request.mode == DeployMode::Ordinary { "" } else { " after the backfill" };
            let remedy = match active.get_owner(name) {
                Some(_) => format!("give it version {}{time}", owner.static_version.saturating_add(1)),
                None => format!("move it to the next version of {}.migrations", class.name),
            };
            Some(format!(
                "{name}.migrations has a new function for version {version}, which would not run on the stored objects that have \
                 that version; {remedy}, or confirm with `{option}` that they do not need it"
            ))
        };
        class
            .lineage
            .iter()
            .filter(|owner| !self.request.accepts_change(owner.name))
            .filter_map(describe_owner)
            .collect()
    }

    /// Describes each class of `active` that loses a function which the objects of `source` have yet to run.
    pub fn list_removed_functions(
        &self,
        active: &ClassView,
        source: Option<&Source>,
        class: &ClassView,
    ) -> Vec<String> {
        let describe_owner = |earlier: &VersionOwner| {
            let name = earlier.name;
            let from_version = match source? {
                Source::Generation(conversion) => find_version(&conversion.steps, name)?,
                // The objects of a release up to 0.3.0 can have any version.
                Source::Legacy(_) => 1,
            };
            let kept = class.get_owner(name);
            if kept.is_some_and(|kept| kept.has_migration && kept.migration_versions.is_none()) {
                return None;
            }
            let is_removed =
                |version: &u32| *version > from_version && !kept.is_some_and(|kept| kept.has_function(*version));
            let version = match earlier.migration_versions {
                Some(versions) => versions.iter().copied().find(is_removed),
                None => (from_version..=earlier.own_version).find(is_removed).filter(|_| earlier.has_migration),
            }?;
            Some(format!(
                "the hotfix lacks the function for version {version} in {name}.migrations, which the remaining objects may not \
                 have run; keep it until the backfill has finished, or confirm with `{}` that they do not need it",
                format_acceptance(name)
            ))
        };
        active
            .lineage
            .iter()
            .filter(|owner| !self.request.accepts_change(owner.name))
            .filter_map(describe_owner)
            .collect()
    }

    /// Describes each step of the active deploy that a revert with the raised `versions` does not undo.
    pub fn list_unreverted_steps(&self, class: &ClassView, versions: &VersionDifferences) -> Vec<String> {
        let steps = self.reverted_steps.get(class.name).copied().unwrap_or_default();
        let is_kept = |name: &&String| {
            // If that class leaves the hierarchy, another one undoes its step.
            !versions.is_raised(name) && (versions.raised.is_empty() || class.get_owner(name).is_some())
        };
        let describe_step = |name: &String| {
            format!(
                "the revert keeps {name}.version, so it would not undo the step that the upgraded objects have run; convert \
                 them back in the next version of {name}.migrations, or confirm with `{}` that they keep the step",
                format_acceptance(name)
            )
        };
        let names = steps.iter().map(|(name, _)| name).filter(is_kept);
        names.filter(|name| !self.request.accepts_change(name)).map(describe_step).collect()
    }
}
