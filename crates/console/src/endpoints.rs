//! The JSON endpoints. `assets/types.d.ts` describes their documents.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use axum::{
    Extension, Router,
    extract::{Path, Query},
    routing::{get, post},
};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{
        AdminRequest,
        replication::{ReplicaDescription, ReplicationRequest},
        transaction::{DeadLetterSelection, EntryPage, PreparedAttempt, TransactionRequest},
    },
};
use vatline_value::Value;

use crate::{
    methods, record,
    response::{ApiError, ApiResult, Document, describe_reference, describe_tokens},
    session::Session,
};

/// The maximum length of the list of prepared transactions.
const MAX_LIST_LENGTH: u32 = 100;
const PAGE_LETTER_COUNT: usize = 50;

type SharedSession = Extension<Arc<Session>>;

pub fn build_router() -> Router {
    Router::new()
        .route("/overview", get(async |session: SharedSession| session.get_overview().await))
        .route("/nodes/{node}", get(get_node_report))
        .route("/timelines/{timeline}", get(describe_timeline))
        .route("/record", get(record::find_transactions))
        .route("/methods", get(methods::sum_method_times))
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
    let location = cluster.locate_timeline(timeline).await?;
    let mut hosts = location.replicas.clone();
    hosts.extend(location.moving_to.iter().flatten().filter(|node| !location.replicas.contains(node)));
    let request = AdminRequest::Replication(ReplicationRequest::DescribeReplica { timeline });
    let descriptions = cluster.collect_replies::<ReplicaDescription>(hosts.clone(), &request).await;

    // Any replica has the same turns, so they can be read while the timeline is unavailable, from a
    // node that reaches another majority.
    let turn_count = descriptions.values().flatten().map(|replica| replica.turn_count).max();
    let turns = match turn_count {
        Some(count) => {
            record::list_turns(cluster.get_client(), &location, selection.until.unwrap_or(count).min(count)).await
        }
        None => Ok(Vec::new()),
    };
    let error = turns.as_ref().err().map(ToString::to_string);
    let page = turn_count.map(|count| json!({"turns": turns.unwrap_or_default(), "turn_count": count, "error": error}));
    let describe_replica = |node: &NodeId| {
        let reply = descriptions[node].as_ref();
        let is_missing = reply.is_err_and(|error| error.code() == ErrorCode::InvalidRequest);
        json!({"node": node.host(), "state": reply.ok(), "is_missing": is_missing})
    };
    let replicas: Json = hosts.iter().map(describe_replica).collect();
    Ok(Document::new(&json!({"location": location.without_shards(), "replicas": replicas, "page": page})))
}

async fn list_prepared(session: SharedSession) -> ApiResult {
    let request = TransactionRequest::ListPrepared { limit: MAX_LIST_LENGTH + 1 };
    let mut nodes = session.cluster.list_node_ids().await?;
    let lists = session.cluster.ask_nodes::<Vec<_>>(nodes.clone(), &AdminRequest::Transaction(request)).await;
    nodes.retain(|node| !lists.contains_key(node));
    let mut attempts: Vec<PreparedAttempt> = lists.into_values().flatten().collect();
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
    let is_truncated = groups.len() > MAX_LIST_LENGTH as usize;
    let items: Json = groups.into_iter().take(MAX_LIST_LENGTH as usize).map(describe_group).collect();
    Ok(Document::new(
        &json!({"items": items, "is_truncated": is_truncated, "unreachable_nodes": NodeId::list_hosts::<Vec<_>>(&nodes)}),
    ))
}

#[derive(Deserialize)]
struct LetterSelection {
    #[serde(default)]
    filter: String,
    after: Option<String>,
}

async fn list_dead_letters(
    session: SharedSession,
    Query(LetterSelection { filter, after }): Query<LetterSelection>,
) -> ApiResult {
    let selection = DeadLetterSelection { timeline: None, filter, after_id: after, limit: PAGE_LETTER_COUNT };
    let page = session.cluster.list_dead_letters(&selection).await?;
    let items = page.letters.iter().map(|letter| {
        let mut description = vatline_value::describe_dead_letter(letter);
        description["object"] = letter.object.to_string().into();
        description
    });
    Ok(Document::new(
        &json!({"items": Json::from_iter(items), "next": page.next_after_id, "unreachable_nodes": page.unreachable_nodes, "missing_timeline": page.missing_timeline}),
    ))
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
    /// The first key, in tagged JSON or as the `next` of an earlier page.
    start: Option<String>,
}

async fn inspect_object(
    session: SharedSession,
    Path((timeline, object)): Path<(TimelineId, String)>,
    Query(selection): Query<EntrySelection>,
) -> ApiResult {
    let start = selection.start.map_or(Some(Value::Undefined), |start| {
        let start = session.cursors.resolve_cursor(start)?;
        let json = start.parse().ok()?;
        vatline_value::check_number_literals(start.as_bytes()).and_then(|()| Value::from_json(&json)).ok()
    });
    let start = start.and_then(|start| start.encode().ok()).ok_or_else(|| {
        ApiError(Failure::new(
            ErrorCode::InvalidRequest,
            "start must be a string, a number or a tuple in JSON, or a cursor that has not expired",
        ))
    })?;
    let entries = selection.field.map(|field| EntryPage { field, start });
    let mut description = match session.cluster.inspect_object(timeline, &object, entries).await {
        // Unlike a token, an id does not prove that its object has ever existed.
        Err(error) if error.code() == ErrorCode::ObjectDestroyed => {
            let message = format!(
                "timeline={timeline} has no object={object}. Check the id; the record shows whether one was destroyed"
            );
            return Err(ApiError(Failure::new(ErrorCode::InvalidRequest, message)));
        }
        result => result?,
    };
    if let Some(next) = description.get_mut("next") {
        *next = session.cursors.create_cursor(next.to_string()).into();
    }
    describe_tokens(&mut description, &session.cluster.fetch_deploy().await?.1);
    Ok(Document::new(&description))
}
