//! One timeline that this node serves. Everything here is in memory and ends with the epoch; the next leader rebuilds
//! the locks, the acceptor and the channels from rows.
//!
//! # Invariants
//! - Only a fetch reply without a snapshot reveals uncommitted rows. Every other answer waits in `gated` or
//!   `snapshot_reads`, or at a follower (`attached_replies`).
//! - A footprint is checked against the locks and applied in one step, unless it holds locks of its own in between.

mod apply;
mod attached_replies;
mod branches;
mod contention;
mod cut_rows;
mod dead_letters;
mod fetch;
mod history;
mod inbox;
mod joint_response;
mod large_footprints;
mod legacy;
mod lock_queue;
mod locks;
mod outbox;
mod pacing;
mod participant;
mod prefetch;
mod purge;
mod ranges;
mod read_validation;
mod recovery;
mod reversals;
mod row_probes;
mod salvaged_attempts;
mod salvaged_branches;
mod snapshot_reads;
mod timer_rows;
mod validate;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

pub(crate) use contention::touches_columns;
pub use cut_rows::CutRows;
pub(crate) use dead_letters::{StoredDeadLetter, list_dead_letters};
pub(crate) use fetch::MAX_SCAN_BYTES;
pub(crate) use history::{Change, HistoryAccount};
pub(crate) use joint_response::JointResponse;
pub(crate) use lock_queue::StreamedCall;
use locks::LockRequest;
pub(crate) use participant::get_record_key;
pub(crate) use recovery::probe_recipients;
use rustc_hash::FxHashMap;
pub use salvaged_attempts::{CommittedTurns, decide_salvaged_attempts};
pub use salvaged_branches::remove_branches_after_gaps;
use smallvec::SmallVec;
pub(crate) use validate::{Freshness, Obstacle};
use vatline_commit::{
    AttemptId, Gate, Outgoing, ResourceManager,
    stream::{Envelope, Participant, SequencerMessage},
};
use vatline_model::{
    ConsoleLine, Epoch, Key, KeyRange, KeySpace, LogEntryNumber, NodeId, Row, Scan, StoredWork, TimelineId, Timestamp,
    Urgency, admin::transaction::DeadLetterCount, client::ResponseBody,
};

use self::{contention::Contention, history::History, inbox::Inbox, locks::Locks, outbox::Channel};
use crate::{
    Host, Requester,
    call_times::CallTiming,
    channel::ChannelId,
    codec::decode_tagged_rows,
    outcomes::Outcomes,
    services::Services,
    timers::{LeaderTimer, Timer},
    wire::{MirrorRequest, Priority, Reply, Request, SequencerRequest},
};

/// A request can wait this long for its first turn, before which it leaves no other trace in its vat.
const MIN_IDLE_TIME: Duration = Duration::from_millis(200);
/// A vat with undelivered messages stays active until it has had no acknowledgement for this many delivery intervals.
const STALLED_DELIVERY_INTERVAL_COUNT: u32 = 4;

/// The timelines that this node serves.
pub(crate) type Leaders = FxHashMap<TimelineId, Box<Leader>>;

/// An answer that leaves when an entry is committed.
#[derive(Debug)]
pub(crate) enum Gated {
    Respond(Requester, ResponseBody, Option<CallTiming>),
    RespondJointly(std::sync::Arc<JointResponse>),
    Reply(NodeId, Reply),
    Send { timeline: TimelineId, request: Request, is_deferrable: bool },
    Publish(Vec<ConsoleLine>),
}

/// The latest call of `request_commit` for one entry.
#[derive(Clone, Copy, Debug)]
struct CommitRequest {
    entry: LogEntryNumber,
    clock: Timestamp,
}

pub(crate) struct Leader {
    pub timeline: TimelineId,
    pub epoch: Epoch,
    /// The monotonic time before which a transaction may return to this leader.
    needed_until: Duration,
    /// No entry of an earlier epoch has a higher timestamp.
    election_clock: Timestamp,
    /// The node's clock when this leader started, which can be far above `election_clock`.
    start_clock: Timestamp,
    manager: ResourceManager,
    legacy_manager: Option<Box<vatline_commit::legacy::ResourceManager>>,
    branches: Participant,
    locks: Locks,
    large_footprints: Option<Box<large_footprints::LargeFootprints>>,
    /// For the prepared attempts that are being recovered, when the next ballot starts.
    recovery_deadlines: BTreeMap<AttemptId, Duration>,
    /// The latest step of each recent reservation.
    reservation_steps: BTreeMap<Priority, fetch::ReservationStep>,
    reversals: Option<Box<reversals::Reversals>>,
    history: History,
    pub contention: Contention,
    lock_queue: lock_queue::LockQueue,
    gated: VecDeque<(LogEntryNumber, Gated)>,
    snapshot_reads: snapshot_reads::SnapshotReads,
    /// For each entry that is not committed, in order.
    commit_requests: SmallVec<[CommitRequest; 2]>,
    /// The clock of the committed log. No uncommitted footprint was logged below it.
    committed_clock: Timestamp,
    /// The clock when a vote was last attached to its entry.
    attached_vote_clock: Timestamp,
    committed_entry: Option<LogEntryNumber>,
    pacing: pacing::Pacing,
    /// By destination, those with undelivered messages.
    channels: BTreeMap<ChannelId, Channel>,
    /// By source, those with messages to handle.
    inboxes: BTreeMap<ChannelId, Inbox>,
    /// The due time of the application timer for which a `FireTimers` is scheduled.
    pub next_timer_ms: Option<u64>,
    /// The monotonic time of the last scheduled retry of a timer that needs a lost timeline.
    pub last_timer_retry_at: Duration,
    /// While a purge is scheduled, its own row and the key from which it continues.
    purge_cursor: Option<(Key, Key)>,
    /// `None` unless they have been counted since their last change.
    dead_letter_count: Option<DeadLetterCount>,
    /// The node's clock when this leader last wrote or deleted a dead letter.
    dead_letter_clock: Option<Timestamp>,
}

impl Leader {
    pub fn start(
        services: &mut Services,
        host: &mut Host,
        timeline: TimelineId,
        epoch: Epoch,
        clock: Timestamp,
    ) -> Self {
        services.clock.observe(host.now, clock);
        let range = KeyRange { start: Key::new(KeySpace::Prepared), end: Key::new(KeySpace::Timer) };
        let rows = host.timelines.scan_rows(timeline, &Scan::forward(range, u32::MAX));
        let select = |space| rows.iter().filter(move |(key, _)| key.is_in(space)).map(|(_, row): &(Key, Row)| row);
        let prepared: Vec<participant::PreparedRecord> =
            decode_tagged_rows(&rows, KeySpace::Prepared, Some(participant::ATTEMPT_TAG)).collect();
        let branches: Vec<branches::BranchRecord> =
            decode_tagged_rows(&rows, KeySpace::Prepared, Some(branches::BRANCH_TAG)).collect();
        let records: Vec<vatline_commit::Record> =
            decode_tagged_rows(&rows, KeySpace::Acceptor, Some(participant::RECORD_TAG)).collect();
        let votes = prepared.iter().map(|record| participant::restore_vote(&record.vote, &rows));
        let mut leader = Self {
            timeline,
            epoch,
            needed_until: host.now.monotonic + MIN_IDLE_TIME.max(services.timeouts().activation),
            election_clock: clock,
            start_clock: services.clock.tick(host.now),
            manager: ResourceManager::new(timeline, epoch, clock, votes, records.iter().cloned()),
            legacy_manager: None,
            branches: branches::restore_participant(host, timeline, clock, &branches),
            locks: Locks::new(services.settings.max_step_cost / 4),
            large_footprints: None,
            recovery_deadlines: BTreeMap::new(),
            reservation_steps: BTreeMap::new(),
            reversals: None,
            history: History::new(clock),
            contention: Contention::new(timeline),
            lock_queue: Default::default(),
            gated: VecDeque::new(),
            snapshot_reads: Default::default(),
            commit_requests: SmallVec::new(),
            committed_clock: clock,
            attached_vote_clock: clock,
            committed_entry: None,
            pacing: Default::default(),
            channels: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            next_timer_ms: None,
            last_timer_retry_at: Duration::ZERO,
            purge_cursor: None,
            dead_letter_count: None,
            dead_letter_clock: None,
        };
        for record in prepared {
            let attempt = record.vote.descriptor.id;
            leader.restore_locks(host, attempt, record.vote.timestamp, record.footprint, &rows);
            leader.schedule(services, host, Duration::ZERO, LeaderTimer::Recover(attempt));
        }
        leader.restore_branches(services, host, branches);
        for record in records {
            leader.schedule(services, host, Duration::ZERO, LeaderTimer::Inquire(record.attempt));
        }
        leader.restore_legacy_attempts(services, host, &rows);
        for (key, row) in rows.iter().filter(|(key, _)| key.is_in(KeySpace::Channel)) {
            leader.restore_channel(services, host, key, row);
        }
        if select(KeySpace::Purge).next().is_some() {
            leader.schedule_purge(services, host);
        }
        leader.schedule_first_timer(services, host);
        leader
    }

    /// Tells the waiting clients that their requests may or may not commit.
    pub fn stop(self, services: &mut Services, successor: Option<NodeId>) {
        self.notify_executors(services);
        self.large_footprints.iter().for_each(|large| large.notify_executors(services));
        self.close_channels(services);
        services.history.byte_count -= self.history.get_byte_count();
        vatline_model::drop_in_background((self.history, self.locks, self.large_footprints));
        self.snapshot_reads.interrupt_responses(services);
        for (_, gated) in self.gated {
            if let Gated::Respond(requester, ..) = gated {
                services.respond(requester, ResponseBody::Interrupted { leader: successor });
            } else if let Gated::RespondJointly(response) = gated {
                response.interrupt(services);
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        // A deferred message only lets a timeline delete a record, and that timeline inquires if it is lost.
        let is_awaited = |(_, gated): &(_, Gated)| !matches!(gated, Gated::Send { is_deferrable: true, .. });
        !self.locks.is_empty() || self.snapshot_reads.has_pending_reply() || self.gated.iter().any(is_awaited)
    }

    pub fn record_request(&mut self, now: Duration) {
        self.needed_until = self.needed_until.max(now + MIN_IDLE_TIME);
    }

    /// Returns the work of a successor apart from the expiry of results, or `None` if anything depends on this leader.
    pub fn find_stored_work(&mut self, services: &Services, host: &mut Host) -> Option<StoredWork> {
        let ack_timeout = services.timeouts().delivery_interval * STALLED_DELIVERY_INTERVAL_COUNT;
        let is_idle = host.now.monotonic >= self.needed_until
            && !self.is_busy()
            && self.gated.is_empty()
            && self.get_acceptor_record_count() == 0
            && self.branches.iter_attempts().next().is_none()
            && (self.channels.is_empty() || host.now.monotonic >= self.needed_until + ack_timeout)
            && self.inboxes.is_empty()
            && self.purge_cursor.is_none();
        is_idle.then_some(())?;
        let due_time = self.next_timer_ms.map(Duration::from_millis);
        let is_timer_stalled = due_time.is_some_and(|time| time <= host.timelines.get_wall_time(host.now))
            && (services.settings.memory.is_exhausted() || host.placement.is_cluster_closed() == Some(true));
        Some(StoredWork {
            due_time: due_time.filter(|_| !is_timer_stalled),
            needs_retry: is_timer_stalled || !self.channels.is_empty(),
            undelivered_count: self.get_undelivered_count(),
            has_dead_letters: self.count_dead_letters(host).count > 0,
        })
    }

    pub fn handle_commit(&mut self, services: &mut Services, host: &mut Host, entry: LogEntryNumber) {
        self.committed_entry = Some(entry);
        self.reversals.iter_mut().for_each(|reversals| reversals.handle_commit(services, host.now, entry));
        let committed_count = self.commit_requests.partition_point(|request| request.entry <= entry);
        self.commit_requests.drain(..committed_count).for_each(|request| self.committed_clock = request.clock);
        self.release_snapshot_replies(services);
        self.release_held_entry(services, host);
        while let Some((_, gated)) = self.gated.pop_front_if(|(required, _)| *required <= entry) {
            gated.release(services, host);
        }
        if self.gated.is_empty() {
            // Thousands of timelines are idle at any time, and a queue's capacity would stay with each.
            self.gated.shrink_to(4);
        }
    }

    pub fn handle_timer(&mut self, services: &mut Services, host: &mut Host, timer: LeaderTimer) {
        match timer {
            LeaderTimer::Recover(attempt) => self.recover_attempt(services, host, attempt),
            LeaderTimer::CheckExecutor { attempt, extension_ms } => {
                self.check_executor(services, host, attempt, extension_ms)
            }
            LeaderTimer::RecoverLegacy { repeat_count } => self.recover_legacy_attempts(services, host, repeat_count),
            LeaderTimer::Inquire(attempt) => self.inquire_attempt(services, host, attempt),
            LeaderTimer::ExpireReservation(priority) => self.expire_reservation(services, host, priority),
            LeaderTimer::Reship(destination) => self.reship_messages(services, host, destination),
            LeaderTimer::FireTimers(due_ms) => self.fire_timers(services, host, due_ms),
            LeaderTimer::InquireBranch { attempt, is_repeated } => {
                self.inquire_branch(services, host, attempt, is_repeated)
            }
            LeaderTimer::ReleaseBatch => self.release_held_entry(services, host),
            LeaderTimer::DiscardUpload(attempt) => self.discard_upload(attempt),
            LeaderTimer::Purge => self.purge_rows(services, host),
            LeaderTimer::TrimHistory => self.trim_history(services, host),
        }
    }

    pub fn request_commit(&mut self, services: &mut Services, host: &mut Host, urgency: Urgency) -> LogEntryNumber {
        let clock = services.clock.tick(host.now);
        let entry = host.timelines.request_commit(self.timeline, clock, urgency);
        match self.commit_requests.last_mut().filter(|request| request.entry == entry) {
            Some(request) => request.clock = clock,
            None => self.commit_requests.push(CommitRequest { entry, clock }),
        }
        if urgency == Urgency::Immediate {
            (self.pacing.immediate_entry, self.pacing.immediate_at) = (Some(entry), host.now.monotonic);
            self.request_fence(services, host);
        }
        entry
    }

    /// Releases `gated` when everything written so far, and an entry proposed after this call, is committed.
    pub fn after_commit(&mut self, services: &mut Services, host: &mut Host, urgency: Urgency, gated: Gated) {
        let entry = self.request_commit(services, host, urgency);
        self.gated.push_back((entry, gated));
    }

    pub fn send_envelope(&mut self, services: &mut Services, host: &mut Host, envelope: Envelope, gate: Gate) {
        match gate {
            Gate::Commit => self.after_paced_commit(services, host, envelope.into()),
            _ => self.send_through_gate(services, host, gate, envelope.into()),
        }
    }

    fn after_paced_commit(&mut self, services: &mut Services, host: &mut Host, gated: Gated) {
        let entry = self.request_paced_commit(services, host);
        if gated.attach_copy(services, host, self.timeline) {
            self.attached_vote_clock = services.clock.get_latest();
        }
        self.gated.push_back((entry, gated));
    }

    pub fn respond_after_commit(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        requester: Requester,
        body: ResponseBody,
        timing: Option<CallTiming>,
    ) {
        self.after_paced_commit(services, host, Gated::Respond(requester, body, timing));
    }

    /// Publishes the `lines` of a direct commit, unless its entry may be lost.
    pub fn publish_after_commit(&mut self, services: &mut Services, host: &mut Host, lines: Vec<ConsoleLine>) {
        if !lines.is_empty() {
            self.after_paced_commit(services, host, Gated::Publish(lines));
        }
    }

    /// Returns true if the writes up to `clock` are committed.
    pub fn has_committed_writes(&self, clock: Timestamp) -> bool {
        clock < self.committed_clock
    }

    /// Returns the entry with the writes up to `clock`, and sees that it commits soon. `None` if it has committed.
    fn expedite_writes(&mut self, host: &mut Host, clock: Timestamp) -> Option<LogEntryNumber> {
        if self.has_committed_writes(clock) {
            return None;
        }
        let request = self.commit_requests.iter().find(|request| request.clock > clock);
        let entry = request.expect("a request for its commit follows each write").entry;
        if !self.pacing.is_scheduled(entry) {
            host.timelines.expedite_commit(self.timeline, entry);
        }
        Some(entry)
    }

    pub fn open_outcomes<'a>(&self, host: &'a mut Host) -> Outcomes<'a> {
        Outcomes { timelines: host.timelines, timeline: self.timeline }
    }

    fn schedule(&self, services: &mut Services, host: &Host, delay: Duration, timer: LeaderTimer) {
        services.schedule(host.now, delay, Timer::Leader { timeline: self.timeline, epoch: self.epoch, timer });
    }
}

impl Gated {
    pub fn from_outgoing(outgoing: Outgoing, is_deferrable: bool) -> Self {
        match outgoing {
            Outgoing::Timeline(timeline, message) => {
                Self::Send { timeline, request: Request::Commit(message), is_deferrable }
            }
            Outgoing::Executor(attempt, report) => Self::Reply(attempt.executor, Reply::Commit { attempt, report }),
        }
    }

    pub fn release(self, services: &mut Services, host: &mut Host) {
        match self {
            Self::Respond(requester, body, timing) => {
                services.call_times.record_end(host.now.monotonic, timing);
                services.respond(requester, body)
            }
            Self::RespondJointly(response) => response.release(services),
            Self::Reply(node, reply) => services.router.reply(node, reply),
            Self::Send {
                timeline,
                request:
                    Request::Sequencer(SequencerRequest::Protocol(SequencerMessage::Applied { stream, participant, slot })),
                ..
            } => services.queue_applied_report(host, (timeline, stream), (participant, slot)),
            Self::Send { timeline, request, is_deferrable } => {
                _ = services.router.send_request(host, timeline, request, is_deferrable)
            }
            Self::Publish(lines) => host.engine.publish_console_lines(lines),
        }
    }
}

impl From<Envelope> for Gated {
    fn from(envelope: Envelope) -> Self {
        let is_deferrable = matches!(envelope, Envelope::Sequencer(_, SequencerMessage::Applied { .. }));
        let (timeline, request) = match envelope {
            Envelope::Learner(attempt, message) => {
                return Self::Reply(attempt.executor, Reply::Learner { attempt, message });
            }
            Envelope::Mirror(timeline, message) => (timeline, Request::Mirror(MirrorRequest::Protocol(message))),
            Envelope::Participant(timeline, message) => (timeline, Request::Branch(message)),
            Envelope::Sequencer(timeline, message) => {
                (timeline, Request::Sequencer(SequencerRequest::Protocol(message)))
            }
            Envelope::Witness(message) => (TimelineId::DIRECTORY, Request::Witness(message)),
        };
        Self::Send { timeline, request, is_deferrable }
    }
}
