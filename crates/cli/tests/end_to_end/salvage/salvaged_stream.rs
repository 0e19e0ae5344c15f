//! The salvage of a cluster that has lost the majorities of a stream's sequencer and mirror under load.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
};

use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::runtime::Runtime;
use vatline_client::{Client, ClientConfig, Token, Value, parse_token};

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const SOURCE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/payments.ts");
/// The nodes of the hot vat, of its buyers, and of three vats that keep their majorities.
const VAT_NODES: [&str; 5] = ["1,2,3", "6,4,5", "7,8,3", "8,9,3", "9,7,3"];
const ACCOUNT_COUNT: usize = 47;
const CLIENT_COUNT: usize = 64;
const PAYMENTS_PER_PHASE: usize = 300;

struct Load {
    vats: [Vec<Token>; 5],
    /// The accounts of each payment that was sent. Its index is its id.
    payments: Mutex<Vec<Vec<Token>>>,
    commit_count: AtomicUsize,
}

impl Load {
    /// After the first phase, a second hot object in a healthy vat joins the stream of the first.
    fn add_payment(&self) -> (usize, Vec<Token>) {
        let ([hot, buyers, healthy_hot, payers @ ..], mut payments) = (&self.vats, self.payments.lock().unwrap());
        let id = payments.len();
        // Concurrent payments to both hot objects share a payer.
        let payer = payers[id / 4 % 2][id / 4 % ACCOUNT_COUNT];
        payments.push(match id {
            ..PAYMENTS_PER_PHASE => vec![payer, hot[0]],
            _ if id % 3 == 0 => vec![buyers[id % ACCOUNT_COUNT], payer, hot[0]],
            _ => vec![payer, healthy_hot[0]],
        });
        (id, payments[id].clone())
    }

    async fn send_payments(self: Arc<Self>, client: Client) {
        loop {
            let (id, accounts) = self.add_payment();
            let others = Value::Array(accounts[1..].iter().map(|&account| account.into()).collect());
            if client.call(accounts[0], "pay", &[id.to_string().as_str().into(), others]).await.is_ok() {
                self.commit_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    fn wait_for_commits(&self, count: usize) {
        let expected_count = self.commit_count.load(Ordering::Relaxed) + count;
        wait_until(|| self.commit_count.load(Ordering::Relaxed) >= expected_count);
    }
}

fn create_client(cluster: &TestCluster) -> Client {
    Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap()
}

fn create_vats(cluster: &TestCluster) -> [Vec<Token>; 5] {
    cluster.run(&["deploy", SOURCE_PATH]);
    let vats = VAT_NODES.map(|_| {
        let reply = cluster.run_json(&["call", "root", "openAccounts", &ACCOUNT_COUNT.to_string()]);
        let accounts = reply["result"].as_array().unwrap().iter();
        Vec::from_iter(accounts.map(|account| parse_token(account["$ref"].as_str().unwrap()).unwrap()))
    });
    for timeline in 0..cluster.run_json(&["status"])["timeline_count"].as_u64().unwrap() {
        let index = vats.iter().position(|vat| u64::from(vat[0].reference.timeline.0) == timeline);
        // A mirror shares no node with its sequencer, so it is on the nodes 4 to 6.
        let nodes = index.map_or(if timeline == 0 { "7,8,9,3,6" } else { "4,5,6" }, |index| VAT_NODES[index]);
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", nodes]);
    }
    vats
}

/// Returns the id and the tag of the payment that `turn` belongs to.
fn find_tag(turn: &Json) -> Option<(String, String)> {
    let id = turn["changes"].as_array()?.iter().find_map(|change| change["key"].as_str())?;
    Some((id.to_owned(), turn["transaction"].as_str()?.split_once('-')?.1.to_owned()))
}

/// `output` is that of `timeline turns`.
fn parse_tags(output: &str) -> Vec<(String, String)> {
    output.lines().filter_map(|line| find_tag(&serde_json::from_str(line).unwrap())).collect()
}

#[test]
fn a_salvage_lists_every_partial_payment_after_the_loss_of_a_sequencer_and_its_mirror() {
    let cluster = TestCluster::start(9);
    let load = Arc::new(Load { vats: create_vats(&cluster), payments: Mutex::default(), commit_count: 0.into() });
    let timelines = load.vats.each_ref().map(|vat| vat[0].reference.timeline);
    let (runtime, client) = (Runtime::new().unwrap(), create_client(&cluster));
    for _ in 0..CLIENT_COUNT {
        runtime.spawn(load.clone().send_payments(client.clone()));
    }
    load.wait_for_commits(2 * PAYMENTS_PER_PHASE);
    // The two survivors fall behind. The second leads the buyers, so the commits after theirs wait in the healthy vats.
    cluster.pause_node(3);
    load.wait_for_commits(PAYMENTS_PER_PHASE);
    cluster.pause_node(6);
    (1..=6).for_each(|node| cluster.signal_node(node, Signal::KILL));
    drop(runtime);
    for node in ["3", "6"] {
        cluster.run(&["cluster", "stop", "--node", node]);
        cluster.run(&["cluster", "start", "--node", node]);
    }
    wait_until(|| {
        let unavailable = cluster.run_json(&["status"])["unavailable_timelines"].take();
        timelines.map(|timeline| unavailable.as_array().unwrap().contains(&json!(timeline)))
            == [true, true, false, false, false]
    });

    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let report =
        cluster.run_json(&["backup", path.to_str().unwrap(), "--salvage", "--include-cluster-key"])["salvage"].take();
    let lists = ["partial_transactions", "uncertain_transactions"].map(|name| report[name].as_array().unwrap());
    let listed_tags: BTreeSet<_> = lists.into_iter().flatten().map(|entry| entry["tag"].as_str().unwrap()).collect();
    let listed_turns = lists.into_iter().flatten().flat_map(|entry| entry["turns"].as_array().unwrap());
    let mut tags: BTreeMap<_, _> = listed_turns.filter_map(find_tag).collect();
    for (timeline, nodes) in timelines.iter().zip(VAT_NODES).skip(2) {
        tags.extend(parse_tags(&cluster.run(&["timeline", "turns", &timeline.to_string(), "--node", &nodes[..1]])));
    }
    cluster.run(&["cluster", "stop"]);

    let restored = restore_cluster(path.to_str().unwrap(), 3, &["--accept-salvage"]);
    wait_until(|| {
        let status = restored.run_json(&["status"]);
        status["leaderless_timeline_count"] == 0 && status["prepared_count"] == 0
    });
    let (runtime, client) = (Runtime::new().unwrap(), create_client(&restored));
    let mut part_counts = BTreeMap::<usize, usize>::new();
    for &account in load.vats.iter().flatten() {
        for id in runtime.block_on(client.query(account, "listPayments", &[])).unwrap().to_json().as_array().unwrap() {
            *part_counts.entry(id.as_str().unwrap().parse().unwrap()).or_default() += 1;
        }
    }
    for timeline in timelines {
        tags.extend(parse_tags(&restored.run(&["timeline", "turns", &timeline.to_string()])));
    }
    let payments = load.payments.lock().unwrap();
    part_counts.retain(|&id, count| *count < payments[id].len());
    let healthy_count = part_counts.keys().filter(|&&id| payments[id][1] == load.vats[2][0]).count();
    println!("partial_count={} healthy_count={healthy_count} listed_count={}", part_counts.len(), listed_tags.len());
    assert!(!part_counts.is_empty(), "the lost entries halve no payment");
    part_counts.retain(|id, _| !tags.get(&id.to_string()).is_some_and(|tag| listed_tags.contains(tag.as_str())));
    let unlisted: Vec<_> = part_counts.iter().map(|(id, count)| (id, count, tags.get(&id.to_string()))).collect();
    assert!(unlisted.is_empty(), "unlisted={unlisted:?}, unsearched_timelines={}", report["unsearched_timelines"]);
}
