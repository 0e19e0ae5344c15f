//! Data directories that are not trusted, and `vatline node accept-rollback`.

use std::{fs, path::PathBuf, process::Command};

use serde_json::json;
use vatline_value::parse_token;

use crate::harness::{TestCluster, reserve_ports, wait_until};

const ACCEPT_COMMAND: [&str; 2] = ["node", "accept-rollback"];

/// Starts a cluster in which most data directories are copies.
pub fn start_and_accept_rollback(cluster: &TestCluster) {
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
    cluster.run(&ACCEPT_COMMAND);
}

/// Returns a cluster, and an account whose balance is 70.
fn start_bank(node_count: u16) -> (TestCluster, String) {
    let cluster = TestCluster::start(node_count);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    wait_until_trusted(&cluster);
    (cluster, account)
}

pub fn get_path(cluster: &TestCluster, node: u32, name: &str) -> PathBuf {
    cluster.path.join(format!("nodes/{node}/{name}"))
}

fn stop_node(cluster: &TestCluster, node: u32) {
    cluster.run(&["cluster", "stop", "--node", &node.to_string()]);
}

/// The command starts the node, and can then fail because of lost timelines.
fn start_node(cluster: &TestCluster, node: u32) {
    cluster.try_run(&["cluster", "start", "--node", &node.to_string()]);
}

pub fn save_copy(cluster: &TestCluster, node: u32) {
    let paths = ["data", "copy"].map(|name| get_path(cluster, node, name));
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
}

pub fn exchange_data_and_copy(cluster: &TestCluster, node: u32) {
    for (source, destination) in [("data", "exchanged"), ("copy", "data"), ("exchanged", "copy")] {
        fs::rename(get_path(cluster, node, source), get_path(cluster, node, destination)).unwrap();
    }
}

fn change_mode(cluster: &TestCluster, node: u32) {
    assert!(Command::new("chmod").args(["-R", "u+r"]).arg(get_path(cluster, node, "data")).status().unwrap().success());
}

fn wait_until_trusted(cluster: &TestCluster) {
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        status["under_replicated_timelines"] == json!([])
            && status["nodes"].as_array().unwrap().iter().all(|node| node["disk"] == "trusted")
    });
}

/// Checks that the vat of `account` is unavailable, and that the status and the log of `node` give `reason`.
#[track_caller]
fn assert_withheld(cluster: &TestCluster, account: &str, node: u64, reason: &str) {
    wait_until(|| cluster.run(&["status"]).contains(&format!("Node {node} withholds its vote")));
    assert_ne!(cluster.call(node, account, "getBalance", json!([])).0, 200);
    assert_eq!(["/health", "/ready"].map(|path| cluster.send_http(node, "GET", path, b"").unwrap().0), [200, 503]);
    for text in [cluster.run(&["status"]), cluster.read_node_log(node)] {
        assert!(text.contains(reason) && text.contains("vatline node accept-rollback"), "{text}");
    }
}

#[track_caller]
fn assert_balance(cluster: &TestCluster, account: &str, expected: u64) {
    assert_eq!(cluster.run(&["query", account, "getBalance"]), expected.to_string());
}

#[test]
fn two_old_copies_lose_a_commit_only_if_the_operator_accepts_it() {
    for is_accepted in [false, true] {
        let (cluster, account) = start_bank(3);
        cluster.run(&["cluster", "stop"]);
        [1, 2].into_iter().for_each(|node| save_copy(&cluster, node));
        [1, 2].into_iter().for_each(|node| start_node(&cluster, node));
        wait_until(|| cluster.run_json(&["status"])["leaderless_timeline_count"] == 0);
        cluster.run(&["call", &account, "deposit", "7"]);
        cluster.run(&["cluster", "stop"]);
        [1, 2].into_iter().for_each(|node| exchange_data_and_copy(&cluster, node));
        for _ in 0..2 {
            cluster.assert_failure(&["cluster", "start"], "lost timelines");
            assert_withheld(&cluster, &account, 1, "stale: the log lacks writes");
            cluster.run(&["cluster", "stop"]);
        }
        if is_accepted {
            start_and_accept_rollback(&cluster);
        } else {
            exchange_data_and_copy(&cluster, 1);
            cluster.run(&["cluster", "start"]);
        }
        wait_until_trusted(&cluster);
        assert_balance(&cluster, &account, if is_accepted { 70 } else { 77 });
    }
}

#[test]
fn a_disk_is_trusted_again_although_only_the_abandoned_history_has_some_of_its_vats() {
    let (cluster, account) = start_bank(3);
    cluster.run(&["cluster", "stop"]);
    [1, 2].into_iter().for_each(|node| save_copy(&cluster, node));
    cluster.run(&["cluster", "start"]);
    let count_timelines = || cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap();
    let mut open_accounts = std::iter::repeat_with(|| cluster.open_account(5));
    let timeline_count = count_timelines();
    open_accounts.find(|_| count_timelines() >= 2 * timeline_count);
    cluster.run(&["cluster", "stop"]);
    [1, 2].into_iter().for_each(|node| exchange_data_and_copy(&cluster, node));
    [1, 2].into_iter().for_each(|node| start_node(&cluster, node));
    cluster.run(&["node", "accept-rollback", "--without", "3"]);
    start_node(&cluster, 3);
    wait_until(|| cluster.read_node_log(3).contains("the disk is trusted again"));
    wait_until(|| cluster.send_http(3, "GET", "/ready", b"").unwrap().0 == 200);
    assert_balance(&cluster, &account, 70);

    // The new vats get the ids of the abandoned ones, and need the replicas of node 3.
    let accounts: Vec<_> = (0..2 * timeline_count).map(|_| cluster.open_account(9)).collect();
    wait_until_trusted(&cluster);
    stop_node(&cluster, 1);
    accounts.iter().for_each(|account| assert_balance(&cluster, account, 9));
}

#[test]
fn a_change_of_mode_needs_the_operator_only_without_a_trusted_majority() {
    let (cluster, account) = start_bank(3);
    let restart_with_changed_mode = || {
        stop_node(&cluster, 1);
        change_mode(&cluster, 1);
        start_node(&cluster, 1);
    };
    restart_with_changed_mode();
    wait_until_trusted(&cluster);
    assert!(cluster.run(&ACCEPT_COMMAND).contains("nothing was changed"));

    for (is_third_disk_lost, balance) in [(false, 77), (true, 84)] {
        stop_node(&cluster, 3);
        cluster.run(&["call", &account, "deposit", "7"]);
        restart_with_changed_mode();
        assert_withheld(&cluster, &account, 1, "unverified: the files changed owner or mode");
        cluster.assert_failure(&ACCEPT_COMMAND, "--without 3");
        if is_third_disk_lost {
            fs::remove_dir_all(get_path(&cluster, 3, "data")).unwrap();
            start_node(&cluster, 3);
            wait_until(|| cluster.run(&["status"]).contains("3 of 3 reachable"));
            cluster.run(&ACCEPT_COMMAND);
        } else {
            cluster.run(&["node", "accept-rollback", "--without", "3"]);
        }
        assert_balance(&cluster, &account, balance);
        assert_eq!(cluster.send_http(1, "GET", "/ready", b"").unwrap().0, 200);
        start_node(&cluster, 3);
        wait_until_trusted(&cluster);
    }
}

#[test]
fn an_old_copy_of_unreplicated_vats_serves_only_after_the_operator_accepts_it() {
    for node_count in [1, 2] {
        let (cluster, account) = start_bank(node_count);
        let timeline = parse_token(&account).unwrap().reference.timeline;
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1"]);
        let exchange_directories = || {
            cluster.run(&["cluster", "stop"]);
            exchange_data_and_copy(&cluster, 1);
        };
        stop_node(&cluster, 1);
        save_copy(&cluster, 1);
        cluster.run(&["cluster", "start"]);
        cluster.run(&["call", &account, "deposit", "7"]);
        exchange_directories();
        cluster.assert_failure(&["cluster", "start"], "lost timelines");
        assert_withheld(&cluster, &account, 1, "stale: the log lacks writes that its witness has recorded");
        exchange_directories();
        cluster.run(&["cluster", "start"]);
        assert_balance(&cluster, &account, 77);

        exchange_directories();
        start_and_accept_rollback(&cluster);
        cluster.run(&["call", &account, "deposit", "1"]);
        cluster.run(&["cluster", "stop"]);
        cluster.run(&["cluster", "start"]);
        assert_balance(&cluster, &account, 71);
        exchange_directories();
        cluster.assert_failure(&["cluster", "start"], "Its disk is stale");
    }
}

#[test]
fn an_empty_disk_confirms_no_copy() {
    let (cluster, account) = start_bank(2);
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1"]);
    cluster.run(&["cluster", "stop"]);
    save_copy(&cluster, 1);
    exchange_data_and_copy(&cluster, 1);
    fs::remove_dir_all(get_path(&cluster, 2, "data")).unwrap();
    cluster.assert_failure(&["cluster", "start"], "lost timelines");
    assert_withheld(&cluster, &account, 1, "unverified: the data directory is a copy");
    cluster.run(&ACCEPT_COMMAND);
    assert_balance(&cluster, &account, 70);
}

#[test]
fn a_copy_of_a_single_node_and_its_witness_serves_nothing_after_the_cluster_has_grown() {
    let (cluster, account) = start_bank(1);
    let paths = ["nodes/1", "copy"].map(|name| cluster.path.join(name));
    cluster.run(&["cluster", "stop"]);
    assert!(Command::new("cp").arg("-a").args(&paths).status().unwrap().success());
    cluster.run(&["cluster", "start"]);
    for _ in 0..2 {
        cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    }
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        status["moving_timeline_count"] == 0 && status["nodes"][2]["replica_count"] == status["timeline_count"]
    });
    wait_until_trusted(&cluster);
    cluster.run(&["call", &account, "deposit", "7"]);
    cluster.run(&["cluster", "stop"]);
    fs::remove_dir_all(&paths[0]).unwrap();
    fs::rename(&paths[1], &paths[0]).unwrap();
    start_node(&cluster, 1);
    assert_ne!(cluster.call(1, &account, "deposit", json!([1])).0, 200);
    assert_withheld(&cluster, &account, 1, "unverified: the data directory is a copy");
    [2, 3].into_iter().for_each(|node| start_node(&cluster, node));
    wait_until_trusted(&cluster);
    assert_balance(&cluster, &account, 77);
}

#[test]
fn a_rollback_of_the_directory_must_name_every_unreachable_node() {
    let (cluster, account) = start_bank(2);
    for timeline in [0, parse_token(&account).unwrap().reference.timeline.0] {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1"]);
    }
    cluster.run(&["cluster", "stop"]);
    change_mode(&cluster, 1);
    start_node(&cluster, 1);
    cluster.assert_failure(&ACCEPT_COMMAND, "--without 2");
    // No majority can confirm the secrets of node 1.
    cluster.allow_salvage();
    cluster.run(&["node", "accept-rollback", "--without", "2"]);
    assert_balance(&cluster, &account, 70);
}
