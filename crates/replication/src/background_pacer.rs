//! Sets the rate at which this node sends entries and snapshots to replicas that no commit waits for.
//!
//! The rate grows while work waits for it, and halves when the commit latency of this node or of a recipient exceeds its
//! baseline, or its thread is saturated. A baseline follows the latency only while the rate cannot explain it, so a long transfer does not raise it.

use std::{collections::BTreeMap, mem, time::Duration};

use vatline_model::NodeId;

use crate::Config;

/// In bytes per second. Every repair ends, whatever the load.
const MIN_RATE: f64 = (4 << 20) as f64;
/// Sending this many bytes takes about as much CPU time as the rest of the move of a vat.
const SESSION_BYTES: f64 = (16 << 10) as f64;
/// Per tick.
const GROWTH_FACTOR: f64 = 1.25;
/// Commits are delayed above this multiple of their baseline, plus [`LATENCY_SLACK`].
const MAX_LATENCY_RATIO: f64 = 1.25;
const LATENCY_SLACK: Duration = Duration::from_millis(1);
/// From here on calls queue before their execution, which the commit latency does not show.
const SATURATED_BUSY_PERCENT: u8 = 92;
/// The weight of one tick in a baseline.
const BASELINE_WEIGHT: f64 = 1.0 / 32.0;
/// A node counts as a recipient for this many ticks after its last bytes, which it still has to store.
const RECIPIENT_TICK_COUNT: u32 = 8;
/// The time for which an unused rate accumulates.
const MAX_BURST_TIME: Duration = Duration::from_millis(10);

/// The last tick of a node that had commits.
#[derive(Clone, Copy)]
pub(crate) struct Foreground {
    pub node: NodeId,
    pub latency: Duration,
    pub busy_percent: Option<u8>,
}

/// Spaces the steps of one kind of work.
#[derive(Default)]
pub(crate) struct Throttle {
    next_time: Duration,
    /// A step waits for `next_time`.
    is_waiting: bool,
    has_waited: bool,
}

impl Throttle {
    /// Call it only if a step is ready.
    pub fn admit_step(&mut self, now: Duration) -> bool {
        self.is_waiting = now < self.next_time;
        self.has_waited |= self.is_waiting;
        !self.is_waiting
    }

    pub fn charge_time(&mut self, now: Duration, time: Duration) {
        self.next_time = self.next_time.max(now.saturating_sub(MAX_BURST_TIME)) + time;
    }

    /// Replaces a charge that was an estimate.
    pub fn correct_charge(&mut self, charged_time: Duration, actual_time: Duration) {
        self.next_time = (self.next_time + actual_time).saturating_sub(charged_time);
    }

    /// Ends the steps of this flush, although the rate allows more.
    pub fn wait_for_next_step(&mut self, now: Duration) {
        (self.next_time, self.is_waiting) = (self.next_time.max(now + vatline_model::MIN_STEP_TIME), true);
    }

    /// Precedes the search for ready steps.
    pub fn end_wait(&mut self) {
        self.is_waiting = false;
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.is_waiting.then_some(self.next_time)
    }
}

pub(crate) struct BackgroundPacer {
    pub entry_throttle: Throttle,
    pub snapshot_throttle: Throttle,
    /// In bytes per second, like the next.
    rate: f64,
    /// What this node's leaders propose.
    write_rate: f64,
    proposed_bytes_total: u64,
    /// In seconds, for this node and its peers.
    baselines: BTreeMap<NodeId, f64>,
    /// Each with its remaining ticks.
    recipients: BTreeMap<NodeId, u32>,
}

impl BackgroundPacer {
    pub fn new(config: &Config) -> Self {
        let (entry_throttle, snapshot_throttle, baselines, recipients) = Default::default();
        let rate = config.snapshot_bytes_per_second as f64;
        Self {
            entry_throttle,
            snapshot_throttle,
            rate,
            write_rate: 0.0,
            proposed_bytes_total: 0,
            baselines,
            recipients,
        }
    }

    pub fn get_rate(&self) -> u64 {
        self.rate as u64
    }

    pub fn record_recipient(&mut self, node: NodeId) {
        self.recipients.insert(node, RECIPIENT_TICK_COUNT);
    }

    pub fn compute_snapshot_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.rate)
    }

    /// Returns the charge for the changes of membership and the election that a snapshot comes with.
    pub fn compute_session_time(&self) -> Duration {
        Duration::from_secs_f64(SESSION_BYTES / self.rate.max(MIN_RATE))
    }

    /// A lagging follower also gets twice what the leaders write, so it catches up within the time of its absence.
    pub fn compute_entry_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / (self.rate.max(MIN_RATE) + 2.0 * self.write_rate))
    }

    /// `foregrounds` are those of this node and of its peers.
    pub fn record_tick(&mut self, config: &Config, proposed_bytes_total: u64, foregrounds: &[Foreground]) {
        let proposed_bytes = proposed_bytes_total - mem::replace(&mut self.proposed_bytes_total, proposed_bytes_total);
        self.write_rate += (proposed_bytes as f64 / config.tick_interval.as_secs_f64() - self.write_rate) / 4.0;
        let max_rate = config.snapshot_bytes_per_second as f64;
        let min_rate = MIN_RATE.min(max_rate);
        let (mut has_foreground, mut is_delayed) = (false, false);
        for &Foreground { node, latency, busy_percent } in foregrounds {
            let is_affected =
                if node == config.node { !self.recipients.is_empty() } else { self.recipients.contains_key(&node) };
            let baseline = self.baselines.entry(node).or_insert(latency.as_secs_f64());
            has_foreground |= is_affected || node == config.node;
            is_delayed |=
                is_affected && latency.saturating_sub(LATENCY_SLACK).as_secs_f64() > *baseline * MAX_LATENCY_RATIO;
            is_delayed |= is_affected && busy_percent >= Some(SATURATED_BUSY_PERCENT);
            if !is_affected || self.rate <= min_rate || latency.as_secs_f64() < *baseline {
                *baseline += (latency.as_secs_f64() - *baseline) * BASELINE_WEIGHT;
            }
        }
        let has_waited =
            mem::take(&mut self.entry_throttle.has_waited) | mem::take(&mut self.snapshot_throttle.has_waited);
        let factor = match (has_foreground, is_delayed || self.recipients.is_empty(), has_waited) {
            (false, ..) => 4.0,
            (true, true, _) => 0.5,
            (true, false, true) => GROWTH_FACTOR,
            (true, false, false) => 1.0,
        };
        self.rate = (self.rate * factor).clamp(min_rate, max_rate);
        self.recipients.retain(|_, tick_count| mem::replace(tick_count, tick_count.saturating_sub(1)) > 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;

    /// Returns the rates in MiB/s of a transfer to node 2. `get_latency_ms` maps the rate to the latency of `busy_node`.
    fn run_transfer(busy_node: Option<NodeId>, get_latency_ms: impl Fn(f64) -> f64) -> Vec<f64> {
        let config = Config { snapshot_bytes_per_second: 1 << 30, ..Config::new(NodeId(1), 0) };
        let mut pacer = BackgroundPacer::new(&config);
        let run_tick = |tick_index| {
            let is_running = tick_index >= 100;
            if is_running {
                pacer.record_recipient(NodeId(2));
                pacer.snapshot_throttle.has_waited = true;
            }
            let latency = get_latency_ms(if is_running { pacer.rate / MIB } else { 0.0 }) / 1000.0;
            let (latency, busy_percent) = (Duration::from_secs_f64(latency), None);
            pacer.record_tick(&config, 0, busy_node.map(|node| Foreground { node, latency, busy_percent }).as_slice());
            pacer.rate / MIB
        };
        Vec::from_iter((0..10_000).map(run_tick)).split_off(200)
    }

    #[test]
    fn rate_is_the_maximum_without_commits() {
        assert!(run_transfer(None, |_| 0.0).iter().all(|&rate| rate == 1024.0));
    }

    #[test]
    fn rate_stays_where_the_sender_or_the_recipient_begins_to_queue() {
        for node in [1, 2].map(NodeId) {
            // The latency has its limit of 13.5 ms at 70 MiB/s.
            let rates = run_transfer(Some(node), |rate| 10.0 + rate / 20.0);
            assert!(rates.iter().all(|rate| (30.0..90.0).contains(rate)), "node={node}");
        }
    }

    #[test]
    fn latency_of_another_node_does_not_count() {
        assert!(run_transfer(Some(NodeId(3)), |rate| 10.0 + rate).iter().all(|&rate| rate == 1024.0));
    }
}
