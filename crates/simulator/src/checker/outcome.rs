//! Promises 1 and 4: every answer about a call is true and never changes, and a call takes effect at most once.

use super::{History, OperationKind, Promise, Violation, ensure};
use crate::workload::Observation;

const PROMISE: Promise = Promise::Outcome;

pub fn check_outcomes(history: &History) -> Result<(), Violation> {
    for (id, record) in &history.records {
        ensure!(record.commit_count == 1, PROMISE, "{id:?} has commit_count={}", record.commit_count);
    }
    for (id, operation) in history.operations.iter().filter(|(_, operation)| operation.kind != OperationKind::Query) {
        let Some(first) = operation.answers.first() else { continue };
        let record = history.records.get(id);
        let mut expected_observations = record.map(|record| &record.observations);
        for answer in &operation.answers {
            ensure!(answer.is_committed == first.is_committed, PROMISE, "{id:?} got {first:?} and then {answer:?}");
            if let Some(observations) = &answer.observations {
                let expected = *expected_observations.get_or_insert(observations);
                ensure!(observations == expected, PROMISE, "{id:?} returned {observations:?}, expected={expected:?}");
            }
        }
        let has_written = operation.kind == OperationKind::WritingCall
            || expected_observations.is_some_and(|observations| observations.iter().any(Observation::is_write));
        ensure!(
            record.is_some() == (first.is_committed && has_written),
            PROMISE,
            "{id:?} was answered with is_committed={}, but the final state has record={record:?}",
            first.is_committed
        );
    }
    Ok(())
}
