//! Dry runs and backfills, `vatline migration`, hotfixes and reverts.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
};

use serde_json::{Value as Json, json};

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const FIRST_MEMBERS: &str = "dollars = 5;";
/// It fails for the objects that meet `CONDITION`.
const SECOND_MEMBERS: &str = "cents = 0;
    static migrations = { 2() {
      if (CONDITION) throw new Error(`no price for item ${this.index}`);
      this.cents = 100 * (this as any).dollars; delete (this as any).dollars; this.steps.push('to cents');
    } };";
const REVERTED_MEMBERS: &str = "dollars = 0;
    static migrations = { 3() { this.dollars = (this as any).cents / 100; delete (this as any).cents; this.steps.push('to dollars'); } };";

/// Writes an application whose class `Item` has `members`, and returns its path.
fn write_items(cluster: &TestCluster, members: &str) -> String {
    let source = format!(
        "import {{ Persistent, create, type Ref }} from 'vatline';
         export class Item extends Persistent {{
           steps: string[] = []; {members}
           constructor(public index: number) {{ super(); }}
           read() {{ return [(this as any).dollars, (this as any).cents, ...this.steps].join(); }}
         }}
         export default class Root extends Persistent {{
           static queries = ['countValues'];
           items: Ref<Item>[] = [];
           async addVat(count: number) {{
             const near = await create(Item, [this.items.length], {{ newVat: true }});
             this.items.push(near);
             while (--count) this.items.push(await create(Item, [this.items.length], {{ near }}));
             return near;
           }}
           async countValues() {{
             const counts: Record<string, number> = {{}};
             for (const value of await Promise.all(this.items.map((item) => item.read()))) counts[value] = (counts[value] ?? 0) + 1;
             return counts;
           }}
         }}"
    );
    let path = tempfile::tempdir_in(&cluster.temporary_directory).unwrap().keep().join("app.ts");
    fs::write(&path, source).unwrap();
    path.to_str().unwrap().to_owned()
}

fn write_second_version(cluster: &TestCluster, failure_condition: &str) -> String {
    write_items(cluster, &SECOND_MEMBERS.replace("CONDITION", failure_condition))
}

/// Returns a cluster with 100 items in each of two vats, and an item of the second vat.
fn start_cluster(node_count: u16) -> (TestCluster, String) {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["deploy", &write_items(&cluster, FIRST_MEMBERS)]);
    cluster.run(&["call", "root", "addVat", "100"]);
    let item = cluster.run(&["call", "root", "addVat", "100"]);
    (cluster, item)
}

fn fetch_status(cluster: &TestCluster) -> Json {
    cluster.run_json(&["migration", "status"])
}

#[track_caller]
pub fn wait_until_stable(cluster: &TestCluster) {
    wait_until(|| fetch_status(cluster)["state"] == "stable");
}

fn count_values(cluster: &TestCluster) -> Json {
    cluster.run_json(&["query", "root", "countValues"])["result"].clone()
}

#[track_caller]
fn wait_for_failed_objects(cluster: &TestCluster) {
    let expected = json!([{"class_name": "Item", "remaining_count": 20, "current_count": 180}]);
    wait_until(|| {
        let status = fetch_status(cluster);
        status["classes"] == expected && status["failed_count"] == 20
    });
}

/// Leaves 10 items of each vat in the first version.
fn start_failing_backfill(cluster: &TestCluster) {
    cluster.run(&["deploy", "--check-limit=0", &write_second_version(cluster, "this.index % 10 === 9")]);
    wait_for_failed_objects(cluster);
}

#[test]
fn a_dry_run_stores_nothing_and_a_backfill_upgrades_idle_objects() {
    let (cluster, item) = start_cluster(3);
    cluster.assert_failure(&["deploy", &write_second_version(&cluster, "this.index === 137")], "no price for item 137");
    let path = write_second_version(&cluster, "false");
    let dry_run = cluster.run_json(&["deploy", "--check", &path])["dry_run"].clone();
    let sample = &dry_run["samples"][0];
    assert_eq!([&dry_run["checked_count"], &sample["before"]["dollars"], &sample["after"]["cents"]], [200, 5, 500]);
    let output = cluster.run(&["deploy", "--check", "--check-limit=7", &path]);
    assert!(output.contains("upgraded 14 objects") && output.contains("to cents"), "{output}");
    assert_eq!(count_values(&cluster), json!({"5,": 200}));

    assert_eq!(cluster.run_json(&["deploy", &path])["migration_state"], "backfilling");
    // This version has no step for the first one, so it is right only after the backfill.
    cluster.run(&["deploy", &write_items(&cluster, "cents = 0; static migrations = { 3() { this.cents++; } };")]);
    wait_until_stable(&cluster);
    assert!(cluster.run(&["inspect", &item]).contains("501"));
    assert_eq!(count_values(&cluster), json!({",501,to cents": 200}));
    assert!(cluster.run(&["status"]).contains("Migration         stable"));
}

#[test]
fn a_deploy_waits_for_failed_objects_until_a_hotfix_converts_them() {
    let (cluster, _) = start_cluster(1);
    start_failing_backfill(&cluster);
    let status = cluster.run(&["migration", "status"]);
    assert!(status.contains("180 of 200 objects, 20 failed") && status.contains("no price for item 199"), "{status}");
    wait_until(|| {
        let metrics = cluster.send_http(1, "GET", "/metrics", b"").unwrap().1;
        ["has_backfill 1", "backfill_remaining_object_count 20", "backfill_failed_object_count 20"]
            .iter()
            .all(|metric| metrics.contains(&format!("vatline_directory_{metric}\n")))
    });
    let path = write_second_version(&cluster, "false");
    cluster.assert_failure(&["deploy", "--timeout=1", &path], "remaining_count=20");
    let third_path = write_items(&cluster, "cents = 0; static migrations = { 3() { this.cents++; } };");
    thread::scope(|scope| {
        scope.spawn(|| cluster.run(&["deploy", "--timeout=120", &third_path]));
        cluster.run(&["deploy", "--hotfix", &path]);
    });
    wait_until_stable(&cluster);
    assert_eq!(count_values(&cluster), json!({",501,to cents": 200}));
}

#[test]
fn a_waiting_deploy_is_refused_after_a_revert_with_its_version() {
    let (cluster, _) = start_cluster(1);
    start_failing_backfill(&cluster);
    let path = write_items(&cluster, &REVERTED_MEMBERS.replace("/ 100", "/ 50"));
    let mut child = cluster.build_command(&["deploy", "--timeout=120", &path]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("Waiting for version 2")));
    cluster.run(&["deploy", "--revert", &write_items(&cluster, REVERTED_MEMBERS)]);
    let output = Vec::from_iter(lines).join("\n");
    assert!(!child.wait().unwrap().success() && output.contains("Item.version from 2 to 3"), "{output}");
    assert_eq!(fetch_status(&cluster)["deploy"], 3);
}

/// Deploys `members` with `option` while a vat with both generations is unavailable, and returns the final values.
fn repair_without_vat(option: &str, members: &str) -> Json {
    let (cluster, item) = start_cluster(5);
    let vat = cluster.run_json(&["locate", &item])["timeline"].clone();
    cluster.run(&["timeline", "move", "1", "--to", "1,2,3"]);
    cluster.run(&["timeline", "move", &vat.to_string(), "--to", "4,5,1"]);
    start_failing_backfill(&cluster);
    for node in ["4", "5"] {
        cluster.run(&["cluster", "stop", "--node", node]);
    }
    wait_until(|| fetch_status(&cluster)["unavailable_vats"].as_array().unwrap().contains(&vat));
    cluster.run(&["deploy", option, &write_items(&cluster, members)]);
    wait_until(|| fetch_status(&cluster)["classes"][0]["remaining_count"] == 0);
    cluster.assert_failure(&["deploy", "--timeout=1", &write_items(&cluster, members)], "unavailable");
    cluster.run(&["cluster", "start"]);
    wait_until_stable(&cluster);
    count_values(&cluster)
}

#[test]
fn a_vat_returns_after_a_hotfix() {
    let members = SECOND_MEMBERS.replace("CONDITION", "false").replace("to cents", "hotfix");
    assert_eq!(repair_without_vat("--hotfix", &members), json!({",500,to cents": 180, ",500,hotfix": 20}));
}

#[test]
fn a_vat_returns_after_a_revert() {
    assert_eq!(repair_without_vat("--revert", REVERTED_MEMBERS), json!({"5,,to cents,to dollars": 180, "5,": 20}));
}

#[test]
fn a_restored_backup_continues_its_backfill_or_its_pause() {
    let (cluster, _) = start_cluster(3);
    start_failing_backfill(&cluster);
    for (command, expected_state) in [("pause", "paused"), ("resume", "backfilling")] {
        assert_eq!(cluster.run_json(&["migration", command])["state"], expected_state);
        let backup_path = cluster.temporary_directory.path().join(command);
        cluster.run(&["backup", backup_path.to_str().unwrap()]);
        fs::copy(cluster.path.join("cluster.key"), backup_path.join("cluster.key")).unwrap();

        let restored = restore_cluster(backup_path.to_str().unwrap(), 1, &[]);
        assert_eq!(fetch_status(&restored)["state"], expected_state);
        let path = write_second_version(&restored, "false");
        restored.assert_failure(&["deploy", "--timeout=1", &path], "remaining_count=20");
        restored.run(&["migration", "resume"]);
        wait_for_failed_objects(&restored);
        restored.run(&["deploy", "--hotfix", &path]);
        wait_until_stable(&restored);
        assert_eq!(count_values(&restored), json!({",500,to cents": 200}));
    }
}

#[test]
fn a_migration_that_exceeds_the_limits_of_a_transaction_is_refused() {
    let cluster = TestCluster::start(1);
    let path = cluster.temporary_directory.path().join("app.ts");
    let write_catalog = |members: &str| {
        let imports = "import { Persistent, PersistentMap } from 'vatline';";
        let class =
            format!("export default class Catalog extends Persistent {{ {members} getName() {{ return 7; }} }}");
        fs::write(&path, [imports, &class].join("\n")).unwrap();
        path.to_str().unwrap()
    };
    let first_members = "listings = new PersistentMap<number, { price: number }>();
        add(start: number) { for (let id = start; id < start + 10_000; id++) this.listings.set(id, { price: 5 }); }";
    cluster.run(&["deploy", write_catalog(first_members)]);
    for start in (0..130_000).step_by(10_000) {
        cluster.run(&["call", "root", "add", &start.to_string(), "--timeout-ms=60000"]);
    }
    let second_members = "listings = new PersistentMap<number, { price: number; currency: string }>();
        static migrations = { async 2() {
          for (const [id, listing] of await this.listings.scan()) this.listings.set(id, { ...listing, currency: 'USD' });
        } };";
    cluster.assert_failure(&["deploy", "--timeout=120", write_catalog(second_members)], "limit_exceeded");
    assert_eq!(cluster.run(&["call", "root", "getName"]), "7");
}

#[test]
fn a_dry_run_counts_the_vats_that_a_migration_creates() {
    let cluster = TestCluster::start(1);
    let write_source = |version: u32, placement: &str| {
        let migration =
            format!("async 2() {{ for (let index = 0; index < 2049; index++) await create(User, [], {placement}); }}");
        let functions = if version == 2 { &*migration } else { "" };
        let source = format!(
            "import {{ Persistent, create, type Ref }} from 'vatline';
             export class User extends Persistent {{}}
             export default class Root extends Persistent {{
               static migrations = {{ {functions} }};
               near?: Ref<User>;
               async addUser() {{ this.near = await create(User, [], {{ newVat: true }}); }}
             }}"
        );
        let path = cluster.temporary_directory.path().join("app.ts");
        fs::write(&path, source).unwrap();
        path.to_str().unwrap().to_owned()
    };
    cluster.run(&["deploy", &write_source(1, "{}")]);
    cluster.run(&["call", "root", "addUser"]);
    cluster.assert_failure(&["deploy", &write_source(2, "{ newVat: true }")], "max_new_vat_count=2048");
    cluster.run(&["deploy", "--check", &write_source(2, "index ? { newVat: true } : { near: this.near }")]);
}
