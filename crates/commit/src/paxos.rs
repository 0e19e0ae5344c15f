//! Single-decree Paxos: the acceptor, and the proposer with which [`crate::legacy`] asks three of them.

use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, TimelineId};

use crate::Decision;

/// The number of acceptors that choose a value for a [`crate::legacy`] attempt.
pub const QUORUM_SIZE: usize = 2;

/// The default is ballot 0. `epoch` keeps two leaders of one timeline apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub timeline: TimelineId,
    pub epoch: Epoch,
}

/// Phase 1a if `decision` is `None`, and phase 2a otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub decision: Option<Decision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// Phase 1b, with the acceptor's latest value.
    Promised(Option<(Ballot, Decision)>),
    /// Phase 2b.
    Accepted,
    /// The acceptor has promised a higher ballot, of this round.
    Rejected(u32),
}

/// It must be durable before an answer leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acceptor {
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Decision)>,
}

impl Acceptor {
    pub(crate) fn handle_proposal(&mut self, Proposal { ballot, decision }: Proposal) -> Answer {
        if ballot < self.promised {
            return Answer::Rejected(self.promised.round);
        }
        self.promised = ballot;
        let Some(decision) = decision else { return Answer::Promised(self.accepted.clone()) };
        self.accepted = Some((ballot, decision));
        Answer::Accepted
    }
}

/// A phase ends when a second acceptor answers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Promising { first: Option<(TimelineId, Option<(Ballot, Decision)>)> },
    Accepting { decision: Decision, first: Option<TimelineId> },
}

pub(crate) enum BallotStatus {
    /// Phase 2 begins with this proposal to each acceptor.
    Propose(Proposal),
    Chosen(Decision),
}

/// One leader's successive ballots for one instance.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Proposer {
    ballot: Ballot,
    /// The value to propose if no acceptor of a quorum has one.
    default_decision: Decision,
    /// The highest round because of which an acceptor has rejected `ballot`.
    superseding_round: Option<u32>,
    phase: Phase,
}

impl Proposer {
    pub fn new(timeline: TimelineId, epoch: Epoch, default_decision: Decision) -> Self {
        let ballot = Ballot { round: 0, timeline, epoch };
        Self { ballot, default_decision, superseding_round: Some(0), phase: Phase::Promising { first: None } }
    }

    /// Returns what to ask of each acceptor. A ballot that can still succeed is repeated, so that a slow one keeps its progress.
    /// A new one has a round above `used_round`.
    pub fn renew_proposal(&mut self, used_round: u32) -> Proposal {
        if let Some(round) = self.superseding_round.take() {
            self.ballot.round = round.max(used_round) + 1;
            self.phase = Phase::Promising { first: None };
        }
        let decision = if let Phase::Accepting { decision, .. } = &self.phase { Some(decision.clone()) } else { None };
        Proposal { ballot: self.ballot, decision }
    }

    pub fn handle_answer(&mut self, ballot: Ballot, acceptor: TimelineId, answer: Answer) -> Option<BallotStatus> {
        if ballot != self.ballot {
            return None;
        }
        match (answer, &mut self.phase) {
            (Answer::Promised(accepted), Phase::Promising { first }) => {
                let (first_acceptor, first_accepted) = first.get_or_insert((acceptor, accepted.clone())).clone();
                if first_acceptor == acceptor {
                    return None;
                }
                let highest = first_accepted.into_iter().chain(accepted).max_by_key(|&(ballot, _)| ballot);
                let decision = highest.map_or(self.default_decision.clone(), |(_, decision)| decision);
                self.phase = Phase::Accepting { decision: decision.clone(), first: None };
                Some(BallotStatus::Propose(Proposal { ballot, decision: Some(decision) }))
            }
            (Answer::Accepted, Phase::Accepting { decision, first }) => {
                (*first.get_or_insert(acceptor) != acceptor).then_some(BallotStatus::Chosen(decision.clone()))
            }
            (Answer::Rejected(round), _) => {
                self.superseding_round = self.superseding_round.max(Some(round));
                None
            }
            _ => None,
        }
    }
}
