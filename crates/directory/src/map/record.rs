//! The encoding of the cluster map. The same bytes are a row of the directory timeline, a part of a [`Delta`] and an
//! entry of a node's stored cache.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{
    ClusterVersion, DeployNumber, Key, NodeId, Reference, TimelineId,
    admin::directory::{Application, Membership},
};

use super::{Assignment, Migration, NodeDisks, Nodes, ShardCounts};

/// The first byte of every record. A node refuses any other.
const FORMAT_VERSION: u8 = 1;
/// The first byte of every record's key.
pub const RECORD_KEY_PREFIX: u8 = b'm';
pub const TIMELINES_PER_PAGE: u32 = 128;
pub const MEMBERS_PER_PAGE: u32 = 64;

/// Counts the changes of the map. The founding map is version 1, and a joining node starts at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deploy {
    pub number: DeployNumber,
    /// The id of the request, by which a repeat is recognized.
    pub nonce: u64,
    pub root: Reference,
    pub application: Application,
}

/// The order of the variants and fields is part of the format: append only.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    Members { page: u32, members: Vec<Membership> },
    Copysets(Vec<Nodes>),
    Timelines { page: u32, assignments: Vec<Assignment> },
    Deploy(Deploy),
    Dedications(BTreeMap<NodeId, TimelineId>),
    Archives(BTreeMap<NodeId, String>),
    Disks { page: u32, disks: BTreeMap<NodeId, NodeDisks> },
    Migration(Migration),
    Closed(bool),
    UnreachableNodes(BTreeSet<NodeId>),
    ClusterVersion(ClusterVersion),
    ShardCounts(BTreeMap<NodeId, ShardCounts>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecordKey {
    Members(u32),
    Copysets,
    Timelines(u32),
    Deploy,
    Dedications,
    Archives,
    Disks(u32),
    Migration,
    Closed,
    UnreachableNodes,
    ClusterVersion,
    ShardCounts,
}

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("record has format_version={0:?}, and this release reads {FORMAT_VERSION}")]
    UnknownFormat(Option<u8>),
    #[error("malformed record: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("timeline page={0} has an invalid assignment or leaves a gap")]
    InvalidPage(u32),
}

/// The records that changed after `base`. It applies to any map whose version is at least `base`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub(crate) base: Version,
    pub(crate) version: Version,
    pub(crate) records: Vec<Bytes>,
}

impl RecordKey {
    /// Keys sort like [`RecordKey`]s, so that a scan yields the pages in order.
    pub fn encode(self) -> Key {
        let (kind, page) = match self {
            Self::Members(page) => (0, page),
            Self::Copysets => (1, 0),
            Self::Timelines(page) => (2, page),
            Self::Deploy => (3, 0),
            Self::Dedications => (4, 0),
            Self::Archives => (5, 0),
            Self::Disks(page) => (6, page),
            Self::Migration => (7, 0),
            Self::Closed => (8, 0),
            Self::UnreachableNodes => (9, 0),
            Self::ClusterVersion => (10, 0),
            Self::ShardCounts => (11, 0),
        };
        Key::from(&[RECORD_KEY_PREFIX, kind][..]).with_suffix(&page.to_be_bytes())
    }
}

impl Record {
    pub fn key(&self) -> RecordKey {
        match *self {
            Self::Members { page, .. } => RecordKey::Members(page),
            Self::Copysets(_) => RecordKey::Copysets,
            Self::Timelines { page, .. } => RecordKey::Timelines(page),
            Self::Deploy(_) => RecordKey::Deploy,
            Self::Dedications(_) => RecordKey::Dedications,
            Self::Archives(_) => RecordKey::Archives,
            Self::Disks { page, .. } => RecordKey::Disks(page),
            Self::Closed(_) => RecordKey::Closed,
            Self::UnreachableNodes(_) => RecordKey::UnreachableNodes,
            Self::Migration(_) => RecordKey::Migration,
            Self::ClusterVersion(_) => RecordKey::ClusterVersion,
            Self::ShardCounts(_) => RecordKey::ShardCounts,
        }
    }

    /// `version` is the version of the map in which the record last changed.
    pub fn encode(&self, version: Version) -> Bytes {
        postcard::to_extend(&(version, self), vec![FORMAT_VERSION]).expect("a record is serializable").into()
    }

    pub fn decode(encoded: &[u8]) -> Result<(Version, Self), RecordError> {
        match encoded.split_first() {
            Some((&FORMAT_VERSION, body)) => Ok(postcard::from_bytes(body)?),
            _ => Err(RecordError::UnknownFormat(encoded.first().copied())),
        }
    }
}
