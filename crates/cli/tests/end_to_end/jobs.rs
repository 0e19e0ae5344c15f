//! `vatline job`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::{
    backup::{get_backup_path, restore_cluster},
    harness::{TestCluster, wait_until},
};

fn start_bank(node_count: u16) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["deploy", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/test_api/jobs.ts")]);
    cluster
}

fn read_counts(cluster: &TestCluster) -> Json {
    cluster.run_json(&["query", "root", "getCounts"])["result"].clone()
}

#[test]
fn each_object_is_visited_once_although_the_leader_of_the_job_is_killed() {
    let cluster = start_bank(3);
    (0..6).for_each(|_| drop(cluster.run(&["call", "root", "openBranch", "100"])));
    let arguments = ["job", "run", "Account", "payInterest", "5", "--max-per-second=300", "--id=january"];
    let (leader, job) = (cluster.find_leader("root"), cluster.run(&arguments));
    wait_until(|| read_counts(&cluster)[0] != 0);
    cluster.signal_node(leader, Signal::KILL);
    let expected = json!({"job": job.trim(), "status": "finished", "succeeded_count": 600, "failed_count": 0});
    assert_eq!(cluster.run_json(&[&arguments[..], &["--wait"]].concat()), expected);
    assert_eq!(read_counts(&cluster), json!([600, 0]));
}

#[test]
fn a_job_reports_failures_and_retries_and_can_be_cancelled() {
    let cluster = start_bank(1);
    let account = cluster.run(&["call", "root", "openBranch", "3"]);
    cluster.assert_failure(&["job", "run", "Acount", "payInterest", "1"], "no class \"Acount\"");
    cluster.assert_failure(&["job", "run", "Account", "pay", "1"], "no public method \"pay\"");
    cluster.assert_failure(&["job", "run", "Account", "payInterest"], "amount");

    cluster.run(&["call", account.trim(), "setFrozen", "true"]);
    let job = cluster.run(&["job", "run", "Account", "payInterest", "1"]);
    cluster.assert_failure(&["job", "status", job.trim(), "--wait"], "failed_count=1");
    cluster.run(&["call", account.trim(), "setFrozen", "false"]);
    let listing = cluster.run(&["dead-letters", "list", "--filter=Account("]);
    let columns = Vec::from_iter(listing.lines().nth(1).unwrap().split_whitespace());
    cluster.run(&["dead-letters", "retry", columns[0], columns[1]]);
    wait_until(|| cluster.run(&["job", "status", job.trim()]).trim() == "finished: 3 succeeded, 0 failed");
    assert_eq!(read_counts(&cluster), json!([3, 0]));

    let job = cluster.run(&["job", "run", "Account", "payInterest", "1", "--max-per-second=0.001"]);
    assert_eq!(cluster.run_json(&["job", "cancel", job.trim(), "--wait"])["status"], "cancelled");
    cluster.assert_failure(&["job", "status", job.trim(), "--wait"], "the job was cancelled");
}

#[test]
fn jobs_update_an_index_through_a_move_a_failover_a_deploy_and_a_restore() {
    const TRACK_COUNT: usize = 120;
    let cluster = TestCluster::start(4);
    let deploy_version = |version: &str| {
        let (path, source) = (cluster.path.join("app.ts"), include_str!("../fixtures/test_api/repricing.ts"));
        fs::write(&path, source.replace("static version = 1", &format!("static version = {version}"))).unwrap();
        cluster.run(&["deploy", path.to_str().unwrap()]);
    };
    let start_job = || cluster.run(&["job", "run", "Track", "raisePrice", "--max-per-second=60"]);
    deploy_version("1");
    let index = cluster.run(&["call", "root", "createIndex", &TRACK_COUNT.to_string(), "40"]);
    let timeline = cluster.run_json(&["locate", &index])["timeline"].to_string();
    cluster.run(&["timeline", "move", &timeline, "--to=1,2,3"]);

    let mut jobs = vec![start_job()];
    cluster.run(&["timeline", "move", &timeline, "--to=2,3,4"]);
    jobs.push(start_job());
    cluster.signal_node(cluster.find_leader(&index), Signal::KILL);
    jobs.push(start_job());
    deploy_version("2");
    jobs.push(start_job());
    let backup_path = get_backup_path(&cluster, "backup");
    cluster.run(&["backup", &backup_path]);

    let expected_keys = Vec::from_iter((0..TRACK_COUNT).map(|number| json!([jobs.len(), 2 * number])));
    for cluster in [&cluster, &restore_cluster(&backup_path, 1, &[])] {
        for job in &jobs {
            assert_eq!(cluster.run_json(&["job", "status", job, "--wait"])["succeeded_count"], TRACK_COUNT);
        }
        // The last job has upgraded each track that the backfill has not.
        let page = cluster.run_json(&["query", &index, "listPage", r#"{"limit": 1000}"#]);
        let keys = page["result"]["items"].as_array().unwrap().iter().map(|item| item["key"].clone());
        assert_eq!(Vec::from_iter(keys), expected_keys);
    }
}
