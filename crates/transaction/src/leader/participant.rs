//! Connects the Paxos Commit [`vatline_commit::ResourceManager`] of a timeline to its rows, locks and timers.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use vatline_commit::{
    Acceptor, Admission, AttemptId, CommitMessage, Decision, Effect, Gate, Outgoing, PreparedVote, Report,
};
use vatline_model::{
    Key, KeySpace, Now, Row, TimelineId, Timestamp, Urgency, admin::transaction::PreparedAttempt, decode_counter,
};

use super::{
    Freshness, Gated, Leader,
    branches::{BRANCH_TAG, BranchRecord},
    large_footprints::restore_parts,
    legacy::decode_polled_footprints,
    locks::{LockGrant, Owner},
};
use crate::{
    Host,
    cells::Footprint,
    codec::{decode_row, decode_tagged_rows, encode_row, get_attempt_key},
    router::Health,
    services::Services,
    timers::LeaderTimer,
    wire::{Prepare, Refusal, Reply},
};

/// Bounds the rows in a refusal.
const MAX_RETURNED_BYTES: usize = 4096;
/// Follows the id in the keys of a [`PreparedRecord`] and of its [`Acceptor`].
pub(super) const ATTEMPT_TAG: u8 = 8;
/// The same for a [`vatline_commit::Record`].
pub(super) const RECORD_TAG: u8 = 9;

pub(super) fn get_prepared_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Prepared, attempt).with_suffix(&[ATTEMPT_TAG])
}

pub(crate) fn get_record_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Acceptor, attempt).with_suffix(&[RECORD_TAG])
}

pub(super) fn get_acceptor_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Acceptor, attempt).with_suffix(&[ATTEMPT_TAG])
}

/// Returns `vote` with its acceptor from the sorted `rows`.
pub(super) fn restore_vote(vote: &PreparedVote, rows: &[(Key, Row)]) -> (PreparedVote, Acceptor) {
    let acceptor_key = get_acceptor_key(vote.descriptor.id);
    let index = rows.binary_search_by(|(key, _)| key.cmp(&acceptor_key)).ok();
    (vote.clone(), index.and_then(|index| decode_row(&rows[index].1)).unwrap_or_default())
}

/// The value of a row in [`KeySpace::Prepared`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct PreparedRecord {
    pub vote: PreparedVote,
    pub footprint: Arc<Footprint>,
}

impl Leader {
    /// Returns the footprints of the attempts and branches that are prepared in `rows`, each with its
    /// [`crate::PreparedTurn::accepted_commit`] and [`crate::PreparedTurn::sequencer`]. `rows` is sorted.
    pub fn decode_prepared_footprints(
        rows: &[(Key, Row)],
    ) -> Vec<(Arc<Footprint>, Option<Timestamp>, Option<TimelineId>)> {
        let find_accepted_commit = |vote: &PreparedVote| restore_vote(vote, rows).1.accepted?.1.get_timestamp();
        let attempts = decode_tagged_rows(rows, KeySpace::Prepared, Some(ATTEMPT_TAG))
            .map(|PreparedRecord { vote, footprint }| (vote.descriptor.id, footprint, find_accepted_commit(&vote)))
            .chain(decode_polled_footprints(rows).map(|(attempt, footprint)| (attempt, footprint, None)))
            .map(|(attempt, footprint, commit)| (restore_parts(attempt, footprint, rows).0, commit, None));
        let branches = decode_tagged_rows::<BranchRecord>(rows, KeySpace::Prepared, Some(BRANCH_TAG));
        attempts.chain(branches.map(|record| (record.footprint, None, Some(record.vote.stream.sequencer)))).collect()
    }

    /// Locks the footprint of a stored vote, with its parts in the sorted `rows`.
    pub(super) fn restore_locks(
        &mut self,
        host: &Host,
        attempt: AttemptId,
        timestamp: Timestamp,
        footprint: Arc<Footprint>,
        rows: &[(Key, Row)],
    ) {
        let (footprint, stored_part_count) = restore_parts(attempt, footprint, rows);
        let grant = LockGrant::new(footprint, timestamp, host.now.monotonic);
        self.locks.insert(Owner::Prepared(attempt), LockGrant { stored_part_count, ..grant });
    }

    pub fn handle_prepare(&mut self, services: &mut Services, host: &mut Host, prepare: Prepare) {
        let attempt = prepare.descriptor.id;
        services.router.suggest_leader(prepare.descriptor.root, attempt.executor);
        if prepare.part_count > 0 {
            return self.handle_large_prepare(services, host, prepare);
        }
        if !self.admit_prepare(services, host, attempt) {
            return;
        }
        match self.check_attempt(services, host, &prepare.footprint, prepare.priority, Freshness::Unknown) {
            Ok(()) => self.lock_and_vote(services, host, prepare),
            Err(refusal) => {
                let rows = self.list_exhausted_rows(host, &prepare.footprint, &refusal).unwrap_or_default();
                self.refuse_attempt(services, host, attempt, refusal, rows)
            }
        }
    }

    /// Like [`Self::handle_prepare`], for a footprint that has been executed on this leader's rows and has passed
    /// [`Self::check_attempt`], both in this step.
    pub fn prepare_checked_attempt(&mut self, services: &mut Services, host: &mut Host, prepare: Prepare) {
        services.record_own_prepare(host, self.timeline);
        if self.admit_prepare(services, host, prepare.descriptor.id) {
            self.lock_and_vote(services, host, prepare);
        }
    }

    /// Returns true if `attempt` is new, and otherwise answers it.
    fn admit_prepare(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId) -> bool {
        let mut effects = Vec::new();
        host.timelines.close_full_entry(self.timeline);
        self.raise_horizon(services, host);
        let admission = self.manager.admit_prepare(attempt, &mut effects);
        self.execute_effects(services, host, effects);
        admission == Admission::New
    }

    fn lock_and_vote(&mut self, services: &mut Services, host: &mut Host, prepare: Prepare) {
        let timestamp = services.clock.tick(host.now);
        self.locks.insert_prepared(prepare.descriptor.id, timestamp, prepare.footprint.clone(), host.now.monotonic);
        self.vote_prepared(services, host, prepare, timestamp);
    }

    /// Returns the rows that `refusal` names, if each has a counter that `footprint` alone would take out of its bounds.
    fn list_exhausted_rows(
        &self,
        host: &mut Host,
        footprint: &Footprint,
        refusal: &Refusal,
    ) -> Option<Vec<(Key, Row)>> {
        let Refusal::Conflict(refused_rows) = refusal else { return None };
        let read_row = |(key, is_hot): &(Key, bool)| {
            let row = (!is_hot).then(|| host.timelines.read_row(self.timeline, key))?;
            let is_exhausted = footprint.get_row(key)?.iter_additions().any(|(column, addition)| {
                let value = decode_counter(row.get_column(column));
                !addition.fits(value, value)
            });
            (is_exhausted && refused_rows.len() * row.get_byte_count() <= MAX_RETURNED_BYTES)
                .then(|| (key.clone(), row))
        };
        refused_rows.iter().map(read_row).collect()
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
        let timeout = services.add_jitter(services.timeouts().recovery);
        self.schedule(
            services,
            host,
            timeout,
            LeaderTimer::CheckExecutor { attempt, extension_ms: timeout_extension_ms },
        );
        self.execute_effects(services, host, effects);
    }

    pub(super) fn vote_aborted(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        refusal: Refusal,
    ) {
        self.refuse_attempt(services, host, attempt, refusal, Vec::new());
    }

    /// With `rows`, the executor needs no reservation, and so does not wait for the conflicts of other participants.
    fn refuse_attempt(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        refusal: Refusal,
        rows: Vec<(Key, Row)>,
    ) {
        let (gate, mut effects) = (if rows.is_empty() { Gate::Commit } else { Gate::Open }, Vec::new());
        services.router.reply(attempt.executor, Reply::Refusal { attempt, timeline: self.timeline, refusal, rows });
        self.manager.vote_aborted(attempt, gate, &mut effects);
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
        if let CommitMessage::Accept { attempt, .. } = message
            && let Some(grant) = self.locks.get_grant(Owner::Prepared(attempt))
        {
            grant.proposed_at.get_or_insert(host.now.monotonic);
        }
        self.manager.handle_message(message, &mut effects);
        self.execute_effects(services, host, effects);
        if let Some(attempt) = requested.filter(|attempt| !self.recovery_deadlines.contains_key(attempt)) {
            self.recover_attempt(services, host, attempt);
        }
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
        if self.has_voted(attempt) {
            return (!participants.is_empty() && !acceptors.is_empty()).then(|| [acceptors, participants].concat());
        } else if acceptors.len() >= vatline_commit::QUORUM_SIZE {
            return Some(acceptors);
        }
        (!participants.is_empty() && self.legacy_manager.as_ref()?.is_polling(attempt)).then_some(participants)
    }

    /// Returns the participants of `attempt` and its witness or legacy acceptors, if it is prepared here outside a stream.
    fn list_timelines(&self, attempt: AttemptId) -> Option<(Vec<TimelineId>, Vec<TimelineId>)> {
        if let Some(PreparedVote { descriptor, .. }) = self.manager.get_vote(attempt) {
            return Some((descriptor.participants.to_vec(), vec![TimelineId::DIRECTORY]));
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
        for (_, gated) in &self.gated {
            match *gated {
                Gated::Reply(executor, Reply::Commit { attempt, .. } | Reply::Concluded { attempt, .. }) => {
                    services.router.reply(executor, Reply::Commit { attempt, report: Report::Interrupted });
                }
                Gated::Reply(executor, Reply::BranchPrepared { attempt, timeline, .. }) => {
                    let refusal = crate::wire::Refusal::Conflict(Vec::new());
                    services.router.reply(executor, Reply::StreamRefusal { attempt, timeline, refusal });
                }
                _ => {}
            }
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
        let lag = services.timeouts().horizon_lag.as_nanos() as u64;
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
                Effect::Send(outgoing @ Outgoing::Executor(..), Gate::Commit) => {
                    self.after_paced_commit(services, host, Gated::from_outgoing(outgoing, false))
                }
                Effect::Send(outgoing, gate) => {
                    let gated = Gated::from_outgoing(outgoing, gate == Gate::DeferredCommit);
                    self.send_through_gate(services, host, gate, gated);
                }
                Effect::StoreAcceptor { attempt, acceptor, is_new: true } => {
                    host.timelines.insert_row(self.timeline, get_acceptor_key(attempt), encode_row(&acceptor));
                }
                Effect::StoreAcceptor { attempt, acceptor, is_new: false } => {
                    let key = get_acceptor_key(attempt);
                    let row = super::cut_rows::encode_changed_acceptor(
                        &acceptor,
                        &host.timelines.read_row(self.timeline, &key),
                    );
                    host.timelines.write_row(self.timeline, key, row);
                }
                Effect::StoreRecord { record, .. } => {
                    host.timelines.write_row(self.timeline, get_record_key(record.attempt), encode_row(&record));
                    self.schedule(services, host, services.timeouts().inquiry, LeaderTimer::Inquire(record.attempt));
                }
                Effect::DeleteRecord { attempt } => {
                    host.timelines.write_row(self.timeline, get_record_key(attempt), Row::default());
                    self.request_commit(services, host, Urgency::Deferred);
                }
                Effect::ApplyDecision { attempt, decision, is_recovered } => {
                    self.recovery_deadlines.remove(&attempt);
                    host.timelines.write_row(self.timeline, get_acceptor_key(attempt), Row::default());
                    host.timelines.write_row(self.timeline, get_prepared_key(attempt), Row::default());
                    self.release_prepared(services, host, attempt, decision.get_timestamp(), |_| None);
                    if is_recovered && decision == Decision::Abort {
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
