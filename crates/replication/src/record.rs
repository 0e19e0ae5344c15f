//! What replication stores: log records and checkpoint metadata, in postcard.
//!
//! The order of variants and fields is part of the disk format. A checkpoint holds the complete state at its
//! `log_start`, including entries that were not applied, so recovery needs only the later records.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{Key, NodeId, Row, TimelineId};

use crate::{
    GroupMember, Membership,
    entry_log::EntryRun,
    identity::{BootHistory, Witness},
    replica::idle_index::IdleState,
};

/// The first byte of all metadata, and a field of the first record of every boot.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// The state store keeps the values of [`crate::Replicator::put_node_value`] as the rows of this timeline.
pub(crate) const NODE_VALUE_TIMELINE: TimelineId = TimelineId(u32::MAX);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// A boot with another incarnation makes each replica with rows [`StoredReplica::Refuted`], and discards the rest.
    Boot {
        format_version: u8,
        history: Cow<'a, BootHistory>,
    },
    /// Replaces the entries at and after `index`.
    Entry {
        timeline: TimelineId,
        index: u64,
        term: u64,
        commit_index: u64,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    HardState {
        timeline: TimelineId,
        state: HardState,
    },
    /// Replaces everything that is stored about the replica, except its rows.
    Replica {
        timeline: TimelineId,
        stored: StoredReplica,
    },
    Peer {
        node: NodeId,
        stored: Cow<'a, StoredPeer>,
    },
    NodeValue {
        key: Key,
        row: Row,
    },
    /// Sets [`StoredNode::is_disk_copied`]. Only releases up to 0.3.0 wrote it.
    DiskCopied(bool),
    /// Makes a hosted replica [`StoredReplica::Superseded`].
    Superseded {
        timeline: TimelineId,
        tombstone: Tombstone,
    },
    /// Hosts `image`, which has no rows. An earlier replica with rows stays, in a [`StoredReplica::Receiving`].
    Receiving {
        timeline: TimelineId,
        image: Box<ReplicaImage>,
    },
    /// Hosts a [`StoredReplica::Refuted`] again, because the operator has accepted a rollback.
    Reinstated {
        timeline: TimelineId,
    },
}

impl Record<'_> {
    /// Whether the record adds to the count that peers witness. `Peer` records do not, or idle nodes would record
    /// each other's counts forever.
    pub fn is_counted(&self) -> bool {
        !matches!(self, Self::Peer { .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    /// A Raft id, or 0.
    pub vote: u64,
    pub commit_index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StoredReplica {
    Hosted(Box<ReplicaImage>),
    Removed(Tombstone),
    /// A replica of an earlier incarnation, which only a salvage reads, unless it is reinstated.
    Refuted(Box<ReplicaImage>),
    /// A removed replica of which no successor has confirmed a copy. Only a salvage reads it.
    Superseded(Tombstone, Box<ReplicaImage>),
    /// `hosted` has no rows yet. Until it has, a salvage can read `previous`.
    Receiving {
        hosted: Box<ReplicaImage>,
        previous: Box<ReplicaImage>,
    },
    /// A hosted replica that is idle, and has no entries after its rows. Only checkpoints have it.
    Idle(Box<ReplicaImage>, IdleState),
}

impl StoredReplica {
    pub fn into_image_with_rows(self) -> Option<Box<ReplicaImage>> {
        match self {
            Self::Hosted(image)
            | Self::Idle(image, _)
            | Self::Refuted(image)
            | Self::Superseded(_, image)
            | Self::Receiving { previous: image, .. } => Some(image).filter(|image| image.has_rows()),
            Self::Removed(_) => None,
        }
    }
}

/// Where the state store has the rows of a replica. A snapshot goes to the slot that the previous replica does not use.
/// The first two variants have the encoding of a `bool`, which releases up to 0.2.0 stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RowSlot {
    None,
    First,
    Second,
}

/// Timeline ids are below this one, from which on the state store has the rows of [`RowSlot::Second`].
pub(crate) const SECOND_SLOT_OFFSET: u32 = 1 << 31;

impl RowSlot {
    /// Returns the id under which the state store has the rows of `timeline`.
    pub fn get_store_id(self, timeline: TimelineId) -> TimelineId {
        match self {
            Self::None => panic!("the replica of timeline={timeline} has no rows"),
            Self::First => timeline,
            Self::Second => TimelineId(timeline.0 + SECOND_SLOT_OFFSET),
        }
    }

    pub fn get_other_slot(self) -> Self {
        if self == Self::First { Self::Second } else { Self::First }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    /// No replica with a serial up to this one may be created on this incarnation again.
    pub serial: u32,
    /// The latest membership that was known at the removal. It directs replicas that missed their own removal.
    pub membership: Arc<Membership>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReplicaImage {
    /// The replica as it was added.
    pub member: GroupMember,
    pub hard_state: HardState,
    /// The rows as of `run.base`. There are none while a snapshot is incomplete.
    pub row_slot: RowSlot,
    pub run: EntryRun,
}

impl ReplicaImage {
    pub fn has_rows(&self) -> bool {
        self.row_slot != RowSlot::None
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredPeer {
    /// The latest witness of each recent incarnation of the peer, with the current one first.
    pub witnesses: SmallVec<[Witness; 1]>,
    /// Unused. Releases up to 0.3.0 set it only together with [`StoredNode::is_disk_copied`].
    pub is_awaited: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredNode {
    pub history: BootHistory,
    pub record_count: u64,
    pub peers: BTreeMap<NodeId, StoredPeer>,
    /// A release up to 0.3.0 has found the disk to be a copy, and some replica has not caught up since.
    pub is_disk_copied: bool,
}

pub(crate) fn encode_metadata(metadata: &impl Serialize) -> bytes::Bytes {
    let mut encoded = vec![FORMAT_VERSION];
    postcard::to_io(metadata, &mut encoded).expect("metadata is serializable");
    encoded.into()
}
