//! Opens the tasks, jobs, indexes, idle vats, shards and archive of release 0.4.0; see `scripts/generate-features-fixture.sh`.

use std::{fs, path::Path, process::Command};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/features");

fn unpack_fixture() -> TempDir {
    let (directory, path) = (TempDir::new().unwrap(), format!("{FIXTURE_DIRECTORY}/release-0.4.0.tar.xz"));
    assert!(Command::new("tar").args(["-xJf", &path]).current_dir(&directory).status().unwrap().success());
    directory
}

/// Deploys the unchanged source while the job runs, and finishes all work.
fn check_cluster(cluster: &TestCluster, fixture: &Path) {
    fs::copy(fixture.join("root.token"), cluster.path.join("root.token")).unwrap();
    let call = |arguments: &[&str]| cluster.run_json(&[&["call"], arguments].concat())["result"].take();
    let queue = cluster.run(&["call", "root", "getQueue"]);
    cluster.run(&["deploy", &format!("{FIXTURE_DIRECTORY}/app.ts")]);

    let mut attempts = Vec::new();
    wait_until(|| {
        for task in call(&[&queue, "claimTasks", "64", "3600000"])["tasks"].as_array().unwrap() {
            let report = json!([{"id": task["id"], "attempt": task["attempt"], "outcome": {"status": "succeeded", "value": ""}}]);
            call(&[&queue, "reportTasks", &report.to_string()]);
            attempts.push((task["input"].as_u64().unwrap(), task["attempt"].as_u64().unwrap()));
        }
        call(&[&queue, "getTaskCount"]) == 0
    });
    attempts.sort_unstable();
    assert_eq!(attempts, [(1, 2), (2, 1)]);

    let mut state = Json::Null;
    wait_until(|| {
        state = call(&["root", "getState"]);
        state["progress"]["status"] != "running" && state["timerCount"] != 0 && state["outcomes"][2].is_string()
    });
    let expected = json!({
        "progress": {"status": "finished", "succeededCount": 20, "failedCount": 0},
        "visitCounts": vec![1; 20],
        "prices": Vec::from_iter(100..120),
        "outcomes": ["failed", "succeeded", "succeeded"],
        "timerCount": 1,
    });
    assert_eq!(state, expected);
}

fn start_stored_cluster() -> (TestCluster, TempDir) {
    let (cluster, fixture) = (TestCluster::new(), unpack_fixture());
    cluster.adopt_data_directories(fixture.path(), &[fixture.path().join("data")], "");
    let config_path = cluster.path.join("nodes/1/node.toml");
    fs::write(&config_path, format!("shard_count = 2\n{}", fs::read_to_string(&config_path).unwrap())).unwrap();
    crate::disk_state::start_and_accept_rollback(&cluster);
    (cluster, fixture)
}

#[test]
fn a_data_directory_of_the_fourth_release_opens_whole() {
    let (cluster, fixture) = start_stored_cluster();
    cluster.run(&["upgrade", "finalize"]);
    check_cluster(&cluster, fixture.path());
}

#[test]
fn a_deploy_keeps_the_classes_of_the_fourth_release_until_the_finalization() {
    let (cluster, fixture) = start_stored_cluster();
    fs::copy(fixture.path().join("root.token"), cluster.path.join("root.token")).unwrap();
    cluster.run(&["deploy", &format!("{FIXTURE_DIRECTORY}/app.ts")]);
    // Only the current class has this method.
    let queue = cluster.run(&["call", "root", "getQueue"]);
    let arguments = ["call", &queue, "reportUnclaimableTask", "\"id\"", "1"];
    cluster.assert_failure(&arguments, "method_not_allowed");
    cluster.run(&["upgrade", "finalize"]);
    check_cluster(&cluster, fixture.path());
    cluster.assert_failure(&arguments, "has not run");
}

#[test]
fn an_archive_of_the_fourth_release_recovers_whole() {
    let fixture = unpack_fixture();
    let path = fixture.path().display();
    let cluster =
        restore_cluster(&format!("{path}/backup"), 3, &[&format!("--archive={path}/archive"), "--until=latest"]);
    check_cluster(&cluster, fixture.path());
}
