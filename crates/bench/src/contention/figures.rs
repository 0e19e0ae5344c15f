//! Computes latencies and rates from the records of a phase, which are ordered by send time.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::history::{Outcome, Record};

const SECOND: Duration = Duration::from_secs(1);
const RECOVERY_RESOLUTION: Duration = Duration::from_millis(100);
/// A p99 within this factor of the former one counts as recovered, because two samples of one load differ too.
const RECOVERY_TOLERANCE: f64 = 1.5;

pub fn is_order(record: &&Record) -> bool {
    record.operation.get_call_kind().is_some()
}

/// Returns the orders whose send time is in `period`.
pub fn select_orders(records: &[Record], period: Range<Duration>) -> impl Iterator<Item = &Record> + Clone {
    let [start, end] = [period.start, period.end].map(|time| records.partition_point(|record| record.send_time < time));
    records[start..end].iter().filter(is_order)
}

/// Returns a percentile in milliseconds, or 0 without records. A refused request has infinite latency.
pub fn compute_latency_ms<'a>(records: impl Iterator<Item = &'a Record>, percent: usize) -> f64 {
    let get_latency = |record: &Record| match record.outcome {
        Outcome::Refused => f64::INFINITY,
        _ => (record.reply_time - record.send_time).as_micros() as f64 / 1e3,
    };
    let mut latencies: Vec<_> = records.map(get_latency).collect();
    let index = (latencies.len() * percent).div_ceil(100).checked_sub(1);
    index.map_or(0.0, |index| *latencies.select_nth_unstable_by(index, f64::total_cmp).1)
}

fn list_commit_times(records: &[Record], period: &Range<Duration>) -> Vec<Duration> {
    let commits = records.iter().filter(is_order).filter(|record| record.get_result().is_some());
    commits.map(|record| record.reply_time).filter(|time| period.contains(time)).collect()
}

/// Returns the orders per second whose commit was acknowledged in `period`.
pub fn compute_commit_rate(records: &[Record], period: &Range<Duration>) -> f64 {
    list_commit_times(records, period).len() as f64 / (period.end - period.start).as_secs_f64()
}

/// Returns the lowest committed fraction among the kinds of orders in `period`, as a percentage of that of all orders.
pub fn compute_min_share_percent(records: &[Record], period: Range<Duration>) -> f64 {
    let mut counts = BTreeMap::<_, [f64; 2]>::new();
    for record in select_orders(records, period) {
        for kind in [None, record.operation.get_call_kind()] {
            let [commit_count, total_count] = counts.entry(kind).or_default();
            (*commit_count, *total_count) =
                (*commit_count + f64::from(record.get_result().is_some()), *total_count + 1.0);
        }
    }
    let mut fractions = counts.values().map(|[commit_count, total_count]| commit_count / total_count);
    let overall_fraction = fractions.next().unwrap_or_default().max(f64::MIN_POSITIVE);
    100.0 * fractions.fold(1.0, f64::min) / overall_fraction
}

/// Returns the longest part of `period` in which no order's commit was acknowledged.
pub fn find_max_commit_gap(records: &[Record], period: &Range<Duration>) -> Duration {
    let mut times = list_commit_times(records, period);
    times.extend([period.start, period.end]);
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}

/// Returns the seconds from the start of `period` until the orders of the next second, and also all remaining orders,
/// have the former p99. It is infinite if that does not happen.
pub fn find_recovery_seconds(records: &[Record], period: &Range<Duration>, former_p99_ms: f64) -> f64 {
    let is_recovered = |period| {
        let p99_ms = compute_latency_ms(select_orders(records, period), 99);
        p99_ms.is_finite() && p99_ms <= former_p99_ms * RECOVERY_TOLERANCE
    };
    (0..)
        .map(|index| period.start + RECOVERY_RESOLUTION * index)
        .take_while(|&time| time + SECOND <= period.end)
        .find(|&time| is_recovered(time..time + SECOND) && is_recovered(time..period.end))
        .map_or(f64::INFINITY, |time| (time - period.start).as_secs_f64())
}
