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
    let type_name = std::any::type_name::<T>();
    match cell.split_first() {
        Some((&FORMAT_VERSION, body)) => {
            postcard::from_bytes(body).unwrap_or_else(|error| panic!("stored {type_name} is malformed: {error}"))
        }
        _ => panic!("stored {type_name} has format_version={:?}, expected {FORMAT_VERSION}", cell.first()),
    }
}

pub(crate) fn encode_row(value: &impl Serialize) -> Row {
    Row::from_value(&encode_cell(value))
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

pub(crate) fn get_attempt_key(space: KeySpace, attempt: AttemptId) -> Key {
    let key = Key::new(space).with_suffix(&attempt.start.0.to_be_bytes());
    key.with_suffix(&attempt.executor.0.to_be_bytes()).with_suffix(&attempt.incarnation.to_be_bytes())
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
