//! Nodes as the container image runs them: through its entry point, from a configuration that they do not change.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::{Child, Command},
};

use serde_json::json;

use crate::harness::{BINARY, TestCluster, reserve_ports, wait_until};

const ENTRY_POINT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/entrypoint.sh");
const COPY_CONFIG_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/chart/files/copy-config.sh");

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

/// Returns a copy of the cluster directory, which like a Secret does not follow the rotations.
fn copy_secrets(cluster: &TestCluster) -> TestCluster {
    let secrets = TestCluster::new();
    assert!(Command::new("cp").arg("-r").args([&cluster.path, &secrets.path]).status().unwrap().success());
    secrets
}

fn start_container_cluster() -> (TestCluster, TestCluster, [Option<Pod>; 3]) {
    let (cluster, base_port) = (TestCluster::new(), reserve_ports(6).to_string());
    cluster.run(&["cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", "3", "--base-port", &base_port]);
    let secrets = copy_secrets(&cluster);
    let pods = [1, 2, 3].map(|node| Some(start_pod(&secrets, node)));
    (1..=3).for_each(|node| wait_until_ready(&cluster, node));
    (cluster, secrets, pods)
}

/// Runs the entry point of node 1 with `true` as its binary, and `text` in the mounted file `name`. Returns the node's copy.
fn import_file(cluster: &TestCluster, name: &str, text: &str) -> Option<String> {
    let (mounted_config, volume) = (cluster.path.join("nodes/1"), get_volume(cluster, 1));
    if !mounted_config.exists() {
        fs::create_dir_all(&mounted_config).unwrap();
        symlink("/bin/true", cluster.path.join("vatline")).unwrap();
    }
    fs::write(mounted_config.join(name), text).unwrap();
    let mut command = Command::new(ENTRY_POINT);
    command.env("PATH", format!("{}:{}", cluster.path.display(), std::env::var("PATH").unwrap()));
    command.env("VATLINE_VOLUME", &volume).env("VATLINE_MOUNTED_CONFIG", mounted_config);
    assert!(command.status().unwrap().success());
    fs::read_to_string(volume.join("config").join(name)).ok()
}

#[test]
fn the_entry_point_imports_secrets_unless_the_stored_ones_are_newer() {
    let cluster = TestCluster::new();
    let format_secrets = |cluster_id: &str, version: u64, identity: &str| {
        let document = json!({ "version": version }).to_string();
        json!({ "cluster_id": cluster_id, "secrets": { "document": document }, "identity": identity }).to_string()
    };
    let mut expected = String::new();
    for (cluster_id, version, identity, is_imported) in
        [("a1", 9, "", true), ("a1", 10, "", true), ("a1", 9, "", false), ("a1", 10, "new", true), ("b2", 1, "", true)]
    {
        let text = format_secrets(cluster_id, version, identity);
        if is_imported {
            expected.clone_from(&text);
        }
        assert_eq!(import_file(&cluster, "secrets-1.json", &text).unwrap(), expected);
    }
    assert_eq!(import_file(&cluster, "secrets-1.json", "").unwrap(), expected);
}

#[test]
fn the_entry_point_imports_each_change_of_the_known_members_once() {
    let (cluster, name) = (TestCluster::new(), "known-members.json");
    let stored_path = get_volume(&cluster, 1).join("config").join(name);
    import_file(&cluster, "node.toml", "");
    for text in ["first", "second"] {
        fs::write(&stored_path, "stored").unwrap();
        assert_eq!(import_file(&cluster, name, text).unwrap(), text);
        fs::write(&stored_path, "stored").unwrap();
        assert_eq!(import_file(&cluster, name, text).unwrap(), "stored");
    }
    // A volume of release 0.4.0 has no copy of the mounted file.
    fs::remove_file(stored_path.with_added_extension("mounted")).unwrap();
    assert_eq!(import_file(&cluster, name, "second").unwrap(), "stored");
}

#[test]
fn the_entry_point_imports_a_permit_unless_that_of_its_cluster_is_spent() {
    let (cluster, name) = (TestCluster::new(), "founding.permit");
    for text in ["cluster_id=a\nexpires_at=1\n", "cluster_id=a\nexpires_at=2\n"] {
        assert_eq!(import_file(&cluster, name, text).unwrap(), text);
    }
    let stored_path = get_volume(&cluster, 1).join("config").join(name);
    fs::rename(&stored_path, stored_path.with_added_extension("spent")).unwrap();
    assert_eq!(import_file(&cluster, name, "cluster_id=a\nexpires_at=3\n"), None);
    assert_eq!(import_file(&cluster, name, "cluster_id=b\n").unwrap(), "cluster_id=b\n");
}

#[test]
fn a_pod_that_missed_a_rotation_rejoins_with_new_secrets_and_ignores_older_ones() {
    let (cluster, secrets, mut pods) = start_container_cluster();
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    cluster.run(&["rotate", "operator-credential"]);
    let mount_secrets = |node: u64| {
        let path = format!("nodes/{node}/secrets-{node}.json");
        fs::copy(cluster.path.join(&path), secrets.path.join(&path)).unwrap();
    };
    mount_secrets(1);
    pods[2] = None;
    cluster.run(&["rotate", "certificates", "--force"]);
    mount_secrets(3);
    pods[2] = Some(start_pod(&secrets, 3));
    wait_until_ready(&cluster, 3);
    (pods[0], pods[1]) = (None, None);
    pods[0] = Some(start_pod(&secrets, 1));
    wait_until_ready(&cluster, 1);
    assert_eq!(cluster.run(&["call", &account, "getBalance"]), "70");
}

#[test]
fn the_chart_copies_the_configuration_of_a_single_volume_once() {
    let (cluster, secrets, mut pods) = start_container_cluster();
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    cluster.run(&["rotate", "certificates"]);
    let run_script = |arguments: [&Path; 2]| {
        assert!(Command::new("sh").arg(COPY_CONFIG_SCRIPT).args(arguments).status().unwrap().success());
    };
    let compare_directories = |directories: [&Path; 2]| {
        Command::new("diff").args(["-rq", "-x", ".initialized"]).args(directories).status().unwrap().success()
    };
    for (node, pod) in (1..).zip(&mut pods) {
        *pod = None;
        let [config, hidden_config, witness_volume] =
            ["config", "hidden-config", "witness"].map(|name| get_volume(&secrets, node).join(name));
        // The link stands for the mount, which hides the directory of the data volume.
        fs::rename(&config, &hidden_config).unwrap();
        fs::create_dir(&witness_volume).unwrap();
        symlink(&witness_volume, &config).unwrap();
        run_script([&hidden_config, &witness_volume]);
        assert!(compare_directories([&hidden_config, &witness_volume]));
        *pod = Some(start_pod(&secrets, node));
        wait_until_ready(&cluster, node);
        assert_eq!(cluster.call(node, &account, "deposit", json!([1])).0, 200);

        fs::write(hidden_config.join("log-witness/outdated"), "").unwrap();
        run_script([&hidden_config, &witness_volume]);
        assert!(!witness_volume.join("log-witness/outdated").exists());
    }
    assert_eq!(cluster.run(&["call", &account, "getBalance"]), "73");
}
