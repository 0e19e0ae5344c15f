//! The time that a call spends in transit counts toward its timeout.

use std::time::Duration;

use rustix::process::Signal;
use vatline_client::{Client, ClientConfig, parse_token};

use crate::harness::TestCluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_call_that_its_node_reads_after_the_timeout_does_not_run() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = parse_token(&cluster.open_account(0)).unwrap();
    let client = Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap().with_timeout(Duration::from_secs(60));
    client.call(account, "deposit", &[1.into()]).await.unwrap();

    cluster.pause_node(1);
    client.with_timeout(Duration::from_millis(50)).call(account, "deposit", &[10.into()]).await.unwrap_err();
    // Deadlines are rounded up to milliseconds.
    tokio::time::sleep(Duration::from_millis(10)).await;
    cluster.signal_node(1, Signal::CONT);

    let mut call = client.prepare_call(account, "deposit", &[100.into()], Default::default()).unwrap();
    while call.send().await.is_err_and(|error| error.is_retryable()) {}
    assert_eq!(client.query(account, "getBalance", &[]).await, Ok(101.into()));
}
