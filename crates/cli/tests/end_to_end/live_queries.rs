//! Live queries over HTTP and on the command line, and what callers without the operator's credential can see.

mod limits;

use std::{
    io::{BufRead, BufReader, Lines, Write},
    net::TcpStream,
    process::Stdio,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::{
    backup::restore_without_opening,
    harness::{BANK_PATH, TestCluster},
};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/live_queries/application.ts");

/// Also returns the root's token.
fn start_application(node_count: u16) -> (TestCluster, String) {
    let cluster = TestCluster::start(node_count);
    let root = cluster.run_json(&["deploy", APPLICATION_PATH])["root"].as_str().unwrap().to_owned();
    (cluster, root)
}

struct Response {
    head: String,
    lines: Lines<BufReader<TcpStream>>,
}

impl Response {
    /// HTTP/1.0 has no chunks.
    fn open(cluster: &TestCluster, node: u64, path: &str, headers: &str, body: &Json) -> Self {
        let mut stream = TcpStream::connect(cluster.read_node(node)["http_address"].as_str().unwrap()).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let body = body.to_string();
        let request = format!("POST {path} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        let mut lines = BufReader::new(stream).lines();
        Self { head: lines.by_ref().map(Result::unwrap).take_while(|line| !line.is_empty()).collect(), lines }
    }

    /// Returns the value of the next field `name`, or `None` at the end. It fails after a minute of heartbeats.
    fn read_field(&mut self, name: &str) -> Option<Json> {
        self.lines.by_ref().enumerate().find_map(|(index, line)| {
            assert!(index < 24, "no event has arrived");
            Some(serde_json::from_str(line.unwrap().strip_prefix(name)?.strip_prefix(": ")?).unwrap())
        })
    }

    fn read_result(&mut self) -> Json {
        let document = self.read_field("data").unwrap();
        document.get("result").unwrap_or_else(|| panic!("document={document}")).clone()
    }
}

#[test]
fn watch_outlasts_a_failover_a_deploy_and_a_rotation_and_ends_with_its_facet() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(5);
    let viewer = cluster.run(&["call", &account, "createViewer"]);
    let leader = cluster.find_leader(&account);
    let (gateway, request) = (leader % 3 + 1, json!({"ref": viewer, "method": "getBalance"}));
    let mut response = Response::open(&cluster, gateway, "/v1/watch", "", &request);
    assert!(response.head.contains(" 200 ") && response.head.contains("text/event-stream"), "{}", response.head);
    let mut command = cluster.build_command(&["watch", &viewer, "getBalance"]);
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut printed = BufReader::new(process.stdout.take().unwrap()).lines();
    let mut expect_value = |expected: i64| {
        assert_eq!(response.read_result(), expected);
        assert_eq!(printed.next().unwrap().unwrap(), expected.to_string());
    };
    expect_value(5);

    let changed_path = cluster.temporary_directory.path().join("bank.ts");
    let source = std::fs::read_to_string(BANK_PATH).unwrap();
    std::fs::write(&changed_path, source.replace("balance.get()", "balance.get().then((balance) => -balance)"))
        .unwrap();
    cluster.run(&["deploy", changed_path.to_str().unwrap()]);
    expect_value(-5);
    cluster.run(&["rotate", "cluster-key"]);
    cluster.run(&["call", &account, "deposit", "1"]);
    expect_value(-6);
    cluster.signal_node(leader, Signal::KILL);
    cluster.run(&["call", &account, "deposit", "1"]);
    expect_value(-7);

    cluster.run(&["call", &account, "revokeViewer", &viewer]);
    assert_eq!(response.read_field("data").unwrap()["error"]["code"], "reference_revoked");
    assert_eq!(response.read_field("data"), None);
    assert!(String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap().contains("reference_revoked"));
    assert_eq!(cluster.post(gateway, "/v1/watch", request).0, 409);
}

#[test]
fn one_response_carries_many_watches_and_a_restored_cluster_serves_them() {
    let cluster = TestCluster::start(1);
    let (root, account, large_text) = (cluster.deploy_bank(), cluster.open_account(5), "é\n".repeat(200_000));
    let requests = json!([
        {"ref": account, "method": "getBalance"},
        {"ref": root, "method": "echo", "args": [large_text]},
        {"ref": account, "method": "deposit", "args": [1]},
        {"ref": "vt1_", "method": "getBalance"},
    ]);
    let mut response = Response::open(&cluster, 1, "/v1/watches", "", &requests);
    let mut documents = [const { Json::Null }; 4];
    for _ in 0..documents.len() {
        let index = response.read_field("id").unwrap().as_u64().unwrap();
        documents[index as usize] = response.read_field("data").unwrap();
    }
    assert!(documents[0] == json!({"result": 5}) && documents[1]["result"] == large_text);
    assert_eq!([&documents[2]["error"]["code"], &documents[3]["error"]["code"]], ["read_only", "invalid_reference"]);
    for (body, expected) in [(json!({}), 400), (json!(vec![0; 10_001]), 413)] {
        assert_eq!(cluster.post(1, "/v1/watches", body).0, expected);
    }

    // A watch that joins an equal one starts with a fresh value.
    for expected in 6..16 {
        assert_eq!(cluster.call(1, &account, "deposit", json!([1])).0, 200);
        assert_eq!(Response::open(&cluster, 1, "/v1/watch", "", &requests[0]).read_result(), expected);
        assert_eq!(response.read_result(), expected);
    }

    let backup_path = cluster.temporary_directory.path().join("backup");
    cluster.run(&["backup", backup_path.to_str().unwrap(), "--include-cluster-key"]);
    cluster.run(&["cluster", "stop"]);
    assert_eq!(response.read_field("data"), None);
    let restored = restore_without_opening(backup_path.to_str().unwrap(), 1, &[]);
    assert_eq!(restored.post(1, "/v1/watch", requests[0].clone()).0, 503);
    let mut response = Response::open(&restored, 1, "/v1/watches", "", &json!([requests[0]]));
    restored.run(&["cluster", "open"]);
    assert_eq!(response.read_result(), 15);
}

#[test]
fn watch_delivers_a_replaced_token_of_its_result() {
    let (cluster, root) = start_application(1);
    let mut token = cluster.run(&["call", &root, "createAccount"]);
    let mut response = Response::open(&cluster, 1, "/v1/watch", "", &json!({"ref": root, "method": "getAccount"}));
    assert_eq!(response.read_result(), json!({"$ref": token}));
    for options in [&[][..], &["--keep-old"]] {
        token = cluster.run(&[&["rotate", "token", &token], options].concat());
        assert_eq!(response.read_result(), json!({"$ref": token}));
    }
}

#[test]
fn response_ends_when_its_node_reaches_no_leader() {
    let (cluster, root) = start_application(3);
    let request = json!({"ref": root, "method": "getPrice"});
    let mut responses = [("/v1/watch", request.clone()), ("/v1/watches", json!([request]))]
        .map(|(path, body)| Response::open(&cluster, 1, path, "", &body));
    responses.iter_mut().for_each(|response| assert_eq!(response.read_result(), 0));
    assert!(responses[0].head.contains("no-transform"), "{}", responses[0].head);
    [2, 3].into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    responses.iter_mut().for_each(|response| assert_eq!(response.read_field("data"), None));
}

#[test]
fn only_the_operator_gets_stack_traces() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    cluster.run(&["call", &account, "setFrozen", "true"]);
    let credential = std::fs::read_to_string(cluster.path.join("operator.credential")).unwrap();
    for (credential, options, expected) in [("wrong", &[][..], false), (credential.trim(), &["--operator"], true)] {
        let request = json!({"ref": account, "method": "addNote", "args": ["a"]});
        let response =
            Response::open(&cluster, 1, "/v1/call", &format!("Authorization: Bearer {credential}\r\n"), &request);
        let output = cluster.try_run(&[&["call", &account, "addNote", "a"], options].concat());
        for text in [response.lines.map(Result::unwrap).collect(), String::from_utf8(output.stderr).unwrap()] {
            assert!(text.contains("is frozen") && text.contains("bank.ts:") == expected, "text={text}");
        }
    }
}
