//! What the node of a subscription, the **subscriber**, exchanges with the leaders of the timelines that it has read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vatline_commit::Process;
use vatline_model::{NodeId, TimelineId, Timestamp, append_encoded};

use super::WatchRequest;
use crate::cells::{Digest, Footprint};

/// Equal for the requests with the same reference, method and arguments, whose results get their tokens from the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct QueryKey {
    pub root: TimelineId,
    digest: Digest,
}

impl QueryKey {
    pub fn new(WatchRequest { target, method, arguments, .. }: &WatchRequest, key_id: u32) -> Self {
        let mut header = Vec::new();
        append_encoded(&mut header, &(target, method, key_id));
        Self { root: target.timeline, digest: Digest::compute([Some(&header[..]), Some(&arguments[..])]) }
    }

    pub fn get_first(root: TimelineId) -> Self {
        Self { root, digest: Digest([0; 16]) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExecutionId {
    pub key: QueryKey,
    /// Ascends within the subscriber's process.
    pub number: u64,
}

/// Stands for all registrations of one subscriber on `node`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SessionId {
    pub node: NodeId,
    pub nonce: u64,
}

/// Asks for one [`LiveMessage::Changed`] when a cell of `reads` has changed after `timestamp`, or the leadership has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub subscriber: Process,
    pub execution: ExecutionId,
    pub timestamp: Timestamp,
    pub reads: Arc<Footprint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LiveMessage {
    Registered {
        execution: ExecutionId,
        timeline: TimelineId,
        session: SessionId,
    },
    Changed(ExecutionId),
    /// The only one that the subscriber sends. `received_count` is the last `changed_count` that it has received.
    Renew {
        subscriber: Process,
        session: SessionId,
        received_count: u64,
    },
    /// Repeats the session's reports from `received_count` up to `changed_count`, since any message can be lost.
    Renewed {
        session: SessionId,
        changed: Vec<ExecutionId>,
        changed_count: u64,
    },
    Expired(SessionId),
}
