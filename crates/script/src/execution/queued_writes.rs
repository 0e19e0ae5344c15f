//! Lets a task see the map writes that precede it in serial order, although concurrent code has queued them behind it.
//!
//! Such a write runs early, when that task or a call within it uses its entry. Running all of them before each call would
//! fetch their rows one at a time.

use std::rc::Rc;

use vatline_model::Key;

use super::{
    Runner, Step,
    collections::CollectionOperation,
    counters::Attachment,
    queue::Task,
    races::Location,
    scheduler::{Frame, Operation},
};

/// What has happened to the queued writes that one operation depends on.
#[derive(Default)]
struct QueuedWrites {
    has_written: bool,
    has_skipped: bool,
}

impl CollectionOperation {
    /// Returns `None` for an operation on the whole collection.
    fn get_key(&self) -> Option<&Key> {
        match self {
            Self::Get(key) | Self::Has(key) | Self::Write(key, _) => Some(key),
            Self::GetSize | Self::Scan(_) => None,
        }
    }
}

impl Task {
    fn may_read_entry(&self, map: &Attachment, key: &Key) -> bool {
        match &self.operation {
            Operation::Collection { operation: CollectionOperation::Write(..), .. } => false,
            Operation::Collection { collection, operation } => {
                collection.index == map.index && operation.get_key().is_none_or(|other| other == key)
            }
            operation => operation.is_call(),
        }
    }
}

impl Runner<'_> {
    /// Must precede `operation`. Returns whether that depends on queued writes, all of which have now run.
    pub(super) fn run_preceding_writes(&self, map: &Attachment, operation: &CollectionOperation) -> Step<bool> {
        if !self.may_have_strands() {
            return Ok(false);
        }
        let mut frames: Vec<_> =
            std::iter::successors(self.current_frame.borrow().clone(), |frame| frame.caller.clone()).collect();
        // Within one frame, writes take effect in the order in which they were made.
        if matches!(operation, CollectionOperation::Write(..)) {
            frames.remove(0);
        }
        let mut writes = QueuedWrites::default();
        frames.iter().rev().try_for_each(|frame| self.run_writes_of(frame, map, operation, &mut writes))?;
        Ok(writes.has_written && !writes.has_skipped)
    }

    fn run_writes_of(
        &self,
        frame: &Rc<Frame>,
        map: &Attachment,
        operation: &CollectionOperation,
        writes: &mut QueuedWrites,
    ) -> Step<()> {
        let queue = frame.queue.borrow();
        if !queue.may_have_write(operation.get_key()) {
            return Ok(());
        }
        self.context.budget().check_clock();
        for (index, task) in queue.tasks.iter().enumerate() {
            let Operation::Collection { collection, operation: CollectionOperation::Write(key, cell) } =
                &task.operation
            else {
                continue;
            };
            if collection.index != map.index || operation.get_key().is_some_and(|other| other != key) {
                continue;
            }
            if task.has_run.get() {
                writes.has_written = true;
                continue;
            }
            if !self.precedes(task.position, queue.running_position) {
                writes.has_skipped = true;
                continue;
            }
            let must_miss_write =
                |other: &Task| other.may_read_entry(map, key) && self.precedes(other.position, task.position);
            if queue.tasks.iter().take(index).any(must_miss_write) {
                self.fail_on_race(frame, &Location::Entry(map.index, key.clone()))?;
            }
            self.write_entry(map, key, cell)?;
            task.has_run.set(true);
            writes.has_written = true;
            self.record_undo(|| {
                let (frame, number) = (frame.clone(), queue.get_number(index));
                move |_: &Runner| {
                    frame.queue.borrow().get_task(number).iter().for_each(|task| task.has_run.set(false));
                    Ok(())
                }
            });
        }
        Ok(())
    }
}
