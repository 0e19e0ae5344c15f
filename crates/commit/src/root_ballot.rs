//! A ballot of the root, whose quorum is all participants.
//!
//! The root answers last in phase 1 and first in phase 2. So a ballot that lacks a participant never supersedes the one that
//! the root has promised to the witness.

use vatline_model::Timestamp;

use crate::{Acceptor, Answer, Ballot, Decision, Proposal, Vote, Voter, paxos::BallotStatus, tally::Tally};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// With the highest accepted value so far.
    Promising(Option<(Ballot, Decision)>),
    Accepting(Decision),
    /// By a ballot of this round.
    Superseded(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RootBallot {
    ballot: Ballot,
    root: Voter,
    phase: Phase,
    /// The participants that have answered in this phase, and the root.
    answers: Tally,
}

impl RootBallot {
    pub fn new(ballot: Ballot, root: Voter) -> Self {
        let mut this = Self { ballot, root, phase: Phase::Promising(None), answers: Tally::default() };
        this.count_answer(root);
        this
    }

    /// Returns what to ask of each participant. A ballot that can still succeed is repeated, so that a slow one keeps its
    /// progress. `acceptor` is the root's.
    pub fn renew_proposal(&mut self, acceptor: &Acceptor) -> Proposal {
        let superseding_round = match self.phase {
            Phase::Accepting(ref decision) => {
                return Proposal { ballot: self.ballot, decision: Some(decision.clone()) };
            }
            Phase::Promising(_) => (acceptor.promised > self.ballot).then_some(acceptor.promised.round),
            Phase::Superseded(round) => Some(round.max(acceptor.promised.round)),
        };
        if let Some(round) = superseding_round {
            *self = Self::new(Ballot { round: round.max(self.ballot.round + 1), ..self.ballot }, self.root);
        }
        Proposal { ballot: self.ballot, decision: None }
    }

    pub fn has_answer(&self, participant_index: u32) -> bool {
        self.answers.has_vote(participant_index)
    }

    /// `acceptor` is the root's. After [`BallotStatus::Propose`], it must be durable before the proposal leaves.
    pub fn handle_answer(
        &mut self,
        ballot: Ballot,
        voter: Voter,
        answer: Answer,
        acceptor: &mut Acceptor,
    ) -> Option<BallotStatus> {
        let find_highest = |values: [Option<(Ballot, _)>; 2]| values.into_iter().flatten().max_by_key(|value| value.0);
        match (answer, &mut self.phase) {
            _ if ballot != self.ballot => {}
            (Answer::Promised(accepted), Phase::Promising(earlier)) => {
                let highest = find_highest([earlier.take(), accepted]);
                self.phase = Phase::Promising(highest.clone());
                if !self.count_answer(voter) {
                    return None;
                }
                let decision =
                    find_highest([highest, acceptor.accepted.clone()]).map_or(Decision::Abort, |(_, value)| value);
                let proposal = Proposal { ballot, decision: Some(decision.clone()) };
                if acceptor.handle_proposal(proposal.clone()) == Answer::Accepted {
                    *self = Self { phase: Phase::Accepting(decision), ..Self::new(ballot, self.root) };
                    return Some(BallotStatus::Propose(proposal));
                }
            }
            (Answer::Accepted, Phase::Accepting(decision)) => {
                let decision = decision.clone();
                return self.count_answer(voter).then_some(BallotStatus::Chosen(decision));
            }
            (Answer::Rejected(round), Phase::Promising(_) | Phase::Accepting(_)) => {
                *self = Self { phase: Phase::Superseded(round), ..Self::new(ballot, self.root) };
            }
            _ => {}
        }
        None
    }

    /// Returns true once every participant has answered.
    fn count_answer(&mut self, voter: Voter) -> bool {
        self.answers.add_vote(Vote { voter, timestamp: Timestamp::default() }).is_some()
    }
}
