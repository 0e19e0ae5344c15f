//! Connections to other nodes.
//!
//! After the mutual TLS handshake each side sends a [`PeerHello`]. Every later frame belongs to the node, except that
//! an empty frame only shows that the connection is alive.
//!
//! - **Cluster version.** The hello has the sender's version, and a later one precedes the sender's next frame.
//! - **One connection per pair.** Either side dials on demand. If both did, or one replaced a connection that the other
//!   still holds, the lower id sends on the newest and the higher id follows it. The other falls silent and is closed.
//! - **Half-open connections.** A node that receives bytes after [`SILENCE_THRESHOLD`] without sending answers at its
//!   next sweep, unless it has sent a frame by then. So a node that sends after hearing nothing for that long can
//!   expect bytes, and replaces the connection if none arrive within `peer_timeout`. Requests that are answered, idle
//!   connections, and datagrams, which the link acknowledges, cost no frame.
//! - **Dead TCP beside working UDP.** Each datagram reports how much its sender has put on TCP. A node that lacks some of
//!   that replaces the connection if TCP delivers no byte within `peer_timeout`, whatever else arrives.
//! - **Warm mesh.** In the background each node dials its half of the pairs, at `warm_connections_per_second`.

use std::{
    io, mem,
    net::SocketAddr,
    time::{Duration, Instant},
};

use mio::net::TcpStream;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_link::Side;
use vatline_model::{ClusterVersion, ConnectionId, NodeId};

use super::{
    Connection, HANDSHAKE_TIMEOUT, Handler, MAX_HELLO_BYTES, PeerEvent, Role, StreamError, Transport,
    build_timeout_error, get_index, resolver::Resolution, stream::FrameQueue,
};
use crate::{
    certificates::{get_server_name, verify_node_name},
    stored_version::StoredVersion,
};

/// Excludes the releases up to 0.5.0. A change that allows a rolling upgrade belongs to a [`ClusterVersion`] instead.
const PEER_PROTOCOL_VERSION: u32 = 5;
/// The first byte of a frame that has the sender's new [`ClusterVersion`].
const VERSION_FRAME_TAG: u8 = 240;
pub const MAX_PEER_FRAME_BYTES: usize = 256 << 20;
/// Frames for a peer with this many unsent bytes are dropped.
pub(super) const MAX_QUEUED_BYTES: usize = 32 << 20;
const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// The minimum delay before a failed peer is dialed again only to warm the mesh.
const WARM_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A failed dial repeats a name resolution that is older than this.
const RESOLUTION_LIFETIME: Duration = Duration::from_secs(5);

/// Every release must be able to decode it: append only.
#[derive(Serialize, Deserialize)]
struct PeerHello {
    protocol_version: u32,
    node: NodeId,
    cluster_version: ClusterVersion,
}

struct Peer {
    /// `host:port`. `None` for a node that connected before the directory named it.
    address: Option<String>,
    /// `address`, and the others at which the node may be.
    candidate_addresses: Vec<String>,
    candidate_index: usize,
    /// The dials that have failed since `address` was selected.
    address_failure_count: usize,
    socket_addresses: Vec<SocketAddr>,
    /// `None` if the address is a literal, or has not been resolved.
    resolved_at: Option<Instant>,
    is_resolving: bool,
    /// The connection on which frames are sent.
    active: Option<ConnectionId>,
    /// Established connections that are only read.
    duplicates: Vec<ConnectionId>,
    dialing: Option<ConnectionId>,
    /// One dial may start although there is an `active` connection.
    is_replacing: bool,
    /// Frames that wait for a connection. A failed dial drops them.
    pending: FrameQueue,
    failure_count: u32,
    next_dial_at: Instant,
    next_warm_at: Instant,
    last_sent_at: Instant,
    last_received_at: Instant,
    reply_deadline: Option<Instant>,
    is_reply_due: bool,
}

pub(super) struct PeerTable {
    peers: FxHashMap<NodeId, Peer>,
    /// The number of background dials that the rate limit allows now.
    warm_dial_budget: f64,
    random: SmallRng,
}

impl PeerTable {
    pub fn new(node: NodeId) -> Self {
        Self { peers: FxHashMap::default(), warm_dial_budget: 0.0, random: SmallRng::seed_from_u64(node.0.into()) }
    }

    pub fn record_input(&mut self, node: NodeId, now: Instant) {
        let peer = self.get_or_insert(node, now);
        (peer.last_received_at, peer.reply_deadline) = (now, None);
    }

    fn get_or_insert(&mut self, node: NodeId, now: Instant) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            address: None,
            candidate_addresses: Vec::new(),
            candidate_index: 0,
            address_failure_count: 0,
            socket_addresses: Vec::new(),
            resolved_at: None,
            is_resolving: false,
            active: None,
            duplicates: Vec::new(),
            dialing: None,
            is_replacing: false,
            pending: FrameQueue::default(),
            failure_count: 0,
            next_dial_at: now,
            next_warm_at: now,
            last_sent_at: now,
            last_received_at: now,
            reply_deadline: None,
            is_reply_due: false,
        })
    }
}

impl Peer {
    fn select_address(&mut self, candidate_index: usize) {
        self.address = self.candidate_addresses.get(candidate_index).cloned();
        self.socket_addresses = self.address.iter().filter_map(|address| address.parse().ok()).collect();
        (self.candidate_index, self.address_failure_count, self.resolved_at) = (candidate_index, 0, None);
    }

    fn can_dial(&self, now: Instant) -> bool {
        (self.active.is_none() || self.is_replacing)
            && self.dialing.is_none()
            && self.address.is_some()
            && !(self.is_resolving && self.socket_addresses.is_empty())
            && now >= self.next_dial_at
    }

    fn activate(&mut self, id: ConnectionId) {
        self.duplicates.retain(|&duplicate| duplicate != id);
        self.duplicates.extend(self.active.replace(id));
    }
}

impl Connection {
    /// Returns the queue for frames in the formats of `version`.
    fn prepare_peer_output(&mut self, version: ClusterVersion) -> &mut FrameQueue {
        if mem::replace(&mut self.announced_version, version) < version {
            self.stream.output.push_message(&(VERSION_FRAME_TAG, version));
        }
        &mut self.stream.output
    }
}

fn adopt_version(stored_version: &StoredVersion, peer: NodeId, version: ClusterVersion) -> Result<(), StreamError> {
    let describe_error =
        |error| StreamError::Protocol(format!("cannot adopt the version of node_id={peer}: {error:#}"));
    stored_version.raise_version(version).map(drop).map_err(describe_error)
}

/// Returns true for exactly one node of each pair, and for about half of every node's pairs.
pub(super) fn is_warming_side(node: NodeId, peer: NodeId) -> bool {
    (node < peer) == (node.0 ^ peer.0).is_multiple_of(2)
}

impl Transport {
    /// Replaces the addresses of the other nodes. A node that is not listed is no longer dialed, and one that is listed
    /// more than once is dialed at each address in turn.
    pub fn set_peers<'a>(&mut self, addresses: impl IntoIterator<Item = (NodeId, &'a str)>) {
        let mut candidates_by_node = FxHashMap::<NodeId, Vec<String>>::default();
        for (node, address) in addresses.into_iter().filter(|&(node, _)| node != self.node) {
            self.peers.get_or_insert(node, self.now);
            let candidates = candidates_by_node.entry(node).or_default();
            candidates.extend(candidates.iter().all(|listed| listed != address).then(|| address.to_owned()));
        }
        for (node, peer) in &mut self.peers.peers {
            let candidates = candidates_by_node.remove(node).unwrap_or_default();
            if peer.candidate_addresses != candidates {
                peer.candidate_addresses = candidates;
                peer.select_address(0);
            }
        }
    }

    /// Returns `None` if there is no connection to `node`.
    pub(super) fn get_queued_bytes(&self, node: NodeId) -> Option<usize> {
        Some(self.connections[get_index(self.peers.peers.get(&node)?.active?)].stream.output.len())
    }

    /// Queues `frame`, and dials `node` if necessary. The frame is lost if the connection fails or is too far behind.
    pub fn send_frame(&mut self, node: NodeId, frame: &[u8]) {
        self.send_prefixed_frame(node, &[], frame);
    }

    /// Like [`Self::send_frame`], for the concatenation of `prefix` and `frame`.
    pub fn send_prefixed_frame(&mut self, node: NodeId, prefix: &[u8], frame: &[u8]) {
        let now = self.now;
        let peer = self.peers.get_or_insert(node, now);
        let queue = match peer.active {
            Some(id) => self.connections[get_index(id)].prepare_peer_output(self.stored_version.get_version()),
            None => &mut peer.pending,
        };
        if queue.len() >= MAX_QUEUED_BYTES || prefix.len() + frame.len() > MAX_PEER_FRAME_BYTES {
            self.report.peer_frames_dropped_total += 1;
        } else {
            queue.push_frame(prefix, frame);
            self.report.peer_frames_sent_total += 1;
        }
        if let Some(id) = peer.active {
            peer.last_sent_at = now;
            peer.is_reply_due = false;
            if !frame.is_empty() && now - peer.last_received_at >= SILENCE_THRESHOLD {
                peer.reply_deadline.get_or_insert(now + self.config.peer_timeout);
            }
            self.queue_write(id);
        } else if peer.can_dial(now) {
            self.dial_peer(node);
        }
    }

    /// Dials `node` if `id` is still the connection on which frames are sent. It remains that until the dial succeeds.
    pub(super) fn replace_peer_connection(&mut self, node: NodeId, id: ConnectionId) {
        let peer = self.peers.get_or_insert(node, self.now);
        if peer.active == Some(id) && peer.dialing.is_none() && peer.address.is_some() {
            peer.is_replacing = true;
            self.dial_peer(node);
        }
    }

    fn dial_peer(&mut self, node: NodeId) {
        if let Err(error) = self.start_dial(node) {
            self.handle_dial_failure(node, &error);
        }
    }

    fn start_dial(&mut self, node: NodeId) -> Result<(), StreamError> {
        let peer = self.peers.get_or_insert(node, self.now);
        let is_stale =
            peer.failure_count > 0 && peer.resolved_at.is_some_and(|at| self.now - at >= RESOLUTION_LIFETIME);
        if !peer.is_resolving && (peer.socket_addresses.is_empty() || is_stale) {
            self.resolver.start_resolution(node, peer.address.clone().expect("can_dial checked the address"))?;
            peer.is_resolving = true;
        }
        let Some(&address) = peer.socket_addresses.first() else { return Ok(()) };
        peer.is_replacing = false;

        let tls = rustls::ClientConnection::new(self.tls.connector.clone(), get_server_name(node))?;
        let side = Side::Dialer {
            tls: self.tls.connector.clone(),
            server_name: get_server_name(node).to_str().into(),
            address,
        };
        let id = self.add_connection(TcpStream::connect(address)?, address, tls.into(), side, Role::Dialing(node))?;
        self.peers.get_or_insert(node, self.now).dialing = Some(id);
        self.queue_hello(id);
        Ok(())
    }

    fn queue_hello(&mut self, id: ConnectionId) {
        let cluster_version = self.stored_version.get_version();
        let hello = PeerHello { protocol_version: PEER_PROTOCOL_VERSION, node: self.node, cluster_version };
        self.connections[get_index(id)].announced_version = cluster_version;
        self.connections[get_index(id)].stream.output.push_message(&hello);
    }

    pub(super) fn handle_resolution(&mut self, Resolution { node, address, result }: Resolution) {
        let peer = self.peers.get_or_insert(node, self.now);
        peer.is_resolving = false;
        if peer.address.as_ref() != Some(&address) {
            return;
        }
        peer.resolved_at = Some(self.now);
        let is_dial_waiting = peer.socket_addresses.is_empty();
        match result {
            Ok(socket_addresses) => {
                peer.socket_addresses = socket_addresses;
                if is_dial_waiting && peer.can_dial(self.now) {
                    self.dial_peer(node);
                }
            }
            Err(error) if is_dial_waiting => {
                self.handle_dial_failure(node, &io::Error::other(format!("cannot resolve {address}: {error}")).into());
            }
            Err(error) => tracing::debug!(%node, address, %error, "keeping the last resolved address"),
        }
    }

    pub(super) fn receive_peer_hello(&mut self, id: ConnectionId) -> Result<(), StreamError> {
        let connection = &mut self.connections[get_index(id)];
        let Some(frame) = connection.stream.peek_frame(MAX_HELLO_BYTES)? else { return Ok(()) };
        let describe_error = |error| StreamError::Protocol(format!("malformed peer hello: {error}"));
        let (protocol_version, node): (u32, NodeId) = postcard::from_bytes(frame).map_err(describe_error)?;
        if protocol_version != PEER_PROTOCOL_VERSION {
            return Err(StreamError::Protocol(format!(
                "node_id={node} has peer_protocol_version={protocol_version}, expected {PEER_PROTOCOL_VERSION}; these releases \
                 cannot share a cluster, so stop all nodes and start them with the newer one"
            )));
        }
        let PeerHello { cluster_version, .. } = postcard::from_bytes(frame).map_err(describe_error)?;
        connection.stream.consume_frame();
        let is_dialed = matches!(connection.role, Role::Dialing(_));
        if node == self.node || (is_dialed && connection.role != Role::Dialing(node)) {
            return Err(StreamError::Protocol(format!("unexpected node_id={node} in a peer hello")));
        }
        verify_node_name(&connection.stream.tls.peer_certificates().expect("a peer has a certificate")[0], node)?;
        adopt_version(&self.stored_version, node, cluster_version)?;
        connection.role = Role::Peer(node);
        if !is_dialed {
            self.queue_hello(id);
        }
        self.report.peer_connection_count += 1;
        self.report.connections_established_total += 1;

        let peer = self.peers.get_or_insert(node, self.now);
        if peer.failure_count > 0 {
            tracing::debug!(peer = %node, "reconnected to a peer");
        }
        peer.dialing.take_if(|dialing| *dialing == id);
        peer.activate(id);
        peer.failure_count = 0;
        peer.reply_deadline = None;
        peer.last_received_at = self.now;
        self.connections[get_index(id)]
            .prepare_peer_output(self.stored_version.get_version())
            .append(mem::take(&mut peer.pending));
        self.peer_events.push((node, PeerEvent::Connected));
        Ok(())
    }

    pub(super) fn dispatch_peer_frames(
        &mut self,
        id: ConnectionId,
        node: NodeId,
        is_from_tcp: bool,
        handler: &mut impl Handler,
    ) -> Result<(), StreamError> {
        let stream = &mut self.connections[get_index(id)].stream;
        // An acknowledgement of the link or a closing alert does not show on which connection the peer sends.
        let (has_frame, mut has_node_bytes) = (stream.has_frame(), false);
        let mut forwarding_messages = Vec::new();
        while let Some(frame) = stream.peek_frame(MAX_PEER_FRAME_BYTES)? {
            if !frame.is_empty() {
                has_node_bytes = true;
                self.report.peer_frames_received_total += 1;
                let result = match frame {
                    [VERSION_FRAME_TAG, body @ ..] => {
                        let version = super::stream::decode_message(body).map_err(StreamError::Protocol)?;
                        adopt_version(&self.stored_version, node, version).map(Ok)?
                    }
                    [super::forwarding::FRAME_TAG, body @ ..] => {
                        super::stream::decode_message(body).map(|message| forwarding_messages.push(message))
                    }
                    _ => handler.handle_peer_frame(self.now, node, frame),
                };
                result.map_err(StreamError::Protocol)?;
            }
            stream.consume_frame();
        }
        has_node_bytes |= stream.has_partial_frame();

        for message in forwarding_messages {
            self.handle_forwarding_message(node, message, handler);
        }
        self.peers.record_input(node, self.now);
        let peer = self.peers.get_or_insert(node, self.now);
        peer.is_reply_due |= is_from_tcp && has_node_bytes && self.now - peer.last_sent_at >= SILENCE_THRESHOLD;
        if has_frame && node < self.node && peer.active != Some(id) {
            peer.activate(id);
        }
        Ok(())
    }

    /// Updates the peer after `connection` has left the connection table.
    pub(super) fn handle_peer_close(&mut self, node: NodeId, connection: &Connection, error: &StreamError) {
        let peer = self.peers.get_or_insert(node, self.now);
        if connection.role == Role::Dialing(node) {
            peer.dialing = None;
            return self.handle_dial_failure(node, error);
        }
        self.report.peer_connection_count -= 1;
        if peer.active != Some(connection.id) {
            return peer.duplicates.retain(|&duplicate| duplicate != connection.id);
        }
        tracing::debug!(peer = %node, %error, "lost the connection to a peer");
        peer.active = None;
        peer.reply_deadline = None;
        peer.is_reply_due = false;
        for duplicate in mem::take(&mut peer.duplicates) {
            self.close_connection(duplicate, &StreamError::Closed);
        }
        self.schedule_redial(node, error);
    }

    fn handle_dial_failure(&mut self, node: NodeId, error: &StreamError) {
        let peer = self.peers.get_or_insert(node, self.now);
        if peer.active.is_some() {
            return;
        }
        if !mem::take(&mut peer.pending).is_empty() && peer.failure_count.is_power_of_two() {
            let (address, failure_count) = (peer.address.as_deref(), peer.failure_count);
            tracing::info!(peer = %node, address, failure_count, %error, "cannot connect to a peer");
        }
        peer.address_failure_count += 1;
        if peer.candidate_addresses.len() > 1 && peer.address_failure_count >= peer.socket_addresses.len() {
            peer.select_address((peer.candidate_index + 1) % peer.candidate_addresses.len());
        } else if !peer.socket_addresses.is_empty() {
            peer.socket_addresses.rotate_left(1);
        }
        self.schedule_redial(node, error);
    }

    fn schedule_redial(&mut self, node: NodeId, error: &StreamError) {
        let jitter = self.peers.random.random_range(1.0..2.0);
        let peer = self.peers.get_or_insert(node, self.now);
        let backoff = match peer.failure_count {
            0 => Duration::ZERO,
            failure_count => (MIN_BACKOFF * (1 << failure_count.min(8))).min(MAX_BACKOFF),
        };
        peer.failure_count = peer.failure_count.saturating_add(1);
        peer.next_dial_at = self.now + backoff.mul_f64(jitter / 2.0);
        peer.next_warm_at = self.now + WARM_RETRY_DELAY.mul_f64(jitter);

        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        let event = match error {
            StreamError::Closed => PeerEvent::Reset,
            StreamError::Io(error) if matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset) => {
                PeerEvent::Reset
            }
            _ => PeerEvent::Failed,
        };
        self.peer_events.push((node, event));
    }

    /// Runs the timeouts of all peers. `elapsed` is the time since the previous sweep.
    pub(super) fn sweep_peers(&mut self, elapsed: Duration) {
        let (now, peer_timeout) = (self.now, self.config.peer_timeout);
        let warm_rate = f64::from(self.config.warm_connections_per_second);
        let budget = self.peers.warm_dial_budget + warm_rate * elapsed.as_secs_f64();
        self.peers.warm_dial_budget = budget.min(1.0 + warm_rate / 4.0);

        let (mut expired, mut replies, mut dials, mut warm_dials) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (&node, peer) in &mut self.peers.peers {
            let tcp_input_deadline =
                peer.active.and_then(|id| self.connections[get_index(id)].tcp_input_deadline.as_mut());
            for deadline in peer.reply_deadline.iter_mut().chain(tcp_input_deadline) {
                if elapsed >= SILENCE_THRESHOLD {
                    // This process was paused, which is not the peer's fault.
                    *deadline = now + peer_timeout;
                } else if now >= *deadline {
                    expired.extend(peer.active.map(|id| (id, "peer_timeout", peer_timeout)));
                }
            }
            if let Some(id) = peer.dialing {
                let connection = &self.connections[get_index(id)];
                let age = now - connection.created_at;
                if age >= HANDSHAKE_TIMEOUT.max(peer_timeout) {
                    expired.push((id, "handshake_timeout", HANDSHAKE_TIMEOUT));
                } else if age >= peer_timeout && connection.stream.socket.peer_addr().is_err() {
                    expired.push((id, "peer_timeout", peer_timeout));
                }
            }
            for &id in &peer.duplicates {
                if now - self.connections[get_index(id)].last_received_at >= DUPLICATE_TIMEOUT {
                    expired.push((id, "duplicate_timeout", DUPLICATE_TIMEOUT));
                }
            }
            let is_leading_to_active =
                self.node < node && !peer.duplicates.is_empty() && now - peer.last_sent_at >= SILENCE_THRESHOLD;
            if peer.is_reply_due || is_leading_to_active {
                replies.push(node);
            }
            if peer.address.is_none() && !peer.pending.is_empty() {
                peer.pending = FrameQueue::default();
            } else if peer.can_dial(now) {
                if !peer.pending.is_empty() {
                    dials.push(node);
                } else if now >= peer.next_warm_at && is_warming_side(self.node, node) {
                    warm_dials.push(node);
                }
            }
        }
        // A random order keeps all nodes from dialing the same peer at once.
        while self.peers.warm_dial_budget >= 1.0 && !warm_dials.is_empty() {
            self.peers.warm_dial_budget -= 1.0;
            dials.push(warm_dials.swap_remove(self.peers.random.random_range(0..warm_dials.len())));
        }

        replies.into_iter().for_each(|node| self.send_frame(node, &[]));
        dials.into_iter().for_each(|node| self.dial_peer(node));
        for (id, name, timeout) in expired {
            self.close_connection(id, &build_timeout_error(name, timeout));
        }
    }
}
