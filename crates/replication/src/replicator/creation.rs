//! Creation of a timeline's initial replicas.
//!
//! A node with an empty disk cannot tell a new timeline from one in which it has voted. So it first fixes the
//! incarnations of all initial nodes, and then asks each whether it has ever had a replica. If none has, no earlier
//! incarnation of any of them can have voted or acknowledged, because there was no replica to receive it. The initial
//! membership names those incarnations, and any other joins as a learner.
//!
//! The price is that all initial nodes must be up once. Probes are batched, with one message per pair of nodes.

use std::{collections::BTreeMap, sync::Arc};

use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId};

use super::{Replicator, assert_distinct};
use crate::{
    Incarnation, Member, Membership, ReplicaId,
    entry_log::{AppliedState, EntryRun},
    message::{NodeMessage, ProbeId},
    record::{HardState, NODE_VALUE_TIMELINE, ReplicaImage},
    replica::Replica,
};

/// Nodes other than the first wait this many ticks for its `InitialMembership` before they probe.
const STANDBY_TICK_COUNT: u32 = 3;
/// Voters other than the first wait this many `election_delay`s longer before their first campaign.
const STANDBY_ELECTION_DELAY_COUNT: u32 = 8;

struct Creation {
    nodes: SmallVec<[NodeId; 5]>,
    /// The incarnations that were fixed before probe `first_probe_number`. Empty before the first probe.
    members: SmallVec<[Member; 3]>,
    first_probe_number: u64,
    unconfirmed_nodes: SmallVec<[NodeId; 5]>,
    /// The number of ticks until the next probe.
    delay_tick_count: u32,
}

#[derive(Default)]
pub(super) struct Creations {
    pub is_probe_due: bool,
    pending: BTreeMap<TimelineId, Creation>,
    probe_count: u64,
}

impl Creations {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.pending.values().flat_map(|creation| creation.nodes.iter().copied())
    }

    pub fn timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.pending.keys().copied()
    }

    pub fn cancel(&mut self, timeline: TimelineId) {
        self.pending.remove(&timeline);
    }

    pub fn request_probes(&mut self) {
        self.is_probe_due = !self.pending.is_empty();
    }

    pub fn restart_probes(&mut self) {
        self.pending.values_mut().for_each(|creation| creation.members.clear());
    }

    pub fn handle_tick(&mut self) {
        for creation in self.pending.values_mut() {
            creation.delay_tick_count = creation.delay_tick_count.saturating_sub(1);
        }
        self.request_probes();
    }
}

impl Replicator {
    /// Creates the local initial replica of `timeline`, once all `nodes` have confirmed that this is safe. Idempotent,
    /// cheap, and safe on any disk. Every call for one timeline must pass the same set of `nodes`. The first campaigns first.
    pub fn create_replica(&mut self, timeline: TimelineId, nodes: &[NodeId]) {
        assert_distinct(nodes);
        assert!(timeline != NODE_VALUE_TIMELINE, "timeline={timeline} is reserved");
        let own_node = self.context.config.node;
        if nodes.contains(&own_node) && !self.has_hosted(timeline) {
            self.context.peers.watch_nodes(nodes.iter().copied());
            self.creations.pending.entry(timeline).or_insert_with(|| Creation {
                nodes: nodes.into(),
                members: SmallVec::new(),
                first_probe_number: 0,
                unconfirmed_nodes: SmallVec::new(),
                delay_tick_count: if nodes[0] == own_node { 0 } else { STANDBY_TICK_COUNT },
            });
            self.creations.is_probe_due = true;
        }
    }

    fn has_hosted(&self, timeline: TimelineId) -> bool {
        self.replicas.contains_key(&timeline) || self.tombstones.contains_key(&timeline)
    }

    pub(super) fn flush_creations(&mut self) {
        if !std::mem::take(&mut self.creations.is_probe_due) || !self.context.is_ready {
            return;
        }
        let (own_node, boot) = (self.context.config.node, self.boot_history.get_current_boot());
        let get_member = |&node: &NodeId| {
            let incarnation =
                if node == own_node { boot.incarnation } else { self.context.peers.get_healthy_incarnation(node)? };
            Some(Member { id: ReplicaId { node, serial: 0 }, incarnation, is_voter: true, generation: 0 })
        };
        self.creations.probe_count += 1;
        let probe = ProbeId { boot_id: boot.id, number: self.creations.probe_count };
        let mut probed = BTreeMap::<NodeId, Vec<TimelineId>>::new();
        let mut confirmed = Vec::new();
        for (&timeline, creation) in
            self.creations.pending.iter_mut().filter(|(_, creation)| creation.delay_tick_count == 0)
        {
            let Some(members) = creation.nodes.iter().map(get_member).collect::<Option<SmallVec<_>>>() else {
                continue;
            };
            if members != creation.members {
                (creation.members, creation.first_probe_number) = (members, probe.number);
                creation.unconfirmed_nodes = creation.nodes.iter().copied().filter(|node| *node != own_node).collect();
            }
            creation.delay_tick_count = 1;
            creation.unconfirmed_nodes.iter().for_each(|node| probed.entry(*node).or_default().push(timeline));
            confirmed.extend(creation.unconfirmed_nodes.is_empty().then_some(timeline));
        }
        for (node, timelines) in probed {
            self.context.outbox.send_message(node, NodeMessage::CreationProbe { probe, timelines });
        }
        confirmed.into_iter().for_each(|timeline| self.complete_creation(timeline));
    }

    pub(super) fn handle_creation_probe(&mut self, sender: NodeId, probe: ProbeId, timelines: Vec<TimelineId>) {
        let (existing, absent): (Vec<_>, _) = timelines.into_iter().partition(|timeline| self.has_hosted(*timeline));
        for replica in existing.iter().filter_map(|timeline| self.replicas.get(timeline)) {
            let membership = replica.membership();
            let member = membership.find_member(sender).filter(|_| membership.version == 0);
            if member.is_some_and(|member| !self.context.peers.is_lost(member)) {
                let message =
                    NodeMessage::InitialMembership { timeline: replica.timeline, membership: membership.clone() };
                self.context.outbox.send_message(sender, message);
            }
        }
        let incarnation = self.boot_history.get_current_boot().incarnation;
        self.context.outbox.send_message(sender, NodeMessage::CreationReply { probe, incarnation, absent, existing });
    }

    pub(super) fn handle_creation_reply(
        &mut self,
        sender: NodeId,
        probe: ProbeId,
        incarnation: Incarnation,
        absent: &[TimelineId],
        existing: &[TimelineId],
    ) {
        if probe.boot_id != self.boot_history.get_current_boot().id {
            return;
        }
        // The replicas of an existing timeline send this node an `InitialMembership` or a snapshot.
        existing.iter().for_each(|timeline| self.creations.cancel(*timeline));
        for &timeline in absent {
            let Some(creation) = self.creations.pending.get_mut(&timeline) else { continue };
            let is_sender = |member: &Member| (member.id.node, member.incarnation) == (sender, incarnation);
            if probe.number >= creation.first_probe_number && creation.members.iter().any(is_sender) {
                creation.unconfirmed_nodes.retain(|node| *node != sender);
                if creation.unconfirmed_nodes.is_empty() {
                    self.complete_creation(timeline);
                }
            }
        }
    }

    fn complete_creation(&mut self, timeline: TimelineId) {
        let Some(Creation { nodes, members, .. }) = self.creations.pending.remove(&timeline) else { return };
        let membership = Arc::new(Membership { version: 0, term: 0, members, target: nodes, generation: 0 });
        for node in membership.voters().filter(|node| *node != self.context.config.node) {
            self.context
                .outbox
                .send_message(node, NodeMessage::InitialMembership { timeline, membership: membership.clone() });
        }
        self.create_initial_replica(timeline, membership);
    }

    pub(super) fn create_initial_replica(&mut self, timeline: TimelineId, membership: Arc<Membership>) {
        let Some(&member) = membership.find_member(self.context.config.node) else { return };
        if !self.has_hosted(timeline) && self.can_host(timeline, &member, &membership) {
            // A founder that comes after a change of membership only votes, until it has received a snapshot.
            let has_rows = membership.version == 0;
            let run = EntryRun::new(AppliedState::new(membership));
            self.install_replica(timeline, ReplicaImage { member, hard_state: HardState::default(), has_rows, run });
            let standby_delay = self.context.config.election_delay * STANDBY_ELECTION_DELAY_COUNT;
            self.with_replica(timeline, |replica, context| replica.schedule_ranked_campaign(context, standby_delay));
        }
    }

    /// Returns true if `member` belongs on this disk, and has not been removed from it or superseded on it.
    pub(super) fn can_host(&self, timeline: TimelineId, member: &Member, membership: &Membership) -> bool {
        member.id.node == self.context.config.node
            && member.incarnation == self.boot_history.get_current_boot().incarnation
            && self.tombstones.get(&timeline).is_none_or(|tombstone| tombstone.serial < member.id.serial)
            && self.replicas.get(&timeline).is_none_or(|replica| replica.member.id.serial <= member.id.serial)
            && !self.context.peers.is_any_awaited(membership)
    }

    /// Logs and hosts `image`, instead of any earlier replica of `timeline`.
    pub(super) fn install_replica(&mut self, timeline: TimelineId, image: ReplicaImage) {
        self.detach_replica(timeline);
        self.tombstones.remove(&timeline);
        self.creations.cancel(timeline);
        let mut replica = Replica::new(&mut self.context, timeline, image);
        replica.log_image(&mut self.context);
        self.replicas.insert(timeline, replica);
    }
}
