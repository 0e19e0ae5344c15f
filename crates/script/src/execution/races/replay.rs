//! Replaces an execution whose writes ran out of serial order with one that runs its strands in sequence.
//!
//! `this.paid += amount` has the same accesses as `if (this.stage < 2) this.stage++`, and a log has those of a waiting
//! list. So the detector does not judge such writes, and the invocation runs again under other [schedules](Schedule).
//! [`super::trials`] selects the one that commits.

use std::cell::{Cell, OnceCell, RefCell};

use rustc_hash::FxHashSet;
use vatline_model::{ErrorCode, Failure};

use super::{
    Location,
    draws::{Draw, DrawIndexes},
    effects::Effect,
    flows::Flow,
    locals::Observations,
};
use crate::{execution::Runner, quickjs::JsResult};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Schedule {
    /// JavaScript's order, with operations that run in the order of their submission.
    #[default]
    Concurrent,
    /// Each strand runs as far as it can before its parent continues.
    Eager,
    /// Each strand runs as far as it can before the next starts, so a callback can use the variable that holds its promise.
    Lazy,
    /// An async function starts only when nothing else can run, so its parent has assigned its variables.
    Deferred,
    /// JavaScript's order, with operations that run in serial order. Strands overlap only until their first operation.
    Prioritized,
    /// As `Prioritized`, but the operations of a strand run before those of the strands that it has started.
    ParentFirst,
    /// As `Eager`, and a call through a reference also runs before its caller continues.
    Immediate,
}

impl Schedule {
    pub(super) fn is_eager(self) -> bool {
        matches!(self, Self::Eager | Self::Immediate)
    }
}

/// The role of one execution in [`super::run_checked`], and its findings.
#[derive(Default)]
pub struct Replay {
    pub schedule: Schedule,
    /// Whether it follows [local state](super::locals) and [sums](super::sums). The first execution does not.
    pub is_traced: bool,
    /// Only an execution with [labels](super::flows) has one.
    pub(super) flow: Option<Box<RefCell<Flow>>>,
    /// Those that have not been undone. `None` in the first execution.
    pub(super) effects: Option<RefCell<Vec<Effect>>>,
    /// Those within strands, in serial order. Empty in the first execution.
    pub(super) draws: RefCell<Vec<Draw>>,
    pub(super) draw_indexes: DrawIndexes,
    /// The first location whose writes ran out of serial order.
    pub(super) reordered_location: OnceCell<Location>,
    /// Whether a function may have used shared state both before and after another did, in a call with such a location.
    pub(super) has_interleaved_updates: Cell<bool>,
    /// Describes `reordered_location`, except in the first execution.
    pub(super) race: Cell<Option<Box<Failure>>>,
    pub(super) reordered_arrays: RefCell<FxHashSet<Location>>,
    pub(super) local_observations: Cell<Observations>,
    pub(super) event_count: Cell<u64>,
    pub(super) max_event_count: Option<u64>,
}

impl Replay {
    pub(super) fn add_reordered_location(&self, location: &Location, has_interleaved_updates: bool) {
        self.reordered_location.get_or_init(|| location.clone());
        self.has_interleaved_updates.update(|had_updates| had_updates || has_interleaved_updates);
    }
}

impl Runner<'_> {
    /// Runs the jobs and tasks of the current frame until none is left. A failure interrupts the running code.
    #[cold]
    pub(in crate::execution) fn run_pending_work(&self) {
        let run_all = || -> JsResult<()> {
            let frame = self.get_current_frame()?;
            while self.context.run_jobs(|| false).and_then(|()| self.run_next_task(&frame))? {}
            Ok(())
        };
        if !self.context.budget().is_interrupted() && self.context.run_nested_jobs(run_all).is_err() {
            self.record_exception();
            self.context.budget().interrupt();
        }
    }

    /// Counts an event of a strand or an operation, and ends a replay that has too many.
    #[inline]
    pub(super) fn count_event(&self) {
        let Replay { event_count, max_event_count, .. } = &self.races.replay;
        event_count.update(|count| count + 1);
        if max_event_count.is_some_and(|max_count| event_count.get() > max_count) {
            self.fail(ErrorCode::UnawaitedCall, "the replay exceeds max_event_count");
        }
    }

    /// Creates the failure that [`super::run_checked`] returns if it finds no execution to commit.
    #[inline]
    pub(in crate::execution) fn describe_reordered_writes(&self) -> JsResult<()> {
        let replay = &self.races.replay;
        if let (Some(_), Some(location)) = (&replay.effects, replay.reordered_location.get()) {
            let class = self.application.get_class(self.invocation.target.class).map_or("", |class| &class.name);
            let message = self.describe_race(&format!("{class}.{}", self.invocation.method), location)?;
            replay.race.set(Some(Box::new(self.create_failure(ErrorCode::UnawaitedCall, message))));
        }
        Ok(())
    }
}
