//! Upgrades every object of a deploy's source generations, each in a transaction of its own.
//!
//! The class counts are the only durable progress: a vat gets passes until they are 0. An upgrade checks the object's
//! header in its own transaction, so one that is repeated, or that a call has preceded, changes nothing.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    DeployNumber, ErrorCode, InvocationKind, Reference, SessionId, TimelineId,
    client::ResponseBody,
    migration::{BackfillReport, MAX_REPORTED_FAILURE_COUNT, ObjectFailure},
};
use vatline_value::Value;

use super::describe_failure;
use crate::{
    Host,
    claim::{BACKFILL_SESSION_SUFFIX, Claim, Retention},
    executor::ScanTask,
    outcomes::OutcomeId,
    scan::{Continuation, ScanJob, Selection},
};

/// The time between two passes of one vat doubles from this.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(60);

pub(super) struct Backfill {
    pub deploy: DeployNumber,
    sessions: blake3::OutputReader,
    /// The led vats that have had a pass, until a sweep finds their counts to be 0.
    vats: BTreeMap<TimelineId, VatProgress>,
    /// Each with the session of the pass in which it last failed.
    failures: BTreeMap<Reference, (SessionId, ObjectFailure)>,
    scanned_row_count: u64,
}

#[derive(Default)]
struct VatProgress {
    /// Of the last pass, or of the current one if that has more.
    failed_count: u64,
    backoff: Duration,
    next_pass_at: Duration,
}

/// The upgrades of one pass have consecutive ids, so that their outcomes compress into one row.
pub(super) struct BackfillPass {
    session: SessionId,
    next_number: u64,
    /// Those of upgrades that have ended without an outcome.
    unused_claims: Vec<Claim>,
    failed_count: u64,
}

impl Backfill {
    pub fn new(deploy: DeployNumber, seed: &[u8; 32]) -> Self {
        let sessions = blake3::Hasher::new_keyed(seed).finalize_xof();
        Self { deploy, sessions, vats: BTreeMap::new(), failures: BTreeMap::new(), scanned_row_count: 0 }
    }

    pub fn reset_backoff(&mut self) {
        for progress in self.vats.values_mut() {
            (progress.backoff, progress.next_pass_at) = (Duration::ZERO, Duration::ZERO);
        }
    }

    pub fn create_report(&self) -> BackfillReport {
        BackfillReport {
            scanned_row_count: self.scanned_row_count,
            failed_count: self.vats.values().map(|progress| progress.failed_count).sum(),
            failures: self.failures.values().map(|(_, failure)| failure.clone()).collect(),
        }
    }

    fn remove_vat(&mut self, vat: TimelineId) {
        if self.vats.remove(&vat).is_some() {
            self.failures.retain(|object, _| object.timeline != vat);
        }
    }
}

impl ScanJob for Backfill {
    type PassState = BackfillPass;

    const NEEDS_SYNCHRONIZATION: bool = false;

    fn start_pass(&mut self, host: &mut Host, selection: &Selection, vat: TimelineId) -> Option<BackfillPass> {
        if !selection.iter_object_counts(host, vat).any(|object_count| object_count > 0) {
            self.remove_vat(vat);
            return None;
        }
        (host.now.monotonic >= self.vats.entry(vat).or_default().next_pass_at).then(|| {
            let mut session = SessionId([0; 16]);
            self.sessions.fill(&mut session.0);
            session.0[16 - BACKFILL_SESSION_SUFFIX.len()..].copy_from_slice(BACKFILL_SESSION_SUFFIX);
            BackfillPass { session, next_number: 0, unused_claims: Vec::new(), failed_count: 0 }
        })
    }

    fn record_page(&mut self, vat: TimelineId, row_count: u64) {
        if self.vats.get(&vat).is_none_or(|progress| progress.backoff.is_zero()) {
            self.scanned_row_count += row_count;
        }
    }

    fn create_task(&mut self, pass: &mut BackfillPass, object: Reference) -> ScanTask {
        let claim = pass.unused_claims.pop().unwrap_or_else(|| {
            let id = OutcomeId::Numbered { session: pass.session, number: pass.next_number };
            pass.next_number += 1;
            Claim::Outcome { id, retention: Retention::UntilAcknowledged }
        });
        let arguments = Value::encode_array(&[object.into()]).expect("a reference is a valid value");
        ScanTask { kind: InvocationKind::Upgrade, object, method: "migrate".into(), arguments, claim: Some(claim) }
    }

    fn handle_answer(
        &mut self,
        pass: &mut BackfillPass,
        selection: &Selection,
        task: &ScanTask,
        answer: ResponseBody,
    ) -> Continuation {
        let failure = match answer {
            // Backpressure, such as that of a full outbox, says nothing about the object.
            ResponseBody::Refused(failure) if failure.code == ErrorCode::Overloaded => return Continuation::Retry,
            ResponseBody::Refused(failure) => {
                pass.unused_claims.extend(task.claim);
                failure
            }
            ResponseBody::Aborted { failure, .. } => failure,
            // If the upgrade has not committed, the counts lead to another pass.
            _ => {
                self.failures.remove(&task.object);
                return Continuation::Done;
            }
        };
        pass.failed_count += 1;
        let progress = self.vats.entry(task.object.timeline).or_default();
        progress.failed_count = progress.failed_count.max(pass.failed_count);
        if self.failures.len() < MAX_REPORTED_FAILURE_COUNT || self.failures.contains_key(&task.object) {
            self.failures.insert(task.object, (pass.session, describe_failure(selection, &task.object, failure)));
        }
        Continuation::Done
    }

    fn finish_pass(&mut self, now: Duration, vat: TimelineId, pass: BackfillPass) {
        self.failures.retain(|object, (session, _)| object.timeline != vat || *session == pass.session);
        let progress = self.vats.entry(vat).or_default();
        let backoff = (progress.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        *progress = VatProgress { failed_count: pass.failed_count, backoff, next_pass_at: now + backoff };
    }

    fn handle_leadership_loss(&mut self, vat: TimelineId) {
        self.remove_vat(vat);
    }
}
