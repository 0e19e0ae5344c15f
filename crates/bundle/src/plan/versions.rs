//! Compares the versions of a generation with those that new code declares.

use super::{DeployRequest, classes::ClassView, format_acceptance};
use crate::{Generation, schema::find_version};

/// A class of a hierarchy whose version differs between the stored objects and the new code.
pub(super) struct VersionChange<'a> {
    pub class_name: &'a str,
    pub from_version: u32,
    pub to_version: u32,
}

#[derive(Default)]
pub(super) struct VersionDifferences<'a> {
    /// The [`Generation::versions`] of the objects under the new code.
    pub versions: Vec<(String, u32)>,
    /// Those of the stored objects, in which a class that takes over an inherited version has that version.
    pub stored_versions: Vec<(String, u32)>,
    /// The base class first.
    pub raised: Vec<VersionChange<'a>>,
    pub lowered: Vec<VersionChange<'a>>,
    /// The classes that take over an inherited version.
    continued_names: Vec<&'a str>,
}

impl<'a> VersionDifferences<'a> {
    /// `stored` is the target generation of `active`, which `class` replaces.
    pub fn new(active: &ClassView, stored: &Generation, class: &ClassView<'a>) -> Self {
        let mut differences = Self::default();
        for owner in &class.lineage {
            // A new base class has nothing to migrate.
            let Some((earlier, mut from_version)) = active.get_owner(owner.name).zip(stored.get_version(owner.name))
            else {
                differences.versions.push((owner.name.into(), owner.own_version));
                continue;
            };
            // A class that inherited its version continues it if it gains a `migrate` of an earlier release, or absorbs the declaring class.
            let declaring_class = active.find_versioned_ancestor(owner.name);
            if owner.own_version > 1
                && from_version < earlier.static_version
                && (!owner.declares_version || declaring_class.is_some_and(|base| class.get_owner(base.name).is_none()))
            {
                from_version = earlier.static_version;
                differences.continued_names.push(owner.name);
            }
            let change = VersionChange { class_name: owner.name, from_version, to_version: owner.static_version };
            if owner.static_version < from_version {
                differences.lowered.push(change);
            } else if owner.own_version > from_version {
                differences.raised.push(change);
            }
            differences.stored_versions.push((owner.name.into(), from_version));
            // A class that starts to inherit its version keeps the one that its objects have.
            differences.versions.push((owner.name.into(), owner.own_version.max(from_version)));
        }
        differences
    }

    pub fn is_raised(&self, class_name: &str) -> bool {
        self.raised.iter().any(|change| change.class_name == class_name)
    }

    /// Returns the `source` generation of `active`, in which each class that takes over an inherited version has the one
    /// that those objects have inherited.
    pub fn continue_inherited_versions(&self, active: &ClassView, source: &Generation) -> Generation {
        let mut continued = source.clone();
        for (name, version) in continued.versions.iter_mut().filter(|(name, _)| self.continued_names.contains(&&**name))
        {
            let inherited = active.find_versioned_ancestor(name).and_then(|base| source.get_version(base.name));
            // A new base class has nothing to migrate.
            *version = inherited.or(find_version(&self.stored_versions, name)).unwrap_or(1).max(*version);
        }
        continued
    }

    /// Describes each raised version that needs an `--accept-change` and lacks it.
    pub fn list_unconfirmed(
        &self,
        active: &ClassView<'a>,
        class: &ClassView<'a>,
        request: &DeployRequest,
    ) -> Vec<String> {
        let describe_change = |&VersionChange { class_name, from_version, to_version }: &VersionChange| {
            let (earlier, option) = (active.get_owner(class_name)?, format_acceptance(class_name));
            let active_version = from_version.max(earlier.static_version);
            let owner = class.get_owner(class_name)?;
            if let Some(version) =
                (active_version.saturating_add(1)..to_version).find(|&version| !owner.has_function(version))
            {
                return Some(format!(
                    "the deploy raises {class_name}.version from {active_version} to {to_version}, and {class_name}.migrations lacks \
                     version {version}; add that function, or confirm with `{option}` that the objects need none"
                ));
            }
            let previous_owner = self.find_previous_owner(active, class, class_name, from_version)?;
            Some(format!(
                "{class_name}.migrations would run from version {from_version} on objects of {}, and may repeat steps that \
                 they ran for the version of {previous_owner}; remove those steps, which every object has run, and \
                 confirm with `{option}`",
                class.name
            ))
        };
        self.raised
            .iter()
            .filter(|change| !request.accepts_change(change.class_name))
            .filter_map(describe_change)
            .collect()
    }

    /// Returns another versioned class of the hierarchy whose steps can be in the migrations of `owner_name`.
    fn find_previous_owner(
        &self,
        active: &ClassView<'a>,
        class: &ClassView,
        owner_name: &str,
        from_version: u32,
    ) -> Option<&'a str> {
        let index = active.lineage.iter().position(|owner| owner.name == owner_name)?;
        let earlier = class.get_owner(owner_name)?.has_migration.then_some(active.lineage[index])?;
        let new_versions =
            class.get_owner(owner_name)?.migration_versions?.iter().filter(|&&version| version > from_version);
        let mut others = active.lineage.iter().enumerate().filter(|&(other_index, other)| {
            other_index != index && find_version(&self.stored_versions, other.name).unwrap_or(other.own_version) > 1
        });
        let (_, previous_owner) = others.find(|&(other_index, other)| match class.get_owner(other.name) {
            // It leaves the hierarchy, and `owner_name` does not continue its versions.
            None => earlier.own_version == earlier.static_version,
            // It loses a function whose key `owner_name` gains.
            Some(kept)
                if new_versions.clone().any(|&version| other.has_function(version) && !kept.has_function(version)) =>
            {
                true
            }
            // Its steps are deleted now, or were before `owner_name` got its first version.
            Some(kept) if !kept.has_migration => other.has_migration || from_version == 1,
            // In an earlier release it could call this `migrate` through `super`.
            Some(_) => other_index > index && earlier.has_migration && !earlier.declares_version,
        })?;
        Some(previous_owner.name)
    }
}
