//! Operator requests and counters.

use vatline_model::{
    ErrorCode, Failure, Timelines,
    admin::replication::{ReplicaDescription, ReplicationReport, ReplicationRequest, TurnPage},
};

use super::Replicator;
use crate::entry_log::format_digest;

const MAX_PAGE_TURN_COUNT: u32 = 10_000;

impl Replicator {
    /// Answers an operator's request with JSON.
    pub fn handle_request(&self, request: &ReplicationRequest) -> Result<serde_json::Value, Failure> {
        let (ReplicationRequest::DescribeReplica { timeline } | ReplicationRequest::ReadTurns { timeline, .. }) =
            *request;
        let node = self.context.config.node;
        let Some((log, _)) = self.find_log(timeline) else {
            return Err(Failure::new(
                ErrorCode::InvalidRequest,
                format!("node={node} has no replica of timeline={timeline}"),
            ));
        };
        let membership = &log.applied.membership;
        let answer = match *request {
            ReplicationRequest::DescribeReplica { .. } => serde_json::to_value(ReplicaDescription {
                timeline,
                node,
                leader: self.get_leader_status(timeline),
                voters: membership.voters().collect(),
                learners: membership.learners().collect(),
                term: self
                    .replicas
                    .get(&timeline)
                    .map_or_else(|| self.unloaded_replicas[&timeline].term, |replica| replica.raft.term),
                last_index: log.last_index(),
                applied_index: log.applied.index,
                turn_count: log.applied.turn_count,
                digest: format_digest(log.applied.digest),
            }),
            ReplicationRequest::ReadTurns { from_index, limit, .. } => {
                let retained_after = log.get_retained_start();
                let first_retained_index = retained_after.turn_count + 1;
                let from_index = from_index.map_or(first_retained_index, |index| index.max(1));
                if from_index < first_retained_index {
                    let message = format!(
                        "from_index={from_index} of timeline={timeline} is no longer retained on node={node}: \
                         first_retained_index={first_retained_index}"
                    );
                    return Err(Failure::new(ErrorCode::InvalidRequest, message));
                }
                let turns = log.turns(from_index).take(limit.min(MAX_PAGE_TURN_COUNT) as usize).collect();
                serde_json::to_value(TurnPage {
                    turns,
                    first_retained_index,
                    retained_after,
                    turn_count: log.applied.turn_count,
                })
            }
        };
        Ok(answer.expect("an answer is serializable"))
    }

    /// Returns the counters and gauges. It scans the replicas.
    pub fn get_report(&self) -> ReplicationReport {
        let context = &self.context;
        let leaderless =
            self.replicas.values().filter(|replica| !replica.is_idle() && replica.get_live_leader(context).is_none());
        ReplicationReport {
            replica_count: self.count_replicas() as u64,
            idle_replica_count: context.idle.replica_count as u64,
            leader_count: context.queues.eviction_order.len() as u64,
            leaderless_replica_count: leaderless.count() as u64,
            peer_count: context.peers.iter().filter(|(_, peer)| peer.is_watched).count() as u64,
            suspected_peer_count: self.suspected_peers().count() as u64,
            degraded: context.peers.is_degraded(context.config.node).into(),
            cut_link_count: self.measurements.cut_link_count.into(),
            processor_speed: self.measurements.processor.speed.into(),
            processor_steal_percent: self.measurements.processor.steal_percent.into(),
            background_bytes_per_second: context.pacer.get_rate(),
            disk_pressure: context.disk_space.pressure as u64,
            cache_bytes: context.cache_account.byte_count as u64,
            cache_hits_total: context.cache_account.hit_count,
            cache_misses_total: context.cache_account.miss_count,
            unsynced_bytes: context.outbox.get_unsynced_bytes() as u64,
            uncheckpointed_bytes: (context.outbox.bytes_since_checkpoint + context.outbox.checkpointing_bytes) as u64,
            uncheckpointed_turn_count: self.count_uncheckpointed_turns(),
            retained_entry_bytes: self.checkpoints.get_retained_bytes() as u64,
            ..context.counters.clone()
        }
    }
}
