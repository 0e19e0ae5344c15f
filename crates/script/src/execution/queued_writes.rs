//! Makes a map's `set` and `delete` visible at once, although the turn gets them only when their rows have been fetched.
//!
//! So writes have the order of execution. `pinned_reads.rs` hides each from the earlier reads of its own strand.
//!
//! # Invariants
//! - Each entry here has a queued [`CollectionOperation::Flush`](super::collections::CollectionOperation::Flush), so its
//!   row is fetched together with those of the other tasks, and it reaches the turn before its frame ends.

use std::{cell::RefCell, collections::BTreeMap};

use vatline_model::{CellValue, Key};

use super::{
    Runner, Step,
    counters::Attachment,
    races::{Access, Location},
};

/// The index of a map's attachment, and the key of an entry's row.
pub type EntryId = (usize, Key);
/// `None` deletes the entry.
pub type Write = Option<CellValue>;

/// The last write of each entry, unless the turn has it.
#[derive(Default)]
pub struct QueuedWrites(RefCell<BTreeMap<EntryId, Write>>);

impl QueuedWrites {
    pub fn find_write(&self, map: &Attachment, key: &Key) -> Option<Write> {
        self.0.borrow().get(&(map.index, key.clone())).cloned()
    }

    fn find_first_key(&self, map: &Attachment) -> Option<Key> {
        let writes = self.0.borrow();
        let ((index, key), _) = writes.range((map.index, map.get_entry_prefix().key)..).next()?;
        (*index == map.index).then(|| key.clone())
    }

    fn replace_write(&self, id: EntryId, write: Option<Write>) -> Option<Write> {
        match write {
            Some(write) => self.0.borrow_mut().insert(id, write),
            None => self.0.borrow_mut().remove(&id),
        }
    }
}

impl Runner<'_> {
    /// Lets all following operations see `write`.
    pub(super) fn publish_write(&self, map: &Attachment, key: &Key, write: Write) {
        self.record_access(Access::Write, || Location::Entry(map.index, key.clone()));
        self.record_access(Access::Addition, || Location::Attachment(map.index));
        self.write_history.save_previous_value(map, key, || self.queued_writes.find_write(map, key));
        self.set_queued_write(map, key, Some(write));
    }

    fn set_queued_write(&self, map: &Attachment, key: &Key, write: Option<Write>) {
        let previous_write = self.queued_writes.replace_write((map.index, key.clone()), write);
        self.record_undo(|| {
            let id = (map.index, key.clone());
            move |runner: &Runner| {
                runner.queued_writes.replace_write(id, previous_write);
                Ok(())
            }
        });
    }

    /// Passes the write of the entry `key` to the turn, unless an earlier task has done so. If it `may_assume`, it need not
    /// wait for the row.
    pub(super) fn flush_queued_write(&self, map: &Attachment, key: &Key, may_assume: bool) -> Step<()> {
        if let Some(write) = self.queued_writes.find_write(map, key) {
            let stored = if may_assume { self.read_or_assume_entry(map, key) } else { self.read_entry(map, key) }?;
            self.replace_entry(map, key, stored, write)?;
            self.set_queued_write(map, key, None);
        }
        Ok(())
    }

    /// Must precede each read of the size or of a range of `map`.
    pub(super) fn flush_queued_writes(&self, map: &Attachment) -> Step<()> {
        while let Some(key) = self.queued_writes.find_first_key(map) {
            self.flush_queued_write(map, &key, false)?;
        }
        Ok(())
    }
}
