//! Nodes as the container image runs them: through its entry point, from a configuration that they do not change.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command},
};

use serde_json::json;

use crate::harness::{BINARY, TestCluster, reserve_ports, wait_until};

const ENTRY_POINT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/entrypoint.sh");

struct Pod(Child);

impl Drop for Pod {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn get_volume(cluster: &TestCluster, node: u64) -> PathBuf {
    cluster.temporary_directory.path().join(format!("volume-{node}"))
}

fn start_pod(cluster: &TestCluster, node: u64) -> Pod {
    let search_path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut command = Command::new(ENTRY_POINT);
    command.env("PATH", search_path).env("VATLINE_VOLUME", get_volume(cluster, node)).env("VATLINE_SHARDS", "2");
    Pod(command.env("VATLINE_MOUNTED_CONFIG", cluster.path.join(format!("nodes/{node}"))).spawn().unwrap())
}

fn wait_until_ready(cluster: &TestCluster, node: u64) {
    wait_until(|| cluster.send_http(node, "GET", "/ready", b"").is_ok_and(|(status, _)| status == 200));
}

#[test]
fn pods_are_rescheduled_after_a_rotation_with_old_or_new_secrets() {
    let (cluster, base_port) = (TestCluster::new(), reserve_ports(6).to_string());
    cluster.run(&["cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", "3", "--base-port", &base_port]);
    // Like a Secret, this copy does not follow the rotations.
    let secrets = TestCluster::new();
    assert!(Command::new("cp").arg("-r").args([&cluster.path, &secrets.path]).status().unwrap().success());
    let list_files =
        || Vec::from_iter(fs::read_dir(secrets.path.join("nodes/1")).unwrap().map(|entry| entry.unwrap().path()));
    let (initial_files, mut pods) = (list_files(), [1, 2, 3].map(|node| Some(start_pod(&secrets, node))));
    (1..=3).for_each(|node| wait_until_ready(&cluster, node));
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    cluster.run(&["rotate", "certificates"]);
    cluster.run(&["rotate", "operator-credential"]);
    for (node, pod) in (1..).zip(&mut pods) {
        *pod = None;
        assert_eq!(cluster.call(node % 3 + 1, &account, "deposit", json!([1])).0, 200);
        *pod = Some(start_pod(&secrets, node));
        wait_until_ready(&cluster, node);
        assert!(!get_volume(&secrets, node).join("config/founding.permit").exists());
    }
    assert_eq!(list_files(), initial_files);

    pods[0] = None;
    pods[0] = Some(start_pod(&cluster, 1));
    wait_until_ready(&cluster, 1);
    (pods[1], pods[2]) = (None, None);
    pods[2] = Some(start_pod(&secrets, 3));
    wait_until_ready(&cluster, 3);
    assert_eq!(cluster.run(&["call", &account, "getBalance"]), "73");
}
