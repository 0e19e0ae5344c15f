//! The state that calls and queries share: identity, reads, reservations and what they wait for.

use std::time::Duration;

use vatline_model::{ConsoleLine, DeployNumber, Epoch, Failure, Invocation, InvocationKind, Lane, TimelineId};

use super::{
    background::JobState,
    call::{Call, Origin},
    permits::{Admission, PermitRequest},
    queries::Query,
    reads::Reads,
    reservations::Reservations,
    round::Round,
    streaming::StreamedAttempt,
    upgrades::Upgrades,
};
use crate::{
    Host,
    call_times::PhaseTimer,
    cells::Footprints,
    claim::{Claim, update_wall_time},
    outcomes::Verdict,
    wire::{Priority, TaskId},
};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most transactions are calls, and each is boxed already")]
pub(super) enum Kind {
    /// It ends with a commit that records its claim.
    Call(Call),
    Query(Query),
}

#[derive(Debug)]
pub(super) enum Phase {
    /// Running, or in the queue to run.
    Ready,
    /// Until its next timer.
    Sleeping,
    Fetching(Round),
    /// A call waits for rows from this node's disk.
    Loading,
    AwaitingPermit(Box<PermitRequest>),
    CheckingDeploy,
    InBackground,
    /// A call has an attempt outside a stream.
    Committing {
        verdict: Verdict,
        footprints: Footprints,
    },
    /// A call has an attempt in a stream.
    Streaming(Box<StreamedAttempt>),
    /// A call waits until an earlier request with the same id has finished.
    Repeating,
    /// A query waits until this timeline is no longer suspected.
    AwaitingTimeline(TimelineId),
    /// It waits for the upgrades of outdated objects.
    Upgrading(Box<Upgrades>),
}

#[derive(Debug)]
pub(super) struct Transaction {
    pub id: TaskId,
    pub priority: Priority,
    /// The leadership of the root under which it started.
    pub epoch: Epoch,
    pub invocation: Invocation,
    pub started_at: Duration,
    /// The time after which nobody waits for its answer, so that it is not executed again.
    pub deadline: Duration,
    pub kind: Kind,
    pub phase: Phase,
    pub phase_timer: PhaseTimer,
    pub lane: Lane,
    pub job: JobState,
    pub reads: Reads,
    pub reservations: Reservations,
    pub admission: Admission,
    /// Takes the place of execution.
    pub forced_failure: Option<Failure>,
    /// Those of its latest execution. They are published with that execution's verdict.
    pub console_lines: Vec<ConsoleLine>,
    /// The installed deploy at the start of its latest execution. A dry run has none, because it runs its own code.
    pub deploy: Option<DeployNumber>,
    pub has_checked_deploy: bool,
    pub has_timer: bool,
}

impl Transaction {
    pub fn get_root(&self) -> TimelineId {
        self.invocation.target.timeline
    }

    pub fn is_query(&self) -> bool {
        self.as_call().is_none()
    }

    pub fn is_delivery(&self) -> bool {
        self.get_origin() == Some(Origin::Delivery)
    }

    pub fn as_call(&self) -> Option<&Call> {
        match &self.kind {
            Kind::Call(call) => Some(call),
            Kind::Query(_) => None,
        }
    }

    pub fn as_call_mut(&mut self) -> Option<&mut Call> {
        match &mut self.kind {
            Kind::Call(call) => Some(call),
            Kind::Query(_) => None,
        }
    }

    /// For the paths of a commit, which no query reaches.
    pub fn expect_call(&mut self) -> &mut Call {
        self.as_call_mut().expect("a query does not commit")
    }

    pub fn get_claim(&self) -> Option<Claim> {
        self.as_call().map(|call| call.claim)
    }

    pub fn get_origin(&self) -> Option<Origin> {
        self.as_call().map(|call| call.origin)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.as_call().is_some_and(|call| call.is_in_doubt)
    }

    pub fn publish_console_lines(&mut self, host: &mut Host) {
        host.engine.publish_console_lines(std::mem::take(&mut self.console_lines));
    }

    /// Returns true if the node has come to require later code than that of the latest execution.
    pub fn is_execution_outdated(&self, host: &Host) -> bool {
        self.deploy.is_some_and(|deploy| deploy < host.required_deploy)
    }

    /// Discards the results that could take the place of the next execution.
    pub fn discard_results(&mut self) {
        self.reads.snapshot_read.iter_mut().for_each(|read| read.discard_guessed_result());
        self.as_call_mut().into_iter().for_each(|call| call.pending_commit = None);
    }

    pub fn begin_execution(&mut self, host: &Host) {
        // No commit validates these against later code, which can lack the conversion of a snapshot's row or repair an upgrade.
        let has_unvalidated_reads = self.reads.snapshot_read.is_some() || !self.reads.cache.failed_upgrades.is_empty();
        if has_unvalidated_reads && self.deploy.is_some_and(|deploy| deploy < host.engine.get_deploy()) {
            self.invalidate_reads();
            self.reads.cache.failed_upgrades = Default::default();
        }
        self.deploy = (self.invocation.kind != InvocationKind::DryRun).then(|| host.engine.get_deploy());
        self.console_lines.clear();
        // With a new time, the keys that it derives from the time would be outside its reservations again.
        let is_repeated = self.reservations.get_round_count() > 1;
        if !(is_repeated && self.is_query() || self.is_live_replay()) {
            update_wall_time(&mut self.invocation, host, is_repeated || self.reads.is_continuation());
        }
        self.reads.begin_execution();
    }

    /// Discards the rows that it has read, and all that was computed from them.
    pub fn invalidate_reads(&mut self) {
        self.reads.invalidate();
        self.job.mark_stale();
        if let Some(call) = self.as_call_mut() {
            call.pending_commit = None;
        }
    }
}
