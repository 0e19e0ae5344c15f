//! Decides whether a submission is executed now, waits for its [position](super::positions), or is answered with a prediction.

use std::sync::Arc;

use super::{
    batch::{FormingBatch, RemoteWrites},
    positions::Positions,
    prediction::{PredictedCall, predict_call},
    upgrades::UpgradeIds,
};
use crate::{
    Host,
    leader::{Leader, Obstacle},
    services::Services,
    stream::{MAX_STREAMED_BYTES, PositionNeed, Prediction, Submission},
    wire::Refusal,
};

/// The state of the open stream on which a submission acts.
pub(super) struct Ordering<'a> {
    pub batch: &'a mut FormingBatch,
    pub remote: &'a mut RemoteWrites,
    pub upgrade_ids: &'a mut UpgradeIds,
    pub positions: &'a mut Positions,
    /// Receives the submissions of discarded positions.
    pub displaced: &'a mut Vec<Arc<Submission>>,
}

fn refuse_with(prediction: Prediction) -> Option<Result<(), Obstacle>> {
    Some(Err(Refusal::Predicted(prediction.into()).into()))
}

impl Ordering<'_> {
    /// Returns `None` if a position keeps `submission`. It `is_first` if it comes from the first position.
    pub fn order_submission(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        submission: &Arc<Submission>,
        is_first: bool,
    ) -> Option<Result<(), Obstacle>> {
        let is_request = submission.copies.is_some();
        if is_request {
            self.positions.end_position(host.now.monotonic, submission.priority);
        }
        if is_request || !(is_first || self.positions.is_empty()) {
            (!self.positions.store_submission(submission)).then_some(())?;
            let Some(call) = self.predict_call(leader, services, host, submission) else {
                return if is_request {
                    refuse_with(Prediction::default())
                } else {
                    self.execute(leader, services, host, submission)
                };
            };
            let has_conflict =
                call.footprints.iter().any(|(&id, footprint)| self.positions.has_conflict(id, footprint));
            if is_request || !call.is_covered {
                return self.answer_with_prediction(host, submission, call, has_conflict);
            } else if has_conflict {
                self.positions.assign_position(host.now.monotonic, submission, &mut { call });
                self.positions.store_submission(submission);
                return None;
            }
            return self.execute(leader, services, host, submission);
        }
        let result = self.execute(leader, services, host, submission);
        match result {
            Some(Err(Obstacle::Refusal(Refusal::Uncovered(_))))
                if is_first || submission.position_need == PositionNeed::Always =>
            {
                // The later positions rest on its wrong prediction.
                self.displaced.extend(self.positions.discard_positions());
                let call = self.predict_call(leader, services, host, submission).filter(|call| !call.is_covered);
                call.map_or(result, |call| self.answer_with_prediction(host, submission, call, true))
            }
            Some(Err(Obstacle::Lock(_))) => result,
            _ => result.inspect(|_| self.positions.end_position(host.now.monotonic, submission.priority)),
        }
    }

    fn execute(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
        submission: &Submission,
    ) -> Option<Result<(), Obstacle>> {
        let result = self.batch.execute(leader, services, host, (self.remote, self.upgrade_ids), submission);
        let is_too_large = matches!(&result, Err(Obstacle::Refusal(Refusal::Uncovered(rows)))
            if rows.iter().map(|(_, row)| row.get_byte_count()).sum::<usize>() > 2 * MAX_STREAMED_BYTES);
        Some(if is_too_large { Err(Refusal::TooLarge.into()) } else { result })
    }

    fn predict_call(
        &mut self,
        leader: &Leader,
        services: &mut Services,
        host: &mut Host,
        submission: &Submission,
    ) -> Option<PredictedCall> {
        host.has_required_deploy().then_some(())?;
        services.counters.executions_total += 1;
        self.batch.prediction_count += 1;
        predict_call(leader, host, (&mut self.batch.predicted, &mut self.remote.overlay), self.positions, submission)
    }

    fn answer_with_prediction(
        &mut self,
        host: &Host,
        submission: &Submission,
        mut call: PredictedCall,
        has_conflict: bool,
    ) -> Option<Result<(), Obstacle>> {
        let has_position = match submission.position_need {
            PositionNeed::Never => false,
            PositionNeed::AfterOthers => has_conflict,
            PositionNeed::Always => true,
        };
        if has_position {
            self.positions.assign_position(host.now.monotonic, submission, &mut call);
        }
        refuse_with(Prediction { has_position, ..call.prediction })
    }
}
