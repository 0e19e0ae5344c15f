//! Connects the Paxos Commit [`vatline_commit::Site`] of a timeline to its rows, locks and timers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_commit::{Admission, AttemptId, CommitMessage, Decision, Effect, Gate, PreparedVote, Report};
use vatline_model::{KeySpace, Now, Row, TimelineId, Timestamp, Urgency, admin::transaction::PreparedAttempt};

use super::{Freshness, Gated, Leader, linked_amendment::apply_linked_amendment, locks::Owner};
use crate::{
    Host,
    cells::Work,
    codec::{encode_row, get_attempt_key},
    router::Health,
    shared::Shared,
    timers::LeaderTimer,
    wire::{Body, Prepare, Reply, Request, Routed},
};

/// The value of a row in [`KeySpace::Prepared`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PreparedRecord {
    pub vote: PreparedVote,
    pub work: Arc<Work>,
}

impl Leader {
    pub fn handle_prepare(&mut self, shared: &mut Shared, host: &mut Host, prepare: Prepare) {
        let Prepare { descriptor, participant_index, priority, work, acceptor_leaders } = prepare;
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
            let checked = self.check_attempt(shared, host, &work, priority, Freshness::Unknown);
            let timeout = shared.add_jitter(shared.settings.recovery_timeout);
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

    pub(super) fn recover_attempt(&mut self, shared: &mut Shared, host: &mut Host, attempt: AttemptId) {
        let is_superseded =
            self.recovery_deadlines.get(&attempt).is_some_and(|&deadline| host.now.monotonic < deadline);
        if is_superseded || !self.has_voted(attempt) {
            return;
        }
        shared.counters.recoveries_total += 1;
        let mut effects = Vec::new();
        self.site.start_recovery(attempt, &mut effects);
        self.execute_effects(shared, host, effects);
        self.schedule_next_ballot(shared, host, attempt);
    }

    /// Prepares for the failure of a ballot that has just started.
    fn schedule_next_ballot(&mut self, shared: &mut Shared, host: &mut Host, attempt: AttemptId) {
        let Some(vote) = self.site.get_vote(attempt) else { return };
        for acceptor in vote.descriptor.acceptors {
            shared.probe_timeline(host, acceptor);
        }
        let interval = self.compute_recovery_interval(shared, host, attempt);
        self.recovery_deadlines.insert(attempt, host.now.monotonic + interval);
        self.schedule(shared, host, interval, LeaderTimer::Recover(attempt));
    }

    /// The interval grows with the age, so that ballots stop interrupting each other however slow the network is.
    pub(super) fn compute_recovery_interval(
        &mut self,
        shared: &mut Shared,
        host: &Host,
        attempt: AttemptId,
    ) -> Duration {
        let holder = self.locks.get_holder(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        let age = (host.now.monotonic - holder.time).min(Duration::from_secs(4));
        shared.add_jitter((shared.settings.recovery_timeout / 3).max(age / 4))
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
    pub(super) fn find_lost_acceptors(&mut self, shared: &Shared, now: Now, owner: Owner) -> Option<Vec<TimelineId>> {
        let holder = self.locks.get_holder(owner)?;
        if let Some(lock) = &holder.stream {
            // Nothing watches mirrors, so their failure shows only in the age of the lock.
            let mut lost = vec![lock.stream.sequencer, TimelineId::DIRECTORY];
            lost.retain(|&timeline| shared.router.get_health(timeline) == Health::Unavailable);
            let is_overdue = now.monotonic > holder.time + shared.settings.unavailability_timeout * 2;
            return (is_overdue && !lost.is_empty()).then_some(lost);
        }
        let Owner::Prepared(attempt) = owner else { return None };
        let acceptors = self.site.get_vote(attempt)?.descriptor.acceptors.into_iter();
        let lost: Vec<_> =
            acceptors.filter(|&acceptor| shared.router.get_health(acceptor) == Health::Unavailable).collect();
        (lost.len() >= vatline_commit::QUORUM_SIZE).then_some(lost)
    }

    pub fn list_prepared(&self, now: Now) -> impl Iterator<Item = PreparedAttempt> {
        self.locks.iter_prepared().filter_map(move |(attempt, holder)| {
            let (participants, acceptors) = match &holder.stream {
                Some(lock) => (
                    BTreeSet::from([self.timeline, lock.stream.sequencer]).into_iter().collect(),
                    vec![TimelineId::DIRECTORY],
                ),
                None => {
                    let descriptor = &self.site.get_vote(attempt)?.descriptor;
                    (descriptor.participants.to_vec(), descriptor.acceptors.to_vec())
                }
            };
            Some(PreparedAttempt {
                timeline: self.timeline,
                start: attempt.start,
                age_ms: now.monotonic.saturating_sub(holder.time).as_millis() as u64,
                participants,
                acceptors,
            })
        })
    }

    /// Spares executors their timeout for the votes that end with this leadership.
    pub(super) fn notify_executors(&self, shared: &mut Shared) {
        let mut unaccepted: Vec<AttemptId> = self.site.iter_tallied_attempts().collect();
        let mut unsent = BTreeSet::new();
        for (_, gated) in &self.gated {
            match gated {
                Gated::Send { request: Request::Commit(CommitMessage::Vote { attempt, .. }), .. } => {
                    unsent.insert(*attempt);
                }
                Gated::Reply(_, Reply::Report { attempt, .. }) => unaccepted.push(*attempt),
                &Gated::Reply(executor, Reply::BranchPrepared { attempt, timeline, .. }) => {
                    let refusal = crate::wire::Refusal::Conflict(Vec::new());
                    shared.reply(executor, Reply::StreamRefusal { attempt, timeline, refusal });
                }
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

    pub(super) fn pass_gate(&mut self, shared: &mut Shared, host: &mut Host, gate: Gate, gated: Gated) {
        match gate {
            Gate::Open => gated.release(shared, host),
            Gate::Commit => self.after_commit(shared, host, Urgency::Immediate, gated),
            Gate::DeferredCommit => self.after_commit(shared, host, Urgency::Deferred, gated),
        }
    }

    fn apply_decision(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        attempt: AttemptId,
        decision: Decision,
        amendment: Option<Bytes>,
    ) {
        self.recovery_deadlines.remove(&attempt);
        host.timelines.write_row(self.timeline, get_attempt_key(KeySpace::Prepared, attempt), Row::default());
        let committed_at = if let Decision::Commit(timestamp) = decision { Some(timestamp) } else { None };
        self.release_prepared(shared, host, attempt, committed_at, |work| {
            *work = Arc::new(apply_linked_amendment(work, &amendment?));
            None
        });
    }
}
