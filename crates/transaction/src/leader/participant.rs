//! Connects the Paxos Commit [`vatline_commit::Site`] of a timeline to its rows, locks and timers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_commit::{Admission, AttemptId, CommitMessage, Decision, Effect, Gate, PreparedVote, Report, Role};
use vatline_model::{Key, KeySpace, Now, Row, TimelineId, Timestamp, Urgency, admin::transaction::PreparedAttempt};

use super::{Freshness, Gated, Leader, locks::Owner, release};
use crate::{
    Host,
    amendment::apply_amendment,
    cells::Work,
    codec::encode_row,
    executor::get_link_timeout,
    gathering::Votes,
    router::Health,
    shared::Shared,
    timers::LeaderTimer,
    wire::{Body, Prepare, Refusal, Reply, Request, Routed},
};

/// The value of a row in [`KeySpace::Prepared`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PreparedRecord {
    pub vote: PreparedVote,
    pub work: Arc<Work>,
}

pub(super) fn get_attempt_key(space: KeySpace, attempt: AttemptId) -> Key {
    let key = Key::new(space).with_suffix(&attempt.start.0.to_be_bytes());
    key.with_suffix(&attempt.executor.0.to_be_bytes()).with_suffix(&attempt.incarnation.to_be_bytes())
}

impl Leader {
    pub fn handle_prepare(&mut self, shared: &mut Shared, host: &mut Host, prepare: Prepare) {
        let Prepare { descriptor, participant_index, priority, work, acceptor_leaders, vote_group } = prepare;
        for (acceptor, leader) in descriptor.acceptors.into_iter().zip(acceptor_leaders) {
            if let Some(leader) = leader.filter(|_| acceptor != self.timeline) {
                shared.router.suggest_leader(acceptor, leader);
            }
        }
        let attempt = descriptor.id;
        let mut effects = Vec::new();
        host.timelines.close_full_batch(self.timeline);
        self.raise_horizon(shared, host);
        if self.site.admit_prepare(attempt, &mut effects) == Admission::New {
            let checked = if descriptor.links().iter().all(|link| self.site.can_link(link.member)) {
                self.check_work(shared, host, &work, priority, Freshness::Unknown)
            } else {
                Err(Refusal::MemberClosed)
            };
            // The root of a member recovers it first.
            let timeout = match descriptor.role {
                Role::Member { .. } => {
                    get_link_timeout(&shared.settings) + shared.add_jitter(shared.settings.recovery_timeout / 3)
                }
                Role::Independent | Role::Batch(_) => shared.add_jitter(shared.settings.recovery_timeout),
            };
            match checked {
                Ok(()) => {
                    let vote = PreparedVote { descriptor, participant_index, timestamp: shared.clock.tick(host.now) };
                    let record = PreparedRecord { vote, work };
                    let key = get_attempt_key(KeySpace::Prepared, attempt);
                    host.timelines.insert_row(self.timeline, key, encode_row(&record));
                    self.locks.insert_prepared(&record.vote, record.work, host.now.monotonic);
                    self.site.vote_prepared(record.vote, &mut effects);
                    self.schedule(shared, host, timeout, LeaderTimer::Recover(attempt));
                }
                Err(refusal) => {
                    shared.reply(attempt.executor, Reply::Refusal { attempt, timeline: self.timeline, refusal });
                    self.site.vote_aborted(attempt, &mut effects);
                }
            }
        }
        if let Some(group) = vote_group {
            let mut messages = Vec::new();
            effects.retain(|effect| match effect {
                Effect::Send { timeline, message: message @ CommitMessage::Vote { .. }, .. } => {
                    messages.push((*timeline, message.clone()));
                    false
                }
                _ => true,
            });
            if !messages.is_empty() {
                let votes = Votes { attempt, group, participant: self.timeline, messages };
                self.pass_gate(shared, host, Gate::Commit, Gated::Gather(Box::new(votes)));
            }
        }
        self.execute_effects(shared, host, effects);
    }

    pub fn handle_commit_message(&mut self, shared: &mut Shared, host: &mut Host, message: CommitMessage) {
        let mut effects = Vec::new();
        host.timelines.close_full_batch(self.timeline);
        self.raise_horizon(shared, host);
        let requested = if let CommitMessage::Recover { attempt } = message { Some(attempt) } else { None };
        self.site.handle_message(message, &mut effects);
        self.execute_effects(shared, host, effects);
        if let Some(attempt) = requested.filter(|attempt| !self.recovery_deadlines.contains_key(attempt)) {
            self.schedule_next_ballot(shared, host, attempt);
        }
    }

    pub fn can_link(&self, member: AttemptId) -> bool {
        self.site.can_link(member)
    }

    pub fn refuse_link(&mut self, shared: &mut Shared, host: &mut Host, member: AttemptId) {
        let mut effects = Vec::new();
        self.site.refuse_link(member, &mut effects);
        self.execute_effects(shared, host, effects);
    }

    pub(super) fn recover_attempt(&mut self, shared: &mut Shared, host: &mut Host, attempt: AttemptId) {
        let is_superseded =
            self.recovery_deadlines.get(&attempt).is_some_and(|&deadline| host.now.monotonic < deadline);
        if is_superseded || !self.has_voted(attempt) {
            return;
        }
        if self.is_awaiting_backlog(shared, host, attempt) {
            let delay = shared.add_jitter(shared.settings.recovery_timeout / 2);
            return self.schedule(shared, host, delay, LeaderTimer::Recover(attempt));
        }
        shared.counters.recoveries_total += 1;
        let mut effects = Vec::new();
        self.site.start_recovery(attempt, &mut effects);
        self.execute_effects(shared, host, effects);
        self.schedule_next_ballot(shared, host, attempt);
    }

    /// Returns true if `attempt` is a member whose timeout has passed only because its queue has a backlog.
    fn is_awaiting_backlog(&mut self, shared: &Shared, host: &Host, attempt: AttemptId) -> bool {
        let Some(&Role::Member { linker }) = self.site.get_vote(attempt).map(|vote| &vote.descriptor.role) else {
            return false;
        };
        let holder = self.locks.get_holder(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        host.now.monotonic >= holder.time + get_link_timeout(&shared.settings)
            && !self.recovery_deadlines.contains_key(&attempt)
            && shared.is_member_in_backlog(host, linker, attempt)
    }

    /// Prepares for the failure of a ballot that has just started.
    fn schedule_next_ballot(&mut self, shared: &mut Shared, host: &mut Host, attempt: AttemptId) {
        let Some(vote) = self.site.get_vote(attempt) else { return };
        for acceptor in vote.descriptor.acceptors {
            shared.probe_timeline(host, acceptor);
        }
        // The interval grows with the age, so that ballots stop interrupting each other however slow the network is.
        let holder = self.locks.get_holder(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        let age = (host.now.monotonic - holder.time).min(Duration::from_secs(4));
        let interval = shared.add_jitter((shared.settings.recovery_timeout / 3).max(age / 4));
        self.recovery_deadlines.insert(attempt, host.now.monotonic + interval);
        self.schedule(shared, host, interval, LeaderTimer::Recover(attempt));
    }

    pub(super) fn inquire_attempt(&mut self, shared: &mut Shared, host: &mut Host, attempt: AttemptId) {
        if !self.site.has_acceptor_record(attempt) {
            return;
        }
        let mut effects = Vec::new();
        self.site.inquire(attempt, &mut effects);
        for effect in &effects {
            if let Effect::Send { timeline, .. } = effect {
                shared.probe_timeline(host, *timeline);
            }
        }
        self.execute_effects(shared, host, effects);
        self.schedule(shared, host, shared.settings.inquiry_timeout, LeaderTimer::Inquire(attempt));
    }

    /// Returns the unavailable acceptors of the attempt that `owner` is, if they are a majority.
    pub(super) fn find_lost_acceptors(&self, shared: &Shared, owner: Owner) -> Option<Vec<TimelineId>> {
        let Owner::Prepared(attempt) = owner else { return None };
        let acceptors = self.site.get_vote(attempt)?.descriptor.acceptors.into_iter();
        let lost: Vec<_> =
            acceptors.filter(|&acceptor| shared.router.get_health(acceptor) == Health::Unavailable).collect();
        (lost.len() >= vatline_commit::QUORUM_SIZE).then_some(lost)
    }

    pub fn list_prepared(&self, now: Now) -> impl Iterator<Item = PreparedAttempt> {
        self.locks.iter_prepared().filter_map(move |(attempt, holder)| {
            let descriptor = &self.site.get_vote(attempt)?.descriptor;
            Some(PreparedAttempt {
                timeline: self.timeline,
                start: attempt.start,
                age_ms: now.monotonic.saturating_sub(holder.time).as_millis() as u64,
                participants: descriptor.participants.to_vec(),
                acceptors: descriptor.acceptors.to_vec(),
            })
        })
    }

    /// Spares executors their timeout for the votes that end with this leadership.
    pub(super) fn notify_executors(&self, shared: &mut Shared) {
        let mut unaccepted: Vec<AttemptId> = self.site.iter_tallied_attempts().collect();
        let mut unsent = BTreeSet::new();
        for (_, gated) in &self.gated {
            match gated {
                Gated::Send { request: Request::Commit(CommitMessage::Vote { attempt, .. }), .. }
                | Gated::Reply(_, Reply::Report { attempt, report: Report::Prepared { .. } }) => {
                    unsent.insert(*attempt);
                }
                Gated::Reply(_, Reply::Report { attempt, .. }) => unaccepted.push(*attempt),
                _ => {}
            }
        }
        for attempt in unaccepted {
            shared.reply(attempt.executor, Reply::Report { attempt, report: Report::Closed });
        }
        // To the next leader this is a duplicate of the prepare, which the network could also have made.
        for (attempt, holder) in self.locks.iter_prepared().filter(|(attempt, _)| unsent.contains(attempt)) {
            let Some(PreparedVote { descriptor, participant_index, .. }) = self.site.get_vote(attempt).cloned() else {
                continue;
            };
            let prepare = Prepare {
                vote_group: None,
                descriptor,
                participant_index,
                priority: attempt,
                work: holder.work.clone(),
                acceptor_leaders: Default::default(),
            };
            let routed = Routed {
                timeline: self.timeline,
                origin: attempt.executor,
                forward_count: 0,
                request: Request::Prepare(prepare),
            };
            shared.send(attempt.executor, Body::Bounce(routed), false);
        }
    }

    /// Returns true if a batch of linked members that was prepared within `max_age` needs a recovery.
    pub fn is_recovering_batch(&self, now: Now, max_age: Duration) -> bool {
        self.locks.iter_prepared().any(|(attempt, holder)| {
            (attempt.start <= self.election_clock || self.recovery_deadlines.contains_key(&attempt))
                && now.monotonic < holder.time + max_age
                && self.site.get_vote(attempt).is_some_and(|vote| !vote.descriptor.links().is_empty())
        })
    }

    /// Returns true if `attempt` is prepared here.
    pub fn has_voted(&self, attempt: AttemptId) -> bool {
        self.site.get_vote(attempt).is_some()
    }

    pub fn get_acceptor_record_count(&self) -> usize {
        self.site.get_acceptor_record_count()
    }

    fn raise_horizon(&mut self, shared: &mut Shared, host: &Host) {
        let lag = shared.settings.horizon_lag.as_nanos() as u64;
        let horizon = shared.clock.tick(host.now).0.saturating_sub(lag);
        // Raising it in steps spares most messages the cache misses of looking at the oldest closed attempts.
        if horizon > self.site.get_horizon().0 + lag / 2 {
            self.site.raise_horizon(Timestamp(horizon));
        }
    }

    fn execute_effects(&mut self, shared: &mut Shared, host: &mut Host, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                // One recovery decides a whole batch. The other members would only interrupt it, so their answers are lost.
                Effect::Send { message: CommitMessage::Linked { ref batch, .. }, .. }
                    if !shared.admit_batch_recovery(host.now, batch.id) => {}
                Effect::Send { timeline, message, gate } => {
                    let is_deferrable = gate == Gate::DeferredCommit;
                    self.pass_gate(
                        shared,
                        host,
                        gate,
                        Gated::Send { timeline, request: Request::Commit(message), is_deferrable },
                    );
                }
                Effect::Report { attempt, report, gate } => {
                    self.pass_gate(
                        shared,
                        host,
                        gate,
                        Gated::Reply(attempt.executor, Reply::Report { attempt, report }),
                    );
                }
                Effect::StoreAcceptorRecord { record, is_new } => {
                    let attempt = record.descriptor.id;
                    let key = get_attempt_key(KeySpace::Acceptor, attempt);
                    if is_new {
                        shared.counters.accepted_batches_total +=
                            u64::from(matches!(record.descriptor.role, Role::Batch(_)));
                        host.timelines.insert_row(self.timeline, key, encode_row(&record));
                        self.schedule(shared, host, shared.settings.inquiry_timeout, LeaderTimer::Inquire(attempt));
                    } else {
                        host.timelines.write_row(self.timeline, key, encode_row(&record));
                    }
                }
                Effect::DeleteAcceptorRecord { attempt } => {
                    host.timelines.write_row(
                        self.timeline,
                        get_attempt_key(KeySpace::Acceptor, attempt),
                        Row::default(),
                    );
                    self.request_commit(shared, host, Urgency::Deferred);
                }
                Effect::ApplyDecision { attempt, decision, amendment } => {
                    self.apply_decision(shared, host, attempt, decision, amendment)
                }
            }
        }
    }

    fn pass_gate(&mut self, shared: &mut Shared, host: &mut Host, gate: Gate, gated: Gated) {
        match gate {
            Gate::Open => release(shared, host, gated),
            Gate::Commit => self.after_commit(shared, host, Urgency::Immediate, gated),
            Gate::DeferredCommit => self.after_commit(shared, host, Urgency::Deferred, gated),
        }
    }

    /// The locks are released before the decision is committed. Whatever depends on that is in the same or a later
    /// entry, and if the entry is lost, the next leader learns the same decision from the acceptors.
    fn apply_decision(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        attempt: AttemptId,
        decision: Decision,
        amendment: Option<Bytes>,
    ) {
        let holder = self.locks.remove(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        self.recovery_deadlines.remove(&attempt);
        host.timelines.write_row(self.timeline, get_attempt_key(KeySpace::Prepared, attempt), Row::default());
        if let Decision::Commit(timestamp) = decision {
            let amended = amendment.map(|amendment| apply_amendment(&holder.work, &amendment));
            self.apply_work(shared, host, amended.as_ref().unwrap_or(&holder.work), holder.timestamp, timestamp);
        }
        self.request_commit(shared, host, Urgency::Deferred);
        self.ship_released_messages(shared, host, &holder.work);
        self.wake_waiters(shared, host, holder.waiters);
    }
}
