//! Searches everything that a run with faults has printed for every secret that it has used.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Write},
    net::TcpStream,
};

use rustix::process::Signal;
use serde_json::json;
use vatline_client::{CallOptions, Client, ClientConfig, format_transaction_id, parse_token};

use super::{convert_tokens, create_runtime};
use crate::harness::{TestCluster, wait_until};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/rotation/careless.ts");
/// A token ends with its code, and a line of a private key is longer.
const SECRET_LENGTH: usize = 20;

struct Run {
    cluster: TestCluster,
    secrets: BTreeSet<String>,
    /// Those of native clients. The record shows them, since callers match their ids with it.
    sessions: BTreeSet<String>,
    /// Each with its source.
    outputs: Vec<(String, String)>,
}

/// Returns `digits` also as `Debug` prints their bytes.
fn list_forms(digits: &str) -> [String; 2] {
    let bytes = (0..SECRET_LENGTH).step_by(2).map(|index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap());
    [digits[..SECRET_LENGTH].to_owned(), format!("{:?}", Vec::from_iter(bytes)).replace(['[', ']'], "")]
}

impl Run {
    fn add_token(&mut self, token: &str) {
        self.secrets.insert(token[token.len() - SECRET_LENGTH..].to_owned());
        self.secrets.insert(format!("{:?}", parse_token(token).unwrap().mac).replace(['[', ']'], ""));
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.cluster.path.join(name)).unwrap_or_default()
    }

    fn add_stored_secrets(&mut self) {
        self.add_token(self.read_file("root.token").trim());
        let (credential, key_text) = (self.read_file("operator.credential"), self.read_file("cluster.key"));
        self.secrets.insert(credential.trim()[credential.trim().len() - SECRET_LENGTH..].to_owned());
        let words = key_text.split(|character: char| !character.is_ascii_hexdigit());
        self.secrets.extend(words.filter(|word| word.len() == 64).flat_map(list_forms));
        let node_files =
            (1..=3).flat_map(|node| [format!("nodes/{node}/node.key"), format!("nodes/{node}/secrets-{node}.json")]);
        for text in Vec::from_iter(node_files.chain(["ca.key".into()]).map(|name| self.read_file(&name))) {
            for key in text.replace("\\n", "\n").split("BEGIN PRIVATE KEY-----\n").skip(1) {
                // The start of the line is the same in every key.
                self.secrets.insert(key.lines().next().unwrap()[64 - SECRET_LENGTH..].to_owned());
            }
        }
    }

    /// Keeps the standard error, and returns the standard output, which has the tokens that the command was asked for.
    fn run_command(&mut self, arguments: &[&str]) -> String {
        let output = self.cluster.try_run(arguments);
        self.outputs.push((format!("errors of {}", arguments[0]), String::from_utf8(output.stderr).unwrap()));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Passes `token` wherever a caller can, in requests that commit, abort, time out or are refused.
    fn send_requests(&mut self, token: &str) {
        self.add_token(token);
        let (link, forged_token) = (format!("https://shop.example/?token={token}"), format!("{token}A"));
        for (target, method, arguments) in [
            (token, "storeLink", json!([link])),
            (token, "failWith", json!([link, {"$ref": token}])),
            (token, "measureText", json!([{"$ref": token}])),
            (token, "measureText", json!([{token: 1}])),
            (token, link.as_str(), json!([])),
            (forged_token.as_str(), "storeLink", json!([link])),
        ] {
            for path in ["/v1/call", "/v1/query"] {
                let request = json!({"ref": target, "method": method, "args": arguments, "timeout_ms": 2000});
                let (_, mut document) = self.cluster.post(1, path, request);
                // The caller gets its own text back in the message of its method's exception.
                if document["error"]["code"] == "application_error" {
                    document["error"].take();
                }
                self.outputs.push((format!("response of {path}"), document.to_string()));
            }
        }
        self.run_command(&["call", token, "storeLink", &link, "--id", &link]);
        let (runtime, client) =
            (create_runtime(), Client::new(ClientConfig::load(&self.cluster.path).unwrap()).unwrap());
        let _guard = runtime.enter();
        let arguments = [link.as_str().into()];
        let mut call =
            client.prepare_call(parse_token(token).unwrap(), "storeLink", &arguments, CallOptions::default()).unwrap();
        self.sessions.extend(list_forms(format_transaction_id(call.id()).strip_prefix("vts1_").unwrap()));
        let error = runtime.block_on(call.send()).err();
        self.outputs.extend(error.map(|error| ("error of the client".to_owned(), error.to_string())));
    }

    fn read_diagnostics(&mut self, token: &str) {
        let timeline = parse_token(token).unwrap().reference.timeline.to_string();
        for command in ["status", "rotate status", "logs", "dead-letters list", "record TOKEN", "timeline turns ID"] {
            let line = command.replace("TOKEN", token).replace(" ID", &format!(" {timeline}"));
            for suffix in [&[][..], &["--json"]] {
                let output = self.run_command(&[&Vec::from_iter(line.split(' ')), suffix].concat());
                self.outputs.push((command.to_owned(), output));
            }
        }
        let authorization = format!("Authorization: Bearer {}", self.read_file("operator.credential").trim());
        for node in 1..=3 {
            for path in
                ["/metrics", "/ready", "/console/api/overview", "/console/api/methods", "/console/api/dead-letters"]
            {
                let mut stream =
                    TcpStream::connect(self.cluster.read_node(node)["http_address"].as_str().unwrap()).unwrap();
                write!(stream, "GET {path} HTTP/1.0\r\n{authorization}\r\n\r\n").unwrap();
                self.outputs.push((path.to_owned(), io::read_to_string(stream).unwrap()));
            }
            self.outputs.push(("log".to_owned(), self.cluster.read_node_log(node)));
        }
    }
}

#[test]
fn no_output_of_a_run_with_faults_shows_a_secret() {
    let cluster = TestCluster::start(3);
    cluster.restart_with_setting(3, r#"logging = { level = "debug" }"#);
    cluster.run(&["deploy", APPLICATION_PATH]);
    let mut token = cluster.run(&["call", "root", "openAccount"]);
    let mut run = Run { cluster, secrets: BTreeSet::new(), sessions: BTreeSet::new(), outputs: Vec::new() };
    run.add_stored_secrets();
    run.send_requests(&token);
    let slow_call = json!({"ref": token, "method": "spin", "args": [token], "timeout_ms": 120_000});
    assert_eq!(run.cluster.post(1, "/v1/call", slow_call).1["error"]["code"], "limit_exceeded");

    run.cluster.signal_node(2, Signal::KILL);
    let old_token = token.clone();
    token = run.run_command(&["rotate", "token", &old_token]);
    [&old_token, &token].into_iter().for_each(|token| run.send_requests(token));
    run.run_command(&["cluster", "start"]);
    run.cluster.pause_node(3);
    run.send_requests(&token);
    run.cluster.signal_node(3, Signal::CONT);
    for command in ["operator-credential", "certificates", "cluster-key", "cluster-key --finish"] {
        let arguments = Vec::from_iter(["rotate"].into_iter().chain(command.split(' ')));
        let output = run.cluster.try_run(&arguments);
        assert!(output.status.success(), "output={output:?}");
        run.outputs.push((format!("rotate {command}"), format!("{output:?}")));
        run.add_stored_secrets();
    }
    run.send_requests(&token);
    token = convert_tokens(&run.cluster, &token).unwrap();
    run.send_requests(&token);
    wait_until(|| run.cluster.run_json(&["dead-letters", "list"]) != json!([]));
    run.read_diagnostics(&token);

    let mut findings = BTreeSet::new();
    for (source, text) in &run.outputs {
        let is_record = source.starts_with("record") || source.starts_with("timeline");
        let secrets = run.secrets.iter().chain(run.sessions.iter().filter(|_| !is_record)).map(String::as_str);
        // The credentials of gateways, and the bytes that start their sessions.
        let found = secrets.chain(["vtg1_", "104, 116, 116, 112,"]).filter_map(|secret| text.find(secret));
        let is_whole_session =
            |index: &usize| text.bytes().skip(*index).take(32).filter(u8::is_ascii_hexdigit).count() == 32;
        let sessions = text.match_indices("68747470").map(|(index, _)| index).filter(is_whole_session);
        let read_context =
            |index: usize| String::from_utf8_lossy(&text.as_bytes()[index.saturating_sub(120)..index]).into_owned();
        findings.extend(found.chain(sessions).map(|index| (source, read_context(index))));
    }
    assert!(findings.is_empty(), "secrets follow these texts: {findings:#?}");
    let has_output =
        |source: &str, part| run.outputs.iter().any(|(other, text)| other == source && text.contains(part));
    for (source, part) in
        [("log", "DEBUG"), ("log", "slow call"), ("logs", "(hidden)"), ("record TOKEN", "vts1_68747470")]
    {
        assert!(has_output(source, part), "source={source} lacks part={part}");
    }
}
