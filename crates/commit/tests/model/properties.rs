//! What must hold in every state, and what some state must show.

use bytes::Bytes;
use vatline_commit::{AttemptId, CommitMessage, Conclusion, Decision, Descriptor, Role};
use vatline_model::TimelineId;

use crate::{
    leader::Log,
    network::Network,
    topology::{Topology, get_vote_timestamp, list_voters},
};

/// The part of a state that properties read.
pub struct History<'a> {
    pub topology: &'a Topology,
    /// That of timeline `n` is at index `n - 1`.
    pub logs: Vec<&'a Log>,
    pub network: &'a Network,
}

#[derive(Clone, Copy)]
pub struct Condition {
    pub name: &'static str,
    pub holds: fn(&History) -> bool,
}

pub const AGREEMENT: Condition = Condition {
    name: "all applied decisions of an attempt, or of a batch and its members, agree",
    holds: |history| history.do_agree(history.iter_applied(), || history.iter_applied()),
};
pub const TRUE_CONCLUSION: Condition = Condition {
    name: "the executors' conclusions are true",
    holds: |history| history.do_agree(history.iter_concluded(), || history.iter_decisions()),
};
pub const AT_MOST_ONCE: Condition = Condition {
    name: "each participant prepares and applies at most once",
    holds: |history| {
        history.logs.iter().all(|log| {
            let is_applied_once =
                |(attempt, applied): (_, &Vec<_>)| applied.len() == 1 && log.prepare_counts.contains_key(attempt);
            log.prepare_counts.values().all(|&count| count == 1) && log.applied_decisions.iter().all(is_applied_once)
        })
    },
};
pub const VALIDITY: Condition = Condition {
    name: "a commit needs every participant's vote, and has the highest timestamp",
    holds: |history| {
        history
            .iter_decisions()
            .all(|(attempt, decision)| decision == Decision::Abort || Some(decision) == history.find_commit(attempt))
    },
};
pub const ONE_BATCH: Condition = Condition {
    name: "a member is in at most one durable batch",
    holds: |history| history.topology.attempts.iter().all(|member| history.iter_batches_of(member.id).count() <= 1),
};
pub const AMENDMENT: Condition = Condition {
    name: "a member commits with the amendment of its batch, and nothing else has one",
    holds: |history| {
        history.logs.iter().zip(history.topology.iter_timelines()).all(|(log, timeline)| {
            log.applied_decisions.iter().all(|(&attempt, applied)| {
                applied.iter().all(|(decision, amendment)| {
                    *amendment == history.find_amendment(attempt, timeline).filter(|_| *decision != Decision::Abort)
                })
            })
        })
    },
};
pub const INVARIANTS: [Condition; 6] = [AGREEMENT, TRUE_CONCLUSION, AT_MOST_ONCE, VALIDITY, ONE_BATCH, AMENDMENT];

pub const FORGOTTEN: Condition = Condition {
    name: "no attempt is prepared, and no acceptor has a record",
    holds: |history| history.logs.iter().all(|log| log.votes.is_empty() && log.records.is_empty()),
};

pub const BALLOT_0_COMMITS: Condition = Condition {
    name: "ballot 0 commits",
    holds: |history| history.has_committed_everywhere() && history.has_concluded_commit(),
};
pub const REFUSAL_ABORTS: Condition = Condition {
    name: "a refusal aborts",
    holds: |history| {
        let mut aborts = history.iter_concluded().filter(|(_, decision)| *decision == Decision::Abort);
        aborts.any(|abort| history.iter_applied().any(|applied| applied == abort))
    },
};
pub const COMMIT_IS_FORGOTTEN: Condition = Condition {
    name: "a commit is forgotten",
    holds: |history| history.has_committed_everywhere() && (FORGOTTEN.holds)(history),
};
pub const RECOVERY_COMMITS: Condition = Condition {
    name: "a recovery commits",
    holds: |history| history.has_committed_everywhere() && !history.has_concluded_commit(),
};
pub const RECOVERY_ABORTS: Condition = Condition {
    name: "a recovery aborts although all have prepared",
    holds: |history| {
        let mut aborts = history.iter_applied().filter(|(_, decision)| *decision == Decision::Abort);
        aborts.any(|(attempt, _)| history.find_commit(attempt).is_some())
    },
};
pub const LATE_RECOVERY_ABORTS: Condition = Condition {
    name: "a late recovery aborts a forgotten commit",
    holds: |history| {
        history.network.iter_messages().any(|(_, message)| match *message {
            CommitMessage::Decide { attempt, decision: Decision::Abort, .. } => {
                history.iter_applied().any(|(other, decision)| other == attempt && decision != Decision::Abort)
            }
            _ => false,
        })
    },
};
pub const MEMBER_RECOVERS_BATCH: Condition = Condition {
    name: "a member's participant proposes to commit the batch",
    holds: |history| {
        history.network.iter_messages().any(|(_, message)| match message {
            CommitMessage::Phase2a { descriptor, ballot, decision: Decision::Commit(_) } => {
                !descriptor.participants.to_vec().contains(&ballot.timeline)
            }
            _ => false,
        })
    },
};

impl History<'_> {
    fn iter_applied(&self) -> impl Iterator<Item = (AttemptId, Decision)> {
        let applied = self.logs.iter().flat_map(|log| &log.applied_decisions);
        applied.flat_map(|(&attempt, applied)| applied.iter().map(move |&(decision, _)| (attempt, decision)))
    }

    fn iter_concluded(&self) -> impl Iterator<Item = (AttemptId, Decision)> {
        self.network.iter_conclusions().filter_map(|(attempt, conclusion)| match conclusion {
            Conclusion::Committed(timestamp) => Some((attempt, Decision::Commit(timestamp))),
            Conclusion::Aborted => Some((attempt, Decision::Abort)),
            Conclusion::Unknown => None,
        })
    }

    fn has_concluded_commit(&self) -> bool {
        self.iter_concluded().any(|(_, decision)| decision != Decision::Abort)
    }

    fn iter_decisions(&self) -> impl Iterator<Item = (AttemptId, Decision)> {
        self.iter_applied().chain(self.iter_concluded())
    }

    fn do_agree<Others: Iterator<Item = (AttemptId, Decision)>>(
        &self,
        mut decisions: impl Iterator<Item = (AttemptId, Decision)>,
        iter_others: impl Fn() -> Others,
    ) -> bool {
        decisions.all(|(attempt, decision)| {
            let mut different = iter_others().filter(|&(_, other)| other != decision);
            different.all(|(other, _)| self.get_instance(other).id != self.get_instance(attempt).id)
        })
    }

    fn get_log(&self, timeline: TimelineId) -> &Log {
        self.logs[timeline.0 as usize - 1]
    }

    /// Iterates over the batches with `member` that the linker's log has prepared.
    fn iter_batches_of(&self, member: AttemptId) -> impl Iterator<Item = &Descriptor> {
        self.topology.iter_batches().filter(move |batch| {
            batch.links().iter().any(|link| link.member == member)
                && self.logs.iter().any(|log| log.prepare_counts.contains_key(&batch.id))
        })
    }

    /// Returns the batch of a linked member, and any other attempt itself.
    fn get_instance(&self, attempt: AttemptId) -> &Descriptor {
        self.iter_batches_of(attempt).next().unwrap_or_else(|| self.topology.get_descriptor(attempt))
    }

    fn find_amendment(&self, member: AttemptId, timeline: TimelineId) -> Option<Bytes> {
        let link = self.get_instance(member).links().iter().find(|link| link.member == member)?;
        link.participants.iter().find(|(participant, _)| *participant == timeline)?.1.clone()
    }

    /// Returns every vote that a commit of `instance` needs.
    fn list_votes(&self, instance: &Descriptor) -> Vec<(AttemptId, TimelineId)> {
        let members = instance.links().iter().map(|link| self.topology.get_descriptor(link.member));
        let list = |descriptor: &Descriptor| {
            let attempt = descriptor.id;
            list_voters(descriptor).into_iter().map(move |timeline| (attempt, timeline))
        };
        members.chain([instance]).flat_map(list).collect()
    }

    /// Returns the only commit that `attempt` may have, if all its votes are durable.
    fn find_commit(&self, attempt: AttemptId) -> Option<Decision> {
        let instance = self.get_instance(attempt);
        let votes = self.list_votes(instance);
        let are_durable =
            votes.iter().all(|(attempt, timeline)| self.get_log(*timeline).prepare_counts.contains_key(attempt));
        let timestamp = votes.into_iter().map(|(attempt, timeline)| get_vote_timestamp(attempt, timeline)).max()?;
        (are_durable && !matches!(instance.role, Role::Member { .. })).then_some(Decision::Commit(timestamp))
    }

    /// Returns true if every attempt but the unused batches has committed at each of its voters.
    fn has_committed_everywhere(&self) -> bool {
        let is_committed = |(attempt, timeline): (AttemptId, TimelineId)| {
            let applied = self.get_log(timeline).applied_decisions.get(&attempt);
            applied.is_some_and(|applied| applied[0].0 != Decision::Abort)
        };
        let mut transactions = self.topology.attempts.iter().filter(|descriptor| descriptor.links().is_empty());
        transactions.all(|descriptor| self.list_votes(self.get_instance(descriptor.id)).into_iter().all(is_committed))
    }
}
