//! Serves the followers of the record: `/v1/record`, and the requests of the client libraries, which the host passes here.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use tokio::{sync::mpsc::UnboundedReceiver, task::block_in_place};
use vatline_client::{
    Client, ClientConfig, Error, FollowRequest,
    record_messages::{BatchPart, FollowMessage, FollowStep, PartPosition},
};
use vatline_follower::FollowerPool;
use vatline_model::{ConnectionId, ErrorCode, Failure, MemoryBudget, client::ResponseBody};

use super::{
    Gateway,
    api::ApiError,
    body::{read_body, refuse_request},
    credential::get_credential,
};
use crate::{credential::generate_random_bytes, host::HostInput, secrets::HttpSecrets};

/// A part arrives within [`PART_TIMEOUT`] at 0.1 Mbit/s.
const MAX_PART_BYTES: usize = 1 << 20;
/// How long the rest of a batch is kept for the request of its next part.
const PART_TIMEOUT: Duration = Duration::from_secs(120);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(5);

/// The JSON of a [`FollowMessage`] from an operator's connection, with the id of its request.
pub type LibraryRequest = (ConnectionId, u64, String);

pub struct Followers {
    /// A node has only the digest of the operator's credential, so it asks its peers with the one that a request presents.
    clients: Mutex<Vec<(ClientConfig, Client)>>,
    pool: FollowerPool,
    /// By id, the batches that have further parts, with the time of the last request.
    batches: Mutex<HashMap<u32, (String, Instant)>>,
}

impl Followers {
    pub fn new(memory: &MemoryBudget) -> Self {
        let pool = FollowerPool::new((memory.get_limit_bytes() / 32).clamp(8 << 20, 256 << 20));
        Self { clients: Mutex::default(), pool, batches: Mutex::default() }
    }

    fn authenticate_request(&self, secrets: &HttpSecrets, credential: Option<&str>) -> Result<Client, Failure> {
        let authorize_operator = |credential: Option<&str>| secrets.authorize_operator(credential?);
        let config = authorize_operator(credential).ok_or_else(|| {
            let message = "the Authorization header must be \"Bearer\" and the contents of operator.credential";
            Failure::new(ErrorCode::PermissionDenied, message)
        })?;
        let mut clients = self.clients.lock().expect("no holder of the lock panics");
        clients.retain(|(known, _)| authorize_operator(known.operator_credential.as_deref()).as_ref() == Some(known));
        if let Some((_, client)) = clients.iter().find(|(known, _)| *known == config) {
            return Ok(client.clone());
        }
        let client = Client::new(config.clone()).expect("the node's own client has the same seeds and certificate");
        clients.push((config, client.clone()));
        Ok(client)
    }

    /// Keeps `lines` if a part remains.
    fn cut_part(&self, lines: String, PartPosition { batch_id, byte_offset }: PartPosition) -> BatchPart {
        let [start, end] = [0, MAX_PART_BYTES].map(|size| lines.floor_char_boundary(byte_offset.saturating_add(size)));
        let next = (end < lines.len()).then_some(PartPosition { batch_id, byte_offset: end });
        let text = lines[start..end].to_owned();
        if next.is_some() {
            self.batches.lock().expect("no holder of the lock panics").insert(batch_id, (lines, Instant::now()));
        }
        BatchPart { text, next }
    }
}

fn describe_invalid_body(error: serde_json::Error) -> String {
    vatline_value::redact_tokens(&format!("invalid body: {error}"))
}

pub async fn handle_read(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (bytes, _permit) = read_body(body, &gateway).await?;
    let client = gateway.followers.authenticate_request(&gateway.get_secrets(), get_credential(&headers))?;
    let request: FollowRequest = serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes))
        .map_err(|error| refuse_request(describe_invalid_body(error)))?;
    let result = gateway.followers.pool.handle_request(client, request).await;
    let batch = result.map_err(|error| ApiError::from_client_error(error, || None))?;
    Ok(block_in_place(|| Json(batch).into_response()))
}

/// Runs until the host has stopped.
pub async fn serve_libraries(gateway: Arc<Gateway>, mut requests: UnboundedReceiver<LibraryRequest>) {
    let mut expiry_timer = tokio::time::interval(EXPIRY_INTERVAL);
    loop {
        tokio::select! {
            request = requests.recv() => match request {
                Some(request) => drop(tokio::spawn(answer_library(gateway.clone(), request))),
                None => return,
            },
            _ = expiry_timer.tick() => {
                gateway.followers.pool.expire_followers();
                let mut batches = gateway.followers.batches.lock().expect("no holder of the lock panics");
                batches.retain(|_, (_, time)| time.elapsed() < PART_TIMEOUT);
            }
        }
    }
}

async fn answer_library(gateway: Arc<Gateway>, (connection, request_id, json): LibraryRequest) {
    // The library waits while the node answers pings, so a panic must not leave it without a response.
    let result = tokio::spawn(read_part(gateway.clone(), json)).await.unwrap_or_else(|error| {
        Err(Failure::new(ErrorCode::TimelineUnavailable, format!("the node cannot read the record: {error}")))
    });
    let encode_part = |part| ResponseBody::Admin(serde_json::to_string(&part).expect("a part is serializable"));
    let response =
        vatline_model::client::Response { request_id, body: result.map_or_else(ResponseBody::Refused, encode_part) };
    gateway.inbox.send_input(HostInput::Respond(connection, response.into()));
}

async fn read_part(gateway: Arc<Gateway>, json: String) -> Result<BatchPart, Failure> {
    let FollowMessage { follow_record, credential } = serde_json::from_str(&json)
        .map_err(|error| Failure::new(ErrorCode::InvalidRequest, describe_invalid_body(error)))?;
    let followers = &gateway.followers;
    let client = followers.authenticate_request(&gateway.get_secrets(), Some(credential.trim()))?;
    match follow_record {
        FollowStep::ReadBatch(_) if gateway.memory.is_exhausted() => Err(gateway.memory.describe_shortage()),
        FollowStep::ReadBatch(request) => {
            let batch = followers.pool.handle_request(client, *request).await.map_err(|error| match error {
                Error::Aborted(failure) | Error::Refused(failure) | Error::Unresolved(failure) => failure,
                error => Failure::new(ErrorCode::TimelineUnavailable, error.to_string()),
            })?;
            let position = PartPosition { batch_id: u32::from_le_bytes(generate_random_bytes()), byte_offset: 0 };
            Ok(followers.cut_part(block_in_place(|| batch.into_lines()), position))
        }
        FollowStep::ReadPart(position) => {
            let kept = followers.batches.lock().expect("no holder of the lock panics").remove(&position.batch_id);
            let message = format!("the node no longer has batch_id={}; read it again", position.batch_id);
            let (lines, _) = kept.ok_or(Failure::new(ErrorCode::TimelineUnavailable, message))?;
            Ok(followers.cut_part(lines, position))
        }
    }
}
