//! A cluster that was restored with its old key, before and after `vatline cluster open`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::{
    backup::{LEDGER_PATH, restore_without_opening},
    harness::{TestCluster, reserve_ports, wait_until},
};

const REMEDY: &str = "run `vatline cluster open`";

/// Returns a cluster and three accounts.
fn start_ledger() -> (TestCluster, [String; 3]) {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", LEDGER_PATH]);
    let accounts = [(); 3].map(|()| cluster.run(&["call", "root", "openAccount"]));
    (cluster, accounts)
}

fn take_backup(cluster: &TestCluster) -> String {
    let path = cluster.temporary_directory.path().join("backup").to_str().unwrap().to_owned();
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    path
}

fn read_state(cluster: &TestCluster, account: &str) -> Json {
    cluster.run_json(&["query", account, "getState", "--operator"])["result"].clone()
}

#[track_caller]
fn assert_closed(cluster: &TestCluster, nodes: &[u64], account: &str) {
    let requests = [
        ("/v1/call", json!({"ref": account, "method": "credit", "args": [100]}), 503),
        ("/v1/call", json!({"ref": account, "method": "credit", "args": [100], "id": "refused"}), 504),
        ("/v1/query", json!({"ref": account, "method": "getState"}), 503),
        ("/v1/outcome", json!({"ref": account, "id": "refused"}), 503),
    ];
    for (&node, (path, request, expected_status)) in
        nodes.iter().flat_map(|node| requests.iter().map(move |request| (node, request)))
    {
        // An election causes another refusal first.
        wait_until(|| {
            let (status, body) = cluster.post(node, path, request.clone());
            assert!(status >= 500, "node={node} path={path} status={status} body={body}");
            status == *expected_status && body.to_string().contains(REMEDY)
        });
    }
    cluster.assert_failure(&["call", account, "credit", "100"], REMEDY);
    assert!(cluster.run(&["status"]).contains(REMEDY));
}

#[test]
fn a_revoked_token_is_refused_until_the_operator_has_repeated_its_revocation() {
    let (cluster, [repeated, forgotten, _]) = start_ledger();
    let backup = take_backup(&cluster);
    cluster.run(&["rotate", "token", &repeated, &forgotten, "--revoke-stored"]);

    let restored = restore_without_opening(&backup, 1, &[]);
    assert_closed(&restored, &[1], &repeated);
    let replacement = restored.run(&["rotate", "token", &repeated, "--revoke-stored"]);
    restored.run(&["deploy", LEDGER_PATH]);
    restored.run(&["rotate", "operator-credential"]);
    assert_closed(&restored, &[1], &replacement);
    for _ in 0..2 {
        assert_eq!(restored.run_json(&["cluster", "open"]), json!({"unreachable_nodes": []}));
    }
    assert_eq!(restored.run_json(&["status"])["is_closed"], false);
    restored.assert_failure(&["query", &repeated, "getState"], "reference_revoked");
    for account in [&replacement, &forgotten] {
        assert_eq!(restored.run_json(&["query", account, "getState"])["result"], json!([0, 0]));
    }
}

#[test]
fn a_cluster_stays_closed_through_failures_and_then_delivers_what_it_has_held() {
    let (cluster, [payer, payee, revoked]) = start_ledger();
    // The backup of a closed cluster has pending messages and overdue timers.
    let source = restore_without_opening(&take_backup(&cluster), 1, &[]);
    for (method, receiver, amount) in [("sendAmount", &payee, "1"), ("sendAmount", &revoked, "2")] {
        source.run(&["call", &payer, method, receiver, amount, "--operator"]);
    }
    source.run(&["call", &payer, "scheduleAmount", &payee, "4", "1", "--operator"]);
    let restored = restore_without_opening(&take_backup(&source), 3, &[]);
    drop((cluster, source));
    assert_closed(&restored, &[1, 2, 3], &payer);

    let leader = restored.find_leader(&payer);
    restored.signal_node(leader, Signal::KILL);
    assert_closed(&restored, &[leader % 3 + 1], &payer);
    restored.run(&["cluster", "stop"]);
    fs::remove_dir_all(restored.read_node(leader)["data_directory"].as_str().unwrap()).unwrap();
    restored.run(&["cluster", "start"]);
    assert_closed(&restored, &[1, 2, 3], &payer);
    wait_until(|| restored.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    restored.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    let timeline = restored.run_json(&["locate", &payer])["timeline"].to_string();
    restored.run(&["timeline", "move", &timeline, "--to", "4,2,3"]);
    wait_until(|| restored.find_leader(&payer) == 4);
    assert_closed(&restored, &[1, 2, 3, 4], &payer);
    let replacement = restored.run(&["rotate", "token", &revoked, "--revoke-stored"]);
    assert_eq!(read_state(&restored, &payee), json!([0, 0]));

    restored.run(&["cluster", "stop", "--node", "1"]);
    assert_eq!(restored.run_json(&["cluster", "open"]), json!({"unreachable_nodes": [1]}));
    // No refusal has used up the id.
    restored.run(&["call", &payer, "credit", "100", "--id", "refused"]);
    wait_until(|| read_state(&restored, &payee) == json!([5, 2]));
    wait_until(|| restored.run(&["dead-letters", "list"]).contains("reference_revoked"));

    restored.run(&["cluster", "stop"]);
    restored.run(&["cluster", "start"]);
    restored.run(&["timeline", "move", &timeline, "--to", "1,2,3"]);
    wait_until(|| restored.find_leader(&payer) == 1);
    let states = [&payer, &payee, &replacement]
        .map(|account| restored.run_json(&["query", account, "getState"])["result"].clone());
    assert_eq!(states, [json!([93, 1]), json!([5, 2]), json!([0, 0])]);
}
