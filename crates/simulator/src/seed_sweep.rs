//! Runs one scenario with several seeds.

use std::{
    cell::Cell,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
};

use crate::checker::Violation;

const CHECKED_SEED_COUNT: u64 = 5;

thread_local! {
    /// Added to the seed of each simulation that this thread starts.
    pub(crate) static SEED_OFFSET: Cell<u64> = const { Cell::new(0) };
}

/// Runs `measure` with each of `seeds`, on a thread each. A figure that depends on the placement or on a tail needs
/// several seeds, because any new message changes what one seed does.
pub fn measure_seeds<T: Send>(seeds: Range<u64>, measure: impl Fn(u64) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let measure = &measure;
        let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || measure(seed))));
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

/// Runs `scenario` with its own seeds and with four other sets.
pub fn repeat_scenario<T: Send>(scenario: impl Fn() -> T + Sync) -> Vec<T> {
    measure_seeds(0..CHECKED_SEED_COUNT, |offset| {
        SEED_OFFSET.set(offset);
        scenario()
    })
}

/// A majority of the runs of [`repeat_scenario`] must pass. The others may fail only at an
/// assertion whose message contains `marginal_message`, so every other assertion and every promise holds for all five.
#[track_caller]
pub fn check_seeds(
    marginal_message: &str,
    scenario: impl Fn() -> Result<(), Violation> + Sync,
) -> Result<(), Violation> {
    let mut messages = Vec::new();
    for result in repeat_scenario(|| catch_unwind(AssertUnwindSafe(&scenario))) {
        let panic = match result {
            Ok(result) => {
                result?;
                continue;
            }
            Err(panic) => panic,
        };
        match panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref::<&str>().copied()) {
            Some(message) if message.contains(marginal_message) => messages.push(message.to_owned()),
            _ => resume_unwind(panic),
        }
    }
    assert!(2 * messages.len() < CHECKED_SEED_COUNT as usize, "most seeds have failed: {messages:?}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minority_may_fail_and_only_at_the_marginal_assertion() {
        let is_accepted = |failure_count: u64, message: &'static str| {
            let run_scenario = || {
                assert!(SEED_OFFSET.get() >= failure_count, "{message}");
                Ok(())
            };
            catch_unwind(|| check_seeds("latency", run_scenario).unwrap()).is_ok()
        };
        assert_eq!(
            [is_accepted(2, "latency"), is_accepted(3, "latency"), is_accepted(1, "balance")],
            [true, false, false]
        );
    }
}
