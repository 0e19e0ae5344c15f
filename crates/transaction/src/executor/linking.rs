//! The root's side of a linked member: a transaction that prepares its other timelines before it joins a hot row's queue.
//!
//! An ordinary batch waits for the slowest of all its members' participants, and the next batch waits for it. On a large
//! cluster those are hundreds of nodes. A batch of linked members has one participant and fixed acceptors, so a slow or
//! failed node delays only the transactions that use it.
//!
//! The root prepares what its own execution on a copy of the hot row gave. The hot leader executes again. If that changes
//! nothing but written values, it commits the member, and the decision carries the new values as amendments.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_commit::{AttemptId, Conclusion, Role};
use vatline_model::{RowAddress, TimelineId, Timestamp};

use super::{Phase, Transaction, attempts::Plan};
use crate::{
    Host, Transactions,
    aggregation::Progress,
    amendment::{PreparedContent, encode_work},
    cells::{Digest, RowWork, Work, Works, Write},
    wire::{Member, MemberResult, Refusal},
};

/// A transaction that batches have ejected this often is no longer linked.
const MAX_LINKED_EJECTION_SCORE: u32 = 2;

/// What a member has prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MemberLink {
    pub attempt: AttemptId,
    pub acceptors: [TimelineId; 3],
    /// The highest of the votes.
    pub timestamp: Timestamp,
    /// The clock of its root when it was last sent.
    pub sent_at: Timestamp,
    /// In ascending order of timelines, without the hot one.
    works: Vec<PreparedWork>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PreparedWork {
    timeline: TimelineId,
    content: PreparedContent,
    guarantees: Digest,
}

/// For each prepared timeline, how its work has changed, if it has.
pub(crate) type Amendments = Vec<(TimelineId, Option<Bytes>)>;

#[derive(Debug)]
pub(super) struct Linking {
    pub hot: RowAddress,
    pub works: Works,
    pub member: Box<Member>,
    /// Why the hot leader refused the member. The refusal counts only once it is durable.
    pub refusal: Option<MemberResult>,
}

/// Digests everything that a prepare locks, validates or checks, which is all but the written values.
fn digest_guarantees(work: &Work) -> Digest {
    let mut rows = work.rows.clone();
    for cell in rows.iter_mut().flat_map(|(_, row)| &mut row.cells) {
        if let Write::Put(value) = &mut cell.write {
            *value = None;
        }
    }
    let sends: Vec<_> =
        work.sends.iter().map(|sending| (sending.message.target.timeline, sending.due_ms.is_some())).collect();
    let outcomes: Vec<_> = work.outcomes.iter().map(|write| write.id).collect();
    Digest::compute([Some(&encode_work(&(rows, &work.scans, sends, outcomes))[..])])
}

impl MemberLink {
    /// Returns `None` unless the prepared work covers `works`.
    pub(super) fn compute_amendments(&self, works: &BTreeMap<TimelineId, Work>) -> Option<Amendments> {
        if !works.keys().eq(self.works.iter().map(|prepared| &prepared.timeline)) {
            return None;
        }
        let amend = |(prepared, work): (&PreparedWork, &Work)| {
            let amendment = prepared.content.compute_amendment(work);
            (amendment.is_none() || digest_guarantees(work) == prepared.guarantees)
                .then_some((prepared.timeline, amendment))
        };
        self.works.iter().zip(works.values()).map(amend).collect()
    }
}

impl Transaction {
    /// The root of a linked member must be among its prepared timelines, so that the root's next leader recovers it if this
    /// node fails. Locks on `other_hot_rows` must not be held in a queue.
    pub(super) fn is_linkable(&self, hot: TimelineId, other_hot_rows: &[(RowAddress, RowWork)]) -> bool {
        self.ejection_score < MAX_LINKED_EJECTION_SCORE && self.get_root() != hot && other_hot_rows.is_empty()
    }
}

impl Transactions {
    pub(super) fn start_linking(
        &mut self,
        host: &mut Host,
        transaction: Box<Transaction>,
        acceptors: [TimelineId; 3],
        mut linking: Linking,
    ) {
        let linker = linking.hot.timeline;
        // The member would hold its locks throughout an election or a stall. Without a link, hundreds would form one batch after it.
        let progress = self.shared.aggregation.get_current_announcement(host, linker).map(|latest| latest.progress);
        if progress.is_none_or(|progress| progress == Progress::Stalled) {
            return self.wait_for_timeline(host, transaction, linker);
        }
        let plan = Plan::Fixed(acceptors, Role::Member { linker });
        let attempt = match self.start_attempt(host, transaction.id, plan, transaction.priority, &linking.works) {
            Ok(attempt) => attempt,
            Err(refusals) => return self.retry(host, transaction, &linking.works, refusals),
        };
        let describe_work = |(&timeline, work): (&TimelineId, &std::sync::Arc<Work>)| PreparedWork {
            timeline,
            // The root stores the result, which is where the hot row's values usually go.
            content: PreparedContent::new(work, timeline == transaction.get_root()),
            guarantees: digest_guarantees(work),
        };
        let works = linking.works.iter().filter(|(timeline, _)| **timeline != linker).map(describe_work).collect();
        linking.member.link =
            Some(MemberLink { attempt, acceptors, timestamp: Timestamp::default(), sent_at: attempt.start, works });
        linking.member.leaders.clear();
        self.suspend(host, transaction, Phase::Linking(Box::new(linking)));
    }

    /// Continues a transaction whose member did not commit, or is not known to have.
    pub(super) fn conclude_linking(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        Linking { hot, works, refusal, .. }: Linking,
        conclusion: Conclusion,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        match (conclusion, refusal) {
            (Conclusion::Aborted, None) => self.retry(host, transaction, &works, refusals),
            (Conclusion::Aborted, Some(MemberResult::Unknown)) => {
                transaction.invalidate_cache();
                self.resume(host, transaction);
            }
            (Conclusion::Aborted, Some(result)) => self.apply_member_result(host, transaction, &hot, &works, result),
            _ => self.restart_in_doubt(host, transaction),
        }
    }
}
