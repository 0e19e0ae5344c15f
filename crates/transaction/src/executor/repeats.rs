//! Makes a repeated call wait for the one that is already running.
//!
//! The lock on the id would keep them from both committing. But a client repeats exactly when the cluster is slow, and
//! each copy would add its own reservations and abort a batch.

use vatline_model::{TimelineId, client::ResponseBody};

use super::{Call, Executor, Origin, Phase, Transaction, answers::Durability};
use crate::{claim::Claim, context::Context, outcomes::OutcomeId};

impl Transaction {
    pub(super) fn get_call_id(&self) -> Option<(TimelineId, OutcomeId)> {
        match *self.as_call()? {
            Call { origin: Origin::Client(_), claim: Claim::Outcome { id, .. }, .. } => Some((self.get_root(), id)),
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

    /// Suspends `repeat` until its original has finished. Above the node's bounds, its client must send it again.
    pub(super) fn queue_repeat(&mut self, context: &mut Context, mut repeat: Box<Transaction>) {
        let arguments = self.find_original(&repeat).expect("a repeat has an original").invocation.arguments.clone();
        let mut byte_count =
            size_of::<Transaction>() + repeat.invocation.method.len() + repeat.expect_call().idempotency_key.len();
        if repeat.invocation.arguments == arguments {
            repeat.invocation.arguments = arguments;
        } else {
            byte_count += repeat.invocation.arguments.len();
        }
        let (share, settings) = (self.repeat_bytes.create_share(byte_count), &context.services.settings);
        if share.get_total_bytes() > settings.memory.get_shard_bytes() / 32
            || share.count_shares() - 1 > settings.max_running_transactions / 2
        {
            // A refusal would deny the effect that the original can still have.
            return self.finish(context, repeat, ResponseBody::Interrupted { leader: None }, Durability::Durable);
        }
        let original = self.find_original(&repeat).expect("a repeat has an original").expect_call();
        original.repeats.as_mut().expect("an original is registered").push((repeat.id, share));
        self.suspend(context, repeat, Phase::Repeating);
    }

    pub(super) fn register_original(&mut self, transaction: &mut Transaction) {
        if let Some(id) = transaction.get_call_id()
            && transaction.expect_call().repeats.is_none()
            && *self.originals.entry(id).or_insert(transaction.id) == transaction.id
        {
            transaction.expect_call().repeats = Some(Vec::new());
        }
    }

    /// The repeats of a finished call find its outcome, or one of them takes its place.
    pub(super) fn resume_repeats(&mut self, transaction: &Transaction) {
        let repeats = transaction.as_call().and_then(|call| call.repeats.as_ref());
        let Some((id, repeats)) = transaction.get_call_id().zip(repeats) else { return };
        self.originals.remove(&id);
        for (task, _) in repeats {
            self.waiting.get_mut(task).expect("a repeat waits until it is resumed").phase = Phase::Ready;
            self.resumed.push_back(*task);
        }
    }
}
