//! Makes a repeated call wait for the one that is already running.
//!
//! The lock on the id would keep them from both committing. But a client repeats exactly when the cluster is slow, and
//! each copy would add its own reservations and abort a batch.

use vatline_model::TimelineId;

use super::{Executor, Origin, Phase, Transaction};
use crate::{claim::Claim, outcomes::OutcomeId};

impl Transaction {
    fn get_call_id(&self) -> Option<(TimelineId, OutcomeId)> {
        match self.origin {
            Origin::Call { claim: Claim::Outcome { id, .. }, .. } => Some((self.get_root(), id)),
            _ => None,
        }
    }
}

impl Executor {
    /// Returns the other waiting call with the same id, if there is one.
    pub(super) fn find_original(&mut self, transaction: &Transaction) -> Option<&mut Transaction> {
        let original = self.originals.get(&transaction.get_call_id()?)?;
        self.waiting.get_mut(original).map(Box::as_mut)
    }

    pub(super) fn register_original(&mut self, transaction: &mut Transaction) {
        if let Some(id) = transaction.get_call_id().filter(|_| !transaction.is_original) {
            transaction.is_original = *self.originals.entry(id).or_insert(transaction.id) == transaction.id;
        }
    }

    /// The repeats of a finished call find its outcome, or one of them takes its place.
    pub(super) fn resume_repeats(&mut self, transaction: &Transaction) {
        let Some(id) = transaction.get_call_id().filter(|_| transaction.is_original) else { return };
        self.originals.remove(&id);
        for task in &transaction.repeats {
            self.waiting.get_mut(task).expect("a repeat waits until it is resumed").phase = Phase::Ready;
            self.resumed.push_back(*task);
        }
    }
}
