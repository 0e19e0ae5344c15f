//! Measures the log's commit latency, CPU time and recovery speed.
//!
//! `cargo run --release -p vatline-storage --example measure_log -- DIRECTORY RECORDS_PER_COMMIT [MODE]`

use std::{
    env, fs, io,
    ops::ControlFlow,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::{
    fs::OFlags,
    time::{ClockId, clock_gettime},
};
use vatline_storage::{Disk, DiskFile, FileDisk, LogBatch, LogOptions, LogSequence, open_log};

const RECORD: [u8; 250] = [7; 250];
const COMMITS_PER_CHECKPOINT: usize = 2000;
const WARM_UP_COMMIT_COUNT: usize = 2 * COMMITS_PER_CHECKPOINT;
const COMMIT_COUNT: usize = 4 * COMMITS_PER_CHECKPOINT;

/// Opens files with other flags than [`FileDisk`] does.
struct FlagDisk(FileDisk, PathBuf, OFlags);
struct SelfSyncingFile(fs::File);

impl DiskFile for SelfSyncingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(buffer, offset)
    }
    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Disk for FlagDisk {
    fn get_path(&self) -> &Path {
        &self.1
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.0.create_file(name)?;
        self.open_file(name)
    }
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let file =
            fs::File::options().read(true).write(true).custom_flags(self.2.bits() as i32).open(self.1.join(name))?;
        Ok(if self.2.contains(DSYNC) { Box::new(SelfSyncingFile(file)) } else { Box::new(file) })
    }
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
}

/// `O_DSYNC` on Linux.
const DSYNC: OFlags = OFlags::from_bits_retain(0o10000);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let directory = tempfile::tempdir_in(arguments.get(1).expect("DIRECTORY is required")).unwrap();
    let record_count: usize = arguments.get(2).expect("RECORDS_PER_COMMIT is required").parse().unwrap();
    let file_disk = FileDisk::new(directory.path());
    let disk: Arc<dyn Disk> = match arguments.get(3).map(String::as_str) {
        Some("buffered") => Arc::new(FlagDisk(file_disk, directory.path().into(), OFlags::empty())),
        Some("dsync") => Arc::new(FlagDisk(file_disk, directory.path().into(), OFlags::DIRECT | DSYNC)),
        _ => Arc::new(file_disk),
    };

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
    println!(
        "cpu={cpu:.0?} p50={p50:.0?} p99={p99:.1?} max={max:.1?} recovery={recovery:.0?} replayed_bytes={replayed_bytes}"
    );
}
