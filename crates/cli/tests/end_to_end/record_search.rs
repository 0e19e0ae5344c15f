//! A search by id denies a call only after it has reached every source of that call.

use crate::harness::{TestCluster, wait_until};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/record.ts");

#[test]
fn a_call_of_another_object_does_not_end_a_search_by_id() {
    let cluster = TestCluster::start(3);
    cluster.run(&["deploy", APPLICATION_PATH]);
    let period = cluster.run(&["call", "root", "openPeriod", "--id", "order"]);
    let timeline = cluster.run_json(&["locate", "root"])["timeline"].to_string();
    let read_first_node = || cluster.try_run(&["timeline", "turns", &timeline, "--node", "1"]).stdout;
    wait_until(|| String::from_utf8_lossy(&read_first_node()).contains("openPeriod"));
    for node in ["2", "3"] {
        cluster.run(&["cluster", "stop", "--node", node]);
    }
    cluster.assert_failure(&["record", &period, "--id", "order"], "may have further turns");
}

#[test]
fn a_search_by_id_denies_no_call_while_a_node_is_down() {
    let cluster = TestCluster::start(3);
    cluster.run(&["deploy", APPLICATION_PATH]);
    cluster.run(&["cluster", "stop", "--node", "3"]);
    cluster.run(&["call", "root", "openPeriod"]);
    cluster.assert_failure(&["record", "root", "--id", "unknown"], "may be incomplete");
    cluster.assert_failure(&["record", "--id", "unknown"], "may be incomplete");
}

#[test]
fn a_history_fails_if_a_stopped_node_may_have_its_first_turns() {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", APPLICATION_PATH]);
    let [location, key_path] = ["backup", "backup/cluster.key"]
        .map(|name| cluster.temporary_directory.path().join(name).to_str().unwrap().to_owned());
    cluster.run(&["backup", &location, "--include-cluster-key"]);
    // A backup has no turns, so the record of these nodes starts with a gap.
    let restored = crate::backup::restore_cluster(&location, 3, &["--cluster-key", &key_path]);
    restored.run(&["call", "root", "openPeriod"]);
    wait_until(|| restored.try_run(&["record", "root"]).status.success());
    restored.run(&["cluster", "stop", "--node", "3"]);
    wait_until(|| {
        let output = restored.try_run(&["record", "root"]);
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stdout).contains("openPeriod")
            && String::from_utf8_lossy(&output.stderr).contains("node=3 may have it")
    });
}
