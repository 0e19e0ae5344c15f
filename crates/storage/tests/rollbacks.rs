//! Starts on snapshots of the data directory's device, while the log's witness remains.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf};

use serde_json::Value;
use tempfile::TempDir;
use vatline_model::NodeId;
use vatline_storage::{DataDirectory, DataDirectoryOptions, DiskCondition, LogBatch, StorageError};

struct LogSnapshot {
    segments: Vec<(Vec<u8>, PathBuf)>,
    boot_record: Value,
}

struct WitnessedDirectory {
    path: PathBuf,
    options: DataDirectoryOptions,
    _parent: TempDir,
}

fn commit_record(opened: &mut DataDirectory) -> Result<(), StorageError> {
    let mut batch = LogBatch::new(opened.log.get_handle().get_durable_sequence().next());
    batch.append_bytes(b"record");
    opened.log.commit_batches(&[batch]).map(drop)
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
        let mut opened = DataDirectory::open(&self.path, &self.options)?;
        commit_record(&mut opened).map(|()| opened.condition)
    }

    fn append_and_take_snapshot(&self) -> LogSnapshot {
        self.append_record().unwrap();
        self.take_snapshot()
    }

    /// Does what a node does whose rollback is not accepted.
    #[track_caller]
    fn assert_rolled_back(&self) {
        assert_eq!(self.append_record().unwrap(), DiskCondition::RolledBack);
        DataDirectory::clear_copy_flag(&self.path).unwrap();
    }

    fn accept_rollback(&self) {
        let mut opened = DataDirectory::open(&self.path, &self.options).unwrap();
        assert_eq!(opened.condition, DiskCondition::RolledBack);
        DataDirectory::clear_copy_flag(&self.path).unwrap();
        opened.log.get_handle().abandon_other_copies();
        commit_record(&mut opened).unwrap();
    }

    fn read_boot_record(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path.join("active/boot.json")).unwrap()).unwrap()
    }

    fn take_snapshot(&self) -> LogSnapshot {
        let paths = fs::read_dir(self.path.join("active/log")).unwrap().map(|entry| entry.unwrap().path());
        let segments = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        LogSnapshot { segments, boot_record: self.read_boot_record() }
    }

    /// It keeps the current boot marker, because the marker of a device's snapshot is valid too.
    fn restore_snapshot(&self, snapshot: &LogSnapshot) {
        snapshot.segments.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
        let mut record = self.read_boot_record();
        for field in ["branch_id", "ancestor_branch_ids"] {
            record[field] = snapshot.boot_record[field].clone();
        }
        fs::write(self.path.join("active/boot.json"), record.to_string()).unwrap();
    }
}

#[test]
fn start_on_an_older_snapshot_hides_no_other_rollback() {
    let directory = WitnessedDirectory::new(true);
    let snapshots = [(); 6].map(|()| directory.append_and_take_snapshot());
    let start_on_snapshot = |snapshot: &LogSnapshot| {
        directory.restore_snapshot(snapshot);
        let condition = directory.append_record().unwrap();
        DataDirectory::clear_copy_flag(&directory.path).unwrap();
        condition
    };
    assert_eq!(start_on_snapshot(&snapshots[0]), DiskCondition::RolledBack);
    let branch_snapshot = directory.take_snapshot();
    assert_eq!(start_on_snapshot(&branch_snapshot), DiskCondition::Intact);
    assert_eq!(start_on_snapshot(&branch_snapshot), DiskCondition::RolledBack);
    assert_eq!(start_on_snapshot(&snapshots[3]), DiskCondition::RolledBack);
    assert_eq!(start_on_snapshot(&snapshots[5]), DiskCondition::Intact);
}

#[test]
fn current_log_can_return_until_a_rollback_is_accepted() {
    let directory = WitnessedDirectory::new(false);
    let [old_snapshot, current_snapshot] = [(); 2].map(|()| directory.append_and_take_snapshot());
    directory.restore_snapshot(&old_snapshot);
    directory.assert_rolled_back();
    directory.restore_snapshot(&old_snapshot);
    directory.assert_rolled_back();
    // The old log grows beyond the current one.
    (0..3).for_each(|_| _ = directory.append_record().unwrap());
    directory.restore_snapshot(&current_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);

    directory.restore_snapshot(&old_snapshot);
    directory.accept_rollback();
    assert_eq!([(); 2].map(|()| directory.append_record().unwrap()), [DiskCondition::Intact; 2]);
}

#[test]
fn rollback_is_reported_whether_or_not_the_log_has_a_sole_replica() {
    let directory = WitnessedDirectory::new(true);
    let set_unreplicated = |value| DataDirectory::set_unreplicated(&directory.path, value).unwrap();
    let replicated_snapshot = directory.append_and_take_snapshot();
    set_unreplicated(true);
    let unreplicated_snapshot = directory.append_and_take_snapshot();
    set_unreplicated(false);
    directory.restore_snapshot(&replicated_snapshot);
    directory.assert_rolled_back();

    directory.restore_snapshot(&unreplicated_snapshot);
    directory.append_record().unwrap();
    set_unreplicated(true);
    directory.restore_snapshot(&unreplicated_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::RolledBack);
}

#[test]
fn longer_log_is_reported_after_an_accepted_rollback_has_abandoned_it() {
    let directory = WitnessedDirectory::new(false);
    let [old_snapshot, .., abandoned_snapshot] = [(); 4].map(|()| directory.append_and_take_snapshot());
    directory.restore_snapshot(&old_snapshot);
    directory.accept_rollback();
    let current_snapshot = directory.append_and_take_snapshot();
    directory.restore_snapshot(&abandoned_snapshot);
    directory.assert_rolled_back();
    directory.restore_snapshot(&current_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);
}

#[test]
fn current_log_passes_the_witness_of_a_former_machine_and_needs_no_boot_record() {
    let mut directory = WitnessedDirectory::new(false);
    directory.append_record().unwrap();
    for name in ["second", "third", "witness", "second"] {
        directory.options.witness_directory = Some(directory.path.with_file_name(name));
        assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);
    }
    fs::remove_file(directory.path.join("active/boot.json")).unwrap();
    assert_eq!([(); 2].map(|()| directory.append_record().unwrap()), [DiskCondition::Copied; 2]);
}

#[test]
fn read_only_witness_still_reveals_a_rollback() {
    let directory = WitnessedDirectory::new(false);
    let [old_snapshot, current_snapshot] = [(); 2].map(|()| directory.append_and_take_snapshot());
    directory.restore_snapshot(&old_snapshot);
    let witness = fs::read_dir(directory.options.witness_directory.as_ref().unwrap()).unwrap().next().unwrap().unwrap();
    fs::set_permissions(witness.path(), fs::Permissions::from_mode(0o444)).unwrap();
    directory.assert_rolled_back();
    directory.restore_snapshot(&current_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);
}

#[test]
fn start_that_replaces_the_boot_record_and_syncs_nothing_causes_no_refusal() {
    let directory = WitnessedDirectory::new(false);
    directory.append_record().unwrap();
    fs::write(directory.path.join("active/boot.json"), "").unwrap();
    drop(DataDirectory::open(&directory.path, &directory.options).unwrap());
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Copied);
}

/// Sets the change time of each entry of `active`, as `chmod -R` does.
fn reapply_permissions(directory: &WitnessedDirectory) {
    // Change times have the resolution of the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(30));
    for entry in fs::read_dir(directory.path.join("active")).unwrap().map(Result::unwrap) {
        fs::set_permissions(entry.path(), entry.metadata().unwrap().permissions()).unwrap();
    }
}

#[test]
fn change_of_mode_before_the_last_sync_marks_no_copy_and_hides_none() {
    let directory = WitnessedDirectory::new(true);
    let run_with_change_of_mode = |clears_copy_flag: bool| {
        let mut opened = DataDirectory::open(&directory.path, &directory.options).unwrap();
        if clears_copy_flag {
            DataDirectory::clear_copy_flag(&directory.path).unwrap();
        }
        reapply_permissions(&directory);
        commit_record(&mut opened).unwrap();
    };
    let old_snapshot = directory.append_and_take_snapshot();
    run_with_change_of_mode(false);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);

    // After the last sync, it cannot be told from a restore of the data and the witness in place.
    reapply_permissions(&directory);
    run_with_change_of_mode(false);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::AttributesChanged);
    run_with_change_of_mode(true);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);

    run_with_change_of_mode(false);
    directory.restore_snapshot(&old_snapshot);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::RolledBack);
}

#[test]
fn original_can_return_after_the_node_has_run_on_a_current_copy() {
    let directory = WitnessedDirectory::new(true);
    let original = directory.append_and_take_snapshot();
    reapply_permissions(&directory);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::AttributesChanged);
    DataDirectory::clear_copy_flag(&directory.path).unwrap();
    directory.restore_snapshot(&original);
    assert_eq!(directory.append_record().unwrap(), DiskCondition::Intact);
}
