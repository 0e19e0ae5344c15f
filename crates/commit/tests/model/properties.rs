//! The invariants, and the goals that show that a model reaches every path.

use vatline_commit::{CommitMessage, Decision, Outgoing, Report};

use crate::{
    actor::Log,
    topology::{Network, Topology},
};

pub struct History<'a> {
    pub topology: &'a Topology,
    pub logs: Vec<&'a Log>,
    pub network: &'a Network,
}

impl History<'_> {
    fn iter_decisions(&self) -> impl Iterator<Item = Decision> {
        self.logs.iter().flat_map(|log| log.outcome.decisions.iter().cloned())
    }

    fn has_commit(&self) -> bool {
        self.iter_decisions().any(|decision| decision != Decision::Abort)
    }

    fn has_abort(&self) -> bool {
        self.iter_decisions().any(|decision| decision == Decision::Abort)
    }

    fn has_report(&self, is_match: impl Fn(&Report) -> bool) -> bool {
        self.network.iter().any(|packet| matches!(*packet, Outgoing::Executor(_, ref report) if is_match(report)))
    }

    /// Iterates over the decisions that have been sent, each with `is_recovered`. They include what the client is told.
    fn iter_announcements(&self) -> impl Iterator<Item = (Decision, bool)> {
        self.network.iter().filter_map(|packet| match *packet {
            Outgoing::Timeline(_, CommitMessage::Decide { ref decision, is_recovered, .. }) => {
                Some((decision.clone(), is_recovered))
            }
            _ => None,
        })
    }

    fn has_announcement(&self, decision: Decision, is_recovered: bool) -> bool {
        self.iter_announcements().any(|announcement| announcement.0 == decision && announcement.1 == is_recovered)
    }
}

#[derive(Clone, Copy)]
pub struct Condition {
    pub name: &'static str,
    pub holds: fn(&History) -> bool,
}

pub const AGREEMENT: Condition =
    Condition { name: "applied decisions agree", holds: |history| !(history.has_commit() && history.has_abort()) };

pub const TRUE_CONCLUSION: Condition = Condition {
    name: "the executor's conclusion and all decisions that are sent agree",
    holds: |history| {
        let mut decisions = history.iter_announcements().map(|(decision, _)| decision).chain(history.iter_decisions());
        decisions.next().is_none_or(|first| decisions.all(|decision| decision == first))
    },
};

pub const AT_MOST_ONCE: Condition = Condition {
    name: "a participant prepares and applies at most once, and applies only what it has prepared",
    holds: |history| {
        history.logs.iter().all(|log| (log.outcome.decisions.len()..=1).contains(&log.outcome.prepare_count))
    },
};

pub const VALIDITY: Condition = Condition {
    name: "a commit has every durable vote, their highest timestamp, and the amendments for their corrections",
    holds: |history| {
        let vote_count = history.logs.iter().filter(|log| log.outcome.prepare_count > 0).count();
        let decisions = history.iter_announcements().map(|(decision, _)| decision).chain(history.iter_decisions());
        decisions.filter(|decision| *decision != Decision::Abort).all(|commit| {
            vote_count == history.topology.iter_participants().count() && commit == history.topology.get_commit()
        })
    },
};

pub const INVARIANTS: [Condition; 4] = [AGREEMENT, TRUE_CONCLUSION, AT_MOST_ONCE, VALIDITY];

pub const FORGOTTEN: Condition = Condition {
    name: "no vote or record remains",
    holds: |history| history.logs.iter().all(|log| log.vote.is_none() && log.record.is_none()),
};

pub const BALLOT_0_COMMITS: Condition = Condition {
    name: "ballot 0 commits, and the attempt is forgotten",
    holds: |history| {
        history.has_commit()
            && (FORGOTTEN.holds)(history)
            && history.has_announcement(history.topology.get_commit(), false)
    },
};

pub const REFUSAL_ABORTS: Condition = Condition {
    name: "a refusal aborts a prepared participant",
    holds: |history| history.has_abort() && history.has_report(|report| *report == Report::Refused),
};

pub const RECOVERY_COMMITS: Condition = Condition {
    name: "a recovery commits, and the attempt is forgotten",
    holds: |history| (FORGOTTEN.holds)(history) && history.has_announcement(history.topology.get_commit(), true),
};

pub const RECOVERY_ABORTS: Condition = Condition {
    name: "a recovery aborts although a participant has accepted the commit",
    holds: |history| history.has_abort() && history.has_report(|report| matches!(report, Report::Accepted(_))),
};
