//! The pipelined connection to one node, and its failure detection.
//!
//! Callers append frames to a buffer, and one task writes whatever has accumulated, so concurrent requests share a
//! packet and a system call. A request is accepted only while the connection is established and the node answers,
//! so a request that is not accepted has provably not been sent.

mod clock;
mod datagrams;
mod detour;
mod handshake_times;
mod pacing;
mod sampling;

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use futures_util::future::select_ok;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
    sync::{Notify, oneshot},
    task::AbortHandle,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use vatline_link::{ALPN_PROTOCOL, Link, MAX_WRITE_BYTES, PathConfig, Side, TrafficMonitor};
use vatline_model::{
    ErrorCode, Failure, NodeId,
    admin::stage_times::{Stage, StageReport},
    client::{
        FRAME_HEADER_BYTES, Hello, MAX_FRAME_BYTES, NOTIFICATION_REQUEST_ID, RequestBody, Response, ResponseBody,
        Topology, Welcome, append_frame, get_frame_length,
    },
};

use self::{
    clock::NodeClock,
    datagrams::{DatagramSocket, DatagramSockets},
    detour::Detour,
    pacing::WritePacer,
    sampling::RequestSampler,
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
const WRITE_CHUNK_BYTES: usize = MAX_WRITE_BYTES;
/// The kernel keeps about this many unsent bytes. So a write of this size shows that earlier bytes have left, and counts as
/// activity of the node, since a ping waits behind a large request.
const MAX_UNSENT_BYTES: usize = 16 << 10;
const READ_BUFFER_BYTES: usize = 16 << 10;

/// Resolves to an error if the connection is lost first.
pub(crate) type PendingResponse = oneshot::Receiver<ResponseBody>;

/// What all connections of one client share.
pub(crate) struct Connector {
    pub tls: Dialer,
    pub hello: Hello,
}

pub(crate) struct Dialer {
    tls: Arc<rustls::ClientConfig>,
    datagram_sockets: DatagramSockets,
    traffic: TrafficMonitor,
    handshake_times: Mutex<handshake_times::HandshakeTimes>,
}

impl Dialer {
    pub fn get_min_outage_delay(&self) -> Duration {
        self.handshake_times.lock().get_min_outage_delay()
    }
}

impl From<Arc<rustls::ClientConfig>> for Dialer {
    fn from(tls: Arc<rustls::ClientConfig>) -> Self {
        Self {
            tls,
            datagram_sockets: DatagramSockets::default(),
            traffic: TrafficMonitor::default(),
            handshake_times: Mutex::default(),
        }
    }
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
    /// The flags of the node's welcome.
    features: u8,
    /// `None` for a node of release 0.2.0.
    clock: Option<NodeClock>,
    detour: Option<Detour>,
    task: Option<AbortHandle>,
    last_error: Option<(Instant, ConnectionError)>,
    output: Vec<u8>,
    /// The requests in `output`.
    unsent_request_count: usize,
    input: BytesMut,
    /// `None` if the node supports only bare frames on TLS.
    link: Option<Link>,
    /// When the writer next wakes for the link.
    link_deadline: Option<std::time::Instant>,
    /// An error in a packet, with which the writer ends the connection.
    packet_error: Option<ConnectionError>,
    /// The writer passes it to the router, which locks this state.
    announced_topology: Option<Topology>,
    next_request_id: u64,
    pending: FxHashMap<u64, oneshot::Sender<ResponseBody>>,
    /// Counts reads, and writes of [`MAX_UNSENT_BYTES`].
    activity_count: u64,
    last_commit_time: Option<Instant>,
    is_monitor_idle: bool,
    sampler: RequestSampler,
}

impl State {
    /// Returns true if the node has answered all that it was sent. Callers that wait for each response are then never paced.
    fn is_node_idle(&self) -> bool {
        self.pending.len() <= self.unsent_request_count
    }
}

pub(crate) struct Connection {
    pub node: NodeId,
    /// It can be the only address that this client reaches, as with a forwarded port.
    seed_address: Option<String>,
    connector: Arc<Connector>,
    router: Weak<Router>,
    state: Mutex<State>,
    output_available: Notify,
    monitor_needed: Notify,
    connect_finished: Notify,
}

impl Connection {
    pub fn new(
        node: NodeId,
        address: String,
        is_seed: bool,
        connector: Arc<Connector>,
        router: Weak<Router>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            seed_address: is_seed.then(|| address.clone()),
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

    /// Returns true if the node answers, directly or on a detour.
    pub fn is_ready(&self) -> bool {
        let state = self.state.lock();
        state.status == Status::Ready || state.has_open_detour()
    }

    /// Returns why the node is not ready, unless no attempt to connect has failed yet.
    pub fn get_error(&self) -> Option<ConnectionError> {
        let state = self.state.lock();
        match state.status {
            Status::Ready => None,
            _ if state.has_open_detour() => None,
            Status::Suspected => Some(ConnectionError::Transport("no answer to a ping".into())),
            _ => state.last_error.as_ref().map(|(_, error)| error.clone()),
        }
    }

    pub fn has_committed_within(&self, duration: Duration) -> bool {
        self.state.lock().last_commit_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub fn add_stage_times(&self, report: &mut StageReport) {
        self.state.lock().sampler.stage_times.add_to_report(report);
    }

    /// Queues a request, or returns `None` if the node is not ready.
    pub fn send_request(&self, body: &RequestBody) -> Option<PendingResponse> {
        let mut state = self.state.lock();
        if state.status == Status::Ready {
            return Some(self.queue_request(&mut state, body));
        }
        drop(state);
        self.send_on_detour(body)
    }

    /// Connects unless the last attempt has just failed, and returns whether the node is ready.
    pub async fn connect(self: &Arc<Self>) -> bool {
        let connect_finished = self.connect_finished.notified();
        {
            let mut state = self.state.lock();
            self.start_connecting(&mut state);
            if state.status != Status::Connecting || state.has_open_detour() {
                return state.status == Status::Ready || state.has_open_detour();
            }
        }
        connect_finished.await;
        self.is_ready()
    }

    fn start_connecting(self: &Arc<Self>, state: &mut State) {
        let is_delayed = state.last_error.as_ref().is_some_and(|(time, _)| time.elapsed() < RECONNECT_DELAY);
        if state.status == Status::Disconnected && !is_delayed {
            state.status = Status::Connecting;
            state.task = Some(tokio::spawn(self.clone().run()).abort_handle());
        }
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
        state.unsent_request_count += 1;
        state.sampler.record_request(state.next_request_id);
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
        (state.output, state.input, state.link, state.link_deadline, state.packet_error) = Default::default();
        (state.pending, state.unsent_request_count) = Default::default();
        state.sampler.discard_requests();
        self.connect_finished.notify_waiters();
    }

    async fn connect_and_serve(self: &Arc<Self>) -> Result<Infallible, ConnectionError> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let build_timeout_error =
            |_| ConnectionError::Transport(format!("no handshake within connect_timeout={CONNECT_TIMEOUT:?}"));
        let (stream, datagram_socket) =
            timeout_at(deadline, self.open_stream()).await.map_err(build_timeout_error)??;
        let (reader, writer) = tokio::io::split(stream);
        let (welcomed, hello_time) = (self.connect_finished.notified(), Instant::now());
        let monitor = async {
            timeout_at(deadline, welcomed).await.map_err(build_timeout_error)?;
            self.connector.tls.handshake_times.lock().record_welcome(hello_time.elapsed());
            Err(self.monitor_node().await)
        };
        // Reading comes first, so that a stall of this process is not attributed to the node.
        tokio::select! {
            biased;
            result = self.read_stream(reader) => result,
            result = self.write_requests(writer, datagram_socket.as_ref().map(|shared| &*shared.socket)) => result,
            result = monitor => result,
        }
    }

    /// Performs the TLS handshake, and queues the hello.
    async fn open_stream(self: &Arc<Self>) -> io::Result<(TlsStream<TcpStream>, Option<Arc<DatagramSocket>>)> {
        let Connector { tls: Dialer { tls, datagram_sockets, traffic, handshake_times }, hello, .. } = &*self.connector;
        let server_name = format!("node-{}.vatline", self.node);
        let name = ServerName::try_from(server_name.clone()).expect("a valid DNS name");
        let dial_address = |address: String| {
            let (connector, name) = (TlsConnector::from(tls.clone()), name.clone());
            Box::pin(async move {
                let start_time = Instant::now();
                let socket = TcpStream::connect(address).await?;
                handshake_times.lock().record_tcp_handshake();
                socket.set_nodelay(true)?;
                // A kernel without the option only reports the progress of an upload later.
                #[cfg(target_os = "linux")]
                let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32);
                let result = connector.connect(name, socket).await;
                handshake_times.lock().record_tls_handshake(start_time.elapsed());
                result
            })
        };
        let address = self.get_address();
        let seed_address = self.seed_address.clone().filter(|seed_address| *seed_address != address);
        let (stream, _) = select_ok(seed_address.into_iter().chain([address]).map(dial_address)).await?;

        let ((socket, session), mut datagram_socket) = (stream.get_ref(), None);
        if session.alpn_protocol() == Some(ALPN_PROTOCOL) {
            vatline_link::configure_tcp_socket(socket);
            let link_id = self.node.0.into();
            // Without a UDP socket, the link stays on TCP.
            datagram_socket = datagram_sockets.register_link(socket.local_addr()?.ip(), link_id, self).ok();
            let side = Side::Dialer { tls: tls.clone(), server_name, address: socket.peer_addr()? };
            let config = PathConfig { link_id, side, max_segment_bytes: vatline_link::get_max_segment_bytes(socket) };
            self.state.lock().link = Some(Link::new(Instant::now().into(), config, traffic.clone()));
        }
        append_frame(&mut self.state.lock().output, hello);
        Ok((stream, datagram_socket))
    }

    async fn read_stream(&self, mut reader: impl AsyncRead + Unpin) -> Result<Infallible, ConnectionError> {
        let mut buffer = Vec::with_capacity(READ_BUFFER_BYTES);
        while reader.read_buf(&mut buffer).await? > 0 {
            let state = &mut *self.state.lock();
            match &mut state.link {
                Some(link) => link
                    .handle_stream_bytes(Instant::now().into(), &buffer, &mut state.input)
                    .map_err(io::Error::other)?,
                None => state.input.extend_from_slice(&buffer),
            }
            buffer.clear();
            self.dispatch_input(state)?;
            self.update_link_timer(state);
        }
        Err(ConnectionError::Transport("the node closed the connection".into()))
    }

    /// Takes a UDP packet that claims to be from the node.
    fn handle_packet(&self, source: SocketAddr, packet: &[u8]) {
        let state = &mut *self.state.lock();
        let Some(link) = &mut state.link else { return };
        let input_bytes = state.input.len();
        let result = match link.handle_packet(Instant::now().into(), source, packet, &mut state.input) {
            Ok(_) if state.input.len() > input_bytes => self.dispatch_input(state),
            Ok(_) => Ok(()),
            Err(error) => Err(io::Error::other(error).into()),
        };
        if let Err(error) = result {
            state.packet_error = Some(error);
            self.output_available.notify_one();
        }
        self.update_link_timer(state);
    }

    /// Wakes the writer, unless its timer will do so in time and is still needed.
    fn update_link_timer(&self, state: &mut State) {
        match (state.link_deadline, state.link.as_mut().and_then(Link::get_deadline)) {
            (None, None) => {}
            (Some(scheduled), Some(needed)) if scheduled <= needed => {}
            _ => self.output_available.notify_one(),
        }
    }

    fn dispatch_input(&self, state: &mut State) -> Result<(), ConnectionError> {
        if state.status == Status::Connecting {
            let Some((welcome, extension)) = take_frame::<Welcome>(&mut state.input)? else { return Ok(()) };
            state.features = extension.first().copied().unwrap_or(0);
            state.clock = postcard::from_bytes::<(u8, u64)>(&extension)
                .ok()
                .map(|(_, time_ms)| NodeClock::new(time_ms, Instant::now()));
            welcome.map_err(|failure| match failure.code {
                // The node cannot check the credential, and another may.
                ErrorCode::TimelineUnavailable => ConnectionError::Transport(failure.message),
                _ => ConnectionError::Rejected(failure),
            })?;
            state.last_error = None;
            self.connect_finished.notify_waiters();
        }
        state.status = Status::Ready;
        state.activity_count += 1;
        if let Some(link) = &mut state.link {
            state.sampler.stage_times[Stage::ResponseTransit] += link.take_transit_time();
        }
        let mut has_committed = false;
        while let Some((Response { request_id, body }, _)) = take_frame(&mut state.input)? {
            has_committed |= matches!(body, ResponseBody::Committed { .. });
            use ResponseBody::{Aborted, Committed, QueryResult};
            state
                .sampler
                .record_response(request_id, matches!(body, Committed { .. } | Aborted { .. } | QueryResult(_)));
            if let Some(clock) = &mut state.clock {
                clock.observe_response(request_id, &body);
            }
            if request_id == NOTIFICATION_REQUEST_ID
                && let ResponseBody::Topology(topology) = body
            {
                state.announced_topology.get_or_insert_default().nodes.extend(topology.nodes);
                self.output_available.notify_one();
            } else if let Some(sender) = state.pending.remove(&request_id) {
                // The caller may have received its answer from another node, or have timed out.
                let _ = sender.send(body);
            }
        }
        if !state.output.is_empty() && state.is_node_idle() {
            self.output_available.notify_one();
        }
        if has_committed {
            state.last_commit_time = Some(Instant::now());
        }
        if state.input.is_empty() && state.input.try_reclaim(WRITE_CHUNK_BYTES) {
            // Releases the memory of a large response.
            state.input = BytesMut::new();
        }
        Ok(())
    }

    async fn write_requests(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        datagram_socket: Option<&UdpSocket>,
    ) -> Result<Infallible, ConnectionError> {
        let (mut output, mut stream_output, mut packets) = (Vec::new(), Vec::new(), Vec::new());
        let (mut timer, mut pacer) = (pin!(sleep(Duration::ZERO)), WritePacer::default());
        loop {
            let mut write_time = None;
            let topology = {
                let mut state = self.state.lock();
                if !state.output.is_empty() {
                    let now = Instant::now().into();
                    write_time = pacer.get_write_time(now).filter(|_| {
                        !state.is_node_idle() && !vatline_link::experiment::Switch::NoClientPacing.is_enabled()
                    });
                    if write_time.is_none() {
                        pacer.record_write(now, state.link.as_ref().map_or(Duration::ZERO, Link::get_queueing_delay));
                        std::mem::swap(&mut output, &mut state.output);
                        state.unsent_request_count = 0;
                        state.sampler.record_write(now);
                    }
                }
                state.packet_error.take().map_or(Ok(()), Err)?;
                state.announced_topology.take()
            };
            if let Some(topology) = topology {
                self.router.upgrade().inspect(|router| router.apply_nodes(topology.nodes));
            }
            // The link can have something to send without new requests.
            for chunk in output.chunks(WRITE_CHUNK_BYTES).chain(output.is_empty().then_some(&[][..])) {
                {
                    let state = &mut *self.state.lock();
                    if let Some(link) = &mut state.link {
                        let queue_packet = |_, destination, packet: &[u8]| packets.push((destination, packet.to_vec()));
                        link.transmit(Instant::now().into(), chunk, &mut stream_output, queue_packet);
                        state.link_deadline = link.get_deadline();
                    } else {
                        stream_output.extend_from_slice(chunk);
                    }
                }
                for (destination, packet) in packets.drain(..) {
                    // The link treats a failure as a lost packet.
                    if let Some(socket) = datagram_socket {
                        let _ = socket.send_to(&packet, destination).await;
                    }
                }
                for part in stream_output.chunks(MAX_UNSENT_BYTES) {
                    writer.write_all(part).await?;
                    writer.flush().await?;
                    if part.len() == MAX_UNSENT_BYTES {
                        self.state.lock().activity_count += 1;
                    }
                }
                stream_output.clear();
            }
            output.clear();
            output.shrink_to(WRITE_CHUNK_BYTES);
            let deadline = self.state.lock().link_deadline.into_iter().chain(write_time).min();
            deadline.inspect(|&deadline| timer.as_mut().reset(deadline.into()));
            tokio::select! {
                biased;
                () = self.output_available.notified() => {}
                () = &mut timer, if deadline.is_some() => {}
            }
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
            self.refresh_clock(&mut self.state.lock(), Instant::now());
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

/// Removes and decodes the first frame of `input`, if it is complete. Also returns the bytes after its body.
fn take_frame<Body: DeserializeOwned>(input: &mut BytesMut) -> io::Result<Option<(Body, Vec<u8>)>> {
    let Some(length) = get_frame_length(input) else { return Ok(None) };
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("frame of length={length} exceeds max_frame_bytes={MAX_FRAME_BYTES}")));
    }
    let Some(frame) = input[FRAME_HEADER_BYTES..].get(..length) else { return Ok(None) };
    let (body, remaining) =
        postcard::take_from_bytes(frame).map_err(|cause| io::Error::other(format!("malformed frame: {cause}")))?;
    let extension = remaining.to_vec();
    input.advance(FRAME_HEADER_BYTES + length);
    Ok(Some((body, extension)))
}
