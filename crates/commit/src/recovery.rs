//! A participant as the proposer of a ballot above 0.

use vatline_model::TimelineId;

use crate::{Ballot, CommitMessage, Decision, Descriptor};

/// With three acceptors, a phase ends when a second one answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Promising { first: Option<(TimelineId, Option<(Ballot, Decision)>)> },
    Accepting { decision: Decision, first: Option<TimelineId> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    pub ballot: Ballot,
    /// An acceptor has promised a higher ballot, or knows the attempt under another name.
    pub is_superseded: bool,
    phase: Phase,
}

impl Recovery {
    pub fn new(ballot: Ballot) -> Self {
        Self { ballot, is_superseded: false, phase: Phase::Promising { first: None } }
    }

    /// Returns what the current phase asks of each acceptor.
    pub fn create_request(&self, descriptor: &Descriptor) -> CommitMessage {
        let (descriptor, ballot) = (descriptor.clone(), self.ballot);
        match self.phase {
            Phase::Promising { .. } => CommitMessage::Phase1a { descriptor, ballot },
            Phase::Accepting { decision, .. } => CommitMessage::Phase2a { descriptor, ballot, decision },
        }
    }

    /// Returns the value for phase 2 when a quorum has promised. It does so at most once.
    pub fn handle_promise(
        &mut self,
        ballot: Ballot,
        acceptor: TimelineId,
        accepted: Option<(Ballot, Decision)>,
    ) -> Option<Decision> {
        let Phase::Promising { first } = &mut self.phase else { return None };
        if ballot != self.ballot {
            return None;
        }
        let (first_acceptor, first_accepted) = *first.get_or_insert((acceptor, accepted));
        if first_acceptor == acceptor {
            return None;
        }
        let highest = first_accepted.into_iter().chain(accepted).max_by_key(|&(ballot, _)| ballot);
        let decision = highest.map_or(Decision::Abort, |(_, decision)| decision);
        self.phase = Phase::Accepting { decision, first: None };
        Some(decision)
    }

    /// Returns the decision when a quorum has accepted it.
    pub fn handle_acceptance(&mut self, ballot: Ballot, acceptor: TimelineId) -> Option<Decision> {
        let Phase::Accepting { decision, first } = &mut self.phase else { return None };
        (ballot == self.ballot && *first.get_or_insert(acceptor) != acceptor).then_some(*decision)
    }
}
