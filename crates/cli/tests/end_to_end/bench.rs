//! The benchmarks at a small scale. Only their verification is asserted, not their timings.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::Value as Json;

use crate::harness::TestCluster;

const FURLONG: [&str; 8] = ["bench", "furlong", "--scale", "0.001", "--rate", "400", "--warmup", "0"];

#[test]
fn furlong_is_verified_through_the_loss_of_the_hot_leader() {
    let cluster = TestCluster::start(3);
    let mut command = cluster.build_command(&[&FURLONG[..], &["--duration", "3", "--audit", "--json"]].concat());
    command.args(["--hot-watchers", "20", "--watchers", "100"]);
    let mut bench = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    let hot_timeline = progress.find_map(|line| Some(line.strip_prefix("Hot timeline: ")?.to_owned())).unwrap();
    progress.find(|line| line.contains("measuring for")).unwrap();
    cluster.signal_node(cluster.find_leader(&hot_timeline), Signal::KILL);

    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{:?}\n{}", progress.collect::<Vec<_>>(), String::from_utf8_lossy(&output.stdout));
    let report: Json = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violation_count"], 0);
    assert!(report["details"]["verified_purchase_count"].as_u64() > Some(0));
    assert!(report["details"]["update_latency_ms"]["hot_catalog"]["p99"].is_number());
    assert!(report["committed_per_second"].as_f64() > Some(0.0));
    for kind in ["single", "purchase", "hot_purchase"] {
        assert!(
            ["p50", "p99", "p999", "max"].iter().all(|name| report["latency_ms"][kind][name].is_number()),
            "{kind}"
        );
    }
    assert!(std::fs::read_to_string(cluster.path.join("furlong.svg")).unwrap().contains("hot_purchase"));
}

#[test]
fn generators_share_a_run_on_a_reused_data_set() {
    let cluster = TestCluster::start(3);
    let first = cluster.run_json(&[&FURLONG[..], &["--duration", "1", "--catalog", "counter"]].concat());
    assert!(first["details"]["load_seconds"].is_number());
    for (kind, phase) in [("single", "execution"), ("single", "sync"), ("purchase", "votes"), ("purchase", "decision")]
    {
        assert!(first["phase_ms"][kind]["median"][phase].as_f64() > Some(0.0), "{kind} {phase} {}", first["phase_ms"]);
    }
    assert_eq!(first["phase_ms"]["single"]["median"]["fetch"], 0.0);
    for pointer in
        ["/limit_ms/purchase/p99", "/latency_per_limit/single/p50", "/stage_ms/log_write", "/nodes/shard_cores/max"]
    {
        assert!(first["time_table"].pointer(pointer).unwrap().as_f64() > Some(0.0), "{}", first["time_table"]);
    }

    let shared = [&FURLONG[..], &["--duration", "2", "--run-id", "shared", "--generator-count", "2"]].concat();
    let mut second_generator = cluster.build_command(&shared).args(["--generator-index", "1"]).spawn().unwrap();
    let report = cluster.run_json(&shared);
    assert!(second_generator.wait().unwrap().success());
    assert_eq!((&report["violation_count"], &report["details"]["load_seconds"]), (&0.into(), &Json::Null));
    // Each generator schedules 368 one-timeline writes on average.
    assert!(report["latency_ms"]["single"]["count"].as_u64() > Some(550), "{}", report["latency_ms"]);
    cluster.assert_failure(&shared, "choose another --run-id");
}

#[test]
fn hot_object_and_width_share_a_cluster() {
    let cluster = TestCluster::start(3);
    let hot_object =
        "bench hot-object --vats 8 --rate 200 --duration 1 --warmup 0 --second-hot-object --opposite-orders";
    let width = "bench width --only http,values,audit --duration 0.1 --audit-accounts 100 --audit-rate 200";
    let [hot_object, width] = [hot_object, width].map(|command| cluster.run_json(&Vec::from_iter(command.split(' '))));
    assert!(hot_object["violation_count"] == 0 && hot_object["latency_ms"]["sale"]["count"].as_u64() > Some(0));
    assert!(width["violation_count"] == 0 && width["cases"].as_array().unwrap().len() == 12, "{width}");
}
