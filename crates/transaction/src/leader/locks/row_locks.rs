//! The holders of the locks on one row.
//!
//! Thousands of transactions can share a lock, such as that of a counter. Holders with the same lock modes form a group, and
//! a request is compared with each group once, so that a compatible one does not cost more as a backlog grows.

use std::{collections::BTreeMap, sync::Arc};

use vatline_commit::stream::StreamId;

use super::Owner;
use crate::cells::{CellFootprint, Footprint, RowFootprint, Write};

#[derive(Clone, Debug)]
pub(super) struct RowLock {
    pub owner: Owner,
    pub footprint: Arc<Footprint>,
    pub row_index: usize,
    pub stream: Option<StreamId>,
    pub is_branch: bool,
}

impl RowLock {
    fn to_view(&self) -> RowLockView<'_> {
        let Self { owner, stream, is_branch, .. } = *self;
        RowLockView { owner, row: &self.footprint.rows[self.row_index].1, stream, is_branch }
    }
}

/// A [`RowLock`], or a row of an unindexed grant.
#[derive(Clone, Copy)]
pub(super) struct RowLockView<'a> {
    pub owner: Owner,
    pub row: &'a RowFootprint,
    pub stream: Option<StreamId>,
    pub is_branch: bool,
}

impl RowLockView<'_> {
    pub fn is_prepared(&self) -> bool {
        matches!(self.owner, Owner::Prepared(_))
    }

    /// Returns true if the two differ only in their owners and values.
    fn has_same_modes(&self, other: &Self) -> bool {
        let get_modes = |lock: &Self| {
            let RowFootprint { cells, base, is_read_whole, .. } = lock.row;
            (lock.is_prepared(), lock.stream, lock.is_branch, *base, *is_read_whole, cells.len())
        };
        let is_same = |(first, second): (&CellFootprint, &CellFootprint)| {
            (first.is_read, std::mem::discriminant(&first.write), &first.column)
                == (second.is_read, std::mem::discriminant(&second.write), &second.column)
        };
        get_modes(self) == get_modes(other) && self.row.cells.iter().zip(&other.row.cells).all(is_same)
    }
}

/// Returns the lowest and the highest running sum of the additions to `cell`.
fn get_extremes(cell: &CellFootprint) -> [i128; 2] {
    if let Write::Add(addition) = cell.write { [addition.lowest.into(), addition.highest.into()] } else { [0; 2] }
}

#[derive(Debug)]
struct LockGroup {
    /// It has the modes of the group. Its owner may have released it.
    sample: RowLock,
    /// Each with its key in [`SharedLocks::locks`].
    owners: BTreeMap<Owner, u64>,
    /// For each cell, the sums of [`get_extremes`] over the holders.
    extreme_sums: Vec<[i128; 2]>,
}

impl LockGroup {
    fn new(sample: RowLock) -> Self {
        Self { extreme_sums: vec![[0; 2]; sample.to_view().row.cells.len()], sample, owners: BTreeMap::new() }
    }

    fn add_extremes(&mut self, lock: &RowLock, sign: i128) {
        for (sums, cell) in self.extreme_sums.iter_mut().zip(&lock.to_view().row.cells) {
            let [lowest, highest] = get_extremes(cell);
            *sums = [sums[0] + sign * lowest, sums[1] + sign * highest];
        }
    }
}

/// One or more holders with the same lock modes.
pub(super) struct GroupView<'a> {
    /// Only its modes apply to the group.
    pub sample: RowLockView<'a>,
    /// `None` if `sample` is the only holder.
    group: Option<&'a LockGroup>,
}

impl<'a> From<RowLockView<'a>> for GroupView<'a> {
    fn from(sample: RowLockView<'a>) -> Self {
        Self { sample, group: None }
    }
}

impl<'a> GroupView<'a> {
    /// Iterates in ascending order over the holders that are less than `end`.
    pub fn iter_owners_before(&self, end: Owner) -> impl DoubleEndedIterator<Item = Owner> + use<'a> {
        let only_owner = Some(self.sample.owner).filter(|&owner| self.group.is_none() && owner < end);
        self.group
            .into_iter()
            .flat_map(move |group| group.owners.range(..end))
            .map(|(&owner, _)| owner)
            .chain(only_owner)
    }

    /// Returns the sums of the holders' lowest and of their highest additions to `column`.
    pub fn sum_extremes(&self, column: &[u8]) -> [i128; 2] {
        let cells = &self.sample.row.cells;
        let Ok(index) = cells.binary_search_by(|cell| (*cell.column).cmp(column)) else { return [0; 2] };
        self.group.map_or_else(|| get_extremes(&cells[index]), |group| group.extreme_sums[index])
    }
}

#[derive(Debug, Default)]
struct SharedLocks {
    /// In order of insertion.
    locks: BTreeMap<u64, RowLock>,
    groups: Vec<LockGroup>,
}

impl SharedLocks {
    fn insert(&mut self, lock: RowLock) {
        let number = self.locks.last_key_value().map_or(0, |(last, _)| last + 1);
        let is_match = |group: &LockGroup| group.sample.to_view().has_same_modes(&lock.to_view());
        let index = self.groups.iter().position(is_match).unwrap_or_else(|| {
            self.groups.push(LockGroup::new(lock.clone()));
            self.groups.len() - 1
        });
        self.groups[index].owners.insert(lock.owner, number);
        self.groups[index].add_extremes(&lock, 1);
        self.locks.insert(number, lock);
    }

    fn remove(&mut self, owner: Owner) {
        self.groups.retain_mut(|group| {
            if let Some(lock) = group.owners.remove(&owner).and_then(|number| self.locks.remove(&number)) {
                group.add_extremes(&lock, -1);
            }
            !group.owners.is_empty()
        });
    }
}

/// At most one field is set. Most rows never have a second holder, and need no allocation.
#[derive(Debug, Default)]
pub(super) struct RowLocks {
    single: Option<RowLock>,
    shared: Option<Box<SharedLocks>>,
}

impl RowLocks {
    pub fn is_empty(&self) -> bool {
        self.single.is_none() && self.shared.is_none()
    }

    pub fn insert(&mut self, lock: RowLock) {
        if self.is_empty() {
            self.single = Some(lock);
            return;
        }
        let shared = self.shared.get_or_insert_default();
        self.single.take().into_iter().chain([lock]).for_each(|lock| shared.insert(lock));
    }

    pub fn remove(&mut self, owner: Owner) {
        self.single.take_if(|lock| lock.owner == owner);
        self.shared.take_if(|shared| {
            shared.remove(owner);
            shared.locks.is_empty()
        });
    }

    /// Iterates over the holders, oldest first.
    pub fn iter_locks(&self) -> impl DoubleEndedIterator<Item = RowLockView<'_>> {
        self.single.iter().chain(self.shared.iter().flat_map(|shared| shared.locks.values())).map(RowLock::to_view)
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = GroupView<'_>> {
        let groups = self.shared.iter().flat_map(|shared| &shared.groups);
        let single = self.single.iter().map(|lock| lock.to_view().into());
        single.chain(groups.map(|group| GroupView { sample: group.sample.to_view(), group: Some(group) }))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use vatline_commit::AttemptId;
    use vatline_model::{Key, NodeId, Timestamp};

    use super::*;
    use crate::cells::Addition;

    const COLUMN: &[u8] = b"count";

    fn create_id(start: u64) -> AttemptId {
        AttemptId { start: Timestamp(start), executor: NodeId(1), incarnation: 0 }
    }

    /// Returns a prepared or reserved read, addition or exclusive lock.
    fn draw_lock(random: &mut SmallRng) -> RowLock {
        let (mut row, id) = (RowFootprint::default(), create_id(random.random()));
        let cell = row.get_or_insert_cell(COLUMN);
        match random.random_range(0..3) {
            0 => cell.is_read = true,
            1 => cell.write = Write::Add(Addition::new(random.random(), None)),
            _ => cell.write = Write::Lock,
        }
        let owner = if random.random() { Owner::Prepared(id) } else { Owner::Reserved(id) };
        let footprint = Arc::new(Footprint { rows: vec![(Key::default(), row)], ..Footprint::default() });
        RowLock { owner, footprint, row_index: 0, stream: None, is_branch: false }
    }

    #[test]
    fn few_groups_give_the_conflicts_and_sums_of_any_number_of_holders() {
        let (mut random, mut row_locks, mut holders) = (SmallRng::seed_from_u64(1), RowLocks::default(), Vec::new());
        for step in 0..3000 {
            if holders.is_empty() || random.random_bool(if step < 1000 { 0.8 } else { 0.3 }) {
                holders.push(draw_lock(&mut random));
                row_locks.insert(holders[holders.len() - 1].clone());
            } else {
                row_locks.remove(holders.remove(random.random_range(0..holders.len())).owner);
            }
            assert!(row_locks.iter_groups().count() <= 6, "holder_count={}", holders.len());
            assert_eq!(row_locks.is_empty(), holders.is_empty());
            assert!(row_locks.iter_locks().map(|lock| lock.owner).eq(holders.iter().map(|lock| lock.owner)));

            let (request, end) = (draw_lock(&mut random), Owner::Reserved(create_id(random.random())));
            let has_conflict = |lock: &RowLockView| request.to_view().row.find_conflict(lock.row).is_some();
            let groups = row_locks.iter_groups().filter(|group| has_conflict(&group.sample));
            let locks = holders.iter().map(RowLock::to_view);
            assert_eq!(
                groups.filter_map(|group| group.iter_owners_before(end).next_back()).max(),
                locks.clone().filter(|lock| has_conflict(lock) && lock.owner < end).map(|lock| lock.owner).max()
            );
            for index in 0..2 {
                assert_eq!(
                    row_locks.iter_groups().map(|group| group.sum_extremes(COLUMN)[index]).sum::<i128>(),
                    locks.clone().map(|lock| get_extremes(&lock.row.cells[0])[index]).sum::<i128>()
                );
            }
        }
    }
}
