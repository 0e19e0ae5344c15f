//! The text of a [`crate::JsonStream`] in chunks. A serializer cannot be suspended, so it would hold a thread or the whole text.

use std::{collections::BTreeSet, ops::Range};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use serde::Serialize;

use crate::{Item, Reader, Text, Value, ValueError, json_stream::find_tagged_objects};

/// A longer string or byte array is converted in slices. It is a multiple of 3, so that only the last has base64 padding.
const MAX_SLICE_BYTES: usize = 3 << 12;

/// The JSON form of an encoded value, and how much of it has been written.
pub struct JsonChunks {
    encoded: Bytes,
    /// That of the next item in `encoded`.
    offset: usize,
    /// See [`find_tagged_objects`].
    tagged_offsets: BTreeSet<usize>,
    /// The last is the next.
    steps: Vec<Step>,
}

enum Step {
    Literal(&'static str),
    Value,
    /// The remaining `count` entries of a container.
    Entries {
        layout: EntryLayout,
        count: usize,
    },
    /// The remaining contents of a long scalar.
    Slices(SliceFormat, Range<usize>),
}

#[derive(Clone, Copy)]
enum EntryLayout {
    Element,
    Property,
    Pair,
}

#[derive(Clone, Copy, PartialEq)]
enum SliceFormat {
    Utf8,
    Utf16,
    Base64,
}

impl JsonChunks {
    /// Validates all of `encoded`.
    pub fn new(encoded: Bytes) -> Result<Self, ValueError> {
        let mut tagged_offsets = BTreeSet::new();
        find_tagged_objects(&mut Reader::new(&encoded), 0, &mut tagged_offsets)?;
        Ok(Self { encoded, offset: 0, tagged_offsets, steps: vec![Step::Value] })
    }

    pub fn is_finished(&self) -> bool {
        self.steps.is_empty()
    }

    /// Appends text until `output` has at least `min_bytes`, or the value ends.
    pub fn write_chunk(&mut self, output: &mut Vec<u8>, min_bytes: usize) {
        while output.len() < min_bytes
            && let Some(step) = self.steps.pop()
        {
            match step {
                Step::Literal(text) => output.extend_from_slice(text.as_bytes()),
                Step::Value => self.write_value(output),
                Step::Entries { layout, count } => self.schedule_entry(layout, count),
                Step::Slices(format, range) => self.write_slice(output, format, range),
            }
        }
    }

    fn write_value(&mut self, output: &mut Vec<u8>) {
        use self::{EntryLayout::*, SliceFormat::*};
        let mut reader = Reader::new(&self.encoded[self.offset..]);
        let mut scalar_reader = reader.clone();
        let item = reader.read_item().expect("the value was validated");
        self.offset += reader.offset();
        let create_slices = |format, contents: &[u8]| Step::Slices(format, self.offset - contents.len()..self.offset);
        let (start, contents, end) = match item {
            Item::Array(count) => ("[", Step::Entries { layout: Element, count }, "]"),
            Item::Set(count) => (r#"{"$set":["#, Step::Entries { layout: Element, count }, "]}"),
            Item::Map(count) => (r#"{"$map":["#, Step::Entries { layout: Pair, count }, "]}"),
            Item::Object(count) if self.tagged_offsets.contains(&self.offset) => {
                (r#"{"$object":["#, Step::Entries { layout: Pair, count }, "]}")
            }
            Item::Object(count) => ("{", Step::Entries { layout: Property, count }, "}"),
            Item::String(text) if text.len() > MAX_SLICE_BYTES => match str::from_utf8(text) {
                Ok(_) => ("\"", create_slices(Utf8, text), "\""),
                Err(_) => (r#"{"$utf16":["#, create_slices(Utf16, text), "]}"),
            },
            Item::Bytes(bytes) if bytes.len() > MAX_SLICE_BYTES => {
                (r#"{"$bytes":""#, create_slices(Base64, bytes), r#""}"#)
            }
            _ => {
                let scalar = Value::read(&mut scalar_reader, 0).expect("the value was validated");
                return write_json(output, &scalar.to_json());
            }
        };
        self.steps.extend([Step::Literal(end), contents, Step::Literal(start)]);
    }

    fn schedule_entry(&mut self, layout: EntryLayout, count: usize) {
        use self::Step::{Literal, Value};
        if count > 1 {
            self.steps.extend([Step::Entries { layout, count: count - 1 }, Literal(",")]);
        }
        match layout {
            _ if count == 0 => {}
            EntryLayout::Element => self.steps.push(Value),
            EntryLayout::Property => self.steps.extend([Value, Literal(":"), Value]),
            EntryLayout::Pair => self.steps.extend([Literal("]"), Value, Literal(","), Value, Literal("[")]),
        }
    }

    fn write_slice(&mut self, output: &mut Vec<u8>, format: SliceFormat, range: Range<usize>) {
        let is_continuation_byte = |index: usize| format != SliceFormat::Base64 && self.encoded[index] & 0xc0 == 0x80;
        let end = (range.start + MAX_SLICE_BYTES..range.end).find(|&index| !is_continuation_byte(index));
        let (slice, mut json) = (&self.encoded[range.start..end.unwrap_or(range.end)], Vec::new());
        match format {
            SliceFormat::Utf8 => write_json(&mut json, &String::from_utf8_lossy(slice)),
            SliceFormat::Utf16 => write_json(&mut json, &Text::from_valid_wtf8(slice).to_utf16()),
            SliceFormat::Base64 => write_json(&mut json, &STANDARD.encode(slice)),
        }
        // The quotes or brackets belong to the whole scalar.
        output.extend_from_slice(&json[1..json.len() - 1]);
        if let Some(end) = end {
            output.extend((format == SliceFormat::Utf16).then_some(b','));
            self.steps.push(Step::Slices(format, end..range.end));
        }
    }
}

fn write_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("writing a scalar to a vector cannot fail");
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::JsonStream;

    #[test]
    fn chunks_are_bounded_and_equal_the_stream() {
        for padding_length in 0..4 {
            let text = "x".repeat(padding_length) + &"é\n🎵\"".repeat(40_000);
            let units = Vec::from_iter(text.encode_utf16().chain([0xd800]));
            let json = json!([
                {"b": [1, 2.5, null, {"$undefined": true}, []], "a": {"$map": [[{"$set": [1, 2]}, {}], [3, 4]]}, "$ref": "x"},
                {"$object": [["$ref", {"$bytes": "AAE="}]]},
                {"$object": [["a", [{"c": 1}]], [{"$utf16": [55357]}, {"$bigint": "-12"}], [{"$utf16": units}, 1]]},
                {&text: text, "bytes": {"$bytes": STANDARD.encode(&text)}, "numbers": vec![100; 100_000]},
            ]);
            let encoded = Value::from_json(&json).unwrap().encode().unwrap();
            let (mut chunks, mut actual) = (JsonChunks::new(encoded.clone()).unwrap(), Vec::new());
            while !chunks.is_finished() {
                let mut chunk = Vec::new();
                chunks.write_chunk(&mut chunk, 1 + 1000 * padding_length);
                assert!(chunk.len() <= 7 * MAX_SLICE_BYTES, "chunk_bytes={}", chunk.len());
                actual.extend(chunk);
            }
            assert!(actual == serde_json::to_vec(&JsonStream::new(&encoded)).unwrap());
            assert!(JsonChunks::new(encoded.slice(..encoded.len() - 1)).is_err());
        }
    }
}
