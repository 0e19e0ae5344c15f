//! Measures the state store on one node's share of the Furlong workload.
//!
//! `cargo run --release -p vatline-storage --example measure_store -- DIRECTORY ROWS_PER_CHECKPOINT`

use std::{
    env, fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};
use rustix::time::{ClockId, clock_gettime};
use vatline_model::{Key, KeyRange, NodeId, ObjectId, Row, Scan, TimelineId};
use vatline_storage::{Checkpoint, DataDirectory, DataDirectoryOptions, LogSequence, StateStore};

const TIMELINE_COUNT: usize = 4000;
const ROW_COUNT: usize = 800_000;
const CHECKPOINT_COUNT: usize = 24;

/// The allocator of the `vatline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn get_address(row_index: usize) -> (TimelineId, Key) {
    let object = ObjectId(SmallRng::seed_from_u64(row_index as u64).random());
    (TimelineId((row_index / (ROW_COUNT / TIMELINE_COUNT)) as u32), Key::from_object(object))
}

/// Rows are grouped by timeline, and unsorted within each. A quarter of a row is random.
fn generate_checkpoint(rng: &mut SmallRng, row_count: usize) -> Checkpoint {
    let mut row_indexes = index::sample(rng, ROW_COUNT, row_count).into_vec();
    row_indexes.sort_unstable();
    let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
    let mut value = [b'x'; 197];
    for (timeline, key) in row_indexes.into_iter().map(get_address) {
        rng.fill(&mut value[..50]);
        checkpoint.write_row(timeline, key, Row::from_value(&value));
    }
    checkpoint
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

/// Returns the mean time of `operation`, in microseconds.
fn measure_mean(count: usize, operation: impl FnMut(usize)) -> f64 {
    let start = Instant::now();
    (0..count).for_each(operation);
    start.elapsed().as_secs_f64() * 1e6 / count as f64
}

/// Reads a row every millisecond until `is_finished`. Returns the slowest read and the thread's CPU time.
fn sample_reads(store: &dyn StateStore, is_finished: &AtomicBool) -> (Duration, Duration) {
    let (mut rng, mut slowest) = (SmallRng::seed_from_u64(2), Duration::ZERO);
    while !is_finished.load(Ordering::Relaxed) {
        let ((timeline, key), start) = (get_address(rng.random_range(0..ROW_COUNT)), Instant::now());
        assert!(!store.get_row(timeline, &key).unwrap().is_empty());
        slowest = slowest.max(start.elapsed());
        thread::sleep(Duration::from_millis(1));
    }
    (slowest, read_cpu_time(ClockId::ThreadCPUTime))
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let directory = tempfile::tempdir_in(arguments.get(1).expect("DIRECTORY is required")).unwrap();
    let row_count: usize = arguments.get(2).expect("ROWS_PER_CHECKPOINT is required").parse().unwrap();
    let store = DataDirectory::open(directory.path(), &DataDirectoryOptions::new("measure", NodeId(1))).unwrap().store;
    let mut rng = SmallRng::seed_from_u64(1);
    store.apply_checkpoint(generate_checkpoint(&mut rng, ROW_COUNT)).unwrap();
    thread::sleep(Duration::from_secs(1));

    let is_finished = AtomicBool::new(false);
    let (start_cpu, mut generator_cpu) = (read_cpu_time(ClockId::ProcessCPUTime), Duration::ZERO);
    let (slowest_read, reader_cpu) = thread::scope(|scope| {
        let reader = scope.spawn(|| sample_reads(&*store, &is_finished));
        for _ in 0..CHECKPOINT_COUNT {
            let generation_start = read_cpu_time(ClockId::ThreadCPUTime);
            let checkpoint = generate_checkpoint(&mut rng, row_count);
            generator_cpu += read_cpu_time(ClockId::ThreadCPUTime) - generation_start;
            store.apply_checkpoint(checkpoint).unwrap();
            thread::sleep(Duration::from_millis(700));
        }
        thread::sleep(Duration::from_secs(2));
        is_finished.store(true, Ordering::Relaxed);
        reader.join().unwrap()
    });
    let write_cpu = read_cpu_time(ClockId::ProcessCPUTime) - start_cpu - generator_cpu - reader_cpu;
    let write_us = write_cpu.as_secs_f64() * 1e6 / (CHECKPOINT_COUNT * row_count) as f64;

    // Two more checkpoints, so that reads meet the average number of uncompacted runs.
    (0..2).for_each(|_| store.apply_checkpoint(generate_checkpoint(&mut rng, row_count)).unwrap());
    thread::sleep(Duration::from_secs(2));
    let get_us = measure_mean(200_000, |_| {
        let (timeline, key) = get_address(rng.random_range(0..ROW_COUNT));
        assert!(!store.get_row(timeline, &key).unwrap().is_empty());
    });
    let absent_us = measure_mean(200_000, |index| {
        assert!(
            store
                .get_row(TimelineId((index % TIMELINE_COUNT) as u32), &get_address(ROW_COUNT + index).1)
                .unwrap()
                .is_empty()
        );
    });
    let scan_us = measure_mean(TIMELINE_COUNT * 10, |index| {
        let range = KeyRange::from_prefix(&Key::from(&[(index % 10 + 1) as u8][..]));
        assert_eq!(store.scan_rows(TimelineId((index / 10) as u32), &Scan::forward(range, 16)).unwrap(), []);
    });
    let io_counters = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let written = io_counters.lines().find(|line| line.starts_with("write_bytes")).unwrap_or_default();
    println!(
        "write_cpu_us={write_us:.2} get_us={get_us:.2} absent_us={absent_us:.2} scan_us={scan_us:.2} \
         slowest_read={slowest_read:.1?} {written}"
    );
}
