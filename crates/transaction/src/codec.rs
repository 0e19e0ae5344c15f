//! The disk format of this layer's own rows: one column that holds a format version and a postcard value.

use serde::{Serialize, de::DeserializeOwned};
use vatline_commit::AttemptId;
use vatline_model::{Key, KeySpace, Message, Row, append_encoded};

use crate::wire::Position;

const FORMAT_VERSION: u8 = 1;

pub(crate) fn encode_cell(value: &impl Serialize) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(256);
    encoded.push(FORMAT_VERSION);
    append_encoded(&mut encoded, value);
    encoded
}

/// # Panics
/// If the cell is not a `T` of this format. The log and the store have checksums, so that is a version mismatch.
pub(crate) fn decode_cell<T: DeserializeOwned>(cell: &[u8]) -> T {
    decode_cell_prefix(cell).0
}

/// Like [`decode_cell`], and also returns the bytes that follow the value.
pub(crate) fn decode_cell_prefix<T: DeserializeOwned>(cell: &[u8]) -> (T, &[u8]) {
    let type_name = std::any::type_name::<T>();
    match cell.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            postcard::take_from_bytes(body).unwrap_or_else(|error| panic!("stored {type_name} is malformed: {error}"))
        }
        _ => panic!("stored {type_name} has format_version={:?}, expected {FORMAT_VERSION}", cell.first()),
    }
}

pub(crate) fn encode_row(value: &impl Serialize) -> Row {
    build_row(|cell| append_encoded(cell, value))
}

/// Returns the row whose cell has the format version, and then what `append_body` appends.
#[inline]
pub(crate) fn build_row(append_body: impl FnOnce(&mut Vec<u8>)) -> Row {
    Row::build_value(|cell| {
        cell.push(FORMAT_VERSION);
        append_body(cell);
    })
}

/// `parts` must have `LENGTH` bytes in all. Unlike a chain of suffixes, it copies the key once.
#[inline(always)]
pub(crate) fn concatenate_key<const LENGTH: usize>(parts: &[&[u8]]) -> Key {
    let (mut bytes, mut offset) = ([0; LENGTH], 0);
    for part in parts {
        bytes[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    debug_assert_eq!(offset, LENGTH);
    Key::from(&bytes[..])
}

/// Returns the absent row for `None`.
pub(crate) fn encode_optional_row(value: Option<impl Serialize>) -> Row {
    value.as_ref().map(encode_row).unwrap_or_default()
}

/// Returns `None` for an absent row.
pub(crate) fn decode_row<T: DeserializeOwned>(row: &Row) -> Option<T> {
    row.get_value().map(decode_cell)
}

/// Returns the message in a row of [`KeySpace::Timer`] or [`KeySpace::Outbox`].
pub fn decode_stored_message(key: &Key, row: &Row) -> Option<Message> {
    if key.is_in(KeySpace::Timer) {
        decode_row::<(u64, Message)>(row).map(|(_, message)| message)
    } else {
        decode_row::<(Position, Message)>(row).map(|(_, message)| message)
    }
}

#[inline]
pub(crate) fn get_attempt_key(space: KeySpace, AttemptId { start, executor, incarnation }: AttemptId) -> Key {
    concatenate_key::<{ 1 + size_of::<AttemptId>() }>(&[
        &[space as u8],
        &start.0.to_be_bytes(),
        &executor.0.to_be_bytes(),
        &incarnation.to_be_bytes(),
    ])
}

/// Returns the byte that follows the result of [`get_attempt_key`] in `key`.
pub(crate) fn get_attempt_tag(key: &Key) -> Option<u8> {
    key.get(1 + size_of::<AttemptId>()).copied()
}

/// Decodes the rows of `space` whose keys have `tag`.
pub(crate) fn decode_tagged_rows<T: DeserializeOwned>(
    rows: &[(Key, Row)],
    space: KeySpace,
    tag: Option<u8>,
) -> impl Iterator<Item = T> {
    let is_selected = move |key: &Key| key.is_in(space) && get_attempt_tag(key) == tag;
    rows.iter().filter(move |(key, _)| is_selected(key)).filter_map(|(_, row)| decode_row(row))
}
