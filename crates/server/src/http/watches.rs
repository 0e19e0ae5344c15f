//! `/v1/watch` and `/v1/watches`: the results of live queries as server-sent events.
//!
//! A response takes a result from its watch only when the connection has room, so a slow reader skips results. It converts one
//! result at a time. It ends if this node cannot reach the vat of a watch that has had a value, because another node may.

use std::{future::ready, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::{
    Stream, StreamExt,
    stream::{self, AbortHandle, Abortable},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::sleep,
};
use vatline_client::{BytePool, Error, ResultBudget, Watch, WatchOptions};
use vatline_model::{ErrorCode, Failure, MemoryBudget};

use super::{
    ApiError, Gateway,
    body::{ApiRequest, read_request, read_requests, refuse_request},
    caller::Caller,
    input_signal::InputSignal,
    listener::{CloseSignal, get_max_connection_count},
    results::Chunks,
};
use crate::secrets::HttpSecrets;

/// A comment follows this much silence, so that both sides and their proxies can tell a dead connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Only a write tells a closed connection from a half-closed one. The interval doubles from this up to [`HEARTBEAT_INTERVAL`].
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// It exceeds a failover.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// What a watch counts for beside its arguments.
const WATCH_OVERHEAD_BYTES: usize = 4096;
/// The dropped results that one response fetches again at a time, and so the reservations that a slow reader can hold.
const MAX_REFETCH_BYTES: usize = 256 << 10;

/// The document of an event.
type Answer = Result<Bytes, ApiError>;

pub struct WatchLimits {
    /// Leaves a quarter of the connections to other requests.
    streams: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
    results: Arc<ResultBudget>,
}

impl WatchLimits {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self {
            streams: Semaphore::new(get_max_connection_count() * 3 / 4).into(),
            bytes: Semaphore::new(memory.get_limit_bytes() / 8).into(),
            results: ResultBudget::new(memory.get_limit_bytes() / 16).into(),
        }
    }
}

fn acquire_permits(semaphore: &Arc<Semaphore>, count: usize, resource: &str) -> Result<OwnedSemaphorePermit, Failure> {
    semaphore.clone().try_acquire_many_owned(count as u32).map_err(|_| {
        Failure::new(
            ErrorCode::Overloaded,
            format!("the HTTP watches of this node use their whole share of its {resource}"),
        )
    })
}

struct HttpWatch {
    watch: Watch,
    secrets: watch::Receiver<Arc<HttpSecrets>>,
    has_result: bool,
    _permit: OwnedSemaphorePermit,
}

impl HttpWatch {
    /// The limits of the node complete `options`.
    fn new(gateway: &Gateway, request: ApiRequest, options: WatchOptions) -> Result<Self, Failure> {
        let method = request.method.ok_or_else(|| refuse_request("method is required"))?;
        let byte_count = WATCH_OVERHEAD_BYTES + method.len() + request.arguments.len();
        let permit = acquire_permits(&gateway.watch_limits.bytes, byte_count, "memory")?;
        let mut secrets = gateway.secrets.clone();
        let client = secrets.borrow_and_update().client.with_timeout(request.timeout);
        let watch = client.watch_encoded(request.target, &method, request.arguments);
        let watch = watch.map_err(|error| Failure::new(error.code(), error.to_string()))?;
        let result_budget = Some(gateway.watch_limits.results.clone());
        let options = WatchOptions { outage_timeout: Some(OUTAGE_TIMEOUT), result_budget, ..options };
        Ok(Self { watch: watch.with_options(options), secrets, has_result: false, _permit: permit })
    }

    async fn receive_result(&mut self) -> Result<Bytes, Error> {
        loop {
            tokio::select! {
                biased;
                result = self.watch.next_encoded_result() => return result.inspect(|_| self.has_result = true),
                Ok(()) = self.secrets.changed() => self.watch.replace_client(self.secrets.borrow().client.clone()),
            }
        }
    }
}

/// Returns the answers of `watch` up to its first error that is not retryable. An outage after a result uses `outage_handle`.
fn stream_answers(
    caller: Caller,
    watch: Result<HttpWatch, Failure>,
    outage_handle: AbortHandle,
) -> impl Stream<Item = Answer> + Unpin {
    Box::pin(stream::unfold(Some((watch, outage_handle)), move |state| async move {
        let (mut watch, outage_handle) = match state? {
            (Ok(watch), outage_handle) => (watch, outage_handle),
            (Err(failure), _) => return Some((Err(failure.into()), None)),
        };
        loop {
            match watch.receive_result().await {
                Ok(result) => return Some((Ok(result), Some((Ok(watch), outage_handle)))),
                Err(error) if !error.is_retryable() => {
                    return Some((Err(caller.convert_error(&watch.secrets.borrow(), error, || None)), None));
                }
                Err(_) if watch.has_result => {
                    outage_handle.abort();
                    return None;
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }))
}

fn wrap_chunk(chunk: impl Into<Bytes>) -> Chunks {
    stream::once(ready(Ok(chunk.into()))).boxed()
}

/// `index` is that of the watch in a request to `/v1/watches`.
async fn format_event(caller: Caller, index: Option<usize>, answer: Answer) -> Chunks {
    let prefix = index.map_or_else(|| "data: ".to_owned(), |index| format!("id: {index}\ndata: "));
    let format_result = async {
        let chunks = caller.create_document(None, Some(answer?)).stream_json(&prefix, "\n\n").await;
        chunks.map_err(|error| ApiError::from_client_error(error, || None))
    };
    format_result.await.unwrap_or_else(|error| wrap_chunk(format!("{prefix}{}\n\n", error.into_document())))
}

fn build_response(
    caller: Caller,
    answers: impl Stream<Item = (Option<usize>, Answer)> + Send + 'static,
    (close_signal, input_signal): (CloseSignal, InputSignal),
    permit: OwnedSemaphorePermit,
) -> Response {
    let answers = answers.take_until(close_signal.wait_for_close()).boxed();
    let state = (answers, input_signal, MIN_PROBE_INTERVAL, permit);
    let events = stream::unfold(state, move |(mut answers, mut input_signal, mut probe_interval, permit)| async move {
        let wait_for_probe = async {
            input_signal.wait_for_input().await;
            sleep(probe_interval).await;
            probe_interval = HEARTBEAT_INTERVAL.min(2 * probe_interval);
        };
        let answer = tokio::select! {
            biased;
            answer = answers.next() => Some(answer?),
            () = wait_for_probe => None,
            () = sleep(HEARTBEAT_INTERVAL) => None,
        };
        let event = match answer {
            Some((index, answer)) => format_event(caller, index, answer).await,
            None => wrap_chunk(":\n\n"),
        };
        Some((event, (answers, input_signal, probe_interval, permit)))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-store, no-transform"),
        // Without it, nginx delays events until its buffer is full.
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    (headers, Body::from_stream(events.flatten())).into_response()
}

/// The status is that of the equal query, so the response waits for the first result.
pub async fn handle_watch(
    State(gateway): State<Arc<Gateway>>,
    Extension(close_signal): Extension<CloseSignal>,
    Extension(input_signal): Extension<InputSignal>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, _) = read_request(body, &gateway).await?;
    let permit = acquire_permits(&gateway.watch_limits.streams, 1, "connections")?;
    let mut watch = HttpWatch::new(&gateway, request, WatchOptions::default())?;
    let first_result =
        watch.receive_result().await.map_err(|error| caller.convert_error(&gateway.get_secrets(), error, || None))?;
    let later_answers = stream_answers(caller, Ok(watch), AbortHandle::new_pair().0);
    let answers = stream::once(ready(Ok(first_result))).chain(later_answers).map(|answer| (None, answer));
    Ok(build_response(caller, answers, (close_signal, input_signal), permit))
}

/// The `id` of an event is the index of its request. The response ends when all its watches have.
pub async fn handle_watches(
    State(gateway): State<Arc<Gateway>>,
    Extension(close_signal): Extension<CloseSignal>,
    Extension(input_signal): Extension<InputSignal>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let requests = read_requests(body, &gateway).await?;
    let permit = acquire_permits(&gateway.watch_limits.streams, 1, "connections")?;
    let (mut streams, (outage_handle, outage_registration)) = (Vec::new(), AbortHandle::new_pair());
    let refetch_pool = Some(BytePool::new(MAX_REFETCH_BYTES).into());
    // A client repeats its established watches here, and no event can refuse one for a while.
    let options = WatchOptions { is_resumed: true, refetch_pool, ..WatchOptions::default() };
    for (index, request) in requests.into_iter().enumerate() {
        match request.and_then(|request| HttpWatch::new(&gateway, request, options.clone())) {
            // The error of an event is final.
            Err(failure) if failure.code == ErrorCode::Overloaded => return Err(failure.into()),
            watch => {
                let answers = stream_answers(caller, watch, outage_handle.clone());
                streams.push(answers.map(move |answer| (Some(index), answer)));
            }
        }
    }
    let answers = Abortable::new(stream::select_all(streams), outage_registration);
    Ok(build_response(caller, answers, (close_signal, input_signal), permit))
}
