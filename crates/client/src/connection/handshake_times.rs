//! The distance of a client from the cluster, as its handshakes show it.

use std::time::Duration;

/// A first search takes 8 round trips, for two connections, the placement and a probe. A handshake takes at least 2.
const HANDSHAKES_PER_OUTAGE: u32 = 8;

#[derive(Default)]
pub(super) struct HandshakeTimes {
    has_connected: bool,
    /// The minimum, since a paused node or a lost packet delays only some.
    duration: Option<Duration>,
}

impl HandshakeTimes {
    pub fn record_tcp_handshake(&mut self) {
        self.has_connected = true;
    }

    /// Records one that has succeeded or failed. `duration` includes the TCP handshake.
    pub fn record_tls_handshake(&mut self, duration: Duration) {
        self.duration = Some(duration.min(self.duration.unwrap_or(duration)));
    }

    /// It takes one round trip, and corrects a handshake that a pause of either side has delayed.
    pub fn record_welcome(&mut self, duration: Duration) {
        self.record_tls_handshake(2 * duration);
    }

    /// Returns how long searches may fail only because of the distance.
    pub fn get_min_outage_delay(&self) -> Duration {
        match self.duration {
            Some(duration) => HANDSHAKES_PER_OUTAGE * duration,
            None if self.has_connected => super::CONNECT_TIMEOUT,
            None => Duration::ZERO,
        }
    }
}
