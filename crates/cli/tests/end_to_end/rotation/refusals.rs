//! A replaced secret stays refused: for requests that have arrived, on drained nodes, and after rollbacks and lost disks.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig, ErrorCode, format_token, parse_token};
use vatline_model::Revision;
use vatline_value::KeyRing;

use super::{assert_refused, create_runtime, start_market};
use crate::{
    disk_state::start_and_accept_rollback,
    harness::{BINARY, TestCluster, wait_until},
    lifecycle::Process,
};

const SAVINGS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/rotation/savings.ts");

/// Returns the cluster and the tokens of new accounts.
fn start_savings<const COUNT: usize>(node_count: u16) -> (TestCluster, [String; COUNT]) {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["deploy", SAVINGS_PATH]);
    let accounts = [(); COUNT].map(|()| cluster.run(&["call", "root", "openAccount"]));
    (cluster, accounts)
}

/// Copies `source` to `name` in the cluster's temporary directory.
fn copy_directory(cluster: &TestCluster, source: &Path, name: &str) -> PathBuf {
    let destination = cluster.temporary_directory.path().join(name);
    assert!(Command::new("cp").arg("-a").arg(source).arg(&destination).status().unwrap().success());
    destination
}

/// Starts a node that does not become ready.
fn start_node(cluster: &TestCluster, node: u64) -> Process {
    let config_path = cluster.path.join(format!("nodes/{node}"));
    let process = Process(Command::new(BINARY).args(["node", "--config"]).arg(config_path).spawn().unwrap());
    wait_until(|| cluster.send_http(node, "GET", "/health", b"").is_ok_and(|(status, _)| status == 200));
    process
}

fn read_metric(cluster: &TestCluster, node: u64, name: &str) -> u64 {
    let (_, metrics) = cluster.send_http(node, "GET", "/metrics", b"").unwrap();
    metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap().parse().unwrap()
}

#[test]
fn no_running_call_commits_with_a_replaced_token_and_the_others_succeed() {
    const SAMPLE_ITERATION_COUNT: f64 = 2e6;
    const MAX_ROUND_COUNT: usize = 8;
    let (cluster, [mut leaked, collector, unrelated]) = start_savings(1);
    let mut iteration_count = 0.0;
    // A slow sample gives calls that all end before the rotation. Such a round shows nothing, and another follows.
    for round_count in 1..=MAX_ROUND_COUNT {
        let start_time = Instant::now();
        assert_eq!(cluster.call(1, &leaked, "withdraw", json!([0, SAMPLE_ITERATION_COUNT])).0, 200);
        // Each call takes at most 0.3 s of CPU time per round, which stays below the limit of 3 s.
        iteration_count += (SAMPLE_ITERATION_COUNT * 0.3 / start_time.elapsed().as_secs_f64()).round();
        let calls = [
            (&leaked, "withdraw", json!([1, iteration_count])),
            (&collector, "collect", json!([{"$ref": leaked}, 1, iteration_count])),
            (&unrelated, "withdraw", json!([1, iteration_count])),
        ];
        let send_call = |(token, method, arguments): &(&String, &str, Json)| {
            let request = json!({"ref": token, "method": method, "args": arguments, "timeout_ms": 120_000});
            cluster.post(1, "/v1/call", request)
        };
        let count_executions = || read_metric(&cluster, 1, "vatline_transactions_executions_total");
        let initial_count = count_executions();
        let (token, responses) = thread::scope(|scope| {
            let threads = Vec::from_iter(calls.iter().cycle().take(9).map(|call| scope.spawn(|| send_call(call))));
            wait_until(|| count_executions() >= initial_count + 9);
            let token = cluster.run(&["rotate", "token", &leaked]);
            let balance = cluster.run(&["query", &token, "getBalance"]);
            let responses = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
            assert_eq!(cluster.run(&["query", &token, "getBalance"]), balance, "responses={responses:?}");
            (token, responses)
        });
        assert!(responses.chunks(3).all(|chunk| chunk[2].0 == 200), "responses={responses:?}");
        assert_eq!(cluster.run(&["query", &unrelated, "getBalance"]), (100 - 3 * round_count).to_string());
        if responses.iter().any(|(_, body)| body["error"]["code"] == "invalid_reference") {
            return;
        }
        leaked = token;
    }
    panic!("no call outlasted the rotation in max_round_count={MAX_ROUND_COUNT} rounds");
}

#[test]
fn a_watch_with_a_replaced_token_gets_no_later_error() {
    let (cluster, [account]) = start_savings(1);
    let (runtime, client) = (create_runtime(), Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap());
    let _guard = runtime.enter();
    let mut watch = client.watch(parse_token(&account).unwrap(), "getBalance", &[]).unwrap();
    runtime.block_on(watch.next_result()).unwrap();
    let next_result = runtime.spawn(async move { watch.next_result().await });
    wait_until(|| read_metric(&cluster, 1, "vatline_transactions_watch_request_count") == 1);
    cluster.run(&["call", &cluster.run(&["rotate", "token", &account]), "withdraw", "101"]);
    assert_eq!(runtime.block_on(next_result).unwrap().unwrap_err().code(), ErrorCode::InvalidReference);
}

#[test]
fn an_http_watch_gets_stack_traces_only_while_its_credential_is_accepted() {
    let (cluster, [account]) = start_savings(1);
    let open_watch = |(path, body): &(&str, Json)| {
        let credential = fs::read_to_string(cluster.path.join("operator.credential")).unwrap();
        let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let headers =
            format!("Authorization: Bearer {}\r\nContent-Length: {}", credential.trim(), body.to_string().len());
        stream.write_all(format!("POST {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
        let mut events = BufReader::new(stream).lines().map(Result::unwrap).filter(|line| line.starts_with("data: "));
        assert_eq!(events.next().unwrap(), r#"data: {"result":100}"#);
        events
    };
    let request = json!({"ref": account, "method": "getBalance"});
    let requests = [("/v1/watches", json!([request])), ("/v1/watch", request)];
    let retired_watches = requests.each_ref().map(open_watch);
    cluster.run(&["rotate", "operator-credential"]);
    let current_watches = requests.each_ref().map(open_watch);
    cluster.run(&["call", &account, "withdraw", "101"]);
    for (watches, has_stack) in [(retired_watches, false), (current_watches, true)] {
        for event in watches.map(|mut events| events.next().unwrap()) {
            assert!(event.contains("overdrawn") && event.contains("savings.ts:") == has_stack, "event={event}");
        }
    }
}

#[test]
fn a_drained_node_gets_no_later_secrets() {
    let cluster = TestCluster::start(4);
    cluster.run(&["deploy", super::MARKET_PATH]);
    let address = cluster.read_node(4)["http_address"].as_str().unwrap().to_owned();
    cluster.run(&["node", "drain", "4"]);
    cluster.run(&["rotate", "cluster-key"]);
    let root = fs::read_to_string(cluster.path.join("root.token")).unwrap();
    let _process =
        Process(Command::new(BINARY).args(["node", "--config"]).arg(cluster.path.join("nodes/4")).spawn().unwrap());
    // The node asks its former peers for the key of this token, and answers when that has succeeded or timed out.
    let body = json!({"ref": root.trim(), "method": "getSaleCount"}).to_string();
    for _ in 0..2 {
        wait_until(|| {
            let response = super::load::post_request(&address, "", "/v1/query", &body);
            response.inspect(|(status, body)| assert_eq!(*status, 503, "body={body}")).is_ok()
        });
    }
    assert!(!cluster.path.join("nodes/4/secrets-4.json").exists());
}

#[test]
fn a_reinstalled_node_confirms_no_secrets_while_another_is_missing() {
    let (cluster, _) = start_market();
    wait_until(|| (1..=3).all(|node| cluster.send_http(node, "GET", "/ready", b"").unwrap().0 == 200));
    cluster.run(&["cluster", "stop", "--node", "3"]);
    let old_config = ClientConfig::load(&cluster.path).unwrap();
    cluster.run(&["rotate", "operator-credential"]);
    cluster.run(&["cluster", "stop"]);
    // Node 3 would not have its file on another host.
    ["2/secrets-2.json", "3/secrets-3.json"]
        .iter()
        .for_each(|name| fs::remove_file(cluster.path.join("nodes").join(name)).unwrap());
    ["data", "log-witness"]
        .iter()
        .for_each(|name| fs::remove_dir_all(cluster.path.join("nodes/2").join(name)).unwrap());
    let _processes = [2, 3].map(|node| start_node(&cluster, node));

    let runtime = create_runtime();
    let request = json!({"server": {"read_console": {"first_sequence": 0}}}).to_string();
    for config in [old_config, ClientConfig::load(&cluster.path).unwrap()] {
        for node in [3, 2].map(vatline_client::NodeId) {
            let client = Client::new(config.clone()).unwrap();
            let reply =
                runtime.block_on(client.send_admin_json(vatline_client::Destination::Node(node), request.clone()));
            assert_eq!(reply.err().map(|error| error.code()), Some(ErrorCode::TimelineUnavailable), "node={node}");
        }
    }
}

#[test]
fn a_node_without_a_record_of_its_version_waits_for_its_peers() {
    let (cluster, old_root) = start_market();
    let damage_version_file =
        |node| fs::write(cluster.path.join(format!("nodes/{node}/data/secrets-version.json")), "{").unwrap();
    cluster.run(&["cluster", "stop"]);
    [1, 2, 3].into_iter().for_each(damage_version_file);
    cluster.run(&["cluster", "start"]);

    cluster.run(&["cluster", "stop", "--node", "3"]);
    let root = cluster.run(&["rotate", "token", "root"]);
    cluster.run(&["cluster", "stop"]);
    ["2/secrets-2.json", "3/secrets-3.json"]
        .iter()
        .for_each(|name| fs::remove_file(cluster.path.join("nodes").join(name)).unwrap());
    damage_version_file(2);
    let _processes = [2, 3].map(|node| start_node(&cluster, node));
    let fetch_status =
        |token| cluster.post(3, "/v1/call", json!({"ref": token, "method": "recordSale", "timeout_ms": 3000})).0;
    assert!([&old_root, &root].map(fetch_status).iter().all(|&status| status >= 500));

    let _first = start_node(&cluster, 1);
    wait_until(|| cluster.send_http(2, "GET", "/ready", b"").unwrap().0 == 200 && fetch_status(&root) == 200);
    assert_refused(&cluster, &old_root);
}

#[test]
fn an_accepted_rollback_keeps_later_rotations() {
    let (cluster, [old_token]) = start_savings(3);
    cluster.run(&["cluster", "stop"]);
    let (nodes_path, copy_path) =
        (cluster.path.join("nodes"), copy_directory(&cluster, &cluster.path.join("nodes"), "copy"));
    cluster.run(&["cluster", "start"]);
    let token = cluster.run(&["rotate", "token", &old_token]);
    cluster.run(&["cluster", "stop"]);
    fs::remove_dir_all(&nodes_path).unwrap();
    fs::rename(copy_path, nodes_path).unwrap();
    start_and_accept_rollback(&cluster);
    cluster.assert_failure(&["call", &old_token, "withdraw", "1"], "invalid_reference");
    assert_eq!(cluster.run(&["query", &token, "getBalance"]), "100");
}

#[test]
fn a_node_whose_drain_a_rollback_has_undone_gets_the_later_rotations() {
    let (cluster, [old_token]) = start_savings(4);
    cluster.run(&["cluster", "stop"]);
    let copy_path = copy_directory(&cluster, &cluster.path.join("nodes"), "copy");
    let address = cluster.read_node(4)["http_address"].as_str().unwrap().to_owned();
    cluster.run(&["cluster", "start"]);
    cluster.run(&["node", "drain", "4"]);
    let token = cluster.run(&["rotate", "token", &old_token]);
    cluster.run(&["cluster", "stop"]);
    fs::remove_dir_all(cluster.path.join("nodes")).unwrap();
    fs::rename(copy_path, cluster.path.join("nodes")).unwrap();
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
    cluster.run(&["node", "accept-rollback", "--accept-partial", "--without", "4"]);
    let _process =
        Process(Command::new(BINARY).args(["node", "--config"]).arg(cluster.path.join("nodes/4")).spawn().unwrap());
    for (token, expected_status) in [(token, 200), (old_token, 403)] {
        let body = json!({"ref": token, "method": "getBalance"}).to_string();
        wait_until(|| {
            super::load::post_request(&address, "", "/v1/query", &body)
                .is_ok_and(|(status, _)| status == expected_status)
        });
    }
}

/// A cluster that waits for `accept-rollback`, on copies from before the drain of node 4 and the replacement of a token.
struct UndoneDrain {
    process: Process,
    cluster: TestCluster,
    /// The HTTP address of node 4.
    address: String,
    old_token: String,
    token: String,
}

impl UndoneDrain {
    /// `after_drain` runs before the replacement of the token.
    fn start(after_drain: impl FnOnce(&TestCluster)) -> Self {
        let (cluster, [old_token]) = start_savings(4);
        let get_data_path = |node: u32| cluster.path.join(format!("nodes/{node}/data"));
        cluster.run(&["cluster", "stop"]);
        let copy_paths =
            [1, 2, 3, 4].map(|node| copy_directory(&cluster, &get_data_path(node), &format!("copy-{node}")));
        let address = cluster.read_node(4)["http_address"].as_str().unwrap().to_owned();
        cluster.run(&["cluster", "start"]);
        cluster.run(&["node", "drain", "4"]);
        after_drain(&cluster);
        let token = cluster.run(&["rotate", "token", &old_token]);
        cluster.run(&["cluster", "stop"]);
        for (node, copy_path) in (1..).zip(copy_paths) {
            fs::remove_dir_all(get_data_path(node)).unwrap();
            fs::rename(copy_path, get_data_path(node)).unwrap();
        }
        let process = Self::start_drained_node(&cluster);
        cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
        wait_until(|| cluster.run_json(&["status"])["nodes"][3]["is_reachable"] == true);
        Self { process, cluster, address, old_token, token }
    }

    fn start_drained_node(cluster: &TestCluster) -> Process {
        Process(Command::new(BINARY).args(["node", "--config"]).arg(cluster.path.join("nodes/4")).spawn().unwrap())
    }

    /// Returns a cluster directory without `rotation.json`.
    fn copy_client_files(&self) -> String {
        let path = self.cluster.temporary_directory.path().join("client");
        fs::create_dir(&path).unwrap();
        for name in ["client.json", "operator.credential"] {
            fs::copy(self.cluster.path.join(name), path.join(name)).unwrap();
        }
        path.to_str().unwrap().to_owned()
    }

    fn restart_with_secrets_of_member(self) -> Self {
        drop(self.process);
        let nodes_path = self.cluster.path.join("nodes");
        let mut update: Json = serde_json::from_slice(&fs::read(nodes_path.join("1/secrets-1.json")).unwrap()).unwrap();
        update["identity"] = Json::Null;
        fs::write(nodes_path.join("4/secrets-4.json"), update.to_string()).unwrap();
        let process = Self::start_drained_node(&self.cluster);
        wait_until(|| super::load::post_request(&self.address, "", "/v1/query", "{}").is_ok());
        wait_until(|| self.cluster.run_json(&["status"])["nodes"][3]["is_reachable"] == true);
        Self { process, ..self }
    }

    fn assert_token_is_replaced(&self) {
        for (token, expected_status) in [(&self.token, 200), (&self.old_token, 403)] {
            let body = json!({"ref": token, "method": "getBalance"}).to_string();
            wait_until(|| {
                super::load::post_request(&self.address, "", "/v1/query", &body)
                    .is_ok_and(|(status, _)| status == expected_status)
            });
        }
    }
}

#[test]
fn a_running_node_whose_drain_a_rotation_has_followed_takes_part_in_the_rollback() {
    let drain = UndoneDrain::start(|_| {});
    drain.cluster.run(&["node", "accept-rollback"]);
    drain.assert_token_is_replaced();
}

#[test]
fn a_rollback_changes_no_disk_while_a_drained_node_and_the_cluster_directory_lack_the_latest_secrets() {
    let drain = UndoneDrain::start(|_| {});
    let (cluster, client_path) = (&drain.cluster, drain.copy_client_files());
    let arguments = ["node", "accept-rollback", "--cluster", &client_path];
    cluster.assert_failure(&arguments, "nothing was changed, because nodes=4 and");
    cluster.run(&["node", "allow-salvage", "--config", cluster.path.join("nodes/4").to_str().unwrap()]);
    cluster.assert_failure(&arguments, "nothing was changed, because nodes=4 and");
    assert!(cluster.run_json(&["status"])["nodes"].as_array().unwrap().iter().all(|node| node["disk"] != "trusted"));

    let drain = drain.restart_with_secrets_of_member();
    drain.cluster.run(&[&arguments[..], &["--accept-partial"]].concat());
    drain.assert_token_is_replaced();
}

#[test]
fn a_rollback_names_the_remedy_for_a_drained_node_that_lacks_the_operator_credential() {
    let drain = UndoneDrain::start(|cluster| drop(cluster.run(&["rotate", "operator-credential"])));
    drain.cluster.assert_failure(&["node", "accept-rollback"], "replace its secrets-ID.json with a copy of a member's");
    let drain = drain.restart_with_secrets_of_member();
    drain.cluster.run(&["node", "accept-rollback", "--accept-partial"]);
    drain.assert_token_is_replaced();
}

#[test]
fn a_rollback_that_undoes_a_drain_lists_the_node_again_and_one_that_undoes_a_revocation_closes_the_cluster() {
    let (cluster, [old_token]) = start_savings(4);
    cluster.run(&["cluster", "stop"]);
    let copy_path = copy_directory(&cluster, &cluster.path.join("nodes"), "copy");
    cluster.run(&["cluster", "start"]);
    cluster.run(&["node", "drain", "4"]);
    cluster.run(&["rotate", "token", "--revoke-stored", &old_token]);
    cluster.run(&["cluster", "stop"]);
    fs::remove_dir_all(cluster.path.join("nodes")).unwrap();
    fs::rename(copy_path, cluster.path.join("nodes")).unwrap();
    cluster.assert_failure(&["cluster", "start"], "vatline node accept-rollback");
    cluster.run(&["node", "accept-rollback", "--accept-partial", "--without", "4"]);
    cluster.assert_failure(&["call", &old_token, "withdraw", "1"], "the cluster is closed");

    cluster.run(&["cluster", "start"]);
    wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    let token = cluster.run(&["rotate", "token", "--revoke-stored", &old_token]);
    cluster.run(&["cluster", "open"]);
    cluster.assert_failure(&["call", &old_token, "withdraw", "1"], "reference_revoked");
    assert_eq!(cluster.run(&["query", &token, "getBalance"]), "100");
}

#[test]
fn a_retry_does_not_widen_a_revoked_facet_whose_id_looks_like_a_revision() {
    let (cluster, [sender, account]) = start_savings(1);
    // Release 0.2.0 gave one in 2^20 facets such an id. A revoked facet has no row.
    let reference = parse_token(&account).unwrap().reference.with_revision(Revision::from_bits(1 << 40 | 1));
    let key_ring = KeyRing::parse_text(&fs::read_to_string(cluster.path.join("cluster.key")).unwrap()).unwrap();
    cluster.run(&[
        "call",
        &sender,
        "requestWithdrawal",
        &format_token(&key_ring.current().issue_token(reference)),
        "1",
    ]);
    let list_letters = || cluster.run_json(&["dead-letters", "list"]);
    let get_balance = || cluster.run(&["query", &account, "getBalance"]);
    wait_until(|| list_letters() != json!([]));
    let letter = list_letters()[0].clone();
    cluster.run(&["dead-letters", "retry", &letter["timeline"].to_string(), letter["id"].as_str().unwrap()]);
    wait_until(|| list_letters() != json!([]) || get_balance() != "100");
    assert_eq!(get_balance(), "100");
}
