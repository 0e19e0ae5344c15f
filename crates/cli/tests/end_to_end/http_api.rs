//! The HTTP API, as `docs/http-api.md` describes it.

use std::{fs, io::Write, net::TcpStream, time::Duration};

use rustix::process::Signal;
use serde_json::{Value as Json, json};
use vatline_client::{CallOptions, Client, ClientConfig, Error, ErrorCode, TransactionId, parse_token};

use crate::harness::{TestCluster, wait_until};

#[track_caller]
fn assert_error((status, body): (u16, Json), expected_status: u16, expected_code: &str) {
    assert_eq!((status, body["error"]["code"].as_str()), (expected_status, Some(expected_code)), "{body}");
    assert_eq!(body["outcome"] == "aborted", status == 409, "{body}");
    assert!(!body.to_string().contains("vt1_") || expected_code == "invalid_reference", "{body}");
}

#[test]
fn calls_queries_and_outcomes_work_through_every_node() {
    let cluster = TestCluster::start(3);
    let root = cluster.deploy_bank();
    let (payer, payee) = (cluster.open_account(100), cluster.open_account(0));

    let transfer = json!({"ref": payer, "method": "transfer", "args": [{"$ref": payee}, 30], "id": "first"});
    for node in 1..=3 {
        let expected = json!({"outcome": "committed", "id": "first", "result": 30});
        assert_eq!(cluster.post(node, "/v1/call", transfer.clone()), (200, expected));
        for (account, expected) in [(&payer, 70), (&payee, 30)] {
            let query = json!({"ref": account, "method": "getBalance", "args": []});
            assert_eq!(cluster.post(node, "/v1/query", query), (200, json!({"result": expected})));
        }
    }
    let get_outcome = |id: &Json| cluster.post(2, "/v1/outcome", json!({"ref": payer, "id": id})).1["outcome"].clone();
    assert_eq!(get_outcome(&json!("first")), "committed");
    let deposit = |id: &str| json!({"ref": payer, "method": "deposit", "args": [1], "id": id});
    assert_error(cluster.post(1, "/v1/call", deposit("first")), 400, "id_reused");
    assert_eq!(get_outcome(&json!("late")), "aborted");
    assert_error(cluster.post(1, "/v1/call", deposit("late")), 409, "cancelled");

    let overdraft = cluster.call(1, &payer, "transfer", json!([{"$ref": payee}, 71]));
    assert_eq!(get_outcome(&overdraft.1["id"]), "aborted");
    assert_error(overdraft, 409, "counter_out_of_bounds");
    assert_error(cluster.call(1, &payer, "deposit", json!(["5"])), 409, "invalid_argument");
    assert_error(cluster.call(1, &payer, "missing", json!([])), 409, "method_not_allowed");
    let write = json!({"ref": payer, "method": "deposit", "args": [1]});
    assert_error(cluster.post(1, "/v1/query", write), 409, "read_only");

    let viewer = cluster.call(1, &payer, "createViewer", json!([])).1["result"].clone();
    assert_eq!(cluster.call(1, &payer, "revokeViewer", json!([viewer])).1["result"], Json::Null);
    assert_error(cluster.call(3, viewer["$ref"].as_str().unwrap(), "getBalance", json!([])), 409, "reference_revoked");

    let value = json!({
        "z": {"$bigint": "-12345678901234567890"},
        "a": [{"$bytes": "AQID"}, {"$date": "2027-01-07T12:00:00.000Z"}, {"$undefined": true}, 0.1, "é"],
        "m": {"$map": [[1, {"$set": [{"$ref": payee}]}]]},
    });
    assert_eq!(cluster.call(1, &root, "echo", json!([value])).1["result"].to_string(), value.to_string());
    // Its JSON is many times as large as its encoding, so the response is serialized as it is read.
    let large_array = json!(vec![false; 300_000]);
    assert!(cluster.call(1, &root, "echo", json!([large_array])).1["result"] == large_array);
    let large_text = "x".repeat(2 << 20);
    assert!(cluster.call(1, &root, "echo", json!([large_text])).1["result"] == large_text);
    assert_eq!(cluster.call(1, &root, "spin", json!([3_000_000])).1["result"], 1_500_000);
}

#[test]
fn an_assigned_id_works_everywhere_and_hides_the_session() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    let [first, second] = ["a", "b"].map(|note| cluster.call(1, &account, "addNote", json!([note])).1);
    let (first_id, second_id) = (first["id"].as_str().unwrap(), second["id"].as_str().unwrap());
    assert_ne!(first_id[..16], second_id[..16]);

    let repeat = json!({"ref": account, "method": "addNote", "args": ["a"], "id": first_id});
    assert_eq!(cluster.post(2, "/v1/call", repeat), (200, first.clone()));
    assert_eq!(cluster.run(&["outcome", &account, second_id]), "committed");
    assert_eq!(cluster.run_json(&["query", &account, "getNotes"])["result"], json!(["a", "b"]));

    let reuse = cluster.post(3, "/v1/call", json!({"ref": account, "method": "getNotes", "id": first_id}));
    assert!(!reuse.1.to_string().to_lowercase().contains("session"), "{}", reuse.1);
    assert_error(reuse, 400, "id_reused");
}

#[test]
fn bad_requests_get_clear_errors_and_tokens_stay_out_of_logs_and_metrics() {
    let cluster = TestCluster::start(1);
    let root = cluster.deploy_bank();
    let post_text = |text: &str| {
        let (status, body) = cluster.send_http(1, "POST", "/v1/call", text.as_bytes()).unwrap();
        assert!(!body.contains(&root[8..]), "{body}");
        (status, serde_json::from_str::<Json>(&body).unwrap())
    };
    let build_body = |fields: &str| format!(r#"{{"ref": "{root}", "method": "echo", {fields}}}"#);
    for text in [
        String::new(),
        "[]".into(),
        format!(r#"{{"ref": "{root}", "method""#),
        format!(r#"{{"ref": "{root}"}}"#),
        r#"{"method": "echo"}"#.into(),
        build_body(&format!(r#""args": "{root}""#)),
        build_body(&format!(r#""timeout_ms": "{root}""#)),
        build_body(r#""args": [{"$bigint": "x"}]"#),
        build_body(r#""ID": "misspelled""#),
        build_body(r#""id": 7"#),
        build_body(r#""id": """#),
        build_body(r#""timeout_ms": -1"#),
    ] {
        assert_error(post_text(&text), 400, "invalid_request");
    }
    for depth in [110, 100_000] {
        let nested = build_body(&format!(r#""args": {}{}"#, "[".repeat(depth), "]".repeat(depth)));
        assert_error(post_text(&nested), 413, "limit_exceeded");
    }
    for byte_count in [17 << 20, 30 << 20] {
        assert_error(
            post_text(&build_body(&format!(r#""args": ["{}"]"#, "x".repeat(byte_count)))),
            413,
            "limit_exceeded",
        );
    }
    for index in 4..root.len() {
        let mut altered = root.clone();
        altered.replace_range(index..=index, if &root[index..=index] == "A" { "B" } else { "A" });
        assert_error(cluster.call(1, &altered, "echo", json!([1])), 403, "invalid_reference");
        assert_error(cluster.call(1, &root, "echo", json!([{"$ref": altered}])), 403, "invalid_reference");
    }
    assert_eq!(post_text(&format!("\u{feff}{}\r\n", build_body(r#""args": [1]"#))).1["result"], 1);

    let get = |path| cluster.send_http(1, "GET", path, b"").unwrap();
    wait_until(|| get("/ready").0 == 200);
    assert_eq!(["/health", "/ready", "/v1/call", "/missing"].map(|path| get(path).0), [200, 200, 405, 404]);
    assert!(serde_json::from_str::<Json>(&get("/openapi.json").1).unwrap()["paths"]["/v1/call"].is_object());
    assert!(!get("/openapi.json").1.contains(r#""const": true"#), "openapi-python-client fails on a boolean constant");
    let metrics = get("/metrics").1;
    assert!(metrics.contains("vatline_http_responses_total{status=\"413\"} 4\n"), "{metrics}");
    assert!(!metrics.contains("vt1_") && !cluster.read_node_log(1).contains("vt1_"));
}

#[test]
fn a_lost_majority_is_never_answered_as_final() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    let leader = cluster.find_leader(&account);
    let followers: Vec<_> = (1..=3).filter(|&node| node != leader).collect();
    assert_eq!(cluster.call(leader, &account, "deposit", json!([0])).0, 200);

    followers.iter().for_each(|&node| cluster.pause_node(node));
    let deposit = json!({"ref": account, "method": "deposit", "args": [5], "id": "in doubt", "timeout_ms": 200});
    let (status, body) = cluster.post(leader, "/v1/call", deposit.clone());
    assert!(status == 504 && body["id"] == "in doubt", "{status} {body}");
    wait_until(|| cluster.call(leader, &account, "deposit", json!([0])).1["error"]["code"] == "timeline_unavailable");
    assert_error(
        cluster.post(leader, "/v1/outcome", json!({"ref": account, "id": "other"})),
        503,
        "timeline_unavailable",
    );
    // Another gateway may have sent this key, or this id of a browser.
    for id in ["sent elsewhere", &format!("vts1_{}_0", "ab".repeat(16))] {
        let answer =
            cluster.post(leader, "/v1/call", json!({"ref": account, "method": "deposit", "args": [7], "id": id}));
        assert_eq!(answer.1["id"], id);
        assert_error(answer, 504, "timeline_unavailable");
    }

    followers.iter().for_each(|&node| cluster.signal_node(node, Signal::CONT));
    wait_until(|| cluster.post(leader, "/v1/call", deposit.clone()).0 == 200);
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "5");
}

#[test]
fn member_order_does_not_distinguish_repeats_and_no_integer_is_rounded() {
    let cluster = TestCluster::start(1);
    let root = cluster.deploy_bank();
    let echo = |value| cluster.post(1, "/v1/call", json!({"ref": root, "method": "echo", "args": [value], "id": "a"}));
    let first = echo(json!({"y": 1, "x": {"b": 2, "a": 3}}));
    assert_eq!(echo(json!({"x": {"a": 3, "b": 2}, "y": 1})), (200, first.1));
    assert_error(echo(json!({"x": {"a": 2, "b": 3}, "y": 1})), 400, "id_reused");

    assert_error(cluster.call(1, &root, "echo", json!([{"id": 9007199254740993_u64}])), 400, "invalid_request");
    cluster.assert_failure(&["call", "root", "echo", "{id: 9007199254740993}"], "cannot be kept exactly");
}

#[test]
fn a_thrown_error_has_its_name_and_data_also_in_a_repeat() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    cluster.call(1, &account, "setFrozen", json!([true]));
    for _ in 0..2 {
        let (_, body) =
            cluster.post(1, "/v1/call", json!({"ref": account, "method": "addNote", "args": ["a"], "id": "a"}));
        assert_eq!(
            (&body["error"]["name"], &body["error"]["data"]),
            (&json!("FrozenError"), &json!([{"$bigint": "1"}]))
        );
    }
}

#[test]
fn a_method_that_returns_nothing_gives_null() {
    let cluster = TestCluster::start(1);
    let (root, undefined) = (cluster.deploy_bank(), json!({"$undefined": true}));
    for path in ["/v1/call", "/v1/query"] {
        for (value, expected) in [(undefined.clone(), Json::Null), (json!([undefined]), json!([undefined]))] {
            let (_, body) = cluster.post(1, path, json!({"ref": root, "method": "echo", "args": [value]}));
            assert_eq!(body.get("result"), Some(&expected), "path={path}");
        }
    }
}

#[test]
fn a_repeat_is_not_refused_after_its_token_was_replaced() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    let deposit = |id: &str, timeout_ms: u32| {
        let body = json!({"ref": account, "method": "deposit", "args": [1], "id": id, "timeout_ms": timeout_ms});
        cluster.post(1, "/v1/call", body)
    };
    assert_eq!(deposit("first", 60_000).0, 200);
    let assigned_id = cluster.call(1, &account, "deposit", json!([1])).1["id"].clone();
    for rotation in [&["rotate", "token", &account][..], &["rotate", "cluster-key"]] {
        cluster.run(rotation);
        for id in ["first", assigned_id.as_str().unwrap(), "second"] {
            let answer = deposit(id, 60_000);
            assert_eq!(answer.1["id"], id);
            assert!(answer.1.to_string().contains("an earlier copy of the call may have committed"), "{}", answer.1);
            assert_error(answer, 403, "invalid_reference");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_key_of_another_process_is_unresolved_after_its_token_was_replaced() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    cluster.run(&["call", &account, "deposit", "1", "--id", "order"]);
    cluster.run(&["rotate", "token", &account]);

    let refusal = cluster.post(1, "/v1/call", json!({"ref": account, "method": "deposit", "args": [1], "id": "order"}));
    assert_eq!((refusal.0, &refusal.1["id"]), (403, &json!("order")));
    let refusal = cluster.call(1, &account, "deposit", json!([1]));
    assert_eq!((refusal.0, refusal.1.get("id")), (403, None));

    let target = parse_token(&account).unwrap();
    for (operator_credential, code) in
        [(None, ErrorCode::InvalidReference), (Some("retired".into()), ErrorCode::PermissionDenied)]
    {
        let client =
            Client::new(ClientConfig { operator_credential, ..ClientConfig::load(&cluster.path).unwrap() }).unwrap();
        let options = CallOptions { id: Some(TransactionId::Keyed("order".into())), ..CallOptions::default() };
        let error = client.prepare_call(target, "deposit", &[1.into()], options).unwrap().send().await.unwrap_err();
        assert!(matches!(error, Error::Unresolved(_)) && error.code() == code && !error.is_retryable(), "{error:?}");
        let error = client.call(target, "deposit", &[1.into()]).await.unwrap_err();
        assert!(matches!(error, Error::Refused(_)), "{error:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn gateways_are_outside_the_limit_on_binary_clients() {
    let cluster = TestCluster::start(1);
    let root = cluster.deploy_bank();
    cluster.run(&["cluster", "stop"]);
    let path = cluster.path.join("nodes/1/node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "\n[network]\nmax_client_connections = 1\n").unwrap();
    // The credential has the form of a gateway's, and no key of this cluster.
    let config =
        ClientConfig { operator_credential: Some("vtg1_00".into()), ..ClientConfig::load(&cluster.path).unwrap() };
    let send_query = async |client: &Client| client.query(parse_token(&root).unwrap(), "echo", &[1.into()]).await;
    for is_gateway_first in [false, true] {
        cluster.run(&["cluster", "start"]);
        wait_until(|| !is_gateway_first || cluster.call(1, &root, "echo", json!([1])).0 == 200);
        let client = Client::new(ClientConfig { operator_credential: None, ..config.clone() }).unwrap();
        let connect_client = async {
            while send_query(&client).await.is_err() {
                tokio::task::yield_now().await
            }
        };
        tokio::time::timeout(Duration::from_secs(60), connect_client).await.unwrap();
        assert_eq!(cluster.call(1, &root, "echo", json!([1])).0, 200);
        let error = send_query(&Client::new(config.clone()).unwrap()).await.unwrap_err();
        assert!(error.to_string().contains("max_client_connections=1"), "{error}");
        drop(client);
        cluster.run(&["cluster", "stop"]);
    }
}

#[test]
fn a_key_is_unresolved_if_the_gateway_has_no_room_for_its_body() {
    let cluster = TestCluster::start(1);
    let root = cluster.deploy_bank();
    // Four take the part of the budget that unfinished uploads can have, which leaves no room for a call of 5 MiB.
    let content = vec![b' '; (23 << 20) - 4096];
    let start_upload = || {
        let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap())?;
        write!(stream, "POST /v1/call HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n", content.len() + 1)?;
        stream.write_all(&content).map(|()| stream)
    };
    let mut uploads = Vec::new();
    for (id, expected_status) in [(json!("order"), 504), (Json::Null, 429)] {
        let call = json!({"ref": root, "method": "echo", "args": [{"id": "nested"}], "id": id});
        let body = format!("{{{}{}", " ".repeat(5 << 20), &call.to_string()[1..]);
        let mut response = (200, Json::Null);
        wait_until(|| {
            uploads.push(start_upload());
            let (status, text) = cluster.send_http(1, "POST", "/v1/call", body.as_bytes()).unwrap();
            response = (status, text.parse().unwrap());
            status != 200
        });
        assert_eq!(response.1["id"], id);
        assert_error(response, expected_status, "overloaded");
    }
}
