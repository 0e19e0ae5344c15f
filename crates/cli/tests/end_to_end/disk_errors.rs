//! A disk error ends a node with status 1, and its message has a path.

use std::{fs, process::Stdio};

use crate::harness::{TestCluster, wait_until};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/memory.ts");

fn start_node() -> TestCluster {
    let cluster = TestCluster::start(1);
    cluster.restart_with_setting(1, r#"storage.checkpoint_interval = "1s""#);
    cluster
}

#[test]
fn failed_write_of_the_record_names_its_directory() {
    let cluster = start_node();
    let path = fs::read_dir(cluster.path.join("nodes/1/data/record")).unwrap().next().unwrap().unwrap().path();
    fs::remove_dir(&path).and_then(|()| fs::write(&path, "")).unwrap();
    // The node can stop before the deploy has its answer.
    let mut deploy = cluster.build_command(&["deploy", APPLICATION_PATH]).stdout(Stdio::null()).spawn().unwrap();
    let find_error =
        || cluster.read_node_log(1).lines().find(|line| line.contains("Not a directory")).map(str::to_owned);
    wait_until(|| find_error().is_some());
    deploy.kill().and_then(|()| deploy.wait()).unwrap();
    assert!(find_error().unwrap().contains("data/record"), "{:?}", find_error());
}

#[test]
fn damaged_row_ends_the_node_with_status_1() {
    const PATTERN: [u8; 1000] = [b'x'; 1000];
    let cluster = start_node();
    let root = cluster.run_json(&["deploy", APPLICATION_PATH])["root"].take();
    cluster.run(&["call", "root", "setEntries", "0", "1", "10000"]);
    let list_tables_with_entry = || {
        let paths = fs::read_dir(cluster.path.join("nodes/1/data/active/state/tables")).unwrap();
        paths.filter_map(|entry| {
            let path = entry.ok()?.path();
            let contents = fs::read(&path).ok()?;
            Some((contents.windows(PATTERN.len()).position(|window| window == PATTERN)?, path, contents))
        })
    };
    wait_until(|| list_tables_with_entry().next().is_some());
    cluster.run(&["cluster", "stop"]);
    for (offset, path, mut contents) in list_tables_with_entry() {
        contents[offset + 500] ^= 1;
        fs::write(path, contents).unwrap();
    }

    let mut command = cluster.build_command(&["node", "--config", cluster.path.join("nodes/1").to_str().unwrap()]);
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let query = serde_json::json!({"ref": root, "method": "getFirstEntry", "args": []}).to_string();
    wait_until(|| {
        let _ = cluster.send_http(1, "POST", "/v1/query", query.as_bytes());
        node.try_wait().unwrap().is_some()
    });
    let output = node.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && message.contains("active/state") && !message.contains("panicked"),
        "{message}"
    );
}
