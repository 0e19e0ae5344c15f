//! What callers may see: which web origins can read responses, and who gets the stack traces of the application.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    extract::FromRequestParts,
    http::{Method, header, request::Parts},
};
use bytes::Bytes;
use tower_http::cors::{AllowOrigin, CorsLayer};
use vatline_client::Error;

use super::{ApiError, Gateway, ResultDocument, credential::get_credential};
use crate::{config::AllowedOrigin, credential::CredentialDigest, secrets::HttpSecrets};

/// The longest time for which Chromium caches the answer to a preflight request.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(7200);

/// It allows no `Authorization` header, so that a page of another origin cannot use the operator's credential.
pub fn build_cors_layer(allowed_origins: Vec<AllowedOrigin>) -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            allowed_origins.iter().any(|allowed| allowed.matches_header(origin.as_bytes()))
        }))
        .allow_methods([Method::POST])
        .allow_headers([header::CONTENT_TYPE])
        .expose_headers([header::RETRY_AFTER])
        .max_age(PREFLIGHT_MAX_AGE)
}

#[derive(Clone, Copy)]
pub struct Caller {
    are_stacks_public: bool,
    /// It is checked for each error, because a watch or a long call can outlast the credential.
    credential: Option<CredentialDigest>,
    is_undefined_tagged: bool,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Infallible> {
        Ok(Self {
            are_stacks_public: gateway.are_stacks_public,
            credential: get_credential(&parts.headers).map(CredentialDigest::from_credential),
            is_undefined_tagged: parts.uri.query() == Some("undefined=tagged"),
        })
    }
}

impl Caller {
    pub fn create_document(self, id: Option<String>, result: Option<Bytes>) -> ResultDocument {
        ResultDocument { id, result, is_undefined_tagged: self.is_undefined_tagged }
    }

    /// See [`ApiError::from_client_error`]. `secrets` must be the current ones.
    pub fn convert_error(
        self,
        secrets: &HttpSecrets,
        mut error: Error,
        get_id: impl FnOnce() -> Option<String>,
    ) -> ApiError {
        if let Error::Aborted(failure) = &mut error {
            let is_operator = self.credential.is_some_and(|digest| secrets.is_credential_accepted(digest));
            failure.stack.take_if(|_| !(self.are_stacks_public || is_operator));
        }
        ApiError::from_client_error(error, get_id)
    }
}
