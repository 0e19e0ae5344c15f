//! The list of segments, and their preparation and recycling off the commit path.
//!
//! The list's lock is never held during I/O. The writer takes a spare only if another follows it, and otherwise
//! waits for maintenance. Spare space follows the recent size of the log, so a busy log writes no zeros and
//! an idle one shrinks.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Condvar, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use super::{
    LogOptions, LogSequence,
    format::format_segment_name,
    segment::{Segment, remove_durably, rename_durably},
};
use crate::{Disk, StorageError};

const MIN_SPARE_COUNT: usize = 2;
/// Segments are sized so that a log of the recent size has at least half this many. The partly filled segments at its
/// ends and the minimum of spares add four, so larger segments would make disk use coarse.
const TARGET_SEGMENT_COUNT: u64 = 32;

/// A segment that holds records, or is about to.
#[derive(Clone, Copy)]
pub(super) struct UsedSegment {
    pub number: u64,
    pub first_sequence: LogSequence,
    pub length: u64,
    pub is_recyclable: bool,
}

pub(super) struct SegmentPool {
    pub disk: Arc<dyn Disk>,
    pub options: LogOptions,
    durable_sequence: AtomicU64,
    /// See [`super::LogHandle::abandon_other_copies`].
    is_abandonment_requested: AtomicBool,
    state: Mutex<PoolState>,
    state_changed: Condvar,
    task_finished: Condvar,
}

pub(super) struct PoolState {
    /// Oldest first, and never empty. The writer owns the last.
    pub used: VecDeque<UsedSegment>,
    /// Numbered consecutively after `used`.
    spares: VecDeque<Segment>,
    truncation_point: LogSequence,
    /// The size of the filled segments at recent truncations: a decaying maximum.
    recent_bytes: u64,
    /// The error that ended maintenance, until the writer reports it.
    error: Option<StorageError>,
    is_closed: bool,
}

enum Task {
    Create { number: u64, length: u64 },
    Recycle { old_number: u64, new_number: u64 },
    Remove { number: u64 },
}

impl SegmentPool {
    pub(super) fn new(
        disk: Arc<dyn Disk>,
        options: LogOptions,
        used: VecDeque<UsedSegment>,
        spares: VecDeque<Segment>,
        durable_sequence: LogSequence,
    ) -> Self {
        let truncation_point = LogSequence::FIRST;
        let mut state = PoolState { used, spares, truncation_point, recent_bytes: 0, error: None, is_closed: false };
        state.recent_bytes = state.get_spare_bytes();
        let durable_sequence = AtomicU64::new(durable_sequence.0);
        let (is_abandonment_requested, state_changed, task_finished) = Default::default();
        Self {
            disk,
            options,
            durable_sequence,
            is_abandonment_requested,
            state: Mutex::new(state),
            state_changed,
            task_finished,
        }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no thread panicked while it held the segment list")
    }

    pub(super) fn get_durable_sequence(&self) -> LogSequence {
        LogSequence(self.durable_sequence.load(Ordering::Acquire))
    }

    pub(super) fn set_durable_sequence(&self, sequence: LogSequence) {
        self.durable_sequence.store(sequence.0, Ordering::Release);
    }

    pub(super) fn request_abandonment(&self) {
        self.is_abandonment_requested.store(true, Ordering::Release);
    }

    pub(super) fn take_abandonment_request(&self) -> bool {
        self.is_abandonment_requested.swap(false, Ordering::AcqRel)
    }

    /// Blocks until `spare_count` spares exist, which is at most [`MIN_SPARE_COUNT`].
    pub(super) fn wait_for_spares(&self, spare_count: usize) -> Result<MutexGuard<'_, PoolState>, StorageError> {
        let is_waiting = |state: &mut PoolState| state.spares.len() < spare_count && !state.is_closed;
        let state = self.task_finished.wait_while(self.lock_state(), is_waiting);
        let mut state = state.expect("no thread panicked while it held the segment list");
        if state.spares.len() >= spare_count {
            return Ok(state);
        }
        let wrap_error = StorageError::wrap_io("create a log segment in", self.disk.get_path());
        Err(state.error.take().unwrap_or_else(|| wrap_error(io::Error::other("maintenance has ended"))))
    }

    /// Returns the segment after `current`, for records from `first_sequence` on, once it has a successor itself.
    pub(super) fn take_spare(&self, current: &Segment, first_sequence: LogSequence) -> Result<Segment, StorageError> {
        let mut state = self.wait_for_spares(2)?;
        let filled = state.used.back_mut().expect("used is never empty");
        (filled.length, filled.is_recyclable) = (current.length, current.is_recyclable());
        let spare = state.spares.pop_front().expect("two spares exist");
        let Segment { number, length, .. } = spare;
        state.used.push_back(UsedSegment { number, first_sequence, length, is_recyclable: spare.is_recyclable() });
        self.request_maintenance(state);
        Ok(spare)
    }

    pub(super) fn truncate_below(&self, sequence: LogSequence) {
        let durable_sequence = self.get_durable_sequence();
        assert!(
            sequence <= durable_sequence.next(),
            "truncation at sequence={sequence} is past durable_sequence={durable_sequence}"
        );
        let mut state = self.lock_state();
        state.truncation_point = state.truncation_point.max(sequence);
        let filled_bytes = state.used.iter().rev().skip(1).map(|segment| segment.length).sum();
        state.recent_bytes = (state.recent_bytes / 8 * 7).max(filled_bytes);
        self.request_maintenance(state);
    }

    /// Returns the error that ended maintenance, once.
    pub(super) fn take_error(&self) -> Result<(), StorageError> {
        self.lock_state().error.take().map_or(Ok(()), Err)
    }

    /// Ends maintenance after the task in progress.
    pub(super) fn close(&self) {
        self.lock_state().is_closed = true;
        self.state_changed.notify_one();
    }

    pub(super) fn request_maintenance(&self, state: MutexGuard<'_, PoolState>) {
        if self.options.has_maintenance_thread {
            self.state_changed.notify_one();
        } else {
            drop(self.run_tasks(state));
        }
    }

    /// The body of the maintenance thread.
    pub(super) fn run_until_closed(&self) {
        let mut state = self.run_tasks(self.lock_state());
        while !state.is_closed {
            let woken = self.state_changed.wait(state).expect("no thread panicked while it held the segment list");
            state = self.run_tasks(woken);
        }
    }

    fn run_tasks<'a>(&'a self, mut state: MutexGuard<'a, PoolState>) -> MutexGuard<'a, PoolState> {
        while let Some(task) = state.take_task(&self.options) {
            drop(state);
            let result = self.run_task(task);
            state = self.lock_state();
            match result {
                Ok(spare) => state.spares.extend(spare),
                Err(error) => (state.error, state.is_closed) = (Some(error), true),
            }
            self.task_finished.notify_one();
        }
        state
    }

    /// Returns the spare that `task` prepared.
    fn run_task(&self, task: Task) -> Result<Option<Segment>, StorageError> {
        let disk = &*self.disk;
        match task {
            Task::Create { number, length } => Segment::create(disk, number, self.options.log_id, length).map(Some),
            Task::Recycle { old_number, new_number } => {
                rename_durably(disk, &format_segment_name(old_number), new_number)?;
                Segment::open(disk, new_number).map(Some)
            }
            Task::Remove { number } => remove_durably(disk, &format_segment_name(number)).map(|()| None),
        }
    }
}

impl PoolState {
    pub(super) fn get_used_bytes(&self) -> u64 {
        self.used.iter().map(|segment| segment.length).sum()
    }

    /// Returns the size of the used segments that remain after the pending truncation.
    fn get_retained_bytes(&self) -> u64 {
        let older_count = self.used.partition_point(|segment| segment.first_sequence < self.truncation_point);
        self.used.iter().skip(older_count.saturating_sub(1)).map(|segment| segment.length).sum()
    }

    fn get_spare_bytes(&self) -> u64 {
        self.spares.iter().map(|segment| segment.length).sum()
    }

    /// Chooses the next task, and removes the segment that it consumes from the lists.
    fn take_task(&mut self, options: &LogOptions) -> Option<Task> {
        if self.is_closed {
            return None;
        }
        let next_number = self.used[0].number + (self.used.len() + self.spares.len()) as u64;
        let target_length = (self.recent_bytes.max(self.get_used_bytes()) / TARGET_SEGMENT_COUNT)
            .next_power_of_two()
            .clamp(options.min_segment_bytes, options.max_segment_bytes);
        let spare_bytes = self.get_spare_bytes();
        let lacks_spares = self.spares.len() < MIN_SPARE_COUNT;

        if self.used.get(1).is_some_and(|second| second.first_sequence < self.truncation_point) {
            let UsedSegment { number, length, is_recyclable, .. } = self.used.pop_front()?;
            let has_suitable_length = (target_length / 4..=target_length.max(self.recent_bytes / 2)).contains(&length);
            // The spares must last until the next truncation, with the minimum still left. Any more would let one slow
            // checkpoint raise the disk use for good.
            let max_bytes = self.recent_bytes / 8 * 9 + (MIN_SPARE_COUNT as u64 + 1) * target_length;
            let is_needed = lacks_spares || self.get_retained_bytes() + spare_bytes + length <= max_bytes;
            return Some(if is_recyclable && has_suitable_length && is_needed {
                Task::Recycle { old_number: number, new_number: next_number }
            } else {
                Task::Remove { number }
            });
        }
        if lacks_spares {
            return Some(Task::Create { number: next_number, length: target_length });
        }
        if self.spares.len() > MIN_SPARE_COUNT && spare_bytes > 2 * self.recent_bytes {
            return Some(Task::Remove { number: self.spares.pop_back()?.number });
        }
        None
    }
}
