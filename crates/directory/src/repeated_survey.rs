//! Asks all nodes one question again and again, to follow work that can take milliseconds or hours.

use std::time::Duration;

use vatline_model::Timelines;

use crate::{
    context::{BUSY_TICK, Context},
    exchanges::{Answers, Exchanges},
    message::{ExchangeId, Question},
};

/// Also the timeout of each round, so that a silent node cannot make the lease of another one expire.
const MAX_INTERVAL: Duration = Duration::from_secs(1);

pub struct RepeatedSurvey {
    question: Question,
    start_time: Duration,
    round: Option<ExchangeId>,
    next_round_time: Duration,
}

impl RepeatedSurvey {
    pub fn start(context: &mut Context, question: Question) -> Self {
        context.wake_now();
        Self { question, start_time: context.now, round: None, next_round_time: context.now }
    }

    /// Returns the answers of a round that has ended. The next call starts another round.
    pub fn poll_answers(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Option<Answers> {
        let mut answers = None;
        // The interval delays the end of the work by at most an eighth of its duration.
        let interval = ((context.now - self.start_time) / 8).clamp(BUSY_TICK, MAX_INTERVAL);
        if let Some(id) = self.round {
            (answers, self.round) = (Some(exchanges.take_answers(context, timelines, id)?), None);
        } else if context.poll_timer(&mut self.next_round_time, interval) {
            let nodes = context.map.get_nodes();
            self.round = Some(exchanges.start_survey(context, nodes, self.question.clone(), MAX_INTERVAL));
        }
        context.wake_at(self.next_round_time);
        answers
    }

    /// It must precede the drop, unless the last [`Self::poll_answers`] has returned answers.
    pub fn cancel_round(&mut self, exchanges: &mut Exchanges) {
        if let Some(id) = self.round.take() {
            exchanges.cancel_survey(id);
        }
    }
}
