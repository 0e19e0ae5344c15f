use std::collections::BTreeMap;

use proptest::{prelude::*, test_runner::RngSeed};
use vatline_model::{FailureDetector, LeaderStatus, LogEntryNumber, ScanPage, Timestamp, TurnRecord, Urgency};

use super::*;

const MAX_RUN_COUNT: usize = 4;

#[derive(Default)]
struct MemoryTimeline {
    rows: BTreeMap<Key, Row>,
    scanned_row_count: usize,
    detector: FailureDetector,
}

impl Timelines for MemoryTimeline {
    fn read_row(&mut self, _: TimelineId, key: &Key) -> Row {
        self.rows.get(key).cloned().unwrap_or_default()
    }

    fn scan_page(&mut self, _: TimelineId, scan: &Scan, max_bytes: usize) -> ScanPage {
        let range = self.rows.range(scan.range.start.clone()..scan.range.end.clone());
        let page = ScanPage::collect(range.map(|(key, row)| (key.clone(), row.clone())), scan.limit, max_bytes);
        self.scanned_row_count += page.rows.len();
        page
    }

    fn write_row(&mut self, _: TimelineId, key: Key, row: Row) {
        self.rows.insert(key, row);
    }

    fn record_turn(&mut self, _: TimelineId, _: TurnRecord) {}

    fn request_commit(&mut self, _: TimelineId, _: Timestamp, _: Urgency) -> LogEntryNumber {
        LogEntryNumber(0)
    }

    fn request_confirmation(&mut self, _: TimelineId, _: Timestamp) {
        unreachable!("no query runs on this store");
    }

    fn get_leader_status(&self, _: TimelineId) -> LeaderStatus {
        LeaderStatus::NotHosted
    }

    fn is_backlogged(&self, _: TimelineId) -> bool {
        false
    }

    fn get_failure_detector(&self) -> &FailureDetector {
        &self.detector
    }

    fn get_failure_detector_mut(&mut self) -> &mut FailureDetector {
        &mut self.detector
    }
}

impl MemoryTimeline {
    fn write_outcome(&mut self, number: u64, is_committed: bool) {
        let write = OutcomeWrite::new(create_id(number), Outcome { is_committed, request: None });
        Outcomes { timelines: self, timeline: TimelineId(1) }.write_outcome(&write, MAX_RUN_COUNT);
    }

    fn find_outcome(&mut self, number: u64) -> Option<bool> {
        let outcome = Outcomes { timelines: self, timeline: TimelineId(1) }.find_outcome(&create_id(number));
        outcome.map(|outcome| outcome.is_committed)
    }
}

fn create_id(number: u64) -> OutcomeId {
    OutcomeId::Numbered { session: SessionId([7; 16]), number }
}

#[test]
fn consecutive_commits_take_one_short_row() {
    let mut timeline = MemoryTimeline::default();
    (0..100_000).for_each(|number| timeline.write_outcome(number, true));
    assert_eq!(timeline.rows.len(), 1);
    assert!(timeline.rows.values().all(|row| row.get_byte_count() < 16));
    assert_eq!([0, 99_999, 100_000].map(|number| timeline.find_outcome(number)), [Some(true), Some(true), None]);
}

#[test]
fn a_missing_old_number_reads_one_archive_row() {
    let mut timeline = MemoryTimeline::default();
    (0..10_000).for_each(|number| timeline.write_outcome(2 * number, true));
    assert_eq!(timeline.find_outcome(1), None);
    assert_eq!(timeline.scanned_row_count, 1);
}

#[test]
fn undefined_results_take_rows_only_beyond_the_list_of_the_head() {
    let mut timeline = MemoryTimeline::default();
    let mut outcomes = Outcomes { timelines: &mut timeline, timeline: TimelineId(1) };
    for number in 0..10 {
        let outcome = Outcome { is_committed: true, request: Some(Digest([number as u8; 16])) };
        let acknowledged_numbers = if number == 9 { vec![0, 8] } else { Vec::new() };
        let write = OutcomeWrite { id: create_id(number), outcome, undefined_at_ms: Some(1), acknowledged_numbers };
        outcomes.write_outcome(&write, MAX_RUN_COUNT);
    }
    outcomes.acknowledge_results(SessionId([7; 16]), &[1, 6]);
    let requests = (0..11).filter_map(|number| outcomes.find_result(&create_id(number))?.request);
    assert_eq!(Vec::from_iter(requests.map(|digest| digest.0[0])), [2, 3, 4, 5, 7, 9]);
    let result_rows = timeline.rows.iter().filter(|(key, row)| key.is_in(KeySpace::Result) && !row.is_empty());
    assert_eq!(result_rows.count(), 3);
}

#[test]
fn head_of_an_earlier_release_has_no_undefined_results() {
    // The run from 0 to 5 has committed, and the result of 2 has expired.
    let head = SessionHead::decode(&Row::from_value(&[1, 1, 0, 5, 1, 0, 1, 2]));
    assert_eq!((head.runs[0].last, head.highest_expired, head.undefined_results.len()), (5, Some(2), 0));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn outcomes_in_any_order_are_found(
        writes in prop::collection::vec((prop_oneof![0..300u64, u64::MAX - 3..=u64::MAX], prop::bool::weighted(0.8)), 0..400),
    ) {
        let (mut timeline, mut expected) = (MemoryTimeline::default(), BTreeMap::new());
        for (number, is_committed) in writes {
            if timeline.find_outcome(number).is_none() {
                prop_assert_eq!(expected.insert(number, is_committed), None);
                timeline.write_outcome(number, is_committed);
            }
        }
        for number in (0..301).chain(u64::MAX - 4..=u64::MAX) {
            prop_assert_eq!(timeline.find_outcome(number), expected.get(&number).copied());
        }
    }
}
