//! The first byte of each item, and what follows it. A varint is minimal LEB128; other integers are little-endian.

pub const UNDEFINED: u8 = 0;
pub const NULL: u8 = 1;
pub const FALSE: u8 = 2;
pub const TRUE: u8 = 3;
/// A zigzag varint: a safe integer that [`SMALL_INTEGER`] cannot hold.
pub const INTEGER: u8 = 4;
/// An IEEE 754 double that is not a safe integer, or is -0. The only NaN is [`NAN_BITS`].
pub const FLOAT: u8 = 5;
/// A varint length and a little-endian magnitude without trailing zeros.
pub const BIGINT: u8 = 6;
pub const NEGATIVE_BIGINT: u8 = 7;
/// A varint length and WTF-8, if [`SHORT_STRING`] cannot hold the length.
pub const STRING: u8 = 8;
/// A varint length and the bytes.
pub const BYTES: u8 = 9;
/// A zigzag varint: milliseconds since the Unix epoch.
pub const DATE: u8 = 10;
pub const INVALID_DATE: u8 = 11;
/// A varint count and the elements, if [`SHORT_ARRAY`] cannot hold the count.
pub const ARRAY: u8 = 12;
/// A varint count and pairs of a string and a value, if [`SHORT_OBJECT`] cannot hold the count.
pub const OBJECT: u8 = 13;
/// A varint count and pairs of values.
pub const MAP: u8 = 14;
/// A varint count and the elements.
pub const SET: u8 = 15;
/// A varint timeline, a 12-byte object id and a 4-byte class id.
pub const REFERENCE: u8 = 16;
/// Like [`REFERENCE`], then an 8-byte facet id, or the number of a revision without a nonce.
pub const FACET_REFERENCE: u8 = 17;
/// Like [`REFERENCE`], then a 16-byte authentication code.
pub const TOKEN: u8 = 18;
/// Like [`FACET_REFERENCE`], then a 16-byte authentication code.
pub const FACET_TOKEN: u8 = 19;
/// Like [`REFERENCE`], then the 8-byte number and the 8-byte nonce of a revision. Neither is 0.
pub const REVISION_REFERENCE: u8 = 20;
/// Like [`REVISION_REFERENCE`], then a 16-byte authentication code.
pub const REVISION_TOKEN: u8 = 21;

// 0x1d to 0x1f never start an item. The engine marks the columns of counters and collections with 0x1f.

/// A 4-byte length and an annotation, before a whole value.
pub const ANNOTATION: u8 = 0x1e;

// Each of these ranges holds a count, a length or an integer as the offset from its first tag.
pub const SHORT_ARRAY: u8 = 0x20;
pub const SHORT_OBJECT: u8 = 0x30;
pub const SHORT_STRING: u8 = 0x40;
pub const SMALL_INTEGER: u8 = 0x80;

pub const SHORT_CONTAINER_LIMIT: usize = 16;
pub const SHORT_STRING_LIMIT: usize = 64;
pub const SMALL_INTEGER_LIMIT: i64 = 128;
pub const NAN_BITS: u64 = 0x7ff8_0000_0000_0000;
