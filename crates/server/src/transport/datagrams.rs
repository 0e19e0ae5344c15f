//! The UDP socket that all links of a node share, and their timers.

use std::{collections::BTreeSet, io, net::SocketAddr, time::Instant};

use mio::{Interest, Registry, Token, net::UdpSocket};
use vatline_link::{TrafficMonitor, bind_udp_socket, get_link_id};
use vatline_model::ConnectionId;

use super::{Role, Transport, clients::is_backlogged, get_index};

pub(super) const DATAGRAM_TOKEN: Token = Token(usize::MAX - 2);
const MAX_PACKETS_PER_ITERATION: usize = 1024;

pub(super) struct Datagrams {
    /// `None` if the port is taken. Everything then travels on TCP.
    pub socket: Option<UdpSocket>,
    pub is_readable: bool,
    pub traffic: TrafficMonitor,
    /// The `link_deadline` and the id of each connection that has one.
    pub timers: BTreeSet<(Instant, u64)>,
}

impl Datagrams {
    pub fn bind(address: SocketAddr, registry: &Registry) -> Self {
        let result = bind_udp_socket(address)
            .map(UdpSocket::from_std)
            .and_then(|mut socket| registry.register(&mut socket, DATAGRAM_TOKEN, Interest::READABLE).map(|()| socket));
        let socket =
            result.inspect_err(|error| tracing::warn!(%address, %error, "cannot bind the UDP port; using only TCP"));
        Self { socket: socket.ok(), is_readable: false, traffic: TrafficMonitor::default(), timers: BTreeSet::new() }
    }
}

impl Transport {
    /// Passes packets to their links, and queues the connections that then have a frame.
    pub(super) fn receive_packets(&mut self) {
        for _ in 0..MAX_PACKETS_PER_ITERATION {
            let Some(socket) = self.datagrams.socket.as_ref().filter(|_| self.datagrams.is_readable) else { return };
            match socket.recv_from(&mut self.scratch) {
                Ok((byte_count, source)) => self.handle_packet(source, byte_count),
                Err(error) => self.datagrams.is_readable = error.kind() == io::ErrorKind::Interrupted,
            }
        }
    }

    fn handle_packet(&mut self, source: SocketAddr, byte_count: usize) {
        self.report.socket_reads_total += 1;
        self.report.received_bytes_total += byte_count as u64;
        let packet = &self.scratch[..byte_count];
        let Some(id) = get_link_id(packet).map(ConnectionId) else { return };
        // A sender whose packets are dropped moves to TCP, which has flow control.
        let connection = self.connections.get_mut(get_index(id));
        let Some(connection) = connection.filter(|connection| connection.id == id && !is_backlogged(connection)) else {
            return;
        };
        match connection.stream.handle_packet(self.now, source, packet) {
            Ok(false) => {}
            Ok(true) => {
                connection.last_received_at = self.now;
                if let Role::Peer(peer) = connection.role {
                    self.peers.record_input(peer, self.now);
                }
            }
            Err(error) => return self.close_connection(id, &error),
        }
        let is_awaiting_tcp = connection.stream.link.as_ref().is_some_and(|link| link.is_awaiting_stream());
        connection.tcp_input_deadline =
            is_awaiting_tcp.then(|| connection.tcp_input_deadline.unwrap_or(self.now + self.config.peer_timeout));
        self.queue_read(id);
        self.schedule_link(id);
    }

    /// Only a peer or a client that has been admitted can make this node perform a QUIC handshake.
    pub(super) fn offer_datagrams(&mut self, id: ConnectionId) {
        let connection = &mut self.connections[get_index(id)];
        if connection.role != Role::Accepted && self.datagrams.socket.is_some() {
            connection.stream.link.iter_mut().for_each(|link| link.offer_datagrams());
        }
    }

    pub(super) fn schedule_link(&mut self, id: ConnectionId) {
        let Some(connection) = self.find_connection(id) else { return };
        let deadline = connection.stream.link.as_mut().and_then(|link| link.get_deadline());
        let previous = std::mem::replace(&mut connection.link_deadline, deadline);
        if previous != deadline {
            previous.map(|previous| self.datagrams.timers.remove(&(previous, id.0)));
            self.datagrams.timers.extend(deadline.map(|deadline| (deadline, id.0)));
        }
    }

    /// Queues the links that are due for the next flush.
    pub(super) fn fire_link_timers(&mut self) {
        while let Some(&(_, id)) = self.datagrams.timers.first().filter(|(deadline, _)| *deadline <= self.now) {
            self.datagrams.timers.pop_first();
            if let Some(connection) = self.find_connection(ConnectionId(id)) {
                connection.link_deadline = None;
                connection.stream.is_link_due = true;
                self.queue_write(ConnectionId(id));
            }
        }
    }
}
