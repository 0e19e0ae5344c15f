//! Commands that end after the nodes have received a version.

use std::fs;

use serde_json::Value as Json;

use super::{assert_refused, restore_backup, start_market, take_backup};
use crate::{
    harness::{TestCluster, reserve_ports, wait_until},
    lifecycle::Process,
};

fn read_secrets(cluster: &TestCluster) -> Json {
    let text = fs::read(cluster.path.join("rotation.json")).unwrap_or_default();
    serde_json::from_slice::<Json>(&text).unwrap_or_default()["secrets"].clone()
}

/// Runs a command that fails when it first replaces the file `name`.
fn interrupt_command(cluster: &TestCluster, arguments: &[&str], name: &str) {
    let obstacle = cluster.path.join(format!("{name}.new"));
    fs::create_dir(&obstacle).unwrap();
    cluster.assert_failure(arguments, name);
    fs::remove_dir(obstacle).unwrap();
}

#[test]
fn a_key_that_was_staged_at_a_backup_is_activated_in_the_restored_cluster() {
    let (cluster, _) = start_market();
    let account = cluster.run(&["call", "root", "openAccount"]);
    interrupt_command(&cluster, &["rotate", "cluster-key"], "ca.pem");
    let key_path = cluster.path.join("cluster.key");
    let restored = restore_backup(&take_backup(&cluster, "backup"), &["--cluster-key", key_path.to_str().unwrap()]);
    restored.run(&["rotate", "cluster-key"]);
    restored.run(&["rotate", "cluster-key", "--finish"]);
    assert_refused(&restored, &account);
}

#[test]
fn repeating_the_last_step_of_a_certificate_rotation_creates_no_further_authority() {
    let (cluster, _) = start_market();
    // The command fails when it prints its result, unless it is killed before.
    let mut command = cluster.build_command(&["rotate", "certificates", "--json"]);
    let process = Process(command.stdout(fs::File::create("/dev/full").unwrap()).spawn().unwrap());
    wait_until(|| read_secrets(&cluster)["version"] == 2);
    drop(process);
    let secrets = read_secrets(&cluster);
    cluster.run(&["rotate", "certificates"]);
    assert_eq!(read_secrets(&cluster), secrets);
    assert_eq!(cluster.run_json(&["rotate", "certificates"])["version"], 4);
}

#[test]
fn repeating_an_interrupted_replacement_stages_no_further_token() {
    let (cluster, old_root) = start_market();
    let arguments = ["rotate", "token", "root", "--keep-old"];
    interrupt_command(&cluster, &arguments, "ca.pem");
    assert_eq!(cluster.run_json(&arguments)["version"], 2);
    cluster.run(&["rotate", "token", "root", "--finish"]);
    assert_refused(&cluster, &old_root);
}

#[test]
fn the_root_token_is_replaced_atomically() {
    let (cluster, old_root) = start_market();
    let link_path = cluster.path.join("link");
    fs::hard_link(cluster.path.join("root.token"), &link_path).unwrap();
    let root = cluster.run(&["rotate", "token", "root"]);
    let contents = [link_path, cluster.path.join("root.token")].map(|path| fs::read_to_string(path).unwrap());
    assert_eq!(contents, [old_root + "\n", root + "\n"]);
}

#[test]
fn a_node_add_that_took_effect_after_its_timeout_blocks_no_rotation() {
    let (cluster, port) = (TestCluster::start(1), reserve_ports(2).to_string());
    cluster.run(&["node", "add", "--no-start", "--port", &port]);
    // The command does this after a timeout.
    vatline_server::ClusterDirectory::open(&cluster.path).unwrap().unlist_node(vatline_model::NodeId(2)).unwrap();
    cluster.run(&["rotate", "certificates"]);
    cluster.run(&["node", "add", "--id", "2", "--port", &port]);
    assert_eq!(cluster.run_json(&["status"])["nodes"][1]["state"], "active");
}

#[test]
fn a_certificate_rotation_does_not_omit_a_node_that_is_being_added() {
    let cluster = TestCluster::start(1);
    let directory = vatline_server::ClusterDirectory::open(&cluster.path).unwrap();
    let plan = vatline_server::NodePlan::new(vatline_model::NodeId(2), "127.0.0.1", reserve_ports(2).into(), "");
    // `node add` does this before it announces the node.
    directory.add_node(&plan.unwrap(), None).unwrap();
    cluster.assert_failure(&["rotate", "certificates"], "these nodes do not answer: 2");
    assert_eq!(cluster.run_json(&["rotate", "certificates", "--force"])["excluded_nodes"][0], 2);
}

#[test]
fn a_drain_removes_the_node_of_an_interrupted_add() {
    let (cluster, port) = (TestCluster::start(1), reserve_ports(2));
    let plan = vatline_server::NodePlan::new(vatline_model::NodeId(2), "127.0.0.1", port.into(), "").unwrap();
    vatline_server::ClusterDirectory::open(&cluster.path).unwrap().add_node(&plan, None).unwrap();
    let add_arguments = ["node", "add", "--no-start", "--port", &port.to_string()];
    cluster.assert_failure(&add_arguments, "already has node_id=2");
    cluster.run(&["node", "drain", "2"]);
    cluster.assert_failure(&["node", "drain", "2"], "node=2 is not a member");
    cluster.run(&["rotate", "certificates"]);
    cluster.run(&add_arguments);
}
