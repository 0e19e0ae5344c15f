//! Encodes JSON text as [`Value::from_json`] and [`Value::encode`] would, without their trees, which take up to 140 bytes
//! per byte of text.
//!
//! A container's contents are written first, and its header when their count is known. An object with a single tag is
//! then rewritten in place.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use vatline_model::{ErrorCode, Failure};

use crate::{
    Item, Reader, Text, Value, ValueError, Writer,
    json::{find_tag, parse_tagged},
    validate_value,
};

const MAX_VALUE_COUNT: usize = 1 << 21;

/// Returns the encoding of the tagged JSON in `text`. The caller applies [`crate::check_number_literals`].
pub fn encode_json(text: &str) -> Result<Bytes, Failure> {
    let (mut encoder, mut deserializer) = (JsonEncoder::default(), serde_json::Deserializer::from_str(text));
    match encoder.deserialize(&mut deserializer).and_then(|()| deserializer.end()) {
        Ok(()) => {
            encoder.writer.check_size()?;
            validate_value(encoder.writer.as_slice())?;
            Ok(encoder.writer.finish())
        }
        Err(_) if let Some(failure) = encoder.failure.take() => Err(failure),
        // `serde_json` exposes this cause only through its message.
        Err(error) if error.to_string().starts_with("recursion limit") => Err(ValueError::TooDeep.into()),
        Err(error) => Err(Failure::new(ErrorCode::InvalidRequest, format!("the value is not valid JSON: {error}"))),
    }
}

#[derive(Default)]
struct JsonEncoder {
    writer: Writer,
    /// The replacement of a part of `writer`.
    scratch: Writer,
    /// The positions of the encoded keys of the objects that are open.
    keys: Vec<Range<usize>>,
    value_count: usize,
    /// The cause of an error that is not the deserializer's own.
    failure: Option<Failure>,
}

impl JsonEncoder {
    fn record_failure<E: de::Error>(&mut self, failure: impl Into<Failure>) -> E {
        E::custom(self.failure.insert(failure.into()))
    }

    fn replace_range(&mut self, range: Range<usize>, write: impl FnOnce(&mut Writer)) {
        self.scratch.clear();
        write(&mut self.scratch);
        self.writer.replace_range(range, self.scratch.as_slice());
    }

    /// Writes the header of an empty container, which takes one byte, and returns its offset.
    fn start_container(&mut self) -> usize {
        self.writer.write_array_header(0);
        self.writer.len() - 1
    }

    fn finish_object(&mut self, start: usize, first_key_index: usize) -> Result<(), ValueError> {
        let member_count = self.count_keys(first_key_index)?;
        self.keys.truncate(first_key_index);
        let mut reader = Reader::new(&self.writer.as_slice()[start + 1..]);
        if member_count == 1
            && let Some((tag, expected)) = str::from_utf8(reader.read_key()?).ok().and_then(find_tag)
        {
            let contents_start = start + 1 + reader.offset();
            let contents = &self.writer.as_slice()[contents_start..];
            let encoded = encode_tagged(tag, contents)?.ok_or(ValueError::InvalidTag { tag, expected })?;
            self.writer.replace_range(start..self.writer.len(), &encoded);
        } else {
            self.replace_range(start..start + 1, |writer| writer.write_object_header(member_count));
        }
        Ok(())
    }

    /// Returns the number of keys. A repeated one is refused, because either value could be the intended one.
    fn count_keys(&mut self, first_key_index: usize) -> Result<usize, ValueError> {
        let (encoded, keys) = (self.writer.as_slice(), &mut self.keys[first_key_index..]);
        keys.sort_unstable_by_key(|key| &encoded[key.clone()]);
        let has_repeat = keys.windows(2).any(|pair| encoded[pair[0].clone()] == encoded[pair[1].clone()]);
        if has_repeat { Err(ValueError::RepeatedKey) } else { Ok(keys.len()) }
    }
}

/// Returns `None` if the encoded `contents` do not have the shape that `tag` requires.
fn encode_tagged(tag: &str, contents: &[u8]) -> Result<Option<Bytes>, ValueError> {
    let (mut reader, mut writer) = (Reader::new(contents), Writer::new());
    match (tag, reader.read_item()?) {
        ("$set", Item::Array(count)) => {
            writer.write_set_header(count);
            writer.write_encoded(&contents[reader.offset()..]);
        }
        ("$map" | "$object", Item::Array(count)) => {
            let is_map = tag == "$map";
            (if is_map { Writer::write_map_header } else { Writer::write_object_header })(&mut writer, count);
            for _ in 0..count {
                if !matches!(reader.read_item()?, Item::Array(2)) || !(is_map || reader.clone().read_key().is_ok()) {
                    return Ok(None);
                }
                let pair_start = reader.offset();
                (0..2).try_for_each(|_| reader.visit_scalars(0, &mut |_, _| Ok(())))?;
                writer.write_encoded(&contents[pair_start..reader.offset()]);
            }
        }
        ("$utf16", Item::Array(count)) => {
            let read_unit =
                |_| if let Ok(Item::Integer(unit)) = reader.read_item() { unit.try_into().ok() } else { None };
            let Some(units) = (0..count).map(read_unit).collect::<Option<Vec<u16>>>() else { return Ok(None) };
            writer.write_string(Text::from_utf16(&units).as_wtf8());
        }
        (_, Item::Array(_) | Item::Object(_) | Item::Map(_) | Item::Set(_)) => return Ok(None),
        _ => return parse_tagged(tag, &Value::decode(contents)?.to_json()).map(|value| value?.encode()).transpose(),
    }
    Ok(Some(writer.finish()))
}

impl<'de> DeserializeSeed<'de> for &mut JsonEncoder {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        self.value_count += 1;
        if self.value_count > MAX_VALUE_COUNT {
            let message = format!("the JSON exceeds max_value_count={MAX_VALUE_COUNT}");
            return Err(self.record_failure(Failure::new(ErrorCode::LimitExceeded, message)));
        }
        deserializer.deserialize_any(self)
    }
}

/// Writes a key, which does not count as a value.
struct KeyEncoder<'a>(&'a mut JsonEncoder);

impl<'de> DeserializeSeed<'de> for KeyEncoder<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_str(self.0)
    }
}

impl<'de> Visitor<'de> for &mut JsonEncoder {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.writer.write_null();
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.writer.write_bool(value);
        Ok(())
    }

    fn visit_i64<E: de::Error>(self, integer: i64) -> Result<(), E> {
        self.visit_f64(integer as f64)
    }

    fn visit_u64<E: de::Error>(self, integer: u64) -> Result<(), E> {
        self.visit_f64(integer as f64)
    }

    fn visit_f64<E>(self, number: f64) -> Result<(), E> {
        self.writer.write_number(number);
        Ok(())
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        self.writer.write_string(text);
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let (start, mut count) = (self.start_container(), 0);
        while elements.next_element_seed(&mut *self)?.is_some() {
            count += 1;
        }
        self.replace_range(start..start + 1, |writer| writer.write_array_header(count));
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let (object_start, first_key_index) = (self.start_container(), self.keys.len());
        let mut start = self.writer.len();
        while entries.next_key_seed(KeyEncoder(self))?.is_some() {
            self.keys.push(start..self.writer.len());
            entries.next_value_seed(&mut *self)?;
            start = self.writer.len();
        }
        self.finish_object(object_start, first_key_index).map_err(|error| self.record_failure(error))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{
        collection::{btree_map, vec},
        prelude::*,
        sample::select,
        test_runner::RngSeed,
    };

    use super::*;

    const SCALARS: &[&str] = &[
        "null",
        "true",
        "-0",
        "7",
        "55357",
        "0.1",
        "10000000000000000000",
        r#""é\n""#,
        r#""-12""#,
        r#""AQID""#,
        r#""NaN""#,
        r#""2027-01-07T12:00:00Z""#,
    ];
    const SCALAR_TAGS: &[&str] = &["$ref", "$undefined", "$bigint", "$bytes", "$date", "$number"];
    const KEYS: &[&str] = &["a", "b", "\\u0063", "$map", "$set", "$object"];

    fn encode_tree(text: &str) -> Option<Bytes> {
        Value::from_json(&serde_json::from_str(text).ok()?).ok()?.encode().ok()
    }

    fn generate_json() -> impl Strategy<Value = String> {
        let leaf = prop_oneof![
            select(SCALARS).prop_map(String::from),
            (select(SCALAR_TAGS), select(SCALARS)).prop_map(|(tag, text)| format!(r#"{{"{tag}": {text}}}"#)),
            vec(select(SCALARS), 0..3).prop_map(|units| format!(r#"{{"$utf16": [{}]}}"#, units.join(","))),
        ];
        leaf.prop_recursive(3, 200, 10, |child| {
            let child = child.prop_map(|text| if encode_tree(&text).is_some() { text } else { r#""x""#.into() });
            let members = btree_map(select(KEYS), child.clone(), 0..5).prop_map(|members| {
                members.iter().map(|(key, value)| format!(r#""{key}": {value}"#)).collect::<Vec<_>>()
            });
            let pair = (child.clone(), child.clone()).prop_map(|(key, value)| format!("[{key}, {value}]"));
            prop_oneof![
                vec(child, 0..20).prop_map(|elements| format!("[{}]", elements.join(","))),
                members.prop_shuffle().prop_map(|members| format!("{{{}}}", members.join(","))),
                (select(KEYS), vec(pair, 0..4))
                    .prop_map(|(key, pairs)| format!(r#"{{"{key}": [{}]}}"#, pairs.join(","))),
            ]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

        #[test]
        fn the_encoding_equals_that_of_the_tree(text in generate_json()) {
            prop_assert_eq!(encode_json(&text).ok(), encode_tree(&text));
        }
    }

    #[test]
    fn the_reserved_key_of_serde_json_is_an_ordinary_key() {
        let key = "$serde_json::private::RawValue";
        let expected = Value::from_object([(key, "[1]".into())]).encode().unwrap();
        assert_eq!(encode_json(&format!(r#"{{"{key}": "[1]"}}"#)), Ok(expected));
    }

    #[test]
    fn refuses_trailing_text_and_what_exceeds_a_limit() {
        let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(encode_json(&nest_arrays(100)).is_ok());
        for (text, expected) in [
            ("{} {}".into(), "trailing"),
            (r#"[{"a": 1, "b": {"a": 2}, "\u0061": 3}]"#.into(), "the same key twice"),
            (format!("[{}0]", "0,".repeat(MAX_VALUE_COUNT)), "max_value_count"),
            (nest_arrays(101), "max_depth"),
            (nest_arrays(1000), "max_depth"),
        ] {
            assert!(encode_json(&text).unwrap_err().message.contains(expected), "expected={expected}");
        }
    }
}
