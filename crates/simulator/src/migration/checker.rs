//! Checks the steps that the items have recorded against the deploys.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::checker::{Promise, Violation, ensure};

/// A repeated execution keeps a time that is at most this old.
const MAX_TIME_AGE_MS: u64 = 100;

/// The result of `Item.describe`.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ItemState {
    pub id: usize,
    pub first_version: u32,
    pub steps: Vec<MigrationStep>,
    pub call_count: usize,
    /// Each of its steps adds 1 to its count in the ledger.
    pub has_effect: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MigrationStep {
    pub from_version: u32,
    pub to_version: u32,
    /// See [`super::Code::revision`].
    pub revision: u32,
    pub time_ms: u64,
}

/// The versions of `Item` that were deployed.
#[derive(Clone, Debug)]
pub(super) struct Versions {
    pub latest: u32,
    /// Those of reverts. Each has the generation of the version two below it.
    pub reverts: BTreeSet<u32>,
}

impl Versions {
    /// Each conversion between the creation of `item` and the latest version has run exactly once, with its effect.
    pub fn check_steps(&self, item: &ItemState, effect_count: usize) -> Result<(), Violation> {
        let mut version = item.first_version;
        for step in &item.steps {
            let is_next =
                self.is_same_generation(version, step.from_version) && step.to_version == step.from_version + 1;
            ensure!(is_next, Promise::Migration, "a step is repeated or missing: {item:?}, {self:?}");
            version = step.to_version;
        }
        ensure!(self.is_same_generation(version, self.latest), Promise::Migration, "outdated: {item:?}, {self:?}");
        let expected_count = if item.has_effect { item.steps.len() } else { 0 };
        ensure!(effect_count == expected_count, Promise::Migration, "effect_count={effect_count} for {item:?}");
        Ok(())
    }

    /// No item reaches a new generation before all have left the one before the last. The clocks must agree.
    pub fn check_generation_count(&self, items: &[ItemState]) -> Result<(), Violation> {
        let mut periods = BTreeMap::new();
        for &MigrationStep { to_version, time_ms, .. } in items.iter().flat_map(|item| &item.steps) {
            let (first_ms, last_ms) = periods.entry(to_version).or_insert((time_ms, time_ms));
            (*first_ms, *last_ms) = (time_ms.min(*first_ms), time_ms.max(*last_ms));
        }
        for (version, (first_ms, _)) in periods.iter().filter(|(version, _)| !self.reverts.contains(version)) {
            ensure!(
                periods.range(..version).all(|(_, (_, last_ms))| *last_ms <= first_ms + MAX_TIME_AGE_MS),
                Promise::Migration,
                "version={version} was a third generation: periods_ms={periods:?}"
            );
        }
        Ok(())
    }

    fn is_same_generation(&self, earlier: u32, later: u32) -> bool {
        earlier == later || (self.reverts.contains(&(earlier + 2)) && self.is_same_generation(earlier + 2, later))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is its `from_version` and its time.
    fn build_item(steps: &[(u32, u64)]) -> ItemState {
        let build_step = |&(from_version, time_ms): &(u32, u64)| MigrationStep {
            from_version,
            to_version: from_version + 1,
            revision: 0,
            time_ms,
        };
        ItemState {
            id: 1,
            first_version: 1,
            steps: steps.iter().map(build_step).collect(),
            call_count: 0,
            has_effect: true,
        }
    }

    #[test]
    fn checker_rejects_repeated_and_missing_steps_and_effects() {
        let versions = Versions { latest: 4, reverts: [3].into() };
        for (from_versions, effect_count, expected) in [
            (&[1, 2, 3][..], 3, true),
            (&[3], 1, true),
            (&[3], 2, false),
            (&[3, 3], 2, false),
            (&[1, 3], 2, false),
            (&[1, 2], 2, false),
        ] {
            let item = build_item(&from_versions.iter().map(|&version| (version, 0)).collect::<Vec<_>>());
            assert_eq!(versions.check_steps(&item, effect_count).is_ok(), expected, "{item:?}");
        }
    }

    #[test]
    fn checker_allows_overlapping_conversions_only_for_a_revert() {
        let items = [build_item(&[(1, 0), (2, 1000)]), build_item(&[(1, 2000), (2, 3000)])];
        assert!(Versions { latest: 3, reverts: [3].into() }.check_generation_count(&items).is_ok());
        assert!(Versions { latest: 3, reverts: [].into() }.check_generation_count(&items).is_err());
    }
}
