//! A salvage of a replica that has missed a backfill.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use vatline_client::parse_token;

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const MIGRATION: &str =
    "static migrations = { 2() { this.cents = (this as any).dollars * 100; delete (this as any).dollars; } };";

/// Returns the path of an application whose class `Item` has `members`.
fn write_application(cluster: &TestCluster, name: &str, members: &str) -> String {
    let path = cluster.temporary_directory.path().join(name);
    let source = format!(
        "import {{ Persistent, create }} from 'vatline';
         export class Item extends Persistent {{ {members} }}
         export default class Root extends Persistent {{ async add() {{ return await create(Item, [], {{ newVat: true }}); }} }}"
    );
    fs::write(&path, source).unwrap();
    path.to_str().unwrap().to_owned()
}

#[test]
fn a_salvage_lists_the_objects_from_before_a_backfill_and_a_deploy_converts_them() {
    let cluster = TestCluster::start(5);
    let members = "cents = 0; read() { return this.cents; }";
    let first = write_application(&cluster, "first.ts", "dollars = 7; read() { return this.dollars; }");
    let migrating = write_application(&cluster, "migrating.ts", &format!("{members} {MIGRATION}"));
    let last = write_application(&cluster, "last.ts", &format!("{members} static version = 2;"));
    cluster.run(&["deploy", &first]);
    let item = cluster.run(&["call", "root", "add"]);
    let timeline = parse_token(&item).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3,4,5"]);
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "3,4,5"]);
    wait_until(|| cluster.find_leader(&item) == 3);
    assert_eq!(cluster.run(&["call", &item, "read"]), "7");
    cluster.run(&["cluster", "stop", "--node", "3"]);
    cluster.run(&["deploy", &migrating]);
    cluster.run(&["deploy", &last]);
    [4, 5].into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.try_run(&["cluster", "start", "--node", "3"]);
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        let timelines = status["unavailable_timelines"].as_array().unwrap();
        timelines.contains(&json!(timeline)) && !timelines.contains(&json!(0))
    });

    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let summary = cluster.run_json(&[
        "backup",
        path.to_str().unwrap(),
        "--salvage",
        "--omit-missing-timelines",
        "--include-cluster-key",
    ]);
    let expected = json!([{"generation": "Item", "object_count": 1, "timelines": [timeline]}]);
    assert_eq!(summary["salvage"]["unreadable_objects"], expected);
    let restored = restore_cluster(path.to_str().unwrap(), 1, &["--accept-salvage"]);
    restored.assert_failure(&["call", &item, "read"], "--convert 'Item=EARLIER.ts'");

    let conversion = format!("--convert=Item={first}");
    restored.assert_failure(&["deploy", &last, &format!("--convert=Item@2={first}")], "is the current generation");
    restored.assert_failure(&["deploy", &last, &format!("--convert=Other={first}")], "names no class");
    restored.assert_failure(&["deploy", &last, &conversion], "restore the deleted functions of Item.migrations");
    restored.assert_failure(&["deploy", &last, &conversion, "--accept-change=Item"], "dollars");
    restored.run(&["deploy", &migrating, &conversion, "--accept-change=Item"]);
    // This deploy waits for the backfill.
    restored.run(&["deploy", &last]);
    assert_eq!(restored.run(&["call", &item, "read"]), "700");
}
