//! The held requests of watches.

use std::time::Duration;

use tokio::time::{sleep, timeout};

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
