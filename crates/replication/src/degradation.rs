//! Decides whether this node is **degraded**: alive, but so much worse than its peers that they should do its work.
//!
//! Each node judges itself, because only it can tell a slow peer, which is one outlier among its round trips, from being
//! slow, which raises them all. Heartbeats carry its [`Scores`] and its verdict, so all layers and nodes act on one opinion.
//! Every limit is relative to the median peer, so a fault that most nodes share degrades none. Nothing here affects safety.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatline_model::{Condition, Degradation, ProcessorScore};

/// A duration is an outlier above this multiple of the median peer's, if it also exceeds that by [`MIN_EXCESS`].
const OUTLIER_RATIO: u32 = 3;
/// A smaller difference costs requests less than the transfers and the imbalance would.
const MIN_EXCESS: Duration = Duration::from_millis(25);
/// The same for the sync of a large batch, which checkpoints and compaction delay too.
const MIN_LOADED_SYNC_EXCESS: Duration = Duration::from_millis(50);
/// Under a bulk load, any node waits this long for a checkpoint.
const MIN_CHECKPOINT_WAIT_TIME: Duration = Duration::from_secs(2);
/// Fewer cut links do not show which end is at fault.
const MIN_CUT_LINK_COUNT: u32 = 3;
/// A node is busy above 1.5 times the median peer's operations per second plus this many.
const MIN_EXCESS_OPERATION_RATE: u64 = 100;
const WINDOW_TICK_COUNT: u32 = 20;
/// The number of ticks of the window that must have an outlier.
const MIN_OUTLIER_TICK_COUNT: u32 = 12;
/// Recovery takes one window of normal ticks. Each relapse doubles that, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// After this many ticks without a degradation, the next one is no relapse.
const BACKOFF_RESET_TICK_COUNT: u32 = 2400;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scores {
    /// To the median peer. The transport retransmits, so packet loss appears here too.
    pub round_trip: Duration,
    /// Of a small batch.
    pub sync_time: Duration,
    /// Of a batch of any size. Under load, a slow disk has only large ones.
    pub loaded_sync_time: Duration,
    pub log_byte_rate: u64,
    /// See [`crate::sync_progress::SyncProgress::last_duration`]. Timeouts follow it.
    pub slow_sync_time: Duration,
    /// For how long the node has refused work because it waits for the same checkpoint.
    pub checkpoint_wait_time: Duration,
    /// How late the tick ran.
    pub stall_time: Duration,
    pub processor: ProcessorScore,
    /// Running nodes that are reachable only through a third.
    pub cut_link_count: u32,
    /// Row reads and log records per second.
    pub operation_rate: u64,
    /// The mean wait of its leaders for a follower in the last tick. Only [`crate::background_pacer`] uses it.
    pub commit_latency: Option<Duration>,
}

/// What a node tells its peers about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    /// The durations are decaying maxima, so that noise on all nodes raises the limits more than the samples.
    pub scores: Scores,
    pub degradation: Option<Degradation>,
}

impl HealthReport {
    pub fn get_condition(&self) -> Condition {
        Condition { is_degraded: self.degradation.is_some(), processor_speed: self.scores.processor.speed }
    }
}

#[derive(Default)]
pub(crate) struct DegradationDetector {
    pub report: HealthReport,
    /// It is a hub, a relay, or a sequencer with a backlog. The operation rate does not show their messages and executions.
    pub is_serving_cluster: bool,
    /// It can execute nothing. That is a fact and no measurement, so it needs no window and no comparison.
    pub is_code_missing: bool,
    /// Its uploads to the archive make no progress. Only a leader's upload proves that an active timeline is complete.
    pub is_upload_stalled: bool,
    /// See [`vatline_model::DiskPressure::Full`].
    pub is_disk_full: bool,
    /// Most peers have uploaded since that stall began.
    pub do_peers_upload: bool,
    /// The median of the peers' scores.
    pub peer_round_trip: Duration,
    /// The median [`Scores::sync_time`] of this node and its peers.
    pub typical_sync_time: Duration,
    /// The median [`Scores::slow_sync_time`] of this node and its peers.
    pub median_sync_time: Duration,
    /// One bit for each tick of the window, the latest lowest.
    outlier_bits: u32,
    backoff_exponent: u32,
    /// The progress towards recovery while degraded, and otherwise the ticks since the recovery.
    normal_tick_count: u32,
}

pub(crate) fn is_outlier(sample: Duration, reference: Duration) -> bool {
    sample > reference.saturating_mul(OUTLIER_RATIO).max(reference.saturating_add(MIN_EXCESS))
}

/// Returns the upper median.
fn compute_median<T: Ord + Copy>(peers: &[HealthReport], get_score: impl Fn(&Scores) -> T) -> Option<T> {
    let mut values: Vec<T> = peers.iter().map(|peer| get_score(&peer.scores)).collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

impl DegradationDetector {
    /// Takes the `sample` of one tick, and the latest reports of the `peers` that are not suspected.
    pub fn record_tick(&mut self, sample: Scores, peers: &[HealthReport]) {
        let previous = self.report.scores;
        self.peer_round_trip = compute_median(peers, |scores| scores.round_trip).unwrap_or_default();
        self.report.scores = Scores {
            round_trip: sample.round_trip.max(previous.round_trip * 3 / 4),
            // Zero means that no sync was timed, as on a slow disk under load. That must not make this disk seem fast.
            sync_time: match sample.sync_time {
                Duration::ZERO => previous.sync_time,
                sync_time => sync_time.max(previous.sync_time * 3 / 4),
            },
            loaded_sync_time: sample.loaded_sync_time.max(previous.loaded_sync_time * 3 / 4),
            log_byte_rate: (previous.log_byte_rate * 3 + sample.log_byte_rate) / 4,
            stall_time: sample.stall_time.max(previous.stall_time * 3 / 4),
            operation_rate: (previous.operation_rate * 3 + sample.operation_rate) / 4,
            ..sample
        };
        let reports = [peers, &[self.report]].concat();
        self.typical_sync_time = compute_median(&reports, |scores| scores.sync_time).unwrap_or_default();
        self.median_sync_time = compute_median(&reports, |scores| scores.slow_sync_time).unwrap_or_default();
        self.report.degradation.take_if(|cause| *cause == Degradation::MissingCode);
        if self.is_code_missing {
            self.report.degradation = Some(Degradation::MissingCode);
            return;
        }
        let outlier = self.find_outlier(sample, peers);
        self.outlier_bits = (self.outlier_bits << 1 | u32::from(outlier.is_some())) % (1 << WINDOW_TICK_COUNT);
        self.normal_tick_count = self.normal_tick_count.saturating_add(1);
        if self.report.degradation.is_some() {
            if outlier.is_some() {
                self.normal_tick_count = self.normal_tick_count.saturating_sub(WINDOW_TICK_COUNT / 2);
            } else if self.normal_tick_count >= WINDOW_TICK_COUNT << self.backoff_exponent {
                (self.report.degradation, self.normal_tick_count) = (None, 0);
                self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
            }
            return;
        }
        // A cut link has been verified already, and the node may soon have too few links left for a transfer.
        let is_confirmed = outlier == Some(Degradation::CutLinks)
            || (outlier.is_some() && self.outlier_bits.count_ones() >= MIN_OUTLIER_TICK_COUNT);
        let has_spare_peers = 3 * peers.iter().filter(|peer| peer.degradation.is_some()).count() <= peers.len();
        if is_confirmed && has_spare_peers {
            if self.normal_tick_count >= BACKOFF_RESET_TICK_COUNT {
                self.backoff_exponent = 0;
            }
            (self.report.degradation, self.normal_tick_count) = (outlier, 0);
        }
    }

    /// Returns the extra time that a leadership transfer gets because this node is degraded.
    pub fn get_transfer_delay(&self) -> Duration {
        let HealthReport { scores, degradation } = self.report;
        degradation.map_or(Duration::ZERO, |_| 2 * (scores.round_trip + scores.sync_time.max(scores.loaded_sync_time)))
    }

    /// Returns true if the latest tick had an outlier.
    pub fn has_outlier(&self) -> bool {
        self.outlier_bits & 1 != 0
    }

    fn find_outlier(&self, sample: Scores, peers: &[HealthReport]) -> Option<Degradation> {
        if self.is_disk_full {
            return Some(Degradation::FullDisk);
        }
        // Nothing moves back when the uploads of the peers stall too.
        if self.is_upload_stalled
            && (self.do_peers_upload || self.report.degradation == Some(Degradation::StalledUploads))
        {
            return Some(Degradation::StalledUploads);
        }
        // Followers checkpoint the same writes, so load does not explain this either.
        let peer_wait_time = compute_median(peers, |scores| scores.checkpoint_wait_time)?;
        if sample.checkpoint_wait_time >= MIN_CHECKPOINT_WAIT_TIME
            && is_outlier(sample.checkpoint_wait_time, peer_wait_time)
        {
            return Some(Degradation::StalledCheckpoint);
        }
        // The queue of a busy node would move with its leaderships. It raises round trips and syncs alike, and a
        // round trip can wait in it several times.
        let (own, peer_rate) = (self.report.scores, compute_median(peers, |scores| scores.operation_rate)?);
        let is_busy =
            self.is_serving_cluster || own.operation_rate.saturating_sub(MIN_EXCESS_OPERATION_RATE) * 2 / 3 > peer_rate;
        // The step that delayed a tick can be a whole tick interval longer than that delay, so its queue time is unknown.
        // Its links then seem cut too, because a detour can overtake the packets that wait in its socket.
        if is_busy && own.stall_time > MIN_EXCESS {
            return None;
        }
        let peer_cut_link_count = compute_median(peers, |scores| scores.cut_link_count)?;
        if sample.cut_link_count / MIN_CUT_LINK_COUNT > peer_cut_link_count {
            return Some(Degradation::CutLinks);
        }
        let iteration_time = own.stall_time.max(own.round_trip.min(own.sync_time));
        let queue_time = if is_busy { 4 * iteration_time } else { Duration::ZERO };
        let exceeds_peers = |get_score: fn(&Scores) -> Duration| {
            let score = get_score(&sample).saturating_sub(queue_time);
            // Hysteresis: a score near the limit does not end a degradation.
            let score = if self.report.degradation.is_some() { score * 3 / 2 } else { score };
            compute_median(peers, get_score).is_some_and(|reference| is_outlier(score, reference))
        };
        // Stalls come first, because they also raise the other durations.
        if exceeds_peers(|scores| scores.stall_time) {
            Some(Degradation::Stalls)
        } else if exceeds_peers(|scores| scores.round_trip) {
            Some(Degradation::SlowNetwork)
        } else {
            // A node that logs more than its peers has larger batches, and its followers would have them too.
            let is_backlog_slow = own.log_byte_rate * 2 / 3 <= compute_median(peers, |scores| scores.log_byte_rate)?
                && exceeds_peers(|scores| scores.loaded_sync_time)
                && sample.loaded_sync_time
                    > compute_median(peers, |scores| scores.loaded_sync_time)? + MIN_LOADED_SYNC_EXCESS;
            (is_backlog_slow || exceeds_peers(|scores| scores.sync_time)).then_some(Degradation::SlowDisk)
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn create_scores(round_trip_ms: u64, stall_ms: u64, operation_rate: u64) -> Scores {
        let [round_trip, stall_time] = [round_trip_ms, stall_ms].map(Duration::from_millis);
        Scores { round_trip, stall_time, operation_rate, ..Scores::default() }
    }

    /// Returns the number of ticks with `sample` after which the verdict changes, among 6 peers with normal scores.
    fn count_ticks(detector: &mut DegradationDetector, sample: Scores, degraded_peer_count: usize) -> Option<u32> {
        let mut peers = [HealthReport { scores: create_scores(2, 1, 1000), degradation: None }; 6];
        peers[..degraded_peer_count].iter_mut().for_each(|peer| peer.degradation = Some(Degradation::Stalls));
        let verdict = detector.report.degradation;
        (1..=3000).find(|_| {
            detector.record_tick(sample, &peers);
            detector.report.degradation != verdict
        })
    }

    #[test]
    fn reported_sync_time_outlasts_ticks_without_a_sample() {
        let (mut detector, sync_time) = (DegradationDetector::default(), Duration::from_millis(60));
        detector.record_tick(Scores { sync_time, ..Scores::default() }, &[]);
        (0..20).for_each(|_| detector.record_tick(Scores::default(), &[]));
        assert_eq!((detector.report.scores.sync_time, detector.typical_sync_time), (sync_time, sync_time));
    }

    #[test]
    fn each_relapse_doubles_the_recovery_time_until_a_long_normal_period() {
        let (mut detector, slow, normal) = (Default::default(), create_scores(100, 1, 1000), create_scores(2, 1, 1000));
        for expected_count in [20, 40, 80, 160, 320, 640, 1280, 1280] {
            assert_eq!(count_ticks(&mut detector, slow, 0), Some(12));
            assert_eq!(count_ticks(&mut detector, normal, 0), Some(expected_count));
        }
        let borderline = create_scores(24, 1, 1000);
        assert_eq!(count_ticks(&mut detector, borderline, 0), None);
        assert_eq!(count_ticks(&mut detector, slow, 0), Some(12));
        assert_eq!(count_ticks(&mut detector, borderline, 0), None);
        assert_eq!(count_ticks(&mut detector, normal, 0), Some(20));
    }

    #[test]
    fn load_explains_queueing_but_not_network_delay() {
        for (sample, expected) in [
            (create_scores(200, 100, 20_000), None),
            (create_scores(560, 135, 20_000), None),
            (Scores { sync_time: Duration::from_millis(260), ..create_scores(630, 10, 20_000) }, None),
            (create_scores(200, 100, 1000), Some(Degradation::Stalls)),
            (create_scores(110, 5, 20_000), Some(Degradation::SlowNetwork)),
        ] {
            let mut detector = DegradationDetector::default();
            count_ticks(&mut detector, sample, 0);
            assert_eq!(detector.report.degradation, expected, "sample={sample:?}");
        }
    }

    #[test]
    fn slow_sync_of_a_backlog_degrades_a_node_unless_it_logs_more_than_its_peers() {
        let create_sample = |sync_ms, log_byte_rate| Scores {
            loaded_sync_time: Duration::from_millis(sync_ms),
            log_byte_rate,
            ..create_scores(2, 1, 1000)
        };
        let peers = [HealthReport { scores: create_sample(4, 10 << 20), degradation: None }; 2];
        for (sample, expected) in [
            (create_sample(150, 10 << 20), Some(Degradation::SlowDisk)),
            (create_sample(45, 10 << 20), None),
            (create_sample(150, 40 << 20), None),
        ] {
            let mut detector = DegradationDetector::default();
            (0..100).for_each(|_| detector.record_tick(sample, &peers));
            assert_eq!(detector.report.degradation, expected, "sample={sample:?}");
        }
    }

    #[test]
    fn node_keeps_its_work_if_over_a_third_of_its_peers_are_degraded() {
        assert_eq!(count_ticks(&mut Default::default(), create_scores(100, 1, 1000), 2), Some(12));
        assert_eq!(count_ticks(&mut Default::default(), create_scores(100, 1, 1000), 3), None);
    }

    #[test]
    fn heavy_tailed_noise_on_all_nodes_degrades_none() {
        let mut rng = SmallRng::seed_from_u64(1);
        for node_count in [3, 7] {
            let mut detectors: Vec<_> = (0..node_count).map(|_| DegradationDetector::default()).collect();
            for index in (0..node_count).cycle().take(100_000) {
                let mut peers: Vec<_> = detectors.iter().map(|detector| detector.report).collect();
                assert_eq!(peers.remove(index).degradation, None);
                let sample = create_scores(1 << rng.random_range(0..10), 1 << rng.random_range(0..10), 1000);
                detectors[index].record_tick(sample, &peers);
            }
        }
    }
}
