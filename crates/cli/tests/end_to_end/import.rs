//! `vatline import`.

use std::{fs, process::Stdio};

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::harness::{TestCluster, wait_until};

const SOURCE: &str = "import { Counter, Persistent, PersistentMap, create, replaceRef } from 'vatline';
    export class Owner extends Persistent {
      visit() {}
      addRows(rows: unknown[]) {}
      resetAccess() { return replaceRef(this); }
    }
    export default class Catalog extends Persistent {
      static queries = ['getCounts', 'listTitles'];
      titles = new PersistentMap<string, string>();
      rowCount = new Counter();
      isStrict = true;
      addTracks(rows: { id: string; title: string }[]) {
        for (const { id, title } of rows) {
          if (title === '' && this.isStrict) throw new Error('empty title');
          this.titles.set(id, title);
          this.rowCount.add(1);
        }
      }
      addRows(rows: unknown[]) { this.rowCount.add(rows.length); }
      createOwner() { return create(Owner, []); }
      allowEmptyTitles() { this.isStrict = false; }
      async getCounts() { return [await this.rowCount.get(), await this.titles.getSize()]; }
      listTitles() { return this.titles.scan(); }
    }";

fn write_file(cluster: &TestCluster, name: &str, text: &str) -> String {
    let path = cluster.temporary_directory.path().join(name);
    fs::write(&path, text).unwrap();
    path.to_str().unwrap().to_owned()
}

fn start_catalog(node_count: u16) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["deploy", &write_file(&cluster, "app.ts", SOURCE)]);
    cluster
}

fn query_root(cluster: &TestCluster, method: &str) -> Json {
    cluster.run_json(&["query", "root", method])["result"].clone()
}

#[test]
fn each_row_is_imported_once_through_a_killed_command_a_killed_leader_and_a_concurrent_run() {
    let cluster = start_catalog(3);
    let text: String = (0..4000).map(|id| format!("{}\n", json!({"id": id.to_string(), "title": "Amen"}))).collect();
    let path = write_file(&cluster, "tracks.jsonl", &text);
    let arguments = ["import", "root", "addTracks", &path, "--batch-size=10", "--concurrency=4"];
    let start_import = || cluster.build_command(&arguments).stdout(Stdio::null()).spawn().unwrap();
    let (leader, mut first_run) = (cluster.find_leader("root"), start_import());
    wait_until(|| query_root(&cluster, "getCounts")[0] != 0);
    first_run.kill().and_then(|()| first_run.wait()).unwrap();
    let later_runs = [start_import(), start_import()];
    cluster.signal_node(leader, Signal::KILL);
    assert_eq!(later_runs.map(|mut run| run.wait().unwrap().success()), [true; 2]);
    assert_eq!(query_root(&cluster, "getCounts"), json!([4000, 4000]));
}

#[test]
fn bad_rows_are_named_and_a_changed_file_is_refused() {
    let cluster = start_catalog(1);
    for (name, text, expected) in [
        ("broken.jsonl", "\u{feff}{\"id\": \"a\", \"title\": \"b\"}\r\n\r\n{\"id\"", "line 3"),
        ("rounded.jsonl", "9007199254740993", "line 1"),
        ("ragged.csv", "id,title\na,b\nc\n", "nothing was imported"),
        ("columns.csv", "id,id\na,b\n", "same name"),
        ("quote.csv", "id,title\na,b\nc,\"d\ne,f\n", "line 3: the opening quote"),
        ("quotes.csv", "id,title\nc,\"d\ne,\"f\"\n", "line 2: text follows the closing quote"),
        ("title.csv", "Tracks,\nid,title\na,b\n", "if that line is a title"),
        ("short-title.csv", "Tracks\nid;title\na;b\n", "remove a title"),
        ("titles.csv", "Tracks\nMarch\nid;title\na;b\n", "remove a title"),
        ("separators.csv", "id;title;price, EUR\na;b;1,50\n", "put quotes around each name"),
        ("utf16.csv", "i\0d\0\n\0a\0", "UTF-8"),
        ("tracks.txt", "", "--format"),
    ] {
        cluster.assert_failure(&["import", "root", "addTracks", &write_file(&cluster, name, text)], expected);
    }
    assert_eq!(query_root(&cluster, "getCounts"), json!([0, 0]));

    let text = "\u{feff}id,title\r\n1,\"Café, \"\"live\"\"\"\r\n2,\r\n3,Amen\r\n";
    let path = write_file(&cluster, "my tracks.CSV", text);
    let arguments = ["import", "root", "addTracks", &path];
    cluster.assert_failure(&arguments, "line 3 is rejected: application_error: empty title");
    assert_eq!(query_root(&cluster, "listTitles"), json!([["1", "Café, \"live\""], ["3", "Amen"]]));
    cluster.assert_failure(&[&arguments[..], &["--batch-size=2"]].concat(), "pass a new --id");
    fs::write(&path, text.replace("2,\r\n", "")).unwrap();
    cluster.assert_failure(&arguments, "pass a new --id");

    fs::write(&path, text).unwrap();
    cluster.run(&["call", "root", "allowEmptyTitles"]);
    assert_eq!(cluster.run_json(&arguments), json!({"id": "my tracks.CSV", "imported_count": 3, "rejected_count": 0}));
    assert_eq!(query_root(&cluster, "getCounts"), json!([3, 3]));
}

#[test]
fn files_of_spreadsheets_give_the_rows_of_a_clean_one() {
    let cluster = start_catalog(1);
    for (index, text) in [
        "id;title\r\na;1,50\r\n",
        "\t\nid,title\na,\"1,50\"\n",
        "id\ttitle\n  \na\t1,50\n",
        ",,,\nid,title,,\n,,,\na,\"1,50\",,\n,,,\n",
        "id;title;\"price, EUR\"\na;1,50;2,50\n",
    ]
    .into_iter()
    .enumerate()
    {
        let path = write_file(&cluster, &format!("{index}.csv"), text);
        assert_eq!(cluster.run_json(&["import", "root", "addTracks", &path])["imported_count"], 1, "text={text:?}");
        assert_eq!(query_root(&cluster, "listTitles"), json!([["a", "1,50"]]), "text={text:?}");
    }
    let path = write_file(&cluster, "blank.csv", "id,title\n\n\nb,\n");
    cluster.assert_failure(&["import", "root", "addTracks", &path], "line 4 is rejected");
}

#[test]
fn row_with_a_replaced_token_is_rejected_alone_and_converted_rows_continue_the_import() {
    let cluster = start_catalog(1);
    let [owner, replaced] = [(); 2].map(|()| cluster.run(&["call", "root", "createOwner"]));
    cluster.run(&["rotate", "token", &replaced]);
    let text = [&owner, &owner, &replaced, &owner].map(|token| format!("{}\n", json!({"$ref": token}))).concat();
    let path = write_file(&cluster, "owners.jsonl", &text);
    let arguments = ["import", "root", "addRows", &path];
    cluster.assert_failure(&arguments, "line 3 is rejected: invalid_reference");
    assert_eq!(query_root(&cluster, "getCounts")[0], 3);

    cluster.run(&["rotate", "cluster-key"]);
    let owner_path = write_file(&cluster, "owner.txt", &owner);
    let mut command = cluster.build_command(&["rotate", "convert-tokens"]);
    let converted = String::from_utf8(command.stdin(fs::File::open(owner_path).unwrap()).output().unwrap().stdout);
    assert_ne!(converted.as_ref().unwrap().trim(), owner);
    fs::write(&path, text.replace(&owner, converted.unwrap().trim())).unwrap();
    cluster.assert_failure(&arguments, "rejected_count=1");
    assert_eq!(query_root(&cluster, "getCounts")[0], 3);
}

#[test]
fn import_and_job_are_not_repeated_through_a_replaced_reference() {
    let cluster = start_catalog(1);
    let path = write_file(&cluster, "rows.jsonl", "1\n2\n");
    let (import, job) = (["import", "root", "addRows", &path], ["job", "run", "Owner", "visit", "--id=first"]);
    for _ in 0..2 {
        _ = [cluster.run(&import), cluster.run(&job)];
    }
    cluster.run(&["rotate", "token", "root", "--revoke-stored"]);
    cluster.assert_failure(&import, "reference of its target was replaced");
    cluster.assert_failure(&job, "root's reference was replaced");
    assert_eq!(query_root(&cluster, "getCounts")[0], 2);
    cluster.run(&["job", "run", "Owner", "visit", "--id=second"]);
    cluster.run(&["import", "root", "addRows", &write_file(&cluster, "rows.jsonl", "3\n"), "--id=rest"]);
    assert_eq!(query_root(&cluster, "getCounts")[0], 3);
}

#[test]
fn attempt_through_a_replaced_reference_blocks_no_later_import() {
    let cluster = start_catalog(1);
    let replaced = cluster.run(&["call", "root", "createOwner"]);
    let current = cluster.run(&["call", &replaced, "resetAccess"]);
    let path = write_file(&cluster, "rows.jsonl", "1\n2\n");
    cluster.assert_failure(&["import", &replaced, "addRows", &path], "reference_revoked");
    assert_eq!(cluster.run_json(&["import", &current, "addRows", &path])["imported_count"], 2);
}
