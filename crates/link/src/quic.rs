//! The QUIC connection of a link, which encrypts its datagrams and controls their congestion.
//!
//! QUIC acknowledges every packet within 25 ms, which on a quiet connection doubles the packets. The channel has its own
//! timers, so after the handshake QUIC gets a clock that stops between events. Its acknowledgements then travel with the
//! next data, however late that is, and it still sees every loss.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionHandle, ConnectionId, ConnectionIdGenerator, DatagramEvent,
    Endpoint, EndpointConfig, RandomConnectionIdGenerator, ServerConfig, TransportConfig,
    congestion::CubicConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};

/// The largest UDP payload, on a path that allows it.
pub const MAX_DATAGRAM_BYTES: usize = 16 << 10;
/// The smallest that QUIC supports.
const MIN_DATAGRAM_BYTES: usize = 1200;
/// As in TCP.
const INITIAL_WINDOW_PACKET_COUNT: u64 = 10;
const MAX_UNACKNOWLEDGED_PACKET_COUNT: u32 = 8;
/// The most that QUIC's clock advances from one event to the next.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(3);
const PACKET_NUMBER_SPACE_COUNT: usize = 3;
const QUEUE_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;
const LINK_ID_BYTES: usize = size_of::<u64>();

/// The connection id of the dialer's first packet: the acceptor's link id, and random bytes.
pub type Invitation = [u8; 16];
/// A value that is equal only at the two ends of one QUIC connection.
pub type Binding = [u8; 32];

#[derive(Clone)]
pub enum Side {
    Dialer { tls: Arc<rustls::ClientConfig>, server_name: String, address: SocketAddr },
    Acceptor { tls: Arc<rustls::ServerConfig> },
}

pub struct PathConfig {
    /// What [`get_link_id`] returns for the datagrams that are addressed to this side.
    pub link_id: u64,
    pub side: Side,
    /// The segment size of the TCP connection, which spares QUIC its own search for the path's MTU.
    pub max_segment_bytes: usize,
}

/// Returns the [`PathConfig::link_id`] of the link that `packet` claims to be for.
pub fn get_link_id(packet: &[u8]) -> Option<u64> {
    // RFC 8999: a long header has a version and a length before the destination connection id.
    let offset = if packet.first()? & 0x80 == 0 { 1 } else { 6 };
    Some(u64::from_le_bytes(*packet.get(offset..)?.first_chunk()?))
}

/// Generates connection ids that start with the link id.
struct IdGenerator {
    link_id: u64,
    sequence: u16,
}

impl ConnectionIdGenerator for IdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        self.sequence = self.sequence.wrapping_add(1);
        ConnectionId::new(&[&self.link_id.to_le_bytes()[..], &self.sequence.to_le_bytes()].concat())
    }

    fn cid_len(&self) -> usize {
        LINK_ID_BYTES + size_of::<u16>()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

pub struct QuicPath {
    config: PathConfig,
    endpoint: Endpoint,
    invitation: Option<Invitation>,
    connection: Option<Box<(ConnectionHandle, Connection)>>,
    clock: Instant,
    last_event_at: Instant,
    empty_queue_space: usize,
}

impl QuicPath {
    pub fn new(now: Instant, config: PathConfig) -> Self {
        let (mut endpoint_config, link_id) = (EndpointConfig::default(), config.link_id);
        endpoint_config.cid_generator(move || Box::new(IdGenerator { link_id, sequence: 0 }));
        endpoint_config.max_udp_payload_size(MAX_DATAGRAM_BYTES as u16).expect("the size is valid for UDP");
        let endpoint = Endpoint::new(Arc::new(endpoint_config), None, false, None);
        Self {
            config,
            endpoint,
            invitation: None,
            connection: None,
            clock: now,
            last_event_at: now,
            empty_queue_space: 0,
        }
    }

    /// Lets one connection be accepted. Returns `None` on the dialer's side.
    pub fn create_invitation(&mut self) -> Option<Invitation> {
        let Side::Acceptor { tls } = &self.config.side else { return None };
        let mut server_config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls.clone()).ok()?));
        server_config.transport_config(self.build_transport_config());
        self.endpoint.set_server_config(Some(Arc::new(server_config)));
        let random_id = RandomConnectionIdGenerator::new(size_of::<Invitation>() - LINK_ID_BYTES).generate_cid();
        self.invitation = [&self.config.link_id.to_le_bytes(), &random_id[..]].concat().try_into().ok();
        self.invitation
    }

    /// Starts the handshake, unless this is the acceptor's side or it has been started.
    pub fn accept_invitation(&mut self, now: Instant, invitation: Invitation) {
        self.advance_clock(now);
        let (Side::Dialer { tls, server_name, address }, None) = (&self.config.side, &self.connection) else { return };
        let Ok(crypto) = QuicClientConfig::try_from(tls.clone()) else { return };
        let mut client_config = ClientConfig::new(Arc::new(crypto));
        client_config.transport_config(self.build_transport_config());
        client_config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&invitation)));
        self.connection = self.endpoint.connect(self.clock, client_config, *address, server_name).ok().map(Box::new);
    }

    fn build_transport_config(&self) -> Arc<TransportConfig> {
        let datagram_bytes = self.config.max_segment_bytes.clamp(MIN_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES) as u16;
        let mut acknowledgements = AckFrequencyConfig::default();
        acknowledgements
            .ack_eliciting_threshold(MAX_UNACKNOWLEDGED_PACKET_COUNT.into())
            .reordering_threshold(0_u8.into());
        let mut congestion = CubicConfig::default();
        congestion.initial_window(INITIAL_WINDOW_PACKET_COUNT * u64::from(datagram_bytes));
        let mut config = TransportConfig::default();
        config
            .max_concurrent_bidi_streams(0_u8.into())
            .max_concurrent_uni_streams(0_u8.into())
            .max_idle_timeout(None)
            .initial_rtt(Duration::from_millis(50))
            .initial_mtu(datagram_bytes)
            .mtu_discovery_config(None)
            .ack_frequency_config(Some(acknowledgements))
            .congestion_controller_factory(Arc::new(congestion))
            .datagram_receive_buffer_size(Some(QUEUE_BYTES))
            .datagram_send_buffer_size(QUEUE_BYTES);
        Arc::new(config)
    }

    fn get_connection(&mut self) -> Option<&mut Connection> {
        self.connection.as_deref_mut().map(|(_, connection)| connection)
    }

    fn get_established_connection(&mut self) -> Option<&mut Connection> {
        self.get_connection().filter(|connection| !connection.is_handshaking() && !connection.is_closed())
    }

    fn advance_clock(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.last_event_at);
        self.last_event_at += elapsed;
        let is_established = self.get_established_connection().is_some();
        self.clock += if is_established { elapsed.min(MAX_CLOCK_STEP) } else { elapsed };
    }

    /// Returns the binding, once the handshake is complete.
    pub fn export_binding(&mut self) -> Option<Binding> {
        let (connection, mut binding) = (self.get_established_connection()?, Binding::default());
        // RFC 9266.
        connection.crypto_session().export_keying_material(&mut binding, b"EXPORTER-Channel-Binding", &[]).ok()?;
        Some(binding)
    }

    /// Returns the next timeout of the handshake.
    pub fn get_deadline(&mut self) -> Option<Instant> {
        self.get_connection().filter(|connection| connection.is_handshaking())?.poll_timeout()
    }

    /// Ignores a packet that is not authentic.
    pub fn handle_packet(&mut self, now: Instant, mut source: SocketAddr, packet: &[u8]) {
        self.advance_clock(now);
        // A host with several addresses can answer from another one than was dialed.
        if let Side::Dialer { address, .. } = self.config.side {
            source = address;
        }
        let unsent_response = &mut Vec::new();
        match self.endpoint.handle(self.clock, source, None, None, packet.into(), unsent_response) {
            Some(DatagramEvent::ConnectionEvent(_, event)) => {
                if let Some(connection) = self.get_connection() {
                    connection.handle_event(event);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                if self.invitation.take_if(|invitation| invitation[..] == incoming.orig_dst_cid()[..]).is_some() {
                    self.connection =
                        self.endpoint.accept(incoming, self.clock, unsent_response, None).ok().map(Box::new);
                } else {
                    self.endpoint.ignore(incoming);
                }
            }
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    pub fn poll_datagram(&mut self) -> Option<Bytes> {
        self.get_connection()?.datagrams().recv()
    }

    pub fn get_max_datagram_bytes(&mut self) -> usize {
        self.get_established_connection().and_then(|connection| connection.datagrams().max_size()).unwrap_or(0)
    }

    /// Returns true if congestion control is holding a datagram back, or there is no connection.
    pub fn is_blocked(&mut self) -> bool {
        let Some(connection) = self.get_established_connection() else { return true };
        let queue_space = connection.datagrams().send_buffer_space();
        self.empty_queue_space = self.empty_queue_space.max(queue_space);
        queue_space < self.empty_queue_space
    }

    /// Returns false if `datagram` was refused.
    pub fn queue_datagram(&mut self, datagram: Vec<u8>) -> bool {
        !self.is_blocked()
            && self
                .get_connection()
                .is_some_and(|connection| connection.datagrams().send(datagram.into(), false).is_ok())
    }

    /// Fires the timeouts that are due, and passes every packet that may leave to `send_packet`.
    pub fn flush_packets(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
        mut send_packet: impl FnMut(SocketAddr, &[u8]),
    ) {
        self.advance_clock(now);
        let Some((handle, connection)) = self.connection.as_deref_mut() else { return };
        // A handshake packet can restart a timer that has already expired, in each of QUIC's packet number spaces.
        for _ in 0..PACKET_NUMBER_SPACE_COUNT {
            connection.handle_timeout(self.clock);
            while let Some(event) = connection.poll_endpoint_events() {
                self.endpoint.handle_event(*handle, event).into_iter().for_each(|event| connection.handle_event(event));
            }
            while connection.poll().is_some() {}
            buffer.clear();
            while let Some(transmit) = connection.poll_transmit(self.clock, 1, buffer) {
                send_packet(transmit.destination, &buffer[..transmit.size]);
                buffer.clear();
            }
            if !connection.is_handshaking() || connection.poll_timeout().is_none_or(|deadline| deadline > self.clock) {
                return;
            }
        }
    }
}
