//! Serves the rows of a [`crate::snapshot`], without a log entry.
//!
//! # Invariants
//! A reply leaves only when all of these hold:
//! - A majority has confirmed this leadership after the query's first contact, with a fence at or above the end of the
//!   reply's interval. No later leader commits within that interval. If the request defers that, a second reply reports it.
//! - The changes of its rows are committed in this log. A chosen batch is not enough: the next leader could give it a later turn.
//! - Every **tentative** decision that was applied before the read is in the committed log. That is an abort, because a deposed
//!   leader can be told a false one, and the commit of a recovered batch, which only that entry may choose.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use vatline_commit::{AttemptId, stream::StreamId};
use vatline_model::{Key, LogEntryNumber, NodeId, TimelineId, Timestamp};

use super::{
    JointResponse, Leader,
    fetch::Undo,
    history::{Change, Selection},
    locks::{LockGrant, Owner, Waiter},
};
use crate::{
    Host,
    services::Services,
    snapshot::{SnapshotRequest, Validity},
    wire::{Fetch, FetchMode, FetchResult, Reply, Request},
};

/// How far a fence is above the clock. A query that returns with a timestamp within this margin needs no second
/// confirmation. Any value is safe: an election waits for the remainder, up to `MAX_VOTE_DEFERRAL` of replication.
const FENCE_MARGIN: Duration = Duration::from_millis(25);

/// How long a vat stays active after the read of a long query.
const LONG_QUERY_TIME: Duration = Duration::from_secs(30);

pub(super) fn compute_fence(clock: Timestamp) -> Timestamp {
    Timestamp(clock.0 + FENCE_MARGIN.as_nanos() as u64)
}

#[derive(Debug)]
struct PendingReply {
    fence: Timestamp,
    entry: Option<LogEntryNumber>,
    origin: NodeId,
    reply: Reply,
}

#[derive(Debug, Default)]
pub(super) struct SnapshotReads {
    required_fence: Timestamp,
    requested_fence: Timestamp,
    confirmed_fence: Timestamp,
    /// The node's clock when the last tentative decision was applied.
    tentative_decision_clock: Option<Timestamp>,
    last_stream_commit: Option<(StreamId, Timestamp)>,
    replies: Vec<PendingReply>,
    /// Each waits for the confirmation of its fence.
    joint_responses: Vec<(Timestamp, Arc<JointResponse>)>,
    /// The branches for which reads wait, each with the lowest timestamp of those reads.
    awaited_branches: BTreeMap<AttemptId, Timestamp>,
}

impl SnapshotReads {
    /// Takes in that the decision of `grant` is applied at `clock`.
    pub fn record_decision(&mut self, grant: &LockGrant, committed_at: Option<Timestamp>, clock: Timestamp) {
        match (committed_at, &grant.stream) {
            (None, _) => self.record_tentative_decision(clock),
            (Some(timestamp), Some(lock)) => self.last_stream_commit = Some((lock.stream.id, timestamp)),
            (Some(_), None) => {}
        }
    }

    fn record_tentative_decision(&mut self, clock: Timestamp) {
        self.tentative_decision_clock = Some(clock);
    }

    pub fn has_pending_reply(&self) -> bool {
        !self.replies.is_empty() || !self.joint_responses.is_empty()
    }

    pub fn interrupt_responses(self, services: &mut Services) {
        self.joint_responses.into_iter().for_each(|(_, response)| response.interrupt(services));
    }
}

impl Leader {
    /// Precedes [`Self::release_prepared`] for a batch of a stream that has ended.
    pub fn record_recovered_batch(&mut self, services: &Services) {
        let clock = services.clock.get_latest();
        self.snapshot_reads.record_tentative_decision(clock);
        self.reversals.get_or_insert_default().recovered_batch_clock = Some(clock);
    }

    /// Fills in what `request` lacks at its arrival, and starts the confirmation, which runs while the read waits.
    pub(super) fn admit_snapshot_read(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        request: &mut SnapshotRequest,
    ) {
        if request.is_long {
            services.history.extend_retention(host.now);
        }
        let clock = services.clock.tick(host.now);
        // A query that returns to a later leader starts again.
        let duration = if request.is_long { LONG_QUERY_TIME } else { services.settings.history_retention };
        self.needed_until = self.needed_until.max(host.now.monotonic + duration);
        request.first_contact.take_if(|(node, _)| *node != services.node);
        let (_, first_contact) = *request.first_contact.get_or_insert((services.node, clock));
        request.is_first_read |= request.horizon.is_none();
        request.horizon.take_if(|(epoch, _)| *epoch != self.epoch);
        request.horizon.get_or_insert((self.epoch, first_contact.min(self.get_horizon()).max(self.election_clock)));
        self.require_fence(services, host, compute_fence(first_contact).max(request.timestamp));
    }

    /// Answers `fetch`, or returns the grant for which it must wait.
    pub(super) fn serve_snapshot_read(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        origin: NodeId,
        fetch: &mut Arc<Fetch>,
    ) -> Result<(), Owner> {
        let FetchMode::Snapshot(request) = &mut Arc::make_mut(fetch).mode else { return Ok(()) };
        if request.timestamp < self.history.get_floor() {
            request.timestamp = services.clock.tick(host.now);
        }
        let FetchMode::Snapshot(request) = &fetch.mode else { return Ok(()) };
        let ranges = fetch.scans.iter().map(|scan| &scan.range);
        let changes = self.history.select_changes(request.timestamp, fetch.keys.iter(), ranges);
        let mut validity = match self.find_validity(services, host, fetch, request, &changes) {
            Ok(validity) => validity,
            Err((blocker, awaited_timestamp)) => {
                if let Some(timestamp) = awaited_timestamp {
                    let lowest = self.snapshot_reads.awaited_branches.entry(blocker).or_insert(timestamp);
                    *lowest = timestamp.min(*lowest);
                }
                return Err(Owner::Prepared(blocker));
            }
        };
        let fence = compute_fence(validity.first_contact.1).max(validity.start);
        validity.end = validity.end.min(fence.max(self.snapshot_reads.confirmed_fence));
        let is_deferred = request.defers_confirmation && !self.is_confirmed(fence);
        validity.pending_fence = is_deferred.then_some(fence);

        let mut undo = Undo::new();
        for change in changes.iter_changes_after(validity.start).filter(|change| fetch.contains_key(&change.key)) {
            undo.entry(&change.key).or_default().push(change);
        }
        let reply = self.create_reply(fetch, self.read_rows(services, host, fetch, &undo, Some(Box::new(validity))));
        let change_clock =
            self.history.find_uncommitted_change(self.committed_clock, |key: &Key| fetch.contains_key(key));
        let awaited_fence = if is_deferred { Timestamp::default() } else { fence };
        self.reply_after_confirmation(services, host, origin, reply, awaited_fence, change_clock);
        if is_deferred {
            self.report_confirmation(services, host, origin, fetch, fence);
        }
        Ok(())
    }

    /// Answers `fetch` with [`FetchResult::Confirmed`] when `fence` is.
    pub(super) fn report_confirmation(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        origin: NodeId,
        fetch: &Fetch,
        fence: Timestamp,
    ) {
        let reply = self.create_reply(fetch, FetchResult::Confirmed { epoch: self.epoch, fence });
        self.reply_after_confirmation(services, host, origin, reply, fence, None);
    }

    /// Sends `reply` when `fence` is confirmed, and the tentative decisions and the writes up to `change_clock` are committed.
    pub(super) fn reply_after_confirmation(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        origin: NodeId,
        reply: Reply,
        fence: Timestamp,
        change_clock: Option<Timestamp>,
    ) {
        let entry = change_clock
            .max(self.snapshot_reads.tentative_decision_clock)
            .and_then(|clock| self.expedite_writes(host, clock));
        self.require_fence(services, host, fence);
        if fence <= self.snapshot_reads.confirmed_fence && entry.is_none() {
            services.router.reply(origin, reply);
        } else {
            self.snapshot_reads.replies.push(PendingReply { fence, entry, origin, reply });
        }
    }

    /// Releases `response` when a majority has confirmed that this leadership outlasted the call.
    pub fn respond_after_confirmation(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        response: Arc<JointResponse>,
    ) {
        let fence = self.request_confirmation(services, host);
        self.snapshot_reads.joint_responses.push((fence, response));
    }

    /// Returns a fence that [`Self::is_confirmed`] once a majority has confirmed that this leadership outlasted the call.
    pub fn request_confirmation(&mut self, services: &mut Services, host: &mut Host) -> Timestamp {
        let fence = compute_fence(services.clock.tick(host.now));
        self.require_fence(services, host, fence);
        fence
    }

    pub fn is_confirmed(&self, fence: Timestamp) -> bool {
        fence <= self.snapshot_reads.confirmed_fence
    }

    /// Fails with the attempt to wait for, and for a branch, the timestamp of its stream that also ends the wait.
    fn find_validity(
        &self,
        services: &mut Services,
        host: &Host,
        fetch: &Fetch,
        request: &SnapshotRequest,
        changes: &Selection,
    ) -> Result<Validity, (AttemptId, Option<Timestamp>)> {
        let (first_contact, horizon) = request.first_contact.zip(request.horizon).expect("the read was admitted");
        let select_asked = |sequencer: Option<TimelineId>| sequencer.filter(|id| request.asked_timelines.contains(id));
        let iter_changes = |after| changes.iter_changes_after(after).filter(|change| fetch.contains_key(&change.key));
        let start = iter_changes(request.timestamp)
            .filter(|change| change.logged_at <= horizon.1 && select_asked(change.sequencer).is_none())
            .fold(request.timestamp, |start, change| start.max(change.committed_at));

        let (mut end, mut sequencers) = (services.clock.tick(host.now), BTreeSet::new());
        let mut exclude_footprint =
            |logged_at: Timestamp, earliest_commit: Timestamp, sequencer: Option<TimelineId>| {
                end = end.min(Timestamp(earliest_commit.0 - 1));
                sequencers.extend(sequencer.filter(|_| logged_at <= horizon.1));
            };
        for (id, grant) in self.locks.iter_prepared_writers(&fetch.keys, &fetch.scans) {
            let (earliest_commit, sequencer) = (self.get_earliest_commit(grant), select_asked(grant.get_sequencer()));
            if grant.timestamp <= horizon.1 && sequencer.is_none() {
                return Err((id, None));
            }
            if earliest_commit <= start {
                return Err((id, grant.is_branch().then_some(start)));
            }
            exclude_footprint(grant.timestamp, earliest_commit, sequencer);
        }
        iter_changes(start)
            .for_each(|change| exclude_footprint(change.logged_at, change.committed_at, change.sequencer));
        let mut last_changes = self
            .find_last_changes(services, changes, start, request.known_clock, |change| fetch.contains_key(&change.key));
        let is_fetched = |change: &Change| fetch.contains_key(&change.key);
        let may_skip_turn = match request.is_first_read {
            true => changes.skips_read_turn(start, is_fetched),
            false => changes.may_skip_turn_with_other_reads(start, is_fetched),
        };
        if may_skip_turn {
            // No contact follows this reading, so the query needs a validation, which knows all the cells that it has read.
            last_changes.logged_at = services.clock.tick(host.now);
        }
        let follower = host.timelines.choose_quorum_follower(self.timeline);
        Ok(Validity { first_contact, horizon, start, end, sequencers, last_changes, pending_fence: None, follower })
    }

    /// Returns a lower bound of the commit timestamp of `grant`. The commits of a stream apply in its order.
    fn get_earliest_commit(&self, grant: &LockGrant) -> Timestamp {
        let stream = grant.stream.as_ref().map(|lock| lock.stream.id);
        let applied = self.snapshot_reads.last_stream_commit.filter(|(id, _)| Some(*id) == stream);
        applied.map_or(grant.timestamp, |(_, timestamp)| timestamp.max(grant.timestamp))
    }

    /// Repeats the reads that wait for a branch whose stream has passed their timestamp.
    pub(super) fn wake_overtaken_reads(&mut self, services: &mut Services, host: &mut Host) {
        let is_snapshot_read = |waiter: &mut Waiter| matches!(&waiter.request, Request::Fetch(fetch) if matches!(fetch.mode, FetchMode::Snapshot(_)));
        let (mut branches, mut waiters) = (std::mem::take(&mut self.snapshot_reads.awaited_branches), Vec::new());
        branches.retain(|&id, timestamp| {
            let is_overtaken = |grant: &LockGrant| self.get_earliest_commit(grant) > *timestamp;
            if self.locks.get_prepared(id).is_some_and(|grant| !is_overtaken(grant)) {
                return true;
            }
            if let Some(grant) = self.locks.get_grant(Owner::Prepared(id)) {
                waiters.extend(grant.waiters.extract_if(.., is_snapshot_read));
            }
            false
        });
        self.snapshot_reads.awaited_branches = branches;
        self.wake_waiters(services, host, waiters);
    }

    fn require_fence(&mut self, services: &mut Services, host: &mut Host, fence: Timestamp) {
        self.snapshot_reads.required_fence = fence.max(self.snapshot_reads.required_fence);
        self.request_fence(services, host);
    }

    /// Asks for the required fence, unless it can share the packets of an entry that is about to be proposed.
    pub(super) fn request_fence(&mut self, services: &mut Services, host: &mut Host) {
        let reads = &mut self.snapshot_reads;
        if reads.required_fence > reads.requested_fence && !self.pacing.is_holding_entry() {
            reads.requested_fence = compute_fence(services.clock.tick(host.now));
            host.timelines.request_confirmation(self.timeline, reads.requested_fence);
        }
    }

    pub fn handle_confirmation(&mut self, services: &mut Services, fence: Timestamp) {
        self.snapshot_reads.confirmed_fence = fence;
        let responses = &mut self.snapshot_reads.joint_responses;
        responses
            .extract_if(.., |(required, _)| *required <= fence)
            .for_each(|(_, response)| response.release(services));
        responses.shrink_to_fit();
        self.release_snapshot_replies(services);
    }

    pub(super) fn release_snapshot_replies(&mut self, services: &mut Services) {
        let SnapshotReads { replies, confirmed_fence, .. } = &mut self.snapshot_reads;
        let is_ready =
            |pending: &mut PendingReply| pending.fence <= *confirmed_fence && pending.entry <= self.committed_entry;
        replies.extract_if(.., is_ready).for_each(|pending| services.router.reply(pending.origin, pending.reply));
        if replies.is_empty() {
            replies.shrink_to_fit();
        }
    }
}
