//! The result of a benchmark, as JSON and as text.

use std::{collections::BTreeMap, fmt};

use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use serde_json::Value as Json;
use vatline_client::NodeId;

use crate::{
    driver::Plan,
    metrics::{Samples, ServerFigures},
    phase_times::{PhaseFigures, format_phase_table},
    statistics::{INFINITE_MS, Kind, Percentiles, Statistics},
    time_table::TimeTable,
    violations::Violations,
};

/// One run at one rate. The maps have the names of the workload's kinds as keys.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    pub offered_per_second: f64,
    /// Commits that were acknowledged during the measurement, without the extra requests beside the rate.
    pub committed_per_second: f64,
    pub duration_seconds: f64,
    pub start_unix_ms: u64,
    pub latency_ms: BTreeMap<&'static str, Percentiles>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub phase_ms: BTreeMap<&'static str, PhaseFigures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_table: Option<TimeTable>,
    pub commit_counts: BTreeMap<&'static str, u64>,
    pub abort_counts: BTreeMap<String, u64>,
    /// Requests without a final answer. Their latency is infinite.
    pub unanswered_count: u64,
    pub refusal_latency_ms: Percentiles,
    pub dispatch_latency_ms: Percentiles,
    /// The CPU use of the first generator process.
    pub generator_cpu_cores: f64,
    pub server: ServerFigures,
    pub interval_ms: u64,
    pub timeline: Vec<Interval>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Interval {
    /// From `start_unix_ms`.
    pub offset_ms: u64,
    #[serde(flatten)]
    pub kinds: BTreeMap<&'static str, IntervalFigures>,
}

#[derive(Clone, Debug, Serialize)]
pub struct IntervalFigures {
    /// Commits that were acknowledged in the interval.
    pub commit_count: u64,
    /// The requests that were scheduled in the interval.
    #[serde(flatten)]
    pub latency_ms: Percentiles,
}

/// One rate of a search.
#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    pub offered_per_second: f64,
    pub committed_per_second: f64,
    /// The highest p99 of any kind of request.
    pub p99_ms: f64,
    pub is_sustained: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// After a search, the highest rate that was sustained, or the last trial if none was.
    #[serde(flatten)]
    pub measurement: Measurement,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trials: Vec<Trial>,
    /// The benchmark's settings, and figures that only it has.
    pub details: Json,
    pub violation_count: u64,
    pub violations: Violations,
}

impl Measurement {
    /// `plan` has the rate of all generators together.
    pub(crate) fn new(plan: &Plan, kinds: &[Kind], statistics: &Statistics, samples: &Samples) -> Self {
        let totals = || kinds.iter().zip(statistics.kinds.iter().map(|kind| &kind.total));
        let disjoint_totals = || totals().filter(|(kind, _)| kind.superset.is_none());
        let commit_count: u64 =
            disjoint_totals().filter(|(kind, _)| kind.is_rated).map(|(_, total)| total.commit_count).sum();
        let committed_per_second = commit_count as f64 / plan.duration.as_secs_f64();
        let interval_ms = plan.interval.as_millis() as u64;
        let interval_count = statistics.kinds.iter().map(|kind| kind.intervals.len()).max().unwrap_or(0);
        let create_interval = |index: usize| {
            let figures = kinds.iter().zip(&statistics.kinds).filter_map(|(kind, statistics)| {
                let period = statistics.intervals.get(index)?;
                let latency_ms = period.latencies.compute_percentiles();
                Some((kind.name, IntervalFigures { commit_count: period.commit_count, latency_ms }))
            });
            Interval { offset_ms: index as u64 * interval_ms, kinds: figures.collect() }
        };
        Self {
            offered_per_second: plan.rate,
            committed_per_second,
            duration_seconds: plan.duration.as_secs_f64(),
            start_unix_ms: samples.start_unix_ms,
            latency_ms: totals().map(|(kind, total)| (kind.name, total.latencies.compute_percentiles())).collect(),
            phase_ms: BTreeMap::new(),
            time_table: None,
            commit_counts: totals().map(|(kind, total)| (kind.name, total.commit_count)).collect(),
            abort_counts: statistics.abort_counts.clone(),
            unanswered_count: disjoint_totals().map(|(_, total)| total.latencies.infinite_count).sum(),
            refusal_latency_ms: statistics.refusal_latencies.compute_percentiles(),
            dispatch_latency_ms: statistics.dispatch_latencies.compute_percentiles(),
            generator_cpu_cores: samples.generator_cpu_cores,
            server: samples.compute_figures(committed_per_second),
            interval_ms,
            timeline: (0..interval_count).map(create_interval).collect(),
        }
    }

    pub(crate) fn add_hot_leader_frames(&mut self, samples: &Samples, hot_leader: Option<NodeId>, hot_kind: &str) {
        let hot_rate = self.commit_counts[hot_kind] as f64 / self.duration_seconds;
        let frame_rate = hot_leader.filter(|_| hot_rate > 0.0).and_then(|node| samples.get_frames_per_second(node));
        self.server.hot_leader_frames_per_hot_commit = frame_rate.map(|frame_rate| frame_rate / hot_rate);
    }
}

impl Report {
    pub(crate) fn new(measurement: Measurement, trials: Vec<Trial>, details: Json, violations: Violations) -> Self {
        Self { measurement, trials, details, violation_count: violations.count(), violations }
    }
}

pub(crate) fn format_number(number: Option<f64>) -> String {
    match number {
        None => "-".into(),
        Some(INFINITE_MS) => "infinite".into(),
        Some(number) if number >= 1000.0 || number.fract() == 0.0 => format!("{number:.0}"),
        Some(number) if number >= 1.0 => format!("{number:.2}"),
        Some(number) => format!("{number:.3}"),
    }
}

/// Formats a table whose first column is text and whose other columns are numbers.
pub(crate) fn format_table(header: &[&str], rows: impl IntoIterator<Item = (String, Vec<Option<f64>>)>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    for (name, numbers) in rows {
        table.add_row([name].into_iter().chain(numbers.into_iter().map(format_number)));
    }
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2)).set_cell_alignment(if index == 0 {
            CellAlignment::Left
        } else {
            CellAlignment::Right
        });
    }
    table.trim_fmt()
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count() == 0 {
            return write!(formatter, "Verification passed: 0 violations.");
        }
        write!(formatter, "Verification FAILED: {} violations.", self.count())?;
        for (check, finding) in &self.0 {
            write!(formatter, "\n  {check}: {}", finding.count)?;
            finding.examples.iter().try_for_each(|example| write!(formatter, "\n    {}", example.escape_debug()))?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let measurement = &self.measurement;
        if !self.trials.is_empty() {
            let rows = self.trials.iter().map(|trial| {
                let verdict = if trial.is_sustained { "sustained" } else { "not sustained" };
                (verdict.into(), [trial.offered_per_second, trial.committed_per_second, trial.p99_ms].map(Some).into())
            });
            writeln!(formatter, "{}\n", format_table(&["Trial", "offered/s", "committed/s", "p99 ms"], rows))?;
        }
        writeln!(
            formatter,
            "Committed {:.0} transactions/s of {:.0}/s offered, for {} s. Requests without a final answer: {}.",
            measurement.committed_per_second,
            measurement.offered_per_second,
            measurement.duration_seconds,
            measurement.unanswered_count,
        )?;
        writeln!(formatter, "The generator used {:.2} cores.", measurement.generator_cpu_cores)?;
        for (code, count) in &measurement.abort_counts {
            writeln!(formatter, "Aborted with {code}: {count}.")?;
        }
        let latencies = measurement.latency_ms.iter().map(|(name, latency)| (*name, latency)).chain([
            ("(first refusal)", &measurement.refusal_latency_ms),
            ("(generator delay)", &measurement.dispatch_latency_ms),
        ]);
        let rows = latencies.filter(|(_, latency)| latency.count > 0).map(|(name, latency)| {
            (name.into(), vec![Some(latency.count as f64), latency.p50, latency.p99, latency.p999, latency.max])
        });
        writeln!(formatter, "\n{}", format_table(&["Latency in ms", "count", "p50", "p99", "p99.9", "max"], rows))?;
        if !measurement.phase_ms.is_empty() {
            writeln!(formatter, "\n{}", format_phase_table(&measurement.phase_ms))?;
        }
        if let Some(table) = &measurement.time_table {
            writeln!(formatter, "\n{table}")?;
        }
        let Ok(Json::Object(figures)) = serde_json::to_value(&measurement.server) else { return Err(fmt::Error) };
        let rows = figures.into_iter().map(|(name, figure)| match name.strip_suffix("_bytes") {
            Some(name) => (format!("{name}_mib"), vec![figure.as_f64().map(|bytes| (bytes / 1048576.0).round())]),
            None => (name, vec![figure.as_f64()]),
        });
        write!(formatter, "\n{}\n\n{}", format_table(&["Servers", ""], rows), self.violations)
    }
}
