//! Watches at the memory limits of a node.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

use serde_json::json;
use vatline_client::{Client, ClientConfig, ErrorCode, Value, parse_token};

use super::{Response, start_application};
use crate::harness::{TestCluster, wait_until};

const LIMIT_BYTES: usize = 256 << 20;

/// Also returns the root's token.
fn start_limited_node() -> (TestCluster, String) {
    let (cluster, root) = start_application(1);
    cluster.restart_with_setting(1, &format!("memory_limit_bytes = {LIMIT_BYTES}"));
    (cluster, root)
}

fn set_field(cluster: &TestCluster, root: &str, method: &str, value: usize) {
    wait_until(|| cluster.call(1, root, method, json!([value])).0 == 200);
}

fn assert_peak_within_limit(cluster: &TestCluster) {
    if cfg!(target_os = "linux") {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.read_node(1)["pid"])).unwrap();
        let peak_text = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
        let peak_bytes = peak_text.trim().parse::<usize>().unwrap() << 10;
        println!("peak_bytes={peak_bytes}");
        assert!(peak_bytes < LIMIT_BYTES);
    }
}

#[test]
fn full_leader_refuses_only_new_watches() {
    let (cluster, root) = start_limited_node();
    let request = json!({"ref": root, "method": "getPrice"});
    let mut established = Response::open(&cluster, 1, "/v1/watch", "", &request);
    assert_eq!(established.read_result(), 0);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _watches = runtime.block_on(async {
        let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
        let (client, mut watches) = (client.with_timeout(Duration::from_secs(60)), Vec::new());
        // The smaller ones fill the remaining room.
        for byte_count in [1_000_000, 10_000, 100] {
            loop {
                let prefix = format!("{}{}", watches.len(), " ".repeat(byte_count));
                let mut watch =
                    client.watch(parse_token(&root).unwrap(), "getPrice", &[Value::from(&*prefix)]).unwrap();
                match watch.next_result().await {
                    Ok(_) => watches.push(watch),
                    Err(error) => break assert_eq!(error.code(), ErrorCode::Overloaded),
                }
            }
        }
        watches
    });
    // Its subscription exists.
    assert_eq!(Response::open(&cluster, 1, "/v1/watch", "", &request).read_result(), 0);
    // It stands for an established watch that has moved to this node, and finds no room for its subscription.
    let request = json!([{"ref": root, "method": "getPrice", "args": ["moved".repeat(1000)]}]);
    let mut moved = Response::open(&cluster, 1, "/v1/watches", "", &request);
    assert_eq!(moved.read_result(), 0);
    for price in 1..=3 {
        set_field(&cluster, &root, "setPrice", price);
        assert_eq!([established.read_result(), moved.read_result()], [price, price]);
    }
}

#[test]
fn equal_watches_of_a_large_result_share_its_memory() {
    let (cluster, root) = start_limited_node();
    let (request, watch_count) = (json!({"ref": root, "method": "getText", "args": [""]}), 100);
    let mut response = Response::open(&cluster, 1, "/v1/watches", "", &json!(vec![request; watch_count]));
    (0..watch_count).for_each(|_| assert_eq!(response.read_result(), ""));
    set_field(&cluster, &root, "setLength", 4_000_000);
    (0..watch_count).for_each(|_| assert_eq!(response.read_result().as_str().unwrap().len(), 4_000_000));
    assert_peak_within_limit(&cluster);
}

#[test]
fn distinct_results_that_exceed_the_memory_all_arrive() {
    let (cluster, root) = start_limited_node();
    let (watch_count, length) = (600, 500_000);
    let create_request = |index: usize| json!({"ref": root, "method": "getText", "args": [format!("{index:03}")]});
    let mut response = Response::open(&cluster, 1, "/v1/watches", "", &(0..watch_count).map(create_request).collect());
    let mut read_results = |length: usize| {
        let mut read_index = || {
            let result = response.read_result();
            assert_eq!(result.as_str().unwrap().len(), 3 + length);
            result.as_str().unwrap()[..3].parse::<usize>().unwrap()
        };
        let mut indexes = Vec::from_iter((0..watch_count).map(|_| read_index()));
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq(0..watch_count));
    };
    read_results(0);
    set_field(&cluster, &root, "setLength", length);
    read_results(length);
    assert_peak_within_limit(&cluster);
}

#[test]
fn slow_reader_does_not_delay_the_watch_of_another() {
    let (cluster, root) = start_limited_node();
    let (watch_count, length) = (600, 1_000_000);
    let create_request = |index: usize| json!({"ref": root, "method": "getText", "args": [format!("{index:03}")]});
    let mut slow = Response::open(&cluster, 1, "/v1/watches", "", &(0..watch_count).map(create_request).collect());
    (0..watch_count).for_each(|_| _ = slow.read_result());
    set_field(&cluster, &root, "setLength", length);
    let read_count = Arc::new(AtomicUsize::new(0));
    let weak_count = Arc::downgrade(&read_count);
    let reader = thread::spawn(move || {
        while weak_count.upgrade().map(|count| count.fetch_add(1, Ordering::Relaxed)).is_some() {
            assert_eq!(slow.read_result().as_str().unwrap().len(), 3 + length);
            thread::sleep(Duration::from_millis(100));
        }
    });
    wait_until(|| read_count.load(Ordering::Relaxed) >= 40);
    wait_until(|| {
        let mut response = Response::open(&cluster, 1, "/v1/watch", "", &create_request(999));
        // The leader refuses queries while it repeats the other ones.
        if response.head.contains(" 429 ") {
            return false;
        }
        assert!(response.head.contains(" 200 "), "head={}", response.head);
        assert_eq!(response.read_result().as_str().unwrap().len(), 3 + length);
        true
    });
    let earlier_count = read_count.load(Ordering::Relaxed);
    assert!(earlier_count < watch_count / 3, "the result has waited for earlier_count={earlier_count} others");
    drop(read_count);
    reader.join().unwrap();
}

#[test]
fn unread_results_hold_no_threads() {
    let (cluster, root) = start_limited_node();
    let request = json!({"ref": root, "method": "getNumbers"});
    let mut response = Response::open(&cluster, 1, "/v1/watches", "", &json!(vec![&request; 600]));
    (0..600).for_each(|_| assert_eq!(response.read_result(), json!([])));
    set_field(&cluster, &root, "setLength", 270_000);
    assert_eq!(response.read_result().as_array().unwrap().len(), 270_000);
    assert_eq!(cluster.post(1, "/v1/query", request).0, 200);
    if cfg!(target_os = "linux") {
        let thread_count = std::fs::read_dir(format!("/proc/{}/task", cluster.read_node(1)["pid"])).unwrap().count();
        assert!(thread_count < 150, "thread_count={thread_count}");
    }
}

#[test]
fn closed_connection_returns_the_room_of_its_watches() {
    let (cluster, root) = start_limited_node();
    // The node has room for one such request.
    let requests = json!(vec![json!({"ref": root, "method": "getPrice"}); 5000]);
    let mut refusal_count = 0;
    for _ in 0..20 {
        wait_until(|| {
            let mut response = Response::open(&cluster, 1, "/v1/watches", "", &requests);
            if response.head.contains(" 429 ") {
                refusal_count += 1;
                return false;
            }
            // Unread bytes would make the close a reset.
            (0..5000).for_each(|_| assert_eq!(response.read_result(), 0));
            true
        });
    }
    // With heartbeats alone, each close would be noticed after about 100 refusals.
    assert!(refusal_count < 400, "refusal_count={refusal_count}");
}
