//! How long the layer waits for other nodes. No timeout affects safety.
//!
//! Each is a number of measured round trips, and at least its value in [`Settings`], which covers the stalls of a process
//! and of a disk. A request that all nodes can repeat to the same one also waits longer on a larger cluster.
//! A wait that includes log syncs grows with their measured duration.

use std::time::Duration;

use crate::Settings;

/// With the default `probe_delay`, all nodes together repeat themselves to one node 500 times a second.
const NODES_PER_PROBE_DELAY: u32 = 50;
/// A longer round trip is a stall, and no link between data centres.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(150);
/// [`SyncTimes::lower_bound`] counts whole ticks of the replication layer, and is less than two of them too low.
const MAX_SYNC_TIME_ERROR: Duration = Duration::from_millis(500);

/// Two measurements of a log sync on the cluster's median disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SyncTimes {
    /// Zero for an ordinary disk.
    pub lower_bound: Duration,
    /// Includes the wait for the previous sync.
    pub sample: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    round_trip: Duration,
    sync_times: SyncTimes,
    node_count: usize,
    /// Between the checks of a transaction that waits.
    pub poll_interval: Duration,
    /// Until the leader of a timeline that has not answered is probed.
    pub probe_delay: Duration,
    /// The same from the start of a streamed attempt, which has twice the trips.
    pub sequencer_probe_delay: Duration,
    /// The shortest interval at which all nodes may repeat a request to one.
    pub repeat_interval: Duration,
    /// Between the probes of all replicas of a timeline.
    pub probe_interval: Duration,
    /// From a probe until attempts stop waiting for its timeline.
    pub suspicion: Duration,
    /// From a probe until transactions that need its timeline fail.
    pub unavailability: Duration,
    /// The same from a replica's report that it reaches no majority.
    pub missing_quorum: Duration,
    /// The same while a majority of the replicas reports an election, which can wait for those of many other timelines.
    pub election: Duration,
    /// Between the copies of an unacknowledged message.
    pub delivery_interval: Duration,
    /// Between the copies of a submission.
    pub submission_interval: Duration,
    /// Between the inquiries of a root to the witness.
    pub witness_interval: Duration,
    pub reservation: Duration,
    /// Until a prepared participant recovers its attempt.
    pub recovery: Duration,
    pub ballot_interval: Duration,
    /// Until a root stops waiting for the vote of a branch, or a branch asks for its decision.
    pub branch: Duration,
    /// Until a root leaves an attempt to its participants.
    pub attempt: Duration,
    pub streamed_attempt: Duration,
    /// Until the owner of a record asks whether it is still needed.
    pub inquiry: Duration,
    /// From the start of an attempt until it is no longer prepared or sequenced.
    pub horizon_lag: Duration,
    /// Until a mirror that accepts no committed batch has failed.
    pub mirror_lag: Duration,
    /// The longest pause between the conflicts of callers that each wait for a streamed commit.
    pub conflict_pause: Duration,
    /// For how long a new leader stays active, so that the call that has activated it can activate its other vats.
    pub activation: Duration,
    /// For the replication of each MiB of a large vote.
    pub fragment: Duration,
}

impl Timeouts {
    pub fn new(settings: &Settings, round_trip: Duration, sync_times: SyncTimes, node_count: usize) -> Self {
        let sync_time = sync_times.lower_bound;
        let estimated_sync_time = sync_times.sample.clamp(sync_time, sync_time + MAX_SYNC_TIME_ERROR);
        let cover_syncs = |minimum: Duration, count: u32| minimum.max(estimated_sync_time * count);
        let cover = |minimum: Duration, count: u32| minimum.max(round_trip.min(MAX_ROUND_TRIP) * count);
        let probe_delay = cover(settings.probe_delay, 4);
        let recovery = cover_syncs(cover(settings.recovery_timeout, 16) + sync_time * 8, 6);
        let repeat_interval = probe_delay.max(settings.probe_delay * node_count as u32 / NODES_PER_PROBE_DELAY);
        let min_unavailability = cover(settings.unavailability_timeout, 10);
        let unavailability = cover_syncs(min_unavailability, 12);
        Self {
            round_trip,
            sync_times,
            node_count,
            poll_interval: probe_delay / 2,
            probe_delay,
            sequencer_probe_delay: probe_delay * 2,
            repeat_interval,
            probe_interval: repeat_interval.max(probe_delay * 5 / 2),
            suspicion: cover(settings.suspicion_timeout, 4),
            unavailability,
            missing_quorum: min_unavailability / 6,
            election: unavailability * 10,
            delivery_interval: probe_delay * 3,
            submission_interval: repeat_interval.max(recovery / 2),
            witness_interval: recovery / 2,
            reservation: cover_syncs(cover(settings.reservation_timeout, 8) + sync_time * 4, 3),
            recovery,
            ballot_interval: recovery / 3,
            branch: recovery * 3 / 2,
            attempt: recovery * 3,
            streamed_attempt: recovery * 4,
            inquiry: cover_syncs(settings.inquiry_timeout, 32),
            horizon_lag: cover_syncs(settings.horizon_lag, 16),
            mirror_lag: cover_syncs(probe_delay * 3, 6),
            conflict_pause: estimated_sync_time * 8,
            activation: estimated_sync_time * 24,
            fragment: (estimated_sync_time * 2 + round_trip.min(MAX_ROUND_TRIP)) * 2,
        }
    }

    pub fn update(&mut self, settings: &Settings, round_trip: Duration, sync_times: SyncTimes, node_count: usize) {
        if (round_trip, sync_times, node_count) != (self.round_trip, self.sync_times, self.node_count) {
            *self = Self::new(settings, round_trip, sync_times, node_count);
        }
    }

    /// Returns the time until a fetch is repeated, after `repeat_count` earlier repetitions.
    pub fn get_fetch_interval(&self, repeat_count: u32) -> Duration {
        self.repeat_interval.max(self.probe_delay * (3 + repeat_count.min(7)))
    }
}
