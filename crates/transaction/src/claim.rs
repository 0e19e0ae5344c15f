//! The cell in the root that makes a turn happen exactly once, and one execution of a turn under it.

use serde::{Deserialize, Serialize};
use vatline_model::{
    Caller, DeployNumber, ENCODED_UNDEFINED, Engine, ErrorCode, Execution, Failure, Invocation, InvocationKind, Key,
    KeySpace, Message, ObjectId, RowAddress, TimelineId, Timestamp, Turn, TurnRecord,
};

use crate::{
    Host,
    cells::{Digest, Footprint, RowBase, RowFootprint, RowSource, Schedule, Sending, Workspace, WorkspaceTurn, Write},
    channel::ChannelId,
    codec::{decode_cell, encode_cell},
    leader::StoredDeadLetter,
    migration::discard_upgrade,
    outcomes::{Outcome, OutcomeId, OutcomeWrite, StoredResult, Verdict},
    record::encode_origins,
    wire::Position,
};

/// The clocks of two nodes may differ by as much.
const MAX_WALL_TIME_AGE_MS: u64 = 100;
/// Distinguishes the upgrades of a backfill from those that a call requires. Only [`crate::admission::Backpressure`] depends on it.
pub(crate) const BACKFILL_SESSION_SUFFIX: &[u8] = b"fill";

/// How long the result of a call is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Retention {
    /// Until the client acknowledges it. A committed upgrade, which has no client, stores none.
    UntilAcknowledged,
    UntilExpired,
    /// The id is aborted by an outcome request, so there is no call to compare a repeat with.
    Cancellation,
}

impl Retention {
    /// Distinguishes the upgrades that a handler requires from all others.
    const HANDLER_UPGRADE: Self = Self::UntilExpired;

    /// Returns that of an upgrade that a transaction with the claim `requester` requires.
    pub fn for_upgrade(requester: Option<Claim>) -> Self {
        if matches!(requester, Some(Claim::Inbox { .. })) { Self::HANDLER_UPGRADE } else { Self::UntilAcknowledged }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    Outcome {
        id: OutcomeId,
        retention: Retention,
    },
    /// Advances the position of the channel from `source`.
    Inbox {
        source: TimelineId,
        previous: Position,
        position: Position,
        deploy: DeployNumber,
    },
}

impl Claim {
    pub fn get_key(&self) -> Key {
        match self {
            Self::Outcome { id, .. } => id.get_result_key(),
            Self::Inbox { source, position, .. } => {
                ChannelId::from_position(*source, *position).get_key(KeySpace::Inbox)
            }
        }
    }

    pub fn get_channel(&self) -> Option<ChannelId> {
        let Self::Inbox { source, position, .. } = *self else { return None };
        Some(ChannelId::from_position(source, position))
    }

    /// Returns false for a handler and for its upgrades, which would wait for ever if it blocked the channel that they send to.
    fn is_refusable(&self, invocation: &Invocation) -> bool {
        matches!(*self, Self::Outcome { retention, .. }
            if (invocation.kind, retention) != (InvocationKind::Upgrade, Retention::HANDLER_UPGRADE))
    }

    fn is_backfill(&self, invocation: &Invocation) -> bool {
        invocation.kind == InvocationKind::Upgrade
            && matches!(self, Self::Outcome { id: OutcomeId::Numbered { session, .. }, .. }
                if session.0.ends_with(BACKFILL_SESSION_SUFFIX))
    }

    /// Returns true if the verdict is stored until the client acknowledges it.
    pub fn needs_acknowledgement(&self) -> bool {
        matches!(self, Self::Outcome { retention: Retention::UntilAcknowledged, .. })
    }

    /// Returns the verdict that [`Self::record_verdict`] has written to the root's `footprint`.
    pub fn read_verdict(&self, footprint: &Footprint) -> Verdict {
        let read_value = |key: Key| match &footprint.get_row(&key)?.get_cell(&[])?.write {
            Write::Put(value) => value.as_deref(),
            _ => None,
        };
        let stored = match *self {
            Self::Outcome { .. } => read_value(self.get_key()).map(|value| decode_cell::<StoredResult>(value).verdict),
            Self::Inbox { source, position, .. } => read_value(StoredDeadLetter::get_key(source, position))
                .map(|value| Err(decode_cell::<StoredDeadLetter>(value).failure)),
        };
        stored.unwrap_or(Ok(bytes::Bytes::from_static(ENCODED_UNDEFINED)))
    }

    /// Adds the writes that record `verdict`. If it is a failure, they replace the execution's own.
    pub fn record_verdict(
        &self,
        engine: &dyn Engine,
        workspace: &mut Workspace,
        invocation: &Invocation,
        idempotency_key: &str,
        verdict: &Verdict,
    ) {
        if verdict.is_err() {
            workspace.discard_writes();
        }
        let root = invocation.target.timeline;
        let address = RowAddress { timeline: root, key: self.get_key() };
        let put = |value: Vec<u8>| Write::Put(Some(value[..].into()));
        match *self {
            Self::Outcome { id, retention } => {
                let is_stored = !self.needs_acknowledgement()
                    || invocation.kind != InvocationKind::Upgrade
                    || verdict.as_deref() != Ok(ENCODED_UNDEFINED);
                let request = (is_stored && retention != Retention::Cancellation).then(|| digest_request(invocation));
                workspace.create_row(&address);
                if is_stored {
                    let result =
                        StoredResult { wall_time_ms: invocation.wall_time_ms, request, verdict: verdict.clone() };
                    workspace.write_cell(&address, &[], put(encode_cell(&result)));
                }
                let outcome = Outcome { is_committed: verdict.is_ok(), request };
                workspace.get_footprint(root).outcomes.push(OutcomeWrite::new(id, outcome));
            }
            Self::Inbox { source, position, deploy, .. } => {
                workspace.write_cell(&address, &[], put(encode_cell(&position)));
                if let Err(failure) = verdict {
                    let Invocation { target, method, arguments, wall_time_ms, .. } = invocation.clone();
                    let mut message = Message { target, method, arguments, deploy };
                    if let Some(message) = engine.report_dead_letter(&mut message, failure) {
                        // Unlike a message, a timer needs no lock on its channel.
                        let schedule = Schedule::Timer { due_ms: wall_time_ms };
                        workspace.get_footprint(root).sends.push(Sending::new(message, schedule));
                    }
                    let letter = StoredDeadLetter { source, message, failure: failure.clone(), wall_time_ms };
                    let address = RowAddress { timeline: root, key: StoredDeadLetter::get_key(source, position) };
                    workspace.create_row(&address);
                    workspace.write_cell(&address, &[], put(encode_cell(&letter)));
                }
            }
        }
        self.record_turns(workspace, invocation, idempotency_key, verdict.as_ref().err());
    }

    /// Returns true if the head of the session can stand for the result row. See [`crate::outcomes`].
    pub fn needs_no_result_row(&self, invocation: &Invocation, verdict: &Verdict) -> bool {
        matches!(self, Self::Outcome { id: OutcomeId::Numbered { .. }, retention: Retention::UntilAcknowledged })
            && invocation.kind == InvocationKind::Call
            && verdict.as_deref() == Ok(ENCODED_UNDEFINED)
    }

    /// Like [`Self::record_verdict`], if [`Self::needs_no_result_row`]. The footprint must be applied at once, or else be
    /// passed to [`restore_result_row`].
    pub fn record_undefined(&self, workspace: &mut Workspace, invocation: &Invocation) {
        let Self::Outcome { id, .. } = *self else { unreachable!("a message has no result") };
        let write = OutcomeWrite::new(id, Outcome { is_committed: true, request: Some(digest_request(invocation)) });
        let write = OutcomeWrite { undefined_at_ms: Some(invocation.wall_time_ms), ..write };
        workspace.get_footprint(invocation.target.timeline).outcomes.push(write);
        self.record_turns(workspace, invocation, "", None);
    }

    fn record_turns(
        &self,
        workspace: &mut Workspace,
        invocation: &Invocation,
        idempotency_key: &str,
        failure: Option<&Failure>,
    ) {
        let root = invocation.target.timeline;
        let caller = match *self {
            Self::Outcome { id: OutcomeId::Numbered { session, number }, .. } => Caller::Numbered { session, number },
            Self::Outcome { id: OutcomeId::Keyed(_), .. } => Caller::Keyed(idempotency_key),
            Self::Inbox { source, .. } => Caller::Outbox(source),
        };
        let participants = workspace.list_timelines();
        let [mut root_origin, origin] = encode_origins(invocation, caller, &participants);
        for timeline in participants {
            let footprint = workspace.get_footprint(timeline);
            footprint.turns.push(TurnRecord {
                timestamp: Timestamp::default(),
                root,
                object: invocation.target.object,
                method: Key::from(invocation.method.as_bytes()),
                error: failure.map(|failure| failure.code),
                details: if timeline == root { std::mem::take(&mut root_origin) } else { origin.clone() },
            });
            for sending in &mut footprint.sends {
                sending.is_from_call = self.is_refusable(invocation);
                sending.is_from_backfill = self.is_backfill(invocation);
            }
        }
    }
}

/// Makes a `footprint` of [`Claim::record_undefined`] fit for being prepared. It changes no other.
pub(crate) fn restore_result_row(footprint: &mut Footprint) {
    let Some(write) = footprint.outcomes.first_mut() else { return };
    let Some(wall_time_ms) = write.undefined_at_ms.take() else { return };
    let (key, mut row) = (write.id.get_result_key(), RowFootprint { base: RowBase::New, ..RowFootprint::default() });
    let result = StoredResult::from_undefined(wall_time_ms, write.outcome.request);
    row.write_cell(&[], Write::Put(Some(encode_cell(&result)[..].into())));
    footprint.rows.insert(footprint.rows.partition_point(|(other, _)| *other < key), (key, row));
}

/// Ignores the order of the members of objects, which many JSON libraries do not keep.
fn digest_request(invocation: &Invocation) -> Digest {
    // Arguments in the format of another engine, such as the simulator's, are compared as they are.
    let key = vatline_value::build_comparison_key(&invocation.arguments);
    digest_call(invocation, key.as_deref().unwrap_or(&invocation.arguments))
}

/// Returns true if `invocation` repeats the call with `digest`. Release 0.1.0 digested the arguments as they were sent.
pub(crate) fn is_same_request(digest: Digest, invocation: &Invocation) -> bool {
    digest == digest_request(invocation) || digest == digest_call(invocation, &invocation.arguments)
}

fn digest_call(Invocation { target, method, .. }: &Invocation, arguments: &[u8]) -> Digest {
    let facet = target.encode_facet();
    Digest::compute([&target.object.0[..], &facet, method.as_bytes(), arguments].map(Some))
}

/// Executes `invocation` once. A message that is not next in its channel, according to `source`, is `Incomplete`.
pub(crate) fn execute_turn(
    engine: &mut dyn Engine,
    invocation: &Invocation,
    claim: Option<&Claim>,
    root_object: Option<ObjectId>,
    source: &mut dyn RowSource,
) -> (Execution, Workspace) {
    let mut workspace = Workspace::default();
    workspace.assumptions.is_allowed = claim.is_some() && invocation.kind == InvocationKind::Call;
    let (wall_time_ms, is_message) = (invocation.wall_time_ms, matches!(claim, Some(Claim::Inbox { .. })));
    let mut turn = WorkspaceTurn { workspace: &mut workspace, source, wall_time_ms, root_object, is_message };
    let required_deploy = match claim {
        Some(claim @ &Claim::Inbox { previous, deploy, .. }) => {
            let inbox = RowAddress { timeline: invocation.target.timeline, key: claim.get_key() };
            let position = turn.read_cell(&inbox, &[]).map(|cell| cell.as_deref().map(decode_cell).unwrap_or_default());
            if position != Ok(previous) {
                return (Execution::Incomplete, workspace);
            }
            deploy
        }
        _ => DeployNumber(1),
    };
    if engine.get_deploy() < required_deploy {
        return (Execution::DeployMissing(required_deploy), workspace);
    }
    let checked = if is_message { engine.check_message(invocation, required_deploy) } else { Ok(()) };
    let mut execution = checked.map_or_else(Execution::MethodMissing, |()| engine.execute(invocation, &mut turn));
    let console_lines = engine.take_console_lines();
    if execution != Execution::OverBudget && !turn.workspace.assumptions.are_verified() {
        let is_fetched = execution != Execution::Incomplete && turn.wait_for_fetches();
        if !(is_fetched && turn.workspace.assumptions.are_verified()) {
            execution = Execution::Incomplete;
        }
    }
    if source.is_over_budget() {
        return (Execution::OverBudget, workspace);
    }
    if execution == Execution::Incomplete
        && !workspace.needs.upgrades.is_empty()
        && (workspace.needs.oversized_scan.is_some() || (claim.is_some() && workspace.check_limits().is_err()))
    {
        execution = Execution::UpgradesRequired(std::mem::take(&mut workspace.needs.upgrades));
    }
    // Its upgrades have limits of their own.
    if matches!(execution, Execution::UpgradesRequired(_)) {
        return (execution, workspace);
    }
    if let Some((timeline, byte_count)) = workspace.needs.oversized_scan {
        let message = format!("a scan in timeline {timeline} returned {byte_count} bytes; use a smaller limit");
        execution = Execution::Failed(Failure::new(ErrorCode::LimitExceeded, message));
    }
    workspace.read_large_rows();
    workspace.remove_duplicate_scans();
    let is_dry_run = invocation.kind == InvocationKind::DryRun;
    if (claim.is_some() || is_dry_run)
        && let Err(failure) = workspace.check_limits()
    {
        (execution, workspace) = (Execution::Failed(failure), Workspace::without_reads());
    }
    if is_dry_run {
        discard_upgrade(&mut execution, &mut workspace);
    }
    workspace.console_lines = console_lines;
    (execution, workspace)
}

/// Sets the time of `invocation` for an execution that starts now.
///
/// One that `is_continuation` of an execution on missing or predicted rows keeps a recent time. Otherwise a key that is derived
/// from the time would be missing again.
pub(crate) fn update_wall_time(invocation: &mut Invocation, host: &Host, is_continuation: bool) {
    let now_ms = host.timelines.get_wall_time(host.now).as_millis() as u64;
    if !is_continuation || now_ms.abs_diff(invocation.wall_time_ms) > MAX_WALL_TIME_AGE_MS {
        invocation.wall_time_ms = now_ms;
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, Reference};

    use super::*;

    fn build_invocation(arguments: &'static [u8]) -> Invocation {
        let target = Reference { timeline: TimelineId(1), object: ObjectId([2; 12]), class: ClassId(3), facet: None };
        let (method, arguments) = ("buy".into(), arguments.into());
        Invocation { kind: InvocationKind::Call, target, method, arguments, wall_time_ms: 0, seed: [0; 16] }
    }

    #[test]
    fn repeat_matches_in_any_member_order_and_against_a_digest_of_the_first_release() {
        // [{b: 1, a: 2}], [{a: 2, b: 1}] and [{a: 1, b: 2}].
        let [original, reordered, changed] =
            [b"\x21\x32\x41b\x81\x41a\x82", b"\x21\x32\x41a\x82\x41b\x81", b"\x21\x32\x41a\x81\x41b\x82"]
                .map(|arguments| build_invocation(arguments));
        let released_digest = Digest::compute([&[2; 12][..], &[0; 8], b"buy", &original.arguments].map(Some));
        assert!(is_same_request(released_digest, &original) && !is_same_request(released_digest, &changed));
        let digest = digest_request(&original);
        assert!(is_same_request(digest, &reordered) && !is_same_request(digest, &changed));
    }
}
