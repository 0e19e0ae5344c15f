//! The log's format, its rules for damage, and its use of space, on real files.

use std::{
    fs::{self, File},
    ops::ControlFlow,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use vatline_storage::{
    BLOCK_BYTES, FileDisk, LogBatch, LogHandle, LogOptions, LogSequence, LogWriter, SimulatedDisk, StorageError,
    open_log,
};

const LOG_ID: u64 = 0x1122_3344_5566_7788;
const VERSION_1_HEADER: &str = "5641544c4e4c4f47 01000000 8877665544332211 d4f36826";
/// The number of minimal frames in a segment of [`open_files`].
const FRAMES_PER_SEGMENT: u64 = 7;
const SEGMENT_BYTES: u64 = 60 << 10;

fn open_files(directory: &Path, log_start: u64) -> Result<LogWriter, StorageError> {
    let options = LogOptions {
        min_segment_bytes: SEGMENT_BYTES,
        max_segment_bytes: SEGMENT_BYTES,
        ..LogOptions::for_simulation(LOG_ID)
    };
    open_log(Arc::new(FileDisk::new(directory)), options, LogSequence(log_start))
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.log"))
}

/// Commits `count` frames of one record each, which holds its own sequence.
fn commit_frames(writer: &mut LogWriter, count: u64) -> LogSequence {
    let mut batch = LogBatch::new(writer.get_handle().get_durable_sequence().next());
    for _ in 0..count {
        let sequence = batch.append_bytes(&batch.next_sequence().0.to_le_bytes());
        assert_eq!(writer.commit_batches(&[batch.take_records()]).unwrap(), sequence);
    }
    batch.last_sequence()
}

/// Reads the records of [`commit_frames`], and checks their contents.
fn read_sequences(handle: &LogHandle, first_sequence: u64) -> Result<Vec<u64>, StorageError> {
    let mut sequences = Vec::new();
    handle.read_records(LogSequence(first_sequence), |sequence, record| {
        assert_eq!(record, sequence.0.to_le_bytes());
        sequences.push(sequence.0);
        ControlFlow::Continue(())
    })?;
    Ok(sequences)
}

/// Overwrites part of the frame of [`commit_frames`] that holds `sequence`, and of its parity.
fn corrupt_frame(directory: &Path, sequence: u64, offset_in_frame: u64) {
    let (segment_index, frame_index) = ((sequence - 1) / FRAMES_PER_SEGMENT, (sequence - 1) % FRAMES_PER_SEGMENT);
    let file = File::options().write(true).open(get_segment_path(directory, segment_index + 1)).unwrap();
    for block_index in [2 * frame_index + 1, 2 * frame_index + 2] {
        file.write_all_at(b"junk", block_index * BLOCK_BYTES as u64 + offset_in_frame).unwrap();
    }
}

fn create_log(frame_count: u64) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    commit_frames(&mut open_files(directory.path(), 1).unwrap(), frame_count);
    directory
}

fn is_damaged(result: Result<LogWriter, StorageError>) -> bool {
    matches!(result, Err(StorageError::Damaged { .. }))
}

fn decode_hex(text: &str) -> Vec<u8> {
    let digits = text.replace(' ', "");
    (0..digits.len()).step_by(2).map(|index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap()).collect()
}

#[test]
fn format_version_3_is_written_and_earlier_ones_are_read_byte_for_byte() {
    let blocks = [
        "5641544c4e4c4f47 02000000 8877665544332211 2421f651 0080000000000000 9b3534ed",
        "8877665544332211 0100000000000000 0100000000000000 0200000000000000 0b00000000000000 70330a44 28807c6e \
         03000000 616263 00000000",
        "8877665544332211 0100000000000000 0300000000000000 0100000000000000 0600000000000000 6192b610 c2457848 \
         02000000 ac02",
    ];
    let mut expected = vec![0; 32 << 10];
    for (block, bytes) in expected.chunks_mut(BLOCK_BYTES).zip(blocks.map(decode_hex)) {
        block[..bytes.len()].copy_from_slice(&bytes);
    }

    let written = tempfile::tempdir().unwrap();
    let mut writer = open_files(written.path(), 1).unwrap();
    let mut batch = LogBatch::new(LogSequence::FIRST);
    batch.append_bytes(b"abc");
    let first_batch = batch.take_records();
    batch.append_bytes(b"");
    writer.commit_batches(&[first_batch, batch.take_records()]).unwrap();
    batch.append_bytes(&[0xac, 0x02]);
    writer.commit_batches(&[batch]).unwrap();
    let mut with_sectors = expected.clone();
    for frame in with_sectors.chunks_mut(BLOCK_BYTES).skip(1).take(2) {
        let checksum = crc32fast::hash(&frame[..508]);
        frame[508..512].copy_from_slice(&checksum.to_le_bytes());
    }
    let mut with_parity = decode_hex("5641544c4e4c4f47 03000000 8877665544332211 4b6d53ca 00f0000000000000 b0e55c01");
    with_parity.resize(BLOCK_BYTES, 0);
    with_sectors.chunks(BLOCK_BYTES).skip(1).for_each(|block| with_parity.extend(block.repeat(2)));
    assert!(fs::read(get_segment_path(written.path(), 1)).unwrap() == with_parity);

    expected[..BLOCK_BYTES].fill(0);
    expected[..24].copy_from_slice(&decode_hex(VERSION_1_HEADER));
    let mut spare = with_sectors.clone();
    spare[BLOCK_BYTES..].fill(0);
    for segments in [vec![expected], vec![with_sectors, spare]] {
        let fixture = tempfile::tempdir().unwrap();
        (1..)
            .zip(segments)
            .for_each(|(number, bytes)| fs::write(get_segment_path(fixture.path(), number), bytes).unwrap());
        let mut records = Vec::new();
        let collect_record = |sequence: LogSequence, record: &[u8]| {
            records.push((sequence.0, record.to_vec()));
            ControlFlow::Continue(())
        };
        open_files(fixture.path(), 1).unwrap().get_handle().read_records(LogSequence::FIRST, collect_record).unwrap();
        assert_eq!(records, [(1, b"abc".to_vec()), (2, vec![]), (3, vec![0xac, 0x02])]);

        // Later frames reach the next segment, whose truncation is noticed.
        assert_eq!(commit_frames(&mut open_files(fixture.path(), 1).unwrap(), 20), LogSequence(23));
        assert_eq!(
            read_sequences(&open_files(fixture.path(), 1).unwrap().get_handle(), 4).unwrap(),
            Vec::from_iter(4..=23)
        );
        let file = File::options().write(true).open(get_segment_path(fixture.path(), 2)).unwrap();
        file.set_len(BLOCK_BYTES as u64).unwrap();
        assert!(is_damaged(open_files(fixture.path(), 1)));
    }
}

/// Commits one record of `byte_count` bytes after `frame_count` minimal frames, and returns the record.
fn create_log_with_record(frame_count: u64, byte_count: u32) -> (tempfile::TempDir, Vec<u8>) {
    let (directory, mut batch) = (create_log(frame_count), LogBatch::new(LogSequence(frame_count + 1)));
    let record: Vec<u8> = (0..byte_count / 4).flat_map(u32::to_le_bytes).collect();
    batch.append_bytes(&record);
    open_files(directory.path(), 1).unwrap().commit_batches(&[batch]).unwrap();
    (directory, record)
}

#[test]
fn last_frame_survives_the_loss_of_any_sector_or_block() {
    // Each case has the segment and the blocks of the last frame.
    for (frame_count, record_bytes, number, blocks) in
        [(2, 100, 1, 5..7), (2, 10_000, 1, 5..9), (7, 100, 2, 1..3), (6, 5000, 2, 1..4)]
    {
        let (directory, expected) = create_log_with_record(frame_count, record_bytes);
        let path = get_segment_path(directory.path(), number);
        let (intact, first_segment) =
            (fs::read(&path).unwrap(), fs::read(get_segment_path(directory.path(), 1)).unwrap());
        for block_index in blocks {
            for replacement in [&[0; 512][..], &[0; BLOCK_BYTES], b"junk", &first_segment[BLOCK_BYTES..][..BLOCK_BYTES]]
            {
                let mut contents = intact.clone();
                contents[block_index * BLOCK_BYTES..][..replacement.len()].copy_from_slice(replacement);
                fs::write(&path, contents).unwrap();
                let (handle, mut records) = (open_files(directory.path(), 1).unwrap().get_handle(), Vec::new());
                let collect_record = |_, record: &[u8]| {
                    records.push(record.to_vec());
                    ControlFlow::Continue(())
                };
                handle.read_records(LogSequence(frame_count + 1), collect_record).unwrap();
                assert!(records == [&expected[..]], "record_bytes={record_bytes}, block_index={block_index}");
            }
        }
    }
}

#[test]
fn truncated_frame_that_exceeds_its_segment_is_damage() {
    let (directory, _) = create_log_with_record(1, 2 * SEGMENT_BYTES as u32);
    let file = File::options().write(true).open(get_segment_path(directory.path(), 2)).unwrap();
    for length in [2 * SEGMENT_BYTES, SEGMENT_BYTES] {
        file.set_len(length).unwrap();
        assert!(is_damaged(open_files(directory.path(), 1)), "length={length}");
    }
}

#[test]
fn empty_log_of_version_1_takes_frames() {
    let directory = tempfile::tempdir().unwrap();
    let mut contents = decode_hex(VERSION_1_HEADER);
    contents.resize(32 << 10, 0);
    fs::write(get_segment_path(directory.path(), 1), contents).unwrap();
    let mut batch = LogBatch::new(LogSequence::FIRST);
    batch.append_bytes(&[1; BLOCK_BYTES]);
    open_files(directory.path(), 1).unwrap().commit_batches(&[batch]).unwrap();
    assert_eq!(open_files(directory.path(), 1).unwrap().get_handle().get_durable_sequence(), LogSequence::FIRST);
}

#[test]
fn newer_format_version_is_refused() {
    let directory = create_log(1);
    let file = File::options().write(true).open(get_segment_path(directory.path(), 1)).unwrap();
    file.write_all_at(&decode_hex("5641544c4e4c4f47 04000000 8877665544332211 c484cbbe"), 0).unwrap();
    assert!(matches!(open_files(directory.path(), 1), Err(StorageError::UnsupportedFormat { found: 4, .. })));
}

#[test]
fn invalid_frame_is_damage_unless_it_is_the_last() {
    const HEADER_OFFSET: u64 = 20;
    const PAYLOAD_OFFSET: u64 = 52;
    for frame_count in [FRAMES_PER_SEGMENT + 1, 2 * FRAMES_PER_SEGMENT + 2] {
        for (sequence, offset) in (1..=frame_count).flat_map(|n| [(n, HEADER_OFFSET), (n, PAYLOAD_OFFSET)]) {
            let directory = create_log(frame_count);
            corrupt_frame(directory.path(), sequence, offset);
            let result = open_files(directory.path(), 1);
            if sequence < frame_count {
                assert!(is_damaged(result), "sequence={sequence}, offset={offset}");
            } else {
                assert_eq!(read_sequences(&result.unwrap().get_handle(), 1).unwrap(), Vec::from_iter(1..frame_count));
            }
        }
    }
}

#[test]
fn invalid_last_frame_is_damage_if_a_checkpoint_covers_it() {
    let directory = create_log(3);
    corrupt_frame(directory.path(), 3, 0);
    assert!(is_damaged(open_files(directory.path(), 4)));
    assert!(is_damaged(open_files(tempfile::tempdir().unwrap().path(), 4)));
}

#[test]
fn damage_in_a_segment_before_the_checkpoint_is_harmless() {
    let directory = create_log(24);
    corrupt_frame(directory.path(), FRAMES_PER_SEGMENT + 1, 0);
    let handle = open_files(directory.path(), 20).unwrap().get_handle();
    assert_eq!(handle.get_first_sequence(), LogSequence(15));
    assert_eq!(read_sequences(&handle, 20).unwrap(), Vec::from_iter(20..=24));
}

#[test]
fn missing_segment_is_damage() {
    for number in 1..=3 {
        let directory = create_log(2 * FRAMES_PER_SEGMENT + 1);
        fs::remove_file(get_segment_path(directory.path(), number)).unwrap();
        assert!(is_damaged(open_files(directory.path(), 1)), "number={number}");
    }
}

#[test]
fn loss_of_the_newest_segments_is_damage() {
    for first_lost_number in 2..=3 {
        let directory = create_log(2 * FRAMES_PER_SEGMENT + 3);
        let paths = (first_lost_number..).map(|number| get_segment_path(directory.path(), number));
        paths.take_while(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());
        assert!(is_damaged(open_files(directory.path(), 1)), "first_lost_number={first_lost_number}");
    }
}

#[test]
fn truncated_segment_is_damage() {
    for length in (BLOCK_BYTES..5 * BLOCK_BYTES).step_by(BLOCK_BYTES / 2) {
        let directory = create_log(FRAMES_PER_SEGMENT + 4);
        let file = File::options().write(true).open(get_segment_path(directory.path(), 2)).unwrap();
        file.set_len(length as u64).unwrap();
        assert!(is_damaged(open_files(directory.path(), 1)), "length={length}");
    }
}

#[test]
fn torn_frame_at_a_rotation_does_not_hide_its_replacement() {
    let directory = create_log(FRAMES_PER_SEGMENT - 1);
    let mut batch = LogBatch::new(LogSequence(FRAMES_PER_SEGMENT));
    batch.append_bytes(&[1; BLOCK_BYTES]);
    open_files(directory.path(), 1).unwrap().commit_batches(&[batch]).unwrap();
    // That frame has three blocks, so it starts the second segment. Its replacement fits into the first.
    corrupt_frame(directory.path(), FRAMES_PER_SEGMENT + 1, 100);
    let sequence = commit_frames(&mut open_files(directory.path(), 1).unwrap(), 1);
    assert_eq!(sequence, LogSequence(FRAMES_PER_SEGMENT));
    assert_eq!(open_files(directory.path(), sequence.next().0).unwrap().get_handle().get_durable_sequence(), sequence);
}

#[test]
fn writer_refuses_all_calls_after_a_failed_sync() {
    let disk = SimulatedDisk::new(1);
    let mut writer = open_log(disk.share(), LogOptions::for_simulation(LOG_ID), LogSequence::FIRST).unwrap();
    let mut batch = LogBatch::new(LogSequence::FIRST);
    batch.append_bytes(b"record");
    disk.fail_next_sync();
    assert!(writer.commit_batches(&[batch.clone()]).is_err());
    assert!(writer.sync_writes().is_err());
    assert!(writer.commit_batches(&[batch]).is_err());
    assert_eq!(writer.get_handle().get_durable_sequence(), LogSequence(0));
}

#[test]
fn steady_load_needs_no_new_space_and_an_idle_log_shrinks() {
    let disk = SimulatedDisk::new(1);
    let options = LogOptions::for_simulation(LOG_ID);
    let mut writer = open_log(disk.share(), options.clone(), LogSequence::FIRST).unwrap();
    let mut run_checkpoints = |checkpoint_count, frame_count| {
        for _ in 0..checkpoint_count {
            let sequence = commit_frames(&mut writer, frame_count);
            writer.get_handle().truncate_below(sequence.next());
        }
    };
    run_checkpoints(20, 500);
    disk.set_full(true);
    run_checkpoints(20, 500);
    disk.set_full(false);
    run_checkpoints(100, 3);

    let total_bytes = measure_disk_bytes(&disk);
    assert!(total_bytes <= 4 * options.min_segment_bytes, "total_bytes={total_bytes}");
}

fn measure_disk_bytes(disk: &SimulatedDisk) -> u64 {
    let files = disk.share();
    files.list_files().unwrap().into_iter().map(|name| files.open_file(&name).unwrap().get_length().unwrap()).sum()
}

#[test]
fn one_slow_checkpoint_does_not_raise_the_disk_use_for_good() {
    let disk = SimulatedDisk::new(1);
    let mut writer = open_log(disk.share(), LogOptions::for_simulation(LOG_ID), LogSequence::FIRST).unwrap();
    let mut run_checkpoints = |frame_counts: &[_]| {
        for &frame_count in frame_counts {
            let sequence = commit_frames(&mut writer, frame_count);
            writer.get_handle().truncate_below(sequence.next());
        }
        measure_disk_bytes(&disk)
    };
    let initial_bytes = run_checkpoints(&[500; 2]);
    run_checkpoints(&[1000]);
    let final_bytes = run_checkpoints(&[500; 20]);
    assert!(final_bytes <= initial_bytes / 5 * 6, "initial_bytes={initial_bytes}, final_bytes={final_bytes}");
}

#[test]
fn concurrent_reader_gets_consecutive_records_or_learns_of_truncation() {
    const FRAME_COUNT: u64 = 1500;
    let directory = tempfile::tempdir().unwrap();
    let options = LogOptions { has_maintenance_thread: true, ..LogOptions::for_simulation(LOG_ID) };
    let mut writer = open_log(Arc::new(FileDisk::new(directory.path())), options, LogSequence::FIRST).unwrap();
    let handle = writer.get_handle();
    thread::scope(|scope| {
        let writer_thread = scope.spawn(|| {
            for _ in 0..FRAME_COUNT / 30 {
                let sequence = commit_frames(&mut writer, 30);
                handle.truncate_below(sequence);
            }
        });
        while !writer_thread.is_finished() {
            let first = handle.get_first_sequence().0;
            match read_sequences(&handle, first) {
                Ok(sequences) => assert_eq!(sequences, Vec::from_iter(first..first + sequences.len() as u64)),
                Err(StorageError::Truncated { sequence, first_retained }) => assert!(sequence < first_retained),
                Err(error) => panic!("{error}"),
            }
        }
    });
    drop(writer);
    let handle = open_files(directory.path(), FRAME_COUNT).unwrap().get_handle();
    assert_eq!(read_sequences(&handle, FRAME_COUNT).unwrap(), [FRAME_COUNT]);
    assert!(matches!(read_sequences(&handle, 1), Err(StorageError::Truncated { .. })));
}

#[test]
fn frames_that_cross_or_exceed_the_read_buffer_are_recovered() {
    let directory = tempfile::tempdir().unwrap();
    let options =
        LogOptions { min_segment_bytes: 16 << 20, max_segment_bytes: 16 << 20, ..LogOptions::for_simulation(LOG_ID) };
    let open = || open_log(Arc::new(FileDisk::new(directory.path())), options.clone(), LogSequence::FIRST).unwrap();
    let build_record = |kibibytes: u32| (0..kibibytes << 8).flat_map(|word| (word ^ kibibytes).to_le_bytes()).collect();
    let expected: Vec<Vec<u8>> = [1500, 900, 1, 1200, 5000, 700, 2048].map(build_record).into();
    let (mut writer, mut batch) = (open(), LogBatch::new(LogSequence::FIRST));
    for record in &expected {
        batch.append_bytes(record);
        writer.commit_batches(&[batch.take_records()]).unwrap();
    }
    drop(writer);
    let mut actual = Vec::new();
    let collect_record = |_, record: &[u8]| {
        actual.push(record.to_vec());
        ControlFlow::Continue(())
    };
    open().get_handle().read_records(LogSequence::FIRST, collect_record).unwrap();
    assert!(actual == expected, "record_count={}", actual.len());
}
