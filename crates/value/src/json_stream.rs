//! Serializes an encoded value as [`Value::to_json`] would, without its trees, which take 100 bytes per small element.

use std::{cell::RefCell, collections::BTreeSet};

use serde::{Serialize, Serializer, ser::Error};

use crate::{Item, MAX_DEPTH, Reader, Value, ValueError};

/// The JSON form of an encoded value. It can be serialized once.
pub struct JsonStream<'a>(RefCell<Reader<'a>>);

/// The next value of a stream.
#[derive(Clone, Copy)]
struct NextValue<'a, 'b> {
    reader: &'b RefCell<Reader<'a>>,
    /// See [`find_tagged_objects`].
    tagged_offsets: &'b BTreeSet<usize>,
    depth: usize,
}

struct Repetition<T>(T, usize);

impl<'a> JsonStream<'a> {
    pub fn new(encoded: &'a [u8]) -> Self {
        Self(RefCell::new(Reader::new(encoded)))
    }
}

impl Serialize for JsonStream<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tagged_offsets = BTreeSet::new();
        find_tagged_objects(&mut self.0.borrow().clone(), 0, &mut tagged_offsets).map_err(S::Error::custom)?;
        NextValue { reader: &self.0, tagged_offsets: &tagged_offsets, depth: 0 }.serialize(serializer)
    }
}

impl<T: Serialize> Serialize for Repetition<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(std::iter::repeat_n(&self.0, self.1))
    }
}

/// The next key of an object.
struct NextKey<'a, 'b>(&'b RefCell<Reader<'a>>);

impl Serialize for NextKey<'_, '_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let key = self.0.borrow_mut().read_key().map_err(S::Error::custom)?;
        Value::String(crate::Text::from_valid_wtf8(key)).to_json().serialize(serializer)
    }
}

impl Serialize for NextValue<'_, '_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self { reader, tagged_offsets, depth }, start) = (*self, self.reader.borrow().clone());
        let (item, child) = (reader.borrow_mut().read_item(), Self { depth: depth + 1, ..*self });
        match item.ok().filter(|_| depth < MAX_DEPTH) {
            Some(Item::Array(count)) => Repetition(child, count).serialize(serializer),
            Some(Item::Set(count)) => serializer.collect_map([("$set", Repetition(child, count))]),
            Some(Item::Map(count)) => serializer.collect_map([("$map", Repetition([child; 2], count))]),
            Some(Item::Object(count)) => {
                let is_plain = !tagged_offsets.contains(&reader.borrow().offset());
                if is_plain {
                    serializer.collect_map((0..count).map(|_| (NextKey(reader), child)))
                } else {
                    serializer.collect_map([("$object", Repetition((NextKey(reader), child), count))])
                }
            }
            _ => {
                reader.replace(start);
                Value::read(&mut reader.borrow_mut(), depth).map_err(S::Error::custom)?.to_json().serialize(serializer)
            }
        }
    }
}

/// Reads one value, and adds to `offsets` the offset of the first entry of each object that needs `$object`.
pub(crate) fn find_tagged_objects(
    reader: &mut Reader<'_>,
    depth: usize,
    offsets: &mut BTreeSet<usize>,
) -> Result<(), ValueError> {
    let (child_count, has_keys) = match reader.read_item()? {
        _ if depth > MAX_DEPTH => return Err(ValueError::TooDeep),
        Item::Array(count) | Item::Set(count) => (count, false),
        Item::Map(count) => (2 * count, false),
        Item::Object(count) => (count, true),
        _ => (0, false),
    };
    let offset = reader.offset();
    (0..child_count).try_for_each(|_| {
        if has_keys && !str::from_utf8(reader.read_key()?).is_ok_and(|key| crate::json::is_plain_key(key, child_count))
        {
            offsets.insert(offset);
        }
        find_tagged_objects(reader, depth + 1, offsets)
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_reserved_key_of_serde_json_survives_its_parser() {
        let object = Value::from_object([("$serde_json::private::RawValue", "[5]".into()), ("other", "1".into())]);
        let streamed = serde_json::to_string(&JsonStream::new(&object.encode().unwrap())).unwrap();
        for text in [streamed, object.to_json().to_string()] {
            assert_eq!(Value::from_json(&serde_json::from_str(&text).unwrap()).unwrap(), object);
            serde_json::from_str::<serde::de::IgnoredAny>(&text).unwrap();
        }
    }

    #[test]
    fn a_stream_equals_the_tree() {
        let json = json!([
            {"b": [1, 2.5, null, {"$undefined": true}], "a": {"$map": [[{"$set": [1]}, {}]]}, "$ref": "x"},
            {"$object": [["$ref", {"$bytes": "AAE="}]]},
            {"$object": [["a", [{"c": 1}]], [{"$utf16": [55357]}, {"$bigint": "-12"}]]},
        ]);
        let value = Value::from_json(&json).unwrap();
        let encoded = value.encode().unwrap();
        assert_eq!(serde_json::to_string(&JsonStream::new(&encoded)).unwrap(), value.to_json().to_string());
        assert!(serde_json::to_string(&JsonStream::new(&encoded[..encoded.len() - 1])).is_err());
    }
}
