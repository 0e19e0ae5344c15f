//! Identifiers.

mod node;
mod revision;

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::{
    node::NodeId,
    revision::{FacetId, Revision},
};

macro_rules! define_integer_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer_id!(
    /// A timeline. Ids are dense, and 0 is the directory.
    TimelineId(u32)
);
define_integer_id!(
    /// A client connection to this node. Never reused within one process.
    ConnectionId(u64)
);
define_integer_id!(
    /// The ordinal of a deploy. The first is 1, and 0 means that no code is deployed.
    DeployNumber(u32)
);
define_integer_id!(
    /// A hash of a class name. The compiler refuses an application in which two classes collide.
    ClassId(u32)
);

impl TimelineId {
    pub const DIRECTORY: Self = Self(0);
    /// The vat of the root object. It is never a spare.
    pub const ROOT: Self = Self(1);
}

/// An object within its timeline: 80 random bits, so that an id is never reused after `destroy`, and a **founding tag**.
///
/// Each object inherits its tag from the root. So a cluster can tell the tokens of an earlier one that had the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub [u8; 12]);

impl ObjectId {
    const TAG_OFFSET: usize = 10;
    /// Begins the id of a root if all objects have its tag. Releases up to 0.2.0 drew all bits of every id at random.
    const TAGGED_ROOT_PREFIX: [u8; 7] = *b"vatroot";

    /// Returns the id of the root of a new cluster.
    pub fn new_root(mut random_bytes: [u8; 12]) -> Self {
        random_bytes[..Self::TAGGED_ROOT_PREFIX.len()].copy_from_slice(&Self::TAGGED_ROOT_PREFIX);
        Self(random_bytes)
    }

    /// Returns the id of a new object in the cluster of `self`.
    pub fn derive_child(self, mut random_bytes: [u8; 12]) -> Self {
        random_bytes[Self::TAG_OFFSET..].copy_from_slice(&self.0[Self::TAG_OFFSET..]);
        Self(random_bytes)
    }

    /// Returns true if the cluster of `root` cannot have created this object.
    pub fn is_foreign_to(self, root: Self) -> bool {
        self.0[Self::TAG_OFFSET..] != root.0[Self::TAG_OFFSET..] && root.0.starts_with(&Self::TAGGED_ROOT_PREFIX)
    }
}

impl std::str::FromStr for ObjectId {
    type Err = crate::Failure;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let has_only_digits = text.len() == 24 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        match u128::from_str_radix(text, 16).map(u128::to_be_bytes) {
            Ok([_, _, _, _, bytes @ ..]) if has_only_digits => Ok(Self(bytes)),
            _ => Err(crate::Failure::new(crate::ErrorCode::InvalidRequest, "object must be 24 hexadecimal digits")),
        }
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// The right to use an object, in the form that exists inside the cluster. It is not a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reference {
    pub timeline: TimelineId,
    pub object: ObjectId,
    /// Lets an argument guard check `Ref<Class>` without reading the object.
    pub class: ClassId,
    /// A facet, or the [`Revision`] of the object's own reference, which allows every public method. `None` is 0.
    pub facet: Option<FacetId>,
}

impl Reference {
    /// Returns `None` for a facet.
    pub fn get_revision(&self) -> Option<Revision> {
        Some(Revision::from_bits(self.get_facet_bits())).filter(|revision| revision.number <= Revision::MAX_NUMBER)
    }

    /// Returns `None` for the object's own reference.
    pub fn get_facet(&self) -> Option<FacetId> {
        self.facet.filter(|_| self.get_revision().is_none())
    }

    /// Returns the object's own reference with `revision`.
    pub fn with_revision(self, revision: Revision) -> Self {
        Self { facet: FacetId::from_bits(revision.to_bits()), ..self }
    }

    /// Returns the form of `facet` in values and digests: 8 little-endian bytes, and 8 more if it has a nonce.
    #[inline]
    pub fn encode_facet(&self) -> SmallVec<[u8; 16]> {
        let has_nonce = self.facet.is_some_and(FacetId::has_nonce);
        SmallVec::from_buf_and_len(self.get_facet_bits().to_le_bytes(), if has_nonce { 16 } else { 8 })
    }

    #[inline]
    fn get_facet_bits(&self) -> u128 {
        self.facet.map_or(0, FacetId::to_bits)
    }
}

/// A [`Reference`] with its authentication code: the credential that exists outside the cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    pub reference: Reference,
    pub mac: [u8; 16],
}

/// Omits `mac`, so that a token cannot reach a log.
impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token(timeline={}, object={})", self.reference.timeline, self.reference.object)
    }
}

/// A client session: 128 bits from a cryptographic random number generator, or a mark and 96 such bits if it is shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 16]);

impl SessionId {
    /// The bytes of a shared session that the record shows. The rest is secret.
    pub const PUBLIC_BYTE_COUNT: usize = 8;
    const SHARED_MARK: [u8; 4] = *b"http";

    /// Returns a session for callers who do not trust each other, as those of an HTTP gateway.
    pub fn new_shared(mut random_bytes: [u8; 16]) -> Self {
        random_bytes[..Self::SHARED_MARK.len()].copy_from_slice(&Self::SHARED_MARK);
        Self(random_bytes)
    }

    pub fn is_shared(self) -> bool {
        self.0.starts_with(&Self::SHARED_MARK)
    }

    /// Clears the secret bytes of a shared session, and returns any other as it is.
    #[must_use]
    pub fn clear_secret(mut self) -> Self {
        if self.is_shared() {
            self.0[Self::PUBLIC_BYTE_COUNT..].fill(0);
        }
        self
    }
}

/// An idempotency key with this prefix has one scope for all revisions of an object's own reference. Commands use it to
/// notice that their earlier keys belong to a replaced reference.
pub const OBJECT_SCOPED_KEY_PREFIX: &str = "vatline-object-scope/";

/// Names a transaction at its root timeline.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TransactionId {
    /// `number` counts from 0, without gaps, per session and root timeline, so that outcomes compress into runs.
    Numbered { session: SessionId, number: u64 },
    /// The caller's idempotency key, scoped to the reference.
    Keyed(String),
}
