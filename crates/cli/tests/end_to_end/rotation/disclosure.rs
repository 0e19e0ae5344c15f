//! Output that must not show a token.

use std::{
    fs,
    io::{self, Write},
    net::TcpStream,
};

use serde_json::json;

use super::start_market;
use crate::harness::wait_until;

#[test]
fn an_error_of_the_command_line_hides_tokens() {
    let (cluster, root) = start_market();
    for command in ["rotate TOKEN", "timeline turns TOKEN", "call @TOKEN echo", "dead-letters retry 1 TOKEN"] {
        let output = cluster.try_run(&command.replace("TOKEN", &root).split(' ').collect::<Vec<_>>());
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains("vt1_(hidden)") && !message.contains(&root), "{message}");
    }
}

#[test]
fn the_record_hides_a_token_in_a_string_with_a_lone_surrogate() {
    let (cluster, root) = start_market();
    let build_string =
        |token: &str| json!({"$utf16": Vec::from_iter(format!("é {token} ").encode_utf16().chain([0xd83c]))});
    assert_eq!(cluster.call(1, &root, "echo", json!([build_string(&root)])).0, 200);
    let read_record = || cluster.run_json(&["record", "root"]).to_string();
    wait_until(|| read_record().contains("$utf16"));
    let text = read_record();
    assert_eq!([&root, "vt1_(hidden)"].map(|token| text.contains(&build_string(token).to_string())), [false, true]);
}

#[test]
fn the_console_hides_a_token_in_a_malformed_url() {
    let (cluster, root) = start_market();
    let credential = fs::read_to_string(cluster.path.join("operator.credential")).unwrap();
    let headers = format!("Host: test\r\nConnection: close\r\nAuthorization: Bearer {}", credential.trim());
    let mut stream = TcpStream::connect(cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
    write!(stream, "GET /console/api/timelines/{root} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    let response = io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 400") && response.contains("vt1_(hidden)"), "{response}");
}

#[test]
fn the_recorded_id_of_an_http_call_finds_it_and_decides_no_outcome() {
    let (cluster, root) = start_market();
    assert_eq!(cluster.call(1, &root, "recordSale", json!([])).0, 200);
    let find_sale = |arguments: &[&str]| {
        let transactions = cluster.run_json(arguments);
        transactions.as_array().unwrap().iter().find(|transaction| transaction["method"] == "recordSale").cloned()
    };
    wait_until(|| find_sale(&["record", "root"]).is_some());
    let id = find_sale(&["record", "root"]).unwrap()["id"].as_str().unwrap().to_owned();
    assert_eq!(find_sale(&["record", "--id", &id]).unwrap()["id"], id);

    let next_id = format!("{}_1", id.strip_suffix("_0").unwrap());
    assert_eq!(cluster.post(2, "/v1/outcome", json!({"ref": root, "id": next_id})).0, 400);
    cluster.assert_failure(&["outcome", &root, &next_id], "is reserved");
    assert_eq!(cluster.call(1, &root, "recordSale", json!([])).0, 200);
}
