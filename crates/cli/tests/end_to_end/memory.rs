//! Inputs that need more memory than the node has.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::Duration,
};

use serde_json::{Value as Json, json};
use vatline_client::{Client, ClientConfig, parse_token};

use crate::harness::{TestCluster, wait_until};

const APPLICATION_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/memory.ts");
const LIMIT_BYTES: usize = 512 << 20;
const MEGABYTE: usize = 1_000_000;

/// A node with a budget of [`LIMIT_BYTES`], and any peers with the same. Dropping it checks their peak resident sizes.
struct LimitedNode {
    cluster: TestCluster,
    root: Json,
    node_count: u16,
    commit_count: AtomicUsize,
}

impl LimitedNode {
    fn start() -> Self {
        Self::start_nodes(1)
    }

    fn start_nodes(node_count: u16) -> Self {
        let cluster = TestCluster::start(node_count);
        cluster.restart_with_setting(node_count, &format!("memory_limit_bytes = {LIMIT_BYTES}"));
        Self {
            root: cluster.run_json(&["deploy", APPLICATION_PATH])["root"].take(),
            cluster,
            node_count,
            commit_count: AtomicUsize::new(0),
        }
    }

    /// Repeats the request while it is refused as `overloaded`, and returns the document of the response.
    /// The wait fails only if no other call commits either, so it does not measure the speed of the whole load.
    fn send_request(&self, path: &str, target: &Json, method: &str, arguments: Json) -> Json {
        let body = json!({"ref": target, "method": method, "args": arguments, "timeout_ms": 120_000});
        let mut response = (429, Json::Null);
        while response.0 == 429 {
            let commit_count = self.commit_count.load(Ordering::Relaxed);
            wait_until(|| {
                response = self.cluster.post(1, path, body.clone());
                response.0 != 429 || self.commit_count.load(Ordering::Relaxed) > commit_count
            });
        }
        self.commit_count.fetch_add(usize::from(response.1["outcome"] == "committed"), Ordering::Relaxed);
        response.1
    }

    fn call(&self, target: &Json, method: &str, arguments: Json) -> Json {
        let mut document = self.send_request("/v1/call", target, method, arguments);
        assert_eq!(document["outcome"], "committed", "{document}");
        document["result"].take()
    }

    /// Polls the query `method` for as long as its result keeps growing, until it is `expected_count`.
    fn wait_for_count(&self, target: &Json, method: &str, expected_count: u64) {
        let mut count = 0;
        while count != expected_count {
            let previous_count = count;
            wait_until(|| {
                count = self.send_request("/v1/query", target, method, json!([]))["result"].as_u64().unwrap_or(count);
                count > previous_count
            });
        }
    }

    fn assert_limit_exceeded(&self, path: &str, method: &str, arguments: Json, limit_name: &str) {
        let error = self.send_request(path, &self.root, method, arguments)["error"].take();
        assert!(error["code"] == "limit_exceeded" && error["message"].to_string().contains(limit_name), "{error}");
    }

    fn read_metric(&self, name: &str) -> usize {
        let (_, text) = self.cluster.send_http(1, "GET", "/metrics", b"").unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }
}

impl Drop for LimitedNode {
    fn drop(&mut self) {
        for node in (1..=self.node_count.into()).filter(|_| !thread::panicking()) {
            let status = fs::read_to_string(format!("/proc/{}/status", self.cluster.read_node(node)["pid"])).unwrap();
            let peak_text = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
            let peak_bytes = peak_text.trim().parse::<usize>().unwrap() << 10;
            println!("node={node} peak_bytes={peak_bytes}");
            assert!(peak_bytes < LIMIT_BYTES, "peak_bytes={peak_bytes}");
        }
    }
}

fn run_concurrently(thread_count: usize, action: impl Fn(usize) + Sync) {
    let action = &action;
    thread::scope(|scope| (0..thread_count).for_each(|index| drop(scope.spawn(move || action(index)))));
}

#[test]
fn a_small_change_neither_retains_nor_logs_a_large_field() {
    let node = LimitedNode::start();
    let item = node.call(&node.root, "createItems", json!([0, 1, MEGABYTE, false]))[0].take();
    let metric_names = ["vatline_server_memory_used_bytes", "vatline_server_log_written_bytes_total"];
    let initial_values = metric_names.map(|name| node.read_metric(name));
    run_concurrently(8, |_| (0..50).for_each(|_| drop(node.call(&item, "increment", json!([])))));
    for (name, initial_value) in metric_names.into_iter().zip(initial_values) {
        assert!(node.read_metric(name) < initial_value + 10 * MEGABYTE, "name={name}");
    }
    assert_eq!(node.call(&item, "getCount", json!([])), 400);
}

#[test]
fn large_writers_and_handlers_all_commit() {
    let node = LimitedNode::start();
    let items = node.call(&node.root, "createItems", json!([0, 150, 0, true]));
    run_concurrently(150, |index| drop(node.call(&items[index], "overwrite", json!([4 * MEGABYTE]))));
    node.call(&node.root, "sendOverwrites", json!([items[0], 600, MEGABYTE]));
    node.wait_for_count(&items[0], "getCount", 601);
}

#[test]
fn large_messages_of_many_vats_for_one_are_all_handled() {
    let node = LimitedNode::start();
    let collector = node.call(&node.root, "createItems", json!([0, 200, 0, true]))[0].take();
    node.call(&node.root, "requestReports", json!([collector, 3 * MEGABYTE]));
    node.wait_for_count(&collector, "getCount", 200);
}

#[test]
fn handlers_that_fetch_a_large_row_and_then_wait_for_a_thread_all_commit() {
    let node = LimitedNode::start_nodes(3);
    node.call(&node.root, "createItems", json!([0, 600, 0, true]));
    node.call(&node.root, "setEntries", json!([0, 1, 3 * MEGABYTE]));
    node.call(&node.root, "requestEntryReads", json!([]));
    node.wait_for_count(&node.root, "sumCounts", 600);
}

#[test]
fn large_executions_take_turns_or_exceed_a_limit() {
    let node = LimitedNode::start();
    run_concurrently(4, |_| assert_eq!(node.call(&node.root, "allocateBuffers", json!([170])), 170));
    node.assert_limit_exceeded("/v1/call", "allocateBuffers", json!([300]), "heap_bytes");
    run_concurrently(30, |index| drop(node.call(&node.root, "createItems", json!([index * 10, 10, MEGABYTE, false]))));
    run_concurrently(4, |_| node.assert_limit_exceeded("/v1/query", "sumCounts", json!([]), "max_fetched_bytes"));
}

#[test]
fn new_vats_and_participants_are_limited() {
    let node = LimitedNode::start();
    node.assert_limit_exceeded("/v1/call", "createVatsForever", json!([]), "max_new_vat_count=2048");
    node.assert_limit_exceeded("/v1/call", "createItems", json!([0, 2049, 0, true]), "max_new_vat_count=2048");
    for first_index in [0, 2048] {
        node.call(&node.root, "createItems", json!([first_index, 2048, 0, true]));
    }
    node.assert_limit_exceeded("/v1/call", "incrementAll", json!([4096]), "max_participant_count=4096");
    node.call(&node.root, "incrementAll", json!([4095]));
    assert_eq!(node.send_request("/v1/query", &node.root, "sumCounts", json!([]))["result"], 4095);
}

#[test]
fn unread_responses_are_dropped() {
    let node = LimitedNode::start();
    let body = json!({"ref": node.root, "method": "createText", "args": [15 << 20]}).to_string();
    let send_query = |_| {
        let mut stream = TcpStream::connect(node.cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
        write!(stream, "POST /v1/query HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            .unwrap();
        stream
    };
    let streams: Vec<_> = (0..40).map(send_query).collect();
    streams.iter().for_each(|stream| assert_eq!(stream.peek(&mut [0]).unwrap(), 1));
    wait_until(|| node.read_metric("vatline_server_memory_used_bytes") < 50 * MEGABYTE);
}

#[test]
fn a_bulk_load_of_small_rows_is_slowed() {
    let node = LimitedNode::start();
    run_concurrently(100, |index| drop(node.call(&node.root, "setEntries", json!([index * 20_000, 20_000, 50]))));
    assert_eq!(node.call(&node.root, "getEntryCount", json!([])), 2_000_000);
}

#[test]
fn a_result_of_millions_of_elements_is_not_expanded_in_memory() {
    let node = LimitedNode::start();
    let body = json!({"ref": node.root, "method": "createNumbers", "args": [350_000], "timeout_ms": 120_000});
    let (status, text) = node.cluster.send_http(1, "POST", "/v1/query", body.to_string().as_bytes()).unwrap();
    assert_eq!((status, text.matches('0').count()), (200, 16 * 350_000));
}

#[test]
fn a_call_result_of_millions_of_elements_is_not_expanded_in_memory() {
    let node = LimitedNode::start();
    let body =
        json!({"ref": node.root, "method": "createNumbers", "args": [260_000], "id": "a", "timeout_ms": 120_000});
    let (status, text) = node.cluster.send_http(1, "POST", "/v1/call", body.to_string().as_bytes()).unwrap();
    assert_eq!((status, text.matches('0').count()), (200, 16 * 260_000));
}

#[test]
fn bodies_of_millions_of_values_are_not_expanded_in_memory() {
    let node = LimitedNode::start();
    let elements = vec![r#"{"a":{"b":{"c":{"d":1}}}}"#; 400_000].join(",");
    let body = format!(r#"{{"args": [[{elements}]], "id": "a", "timeout_ms": 120000, "ref": {}}}"#, node.root);
    run_concurrently(2, |_| {
        // This endpoint parses the arguments like the others, and starts no execution that needs memory of its own.
        let (status, text) = node.cluster.send_http(1, "POST", "/v1/outcome", body.as_bytes()).unwrap();
        assert_eq!(status, 200, "{text}");
    });
}

#[test]
fn an_oversized_request_head_is_refused() {
    let node = LimitedNode::start();
    let mut stream = TcpStream::connect(node.cluster.read_node(1)["http_address"].as_str().unwrap()).unwrap();
    stream.write_all(format!("GET /health HTTP/1.1\r\nCookie: {}\r\n\r\n", "x".repeat(70_000)).as_bytes()).unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 431");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn active_clients_do_not_keep_the_buffers_of_large_frames() {
    let node = LimitedNode::start();
    let root = parse_token(node.root.as_str().unwrap()).unwrap();
    let arguments = ["x".repeat(15 * MEGABYTE).into()];
    for _ in 0..16 {
        let client = Client::new(ClientConfig::load(&node.cluster.path).unwrap()).unwrap();
        let client = client.with_timeout(Duration::from_secs(120));
        while client.query(root, "missing", &arguments).await.unwrap_err().is_retryable() {}
        tokio::spawn(async move {
            loop {
                let _ = client.list_nodes().await;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
    }
    wait_until(|| node.read_metric("vatline_server_memory_used_bytes") < LIMIT_BYTES / 8 + 50 * MEGABYTE);
}

#[test]
fn a_query_over_many_vats_is_served_gradually() {
    let node = LimitedNode::start();
    run_concurrently(60, |index| drop(node.call(&node.root, "createItems", json!([index * 10, 10, MEGABYTE, true]))));
    run_concurrently(4, |_| node.assert_limit_exceeded("/v1/query", "sumCounts", json!([]), "max_fetched_bytes"));
}

#[test]
fn a_query_over_many_large_vats_of_other_nodes_completes() {
    let cluster = TestCluster::start(3);
    let root = cluster.run_json(&["deploy", APPLICATION_PATH])["root"].take();
    let send_request = |path: &str, method: &str, arguments: Json| {
        let body = json!({"ref": root, "method": method, "args": arguments, "timeout_ms": 120_000});
        let (status, mut document) = cluster.post(1, path, body);
        assert_eq!(status, 200, "{document}");
        document["result"].take()
    };
    for index in 0..20 {
        send_request("/v1/call", "createItems", json!([index * 10, 10, MEGABYTE, true]));
    }
    send_request("/v1/call", "incrementAll", json!([200]));
    assert_eq!(send_request("/v1/query", "sumCounts", json!([])), 200);
}

#[test]
fn an_oversized_scan_fails_only_the_call_that_runs_it() {
    let node = LimitedNode::start();
    for first_key in [0, 8, 16] {
        node.call(&node.root, "setEntries", json!([first_key, 8, MEGABYTE]));
    }
    for path in ["/v1/call", "/v1/query"] {
        node.assert_limit_exceeded(path, "scanUnlessIndexed", json!([]), "use a smaller limit");
    }
    assert_eq!(node.call(&node.root, "indexAndScan", json!([])), 0);
}

#[test]
fn running_arguments_are_bounded_and_released() {
    let node = LimitedNode::start();
    let items = node.call(&node.root, "createItems", json!([0, 1, 0, true]));
    let text = "x".repeat(3 * MEGABYTE);
    run_concurrently(200, |_| assert_eq!(node.call(&node.root, "forwardText", json!([items[0], text])), text.len()));
    wait_until(|| node.read_metric("vatline_server_memory_used_bytes") < 50 * MEGABYTE);
    assert_eq!(node.call(&items[0], "getCount", json!([])), 200);
}

#[test]
fn an_execution_whose_heap_and_rows_can_never_fit_together_exceeds_a_limit() {
    let node = LimitedNode::start();
    (0..20).for_each(|index| drop(node.call(&node.root, "setEntries", json!([index * 9, 9, MEGABYTE]))));
    node.assert_limit_exceeded("/v1/call", "loadEntries", json!([180]), "heap_and_fetched_bytes");
    assert_eq!(node.call(&node.root, "loadEntries", json!([80])), 80);
}

#[test]
fn many_lookups_of_small_entries_get_a_final_answer() {
    const ENTRY_COUNT: usize = 180_000;
    let cluster = TestCluster::start(1);
    cluster.restart_with_setting(1, &format!("memory_limit_bytes = {}", LIMIT_BYTES / 2));
    let root = cluster.run_json(&["deploy", APPLICATION_PATH])["root"].take();
    let send_until_final = |method: &str, arguments: Json| {
        let (body, mut status) = (json!({"ref": root, "method": method, "args": arguments, "timeout_ms": 120_000}), 0);
        wait_until(|| {
            status = cluster.post(1, "/v1/call", body.clone()).0;
            status != 429
        });
        status
    };
    for key in (0..ENTRY_COUNT).step_by(5000) {
        assert_eq!(send_until_final("setEntries", json!([key, 5000, 100])), 200);
    }
    assert!(matches!(send_until_final("lookUpEntries", json!([ENTRY_COUNT])), 200 | 409));
    assert_eq!(send_until_final("lookUpEntries", json!([ENTRY_COUNT / 4])), 200);
}

#[test]
fn an_inspection_lists_entries_that_exceed_one_scan() {
    let node = LimitedNode::start();
    (0..7).for_each(|key| drop(node.call(&node.root, "setEntries", json!([key, 1, 4 * MEGABYTE]))));
    node.call(&node.root, "setEntries", json!([7, 53, 1]));
    for (start, entry_count, next) in [("0", 1, json!(1)), ("7", 50, json!(57)), ("52", 8, Json::Null)] {
        let page = node.cluster.run_json(&["inspect", "root", "entries", "--start", start]);
        assert_eq!((page["entries"].as_array().unwrap().len(), &page["next"]), (entry_count, &next));
    }
}

#[test]
fn a_reverse_scan_past_a_full_page_of_unequal_entries_is_validated() {
    let node = LimitedNode::start();
    for (key, length) in [1000].into_iter().chain([3_600_000; 6]).chain([1000]).enumerate() {
        node.call(&node.root, "setEntries", json!([key, 1, length]));
    }
    assert_eq!(node.call(&node.root, "deleteEntriesAndFindLast", json!([[1, 2, 3, 4, 5, 6, 7]])), 0);
}

#[test]
fn the_budget_limits_the_block_cache() {
    const ENTRY_COUNT: usize = 2000;
    let node = LimitedNode::start();
    (0..ENTRY_COUNT).step_by(50).for_each(|key| drop(node.call(&node.root, "setEntries", json!([key, 50, 100_000]))));
    node.cluster.restart_with_setting(1, "storage.block_cache_bytes = 1073741824\nstorage.row_cache_bytes = 1048576");
    (0..ENTRY_COUNT)
        .step_by(50)
        .for_each(|key| assert_eq!(node.call(&node.root, "countEntriesFrom", json!([key, 50])), 50));
    wait_until(|| node.read_metric("vatline_server_memory_used_bytes") < 140 * MEGABYTE);
}
