//! How objects are stored. Everything here is part of the disk format, which the first byte of a [`Header`] versions.
//!
//! | Row key | Column | Value |
//! |---|---|---|
//! | `Object`, object id | empty | [`Header`] |
//! | | field name | An encoded value or a [`Descriptor`] |
//! | | field name, 0xff | A counter cell: the value of a `Counter`, or the size of a collection |
//! | | field name, 0xfe | [`TOMBSTONE`]: the object had deleted the field when the class lost its initializer |
//! | `Entry`, object id, collection id, entry key | empty | An encoded value |
//! | `Facet`, object id, facet id | empty | [`FacetRecord`] |
//! | `ClassCount` | [`GenerationId::format_count_column`] | A counter cell: the number of such objects in the timeline. It is never removed |
//!
//! A declared field that has no initializer and is `undefined` has no column.

use serde::{Deserialize, Serialize};
use vatline_bundle::GenerationId;
use vatline_model::{
    Bounds, CellValue, DeployNumber, FacetId, Key, KeySpace, ObjectId, Reference, Revision, RowAddress, TimelineId,
};
use vatline_value::{MAX_SAFE_INTEGER, Text, Value};

const FORMAT_VERSION: u8 = 1;
/// The first byte of a header that ends in a generation other than 0.
const GENERATION_HEADER_TAG: u8 = 2;
/// The first byte of a header that ends in its generation and its [`Revisions`].
const REVISION_HEADER_TAG: u8 = 3;
pub const HEADER_COLUMN: &[u8] = b"";
/// The only column of an entry or a facet.
pub const VALUE_COLUMN: &[u8] = b"";
/// Never occurs in UTF-8.
const COUNTER_SUFFIX: u8 = 0xff;
/// Never occurs in UTF-8.
const TOMBSTONE_SUFFIX: u8 = 0xfe;
pub const TOMBSTONE: &[u8] = &[1];
/// A first byte that the value format does not use.
const DESCRIPTOR_TAG: u8 = 0x1f;
const NUMBER_KEY_TAG: u8 = 1;
const STRING_KEY_TAG: u8 = 2;
const TUPLE_KEY_TAG: u8 = 3;

/// Every call reads the header, so it is rewritten only when the object is upgraded or its reference is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    #[serde(with = "postcard::fixint::le")]
    pub class_id: u32,
    /// See [`vatline_bundle::Generation::get_header_version`].
    pub version: u32,
    pub deploy: DeployNumber,
    /// Identifies the set of fields with initializers. If it differs from the class's, the object may lack one.
    pub initializer_hash: [u8; 4],
    /// Determines the version of each class in the hierarchy.
    #[serde(skip)]
    pub generation: GenerationId,
    #[serde(skip)]
    pub revisions: Revisions,
}

/// Which references to an object still work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    /// That of the object's own reference.
    pub current: Revision,
    /// The facets that the object created before this revision are revoked.
    pub first_with_facets: Revision,
}

impl Revisions {
    /// Like [`Reference::get_facet`], and also right for the one in 2^20 facets of earlier releases whose id is at most
    /// [`Revision::MAX_NUMBER`]. A later revision without a nonce, as from before a restore, counts as a facet that has no row.
    pub fn get_facet(&self, reference: &Reference) -> Option<FacetId> {
        reference
            .facet
            .filter(|facet| !facet.has_nonce() && facet.number.get() > self.current.max(Revision::ANY).number)
    }

    /// Returns whether a reference works that has `revision` or is derived from one that has.
    pub fn allows(&self, revision: Revision, is_derived_by_object: bool) -> bool {
        let first = if is_derived_by_object { self.first_with_facets } else { self.current };
        (first..=self.current).contains(&revision) || revision == Revision::ANY
    }
}

impl Header {
    /// Returns whether an object with one of the headers needs no upgrade to have the other.
    pub fn has_same_shape(&self, other: &Self) -> bool {
        Self { deploy: other.deploy, revisions: other.revisions, ..*self } == *other
    }

    pub fn encode(&self) -> CellValue {
        match self.generation {
            generation if self.revisions != Revisions::default() => {
                encode_tagged(REVISION_HEADER_TAG, &(self, generation, self.revisions))
            }
            GenerationId(0) => encode_tagged(FORMAT_VERSION, self),
            generation => encode_tagged(GENERATION_HEADER_TAG, &(self, generation)),
        }
    }

    pub fn decode(cell: &[u8]) -> Option<Self> {
        let decode_with_generation =
            || decode_tagged(GENERATION_HEADER_TAG, cell).map(|(header, generation)| Self { generation, ..header });
        decode_tagged(FORMAT_VERSION, cell).or_else(decode_with_generation).or_else(|| {
            let (header, generation, revisions) = decode_tagged(REVISION_HEADER_TAG, cell)?;
            Some(Self { generation, revisions, ..header })
        })
    }
}

/// Random, so that a collection never sees the entries of one that it replaced.
pub type CollectionId = [u8; 8];

/// The column of a field that holds a `Counter` or a collection. It does not change when the contents do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Descriptor {
    Counter { min: Option<i64>, max: Option<i64> },
    Map(CollectionId),
    List(CollectionId),
}

impl Descriptor {
    pub fn encode(&self) -> CellValue {
        encode_tagged(DESCRIPTOR_TAG, self)
    }

    /// Returns `None` for an encoded value.
    #[inline]
    pub fn decode(cell: &[u8]) -> Option<Self> {
        if cell.first() == Some(&DESCRIPTOR_TAG) { decode_tagged(DESCRIPTOR_TAG, cell) } else { None }
    }

    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Counter { .. } => "Counter",
            Self::Map(_) => "PersistentMap",
            Self::List(_) => "PersistentList",
        }
    }

    /// Returns the bounds of a `Counter`. The size of a collection needs none.
    pub fn get_bounds(&self) -> Option<Bounds> {
        let Self::Counter { min, max } = *self else { return None };
        Some(Bounds { min: min.unwrap_or(-MAX_SAFE_INTEGER), max: max.unwrap_or(MAX_SAFE_INTEGER) })
    }

    pub fn get_collection_id(&self) -> Option<CollectionId> {
        match *self {
            Self::Counter { .. } => None,
            Self::Map(id) | Self::List(id) => Some(id),
        }
    }
}

/// A facet is valid while its row and the rows of its ancestors exist, and [`Revisions::allows`] the first of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FacetRecord<'a> {
    /// `None` if the target created the facet.
    pub creator: Option<(TimelineId, ObjectId)>,
    /// The [`Reference::facet`] of the reference that was narrowed.
    pub parent: Option<FacetId>,
    /// A subset of the parent's.
    #[serde(borrow)]
    pub methods: smallvec::SmallVec<[&'a str; 4]>,
}

impl<'a> FacetRecord<'a> {
    pub fn encode(&self) -> CellValue {
        encode_tagged(FORMAT_VERSION, self)
    }

    pub fn decode(cell: &'a [u8]) -> Option<Self> {
        decode_tagged(FORMAT_VERSION, cell)
    }
}

fn encode_tagged(tag: u8, value: &impl Serialize) -> CellValue {
    let prefix = smallvec::SmallVec::<[u8; 64]>::from_slice(&[tag]);
    CellValue::copy_from_slice(&postcard::to_extend(value, prefix).expect("writing to a vector cannot fail"))
}

fn decode_tagged<'a, T: Deserialize<'a>>(tag: u8, cell: &'a [u8]) -> Option<T> {
    postcard::from_bytes(cell.strip_prefix(&[tag])?).ok()
}

/// The lowest bit of a facet id is set if the target created the facet, so that it can revoke it without a fetch.
pub fn create_facet_id(random_bytes: [u8; 8], is_created_by_target: bool) -> FacetId {
    let random_bits = u64::from_le_bytes(random_bytes).max(Revision::MAX_NUMBER + 1);
    FacetId::from_bits((random_bits & !1 | u64::from(is_created_by_target)).into()).expect("it exceeds every revision")
}

pub fn is_created_by_target(facet: FacetId) -> bool {
    facet.number.get() & 1 == 1
}

pub fn get_object_row(target: &Reference) -> RowAddress {
    RowAddress { timeline: target.timeline, key: Key::from_object(target.object) }
}

/// Returns the common prefix of the object's rows in `space`.
pub fn get_owned_rows(owner: &Reference, space: KeySpace) -> RowAddress {
    RowAddress { timeline: owner.timeline, key: Key::new(space).with_suffix(&owner.object.0) }
}

pub fn get_facet_row(target: &Reference, facet: FacetId) -> RowAddress {
    extend_address(get_owned_rows(target, KeySpace::Facet), &facet.number.get().to_le_bytes())
}

pub fn get_timer_handle(owner: &Reference, id: FacetId) -> RowAddress {
    extend_address(get_owned_rows(owner, KeySpace::TimerHandle), &id.number.get().to_le_bytes())
}

/// Returns the common prefix of a collection's entries.
pub fn get_collection_rows(owner: &Reference, id: CollectionId) -> RowAddress {
    extend_address(get_owned_rows(owner, KeySpace::Entry), &id)
}

fn extend_address(prefix: RowAddress, suffix: &[u8]) -> RowAddress {
    RowAddress { timeline: prefix.timeline, key: prefix.key.with_suffix(suffix) }
}

pub fn get_counter_column(field_column: &Key) -> Key {
    field_column.clone().with_suffix(&[COUNTER_SUFFIX])
}

/// Reverses [`get_counter_column`].
pub fn get_counter_field(column: &[u8]) -> Option<&[u8]> {
    column.strip_suffix(&[COUNTER_SUFFIX])
}

pub fn get_tombstone_column(field_name: &str) -> Key {
    Key::from(field_name.as_bytes()).with_suffix(&[TOMBSTONE_SUFFIX])
}

pub fn is_tombstone_column(column: &[u8]) -> bool {
    column.ends_with(&[TOMBSTONE_SUFFIX])
}

/// Returns whether `column` has the form `#C.x`, under which the field `#x` of class `C` is stored.
pub fn is_private_column(column: &[u8]) -> bool {
    column.starts_with(b"#") && column.contains(&b'.')
}

pub fn is_field_column(column: &[u8]) -> bool {
    column.last().is_some_and(|&byte| byte != COUNTER_SUFFIX && byte != TOMBSTONE_SUFFIX)
}

/// The key of an entry within its collection, or an element of a tuple key. Numbers sort before strings, and those before
/// tuples. Each of the first two types sorts as `<` compares it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EntryKey<'a> {
    /// Not NaN.
    Number(f64),
    /// CESU-8.
    String(&'a [u8]),
}

impl<'a> EntryKey<'a> {
    pub fn append_to(self, prefix: Key) -> Key {
        match self {
            Self::Number(number) => {
                // Adding 0 turns -0 into 0.
                let bits = (number + 0.0).to_bits();
                let ordered_bits = if bits >> 63 == 0 { bits | 1 << 63 } else { !bits };
                prefix.with_suffix(&[NUMBER_KEY_TAG]).with_suffix(&ordered_bits.to_be_bytes())
            }
            Self::String(text) => prefix.with_suffix(&[STRING_KEY_TAG]).with_suffix(text),
        }
    }

    pub fn decode(suffix: &'a [u8]) -> Option<Self> {
        match suffix.split_first()? {
            (&NUMBER_KEY_TAG, bytes) => {
                let ordered_bits = u64::from_be_bytes(bytes.try_into().ok()?);
                let bits = if ordered_bits >> 63 == 1 { ordered_bits & !(1 << 63) } else { !ordered_bits };
                Some(Self::Number(f64::from_bits(bits)))
            }
            (&STRING_KEY_TAG, text) => Some(Self::String(text)),
            _ => None,
        }
    }

    pub fn start_tuple(prefix: Key) -> Key {
        prefix.with_suffix(&[TUPLE_KEY_TAG])
    }

    /// Each byte of a string is raised by 1, and a 0 ends it. So tuples sort by their elements, and the encoding of one
    /// starts with that of another only if its elements do.
    pub fn append_to_tuple(self, tuple: Key) -> Key {
        let Self::String(text) = self else { return self.append_to(tuple) };
        EntryKey::String(&Vec::from_iter(text.iter().map(|byte| byte + 1).chain([0]))).append_to(tuple)
    }

    pub fn decode_tuple<T>(suffix: &[u8], convert: impl Fn(EntryKey) -> T) -> Option<Vec<T>> {
        let (mut remaining, mut elements) = (suffix.strip_prefix(&[TUPLE_KEY_TAG])?, Vec::new());
        while let Some((&tag, content)) = remaining.split_first() {
            if tag == STRING_KEY_TAG {
                let text = Vec::from_iter(content.iter().map_while(|byte| byte.checked_sub(1)));
                remaining = content.get(text.len() + 1..)?;
                elements.push(convert(EntryKey::String(&text)));
            } else {
                elements.push(convert(EntryKey::decode(remaining.split_off(..=size_of::<f64>())?)?));
            }
        }
        Some(elements)
    }
}

/// Decodes any key of an entry, without the prefix of its collection.
pub fn decode_entry_key(suffix: &[u8]) -> Option<Value> {
    let convert = |key: EntryKey| match key {
        EntryKey::Number(number) => Value::Number(number),
        EntryKey::String(text) => Text::from_cesu8(text).into(),
    };
    EntryKey::decode(suffix).map(convert).or_else(|| EntryKey::decode_tuple(suffix, convert).map(Value::Array))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_match_fixtures() {
        let header = Header {
            class_id: 0x0403_0201,
            version: 2,
            deploy: DeployNumber(300),
            initializer_hash: [9; 4],
            generation: GenerationId(0),
            revisions: Revisions::default(),
        };
        let encoded = [1, 1, 2, 3, 4, 2, 0xac, 2, 9, 9, 9, 9];
        assert_eq!((&header.encode()[..], Header::decode(&encoded)), (&encoded[..], Some(header)));
        let header = Header { generation: GenerationId(7), ..header };
        let encoded = [2, 1, 2, 3, 4, 2, 0xac, 2, 9, 9, 9, 9, 7];
        assert_eq!((&header.encode()[..], Header::decode(&encoded)), (&encoded[..], Some(header)));
        let header = Header {
            revisions: Revisions { current: Revision::from_bits(6), first_with_facets: Revision::from_bits(5) },
            ..header
        };
        let encoded = [3, 1, 2, 3, 4, 2, 0xac, 2, 9, 9, 9, 9, 7, 6, 5];
        assert_eq!((&header.encode()[..], Header::decode(&encoded)), (&encoded[..], Some(header)));
        let header =
            Header { revisions: Revisions { current: Revision { number: 6, nonce: 1 }, ..header.revisions }, ..header };
        let encoded = [&encoded[..13], &[0x86], &[0x80; 8], &[2, 5]].concat();
        assert_eq!((&header.encode()[..], Header::decode(&encoded)), (&encoded[..], Some(header)));

        for (descriptor, encoded) in [
            (Descriptor::Counter { min: Some(-1), max: None }, &[0x1f, 0, 1, 1, 0][..]),
            (Descriptor::Map([7; 8]), &[0x1f, 1, 7, 7, 7, 7, 7, 7, 7, 7]),
            (Descriptor::List([7; 8]), &[0x1f, 2, 7, 7, 7, 7, 7, 7, 7, 7]),
        ] {
            assert_eq!((&descriptor.encode()[..], Descriptor::decode(encoded)), (encoded, Some(descriptor)));
        }

        let parent = FacetId::from_bits(5);
        let record = FacetRecord { creator: None, parent, methods: ["get"].into_iter().collect() };
        let encoded = b"\x01\x00\x01\x05\x01\x03get";
        assert_eq!((&record.encode()[..], FacetRecord::decode(encoded)), (&encoded[..], Some(record.clone())));

        assert_eq!(&*EntryKey::Number(1.0).append_to(Key::default()), [1, 0xbf, 0xf0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(&*EntryKey::String(b"a").append_to(Key::default()), [2, b'a']);
    }

    #[test]
    fn descriptor_tag_is_not_a_value_tag() {
        assert!(vatline_value::Reader::new(&[&[DESCRIPTOR_TAG][..], &[1; 64]].concat()).read_item().is_err());
    }

    #[test]
    fn number_keys_preserve_order() {
        let numbers = [f64::NEG_INFINITY, -1e300, -2.0, -5e-324, 0.0, 5e-324, 1.0, 1.5, 9e15, f64::INFINITY];
        let keys = numbers.map(|number| EntryKey::Number(number).append_to(Key::default()));
        assert!(keys.is_sorted_by(|first, second| first < second));
        assert_eq!(
            keys.each_ref().map(|key| EntryKey::decode(key)),
            numbers.map(|number| Some(EntryKey::Number(number)))
        );
        assert_eq!(EntryKey::Number(-0.0).append_to(Key::default()), keys[4]);
    }
}
