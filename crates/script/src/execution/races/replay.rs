//! Replaces an execution whose writes ran out of serial order with one that runs its strands in sequence.
//!
//! `this.paid += amount` has the same accesses as `if (this.stage < 2) this.stage++`, and a log has those of a waiting
//! list. So the detector does not judge such writes, and the invocation runs again under other [schedules](Schedule).
//!
//! A serial schedule is not one of JavaScript, and the detector does not see local variables: a strand may miss an
//! assignment that its parent makes before its next `await`. So an execution that JavaScript allows must confirm the
//! [scalars](super::effects) of the serial one.
//!
//! # Invariants
//! - The execution that commits has made its writes in serial order, except where a strand waited for later code.
//! - It is valid JavaScript, or has the same scalars as an execution that is.
//! - The reads of all executions are validated with the one that commits.

use std::cell::{Cell, OnceCell, RefCell};

use vatline_model::{ErrorCode, Execution, Failure, Turn};

use super::{
    Location,
    effects::{Effect, Scalars},
};
use crate::{execution::Runner, quickjs::JsResult};

/// A replay ends after this multiple of the events of the first execution. It may be polling for a later strand.
const MAX_EVENT_RATIO: u64 = 100;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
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
    /// As `Eager`, and a call through a reference also runs before its caller continues.
    Immediate,
}

impl Schedule {
    /// In the order of preference.
    const ALL: [Self; 6] =
        [Self::Concurrent, Self::Eager, Self::Lazy, Self::Deferred, Self::Prioritized, Self::Immediate];

    pub(super) fn is_eager(self) -> bool {
        matches!(self, Self::Eager | Self::Immediate)
    }
}

/// The role of one execution in [`run_checked`], and its findings.
#[derive(Default)]
pub struct Replay {
    pub schedule: Schedule,
    /// Those that have not been undone. `None` in the first execution.
    pub(super) effects: Option<RefCell<Vec<Effect>>>,
    /// The first location whose writes ran out of serial order.
    reordered_location: OnceCell<Location>,
    /// Whether a function may have used shared state both before and after another did, in a call with such a location.
    has_interleaved_updates: Cell<bool>,
    /// Describes `reordered_location`, except in the first execution.
    race: Cell<Option<Box<Failure>>>,
    event_count: Cell<u64>,
    max_event_count: Option<u64>,
}

impl Replay {
    pub(super) fn add_reordered_location(&self, location: &Location, has_interleaved_updates: bool) {
        self.reordered_location.get_or_init(|| location.clone());
        self.has_interleaved_updates.update(|had_updates| had_updates || has_interleaved_updates);
    }
}

/// An execution that has returned.
struct Trial {
    schedule: Schedule,
    may_commit: bool,
    scalars: Scalars,
}

/// Returns the schedule of the first of `trials` that can commit.
fn select_schedule(trials: &[Trial]) -> Option<Schedule> {
    let find_trial = |schedule| trials.iter().find(|trial| trial.schedule == schedule);
    let matches_trial =
        |trial: &Trial, schedule| find_trial(schedule).is_some_and(|other| trial.scalars.matches(&other.scalars));
    let find_match = |schedule| trials.iter().find(|trial| trial.may_commit && matches_trial(trial, schedule));
    // `Prioritized` delays the operations of a parent, so its strands can miss a variable that it assigns after one.
    let misses_assignment = find_trial(Schedule::Deferred).is_some_and(|trial| {
        trial.may_commit && !matches_trial(trial, Schedule::Eager) && !matches_trial(trial, Schedule::Prioritized)
    });
    let trial =
        find_match(Schedule::Concurrent).or_else(|| find_match(Schedule::Prioritized).filter(|_| !misses_assignment));
    trial.map(|trial| trial.schedule)
}

/// Calls `execute` once, or three to seven times if writes are reordered. It must start from the same state each time.
pub fn run_checked(
    turn: &mut dyn Turn,
    mut execute: impl FnMut(&mut dyn Turn, Replay) -> (Execution, Replay),
) -> Execution {
    let (execution, replay) = execute(turn, Replay::default());
    if replay.reordered_location.get().is_none() || !matches!(execution, Execution::Returned(_)) {
        return execution;
    }
    // Under `Immediate`, a strand is overtaken only if it waits for later code, so the program has chosen that order.
    let allows_waiting = !replay.has_interleaved_updates.get();
    let may_commit = |replay: &Replay| {
        replay.reordered_location.get().is_none() || allows_waiting && replay.schedule == Schedule::Immediate
    };
    let max_event_count = Some(MAX_EVENT_RATIO * (replay.event_count.get() + MAX_EVENT_RATIO));
    let mut execute_again = |schedule| {
        turn.restart();
        execute(turn, Replay { schedule, effects: Some(RefCell::default()), max_event_count, ..Replay::default() })
    };
    let (mut trials, mut race, mut exceeded_limit) = (Vec::new(), None, None);
    for schedule in Schedule::ALL {
        let (execution, replay) = execute_again(schedule);
        race = race.or(replay.race.take());
        let result = match &execution {
            // The concurrent execution has failed this time, or has found other rows and kept the serial order.
            _ if race.is_none() => return execution,
            Execution::Returned(result) => result,
            // A serial schedule nests its strands, so it can need more stack than the next.
            Execution::Failed(Failure { code: ErrorCode::LimitExceeded, .. }) => {
                exceeded_limit = Some(execution);
                continue;
            }
            Execution::Failed(failure) if failure.code != ErrorCode::Overloaded => continue,
            _ => return execution,
        };
        trials.push(Trial {
            schedule,
            may_commit: may_commit(&replay),
            scalars: Scalars::collect(&replay.effects.unwrap_or_default().into_inner(), result),
        });
        match select_schedule(&trials) {
            Some(selected) if selected == schedule => return execution,
            Some(selected) => match execute_again(selected) {
                (Execution::Returned(_), replay) if !may_commit(&replay) => break,
                (execution, _) => return execution,
            },
            None => {}
        }
    }
    exceeded_limit
        .unwrap_or(Execution::Failed(*race.expect("the loop returns if the concurrent execution has no race")))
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
        if !self.context.budget().is_interrupted() && run_all().is_err() {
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

    /// Creates the failure that [`run_checked`] returns if it finds no execution to commit.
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
