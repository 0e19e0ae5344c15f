//! `vatline job`.

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::harness::{TestCluster, wait_until};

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
fn the_token_of_a_job_allows_no_internal_method() {
    let cluster = start_bank(1);
    cluster.run(&["call", "root", "openBranch", "3"]);
    let job = cluster.run(&["job", "run", "Account", "payInterest", "1", "--wait"]);
    cluster.assert_failure(&["call", &job, "addResults", "1000", "0"], "method_not_allowed");
    cluster.assert_failure(&["call", &job, "createFacet"], "method_not_allowed");
    let argument = json!({"$ref": job}).to_string();
    for is_message in ["false", "true"] {
        let forward_call =
            |method, arguments| ["call", "root", "forwardCall", &argument, method, arguments, is_message];
        cluster.assert_failure(&forward_call("addResults", "[1000, 0]"), "method_not_allowed");
        cluster.run(&forward_call("cancelJob", "[]"));
    }
    assert_eq!(cluster.run(&["job", "status", &job]), "finished: 3 succeeded, 0 failed");
}

#[test]
fn a_job_learns_of_a_discarded_visit_and_of_a_failed_step() {
    // The 64 messages of a batch each have the name of the method, and together exceed the limit of writes.
    let (cluster, long_name) = (TestCluster::start(1), "m".repeat(400_000));
    let source = format!(
        "import {{ Persistent, create, startJob }} from 'vatline';
        export class Item extends Persistent {{ {long_name}() {{}} fail() {{ throw new Error('on purpose'); }} }}
        export default class Root extends Persistent {{
          async createItems(count: number) {{ for (let index = 0; index < count; index++) await create(Item, []); }}
          startLongJob() {{ return startJob(this, Item, 'm'.repeat(400_000) as never, [] as never); }}
        }}"
    );
    let path = cluster.temporary_directory.path().join("app.ts");
    std::fs::write(&path, source).unwrap();
    cluster.run(&["deploy", path.to_str().unwrap()]);

    cluster.run(&["call", "root", "createItems", "1"]);
    cluster.assert_failure(&["job", "run", "Item", "fail", "--wait"], "failed_count=1");
    let listing = cluster.run(&["dead-letters", "list"]);
    let columns = Vec::from_iter(listing.lines().nth(1).unwrap().split_whitespace());
    let cursor = columns.iter().find(|column| column.starts_with("1/")).unwrap();
    cluster.run(&["dead-letters", "discard", columns[0], columns[1]]);
    wait_until(|| cluster.run(&["record", cursor]).contains("discardVisit"));

    cluster.run(&["call", "root", "createItems", "200"]);
    let job = cluster.run(&["call", "root", "startLongJob"]);
    cluster.assert_failure(&["job", "status", &job, "--wait"], "a step of the job has failed");
    let progress = cluster.run_json(&["job", "status", &job]);
    assert!(progress["error"].as_str().unwrap().starts_with("runBatch: limit_exceeded"), "{progress}");
    assert!(cluster.run(&["dead-letters", "list", "--filter=retryStep"]).contains("runBatch"));
    assert_eq!(cluster.run_json(&["job", "cancel", &job, "--wait"])["status"], "cancelled");
}
