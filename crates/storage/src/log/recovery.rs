//! Finds the end of the log, and tells a torn tail from damage.

use std::{collections::VecDeque, sync::Arc};

use super::{
    LogOptions, LogSequence, LogWriter,
    format::{FIRST_FRAME_OFFSET, MIN_FRAME_BYTES, format_segment_name, parse_segment_name},
    pool::{SegmentPool, UsedSegment},
    segment::{Segment, TEMPORARY_NAME, remove_durably},
};
use crate::{BLOCK_BYTES, Disk, StorageError};

const FIRST_SEGMENT_NUMBER: u64 = 1;

/// What the header and the first frame of a segment say.
struct SegmentSummary {
    number: u64,
    log_id: u64,
    length: u64,
    is_version_1: bool,
    is_recyclable: bool,
    first_sequence: Option<LogSequence>,
}

/// The position after the last valid frame.
struct LogEnd {
    segment_index: usize,
    offset: u64,
    next_sequence: LogSequence,
}

/// Opens the log on `disk`, or creates it if the disk is empty. `log_start` is [`crate::StateReader::get_log_start`].
///
/// It verifies the records from `log_start` on, syncs them, and discards a torn tail. It returns
/// [`StorageError::Damaged`] if a record is missing that is known to have been synced.
pub fn open_log(disk: Arc<dyn Disk>, options: LogOptions, log_start: LogSequence) -> Result<LogWriter, StorageError> {
    let LogOptions { min_segment_bytes, max_segment_bytes, .. } = options;
    assert!(
        (min_segment_bytes | max_segment_bytes).is_multiple_of(BLOCK_BYTES as u64)
            && (FIRST_FRAME_OFFSET + MIN_FRAME_BYTES as u64..=max_segment_bytes).contains(&min_segment_bytes),
        "invalid segment sizes: min_segment_bytes={min_segment_bytes}, max_segment_bytes={max_segment_bytes}"
    );
    let mut numbers = list_segments(&*disk)?;
    if numbers.is_empty() && log_start <= LogSequence::FIRST {
        numbers.push(Segment::create(&*disk, FIRST_SEGMENT_NUMBER, options.log_id, min_segment_bytes)?.number);
    }
    let summaries = summarize_segments(&*disk, &numbers)?;
    let end = find_end(&*disk, &summaries, log_start)?;
    let had_corrupt_tail = check_tail(&*disk, &summaries[end.segment_index..], &end, log_start)?;
    // The writer of version 1 did not keep a spare after its segment.
    if let Some(last) = summaries.last().filter(|last| last.first_sequence.is_some() && !last.is_version_1) {
        return Err(build_missing_segment_error(&*disk, last.number + 1));
    }
    if repair_tail(&*disk, &summaries[end.segment_index..], &end)? {
        return open_log(disk, options, log_start);
    }

    let (used, mut spares) = summaries.split_at(end.segment_index + 1);
    while let Some((last, earlier)) = spares.split_last().filter(|(last, _)| last.is_version_1) {
        remove_durably(&*disk, &format_segment_name(last.number))?;
        spares = earlier;
    }
    let used = list_used_segments(&*disk, used)?;
    let mut spares: VecDeque<_> =
        spares.iter().map(|spare| Segment::open(&*disk, spare.number)).collect::<Result<_, _>>()?;
    // The header of a torn frame would mislead a later recovery once its sequence is reused in the previous segment.
    spares.front_mut().map_or(Ok(()), Segment::erase_first_frame)?;
    let mut segment = Segment::open(&*disk, numbers[end.segment_index])?;
    // The writer cannot leave a segment that has no frame.
    if segment.is_version_1() && end.offset == FIRST_FRAME_OFFSET {
        segment = Segment::create(&*disk, segment.number, segment.log_id, min_segment_bytes)?;
    }
    // If only the process crashed, its last frame is readable but may not be synced.
    segment.sync_data()?;
    let options = LogOptions { log_id: segment.log_id, ..options };
    let pool = SegmentPool::new(disk, options, used, spares, end.next_sequence.previous());
    let mut writer = LogWriter::new(pool, segment, end.offset)?;
    writer.had_corrupt_tail = had_corrupt_tail;
    Ok(writer)
}

/// Returns the segment numbers in ascending order, after making the directory durable.
fn list_segments(disk: &dyn Disk) -> Result<Vec<u64>, StorageError> {
    let names = disk.sync_directory().and_then(|()| disk.list_files());
    let names = names.map_err(StorageError::wrap_io("sync and list", disk.get_path()))?;
    if names.iter().any(|name| name == TEMPORARY_NAME) {
        remove_durably(disk, TEMPORARY_NAME)?;
    }
    let mut numbers: Vec<u64> = names.iter().filter_map(|name| parse_segment_name(name)).collect();
    numbers.sort_unstable();
    match numbers.windows(2).find(|pair| pair[0] + 1 != pair[1]) {
        Some(pair) => Err(build_missing_segment_error(disk, pair[0] + 1)),
        None => Ok(numbers),
    }
}

fn build_missing_segment_error(disk: &dyn Disk, number: u64) -> StorageError {
    StorageError::from_damage(disk.get_path(), format!("segment={number} is missing"))
}

fn summarize_segments(disk: &dyn Disk, numbers: &[u64]) -> Result<Vec<SegmentSummary>, StorageError> {
    let mut summaries: Vec<SegmentSummary> = Vec::new();
    for &number in numbers {
        let segment = Segment::open(disk, number)?;
        if summaries.last().is_some_and(|previous| previous.log_id != segment.log_id) {
            return Err(StorageError::from_damage(&segment.path, "the previous segment belongs to another log"));
        }
        summaries.push(SegmentSummary {
            number,
            log_id: segment.log_id,
            length: segment.length,
            is_version_1: segment.is_version_1(),
            is_recyclable: segment.is_recyclable(),
            first_sequence: segment.read_first_sequence()?,
        });
    }
    Ok(summaries)
}

/// Follows the valid frames from the segment that holds the record before `log_start`.
fn find_end(disk: &dyn Disk, summaries: &[SegmentSummary], log_start: LogSequence) -> Result<LogEnd, StorageError> {
    let start = summaries.iter().enumerate().rev().find_map(|(segment_index, summary)| {
        let next_sequence = match summary.number {
            FIRST_SEGMENT_NUMBER => LogSequence::FIRST,
            _ => summary.first_sequence.filter(|&sequence| sequence < log_start)?,
        };
        Some(LogEnd { segment_index, offset: FIRST_FRAME_OFFSET, next_sequence })
    });
    let Some(mut end) = start else {
        return Err(StorageError::from_damage(disk.get_path(), format!("no segment precedes log_start={log_start}")));
    };
    for (segment_index, summary) in summaries.iter().enumerate().skip(end.segment_index) {
        let segment = Segment::open(disk, summary.number)?;
        let mut reader = segment.start_reading();
        while let Some((header, _)) = reader.read_frame(end.next_sequence)? {
            end = LogEnd { segment_index, offset: reader.offset, next_sequence: header.get_next_sequence() };
        }
        if reader.offset == FIRST_FRAME_OFFSET {
            break;
        }
    }
    Ok(end)
}

/// Fails if anything proves that the record at `end` had been synced, and returns true if its frame is corrupt.
/// `summaries` starts with the segment of `end`.
fn check_tail(
    disk: &dyn Disk,
    summaries: &[SegmentSummary],
    end: &LogEnd,
    log_start: LogSequence,
) -> Result<bool, StorageError> {
    let mut is_corrupt = false;
    let LogEnd { offset, next_sequence, .. } = *end;
    let mut highest_sequence = summaries.iter().filter_map(|summary| summary.first_sequence).fold(log_start, Ord::max);
    // The invalid frame is either at `end` or at the start of the next segment.
    for (summary, start_offset) in summaries.iter().zip([offset, FIRST_FRAME_OFFSET]) {
        let segment = Segment::open(disk, summary.number)?;
        let mut reader = segment.start_reading();
        reader.offset = start_offset;
        is_corrupt |= reader.is_frame_corrupt()?;
        if let Some(header) = reader.find_frame_after(next_sequence)? {
            highest_sequence = highest_sequence.max(LogSequence(header.first_sequence));
        }
    }
    if highest_sequence <= next_sequence {
        return Ok(is_corrupt);
    }
    let (number, synced_sequence) = (summaries[0].number, highest_sequence.previous());
    let reason = format!(
        "sequence={next_sequence} is missing after segment={number}, offset={offset}, \
         although synced_sequence={synced_sequence}"
    );
    Err(StorageError::from_damage(disk.get_path(), reason))
}

/// Returns true if it has restored the frame at `end`. `summaries` starts with the segment of `end`.
fn repair_tail(disk: &dyn Disk, summaries: &[SegmentSummary], end: &LogEnd) -> Result<bool, StorageError> {
    for (summary, offset) in summaries.iter().zip([end.offset, FIRST_FRAME_OFFSET]) {
        let segment = Segment::open(disk, summary.number)?;
        let mut reader = segment.start_reading();
        reader.offset = offset;
        if reader.repair_frame(end.next_sequence)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Describes the segments up to the log's end. One that starts with an invalid frame precedes the verified part, so it
/// is removed, together with the older ones.
fn list_used_segments(disk: &dyn Disk, summaries: &[SegmentSummary]) -> Result<VecDeque<UsedSegment>, StorageError> {
    let mut used: VecDeque<UsedSegment> = VecDeque::new();
    for &SegmentSummary { number, length, is_recyclable, first_sequence, .. } in summaries {
        match first_sequence.or((number == FIRST_SEGMENT_NUMBER).then_some(LogSequence::FIRST)) {
            Some(first_sequence) => used.push_back(UsedSegment { number, first_sequence, length, is_recyclable }),
            None => {
                for number in used.drain(..).map(|segment| segment.number).chain([number]) {
                    remove_durably(disk, &format_segment_name(number))?;
                }
            }
        }
    }
    Ok(used)
}
