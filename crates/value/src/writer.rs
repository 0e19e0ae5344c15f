//! Streaming encoder.

use bytes::Bytes;
use num_bigint::{BigInt, Sign};
use vatline_model::{Reference, Token};

use crate::{MAX_BIGINT_BYTES, MAX_DATE_MS, MAX_SAFE_INTEGER, MAX_VALUE_BYTES, ValueError, tag};

/// Appends items in prefix order: a container's header, then its contents.
///
/// The caller writes as many items as each header declares, and nests at most [`crate::MAX_DEPTH`] containers. To
/// reuse the buffer, call [`Self::as_slice`] and [`Self::clear`] instead of [`Self::finish`].
#[derive(Clone, Default)]
pub struct Writer {
    buffer: Vec<u8>,
}

impl Writer {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn with_capacity(byte_count: usize) -> Self {
        Self { buffer: Vec::with_capacity(byte_count) }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.buffer.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        &self.buffer
    }

    #[inline]
    pub fn clear(&mut self) {
        self.buffer.clear();
    }

    /// Fails once the output exceeds [`MAX_VALUE_BYTES`].
    #[inline]
    pub fn check_size(&self) -> Result<(), ValueError> {
        if self.len() > MAX_VALUE_BYTES { Err(ValueError::TooLarge { byte_count: self.len() }) } else { Ok(()) }
    }

    /// Returns the output, without checking its size.
    pub fn finish(self) -> Bytes {
        self.buffer.into()
    }

    #[inline]
    pub fn write_undefined(&mut self) {
        self.buffer.push(tag::UNDEFINED);
    }

    #[inline]
    pub fn write_null(&mut self) {
        self.buffer.push(tag::NULL);
    }

    #[inline]
    pub fn write_bool(&mut self, value: bool) {
        self.buffer.push(if value { tag::TRUE } else { tag::FALSE });
    }

    /// Writes a number. One that is not a safe integer is rounded to the nearest double.
    #[inline]
    pub fn write_integer(&mut self, integer: i64) {
        if (0..tag::SMALL_INTEGER_LIMIT).contains(&integer) {
            self.buffer.push(tag::SMALL_INTEGER + integer as u8);
        } else if integer.unsigned_abs() <= MAX_SAFE_INTEGER as u64 {
            self.write_signed(tag::INTEGER, integer);
        } else {
            self.write_float(integer as f64);
        }
    }

    /// Writes a number in its canonical form, so `1.0` equals `write_integer(1)`.
    #[inline]
    pub fn write_number(&mut self, number: f64) {
        match convert_to_safe_integer(number) {
            Some(integer) => self.write_integer(integer),
            None => self.write_float(number),
        }
    }

    pub fn write_bigint(&mut self, integer: &BigInt) -> Result<(), ValueError> {
        let (sign, magnitude) = integer.to_bytes_le();
        if magnitude.len() > MAX_BIGINT_BYTES {
            return Err(ValueError::BigIntTooLarge);
        }
        match sign {
            Sign::NoSign => self.write_sized(tag::BIGINT, &[]),
            Sign::Plus => self.write_sized(tag::BIGINT, &magnitude),
            Sign::Minus => self.write_sized(tag::NEGATIVE_BIGINT, &magnitude),
        }
        Ok(())
    }

    /// Writes a string or an object's key from WTF-8: UTF-8 in which a lone surrogate takes 3 bytes.
    #[inline]
    pub fn write_string(&mut self, wtf8: impl AsRef<[u8]>) {
        let wtf8 = wtf8.as_ref();
        debug_assert!(crate::text::is_wtf8(wtf8), "string of byte_count={} is not WTF-8", wtf8.len());
        self.write_header(tag::SHORT_STRING, tag::SHORT_STRING_LIMIT, tag::STRING, wtf8.len());
        self.buffer.extend_from_slice(wtf8);
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.write_sized(tag::BYTES, bytes);
    }

    /// Writes a `Date` from its `getTime()`. NaN, or a time beyond [`MAX_DATE_MS`], gives the invalid date.
    pub fn write_date(&mut self, time_ms: f64) {
        if time_ms.abs() <= MAX_DATE_MS as f64 {
            self.write_signed(tag::DATE, time_ms as i64);
        } else {
            self.buffer.push(tag::INVALID_DATE);
        }
    }

    /// Starts an array. `element_count` values must follow.
    #[inline]
    pub fn write_array_header(&mut self, element_count: usize) {
        self.write_header(tag::SHORT_ARRAY, tag::SHORT_CONTAINER_LIMIT, tag::ARRAY, element_count);
    }

    /// Starts a plain object. `entry_count` pairs of a string and a value must follow.
    #[inline]
    pub fn write_object_header(&mut self, entry_count: usize) {
        self.write_header(tag::SHORT_OBJECT, tag::SHORT_CONTAINER_LIMIT, tag::OBJECT, entry_count);
    }

    /// Starts a `Map`. `entry_count` pairs of values must follow.
    pub fn write_map_header(&mut self, entry_count: usize) {
        self.write_unsigned(tag::MAP, entry_count as u64);
    }

    /// Starts a `Set`. `element_count` values must follow.
    pub fn write_set_header(&mut self, element_count: usize) {
        self.write_unsigned(tag::SET, element_count as u64);
    }

    #[inline]
    pub fn write_reference(&mut self, reference: &Reference) {
        self.write_reference_fields([tag::REFERENCE, tag::FACET_REFERENCE, tag::REVISION_REFERENCE], reference);
    }

    pub fn write_token(&mut self, token: &Token) {
        self.write_reference_fields([tag::TOKEN, tag::FACET_TOKEN, tag::REVISION_TOKEN], &token.reference);
        self.buffer.extend_from_slice(&token.mac);
    }

    /// Appends items that are already encoded.
    #[inline]
    pub fn write_encoded(&mut self, encoded: &[u8]) {
        self.buffer.extend_from_slice(encoded);
    }

    pub(crate) fn replace_range(&mut self, range: std::ops::Range<usize>, encoded: &[u8]) {
        self.buffer.splice(range, encoded.iter().copied());
    }

    fn write_reference_fields(&mut self, [plain_tag, facet_tag, revision_tag]: [u8; 3], reference: &Reference) {
        let tag = reference.facet.map_or(plain_tag, |facet| if facet.has_nonce() { revision_tag } else { facet_tag });
        self.write_unsigned(tag, reference.timeline.0.into());
        self.buffer.extend_from_slice(&reference.object.0);
        self.buffer.extend_from_slice(&reference.class.0.to_le_bytes());
        if reference.facet.is_some() {
            self.buffer.extend_from_slice(&reference.encode_facet());
        }
    }

    fn write_float(&mut self, number: f64) {
        self.buffer.push(tag::FLOAT);
        self.buffer.extend_from_slice(&if number.is_nan() { tag::NAN_BITS } else { number.to_bits() }.to_le_bytes());
    }

    #[inline]
    fn write_header(&mut self, short_tag: u8, short_limit: usize, long_tag: u8, count: usize) {
        if count < short_limit {
            self.buffer.push(short_tag + count as u8);
        } else {
            self.write_unsigned(long_tag, count as u64);
        }
    }

    fn write_sized(&mut self, tag: u8, bytes: &[u8]) {
        self.write_unsigned(tag, bytes.len() as u64);
        self.buffer.extend_from_slice(bytes);
    }

    fn write_signed(&mut self, tag: u8, integer: i64) {
        self.write_unsigned(tag, ((integer << 1) ^ (integer >> 63)) as u64);
    }

    fn write_unsigned(&mut self, tag: u8, mut integer: u64) {
        self.buffer.push(tag);
        while integer >= 0x80 {
            self.buffer.push(integer as u8 | 0x80);
            integer >>= 7;
        }
        self.buffer.push(integer as u8);
    }
}

/// Returns `None` for -0, which an integer cannot represent.
#[inline]
pub(crate) fn convert_to_safe_integer(number: f64) -> Option<i64> {
    let integer = number as i64;
    let is_exact = (integer as f64).to_bits() == number.to_bits();
    (is_exact && integer.unsigned_abs() <= MAX_SAFE_INTEGER as u64).then_some(integer)
}
