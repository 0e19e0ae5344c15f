//! Large entries and transactions, expired calls, dropped classes and unusable files, on an embedded node with the real engine and state store.

use std::{net::TcpListener, time::Duration};

use tempfile::TempDir;
use tokio::task::JoinSet;
use vatline_client::{CallOptions, Client, ClientConfig, Destination, Error, Value};
use vatline_model::{
    ErrorCode, NodeId, Token,
    admin::{AdminRequest, directory::Class},
};
use vatline_node::NodeReport;
use vatline_server::{
    ClusterDirectory, NodePlan, Server, ServerOptions,
    config::{Address, Config, MemberConfig},
};

const SOURCE: &str = r#"
import { Persistent, PersistentMap, create } from "vatline";
export class Item extends Persistent {
  static queries = ["count"];
  count(limit: number) { let count = 0; while (count < limit) count++; return count; }
}
export default class Root extends Persistent {
  map = new PersistentMap<number, Uint8Array>();
  fill(first: number) { for (let key = first; key < first + 15; key++) this.map.set(key, new Uint8Array(1 << 20)); }
  async count(limit: number) { return (await this.map.scan({ limit })).length; }
  numbers = new PersistentMap<number, number>();
  setMany(count: number) { for (let key = 0; key < count; key++) this.numbers.set(key, key); }
  async scanMany(count: number) { for (let start = 0; start < count; start++) await this.numbers.scan({ start, limit: 1 }); }
  loop() { for (;;); }
  createVat() { return create(Item, [], { newVat: true }); }
  async createItem() { await create(Item, []); return true; }
}"#;

fn create_cluster() -> (TempDir, Config) {
    let path = tempfile::tempdir().unwrap();
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [address, http_address] =
        listeners.map(|listener| Address::new("127.0.0.1", listener.local_addr().unwrap().port()).unwrap());
    let member = MemberConfig { id: NodeId(1), address, failure_domain: String::new() };
    let directory = ClusterDirectory::create(path.path(), &[NodePlan { member, http_address }], None).unwrap();
    let mut config = Config::load(&directory.get_config_path(NodeId(1))).unwrap();
    config.shard_count = Some(1);
    config.replication.disk_stall_timeout = Duration::from_secs(60);
    (path, config)
}

async fn deploy_classes(client: &Client, class_names: &[&str]) -> Token {
    let bundle = vatline_compiler::compile_sources(&[("app.ts", SOURCE)]).unwrap();
    let mut application = bundle.to_application();
    application.classes.retain(|Class { name, .. }| class_names.contains(&name.as_str()));
    client.deploy(application).await.unwrap().root
}

async fn start_application() -> (Server, Client, Token, TempDir) {
    let (path, config) = create_cluster();
    let server = Server::start(config, ServerOptions::default()).unwrap();
    let client = Client::new(ClientConfig::load(path.path()).unwrap()).unwrap().with_timeout(Duration::from_secs(120));
    let root = deploy_classes(&client, &["Root", "Item"]).await;
    (server, client, root, path)
}

#[tokio::test]
async fn a_scan_of_large_entries_is_bounded() {
    let (_server, client, root, _path) = start_application().await;
    for first_key in [0, 15] {
        client.call(root, "fill", &[first_key.into()]).await.unwrap();
    }
    assert_eq!(client.call(root, "count", &[10.into()]).await.unwrap().as_i64(), Some(10));
    let Err(Error::Aborted(failure)) = client.call(root, "count", &[30.into()]).await else { panic!("no abort") };
    // The page ends with the 20th entry, instead of loading all 30.
    assert!(failure.code == ErrorCode::LimitExceeded && failure.message.contains("returned 2097"), "{failure}");
}

#[tokio::test]
async fn a_call_that_would_take_too_long_to_commit_is_aborted() {
    let (_server, client, root, _path) = start_application().await;
    for (method, allowed_count, excessive_count) in [("scanMany", 2_000, 16_000), ("setMany", 120_000, 126_000)] {
        let error = client.call(root, method, &[excessive_count.into()]).await.unwrap_err();
        assert!(error.code() == ErrorCode::LimitExceeded && error.to_string().contains("commit_cost"), "{error}");
        client.call(root, method, &[allowed_count.into()]).await.unwrap();
    }
    let report: NodeReport =
        client.send_admin_request(Destination::Node(NodeId(1)), &AdminRequest::GetNodeReport).await.unwrap();
    // No step has validated or applied more than 1,024 writes.
    assert!(report.transactions.footprint_parts_total >= 2 * 120_000 / 1024, "{:?}", report.transactions);
}

#[tokio::test]
async fn expired_calls_get_no_thread_and_their_vat_leaves_one_for_others() {
    let (_server, client, root, _path) = start_application().await;
    let Ok(Value::Token(item)) = client.call(root, "createVat", &[]).await else { panic!("no vat was created") };
    let count_jobs = async || {
        let report: NodeReport =
            client.send_admin_request(Destination::Node(NodeId(1)), &AdminRequest::GetNodeReport).await.unwrap();
        (report.transactions.background_executions_total, report.transactions.running_transaction_count)
    };
    let (initial_count, _) = count_jobs().await;
    let mut calls = JoinSet::new();
    for _ in 0..30 {
        let client = client.with_timeout(Duration::from_secs(1));
        calls.spawn(async move { client.call(root, "loop", &[]).await });
    }
    assert!(calls.join_all().await.iter().all(|result| result.as_ref().is_err_and(Error::is_retryable)));
    client.query(item, "count", &[3_000_000.into()]).await.unwrap();
    let (_, running_count) = count_jobs().await;
    // Three endless calls hold their threads. The others have expired, and leave the queue without one.
    assert!(running_count >= 3, "the query waited for the endless calls: running_count={running_count}");
    while count_jobs().await.1 > 0 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(count_jobs().await.0 - initial_count, 4);
}

#[tokio::test]
async fn no_object_of_a_retired_class_is_created() {
    let (_server, client, root, _path) = start_application().await;
    // The code keeps the class, as that of an execution from before the deploy does.
    deploy_classes(&client, &["Root"]).await;
    let result = client.with_timeout(Duration::from_secs(1)).call(root, "createItem", &[]).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
    deploy_classes(&client, &["Root", "Item"]).await;
    assert_eq!(client.call(root, "createItem", &[]).await.unwrap().as_bool(), Some(true));
}

#[tokio::test]
async fn a_call_that_is_sent_again_after_its_acknowledgement_keeps_its_result() {
    let (_server, client, root, _path) = start_application().await;
    let mut call = client.prepare_call(root, "createItem", &[], CallOptions::default()).unwrap();
    assert_eq!(call.send().await, Ok(Some(true.into())));
    client.close().await;
    assert_eq!(call.send().await, Ok(Some(true.into())));
}

#[test]
fn a_sole_node_does_not_replace_its_damaged_data() {
    let (_path, config) = create_cluster();
    drop(Server::start(config.clone(), ServerOptions::default()).unwrap());
    std::fs::remove_file(config.data_directory.join("active/state/current")).unwrap();
    let error = Server::start(config.clone(), ServerOptions::default()).err().unwrap();
    assert!(error.to_string().contains("no other node has this data"), "{error:#}");
    assert!(!config.data_directory.join("damaged-1").exists());
}

#[test]
fn a_node_does_not_start_if_it_cannot_record_the_members() {
    let (path, mut config) = create_cluster();
    config.known_members_file = path.path().join("absent/known-members.json");
    let error = Server::start(config, ServerOptions::default()).err().unwrap();
    assert!(error.to_string().contains("set known_members_file"), "{error:#}");
}

#[tokio::test]
async fn a_stored_deploy_that_a_node_cannot_install_is_not_reported_as_refused() {
    let (_server, client, root, _path) = start_application().await;
    let mut bundle = vatline_compiler::compile_sources(&[("app.ts", SOURCE)]).unwrap();
    bundle.modules[0].code += "throw new Error('cannot load');";
    let result = client.deploy(bundle.to_application()).await;
    let Err(Error::Unresolved(failure)) = result else { panic!("{result:?}") };
    assert!(failure.message.contains("version=2 is stored, but node=1 cannot install"), "{failure}");
    assert_eq!(client.check_deploy(bundle.to_application()).await.unwrap().version.0, 3);
    deploy_classes(&client, &["Root", "Item"]).await;
    client.call(root, "createItem", &[]).await.unwrap();
}
