//! Each checker accepts a correct history and rejects the anomalies that it exists for.

use std::time::Duration;

use vatline_model::{NodeId, TimelineId, admin::transaction::TransactionReport};

use super::*;
use crate::workload::{Field, ObjectAddress, Observation, ProgramId, Record, Register, Set};

const OBJECT: ObjectAddress = ObjectAddress { timeline: TimelineId(1), index: 0 };
const X: Field = Field { object: OBJECT, index: 0 };
const Y: Field = Field { object: OBJECT, index: 1 };
const CHANNEL: Field = Field { object: OBJECT, index: 2 };
const SET: Set = Set::Rows(TimelineId(1));
const FINAL_TIME: u64 = 100;

/// `writers` is the list that the register holds.
fn create_register(writers: &[u32]) -> Register {
    Register { length: writers.len() as u32, last_writer: ProgramId(writers.last().copied().unwrap_or(0)), balance: 0 }
}

fn read(field: Field, writers: &[u32]) -> Observation {
    Observation::Read { field, value: create_register(writers) }
}

fn append(field: Field, writers: &[u32]) -> Observation {
    Observation::Appended { field, previous: create_register(writers) }
}

fn send(handler: u32) -> Observation {
    Observation::Sent { sender: OBJECT, destination: TimelineId(2), delay_ms: 0, handler: ProgramId(handler) }
}

fn scan(elements: &[u64]) -> Observation {
    Observation::Scanned { set: SET, start: 0, end: 10, elements: elements.to_vec() }
}

fn audit(registers: [i64; 2], counters: [i64; 2]) -> Observation {
    Observation::Audited { registers: registers.into(), counters: vec![(X, counters[0]), (Y, counters[1])] }
}

#[test]
fn query_that_shows_a_turn_without_an_earlier_one_is_rejected() {
    for (turn_indexes, expected) in [([1, 2], None), ([2, 1], Some(Promise::TurnOrder))] {
        let mut history = History::create_empty()
            .with_record(1, &[append(X, &[])])
            .with_record(2, &[append(Y, &[])])
            .with_operation(3, OperationKind::Query, [1, 2], &[read(X, &[1]), read(Y, &[])]);
        history.turn_indexes =
            [1, 2].map(|id| (OBJECT.timeline, ProgramId(id))).into_iter().zip(turn_indexes).collect();
        assert_eq!(check_turn_order(&history).err().map(|violation| violation.promise), expected);
    }
}

impl History {
    fn create_empty() -> Self {
        Self { records_listed_at: EventIndex(FINAL_TIME), ..Self::default() }
    }

    fn with_record(mut self, id: u32, observations: &[Observation]) -> Self {
        let record = Record { program: ProgramId(id), commit_count: 1, observations: observations.to_vec() };
        self.records.insert(ProgramId(id), record);
        self
    }

    fn with_operation(mut self, id: u32, kind: OperationKind, times: [u64; 2], observations: &[Observation]) -> Self {
        let answer =
            Answer { received_at: EventIndex(times[1]), is_committed: true, observations: Some(observations.to_vec()) };
        self.operations
            .insert(ProgramId(id), Operation { kind, invoked_at: EventIndex(times[0]), answers: vec![answer] });
        self
    }

    fn with_call(self, id: u32, times: [u64; 2], observations: &[Observation]) -> Self {
        self.with_record(id, observations).with_operation(id, OperationKind::WritingCall, times, observations)
    }

    fn with_query(self, id: u32, times: [u64; 2], observations: &[Observation]) -> Self {
        self.with_operation(id, OperationKind::Query, times, observations)
    }

    fn get_answers(&mut self, id: u32) -> &mut Vec<Answer> {
        &mut self.operations.get_mut(&ProgramId(id)).unwrap().answers
    }
}

/// Program 1 has appended to `X` and `Y`, between the times 10 and 20.
fn create_history() -> History {
    History::create_empty().with_call(1, [10, 20], &[append(X, &[]), append(Y, &[])])
}

#[track_caller]
fn assert_violation(history: History, expected: Promise) {
    assert_eq!(check_history(&history).map_err(|violation| violation.promise), Err(expected));
}

#[test]
fn correct_history_passes() {
    let history = create_history()
        .with_query(2, [5, 25], &[read(X, &[]), read(Y, &[])])
        .with_call(3, [21, 30], &[append(X, &[1]), send(4), send(5), Observation::Inserted { set: SET, element: 4 }])
        .with_record(4, &[append(CHANNEL, &[])])
        .with_record(5, &[append(CHANNEL, &[4])])
        .with_query(6, [31, 32], &[read(X, &[1, 3]), scan(&[4]), audit([3, -3], [-5, 5])]);
    assert_eq!(check_history(&history), Ok(()));
}

#[test]
fn lost_update_is_rejected() {
    assert_violation(create_history().with_call(2, [10, 20], &[append(X, &[])]), Promise::Serializability);
}

#[test]
fn write_skew_is_rejected() {
    let history = History::create_empty().with_call(1, [1, 5], &[read(X, &[]), append(Y, &[])]).with_call(
        2,
        [2, 6],
        &[read(Y, &[]), append(X, &[])],
    );
    assert_violation(history, Promise::Serializability);
}

#[test]
fn read_of_an_aborted_write_is_rejected() {
    assert_violation(create_history().with_query(2, [21, 22], &[read(X, &[1, 9])]), Promise::Serializability);
    assert_violation(create_history().with_query(2, [21, 22], &[scan(&[4])]), Promise::Serializability);
}

#[test]
fn read_of_half_a_transaction_is_rejected() {
    assert_violation(create_history().with_query(2, [5, 25], &[read(X, &[1]), read(Y, &[])]), Promise::Serializability);
}

#[test]
fn phantom_is_rejected() {
    let history = History::create_empty()
        .with_call(1, [1, 5], &[scan(&[]), Observation::Inserted { set: SET, element: 1 }])
        .with_call(2, [2, 6], &[scan(&[]), Observation::Inserted { set: SET, element: 2 }]);
    assert_violation(history, Promise::Serializability);
}

#[test]
fn query_that_misses_an_acknowledged_or_observed_write_is_rejected() {
    assert_violation(create_history().with_query(2, [21, 22], &[read(X, &[])]), Promise::Serializability);
    let history = create_history().with_query(2, [11, 12], &[read(X, &[1])]).with_query(3, [13, 14], &[read(Y, &[])]);
    assert_violation(history, Promise::Serializability);
}

#[test]
fn causal_reversal_is_rejected_for_a_call_and_for_a_query() {
    let history =
        History::create_empty().with_call(1, [2, 3], &[append(X, &[])]).with_call(2, [4, 5], &[append(Y, &[])]);
    let reads = [read(X, &[]), read(Y, &[2])];
    assert_violation(history.clone().with_query(3, [1, 6], &reads), Promise::Serializability);
    assert_violation(history.with_operation(3, OperationKind::Call, [1, 6], &reads), Promise::Serializability);
}

#[test]
fn unbalanced_audit_is_rejected() {
    for observation in [audit([3, 0], [0, 0]), audit([0, 0], [5, -4]), audit([0, 0], [21, -21])] {
        assert_violation(create_history().with_query(2, [21, 22], &[observation]), Promise::Atomicity);
    }
    let final_times = [FINAL_TIME + 1, FINAL_TIME + 2];
    assert_violation(create_history().with_query(2, final_times, &[audit([0, 0], [1, -1])]), Promise::Atomicity);
}

#[test]
fn vat_that_is_claimed_twice_is_rejected() {
    let claim = [Observation::VatCreated(TimelineId(7))];
    assert_violation(create_history().with_call(2, [1, 2], &claim).with_call(3, [3, 4], &claim), Promise::Atomicity);
}

#[test]
fn false_outcomes_are_rejected() {
    let corruptions: [fn(&mut History); 5] = [
        |history| history.records.clear(),
        |history| history.records.get_mut(&ProgramId(1)).unwrap().commit_count = 2,
        |history| history.get_answers(1)[0].is_committed = false,
        |history| history.get_answers(1)[0].observations = Some(Vec::new()),
        |history| {
            history.get_answers(1).push(Answer { received_at: EventIndex(30), is_committed: false, observations: None })
        },
    ];
    for corrupt_history in corruptions {
        let mut history = create_history();
        corrupt_history(&mut history);
        assert_violation(history, Promise::Outcome);
    }
}

#[test]
fn lost_spurious_and_dead_lettered_messages_are_rejected() {
    assert_violation(create_history().with_call(2, [1, 2], &[send(3)]), Promise::Messages);
    assert_violation(create_history().with_record(3, &[append(CHANNEL, &[])]), Promise::Messages);
    assert_violation(History { dead_letter_count: 1, ..create_history() }, Promise::Messages);
}

#[test]
fn reordered_messages_are_rejected() {
    let reordered =
        || History::create_empty().with_record(8, &[append(CHANNEL, &[9])]).with_record(9, &[append(CHANNEL, &[])]);
    assert_violation(reordered().with_call(1, [1, 2], &[send(8), send(9)]), Promise::Messages);
    assert_violation(reordered().with_call(1, [1, 2], &[send(8)]).with_call(2, [3, 4], &[send(9)]), Promise::Messages);
    for sender in [OBJECT, ObjectAddress { index: 1, ..OBJECT }] {
        let second = Observation::Sent { sender, destination: TimelineId(2), delay_ms: 0, handler: ProgramId(9) };
        let history = reordered().with_call(1, [1, 4], &[append(X, &[]), send(8)]);
        assert_violation(history.with_call(2, [2, 3], &[append(X, &[1]), second]), Promise::Messages);
    }
}

#[test]
fn diverging_digests_are_rejected() {
    let mut digests = ReplicaDigests::default();
    assert_eq!(digests.check_digest(NodeId(1), TimelineId(1), 5, "aa"), Ok(()));
    assert_eq!(digests.check_digest(NodeId(2), TimelineId(1), 6, "bb"), Ok(()));
    assert_eq!(digests.check_digest(NodeId(3), TimelineId(1), 5, "aa"), Ok(()));
    assert!(digests.check_digest(NodeId(3), TimelineId(1), 6, "cc").is_err());
}

#[test]
fn leftover_prepare_is_rejected() {
    assert_eq!(check_quiescence(NodeId(1), &TransactionReport::default()), Ok(()));
    assert!(check_quiescence(NodeId(1), &TransactionReport { prepared_count: 1, ..Default::default() }).is_err());
}

#[test]
fn outage_that_spreads_or_hangs_is_rejected() {
    let (quick, slow) = (Some(Duration::from_secs(1)), Some(Duration::from_secs(3)));
    let is_accepted = |is_touching_lost_timeline, execution_latency, refusal_latency| {
        let probe =
            OutageProbe { description: String::new(), is_touching_lost_timeline, execution_latency, refusal_latency };
        check_fault_isolation(&[probe], Duration::from_secs(2)).is_ok()
    };
    assert!(is_accepted(false, quick, None) && is_accepted(true, None, quick));
    assert!(!is_accepted(false, slow, None) && !is_accepted(false, None, quick));
    assert!(!is_accepted(true, None, slow) && !is_accepted(true, None, None) && !is_accepted(true, quick, quick));
}
