//! The leader's side of a replica: its role, requests for commits, and retransmission.
//!
//! # Invariants
//! - A retransmission is an `Append` without entries. The follower's rejection then asks for exactly what it lacks, so
//!   a follower that is merely slow is not sent anything twice.

use std::{collections::VecDeque, mem};

use raft::{ProgressState, StateRole};
use vatline_model::{
    Epoch, LogEntryNumber, NodeId, TimelineEvent, TimelineId, Timestamp, Urgency, admin::record::TurnId,
    prefetch::prefetch_fields,
};

use super::{
    Replica, confirmation::Confirmation, reconfiguration::Change, replay::ReplayCursor, steady_state::FollowerProgress,
    step_raft,
};
use crate::{
    GroupMember, ReplicaId,
    context::Context,
    entry::{PayloadEncoder, WriteBatch},
    message::{Delivery, LogPosition, ReplicaMessage},
    row_cache::RowCache,
};

/// The fields up to `is_used` are those that an acknowledgement uses; see [`Self::prefetch_status`].
#[repr(C)]
pub(crate) struct Leader {
    term: u64,
    /// The highest index that was reported as committed.
    reported_index: u64,
    /// This leader's part of `Context::uncommitted_bytes`, without the queued payloads.
    pub(super) uncommitted_bytes: usize,
    /// Present while the leader is in `Queues::fragmenting_leaders`: the end of the batch for which it is.
    pub(super) last_fragment_index: Option<u64>,
    /// The next fragment waits for a commit.
    pub(super) is_window_full: bool,
    /// Whether the first entry of the term is applied, and `LeadershipGained` was raised.
    pub is_serving: bool,
    /// Whether the leader is in `Queues::active_leaders`.
    is_active: bool,
    /// Whether `used_until` has been updated since the last tick.
    is_used: bool,
    /// The open batch is neither closed nor proposed.
    pub(super) is_batch_held: bool,
    /// A write has followed the last `request_commit`, so the open batch can hold part of an atomic change.
    pub(super) has_unrequested_write: bool,
    pub has_recorded_turn: bool,
    /// The queue that the open batch is in.
    pub(super) queued_urgency: Option<Urgency>,
    /// The first entry of the open batch, which is its [`LogEntryNumber`].
    pub next_index: u64,
    /// The last entry, which can be the open batch, for whose commit somebody waits.
    pub(super) awaited_index: u64,
    /// The load since [`crate::Replicator::take_write_counts`] was last called.
    pub write_count: u64,
    /// The index of the last recorded turn, which need not be in the log yet. Zero until `is_serving`.
    pub last_turn_index: u64,
    pub rows: RowCache,
    pub batch: Option<WriteBatch>,
    /// They precede the open batch.
    pub(super) queued_payloads: VecDeque<PayloadEncoder>,
    pub(super) replay: ReplayCursor,
    /// See [`Self::start_first_reads`].
    pub(super) is_loading: bool,
    /// The first turn of the timeline's latest epoch. `None` until it is read or written.
    pub latest_epoch_start: Option<TurnId>,
    pub(super) change: Change,
    pub(super) confirmation: Confirmation,
    pub(super) first_index: u64,
    /// Identifies the open batch in `Queues::deferred_batches`.
    pub(super) deferral_number: Option<u64>,
    pub(super) last_index_at_tick: u64,
    /// The consecutive ticks at which every majority has needed a snapshot.
    blocked_tick_count: u32,
}

impl Leader {
    /// Starts to load what an acknowledgement or a tick uses.
    pub(super) fn prefetch_status(&self) {
        prefetch_fields(&self.term, &self.is_used);
        self.change.prefetch_status();
    }

    pub(super) fn is_quiescent(&self) -> bool {
        self.is_serving
            && !self.is_active
            && !self.is_batch_held
            && self.batch.is_none()
            && self.queued_payloads.is_empty()
            && self.change.is_idle()
            && !self.change.is_queued()
            && !self.confirmation.is_pending()
    }

    pub(super) fn set_uncommitted_bytes(&mut self, context: &mut Context, byte_count: usize) {
        context.uncommitted_bytes += byte_count;
        context.uncommitted_bytes -= mem::replace(&mut self.uncommitted_bytes, byte_count);
    }

    pub fn open_batch(&mut self, spare_batches: &mut Vec<WriteBatch>) -> &mut WriteBatch {
        self.has_unrequested_write = true;
        self.batch.get_or_insert_with(|| spare_batches.pop().unwrap_or_default())
    }

    pub fn request_commit(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        clock: Timestamp,
        urgency: Urgency,
    ) -> LogEntryNumber {
        let batch = self.open_batch(&mut context.spare_batches);
        batch.clock = batch.clock.max(clock);
        // Deferred batches do not count toward the node's backlog, so large ones would accumulate and be encoded together.
        let urgency =
            if batch.get_byte_count() as u64 > super::MAX_APPEND_BYTES { Urgency::Immediate } else { urgency };
        self.has_unrequested_write = false;
        if urgency == Urgency::Immediate {
            self.awaited_index = self.next_index;
        }
        match (self.queued_urgency, urgency) {
            (Some(Urgency::Immediate), _) | (Some(Urgency::Deferred), Urgency::Deferred) => {
                return LogEntryNumber(self.next_index);
            }
            (_, Urgency::Immediate) => context.queues.immediate_batches.push(timeline),
            (None, Urgency::Deferred) => {
                let deadline = context.now + context.config.deferred_batch_delay;
                self.deferral_number =
                    Some(context.queues.deferred_batches.push_batch(deadline, timeline, self.next_index));
            }
        }
        self.queued_urgency = Some(urgency);
        LogEntryNumber(self.next_index)
    }
}

impl Replica {
    /// Follows the role of `raft`, and reports what has been applied.
    pub(super) fn update_role(&mut self, context: &mut Context) {
        let is_leader = self.raft.state == StateRole::Leader;
        if self.leader.as_ref().is_some_and(|leader| !is_leader || leader.term != self.raft.term) {
            self.drop_leader(context);
        }
        if !is_leader {
            return;
        }
        if self.leader.is_none() {
            self.create_leader(context);
        }
        if self.leader.as_ref().is_some_and(|leader| !leader.is_serving) && self.is_sole_survivor(context) {
            return self.request_change_step(context);
        }
        let (timeline, log) = (self.timeline, self.raft.store());
        let leader = self.leader.as_deref_mut().expect("the leader was just created");
        if leader.last_fragment_index.is_some_and(|index| index <= log.applied.index) {
            leader.leave_fragment_queue(context, timeline);
        }
        if mem::take(&mut leader.is_window_full) {
            context.queues.immediate_batches.push(timeline);
        }
        if log.applied.index > leader.reported_index
            && (leader.is_serving || (!leader.is_loading && leader.replay_entries(context, timeline, log)))
        {
            leader.reported_index = log.applied.index;
            leader.set_uncommitted_bytes(context, log.get_unapplied_bytes());
            if mem::replace(&mut leader.is_serving, true) {
                context
                    .events
                    .push_back(TimelineEvent::Committed { timeline, entry: LogEntryNumber(log.applied.index) });
            } else {
                leader.last_turn_index = log.applied.turn_count;
                let (epoch, clock) = (Epoch(leader.first_index), log.applied.clock.max(self.fence));
                context.events.push_back(TimelineEvent::LeadershipGained { timeline, epoch, clock });
                self.request_change_step(context);
                return;
            }
        }
        if !leader.change.is_idle() {
            self.request_change_step(context);
        }
    }

    fn create_leader(&mut self, context: &mut Context) {
        let first_index = self.log().last_index();
        let leader = self.leader.insert(Box::new(Leader {
            rows: RowCache::new(self.get_store_id(), self.log().checkpointed_index, context.hash_seed),
            batch: None,
            queued_payloads: VecDeque::new(),
            is_batch_held: false,
            is_window_full: false,
            last_fragment_index: None,
            replay: ReplayCursor::default(),
            has_unrequested_write: false,
            next_index: first_index + 1,
            awaited_index: 0,
            write_count: 0,
            is_loading: false,
            is_serving: false,
            last_turn_index: 0,
            latest_epoch_start: None,
            has_recorded_turn: false,
            change: Change::default(),
            confirmation: Confirmation::default(),
            term: self.raft.term,
            first_index,
            reported_index: first_index - 1,
            queued_urgency: None,
            deferral_number: None,
            is_active: false,
            is_used: false,
            last_index_at_tick: 0,
            blocked_tick_count: 0,
            uncommitted_bytes: 0,
        }));
        leader.start_first_reads(context, self.timeline, self.raft.term);
        self.survey = None;
        context.counters.elections_total += 1;
        context.queues.eviction_order.insert(self.timeline);
        self.activate_leader(context);
    }

    /// Discards the leader's state. `raft` has stepped down, or the replica is being discarded.
    pub fn drop_leader(&mut self, context: &mut Context) {
        let Some(mut leader) = self.leader.take() else { return };
        leader.set_uncommitted_bytes(context, 0);
        context.uncommitted_bytes -= leader.get_queued_bytes();
        leader.is_batch_held = true;
        leader.leave_fragment_queue(context, self.timeline);
        context.queues.eviction_order.swap_remove(&self.timeline);
        if leader.is_serving {
            context.events.push_back(TimelineEvent::LeadershipLost { timeline: self.timeline });
            if let Some(earlier) = context.deposed_leaders.insert(self.timeline, leader) {
                context.discard_rows(earlier.rows);
            }
        } else {
            context.discard_rows(leader.rows);
        }
    }

    pub(super) fn step_down(&mut self, context: &mut Context) {
        let term = self.raft.term;
        self.drive_raft(context, |raft| raft.become_follower(term, raft::INVALID_ID));
    }

    pub fn handle_proposal_sync(&mut self, context: &mut Context, position: LogPosition) {
        if !self.try_accept_sync(context, self.member.id, position, 0)
            && self.leader.is_some()
            && self.raft.term == position.term
        {
            self.drive_raft(context, |raft| raft.on_persist_entries(position.index, position.term));
        }
    }

    /// Takes in that the entry at `position` is committed.
    pub fn learn_commit(&mut self, context: &mut Context, position: LogPosition) {
        self.drive_raft(context, |raft| _ = raft.raft_log.maybe_commit(position.index, position.term));
    }

    pub(super) fn handle_append_reply(&mut self, context: &mut Context, sender: ReplicaId, reply: ReplicaMessage) {
        self.review_own_sync(context);
        if let ReplicaMessage::AppendAccepted { term, index, commit_index } = reply
            && self.try_accept_sync(context, sender, LogPosition { term, index }, commit_index)
        {
            return;
        }
        if self.try_queue_catch_up(context, sender, &reply) {
            return;
        }
        let raft_id = sender.to_raft_id();
        let Some(message) = reply.into_raft(raft_id) else { return };
        let (is_current, is_rejection, index) = (message.term == self.raft.term, message.reject, message.index);
        let was_probed_at_index = |progress: FollowerProgress| {
            progress.state == ProgressState::Probe && progress.next_idx == index + 1 && progress.matched == index
        };
        let is_at_matched =
            is_current && self.leader.is_some() && self.get_progress(sender).is_some_and(was_probed_at_index);
        if is_at_matched && is_rejection {
            if let Some(entry) = self.log().get_term(index).map(|term| LogPosition { term, index }) {
                self.send_message(context, sender, ReplicaMessage::Acknowledged { term: self.raft.term, entry });
            }
            return;
        }
        // The search for the end of a lagging follower's log takes one entry at a time.
        let is_search = is_rejection && self.leader.is_some() && !self.is_follower_required(context, sender);
        self.drive_raft(context, |raft| {
            raft.max_msg_size = if is_search { 0 } else { super::MAX_APPEND_BYTES };
            step_raft(raft, message);
            raft.max_msg_size = super::MAX_APPEND_BYTES;
            if let Some(progress) = raft.mut_prs().get_mut(raft_id) {
                // In `raft` 0.7 a late rejection can lower `next_idx` to `matched`, where no probe's answer counts.
                progress.next_idx = progress.next_idx.max(progress.matched + 1);
                // A new allocation is in the CPU cache, which this buffer will not be at the timeline's next entry.
                progress.ins.maybe_free_buffer();
            }
            if is_at_matched {
                // `raft` ends probing only for an acknowledgement that advances `matched`.
                raft.mut_prs().get_mut(raft_id).expect("the progress was just found").become_replicate();
                if index < raft.raft_log.last_index() {
                    raft.send_append(raft_id);
                }
            }
        });
        if is_rejection && self.leader.is_some() && self.needs_snapshot(sender) {
            context.queues.snapshot_requests.insert((self.timeline, sender));
        }
    }

    fn needs_snapshot(&self, follower: ReplicaId) -> bool {
        let progress = self.get_progress(follower);
        progress.is_some_and(|progress| {
            progress.state != ProgressState::Snapshot && progress.next_idx < self.log().first_index()
        })
    }

    /// Tells `follower` the leader, the commit index and the last entry that it was sent.
    pub fn probe_follower(&mut self, context: &mut Context, follower: ReplicaId) {
        self.send_probe(context, follower, Delivery::Immediate);
    }

    fn send_probe(&mut self, context: &mut Context, follower: ReplicaId, delivery: Delivery) {
        self.activate_leader(context);
        let progress = self.get_progress(follower);
        let Some(progress) = progress.filter(|progress| progress.state != ProgressState::Snapshot) else { return };
        let index = progress.next_idx - 1;
        match self.log().get_term(index) {
            Some(previous_term) => {
                let (term, commit_index) = (self.raft.term, self.raft.raft_log.committed);
                let previous = LogPosition { term: previous_term, index };
                self.send_with_delivery(
                    context,
                    follower,
                    delivery,
                    &ReplicaMessage::Append { term, previous, commit_index, entries: Default::default() },
                );
            }
            None => drop(context.queues.snapshot_requests.insert((self.timeline, follower))),
        }
    }

    /// Repeats the requests that a majority has not answered, to the available voters other than `late_node`.
    pub fn hedge_requests(&mut self, context: &mut Context, late_node: Option<NodeId>) {
        let Some(leader) = self.leader.as_deref() else { return };
        let awaited_index = Some(leader.awaited_index.min(self.log().last_index()));
        let awaited_index = awaited_index.filter(|&index| index > self.raft.raft_log.committed);
        if awaited_index.is_none() && !leader.confirmation.is_pending() {
            return;
        }
        let is_use = awaited_index.is_some() || !leader.confirmation.is_passive;
        for voter in self.list_available_voters(context).into_iter().filter(|voter| Some(voter.node) != late_node) {
            // The probe and its reply take the deferred messages of their links with them.
            if self.get_progress(voter).is_some_and(|progress| {
                progress.state == ProgressState::Replicate && Some(progress.matched) < awaited_index
            }) {
                self.probe_follower(context, voter);
            }
            self.repeat_fence(context, voter);
        }
        self.schedule_tick(context, is_use);
    }

    pub fn expedite_commit(&mut self, context: &mut Context, batch: LogEntryNumber) {
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| leader.is_serving) else { return };
        if batch.0 == leader.next_index {
            leader.request_commit(context, self.timeline, Timestamp::default(), Urgency::Immediate);
        } else if batch.0 > leader.awaited_index {
            leader.awaited_index = batch.0;
            self.hedge_requests(context, None);
        }
    }

    pub fn activate_leader(&mut self, context: &mut Context) {
        self.schedule_tick(context, true);
    }

    /// If `is_use`, it also postpones the deactivation of the vat.
    pub(super) fn schedule_tick(&mut self, context: &mut Context, is_use: bool) {
        let Some(leader) = &mut self.leader else { return };
        if !mem::replace(&mut leader.is_active, true) {
            context.queues.active_leaders.push(self.timeline);
        }
        if is_use && !mem::replace(&mut leader.is_used, true) {
            self.used_until = self.used_until.max(context.now);
        }
    }

    /// Retransmits to followers that have been behind for a whole tick, and sends the commit index if no later entry
    /// has carried it. The leader stays active while an available follower lacks anything.
    pub fn handle_tick(&mut self, context: &mut Context) {
        let (last_index, commit_index) = (self.log().last_index(), self.raft.raft_log.committed);
        let Some(leader) = self.leader.as_deref_mut() else { return };
        if !mem::take(&mut leader.is_active) {
            return;
        }
        leader.is_used = false;
        let expected_index = mem::replace(&mut leader.last_index_at_tick, last_index);
        let (is_changing, is_awaited) = (!leader.change.is_idle(), leader.awaited_index > commit_index);
        for position in 0..self.membership().members.len() {
            let member = self.membership().members[position];
            let Some(progress) = self.get_progress(member.id) else { continue };
            // A follower that has everything can still be in the probe state, in which it is never promoted.
            let is_current = progress.state == ProgressState::Replicate
                && progress.matched == last_index
                && progress.committed_index >= commit_index;
            if member.id == self.member.id || is_current || !self.is_available(context, &member) {
                continue;
            }
            if self.is_catch_up_queued(context, member.id) {
                self.activate_leader(context);
                continue;
            }
            context.counters.retransmissions_total += u64::from(progress.matched < expected_index);
            if progress.matched < expected_index || expected_index == last_index {
                // The probe shares the heartbeat's packet. If nobody waits for an entry, so does its reply.
                let is_routine = progress.state == ProgressState::Replicate && !is_awaited && !is_changing;
                self.send_probe(
                    context,
                    member.id,
                    if is_routine { Delivery::Deferrable } else { Delivery::Immediate },
                );
            }
            self.activate_leader(context);
        }
        self.hedge_requests(context, None);
        if is_changing || commit_index < last_index {
            self.activate_leader(context);
            self.request_change_step(context);
        }
        self.review_blocking_snapshots(context);
    }

    /// Stops serving if nothing can commit before a long snapshot ends, so that new work is refused. The replica then
    /// leads like a newly elected one, whose first entry is not committed.
    fn review_blocking_snapshots(&mut self, context: &mut Context) {
        let awaits_snapshot = |id: ReplicaId| {
            self.get_progress(id).is_some_and(|progress| progress.state == ProgressState::Snapshot)
                || context.queues.snapshot_requests.contains(&(self.timeline, id))
        };
        let is_working = |member: &GroupMember| {
            member.id == self.member.id || (self.is_available(context, member) && !awaits_snapshot(member.id))
        };
        let is_blocked = !self.stream.is_complete() && !self.membership().is_majority(is_working);
        let Some(leader) = self.leader.as_deref_mut().filter(|leader| leader.is_serving) else { return };
        leader.blocked_tick_count = if is_blocked { leader.blocked_tick_count + 1 } else { 0 };
        if leader.blocked_tick_count < context.config.suspicion_tick_count {
            return;
        }
        if leader.queued_payloads.is_empty() {
            // The snapshots continue, because the term does.
            self.drop_leader(context);
            self.append_with_raft(context, &[]);
        } else {
            // Only a new term ends a batch of which some fragments are in the log.
            self.step_down(context);
        }
    }

    pub(super) fn review_leadership(&mut self, context: &mut Context, changed_node: NodeId) {
        if context.is_disk_stalled || !self.has_quorum(context) {
            self.step_down(context);
            for member in
                self.other_members().filter(|member| self.is_available(context, member)).copied().collect::<Vec<_>>()
            {
                self.send_message(context, member.id, ReplicaMessage::Resigned { term: self.raft.term });
            }
            return;
        }
        self.request_change_step(context);
        let Some(member) = self.other_members().find(|member| member.id.node == changed_node).copied() else { return };
        if self.is_available(context, &member) {
            self.probe_follower(context, member.id);
        } else if let Some(progress) = self.get_progress_mut(member.id) {
            // Sending stops until the follower has answered a probe.
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
            progress.pause();
            let is_queued = |other: &&GroupMember| context.catch_ups.is_queued(self.timeline, other.id.node);
            // The majority may now need one of them.
            for other in Vec::from_iter(self.other_members().filter(is_queued).copied()) {
                self.probe_follower(context, other.id);
            }
        }
    }

    /// Iterates over the members that may lack the entry at `index`. A follower assumes that of the unavailable ones.
    pub fn members_lacking<'a>(&'a self, context: &'a Context, index: u64) -> impl Iterator<Item = &'a GroupMember> {
        self.other_members().filter(move |member| match self.leader.as_ref().and(self.get_progress(member.id)) {
            Some(progress) => progress.matched.max(progress.pending_snapshot) < index,
            None => !self.is_available(context, member),
        })
    }
}
