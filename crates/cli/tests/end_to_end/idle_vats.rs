//! The commands that concern every vat, while the vats have no leader.

use std::{fs, time::Duration};

use serde_json::json;
use vatline_client::{Client, ClientConfig};

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
};

const USER_COUNT: usize = 20;
const SOURCE: &str = r#"import { Persistent, create } from "vatline";
export class User extends Persistent {
  balance = 0;
  add(amount: number) { return (this.balance += amount); }
}
export default class Root extends Persistent {
  createUser() { return create(User, [], { newVat: true }); }
  async createUsers(count: number) { for (let index = 0; index < count; index++) await this.createUser(); }
}"#;

pub fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(3);
    cluster.restart_with_setting(3, "replication.max_active_replica_count = 0\nstorage.checkpoint_interval = '200ms'");
    cluster
}

fn deploy_source(cluster: &TestCluster, source: &str) -> String {
    let path = cluster.temporary_directory.path().join("app.ts");
    fs::write(&path, source).unwrap();
    cluster.run_json(&["deploy", path.to_str().unwrap()])["root"].as_str().unwrap().to_owned()
}

fn add_amount(cluster: &TestCluster, user: &str, amount: &str) -> serde_json::Value {
    serde_json::from_str(&cluster.run(&["call", user, "add", amount])).unwrap()
}

/// Each user has a balance of 1.
fn create_idle_users(cluster: &TestCluster) -> Vec<String> {
    let root = deploy_source(cluster, SOURCE);
    let create_user = |_| cluster.run(&["call", &root, "createUser"]);
    let users: Vec<String> = (0..USER_COUNT).map(create_user).collect();
    users.iter().for_each(|user| assert_eq!(add_amount(cluster, user, "1"), 1));
    wait_until_idle(cluster);
    users
}

pub fn wait_until_idle(cluster: &TestCluster) {
    wait_until(|| are_vats_idle(cluster));
}

fn are_vats_idle(cluster: &TestCluster) -> bool {
    let status = cluster.run_json(&["status"]);
    let leader_counts = status["nodes"].as_array().unwrap().iter().map(|node| node["leader_count"].as_u64());
    leader_counts.sum::<Option<u64>>() == Some(1) && status["leaderless_timeline_count"] == 0
}

#[test]
fn backup_and_record_have_the_turns_of_idle_vats() {
    let cluster = start_cluster();
    let users = create_idle_users(&cluster);
    cluster.run(&["dead-letters", "list"]);
    let backup_path = cluster.temporary_directory.path().join("backup");
    cluster.run(&["backup", backup_path.to_str().unwrap(), "--include-cluster-key"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
        let (mut follower, mut addition_count) = (client.follow_record(Default::default(), None), 0);
        while addition_count < USER_COUNT {
            let turns = follower.read_turns(100, Duration::from_secs(60)).await.unwrap();
            assert!(!turns.is_empty(), "addition_count={addition_count}");
            addition_count += turns.iter().filter(|turn| turn.method == "add").count();
        }
    });
    let restored = restore_cluster(backup_path.to_str().unwrap(), 1, &[]);
    users.iter().for_each(|user| assert_eq!(add_amount(&restored, user, "0"), 1));
}

#[test]
fn periodic_follower_gets_the_turns_of_idle_vats_beside_a_busy_one() {
    let cluster = start_cluster();
    let users = create_idle_users(&cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap() });
    let (mut cursor, mut idle_addition_count) = (Default::default(), 0);
    let busy_vat = vatline_client::parse_token(&users[0]).unwrap().reference.timeline;
    for _ in 0..8 {
        wait_until_idle(&cluster);
        add_amount(&cluster, &users[0], "1");
        let mut follower = client.follow_record(cursor, None);
        let turns = runtime.block_on(follower.read_turns(10_000, Duration::from_secs(60))).unwrap();
        idle_addition_count += turns.iter().filter(|turn| turn.method == "add" && turn.timeline != busy_vat).count();
        if idle_addition_count == USER_COUNT - 1 {
            return;
        }
        cursor = follower.cursor().clone();
    }
    panic!("idle_addition_count={idle_addition_count}");
}

#[test]
fn vats_become_idle_while_a_follower_polls() {
    let cluster = start_cluster();
    let users = create_idle_users(&cluster);
    users.iter().for_each(|user| _ = add_amount(&cluster, user, "1"));
    let mut cursor = json!({"positions": {}});
    wait_until(|| {
        let (status, page) = crate::record::read_record(&cluster, json!({"cursor": cursor}));
        if status == 200 {
            cursor = page["cursor"].clone();
        }
        status == 200 && page["turns"] == json!([]) && are_vats_idle(&cluster)
    });
}

#[test]
fn step_of_a_follower_activates_a_bounded_number_of_vats() {
    let cluster = TestCluster::start(1);
    cluster.restart_with_setting(1, "replication.max_active_replica_count = 0");
    let (root, vat_count) = (deploy_source(&cluster, SOURCE), 4800);
    (0..vat_count / 200).for_each(|_| _ = cluster.run(&["call", &root, "createUsers", "200"]));
    let count_deactivations = || {
        wait_until_idle(&cluster);
        let metrics = cluster.send_http(1, "GET", "/metrics", b"").unwrap().1;
        let lines = metrics.lines().filter(|line| line.starts_with("vatline_replication_deactivations_total"));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    let initial_count = count_deactivations();
    let (status, page) = crate::record::read_record(&cluster, json!({"limit": 1, "wait_ms": 20_000}));
    assert_eq!((status, page["turns"].as_array().map(Vec::len)), (200, Some(1)), "page={page}");
    let activation_count = count_deactivations() - initial_count;
    assert!((1..vat_count).contains(&activation_count), "activation_count={activation_count}");
}

#[test]
fn deploy_checks_and_upgrades_the_objects_of_idle_vats() {
    let cluster = start_cluster();
    let users = create_idle_users(&cluster);
    let path = cluster.temporary_directory.path().join("renamed.ts");
    fs::write(&path, SOURCE.replace("User", "Member")).unwrap();
    cluster.assert_failure(&["deploy", path.to_str().unwrap()], "invalid_request");
    deploy_source(
        &cluster,
        &SOURCE.replace("balance = 0;", "balance = 0; static migrations = { 2() { this.balance *= 10; } };"),
    );
    wait_until(|| cluster.run_json(&["migration", "status"])["state"] == json!("stable"));
    users.iter().for_each(|user| assert_eq!(add_amount(&cluster, user, "0"), 10));
}

#[test]
fn benchmark_verifies_the_calls_to_idle_vats() {
    let options = "--vats 300 --active-fraction 0.2 --rotation-period 1 --pause 3 --rate 200 --warmup 0 --duration 2";
    let report =
        start_cluster().run_json(&Vec::from_iter(["bench", "idle-vats"].into_iter().chain(options.split(' '))));
    assert_eq!(report["violation_count"], 0);
    assert!(report["committed_per_second"].as_f64() > Some(0.0));
}

#[test]
fn benchmark_verifies_the_reads_of_stored_documents() {
    let options = "--documents 2200 --vats 3 --pause 3 --rate 200 --warmup 0 --duration 1";
    let report =
        start_cluster().run_json(&Vec::from_iter(["bench", "cold-reads"].into_iter().chain(options.split(' '))));
    assert_eq!(report["violation_count"], 0);
    assert!(report["committed_per_second"].as_f64() > Some(0.0));
}
