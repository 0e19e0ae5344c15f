//! Decides the attempts that release 0.1.0 had in flight. `scripts/generate-undecided-fixture.sh` describes them.

use std::{fs, path::Path, process::Command};

use serde_json::json;

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/undecided/release-0.1.0.tar.xz");
const NODE_COUNT: u16 = 24;

fn unpack_fixture(cluster: &TestCluster) -> &Path {
    let path = cluster.temporary_directory.path();
    assert!(Command::new("tar").args(["-xJf", FIXTURE_PATH, "-C"]).arg(path).status().unwrap().success());
    path
}

/// `serial_name` is the file with the highest serial that a client had received.
fn check_decisions(cluster: &TestCluster, fixture: &Path, serial_name: &str) {
    let mut totals = [0; 4];
    for account in fs::read_to_string(fixture.join("accounts")).unwrap().lines() {
        wait_until(|| {
            let (status, body) =
                cluster.post(1, "/v1/query", json!({"ref": account, "method": "getState", "args": []}));
            let values = body["result"].as_array().into_iter().flatten();
            totals.iter_mut().zip(values).for_each(|(total, value)| *total += value.as_i64().unwrap());
            status == 200
        });
    }
    let [balance, last_serial, bought_sum, sold_sum] = totals;
    let expected_sum = last_serial * (last_serial + 1) / 2;
    assert_eq!([balance, bought_sum, sold_sum], [0, expected_sum, expected_sum]);
    assert!(last_serial >= fs::read_to_string(fixture.join(serial_name)).unwrap().trim().parse().unwrap());

    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        let mut reports = status["nodes"].as_array().unwrap().iter().map(|node| &node["transactions"]);
        reports.all(|report| report["prepared_count"] == 0 && report["acceptor_record_count"] == 0)
    });
    let logs: String = (1..=NODE_COUNT).map(|node| cluster.read_node_log(node.into())).collect();
    for kind in ["is_committed=true is_amended=true", "is_committed=true is_amended=false", "is_committed=false"] {
        println!("{kind}: decision_count={}", logs.matches(kind).count());
        assert!(logs.contains(kind), "the fixture had no undecided attempt with {kind}");
    }
}

#[test]
fn attempts_in_the_data_directories_of_a_killed_cluster_are_decided() {
    let cluster = TestCluster::new();
    let fixture = unpack_fixture(&cluster);
    let data_paths: Vec<_> = (1..=NODE_COUNT).map(|node| fixture.join(format!("data-{node}"))).collect();
    cluster.adopt_data_directories(fixture, &data_paths, "");
    crate::disk_state::start_and_accept_killed_nodes(&cluster);
    check_decisions(&cluster, fixture, "data.serial");
}

#[test]
fn attempts_in_a_backup_are_decided() {
    let directory = TestCluster::new();
    let fixture = unpack_fixture(&directory);
    check_decisions(&restore_cluster(fixture.join("backup").to_str().unwrap(), 3, &[]), fixture, "backup.serial");
}
