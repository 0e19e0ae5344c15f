//! Limits a busy timeline to one entry in flight for its turns and votes.
//!
//! Proposing at once gives the lowest latency, and costs four frames for each turn. When turns keep arriving before the
//! last entry has committed, the next entry instead waits for that commit and takes all of them.
//!
//! A [hub](crate::relay) has no frames to spare, so it also keeps a minimum distance between entries.

use std::time::Duration;

use vatline_model::{LogEntryNumber, Urgency};

use super::Leader;
use crate::{Host, services::Services, timers::LeaderTimer};

const PACING_SCORE: u8 = 4;
const MAX_SCORE: u8 = 8;
/// An entry with a batch costs five packets in each direction.
const PACKET_INTERVALS_PER_ENTRY: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Pacing {
    /// The last entry that was to be proposed at once.
    pub immediate_entry: Option<LogEntryNumber>,
    /// When it was requested.
    pub immediate_at: Duration,
    /// Rises with each entry that is requested while another is in flight, and falls with each that is not.
    overlap_score: u8,
    /// The entry that is proposed when `immediate_entry` has committed.
    held_entry: Option<LogEntryNumber>,
}

impl Pacing {
    pub fn is_holding_entry(&self) -> bool {
        self.held_entry > self.immediate_entry
    }

    /// Returns true if `entry` or a later one has been proposed for immediate commit, or soon will be.
    pub fn is_scheduled(&self, entry: LogEntryNumber) -> bool {
        Some(entry) <= self.immediate_entry.max(self.held_entry)
    }
}

impl Leader {
    /// Like a request with [`Urgency::Immediate`], which on a busy timeline waits for the entry in flight.
    pub fn request_paced_commit(&mut self, services: &mut Services, host: &mut Host) -> LogEntryNumber {
        if let Some(delay) = self.get_remaining_interval(services, host) {
            let entry = self.request_commit(services, host, Urgency::Deferred);
            if self.pacing.immediate_entry != Some(entry) && self.pacing.held_entry.replace(entry) != Some(entry) {
                self.schedule(services, host, delay, LeaderTimer::ReleaseBatch);
            }
            return entry;
        }
        if self.pacing.immediate_entry <= self.committed_entry {
            self.pacing.overlap_score = self.pacing.overlap_score.saturating_sub(1);
            return self.request_commit(services, host, Urgency::Immediate);
        }
        let entry = self.request_commit(services, host, Urgency::Deferred);
        let pacing = &mut self.pacing;
        if pacing.immediate_entry != Some(entry) && pacing.held_entry != Some(entry) {
            pacing.overlap_score = MAX_SCORE.min(pacing.overlap_score + 1);
            if pacing.overlap_score < PACING_SCORE {
                return self.request_commit(services, host, Urgency::Immediate);
            }
            pacing.held_entry = Some(entry);
        }
        entry
    }

    /// Announces writes that the caller can postpone. They lose no time while [`Self::is_holding_entry`] is true.
    pub fn announce_writes(&mut self, services: &mut Services, host: &mut Host) {
        if self.pacing.immediate_entry > self.committed_entry || self.get_remaining_interval(services, host).is_some() {
            self.request_paced_commit(services, host);
        }
    }

    /// Returns true if the next entry waits for a commit or for a timer.
    pub fn is_holding_entry(&self) -> bool {
        self.pacing.is_holding_entry()
    }

    fn get_remaining_interval(&self, services: &Services, host: &Host) -> Option<Duration> {
        let interval = services.router.relays.get_packet_interval()? * PACKET_INTERVALS_PER_ENTRY;
        (self.pacing.immediate_at + interval).checked_sub(host.now.monotonic)
    }

    pub(super) fn release_held_entry(&mut self, services: &mut Services, host: &mut Host) {
        if self.pacing.is_holding_entry()
            && let Some(delay) = self.get_remaining_interval(services, host)
        {
            return self.schedule(services, host, delay, LeaderTimer::ReleaseBatch);
        }
        if self.pacing.immediate_entry <= self.committed_entry
            && self
                .pacing
                .held_entry
                .take()
                .is_some_and(|entry| Some(entry) > self.pacing.immediate_entry.max(self.committed_entry))
        {
            self.request_commit(services, host, Urgency::Immediate);
        }
        self.request_fence(services, host);
    }
}
