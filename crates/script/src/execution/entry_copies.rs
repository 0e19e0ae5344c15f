//! Detects lost writes to collections. The application works on copies of entries, which only `set` and `append` store.
//!
//! Each mutable copy that was read or stored is kept with its encoding. A change of a copy is lost, and aborts the
//! transaction, unless the copy is stored in its collection again or a later value of its entry may derive from it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::{Rc, Weak},
};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use vatline_model::{CellValue, ErrorCode, Key};
use vatline_value::split_annotation;

use super::{Runner, counters::Attachment};
use crate::{
    layout::{CollectionId, Descriptor},
    quickjs::{JsResult, Value},
};

struct EntryCopy {
    collection: Rc<Attachment>,
    value: Value,
    /// `value`, as it was last read or stored.
    cell: RefCell<CellValue>,
}

type Copies = SmallVec<[Rc<EntryCopy>; 1]>;

#[derive(Default)]
pub struct EntryCopies {
    /// By the key of the entry's row, in the order of creation.
    by_entry: BTreeMap<Key, Copies>,
    /// The copies whose entries have since been set to a value that derives from another copy.
    replaced: BTreeMap<Key, Vec<Rc<EntryCopy>>>,
    /// The identities of those that no collection has stored since.
    replaced_identities: FxHashSet<Option<usize>>,
    by_identity: FxHashMap<(Option<CollectionId>, Option<usize>), Weak<EntryCopy>>,
}

impl Runner<'_> {
    /// Records that `value` equals `cell`, the entry `key`.
    pub(super) fn track_entry_copy(
        &self,
        collection: &Rc<Attachment>,
        key: &Key,
        value: &Value,
        cell: &[u8],
    ) -> JsResult<()> {
        // A query stores nothing, so it is free to change its copies.
        if !value.is_object() || value.get_host_handle().is_some() || self.is_query() || self.is_speculative() {
            return Ok(());
        }
        self.charge_heap(size_of::<EntryCopy>() + key.len() + cell.len())?;
        let mut copies = self.entry_copies.borrow_mut();
        let EntryCopies { by_entry, by_identity, replaced_identities, .. } = &mut **copies.get_or_insert_default();
        replaced_identities.remove(&value.get_identity());
        let known_copy =
            by_identity.entry((collection.descriptor.get_collection_id(), value.get_identity())).or_default();
        let copy = known_copy.upgrade().unwrap_or_else(|| {
            Rc::new(EntryCopy { collection: collection.clone(), value: value.clone(), cell: RefCell::default() })
        });
        let previous_cell = copy.cell.replace(CellValue::copy_from_slice(cell));
        *known_copy = Rc::downgrade(&copy);
        by_entry.entry(key.clone()).or_default().push(copy);
        self.record_copies_undo(key, || {
            |copies: &mut Copies| drop(copies.pop().map(|copy| copy.cell.replace(previous_cell)))
        });
        Ok(())
    }

    fn record_copies_undo<F: FnOnce(&mut Copies) + 'static>(&self, key: &Key, create_undo: impl FnOnce() -> F) {
        self.record_undo(|| {
            let (key, undo) = (key.clone(), create_undo());
            move |runner: &Runner| {
                undo(runner.entry_copies.borrow_mut().get_or_insert_default().by_entry.entry(key).or_default());
                Ok(())
            }
        });
    }

    /// Forgets the copies of the entry `key`, which is set to `replacement` or deleted. A replacement derives from one
    /// copy: from itself if it is one, and otherwise from the latest. Changes of the others are lost.
    pub(super) fn release_entry_copies(&self, key: &Key, replacement: Option<&Value>) -> JsResult<()> {
        let copies = self.entry_copies.borrow_mut().as_mut().and_then(|copies| copies.by_entry.remove(key));
        let Some(copies) = copies else { return Ok(()) };
        self.record_copies_undo(key, || {
            let released = copies.clone();
            |copies: &mut Copies| *copies = released
        });
        if copies.iter().all(|copy| replacement.is_none_or(|replacement| !copy.value.is_same(replacement))) {
            self.forget_replaced_copies(key);
        }
        let Some(replacement) = replacement else { return Ok(()) };
        let source = copies.iter().find(|copy| copy.value.is_same(replacement)).or(copies.last());
        let mut others = copies.iter().filter(|copy| source.is_none_or(|source| !Rc::ptr_eq(copy, source)));
        others.try_for_each(|copy| self.check_entry_copy(key, copy).map(|()| self.keep_replaced_copy(key, copy)))
    }

    fn keep_replaced_copy(&self, key: &Key, copy: &Rc<EntryCopy>) {
        let mut copies = self.entry_copies.borrow_mut();
        let copies = copies.get_or_insert_default();
        copies.replaced_identities.insert(copy.value.get_identity());
        copies.replaced.entry(key.clone()).or_default().push(copy.clone());
        self.record_undo(|| {
            let key = key.clone();
            move |runner: &Runner| {
                runner.entry_copies.borrow_mut().get_or_insert_default().replaced.entry(key).or_default().pop();
                Ok(())
            }
        });
    }

    fn forget_replaced_copies(&self, key: &Key) {
        let Some((key, copies)) = self.entry_copies.borrow_mut().get_or_insert_default().replaced.remove_entry(key)
        else {
            return;
        };
        self.record_undo(|| {
            move |runner: &Runner| {
                runner.entry_copies.borrow_mut().get_or_insert_default().replaced.insert(key, copies);
                Ok(())
            }
        });
    }

    /// Fails if a copy of an entry that still exists has changed.
    pub(super) fn check_entry_copies(&self) -> JsResult<()> {
        let Some(copies) = self.entry_copies.take() else { return Ok(()) };
        let current = copies.by_entry.iter().flat_map(|(key, copies)| copies.iter().map(move |copy| (key, copy)));
        let replaced = copies.replaced.iter().flat_map(|(key, copies)| copies.iter().map(move |copy| (key, copy)));
        current
            .chain(replaced.filter(|(_, copy)| copies.replaced_identities.contains(&copy.value.get_identity())))
            .filter(|(_, copy)| copy.collection.is_bound() && !copy.collection.owner.is_destroyed.get())
            .try_for_each(|(key, copy)| self.check_entry_copy(key, copy))
    }

    fn check_entry_copy(&self, key: &Key, EntryCopy { collection, value, cell }: &EntryCopy) -> JsResult<()> {
        self.context.budget().check_clock();
        if self.encode_if_valid(value).as_deref() == Some(split_annotation(&cell.borrow()).1) {
            return self.context.check_interrupt();
        }
        let remedy = match collection.descriptor {
            Descriptor::Map(_) => "call set after the change",
            _ => "make the change before append",
        };
        let message = format!(
            "{}: a copy of this entry was changed and not stored: {remedy}, or change a structuredClone of it",
            self.describe_entry(collection, key)?
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }
}
