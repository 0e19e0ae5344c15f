//! Opens the tasks, jobs, indexes, idle vats, shards and archive of releases 0.4.0 and 0.5.0; see `scripts/generate-features-fixture.sh`.

use std::{fs, path::Path, process::Command};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/features");

fn unpack_fixture(release: &str) -> TempDir {
    let (directory, path) = (TempDir::new().unwrap(), format!("{FIXTURE_DIRECTORY}/release-{release}.tar.xz"));
    assert!(Command::new("tar").args(["-xJf", &path]).current_dir(&directory).status().unwrap().success());
    directory
}

/// Deploys the unchanged source while the job runs, and finishes all work.
fn check_cluster(cluster: &TestCluster, fixture: &Path, expected_outcomes: &[&str]) {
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
        state["progress"]["status"] != "running"
            && state["timerCount"] != 0
            && state["outcomes"][expected_outcomes.len() - 1].is_string()
    });
    let expected = json!({
        "progress": {"status": "finished", "succeededCount": 20, "failedCount": 0},
        "visitCounts": vec![1; 20],
        "prices": Vec::from_iter(100..120),
        "outcomes": expected_outcomes,
        "timerCount": 1,
    });
    assert_eq!(state, expected);
}

fn check_data_directory(release: &str, expected_outcomes: &[&str]) {
    let (cluster, fixture) = (TestCluster::new(), unpack_fixture(release));
    cluster.adopt_data_directories(fixture.path(), &[fixture.path().join("data")], "");
    let config_path = cluster.path.join("nodes/1/node.toml");
    fs::write(&config_path, format!("shard_count = 2\n{}", fs::read_to_string(&config_path).unwrap())).unwrap();
    crate::disk_state::start_and_accept_rollback(&cluster);
    check_cluster(&cluster, fixture.path(), expected_outcomes);
}

fn check_archive(release: &str, expected_outcomes: &[&str]) {
    let fixture = unpack_fixture(release);
    let path = fixture.path().display();
    let cluster =
        restore_cluster(&format!("{path}/backup"), 3, &[&format!("--archive={path}/archive"), "--until=latest"]);
    check_cluster(&cluster, fixture.path(), expected_outcomes);
}

#[test]
fn a_data_directory_of_the_fourth_release_opens_whole() {
    check_data_directory("0.4.0", &["failed", "succeeded", "succeeded"]);
}

#[test]
fn an_archive_of_the_fourth_release_recovers_whole() {
    check_archive("0.4.0", &["failed", "succeeded", "succeeded"]);
}

#[test]
fn a_data_directory_of_the_fifth_release_opens_whole() {
    check_data_directory("0.5.0", &["succeeded"; 2]);
}

#[test]
fn an_archive_of_the_fifth_release_recovers_whole() {
    check_archive("0.5.0", &["succeeded"; 2]);
}
