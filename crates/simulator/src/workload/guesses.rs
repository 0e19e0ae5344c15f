//! Counts the guessed rows that were right and those that were wrong, so that a run shows that it has reached both.

use std::{cell::RefCell, collections::BTreeMap};

use super::{Observation, ProgramId, Record};

/// The latest complete execution of a program that had a guessed row.
struct GuessedExecution {
    observations: Vec<Observation>,
    is_repeated: bool,
}

thread_local! {
    /// Only inline executions guess, and all of them run on the thread of their simulation.
    static EXECUTIONS: RefCell<BTreeMap<ProgramId, GuessedExecution>> = const { RefCell::new(BTreeMap::new()) };
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GuessCounts {
    /// The programs whose execution on a guess has committed.
    pub right_count: u64,
    /// The programs that have committed with other observations than those of their guess.
    pub wrong_count: u64,
}

pub(super) fn record_execution(program: ProgramId, has_guessed: bool, observations: &[Observation]) {
    EXECUTIONS.with_borrow_mut(|executions| {
        if has_guessed {
            executions.insert(program, GuessedExecution { observations: observations.to_vec(), is_repeated: false });
        } else if let Some(execution) = executions.get_mut(&program) {
            execution.is_repeated = true;
        }
    });
}

/// Forgets the executions of earlier simulations on this thread.
pub fn clear_guesses() {
    EXECUTIONS.take();
}

/// Compares the guesses since [`clear_guesses`] with the `records` of the committed programs.
pub fn count_guesses(records: &BTreeMap<ProgramId, Record>) -> GuessCounts {
    let mut counts = GuessCounts::default();
    EXECUTIONS.with_borrow(|executions| {
        for (program, execution) in executions {
            let Some(record) = records.get(program) else { continue };
            let is_equal = record.observations == execution.observations;
            counts.right_count += u64::from(is_equal && !execution.is_repeated);
            counts.wrong_count += u64::from(!is_equal);
        }
    });
    counts
}
