//! The operator's credential and the tokens of a request.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::{HeaderMap, header},
};
use tokio::sync::oneshot;
use vatline_model::{Failure, Token};
use vatline_value::ValueError;

use super::{ApiError, Gateway};
use crate::{host::HostInput, secrets::build_unconfirmed_failure};

pub fn get_credential(headers: &HeaderMap) -> Option<&str> {
    headers.get(header::AUTHORIZATION)?.to_str().ok()?.strip_prefix("Bearer ")
}

/// Holds a request with an unknown credential until the node has confirmed its secrets, since the refusal is final.
pub async fn confirm_unknown_credential(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Request, ApiError> {
    if get_credential(request.headers()).is_some_and(|text| gateway.get_secrets().authorize_operator(text).is_none()) {
        confirm_secrets(&gateway).await?;
    }
    Ok(request)
}

/// Must precede the routing of `token`, which creates state for its timeline. A refusal is final, so it waits until the node
/// has confirmed its secrets.
pub async fn verify_token(gateway: &Gateway, token: &Token) -> Result<(), Failure> {
    if gateway.get_secrets().is_token_accepted(token) {
        return Ok(());
    }
    confirm_secrets(gateway).await?;
    verify_with_current_keys(gateway, token)
}

/// Must precede [`verify_with_current_keys`] for `tokens`, which then share one confirmation.
pub async fn confirm_unknown_tokens(gateway: &Gateway, tokens: &[Token]) -> Result<(), Failure> {
    let secrets = gateway.get_secrets();
    if tokens.iter().all(|token| secrets.is_token_accepted(token)) { Ok(()) } else { confirm_secrets(gateway).await }
}

pub fn verify_with_current_keys(gateway: &Gateway, token: &Token) -> Result<(), Failure> {
    if gateway.get_secrets().is_token_accepted(token) { Ok(()) } else { Err(ValueError::ForgedToken.into()) }
}

async fn confirm_secrets(gateway: &Gateway) -> Result<(), Failure> {
    let (sender, receiver) = oneshot::channel();
    gateway.inbox.send_input(HostInput::ConfirmSecrets(sender));
    if receiver.await == Ok(true) { Ok(()) } else { Err(build_unconfirmed_failure()) }
}
