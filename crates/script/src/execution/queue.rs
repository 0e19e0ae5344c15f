//! The operations that one call has submitted and that have not started.

use std::{collections::VecDeque, ops::Range};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_model::Key;

use super::{collections::CollectionOperation, races::Position, scheduler::Operation};
use crate::quickjs::Value;

pub struct Task {
    pub operation: Operation,
    pub resolver: Resolver,
    /// Of the code that submitted it.
    pub position: Position,
}

/// Where the result of an operation goes.
pub enum Resolver {
    /// The operation has no result, and nothing waits for it.
    None,
    Promise(Value),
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
    popped_count: usize,
    /// The task after the last one that runs application code.
    calls_end: usize,
    /// The first task whose rows have not been requested.
    first_unprobed: usize,
    /// The first task that has not run speculatively to its end.
    first_unspeculated: usize,
    /// The task after the last one that reads a collection.
    collection_accesses_end: usize,
    /// The first task that `reads` has not seen.
    first_unindexed: usize,
    /// The tasks that read a collection, by strand, index of the attachment, and key. `None` stands for any key.
    reads: FxHashMap<(u32, usize, Option<Key>), SmallVec<[usize; 2]>>,
    /// The task after the last scan.
    scans_end: usize,
}

impl TaskQueue {
    #[inline]
    pub fn push(&mut self, task: Task) {
        let end = self.popped_count + self.tasks.len() + 1;
        match &task.operation {
            Operation::Collection { operation: CollectionOperation::Flush(_), .. } => {}
            Operation::Collection { operation: CollectionOperation::Scan(_), .. } => {
                (self.collection_accesses_end, self.scans_end) = (end, end);
            }
            Operation::Collection { .. } => self.collection_accesses_end = end,
            operation if operation.is_call() => self.calls_end = end,
            _ => {}
        }
        self.tasks.push_back(task);
    }

    pub fn pop(&mut self) -> Option<Task> {
        let task = self.tasks.pop_front()?;
        self.popped_count += 1;
        Some(task)
    }

    /// Returns the index of each read of `strand` that depends on the entry `key` of the attachment `map_index`, once.
    pub fn take_read_indexes(&mut self, strand: u32, map_index: usize, key: &Key) -> Vec<usize> {
        for index in self.get_index(self.first_unindexed)..self.tasks.len() {
            let Task { operation: Operation::Collection { collection, operation }, position, .. } = &self.tasks[index]
            else {
                continue;
            };
            let key = match operation {
                CollectionOperation::Get(key) | CollectionOperation::Has(key) => Some(key.clone()),
                CollectionOperation::GetSize | CollectionOperation::Scan(_) => None,
                CollectionOperation::Flush(_) | CollectionOperation::Pinned(_) => continue,
            };
            self.reads.entry((position.strand, collection.index, key)).or_default().push(self.popped_count + index);
        }
        self.first_unindexed = self.popped_count + self.tasks.len();
        let numbers = [Some(key.clone()), None].map(|key| self.reads.remove(&(strand, map_index, key)));
        numbers.into_iter().flatten().flatten().filter_map(|number| number.checked_sub(self.popped_count)).collect()
    }

    /// Iterates over the tasks that something may wait for.
    pub fn iter_outstanding(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().filter(|task| !matches!(task.resolver, Resolver::None))
    }

    pub fn has_call(&self) -> bool {
        self.popped_count < self.calls_end
    }

    pub fn has_collection_access(&self) -> bool {
        self.popped_count < self.collection_accesses_end
    }

    pub fn has_scan(&self) -> bool {
        self.popped_count < self.scans_end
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
