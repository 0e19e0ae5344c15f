//! `/v1/record`: one step of a follower of the record.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use vatline_client::{Client, ClientConfig, RecordCursor, RecordedTurn};
use vatline_model::{ErrorCode, Failure, TimelineId};

use super::{
    Gateway,
    api::ApiError,
    body::{read_body, refuse_request},
    credential::get_credential,
};
use crate::secrets::HttpSecrets;

const DEFAULT_LIMIT: usize = 1000;
const MAX_LIMIT: usize = 10_000;
const MAX_WAIT_MS: u64 = 60_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    cursor: Option<RecordCursor>,
    timelines: Option<Vec<TimelineId>>,
    limit: Option<usize>,
    wait_ms: Option<u64>,
    #[serde(default)]
    skip_to_end: bool,
}

#[derive(Serialize)]
struct Reply<'a> {
    turns: Vec<RecordedTurn>,
    cursor: &'a RecordCursor,
}

/// A node has only the digest of the operator's credential, so it asks its peers with the one that a request presents.
#[derive(Default)]
pub struct OperatorClients(Mutex<Vec<(ClientConfig, Client)>>);

impl OperatorClients {
    fn authenticate_request(&self, secrets: &HttpSecrets, headers: &HeaderMap) -> Result<Client, Failure> {
        let authorize_operator = |credential: Option<&str>| secrets.authorize_operator(credential?);
        let config = authorize_operator(get_credential(headers)).ok_or_else(|| {
            let message = "the Authorization header must be \"Bearer\" and the contents of operator.credential";
            Failure::new(ErrorCode::PermissionDenied, message)
        })?;
        let mut clients = self.0.lock().expect("no holder of the lock panics");
        clients.retain(|(known, _)| authorize_operator(known.operator_credential.as_deref()).as_ref() == Some(known));
        if let Some((_, client)) = clients.iter().find(|(known, _)| *known == config) {
            return Ok(client.clone());
        }
        let client = Client::new(config.clone()).expect("the node's own client has the same seeds and certificate");
        clients.push((config, client.clone()));
        Ok(client)
    }
}

pub async fn handle_read(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (bytes, _permit) = read_body(body, &gateway).await?;
    let client = gateway.operators.authenticate_request(&gateway.get_secrets(), &headers)?;
    let request = serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes));
    let Request { cursor, timelines, limit, wait_ms, skip_to_end } =
        request.map_err(|error| refuse_request(vatline_value::redact_tokens(&format!("invalid body: {error}"))))?;
    let (limit, wait_ms) = (limit.unwrap_or(DEFAULT_LIMIT), wait_ms.unwrap_or(0));
    if !(1..=MAX_LIMIT).contains(&limit) || wait_ms > MAX_WAIT_MS {
        let message =
            format!("limit={limit} must be from 1 to {MAX_LIMIT}, and wait_ms={wait_ms} at most {MAX_WAIT_MS}");
        return Err(refuse_request(message).into());
    }
    let mut follower = client.follow_record(cursor.unwrap_or_default(), timelines);
    let turns = if skip_to_end {
        follower.skip_to_end().await.map(|()| Vec::new())
    } else {
        follower.read_turns(limit, Duration::from_millis(wait_ms)).await
    };
    let turns = turns.map_err(|error| ApiError::from_client_error(error, || None))?;
    Ok(Json(Reply { turns, cursor: follower.cursor() }).into_response())
}
