//! The migrations that were pending when a bundle of format 1 was replaced.
//!
//! That format has one version for each object. It calls only the most derived `migrate`, with that version, and
//! `super.migrate` works. The version says nothing about those of the base classes.

use super::{Generation, Shape};

/// How some code gives an object of format 1 the migration that it has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PendingMigration {
    /// By one call of the most derived `migrate`.
    SingleCall,
    /// By [`Generation::iter_steps`], which makes the same calls.
    Steps,
    /// It cannot, because the compiler of release 0.2.0 has removed the calls of `super.migrate`.
    CallsRemoved,
    /// It cannot, because the migrations have changed.
    Changed,
}

impl Generation {
    /// Returns `None` unless an object with `header_version` has missed a migration of format 1. The code has `shape`,
    /// and upgrades objects to `target`. For `keeps_base_calls`, see [`super::Schema::keeps_base_calls`].
    pub fn find_pending_migration(
        &self,
        header_version: u32,
        (target, shape): (&Self, &Shape),
        keeps_base_calls: bool,
    ) -> Option<PendingMigration> {
        let original = self.shapes.first().filter(|_| self.format_1_version > Some(header_version))?;
        let last_owner = shape.migrations.last().map(|(owner, _)| owner.as_str());
        let mut derived_migrations = shape.migrations.iter().skip(1);
        let reaches_same_migrations = original.migrations.iter().all(|(owner, _)| shape.get_migration(owner).is_some())
            && derived_migrations.clone().all(|(owner, migration)| {
                migration.calls_base() || original.get_migration(owner).is_some_and(|original| !original.calls_base())
            });
        let includes_later_steps = (self.iter_steps(u32::MAX, target))
            .all(|step| Some(step.class_name) == last_owner || shape.get_migration(step.class_name).is_none())
            && shape.migrations.iter().all(|(owner, _)| self.get_version(owner).is_some());
        let allows_single_call = !original.migrations.is_empty() && reaches_same_migrations && includes_later_steps;
        let allows_steps = original.migrations.iter().enumerate().all(|(index, (owner, migration))| {
            self.get_version(owner) > Some(header_version) && (index == 0 || migration.calls_base())
        });
        let has_removed_calls = !keeps_base_calls && derived_migrations.any(|(_, migration)| migration.calls_base());
        Some(match (allows_single_call, has_removed_calls, allows_steps) {
            (true, false, _) => PendingMigration::SingleCall,
            (_, _, true) => PendingMigration::Steps,
            (true, true, false) => PendingMigration::CallsRemoved,
            (false, _, false) => PendingMigration::Changed,
        })
    }
}
