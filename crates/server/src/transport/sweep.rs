//! The periodic maintenance of connections: timeouts, idle buffers, and the TCP options that depend on their traffic.

use std::{io, mem, time::Duration};

use mio::net::TcpStream;
use socket2::{SockRef, TcpKeepalive};
use vatline_model::client::{NOTIFICATION_REQUEST_ID, Response, ResponseBody, Topology};

use super::{HANDSHAKE_TIMEOUT, Role, Transport, build_timeout_error, get_index};

/// The limit of Linux.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
const BUFFER_RELEASE_INTERVAL: Duration = Duration::from_secs(2);
/// The ratio of `max_client_buffer_bytes` to the unused capacity that the connections of peers may keep together.
const PEER_SPARE_DIVISOR: usize = 8;
/// While datagrams show that the other side is alive, TCP's keepalive only refreshes the state of middleboxes.
const ACTIVE_KEEPALIVE_FACTOR: u32 = 8;

impl Transport {
    pub(super) fn sweep(&mut self) {
        let elapsed = self.now - mem::replace(&mut self.last_sweep_at, self.now);
        self.is_accept_suspended = false;
        self.sweep_peers(elapsed);
        self.renew_connections();
        self.delay_acknowledgements();
        if self.now >= self.last_buffer_release_at + BUFFER_RELEASE_INTERVAL {
            self.last_buffer_release_at = self.now;
            self.sweep_connections();
        }
        self.enforce_client_memory_limit();
        self.limit_unfinished_handshakes();
    }

    /// Linux acknowledges at once on a connection whose last delayed acknowledgement shared no packet with a reply. On a large
    /// cluster that is most requests, and such a packet costs a small machine as much as a frame.
    fn delay_acknowledgements(&mut self) {
        let Self { recently_read, connections, now, .. } = self;
        recently_read.retain(|&id| {
            let Some(connection) = connections.get_mut(get_index(id)).filter(|connection| connection.id == id) else {
                return false;
            };
            connection.stream.delay_acknowledgements();
            connection.is_recently_read = *now < connection.last_received_at + MAX_ACKNOWLEDGEMENT_DELAY;
            connection.is_recently_read
        });
    }

    pub(super) fn sweep_connections(&mut self) {
        let (mut expired, mut uploading) = (Vec::new(), Vec::new());
        // Heartbeats keep these connections from ever being idle, so each would hold the size of its largest burst.
        let is_peer = |role| matches!(role, Role::Peer(_));
        let peers = self.connections.iter().filter(|(_, connection)| is_peer(connection.role));
        let has_peer_surplus = peers.map(|(_, connection)| connection.stream.get_spare_bytes()).sum::<usize>()
            > self.config.max_client_buffer_bytes / PEER_SPARE_DIVISOR;
        for (_, connection) in &mut self.connections {
            let idle_time = self.now - connection.last_received_at;
            if idle_time >= BUFFER_RELEASE_INTERVAL || (has_peer_surplus && is_peer(connection.role)) {
                connection.stream.release_buffers();
            } else if matches!(connection.role, Role::Client { .. }) && connection.stream.has_partial_frame() {
                uploading.push(connection.id);
            }
            let is_active = idle_time + BUFFER_RELEASE_INTERVAL < self.config.keepalive_interval;
            let interval = self.config.keepalive_interval * if is_active { ACTIVE_KEEPALIVE_FACTOR } else { 1 };
            if interval != connection.keepalive_interval
                && set_keepalive_interval(&connection.stream.socket, interval).is_ok()
            {
                connection.keepalive_interval = interval;
            }
            if connection.role == Role::Accepted && self.now - connection.created_at >= HANDSHAKE_TIMEOUT {
                expired.push(connection.id);
            }
        }
        // A client's ping waits behind its large request, so an empty notification shows it that this node is reading.
        let body = ResponseBody::Topology(Topology::default());
        let notification = Response { request_id: NOTIFICATION_REQUEST_ID, body };
        uploading.into_iter().for_each(|id| self.send_response(id, &notification));
        for id in expired {
            self.close_connection(id, &build_timeout_error("handshake_timeout", HANDSHAKE_TIMEOUT));
        }
    }
}

/// The kernel's probes keep the network path warm and find dead hosts, and wake neither process.
pub(super) fn set_keepalive_interval(socket: &TcpStream, interval: Duration) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(interval).with_interval(Duration::from_secs(2)).with_retries(5);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}
