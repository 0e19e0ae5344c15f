//! The endpoints that read the record.

use std::sync::Arc;

use axum::{Extension, extract::Query};
use serde::{Deserialize, Serialize};
use vatline_client::{Client, Error, RecordedTurn, TimelineScan};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId, Timestamp,
    admin::{directory::Location, record::TurnFilter},
};

use crate::{
    response::{ApiError, ApiResult, Document},
    session::Session,
};

const PAGE_TURN_COUNT: usize = 25;

/// Either `id` or `timeline` is required.
#[derive(Deserialize)]
pub struct Selection {
    id: Option<String>,
    timeline: Option<TimelineId>,
    object: Option<String>,
    since_ms: Option<u64>,
    until_ms: Option<u64>,
    /// The index of the first turn in `timeline`.
    from: Option<u64>,
    limit: Option<usize>,
}

#[derive(Default, Serialize)]
struct TransactionPage {
    transactions: Vec<RecordedTurn>,
    /// The `from` of the next page.
    next: Option<u64>,
    /// The first and the last index of each range of turns that the record no longer has.
    gaps: Vec<(u64, u64)>,
    unreachable_nodes: Vec<NodeId>,
    /// Why the list may be incomplete.
    error: Option<String>,
}

pub async fn find_transactions(session: Extension<Arc<Session>>, Query(selection): Query<Selection>) -> ApiResult {
    let Selection { id, timeline, object, since_ms, until_ms, from, limit } = selection;
    let filter = TurnFilter {
        object: object.as_deref().map(str::parse).transpose().map_err(ApiError)?,
        since: since_ms.map(|time_ms| Timestamp(time_ms.saturating_mul(1_000_000))),
        until: until_ms.map(|time_ms| Timestamp(time_ms.saturating_mul(1_000_000))),
        ..TurnFilter::default()
    };
    let (client, mut page) = (session.cluster.get_client(), TransactionPage::default());
    let mut changed_object = None;
    let turns = match (id, timeline) {
        (Some(mut id), _) => {
            let mut matches = client.find_calls(&id, timeline, filter.clone()).await?;
            // White space around an id is part of it, or was copied with it.
            if matches.turns.is_empty() && !["", &id].contains(&id.trim()) {
                id = id.trim().to_owned();
                matches = client.find_calls(&id, timeline, filter.clone()).await?;
            }
            // Only the timeline of a call's target has its id, and the call may have changed the object from another vat.
            if matches.turns.is_empty() && filter.object.is_some() {
                changed_object = timeline.zip(filter.object.map(|object| object.to_string()));
                matches = client.find_calls(&id, None, TurnFilter { object: None, ..filter }).await?;
            }
            page.unreachable_nodes = NodeId::list_hosts(&matches.unreachable_nodes);
            page.error = matches.outage.map(|error| error.to_string());
            matches.turns
        }
        (None, Some(timeline)) => {
            let limit = limit.unwrap_or(PAGE_TURN_COUNT).min(PAGE_TURN_COUNT);
            let mut scan = client.scan_timeline(timeline, from.unwrap_or(1), filter);
            let mut turns = Vec::new();
            // A full page has a successor only if a further turn exists.
            match read_page(&mut scan, limit + usize::from(limit == PAGE_TURN_COUNT), &mut turns).await {
                Err(error) if !turns.is_empty() => page.error = Some(error.to_string()),
                result => result?,
            }
            let may_have_next = turns.len() > PAGE_TURN_COUNT || page.error.is_some();
            page.next = turns.get(PAGE_TURN_COUNT - 1).filter(|_| may_have_next).map(|turn| turn.index + 1);
            turns.truncate(PAGE_TURN_COUNT);
            page.error = page.error.or(scan.outage.map(|error| error.to_string()));
            page.gaps = scan.gaps.into_iter().map(|gap| gap.into_inner()).collect();
            turns
        }
        (None, None) => return Err(ApiError(Failure::new(ErrorCode::InvalidRequest, "id or timeline is required"))),
    };
    page.transactions = client.complete_transactions(turns).await;
    if let Some((timeline, object)) = changed_object {
        page.transactions.retain(|transaction| {
            transaction.missing_timelines.contains(&timeline)
                || transaction.changes.iter().any(|change| change.timeline == timeline && change.object == object)
        });
    }
    Ok(Document::new(&page))
}

/// Returns the page of a timeline's turns that ends at `last_index`, without their values.
pub async fn list_turns(client: &Client, location: &Location, last_index: u64) -> Result<Vec<RecordedTurn>, Error> {
    let turn_count = last_index.min(PAGE_TURN_COUNT as u64);
    let mut scan = client.scan_timeline(location.timeline, last_index - turn_count + 1, TurnFilter::default());
    if location.leader.is_none() {
        scan.skip_verification();
    }
    let mut turns = Vec::new();
    let result = read_page(&mut scan, turn_count as usize, &mut turns).await;
    // After a gap, the scan continues past `last_index`.
    if turns.last().is_none_or(|turn| turn.index < last_index) {
        result?;
    }
    Ok(turns
        .into_iter()
        .filter(|turn| turn.index <= last_index)
        .map(|turn| RecordedTurn { arguments: None, result: None, failure: None, changes: Vec::new(), ..turn })
        .collect())
}

async fn read_page(scan: &mut TimelineScan, limit: usize, turns: &mut Vec<RecordedTurn>) -> Result<(), Error> {
    while turns.len() < limit {
        match scan.read_turns(limit - turns.len()).await? {
            page if page.is_empty() => break,
            page => turns.extend(page),
        }
    }
    Ok(())
}
