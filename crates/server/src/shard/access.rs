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
        transaction::TransactionRequest,
    },
    client::{Request, RequestBody, Response, ResponseBody},
};
use vatline_node::CredentialId;

use super::{ClientRequest, Outlet, Shard, ShardEvent};
use crate::{
    admin_request::parse_admin_request,
    credential::{CredentialDigest, generate_random_bytes},
    sealed_id::unseal_request,
    secrets::{Confirmations, ProbeAnswer, SalvagePermit, build_unconfirmed_failure},
};

/// Starts the requests that the shard parses whatever their length, because they have timelines or files.
const LONG_REQUEST_PREFIXES: &[&str] = &[r#"{"record":"#];
/// Beyond this many waiters, an invalid token is answered with `overloaded`.
const MAX_WAITER_COUNT: usize = 16_384;
/// The largest page of the topology for a client without the operator's credential. The client libraries ask for this many.
const MAX_PUBLIC_TIMELINE_COUNT: u32 = 1024;

pub struct OperatorRequest {
    pub connection: ConnectionId,
    pub credential: CredentialDigest,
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

fn needs_credential(body: &RequestBody) -> bool {
    matches!(body, RequestBody::Admin(_)) || body.get_call().is_some_and(|call| call.kind.needs_operator())
}

fn has_target_token(body: &RequestBody) -> bool {
    body.get_call().is_some()
        || matches!(body, RequestBody::Query { .. } | RequestBody::Watch { .. } | RequestBody::Outcome { .. })
}

/// Returns true if `request` shows no application data, and changes nothing.
fn is_diagnostic(request: &AdminRequest) -> bool {
    matches!(
        request,
        AdminRequest::Directory(
            DirectoryRequest::GetStatus
                | DirectoryRequest::Locate { .. }
                | DirectoryRequest::ListMembers
                | DirectoryRequest::ConfirmMembers
                | DirectoryRequest::DescribeMap
                | DirectoryRequest::FindVatWithoutMajority { .. }
                | DirectoryRequest::DescribeDeploy
        ) | AdminRequest::Record(
            RecordRequest::ListTimelines
                | RecordRequest::FindEnds { .. }
                | RecordRequest::VerifyPositions { .. }
                | RecordRequest::ListEpochs { .. }
                | RecordRequest::ListIdleTurns { .. }
        ) | AdminRequest::Replication(ReplicationRequest::DescribeReplica { .. })
            | AdminRequest::DescribeDisk
            | AdminRequest::Transaction(TransactionRequest::ListPrepared { .. } | TransactionRequest::CountDeadLetters)
    )
}

impl Shard {
    #[inline]
    pub fn handle_request(
        &mut self,
        now: Instant,
        ClientRequest { connection, operator, mut request, .. }: ClientRequest,
    ) {
        self.unflushed.requests.add_items(now, 1);
        if let (RequestBody::Topology { timeline_count, .. }, None) = (&mut request.body, operator) {
            *timeline_count = MAX_PUBLIC_TIMELINE_COUNT.min(*timeline_count);
        }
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
        let diagnostic = parse_admin_request(&request.request.body, LONG_REQUEST_PREFIXES).filter(is_diagnostic);
        let Access { confirmations, salvage_permit, .. } = &self.access;
        match (diagnostic, &mut self.held_requests) {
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
        match parse_admin_request(&request.body, LONG_REQUEST_PREFIXES) {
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
        let is_blocked = self.secrets.is_lost && has_target_token(&request.body);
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
        let version = self.secrets.secrets.version;
        self.access
            .confirmations
            .add_waiter(now, Waiter::Refusal { connection, request_id, failure, version, is_call });
    }

    /// Sends the probes that are due, and ends the waits that are over.
    pub(super) fn poll_confirmations(&mut self, outlet: &mut impl Outlet) {
        while let Some((connection, request_id)) = self.access.excess_requests.pop() {
            let message = format!("the node is checking max_waiter_count={MAX_WAITER_COUNT} unknown secrets");
            let body = ResponseBody::Refused(Failure::new(ErrorCode::Overloaded, message));
            self.send_body(outlet, connection, request_id, body);
        }
        while self.access.confirmations.count_waiters() > 0 {
            let (Self { id, node, access, secrets, .. }, now) = (&mut *self, Instant::now());
            if let Some(round_id) = access.confirmations.poll_probe(now) {
                outlet.send_event(ShardEvent::SendProbes { hosts: node.list_quorum_peers(), round_id });
            }
            let has_majority = |hosts: &[_], empty_hosts: &[_]| node.has_timeline_majority(hosts, empty_hosts);
            let is_disk_checked = node.replicator().is_ready() && !secrets.is_lost;
            let own_answer = ProbeAnswer { version: secrets.secrets.version, is_disk_empty: secrets.is_disk_empty };
            let results =
                access.confirmations.take_results(now, (id.host(), own_answer), is_disk_checked, has_majority);
            if results.is_empty() {
                return;
            }
            results.into_iter().for_each(|(waiter, is_confirmed)| self.finish_wait(outlet, now, waiter, is_confirmed));
        }
    }

    fn finish_wait(&mut self, outlet: &mut impl Outlet, now: Instant, waiter: Waiter, is_confirmed: bool) {
        match waiter {
            Waiter::OperatorRequest(request) if !self.is_credential_accepted(&request) => {}
            Waiter::OperatorRequest(request) if is_confirmed => self.serve_operator_request(now, *request),
            Waiter::OperatorRequest(request) => match self.access.salvage_permit.check_permission() {
                Ok(()) => self.serve_operator_request(now, *request),
                Err(failure) => {
                    self.send_body(
                        outlet,
                        request.connection,
                        request.request.request_id,
                        ResponseBody::Refused(failure),
                    );
                }
            },
            Waiter::Refusal { connection, request_id, mut failure, version, is_call } => {
                let secrets = &self.secrets.secrets;
                if is_call && failure.code == ErrorCode::InvalidReference && secrets.key_ring.may_refuse_issued_tokens()
                {
                    failure.mark_unresolved();
                }
                let body = if version < secrets.version {
                    // The client sends the request again.
                    ResponseBody::NotLeader { leader: None }
                } else {
                    ResponseBody::Refused(if is_confirmed { failure } else { build_unconfirmed_failure() })
                };
                self.send_body(outlet, connection, request_id, body);
            }
            Waiter::Outcome(connection, request) if is_confirmed => {
                self.pass_request_to_node(now, connection, None, *request);
            }
            Waiter::Outcome(connection, request) => {
                self.send_body(
                    outlet,
                    connection,
                    request.request_id,
                    ResponseBody::Refused(build_unconfirmed_failure()),
                );
            }
            Waiter::Hello(connection) => {
                let denial = Failure::new(ErrorCode::PermissionDenied, "operator_credential is not this cluster's");
                let failure = if is_confirmed { denial } else { build_unconfirmed_failure() };
                outlet.send_event(ShardEvent::RejectHello(connection, failure));
            }
            Waiter::Channel(sender) => drop(sender.send(is_confirmed)),
        }
    }

    fn send_body(&mut self, outlet: &mut impl Outlet, connection: ConnectionId, request_id: u64, body: ResponseBody) {
        let response = Response { request_id, body };
        self.sampler.record_response(connection, &response);
        outlet.send_response(connection, response);
    }
}
