//! The pipelined connection to one node, and its failure detection.
//!
//! Callers append frames to a buffer, and one task writes whatever has accumulated, so concurrent requests share a
//! TLS record and a system call. A request is accepted only while the connection is established and the node answers,
//! so a request that is not accepted has provably not been sent.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{Notify, oneshot},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use vatline_model::{
    Failure, NodeId,
    client::{
        FRAME_HEADER_BYTES, Hello, MAX_FRAME_BYTES, NOTIFICATION_REQUEST_ID, RequestBody, Response, ResponseBody,
        Welcome, append_frame, get_frame_length,
    },
};

use crate::router::Router;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The minimum time between a failure and the next attempt to connect.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A node that owes a response and is silent for this long is pinged.
const PING_DELAY: Duration = Duration::from_millis(100);
/// A node that does not answer a ping for this long receives no new request until it does.
const SUSPICION_DELAY: Duration = Duration::from_millis(250);
/// A connection that stays suspected for this long is closed, so that a healed network does not wait for TCP's backoff.
const DISCONNECT_DELAY: Duration = Duration::from_secs(4);
/// An idle connection is pinged at this interval, which keeps address caches and middleboxes warm.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Writing a chunk of this size counts as activity of the node, since a ping waits behind a large request.
const WRITE_CHUNK_BYTES: usize = 256 << 10;
const READ_BUFFER_BYTES: usize = 16 << 10;

/// Resolves to an error if the connection is lost first.
pub(crate) type PendingResponse = oneshot::Receiver<ResponseBody>;

/// What all connections of one client share.
pub(crate) struct Connector {
    pub tls: TlsConnector,
    pub hello: Hello,
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("{0}")]
    Rejected(Failure),
    #[error("{0}")]
    Transport(String),
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        Self::Transport(error.to_string())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Status {
    #[default]
    Disconnected,
    Connecting,
    Ready,
    Suspected,
}

#[derive(Default)]
struct State {
    address: String,
    status: Status,
    task: Option<AbortHandle>,
    last_error: Option<(Instant, ConnectionError)>,
    output: Vec<u8>,
    next_request_id: u64,
    pending: FxHashMap<u64, oneshot::Sender<ResponseBody>>,
    /// Counts reads and full chunk writes.
    activity_count: u64,
    last_commit_time: Option<Instant>,
    is_monitor_idle: bool,
}

pub(crate) struct Connection {
    pub node: NodeId,
    connector: Arc<Connector>,
    router: Weak<Router>,
    state: Mutex<State>,
    output_available: Notify,
    monitor_needed: Notify,
    connect_finished: Notify,
}

impl Connection {
    pub fn new(node: NodeId, address: String, connector: Arc<Connector>, router: Weak<Router>) -> Arc<Self> {
        Arc::new(Self {
            node,
            connector,
            router,
            state: Mutex::new(State { address, ..State::default() }),
            output_available: Notify::new(),
            monitor_needed: Notify::new(),
            connect_finished: Notify::new(),
        })
    }

    pub fn get_address(&self) -> String {
        self.state.lock().address.clone()
    }

    /// Takes effect at the next attempt to connect.
    pub fn set_address(&self, address: String) {
        self.state.lock().address = address;
    }

    pub fn is_ready(&self) -> bool {
        self.state.lock().status == Status::Ready
    }

    /// Returns why the node is not ready, unless no attempt to connect has failed yet.
    pub fn get_error(&self) -> Option<ConnectionError> {
        let state = self.state.lock();
        match state.status {
            Status::Ready => None,
            Status::Suspected => Some(ConnectionError::Transport("no answer to a ping".into())),
            _ => state.last_error.as_ref().map(|(_, error)| error.clone()),
        }
    }

    pub fn has_committed_within(&self, duration: Duration) -> bool {
        self.state.lock().last_commit_time.is_some_and(|time| time.elapsed() < duration)
    }

    /// Queues a request, or returns `None` if the node is not ready.
    pub fn send_request(&self, body: &RequestBody) -> Option<PendingResponse> {
        let mut state = self.state.lock();
        (state.status == Status::Ready).then(|| self.queue_request(&mut state, body))
    }

    /// Connects unless the last attempt has just failed, and returns whether the node is ready.
    pub async fn connect(self: &Arc<Self>) -> bool {
        let connect_finished = self.connect_finished.notified();
        {
            let mut state = self.state.lock();
            let is_delayed = state.last_error.as_ref().is_some_and(|(time, _)| time.elapsed() < RECONNECT_DELAY);
            match state.status {
                Status::Ready => return true,
                Status::Suspected => return false,
                Status::Disconnected if is_delayed => return false,
                Status::Disconnected => {
                    state.status = Status::Connecting;
                    state.task = Some(tokio::spawn(self.clone().run()).abort_handle());
                }
                Status::Connecting => {}
            }
        }
        connect_finished.await;
        self.is_ready()
    }

    /// Ends the connection's task. Only for a connection that is not used again.
    pub fn close(&self) {
        if let Some(task) = self.state.lock().task.take() {
            task.abort();
        }
    }

    fn queue_request(&self, state: &mut State, body: &RequestBody) -> PendingResponse {
        if state.output.is_empty() {
            self.output_available.notify_one();
        }
        if std::mem::take(&mut state.is_monitor_idle) {
            self.monitor_needed.notify_one();
        }
        state.next_request_id += 1;
        // Postcard encodes this tuple as it does a `Request`, and the body is not cloned.
        append_frame(&mut state.output, &(state.next_request_id, body));
        let (sender, receiver) = oneshot::channel();
        state.pending.insert(state.next_request_id, sender);
        receiver
    }

    async fn run(self: Arc<Self>) {
        let Err(error) = self.connect_and_serve().await;
        // Dropping the router locks the state, so this reference must outlive the guard.
        let router = self.router.upgrade();
        let mut state = self.state.lock();
        if state.status != Status::Connecting {
            router.iter().for_each(Router::handle_disconnect);
        }
        state.status = Status::Disconnected;
        state.last_error = Some((Instant::now(), error));
        state.output = Vec::new();
        state.pending = FxHashMap::default();
        self.connect_finished.notify_waiters();
    }

    async fn connect_and_serve(&self) -> Result<Infallible, ConnectionError> {
        let mut input = BytesMut::new();
        let stream = timeout(CONNECT_TIMEOUT, self.perform_handshake(&mut input)).await.map_err(|_| {
            ConnectionError::Transport(format!("no handshake within connect_timeout={CONNECT_TIMEOUT:?}"))
        })??;
        {
            let mut state = self.state.lock();
            state.status = Status::Ready;
            state.last_error = None;
        }
        self.connect_finished.notify_waiters();
        let (reader, writer) = tokio::io::split(stream);
        // Reading comes first, so that a stall of this process is not attributed to the node.
        tokio::select! {
            biased;
            result = self.read_responses(reader, input) => Ok(result?),
            result = self.write_requests(writer) => Ok(result?),
            error = self.monitor_node() => Err(error),
        }
    }

    async fn perform_handshake(&self, input: &mut BytesMut) -> Result<TlsStream<TcpStream>, ConnectionError> {
        let socket = TcpStream::connect(self.get_address()).await?;
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(format!("node-{}.vatline", self.node)).expect("a valid DNS name");
        let mut stream = self.connector.tls.connect(name, socket).await?;
        let mut output = Vec::new();
        append_frame(&mut output, &self.connector.hello);
        stream.write_all(&output).await?;
        stream.flush().await?;
        loop {
            match take_frame::<Welcome>(input)? {
                Some(welcome) => return welcome.map(|_| stream).map_err(ConnectionError::Rejected),
                None => read_input(&mut stream, input).await?,
            }
        }
    }

    async fn read_responses(&self, mut reader: impl AsyncRead + Unpin, mut input: BytesMut) -> io::Result<Infallible> {
        let mut responses: Vec<Response> = Vec::new();
        loop {
            read_input(&mut reader, &mut input).await?;
            while let Some(response) = take_frame(&mut input)? {
                match response {
                    Response { request_id: NOTIFICATION_REQUEST_ID, body: ResponseBody::Topology(topology) } => {
                        self.router.upgrade().inspect(|router| router.apply_nodes(topology.nodes));
                    }
                    response => responses.push(response),
                }
            }
            let mut state = self.state.lock();
            state.status = Status::Ready;
            state.activity_count += 1;
            if responses.iter().any(|response| matches!(response.body, ResponseBody::Committed { .. })) {
                state.last_commit_time = Some(Instant::now());
            }
            for response in responses.drain(..) {
                if let Some(sender) = state.pending.remove(&response.request_id) {
                    // The caller may have received its answer from another node, or have timed out.
                    let _ = sender.send(response.body);
                }
            }
        }
    }

    async fn write_requests(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        let mut output = Vec::new();
        loop {
            self.output_available.notified().await;
            std::mem::swap(&mut output, &mut self.state.lock().output);
            for chunk in output.chunks(WRITE_CHUNK_BYTES) {
                writer.write_all(chunk).await?;
                if chunk.len() == WRITE_CHUNK_BYTES {
                    self.state.lock().activity_count += 1;
                }
            }
            writer.flush().await?;
            output.clear();
            output.shrink_to(WRITE_CHUNK_BYTES);
        }
    }

    /// Pings a silent node, and returns when it has been silent for too long.
    async fn monitor_node(&self) -> ConnectionError {
        loop {
            let is_idle = {
                let mut state = self.state.lock();
                state.is_monitor_idle = state.pending.is_empty();
                state.is_monitor_idle
            };
            let needs_keepalive = is_idle && timeout(KEEPALIVE_INTERVAL, self.monitor_needed.notified()).await.is_err();
            let activity_count = self.state.lock().activity_count;
            let is_silent = || self.state.lock().activity_count == activity_count;
            sleep(PING_DELAY).await;
            if !is_silent() || (!needs_keepalive && self.state.lock().pending.is_empty()) {
                continue;
            }
            let mut pong = self.queue_request(&mut self.state.lock(), &RequestBody::Ping);
            if timeout(SUSPICION_DELAY, &mut pong).await.is_ok() || !is_silent() {
                continue;
            }
            self.state.lock().status = Status::Suspected;
            if timeout(DISCONNECT_DELAY, pong).await.is_err() && is_silent() {
                return ConnectionError::Transport(format!("no answer within disconnect_delay={DISCONNECT_DELAY:?}"));
            }
        }
    }
}

/// Removes and decodes the first frame of `input`, if it is complete.
fn take_frame<Body: DeserializeOwned>(input: &mut BytesMut) -> io::Result<Option<Body>> {
    let Some(length) = get_frame_length(input) else { return Ok(None) };
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("frame of length={length} exceeds max_frame_bytes={MAX_FRAME_BYTES}")));
    }
    let Some(frame) = input[FRAME_HEADER_BYTES..].get(..length) else { return Ok(None) };
    let body = postcard::from_bytes(frame).map_err(|cause| io::Error::other(format!("malformed frame: {cause}")))?;
    input.advance(FRAME_HEADER_BYTES + length);
    Ok(Some(body))
}

async fn read_input(reader: &mut (impl AsyncRead + Unpin), input: &mut BytesMut) -> io::Result<()> {
    if input.is_empty() && input.try_reclaim(WRITE_CHUNK_BYTES) {
        // Releases the memory of a large response.
        *input = BytesMut::new();
    }
    input.reserve(READ_BUFFER_BYTES);
    match reader.read_buf(input).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed the connection")),
        _ => Ok(()),
    }
}
