//! The choice of a cut, against mock nodes that have one timeline without rows. Their delays and moves take no real time.

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../client/tests/failover/mock.rs"]
mod mock;

use std::collections::BTreeSet;

use mock::{MockCluster, Role};
use serde_json::{Value, json};
use vatline_backup::{BackupMode, BackupOptions, BackupProgress, Location, take_backup};
use vatline_model::{
    ErrorCode, Failure,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupRequest},
        directory::DirectoryRequest,
    },
};

type Reply = Result<Value, Failure>;

fn refuse_request(message: &str) -> Option<Reply> {
    Some(Err(Failure::new(ErrorCode::InvalidRequest, message)))
}

/// Asserts that the first attempt succeeds. The nodes are healthy, except where `override_reply` returns a reply.
async fn assert_backup_succeeds(mut override_reply: impl FnMut(u32, &AdminRequest) -> Option<Reply> + Send + 'static) {
    let cluster = MockCluster::start([Role::Leader; 3]).await;
    let members = cluster.describe_members();
    let build_healthy_reply = move |request| match request {
        AdminRequest::Directory(DirectoryRequest::ListMembers) => members.clone(),
        AdminRequest::Directory(DirectoryRequest::ReadCatalog { first_timeline, .. }) => {
            let entry =
                json!({"replicas": [1, 2, 3], "destination": [], "requested_replica_count": 3, "is_abandoned": false});
            let timelines = Vec::from_iter((first_timeline.0 == 0).then_some(entry));
            json!({"timeline_count": 1, "timelines": timelines, "deploy_number": 0})
        }
        AdminRequest::Backup(request) | AdminRequest::RelayBackup { request, .. } => match request {
            BackupRequest::Begin { .. } => json!(BACKUP_PROTOCOL_VERSION),
            BackupRequest::Hold { .. } => json!(1),
            BackupRequest::Seal { .. } => json!([{"timeline": 0, "state": "empty", "status": "decided"}]),
            BackupRequest::End { .. } => json!(true),
            _ => Value::Null,
        },
        request => panic!("the mock does not support {request:?}"),
    };
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| {
        override_reply(node, &request).unwrap_or_else(|| Ok(build_healthy_reply(request)))
    }));
    let directory = tempfile::TempDir::new().unwrap();
    let options = BackupOptions {
        cluster_id: String::new(),
        cluster_key: [0; 32],
        stored_key_file: None,
        mode: BackupMode::Complete,
        refused_tokens: Vec::new(),
        describe_run: |_, _, _| Vec::new(),
    };
    let report_progress = |progress: BackupProgress| {
        if let BackupProgress::Retrying(error) = progress {
            panic!("the first attempt has failed: {error:#}");
        }
    };
    let location = Location::Directory(directory.path().into());
    take_backup(&cluster.create_client(), &location, &options, &report_progress).await.unwrap();
}

#[tokio::test]
async fn the_last_hold_outlasts_the_round_trips_of_the_slowest_node_that_can_take_part() {
    const ROUND_TRIP_MS: u16 = 2900;
    let mut hold_timeout_ms = 0;
    assert_backup_succeeds(move |node, request| match (node, request) {
        (3, AdminRequest::Backup(BackupRequest::Hold { timeout_ms, .. })) => {
            hold_timeout_ms = *timeout_ms;
            None
        }
        // The release follows the round trips of `Hold` and `SetCut`.
        (3, AdminRequest::Backup(BackupRequest::Release { .. })) if hold_timeout_ms <= 2 * ROUND_TRIP_MS => {
            refuse_request("the hold has timed out")
        }
        _ => None,
    })
    .await;
}

#[tokio::test]
async fn replicas_that_move_during_the_search_for_a_relay_are_pinned() {
    let mut outdated_pins = BTreeSet::new();
    assert_backup_succeeds(move |node, request| match request {
        AdminRequest::Backup(_) if node == 3 => refuse_request("the link is cut"),
        // The search probes with this request. By then, all replicas have moved.
        AdminRequest::RelayBackup { request: BackupRequest::End { id }, .. } => {
            outdated_pins.insert(*id);
            None
        }
        AdminRequest::Backup(BackupRequest::Seal { id, .. })
        | AdminRequest::RelayBackup { request: BackupRequest::Seal { id, .. }, .. } => {
            outdated_pins.contains(id).then(|| Ok(json!([])))
        }
        _ => None,
    })
    .await;
}
