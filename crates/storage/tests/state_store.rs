//! The state store on disk, compared with the in-memory one.

use std::{ops::ControlFlow, path::Path, sync::Arc, thread};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{Key, KeyRange, MAX_KEY_BYTES, MAX_ROW_BYTES, NodeId, Row, RowUpdate, Scan, TimelineId};
use vatline_storage::{
    Checkpoint, DataDirectory, DataDirectoryOptions, LogSequence, MemoryStore, RowReader, StateReader, StateStore,
};

/// Includes ids whose encodings end in 0xff, where prefix ranges carry.
const TIMELINES: [TimelineId; 5] =
    [TimelineId(0), TimelineId(1), TimelineId(255), TimelineId(256), TimelineId(u32::MAX)];

fn open_store(path: &Path) -> Arc<dyn StateStore> {
    DataDirectory::open(path, &DataDirectoryOptions::new("cluster", NodeId(1))).unwrap().store
}

fn choose_timeline(rng: &mut SmallRng) -> TimelineId {
    TIMELINES[rng.random_range(0..TIMELINES.len())]
}

fn generate_key(rng: &mut SmallRng) -> Key {
    let bytes: Vec<u8> = (0..rng.random_range(0..5)).map(|_| [0, 1, 0x10, 0xff][rng.random_range(0..4)]).collect();
    Key::from(&bytes[..])
}

fn generate_bytes(rng: &mut SmallRng) -> Bytes {
    (0..rng.random_range(0..300)).map(|_| rng.random::<u8>()).collect()
}

fn generate_checkpoint(rng: &mut SmallRng) -> Checkpoint {
    let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
    for _ in 0..rng.random_range(0..400) {
        let row = if rng.random_bool(0.3) { Row::default() } else { Row::from_value(&generate_bytes(rng)) };
        checkpoint.write_row(choose_timeline(rng), generate_key(rng), row);
    }
    for _ in 0..rng.random_range(0..100) {
        let (mut update, value) = (RowUpdate::new_identity(), rng.random_bool(0.7).then(|| generate_bytes(rng)));
        update.add_changes([(&*generate_key(rng), value.as_deref())]);
        checkpoint.rows.push((choose_timeline(rng), generate_key(rng), update));
    }
    while rng.random_bool(0.3) {
        checkpoint.wipe_rows(choose_timeline(rng));
    }
    while rng.random() {
        checkpoint.set_replica_metadata(choose_timeline(rng), rng.random_bool(0.7).then(|| generate_bytes(rng)));
    }
    if rng.random() {
        checkpoint.set_node_metadata(generate_bytes(rng));
    }
    checkpoint
}

fn assert_same_state(actual: &dyn StateReader, expected: &dyn StateReader, rng: &mut SmallRng) {
    assert_eq!(actual.get_node_metadata().unwrap(), expected.get_node_metadata().unwrap());
    assert_eq!(actual.list_replica_metadata().unwrap(), expected.list_replica_metadata().unwrap());
    for timeline in TIMELINES {
        assert_eq!(actual.get_replica_metadata(timeline).unwrap(), expected.get_replica_metadata(timeline).unwrap());
        let mut scan = Scan::forward(KeyRange { start: Key::default(), end: Key::from(&[0xff; 5][..]) }, u32::MAX);
        for _ in 0..20 {
            assert_eq!(actual.scan_rows(timeline, &scan).unwrap(), expected.scan_rows(timeline, &scan).unwrap());
            let key = generate_key(rng);
            assert_eq!(actual.get_row(timeline, &key).unwrap(), expected.get_row(timeline, &key).unwrap());
            let range = KeyRange { start: generate_key(rng), end: generate_key(rng) };
            scan = Scan { range, limit: rng.random_range(0..40), is_reverse: rng.random() };
        }
    }
}

#[test]
fn store_and_views_match_the_model_across_compactions_and_restarts() {
    for seed in 0..4 {
        println!("seed={seed}");
        let rng = &mut SmallRng::seed_from_u64(seed);
        let directory = tempfile::tempdir().unwrap();
        let model = MemoryStore::new();
        for _ in 0..5 {
            let store = open_store(directory.path());
            let mut views = vec![(store.open_view(), model.open_view())];
            for _ in 0..rng.random_range(1..15) {
                let checkpoint = generate_checkpoint(rng);
                model.apply_checkpoint(checkpoint.clone()).unwrap();
                store.apply_checkpoint(checkpoint).unwrap();
                assert_same_state(&*store, &model, rng);
                views.extend(rng.random_bool(0.3).then(|| (store.open_view(), model.open_view())));
            }
            views.into_iter().for_each(|(view, expected)| assert_same_state(&*view, &*expected, rng));
        }
    }
}

#[test]
fn model_applies_wipes_first_and_keeps_the_last_write() {
    let (store, timeline) = (MemoryStore::new(), TimelineId(1));
    let (first_key, second_key) = (Key::from(&b"a"[..]), Key::from(&b"b"[..]));
    let mut checkpoint = Checkpoint::new(LogSequence(5));
    checkpoint.write_row(timeline, first_key.clone(), Row::from_value(b"wiped"));
    store.apply_checkpoint(checkpoint).unwrap();

    let mut checkpoint = Checkpoint::new(LogSequence(9));
    checkpoint.write_row(timeline, second_key.clone(), Row::from_value(b"overwritten"));
    checkpoint.write_row(timeline, second_key.clone(), Row::from_value(b"kept"));
    checkpoint.wipe_rows(timeline);
    store.apply_checkpoint(checkpoint).unwrap();
    assert!(store.get_row(timeline, &first_key).unwrap().is_empty());
    assert_eq!(store.get_row(timeline, &second_key).unwrap(), Row::from_value(b"kept"));
    assert_eq!(store.get_log_start().unwrap(), LogSequence(9));
}

#[test]
fn concurrent_reader_sees_whole_checkpoints_in_order() {
    const CHECKPOINT_COUNT: u8 = 30;
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for generation in 0..CHECKPOINT_COUNT {
                let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
                for index in 0..200 {
                    checkpoint.write_row(TimelineId(1), Key::from(&[1, index][..]), Row::from_value(&[generation; 50]));
                }
                store.apply_checkpoint(checkpoint).unwrap();
            }
        });
        let scan = Scan::forward(KeyRange::from_prefix(&Key::from(&[1][..])), u32::MAX);
        let (mut previous_generation, mut is_finished) = (None, false);
        while !is_finished {
            is_finished = writer.is_finished();
            let rows = store.scan_rows(TimelineId(1), &scan).unwrap();
            assert!(rows.is_empty() || (rows.len() == 200 && rows.iter().all(|row| row.1 == rows[0].1)));
            let generation = rows.first().map(|row| row.1.get_value().unwrap()[0]);
            assert!(generation >= previous_generation);
            previous_generation = generation;
        }
        assert_eq!(previous_generation, Some(CHECKPOINT_COUNT - 1));
    });
}

/// The rows exceed the size of one table, so the checkpoint spans several files.
#[test]
fn largest_keys_and_rows_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let row = Row::from_value(&vec![7; MAX_ROW_BYTES - 8]);
    let keys = (0..6).map(|byte| Key::from(&[byte; MAX_KEY_BYTES][..]));
    let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
    keys.clone().for_each(|key| checkpoint.write_row(TimelineId(1), key, row.clone()));
    open_store(directory.path()).apply_checkpoint(checkpoint).unwrap();

    let store = open_store(directory.path());
    keys.for_each(|key| assert!(store.get_row(TimelineId(1), &key).unwrap() == row));
}

#[test]
fn compaction_bounds_the_number_of_files() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let rng = &mut SmallRng::seed_from_u64(1);
    (0..60).for_each(|_| store.apply_checkpoint(generate_checkpoint(rng)).unwrap());
    drop(store);
    for name in ["active/state", "active/state/tables"] {
        let file_count = directory.path().join(name).read_dir().unwrap().count();
        assert!(file_count < 10, "{name} has file_count={file_count}");
    }
}

#[test]
fn a_page_ends_at_its_byte_limit_and_a_bound_can_exceed_the_key_limit() {
    let directory = tempfile::tempdir().unwrap();
    for store in [open_store(directory.path()), Arc::new(MemoryStore::new())] {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        (0..10).for_each(|index| {
            checkpoint.write_row(TimelineId(1), Key::from(&[index][..]), Row::from_value(&[0; 1000]))
        });
        store.apply_checkpoint(checkpoint).unwrap();
        let [start, end] = [3, 0xff].map(|byte| Key::from(&vec![byte; 100_000][..]));
        let scan = Scan::forward(KeyRange { start, end }, u32::MAX);
        let page = store.scan_page(TimelineId(1), &scan, 2500).unwrap();
        assert_eq!((page.rows.len(), page.get_continuation()), (3, Some(&Key::from(&[6][..]))));
        let page = store.scan_page(TimelineId(1), &scan, 1 << 20).unwrap();
        assert_eq!((page.rows.len(), page.get_continuation()), (6, None));
    }
}

#[test]
fn many_deletions_start_a_compaction_that_discards_them() {
    let directory = tempfile::tempdir().unwrap();
    for row in [Row::from_value(b"live"), Row::default()] {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        for number in 0..100_000u32 {
            checkpoint.write_row(TimelineId(1), Key::from(&number.to_be_bytes()[..]), row.clone());
        }
        // Closing the store waits for the compaction.
        open_store(directory.path()).apply_checkpoint(checkpoint).unwrap();
    }
    let (range, mut row_count) = (KeyRange { start: Key::default(), end: Key::from(&[0xff][..]) }, 0);
    let mut count_row = |_, _| {
        row_count += 1;
        ControlFlow::Continue(())
    };
    open_store(directory.path()).visit_rows(TimelineId(1), &range, false, &mut count_row).unwrap();
    assert_eq!(row_count, 0);
}

#[test]
fn estimate_of_a_seek_grows_with_the_rows() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    for (row_bytes, expected_range) in [(100, 1..4096), (1 << 20, 1 << 20..2 << 20)] {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        for timeline in TIMELINES {
            checkpoint.write_row(timeline, Key::from(&[1][..]), Row::from_value(&vec![1; row_bytes]));
        }
        store.apply_checkpoint(checkpoint).unwrap();
        let seek_bytes = store.estimate_seek_bytes();
        assert!(expected_range.contains(&seek_bytes), "seek_bytes={seek_bytes}");
    }
}
