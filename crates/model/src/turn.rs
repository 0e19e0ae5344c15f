//! What the log stores about a turn for its readers. Everything here is part of the disk format, in postcard.
//!
//! ```text
//! turn    = timestamp root object method ending
//! ending  = 0 | 1 error_code | 2 error_code? details:bytes     release 0.1.0 wrote no details
//!         | 3 epoch:u64le error_code? details:bytes   the first turn of an entry, after release 0.3.0
//! details = time? TurnOrigin TurnEffect*                       release 0.2.0 wrote no time
//! time    = 2 wall_time_ms:u64le                               an origin starts with 0 or 1
//! ```
//!
//! A turn describes itself without the row writes of its entry, because an entry holds only the last version of a row.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{
    ErrorCode, FacetId, Failure, InvocationKind, Key, ObjectId, SessionId, SmallBytes, TimelineId, Timestamp,
    TransactionId, decode_sequence,
};

const WALL_TIME_TAG: u8 = 2;
pub(crate) const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// One timeline's part of a transaction, for observers. It has no effect on the rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TurnRecord {
    /// The hybrid clock at the commit. It orders transactions, and is no date; see [`TurnView::get_time`].
    pub timestamp: Timestamp,
    /// The timeline of `object`. It differs from the recording timeline when that is only a participant.
    pub root: TimelineId,
    pub object: ObjectId,
    /// The name of the method, in UTF-8.
    pub method: Key,
    /// `None` if the turn committed.
    pub error: Option<ErrorCode>,
    pub details: SmallBytes,
}

/// A [`TurnRecord`] that borrows from its encoding.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TurnView<'a> {
    pub timestamp: Timestamp,
    pub root: TimelineId,
    pub object: ObjectId,
    #[serde(with = "serde_bytes")]
    pub method: &'a [u8],
    #[serde(borrow)]
    ending: Ending<'a>,
}

/// The first two variants have the layout of `Option<ErrorCode>`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Ending<'a> {
    Committed,
    Aborted(ErrorCode),
    Detailed(Option<ErrorCode>, #[serde(with = "serde_bytes")] &'a [u8]),
    WithEpoch([u8; 8], Option<ErrorCode>, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// The transaction that a turn belongs to. It does not depend on the result, so a stream's branches can prepare it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TurnOrigin<'a> {
    /// With the timestamp, it joins the turns of a transaction that has several.
    pub tag: Option<[u8; 8]>,
    /// Only in the turn of the root.
    #[serde(borrow)]
    pub call: Option<RecordedCall<'a>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedCall<'a> {
    pub kind: InvocationKind,
    /// The rest of the target's reference, which scopes the id. `class` is little-endian.
    pub class: [u8; 4],
    pub facet: Option<FacetId>,
    #[serde(borrow)]
    pub caller: Caller<'a>,
    pub participants: SmallVec<[TimelineId; 8]>,
    /// An encoded array with references, or nothing if release 0.2.0 or 0.3.0 has omitted it for its size.
    #[serde(with = "serde_bytes")]
    pub arguments: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller<'a> {
    Numbered {
        session: SessionId,
        number: u64,
    },
    Keyed(&'a str),
    /// A message or a timer.
    Outbox(TimelineId),
}

/// The result of a turn, and its changes in key order. A committed root without `Result` has returned `undefined`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TurnEffect<'a> {
    Result(#[serde(with = "serde_bytes")] &'a [u8]),
    Failure(Failure),
    /// The object that the following effects belong to. `class` is little-endian.
    Object {
        object: ObjectId,
        class: [u8; 4],
    },
    Created,
    Destroyed,
    /// A column of the object's row. An empty value is an absent cell. `previous` is also empty if it was large.
    Cell {
        #[serde(with = "serde_bytes")]
        column: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
        #[serde(with = "serde_bytes")]
        previous: &'a [u8],
    },
    /// An addition to a counter cell.
    Addition {
        #[serde(with = "serde_bytes")]
        column: &'a [u8],
        previous: i64,
        delta: i64,
    },
    /// An entry of the collection in `field`. An empty value deletes.
    Entry {
        #[serde(with = "serde_bytes")]
        field: &'a [u8],
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    FacetCreated,
    FacetRevoked,
    /// Release 0.2.0 or 0.3.0 has left out effects, because they exceeded 8 MiB.
    Truncated,
    ReferenceReplaced {
        revokes_facets: bool,
    },
    /// An `Entry` with the `field` of the previous one, so that a turn is not much larger than its writes.
    /// [`TurnView::decode_details`] yields it as an `Entry`.
    NextEntry {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
}

/// Returns the start of the details of a turn whose execution had the agreed time `wall_time_ms`.
pub fn encode_turn_time(wall_time_ms: u64) -> [u8; 9] {
    let mut encoded = [WALL_TIME_TAG; 9];
    encoded[1..].copy_from_slice(&wall_time_ms.to_le_bytes());
    encoded
}

/// Reverses [`encode_turn_time`], and also returns the rest of `details`.
pub fn split_turn_time(details: &[u8]) -> (Option<u64>, &[u8]) {
    match details.strip_prefix(&[WALL_TIME_TAG]).and_then(<[u8]>::split_first_chunk) {
        Some((wall_time_ms, rest)) => (Some(u64::from_le_bytes(*wall_time_ms)), rest),
        None => (None, details),
    }
}

impl<'a> From<&'a TransactionId> for Caller<'a> {
    fn from(id: &'a TransactionId) -> Self {
        match *id {
            TransactionId::Numbered { session, number } => Self::Numbered { session, number },
            TransactionId::Keyed(ref key) => Self::Keyed(key),
        }
    }
}

impl<'a> TurnView<'a> {
    /// Iterates over consecutive turns, which must have passed a checksum.
    pub fn decode_all(encoded: &'a [u8]) -> impl Iterator<Item = Self> {
        decode_sequence(encoded)
    }

    /// Takes the turns of one log entry, and returns their [`TurnId::epoch`](crate::admin::record::TurnId::epoch).
    pub fn decode_epoch(encoded: &'a [u8]) -> u64 {
        match Self::decode_all(encoded).next() {
            Some(Self { ending: Ending::WithEpoch(epoch, ..), .. }) => u64::from_le_bytes(epoch),
            _ => 0,
        }
    }

    /// Returns the time that users see, which is the same in all turns of a transaction. It never exceeds `timestamp`, so
    /// a timeline's hybrid clock bounds the times of its turns. The turns of releases 0.1.0 and 0.2.0 have only that clock.
    pub fn get_time(&self) -> Timestamp {
        let wall_time_ms = split_turn_time(self.get_details()).0.unwrap_or(u64::MAX);
        self.timestamp.min(Timestamp(wall_time_ms.saturating_mul(NANOSECONDS_PER_MILLISECOND)))
    }

    pub fn get_error(&self) -> Option<ErrorCode> {
        match self.ending {
            Ending::Committed => None,
            Ending::Aborted(code) => Some(code),
            Ending::Detailed(error, _) | Ending::WithEpoch(_, error, _) => error,
        }
    }

    pub fn get_details(&self) -> &'a [u8] {
        if let Ending::Detailed(_, details) | Ending::WithEpoch(_, _, details) = self.ending { details } else { &[] }
    }

    pub fn decode_details(&self) -> (TurnOrigin<'a>, impl Iterator<Item = TurnEffect<'a>> + use<'a>) {
        let (origin, effects) = TurnOrigin::split_details(self.get_details());
        let mut last_field = &[][..];
        let expand_entry = move |effect| match effect {
            TurnEffect::NextEntry { key, value } => TurnEffect::Entry { field: last_field, key, value },
            TurnEffect::Entry { field, .. } => {
                last_field = field;
                effect
            }
            _ => effect,
        };
        (origin, decode_sequence(effects).map(expand_entry))
    }
}

impl<'a> TurnOrigin<'a> {
    /// Also returns what follows the origin.
    pub fn split_details(details: &'a [u8]) -> (Self, &'a [u8]) {
        if details.is_empty() {
            return Default::default();
        }
        postcard::take_from_bytes(split_turn_time(details).1).expect("the details of a turn are well-formed")
    }
}

impl TurnRecord {
    /// Only the first turn of a log entry has an `epoch`.
    #[inline]
    pub fn to_view(&self, epoch: Option<u64>) -> TurnView<'_> {
        let Self { timestamp, root, object, ref method, error, ref details } = *self;
        let ending = match epoch {
            Some(epoch) => Ending::WithEpoch(epoch.to_le_bytes(), error, details),
            None if details.is_empty() => error.map_or(Ending::Committed, Ending::Aborted),
            None => Ending::Detailed(error, details),
        };
        TurnView { timestamp, root, object, method, ending }
    }
}

impl Serialize for TurnRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_view(None).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TurnRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let view @ TurnView { timestamp, root, object, method, .. } = TurnView::deserialize(deserializer)?;
        let (error, details) = (view.get_error(), view.get_details().into());
        Ok(Self { timestamp, root, object, method: method.into(), error, details })
    }
}
