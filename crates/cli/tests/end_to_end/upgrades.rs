//! Deploys that change classes with stored objects.

use std::{fs, process::Command, thread};

use serde_json::{Value as Json, json};

use crate::{backup::restore_cluster, harness::TestCluster, migrations::wait_until_stable};

const RELEASED_SOURCE: &str = include_str!("../fixtures/upgrades/second.ts");
/// [`RELEASED_SOURCE`] as the compiler's error asks to rewrite it.
const REWRITTEN_SOURCE: &str = include_str!("../fixtures/upgrades/rewritten.ts");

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
         export class Tag extends Persistent {{ static queries = ['read']; read() {{ return 'tag'; }} }}
         export class Item extends Persistent {{ static queries = ['read']; {members} read() {{ return {{ ...this }}; }} }}
         export default class Root extends Persistent {{
           static queries = ['read'];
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
    let members = "id = Math.random(); tag?: Ref<Tag>; static migrations = { async 2() { BODY } };";

    let faulty_path = write_items(&cluster, "app.ts", &members.replace("BODY", "throw new Error('faulty');"));
    cluster.run(&["deploy", "--check-limit=0", &faulty_path]);
    cluster.run(&["migration", "pause"]);
    cluster.assert_failure(&["query", "root", "read"], "faulty");

    let members = members.replace("BODY", "this.tag = await create(Tag, []);");
    cluster.run(&["deploy", "--hotfix", &write_items(&cluster, "app.ts", &members)]);
    let items = read_object(&cluster, "query", "root");
    assert_eq!(items.as_array().unwrap().len(), 100);
    assert_eq!(read_object(&cluster, "query", items[99]["tag"]["$ref"].as_str().unwrap()), "tag");
    assert_eq!(read_object(&cluster, "query", "root"), items);
    assert_eq!(read_object(&cluster, "call", "root"), items);
}

#[test]
fn a_check_changes_nothing_and_one_of_two_conflicting_deploys_is_refused() {
    let cluster = TestCluster::start(3);
    let first_path = write_items(&cluster, "app.ts", "sold = true;");
    assert_eq!(cluster.run_json(&["deploy", "--check", &first_path]), json!({"version": 1, "dry_run": null}));
    cluster.run(&["deploy", &first_path]);
    let renamed_path = write_items(&cluster, "app.ts", "isSold = false;");
    assert_eq!(cluster.run_json(&["deploy", "--check", &renamed_path]), json!({"version": 2, "dry_run": null}));
    cluster.run(&["call", "root", "fill", "1"]);
    cluster.assert_failure(&["deploy", "--check", &renamed_path], "removes Item.sold");
    cluster.assert_failure(&["deploy", &renamed_path], "add version 2 to Item.migrations");

    let paths = [("a.ts", "sold = true; note = 0;"), ("b.ts", "sold = true; note = '';")]
        .map(|(name, members)| write_items(&cluster, name, members));
    let outputs = thread::scope(|scope| {
        let deploys = paths.each_ref().map(|path| scope.spawn(|| cluster.try_run(&["deploy", path])));
        deploys.map(|deploy| deploy.join().unwrap())
    });
    assert_eq!(outputs.iter().filter(|output| output.status.success()).count(), 1, "{outputs:?}");
    assert_eq!(cluster.run_json(&["status"])["deploy"], 2);
}

/// Restores a backup of `scripts/generate-upgrade-fixture.sh`. Returns the root, an outdated object and a current one.
fn restore_fixture(name: &str) -> (TestCluster, [String; 3]) {
    let path = format!("{}/tests/fixtures/{name}/release-0.1.0.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let directory = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["-xzf", &path]).current_dir(&directory).status().unwrap().success());
    let tokens = ["root", "first", "second"]
        .map(|name| fs::read_to_string(directory.path().join(format!("{name}.token"))).unwrap().trim().to_owned());
    (restore_cluster(directory.path().join("backup").to_str().unwrap(), 1, &[]), tokens)
}

#[test]
fn objects_of_the_first_release_finish_their_migrations_exactly_once() {
    let (cluster, [_, outdated, _]) = restore_fixture("upgrades");
    assert_eq!(read_object(&cluster, "query", &outdated), json!([["Base 1", "Root 1"], 5]));

    let (cluster, [root, outdated, current]) = restore_fixture("upgrades");
    cluster.run(&["migration", "resume", "--yes"]);
    wait_until_stable(&cluster);
    for (old_text, new_text, expected) in [
        ("sold =", "isSold =", "removes Root.sold"),
        ("sold = false", "sold = 0", "Root.sold: expected number"),
        ("steps: string[]", "steps: number[]", "Root.steps[0]: expected number"),
        ("Counter(0)", "Counter(0, { min: 0 })", "Root.balance: expected Counter with { min: 0 }"),
        ("max: 1000", "max: 9", "Root.#stock: expected Counter with { min: 0, max: 9 }"),
        ("new PersistentMap", "new Map", "got a PersistentMap"),
    ] {
        let path = write_source(&cluster, "app.ts", &REWRITTEN_SOURCE.replace(old_text, new_text));
        cluster.assert_failure(&["deploy", &path], expected);
    }
    cluster.assert_failure(
        &["deploy", &write_source(&cluster, "app.ts", RELEASED_SOURCE)],
        "Migrations<Base> = { 2() { ... } }",
    );
    cluster.run(&["deploy", &write_source(&cluster, "app.ts", REWRITTEN_SOURCE)]);
    assert_eq!(read_object(&cluster, "call", &root), json!([["Base 1", "Root 1"], 5]));
    let source = REWRITTEN_SOURCE.replacen("    2() {", "    3() { this.steps.push('Base 2'); }, 2() {", 1);
    cluster.run(&["deploy", &write_source(&cluster, "app.ts", &source)]);
    for object in [root, outdated] {
        assert_eq!(read_object(&cluster, "call", &object), json!([["Base 1", "Root 1", "Base 2"], 5]));
    }
    assert_eq!(read_object(&cluster, "call", &current), json!([["Base 2"], 5]));
}

#[test]
fn a_deploy_without_a_query_list_keeps_the_stored_code_and_offers_a_list() {
    let (cluster, [root, ..]) = restore_fixture("upgrades");
    cluster.run(&["migration", "resume", "--yes"]);
    let list = r#"static queries = ["read"];"#;
    let path = write_source(&cluster, "app.ts", &REWRITTEN_SOURCE.replace(list, ""));
    cluster.assert_failure(&["deploy", &path], r#"Root in app.ts: static queries = ["make", "read"];"#);
    let state = read_object(&cluster, "query", &root);
    cluster.assert_failure(&["query", &root, "make"], "read_only");

    cluster.run(&["deploy", &write_source(&cluster, "app.ts", REWRITTEN_SOURCE)]);
    assert_eq!(read_object(&cluster, "query", &root), state);
    cluster.assert_failure(&["query", &root, "make"], r#"list it in Root with `static queries = ["make"]`"#);
}

#[test]
fn an_idle_object_of_the_first_release_keeps_a_parameter_default_that_a_deploy_edits() {
    let source = include_str!("../fixtures/parameter_default/second.ts").replace("= 10", "= 20");
    for is_hotfix in [false, true] {
        let (cluster, [root, outdated, _]) = restore_fixture("parameter_default");
        let path = write_source(&cluster, "app.ts", &source);
        if is_hotfix {
            cluster.run(&["deploy", "--hotfix", &path]);
        } else {
            cluster.run(&["migration", "resume", "--yes"]);
            cluster.run(&["deploy", &path]);
        }
        assert_eq!(read_object(&cluster, "call", &outdated), 10);
        assert_eq!(read_object(&cluster, "call", &cluster.run(&["call", &root, "make"])), 20);
    }
}

#[test]
fn a_query_in_the_only_running_slot_commits_its_upgrades() {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", &write_items(&cluster, "app.ts", "")]);
    cluster.run(&["call", "root", "fill", "2"]);
    // The backfill must leave the objects to the query.
    let members = "id = 1; static migrations = { 2() { this.id++; } };";
    cluster.run(&[
        "deploy",
        "--check-limit=0",
        &write_items(&cluster, "app.ts", &members.replace("this.id++", "throw 0")),
    ]);
    cluster.run(&["migration", "pause"]);
    cluster.run(&["deploy", "--hotfix", &write_items(&cluster, "app.ts", members)]);
    assert_eq!(cluster.run_json(&["migration", "status"])["state"], "paused");
    cluster.restart_with_setting(1, "execution.max_running_transactions = 1");
    assert_eq!(read_object(&cluster, "query", "root"), json!([{"id": 2}, {"id": 2}]));
}
