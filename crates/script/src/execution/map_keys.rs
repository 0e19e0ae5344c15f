//! Converts the keys of a `PersistentMap` between JavaScript values and [`EntryKey`].

use vatline_model::{ErrorCode, Key};

use super::Runner;
use crate::{
    layout::EntryKey,
    limits::MAX_KEY_BYTES,
    quickjs::{JsResult, Kind, Value},
};

impl Runner<'_> {
    /// Returns `prefix` followed by the encoding of `key`.
    pub(super) fn append_map_key(&self, prefix: Key, key: &Value, describe_map: &dyn Fn() -> String) -> JsResult<Key> {
        let fail = |code, rule: &str| self.fail(code, format!("a key of {} {rule}", describe_map()));
        let fail_on_size = || fail(ErrorCode::LimitExceeded, &format!("exceeds max_key_bytes={MAX_KEY_BYTES}"));
        let append = |prefix: Key, scalar: &Value, encode: fn(EntryKey, Key) -> Key| match scalar.get_kind() {
            Kind::Number(number) if !number.is_nan() => Ok(encode(EntryKey::Number(number), prefix)),
            Kind::String => scalar
                .with_cesu8(|text| (text.len() <= MAX_KEY_BYTES).then(|| encode(EntryKey::String(text), prefix)))?
                .ok_or_else(fail_on_size),
            _ => Err(fail(
                ErrorCode::InvalidArgument,
                "must be a string or a number other than NaN, or an array of them",
            )),
        };
        if key.get_kind() != Kind::Array {
            return append(prefix, key, |key, prefix| key.append_to(prefix));
        }
        let mut tuple = EntryKey::start_tuple(prefix);
        let max_bytes = tuple.len() + MAX_KEY_BYTES;
        for element in key.elements()? {
            tuple = append(tuple, &element?, |element, tuple| element.append_to_tuple(tuple))?;
            if tuple.len() > max_bytes {
                return Err(fail_on_size());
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
