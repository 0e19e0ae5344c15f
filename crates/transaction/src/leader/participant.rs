//! Connects the Paxos Commit [`vatline_commit::ResourceManager`] of a timeline to its rows, locks and timers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use vatline_commit::{
    Admission, AttemptId, CommitMessage, Conclusion, Decision, Descriptor, Effect, Gate, HolderMessage, Outgoing,
    PreparedVote,
};
use vatline_model::{Key, KeySpace, Now, Row, TimelineId, Timestamp, Urgency, admin::transaction::PreparedAttempt};

use super::{Freshness, Gated, Leader, locks::Owner};
use crate::{
    Host,
    cells::Footprint,
    codec::{encode_row, get_attempt_key},
    router::Health,
    services::Services,
    timers::LeaderTimer,
    wire::{Body, Prepare, Refusal, Reply, Request, Routed},
};

/// Follows the id in the keys of a [`PreparedRecord`] and of a [`vatline_commit::Record`].
pub(super) const ATTEMPT_TAG: u8 = 3;

pub(super) fn get_prepared_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Prepared, attempt).with_suffix(&[ATTEMPT_TAG])
}

pub(super) fn get_record_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Acceptor, attempt).with_suffix(&[ATTEMPT_TAG])
}

/// The value of a row in [`KeySpace::Prepared`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PreparedRecord {
    pub vote: PreparedVote,
    pub footprint: Arc<Footprint>,
}

impl Leader {
    pub fn handle_prepare(&mut self, services: &mut Services, host: &mut Host, prepare: Prepare) {
        let attempt = prepare.descriptor.id;
        // Nothing waits for `Finished`, so this node would not notice that its route to the root leads to a failed node.
        services.router.suggest_leader(prepare.descriptor.get_root(), attempt.executor);
        if prepare.part_count > 0 {
            return self.handle_large_prepare(services, host, prepare);
        }
        let mut effects = Vec::new();
        host.timelines.close_full_entry(self.timeline);
        self.raise_horizon(services, host);
        if self.manager.admit_prepare(attempt, &mut effects) == Admission::Answered {
            return self.execute_effects(services, host, effects);
        }
        if let Err(refusal) =
            self.check_attempt(services, host, &prepare.footprint, prepare.priority, Freshness::Unknown)
        {
            return self.vote_aborted(services, host, attempt, refusal);
        }
        let timestamp = services.clock.tick(host.now);
        self.locks.insert_prepared(attempt, timestamp, prepare.footprint.clone(), host.now.monotonic);
        self.vote_prepared(services, host, prepare, timestamp);
    }

    /// The attempt has just been admitted and validated, and holds its locks.
    pub(super) fn vote_prepared(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        prepare: Prepare,
        timestamp: Timestamp,
    ) {
        let Prepare { descriptor, participant_index, footprint, timeout_extension_ms, .. } = prepare;
        let (attempt, mut effects) = (descriptor.id, Vec::new());
        let record = PreparedRecord { vote: PreparedVote { descriptor, participant_index, timestamp }, footprint };
        host.timelines.insert_row(self.timeline, get_prepared_key(attempt), encode_row(&record));
        self.manager.vote_prepared(record.vote, &mut effects);
        let timeout =
            services.add_jitter(services.timeouts().recovery) + Duration::from_millis(timeout_extension_ms.into());
        self.schedule(services, host, timeout, LeaderTimer::Recover(attempt));
        self.execute_effects(services, host, effects);
    }

    pub(super) fn vote_aborted(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        refusal: Refusal,
    ) {
        services.router.reply(attempt.executor, Reply::Refusal { attempt, timeline: self.timeline, refusal });
        let mut effects = Vec::new();
        self.manager.vote_aborted(attempt, &mut effects);
        self.execute_effects(services, host, effects);
    }

    pub fn handle_commit_message(&mut self, services: &mut Services, host: &mut Host, message: CommitMessage) {
        let mut effects = Vec::new();
        host.timelines.close_full_entry(self.timeline);
        self.raise_horizon(services, host);
        let requested = match message {
            CommitMessage::Recover { attempt } | CommitMessage::RequestDecision { attempt, .. } => Some(attempt),
            _ => None,
        };
        if let CommitMessage::Recover { attempt } | CommitMessage::Decide { attempt, .. } = message {
            self.discard_upload(attempt);
        }
        self.manager.handle_message(message, &mut effects);
        self.execute_effects(services, host, effects);
        if let Some(attempt) = requested.filter(|attempt| !self.recovery_deadlines.contains_key(attempt)) {
            self.schedule_next_ballot(services, host, attempt);
        }
    }

    pub(super) fn recover_attempt(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        let is_superseded =
            self.recovery_deadlines.get(&attempt).is_some_and(|&deadline| host.now.monotonic < deadline);
        if is_superseded || !self.has_voted(attempt) {
            return;
        }
        services.counters.recoveries_total += 1;
        let mut effects = Vec::new();
        self.manager.continue_recovery(attempt, &mut effects);
        self.execute_effects(services, host, effects);
        self.schedule_next_ballot(services, host, attempt);
    }

    /// Prepares for the failure of a ballot that has just started.
    fn schedule_next_ballot(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        let Some(vote) = self.manager.get_vote(attempt) else { return };
        let Descriptor { participants, acceptors, .. } = vote.descriptor.clone();
        // The root polls the participants. Any other needs their health only to name the cause of a lasting doubt.
        let needs_participants = if acceptors[0] == self.timeline {
            self.manager.is_polling(attempt)
        } else {
            self.lacks_evidence(services, host.now, attempt)
        };
        for timeline in needs_participants.then(|| participants.to_vec()).into_iter().flatten().chain(acceptors) {
            services.router.probe_timeline(host, timeline);
        }
        let interval = self.compute_recovery_interval(services, host, attempt);
        self.recovery_deadlines.insert(attempt, host.now.monotonic + interval);
        self.schedule(services, host, interval, LeaderTimer::Recover(attempt));
    }

    /// The interval grows with the age, so that ballots stop interrupting each other however slow the network is.
    pub(super) fn compute_recovery_interval(
        &mut self,
        services: &mut Services,
        host: &Host,
        attempt: AttemptId,
    ) -> Duration {
        let grant = self.locks.get_grant(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        let age = (host.now.monotonic - grant.time).min(Duration::from_secs(4));
        services.add_jitter((services.timeouts().ballot_interval).max(age / 4))
    }

    pub(super) fn inquire_attempt(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) {
        if !self.manager.has_record(attempt) {
            return;
        }
        let mut effects = Vec::new();
        self.manager.inquire(attempt, &mut effects);
        for effect in &effects {
            if let Effect::Send(Outgoing::Timeline(timeline, _), _) = effect {
                services.router.probe_timeline(host, *timeline);
            }
        }
        self.execute_effects(services, host, effects);
        self.schedule(services, host, services.timeouts().inquiry, LeaderTimer::Inquire(attempt));
    }

    /// Returns true if the recovery of `attempt` has found no holder for a long time, so that it needs every participant.
    fn lacks_evidence(&mut self, services: &Services, now: Now, attempt: AttemptId) -> bool {
        let grant = self.locks.get_grant(Owner::Prepared(attempt)).expect("a prepared attempt holds locks");
        self.manager.is_polling(attempt) && now.monotonic > grant.time + services.timeouts().unavailability
    }

    /// Returns the unavailable timelines without which the attempt that `owner` is cannot be decided.
    pub(super) fn find_lost_acceptors(
        &mut self,
        services: &Services,
        now: Now,
        owner: Owner,
    ) -> Option<Vec<TimelineId>> {
        let grant = self.locks.get_grant(owner)?;
        if let Some(lock) = &grant.stream {
            let mut lost = lock.stream.list_acceptors();
            lost.extend(Some(lock.stream.sequencer).filter(|sequencer| !lost.contains(sequencer)));
            lost.retain(|&timeline| services.router.get_health(timeline) == Health::Unavailable);
            let is_overdue = now.monotonic > grant.time + services.timeouts().unavailability * 2;
            return (is_overdue && !lost.is_empty()).then_some(lost);
        }
        let Owner::Prepared(attempt) = owner else { return None };
        let (mut participants, mut acceptors) = self.list_timelines(attempt)?;
        let is_lost = |timeline: &TimelineId| services.router.get_health(*timeline) == Health::Unavailable;
        participants.retain(is_lost);
        acceptors.retain(is_lost);
        if acceptors.len() >= vatline_commit::QUORUM_SIZE {
            return Some(acceptors);
        }
        (!participants.is_empty() && self.lacks_evidence(services, now, attempt)).then_some(participants)
    }

    /// Returns the participants and the acceptors of `attempt`, if it is prepared here outside a stream.
    fn list_timelines(&self, attempt: AttemptId) -> Option<(Vec<TimelineId>, Vec<TimelineId>)> {
        if let Some(PreparedVote { descriptor, .. }) = self.manager.get_vote(attempt) {
            return Some((descriptor.participants.to_vec(), descriptor.acceptors.to_vec()));
        }
        let instance = self.legacy_manager.as_ref()?.get_instance(attempt)?;
        Some((instance.participants.to_vec(), instance.acceptors.to_vec()))
    }

    /// Unlike [`Self::list_prepared`], it includes the decided attempts that are being applied in parts.
    pub fn iter_unapplied_attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.locks.iter_prepared().map(|(attempt, _)| attempt)
    }

    pub fn list_prepared(&self, now: Now) -> impl Iterator<Item = PreparedAttempt> {
        self.locks.iter_prepared().filter_map(move |(attempt, grant)| {
            let (participants, acceptors) = match &grant.stream {
                Some(lock) => (
                    BTreeSet::from([self.timeline, lock.stream.sequencer]).into_iter().collect(),
                    lock.stream.list_acceptors(),
                ),
                None => self.list_timelines(attempt)?,
            };
            Some(PreparedAttempt {
                timeline: self.timeline,
                start: attempt.start,
                age_ms: now.monotonic.saturating_sub(grant.time).as_millis() as u64,
                participants,
                acceptors,
            })
        })
    }

    /// Spares executors their timeout for the votes that end with this leadership.
    pub(super) fn notify_executors(&self, services: &mut Services) {
        let mut unsent = BTreeSet::new();
        for (_, gated) in &self.gated {
            match gated {
                Gated::Body(_, Body::Holder { message: HolderMessage::Vote { attempt, .. }, .. }) => {
                    unsent.insert(*attempt);
                }
                &Gated::Reply(executor, Reply::Concluded { attempt, .. }) => {
                    services.router.reply(executor, Reply::Concluded { attempt, conclusion: Conclusion::Unknown });
                }
                &Gated::Reply(executor, Reply::BranchPrepared { attempt, timeline, .. }) => {
                    let refusal = crate::wire::Refusal::Conflict(Vec::new());
                    services.router.reply(executor, Reply::StreamRefusal { attempt, timeline, refusal });
                }
                _ => {}
            }
        }
        // To the next leader this is a duplicate of the prepare, which the network could also have made.
        for (attempt, grant) in self.locks.iter_prepared().filter(|(attempt, _)| unsent.contains(attempt)) {
            let Some(PreparedVote { descriptor, participant_index, .. }) = self.manager.get_vote(attempt).cloned()
            else {
                continue;
            };
            if grant.stored_part_count > 0 {
                services.router.reply(attempt.executor, Reply::Concluded { attempt, conclusion: Conclusion::Unknown });
                continue;
            }
            let prepare = Prepare {
                descriptor,
                participant_index,
                part_count: 0,
                timeout_extension_ms: 0,
                priority: attempt,
                footprint: grant.footprint.clone(),
            };
            let routed = Routed {
                timeline: self.timeline,
                origin: attempt.executor,
                forward_count: 0,
                request: Request::Prepare(prepare),
            };
            services.router.send(attempt.executor, Body::Bounce(routed), false);
        }
    }

    /// Returns true if `attempt` is prepared here.
    pub fn has_voted(&self, attempt: AttemptId) -> bool {
        self.manager.get_vote(attempt).is_some()
    }

    pub fn get_acceptor_record_count(&self) -> usize {
        self.manager.get_record_count() + self.legacy_manager.as_ref().map_or(0, |manager| manager.get_record_count())
    }

    fn raise_horizon(&mut self, services: &mut Services, host: &Host) {
        let lag = services.settings.horizon_lag.as_nanos() as u64;
        let horizon = services.clock.tick(host.now).0.saturating_sub(lag);
        // Raising it in steps spares most messages the cache misses of looking at the oldest closed attempts.
        if horizon > self.manager.get_horizon().0 + lag / 2 {
            // A large prepare is not late if its first part was not.
            let unvalidated = self.large_footprints.iter().flat_map(|large| large.iter_unvalidated());
            let horizon = unvalidated.fold(horizon, |horizon, attempt| horizon.min(attempt.start.0 - 1));
            self.manager.raise_horizon(Timestamp(horizon));
        }
    }

    pub(super) fn execute_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Send(outgoing, gate) => {
                    let gated = Gated::from_outgoing(services, outgoing, gate == Gate::DeferredCommit);
                    self.send_through_gate(services, host, gate, gated);
                }
                Effect::StoreRecord { record, is_new } => {
                    let (attempt, key) = (record.attempt, get_record_key(record.attempt));
                    if is_new {
                        host.timelines.insert_row(self.timeline, key, encode_row(&record));
                        self.schedule(services, host, services.timeouts().inquiry, LeaderTimer::Inquire(attempt));
                    } else {
                        host.timelines.write_row(self.timeline, key, encode_row(&record));
                    }
                }
                Effect::DeleteRecord { attempt } => {
                    host.timelines.write_row(self.timeline, get_record_key(attempt), Row::default());
                    self.request_commit(services, host, Urgency::Deferred);
                }
                Effect::ApplyDecision { attempt, decision } => {
                    self.recovery_deadlines.remove(&attempt);
                    let is_reversal = decision == Decision::Abort && self.classify_abort(host, attempt);
                    host.timelines.write_row(self.timeline, get_prepared_key(attempt), Row::default());
                    self.release_prepared(services, host, attempt, decision.get_timestamp(), |_| None);
                    if is_reversal {
                        self.record_reversal(services, host, attempt.start);
                    }
                }
            }
        }
    }

    pub(super) fn send_through_gate(&mut self, services: &mut Services, host: &mut Host, gate: Gate, gated: Gated) {
        match gate {
            Gate::Open => gated.release(services, host),
            Gate::Commit => self.after_commit(services, host, Urgency::Immediate, gated),
            Gate::DeferredCommit => self.after_commit(services, host, Urgency::Deferred, gated),
        }
    }
}
