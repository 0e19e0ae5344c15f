//! What the clients of a simulation sent and received.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::TimelineId;

use crate::workload::{Observation, ProgramId, Record};

/// The position of an event in the simulation's total order. It stands for real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventIndex(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// A call that writes if it commits, and therefore leaves a [`Record`].
    WritingCall,
    /// A call that may write nothing.
    Call,
    Query,
}

/// A final answer to a call, to an outcome request for it, or to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub received_at: EventIndex,
    pub is_committed: bool,
    /// `None` if the answer carries neither a result nor an error of the program.
    pub observations: Option<Vec<Observation>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    pub kind: OperationKind,
    /// When the first copy of the request was sent.
    pub invoked_at: EventIndex,
    /// In order of arrival. Repeated calls and outcome requests each add one.
    pub answers: Vec<Answer>,
}

/// The index of each turn in its timeline.
pub type TurnIndexes = BTreeMap<(TimelineId, ProgramId), u64>;

#[derive(Clone, Debug, Default)]
pub struct History {
    pub operations: BTreeMap<ProgramId, Operation>,
    /// The records of all timelines, listed after every call was answered and every message was delivered.
    pub records: BTreeMap<ProgramId, Record>,
    pub records_listed_at: EventIndex,
    /// The message handlers that throw. All others commit.
    pub throwing_handlers: BTreeSet<ProgramId>,
    pub dead_letter_count: usize,
    pub turn_indexes: TurnIndexes,
}

/// A call, message handler or query whose reads are known.
pub(super) struct Transaction<'a> {
    pub id: ProgramId,
    pub is_query: bool,
    /// If false, only the reads count.
    pub is_committed: bool,
    pub invoked_at: EventIndex,
    pub completed_at: EventIndex,
    pub observations: &'a [Observation],
}

impl History {
    /// Returns the transactions in ascending order of id.
    pub(super) fn list_transactions(&self) -> Vec<Transaction<'_>> {
        let ids: BTreeSet<ProgramId> = self.operations.keys().chain(self.records.keys()).copied().collect();
        let get_transaction = |id| {
            let (operation, record) = (self.operations.get(&id), self.records.get(&id));
            let answers = operation.map_or(&[][..], |operation| &operation.answers);
            let answered = || answers.iter().find_map(|answer| answer.observations.as_deref());
            Some(Transaction {
                id,
                is_query: operation.is_some_and(|operation| operation.kind == OperationKind::Query),
                is_committed: record.is_some(),
                invoked_at: operation.map_or(EventIndex(0), |operation| operation.invoked_at),
                completed_at: answers.first().map_or(self.records_listed_at, |answer| answer.received_at),
                observations: record.map(|record| &record.observations[..]).or_else(answered)?,
            })
        };
        ids.into_iter().filter_map(get_transaction).collect()
    }
}
