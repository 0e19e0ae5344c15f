//! When a replica campaigns, and when it supports another's campaign.
//!
//! A replica has a timer only while it has no live leader. Available voters campaign in a fixed order, one
//! `election_delay` apart, so the first usually wins at once. Retries back off exponentially, so that overload does not
//! feed itself. A replica with a live leader defers pre-votes, which makes a false suspicion harmless.
//!
//! A due campaign waits for its turn in `replicator/campaigns.rs`.
//!
//! A retry would cancel an election whose votes are still being synced, so it also waits for the measured sync times.

use std::{cmp::Reverse, time::Duration};

use raft::{StateRole, eraftpb};
use rand::Rng;
use vatline_model::{TimelineId, Timestamp};

use super::{Replica, step_raft};
use crate::{
    Membership, ReplicaId,
    context::Context,
    entry::Payload,
    message::{Delivery, LogPosition, ReplicaMessage},
};

const MAX_BACKOFF_EXPONENT: u32 = 3;
/// A vote can wait for the sync in progress and then for its own, first on the candidate and then on the voter.
const SYNCS_PER_ELECTION: u32 = 4;

/// At least the margin by which a leader's fence is ahead of its clock.
const MAX_VOTE_DEFERRAL: Duration = Duration::from_millis(25);

/// A vote that counts from `deadline` on.
pub(super) struct DeferredVote {
    deadline: Duration,
    reply: eraftpb::Message,
}

/// The highest campaigns first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CampaignPriority {
    is_directory: bool,
    is_requested: bool,
    /// Elections that keep failing do not delay the others.
    attempt_count: Reverse<u32>,
    /// Each node begins with other timelines than its peers.
    rank: Reverse<u32>,
    last_commit_clock: Timestamp,
}

#[derive(Default)]
pub(super) struct ElectionTimer {
    /// The campaign is due, and in `Queues::campaigns`.
    is_queued: bool,
    /// See [`vatline_model::Timelines::activate_timeline`].
    is_requested: bool,
    deadline: Option<Duration>,
    attempt_count: u32,
    /// This replica has just voted, or campaigned for the first time. The timer then is not moved forward.
    is_running: bool,
    /// When the term or the vote last changed, or this replica stepped down for a successor.
    vote_time: Option<Duration>,
}

impl Replica {
    /// Returns the leader, which can be this replica, unless it is unknown, suspected or removed.
    pub fn get_live_leader(&self, context: &Context) -> Option<ReplicaId> {
        self.get_known_leader().filter(|leader| !context.peers.is_suspected(leader.node))
    }

    /// Like [`Self::get_live_leader`], but it can be suspected.
    pub fn get_known_leader(&self) -> Option<ReplicaId> {
        let leader = ReplicaId::from_raft_id(self.raft.leader_id);
        // A leader can commit its own removal, and its node is then no longer watched.
        if self.raft.leader_id != self.unremoved_leader_id.get() && self.membership().has_removed(leader) {
            return None;
        }
        self.unremoved_leader_id.set(self.raft.leader_id);
        (self.raft.leader_id != raft::INVALID_ID).then_some(leader)
    }

    pub(super) fn can_campaign(&self, context: &Context) -> bool {
        let membership = self.membership();
        self.has_rows()
            && membership.is_voter(self.member.id)
            && !context.is_stopping
            && !context.is_disk_stalled
            && self.has_quorum(context)
            && self.can_support_log(context, self.get_last_position())
    }

    /// See [`vatline_model::Timelines::is_electing`].
    pub fn is_electing(&self, context: &Context) -> bool {
        let lacks_serving_leader = match &self.leader {
            Some(leader) => !leader.is_serving,
            None => !self.is_idle() && self.get_live_leader(context).is_none(),
        };
        lacks_serving_leader && context.is_ready && self.can_campaign(context)
    }

    pub(super) fn get_rank(&self, context: &Context, id: ReplicaId) -> u32 {
        compute_rank(context, self.timeline, self.membership(), id)
    }

    fn set_election_deadline(&mut self, context: &mut Context, delay: Duration) {
        let deadline = context.now + delay;
        (self.election.deadline, self.election.is_queued) = (Some(deadline), false);
        context.queues.timers.push(Reverse((deadline, self.timeline)));
    }

    fn schedule_retry(&mut self, context: &mut Context) {
        let backoff = context.config.election_delay
            * (2 << self.election.attempt_count.saturating_sub(1).min(MAX_BACKOFF_EXPONENT));
        let delay = context.rng.random_range(backoff..2 * backoff);
        self.set_election_deadline(context, delay);
    }

    /// Starts the timer afresh if there is no live leader. Voters after the first also wait for `extra_delay`.
    pub fn schedule_ranked_campaign(&mut self, context: &mut Context, extra_delay: Duration) {
        if self.get_live_leader(context).is_some() {
            self.election = ElectionTimer::default();
            return;
        }
        if !self.election.is_running || self.election.deadline.is_none() {
            let rank = self.get_rank(context, self.member.id);
            let ElectionTimer { vote_time, is_requested, .. } = self.election;
            self.election = ElectionTimer { vote_time, is_requested, ..ElectionTimer::default() };
            self.set_election_deadline(context, context.config.election_delay * rank + extra_delay * rank.min(1));
        }
    }

    pub(super) fn update_election_timer(&mut self, context: &mut Context, has_new_vote: bool) {
        if self.leader.is_some() || self.get_live_leader(context).is_some() {
            self.election = ElectionTimer::default();
        } else if has_new_vote || self.election.deadline.is_none() {
            self.election.vote_time = Some(context.now);
            self.election.attempt_count = self.election.attempt_count.max(1);
            self.election.is_running = true;
            self.schedule_retry(context);
        }
    }

    /// Reacts to evidence that `id` does not lead.
    pub(super) fn forget_leader(&mut self, context: &mut Context, id: ReplicaId) {
        if self.leader.is_none() && self.raft.leader_id == id.to_raft_id() {
            self.raft.leader_id = raft::INVALID_ID;
            self.schedule_ranked_campaign(context, Duration::ZERO);
        }
    }

    /// Ends a leadership that is older than another replica's `term`. A member reports its term when it rejects a probe,
    /// but a replica that a later leader has added is never probed, and may be the only one that knows that term.
    pub(super) fn step_down_below_term(&mut self, context: &mut Context, term: u64) {
        if self.leader.is_some() && self.raft.term < term {
            self.step_down(context);
        }
    }

    /// Returns true if slow disks explain why the latest election has not finished.
    fn is_election_syncing(&self, context: &Context) -> bool {
        let voters = self.list_available_voters(context).into_iter().filter_map(|voter| context.peers.get(voter.node));
        let mut sync_times: Vec<_> = voters.map(|peer| peer.health.scores.slow_sync_time).collect();
        sync_times.sort_unstable();
        sync_times.truncate(self.membership().voters().count() / 2);
        let sync_time = sync_times.into_iter().fold(context.sync_progress.last_duration, Duration::max);
        // Those times are whole ticks, and up to two too low.
        let max_sync_time = sync_time + 2 * context.config.tick_interval;
        let sampled_time = context.peers.own_health.typical_sync_time.min(max_sync_time);
        let election_time = (sync_time * (SYNCS_PER_ELECTION + 1)).max(sampled_time * SYNCS_PER_ELECTION);
        self.election.vote_time.is_some_and(|time| context.now < time + election_time)
    }

    /// Returns true, and keeps `reply`, if the fence of the previous leader may be ahead of the cluster's clocks. A leader
    /// starts its node's clock above that fence, so later transactions of other nodes would get lower timestamps.
    pub(super) fn defer_vote(&mut self, context: &mut Context, sender: ReplicaId, reply: &ReplicaMessage) -> bool {
        let delay = Duration::from_nanos(self.fence.0).saturating_sub(context.wall).min(MAX_VOTE_DEFERRAL);
        if delay.is_zero() || self.raft.state != StateRole::Candidate {
            return false;
        }
        let deadline = context.now + delay;
        self.deferred_votes
            .extend(reply.clone().into_raft(sender.to_raft_id()).map(|reply| DeferredVote { deadline, reply }));
        context.queues.timers.push(Reverse((deadline, self.timeline)));
        true
    }

    pub fn handle_timer(&mut self, context: &mut Context) {
        let now = context.now;
        for vote in Vec::from_iter(self.deferred_votes.extract_if(.., |vote| vote.deadline <= now)) {
            if self.raft.state == StateRole::Candidate {
                self.drive_raft(context, |raft| step_raft(raft, vote.reply));
            }
        }
        if self.leader.is_some() {
            return self.request_change_step(context);
        }
        let is_due = self.election.deadline.take_if(|deadline| *deadline <= context.now).is_some();
        if is_due {
            self.commit_pending_promotion(context);
        }
        // Without a quorum the timer stops, until the health of a member changes.
        if !is_due || !context.is_ready || !self.has_quorum(context) {
            return;
        }
        let has_unsent_request =
            self.election.attempt_count > 0 && self.last_sequence > context.outbox.durable_sequence;
        if has_unsent_request || self.is_election_syncing(context) {
            return self.schedule_retry(context);
        }
        self.queue_campaign(context);
    }

    fn queue_campaign(&mut self, context: &mut Context) {
        let priority = CampaignPriority {
            is_directory: self.timeline == TimelineId::DIRECTORY,
            is_requested: self.election.is_requested,
            attempt_count: Reverse(self.election.attempt_count),
            rank: Reverse(self.get_rank(context, self.member.id)),
            last_commit_clock: self.log().applied.clock,
        };
        self.election.is_queued = true;
        context.queues.campaigns.push((priority, Reverse(self.timeline)));
    }

    /// Gives the campaigns of this replica precedence until it has a leader.
    pub fn prioritize_campaign(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.election.is_requested, true) && self.election.is_queued {
            self.queue_campaign(context);
        }
    }

    /// Returns true from the start of a campaign until it has failed or the replica serves.
    pub fn is_campaigning(&self) -> bool {
        match &self.leader {
            Some(leader) => !leader.is_serving,
            None => self.raft.state != StateRole::Follower && self.election.deadline.is_some(),
        }
    }

    pub fn start_queued_campaign(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.election.is_queued) {
            return;
        }
        let can_campaign = self.can_campaign(context);
        self.election.attempt_count += 1;
        self.election.is_running = can_campaign && self.election.attempt_count == 1;
        self.schedule_retry(context);
        if can_campaign {
            context.counters.campaigns_total += 1;
            let message = eraftpb::Message { msg_type: eraftpb::MessageType::MsgHup, ..Default::default() };
            self.drive_raft(context, |raft| step_raft(raft, message));
            self.vote_for_lost_partner(context);
        } else {
            self.send_survey(context);
            self.send_inquiry(context);
        }
    }

    /// Checks that this replica's leader still leads, or looks for one, and that the replica is still a member.
    pub fn send_inquiry(&self, context: &mut Context) {
        let leader = self.get_live_leader(context);
        let inquiry = ReplicaMessage::Inquiry { term: self.raft.term, is_leaderless: leader.is_none() };
        match leader {
            Some(leader) if leader == self.member.id => {}
            None if self.is_idle() => {}
            Some(leader) => self.send_with_delivery(context, leader, Delivery::Deferrable, &inquiry),
            None => {
                let commit = LogPosition { term: self.log().applied.term, index: self.log().applied.index };
                for member in self.other_members() {
                    self.send_message(context, member.id, ReplicaMessage::Committed(commit));
                    self.send_message(context, member.id, inquiry.clone());
                }
            }
        }
    }

    /// Asks the members of a `membership` that has removed `sender` and not this replica. They may have been removed
    /// too, but each answer has a higher version, so the search ends at the current members.
    pub(super) fn follow_removal(&mut self, context: &mut Context, sender: ReplicaId, membership: &Membership) {
        self.commit_membership(context, membership);
        self.forget_leader(context, sender);
        if self.get_live_leader(context).is_none() {
            let known = self.membership();
            for member in
                membership.members.iter().filter(|member| known.members.iter().all(|other| other.id != member.id))
            {
                if member.id.node != self.member.id.node {
                    context.peers.start_handshake(member.id.node);
                    self.send_message(
                        context,
                        member.id,
                        ReplicaMessage::Inquiry { term: self.raft.term, is_leaderless: true },
                    );
                }
            }
        }
    }

    /// Commits the entry of `membership`, which another replica has applied, if the log holds it. Otherwise this replica
    /// would keep asking for the vote of a member that has deleted itself.
    fn commit_membership(&mut self, context: &mut Context, membership: &Membership) {
        let position = self.log().unapplied_payloads().find_map(|payload| {
            matches!(Payload::decode(payload.data), Payload::Membership(logged) if logged == *membership)
                .then_some(LogPosition { term: payload.term, index: payload.last_index })
        });
        if let Some(position) = position {
            self.learn_commit(context, position);
        }
    }

    /// Handles the deferred pre-vote as if the network had delayed it, unless the leader is still live.
    pub(super) fn retry_deferred_pre_vote(&mut self, context: &mut Context) {
        if self.get_live_leader(context).is_none()
            && let Some((candidate, request)) = self.deferred_pre_vote.take().map(|deferred| *deferred)
        {
            self.handle_message(context, candidate, request);
        }
    }

    /// Returns true if `raft` should answer the pre-vote of `sender`, whose log ends at `sender_last`.
    pub(super) fn admit_pre_vote(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        term: u64,
        sender_last: LogPosition,
    ) -> bool {
        if term <= self.raft.term {
            // The rejection tells the sender the current term.
            return true;
        }
        self.step_down_below_term(context, term - 1);
        if self.leader.is_some() {
            self.probe_follower(context, sender);
            return false;
        }
        self.forget_leader(context, sender);
        if self.get_live_leader(context).is_some() || self.is_election_syncing(context) {
            return false;
        }
        let own_last = self.get_last_position();
        let delay = context.config.election_delay;
        match self.raft.state {
            // Of two simultaneous first campaigns with equal logs, only the one with the lower rank continues.
            StateRole::PreCandidate
                if own_last == sender_last
                    && self.election.attempt_count == 1
                    && self.can_campaign(context)
                    && self.get_rank(context, self.member.id) < self.get_rank(context, sender) =>
            {
                return false;
            }
            // The sender cannot get this vote, so waiting for it would only lose time.
            StateRole::Follower if own_last > sender_last && self.election.attempt_count == 0 => {
                self.set_election_deadline(context, delay / 8 * self.get_rank(context, self.member.id));
            }
            // The sender gets the time to finish.
            StateRole::Follower
                if own_last <= sender_last
                    && (self.election.is_queued
                        || self.election.deadline.is_some_and(|deadline| deadline < context.now + delay)) =>
            {
                self.set_election_deadline(context, delay);
            }
            _ => {}
        }
        true
    }
}

/// Returns the number of available voters that campaign before `id`. The preferred leader is first. The order of
/// the others rotates with the timeline, which spreads the leaderships of a failed node. Degraded nodes are last.
pub(crate) fn compute_rank(context: &Context, timeline: TimelineId, membership: &Membership, id: ReplicaId) -> u32 {
    let mut voters: smallvec::SmallVec<[_; 6]> = (membership.members.iter())
        .filter(|member| member.is_voter && context.is_available(member) && !context.peers.is_stopping(member.id.node))
        .map(|member| member.id)
        .collect();
    let rotation = timeline.0 as usize % voters.len().max(1);
    voters.rotate_left(rotation);
    voters.sort_by_key(|voter| (context.peers.is_degraded(voter.node), membership.target.first() != Some(&voter.node)));
    voters.iter().take_while(|voter| **voter != id).count() as u32
}
