//! The web console: static files under `/console/`, and the JSON endpoints under `/console/api/` that they call.
//!
//! It is an ordinary user of the Rust client's operator requests, so any node can serve it.
//!
//! # Invariants
//! - Every endpoint needs the operator's credential in the `Authorization` header. There is no cookie, so another site
//!   cannot act through an operator's browser.
//! - No response contains a token: every document passes through `response::Document`.
//! - The page loads nothing from another origin, and its content security policy forbids turning text into markup.

mod activity;
mod assets;
mod cluster;
mod cursors;
mod endpoints;
mod methods;
mod overview;
mod record;
mod response;
mod session;

use std::sync::Arc;

use axum::{
    Router,
    http::{HeaderValue, header},
    middleware,
    response::{Redirect, Response},
    routing::get,
};
use vatline_client::ClientConfig;
use vatline_model::NodeId;

use crate::session::Sessions;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Returns the configuration of a client with the given credential, if that is the operator's. It compares in constant time.
pub type OperatorAuthorizer = Box<dyn Fn(&str) -> Option<ClientConfig> + Send + Sync>;

pub struct ConsoleConfig {
    /// The node that serves the console. It must be a seed of the client.
    pub node: NodeId,
    pub authorize_operator: OperatorAuthorizer,
}

/// Returns the routes under `/console`, and a redirect to them from `/`.
pub fn build_router(config: ConsoleConfig) -> Router {
    let sessions = Arc::new(Sessions::new(config));
    let api = endpoints::build_router()
        .layer(middleware::map_response(response::convert_rejection))
        .layer(middleware::from_fn_with_state(sessions, session::authenticate_request));
    // The locations are relative, so that they work behind a proxy that adds a path prefix.
    let redirect = get(async || Redirect::temporary("console/"));
    assets::build_router()
        .nest("/console/api", api)
        .route("/", redirect.clone())
        .route("/console", redirect)
        .route_layer(middleware::map_response(add_security_headers))
}

async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
