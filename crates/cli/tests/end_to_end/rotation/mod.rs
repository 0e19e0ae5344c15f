//! `vatline rotate` and `replaceRef`, on clusters under load.

mod disclosure;
mod effects;
mod hosts;
mod interruptions;
mod load;
mod missed;
mod output;
mod refusals;
mod restored_keys;

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Stdio,
};

use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig, Destination, ErrorCode, NodeId};
use vatline_model::admin::AdminRequest;

use self::load::{Load, create_runtime};
use crate::harness::{TestCluster, reserve_ports, wait_until};

const MARKET_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/rotation/market.ts");

/// Returns the cluster and the root's token.
fn start_market() -> (TestCluster, String) {
    let cluster = TestCluster::start(3);
    let root = cluster.run(&["deploy", MARKET_PATH]);
    (cluster, root)
}

/// Returns the output, as an error if the command has failed.
fn convert_tokens(cluster: &TestCluster, input: &str) -> Result<String, String> {
    let mut command = cluster.build_command(&["rotate", "convert-tokens"]);
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    process.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = process.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn list_node_values(cluster: &TestCluster, field: &str) -> Vec<Json> {
    cluster.run_json(&["rotate", "status"])["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|node| node[field].clone())
        .collect()
}

/// Checks `token` as a target and as an argument.
#[track_caller]
fn assert_refused(cluster: &TestCluster, token: &str) {
    cluster.assert_failure(&["call", token, "getBalance"], "invalid_reference");
    cluster.assert_failure(&["query", "root", "echo", token], "invalid_reference");
}

/// Returns the status of a request to node 1 with the operator's `credential`.
fn send_operator_request(cluster: &TestCluster, request_line: &str, credential: &str) -> u16 {
    let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
    let headers = format!("Host: test\r\nAuthorization: Bearer {credential}\r\nContent-Length: 2");
    stream.write_all(format!("{request_line} HTTP/1.1\r\n{headers}\r\n\r\n{{}}").as_bytes()).unwrap();
    let mut head = [0; 12];
    stream.read_exact(&mut head).unwrap();
    str::from_utf8(&head[9..]).unwrap().parse().unwrap()
}

fn restart_cluster(cluster: &TestCluster) {
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
}

#[test]
fn tokens_are_replaced_while_stored_references_and_call_ids_keep_working() {
    let (cluster, old_root) = start_market();
    let load = Load::start(&cluster);
    let [payer, payee] = load.get_tokens();
    let viewer = cluster.run(&["call", &payer, "createViewer", "--id", "first"]);

    let root = cluster.run(&["rotate", "token", "root"]);
    assert_refused(&cluster, &old_root);
    load.set_tokens(&cluster.run(&["rotate", "token", &payer, &payee, "--keep-old"]));
    assert_eq!(cluster.run(&["query", "root", "echo", &payer]), payer, "an old token does not yield the new one");
    assert_eq!(cluster.run_json(&["rotate", "status"])["unfinished"].as_array().unwrap().len(), 2);
    cluster.run(&["rotate", "token", &payer, &payee, "--finish"]);
    assert_eq!(cluster.run(&["call", &load.get_tokens()[0], "createViewer", "--id", "first"]), viewer);
    cluster.run(&["query", &cluster.run(&["rotate", "token", &viewer]), "getBalance"]);

    assert_eq!(cluster.run(&["deploy", MARKET_PATH, "--print-token"]), root);
    assert_eq!(
        cluster.run_json(&["deploy", MARKET_PATH]),
        json!({"root": root, "version": 3, "migration_state": "stable"})
    );
    let output = cluster.try_run(&["deploy", MARKET_PATH]);
    assert!(output.status.success() && !format!("{output:?}").contains("vt1_"));
    load.stop_and_verify(&cluster);
    restart_cluster(&cluster);
    [old_root, payer, payee, viewer].iter().for_each(|token| assert_refused(&cluster, token));
    let (_other_cluster, foreign_token) = start_market();
    cluster.assert_failure(&["rotate", "token", "root", &foreign_token], "has not issued token 2");
    cluster.run(&["query", &root, "getSaleCount"]);
}

#[test]
fn a_replaced_reference_stops_working_everywhere_and_loses_no_message() {
    let (cluster, old_root) = start_market();
    let load = Load::start(&cluster);
    let [sender, old] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    let viewer = cluster.run(&["call", &old, "createViewer"]);
    let new = cluster.run(&["call", &old, "resetAccess", "--id", "reset"]);
    assert_eq!(cluster.run(&["call", &old, "resetAccess", "--id", "reset"]), new);
    cluster.assert_failure(&["call", &old, "resetAccess"], "reference_revoked");
    cluster.assert_failure(&["call", &sender, "pay", &old], "reference_revoked");
    cluster.run(&["call", &new, "deposit", "1"]);

    cluster.run(&["call", &sender, "sendDeposit", &old, "100"]);
    wait_until(|| cluster.run_json(&["dead-letters", "list"]) != json!([]));
    let letters = cluster.run_json(&["dead-letters", "list"]);
    wait_until(|| cluster.run(&["query", &viewer, "getBalance"]) == "11");
    cluster.run(&["dead-letters", "retry", &letters[0]["timeline"].to_string(), letters[0]["id"].as_str().unwrap()]);
    wait_until(|| cluster.run(&["query", &viewer, "getBalance"]) == "111");

    let newest = cluster.run(&["rotate", "token", &old, "--revoke-stored", "--revoke-facets"]);
    for token in [new, viewer] {
        cluster.assert_failure(&["query", &token, "getBalance"], "reference_revoked");
    }
    assert_eq!(cluster.run(&["query", &newest, "getBalance"]), "111");
    load.stop_and_verify(&cluster);

    assert_eq!(cluster.run(&["call", &sender, "pay", &newest]), newest);
    let root = cluster.run(&["rotate", "token", "root", "--revoke-stored"]);
    cluster.assert_failure(&["query", &old_root, "getSaleCount"], "reference_revoked");
    cluster.assert_failure(&["call", &sender, "pay", &newest], "reference_revoked");
    cluster.run(&["query", "root", "getSaleCount"]);
    assert_eq!(cluster.run_json(&["deploy", MARKET_PATH])["root"], root);
    let restored = restore_backup(&take_backup(&cluster, "backup"), &[]);
    restored.run(&["query", "root", "getSaleCount"]);
}

fn take_backup(cluster: &TestCluster, name: &str) -> String {
    let path = cluster.temporary_directory.path().join(name).to_str().unwrap().to_owned();
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    path
}

fn restore_backup(path: &str, options: &[&str]) -> TestCluster {
    crate::backup::restore_cluster(path, 1, options)
}

#[test]
fn the_cluster_key_rotates_and_call_ids_and_backups_outlast_it() {
    let (cluster, _) = start_market();
    let load = Load::start(&cluster);
    let [account, leaked] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    let assigned_id = cluster.call(2, &account, "deposit", json!([1])).1["id"].as_str().unwrap().to_owned();
    cluster.run(&["call", &account, "deposit", "1", "--id", "keyed"]);
    let earlier_backup = take_backup(&cluster, "earlier");

    cluster.run(&["rotate", "token", &leaked]);
    let version = cluster.run_json(&["rotate", "cluster-key"])["version"].clone();
    assert_eq!(cluster.run_json(&["rotate", "cluster-key"])["version"], version);
    load.set_tokens(&convert_tokens(&cluster, &load.get_tokens().join("\n")).unwrap());
    assert!(list_node_values(&cluster, "earlier_token_requests_total").iter().any(|count| *count != 0));
    let old_viewer = cluster.run(&["call", &account, "createViewer"]);
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    assert_refused(&cluster, &old_viewer);
    load.stop_and_verify(&cluster);

    let converted = convert_tokens(&cluster, &account).unwrap();
    let format_row = |token: &str| format!("\u{feff}é,\"{token}\",vt1_name,{converted}\r\n{{\"$ref\":\"{leaked}\"}}");
    assert_eq!(convert_tokens(&cluster, &format_row(&account)), Err(format_row(&converted)));
    restart_cluster(&cluster);
    let restored = [
        restore_backup(&earlier_backup, &["--cluster-key", cluster.path.join("cluster.key").to_str().unwrap()]),
        restore_backup(&take_backup(&cluster, "later"), &[]),
    ];
    for cluster in restored.iter().chain([&cluster]) {
        [&account, &leaked].iter().for_each(|token| assert_refused(cluster, token));
        for id in [assigned_id.as_str(), "keyed"] {
            assert_eq!(cluster.run(&["outcome", &converted, id]), "committed");
            cluster.run(&["call", &converted, "deposit", "1", "--id", id]);
        }
        assert_eq!(cluster.run(&["query", &converted, "getBalance"]), "2");
    }
    restored[1].run(&["rotate", "token", "root"]);
}

#[test]
fn the_operator_credential_rotates_and_its_open_connections_end() {
    let (cluster, _) = start_market();
    let (load, runtime) = (Load::start(&cluster), create_runtime());
    let connect_operator = || {
        let config = ClientConfig::load(&cluster.path).unwrap();
        (config.operator_credential.clone().unwrap(), Client::new(config).unwrap())
    };
    let assert_access = |(credential, client): &(String, Client), is_accepted: bool| {
        for node in (1..=3).map(NodeId) {
            let reply = runtime
                .block_on(client.send_admin_request::<Json>(Destination::Node(node), &AdminRequest::GetNodeReport));
            assert_eq!(reply.err().map(|error| error.code()), (!is_accepted).then_some(ErrorCode::PermissionDenied));
        }
        let statuses = ["GET /console/api/overview", "POST /v1/record"]
            .map(|line| send_operator_request(&cluster, line, credential));
        assert_eq!(statuses, if is_accepted { [200, 200] } else { [401, 403] });
    };
    let first = connect_operator();
    assert_access(&first, true);
    cluster.run(&["rotate", "operator-credential", "--keep-old"]);
    let second = connect_operator();
    assert_access(&first, true);
    assert_access(&second, true);
    cluster.run(&["rotate", "operator-credential", "--finish"]);
    assert_access(&first, false);
    assert_access(&second, true);
    cluster.run(&["rotate", "operator-credential"]);
    assert_access(&second, false);
    load.stop_and_verify(&cluster);
    restart_cluster(&cluster);
    assert_access(&first, false);
    assert_access(&connect_operator(), true);
}

#[test]
fn clients_keep_working_through_three_rotations_of_the_certificates() {
    let (cluster, _) = start_market();
    let load = Load::start(&cluster);
    let mut authorities = vec![ClientConfig::load(&cluster.path).unwrap().ca_certificate];
    for _ in 0..3 {
        cluster.run(&["rotate", "certificates"]);
        let authority = ClientConfig::load(&cluster.path).unwrap().ca_certificate;
        assert!(
            !authorities.contains(&authority) && authority == fs::read_to_string(cluster.path.join("ca.pem")).unwrap()
        );
        authorities.push(authority);
        load.wait_for_commits();
    }
    cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    load.stop_and_verify(&cluster);
    cluster.run(&["node", "set-address", "2", &format!("127.0.0.1:{}", reserve_ports(2))]);
    restart_cluster(&cluster);
    assert_eq!(list_node_values(&cluster, "has_current_certificate"), [true; 4]);
}

#[test]
fn an_interrupted_rotation_continues_and_an_outdated_directory_is_refused() {
    let (cluster, _) = start_market();
    let load = Load::start(&cluster);
    // A directory in the place of a temporary file ends the command before, while or after the nodes get a version.
    for command in [&["operator-credential"][..], &["token", "root"], &["cluster-key"], &["certificates"]] {
        let arguments = [&["rotate"], command].concat();
        for name in ["rotation.json", "nodes/2/secrets-2.json", "ca.pem", "client.json"] {
            let obstacle = cluster.path.join(format!("{name}.new"));
            fs::create_dir(&obstacle).unwrap();
            cluster.assert_failure(&arguments, name);
            fs::remove_dir(obstacle).unwrap();
            cluster.run(&["inspect", "root"]);
        }
        cluster.run(&arguments);
    }
    let outdated = fs::read(cluster.path.join("rotation.json")).unwrap();
    load.set_tokens(&convert_tokens(&cluster, &load.get_tokens().join("\n")).unwrap());
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    assert_eq!(cluster.run_json(&["rotate", "status"])["unfinished"], json!([]));
    fs::write(cluster.path.join("rotation.json"), outdated).unwrap();
    cluster.assert_failure(&["rotate", "certificates"], "in which the last rotation ran");
    load.stop_and_verify(&cluster);
}
