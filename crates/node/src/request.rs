//! The boundary to clients: checks the credentials of a request, and turns the references of a response into tokens.

use std::time::Duration;

use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{AdminRequest, backup::BackupRequest, directory::DirectoryRequest, replication::ReplicationRequest},
    client::{Call, RequestBody, ResponseBody},
};
use vatline_transaction::{ClientRequest, WatchRequest};
use vatline_value::{ClusterKey, TokenVerifier, ValueError, validate_transaction_id};

/// The maximum length of a method's name, in bytes. The name is stored with each turn.
const MAX_METHOD_BYTES: usize = 1024;

/// A request whose credentials are valid, by the layer that answers it.
#[derive(Debug)]
pub(crate) enum AuthorizedRequest {
    Transaction(ClientRequest),
    Backup(BackupRequest),
    RelayBackup { node: NodeId, request: BackupRequest },
    Directory(DirectoryRequest),
    Replication(ReplicationRequest),
    DescribeDisk,
    AcceptRollback(vatline_model::admin::rollback::Acceptance),
    Topology { first_timeline: TimelineId, timeline_count: u32 },
    NodeReport,
    Ping,
}

pub(crate) fn authorize_request(
    verifier: &TokenVerifier,
    is_operator: bool,
    body: RequestBody,
) -> Result<AuthorizedRequest, Failure> {
    let request = match body {
        RequestBody::Call(call) => authorize_call(verifier, is_operator, call, Duration::MAX)?,
        RequestBody::TimedCall { call, timeout_ms } => {
            authorize_call(verifier, is_operator, call, Duration::from_millis(timeout_ms.into()))?
        }
        RequestBody::Query { target, method, arguments, timeout_ms } => {
            let (target, timeout) = (verifier.verify_token(&target)?, Duration::from_millis(timeout_ms.into()));
            check_method(&method)?;
            ClientRequest::Query { target, method, arguments: verifier.import_arguments(arguments)?, timeout }
        }
        RequestBody::Watch { target, method, arguments, timeout_ms, known_digest } => {
            let (target, timeout) = (verifier.verify_token(&target)?, Duration::from_millis(timeout_ms.into()));
            check_method(&method)?;
            let arguments = verifier.import_arguments(arguments)?;
            ClientRequest::Watch(WatchRequest { target, method, arguments, timeout, known_digest })
        }
        RequestBody::Outcome { target, id } => {
            let target = verifier.verify_token(&target)?;
            validate_transaction_id(&id)?;
            ClientRequest::Outcome { target, id }
        }
        // The session id is the credential.
        RequestBody::Acknowledge { timeline, session, numbers } => {
            ClientRequest::Acknowledge { timeline, session, numbers }
        }
        RequestBody::Topology { first_timeline, timeline_count } => {
            return Ok(AuthorizedRequest::Topology { first_timeline, timeline_count });
        }
        RequestBody::Ping => return Ok(AuthorizedRequest::Ping),
        RequestBody::Forward { node, .. } => {
            let message = format!("cannot forward to node={node}: only a server forwards a request, and only once");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        RequestBody::ReadClock | RequestBody::DeadlineCall { .. } => {
            return Err(Failure::new(ErrorCode::InvalidRequest, "only a server has a clock for deadline_ms"));
        }
        RequestBody::Admin(json) => {
            check_operator(is_operator)?;
            let create_failure =
                |cause| Failure::new(ErrorCode::InvalidRequest, format!("invalid admin request: {cause}"));
            match serde_json::from_str(&json).map_err(|error| create_failure(error.to_string()))? {
                AdminRequest::Transaction(request) => ClientRequest::Admin(request),
                // The cut advances the clock, which must not overflow.
                AdminRequest::Backup(BackupRequest::SetCut { cut, .. })
                | AdminRequest::RelayBackup { request: BackupRequest::SetCut { cut, .. }, .. }
                    if cut.0 > u64::MAX / 2 =>
                {
                    return Err(create_failure(format!("cut={} exceeds max_cut={}", cut.0, u64::MAX / 2)));
                }
                AdminRequest::Backup(request) => return Ok(AuthorizedRequest::Backup(request)),
                AdminRequest::RelayBackup { node, request } => {
                    return Ok(AuthorizedRequest::RelayBackup { node, request });
                }
                AdminRequest::Directory(request) => return Ok(AuthorizedRequest::Directory(request)),
                AdminRequest::DescribeDisk => return Ok(AuthorizedRequest::DescribeDisk),
                AdminRequest::AcceptRollback(acceptance) => return Ok(AuthorizedRequest::AcceptRollback(acceptance)),
                AdminRequest::Replication(request) => return Ok(AuthorizedRequest::Replication(request)),
                AdminRequest::GetNodeReport => return Ok(AuthorizedRequest::NodeReport),
                AdminRequest::Server(_) | AdminRequest::Record(_) => {
                    return Err(create_failure("this node has no server".to_owned()));
                }
            }
        }
    };
    Ok(AuthorizedRequest::Transaction(request))
}

fn authorize_call(
    verifier: &TokenVerifier,
    is_operator: bool,
    call: Call,
    timeout: Duration,
) -> Result<ClientRequest, Failure> {
    let Call { kind, id, target, method, arguments, acknowledged } = call;
    if kind.needs_operator() {
        check_operator(is_operator)?;
    }
    let target = verifier.verify_token(&target)?;
    validate_transaction_id(&id)?;
    check_method(&method)?;
    Ok(ClientRequest::Call {
        kind,
        id,
        target,
        method,
        arguments: verifier.import_arguments(arguments)?,
        acknowledged,
        timeout,
    })
}

fn check_operator(is_operator: bool) -> Result<(), Failure> {
    let message = "this request needs the operator's credential, and the connection did not present it";
    if is_operator { Ok(()) } else { Err(Failure::new(ErrorCode::PermissionDenied, message)) }
}

fn check_method(method: &str) -> Result<(), Failure> {
    if method.len() <= MAX_METHOD_BYTES {
        // With swapped parameters, a token would be stored in the turn's record.
        let failure = || Failure::new(ErrorCode::InvalidRequest, "method must be the name of a method, not a token");
        return vatline_value::parse_token(method).map_or(Ok(()), |_| Err(failure()));
    }
    let message = format!("method name of byte_count={} exceeds max_method_bytes={MAX_METHOD_BYTES}", method.len());
    Err(Failure::new(ErrorCode::LimitExceeded, message))
}

/// Returns the vat that the request's token claims to be for.
pub(crate) fn get_claimed_vat(body: &RequestBody) -> Option<TimelineId> {
    match body {
        RequestBody::Query { target, .. } | RequestBody::Watch { target, .. } | RequestBody::Outcome { target, .. } => {
            Some(target.reference.timeline)
        }
        body => body.get_call().map(|call| call.target.reference.timeline),
    }
}

/// Returns the final answer to `request` for the case that its `vat` does not exist.
pub(crate) fn build_absence_response(request: &ClientRequest, vat: TimelineId) -> ResponseBody {
    if let ClientRequest::Outcome { .. } = request {
        return ResponseBody::Outcome { is_committed: false };
    }
    let message = format!(
        "the object does not exist: timeline={vat} was created after the backup that this cluster was restored from"
    );
    ResponseBody::Aborted { failure: Failure::new(ErrorCode::ObjectDestroyed, message), is_retained: false }
}

/// Replaces the references in a result with tokens. Without a `key`, a result that has references makes the client repeat
/// its request, which then gets a current key.
pub(crate) fn export_response(key: Option<&ClusterKey>, body: ResponseBody) -> ResponseBody {
    let export_value = |value| match key {
        Some(key) => {
            key.export_value(value).inspect_err(|error| tracing::error!(%error, "the engine returned an invalid value"))
        }
        None => Ok(value),
    };
    match body {
        ResponseBody::Committed { result: Some(result), .. } | ResponseBody::QueryResult(result)
            if key.is_none()
                && TokenVerifier::new(&[]).import_value(result.clone()) == Err(ValueError::BareReference) =>
        {
            ResponseBody::Interrupted { leader: None }
        }
        // The commit is reported even if its result cannot be.
        ResponseBody::Committed { result: Some(result), is_retained } => {
            ResponseBody::Committed { result: export_value(result).ok(), is_retained }
        }
        ResponseBody::QueryResult(result) => export_value(result).map_or_else(
            |error| ResponseBody::Aborted { failure: error.into(), is_retained: false },
            ResponseBody::QueryResult,
        ),
        // It already has tokens, of a key that was retired while the answer was queued.
        ResponseBody::WatchResult { .. } if key.is_none() => ResponseBody::Interrupted { leader: None },
        body => body,
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, Reference, Token, TransactionId, client::CallKind};
    use vatline_value::Value;

    use super::*;

    const REFERENCE: Reference =
        Reference { timeline: TimelineId(1), object: ObjectId([7; 12]), class: ClassId(3), facet: None };

    fn get_key() -> ClusterKey {
        ClusterKey::new([1; 32])
    }

    fn create_call(argument: Value) -> Call {
        Call {
            kind: CallKind::Retained,
            id: TransactionId::Keyed("id".into()),
            target: get_key().issue_token(REFERENCE),
            method: "deposit".into(),
            arguments: Value::encode_array(&[argument]).unwrap(),
            acknowledged: Vec::new(),
        }
    }

    fn get_refusal(is_operator: bool, body: RequestBody) -> Option<ErrorCode> {
        authorize_request(&TokenVerifier::new(&[get_key()]), is_operator, body).err().map(|failure| failure.code)
    }

    #[test]
    fn tokens_become_references_and_references_become_tokens() {
        let token = Value::Token(get_key().issue_token(REFERENCE));
        let request =
            authorize_request(&TokenVerifier::new(&[get_key()]), false, RequestBody::Call(create_call(token.clone())));
        let Ok(AuthorizedRequest::Transaction(ClientRequest::Call { target, arguments, .. })) = request else {
            panic!("unexpected request={request:?}");
        };
        assert_eq!(target, REFERENCE);
        assert_eq!(arguments, Value::encode_array(&[Value::Reference(REFERENCE)]).unwrap());

        let exported = Value::encode_array(&[token]).unwrap();
        let export = |body| export_response(Some(&get_key()), body);
        assert_eq!(export(ResponseBody::QueryResult(arguments.clone())), ResponseBody::QueryResult(exported.clone()));
        assert_eq!(
            export(ResponseBody::Committed { result: Some(arguments), is_retained: true }),
            ResponseBody::Committed { result: Some(exported), is_retained: true }
        );
    }

    #[test]
    fn a_request_whose_key_is_gone_is_repeated_if_its_result_has_references() {
        for (value, is_repeated) in [(Value::Null, false), (Value::Reference(REFERENCE), true)] {
            let result = value.encode().unwrap();
            for body in [
                ResponseBody::QueryResult(result.clone()),
                ResponseBody::Committed { result: Some(result), is_retained: true },
            ] {
                let expected = if is_repeated { ResponseBody::Interrupted { leader: None } } else { body.clone() };
                assert_eq!(export_response(None, body), expected);
            }
        }
    }

    #[test]
    fn tokens_of_another_cluster_are_refused() {
        let target: Token = ClusterKey::new([2; 32]).issue_token(REFERENCE);
        let Call { id, method, arguments, .. } = create_call(Value::Null);
        for body in [
            RequestBody::Call(Call { target, ..create_call(Value::Null) }),
            RequestBody::Call(create_call(Value::Token(target))),
            RequestBody::Call(create_call(Value::Reference(REFERENCE))),
            RequestBody::Query { target, method, arguments, timeout_ms: 1 },
            RequestBody::Outcome { target, id },
        ] {
            assert_eq!(get_refusal(true, body), Some(ErrorCode::InvalidReference));
        }
    }

    #[test]
    fn operator_requests_need_the_credential() {
        let create_root = RequestBody::Call(Call { kind: CallKind::CreateRoot, ..create_call(Value::Null) });
        let kind = CallKind::ReplaceReference { revokes_facets: false };
        let replace_reference = RequestBody::Call(Call { kind, ..create_call(Value::Null) });
        for body in [create_root, replace_reference, RequestBody::Admin("\"get_node_report\"".into())] {
            assert_eq!(get_refusal(false, body.clone()), Some(ErrorCode::PermissionDenied));
            assert_eq!(get_refusal(true, body), None);
        }
    }

    #[test]
    fn malformed_requests_are_refused() {
        let get_call_refusal = |call| get_refusal(false, RequestBody::Call(call));
        let call = create_call(Value::Null);
        let invalid_request = Some(ErrorCode::InvalidRequest);
        assert_eq!(get_refusal(true, RequestBody::Admin("{".into())), invalid_request);
        assert_eq!(get_call_refusal(Call { id: TransactionId::Keyed(String::new()), ..call.clone() }), invalid_request);
        assert_eq!(
            get_call_refusal(Call { arguments: Value::Null.encode().unwrap(), ..call.clone() }),
            invalid_request
        );
        let set_cut = serde_json::json!({"backup": {"set_cut": {"id": 1, "cut": u64::MAX}}});
        assert_eq!(get_refusal(true, RequestBody::Admin(set_cut.to_string())), invalid_request);
        let method = vatline_value::format_token(&call.target);
        assert_eq!(get_call_refusal(Call { method, ..call.clone() }), invalid_request);
        assert_eq!(get_call_refusal(Call { method: "m".repeat(2000), ..call }), Some(ErrorCode::LimitExceeded));
    }
}
