//! The wall time on which timers and the retention of results rely: this node's own, unless a majority of the clocks
//! that it compares with shows that it is wrong.
//!
//! Heartbeats bound each peer's clock from both sides, as in Cristian's algorithm. A delay or a pause only widens the
//! bounds, so it never makes a right clock look wrong. They are kept relative to the monotonic clock, so a step of this
//! node's wall clock is outvoted at once. The agreed time moves only as far as new bounds require, so missing or wide
//! bounds never make a wrong clock look right.
//!
//! The time is **confirmed** once the clocks of two hosts have supported it. Until then nothing irreversible relies on
//! one clock alone (see [`ClusterClock::get_reached_time`]), and a tie is broken by a peer whose time is confirmed.
//!
//! A slewed clock takes its monotonic clock along, so of two hosts each sees the other drift. A node with one peer therefore
//! relies on no time that this peer has not reached.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, Now};

/// The sender's clocks when it created a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockSample {
    wall_us: i64,
    monotonic_us: i64,
    /// A lower bound of the recipient's monotonic clock.
    recipient_monotonic_us: i64,
}

impl ClockSample {
    /// Returns a lower bound of the recipient's monotonic time at the creation of this sample, if the sender had one.
    pub fn get_recipient_time(&self) -> Option<Duration> {
        u64::try_from(self.recipient_monotonic_us).ok().filter(|&bound_us| bound_us > 0).map(Duration::from_micros)
    }

    /// Returns the delay of this sample plus that of the last one in the other direction, given its monotonic `arrival`.
    pub fn compute_round_trip(&self, arrival: Duration) -> Option<Duration> {
        arrival.checked_sub(self.get_recipient_time()?)
    }
}

/// Bounds of a wall clock minus this node's monotonic clock.
#[derive(Clone, Copy)]
struct OffsetBounds {
    min_us: i64,
    max_us: i64,
}

impl OffsetBounds {
    const UNKNOWN: Self = Self { min_us: i64::MIN / 4, max_us: i64::MAX / 4 };

    fn from_time(wall: Duration, now: Now) -> Self {
        let offset_us = convert_to_us(wall) - convert_to_us(now.monotonic);
        Self { min_us: offset_us, max_us: offset_us }
    }

    /// Returns true if every offset within these bounds is within `max_error` of every one within `other`.
    fn is_near(self, other: Self, max_error: Duration) -> bool {
        let distance_us = u64::max(self.max_us.abs_diff(other.min_us), other.max_us.abs_diff(self.min_us));
        Duration::from_micros(distance_us) <= max_error
    }

    /// Returns true if no offset within these bounds is within `max_error` of one within `other`.
    fn is_far(self, other: Self, max_error: Duration) -> bool {
        let gap_us = i64::max(self.min_us - other.max_us, other.min_us - self.max_us);
        Duration::from_micros(gap_us.max(0) as u64) > max_error
    }

    fn is_narrow(self, max_error: Duration) -> bool {
        self.is_near(self, max_error.saturating_mul(2))
    }

    /// Returns the intersection, or else the nearest point of `limits`.
    fn clamp_to(self, limits: Self) -> Self {
        let [min_us, max_us] =
            [self.min_us, self.max_us].map(|offset_us| offset_us.clamp(limits.min_us, limits.max_us));
        Self { min_us, max_us }
    }
}

struct PeerClock {
    wall: OffsetBounds,
    /// The time that the peer uses: that of its report, or else `wall`.
    time: OffsetBounds,
    /// A lower bound of the peer's monotonic clock minus this node's.
    monotonic_offset_us: i64,
    silent_tick_count: u32,
}

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The time of the current input.
    pub now: Now,
    peers: FxHashMap<NodeId, PeerClock>,
    /// Bounds of the median clock. `None` until the first sample.
    agreed: Option<OffsetBounds>,
    /// The first agreed time in which peers could outvote this node.
    first_agreement: Option<Now>,
    is_outvoted: bool,
    is_confirmed: bool,
    /// The confirmed time that a peer has reported since the last count.
    reported: Option<OffsetBounds>,
    /// A report precedes the sample with the same monotonic time.
    last_report: Option<ClockSample>,
    /// The time of the only other host, if the last count that had a sample had no second one. It moves like `agreed`.
    only_peer_offset_us: Option<i64>,
    is_only_peer_far: bool,
    /// The greatest lower bound of a peer's clock at the last count that had a sample.
    latest_peer_offset_us: Option<i64>,
}

fn apply_offset(now: Now, offset_us: i64) -> Duration {
    Duration::from_micros(i64::max(convert_to_us(now.monotonic) + offset_us, 0) as u64)
}

fn convert_to_us(duration: Duration) -> i64 {
    duration.as_micros() as i64
}

impl ClusterClock {
    /// Returns `now.wall`, or the majority's time if the two differ by more than `max_error`.
    pub fn get_wall_time(&self, now: Now, max_error: Duration) -> Duration {
        let Some(OffsetBounds { min_us, max_us }) = self.agreed else { return now.wall };
        let agreed_time = now.wall.clamp(apply_offset(now, min_us), apply_offset(now, max_us));
        if agreed_time.abs_diff(now.wall) > max_error { agreed_time } else { now.wall }
    }

    /// Like [`Self::get_wall_time`], but an unconfirmed time is at most `max_error` ahead of some peer's clock, and any
    /// time is at most that far ahead of the clock of an only peer.
    pub fn get_reached_time(&self, now: Now, max_error: Duration) -> Duration {
        let wall = self.get_wall_time(now, max_error);
        let peer_offset_us = match self.is_confirmed {
            true => self.only_peer_offset_us,
            false => self.latest_peer_offset_us,
        };
        peer_offset_us.map_or(wall, |offset_us| wall.min(apply_offset(now, offset_us).saturating_add(max_error)))
    }

    pub fn get_steady_wall_time(&self, now: Now) -> Option<Duration> {
        self.first_agreement.map(|first| first.wall + now.monotonic.saturating_sub(first.monotonic))
    }

    pub fn create_sample(&self, recipient: NodeId) -> ClockSample {
        let monotonic_us = convert_to_us(self.now.monotonic);
        let recipient_monotonic_us =
            self.peers.get(&recipient).map_or(0, |peer| monotonic_us + peer.monotonic_offset_us);
        ClockSample { wall_us: convert_to_us(self.now.wall), monotonic_us, recipient_monotonic_us }
    }

    /// Returns a sample of the confirmed time if the clocks of this node and of `recipient` differ.
    pub fn create_report(&self, recipient: NodeId, max_error: Duration) -> Option<ClockSample> {
        let peer = self.peers.get(&recipient).filter(|_| self.is_confirmed)?;
        peer.wall.is_far(OffsetBounds::from_time(self.now.wall, self.now), max_error).then(|| {
            let wall_us = convert_to_us(self.get_wall_time(self.now, max_error));
            ClockSample { wall_us, ..self.create_sample(recipient) }
        })
    }

    /// Takes the result of a peer's [`Self::create_report`]. It takes effect at the next [`Self::count_votes`].
    pub fn record_report(&mut self, sample: ClockSample) {
        (self.reported, self.last_report) = (Some(self.compute_bounds(sample)), Some(sample));
    }

    fn compute_bounds(&self, sample: ClockSample) -> OffsetBounds {
        let (now_us, earliest_sent_us) = (convert_to_us(self.now.monotonic), sample.recipient_monotonic_us);
        // The sender's bound stems from an earlier process of this node, or `now` precedes the arrival.
        if earliest_sent_us > now_us {
            return OffsetBounds::UNKNOWN;
        }
        OffsetBounds { min_us: sample.wall_us - now_us, max_us: sample.wall_us - earliest_sent_us }
    }

    /// `now` must follow the arrival of `sample`. It takes effect at the next [`Self::count_votes`].
    pub fn record_sample(&mut self, sender: NodeId, sample: ClockSample) {
        let monotonic_offset_us = sample.monotonic_us - convert_to_us(self.now.monotonic);
        let report = self.last_report.take().filter(|report| report.monotonic_us == sample.monotonic_us);
        let (wall, time) = (self.compute_bounds(sample), self.compute_bounds(report.unwrap_or(sample)));
        let peer = PeerClock { wall, time, monotonic_offset_us, silent_tick_count: 0 };
        self.peers.insert(sender, peer);
    }

    pub fn expire_samples(&mut self, max_silent_tick_count: u32) {
        self.peers.retain(|_, peer| {
            peer.silent_tick_count += 1;
            peer.silent_tick_count <= max_silent_tick_count
        });
    }

    /// For a node that shares no timeline. No sample would ever correct the agreed time, or end a drift from it.
    pub fn forget_agreement(&mut self) {
        *self = Self { now: self.now, ..Self::default() };
    }

    /// The time agreed so far breaks a tie, so of two clocks the one that left its monotonic clock loses. If that time is not confirmed,
    /// a peer's report replaces it. Each host has one clock.
    pub fn count_votes(&mut self, own_node: NodeId, max_error: Duration) {
        let mut peers: Vec<_> = self.peers.iter().filter(|(node, _)| node.host() != own_node.host()).collect();
        peers.sort_unstable_by_key(|&(&node, peer)| (node.host(), peer.silent_tick_count, node));
        peers.dedup_by_key(|(node, _)| node.host());
        if peers.is_empty() {
            return;
        }
        let own_vote = OffsetBounds::from_time(self.now.wall, self.now);
        let reported = self.reported.take().filter(|_| !self.is_confirmed);
        let mut votes: Vec<_> = peers.iter().map(|(_, peer)| peer.wall).chain([own_vote]).collect();
        if votes.len().is_multiple_of(2) {
            votes.push(reported.unwrap_or(self.agreed.map_or(own_vote, |agreed| own_vote.clamp_to(agreed))));
        }
        let median_index = votes.len() / 2;
        let min_us = votes.select_nth_unstable_by_key(median_index, |vote| vote.min_us).1.min_us;
        let max_us = votes.select_nth_unstable_by_key(median_index, |vote| vote.max_us).1.max_us;
        let median = OffsetBounds { min_us, max_us };
        self.agreed = Some(self.agreed.map_or(median, |agreed| agreed.clamp_to(median)));

        let wall = self.get_wall_time(self.now, max_error);
        let has_third_vote = peers.len() >= 2 || reported.is_some_and(|bounds| bounds.is_narrow(max_error));
        let time = OffsetBounds::from_time(wall, self.now);
        self.is_confirmed |= (has_third_vote && median.is_narrow(max_error))
            || (wall == self.now.wall && peers.iter().any(|(_, peer)| peer.wall.is_near(time, max_error)));
        self.latest_peer_offset_us = peers.iter().map(|(_, peer)| peer.wall.min_us).max();
        self.only_peer_offset_us = (peers.len() == 1).then(|| {
            let OffsetBounds { min_us, max_us } = peers[0].1.time;
            self.only_peer_offset_us.unwrap_or(time.min_us).clamp(min_us, max_us)
        });
        let distance_us = self.only_peer_offset_us.map_or(0, |offset_us| offset_us.abs_diff(time.min_us));
        let is_only_peer_far = self.is_confirmed && Duration::from_micros(distance_us) > max_error;
        if !std::mem::replace(&mut self.is_only_peer_far, is_only_peer_far) && is_only_peer_far {
            tracing::warn!(distance_ms = distance_us / 1000, "the wall clock differs from the only peer's clock");
        }
        if peers.len() >= 2 {
            self.first_agreement.get_or_insert(Now { wall, ..self.now });
        }
        let error_us = convert_to_us(self.now.wall) - convert_to_us(wall);
        let was_outvoted = std::mem::replace(&mut self.is_outvoted, error_us != 0);
        if self.is_outvoted && !was_outvoted {
            tracing::warn!(
                error_ms = error_us / 1000,
                "the wall clock differs from the peers' clocks; using their time"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);
    const ORIGIN: Duration = Duration::from_secs(1_800_000_000);
    const MAX_ERROR: Duration = Duration::from_millis(100);
    const DELAY: Duration = Duration::from_millis(1);

    struct Cluster {
        time: Duration,
        clocks: Vec<ClusterClock>,
    }

    impl Cluster {
        fn new(node_count: usize) -> Self {
            Self { time: Duration::ZERO, clocks: (0..node_count).map(|_| ClusterClock::default()).collect() }
        }

        /// Runs 10 rounds of heartbeats that take `delay`. Returns the largest error of any node after a round.
        fn exchange_samples(&mut self, origins: &[Duration], delay: Duration) -> Duration {
            let mut max_error = Duration::ZERO;
            for _ in 0..10 {
                let mut samples = Vec::new();
                for (sender, clock) in self.clocks.iter_mut().enumerate() {
                    clock.now = Now { monotonic: self.time, wall: origins[sender] + self.time };
                    let recipients = (0..origins.len()).filter(|&recipient| recipient != sender);
                    samples.extend(recipients.map(|to| (sender, to, clock.create_sample(NodeId(to as u32)))));
                }
                self.time += delay;
                for (index, clock) in self.clocks.iter_mut().enumerate() {
                    clock.now = Now { monotonic: self.time, wall: origins[index] + self.time };
                    for &(sender, _, sample) in samples.iter().filter(|(_, recipient, _)| *recipient == index) {
                        clock.record_sample(NodeId(sender as u32), sample);
                    }
                    clock.count_votes(NodeId(index as u32), MAX_ERROR);
                    max_error = max_error.max(clock.get_wall_time(clock.now, MAX_ERROR).abs_diff(ORIGIN + self.time));
                }
            }
            max_error
        }
    }

    #[test]
    fn shards_of_one_host_have_one_vote() {
        for (own_wall, wrong_host) in [(ORIGIN, 2), (ORIGIN + DAY, 1)] {
            let mut clock =
                ClusterClock { now: Now { monotonic: Duration::ZERO, wall: own_wall }, ..Default::default() };
            let wrong_shards = (1..5).map(|shard_index| NodeId(wrong_host).with_shard(shard_index));
            for node in wrong_shards.chain([2, 3].map(NodeId)) {
                let wall_us = convert_to_us(if node.host().0 == wrong_host { ORIGIN + DAY } else { ORIGIN });
                clock.record_sample(node, ClockSample { wall_us, ..ClockSample::default() });
            }
            clock.count_votes(NodeId(1), MAX_ERROR);
            assert_eq!(clock.get_wall_time(clock.now, MAX_ERROR), ORIGIN);
        }
    }

    #[test]
    fn samples_that_arrived_after_the_time_of_their_input_move_no_clock() {
        let (mut cluster, stall) = (Cluster::new(3), Duration::from_millis(500));
        cluster.exchange_samples(&[ORIGIN; 3], DELAY);
        let now = Now { monotonic: cluster.time + stall, wall: ORIGIN + cluster.time + stall };
        for sender in [1, 2] {
            cluster.clocks[sender].now = now;
            let sample = cluster.clocks[sender].create_sample(NodeId(0));
            cluster.clocks[0].record_sample(NodeId(sender as u32), sample);
        }
        let clock = &mut cluster.clocks[0];
        clock.now = now;
        clock.count_votes(NodeId(0), MAX_ERROR);
        assert_eq!(clock.get_wall_time(now, MAX_ERROR), now.wall);
    }

    #[test]
    fn steady_time_ignores_a_wrong_start_and_a_later_step_of_all_clocks() {
        let mut cluster = Cluster::new(3);
        cluster.exchange_samples(&[ORIGIN - DAY, ORIGIN, ORIGIN], DELAY);
        cluster.exchange_samples(&[ORIGIN + DAY; 3], DELAY);
        for clock in &cluster.clocks {
            assert!(clock.get_steady_wall_time(clock.now).unwrap().abs_diff(ORIGIN + cluster.time) <= MAX_ERROR);
        }
    }

    #[test]
    fn clock_that_is_wrong_from_the_start_is_outvoted() {
        for wrong_origin in [ORIGIN + DAY, ORIGIN - DAY] {
            assert!(Cluster::new(3).exchange_samples(&[wrong_origin, ORIGIN, ORIGIN], DELAY) <= 2 * DELAY);
        }
    }

    #[test]
    fn wrong_clock_stays_outvoted_during_and_after_an_outage() {
        for wrong_origin in [ORIGIN + DAY, ORIGIN - DAY] {
            let (mut cluster, origins) = (Cluster::new(3), [wrong_origin, ORIGIN, ORIGIN]);
            // The first samples after the outage have bounds as wide as the recipient's uptime.
            cluster.time = 2 * DAY;
            cluster.exchange_samples(&origins, DELAY);
            for clock in &mut cluster.clocks {
                clock.expire_samples(0);
                clock.count_votes(NodeId(0), MAX_ERROR);
                assert!(clock.get_wall_time(clock.now, MAX_ERROR).abs_diff(ORIGIN + cluster.time) <= 2 * DELAY);
            }
            assert!(cluster.exchange_samples(&origins, DELAY) <= 2 * DELAY);
        }
    }

    #[test]
    fn wrong_clock_stays_outvoted_by_delayed_heartbeats() {
        let (mut cluster, origins) = (Cluster::new(3), [ORIGIN + Duration::from_secs(30), ORIGIN, ORIGIN]);
        cluster.exchange_samples(&origins, DELAY);
        assert!(cluster.exchange_samples(&origins, Duration::from_secs(60)) <= 2 * DELAY);
    }

    #[test]
    fn step_of_a_majority_is_adopted() {
        for origin in [ORIGIN + DAY, ORIGIN - DAY] {
            let mut cluster = Cluster::new(3);
            cluster.exchange_samples(&[origin; 3], DELAY);
            assert!(cluster.exchange_samples(&[origin, ORIGIN, ORIGIN], DELAY) <= 2 * DELAY);
        }
    }

    #[test]
    fn of_two_clocks_the_one_that_steps_loses() {
        for wrong_origin in [ORIGIN + DAY, ORIGIN - DAY] {
            let mut cluster = Cluster::new(2);
            cluster.exchange_samples(&[ORIGIN; 2], DELAY);
            assert!(cluster.exchange_samples(&[wrong_origin, ORIGIN], DELAY) <= 2 * DELAY);
        }
    }

    /// Exchanges heartbeats between two nodes for 250 s. After 5 s, both clocks of the first run at `rate` times the true one.
    /// Returns the true time of each heartbeat, and the time that its recipient has reached.
    fn list_reached_times(rate: f64) -> Vec<(Duration, Duration)> {
        let mut clocks = [ClusterClock::default(), ClusterClock::default()];
        let send_heartbeat = |step: u32| {
            let time = Duration::from_millis(125) * step;
            let slewed_span = time.saturating_sub(Duration::from_secs(5));
            let slewed_time = time - slewed_span + slewed_span.mul_f64(rate);
            let (sender, recipient) = (step as usize % 2, 1 - step as usize % 2);
            let set_time = |clocks: &mut [ClusterClock; 2], delay: Duration| {
                clocks[0].now = Now { monotonic: slewed_time + delay, wall: ORIGIN + slewed_time + delay };
                clocks[1].now = Now { monotonic: time + delay, wall: ORIGIN + time + delay };
            };
            set_time(&mut clocks, Duration::ZERO);
            let report = clocks[sender].create_report(NodeId(recipient as u32), MAX_ERROR);
            let sample = clocks[sender].create_sample(NodeId(recipient as u32));
            set_time(&mut clocks, DELAY);
            let clock = &mut clocks[recipient];
            report.into_iter().for_each(|report| clock.record_report(report));
            clock.record_sample(NodeId(sender as u32), sample);
            clock.count_votes(NodeId(recipient as u32), MAX_ERROR);
            (ORIGIN + time, clock.get_reached_time(clock.now, MAX_ERROR))
        };
        (1..2000).map(send_heartbeat).collect()
    }

    #[test]
    fn slewed_clock_reaches_no_time_before_its_only_peer() {
        for (time, reached_time) in list_reached_times(1.08) {
            let error = reached_time.abs_diff(time);
            assert!(error < MAX_ERROR * 3 / 2, "error={error:?} at time={time:?}");
        }
    }

    /// The last two heartbeats reach one node each.
    #[test]
    fn known_issue_slow_clock_delays_the_timers_of_its_only_peer() {
        for (time, reached_time) in list_reached_times(0.92).into_iter().rev().take(2) {
            let lag = time.saturating_sub(reached_time);
            assert!(lag > Duration::from_secs(15), "lag={lag:?} at time={time:?}");
        }
    }

    #[test]
    fn delayed_heartbeats_do_not_change_a_right_clock() {
        assert_eq!(Cluster::new(3).exchange_samples(&[ORIGIN; 3], Duration::from_secs(60)), Duration::ZERO);
    }
}
