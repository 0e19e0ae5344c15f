//! Counts the iterations of the protocol thread that delay other work for long.
//!
//! It measures CPU time, so that a busy machine adds none. Reading that clock is a system call, so short iterations
//! share one reading.

use std::time::{Duration, Instant};

use vatline_model::admin::server::ServerReport;

use crate::process::get_thread_cpu_seconds;

const MIN_READING_INTERVAL: Duration = Duration::from_millis(2);
const MIN_LONG_STEP_SECONDS: f64 = 0.02;

pub struct StepMeter {
    next_reading_at: Instant,
    cpu_seconds: f64,
}

impl StepMeter {
    pub fn new(now: Instant) -> Self {
        Self { next_reading_at: now, cpu_seconds: get_thread_cpu_seconds() }
    }

    pub fn end_iteration(&mut self, now: Instant, report: &mut ServerReport) {
        if now < self.next_reading_at {
            return;
        }
        self.next_reading_at = now + MIN_READING_INTERVAL;
        let cpu_seconds = get_thread_cpu_seconds() - self.cpu_seconds;
        self.cpu_seconds += cpu_seconds;
        if cpu_seconds >= MIN_LONG_STEP_SECONDS {
            tracing::info!(cpu_seconds, "a long step has delayed the node's other work");
            report.long_steps_total += 1;
            report.long_step_seconds_total += cpu_seconds;
        }
    }
}
