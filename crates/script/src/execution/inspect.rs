//! Describes an object to an operator, as it is stored: no application code runs, and nothing is migrated.

use bytes::Bytes;
use vatline_model::{ClassId, ErrorCode, Key, KeyRange, Reference, Revision, Row, Scan, decode_counter};
use vatline_value::{Item, Reader, Value, Writer, split_annotation};

use super::{Runner, Step};
use crate::{
    layout::{self, Descriptor, HEADER_COLUMN, VALUE_COLUMN},
    limits::MAX_STORED_VALUE_BYTES,
};

const MAX_PAGE_ENTRY_COUNT: usize = 50;
/// A page ends with the entry that reaches this size.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// This many entries of the maximum size fit in the result of one scan.
const SCAN_ENTRY_COUNT: u32 = 4;
/// A container takes up to 3 of the 127 levels that `serde_json` parses, and the description takes some itself.
const MAX_EMBEDDED_DEPTH: usize = 39;

impl Runner<'_> {
    /// Returns `{ revision?, class, version, deploy, fields, attachments }`. A `Counter` is `{ type, value, min?, max? }`, and a
    /// collection is `{ type, size }`. `attachments` names the fields that hold one.
    pub(super) fn inspect_object(&self, target: &Reference) -> Step<Bytes> {
        let row = self.turn().read_row(&layout::get_object_row(target))?;
        let header = self.decode_header(target, row.get_column(HEADER_COLUMN))?;
        let mut writer = Writer::new();
        if !self.invocation.method.is_empty() {
            if !self.invocation.arguments.is_empty() {
                return self.inspect_entries(target, &row);
            }
            let facet_row = header.revisions.get_facet(target).map(|facet| layout::get_facet_row(target, facet));
            if facet_row.map(|row| self.turn().read_cell(&row, VALUE_COLUMN)).transpose()?.flatten().is_some() {
                writer.write_string(Revision::FACET_TEXT);
            } else {
                writer.write_string(header.revisions.current.to_bits().to_string());
            }
            return Ok(writer.finish());
        }
        let class = self.application.get_class(ClassId(header.class_id));
        let is_replaced = header.revisions != Default::default();
        writer.write_object_header(5 + usize::from(is_replaced));
        if is_replaced {
            writer.write_string("revision");
            writer.write_integer(header.revisions.current.number.cast_signed());
        }
        writer.write_string("class");
        writer.write_string(class.map_or("(unknown)", |class| &class.name));
        let version = class.map_or(header.version, |class| class.upgrades.get_version(&header));
        for (name, integer) in [("version", version), ("deploy", header.deploy.0)] {
            writer.write_string(name);
            writer.write_integer(integer.into());
        }
        let list_fields = || row.columns().filter(|(column, _)| layout::is_field_column(column));
        writer.write_string("fields");
        writer.write_object_header(list_fields().count());
        for (column, cell) in list_fields() {
            writer.write_string(column);
            match Descriptor::decode(cell) {
                Some(descriptor) => {
                    let count = decode_counter(row.get_column(&layout::get_counter_column(&column.into())));
                    write_attachment(&mut writer, descriptor, count);
                }
                None => write_stored_value(&mut writer, cell),
            }
        }
        let list_attachments = || list_fields().filter(|(_, cell)| Descriptor::decode(cell).is_some());
        writer.write_string("attachments");
        writer.write_array_header(list_attachments().count());
        list_attachments().for_each(|(column, _)| writer.write_string(column));
        Ok(writer.finish())
    }

    /// Returns `{ entries: [[key, value]], next? }` of the collection in the field that the invocation names as its
    /// method, from the key that its arguments encode. `next` is the first key of the next page.
    fn inspect_entries(&self, target: &Reference, object_row: &Row) -> Step<Bytes> {
        let field = &self.invocation.method;
        let refuse = |message: String| self.fail(ErrorCode::InvalidArgument, message);
        let id = (object_row.get_column(field.as_bytes()))
            .and_then(|cell| Descriptor::decode(cell)?.get_collection_id())
            .ok_or_else(|| refuse(format!("field={field:?} is not a PersistentMap or a PersistentList")))?;
        let prefix = layout::get_collection_rows(target, id).key;
        let mut range = KeyRange::from_prefix(&prefix);
        let start = self.decode_value(&self.invocation.arguments)?;
        if !start.is_undefined() {
            range.start =
                self.append_map_key(prefix.clone(), &start, &|| format!("field={field:?}, such as start,"))?;
        }
        let rows = self.scan_page_rows(target, range)?;

        let mut byte_count = 0;
        let page = rows.iter().take(MAX_PAGE_ENTRY_COUNT).take_while(|(_, row)| {
            let has_capacity = byte_count < MAX_PAGE_BYTES;
            byte_count += row.get_byte_count();
            has_capacity
        });
        let (page, rest) = rows.split_at(page.count());
        let encode_key = |key: &Key| {
            self.encode_value(&self.decode_map_key(&key[prefix.len()..])?, MAX_STORED_VALUE_BYTES, &|| {
                field.to_string()
            })
        };
        let mut writer = Writer::new();
        writer.write_object_header(1 + usize::from(!rest.is_empty()));
        writer.write_string("entries");
        writer.write_array_header(page.len());
        for (key, row) in page {
            writer.write_array_header(2);
            writer.write_encoded(&encode_key(key)?);
            write_stored_value(&mut writer, row.get_value().unwrap_or_default());
        }
        if let Some((key, _)) = rest.first() {
            writer.write_string("next");
            writer.write_encoded(&encode_key(key)?);
        }
        Ok(writer.finish())
    }

    /// Returns the first rows of `range`: all of them, or at least one more than a page holds.
    fn scan_page_rows(&self, target: &Reference, mut range: KeyRange) -> Step<Vec<(Key, Row)>> {
        let mut rows = Vec::new();
        loop {
            let expected_count = rows.len() + SCAN_ENTRY_COUNT as usize;
            rows.extend(self.turn().scan_rows(target.timeline, &Scan::forward(range.clone(), SCAN_ENTRY_COUNT))?);
            let Some(((last_key, _), earlier_rows)) = rows.split_last() else { return Ok(rows) };
            let byte_count: usize = earlier_rows.iter().map(|(_, row)| row.get_byte_count()).sum();
            if rows.len() < expected_count || rows.len() > MAX_PAGE_ENTRY_COUNT || byte_count >= MAX_PAGE_BYTES {
                return Ok(rows);
            }
            range.start = last_key.get_successor();
        }
    }
}

/// Writes the value in `cell`, or `{ type, json }` with its JSON as a string if it is too deep for a description.
fn write_stored_value(writer: &mut Writer, cell: &[u8]) {
    let encoded = split_annotation(cell).1;
    if skip_shallow_value(&mut Reader::new(encoded), MAX_EMBEDDED_DEPTH).is_none()
        && let Ok(value) = Value::decode(encoded)
    {
        writer.write_object_header(2);
        for text in ["type", "DeepValue", "json", &value.to_json().to_string()] {
            writer.write_string(text);
        }
    } else {
        writer.write_encoded(encoded);
    }
}

/// Returns `None` if the next value nests more than `max_depth` containers.
fn skip_shallow_value(reader: &mut Reader, max_depth: usize) -> Option<()> {
    let (value_count, has_keys) = match reader.read_item().ok()? {
        Item::Array(count) | Item::Set(count) => (count, false),
        Item::Map(count) => (2 * count, false),
        Item::Object(count) => (count, true),
        _ => return Some(()),
    };
    let max_depth = max_depth.checked_sub(1)?;
    (0..value_count).try_for_each(|_| {
        if has_keys {
            reader.read_key().ok()?;
        }
        skip_shallow_value(reader, max_depth)
    })
}

fn write_attachment(writer: &mut Writer, descriptor: Descriptor, count: i64) {
    let properties = match descriptor {
        Descriptor::Counter { min, max } => vec![("value", Some(count)), ("min", min), ("max", max)],
        Descriptor::Map(_) | Descriptor::List(_) => vec![("size", Some(count))],
    };
    let properties: Vec<_> = properties.into_iter().filter_map(|(name, integer)| Some((name, integer?))).collect();
    writer.write_object_header(1 + properties.len());
    writer.write_string("type");
    writer.write_string(descriptor.get_type_name());
    for (name, integer) in properties {
        writer.write_string(name);
        writer.write_integer(integer);
    }
}
