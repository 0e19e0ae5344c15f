//! Data directories that are not trusted, and `vatline node accept-rollback`.

use std::{fs, path::PathBuf, process::Command};

use rustix::process::Signal;
use serde_json::json;
use vatline_value::parse_token;

use crate::harness::{TestCluster, reserve_ports, wait_until};

const ACCEPT_COMMAND: [&str; 2] = ["node", "accept-rollback"];

/// Starts a cluster in which most data directories are copies.
pub fn start_and_accept_rollback(cluster: &TestCluster) {
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
    accept_and_open(cluster, &[]);
}

/// Returns the report of the command. The cluster is closed afterwards if its application can revoke references.
pub fn accept_and_open(cluster: &TestCluster, options: &[&str]) -> serde_json::Value {
    let report = cluster.run_json(&[&ACCEPT_COMMAND, options].concat());
    if report["is_closed"] == true {
        cluster.run(&["cluster", "open"]);
    }
    report
}

/// Likewise for the latest directories of nodes that were killed under load, whose undecided transactions count as uncertain.
pub fn start_and_accept_killed_nodes(cluster: &TestCluster) {
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
    let report = accept_and_open(cluster, &["--accept-partial"]);
    assert_eq!(report["search"]["partial_transactions"], json!([]));
    assert_eq!(report["search"]["unsearched_timelines"], json!([]), "{report}");
}

/// Returns a cluster, and an account whose balance is 70.
fn start_bank(node_count: u16) -> (TestCluster, String) {
    let cluster = TestCluster::start(node_count);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    wait_until_trusted(&cluster);
    (cluster, account)
}

fn get_path(cluster: &TestCluster, node: u32, name: &str) -> PathBuf {
    cluster.path.join(format!("nodes/{node}/{name}"))
}

fn stop_node(cluster: &TestCluster, node: u32) {
    cluster.run(&["cluster", "stop", "--node", &node.to_string()]);
}

/// The command starts the node, and can then fail because of lost timelines.
fn start_node(cluster: &TestCluster, node: u32) {
    cluster.try_run(&["cluster", "start", "--node", &node.to_string()]);
}

fn save_copy(cluster: &TestCluster, node: u32) {
    let paths = ["data", "copy"].map(|name| get_path(cluster, node, name));
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
}

fn exchange_data_and_copy(cluster: &TestCluster, node: u32) {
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
            accept_and_open(&cluster, &[]);
        } else {
            accept_and_open(&cluster, &["--without", "3"]);
        }
        assert_balance(&cluster, &account, balance);
        wait_until(|| cluster.send_http(1, "GET", "/ready", b"").unwrap().0 == 200);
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
    accept_and_open(&cluster, &[]);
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
    accept_and_open(&cluster, &["--without", "2"]);
    assert_balance(&cluster, &account, 70);
}

/// Stops the cluster, and starts it with the copies of `nodes`.
fn return_to_copies(cluster: &TestCluster, nodes: &[u32]) {
    cluster.run(&["cluster", "stop"]);
    nodes.iter().for_each(|&node| exchange_data_and_copy(cluster, node));
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
}

#[test]
fn copies_from_two_stops_are_accepted_only_after_their_partial_transactions_are_listed() {
    let (cluster, payer, payee) = start_separate_accounts();
    cluster.run(&["cluster", "stop"]);
    save_copy(&cluster, 2);
    cluster.run(&["cluster", "start"]);
    cluster.run(&["call", &payer, "transfer", &payee, "10"]);
    // A later commit makes the transfer's durable, which is otherwise listed as uncertain.
    assert_balance(&cluster, &payer, 60);
    cluster.run(&["call", &payer, "addNote", "paid"]);
    return_to_copies(&cluster, &[2]);
    cluster.allow_salvage();

    cluster.assert_failure(&ACCEPT_COMMAND, "Found 1 partial transaction(s)");
    assert_withheld(&cluster, &payee, 2, "stale");
    let report = accept_and_open(&cluster, &["--accept-partial"]);
    let missing_timelines = &report["search"]["partial_transactions"][0]["missing_timelines"];
    assert_eq!(*missing_timelines, json!([parse_token(&payee).unwrap().reference.timeline]));
    assert_balance(&cluster, &payer, 60);
    assert_balance(&cluster, &payee, 0);
}

#[test]
fn copies_of_replaced_disks_are_refused_before_any_disk_changes() {
    let (cluster, account) = start_bank(3);
    cluster.run(&["cluster", "stop"]);
    [2, 3].into_iter().for_each(|node| save_copy(&cluster, node));
    cluster.run(&["cluster", "start"]);
    for node in [2, 3] {
        stop_node(&cluster, node);
        fs::remove_dir_all(get_path(&cluster, node, "data")).unwrap();
        start_node(&cluster, node);
        wait_until_trusted(&cluster);
    }
    cluster.run(&["call", &account, "deposit", "7"]);
    return_to_copies(&cluster, &[2, 3]);
    cluster.assert_failure(&ACCEPT_COMMAND, "would get no leader");
    assert_withheld(&cluster, &account, 2, "disk is");

    cluster.run(&["cluster", "stop"]);
    [2, 3].into_iter().for_each(|node| exchange_data_and_copy(&cluster, node));
    cluster.run(&["cluster", "start"]);
    assert_balance(&cluster, &account, 77);
}

#[test]
fn a_deleted_surplus_shard_does_not_make_its_node_unreachable() {
    let (cluster, account) = start_bank(1);
    let restart_with_shards = |shard_count: u8| {
        cluster.run(&["cluster", "stop"]);
        cluster.build_command(&["cluster", "start"]).env("VATLINE_SHARDS", shard_count.to_string()).output().unwrap();
    };
    for shard_count in [2, 1] {
        restart_with_shards(shard_count);
        wait_until(|| {
            let status = cluster.run_json(&["status"]);
            status["nodes"][0]["active_shard_count"] == shard_count && status["moving_timeline_count"] == 0
        });
    }
    cluster.run(&["cluster", "stop"]);
    // The node does that itself at some later start, once the shard has checkpointed the removal of its replicas.
    fs::remove_dir_all(get_path(&cluster, 1, "data/shards/1")).unwrap();
    change_mode(&cluster, 1);
    restart_with_shards(1);
    assert!(cluster.run(&["status"]).contains("1 of 1 reachable"));
    accept_and_open(&cluster, &[]);
    assert_balance(&cluster, &account, 70);
}

/// Returns a cluster of two, a payer with a balance of 70 on node 1, and a payee on node 2.
fn start_separate_accounts() -> (TestCluster, String, String) {
    let (cluster, payer) = start_bank(2);
    let payee = cluster.open_account(0);
    for (account, node) in [(&payer, "1"), (&payee, "2")] {
        cluster.run(&["timeline", "move", &parse_token(account).unwrap().reference.timeline.to_string(), "--to", node]);
    }
    (cluster, payer, payee)
}

/// The disk of a killed node cannot be told from a snapshot of a running one.
#[test]
fn the_search_is_omitted_only_after_an_orderly_stop() {
    let (cluster, payer, _) = start_separate_accounts();
    for is_killed in [false, true] {
        if is_killed {
            cluster.signal_node(2, Signal::KILL);
        }
        cluster.run(&["cluster", "stop"]);
        [1, 2].into_iter().for_each(|node| change_mode(&cluster, node));
        cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
        let report = accept_and_open(&cluster, &["--accept-partial"][..usize::from(is_killed)]);
        assert_eq!(report["search"]["partial_transactions"], if is_killed { json!([]) } else { json!(null) });
        assert_balance(&cluster, &payer, 70);
        wait_until_trusted(&cluster);
    }
}

#[test]
fn a_second_rollback_lists_the_transactions_that_the_first_has_abandoned() {
    let (cluster, payer, payee) = start_separate_accounts();
    cluster.run(&["cluster", "stop"]);
    save_copy(&cluster, 1);
    cluster.run(&["cluster", "start"]);
    cluster.run(&["call", &payer, "transfer", &payee, "10"]);
    // A later commit makes the transfer's durable, which is otherwise listed as uncertain.
    assert_balance(&cluster, &payee, 10);
    cluster.run(&["call", &payee, "addNote", "paid"]);
    cluster.run(&["cluster", "stop"]);
    exchange_data_and_copy(&cluster, 1);
    start_node(&cluster, 1);
    cluster.allow_salvage();
    accept_and_open(&cluster, &["--without", "2"]);
    start_node(&cluster, 2);
    assert_withheld(&cluster, &payee, 2, "a rollback was accepted while the node was unreachable");

    cluster.assert_failure(&ACCEPT_COMMAND, "Found 1 partial transaction(s)");
    let report = accept_and_open(&cluster, &["--accept-partial"]);
    let missing_timelines = &report["search"]["partial_transactions"][0]["missing_timelines"];
    assert_eq!(*missing_timelines, json!([parse_token(&payer).unwrap().reference.timeline]));
    assert_balance(&cluster, &payer, 70);
    assert_balance(&cluster, &payee, 10);
}

#[test]
fn a_rollback_closes_the_cluster_until_the_operator_has_repeated_a_revocation() {
    let (cluster, account) = start_bank(3);
    let viewer = cluster.run(&["call", &account, "createViewer"]);
    let arguments = ["call", &account, "revokeViewer", &viewer];
    cluster.run(&["cluster", "stop"]);
    [1, 2, 3].into_iter().for_each(|node| save_copy(&cluster, node));
    cluster.run(&["cluster", "start"]);
    cluster.run(&arguments);
    return_to_copies(&cluster, &[1, 2, 3]);
    // The code of the cluster's map shows that too.
    fs::remove_file(cluster.path.join("revocations.marker")).ok();

    cluster.run(&["node", "accept-rollback", "--accept-partial"]);
    cluster.assert_failure(&["query", &viewer, "getBalance"], "the cluster is closed");
    assert_eq!(cluster.run_json(&ACCEPT_COMMAND)["is_closed"], true, "a repeat of the command reports that too");
    cluster.run(&[&arguments[..], &["--operator"]].concat());
    cluster.run(&["cluster", "open"]);
    cluster.assert_failure(&["query", &viewer, "getBalance"], "reference_revoked");
    assert_balance(&cluster, &account, 70);
}

#[test]
fn a_second_rollback_reinstates_a_vat_of_an_abandoned_deploy_only_after_a_confirmation() {
    for is_deploy_abandoned in [true, false] {
        let (cluster, _, payee) = start_separate_accounts();
        for timeline in ["0", "1"] {
            cluster.run(&["timeline", "move", timeline, "--to", "1"]);
        }
        cluster.run(&["cluster", "stop"]);
        save_copy(&cluster, 1);
        cluster.run(&["cluster", "start"]);
        if is_deploy_abandoned {
            cluster.deploy_bank();
        }
        cluster.run(&["call", &payee, "deposit", "10"]);
        cluster.run(&["cluster", "stop"]);
        exchange_data_and_copy(&cluster, 1);
        start_node(&cluster, 1);
        cluster.allow_salvage();
        accept_and_open(&cluster, &["--accept-partial", "--without", "2"]);
        cluster.deploy_bank();
        start_node(&cluster, 2);
        assert_withheld(&cluster, &payee, 2, "a rollback was accepted while the node was unreachable");

        let command = ["node", "accept-rollback", "--accept-partial"];
        if is_deploy_abandoned {
            // The refusal must outlast the directory's answer.
            for _ in 0..5 {
                std::thread::sleep(std::time::Duration::from_millis(400));
                cluster.assert_failure(&command, "--accept-abandoned-deploy");
            }
            accept_and_open(&cluster, &["--accept-partial", "--accept-abandoned-deploy"]);
        } else {
            // The node first asks the directory for its deploy.
            wait_until(|| cluster.try_run(&command).status.success());
            cluster.run(&["cluster", "open"]);
        }
        assert_balance(&cluster, &payee, 10);
    }
}
