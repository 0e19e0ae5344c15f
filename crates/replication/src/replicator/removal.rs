//! Deletes removed replicas.
//!
//! A node can learn of a removal after the replicas that superseded its own are lost. So unless one of them is its live
//! leader, it keeps the data for a salvage until one has confirmed that it has a copy.

use std::{collections::BTreeMap, sync::Arc};

use vatline_model::{NodeId, TimelineId};

use super::{Replicator, refuted::RefutedReplica};
use crate::{
    Membership,
    message::NodeMessage,
    record::{Record, StoredReplica, Tombstone},
};

impl Replicator {
    pub(super) fn delete_replica(&mut self, timeline: TimelineId, membership: Arc<Membership>, successors: &[NodeId]) {
        let Some(replica) = self.replicas.get(&timeline) else { return };
        let tombstone = Tombstone { serial: replica.member.id.serial, membership };
        let has_copy = replica.get_live_leader(&self.context).is_some_and(|leader| successors.contains(&leader.node));
        self.tombstones.insert(timeline, tombstone.clone());
        let record = if has_copy || !replica.has_rows {
            Record::Replica { timeline, stored: StoredReplica::Removed(tombstone) }
        } else {
            self.refuted_replicas.insert(timeline, RefutedReplica::from_replica(replica).into());
            self.successors.insert(timeline, successors.to_vec());
            Record::Superseded { timeline, tombstone }
        };
        self.retain_history(timeline);
        self.detach_replica(timeline);
        self.context.outbox.append_record(&record);
        self.context.queues.dirty_replicas.push(timeline);
    }

    pub(super) fn send_copy_probes(&mut self) {
        let mut probes = BTreeMap::<NodeId, Vec<TimelineId>>::new();
        for (&timeline, nodes) in &self.successors {
            nodes.iter().for_each(|&node| probes.entry(node).or_default().push(timeline));
        }
        probes.remove(&self.context.config.node);
        self.context.peers.watch_nodes(probes.keys().copied());
        for (node, timelines) in probes {
            if !self.context.peers.is_suspected(node) {
                self.context.outbox.send_message(node, NodeMessage::CopyProbe(timelines));
            }
        }
    }

    pub(super) fn handle_copy_probe(&mut self, sender: NodeId, mut timelines: Vec<TimelineId>) {
        timelines.retain(|timeline| self.replicas.get(timeline).is_some_and(|replica| replica.has_rows));
        if !timelines.is_empty() {
            self.context.outbox.send_message(sender, NodeMessage::CopyReply(timelines));
        }
    }

    pub(super) fn handle_copy_reply(&mut self, timelines: Vec<TimelineId>) {
        for timeline in timelines.into_iter().filter(|timeline| self.successors.remove(timeline).is_some()) {
            self.refuted_replicas.remove(&timeline);
            let stored = StoredReplica::Removed(self.tombstones[&timeline].clone());
            self.context.outbox.append_record(&Record::Replica { timeline, stored });
            self.context.queues.dirty_replicas.push(timeline);
            self.context.peers.is_watch_set_stale = true;
        }
    }
}
