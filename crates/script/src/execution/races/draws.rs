//! Gives each strand of a replay the random numbers that it draws in serial order, so that all schedules agree on them.

use rustc_hash::FxHashMap;
use vatline_model::ObjectId;

use crate::{execution::Runner, quickjs::JsResult, random::Generator};

/// One call of `Math.random()`. `index` counts those in the methods of `object`, in the order of execution.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Draw {
    object: ObjectId,
    index: u64,
}

/// A permutation of the indexes of each object's draws, so no number is used twice.
#[derive(Clone, Default)]
pub struct DrawIndexes(FxHashMap<Draw, u64>);

impl DrawIndexes {
    pub fn from_serial_order(draws: &[Draw]) -> Self {
        let (mut serial_draws, mut executed_draws) = (draws.to_vec(), draws.to_vec());
        serial_draws.sort_by_key(|draw| draw.object);
        executed_draws.sort_unstable();
        let moves = serial_draws.into_iter().zip(executed_draws).filter(|(serial, executed)| serial != executed);
        Self(moves.map(|(serial, executed)| (serial, executed.index)).collect())
    }

    pub fn is_identity(&self) -> bool {
        self.0.is_empty()
    }
}

impl Runner<'_> {
    /// Implements `Math.random()`.
    pub(in crate::execution) fn draw_fraction(&self) -> JsResult<f64> {
        let object = self.get_current_frame()?.instance.reference.object;
        let mut generators = self.math_generators.borrow_mut();
        let generator = generators.entry(object).or_insert_with(|| Generator::for_object(self.invocation.seed, object));
        let (draw, fraction) = (Draw { object, index: generator.count_fractions() }, generator.generate_fraction());
        let mut state = self.races.state.borrow_mut();
        if self.races.replay.effects.is_some()
            && let Some(detector) = state.as_mut().and_then(|state| state.detectors.last_mut())
        {
            detector.add_draw(draw, self.context.budget());
        }
        Ok(self.races.replay.draw_indexes.0.get(&draw).map_or(fraction, |&index| generator.get_fraction(index)))
    }
}
