//! Sends the prepares of the attempts that exceed `max_step_cost`, a bounded amount in each step.
//!
//! One attempt is sent at a time, and the next starts only then, because participants refuse a prepare that is late.
//! Leaders acknowledge each part, so that probes and heartbeats never wait behind more than a window of them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use vatline_commit::AttemptId;
use vatline_model::TimelineId;

use super::{Executor, Phase};
use crate::{
    cells::{Footprint, PARTICIPANT_COST, PartCursor, StepCost},
    context::Context,
    wire::{Request, TaskId},
};

/// No further part is sent while more than this is in transit. It is the cost of 1 MiB.
const WINDOW_COST: usize = 4096;
/// A footprint up to this cost travels in its prepare.
const MAX_INLINE_COST: usize = 256;

struct Transmission {
    attempt: AttemptId,
    unsent_footprints: VecDeque<(TimelineId, Arc<Footprint>)>,
    /// Within the first of `unsent_footprints`.
    cursor: PartCursor,
    /// By the timeline and the index of each part in transit.
    unacknowledged_costs: BTreeMap<(TimelineId, u32), usize>,
    /// Each with the number of its parts. They follow all parts, so that no participant holds locks during an upload.
    prepares: VecDeque<(TimelineId, Footprint, u32)>,
}

impl Transmission {
    fn is_waiting(&self) -> bool {
        let max_cost = if self.unsent_footprints.is_empty() { 0 } else { WINDOW_COST };
        self.unacknowledged_costs.values().sum::<usize>() > max_cost
    }

    /// Returns the cost of the step.
    fn send_next_part(&mut self, context: &mut Context) -> usize {
        let (timeline, ref footprint) = self.unsent_footprints[0];
        let index = self.cursor.part_count;
        let mut part = self.cursor.copy_next_part(footprint, context.services.settings.max_step_cost);
        let cost = PARTICIPANT_COST + part.get_step_cost();
        let is_inline = index == 0 && self.cursor.is_finished && cost <= MAX_INLINE_COST;
        if !is_inline {
            let request =
                Request::PreparePart { attempt: self.attempt, index, part: Box::new(std::mem::take(&mut part)) };
            context.services.router.send_request(context.host, timeline, request, false);
            self.unacknowledged_costs.insert((timeline, index), cost);
        }
        if self.cursor.is_finished {
            self.prepares.push_back((timeline, part, if is_inline { 0 } else { self.cursor.part_count }));
            self.unsent_footprints.pop_front();
            self.cursor = PartCursor::default();
        }
        cost
    }
}

#[derive(Default)]
pub(super) struct LargeAttempts {
    /// Transactions in [`Phase::Committing`] whose attempt has not started, each with its cost.
    pub queue: VecDeque<(TaskId, usize)>,
    transmission: Option<Transmission>,
}

impl LargeAttempts {
    pub fn has_work(&self) -> bool {
        self.transmission.as_ref().map_or(!self.queue.is_empty(), |transmission| !transmission.is_waiting())
    }

    /// Stops waiting for the receipts of an attempt that has ended.
    pub fn cancel_receipts(&mut self, attempt: AttemptId) {
        if let Some(transmission) = self.transmission.as_mut().filter(|current| current.attempt == attempt) {
            transmission.unacknowledged_costs.clear();
        }
    }
}

impl Executor {
    pub(super) fn send_large_prepares(&mut self, context: &mut Context) {
        let transmission = self.large_attempts.transmission.take().or_else(|| self.start_large_attempt(context));
        let Some(mut transmission) = transmission else { return };
        let Some(attempt) = self.attempts.get_mut(&transmission.attempt) else {
            return vatline_model::drop_in_background(transmission);
        };
        let (max_cost, mut cost) = (context.services.settings.max_step_cost, 0);
        while cost < max_cost && !transmission.is_waiting() {
            if !transmission.unsent_footprints.is_empty() {
                cost += transmission.send_next_part(context);
            } else if let Some((timeline, footprint, part_count)) = transmission.prepares.pop_front() {
                cost += PARTICIPANT_COST + footprint.get_step_cost();
                attempt.send_prepare(context, timeline, Arc::new(footprint), part_count);
            } else {
                return;
            }
        }
        self.large_attempts.transmission = Some(transmission);
    }

    pub(super) fn handle_part_receipt(&mut self, context: &mut Context, id: AttemptId, part: (TimelineId, u32)) {
        if let Some(transmission) = self.large_attempts.transmission.as_mut().filter(|current| current.attempt == id)
            && transmission.unacknowledged_costs.remove(&part).is_some()
            && let Some(attempt) = self.attempts.get_mut(&id)
        {
            attempt.restart_timeout(context);
        }
    }

    fn start_large_attempt(&mut self, context: &mut Context) -> Option<Transmission> {
        let (task, cost) = self.large_attempts.queue.pop_front()?;
        let transaction = self.waiting.remove(&task).expect("a committing transaction waits for its attempt");
        let Phase::Committing { footprints, .. } = &transaction.phase else {
            unreachable!("the owner of an attempt has phase={:?}", std::mem::discriminant(&transaction.phase))
        };
        let attempt = self.create_attempt(context, &transaction, footprints, cost);
        let (attempt, unsent_footprints) = (attempt.get_id(), footprints.clone().into_iter().collect());
        self.waiting.insert(task, transaction);
        let (cursor, unacknowledged_costs, prepares) = Default::default();
        Some(Transmission { attempt, unsent_footprints, cursor, unacknowledged_costs, prepares })
    }
}
