//! Followers of the record, after nodes have returned to old data.

use std::{fs, process::Command, time::Duration};

use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig};

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
    record::send_operator_request,
};

/// Returns the first reply that is not `timeline_unavailable`.
fn read_record(cluster: &TestCluster, request: Json) -> (u16, Json) {
    let mut reply = (0, Json::Null);
    wait_until(|| {
        reply = send_operator_request(cluster, "POST /v1/record", &request.to_string());
        reply.0 != 503
    });
    reply
}

fn find_end(cluster: &TestCluster) -> Json {
    read_record(cluster, json!({"skip_to_end": true})).1["cursor"].take()
}

/// Copies a subdirectory of each of `nodes` while the cluster is stopped.
fn copy_directories(cluster: &TestCluster, nodes: &[u32], source_name: &str, destination_name: &str) {
    stop_and_copy_directories(cluster, nodes, source_name, destination_name);
    cluster.run(&["cluster", "start"]);
}

fn stop_and_copy_directories(cluster: &TestCluster, nodes: &[u32], source_name: &str, destination_name: &str) {
    cluster.run(&["cluster", "stop"]);
    for node in nodes {
        let paths = [source_name, destination_name].map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    }
}

/// Starts `node` without its peers, and waits for the end of its disk check.
fn start_node(cluster: &TestCluster, node: u64) {
    cluster.run(&["cluster", "start", "--node", &node.to_string()]);
    wait_until(|| cluster.send_http(node, "GET", "/health", b"").is_ok_and(|(status, _)| status == 200));
}

/// Follows the record from `cursor` up to a call with the argument `amount`, and returns the cursor after it.
fn follow_to_deposit(cluster: &TestCluster, mut cursor: Json, amount: u64) -> Json {
    wait_until(|| {
        let (status, mut reply) = read_record(cluster, json!({"cursor": cursor}));
        assert_eq!(status, 200, "{reply}");
        cursor = reply["cursor"].take();
        reply["turns"].as_array().unwrap().iter().any(|turn| turn["arguments"] == json!([amount]))
    });
    cursor
}

fn assert_refusal(cluster: &TestCluster, cursor: &Json, expected: &str) {
    let (status, reply) = read_record(cluster, json!({"cursor": cursor}));
    assert!(status == 400 && reply.to_string().contains(expected), "status={status}: {reply}");
}

#[test]
fn a_rollback_of_all_nodes_invalidates_only_later_cursors() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let early_cursor = find_end(&cluster);
    copy_directories(&cluster, &[1, 2, 3], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1"]);
    let late_cursors = [follow_to_deposit(&cluster, early_cursor.clone(), 1), find_end(&cluster)];
    copy_directories(&cluster, &[1, 2, 3], "copy", "data");
    // The timeline has fewer turns than the cursors cover, then as many, and then more.
    for amount in ["2", "3", "4"] {
        late_cursors.iter().for_each(|cursor| assert_refusal(&cluster, cursor, "older data"));
        cluster.run(&["call", &account, "deposit", amount]);
    }
    follow_to_deposit(&cluster, early_cursor, 2);
    let new_cursor = find_end(&cluster);
    cluster.run(&["call", &account, "deposit", "5"]);
    follow_to_deposit(&cluster, new_cursor, 5);
}

#[test]
fn a_cursor_survives_one_old_disk_and_no_restore() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    copy_directories(&cluster, &[1], "data", "copy");
    let account = cluster.open_account(70);
    let cursor = find_end(&cluster);
    copy_directories(&cluster, &[1], "copy", "data");
    cluster.run(&["call", &account, "deposit", "1"]);
    follow_to_deposit(&cluster, cursor.clone(), 1);

    let path = cluster.temporary_directory.path().join("backup");
    let (path, key_path) = (path.to_str().unwrap(), path.join("cluster.key"));
    cluster.run(&["backup", path]);
    let restored = restore_cluster(path, 1, &["--cluster-key", key_path.to_str().unwrap()]);
    assert_refusal(&restored, &cursor, "belongs to cluster_id");
}

#[test]
fn one_old_disk_refuses_no_cursor_while_its_peers_are_down() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    copy_directories(&cluster, &[1], "data", "copy");
    wait_until(|| find_end(&cluster)["witnesses"]["1"].is_string());
    let request = json!({"cursor": find_end(&cluster)}).to_string();
    stop_and_copy_directories(&cluster, &[1], "copy", "data");
    start_node(&cluster, 1);
    let (status, reply) = send_operator_request(&cluster, "POST /v1/record", &request);
    assert_eq!(status, 503, "{reply}");
}

#[test]
fn neither_an_absent_node_nor_an_empty_disk_hides_a_rollback() {
    for (has_empty_disk, is_simultaneous) in [(false, false), (true, false), (true, true)] {
        let cluster = TestCluster::start(3);
        cluster.deploy_bank();
        let account = cluster.open_account(70);
        let early_cursor = find_end(&cluster);
        stop_and_copy_directories(&cluster, &[1, 2, 3], "data", "copy");
        (1..=if has_empty_disk { 3 } else { 2 }).for_each(|node| start_node(&cluster, node));
        wait_until(|| {
            send_operator_request(&cluster, "POST /v1/record", &json!({"cursor": early_cursor}).to_string()).0 == 200
        });
        cluster.run(&["call", &account, "deposit", "1"]);
        let request = json!({"cursor": follow_to_deposit(&cluster, early_cursor, 1)}).to_string();
        stop_and_copy_directories(&cluster, &[1, 2, 3], "copy", "data");
        if is_simultaneous {
            fs::remove_dir_all(cluster.path.join("nodes/3/data")).unwrap();
            (1..=3).for_each(|node| start_node(&cluster, node));
        } else {
            cluster.run(&["cluster", "start"]);
        }
        if has_empty_disk && !is_simultaneous {
            // Copies that have not caught up cast no vote beside an empty disk.
            let is_replicated = || cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]);
            wait_until(is_replicated);
            cluster.run(&["cluster", "stop", "--node", "3"]);
            fs::remove_dir_all(cluster.path.join("nodes/3/data")).unwrap();
            start_node(&cluster, 3);
            wait_until(is_replicated);
        }
        cluster.run(&["cluster", "stop", "--node", "2"]);
        wait_until(|| {
            let (status, reply) = send_operator_request(&cluster, "POST /v1/record", &request);
            assert_eq!(status, 503, "has_empty_disk={has_empty_disk}: {reply}");
            reply.to_string().contains("older data")
        });
    }
}

#[test]
fn a_follower_of_one_vat_detects_a_rollback_that_undoes_its_move() {
    let cluster = TestCluster::start(6);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].take();
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1,2,3"]);
    copy_directories(&cluster, &[1, 2, 3, 4, 5, 6], "data", "copy");
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "4,5,6"]);
    cluster.run(&["call", &account, "deposit", "1"]);
    let cursor = read_record(&cluster, json!({"timelines": [timeline], "wait_ms": 5000})).1["cursor"].take();
    copy_directories(&cluster, &[1, 2, 3, 4, 5, 6], "copy", "data");
    cluster.run(&["call", &account, "deposit", "2"]);
    let (status, reply) = read_record(&cluster, json!({"timelines": [timeline], "cursor": cursor}));
    assert!(status == 400 && reply.to_string().contains("older data"), "status={status}: {reply}");
}

/// Returns requests with a cursor that has read `timeline` and one that has skipped it. Only `node` can check their witnesses.
fn build_requests_with_one_witness(cluster: &TestCluster, timeline: &Json, node: &str) -> [Json; 2] {
    let mut cursors = [Json::Null, Json::Null];
    wait_until(|| {
        cursors = [true, false].map(|skips| {
            read_record(cluster, json!({"timelines": [timeline], "skip_to_end": skips})).1["cursor"].take()
        });
        cursors[0]["positions"] == cursors[1]["positions"]
            && cursors.iter().all(|cursor| cursor["witnesses"][node].is_string() && cursor["digests"][0].is_object())
    });
    cursors.map(|mut cursor| {
        cursor["witnesses"] = json!({node: cursor["witnesses"][node]});
        json!({"timelines": [timeline], "cursor": cursor})
    })
}

fn assert_next_deposit(cluster: &TestCluster, request: &Json, amount: u64) {
    wait_until(|| {
        let (status, reply) = read_record(cluster, request.clone());
        assert_eq!(status, 200, "{reply}");
        reply["turns"].get(0).inspect(|turn| assert_eq!(turn["arguments"], json!([amount]))).is_some()
    });
}

#[test]
fn digests_check_a_cursor_without_the_nodes_of_its_witnesses() {
    let cluster = TestCluster::start(4);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].take();
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "2,3,4"]);
    let early_requests = build_requests_with_one_witness(&cluster, &timeline, "4");
    copy_directories(&cluster, &[1, 2, 3, 4], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1"]);
    let mut late_requests = build_requests_with_one_witness(&cluster, &timeline, "4").to_vec();
    // This stands for a cursor that has read a timeline whose creation is rolled back.
    late_requests.push(late_requests[0].clone());
    late_requests[2]["cursor"]["digests"][0]["timeline"] = json!(9000);
    copy_directories(&cluster, &[1, 2, 3, 4], "copy", "data");
    cluster.run(&["cluster", "stop", "--node", "4"]);
    let assert_late_refusals = || {
        for request in &late_requests {
            let (status, reply) = read_record(&cluster, request.clone());
            assert!(status == 400 && reply.to_string().contains("older data"), "status={status}: {reply}");
        }
    };
    // The timeline has fewer turns than the late cursors cover, then as many, and after the loop more.
    for amount in ["2", "3"] {
        assert_late_refusals();
        cluster.run(&["call", &account, "deposit", amount]);
    }
    early_requests.iter().for_each(|request| assert_next_deposit(&cluster, request, 2));

    // A cursor of more than 16 timelines has positions without a digest.
    let mut uncovered_request = early_requests[0].clone();
    uncovered_request["cursor"]["positions"]["9000"] = json!(1);
    wait_until(|| {
        let (status, reply) = send_operator_request(&cluster, "POST /v1/record", &uncovered_request.to_string());
        assert_eq!(status, 503, "{reply}");
        reply.to_string().contains("node=4, which may, is unavailable; start or drain it")
    });

    let assert_verdicts = || {
        assert_late_refusals();
        early_requests.iter().chain([&uncovered_request]).for_each(|request| assert_next_deposit(&cluster, request, 2));
    };
    fs::remove_dir_all(cluster.path.join("nodes/4/data")).unwrap();
    start_node(&cluster, 4);
    assert_verdicts();
    cluster.run(&["cluster", "stop", "--node", "4"]);
    cluster.run(&["node", "drain", "4", "--discard-record"]);
    assert_verdicts();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_does_not_continue_its_backlog_after_a_rollback() {
    const WAIT_TIME: Duration = Duration::from_secs(60);
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = serde_json::from_value(cluster.run_json(&["locate", &account])["timeline"].take()).unwrap();
    let cursor = serde_json::from_value(find_end(&cluster)).unwrap();
    let commit_deposits = |amount| {
        (0..2).for_each(|_| drop(cluster.run(&["call", &account, "deposit", amount])));
        find_end(&cluster);
    };
    copy_directories(&cluster, &[1, 2, 3], "data", "copy");
    commit_deposits("1");
    let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
    let mut follower = client.follow_record(cursor, Some(vec![timeline]));
    assert_eq!(follower.read_turns(1, WAIT_TIME).await.unwrap().len(), 1);
    copy_directories(&cluster, &[1, 2, 3], "copy", "data");
    commit_deposits("2");
    let error = follower.read_turns(1, WAIT_TIME).await.unwrap_err();
    assert!(!error.is_retryable() && error.to_string().contains("older data"), "{error}");
}
