//! Nodes that lack a secret, because they have missed a rotation or were restored without it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Command,
};

use rustix::process::Signal;
use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig, Destination, ErrorCode, NodeId};

use super::{create_runtime, restore_backup, send_operator_request, start_market, take_backup};
use crate::{
    harness::{BINARY, TestCluster, reserve_ports, wait_until},
    lifecycle::Process,
};

/// Runs a rotation while node 1 is paused, and then pauses the others too. Returns the command's output.
fn rotate_without_first_node(cluster: &TestCluster, arguments: &[&str]) -> String {
    cluster.pause_node(1);
    let output = cluster.run(&[&["rotate"], arguments].concat());
    [2, 3].into_iter().for_each(|node| cluster.pause_node(node));
    output
}

fn resume_nodes(cluster: &TestCluster, nodes: &[u64]) {
    nodes.iter().for_each(|&node| cluster.signal_node(node, Signal::CONT));
}

fn start_first_node_without_secrets(cluster: &TestCluster) -> Process {
    // A node on another host would not have this file.
    fs::remove_file(cluster.path.join("nodes/1/secrets-1.json")).unwrap();
    let config_path = cluster.path.join("nodes/1/node.toml");
    let node = Process(Command::new(BINARY).args(["node", "--config"]).arg(config_path).spawn().unwrap());
    wait_until(|| cluster.send_http(1, "GET", "/health", b"").is_ok_and(|(status, _)| status == 200));
    node
}

/// Returns the error code of a request to node 1.
fn send_admin_request(config: &ClientConfig, request: &Json) -> Option<ErrorCode> {
    let client = Client::new(config.clone()).unwrap();
    let reply = create_runtime().block_on(client.send_admin_json(Destination::Node(NodeId(1)), request.to_string()));
    reply.err().map(|error| error.code())
}

#[test]
fn an_isolated_node_neither_serves_the_old_credential_nor_denies_the_new_one() {
    let (cluster, _) = start_market();
    cluster.run(&["call", "root", "echo", "confidential"]);
    let old_config = ClientConfig::load(&cluster.path).unwrap();
    rotate_without_first_node(&cluster, &["operator-credential"]);
    resume_nodes(&cluster, &[1]);

    let configs = [old_config, ClientConfig::load(&cluster.path).unwrap()];
    let requests = [
        json!({"record": {"find_call": {"id": "any"}}}),
        json!({"backup": {"read_rows": {"id": 1, "timeline": 1, "start": "", "is_salvage": true}}}),
        json!({"server": {"read_console": {"first_sequence": 0}}}),
    ];
    let get_status = |line, config: &ClientConfig| {
        send_operator_request(&cluster, line, config.operator_credential.as_ref().unwrap())
    };
    for request in &requests {
        assert_eq!(send_admin_request(&configs[0], request), Some(ErrorCode::TimelineUnavailable), "{request}");
    }
    assert_eq!(send_admin_request(&configs[1], &requests[0]), Some(ErrorCode::TimelineUnavailable));
    assert_eq!(["GET /console/api/overview", "POST /v1/record"].map(|line| get_status(line, &configs[1])), [503; 2]);

    resume_nodes(&cluster, &[2, 3]);
    wait_until(|| send_admin_request(&configs[1], &requests[0]).is_none());
    wait_until(|| send_admin_request(&configs[0], &requests[0]) == Some(ErrorCode::PermissionDenied));
}

#[test]
fn an_old_disk_that_names_no_other_member_does_not_confirm_its_own_secrets() {
    let cluster = TestCluster::start(1);
    let node_path = cluster.path.join("nodes/1");
    cluster.run(&["cluster", "stop"]);
    assert!(Command::new("cp").args(["-a", "data", "old-data"]).current_dir(&node_path).status().unwrap().success());
    cluster.run(&["cluster", "start"]);
    for _ in 0..2 {
        cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    }
    for timeline in 0..cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap() {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "2,3,1"]);
    }
    let old_config = ClientConfig::load(&cluster.path).unwrap();
    cluster.run(&["cluster", "stop", "--node", "1"]);
    cluster.run(&["rotate", "operator-credential"]);
    cluster.run(&["cluster", "stop"]);
    // A node on another host would not have this file.
    fs::remove_file(node_path.join("secrets-1.json")).unwrap();
    fs::remove_dir_all(node_path.join("data")).unwrap();
    fs::rename(node_path.join("old-data"), node_path.join("data")).unwrap();
    let _node =
        Process(Command::new(BINARY).args(["node", "--config"]).arg(node_path.join("node.toml")).spawn().unwrap());
    wait_until(|| cluster.send_http(1, "GET", "/health", b"").is_ok());

    let request = json!({"server": {"read_console": {"first_sequence": 0}}});
    let codes =
        [old_config, ClientConfig::load(&cluster.path).unwrap()].map(|config| send_admin_request(&config, &request));
    assert_eq!(codes, [Some(ErrorCode::TimelineUnavailable); 2]);
}

#[test]
fn an_isolated_node_serves_both_old_secrets_only_with_a_permit_from_its_host() {
    let (cluster, _) = start_market();
    let [old_path, backup_path] = ["old", "backup"].map(|name| cluster.temporary_directory.path().join(name));
    fs::create_dir(&old_path).unwrap();
    for entry in fs::read_dir(&cluster.path).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::copy(entry.path(), old_path.join(entry.file_name())).unwrap();
    }
    cluster.pause_node(1);
    cluster.run(&["rotate", "operator-credential"]);
    cluster.run(&["rotate", "cluster-key"]);
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    // The sockets of the paused node hold the rotations, so it is restarted.
    (1..=3).for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.run(&["cluster", "stop"]);
    let _survivor = start_first_node_without_secrets(&cluster);

    let old_option = format!("--cluster={}", old_path.display());
    let salvage = ["backup", backup_path.to_str().unwrap(), "--salvage", "--omit-missing-timelines", &old_option];
    let read_turns = ["timeline", "turns", "1", "--node", "1", &old_option];
    cluster.assert_failure(&salvage, "run `vatline node allow-salvage --config NODE_DIRECTORY` on the host of node=1");
    assert_eq!(cluster.run_json(&["status", &old_option])["unavailable_timelines"][0], 0);
    cluster.allow_node_salvage(2, &[]);
    cluster.assert_failure(&read_turns, "allow-salvage");
    cluster.allow_node_salvage(1, &[]);
    cluster.run(&salvage);
    cluster.run(&read_turns);

    let permit_path = cluster.path.join("nodes/1/salvage-1.permit");
    let permit = fs::read_to_string(&permit_path).unwrap();
    fs::write(&permit_path, permit.replace("\"cluster_id\": \"", "\"cluster_id\": \"other-")).unwrap();
    cluster.assert_failure(&read_turns, "its permit is for another cluster");
    fs::write(&permit_path, "").unwrap();
    cluster.assert_failure(&read_turns, "its permit is unreadable");
    cluster.allow_node_salvage(1, &["--duration", "0s"]);
    cluster.assert_failure(&read_turns, "its permit has expired");
}

#[test]
fn a_survivor_that_missed_a_rotation_of_the_cluster_key_is_salvaged() {
    let (cluster, _) = start_market();
    cluster.run(&["timeline", "move", "1", "--to", "1,2,3"]);
    cluster.signal_node(1, Signal::KILL);
    cluster.run(&["rotate", "cluster-key"]);
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    [2, 3].into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    let _survivor = start_first_node_without_secrets(&cluster);
    cluster.allow_salvage();
    let backup_path = cluster.temporary_directory.path().join("backup");
    cluster.run(&[
        "backup",
        backup_path.to_str().unwrap(),
        "--salvage",
        "--omit-missing-timelines",
        "--include-cluster-key",
    ]);
}

#[test]
fn a_leader_that_was_paused_gives_no_final_refusal_of_a_new_token() {
    let (cluster, old_root) = start_market();
    cluster.run(&["timeline", "move", "1", "--to", "1,2,3"]);
    wait_until(|| cluster.find_leader(&old_root) == 1);
    assert_eq!(cluster.call(1, &old_root, "recordSale", json!([])).0, 200);
    let root = rotate_without_first_node(&cluster, &["token", "root"]);

    // The request waits in the socket, so the node reads it before it notices its isolation.
    let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
    let body = json!({"ref": root, "method": "recordSale"}).to_string();
    write!(stream, "POST /v1/call HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    resume_nodes(&cluster, &[1]);
    let mut head = [0; 12];
    stream.read_exact(&mut head).unwrap();
    resume_nodes(&cluster, &[2, 3]);
    assert!(head.starts_with(b"HTTP/1.1 50"), "head={}", head.escape_ascii());
    wait_until(|| cluster.call(1, &root, "recordSale", json!([])).0 == 200);
    wait_until(|| cluster.call(1, &old_root, "recordSale", json!([])).0 == 403);
}

#[test]
fn an_assigned_id_is_refused_without_its_key_and_is_an_ordinary_id_for_another_reference() {
    let (cluster, root) = start_market();
    let id = cluster.call(1, &root, "recordSale", json!([])).1["id"].as_str().unwrap().to_owned();
    let account = cluster.run(&["call", "root", "openAccount"]);
    for _ in 0..2 {
        cluster.run(&["call", &account, "deposit", "1", "--id", &id]);
    }
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "1");

    let restored = restore_backup(&take_backup(&cluster, "backup"), &["--new-cluster-key"]);
    restored.assert_failure(&["outcome", "root", &id], "its outcome is unknown");
    restored.assert_failure(&["call", "root", "recordSale", "--id", &id], "its outcome is unknown");
    assert_eq!(restored.run(&["query", "root", "getSaleCount"]), "1");
}
