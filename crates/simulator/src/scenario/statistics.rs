//! Counts what runs did, so that a path that no seed reaches shows up as a zero.

use std::{collections::BTreeMap, fmt};

use crate::Simulation;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// The hash of a run's trace, or the sum of the hashes of several runs.
    pub trace_hash: u64,
    /// Includes each `_total` counter of the node reports, summed over the processes that ran at the end.
    pub counters: BTreeMap<String, u64>,
}

impl Statistics {
    pub fn collect(simulation: &Simulation) -> Self {
        let (cluster, history) = (&simulation.cluster, &simulation.clients.history);
        let mut statistics = Self { trace_hash: cluster.get_trace_hash(), counters: BTreeMap::new() };
        statistics.add_count("simulation.seeds", 1);
        statistics.add_count("simulation.events", cluster.event_count());
        statistics.add_count("simulation.simulated_ms", cluster.time().as_millis() as u64);
        statistics.add_count("simulation.operations", history.operations.len() as u64);
        statistics.add_count("simulation.writing_commits", history.records.len() as u64);
        for report in cluster.list_nodes().filter_map(|node| cluster.get_report(node)) {
            let report = serde_json::to_value(report).expect("a report is serializable");
            for (layer, fields) in report.as_object().into_iter().flatten() {
                for (name, value) in
                    fields.as_object().into_iter().flatten().filter(|field| field.0.ends_with("_total"))
                {
                    statistics.add_count(&format!("{layer}.{name}"), value.as_u64().unwrap_or(0));
                }
            }
        }
        statistics
    }

    pub fn merge(&mut self, other: &Self) {
        self.trace_hash = self.trace_hash.wrapping_add(other.trace_hash);
        other.counters.iter().for_each(|(name, &count)| self.add_count(name, count));
    }

    pub(super) fn add_count(&mut self, name: &str, count: u64) {
        *self.counters.entry(name.to_owned()).or_default() += count;
    }
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counters.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>14} {name}"))?;
        writeln!(formatter, "trace_hash={:016x}", self.trace_hash)
    }
}
