//! Followers of the record, after nodes have returned to old data.

use std::{fs, process::Command, thread, time::Duration};

use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig};

use crate::{
    backup::restore_cluster,
    disk_state::start_and_accept_rollback,
    harness::{TestCluster, wait_until},
    idle_vats::{start_cluster, wait_until_idle},
    record::send_operator_request,
};

const UNVERIFIED_FIELD: &str = r#""is_unverified":true"#;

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

/// Returns all `node_count` nodes to their copies.
fn roll_back_cluster(cluster: &TestCluster, node_count: u32) {
    stop_and_copy_directories(cluster, &Vec::from_iter(1..=node_count), "copy", "data");
    start_and_accept_rollback(cluster);
}

fn stop_and_copy_directories(cluster: &TestCluster, nodes: &[u32], source_name: &str, destination_name: &str) {
    cluster.run(&["cluster", "stop"]);
    for node in nodes {
        let paths = [source_name, destination_name].map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    }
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

fn assert_empty_page(cluster: &TestCluster, cursor: &Json, expected_cursor: &Json) {
    let (status, reply) = read_record(cluster, json!({"cursor": cursor}));
    assert_eq!((status, &reply["turns"], &reply["cursor"]), (200, &json!([]), expected_cursor), "{reply}");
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
    roll_back_cluster(&cluster, 3);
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
fn a_rollback_invalidates_a_cursor_of_an_idle_vat_with_as_many_turns() {
    let cluster = start_cluster();
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    copy_directories(&cluster, &[1, 2, 3], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1"]);
    let discarded_cursor = find_end(&cluster);
    roll_back_cluster(&cluster, 3);
    cluster.run(&["call", &account, "deposit", "2"]);
    let cursor = find_end(&cluster);
    wait_until_idle(&cluster);
    assert_empty_page(&cluster, &cursor, &cursor);
    assert_refusal(&cluster, &discarded_cursor, "older data");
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
    let (path, key_path) = (path.to_str().unwrap(), cluster.path.join("cluster.key"));
    cluster.run(&["backup", path]);
    let restored = restore_cluster(path, 1, &["--cluster-key", key_path.to_str().unwrap()]);
    assert_refusal(&restored, &cursor, "belongs to cluster_id");
}

#[test]
fn one_old_disk_refuses_no_cursor_while_its_peers_are_down() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    copy_directories(&cluster, &[1], "data", "copy");
    cluster.open_account(70);
    let request = json!({"cursor": find_end(&cluster)}).to_string();
    stop_and_copy_directories(&cluster, &[1], "copy", "data");
    cluster.run(&["cluster", "start", "--node", "1"]);
    wait_until(|| cluster.send_http(1, "GET", "/health", b"").is_ok());
    let (status, reply) = send_operator_request(&cluster, "POST /v1/record", &request);
    assert_eq!(status, 503, "{reply}");
}

#[test]
fn neither_an_absent_node_nor_an_empty_disk_hides_a_rollback() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    copy_directories(&cluster, &[1, 2, 3], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1"]);
    let cursor = find_end(&cluster);
    roll_back_cluster(&cluster, 3);
    cluster.run(&["call", &account, "deposit", "2"]);
    replace_disk(&cluster, 3);
    cluster.run(&["cluster", "stop", "--node", "2"]);
    assert_refusal(&cluster, &cursor, "older data");
}

#[test]
fn a_node_that_has_missed_a_rollback_serves_no_discarded_turn() {
    let cluster = TestCluster::start(3);
    cluster.restart_with_setting(3, "storage.checkpoint_interval = '100ms'");
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    let has_turn = |id| {
        let output = cluster.try_run(&["timeline", "turns", &timeline, "--node", "3"]);
        String::from_utf8_lossy(&output.stdout).contains(id)
    };
    let cursor = find_end(&cluster);
    copy_directories(&cluster, &[1, 2], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1", "--id", "discarded"]);
    wait_until(|| has_turn("discarded"));
    stop_and_copy_directories(&cluster, &[1, 2], "copy", "data");
    ["1", "2"].iter().for_each(|node| drop(cluster.run(&["cluster", "start", "--node", node])));
    wait_until(|| cluster.try_run(&["node", "accept-rollback", "--without", "3"]).status.success());
    cluster.run(&["cluster", "open"]);
    wait_until(|| cluster.try_run(&["call", &account, "deposit", "2", "--id", "replacement"]).status.success());

    cluster.run(&["cluster", "start", "--node", "3"]);
    wait_until(|| cluster.read_node_log(3).contains("no longer serves its earlier turns"));
    wait_until(|| cluster.try_run(&["call", &account, "deposit", "33"]).status.success() && has_turn("[33]"));
    assert!(!has_turn("discarded"));
    cluster.assert_failure(&["record", &account, "--id", "discarded"], "the record has no call with this id");
    follow_to_deposit(&cluster, cursor, 2);
}

#[test]
fn an_archive_that_has_outlived_a_rollback_serves_no_discarded_turn() {
    let cluster = TestCluster::start(1);
    let location = cluster.temporary_directory.path().join("archive");
    fs::create_dir(&location).unwrap();
    let settings =
        format!("record.max_bytes = 0\nstorage.checkpoint_interval = '100ms'\narchive.location = {location:?}");
    cluster.restart_with_setting(1, &settings);
    cluster.run(&["archive", "init"]);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    let cursor = find_end(&cluster);
    let expire_turns = || cluster.restart_until(|| cluster.run(&["timeline", "turns", &timeline]).is_empty());
    copy_directories(&cluster, &[1], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1", "--id", "discarded"]);
    expire_turns();
    assert!(cluster.run(&["timeline", "turns", &timeline, "--from", "1"]).contains("discarded"));
    roll_back_cluster(&cluster, 1);
    cluster.run(&["call", &account, "deposit", "2", "--id", "replacement"]);
    let time = cluster.run_json(&["record", &account, "--id", "replacement"])[0]["time"].take();
    expire_turns();
    follow_to_deposit(&cluster, cursor.clone(), 2);

    // Only the spool has the replacement, since the archive has another turn at its index.
    // A restart can recover a turn that has just expired.
    wait_until(|| {
        cluster.run(&["cluster", "stop"]);
        fs::remove_dir_all(cluster.path.join("nodes/1/data/archive-spool")).unwrap();
        cluster.run(&["cluster", "start"]);
        let (status, reply) = read_record(&cluster, json!({"cursor": cursor}));
        if status != 410 {
            assert_eq!(reply["turns"][0]["id"], "replacement", "{reply}");
            expire_turns();
        }
        status == 410
    });
    let history = String::from_utf8(cluster.try_run(&["record", &account]).stdout).unwrap();
    assert!(history.contains("balance = 70") && !history.contains("discarded"), "{history}");
    // The discarded turn is outside this period, and its lost replacement is inside.
    cluster.assert_failure(&["record", &account, "--since", time.as_str().unwrap()], "may be incomplete");
    let output = cluster.try_run(&["timeline", "turns", &timeline, "--from", "1"]);
    assert!(!output.status.success() && !String::from_utf8_lossy(&output.stdout).contains("discarded"), "{output:?}");
    let archive_path = location.join(cursor["cluster_id"].as_str().unwrap());
    // Once later entries are uploaded, the command ends with an error at the lost replacement.
    let output = cluster.try_run(&["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()]);
    assert!(output.status.success() || String::from_utf8_lossy(&output.stderr).contains("has a gap"), "{output:?}");
    let turns = String::from_utf8(output.stdout).unwrap();
    assert!(turns.contains("discarded") && turns.lines().all(|line| line.contains(UNVERIFIED_FIELD)), "{turns}");
}

#[test]
fn no_turn_of_a_vat_without_a_leader_is_shown_as_committed() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    let read_node = ["timeline", "turns", &timeline, "--node", "1"];
    copy_directories(&cluster, &[2, 3], "data", "copy");
    cluster.run(&["call", &account, "deposit", "1", "--id", "discarded"]);
    // After a restart, only a later entry tells a replica that an entry is committed.
    cluster.run(&["call", &account, "deposit", "1", "--id", "later"]);
    wait_until(|| {
        cluster.run(&read_node).lines().any(|line| line.contains("later") && !line.contains(UNVERIFIED_FIELD))
    });
    stop_and_copy_directories(&cluster, &[2, 3], "copy", "data");
    ["2", "3"].iter().for_each(|node| drop(cluster.run(&["cluster", "start", "--node", node])));
    wait_until(|| cluster.try_run(&["node", "accept-rollback", "--without", "1"]).status.success());
    cluster.run(&["cluster", "open"]);
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start", "--node", "1"]);
    cluster.allow_node_salvage(1, &[]);

    let commands = [&read_node[..], &read_node[..3], &["record", &account], &["record", &account, "--id", "discarded"]];
    let outputs = thread::scope(|scope| {
        commands.map(|arguments| scope.spawn(|| cluster.try_run(arguments))).map(|thread| thread.join().unwrap())
    });
    assert_eq!(outputs.each_ref().map(|output| output.status.success()), [true, false, false, false], "{outputs:?}");
    let texts = outputs.map(|output| String::from_utf8(output.stdout).unwrap());
    for text in &texts[..2] {
        assert!(text.contains("discarded") && text.lines().all(|line| line.contains(UNVERIFIED_FIELD)), "{text}");
    }
    for text in &texts[2..] {
        assert!(text.contains("deposit  unverified") && !text.contains("committed"), "{text}");
    }
}

fn replace_disk(cluster: &TestCluster, node: u32) {
    let is_replicated = || cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]);
    wait_until(is_replicated);
    cluster.run(&["cluster", "stop", "--node", &node.to_string()]);
    fs::remove_dir_all(cluster.path.join(format!("nodes/{node}/data"))).unwrap();
    cluster.run(&["cluster", "start"]);
    wait_until(is_replicated);
}

/// Nothing on the disk remains that could reveal the rollback, or vary the next epoch.
#[test]
fn a_rollback_of_a_whole_machine_gives_the_same_index_another_epoch() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let cursors = [["nodes", "snapshot"], ["snapshot", "nodes"]].map(|names| {
        cluster.run(&["cluster", "stop"]);
        let paths = names.map(|name| cluster.path.join(name));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        if names[1] == "nodes" {
            start_and_accept_rollback(&cluster);
        } else {
            cluster.run(&["cluster", "start"]);
        }
        cluster.run(&["call", &account, "deposit", "1"]);
        find_end(&cluster)
    });
    assert_eq!(cursors[0]["positions"], cursors[1]["positions"]);
    assert_refusal(&cluster, &cursors[0], "older data");
}

/// Repeats a drain that is refused because the disks of a rollback are still catching up.
fn drain_node(cluster: &TestCluster, node: &str) {
    wait_until(|| {
        let output = cluster.try_run(&["node", "drain", node]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || message.contains("still lack replicas"), "node={node}: {message}");
        output.status.success()
    });
}

#[test]
fn a_follower_of_many_vats_detects_a_rollback_after_a_drain_of_the_nodes_that_it_has_read() {
    let cluster = TestCluster::start(6);
    cluster.deploy_bank();
    let accounts = [(); 17].map(|()| cluster.open_account(70));
    let timelines = accounts.each_ref().map(|account| cluster.run_json(&["locate", account])["timeline"].take());
    cluster.run(&["timeline", "move", &timelines[0].to_string(), "--to", "1,2,3"]);
    copy_directories(&cluster, &[1, 2, 3, 4, 5, 6], "data", "copy");
    cluster.run(&["timeline", "move", &timelines[0].to_string(), "--to", "4,5,6"]);
    cluster.run(&["call", &accounts[0], "deposit", "1"]);
    let cursor = find_end(&cluster);
    roll_back_cluster(&cluster, 6);
    (0..2).for_each(|_| drop(cluster.run(&["call", &accounts[0], "deposit", "2"])));
    for drained_nodes in [&[][..], &["4", "5", "6"]] {
        drained_nodes.iter().for_each(|node| drain_node(&cluster, node));
        for timelines in [json!(timelines[..1]), json!(timelines), Json::Null] {
            let (status, reply) = read_record(&cluster, json!({"timelines": timelines, "cursor": cursor}));
            assert!(status == 400 && reply.to_string().contains("older data"), "status={status}: {reply}");
        }
    }
}

#[test]
fn a_valid_cursor_needs_neither_its_last_turn_nor_an_unrelated_node() {
    let cluster = TestCluster::start(5);
    cluster.restart_with_setting(5, "record.max_bytes = 0\nstorage.checkpoint_interval = '100ms'");
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    cluster.run(&["timeline", "move", &timeline, "--to", "1,2,3"]);
    cluster.run(&["call", &account, "deposit", "1"]);
    let cursor = find_end(&cluster);
    cluster.restart_until(|| cluster.run(&["timeline", "turns", &timeline]).is_empty());
    (1..=3).for_each(|node| replace_disk(&cluster, node));
    cluster.run(&["cluster", "stop", "--node", "5"]);
    cluster.run(&["call", &account, "deposit", "2"]);
    follow_to_deposit(&cluster, cursor, 2);
}

#[test]
fn a_cursor_without_epochs_gets_them_at_its_first_use() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    let end = find_end(&cluster);
    let cursor = json!({"positions": end["positions"]});
    assert_empty_page(&cluster, &cursor, &end);
    assert_refusal(&cluster, &json!({"positions": {&timeline: 9000}}), "older data");
    // Release 0.3.0 cannot have read these turns, so it has read others with the same indexes.
    assert_refusal(&cluster, &json!({"positions": end["positions"], "witnesses": {"1": "AA=="}}), "older data");
    // This stands for a cursor that has read a timeline whose creation is rolled back.
    assert_refusal(&cluster, &json!({"positions": {"9000": 1}, "epochs": {"9000": "1-5f"}}), "older data");
    assert_refusal(&cluster, &json!({"epochs": {"1": "5f"}}), "must be a decimal index");

    // An application skips a turn by changing only its position.
    ["1", "2"].iter().for_each(|amount| drop(cluster.run(&["call", &account, "deposit", amount])));
    let mut cursor = end;
    cursor["positions"][&timeline] = json!(cursor["positions"][&timeline].as_u64().unwrap() + 1);
    let (_, reply) = read_record(&cluster, json!({"cursor": cursor, "wait_ms": 60_000}));
    assert_eq!(reply["turns"][0]["arguments"], json!([2]));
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
    roll_back_cluster(&cluster, 3);
    commit_deposits("2");
    let error = follower.read_turns(1, WAIT_TIME).await.unwrap_err();
    assert!(!error.is_retryable() && error.to_string().contains("older data"), "{error}");
}
