//! The lock table of a timeline.
//!
//! A prepared attempt holds its locks until its decision, and never waits for another lock: a prepare that conflicts is
//! refused. The retry then takes a reservation, an in-memory lock that waits for prepared attempts and for older
//! reservations, and that older transactions ignore. All waiting is thus for something older or already running to its
//! end, so there is no deadlock, and the oldest transaction always gets its locks. A reservation outlives
//! the attempts that it protects, so that nothing slips in between an aborted attempt and the next.
//!
//! The branches, pending batches and reservations of one stream share their locks on application rows. A streamed
//! request waits for all others, in the [`super::lock_queue`].

mod range_set;
mod row_locks;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use vatline_commit::{
    AttemptId,
    stream::{Stream, StreamId},
};
use vatline_model::{Key, KeyRange, KeySpace, NodeId, Scan, TimelineId, Timestamp};

use self::{
    range_set::RangeSet,
    row_locks::{GroupView, RowLock, RowLockView, RowLocks},
};
use super::lock_queue::QueueEntry;
use crate::{
    cells::{Footprint, RowFootprint},
    wire::{Priority, Request},
};

/// Each written row is compared with all of `range_owners`, so a grant with more scans keeps them in a [`RangeSet`].
const MAX_LISTED_SCAN_COUNT: usize = 8;

/// A transaction is blocked by the owners that are less than its own reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Prepared(AttemptId),
    Reserved(Priority),
}

/// A request that is repeated when a grant is released.
#[derive(Debug)]
pub(super) struct Waiter {
    pub origin: NodeId,
    pub request: Request,
}

#[derive(Debug)]
pub(super) struct LockGrant {
    pub footprint: Arc<Footprint>,
    /// For a prepared attempt, the timestamp of the vote.
    pub timestamp: Timestamp,
    /// For a prepared attempt, when this leader took its locks. For a reservation, when it expires.
    pub time: Duration,
    /// For a prepared attempt, when this leader received the proposal of its executor.
    pub proposed_at: Option<Duration>,
    pub waiters: Vec<Waiter>,
    pub stream: Option<StreamLock>,
    /// The number of rows that hold parts of a large `footprint`.
    pub stored_part_count: u32,
    /// Present if it is the reservation of a waiting request of a stream.
    pub queue_entry: Option<QueueEntry>,
    /// The root of this branch has been told that an older transaction waits for it.
    pub is_contested: bool,
}

impl LockGrant {
    pub fn new(footprint: Arc<Footprint>, timestamp: Timestamp, time: Duration) -> Self {
        Self {
            footprint,
            timestamp,
            time,
            proposed_at: None,
            waiters: Vec::new(),
            stream: None,
            stored_part_count: 0,
            queue_entry: None,
            is_contested: false,
        }
    }

    pub fn is_branch(&self) -> bool {
        self.get_branch_priority().is_some()
    }

    pub fn get_branch_priority(&self) -> Option<Priority> {
        self.stream.as_ref()?.priority
    }

    pub fn get_sequencer(&self) -> Option<TimelineId> {
        self.stream.as_ref().map(|lock| lock.stream.sequencer)
    }

    pub fn get_written_ranges(&self) -> &[KeyRange] {
        self.stream.as_ref().map_or(&[], |lock| &lock.ranges)
    }

    fn has_many_scans(&self) -> bool {
        self.footprint.scans.len() > MAX_LISTED_SCAN_COUNT
    }

    /// Iterates over its keys in [`Locks::range_owners`].
    fn iter_range_locks(&self) -> impl Iterator<Item = RangeLock> {
        let stream = self.stream.as_ref().map(|lock| lock.stream.id);
        let unlisted_count = if self.has_many_scans() { self.footprint.scans.len() } else { 0 };
        iter_ranges(&self.footprint, self.get_written_ranges())
            .skip(unlisted_count)
            .map(move |(range, is_written)| RangeLock { range: range.clone(), is_written, stream })
    }
}

#[derive(Debug)]
pub(super) struct StreamLock {
    pub stream: Arc<Stream>,
    /// That of a branch, which may wait for locks elsewhere. `None` for a batch.
    pub priority: Option<Priority>,
    /// Locked for writing, gaps included.
    pub ranges: Vec<KeyRange>,
}

#[derive(Clone, Copy)]
pub(crate) struct LockRequest<'a> {
    pub footprint: &'a Footprint,
    /// See [`StreamLock::ranges`].
    pub ranges: &'a [KeyRange],
    pub priority: Priority,
    pub stream: Option<StreamId>,
}

impl<'a> LockRequest<'a> {
    pub fn new(footprint: &'a Footprint, priority: Priority) -> Self {
        Self { footprint, ranges: &[], priority, stream: None }
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RangeLock {
    range: KeyRange,
    is_written: bool,
    stream: Option<StreamId>,
}

#[derive(Debug)]
pub(super) struct Conflict<'a> {
    pub owner: Owner,
    /// The row and its columns. `None` if a scanned range is locked.
    pub row: Option<(&'a Key, Vec<Key>)>,
}

#[derive(Debug, Default)]
pub(super) struct Locks {
    max_indexed_row_count: usize,
    grants: BTreeMap<Owner, LockGrant>,
    rows: BTreeMap<Key, RowLocks>,
    /// The grants that are too large for `rows`. Their own sorted rows are searched instead. None has a stream.
    unindexed_grants: Vec<(Owner, Arc<Footprint>)>,
    range_owners: BTreeMap<RangeLock, BTreeSet<Owner>>,
    /// The scanned ranges of the grants that have many, each with its stream.
    scan_sets: BTreeMap<Owner, (RangeSet, Option<StreamId>)>,
}

impl RowLockView<'_> {
    /// Returns true if it is prepared, and is no pending batch of `stream`.
    fn is_unordered(&self, stream: Option<StreamId>) -> bool {
        self.is_prepared() && (stream.is_none() || self.stream != stream || self.is_branch)
    }
}

impl Locks {
    pub fn new(max_indexed_row_count: usize) -> Self {
        Self { max_indexed_row_count, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.grants.is_empty()
    }

    pub fn get_grant(&mut self, owner: Owner) -> Option<&mut LockGrant> {
        self.grants.get_mut(&owner)
    }

    pub fn get_prepared(&self, id: AttemptId) -> Option<&LockGrant> {
        self.grants.get(&Owner::Prepared(id))
    }

    pub fn get_reserved(&self, priority: Priority) -> Option<&LockGrant> {
        self.grants.get(&Owner::Reserved(priority))
    }

    pub fn get_footprint(&self, owner: Owner) -> Option<&Footprint> {
        self.grants.get(&owner).map(|grant| &*grant.footprint)
    }

    pub fn iter_prepared(&self) -> impl Iterator<Item = (AttemptId, &LockGrant)> {
        self.grants.iter().map_while(|(owner, grant)| match owner {
            Owner::Prepared(attempt) => Some((*attempt, grant)),
            Owner::Reserved(_) => None,
        })
    }

    pub fn insert_prepared(
        &mut self,
        attempt: AttemptId,
        voted_at: Timestamp,
        footprint: Arc<Footprint>,
        now: Duration,
    ) {
        self.insert(Owner::Prepared(attempt), LockGrant::new(footprint, voted_at, now));
    }

    pub fn insert(&mut self, owner: Owner, grant: LockGrant) {
        let stream = grant.stream.as_ref().map(|lock| lock.stream.id);
        let is_branch = grant.is_branch();
        let mut indexed_rows = &grant.footprint.rows[..];
        if stream.is_none() && indexed_rows.len() > self.max_indexed_row_count {
            self.unindexed_grants.push((owner, grant.footprint.clone()));
            indexed_rows = &[];
        }
        for (row_index, (key, _)) in indexed_rows.iter().enumerate() {
            self.rows.entry(key.clone()).or_default().insert(RowLock {
                owner,
                footprint: grant.footprint.clone(),
                row_index,
                stream,
                is_branch,
            });
        }
        for lock in grant.iter_range_locks() {
            self.range_owners.entry(lock).or_default().insert(owner);
        }
        if grant.has_many_scans() {
            let ranges = grant.footprint.scans.iter().map(|scan| scan.range.clone()).collect();
            self.scan_sets.insert(owner, (RangeSet::new(ranges), stream));
        }
        assert!(self.grants.insert(owner, grant).is_none(), "owner={owner:?} already holds locks");
    }

    pub fn remove(&mut self, owner: Owner) -> Option<LockGrant> {
        let grant = self.grants.remove(&owner)?;
        if self.grants.is_empty() {
            *self = Self::new(self.max_indexed_row_count);
            return Some(grant);
        }
        self.scan_sets.remove(&owner);
        let is_indexed = self.unindexed_grants.extract_if(.., |(other, _)| *other == owner).count() == 0;
        for (key, _) in grant.footprint.rows.iter().take_while(|_| is_indexed) {
            let locks = self.rows.get_mut(key).expect("each row of a grant is indexed");
            locks.remove(owner);
            if locks.is_empty() {
                self.rows.remove(key);
            }
        }
        for lock in grant.iter_range_locks() {
            if let Entry::Occupied(mut owners) = self.range_owners.entry(lock)
                && owners.get_mut().remove(&owner)
                && owners.get().is_empty()
            {
                owners.remove();
            }
        }
        Some(grant)
    }

    /// Iterates over the locks on `key`.
    pub fn iter_row(&self, key: &Key) -> impl Iterator<Item = (Owner, &RowFootprint)> {
        self.iter_locks(key).map(|lock| (lock.owner, lock.row))
    }

    /// Indexed locks come oldest first.
    #[inline]
    fn iter_locks(&self, key: &Key) -> impl DoubleEndedIterator<Item = RowLockView<'_>> {
        self.rows.get(key).into_iter().flat_map(RowLocks::iter_locks).chain(self.iter_unindexed_locks(key))
    }

    fn iter_groups(&self, key: &Key) -> impl Iterator<Item = GroupView<'_>> {
        self.rows
            .get(key)
            .into_iter()
            .flat_map(RowLocks::iter_groups)
            .chain(self.iter_unindexed_locks(key).map(Into::into))
    }

    fn iter_unindexed_locks(&self, key: &Key) -> impl DoubleEndedIterator<Item = RowLockView<'_>> {
        self.unindexed_grants.iter().filter_map(move |&(owner, ref footprint)| {
            Some(RowLockView { owner, row: footprint.get_row(key)?, stream: None, is_branch: false })
        })
    }

    /// Iterates over the prepared locks of `stream` on `key`, oldest first.
    pub fn iter_stream_row<'a>(
        &'a self,
        stream: StreamId,
        key: &Key,
    ) -> impl DoubleEndedIterator<Item = &'a RowFootprint> + use<'a> {
        let is_selected = move |lock: &RowLockView| lock.stream == Some(stream) && lock.is_prepared();
        let locks = self.rows.get(key).filter(|locks| locks.iter_groups().any(|group| is_selected(&group.sample)));
        locks.into_iter().flat_map(RowLocks::iter_locks).filter(is_selected).map(|lock| lock.row)
    }

    /// Returns true if `row` conflicts with a prepared lock of `stream` on the application row `key`.
    pub fn has_stream_conflict(&self, stream: StreamId, key: &Key, row: &RowFootprint) -> bool {
        let mut locks = self.iter_groups(key).map(|group| group.sample);
        key[0] >= KeySpace::Object as u8
            && locks
                .any(|lock| lock.stream == Some(stream) && lock.is_prepared() && row.find_conflict(lock.row).is_some())
    }

    /// Returns the sums of the lowest and of the highest prepared additions to a cell, apart from the pending batches of `stream`.
    pub fn sum_unordered_additions(&self, key: &Key, column: &[u8], stream: Option<StreamId>) -> [i128; 2] {
        let extremes = self
            .iter_groups(key)
            .filter(|group| group.sample.is_unordered(stream))
            .map(|group| group.sum_extremes(column));
        extremes.fold([0; 2], |sums, [lowest, highest]| [sums[0] + lowest, sums[1] + highest])
    }

    /// Returns by how many bytes the same footprints can grow the row.
    pub fn sum_unordered_growth(&self, key: &Key, stream: Option<StreamId>) -> usize {
        let locks = self.iter_locks(key).filter(|lock| lock.is_unordered(stream));
        locks.map(|lock| lock.row.compute_max_growth(lock.is_branch)).sum()
    }

    /// Includes every key that a stream has locked.
    pub fn iter_keys(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.rows.range(range.start.clone()..).map(|(key, _)| key).take_while(|key| **key < range.end)
    }

    fn iter_range(&self, range: &KeyRange) -> impl Iterator<Item = RowLockView<'_>> {
        self.iter_keys(range).flat_map(|key| self.rows[key].iter_locks()).chain(self.iter_unindexed_range(range))
    }

    fn iter_range_groups(&self, range: &KeyRange) -> impl Iterator<Item = GroupView<'_>> {
        let unindexed = self.iter_unindexed_range(range).map(Into::into);
        self.iter_keys(range).flat_map(|key| self.rows[key].iter_groups()).chain(unindexed)
    }

    fn iter_unindexed_range(&self, range: &KeyRange) -> impl Iterator<Item = RowLockView<'_>> {
        self.unindexed_grants.iter().flat_map(move |&(owner, ref footprint)| {
            let rows = &footprint.rows[footprint.rows.partition_point(|(key, _)| *key < range.start)..];
            let rows = rows.iter().take_while(move |(key, _)| *key < range.end);
            rows.map(move |(_, row)| RowLockView { owner, row, stream: None, is_branch: false })
        })
    }

    /// Iterates over the prepared grants that could change any of `keys` or the range of any of `scans`, with repetitions.
    pub fn iter_prepared_writers<'a>(
        &'a self,
        keys: &'a [Key],
        scans: &'a [Scan],
    ) -> impl Iterator<Item = (AttemptId, &'a LockGrant)> {
        // The latest is usually decided last, so that a waiter is woken once.
        let row_locks = keys.iter().flat_map(|key| self.iter_locks(key).rev());
        let locks = row_locks.chain(scans.iter().flat_map(|scan| self.iter_range(&scan.range)));
        // An amendment can turn any exclusive lock of a branch into a write.
        let writers = locks.filter(|lock| lock.row.is_changed() || (lock.is_branch && lock.row.is_written()));
        let is_read = move |written: &KeyRange| {
            keys.iter().any(|key| written.contains(key)) || scans.iter().any(|scan| overlaps(&scan.range, written))
        };
        let range_writers = self
            .range_owners
            .iter()
            .filter(move |(lock, _)| lock.is_written && is_read(&lock.range))
            .flat_map(|(_, owners)| owners.iter().copied());
        writers.map(|lock| lock.owner).chain(range_writers).filter_map(|owner| match owner {
            Owner::Prepared(id) => Some((id, &self.grants[&owner])),
            Owner::Reserved(_) => None,
        })
    }

    /// Returns one conflict for each row or range that `request` cannot lock.
    pub fn list_conflicts<'a>(&self, request: LockRequest<'a>) -> Vec<Conflict<'a>> {
        self.list_conflicts_with(request, |_| true)
    }

    /// Returns the stream of a branch that blocks `request`.
    pub fn find_blocking_branch(&self, request: LockRequest) -> Option<&Arc<Stream>> {
        let conflict = self.list_conflicts_with(request, LockGrant::is_branch).pop()?;
        Some(&self.grants[&conflict.owner].stream.as_ref()?.stream)
    }

    /// Like [`Self::list_conflicts`], among the grants that `is_relevant` selects.
    pub fn list_conflicts_with<'a>(
        &self,
        request: LockRequest<'a>,
        is_relevant: impl Fn(&LockGrant) -> bool,
    ) -> Vec<Conflict<'a>> {
        let LockRequest { footprint, ranges, priority, stream } = request;
        let is_shared = |other: Option<StreamId>| stream.is_some() && other == stream;
        let (end, is_blocker) = (Owner::Reserved(priority), |owner: &Owner| is_relevant(&self.grants[owner]));
        // `is_affected` selects the ranges that overlap the requested key or range, which begins at `start`.
        let find_range_grant = |is_written: bool, start: &Key, is_affected: &dyn Fn(&KeyRange) -> bool| {
            let is_conflict = |lock: &RangeLock| {
                (is_written || lock.is_written) && !is_shared(lock.stream) && is_affected(&lock.range)
            };
            let conflicts = self.range_owners.iter().filter(|(lock, _)| is_conflict(lock));
            let scan_sets = self.scan_sets.range(..end).take_while(|_| is_written);
            let readers = scan_sets.filter(|(_, (ranges, stream))| {
                !is_shared(*stream) && ranges.find_range_from(start).is_some_and(is_affected)
            });
            let reader = readers.map(|(owner, _)| *owner).find(is_blocker);
            conflicts.filter_map(|(_, owners)| owners.range(..end).copied().find(is_blocker)).chain(reader).min()
        };
        let row_conflicts = footprint.rows.iter().filter_map(|(key, row)| {
            let conflicts = self.iter_groups(key).filter_map(|group| {
                (!is_shared(group.sample.stream) || key[0] < KeySpace::Object as u8).then_some(())?;
                let columns = row.find_conflict(group.sample.row)?;
                Some((group.iter_owners_before(end).rfind(is_blocker)?, columns))
            });
            // The youngest blocker is chosen, so that waiters form a chain and a release wakes few of them.
            let (owner, columns) = conflicts.max_by_key(|(owner, _)| *owner).or_else(|| {
                Some((find_range_grant(row.is_written(), key, &|range| range.contains(key))?, Vec::new()))
            })?;
            Some(Conflict { owner, row: Some((key, columns)) })
        });
        let range_conflicts = iter_ranges(footprint, ranges).filter_map(|(range, is_written)| {
            let is_conflict = |lock: &RowLockView| !is_shared(lock.stream) && (is_written || lock.row.is_written());
            let groups = self.iter_range_groups(range).filter(|group| is_conflict(&group.sample));
            let owner = groups
                .flat_map(|group| group.iter_owners_before(end))
                .find(is_blocker)
                .or_else(|| find_range_grant(is_written, &range.start, &|other| overlaps(range, other)))?;
            Some(Conflict { owner, row: None })
        });
        row_conflicts.chain(range_conflicts).collect()
    }
}

/// Iterates over the scanned and the written ranges, each with whether it is written.
fn iter_ranges<'a>(footprint: &'a Footprint, written: &'a [KeyRange]) -> impl Iterator<Item = (&'a KeyRange, bool)> {
    footprint.scans.iter().map(|scan| (&scan.range, false)).chain(written.iter().map(|range| (range, true)))
}

fn overlaps(first: &KeyRange, second: &KeyRange) -> bool {
    first.start < second.end && second.start < first.end
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cells::{Digest, RowBase, ScanRead};

    /// The square of this number of comparisons would not end.
    const SCAN_COUNT: u32 = 300_000;

    fn get_key(number: u32) -> Key {
        Key::new(KeySpace::Object).with_suffix(&number.to_be_bytes())
    }

    fn get_priority(start: u64) -> Priority {
        Priority { start: Timestamp(start), executor: NodeId(1), incarnation: 0 }
    }

    #[test]
    fn many_scanned_ranges_block_exactly_their_writers_without_a_pass_over_all_of_them() {
        let create_scan = |start, end| ScanRead {
            range: KeyRange { start: get_key(start), end: get_key(end) },
            row_count: 0,
            version: Digest([0; 16]),
        };
        // Of every 4 keys, the first 3 are read. The second range lies within the first.
        let starts = (0..SCAN_COUNT / 2).rev().map(|index| 4 * index);
        let scans =
            starts.flat_map(|start| [create_scan(start, start + 3), create_scan(start + 1, start + 2)]).collect();
        let reader = Arc::new(Footprint { scans, ..Footprint::default() });
        let mut locks = Locks::new(1024);
        for (start, footprint) in [(1, reader.clone()), (2, Arc::default())] {
            locks.insert(Owner::Reserved(get_priority(start)), LockGrant::new(footprint, Timestamp(0), Duration::ZERO));
        }
        assert!(locks.list_conflicts(LockRequest::new(&reader, get_priority(3))).is_empty());

        let create_write =
            |number| (get_key(number), RowFootprint { base: RowBase::Cleared, ..RowFootprint::default() });
        let writer = Footprint { rows: (0..2 * SCAN_COUNT).map(create_write).collect(), ..Footprint::default() };
        let list_blocked_keys = |locks: &Locks, start| -> Vec<Key> {
            let conflicts = locks.list_conflicts(LockRequest::new(&writer, get_priority(start)));
            conflicts.into_iter().map(|conflict| conflict.row.unwrap().0.clone()).collect()
        };
        assert!(
            list_blocked_keys(&locks, 3)
                .into_iter()
                .eq((0..2 * SCAN_COUNT).filter(|number| number % 4 != 3).map(get_key))
        );
        assert!(list_blocked_keys(&locks, 1).is_empty());
        for (start, end, expected_count) in [(3, 4, 0), (3, 5, 1), (2, 3, 1)] {
            let (footprint, ranges) = (&Footprint::default(), &[create_scan(start, end).range]);
            let request = LockRequest { ranges, ..LockRequest::new(footprint, get_priority(3)) };
            assert_eq!(locks.list_conflicts(request).len(), expected_count);
        }
        locks.remove(Owner::Reserved(get_priority(1)));
        assert!(list_blocked_keys(&locks, 3).is_empty());
    }
}
