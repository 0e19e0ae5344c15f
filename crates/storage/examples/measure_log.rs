//! Measures the log's commit latency, CPU time and recovery speed.
//!
//! `cargo run --release -p vatline-storage --example measure_log -- DIRECTORY RECORDS_PER_COMMIT`

use std::{
    env,
    ops::ControlFlow,
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use vatline_storage::{FileDisk, LogBatch, LogOptions, LogSequence, open_log};

const RECORD: [u8; 250] = [7; 250];
const COMMITS_PER_CHECKPOINT: usize = 2000;
const WARM_UP_COMMIT_COUNT: usize = 2 * COMMITS_PER_CHECKPOINT;
const COMMIT_COUNT: usize = 4 * COMMITS_PER_CHECKPOINT;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let directory = tempfile::tempdir_in(arguments.get(1).expect("DIRECTORY is required")).unwrap();
    let record_count: usize = arguments.get(2).expect("RECORDS_PER_COMMIT is required").parse().unwrap();
    let disk = Arc::new(FileDisk::new(directory.path()));

    let mut writer = open_log(disk.clone(), LogOptions::new(1), LogSequence::FIRST).unwrap();
    let (mut batch, mut log_start) = (LogBatch::new(LogSequence::FIRST), LogSequence::FIRST);
    let (mut latencies, mut start_cpu) = (Vec::new(), Duration::ZERO);
    for commit_index in 0..WARM_UP_COMMIT_COUNT + COMMIT_COUNT {
        if commit_index == WARM_UP_COMMIT_COUNT {
            (latencies, start_cpu) = (Vec::new(), read_cpu_time());
        }
        if commit_index % COMMITS_PER_CHECKPOINT == 0 {
            log_start = batch.next_sequence();
            writer.get_handle().truncate_below(log_start);
        }
        for _ in 0..record_count {
            batch.append_bytes(&RECORD);
        }
        let start = Instant::now();
        writer.commit_batches(&[batch.take_records()]).unwrap();
        latencies.push(start.elapsed());
    }
    let cpu = (read_cpu_time() - start_cpu) / COMMIT_COUNT as u32;
    drop(writer);

    let (start, mut replayed_bytes) = (Instant::now(), 0);
    let handle = open_log(disk, LogOptions::new(1), log_start).unwrap().get_handle();
    let count_bytes = |_, record: &[u8]| {
        replayed_bytes += record.len();
        ControlFlow::Continue(())
    };
    handle.read_records(log_start, count_bytes).unwrap();
    let recovery = start.elapsed();
    assert_eq!(replayed_bytes, COMMITS_PER_CHECKPOINT * record_count * RECORD.len());

    latencies.sort_unstable();
    let [p50, p99, max] = [COMMIT_COUNT / 2, COMMIT_COUNT * 99 / 100, COMMIT_COUNT - 1].map(|index| latencies[index]);
    let slow_time: Duration = latencies.iter().filter(|latency| latency.as_millis() >= 5).sum();
    println!(
        "cpu={cpu:.0?} p50={p50:.0?} p99={p99:.1?} max={max:.1?} time_in_commits_over_5_ms={slow_time:.0?} \
         recovery={recovery:.0?} replayed_bytes={replayed_bytes}"
    );
}
