//! `PersistentMap` and `PersistentList`. Each entry is a row of its own.
//!
//! A map's `set` and `delete` return at once, but they are tasks: they read whether the key is present, in order to
//! adjust the size. Until then, reads find them in `queued_writes.rs`.

use std::rc::Rc;

use vatline_model::{CellValue, ErrorCode, Key, KeyRange, NotFetched, RowAddress, Scan};

use super::{
    Runner, Step,
    counters::Attachment,
    entry_copies::CopyOrigin,
    pinned_reads::PinnedRead,
    races::{Access, Location},
    scheduler::Operation,
};
use crate::{
    layout::{self, Descriptor, EntryKey, VALUE_COLUMN},
    limits::MAX_STORED_VALUE_BYTES,
    quickjs::{JsResult, Kind, Value},
};

const MAP: &str = "PersistentMap";
pub const LIST: &str = "PersistentList";
/// A scan asks the turn for this many rows at first, and for twice as many each time, up to [`MAX_PAGE_ROW_COUNT`].
const FIRST_PAGE_ROW_COUNT: usize = 1024;
const MAX_PAGE_ROW_COUNT: usize = 8192;

pub enum CollectionOperation {
    Get(Key),
    Has(Key),
    /// Passes the visible write of an entry to the turn.
    Flush(Key),
    GetSize,
    Scan(Box<ScanProgress>),
    Pinned(Box<PinnedRead>),
}

impl CollectionOperation {
    pub fn get_unpinned(&self) -> &Self {
        if let Self::Pinned(read) = self { &read.operation } else { self }
    }
}

pub struct ScanProgress {
    /// The keys that have yet to be read.
    range: KeyRange,
    limit: usize,
    is_reverse: bool,
    results: Vec<Value>,
}

impl ScanProgress {
    /// Returns the request for the next page, or `None` at the end.
    fn get_next_page(&self) -> Option<Scan> {
        let row_count =
            self.results.len().clamp(FIRST_PAGE_ROW_COUNT, MAX_PAGE_ROW_COUNT).min(self.limit - self.results.len());
        let scan = Scan { range: self.range.clone(), limit: row_count as u32, is_reverse: self.is_reverse };
        (row_count > 0 && !self.range.is_empty()).then_some(scan)
    }
}

impl Attachment {
    pub fn get_entry_prefix(&self) -> RowAddress {
        let id = self.descriptor.get_collection_id().expect("only a collection has entries");
        layout::get_collection_rows(&self.owner.reference, id)
    }

    fn get_entry_row(&self, key: &Key) -> RowAddress {
        RowAddress { timeline: self.owner.row.timeline, key: key.clone() }
    }

    fn get_index_key(&self, index: i64) -> Key {
        EntryKey::Number(index as f64).append_to(self.get_entry_prefix().key)
    }
}

impl Runner<'_> {
    pub(super) fn create_collection(&self, describe: fn(layout::CollectionId) -> Descriptor) -> JsResult<Value> {
        self.create_attachment(describe(self.id_generator.generate_bytes()), 0)
    }

    /// Implements `get` and `has`.
    pub(super) fn prepare_lookup(
        &self,
        receiver: &Value,
        key: &Value,
        lookup: fn(Key) -> CollectionOperation,
    ) -> JsResult<Operation> {
        let collection = self.require_attachment(receiver, MAP)?;
        let key = self.encode_map_key(&collection, key)?;
        self.charge_lookup(&key)?;
        let operation = lookup(key);
        Ok(Operation::Collection { collection, operation })
    }

    /// Implements `set`, and `delete` if `value` is `None`.
    pub(super) fn post_map_write(&self, receiver: &Value, key: &Value, value: Option<&Value>) -> JsResult<()> {
        let collection = self.require_attachment(receiver, MAP)?;
        self.require_changeable(&collection)?;
        let key = self.encode_map_key(&collection, key)?;
        let cell = value.map(|value| self.encode_entry(&collection, value)).transpose()?;
        cell.as_ref().map_or(Ok(()), |cell| self.verify_written_entry(&collection, &key, cell))?;
        self.charge_replaceable_write(&key, VALUE_COLUMN, cell.as_ref().map_or(0, |cell| cell.len()))?;
        match value.zip(cell.as_ref()) {
            Some((value, cell)) => {
                self.replace_entry_copies(&collection, &key, value)?;
                self.track_entry_copy(&collection, &key, (value, cell), CopyOrigin::Write)?;
            }
            None => self.forget_entry_copies(&key),
        }
        self.as_legacy().report_entry_write(&collection, &key);
        self.as_legacy().record_stale_part(&collection, &key, value.zip(cell.as_deref()))?;
        let frame = self.get_current_frame()?;
        if frame.queue.borrow().has_collection_access() {
            self.races.start_overtaking(&frame);
            self.pin_queued_reads(&frame, &collection, &key);
        }
        self.publish_write(&collection, &key, cell);
        self.post_operation(Operation::Collection { collection, operation: CollectionOperation::Flush(key) })
    }

    pub(super) fn prepare_size_read(&self, receiver: &Value) -> JsResult<Operation> {
        let collection = self.require_attachment(receiver, MAP)?;
        Ok(Operation::Collection { collection, operation: CollectionOperation::GetSize })
    }

    pub(super) fn prepare_map_scan(
        &self,
        receiver: &Value,
        [start, end, limit, reverse, prefix]: [&Value; 5],
    ) -> JsResult<Operation> {
        let collection = self.require_attachment(receiver, MAP)?;
        let describe_map = || self.describe_attachment(&collection);
        let encode_bound = |key| self.append_map_bound(collection.get_entry_prefix().key, key, &describe_map);
        let mut range = KeyRange::from_prefix(&collection.get_entry_prefix().key);
        for (bound, key) in [(&mut range.start, start), (&mut range.end, end)] {
            if !key.is_undefined() {
                *bound = encode_bound(key)?;
            }
        }
        if !prefix.is_undefined() {
            let KeyRange { start, end } = KeyRange::from_prefix(&encode_bound(prefix)?);
            range = KeyRange { start: range.start.max(start), end: range.end.min(end) };
        }
        let limit = match limit.get_kind() {
            Kind::Undefined => usize::MAX,
            Kind::Number(limit) if limit >= 0.0 && limit.trunc() == limit => limit as usize,
            _ => {
                return Err(
                    self.fail(ErrorCode::InvalidArgument, "PersistentMap.scan: limit must be an integer of at least 0")
                );
            }
        };
        let is_reverse = match reverse.get_kind() {
            Kind::Undefined => false,
            Kind::Boolean(is_reverse) => is_reverse,
            _ => return Err(self.fail(ErrorCode::InvalidArgument, "PersistentMap.scan: reverse must be a boolean")),
        };
        self.prepare_scan(collection, range, limit, is_reverse)
    }

    /// Implements `append`.
    pub(super) fn append_to_list(&self, receiver: &Value, value: &Value) -> JsResult<Value> {
        let list = self.require_attachment(receiver, LIST)?;
        self.require_changeable(&list)?;
        let cell = self.encode_entry(&list, value)?;
        let index = self.get_count(&list);
        let key = list.get_index_key(index);
        self.verify_written_entry(&list, &key, &cell)?;
        self.track_entry_copy(&list, &key, (value, &cell), CopyOrigin::Write)?;
        self.as_legacy().report_entry_write(&list, &key);
        self.write_cell(&self.declare_entry_row(&list, &key), VALUE_COLUMN, Some(cell))?;
        self.set_count(&list, index + 1)?;
        self.end_queued_slices(&list, &key)?;
        self.record_access(Access::Write, || Location::Attachment(list.index));
        self.record_access(Access::Write, || Location::Entry(list.index, key));
        Ok(self.context.new_undefined())
    }

    /// Excludes the element `key` and all later ones from the slices that were requested before it was appended.
    fn end_queued_slices(&self, list: &Attachment, key: &Key) -> JsResult<()> {
        let frame = self.get_current_frame()?;
        let mut queue = frame.queue.borrow_mut();
        if !queue.has_scan() {
            return Ok(());
        }
        for task in &mut queue.tasks {
            if let Operation::Collection { collection, operation: CollectionOperation::Scan(slice) } =
                &mut task.operation
                && collection.index == list.index
                && slice.range.end > *key
            {
                slice.range.end = key.clone();
            }
        }
        Ok(())
    }

    /// Implements `slice`, with the index rules of `Array.prototype.slice`.
    pub(super) fn prepare_list_slice(&self, receiver: &Value, start: &Value, end: &Value) -> JsResult<Operation> {
        let list = self.require_attachment(receiver, LIST)?;
        // The length is read only if an index needs it, so that a slice of old elements does not conflict with appends.
        let resolve_index = |index: &Value, default: f64| match index.get_kind() {
            Kind::Undefined => Ok(default as i64),
            Kind::Number(index) if index <= -1.0 => Ok((self.get_count(&list) + (index.max(-1e18) as i64)).max(0)),
            Kind::Number(index) => Ok(index as i64),
            _ => Err(self.fail(ErrorCode::InvalidArgument, "PersistentList.slice: start and end must be numbers")),
        };
        let (start, mut end) = (resolve_index(start, 0.0)?, resolve_index(end, f64::INFINITY)?);
        if end == i64::MAX {
            end = self.get_count(&list);
        }
        let range = KeyRange { start: list.get_index_key(start), end: list.get_index_key(end) };
        // The slice excludes what the running code appends from now on.
        self.record_access(Access::Read, || Location::Attachment(list.index));
        self.prepare_scan(list, range, usize::MAX, false)
    }

    fn prepare_scan(
        &self,
        collection: Rc<Attachment>,
        range: KeyRange,
        limit: usize,
        is_reverse: bool,
    ) -> JsResult<Operation> {
        let progress = Box::new(ScanProgress { range, limit, is_reverse, results: Vec::new() });
        Ok(Operation::Collection { collection, operation: CollectionOperation::Scan(progress) })
    }

    fn encode_entry(&self, collection: &Attachment, value: &Value) -> JsResult<CellValue> {
        let describe_entry = || format!("{}[...]", self.describe_attachment(collection));
        self.encode_cell(value, MAX_STORED_VALUE_BYTES, &describe_entry)
    }

    fn encode_map_key(&self, map: &Attachment, key: &Value) -> JsResult<Key> {
        self.append_map_key(map.get_entry_prefix().key, key, &|| self.describe_attachment(map))
    }

    /// Returns the address of an entry. The entries of a new collection are never fetched.
    fn declare_entry_row(&self, collection: &Attachment, key: &Key) -> RowAddress {
        let row = collection.get_entry_row(key);
        if collection.declared_keys.as_ref().is_some_and(|keys| keys.borrow_mut().insert(key.clone())) {
            self.turn().create_row(&row);
        }
        row
    }

    pub(super) fn read_entry(&self, collection: &Attachment, key: &Key) -> Result<Option<CellValue>, NotFetched> {
        let row = self.declare_entry_row(collection, key);
        self.turn().read_cell(&row, VALUE_COLUMN)
    }

    /// Requests the rows that `operation` will read first.
    pub(super) fn probe_collection(
        &self,
        collection: &Attachment,
        operation: &CollectionOperation,
    ) -> Result<(), NotFetched> {
        match operation {
            CollectionOperation::Get(key) | CollectionOperation::Has(key) | CollectionOperation::Flush(key) => {
                self.read_entry(collection, key).map(drop)
            }
            CollectionOperation::Scan(progress) => progress
                .get_next_page()
                .map_or(Ok(()), |scan| self.turn().scan_rows(collection.owner.row.timeline, &scan).map(drop)),
            CollectionOperation::GetSize => Ok(()),
            CollectionOperation::Pinned(read) => self.probe_collection(collection, &read.operation),
        }
    }

    pub(super) fn run_collection_operation(
        &self,
        collection: &Rc<Attachment>,
        operation: &mut CollectionOperation,
    ) -> Step<Value> {
        self.charge_heap(0)?;
        if matches!(operation, CollectionOperation::GetSize | CollectionOperation::Pinned(_)) {
            self.turn().check_assumptions()?;
        }
        if matches!(collection.descriptor, Descriptor::Map(_)) {
            self.record_map_read(collection, operation);
        }
        Ok(match operation {
            CollectionOperation::Get(key) => match self.look_up_entry(collection, key)? {
                Some(cell) => {
                    let value = self.decode_entry(collection, key, &cell)?;
                    self.track_entry_copy(collection, key, (&value, &cell), CopyOrigin::Read).map(|()| value)?
                }
                None => self.context.new_undefined(),
            },
            CollectionOperation::Has(key) => self.context.new_boolean(self.look_up_entry(collection, key)?.is_some()),
            CollectionOperation::Pinned(read) => self.run_pinned_read(collection, read)?,
            CollectionOperation::Flush(key) => {
                self.flush_queued_write(collection, key, !self.is_speculative())?;
                self.context.new_undefined()
            }
            CollectionOperation::GetSize => {
                self.flush_queued_writes(collection)?;
                self.new_integer(self.get_count(collection))
            }
            CollectionOperation::Scan(progress) => {
                self.flush_queued_writes(collection)?;
                self.continue_scan(collection, progress, |_| true)?
            }
        })
    }

    pub(super) fn look_up_entry(&self, map: &Attachment, key: &Key) -> Result<Option<CellValue>, NotFetched> {
        self.queued_writes.find_write(map, key).map_or_else(|| self.read_entry(map, key), Ok)
    }

    /// Records the access of `operation`, if it is a read that takes effect now.
    pub(super) fn record_map_read(&self, map: &Attachment, operation: &CollectionOperation) {
        match operation {
            CollectionOperation::Get(key) | CollectionOperation::Has(key) => {
                self.record_access(Access::Read, || Location::Entry(map.index, key.clone()));
            }
            CollectionOperation::GetSize | CollectionOperation::Scan(_) => {
                self.record_access(Access::Read, || Location::Attachment(map.index));
            }
            CollectionOperation::Flush(_) | CollectionOperation::Pinned(_) => {}
        }
    }

    pub(super) fn write_entry(&self, map: &Attachment, key: &Key, cell: Option<CellValue>) -> Step<()> {
        self.replace_entry(map, key, self.read_entry(map, key)?, cell)
    }

    /// Like [`Self::read_entry`], for a write, whose caller does not see the result.
    pub(super) fn read_or_assume_entry(&self, map: &Attachment, key: &Key) -> Result<Option<CellValue>, NotFetched> {
        self.read_entry(map, key).or_else(|NotFetched| {
            self.turn().assume_absent_cell(&map.get_entry_row(key), VALUE_COLUMN).then_some(None).ok_or(NotFetched)
        })
    }

    pub(super) fn replace_entry(
        &self,
        map: &Attachment,
        key: &Key,
        stored: Option<CellValue>,
        cell: Option<CellValue>,
    ) -> Step<()> {
        self.write_history.save_stored_value(map, key, &stored);
        if stored.is_some() != cell.is_some() {
            self.add_to_count(map, if cell.is_some() { 1 } else { -1 })?;
        }
        if stored != cell {
            self.turn().write_cell(&map.get_entry_row(key), VALUE_COLUMN, cell);
        }
        self.context.budget().check_clock();
        Ok(())
    }

    pub(super) fn decode_entry(&self, collection: &Rc<Attachment>, key: &Key, cell: &[u8]) -> JsResult<Value> {
        let value = self.as_legacy().mark_entry(collection, key, self.decode_value(cell)?)?;
        self.verify_entry(collection, key, &value).map(|()| value)
    }

    /// `is_present` returns false for an entry that has been deleted since the scan, so that no change of its copy is lost.
    pub(super) fn continue_scan(
        &self,
        collection: &Rc<Attachment>,
        progress: &mut ScanProgress,
        is_present: impl Fn(&Key) -> bool,
    ) -> Step<Value> {
        let prefix = collection.get_entry_prefix();
        while let Some(scan) = progress.get_next_page() {
            let rows = self.turn().scan_rows(prefix.timeline, &scan)?;
            let last_key_bytes = rows.last().map_or(0, |(key, _)| key.len());
            self.charge_read_key(scan.range.start.len() + scan.range.end.len() + last_key_bytes)?;
            if let (Descriptor::List(_), Some((key, _))) = (collection.descriptor, rows.last()) {
                // A call that was queued before the slice may have appended it since.
                self.record_access(Access::Read, || Location::Entry(collection.index, key.clone()));
            }
            for (key, row) in &rows {
                self.charge_heap(row.get_byte_count())?;
                let cell = row.get_value().unwrap_or_default();
                let value = self.decode_entry(collection, key, cell)?;
                if is_present(key) {
                    self.track_entry_copy(collection, key, (&value, cell), CopyOrigin::Read)?;
                }
                progress.results.push(match collection.descriptor {
                    Descriptor::Map(_) => {
                        self.context.new_array([self.decode_map_key(&key[prefix.key.len()..])?, value])?
                    }
                    _ => value,
                });
            }
            match rows.last().filter(|_| rows.len() == scan.limit as usize) {
                Some((key, _)) if progress.is_reverse => progress.range.end = key.clone(),
                Some((key, _)) => progress.range.start = key.get_successor(),
                None => break,
            }
            self.context.budget().check_clock();
            self.context.check_interrupt()?;
        }
        Ok(self.context.new_array(progress.results.drain(..))?)
    }

    /// Returns a path such as `Ledger.totals["ada"]`.
    pub(super) fn describe_entry(&self, collection: &Attachment, key: &Key) -> JsResult<String> {
        let suffix = &key[collection.get_entry_prefix().key.len()..];
        let key = self.decode_map_key(suffix)?;
        let key = match key.get_kind() {
            Kind::String => format!("{:?}", key.to_text()?),
            Kind::Array => layout::decode_entry_key(suffix).unwrap_or_default().to_json().to_string(),
            _ => key.to_text()?,
        };
        Ok(format!("{}[{key}]", self.describe_attachment(collection)))
    }

    /// Deletes the entries of the collections that are no longer in a field.
    pub(super) fn purge_dropped_collections(&self) {
        for attachment in self.tables.attachments.borrow().iter() {
            if attachment.descriptor.get_collection_id().is_some()
                && !attachment.is_bound()
                && self.get_count(attachment) > 0
            {
                self.purge_rows(&attachment.get_entry_prefix());
            }
        }
    }
}
