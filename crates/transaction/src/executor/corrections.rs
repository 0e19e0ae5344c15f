//! The second execution of a call whose votes have corrected its [guesses](super::guesses).
//!
//! Every participant holds its locks meanwhile, so the corrected rows cannot change. If the execution stays within those
//! locks, its writes and its verdict replace the prepared ones. Otherwise the attempt aborts, and the retry fetches its rows.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use vatline_model::{Execution, Row, RowAddress, TimelineId};

use super::{Kind, Origin, Phase, Transaction, source::LocalSource};
use crate::{
    cells::{Amendment, Amendments, Footprint, Footprints},
    claim::{execute_turn, update_wall_time},
    context::Context,
    store_reads::RowLoads,
    stream::HotHints,
    wire::Correction,
};

/// Every participant logs the amendments of all.
const MAX_AMENDMENT_BYTES: usize = 4 << 10;

impl Transaction {
    /// Gives this committing call the verdict and the footprints of a new execution, and returns the amendments.
    /// `inputs` are the rows of its first execution. Returns `None` if its attempt must abort.
    pub(super) fn execute_on_corrections(
        &mut self,
        context: &mut Context,
        hot_hints: &HotHints,
        inputs: Vec<(RowAddress, Row)>,
        corrections: impl Iterator<Item = (TimelineId, Correction)>,
    ) -> Option<Bytes> {
        let Self { phase: Phase::Committing { verdict, footprints }, kind: Kind::Call(call), .. } = self else {
            unreachable!("the owner of an attempt is a committing call")
        };
        let mut rows = BTreeMap::from_iter(inputs);
        for (timeline, correction) in corrections {
            let footprint = footprints.get_mut(&timeline).expect("a voter has a footprint");
            Footprint::adopt_voted_locks(footprint, &correction);
            rows.extend(correction.into_iter().map(|(key, row)| (RowAddress { timeline, key }, row)));
        }

        let invocation = &mut self.invocation;
        update_wall_time(invocation, context.host, true);
        context.follow_wall_time();
        context.services.counters.executions_total += 1;
        let mut source = LocalSource {
            leaders: &*context.leaders,
            timelines: context.host.timelines,
            placement: context.host.placement,
            pinned_rows: &rows,
            fetched: &mut self.reads.cache,
            // A row that is only on disk is not locked, so its execution is not covered.
            loads: &mut RowLoads::default(),
            read_bytes: 0,
            hot_hints,
            sequencer: &mut None,
            now: context.host.now,
            guesses: None,
        };
        let (execution, mut workspace) = execute_turn(context.host.engine, invocation, Some(&call.claim), &mut source);
        let new_verdict = match execution {
            Execution::Returned(result) => Ok(result),
            // A scan task does not commit its failure.
            Execution::Failed(failure) if !workspace.has_lost_reads && call.origin != Origin::Scan => Err(failure),
            _ => return None,
        };
        call.claim.record_verdict(&mut workspace, invocation, &call.idempotency_key, &new_verdict);
        call.claim.label_lines(&call.idempotency_key, &mut workspace.console_lines);
        self.console_lines = std::mem::take(&mut workspace.console_lines);
        let mut executed: Footprints = workspace
            .into_unversioned_footprints()
            .map(|(timeline, footprint)| (timeline, Arc::new(footprint)))
            .collect();
        // A salvage infers the abort of a successful call from a participant that has finished without a turn.
        if executed.keys().any(|timeline| !footprints.contains_key(timeline))
            || (new_verdict.is_ok() && executed.len() < footprints.len())
        {
            return None;
        }
        let amendments = compute_amendments(footprints, &mut executed, &rows)?;
        *verdict = new_verdict;
        *footprints = executed;
        Some(amendments)
    }
}

/// Returns `None` if `executed`, which has read `rows`, exceeds the locks of `prepared` or [`MAX_AMENDMENT_BYTES`].
fn compute_amendments(
    prepared: &Footprints,
    executed: &mut Footprints,
    rows: &BTreeMap<RowAddress, Row>,
) -> Option<Bytes> {
    let (mut amendments, mut unused) = (Amendments::default(), Footprint::default());
    for (&timeline, prepared) in prepared {
        let executed = executed.get_mut(&timeline).map_or(&mut unused, Arc::make_mut);
        prepared.resolve_additions(executed, |key| rows.get(&RowAddress { timeline, key: key.clone() }));
        prepared.covers(executed).then_some(())?;
        let replace = || Amendment::from_replacement(prepared, executed);
        amendments.push(timeline, &Amendment::from_values(prepared, executed).unwrap_or_else(replace));
    }
    Some(amendments.into_bytes()).filter(|bytes| bytes.len() <= MAX_AMENDMENT_BYTES)
}
