//! Where the median request and the slowest 1% have spent their time, from the phase times of all leaders.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;
use vatline_client::NodeId;
use vatline_model::admin::call_times::{CallPhase, MethodTimes, NodeCallTimes, PhaseTotals};

use crate::{report::format_table, statistics::Latencies};

const MEDIAN_QUANTILES: Range<f64> = 0.45..0.55;
const SLOWEST_QUANTILES: Range<f64> = 0.99..1.0;
/// The rest of the client's latency: its two trips, their queues, and the resends of a refused request.
const ANSWER_PHASE: &str = "answer";

/// Mean milliseconds by phase.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseFigures {
    pub median: BTreeMap<&'static str, f64>,
    pub slowest_percent: BTreeMap<&'static str, f64>,
}

/// Returns the calls that were answered between two samples. A node that restarted counts from the start of its process.
pub fn subtract_samples(
    first: &BTreeMap<NodeId, NodeCallTimes>,
    last: BTreeMap<NodeId, NodeCallTimes>,
) -> Vec<MethodTimes> {
    let mut methods = Vec::new();
    for (node, last) in last {
        let first = first.get(&node).filter(|first| first.incarnation == last.incarnation);
        for mut times in last.methods {
            let is_same_series = |other: &&MethodTimes| {
                (&other.class, &other.method, other.path) == (&times.class, &times.method, times.path)
            };
            if let Some(earlier) = first.and_then(|first| first.methods.iter().find(is_same_series)) {
                times.totals.subtract_totals(&earlier.totals);
                for (bound, totals) in &earlier.buckets {
                    times.buckets.entry(*bound).and_modify(|bucket| bucket.subtract_totals(totals));
                }
            }
            methods.push(times);
        }
    }
    methods
}

/// Returns the mean of the samples within `quantiles`. Each bucket has a count and a mean, in ascending order of latency.
pub fn compute_quantile_mean(buckets: &[(u64, f64)], quantiles: &Range<f64>) -> f64 {
    let total_count = buckets.iter().map(|(count, _)| count).sum::<u64>() as f64;
    let (mut start, mut sum) = (0.0, 0.0);
    for &(count, mean) in buckets {
        let end = start + count as f64 / total_count;
        sum += mean * (end.min(quantiles.end) - quantiles.start.max(start)).max(0.0);
        start = end;
    }
    sum / (quantiles.end - quantiles.start)
}

impl PhaseFigures {
    /// Returns `None` if no leader has answered a call of `methods`.
    pub fn new<'a>(methods: impl Iterator<Item = &'a MethodTimes>, latencies: &Latencies) -> Option<Self> {
        let mut buckets = BTreeMap::<u64, PhaseTotals>::new();
        for (bound, totals) in methods.flat_map(|times| &times.buckets).filter(|(_, totals)| totals.call_count > 0) {
            buckets.entry(*bound).or_default().add_totals(totals);
        }
        let [median, slowest_percent] = [MEDIAN_QUANTILES, SLOWEST_QUANTILES].map(|quantiles| {
            let mut figures = BTreeMap::new();
            for (index, name) in CallPhase::NAMES.into_iter().enumerate() {
                let get_mean_ms = |totals: &PhaseTotals| totals.phase_ns[index] as f64 / 1e6 / totals.call_count as f64;
                let means: Vec<_> = buckets.values().map(|totals| (totals.call_count, get_mean_ms(totals))).collect();
                figures.insert(name, compute_quantile_mean(&means, &quantiles));
            }
            let client_ms = compute_quantile_mean(&latencies.list_buckets(), &quantiles);
            figures.insert(ANSWER_PHASE, client_ms - figures.values().sum::<f64>());
            figures
        });
        (!buckets.is_empty()).then_some(Self { median, slowest_percent })
    }
}

pub fn format_phase_table(figures_by_kind: &BTreeMap<&'static str, PhaseFigures>) -> String {
    let header = [&["Phases in ms"][..], &CallPhase::NAMES, &[ANSWER_PHASE]].concat();
    let rows = figures_by_kind.iter().flat_map(|(kind, figures)| {
        [("median", &figures.median), ("slowest 1%", &figures.slowest_percent)].map(|(group, times)| {
            (format!("{kind}, {group}"), header[1..].iter().map(|name| times.get(name).copied()).collect())
        })
    });
    format_table(&header, rows)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vatline_model::admin::call_times::CallPath;

    use super::*;

    /// Quick calls wait 2 ms for a sync, and slow ones also 90 ms for locks.
    fn create_sample(incarnation: u64, quick_count: u64, slow_count: u64) -> BTreeMap<NodeId, NodeCallTimes> {
        let buckets = [(2000, quick_count, 0), (90_000, slow_count, 90)].map(|(bound, call_count, locks_ms)| {
            let mut totals = PhaseTotals { call_count, ..PhaseTotals::default() };
            totals.phase_ns[CallPhase::Sync as usize] = call_count * 2_000_000;
            totals.phase_ns[CallPhase::Locks as usize] = call_count * locks_ms * 1_000_000;
            (bound, totals)
        });
        let (class, method, totals) = Default::default();
        let times = MethodTimes {
            class,
            method,
            path: CallPath::SingleTimeline,
            totals,
            counts: Default::default(),
            buckets: buckets.into(),
        };
        [(NodeId(1), NodeCallTimes { incarnation, methods: vec![times] })].into()
    }

    #[test]
    fn figures_cover_only_the_calls_between_the_samples() {
        let mut latencies = Latencies::default();
        (0..1000).for_each(|index| latencies.record(Some(Duration::from_millis(if index < 5 { 93 } else { 3 }))));
        for last in [create_sample(1, 1095, 305), create_sample(2, 995, 5)] {
            let methods = subtract_samples(&create_sample(1, 100, 300), last);
            let PhaseFigures { median, slowest_percent } = PhaseFigures::new(methods.iter(), &latencies).unwrap();
            let names = ["sync", "locks", "answer"];
            assert_eq!(names.map(|name| median[name].round()), [2.0, 0.0, 1.0]);
            assert_eq!(names.map(|name| slowest_percent[name].round()), [2.0, 45.0, 1.0]);
        }
    }
}
