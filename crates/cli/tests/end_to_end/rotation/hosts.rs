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

/// Returns the HTTP status of a call with `token` on `node`, or `None` if the node does not listen.
fn fetch_call_status(cluster: &TestCluster, node: u64, token: &str) -> Option<u16> {
    let address = cluster.read_node(node)["http_address"].as_str().unwrap().to_owned();
    let body = json!({"ref": token, "method": "recordSale", "timeout_ms": 4000}).to_string();
    let ca_certificate = ClientConfig::load(&cluster.path).unwrap().ca_certificate;
    post_request(&address, &ca_certificate, "/v1/call", &body).ok().map(|(status, _)| status)
}

/// Checks that `node` neither accepts nor finally refuses any of `tokens`.
fn assert_unavailable(cluster: &TestCluster, node: u64, tokens: [&str; 2]) {
    for token in tokens {
        wait_until(|| {
            let status = fetch_call_status(cluster, node, token);
            status.inspect(|status| assert!(*status >= 500, "status={status}")).is_some()
        });
    }
}

#[test]
fn a_node_that_lost_its_secrets_forms_no_majority_with_one_that_missed_them() {
    let (cluster, [first, second, third]) = start_cluster();
    let old_root = cluster.run(&["rotate", "token", "root"]);
    let path = get_host_directory(&cluster, 2).join("secrets-2.json");
    drop(third);
    let new_root = cluster.run(&["rotate", "token", "root"]);
    drop((first, second));
    fs::remove_file(&path).unwrap();
    let _processes = [2, 3].map(|node| start_node(&cluster, node));
    [2, 3].into_iter().for_each(|node| assert_unavailable(&cluster, node, [&old_root, &new_root]));

    let first = start_node(&cluster, 1);
    wait_until(|| [2, 3].into_iter().all(|node| fetch_call_status(&cluster, node, &new_root) == Some(200)));
    wait_until(|| list_node_values(&cluster, "version").windows(2).all(|pair| pair[0] == pair[1]));
    drop(first);
    wait_until(|| fetch_call_status(&cluster, 2, &new_root) == Some(200));
    wait_until(|| fetch_call_status(&cluster, 2, &old_root) == Some(403));
}

#[test]
fn a_sole_node_that_lost_its_secrets_serves_again_with_its_file_or_after_a_rotation() {
    let cluster = TestCluster::new();
    cluster.run(&["cluster", "init", "--hosts", &format!("localhost:{}", reserve_ports(2))]);
    let mut process = start_node(&cluster, 1);
    let old_root = cluster.run(&["deploy", MARKET_PATH]);
    let mut new_root = cluster.run(&["rotate", "token", "root"]);
    let path = get_host_directory(&cluster, 1).join("secrets-1.json");
    for is_file_copied in [true, false] {
        drop(process);
        fs::remove_file(&path).unwrap();
        process = start_node(&cluster, 1);
        assert_unavailable(&cluster, 1, [&old_root, &new_root]);
        if is_file_copied {
            drop(process);
            fs::copy(cluster.path.join("nodes/1/secrets-1.json"), &path).unwrap();
            process = start_node(&cluster, 1);
        } else {
            new_root = cluster.run(&["rotate", "token", &new_root]);
        }
        wait_until(|| fetch_call_status(&cluster, 1, &new_root) == Some(200));
        wait_until(|| fetch_call_status(&cluster, 1, &old_root) == Some(403));
    }
}

#[test]
fn a_node_that_restarts_before_it_has_stored_a_version_does_not_confirm_it() {
    let cluster = TestCluster::new();
    cluster.run(&["cluster", "init", "--hosts", &format!("localhost:{}", reserve_ports(2))]);
    let process = start_node(&cluster, 1);
    let old_root = cluster.run(&["deploy", MARKET_PATH]);
    cluster.run(&["rotate", "token", &old_root, "--keep-old"]);
    // Opening a FIFO blocks the node's next write of its secrets.
    let fifo_path = get_host_directory(&cluster, 1).join("secrets-1.json.new");
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let arguments = ["rotate", "token", &old_root, "--finish"];
    let (_process, output) = std::thread::scope(|scope| {
        let command = scope.spawn(|| cluster.try_run(&arguments));
        wait_until(|| fetch_call_status(&cluster, 1, &old_root) == Some(403));
        drop(process);
        fs::remove_file(&fifo_path).unwrap();
        (start_node(&cluster, 1), command.join().unwrap())
    });
    // The restart can exceed the command's timeout for one node.
    if !output.status.success() {
        cluster.run(&arguments);
    }
    wait_until(|| {
        let status = fetch_call_status(&cluster, 1, &old_root);
        assert_ne!(status, Some(200));
        status == Some(403)
    });
}
