//! Salvages and restores whose data directories are copies, or hold the last copy of a vat.

use std::{fs, process::Command};

use serde_json::json;
use vatline_client::parse_token;

use super::{kill_nodes, query_salvaged_balance};
use crate::{
    backup::restore_cluster,
    disk_state::accept_and_open,
    harness::{TestCluster, wait_until},
};

fn save_copy(cluster: &TestCluster, node: u64) {
    let paths = ["data", "copy"].map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
    assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
}

/// The command starts the node, and can then fail because of lost timelines.
fn start_on_copy(cluster: &TestCluster, node: u64) {
    let [data_path, copy_path] = ["data", "copy"].map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(copy_path, data_path).unwrap();
    cluster.try_run(&["cluster", "start", "--node", &node.to_string()]);
}

#[test]
fn a_salvage_prefers_the_accepted_history_to_an_abandoned_one_with_higher_terms() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    cluster.run(&["cluster", "stop"]);
    [1, 2].into_iter().for_each(|node| save_copy(&cluster, node));
    for _ in 0..3 {
        cluster.run(&["cluster", "start"]);
        cluster.run(&["call", &account, "deposit", "100"]);
        kill_nodes(&cluster, &[1, 2, 3]);
        cluster.run(&["cluster", "stop"]);
    }
    [1, 2].into_iter().for_each(|node| start_on_copy(&cluster, node));
    wait_until(|| cluster.run_json(&["status"])["lost_timelines"] != json!([]));
    accept_and_open(&cluster, &["--without", "3"]);
    cluster.run(&["call", &account, "deposit", "7"]);

    kill_nodes(&cluster, &[1]);
    cluster.try_run(&["cluster", "start", "--node", "3"]);
    wait_until(|| cluster.run(&["status"]).contains("a rollback was accepted while the node was unreachable"));
    assert_eq!(query_salvaged_balance(&cluster, &account), "77");
}

#[test]
fn an_accepted_copy_of_a_restored_node_that_has_run_briefly_founds_new_vats() {
    let original = TestCluster::start(1);
    original.deploy_bank();
    let path = original.temporary_directory.path().join("backup");
    original.run(&["backup", path.to_str().unwrap(), "--include-cluster-key"]);
    let cluster = restore_cluster(path.to_str().unwrap(), 1, &[]);
    cluster.open_account(1);
    cluster.run(&["cluster", "stop"]);
    save_copy(&cluster, 1);
    start_on_copy(&cluster, 1);
    wait_until(|| cluster.run_json(&["status"])["lost_timelines"] != json!([]));
    accept_and_open(&cluster, &[]);
    cluster.open_account(2);
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    wait_until(|| cluster.run_json(&["status"])["leaderless_timeline_count"] == 0);
    cluster.run(&[
        "backup",
        cluster.temporary_directory.path().join("backup").to_str().unwrap(),
        "--include-cluster-key",
    ]);
}

#[test]
fn a_surplus_shard_is_kept_while_it_has_the_last_copy_of_a_vat() {
    let cluster = TestCluster::start(5);
    let restart_with_shards = |shard_count: u8| {
        cluster.run(&["cluster", "stop", "--node", "2"]);
        let mut command = cluster.build_command(&["cluster", "start", "--node", "2"]);
        // The command starts the node, and can then fail because of the lost vat.
        command.env("VATLINE_SHARDS", shard_count.to_string()).output().unwrap();
        wait_until(|| {
            let status = cluster.run_json(&["status"]);
            status["nodes"][1]["active_shard_count"] == shard_count && status["moving_timeline_count"] == 0
        });
    };
    restart_with_shards(2);
    cluster.deploy_bank();
    let get_timeline = |account: &str| parse_token(account).unwrap().reference.timeline;
    let account = std::iter::repeat_with(|| cluster.open_account(70))
        .find(|account| vatline_directory::select_shard_index(get_timeline(account), 2) == 1)
        .unwrap();
    // All other timelines keep their majority.
    for timeline in 0..cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap() {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1,2,3"]);
    }
    wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    cluster.run(&["cluster", "stop", "--node", "2"]);
    cluster.run(&["timeline", "move", &get_timeline(&account).to_string(), "--to", "3,4,5"]);
    kill_nodes(&cluster, &[3, 4, 5]);

    // The first start moves the shard's other replicas away, and a later one deletes an empty shard.
    (0..3).for_each(|_| restart_with_shards(1));
    assert_eq!(query_salvaged_balance(&cluster, &account), "70");
}
