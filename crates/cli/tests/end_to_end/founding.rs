//! Unknown, damaged and missing files on all replicas at once.

use std::{fs, path::PathBuf};

use serde_json::json;

use crate::harness::{TestCluster, reserve_ports};

const REMEDY: &str = "put their data directories back";

/// Returns the token of an account whose call with the id `payment` has committed.
fn commit_payment(cluster: &TestCluster) -> String {
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    cluster.run(&["call", &account, "deposit", "7", "--id", "payment"]);
    account
}

fn get_path(cluster: &TestCluster, node: u64, name: &str) -> PathBuf {
    cluster.path.join(format!("nodes/{node}/{name}"))
}

fn stop_and_rename(cluster: &TestCluster, nodes: &[u64], old_name: &str, new_name: &str) {
    cluster.run(&["cluster", "stop"]);
    for &node in nodes {
        let new_path = get_path(cluster, node, new_name);
        if new_path.exists() {
            fs::remove_dir_all(&new_path).unwrap();
        }
        fs::rename(get_path(cluster, node, old_name), new_path).unwrap();
    }
}

/// The second start finds the files that the first has left.
fn assert_loss_is_reported(cluster: &TestCluster, account: &str) {
    for _ in 0..2 {
        cluster.assert_failure(&["cluster", "start"], REMEDY);
        cluster.assert_failure(&["outcome", account, "payment"], "timeline_unavailable");
        cluster.run(&["cluster", "stop"]);
    }
}

fn assert_payment_is_committed(cluster: &TestCluster, account: &str) {
    cluster.run(&["cluster", "start"]);
    assert_eq!(cluster.run(&["outcome", account, "payment"]), "committed");
    assert_eq!(cluster.run(&["query", account, "getBalance"]), "77");
    assert_eq!(cluster.run_json(&["status"])["lost_timelines"], json!([]));
}

#[test]
fn an_unknown_file_on_every_node_changes_nothing() {
    let cluster = TestCluster::start(3);
    let account = commit_payment(&cluster);
    cluster.run(&["cluster", "stop"]);
    (1..=3).for_each(|node| fs::write(get_path(&cluster, node, "data/active/state/tables/.nobackup"), "").unwrap());
    assert_payment_is_committed(&cluster, &account);
}

#[test]
fn damage_on_every_node_founds_no_cluster_even_with_copies_of_the_permits() {
    let cluster = TestCluster::new();
    let base_port = reserve_ports(6).to_string();
    cluster.run(&["cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", "3", "--base-port", &base_port]);
    let permit_paths = [1, 2, 3].map(|node| get_path(&cluster, node, "founding.permit"));
    let permits = permit_paths.each_ref().map(|path| fs::read(path).unwrap());
    cluster.run(&["cluster", "start"]);
    let account = commit_payment(&cluster);
    stop_and_rename(&cluster, &[1, 2, 3], "data/active/state/current", "current");
    permit_paths.iter().zip(permits).for_each(|(path, permit)| fs::write(path, permit).unwrap());
    assert_loss_is_reported(&cluster, &account);

    stop_and_rename(&cluster, &[1, 2, 3], "data/damaged-1", "data/active");
    stop_and_rename(&cluster, &[1, 2, 3], "current", "data/active/state/current");
    assert_payment_is_committed(&cluster, &account);
}

#[test]
fn missing_data_directories_found_no_cluster() {
    for (founder_count, node_count) in [(1, 1), (3, 3), (1, 2)] {
        let cluster = TestCluster::start(founder_count);
        assert!(founder_count > 1 || !get_path(&cluster, 1, "founding.permit").exists());
        let account = commit_payment(&cluster);
        for _ in founder_count..node_count {
            cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
        }
        let nodes: Vec<u64> = (1..=node_count.into()).collect();
        stop_and_rename(&cluster, &nodes, "data", "unmounted");
        assert_loss_is_reported(&cluster, &account);
        stop_and_rename(&cluster, &nodes, "unmounted", "data");
        assert_payment_is_committed(&cluster, &account);
    }
}

#[test]
fn a_vat_that_has_lost_all_disks_is_not_created_again() {
    let cluster = TestCluster::start(9);
    let account = commit_payment(&cluster);
    let location = cluster.run_json(&["locate", &account]);
    let nodes: Vec<u64> = serde_json::from_value(location["replicas"].clone()).unwrap();
    stop_and_rename(&cluster, &nodes, "data", "unmounted");
    cluster.assert_failure(&["cluster", "start"], REMEDY);
    assert!(cluster.run(&["status"]).contains(REMEDY));
    assert_loss_is_reported(&cluster, &account);
    stop_and_rename(&cluster, &nodes, "unmounted", "data");
    assert_payment_is_committed(&cluster, &account);
}
