//! Starts on snapshots of the data directory's device, while the log's witness remains.

use std::{fs, path::PathBuf};

use serde_json::Value;
use tempfile::TempDir;
use vatline_model::NodeId;
use vatline_storage::{DataDirectory, DataDirectoryOptions, DiskCondition, LogBatch, StorageError};

struct LogSnapshot {
    segments: Vec<(Vec<u8>, PathBuf)>,
    branch_id: Value,
}

struct WitnessedDirectory {
    path: PathBuf,
    options: DataDirectoryOptions,
    _parent: TempDir,
}

impl WitnessedDirectory {
    fn new(is_replicated: bool) -> Self {
        let parent = tempfile::tempdir().unwrap();
        let witness_directory = Some(parent.path().join("witness"));
        let options = DataDirectoryOptions {
            is_replicated,
            witness_directory,
            ..DataDirectoryOptions::new("furlong", NodeId(3))
        };
        Self { path: parent.path().join("data"), options, _parent: parent }
    }

    fn append_record(&self) -> Result<DiskCondition, StorageError> {
        let DataDirectory { condition, mut log, .. } = DataDirectory::open(&self.path, &self.options)?;
        let mut batch = LogBatch::new(log.get_handle().get_durable_sequence().next());
        batch.append_bytes(b"record");
        log.commit_batches(&[batch]).map(|_| condition)
    }

    fn read_boot_record(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path.join("active/boot.json")).unwrap()).unwrap()
    }

    fn take_snapshot(&self) -> LogSnapshot {
        let paths = fs::read_dir(self.path.join("active/log")).unwrap().map(|entry| entry.unwrap().path());
        let segments = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        LogSnapshot { segments, branch_id: self.read_boot_record()["branch_id"].take() }
    }

    /// It keeps the current boot marker, because the marker of a device's snapshot is valid too.
    fn restore_snapshot(&self, snapshot: &LogSnapshot) {
        snapshot.segments.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
        let mut record = self.read_boot_record();
        record["branch_id"] = snapshot.branch_id.clone();
        fs::write(self.path.join("active/boot.json"), record.to_string()).unwrap();
    }
}

#[test]
fn start_on_an_older_snapshot_hides_no_other_rollback() {
    let directory = WitnessedDirectory::new(true);
    let snapshots = [(); 6].map(|()| {
        directory.append_record().unwrap();
        directory.take_snapshot()
    });
    let start_on_snapshot = |snapshot: &LogSnapshot| {
        directory.restore_snapshot(snapshot);
        let condition = directory.append_record().unwrap();
        DataDirectory::clear_copy_flag(&directory.path).unwrap();
        condition
    };
    assert_eq!(start_on_snapshot(&snapshots[0]), DiskCondition::Copied);
    let branch_snapshot = directory.take_snapshot();
    assert_eq!(start_on_snapshot(&branch_snapshot), DiskCondition::Intact);
    assert_eq!(start_on_snapshot(&branch_snapshot), DiskCondition::Copied);
    assert_eq!(start_on_snapshot(&snapshots[3]), DiskCondition::Copied);
    assert_eq!(start_on_snapshot(&snapshots[5]), DiskCondition::Intact);
}

#[test]
fn unreplicated_log_that_is_rolled_back_is_refused_until_its_witness_is_deleted() {
    let directory = WitnessedDirectory::new(false);
    let [old_snapshot, current_snapshot] = [(); 2].map(|()| {
        directory.append_record().unwrap();
        directory.take_snapshot()
    });
    let get_witness_path = || match directory.append_record() {
        Err(StorageError::RolledBack { witness_path, .. }) => witness_path,
        result => panic!("unexpected result={result:?}"),
    };
    directory.restore_snapshot(&old_snapshot);
    assert_eq!(get_witness_path(), get_witness_path());
    directory.restore_snapshot(&current_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);

    directory.restore_snapshot(&old_snapshot);
    fs::remove_file(get_witness_path()).unwrap();
    assert_eq!([(); 2].map(|()| directory.append_record().unwrap()), [DiskCondition::Intact; 2]);
}
