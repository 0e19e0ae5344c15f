//! The order that a sequencer promises to calls whose hot values select their objects.
//!
//! Each such call would otherwise lock the objects that the current values select, and only one of them could commit.
//! Instead it gets a **position**, and a prediction on the predicted writes of all earlier positions. Its root prepares what
//! that selects. So all calls in flight lock different objects, and commit in one round.
//!
//! # Invariants
//! - A position is only a hint. Each call is still executed on the true rows, and checked against its locks.
//! - A call waits for positions only if it conflicts with one.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatline_commit::AttemptId;
use vatline_model::{ClassId, Key, KeyRange, KeySpace, Row, RowAddress, TimelineId};

use super::prediction::PredictedCall;
use crate::{
    cells::{Addition, Footprint, RowFootprint, Write, get_channel_lock_key},
    stream::Submission,
    timeouts::Timeouts,
    wire::Priority,
};

#[derive(Debug)]
enum State {
    /// Its root prepares it, or it waits for a lock.
    Awaited,
    Submitted(Arc<Submission>),
    Released,
}

#[derive(Debug)]
struct Position {
    /// The one to which it was assigned.
    attempt: AttemptId,
    state: State,
    used_rows: Vec<RowAddress>,
    unknown_objects: Vec<(RowAddress, ClassId)>,
}

#[derive(Debug, Default)]
pub(super) struct Positions {
    positions: VecDeque<Position>,
    first_number: usize,
    /// When the first position became the first.
    advanced_at: Duration,
    numbers: FxHashMap<Priority, usize>,
    /// The merged footprints of `positions`, each with the number of its last user. They have no additions but zero.
    rows: BTreeMap<RowAddress, (usize, RowFootprint)>,
    /// For each class, an object as a call has found it that then changed it.
    samples: FxHashMap<ClassId, Row>,
}

/// Returns false for the rows that a stream does not share, and for the one that no execution reads.
fn is_ordered(key: &Key) -> bool {
    key[0] >= KeySpace::Object as u8 && *key != get_channel_lock_key()
}

impl Positions {
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn is_ready(&self) -> bool {
        self.positions.front().is_some_and(|position| matches!(position.state, State::Submitted(_)))
    }

    pub fn has_submission(&self, attempt: AttemptId) -> bool {
        let has_attempt =
            |position: &Position| matches!(&position.state, State::Submitted(stored) if stored.attempt == attempt);
        self.positions.iter().any(has_attempt)
    }

    /// Returns true if the first position has been awaited for too long. It may be waiting for the transaction that
    /// contests a later one.
    pub fn is_overdue(&self, now: Duration, timeouts: &Timeouts) -> bool {
        let is_contested =
            |position: &Position| matches!(&position.state, State::Submitted(stored) if stored.is_contested);
        let timeout = if self.positions.iter().any(is_contested) { timeouts.probe_delay } else { timeouts.reservation };
        !self.is_empty() && !self.is_ready() && now > self.advanced_at + timeout
    }

    pub fn get_sample(&self, class: ClassId) -> Option<&Row> {
        self.samples.get(&class)
    }

    pub fn get_writes(&self, address: &RowAddress) -> Option<&RowFootprint> {
        self.rows.get(address).map(|(_, row)| row).filter(|row| row.is_changed())
    }

    pub fn list_written_keys(&self, timeline: TimelineId, range: &KeyRange) -> Vec<Key> {
        let locate = |key: &Key| RowAddress { timeline, key: key.clone() };
        let rows = self.rows.range(locate(&range.start)..locate(&range.end));
        rows.filter(|(_, (_, row))| row.is_changed()).map(|(address, _)| address.key.clone()).collect()
    }

    pub fn has_conflict(&self, timeline: TimelineId, footprint: &Footprint) -> bool {
        let has_row_conflict = |(key, row): &(Key, RowFootprint)| {
            let merged = self.rows.get(&RowAddress { timeline, key: key.clone() });
            merged.is_some_and(|(_, merged)| row.find_conflict(merged).is_some())
        };
        footprint.rows.iter().any(has_row_conflict)
            || footprint.scans.iter().any(|scan| !self.list_written_keys(timeline, &scan.range).is_empty())
    }

    /// Gives the next position to the call of `submission`, which has none.
    pub fn assign_position(&mut self, now: Duration, submission: &Submission, call: &mut PredictedCall) {
        let (number, mut used_rows) = (self.first_number + self.positions.len(), Vec::new());
        for (timeline, footprint) in std::mem::take(&mut call.footprints) {
            for (key, mut row) in footprint.rows.into_iter().filter(|(key, _)| is_ordered(key)) {
                let address = RowAddress { timeline, key };
                // The true row includes more and more of the positions, so an addition would count twice.
                for cell in &mut row.cells {
                    if let Write::Add(addition) = cell.write {
                        let input = call.inputs.iter().find(|(other, _)| *other == address);
                        let sum = input.map(|(_, input)| addition.apply(input.get_column(&cell.column)));
                        cell.write = sum.map_or(Write::Add(Addition::default()), |sum| Write::Put(Some(sum)));
                    }
                }
                let (last_number, merged) = self.rows.entry(address.clone()).or_default();
                *last_number = number;
                merged.append(row);
                used_rows.push(address);
            }
        }
        if self.positions.is_empty() {
            self.advanced_at = now;
        }
        let &Submission { priority, attempt, .. } = submission;
        let unknown_objects = std::mem::take(&mut call.unknown_objects);
        self.numbers.insert(priority, number);
        self.positions.push_back(Position { attempt, state: State::Awaited, used_rows, unknown_objects });
    }

    /// Keeps `submission` until all earlier positions have ended. Returns false if its call has no position.
    pub fn store_submission(&mut self, submission: &Arc<Submission>) -> bool {
        let Some(&number) = self.numbers.get(&submission.priority) else { return false };
        let position = &mut self.positions[number - self.first_number];
        for (RowAddress { timeline, key }, class) in position.unknown_objects.drain(..) {
            if let Some(branch) = submission.branches.iter().find(|branch| branch.timeline == timeline)
                && !branch.snapshot.has_voted_rows
                && branch.footprint.get_row(&key).is_some_and(RowFootprint::is_changed)
                && let Some((_, row)) = branch.snapshot.rows.iter().find(|(other, _)| *other == key)
            {
                self.samples.insert(class, row.clone());
            }
        }
        position.state = State::Submitted(submission.clone());
        true
    }

    /// Returns the submission of the first position, which remains until [`Self::end_position`].
    pub fn take_submission(&mut self) -> Option<Arc<Submission>> {
        self.is_ready().then_some(())?;
        let State::Submitted(submission) = std::mem::replace(&mut self.positions[0].state, State::Awaited) else {
            unreachable!("the first position is ready")
        };
        Some(submission)
    }

    /// Ends the position that `attempt` has got, unless its call has since got another.
    pub fn release_position(&mut self, now: Duration, priority: Priority, attempt: AttemptId) {
        if self
            .numbers
            .get(&priority)
            .is_some_and(|number| self.positions[number - self.first_number].attempt == attempt)
        {
            self.end_position(now, priority);
        }
    }

    /// Later positions stay, because they may not depend on this one.
    pub fn end_position(&mut self, now: Duration, priority: Priority) {
        let Some(number) = self.numbers.remove(&priority) else { return };
        self.positions[number - self.first_number].state = State::Released;
        while let Some(position) = self.positions.pop_front_if(|position| matches!(position.state, State::Released)) {
            for address in &position.used_rows {
                if self.rows.get(address).is_some_and(|(last_number, _)| *last_number == self.first_number) {
                    self.rows.remove(address);
                }
            }
            (self.first_number, self.advanced_at) = (self.first_number + 1, now);
        }
    }

    /// Ends all positions, and returns their submissions in order.
    pub fn discard_positions(&mut self) -> Vec<Arc<Submission>> {
        self.numbers.clear();
        self.rows.clear();
        let get_submission = |position: Position| match position.state {
            State::Submitted(submission) => Some(submission),
            State::Awaited | State::Released => None,
        };
        self.positions.drain(..).filter_map(get_submission).collect()
    }
}
