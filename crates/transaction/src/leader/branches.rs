//! Connects the stream [`vatline_commit::stream::Participant`] of a timeline to its rows, locks and timers.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use vatline_commit::{
    AttemptId,
    stream::{
        BranchVote, Envelope, LastCommit, Participant, ParticipantEffect, ParticipantMessage, SequencerMessage, Stream,
        StreamId,
    },
};
use vatline_model::{Key, KeyRange, KeySpace, Now, Row, Scan, TimelineId, Timestamp, Urgency};

use super::{
    Gated, Leader, LockRequest, Obstacle, StreamedCall,
    locks::{LockGrant, Owner, StreamLock},
};
use crate::{
    Host,
    cells::{Footprint, RowFootprint},
    codec::{decode_row, encode_cell, encode_optional_row, get_attempt_key, get_attempt_tag},
    router::Health,
    services::Services,
    stream::{Amendment, BranchReply, BranchRequest, BranchSnapshot, MAX_STREAMED_BYTES},
    timers::LeaderTimer,
    wire::{Priority, Refusal, Reply, Request},
};

/// Follows the id in the key of a [`BranchRecord`], in [`KeySpace::Prepared`].
pub(super) const BRANCH_TAG: u8 = 1;
/// Follow the id of a stream and of an attempt, in [`KeySpace::StreamRecovery`].
pub(super) const PROMISE_TAG: u8 = 1;
const EXCLUSION_TAG: u8 = 2;
/// Follows the id of a stream, in [`KeySpace::StreamRecovery`].
pub(super) const LAST_COMMIT_TAG: u8 = 3;
/// The row of a [`BranchRecord`] has this empty column if the [`LastCommit`] of its stream has been stored since its vote.
pub(super) const TRACKED_COLUMN: &[u8] = b"t";

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct BranchRecord {
    pub vote: BranchVote,
    pub footprint: Arc<Footprint>,
    ranges: Vec<KeyRange>,
}

pub(super) fn get_branch_key(attempt: AttemptId) -> Key {
    get_attempt_key(KeySpace::Prepared, attempt).with_suffix(&[BRANCH_TAG])
}

pub(super) fn get_recovery_key(id: AttemptId, tag: u8) -> Key {
    get_attempt_key(KeySpace::StreamRecovery, id).with_suffix(&[tag])
}

pub(super) fn restore_participant(
    host: &mut Host,
    timeline: TimelineId,
    clock: Timestamp,
    records: &[BranchRecord],
) -> Participant {
    let scan = Scan::forward(KeyRange::from_space(KeySpace::StreamRecovery), u32::MAX);
    let rows = host.timelines.scan_rows(timeline, &scan);
    let select = |tag| rows.iter().filter(move |(key, _)| get_attempt_tag(key) == Some(tag)).map(|(_, row)| row);
    let votes = records.iter().map(|record| record.vote.clone());
    let (promises, excluded) =
        (select(PROMISE_TAG).filter_map(decode_row), select(EXCLUSION_TAG).filter_map(decode_row));
    Participant::new(timeline, clock, votes, promises, excluded, |stream| {
        let mut read_row = |key| host.timelines.read_row(timeline, &key);
        if let Some(attempt) = decode_row(&read_row(get_recovery_key(stream, LAST_COMMIT_TAG))) {
            return LastCommit::Attempt(attempt);
        }
        let is_tracked = (records.iter().filter(|record| record.vote.stream.id == stream))
            .all(|record| read_row(get_branch_key(record.vote.attempt)).get_column(TRACKED_COLUMN).is_some());
        if is_tracked { LastCommit::None } else { LastCommit::Unknown }
    })
}

impl Leader {
    pub(super) fn restore_branches(&mut self, services: &mut Services, host: &mut Host, records: Vec<BranchRecord>) {
        for record in records {
            let attempt = record.vote.attempt;
            self.lock_branch(host, record, attempt);
        }
        for attempt in self.branches.iter_attempts() {
            self.schedule(services, host, Duration::ZERO, LeaderTimer::InquireBranch { attempt, is_repeated: true });
        }
    }

    pub fn handle_branch_request(&mut self, services: &mut Services, host: &mut Host, request: BranchRequest) {
        let (attempt, timeline) = (request.attempt, self.timeline);
        if self.branches.get_vote(attempt).is_some() {
            return;
        }
        match self.prepare_branch(services, host, &request) {
            Ok(reply) => {
                let vote = Reply::BranchPrepared { attempt, timeline, reply };
                self.after_paced_commit(services, host, Gated::Reply(attempt.executor, vote));
            }
            Err(Obstacle::Lock(blocker)) => {
                self.wait_for_lock(blocker, attempt.executor, Request::PrepareBranch(request))
            }
            Err(Obstacle::Refusal(refusal)) => {
                self.dequeue_attempt(services, attempt, request.priority);
                services.router.reply(attempt.executor, Reply::StreamRefusal { attempt, timeline, refusal });
            }
        }
    }

    fn prepare_branch(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        request: &BranchRequest,
    ) -> Result<BranchReply, Obstacle> {
        let &BranchRequest { attempt, ref stream, priority, ref footprint, ref range_request, ranks, is_contested } =
            request;
        let call = StreamedCall { attempt, stream, priority, ranks, is_contested };
        self.branches.raise_horizon(services.compute_horizon(host.now));
        if !self.branches.can_prepare(attempt, stream.id)
            || services.router.get_health(stream.sequencer) != Health::Healthy
        {
            return Err(Refusal::Unready.into());
        }
        self.contention.conflict_pause = services.timeouts().conflict_pause;
        let is_first_check = self.get_queue_entry(priority).is_none();
        for (key, row) in footprint.rows.iter().filter(|_| is_first_check) {
            // Sharing a lock would have been a conflict without the stream.
            let columns =
                self.locks.iter_stream_row(stream.id, key).next_back().and_then(|last| row.find_conflict(last));
            self.contention.record_request(&services.settings, host.now, (key, row), call, columns);
        }
        let ranges =
            range_request.as_ref().map(|request| self.find_ranges(host, footprint, request)).unwrap_or_default();
        let locks = LockRequest { footprint, ranges: &ranges, priority, stream: Some(stream.id) };
        self.check_streamed_footprint(services, host, call, locks, |leader, timelines, key| {
            timelines.read_row(leader.timeline, key)
        })?;

        let (mut rows, mut hot_rows) = (Vec::new(), Vec::new());
        for (key, row) in footprint.rows.iter().filter(|(_, row)| row.is_read()) {
            let current = host.timelines.read_row(self.timeline, key);
            hot_rows.extend(self.contention.describe_hot_row(host.now, key, || current.clone()));
            if row.version != row.compute_version(&current) {
                rows.push((key.clone(), row.project(&current)));
            }
        }
        for range in footprint.scans.iter().map(|scan| &scan.range).chain(&ranges) {
            let scan = Scan::forward(range.clone(), u32::MAX);
            rows.extend(host.timelines.scan_page(self.timeline, &scan, MAX_STREAMED_BYTES).rows);
            if rows.iter().map(|(key, row)| key.len() + row.get_byte_count()).sum::<usize>() > MAX_STREAMED_BYTES {
                return Err(Refusal::TooLarge.into());
            }
        }

        let voted_at = services.clock.tick(host.now);
        let vote = BranchVote { attempt, stream: stream.clone(), timestamp: voted_at };
        let watermark = self.branches.vote_prepared(vote.clone());
        let record = BranchRecord { vote, footprint: footprint.clone(), ranges: ranges.clone() };
        host.timelines.close_full_entry(self.timeline);
        let row =
            Row::default().with_changes([(&[][..], Some(&encode_cell(&record)[..])), (TRACKED_COLUMN, Some(&[]))]);
        host.timelines.insert_row(self.timeline, get_branch_key(attempt), row);
        self.lock_branch(host, record, priority);
        // Other branches of the stream could share its locks, but not its reservation.
        self.release_reservation(services, host, priority);
        // The root asks first, for all its branches.
        let timeout = services.add_jitter(services.timeouts().branch);
        self.schedule(services, host, timeout, LeaderTimer::InquireBranch { attempt, is_repeated: true });
        Ok(BranchReply {
            snapshot: BranchSnapshot { voted_at, watermark, has_voted_rows: !rows.is_empty(), rows, ranges },
            hot_rows,
        })
    }

    pub(super) fn lock_branch(
        &mut self,
        host: &Host,
        BranchRecord { vote, footprint, ranges }: BranchRecord,
        priority: Priority,
    ) {
        let stream = Some(StreamLock { stream: vote.stream, priority: Some(priority), ranges });
        let grant = LockGrant { stream, ..LockGrant::new(footprint, vote.timestamp, host.now.monotonic) };
        self.locks.insert(Owner::Prepared(vote.attempt), grant);
    }

    /// Takes the locks of a pending batch of this timeline's own stream. The start of `id` is the batch's timestamp.
    pub fn lock_batch(&mut self, now: Now, id: AttemptId, stream: &Arc<Stream>, footprint: Arc<Footprint>) {
        let stream = Some(StreamLock { stream: stream.clone(), priority: None, ranges: Vec::new() });
        self.locks
            .insert(Owner::Prepared(id), LockGrant { stream, ..LockGrant::new(footprint, id.start, now.monotonic) });
    }

    /// Iterates over what the pending batches of `stream` do to `key`, in order.
    pub fn iter_pending_footprints<'a>(
        &'a self,
        stream: StreamId,
        key: &Key,
    ) -> impl Iterator<Item = &'a RowFootprint> + use<'a> {
        self.locks.iter_stream_row(stream, key)
    }

    pub fn iter_locked_keys(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.locks.iter_keys(range)
    }

    pub fn handle_branch_message(&mut self, services: &mut Services, host: &mut Host, message: ParticipantMessage) {
        let mut effects = Vec::new();
        self.branches.handle_message(message, &mut effects);
        self.execute_branch_effects(services, host, effects);
    }

    fn execute_branch_effects(&mut self, services: &mut Services, host: &mut Host, effects: Vec<ParticipantEffect>) {
        let mut has_recovery_write = false;
        let mut write_recovery_row = |host: &mut Host, timeline, id, tag, row| {
            has_recovery_write = true;
            host.timelines.write_row(timeline, get_recovery_key(id, tag), row);
        };
        for effect in effects {
            let (attempt, timestamp, amendment) = match effect {
                ParticipantEffect::Commit { attempt, slot, amendment } => (attempt, Some(slot.timestamp), amendment),
                ParticipantEffect::Abort { attempt } => (attempt, None, None),
                ParticipantEffect::Send(envelope, gate) => {
                    self.send_envelope(services, host, envelope, gate);
                    continue;
                }
                ParticipantEffect::WritePromise(stream, promise) => {
                    let row = encode_optional_row(promise.map(|promise| (stream, promise)));
                    write_recovery_row(host, self.timeline, stream, PROMISE_TAG, row);
                    continue;
                }
                ParticipantEffect::WriteLastCommit(stream, attempt) => {
                    write_recovery_row(host, self.timeline, stream, LAST_COMMIT_TAG, encode_optional_row(attempt));
                    continue;
                }
                ParticipantEffect::WriteExclusion(attempt, vote) => {
                    write_recovery_row(host, self.timeline, attempt, EXCLUSION_TAG, encode_optional_row(vote));
                    continue;
                }
                ParticipantEffect::AwaitPredecessor { predecessor } => {
                    let timer = LeaderTimer::InquireBranch { attempt: predecessor, is_repeated: false };
                    self.schedule(services, host, services.timeouts().probe_delay, timer);
                    continue;
                }
            };
            if let Some(grant) = self.locks.get_prepared(attempt).filter(|_| timestamp.is_some()) {
                self.contention.count_uses(host.now, &grant.footprint);
            }
            host.timelines.close_full_entry(self.timeline);
            host.timelines.write_row(self.timeline, get_branch_key(attempt), Row::default());
            self.release_prepared(services, host, attempt, timestamp, |footprint| {
                Amendment::apply(&amendment?, footprint)
            });
        }
        if has_recovery_write {
            self.request_commit(services, host, Urgency::Deferred);
        }
        self.wake_overtaken_reads(services, host);
    }

    /// Asks the sequencer for the decision of a branch, and also the witness if the sequencer does not answer or decide.
    pub(super) fn inquire_branch(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        attempt: AttemptId,
        is_repeated: bool,
    ) {
        let Some(inquiry) = self.branches.create_inquiry(attempt) else { return };
        let (sequencer, is_prepared) = (inquiry.stream.sequencer, self.branches.get_vote(attempt).is_some());
        services.counters.recoveries_total += u64::from(is_prepared);
        let is_answering = services.router.probe_timeline(host, sequencer) == Health::Healthy;
        if is_answering {
            services.send_envelope(host, Envelope::Sequencer(sequencer, SequencerMessage::Inquire(inquiry)));
        }
        // In a partial partition, a sequencer can answer and reach none of its quorums.
        let is_overdue = (self.locks.get_grant(Owner::Prepared(attempt)))
            .is_some_and(|grant| host.now.monotonic - grant.time > services.timeouts().streamed_attempt)
            && services.router.probe_timeline(host, TimelineId::DIRECTORY) == Health::Healthy;
        if is_prepared && (is_overdue || !is_answering) {
            self.contention.forget_sequencer(sequencer);
            services.router.probe_timeline(host, TimelineId::DIRECTORY);
            let mut effects = Vec::new();
            self.branches.inquire_witness(attempt, &mut effects);
            self.execute_branch_effects(services, host, effects);
        }
        if is_repeated {
            // An excluded branch has no locks, and only waits for the deletion of its record.
            let interval = if is_prepared {
                self.compute_recovery_interval(services, host, attempt)
            } else {
                services.timeouts().inquiry
            };
            self.schedule(services, host, interval, LeaderTimer::InquireBranch { attempt, is_repeated });
        }
    }
}
