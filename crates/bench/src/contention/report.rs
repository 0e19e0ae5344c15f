//! The figures of a run, and their comparison with the targets.

use std::fmt;

use comfy_table::{Table, presets::NOTHING};
use serde::{Serialize, Serializer};

use super::shape::Shape;
use crate::violations::Violations;

/// The load at the shape's rate.
#[derive(Clone, Debug, Serialize)]
pub struct SteadyFigures {
    pub committed_per_second: f64,
    /// Of the calls after the first second of each hot spot.
    #[serde(serialize_with = "serialize_finite")]
    pub p50_ms: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub p99_ms: f64,
    /// The higher one, if the hot spot moves.
    #[serde(serialize_with = "serialize_finite")]
    pub first_second_p99_ms: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub query_p99_ms: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub hot_timeline_turn_p99_ms: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub quiet_timeline_turn_p99_ms: f64,
    pub max_commit_gap_seconds: f64,
    /// Includes the frames of the queries, the other turns and failure detection.
    pub frames_per_call: f64,
    pub entries_per_call: f64,
    pub attempts_per_commit: f64,
}

/// One step of the search for the capacity.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub offered_per_second: f64,
    pub committed_per_second: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct BurstFigures {
    pub trials: Vec<Trial>,
    /// The highest commit rate of the trials and the steady load.
    pub capacity_per_second: f64,
    pub offered_per_second: f64,
    pub committed_per_second: f64,
    /// The lowest share that a kind of call keeps of the commits in the burst.
    pub min_share_percent: f64,
    /// Both include the loads before and after the burst.
    pub attempts_per_commit: f64,
    pub executions_per_commit: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub former_p99_ms: f64,
    #[serde(serialize_with = "serialize_finite")]
    pub recovery_seconds: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub shape: Shape,
    pub steady: SteadyFigures,
    pub burst: Option<BurstFigures>,
    /// Names from [`Self::list_figures`].
    pub missed_targets: Vec<&'static str>,
    pub verified_request_count: usize,
    pub violation_count: u64,
    pub violations: Violations,
}

/// JSON has no infinity, so it is written as the largest double.
fn serialize_finite<S: Serializer>(value: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(value.min(f64::MAX))
}

#[derive(Clone, Copy, Debug)]
pub struct Figure {
    pub name: &'static str,
    pub description: &'static str,
    pub value: f64,
    pub target: Option<f64>,
    pub is_higher_better: bool,
}

impl Figure {
    pub fn is_target_missed(&self) -> bool {
        let is_met = |target| if self.is_higher_better { self.value >= target } else { self.value <= target };
        self.target.is_some_and(|target| !(self.value.is_finite() && is_met(target)))
    }

    pub fn format_value(&self) -> String {
        format_number(self.value)
    }
}

fn format_number(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 20.0))
}

impl Report {
    pub fn list_figures(&self) -> Vec<Figure> {
        let create_cost =
            |name, description, value, target| Figure { name, description, value, target, is_higher_better: false };
        let create_rate =
            |name, description, value, target| Figure { name, description, value, target, is_higher_better: true };
        // In an outage, the calls that use a timeline without a majority are rightly refused.
        let get_latency_target = |target: f64| (!self.shape.has_outage).then_some(target);
        let steady = &self.steady;
        let (hot_turn_ms, quiet_turn_ms) = (steady.hot_timeline_turn_p99_ms, steady.quiet_timeline_turn_p99_ms);
        // Only the shop has such turns.
        let turn_ratio = if hot_turn_ms.is_normal() { hot_turn_ms / quiet_turn_ms } else { hot_turn_ms };
        let mut figures = vec![
            create_cost("p50", "p50 of calls, ms", steady.p50_ms, None),
            create_cost("p99", "p99 of calls, ms", steady.p99_ms, get_latency_target(150.0)),
            create_cost("first", "p99 in the first second, ms", steady.first_second_p99_ms, get_latency_target(250.0)),
            create_cost("query", "p99 of queries, ms", steady.query_p99_ms, get_latency_target(steady.p99_ms)),
            create_cost("turn", "p99 of other turns in a hot timeline, ms", hot_turn_ms, None),
            create_cost("turn_ratio", "The same, relative to a quiet timeline", turn_ratio, get_latency_target(1.5)),
            create_cost("gap", "Longest time without a commit, s", steady.max_commit_gap_seconds, Some(2.0)),
            create_cost("frames", "Frames per call", steady.frames_per_call, None),
            create_cost("entries", "Log entries per call", steady.entries_per_call, None),
            create_cost("attempts", "Attempts per commit", steady.attempts_per_commit, None),
            create_rate("commits", "Commits per second", steady.committed_per_second, None),
        ];
        if let Some(burst) = &self.burst {
            let possible_rate = burst.capacity_per_second.min(burst.offered_per_second).max(1.0);
            let percent = 100.0 * burst.committed_per_second / possible_rate;
            // Nothing can commit during an election.
            let burst_target = self.shape.leader_fault.is_none().then_some(80.0);
            figures.extend([
                create_rate("capacity", "Capacity, commits per second", burst.capacity_per_second, None),
                create_rate("burst", "Commits in the burst, % of capacity", percent, burst_target),
                create_rate("share", "Lowest share of a kind of call, %", burst.min_share_percent, Some(80.0)),
                create_cost("b_attempts", "Attempts per commit around the burst", burst.attempts_per_commit, None),
                create_cost("executions", "Executions per commit around the burst", burst.executions_per_commit, None),
                create_cost("recovery", "Return to the former p99, s", burst.recovery_seconds, Some(2.0)),
            ]);
        }
        figures
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = Table::new();
        table.load_preset(NOTHING).set_header(["Figure", "Value", "Target", ""]);
        for figure in self.list_figures() {
            let target = figure.target.map(format_number).unwrap_or_default();
            let verdict = if figure.is_target_missed() { "missed" } else { "" };
            table.add_row([figure.description, &figure.format_value(), &target, verdict]);
        }
        writeln!(formatter, "Seed {}: {}\n\n{}\n", self.seed, self.shape, table.trim_fmt())?;
        write!(formatter, "Verified {} requests: {} violations", self.verified_request_count, self.violation_count)?;
        self.violations.0.iter().try_for_each(|(check, finding)| {
            write!(formatter, "\n{check}: count={}, such as {}", finding.count, finding.examples.join("; "))
        })
    }
}
