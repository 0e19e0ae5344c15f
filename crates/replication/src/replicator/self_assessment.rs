//! Measures this node for [`crate::degradation`], and transfers its leaderships while it is degraded.

use std::{cmp::Reverse, mem, time::Duration};

use vatline_model::{Degradation, NodeId, ProcessorScore, UploadProgress};
use vatline_storage::{LogBatch, LogSequence};

use super::Replicator;
use crate::degradation::{Scores, is_outlier};

/// A sync with more bytes before it measures the load, not the disk's latency.
const MAX_SAMPLED_SYNC_BYTES: usize = 256 << 10;
/// After a partition, the links are dialed again within this time. Those that are late need detours, and are not cut.
const MAX_RECONNECTION_SPREAD: Duration = Duration::from_secs(3);
const MAX_TRANSFERS_PER_TICK: usize = 256;
/// In a tick, a slow node transfers this fraction of its usual leaderships, a third of its replicas, or the minimum.
const SLOW_STEP_DIVISOR: usize = 16;
const MIN_SLOW_STEP_SIZE: usize = 16;
/// Per tick. Successors with large rows start slowly, and a timeline that waited for the others would have no leader meanwhile.
pub(super) const MAX_TRANSFERRED_SEEK_BYTES: usize = 32 << 20;
/// An upload of a peer counts if it has ended this long after this node's have stalled. An outage of the archive reaches the
/// nodes at slightly different times.
const MIN_UPLOAD_LEAD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Measurements {
    pub upload_progress: UploadProgress,
    pub cut_link_count: u32,
    pub processor: ProcessorScore,
    /// The last record and the submission time of the log batch that is being timed.
    timed_batch: Option<(LogSequence, Duration)>,
    sync_time: Duration,
    /// Like `timed_batch`, whatever its size.
    loaded_batch: Option<(LogSequence, Duration)>,
    /// The last such sample since the previous tick.
    loaded_sync_time: Duration,
    /// Since the previous tick.
    logged_bytes: usize,
    pub checkpoint_wait_time: Duration,
    operation_count: u64,
    /// The store's estimate of a seek, for each transfer in this tick.
    pub transferred_seek_bytes: usize,
}

impl Measurements {
    pub fn record_log_batch(&mut self, now: Duration, batch: &LogBatch, unsynced_bytes: usize) {
        let last_sequence = batch.last_sequence();
        self.logged_bytes += batch.byte_count();
        self.loaded_batch.get_or_insert((last_sequence, now));
        if unsynced_bytes <= MAX_SAMPLED_SYNC_BYTES {
            self.timed_batch.get_or_insert((last_sequence, now));
        } else {
            // An old sample must not count for every tick of a bulk write.
            self.sync_time = Duration::ZERO;
        }
    }

    pub fn record_log_sync(&mut self, now: Duration, durable: LogSequence) {
        if let Some((_, submitted_at)) = self.timed_batch.take_if(|(sequence, _)| *sequence <= durable) {
            self.sync_time = now - submitted_at;
        }
        if let Some((_, submitted_at)) = self.loaded_batch.take_if(|(sequence, _)| *sequence <= durable) {
            self.loaded_sync_time = now - submitted_at;
        }
    }

    /// A batch that is still waiting counts too, because a sync can take longer than a tick.
    fn take_loaded_sync_time(&mut self, now: Duration) -> Duration {
        let waiting_time = self.loaded_batch.map_or(Duration::ZERO, |(_, submitted_at)| now - submitted_at);
        mem::take(&mut self.loaded_sync_time).max(waiting_time)
    }
}

impl Replicator {
    /// Call it once per tick, with the time by which the tick is late.
    pub(super) fn assess_own_health(&mut self, stall_time: Duration) {
        let Self { context, measurements, .. } = self;
        measurements.transferred_seek_bytes = 0;
        let heard_peers =
            context.peers.iter().filter(|(node, peer)| peer.is_watched && !context.peers.is_suspected(*node));
        let (mut round_trips, reports): (Vec<_>, Vec<_>) =
            heard_peers.filter_map(|(_, peer)| Some((peer.round_trip?, peer.health))).unzip();
        round_trips.sort_unstable();
        let operation_count = context.count_operations();
        let new_count = operation_count.abs_diff(mem::replace(&mut measurements.operation_count, operation_count));
        if self.checkpoints.is_busy() && context.are_checkpoints_backlogged() {
            measurements.checkpoint_wait_time += context.config.tick_interval;
        }
        let elapsed_seconds = (context.config.tick_interval + stall_time).as_secs_f64();
        let (peers, since) = (&context.peers, context.now.saturating_sub(MAX_RECONNECTION_SPREAD));
        let is_reconnecting =
            peers.iter().any(|(node, _)| !peers.is_suspected(node) && peers.detector.was_suspected_since(node, since));
        let sample = Scores {
            // The lower median, so that one slow peer of two does not count.
            round_trip: round_trips.get(round_trips.len().saturating_sub(1) / 2).copied().unwrap_or_default(),
            sync_time: measurements.sync_time,
            loaded_sync_time: measurements.take_loaded_sync_time(context.now),
            log_byte_rate: (mem::take(&mut measurements.logged_bytes) as f64 / elapsed_seconds) as u64,
            slow_sync_time: context.sync_progress.last_duration,
            checkpoint_wait_time: measurements.checkpoint_wait_time,
            stall_time,
            processor: measurements.processor,
            cut_link_count: if is_reconnecting { 0 } else { measurements.cut_link_count },
            commit_latency: context.followers.take_mean_latency(),
            operation_rate: (new_count as f64 / elapsed_seconds) as u64,
        };

        // An idle node has no current sync time. While two nodes differ, both log a record at each tick to get one.
        let mut peer_sync_times = reports.iter().map(|report| report.scores.sync_time);
        if peer_sync_times.any(|time| is_outlier(time.max(sample.sync_time), time.min(sample.sync_time)))
            && let Some((_, peer)) = context.peers.iter_mut().find(|(_, peer)| peer.boot.is_some())
        {
            peer.needs_record = true;
        }

        let stall_start = measurements.upload_progress.stall_time.map(|time| context.now.saturating_sub(time));
        let uploading_peers = context.peers.iter().filter(|(node, peer)| {
            let has_uploaded = stall_start.is_some_and(|start| peer.last_upload_at > Some(start + MIN_UPLOAD_LEAD));
            has_uploaded && peer.is_watched && !context.peers.is_suspected(*node)
        });
        let do_peers_upload = 2 * uploading_peers.count() > reports.len();

        let detector = &mut context.peers.own_health;
        detector.is_upload_stalled = stall_start.is_some_and(|start| context.now > start + MIN_UPLOAD_LEAD);
        detector.do_peers_upload = do_peers_upload;
        let previous = detector.report.degradation;
        detector.record_tick(sample, &reports);
        context.peers.detector.record_message(context.config.node, detector.report.get_condition());
        context.peers.detector.slow_sync_time = detector.median_sync_time;
        match (previous, detector.report.degradation) {
            (None, None) => return,
            (Some(_), None) => return tracing::info!("this node is no longer degraded"),
            (None, Some(cause)) => {
                context.counters.degradations_total += 1;
                tracing::warn!(%cause, ?sample, "this node is degraded; transferring its leaderships");
            }
            (Some(_), Some(_)) => {}
        }
        self.transfer_leaderships();
    }

    /// Slowness can pass, or be a queue that the first transfers remove. So a slow node transfers its heaviest timelines
    /// first, and only while the measurement lasts.
    fn transfer_leaderships(&mut self) {
        let mut led_timelines: Vec<_> = self.context.queues.eviction_order.iter().copied().collect();
        let step_size = match self.get_degradation() {
            Some(Degradation::SlowNetwork | Degradation::SlowDisk | Degradation::Stalls) => {
                if !self.context.peers.own_health.has_outlier() {
                    return;
                }
                let get_load = |timeline| self.replicas[&timeline].leader.as_ref().map(|leader| leader.write_count);
                led_timelines.sort_by_cached_key(|&timeline| Reverse(get_load(timeline)));
                (self.replicas.len() / 3 / SLOW_STEP_DIVISOR).clamp(MIN_SLOW_STEP_SIZE, MAX_TRANSFERS_PER_TICK)
            }
            _ => MAX_TRANSFERS_PER_TICK,
        };
        let mut transfer_count = 0;
        for timeline in led_timelines {
            let successor = self.replicas[&timeline].choose_successor(&self.context);
            transfer_count += usize::from(successor.is_some_and(|node| self.transfer_leadership(timeline, node)));
            if transfer_count == step_size {
                return;
            }
        }
    }

    /// Optional. Without it, all processors count as equally fast, and as busy.
    pub fn set_processor_score(&mut self, score: ProcessorScore) {
        self.measurements.processor = score;
    }

    /// `node` can be this one.
    pub fn get_processor_score(&self, node: NodeId) -> ProcessorScore {
        if node == self.context.config.node {
            return self.measurements.processor;
        }
        self.context.peers.get(node).map(|peer| peer.health.scores.processor).unwrap_or_default()
    }

    /// Call it several times per tick while the node has an archive. From cluster version 2 on, a node whose uploads stall
    /// while those of its peers succeed is degraded.
    pub fn set_upload_progress(&mut self, progress: UploadProgress) {
        self.measurements.upload_progress = progress;
    }

    /// Degrades the node from the next tick on, for as long as `is_missing`. Requires cluster version 2 if it is true.
    pub fn set_code_missing(&mut self, is_missing: bool) {
        self.context.peers.own_health.is_code_missing = is_missing;
    }

    pub fn get_degradation(&self) -> Option<Degradation> {
        self.context.peers.own_health.report.degradation
    }

    pub fn is_peer_degraded(&self, node: NodeId) -> bool {
        self.context.peers.is_degraded(node)
    }

    pub fn degraded_peers(&self) -> impl Iterator<Item = NodeId> {
        self.context.peers.iter().map(|(node, _)| node).filter(|&node| self.context.peers.is_degraded(node))
    }
}
