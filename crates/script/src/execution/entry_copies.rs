//! Detects lost writes to collections. The application works on copies of entries, which only `set` and `append` store.
//!
//! Each mutable copy that was read or stored is kept with its encoding. A change of a copy is lost, and aborts the
//! transaction, unless the copy is stored again or a later value of its entry derives from it.
//!
//! Each `set` has one **source** among the copies since the previous `set`, and the others must be unchanged. The source is
//! the value itself if that is a copy. Otherwise it is the only changed copy, if the value is a spread of it with all its
//! changes, or else the last copy. An object that spreads an earlier read of the entry, and not the last copy, must have all
//! changes of that one. Such an array has no source if it lacks an insertion into the last copy that nothing has read.
//! The source of a new value is no longer checked, because the application can convert or consume it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::{Rc, Weak},
};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use vatline_model::{CellValue, ErrorCode, Key, KeyRange, KeySpace};
use vatline_value::split_annotation;

use super::{Runner, counters::Attachment, entry_changes::has_all_changes, objects::Instance};
use crate::{
    layout::{self, CollectionId, Descriptor},
    quickjs::{JsResult, Kind, LineageId, Thrown, Value},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopyOrigin {
    Read,
    Write,
}

struct EntryCopy {
    collection: Rc<Attachment>,
    value: Value,
    lineage_id: LineageId,
    /// The entry from which it was read, if any.
    read_key: Option<Key>,
    baseline: RefCell<Baseline>,
}

/// The state of a copy when it last had no change that could be lost.
#[derive(Default)]
struct Baseline {
    /// `None` if the value was invalid.
    cell: Option<CellValue>,
    /// The length of [`Entry::writes`].
    write_count: usize,
}

type Copies = SmallVec<[Rc<EntryCopy>; 1]>;

#[derive(Default)]
struct Entry {
    /// The value of the last `set` and the copies that were read since, in that order.
    current: Copies,
    /// The others, except for sources. Only the end of the transaction checks them, so that a loop of updates takes linear time.
    replaced: Vec<Rc<EntryCopy>>,
    /// Whether the entry was read since the last `set`.
    has_read: bool,
    /// How many of `replaced` precede a new value that follows no read, and so may derive from any of them.
    released_count: usize,
    /// The source of the last `set`, if a later copy had been read without its changes. A value made from that one loses them.
    early_source: Option<Rc<EntryCopy>>,
    /// The value of each `set`, or `None` if that was a copy which had been read, and so derives from no other.
    writes: Vec<Option<CellValue>>,
}

#[derive(Default)]
pub struct EntryCopies {
    /// By the key of the entry's row.
    entries: BTreeMap<Key, Entry>,
    /// The identities of the replaced copies that no collection has stored since.
    replaced_identities: FxHashSet<Option<usize>>,
    by_identity: FxHashMap<(Option<CollectionId>, Option<usize>), Weak<EntryCopy>>,
}

impl EntryCopy {
    fn is_changed(&self, cell: &Option<CellValue>) -> bool {
        self.baseline.borrow().cell.as_deref().map(|cell| split_annotation(cell).1) != cell.as_deref()
    }

    /// `cell` is the current encoding of the copy.
    fn is_stored(&self, cell: &Option<CellValue>, stored: &[u8]) -> bool {
        has_all_changes(self.baseline.borrow().cell.as_deref(), cell.as_deref(), stored)
    }
}

impl Runner<'_> {
    /// Records that `value` equals `cell`, the entry `key`.
    pub(super) fn track_entry_copy(
        &self,
        collection: &Rc<Attachment>,
        key: &Key,
        (value, cell): (&Value, &[u8]),
        origin: CopyOrigin,
    ) -> JsResult<()> {
        // A query stores nothing, so it is free to change its copies.
        if !value.is_object() || value.get_host_handle().is_some() || self.is_query() || self.is_speculative() {
            return Ok(());
        }
        self.charge_heap(size_of::<EntryCopy>() + key.len() + cell.len())?;
        let mut copies = self.entry_copies.borrow_mut();
        let EntryCopies { entries, by_identity, replaced_identities } = &mut **copies.get_or_insert_default();
        replaced_identities.remove(&value.get_identity());
        let known_copy =
            by_identity.entry((collection.descriptor.get_collection_id(), value.get_identity())).or_default();
        let copy = known_copy.upgrade().unwrap_or_else(|| {
            let (collection, value) = (collection.clone(), value.clone());
            let lineage_id = self.context.assign_lineage_id(&value);
            let read_key = (origin == CopyOrigin::Read).then(|| key.clone());
            Rc::new(EntryCopy { collection, value, lineage_id, read_key, baseline: RefCell::default() })
        });
        *known_copy = Rc::downgrade(&copy);
        let entry = entries.entry(key.clone()).or_default();
        self.set_baseline(&copy, Some(CellValue::copy_from_slice(cell)), entry.writes.len());
        if entry.current.last().is_none_or(|last| !Rc::ptr_eq(last, &copy)) {
            entry.current.push(copy);
            let had_read = entry.has_read;
            entry.has_read |= origin == CopyOrigin::Read;
            self.record_entry_undo(key, || {
                move |entry: &mut Entry| {
                    entry.current.pop();
                    entry.has_read = had_read;
                }
            });
        }
        Ok(())
    }

    fn set_baseline(&self, copy: &Rc<EntryCopy>, cell: Option<CellValue>, write_count: usize) {
        let previous = copy.baseline.replace(Baseline { cell, write_count });
        self.record_undo(|| {
            let copy = copy.clone();
            move |_: &Runner| {
                copy.baseline.replace(previous);
                Ok(())
            }
        });
    }

    fn record_entry_undo<F: FnOnce(&mut Entry) + 'static>(&self, key: &Key, create_undo: impl FnOnce() -> F) {
        self.record_undo(|| {
            let (key, undo) = (key.clone(), create_undo());
            move |runner: &Runner| {
                undo(runner.entry_copies.borrow_mut().get_or_insert_default().entries.entry(key).or_default());
                Ok(())
            }
        });
    }

    /// Forgets the copies of the entry `key`.
    pub(super) fn forget_entry_copies(&self, key: &Key) {
        if let Some(removed) = self.entry_copies.borrow_mut().as_mut().and_then(|copies| copies.entries.remove(key)) {
            self.record_entry_undo(key, || |entry: &mut Entry| *entry = removed);
        }
    }

    /// Must precede a `set` of the entry `key` to `value`, whose encoding is `stored`. Fails if that loses a change.
    pub(super) fn replace_entry_copies(&self, key: &Key, value: &Value, stored: &CellValue) -> JsResult<()> {
        // Encoding runs no application code, so nothing else can borrow the copies meanwhile.
        let mut copies = self.entry_copies.borrow_mut();
        let Some(EntryCopies { entries, replaced_identities, .. }) = copies.as_deref_mut() else { return Ok(()) };
        let Some(entry) = entries.get_mut(key) else { return Ok(()) };
        self.record_entry_undo(key, || {
            let previous = (entry.current.clone(), entry.has_read, entry.released_count, entry.early_source.clone());
            let (replaced_count, write_count) = (entry.replaced.len(), entry.writes.len());
            move |entry: &mut Entry| {
                (entry.current, entry.has_read, entry.released_count, entry.early_source) = previous;
                entry.replaced.truncate(replaced_count);
                entry.writes.truncate(write_count);
            }
        });
        let is_read = |copy: &Rc<EntryCopy>| copy.read_key.is_some();
        let (same, mut others): (Copies, Copies) = entry.current.drain(..).partition(|copy| copy.value.is_same(value));
        let is_new = same.is_empty();
        entry.writes.push((!same.iter().any(is_read)).then(|| stored.clone()));
        entry.current.extend(same.into_iter().take(1));
        if std::mem::take(&mut entry.has_read) {
            entry.early_source = None;
        } else if is_new {
            match &entry.early_source {
                Some(source) if !source.is_stored(&self.encode_copy(source)?, stored) => {
                    return Err(self.fail_on_lost_change(key, source));
                }
                Some(_) => {}
                None => entry.released_count = entry.replaced.len(),
            }
        }
        let mut last = if is_new { others.pop() } else { None };
        // A value that was only passed to `set` can be a template.
        let is_spread_read = |copy: &Rc<EntryCopy>| {
            value.is_spread_of(copy.lineage_id) == Some(true) && copy.read_key.as_ref() == Some(key)
        };
        let is_array = matches!(value.get_kind(), Kind::Array);
        let mut replace_copy = |copy: Rc<EntryCopy>| {
            let cell = copy.baseline.borrow().cell.clone();
            self.set_baseline(&copy, cell, entry.writes.len());
            replaced_identities.insert(copy.value.get_identity());
            entry.replaced.push(copy);
        };
        // An array can append what it has taken or computed from the last copy, but only after a read of it.
        if let Some(copy) = &last
            && others.iter().any(is_spread_read)
            && (!is_array || copy.value.has_unread_insertion())
            && value.is_spread_of(copy.lineage_id) == Some(false)
            && !copy.is_stored(&self.encode_copy(copy)?, stored)
        {
            if !is_array {
                return Err(self.fail_on_lost_change(key, copy));
            }
            last.take().into_iter().for_each(&mut replace_copy);
        }
        for copy in others {
            let cell = self.encode_copy(&copy)?;
            let replaced = if !copy.is_changed(&cell) {
                copy
            } else if let Some(last) = last.take()
                && value.is_spread_of(copy.lineage_id) != Some(false)
                && !last.is_changed(&self.encode_copy(&last)?)
                && copy.is_stored(&cell, stored)
            {
                entry.early_source = Some(copy);
                last
            } else {
                return Err(self.fail_on_lost_change(key, &copy));
            };
            replace_copy(replaced);
        }
        Ok(())
    }

    /// Fails if a copy of an entry that still exists has a lost change.
    pub(super) fn check_entry_copies(&self) -> JsResult<()> {
        let Some(copies) = self.entry_copies.take() else { return Ok(()) };
        copies.entries.iter().try_for_each(|(key, entry)| self.check_entry(&copies, key, entry))
    }

    /// Like [`Self::check_entry_copies`], for the collections of `owner`, whose copies it then forgets.
    pub(super) fn release_entry_copies(&self, owner: &Instance) -> JsResult<()> {
        let KeyRange { start, end } =
            KeyRange::from_prefix(&layout::get_owned_rows(&owner.reference, KeySpace::Entry).key);
        let mut keys = Vec::new();
        if let Some(copies) = &*self.entry_copies.borrow() {
            for (key, entry) in copies.entries.range(start..end) {
                self.check_entry(copies, key, entry)?;
                keys.push(key.clone());
            }
        }
        keys.iter().for_each(|key| self.forget_entry_copies(key));
        Ok(())
    }

    fn check_entry(&self, copies: &EntryCopies, key: &Key, entry: &Entry) -> JsResult<()> {
        let replaced = entry.replaced[entry.released_count..]
            .iter()
            .filter(|copy| copies.replaced_identities.contains(&copy.value.get_identity()));
        for copy in entry.current.iter().chain(replaced) {
            if !copy.collection.is_bound() || copy.collection.owner.is_destroyed.get() {
                continue;
            }
            let cell = self.encode_copy(copy)?;
            if !copy.is_changed(&cell) {
                continue;
            }
            // The last writes usually have a change, or else the first one.
            let mut writes = entry.writes.iter().skip(copy.baseline.borrow().write_count);
            let mut writes = writes.next().into_iter().chain(writes.rev()).flatten();
            let is_stored = |stored: &CellValue| {
                self.context.budget().check_clock();
                self.context.budget().is_interrupted() || copy.is_stored(&cell, stored)
            };
            if !writes.any(is_stored) {
                return Err(self.fail_on_lost_change(key, copy));
            }
        }
        self.context.check_interrupt()
    }

    fn encode_copy(&self, copy: &EntryCopy) -> JsResult<Option<CellValue>> {
        self.context.budget().check_clock();
        let cell = self.encode_if_valid(&copy.value);
        self.context.check_interrupt().map(|()| cell)
    }

    #[cold]
    fn fail_on_lost_change(&self, key: &Key, EntryCopy { collection, .. }: &EntryCopy) -> Thrown {
        let remedy = match collection.descriptor {
            Descriptor::Map(_) => "call set after the change",
            _ => "make the change before append",
        };
        let Ok(entry) = self.describe_entry(collection, key) else { return Thrown };
        let message = format!(
            "{entry}: a copy of this entry was changed and not stored: {remedy}, or change a structuredClone of it"
        );
        self.fail(ErrorCode::InvalidValue, message)
    }
}
