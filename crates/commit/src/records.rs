//! The [`Record`]s of one timeline, each until its dependents have finished.

use std::collections::BTreeMap;

use vatline_model::TimelineId;

use crate::{AttemptId, CommitMessage, Effect, Gate, Record, messages::send};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StoredRecord {
    record: Record,
    /// Sorted. It is not durable: a new leader inquires again.
    unfinished: Vec<TimelineId>,
}

impl StoredRecord {
    fn new(record: Record) -> Self {
        Self { unfinished: record.dependents.to_vec(), record }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Records(BTreeMap<AttemptId, StoredRecord>);

impl Records {
    pub fn new(records: impl IntoIterator<Item = Record>) -> Self {
        Self(records.into_iter().map(|record| (record.attempt, StoredRecord::new(record))).collect())
    }

    pub fn get_record(&self, attempt: AttemptId) -> Option<&Record> {
        self.0.get(&attempt).map(|stored| &stored.record)
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    pub fn store_record(&mut self, record: Record, effects: &mut Vec<Effect>) {
        let is_new = self.0.insert(record.attempt, StoredRecord::new(record.clone())).is_none();
        effects.push(Effect::StoreRecord { record, is_new });
    }

    /// Asks the dependents that are not known to have finished. `acceptor` is this timeline.
    pub fn send_inquiries(&self, attempt: AttemptId, acceptor: TimelineId, effects: &mut Vec<Effect>) {
        let Some(stored) = self.0.get(&attempt) else { return };
        send(stored.unfinished.iter().copied(), &CommitMessage::Inquire { attempt, acceptor }, Gate::Open, effects);
    }

    pub fn handle_finished(&mut self, attempt: AttemptId, participant: TimelineId, effects: &mut Vec<Effect>) {
        let Some(stored) = self.0.get_mut(&attempt) else { return };
        if let Ok(index) = stored.unfinished.binary_search(&participant) {
            stored.unfinished.remove(index);
        }
        if stored.unfinished.is_empty() {
            self.0.remove(&attempt);
            effects.push(Effect::DeleteRecord { attempt });
        }
    }
}
