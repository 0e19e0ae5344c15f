//! The queue in which a branch, or a call at its sequencer, waits for the locks of another stream or transaction.
//!
//! A waiting request has a **queue entry**: a reservation of only the rows that it waits for. When one gets its locks, its
//! stream has the **turn**, and all its entries pass those of other streams. So streams that share a row alternate in
//! groups, and a conflict costs the time of one commit however many calls have it.
//!
//! # Invariants
//! - An ordinary attempt and a pending batch wait for no lock, and a reservation blocks only younger transactions. So the
//!   youngest transaction of any deadlock has a branch for which an older one waits, and itself waits for an older one.
//! - Such a branch is **contested**. Its root repeats its open requests with `is_contested`, and those are refused instead
//!   of waiting for an older transaction. No other request is refused for a lock whose holder is making progress.

use std::{sync::Arc, time::Duration};

use vatline_commit::{
    AttemptId,
    stream::{Stream, StreamId},
};
use vatline_model::{Key, NodeId, Timestamp};

use super::{
    Leader, LockRequest, Obstacle,
    locks::{Conflict, Owner, Waiter},
};
use crate::{
    Host,
    cells::{Footprint, RowFootprint},
    services::Services,
    stream::CallRanks,
    wire::{Body, Priority, Refusal, Reply, Request, Routed, SequencerRequest},
};

/// No reservation blocks it.
const HIGHEST_PRIORITY: Priority = AttemptId { start: Timestamp(0), executor: NodeId(0), incarnation: 0 };

/// The call on whose behalf a stream asks for locks.
#[derive(Clone, Copy)]
pub(crate) struct StreamedCall<'a> {
    pub attempt: AttemptId,
    pub stream: &'a Arc<Stream>,
    pub priority: Priority,
    pub ranks: CallRanks,
    pub is_contested: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct QueueEntry {
    attempt: AttemptId,
    number: u64,
}

#[derive(Debug, Default)]
pub(super) struct LockQueue {
    entry_count: u64,
    /// The stream that has the turn, for its entries up to this number.
    turn: Option<(StreamId, u64)>,
}

impl Waiter {
    /// Returns `None` unless it is the request of a stream.
    pub fn get_stream_priority(&self) -> Option<Priority> {
        match &self.request {
            Request::PrepareBranch(request) => Some(request.priority),
            Request::Sequencer(SequencerRequest::Submit(submission)) => Some(submission.priority),
            _ => None,
        }
    }

    pub fn into_body(self, leader: &Leader) -> Body {
        Body::Request(Routed {
            timeline: leader.timeline,
            origin: self.origin,
            forward_count: 0,
            request: self.request,
        })
    }
}

fn find_youngest_owner(conflicts: &[Conflict]) -> Option<Owner> {
    conflicts.iter().map(|conflict| conflict.owner).max()
}

impl Leader {
    pub(super) fn get_queue_entry(&self, priority: Priority) -> Option<QueueEntry> {
        self.locks.get_reserved(priority)?.queue_entry
    }

    /// Succeeds if `call` can take `locks` now. Otherwise it is refused, or has a queue entry and must wait.
    pub(super) fn check_lock_queue(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        call: StreamedCall,
        locks: LockRequest,
    ) -> Result<(), Obstacle> {
        let entry = self.get_queue_entry(call.priority);
        let has_turn = (entry.zip(self.lock_queue.turn))
            .is_some_and(|(entry, (stream, last_number))| stream == call.stream.id && entry.number <= last_number);
        let conflicts = self.locks.list_conflicts_with(locks, |grant| !(has_turn && grant.queue_entry.is_some()));
        let Some(youngest) = find_youngest_owner(&conflicts) else {
            if entry.is_some() && !has_turn {
                self.lock_queue.turn = Some((call.stream.id, self.lock_queue.entry_count));
            }
            return Ok(());
        };
        // All who wait for the holders of a row are woken together, and can then share a turn.
        let holder =
            find_youngest_owner(&self.locks.list_conflicts(LockRequest { priority: HIGHEST_PRIORITY, ..locks }));
        let blocker = holder.unwrap_or(youngest);
        let lock_set = self.select_awaited_locks(call.priority, locks.footprint, &conflicts);
        for (key, columns) in conflicts.into_iter().filter_map(|conflict| conflict.row).filter(|_| entry.is_none()) {
            self.record_conflict(services, host, key, columns);
        }

        let grant = self.locks.get_grant(blocker).expect("a blocker holds locks");
        let is_older = match blocker {
            Owner::Prepared(_) => grant.get_branch_priority().is_some_and(|priority| priority < call.priority),
            Owner::Reserved(_) => true,
        };
        // Only a reservation finds out that an attempt is in doubt.
        let is_overdue = host.now.monotonic > grant.time + services.timeouts().recovery;
        if is_overdue || (is_older && call.is_contested) {
            return Err(Refusal::Conflict(Vec::new()).into());
        }
        self.contest_branch(services, blocker, call.priority);
        // The reservation of a retry already keeps younger transactions out.
        if entry.is_some() || self.locks.get_reserved(call.priority).is_none() {
            self.lock_queue.entry_count += 1;
            let number = entry.map_or(self.lock_queue.entry_count, |entry| entry.number);
            let stream = Some(call.stream.clone());
            let waiters = self.insert_reservation(services, host, call.priority, lock_set, Duration::ZERO, stream);
            let grant = self.locks.get_grant(Owner::Reserved(call.priority)).expect("it was just inserted");
            (grant.queue_entry, grant.waiters) = (Some(QueueEntry { attempt: call.attempt, number }), waiters);
        }
        Err(Obstacle::Lock(blocker))
    }

    /// Returns the part of `footprint` that has `conflicts`, or has had any since the call began to wait.
    fn select_awaited_locks(
        &self,
        priority: Priority,
        footprint: &Footprint,
        conflicts: &[Conflict],
    ) -> Arc<Footprint> {
        let previous = self.locks.get_footprint(Owner::Reserved(priority));
        let mut blocked_keys = conflicts.iter().filter_map(|conflict| Some(conflict.row.as_ref()?.0)).peekable();
        let is_awaited = |(key, _): &&(Key, RowFootprint)| {
            blocked_keys.next_if_eq(&key).is_some() || previous.is_some_and(|previous| previous.get_row(key).is_some())
        };
        let rows = footprint.rows.iter().filter(is_awaited).map(|(key, row)| (key.clone(), row.to_lock_set(false)));
        let has_range_conflict = conflicts.iter().any(|conflict| conflict.row.is_none());
        let scans = if has_range_conflict { footprint.scans.clone() } else { Vec::new() };
        Arc::new(Footprint { rows: rows.collect(), scans, ..Footprint::default() })
    }

    /// Tells the root of `blocker` that the transaction with `priority` waits for it, if that is a younger branch.
    pub(super) fn contest_branch(&mut self, services: &mut Services, blocker: Owner, priority: Priority) {
        if let Owner::Prepared(attempt) = blocker
            && let Some(grant) = self.locks.get_grant(blocker)
            && grant.get_branch_priority().is_some_and(|other| priority < other)
            && !std::mem::replace(&mut grant.is_contested, true)
        {
            services.router.reply(attempt.executor, Reply::Contested { attempt });
        }
    }

    /// Repeats `request` when `blocker` has released its locks.
    pub fn wait_for_lock(&mut self, blocker: Owner, origin: NodeId, request: Request) {
        self.locks.get_grant(blocker).expect("a blocker holds locks").waiters.push(Waiter { origin, request });
    }

    /// Removes the queue entry of a call. Its waiters continue after the current step, which may still take their locks.
    pub fn leave_lock_queue(&mut self, services: &mut Services, priority: Priority) {
        if self.get_queue_entry(priority).is_some() {
            let grant = self.locks.remove(Owner::Reserved(priority)).expect("the entry was just found");
            services.router.loopback.extend(grant.waiters.into_iter().map(|waiter| waiter.into_body(self)));
        }
    }

    /// Like [`Self::leave_lock_queue`], for an `attempt` that its call may have replaced.
    pub fn dequeue_attempt(&mut self, services: &mut Services, attempt: AttemptId, priority: Priority) {
        if self.get_queue_entry(priority).is_some_and(|entry| entry.attempt == attempt) {
            self.leave_lock_queue(services, priority);
        }
    }
}
