//! The files and the pages, on runs that the tests encode.

use std::{fs, ops::RangeInclusive, path::PathBuf};

use tempfile::TempDir;
use vatline_model::{
    Caller, ClassId, InvocationKind, ObjectId, RecordedCall, Reference, TimelineId, Timestamp, TransactionId,
    TurnEffect, TurnOrigin, TurnRecord,
    admin::{
        record::{EpochEnds, PageRequest, TurnFilter, TurnId, TurnPosition},
        replication::ChainPosition,
    },
};

use super::*;

const TIMELINE: TimelineId = TimelineId(7);
const MAX_BYTES: u64 = 1 << 20;

impl CallSelector for TransactionId {
    fn get_ids(&self) -> &[TransactionId] {
        std::slice::from_ref(self)
    }

    fn allows_target(&self, _: &TransactionId, _: &Reference) -> bool {
        true
    }
}

/// The turn with index N has the timestamp N ms and the id `key-N`.
fn append_turns(writer: &mut RecordWriter, indexes: RangeInclusive<u64>) {
    append_turns_with_clock(writer, indexes, None);
}

/// The hybrid clock is `clock_lead_ms` ahead of the time. Without that, the turns have the format of release 0.2.0.
fn append_turns_with_clock(writer: &mut RecordWriter, indexes: RangeInclusive<u64>, clock_lead_ms: Option<u64>) {
    writer.append_history([(TIMELINE, create_run(indexes, clock_lead_ms, None))].into_iter()).unwrap();
}

fn create_run(indexes: RangeInclusive<u64>, clock_lead_ms: Option<u64>, epoch: Option<u64>) -> HistoryRun {
    let get_clock = |index: u64| Timestamp((index + clock_lead_ms.unwrap_or(0)) * 1_000_000);
    let create_turn = |index: u64| {
        let key = format!("key-{index}");
        let (kind, participants) = (InvocationKind::Call, Default::default());
        let call = RecordedCall {
            kind,
            class: [0; 4],
            facet: None,
            caller: Caller::Keyed(&key),
            participants,
            arguments: &[0x20],
        };
        let details = postcard::to_stdvec(&(
            TurnOrigin { tag: None, call: Some(call) },
            TurnEffect::Object { object: ObjectId([1; 12]), class: [9, 0, 0, 0] },
        ))
        .unwrap();
        let time = clock_lead_ms.map_or(Vec::new(), |_| vatline_model::encode_turn_time(index).into());
        let details = [time, details].concat()[..].into();
        let (timestamp, object) = (get_clock(index), ObjectId([1; 12]));
        TurnRecord { timestamp, root: TIMELINE, object, method: b"buy"[..].into(), error: None, details }
    };
    let earlier_count = indexes.start() - 1;
    let start = ChainPosition { entry_index: earlier_count, turn_count: earlier_count, digest: 0 };
    HistoryRun::from_turns(start, get_clock(earlier_count), epoch, indexes.map(create_turn))
}

/// Returns the indexes of one page, and the index that follows a gap at its end.
fn read_page(writer: &RecordWriter, from_index: u64, filter: TurnFilter) -> (Vec<u64>, Option<u64>) {
    let (request, class_names) = (
        PageRequest { timeline: TIMELINE, from_index, limit: 20, filter, ..PageRequest::default() },
        ClassNames::from_iter([(ClassId(9), "Account".into())]),
    );
    let mut reader = PageReader::new(&request, None, &class_names);
    reader.read_node(&writer.get_store(), &[], None);
    let page = reader.into_page().unwrap();
    assert!(page.turns.iter().all(|turn| turn.id == Some(format!("key-{}", turn.index))));
    (page.turns.iter().map(|turn| turn.index).collect(), page.resumes_after.map(|start| start.turn_count + 1))
}

fn list_files(directory: &TempDir) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn open_writer(directory: &TempDir) -> RecordWriter {
    RecordWriter::open(directory.path().into(), MAX_BYTES).unwrap()
}

#[test]
fn a_page_has_overlapping_runs_once_and_ends_at_a_gap_within_its_period() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    [1..=3, 2..=5, 2..=4, 9..=11].into_iter().for_each(|indexes| append_turns(&mut writer, indexes));
    assert_eq!(read_page(&writer, 2, TurnFilter::default()), (vec![2, 3, 4, 5], Some(9)));
    assert_eq!(read_page(&writer, 6, TurnFilter::default()), (vec![], Some(9)));
    let select_since = |index: u64| TurnFilter { since: Some(Timestamp(index * 1_000_000)), ..TurnFilter::default() };
    assert_eq!(read_page(&writer, 1, select_since(8)), (vec![], Some(9)));
    assert_eq!(read_page(&writer, 1, select_since(10)), (vec![10, 11], None));
}

#[test]
fn a_page_has_the_longer_of_two_runs_with_one_start_in_one_block() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    let runs = [1..=2, 1..=4, 5..=6].map(|indexes| (TIMELINE, create_run(indexes, None, None)));
    writer.append_history(runs.into_iter()).unwrap();
    assert_eq!(read_page(&writer, 1, TurnFilter::default()), (vec![1, 2, 3, 4, 5, 6], None));
}

#[test]
fn a_period_selects_by_time_when_the_hybrid_clock_is_ahead() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    [1..=3, 4..=6].into_iter().for_each(|indexes| append_turns_with_clock(&mut writer, indexes, Some(5000)));
    let [since, until] = [3_500_000, 5_000_000].map(|time| Some(Timestamp(time)));
    assert_eq!(read_page(&writer, 1, TurnFilter { since, until, ..TurnFilter::default() }).0, [3, 4, 5]);
    assert_eq!(writer.get_store().get_report().start_time_ms, Some(1));
}

#[test]
fn a_bound_of_the_clock_selects_turns_with_an_earlier_time() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    [1..=3, 4..=6].into_iter().for_each(|indexes| append_turns_with_clock(&mut writer, indexes, Some(5000)));
    let filter = TurnFilter { since: Some(Timestamp(5_003_000_000)), is_since_clock: true, ..TurnFilter::default() };
    assert_eq!(read_page(&writer, 1, filter).0, [3, 4, 5, 6]);
}

#[test]
fn a_period_skips_no_turn_because_of_a_discarded_one() {
    // With the smaller bound, each run fills a segment, so its index is read from a file.
    for max_bytes in [MAX_BYTES, 12 << 10] {
        let directory = TempDir::new().unwrap();
        let mut writer = RecordWriter::open(directory.path().into(), max_bytes).unwrap();
        let runs = [create_run(1..=30, None, Some(1)), create_run(31..=60, None, Some(2))];
        runs.iter().for_each(|run| writer.append_history([(TIMELINE, run.clone())].into_iter()).unwrap());
        let periods = [(Some(Timestamp(u64::MAX)), None), (None, Some(Timestamp(0)))];
        // The second epoch of the leader is that of the runs, or has replaced them from turn 21 on.
        for (ends, expected_index) in [([(30, 1), (70, 2)], 61), ([(20, 1), (70, 3)], 21)] {
            for ((since, until), detached_runs) in
                periods.into_iter().flat_map(|period| [(period, &[][..]), (period, &runs)])
            {
                let request = PageRequest {
                    timeline: TIMELINE,
                    from_index: 1,
                    filter: TurnFilter { since, until, ..TurnFilter::default() },
                    epoch_ends: Some(EpochEnds(ends.map(|(index, epoch)| TurnId { index, epoch }).into())),
                    ..PageRequest::default()
                };
                let class_names = ClassNames::default();
                let mut reader = PageReader::new(&request, None, &class_names);
                reader.read_node(&writer.get_store(), detached_runs, None);
                assert_eq!(reader.into_page().unwrap().next_index, expected_index, "{request:?}");
            }
        }
    }
}

#[test]
fn a_write_that_is_torn_at_any_offset_is_repeated_after_a_restart() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    append_turns(&mut writer, 1..=2);
    let first_block_bytes = writer.get_store().get_report().stored_bytes as usize;
    append_turns(&mut writer, 3..=4);
    let path = list_files(&directory).remove(0);
    let bytes = fs::read(&path).unwrap();
    for length in (first_block_bytes..bytes.len()).step_by(7) {
        fs::write(&path, &bytes[..length]).unwrap();
        let mut writer = open_writer(&directory);
        assert_eq!(read_page(&writer, 1, TurnFilter::default()).0, [1, 2]);
        append_turns(&mut writer, 3..=5);
        assert_eq!(read_page(&open_writer(&directory), 1, TurnFilter::default()).0, [1, 2, 3, 4, 5]);
    }
}

#[test]
fn a_turn_of_an_unknown_class_waits_for_the_deploy() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    append_turns(&mut writer, 1..=3);
    let count_turns = |from_index, class_names: ClassNames| {
        let request = PageRequest { timeline: TIMELINE, from_index, limit: 9, ..PageRequest::default() };
        let mut reader = PageReader::new(&request, None, &class_names);
        reader.read_node(&writer.get_store(), &[], None);
        reader.into_page().ok().map(|page| page.turns.len())
    };
    assert_eq!([1, 3].map(|from_index| count_turns(from_index, ClassNames::default())), [None, None]);
    assert_eq!(count_turns(3, ClassNames::from_iter([(ClassId(9), "Account".into())])), Some(1));
}

#[test]
fn a_damaged_block_is_a_gap() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    [1..=2, 3..=4, 5..=6].into_iter().for_each(|indexes| append_turns(&mut writer, indexes));
    let path = list_files(&directory).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    let middle_offset = bytes.len() / 2;
    bytes[middle_offset] ^= 1;
    fs::write(path, bytes).unwrap();
    for writer in [writer, open_writer(&directory)] {
        assert_eq!(read_page(&writer, 1, TurnFilter::default()), (vec![1, 2], Some(5)));
    }
}

#[test]
fn the_oldest_segments_are_deleted_and_the_report_names_a_time_after_which_none_is_missing() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    for first_index in (1..60_000).step_by(500) {
        append_turns(&mut writer, first_index..=first_index + 499);
        assert!(list_files(&directory).iter().map(|path| path.metadata().unwrap().len()).sum::<u64>() <= MAX_BYTES);
    }
    let (report, writer) = (writer.get_store().get_report(), open_writer(&directory));
    assert!(report.has_expired_turns && report.stored_bytes > MAX_BYTES * 9 / 10, "{report:?}");
    assert_eq!(writer.get_store().get_report(), report);
    let first_index = report.start_time_ms.unwrap() + 1;
    assert_eq!(read_page(&writer, 1, TurnFilter::default()), (vec![], Some(first_index)));
    let find_call = |index| writer.get_store().find_calls(&TransactionId::Keyed(format!("key-{index}")));
    assert_eq!(find_call(first_index - 1), []);
    for index in (first_index..=60_000).step_by(997) {
        assert_eq!(find_call(index), [TurnPosition { timeline: TIMELINE, index }]);
    }
    RecordWriter::open(directory.path().into(), 0).unwrap();
    assert_eq!(list_files(&directory).len(), 0);
}

#[test]
fn adopted_segments_are_read_after_a_restart_and_expire_in_order_of_age() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let [mut source, mut recipient] = directories.each_ref().map(open_writer);
    append_turns(&mut recipient, 7..=8);
    for indexes in [1..=3, 4..=6] {
        append_turns(&mut source, indexes);
        let mut part = source.get_store().read_segment(source.get_store().list_segments()[0].0, 0).unwrap();
        part.name.origin = Some(vatline_model::NodeId(4));
        recipient.get_store().adopt_segment(part).unwrap();
    }
    assert_eq!(read_page(&recipient, 1, TurnFilter::default()), ((1..=8).collect(), None));
    let mut recipient = open_writer(&directories[1]);
    append_turns(&mut recipient, 9..=9);
    assert_eq!(read_page(&recipient, 1, TurnFilter::default()), ((1..=9).collect(), None));

    let max_bytes = recipient.get_store().get_report().stored_bytes - 1;
    let recipient = RecordWriter::open(directories[1].path().into(), max_bytes).unwrap();
    assert_eq!(read_page(&recipient, 1, TurnFilter::default()), (vec![], Some(7)));
}

/// The remedy of `docs/cluster-management.md` for a node that was removed without a copy.
#[test]
fn segment_files_of_a_removed_node_are_read_under_the_documented_name() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    append_turns(&mut open_writer(&directories[0]), 1..=3);
    append_turns(&mut open_writer(&directories[1]), 4..=5);
    assert_eq!(read_page(&open_writer(&directories[1]), 1, TurnFilter::default()), (vec![], Some(4)));
    for entry in fs::read_dir(&directories[0]).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap().replace(".turns", "-2.turns");
        let torn_content = [&fs::read(entry.path()).unwrap()[..], b"torn write"].concat();
        fs::write(directories[1].path().join(name), torn_content).unwrap();
    }
    assert_eq!(read_page(&open_writer(&directories[1]), 1, TurnFilter::default()), ((1..=5).collect(), None));
}

/// Release 0.2.0 recorded the size of an empty collection when its cell went from 0 to absent.
#[test]
fn an_unchanged_count_is_no_change() {
    for (previous_count, expected_change_count) in [(0, 0), (1, 1)] {
        let (object, previous) = (ObjectId([1; 12]), &vatline_model::encode_counter(previous_count));
        let details = postcard::to_stdvec(&(
            TurnOrigin { tag: None, call: None },
            TurnEffect::Object { object, class: [9, 0, 0, 0] },
            TurnEffect::Cell { column: b"orders\xff", value: &[], previous },
        ))
        .unwrap();
        let (timestamp, method) = Default::default();
        let turn = TurnRecord { timestamp, root: TIMELINE, object, method, error: None, details: details[..].into() };
        let start = ChainPosition { entry_index: 0, turn_count: 0, digest: 0 };
        let (run, class_names) =
            (HistoryRun::from_turns(start, timestamp, None, [turn].into_iter()), ClassNames::default());
        let turn = describe_history(TIMELINE, &run, 1..=1, &class_names).next().unwrap();
        assert_eq!(turn.changes.len(), expected_change_count);
    }
}

#[test]
fn a_committed_turn_without_details_is_in_the_history_of_every_object() {
    let create_turn = |error| TurnRecord {
        timestamp: Timestamp(1),
        root: TimelineId(8),
        object: ObjectId([2; 12]),
        method: b"pay"[..].into(),
        error,
        details: Default::default(),
    };
    let turns = [Some(vatline_model::ErrorCode::ApplicationError), None].map(create_turn);
    let filter = TurnFilter { object: Some(ObjectId([1; 12])), ..TurnFilter::default() };
    let (request, class_names) =
        (PageRequest { timeline: TIMELINE, limit: 20, filter, ..PageRequest::default() }, ClassNames::default());
    let mut reader = PageReader::new(&request, None, &class_names);
    reader.read_history(&HistoryRun::from_turns(ChainPosition::default(), Timestamp(0), None, turns.into_iter()));
    let turns = reader.into_page().unwrap().turns;
    assert_eq!(Vec::from_iter(turns.iter().map(|turn| (turn.index, turn.is_truncated))), [(2, true)]);
}

#[test]
fn the_parts_of_a_turn_convert_its_arguments_once() {
    let directory = TempDir::new().unwrap();
    let mut writer = open_writer(&directory);
    append_turns(&mut writer, 1..=2);
    let (store, class_names, cache) = (writer.get_store(), ClassNames::default(), LineCache::default());
    let (segment, extent) = store.list_extents(&PageRequest { timeline: TIMELINE, ..PageRequest::default() }).remove(0);
    let run = store.read_run(segment, &extent).unwrap();
    let builders = Vec::from_iter(run.iter_turns().map(|turn| description::describe_turn(&turn, &class_names)));
    let next = builders[0].build_part(Default::default(), 4, &cache).next.unwrap();
    // Another conversion would undo this change of case.
    let key = builders[0].get_line_key(0);
    let expected = cache.take_line(&key).unwrap().to_uppercase();
    cache.store_line(key.clone(), expected.clone());
    assert!(builders[1].build_part(next, 9000, &cache).text.contains("key-2"));
    assert_eq!(builders[0].build_part(next, 9000, &cache).text, expected[4..]);
    assert_eq!(cache.take_line(&key), None);
}
