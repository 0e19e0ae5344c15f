//! The root's side of a linked member: a transaction that prepares its other timelines before it joins a hot row's queue.
//!
//! An ordinary batch waits for the slowest of all its members' participants, and the next batch waits for it. On a large
//! cluster those are hundreds of nodes. A batch of linked members has one participant and fixed acceptors, so a slow or
//! failed node delays only the transactions that use it.
//!
//! The root prepares what its own execution on a copy of the hot row gave. The hot leader executes again. If that changes
//! nothing but written values, it commits the member, and the decision carries the new values as amendments.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_commit::{AttemptId, Conclusion, Role};
use vatline_model::{RowAddress, TimelineId, Timestamp};

use super::{Phase, Transaction, attempts::Plan};
use crate::{
    Host, Transactions,
    cells::{Digest, Work, Works, Write},
    wire::{Member, MemberResult, Refusal},
};

/// What a member has prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MemberLink {
    pub attempt: AttemptId,
    pub acceptors: [TimelineId; 3],
    /// The highest of the votes.
    pub timestamp: Timestamp,
    /// In ascending order of timelines, without the hot one.
    works: Vec<PreparedWork>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PreparedWork {
    timeline: TimelineId,
    content: Digest,
    guarantees: Digest,
}

/// For each prepared timeline, the work that replaces the prepared one, if they differ.
pub(crate) type Amendments = Vec<(TimelineId, Option<Bytes>)>;

#[derive(Debug)]
pub(super) struct Linking {
    pub hot: RowAddress,
    pub works: Works,
    pub member: Box<Member>,
    /// Why the hot leader refused the member. The refusal counts only once it is durable.
    pub refusal: Option<MemberResult>,
}

fn encode_work(work: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(work).expect("work is serializable")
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
            let encoded = encode_work(work);
            if Digest::compute([Some(&encoded[..])]) == prepared.content {
                return Some((prepared.timeline, None));
            }
            (digest_guarantees(work) == prepared.guarantees).then(|| (prepared.timeline, Some(encoded.into())))
        };
        self.works.iter().zip(works.values()).map(amend).collect()
    }
}

impl Transactions {
    /// Returns the acceptors for `member`, if it should be linked. Its root is then among the prepared timelines, so that
    /// the root's next leader recovers it if this node fails.
    pub(super) fn find_link_acceptors(
        &self,
        host: &Host,
        transaction: &Transaction,
        hot: TimelineId,
        member: &Member,
    ) -> Option<[TimelineId; 3]> {
        // Locks on another hot row must not be held in a queue.
        let is_linkable =
            transaction.ejection_score == 0 && transaction.get_root() != hot && member.hot_rows.is_empty();
        self.shared.aggregation.get_link_acceptors(host, hot).filter(|_| is_linkable)
    }

    pub(super) fn start_linking(
        &mut self,
        host: &mut Host,
        transaction: Box<Transaction>,
        acceptors: [TimelineId; 3],
        mut linking: Linking,
    ) {
        let linker = linking.hot.timeline;
        // The member would hold its locks throughout an election. Without a link, hundreds would form one batch after it.
        if self.shared.aggregation.is_overdue(host, linker) {
            return self.wait_for_timeline(host, transaction, linker);
        }
        let plan = Plan { acceptors, role: Role::Member { linker } };
        let attempt = match self.start_attempt(
            host,
            transaction.id,
            |_, _, _| Some(plan),
            transaction.priority,
            &linking.works,
        ) {
            Ok(attempt) => attempt,
            Err(refusals) => return self.retry(host, transaction, &linking.works, refusals),
        };
        let describe_work = |(&timeline, work): (&TimelineId, &std::sync::Arc<Work>)| PreparedWork {
            timeline,
            content: Digest::compute([Some(&encode_work(work)[..])]),
            guarantees: digest_guarantees(work),
        };
        let works = linking.works.iter().filter(|(timeline, _)| **timeline != linker).map(describe_work).collect();
        linking.member.link = Some(MemberLink { attempt, acceptors, timestamp: Timestamp::default(), works });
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

/// Returns how long a root waits for its member's batch. It is longer than an election of the hot timeline, after which
/// the member is sent again, because a recovery for each member would keep the acceptors from the next batches.
pub(crate) fn get_link_timeout(settings: &crate::Settings) -> Duration {
    settings.recovery_timeout * 9 / 4
}
