//! The output and the exit status of a command agree with what it has done.

use std::{
    fs::{self, File},
    process::Stdio,
};

use serde_json::{Value as Json, json};

use crate::harness::{TestCluster, reserve_ports, wait_until};

const SOURCE: &str = r#"
import { Persistent, create } from "vatline";
export default class Root extends Persistent {
  static queries = ["logText"];
  constructor() { super(); /* constructor */ }
  createPeer() { return create(Root, [], { newVat: true }); }
  logText(text: unknown) { console.log(text); }
  throwSurrogate() { throw new Error("a\u{1F600}".slice(0, 2)); }
}
"#;

fn write_source(cluster: &TestCluster, source: &str) -> String {
    let path = cluster.temporary_directory.path().join("app.ts");
    fs::write(&path, source).unwrap();
    path.to_str().unwrap().to_owned()
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", &write_source(&cluster, SOURCE)]);
    cluster
}

#[track_caller]
fn read_error_document(cluster: &TestCluster, arguments: &[&str]) -> Json {
    let output = cluster.try_run(&[arguments, &["--json"]].concat());
    assert_eq!(output.status.code(), Some(1), "arguments={arguments:?}");
    serde_json::from_slice::<Json>(&output.stdout).unwrap()["error"].take()
}

#[test]
fn a_closed_output_ends_only_a_stream() {
    let cluster = start_cluster();
    let run_without_reader = |arguments: &[&str]| {
        let writer = std::io::pipe().unwrap().1;
        cluster.build_command(arguments).stdout(writer).stderr(Stdio::null()).status().unwrap().code()
    };
    assert_eq!(run_without_reader(&["call", "root", "throwSurrogate", "--json"]), Some(1));
    assert_eq!(run_without_reader(&["call", "root", "logText", "first"]), Some(0));
    for arguments in
        [&["logs", "--follow"][..], &["watch", "root", "logText", "1"], &["timeline", "turns", "1", "--follow"]]
    {
        assert_eq!(run_without_reader(arguments), Some(0), "arguments={arguments:?}");
    }
}

#[test]
fn each_error_of_a_request_has_its_document() {
    let cluster = start_cluster();
    let (token, long_id) = (fs::read_to_string(cluster.path.join("root.token")).unwrap(), "k".repeat(513));
    let truncated_token = &token[..token.len() - 5];
    for (arguments, expected) in [
        (&["call", truncated_token, "logText"][..], "invalid_reference"),
        (&["query", truncated_token, "logText"], "invalid_reference"),
        (&["watch", "root", "logText", truncated_token], "invalid_reference"),
        (&["call", "root", "logText", "--id", &long_id], "invalid_request"),
        (&["call", "root", "logText", "{a: 1, a: 2}"], "invalid_request"),
        (&["outcome", "root", ""], "invalid_request"),
    ] {
        let error = read_error_document(&cluster, arguments);
        assert_eq!(error["code"], expected, "arguments={arguments:?}");
        assert!(!error.to_string().contains(truncated_token), "{error}");
    }
}

#[test]
fn a_lone_surrogate_in_an_error_becomes_one_character() {
    assert_eq!(read_error_document(&start_cluster(), &["call", "root", "throwSurrogate"])["message"], "a\u{fffd}");
}

#[test]
fn only_the_deploy_that_creates_the_root_prints_its_token() {
    let cluster = TestCluster::start(1);
    let failing_source = SOURCE.replace("/* constructor */", "throw new Error('no root');");
    cluster.assert_failure(&["deploy", &write_source(&cluster, &failing_source)], "no root");
    let root = cluster.run(&["deploy", &write_source(&cluster, SOURCE)]);
    cluster.run(&["call", &root, "logText", "1"]);

    fs::remove_file(cluster.path.join("root.token")).unwrap();
    assert_eq!(cluster.run(&["deploy", &write_source(&cluster, &SOURCE.replace("log(", "warn("))]), "");
    cluster.run(&["rotate", "token", "root"]);
    assert_eq!(cluster.run(&["deploy", &write_source(&cluster, SOURCE)]), "");
}

#[test]
fn tokens_in_utf16_are_converted() {
    let cluster = start_cluster();
    let text = format!("\u{feff}name,token\r\n上,{}乁\r\n", cluster.run(&["call", "root", "createPeer"]));
    cluster.run(&["rotate", "cluster-key"]);
    let convert_tokens = |input: &[u8]| {
        let path = cluster.temporary_directory.path().join("tokens.csv");
        fs::write(&path, input).unwrap();
        let mut command = cluster.build_command(&["rotate", "convert-tokens"]);
        let output = command.stdin(File::open(path).unwrap()).output().unwrap();
        assert!(output.status.success() && output.stderr.starts_with(b"Converted 1 token(s); 0 were"), "{output:?}");
        output.stdout
    };
    let expected = String::from_utf8(convert_tokens(text.as_bytes())).unwrap();
    for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
        let encode_text = |text: &str| text.encode_utf16().flat_map(encode_unit).collect::<Vec<u8>>();
        assert_eq!(convert_tokens(&encode_text(&text)), encode_text(&expected));
    }
}

#[test]
fn logs_follow_an_added_node() {
    let cluster = start_cluster();
    let path = cluster.temporary_directory.path().join("lines.txt");
    let mut follower =
        cluster.build_command(&["logs", "--follow"]).stdout(File::create(&path).unwrap()).spawn().unwrap();
    let result = std::panic::catch_unwind(|| {
        for (node, text) in [(1, "from the founder"), (2, "from the added node")] {
            if node == 2 {
                cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
                cluster.run(&["node", "drain", "1"]);
            }
            cluster.run(&["call", "root", "logText", &json!(text).to_string()]);
            wait_until(|| fs::read_to_string(&path).unwrap().contains(text));
        }
    });
    follower.kill().and_then(|()| follower.wait()).unwrap();
    result.unwrap();
}
