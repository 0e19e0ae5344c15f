//! Commits the upgrades of the objects that a transaction has found outdated, and then executes it again.
//!
//! Each upgrade is a transaction of its own with the requester's root, so that no migration sees an unfinished method, a
//! large requester exceeds no limit, and one that times out has still made progress. The failure of an upgrade goes to the
//! next execution, which throws it only if it calls that object.

use std::{io::Read, sync::Arc, time::Duration};

use bytes::Bytes;
use vatline_model::{ErrorCode, Failure, InvocationKind, SessionId, client::ResponseBody};

use super::{Call, Executor, Kind, Origin, Phase, Target, Transaction};
use crate::{
    cells::Workspace,
    claim::{Claim, Retention},
    context::Context,
    outcomes::OutcomeId,
    wire::TaskId,
};

/// The number of upgrades that one transaction runs at a time.
const MAX_RUNNING_UPGRADES: usize = 64;
/// The execution that finds a slow migration can use up the timeout of its request, and so would each repeat.
const MIN_UPGRADE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Upgrades {
    /// The arguments of those that have not started.
    pending: std::vec::IntoIter<Bytes>,
    /// Consecutive ids of one session share one outcome row.
    session: SessionId,
    started_count: u64,
    running_count: usize,
    /// An upgrade has committed or failed, so the next execution can require other ones.
    has_verdict: bool,
    /// That of an upgrade which needs a lost timeline.
    unavailability: Option<Failure>,
}

impl Executor {
    /// `workspace` is that of the execution which has required the upgrades.
    pub(super) fn commit_upgrades(
        &mut self,
        context: &mut Context,
        mut requester: Box<Transaction>,
        workspace: &Workspace,
        arguments: Vec<Bytes>,
    ) {
        // No commit corrects the copy of a hot row that shows an upgraded object as outdated.
        for (address, _) in workspace.iter_row_footprints() {
            if self.hot_hints.get_copy(context.host.now, address).is_some() {
                self.hot_hints.remove_hint(address);
            }
        }
        requester.invalidate_reads();
        requester.reads.listed_upgrades.clear();
        requester.reads.round += 1;
        self.release_reservations(context, &mut requester);
        let mut session = SessionId([0; 16]);
        self.seeds.read_exact(&mut session.0).expect("the output of BLAKE3 is endless");
        let (pending, has_verdict, unavailability) = (arguments.into_iter(), false, None);
        let upgrades = Upgrades { pending, session, started_count: 0, running_count: 0, has_verdict, unavailability };
        self.continue_upgrades(context, requester, Box::new(upgrades));
    }

    /// Passes the answer of the upgrade with `arguments` to its requester, unless that has left `round`.
    pub(super) fn finish_upgrade(
        &mut self,
        context: &mut Context,
        (requester, round): (TaskId, u32),
        arguments: Bytes,
        answer: ResponseBody,
    ) {
        let Some(mut requester) = self.waiting.remove(&requester) else { return };
        let mut upgrades = match std::mem::replace(&mut requester.phase, Phase::Ready) {
            Phase::Upgrading(upgrades) if requester.reads.round == round => upgrades,
            // Another upgrade has ended the round, and the requester may be sleeping, repeating its reads or in a later round.
            phase => {
                requester.phase = phase;
                return drop(self.waiting.insert(requester.id, requester));
            }
        };
        upgrades.running_count -= 1;
        match answer {
            ResponseBody::Committed { .. } => upgrades.has_verdict = true,
            ResponseBody::Refused(failure) => return self.refuse(context, requester, failure),
            // It is no verdict on the object, so a message must wait. The upgrades that can make it needless precede it, and have started.
            ResponseBody::Aborted { failure, .. } if failure.code == ErrorCode::TimelineUnavailable => {
                (upgrades.pending, upgrades.unavailability) = (Default::default(), Some(failure));
            }
            ResponseBody::Aborted { failure, .. } => {
                upgrades.has_verdict = true;
                Arc::make_mut(&mut requester.reads.cache.failed_upgrades).insert(arguments, failure);
            }
            _ => return self.interrupt(context, requester),
        }
        if upgrades.running_count == 0
            && !upgrades.has_verdict
            && let Some(failure) = upgrades.unavailability
        {
            return self.fail(context, requester, failure);
        }
        match requester.check_deadline(context.host) {
            Ok(()) => self.continue_upgrades(context, requester, upgrades),
            Err(failure) => self.refuse(context, requester, failure),
        }
    }

    fn continue_upgrades(
        &mut self,
        context: &mut Context,
        mut requester: Box<Transaction>,
        mut upgrades: Box<Upgrades>,
    ) {
        let timeout = requester.deadline.saturating_sub(context.host.now.monotonic).max(MIN_UPGRADE_TIMEOUT);
        let retention = if requester.is_delivery() { Retention::HANDLER_UPGRADE } else { Retention::UntilAcknowledged };
        let mut transactions = Vec::new();
        for arguments in upgrades.pending.by_ref().take(MAX_RUNNING_UPGRADES - upgrades.running_count) {
            upgrades.started_count += 1;
            let id = OutcomeId::Numbered { session: upgrades.session, number: upgrades.started_count };
            let (kind, reference) = (InvocationKind::Upgrade, requester.invocation.target);
            let target = Target { kind, reference, method: "migrate".into(), arguments };
            let origin = Origin::Upgrade { requester: requester.id, round: requester.reads.round };
            let call = Call::new(origin, Claim::Outcome { id, retention });
            transactions.push(self.create_transaction(context, requester.epoch, target, Kind::Call(call), timeout));
        }
        upgrades.running_count += transactions.len();
        if upgrades.running_count == 0 {
            // A call has a snapshot only while it confirms a failure.
            requester.reads.snapshot_read.iter_mut().for_each(|read| **read = Default::default());
            return self.resume(context, requester);
        }
        // The requester waits first and releases its permit, because an upgrade can be refused at once.
        self.suspend(context, requester, Phase::Upgrading(upgrades));
        for transaction in transactions {
            self.admit_transaction(context, transaction);
        }
    }
}
