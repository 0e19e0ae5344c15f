//! The subscriber's side of its sessions. Their traffic depends on the number of nodes, and not on that of the watches.

use std::{collections::BTreeMap, time::Duration};

use super::{LiveMessage, messages::SessionId, registry::REGISTRATION_LEASE};
use crate::{services::Services, wire::Body};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// Counting renewals instead of time attributes no stall of this process to the other node.
const MAX_UNANSWERED_COUNT: u32 = 4;

#[derive(Default)]
struct Session {
    received_count: u64,
    unanswered_count: u32,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<SessionId, Session>,
    next_renewal_at: Duration,
}

impl Sessions {
    pub fn record_registration(&mut self, now: Duration, id: SessionId) {
        self.sessions.entry(id).or_default().expires_at = now + REGISTRATION_LEASE;
    }

    pub fn record_renewal(&mut self, id: SessionId, changed_count: u64) {
        if let Some(session) = self.sessions.get_mut(&id) {
            session.received_count = session.received_count.max(changed_count);
            session.unanswered_count = 0;
        }
    }

    /// Sends the renewals if they are due, and returns the sessions whose nodes have stopped answering.
    pub fn renew_sessions(&mut self, services: &mut Services, now: Duration) -> Vec<SessionId> {
        let mut silent_sessions = Vec::new();
        if now < self.get_deadline() {
            return silent_sessions;
        }
        self.next_renewal_at = now + RENEWAL_INTERVAL;
        self.sessions.retain(|_, session| now < session.expires_at);
        for (&session, Session { received_count, unanswered_count, .. }) in &mut self.sessions {
            silent_sessions.extend((*unanswered_count >= MAX_UNANSWERED_COUNT).then_some(session));
            *unanswered_count += 1;
            let message = LiveMessage::Renew { subscriber: services.process, session, received_count: *received_count };
            services.router.send(session.node, Body::Live(Box::new(message)), false);
        }
        silent_sessions
    }

    /// Returns true if it has removed any.
    pub fn remove_sessions(&mut self, is_ended: impl Fn(SessionId) -> bool) -> bool {
        self.sessions.extract_if(.., |&id, _| is_ended(id)).count() > 0
    }

    pub fn get_deadline(&self) -> Duration {
        if self.sessions.is_empty() { Duration::MAX } else { self.next_renewal_at }
    }
}
