//! `/v1/record`: one step of a follower of the record.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use vatline_client::{Client, ClientConfig, RecordCursor, RecordedTurn};
use vatline_model::{ErrorCode, Failure, TimelineId};

use super::{
    Gateway,
    api::ApiError,
    body::{read_body, refuse_request},
};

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
pub struct OperatorClient {
    config: ClientConfig,
    is_operator_credential: Box<dyn Fn(&str) -> bool + Send + Sync>,
    latest: Mutex<Option<(String, Client)>>,
}

impl OperatorClient {
    pub fn new(config: ClientConfig, is_operator_credential: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        Self { config, is_operator_credential: Box::new(is_operator_credential), latest: Mutex::default() }
    }

    fn authenticate_request(&self, headers: &HeaderMap) -> Result<Client, Failure> {
        let credential =
            headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
        let credential =
            credential.filter(|credential| (self.is_operator_credential)(credential)).ok_or_else(|| {
                let message = "the Authorization header must be \"Bearer\" and the contents of operator.credential";
                Failure::new(ErrorCode::PermissionDenied, message)
            })?;
        let mut latest = self.latest.lock().expect("no holder of the lock panics");
        latest.take_if(|(known, _)| known != credential);
        let create_client = || {
            let config = ClientConfig { operator_credential: Some(credential.into()), ..self.config.clone() };
            (credential.into(), Client::new(config).expect("the node's own client has the same seeds and certificate"))
        };
        Ok(latest.get_or_insert_with(create_client).1.clone())
    }
}

pub async fn handle_read(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (bytes, _permit) = read_body(body, &gateway).await?;
    let client = gateway.operator.authenticate_request(&headers)?;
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
