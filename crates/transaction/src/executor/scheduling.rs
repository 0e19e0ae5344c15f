//! Chooses the next turn for the protocol thread, and ends the transactions that the admission rule refuses.

use std::time::Duration;

use vatline_model::{ErrorCode, Failure, Lane, OverloadScope};

use super::{Executor, Kind, Origin, Query, Transaction};
use crate::{
    Host, MAX_RUN_STEPS, MAX_RUN_TIME, Settings,
    admission::{AdmissionRule, BURST_ALLOWANCE, FairQueue, FlowId, Overload, REVIEW_INTERVAL, Resource, WorkClass},
    claim::Claim,
    context::Context,
    wire::TaskId,
};

/// Added to the execution time of each turn, for its validation and its messages.
const TURN_OVERHEAD: Duration = Duration::from_micros(10);
/// The resumed turns of a vat that has exceeded its share by this much no longer go before the turns of other vats.
const MAX_RESUMED_DEBT: Duration = Duration::from_millis(5);
const MAX_SMALL_ARGUMENT_BYTES: usize = 4096;
pub(super) const LOG_RESERVE_BYTES: usize = 4 << 20;
/// For the outcome and the record.
const TURN_LOG_BYTES: usize = 1 << 10;

/// The calls that have started in the current run without entering the queue.
#[derive(Debug, Default)]
pub(crate) struct DirectTurns {
    pub count: usize,
    /// The time of the engine.
    pub busy_time: Duration,
    /// An earlier run has left turns in the queue.
    has_backlog: bool,
}

pub(super) enum QueuedTurn {
    New(Box<Transaction>),
    Resumed(TaskId),
}

pub(super) fn create_turn_queue(settings: &Settings) -> FairQueue<QueuedTurn> {
    FairQueue::new(AdmissionRule::new(settings.max_queue_delay, 0).with_burst_allowance(BURST_ALLOWANCE))
}

impl Transaction {
    pub(super) fn get_flow(&self) -> FlowId {
        FlowId { timeline: self.get_root(), class: self.get_class() }
    }

    pub(super) fn get_class(&self) -> WorkClass {
        match &self.kind {
            Kind::Call(call) => match call.origin {
                Origin::Client(_) => WorkClass::Call,
                Origin::Delivery => WorkClass::Message,
                Origin::Outcome(_) | Origin::Upgrade { .. } | Origin::Scan => WorkClass::Internal,
            },
            Kind::Query(Query::Client(_)) => WorkClass::Query,
            Kind::Query(Query::Subscription(_)) => WorkClass::Subscription,
            Kind::Query(Query::Scan) => WorkClass::Internal,
        }
    }

    /// Returns what it takes from the log's reserve at its start, which also bounds the turns in progress.
    pub(super) fn get_min_log_bytes(&self) -> usize {
        TURN_LOG_BYTES + self.invocation.arguments.len()
    }

    /// Fails once the client has stopped waiting, except while [`super::Call::is_confirming_limit`] or it has a position.
    pub(super) fn check_deadline(&self, host: &Host) -> Result<(), Failure> {
        if host.now.monotonic <= self.deadline
            || self.as_call().is_some_and(|call| call.is_confirming_limit || call.stream_history.position.is_some())
        {
            return Ok(());
        }
        Err(Failure::new(ErrorCode::Timeout, "the request did not finish within its timeout"))
    }
}

impl Executor {
    /// Returns how many calls may still run at once. The turns that are ready keep their steps of the current run.
    pub(crate) fn count_direct_steps(&self) -> usize {
        if self.direct_turns.has_backlog || self.direct_turns.busy_time > MAX_RUN_TIME {
            return 0;
        }
        MAX_RUN_STEPS.saturating_sub(self.direct_turns.count + self.resumed.len() + self.turns.len())
    }

    /// Runs a client's call at once if all ready turns fit into the current run, so that their order does not matter.
    pub(super) fn admit_call(&mut self, context: &mut Context, call: Box<Transaction>) {
        let flow = call.get_flow();
        let is_direct = self.count_direct_steps() > 0
            && self.waiting.len() < context.services.settings.max_running_transactions
            && self.limits.has_room(Resource::Turns)
            && !context.host.timelines.is_backlogged(flow.timeline);
        if !is_direct {
            return self.admit_transaction(context, call);
        }
        let start = context.host.engine.get_busy_time();
        let cost = self.run_turn(context, call);
        self.direct_turns.count += 1;
        self.direct_turns.busy_time += context.host.engine.get_busy_time() - start;
        self.limits.record_turn();
        self.turns.charge_direct_turn(flow, cost);
    }

    /// Queues a new transaction, or refuses it.
    pub(super) fn admit_transaction(&mut self, context: &mut Context, transaction: Box<Transaction>) {
        let (flow, memory) = (transaction.get_flow(), &context.services.settings.memory);
        // Its arguments would hold the memory that it waits for.
        let is_short_of_memory =
            transaction.invocation.arguments.len() > MAX_SMALL_ARGUMENT_BYTES && memory.is_exhausted();
        let turn = QueuedTurn::New(transaction);
        if is_short_of_memory && flow.class != WorkClass::Message {
            self.refuse_turn(context, turn, Overload::default());
        } else if let Err((turn, overload)) = self.turns.offer(flow, turn) {
            self.refuse_turn(context, turn, overload);
        }
    }

    /// Refuses the queued turns and jobs that can no longer start in time. It precedes the inputs of each run.
    pub(crate) fn review_queues(&mut self, context: &mut Context) {
        self.next_review_at = context.host.now.monotonic + REVIEW_INTERVAL;
        self.direct_turns = DirectTurns { has_backlog: self.turns.len() > 0, ..DirectTurns::default() };
        for (turn, overload) in self.turns.begin_review(context.host.now.monotonic) {
            self.refuse_turn(context, turn, overload);
        }
        self.log_reserve.refill_shares(|timeline| !context.host.timelines.is_log_backlogged(timeline));
        self.evict_queued_handlers(context);
        self.review_jobs(context);
        self.review_limits(context);
    }

    fn refuse_turn(&mut self, context: &mut Context, turn: QueuedTurn, overload: Overload) {
        let QueuedTurn::New(transaction) = turn else { unreachable!("a resumed turn is not refusable") };
        let leader = context.leaders.get(&transaction.get_root());
        // The repeat of a finished call needs no execution, so its answer costs no more than a refusal.
        if let (Some(leader), Some(Claim::Outcome { id, .. })) = (leader, transaction.get_claim())
            && leader.open_outcomes(context.host).find_outcome(&id).is_some()
        {
            return self.advance(context, transaction);
        }
        let is_paused = leader.is_some() && context.host.timelines.is_backlogged(transaction.get_root());
        let memory = &context.services.settings.memory;
        let scope = if is_paused || memory.is_exhausted() {
            OverloadScope::Method
        } else {
            self.turns.get_overload_scope(transaction.get_flow(), overload)
        };
        let failure = if memory.is_exhausted() {
            context.describe_overload(&memory.describe_shortage().message).with_retry_delay(overload.get_retry_delay())
        } else {
            context.describe_delay(if is_paused { "replication" } else { "execution" }, overload)
        };
        self.refuse(context, transaction, failure.with_scope(scope));
    }

    /// Runs the next transaction that is ready. Returns false if there is none.
    pub(crate) fn run_transaction(&mut self, context: &mut Context) -> bool {
        self.grant_permits(context);
        if let Some(id) = self.resumed.pop_front() {
            let Some(transaction) = self.waiting.remove(&id) else { return true };
            let flow = transaction.get_flow();
            if !transaction.is_awaited() && self.turns.get_debt(flow) > MAX_RESUMED_DEBT {
                self.waiting.insert(id, transaction);
                self.turns.push_required(flow, QueuedTurn::Resumed(id));
            } else {
                let cost = self.run_turn(context, transaction);
                self.turns.charge_flow(flow, cost);
            }
            return true;
        }
        if !self.limits.has_room(Resource::Turns) {
            return false;
        }
        let has_room = self.waiting.len() < context.services.settings.max_running_transactions;
        let Context { host, services, .. } = &*context;
        let can_drain = services.channel_memory.inboxes.must_drain(&services.settings.memory)
            && self.draining_handler.is_none_or(|task| !self.waiting.contains_key(&task));
        let is_paused = |FlowId { timeline, class }| {
            // The handler that frees memory may wait for an upgrade.
            if class == WorkClass::Internal || (class == WorkClass::Message && can_drain) {
                host.timelines.is_log_backlogged(timeline)
            } else {
                host.timelines.is_backlogged(timeline)
            }
        };
        let can_start = |flow: FlowId, turn: &QueuedTurn| match turn {
            QueuedTurn::Resumed(_) => true,
            // An upgrade runs in the slot of the transaction that waits for it.
            QueuedTurn::New(new) if !(has_room || new.is_required_upgrade()) => false,
            QueuedTurn::New(new) => {
                !is_paused(flow)
                    || (!services.settings.memory.is_exhausted()
                        && self.log_reserve.has_room(flow.timeline, new.get_min_log_bytes()))
            }
        };
        let Some((flow, mut turn)) = self.turns.pop(can_start) else {
            self.turns.end_backlog();
            return false;
        };
        if let QueuedTurn::New(transaction) = &mut turn
            && is_paused(flow)
        {
            transaction.admission.is_on_log_reserve = true;
            self.log_reserve.take_bytes(flow.timeline, transaction.get_min_log_bytes());
        }
        if let QueuedTurn::New(handler) = &turn
            && can_drain
            && flow.class != WorkClass::Internal
        {
            self.draining_handler = Some(handler.id);
        }
        let transaction = match turn {
            QueuedTurn::New(transaction) => Some(transaction),
            QueuedTurn::Resumed(id) => self.waiting.remove(&id),
        };
        let cost = transaction.map_or(TURN_OVERHEAD, |transaction| self.run_turn(context, transaction));
        self.limits.record_turn();
        self.turns.record_service(flow, cost);
        true
    }

    /// Returns the cost. Time above the engine's budget is a stall of the process, for which no vat should pay.
    fn run_turn(&mut self, context: &mut Context, mut transaction: Box<Transaction>) -> Duration {
        self.undecided_calls.continue_call(context.host.now.monotonic, &mut transaction);
        let start = context.host.engine.get_busy_time();
        self.advance(context, transaction);
        if context.services.settings.is_time_virtual {
            return TURN_OVERHEAD;
        }
        TURN_OVERHEAD + (context.host.engine.get_busy_time() - start).min(Lane::INLINE_CPU_BUDGET)
    }
}
