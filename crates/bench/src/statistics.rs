//! Latency histograms and counts, in total and per interval. They merge across threads and processes.

use std::{collections::BTreeMap, time::Duration};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Stands for infinity in a report, since JSON has none and `null` compares as 0 in some languages.
pub const INFINITE_MS: f64 = f64::MAX;
/// Percentiles of a whole run are at most 0.1% too high, and those of an interval at most 7%.
const TOTAL_SIGNIFICANT_DIGITS: u8 = 3;
const INTERVAL_SIGNIFICANT_DIGITS: u8 = 1;

/// A class of requests with its own latency.
#[derive(Clone, Copy, Debug)]
pub struct Kind {
    pub name: &'static str,
    /// Whether its commits count towards the commit rate.
    pub is_rated: bool,
    /// The index of a kind in which each of its requests is counted as well.
    pub superset: Option<usize>,
}

impl Kind {
    pub const fn new(name: &'static str, is_rated: bool) -> Self {
        Self { name, is_rated, superset: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseLatencies", into = "SparseLatencies")]
pub struct Latencies {
    histogram_us: Histogram<u32>,
    max_us: u64,
    pub infinite_count: u64,
}

#[derive(Serialize, Deserialize)]
struct SparseLatencies {
    significant_digits: u8,
    buckets: Vec<(u64, u32)>,
    max_us: u64,
    infinite_count: u64,
}

/// Each percentile is `None` if there was no request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Default for Latencies {
    fn default() -> Self {
        Self::new(TOTAL_SIGNIFICANT_DIGITS)
    }
}

impl Latencies {
    fn new(significant_digits: u8) -> Self {
        let histogram_us = Histogram::new(significant_digits).expect("significant_digits is at most 5");
        Self { histogram_us, max_us: 0, infinite_count: 0 }
    }

    /// `None` is an infinite latency.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency.map(|latency| latency.as_micros() as u64) {
            Some(latency_us) => {
                self.histogram_us.record(latency_us).expect("the histogram resizes itself");
                self.max_us = self.max_us.max(latency_us);
            }
            None => self.infinite_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram_us.add(&other.histogram_us).expect("the histogram resizes itself");
        self.max_us = self.max_us.max(other.max_us);
        self.infinite_count += other.infinite_count;
    }

    /// Returns the count and the milliseconds of each finite latency, in ascending order.
    pub fn list_buckets(&self) -> Vec<(u64, f64)> {
        let buckets = self.histogram_us.iter_recorded();
        buckets.map(|bucket| (bucket.count_at_value().into(), bucket.value_iterated_to() as f64 / 1000.0)).collect()
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let finite_count = self.histogram_us.len();
        let count = finite_count + self.infinite_count;
        let compute_ms = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1000);
            if rank > finite_count {
                return INFINITE_MS;
            }
            let latency_us = self.histogram_us.value_at_quantile((rank as f64 - 0.5) / finite_count as f64);
            latency_us.min(self.max_us) as f64 / 1000.0
        };
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille| (count > 0).then(|| compute_ms(per_mille)));
        Percentiles { count, p50, p99, p999, max }
    }
}

impl From<Latencies> for SparseLatencies {
    fn from(Latencies { histogram_us, max_us, infinite_count }: Latencies) -> Self {
        let buckets = histogram_us.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self { significant_digits: histogram_us.sigfig(), buckets: buckets.collect(), max_us, infinite_count }
    }
}

impl From<SparseLatencies> for Latencies {
    fn from(SparseLatencies { significant_digits, buckets, max_us, infinite_count }: SparseLatencies) -> Self {
        let mut latencies = Self { max_us, infinite_count, ..Self::new(significant_digits) };
        for (latency_us, count) in buckets {
            latencies.histogram_us.record_n(latency_us, count).expect("the histogram resizes itself");
        }
        latencies
    }
}

/// The requests that were scheduled in a period, and the commits that were acknowledged in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub latencies: Latencies,
    pub commit_count: u64,
}

impl Period {
    fn create_interval() -> Self {
        Self { latencies: Latencies::new(INTERVAL_SIGNIFICANT_DIGITS), commit_count: 0 }
    }

    fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.commit_count += other.commit_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KindStatistics {
    pub total: Period,
    pub intervals: Vec<Period>,
}

impl KindStatistics {
    fn get_interval(&mut self, index: usize) -> &mut Period {
        if index >= self.intervals.len() {
            self.intervals.resize_with(index + 1, Period::create_interval);
        }
        &mut self.intervals[index]
    }
}

/// The measured part of a run. Times are offsets from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statistics {
    pub interval: Duration,
    /// In the order of the workload's kinds.
    pub kinds: Vec<KindStatistics>,
    /// Final answers other than a commit, by error code.
    pub abort_counts: BTreeMap<String, u64>,
    /// From the scheduled time to a request's first refusal.
    pub refusal_latencies: Latencies,
    /// From the scheduled time until the generator starts the request. It is part of every latency.
    pub dispatch_latencies: Latencies,
}

impl Statistics {
    pub fn new(kind_count: usize, interval: Duration) -> Self {
        Self {
            interval,
            kinds: vec![KindStatistics::default(); kind_count],
            abort_counts: BTreeMap::new(),
            refusal_latencies: Latencies::default(),
            dispatch_latencies: Latencies::default(),
        }
    }

    pub fn record_latency(&mut self, kind: usize, scheduled_time: Duration, latency: Option<Duration>) {
        let index = self.get_interval_index(scheduled_time);
        self.kinds[kind].total.latencies.record(latency);
        self.kinds[kind].get_interval(index).latencies.record(latency);
    }

    pub fn record_commit(&mut self, kind: usize, answer_time: Duration) {
        let index = self.get_interval_index(answer_time);
        self.kinds[kind].total.commit_count += 1;
        self.kinds[kind].get_interval(index).commit_count += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        for (kind, other_kind) in self.kinds.iter_mut().zip(&other.kinds) {
            kind.total.merge(&other_kind.total);
            for (index, interval) in other_kind.intervals.iter().enumerate() {
                kind.get_interval(index).merge(interval);
            }
        }
        for (code, count) in &other.abort_counts {
            *self.abort_counts.entry(code.clone()).or_default() += count;
        }
        self.refusal_latencies.merge(&other.refusal_latencies);
        self.dispatch_latencies.merge(&other.dispatch_latencies);
    }

    fn get_interval_index(&self, time: Duration) -> usize {
        (time.as_micros() as u64 / self.interval.as_micros() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_latencies(finite_ms: impl Iterator<Item = u64>, infinite_count: usize) -> Latencies {
        let mut latencies = Latencies::default();
        finite_ms.for_each(|latency_ms| latencies.record(Some(Duration::from_millis(latency_ms))));
        (0..infinite_count).for_each(|_| latencies.record(None));
        latencies
    }

    #[test]
    fn unanswered_requests_rank_above_all_others() {
        let percentiles = create_latencies(1..=990, 10).compute_percentiles();
        assert!((500.0..500.6).contains(&percentiles.p50.unwrap()), "{percentiles:?}");
        assert_eq!((percentiles.p99, percentiles.p999), (Some(990.0), Some(INFINITE_MS)));
        assert_eq!(create_latencies(1..=989, 11).compute_percentiles().p99, Some(INFINITE_MS));
        assert_eq!(Latencies::default().compute_percentiles().max, None);
    }

    #[test]
    fn merging_serialized_histograms_equals_recording_in_one() {
        let encoded = postcard::to_stdvec(&create_latencies(301..=5000, 2)).unwrap();
        let mut merged = create_latencies(1..=300, 1);
        merged.merge(&postcard::from_bytes(&encoded).unwrap());
        assert_eq!(merged.compute_percentiles(), create_latencies(1..=5000, 3).compute_percentiles());
    }
}
