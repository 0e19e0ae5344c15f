//! Confirms a leadership without a log entry, and keeps later leaders above the timestamps that it has served.
//!
//! The leader sends a **fence**, a timestamp above all that it has sent in its term. A voter that knows no later term accepts
//! it. If a majority has, no later leader had been elected when it was sent. Every vote carries the voter's fence, so the
//! next leader learns it from the intersection of the two majorities, and starts its clock above it.
//!
//! A third node can also prove the leadership, without a fence: it asks the leader and a [`QuorumFollower`] in parallel.
//!
//! # Invariants
//! - A replica's acceptance counts only when [`crate::fence_ceiling`] covers it durably.
//! - Only the majorities of consecutive memberships intersect, so a leader logs its fence before each membership entry.
//! - A survivor is elected alone, so nothing is confirmed while an entry that leads to two voters is pending.

use std::mem;

use smallvec::SmallVec;
use vatline_model::{QuorumFollower, TimelineEvent, Timestamp};

use super::Replica;
use crate::{
    ReplicaId,
    context::Context,
    message::{Delivery, ReplicaMessage},
};

/// The fences of one leader.
#[derive(Default)]
pub(super) struct Confirmation {
    requested: Timestamp,
    confirmed: Timestamp,
    /// The highest fence that each follower has accepted, if that is above `confirmed`.
    accepted: SmallVec<[(ReplicaId, Timestamp); 1]>,
    /// Whether the leader is in `Queues::confirming_leaders`.
    is_queued: bool,
    /// The requests since the last start of a confirmation that are uses of the vat.
    queued_use_count: u32,
    /// The last confirmation that has started is no use of the vat.
    pub is_passive: bool,
}

impl Confirmation {
    pub fn is_pending(&self) -> bool {
        self.confirmed < self.requested
    }
}

impl Replica {
    pub fn request_confirmation(&mut self, context: &mut Context, fence: Timestamp) {
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| leader.is_serving) else { return };
        let previous = mem::replace(&mut leader.confirmation.requested, fence);
        assert!(fence > previous, "fence={fence:?} must be above previous={previous:?}");
        leader.confirmation.queued_use_count += 1;
        if !mem::replace(&mut leader.confirmation.is_queued, true) {
            context.queues.confirming_leaders.push(self.timeline);
        }
        self.fence = self.fence.max(fence);
        context.fence_ceiling.cover_fence(&mut context.outbox, fence);
    }

    /// See [`crate::Replicator::mark_confirmation_passive`].
    pub fn mark_confirmation_passive(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.confirmation.queued_use_count = leader.confirmation.queued_use_count.saturating_sub(1);
        }
    }

    /// Sends the latest fence to a majority. All requests since the last flush share it.
    pub fn start_confirmation(&mut self, context: &mut Context) {
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| leader.confirmation.is_queued) else { return };
        leader.confirmation.is_queued = false;
        let is_passive = mem::take(&mut leader.confirmation.queued_use_count) == 0;
        leader.confirmation.is_passive = is_passive;
        let (term, fence) = (self.raft.term, leader.confirmation.requested);
        let (voters, membership) = (self.list_available_voters(context), self.membership());
        let required_count = if membership.has_joint_roles() { voters.len() } else { membership.voters().count() / 2 };
        let Context { followers, config, now, .. } = context;
        for (id, delivery) in
            followers.choose_recipients(config, *now, self.timeline, voters.into_iter(), required_count)
        {
            if delivery != Delivery::Deferrable {
                self.send_with_delivery(context, id, delivery, &ReplicaMessage::FenceRequest { term, fence });
            }
        }
        if fence > context.fence_ceiling.durable {
            context.queues.uncovered_leaders.push(self.timeline);
        }
        self.schedule_tick(context, !is_passive);
        self.review_confirmation(context);
    }

    /// Sends the pending fence, if there is one, to `voter`.
    pub(super) fn repeat_fence(&self, context: &mut Context, voter: ReplicaId) {
        if let Some(leader) = self.leader.as_ref().filter(|leader| leader.confirmation.is_pending()) {
            let (term, fence) = (self.raft.term, leader.confirmation.requested);
            self.send_message(context, voter, ReplicaMessage::FenceRequest { term, fence });
        }
    }

    pub(super) fn handle_fence_request(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        term: u64,
        fence: Timestamp,
    ) {
        if term < self.raft.term {
            return self.send_message(context, sender, ReplicaMessage::FenceRejected { term: self.raft.term });
        }
        self.fence = self.fence.max(fence);
        // Waiting for the replica's own records lets the reply share a packet with their acknowledgement.
        let sequence = context.fence_ceiling.cover_fence(&mut context.outbox, fence).max(self.last_sequence);
        let (route, reply) =
            (self.get_route(sender, context.reply_delivery), ReplicaMessage::FenceAccepted { term, fence });
        context.outbox.send_replica_message(sequence, sender.node, route, &reply);
    }

    pub(super) fn handle_fence_acceptance(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        term: u64,
        fence: Timestamp,
    ) {
        let Some(leader) = self.leader.as_deref_mut().filter(|_| term == self.raft.term) else { return };
        // A leader that has stopped serving in this term has forgotten its earlier requests.
        if fence > leader.confirmation.requested {
            return;
        }
        match leader.confirmation.accepted.iter_mut().find(|(id, _)| *id == sender) {
            Some((_, accepted)) => *accepted = fence.max(*accepted),
            None => leader.confirmation.accepted.push((sender, fence)),
        }
        self.review_confirmation(context);
    }

    pub fn handle_ceiling_sync(&mut self, context: &mut Context) {
        if self.leader.as_ref().is_some_and(|leader| leader.confirmation.requested > context.fence_ceiling.durable) {
            context.queues.uncovered_leaders.push(self.timeline);
        }
        self.review_confirmation(context);
    }

    /// Reports the highest fence that a majority has accepted, if it has risen.
    pub(super) fn review_confirmation(&mut self, context: &mut Context) {
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| !leader.change.is_forming_pair) else { return };
        let Confirmation { requested, confirmed, accepted, .. } = &mut leader.confirmation;
        let get_fence = |id| match accepted.iter().find(|(follower, _)| *follower == id) {
            None if id == self.member.id => context.fence_ceiling.durable.min(*requested),
            acceptance => acceptance.map(|(_, fence)| *fence).unwrap_or_default(),
        };
        let fence = self.raft.store().applied.membership.get_majority_value(|member| get_fence(member.id));
        if fence > *confirmed {
            *confirmed = fence;
            context.events.push_back(TimelineEvent::Confirmed { timeline: self.timeline, fence });
        }
        accepted.retain(|(_, fence)| *fence > *confirmed);
    }

    pub fn choose_quorum_follower(&self, context: &Context) -> Option<QuorumFollower> {
        let followers = self.other_members().map(|member| self.describe_follower(member.id));
        followers
            .filter(|&follower| self.has_majority_with(context, follower))
            .min_by_key(|follower| context.followers.estimate_cost(context.now, follower.node))
    }

    pub fn has_majority_with(&self, context: &Context, follower: QuorumFollower) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.change.is_forming_pair)
            && self.membership().is_majority(|member| {
                member.id == self.member.id
                    || (self.describe_follower(member.id) == follower && self.is_available(context, member))
            })
    }

    /// A restarted replica knows its leader only after that node has had the chance to object to its disk.
    pub fn is_following(&self, context: &Context, follower: QuorumFollower) -> bool {
        context.is_ready && self.get_known_leader().is_some() && self.describe_follower(self.member.id) == follower
    }

    fn describe_follower(&self, ReplicaId { node, serial }: ReplicaId) -> QuorumFollower {
        QuorumFollower { term: self.raft.term, node, serial }
    }

    /// Keeps the leaders for which this replica votes from now on above `fence`.
    pub fn raise_fence(&mut self, fence: Timestamp) {
        self.fence = self.fence.max(fence);
    }

    /// Logs the fence, unless the log has a higher clock. It can be ahead of the node's clock, so its entry has no content
    /// that a restore would order after its own effects.
    pub(super) fn log_fence(&mut self, context: &mut Context) {
        if let Some(leader) = self.leader.as_deref_mut().filter(|_| self.fence > self.raft.store().applied.clock) {
            leader.close_batch(context, self.timeline);
            let batch = leader.open_batch(&mut context.spare_batches);
            batch.clock = batch.clock.max(self.fence);
            context.logged_fence = context.logged_fence.max(self.fence);
        }
    }
}
