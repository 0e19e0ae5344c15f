//! Group commit at the leader of a hot row.
//!
//! Transactions that need the row wait in its queue. They execute back to back, each on the writes of those before it,
//! and commit as one attempt over the union of their participants, so the row is locked once per batch.
//!
//! The next batch executes while the previous one commits, on the assumption that it will. It is prepared only after
//! that decision, and is validated like any attempt, so no attempt depends on the outcome of another.
//!
//! Members bring copies of their other rows. Copies of other hot rows would be stale, so the queue reserves and fetches
//! those itself before each batch, and keeps the early executions if the rows are as it predicted. It also tells their
//! leaders, who then direct their transactions here: rows that are contended together end up in one queue.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatline_commit::AttemptId;
use vatline_model::{Row, RowAddress, TimelineId, Timestamp};

use super::{
    batch::{Committing, Forming},
    round::{Round, fetch_footprint},
};
use crate::{
    Host, Transactions,
    cells::{Fetched, RowWork, Work},
    timers::Timer,
    wire::{FetchMode, FetchResult, HotRow, Member, MemberResult, Priority, Reply, Request, TaskId},
};

/// How long the queue's own copy of a row is preferred to the members' copies.
const COPY_LIFETIME: Duration = Duration::from_millis(250);
const MAX_SHEDDING_TIME: Duration = Duration::from_millis(500);

pub(super) struct Queued {
    pub member: Box<Member>,
    pub queued_at: Duration,
    pub abort_count: u32,
}

/// The queue's reservation on the shared rows of the forming batch and of the next `member_count` members.
struct Reservation {
    priority: Priority,
    timelines: Vec<TimelineId>,
    /// Those outside the queue's timeline, sorted.
    remote_rows: Vec<RowAddress>,
    member_count: usize,
    round: Round,
}

pub(super) struct Queue {
    pub id: TaskId,
    pub address: RowAddress,
    /// Those that have not executed.
    pub members: VecDeque<Queued>,
    /// The latest `round` of every member that has no reply yet, by [`Member::get_identity`].
    pub rounds: FxHashMap<AttemptId, u32>,
    pub forming: Forming,
    pub committing: Option<Committing>,
    reservation: Option<Reservation>,
    /// Rows on which a batch was refused, to be reserved like hot ones, with their locks and the time at which that ends.
    pub refused_rows: BTreeMap<RowAddress, (RowWork, Duration)>,
    /// Remote rows that recent batches wrote or reserved, with their expiry.
    pub copies: BTreeMap<RowAddress, (Row, Duration)>,
    /// Rises with each refused batch and falls with each committed one.
    pub refusal_score: u32,
    /// Rises with each linked member whose prepared work does not cover its execution, and falls with each other one.
    pub mismatch_score: u32,
    /// When it last committed a batch, or was idle.
    pub advanced_at: Duration,

    round: u32,
    /// The latest reservation found a row that differed from its copy, so executing early is likely to be wasted.
    was_stale: bool,
    is_scheduled: bool,
}

impl Queue {
    pub fn store_copies(&mut self, host: &Host, rows: impl IntoIterator<Item = (RowAddress, Row)>) {
        let expiry = host.now.monotonic + COPY_LIFETIME;
        self.copies.extend(rows.into_iter().map(|(address, row)| (address, (row, expiry))));
    }

    /// Discards the executions of the forming batch.
    pub fn dissolve_forming(&mut self) {
        if let Some(reservation) = &mut self.reservation {
            reservation.member_count += self.forming.members.len() + self.forming.skipped.len();
        }
        let executed = self.take_forming().members;
        executed.into_iter().rev().for_each(|executed| self.members.push_front(executed.queued));
    }

    /// Starts a new batch. The members that did not fit the last are the first of it.
    pub fn take_forming(&mut self) -> Forming {
        let mut forming = std::mem::take(&mut self.forming);
        forming.skipped.drain(..).rev().for_each(|queued| self.members.push_front(queued));
        forming
    }

    /// Iterates over every member that has no reply yet.
    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        let committing = self.committing.iter().flat_map(Committing::iter_queued);
        committing.chain(self.forming.iter_queued()).chain(&self.members).map(|queued| &*queued.member)
    }

    /// Returns for how long it has had members without committing any.
    pub fn get_stall_time(&self, host: &Host) -> Duration {
        if self.is_idle() { Duration::ZERO } else { host.now.monotonic - self.advanced_at }
    }

    fn is_idle(&self) -> bool {
        self.members.is_empty()
            && self.forming.members.is_empty()
            && self.forming.skipped.is_empty()
            && self.committing.is_none()
            && self.reservation.is_none()
    }

    /// Iterates over the rows that must be reserved for `member`.
    fn iter_shared_rows<'a>(&'a self, member: &'a Member) -> impl Iterator<Item = (&'a RowAddress, &'a RowWork)> {
        let is_used = |address: &RowAddress| {
            // A linked member has locked its other rows.
            address.timeline == self.address.timeline
                || (member.link.is_none() && member.inputs.rows.contains_key(address))
        };
        let refused = self.refused_rows.iter().filter(move |(address, _)| is_used(address));
        member
            .hot_rows
            .iter()
            .map(|(address, row)| (address, row))
            .chain(refused.map(|(address, (row, _))| (address, row)))
    }

    fn needs_reservation(&self, queued: &Queued) -> bool {
        self.iter_shared_rows(&queued.member).next().is_some()
    }

    /// Returns a priority older than every member's, so that no reservation of theirs blocks the batch.
    fn choose_priority(&self, fresh: Priority) -> Priority {
        let members = self.forming.members.iter().map(|executed| &executed.queued).chain(&self.members);
        let oldest = members.map(|queued| queued.member.priority.start).fold(fresh.start, Timestamp::min);
        Priority {
            start: Timestamp(oldest.0.saturating_sub(1)),
            incarnation: self.id.0 as u32 ^ self.round.reverse_bits(),
            ..fresh
        }
    }
}

impl Transactions {
    pub(crate) fn enqueue_member(&mut self, host: &mut Host, timeline: TimelineId, mut member: Box<Member>) {
        let address = RowAddress { timeline, key: member.key.clone() };
        member.leaders.iter().for_each(|&(timeline, leader)| self.shared.router.suggest_leader(timeline, leader));
        let id = self.executor.queue_ids.get(&address).copied().unwrap_or_else(|| self.create_queue(host, &address));
        self.update_queue(id, |this, queue| {
            // Two copies of a transaction would abort the batch of the second. The first answers for both.
            if let Some(round) = queue.rounds.get_mut(&member.get_identity()) {
                *round = member.round.max(*round);
                return;
            }
            queue.rounds.insert(member.get_identity(), member.round);
            if queue.is_idle() {
                queue.advanced_at = host.now.monotonic;
            }
            member.link.iter().for_each(|link| this.shared.clock.observe(host.now, link.timestamp));
            if let Some(leader) = this.leaders.get_mut(&timeline).filter(|_| !queue.is_idle() && member.uses_queue_row)
            {
                // This also makes the row hot for a new leader, whose roots still know it as hot.
                if member.columns.is_empty() {
                    leader.contention.record_queueing(host.now, &address.key, None);
                } else {
                    leader.contention.record_conflict(
                        &this.shared.settings,
                        host.now,
                        &address.key,
                        std::mem::take(&mut member.columns),
                    );
                }
            }

            // The queue's reservation may wait for one that waits for this member's, so it must be the oldest.
            if queue
                .reservation
                .as_ref()
                .is_some_and(|held| !held.round.is_complete() && member.priority < held.priority)
            {
                this.release_shared_rows(host, queue);
            }
            let queue_delay =
                queue.members.front().map_or(Duration::ZERO, |oldest| host.now.monotonic - oldest.queued_at);
            if queue.members.len() >= this.shared.settings.max_queued_members
                || queue_delay > this.shared.settings.recovery_timeout / 2
            {
                let duration_ms = (queue_delay / 2).min(MAX_SHEDDING_TIME).as_millis() as u32;
                this.shared.reply(member.priority.executor, Reply::QueueFull { task: member.task, duration_ms });
            }
            queue.members.push_back(Queued { member, queued_at: host.now.monotonic, abort_count: 0 });
        });
    }

    /// Takes the next step of a queue that has changed. Returns false if there is none.
    pub(crate) fn run_queue(&mut self, host: &mut Host) -> bool {
        let Some(id) = self.executor.ready_queues.pop_front() else { return false };
        let Some(mut queue) = self.executor.queues.remove(&id) else { return true };
        queue.is_scheduled = self.step_queue(host, &mut queue);
        if queue.is_scheduled {
            self.executor.ready_queues.push_back(id);
        }
        self.executor.queues.insert(id, queue);
        true
    }

    /// Returns true if another step can follow without any input.
    fn step_queue(&mut self, host: &mut Host, queue: &mut Queue) -> bool {
        if !self.leaders.contains_key(&queue.address.timeline) {
            queue.dissolve_forming();
            self.release_shared_rows(host, queue);
            self.eject_members(host, queue, |_| true, &MemberResult::Unknown);
            return false;
        }
        if queue.reservation.is_none() {
            self.eject_expired_members(host, queue);
        }
        if queue.committing.is_some() {
            return self.execute_members(host, queue, |queue| !queue.was_stale);
        }
        let mut priority = queue.choose_priority(self.shared.create_attempt_id(host.now));
        match &queue.reservation {
            Some(reservation) if !reservation.round.is_complete() => {
                self.eject_blocking_members(host, queue);
                return false;
            }
            Some(reservation) => {
                // Nothing else writes the queue's own row for long, so one wait is enough.
                queue.refused_rows.remove(&queue.address);
                priority = priority.min(reservation.priority);
                let (member_count, queued_count) = (reservation.member_count, queue.members.len());
                let has_more =
                    self.execute_members(host, queue, |queue| queued_count - queue.members.len() < member_count);
                if let Some(reservation) = queue.reservation.as_mut().filter(|_| has_more) {
                    reservation.member_count -= queued_count - queue.members.len();
                    return true;
                }
            }
            None => {
                let executed = queue.forming.members.iter().map(|executed| &executed.queued);
                if executed.chain(&queue.members).any(|queued| queue.needs_reservation(queued)) {
                    self.reserve_shared_rows(host, queue, priority);
                    return true;
                }
                queue.was_stale = false;
                self.execute_members(host, queue, |_| true);
            }
        }
        self.commit_batch(host, queue, priority);
        self.release_shared_rows(host, queue);
        !queue.members.is_empty()
    }

    fn create_queue(&mut self, host: &Host, address: &RowAddress) -> TaskId {
        let id = self.executor.create_task_id();
        let queue = Queue {
            id,
            address: address.clone(),
            members: VecDeque::new(),
            rounds: FxHashMap::default(),
            forming: Forming::default(),
            mismatch_score: 0,
            advanced_at: host.now.monotonic,
            committing: None,
            reservation: None,
            refused_rows: BTreeMap::new(),
            copies: BTreeMap::new(),
            refusal_score: 0,

            round: 0,
            was_stale: false,
            is_scheduled: false,
        };
        self.executor.queues.insert(id, Box::new(queue));
        self.executor.queue_ids.insert(address.clone(), id);
        self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Task(id));
        id
    }

    /// Calls `update` on a queue, and schedules its next step.
    pub(super) fn update_queue(&mut self, id: TaskId, update: impl FnOnce(&mut Self, &mut Queue)) {
        let Some(mut queue) = self.executor.queues.remove(&id) else { return };
        update(self, &mut queue);
        if !queue.is_idle() && !std::mem::replace(&mut queue.is_scheduled, true) {
            self.executor.ready_queues.push_back(id);
        }
        self.executor.queues.insert(id, queue);
    }

    /// The reservation would wait for a linked member that has locked one of its rows, and the member for the queue.
    fn eject_blocking_members(&mut self, host: &mut Host, queue: &mut Queue) {
        let rows = queue.reservation.as_ref().map(|held| held.remote_rows.clone()).unwrap_or_default();
        let is_blocking = |member: &Member| {
            member.link.is_some() && member.inputs.rows.keys().any(|address| rows.binary_search(address).is_ok())
        };
        if rows.is_empty() {
            return;
        }
        if queue.forming.iter_queued().any(|queued| is_blocking(&queued.member)) {
            queue.dissolve_forming();
        }
        self.eject_members(host, queue, is_blocking, &MemberResult::Ejected { refused_rows: Vec::new() });
    }

    fn reserve_shared_rows(&mut self, host: &mut Host, queue: &mut Queue, priority: Priority) {
        let executed_count = queue.forming.members.len();
        let member_count = queue.members.len().min(self.shared.settings.max_batch_members - executed_count);
        let executed = queue.forming.members.iter().map(|executed| &executed.queued);
        let members = executed.chain(queue.members.iter().take(member_count));
        // Members that are here only because this queue has attracted their row must not renew that advice.
        let is_attracting =
            executed_count + member_count > 1 && members.clone().any(|queued| queued.member.uses_queue_row);
        let mut rows: BTreeMap<&RowAddress, RowWork> = BTreeMap::new();
        for (address, row) in members.flat_map(|queued| queue.iter_shared_rows(&queued.member)) {
            rows.entry(address).or_default().merge_footprint(row);
        }
        let remote_rows = rows
            .keys()
            .filter(|address| address.timeline != queue.address.timeline)
            .map(|&address| address.clone())
            .collect();
        let mut footprints: BTreeMap<TimelineId, Work> = BTreeMap::new();
        for (address, row) in rows {
            footprints.entry(address.timeline).or_default().rows.push((address.key.clone(), row));
        }

        queue.round += 1;
        queue.was_stale = false;
        let (mut round, timelines) = (Round::new(host), footprints.keys().copied().collect());
        for (timeline, footprint) in footprints {
            let footprint = Arc::new(footprint);
            let attracting_queue = is_attracting.then(|| queue.address.clone());
            let mode = FetchMode::Reserve {
                priority,
                footprint: footprint.clone(),
                duration_ms: 0,
                is_unbatched: true,
                attracting_queue,
            };
            round.send(
                &mut self.shared,
                host,
                timeline,
                fetch_footprint(queue.id, queue.round, &footprint, mode),
                false,
            );
        }
        queue.reservation = Some(Reservation { priority, timelines, remote_rows, member_count, round });
    }

    fn release_shared_rows(&mut self, host: &mut Host, queue: &mut Queue) {
        let Some(Reservation { priority, timelines, .. }) = queue.reservation.take() else { return };
        for timeline in timelines {
            self.shared.send_request(host, timeline, Request::Release { priority, round: queue.round }, false);
        }
    }

    pub(super) fn handle_queue_fetched(
        &mut self,
        host: &mut Host,
        id: TaskId,
        round_number: u32,
        timeline: TimelineId,
        result: FetchResult,
    ) {
        self.update_queue(id, |this, queue| {
            let reservation = queue.reservation.as_mut();
            let Some(pending) =
                reservation.and_then(|reservation| reservation.round.take_pending(timeline, round_number))
            else {
                return;
            };
            if let FetchResult::Rows { rows, scans, .. } = result {
                let mut fetched = Fetched::default();
                pending.store_reply(timeline, rows, scans, &mut fetched);
                let is_copied = |(address, row)| queue.copies.get(address).is_some_and(|(copy, _)| copy == row);
                if !fetched.rows.iter().all(is_copied) {
                    queue.was_stale = true;
                    queue.dissolve_forming();
                }
                return queue.store_copies(host, fetched.rows);
            }
            queue.dissolve_forming();
            // The rows are in doubt. Their users find that out alone.
            let is_affected =
                |address: &RowAddress| address.timeline == timeline && pending.fetch.keys.contains(&address.key);
            let is_own_timeline = timeline == queue.address.timeline;
            queue.refused_rows.retain(|address, _| !is_affected(address));
            let is_user = |member: &Member| is_own_timeline || member.inputs.rows.keys().any(is_affected);
            this.eject_members(host, queue, is_user, &MemberResult::Incomplete);
            this.release_shared_rows(host, queue);
        });
    }

    pub(super) fn poll_queue(&mut self, host: &mut Host, id: TaskId) {
        self.update_queue(id, |this, queue| {
            queue.copies.retain(|_, (_, expiry)| host.now.monotonic < *expiry);
            queue.refused_rows.retain(|_, (_, until)| host.now.monotonic < *until);
            if let Some(reservation) = queue.reservation.as_mut().filter(|held| !held.round.is_complete()) {
                reservation.round.poll(&mut this.shared, host);
                if host.now.monotonic >= reservation.round.started_at + this.shared.settings.probe_delay {
                    // A timeline may have failed, and execution is what ejects its users.
                    queue.dissolve_forming();
                    this.eject_expired_members(host, queue);
                    // The reservation may be waiting for a linked member through other transactions, unless it waits for the decision of a batch.
                    let leader = this.leaders.get(&queue.address.timeline);
                    if !leader.is_some_and(|leader| leader.is_prepared(&queue.address.key)) {
                        this.eject_members(host, queue, |member| member.link.is_some(), &MemberResult::Unknown);
                    }
                }
            }
        });
        let Some(queue) = self.executor.queues.get(&id) else { return };
        if queue.is_idle() && queue.copies.is_empty() {
            self.executor.queue_ids.remove(&queue.address);
            self.executor.queues.remove(&id);
        } else {
            self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Task(id));
        }
    }

    pub(super) fn describe_hot_row(&self, host: &mut Host, address: &RowAddress) -> Option<Arc<HotRow>> {
        let leader = self.leaders.get(&address.timeline)?;
        let row = host.timelines.read_row(address.timeline, &address.key);
        leader.contention.describe_hot_row(host.now, &address.key, &row).map(Arc::new)
    }
}
