//! The binary client protocol.
//!
//! Over TLS, each frame is a 32-bit little-endian length and a postcard-encoded body. The client sends [`Hello`] and
//! receives [`Welcome`]; then it sends [`Request`] frames and receives one [`Response`] for each, in any order. The
//! order of enum variants and of fields is part of the format.

use std::{fmt, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{Failure, NodeId, SessionId, TimelineId, Token, TransactionId, append_encoded};

/// Version 2 adds [`RequestBody::TimedCall`] and [`Failure::thrown`].
pub const PROTOCOL_VERSION: u32 = 2;
/// The maximum length of a frame's body, in bytes.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// Further acknowledged numbers of one request are ignored, and their results expire.
pub const MAX_ACKNOWLEDGED_COUNT: usize = 16_384;
/// The longest time for which a node holds a [`RequestBody::Watch`] whose result has not changed.
pub const MAX_WATCH_HOLD_TIME: Duration = Duration::from_secs(30);

/// The size of the length that starts a frame.
pub const FRAME_HEADER_BYTES: usize = size_of::<u32>();

pub fn append_frame(output: &mut Vec<u8>, body: &impl Serialize) {
    let body_offset = output.len() + FRAME_HEADER_BYTES;
    output.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    append_encoded(output, body);
    let header = ((output.len() - body_offset) as u32).to_le_bytes();
    output[body_offset - FRAME_HEADER_BYTES..body_offset].copy_from_slice(&header);
}

/// Returns the length of the body of the first frame of `input`, if its header is complete.
pub fn get_frame_length(input: &[u8]) -> Option<usize> {
    input.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub protocol_version: u32,
    /// Required for [`RequestBody::Admin`] and if [`CallKind::needs_operator`].
    pub operator_credential: Option<String>,
}

/// The id of the node, or the reason why it closes the connection. A byte of feature flags can follow it in its frame,
/// and then a reading of the node's [clock](ResponseBody::Clock).
pub type Welcome = Result<NodeId, Failure>;

/// The flag of a node that accepts [`RequestBody::Forward`].
pub const FORWARDING_FEATURE: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client and repeated in the response.
    pub request_id: u64,
    pub body: RequestBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// Sent to the leader of the target's timeline, as are `Query`, `Outcome` and `Acknowledge`. A repeat is harmless.
    Call(Call),
    /// `arguments` is an encoded array, with tokens. Answered with [`ResponseBody::QueryResult`].
    Query { target: Token, method: String, arguments: Bytes, timeout_ms: u32 },
    /// Answered with [`ResponseBody::Outcome`]. An id without an outcome is aborted durably.
    Outcome { target: Token, id: TransactionId },
    /// Like [`Call::acknowledged`], when there is no call to carry it. Answered with [`ResponseBody::Done`].
    Acknowledge {
        timeline: TimelineId,
        session: SessionId,
        #[serde(deserialize_with = "deserialize_numbers")]
        numbers: Vec<u64>,
    },
    /// Asks any node for the placement of the timelines from `first_timeline` on.
    Topology { first_timeline: TimelineId, timeline_count: u32 },
    /// Answered with [`ResponseBody::Done`] by the protocol thread, so it also detects a stalled node.
    Ping,
    /// An [`crate::admin::AdminRequest`] in JSON. Answered with [`ResponseBody::Admin`].
    Admin(String),
    /// A call that the node does not execute once `timeout_ms` have passed since its arrival.
    TimedCall { call: Call, timeout_ms: u32 },
    /// Passes `request`, an encoded body of another type, to `node`, and returns its response. Needs [`FORWARDING_FEATURE`].
    /// For an operator request, `node` can also be a shard of the receiving node.
    Forward { node: NodeId, request: Bytes },
    /// Answered with [`ResponseBody::Clock`]. Needs a node whose [`Welcome`] has a clock reading, as does `DeadlineCall`.
    ReadClock,
    /// A call that the node does not execute once its clock has passed `deadline_ms`, however long it was in transit.
    DeadlineCall { call: Call, deadline_ms: u64 },
    /// A query that is answered with [`ResponseBody::WatchResult`] once its result differs from that of `known_digest`, or with
    /// [`ResponseBody::Done`] if it is to be sent again. `timeout_ms` limits each execution.
    Watch { target: Token, method: String, arguments: Bytes, timeout_ms: u32, known_digest: Option<ResultDigest> },
}

/// Identifies the result of a live query, on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultDigest(pub [u8; 16]);

impl ResultDigest {
    /// That of no result. A watch that has had a value sends it for a prompt answer, so that it is not refused as a new watch.
    pub const UNKNOWN: Self = Self([0; 16]);
}

impl RequestBody {
    /// Returns the timeline whose leader answers it, unless it is an operator request.
    #[inline]
    pub fn get_timeline(&self) -> Option<TimelineId> {
        match self {
            Self::Query { target, .. } | Self::Watch { target, .. } | Self::Outcome { target, .. } => {
                Some(target.reference.timeline)
            }
            Self::Acknowledge { timeline, .. } => Some(*timeline),
            _ => self.get_call().map(|call| call.target.reference.timeline),
        }
    }

    pub fn get_call(&self) -> Option<&Call> {
        match self {
            Self::Call(call) | Self::TimedCall { call, .. } | Self::DeadlineCall { call, .. } => Some(call),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallKind {
    /// The client acknowledges the results that it receives. A later repeat gets none.
    Acknowledging,
    /// The result is stored for 24 hours with a digest of the request, so that anyone can repeat the call. A
    /// [`TransactionId::Keyed`] call always behaves in this way.
    Retained,
    /// Creates the root object after the first deploy.
    CreateRoot,
    /// See [`crate::InvocationKind::ReplaceReference`].
    ReplaceReference { revokes_facets: bool },
    /// See [`crate::InvocationKind::StartJob`].
    StartJob,
}

impl CallKind {
    pub fn needs_operator(self) -> bool {
        !matches!(self, Self::Acknowledging | Self::Retained)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub kind: CallKind,
    pub id: TransactionId,
    pub target: Token,
    pub method: String,
    /// An encoded array, with tokens.
    pub arguments: Bytes,
    /// Numbers of the same session and root whose responses had `is_retained` set, and which will not be repeated.
    #[serde(deserialize_with = "deserialize_numbers")]
    pub acknowledged: Vec<u64>,
}

/// Keeps [`MAX_ACKNOWLEDGED_COUNT`] numbers, because a number can take eight times as much memory as its encoding.
fn deserialize_numbers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    struct NumberVisitor;

    impl<'de> de::Visitor<'de> for NumberVisitor {
        type Value = Vec<u64>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a sequence of call numbers")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<u64>, A::Error> {
            let mut numbers = Vec::new();
            while let Some(number) = sequence.next_element()? {
                if numbers.len() < MAX_ACKNOWLEDGED_COUNT {
                    numbers.push(number);
                }
            }
            Ok(numbers)
        }
    }

    deserializer.deserialize_seq(NumberVisitor)
}

/// The `request_id` of a [`Topology`] that a node sends unasked. It lists only the nodes that have joined or moved.
pub const NOTIFICATION_REQUEST_ID: u64 = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub request_id: u64,
    pub body: ResponseBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResponseBody {
    /// `result` is encoded with tokens, or `None` if it has expired. `is_retained` asks for an acknowledgement.
    Committed {
        result: Option<Bytes>,
        is_retained: bool,
    },
    /// Final for the id of a call. For a query, the error of its execution.
    Aborted {
        failure: Failure,
        is_retained: bool,
    },
    QueryResult(Bytes),
    Outcome {
        is_committed: bool,
    },
    /// This request started nothing. After `overloaded` or `timeline_unavailable`, the same id can be sent again.
    Refused(Failure),
    /// This request started nothing. Send it to `leader`, or if that is `None`, to another replica after a delay.
    NotLeader {
        leader: Option<NodeId>,
    },
    /// The node lost leadership, and the request may still commit. Send it again with the same id.
    Interrupted {
        leader: Option<NodeId>,
    },
    Topology(Topology),
    Done,
    /// A JSON document.
    Admin(String),
    /// A monotonic clock of the node's process, in milliseconds.
    Clock(u64),
    WatchResult {
        digest: ResultDigest,
        result: Bytes,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Each node with its `host:port` for the binary protocol.
    pub nodes: Vec<(NodeId, String)>,
    pub first_timeline: TimelineId,
    /// The replicas of consecutive timelines, with the preferred leader first.
    pub replicas: Vec<Vec<NodeId>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledged_numbers_above_the_limit_are_not_kept() {
        let build_request = |count: usize| RequestBody::Acknowledge {
            timeline: TimelineId(1),
            session: SessionId([2; 16]),
            numbers: (0..count as u64).collect(),
        };
        let encoded = postcard::to_stdvec(&build_request(MAX_ACKNOWLEDGED_COUNT + 5)).unwrap();
        assert!(postcard::take_from_bytes(&encoded) == Ok((build_request(MAX_ACKNOWLEDGED_COUNT), &[][..])));
    }
}
