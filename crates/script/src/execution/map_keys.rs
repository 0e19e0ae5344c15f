//! Converts the keys of a `PersistentMap` between JavaScript values and [`EntryKey`].

use vatline_model::{ErrorCode, Key};

use super::Runner;
use crate::{
    layout::EntryKey,
    limits::MAX_KEY_BYTES,
    quickjs::{JsResult, Kind, Value},
};

/// Includes `prefix` and the tag of the key's type.
fn get_max_key_bytes(prefix: &Key) -> usize {
    prefix.len() + 1 + MAX_KEY_BYTES
}

impl Runner<'_> {
    /// Returns `prefix` followed by the encoding of `key`.
    pub(super) fn append_map_key(&self, prefix: Key, key: &Value, describe_map: &dyn Fn() -> String) -> JsResult<Key> {
        let max_bytes = get_max_key_bytes(&prefix);
        let key = self.append_map_bound(prefix, key, describe_map)?;
        if key.len() > max_bytes {
            let message = format!("a key of {} exceeds max_key_bytes={MAX_KEY_BYTES}", describe_map());
            return Err(self.fail(ErrorCode::LimitExceeded, message));
        }
        Ok(key)
    }

    /// Like [`Self::append_map_key`], but truncates a longer key to one byte more than the limit. That keeps its order
    /// relative to each valid key.
    pub(super) fn append_map_bound(
        &self,
        prefix: Key,
        key: &Value,
        describe_map: &dyn Fn() -> String,
    ) -> JsResult<Key> {
        let max_bytes = get_max_key_bytes(&prefix);
        let append = |prefix: Key, scalar: &Value, encode: fn(EntryKey, Key) -> Key| match scalar.get_kind() {
            Kind::Number(number) if !number.is_nan() => Ok(encode(EntryKey::Number(number), prefix)),
            Kind::String => {
                scalar.with_cesu8(|text| encode(EntryKey::String(&text[..text.len().min(MAX_KEY_BYTES + 1)]), prefix))
            }
            _ => {
                let rule = "must be a string or a number other than NaN, or an array of them";
                Err(self.fail(ErrorCode::InvalidArgument, format!("a key of {} {rule}", describe_map())))
            }
        };
        if key.get_kind() != Kind::Array {
            return append(prefix, key, |key, prefix| key.append_to(prefix));
        }
        let mut tuple = EntryKey::start_tuple(prefix);
        for element in key.elements()? {
            tuple = append(tuple, &element?, |element, tuple| element.append_to_tuple(tuple))?;
            if tuple.len() > max_bytes {
                return Ok(Key::from(&tuple[..=max_bytes]));
            }
        }
        Ok(tuple)
    }

    pub(super) fn decode_map_key(&self, suffix: &[u8]) -> JsResult<Value> {
        let convert = |key: EntryKey| match key {
            EntryKey::Number(number) => Ok(self.context.new_number(number)),
            EntryKey::String(text) => self.context.new_string(text),
        };
        if let Some(key) = EntryKey::decode(suffix) {
            return convert(key);
        }
        let elements = EntryKey::decode_tuple(suffix, convert).ok_or_else(|| self.fail_on_malformed("a map key"))?;
        self.context.new_array(elements.into_iter().collect::<JsResult<Vec<_>>>()?)
    }
}
