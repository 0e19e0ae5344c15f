//! Revisions and facet ids, which share one field of a [`crate::Reference`].
//!
//! Both are a number and a nonce. In postcard they are one 128-bit varint with the nonce in its high half, so those without
//! a nonce have the encoding of releases up to 0.3.0. See `journal/bugs/secrets/restore-reissues-token.md`.

use std::num::NonZeroU64;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Identifies one of an object's successive own references, and increases with each replacement.
///
/// Its 88 random bits keep a restored cluster from repeating a reference that the original issued after the backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Revision {
    /// The number of replacements, followed by 24 random bits. Release 0.2.0 stored only the former.
    pub number: u64,
    /// Random. It is 0 before the first replacement, and after those of releases up to 0.3.0.
    pub nonce: u64,
}

impl Revision {
    /// Matches every revision. Only the target of a message has it, never a value or a token.
    pub const ANY: Self = Self::from_bits((1 << 20) - 1);
    pub const MAX_REPLACEMENT_COUNT: u64 = Self::ANY.number - 1;
    pub const MAX_NUMBER: u64 = (Self::ANY.number << Self::RANDOM_BIT_COUNT) - 1;
    /// What an object answers in place of its revision if the target of the request is a facet.
    pub const FACET_TEXT: &str = "facet";
    const RANDOM_BIT_COUNT: u32 = 24;

    #[inline]
    pub const fn from_bits(bits: u128) -> Self {
        Self { number: bits as u64, nonce: (bits >> u64::BITS) as u64 }
    }

    #[inline]
    pub fn to_bits(self) -> u128 {
        u128::from(self.nonce) << u64::BITS | u128::from(self.number)
    }

    /// Returns `None` after [`Self::MAX_REPLACEMENT_COUNT`] replacements.
    pub fn get_next(self, random_bytes: [u8; 16]) -> Option<Self> {
        let random = Self::from_bits(u128::from_le_bytes(random_bytes));
        let replacement_count = if self < Self::ANY { self.number } else { self.number >> Self::RANDOM_BIT_COUNT };
        let random_part = random.number >> (u64::BITS - Self::RANDOM_BIT_COUNT);
        let number = (replacement_count + 1) << Self::RANDOM_BIT_COUNT | random_part;
        (number <= Self::MAX_NUMBER).then_some(Self { number, nonce: random.nonce })
    }
}

/// JSON libraries have no integers of 128 bits.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum ReadableRevision {
    Number(u64),
    WithNonce(u64, u64),
}

impl Serialize for Revision {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            _ if !serializer.is_human_readable() => self.to_bits().serialize(serializer),
            Self { number, nonce: 0 } => ReadableRevision::Number(number).serialize(serializer),
            Self { number, nonce } => ReadableRevision::WithNonce(number, nonce).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Revision {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return u128::deserialize(deserializer).map(Self::from_bits);
        }
        Ok(match ReadableRevision::deserialize(deserializer)? {
            ReadableRevision::Number(number) => Self { number, nonce: 0 },
            ReadableRevision::WithNonce(number, nonce) => Self { number, nonce },
        })
    }
}

/// A facet of one object, or a [`Revision`] if `number` is at most [`Revision::MAX_NUMBER`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "Revision", try_from = "Revision")]
pub struct FacetId {
    pub number: NonZeroU64,
    /// 0 in a facet.
    nonce: u64,
}

impl FacetId {
    /// Returns `None` if the number, which is the low half of `bits`, is 0.
    #[inline]
    pub fn from_bits(bits: u128) -> Option<Self> {
        Revision::from_bits(bits).try_into().ok()
    }

    #[inline]
    pub fn to_bits(self) -> u128 {
        Revision::from(self).to_bits()
    }

    #[inline]
    pub fn has_nonce(self) -> bool {
        self.nonce != 0
    }
}

impl From<FacetId> for Revision {
    #[inline]
    fn from(FacetId { number, nonce }: FacetId) -> Self {
        Self { number: number.get(), nonce }
    }
}

impl TryFrom<Revision> for FacetId {
    type Error = &'static str;

    #[inline]
    fn try_from(Revision { number, nonce }: Revision) -> Result<Self, Self::Error> {
        Ok(Self { number: NonZeroU64::new(number).ok_or("facet id is 0")?, nonce })
    }
}
