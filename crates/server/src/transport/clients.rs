//! Client connections: the server side of [`vatline_model::client`].

use std::{io, time::Instant};

use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId,
    client::{
        FORWARDING_FEATURE, Hello, MAX_FRAME_BYTES, NOTIFICATION_REQUEST_ID, PROTOCOL_VERSION, Request, RequestBody,
        Response, ResponseBody, Topology, Welcome,
    },
};
use vatline_value::KeyRing;

use super::{
    CLIENT_TIME_BUDGET, Connection, Handler, MAX_HELLO_BYTES, Role, StreamError, Transport, get_index,
    stream::decode_message,
};
use crate::credential::{CredentialDigest, GATEWAY_CREDENTIAL_PREFIX, derive_gateway_credential};

/// The `request_id` of the refusal that precedes closing a connection, when no id could be decoded.
pub const CONNECTION_ERROR_REQUEST_ID: u64 = u64::MAX;
/// A client with this many unread response bytes is not read until it catches up.
const BACKLOG_BYTES: usize = 4 << 20;
/// A client with this many unread response bytes is disconnected.
const MAX_OUTPUT_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// What a connection occupies before its first byte, rounded up.
const SILENT_CONNECTION_BYTES: usize = 4096;
/// What a connection can occupy besides its counted buffers: its keys, and one incomplete TLS record.
pub const CONNECTION_STATE_BYTES: usize = 40 << 10;
/// The most requests of one client before the next client is served.
const REQUEST_QUANTUM: usize = 64;
/// A call of this size is checked and queued within microseconds, so the clock is not read after it.
const MAX_QUICK_CALL_BYTES: usize = 512;

pub(super) fn is_backlogged(connection: &Connection) -> bool {
    matches!(connection.role, Role::Client { .. }) && connection.stream.get_output_bytes() >= BACKLOG_BYTES
}

/// Returns true if `body` is a result that would leave a backlogged client less than [`BACKLOG_BYTES`] below `max_bytes`.
fn is_result_excessive(connection: &Connection, body: &ResponseBody, max_bytes: usize) -> bool {
    let (ResponseBody::QueryResult(result)
    | ResponseBody::WatchResult { result, .. }
    | ResponseBody::Committed { result: Some(result), .. }) = body
    else {
        return false;
    };
    is_backlogged(connection) && connection.stream.get_buffered_bytes() + result.len() + BACKLOG_BYTES > max_bytes
}

impl Transport {
    /// Queues `response`, or drops it if the connection is closed.
    pub fn send_response(&mut self, id: ConnectionId, response: &Response) {
        if let Some((relay, _)) = self.forwarding.find_origin(id) {
            return self.send_forwarded_response(relay, response.request_id, response.body.clone());
        }
        if !self.defer_watch_result(id, response) {
            self.copy_response(id, response);
        }
    }

    pub(super) fn copy_response(&mut self, id: ConnectionId, response: &Response) {
        let max_bytes = self.config.max_client_buffer_bytes.min(MAX_OUTPUT_BYTES);
        let are_stacks_public = self.config.are_stacks_public;
        let Some(connection) = self.find_connection(id) else { return };
        if is_result_excessive(connection, &response.body, max_bytes) {
            // Closing the connection would also discard the queued responses, so none might ever cross a slow link.
            let body = ResponseBody::Interrupted { leader: None };
            connection.stream.output.push_message(&Response { request_id: response.request_id, body });
        } else if let (ResponseBody::Aborted { .. } | ResponseBody::Refused(_), Role::Client { is_gateway }) =
            (&response.body, connection.role)
        {
            let mut response = response.clone();
            if let ResponseBody::Aborted { failure, .. } | ResponseBody::Refused(failure) = &mut response.body {
                // A gateway decides for each of its own callers.
                failure.stack.take_if(|_| !(are_stacks_public || is_gateway || connection.operator_digest.is_some()));
            }
            connection.stream.output.push_message(&response);
        } else {
            connection.stream.output.push_message(response);
        }
        let output_bytes = connection.stream.output.len();
        if output_bytes > MAX_OUTPUT_BYTES {
            let message = format!("unread_response_bytes={output_bytes} exceeds max_bytes={MAX_OUTPUT_BYTES}");
            self.close_connection(id, &StreamError::Protocol(message));
        } else {
            self.new_response_count += 1;
            self.queue_write(id);
        }
    }

    /// Sets the keys with which HTTP gateways identify themselves.
    pub fn set_gateway_keys(&mut self, key_ring: &KeyRing) {
        let compute_digest = |key| CredentialDigest::from_credential(&derive_gateway_credential(key));
        self.gateway_digests = key_ring.iter_accepted_keys().map(compute_digest).collect();
    }

    /// Tells every client of the `nodes` that have joined or moved.
    pub fn send_new_addresses(&mut self, nodes: Vec<(NodeId, String)>) {
        if nodes.is_empty() {
            return;
        }
        let body = ResponseBody::Topology(Topology { nodes, ..Topology::default() });
        let response = Response { request_id: NOTIFICATION_REQUEST_ID, body };
        let clients = self.connections.iter().filter(|(_, connection)| matches!(connection.role, Role::Client { .. }));
        for id in clients.map(|(_, connection)| connection.id).collect::<Vec<_>>() {
            self.send_response(id, &response);
        }
    }

    pub(super) fn receive_client_hello(&mut self, id: ConnectionId) -> Result<(), StreamError> {
        let stream = &self.connections[get_index(id)].stream;
        let result = match stream.peek_frame(MAX_HELLO_BYTES) {
            Ok(None) => return Ok(()),
            Ok(Some(frame)) => self.check_hello(frame),
            Err(error) => Err(Failure::new(ErrorCode::InvalidRequest, format!("malformed hello: {error}"))),
        };
        let connection = &mut self.connections[get_index(id)];
        if connection.operator_digest.is_some() {
            // The frame follows a hello that waits for its rejection.
            connection.stream.consume_frame();
            return Ok(());
        }
        if let Ok((_, Some(digest))) = result
            && !self.operator_digests.contains(&digest)
        {
            connection.operator_digest = Some(digest);
            connection.stream.consume_frame();
            self.unknown_operators.push(id);
            return Ok(());
        }
        let welcome: Welcome = result.clone().map(|_| self.node);
        connection.stream.output.push_message(&(
            welcome,
            FORWARDING_FEATURE,
            self.deadline_clock.get_time_ms(Instant::now()),
        ));
        (connection.role, connection.operator_digest) =
            result.map_err(|failure| StreamError::Protocol(failure.message))?;
        connection.stream.consume_frame();
        self.report.client_connection_count +=
            u64::from(matches!(connection.role, Role::Client { is_gateway: false, .. }));
        self.report.connections_established_total += 1;
        self.offer_datagrams(id);
        Ok(())
    }

    /// Returns a connection whose hello had an unknown credential. The caller answers it with [`Self::reject_hello`].
    pub fn take_unknown_operator(&mut self) -> Option<ConnectionId> {
        self.unknown_operators.pop()
    }

    /// Closes the connection. If its credential has become valid, it omits `failure`, so that the client connects again.
    pub fn reject_hello(&mut self, id: ConnectionId, failure: Failure) {
        let Some(digest) = self.find_connection(id).and_then(|connection| connection.operator_digest) else { return };
        if self.operator_digests.contains(&digest) {
            return self.close_connection(id, &StreamError::Closed);
        }
        self.connections[get_index(id)].stream.output.push_message::<Welcome>(&Err(failure.clone()));
        self.close_connection(id, &StreamError::Protocol(failure.message));
    }

    fn check_hello(&self, frame: &[u8]) -> Result<(Role, Option<CredentialDigest>), Failure> {
        let build_failure = |error| Failure::new(ErrorCode::InvalidRequest, format!("malformed hello: {error}"));
        // The version comes first, because another version may lay out the rest differently.
        let (protocol_version, _) =
            postcard::take_from_bytes::<u32>(frame).map_err(|error| build_failure(error.to_string()))?;
        if protocol_version != PROTOCOL_VERSION {
            let message = format!(
                "the client has protocol_version={protocol_version}, and the node has {PROTOCOL_VERSION}; use the client library of the node's release"
            );
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        let hello: Hello = decode_message(frame).map_err(build_failure)?;
        let max_count = self.config.max_client_connections;
        let credential = hello.operator_credential.as_deref();
        let digest = credential.map(CredentialDigest::from_credential);
        let is_gateway = digest.is_some_and(|digest| self.gateway_digests.contains(&digest));
        // A gateway with an outdated key is an ordinary client.
        let is_operator = credential.is_some_and(|credential| !credential.starts_with(GATEWAY_CREDENTIAL_PREFIX));
        if !is_operator && !is_gateway && self.report.client_connection_count >= max_count {
            return Err(Failure::new(
                ErrorCode::Overloaded,
                format!("the node has max_client_connections={max_count}"),
            ));
        }
        Ok((Role::Client { is_gateway }, digest.filter(|_| is_operator)))
    }

    pub(super) fn dispatch_requests(
        &mut self,
        id: ConnectionId,
        handler: &mut impl Handler,
    ) -> Result<(), StreamError> {
        let deadline = self.now + CLIENT_TIME_BUDGET;
        for _ in 0..REQUEST_QUANTUM {
            // A response of `forward_request` can close the connection.
            let Some(Connection { stream, operator_digest, .. }) = self.connections.get_mut(get_index(id)) else {
                break;
            };
            let (request_id, code, error) = match stream.peek_frame(MAX_FRAME_BYTES) {
                Ok(None) => break,
                Ok(Some(frame)) => match decode_message::<Request>(frame) {
                    Ok(request) => {
                        let is_quick = frame.len() <= MAX_QUICK_CALL_BYTES && request.body.get_call().is_some();
                        stream.consume_frame();
                        self.report.client_requests_total += 1;
                        let operator = *operator_digest;
                        match request.body {
                            RequestBody::Forward { node, request: body }
                                if node.shard_index() == 0 || node.host() != self.node =>
                            {
                                self.forward_request(id, request.request_id, node, body)
                            }
                            _ => self.dispatch_request(id, operator, request, handler),
                        }
                        if is_quick {
                            continue;
                        }
                        self.now = Instant::now();
                        if self.now >= deadline {
                            break;
                        }
                        continue;
                    }
                    Err(error) => {
                        let request_id = postcard::take_from_bytes(frame).ok().map(|(request_id, _)| request_id);
                        let error = StreamError::Protocol(format!("malformed request: {error}"));
                        (request_id, ErrorCode::InvalidRequest, error)
                    }
                },
                Err(error) => (None, ErrorCode::LimitExceeded, error),
            };
            stream.output.push_message(&Response {
                request_id: request_id.unwrap_or(CONNECTION_ERROR_REQUEST_ID),
                body: ResponseBody::Refused(Failure::new(code, error.to_string())),
            });
            return Err(error);
        }
        Ok(())
    }

    /// Closes the oldest connections without a hello, until the state of the others fits in half of `max_client_buffer_bytes`.
    pub(super) fn limit_unfinished_handshakes(&mut self) {
        let connections = self.connections.iter().map(|(_, connection)| connection);
        let estimate_bytes = |Connection { id, stream, .. }: &Connection| {
            let is_silent = stream.tls.is_handshaking() && stream.get_buffered_bytes() == 0;
            (*id, if is_silent { SILENT_CONNECTION_BYTES } else { CONNECTION_STATE_BYTES })
        };
        let mut sizes: Vec<_> =
            connections.filter(|connection| connection.role == Role::Accepted).map(estimate_bytes).collect();
        sizes.sort_unstable();
        let mut total_bytes = 0;
        for (id, byte_count) in sizes.into_iter().rev() {
            total_bytes += byte_count;
            if total_bytes > self.config.max_client_buffer_bytes / 2 {
                // Like a handshake timeout, an I/O error is not logged.
                self.close_connection(id, &io::Error::from(io::ErrorKind::OutOfMemory).into());
            }
        }
    }

    /// Shrinks the buffers of clients and of unfinished handshakes, and then closes the connections with the largest ones,
    /// until all allocations together fit in `max_client_buffer_bytes`.
    ///
    /// The spare capacity of the largest does not count, so that one connection can use the whole limit.
    pub(super) fn enforce_client_memory_limit(&mut self) {
        self.shrink_client_buffers(self.config.max_client_buffer_bytes);
    }

    /// Like [`Self::enforce_client_memory_limit`], with `max_bytes` as the limit.
    pub(super) fn shrink_client_buffers(&mut self, max_bytes: usize) {
        let is_counted = |connection: &Connection| matches!(connection.role, Role::Client { .. } | Role::Accepted);
        let counted = self.connections.iter().filter(|(_, connection)| is_counted(connection));
        let allocations =
            counted.map(|(_, Connection { stream, .. })| stream.get_buffered_bytes() + stream.get_spare_bytes());
        if allocations.sum::<usize>() <= max_bytes {
            return;
        }
        let mut sizes = Vec::new();
        for (_, Connection { id, stream, .. }) in
            self.connections.iter_mut().filter(|(_, connection)| is_counted(connection))
        {
            stream.release_buffers();
            sizes.push((stream.get_buffered_bytes(), stream.get_spare_bytes(), *id));
        }
        sizes.sort_unstable();
        let mut total_bytes = 0;
        for (buffered_bytes, spare_bytes, id) in sizes {
            total_bytes += buffered_bytes;
            if total_bytes > max_bytes {
                let message = format!(
                    "client_buffer_bytes={total_bytes} exceeds the available_bytes={max_bytes} of max_client_buffer_bytes={}",
                    self.config.max_client_buffer_bytes
                );
                self.close_connection(id, &StreamError::Protocol(message));
            }
            total_bytes += spare_bytes;
        }
    }
}
