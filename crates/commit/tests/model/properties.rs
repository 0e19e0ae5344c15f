//! The invariants, and the goals that show that a model reaches every path.

use internment::Intern;
use vatline_commit::{CommitMessage, Conclusion, Decision, Outgoing};
use vatline_model::Timestamp;

use crate::{
    actor::Log,
    topology::{ATTEMPT, Network, Topology, get_vote_timestamp},
};

pub struct History<'a> {
    pub topology: &'a Topology,
    pub logs: Vec<&'a Log>,
    pub network: &'a Network,
}

impl History<'_> {
    fn iter_decisions(&self) -> impl Iterator<Item = Decision> {
        self.logs.iter().flat_map(|log| log.outcome.decisions.iter().copied())
    }

    fn get_commit_timestamp(&self) -> Timestamp {
        self.topology.iter_participants().map(get_vote_timestamp).max().expect("there are participants")
    }

    fn has_commit(&self) -> bool {
        self.iter_decisions().any(|decision| decision != Decision::Abort)
    }

    fn has_abort(&self) -> bool {
        self.iter_decisions().any(|decision| decision == Decision::Abort)
    }

    fn has_conclusion(&self, conclusion: Conclusion) -> bool {
        self.network.contains(Intern::new(Outgoing::Executor(ATTEMPT, conclusion)))
    }

    fn iter_acknowledged_timestamps(&self) -> impl Iterator<Item = Timestamp> {
        self.network.iter().filter_map(|packet| match *packet {
            Outgoing::Executor(_, Conclusion::Committed(timestamp)) => Some(timestamp),
            _ => None,
        })
    }

    fn is_acknowledged(&self) -> bool {
        self.iter_acknowledged_timestamps().next().is_some()
    }

    fn has_permit(&self, decision: Decision) -> bool {
        let permit = CommitMessage::Permit { attempt: ATTEMPT, decision };
        self.network.iter().any(|packet| matches!(&*packet, Outgoing::Timeline(_, message) if *message == permit))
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
    name: "the executor's conclusions are true",
    holds: |history| {
        let is_committed = history.has_commit() || history.is_acknowledged();
        let is_false_abort = is_committed && history.has_conclusion(Conclusion::Aborted);
        !(is_false_abort || (history.has_abort() && history.is_acknowledged()))
    },
};

pub const AT_MOST_ONCE: Condition = Condition {
    name: "a participant prepares and applies at most once, and applies only what it has prepared",
    holds: |history| {
        history.logs.iter().all(|log| (log.outcome.decisions.len()..=1).contains(&log.outcome.prepare_count))
    },
};

pub const VALIDITY: Condition = Condition {
    name: "a commit has every durable vote, and their highest timestamp",
    holds: |history| {
        let vote_count = history.logs.iter().filter(|log| log.outcome.prepare_count > 0).count();
        let mut timestamps =
            history.iter_decisions().filter_map(Decision::get_timestamp).chain(history.iter_acknowledged_timestamps());
        let is_valid = vote_count == history.topology.iter_participants().count()
            && timestamps.all(|timestamp| timestamp == history.get_commit_timestamp());
        is_valid || !(history.has_commit() || history.is_acknowledged())
    },
};

pub const INVARIANTS: [Condition; 4] = [AGREEMENT, TRUE_CONCLUSION, AT_MOST_ONCE, VALIDITY];

pub const FORGOTTEN: Condition = Condition {
    name: "no vote or record remains",
    holds: |history| history.logs.iter().all(|log| log.vote.is_none() && log.record.is_none()),
};

pub const BALLOT_0_COMMITS: Condition = Condition {
    name: "ballot 0 commits, and the attempt is forgotten",
    holds: |history| history.has_commit() && (FORGOTTEN.holds)(history) && history.is_acknowledged(),
};

pub const REFUSAL_ABORTS: Condition = Condition {
    name: "a refusal aborts a prepared participant",
    holds: |history| history.has_abort() && history.has_conclusion(Conclusion::Aborted),
};

pub const RECOVERY_COMMITS: Condition = Condition {
    name: "a recovery commits although a holder is fenced",
    holds: |history| history.has_commit() && history.has_permit(Decision::Abort),
};

pub const RECOVERY_ABORTS: Condition = Condition {
    name: "a recovery aborts although every participant has voted",
    holds: |history| {
        history.has_abort() && history.iter_decisions().count() == history.topology.iter_participants().count()
    },
};
