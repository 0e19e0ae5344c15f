//! How a leader moves its timeline to the target nodes, replaces lost members and hands over its leadership.
//!
//! Each step is one entry, and is derived from the committed membership alone, so any later
//! leader continues the work. A leader proposes a step only after the previous one and an entry of its own term are
//! applied (Ongaro, "Consensus: Bridging Theory and Practice", section 4.1, with the correction of 2015).
//!
//! Two voters tolerate no failure, so a third joins without catching up first, even if its node is down. It votes
//! only when it has a snapshot, which it can also get from a replica that has no leader.

use std::{cmp::Reverse, mem, time::Duration};

use raft::ProgressState;
use smallvec::SmallVec;
use vatline_model::NodeId;

use super::{Leader, Replica, voter_changes::add_third_voter};
use crate::{GroupMember, Membership, ReplicaId, context::Context, entry::PayloadEncoder, message::ReplicaMessage};

/// A follower counts as caught up if it lacks at most this many committed entries.
const MAX_LAG_ENTRY_COUNT: u64 = 64;

#[derive(Clone, Copy)]
enum Transfer {
    Requested(ReplicaId),
    /// No entry after `last_index` is proposed until the follower has them all, or until `deadline`.
    Draining {
        successor: ReplicaId,
        last_index: u64,
        deadline: Duration,
    },
}

#[derive(Default)]
pub(super) struct Change {
    /// Some step remains, whether or not it is possible now.
    is_unfinished: bool,
    /// Whether the leader is in `Queues::changing_leaders`.
    is_queued: bool,
    /// The entry of this leader's latest step.
    step_index: u64,
    /// The pending step leads to two voters. Until it is applied, later entries would commit under the old voters, and
    /// one of the two could lack them. The recovery in `survivor` relies on both having every committed entry.
    /// The same applies to a step from one voter to three.
    pub is_forming_pair: bool,
    requested_target: Option<(u64, Vec<NodeId>)>,
    /// Removed members are told only when the others know the removal to be committed. Until then, the others could
    /// need their votes.
    unannounced_removals: Vec<ReplicaId>,
    transfer: Option<Transfer>,
}

impl Change {
    pub fn is_idle(&self) -> bool {
        !self.is_unfinished
    }

    /// Returns true if the next flush looks for a step, as after a change in the health of a member.
    pub fn is_queued(&self) -> bool {
        self.is_queued
    }

    pub fn prefetch_status(&self) {
        vatline_model::prefetch::prefetch_value(&self.is_unfinished);
    }

    /// Returns the last entry that may be proposed now.
    pub fn get_max_proposed_index(&self) -> u64 {
        match self.transfer {
            _ if self.is_forming_pair => self.step_index,
            Some(Transfer::Draining { last_index, .. }) => last_index,
            _ => u64::MAX,
        }
    }

    pub fn is_removal_unannounced(&self, id: ReplicaId) -> bool {
        self.unannounced_removals.contains(&id)
    }
}

impl Replica {
    fn get_change(&mut self) -> &mut Change {
        &mut self.leader.as_mut().expect("only a leader changes the membership").change
    }

    fn is_batch_held(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_batch_held)
    }

    fn close_batch(&mut self, context: &mut Context) -> &mut Leader {
        let leader = self.leader.as_deref_mut().expect("only a leader has a batch");
        leader.close_batch(context, self.timeline);
        leader
    }

    pub fn request_change_step(&mut self, context: &mut Context) {
        if self.leader.is_some() && !mem::replace(&mut self.get_change().is_queued, true) {
            context.queues.changing_leaders.push(self.timeline);
        }
    }

    pub fn request_target(&mut self, context: &mut Context, generation: u64, nodes: &[NodeId]) {
        if self.leader.is_some() && generation > self.membership().generation {
            let change = self.get_change();
            if change.requested_target.as_ref().is_none_or(|requested| requested.0 < generation) {
                change.requested_target = Some((generation, nodes.to_vec()));
                change.is_unfinished = true;
                self.request_change_step(context);
            }
        }
    }

    /// Sends the commit index of a membership change at once, because it changes what a majority is.
    pub(super) fn announce_membership(&mut self, context: &mut Context, removed: &[ReplicaId]) {
        context.counters.membership_changes_total += 1;
        self.get_change().unannounced_removals.extend(removed);
        self.request_change_step(context);
        let available: SmallVec<[_; 6]> =
            self.other_members().filter(|member| self.is_available(context, member)).copied().collect();
        available.iter().for_each(|member| self.probe_follower(context, member.id));
    }

    pub(super) fn is_caught_up(&self, context: &Context, member: &GroupMember) -> bool {
        self.is_available(context, member)
            && self.get_progress(member.id).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.matched + MAX_LAG_ENTRY_COUNT >= self.raft.raft_log.committed
            })
    }

    /// Returns true if the current move or repair has made `member` a voter, and it has acknowledged no entry of this leader.
    pub(super) fn may_lack_copy(&self, member: &GroupMember) -> bool {
        member.is_voter
            && member.id.serial > 0
            && member.generation == self.membership().generation
            && self.get_progress(member.id).is_some_and(|progress| progress.matched == 0)
    }

    /// Returns true if this replica leads, and a voter that is going to stay would delay commits if a majority needed it.
    pub fn has_lagging_voter(&self) -> bool {
        let Some(leader) = &self.leader else { return false };
        let expected_index = leader.last_index_at_tick.min(self.raft.raft_log.committed);
        let voters =
            self.other_members().filter(|member| member.is_voter && self.membership().target.contains(&member.id.node));
        voters.filter_map(|member| self.get_progress(member.id)).any(|progress| {
            let max_lag = if progress.state == ProgressState::Replicate { MAX_LAG_ENTRY_COUNT } else { 0 };
            progress.matched + max_lag < expected_index
        })
    }

    /// Iterates over the voters that could take over the leadership.
    pub fn successors<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = &'a GroupMember> {
        self.other_members().filter(|member| {
            member.is_voter && !context.peers.is_stopping(member.id.node) && self.is_caught_up(context, member)
        })
    }

    pub fn request_transfer(&mut self, context: &mut Context, node: NodeId) -> bool {
        let is_free = self.leader.as_ref().is_some_and(|leader| leader.is_serving && leader.change.transfer.is_none());
        let successor = self.successors(context).find(|member| member.id.node == node).map(|member| member.id);
        let Some(successor) = successor.filter(|_| is_free) else { return false };
        self.get_change().transfer = Some(Transfer::Requested(successor));
        self.request_change_step(context);
        true
    }

    /// Returns the first successor in the order of the target nodes, where other nodes look first. Degraded ones are last.
    pub fn choose_successor(&self, context: &Context) -> Option<NodeId> {
        let target = &self.membership().target;
        let get_position = |node| target.iter().position(|&other| other == node).unwrap_or(usize::MAX);
        let get_rank = |member: &&GroupMember| {
            // It would have to hand over again.
            let is_leaving = member.joint_role.is_some() && !target.contains(&member.id.node);
            (is_leaving, context.peers.is_degraded(member.id.node), get_position(member.id.node))
        };
        self.successors(context).min_by_key(get_rank).map(|member| member.id.node)
    }

    fn request_any_transfer(&mut self, context: &mut Context) {
        if let Some(node) = self.choose_successor(context) {
            self.request_transfer(context, node);
        }
    }

    /// Takes the next step of a transfer or a membership change. It runs only in a flush, because it closes the batch.
    pub fn take_change_step(&mut self, context: &mut Context) {
        self.acknowledge_for_lost_partner(context);
        let Some(leader) = self.leader.as_deref_mut() else { return };
        leader.change.is_queued = false;
        if self.raft.store().applied.index < leader.first_index {
            return;
        }
        leader.change.is_unfinished = true;
        if leader.change.step_index <= self.raft.store().applied.index && mem::take(&mut leader.change.is_forming_pair)
        {
            self.propose_batch(context);
            self.hedge_requests(context, None);
        }
        if !self.has_quorum(context) {
            // The membership has changed to one whose majority is suspected.
            return self.review_leadership(context, self.member.id.node);
        }
        self.announce_removals(context);
        if let Some(transfer) = self.get_change().transfer {
            self.advance_transfer(context, transfer);
        } else if context.is_stopping {
            self.request_any_transfer(context);
        } else if self.get_change().step_index <= self.log().applied.index && !self.is_batch_held() {
            self.advance_membership(context);
        }
        if self.leader.as_ref().is_some_and(|leader| leader.change.is_unfinished) {
            self.activate_leader(context);
        }
    }

    fn announce_removals(&mut self, context: &mut Context) {
        let step_index = self.get_change().step_index;
        let knows_commit = |member: &GroupMember| {
            self.get_progress(member.id).is_some_and(|progress| progress.committed_index >= step_index)
        };
        if self
            .other_members()
            .all(|member| !member.is_voter || !self.is_available(context, member) || knows_commit(member))
        {
            for id in mem::take(&mut self.get_change().unannounced_removals) {
                self.send_message(context, id, ReplicaMessage::Removed(self.membership().clone()));
            }
        }
    }

    fn advance_transfer(&mut self, context: &mut Context, transfer: Transfer) {
        let (successor, deadline) = match transfer {
            Transfer::Draining { successor, deadline, .. } => (successor, deadline),
            Transfer::Requested(_) if self.is_batch_held() => return,
            Transfer::Requested(successor) => {
                let last_index = self.close_batch(context).next_index - 1;
                self.propose_batch(context);
                // Entries and acknowledgements may be deferred.
                self.list_available_voters(context).into_iter().for_each(|voter| self.probe_follower(context, voter));
                let deadline =
                    context.now + context.config.transfer_timeout + context.peers.own_health.get_transfer_delay();
                self.get_change().transfer = Some(Transfer::Draining { successor, last_index, deadline });
                context.queues.timers.push(Reverse((deadline, self.timeline)));
                (successor, deadline)
            }
        };
        let last_index = self.log().last_index();
        let progress = self.get_progress(successor);
        if self.log().applied.index == last_index && progress.is_some_and(|progress| progress.matched == last_index) {
            context.counters.leadership_transfers_total += 1;
            self.send_message(context, successor, ReplicaMessage::TimeoutNow { term: self.raft.term });
            self.step_down(context);
        } else if context.now >= deadline {
            self.get_change().transfer = None;
            self.propose_batch(context);
        }
    }

    fn advance_membership(&mut self, context: &mut Context) {
        let membership = self.membership().clone();
        let change = self.get_change();
        let next = match change.requested_target.take().filter(|requested| requested.0 > membership.generation) {
            Some((generation, nodes)) => {
                Some(membership.with_change(|next| (next.generation, next.target) = (generation, nodes.into())))
            }
            None => self.plan_member_change(context, &membership),
        };
        if let Some(next) = next {
            self.log_fence(context);
            let next = Membership { term: self.raft.term, ..next };
            let leader = self.close_batch(context);
            leader.change.step_index = leader.next_index;
            leader.change.is_forming_pair =
                matches!((membership.voters().count(), next.voters().count()), (1, 2..) | (3.., 2));
            leader.queue_payload(context, PayloadEncoder::from_membership(&next));
            self.propose_batch(context);
        } else if membership.is_at_target() {
            let is_copying =
                self.other_members().any(|member| self.is_available(context, member) && self.may_lack_copy(member));
            let change = self.get_change();
            change.is_unfinished = is_copying || !change.unannounced_removals.is_empty();
        } else if !membership.target.contains(&self.member.id.node)
            && (membership.voters().count() > membership.target.len() || membership.is_joint())
        {
            // The successor removes this replica.
            self.request_any_transfer(context);
        }
    }

    fn plan_member_change(&self, context: &Context, membership: &Membership) -> Option<Membership> {
        if membership.has_joint_roles() {
            return self.plan_joint_end(context, membership);
        }
        let is_in_target = |member: &GroupMember| membership.target.contains(&member.id.node);
        let remove_member =
            |member: &GroupMember| membership.with_change(|next| next.members.retain(|other| other != member));

        let is_useless =
            |member: &&GroupMember| context.peers.is_lost(member) || (!member.is_voter && !is_in_target(member));
        if let Some(member) = self.other_members().find(is_useless) {
            return Some(remove_member(member));
        }

        // No voter is added until each host has one again.
        if let Some(ids) = membership.find_colocated_voters() {
            let surplus = self.other_members().filter(|member| ids.contains(&member.id) && !is_in_target(member));
            return surplus.min_by_key(|member| self.is_available(context, member)).map(remove_member);
        }

        if let Some(next) = self.plan_voter_change(context, membership) {
            return Some(next);
        }
        if let Some(next) = add_third_voter(context, membership.with_change(|_| {})) {
            return Some(next);
        }

        let mut absent_nodes = membership.target.iter().copied().filter(|node| membership.find_member(*node).is_none());
        let (node, incarnation) =
            absent_nodes.find_map(|node| Some((node, context.peers.get_healthy_incarnation(node)?)))?;
        Some(membership.with_change(|next| {
            let id = ReplicaId { node, serial: next.version };
            next.members.push(GroupMember::new_learner(id, incarnation, next.generation));
        }))
    }
}
