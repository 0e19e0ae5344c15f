//! Nodes with several shards.

use std::path::Path;

use rustix::process::Signal;
use serde_json::json;
use vatline_client::parse_token;
use vatline_model::admin::stage_times::Stage;
use vatline_server::config::Config;

use crate::{
    backup::LEDGER_PATH,
    harness::{TestCluster, reserve_ports, wait_until},
};

/// Restarts all nodes, and waits until their replicas are on the shards of `shard_count`.
fn restart_with_shards(cluster: &TestCluster, shard_count: u8) {
    cluster.run(&["cluster", "stop"]);
    let mut command = cluster.build_command(&["cluster", "start"]);
    assert!(command.env("VATLINE_SHARDS", shard_count.to_string()).output().unwrap().status.success());
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        status["nodes"].as_array().unwrap().iter().all(|node| node["active_shard_count"] == shard_count)
            && status["moving_timeline_count"] == 0
    });
}

/// Deposits 1 into each of `accounts`, and checks their balances and that the record has every deposit, also the opening one.
fn deposit_into_all(cluster: &TestCluster, accounts: &[String], expected_balance: usize) {
    for account in accounts {
        cluster.run(&["call", account, "deposit", "1"]);
        assert_eq!(cluster.call(1, account, "getBalance", json!([])).1["result"], expected_balance);
        let record = cluster.run(&["record", account, "--json"]);
        assert_eq!(
            record.lines().filter(|line| line.contains("\"deposit\"")).count(),
            expected_balance + 1,
            "{record}"
        );
    }
}

#[test]
fn shard_count_rises_and_falls_at_restarts() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let accounts: Vec<_> = (0..5).map(|_| cluster.open_account(0)).collect();
    deposit_into_all(&cluster, &accounts, 1);

    restart_with_shards(&cluster, 3);
    deposit_into_all(&cluster, &accounts, 2);
    for account in &accounts {
        assert_eq!(cluster.run_json(&["locate", account])["replicas"], json!([1]));
        cluster.run(&["inspect", account]);
    }
    let metrics = cluster.send_http(1, "GET", "/metrics", b"").unwrap().1;
    assert_eq!(metrics.matches("vatline_shard_cpu_seconds_total{").count(), 3);
    assert!(metrics.contains("vatline_directory_member_count 1\n"), "{metrics}");

    let shard_directory = Path::new(cluster.read_node(1)["data_directory"].as_str().unwrap()).join("shards");
    wait_until(|| {
        restart_with_shards(&cluster, 1);
        shard_directory.read_dir().unwrap().count() == 0
    });
    deposit_into_all(&cluster, &accounts, 3);
}

#[test]
fn new_cluster_starts_with_all_shards_ready() {
    let cluster = TestCluster::new();
    let mut command =
        cluster.build_command(&["cluster", "start", "--nodes", "2", "--base-port", &reserve_ports(4).to_string()]);
    assert!(command.env("VATLINE_SHARDS", "3").output().unwrap().status.success());
    let status = cluster.run_json(&["status"]);
    assert_eq!(status["moving_timeline_count"], 0);
    for node in [1, 2] {
        assert_eq!(status["nodes"][node - 1]["active_shard_count"], 3);
        assert_eq!(cluster.send_http(node as u64, "GET", "/ready", b"").unwrap().0, 200);
    }
}

#[test]
fn node_has_the_shard_count_of_its_machine_by_default() {
    let cluster = TestCluster::new();
    let mut command = cluster.build_command(&["cluster", "start", "--base-port", &reserve_ports(6).to_string()]);
    assert!(command.env_remove("VATLINE_SHARDS").output().unwrap().status.success());
    let mut config = Config::load(&cluster.path.join("nodes/1/node.toml")).unwrap();
    config.shard_count = Some(0);
    assert_eq!(cluster.run_json(&["status"])["nodes"][0]["active_shard_count"], config.detect_shard_count());
}

#[test]
fn node_with_an_empty_disk_keeps_its_shard_count() {
    let cluster = TestCluster::start(3);
    restart_with_shards(&cluster, 2);
    cluster.run(&["cluster", "stop", "--node", "3"]);
    std::fs::remove_dir_all(cluster.path.join("nodes/3/data")).unwrap();
    let mut command = cluster.build_command(&["cluster", "start", "--node", "3"]);
    assert!(command.env("VATLINE_SHARDS", "2").output().unwrap().status.success());
    wait_until(|| cluster.send_http(3, "GET", "/ready", b"").unwrap().0 == 200);
    let logs = [1, 2, 3].map(|node| cluster.read_node_log(node)).concat();
    assert!(logs.contains("active: 2") && !logs.contains("active: 1"), "{logs}");
}

#[test]
fn drain_takes_the_replicas_and_the_record_of_every_shard() {
    let cluster = TestCluster::start(2);
    cluster.restart_with_setting(2, "storage.checkpoint_interval = '1h'");
    restart_with_shards(&cluster, 2);
    cluster.deploy_bank();
    let accounts: Vec<_> = (0..8).map(|_| cluster.open_account(0)).collect();
    deposit_into_all(&cluster, &accounts, 1);
    assert_eq!(cluster.run_json(&["node", "drain", "2"])["is_record_copied"], true);
    deposit_into_all(&cluster, &accounts, 2);
}

#[test]
fn salvage_searches_the_record_of_every_shard() {
    let cluster = TestCluster::start(2);
    restart_with_shards(&cluster, 2);
    cluster.run(&["deploy", LEDGER_PATH]);
    for timeline in [json!(0), cluster.run_json(&["locate", "root"])["timeline"].take()] {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1"]);
    }
    let open_account = |node| {
        let account = cluster.run(&["call", "root", "openAccount"]);
        let timeline = parse_token(&account).unwrap().reference.timeline;
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", node]);
        (account, timeline)
    };
    let (payer, lost_timeline) = open_account("2");
    let (payee, payee_timeline) = std::iter::repeat_with(|| open_account("1"))
        .find(|(_, timeline)| vatline_directory::select_shard_index(*timeline, 2) == 1)
        .unwrap();
    cluster.run(&["call", &payer, "transfer", &payee, "10"]);
    cluster.run(&["call", &payee, "credit", "1"]);
    cluster.signal_node(2, Signal::KILL);
    wait_until(|| {
        cluster.run_json(&["status"])["unavailable_timelines"].as_array().unwrap().contains(&json!(lost_timeline))
    });

    cluster.allow_salvage();
    let path = cluster.temporary_directory.path().join("salvage");
    let report =
        &cluster.run_json(&["backup", path.to_str().unwrap(), "--salvage", "--omit-missing-timelines"])["salvage"];
    let is_transfer = |partial: &serde_json::Value| {
        partial["missing_timelines"] == json!([lost_timeline])
            && partial["turns"][0]["timeline"] == json!(payee_timeline)
    };
    assert!(report["partial_transactions"].as_array().unwrap().iter().any(is_transfer), "{report}");
    assert!(!report["unsearched_timelines"].as_array().unwrap().contains(&json!(payee_timeline)), "{report}");
}

#[test]
fn a_deploy_whose_copies_exceed_the_memory_is_refused_until_the_budget_suffices() {
    let cluster = TestCluster::start(1);
    cluster.restart_with_setting(1, &format!("memory_limit_bytes = {}", 256 << 20));
    restart_with_shards(&cluster, 16);
    let functions = String::from_iter((0..12_000).map(|index| {
        format!("(x: number, o: any) => x > {index} ? o.a{index} + x : [o.b, 'text {index}', x].join('-'),\n")
    }));
    let source = format!(
        "import {{ Persistent }} from 'vatline'; const FORMATTERS = [{functions}];
         export default class Root extends Persistent {{ format() {{ return FORMATTERS[1](1, {{}}); }} }}"
    );
    let source_path = cluster.temporary_directory.path().join("large.ts");
    std::fs::write(&source_path, source).unwrap();
    let arguments = ["deploy", source_path.to_str().unwrap()];
    cluster.assert_failure(&arguments, "with shard_count=16 and memory_limit_bytes=268435456");
    assert_eq!(cluster.run_json(&["status"])["deploy"], 0);

    let config_path = cluster.path.join("nodes/1/node.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, config.replace("268435456", "1073741824")).unwrap();
    restart_with_shards(&cluster, 16);
    cluster.run(&arguments);
    assert_eq!(cluster.run_json(&["call", "root", "format"]).to_string().matches("-text 1-1").count(), 1);
}

#[test]
fn metrics_have_each_stage_of_a_node() {
    let cluster = TestCluster::start(3);
    restart_with_shards(&cluster, 2);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    let client_stages = [Stage::ClientQueue, Stage::ResponseTransit, Stage::ClientRoundTrip];
    wait_until(|| {
        assert_eq!(cluster.call(1, &account, "deposit", json!([1])).0, 200);
        let metrics = cluster.send_http(cluster.find_leader(&account), "GET", "/metrics", b"").unwrap().1;
        let has_stage = |name| metrics.contains(&format!("vatline_stage_seconds_total{{stage=\"{name}\"}}"));
        Stage::ALL.iter().all(|stage| client_stages.contains(stage) != has_stage(stage.get_name()))
    });
}
