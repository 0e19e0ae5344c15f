//! Turns the cumulative counters of node reports into rates and percentiles.

use serde::{Deserialize, Serialize};
use vatline_model::admin::{replication::ReplicationReport, server::ServerReport, transaction::TransactionReport};

/// The parts of the answer to `GetNodeReport` that the overview uses.
#[derive(Clone, Default, Deserialize)]
pub struct NodeReport {
    pub replication: ReplicationReport,
    pub transactions: TransactionReport,
    pub server: ServerReport,
}

/// Events per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Rates {
    pub single_timeline_commits: f64,
    pub cross_timeline_commits: f64,
    pub queries: f64,
    pub aborts: f64,
    pub refusals: f64,
    pub elections: f64,
}

/// What one node, or several, did between two reports.
#[derive(Clone, Debug, Default)]
pub struct Activity {
    pub rates: Rates,
    pub cpu_core_count: f64,
    /// Each upper bound in seconds, with the rate of the requests that took at most that long.
    duration_buckets: Vec<(f64, f64)>,
    /// The rate of all requests, including those beyond the last bucket.
    timed_request_rate: f64,
}

impl Activity {
    /// Returns `None` if the node restarted between the reports.
    pub fn from_reports(previous: &NodeReport, current: &NodeReport) -> Option<Self> {
        let seconds = current.server.uptime_seconds - previous.server.uptime_seconds;
        let get_increase =
            |get_counter: fn(&NodeReport) -> u64| get_counter(current).checked_sub(get_counter(previous));
        let get_rate = |get_counter| Some(get_increase(get_counter)? as f64 / seconds).filter(|_| seconds > 0.0);
        let rates = Rates {
            single_timeline_commits: get_rate(|report| report.transactions.single_timeline_commits_total)?,
            cross_timeline_commits: get_rate(|report| report.transactions.cross_timeline_commits_total)?,
            queries: get_rate(|report| report.transactions.queries_total)?,
            aborts: get_rate(|report| report.transactions.aborts_total)?,
            refusals: get_rate(|report| report.transactions.overloaded_total)?,
            elections: get_rate(|report| report.replication.elections_total)?,
        };

        // A node times at most one request per millisecond, so a busy node's samples each stand for several requests.
        let sample_count = get_increase(|report| report.server.request_durations.sample_count)? as f64;
        let request_rate = rates.single_timeline_commits + rates.cross_timeline_commits + rates.queries + rates.aborts;
        let weight = (request_rate / sample_count.max(1.0)).max(1.0 / seconds);
        let buckets = current.server.request_durations.buckets.iter().zip(&previous.server.request_durations.buckets);
        Some(Self {
            rates,
            cpu_core_count: (current.server.cpu_seconds_total - previous.server.cpu_seconds_total).max(0.0) / seconds,
            duration_buckets: buckets
                .map(|(&(bound, count), &(_, previous))| (bound, count.saturating_sub(previous) as f64 * weight))
                .collect(),
            timed_request_rate: sample_count * weight,
        })
    }

    pub fn add_activity(&mut self, other: &Self) {
        self.rates.single_timeline_commits += other.rates.single_timeline_commits;
        self.rates.cross_timeline_commits += other.rates.cross_timeline_commits;
        self.rates.queries += other.rates.queries;
        self.rates.aborts += other.rates.aborts;
        self.rates.refusals += other.rates.refusals;
        self.rates.elections += other.rates.elections;
        self.cpu_core_count += other.cpu_core_count;
        self.timed_request_rate += other.timed_request_rate;
        self.duration_buckets.resize(other.duration_buckets.len(), (0.0, 0.0));
        for (bucket, &(bound, rate)) in self.duration_buckets.iter_mut().zip(&other.duration_buckets) {
            *bucket = (bound, bucket.1 + rate);
        }
    }

    /// Interpolates within a bucket, and returns the last bound for a quantile beyond it. `None` without requests.
    pub fn estimate_latency_ms(&self, quantile: f64) -> Option<f64> {
        let rank = Some(quantile * self.timed_request_rate).filter(|&rank| rank > 0.0)?;
        let (mut lower_bound, mut lower_rank) = (0.0, 0.0);
        for &(bound, upper_rank) in &self.duration_buckets {
            if rank <= upper_rank {
                return Some(
                    1000.0 * (lower_bound + (bound - lower_bound) * (rank - lower_rank) / (upper_rank - lower_rank)),
                );
            }
            (lower_bound, lower_rank) = (bound, upper_rank);
        }
        Some(1000.0 * lower_bound)
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::admin::server::DurationHistogram;

    use super::*;

    /// `sample_counts` are those up to 2 ms, up to 4 ms, and in all.
    fn create_report(uptime_seconds: f64, commit_count: u64, sample_counts: [u64; 3]) -> NodeReport {
        let mut report = NodeReport::default();
        report.server.uptime_seconds = uptime_seconds;
        report.transactions.single_timeline_commits_total = commit_count;
        let buckets = vec![(0.002, sample_counts[0]), (0.004, sample_counts[1])];
        report.server.request_durations =
            DurationHistogram { buckets, sample_count: sample_counts[2], sum_seconds: 0.0 };
        report
    }

    fn measure_two_seconds(commit_count: u64, sample_counts: [u64; 3]) -> Activity {
        let current = create_report(12.0, 50 + commit_count, sample_counts.map(|count| count + 50));
        Activity::from_reports(&create_report(10.0, 50, [50; 3]), &current).unwrap()
    }

    #[test]
    fn rates_and_percentiles_cover_only_the_interval() {
        let activity = measure_two_seconds(100, [0, 80, 100]);
        assert_eq!(activity.rates.single_timeline_commits, 50.0);
        assert_eq!(activity.estimate_latency_ms(0.4), Some(3.0));
        assert_eq!(activity.estimate_latency_ms(0.99), Some(4.0));
        assert_eq!(measure_two_seconds(0, [0; 3]).estimate_latency_ms(0.5), None);
    }

    #[test]
    fn samples_of_a_busy_node_weigh_more() {
        let mut total = Activity::default();
        total.add_activity(&measure_two_seconds(1000, [1000; 3]));
        total.add_activity(&measure_two_seconds(3000, [0, 1000, 1000]));
        assert_eq!(total.rates.single_timeline_commits, 2000.0);
        assert_eq!(total.estimate_latency_ms(0.25), Some(2.0));
        assert_eq!(total.estimate_latency_ms(0.625), Some(3.0));
    }

    #[test]
    fn a_restart_gives_no_activity() {
        let previous = create_report(10.0, 50, [0; 3]);
        assert!(Activity::from_reports(&previous, &create_report(1.0, 80, [0; 3])).is_none());
        assert!(Activity::from_reports(&previous, &create_report(11.0, 3, [0; 3])).is_none());
    }
}
