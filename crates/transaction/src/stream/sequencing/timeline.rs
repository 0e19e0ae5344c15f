//! Connects the [`Sequencer`] of one timeline to its queue, rows, locks and timer.

use std::{sync::Arc, time::Duration};

use vatline_commit::{
    AttemptId, Gate,
    stream::{
        Commit, Envelope, Executed, LearnerMessage, MirrorId, Quorum, Sequencer, SequencerEffect, SequencerMessage,
        Slot, StoredBatch, Stream, StreamId,
    },
};
use vatline_model::{ConsoleLine, Key, KeySpace, Row, TimelineId, Timestamp, Urgency};

use super::{
    batch::{FormingBatch, RemoteWrites},
    gaps::Gaps,
    mirrors::MirrorSearch,
    ordering::Ordering,
    positions::Positions,
    queue::SubmissionQueue,
    upgrades::UpgradeIds,
};
use crate::{
    Host,
    cells::Footprint,
    codec::{decode_row, encode_row, get_attempt_key},
    leader::{Leader, Obstacle},
    router::Health,
    services::Services,
    stream::{
        Submission,
        encoded::{QueuedSubmission, SubmissionHeader},
    },
    wire::{Body, Reply, Request, Routed, SequencerRequest},
};

/// Follows the id in the key of a pending batch's footprint, in [`KeySpace::Prepared`].
pub(crate) const PENDING_BATCH_TAG: u8 = 2;
/// A stream with more is replaced, because its closure must fit in a row.
const MAX_RETAINED_BYTES: usize = 6 << 20;
/// From this size on, participants are asked at once about the commits that they should have reported by then.
const CONFIRMED_RETAINED_BYTES: usize = MAX_RETAINED_BYTES / 2;
/// A batch of this length costs little more than its members. Fewer submissions wait while their log entry would.
const EFFICIENT_BATCH_LENGTH: usize = 32;
/// An execution costs about as much CPU time as this many row writes, and a whole batch writes a hot row once.
const WRITES_PER_EXECUTION: u64 = 21;
/// The number of timers between searches for a better mirror.
const SEARCH_INTERVAL: u32 = 10;

fn get_batch_key(stream: StreamId, number: u64) -> Key {
    get_attempt_key(KeySpace::Stream, stream).with_suffix(&number.to_be_bytes())
}

/// Returns the id under which a pending batch holds its locks.
fn get_grant_id(StoredBatch { stream, batch }: &StoredBatch) -> AttemptId {
    AttemptId { start: batch.commits[0].slot.timestamp, ..stream.id }
}

fn get_pending_key(grant: AttemptId) -> Key {
    get_attempt_key(KeySpace::Prepared, grant).with_suffix(&[PENDING_BATCH_TAG])
}

/// Returns the row of a pending batch, and that of its `footprint` in the sequencer's timeline.
pub(crate) fn encode_pending_rows(stored: &StoredBatch, footprint: &Footprint) -> [(Key, Row); 2] {
    [
        (get_batch_key(stored.stream.id, stored.batch.number), encode_row(stored)),
        (get_pending_key(get_grant_id(stored)), encode_row(footprint)),
    ]
}

/// Checks the leaders to which `effects` repeat a request.
fn probe_recipients(services: &mut Services, host: &mut Host, effects: &[SequencerEffect]) {
    for effect in effects {
        if let SequencerEffect::Send(Envelope::Participant(timeline, _) | Envelope::Mirror(timeline, _), _) = effect {
            services.router.probe_timeline(host, *timeline);
        }
    }
}

#[derive(Debug, Default)]
struct OpenStream {
    remote: RemoteWrites,
    upgrade_ids: UpgradeIds,
    /// Those that the last batch has locked.
    gaps: Gaps,
    pending_count: usize,
    retained_bytes: usize,
    /// The number of batches that the mirror should have at the next timer.
    expected_count: u64,
    /// The timestamp of the last of those batches, which the mirror gets only after its commit.
    expected_timestamp: Timestamp,
    last_batch_timestamp: Timestamp,
    /// What the mirror had acknowledged at the previous timer.
    mirrored_count: u64,
    lagging_timer_count: u32,
    /// The time of the last batch, or else of the opening.
    appended_at: Duration,
}

#[derive(Default)]
pub(super) struct SequencingTimeline {
    sequencer: Sequencer,
    open: OpenStream,
    search: Option<MirrorSearch>,
    first_opened_at: Option<Timestamp>,
    queue: SubmissionQueue,
    positions: Positions,
    /// The wait of the oldest submission that the last batch has left in `queue`.
    queue_delay: Duration,
    /// By grant id, those of the pending batches that have any.
    console_lines: rustc_hash::FxHashMap<AttemptId, Vec<ConsoleLine>>,
    timer_count: u32,
    confirmed_at: Option<Duration>,
}

impl SequencingTimeline {
    pub fn restore_batches(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        rows: &[(Key, Row)],
    ) {
        let leader_start = services.clock.tick(host.now);
        let restore_batch = |stored: StoredBatch| {
            let grant = get_grant_id(&stored);
            let footprint: Option<Arc<Footprint>> =
                decode_row(&host.timelines.read_row(leader.timeline, &get_pending_key(grant)));
            let is_pending =
                footprint.map(|footprint| leader.lock_batch(host.now, grant, &stored.stream, footprint)).is_some();
            self.first_opened_at = Some(stored.stream.first_opened_at);
            (stored, is_pending)
        };
        self.sequencer =
            Sequencer::new(leader_start, rows.iter().filter_map(|(_, row)| decode_row(row)).map(restore_batch));
        let mut effects = Vec::new();
        self.repeat_requests(services, host, &mut effects);
        self.execute_effects(leader, services, host, effects);
    }

    /// Returns the queued submissions to their roots, which send them to the next leader.
    pub fn stop(mut self, services: &mut Services) {
        self.positions
            .discard_positions()
            .into_iter()
            .rev()
            .for_each(|stored| self.queue.push_front(Duration::ZERO, stored));
        while let Some(submission) = self.queue.pop_front() {
            let (timeline, origin) = (submission.stream.sequencer, submission.attempt.executor);
            let request = Request::Sequencer(SequencerRequest::Submit(submission));
            services.router.send(origin, Body::Bounce(Routed { timeline, origin, forward_count: 0, request }), false);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.sequencer.is_empty() && self.search.is_none() && self.queue.is_empty() && self.positions.is_empty()
    }

    pub fn has_submissions(&self) -> bool {
        !self.queue.is_empty() || self.positions.is_ready()
    }

    /// Transactions without branches wait for the pending batches, and then commit directly. If they formed pending batches
    /// of their own, they would keep each other in the stream for good.
    pub fn is_ready(&self, leader: &Leader) -> bool {
        (self.queue.len() >= EFFICIENT_BATCH_LENGTH || !leader.is_holding_entry())
            && self.sequencer.get_open_stream().is_some()
            && (self.positions.is_ready()
                || (!self.queue.is_empty() && self.open.pending_count == 0)
                || !self.queue.are_all_direct())
    }

    pub fn handle_request(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        request: SequencerRequest,
    ) {
        match request {
            SequencerRequest::Open => self.require_stream(leader, services, host),
            SequencerRequest::Submit(submission) => {
                let header = submission.get_header();
                self.queue_submission(leader, services, host, (header, QueuedSubmission::Decoded(submission)))
            }
            SequencerRequest::SubmitEncoded(encoded) => {
                self.queue_submission(leader, services, host, encoded.into_parts())
            }
            SequencerRequest::ReleasePosition { priority, attempt } => {
                self.positions.release_position(host.now.monotonic, priority, attempt)
            }
            SequencerRequest::OfferMirror { mirror, search_start } => {
                if self.search.take_if(|search| search.start == search_start).is_some() {
                    self.open_stream(leader, services, host, mirror);
                }
            }
            // An answer would abort the attempt, so a backlog would discard its own oldest entries.
            SequencerRequest::Protocol(SequencerMessage::Inquire(inquiry))
                if self.queue.has_attempt(inquiry.attempt) || self.positions.has_submission(inquiry.attempt) => {}
            SequencerRequest::Applied { stream, reports } => {
                self.call_sequencer(leader, services, host, |sequencer, effects| {
                    sequencer.handle_applied_reports(stream, reports, effects)
                });
            }
            SequencerRequest::Protocol(message) => {
                self.call_sequencer(leader, services, host, |sequencer, effects| {
                    sequencer.handle_message(message, effects)
                });
            }
        }
    }

    fn queue_submission(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        (header, submission): (SubmissionHeader, QueuedSubmission),
    ) {
        self.first_opened_at.get_or_insert(header.stream.first_opened_at);
        // Roots prefer the later stream, even if a deposed leader opened it. The next one is later still.
        if self.sequencer.get_open_stream().is_some_and(|stream| stream.id < header.stream.id) {
            self.call_sequencer(leader, services, host, Sequencer::end_stream);
        }
        services.record_submission(host, header.attempt.executor, leader.timeline, self.queue_delay);
        if self.queue.is_empty() {
            leader.announce_writes(services, host);
        }
        self.queue.push_back(host.now.monotonic, &header, submission);
        self.require_stream(leader, services, host);
    }

    pub fn run_batch(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        let Some(stream) = self.sequencer.get_open_stream().cloned() else { return };
        let gaps =
            Some(std::mem::take(&mut self.open.gaps)).filter(|_| self.open.pending_count > 0).unwrap_or_default();
        let mut batch = FormingBatch::new(stream.id, gaps, services.clock.tick(host.now), host.engine.get_busy_time());
        leader.contention.conflict_pause = services.timeouts().conflict_pause;
        let mut effects = Vec::new();

        while batch.can_add_submission(services, host)
            && let Some((submission, is_first)) = self.take_submission()
        {
            let attempt = submission.attempt;
            if submission.stream.id != stream.id {
                services.router.reply(attempt.executor, Reply::CurrentStream(stream.clone()));
            }
            // The sequencer does not know the forming batch, and would tell the root of a duplicate that it is absent.
            if batch.executed.iter().any(|executed| executed.attempt == attempt)
                || !self.sequencer.admit_attempt(&submission.stream, attempt, &mut effects)
            {
                leader.dequeue_attempt(services, attempt, submission.priority);
                continue;
            }
            let reports = submission.branches.iter().map(|branch| (branch.timeline, branch.snapshot.watermark));
            self.sequencer.handle_applied_reports(stream.id, reports, &mut effects);
            let (OpenStream { remote, upgrade_ids, .. }, positions) = (&mut self.open, &mut self.positions);
            let mut displaced = Vec::new();
            let result = Ordering { batch: &mut batch, remote, upgrade_ids, positions, displaced: &mut displaced }
                .order_submission(leader, services, host, &submission, is_first);
            self.requeue_submissions(host, displaced);
            let Some(result) = result else { continue };
            match result {
                Ok(()) => {}
                Err(Obstacle::Refusal(refusal)) => {
                    services
                        .router
                        .reply(attempt.executor, Reply::StreamRefusal { attempt, timeline: leader.timeline, refusal });
                }
                Err(Obstacle::Lock(grant)) => {
                    let request = Request::Sequencer(SequencerRequest::Submit(submission));
                    leader.wait_for_lock(grant, attempt.executor, request);
                    continue;
                }
            }
            leader.leave_lock_queue(services, submission.priority);
            self.sequencer.close_attempt(attempt);
        }

        // The wait for the entry in flight is no backlog.
        let oldest = self
            .queue
            .get_first_arrival()
            .filter(|_| self.queue.len() >= EFFICIENT_BATCH_LENGTH.min(services.settings.max_batch_length));
        self.queue_delay = oldest.map_or(Duration::ZERO, |time| host.now.monotonic - time);
        if !batch.executed.is_empty() {
            self.log_batch(leader, services, host, batch, &mut effects);
        }
        if self.open.retained_bytes > MAX_RETAINED_BYTES {
            self.sequencer.end_stream(&mut effects);
        }
        self.execute_effects(leader, services, host, effects);
    }

    /// Returns the next submission, with whether it is that of the first position.
    fn take_submission(&mut self) -> Option<(Arc<Submission>, bool)> {
        let first = self.positions.take_submission().map(|submission| (submission, true));
        first.or_else(|| self.queue.pop_front().map(|submission| (submission, false)))
    }

    fn requeue_submissions(&mut self, host: &Host, submissions: Vec<Arc<Submission>>) {
        submissions.into_iter().rev().for_each(|submission| self.queue.push_front(host.now.monotonic, submission));
    }

    pub fn handle_timer(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        let (horizon, mut effects) = (services.compute_horizon(host.now), Vec::new());
        self.timer_count = self.timer_count.wrapping_add(1);
        self.sequencer.raise_horizon(horizon);
        self.open.remote.trim(horizon);
        if self.positions.is_overdue(host.now.monotonic, services.timeouts()) {
            let displaced = self.positions.discard_positions();
            self.requeue_submissions(host, displaced);
        }

        // The mirror has a stream closed that is idle for `inquiry_timeout`.
        if host.now.monotonic > self.open.appended_at + services.timeouts().inquiry / 2 {
            self.sequencer.end_stream(&mut effects);
        }
        if self.check_mirror(leader) || self.sequencer.has_undecided_stream() {
            self.repeat_requests(services, host, &mut effects);
        }
        self.request_confirmations(services, host, &mut effects);
        probe_recipients(services, host, &effects);
        self.execute_effects(leader, services, host, effects);

        self.search.iter_mut().for_each(|search| search.handle_timer(services, host, leader.timeline));
        let Some(stream) = self.sequencer.get_open_stream() else {
            self.search.take_if(|search| search.is_optional);
            return;
        };
        if services.timeouts().probe_delay * self.open.lagging_timer_count >= services.timeouts().mirror_lag {
            tracing::debug!(?stream, counts = ?self.sequencer.get_batch_counts(), "the mirror has failed");
            self.require_mirror(leader, services, host);
        } else if self.timer_count.is_multiple_of(SEARCH_INTERVAL) {
            self.search = MirrorSearch::start(services, host, leader.timeline, Some(stream));
        }
    }

    /// A report is lost with its leader, and its batch would be retained for seconds. At a high rate that would end the stream.
    fn request_confirmations(&mut self, services: &mut Services, host: &Host, effects: &mut Vec<SequencerEffect>) {
        let timeouts = *services.timeouts();
        let (interval, min_age) = if self.open.retained_bytes > CONFIRMED_RETAINED_BYTES {
            (timeouts.branch, timeouts.branch)
        } else {
            (timeouts.inquiry / 2, timeouts.inquiry / 2 + timeouts.horizon_lag)
        };
        if self.confirmed_at.is_none_or(|time| host.now.monotonic >= time + interval) {
            self.confirmed_at = Some(host.now.monotonic);
            let cutoff = services.clock.get_latest().0.saturating_sub(min_age.as_nanos() as u64);
            self.sequencer.request_confirmations(Timestamp(cutoff), effects);
        }
    }

    fn repeat_requests(&mut self, services: &mut Services, host: &mut Host, effects: &mut Vec<SequencerEffect>) {
        if self.sequencer.has_undecided_stream() {
            services.router.probe_timeline(host, TimelineId::DIRECTORY);
            let has_witness = services.router.check_health(host, TimelineId::DIRECTORY) == Health::Healthy;
            self.sequencer.set_quorum(if has_witness { Quorum::Witness } else { Quorum::Participants });
        }
        self.sequencer.repeat_requests(effects);
    }

    /// Returns true if the mirror lacks a committed batch from before the previous timer, and has accepted none since. One
    /// that is only slow must not cost the stream its attempts in flight, so its progress ends the search for another.
    fn check_mirror(&mut self, leader: &Leader) -> bool {
        if !leader.has_committed_writes(self.open.expected_timestamp) {
            return false;
        }
        let Some((batch_count, mirrored_count)) = self.sequencer.get_batch_counts() else { return false };
        let previous_count = std::mem::replace(&mut self.open.mirrored_count, mirrored_count);
        let is_lagging = mirrored_count < self.open.expected_count && mirrored_count == previous_count;
        if is_lagging {
            self.open.lagging_timer_count += 1;
        } else {
            (self.open.expected_count, self.open.lagging_timer_count) = (batch_count, 0);
            self.open.expected_timestamp = self.open.last_batch_timestamp;
            self.search.take_if(|search| !search.is_optional);
        }
        is_lagging
    }

    /// Under load, several batches share a log entry, and therefore their packets to the followers and the mirror.
    fn log_batch(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        mut batch: FormingBatch,
        effects: &mut Vec<SequencerEffect>,
    ) {
        let (timeline, timestamp) = (leader.timeline, batch.timestamp);
        let console_lines = std::mem::take(&mut batch.console_lines);
        let (executed, footprint, gaps) = batch.into_parts();
        host.placement.record_load(timeline, WRITES_PER_EXECUTION * executed.len() as u64);
        if self.open.pending_count == 0 && executed.iter().all(|executed| executed.branches.is_empty()) {
            leader.commit_directly(services, host, &footprint);
            leader.publish_after_commit(services, host, console_lines);
            effects.extend(executed.into_iter().map(|Executed { attempt, is_contended, .. }| {
                let commit = Commit { attempt, slot: Slot { timestamp, index: 0 }, branches: Vec::new(), is_contended };
                SequencerEffect::Send(Envelope::Learner(attempt, LearnerMessage::Chosen(commit)), Gate::Commit)
            }));
            return;
        }
        services.counters.batches_total += 1;
        services.counters.batch_members_total += executed.len() as u64;
        services.counters.linked_members_total +=
            executed.iter().filter(|executed| !executed.branches.is_empty()).count() as u64;
        // Freeing as much as the batch has added spares the timer a long pause.
        self.open.remote.overlay.trim(services.compute_horizon(host.now), 16 * executed.len());
        let stored = self.sequencer.append_batch(timestamp, executed, effects);
        let (grant, rows) = (get_grant_id(&stored), encode_pending_rows(&stored, &footprint));
        (self.open.appended_at, self.open.last_batch_timestamp) = (host.now.monotonic, timestamp);
        if !console_lines.is_empty() {
            self.console_lines.insert(grant, console_lines);
        }
        self.open.gaps = gaps;
        self.open.pending_count += 1;
        self.open.retained_bytes += rows[0].1.get_byte_count();
        host.timelines.close_full_entry(timeline);
        rows.into_iter().for_each(|(key, row)| host.timelines.insert_row(timeline, key, row));
        leader.lock_batch(host.now, grant, &stored.stream, Arc::new(footprint));
        leader.request_paced_commit(services, host);
    }

    fn require_stream(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host) {
        if self.sequencer.get_open_stream().is_none() {
            self.require_mirror(leader, services, host);
        }
    }

    fn require_mirror(&mut self, leader: &Leader, services: &mut Services, host: &mut Host) {
        if self.search.as_ref().is_none_or(|search| search.is_optional) {
            self.search = MirrorSearch::start(services, host, leader.timeline, None);
        }
    }

    fn open_stream(&mut self, leader: &mut Leader, services: &mut Services, host: &mut Host, mirror: MirrorId) {
        let id = services.create_attempt_id(host.now);
        let first_opened_at = *self.first_opened_at.get_or_insert(id.start);
        let stream = Arc::new(Stream { id, sequencer: leader.timeline, mirror: Some(mirror), first_opened_at });
        tracing::debug!(?stream, "opened a stream");
        services.counters.opened_streams_total += 1;
        let displaced = self.positions.discard_positions();
        self.requeue_submissions(host, displaced);
        self.open = OpenStream { appended_at: host.now.monotonic, ..OpenStream::default() };
        self.call_sequencer(leader, services, host, |sequencer, effects| sequencer.open_stream(stream, effects));
    }

    fn call_sequencer(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        call: impl FnOnce(&mut Sequencer, &mut Vec<SequencerEffect>),
    ) {
        let mut effects = Vec::new();
        call(&mut self.sequencer, &mut effects);
        self.execute_effects(leader, services, host, effects);
    }

    fn execute_effects(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        effects: Vec<SequencerEffect>,
    ) {
        let (timeline, open_stream) = (leader.timeline, self.sequencer.get_open_stream());
        let is_open = |id: StreamId| open_stream.is_some_and(|stream| stream.id == id);
        leader.contention.set_own_stream(open_stream);
        for effect in effects {
            let is_applied = matches!(effect, SequencerEffect::ApplyBatch(_));
            match effect {
                SequencerEffect::Send(envelope, gate) => leader.send_envelope(services, host, envelope, gate),
                SequencerEffect::ApplyBatch(stored) | SequencerEffect::DiscardBatch(stored) => {
                    let grant = get_grant_id(&stored);
                    if is_open(stored.stream.id) {
                        self.open.pending_count -= 1;
                    } else {
                        leader.record_recovered_batch(services);
                    }
                    let console_lines = self.console_lines.remove(&grant).unwrap_or_default();
                    if is_applied {
                        host.engine.publish_console_lines(console_lines);
                        services.counters.accepted_batches_total += 1;
                        host.timelines.close_full_entry(timeline);
                    } else {
                        services.counters.refused_batches_total += 1;
                    }
                    host.timelines.write_row(timeline, get_pending_key(grant), Row::default());
                    leader.release_prepared(services, host, grant, is_applied.then_some(grant.start), |_| None);
                    if !is_applied {
                        leader.record_reversal(services, host, grant.start);
                    }
                }
                SequencerEffect::DeleteBatch { stream, number } => {
                    let key = get_batch_key(stream, number);
                    if is_open(stream) {
                        self.open.retained_bytes -= host.timelines.read_row(timeline, &key).get_byte_count();
                    }
                    host.timelines.write_row(timeline, key, Row::default());
                    leader.request_commit(services, host, Urgency::Deferred);
                }
            }
        }
        if !self.queue.is_empty() {
            self.require_stream(leader, services, host);
        }
    }
}
