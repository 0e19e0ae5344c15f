//! Detects lost writes to collections. The application works on copies of entries, which only `set` and `append` store.
//!
//! Each mutable copy that was read or stored is kept with its encoding at that time. The transaction aborts if the encoding
//! differs at its end, or at a `set` that replaces the copy with another value. Only identity relates values to each other:
//! a spread of a copy is another value.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::{Rc, Weak},
};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_model::{CellValue, ErrorCode, Key, KeyRange, KeySpace};
use vatline_value::split_annotation;

use super::{Runner, counters::Attachment, objects::Instance};
use crate::{
    layout::{self, CollectionId, Descriptor},
    quickjs::{JsResult, Thrown, Value},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopyOrigin {
    Read,
    Write,
}

struct EntryCopy {
    collection: Rc<Attachment>,
    value: Value,
    origin: CopyOrigin,
    /// Its encoding when it was last read from `collection` or stored there.
    baseline: RefCell<CellValue>,
}

#[derive(Default)]
struct Entry {
    copies: SmallVec<[Rc<EntryCopy>; 2]>,
    /// How many of `copies` precede the value of the last `set`. Only the end of the transaction checks those, so that a loop of
    /// updates takes linear time.
    replaced_count: usize,
}

#[derive(Default)]
pub struct EntryCopies {
    /// By the key of the entry's row.
    entries: BTreeMap<Key, Entry>,
    by_identity: FxHashMap<(Option<CollectionId>, Option<usize>), Weak<EntryCopy>>,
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
        let EntryCopies { entries, by_identity } = &mut **copies.get_or_insert_default();
        let known_copy =
            by_identity.entry((collection.descriptor.get_collection_id(), value.get_identity())).or_default();
        let baseline = CellValue::copy_from_slice(cell);
        let copy = if let Some(copy) = known_copy.upgrade() {
            self.set_baseline(&copy, baseline);
            copy
        } else {
            let (collection, value) = (collection.clone(), value.clone());
            Rc::new(EntryCopy { collection, value, origin, baseline: baseline.into() })
        };
        *known_copy = Rc::downgrade(&copy);
        entries.entry(key.clone()).or_default().copies.push(copy);
        self.record_entry_undo(key, || |entry: &mut Entry| drop(entry.copies.pop()));
        Ok(())
    }

    fn set_baseline(&self, copy: &Rc<EntryCopy>, cell: CellValue) {
        let previous = copy.baseline.replace(cell);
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

    /// Must precede a `set` of the entry `key` to `value`. Fails if another copy since the previous `set` is changed.
    pub(super) fn replace_entry_copies(&self, map: &Attachment, key: &Key, value: &Value) -> JsResult<()> {
        // Encoding runs no application code, so nothing else can borrow the copies meanwhile.
        let mut copies = self.entry_copies.borrow_mut();
        let Some(EntryCopies { entries, by_identity }) = copies.as_deref_mut() else { return Ok(()) };
        let Some(entry) = entries.get_mut(key) else { return Ok(()) };
        let current = &entry.copies[entry.replaced_count..];
        // A value that was never read is released if nothing has read the entry since it was stored: storing its changes would
        // have had no effect. So `items.push(item); map.set(key, { items })` can be repeated.
        let is_read = |value: &Value| {
            let copy = by_identity.get(&(map.descriptor.get_collection_id(), value.get_identity()));
            copy.and_then(Weak::upgrade).is_some_and(|copy| copy.origin == CopyOrigin::Read)
        };
        let is_released = matches!(current, [copy] if copy.origin == CopyOrigin::Write && !is_read(value));
        if !is_released {
            let mut others = current.iter().filter(|copy| !copy.value.is_same(value));
            others.try_for_each(|copy| self.require_unchanged(key, copy))?;
        }
        let released_copy = if is_released { entry.copies.pop() } else { None };
        let previous_count = std::mem::replace(&mut entry.replaced_count, entry.copies.len());
        self.record_entry_undo(key, || {
            move |entry: &mut Entry| {
                entry.replaced_count = previous_count;
                entry.copies.extend(released_copy);
            }
        });
        Ok(())
    }

    /// Fails if a copy of an entry that still exists is changed.
    pub(super) fn check_entry_copies(&self) -> JsResult<()> {
        let Some(copies) = self.entry_copies.take() else { return Ok(()) };
        copies.entries.iter().try_for_each(|(key, entry)| self.check_entry(key, entry))
    }

    /// Like [`Self::check_entry_copies`], for the collections of `owner`, whose copies it then forgets.
    pub(super) fn release_entry_copies(&self, owner: &Instance) -> JsResult<()> {
        let KeyRange { start, end } =
            KeyRange::from_prefix(&layout::get_owned_rows(&owner.reference, KeySpace::Entry).key);
        let mut keys = Vec::new();
        if let Some(copies) = &*self.entry_copies.borrow() {
            for (key, entry) in copies.entries.range(start..end) {
                self.check_entry(key, entry)?;
                keys.push(key.clone());
            }
        }
        keys.iter().for_each(|key| self.forget_entry_copies(key));
        Ok(())
    }

    fn check_entry(&self, key: &Key, entry: &Entry) -> JsResult<()> {
        let is_live = |copy: &&Rc<EntryCopy>| copy.collection.is_bound() && !copy.collection.owner.is_destroyed.get();
        entry.copies.iter().filter(is_live).try_for_each(|copy| self.require_unchanged(key, copy))
    }

    fn require_unchanged(&self, key: &Key, copy: &EntryCopy) -> JsResult<()> {
        self.context.budget().check_clock();
        let cell = self.encode_if_valid(&copy.value);
        self.context.check_interrupt()?;
        if cell.as_deref() == Some(split_annotation(&copy.baseline.borrow()).1) {
            return Ok(());
        }
        Err(self.fail_on_lost_change(key, copy))
    }

    #[cold]
    fn fail_on_lost_change(&self, key: &Key, EntryCopy { collection, .. }: &EntryCopy) -> Thrown {
        let remedy = match collection.descriptor {
            Descriptor::Map(_) => "pass the changed object itself to set after its last change",
            _ => "make the change before append",
        };
        let Ok(entry) = self.describe_entry(collection, key) else { return Thrown };
        let message = format!(
            "{entry}: a copy of this entry was changed and not stored: {remedy}, or change a structuredClone of it"
        );
        self.fail(ErrorCode::InvalidValue, message)
    }
}
