//! Where the time of a run goes: the hardware's limit, the queues of a hop, and the shares of each machine's cores.

mod limit;
mod probes;

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use vatline_model::admin::{
    hardware_probe::{CoreTimes, ProbeReport},
    stage_times::Stage,
};

pub use self::probes::probe_hardware;
use crate::{metrics::Samples, report::format_table, statistics::Percentiles};

/// Each is a name, the counter of the node report, and a factor for its rate.
const NODE_RATES: &[(&str, &str, f64)] = &[
    ("process_cores", "/server/cpu_seconds_total", 1.0),
    ("shard_cores", "/server/protocol_thread_cpu_seconds_total", 1.0),
    ("shard_pause_cores", "/server/shard_paused_seconds_total", 1.0),
    ("shard_run_queue_cores", "/server/shard_run_queue_seconds_total", 1.0),
    ("network_thread_cores", "/server/network_thread_cpu_seconds_total", 1.0),
    ("network_thread_run_queue_cores", "/server/network_thread_run_queue_seconds_total", 1.0),
    ("log_sync_cores", "/server/log_sync_seconds_total", 1.0),
    ("socket_writes_per_second", "/server/socket_writes_total", 1.0),
    ("sent_mb_per_second", "/server/sent_bytes_total", 1e-6),
    ("logged_mb_per_second", "/server/log_written_bytes_total", 1e-6),
];

/// One figure over all nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub p90: f64,
    pub max: f64,
}

impl Spread {
    fn new(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let max = *values.last()?;
        let get_percentile = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self { median: get_percentile(50), p90: get_percentile(90), max })
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LimitRatios {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// `round_trip` and `sync`.
    pub probe_ms: BTreeMap<&'static str, Percentiles>,
    pub lost_probe_count: u64,
    /// By kind of request. It is empty if no probe has reached a peer.
    pub limit_ms: BTreeMap<&'static str, Percentiles>,
    pub latency_per_limit: BTreeMap<&'static str, LimitRatios>,
    /// The mean of each stage over all nodes and the first generator.
    pub stage_ms: BTreeMap<&'static str, f64>,
    /// The percentages cover all processes on the cores that a node may use.
    pub nodes: BTreeMap<&'static str, Spread>,
}

fn list_core_percentages(times: &CoreTimes) -> [(&'static str, f64); 5] {
    let &CoreTimes { user, kernel, disk_wait, idle, steal } = times;
    let total = (user + kernel + disk_wait + idle + steal).max(1) as f64;
    [
        ("percent_user", user),
        ("percent_kernel", kernel),
        ("percent_disk_wait", disk_wait),
        ("percent_idle", idle),
        ("percent_steal", steal),
    ]
    .map(|(name, tick_count)| (name, 100.0 * tick_count as f64 / total))
}

impl TimeTable {
    pub fn new(probes: &[ProbeReport], samples: &Samples, latency_ms: &BTreeMap<&'static str, Percentiles>) -> Self {
        let round_trips_us = Vec::from_iter(probes.iter().flat_map(|probe| &probe.round_trips_us).copied());
        let syncs_us = Vec::from_iter(probes.iter().flat_map(|probe| &probe.syncs_us).copied());
        let limit_ms = limit::compute_limits(&round_trips_us, &syncs_us);
        let latency_per_limit = limit_ms.iter().filter_map(|(&kind, limit)| {
            let latency = latency_ms.get(kind).filter(|latency| latency.count > 0)?;
            let divide = |latency: Option<f64>, limit: Option<f64>| Some((latency? / limit?).min(f64::MAX));
            Some((kind, LimitRatios { p50: divide(latency.p50, limit.p50), p99: divide(latency.p99, limit.p99) }))
        });
        let stage_ms = Stage::ALL.iter().filter_map(|stage| {
            let time = samples.sum_stage_time(stage.get_name());
            (time.item_count > 0).then(|| (stage.get_name(), time.get_mean_seconds() * 1e3))
        });

        let mut values = BTreeMap::<_, Vec<f64>>::new();
        for (name, percent) in probes.iter().flat_map(|probe| &probe.core_times).flat_map(list_core_percentages) {
            values.entry(name).or_default().push(percent);
        }
        for &(name, pointer, factor) in NODE_RATES {
            values.insert(name, samples.list_rates(pointer).map(|rate| rate * factor).collect());
        }
        values.insert("busiest_shard_cores", samples.list_busiest_shard_cores().collect());
        Self {
            probe_ms: [("round_trip", &round_trips_us), ("sync", &syncs_us)]
                .map(|(name, samples_us)| (name, limit::summarize_samples(samples_us.iter().copied().map(u64::from))))
                .into(),
            lost_probe_count: probes.iter().map(|probe| probe.lost_packet_count).sum(),
            latency_per_limit: latency_per_limit.collect(),
            limit_ms,
            stage_ms: stage_ms.collect(),
            nodes: values.into_iter().filter_map(|(name, values)| Some((name, Spread::new(values)?))).collect(),
        }
    }
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let probes = self.probe_ms.iter().map(|(name, probe)| (format!("({name} probe)"), vec![probe.p50, probe.p99]));
        let limits = self.latency_per_limit.iter().map(|(&kind, ratios)| {
            (kind.into(), vec![self.limit_ms[kind].p50, self.limit_ms[kind].p99, ratios.p50, ratios.p99])
        });
        let header = ["Limit in ms", "p50", "p99", "latency / p50", "latency / p99"];
        writeln!(formatter, "{}", format_table(&header, probes.chain(limits)))?;
        if self.lost_probe_count > 0 {
            writeln!(formatter, "{} probes got no UDP echo, and are not in the limit.", self.lost_probe_count)?;
        }

        let stages = Stage::ALL.chunk_by(|first, second| first.get_group() == second.get_group()).flat_map(|stages| {
            let means =
                stages.iter().filter_map(|stage| Some((stage.get_name(), *self.stage_ms.get(stage.get_name())?)));
            means.scan(0.0, |sum_ms, (name, mean_ms)| {
                *sum_ms += mean_ms;
                Some((name.into(), vec![Some(mean_ms), Some(*sum_ms)]))
            })
        });
        writeln!(formatter, "\n{}", format_table(&["Stages in ms", "mean", "sum of its path"], stages))?;
        let nodes = (self.nodes.iter())
            .map(|(&name, spread)| (name.into(), [spread.median, spread.p90, spread.max].map(Some).into()));
        write!(formatter, "\n{}", format_table(&["Each node", "median", "90%", "highest"], nodes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spread_has_the_nearest_ranks() {
        assert_eq!(Spread::new((1..=12).rev().map(f64::from)), Some(Spread { median: 6.0, p90: 11.0, max: 12.0 }));
        assert_eq!(Spread::new([]), None);
    }
}
