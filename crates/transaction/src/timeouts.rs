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

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    round_trip: Duration,
    sync_time: Duration,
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
}

impl Timeouts {
    pub fn new(settings: &Settings, round_trip: Duration, sync_time: Duration, node_count: usize) -> Self {
        let cover = |minimum: Duration, count: u32| minimum.max(round_trip.min(MAX_ROUND_TRIP) * count);
        let (probe_delay, recovery) =
            (cover(settings.probe_delay, 4), cover(settings.recovery_timeout, 16) + sync_time * 8);
        let repeat_interval = probe_delay.max(settings.probe_delay * node_count as u32 / NODES_PER_PROBE_DELAY);
        Self {
            round_trip,
            sync_time,
            node_count,
            poll_interval: probe_delay / 2,
            probe_delay,
            sequencer_probe_delay: probe_delay * 2,
            repeat_interval,
            probe_interval: repeat_interval.max(probe_delay * 5 / 2),
            suspicion: cover(settings.suspicion_timeout, 4),
            unavailability: cover(settings.unavailability_timeout, 10),
            delivery_interval: probe_delay * 3,
            submission_interval: repeat_interval.max(recovery / 2),
            witness_interval: recovery / 2,
            reservation: cover(settings.reservation_timeout, 8) + sync_time * 4,
            recovery,
            ballot_interval: recovery / 3,
            branch: recovery * 3 / 2,
            attempt: recovery * 3,
            streamed_attempt: recovery * 4,
            inquiry: settings.inquiry_timeout,
        }
    }

    pub fn update(&mut self, settings: &Settings, round_trip: Duration, sync_time: Duration, node_count: usize) {
        if (round_trip, sync_time, node_count) != (self.round_trip, self.sync_time, self.node_count) {
            *self = Self::new(settings, round_trip, sync_time, node_count);
        }
    }

    /// Returns the time until a fetch is repeated, after `repeat_count` earlier repetitions.
    pub fn get_fetch_interval(&self, repeat_count: u32) -> Duration {
        self.repeat_interval.max(self.probe_delay * (3 + repeat_count.min(7)))
    }
}
