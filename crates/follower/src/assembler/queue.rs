//! The turns of one timeline that have been read, from the first that has not been returned.

use std::collections::{BTreeSet, VecDeque};

use serde_json::value::to_raw_value;
use vatline_model::{
    Timestamp,
    admin::record::{Change, RecordedTurn, TurnId},
};

use super::TransactionNumber;

pub struct Slot {
    pub id: TurnId,
    pub clock: Timestamp,
    pub byte_count: usize,
    /// `None` if it has been returned before an earlier turn.
    pub pending: Option<(TransactionNumber, RecordedTurn)>,
    /// The turn's changes that have a `delta`.
    additions: Vec<Change>,
}

#[derive(Default)]
pub struct TurnQueue {
    /// Their indexes are consecutive. The first is pending.
    pub slots: VecDeque<Slot>,
    /// Of all turns that it has had.
    pub max_clock: Timestamp,
}

impl Slot {
    /// `number` is `None` for a turn that has been returned.
    pub fn new(id: TurnId, turn: RecordedTurn, number: Option<TransactionNumber>, byte_count: usize) -> Self {
        let additions = turn.changes.iter().filter(|change| change.delta.is_some()).cloned().collect();
        Self { id, clock: turn.clock, byte_count, pending: number.map(|number| (number, turn)), additions }
    }

    fn get_delta(&self, counter: &Change) -> i64 {
        let is_same = |addition: &&Change| addition.object == counter.object && addition.field == counter.field;
        self.additions.iter().find(is_same).and_then(|addition| addition.delta).unwrap_or(0)
    }
}

impl TurnQueue {
    fn get_offset(&self, index: u64) -> usize {
        (index - self.slots[0].id.index) as usize
    }

    pub fn get_slot(&self, index: u64) -> &Slot {
        &self.slots[self.get_offset(index)]
    }

    /// Returns the transaction of the last turn before `index` that has not been returned.
    pub fn find_last_pending(&self, index: u64) -> Option<TransactionNumber> {
        let earlier = self.slots.range(..self.slots.partition_point(|slot| slot.id.index < index));
        earlier.rev().find_map(|slot| Some(slot.pending.as_ref()?.0))
    }

    pub fn get_turn(&self, index: u64) -> &RecordedTurn {
        &self.get_slot(index).pending.as_ref().expect("a pending transaction has pending turns").1
    }

    /// Iterates over the turns before `index` that have not been returned.
    pub fn iter_pending(&self, index: u64) -> impl Iterator<Item = &(TransactionNumber, RecordedTurn)> {
        self.slots.iter().take_while(move |slot| slot.id.index < index).filter_map(|slot| slot.pending.as_ref())
    }

    /// Removes the turn `index`, and gives its counters the totals of the order in which the turns are returned. The queue
    /// must have the turns `ahead_indexes`, which have been returned.
    pub fn take_turn(&mut self, index: u64, ahead_indexes: &BTreeSet<u64>) -> (TurnId, RecordedTurn) {
        let offset = self.get_offset(index);
        let (_, mut turn) = self.slots[offset].pending.take().expect("a pending transaction has pending turns");
        for change in turn.changes.iter_mut().filter(|change| change.delta.is_some()) {
            let passed = self.slots.range(..offset).filter(|slot| slot.pending.is_some());
            let returned = ahead_indexes.range(index..).map(|index| &self.slots[self.get_offset(*index)]);
            let deltas = passed.map(|slot| slot.get_delta(change).wrapping_neg());
            let shift = deltas.chain(returned.map(|slot| slot.get_delta(change))).fold(0, i64::wrapping_add);
            for total in [&mut change.value, &mut change.previous].into_iter().flatten().filter(|_| shift != 0) {
                let stored: i64 = total.get().parse().expect("the total of a counter is an integer");
                *total = to_raw_value(&stored.wrapping_add(shift)).expect("an integer is serializable");
            }
        }
        (self.slots[offset].id, turn)
    }

    /// Removes the returned turns at the front, and returns their size.
    pub fn pop_returned(&mut self) -> usize {
        let count = self.slots.iter().take_while(|slot| slot.pending.is_none()).count();
        self.slots.drain(..count).map(|slot| slot.byte_count).sum()
    }
}
