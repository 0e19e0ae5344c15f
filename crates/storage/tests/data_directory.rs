//! What opening a data directory reports after copies, damage and mistakes.

use std::{
    fs,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tempfile::TempDir;
use vatline_model::{Key, KeyRange, NodeId, Row, Scan, TimelineId};
use vatline_storage::{
    Checkpoint, DataDirectory, DataDirectoryOptions, DiskCondition, LogBatch, LogSequence, StorageError,
};

const TIMELINE: TimelineId = TimelineId(7);
const ROW_COUNT: u8 = 40;

fn open_directory(path: &Path) -> Result<DataDirectory, StorageError> {
    DataDirectory::open(path, &DataDirectoryOptions::new("furlong", NodeId(3)))
}

fn get_condition(path: &Path) -> DiskCondition {
    open_directory(path).unwrap().condition
}

fn get_key(index: u8) -> Key {
    Key::from(&[0x10, index][..])
}

/// Writes four frames and two checkpoints. The second overwrites every row of the first, and deletes one.
fn create_sample() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let DataDirectory { condition, mut log, store } = open_directory(directory.path()).unwrap();
    assert_eq!(condition, DiskCondition::Fresh);
    let mut batch = LogBatch::new(LogSequence::FIRST);
    for record in ["first", "second", "third", "fourth"] {
        batch.append_bytes(record.as_bytes());
        log.commit_batches(&[batch.take_records()]).unwrap();
    }
    for generation in [1, 2] {
        let mut checkpoint = Checkpoint::new(LogSequence(generation.into()));
        for index in 0..=ROW_COUNT {
            let is_deleted = generation == 2 && index == ROW_COUNT;
            let row = if is_deleted { Row::default() } else { Row::from_value(&[generation, index]) };
            checkpoint.write_row(TIMELINE, get_key(index), row);
        }
        checkpoint.set_replica_metadata(TIMELINE, Some(Bytes::from(vec![b'r', generation])));
        checkpoint.set_node_metadata(Bytes::from(vec![b'n', generation]));
        store.apply_checkpoint(checkpoint).unwrap();
    }
    directory
}

/// Fails the test on a wrong answer, but returns an error. It leaves out the last frame, whose damage is undetectable.
fn check_sample(DataDirectory { log, store, .. }: &DataDirectory) -> Result<(), StorageError> {
    assert_eq!(store.get_log_start()?, LogSequence(2));
    assert_eq!(store.get_node_metadata()?.unwrap(), b"n\x02"[..]);
    assert_eq!(store.list_replica_metadata()?, [(TIMELINE, Bytes::from_static(b"r\x02"))]);
    let expected_rows: Vec<_> = (0..ROW_COUNT).map(|index| (get_key(index), Row::from_value(&[2, index]))).collect();
    let scan = Scan::forward(KeyRange { start: get_key(0), end: get_key(u8::MAX) }, u32::MAX);
    assert_eq!(store.scan_rows(TIMELINE, &scan)?, expected_rows);
    for (key, row) in expected_rows {
        assert_eq!(store.get_row(TIMELINE, &key)?, row);
    }
    let mut records = Vec::new();
    log.get_handle().read_records(LogSequence(2), |sequence, record| {
        records.push(record.to_vec());
        if sequence < LogSequence(3) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    assert_eq!(records, [&b"second"[..], b"third"]);
    Ok(())
}

/// Returns the files under `path` in sorted order.
fn list_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.to_owned()];
    }
    let mut paths: Vec<_> = path.read_dir().unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect();
    paths.sort();
    paths
}

/// Returns the names, relative to `path`, of the identity, the store's current manifest and its tables.
fn list_store_files(path: &Path) -> Vec<PathBuf> {
    let pointer = fs::read(path.join("active/state/current")).unwrap();
    let manifest = format!("active/state/v{}", u64::from_le_bytes(*pointer.first_chunk().unwrap()));
    let tables = list_files(&path.join("active/state/tables")).into_iter();
    let tables = tables.map(|table| table.strip_prefix(path).unwrap().to_owned());
    ["active/identity", "active/state/current", &manifest].map(PathBuf::from).into_iter().chain(tables).collect()
}

fn copy_files(source: &Path, destination: &Path) {
    for path in list_files(source) {
        let destination_path = destination.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(destination_path.parent().unwrap()).unwrap();
        fs::copy(path, destination_path).unwrap();
    }
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_files(source, copy.path());
    copy
}

fn assert_moved_aside(path: &Path, opened: DataDirectory) {
    assert_eq!(opened.condition, DiskCondition::Damaged);
    assert_eq!(opened.log.get_handle().get_durable_sequence(), LogSequence(0));
    assert_eq!(opened.store.list_replica_metadata().unwrap(), []);
    assert!(path.join("damaged-1").is_dir());
}

#[test]
fn directory_is_fresh_until_it_holds_data() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("nöde 3/data");
    assert_eq!([get_condition(&path), get_condition(&path)], [DiskCondition::Fresh; 2]);

    let directory = create_sample();
    for _ in 0..2 {
        let opened = open_directory(directory.path()).unwrap();
        assert_eq!(opened.condition, DiskCondition::Intact);
        check_sample(&opened).unwrap();
    }
}

#[test]
fn interrupted_creation_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("active.tmp/log")).unwrap();
    fs::write(directory.path().join("active.tmp/log/000000000001.log"), "partial").unwrap();
    assert_eq!(get_condition(directory.path()), DiskCondition::Fresh);
}

#[test]
fn directory_is_locked_while_the_store_exists() {
    let directory = create_sample();
    let store = open_directory(directory.path()).unwrap().store;
    assert!(matches!(open_directory(directory.path()), Err(StorageError::Locked { .. })));
    drop(store);
    assert_eq!(get_condition(directory.path()), DiskCondition::Intact);
}

#[test]
fn other_node_or_cluster_is_refused_without_changes() {
    let directory = create_sample();
    for options in [DataDirectoryOptions::new("furlong", NodeId(4)), DataDirectoryOptions::new("other", NodeId(3))] {
        let error = DataDirectory::open(directory.path(), &options).err().unwrap();
        assert!(matches!(error, StorageError::WrongIdentity { found_node: NodeId(3), .. }), "{error}");
    }
    assert_eq!(get_condition(directory.path()), DiskCondition::Intact);
}

#[test]
fn newer_format_is_refused_and_not_moved_aside() {
    let directory = create_sample();
    let json = r#"{"format_version":4}"#;
    let contents = format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()));
    fs::write(directory.path().join("active/identity"), contents).unwrap();
    assert!(matches!(open_directory(directory.path()), Err(StorageError::UnsupportedFormat { found: 4, .. })));
    assert!(!directory.path().join("damaged-1").exists());
}

#[test]
fn copy_is_reported_at_every_start_until_it_is_cleared() {
    let copy = copy_directory(create_sample().path());
    assert_eq!(get_condition(copy.path()), DiskCondition::Copied);
    let opened = open_directory(copy.path()).unwrap();
    assert_eq!(opened.condition, DiskCondition::Copied);
    check_sample(&opened).unwrap();
    DataDirectory::clear_copy_flag(copy.path()).unwrap();
    drop(opened);
    assert_eq!(get_condition(copy.path()), DiskCondition::Intact);
}

#[test]
fn backup_restored_over_the_original_is_a_copy() {
    let directory = create_sample();
    let backup = copy_directory(directory.path());
    assert_eq!(get_condition(directory.path()), DiskCondition::Intact);
    copy_files(backup.path(), directory.path());
    // The restored marker can get its former inode.
    assert!(matches!(get_condition(directory.path()), DiskCondition::Copied | DiskCondition::AttributesChanged));
}

/// A power loss leaves each sector old or new. Any other change may have hit a write that was acknowledged.
#[test]
fn corrupt_last_write_makes_the_directory_possibly_old_and_a_torn_one_does_not() {
    // The larger record starts the next segment.
    for (record_bytes, segment_number, frame_offset) in [(6000, 1, 10 * 4096), (1 << 20, 2, 2 * 4096)] {
        for (offset, is_torn) in [20, 100, 5000].into_iter().flat_map(|offset| [(offset, false), (offset, true)]) {
            let directory = create_sample();
            let mut batch = LogBatch::new(LogSequence(5));
            batch.append_bytes(&vec![7; record_bytes]);
            open_directory(directory.path()).unwrap().log.commit_batches(&[batch]).unwrap();
            let path = directory.path().join(format!("active/log/{segment_number:012}.log"));
            let mut contents = fs::read(&path).unwrap();
            // Without its parity, the frame cannot be restored.
            contents[frame_offset - 4096..frame_offset].fill(0);
            if is_torn {
                contents[frame_offset + offset / 512 * 512..][..512].fill(0);
            } else {
                contents[frame_offset + offset] ^= 1;
            }
            fs::write(path, contents).unwrap();
            for _ in 0..2 {
                let DataDirectory { condition, log, .. } = open_directory(directory.path()).unwrap();
                assert_eq!(log.get_handle().get_durable_sequence(), LogSequence(4));
                assert_eq!(condition, if is_torn { DiskCondition::Intact } else { DiskCondition::CorruptTail });
            }
        }
    }
}

#[test]
fn missing_or_truncated_file_is_damage() {
    let sample = create_sample();
    let mut names = list_store_files(sample.path());
    names.push("active/log/000000000001.log".into());
    for (name, is_truncated) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
        println!("name={name:?}, is_truncated={is_truncated}");
        let copy = copy_directory(sample.path());
        let path = copy.path().join(name);
        let contents = fs::read(&path).unwrap();
        if is_truncated { fs::write(&path, &contents[..10]) } else { fs::remove_file(&path) }.unwrap();
        assert_moved_aside(copy.path(), open_directory(copy.path()).unwrap());
    }
    for name in ["log", "state", "state/tables"] {
        let copy = copy_directory(sample.path());
        fs::remove_dir_all(copy.path().join("active").join(name)).unwrap();
        assert_moved_aside(copy.path(), open_directory(copy.path()).unwrap());
    }
}

#[test]
fn unknown_files_are_not_damage_and_are_kept() {
    let directory = create_sample();
    let parents = ["", "active", "active/log", "active/state", "active/state/tables"];
    let names = [".nobackup", "vendor.txt", "boot-notes", "00", "1.log", "lost+found/1", "blobs/notes", "77/1"];
    for (parent, name) in parents.iter().flat_map(|parent| names.map(|name| (parent, name))) {
        let path = directory.path().join(parent).join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "unknown").unwrap();
    }
    let opened = open_directory(directory.path()).unwrap();
    assert_eq!(opened.condition, DiskCondition::Intact);
    check_sample(&opened).unwrap();
    drop(opened);
    let kept_files = list_files(directory.path()).into_iter().filter(|path| fs::read(path).unwrap() == b"unknown");
    assert_eq!(kept_files.count(), parents.len() * names.len());
}

#[test]
fn unknown_file_does_not_hide_the_loss_of_all_segments() {
    let directory = tempfile::tempdir().unwrap();
    drop(open_directory(directory.path()).unwrap());
    let log_path = directory.path().join("active/log");
    list_files(&log_path).iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::write(log_path.join(".nobackup"), "").unwrap();
    assert_moved_aside(directory.path(), open_directory(directory.path()).unwrap());
}

#[test]
fn log_or_store_of_another_directory_is_damage() {
    for names in [&["active/log"][..], &["active/state"], &["active/log", "active/state"]] {
        let (directory, other) = (create_sample(), create_sample());
        for name in names {
            fs::remove_dir_all(directory.path().join(name)).unwrap();
            fs::rename(other.path().join(name), directory.path().join(name)).unwrap();
        }
        assert_moved_aside(directory.path(), open_directory(directory.path()).unwrap());
    }
}

#[test]
fn flipped_bit_never_gives_a_wrong_answer_or_prevents_a_start() {
    let sample = create_sample();
    let mut found_at_start_count = 0;
    for seed in 0..150 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let copy = copy_directory(sample.path());
        let path = &copy.path().join(list_store_files(copy.path()).choose(rng).unwrap());
        let mut contents = fs::read(path).unwrap();
        let offset = rng.random_range(0..contents.len());
        contents[offset] ^= 1 << rng.random_range(0..8);
        fs::write(path, contents).unwrap();
        println!("seed={seed}, path={path:?}, offset={offset}");

        let opened = open_directory(copy.path()).unwrap();
        if opened.condition == DiskCondition::Damaged {
            found_at_start_count += 1;
            assert_moved_aside(copy.path(), opened);
        } else if let Err(error) = check_sample(&opened) {
            assert!(matches!(error, StorageError::Damaged { .. }), "{error}");
            drop(opened);
            assert_moved_aside(copy.path(), open_directory(copy.path()).unwrap());
        }
    }
    assert!(found_at_start_count > 50, "found_at_start_count={found_at_start_count}");
}

#[test]
fn damage_found_by_a_read_is_reported_at_the_next_start() {
    let directory = create_sample();
    let mut checkpoint = Checkpoint::new(LogSequence(2));
    (0..200).for_each(|index| checkpoint.write_row(TIMELINE, get_key(index), Row::from_value(&[index; 500])));
    open_directory(directory.path()).unwrap().store.apply_checkpoint(checkpoint).unwrap();
    let table_path = &list_files(&directory.path().join("active/state/tables")).pop().unwrap();
    let mut contents = fs::read(table_path).unwrap();
    let offset = contents.windows(500).position(|window| window == [100; 500]).unwrap();
    contents[offset] = 0;
    fs::write(table_path, contents).unwrap();

    let opened = open_directory(directory.path()).unwrap();
    assert_eq!(opened.condition, DiskCondition::Intact);
    assert!(matches!(opened.store.get_row(TIMELINE, &get_key(100)), Err(StorageError::Damaged { .. })));
    drop(opened);
    assert_moved_aside(directory.path(), open_directory(directory.path()).unwrap());
}

/// The fixture is the result of [`create_sample`] in format version 1, without the unused space of the log.
#[test]
fn directory_of_format_version_1_opens() {
    let copy = copy_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1"));
    check_sample(&open_directory(copy.path()).unwrap()).unwrap();
}

/// Releases up to 0.2.0 refuse any version but 1, and 0.3.0 any above 2.
#[test]
fn first_start_raises_the_format_version() {
    let copy = copy_directory(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1"));
    drop(open_directory(copy.path()).unwrap());
    let identity = fs::read_to_string(copy.path().join("active/identity")).unwrap();
    assert!(identity.starts_with(r#"{"format_version":3,"#), "{identity}");
    check_sample(&open_directory(copy.path()).unwrap()).unwrap();
}

#[test]
fn log_that_is_rolled_back_in_place_is_reported_if_its_witness_remains() {
    for witness_contents in [None, Some(&[][..]), Some(&1_u64.to_le_bytes()[..])] {
        let directory = tempfile::tempdir().unwrap();
        let [path, witness_directory] = ["data", "witness"].map(|name| directory.path().join(name));
        let options = DataDirectoryOptions {
            witness_directory: Some(witness_directory.clone()),
            ..DataDirectoryOptions::new("furlong", NodeId(3))
        };
        let append_record = || {
            let DataDirectory { condition, mut log, .. } = DataDirectory::open(&path, &options).unwrap();
            let mut batch = LogBatch::new(log.get_handle().get_durable_sequence().next());
            batch.append_bytes(b"record");
            log.commit_batches(&[batch]).unwrap();
            condition
        };
        let list_files = |directory: &Path| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        assert_eq!(append_record(), DiskCondition::Fresh);
        let segments: Vec<_> =
            list_files(&path.join("active/log")).map(|path| (fs::read(&path).unwrap(), path)).collect();
        assert_eq!(append_record(), DiskCondition::Intact);

        segments.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
        // A power loss can leave the witness empty or outdated.
        if let Some(contents) = witness_contents {
            list_files(&witness_directory).for_each(|path| fs::write(path, contents).unwrap());
        }
        let expected = if witness_contents.is_none() { DiskCondition::RolledBack } else { DiskCondition::Intact };
        assert_eq!([(); 3].map(|()| append_record()), [expected; 3]);
        DataDirectory::clear_copy_flag(&path).unwrap();
        assert_eq!(append_record(), DiskCondition::Intact);
    }
}
