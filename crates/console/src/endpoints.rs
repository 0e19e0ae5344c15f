//! The JSON endpoints. `assets/types.d.ts` describes their documents.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use axum::{
    Extension, Router,
    extract::{Path, Query},
    routing::{get, post},
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};
use vatline_client::Error;
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location, MemberState, Membership},
        replication::{ReplicaDescription, ReplicationRequest},
        transaction::{DeadLetter, EntryPage, PreparedAttempt, TransactionRequest},
    },
};
use vatline_value::Value;

use crate::{
    cluster::Cluster,
    record,
    response::{ApiError, ApiResult, Document, describe_reference, describe_tokens},
    session::Session,
};

/// The maximum length of the lists of prepared transactions and of dead letters.
const MAX_LIST_LENGTH: u32 = 100;

type SharedSession = Extension<Arc<Session>>;

pub fn build_router() -> Router {
    Router::new()
        .route("/overview", get(async |session: SharedSession| session.get_overview().await))
        .route("/nodes/{node}", get(get_node_report))
        .route("/timelines/{timeline}", get(describe_timeline))
        .route("/record", get(record::find_transactions))
        .route("/prepared", get(list_prepared))
        .route("/dead-letters", get(list_dead_letters))
        .route("/dead-letters/{timeline}/{id}/{action}", post(resolve_dead_letter))
        .route("/root", get(get_root))
        .route("/objects/{timeline}/{object}", get(inspect_object))
}

async fn get_node_report(session: SharedSession, Path(node): Path<NodeId>) -> ApiResult {
    Ok(Document::new(&session.cluster.ask_node::<Json>(node, &AdminRequest::GetNodeReport).await?))
}

#[derive(Deserialize)]
struct TurnSelection {
    /// The index of the last turn of the page. The default is the latest.
    until: Option<u64>,
}

async fn describe_timeline(
    session: SharedSession,
    Path(timeline): Path<TimelineId>,
    Query(selection): Query<TurnSelection>,
) -> ApiResult {
    let cluster = &session.cluster;
    let location: Location = cluster.ask_directory(DirectoryRequest::Locate { timeline }).await?;
    let mut hosts = location.replicas.clone();
    hosts.extend(location.moving_to.iter().flatten().filter(|node| !location.replicas.contains(node)));
    let request = AdminRequest::Replication(ReplicationRequest::DescribeReplica { timeline });
    let descriptions = cluster.ask_nodes::<ReplicaDescription>(hosts.clone(), &request).await;

    // Any replica has the same turns, so they can be read even while the timeline is unavailable.
    let turn_count = descriptions.values().map(|replica| replica.turn_count).max();
    let turns = match turn_count {
        Some(count) => {
            record::list_turns(cluster.get_client(), timeline, selection.until.unwrap_or(count).min(count)).await
        }
        None => Ok(Vec::new()),
    };
    let error = turns.as_ref().err().map(ToString::to_string);
    let page = turn_count.map(|count| json!({"turns": turns.unwrap_or_default(), "turn_count": count, "error": error}));
    let replicas: Json = hosts.iter().map(|node| json!({"node": node, "state": descriptions.get(node)})).collect();
    Ok(Document::new(&json!({"location": location, "replicas": replicas, "page": page})))
}

/// Concatenates the lists of all nodes, and returns the nodes that did not answer.
async fn collect_lists<Item: DeserializeOwned>(
    cluster: &Cluster,
    request: TransactionRequest,
) -> Result<(Vec<Item>, Vec<NodeId>), Error> {
    let mut members: Vec<Membership> = cluster.ask_directory(DirectoryRequest::ListMembers).await?;
    members.retain(|membership| membership.state != MemberState::Removed);
    let mut nodes: Vec<_> = members.iter().map(|membership| membership.member.id).collect();
    let lists = cluster.ask_nodes::<Vec<Item>>(nodes.clone(), &AdminRequest::Transaction(request)).await;
    nodes.retain(|node| !lists.contains_key(node));
    Ok((lists.into_values().flatten().collect(), nodes))
}

fn describe_list(items: impl Iterator<Item = Json>, unreachable_nodes: &[NodeId]) -> Document {
    let mut items: Vec<_> = items.take(MAX_LIST_LENGTH as usize + 1).collect();
    let is_truncated = items.len() > MAX_LIST_LENGTH as usize;
    items.truncate(MAX_LIST_LENGTH as usize);
    Document::new(&json!({"items": items, "is_truncated": is_truncated, "unreachable_nodes": unreachable_nodes}))
}

async fn list_prepared(session: SharedSession) -> ApiResult {
    let request = TransactionRequest::ListPrepared { limit: MAX_LIST_LENGTH + 1 };
    let (mut attempts, unreachable_nodes) = collect_lists::<PreparedAttempt>(&session.cluster, request).await?;
    // Each participant that is still prepared reports the attempt.
    attempts.sort_by(|first, second| (first.start, &first.participants).cmp(&(second.start, &second.participants)));
    let groups =
        attempts.chunk_by(|first, second| (first.start, &first.participants) == (second.start, &second.participants));
    let mut groups: Vec<_> = groups.map(|group| (group.iter().map(|attempt| attempt.age_ms).max(), group)).collect();
    groups.sort_by_key(|(age_ms, _)| Reverse(*age_ms));
    let describe_group = |(age_ms, group): (_, &[PreparedAttempt])| {
        let PreparedAttempt { participants, acceptors, .. } = &group[0];
        let prepared_timelines: BTreeSet<_> = group.iter().map(|attempt| attempt.timeline).collect();
        json!({"age_ms": age_ms, "prepared_timelines": prepared_timelines, "participants": participants, "acceptors": acceptors})
    };
    Ok(describe_list(groups.into_iter().map(describe_group), &unreachable_nodes))
}

async fn list_dead_letters(session: SharedSession) -> ApiResult {
    let request = TransactionRequest::ListDeadLetters { timeline: None, limit: MAX_LIST_LENGTH + 1 };
    let (mut letters, unreachable_nodes) = collect_lists::<DeadLetter>(&session.cluster, request).await?;
    DeadLetter::sort_and_deduplicate(&mut letters);
    let describe_letter = |letter: &DeadLetter| {
        let mut description = vatline_value::describe_dead_letter(letter);
        description["object"] = letter.object.to_string().into();
        description
    };
    Ok(describe_list(letters.iter().map(describe_letter), &unreachable_nodes))
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Resolution {
    Retry,
    Discard,
}

async fn resolve_dead_letter(
    session: SharedSession,
    Path((timeline, id, resolution)): Path<(TimelineId, String, Resolution)>,
) -> ApiResult {
    let request =
        TransactionRequest::ResolveDeadLetter { timeline, id, is_discarded: resolution == Resolution::Discard };
    Ok(Document::new(&session.cluster.ask_leader(timeline, request).await?))
}

async fn get_root(session: SharedSession) -> ApiResult {
    let (root, class_names) = session.cluster.fetch_deploy().await?;
    Ok(Document::new(&root.map(|root| describe_reference(&root, &class_names))))
}

#[derive(Deserialize)]
struct EntrySelection {
    /// Asks for the entries of the collection in this field.
    field: Option<String>,
    /// The first key, in tagged JSON.
    start: Option<String>,
}

async fn inspect_object(
    session: SharedSession,
    Path((timeline, object)): Path<(TimelineId, String)>,
    Query(selection): Query<EntrySelection>,
) -> ApiResult {
    let start = selection.start.map_or(Some(Value::Undefined), |start| {
        let json = start.parse().ok()?;
        vatline_value::check_number_literals(start.as_bytes()).and_then(|()| Value::from_json(&json)).ok()
    });
    let start = start.and_then(|start| start.encode().ok()).ok_or_else(|| {
        ApiError(Failure::new(ErrorCode::InvalidRequest, "start must be a string or a number in JSON"))
    })?;
    let entries = selection.field.map(|field| EntryPage { field, start });
    let mut description = session.cluster.inspect_object(timeline, &object, entries).await?;
    describe_tokens(&mut description, &session.cluster.fetch_deploy().await?.1);
    Ok(Document::new(&description))
}
