//! The node's port: peer and client connections on one `mio` event loop.
//!
//! One iteration is [`Transport::wait`], [`Transport::receive`], any number of sends, and [`Transport::flush`]. An
//! accepted connection that presents a node certificate is a peer; any other is a client. With peers and the Rust
//! client, a connection is a [`vatline_link::Link`], which also uses the UDP port of the same number.
//!
//! # Invariants
//! - No call blocks, except `wait`.
//! - Every buffer has a maximum. A frame for a peer that is too far behind is dropped whole, which the protocols treat
//!   as message loss. A client that does not read its responses is not read either, and is finally disconnected.
//! - An error closes only the connection on which it occurred.
//! - Each iteration serves every ready peer, and clients round-robin within a time budget, so that no client can delay
//!   heartbeats or starve another client.

mod clients;
mod datagrams;
mod deadlines;
mod forwarding;
mod peers;
mod renewal;
mod resolver;
mod stream;
mod sweep;
#[cfg(test)]
mod tests;
mod watch_results;

use std::{
    collections::VecDeque,
    io, mem,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{
    Events, Interest, Poll, Token, Waker,
    net::{TcpListener, TcpStream},
};
use slab::Slab;
use vatline_link::{PacketKind, Side};
use vatline_model::{
    ClusterVersion, ConnectionId, NodeId,
    admin::{
        server::TransportReport,
        stage_times::{Stage, StageTimes},
    },
    client::Request,
};

pub use self::clients::CONNECTION_STATE_BYTES;
use self::{
    datagrams::{DATAGRAM_TOKEN, Datagrams},
    forwarding::Forwarding,
    peers::PeerTable,
    renewal::Renewal,
    resolver::Resolver,
    stream::{FramedStream, StreamError},
    sweep::set_keepalive_interval,
    watch_results::WatchResults,
};
use crate::{
    certificates::NodeTls, config::NetworkConfig, credential::CredentialDigest, process::get_connection_quota,
    stage_queue::StageQueue, stored_version::StoredVersion,
};

const LISTENER_TOKEN: Token = Token(usize::MAX);
const WAKER_TOKEN: Token = Token(usize::MAX - 1);
/// The low bits of a [`ConnectionId`] are the index in the connection table, and the others count connections.
const INDEX_BITS: u32 = 24;

/// The granularity of the transport's own timeouts.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// From the TCP connection to the first frame.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HELLO_BYTES: usize = 4096;
/// The most that one connection reads per iteration.
const READ_BYTES: usize = 256 << 10;
/// The time per iteration for clients and handshakes, after which they yield to peers, timers and the flush.
const CLIENT_TIME_BUDGET: Duration = Duration::from_millis(2);
const MAX_ACCEPTS_PER_ITERATION: usize = 16;

/// Receives what the transport reads.
pub trait Handler {
    /// An error closes the connection.
    fn handle_peer_frame(&mut self, now: Instant, peer: NodeId, frame: &[u8]) -> Result<(), String>;
    fn handle_peer_event(&mut self, now: Instant, peer: NodeId, event: PeerEvent);
    fn handle_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        request: Request,
    );
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    Connected,
    /// The peer closed, reset or refused the connection, so its process has probably ended.
    Reset,
    /// The connection timed out or failed for another reason. Frames may have been lost.
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// Accepted, and waiting for the first frame.
    Accepted,
    /// Dialed, and waiting for the first frame.
    Dialing(NodeId),
    Peer(NodeId),
    Client {
        /// It is the HTTP gateway of a node.
        is_gateway: bool,
    },
}

struct Connection {
    id: ConnectionId,
    role: Role,
    /// That of the credential which an operator has presented.
    operator_digest: Option<CredentialDigest>,
    stream: FramedStream,
    remote_address: SocketAddr,
    created_at: Instant,
    last_received_at: Instant,
    link_deadline: Option<Instant>,
    /// Set while a peer's datagrams report bytes on TCP that have not arrived. Any byte from TCP clears it.
    tcp_input_deadline: Option<Instant>,
    is_queued_for_read: bool,
    is_queued_for_write: bool,
    /// It is in [`Transport::recently_read`].
    is_recently_read: bool,
    keepalive_interval: Duration,
    /// The cluster version that has been sent to a peer.
    announced_version: ClusterVersion,
    /// The first flush that has not written all frames for a peer.
    backlog_start: Option<Instant>,
}

pub struct Transport {
    node: NodeId,
    stored_version: Arc<StoredVersion>,
    config: NetworkConfig,
    tls: NodeTls,
    operator_digests: Vec<CredentialDigest>,
    gateway_digests: Vec<CredentialDigest>,
    /// See [`Self::take_unknown_operator`].
    unknown_operators: Vec<ConnectionId>,
    renewal: Renewal,
    forwarding: Forwarding,
    watch_results: WatchResults,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    listener: TcpListener,
    is_listener_ready: bool,
    datagrams: Datagrams,
    /// Set at `max_connection_count` and after a failed `accept`. The next sweep retries.
    is_accept_suspended: bool,
    connections: Slab<Connection>,
    /// At this size of `connections`, new ones wait in the listener's backlog.
    max_connection_count: usize,
    connection_sequence: u64,
    peers: PeerTable,
    resolver: Resolver,
    readable_peers: VecDeque<ConnectionId>,
    readable_clients: VecDeque<ConnectionId>,
    writable: Vec<ConnectionId>,
    writable_clients: Vec<ConnectionId>,
    next_client_write_at: Instant,
    /// The connections for which the kernel may stop delaying acknowledgements.
    recently_read: Vec<ConnectionId>,
    /// Events that [`Self::receive`] has yet to deliver.
    peer_events: Vec<(NodeId, PeerEvent)>,
    scratch: Box<[u8]>,
    /// The time at which the current phase of the iteration began.
    now: Instant,
    deadline_clock: deadlines::DeadlineClock,
    last_sweep_at: Instant,
    last_buffer_release_at: Instant,
    report: TransportReport,
    pub stage_times: StageTimes,
    /// The responses since the last flush.
    new_response_count: usize,
    unsent_responses: StageQueue,
}

fn get_index(id: ConnectionId) -> usize {
    (id.0 & ((1 << INDEX_BITS) - 1)) as usize
}

impl Transport {
    pub fn new(
        node: NodeId,
        listener: std::net::TcpListener,
        tls: NodeTls,
        operator_digests: Vec<CredentialDigest>,
        mut config: NetworkConfig,
        stored_version: Arc<StoredVersion>,
    ) -> io::Result<Self> {
        let quota = get_connection_quota();
        config.max_client_connections = config.max_client_connections.min(quota as u64);
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let now = Instant::now();
        Ok(Self {
            node,
            stored_version,
            config,
            tls,
            operator_digests,
            gateway_digests: Vec::new(),
            unknown_operators: Vec::new(),
            renewal: Renewal::default(),
            forwarding: Forwarding::new(),
            watch_results: WatchResults::new(now),
            datagrams: Datagrams::bind(listener.local_addr()?, poll.registry()),
            poll,
            events: Events::with_capacity(1024),
            resolver: Resolver::new(waker.clone()),
            waker,
            listener,
            is_listener_ready: false,
            is_accept_suspended: false,
            connections: Slab::new(),
            max_connection_count: 2 * quota,
            connection_sequence: 0,
            peers: PeerTable::new(node),
            readable_peers: VecDeque::new(),
            readable_clients: VecDeque::new(),
            writable: Vec::new(),
            writable_clients: Vec::new(),
            next_client_write_at: now,
            recently_read: Vec::new(),
            peer_events: Vec::new(),
            scratch: vec![0; READ_BYTES].into(),
            now,
            deadline_clock: deadlines::DeadlineClock::new(now),
            last_sweep_at: now,
            last_buffer_release_at: now,
            report: TransportReport::default(),
            stage_times: StageTimes::default(),
            new_response_count: 0,
            unsent_responses: StageQueue::default(),
        })
    }

    /// Returns the waker with which other threads end [`Self::wait`].
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn get_report(&self) -> &TransportReport {
        &self.report
    }

    /// Blocks until a socket is ready, the waker is used or `timeout` has passed, unless work is left over.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let has_work = !self.readable_peers.is_empty()
            || !self.readable_clients.is_empty()
            || !self.writable.is_empty()
            || self.datagrams.is_readable
            || !self.peer_events.is_empty()
            || (self.is_listener_ready && !self.is_accept_suspended);
        let mut timeout = if has_work { Duration::ZERO } else { timeout.min(SWEEP_INTERVAL) };
        if !self.writable_clients.is_empty() {
            timeout = timeout.min(self.next_client_write_at.saturating_duration_since(Instant::now()));
        }
        let link_deadline = self.datagrams.timers.first().map(|(deadline, _)| *deadline);
        for deadline in link_deadline.into_iter().chain(self.watch_results.get_deadline()) {
            timeout = timeout.min(deadline.saturating_duration_since(Instant::now()));
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.report.loop_iterations_total += 1,
        }

        let events = mem::replace(&mut self.events, Events::with_capacity(0));
        for event in &events {
            match event.token() {
                LISTENER_TOKEN => self.is_listener_ready = true,
                DATAGRAM_TOKEN => self.datagrams.is_readable = true,
                WAKER_TOKEN => {}
                Token(id) => {
                    let id = ConnectionId(id as u64);
                    let Some(connection) = self.find_connection(id) else { continue };
                    connection.stream.handle_readiness(event);
                    self.queue_read(id);
                    self.queue_write(id);
                }
            }
        }
        self.events = events;
        Ok(())
    }

    /// Reads the ready connections, runs the transport's timeouts, and passes all resulting events to `handler`.
    pub fn receive(&mut self, handler: &mut impl Handler) {
        self.now = Instant::now();
        self.deliver_peer_events(handler);
        while let Some(resolution) = self.resolver.poll_resolution() {
            self.handle_resolution(resolution);
        }
        self.accept_connections();
        self.receive_packets();

        for _ in 0..self.readable_peers.len() {
            let id = self.readable_peers.pop_front().expect("the length was counted");
            self.read_connection(id, handler);
        }
        if !self.readable_clients.is_empty() {
            self.now = Instant::now();
            let deadline = self.now + CLIENT_TIME_BUDGET;
            while self.now < deadline
                && let Some(id) = self.readable_clients.pop_front()
            {
                self.read_connection(id, handler);
                self.now = Instant::now();
            }
        }
        self.fire_link_timers();
        if self.now >= self.last_sweep_at + SWEEP_INTERVAL {
            self.sweep();
            self.interrupt_forwarded_requests(None);
        }
        self.deliver_peer_events(handler);
    }

    /// Writes each connection that has output, normally with one system call.
    pub fn flush(&mut self) {
        self.flush_paced(Instant::now(), Duration::ZERO);
    }

    /// Like [`Self::flush`], except that clients are written at most once per `client_interval`.
    pub fn flush_paced(&mut self, now: Instant, client_interval: Duration) {
        self.send_watch_results(now);
        self.next_client_write_at = self.next_client_write_at.min(now + client_interval);
        self.unsent_responses.add_items(now, mem::take(&mut self.new_response_count));
        let is_writing_clients = now >= self.next_client_write_at && !self.writable_clients.is_empty();
        if is_writing_clients {
            self.next_client_write_at = now + client_interval;
            self.writable.append(&mut self.writable_clients);
        }
        let mut writable = mem::take(&mut self.writable);
        // A write can take 100 µs or more, so bare acknowledgements go last.
        writable.retain(|&id| {
            let has_frames = self.find_connection(id).is_some_and(|connection| !connection.stream.output.is_empty());
            if has_frames {
                self.write_connection(id, now);
            }
            !has_frames
        });
        if is_writing_clients {
            self.stage_times[Stage::ResponseWrite] += self.unsent_responses.finish_items(Instant::now());
        }
        writable.drain(..).for_each(|id| self.write_connection(id, now));
        writable.append(&mut self.writable);
        self.writable = writable;
    }

    fn write_connection(&mut self, id: ConnectionId, flushed_at: Instant) {
        let Self { connections, datagrams, report, stage_times, .. } = self;
        let Some(connection) = connections.get_mut(get_index(id)).filter(|connection| connection.id == id) else {
            return;
        };
        connection.is_queued_for_write = false;
        let (now, queued_bytes) = (Instant::now(), connection.stream.output.len());
        let result = connection.stream.write_socket(now, |kind, destination, packet| {
            // The link treats a failure as a lost packet.
            if datagrams.socket.as_ref().is_some_and(|socket| socket.send_to(packet, destination).is_ok()) {
                report.socket_writes_total += 1;
                report.sent_bytes_total += packet.len() as u64;
                match kind {
                    PacketKind::Data => report.udp_data_packets_total += 1,
                    PacketKind::Control => report.udp_control_packets_total += 1,
                    PacketKind::Repair => report.udp_repair_packets_total += 1,
                }
            }
        });
        if let Role::Peer(_) = connection.role {
            let (queued_at, remaining_bytes) =
                (connection.backlog_start.unwrap_or(flushed_at), connection.stream.output.len());
            stage_times[Stage::FrameWrite].record_items(queued_bytes - remaining_bytes, now - queued_at);
            connection.backlog_start = (remaining_bytes > 0).then_some(queued_at);
        }
        match result {
            Ok(byte_count) => {
                report.socket_writes_total += u64::from(byte_count > 0);
                report.sent_bytes_total += byte_count as u64;
                // A client that was not read because of its backlog may be readable again.
                self.queue_read(id);
                self.schedule_link(id);
            }
            Err(error) => self.close_connection(id, &error),
        }
    }

    fn find_connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections.get_mut(get_index(id)).filter(|connection| connection.id == id)
    }

    fn queue_read(&mut self, id: ConnectionId) {
        let Some(connection) = self.find_connection(id) else { return };
        if connection.is_queued_for_read || !connection.stream.has_input() || clients::is_backlogged(connection) {
            return;
        }
        connection.is_queued_for_read = true;
        match connection.role {
            Role::Peer(_) => self.readable_peers.push_back(id),
            Role::Accepted | Role::Dialing(_) | Role::Client { .. } => self.readable_clients.push_back(id),
        }
    }

    fn queue_write(&mut self, id: ConnectionId) {
        let Some(connection) = self.find_connection(id) else { return };
        if !connection.is_queued_for_write && connection.stream.has_output() {
            connection.is_queued_for_write = true;
            match connection.role {
                Role::Client { .. } => self.writable_clients.push(id),
                Role::Accepted | Role::Dialing(_) | Role::Peer(_) => self.writable.push(id),
            }
        }
    }

    fn deliver_peer_events(&mut self, handler: &mut impl Handler) {
        for (peer, event) in mem::take(&mut self.peer_events) {
            // A new connection can replace one that only the peer has seen fail, and on which it has lost responses.
            self.interrupt_forwarded_requests(Some(peer));
            handler.handle_peer_event(self.now, peer, event);
        }
    }

    fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            self.is_accept_suspended |= self.connections.len() >= self.max_connection_count;
            if !self.is_listener_ready || self.is_accept_suspended {
                return;
            }
            match self.listener.accept() {
                Ok((socket, remote_address)) => {
                    let side = Side::Acceptor { tls: self.tls.acceptor.clone() };
                    let result = rustls::ServerConnection::new(self.tls.acceptor.clone())
                        .map_err(StreamError::from)
                        .and_then(|tls| self.add_connection(socket, remote_address, tls.into(), side, Role::Accepted));
                    if let Err(error) = result {
                        tracing::debug!(%remote_address, %error, "cannot set up an accepted connection");
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_listener_ready = false,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, connection_count = self.connections.len(), "cannot accept a connection");
                    self.is_accept_suspended = true;
                }
            }
        }
    }

    fn add_connection(
        &mut self,
        mut socket: TcpStream,
        remote_address: SocketAddr,
        tls: rustls::Connection,
        side: Side,
        role: Role,
    ) -> Result<ConnectionId, StreamError> {
        socket.set_nodelay(true)?;
        set_keepalive_interval(&socket, self.config.keepalive_interval)?;

        self.connection_sequence += 1;
        let id = ConnectionId(self.connection_sequence << INDEX_BITS | self.connections.vacant_key() as u64);
        self.poll.registry().register(&mut socket, Token(id.0 as usize), Interest::READABLE | Interest::WRITABLE)?;
        self.connections.insert(Connection {
            id,
            role,
            stream: FramedStream::new(socket, tls, id.0, side, self.datagrams.traffic.clone()),
            operator_digest: None,
            remote_address,
            created_at: self.now,
            last_received_at: self.now,
            link_deadline: None,
            tcp_input_deadline: None,
            is_queued_for_read: false,
            is_queued_for_write: false,
            is_recently_read: false,
            announced_version: ClusterVersion::FIRST,
            backlog_start: None,
            keepalive_interval: self.config.keepalive_interval,
        });
        Ok(id)
    }

    fn read_connection(&mut self, id: ConnectionId, handler: &mut impl Handler) {
        let Some(connection) = self.find_connection(id) else { return };
        connection.is_queued_for_read = false;
        match self.dispatch_input(id, handler) {
            Ok(()) => {
                self.queue_read(id);
                self.queue_write(id);
                self.schedule_link(id);
            }
            Err(error) => self.close_connection(id, &error),
        }
    }

    fn dispatch_input(&mut self, id: ConnectionId, handler: &mut impl Handler) -> Result<(), StreamError> {
        let connection = &mut self.connections[get_index(id)];
        let is_reading_socket = !connection.stream.has_frame();
        if is_reading_socket {
            let byte_count = connection.stream.read_socket(self.now, &mut self.scratch)?;
            if byte_count == 0 {
                return Ok(());
            }
            (connection.last_received_at, connection.tcp_input_deadline) = (self.now, None);
            if !mem::replace(&mut connection.is_recently_read, true) {
                self.recently_read.push(id);
            }
            self.report.socket_reads_total += 1;
            self.report.received_bytes_total += byte_count as u64;
        }
        if let Some(link) = &mut connection.stream.link {
            let stage = if let Role::Peer(_) = connection.role { Stage::FrameTransit } else { Stage::RequestTransit };
            self.stage_times[stage] += link.take_transit_time();
        }
        match connection.role {
            Role::Peer(peer) => self.dispatch_peer_frames(id, peer, is_reading_socket, handler),
            Role::Client { .. } => self.dispatch_requests(id, handler),
            Role::Accepted | Role::Dialing(_) if connection.stream.tls.is_handshaking() => Ok(()),
            Role::Accepted if connection.stream.tls.peer_certificates().is_none() => self.receive_client_hello(id),
            Role::Accepted | Role::Dialing(_) => self.receive_peer_hello(id).map(|()| self.offer_datagrams(id)),
        }
    }

    fn close_connection(&mut self, id: ConnectionId, error: &StreamError) {
        if self.find_connection(id).is_none() {
            return;
        }
        let connection = self.connections.remove(get_index(id));
        let remote_address = connection.remote_address;
        if !matches!(error, StreamError::Closed | StreamError::Io(_)) {
            self.report.connection_errors_total += 1;
            tracing::warn!(%remote_address, %error, "closing a connection");
        }
        match connection.role {
            Role::Accepted => {}
            Role::Dialing(peer) | Role::Peer(peer) => self.handle_peer_close(peer, &connection, error),
            Role::Client { is_gateway, .. } => self.report.client_connection_count -= u64::from(!is_gateway),
        }
        if !matches!(error, StreamError::Io(_)) {
            connection.stream.close();
        }
    }
}

fn build_timeout_error(name: &str, timeout: Duration) -> StreamError {
    io::Error::new(io::ErrorKind::TimedOut, format!("no answer within {name}={timeout:?}")).into()
}
