//! Limits a busy timeline to one entry in flight for its own turns.
//!
//! Proposing at once gives the lowest latency, and costs four frames for each turn. When turns keep arriving before the
//! last entry has committed, the next entry instead waits for that commit and takes all of them. Ordinary votes never wait.
//!
//! A [hub](crate::relay) has no frames to spare, so it also keeps a minimum distance between entries.

use std::time::Duration;

use vatline_model::{BatchNumber, Urgency};

use super::Leader;
use crate::{Host, shared::Shared, timers::LeaderTimer};

const PACING_SCORE: u8 = 4;
const MAX_SCORE: u8 = 8;
/// An entry with a batch costs five packets in each direction.
const PACKET_INTERVALS_PER_ENTRY: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Pacing {
    /// The last batch that was to be proposed at once.
    pub immediate_batch: Option<BatchNumber>,
    /// When it was requested.
    pub immediate_at: Duration,
    /// Rises with each entry that is requested while another is in flight, and falls with each that is not.
    overlap_score: u8,
    /// The batch that is proposed when `immediate_batch` has committed.
    held_batch: Option<BatchNumber>,
}

impl Pacing {
    pub fn is_holding_batch(&self) -> bool {
        self.held_batch > self.immediate_batch
    }

    /// Returns true if `batch` or a later one has been proposed for immediate commit, or soon will be.
    pub fn is_scheduled(&self, batch: BatchNumber) -> bool {
        Some(batch) <= self.immediate_batch.max(self.held_batch)
    }
}

impl Leader {
    /// Like a request with [`Urgency::Immediate`], which on a busy timeline waits for the entry in flight.
    pub fn request_paced_commit(&mut self, shared: &mut Shared, host: &mut Host) -> BatchNumber {
        if let Some(delay) = self.get_remaining_interval(shared, host) {
            let batch = self.request_commit(shared, host, Urgency::Deferred);
            if self.pacing.immediate_batch != Some(batch) && self.pacing.held_batch.replace(batch) != Some(batch) {
                self.schedule(shared, host, delay, LeaderTimer::ReleaseBatch);
            }
            return batch;
        }
        if self.pacing.immediate_batch <= self.committed_batch {
            self.pacing.overlap_score = self.pacing.overlap_score.saturating_sub(1);
            return self.request_commit(shared, host, Urgency::Immediate);
        }
        let batch = self.request_commit(shared, host, Urgency::Deferred);
        let pacing = &mut self.pacing;
        if pacing.immediate_batch != Some(batch) && pacing.held_batch != Some(batch) {
            pacing.overlap_score = MAX_SCORE.min(pacing.overlap_score + 1);
            if pacing.overlap_score < PACING_SCORE {
                return self.request_commit(shared, host, Urgency::Immediate);
            }
            pacing.held_batch = Some(batch);
        }
        batch
    }

    fn get_remaining_interval(&self, shared: &Shared, host: &Host) -> Option<Duration> {
        let interval = shared.relays.get_packet_interval()? * PACKET_INTERVALS_PER_ENTRY;
        (self.pacing.immediate_at + interval).checked_sub(host.now.monotonic)
    }

    pub(super) fn release_held_batch(&mut self, shared: &mut Shared, host: &mut Host) {
        if self.pacing.is_holding_batch()
            && let Some(delay) = self.get_remaining_interval(shared, host)
        {
            return self.schedule(shared, host, delay, LeaderTimer::ReleaseBatch);
        }
        if self.pacing.immediate_batch <= self.committed_batch
            && self
                .pacing
                .held_batch
                .take()
                .is_some_and(|batch| Some(batch) > self.pacing.immediate_batch.max(self.committed_batch))
        {
            self.request_commit(shared, host, Urgency::Immediate);
        }
        self.request_fence(shared, host);
    }
}
