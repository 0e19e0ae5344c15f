//! The operator requests that read one node's part of the record, and their replies. No turn in one has a token.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use super::replication::ChainPosition;
use crate::{ErrorCode, NodeId, ObjectId, TimelineId, Timestamp, turn::NANOSECONDS_PER_MILLISECOND};

/// An application's value in tagged JSON. It stays text, because it can be nested deeper than a parser allows.
pub type JsonText = Box<RawValue>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordRequest {
    /// Answered with the [`TimelineId`] of each hosted replica that has turns.
    ListTimelines,
    /// Answered with [`LeaderEnds`]. `None` asks for every vat that the node leads. Listed vats are activated.
    FindEnds {
        timelines: Option<Vec<TimelineId>>,
        /// The reply waits until a majority has confirmed each leadership. Otherwise its ends can be outdated.
        is_confirmed: bool,
    },
    /// Answered with a [`Verification`] for each check, when a majority has confirmed each leadership.
    VerifyPositions { checks: Vec<PositionCheck> },
    /// Answered with [`EpochEnds`] when a majority has confirmed the leadership, or with `null` if the node does not lead.
    ListEpochs { timeline: TimelineId, from_index: u64 },
    /// Answered with [`IdleTurns`]. It activates none of `vats`.
    ListIdleTurns { vats: crate::TimelineSet },
    /// Answered with the names of the classes that are or were deployed, as far as the node has loaded them.
    ListClasses,
    /// Answered with a [`RecordPage`] from the node's memory and disk.
    Read(PageRequest),
    /// Answered with a [`RecordPage`] from the archive.
    ReadArchive(PageRequest),
    /// Answered with a [`CallSearch`]. `start` is `None`, or the `next` of the previous reply.
    FindCall { id: String, start: Option<TurnPosition> },
    /// Answered with each [`SegmentName`] of the node, and the size of that file.
    ListSegments,
    /// Answered with a [`SegmentPart`].
    ReadSegment { name: SegmentName, offset: u64 },
    /// Stores a part of another node's segment. The parts must arrive in order, and take effect with the last.
    AdoptSegment(SegmentPart),
    /// Answered with the [`ArchiveIdState`] after the step, or with `null` if the node has no archive.
    InitializeArchive(ArchiveIdStep),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveIdStep {
    Verify,
    /// The node no longer expects the id that it has read before.
    Forget,
    /// Writes an id that no node accepts yet.
    Propose(String),
    /// Writes the id, unless the archive has one.
    Commit(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveIdState {
    pub location: String,
    /// Why the node does not use the location.
    pub error: Option<String>,
    /// Whether the node has ever read an id there.
    pub has_expected_id: bool,
    pub proposed_id: Option<String>,
}

/// Identifies one file of turns. Names sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentName {
    /// The time of the latest turn of the previous segment, or else of the first turn.
    pub start_time_ms: u64,
    /// The drained node that wrote it. `None` on the node that did.
    pub origin: Option<NodeId>,
    /// Counts from 1 on each node.
    pub number: u64,
}

/// Its strings are as the application stored them, so it can contain tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentPart {
    pub name: SegmentName,
    pub offset: u64,
    #[serde(with = "super::base64_encoding")]
    pub data: bytes::Bytes,
    pub is_last: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageRequest {
    pub timeline: TimelineId,
    /// Turns count from 1.
    pub from_index: u64,
    pub limit: usize,
    #[serde(default)]
    pub filter: TurnFilter,
    /// Whether the page may come from the archive or from its spool.
    #[serde(default)]
    pub includes_archive: bool,
    /// The [`TurnPart::next`] of the previous part of the turn `from_index`. It is required, because a client that
    /// knows nothing of parts would skip that turn.
    pub part_start: TextPosition,
    /// The page has only these turns. Without them, its turns are [unverified](RecordedTurn::is_unverified).
    #[serde(default)]
    pub epoch_ends: Option<EpochEnds>,
    /// The turns have only the changes of objects of these classes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub classes: Option<BTreeSet<String>>,
}

impl PageRequest {
    pub fn allows_turn(&self, turn: TurnId) -> bool {
        self.count_common_turns(turn) == turn.index
    }

    /// A source that has `turn` may return or skip the turns up to the result, and no others.
    pub fn count_common_turns(&self, turn: TurnId) -> u64 {
        self.epoch_ends.as_ref().map_or(turn.index, |ends| ends.count_common_turns(turn))
    }

    /// Returns true if `epoch_ends` end before the turn `index`.
    pub fn is_beyond_epochs(&self, index: u64) -> bool {
        self.epoch_ends.as_ref().is_some_and(|EpochEnds(ends)| ends.last().is_none_or(|end| end.index < index))
    }
}

/// The committed turns of a timeline from some index on, as the last turn of each epoch in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochEnds(pub Vec<TurnId>);

impl EpochEnds {
    /// Returns the index up to which the history that ends with `turn` is known to equal this one.
    pub fn count_common_turns(&self, turn: TurnId) -> u64 {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|end| end.index < turn.index));
        let end = later.first().into_iter().chain(earlier.iter().rev()).find(|end| end.epoch == turn.epoch);
        end.map_or(0, |end| end.index.min(turn.index))
    }

    /// `index` must be 0, or in the range that these ends cover.
    pub fn get_turn(&self, index: u64) -> TurnId {
        let end = self.0.get(self.0.partition_point(|end| end.index < index)).filter(|_| index > 0);
        TurnId { index, epoch: end.map_or(0, |end| end.epoch) }
    }

    pub fn get_last_turn(&self) -> TurnId {
        self.0.last().copied().unwrap_or_default()
    }
}

/// Selects the turns that meet every condition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TurnFilter {
    /// The object is the target, or has changed.
    pub object: Option<ObjectId>,
    /// The turn is the root's, and its call has this id.
    pub id: Option<String>,
    /// See [`RecordedTurn::transaction`].
    pub transaction: Option<String>,
    /// Inclusive bounds of [`RecordedTurn::timestamp`].
    pub since: Option<Timestamp>,
    pub until: Option<Timestamp>,
    /// `since` bounds [`RecordedTurn::clock`] instead, which selects the same turns or more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_since_clock: bool,
}

impl TurnFilter {
    /// Returns `since` in whole milliseconds, since the time of a turn is rounded down to those.
    pub fn get_since(&self) -> Timestamp {
        Timestamp(self.since.map_or(0, |since| since.0 - since.0 % NANOSECONDS_PER_MILLISECOND))
    }

    /// Returns false if no turn with a time from `earliest` to `latest` is selected.
    pub fn overlaps_period(&self, earliest: Timestamp, latest: Timestamp) -> bool {
        (self.is_since_clock || self.get_since() <= latest) && self.until.is_none_or(|until| earliest <= until)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TurnPosition {
    pub timeline: TimelineId,
    pub index: u64,
}

/// Identifies a turn and all earlier ones of its timeline, also after a rollback has given its index to another turn.
/// Its text is `INDEX-EPOCH`, with the epoch in hexadecimal, because a JavaScript number does not hold 64 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TurnId {
    pub index: u64,
    /// The random number of the leadership that recorded the turn. It is 0 for index 0, and for turns of releases up to 0.3.0.
    pub epoch: u64,
}

impl From<TurnId> for String {
    fn from(TurnId { index, epoch }: TurnId) -> Self {
        format!("{index}-{epoch:016x}")
    }
}

impl TryFrom<String> for TurnId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_parts = |(index, epoch): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, epoch: u64::from_str_radix(epoch, 16).ok()? })
        };
        let id = text.split_once('-').and_then(parse_parts);
        id.ok_or_else(|| format!("epoch={text:.64} must be a decimal index, a hyphen and a hexadecimal number"))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaderEnds {
    pub cluster_id: String,
    pub node: NodeId,
    /// These two are from the node's map of the cluster.
    pub map_version: u64,
    pub timeline_count: u32,
    pub ends: Vec<LeaderEnd>,
    /// Both are empty unless all vats were requested.
    #[serde(default)]
    pub idle_vats: crate::IdleVats,
    #[serde(default)]
    pub idle_ends: Vec<crate::IdleEnds>,
    /// No call that the node runs, now or later, has an earlier [`RecordedTurn::timestamp`].
    #[serde(default)]
    pub earliest_running_time: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdleTurns {
    /// All that are idle on the node.
    pub idle_vats: crate::IdleVats,
    /// For the requested ones among them, the last turn and the [`LeaderEnd::clock`].
    pub turns: Vec<(TimelineId, TurnId, Timestamp)>,
}

/// Where a timeline ends, according to its leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaderEnd {
    pub timeline: TimelineId,
    pub leader: NodeId,
    pub term: u64,
    /// The last committed turn.
    pub last_turn: TurnId,
    /// No committed turn has a higher [`RecordedTurn::clock`].
    #[serde(default)]
    pub clock: Timestamp,
    /// See [`ReplicaProgress::pending_turn_count`].
    pub pending_turn_count: u64,
    /// The earliest and the latest start of the prepared attempts. They have no turn yet, and may have been acknowledged.
    pub prepared_range: Option<(Timestamp, Timestamp)>,
}

/// Asks a leader whether a cursor can move to the turn `index`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PositionCheck {
    pub timeline: TimelineId,
    /// The last turn that was verified for the cursor. The default is in every timeline.
    pub verified_turn: TurnId,
    /// A [`LeaderEnd::last_turn`] from before the read of the turns up to `index`. It reveals a rollback during that read.
    pub last_turn: TurnId,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verification {
    /// Has the id of the turn [`PositionCheck::index`].
    Valid(TurnId),
    /// The timeline lacks a turn that the cursor covers.
    Diverged,
    /// The node does not lead the timeline, or it has not committed `last_turn` or the turn `index`. Find the end again.
    Unknown,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordPage {
    /// Every selected turn from the requested index to just before `next_index`.
    pub turns: Vec<RecordedTurn>,
    /// Replaces `turns` if the first selected turn is too large for a reply. That turn is the one before `next_index`.
    pub turn_part: Option<TurnPart>,
    pub next_index: u64,
    /// The source lacks the turn `next_index`, and has later ones from here on.
    pub resumes_after: Option<ChainPosition>,
    /// `None` unless the node hosts a replica.
    pub replica: Option<ReplicaProgress>,
    /// The approximate size of `turns` in JSON.
    pub byte_count: usize,
    pub has_archive: bool,
}

/// A part of a turn in JSON Lines: the [`RecordedTurn`] without its changes, and then each [`Change`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TurnPart {
    /// It can begin and end within a line.
    pub text: String,
    /// `None` in the last part.
    pub next: Option<TextPosition>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextPosition {
    pub line_index: usize,
    pub byte_offset: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaProgress {
    /// The index of the last turn that the replica knows to be committed.
    pub turn_count: u64,
    /// Further turns, in entries that are not. Their transactions may have been acknowledged.
    pub pending_turn_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallSearch {
    /// The root turns with the id. An idempotency key can be used with several references.
    pub matches: Vec<TurnPosition>,
    pub next: Option<TurnPosition>,
    pub has_archive: bool,
}

/// One timeline's part of a transaction. The fields from `kind` to `participants` exist only in the turn of the root.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RecordedTurn {
    pub timeline: TimelineId,
    pub index: u64,
    /// Covers this turn, all earlier ones and their row writes. 32 hexadecimal digits.
    pub digest: String,
    /// The same in all turns of one transaction, and in no other turn.
    pub transaction: String,
    /// The hybrid clock at the commit. It orders transactions, and is no date.
    pub clock: Timestamp,
    /// The agreed time at the start of the execution that committed, in nanoseconds since the Unix epoch.
    pub timestamp: Timestamp,
    /// `timestamp` in RFC 3339.
    pub time: String,
    /// The timeline of the target.
    pub root: TimelineId,
    /// The target's id in hexadecimal.
    pub object: String,
    pub method: String,
    /// `None` if the transaction committed. Otherwise it changed nothing.
    pub error: Option<ErrorCode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<TurnKind>,
    /// The id of a call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// The facet through which the target was called.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facet: Option<String>,
    /// The timeline that sent a message.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<TimelineId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arguments: Option<JsonText>,
    /// A message has none.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    pub result: Option<JsonText>,
    /// `{ code, message, stack?, name?, data? }`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure: Option<JsonText>,
    /// Every timeline that the transaction read or wrote.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub participants: Vec<TimelineId>,
    pub changes: Vec<Change>,
    /// Values are missing, because the earlier release that committed the turn did not store them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_truncated: bool,
    /// Only in a whole transaction: the participants whose changes could not be read.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_timelines: Vec<TimelineId>,
    /// No leader has confirmed that the turn is in its timeline's history, so a rollback may have discarded it. In a whole
    /// transaction it applies to any of the turns.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unverified: bool,
}

impl RecordedTurn {
    /// Returns false if no other turn has the same `transaction`, which then ends in a timeline and an index instead of a tag.
    pub fn can_have_other_turns(&self) -> bool {
        self.transaction.matches('-').count() == 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TurnKind {
    Call,
    /// The delivery of a message or of a timer.
    Message,
    CreateRoot,
    Upgrade,
    ReplaceReference,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub timeline: TimelineId,
    /// The object's id in hexadecimal.
    pub object: String,
    /// `None` if no deploy names the class, as in an archive that is read without a cluster.
    pub class: Option<String>,
    pub action: ChangeAction,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// For [`ChangeAction::Move`], the field that had the collection before the turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_field: Option<String>,
    /// The key or index, if the change is to an entry of the collection in `field`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<JsonText>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    pub value: Option<JsonText>,
    /// The field's earlier value, if it had one of at most 32 bytes.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    pub previous: Option<JsonText>,
    /// What the turn has added to a `Counter`, unless it has assigned the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeAction {
    Create,
    Destroy,
    Set,
    Delete,
    /// The field has a new, empty collection.
    NewMap,
    NewList,
    /// The moves of an object precede its other changes, and take effect together.
    Move,
    CreateFacet,
    RevokeFacet,
    ReplaceReference,
    /// Every facet from before the preceding `ReplaceReference`.
    RevokeAllFacets,
}

/// The `record` field of a node report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordReport {
    pub stored_bytes: u64,
    pub max_bytes: u64,
    /// The node has the turns that it committed after this time, in milliseconds since the Unix epoch. `None` before the
    /// first checkpoint with a turn.
    pub start_time_ms: Option<u64>,
    /// Whether the node has deleted older turns.
    pub has_expired_turns: bool,
    /// Whether the node keeps its turns in the spool, because it cannot use the archive.
    #[serde(default)]
    pub is_archive_failing: bool,
}

impl RecordReport {
    /// Sums the sizes. The result starts where every node's record is complete.
    pub fn combine(reports: &[Self]) -> Self {
        let expired = || reports.iter().filter(|report| report.has_expired_turns);
        let first_time_ms = reports.iter().filter_map(|report| report.start_time_ms).min();
        Self {
            stored_bytes: reports.iter().map(|report| report.stored_bytes).sum(),
            max_bytes: reports.iter().map(|report| report.max_bytes).sum(),
            start_time_ms: expired().filter_map(|report| report.start_time_ms).max().or(first_time_ms),
            has_expired_turns: expired().next().is_some(),
            is_archive_failing: reports.iter().any(|report| report.is_archive_failing),
        }
    }
}

/// Keeps `null` apart from an absent field.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<JsonText>, D::Error> {
    JsonText::deserialize(deserializer).map(Some)
}
