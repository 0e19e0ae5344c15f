//! Unknown, damaged and missing files on all replicas at once.

use std::{fs, path::PathBuf};

use serde_json::json;

use crate::harness::{TestCluster, reserve_ports, wait_until};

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

/// Returns a running cluster of 3 nodes, and the path and the content of each permit.
fn start_and_copy_permits() -> (TestCluster, [(PathBuf, Vec<u8>); 3]) {
    let cluster = TestCluster::new();
    let base_port = reserve_ports(6).to_string();
    cluster.run(&["cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", "3", "--base-port", &base_port]);
    let paths = [1, 2, 3].map(|node| get_path(&cluster, node, "founding.permit"));
    let permits = paths.map(|path| (path.clone(), fs::read(path).unwrap()));
    cluster.run(&["cluster", "start"]);
    (cluster, permits)
}

/// With `is_reinstalled`, no trace of their use remains.
fn return_permits(permits: &[(PathBuf, Vec<u8>)], is_reinstalled: bool) {
    for (path, permit) in permits {
        fs::write(path, permit).unwrap();
        if is_reinstalled {
            fs::remove_file(path.with_added_extension("spent")).unwrap();
        }
    }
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
    let (cluster, permits) = start_and_copy_permits();
    let account = commit_payment(&cluster);
    stop_and_rename(&cluster, &[1, 2, 3], "data/active/state/current", "current");
    return_permits(&permits, true);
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

#[test]
fn permits_that_return_do_not_replace_the_cluster_with_an_empty_one() {
    let (cluster, permits) = start_and_copy_permits();
    let founding_timeline_count = cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap();
    let account = commit_payment(&cluster);
    let is_beyond_founding_map = |token: &String| {
        u64::from(vatline_client::parse_token(token).unwrap().reference.timeline.0) >= founding_timeline_count
    };
    let later_account =
        std::iter::repeat_with(|| cluster.run(&["call", "root", "openAccount", "Bo"])).find(is_beyond_founding_map);
    stop_and_rename(&cluster, &[1, 2, 3], "data", "unmounted");
    return_permits(&permits, false);
    assert_loss_is_reported(&cluster, &account);

    // These nodes cannot be told from new ones, so they start. They must not answer for the earlier cluster.
    return_permits(&permits, true);
    cluster.run(&["cluster", "start"]);
    let (status, body) = cluster.post(1, "/v1/outcome", json!({"ref": account, "id": "payment", "timeout_ms": 1000}));
    assert!(status != 200, "{body}");
    let repeat = json!({"ref": later_account, "method": "deposit", "args": [1], "timeout_ms": 500});
    let (status, body) = cluster.post(1, "/v1/call", repeat);
    assert!(status >= 500, "{body}");
    cluster.assert_failure(&["status"], "root.token");
    cluster
        .assert_failure(&["backup", cluster.temporary_directory.path().join("backup").to_str().unwrap()], "root.token");
    cluster.assert_failure(&["deploy", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/bank.ts")], "root.token");
    let old_root = fs::read_to_string(cluster.path.join("root.token")).unwrap();
    fs::remove_file(cluster.path.join("root.token")).unwrap();
    let new_root = cluster.deploy_bank();
    // One in 65,536 clusters draws the tag of its predecessor.
    let [old_id, new_id] =
        [&old_root, &new_root].map(|token| vatline_client::parse_token(token.trim()).unwrap().reference.object);
    if old_id.0[10..] != new_id.0[10..] {
        cluster.assert_failure(&["outcome", &account, "payment"], "another cluster");
        cluster.assert_failure(&["call", &account, "deposit", "7", "--id", "payment"], "another cluster");
        cluster.assert_failure(&["call", &cluster.open_account(5), "sendNote", &account, "paid"], "another cluster");
    }
    assert_eq!(cluster.run(&["query", &cluster.open_account(5), "getBalance"]), "5");

    stop_and_rename(&cluster, &[1, 2, 3], "unmounted", "data");
    assert_payment_is_committed(&cluster, &account);
}

#[test]
fn expired_permits_found_no_cluster_until_the_operator_extends_them() {
    for node_count in [1, 3] {
        let (cluster, base_port) = (TestCluster::new(), reserve_ports(2 * node_count).to_string());
        let count = node_count.to_string();
        cluster.run(&[
            "cluster",
            "init",
            "--hosts",
            "127.0.0.1",
            "--nodes-per-host",
            &count,
            "--base-port",
            &base_port,
        ]);
        let set_expiry_time = |time: &str| {
            for path in (1..=node_count).map(|node| get_path(&cluster, node.into(), "founding.permit")) {
                let permit = fs::read_to_string(&path).unwrap();
                fs::write(path, format!("{}expires_at={time}\r\n", permit.split_once("expires_at=").unwrap().0))
                    .unwrap();
            }
        };
        set_expiry_time("2020-01-01T00:00:00Z");
        for _ in 0..2 {
            cluster.assert_failure(&["cluster", "start"], REMEDY);
            assert!(cluster.read_node_log(1).contains("set a later time there"));
            cluster.run(&["cluster", "stop"]);
        }
        set_expiry_time("2999-01-01T00:00:00Z");
        cluster.run(&["cluster", "start"]);
        commit_payment(&cluster);
    }
}

#[test]
fn damaged_node_keeps_its_only_replicas_while_a_third_node_is_announced() {
    let cluster = TestCluster::start(2);
    let account = commit_payment(&cluster);
    cluster.run(&["node", "add", "--no-start", "--port", &reserve_ports(2).to_string()]);
    wait_until(|| get_path(&cluster, 2, "known-members.json").exists());
    stop_and_rename(&cluster, &[2], "data/active/state/current", "current");
    cluster.assert_failure(&["cluster", "start", "--node", "2"], "no other node has this data");
    stop_and_rename(&cluster, &[2], "current", "data/active/state/current");
    assert_payment_is_committed(&cluster, &account);
    wait_until(|| !get_path(&cluster, 2, "data/unreplicated").exists());
}

#[test]
fn known_members_of_an_earlier_release_are_kept_and_get_the_cluster_id() {
    let cluster = TestCluster::start(1);
    cluster.run(&["node", "add", "--no-start", "--port", &reserve_ports(2).to_string()]);
    let path = get_path(&cluster, 2, "known-members.json");
    let expected = fs::read_to_string(&path).unwrap();
    fs::write(&path, expected.replace("cluster_id", "unknown_field")).unwrap();
    cluster.run(&["cluster", "start"]);
    assert!(!cluster.read_node_log(2).contains("ignoring known members"));
    assert_eq!(fs::read_to_string(&path).unwrap(), expected);
}
