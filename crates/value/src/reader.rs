//! Streaming decoder. It borrows from its input, allocates only for a `bigint`, and never panics on bad input.

use std::ops::Range;

use num_bigint::{BigInt, Sign};
use vatline_model::{ClassId, FacetId, ObjectId, Reference, Revision, TimelineId, Token};

use crate::{
    MAX_BIGINT_BYTES, MAX_DATE_MS, MAX_DEPTH, MAX_SAFE_INTEGER, ValueError, tag, text::is_wtf8,
    writer::convert_to_safe_integer,
};

/// A scalar, or the header of a container whose contents follow.
#[derive(Clone, Debug, PartialEq)]
pub enum Item<'a> {
    Undefined,
    Null,
    Bool(bool),
    /// A number that is a safe integer.
    Integer(i64),
    /// Any other number.
    Float(f64),
    BigInt(BigInt),
    /// WTF-8: UTF-8 in which a lone surrogate takes 3 bytes.
    String(&'a [u8]),
    Bytes(&'a [u8]),
    /// The value of `getTime()`: an integer, or NaN for the invalid date.
    Date(f64),
    /// The element count. Like every count, it is at most the number of remaining bytes.
    Array(usize),
    /// The count of pairs of a key ([`Reader::read_key`]) and a value.
    Object(usize),
    /// The count of pairs of values.
    Map(usize),
    Set(usize),
    Reference(Reference),
    Token(Token),
}

/// The most frequent items. They are cheaper to decode than an [`Item`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scalar {
    Bool(bool),
    Integer(i64),
    Reference(Reference),
}

impl Scalar {
    /// Returns `None` if `input` starts with another item, or is malformed.
    #[inline]
    pub fn decode(input: &[u8]) -> Option<Self> {
        let (first, mut reader) = (*input.first()?, Reader { input, offset: 1 });
        match first {
            tag::SMALL_INTEGER.. => Some(Self::Integer((first - tag::SMALL_INTEGER).into())),
            tag::FALSE | tag::TRUE => Some(Self::Bool(first == tag::TRUE)),
            tag::INTEGER => {
                let integer = reader.read_signed(MAX_SAFE_INTEGER).ok()?;
                (!(0..tag::SMALL_INTEGER_LIMIT).contains(&integer)).then_some(Self::Integer(integer))
            }
            tag::REFERENCE | tag::FACET_REFERENCE | tag::REVISION_REFERENCE => {
                reader.read_reference(first).ok().map(Self::Reference)
            }
            _ => None,
        }
    }
}

/// Reads items in prefix order. A caller that recurses on unvalidated input must stop at [`MAX_DEPTH`].
#[derive(Clone)]
pub struct Reader<'a> {
    input: &'a [u8],
    offset: usize,
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(input: &'a [u8]) -> Self {
        Self { input, offset: 0 }
    }

    #[inline]
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// Fails unless the whole input has been read.
    pub fn finish(&self) -> Result<(), ValueError> {
        self.require(self.offset == self.input.len(), "trailing bytes")
    }

    #[inline]
    pub fn read_item(&mut self) -> Result<Item<'a>, ValueError> {
        let [first] = self.read_fixed()?;
        Ok(match first {
            tag::SMALL_INTEGER.. => Item::Integer((first - tag::SMALL_INTEGER).into()),
            tag::SHORT_STRING.. => Item::String(self.read_wtf8((first - tag::SHORT_STRING).into())?),
            tag::SHORT_OBJECT.. => Item::Object(self.check_count((first - tag::SHORT_OBJECT).into(), 0)?),
            tag::SHORT_ARRAY.. => Item::Array(self.check_count((first - tag::SHORT_ARRAY).into(), 0)?),
            tag::UNDEFINED => Item::Undefined,
            tag::NULL => Item::Null,
            tag::FALSE => Item::Bool(false),
            tag::TRUE => Item::Bool(true),
            tag::INTEGER => {
                let integer = self.read_signed(MAX_SAFE_INTEGER)?;
                self.require(!(0..tag::SMALL_INTEGER_LIMIT).contains(&integer), "non-canonical integer")?;
                Item::Integer(integer)
            }
            tag::FLOAT => {
                let number = f64::from_le_bytes(self.read_fixed()?);
                let is_canonical_nan = !number.is_nan() || number.to_bits() == tag::NAN_BITS;
                self.require(is_canonical_nan && convert_to_safe_integer(number).is_none(), "non-canonical number")?;
                Item::Float(number)
            }
            tag::BIGINT => Item::BigInt(self.read_bigint(Sign::Plus)?),
            tag::NEGATIVE_BIGINT => Item::BigInt(self.read_bigint(Sign::Minus)?),
            tag::STRING => {
                let length = self.read_count(tag::SHORT_STRING_LIMIT)?;
                Item::String(self.read_wtf8(length)?)
            }
            tag::BYTES => {
                let length = self.read_count(0)?;
                Item::Bytes(self.read_slice(length)?)
            }
            tag::DATE => Item::Date(self.read_signed(MAX_DATE_MS)? as f64),
            tag::INVALID_DATE => Item::Date(f64::NAN),
            tag::ARRAY => Item::Array(self.read_count(tag::SHORT_CONTAINER_LIMIT)?),
            tag::OBJECT => Item::Object(self.read_count(tag::SHORT_CONTAINER_LIMIT)?),
            tag::MAP => Item::Map(self.read_count(0)?),
            tag::SET => Item::Set(self.read_count(0)?),
            tag::REFERENCE | tag::FACET_REFERENCE | tag::REVISION_REFERENCE => {
                Item::Reference(self.read_reference(first)?)
            }
            tag::TOKEN | tag::FACET_TOKEN | tag::REVISION_TOKEN => {
                Item::Token(Token { reference: self.read_reference(first)?, mac: self.read_fixed()? })
            }
            _ => return Err(self.create_error("unknown tag")),
        })
    }

    /// Reads the key of an object's entry, as WTF-8.
    #[inline]
    pub fn read_key(&mut self) -> Result<&'a [u8], ValueError> {
        match self.read_item()? {
            Item::String(key) => Ok(key),
            _ => Err(self.create_error("object key is not a string")),
        }
    }

    /// Validates one whole value, and passes each scalar with its byte range to `visit`.
    pub(crate) fn visit_scalars(
        &mut self,
        depth: usize,
        visit: &mut impl FnMut(Item<'a>, Range<usize>) -> Result<(), ValueError>,
    ) -> Result<(), ValueError> {
        let start = self.offset;
        let (value_count, has_keys) = match self.read_item()? {
            Item::Array(count) | Item::Set(count) => (count, false),
            Item::Map(count) => (count * 2, false),
            Item::Object(count) => (count, true),
            scalar => return visit(scalar, start..self.offset),
        };
        if depth == MAX_DEPTH {
            return Err(ValueError::TooDeep);
        }
        for _ in 0..value_count {
            if has_keys {
                self.read_key()?;
            }
            self.visit_scalars(depth + 1, visit)?;
        }
        Ok(())
    }

    fn read_reference(&mut self, item_tag: u8) -> Result<Reference, ValueError> {
        let timeline = u32::try_from(self.read_unsigned()?).map_err(|_| self.create_error("timeline out of range"))?;
        let object = ObjectId(self.read_fixed()?);
        let class = ClassId(u32::from_le_bytes(self.read_fixed()?));
        let facet_bits = match item_tag {
            tag::FACET_REFERENCE | tag::FACET_TOKEN => Some(u64::from_le_bytes(self.read_fixed()?).into()),
            tag::REVISION_REFERENCE | tag::REVISION_TOKEN => {
                let bits = u128::from_le_bytes(self.read_fixed()?);
                self.require(Revision::from_bits(bits).nonce != 0, "nonce is 0")?;
                Some(bits)
            }
            _ => None,
        };
        let facet = facet_bits.and_then(FacetId::from_bits);
        self.require(facet.is_some() == facet_bits.is_some(), "facet id is 0")?;
        Ok(Reference { timeline: TimelineId(timeline), object, class, facet })
    }

    fn read_bigint(&mut self, sign: Sign) -> Result<BigInt, ValueError> {
        let length = self.read_count(usize::from(sign == Sign::Minus))?;
        if length > MAX_BIGINT_BYTES {
            return Err(ValueError::BigIntTooLarge);
        }
        let magnitude = self.read_slice(length)?;
        self.require(magnitude.last() != Some(&0), "non-canonical bigint")?;
        Ok(BigInt::from_bytes_le(sign, magnitude))
    }

    #[inline]
    fn read_wtf8(&mut self, length: usize) -> Result<&'a [u8], ValueError> {
        let bytes = self.read_slice(length)?;
        self.require(bytes.is_ascii() || is_wtf8(bytes), "string is not WTF-8")?;
        Ok(bytes)
    }

    fn read_count(&mut self, min_count: usize) -> Result<usize, ValueError> {
        let count = self.read_unsigned()?;
        self.check_count(count, min_count)
    }

    #[inline]
    fn check_count(&self, count: u64, min_count: usize) -> Result<usize, ValueError> {
        self.require(count >= min_count as u64, "non-canonical length")?;
        self.require(count <= (self.input.len() - self.offset) as u64, "length exceeds the input")?;
        Ok(count as usize)
    }

    fn read_signed(&mut self, max_magnitude: i64) -> Result<i64, ValueError> {
        let zigzag = self.read_unsigned()?;
        let integer = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
        self.require(integer.unsigned_abs() <= max_magnitude as u64, "integer out of range")?;
        Ok(integer)
    }

    /// Reads at most 8 bytes, since no integer of the format exceeds 56 bits.
    pub(crate) fn read_unsigned(&mut self) -> Result<u64, ValueError> {
        let mut integer = 0;
        for index in 0..8 {
            let [byte] = self.read_fixed()?;
            integer |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.require(byte != 0 || index == 0, "non-canonical varint")?;
                return Ok(integer);
            }
        }
        Err(self.create_error("varint exceeds 56 bits"))
    }

    #[inline]
    fn read_fixed<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], ValueError> {
        Ok(self.read_slice(LENGTH)?.try_into().expect("read_slice returns the requested length"))
    }

    #[inline]
    fn read_slice(&mut self, length: usize) -> Result<&'a [u8], ValueError> {
        let bytes = self.input[self.offset..].get(..length).ok_or_else(|| self.create_error("truncated input"))?;
        self.offset += length;
        Ok(bytes)
    }

    #[inline]
    pub(crate) fn require(&self, condition: bool, cause: &'static str) -> Result<(), ValueError> {
        if condition { Ok(()) } else { Err(self.create_error(cause)) }
    }

    #[cold]
    fn create_error(&self, cause: &'static str) -> ValueError {
        ValueError::Malformed { offset: self.offset, cause }
    }
}

/// Checks that `encoded` is exactly one canonical value within [`MAX_DEPTH`].
pub fn validate_value(encoded: &[u8]) -> Result<(), ValueError> {
    visit_references(encoded, |_| {})
}

/// Passes each reference in `encoded` to `visit`, in order.
pub fn visit_references(encoded: &[u8], mut visit: impl FnMut(Reference)) -> Result<(), ValueError> {
    let mut reader = Reader::new(encoded);
    reader.visit_scalars(0, &mut |item, _| {
        if let Item::Reference(reference) = item {
            visit(reference);
        }
        Ok(())
    })?;
    reader.finish()
}
