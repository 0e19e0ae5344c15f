//! The leader of the directory, which recovers an attempt together with any one participant.
//!
//! It is the only proposer of the ballots whose timeline is the directory. The participant promises such a ballot unasked,
//! so the witness completes phase 1 and accepts its own proposal in one step.
//!
//! The caller's obligations are those of [`crate::ResourceManager`].

use vatline_model::TimelineId;

use crate::{AttemptId, CommitMessage, Decision, Effect, Gate, Record, messages::send, records::Records};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Witness {
    records: Records,
}

impl Witness {
    pub fn new(records: impl IntoIterator<Item = Record>) -> Self {
        Self { records: Records::new(records) }
    }

    pub fn has_record(&self, attempt: AttemptId) -> bool {
        self.records.get_record(attempt).is_some()
    }

    pub fn get_record_count(&self) -> usize {
        self.records.get_count()
    }

    /// Asks the participants that are not known to have finished, if there is a record of `attempt`.
    pub fn send_inquiries(&self, attempt: AttemptId, effects: &mut Vec<Effect>) {
        self.records.send_inquiries(attempt, TimelineId::DIRECTORY, effects);
    }

    pub fn handle_message(&mut self, message: CommitMessage, effects: &mut Vec<Effect>) {
        match message {
            CommitMessage::PromiseWitness { attempt, participants, participant, acceptor } => {
                let stored = self.records.get_record(attempt).map(|record| (record.ballot, record.decision.clone()));
                let (ballot, decision) = match stored {
                    Some((ballot, decision)) if ballot >= acceptor.promised => (ballot, decision),
                    _ => {
                        let highest = stored.into_iter().chain(acceptor.accepted).max_by_key(|&(ballot, _)| ballot);
                        let (ballot, decision) =
                            (acceptor.promised, highest.map_or(Decision::Abort, |(_, value)| value));
                        let record = Record { attempt, dependents: participants, ballot, decision: decision.clone() };
                        self.records.store_record(record, effects);
                        (ballot, decision)
                    }
                };
                send([participant], &CommitMessage::Witnessed { attempt, ballot, decision }, Gate::Commit, effects);
            }
            CommitMessage::Finished { attempt, participant } => {
                self.records.handle_finished(attempt, participant, effects)
            }
            _ => {}
        }
    }
}
