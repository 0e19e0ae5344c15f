//! Salvages from mock nodes whose cluster maps or histories differ. Nodes 2 and 3 survive, and no timeline has a majority.

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../client/tests/failover/mock.rs"]
mod mock;

use mock::{MockCluster, Role};
use serde_json::{Value, json};
use vatline_backup::{BackupMode, BackupOptions, Location, TakenBackup, take_backup};
use vatline_model::{
    ErrorCode, Failure, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupRequest, RowPage},
        directory::DirectoryRequest,
        record::{RecordPage, RecordRequest, RecordedTurn},
        replication::ChainPosition,
    },
};

const MAPPED_TIMELINE_COUNT: u32 = 2;
const HOUR_NANOSECONDS: u64 = 3_600_000_000_000;

#[derive(Clone, Default)]
struct Survivor {
    rollback_count: u32,
    map_version: u64,
    deploy_after_seal: bool,
    /// Each with its timeline, and its entry in the answer to a `Seal`.
    replicas: Vec<(u32, Value)>,
    /// The participants of the only turn of timeline 1.
    participants: Vec<u32>,
    /// The time of that turn is an hour behind its clock, which is the time and the clock of the other turns.
    /// Timeline 1 then has a majority.
    is_time_set_back: bool,
}

/// The log was last changed after `rollback_count` rollbacks.
fn describe_replica(timeline: u32, term: u64, rollback_count: u32, is_abandoned: bool) -> (u32, Value) {
    let origin =
        json!({"history": {"rollback_count": rollback_count, "id": rollback_count}, "is_abandoned": is_abandoned});
    (timeline, json!({"timeline": timeline, "state": {"open": {"term": term, "entry_index": 1}}, "origin": origin}))
}

fn create_survivor(rollback_count: u32, replicas: impl IntoIterator<Item = (u32, Value)>) -> Survivor {
    Survivor { rollback_count, replicas: replicas.into_iter().collect(), ..Survivor::default() }
}

/// The `digest` of each page is `node`, which identifies the source in the manifest.
fn answer_request(node: u32, survivor: &mut Survivor, members: &Value, request: AdminRequest) -> Value {
    match request {
        AdminRequest::Directory(DirectoryRequest::DescribeMap) => {
            let members = Value::from_iter(members.as_array().unwrap().iter().map(|entry| entry["member"].clone()));
            let history = json!({"rollback_count": survivor.rollback_count, "id": survivor.rollback_count});
            json!({"version": survivor.map_version, "history": history, "members": members})
        }
        AdminRequest::Directory(DirectoryRequest::GetStatus) => json!({
            "nodes": [], "timeline_count": MAPPED_TIMELINE_COUNT,
            "unavailable_timelines": if survivor.is_time_set_back { json!([0]) } else { json!([0, 1]) },
            "under_replicated_timelines": [], "prepared_count": 0, "oldest_prepare_age_ms": 0,
            "leaderless_timeline_count": 2, "moving_timeline_count": 0, "deploy": 0, "contended_cells": [],
        }),
        AdminRequest::Directory(DirectoryRequest::ListMembers) => members.clone(),
        AdminRequest::Directory(DirectoryRequest::ReadCatalog { first_timeline, .. }) => {
            // The replica count identifies the node whose map is used.
            let entry = json!({"replicas": [1, 2, 3], "destination": [], "requested_replica_count": node, "is_abandoned": false});
            let timelines = vec![entry; MAPPED_TIMELINE_COUNT.saturating_sub(first_timeline.0) as usize];
            json!({"timeline_count": MAPPED_TIMELINE_COUNT, "timelines": timelines, "deploy_number": 0})
        }
        AdminRequest::Backup(BackupRequest::Begin { .. }) => json!(BACKUP_PROTOCOL_VERSION),
        AdminRequest::Backup(BackupRequest::Hold { .. }) => json!(1),
        AdminRequest::Backup(BackupRequest::Seal { timelines, .. }) => {
            survivor.map_version += 2 * u64::from(std::mem::take(&mut survivor.deploy_after_seal));
            let replicas = survivor.replicas.iter().filter(|(id, _)| timelines.contains(TimelineId(*id)));
            replicas.map(|(_, replica)| replica.clone()).collect()
        }
        AdminRequest::Backup(BackupRequest::ReadRows { .. } | BackupRequest::ReadHistory { .. }) => json!(RowPage {
            history: Default::default(),
            position: ChainPosition { entry_index: 1, turn_count: 1, digest: node.into() },
            rows: vec![0].into(),
            remaining_bytes: 0,
            is_last: true,
        }),
        AdminRequest::Record(RecordRequest::ListTimelines) => survivor.replicas.iter().map(|(id, _)| *id).collect(),
        AdminRequest::Record(RecordRequest::Read(request)) => {
            let (timeline, participants) = (request.timeline, survivor.participants.iter().copied().map(TimelineId));
            let participants = participants.filter(|_| timeline.0 == 1).collect();
            let transaction = format!("1-{timeline}");
            let clock = Timestamp(2 * HOUR_NANOSECONDS);
            let timestamp =
                Timestamp(clock.0 - u64::from(survivor.is_time_set_back && timeline.0 == 1) * HOUR_NANOSECONDS);
            let turn = RecordedTurn {
                timeline,
                index: 1,
                transaction,
                root: timeline,
                participants,
                clock,
                timestamp,
                ..Default::default()
            };
            let is_selected =
                request.filter.get_since() <= if request.filter.is_since_clock { clock } else { timestamp };
            json!(RecordPage {
                turns: Vec::from_iter(is_selected.then_some(turn)),
                next_index: 2,
                ..RecordPage::default()
            })
        }
        _ => Value::Null,
    }
}

async fn take_salvage(mut survivors: [Survivor; 2]) -> anyhow::Result<TakenBackup> {
    let cluster = MockCluster::start([Role::Leader; 3]).await;
    let members = cluster.describe_members();
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| {
        if node == 1 || matches!(request, AdminRequest::RelayBackup { .. }) {
            return Err(Failure::new(ErrorCode::InvalidRequest, "node=1 is lost"));
        }
        Ok(answer_request(node, &mut survivors[node as usize - 2], &members, request))
    }));
    let directory = tempfile::TempDir::new().unwrap();
    let options = BackupOptions {
        cluster_id: String::new(),
        cluster_key: [0; 32],
        stored_key_file: None,
        mode: BackupMode::Salvage,
        refused_tokens: Vec::new(),
        describe_run: |_, _, _| Vec::new(),
    };
    take_backup(&cluster.create_client(), &Location::Directory(directory.path().into()), &options, &|_| {}).await
}

#[tokio::test]
async fn a_log_of_a_later_history_outranks_a_higher_term_and_an_abandoned_source_is_reported() {
    let abandoned_replica = describe_replica(1, 9, 0, true);
    for (replica, expected_node, expected_timelines) in [
        (Some(describe_replica(1, 2, 2, false)), 2, json!([])),
        (Some(describe_replica(1, 2, 0, false)), 2, json!([])),
        (Some(describe_replica(1, 2, 1, true)), 2, json!([1])),
        (Some(describe_replica(1, 2, 0, true)), 3, json!([1])),
        (None, 3, json!([1])),
    ] {
        let survivors = [create_survivor(2, replica), create_survivor(2, [abandoned_replica.clone()])];
        let backup = take_salvage(survivors).await.unwrap();
        assert_eq!(backup.manifest.timelines[1].position.digest, expected_node);
        let report = json!(backup.salvage_report);
        assert_eq!([&report["abandoned_timelines"], &report["unsearched_timelines"]], [&expected_timelines; 2]);
    }
}

#[tokio::test]
async fn a_vat_that_has_started_only_in_an_abandoned_history_is_empty() {
    let uncreated = (1, json!({"timeline": 1, "state": "uncreated"}));
    let survivors = [create_survivor(1, [uncreated]), create_survivor(1, [describe_replica(1, 9, 0, true)])];
    assert_eq!(take_salvage(survivors).await.unwrap().manifest.timelines[1].position, ChainPosition::default());
}

#[tokio::test]
async fn a_node_that_has_not_learned_of_a_rollback_is_named() {
    let unaware = Survivor { map_version: 9, ..create_survivor(0, [describe_replica(1, 9, 0, false)]) };
    let result = take_salvage([create_survivor(1, [describe_replica(1, 2, 1, false)]), unaware]).await;
    let message = format!("{:#}", result.err().expect("the salvage has combined two histories"));
    assert!(message.contains("node=3 does not follow the latest accepted rollback"), "{message}");
}

#[tokio::test]
async fn a_map_that_arrives_during_the_seal_is_used() {
    let survivor = create_survivor(0, [describe_replica(1, 1, 0, false)]);
    let survivors = [Survivor { map_version: 1, ..survivor.clone() }, Survivor { deploy_after_seal: true, ..survivor }];
    assert_eq!(take_salvage(survivors).await.unwrap().manifest.timelines[1].requested_replica_count, 3);
}

#[tokio::test]
async fn vats_beyond_the_map_are_salvaged_and_their_partial_transactions_are_listed() {
    let replicas = [1, 3].map(|timeline| describe_replica(timeline, 1, 0, false));
    let survivor = Survivor { participants: vec![1, 5], ..create_survivor(0, replicas) };
    let TakenBackup { manifest, salvage_report } = take_salvage([survivor.clone(), survivor]).await.unwrap();
    let report = json!(salvage_report);
    assert_eq!(report["partial_transactions"][0]["missing_timelines"], json!([5]), "{report}");
    assert_eq!(manifest.salvaged_timelines, [0, 1, 2, 3, 4, 5].map(TimelineId));
    assert_eq!(Vec::from_iter(manifest.timelines.iter().map(|record| record.position.turn_count)), [0, 1, 0, 1, 0, 0]);
}

#[tokio::test]
async fn a_partial_transaction_is_listed_although_the_salvaged_vat_ends_at_a_later_time() {
    let sealed_replica = (1, json!({"timeline": 1, "state": "sealed"}));
    let replicas = [sealed_replica, describe_replica(2, 1, 0, false)];
    let survivor = Survivor { participants: vec![1, 2], is_time_set_back: true, ..create_survivor(0, replicas) };
    let report = json!(take_salvage([survivor.clone(), survivor]).await.unwrap().salvage_report);
    assert_eq!(report["partial_transactions"][0]["missing_timelines"], json!([2]), "{report}");
}
