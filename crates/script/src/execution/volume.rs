//! Counts the bytes that a transaction would commit: its writes, and the keys of its reads.

use std::{
    cell::{Cell, RefCell},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::{ErrorCode, Key};

use super::Runner;
use crate::{
    limits::{MAX_READ_KEY_BYTES, MAX_WRITTEN_BYTES},
    quickjs::JsResult,
};

#[derive(Default)]
pub struct Volume {
    /// An undone call restores it.
    pub written_bytes: Cell<usize>,
    /// By row key and column, what the last write of a map entry or a count has added to `written_bytes`.
    replaceable_writes: RefCell<FxHashMap<(Key, Key), usize>>,
    read_key_bytes: Cell<usize>,
    /// The hashes of the map keys that `read_key_bytes` includes.
    read_key_hashes: RefCell<FxHashSet<u64>>,
}

impl Runner<'_> {
    /// Counts `byte_count` toward the write volume and the heap.
    pub(super) fn charge_write(&self, byte_count: usize) -> JsResult<()> {
        self.charge_heap(byte_count)?;
        // A query's migrations are never sent or logged.
        if !self.is_query() {
            self.volume.written_bytes.update(|total_bytes| total_bytes + byte_count);
        }
        if self.volume.written_bytes.get() > MAX_WRITTEN_BYTES {
            let message = format!("the transaction's writes and messages exceed max_written_bytes={MAX_WRITTEN_BYTES}");
            return Err(self.fail(ErrorCode::LimitExceeded, message));
        }
        Ok(())
    }

    /// Like [`Self::charge_write`], for a cell that can be written repeatedly. Only its last write counts.
    pub(super) fn charge_replaceable_write(&self, key: &Key, column: &[u8], value_bytes: usize) -> JsResult<()> {
        let byte_count = key.len() + column.len() + value_bytes;
        if !self.is_query() {
            let get_id = || (key.clone(), Key::from(column));
            let replaced_bytes = self.volume.replaceable_writes.borrow_mut().insert(get_id(), byte_count).unwrap_or(0);
            self.volume.written_bytes.update(|total_bytes| total_bytes - replaced_bytes);
            self.record_undo(|| {
                let id = get_id();
                move |runner: &Runner| {
                    runner.volume.replaceable_writes.borrow_mut().insert(id, replaced_bytes);
                    Ok(())
                }
            });
        }
        self.charge_write(byte_count)
    }

    /// Counts the bytes of a key that becomes part of the read set.
    pub(super) fn charge_read_key(&self, byte_count: usize) -> JsResult<()> {
        self.volume.read_key_bytes.update(|total_bytes| total_bytes + byte_count);
        if self.volume.read_key_bytes.get() > MAX_READ_KEY_BYTES && !self.is_query() {
            let message = format!("the keys that the transaction reads exceed max_read_key_bytes={MAX_READ_KEY_BYTES}");
            return Err(self.fail(ErrorCode::LimitExceeded, message));
        }
        self.charge_heap(byte_count)
    }

    /// Like [`Self::charge_read_key`], for the `key` of a map entry. The read set has each only once.
    pub(super) fn charge_lookup(&self, key: &Key) -> JsResult<()> {
        let hash_key = || BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
        if self.is_query() || self.volume.read_key_hashes.borrow_mut().insert(hash_key()) {
            self.charge_read_key(key.len())
        } else {
            self.charge_heap(key.len())
        }
    }
}
