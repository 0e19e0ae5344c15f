//! Keeps a handler that cannot continue from holding anything but its position in the send order.

use std::time::Duration;

use vatline_model::{Message, RowAddress, TimelineId, client::ResponseBody};

use super::{Executor, Transaction, answers::Durability, scheduling::QueuedTurn};
use crate::{
    cells::{Schedule, Sending, Workspace, Write},
    channel::ChannelId,
    claim::Claim,
    codec::encode_cell,
    context::Context,
};

const TIMER_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The retries of a vat's timers are this many times their duration apart, so that no number of them fills its channel.
const RETRY_SPACING_FACTOR: u32 = 3;
/// The clock does not advance within a step, which can run many handlers.
const MIN_RETRY_SPACING: Duration = Duration::from_millis(1);
/// A handler waits this long for memory before it leaves the queue.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);

impl Transaction {
    /// Returns true if it is a handler that must not wait for `timeline`. Unlike a call, it runs again if that was not lost.
    pub(super) fn must_defer_for(&self, context: &mut Context, timeline: TimelineId) -> bool {
        self.is_delivery() && context.services.router.is_presumed_lost(context.host, timeline)
    }
}

impl Executor {
    /// Runs a transaction again after its sleep. A handler can sleep without end, so it yields if others need its room.
    pub(super) fn end_sleep(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        // A deploy or a call may have repaired the objects meanwhile.
        transaction.reads.cache.failed_upgrades = Default::default();
        let settings = &context.services.settings;
        let is_room_needed = context.services.channel_memory.must_evict_inboxes(settings)
            || self.waiting.len() >= settings.max_running_transactions / 2;
        if is_room_needed && matches!(transaction.get_claim(), Some(Claim::Inbox { .. })) {
            self.evict_handler(context, transaction, false);
        } else {
            self.resume(context, transaction);
        }
    }

    /// Ends the handlers that cannot start for lack of memory. They keep their vats active, which can be what exhausts it.
    pub(super) fn evict_queued_handlers(&mut self, context: &mut Context) {
        let (now, services) = (context.host.now.monotonic, &mut *context.services);
        if now < services.channel_memory.next_eviction_at || !services.settings.memory.is_exhausted() {
            return;
        }
        services.channel_memory.next_eviction_at = now + EVICTION_INTERVAL;
        let is_overdue =
            |turn: &QueuedTurn| matches!(turn, QueuedTurn::New(handler) if now >= handler.started_at + MEMORY_TIMEOUT);
        for turn in self.turns.remove_messages(is_overdue) {
            let QueuedTurn::New(handler) = turn else { unreachable!("only new turns are selected") };
            self.evict_handler(context, handler, true);
        }
    }

    /// Ends a handler that needs a lost timeline. A timer leaves its channel, and becomes a timer of the receiving vat.
    pub(super) fn defer_handler(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        // `submit_forced_failure` commits these in place of the failure, and the handler may then need no lost timeline.
        if !transaction.reads.listed_upgrades.is_empty() {
            transaction.forced_failure = Some(super::requests::describe_unavailable(transaction.get_root()));
            return self.resume(context, transaction);
        }
        let (root, invocation) = (transaction.get_root(), &transaction.invocation);
        if let Some(claim @ Claim::Inbox { source, previous, position, deploy }) = transaction.get_claim()
            && position.is_timer()
            && let Some(leader) = context.leaders.get_mut(&root).filter(|leader| leader.epoch == transaction.epoch)
            && !leader.is_prepared(&claim.get_key())
            && leader.read_inbox_position(context.host, ChannelId::for_timers(source)) == previous
            && let (method, arguments) = (invocation.method.clone(), invocation.arguments.clone())
            && let message = (Message { target: invocation.target, method, arguments, deploy })
            // A deploy that searches for this message could miss it in both timelines.
            && !context.host.placement.is_message_retired(&message)
        {
            let now = context.host.now.monotonic;
            let spacing = now.saturating_sub(transaction.started_at) * RETRY_SPACING_FACTOR;
            let spaced_at = leader.last_timer_retry_at + spacing.clamp(MIN_RETRY_SPACING, TIMER_RETRY_DELAY);
            // Retries that became due behind a backlog would lose their spacing.
            let backlog_time = MIN_RETRY_SPACING * leader.get_channel_length(ChannelId::for_timers(root));
            // Only at the limit must the vat become idle between its retries. Its further timers follow its first.
            let is_first = leader.last_timer_retry_at < now + TIMER_RETRY_DELAY / 2;
            let earliest_time = match is_first && context.host.timelines.is_at_active_limit() {
                true => context.services.channel_memory.reserve_retry_time(now, TIMER_RETRY_DELAY),
                false => now + TIMER_RETRY_DELAY,
            };
            leader.last_timer_retry_at = spaced_at.max(earliest_time + backlog_time);
            let due_time = context.host.timelines.get_wall_time(context.host.now) + (leader.last_timer_retry_at - now);
            let schedule = Schedule::Timer { due_ms: due_time.as_millis() as u64 };
            let timer = Sending::new(message, schedule);
            let (mut workspace, inbox) = (Workspace::default(), RowAddress { timeline: root, key: claim.get_key() });
            workspace.write_cell(&inbox, &[], Write::Put(Some(encode_cell(&position)[..].into())));
            workspace.get_footprint(root).sends.push(timer);
            leader.commit_directly(context.services, context.host, &workspace.into_footprint(false));
            self.finish(context, transaction, ResponseBody::Done, Durability::Proposed);
        } else {
            self.evict_handler(context, transaction, true);
        }
    }

    /// Ends a handler without consuming its message, which its sender ships again.
    fn evict_handler(&mut self, context: &mut Context, transaction: Box<Transaction>, needs_lost_timeline: bool) {
        let leader =
            context.leaders.get_mut(&transaction.get_root()).filter(|leader| leader.epoch == transaction.epoch);
        if let (Some(leader), Some(source)) = (leader, transaction.get_claim().and_then(|claim| claim.get_channel())) {
            leader.evict_inbox(context.services, context.host, source, needs_lost_timeline);
        }
        self.interrupt(context, transaction);
    }
}
