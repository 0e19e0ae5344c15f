//! Salvages of clusters that have stale maps, refuted disks or unfinished moves.

mod disk_copies;
mod salvaged_stream;

use std::{fs, process::Command, thread, time::Duration};

use rustix::process::Signal;
use serde_json::json;
use vatline_backup::{BackupMode, BackupOptions, Location, take_backup};
use vatline_client::{Client, ClientConfig, Destination, parse_token};
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Membership, Progress},
    },
};

use crate::{
    backup::{LEDGER_PATH, restore_cluster},
    harness::{TestCluster, reserve_ports, wait_until},
};

fn create_operator_client(cluster: &TestCluster) -> Client {
    Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap()
}

/// Returns the balance of `account` in a cluster that is restored from a salvage of `cluster`.
fn query_salvaged_balance(cluster: &TestCluster, account: &str) -> String {
    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    cluster.run(&["backup", path.to_str().unwrap(), "--salvage", "--omit-missing-timelines", "--include-cluster-key"]);
    restore_cluster(path.to_str().unwrap(), 1, &["--accept-salvage"]).run(&["query", account, "getBalance"])
}

/// Returns a cluster of four nodes. Node 1 stopped before node 4 was added, and has been declared dead.
fn start_cluster_with_stale_node() -> TestCluster {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let start_node = |node: &str| {
        let path = cluster.path.join(format!("nodes/{node}/node.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + "\n[placement]\nrepair_delay = '3s'\n").unwrap();
        cluster.run(&["cluster", "start", "--node", node]);
    };
    for node in ["2", "3"] {
        cluster.run(&["cluster", "stop", "--node", node]);
        start_node(node);
    }
    cluster.run(&["cluster", "stop", "--node", "1"]);
    cluster.run(&["node", "add", "--no-start", "--port", &reserve_ports(2).to_string()]);
    start_node("4");
    wait_until(|| {
        let node = &cluster.run_json(&["status"])["nodes"][0];
        node["state"] == "dead" && node["replica_count"] == 0
    });
    cluster
}

fn kill_nodes(cluster: &TestCluster, nodes: &[u64]) {
    nodes.iter().for_each(|node| cluster.signal_node(*node, Signal::KILL));
}

#[tokio::test]
async fn a_salvage_through_a_stale_node_uses_the_latest_map() {
    let cluster = start_cluster_with_stale_node();
    let timeline_count = cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap();
    let account = std::iter::repeat_with(|| cluster.open_account(70))
        .find(|account| u64::from(parse_token(account).unwrap().reference.timeline.0) >= timeline_count)
        .unwrap();
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "4,2,3"]);
    wait_until(|| cluster.find_leader(&account) == 4);
    kill_nodes(&cluster, &[2, 3]);

    // Only the client learns the new address of node 1, so node 4 cannot update its map.
    let old_address = ClientConfig::load(&cluster.path).unwrap().seeds.remove(0).address;
    let new_address = format!("127.0.0.1:{}", reserve_ports(1));
    for path in ["client.json", "nodes/1/node.toml"].map(|name| cluster.path.join(name)) {
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old_address, &new_address)).unwrap();
    }
    cluster.run(&["cluster", "start", "--node", "1"]);
    // A client prefers a node to which it is connected.
    let (client, request) = (create_operator_client(&cluster), AdminRequest::Directory(DirectoryRequest::ListMembers));
    let members: Vec<Membership> = client.send_admin_request(Destination::Node(NodeId(1)), &request).await.unwrap();
    assert_eq!(members.len(), 3);

    cluster.allow_salvage();
    let location = Location::Directory(cluster.temporary_directory.path().join("salvage"));
    let options = BackupOptions {
        cluster_id: String::new(),
        cluster_key: [0; 32],
        stored_key_file: None,
        mode: BackupMode::Salvage,
        refused_tokens: Vec::new(),
        describe_run: |_, _, _| Vec::new(),
    };
    let manifest = take_backup(&client, &location, &options, &|_| {}).await.unwrap().manifest;
    assert!(manifest.timelines.get(timeline.0 as usize).is_some_and(|record| record.row_count > 0));
}

#[test]
fn a_dead_node_that_knows_only_lost_nodes_receives_the_map() {
    let cluster = start_cluster_with_stale_node();
    kill_nodes(&cluster, &[2, 3]);
    let mut config = ClientConfig { operator_credential: None, ..ClientConfig::load(&cluster.path).unwrap() };
    config.seeds.truncate(1);
    fs::write(cluster.path.join("client.json"), json!(config).to_string()).unwrap();
    cluster.run(&["cluster", "start", "--node", "1"]);
    wait_until(|| cluster.run_json(&["status"])["nodes"].as_array().unwrap().len() == 4);
}

#[test]
fn a_refuted_disk_keeps_its_only_copy_for_a_salvage() {
    let cluster = TestCluster::start(2);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "2"]);
    let run_on_node = |action| cluster.run(&["cluster", action, "--node", "2"]);
    let (data_path, copy_path) = (cluster.path.join("nodes/2/data"), cluster.path.join("copy"));
    run_on_node("stop");
    assert!(Command::new("cp").arg("-R").args([&data_path, &copy_path]).status().unwrap().success());
    run_on_node("start");
    cluster.run(&["call", &account, "deposit", "7"]);
    run_on_node("stop");
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(copy_path, data_path).unwrap();
    fs::remove_dir_all(cluster.path.join("nodes/2/log-witness")).unwrap();

    // The command starts the node, and can then fail because of the lost timelines.
    cluster.try_run(&["cluster", "start", "--node", "2"]);
    wait_until(|| cluster.run_json(&["status"])["lost_timelines"].as_array().unwrap().contains(&json!(timeline)));
    assert_eq!(query_salvaged_balance(&cluster, &account), "70");
}

/// Returns a cluster of five nodes, and an account whose vat is moving to nodes 1, 4 and 5. The last two are down.
async fn start_cluster_with_stuck_move() -> (TestCluster, String) {
    let cluster = TestCluster::start(5);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3,4,5"]);
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1,2,3"]);
    kill_nodes(&cluster, &[4, 5]);
    let replicas = [1, 4, 5].map(NodeId).into();
    let request = AdminRequest::Directory(DirectoryRequest::MoveTimeline { timeline, replicas });
    create_operator_client(&cluster)
        .send_admin_request::<Progress>(Destination::Node(NodeId(1)), &request)
        .await
        .unwrap();
    (cluster, account)
}

#[tokio::test]
async fn a_salvage_has_a_vat_that_was_moving_to_lost_nodes() {
    let (cluster, account) = start_cluster_with_stuck_move().await;
    kill_nodes(&cluster, &[3]);
    wait_until(|| cluster.run_json(&["status"])["unavailable_timelines"][0] == 0);
    assert_eq!(query_salvaged_balance(&cluster, &account), "70");
}

#[test]
fn a_salvage_names_an_old_transaction_of_a_vat_without_turns() {
    let cluster = TestCluster::start(6);
    cluster.run(&["deploy", LEDGER_PATH]);
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3,4,5"]);
    cluster.run(&["timeline", "move", &cluster.run_json(&["locate", "root"])["timeline"].to_string(), "--to", "1,2,3"]);
    let [(payer, timeline), (payee, _), (other, other_timeline)] = ["4,5,6", "1,2,3", "1,4,5"].map(|nodes| {
        let account = cluster.run(&["call", "root", "openAccount"]);
        let timeline = parse_token(&account).unwrap().reference.timeline;
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", nodes]);
        (account, timeline)
    });
    cluster.run(&["call", &payer, "transfer", &payee, "10"]);
    // The search covers one minute before the last turn of a salvaged vat.
    thread::sleep(Duration::from_secs(62));
    cluster.run(&["call", &other, "credit", "1"]);
    kill_nodes(&cluster, &[4, 5, 6]);
    wait_until(|| {
        cluster.run_json(&["status"])["unavailable_timelines"].as_array().unwrap().contains(&json!(other_timeline))
    });

    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let report = &cluster.run_json(&[
        "backup",
        path.to_str().unwrap(),
        "--salvage",
        "--omit-missing-timelines",
        "--include-cluster-key",
    ])["salvage"];
    assert_eq!(report["partial_transactions"][0]["missing_timelines"], json!([timeline]), "{report}");
}

#[test]
fn a_salvage_finds_the_turns_in_the_log_of_a_refuted_disk() {
    let cluster = TestCluster::start(2);
    cluster.restart_with_setting(2, "storage.checkpoint_interval = '1h'");
    cluster.run(&["deploy", LEDGER_PATH]);
    let [(payer, _), (payee, timeline)] = ["1", "2"].map(|node| {
        let account = cluster.run(&["call", "root", "openAccount"]);
        let timeline = parse_token(&account).unwrap().reference.timeline;
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", node]);
        (account, timeline)
    });
    cluster.run(&["call", &payer, "transfer", &payee, "10"]);
    cluster.run(&["call", &payee, "credit", "1"]);
    let (data_path, copy_path) = (cluster.path.join("nodes/2/data"), cluster.path.join("copy"));
    kill_nodes(&cluster, &[2]);
    cluster.run(&["cluster", "stop", "--node", "2"]);
    assert!(Command::new("cp").arg("-R").args([&data_path, &copy_path]).status().unwrap().success());
    cluster.run(&["cluster", "start", "--node", "2"]);
    cluster.run(&["call", &payee, "credit", "1"]);
    cluster.run(&["cluster", "stop", "--node", "2"]);
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(copy_path, data_path).unwrap();
    fs::remove_dir_all(cluster.path.join("nodes/2/log-witness")).unwrap();
    cluster.try_run(&["cluster", "start", "--node", "2"]);
    wait_until(|| cluster.run_json(&["status"])["lost_timelines"].as_array().unwrap().contains(&json!(timeline)));

    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let report = &cluster.run_json(&[
        "backup",
        path.to_str().unwrap(),
        "--salvage",
        "--omit-missing-timelines",
        "--include-cluster-key",
    ])["salvage"];
    assert!(report.is_object() && !report.to_string().contains("transfer"), "{report}");
}

#[tokio::test]
async fn a_vat_that_commits_during_a_move_to_lost_nodes_needs_no_salvage() {
    let (cluster, account) = start_cluster_with_stuck_move().await;
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["call", &account, "deposit", "7"]);
    // Other vats can have lost their majority.
    let path = cluster.temporary_directory.path().join("backup");
    let errors = String::from_utf8(cluster.try_run(&["backup", path.to_str().unwrap()]).stderr).unwrap();
    let listed = errors.split_once("no backup was made").map_or("", |(_, cause)| cause.split_once('[').unwrap().1);
    assert!(listed.split([',', ']']).all(|id| id.trim() != timeline.to_string()), "{errors}");
    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let summary = cluster.run_json(&[
        "backup",
        path.to_str().unwrap(),
        "--salvage",
        "--omit-missing-timelines",
        "--include-cluster-key",
    ]);
    assert!(!summary["salvaged_timelines"].as_array().unwrap().contains(&json!(timeline)), "{summary}");
    let restored = restore_cluster(path.to_str().unwrap(), 1, &["--accept-salvage"]);
    assert_eq!(restored.run(&["query", &account, "getBalance"]), "77");
}

#[test]
fn a_salvage_does_not_skip_the_most_recent_replica_for_lack_of_a_permit() {
    let cluster = TestCluster::start(5);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    for timeline in 0..cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap() {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1,2,3,4,5"]);
    }
    cluster.run(&["cluster", "stop", "--node", "2"]);
    wait_until(|| cluster.find_leader(&account) == 1);
    cluster.run(&["call", &account, "deposit", "7"]);
    kill_nodes(&cluster, &[3, 4, 5]);
    cluster.try_run(&["cluster", "start", "--node", "2"]);
    wait_until(|| cluster.run_json(&["status"])["unavailable_timelines"][0] == 0);

    cluster.allow_node_salvage(2, &[]);
    let path = cluster.temporary_directory.path().join("salvage");
    cluster.assert_failure(&["backup", path.to_str().unwrap(), "--salvage"], "on the host of node=1");
    assert_eq!(query_salvaged_balance(&cluster, &account), "77");
}
