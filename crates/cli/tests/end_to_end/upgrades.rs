//! Deploys that change classes with stored objects.

use std::{fs, process::Command, thread};

use serde_json::{Value as Json, json};

use crate::{backup::restore_cluster, harness::TestCluster};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/upgrades/release-0.1.0.tar.gz");
const RELEASED_SOURCE: &str = include_str!("../fixtures/upgrades/second.ts");

/// Returns the path of the file.
fn write_source(cluster: &TestCluster, name: &str, source: &str) -> String {
    let path = cluster.temporary_directory.path().join(name);
    fs::write(&path, source).unwrap();
    path.to_str().unwrap().to_owned()
}

/// Writes an application whose class `Item` has `members`.
fn write_items(cluster: &TestCluster, name: &str, members: &str) -> String {
    let source = format!(
        "import {{ Persistent, create, type Ref }} from 'vatline';
         export class Tag extends Persistent {{ read() {{ return 'tag'; }} }}
         export class Item extends Persistent {{ {members} read() {{ return {{ ...this }}; }} }}
         export default class Root extends Persistent {{
           items: Ref<Item>[] = [];
           async fill(count: number) {{
             while (count--) this.items.push(await create(Item, [], {{ newVat: count % 25 === 0 }}));
           }}
           read() {{ return Promise.all(this.items.map((item) => item.read())); }}
         }}"
    );
    write_source(cluster, name, &source)
}

fn read_object(cluster: &TestCluster, command: &str, token: &str) -> Json {
    cluster.run_json(&[command, token, "read"])["result"].clone()
}

#[test]
fn a_query_shows_the_upgraded_values_that_later_calls_see() {
    let cluster = TestCluster::start(3);
    cluster.run(&["deploy", &write_items(&cluster, "app.ts", "")]);
    cluster.run(&["call", "root", "fill", "100"]);
    let members = "static version = 2; id = Math.random(); tag?: Ref<Tag>; async migrate() { BODY }";

    cluster.run(&["deploy", &write_items(&cluster, "app.ts", &members.replace("BODY", "throw new Error('faulty');"))]);
    cluster.assert_failure(&["query", "root", "read"], "faulty");

    let members = members.replace("BODY", "this.tag = await create(Tag, []);");
    cluster.run(&["deploy", &write_items(&cluster, "app.ts", &members)]);
    let items = read_object(&cluster, "query", "root");
    assert_eq!(items.as_array().unwrap().len(), 100);
    assert_eq!(read_object(&cluster, "query", items[99]["tag"]["$ref"].as_str().unwrap()), "tag");
    assert_eq!(read_object(&cluster, "query", "root"), items);
    assert_eq!(read_object(&cluster, "call", "root"), items);
}

#[test]
fn a_deploy_names_a_rollback() {
    let cluster = TestCluster::start(1);
    let second = "static version = 2; fee = 0; migrate() { this.fee = 1; }";
    for (members, is_rollback) in
        [("", false), (second, false), ("static version = 2;", true), ("static version = 3;", false)]
    {
        let output = cluster.try_run(&["deploy", &write_items(&cluster, "app.ts", members)]);
        let messages = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{messages}");
        assert_eq!(messages.contains("Item is rolled back to version 1"), is_rollback, "{messages}");
    }
}

#[test]
fn a_check_changes_nothing_and_one_of_two_conflicting_deploys_is_refused() {
    let cluster = TestCluster::start(3);
    let first_path = write_items(&cluster, "app.ts", "sold = true;");
    assert_eq!(cluster.run_json(&["deploy", "--check", &first_path]), json!({"version": 1}));
    cluster.run(&["deploy", &first_path]);
    let renamed_path = write_items(&cluster, "app.ts", "isSold = false;");
    assert_eq!(cluster.run_json(&["deploy", "--check", &renamed_path]), json!({"version": 2}));
    cluster.run(&["call", "root", "fill", "1"]);
    cluster.assert_failure(&["deploy", "--check", &renamed_path], "removes Item.sold and adds Item.isSold");
    cluster.assert_failure(&["deploy", &renamed_path], "set `static version = 2` in Item");

    let paths = [("a.ts", "sold = true; note = 0;"), ("b.ts", "sold = true; note = '';")]
        .map(|(name, members)| write_items(&cluster, name, members));
    let outputs = thread::scope(|scope| {
        let deploys = paths.each_ref().map(|path| scope.spawn(|| cluster.try_run(&["deploy", path])));
        deploys.map(|deploy| deploy.join().unwrap())
    });
    assert_eq!(outputs.iter().filter(|output| output.status.success()).count(), 1, "{outputs:?}");
    assert_eq!(cluster.run_json(&["status"])["deploy"], 2);
}

#[test]
fn objects_of_the_first_release_finish_their_migrations_exactly_once() {
    let directory = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["-xzf", FIXTURE_PATH]).current_dir(&directory).status().unwrap().success());
    let [root, outdated, current] = ["root", "first", "second"]
        .map(|name| fs::read_to_string(directory.path().join(format!("{name}.token"))).unwrap().trim().to_owned());
    let restore = || restore_cluster(directory.path().join("backup").to_str().unwrap(), 1, &[]);
    assert_eq!(read_object(&restore(), "query", &outdated), json!([["Base 1", "Root 1"], 5]));

    let cluster = restore();
    for (old_text, new_text, expected) in [
        ("sold =", "isSold =", "removes Root.sold and adds Root.isSold"),
        ("sold = false", "sold = 0", "Root.sold changes from"),
        ("Counter(0)", "Counter(0, { min: 0 })", "Root.balance changes from Counter to Counter with { min: 0 }"),
        ("max: 1000", "max: 9", "Root.#stock changes from Counter with { min: 0, max: 1000 }"),
        ("new PersistentMap", "new Map", "Root.prices changes from PersistentMap"),
        ("protected migrate", "protected unused", "removes the migration of Root to version 2"),
    ] {
        let path = write_source(&cluster, "app.ts", &RELEASED_SOURCE.replace(old_text, new_text));
        cluster.assert_failure(&["deploy", &path], "deploy the unchanged source first");
        cluster.assert_failure(&["deploy", "--accept-changed-source", &path], expected);
    }
    cluster.run(&["deploy", &write_source(&cluster, "app.ts", RELEASED_SOURCE)]);
    assert_eq!(read_object(&cluster, "call", &root), json!([["Base 1", "Root 1"], 5]));
    let source = RELEASED_SOURCE.replacen("version = 2", "version = 3", 1);
    cluster.run(&["deploy", &write_source(&cluster, "app.ts", &source)]);
    assert_eq!(read_object(&cluster, "call", &root), json!([["Base 1", "Root 1", "Base 2"], 5]));
    assert_eq!(read_object(&cluster, "call", &outdated), json!([["Base 1", "Root 1"], 5]));
    assert_eq!(read_object(&cluster, "call", &current), json!([["Base 2"], 5]));
}

#[test]
fn a_query_in_the_only_running_slot_commits_its_upgrades() {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", &write_items(&cluster, "app.ts", "")]);
    cluster.run(&["call", "root", "fill", "2"]);
    cluster.run(&["deploy", &write_items(&cluster, "app.ts", "static version = 2; id = 1; migrate() { this.id++; }")]);
    cluster.restart_with_setting(1, "execution.max_running_transactions = 1");
    assert_eq!(read_object(&cluster, "query", "root"), json!([{"id": 2}, {"id": 2}]));
}
