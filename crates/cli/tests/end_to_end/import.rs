//! `vatline import`.

use std::{fs, process::Stdio};

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::harness::{TestCluster, wait_until};

const SOURCE: &str = "import { Counter, Persistent, PersistentMap } from 'vatline';
    export default class Catalog extends Persistent {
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
        ("tracks.txt", "", "--format"),
    ] {
        cluster.assert_failure(&["import", "root", "addTracks", &write_file(&cluster, name, text)], expected);
    }
    assert_eq!(query_root(&cluster, "getCounts"), json!([0, 0]));

    let text = "\u{feff}id,title\r\n1,\"Café, \"\"live\"\"\"\r\n2,\r\n3,Amen\r\n";
    let path = write_file(&cluster, "my tracks.CSV", text);
    let arguments = ["import", "root", "addTracks", &path];
    cluster.assert_failure(&arguments, "row 3 is rejected: application_error: empty title");
    assert_eq!(query_root(&cluster, "listTitles"), json!([["1", "Café, \"live\""], ["3", "Amen"]]));
    cluster.assert_failure(&[&arguments[..], &["--batch-size=2"]].concat(), "pass a new --id");
    fs::write(&path, text.replace("2,\r\n", "")).unwrap();
    cluster.assert_failure(&arguments, "pass a new --id");

    fs::write(&path, text).unwrap();
    cluster.run(&["call", "root", "allowEmptyTitles"]);
    assert_eq!(cluster.run_json(&arguments), json!({"id": "my tracks.CSV", "imported_count": 3, "rejected_count": 0}));
    assert_eq!(query_root(&cluster, "getCounts"), json!([3, 3]));
}
