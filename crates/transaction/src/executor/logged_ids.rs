//! The ids of calls in logs and in console lines.
//!
//! A numbered id contains its session, with which anybody could use up or cancel that client's other ids. So it is
//! shown only in sealed form.

use vatline_model::{ConsoleLine, Reference, SessionId};

use super::Transaction;
use crate::{Transactions, claim::Claim, leader::StoredDeadLetter, outcomes::OutcomeId, services::Services};

/// Returns a text that names one number of a session for one reference, and reveals neither.
pub(crate) type SealId = Box<dyn Fn(&Reference, SessionId, u64) -> String + Send>;

impl Transactions {
    /// Until this is called, numbered ids are omitted.
    pub fn set_id_sealer(&mut self, seal_id: SealId) {
        self.services.seal_id = Some(seal_id);
    }
}

impl Claim {
    /// Returns the id by which the record finds a call, or that a message's dead letter would have.
    pub fn format_id(&self, services: &Services, target: &Reference, idempotency_key: &str) -> Option<String> {
        match *self {
            Self::Outcome { id: OutcomeId::Numbered { session, number }, .. } => {
                Some(services.seal_id.as_ref()?(target, session, number))
            }
            Self::Outcome { id: OutcomeId::Keyed(_), .. } => {
                Some(vatline_value::redact_tokens(idempotency_key)).filter(|id| !id.is_empty())
            }
            Self::Inbox { source, position, .. } => {
                Some(StoredDeadLetter::format_id(&StoredDeadLetter::get_key(source, position)))
            }
        }
    }

    pub fn label_lines(
        &self,
        services: &Services,
        target: &Reference,
        idempotency_key: &str,
        lines: &mut [ConsoleLine],
    ) {
        lines.iter_mut().for_each(|line| line.call_id = self.format_id(services, target, idempotency_key));
    }
}

impl Transaction {
    pub(super) fn set_console_lines(&mut self, services: &Services, mut lines: Vec<ConsoleLine>) {
        if let Some(call) = self.as_call() {
            call.claim.label_lines(services, &self.invocation.target, &call.idempotency_key, &mut lines);
        }
        self.console_lines = lines;
    }
}
