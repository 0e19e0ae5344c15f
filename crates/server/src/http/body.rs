//! Reads and checks the JSON body of an API request. No error repeats a value of the body, since it can be a token.

use std::{fmt, time::Duration};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::{
    Deserialize, Deserializer,
    de::{self, IgnoredAny, MapAccess, Visitor},
};
use serde_json::value::RawValue;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::block_in_place,
    time::{Instant, timeout, timeout_at},
};
use vatline_client::DEFAULT_TIMEOUT;
use vatline_model::{ErrorCode, Failure, MemoryPressure, Token, TransactionId};
use vatline_value::{check_number_literals, encode_json, parse_token, parse_transaction_id};

use super::{
    Gateway,
    credential::{confirm_unknown_tokens, verify_token, verify_with_current_keys},
    outline::Outline,
};

/// Holds the largest value, 16 MiB, in base64.
const MAX_BODY_BYTES: usize = 24 << 20;
/// For the bodies of all running requests together. An eighth of the memory budget lowers it, down to `MIN_TOTAL_BODY_BYTES`.
pub const MAX_TOTAL_BODY_BYTES: usize = 96 << 20;
const MIN_TOTAL_BODY_BYTES: usize = 32 << 20;
/// The part of the total that unfinished uploads leave to the bodies that have arrived whole.
const RESERVED_BODY_BYTES: usize = 4 << 20;
/// While there is no room, an upload is refused if fewer than this many bytes arrive in one `UPLOAD_CHECK_INTERVAL`.
const MIN_UPLOAD_PROGRESS_BYTES: usize = 16 << 10;
const UPLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A connection keeps its buffers while a refused body is discarded. Without a permit, it is answered and closed at once.
static DISCARD_PERMITS: Semaphore = Semaphore::const_new(256);
/// What a request counts for beside its body. It limits the number of running requests.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// The encoded arguments, the buffers of their encoder and the frame that carries them.
const BODY_COPY_COUNT: usize = 3;
/// A larger body is parsed without holding up the other connections of its thread.
const MAX_INLINE_PARSE_BYTES: usize = 256 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the rest of a refused body is discarded. Many clients read no response until they have sent everything.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_MS: u64 = 3_600_000;
const FIELD_NAMES: [&str; 6] = ["ref", "method", "args", "id", "timeout_ms", "is_first_copy"];
const MAX_REQUEST_COUNT: usize = 10_000;

#[derive(Debug)]
pub struct ApiRequest {
    pub target: Token,
    pub method: Option<String>,
    /// An encoded array.
    pub arguments: Bytes,
    /// As the caller wrote it, and parsed.
    pub id: Option<(String, TransactionId)>,
    pub timeout: Duration,
    /// The caller has never sent `id`, so a refusal needs no qualification.
    pub is_first_copy: bool,
}

/// The refusal of a request before it has left this node.
pub struct BodyError {
    pub failure: Failure,
    /// The body was discarded for lack of room, and it has an `id` or its fields are unknown.
    pub may_be_repeat: bool,
    pub id: Option<String>,
}

impl From<Failure> for BodyError {
    fn from(failure: Failure) -> Self {
        Self { failure, may_be_repeat: false, id: None }
    }
}

pub fn refuse_request(message: impl Into<String>) -> Failure {
    Failure::new(ErrorCode::InvalidRequest, message)
}

/// The request may be valid, and another copy of it may have committed, so this is no refusal.
fn describe_lost_body(message: String) -> Failure {
    Failure::new(ErrorCode::Timeout, message)
}

/// Returns the request with its share of the body budget, which the caller holds until it has answered.
pub async fn read_request(body: Body, gateway: &Gateway) -> Result<(ApiRequest, SemaphorePermit<'_>), BodyError> {
    let (request, permit) = read_unverified_request(body, gateway).await?;
    verify_token(gateway, &request.target).await?;
    Ok((request, permit))
}

/// Like [`read_request`], but the caller must pass the target to [`verify_token`].
pub async fn read_unverified_request(
    body: Body,
    gateway: &Gateway,
) -> Result<(ApiRequest, SemaphorePermit<'_>), BodyError> {
    let (bytes, permit) = read_body(body, gateway).await?;
    Ok((run_parser(parse_request, &bytes)?, permit))
}

/// Reads an array of requests, each of which can be refused alone.
pub async fn read_requests(body: Body, gateway: &Gateway) -> Result<Vec<Result<ApiRequest, Failure>>, BodyError> {
    let (bytes, _permit) = read_body(body, gateway).await?;
    let requests = run_parser(parse_requests, &bytes)?;
    confirm_unknown_tokens(gateway, &Vec::from_iter(requests.iter().flatten().map(|request| request.target))).await?;
    let verify_request = |request: ApiRequest| verify_with_current_keys(gateway, &request.target).map(|()| request);
    Ok(requests.into_iter().map(|request| request.and_then(verify_request)).collect())
}

fn run_parser<T>(parse: fn(&[u8]) -> T, bytes: &[u8]) -> T {
    if bytes.len() > MAX_INLINE_PARSE_BYTES { block_in_place(|| parse(bytes)) } else { parse(bytes) }
}

/// Like [`read_request`], without parsing.
pub async fn read_body(mut body: Body, gateway: &Gateway) -> Result<(Vec<u8>, SemaphorePermit<'_>), BodyError> {
    let mut bytes = Vec::new();
    let failure = match timeout(BODY_TIMEOUT, read_bytes(&mut body, gateway, &mut bytes)).await {
        Ok(Ok(permit)) => return Ok((bytes, permit)),
        Ok(Err(failure)) => failure,
        Err(_) => {
            return Err(describe_lost_body(format!("the body did not arrive within timeout={BODY_TIMEOUT:?}")).into());
        }
    };
    let mut outline = Outline::default();
    outline.add_chunk(&bytes);
    drop(bytes);
    let discard_body = async {
        while let Some(Ok(frame)) = body.frame().await {
            frame.data_ref().inspect(|chunk| outline.add_chunk(chunk));
        }
    };
    // The answer to an overload depends on the `id`, which can be the last field of a slow upload.
    let is_overloaded = failure.code == ErrorCode::Overloaded;
    if let Ok(_permit) = DISCARD_PERMITS.try_acquire() {
        let _ = timeout(if is_overloaded { BODY_TIMEOUT } else { DISCARD_TIMEOUT }, discard_body).await;
    }
    let id = split_fields(&outline.bytes).ok().map(|[_, _, _, id, ..]| id.and_then(parse_string));
    Err(BodyError { may_be_repeat: is_overloaded && id != Some(None), id: id.flatten(), failure })
}

/// Appends each chunk that it takes from `body` to `bytes`, also one that it refuses.
async fn read_bytes<'a>(
    body: &mut Body,
    gateway: &'a Gateway,
    bytes: &mut Vec<u8>,
) -> Result<SemaphorePermit<'a>, Failure> {
    let max_total_bytes = (gateway.memory.get_limit_bytes() / 8).clamp(MIN_TOTAL_BODY_BYTES, MAX_TOTAL_BODY_BYTES);
    let get_total_bytes = || MAX_TOTAL_BODY_BYTES - gateway.body_budget.available_permits();
    let describe_excess = || {
        let message = format!("the node's running HTTP requests exceed max_total_body_bytes={max_total_bytes}");
        Failure::new(ErrorCode::Overloaded, message)
    };
    let acquire_bytes = |byte_count: usize, reserved_bytes: usize| {
        let has_room = get_total_bytes() + byte_count + reserved_bytes <= max_total_bytes;
        has_room
            .then(|| gateway.body_budget.try_acquire_many(byte_count as u32).ok())
            .flatten()
            .ok_or_else(describe_excess)
    };
    let mut permit = gateway.body_budget.try_acquire_many(0).expect("the semaphore is never closed");
    let (mut check_time, mut checked_byte_count) = (Instant::now() + UPLOAD_CHECK_INTERVAL, 0);
    loop {
        let Ok(frame) = timeout_at(check_time, body.frame()).await else {
            let lacks_room = get_total_bytes() + 2 * RESERVED_BODY_BYTES > max_total_bytes
                || gateway.memory.get_pressure() >= MemoryPressure::High;
            if lacks_room && bytes.len() < checked_byte_count + MIN_UPLOAD_PROGRESS_BYTES {
                let message =
                    format!("the node has no room for an upload that has stalled at byte_count={}", bytes.len());
                return Err(Failure::new(ErrorCode::Overloaded, message));
            }
            (check_time, checked_byte_count) = (Instant::now() + UPLOAD_CHECK_INTERVAL, bytes.len());
            continue;
        };
        let Some(frame) = frame else { return Ok(permit) };
        let frame = frame.map_err(|error| describe_lost_body(format!("cannot read the body: {error}")))?;
        let Some(chunk) = frame.data_ref() else { continue };
        bytes.extend_from_slice(chunk);
        if bytes.len() > MAX_BODY_BYTES {
            let message = format!("the body exceeds max_body_bytes={MAX_BODY_BYTES}");
            return Err(Failure::new(ErrorCode::LimitExceeded, message));
        }
        // The copies of this body, and of those that are already waiting, are allocated later.
        let expected_bytes = BODY_COPY_COUNT * get_total_bytes();
        if bytes.len() - chunk.len() > MAX_INLINE_PARSE_BYTES
            && gateway.memory.predict_pressure(expected_bytes) == MemoryPressure::Exhausted
        {
            return Err(gateway.memory.describe_shortage());
        }
        let byte_count = REQUEST_OVERHEAD_BYTES + bytes.len() - permit.num_permits();
        permit.merge(acquire_bytes(byte_count, if body.is_end_stream() { 0 } else { RESERVED_BODY_BYTES })?);
    }
}

/// Splits a body into the text of each of [`FIELD_NAMES`]. A field that is `null` is absent.
struct FieldSplitter;

impl<'de> Visitor<'de> for FieldSplitter {
    type Value = [Option<&'de str>; FIELD_NAMES.len()];

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut fields = Self::Value::default();
        while let Some(name) = entries.next_key::<String>()? {
            // A misspelled `id` would silently lose the idempotency of a call.
            let index = FIELD_NAMES.iter().position(|known| *known == name).ok_or_else(|| {
                de::Error::custom(format!("unknown field \"{name:.16}\": the fields are {}", FIELD_NAMES.join(", ")))
            })?;
            fields[index] = entries.next_value::<Option<&RawValue>>()?.map(RawValue::get);
        }
        Ok(fields)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TaggedReference {
    #[serde(rename = "$ref")]
    token: String,
}

fn parse_string(text: &str) -> Option<String> {
    serde_json::from_str(text).ok()
}

fn parse_reference(text: &str) -> Option<String> {
    if text.starts_with('{') {
        Some(serde_json::from_str::<TaggedReference>(text).ok()?.token)
    } else {
        parse_string(text)
    }
}

fn split_fields(bytes: &[u8]) -> Result<[Option<&str>; FIELD_NAMES.len()], Failure> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // The parser's error would repeat a string.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(refuse_request("the body must be a JSON object"));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let fields = deserializer.deserialize_map(FieldSplitter).and_then(|fields| deserializer.end().map(|()| fields));
    fields.map_err(|error| {
        refuse_request(if error.is_data() { error.to_string() } else { format!("the body is not valid JSON: {error}") })
    })
}

fn parse_requests(bytes: &[u8]) -> Result<Vec<Result<ApiRequest, Failure>>, Failure> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let refuse_body = |_| refuse_request("the body must be a JSON array of requests");
    // Counting takes no memory.
    let request_count = serde_json::from_slice::<Vec<IgnoredAny>>(bytes).map_err(refuse_body)?.len();
    if request_count > MAX_REQUEST_COUNT {
        let message = format!("request_count={request_count} exceeds max_request_count={MAX_REQUEST_COUNT}");
        return Err(Failure::new(ErrorCode::LimitExceeded, message));
    }
    let texts: Vec<&RawValue> = serde_json::from_slice(bytes).map_err(refuse_body)?;
    Ok(texts.iter().map(|text| parse_request(text.get().as_bytes())).collect())
}

/// Builds no tree of the JSON, which would take many times the size of the body.
fn parse_request(bytes: &[u8]) -> Result<ApiRequest, Failure> {
    let [target, method, arguments, id, timeout_ms, is_first_copy] = split_fields(bytes)?;
    check_number_literals(bytes)?;

    let target =
        target.and_then(parse_reference).ok_or_else(|| refuse_request("ref is required, and must be a token"))?;
    let target = parse_token(&target)?;
    let method = match method.map(parse_string) {
        None => None,
        Some(Some(method)) if parse_token(&method).is_err() => Some(method),
        Some(_) => return Err(refuse_request("method must be the name of a method")),
    };
    let arguments = match arguments.unwrap_or("[]") {
        text if text.starts_with('[') => encode_json(text)?,
        _ => return Err(refuse_request("args must be an array")),
    };
    let id = match id.map(parse_string) {
        None => None,
        Some(Some(text)) => Some(parse_transaction_id(&text).map(|id| (text, id))?),
        Some(None) => return Err(refuse_request("id must be a string")),
    };
    let timeout = match timeout_ms.map(|text| serde_json::from_str::<f64>(text).ok()) {
        None => DEFAULT_TIMEOUT,
        Some(Some(timeout_ms)) if (1.0..=MAX_TIMEOUT_MS as f64).contains(&timeout_ms) => {
            Duration::from_secs_f64(timeout_ms / 1000.0)
        }
        Some(_) => return Err(refuse_request(format!("timeout_ms must be a number from 1 to {MAX_TIMEOUT_MS}"))),
    };
    let is_first_copy =
        is_first_copy.map_or(Ok(false), str::parse).map_err(|_| refuse_request("is_first_copy must be a boolean"))?;
    Ok(ApiRequest { target, method, arguments, id, timeout, is_first_copy })
}
