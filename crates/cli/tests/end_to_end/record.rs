//! The record of a running cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    path::PathBuf,
    process::Stdio,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use vatline_client::{
    CallOptions, Client, ClientConfig, Error, RecordCursor, TransactionId, Value, format_transaction_id, parse_token,
};

use crate::harness::{TestCluster, reserve_ports, wait_until};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/record.ts");

fn start_cluster(node_count: u16, settings: &str) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    for node in 1..=node_count {
        let path = cluster.path.join(format!("nodes/{node}/node.toml"));
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("{config}\n[storage]\ncheckpoint_interval = '200ms'\n{settings}")).unwrap();
    }
    restart_cluster(&cluster);
    cluster.run(&["deploy", APPLICATION_PATH]);
    if settings.contains("[archive]") {
        cluster.run(&["archive", "init"]);
    }
    cluster
}

fn restart_cluster(cluster: &TestCluster) {
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
}

/// Runs a call that needs about a second of CPU time, for which a saturated machine can exceed the default timeout of 10 s.
fn run_large_call(cluster: &TestCluster, arguments: &[&str]) {
    cluster.run(&[&["call", "--timeout-ms", "300000"], arguments].concat());
}

/// Returns the output of the first search that succeeds. A search waits 10 s for a large transaction to be applied, and
/// must then fail and say that it is incomplete.
fn search_record(cluster: &TestCluster, token: &str) -> Json {
    let mut printed = Vec::new();
    wait_until(|| {
        let (started_at, output) = (Instant::now(), cluster.try_run(&["record", token, "--json"]));
        let (message, has_waited) = (String::from_utf8_lossy(&output.stderr), started_at.elapsed().as_secs() >= 5);
        assert!(output.status.success() || (has_waited && message.contains("may have further turns")), "{message}");
        printed = output.stdout;
        output.status.success()
    });
    serde_json::from_slice(&printed).unwrap()
}

/// Returns a reference as the record shows it.
fn describe_token(token: &str) -> Json {
    Value::Reference(parse_token(token).unwrap().reference).to_json()
}

fn get_timeline(token: &str) -> String {
    describe_token(token)["$ref"]["timeline"].to_string()
}

/// Returns `[action, field, key, previous, value]` of each change of the object of `token`.
fn list_changes(transaction: &Json, token: &str) -> Json {
    let changes = transaction["changes"].as_array().unwrap().iter();
    let changes = changes.filter(|change| change["object"] == describe_token(token)["$ref"]["object"]);
    changes.map(|change| json!(["action", "field", "key", "previous", "value"].map(|name| &change[name]))).collect()
}

pub fn send_operator_request(cluster: &TestCluster, method_and_path: &str, body: &str) -> (u16, Json) {
    let credential = ClientConfig::load(&cluster.path).unwrap().operator_credential.unwrap();
    let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
    let headers = format!("Authorization: Bearer {credential}\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{method_and_path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap())
}

pub fn read_record(cluster: &TestCluster, request: Json) -> (u16, Json) {
    send_operator_request(cluster, "POST /v1/record", &request.to_string())
}

#[test]
fn a_transaction_is_found_by_id_object_and_time_after_a_restart() {
    let cluster = start_cluster(3, "");
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    cluster.run(&["call", &payer, "transfer", &payee, "5", "--id", "order/1 é"]);
    // The next call of this gateway has the same session and number, in another timeline.
    cluster.call(2, fs::read_to_string(cluster.path.join("root.token")).unwrap().trim(), "openAccount", json!([]));
    let sealed_id = cluster.call(2, &payer, "transfer", json!([{"$ref": payee}, 7])).1["id"].clone();
    cluster.assert_failure(&["call", &payer, "transfer", &payee, "11", "--id", "refused"], "refused amount");
    cluster.run(&["call", &payee, "setNote", "🎵", &json!({"link": format!("/?{payer}")}).to_string()]);
    cluster.run(&["call", &payee, "setNote", "🎵", "undefined"]);
    cluster.run(&["call", &payee, "reset"]);
    cluster.run(&["call", &payee, "close"]);

    let history = cluster.run_json(&["record", &payee]);
    let changes: Json =
        history.as_array().unwrap().iter().map(|transaction| list_changes(transaction, &payee)).collect();
    let expected = json!([
        [
            ["create", null, null, null, null],
            ["set", "balance", null, null, 0],
            ["set", "creditCount", null, null, 0],
            ["new_map", "notes", null, null, null]
        ],
        [["set", "balance", null, 0, 5], ["set", "creditCount", null, 0, 1]],
        [["set", "balance", null, 5, 12], ["set", "creditCount", null, 1, 2]],
        [["set", "notes", "🎵", null, {"link": "/?vt1_(hidden)"}]],
        [["delete", "notes", "🎵", null, null]],
        [["set", "creditCount", null, 2, 0]],
        [["destroy", null, null, null, null]],
    ]);
    assert_eq!(changes, expected);
    assert_eq!(
        (&history[0]["result"], &history[6]["changes"][0]["class"]),
        (&describe_token(&payee), &json!("Account"))
    );
    let participants = [&payer, &payee].map(|token| describe_token(token)["$ref"]["timeline"].clone());
    let facts = json!(["id", "method", "arguments", "result", "error"].map(|name| &history[1][name]));
    assert_eq!(facts, json!(["order/1 é", "transfer", [describe_token(&payee), 5], 5, null]));
    assert!(participants.iter().all(|timeline| history[1]["participants"].as_array().unwrap().contains(timeline)));
    assert_eq!(list_changes(&history[1], &payer), json!([["set", "balance", null, 0, -5]]));

    wait_until(|| cluster.run(&["status"]).contains("no turn has expired"));
    restart_cluster(&cluster);
    assert_eq!(cluster.run_json(&["record", &payee]), history);
    assert_eq!(cluster.run_json(&["record", "--id", "order/1 é"]), json!([history[1]]));
    assert_eq!(cluster.run_json(&["record", "--id", sealed_id.as_str().unwrap()]), json!([history[2]]));
    assert_eq!(cluster.run_json(&["record", &payer, "--id", history[2]["id"].as_str().unwrap()]), json!([history[2]]));
    let [since, until] = [2, 3].map(|index| history[index]["time"].as_str().unwrap());
    let name = format!("{}/{}", get_timeline(&payee), history[3]["object"].as_str().unwrap());
    assert_eq!(
        cluster.run_json(&["record", &name, "--since", since, "--until", until]),
        json!([history[2], history[3]])
    );
    let refused = &cluster.run_json(&["record", "--id", "refused"])[0];
    assert_eq!((&refused["failure"]["name"], &refused["changes"]), (&json!("RangeError"), &json!([])));
    assert_eq!(
        &send_operator_request(&cluster, "GET /console/api/record?id=refused", "").1["transactions"][0],
        refused
    );
    assert!(cluster.run(&["record", &payer]).contains("balance = -12  (was -5)"));
    let facet = cluster.run(&["call", &payer, "createCreditFacet", "--id", "grant"]);
    cluster.run(&["call", &facet, "credit", "1", "--id", "use"]);
    let [grant, usage] = ["grant", "use"].map(|id| cluster.run_json(&["record", "--id", id])[0].clone());
    assert_eq!(grant["changes"][0]["action"], "create_facet");
    assert!(usage["facet"].is_string() && usage["facet"] == grant["result"]["$ref"]["facet"], "{usage}");
    cluster.assert_failure(&["record", "--id", "unknown"], "no call with this id");
    assert_eq!(cluster.post(1, "/v1/record", json!({})).0, 403);
    for request in [json!({"limit": 0}), json!({"cursor": 5}), json!({"cursor": {"cluster_id": "another"}})] {
        assert_eq!(read_record(&cluster, request).0, 400);
    }
}

#[test]
fn changes_describe_the_committed_state() {
    let cluster = start_cluster(1, "");
    let mut period = cluster.run(&["call", "root", "openPeriod"]);
    for method in ["discardEntries", "moveEntries", "countEntries"] {
        cluster.run(&["call", &period, method]);
    }
    for revokes_facets in ["true", "false"] {
        period = cluster.run(&["call", "root", "resetPeriod", &period, revokes_facets]);
    }
    cluster.run(&["call", &period, "close"]);
    let history = cluster.run_json(&["record", &period]);
    let changes: Json = history.as_array().unwrap()[1..].iter().map(|turn| list_changes(turn, &period)).collect();
    let expected = json!([
        [["new_map", "current", null, null, null]],
        [
            ["move", "previous", null, null, null],
            ["new_map", "current", null, null, null],
            ["set", "previous", "moved", null, "x"]
        ],
        [["set", "previous", null, null, 1]],
        [["replace_reference", null, null, null, null], ["revoke_all_facets", null, null, null, null]],
        [["replace_reference", null, null, null, null]],
        [["destroy", null, null, null, null]],
    ]);
    assert_eq!((changes, &history[2]["changes"][0]["source_field"]), (expected, &json!("current")));
}

#[test]
fn a_message_has_no_result() {
    let cluster = start_cluster(1, "");
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    cluster.run(&["call", &payer, "sendAmount", &payee, "70", "0"]);
    wait_until(|| cluster.run_json(&["record", &payee])[1]["kind"] == "message");
    assert_eq!(cluster.run_json(&["record", &payee])[1].get("result"), None);
}

#[test]
fn a_reserved_key_of_serde_json_is_readable() {
    let cluster = start_cluster(1, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    let note = json!({"$object": [["$serde_json::private::RawValue", "1"]]});
    assert_eq!(cluster.call(1, &account, "setNote", json!(["key", note])).0, 200);
    let (_, reply) = read_record(&cluster, json!({"timelines": [describe_token(&account)["$ref"]["timeline"]]}));
    assert_eq!(reply["turns"][1]["changes"][0]["value"], note);
}

#[test]
fn a_large_turn_is_in_the_history_of_every_object_that_it_changed() {
    let cluster = start_cluster(1, "");
    let periods = [(); 3].map(|()| cluster.run(&["call", "root", "openPeriod"]));
    let references = json!(periods.each_ref().map(|period| json!({"$ref": period})));
    run_large_call(&cluster, &["root", "fillPeriods", &references.to_string()]);
    for period in periods {
        let turn = &search_record(&cluster, &period)[1];
        assert_eq!((turn["changes"].as_array().unwrap().len(), turn.get("is_truncated")), (13_500, None));
        // The size of a map is no change of its field.
        assert!(turn["changes"].as_array().unwrap().iter().all(|change| change["key"].is_string()));
    }
}

/// Each call is near one limit of transactions. In JSON, a control character takes six bytes.
#[test]
fn the_largest_transactions_are_complete_in_the_nodes_and_in_the_archive() {
    let cluster = start_cluster(1, "[archive]\nlocation = '../../archive'\nupload_interval = '200ms'");
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    run_large_call(&cluster, &[&payer, "importNotes", &payee, "120000"]);
    run_large_call(&cluster, &[&payee, "fillNotes", "23000", "1000"]);
    run_large_call(&cluster, &[&payee, "repeatNote", "2", "\"\\u0001\\u0001é\"", "1000000"]);
    let (argument, note) = ("x".repeat(15 << 20), "\u{1}\u{1}é".repeat(1_000_000));
    assert_eq!(cluster.call(1, &payee, "importText", json!([{"$ref": payer}, argument])).0, 200);
    let check_turns = |turns: &[Json]| {
        let change_counts = turns[1..].iter().map(|turn| list_changes(turn, &payee).as_array().unwrap().len());
        assert_eq!(Vec::from_iter(change_counts), [120_000, 23_000, 2, 0]);
        assert!(turns.iter().all(|turn| turn.get("is_truncated").is_none()));
        assert!(turns[3]["changes"].as_array().unwrap().iter().all(|change| change["value"] == note));
        assert!(turns[4]["arguments"][1] == argument);
    };
    check_turns(search_record(&cluster, &payee).as_array().unwrap());

    let timeline = get_timeline(&payee);
    cluster.restart_until(|| cluster.run(&["status"]).contains("no turn has expired"));
    let (mut turns, mut cursor) = (Vec::new(), Json::Null);
    while turns.len() < 5 {
        let request = json!({"timelines": [timeline.parse::<u32>().unwrap()], "cursor": cursor, "wait_ms": 60_000});
        let (status, mut reply) = read_record(&cluster, request);
        assert_eq!(status, 200, "{reply}");
        turns.append(reply["turns"].as_array_mut().unwrap());
        cursor = reply["cursor"].take();
    }
    check_turns(&turns);

    let archive_path = cluster.path.join("archive").join(cursor["cluster_id"].as_str().unwrap());
    wait_until(|| {
        let output = cluster.try_run(&["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()]);
        turns = output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
        turns.len() == 5
    });
    check_turns(&turns);
}

/// Returns an account whose call with the id `first` has left a record of 1 MiB.
fn expire_first_call(cluster: &TestCluster) -> String {
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    cluster.run(&["call", &payer, "transfer", &payee, "5", "--id", "first"]);
    (0..40).for_each(|_| assert_eq!(cluster.call(1, &payer, "fillNotes", json!([1, 50_000])).0, 200));
    wait_until(|| cluster.run_json(&["status"])["record"]["has_expired_turns"] == true);
    let read_first_turn = ["timeline", "turns", &get_timeline(&payer)];
    cluster.restart_until(|| !cluster.run(&read_first_turn).contains("transfer"));
    let read_metrics = || cluster.send_http(1, "GET", "/metrics", b"").unwrap().1;
    wait_until(|| read_metrics().contains("vatline_replication_uncheckpointed_bytes 0\n"));
    payer
}

#[test]
fn the_record_stays_within_its_bound_and_refuses_an_older_cursor() {
    let cluster = start_cluster(1, "[record]\nmax_bytes = 1048576");
    let payer = expire_first_call(&cluster);
    let directory = fs::read_dir(cluster.path.join("nodes/1/data/record")).unwrap().next().unwrap().unwrap().path();
    let byte_count: u64 = fs::read_dir(directory).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!((800_000..=1 << 20).contains(&byte_count), "byte_count={byte_count}");

    let timeline = describe_token(&payer)["$ref"]["timeline"].clone();
    let (status, reply) = read_record(&cluster, json!({"timelines": [timeline]}));
    assert_eq!((status, &reply["error"]["code"]), (410, &json!("record_expired")));
    let message = reply["error"]["message"].as_str().unwrap();
    let last_missing_index: u64 =
        message.split("last_missing_index=").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    let cursor = json!({"positions": {timeline.to_string(): last_missing_index}});
    let (_, reply) = read_record(&cluster, json!({"timelines": [timeline], "cursor": cursor, "limit": 2}));
    assert_eq!(reply["turns"][0]["index"], last_missing_index + 1);
    assert_eq!(reply["cursor"]["positions"][timeline.to_string()], last_missing_index + 2);

    cluster.assert_failure(&["record", &payer, "--since", "1h"], "may be incomplete");
    let since = reply["turns"][1]["time"].as_str().unwrap();
    let recent = cluster.run_json(&["record", &payer, "--since", since]);
    assert_eq!(recent.as_array().unwrap().len() as u64, 42 - last_missing_index - 1);
    assert!(cluster.run(&["status"]).contains("older turns have expired"));
    cluster.run(&["call", "root", "openAccount", "--id", "first"]);
    cluster.assert_failure(&["record", "--id", "first", "--since", "1h"], "may be incomplete");
    assert_eq!(cluster.run_json(&["record", "--id", "first", "--since", since])[0]["method"], "openAccount");

    let cursor = read_record(&cluster, json!({"skip_to_end": true})).1["cursor"].clone();
    cluster.run(&["call", &payer, "fillNotes", "3", "4000000"]);
    let turn = &read_record(&cluster, json!({"cursor": cursor, "wait_ms": 60_000})).1["turns"][0];
    assert_eq!((turn["changes"].as_array().unwrap().len(), &turn["is_truncated"]), (3, &Json::Null));
}

#[test]
fn expired_turns_are_read_from_the_archive() {
    let cluster = start_cluster(1, "[record]\nmax_bytes = 1048576\n[archive]\nlocation = '../../archive'");
    let payer = expire_first_call(&cluster);
    let transaction = &cluster.run_json(&["record", "--id", "first"])[0];
    assert_eq!((&transaction["result"], transaction["changes"].as_array().unwrap().len()), (&json!(5), 3));
    let time = transaction["time"].as_str().unwrap();
    assert_eq!(cluster.run_json(&["record", &payer, "--since", time, "--until", time]), json!([transaction]));
    assert_eq!(cluster.run_json(&["record", &payer]).as_array().unwrap().len(), 42);
    let (_, reply) = read_record(&cluster, json!({"timelines": [transaction["root"]], "limit": 1}));
    assert_eq!(reply["turns"][0]["method"], "openAccount");

    // The node's call with the same id does not hide the archived one.
    cluster.run(&["call", "root", "openAccount", "--id", "first"]);
    let calls = cluster.run_json(&["record", "--id", "first", "--since", time]);
    assert_eq!(
        Vec::from_iter(calls.as_array().unwrap().iter().map(|call| &call["method"])),
        ["transfer", "openAccount"]
    );
}

#[test]
fn turns_on_a_stopped_node_are_unavailable_and_not_expired() {
    let cluster = start_cluster(2, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    let timeline = get_timeline(&account);
    cluster.run(&["timeline", "move", &timeline, "--to", "2"]);
    cluster.run(&["call", &account, "fillNotes", "1", "50000"]);
    wait_until(|| cluster.run_json(&["status"])["nodes"][1]["record"]["stored_bytes"].as_u64() > Some(40_000));
    cluster.run(&["timeline", "move", &timeline, "--to", "1"]);
    cluster.run(&["call", &account, "credit", "1"]);
    cluster.run(&["cluster", "stop", "--node", "2"]);

    let request = json!({"timelines": [timeline.parse::<u32>().unwrap()], "cursor": {"positions": {&timeline: 1}}});
    assert_eq!(read_record(&cluster, request.clone()).1["error"]["code"], "timeline_unavailable");
    assert_eq!(read_record(&cluster, json!({"skip_to_end": true})).1["error"]["code"], "timeline_unavailable");
    let output = cluster.try_run(&["record", &account]);
    let [printed, message] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(printed.contains("balance = 1") && message.contains("no reachable node"), "{printed}{message}");
    cluster.run(&["cluster", "start"]);
    assert_eq!(read_record(&cluster, request).1["turns"][0]["method"], "fillNotes");
}

#[test]
fn turns_on_a_dead_node_are_unavailable_and_not_expired() {
    let settings =
        "[placement]\nrepair_delay = '3s'\n[record]\nmax_bytes = 1048576\n[replication]\nhistory_bytes = 1048576";
    let cluster = start_cluster(4, settings);
    let account = cluster.run(&["call", "root", "openAccount"]);
    let timeline = get_timeline(&account);
    cluster.run(&["timeline", "move", &timeline, "--to", "2,3,4"]);
    cluster.run(&["call", &account, "fillNotes", "1", "50000", "--id", "first"]);
    let get_node_status = || cluster.run_json(&["status"])["nodes"][3].clone();
    wait_until(|| get_node_status()["record"]["stored_bytes"].as_u64() > Some(40_000));
    cluster.run(&["cluster", "stop", "--node", "4"]);
    wait_until(|| get_node_status()["state"] == "dead");

    let cursor = json!({"positions": {&timeline: 1}});
    let request = json!({"timelines": [timeline.parse::<u32>().unwrap()], "cursor": cursor, "limit": 1});
    let mut reply = Json::Null;
    wait_until(|| {
        (0..5).for_each(|_| assert_eq!(cluster.call(1, &account, "fillNotes", json!([1, 50_000])).0, 200));
        reply = read_record(&cluster, request.clone()).1;
        reply["turns"].is_null()
    });
    assert_eq!(reply["error"]["code"], "timeline_unavailable");
}

#[test]
fn a_replica_without_a_majority_does_not_end_a_search() {
    let cluster = start_cluster(3, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["call", &account, "credit", "1", "--id", "early"]);
    let read_first_node = ["timeline", "turns", &get_timeline(&account), "--node", "1"];
    wait_until(|| cluster.run(&read_first_node).contains("early"));
    for node in ["2", "3"] {
        cluster.run(&["cluster", "stop", "--node", node]);
    }
    cluster.allow_salvage();

    let output = cluster.try_run(&["record", &account]);
    let [printed, message] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(!output.status.success() && message.contains("may have further turns"), "{message}");
    assert!(printed.contains("early"), "{printed}");
    let output = cluster.try_run(&read_first_node[..3]);
    let [printed, message] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(!output.status.success() && message.contains("may have further turns"), "{message}");
    assert!(printed.contains("early"), "{printed}");
    cluster.assert_failure(&["record", "--id", "unknown"], "may be incomplete");
    cluster.assert_failure(&["record", &account, "--id", "unknown"], "may be incomplete");
    let output = cluster.try_run(&["record", &account, "--id", "early", "--json"]);
    let call = serde_json::from_slice::<Json>(&output.stdout).unwrap()[0].take();
    assert!(!output.status.success() && call["result"] == 1 && call["is_unverified"] == true, "{call}");
}

#[test]
fn a_timeline_on_dead_nodes_has_no_end() {
    let cluster = start_cluster(6, "[placement]\nrepair_delay = '3s'");
    let [healthy, lost] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3,4,5"]);
    cluster.run(&["timeline", "move", &get_timeline(&healthy), "--to", "1,2,3"]);
    cluster.run(&["timeline", "move", &get_timeline(&lost), "--to", "4,5,6"]);
    let mut cursor = Json::Null;
    wait_until(|| {
        cursor = read_record(&cluster, json!({"skip_to_end": true})).1["cursor"].clone();
        !cursor.is_null()
    });
    (4..=6).for_each(|node| cluster.signal_node(node, Signal::KILL));
    wait_until(|| {
        let status = cluster.try_run(&["status", "--json"]).stdout;
        String::from_utf8_lossy(&status).matches("\"dead\"").count() == 3
    });
    for request in [json!({"skip_to_end": true}), json!({"cursor": cursor})] {
        let (status, reply) = read_record(&cluster, request);
        assert_eq!((status, &reply["error"]["code"]), (503, &json!("timeline_unavailable")), "{reply}");
    }
    let request = json!({"timelines": [describe_token(&healthy)["$ref"]["timeline"]], "cursor": cursor});
    wait_until(|| read_record(&cluster, request.clone()).0 == 200);
}

#[test]
fn a_search_waits_for_an_answered_large_transaction() {
    let cluster = start_cluster(3, "");
    let sender = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["timeline", "move", &get_timeline(&sender), "--to", "1,2,3"]);
    for _ in 0..3 {
        let receiver = cluster.run(&["call", "root", "openAccount"]);
        cluster.run(&["timeline", "move", &get_timeline(&receiver), "--to", "2,3,1"]);
        run_large_call(&cluster, &[&sender, "importNotes", &receiver, "60000"]);
        assert_eq!(search_record(&cluster, &receiver)[1]["method"], "importNotes");
    }
}

#[test]
fn the_end_follows_an_answered_large_transaction() {
    let cluster = start_cluster(3, "");
    let [sender, receiver] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    cluster.run(&["timeline", "move", &get_timeline(&sender), "--to", "1,2,3"]);
    cluster.run(&["timeline", "move", &get_timeline(&receiver), "--to", "2,3,1"]);
    run_large_call(&cluster, &[&sender, "importNotes", &receiver, "60000"]);
    let mut cursor = Json::Null;
    wait_until(|| {
        cursor = read_record(&cluster, json!({"skip_to_end": true})).1["cursor"].clone();
        !cursor.is_null()
    });
    assert_eq!(cursor["positions"][get_timeline(&receiver)], 2);
}

#[test]
fn a_stale_replica_and_an_empty_disk_do_not_end_the_record() {
    let cluster = start_cluster(5, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["timeline", "move", &get_timeline(&account), "--to", "3,4,5"]);
    cluster.run(&["cluster", "stop", "--node", "5"]);
    cluster.run(&["call", &account, "credit", "1"]);
    for node in ["3", "4"] {
        cluster.run(&["cluster", "stop", "--node", node]);
    }
    fs::remove_dir_all(cluster.path.join("nodes/4/data")).unwrap();
    for node in ["5", "4"] {
        cluster.run(&["cluster", "start", "--node", node]);
    }
    let timeline = describe_token(&account)["$ref"]["timeline"].clone();
    let request = json!({"timelines": [timeline], "cursor": {"positions": {timeline.to_string(): 1}}});
    wait_until(|| {
        let (status, reply) = read_record(&cluster, request.clone());
        assert_eq!(status, 503, "{reply}");
        reply.to_string().contains("no majority has confirmed a leader")
    });
}

#[test]
fn the_archive_is_read_through_another_node_after_an_error() {
    let cluster = start_cluster(3, "[record]\nmax_bytes = 1048576\n[archive]\nlocation = '../../archive'");
    let (link_path, config_path) = (cluster.path.join("link"), cluster.path.join("nodes/1/node.toml"));
    fs::create_dir_all(cluster.path.join("archive")).unwrap();
    std::os::unix::fs::symlink("archive", &link_path).unwrap();
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("../../archive", "../../link")).unwrap();
    let payer = expire_first_call(&cluster);
    fs::remove_file(&link_path).unwrap();
    fs::write(link_path, "").unwrap();
    let request = json!({"timelines": [describe_token(&payer)["$ref"]["timeline"]], "limit": 1, "wait_ms": 10_000});
    let (_, reply) = read_record(&cluster, request);
    assert_eq!(reply["turns"][0]["method"], "openAccount", "{reply}");
}

/// Calls until `is_stopped`. Returns `[method, arguments, result, error]` by timeline and id, as the client was told.
async fn run_caller(
    client: &Client,
    accounts: &[String],
    call_count: &AtomicU64,
    is_stopped: &AtomicBool,
) -> Vec<(String, Json)> {
    let mut answers = Vec::new();
    while !is_stopped.load(Relaxed) {
        let amount = call_count.fetch_add(1, Relaxed) + 1;
        let (hot, other) = (&accounts[0], &accounts[1 + amount as usize % (accounts.len() - 1)]);
        let (target, method, arguments) = match amount % 8 {
            0 => (other, "credit", json!([amount])),
            1 => (other, "sendAmount", json!([{"$ref": hot}, amount, amount % 3 * 20])),
            2 => (hot, "transfer", json!([{"$ref": other}, amount])),
            _ => (other, "transfer", json!([{"$ref": hot}, amount])),
        };
        let arguments = arguments.as_array().unwrap();
        let values: Vec<_> = arguments.iter().map(|argument| Value::from_json(argument).unwrap()).collect();
        let id = amount.is_multiple_of(3).then(|| TransactionId::Keyed(format!("key-{amount}")));
        let options = CallOptions { id, ..CallOptions::default() };
        let mut call = client.prepare_call(parse_token(target).unwrap(), method, &values, options).unwrap();
        let (result, error) = loop {
            match call.send().await {
                Ok(result) => break (result.and_then(|result| result.as_i64()), None),
                Err(Error::Aborted(failure)) => break (None, Some(failure.code)),
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        };
        let recorded =
            arguments.iter().map(|argument| argument["$ref"].as_str().map_or(argument.clone(), describe_token));
        answers.push((
            format!("{}/{}", get_timeline(target), format_transaction_id(call.id())),
            json!([method, recorded.collect::<Json>(), result, error]),
        ));
    }
    answers
}

/// Follows until it has seen the call with the id `last` and every turn that others announce. Each read
/// is that of a new follower.
async fn run_follower(client: &Client) -> Vec<Json> {
    let (mut cursor, mut turns, mut pending_count, mut last_count) = (RecordCursor::default(), Vec::new(), 0, 0);
    loop {
        let mut follower = client.follow_record(cursor, None).with_whole_transactions(false);
        match follower.read_turns(50, Duration::from_secs(2)).await {
            Ok(batch) if batch.is_empty() && last_count > 0 && pending_count == 0 => return turns,
            Ok(batch) => {
                for turn in batch {
                    last_count += usize::from(turn.id.as_deref() == Some("last"));
                    // Each turn accounts for itself, and announces the turns of its participants and of its message.
                    pending_count += turn.participants.len() as i64 - 1 - i64::from(turn.source.is_some());
                    pending_count +=
                        i64::from(turn.method == "sendAmount" && turn.error.is_none() && turn.kind.is_some());
                    turns.push(serde_json::from_str(&serde_json::to_string(&turn).unwrap()).unwrap());
                }
            }
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
        cursor = follower.cursor().clone();
    }
}

/// Checks that `turns` are each timeline's in order, that each change continues the last, and that each transaction is whole.
fn check_turns(turns: &[Json]) -> BTreeMap<(String, String), Json> {
    let (mut positions, mut fields, mut sums) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::<_, i64>::new());
    for turn in turns {
        let position = positions.entry(turn["timeline"].as_u64()).or_insert(0);
        *position += 1;
        assert_eq!(turn["index"], *position, "{turn}");
        let sum = sums.entry(turn["transaction"].as_str()).or_default();
        for change in turn["changes"].as_array().unwrap().iter().filter(|change| change["action"] == "set") {
            assert!(turn["error"].is_null(), "{turn}");
            let name = ["object", "field"].map(|name| change[name].as_str().unwrap().to_owned());
            assert_eq!(
                fields.insert(name.into(), change["value"].clone()).unwrap_or_default(),
                change["previous"],
                "{turn}"
            );
            if change["field"] == "balance" && turn["method"] == "transfer" {
                let amount = change["value"].as_i64().unwrap() - change["previous"].as_i64().unwrap();
                assert!(turn["kind"].is_null() || turn["arguments"][1] == -amount, "{turn}");
                *sum += amount;
            }
        }
    }
    assert_eq!(sums.iter().find(|(_, sum)| **sum != 0), None);
    fields
}

#[test]
fn a_follower_sees_what_clients_were_told_through_kills_moves_and_restarts() {
    let cluster = start_cluster(6, "");
    let accounts: Vec<_> = (0..6).map(|_| cluster.run(&["call", "root", "openAccount"])).collect();
    let (call_count, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let run_clients = async || {
        let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
        let callers = async {
            let answers = join_all((0..24).map(|_| run_caller(&client, &accounts, &call_count, &is_stopped))).await;
            wait_until(|| cluster.run_json(&["status"])["prepared_count"] == 0);
            cluster.run(&["call", &accounts[0], "credit", "1", "--id", "last"]);
            answers
        };
        tokio::time::timeout(Duration::from_secs(240), async { tokio::join!(callers, run_follower(&client)) })
            .await
            .unwrap()
    };
    let mut batch_member_excess = 0;
    let mut wait_for_calls = || {
        let expected_count = call_count.load(Relaxed) + 600;
        wait_until(|| call_count.load(Relaxed) >= expected_count);
        for node in cluster.run_json(&["status"])["nodes"].as_array().unwrap() {
            let get_counter = |name| node["transactions"][name].as_u64().unwrap_or(0);
            batch_member_excess += get_counter("batch_members_total") - get_counter("batches_total");
        }
    };
    let (answers, turns) = std::thread::scope(|scope| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let clients = scope.spawn(move || runtime.block_on(run_clients()));
        for account in [&accounts[0], &accounts[1], &accounts[0]] {
            wait_for_calls();
            cluster.signal_node(cluster.find_leader(account), Signal::KILL);
            wait_for_calls();
            cluster.run(&["cluster", "start"]);
        }
        for nodes in ["1,2,3", "4,5,6"] {
            cluster.run(&["timeline", "move", &get_timeline(&accounts[0]), "--to", nodes]);
            wait_for_calls();
        }
        (1..=6).for_each(|node| cluster.signal_node(node, Signal::KILL));
        restart_cluster(&cluster);
        wait_for_calls();
        is_stopped.store(true, Relaxed);
        clients.join().unwrap()
    });
    assert!(batch_member_excess > 0, "no batch of a stream had several members");

    let mut calls = BTreeMap::new();
    for turn in turns.iter().filter(|turn| turn["kind"] == "call" && turn["method"] != "openAccount") {
        let facts = json!(["method", "arguments", "result", "error"].map(|name| &turn[name]));
        assert_eq!(calls.insert(format!("{}/{}", turn["root"], turn["id"].as_str().unwrap()), facts), None, "{turn}");
    }
    for (id, expected) in answers.into_iter().flatten() {
        assert_eq!(calls.remove(&*id), Some(expected), "id={id}");
    }
    assert_eq!(calls.into_keys().collect::<Vec<_>>(), [format!("{}/last", get_timeline(&accounts[0]))]);
    let fields = check_turns(&turns);
    restart_cluster(&cluster);
    for account in &accounts {
        let object = describe_token(account)["$ref"]["object"].as_str().unwrap().to_owned();
        assert_eq!(fields[&(object, "balance".into())], cluster.run_json(&["inspect", account])["fields"]["balance"]);
        let timeline = describe_token(account)["$ref"]["timeline"].clone();
        let stored = cluster.run(&["timeline", "turns", &timeline.to_string(), "--from", "1"]);
        let stored = stored.lines().map(|line| serde_json::from_str::<Json>(line).unwrap());
        assert!(stored.eq(turns.iter().filter(|turn| turn["timeline"] == timeline).cloned()), "timeline={timeline}");
    }
}

#[test]
fn turns_outlast_the_drains_of_all_nodes_that_committed_them() {
    let cluster = start_cluster(6, "");
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    for token in [&payer, &payee] {
        cluster.run(&["timeline", "move", &get_timeline(token), "--to", "4,5,6"]);
    }
    cluster.run(&["call", &payer, "transfer", &payee, "5", "--id", "order"]);
    let expected = cluster.run_json(&["record", "--id", "order"]);
    assert_eq!(expected[0]["method"], "transfer");
    // A restart empties the logs in memory, from which new replicas would get the turns.
    wait_until(|| cluster.run(&["status"]).contains("no turn has expired"));
    std::thread::sleep(Duration::from_secs(1));
    restart_cluster(&cluster);
    for node in ["4", "5", "6"] {
        let output = cluster.run(&["node", "drain", node]);
        assert!(output.contains("can be deleted"), "{output}");
    }
    assert_eq!(cluster.run_json(&["record", "--id", "order"]), expected);
}

#[test]
fn a_drain_does_not_wait_for_the_checkpoint_interval() {
    let cluster = start_cluster(2, "");
    let path = cluster.path.join("nodes/2/node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("'200ms'", "'1h'")).unwrap();
    restart_cluster(&cluster);
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["timeline", "move", &get_timeline(&account), "--to", "2"]);
    cluster.run(&["call", &account, "credit", "1", "--id", "order"]);
    assert_eq!(cluster.run_json(&["node", "drain", "2"])["is_record_copied"], true);
    assert_eq!(cluster.run_json(&["record", "--id", "order"])[0]["method"], "credit");
}

/// Returns a cluster in which only node 2 has the call `order` and node 1 cannot adopt segments, and the cause of that.
fn start_cluster_with_failing_adoption() -> (TestCluster, Vec<PathBuf>) {
    let cluster = start_cluster(2, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["timeline", "move", &get_timeline(&account), "--to", "2"]);
    cluster.run(&["call", &account, "fillNotes", "1", "50000", "--id", "order"]);
    wait_until(|| cluster.run_json(&["status"])["nodes"][1]["record"]["stored_bytes"].as_u64() > Some(40_000));
    let list_paths = |directory: PathBuf| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let [recipient_directory, source_directory] =
        [1, 2].map(|node| list_paths(cluster.path.join(format!("nodes/{node}/data/record"))).next().unwrap());
    let partial_paths: BTreeSet<_> = list_paths(source_directory)
        .map(|path| recipient_directory.join(format!("{}-2.partial", path.file_stem().unwrap().display())))
        .collect();
    partial_paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    (cluster, partial_paths.into_iter().collect())
}

#[test]
fn a_drain_repeats_a_failed_copy_of_the_record() {
    let (cluster, partial_paths) = start_cluster_with_failing_adoption();
    let mut drain = cluster.build_command(&["node", "drain", "2"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(drain.stderr.take().unwrap()).lines();
    let has_retried = lines.any(|line| line.unwrap().contains("retrying"));
    partial_paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
    assert!(drain.wait().unwrap().success());
    assert_eq!(cluster.run_json(&["record", "--id", "order"])[0]["method"], "fillNotes");
    assert!(has_retried);
}

#[test]
fn a_drain_removes_a_running_node_without_its_record_only_on_request() {
    let (cluster, _) = start_cluster_with_failing_adoption();
    cluster.assert_failure(&["node", "drain", "2"], "--discard-record");
    assert_eq!(cluster.run_json(&["record", "--id", "order"])[0]["method"], "fillNotes");
    assert_eq!(cluster.run_json(&["node", "drain", "2", "--discard-record"])["is_record_copied"], false);
    assert_eq!(cluster.run_json(&["status"])["nodes"].as_array().unwrap().len(), 1);
}

#[test]
fn a_cancelled_drain_keeps_the_node_and_its_record() {
    let (cluster, _) = start_cluster_with_failing_adoption();
    let is_draining = || cluster.run_json(&["status"])["nodes"][1].to_string().contains("\"draining\"");
    cluster.assert_failure(&["node", "drain", "2"], "--discard-record");
    assert!(is_draining(), "{}", cluster.run_json(&["status"])["nodes"][1]);
    for _ in 0..2 {
        assert_eq!(cluster.run_json(&["node", "drain", "2", "--cancel"])["ids"][0], 2);
    }
    wait_until(|| !is_draining());
    assert_eq!(cluster.run_json(&["status"])["nodes"].as_array().unwrap().len(), 2);
    assert_eq!(cluster.run_json(&["record", "--id", "order"])[0]["method"], "fillNotes");
    cluster.run(&["call", "root", "openAccount"]);
}

#[test]
fn a_drain_waits_for_a_node_that_answered_only_during_the_moves() {
    let cluster = start_cluster(6, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3"]);
    cluster.run(&["timeline", "move", &get_timeline(&account), "--to", "4,5,6"]);
    (4..=6).for_each(|node| cluster.pause_node(node));
    let mut command = cluster.build_command(&["node", "drain", "4", "--json"]);
    let mut drain = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(drain.stderr.take().unwrap()).lines();
    wait_until(|| cluster.run_json(&["status"])["nodes"][3]["state"] == "draining");
    cluster.signal_node(4, Signal::CONT);
    // The account's timeline has no majority, so its move outlasts the timeout for a silent node.
    assert!(lines.any(|line| line.unwrap().contains("still draining")));
    cluster.pause_node(4);
    (5..=6).for_each(|node| cluster.signal_node(node, Signal::CONT));
    assert!(lines.any(|line| line.unwrap().contains("retrying")));
    cluster.signal_node(4, Signal::CONT);
    let result: Json = serde_json::from_slice(&drain.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(result["is_record_copied"], true, "{result}");
}

#[test]
fn stopped_nodes_that_are_draining_or_joining_do_not_hide_the_end() {
    let cluster = start_cluster(4, "");
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["call", &account, "credit", "1"]);
    cluster.run(&["node", "add", "--no-start", "--port", &reserve_ports(2).to_string()]);
    cluster.run(&["cluster", "stop", "--node", "4"]);
    let mut drain = cluster.build_command(&["node", "drain", "4"]).spawn().unwrap();
    let is_draining = || cluster.run_json(&["status"])["nodes"][3]["state"] == "draining";
    wait_until(is_draining);
    drain.kill().unwrap();
    drain.wait().unwrap();
    let mut cursor = Json::Null;
    wait_until(|| {
        cursor = read_record(&cluster, json!({"skip_to_end": true})).1["cursor"].clone();
        !cursor.is_null()
    });
    assert_eq!(cursor["positions"][get_timeline(&account)], 2);
    assert!(is_draining());
}
