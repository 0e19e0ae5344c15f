//! `/health`, `/ready` and `/metrics`. Each asks the protocol thread for a report, so each also shows that it runs.

use std::{
    collections::BTreeMap,
    fmt::Write,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::oneshot, time::timeout};
use vatline_model::{
    ErrorCode, Failure,
    admin::{
        call_times::{CallPhase, MethodTimes},
        server::DurationHistogram,
        stage_times::StageReport,
        transaction::ContendedCell,
    },
};

use super::{Gateway, api::ApiError};
use crate::host::HostInput;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The number of API responses with each status.
#[derive(Default)]
pub struct ResponseCounts(Mutex<BTreeMap<u16, u64>>);

pub async fn count_response(State(gateway): State<Arc<Gateway>>, response: Response) -> Response {
    let mut counts = gateway.response_counts.0.lock().expect("no holder of the lock panics");
    *counts.entry(response.status().as_u16()).or_default() += 1;
    response
}

async fn fetch_report(gateway: &Gateway) -> Result<Value, ApiError> {
    let (sender, receiver) = oneshot::channel();
    gateway.inbox.send_input(HostInput::GetReport(sender));
    timeout(REPORT_TIMEOUT, receiver).await.ok().and_then(Result::ok).ok_or_else(|| {
        let message = format!("the protocol thread did not answer within timeout={REPORT_TIMEOUT:?}");
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, Failure::new(ErrorCode::Timeout, message))
    })
}

pub async fn handle_health(State(gateway): State<Arc<Gateway>>) -> Result<Json<Value>, ApiError> {
    let report = fetch_report(&gateway).await?;
    Ok(Json(json!({"node": report["node"], "is_healthy": true})))
}

pub async fn handle_readiness(State(gateway): State<Arc<Gateway>>) -> Result<(StatusCode, Json<Value>), ApiError> {
    let report = fetch_report(&gateway).await?;
    let (node, server) = (&report["node"], &report["server"]);
    Ok(if server["is_ready"] == true {
        (StatusCode::OK, Json(json!({"node": node, "is_ready": true})))
    } else {
        let body = json!({"node": node, "is_ready": false, "reason": server["unready_reason"]});
        (StatusCode::SERVICE_UNAVAILABLE, Json(body))
    })
}

pub async fn handle_metrics(State(gateway): State<Arc<Gateway>>) -> Result<impl IntoResponse, ApiError> {
    let report = fetch_report(&gateway).await?;
    let response_counts = gateway.response_counts.0.lock().expect("no holder of the lock panics").clone();
    let text = render_metrics(&report, &response_counts).expect("a string accepts every write");
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text))
}

fn write_metric_header(text: &mut String, name: &str, kind: &str) -> std::fmt::Result {
    let mut lines = include_str!("metric_help.txt").lines().filter_map(|line| line.split_once(' '));
    if let Some((_, help)) = lines.find(|(listed, _)| name.strip_prefix("vatline_") == Some(listed)) {
        writeln!(text, "# HELP {name} {help}")?;
    }
    writeln!(text, "# TYPE {name} {kind}")
}

/// Renders the Prometheus text format. Every number in a section of the report is `vatline_<section>_<field>`, so a
/// layer adds a metric by adding a field, and a line to `metric_help.txt`.
fn render_metrics(report: &Value, response_counts: &BTreeMap<u16, u64>) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    for (section, fields) in report.as_object().into_iter().flatten() {
        for (field, value) in fields.as_object().into_iter().flatten() {
            let Some(value) = value.as_f64().or(value.as_bool().map(f64::from)) else { continue };
            let (field, value) = match field.strip_suffix("_ms") {
                Some(stem) => (format!("{stem}_seconds"), value / 1000.0),
                None => (field.clone(), value),
            };
            let kind = if field.ends_with("_total") { "counter" } else { "gauge" };
            let name = format!("vatline_{section}_{field}");
            write_metric_header(&mut text, &name, kind)?;
            writeln!(text, "{name} {value}")?;
        }
    }

    let name = "vatline_shard_cpu_seconds_total";
    write_metric_header(&mut text, name, "counter")?;
    for (shard_index, seconds) in report["server"]["shard_cpu_seconds"].as_array().into_iter().flatten().enumerate() {
        writeln!(text, r#"{name}{{shard="{shard_index}"}} {seconds}"#)?;
    }

    let name = "vatline_request_duration_seconds";
    let histogram = DurationHistogram::deserialize(&report["server"]["request_durations"]).unwrap_or_default();
    write_metric_header(&mut text, name, "histogram")?;
    for (bound, count) in histogram.buckets {
        writeln!(text, "{name}_bucket{{le=\"{bound}\"}} {count}")?;
    }
    writeln!(text, "{name}_bucket{{le=\"+Inf\"}} {}", histogram.sample_count)?;
    writeln!(text, "{name}_sum {}\n{name}_count {}", histogram.sum_seconds, histogram.sample_count)?;

    let stages = StageReport::deserialize(&report["server"]["stages"]).unwrap_or_default();
    write_metric_header(&mut text, "vatline_stage_seconds_total", "counter")?;
    for (stage, time) in &stages {
        writeln!(text, r#"vatline_stage_seconds_total{{stage="{stage}"}} {}"#, time.seconds)?;
    }
    write_metric_header(&mut text, "vatline_stage_items_total", "counter")?;
    for (stage, time) in &stages {
        writeln!(text, r#"vatline_stage_items_total{{stage="{stage}"}} {}"#, time.item_count)?;
    }

    let name = "vatline_contended_cell_transactions";
    write_metric_header(&mut text, name, "gauge")?;
    for cell in Vec::<ContendedCell>::deserialize(&report["transactions"]["contended_cells"]).unwrap_or_default() {
        let ContendedCell { timeline, object, field, transaction_count, .. } = cell;
        let field = escape_label(&field);
        writeln!(text, r#"{name}{{timeline="{timeline}",object="{object}",field="{field}"}} {transaction_count}"#)?;
    }

    write_method_times(&mut text, &Vec::deserialize(&report["methods"]).unwrap_or_default())?;

    write_metric_header(&mut text, "vatline_http_responses_total", "counter")?;
    for (status, count) in response_counts {
        writeln!(text, r#"vatline_http_responses_total{{status="{status}"}} {count}"#)?;
    }
    Ok(text)
}

fn escape_label(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn write_method_times(text: &mut String, methods: &[MethodTimes]) -> std::fmt::Result {
    let format_labels = |MethodTimes { class, method, path, .. }: &MethodTimes| {
        format!(r#"class="{}",method="{}",path={}"#, escape_label(class), escape_label(method), json!(path))
    };
    let mut write_counter = |name: &str, get_count: fn(&MethodTimes) -> u64| {
        write_metric_header(text, name, "counter")?;
        methods.iter().try_for_each(|times| writeln!(text, "{name}{{{}}} {}", format_labels(times), get_count(times)))
    };
    write_counter("vatline_method_calls_total", |times| times.totals.call_count)?;
    write_counter("vatline_method_failures_total", |times| times.counts.failure_count)?;
    write_counter("vatline_method_conflicts_total", |times| times.counts.conflict_count)?;
    let name = "vatline_method_phase_seconds_total";
    write_metric_header(text, name, "counter")?;
    for times in methods {
        for (phase, time_ns) in CallPhase::NAMES.iter().zip(times.totals.phase_ns) {
            writeln!(text, r#"{name}{{{},phase="{phase}"}} {}"#, format_labels(times), time_ns as f64 / 1e9)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_metric_has_help() {
        use vatline_model::admin::{backup::ArchiveReport, server::ServerReport};
        let mut report = json!(vatline_node::NodeReport::default());
        (report["server"], report["archive"]) = (json!(ServerReport::default()), json!(ArchiveReport::default()));
        let text = render_metrics(&report, &BTreeMap::new()).unwrap();
        let names = text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
        let undocumented: Vec<_> = names.filter(|name| !text.contains(&format!("# HELP {name} "))).collect();
        assert_eq!(undocumented, [""; 0], "add these to metric_help.txt");
    }

    #[test]
    fn converts_units_and_escapes_labels() {
        let cell = json!({"timeline": 4, "object": "ab", "field": "a\"b\\\n", "transaction_count": 9, "transactions_per_second": 2});
        let totals = json!({"call_count": 7, "phase_ns": [0, 0, 0, 250_000_000, 0, 0, 0, 0]});
        let report = json!({
            "node": 1,
            "server": {"stages": {"log_queue": {"seconds": 0.5, "item_count": 4}}},
            "methods": [{"class": "Bank", "method": "a\"b", "path": "hot_object", "totals": totals}],
            "transactions": {"oldest_prepare_age_ms": 1500, "aborts_total": 2, "contended_cells": [cell]},
        });
        let text = render_metrics(&report, &BTreeMap::from([(200, 3)])).unwrap();
        for expected in [
            "# TYPE vatline_transactions_aborts_total counter",
            "vatline_transactions_oldest_prepare_age_seconds 1.5",
            r#"vatline_contended_cell_transactions{timeline="4",object="ab",field="a\"b\\\n"} 9"#,
            r#"vatline_method_calls_total{class="Bank",method="a\"b",path="hot_object"} 7"#,
            r#"vatline_method_phase_seconds_total{class="Bank",method="a\"b",path="hot_object",phase="locks"} 0.25"#,
            r#"vatline_stage_seconds_total{stage="log_queue"} 0.5"#,
            r#"vatline_stage_items_total{stage="log_queue"} 4"#,
            r#"vatline_http_responses_total{status="200"} 3"#,
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is missing from:\n{text}");
        }
    }
}
