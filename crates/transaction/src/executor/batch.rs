//! Group commit at the leader of a hot row.
//!
//! Transactions that need the row wait in its queue. Whenever the previous batch is decided, the queued ones execute
//! back to back, each on the writes of those before it, and commit as one attempt over the union of their participants.
//! The row is thus locked once per batch, and no attempt depends on the outcome of another.
//!
//! When a batch is refused, a row that one member used ejects that member, whose root retries it under a reservation.
//! A row that several used, such as a second hot row, is reserved by the queue itself before each following batch.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use vatline_commit::Conclusion;
use vatline_model::{Execution, Row, RowAddress, TimelineId, Timestamp, Urgency};

use super::{
    acceptors::Preference,
    round::{Round, fetch_footprint},
    source::LocalSource,
};
use crate::{
    Host, Transactions,
    cells::{Fetched, RowWork, Work, Works, Workspace, WorkspaceTurn},
    claim::execute_turn,
    leader::{Freshness, Gated},
    outcomes::Verdict,
    router::Health,
    timers::Timer,
    wire::{FetchMode, FetchResult, HotRow, Member, MemberResult, Priority, Refusal, Reply, Request, TaskId},
};

/// The execution time after which a batch takes no further member, so that the node's other work is not delayed.
const MAX_BATCH_TIME: Duration = Duration::from_millis(8);
const MAX_BATCH_BYTES: usize = 4 << 20;
/// How long the queue's own copy of a row is preferred to the members' copies.
const COPY_LIFETIME: Duration = Duration::from_millis(250);
/// How long after a refusal the queue keeps reserving a row.
const SHARING_TIME: Duration = Duration::from_secs(1);
/// A member whose batches aborted this often goes back to its root.
const MAX_ABORTS: u32 = 4;
const MAX_SHEDDING_TIME: Duration = Duration::from_millis(500);

struct Queued {
    member: Box<Member>,
    queued_at: Duration,
    abort_count: u32,
}

struct Executed {
    queued: Queued,
    verdict: Verdict,
    addresses: Vec<RowAddress>,
    timelines: smallvec::SmallVec<[TimelineId; 8]>,
}

struct Batch {
    members: Vec<Executed>,
    works: Works,
    /// The remote rows as they are if the batch commits.
    written_rows: Vec<(RowAddress, Row)>,
}

enum State {
    Idle,
    /// In `ready_queues`. `Some` holds the priority of the reservation on the shared rows.
    Ready(Option<Priority>),
    Reserving(Priority, Round),
    Committing(Batch),
}

pub(super) struct Queue {
    id: TaskId,
    address: RowAddress,
    state: State,
    members: VecDeque<Queued>,
    /// Rows to reserve before each batch, with their locks and the time at which that ends.
    shared_rows: BTreeMap<RowAddress, (RowWork, Duration)>,
    /// The timelines where the queue holds a reservation.
    reserved: Vec<TimelineId>,
    /// Rows that recent batches wrote or reserved, with their expiry.
    copies: BTreeMap<RowAddress, (Row, Duration)>,
    round: u32,
    /// Rises with each refused batch and falls with each committed one.
    refusal_score: u32,
}

impl Transactions {
    pub(crate) fn enqueue_member(&mut self, host: &mut Host, timeline: TimelineId, member: Box<Member>) {
        let address = RowAddress { timeline, key: member.key.clone() };
        let id = self.executor.queue_ids.get(&address).copied().unwrap_or_else(|| self.create_queue(host, &address));
        let queue = self.executor.queues.get_mut(&id).expect("each queue id has a queue");
        if !matches!(queue.state, State::Idle)
            && let Some(leader) = self.leaders.get_mut(&timeline)
        {
            leader.contention.record_queueing(host.now, &address.key);
        }
        if queue.members.len() >= self.shared.settings.max_queued_members {
            let queue_delay =
                queue.members.front().map_or(Duration::ZERO, |oldest| host.now.monotonic - oldest.queued_at);
            let duration_ms = (queue_delay / 2).min(MAX_SHEDDING_TIME).as_millis() as u32;
            self.shared.reply(member.priority.executor, Reply::QueueFull { task: member.task, duration_ms });
        }
        self.update_queue(id, |this, queue| {
            // The queue may be waiting, directly or not, for a reservation of an older member. So it starts over.
            if let State::Reserving(priority, _) = queue.state
                && member.priority < priority
            {
                this.release_shared_rows(host, queue, Some(priority));
                queue.state = State::Idle;
            }
            queue.members.push_back(Queued { member, queued_at: host.now.monotonic, abort_count: 0 });
        });
    }

    /// Starts the next batch of a queue that is ready. Returns false if there is none.
    pub(crate) fn run_queue(&mut self, host: &mut Host) -> bool {
        let Some(id) = self.executor.ready_queues.pop_front() else { return false };
        self.update_queue(id, |this, queue| {
            let State::Ready(reservation) = std::mem::replace(&mut queue.state, State::Idle) else { return };
            if !this.leaders.contains_key(&queue.address.timeline) {
                this.release_shared_rows(host, queue, reservation);
                return this.eject_members(host, queue, |_| true);
            }
            // Older than every member, so that no reservation of theirs blocks the batch.
            let oldest = queue.members.iter().map(|queued| queued.member.priority.start).min();
            let start = Timestamp(oldest.map_or(0, |start| start.0.saturating_sub(1)));
            let priority =
                Priority { start, incarnation: queue.id.0 as u32, ..this.shared.create_attempt_id(host.now) };
            match reservation {
                None if !queue.shared_rows.is_empty() => this.reserve_shared_rows(host, queue, priority),
                _ => this.start_batch(host, queue, priority, reservation),
            }
        });
        true
    }

    fn create_queue(&mut self, host: &Host, address: &RowAddress) -> TaskId {
        let id = self.executor.create_task_id();
        let queue = Queue {
            id,
            address: address.clone(),
            state: State::Idle,
            members: VecDeque::new(),
            shared_rows: BTreeMap::new(),
            reserved: Vec::new(),
            copies: BTreeMap::new(),
            round: 0,
            refusal_score: 0,
        };
        self.executor.queues.insert(id, queue);
        self.executor.queue_ids.insert(address.clone(), id);
        self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Task(id));
        id
    }

    /// Calls `update` on a queue, and schedules its next batch if it is then idle and has members.
    fn update_queue(&mut self, id: TaskId, update: impl FnOnce(&mut Self, &mut Queue)) {
        let Some(mut queue) = self.executor.queues.remove(&id) else { return };
        update(self, &mut queue);
        if matches!(queue.state, State::Idle) && !queue.members.is_empty() {
            queue.state = State::Ready(None);
            self.executor.ready_queues.push_back(id);
        }
        self.executor.queues.insert(id, queue);
    }

    fn start_batch(&mut self, host: &mut Host, queue: &mut Queue, priority: Priority, reservation: Option<Priority>) {
        let hot = queue.address.timeline;
        let (members, workspace) = self.execute_members(host, queue);
        let is_remote = |(address, _): &(&RowAddress, Row)| !self.leaders.contains_key(&address.timeline);
        let written_rows =
            workspace.iter_rewritten_rows().filter(is_remote).map(|(address, row)| (address.clone(), row)).collect();
        let batch = Batch { members, works: workspace.into_works(), written_rows };
        let priority = reservation.map_or(priority, |reserved| reserved.min(priority));
        if batch.members.is_empty() {
            return self.release_shared_rows(host, queue, reservation);
        }
        if batch.works.keys().eq([&hot]) {
            self.commit_local_batch(host, queue, batch, priority);
        } else {
            match self.start_attempt(host, queue.id, Preference::Avoid(hot), priority, &batch.works) {
                Ok(()) => {
                    let counters = &mut self.shared.counters;
                    counters.batches_total += 1;
                    counters.batch_members_total += batch.members.len() as u64;
                    counters.attempts_total += batch.members.len() as u64;

                    queue.state = State::Committing(batch);
                }
                Err(refusals) => self.requeue_batch(host, queue, batch, refusals),
            }
        }
        self.release_shared_rows(host, queue, reservation);
        self.shared.is_relaying = true;
    }

    fn execute_members(&mut self, host: &mut Host, queue: &mut Queue) -> (Vec<Executed>, Workspace) {
        let mut members = Vec::new();
        let mut batch = Workspace::default();
        let mut claims = BTreeSet::new();
        let mut byte_count = 0;
        let time_limit = host.engine.get_busy_time() + MAX_BATCH_TIME;
        while members.len() < self.shared.settings.max_batch_members
            && byte_count < MAX_BATCH_BYTES
            && host.engine.get_busy_time() < time_limit
            && let Some(mut queued) = queue.members.pop_front()
        {
            if host.now.monotonic > queued.queued_at + self.shared.settings.recovery_timeout {
                // Its root gives up on it at twice this age. Executing such members would keep the queue too long for
                // every later one.
                let hot_row = self.describe_hot_row(host, &queue.address);
                self.dequeue(&queued.member, MemberResult::Ejected { refused_rows: Vec::new() }, &hot_row);
                continue;
            }
            let Member { invocation, claim, inputs, .. } = &mut *queued.member;
            let choose_copy = &|address: &_, fetched| queue.copies.get(address).map(|(row, _)| row.clone()).or(fetched);
            let source =
                &mut LocalSource { leaders: &self.leaders, timelines: host.timelines, fetched: inputs, choose_copy };
            let source = &mut WorkspaceTurn { workspace: &mut batch, source, wall_time_ms: invocation.wall_time_ms };
            self.shared.counters.executions_total += 1;
            let (execution, mut workspace) = execute_turn(host.engine, invocation, Some(claim), source);
            let verdict = match execution {
                Execution::Returned(result) => Some(Ok(result)),
                Execution::Failed(failure) => Some(Err(failure)),
                _ => None,
            };
            if let Some(verdict) = &verdict {
                claim.record_verdict(&mut workspace, invocation, verdict);
            }
            let is_complete = verdict.is_some();
            let timelines = workspace.list_timelines();
            let is_healthy =
                timelines.iter().all(|&timeline| self.shared.router.get_health(timeline) == Health::Healthy);
            match verdict.filter(|_| is_healthy && claims.insert((invocation.target.timeline, claim.get_key()))) {
                Some(verdict) => {
                    let addresses = workspace.iter_addresses().cloned().collect();
                    byte_count += workspace.get_written_byte_count();
                    batch.absorb(workspace);
                    members.push(Executed { queued, verdict, addresses, timelines });
                }
                None => {
                    let hot_row = self.describe_hot_row(host, &queue.address);
                    let result = if is_complete {
                        MemberResult::Ejected { refused_rows: Vec::new() }
                    } else {
                        MemberResult::Incomplete
                    };
                    self.dequeue(&queued.member, result, &hot_row);
                }
            }
        }
        (members, batch)
    }

    /// Commits a batch whose only participant is the hot timeline.
    fn commit_local_batch(&mut self, host: &mut Host, queue: &mut Queue, batch: Batch, priority: Priority) {
        let hot = queue.address.timeline;
        let hot_row = self.describe_hot_row(host, &queue.address);
        let leader = self.leaders.get_mut(&hot).expect("a batch starts only at the leader");
        if let Err(refusal) = leader.check_work(&self.shared, host, &batch.works[&hot], priority, Freshness::Unknown) {
            return self.requeue_batch(host, queue, batch, vec![(hot, refusal)]);
        }
        leader.commit_directly(&mut self.shared, host, &batch.works[&hot]);
        for Executed { queued, verdict, .. } in batch.members {
            let reply = create_reply(&queued.member, MemberResult::Settled(verdict), &hot_row);
            leader.after_commit(
                &mut self.shared,
                host,
                Urgency::Immediate,
                Gated::Reply(queued.member.priority.executor, reply),
            );
        }
    }

    pub(super) fn conclude_batch(
        &mut self,
        host: &mut Host,
        id: TaskId,
        conclusion: Conclusion,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        self.shared.is_relaying = true;
        self.update_queue(id, |this, queue| {
            let State::Committing(batch) = std::mem::replace(&mut queue.state, State::Idle) else {
                unreachable!("the owner of an attempt is committing");
            };
            if conclusion == Conclusion::Aborted {
                return this.requeue_batch(host, queue, batch, refusals);
            }
            let is_committed = conclusion != Conclusion::Unknown;
            if is_committed {
                queue.refusal_score = queue.refusal_score.saturating_sub(1);
                let expiry = host.now.monotonic + COPY_LIFETIME;
                queue.copies.extend(batch.written_rows.into_iter().map(|(address, row)| (address, (row, expiry))));
            } else {
                queue.copies.clear();
            }
            let hot_row = this.describe_hot_row(host, &queue.address);
            for Executed { queued, verdict, .. } in batch.members {
                let result = if is_committed { MemberResult::Settled(verdict) } else { MemberResult::Unknown };
                this.dequeue(&queued.member, result, &hot_row);
            }
        });
    }

    /// Ejects the members that caused `refusals`, and puts the others back at the front of the queue.
    fn requeue_batch(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        batch: Batch,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        tracing::debug!(member_count = batch.members.len(), ?refusals, "a batch was refused");
        self.shared.counters.refused_batches_total += 1;
        let mut refused_rows = BTreeSet::new();
        let mut refused_timelines = BTreeSet::new();
        let mut user_counts: BTreeMap<&RowAddress, u32> = BTreeMap::new();
        batch
            .members
            .iter()
            .flat_map(|executed| &executed.addresses)
            .for_each(|address| *user_counts.entry(address).or_default() += 1);
        for (timeline, refusal) in refusals {
            let rows = match refusal {
                Refusal::Conflict(rows) if !rows.is_empty() => rows,
                _ => {
                    refused_timelines.insert(timeline);
                    continue;
                }
            };
            for (key, is_hot) in rows {
                let address = RowAddress { timeline, key };
                queue.copies.remove(&address);
                let is_shared = address == queue.address || is_hot || user_counts.get(&address) > Some(&1);
                match batch.works.get(&timeline).and_then(|work| work.get_row(&address.key)).filter(|_| is_shared) {
                    Some(row) => {
                        queue.shared_rows.insert(address, (row.to_footprint(true), host.now.monotonic + SHARING_TIME));
                    }
                    None => drop(refused_rows.insert(address)),
                }
            }
        }
        if !refused_rows.is_empty() {
            queue.refusal_score = (queue.refusal_score + 3).min(12);
        }
        if let Some(leader) = self.leaders.get_mut(&queue.address.timeline).filter(|_| queue.refusal_score > 6) {
            leader.contention.require_reservations(host.now, &queue.address.key);
        }
        let hot_row = self.describe_hot_row(host, &queue.address);
        for Executed { mut queued, mut addresses, timelines, .. } in batch.members.into_iter().rev() {
            addresses.retain(|address| refused_rows.contains(address));
            queued.abort_count += 1;
            if queued.abort_count >= MAX_ABORTS
                || !addresses.is_empty()
                || timelines.iter().any(|timeline| refused_timelines.contains(timeline))
            {
                self.dequeue(&queued.member, MemberResult::Ejected { refused_rows: addresses }, &hot_row);
            } else {
                queue.members.push_front(queued);
            }
        }
    }

    fn reserve_shared_rows(&mut self, host: &mut Host, queue: &mut Queue, priority: Priority) {
        let mut footprints: BTreeMap<TimelineId, Work> = BTreeMap::new();
        for (address, (row, _)) in &queue.shared_rows {
            footprints.entry(address.timeline).or_default().rows.push((address.key.clone(), row.clone()));
        }
        queue.round += 1;
        let mut round = Round::new(host);
        for (timeline, footprint) in footprints {
            let footprint = Arc::new(footprint);
            let mode =
                FetchMode::Reserve { priority, footprint: footprint.clone(), duration_ms: 0, is_unbatched: true };
            round.send(
                &mut self.shared,
                host,
                timeline,
                fetch_footprint(queue.id, queue.round, &footprint, mode),
                false,
            );
            queue.reserved.push(timeline);
        }
        self.continue_reserving(queue, priority, round);
    }

    fn continue_reserving(&mut self, queue: &mut Queue, priority: Priority, round: Round) {
        if round.is_complete() {
            queue.state = State::Ready(Some(priority));
            self.executor.ready_queues.push_back(queue.id);
        } else {
            queue.state = State::Reserving(priority, round);
        }
    }

    fn release_shared_rows(&mut self, host: &mut Host, queue: &mut Queue, reservation: Option<Priority>) {
        let Some(priority) = reservation else { return };
        for timeline in queue.reserved.drain(..) {
            self.shared.send_request(host, timeline, Request::Release(priority), false);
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
            let State::Reserving(_, round) = &mut queue.state else { return };
            let Some(pending) = round.take_pending(timeline, round_number) else { return };
            if let FetchResult::Rows { rows, scans, .. } = result {
                let mut fetched = Fetched::default();
                pending.store_reply(timeline, rows, scans, &mut fetched);
                let expiry = host.now.monotonic + COPY_LIFETIME;
                queue.copies.extend(fetched.rows.into_iter().map(|(address, row)| (address, (row, expiry))));
            } else {
                // The rows are in doubt. Their users find that out alone.
                let is_affected =
                    |address: &RowAddress| address.timeline == timeline && pending.fetch.keys.contains(&address.key);
                let is_own_row_affected = is_affected(&queue.address);
                queue.shared_rows.retain(|address, _| !is_affected(address));
                this.eject_members(host, queue, |member| {
                    is_own_row_affected || member.inputs.rows.keys().any(is_affected)
                });
            }
            let State::Reserving(priority, round) = std::mem::replace(&mut queue.state, State::Idle) else {
                unreachable!()
            };
            this.continue_reserving(queue, priority, round);
        });
    }

    pub(super) fn poll_queue(&mut self, host: &mut Host, id: TaskId) {
        self.update_queue(id, |this, queue| {
            queue.copies.retain(|_, (_, expiry)| host.now.monotonic < *expiry);
            queue.shared_rows.retain(|_, (_, until)| host.now.monotonic < *until);
            match std::mem::replace(&mut queue.state, State::Idle) {
                State::Reserving(priority, mut round) => {
                    round.poll(&mut this.shared, host);
                    this.continue_reserving(queue, priority, round);
                }
                state => queue.state = state,
            }
        });
        let Some(queue) = self.executor.queues.get(&id) else { return };
        if matches!(queue.state, State::Idle) && queue.copies.is_empty() {
            self.executor.queue_ids.remove(&queue.address);
            self.executor.queues.remove(&id);
        } else {
            self.shared.schedule(host.now, self.shared.settings.probe_delay, Timer::Task(id));
        }
    }

    fn eject_members(&mut self, host: &mut Host, queue: &mut Queue, is_ejected: impl Fn(&Member) -> bool) {
        let hot_row = self.describe_hot_row(host, &queue.address);
        queue.members.retain(|queued| {
            let is_ejected = is_ejected(&queued.member);
            if is_ejected {
                self.dequeue(&queued.member, MemberResult::Incomplete, &hot_row);
            }
            !is_ejected
        });
    }

    fn dequeue(&mut self, member: &Member, result: MemberResult, hot_row: &Option<HotRow>) {
        self.shared.reply(member.priority.executor, create_reply(member, result, hot_row));
    }

    fn describe_hot_row(&self, host: &mut Host, address: &RowAddress) -> Option<HotRow> {
        let leader = self.leaders.get(&address.timeline)?;
        leader.contention.describe_hot_row(
            host.now,
            &address.key,
            &host.timelines.read_row(address.timeline, &address.key),
        )
    }
}

fn create_reply(member: &Member, result: MemberResult, hot_row: &Option<HotRow>) -> Reply {
    Reply::Dequeued { task: member.task, round: member.round, result, hot_row: hot_row.clone() }
}
