//! Selects the [schedule](Schedule) under which an invocation with reordered writes commits.
//!
//! A serial schedule is not one of JavaScript, so a strand may miss an assignment that its parent or a later strand makes
//! to a local variable. The concurrent execution must therefore confirm the [effects](super::effects) of the serial one, or
//! its [observations of local state](super::locals).
//!
//! # Invariants
//! - The execution that commits has made its writes in serial order, except where a strand waited for later code.
//! - It has the records of a valid JavaScript execution. Their scalars suffice unless a strand depends on the later code
//!   of its parent, and another serial execution has those records.
//! - Unless it differs from the concurrent execution only in the order of racing writes, it has the same local inputs. Unless it
//!   has the same scalars, all local observations are the same in it, or in the valid execution that confirms it. Neither is
//!   checked if their trace exceeds a limit.
//! - If its strands race on local state, it has the [outputs](super::flows) of the concurrent execution, which then stand for the
//!   observations. The exceptions are updates that exchange their values, and an inconclusive [`Verdict`].
//! - The reads of all executions are validated with the one that commits.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatline_model::{ErrorCode, Execution, Failure, Turn};

use super::{
    Replay, Schedule,
    draws::DrawIndexes,
    effects::{Similarity, Summary},
    flows::{Flow, Roles, Verdict, compare_flows},
    locals::Observations,
};
use crate::quickjs::read_thread_cpu_time;

/// A replay ends after this multiple of the events of the first execution. It may be polling for a later strand.
const MAX_EVENT_RATIO: u64 = 100;
/// In the order of preference.
const CANDIDATES: [Schedule; 6] = [
    Schedule::Eager,
    Schedule::Lazy,
    Schedule::Prioritized,
    Schedule::ParentFirst,
    Schedule::Deferred,
    Schedule::Immediate,
];

/// Calls `execute` once, or at least twice if writes are reordered. It must start from the same state each time.
/// No execution with labels starts once the replays have used `label_timeout` of CPU time.
pub fn run_checked(
    turn: &mut dyn Turn,
    label_timeout: Duration,
    mut execute: impl FnMut(&mut dyn Turn, Replay) -> (Execution, Replay),
) -> Execution {
    let (execution, replay) = execute(turn, Replay::default());
    if replay.reordered_location.get().is_none() || !matches!(execution, Execution::Returned(_)) {
        return execution;
    }
    let max_event_count = Some(MAX_EVENT_RATIO * (replay.event_count.get() + MAX_EVENT_RATIO));
    let has_different_locals = Cell::new(false);
    let label_deadline = read_thread_cpu_time().saturating_add(label_timeout);
    let mut select_execution = |is_traced| {
        let mut trials = Trials {
            execute: &mut |schedule, draw_indexes, flow| {
                turn.restart();
                let (effects, is_traced) = (Some(RefCell::default()), is_traced && flow.is_none());
                let flow = flow.map(|flow| Box::new(RefCell::new(flow)));
                execute(
                    turn,
                    Replay { schedule, is_traced, flow, effects, max_event_count, draw_indexes, ..Replay::default() },
                )
            },
            is_traced,
            has_different_locals: &has_different_locals,
            allows_waiting: false,
            by_schedule: FxHashMap::default(),
            label_deadline,
            roles: Roles::default(),
            verdicts: FxHashMap::default(),
            latest_execution: None,
            race: None,
            exceeded_limit: None,
        };
        trials.select_execution().unwrap_or_else(|execution| *execution)
    };
    match select_execution(true) {
        // Tracing takes time and memory.
        Execution::Failed(Failure { code: ErrorCode::LimitExceeded, .. }) => select_execution(false),
        execution => execution,
    }
}

/// The error is the result of the invocation.
type TrialResult<T> = Result<T, Box<Execution>>;

/// An execution that has returned.
struct Trial {
    is_serial: bool,
    draw_indexes: DrawIndexes,
    summary: Summary,
    local_observations: Observations,
    reordered_array_count: usize,
}

/// Executes each schedule when it is first needed.
struct Trials<'a> {
    execute: &'a mut dyn FnMut(Schedule, DrawIndexes, Option<Flow>) -> (Execution, Replay),
    is_traced: bool,
    /// Whether two traced executions have had different local observations. It stands for those of the untraced ones.
    has_different_locals: &'a Cell<bool>,
    allows_waiting: bool,
    /// `None` if the execution has failed.
    by_schedule: FxHashMap<Schedule, Option<Trial>>,
    /// In the CPU time of the thread.
    label_deadline: Duration,
    roles: Roles,
    verdicts: FxHashMap<Schedule, Verdict>,
    /// The one whose writes the turn holds.
    latest_execution: Option<(Schedule, Execution)>,
    race: Option<Box<Failure>>,
    exceeded_limit: Option<Execution>,
}

impl Trials<'_> {
    fn select_execution(&mut self) -> TrialResult<Execution> {
        self.get_trial(Schedule::Concurrent)?;
        for schedule in CANDIDATES {
            if !self.has_serial_trial(schedule)?
                || !self.is_confirmed(schedule)?
                || self.has_other_local_value(schedule)?
            {
                continue;
            }
            if let Some((_, execution)) = self.latest_execution.take().filter(|(latest, _)| *latest == schedule) {
                return Ok(execution);
            }
            let draw_indexes = self.get_trial(schedule)?.map(|trial| trial.draw_indexes.clone()).unwrap_or_default();
            match (self.execute)(schedule, draw_indexes, None) {
                (Execution::Returned(_), replay) if !self.is_serial(&replay) => break,
                (execution, _) => return Ok(execution),
            }
        }
        let race = self.race.take().expect("a concurrent execution without a race is the result");
        Ok(self.exceeded_limit.take().unwrap_or(Execution::Failed(*race)))
    }

    /// Returns whether JavaScript gives the effects of `schedule`.
    fn is_confirmed(&mut self, schedule: Schedule) -> TrialResult<bool> {
        // `Deferred` is neither JavaScript nor the sequential order of local variables, so it must not permute even an array.
        let is_deferred = schedule == Schedule::Deferred;
        let sufficient = if is_deferred { Similarity::Sequences } else { Similarity::Records };
        let concurrent_similarity = self.compare_trials(schedule, Schedule::Concurrent)?;
        if concurrent_similarity < Similarity::Sequences && self.misses_local_input(schedule)? {
            return Ok(false);
        }
        if concurrent_similarity >= sufficient {
            return Ok(true);
        }
        // `Prioritized` fails if a strand uses a constant that its parent declares after an operation.
        let needs_parent = is_deferred || self.get_trial(Schedule::Prioritized)?.is_none();
        let witness = if needs_parent { Schedule::ParentFirst } else { Schedule::Prioritized };
        let similarity = self.compare_trials(schedule, witness)?;
        let has_same_locals =
            self.compare_locals(schedule, Observations::matches) || self.compare_locals(witness, Observations::matches);
        if concurrent_similarity == Similarity::None
            && (similarity == Similarity::None
                || self.misses_assignment(schedule)?
                || !has_same_locals && self.compare_outputs(schedule)? != Verdict::Equal)
        {
            return Ok(false);
        }
        Ok(similarity >= sufficient || !is_deferred && !self.has_closer_trial(schedule)?)
    }

    /// Returns whether local state may make `schedule` commit a value other than that of JavaScript.
    fn has_other_local_value(&mut self, schedule: Schedule) -> TrialResult<bool> {
        let similarity = self.compare_trials(schedule, Schedule::Concurrent)?;
        let Some((trial, concurrent)) = self.get_trial_pair(schedule, Schedule::Concurrent) else { return Ok(false) };
        let (serial_locals, concurrent_locals) = (trial.local_observations, concurrent.local_observations);
        let locals = serial_locals.merge(concurrent_locals);
        if similarity == Similarity::Sequences
            || self.is_traced && !locals.has_race
            || self.permutes_only_racing_arrays(schedule)
            || similarity >= Similarity::Scalars && serial_locals.differs_only_in_updates(&concurrent_locals)
        {
            return Ok(false);
        }
        Ok(match self.compare_outputs(schedule)? {
            Verdict::Equal | Verdict::Imprecise | Verdict::Unknown => false,
            Verdict::Different => true,
            Verdict::Unexplained => locals.has_hidden_race,
        })
    }

    /// Compares the [outputs](super::flows) of `schedule` with those of the concurrent execution.
    fn compare_outputs(&mut self, schedule: Schedule) -> TrialResult<Verdict> {
        if let Some(&verdict) =
            self.verdicts.get(&schedule).or(self.verdicts.values().find(|&&other| other == Verdict::Unknown))
        {
            return Ok(verdict);
        }
        let verdict = compare_flows(&mut self.roles, |is_serial, flow| {
            if read_thread_cpu_time() >= self.label_deadline {
                return Err(Ok(Verdict::Unknown));
            }
            self.latest_execution = None;
            let schedule = if is_serial { schedule } else { Schedule::Concurrent };
            let draw_indexes =
                self.by_schedule[&schedule].as_ref().ok_or(Ok(Verdict::Unexplained))?.draw_indexes.clone();
            match (self.execute)(schedule, draw_indexes, Some(flow)) {
                (Execution::Returned(_), replay) => Ok(replay.flow.unwrap_or_default().into_inner()),
                (Execution::Failed(Failure { code: ErrorCode::LimitExceeded, .. }), _) => Err(Ok(Verdict::Unknown)),
                (Execution::Failed(failure), _) if failure.code != ErrorCode::Overloaded => {
                    Err(Ok(Verdict::Unexplained))
                }
                // Only a forced branch can lead to it.
                (Execution::MethodMissing(_), _) => Err(Ok(Verdict::Unexplained)),
                (execution, _) => Err(Err(Box::new(execution))),
            }
        });
        let verdict = verdict.or_else(|early_result| early_result)?;
        self.verdicts.insert(schedule, verdict);
        Ok(verdict)
    }

    /// Returns whether the records of `schedule` depend on the order of a strand and the later code of its parent.
    fn depends_on_parent(&mut self, schedule: Schedule) -> TrialResult<bool> {
        // Only local variables can make two serial executions differ.
        Ok(self.has_serial_trial(Schedule::Deferred)?
            && self.compare_trials(schedule, Schedule::Deferred)? < Similarity::Records)
    }

    /// Returns whether `schedule` lacks the records of JavaScript because of its parent, and another serial one has them.
    fn has_closer_trial(&mut self, schedule: Schedule) -> TrialResult<bool> {
        Ok(self.depends_on_parent(schedule)?
            && (self.has_serial_trial(Schedule::Prioritized)?
                || self.compare_trials(Schedule::Deferred, Schedule::Concurrent)? >= Similarity::Records
                || self.compare_trials(Schedule::Deferred, Schedule::Prioritized)? >= Similarity::Records))
    }

    /// Returns whether, under `Prioritized`, a strand uses a variable before its parent assigns it after an operation.
    fn misses_assignment(&mut self, schedule: Schedule) -> TrialResult<bool> {
        let Some(&Trial { is_serial, .. }) = self.get_trial(Schedule::ParentFirst)? else { return Ok(false) };
        Ok(self.get_trial(Schedule::Prioritized)?.is_some()
            && self.compare_trials(Schedule::Prioritized, Schedule::ParentFirst)? < Similarity::Records
            && (is_serial || self.depends_on_parent(schedule)?))
    }

    fn compare_trials(&mut self, first: Schedule, second: Schedule) -> TrialResult<Similarity> {
        self.get_trial(first)?;
        self.get_trial(second)?;
        let trials = self.get_trial_pair(first, second);
        Ok(trials.map_or(Similarity::None, |(first, second)| first.summary.compare(&second.summary)))
    }

    /// Returns whether `schedule` has other local inputs than the concurrent execution, and that may have changed its effects.
    fn misses_local_input(&mut self, schedule: Schedule) -> TrialResult<bool> {
        if self.compare_locals(schedule, Observations::has_same_inputs) {
            return Ok(false);
        }
        for other in [Schedule::Prioritized, Schedule::ParentFirst] {
            if !self.permutes_only_racing_arrays(schedule)
                || self.has_serial_trial(other)? && self.compare_locals(other, Observations::has_same_inputs)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Compares the local observations of `schedule` with those of the concurrent execution.
    fn compare_locals(&self, schedule: Schedule, compare: fn(&Observations, &Observations) -> bool) -> bool {
        let Some((trial, concurrent)) = self.get_trial_pair(schedule, Schedule::Concurrent) else { return false };
        if !self.is_traced {
            return !self.has_different_locals.get();
        }
        let is_equal = compare(&trial.local_observations, &concurrent.local_observations);
        self.has_different_locals.update(|was_different| was_different || !is_equal);
        is_equal
    }

    /// Returns whether the order of the writes to arrays in fields explains why `schedule` differs from the concurrent execution.
    fn permutes_only_racing_arrays(&self, schedule: Schedule) -> bool {
        self.get_trial_pair(schedule, Schedule::Concurrent).is_some_and(|(trial, concurrent)| {
            let [first, second] = [&trial.summary, &concurrent.summary];
            concurrent.reordered_array_count > 0
                && first.compare(second) >= Similarity::Records
                && first.count_different_arrays(second).max(second.count_different_arrays(first))
                    == concurrent.reordered_array_count
        })
    }

    /// Both schedules must have been executed.
    fn get_trial_pair(&self, first: Schedule, second: Schedule) -> Option<(&Trial, &Trial)> {
        self.by_schedule[&first].as_ref().zip(self.by_schedule[&second].as_ref())
    }

    fn has_serial_trial(&mut self, schedule: Schedule) -> TrialResult<bool> {
        Ok(self.get_trial(schedule)?.is_some_and(|trial| trial.is_serial))
    }

    fn is_serial(&self, replay: &Replay) -> bool {
        // Under `Immediate`, a strand is overtaken only if it waits for later code, so the program has chosen that order.
        replay.reordered_location.get().is_none() || self.allows_waiting && replay.schedule == Schedule::Immediate
    }

    fn get_trial(&mut self, schedule: Schedule) -> TrialResult<Option<&Trial>> {
        if !self.by_schedule.contains_key(&schedule) {
            let trial = self.run_trial(schedule)?;
            self.by_schedule.insert(schedule, trial);
        }
        Ok(self.by_schedule[&schedule].as_ref())
    }

    fn run_trial(&mut self, schedule: Schedule) -> TrialResult<Option<Trial>> {
        self.latest_execution = None;
        let (mut execution, mut replay) = (self.execute)(schedule, DrawIndexes::default(), None);
        let draw_indexes = DrawIndexes::from_serial_order(&replay.draws.take());
        if !draw_indexes.is_identity() && matches!(execution, Execution::Returned(_)) {
            drop((execution, replay));
            (execution, replay) = (self.execute)(schedule, draw_indexes.clone(), None);
        }
        self.race = self.race.take().or(replay.race.take());
        let result = match &execution {
            // The concurrent execution has failed this time, has reordered only sums, or has found other rows.
            _ if self.race.is_none() => return Err(Box::new(execution)),
            Execution::Returned(result) => result,
            // A serial schedule nests its strands, so it can need more stack than the next.
            Execution::Failed(Failure { code: ErrorCode::LimitExceeded, .. }) => {
                self.exceeded_limit = Some(execution);
                return Ok(None);
            }
            Execution::Failed(failure) if failure.code != ErrorCode::Overloaded => return Ok(None),
            _ => return Err(Box::new(execution)),
        };
        self.allows_waiting |= schedule == Schedule::Concurrent && !replay.has_interleaved_updates.get();
        let (is_serial, local_observations) = (self.is_serial(&replay), replay.local_observations.get());
        let reordered_array_count = replay.reordered_arrays.get_mut().len();
        let summary = Summary::collect(&replay.effects.unwrap_or_default().into_inner(), result);
        self.latest_execution = Some((schedule, execution));
        Ok(Some(Trial { is_serial, draw_indexes, summary, local_observations, reordered_array_count }))
    }
}
