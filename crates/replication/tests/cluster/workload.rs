//! A workload whose rows are a function of the number of steps, so that any replica can be checked against a model.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::*;

const STEP_COUNT_KEY: &[u8] = b"\x01steps";

fn get_key(number: u8) -> Key {
    Key::from(&[2 + number % 3, number][..])
}

/// Returns a range without the rows of [`KeySpace::TurnEpoch`], which leaders write themselves.
pub fn get_workload_range() -> KeyRange {
    KeyRange { start: Key::from(&[1][..]), end: Key::from(&[0xf0][..]) }
}

fn get_all_rows(timelines: &mut impl Timelines, timeline: TimelineId) -> BTreeMap<Key, Row> {
    let range = get_workload_range();
    timelines.scan_rows(timeline, &Scan::forward(range, u32::MAX)).into_iter().collect()
}

/// The expected rows of one timeline.
#[derive(Default)]
pub struct Model {
    pub step_count: u64,
    pub rows: BTreeMap<Key, Row>,
}

impl Model {
    pub fn from_step_count(step_count: u64) -> Self {
        let mut model = Self::default();
        (0..step_count).for_each(|_| model.advance(|_, _, _| {}));
        model
    }

    /// Replays as many steps as the leader of `timeline` has, and checks that it has the same rows.
    pub fn from_leader(timelines: &mut impl Timelines, timeline: TimelineId) -> Self {
        let step_count = decode_counter(timelines.read_row(timeline, &STEP_COUNT_KEY.into()).get_value());
        let model = Self::from_step_count(step_count as u64);
        assert!(get_all_rows(timelines, timeline) == model.rows, "wrong rows: timeline={timeline}");
        model
    }

    /// Takes one step, and passes each write to `write` with the previous row.
    fn advance(&mut self, mut write: impl FnMut(Key, Row, Row)) {
        self.step_count += 1;
        let mut rng = SmallRng::seed_from_u64(self.step_count);
        let counter = encode_counter(self.step_count as i64);
        for write_index in 0..rng.random_range(1..5) {
            let key = if write_index == 0 { STEP_COUNT_KEY.into() } else { get_key(rng.random_range(0..24)) };
            let old_row = self.rows.remove(&key).unwrap_or_default();
            let name = [rng.random_range(0..4)];
            let row = match rng.random_range(0..8) {
                _ if write_index == 0 => Row::from_value(&counter),
                0 | 1 => Row::default(),
                2 => old_row.with_changes([(&b"large"[..], Some(&[name[0]; 1200][..]))]),
                3 => old_row.with_changes([(&name[..], None)]),
                _ => old_row.with_changes([(&name[..], Some(&counter[..]))]),
            };
            if !row.is_empty() {
                self.rows.insert(key.clone(), row.clone());
            }
            write(key, old_row, row);
        }
    }

    /// Takes one step on the leader, and checks its reads and a scan.
    pub fn run_step(&mut self, timelines: &mut impl Timelines, timeline: TimelineId, rng: &mut SmallRng) {
        self.advance(|key, old_row, row| {
            if rng.random() {
                assert_eq!(timelines.read_row(timeline, &key), old_row, "timeline={timeline}, key={key:?}");
            }
            if old_row.is_empty() && rng.random() {
                timelines.insert_row(timeline, key, row);
            } else {
                timelines.write_row(timeline, key, row);
            }
        });
        let (timestamp, object) = (Timestamp(self.step_count), ObjectId([7; 12]));
        timelines.record_turn(
            timeline,
            TurnRecord {
                timestamp,
                root: timeline,
                object,
                method: b"step"[..].into(),
                error: None,
                details: Default::default(),
            },
        );

        let range = KeyRange { start: get_key(rng.random_range(0..24)), end: get_key(rng.random_range(0..24)) };
        let scan = Scan { range, limit: rng.random_range(0..6), is_reverse: rng.random() };
        let mut expected: Vec<_> = self.rows.clone().into_iter().filter(|(key, _)| scan.range.contains(key)).collect();
        if scan.is_reverse {
            expected.reverse();
        }
        expected.truncate(scan.limit as usize);
        assert_eq!(timelines.scan_rows(timeline, &scan), expected, "timeline={timeline}, scan={scan:?}");
    }
}
