//! Names the first key of a page to the browser, which must not get a key that contains a token.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
};

use parking_lot::Mutex;
use vatline_value::redact_tokens;

/// No JSON text starts with it.
const HANDLE_PREFIX: &str = "cursor-";
const MAX_HIDDEN_KEY_COUNT: usize = 1000;

#[derive(Default)]
pub struct Cursors {
    hasher: RandomState,
    /// Pairs of a handle and a key, the least recently created first.
    hidden_keys: Mutex<VecDeque<(String, String)>>,
}

impl Cursors {
    /// Returns `key`, which is JSON text, or a handle of it.
    pub fn create_cursor(&self, key: String) -> String {
        if redact_tokens(&key) == key {
            return key;
        }
        let handle = format!("{HANDLE_PREFIX}{:x}", self.hasher.hash_one(&key));
        let mut hidden_keys = self.hidden_keys.lock();
        hidden_keys.retain(|(other, _)| *other != handle);
        if hidden_keys.len() == MAX_HIDDEN_KEY_COUNT {
            hidden_keys.pop_front();
        }
        hidden_keys.push_back((handle.clone(), key));
        handle
    }

    /// Returns `None` for a handle that has expired.
    pub fn resolve_cursor(&self, cursor: String) -> Option<String> {
        if !cursor.starts_with(HANDLE_PREFIX) {
            return Some(cursor);
        }
        self.hidden_keys.lock().iter().find(|(handle, _)| *handle == cursor).map(|(_, key)| key.clone())
    }
}
