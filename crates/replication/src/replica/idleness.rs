//! An **idle** replica has no leader and wants none. Once a checkpoint has all of it, it is **unloaded** to a few words.
//!
//! A leader deactivates its timeline by stepping down, and by telling the followers not to replace it. So to Raft, idleness
//! is only a late election, and unloading is a restart that loses nothing.
//!
//! # Invariants
//! - An idle replica is a voter with rows in a settled membership, and has applied its whole log.
//! - Nothing in `raft` changes while the replica is idle.

use std::{sync::Arc, time::Duration};

use vatline_model::{TimelineId, Timestamp};

use super::{Replica, ReplicaStatus};
use crate::{
    GroupMember, ReplicaId,
    context::Context,
    entry_log::{AppliedState, EntryRun},
    message::{LogPosition, ReplicaMessage},
    record::{HardState, ReplicaImage, RowSlot},
    replica::idle_index::{IdleIndex, IdleState},
};

pub(crate) struct UnloadedReplica {
    pub applied: AppliedState,
    pub member: GroupMember,
    pub row_slot: RowSlot,
    pub idle_state: IdleState,
    pub term: u64,
    vote: u64,
    /// `None` if the replica has had no leader since the start of the process.
    fence: Option<Timestamp>,
}

impl UnloadedReplica {
    /// Also adds the replica to `index`. `image` must have no entries.
    pub fn new(index: &mut IdleIndex, timeline: TimelineId, image: ReplicaImage, idle_state: IdleState) -> Box<Self> {
        let membership = index.insert(timeline, &image.run.base, idle_state);
        index.recovered.insert(timeline);
        Self::from_image(image, membership, idle_state)
    }

    fn from_image(image: ReplicaImage, membership: Arc<crate::Membership>, idle_state: IdleState) -> Box<Self> {
        let ReplicaImage { member, hard_state: HardState { term, vote, .. }, row_slot, run } = image;
        assert_eq!(run.last_index(), run.base.index, "an unloaded replica has no entries");
        let applied = AppliedState { membership, ..run.base };
        Box::new(Self { applied, member, row_slot, idle_state, term, vote, fence: None })
    }

    pub fn to_image(&self) -> ReplicaImage {
        let hard_state = HardState { term: self.term, vote: self.vote, commit_index: self.applied.index };
        ReplicaImage {
            member: self.member,
            hard_state,
            row_slot: self.row_slot,
            run: EntryRun::new(self.applied.clone()),
        }
    }

    /// The result is still idle.
    pub fn load(&self, context: &mut Context, timeline: TimelineId) -> Box<Replica> {
        let mut replica = Replica::new(context, timeline, self.to_image());
        replica.idle_state = Some(self.idle_state);
        context.idle.loaded.insert(timeline);
        match self.fence {
            Some(fence) => replica.fence = fence.max(context.archive_fence),
            None => replica.begin_survey(),
        }
        replica
    }

    pub fn get_status(&self, timeline: TimelineId) -> ReplicaStatus<'_> {
        let AppliedState { membership, turn_count, .. } = &self.applied;
        ReplicaStatus {
            timeline,
            membership,
            is_leader: false,
            is_voter: true,
            is_settled: true,
            turn_count: *turn_count,
        }
    }
}

impl Replica {
    pub fn is_idle(&self) -> bool {
        self.idle_state.is_some()
    }

    /// Returns `None` unless the replica is idle and the state store has all of it.
    pub fn to_unloaded(&self, index: &IdleIndex) -> Option<Box<UnloadedReplica>> {
        let is_stored = !self.is_dirty && self.log().checkpointed_index == self.log().last_index();
        let idle_state = self.idle_state.filter(|_| is_stored)?;
        let (membership, _) = index.groups.get_key_value(self.membership()).expect("an idle replica is indexed");
        let mut unloaded = UnloadedReplica::from_image(*self.to_image(), membership.clone(), idle_state);
        unloaded.fence = (!self.is_surveying()).then_some(self.fence);
        Some(unloaded)
    }

    /// Returns true if this replica serves as the leader, and has nothing to propose, confirm, change or retransmit.
    pub fn is_quiescent_leader(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_quiescent())
            && self.log().applied.index == self.log().last_index()
            && self.membership().is_at_target()
    }

    /// Requires [`Self::is_quiescent_leader`].
    pub fn deactivate(&mut self, context: &mut Context, idle_state: IdleState) {
        let notice = ReplicaMessage::Deactivated { term: self.raft.term, last: self.get_last_position(), idle_state };
        self.list_available_voters(context)
            .into_iter()
            .for_each(|voter| self.send_message(context, voter, notice.clone()));
        context.counters.deactivations_total += 1;
        self.become_idle(context, idle_state);
    }

    pub(super) fn handle_deactivation(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        (term, last): (u64, LogPosition),
        idle_state: IdleState,
    ) {
        if term < self.raft.term || self.get_known_leader() != Some(sender) {
            return;
        }
        if self.has_rows() && last == self.get_last_position() && last.term == self.raft.term {
            self.learn_commit(context, last);
            self.review_survey(last.term, last.index);
            if self.membership().is_voter(self.member.id) {
                return self.become_idle(context, idle_state);
            }
        }
        self.forget_leader(context, sender);
    }

    fn become_idle(&mut self, context: &mut Context, idle_state: IdleState) {
        self.step_down(context);
        (self.election, self.idle_state) = (Default::default(), Some(idle_state));
        context.idle.insert(self.timeline, &self.log().applied, idle_state);
        context.idle.loaded.insert(self.timeline);
        self.mark_dirty(context);
    }

    /// Returns true if the replica was idle.
    #[inline]
    pub fn end_idleness(&mut self, context: &mut Context) -> bool {
        let Some(idle_state) = self.idle_state.take() else { return false };
        context.idle.remove(self.timeline, &self.log().applied, idle_state);
        true
    }

    /// Makes an idle replica look for a leader, and its peers too if one of them campaigns first.
    pub fn activate(&mut self, context: &mut Context) {
        if self.is_idle() {
            self.resume_elections(context);
            if self.get_rank(context, self.member.id) > 0 {
                self.send_inquiry(context);
            }
        }
    }

    fn resume_elections(&mut self, context: &mut Context) {
        self.end_idleness(context);
        self.send_survey(context);
        self.schedule_ranked_campaign(context, Duration::ZERO);
    }

    /// Activates the replica and returns true, unless `message` is a remnant of the leadership that has deactivated it.
    pub(super) fn admit_while_idle(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        message: &ReplicaMessage,
        idle_state: IdleState,
    ) -> bool {
        match *message {
            _ if idle_state == IdleState::UNKNOWN => {}
            ReplicaMessage::Inquiry { term, is_leaderless: false } if !self.membership().has_removed(sender) => {
                let last = self.get_last_position();
                self.send_message(context, sender, ReplicaMessage::Deactivated { term, last, idle_state });
                return false;
            }
            ReplicaMessage::Append { term, .. }
            | ReplicaMessage::AppendAccepted { term, .. }
            | ReplicaMessage::FenceRequest { term, .. }
            | ReplicaMessage::FenceAccepted { term, .. }
            | ReplicaMessage::Deactivated { term, .. }
                if term == self.raft.term =>
            {
                return false;
            }
            ReplicaMessage::VoteRequest { last, .. } if last < self.get_last_position() => {
                context.idle.woken_for_catch_up.insert(self.timeline, (context.now, self.log().applied.turn_count));
            }
            _ => {}
        }
        self.resume_elections(context);
        true
    }
}
