//! Kills a process that commits and checkpoints, and checks the files that it leaves.

use std::{
    env,
    io::{BufRead, BufReader},
    ops::ControlFlow,
    path::Path,
    process::{Command, Stdio},
    sync::mpsc,
    thread,
};

use vatline_model::{Key, KeyRange, NodeId, Row, Scan, TimelineId};
use vatline_storage::{
    Checkpoint, DataDirectory, DataDirectoryOptions, DiskCondition, LogBatch, LogSequence, StorageError,
};

/// Makes the test act as the process to be killed, on the directory that the variable names.
const DIRECTORY_VARIABLE: &str = "VATLINE_TEST_CRASH_DIRECTORY";
const TEST_NAME: &str = "killed_process_leaves_whole_checkpoints_and_every_durable_record";
const TIMELINE_COUNT: u32 = 20;

fn open_directory(path: &Path) -> Result<DataDirectory, StorageError> {
    DataDirectory::open(path, &DataDirectoryOptions::new("cluster", NodeId(1)))
}

fn encode_sequence(sequence: LogSequence) -> Vec<u8> {
    sequence.0.to_le_bytes().repeat(4000)
}

/// Prints each durable sequence, and ends when its parent does. Every row of a checkpoint holds its log start.
fn run_node(path: &Path) {
    let DataDirectory { mut log, store, .. } = open_directory(path).unwrap();
    let handle = log.get_handle();
    let mut batch = LogBatch::new(handle.get_durable_sequence().next());
    let (sender, log_starts) = mpsc::sync_channel(0);
    thread::spawn(move || {
        for log_start in log_starts {
            let mut checkpoint = Checkpoint::new(log_start);
            for timeline in (0..TIMELINE_COUNT).map(TimelineId) {
                checkpoint.write_row(timeline, Key::from(&[1][..]), Row::from_value(&encode_sequence(log_start)));
            }
            store.apply_checkpoint(checkpoint).unwrap();
            handle.truncate_below(log_start);
        }
    });
    loop {
        batch.append_bytes(&encode_sequence(batch.next_sequence()));
        let sequence = log.commit_batches(&[batch.take_records()]).unwrap();
        println!("durable={sequence}");
        if sequence.0.is_multiple_of(10) {
            sender.send(sequence.next()).unwrap();
        }
    }
}

fn check_directory(path: &Path, reported_sequence: LogSequence) {
    let DataDirectory { condition, log, store } = open_directory(path).unwrap();
    assert_eq!(condition, DiskCondition::Intact);
    let log_start = store.get_log_start().unwrap();
    let scan = Scan::forward(KeyRange::from_prefix(&Key::from(&[1][..])), 2);
    let expected_row = (log_start > LogSequence::FIRST).then(|| Row::from_value(&encode_sequence(log_start)));
    for timeline in (0..TIMELINE_COUNT).map(TimelineId) {
        let row = store.scan_rows(timeline, &scan).unwrap().pop().map(|(_, row)| row);
        assert!(row == expected_row, "timeline={timeline} does not match log_start={log_start}");
    }
    let mut next_sequence = log_start;
    let check_record = |sequence, record: &[u8]| {
        assert!(sequence == next_sequence && record == encode_sequence(sequence), "sequence={sequence} is wrong");
        next_sequence = next_sequence.next();
        ControlFlow::Continue(())
    };
    log.get_handle().read_records(log_start, check_record).unwrap();
    assert!(next_sequence > reported_sequence, "reported_sequence={reported_sequence} was lost");
}

#[test]
fn killed_process_leaves_whole_checkpoints_and_every_durable_record() {
    if let Some(path) = env::var_os(DIRECTORY_VARIABLE) {
        return run_node(Path::new(&path));
    }
    let directory = tempfile::tempdir().unwrap();
    for commit_count in (1..140).step_by(7) {
        let mut child = Command::new(env::current_exe().unwrap())
            .args([TEST_NAME, "--exact", "--no-capture"])
            .env(DIRECTORY_VARIABLE, directory.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut sequences = lines.filter_map(|line| line.split_once("durable=")?.1.parse().ok().map(LogSequence));
        let sequence = sequences.nth(commit_count).expect("the child process commits until it is killed");
        assert!(matches!(open_directory(directory.path()), Err(StorageError::Locked { .. })));
        child.kill().unwrap();
        child.wait().unwrap();
        check_directory(directory.path(), sequences.last().unwrap_or(sequence));
    }
}
