//! The operator's credential in a request.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::{HeaderMap, header},
};
use tokio::sync::oneshot;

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
        let (sender, receiver) = oneshot::channel();
        gateway.inbox.send_input(HostInput::ConfirmSecrets(sender));
        if receiver.await != Ok(true) {
            return Err(build_unconfirmed_failure().into());
        }
    }
    Ok(request)
}
