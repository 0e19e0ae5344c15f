//! The held requests of watches.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use vatline_client::Watch;

use crate::{LED_BY_1, create_token, mock::MockCluster};

#[tokio::test]
async fn held_request_is_repeated_when_the_direct_connection_replaces_a_detour() {
    let cluster = MockCluster::start(LED_BY_1).await;
    cluster.state.lock().silent_node = Some(1);
    cluster.state.lock().watched_value = 1;
    let mut watch = cluster.create_client().watch(create_token(5), "getValue", &[]).unwrap();
    while let Err(error) = watch.next_result().await {
        assert!(error.is_retryable(), "{error}");
    }
    while cluster.state.lock().held_request_count == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    // The answer is lost on the detour, and the next handshake succeeds.
    cluster.state.lock().watched_value = 2;
    cluster.state.lock().silent_node = None;
    // It is below the timeout of a held request.
    let result = timeout(Duration::from_secs(30), watch.next_result()).await;
    assert_eq!(result, Ok(Ok(2.into())));
}

/// Returns a watch that has had the value 1, and whose request node 1 holds.
async fn establish_watch(cluster: &MockCluster, query_timeout: Duration) -> Watch {
    cluster.state.lock().watched_value = 1;
    let client = cluster.create_client().with_timeout(query_timeout);
    let mut watch = client.watch(create_token(5), "getValue", &[]).unwrap();
    while let Err(error) = watch.next_result().await {
        assert!(error.is_retryable(), "{error}");
    }
    wait_for_held_request(cluster, 1).await;
    watch
}

async fn wait_for_held_request(cluster: &MockCluster, count: usize) {
    while cluster.state.lock().held_request_count < count {
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn established_watch_takes_an_answer_that_arrives_after_its_timeout() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let mut watch = establish_watch(&cluster, Duration::from_millis(500)).await;
    cluster.state.lock().watch_result_delay = Duration::from_millis(1500);
    cluster.state.lock().watched_value = 2;
    cluster.state.lock().disconnecting_node = Some(1);
    assert_eq!(timeout(Duration::from_secs(30), watch.next_result()).await, Ok(Ok(2.into())));
}

#[tokio::test]
async fn equal_result_with_another_digest_is_omitted() {
    let cluster = MockCluster::start(LED_BY_1).await;
    let mut watch = establish_watch(&cluster, Duration::from_secs(10)).await;
    cluster.state.lock().digest_salt = 8;
    cluster.state.lock().disconnecting_node = Some(1);
    let change_value = async {
        wait_for_held_request(&cluster, 2).await;
        cluster.state.lock().watched_value = 2;
        cluster.state.lock().disconnecting_node = Some(1);
    };
    assert_eq!(tokio::join!(watch.next_result(), change_value).0, Ok(2.into()));
}
