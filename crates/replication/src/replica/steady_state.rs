//! The steps of replicating one entry while nothing is lost and no role changes.
//!
//! Each has the effect that `raft` would have, without building its messages and entries. Whenever a precondition does
//! not hold, it changes nothing and returns false, and `raft` takes the step.
//!
//! Every follower is sent every entry, in order. Only those that [`crate::followers`] chooses get it at once. For the others,
//! and for all if nobody waits for the entry, it and its acknowledgement share later packets, which to Raft is a slow link.
//!
//! # Invariants
//! - While a leader has a [`Stream`], the progress table of `raft` is out of date. [`Replica::get_progress`] reads
//!   the current one, and [`Replica::end_stream`] precedes every other use of that table.
//! - During a stream every member is a voter, and has been sent every entry or is paused. Every entry above the commit
//!   index is a batch of the current term.

#[cfg(test)]
mod tests;

use raft::{ProgressState, StateRole};
use smallvec::{SmallVec, smallvec};
use vatline_model::{NodeId, prefetch::prefetch_value};
use vatline_storage::LogSequence;

use super::Replica;
use crate::{
    ReplicaId,
    context::Context,
    followers::Choice,
    message::{Delivery, LogPosition, ReplicaMessage, WireEntry},
    record::Record,
};

/// A member with more unacknowledged entries ends the stream, so that the flow control of `raft` applies.
const MAX_UNACKNOWLEDGED_ENTRY_COUNT: u64 = 16;
/// A follower with more unacknowledged entries gets the next at once, so that deferring them does not end the stream.
const MAX_DEFERRED_ENTRY_COUNT: u64 = MAX_UNACKNOWLEDGED_ENTRY_COUNT / 2;
/// A larger entry fills packets of its own whenever it is sent.
const MAX_DEFERRED_ENTRY_BYTES: usize = 16 << 10;

/// The progress of all members, including the leader, without the cache misses of the hash tables in `raft`. It is
/// empty while there is no stream.
#[derive(Default)]
pub(super) struct Stream {
    members: SmallVec<[StreamMember; 3]>,
    /// The leader's last entry with its record, until [`Replica::review_own_sync`]. It can outlast the stream.
    unreviewed_proposal: Option<(LogSequence, LogPosition)>,
}

#[derive(Clone, Copy)]
struct StreamMember {
    id: ReplicaId,
    matched: u64,
    committed_index: u64,
    /// It is sent nothing until it answers a probe, which ends the stream. Its progress in `raft` stays current.
    is_paused: bool,
}

/// What a leader knows of one member. The fields are those of [`raft::Progress`].
#[derive(Clone, Copy)]
pub(crate) struct FollowerProgress {
    pub state: ProgressState,
    pub matched: u64,
    pub next_idx: u64,
    pub committed_index: u64,
    pub pending_snapshot: u64,
}

impl Stream {
    pub fn is_active(&self) -> bool {
        !self.members.is_empty()
    }

    /// Returns true if there is a stream, and no member is paused.
    pub fn is_complete(&self) -> bool {
        self.is_active() && self.members.iter().all(|member| !member.is_paused)
    }

    fn iter_unpaused(&self) -> impl Iterator<Item = &StreamMember> {
        self.members.iter().filter(|member| !member.is_paused)
    }

    /// Returns the highest index that a majority has.
    fn get_majority_index(&self) -> u64 {
        let count_holders = |index| self.members.iter().filter(|member| member.matched >= index).count();
        let indexes = self.members.iter().map(|member| member.matched);
        indexes.filter(|&index| count_holders(index) > self.members.len() / 2).max().unwrap_or(0)
    }
}

impl Replica {
    pub fn get_progress(&self, id: ReplicaId) -> Option<FollowerProgress> {
        let Some(&StreamMember { matched, committed_index, .. }) =
            self.stream.iter_unpaused().find(|member| member.id == id)
        else {
            let &raft::Progress { state, matched, next_idx, committed_index, pending_snapshot, .. } =
                self.raft.prs().get(id.to_raft_id())?;
            return Some(FollowerProgress { state, matched, next_idx, committed_index, pending_snapshot });
        };
        let next_idx = self.log().last_index() + 1;
        Some(FollowerProgress {
            state: ProgressState::Replicate,
            matched,
            next_idx,
            committed_index,
            pending_snapshot: 0,
        })
    }

    pub fn get_progress_mut(&mut self, id: ReplicaId) -> Option<&mut raft::Progress> {
        self.end_stream();
        self.raft.mut_prs().get_mut(id.to_raft_id())
    }

    fn try_begin_stream(&mut self) {
        let (tracker, next_index) = (self.raft.prs(), self.log().last_index() + 1);
        let own_id = self.raft.id;
        let is_paused = |raft_id, progress: &raft::Progress| {
            raft_id != own_id && progress.state == ProgressState::Probe && progress.paused
        };
        let is_streaming = tracker.iter().all(|(&raft_id, progress)| {
            let has_all_entries = progress.next_idx == next_index && progress.ins.count() == 0;
            let is_replicating = progress.state == ProgressState::Replicate && has_all_entries;
            (is_replicating || is_paused(raft_id, progress) || raft_id == self.raft.id)
                && tracker.conf().voters().contains(raft_id)
        });
        if is_streaming && !self.membership().is_joint() {
            self.stream.members.extend(tracker.iter().map(|(&raft_id, progress)| StreamMember {
                id: ReplicaId::from_raft_id(raft_id),
                matched: progress.matched,
                committed_index: progress.committed_index,
                is_paused: is_paused(raft_id, progress),
            }));
        }
    }

    /// Returns the progress of the members to `raft`, if there is a stream.
    pub(super) fn end_stream(&mut self) {
        let (last_index, commit_index) = (self.log().last_index(), self.raft.raft_log.committed);
        for member in self.stream.members.drain(..).filter(|member| !member.is_paused) {
            let progress = self.raft.mut_prs().get_mut(member.id.to_raft_id()).expect("a member has a progress");
            progress.maybe_update(member.matched);
            if member.id == self.member.id {
                progress.update_committed(commit_index);
            } else {
                progress.update_committed(member.committed_index);
                progress.optimistic_update(last_index);
            }
        }
    }

    /// On the leader, appends `data` and sends it, if every follower has been sent all earlier entries.
    pub(super) fn try_append_proposal(&mut self, context: &mut Context, data: &[u8], attachments: &[u8]) -> bool {
        if !self.is_settled_leader() {
            return false;
        }
        self.review_own_sync(context);
        if !self.stream.is_active() {
            self.try_begin_stream();
        }
        let (term, previous) = (self.raft.term, self.get_last_position());
        let index = previous.index + 1;
        let min_matched = self.stream.iter_unpaused().map(|member| member.matched).min();
        if min_matched.is_none_or(|matched| index > matched + MAX_UNACKNOWLEDGED_ENTRY_COUNT) {
            return false;
        }
        self.store_entry(context, index, data);

        let (commit_index, entries) = (self.raft.raft_log.committed, smallvec![WireEntry { term, data }]);
        let append = ReplicaMessage::Append { term, previous, commit_index, entries };
        if self.stream.members.len() > 1 {
            self.stream.unreviewed_proposal = Some((self.last_sequence, LogPosition { term, index }));
        } else {
            context.queues.unsynced_proposals.push((self.last_sequence, self.timeline, LogPosition { term, index }));
        }
        let choice = self.choose_followers(context, index);
        for &(id, mut delivery) in &choice {
            let is_behind =
                |member: &StreamMember| member.id == id && index > member.matched + MAX_DEFERRED_ENTRY_COUNT;
            if delivery == Delivery::Deferrable
                && (data.len() > MAX_DEFERRED_ENTRY_BYTES || self.stream.members.iter().any(is_behind))
            {
                delivery = Delivery::Immediate;
            }
            self.send_with_delivery(context, id, delivery, &append);
        }
        if let [(fastest, Delivery::Awaited { .. }), ..] = choice[..]
            && self.stream.members.len() == 3
            && !attachments.is_empty()
        {
            self.send_attachments(context, fastest, data, attachments);
        }
        true
    }

    /// Takes in the leader's own sync of its last entry, or waits for it. That sync commits nothing before a follower has
    /// answered, and has usually ended by then. So this saves a step, with its cache misses, for each entry.
    #[inline]
    pub(super) fn review_own_sync(&mut self, context: &mut Context) {
        match self.stream.unreviewed_proposal.take() {
            Some((sequence, position)) if sequence <= context.outbox.durable_sequence => {
                self.handle_proposal_sync(context, position)
            }
            Some((sequence, position)) => context.queues.unsynced_proposals.push((sequence, self.timeline, position)),
            None => {}
        }
    }

    /// Starts to load what [`Self::is_node_majority`] uses on a leader.
    pub fn prefetch_lease_fields(&self) {
        prefetch_value(&self.leader);
        prefetch_value(&self.stream.members);
    }

    /// Like [`crate::Membership::is_majority`]. During a stream it does not load the membership.
    pub fn is_node_majority(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        let members = &self.stream.members;
        if members.is_empty() {
            return self.membership().is_majority(|member| is_included(member.id.node));
        }
        members.iter().filter(|member| is_included(member.id.node)).count() > members.len() / 2
    }

    /// Returns the delivery to each follower of the entry at `index`, which was just logged.
    fn choose_followers(&self, context: &mut Context, index: u64) -> Choice {
        let ids = self.stream.iter_unpaused().map(|member| member.id).filter(|&id| id != self.member.id);
        if self.leader.as_ref().is_none_or(|leader| index > leader.awaited_index) {
            return ids.map(|id| (id, Delivery::Deferrable)).collect();
        }
        let Context { followers, config, now, .. } = context;
        let choice = followers.choose_recipients(config, *now, self.timeline, ids, self.stream.members.len() / 2);
        followers.await_own_sync(config, *now, self.timeline, &choice, self.last_sequence);
        choice
    }

    /// On a follower, takes an `Append` of its known leader that adds one entry to the end of the log.
    pub(super) fn try_accept_append(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        append: &ReplicaMessage,
    ) -> bool {
        let &ReplicaMessage::Append { term, previous, commit_index, ref entries } = append else { return false };
        let [entry] = &entries[..] else { return false };
        let is_continuation = self.raft.state == StateRole::Follower
            && (self.raft.term, self.raft.leader_id, entry.term) == (term, sender.to_raft_id(), term)
            && previous == self.get_last_position();
        if !is_continuation {
            return false;
        }
        let (index, raft_log) = (previous.index + 1, &mut self.raft.raft_log);
        raft_log.committed = raft_log.committed.max(commit_index.min(index));
        raft_log.persisted = index;
        self.store_entry(context, index, entry.data);
        self.apply_committed_entries(context);
        self.update_election_timer(context, false);
        let commit_index = self.raft.raft_log.committed;
        self.send_message(context, sender, ReplicaMessage::AppendAccepted { term, index, commit_index });
        true
    }

    /// On the leader, takes in that `sender`, which can be this replica, has synced the entries up to `position.index`
    /// in `position.term`, and knows them to be committed up to `commit_index`.
    pub(super) fn try_accept_sync(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        position: LogPosition,
        commit_index: u64,
    ) -> bool {
        let is_current = position.term == self.raft.term && position.index <= self.log().last_index();
        let is_sender = |member: &&mut StreamMember| is_current && member.id == sender && !member.is_paused;
        let Some(member) = self.stream.members.iter_mut().find(is_sender) else {
            return false;
        };
        member.matched = member.matched.max(position.index);
        member.committed_index = member.committed_index.max(commit_index);
        let raft_log = &mut self.raft.raft_log;
        if sender == self.member.id {
            raft_log.persisted = raft_log.persisted.max(position.index);
        }
        if position.index > raft_log.committed {
            raft_log.committed = raft_log.committed.max(self.stream.get_majority_index());
            self.apply_committed_entries(context);
        }
        self.update_role(context);
        true
    }

    fn is_settled_leader(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_serving && leader.change.is_idle())
            && !self.raft.has_pending_conf()
    }

    /// Logs an entry of the current term at the end of the log.
    fn store_entry(&mut self, context: &mut Context, index: u64, data: &[u8]) {
        let (timeline, term, commit_index) = (self.timeline, self.raft.term, self.raft.raft_log.committed);
        self.append_record(context, &Record::Entry { timeline, index, term, commit_index, data });
        self.raft.raft_log.store.put_entry(index, term, data);
        self.raft.raft_log.unstable.offset = index + 1;
    }
}
