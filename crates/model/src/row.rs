//! Rows: the unit of storage and transfer. A cell, the unit of conflict, is one column of a row.
//!
//! The encoding is a sequence of `name_length name value_length value`, sorted by name, with LEB128 lengths. A row
//! without columns is the same as an absent row.
//!
//! In memory, a large row is a list of segments, which its versions share. Changing a column copies only its segment.
//!
//! # Invariants
//! - A segment is the encoding of consecutive columns. One above [`MAX_SEGMENT_BYTES`] has a single column.
//! - A segmented row has at least two segments, and none is empty.

use std::{borrow::Cow, cmp::Ordering, fmt, slice, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{SmallBytes, prefetch::prefetch_bytes};

/// The maximum encoded size of a row, in bytes.
pub const MAX_ROW_BYTES: usize = 16 << 20;
/// The encoded size of an object. The rest of a row is for small declared fields and counters, which are not checked.
pub const MAX_OBJECT_BYTES: usize = MAX_ROW_BYTES / 2;
const MAX_SEGMENT_BYTES: usize = 4096;
const MAX_LENGTH_BYTES: usize = 5;
const MAX_PREFETCHED_BYTES: usize = 512;

/// An immutable set of columns. Cloning takes constant time. The default is the empty, or absent, row.
#[derive(Clone)]
pub struct Row(Representation);

#[derive(Clone)]
enum Representation {
    Contiguous(SmallBytes),
    Segmented(Arc<[SmallBytes]>),
}

type ColumnDifference<'a> = (&'a [u8], Option<&'a [u8]>, Option<&'a [u8]>);

/// The content of one cell.
pub type CellValue = SmallBytes;

#[derive(Debug, thiserror::Error)]
#[error("row of {byte_count} bytes has a truncated or unsorted column")]
pub struct MalformedRow {
    pub byte_count: usize,
}

impl Row {
    /// Validates `encoded` and copies it, so that the row does not keep a larger buffer alive.
    pub fn decode(encoded: &[u8]) -> Result<Self, MalformedRow> {
        let mut remaining = encoded;
        let mut previous_name = None;
        while !remaining.is_empty() {
            match split_column(&mut remaining) {
                Some((name, _)) if follows_name(name, previous_name) => previous_name = Some(name),
                _ => return Err(MalformedRow { byte_count: encoded.len() }),
            }
        }
        Ok(Self::from_encoding(encoded))
    }

    #[inline]
    fn from_encoding(encoded: &[u8]) -> Self {
        if encoded.len() <= MAX_SEGMENT_BYTES {
            Self(Representation::Contiguous(encoded.into()))
        } else {
            Self::from_segments(split_segments(encoded).collect())
        }
    }

    fn from_segments(mut segments: Vec<SmallBytes>) -> Self {
        Self(match segments.len() {
            0 | 1 => Representation::Contiguous(segments.pop().unwrap_or_default()),
            _ => Representation::Segmented(segments.into()),
        })
    }

    /// Returns a row whose only column has the empty name.
    pub fn from_value(value: &[u8]) -> Self {
        let mut prefix = [0; 1 + MAX_LENGTH_BYTES];
        let prefix_length = 1 + encode_length(value.len(), &mut prefix[1..]);
        let prefix = &prefix[..prefix_length];
        Self(Representation::Contiguous(SmallBytes::copy_from_slice(prefix).with_suffix(value)))
    }

    /// Like [`Self::from_value`], for what `append_value` appends to a buffer. The value is copied once.
    #[inline]
    pub fn build_value(append_value: impl FnOnce(&mut Vec<u8>)) -> Self {
        const MAX_PREFIX_BYTES: usize = 1 + MAX_LENGTH_BYTES;
        let (mut encoded, mut length) = (Vec::with_capacity(1024), [0; MAX_LENGTH_BYTES]);
        encoded.extend_from_slice(&[0; MAX_PREFIX_BYTES]);
        append_value(&mut encoded);
        let length_bytes = encode_length(encoded.len() - MAX_PREFIX_BYTES, &mut length);
        let length_offset = MAX_PREFIX_BYTES - length_bytes;
        encoded[length_offset..MAX_PREFIX_BYTES].copy_from_slice(&length[..length_bytes]);
        Self(Representation::Contiguous(encoded[length_offset - 1..].into()))
    }

    /// Returns the column with the empty name.
    pub fn get_value(&self) -> Option<&[u8]> {
        self.get_column(&[])
    }

    /// Returns the encoding. It copies a segmented row.
    #[inline]
    pub fn to_bytes(&self) -> Cow<'_, [u8]> {
        match &self.0 {
            Representation::Contiguous(encoded) => Cow::Borrowed(encoded),
            Representation::Segmented(segments) => {
                Cow::Owned(segments.iter().map(|segment| &**segment).collect::<Vec<_>>().concat())
            }
        }
    }

    /// Returns the length of the encoding.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        match &self.0 {
            Representation::Contiguous(encoded) => encoded.len(),
            Representation::Segmented(segments) => segments.iter().map(|segment| segment.len()).sum(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(&self.0, Representation::Contiguous(encoded) if encoded.is_empty())
    }

    /// Returns at least one segment.
    #[inline]
    fn segments(&self) -> &[SmallBytes] {
        match &self.0 {
            Representation::Contiguous(encoded) => slice::from_ref(encoded),
            Representation::Segmented(segments) => segments,
        }
    }

    /// Starts to load the first columns and the reference count, which precedes them.
    #[inline]
    pub fn prefetch(&self) {
        if let Representation::Contiguous(bytes) = &self.0
            && bytes.len() > SmallBytes::INLINE_CAPACITY
        {
            let count_bytes = 2 * size_of::<usize>();
            prefetch_bytes(
                bytes.as_ptr().wrapping_sub(count_bytes),
                count_bytes + bytes.len().min(MAX_PREFETCHED_BYTES),
            );
        }
    }

    /// Iterates over `(name, value)` in ascending order of name.
    #[inline]
    pub fn columns(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut segments = self.segments().iter();
        let mut remaining: &[u8] = &[];
        std::iter::from_fn(move || {
            if remaining.is_empty() {
                remaining = segments.next()?;
            }
            split_column(&mut remaining)
        })
    }

    /// Iterates over `(name, value here, value in other)` of the columns that differ, in ascending order of name. It does
    /// not read the values that the rows share.
    pub fn iter_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = ColumnDifference<'a>> {
        let (mut left, mut right) = (self.columns().peekable(), other.columns().peekable());
        let columns = std::iter::from_fn(move || {
            let name = left.peek().into_iter().chain(right.peek()).map(|column| column.0).min()?;
            let take_value = |column: Option<(_, &'a [u8])>| column.map(|column| column.1);
            let is_named = |column: &(&[u8], _)| column.0 == name;
            Some((name, take_value(left.next_if(is_named)), take_value(right.next_if(is_named))))
        });
        columns
            .filter(|(_, left, right)| left.map(std::ptr::from_ref) != right.map(std::ptr::from_ref) && left != right)
    }

    /// Returns `(name, value here, value in other)` if one value is all that differs, and neither row is segmented. It takes
    /// a fifth of the time of [`Self::iter_differences`].
    pub fn find_single_difference<'a>(&'a self, other: &'a Self) -> Option<(&'a [u8], &'a [u8], &'a [u8])> {
        let (Representation::Contiguous(left), Representation::Contiguous(right)) = (&self.0, &other.0) else {
            return None;
        };
        let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
        let word_bytes = 8 * words.take_while(|(left, right)| left == right).count();
        let bytes = left[word_bytes..].iter().zip(&right[word_bytes..]);
        let common_bytes = word_bytes + bytes.take_while(|(left, right)| left == right).count();
        let mut left_tail = &left[..];
        loop {
            let offset = left.len() - left_tail.len();
            let (name, value) = split_column(&mut left_tail)?;
            if left.len() - left_tail.len() > common_bytes {
                let mut right_tail = &right[offset..];
                let (other_name, other_value) = split_column(&mut right_tail)?;
                return (name == other_name && left_tail == right_tail).then_some((name, value, other_value));
            }
        }
    }

    pub fn get_column(&self, name: &[u8]) -> Option<&[u8]> {
        let mut remaining: &[u8] = match &self.0 {
            Representation::Contiguous(encoded) => encoded,
            Representation::Segmented(segments) => &segments[find_segment(segments, name)],
        };
        let is_named = |other: &[u8]| other.len() == name.len() && compare_names(other, name).is_eq();
        std::iter::from_fn(|| split_column(&mut remaining)).find(|column| is_named(column.0)).map(|column| column.1)
    }

    /// Like [`Self::get_column`], with an owned result.
    pub fn copy_column(&self, name: &[u8]) -> Option<CellValue> {
        self.get_column(name).map(CellValue::from)
    }

    /// Returns this row with columns set (`Some`) or removed (`None`). `changes` must ascend strictly by name.
    #[must_use]
    pub fn with_changes<'a>(&self, changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Self {
        let mut remaining: &[SmallBytes] = match &self.0 {
            Representation::Contiguous(encoded) => return Self::from_encoding(&change_columns(encoded, changes)),
            Representation::Segmented(segments) => segments,
        };
        let (mut segments, mut changes) = (Vec::with_capacity(remaining.len()), changes.into_iter().peekable());
        while let Some(&(name, _)) = changes.peek() {
            segments.extend_from_slice(remaining.split_off(..find_segment(remaining, name)).expect("the index exists"));
            // A large column is shared unless it is the one that changes.
            let is_large = |segment: &SmallBytes| segment.len() > MAX_SEGMENT_BYTES;
            if is_large(&remaining[0]) && get_first_name(&remaining[0]) < name {
                segments.extend(remaining.split_off_first().cloned());
            }
            let changed: &[u8] = match remaining.split_first() {
                Some((segment, tail)) if !is_large(segment) || get_first_name(segment) == name => {
                    remaining = tail;
                    segment
                }
                _ => &[],
            };
            let end_name = remaining.first().map(get_first_name);
            let own_changes =
                std::iter::from_fn(|| changes.next_if(|(name, _)| end_name.is_none_or(|end| *name < end)));
            segments.extend(split_segments(&change_columns(changed, own_changes)));
        }
        segments.extend_from_slice(remaining);
        Self::from_segments(segments)
    }
}

impl Default for Row {
    #[inline]
    fn default() -> Self {
        Self(Representation::Contiguous(SmallBytes::new()))
    }
}

/// Equal rows can be segmented differently.
impl PartialEq for Row {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        if let (Representation::Contiguous(left), Representation::Contiguous(right)) = (&self.0, &other.0) {
            return left == right;
        }
        self.iter_differences(other).next().is_none()
    }
}

impl Eq for Row {}

impl std::hash::Hash for Row {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.to_bytes().hash(hasher);
    }
}

fn get_first_name(segment: &SmallBytes) -> &[u8] {
    split_part(&mut &**segment).expect("a segment has a column")
}

/// Returns the index of the segment to which the column `name` belongs.
fn find_segment(segments: &[SmallBytes], name: &[u8]) -> usize {
    segments[1..].partition_point(|segment| get_first_name(segment) <= name)
}

fn split_segments(mut remaining: &[u8]) -> impl Iterator<Item = SmallBytes> {
    std::iter::from_fn(move || {
        let start = remaining;
        split_column(&mut remaining)?;
        let mut cursor = remaining;
        while split_column(&mut cursor).is_some() && start.len() - cursor.len() <= MAX_SEGMENT_BYTES {
            remaining = cursor;
        }
        Some(start[..start.len() - remaining.len()].into())
    })
}

/// Returns the encoded columns `remaining` with `changes` applied.
fn change_columns<'a>(
    mut remaining: &[u8],
    changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(remaining.len() + 64);
    let mut previous_name = None;
    for (name, value) in changes {
        assert!(follows_name(name, previous_name), "the names of changes must be in ascending order");
        previous_name = Some(name);
        // The columns before `name` are copied as one run, and the column `name` is skipped.
        let (run, mut run_length, mut cursor) = (remaining, 0, remaining);
        while let Some(column) = split_column(&mut cursor) {
            let order = compare_names(column.0, name);
            if order.is_le() {
                remaining = cursor;
            }
            if order.is_ge() {
                break;
            }
            run_length = run.len() - cursor.len();
        }
        encoded.extend_from_slice(&run[..run_length]);
        for part in value.into_iter().flat_map(|value| [name, value]) {
            let mut length = [0; MAX_LENGTH_BYTES];
            match encode_length(part.len(), &mut length) {
                1 => encoded.push(length[0]),
                byte_count => encoded.extend_from_slice(&length[..byte_count]),
            }
            encoded.extend_from_slice(part);
        }
    }
    encoded.extend_from_slice(remaining);
    encoded
}

/// Equals `left.cmp(right)`, and calls `memcmp` only if the first bytes are equal. With AVX-512, glibc's version also
/// stalls on the dangling pointer of an empty name.
#[inline]
fn compare_names(left: &[u8], right: &[u8]) -> Ordering {
    match (left.first(), right.first()) {
        (Some(left_byte), Some(right_byte)) if left_byte == right_byte => left.cmp(right),
        (left_byte, right_byte) => left_byte.cmp(&right_byte),
    }
}

#[inline]
fn follows_name(name: &[u8], previous_name: Option<&[u8]>) -> bool {
    previous_name.is_none_or(|previous_name| compare_names(previous_name, name).is_lt())
}

/// Returns the number of bytes written.
#[inline]
fn encode_length(mut length: usize, output: &mut [u8]) -> usize {
    let mut index = 0;
    while length >= 0x80 {
        output[index] = length as u8 | 0x80;
        (length, index) = (length >> 7, index + 1);
    }
    output[index] = length as u8;
    index + 1
}

#[inline(always)]
fn split_column<'a>(remaining: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    Some((split_part(remaining)?, split_part(remaining)?))
}

#[inline(always)]
fn split_part<'a>(remaining: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (part, tail) = match *remaining {
        [length @ ..0x80, tail @ ..] => tail.split_at_checked(usize::from(*length))?,
        [] => return None,
        encoded => split_long_part(encoded)?,
    };
    *remaining = tail;
    Some(part)
}

fn split_long_part(mut remaining: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut length = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *remaining.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return remaining.split_at_checked(length);
        }
    }
    None
}

/// Encodes the value of a counter cell.
pub fn encode_counter(value: i64) -> [u8; 8] {
    value.to_le_bytes()
}

/// Decodes the value of a counter cell. An absent cell is 0, and so is a cell of another length.
pub fn decode_counter(cell: Option<&[u8]>) -> i64 {
    cell.and_then(|bytes| bytes.try_into().ok()).map_or(0, i64::from_le_bytes)
}

/// Omits the names and values, so that no data of an application can reach a log.
impl fmt::Debug for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Row(column_count={})", self.columns().count())
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(<&[u8]>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{
        collection::{btree_map, vec},
        prelude::*,
        test_runner::RngSeed,
    };

    use super::*;

    fn generate_value() -> impl Strategy<Value = Vec<u8>> {
        (any::<u8>(), prop_oneof![0..200usize, 0..2 * MAX_SEGMENT_BYTES]).prop_map(|(byte, length)| vec![byte; length])
    }

    #[test]
    fn debug_output_has_no_contents() {
        let row = Row::default().with_changes([(&b"card"[..], Some(&b"4111"[..]))]);
        let text = format!("{row:?} {:?} {:?}", crate::Key::from(&b"card"[..]), CellValue::copy_from_slice(b"4111"));
        assert_eq!(text, "Row(column_count=1) SmallBytes(byte_count=4) SmallBytes(byte_count=4)");
    }

    #[test]
    fn a_change_shares_the_large_unchanged_columns() {
        let large_value = vec![7; 1 << 20];
        let columns: [(&[u8], &[u8]); 4] = [(b"a", b"1"), (b"b", &large_value), (b"c", b"1"), (b"d", &large_value)];
        let row = Row::default().with_changes(columns.map(|(name, value)| (name, Some(value))));
        for name in [&b""[..], b"a", b"bb", b"c", b"e"] {
            let changed = row.with_changes([(name, Some(&b"2"[..]))]);
            assert_eq!(changed.get_column(name), Some(&b"2"[..]));
            for large_name in [b"b", b"d"] {
                let [old_value, new_value] = [&row, &changed].map(|row| row.get_column(large_name).unwrap());
                assert!(std::ptr::eq(old_value, new_value), "name={name:?} copies large_name={large_name:?}");
            }
        }
        assert_eq!(size_of::<Option<Row>>(), 32);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn changes_match_an_ordered_map(
            batches in vec(btree_map(vec(0..3u8, 0..3), proptest::option::of(generate_value()), 0..6), 1..6)
        ) {
            let (mut row, mut expected) = (Row::default(), BTreeMap::new());
            for batch in batches {
                let old_row = row.clone();
                row = row.with_changes(batch.iter().map(|(name, value)| (&name[..], value.as_deref())));
                expected.extend(batch);
                let columns = expected.iter().filter_map(|(name, value)| Some((&name[..], value.as_deref()?)));
                prop_assert!(row.columns().eq(columns));
                for (name, value) in &expected {
                    prop_assert_eq!(row.get_column(name), value.as_deref());
                }
                prop_assert_eq!(row.get_byte_count(), row.to_bytes().len());
                prop_assert_eq!(row.is_empty(), row.get_byte_count() == 0);
                let differences: Vec<_> = old_row.iter_differences(&row).collect();
                match (old_row.find_single_difference(&row), &differences[..]) {
                    (Some((name, old, new)), _) => prop_assert_eq!(differences, [(name, Some(old), Some(new))]),
                    (None, [(_, Some(_), Some(_))]) => prop_assert!(row.segments().len() + old_row.segments().len() > 2),
                    (None, _) => {}
                }
                prop_assert_eq!(row == old_row, row.to_bytes() == old_row.to_bytes());
                for value in expected.values().flatten() {
                    prop_assert_eq!(Row::from_value(value), Row::build_value(|buffer| buffer.extend(value)));
                    prop_assert_eq!(Row::from_value(value), Row::default().with_changes([(&[][..], Some(&value[..]))]));
                }
                prop_assert_eq!(&Row::decode(&row.to_bytes()).unwrap(), &row);
            }
        }
    }
}
