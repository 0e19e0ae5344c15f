//! Checks an execution whose updates ran out of serial order against one that runs its strands in sequence.
//!
//! `this.paid += amount` has the same accesses as `if (this.stage < 2) this.stage++`, and only the second decides
//! something. So the detector does not judge such updates. The invocation runs again in sequence, and then once more as
//! at first. That last execution commits if it matches the serial one: it makes as many writes in total, and each location
//! with reordered updates or an updated number gets as many writes and ends with the same number. A reordered update may have
//! decided what another adds to a balance. Ids and the order of elements may differ.
//!
//! # Invariants
//! - Only an execution in JavaScript's own order commits. The reads of the serial one are validated with it.

use std::{
    cell::{Cell, RefCell},
    cmp::Ordering,
};

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::{ErrorCode, Execution, Turn};

use super::{Access, Location};
use crate::{execution::Runner, quickjs::JsResult};

#[derive(Default)]
enum Mode {
    #[default]
    First,
    /// Each strand ends before the next starts. If `is_eager`, it also ends before its parent continues, which breaks a
    /// callback that uses a variable that is assigned after its registration.
    Serial { is_eager: bool },
    /// With the tallies of the serial execution in ascending order, or `None` if there is no such execution.
    Last { expected: Option<Vec<Tally>> },
}

/// The writes of one location that have not been undone.
#[derive(Clone, Copy, Default)]
struct Tally {
    write_count: u64,
    /// The last value if it was a number, or the sum of the additions to a `Counter`.
    number: f64,
    /// A bound of the difference that another order of rounding makes to `number`.
    tolerance: f64,
    is_read: bool,
    /// Whether a number was written after a read, or added to a `Counter`.
    has_updated_number: bool,
    /// The number of locations that were accessed before this one.
    rank: u32,
}

impl Tally {
    fn compare(&self, other: &Self) -> Ordering {
        self.write_count.cmp(&other.write_count).then(self.number.total_cmp(&other.number))
    }

    fn matches(&self, other: &Self) -> bool {
        self.compare(other).is_eq()
            || self.write_count == other.write_count
                && (self.number - other.number).abs() <= self.tolerance + other.tolerance
    }
}

/// The role of one execution in [`run_checked`], and its findings.
#[derive(Default)]
pub struct Replay {
    mode: Mode,
    tallies: RefCell<FxHashMap<Location, Tally>>,
    reordered_updates: RefCell<Vec<Location>>,
    /// Of all locations, also if undone.
    write_count: Cell<u64>,
}

impl Replay {
    pub fn is_counting(&self) -> bool {
        !matches!(self.mode, Mode::First)
    }

    pub fn is_serial(&self) -> bool {
        matches!(self.mode, Mode::Serial { .. })
    }

    pub(super) fn is_eager(&self) -> bool {
        matches!(self.mode, Mode::Serial { is_eager: true })
    }

    fn has_serial_order(&self) -> bool {
        self.reordered_updates.borrow().is_empty()
    }
}

/// Calls `execute` once, or up to four times if updates are reordered. It must start from the same state each time.
pub fn run_checked(
    turn: &mut dyn Turn,
    mut execute: impl FnMut(&mut dyn Turn, Replay) -> (Execution, Replay),
) -> Execution {
    let (execution, replay) = execute(turn, Replay::default());
    if replay.has_serial_order() || !matches!(execution, Execution::Returned(_)) {
        return execution;
    }
    let mut execute_again = |mode| {
        turn.restart();
        execute(turn, Replay { mode, ..Replay::default() })
    };
    for is_eager in [false, true] {
        match execute_again(Mode::Serial { is_eager }) {
            (Execution::Returned(_), replay) if replay.has_serial_order() => {
                let mut tallies: Vec<_> =
                    replay.tallies.into_inner().into_values().filter(|tally| tally.write_count > 0).collect();
                tallies.sort_unstable_by(Tally::compare);
                return execute_again(Mode::Last { expected: Some(tallies) }).0;
            }
            (Execution::Returned(_), _) => {}
            (Execution::Failed(failure), _)
                if !matches!(failure.code, ErrorCode::LimitExceeded | ErrorCode::Overloaded) => {}
            (execution, _) => return execution,
        }
    }
    execute_again(Mode::Last { expected: None }).0
}

impl Runner<'_> {
    /// Runs the jobs and tasks of the current frame until none is left. A failure interrupts the running code.
    #[cold]
    pub(super) fn run_pending_work(&self) {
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

    pub(super) fn add_reordered_updates<'a>(&self, locations: impl Iterator<Item = &'a Location>) {
        self.races.replay.reordered_updates.borrow_mut().extend(locations.cloned());
    }

    /// Adds `access` to the tally of `location`. Returns whether that tally is new.
    pub(in crate::execution) fn count_access(&self, location: &Location, access: Access, number: Option<f64>) -> bool {
        if !self.races.replay.is_counting() {
            return false;
        }
        let mut tallies = self.races.replay.tallies.borrow_mut();
        let rank = tallies.len() as u32;
        let tally = tallies.entry(location.clone()).or_insert(Tally { rank, ..Tally::default() });
        let (previous, is_new) = (*tally, tally.rank == rank);
        if is_new {
            self.context.budget().charge_heap(2 * size_of::<(Location, Tally)>());
        }
        let (number, is_update) = match access {
            Access::Write | Access::NumberWrite => (number.unwrap_or(0.0), previous.is_read && number.is_some()),
            Access::Update(amount) => (previous.number + amount as f64, amount != 0),
            Access::Read | Access::QueuedRead | Access::Observation | Access::Move => {
                tally.is_read = true;
                return is_new;
            }
        };
        let is_exact = !number.is_finite() || number.fract() == 0.0 && number.abs() * f64::EPSILON < 2.0;
        let rounding = if is_exact { 0.0 } else { 16.0 * f64::EPSILON * number.abs() };
        // The number may derive from a sum in another location, and then has its rounding errors.
        let total_count = self.races.replay.write_count.replace(self.races.replay.write_count.get() + 1);
        let tolerance = (previous.tolerance + rounding).max(rounding * total_count as f64);
        let has_updated_number = previous.has_updated_number || is_update;
        *tally = Tally { write_count: previous.write_count + 1, number, tolerance, has_updated_number, ..previous };
        self.record_undo(|| {
            let location = location.clone();
            move |runner: &Runner| {
                runner.races.replay.tallies.borrow_mut().insert(location, previous);
                Ok(())
            }
        });
        is_new
    }

    /// Fails if this is the last execution of [`run_checked`], and does not match the serial one.
    #[inline]
    pub(in crate::execution) fn check_replay(&self) -> JsResult<()> {
        let Mode::Last { expected } = &self.races.replay.mode else { return Ok(()) };
        self.find_mismatch(expected.as_deref()).map_or(Ok(()), |location| {
            let class = self.application.get_class(self.invocation.target.class).map_or("", |class| &class.name);
            self.fail_on_race_in(&format!("{class}.{}", self.invocation.method), &location)
        })
    }

    /// A location has no name that is the same in two executions, so the tallies are matched as multisets.
    #[cold]
    fn find_mismatch(&self, expected: Option<&[Tally]>) -> Option<Location> {
        let (tallies, locations) = (self.races.replay.tallies.borrow(), self.races.replay.reordered_updates.borrow());
        let Some(expected) = expected else { return locations.first().cloned() };
        let mut seen_locations = FxHashSet::default();
        let mut updated_numbers: Vec<_> = tallies.iter().filter(|(_, tally)| tally.has_updated_number).collect();
        updated_numbers.sort_unstable_by_key(|(_, tally)| tally.rank);
        let compared_locations = locations.iter().chain(updated_numbers.into_iter().map(|(location, _)| location));
        let mut actual: Vec<_> = (compared_locations.filter(|location| seen_locations.insert(*location)).enumerate())
            .filter_map(|(rank, location)| {
                Some((rank, location, tallies.get(location).filter(|tally| tally.write_count > 0)?))
            })
            .collect();
        actual.sort_by(|(_, _, first), (_, _, second)| first.compare(second));
        let mut candidates = expected.iter().peekable();
        let mismatches = actual.into_iter().filter(|(_, _, tally)| {
            while candidates.next_if(|other| other.compare(tally).is_lt() && !other.matches(tally)).is_some() {}
            candidates.next_if(|other| other.matches(tally)).is_none()
        });
        let mismatch = mismatches.min_by_key(|(rank, ..)| *rank).map(|(_, location, _)| location);
        let get_write_count = |tally: &Tally| tally.write_count;
        let has_other_total =
            tallies.values().map(get_write_count).sum::<u64>() != expected.iter().map(get_write_count).sum::<u64>();
        mismatch.or(locations.first().filter(|_| has_other_total)).cloned()
    }
}
