//! Passes a client's request over a peer connection, to a node that the client cannot reach.
//!
//! The relay does not decode the request. The destination checks its tokens and credential like those of its own clients, and
//! sees it on a virtual connection, one for each relay and credential.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    client::{Request, Response, ResponseBody},
};

use super::{Handler, Transport, peers::MAX_QUEUED_BYTES, stream::decode_message};
use crate::credential::{CredentialDigest, generate_random_bytes};

/// The first byte of these frames. That of the node's frames is its format version, and that of secrets is 255.
pub(super) const FRAME_TAG: u8 = 254;
/// No socket has such an id.
const FIRST_VIRTUAL_ID: u64 = u64::MAX << 32;
/// With a longer queue to a peer, no request is forwarded or accepted from it, so that the protocols' frames have room.
const MAX_BACKLOG_BYTES: usize = MAX_QUEUED_BYTES / 8;
/// What a pending request counts beside its encoding.
const PENDING_OVERHEAD_BYTES: usize = 256;
/// A request whose response may have been dropped is interrupted after this time.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const INTERRUPTED: ResponseBody = ResponseBody::Interrupted { leader: None };

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Request { ticket: u64, operator: Option<CredentialDigest>, request: Bytes },
    Response { ticket: u64, body: ResponseBody },
}

struct PendingRequest {
    connection: ConnectionId,
    request_id: u64,
    destination: NodeId,
    byte_count: usize,
    deadline: Instant,
}

pub(super) struct Forwarding {
    /// By ticket.
    pending: FxHashMap<u64, PendingRequest>,
    pending_bytes: usize,
    /// Starts at random, so that a restarted node ignores the responses to its earlier requests.
    next_ticket: u64,
    /// The relay and the client's credential of each virtual connection.
    origins: Vec<(NodeId, Option<CredentialDigest>)>,
}

impl Forwarding {
    pub fn new() -> Self {
        let next_ticket = u64::from_le_bytes(generate_random_bytes()) >> 1;
        Self { pending: FxHashMap::default(), pending_bytes: 0, next_ticket, origins: Vec::new() }
    }

    /// Returns `None` unless `id` is a virtual connection.
    pub fn find_origin(&self, id: ConnectionId) -> Option<(NodeId, Option<CredentialDigest>)> {
        self.origins.get(id.0.checked_sub(FIRST_VIRTUAL_ID)? as usize).copied()
    }

    fn register_origin(&mut self, origin: (NodeId, Option<CredentialDigest>)) -> ConnectionId {
        let index = self.origins.iter().position(|other| *other == origin).unwrap_or_else(|| {
            self.origins.push(origin);
            self.origins.len() - 1
        });
        ConnectionId(FIRST_VIRTUAL_ID + index as u64)
    }
}

fn build_refusal(code: ErrorCode, message: String) -> ResponseBody {
    ResponseBody::Refused(Failure::new(code, message))
}

impl Transport {
    pub(super) fn forward_request(
        &mut self,
        connection: ConnectionId,
        request_id: u64,
        destination: NodeId,
        request: Bytes,
    ) {
        let byte_count = request.len() + PENDING_OVERHEAD_BYTES;
        let has_room = self.forwarding.pending_bytes < self.config.max_client_buffer_bytes / 4;
        let body = match self.get_queued_bytes(destination) {
            None => ResponseBody::NotLeader { leader: None },
            Some(queued_bytes) if queued_bytes >= MAX_BACKLOG_BYTES || !has_room => {
                self.build_backlog_refusal(destination)
            }
            Some(_) => {
                let operator = self.find_connection(connection).and_then(|connection| connection.operator_digest);
                let (ticket, deadline) = (self.forwarding.next_ticket, self.now + RESPONSE_TIMEOUT);
                self.forwarding.next_ticket += 1;
                self.forwarding.pending_bytes += byte_count;
                self.forwarding
                    .pending
                    .insert(ticket, PendingRequest { connection, request_id, destination, byte_count, deadline });
                return self.send_forwarding_message(destination, &Message::Request { ticket, operator, request });
            }
        };
        self.send_response(connection, &Response { request_id, body });
    }

    pub(super) fn handle_forwarding_message(&mut self, peer: NodeId, message: Message, handler: &mut impl Handler) {
        match message {
            Message::Request { ticket, operator, request } => {
                let body = if !self.is_credential_accepted(operator) {
                    // Either node may have missed a rotation, so the refusal is not final.
                    let message =
                        format!("node={} lacks the operator_credential that node={peer} has accepted", self.node);
                    build_refusal(ErrorCode::TimelineUnavailable, message)
                } else if self.get_queued_bytes(peer) >= Some(MAX_BACKLOG_BYTES) {
                    self.build_backlog_refusal(peer)
                } else {
                    match decode_message(&request) {
                        Ok(body) => {
                            let connection = self.forwarding.register_origin((peer, operator));
                            return self.dispatch_request(
                                connection,
                                operator,
                                Request { request_id: ticket, body },
                                handler,
                            );
                        }
                        Err(error) => build_refusal(ErrorCode::InvalidRequest, format!("malformed request: {error}")),
                    }
                };
                self.send_forwarded_response(peer, ticket, body);
            }
            Message::Response { ticket, body } => {
                if let Some(pending) = self.forwarding.pending.remove(&ticket) {
                    self.finish_forwarded_request(pending, body);
                }
            }
        }
    }

    pub(super) fn send_forwarded_response(&mut self, relay: NodeId, ticket: u64, body: ResponseBody) {
        // The client repeats an interrupted request.
        let body = if self.get_queued_bytes(relay) >= Some(2 * MAX_BACKLOG_BYTES) { INTERRUPTED } else { body };
        self.send_forwarding_message(relay, &Message::Response { ticket, body });
    }

    /// Ends the requests that have expired, or were sent to `lost_peer`.
    pub(super) fn interrupt_forwarded_requests(&mut self, lost_peer: Option<NodeId>) {
        let now = self.now;
        let is_lost =
            |_: &_, pending: &mut PendingRequest| Some(pending.destination) == lost_peer || now >= pending.deadline;
        for (_, pending) in self.forwarding.pending.extract_if(is_lost).collect::<Vec<_>>() {
            self.finish_forwarded_request(pending, INTERRUPTED);
        }
        self.forwarding.pending.shrink_to(2 * self.forwarding.pending.len());
    }

    fn is_credential_accepted(&self, operator: Option<CredentialDigest>) -> bool {
        operator.is_none_or(|digest| self.operator_digests.contains(&digest))
    }

    fn finish_forwarded_request(&mut self, pending: PendingRequest, body: ResponseBody) {
        self.forwarding.pending_bytes -= pending.byte_count;
        self.send_response(pending.connection, &Response { request_id: pending.request_id, body });
    }

    fn build_backlog_refusal(&self, peer: NodeId) -> ResponseBody {
        build_refusal(
            ErrorCode::Overloaded,
            format!("node={} has a backlog of forwarded requests with node={peer}", self.node),
        )
    }

    fn send_forwarding_message(&mut self, peer: NodeId, message: &Message) {
        self.send_frame(peer, &postcard::to_extend(message, vec![FRAME_TAG]).expect("writing to a vector cannot fail"));
    }
}
