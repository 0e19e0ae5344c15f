//! Decides which answers to clients depend on the latest secrets, and holds them until those are confirmed.
//!
//! A node that has been cut off or paused may have missed a rotation. So it confirms its secrets before it serves an
//! operator, before it finally refuses a token, an assigned id or a credential, and before it tells an outcome of a vat
//! without a majority. Calls with valid tokens never wait.
//!
//! Without a confirmation it answers `timeline_unavailable`, with two exceptions for the diagnosis and the salvage of a
//! cluster without majorities: requests that show no application data, and operators while it has a [`SalvagePermit`].

use std::time::Instant;

use tokio::sync::oneshot;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, LeaderStatus, Timelines,
    admin::{
        AdminRequest, directory::DirectoryRequest, record::RecordRequest, replication::ReplicationRequest,
        server::ServerRequest, transaction::TransactionRequest,
    },
    client::{CallKind, MIN_PROTOCOL_VERSION, Request, RequestBody, Response, ResponseBody},
};
use vatline_node::CredentialId;

use super::{Dispatcher, ProtocolThread};
use crate::{
    credential::{CredentialDigest, generate_random_bytes},
    sealed_id::unseal_request,
    secrets::{Confirmations, SalvagePermit, build_unconfirmed_failure},
};

/// An operator request that the server parses is at most this long, so that it need not parse a deploy.
const MAX_SERVER_REQUEST_BYTES: usize = 256;
/// Each starts a request that can be longer, because it has timelines or secrets.
const LONG_REQUEST_PREFIXES: [&str; 2] = [r#"{"record":"#, r#"{"server":"#];
/// Beyond this many waiters, an invalid token is answered with `overloaded`.
const MAX_WAITER_COUNT: usize = 16_384;

pub struct OperatorRequest {
    pub connection: ConnectionId,
    credential: CredentialDigest,
    request: Request,
}

pub enum Waiter {
    OperatorRequest(Box<OperatorRequest>),
    /// The secrets with `version` have refused a token or an id.
    Refusal {
        connection: ConnectionId,
        request_id: u64,
        failure: Failure,
        version: u64,
        is_call: bool,
    },
    Outcome(ConnectionId, Box<Request>),
    /// A hello with an unknown credential.
    Hello(ConnectionId),
    /// Gets whether the secrets are confirmed.
    Channel(oneshot::Sender<bool>),
}

pub struct Access {
    pub confirmations: Confirmations<Waiter>,
    salvage_permit: SalvagePermit,
    /// The requests that found [`MAX_WAITER_COUNT`] waiters.
    excess_requests: Vec<(ConnectionId, u64)>,
}

impl Access {
    pub fn new(salvage_permit: SalvagePermit) -> Self {
        let confirmations = Confirmations::new(u64::from_le_bytes(generate_random_bytes()));
        Self { confirmations, salvage_permit, excess_requests: Vec::new() }
    }
}

/// Returns `None` also for a long request that only the node answers.
fn parse_admin_request(body: &RequestBody) -> Option<AdminRequest> {
    let RequestBody::Admin(json) = body else { return None };
    let is_parsed =
        json.len() <= MAX_SERVER_REQUEST_BYTES || LONG_REQUEST_PREFIXES.iter().any(|prefix| json.starts_with(prefix));
    is_parsed.then(|| serde_json::from_str(json).ok())?
}

fn needs_credential(body: &RequestBody) -> bool {
    let is_operator_call = |kind| matches!(kind, CallKind::CreateRoot | CallKind::ReplaceReference { .. });
    matches!(body, RequestBody::Admin(_)) || body.get_call().is_some_and(|call| is_operator_call(call.kind))
}

fn has_target_token(body: &RequestBody) -> bool {
    body.get_call().is_some() || matches!(body, RequestBody::Query { .. } | RequestBody::Outcome { .. })
}

/// Returns true if `request` shows no application data, and changes nothing without the authority's signature.
fn is_diagnostic(request: &AdminRequest) -> bool {
    matches!(
        request,
        AdminRequest::GetNodeReport
            | AdminRequest::Server(ServerRequest::GetSecretsReport | ServerRequest::InstallSecrets { .. })
            | AdminRequest::Directory(
                DirectoryRequest::GetStatus
                    | DirectoryRequest::Locate { .. }
                    | DirectoryRequest::ListMembers
                    | DirectoryRequest::ConfirmMembers
                    | DirectoryRequest::DescribeMap
                    | DirectoryRequest::FindVatWithoutMajority { .. }
                    | DirectoryRequest::DescribeDeploy
            )
            | AdminRequest::Record(
                RecordRequest::ListTimelines
                    | RecordRequest::FindEnds { .. }
                    | RecordRequest::VerifyPositions { .. }
                    | RecordRequest::ListEpochs { .. }
            )
            | AdminRequest::Replication(ReplicationRequest::DescribeReplica { .. })
            | AdminRequest::Transaction(TransactionRequest::ListPrepared { .. } | TransactionRequest::CountDeadLetters)
    )
}

impl Dispatcher {
    #[inline]
    pub(super) fn admit_request(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        request: Request,
    ) {
        let is_token_restricted = || self.node.is_cluster_closed() && has_target_token(&request.body);
        match operator.filter(|_| needs_credential(&request.body) || is_token_restricted()) {
            Some(credential) => self.admit_operator_request(now, OperatorRequest { connection, credential, request }),
            None if self.is_leaderless_outcome(&request.body) => {
                if self.access.confirmations.count_waiters() >= MAX_WAITER_COUNT {
                    return self.access.excess_requests.push((connection, request.request_id));
                }
                self.access.confirmations.add_waiter(now, Waiter::Outcome(connection, request.into()));
            }
            None => self.pass_request_to_node(now, connection, None, request),
        }
    }

    fn is_leaderless_outcome(&self, body: &RequestBody) -> bool {
        // Validation bounds the memory of a waiting request, whose token is not verified yet.
        matches!(body, RequestBody::Outcome { target, id } if vatline_value::validate_transaction_id(id).is_ok()
            && self.node.replicator().get_leader_status(target.reference.timeline) == LeaderStatus::NoQuorum)
    }

    #[cold]
    pub(super) fn admit_operator_request(&mut self, now: Instant, request: OperatorRequest) {
        let (connection, request_id) = (request.connection, request.request.request_id);
        let diagnostic = parse_admin_request(&request.request.body).filter(is_diagnostic);
        let Access { confirmations, salvage_permit, .. } = &self.access;
        match (diagnostic, &mut self.held_requests) {
            (Some(diagnostic @ (AdminRequest::GetNodeReport | AdminRequest::Server(_))), _) => {
                self.server_requests.push((connection, request_id, diagnostic));
            }
            (_, Some(held)) => held.requests.push(request),
            (Some(_), None) => self.serve_operator_request(now, request),
            (None, None) if confirmations.is_isolated(now) && salvage_permit.check_permission().is_ok() => {
                // Keeps `is_isolated` current, so that a salvage waits for one timeout and not for one per page.
                self.access.confirmations.add_waiter(now, Waiter::Channel(oneshot::channel().0));
                self.serve_operator_request(now, request);
            }
            (None, None) => self.access.confirmations.add_waiter(now, Waiter::OperatorRequest(request.into())),
        }
    }

    fn serve_operator_request(
        &mut self,
        now: Instant,
        OperatorRequest { connection, credential, request }: OperatorRequest,
    ) {
        match parse_admin_request(&request.body) {
            Some(admin_request @ (AdminRequest::Server(_) | AdminRequest::Record(_))) => {
                self.server_requests.push((connection, request.request_id, admin_request));
            }
            _ => self.pass_request_to_node(now, connection, Some(credential.into()), request),
        }
    }

    #[inline]
    fn pass_request_to_node(
        &mut self,
        now: Instant,
        connection: ConnectionId,
        credential: Option<CredentialId>,
        mut request: Request,
    ) {
        let (request_id, is_call) = (request.request_id, request.body.get_call().is_some());
        let is_blocked = self.has_lost_secrets() && has_target_token(&request.body);
        let refusal = if is_blocked {
            Some(build_unconfirmed_failure())
        } else {
            unseal_request(&self.id_keys, &mut request.body).err()
        };
        let refusal = refusal.or_else(|| {
            self.sampler.record_request(now, connection, &request);
            self.node.handle_request(self.clock.advance_to(now), connection, credential, request);
            self.node.take_token_refusal()
        });
        let Some(failure) = refusal else { return };
        if self.access.confirmations.count_waiters() >= MAX_WAITER_COUNT {
            return self.access.excess_requests.push((connection, request_id));
        }
        let version = self.applied_secrets_version;
        self.access
            .confirmations
            .add_waiter(now, Waiter::Refusal { connection, request_id, failure, version, is_call });
    }
}

impl ProtocolThread {
    /// Queues the probes that are due, and ends the waits that are over.
    pub(super) fn poll_confirmations(&mut self) {
        while let Some(connection) = self.transport.take_unknown_operator() {
            self.dispatcher.access.confirmations.add_waiter(Instant::now(), Waiter::Hello(connection));
        }
        while let Some((connection, request_id)) = self.dispatcher.access.excess_requests.pop() {
            let message = format!("the node is checking max_waiter_count={MAX_WAITER_COUNT} unknown secrets");
            self.send_body(connection, request_id, ResponseBody::Refused(Failure::new(ErrorCode::Overloaded, message)));
        }
        while self.dispatcher.access.confirmations.count_waiters() > 0 {
            let has_lost_secrets = self.dispatcher.has_lost_secrets();
            let (Dispatcher { node, gossip, access, applied_secrets_version, .. }, now) =
                (&mut self.dispatcher, Instant::now());
            if let Some(round_id) = access.confirmations.poll_probe(now) {
                gossip.send_probes(node.list_quorum_peers(), round_id);
            }
            let has_majority = |nodes: &[_]| node.has_timeline_majority(nodes);
            let is_disk_checked = node.replicator().is_ready() && !has_lost_secrets;
            let results =
                access.confirmations.take_results(now, *applied_secrets_version, is_disk_checked, has_majority);
            if results.is_empty() {
                return;
            }
            results.into_iter().for_each(|(waiter, is_confirmed)| self.finish_wait(now, waiter, is_confirmed));
        }
    }

    fn finish_wait(&mut self, now: Instant, waiter: Waiter, is_confirmed: bool) {
        match waiter {
            // New secrets have closed the connections of a retired credential.
            Waiter::OperatorRequest(request) if !self.transport.is_connection_open(request.connection) => {}
            Waiter::OperatorRequest(request) if is_confirmed => self.dispatcher.serve_operator_request(now, *request),
            Waiter::OperatorRequest(request) => match self.dispatcher.access.salvage_permit.check_permission() {
                Ok(()) => self.dispatcher.serve_operator_request(now, *request),
                Err(failure) => {
                    self.send_body(request.connection, request.request.request_id, ResponseBody::Refused(failure));
                }
            },
            Waiter::Refusal { connection, request_id, mut failure, version, is_call } => {
                if is_call
                    && failure.code == ErrorCode::InvalidReference
                    && self.dispatcher.secrets.secrets().key_ring.may_refuse_issued_tokens()
                {
                    if self.transport.get_protocol_version(connection) == Some(MIN_PROTOCOL_VERSION) {
                        // Such a client takes `invalid_reference` as final, even if an earlier copy has committed.
                        failure.code = ErrorCode::Timeout;
                    }
                    failure.mark_unresolved();
                }
                let body = if version < self.dispatcher.applied_secrets_version {
                    // The client sends the request again.
                    ResponseBody::NotLeader { leader: None }
                } else {
                    ResponseBody::Refused(if is_confirmed { failure } else { build_unconfirmed_failure() })
                };
                self.send_body(connection, request_id, body);
            }
            Waiter::Outcome(connection, request) if is_confirmed => {
                self.dispatcher.pass_request_to_node(now, connection, None, *request);
            }
            Waiter::Outcome(connection, request) => {
                self.send_body(connection, request.request_id, ResponseBody::Refused(build_unconfirmed_failure()));
            }
            Waiter::Hello(connection) => {
                let denial = Failure::new(ErrorCode::PermissionDenied, "operator_credential is not this cluster's");
                self.transport
                    .reject_hello(connection, if is_confirmed { denial } else { build_unconfirmed_failure() });
            }
            Waiter::Channel(sender) => drop(sender.send(is_confirmed)),
        }
    }

    fn send_body(&mut self, connection: ConnectionId, request_id: u64, body: ResponseBody) {
        let response = Response { request_id, body };
        self.dispatcher.sampler.record_response(connection, &response);
        self.transport.send_response(connection, &response);
    }
}
