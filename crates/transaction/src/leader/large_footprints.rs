//! Receives, validates and applies the footprints that exceed `max_step_cost`, one part in each step.
//!
//! # Invariants
//! - Such a footprint holds its locks from before its first part is validated until its last is applied. So nothing
//!   invalidates a validated part, and no transaction or query uses a partial result.
//! - The open entry is held while any footprint is partly applied, so each still commits atomically.
//! - The resource manager sees a prepare only when it is validated. Until then it is a message in transit, which may be lost.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatline_commit::{Admission, AttemptId, Conclusion};
use vatline_model::{Key, KeySpace, Row, Timestamp, Urgency, drop_in_background};

use super::{Freshness, Gated, Leader, apply::ApplyOrigin, locks::Owner};
use crate::{
    Host,
    admission::UploadShare,
    cells::{Footprint, PartCursor},
    codec::{decode_row, encode_row, get_attempt_key},
    record::TurnRecorder,
    services::Services,
    timers::LeaderTimer,
    wire::{Position, Prepare, Priority, Refusal, Reply},
};

/// Follows the id in the key of a part of a prepared footprint, in [`KeySpace::Prepared`]. The part's index follows it.
const PART_TAG: u8 = 4;
/// How long parts wait for the rest of their prepare.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) fn get_part_key(attempt: AttemptId, index: u32) -> Key {
    get_attempt_key(KeySpace::Prepared, attempt).with_suffix(&[PART_TAG]).with_suffix(&index.to_be_bytes())
}

/// Appends the parts of `attempt` in the sorted `rows` to `footprint`, and also returns their number.
pub(super) fn restore_parts(
    attempt: AttemptId,
    mut footprint: Arc<Footprint>,
    rows: &[(Key, Row)],
) -> (Arc<Footprint>, u32) {
    let mut part_count = 0;
    while let Ok(position) = rows.binary_search_by(|(key, _)| key.cmp(&get_part_key(attempt, part_count))) {
        Arc::make_mut(&mut footprint).append_part(decode_row(&rows[position].1).expect("a scan returns no empty row"));
        part_count += 1;
    }
    (footprint, part_count)
}

/// The messages of one prepare that have arrived.
#[derive(Default)]
struct Upload {
    /// The first `part_count` parts.
    footprint: Footprint,
    part_count: u32,
    early_parts: BTreeMap<u32, Footprint>,
    prepare: Option<Prepare>,
}

struct Validation {
    attempt: AttemptId,
    priority: Priority,
    footprint: Arc<Footprint>,
    /// `None` if the footprint has no other participant.
    prepare: Option<Prepare>,
    cursor: PartCursor,
    /// The validated parts of `prepare`, encoded.
    part_rows: Vec<Row>,
}

struct Application {
    attempt: AttemptId,
    origin: ApplyOrigin,
    /// The footprint has no other participant, and its executor waits for the entry.
    is_direct: bool,
    cursor: PartCursor,
    recorder: TurnRecorder,
}

#[derive(Default)]
pub(super) struct LargeFootprints {
    uploads: BTreeMap<AttemptId, Upload>,
    /// Each lasts from the first part of an upload until the step after its validation.
    upload_shares: BTreeMap<AttemptId, UploadShare>,
    /// Only the first can have begun.
    validations: VecDeque<Validation>,
    applications: VecDeque<Application>,
}

impl LargeFootprints {
    /// Iterates over the attempts that have neither voted nor begun to apply.
    pub fn iter_unvalidated(&self) -> impl Iterator<Item = AttemptId> {
        self.uploads.keys().copied().chain(self.validations.iter().map(|validation| validation.attempt))
    }

    pub fn is_applying(&self) -> bool {
        !self.applications.is_empty()
    }

    /// Tells the executors that the leadership has ended.
    pub fn notify_executors(&self, services: &mut Services) {
        for attempt in self.iter_unvalidated().chain(self.applications.iter().map(|application| application.attempt)) {
            services.router.reply(attempt.executor, Reply::Concluded { attempt, conclusion: Conclusion::Unknown });
        }
    }
}

impl Leader {
    pub fn handle_prepare_part(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        index: u32,
        part: Footprint,
    ) {
        // The executor has admitted the commits of its own node.
        if attempt.executor != services.node && !self.admit_part(services, host, attempt, &part) {
            return;
        }
        services.router.reply(attempt.executor, Reply::PartReceived { attempt, timeline: self.timeline, index });
        self.update_upload(services, host, attempt, |upload| drop(upload.early_parts.insert(index, part)));
    }

    /// Votes to abort unless the node has room for `part`. Without its receipt, no participant gets a prepare to log.
    fn admit_part(&mut self, services: &mut Services, host: &mut Host, attempt: AttemptId, part: &Footprint) -> bool {
        let share = self.large_footprints.get_or_insert_default().upload_shares.entry(attempt).or_default();
        let memory = &services.settings.memory;
        let is_admitted =
            share.add_bytes(memory, part.estimate_heap_bytes(), host.timelines.is_log_backlogged(self.timeline))
                && services.upload_memory.admit_upload(memory, attempt, share);
        if !is_admitted {
            self.discard_upload(attempt);
            if self.manager.admit_prepare(attempt, &mut Vec::new()) == Admission::New {
                self.vote_aborted(services, host, attempt, Refusal::Unready);
            }
        }
        is_admitted
    }

    pub(super) fn handle_large_prepare(&mut self, services: &mut Services, host: &Host, prepare: Prepare) {
        self.update_upload(services, host, prepare.descriptor.id, |upload| upload.prepare = Some(prepare));
    }

    fn update_upload(
        &mut self,
        services: &mut Services,
        host: &Host,
        attempt: AttemptId,
        update: impl FnOnce(&mut Upload),
    ) {
        let mut upload = self.large_footprints.get_or_insert_default().uploads.remove(&attempt).unwrap_or_else(|| {
            self.schedule(services, host, UPLOAD_TIMEOUT, LeaderTimer::DiscardUpload(attempt));
            Upload::default()
        });
        update(&mut upload);
        while let Some(part) = upload.early_parts.remove(&upload.part_count) {
            upload.footprint.append_part(part);
            upload.part_count += 1;
        }
        match upload.prepare.take_if(|prepare| prepare.part_count == upload.part_count) {
            Some(prepare) => {
                self.queue_validation(services, attempt, prepare.priority, Arc::new(upload.footprint), Some(prepare))
            }
            None => drop(self.large_footprints.get_or_insert_default().uploads.insert(attempt, upload)),
        }
    }

    pub(super) fn discard_upload(&mut self, attempt: AttemptId) {
        let Some(large) = &mut self.large_footprints else { return };
        large.upload_shares.remove(&attempt);
        if let Some(upload) = large.uploads.remove(&attempt) {
            drop_in_background(upload);
        }
    }

    /// Without `prepare`, the footprint then commits by itself, and its executor gets the replies of an attempt.
    pub fn queue_validation(
        &mut self,
        services: &mut Services,
        attempt: AttemptId,
        priority: Priority,
        footprint: Arc<Footprint>,
        prepare: Option<Prepare>,
    ) {
        let (cursor, part_rows) = Default::default();
        let validation = Validation { attempt, priority, footprint, prepare, cursor, part_rows };
        self.large_footprints.get_or_insert_default().validations.push_back(validation);
        self.request_part_step(services);
    }

    fn request_part_step(&self, services: &mut Services) {
        if !services.stepping_leaders.contains(&self.timeline) {
            services.stepping_leaders.push_back(self.timeline);
        }
    }

    /// Applies or validates one part.
    pub fn run_part_step(&mut self, services: &mut Services, host: &mut Host) {
        let Some(large) = &mut self.large_footprints else { return };
        large.upload_shares.retain(|attempt, _| {
            large.uploads.contains_key(attempt) || large.validations.iter().any(|other| other.attempt == *attempt)
        });
        if let Some(application) = large.applications.pop_front() {
            self.apply_next_part(services, host, application);
        } else if let Some(validation) = large.validations.pop_front() {
            self.validate_next_part(services, host, validation);
        } else {
            return;
        }
        services.counters.footprint_parts_total += 1;
        self.request_part_step(services);
    }

    fn validate_next_part(&mut self, services: &mut Services, host: &mut Host, mut validation: Validation) {
        let Validation { attempt, priority, ref footprint, ref prepare, ref mut cursor, ref mut part_rows } =
            validation;
        // Its own locks must not count against a part.
        let grant = (cursor.part_count > 0).then(|| self.locks.remove(Owner::Prepared(attempt))).flatten();
        let mut effects = Vec::new();
        if prepare.is_some() && self.manager.admit_prepare(attempt, &mut effects) == Admission::Answered {
            self.execute_effects(services, host, effects);
            self.end_validation(services, host, grant);
            return drop_in_background(validation);
        }
        let part = cursor.copy_next_part(footprint, services.settings.max_step_cost);
        let checked = if prepare.is_some() {
            part_rows.push(encode_row(&part));
            self.check_attempt(services, host, &part, priority, Freshness::Unknown)
        } else {
            self.check_footprint(services, host, &part, priority, Freshness::Unknown)
        };
        // No lock keeps a class from being retired between two parts.
        if let Err(refusal) = checked.and_then(|()| Self::check_created_classes(host, footprint)) {
            self.refuse_validation(services, host, &validation, refusal);
            self.end_validation(services, host, grant);
            return drop_in_background(validation);
        }
        // The timestamp is a lower bound of the commit's, so it may rise.
        let timestamp = services.clock.tick(host.now);
        self.locks.insert_prepared(attempt, timestamp, footprint.clone(), host.now.monotonic);
        let new_grant = self.locks.get_grant(Owner::Prepared(attempt)).expect("the grant was just inserted");
        new_grant.waiters = grant.map(|grant| grant.waiters).unwrap_or_default();
        if !cursor.is_finished {
            return self.large_footprints.get_or_insert_default().validations.push_front(validation);
        }
        host.timelines.close_full_entry(self.timeline);
        if prepare.is_none() {
            // A deploy waits for the rows of this key space. This one is deleted within its entry.
            part_rows.push(encode_row(&Footprint::default()));
        }
        new_grant.stored_part_count = part_rows.len() as u32;
        for (index, row) in (0..).zip(validation.part_rows) {
            host.timelines.insert_row(self.timeline, get_part_key(attempt, index), row);
        }
        match validation.prepare {
            Some(prepare) => self.vote_prepared(services, host, prepare, timestamp),
            None => self.queue_application(services, host, attempt, timestamp, true),
        }
    }

    fn refuse_validation(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        validation: &Validation,
        refusal: Refusal,
    ) {
        let attempt = validation.attempt;
        if validation.prepare.is_some() {
            return self.vote_aborted(services, host, attempt, refusal);
        }
        services
            .router
            .reply(attempt.executor, Reply::Refusal { attempt, timeline: self.timeline, refusal, rows: Vec::new() });
        services.router.reply(attempt.executor, Reply::Concluded { attempt, conclusion: Conclusion::Aborted });
    }

    fn end_validation(&mut self, services: &mut Services, host: &mut Host, grant: Option<super::locks::LockGrant>) {
        if let Some(grant) = grant {
            self.resume_blocked_work(services, host, grant);
        }
    }

    /// `attempt` must hold its locks.
    pub(super) fn queue_application(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        committed_at: Timestamp,
        is_direct: bool,
    ) {
        let grant = self.locks.get_prepared(attempt).expect("a validated attempt holds locks");
        let origin = ApplyOrigin::new(Some(grant), committed_at);
        let recorder = TurnRecorder::new(host.timelines, self.timeline, &grant.footprint, committed_at);
        let application = Application { attempt, origin, is_direct, cursor: PartCursor::default(), recorder };
        self.large_footprints.get_or_insert_default().applications.push_back(application);
        host.timelines.set_entry_held(self.timeline, true);
        services.clock.observe(host.now, committed_at);
        self.history.record_large_commit(committed_at);
        self.request_commit(services, host, Urgency::Deferred);
        self.request_part_step(services);
    }

    /// Returns the recorder of a footprint that is applied in one step. Its turns follow that of the current application.
    pub(super) fn create_recorder(
        &mut self,
        host: &mut Host,
        footprint: &Footprint,
        committed_at: Timestamp,
    ) -> TurnRecorder {
        let Some(application) = self.large_footprints.as_mut().and_then(|large| large.applications.front_mut()) else {
            return TurnRecorder::new(host.timelines, self.timeline, footprint, committed_at);
        };
        let grant = self.locks.get_prepared(application.attempt).expect("a validated attempt holds locks");
        let unapplied_rows = &grant.footprint.rows[application.cursor.row_index..];
        application.recorder.create_successor(host.timelines, unapplied_rows, footprint, committed_at)
    }

    pub(super) fn finish_recorder(&mut self, host: &mut Host, mut recorder: TurnRecorder) {
        recorder.finish_footprint(host.timelines);
        host.timelines.set_entry_time(self.timeline, host.now);
        if let Some(application) = self.large_footprints.as_mut().and_then(|large| large.applications.front_mut()) {
            application.recorder.append_successor(recorder);
        }
    }

    fn apply_next_part(&mut self, services: &mut Services, host: &mut Host, mut application: Application) {
        let Application { attempt, origin, is_direct, ref mut cursor, ref mut recorder } = application;
        let footprint = self.locks.get_footprint(Owner::Prepared(attempt)).expect("a validated attempt holds locks");
        let position = Position { timestamp: origin.logged_at, index: cursor.send_index as u32 };
        let part = cursor.copy_next_part(footprint, services.settings.max_step_cost);
        self.apply_writes(services, host, &part, origin, position, recorder);
        self.request_commit(services, host, Urgency::Deferred);
        let applications = &mut self.large_footprints.get_or_insert_default().applications;
        if !cursor.is_finished {
            return applications.push_front(application);
        }
        recorder.finish_footprint(host.timelines);
        host.timelines.set_entry_time(self.timeline, host.now);
        host.timelines.set_entry_held(self.timeline, !applications.is_empty());
        let grant = self.locks.remove(Owner::Prepared(attempt)).expect("a validated attempt holds locks");
        self.finish_release(services, host, attempt, grant, Some(origin.committed_at));
        if is_direct {
            let reply = Reply::Concluded { attempt, conclusion: Conclusion::Committed(origin.committed_at) };
            self.after_commit(services, host, Urgency::Immediate, Gated::Reply(attempt.executor, reply));
        }
    }
}
