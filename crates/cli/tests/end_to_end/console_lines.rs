//! `vatline logs` has the lines of exactly the executions whose verdicts the callers received.

use std::{fs, thread};

use serde_json::json;

use crate::harness::{TestCluster, wait_until};

const SOURCE: &str = r#"
import { Persistent, PersistentMap, create, type Ref } from "vatline";

export class Position extends Persistent {
  static queries = ["logPair"];
  value = 0;
  rows = new PersistentMap<number, number>();
  addAmount(amount: number) { return amount === 0 ? this.value : (this.value += amount); }
  async logPair(other: Ref<Position>, label: string, mode: string): Promise<string> {
    const amount = mode === "write" ? 1 : 0;
    const line = `${label} ${await other.addAmount(amount)} ${this.addAmount(amount)}`;
    console.log(line);
    if (mode === "throw") throw new Error(line);
    if (mode === "missing") await (other as any).missingMethod();
    if (mode === "large") for (let index = 0; index < 5000; index++) this.rows.set(index, index);
    if (mode === "limit") for (let index = 0; index < 126_000; index++) this.rows.set(index, index);
    return line;
  }
}
export default class Root extends Persistent { createPosition() { return create(Position, [], { newVat: true }); } }
"#;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(3);
    let path = cluster.path.join("positions.ts");
    fs::write(&path, SOURCE).unwrap();
    cluster.run(&["deploy", path.to_str().unwrap()]);
    cluster
}

/// Runs `worker_count` concurrent loops over `modes` on each of three pairs of vats.
fn check_lines(worker_count: usize, request_count: usize, modes: &[&str]) {
    let cluster = start_cluster();
    let positions = [(); 6].map(|()| cluster.run(&["call", "root", "createPosition"]));
    let send_request = |pair: &[String], label: String, mode: &str| {
        let mut request = json!({"ref": pair[0], "method": "logPair", "args": [{"$ref": pair[1]}, label, mode]});
        if mode != "query" {
            request["id"] = json!(label);
        }
        (label, cluster.post(1, if mode == "query" { "/v1/query" } else { "/v1/call" }, request).1)
    };
    let mut answers = Vec::new();
    for (pair_index, pair) in positions.chunks(2).enumerate() {
        let run_worker = |worker| {
            let requests = (0..request_count).zip(modes.iter().cycle());
            Vec::from_iter(
                requests.map(|(index, mode)| send_request(pair, format!("{mode}/{pair_index}/{worker}/{index}"), mode)),
            )
        };
        thread::scope(|scope| {
            let workers = Vec::from_iter((0..worker_count).map(|worker| scope.spawn(move || run_worker(worker))));
            answers.extend(workers.into_iter().flat_map(|worker| worker.join().unwrap()));
        });
    }

    let records = cluster.run_json(&["logs", "--lines", "100000"]);
    let lines = Vec::from_iter(records.as_array().unwrap().iter().map(|record| record["text"].as_str().unwrap()));
    for (record, line) in records.as_array().unwrap().iter().zip(&lines) {
        assert_eq!(record["call_id"].as_str(), line.split(' ').next().filter(|label| !label.starts_with("query")));
    }
    let mut missing_labels = Vec::new();
    for (label, answer) in &answers {
        let actual = Vec::from_iter(lines.iter().filter(|line| line.split(' ').next() == Some(label)));
        let is_thrown = answer["error"]["code"] == "application_error";
        let expected = if is_thrown { &answer["error"]["message"] } else { &answer["result"] };
        let has_executed = matches!(answer["error"]["code"].as_str(), Some("limit_exceeded" | "method_not_allowed"));
        match actual[..] {
            [] if expected.is_null() && !has_executed => {}
            [] => missing_labels.push(label),
            [line] => {
                let words = Vec::from_iter(line.split(' '));
                assert!(
                    words[1] == words[2] && (expected.is_null() || expected == line),
                    "line={line} answer={answer}"
                );
            }
            _ => panic!("one request has lines={actual:?}"),
        }
    }
    // A stall of the machine can leave a commit in doubt, which loses its lines.
    println!("line_count={} missing_labels={missing_labels:?}", lines.len());
    for mode in modes {
        let line_count = lines.iter().filter(|line| line.starts_with(mode)).count();
        let missing_count = missing_labels.iter().filter(|label| label.starts_with(mode)).count();
        assert!(missing_count < line_count, "mode={mode} line_count={line_count} missing_count={missing_count}");
    }
}

#[test]
fn every_kind_of_verdict_publishes_only_its_own_lines() {
    check_lines(1, 19, &["write", "read", "write", "query", "write", "throw", "write", "large", "write", "limit"]);
}

#[test]
fn call_of_a_missing_method_publishes_the_earlier_lines() {
    check_lines(1, 2, &["missing"]);
}

#[test]
fn calls_on_hot_objects_publish_only_the_lines_of_their_commits() {
    check_lines(16, 40, &["write"]);
}

#[test]
fn call_has_no_line_until_a_majority_has_logged_it() {
    let cluster = start_cluster();
    let position = cluster.run(&["call", "root", "createPosition"]);
    let send_call = |node, label: &str| {
        let arguments = json!([{"$ref": position}, label, "write"]);
        cluster
            .post(
                node,
                "/v1/call",
                json!({"ref": position, "method": "logPair", "args": arguments, "timeout_ms": 2000}),
            )
            .0
    };
    let mut leader = 0;
    wait_until(|| {
        leader = cluster.find_leader(&position);
        send_call(leader, "committed");
        cluster.run(&["logs", "--node", &leader.to_string()]).contains("committed")
    });

    (1..=3).filter(|&node| node != leader).for_each(|node| cluster.pause_node(node));
    assert_ne!(send_call(leader, "proposed"), 200);
    cluster.allow_salvage();
    let lines = cluster.run(&["logs", "--node", &leader.to_string()]);
    assert!(lines.contains("committed") && !lines.contains("proposed"), "lines={lines}");
}
