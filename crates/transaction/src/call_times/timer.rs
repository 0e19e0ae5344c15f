//! Divides the life of one transaction into phases.

use std::{fmt, time::Duration};

use vatline_model::admin::call_times::{CallPath, CallPhase, PhaseTimes};

/// It reads no clock: the node's time advances once per step, and the engine measures executions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PhaseTimer {
    pub path: CallPath,
    /// The answer to a message does not show this.
    pub has_handler_failed: bool,
    phase: CallPhase,
    /// The time up to which `times` are complete. Executions can move it past the time of the step.
    counted_until_ns: u64,
    times: PhaseTimes,
}

impl PhaseTimer {
    pub fn new(now: Duration, path: CallPath) -> Self {
        Self {
            path,
            has_handler_failed: false,
            phase: CallPhase::Queue,
            counted_until_ns: now.as_nanos() as u64,
            times: PhaseTimes::default(),
        }
    }

    pub fn enter_phase(&mut self, now: Duration, phase: CallPhase) {
        self.add_time(self.phase, (now.as_nanos() as u64).saturating_sub(self.counted_until_ns));
        self.phase = phase;
    }

    pub fn record_execution(&mut self, now: Duration, duration: Duration) {
        self.enter_phase(now, CallPhase::Queue);
        self.add_time(CallPhase::Execution, duration.as_nanos() as u64);
    }

    pub fn get_times(mut self, now: Duration) -> PhaseTimes {
        self.enter_phase(now, self.phase);
        self.times
    }

    /// Lists the phases that have taken at least a millisecond, as in `queue:3,locks:1200`.
    pub fn format_times(self, now: Duration) -> impl fmt::Display {
        let phases = CallPhase::NAMES.iter().zip(self.get_times(now).map(|time_ns| time_ns / 1_000_000));
        let parts = phases.filter(|(_, time_ms)| *time_ms > 0).map(|(name, time_ms)| format!("{name}:{time_ms}"));
        parts.collect::<Vec<_>>().join(",")
    }

    fn add_time(&mut self, phase: CallPhase, time_ns: u64) {
        self.times[phase as usize] += time_ns;
        self.counted_until_ns += time_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn execution_within_a_step_is_not_counted_again_in_the_next_phase() {
        let mut timer = PhaseTimer::new(Duration::from_millis(100), CallPath::SingleTimeline);
        timer.record_execution(Duration::from_millis(103), Duration::from_millis(2));
        timer.enter_phase(Duration::from_millis(103), CallPhase::Sync);
        assert_eq!(timer.format_times(Duration::from_millis(110)).to_string(), "queue:3,execution:2,sync:5");
    }
}
