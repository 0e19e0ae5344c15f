//! `/v1/watch` and `/v1/watches`: the results of live queries as server-sent events.
//!
//! A response takes a result from its watch only when the connection has room, so a slow reader skips results.

use std::{convert::Infallible, future::ready, sync::Arc, time::Duration};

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
    stream::{self, BoxStream},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{sleep, timeout},
};
use vatline_client::{Error, Watch};
use vatline_model::{ErrorCode, Failure, MemoryBudget};

use super::{
    ApiError, Gateway,
    body::{ApiRequest, read_request, read_requests, refuse_request},
    caller::Caller,
    listener::{CloseSignal, get_max_connection_count},
    results::MAX_INLINE_RESULT_BYTES,
};
use crate::secrets::HttpSecrets;

/// A comment follows this much silence, so that both sides and their proxies can tell a dead connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// What a watch counts for beside its arguments.
const WATCH_OVERHEAD_BYTES: usize = 4096;

type Chunks = BoxStream<'static, Bytes>;

pub struct WatchLimits {
    /// Leaves a quarter of the connections to other requests.
    streams: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl WatchLimits {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self {
            streams: Semaphore::new(get_max_connection_count() * 3 / 4).into(),
            bytes: Semaphore::new(memory.get_limit_bytes() / 8).into(),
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
    _permit: OwnedSemaphorePermit,
}

impl HttpWatch {
    fn new(gateway: &Gateway, request: ApiRequest) -> Result<Self, Failure> {
        let method = request.method.ok_or_else(|| refuse_request("method is required"))?;
        let byte_count = WATCH_OVERHEAD_BYTES + method.len() + request.arguments.len();
        let permit = acquire_permits(&gateway.watch_limits.bytes, byte_count, "memory")?;
        let mut secrets = gateway.secrets.clone();
        let client = secrets.borrow_and_update().client.with_timeout(request.timeout);
        let watch = client.watch_encoded(request.target, &method, request.arguments);
        Ok(Self {
            watch: watch.map_err(|error| Failure::new(error.code(), error.to_string()))?,
            secrets,
            _permit: permit,
        })
    }

    async fn receive_result(&mut self) -> Result<Bytes, Error> {
        loop {
            tokio::select! {
                biased;
                result = self.watch.next_encoded_result() => return result,
                Ok(()) = self.secrets.changed() => self.watch.replace_client(self.secrets.borrow().client.clone()),
            }
        }
    }
}

/// Returns the events of `watch` up to its first error that is not retryable. Each starts with `prefix`.
fn stream_events(
    caller: Caller,
    prefix: Arc<str>,
    watch: Result<HttpWatch, Failure>,
) -> impl Stream<Item = Chunks> + Unpin {
    Box::pin(stream::unfold(Some(watch), move |watch| {
        let prefix = prefix.clone();
        async move {
            let (result, watch) = match watch? {
                Ok(mut watch) => loop {
                    match watch.receive_result().await {
                        Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                        result => {
                            break (result.map_err(|error| caller.convert_error(error, || None)), Some(Ok(watch)));
                        }
                    }
                },
                Err(failure) => (Err(failure.into()), None),
            };
            Some(match async { format_result(caller, &prefix, result?).await }.await {
                Ok(event) => (event, watch),
                Err(error) => (wrap_chunk(format!("{prefix}{}\n\n", error.into_document())), None),
            })
        }
    }))
}

fn wrap_chunk(chunk: impl Into<Bytes>) -> Chunks {
    stream::once(ready(chunk.into())).boxed()
}

async fn format_result(caller: Caller, prefix: &str, result: Bytes) -> Result<Chunks, ApiError> {
    let convert_error = |error| ApiError::from_client_error(error, || None);
    let (result_bytes, document) = (result.len(), caller.create_document(None, Some(result)));
    let mut event = Vec::from(prefix);
    if result_bytes > MAX_INLINE_RESULT_BYTES {
        let json = document.build_response().await.map_err(convert_error)?.into_body().into_data_stream();
        return Ok(wrap_chunk(event)
            .chain(json.filter_map(|chunk| ready(chunk.ok())))
            .chain(wrap_chunk("\n\n"))
            .boxed());
    }
    serde_json::to_writer(&mut event, &document)
        .map_err(|error| convert_error(Error::InvalidResponse { cause: error.to_string() }))?;
    event.extend_from_slice(b"\n\n");
    Ok(wrap_chunk(event))
}

fn build_response(
    events: impl Stream<Item = Chunks> + Send + 'static,
    close_signal: CloseSignal,
    permit: OwnedSemaphorePermit,
) -> Response {
    let events = events.take_until(close_signal.wait_for_close()).boxed();
    let events = stream::unfold((events, permit), |(mut events, permit)| async move {
        let event = timeout(HEARTBEAT_INTERVAL, events.next()).await.unwrap_or_else(|_| Some(wrap_chunk(":\n\n")))?;
        Some((event, (events, permit)))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-store"),
        // Without it, nginx delays events until its buffer is full.
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    (headers, Body::from_stream(events.flatten().map(Ok::<_, Infallible>))).into_response()
}

/// The status is that of the equal query, so the response waits for the first result.
pub async fn handle_watch(
    State(gateway): State<Arc<Gateway>>,
    Extension(close_signal): Extension<CloseSignal>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, _) = read_request(body, &gateway).await?;
    let permit = acquire_permits(&gateway.watch_limits.streams, 1, "connections")?;
    let mut watch = HttpWatch::new(&gateway, request)?;
    let first_result = watch.receive_result().await.map_err(|error| caller.convert_error(error, || None))?;
    let first_event = format_result(caller, "data: ", first_result).await?;
    let events = stream::once(ready(first_event)).chain(stream_events(caller, "data: ".into(), Ok(watch)));
    Ok(build_response(events, close_signal, permit))
}

/// The `id` of an event is the index of its request. The response ends when all its watches have.
pub async fn handle_watches(
    State(gateway): State<Arc<Gateway>>,
    Extension(close_signal): Extension<CloseSignal>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let requests = read_requests(body, &gateway).await?;
    let permit = acquire_permits(&gateway.watch_limits.streams, 1, "connections")?;
    let mut streams = Vec::new();
    for (index, request) in requests.into_iter().enumerate() {
        match request.and_then(|request| HttpWatch::new(&gateway, request)) {
            // The error of an event is final.
            Err(failure) if failure.code == ErrorCode::Overloaded => return Err(failure.into()),
            watch => streams.push(stream_events(caller, format!("id: {index}\ndata: ").into(), watch)),
        }
    }
    Ok(build_response(stream::select_all(streams), close_signal, permit))
}
