//! One replica: a `raft::Raft`, driven directly instead of through `RawNode`, whose `Ready` allocates and copies.
//!
//! # Invariants
//! - After [`Replica::advance`], every entry is in the [`EntryLog`] and in a log record, and every committed payload is
//!   applied, whether or not its record is durable. A checkpoint waits for the records.
//! - A leader's messages wait for the record of its term. Every other reply waits for the replica's latest record.
//! - The commit index is logged with each entry, so a replica never holds two membership changes that it does not
//!   know to be committed, also after a restart.

pub(crate) mod attachments;
mod catch_up;
mod confirmation;
mod election;
mod exclusion;
pub(crate) mod idle_index;
mod idleness;
mod later_members;
mod leader;
mod proposals;
mod raft_configuration;
mod reconfiguration;
mod replay;
mod steady_state;
mod store_reads;
mod survey;
mod survivor;
mod voter_changes;

use std::{cell::Cell, mem, sync::Arc, time::Duration};

pub(crate) use election::{CampaignPriority, compute_rank};
use election::{DeferredVote, ElectionTimer};
pub(crate) use idleness::UnloadedReplica;
pub(crate) use later_members::LogReport;
pub(crate) use leader::Leader;
use raft::{Raft, StateRole, eraftpb};
pub(crate) use raft_configuration::build_conf_state;
use smallvec::SmallVec;
use vatline_model::{
    LeaderStatus, NodeId, TimelineId, Timestamp,
    prefetch::{prefetch_fields, prefetch_value},
};
use vatline_storage::LogSequence;

use crate::{
    GroupMember, Membership, ReplicaId,
    context::{AppendSummary, Context},
    entry_log::EntryLog,
    message::{Delivery, LogPosition, NodeMessage, ReplicaMessage, Route},
    record::{HardState, Record, ReplicaImage, RowSlot, StoredReplica},
    replica::idle_index::IdleState,
};

const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_APPEND_COUNT: usize = 64;

/// What the local replica of a timeline knows.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaStatus<'a> {
    pub timeline: TimelineId,
    /// The latest committed membership that the replica has applied.
    pub membership: &'a Membership,
    /// Whether the replica leads the timeline and serves it.
    pub is_leader: bool,
    /// Whether the replica is a voter with complete rows.
    pub is_voter: bool,
    /// Whether the members are at their target. A leader also requires that no change is pending and that no member
    /// has lost its disk.
    pub is_settled: bool,
    pub turn_count: u64,
}

/// The use for which the memory of a replica is prefetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Status,
    Append,
    Propose,
}

/// The fields up to `stream` are those that each entry uses; see [`Self::prefetch_hot_fields`].
#[repr(C)]
pub(crate) struct Replica {
    /// Present exactly while `raft` is the leader.
    pub leader: Option<Box<Leader>>,
    pub timeline: TimelineId,
    /// See [`ReplicaImage::row_slot`]. Without rows, a replica takes no entries, and only a founder votes.
    pub row_slot: RowSlot,
    /// Whether the replica is in `Queues::dirty_replicas`.
    pub is_dirty: bool,
    /// Since it was loaded, the replica has applied all that a leader had reported as committed in its own term.
    has_reached_leader: bool,
    /// This replica as it was added.
    pub member: GroupMember,
    /// The replica's latest record.
    pub last_sequence: LogSequence,
    vote_sequence: LogSequence,
    /// A Raft id that the applied membership is known not to have removed, which saves two cache misses per message.
    unremoved_leader_id: Cell<u64>,
    survey: Option<Box<survey::Survey>>,
    /// Present exactly while the replica is idle.
    pub idle_state: Option<IdleState>,
    election: ElectionTimer,
    stream: steady_state::Stream,
    pub raft: Raft<EntryLog>,
    logged_term_and_vote: (u64, u64),
    /// The highest fence that this replica has accepted or heard of.
    fence: Timestamp,
    deferred_votes: Vec<DeferredVote>,
    /// The latest pre-vote that a live leader or the survey has left unanswered. Its sender repeats it only after a backoff.
    deferred_pre_vote: Option<Box<(ReplicaId, ReplicaMessage<'static>)>>,
    later_member_check: Option<Box<later_members::LaterMemberCheck>>,
    /// The time from which the delay of a deactivation counts. It can be in the future.
    pub used_until: Duration,
    /// The replica was loaded for its first election after a rollback, and has not deactivated its timeline since.
    pub is_loaded_for_rollback: bool,
}

impl Replica {
    pub fn new(context: &mut Context, timeline: TimelineId, image: ReplicaImage) -> Box<Self> {
        let ReplicaImage { member, hard_state: HardState { term, vote, commit_index }, row_slot, run } = image;
        let mut log = EntryLog::new(run);
        while log.apply_next_payload(commit_index).is_some() {}
        context.peers.watch_membership(&log.applied.membership);
        let config = raft::Config {
            id: member.id.to_raft_id(),
            // A range of one value makes the only random number that `raft` draws a constant.
            election_tick: 2,
            heartbeat_tick: 1,
            min_election_tick: 2,
            max_election_tick: 3,
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            pre_vote: true,
            skip_bcast_commit: true,
            ..Default::default()
        };
        let mut raft = Raft::new(&config, log, &context.logger).expect("the Raft configuration is valid");
        raft.load_state(&eraftpb::HardState { term, vote, commit: commit_index, ..Default::default() });
        raft.raft_log.applied = commit_index;
        raft.maybe_free_inflight_buffers();
        Box::new(Self {
            timeline,
            member,
            raft,
            leader: None,
            row_slot,
            is_dirty: false,
            last_sequence: LogSequence::default(),
            vote_sequence: LogSequence::default(),
            logged_term_and_vote: (term, vote),
            unremoved_leader_id: Cell::new(raft::INVALID_ID),
            fence: context.fence_ceiling.highest_fence,
            stream: Default::default(),
            election: ElectionTimer::default(),
            deferred_votes: Vec::new(),
            deferred_pre_vote: None,
            survey: None,
            later_member_check: None,
            has_reached_leader: false,
            idle_state: None,
            used_until: Duration::ZERO,
            is_loaded_for_rollback: false,
        })
    }

    pub fn has_rows(&self) -> bool {
        self.row_slot != RowSlot::None
    }

    /// See [`RowSlot::get_store_id`].
    pub fn get_store_id(&self) -> TimelineId {
        self.row_slot.get_store_id(self.timeline)
    }

    pub fn log(&self) -> &EntryLog {
        self.raft.store()
    }

    pub fn membership(&self) -> &Arc<Membership> {
        &self.log().applied.membership
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.log().last_term(), index: self.log().last_index() }
    }

    /// Starts to load what the steps of [`steady_state`] use. That is half of the replica, and the number of cache lines in
    /// flight bounds the rate of those steps.
    #[inline]
    pub fn prefetch_hot_fields(&self, access: Access) {
        match access {
            Access::Append => prefetch_fields(&self.leader, &self.election),
            Access::Status | Access::Propose => prefetch_fields(&self.leader, &self.stream),
        }
        let (raft, raft_log) = (&self.raft, &self.raft.raft_log);
        raft_log.store.prefetch_hot_fields();
        prefetch_value(&raft.state);
        [&raft.term, &raft.leader_id, &raft_log.committed, &raft_log.applied].into_iter().for_each(prefetch_value);
        if access != Access::Status {
            [&raft.pending_conf_index, &raft_log.unstable.offset].into_iter().for_each(prefetch_value);
        }
    }

    /// Starts to load the memory that the replica points to, and that `access` will use.
    pub fn prefetch_parts(&self, access: Access) {
        if access != Access::Status {
            self.log().prefetch_tail();
        }
        match self.leader.as_deref() {
            Some(leader) if access == Access::Status => leader.prefetch_status(),
            Some(leader) => prefetch_value(leader),
            None => {}
        }
    }

    /// Like [`Self::prefetch_parts`], for the open batch. It waits for the memory of the leader, so it goes last.
    pub fn prefetch_batch(&self) {
        self.leader.as_ref().and_then(|leader| leader.batch.as_ref()).inspect(|batch| batch.prefetch_contents());
    }

    pub fn get_hard_state(&self) -> HardState {
        HardState { term: self.raft.term, vote: self.raft.vote, commit_index: self.raft.raft_log.committed }
    }

    /// Describes the replica on top of the rows of its sealed entries.
    pub fn to_stored(&self) -> StoredReplica {
        match self.idle_state {
            Some(state) => StoredReplica::Idle(self.to_image(), state),
            None => StoredReplica::Hosted(self.to_image()),
        }
    }

    pub fn to_image(&self) -> Box<ReplicaImage> {
        let (member, row_slot, run) = (self.member, self.row_slot, self.log().open_run().clone());
        Box::new(ReplicaImage { member, hard_state: self.get_hard_state(), row_slot, run })
    }

    /// Logs the whole replica, which must have no sealed entries.
    /// Returns the sequence of the record.
    pub fn log_image(&mut self, context: &mut Context) -> LogSequence {
        let record = if self.has_rows() {
            Record::Replica { timeline: self.timeline, stored: self.to_stored() }
        } else {
            Record::Receiving { timeline: self.timeline, image: self.to_image() }
        };
        self.append_record(context, &record);
        self.vote_sequence = self.last_sequence;
        self.last_sequence
    }

    pub fn get_status(&self) -> ReplicaStatus<'_> {
        let membership = self.membership();
        ReplicaStatus {
            timeline: self.timeline,
            membership,
            is_leader: self.leader.as_ref().is_some_and(|leader| leader.is_serving),
            is_voter: self.has_rows() && membership.is_voter(self.member.id),
            is_settled: membership.is_at_target() && self.leader.as_ref().is_none_or(|leader| leader.change.is_idle()),
            turn_count: self.log().applied.turn_count,
        }
    }

    /// Returns true if the replica votes, and a leader's log has shown that it lacks no commit from before it was loaded.
    pub fn has_caught_up(&self) -> bool {
        let status = self.get_status();
        status.is_voter && (status.is_leader || self.has_reached_leader)
    }

    pub fn get_leader_status(&self, context: &Context) -> LeaderStatus {
        match self.get_live_leader(context) {
            Some(leader) => LeaderStatus::Known(leader.node),
            None if self.has_quorum(context) => LeaderStatus::Electing,
            None => LeaderStatus::NoQuorum,
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: ReplicaId, message: ReplicaMessage) {
        if let Some(state) = self.idle_state
            && !self.admit_while_idle(context, sender, &message, state)
        {
            return;
        }
        let is_for_raft = match &message {
            &ReplicaMessage::Append { term, previous, commit_index, ref entries } => {
                // The leader retransmits what a backlogged follower drops. Transactions hold their memory until
                // their entries commit, so under any pressure small entries pass, and large ones one at a time.
                let lacks_memory = entries.first().is_some_and(|entry| entry.data.len() as u64 > MAX_APPEND_BYTES)
                    && context.outbox.get_unsynced_bytes() as u64 > MAX_APPEND_BYTES
                    && context.config.memory.is_overdrawn();
                let append = AppendSummary {
                    timeline: self.timeline,
                    membership: self.membership(),
                    byte_count: entries.iter().map(|entry| entry.data.len()).sum(),
                    last_index: previous.index.saturating_add(entries.len() as u64),
                    commit_index,
                };
                if !self.has_rows() {
                    self.send_message(context, sender, ReplicaMessage::Missing { is_hosted: true });
                } else if entries.is_empty() || (!lacks_memory && context.admit_entries(&append)) {
                    if !self.try_accept_append(context, sender, &message) {
                        self.step_message(context, sender, message);
                    }
                    self.review_survey(term, commit_index);
                    let applied = &self.log().applied;
                    self.has_reached_leader |= applied.term == term && applied.index >= commit_index;
                }
                return;
            }
            ReplicaMessage::AppendAccepted { .. } | ReplicaMessage::AppendRejected { .. } => {
                return self.handle_append_reply(context, sender, message);
            }
            ReplicaMessage::VoteRequest { .. } | ReplicaMessage::Inquiry { .. }
                if self.membership().has_removed(sender) =>
            {
                if self.leader.as_ref().is_none_or(|leader| !leader.change.is_removal_unannounced(sender)) {
                    self.send_message(context, sender, ReplicaMessage::Removed(self.membership().clone()));
                }
                false
            }
            // A request with an older term passes, because its rejection tells the sender the current one.
            &ReplicaMessage::VoteRequest { is_pre_vote, term, .. }
                if !self.has_rows() && self.member.id.serial > 0 && term >= self.raft.term + u64::from(is_pre_vote) =>
            {
                self.forget_leader(context, sender);
                if self.get_live_leader(context).is_none() {
                    self.send_message(context, sender, ReplicaMessage::Missing { is_hosted: true });
                }
                false
            }
            &ReplicaMessage::VoteRequest { is_pre_vote, term, last, commit } => {
                let request = ReplicaMessage::VoteRequest { is_pre_vote, term, last, commit };
                if !self.admit_later_member(context, sender, sender.serial, Some(request.clone())) {
                    return;
                }
                let is_admitted = !is_pre_vote || self.admit_pre_vote(context, sender, term, last);
                let is_answerable = is_admitted && (term < self.raft.term || self.can_support_log(context, last));
                let has_leader = self.leader.is_none() && self.get_live_leader(context).is_some();
                if is_pre_vote && !is_answerable && (is_admitted || has_leader) {
                    self.deferred_pre_vote = Some(Box::new((sender, request)));
                }
                is_answerable
            }
            &ReplicaMessage::VoteReply { fence, is_pre_vote, .. } => {
                self.fence = self.fence.max(fence);
                is_pre_vote || !self.defer_vote(context, sender, &message)
            }
            &ReplicaMessage::FenceRequest { term, fence } => {
                return self.handle_fence_request(context, sender, term, fence);
            }
            &ReplicaMessage::FenceAccepted { term, fence } => {
                return self.handle_fence_acceptance(context, sender, term, fence);
            }
            &ReplicaMessage::Attachments { entry, clock, messages } => {
                return self.handle_attachments(context, entry, clock, messages);
            }
            &ReplicaMessage::FenceRejected { term } => return self.step_down_below_term(context, term),
            ReplicaMessage::Acknowledged { .. } | ReplicaMessage::Conflict => false,
            &ReplicaMessage::ReportRequest { nonce, summary } => {
                return self.send_log_report(context, sender, nonce, summary);
            }
            &ReplicaMessage::ReportReply { nonce, report } => {
                return self.handle_log_report(context, sender, nonce, report);
            }
            &ReplicaMessage::Deactivated { term, last, idle_state } => {
                return self.handle_deactivation(context, sender, (term, last), idle_state);
            }
            &ReplicaMessage::SurveyRequest { boot_id, .. } => {
                self.send_message(
                    context,
                    sender,
                    ReplicaMessage::SurveyReply { boot_id, last: self.get_last_position(), fence: self.fence },
                );
                false
            }
            &ReplicaMessage::SurveyReply { boot_id, last, fence } => {
                self.fence = self.fence.max(fence);
                if boot_id == context.outbox.boot_id {
                    self.handle_survey_reply(context, sender, last);
                }
                false
            }
            ReplicaMessage::TimeoutNow { .. } => self.can_campaign(context),
            &ReplicaMessage::Resigned { term } => {
                if term >= self.raft.term {
                    self.forget_leader(context, sender);
                }
                false
            }
            &ReplicaMessage::Inquiry { term, is_leaderless } => {
                self.step_down_below_term(context, term);
                if self.leader.is_none() && !is_leaderless {
                    self.send_message(context, sender, ReplicaMessage::Resigned { term });
                } else if self.leader.is_some() && is_leaderless {
                    self.probe_follower(context, sender);
                }
                false
            }
            &ReplicaMessage::Committed(LogPosition { term, index }) => {
                if self.leader.is_none() && self.has_rows() && index > self.log().applied.index {
                    self.drive_raft(context, |raft| _ = raft.raft_log.maybe_commit(index, term));
                }
                false
            }
            &ReplicaMessage::Missing { is_hosted } => {
                self.handle_missing_replica(context, sender, is_hosted);
                false
            }
            ReplicaMessage::Removed(membership) => {
                self.follow_removal(context, sender, membership);
                false
            }
        };
        if is_for_raft {
            self.step_message(context, sender, message);
        }
    }

    fn step_message(&mut self, context: &mut Context, sender: ReplicaId, message: ReplicaMessage) {
        if let Some(message) = message.into_raft(sender.to_raft_id()) {
            self.drive_raft(context, |raft| step_raft(raft, message));
        }
    }

    /// Returns true if the replica lacks `entry`, which it acknowledged in `term`, and no later leader replaced it.
    pub fn has_lost_entry(&self, term: u64, entry: LogPosition) -> bool {
        self.raft.term <= term
            && entry.index > self.log().applied.index
            && self.log().get_term(entry.index) != Some(entry.term)
    }

    fn handle_missing_replica(&mut self, context: &mut Context, sender: ReplicaId, is_hosted: bool) {
        self.forget_leader(context, sender);
        let membership = self.membership();
        let Some(member) = membership.find_member(sender.node).filter(|member| member.id == sender) else { return };
        let progress = self.leader.as_ref().and(self.get_progress(sender));
        if context.peers.is_lost(member) {
            // The leader replaces the member.
        } else if !is_hosted && sender.serial == 0 && (membership.version == 0 || self.leader.is_none()) {
            // The election may need the vote of this founder, whose disk has lost nothing.
            let message = NodeMessage::InitialMembership { timeline: self.timeline, membership: membership.clone() };
            context.outbox.send_message(sender.node, message);
        } else if progress.is_some_and(|progress| is_hosted || progress.matched == 0)
            || (member.is_voter && self.can_send_leaderless_snapshot(context))
        {
            context.queues.snapshot_requests.insert((self.timeline, sender));
        }
    }

    /// The election may need a voter that has no rows yet.
    pub fn can_send_leaderless_snapshot(&self, context: &Context) -> bool {
        self.has_rows() && self.get_live_leader(context).is_none()
    }

    /// Runs `action`, and then carries out everything that it made `raft` ask for.
    pub fn drive_raft(&mut self, context: &mut Context, action: impl FnOnce(&mut Raft<EntryLog>)) {
        self.end_idleness(context);
        self.end_stream();
        mem::swap(&mut self.raft.msgs, &mut context.spare_raft_messages);
        mem::swap(&mut self.raft.raft_log.unstable.entries, &mut context.spare_raft_entries);
        let previous_leader_id = self.raft.leader_id;
        action(&mut self.raft);
        if self.raft.leader_id != previous_leader_id
            && let Some(leader) = self.get_known_leader()
        {
            context.peers.start_handshake(leader.node);
        }
        self.advance(context);
        mem::swap(&mut self.raft.msgs, &mut context.spare_raft_messages);
        mem::swap(&mut self.raft.raft_log.unstable.entries, &mut context.spare_raft_entries);
    }

    fn advance(&mut self, context: &mut Context) {
        let has_new_vote = self.logged_term_and_vote != (self.raft.term, self.raft.vote);
        if has_new_vote {
            self.logged_term_and_vote = (self.raft.term, self.raft.vote);
            self.deferred_pre_vote = None;
            self.log_hard_state(context);
            self.vote_sequence = self.last_sequence;
        }
        self.store_unstable_entries(context);
        self.apply_committed_entries(context);
        self.update_role(context);
        self.update_election_timer(context, has_new_vote);

        let mut messages = mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            self.send_message(
                context,
                ReplicaId::from_raft_id(message.to),
                ReplicaMessage::from_raft(&message, self.fence),
            );
        }
        self.raft.msgs = messages;
    }

    fn append_record(&mut self, context: &mut Context, record: &Record) {
        self.last_sequence = context.outbox.append_record(record);
        self.mark_dirty(context);
    }

    pub fn mark_dirty(&mut self, context: &mut Context) {
        if !mem::replace(&mut self.is_dirty, true) {
            context.queues.dirty_replicas.push(self.timeline);
        }
    }

    /// Logs the applied index as the commit index, because the entries above it may be about to be replaced.
    pub fn log_hard_state(&mut self, context: &mut Context) {
        let state = HardState { commit_index: self.log().applied.index, ..self.get_hard_state() };
        self.append_record(context, &Record::HardState { timeline: self.timeline, state });
    }

    fn store_unstable_entries(&mut self, context: &mut Context) {
        let (timeline, is_leader) = (self.timeline, self.raft.state == StateRole::Leader);
        let raft_log = &mut self.raft.raft_log;
        if let Some(last) = raft_log.unstable.entries.last() {
            let last = LogPosition { term: last.term, index: last.index };
            for eraftpb::Entry { index, term, data, .. } in &raft_log.unstable.entries {
                let (index, term, commit_index) = (*index, *term, raft_log.committed.min(*index));
                self.last_sequence =
                    context.outbox.append_record(&Record::Entry { timeline, index, term, commit_index, data });
                raft_log.store.put_entry(index, term, data);
            }
            raft_log.stable_entries(last.index, last.term);
            if is_leader {
                context.queues.unsynced_proposals.push((self.last_sequence, timeline, last));
            }
            self.mark_dirty(context);
        }
        if !is_leader {
            // Only a leader uses `persisted`, and only to commit entries of its own term, which follow these in the
            // log. Followers therefore need no notification of a sync.
            self.raft.raft_log.persisted = self.log().last_index();
        }
    }

    fn apply_committed_entries(&mut self, context: &mut Context) {
        loop {
            let raft_log = &mut self.raft.raft_log;
            let Some(has_new_membership) = raft_log.store.apply_next_payload(raft_log.committed) else {
                // To `raft`, the committed fragments of an unfinished batch are applied too.
                raft_log.applied = raft_log.committed;
                return;
            };
            raft_log.applied = raft_log.store.applied.index;
            context.counters.entries_applied_total += 1;
            context.has_long_run |=
                raft_log.store.open_run().get_data_bytes() >= context.config.checkpoint_timeline_bytes;
            self.mark_dirty(context);
            if has_new_membership {
                self.adopt_membership(context);
            }
        }
    }

    /// Passes the membership that was just applied to `raft`.
    fn adopt_membership(&mut self, context: &mut Context) {
        assert!(!self.stream.is_active(), "timeline={} changed its membership during a stream", self.timeline);
        self.unremoved_leader_id.set(raft::INVALID_ID);
        let membership = self.membership().clone();
        context.peers.watch_membership(&membership);
        context.peers.is_watch_set_stale = true;
        self.log_hard_state(context);
        if self.raft.state != StateRole::Follower && (self.leader.is_none() || !membership.is_voter(self.member.id)) {
            // Votes from the previous membership must not be counted, and a removed leader must not lead.
            let term = self.raft.term;
            self.raft.become_follower(term, raft::INVALID_ID);
        }

        let removed = self.configure_raft(&membership);
        if self.raft.state == StateRole::Leader {
            self.announce_membership(context, &removed);
        }
    }

    pub fn get_route(&self, recipient: ReplicaId, delivery: Delivery) -> Route {
        Route {
            timeline: self.timeline,
            sender_serial: self.member.id.serial,
            recipient_serial: recipient.serial,
            delivery,
        }
    }

    fn send_message(&self, context: &mut Context, recipient: ReplicaId, message: ReplicaMessage) {
        let is_acceptance = matches!(message, ReplicaMessage::AppendAccepted { .. });
        let delivery = if is_acceptance { context.reply_delivery } else { Delivery::Immediate };
        self.send_with_delivery(context, recipient, delivery, &message);
    }

    fn send_with_delivery(
        &self,
        context: &mut Context,
        recipient: ReplicaId,
        delivery: Delivery,
        message: &ReplicaMessage,
    ) {
        let sequence = if self.leader.is_some() { self.vote_sequence } else { self.last_sequence };
        context.outbox.send_replica_message(sequence, recipient.node, self.get_route(recipient, delivery), message);
    }

    fn other_members(&self) -> impl Iterator<Item = &GroupMember> {
        self.membership().members.iter().filter(|member| member.id.node != self.member.id.node)
    }

    /// Returns the other voters that are available.
    fn list_available_voters(&self, context: &Context) -> SmallVec<[ReplicaId; 4]> {
        let voters = self.other_members().filter(|member| member.is_voter && self.is_available(context, member));
        voters.map(|member| member.id).collect()
    }

    /// Reacts to a change in the health of `node`, which may be this node.
    pub fn handle_health_change(&mut self, context: &mut Context, node: NodeId, has_restarted: bool) {
        let leader = ReplicaId::from_raft_id(self.raft.leader_id);
        let is_affected = node == self.member.id.node || node == leader.node;
        if self.is_idle() || (!is_affected && self.membership().nodes().all(|other| other != node)) {
            return;
        }
        self.send_survey(context);
        if self.leader.is_some() {
            self.review_leadership(context, node);
        } else if has_restarted && node == leader.node {
            self.forget_leader(context, leader);
        } else {
            self.schedule_ranked_campaign(context, Default::default());
            self.retry_deferred_pre_vote(context);
        }
    }
}

fn step_raft(raft: &mut Raft<EntryLog>, message: eraftpb::Message) {
    raft.step(message).expect("only proposals can fail, and they are appended directly");
}
