//! Ends the connections that a retired certificate or operator credential has authenticated.
//!
//! Closing the only connection to a peer would make both sides hold elections. So each is first replaced by a new one, a
//! few at a time, and is closed when both sides have had time to move to that.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use vatline_model::ConnectionId;

use super::{Role, StreamError, Transport, peers::is_warming_side};
use crate::{certificates::NodeTls, credential::CredentialDigest};

/// The time between the checks of two connections, each of which can cause a handshake.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// The head start of the side of a pair that dials first.
const DIAL_DELAY: Duration = Duration::from_millis(500);
/// From the check of a connection to its end.
const CLOSE_DELAY: Duration = Duration::from_secs(3);

/// Both queues are in order of time.
#[derive(Default)]
pub(super) struct Renewal {
    checks: VecDeque<(Instant, ConnectionId)>,
    closures: VecDeque<(Instant, ConnectionId)>,
}

impl Transport {
    /// New connections use `tls` and `operator_digests` at once.
    pub fn set_secrets(&mut self, tls: NodeTls, operator_digests: &[CredentialDigest]) {
        let is_retired = |digest| !operator_digests.contains(&digest);
        let refused =
            self.connections.iter().filter(|(_, connection)| connection.operator_digest.is_some_and(is_retired));
        for id in refused.map(|(_, connection)| connection.id).collect::<Vec<_>>() {
            self.close_connection(id, &StreamError::Closed);
        }
        self.operator_digests = operator_digests.to_vec();
        if !std::mem::replace(&mut self.tls, tls).has_only_authorities_of(&self.tls) {
            self.schedule_checks();
        }
    }

    /// Returns the number of connections that a retired authority may have authenticated.
    pub fn count_outdated_connections(&self) -> usize {
        self.renewal.checks.len() + self.renewal.closures.len()
    }

    fn schedule_checks(&mut self) {
        let mut checks = Vec::new();
        for (_, connection) in &self.connections {
            match connection.role {
                Role::Client { .. } => {}
                Role::Peer(peer) if is_warming_side(self.node, peer) => checks.push((self.now, connection.id)),
                _ => checks.push((self.now + DIAL_DELAY, connection.id)),
            }
        }
        checks.sort_unstable();
        let spaced_checks = (0..).zip(checks).map(|(index, (time, id))| (time + CHECK_INTERVAL * index, id));
        self.renewal.checks = spaced_checks.collect();
    }

    pub(super) fn renew_connections(&mut self) {
        while let Some(&(_, id)) = self.renewal.checks.front().filter(|(time, _)| *time <= self.now) {
            self.renewal.checks.pop_front();
            self.check_certificate(id);
        }
        while let Some(&(_, id)) = self.renewal.closures.front().filter(|(time, _)| *time <= self.now) {
            self.renewal.closures.pop_front();
            self.close_connection(id, &StreamError::Closed);
        }
    }

    fn check_certificate(&mut self, id: ConnectionId) {
        let tls = self.tls.clone();
        let Some(connection) = self.find_connection(id) else { return };
        // An unfinished handshake has no certificate yet, and would accept one of the retired authority.
        let is_trusted = connection.stream.tls.peer_certificates().is_some_and(|chain| tls.trusts_chain(chain));
        match connection.role {
            Role::Client { .. } => return,
            _ if is_trusted => return,
            Role::Peer(peer) => self.replace_peer_connection(peer, id),
            Role::Accepted | Role::Dialing(_) => {}
        }
        self.renewal.closures.push_back((self.now + CLOSE_DELAY, id));
    }
}
