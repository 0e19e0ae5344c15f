//! The open batches for which nobody waits, in order of their deadlines.
//!
//! Most leave earlier, with an urgent write. That cancels their item here, which saves loading the leader at the deadline.

use std::{collections::VecDeque, time::Duration};

use vatline_model::TimelineId;

#[derive(Clone, Copy)]
pub(crate) struct DeferredBatch {
    pub deadline: Duration,
    pub timeline: TimelineId,
    /// The entry at which the batch starts.
    pub index: u64,
}

#[derive(Default)]
pub(crate) struct DeferredBatches {
    /// The first is never `None`.
    batches: VecDeque<Option<DeferredBatch>>,
    first_number: u64,
}

impl DeferredBatches {
    /// Returns the number for [`Self::cancel_batch`].
    pub fn push_batch(&mut self, deadline: Duration, timeline: TimelineId, index: u64) -> u64 {
        self.batches.push_back(Some(DeferredBatch { deadline, timeline, index }));
        self.first_number + self.batches.len() as u64 - 1
    }

    /// It has no effect if the batch has left the queue.
    pub fn cancel_batch(&mut self, number: u64) {
        if let Some(position) = number.checked_sub(self.first_number) {
            self.batches[position as usize] = None;
            while self.batches.pop_front_if(|batch| batch.is_none()).is_some() {
                self.first_number += 1;
            }
        }
    }

    pub fn get_first_batch(&self) -> Option<DeferredBatch> {
        *self.batches.front()?
    }

    pub fn remove_first_batch(&mut self) {
        self.cancel_batch(self.first_number);
    }
}
