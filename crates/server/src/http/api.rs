//! `/v1/call`, `/v1/query` and `/v1/outcome`: the mapping between JSON and the client's results.

use std::sync::Arc;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde_json::{Value as JsonValue, json};
use vatline_client::{CallKind, CallOptions, Error, Outcome};
use vatline_model::{ErrorCode, Failure, TransactionId};

use super::{
    Gateway,
    body::{BodyError, read_request, read_unverified_request, refuse_request},
    caller::Caller,
    credential::verify_token,
};

type ApiResult = Result<Json<JsonValue>, ApiError>;

/// Every response other than 200.
pub struct ApiError {
    status: StatusCode,
    id: Option<String>,
    failure: Failure,
}

impl ApiError {
    pub fn new(status: StatusCode, failure: Failure) -> Self {
        Self { status, id: None, failure }
    }

    /// `get_id` is called unless the request started nothing.
    pub fn from_client_error(error: Error, get_id: impl FnOnce() -> Option<String>) -> Self {
        let build_timeout = |cause: String| (StatusCode::GATEWAY_TIMEOUT, Failure::new(ErrorCode::Timeout, cause));
        let (status, failure) = match error {
            Error::Refused(failure) => return failure.into(),
            // A caller would repeat a 504 forever.
            Error::Unresolved(failure) if failure.code == ErrorCode::InvalidReference => {
                (StatusCode::FORBIDDEN, failure)
            }
            Error::Unresolved(failure) => (StatusCode::GATEWAY_TIMEOUT, failure),
            Error::Aborted(failure) => (StatusCode::CONFLICT, failure),
            // The error's own text would show the session.
            Error::Timeout { id: Some(_), timeout } => build_timeout(format!(
                "no answer within timeout={timeout:?}: the call may commit, so repeat it with this id or ask for its outcome"
            )),
            error => build_timeout(error.to_string()),
        };
        Self { status, id: get_id(), failure }
    }

    pub fn into_document(self) -> JsonValue {
        let mut document = json!({});
        if self.status == StatusCode::CONFLICT {
            document["outcome"] = "aborted".into();
        }
        if let Some(id) = self.id {
            document["id"] = id.into();
        }
        document["error"] = vatline_value::describe_failure(&self.failure);
        document
    }
}

/// A request that started nothing.
impl From<Failure> for ApiError {
    fn from(failure: Failure) -> Self {
        let status = match failure.code {
            ErrorCode::InvalidReference | ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorCode::LimitExceeded => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::RecordExpired => StatusCode::GONE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::TimelineUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Timeout => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::BAD_REQUEST,
        };
        Self::new(status, failure)
    }
}

impl From<BodyError> for ApiError {
    fn from(error: BodyError) -> Self {
        error.failure.into()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let needs_delay = matches!(self.failure.code, ErrorCode::Overloaded | ErrorCode::TimelineUnavailable);
        let mut response = (self.status, Json(self.into_document())).into_response();
        if needs_delay || response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

pub async fn handle_call(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, _permit) = read_unverified_request(body, &gateway).await.map_err(|error| match error {
        BodyError { failure, may_be_repeat: true, id } => {
            ApiError::from_client_error(Error::Unresolved(failure), || id)
        }
        error => error.into(),
    })?;
    let method = request.method.ok_or_else(|| refuse_request("method is required"))?;
    let (id_text, id) = request.id.unzip();
    if let Err(mut failure) = verify_token(&gateway, &request.target).await {
        let is_final = failure.code == ErrorCode::InvalidReference;
        if is_final && gateway.get_secrets().may_refuse_issued_tokens() {
            failure.mark_unresolved();
        }
        // The cluster may have accepted an earlier copy.
        let is_numbered = matches!(id, Some(TransactionId::Numbered { .. }));
        let may_be_repeat = id.is_some() && !request.is_first_copy;
        let is_unresolved = may_be_repeat && (is_numbered || !is_final || failure.may_follow_rotation());
        let error = if is_unresolved { Error::Unresolved(failure) } else { Error::Refused(failure) };
        return Err(ApiError::from_client_error(error, || id_text));
    }
    let options = CallOptions { id, kind: CallKind::Retained, timeout: Some(request.timeout) };
    let secrets = gateway.get_secrets();
    let mut call = (secrets.client.prepare_encoded_call(request.target, &method, request.arguments, options))
        .map_err(|error| ApiError::from_client_error(error, || None))?;
    if request.is_first_copy {
        call.mark_first_copy();
    } else {
        call.end_at_refusal();
    }

    let result = call.send_encoded().await;
    let get_id = || {
        id_text.unwrap_or_else(|| match *call.id() {
            TransactionId::Numbered { session, number } => {
                secrets.id_key.seal_id(&request.target.reference, session, number)
            }
            TransactionId::Keyed(_) => unreachable!("the client numbers a call that has no id"),
        })
    };
    match result {
        Ok(result) => {
            let id = Some(get_id());
            let response = caller.create_document(id.clone(), result).build_response().await;
            response.map_err(|error| ApiError::from_client_error(error, || id))
        }
        Err(Error::Unresolved(failure)) if request.is_first_copy => Err(failure.into()),
        Err(error) => Err(caller.convert_error(&gateway.get_secrets(), error, || Some(get_id()))),
    }
}

pub async fn handle_query(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, _permit) = read_request(body, &gateway).await?;
    let method = request.method.ok_or_else(|| refuse_request("method is required"))?;
    let client = gateway.get_secrets().client.with_timeout(request.timeout);
    let convert_error = |error| caller.convert_error(&gateway.get_secrets(), error, || None);
    let result = client.send_encoded_query(request.target, &method, request.arguments).await.map_err(convert_error)?;
    caller.create_document(None, Some(result)).build_response().await.map_err(convert_error)
}

pub async fn handle_outcome(State(gateway): State<Arc<Gateway>>, body: Body) -> ApiResult {
    let (request, _permit) = read_request(body, &gateway).await?;
    let (id_text, id) = request.id.ok_or_else(|| refuse_request("id is required"))?;
    match gateway.get_secrets().client.with_timeout(request.timeout).get_outcome(request.target, &id).await {
        Ok(Outcome::Committed) => Ok(Json(json!({"outcome": "committed", "id": id_text}))),
        Ok(Outcome::Aborted) => Ok(Json(json!({"outcome": "aborted", "id": id_text}))),
        // The request failed, which says nothing about the call, so it must not be answered as `aborted`.
        Err(Error::Aborted(failure)) => Err(failure.into()),
        Err(error) => Err(ApiError::from_client_error(error, || Some(id_text))),
    }
}
