//! What a caller can learn and do without the operator's credential.

use std::{fs, io::Write, net::TcpStream, thread};

use serde_json::json;
use vatline_client::{format_token, parse_token};

use crate::harness::{TestCluster, wait_until};

const SOURCE: &str = r#"
import { Persistent, create, send, type Ref } from "vatline";

export class Account extends Persistent {
  link = "";
  // NEW_FIELD
  setLink(link: string) { this.link = link; send(this).failWith(link); }
  failWith(link: string) { throw new Error(link); }
  measureText(text: string) { return text.length; }
  [name: string]: unknown;
  visitCount = 0;
  addVisit(name: string) { this.visitCount += 1; this[name] = ((this[name] as number | undefined) ?? 0) + 1; }
  async visitAccount(other: Ref<Account>, name: string) { this.link = name; await other.addVisit(name); }
  logLine() { console.log("line"); }
}
export default class Root extends Persistent { createAccount() { return create(Account, [], { newVat: true }); } }
"#;

fn write_source(cluster: &TestCluster, new_field: &str) -> String {
    let path = cluster.path.join("accounts.ts");
    fs::write(&path, SOURCE.replace("// NEW_FIELD", new_field)).unwrap();
    path.to_str().unwrap().into()
}

/// Returns the token of an account too.
fn start_cluster(node_count: u16) -> (TestCluster, String) {
    let cluster = TestCluster::start(node_count);
    cluster.run(&["deploy", &write_source(&cluster, "")]);
    let account = cluster.run(&["call", "root", "createAccount"]);
    (cluster, account)
}

#[test]
fn samples_and_dead_letters_hide_the_tokens_in_strings() {
    let (cluster, account) = start_cluster(1);
    cluster.run(&["call", &account, "setLink", &format!("https://shop.example/?token={account}")]);
    wait_until(|| cluster.run(&["dead-letters", "list"]).contains("failWith"));
    let path = write_source(&cluster, "count = 0;");
    for command in [&["deploy", "--check", &path][..], &["dead-letters", "list"]] {
        for output in [cluster.run(command), cluster.run_json(command).to_string()] {
            assert!(output.contains("?token=vt1_(hidden)") && !output.contains(&account), "{output}");
        }
    }
}

#[test]
fn console_lines_have_a_sealed_id_that_the_record_resolves() {
    let (cluster, account) = start_cluster(1);
    let id = cluster.call(1, &account, "logLine", json!([])).1["id"].as_str().unwrap().to_owned();
    cluster.run(&["call", &account, "logLine"]);
    let lines = cluster.run_json(&["logs"]);
    let logged_ids = Vec::from_iter(lines.as_array().unwrap().iter().map(|line| line["call_id"].as_str().unwrap()));
    assert_eq!((logged_ids.len(), logged_ids[0]), (2, id.as_str()));
    for id in logged_ids {
        assert!(id.starts_with("vth1_"), "{id}");
        assert!(cluster.run(&["record", "--id", id]).contains("logLine"));
        assert!(cluster.run(&["outcome", &account, id]).contains("committed"));
    }
}

#[test]
fn metrics_name_only_declared_fields() {
    let (cluster, account) = start_cluster(3);
    let visitors = [(); 8].map(|()| cluster.run(&["call", "root", "createAccount"]));
    let visit_account = |visitor| {
        for name in ["ada@shop.example", "bob@shop.example"].repeat(10) {
            cluster.call(1, visitor, "visitAccount", json!([{"$ref": account}, name]));
        }
    };
    wait_until(|| {
        thread::scope(|scope| visitors.iter().for_each(|visitor| drop(scope.spawn(|| visit_account(visitor)))));
        let metrics = String::from_iter((1..=3).map(|node| cluster.send_http(node, "GET", "/metrics", b"").unwrap().1));
        assert!(!(metrics.clone() + &cluster.run(&["status"])).contains("shop.example"), "{metrics}");
        metrics.contains(r#"field="visitCount""#) && metrics.contains(r#"field="(undeclared)""#)
    });
}

/// Returns a token for `timeline` whose code is wrong.
pub fn forge_token(valid_token: &str, timeline: u32) -> String {
    let mut token = parse_token(valid_token).unwrap();
    (token.reference.timeline.0, token.mac) = (timeline, [0; 16]);
    format_token(&token)
}

fn read_metric(cluster: &TestCluster, name: &str) -> f64 {
    let metrics = cluster.send_http(1, "GET", "/metrics", b"").unwrap().1;
    let line = metrics.lines().find(|line| line.split(' ').next().is_some_and(|other| other.ends_with(name)));
    line.unwrap_or_else(|| panic!("{name} is not in {metrics}")).rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn the_gateway_routes_no_invalid_token() {
    const TIMELINE_COUNT: u32 = 100;
    let (cluster, account) = start_cluster(1);
    let request_count = read_metric(&cluster, "client_requests_total");
    for timeline in 1000..1000 + TIMELINE_COUNT {
        let request = json!({"ref": forge_token(&account, timeline), "method": "logLine", "id": "key"});
        for path in ["/v1/call", "/v1/query", "/v1/outcome", "/v1/watch"] {
            let (status, document) = cluster.post(1, path, request.clone());
            assert_eq!((status, &document["error"]["code"]), (403, &json!("invalid_reference")), "path={path}");
        }
        let events = cluster.send_http(1, "POST", "/v1/watches", json!([request]).to_string().as_bytes()).unwrap().1;
        assert!(events.contains("invalid_reference"), "{events}");
    }
    let added_count = read_metric(&cluster, "client_requests_total") - request_count;
    assert!(added_count < TIMELINE_COUNT.into(), "added_count={added_count}");
}

#[test]
fn stalled_uploads_leave_room_for_other_calls() {
    let (cluster, account) = start_cluster(1);
    let address = cluster.read_node(1)["http_address"].as_str().unwrap().to_owned();
    // The halving sizes leave no gap in the largest budget, of 96 MiB.
    let sizes = [8 << 20; 12].into_iter().chain((0..23).rev().flat_map(|exponent| [1 << exponent; 2]));
    let start_upload = |byte_count: usize| {
        let mut stream = TcpStream::connect(&address).unwrap();
        let head = format!(
            "POST /v1/call HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: {}\r\n\r\n",
            byte_count + 1
        );
        stream.write_all(&[head.into_bytes(), vec![b' '; byte_count]].concat()).unwrap();
        stream
    };
    let finish_upload = |mut stream: TcpStream| stream.write_all(b" ").and_then(|()| std::io::read_to_string(stream));
    // The uploads leave a gap if the node reads them in an order in which several are refused together.
    wait_until(|| {
        let uploads = Vec::from_iter(sizes.clone().map(start_upload));
        (0..20).for_each(|_| assert_eq!(cluster.call(1, &account, "logLine", json!([])).0, 200));
        // A large body fits once stalled uploads have been refused.
        wait_until(|| cluster.call(1, &account, "measureText", json!([" ".repeat(6 << 20)])).0 == 200);
        uploads.into_iter().filter_map(|stream| finish_upload(stream).ok()).any(|text| text.contains("has stalled"))
    });
}
