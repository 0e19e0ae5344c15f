//! Followers of the record that get whole transactions.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use vatline_client::{CallOptions, Client, ClientConfig, RecordCursor, TimelineId, Value, parse_token};

use crate::{
    disk_state::start_and_accept_rollback,
    harness::{TestCluster, wait_until},
    idle_vats::wait_until_idle,
    record::read_record,
};

const SOURCE: &str = r#"import { Counter, Persistent, create, send, type Ref } from "vatline";
export class Payee extends Persistent {
  royalties = new Counter(0);
  noticeCount = 0;
  credit(amount: number) { this.royalties.add(amount); }
  notify(_amount: number) { this.noticeCount++; }
}
export class Catalog extends Persistent {
  sales = 0;
  addSale(amount: number) { return (this.sales += amount); }
}
export class Shop extends Persistent {
  sales = new Counter(0);
  async sell(amount: number, first: Ref<Payee>, second: Ref<Payee>, catalog: Ref<Catalog> | null) {
    if (catalog) await catalog.addSale(amount);
    else this.sales.add(amount);
    await first.credit(amount - 1);
    await second.credit(1);
    if (amount % 5 === 0) send(second).notify(amount);
  }
}
export default class Root extends Persistent {
  createPayee() { return create(Payee, [], { newVat: true }); }
  createShop() { return create(Shop, [], { newVat: true }); }
  createCatalog() { return create(Catalog, [], { newVat: true }); }
  createPayees(count: number) { return Promise.all(Array.from({ length: count }, () => this.createPayee())); }
}"#;

fn deploy_source(cluster: &TestCluster, source: &str) {
    let path = cluster.temporary_directory.path().join("app.ts");
    fs::write(&path, source).unwrap();
    cluster.run(&["deploy", path.to_str().unwrap()]);
}

fn start_cluster(node_count: u16, settings: &str) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    if !settings.is_empty() {
        cluster.restart_with_setting(node_count, settings);
    }
    deploy_source(&cluster, SOURCE);
    cluster
}

fn create_object(cluster: &TestCluster, class: &str) -> String {
    cluster.run(&["call", "root", &format!("create{class}")])
}

fn get_timeline(token: &str) -> TimelineId {
    parse_token(token).unwrap().reference.timeline
}

fn move_vat(cluster: &TestCluster, token: &str, nodes: &str) {
    cluster.run(&["timeline", "move", &get_timeline(token).to_string(), "--to", nodes]);
}

/// What a follower stores. It has the latest value of each field, as a table with one row for each object does.
#[derive(Default)]
struct Warehouse {
    values: BTreeMap<[String; 2], i64>,
    amounts: BTreeSet<i64>,
    complete_until: String,
    /// It has skipped the earlier transactions, so it has no totals.
    is_partial: bool,
    /// It has set `index_order` to false.
    allows_reordering: bool,
    /// By timeline, the index of the last turn.
    last_indexes: BTreeMap<u64, u64>,
}

impl Warehouse {
    fn sum_field(&self, field: &str) -> i64 {
        self.values.iter().filter(|([name, _], _)| name == field).map(|(_, value)| value).sum()
    }

    fn add_turn(&mut self, turn: &Json) {
        let [timeline, index] = ["timeline", "index"].map(|name| turn[name].as_u64().unwrap());
        let last_index = self.last_indexes.insert(timeline, index);
        assert!(self.allows_reordering || last_index < Some(index), "last_index={last_index:?} precedes {turn}");
        if turn["kind"].is_string() {
            let amount = turn["arguments"][0].as_i64().unwrap_or(0);
            let time = turn["time"].as_str().unwrap();
            assert!(time >= self.complete_until.as_str(), "{turn} follows {}", self.complete_until);
            if turn["method"] == "sell" && turn["error"].is_null() {
                assert!(self.amounts.insert(amount), "repeated: {turn}");
            } else if turn["method"] == "notify" {
                assert!(self.is_partial || self.amounts.contains(&amount), "it precedes its sender: {turn}");
            }
        }
        for change in turn["changes"].as_array().unwrap() {
            let Some(value) = change["value"].as_i64() else { continue };
            let key = ["field", "object"].map(|name| change[name].as_str().unwrap().to_owned());
            let (stored, previous) = (self.values.insert(key, value), change["previous"].as_i64());
            assert!(stored == previous || (self.is_partial && stored.is_none()), "stored={stored:?} precedes {change}");
        }
    }

    fn add_page(&mut self, turns: &[Json], complete_until: Option<&str>) {
        let mut transactions = BTreeMap::<_, Vec<_>>::new();
        for turn in turns {
            transactions.entry(turn["transaction"].as_str().unwrap()).or_default().push(turn);
            self.add_turn(turn);
        }
        for turns in transactions.values() {
            let root = turns.iter().find(|turn| turn["kind"].is_string()).expect("the page lacks a root's turn");
            let [sales, royalties] = ["sales", "royalties"].map(|field| {
                let changes = turns.iter().flat_map(|turn| turn["changes"].as_array().unwrap());
                let get_difference =
                    |change: &Json| change["value"].as_i64().unwrap_or(0) - change["previous"].as_i64().unwrap_or(0);
                changes.filter(|change| change["field"] == field).map(get_difference).sum::<i64>()
            });
            assert!(sales == royalties || root["method"] != "sell", "split: {turns:?}");
        }
        if self.allows_reordering {
            for turns in turns.chunk_by(|first, second| first["transaction"] == second["transaction"]) {
                assert!(turns[0]["kind"].is_string(), "the root is not first: {turns:?}");
            }
        }
        assert!(self.is_partial || self.sum_field("sales") == self.sum_field("royalties"));
        self.complete_until = self.complete_until.clone().max(complete_until.unwrap_or_default().to_owned());
    }
}

/// Sells `amount` after `amount`, until `is_stopped`.
async fn run_seller(
    client: &Client,
    tokens: &[Vec<String>; 3],
    next_amount: &AtomicU64,
    is_stopped: &AtomicBool,
) -> Vec<i64> {
    let ([shops, payees, catalogs], mut amounts) = (tokens, Vec::new());
    while !is_stopped.load(Relaxed) {
        let amount = next_amount.fetch_add(1, Relaxed) as usize;
        let [first, second] = [amount, amount / 7].map(|number| json!({"$ref": payees[number % payees.len()]}));
        let catalog = amount.is_multiple_of(3).then(|| json!({"$ref": catalogs[0]}));
        let arguments = [json!(amount), first, second, json!(catalog)].map(|json| Value::from_json(&json).unwrap());
        let shop = parse_token(&shops[amount % shops.len()]).unwrap();
        let mut call = client.prepare_call(shop, "sell", &arguments, CallOptions::default()).unwrap();
        loop {
            match call.send().await {
                Ok(_) => break amounts.push(amount as i64),
                Err(error) if error.is_retryable() => tokio::time::sleep(Duration::from_millis(50)).await,
                Err(_) => break,
            }
        }
    }
    amounts
}

/// Follows until it has a sale of the amount 1, which is the last, and is complete beyond it. It restarts after a few pages.
/// It increments `ready_count` when it is complete beyond its first turn.
async fn run_follower(
    client: &Client,
    mut warehouse: Warehouse,
    classes: Option<[&str; 3]>,
    ready_count: &AtomicU64,
) -> Warehouse {
    let (mut cursor, mut first_time, mut last_time) = (RecordCursor::default(), None, None);
    let mut is_ready = false;
    while warehouse.is_partial && cursor.cluster_id.is_none() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let mut follower = client.follow_record(cursor, None);
        assert!(follower.skip_to_end().await.err().is_none_or(|error| error.is_retryable()));
        cursor = follower.cursor().clone();
    }
    while last_time.as_ref().is_none_or(|time| *time >= warehouse.complete_until) {
        let follower = client.follow_record(serde_json::from_value(json!(cursor)).unwrap(), None);
        let mut follower = classes.into_iter().fold(follower, |follower, classes| follower.with_classes(classes));
        if warehouse.allows_reordering {
            follower = follower.with_index_order(false);
        }
        for limit in [1, 10_000, 20, 500, 500] {
            match follower.read_turns(limit, Duration::from_millis(300)).await {
                Ok(turns) => {
                    let turns: Vec<Json> = serde_json::from_str(&serde_json::to_string(&turns).unwrap()).unwrap();
                    warehouse.add_page(&turns, follower.complete_until());
                    first_time = first_time.or(turns.first().map(|turn| turn["time"].as_str().unwrap().to_owned()));
                    if !is_ready && first_time.as_ref().is_some_and(|time| *time < warehouse.complete_until) {
                        is_ready = true;
                        ready_count.fetch_add(1, Relaxed);
                    }
                    let last = turns.iter().find(|turn| turn["method"] == "sell" && turn["arguments"][0] == 1);
                    last_time = last_time.or(last.map(|turn| turn["time"].as_str().unwrap().to_owned()));
                }
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
        }
        cursor = follower.cursor().clone();
    }
    warehouse
}

#[test]
fn no_page_splits_a_transaction_or_reorders_a_timeline_through_failures_moves_and_a_deploy() {
    let cluster = start_cluster(4, "shard_count = 2\nstorage.checkpoint_interval = '500ms'");
    let create_objects = |(class, count)| Vec::from_iter((0..count).map(|_| create_object(&cluster, class)));
    let tokens @ [shops, payees, catalogs] = &[("Shop", 4), ("Payee", 5), ("Catalog", 1)].map(create_objects);
    let (next_amount, ready_count, is_stopped) = (AtomicU64::new(2), AtomicU64::new(0), AtomicBool::new(false));
    let run_clients = async || {
        let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
        let sellers = async {
            let amounts = join_all((0..24).map(|_| run_seller(&client, tokens, &next_amount, &is_stopped))).await;
            cluster.run(&["call", "--timeout-ms", "60000", &shops[0], "sell", "1", &payees[0], &payees[1], "null"]);
            BTreeSet::from_iter(amounts.into_iter().flatten().chain([1]))
        };
        let classes = Some(["Shop", "Payee", "Catalog"]);
        let options = [(false, false, None), (false, false, classes), (false, true, classes), (true, false, None)];
        let followers = options.map(|(is_partial, allows_reordering, classes)| {
            let warehouse = Warehouse { is_partial, allows_reordering, ..Warehouse::default() };
            run_follower(&client, warehouse, classes, &ready_count)
        });
        tokio::time::timeout(Duration::from_secs(240), async { tokio::join!(sellers, join_all(followers)) })
            .await
            .unwrap()
    };
    let (expected, warehouses) = thread::scope(|scope| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let clients = scope.spawn(move || runtime.block_on(run_clients()));
        let wait_for_sales = || {
            let expected_amount = next_amount.load(Relaxed) + 300;
            wait_until(|| next_amount.load(Relaxed) >= expected_amount || clients.is_finished());
        };
        wait_until(|| ready_count.load(Relaxed) == 4 || clients.is_finished());
        for token in [&catalogs[0], &payees[0]] {
            wait_for_sales();
            cluster.signal_node(cluster.find_leader(token), Signal::KILL);
            wait_for_sales();
            cluster.run(&["cluster", "start"]);
        }
        let paused_node = cluster.find_leader(&shops[0]);
        cluster.pause_node(paused_node);
        wait_for_sales();
        cluster.signal_node(paused_node, Signal::CONT);
        move_vat(&cluster, &payees[1], "2,3,4");
        deploy_source(&cluster, &SOURCE.replace("noticeCount = 0;", "noticeCount = 0; currency = 'USD';"));
        wait_for_sales();
        (1..=4).for_each(|node| cluster.signal_node(node, Signal::KILL));
        cluster.run(&["cluster", "stop"]);
        cluster.run(&["cluster", "start"]);
        wait_for_sales();
        is_stopped.store(true, Relaxed);
        clients.join().unwrap()
    });
    for warehouse in &warehouses[..3] {
        assert!(
            warehouse.amounts == expected,
            "{:?}",
            Vec::from_iter(warehouse.amounts.symmetric_difference(&expected))
        );
        assert_eq!(warehouse.sum_field("royalties"), expected.iter().sum::<i64>());
    }
    assert!(warehouses[3].amounts.is_subset(&expected));
}

/// Reads pages until one is empty or fails. Returns their turns and the last reply, and updates the cursor of `request`.
fn read_pages(cluster: &TestCluster, request: &mut Json) -> (Vec<Json>, Json) {
    let mut turns = Vec::new();
    loop {
        let (status, mut reply) = read_record(cluster, request.clone());
        if status != 200 {
            return (turns, reply);
        }
        request["cursor"] = reply["cursor"].clone();
        let page = reply["turns"].as_array_mut().unwrap();
        if page.is_empty() {
            return (turns, reply);
        }
        turns.append(page);
    }
}

/// Like [`read_pages`], through outages.
fn read_to_end(cluster: &TestCluster, request: &mut Json) -> (Vec<Json>, Json) {
    let (mut turns, mut reply) = (Vec::new(), Json::Null);
    wait_until(|| {
        let page;
        (page, reply) = read_pages(cluster, request);
        turns.extend(page);
        reply["error"]["code"] != "timeline_unavailable"
    });
    (turns, reply)
}

fn find_end(cluster: &TestCluster) -> Json {
    let mut cursor = Json::Null;
    wait_until(|| {
        cursor = read_record(cluster, json!({"skip_to_end": true})).1["cursor"].take();
        !cursor.is_null()
    });
    cursor
}

fn list_amounts(turns: &[Json]) -> Vec<i64> {
    turns.iter().filter_map(|turn| turn["arguments"][0].as_i64()).collect()
}

#[test]
fn options_select_turns_and_a_split_cursor_gets_the_rest_of_its_transaction() {
    let cluster = start_cluster(3, "");
    let [shop, first, second] = ["Shop", "Payee", "Payee"].map(|class| create_object(&cluster, class));
    let (start, vats) = (find_end(&cluster), [&shop, &first, &second].map(|token| get_timeline(token)));
    cluster.run(&["call", &shop, "sell", "7", &first, &second, "null"]);
    find_end(&cluster);
    let list_vats = |mut request: Json| {
        request["cursor"] = request.get("cursor").unwrap_or(&start).clone();
        let (status, reply) = read_record(&cluster, request);
        assert_eq!(status, 200, "{reply}");
        let turns = reply["turns"].as_array().unwrap();
        BTreeSet::from_iter(turns.iter().map(|turn| TimelineId(turn["timeline"].as_u64().unwrap() as u32)))
    };
    assert_eq!(list_vats(json!({"limit": 1})), vats.into());
    assert_eq!(list_vats(json!({"limit": 1, "whole_transactions": false})).len(), 1);
    assert_eq!(list_vats(json!({"limit": 1, "timelines": vats[1..]})), [vats[1], vats[2]].into());
    assert_eq!(list_vats(json!({"classes": ["Shop"]})), [vats[0]].into());
    assert_eq!(list_vats(json!({"classes": ["Payee"]})), vats.into());
    assert_eq!(list_vats(json!({"classes": ["Catalog"]})), [].into());
    for read_vat in vats {
        let mut cursor = start.clone();
        cursor["positions"][read_vat.to_string()] = json!(2);
        assert_eq!(list_vats(json!({"cursor": cursor})), vats.into_iter().filter(|vat| *vat != read_vat).collect());
    }
    let refusals = [
        (json!({"classes": []}), "at least one class"),
        (json!({"classes": ["Paye"]}), "class=Paye; the classes are"),
        (json!({"whole_transactions": 1}), "expected a boolean"),
        (json!({"index_order": 1}), "expected a boolean"),
        (json!({"cursor": {"ahead": {vats[0].to_string(): [9000]}}}), "older data"),
    ];
    for (mut request, expected) in refusals {
        let (_, reply) = read_to_end(&cluster, &mut request);
        assert!(reply["error"]["code"] == "invalid_request" && reply.to_string().contains(expected), "{reply}");
    }
}

#[test]
fn a_lost_vat_delays_only_the_transactions_that_depend_on_it() {
    let cluster = start_cluster(5, "");
    let [shop, payee, lost, other] = ["Shop", "Payee", "Payee", "Payee"].map(|class| create_object(&cluster, class));
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3"]);
    for token in [&shop, &payee, &other, fs::read_to_string(cluster.path.join("root.token")).unwrap().trim()] {
        move_vat(&cluster, token, "1,2,3");
    }
    move_vat(&cluster, &lost, "3,4,5");
    let mut request = json!({"cursor": find_end(&cluster)});
    cluster.run(&["call", &shop, "sell", "7", &payee, &lost, "null"]);
    cluster.run(&["call", &payee, "credit", "8"]);
    find_end(&cluster);
    ["4", "5"].iter().for_each(|node| drop(cluster.run(&["cluster", "stop", "--node", node])));
    cluster.run(&["call", &other, "credit", "9"]);
    let mut turns = Vec::new();
    wait_until(|| {
        let (page, reply) = read_pages(&cluster, &mut request);
        turns.extend(page);
        assert_eq!(reply["error"]["code"], "timeline_unavailable", "{reply}");
        !turns.is_empty() && reply.to_string().contains(&format!("timeline={} ", get_timeline(&lost)))
    });
    assert_eq!(list_amounts(&turns), [9]);
    cluster.run(&["cluster", "start"]);
    assert_eq!(list_amounts(&read_to_end(&cluster, &mut request).0), [7, 8]);
}

fn create_payees(cluster: &TestCluster) -> Vec<String> {
    let root = fs::read_to_string(cluster.path.join("root.token")).unwrap();
    let create_batch = |_| {
        let (status, reply) = cluster.post(
            1,
            "/v1/call",
            json!({"ref": root.trim(), "method": "createPayees", "args": [50], "timeout_ms": 60_000}),
        );
        assert_eq!(status, 200, "{reply}");
        Vec::from_iter(
            reply["result"].as_array().unwrap().iter().map(|payee| payee["$ref"].as_str().unwrap().to_owned()),
        )
    };
    (0..6).flat_map(create_batch).collect()
}

fn is_unlisted(request: &Json, token: &str) -> bool {
    request["cursor"]["positions"][get_timeline(token).to_string()].is_null()
}

/// Returns a request whose cursor is at the end, and the payees whose vats it does not list.
fn create_unlisted_vats(cluster: &TestCluster) -> (Vec<String>, Json) {
    let mut payees = create_payees(cluster);
    let mut request = json!({});
    wait_until(|| {
        read_to_end(cluster, &mut request);
        request["cursor"].to_string().len() < 7000
    });
    payees.retain(|payee| is_unlisted(&request, payee));
    (payees, request)
}

fn check_unlisted_vats(settings: &str) {
    let cluster = start_cluster(3, settings);
    let (payees, mut request) = create_unlisted_vats(&cluster);
    let copy_directories = |names: [&str; 2]| {
        cluster.run(&["cluster", "stop"]);
        for node in 1..=3 {
            let paths = names.map(|name| cluster.path.join(format!("nodes/{node}/{name}")));
            _ = fs::remove_dir_all(&paths[1]);
            assert!(std::process::Command::new("cp").arg("-R").args(paths).status().unwrap().success());
        }
    };
    // The restart ends what the node knows of the cursor.
    cluster.run(&["call", &payees[0], "credit", "2"]);
    cluster.run(&["call", &payees[0], "credit", "3"]);
    copy_directories(["data", "copy"]);
    cluster.run(&["cluster", "start"]);
    let mut early_request = request.clone();
    cluster.run(&["call", &payees[1], "credit", "4"]);
    find_end(&cluster);
    if !settings.is_empty() {
        wait_until_idle(&cluster);
    }
    let (turns, reply) = read_to_end(&cluster, &mut request);
    assert_eq!(BTreeSet::from_iter(list_amounts(&turns)), [2, 3, 4].into(), "{reply}");
    assert!(turns.len() == 3 && request["cursor"].to_string().len() < 7000, "{turns:?} {reply}");

    // Only the checksum can reveal the rollback, once the cursor no longer lists the discarded turn.
    let credit_payee = |payee: &String| assert_eq!(cluster.call(1, payee, "credit", json!([1])).0, 200);
    payees[2..150].iter().for_each(credit_payee);
    wait_until(|| {
        read_to_end(&cluster, &mut request);
        is_unlisted(&request, &payees[1])
    });
    (request["cursor"]["positions"], request["cursor"]["epochs"]) = (json!({}), json!({}));
    request["skip_to_end"] = json!(true);
    let mut reply = Json::Null;
    let mut skip_to_end = |request: &Json| {
        wait_until(|| {
            reply = read_record(&cluster, request.clone()).1;
            reply["error"]["code"] != "timeline_unavailable"
        });
        reply.to_string()
    };
    assert!(!skip_to_end(&request).contains("older data"));
    copy_directories(["copy", "data"]);
    start_and_accept_rollback(&cluster);
    assert!(skip_to_end(&request).contains("a timeline that the cursor does not list has returned to older data"));
    assert_eq!(list_amounts(&read_to_end(&cluster, &mut early_request).0), [2, 3]);
}

#[test]
fn a_cursor_omits_unused_vats_and_still_reveals_their_turns_and_a_rollback() {
    check_unlisted_vats("");
}

#[test]
fn a_cursor_omits_idle_vats_and_still_reveals_their_turns_and_a_rollback() {
    check_unlisted_vats("replication.max_active_replica_count = 0");
}

#[test]
fn only_an_expired_turn_after_the_cursor_fails_in_an_unlisted_vat() {
    let cluster = start_cluster(1, "record.max_bytes = 0\nstorage.checkpoint_interval = '100ms'");
    let payees = create_payees(&cluster);
    let mut request = json!({"cursor": find_end(&cluster)});
    wait_until(|| {
        read_to_end(&cluster, &mut request);
        !request["cursor"]["unlisted"].is_null()
    });
    let payee = payees.iter().find(|payee| is_unlisted(&request, payee)).unwrap();
    let timeline = get_timeline(payee).to_string();
    let expire_turns = || cluster.restart_until(|| cluster.run(&["timeline", "turns", &timeline]).is_empty());
    expire_turns();
    let (turns, reply) = read_to_end(&cluster, &mut request.clone());
    assert!(turns.is_empty() && reply["error"].is_null(), "{reply}");

    cluster.run(&["call", payee, "credit", "2"]);
    expire_turns();
    let (_, reply) = read_to_end(&cluster, &mut request);
    assert!(reply["error"]["code"] == "record_expired" && reply.to_string().contains("last_missing_index="), "{reply}");
}
