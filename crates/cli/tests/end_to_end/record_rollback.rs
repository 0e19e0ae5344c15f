//! Followers of the record, after nodes have returned to old data.

use std::{fs, process::Command};

use serde_json::{Value as Json, json};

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
    cluster.run(&["cluster", "stop"]);
    for node in nodes {
        let paths = [source_name, destination_name].map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
        _ = fs::remove_dir_all(&paths[1]);
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
    }
    cluster.run(&["cluster", "start"]);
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
