//! The lock table of a timeline.
//!
//! A prepared attempt holds its locks until its decision, and never waits for another lock: a prepare that conflicts is
//! refused. The retry then takes a reservation, an in-memory lock that waits for prepared attempts and for older
//! reservations, and that older transactions ignore. All waiting is thus for something older or already running to its
//! end, so there is no deadlock, and the oldest transaction always gets its locks. A reservation outlives
//! the attempts that it protects, so that nothing slips in between an aborted attempt and the next.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use smallvec::SmallVec;
use vatline_commit::{AttemptId, PreparedVote};
use vatline_model::{Key, KeyRange, NodeId, Timestamp};

use crate::{
    cells::{RowWork, Work},
    wire::{Fetch, Priority},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Prepared(AttemptId),
    Reserved(Priority),
}

impl Owner {
    fn blocks(self, priority: Priority) -> bool {
        match self {
            Self::Prepared(_) => true,
            Self::Reserved(other) => other < priority,
        }
    }
}

/// A fetch that is repeated when a holder is released.
#[derive(Debug)]
pub(super) struct Waiter {
    pub origin: NodeId,
    pub fetch: Arc<Fetch>,
}

#[derive(Debug)]
pub(super) struct Holder {
    pub work: Arc<Work>,
    /// For a prepared attempt, the timestamp of the vote.
    pub timestamp: Timestamp,
    /// For a prepared attempt, when this leader took its locks. For a reservation, when it expires.
    pub time: Duration,
    pub waiters: Vec<Waiter>,
}

#[derive(Debug)]
struct RowLock {
    owner: Owner,
    work: Arc<Work>,
    row_index: usize,
}

#[derive(Debug)]
pub(super) struct Conflict<'a> {
    pub owner: Owner,
    /// The row and its columns. `None` if a scanned range is locked.
    pub row: Option<(&'a Key, Vec<Key>)>,
}

#[derive(Debug, Default)]
pub(super) struct Locks {
    holders: BTreeMap<Owner, Holder>,
    rows: BTreeMap<Key, SmallVec<[RowLock; 1]>>,
    /// The holders that have scanned a range.
    scanners: Vec<Owner>,
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub fn get_holder(&mut self, owner: Owner) -> Option<&mut Holder> {
        self.holders.get_mut(&owner)
    }

    pub fn get_work(&self, owner: Owner) -> Option<&Work> {
        self.holders.get(&owner).map(|holder| &*holder.work)
    }

    pub fn iter_prepared(&self) -> impl Iterator<Item = (AttemptId, &Holder)> {
        self.holders.iter().map_while(|(owner, holder)| match owner {
            Owner::Prepared(attempt) => Some((*attempt, holder)),
            Owner::Reserved(_) => None,
        })
    }

    pub fn insert_prepared(&mut self, vote: &PreparedVote, work: Arc<Work>, now: Duration) {
        let holder = Holder { work, timestamp: vote.timestamp, time: now, waiters: Vec::new() };
        self.insert(Owner::Prepared(vote.descriptor.id), holder);
    }

    pub fn insert(&mut self, owner: Owner, holder: Holder) {
        for (row_index, (key, _)) in holder.work.rows.iter().enumerate() {
            self.rows.entry(key.clone()).or_default().push(RowLock { owner, work: holder.work.clone(), row_index });
        }
        if !holder.work.scans.is_empty() {
            self.scanners.push(owner);
        }
        assert!(self.holders.insert(owner, holder).is_none(), "owner={owner:?} already holds locks");
    }

    pub fn remove(&mut self, owner: Owner) -> Option<Holder> {
        let holder = self.holders.remove(&owner)?;
        if self.holders.is_empty() {
            *self = Self::default();
            return Some(holder);
        }
        for (key, _) in &holder.work.rows {
            let locks = self.rows.get_mut(key).expect("each row of a holder is indexed");
            locks.retain(|lock| lock.owner != owner);
            if locks.is_empty() {
                self.rows.remove(key);
            }
        }
        self.scanners.retain(|&scanner| scanner != owner);
        Some(holder)
    }

    /// Iterates over the locks on `key`.
    pub fn iter_row(&self, key: &Key) -> impl Iterator<Item = (Owner, &RowWork)> {
        self.rows.get(key).into_iter().flatten().map(|lock| (lock.owner, &lock.work.rows[lock.row_index].1))
    }

    /// Iterates over the locks on the keys in `range`.
    pub fn iter_range(&self, range: &KeyRange) -> impl Iterator<Item = (Owner, &RowWork)> {
        let locks = self.rows.range(range.start.clone()..).take_while(|(key, _)| **key < range.end);
        locks.flat_map(|(_, locks)| locks).map(|lock| (lock.owner, &lock.work.rows[lock.row_index].1))
    }

    /// Returns true if `owner` is a prepared attempt that could commit at or below `timestamp`.
    pub fn is_prepared_by(&self, owner: Owner, timestamp: Timestamp) -> bool {
        matches!(owner, Owner::Prepared(_)) && self.holders[&owner].timestamp <= timestamp
    }

    /// Iterates over one conflict for each row or range of `work` that a transaction of `priority` cannot lock.
    pub fn iter_conflicts<'a>(&'a self, work: &'a Work, priority: Priority) -> impl Iterator<Item = Conflict<'a>> {
        let row_conflicts = work.rows.iter().filter_map(move |(key, row)| {
            let blockers = self.iter_row(key).filter(|(owner, _)| owner.blocks(priority));
            // The youngest blocker is chosen, so that waiters form a chain and a release wakes few of them.
            let conflicts = blockers.filter_map(|(owner, other)| Some((owner, row.find_conflict(other)?)));
            let (owner, columns) = conflicts.max_by_key(|(owner, _)| *owner).or_else(|| {
                let covers_key =
                    |owner: &Owner| self.holders[owner].work.scans.iter().any(|scan| scan.range.contains(key));
                let mut scanners = self.scanners.iter().copied().filter(|owner| owner.blocks(priority));
                Some((scanners.find(|owner| row.is_written() && covers_key(owner))?, Vec::new()))
            })?;
            Some(Conflict { owner, row: Some((key, columns)) })
        });
        let range_conflicts = work.scans.iter().filter_map(move |scan| {
            let (owner, _) =
                self.iter_range(&scan.range).find(|(owner, row)| owner.blocks(priority) && row.is_written())?;
            Some(Conflict { owner, row: None })
        });
        row_conflicts.chain(range_conflicts)
    }
}
