//! Commits the upgrades of the objects that a query has found outdated, and then starts the query again.
//!
//! Each upgrade is a transaction of its own with the query's root, so that a large query exceeds no limit of a
//! transaction, and one that times out has still made progress.

use std::io::Read;

use bytes::Bytes;
use vatline_model::{InvocationKind, SessionId, client::ResponseBody};

use super::{Call, Executor, Kind, Origin, Phase, Target, Transaction};
use crate::{
    claim::{Claim, Retention},
    context::Context,
    outcomes::OutcomeId,
    wire::TaskId,
};

/// The number of upgrades that one query runs at a time.
const MAX_RUNNING_UPGRADES: usize = 64;

#[derive(Debug)]
pub(super) struct Upgrades {
    /// The arguments of those that have not started.
    pending: std::vec::IntoIter<Bytes>,
    /// Consecutive ids of one session share one outcome row.
    session: SessionId,
    started_count: u64,
    running_count: usize,
}

impl Executor {
    pub(super) fn commit_upgrades(
        &mut self,
        context: &mut Context,
        mut query: Box<Transaction>,
        arguments: Vec<Bytes>,
    ) {
        query.invalidate_reads();
        query.reads.round += 1;
        self.release_reservations(context, &mut query);
        let mut session = SessionId([0; 16]);
        self.seeds.read_exact(&mut session.0).expect("the output of BLAKE3 is endless");
        let upgrades = Upgrades { pending: arguments.into_iter(), session, started_count: 0, running_count: 0 };
        self.continue_upgrades(context, query, Box::new(upgrades));
    }

    /// Passes the answer of an upgrade to its query, unless that has left `round`.
    pub(super) fn finish_upgrade(&mut self, context: &mut Context, query: TaskId, round: u32, answer: ResponseBody) {
        let Some(mut query) = self.waiting.remove(&query) else { return };
        let mut upgrades = match std::mem::replace(&mut query.phase, Phase::Ready) {
            Phase::Upgrading(upgrades) if query.reads.round == round => upgrades,
            // An earlier upgrade has failed, and the query may be validating, repeating its reads or in a later round.
            phase => {
                query.phase = phase;
                return drop(self.waiting.insert(query.id, query));
            }
        };
        upgrades.running_count -= 1;
        match answer {
            ResponseBody::Committed { .. } => self.continue_upgrades(context, query, upgrades),
            ResponseBody::Refused(failure) => self.refuse(context, query, failure),
            ResponseBody::Aborted { failure, .. } => self.fail(context, query, failure),
            _ => self.interrupt(context, query),
        }
    }

    fn continue_upgrades(&mut self, context: &mut Context, mut query: Box<Transaction>, mut upgrades: Box<Upgrades>) {
        let timeout = query.deadline.saturating_sub(context.host.now.monotonic);
        let mut transactions = Vec::new();
        for arguments in upgrades.pending.by_ref().take(MAX_RUNNING_UPGRADES - upgrades.running_count) {
            upgrades.started_count += 1;
            let id = OutcomeId::Numbered { session: upgrades.session, number: upgrades.started_count };
            let claim = Claim::Outcome { id, retention: Retention::UntilAcknowledged };
            let (kind, reference) = (InvocationKind::Upgrade, query.invocation.target);
            let target = Target { kind, reference, method: "migrate".into(), arguments };
            let call = Call::new(Origin::Upgrade { query: query.id, round: query.reads.round }, claim);
            transactions.push(self.create_transaction(context, query.epoch, target, Kind::Call(call), timeout));
        }
        upgrades.running_count += transactions.len();
        if upgrades.running_count == 0 {
            query.reads.snapshot_read = Some(Box::default());
            return self.resume(context, query);
        }
        // The query waits first, because an upgrade can be refused at once.
        self.suspend(context, query, Phase::Upgrading(upgrades));
        for transaction in transactions {
            self.admit_transaction(context, transaction);
        }
    }
}
