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
