//! Comparison of encoded values that ignores the order of the members of objects, as JSON does.

use std::borrow::Cow;

use crate::{Item, MAX_DEPTH, Reader, ValueError};

/// Longer members are replaced by their hash, so that no byte is copied once for each enclosing object.
const MAX_INLINE_BYTES: usize = 256;
/// Precedes such a hash. It is not the tag of a string, with which members start.
const HASH_MARKER: u8 = 0;

/// Returns bytes that are equal for two values exactly if they differ at most in the order of the members of objects.
/// They are `encoded` itself if it has no object with several members. Digests of them are stored, so they are a format.
pub fn build_comparison_key(encoded: &[u8]) -> Result<Cow<'_, [u8]>, ValueError> {
    // Clients of 0.2.0 send no annotation, and their calls can be repeated by later ones.
    let (_annotation, encoded) = crate::split_annotation(encoded);
    let mut reader = Reader::new(encoded);
    while reader.offset() < encoded.len() {
        if let Item::Object(2..) = reader.read_item()? {
            let mut output = Vec::with_capacity(encoded.len());
            append_value(encoded, &mut Reader::new(encoded), 0, &mut output)?;
            return Ok(output.into());
        }
    }
    Ok(encoded.into())
}

fn append_value(encoded: &[u8], reader: &mut Reader, depth: usize, output: &mut Vec<u8>) -> Result<(), ValueError> {
    if depth > MAX_DEPTH {
        return Err(ValueError::TooDeep);
    }
    let (start, item) = (reader.offset(), reader.read_item()?);
    output.extend_from_slice(&encoded[start..reader.offset()]);
    let mut append_values =
        |count, output: &mut Vec<u8>| (0..count).try_for_each(|_| append_value(encoded, reader, depth + 1, output));
    match item {
        Item::Array(count) | Item::Set(count) => append_values(count, output)?,
        Item::Map(count) => append_values(2 * count, output)?,
        Item::Object(count) => {
            let (members_start, mut members) = (output.len(), Vec::new());
            for _ in 0..count {
                let member_start = output.len();
                append_values(2, output)?;
                members.push(member_start..output.len());
            }
            let mut members: Vec<_> = members.into_iter().map(|range| &output[range]).collect();
            members.sort_unstable();
            let sorted = members.concat();
            output.truncate(members_start);
            if sorted.len() <= MAX_INLINE_BYTES {
                output.extend(sorted);
            } else {
                output.push(HASH_MARKER);
                output.extend(blake3::hash(&sorted).as_bytes());
            }
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Value;

    fn build_key(json: serde_json::Value) -> Vec<u8> {
        build_comparison_key(&Value::from_json(&json).unwrap().encode().unwrap()).unwrap().into()
    }

    #[test]
    fn ignores_only_the_order_of_members() {
        for text in ["x".to_owned(), "x".repeat(MAX_INLINE_BYTES)] {
            let key = build_key(json!([{"a": {"$set": [1, {"c": text, "d": 2}]}, "b": 3}]));
            assert_eq!(key, build_key(json!([{"b": 3, "a": {"$set": [1, {"d": 2, "c": text}]}}])));
            assert_ne!(key, build_key(json!([{"a": {"$set": [{"c": text, "d": 2}, 1]}, "b": 3}])));
            assert_ne!(key, build_key(json!([{"a": {"$set": [1, {"d": text, "c": 2}]}, "b": 3}])));
        }
    }

    #[test]
    fn format_is_stable() {
        assert_eq!(hex::encode(build_key(json!([{"b": 1, "a": 2}]))), "2132416182416281");
    }
}
