//! Sends the prepares of the attempts that exceed `max_step_cost`, a bounded amount in each step.
//!
//! One attempt is sent at a time, and the next starts only then, because participants refuse a prepare that is late.

use std::{collections::VecDeque, sync::Arc};

use vatline_commit::AttemptId;
use vatline_model::TimelineId;

use super::{Executor, Phase};
use crate::{
    cells::{Footprint, PARTICIPANT_COST, PartCursor, StepCost},
    context::Context,
    wire::{Request, TaskId},
};

struct Transmission {
    attempt: AttemptId,
    unsent_footprints: VecDeque<(TimelineId, Arc<Footprint>)>,
    /// Within the first of `unsent_footprints`.
    cursor: PartCursor,
}

#[derive(Default)]
pub(super) struct LargeAttempts {
    /// Transactions in [`Phase::Committing`] whose attempt has not started, each with its cost.
    pub queue: VecDeque<(TaskId, usize)>,
    transmission: Option<Transmission>,
}

impl LargeAttempts {
    pub fn has_work(&self) -> bool {
        self.transmission.is_some() || !self.queue.is_empty()
    }
}

impl Executor {
    pub(super) fn send_large_prepares(&mut self, context: &mut Context) {
        let transmission = self.large_attempts.transmission.take().or_else(|| self.start_large_attempt(context));
        let Some(mut transmission) = transmission else { return };
        let Transmission { attempt: id, ref mut unsent_footprints, ref mut cursor } = transmission;
        let Some(attempt) = self.attempts.get_mut(&id) else { return vatline_model::drop_in_background(transmission) };
        let (max_cost, mut cost) = (context.services.settings.max_step_cost, 0);
        while let Some(&(timeline, ref footprint)) = unsent_footprints.front() {
            if cost >= max_cost {
                self.large_attempts.transmission = Some(transmission);
                return;
            }
            let (index, mut part) = (cursor.part_count, cursor.copy_next_part(footprint, max_cost));
            cost += PARTICIPANT_COST + part.get_step_cost();
            let part_count = if index == 0 && cursor.is_finished { 0 } else { cursor.part_count };
            if part_count > 0 {
                let request = Request::PreparePart { attempt: id, index, part: Box::new(std::mem::take(&mut part)) };
                context.services.router.send_request(context.host, timeline, request, false);
            }
            if cursor.is_finished {
                attempt.send_prepare(context, timeline, Arc::new(part), part_count);
                unsent_footprints.pop_front();
                *cursor = PartCursor::default();
            }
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
        Some(Transmission { attempt, unsent_footprints, cursor: PartCursor::default() })
    }
}
