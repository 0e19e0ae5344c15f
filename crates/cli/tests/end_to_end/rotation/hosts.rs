//! Rotations in a cluster whose nodes do not share the operator's files.

use std::{fs, path::PathBuf, process::Command};

use serde_json::json;
use vatline_client::ClientConfig;

use super::{Load, MARKET_PATH, assert_refused, convert_tokens, list_node_values, load::post_request};
use crate::{
    harness::{BINARY, TestCluster, reserve_ports, wait_until},
    lifecycle::Process,
};

fn get_host_directory(cluster: &TestCluster, node: u64) -> PathBuf {
    cluster.temporary_directory.path().join(format!("host {node}"))
}

/// At the first start, moves the node's directory to its host and turns on HTTPS.
fn start_node(cluster: &TestCluster, node: u64) -> Process {
    let directory = get_host_directory(cluster, node);
    if !directory.exists() {
        fs::rename(cluster.path.join(format!("nodes/{node}")), &directory).unwrap();
        let config = fs::read_to_string(directory.join("node.toml")).unwrap();
        fs::write(directory.join("node.toml"), config + "tls = true\n").unwrap();
    }
    Process(Command::new(BINARY).args(["node", "--config"]).arg(directory).spawn().unwrap())
}

fn start_cluster() -> (TestCluster, [Process; 3]) {
    let cluster = TestCluster::new();
    cluster.run(&["cluster", "init", "--hosts", &format!("localhost:{}", reserve_ports(8)), "--nodes-per-host=3"]);
    let processes = [1, 2, 3].map(|node| start_node(&cluster, node));
    cluster.run(&["deploy", MARKET_PATH]);
    (cluster, processes)
}

fn count_reachable_nodes(cluster: &TestCluster) -> usize {
    let status = cluster.run_json(&["status"]);
    status["nodes"].as_array().unwrap().iter().filter(|node| node["is_reachable"] == true).count()
}

#[test]
fn a_node_that_was_down_gets_the_secrets_from_its_peers() {
    let (cluster, [_first, second, third]) = start_cluster();
    let load = Load::start(&cluster);
    let old_tokens = load.get_tokens();
    drop(third);
    assert_eq!(cluster.run_json(&["rotate", "cluster-key"])["unreachable_nodes"], json!([3]));
    load.set_tokens(&convert_tokens(&cluster, &old_tokens.join("\n")).unwrap());
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    cluster.run(&["rotate", "operator-credential"]);
    cluster.assert_failure(&["rotate", "certificates"], "these nodes do not answer: 3");
    cluster.assert_failure(&["rotate", "cluster-key"], "complete `vatline rotate certificates` first");

    let _third = start_node(&cluster, 3);
    let is_caught_up = || {
        let output = cluster.try_run(&["rotate", "status", "--json"]).stdout;
        serde_json::from_slice(&output).is_ok_and(|status: serde_json::Value| status["nodes"][2]["version"] == 6)
    };
    wait_until(is_caught_up);
    assert_eq!(list_node_values(&cluster, "has_current_certificate"), [true, true, false]);
    cluster.run(&["rotate", "certificates"]);
    wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    drop(second);
    assert_refused(&cluster, &old_tokens[0]);
    load.stop_and_verify(&cluster);
}

#[test]
fn a_node_with_the_old_certificate_is_refused_until_it_has_its_file_and_new_nodes_join() {
    let (cluster, [_first, _second, third]) = start_cluster();
    let (load, old_config) = (Load::start(&cluster), ClientConfig::load(&cluster.path).unwrap());
    drop(third);
    assert_eq!(cluster.run_json(&["rotate", "certificates", "--force"])["excluded_nodes"], json!([3]));

    let third = start_node(&cluster, 3);
    let address = cluster.read_node(3)["http_address"].as_str().unwrap().to_owned();
    let body = json!({"ref": load.get_tokens()[0], "method": "getBalance"}).to_string();
    let query_status = |config: &ClientConfig| {
        post_request(&address, &config.ca_certificate, "/v1/query", &body).ok().map(|(status, _)| status)
    };
    wait_until(|| query_status(&old_config).is_some());
    let (new_config, path) =
        (ClientConfig::load(&cluster.path).unwrap(), get_host_directory(&cluster, 3).join("secrets-3.json"));
    assert_eq!((query_status(&new_config), count_reachable_nodes(&cluster), path.exists()), (None, 2, false));

    drop(third);
    fs::copy(cluster.path.join("nodes/3/secrets-3.json"), path).unwrap();
    let _third = start_node(&cluster, 3);
    cluster.run(&["node", "add", "--host", "localhost", "--no-start"]);
    let _fourth = start_node(&cluster, 4);
    wait_until(|| count_reachable_nodes(&cluster) == 4 && query_status(&new_config) == Some(200));
    load.stop_and_verify(&cluster);
}
