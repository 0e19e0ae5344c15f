//! What is known of the hosted replicas without loading them.

use std::{borrow::Cow, sync::Arc};

use vatline_model::{LeaderStatus, NodeId, TimelineId, TimelineSet};

use super::Replicator;
use crate::{
    GroupMember, Membership, ReplicaId, ReplicaStatus,
    entry_log::{AppliedState, EntryLog},
    message::LogPosition,
    record::RowSlot,
};

impl Replicator {
    pub fn get_replica_status(&self, timeline: TimelineId) -> Option<ReplicaStatus<'_>> {
        let loaded = self.replicas.get(&timeline).map(|replica| replica.get_status());
        loaded.or_else(|| Some(self.unloaded_replicas.get(&timeline)?.get_status(timeline)))
    }

    /// Iterates over all hosted replicas, of which there can be millions.
    pub fn replicas(&self) -> impl Iterator<Item = ReplicaStatus<'_>> {
        let unloaded = self.unloaded_replicas.iter().map(|(&timeline, replica)| replica.get_status(timeline));
        self.replicas.values().map(|replica| replica.get_status()).chain(unloaded)
    }

    /// Returns the timelines in which this node votes. It visits only the loaded replicas.
    pub fn list_voting_timelines(&self) -> TimelineSet {
        let mut timelines = self.context.idle.select_timelines(|_| true);
        let voters = self.replicas.values().filter(|replica| replica.get_status().is_voter);
        timelines.extend(voters.map(|replica| replica.timeline));
        timelines
    }

    /// Returns the timelines in which this node votes and reaches a majority.
    pub fn list_working_timelines(&self) -> TimelineSet {
        let mut timelines = self.context.idle.select_timelines(|membership| self.context.has_quorum(membership));
        let voters = self.replicas.values().filter(|replica| replica.get_status().is_voter);
        let working = voters.filter(|replica| replica.get_leader_status(&self.context) != LeaderStatus::NoQuorum);
        timelines.extend(working.map(|replica| replica.timeline));
        timelines
    }

    /// Returns the timelines in which the local replica is active and has not caught up since its start, leads a voter that
    /// is behind, or is idle and differs from a peer.
    pub fn list_lagging_timelines(&self) -> TimelineSet {
        let active = self.replicas.values().filter(|replica| !replica.is_idle());
        let lagging = active.filter(|replica| replica.is_surveying() || replica.has_lagging_voter());
        let mut timelines = self.context.idle.outdated.clone();
        timelines.extend(lagging.map(|replica| replica.timeline));
        timelines
    }

    /// Returns true if no replica of a timeline with a majority still lacks what it missed before this node's start.
    pub fn has_caught_up(&self) -> bool {
        let (context, peers) = (&self.context, &self.context.peers);
        let is_running = |member: &&GroupMember| {
            (self.is_peer_heard(member.id.node) || member.id.node == context.config.node)
                && member.is_voter
                && !peers.is_lost(member)
        };
        let has_majority = |membership: &Membership| {
            2 * membership.members.iter().filter(is_running).count() > membership.voters().count()
        };
        let active = self.replicas.values().filter(|replica| !replica.is_idle());
        let mut lagging = active.filter(|replica| replica.is_surveying() || !replica.has_rows());
        let available_idle = context.idle.select_timelines(has_majority);
        !lagging.any(|replica| has_majority(replica.membership()))
            && self.comparisons.is_empty()
            && (&context.idle.outdated & &available_idle).is_empty()
    }

    /// Returns true if `node` sends heartbeats. It is still suspected during the handshake.
    pub fn is_peer_heard(&self, node: NodeId) -> bool {
        let peers = &self.context.peers;
        peers.get(node).is_some_and(|peer| peer.boot.is_some() && peers.is_heard(peer))
    }

    pub fn count_replicas(&self) -> usize {
        self.replicas.len() + self.unloaded_replicas.len()
    }

    pub(super) fn find_replica_id(&self, timeline: TimelineId) -> Option<ReplicaId> {
        let loaded = self.replicas.get(&timeline).map(|replica| replica.member.id);
        loaded.or_else(|| Some(self.unloaded_replicas.get(&timeline)?.member.id))
    }

    /// Returns `None` unless a replica with rows is hosted.
    pub(super) fn find_applied_state(&self, timeline: TimelineId) -> Option<&AppliedState> {
        match self.replicas.get(&timeline) {
            Some(replica) => replica.has_rows().then(|| &replica.log().applied),
            None => Some(&self.unloaded_replicas.get(&timeline)?.applied),
        }
    }

    pub(super) fn find_last_position(&self, timeline: TimelineId) -> Option<LogPosition> {
        match self.replicas.get(&timeline) {
            Some(replica) => Some(replica.get_last_position()),
            None => self
                .find_applied_state(timeline)
                .map(|applied| LogPosition { term: applied.term, index: applied.index }),
        }
    }

    pub(super) fn find_log(&self, timeline: TimelineId) -> Option<(Cow<'_, EntryLog>, RowSlot)> {
        match self.replicas.get(&timeline) {
            Some(replica) => Some((Cow::Borrowed(replica.log()), replica.row_slot)),
            None => self
                .unloaded_replicas
                .get(&timeline)
                .map(|replica| (Cow::Owned(EntryLog::new(replica.to_image().run)), replica.row_slot)),
        }
    }

    /// Iterates over the memberships of all hosted replicas, with few repeats.
    pub(super) fn iter_memberships(&self) -> impl Iterator<Item = &Arc<Membership>> {
        self.replicas.values().map(|replica| replica.membership()).chain(self.context.idle.groups.keys())
    }
}
