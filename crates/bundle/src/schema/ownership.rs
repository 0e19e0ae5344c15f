//! Follows a version or a migration that moves to another class of a hierarchy.
//!
//! Versions are stored by class name. Without a transfer, the objects would have version 1 for the new owner, and
//! would pass its migration again.

use super::{ClassHistory, FieldShape, Generation, Shape};

/// Where the version of a class comes from.
#[derive(Clone, Copy)]
pub(super) struct VersionOrigin {
    /// Whether the deployed class inherits its version, and has no `migrate`.
    pub was_inherited: bool,
    pub is_declared: bool,
}

/// A move that would repeat or skip a step on the objects that have passed a migration of `previous_owner`.
pub(super) struct AmbiguousMove {
    pub previous_owner: String,
    pub conflict: String,
}

/// How the migration of a class relates to that of another class of its hierarchy.
#[derive(Clone, Copy, PartialEq)]
enum Relation {
    /// It is the code that the other class ran, and no longer runs.
    Moved,
    /// It uses a field that the migration of the other class no longer uses.
    Changed,
    /// It equals a migration that the other class has or once had, or it changes a field as a removed step of that class did.
    Copied,
}

/// Rewrites `history` so that each class of `target` continues the versions of the class from which it takes over.
/// `origins` is in the order of `target.versions`.
pub(super) fn transfer_versions(
    history: &mut ClassHistory,
    target: &Generation,
    shape: &Shape,
    origins: &[VersionOrigin],
) -> Vec<AmbiguousMove> {
    let Some(current) = history.get_current_generation().cloned() else { return Vec::new() };
    let mut ambiguous_moves = Vec::new();
    for ((owner, version), origin) in target.versions.iter().zip(origins) {
        let Some(from_version) = current.get_version(owner).filter(|deployed| deployed < version) else { continue };
        let has_own_versions = history.generations.iter().any(|generation| generation.get_version(owner) > Some(1));
        let others = current.versions.iter().rev().filter(|(other, version)| other != owner && *version > 1);
        let related = others.clone().find_map(|other| {
            let relation = find_relation(history, current.shapes.last()?, shape, (owner, from_version), &other.0)?;
            (relation != Relation::Copied || !has_own_versions).then_some((other, Some(relation)))
        });
        let ancestors = current.versions.iter().take_while(|(other, _)| other != owner);
        let inherited = ancestors.filter(|(_, version)| *version > 1).last().filter(|(base, _)| {
            origin.was_inherited && !has_own_versions && (!origin.is_declared || target.get_version(base).is_none())
        });
        let Some(((previous_owner, previous_version), relation)) = related.or(inherited.map(|base| (base, None)))
        else {
            continue;
        };
        let has_new_code = relation != Some(Relation::Moved) && shape.get_migration(owner).is_some();
        let min_version = previous_version.saturating_add(has_new_code.into());
        let conflict = if has_own_versions {
            format!(
                "a step of {previous_owner}.migrate moves to {owner}.migrate, which has versions of its own and would \
                 repeat it; keep that step in {previous_owner}.migrate, or remove it in a deploy of its own"
            )
        } else if *version < min_version {
            format!(
                "{owner} continues the versions of {previous_owner}, and its objects have version {previous_version}; \
                 set `static version = {min_version}` in {owner}, and put each step of `migrate` under a condition on \
                 `fromVersion`; that of a new step must hold for {previous_version}, or those objects skip it"
            )
        } else {
            let moves_migration = relation.is_some() && shape.get_migration(previous_owner).is_none();
            for generation in &mut history.generations {
                transfer_version(generation, previous_owner, owner);
                for shape in generation.shapes.iter_mut().filter(|_| moves_migration) {
                    transfer_migration(shape, previous_owner, owner);
                }
            }
            continue;
        };
        ambiguous_moves.push(AmbiguousMove { previous_owner: previous_owner.clone(), conflict });
    }
    ambiguous_moves
}

fn find_relation(
    history: &ClassHistory,
    deployed: &Shape,
    shape: &Shape,
    (owner, from_version): (&str, u32),
    other: &str,
) -> Option<Relation> {
    let migration = shape.get_migration(owner)?;
    let has_copy = |shape: &Shape| shape.get_migration(other).is_some_and(|other| other.hash == migration.hash);
    if let Some(previous) = deployed.get_migration(other) {
        // While `owner` had no version, `super.migrate` called it.
        let mut earlier_owners = deployed.migrations.iter().take_while(|(name, _)| name != other);
        let was_called = from_version == 1 && previous.calls_base() && earlier_owners.any(|(name, _)| name == owner);
        if (has_copy(deployed) && !has_copy(shape)) || (was_called && shape.has_same_migration(deployed, owner)) {
            return Some(Relation::Moved);
        }
        let is_moved = |name: &str| {
            previous.uses_name(name, 1)
                && migration.uses_name(name, from_version)
                && shape.get_migration(other).is_none_or(|remainder| !remainder.uses_name(name, 1))
        };
        if was_called || deployed.fields.iter().any(|field| is_moved(&field.name)) {
            return Some(Relation::Changed);
        }
    }
    let changes_field = |shape: &Shape, class_name: &str, field: &FieldShape| {
        shape.get_migration(class_name).is_some_and(|migration| migration.may_change(field))
    };
    let has_removed_step = |earlier: &Shape| {
        shape.fields.iter().any(|field| {
            changes_field(shape, owner, field)
                && changes_field(earlier, other, field)
                && !changes_field(shape, other, field)
        })
    };
    let mut earlier_shapes = history.iter_shapes(other).filter(|(version, _)| *version > 1);
    earlier_shapes.any(|(_, earlier)| has_copy(earlier) || has_removed_step(earlier)).then_some(Relation::Copied)
}

fn transfer_version(generation: &mut Generation, previous_owner: &str, owner: &str) {
    let (Some(transferred), Some(_)) = (generation.get_version(previous_owner), generation.get_version(owner)) else {
        return;
    };
    for (name, version) in &mut generation.versions {
        if name == owner {
            *version = transferred;
        }
    }
}

fn transfer_migration(shape: &mut Shape, previous_owner: &str, owner: &str) {
    if shape.get_migration(previous_owner).is_some() {
        shape.migrations.retain(|(name, _)| name != owner);
    }
    shape.migrations.iter_mut().filter(|(name, _)| name == previous_owner).for_each(|(name, _)| *name = owner.into());
}
