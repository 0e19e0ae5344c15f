//! Sends the steps of [`crate::catch_ups`], and tells when a node that has returned is fit to lead.

use std::time::Duration;

use vatline_model::NodeId;

use super::Replicator;
use crate::{background_pacer::Foreground, degradation::HealthReport};

/// The steps of one flush end after this many bytes, whatever the rate.
const MAX_FLUSHED_BYTES: usize = 1 << 20;
/// The connections of a node that was cut off are dialed again at different times. While one has returned within this
/// time, others may follow.
const RECONNECTION_TIME: Duration = Duration::from_millis(1500);

impl Replicator {
    pub(super) fn flush_catch_ups(&mut self) {
        let (context, mut flushed_bytes) = (&mut self.context, 0);
        context.pacer.entry_throttle.end_wait();
        while flushed_bytes < MAX_FLUSHED_BYTES
            && context.catch_ups.has_ready_step()
            && context.pacer.entry_throttle.admit_step(context.now)
        {
            let Some(step) = context.catch_ups.take_step() else { continue };
            match self.replicas.get_mut(&step.timeline).and_then(|replica| replica.send_missing_entries(context, step))
            {
                Some(byte_count) => {
                    let time = context.pacer.compute_entry_time(byte_count);
                    context.pacer.entry_throttle.charge_time(context.now, time);
                    context.pacer.record_recipient(step.follower.node);
                    context.counters.catch_up_bytes_total += byte_count as u64;
                    flushed_bytes += byte_count;
                }
                None => context.catch_ups.remove_follower(step.timeline, step.follower.node),
            }
        }
    }

    pub(super) fn get_catch_up_timeout(&self) -> Option<Duration> {
        let context = &self.context;
        let next_step_time = context.now + vatline_model::MIN_STEP_TIME;
        context
            .catch_ups
            .has_ready_step()
            .then(|| context.pacer.entry_throttle.get_next_timeout().unwrap_or(next_step_time))
    }

    /// Follows [`Self::assess_own_health`], which measures this node's commit latency.
    pub(super) fn tick_catch_ups(&mut self) {
        let context = &mut self.context;
        context.catch_ups.handle_tick(|node| context.peers.is_suspected(node));
        let reports = context.peers.iter().filter(|(node, peer)| peer.is_watched && !context.peers.is_suspected(*node));
        let reports = reports
            .map(|(node, peer)| (node, peer.health))
            .chain([(context.config.node, context.peers.own_health.report)]);
        let foregrounds = Vec::from_iter(reports.filter_map(|(node, HealthReport { scores, .. })| {
            Some(Foreground { node, latency: scores.commit_latency?, busy_percent: scores.processor.busy_percent })
        }));
        context.pacer.record_tick(&context.config, context.counters.entry_bytes_proposed_total, &foregrounds);
    }

    /// Returns true while this node receives what it has missed, or its links are still returning.
    pub(super) fn is_catching_up(&self) -> bool {
        let context = &self.context;
        let since = context.now.saturating_sub(RECONNECTION_TIME);
        self.snapshots.incoming.has_sessions()
            || context.is_disk_backlogged()
            || context.peers.iter().any(|(node, peer)| {
                peer.is_watched
                    && !context.peers.is_suspected(node)
                    && (peer.has_missing_entries || context.peers.detector.was_suspected_since(node, since))
            })
    }

    /// Returns true if `node` says that it is catching up, or lacks entries of this node's leaders.
    pub fn is_peer_catching_up(&self, node: NodeId) -> bool {
        self.context.catch_ups.is_node_lagging(node)
            || self.context.peers.get(node).is_some_and(|peer| peer.is_catching_up)
    }
}
