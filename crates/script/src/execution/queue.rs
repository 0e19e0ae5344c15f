//! The operations that one call has submitted and that have not started.

use std::{cell::Cell, collections::VecDeque, ops::Range};

use rustc_hash::FxHashMap;
use vatline_model::{CellValue, Key};

use super::{collections::CollectionOperation, races::Position, scheduler::Operation};
use crate::quickjs::Value;

pub struct Task {
    pub operation: Operation,
    pub resolver: Resolver,
    /// Of the code that submitted it.
    pub position: Position,
    /// Whether it is a write that has run early; see `queued_writes.rs`.
    pub has_run: Cell<bool>,
    /// The number of tasks that had been pushed when this one was found to be awaited.
    awaited_since: Option<usize>,
}

impl Task {
    pub fn new(operation: Operation, resolver: Resolver, position: Position) -> Self {
        Self { operation, resolver, position, has_run: Cell::new(false), awaited_since: None }
    }

    fn is_scan(&self) -> bool {
        matches!(self.operation, Operation::Collection { operation: CollectionOperation::Scan(_), .. })
    }
}

/// Where the result of an operation goes.
pub enum Resolver {
    /// The operation has no result, and nothing waits for it.
    None,
    Promise {
        promise: Value,
        resolve: Value,
    },
    /// The function is called without a job.
    Function(Value),
    /// The blocking variant waits for it, as one of several results.
    Variant {
        position: usize,
    },
    /// The blocking variant is about to wait for it, or has left it behind after an exception.
    Ticket,
}

/// Tasks are numbered from 0 in the order of `push`.
#[derive(Default)]
pub struct TaskQueue {
    pub tasks: VecDeque<Task>,
    /// In the order of the schedule. The first moves to `tasks` when that is empty. Only a replay has any; see `races/replay.rs`.
    deferred_tasks: VecDeque<Task>,
    has_deferred_scan: bool,
    popped_count: usize,
    /// The task after the last one that runs application code.
    calls_end: usize,
    /// The first task that was pushed after the last `pop`.
    first_new: usize,
    /// The first task whose rows have not been requested.
    first_unprobed: usize,
    /// The first task that has not run speculatively to its end.
    first_unspeculated: usize,
    /// The last write of each entry that was queued behind older tasks or by a strand.
    last_writes: FxHashMap<Key, usize>,
    /// The task after the last one in `last_writes`.
    writes_end: usize,
    /// The task after the last scan.
    scans_end: usize,
    /// Of the task that was popped last.
    pub running_position: Position,
}

impl TaskQueue {
    #[inline]
    pub fn push(&mut self, task: Task) {
        let Task { operation, position, .. } = &task;
        let number = self.get_number(self.tasks.len());
        if let Operation::Collection { operation: CollectionOperation::Write(key, _), .. } = operation
            && (self.popped_count < self.first_new || position.strand != 0)
        {
            self.last_writes.insert(key.clone(), number);
            self.writes_end = number + 1;
        }
        if task.is_scan() {
            self.scans_end = number + 1;
        }
        if operation.is_call() {
            self.calls_end = number + 1;
        }
        self.tasks.push_back(task);
    }

    /// `precedes` compares two positions in the order of the schedule.
    #[cold]
    pub fn defer(&mut self, task: Task, precedes: impl Fn(Position, Position) -> bool) {
        self.has_deferred_scan |= task.is_scan();
        let index = self.deferred_tasks.partition_point(|other| !precedes(task.position, other.position));
        self.deferred_tasks.insert(index, task);
    }

    /// Moves the first deferred tasks to `tasks`, as long as their positions satisfy `predicate`.
    #[cold]
    pub fn release_while(&mut self, predicate: impl Fn(Position) -> bool) {
        while let Some(task) = self.deferred_tasks.pop_front_if(|task| predicate(task.position)) {
            self.push(task);
        }
    }

    pub fn iter_all_mut(&mut self) -> impl Iterator<Item = &mut Task> {
        self.tasks.iter_mut().chain(&mut self.deferred_tasks)
    }

    /// Iterates over the tasks that something may wait for.
    pub fn iter_outstanding(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().chain(&self.deferred_tasks).filter(|task| !matches!(task.resolver, Resolver::None))
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty() && self.deferred_tasks.is_empty()
    }

    pub fn may_have_call(&self) -> bool {
        self.popped_count < self.calls_end || !self.deferred_tasks.is_empty()
    }

    /// Returns false if no write of concurrent code to the entry `key`, or else to any entry, is queued.
    pub fn may_have_write(&self, key: Option<&Key>) -> bool {
        let end = key.map_or(Some(self.writes_end), |key| Some(self.last_writes.get(key)? + 1));
        end > Some(self.popped_count)
    }

    pub fn may_have_scan(&self) -> bool {
        self.popped_count < self.scans_end || self.has_deferred_scan
    }

    pub fn get_number(&self, index: usize) -> usize {
        self.popped_count + index
    }

    pub fn get_task(&self, number: usize) -> Option<&Task> {
        self.tasks.get(number.checked_sub(self.popped_count)?)
    }

    /// Requires that no promise job is pending.
    pub fn pop(&mut self) -> Option<Task> {
        if self.tasks.is_empty() {
            let task = self.deferred_tasks.pop_front()?;
            self.push(task);
        }
        let task = self.tasks.pop_front()?;
        self.popped_count += 1;
        self.running_position = task.position;
        let pushed_count = self.popped_count + self.tasks.len();
        for index in self.get_index(self.first_new)..self.tasks.len() {
            let Task { resolver, awaited_since, .. } = &mut self.tasks[index];
            if matches!(resolver, Resolver::Promise { promise, .. } if promise.is_handled_promise()) {
                *awaited_since = Some(pushed_count);
            }
        }
        self.first_new = pushed_count;
        Some(task)
    }

    /// If `task` looks up an entry that other code has set or deleted while `task` was awaited, returns the new cell.
    /// Returning the old one would make concurrent callbacks that `get` and `set` a key lose each other's updates.
    pub fn find_concurrent_write(&self, task: &Task) -> Option<Option<CellValue>> {
        use CollectionOperation::{Get, Has, Write};
        let Operation::Collection { operation: Get(key) | Has(key), .. } = &task.operation else { return None };
        let (awaited_since, &number) = (task.awaited_since?, self.last_writes.get(key)?);
        // A call may have replaced a write that has run early.
        match &self.get_task(number).filter(|write| !write.has_run.get())?.operation {
            Operation::Collection { operation: Write(_, cell), .. } if number >= awaited_since => Some(cell.clone()),
            _ => None,
        }
    }

    /// Returns the next operation whose rows have not been requested, once.
    pub fn take_unprobed(&mut self) -> Option<&Operation> {
        let index = self.get_index(self.first_unprobed);
        let task = self.tasks.get(index)?;
        self.first_unprobed = self.popped_count + index + 1;
        Some(&task.operation)
    }

    /// Returns the indexes of the tasks that may lack more than their first rows.
    pub fn get_unspeculated_indexes(&self) -> Range<usize> {
        self.get_index(self.first_unspeculated)..self.get_index(self.first_unprobed)
    }

    /// Records that the tasks up to `index`, inclusive, lack no row.
    pub fn mark_speculated(&mut self, index: usize) {
        self.first_unspeculated = self.popped_count + index + 1;
    }

    /// Returns 0 for a task that has been popped.
    fn get_index(&self, number: usize) -> usize {
        number.saturating_sub(self.popped_count)
    }
}
