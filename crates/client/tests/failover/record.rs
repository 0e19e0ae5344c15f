//! Readers of the record, while a leader has not noticed its successor.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde_json::json;
use vatline_client::{Client, ErrorCode, Failure, RecordCursor, TimelineId};
use vatline_follower::{Follower, Selection};
use vatline_model::admin::{
    AdminRequest,
    directory::DirectoryRequest,
    record::{RecordPage, RecordRequest, ReplicaProgress, TurnFilter, TurnId},
    replication::ChainPosition,
};
use vatline_model::{TimelineSet, Timestamp};

use crate::{
    LED_BY_1,
    mock::{MockCluster, Role},
};

/// Returns what a node runs for a request. The turns of the mocks belong to no transaction.
fn create_follower(client: Client, cursor: RecordCursor, timelines: Option<Vec<TimelineId>>) -> Follower {
    let timelines = timelines.map(FromIterator::from_iter);
    Follower::new(
        client,
        cursor,
        Selection { timelines, classes: None, has_whole_transactions: false, has_index_order: true },
        1 << 20,
    )
}

/// Node 1 has led timeline 1 in term 1, with one turn, and no majority confirms it any longer. Node 3 has acknowledged a second
/// turn, and has failed. Node 2 commits that as the new leader once it has answered `poll_count` polls.
async fn start_cluster_with_deposed_leader(mut poll_count: u32) -> MockCluster {
    let cluster = MockCluster::start(LED_BY_1).await;
    let members = cluster.describe_members();
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| match request {
        AdminRequest::Directory(DirectoryRequest::ListMembers) => Ok(members.clone()),
        AdminRequest::Directory(DirectoryRequest::Locate { timeline: TimelineId(1) }) => {
            Ok(json!({"timeline": 1, "replicas": [1, 2, 3]}))
        }
        AdminRequest::Directory(DirectoryRequest::FindVatWithoutMajority { nodes, timelines }) => {
            let is_listed = timelines.is_none_or(|listed| listed.contains(&TimelineId(1)));
            Ok(json!((is_listed && nodes.len() < 2).then_some(1)))
        }
        AdminRequest::Record(RecordRequest::FindEnds { is_confirmed, .. }) => {
            if node == 3 || (node == 1 && is_confirmed) {
                return Err(Failure::new(ErrorCode::TimelineUnavailable, "no majority answers"));
            }
            let last_turn = format!("{node}-{node}");
            let end =
                json!({"timeline": 1, "leader": node, "term": node, "last_turn": last_turn, "pending_turn_count": 0});
            let ends = Vec::from_iter((node == 1 || poll_count == 0).then_some(end));
            poll_count = poll_count.saturating_sub((node == 2).into());
            Ok(json!({"cluster_id": "mock", "node": node, "map_version": 1, "timeline_count": 2, "ends": ends}))
        }
        _ => Err(Failure::new(ErrorCode::InvalidRequest, "refused by the mock")),
    }));
    cluster
}

#[tokio::test]
async fn a_deposed_leader_does_not_confirm_the_end_of_the_record() {
    let cluster = start_cluster_with_deposed_leader(2).await;
    let client = cluster.create_client();
    client.warm_connections().await.unwrap();
    let mut follower = create_follower(client, RecordCursor::default(), Some(vec![TimelineId(1)]));
    assert_eq!(follower.skip_to_end().await.unwrap().cursor.positions[&TimelineId(1)], 2);
}

#[tokio::test]
async fn a_deposed_leader_does_not_tell_a_follower_that_nothing_is_new() {
    let cluster = start_cluster_with_deposed_leader(u32::MAX).await;
    let cursor = serde_json::from_value(json!({"positions": {"1": 1}, "epochs": {"1": "1-1"}})).unwrap();
    let error = create_follower(cluster.create_client(), cursor, None).read_page(1, Duration::ZERO).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

/// Polls are at least 100 ms apart, so the election takes over 4 s. Node 1 answers probes, as during a slow election.
#[tokio::test]
async fn search_for_the_end_outlasts_a_slow_election() {
    let cluster = start_cluster_with_deposed_leader(40).await;
    let client = cluster.create_client().with_timeout(Duration::from_secs(60));
    assert_eq!(client.find_timeline_end(TimelineId(1)).await.unwrap().last_index, 2);
}

#[tokio::test]
async fn search_for_the_end_reports_an_outage_if_no_replica_has_a_majority() {
    let cluster = start_cluster_with_deposed_leader(40).await;
    cluster.state.lock().roles.fill(Role::Follower(None));
    let client = cluster.create_client().with_timeout(Duration::from_secs(60));
    let error = client.find_timeline_end(TimelineId(1)).await.err().expect("the end is unknown");
    assert_eq!(error.code(), ErrorCode::TimelineUnavailable, "{error}");
}

/// The mock locates timeline 1 at node 1 first, whose replica is stale. No node can read the second turn.
#[tokio::test]
async fn a_stale_replica_does_not_end_the_search_of_the_archive() {
    let cluster = start_cluster_with_deposed_leader(0).await;
    let mut handle_poll = cluster.state.lock().admin_handler.take().unwrap();
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| match request {
        AdminRequest::Record(RecordRequest::FindCall { .. }) => Ok(json!({"matches": [], "has_archive": true})),
        AdminRequest::Record(RecordRequest::ListEpochs { .. }) => Ok(json!((node == 2).then_some(["1-1", "2-2"]))),
        AdminRequest::Record(RecordRequest::Read(request)) => {
            let replica = Some(ReplicaProgress { turn_count: node.min(2).into(), pending_turn_count: 0 });
            Ok(json!(RecordPage { next_index: request.from_index.max(2), replica, ..RecordPage::default() }))
        }
        request => handle_poll(node, request),
    }));
    let client = cluster.create_client();
    client.warm_connections().await.unwrap();
    let outage = client.find_calls("order", None, TurnFilter::default()).await.unwrap().outage;
    let error = outage.expect("the search has succeeded without the second turn");
    assert!(error.to_string().contains("turn index=2"), "{error}");
}

/// A node omits the turns of another epoch than the requested one, and reports the start of its next run as the end of a gap.
#[tokio::test]
async fn a_gap_is_reported_as_expired_only_if_the_leader_still_has_the_history_of_the_backlog() {
    let cases = [(json!({"valid": "1-2"}), ErrorCode::RecordExpired), (json!("diverged"), ErrorCode::InvalidRequest)];
    for (verification, expected) in cases {
        let cluster = start_cluster_with_deposed_leader(0).await;
        let mut handle_poll = cluster.state.lock().admin_handler.take().unwrap();
        cluster.state.lock().admin_handler = Some(Box::new(move |node, request| match request {
            AdminRequest::Record(RecordRequest::VerifyPositions { .. }) => Ok(json!([verification])),
            AdminRequest::Record(RecordRequest::Read(_)) => {
                let resumes_after = Some(ChainPosition { turn_count: 2, ..ChainPosition::default() });
                Ok(json!(RecordPage { next_index: 2, resumes_after, ..RecordPage::default() }))
            }
            request => handle_poll(node, request),
        }));
        let cursor = serde_json::from_value(json!({"positions": {"1": 1}, "epochs": {"1": "1-2"}})).unwrap();
        let mut follower = create_follower(cluster.create_client(), cursor, None);
        let error = follower.read_page(1, Duration::from_secs(60)).await.unwrap_err();
        assert_eq!(error.code(), expected, "{error}");
    }
}

#[tokio::test]
async fn a_follower_refuses_unknown_timelines_in_a_list_of_any_length() {
    let cluster = start_cluster_with_deposed_leader(0).await;
    for timeline_count in [0, 1, 70] {
        let timelines = (9000..).take(timeline_count).map(TimelineId).collect();
        let mut follower = create_follower(cluster.create_client(), RecordCursor::default(), Some(timelines));
        let expected = if timeline_count == 0 { Ok(()) } else { Err(ErrorCode::InvalidRequest) };
        assert_eq!(follower.read_page(1, Duration::ZERO).await.map(drop).map_err(|error| error.code()), expected);
        assert_eq!(follower.skip_to_end().await.map(drop).map_err(|error| error.code()), expected);
    }
}

/// Node 1 is the only voter of 6,000 idle vats, which is more than one page.
#[tokio::test]
async fn search_for_the_end_confirms_each_activated_vat_once() {
    const TIMELINE_COUNT: u32 = 6001;
    let cluster = MockCluster::start(LED_BY_1).await;
    let (members, confirmation_count) = (cluster.describe_members(), Arc::new(AtomicUsize::new(0)));
    let (mut active_vats, count) = (TimelineSet::default(), confirmation_count.clone());
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| match request {
        AdminRequest::Directory(DirectoryRequest::ListMembers) => Ok(members.clone()),
        AdminRequest::Directory(DirectoryRequest::FindVatWithoutMajority { timelines, .. }) => {
            Ok(json!(timelines.and_then(|listed| listed.first().copied())))
        }
        AdminRequest::Record(RecordRequest::FindEnds { timelines, is_confirmed }) => {
            let mut reply = json!({"cluster_id": "mock", "node": node, "map_version": 1, "timeline_count": TIMELINE_COUNT, "ends": []});
            if node == 1 {
                active_vats.extend(timelines.iter().flatten().copied());
                let vats = timelines.unwrap_or_else(|| active_vats.iter().collect());
                count.fetch_add(vats.len() * usize::from(is_confirmed), Ordering::Relaxed);
                let describe_end =
                    |vat| json!({"timeline": vat, "leader": 1, "term": 1, "last_turn": "1-1", "pending_turn_count": 0});
                let mut idle_vats = TimelineSet::from_range(1..TIMELINE_COUNT);
                idle_vats -= &active_vats;
                reply["ends"] = vats.into_iter().map(describe_end).collect();
                reply["idle_vats"] = json!([[{"membership_version": 0, "voter_count": 1}, idle_vats]]);
            }
            Ok(reply)
        }
        _ => Err(Failure::new(ErrorCode::InvalidRequest, "refused by the mock")),
    }));
    let mut follower = create_follower(cluster.create_client(), RecordCursor::default(), None);
    let cursor = follower.skip_to_end().await.unwrap().cursor;
    assert_eq!((cursor.positions.len(), confirmation_count.load(Ordering::Relaxed)), (6000, 6000));
}

const ACTIVATED_VAT_COUNT: u32 = 100;

#[derive(Default)]
struct Activity {
    /// While it is set, node 1 still leads all vats.
    is_first_leader_active: bool,
    /// Node 2 leads these.
    activated_vats: TimelineSet,
    /// The requests for epochs and the checks of positions that have found no leader.
    idle_request_count: usize,
}

/// Node 1 reports each vat with two turns in a poll of all vats, but the vat is idle from then on. A poll that lists it activates it.
async fn start_cluster_with_deactivated_vats() -> (MockCluster, Arc<Mutex<Activity>>) {
    let cluster = MockCluster::start(LED_BY_1).await;
    let (members, activity) = (cluster.describe_members(), Arc::new(Mutex::new(Activity::default())));
    let shared_activity = activity.clone();
    cluster.state.lock().admin_handler = Some(Box::new(move |node, request| {
        let Activity { is_first_leader_active, activated_vats, idle_request_count } = &mut *shared_activity.lock();
        let mut check_leadership = |vat| {
            let is_leader = if *is_first_leader_active { node == 1 } else { node == 2 && activated_vats.contains(vat) };
            *idle_request_count += usize::from(!is_leader);
            is_leader
        };
        Ok(match request {
            AdminRequest::Directory(DirectoryRequest::ListMembers) => members.clone(),
            AdminRequest::Directory(DirectoryRequest::Locate { timeline }) => {
                activated_vats.insert(timeline);
                json!({"timeline": timeline, "replicas": [1, 2, 3], "leader": 2})
            }
            AdminRequest::Record(RecordRequest::FindEnds { timelines, .. }) => {
                let vats = match (node, &timelines) {
                    (1, None) => Vec::from_iter((1..=ACTIVATED_VAT_COUNT).map(TimelineId)),
                    (2, Some(listed)) => listed.iter().copied().filter(|vat| activated_vats.contains(*vat)).collect(),
                    _ => Vec::new(),
                };
                activated_vats.extend(timelines.into_iter().flatten().filter(|_| node == 2));
                let describe_end = |vat| json!({"timeline": vat, "leader": node, "term": node, "last_turn": "2-1", "pending_turn_count": 0});
                let (ends, timeline_count) =
                    (Vec::from_iter(vats.into_iter().map(describe_end)), ACTIVATED_VAT_COUNT + 1);
                json!({"cluster_id": "mock", "node": node, "map_version": 1, "timeline_count": timeline_count, "ends": ends})
            }
            AdminRequest::Record(RecordRequest::VerifyPositions { checks }) => (checks.iter())
                .map(|check| match check_leadership(check.timeline) {
                    true => json!({"valid": TurnId { index: check.index, epoch: 1 }}),
                    false => json!("unknown"),
                })
                .collect(),
            AdminRequest::Record(RecordRequest::ListEpochs { timeline, .. }) => {
                json!(check_leadership(timeline).then_some(["2-1"]))
            }
            AdminRequest::Record(RecordRequest::FindCall { .. }) => json!({"matches": [], "has_archive": false}),
            AdminRequest::Record(RecordRequest::Read(request)) => {
                let replica = Some(ReplicaProgress { turn_count: 2, pending_turn_count: 0 });
                let mut page = json!(RecordPage { next_index: 3, replica, ..RecordPage::default() });
                if request.filter.id.is_none() {
                    page["turns"] = json!([{
                        "timeline": request.timeline, "index": 2, "digest": "", "transaction": "", "clock": 0, "time": "", "root": 1,
                        "object": "", "method": "", "error": null, "changes": [],
                    }]);
                }
                page
            }
            _ => return Err(Failure::new(ErrorCode::InvalidRequest, "refused by the mock")),
        })
    }));
    (cluster, activity)
}

/// It has read the first turn of each vat.
fn create_lagging_cursor() -> RecordCursor {
    let mut cursor = RecordCursor::default();
    for vat in (1..=ACTIVATED_VAT_COUNT).map(TimelineId) {
        cursor.positions.insert(vat, 1);
        cursor.epochs.insert(vat, TurnId { index: 1, epoch: 1 });
    }
    cursor
}

#[tokio::test]
async fn skip_to_end_verifies_a_cursor_in_vats_that_have_become_idle() {
    let (cluster, _) = start_cluster_with_deactivated_vats().await;
    let mut follower = create_follower(cluster.create_client(), create_lagging_cursor(), None);
    let cursor = follower.skip_to_end().await.unwrap().cursor;
    assert_eq!(Vec::from_iter(cursor.positions.values().copied()), [2; ACTIVATED_VAT_COUNT as usize]);
}

#[tokio::test]
async fn slow_follower_finds_the_new_leaders_of_its_backlogs() {
    let (cluster, activity) = start_cluster_with_deactivated_vats().await;
    let mut follower = create_follower(cluster.create_client(), create_lagging_cursor(), None);
    activity.lock().is_first_leader_active = true;
    // This step polls the ends, and leaves the backlogs of all vats but one.
    assert_eq!(follower.read_page(1, Duration::ZERO).await.unwrap().turns.len(), 1);
    activity.lock().is_first_leader_active = false;
    tokio::time::sleep(Duration::from_millis(2100)).await;
    assert_eq!(follower.read_page(99, Duration::ZERO).await.unwrap().turns.len(), 99);
}

#[tokio::test]
async fn search_of_a_period_activates_vats_in_pages() {
    let (cluster, activity) = start_cluster_with_deactivated_vats().await;
    let filter = TurnFilter { since: Some(Timestamp(1)), ..TurnFilter::default() };
    let matches = cluster.create_client().find_calls("order", None, filter).await.unwrap();
    assert_eq!((matches.outage, activity.lock().idle_request_count), (None, 0));
}
