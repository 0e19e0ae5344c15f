//! Combines the reports of a host's shards into one.
//!
//! Like the metrics, it works on the JSON form, so that a new counter or gauge needs no code here.

use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

/// The numbers that describe the cluster or the machine, of which the highest counts. All others are added.
const MAXIMUM_FIELDS: &[&str] = &[
    "cut_link_count",
    "degraded",
    "disk_pressure",
    "map_version",
    "member_count",
    "moving_timeline_count",
    "oldest_prepare_age_ms",
    "peer_count",
    "processor_steal_percent",
    "restorable_point_age_seconds",
    "suspected_peer_count",
    "timeline_count",
    "unreachable_node_count",
];
/// The numbers of which the lowest counts.
const MINIMUM_FIELDS: &[&str] = &[
    "cluster_version",
    "deploy",
    "next_timer_due_ms",
    "node",
    "processor_speed",
    "tolerated_domain_failure_count",
    "tolerated_node_failure_count",
];

/// Returns `None` if there are no `reports`.
pub fn combine_reports<'a, Report>(reports: impl IntoIterator<Item = &'a Report>) -> Option<Report>
where
    Report: Clone + Serialize + DeserializeOwned + 'a,
{
    let mut reports = reports.into_iter().peekable();
    let first = reports.next()?;
    if reports.peek().is_none() {
        return Some(first.clone());
    }
    let mut total = json!(first);
    reports.for_each(|report| combine_values("", &mut total, json!(report)));
    Some(serde_json::from_value(total).expect("a combination has the type of its parts"))
}

fn combine_values(field: &str, total: &mut Value, part: Value) {
    match (total, part) {
        (total @ Value::Null, part) => *total = part,
        (Value::Bool(total), Value::Bool(part)) => {
            *total = if field == "is_ready" { *total && part } else { *total || part }
        }
        (total, part @ Value::Number(_)) if MAXIMUM_FIELDS.contains(&field) => {
            let is_higher = (part.as_u64(), part.as_f64()) > (total.as_u64(), total.as_f64());
            *total = if is_higher { part } else { total.take() }
        }
        (total, part @ Value::Number(_)) if MINIMUM_FIELDS.contains(&field) => {
            *total = json!(total.as_u64().min(part.as_u64()))
        }
        (total @ Value::Number(_), Value::Number(part)) => {
            *total = match total.as_u64().zip(part.as_u64()) {
                Some((total, part)) => total.wrapping_add(part).into(),
                None => total.as_f64().into_iter().chain(part.as_f64()).sum::<f64>().into(),
            };
        }
        (Value::Object(total), Value::Object(part)) => {
            for (field, value) in part {
                combine_values(&field, total.entry(&field).or_insert(Value::Null), value);
            }
        }
        (Value::Array(total), Value::Array(part)) => combine_arrays(field, total, part),
        _ => {}
    }
}

fn combine_arrays(field: &str, total: &mut Vec<Value>, part: Vec<Value>) {
    match field {
        "phase_ns" => total.iter_mut().zip(part).for_each(|(total, part)| combine_values(field, total, part)),
        // Each is an upper bound and a count.
        "buckets" => total
            .iter_mut()
            .zip(part)
            .for_each(|(total, mut part)| combine_values(field, &mut total[1], part[1].take())),
        "methods" => {
            for times in part {
                let is_same_method =
                    |other: &&mut Value| ["class", "method", "path"].iter().all(|key| other[key] == times[key]);
                match total.iter_mut().find(is_same_method) {
                    Some(other) => combine_values(field, other, times),
                    None => total.push(times),
                }
            }
        }
        _ => total.extend(part),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_restorable_point_of_the_shards_counts() {
        let reports = [1.5, 2.0, 0.5].map(|age_seconds| json!({"restorable_point_age_seconds": age_seconds}));
        assert_eq!(combine_reports(&reports).as_ref(), Some(&reports[1]));
    }

    #[test]
    fn counts_are_added_and_properties_of_the_cluster_are_not() {
        let build_method = |method: &str, count: u64| json!({"class": "A", "method": method, "path": "query", "totals": {"phase_ns": [count, 0]}});
        let build_report =
            |node: u32, count: u64, seconds: f64, is_ready: bool, due_ms: Option<u64>, methods: Vec<Value>| {
                json!({"node": node, "is_ready": is_ready, "methods": methods, "layer": {
                    "commits_total": count, "seconds_total": seconds, "timeline_count": 9, "is_failing": !is_ready,
                    "next_timer_due_ms": due_ms, "durations": {"buckets": [[0.5, count]]},
                }})
            };
        let first = build_report(1, 2, 0.5, true, None, vec![build_method("a", 1)]);
        let second =
            build_report(1 << 20 | 1, 3, 1.0, false, Some(7), vec![build_method("b", 1), build_method("a", 2)]);
        let expected = build_report(1, 5, 1.5, false, Some(7), vec![build_method("a", 3), build_method("b", 1)]);
        assert_eq!(combine_reports([&first, &second]), Some(expected));
    }
}
