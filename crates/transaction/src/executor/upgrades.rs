//! Commits the upgrades of the objects that a transaction has found outdated, and then executes it again.
//!
//! Each upgrade is a transaction of its own with the requester's root, so that no migration sees an unfinished method, a
//! large requester exceeds no limit, and one that times out has still made progress. The failure of an upgrade goes to the
//! next execution, which throws it only if it calls that object.
//!
//! The requester has been admitted, so no queue refuses its upgrades. It keeps its stream, whose sequencer upgrades the objects
//! of its own timeline.

use std::{io::Read, time::Duration};

use bytes::Bytes;
use vatline_model::{
    ENCODED_UNDEFINED, ErrorCode, Failure, InvocationKind, SessionId, TimelineId, client::ResponseBody,
};

use super::{Call, Executor, Kind, Origin, Phase, Target, Transaction, scheduling::QueuedTurn};
use crate::{
    admission::ByteShare,
    cells::Workspace,
    claim::{Claim, Retention},
    context::Context,
    migration::find_upgraded_object,
    outcomes::OutcomeId,
    router::Health,
    stream::StreamChoice,
    wire::TaskId,
};

/// The number of upgrades that one transaction runs at a time.
const MAX_RUNNING_UPGRADES: usize = 64;
/// Each transaction can run one upgrade, and all of a node this many more. Further ones would only lengthen its queues.
const MAX_EXTRA_UPGRADE_COUNT: usize = 1024;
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
    /// Its part of [`Executor::extra_upgrades`], with one byte for each.
    extra_share: ByteShare,
    /// An upgrade has committed or failed, so the next execution can require other ones.
    has_verdict: bool,
    /// That of an upgrade which needs a lost timeline.
    unavailability: Option<Failure>,
}

impl Transaction {
    pub(super) fn is_required_upgrade(&self) -> bool {
        matches!(self.get_origin(), Some(Origin::Upgrade { .. }))
    }
}

impl Executor {
    /// Continues after the execution in `workspace`, which has required the upgrades with `arguments`.
    ///
    /// For a call in a stream, that execution is only a prediction, and the sequencer may need other objects.
    pub(super) fn require_upgrades(
        &mut self,
        context: &mut Context,
        requester: Box<Transaction>,
        workspace: Workspace,
        mut arguments: Vec<Bytes>,
    ) {
        let Some(sequencer) = self.find_upgrading_sequencer(context, &requester, &workspace) else {
            return self.commit_upgrades(context, requester, &workspace, arguments);
        };
        arguments
            .retain(|arguments| find_upgraded_object(arguments).is_some_and(|object| object.timeline != sequencer));
        if arguments.is_empty() {
            self.submit_prediction(context, requester, workspace, sequencer)
        } else {
            self.commit_upgrades(context, requester, &workspace, arguments)
        }
    }

    /// Returns the sequencer of the stream that `requester` can join with the execution in `workspace`.
    fn find_upgrading_sequencer(
        &self,
        context: &mut Context,
        requester: &Transaction,
        workspace: &Workspace,
    ) -> Option<TimelineId> {
        // The rows of a sequencer's refusal show only the outdated objects that it could not upgrade.
        let is_streamable = requester.can_join_stream()
            && !requester.reads.is_uncovered
            && requester.reads.snapshot_read.is_none()
            && !requester.admission.is_on_log_reserve;
        is_streamable.then_some(())?;
        let streams =
            workspace.iter_row_footprints().filter_map(|(address, row)| self.find_row_stream(context, address, row));
        let mut choice = StreamChoice::default();
        streams.for_each(|stream| choice.add_row(stream));
        let sequencer = choice.stream?.sequencer;
        let is_healthy =
            |&timeline: &_| context.services.router.check_health(context.host, timeline) == Health::Healthy;
        (workspace.check_limits().is_ok() && workspace.list_timelines().iter().all(is_healthy)).then_some(sequencer)
    }

    /// Joins the stream with an execution that has upgraded objects of `sequencer` in memory. It must commit in no other way.
    fn submit_prediction(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        mut workspace: Workspace,
        sequencer: TimelineId,
    ) {
        workspace.read_large_rows();
        workspace.remove_duplicate_scans();
        let inputs = workspace.list_inputs();
        // No commit corrects the copy of a hot row, so each later prediction would upgrade it again.
        for (address, row) in inputs.iter().filter(|(address, _)| address.timeline == sequencer) {
            let footprint = workspace.get_row_footprint(address).expect("an input has a footprint");
            self.hot_hints.update_copy(address, &footprint.apply(row));
        }
        let (invocation, verdict) = (transaction.invocation.clone(), Ok(Bytes::from_static(ENCODED_UNDEFINED)));
        let Call { claim, idempotency_key, .. } = transaction.expect_call();
        claim.record_verdict(context.host.engine, &mut workspace, &invocation, idempotency_key, &verdict);
        let footprints = workspace.into_footprints();
        let destination = self.find_stream(context, &transaction, &footprints).expect("the call uses a hot row");
        self.join_stream(context, transaction, destination, footprints, inputs);
    }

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
        // A large upgrade would wait for this room.
        requester.admission.commit_bytes = None;
        self.release_reservations(context, &mut requester);
        let mut session = SessionId([0; 16]);
        self.seeds.read_exact(&mut session.0).expect("the output of BLAKE3 is endless");
        let upgrades = Upgrades {
            pending: arguments.into_iter(),
            session,
            started_count: 0,
            running_count: 0,
            extra_share: ByteShare::default(),
            has_verdict: false,
            unavailability: None,
        };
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
                requester.reads.cache.failed_upgrades.insert(arguments, failure);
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
        let retention = Retention::for_upgrade(requester.get_claim());
        upgrades.extra_share = ByteShare::default();
        let node_room = MAX_EXTRA_UPGRADE_COUNT.saturating_sub(self.extra_upgrades.get_total_bytes());
        let start_count = (1 + node_room).min(MAX_RUNNING_UPGRADES).saturating_sub(upgrades.running_count);
        let mut transactions = Vec::new();
        for arguments in upgrades.pending.by_ref().take(start_count) {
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
        upgrades.extra_share = self.extra_upgrades.create_share(upgrades.running_count - 1);
        self.suspend(context, requester, Phase::Upgrading(upgrades));
        for transaction in transactions {
            self.turns.push_required(transaction.get_flow(), QueuedTurn::New(transaction));
        }
    }
}
