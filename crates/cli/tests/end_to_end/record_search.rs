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
