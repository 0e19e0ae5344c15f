//! What holds in every state, and the states that a search must reach to be meaningful.

use vatline_commit::{
    AttemptId,
    stream::{Commit, Envelope, ParticipantMessage, Resolution},
};

use crate::{node::Packet, state::State};

#[derive(Clone, Copy)]
pub struct Condition {
    pub name: &'static str,
    pub holds: fn(&State) -> bool,
}

pub const SAFETY: [Condition; 7] =
    [AGREEMENT, TRUE_RESOLUTION, VALIDITY, AT_MOST_ONCE, PREFIX_ORDER, EXACT_WATERMARK, NAMED_PREDECESSOR];

pub const AGREEMENT: Condition = Condition {
    name: "no timeline applies an attempt that another aborts",
    holds: |state| state.iter_attempts().all(|attempt| !(state.is_applied(attempt) && state.is_aborted(attempt))),
};

pub const TRUE_RESOLUTION: Condition = Condition {
    name: "an acknowledged commit stands, a refused attempt is in no batch, and no branch needs a discarded one",
    holds: |state| {
        state.network.iter().all(|packet| match *packet {
            Packet::Resolution(attempt, Resolution::Committed(ref commit)) => {
                state.find_commit(attempt) == Some(commit) && !state.is_aborted(attempt)
            }
            Packet::Resolution(attempt, Resolution::Discarded) => {
                let mut votes = state.nodes.iter_participants().filter_map(|node| node.find_vote(attempt));
                !state.is_applied(attempt) || votes.all(|vote| !vote.is_prepared)
            }
            Packet::Refusal(attempt) => state.find_commit(attempt).is_none(),
            _ => true,
        })
    },
};

pub const VALIDITY: Condition = Condition {
    name: "a logged commit is above a logged vote of each participant, and only it is applied, with its amendment",
    holds: |state| {
        state.nodes.iter_participants().all(|node| {
            let find_branch =
                |commit: &Commit| commit.branches.iter().position(|branch| branch.timeline == node.timeline);
            let has_vote = |commit: &Commit| {
                node.find_vote(commit.attempt).is_some_and(|logged| logged.vote.timestamp < commit.slot.timestamp)
            };
            state.nodes.get_sequencer().appended.iter().all(|commit| {
                let participants = &state.nodes.get_topology().get_attempt(commit.attempt).participants;
                !participants.contains(&node.timeline) || has_vote(commit)
            }) && node.applied.iter().all(|(attempt, slot, amendment)| {
                let commit = state.find_commit(*attempt).filter(|commit| commit.slot == *slot);
                commit.and_then(|commit| Some(&commit.branches[find_branch(commit)?].amendment)) == Some(amendment)
            })
        })
    },
};

pub const AT_MOST_ONCE: Condition = Condition {
    name: "no attempt is prepared, appended or applied twice",
    holds: |state| {
        let sequencer = state.nodes.get_sequencer();
        is_distinct(sequencer.appended.iter().map(|commit| commit.attempt))
            && is_distinct(sequencer.applied.iter().copied())
            && state.nodes.iter_participants().all(|node| {
                is_distinct(node.votes.iter().map(|logged| logged.vote.attempt))
                    && is_distinct(node.applied.iter().map(|&(attempt, ..)| attempt))
            })
    },
};

pub const PREFIX_ORDER: Condition = Condition {
    name: "each timeline has applied a prefix of its commits in each stream, in order",
    holds: |state| {
        let (topology, sequencer) = (state.nodes.get_topology(), state.nodes.get_sequencer());
        topology.streams.iter().all(|stream| {
            let is_in_stream = |attempt: &AttemptId| topology.get_attempt(*attempt).stream.id == stream.id;
            let appended = sequencer.appended.iter().map(|commit| commit.attempt).filter(is_in_stream);
            is_prefix(sequencer.applied.iter().copied().filter(is_in_stream), appended.clone())
                && state.nodes.iter_participants().all(|node| {
                    let has_branch = |id: &AttemptId| topology.get_attempt(*id).participants.contains(&node.timeline);
                    let applied = node.applied.iter().map(|&(attempt, ..)| attempt);
                    is_prefix(applied.filter(is_in_stream), appended.clone().filter(has_branch))
                })
        })
    },
};

pub const EXACT_WATERMARK: Condition = Condition {
    name: "the snapshot of a vote has exactly the stream's commits up to its watermark",
    holds: |state| {
        let commits = state.nodes.get_sequencer().appended.iter();
        commits.filter(|commit| state.is_applied(commit.attempt)).all(|commit| {
            let attempt = state.nodes.get_topology().get_attempt(commit.attempt);
            state.nodes.iter_participants().filter(|node| attempt.participants.contains(&node.timeline)).all(|node| {
                let index = node.find_applied_index(attempt.id).unwrap_or(usize::MAX);
                let mut votes = node.votes.iter().filter(|logged| logged.vote.stream.id == attempt.stream.id);
                votes.all(|logged| (index < logged.applied_count) == (commit.slot <= logged.watermark))
            })
        })
    },
};

/// A salvage relies on it, because its replica can end at any vote.
pub const NAMED_PREDECESSOR: Condition = Condition {
    name: "a branch names the previous commit in its timeline, unless that was applied before its vote",
    holds: |state| {
        let get_stream = |commit: &Commit| state.nodes.get_topology().get_attempt(commit.attempt).stream.id;
        let commits = &state.nodes.get_sequencer().appended;
        state.nodes.iter_participants().all(|node| {
            let find_predecessor = |commit: &Commit| {
                commit.branches.iter().find(|branch| branch.timeline == node.timeline).map(|branch| branch.predecessor)
            };
            commits.iter().enumerate().all(|(index, commit)| {
                let is_related =
                    |other: &&Commit| get_stream(other) == get_stream(commit) && find_predecessor(other).is_some();
                let previous = commits[..index].iter().rfind(is_related);
                previous.zip(node.find_vote(commit.attempt)).is_none_or(|(previous, vote)| {
                    find_predecessor(commit) == Some(Some(previous.attempt))
                        || node.find_applied_index(previous.attempt).is_some_and(|index| index < vote.applied_count)
                })
            })
        })
    },
};

/// The protocol violates it, which shows that a search covers a withheld confirmation.
pub const NO_WITHHELD_CONFIRMATION: Condition = Condition {
    name: "no applied commit awaits its confirmation while a branch with an earlier vote is prepared",
    holds: |state| {
        !state.network.iter().any(|packet| match *packet {
            Packet::Envelope(Envelope::Participant(timeline, ParticipantMessage::Confirm { attempt, slot, .. })) => {
                state.nodes.iter_participants().any(|node| {
                    node.timeline == timeline
                        && node.find_applied_index(attempt).is_some()
                        && node.votes.iter().any(|logged| logged.is_prepared && logged.vote.timestamp <= slot.timestamp)
                })
            }
            _ => false,
        })
    },
};

pub const GOALS: [Condition; 4] = [
    Condition {
        name: "every attempt commits and is forgotten",
        holds: |state| {
            state.nodes.get_sequencer().batches.is_empty() && state.iter_attempts().all(|id| state.is_applied(id))
        },
    },
    Condition { name: "a closure discards a batch", holds: |state| !state.nodes.get_sequencer().discarded.is_empty() },
    Condition {
        name: "a closure commits a batch",
        holds: |state| state.nodes.get_witness().records.values().any(|record| !record.closure.batches.is_empty()),
    },
    Condition {
        name: "a stream is released",
        holds: |state| state.nodes.get_witness().records.values().any(|record| record.is_released),
    },
];

impl State {
    fn iter_attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.nodes.get_topology().attempts.iter().map(|attempt| attempt.id)
    }

    fn find_commit(&self, attempt: AttemptId) -> Option<&Commit> {
        self.nodes.get_sequencer().appended.iter().find(|commit| commit.attempt == attempt)
    }

    /// Returns true if any timeline has applied `attempt`.
    fn is_applied(&self, attempt: AttemptId) -> bool {
        self.nodes.get_sequencer().applied.contains(&attempt)
            || self.nodes.iter_participants().any(|node| node.find_applied_index(attempt).is_some())
    }

    /// Returns true if any timeline has dropped the writes of `attempt`.
    fn is_aborted(&self, attempt: AttemptId) -> bool {
        self.nodes.get_sequencer().discarded.contains(&attempt)
            || self.nodes.iter_participants().any(|node| node.find_vote(attempt).is_some_and(|vote| vote.is_aborted))
    }
}

fn is_distinct(attempts: impl Iterator<Item = AttemptId> + Clone) -> bool {
    attempts.clone().enumerate().all(|(index, attempt)| attempts.clone().take(index).all(|other| other != attempt))
}

fn is_prefix(mut prefix: impl Iterator<Item = AttemptId>, mut whole: impl Iterator<Item = AttemptId>) -> bool {
    prefix.all(|attempt| whole.next() == Some(attempt))
}
