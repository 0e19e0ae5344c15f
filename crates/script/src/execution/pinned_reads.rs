//! Hides a map's writes from the reads that the same strand has made before them, and that are still queued.
//!
//! Such a write **pins** the read: the read takes effect just before the write, although it runs when its rows have been
//! fetched. So `const old = map.get(key); map.delete(key)` reads the entry. While a pinned read is queued, each write of
//! any strand saves the previous value of its entry.

use std::{
    cell::{Cell, OnceCell, RefCell},
    collections::BTreeMap,
    rc::{Rc, Weak},
};

use vatline_model::Key;

use super::{
    Runner, Step,
    collections::CollectionOperation,
    counters::Attachment,
    entry_copies::CopyOrigin,
    queued_writes::{EntryId, Write},
    scheduler::{Frame, Operation},
};
use crate::quickjs::Value;

/// Empty while the turn has the value.
type PreviousValue = Rc<OnceCell<Write>>;

#[derive(Default)]
struct History {
    write_count: Cell<usize>,
    /// By the entry and the number of the write that has replaced it.
    previous_values: RefCell<BTreeMap<(EntryId, usize), PreviousValue>>,
    /// Those that are empty.
    unread_values: RefCell<BTreeMap<EntryId, PreviousValue>>,
}

/// The history exists as long as a [`PinnedRead`] does.
#[derive(Default)]
pub struct WriteHistory(RefCell<Weak<History>>);

pub struct PinnedRead {
    pub operation: CollectionOperation,
    history: Rc<History>,
    /// The number of the first write that it does not see.
    first_hidden_write: usize,
}

impl WriteHistory {
    /// Must precede each write of the entry `key`. `find_queued_write` returns its last write, unless the turn has that.
    pub fn save_previous_value(&self, map: &Attachment, key: &Key, find_queued_write: impl FnOnce() -> Option<Write>) {
        let Some(history) = self.0.borrow().upgrade() else { return };
        let id = (map.index, key.clone());
        let value = match find_queued_write() {
            Some(write) => Rc::new(write.into()),
            None => history.unread_values.borrow_mut().entry(id.clone()).or_default().clone(),
        };
        let number = history.write_count.replace(history.write_count.get() + 1);
        history.previous_values.borrow_mut().insert((id, number), value);
    }

    /// Must precede each change of the entry `key` in the turn, which has `stored`.
    pub fn save_stored_value(&self, map: &Attachment, key: &Key, stored: &Write) {
        let history = self.0.borrow().upgrade();
        if let Some(value) =
            history.and_then(|history| history.unread_values.borrow_mut().remove(&(map.index, key.clone())))
        {
            value.get_or_init(|| stored.clone());
        }
    }

    fn pin_read(&self, operation: CollectionOperation) -> PinnedRead {
        let history = self.0.borrow().upgrade().unwrap_or_default();
        self.0.replace(Rc::downgrade(&history));
        PinnedRead { operation, first_hidden_write: history.write_count.get(), history }
    }
}

impl PinnedRead {
    /// Returns the value that the read sees for the entry `id`, unless the turn has it.
    fn find_previous_value(&self, id: &EntryId) -> Option<Write> {
        let values = self.history.previous_values.borrow();
        values.range((id.clone(), self.first_hidden_write)..(id.clone(), usize::MAX)).next()?.1.get().cloned()
    }

    /// Like [`Self::find_previous_value`], for all entries of `map`.
    fn list_previous_values(&self, map: &Attachment) -> BTreeMap<Key, Write> {
        let values = self.history.previous_values.borrow();
        let ids =
            values.keys().filter(|((index, _), number)| *index == map.index && *number >= self.first_hidden_write);
        ids.filter_map(|(id, _)| Some((id.1.clone(), self.find_previous_value(id)?))).collect()
    }
}

impl Runner<'_> {
    /// Pins the queued reads of the running strand that a write of the entry `key` would change.
    pub(super) fn pin_queued_reads(&self, frame: &Frame, map: &Attachment, key: &Key) {
        let mut queue = frame.queue.borrow_mut();
        for index in queue.take_read_indexes(self.races.get_running_strand(frame), map.index, key) {
            let task = &mut queue.tasks[index];
            let Operation::Collection { operation, .. } = &mut task.operation else { continue };
            // It sees the writes of the strands that were started since its submission, which is against call order.
            self.races.run_at_position(frame, task.position, || self.record_map_read(map, operation));
            // It misses those of the calls that are queued before it, which can have its position if they precede the log.
            self.record_map_read(map, operation);
            let read = self.write_history.pin_read(std::mem::replace(operation, CollectionOperation::GetSize));
            *operation = CollectionOperation::Pinned(Box::new(read));
        }
    }

    pub(super) fn run_pinned_read(&self, map: &Rc<Attachment>, read: &mut PinnedRead) -> Step<Value> {
        if let CollectionOperation::Get(key) | CollectionOperation::Has(key) = &read.operation {
            let cell =
                read.find_previous_value(&(map.index, key.clone())).map_or_else(|| self.read_entry(map, key), Ok)?;
            return Ok(match (&read.operation, cell) {
                (CollectionOperation::Has(_), cell) => self.context.new_boolean(cell.is_some()),
                (_, Some(cell)) => {
                    let is_present = self.look_up_entry(map, key)?.is_some();
                    let value = self.decode_entry(map, key, &cell)?;
                    if is_present {
                        self.track_entry_copy(map, key, (&value, &cell), CopyOrigin::Read)?;
                    }
                    value
                }
                (_, None) => self.context.new_undefined(),
            });
        }
        // The turn computes sizes and ranges, so it has the previous values for the duration of the read.
        self.flush_queued_writes(map)?;
        let previous_values = read.list_previous_values(map);
        let current_values = previous_values.keys().map(|key| self.read_entry(map, key).map(|cell| (key, cell)));
        let current_values = current_values.collect::<Result<BTreeMap<_, _>, _>>()?;
        previous_values.iter().try_for_each(|(key, value)| self.write_entry(map, key, value.clone()))?;
        let result = match &mut read.operation {
            CollectionOperation::Scan(progress) => {
                self.continue_scan(map, progress, |key| current_values.get(key).is_none_or(Option::is_some))
            }
            _ => Ok(self.new_integer(self.get_count(map))),
        };
        current_values.into_iter().try_for_each(|(key, value)| self.write_entry(map, key, value))?;
        result
    }
}
