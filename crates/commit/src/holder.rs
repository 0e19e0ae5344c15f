//! One process as an acceptor of ballot 0. It stores nothing.

use std::collections::BTreeMap;

use vatline_model::Timestamp;

use crate::{AttemptId, CommitMessage, Conclusion, Decision, HolderMessage, Outgoing, Process, Vote, tally::Tally};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    process: Process,
    /// The holder takes no part in the attempts that started at or before it.
    horizon: Timestamp,
    open_tallies: BTreeMap<AttemptId, Tally>,
    /// `Commit` for a complete tally, and `Abort` for a fenced one.
    ended_tallies: BTreeMap<AttemptId, Decision>,
}

impl Holder {
    pub fn new(process: Process) -> Self {
        Self { process, horizon: Timestamp::default(), open_tallies: BTreeMap::new(), ended_tallies: BTreeMap::new() }
    }

    /// Drops the tallies of the attempts that started at or before `horizon`. Any value is safe at any time.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        remove_expired(&mut self.open_tallies, horizon);
        remove_expired(&mut self.ended_tallies, horizon);
    }

    /// `recipient` is the process to which `message` was sent, which can be an earlier one of this node.
    pub fn handle_message(&mut self, recipient: Process, message: HolderMessage) -> Option<Outgoing> {
        let (HolderMessage::Vote { attempt, .. } | HolderMessage::Fence { attempt, .. }) = message;
        let unknown = Some(Outgoing::Executor(attempt, Conclusion::Unknown));
        if recipient != self.process || attempt.start <= self.horizon {
            return unknown;
        }
        match message {
            HolderMessage::Vote { vote, holder, .. } => {
                if !self.open_tallies.contains_key(&attempt)
                    && let Some(&decision) = self.ended_tallies.get(&attempt)
                {
                    return unknown.filter(|_| decision == Decision::Abort);
                }
                let timestamp = self.open_tallies.entry(attempt).or_default().add_vote(vote)?;
                self.end_tally(attempt, Decision::Commit(timestamp));
                Some(match holder {
                    Some(voter) => {
                        let vote = HolderMessage::Vote { attempt, vote: Vote { voter, timestamp }, holder: None };
                        Outgoing::Holder(attempt.get_process(), vote)
                    }
                    None => Outgoing::Executor(attempt, Conclusion::Committed(timestamp)),
                })
            }
            HolderMessage::Fence { participant, .. } => {
                let decision = self.end_tally(attempt, Decision::Abort);
                Some(Outgoing::Timeline(participant, CommitMessage::Permit { attempt, decision }))
            }
        }
    }

    /// Returns `decision`, unless the tally has already ended with another.
    fn end_tally(&mut self, attempt: AttemptId, decision: Decision) -> Decision {
        self.open_tallies.remove(&attempt);
        *self.ended_tallies.entry(attempt).or_insert(decision)
    }
}

fn remove_expired<V>(tallies: &mut BTreeMap<AttemptId, V>, horizon: Timestamp) {
    while let Some(entry) = tallies.first_entry().filter(|entry| entry.key().start <= horizon) {
        entry.remove();
    }
}
