use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::Scan;

use super::*;

const TIMELINE: TimelineId = TimelineId(1);

fn draw_key(rng: &mut SmallRng) -> Key {
    Key::from(&rng.random_range(0..20_000u32).to_be_bytes()[..])
}

#[test]
fn cached_reader_misses_or_agrees_with_the_files_and_hits_after_a_read() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    LsmStore::create(&path).unwrap();
    let store = LsmStore::open(&path, 64 << 20, tempfile::tempfile().unwrap()).unwrap();
    let (mut rng, mut miss_count) = (SmallRng::seed_from_u64(1), 0);
    for round in 0..8 {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        for _ in 0..4000 {
            let row = if rng.random_ratio(1, 4) { Row::default() } else { Row::from_value(&[round; 200]) };
            checkpoint.write_row(TIMELINE, draw_key(&mut rng), row);
        }
        store.apply_checkpoint(checkpoint).unwrap();
        store.shared.compact_tables().unwrap();
        for _ in 0..200 {
            let range = KeyRange { start: draw_key(&mut rng), end: draw_key(&mut rng) };
            let scan = Scan { range, limit: rng.random_range(1..30), is_reverse: rng.random() };
            let read_rows = |reader: &dyn RowReader| {
                Ok::<_, StorageError>((
                    reader.scan_rows(TIMELINE, &scan)?,
                    reader.get_row(TIMELINE, &scan.range.start)?,
                ))
            };
            let (first_result, expected) = (read_rows(&store.cached_reader), read_rows(&store).unwrap());
            match first_result {
                Err(StorageError::NotCached) => miss_count += 1,
                result => assert_eq!(result.unwrap(), expected),
            }
            assert_eq!(read_rows(&store.cached_reader).unwrap(), expected);
        }
    }
    assert!((200..1500).contains(&miss_count), "miss_count={miss_count}");
}

#[test]
fn scans_before_a_large_row_stop_reading_its_block() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    LsmStore::create(&path).unwrap();
    let store = LsmStore::open(&path, 1 << 20, tempfile::tempfile().unwrap()).unwrap();
    let get_key = |index: u32| Key::from(&index.to_be_bytes()[..]);
    let (mut rng, mut rows) = (SmallRng::seed_from_u64(1), std::collections::BTreeMap::new());
    for round in 0..3 {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        let mut write_row = |index, row: Row| {
            checkpoint.write_row(TIMELINE, get_key(index), row.clone());
            rows.insert(get_key(index), row);
        };
        for index in (0..300).filter(|index| index % 100 < 99 && rng.random_ratio(1, 8)).collect::<Vec<_>>() {
            write_row(index, if index % 3 == round { Row::default() } else { Row::from_value(&[round as u8]) });
        }
        write_row(100 * round + 99, Row::from_value(&vec![1; 4 << 20]));
        store.apply_checkpoint(checkpoint).unwrap();

        for _ in 0..200 {
            let start = rng.random_range(0..300);
            let range = KeyRange { start: get_key(start), end: get_key(start + rng.random_range(1..20)) };
            let mut expected = Vec::from_iter(
                rows.range(range.start.clone()..range.end.clone()).map(|(key, row)| (key.clone(), row.clone())),
            );
            expected.retain(|(_, row)| !row.is_empty());
            let scan = Scan { range, limit: 100, is_reverse: rng.random() };
            if scan.is_reverse {
                expected.reverse();
            }
            assert!(store.scan_rows(TIMELINE, &scan).unwrap() == expected, "round={round}, scan={scan:?}");
        }
        // The block of the large row does not fit the cache, and this reader cannot read files.
        let scan = Scan::forward(KeyRange { start: get_key(100 * round + 98), end: get_key(100 * round + 99) }, 1);
        let expected = store.scan_rows(TIMELINE, &scan).unwrap();
        assert_eq!(store.cached_reader.scan_rows(TIMELINE, &scan).unwrap(), expected, "round={round}");
    }
}

#[test]
fn ascending_checkpoints_of_rows_alone_share_a_run_and_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    LsmStore::create(&path).unwrap();
    let open_store = || LsmStore::open(&path, 1 << 20, tempfile::tempfile().unwrap()).unwrap();
    let (store, log_start) = (open_store(), LogSequence(7));
    store.apply_checkpoint(Checkpoint::new(log_start)).unwrap();
    let write_row = |key: u8, value: u8| {
        let (key, row) = ([key], Row::from_value(&[value]).to_bytes().to_vec());
        let mut rows = [(TIMELINE, &key[..], crate::FoldedRow::Encoded(&row))].into_iter();
        store.apply_checkpoint_after_rows(&mut rows, Checkpoint::new(log_start)).unwrap();
    };
    (0..20).for_each(|key| write_row(key, 1));
    assert_eq!(store.shared.tree.l0_run_count(), 1);
    [(3, 2), (30, 1), (3, 3), (4, 2)].into_iter().for_each(|(key, value)| write_row(key, value));
    drop(store);
    let store = open_store();
    assert_eq!(store.get_log_start().unwrap(), log_start);
    for (key, value) in [(2, 1), (3, 3), (4, 2), (30, 1)] {
        assert_eq!(store.get_row(TIMELINE, &Key::from(&[key][..])).unwrap(), Row::from_value(&[value]), "key={key}");
    }
    let space = store.measure_space().unwrap();
    assert!(
        space.stored_bytes > 0 && space.compaction_bytes >= space.stored_bytes && space.free_bytes <= space.total_bytes
    );
}
