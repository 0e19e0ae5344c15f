//! The byte string behind keys, rows and cell values.
//!
//! Most of them are a few bytes long, and each transaction copies and compares dozens. A short string is therefore a
//! fixed-size array, which needs no allocation, no reference count and no call of `memcpy` or `memcmp`.
//!
//! # Invariants
//! - A string is inline if and only if its length is at most [`SmallBytes::INLINE_CAPACITY`].
//! - The inline bytes after the length are zero.

use std::{
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    ops::Deref,
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const INLINE_CAPACITY: usize = 30;

/// An immutable byte string of 32 bytes. A longer one than [`Self::INLINE_CAPACITY`] is one shared allocation.
#[derive(Clone)]
pub struct SmallBytes(Representation);

#[derive(Clone)]
enum Representation {
    Inline { bytes: [u8; INLINE_CAPACITY], length: u8 },
    Shared(Arc<[u8]>),
}

impl SmallBytes {
    pub const INLINE_CAPACITY: usize = INLINE_CAPACITY;

    pub const fn new() -> Self {
        Self(Representation::Inline { bytes: [0; INLINE_CAPACITY], length: 0 })
    }

    #[inline]
    pub fn copy_from_slice(source: &[u8]) -> Self {
        Self::new().with_suffix(source)
    }

    #[must_use]
    #[inline]
    pub fn with_suffix(mut self, suffix: &[u8]) -> Self {
        match &mut self.0 {
            Representation::Inline { bytes, length } if usize::from(*length) + suffix.len() <= INLINE_CAPACITY => {
                copy_short_slice(&mut bytes[usize::from(*length)..][..suffix.len()], suffix);
                *length += suffix.len() as u8;
                self
            }
            _ => Self::concatenate_shared(&self, suffix),
        }
    }

    fn concatenate_shared(prefix: &[u8], suffix: &[u8]) -> Self {
        Self(Representation::Shared(if prefix.is_empty() { suffix.into() } else { [prefix, suffix].concat().into() }))
    }
}

/// Copies at most 32 bytes with two overlapping moves.
#[inline(always)]
fn copy_short_slice(destination: &mut [u8], source: &[u8]) {
    #[inline(always)]
    fn copy_ends<const WIDTH: usize>(destination: &mut [u8], source: &[u8]) {
        let tail_offset = source.len() - WIDTH;
        destination[..WIDTH].copy_from_slice(&source[..WIDTH]);
        destination[tail_offset..][..WIDTH].copy_from_slice(&source[tail_offset..][..WIDTH]);
    }
    match source.len() {
        16.. => copy_ends::<16>(destination, source),
        8.. => copy_ends::<8>(destination, source),
        4.. => copy_ends::<4>(destination, source),
        2.. => copy_ends::<2>(destination, source),
        1 => destination[0] = source[0],
        0 => {}
    }
}

/// Returns two overlapping integers that order zero-padded strings lexicographically.
#[inline(always)]
fn to_sort_key(bytes: &[u8; INLINE_CAPACITY]) -> (u128, u128) {
    let (head, tail) = (bytes.first_chunk().expect("16 bytes fit"), bytes.last_chunk().expect("16 bytes fit"));
    (u128::from_be_bytes(*head), u128::from_be_bytes(*tail))
}

impl Default for SmallBytes {
    #[inline]
    fn default() -> Self {
        Self::new()
    }
}

impl Deref for SmallBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Representation::Inline { bytes, length } => &bytes[..usize::from(*length).min(INLINE_CAPACITY)],
            Representation::Shared(bytes) => bytes,
        }
    }
}

impl From<&[u8]> for SmallBytes {
    #[inline]
    fn from(source: &[u8]) -> Self {
        Self::copy_from_slice(source)
    }
}

impl PartialEq for SmallBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        use Representation::{Inline, Shared};
        match (&self.0, &other.0) {
            (Inline { bytes, length }, Inline { bytes: other_bytes, length: other_length }) => {
                length == other_length && bytes == other_bytes
            }
            (Shared(bytes), Shared(other_bytes)) => Arc::ptr_eq(bytes, other_bytes) || bytes == other_bytes,
            _ => false,
        }
    }
}

impl Eq for SmallBytes {}

impl Ord for SmallBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        use Representation::Inline;
        match (&self.0, &other.0) {
            (Inline { bytes, length }, Inline { bytes: other_bytes, length: other_length }) => {
                to_sort_key(bytes).cmp(&to_sort_key(other_bytes)).then(length.cmp(other_length))
            }
            _ => (**self).cmp(other),
        }
    }
}

impl PartialOrd for SmallBytes {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for SmallBytes {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

/// Omits the bytes, so that no key or cell of an application can reach a log.
impl fmt::Debug for SmallBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SmallBytes(byte_count={})", self.len())
    }
}

impl Serialize for SmallBytes {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for SmallBytes {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::copy_from_slice)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    #[test]
    fn size_is_half_a_cache_line() {
        assert_eq!((size_of::<SmallBytes>(), size_of::<Option<SmallBytes>>()), (32, 32));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 20_000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn strings_with_a_common_prefix_compare_like_slices(
            prefix in vec(any::<u8>(), 0..40),
            suffixes in [vec(0..2u8, 0..4), vec(0..2u8, 0..20)],
        ) {
            let expected = suffixes.clone().map(|suffix| [&prefix[..], &suffix].concat());
            let actual = suffixes.map(|suffix| SmallBytes::copy_from_slice(&prefix).with_suffix(&suffix));
            prop_assert_eq!(&*actual[1], &expected[1]);
            prop_assert_eq!(&actual[1], &SmallBytes::copy_from_slice(&expected[1]));
            prop_assert_eq!(actual[0].cmp(&actual[1]), expected[0].cmp(&expected[1]));
            prop_assert_eq!(actual[0] == actual[1], expected[0] == expected[1]);
        }
    }
}
