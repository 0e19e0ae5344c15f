//! `timeline move`, `node add`, `node drain` and `node set-address`.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use vatline_client::{Client, ClientConfig, Error, parse_token};

use crate::harness::{BANK_PATH, TestCluster, reserve_ports, wait_until};

fn add_node(cluster: &TestCluster) -> u64 {
    cluster.run_json(&["node", "add", "--port", &reserve_ports(2).to_string()])["id"].as_u64().unwrap()
}

fn wait_for_full_replication(cluster: &TestCluster) {
    wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
}

#[test]
fn a_timeline_moves_although_a_destination_restarts() {
    let cluster = TestCluster::start(6);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let location = cluster.run_json(&["locate", &account]);
    let timeline = location["timeline"].to_string();
    let nodes: Vec<u64> =
        (1..=6).filter(|&id| !location["replicas"].as_array().unwrap().contains(&json!(id))).collect();
    cluster.assert_failure(&["timeline", "move", &timeline, "--to", "1,2,7"], "node=7 is not a member");

    cluster.signal_node(nodes[1], Signal::KILL);
    let destination = format!("{},{},{}", nodes[0], nodes[1], nodes[2]);
    let mut command = cluster.build_command(&["timeline", "move", &timeline, "--to", &destination]).spawn().unwrap();
    wait_until(|| cluster.run_json(&["locate", &account])["moving_to"] == json!(nodes));
    cluster.run(&["call", &account, "deposit", "7"]);
    assert!(command.try_wait().unwrap().is_none(), "the move cannot be complete without its destination");
    cluster.run(&["cluster", "start", "--node", &nodes[1].to_string()]);
    assert!(command.wait().unwrap().success());
    assert_eq!(cluster.run_json(&["locate", &account])["replicas"], json!(nodes));
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "77");
}

#[test]
fn a_cluster_grows_from_one_node_and_outlives_its_founder() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    assert_eq!([(); 2].map(|()| add_node(&cluster)), [2, 3]);
    cluster.assert_failure(&["node", "add", "--id", "2", "--no-start"], "node=2 is or was a member");
    cluster.assert_failure(&["node", "drain", "1"], "add a node first");

    // With an empty disk, the founder must join the cluster, and not found it again.
    cluster.run(&["cluster", "stop", "--node", "1"]);
    std::fs::remove_dir_all(cluster.read_node(1)["data_directory"].as_str().unwrap()).unwrap();
    cluster.run(&["cluster", "start", "--node", "1"]);
    assert_eq!(cluster.call(1, &account, "getBalance", json!([])).1["result"], 70);
    wait_for_full_replication(&cluster);

    assert_eq!(add_node(&cluster), 4);
    cluster.run(&["node", "drain", "1"]);
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    let status = cluster.run_json(&["status"]);
    assert_eq!(status["nodes"].as_array().unwrap().iter().map(|node| &node["id"]).collect::<Vec<_>>(), [2, 3, 4]);
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "70");
    assert_eq!(cluster.run(&["query", &cluster.open_account(5), "getBalance"]), "5");
}

/// Waits until every node lists the addresses of `client.json`, and then commits through each.
fn assert_addresses_are_used(cluster: &TestCluster, account: &str) {
    let seeds = ClientConfig::load(&cluster.path).unwrap().seeds;
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        seeds.iter().zip(status["nodes"].as_array().unwrap()).all(|(seed, node)| node["client_address"] == seed.address)
    });
    for seed in seeds {
        let (status, body) = cluster.call(seed.id.0.into(), account, "deposit", json!([1]));
        assert_eq!(status, 200, "{body}");
    }
}

#[test]
fn one_node_and_then_all_nodes_change_their_addresses() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    assert_eq!([(); 2].map(|()| add_node(&cluster)), [2, 3]);
    let used_address = cluster.read_node(2)["http_address"].as_str().unwrap().to_owned();
    cluster.assert_failure(&["node", "set-address", "1", &used_address], "belongs to another node");
    cluster.assert_failure(&["node", "set-address", "9", "127.0.0.1:1"], "has no node_id=9");
    for nodes in [&["1"][..], &["1", "2", "3"]] {
        for node in nodes {
            cluster.run(&["cluster", "stop", "--node", node]);
            cluster.run(&["node", "set-address", node, &format!("127.0.0.1:{}", reserve_ports(2))]);
        }
        cluster.run(&["cluster", "start"]);
        assert_addresses_are_used(&cluster, &account);
    }
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "76");
}

#[test]
fn addresses_that_are_edited_in_the_files_take_effect_even_with_an_empty_disk() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    wait_for_full_replication(&cluster);
    cluster.run(&["cluster", "stop"]);
    for seed in ClientConfig::load(&cluster.path).unwrap().seeds {
        let address = format!("127.0.0.1:{}", reserve_ports(1));
        for name in ["client.json", "nodes/1/node.toml", "nodes/2/node.toml", "nodes/3/node.toml"] {
            let path = cluster.path.join(name);
            std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&seed.address, &address)).unwrap();
        }
    }
    std::fs::remove_dir_all(cluster.path.join("nodes/1/data")).unwrap();
    cluster.run(&["cluster", "start"]);
    wait_for_full_replication(&cluster);
    assert_addresses_are_used(&cluster, &account);
}

#[test]
fn an_idle_client_outlives_all_nodes_that_it_has_used() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = parse_token(&cluster.open_account(70)).unwrap();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap();
    let balance = runtime.block_on(client.query(account, "getBalance", &[])).unwrap();
    for node in ["1", "2"] {
        add_node(&cluster);
        cluster.run(&["node", "drain", node]);
    }
    assert_eq!(runtime.block_on(client.query(account, "getBalance", &[])), Ok(balance));
}

#[test]
fn a_deploy_without_the_majority_of_the_root_is_not_reported_as_refused() {
    let cluster = TestCluster::start(2);
    cluster.deploy_bank();
    cluster.run(&["timeline", "move", "0", "--to", "1"]);
    cluster.run(&["timeline", "move", "2", "--to", "1"]);
    cluster.run(&["timeline", "move", "1", "--to", "2"]);
    cluster.signal_node(2, Signal::KILL);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap().with_timeout(Duration::from_secs(4));
    let bundle = vatline_compiler::compile_file_with_details(BANK_PATH.as_ref()).result.unwrap();
    wait_until(|| match runtime.block_on(client.deploy(bundle.to_application())) {
        Err(Error::Unresolved(failure)) => failure.message.contains("is installed, but the root object"),
        result => panic!("{result:?}"),
    });
    assert!(cluster.run_json(&["status"])["deploy"].as_u64() > Some(1));
}

#[test]
fn a_repeated_add_finishes_one_whose_reply_was_lost() {
    let cluster = TestCluster::start(1);
    let add_node = |host| cluster.run_json(&["node", "add", "--no-start", "--host", host]);
    let first_reply = add_node("127.0.0.2");
    // The command does this after any failure of its request.
    vatline_server::ClusterDirectory::open(&cluster.path).unwrap().unlist_node(vatline_model::NodeId(2)).unwrap();
    assert_eq!(add_node("127.0.0.3")["id"], 3);
    assert_eq!(add_node("127.0.0.2"), first_reply);
    assert_eq!(add_node("127.0.0.2")["id"], 4);
}

#[test]
fn a_failure_domain_with_a_killed_node_is_drained_by_its_label() {
    let cluster = TestCluster::new();
    let hosts_path = cluster.path.with_file_name("hosts");
    let hosts = ["a", "b", "c"].map(|label| format!("127.0.0.1:{} nodes=2 domain={label}\n", reserve_ports(4)));
    std::fs::write(&hosts_path, hosts.concat()).unwrap();
    cluster.run(&["cluster", "init", "--hosts-file", hosts_path.to_str().unwrap()]);
    cluster.run(&["cluster", "start"]);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    let wait_for_tolerance = |expected| wait_until(|| cluster.run_json(&["status"])["tolerated_failures"] == expected);
    wait_for_tolerance(json!({"node_count": 1, "domain_count": 1}));

    cluster.signal_node(6, Signal::KILL);
    wait_until(|| cluster.run(&["status"]).contains("no further failure"));
    cluster.assert_failure(&["node", "drain", "--domain", "d"], r#"the cluster has domains={"a", "b", "c"}"#);
    let results = cluster.run_json(&["node", "drain", "--domain", "c", "--discard-record"]);
    assert_eq!(Vec::from_iter(results.as_array().unwrap().iter().map(|result| &result["id"])), [5, 6]);
    wait_for_tolerance(json!({"node_count": 1, "domain_count": 0}));
    assert_eq!(cluster.run(&["query", &account, "getBalance"]).trim(), "70");
}
