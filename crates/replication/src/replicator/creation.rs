//! Creation of a timeline's initial replicas.
//!
//! A node with an empty disk cannot tell a new timeline from one in which it has voted. So it first fixes the
//! incarnations of all initial nodes, and then asks each whether its disk has ever had a replica, and whether that disk
//! *covers* the timeline, which means that no other disk of the node can have had one. The timeline is new if no disk
//! has had a replica and those that cover it meet every majority, because then no majority has ever voted. The initial
//! membership names those incarnations, and any other joins as a learner.
//!
//! The price is that all initial nodes must be up once. It is avoided if the caller names the founding disks: then only
//! those can ever be initial members, so a majority of them suffices, and the absent ones are voters from the start.
//!
//! Probes are batched, with one message per pair of nodes.

mod coverage;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use coverage::Coverage;
use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId, admin::directory::LOST_TIMELINES_MESSAGE};
use vatline_storage::LogSequence;

use super::{Replicator, assert_distinct};
use crate::{
    GroupMember, Incarnation, Membership, ReplicaId,
    context::Context,
    entry_log::{AppliedState, EntryRun},
    message::{NodeMessage, ProbeId},
    record::{HardState, ReplicaImage, RowSlot, SECOND_SLOT_OFFSET},
    replica::Replica,
};

/// Nodes other than the first wait this many ticks for its `InitialMembership` before they probe.
const STANDBY_TICK_COUNT: u32 = 3;
/// Voters other than the first wait this many `election_delay`s longer before their first campaign.
const STANDBY_ELECTION_DELAY_COUNT: u32 = 8;

struct Creation {
    nodes: SmallVec<[NodeId; 5]>,
    /// The incarnations that were fixed before probe `first_probe_number`. Empty before the first probe.
    members: SmallVec<[GroupMember; 3]>,
    /// The disk of each of `nodes`, if the caller has named them.
    founding_disks: Option<Vec<Incarnation>>,
    first_probe_number: u64,
    unconfirmed_nodes: SmallVec<[NodeId; 5]>,
    /// The number of `members` that have confirmed with a disk that covers the timeline.
    covering_count: usize,
    /// All `members` have confirmed, and too few cover the timeline. Only the return of an earlier disk changes that.
    is_refused: bool,
    /// The number of ticks until the next probe.
    delay_tick_count: u32,
}

impl Creation {
    /// Returns true if enough `members` have confirmed that they have no replica.
    fn is_confirmed(&self, context: &Context) -> bool {
        let mut unconfirmed = self.members.iter().filter(|member| self.unconfirmed_nodes.contains(&member.id.node));
        2 * self.unconfirmed_nodes.len() < self.nodes.len()
            && unconfirmed.all(|member| self.founding_disks.is_some() && !context.is_available(member))
    }
}

#[derive(Default)]
pub(super) struct Creations {
    pub is_probe_due: bool,
    pending: BTreeMap<TimelineId, Creation>,
    probe_count: u64,
    pub coverage: Coverage,
    /// The latest probe by each peer of each timeline that waits for [`Replicator::set_covered_vats`].
    deferred_probes: BTreeMap<(NodeId, TimelineId), ProbeId>,
    /// The creations that were refused since the last tick.
    refused_timelines: Vec<TimelineId>,
    /// The record of the first replica that this process installed on an empty disk.
    first_install_sequence: Option<LogSequence>,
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

    /// Follows the start of a new incarnation, which covers nothing yet.
    pub fn restart_probes(&mut self) {
        self.coverage = Coverage::default();
        self.pending.retain(|_, creation| creation.founding_disks.is_none());
        self.pending.values_mut().for_each(|creation| creation.members.clear());
    }

    pub fn handle_tick(&mut self) {
        let refused_timelines = std::mem::take(&mut self.refused_timelines);
        if let Some(first_timeline) = refused_timelines.iter().min() {
            tracing::error!(%first_timeline, timeline_count = refused_timelines.len(), "{LOST_TIMELINES_MESSAGE}");
        }
        for creation in self.pending.values_mut() {
            creation.delay_tick_count = creation.delay_tick_count.saturating_sub(1);
        }
        self.request_probes();
    }
}

impl Replicator {
    /// Returns the identity of this disk. It changes when the disk is distrusted, and then covers nothing.
    pub fn get_incarnation(&self) -> Incarnation {
        self.boot_history.get_current_boot().incarnation
    }

    /// Declares that no earlier disk of this node has had a replica of the directory timeline. It has no effect
    /// if this disk has the replicas of an earlier incarnation, which has spent the node's founding permit.
    pub fn cover_directory(&mut self) {
        self.creations.coverage.has_founding_permit = self.refuted_replicas.is_empty();
    }

    /// Returns the start of what [`Self::set_covered_vats`] has declared.
    pub(super) fn get_first_covered_vat(&self) -> Option<TimelineId> {
        self.creations.coverage.vats.as_ref().map(|vats| vats.start)
    }

    /// Declares that no other disk of this node has had a replica of one of `vats`, and that any earlier vat may have been
    /// on one. Nothing is known of later vats, or of any with `None`.
    pub fn set_covered_vats(&mut self, vats: Option<Range<TimelineId>>) {
        self.creations.coverage.vats = vats;
        self.resume_probes();
    }

    /// Follows a change of the coverage.
    fn resume_probes(&mut self) {
        self.creations.request_probes();
        let deferred = Vec::from_iter(std::mem::take(&mut self.creations.deferred_probes));
        for group in deferred.chunk_by(|left, right| (left.0.0, left.1) == (right.0.0, right.1)) {
            let ((sender, _), probe) = group[0];
            self.handle_creation_probe(sender, probe, group.iter().map(|&((_, timeline), _)| timeline).collect());
        }
    }

    /// Returns true once a replica is durable on this disk. No vote or acknowledgement leaves the node before.
    pub fn has_stored_replica(&self) -> bool {
        match self.creations.first_install_sequence {
            Some(sequence) => sequence <= self.context.outbox.durable_sequence,
            None => self.count_replicas() > 0 || !self.tombstones.is_empty() || !self.refuted_replicas.is_empty(),
        }
    }

    /// Returns true if this disk has never had a replica of `timeline`, and is not going to create one, or withholds it.
    pub fn is_replica_missing(&self, timeline: TimelineId) -> bool {
        if self.is_withheld(timeline) {
            return true;
        }
        !self.has_hosted(timeline) && self.creations.pending.get(&timeline).is_none_or(|creation| creation.is_refused)
    }

    /// Returns true if no disk of this node has ever had a replica of `timeline`. If that holds for half of its founders,
    /// the timeline has committed nothing.
    pub fn is_uncreated(&self, timeline: TimelineId) -> bool {
        self.context.is_ready
            && !self.has_hosted(timeline)
            && self.creations.coverage.covers_timeline(&self.context.peers, timeline) == Some(true)
    }

    /// Creates the local initial replica of `timeline`, once all `nodes` have confirmed that this is safe. Idempotent,
    /// cheap, and safe on any disk. Every call for one timeline must pass the same set of `nodes`. The first campaigns first.
    pub fn create_replica(&mut self, timeline: TimelineId, nodes: &[NodeId]) {
        self.create_replica_on_disks(timeline, nodes, None);
    }

    /// Like [`Self::create_replica`]. With `founding_disks`, one for each of `nodes`, it waits only for a majority, and has
    /// no effect on any other disk. Every call for one timeline must name the same disks.
    pub fn create_replica_on_disks(
        &mut self,
        timeline: TimelineId,
        nodes: &[NodeId],
        founding_disks: Option<Vec<Incarnation>>,
    ) {
        assert_distinct(nodes);
        assert!(timeline.0 < SECOND_SLOT_OFFSET - 1, "timeline={timeline} is reserved");
        let own_node = self.context.config.node;
        let Some(own_index) = nodes.iter().position(|node| *node == own_node) else { return };
        let is_founding_disk = founding_disks.as_ref().is_none_or(|disks| self.is_own_incarnation(disks[own_index]));
        // An accepted copy can be from before the creation.
        let is_known_to_exist = self.context.peers.min_log_ends.contains_key(&timeline);
        if is_founding_disk && !is_known_to_exist && !self.has_hosted(timeline) {
            self.context.peers.watch_nodes(nodes.iter().copied());
            self.creations.pending.entry(timeline).or_insert_with(|| Creation {
                nodes: nodes.into(),
                members: SmallVec::new(),
                founding_disks,
                first_probe_number: 0,
                unconfirmed_nodes: SmallVec::new(),
                covering_count: 0,
                is_refused: false,
                delay_tick_count: if nodes[0] == own_node { 0 } else { STANDBY_TICK_COUNT },
            });
            self.creations.is_probe_due = true;
        }
    }

    fn has_hosted(&self, timeline: TimelineId) -> bool {
        self.find_replica_id(timeline).is_some()
            || self.tombstones.contains_key(&timeline)
            || (!self.disk.accepted_incarnations().is_empty() && self.disk.has_removed(timeline, 0))
    }

    pub(super) fn flush_creations(&mut self) {
        if !std::mem::take(&mut self.creations.is_probe_due) || !self.context.is_ready {
            return;
        }
        let (own_node, boot) = (self.context.config.node, self.boot_history.get_current_boot());
        let get_member = |node: NodeId, founding_disk: Option<Incarnation>| {
            let own_disk = (node == own_node).then_some(boot.incarnation);
            let incarnation =
                founding_disk.or(own_disk).or_else(|| self.context.peers.get_healthy_incarnation(node))?;
            Some(GroupMember {
                id: ReplicaId { node, serial: 0 },
                incarnation,
                is_voter: true,
                joint_role: None,
                generation: 0,
            })
        };
        self.creations.probe_count += 1;
        let probe = ProbeId { boot_id: boot.id, number: self.creations.probe_count };
        let mut probed = BTreeMap::<NodeId, Vec<TimelineId>>::new();
        let mut confirmed = Vec::new();
        for (&timeline, creation) in
            self.creations.pending.iter_mut().filter(|(_, creation)| creation.delay_tick_count == 0)
        {
            let Some(is_covered) = self.creations.coverage.covers_timeline(&self.context.peers, timeline) else {
                continue;
            };
            let get_founding_disk = |index: usize| creation.founding_disks.as_ref().map(|disks| disks[index]);
            let members =
                creation.nodes.iter().enumerate().map(|(index, &node)| get_member(node, get_founding_disk(index)));
            let Some(members) = members.collect::<Option<SmallVec<_>>>() else {
                continue;
            };
            if members != creation.members {
                (creation.members, creation.first_probe_number) = (members, probe.number);
                (creation.covering_count, creation.is_refused) = (is_covered.into(), false);
                creation.unconfirmed_nodes = creation.nodes.iter().copied().filter(|node| *node != own_node).collect();
            }
            creation.delay_tick_count = 1;
            creation.unconfirmed_nodes.iter().for_each(|node| probed.entry(*node).or_default().push(timeline));
            confirmed.extend(creation.is_confirmed(&self.context).then_some(timeline));
        }
        for (node, timelines) in probed {
            self.context.outbox.send_message(node, NodeMessage::CreationProbe { probe, timelines });
        }
        confirmed.into_iter().for_each(|timeline| self.complete_creation(timeline));
    }

    pub(super) fn handle_creation_probe(&mut self, sender: NodeId, probe: ProbeId, timelines: Vec<TimelineId>) {
        let (existing, unhosted): (Vec<_>, _) = timelines.into_iter().partition(|timeline| self.has_hosted(*timeline));
        for &timeline in &existing {
            let Some(membership) = self.get_replica_status(timeline).map(|status| status.membership) else { continue };
            let member = membership.find_member(sender).filter(|_| membership.version == 0);
            if member.is_some_and(|member| !self.context.peers.is_lost(member)) {
                let message = NodeMessage::InitialMembership { timeline, membership: membership.clone().into() };
                self.context.outbox.send_message(sender, message);
            }
        }
        let mut absent = Vec::new();
        for timeline in unhosted {
            match self.creations.coverage.covers_timeline(&self.context.peers, timeline) {
                Some(is_covered) => absent.push((timeline, is_covered)),
                None => drop(self.creations.deferred_probes.insert((sender, timeline), probe)),
            }
        }
        let incarnation = self.get_incarnation();
        self.context.outbox.send_message(sender, NodeMessage::CreationReply { probe, incarnation, absent, existing });
    }

    pub(super) fn handle_creation_reply(
        &mut self,
        sender: NodeId,
        probe: ProbeId,
        incarnation: Incarnation,
        absent: &[(TimelineId, bool)],
        existing: &[TimelineId],
    ) {
        if probe.boot_id != self.boot_history.get_current_boot().id {
            return;
        }
        // The replicas of an existing timeline send this node an `InitialMembership` or a snapshot.
        existing.iter().for_each(|timeline| self.creations.cancel(*timeline));
        let accepted =
            self.context.peers.get(sender).map(|peer| peer.accepted_incarnations.clone()).unwrap_or_default();
        for &(timeline, is_covered) in absent {
            let Some(creation) = self.creations.pending.get_mut(&timeline) else { continue };
            let is_sender = |member: &GroupMember| {
                member.id.node == sender
                    && (member.incarnation == incarnation || accepted.contains(&member.incarnation))
            };
            if probe.number >= creation.first_probe_number
                && creation.members.iter().any(is_sender)
                && creation.unconfirmed_nodes.contains(&sender)
            {
                creation.covering_count += usize::from(is_covered);
                creation.unconfirmed_nodes.retain(|node| *node != sender);
                if creation.is_confirmed(&self.context) {
                    self.complete_creation(timeline);
                }
            }
        }
    }

    fn complete_creation(&mut self, timeline: TimelineId) {
        if let Some(creation) = self.creations.pending.get_mut(&timeline)
            && creation.founding_disks.is_none()
            && 2 * creation.covering_count < creation.nodes.len()
        {
            let was_refused = std::mem::replace(&mut creation.is_refused, true);
            return self.creations.refused_timelines.extend((!was_refused).then_some(timeline));
        }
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
        if !self.has_hosted(timeline) && self.can_host(timeline, &member) {
            // A founder that comes after a change of membership only votes, until it has received a snapshot.
            let is_empty = membership.version == 0 && !self.refuted_replicas.contains_key(&timeline);
            let row_slot = if is_empty { RowSlot::First } else { RowSlot::None };
            let run = EntryRun::new(AppliedState::new(membership));
            self.install_replica(timeline, ReplicaImage { member, hard_state: HardState::default(), row_slot, run });
            let standby_delay = self.context.config.election_delay * STANDBY_ELECTION_DELAY_COUNT;
            self.with_replica(timeline, |replica, context| replica.schedule_ranked_campaign(context, standby_delay));
        }
    }

    /// Returns true if `member` belongs on this disk, and has not been removed from it or superseded on it.
    pub(super) fn can_host(&self, timeline: TimelineId, member: &GroupMember) -> bool {
        member.id.node == self.context.config.node
            && self.is_trusted_as(timeline, member)
            && self.tombstones.get(&timeline).is_none_or(|tombstone| tombstone.serial < member.id.serial)
            && self.find_replica_id(timeline).is_none_or(|id| id.serial <= member.id.serial)
    }

    /// Logs and hosts `image`, instead of any earlier replica of `timeline`.
    pub(super) fn install_replica(&mut self, timeline: TimelineId, image: ReplicaImage) {
        let has_stored_replica = self.has_stored_replica();
        if !image.has_rows() {
            self.keep_for_salvage(timeline);
        } else if self.refuted_replicas.remove(&timeline).is_some() || self.has_hosted(timeline) {
            self.checkpoints.replaced_timelines.insert(timeline);
        }
        self.detach_replica(timeline);
        self.tombstones.remove(&timeline);
        self.successors.remove(&timeline);
        self.creations.cancel(timeline);
        let mut replica = Replica::new(&mut self.context, timeline, image);
        let sequence = replica.log_image(&mut self.context);
        if !has_stored_replica {
            self.creations.first_install_sequence.get_or_insert(sequence);
        }
        self.replicas.insert(timeline, replica);
    }
}
