//! Opens what release 0.2.0 left under load. `scripts/generate-killed-cluster-fixture.sh` describes it.

use std::{fs, path::Path, process::Command};

use serde_json::json;

use crate::{
    backup::restore_cluster,
    harness::{BINARY, TestCluster, reserve_ports, wait_until},
    lifecycle::Process,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/killed_cluster");
const NODE_COUNT: u16 = 9;
const FIXTURE_BASE_PORT: u16 = 7400;

fn unpack_fixture(release: &str) -> tempfile::TempDir {
    let (directory, path) = (tempfile::tempdir().unwrap(), format!("{FIXTURE_DIRECTORY}/release-{release}.tar.xz"));
    assert!(Command::new("tar").args(["-xJf", &path, "-C"]).arg(directory.path()).status().unwrap().success());
    directory
}

/// `serial_name` is the file with the highest serial that a client had received.
fn check_cluster(cluster: &TestCluster, fixture: &Path, serial_name: &str) {
    let read_file = |name| fs::read_to_string(fixture.join(name)).unwrap();
    let query_state =
        |token: &str| cluster.post(1, "/v1/query", json!({"ref": token, "method": "getState", "args": []}));
    let accounts = read_file("accounts");
    let accounts = Vec::from_iter(accounts.lines());
    // These messages must follow the pending ones.
    for pair in accounts[1..].chunks(2) {
        let call =
            json!({"ref": pair[0], "method": "buy", "args": [{"$ref": pair[1]}, {"$ref": accounts[0]}], "id": "last"});
        wait_until(|| cluster.post(1, "/v1/call", call.clone()).0 == 200);
    }
    let sum_reports = |name: &str| {
        let status = cluster.run_json(&["status"]);
        status["nodes"].as_array().unwrap().iter().map(|node| node["transactions"][name].as_u64()).sum::<Option<u64>>()
    };
    let mut totals = [0; 7];
    wait_until(|| {
        assert!(sum_reports("dead_letters_total") <= Some(0), "a message is out of order");
        totals = [0; 7];
        let is_complete = accounts.iter().map(|account| query_state(account)).all(|(status, body)| {
            let values = body["result"].as_array().into_iter().flatten();
            totals.iter_mut().zip(values).for_each(|(total, value)| *total += value.as_i64().unwrap());
            status == 200
        });
        let [.., sent_count, received_count, fired_count] = totals;
        is_complete && received_count.min(fired_count) >= sent_count && sum_reports("prepared_count") == Some(0)
    });
    let [_, last_serial, _, _, sent_count, ..] = totals;
    let serial_sum = last_serial * (last_serial + 1) / 2;
    assert_eq!(totals, [0, last_serial, serial_sum, serial_sum, sent_count, sent_count, sent_count]);
    assert!(last_serial - accounts.len() as i64 / 2 >= read_file(serial_name).trim().parse().unwrap());

    let codes =
        Vec::from_iter(read_file("refused-tokens").lines().map(|token| query_state(token).1["error"]["code"].clone()));
    assert_eq!(codes, ["invalid_reference", "invalid_reference", "reference_revoked"]);
}

/// Returns the stopped cluster, and the rest of the fixture.
fn install_cluster(release: &str) -> (TestCluster, tempfile::TempDir) {
    let (cluster, fixture) = (TestCluster::new(), unpack_fixture(release));
    fs::rename(fixture.path().join("cluster"), &cluster.path).unwrap();
    let base_port = reserve_ports(2 * NODE_COUNT);
    let node_files = (1..=NODE_COUNT).map(|node| format!("nodes/{node}/node.toml"));
    for path in node_files.chain(["client.json".into(), "founding.toml".into()]).map(|name| cluster.path.join(name)) {
        let text = (0..2 * NODE_COUNT).fold(fs::read_to_string(&path).unwrap(), |text, offset| {
            text.replace(&format!(":{}\"", FIXTURE_BASE_PORT + offset), &format!(":{}\"", base_port + offset))
        });
        fs::write(path, text).unwrap();
    }
    let nodes = Vec::from_iter((1..=NODE_COUNT).map(|id| {
        let (port, data_directory) = (base_port + 2 * id - 1, cluster.path.join(format!("nodes/{id}/data")));
        json!({"id": id, "http_address": format!("127.0.0.1:{port}"), "data_directory": data_directory})
    }));
    fs::write(cluster.path.join("cluster.json"), json!({"nodes": nodes}).to_string()).unwrap();
    (cluster, fixture)
}

#[test]
fn data_directories_of_the_second_release_open_whole() {
    let (cluster, fixture) = install_cluster("0.2.0");
    crate::disk_state::start_and_accept_killed_nodes(&cluster);
    check_cluster(&cluster, fixture.path(), "data.serial");
}

#[test]
fn a_node_of_the_second_release_that_lost_its_secrets_waits_until_it_has_them() {
    let (cluster, fixture) = install_cluster("0.2.0");
    let (node_path, saved_path) = (cluster.path.join("nodes/1"), fixture.path().join("secrets-1.json"));
    let is_waiting_after_start = || {
        let _process = Process(Command::new(BINARY).args(["node", "--config"]).arg(&node_path).spawn().unwrap());
        wait_until(|| cluster.send_http(1, "GET", "/health", b"").is_ok_and(|(status, _)| status == 200));
        cluster.send_http(1, "GET", "/ready", b"").unwrap().1.contains("lacks the cluster's current secrets")
    };
    fs::rename(node_path.join("secrets-1.json"), &saved_path).unwrap();
    // The first start upgrades the data directory.
    assert_eq!([is_waiting_after_start(), is_waiting_after_start()], [true; 2]);
    fs::rename(saved_path, node_path.join("secrets-1.json")).unwrap();
    fs::remove_file(node_path.join("data/secrets-version.json")).unwrap();
    assert!(!is_waiting_after_start());
}

#[test]
fn a_backup_of_the_second_release_opens_whole() {
    let fixture = unpack_fixture("0.2.0");
    let cluster = restore_cluster(fixture.path().join("backup").to_str().unwrap(), 3, &[]);
    check_cluster(&cluster, fixture.path(), "backup.serial");
}

#[test]
fn data_directories_of_the_fifth_release_open_whole_and_then_refuse_that_release() {
    let (cluster, fixture) = install_cluster("0.5.0");
    let read_version = || fs::read_to_string(cluster.path.join("nodes/1/data/cluster-version")).unwrap();
    assert_eq!(read_version().trim(), "2");
    crate::disk_state::start_and_accept_killed_nodes(&cluster);
    check_cluster(&cluster, fixture.path(), "data.serial");
    assert_eq!(read_version().trim(), vatline_model::SupportedVersions::THIS_RELEASE.oldest.to_string());
}

#[test]
fn a_backup_of_the_fifth_release_opens_whole() {
    let fixture = unpack_fixture("0.5.0");
    let cluster = restore_cluster(fixture.path().join("backup").to_str().unwrap(), 3, &[]);
    check_cluster(&cluster, fixture.path(), "backup.serial");
}
