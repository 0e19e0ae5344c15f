//! The HTTP API, health checks and metrics, on a Tokio runtime beside the protocol thread.
//!
//! The API is an ordinary user of the Rust client, which finds leaders and retries during failovers. No request or
//! response body is ever logged, because bodies hold tokens.

mod api;
mod body;
mod caller;
mod credential;
mod input_signal;
mod listener;
mod monitoring;
mod outline;
mod record;
mod results;
mod watches;
mod write_timeout;

use std::sync::Arc;

pub use api::ApiError;
use axum::{
    Router,
    http::{StatusCode, header},
    routing::{get, post},
};
pub use listener::serve_http;
pub use record::{LibraryRequest, serve_libraries};
pub use results::ResultDocument;
use tokio::sync::{Semaphore, watch};
use vatline_model::{ErrorCode, Failure, MemoryBudget};

use self::{monitoring::ResponseCounts, record::Followers, watches::WatchLimits};
use crate::{
    config::{AllowedOrigin, Config},
    host::HostInput,
    inbox::Inbox,
    secrets::HttpSecrets,
};

/// The state that all handlers share.
pub struct Gateway {
    secrets: watch::Receiver<Arc<HttpSecrets>>,
    followers: Followers,
    inbox: Inbox<HostInput>,
    /// One permit per byte of the bodies of running requests.
    body_budget: Semaphore,
    memory: MemoryBudget,
    response_counts: ResponseCounts,
    watch_limits: WatchLimits,
    allowed_origins: Vec<AllowedOrigin>,
    are_stacks_public: bool,
}

impl Gateway {
    pub fn new(
        config: &Config,
        secrets: watch::Receiver<Arc<HttpSecrets>>,
        inbox: Inbox<HostInput>,
        memory: MemoryBudget,
    ) -> Self {
        let body_budget = Semaphore::new(body::MAX_TOTAL_BODY_BYTES);
        Self {
            secrets,
            followers: Followers::new(&memory),
            inbox,
            watch_limits: WatchLimits::new(&memory),
            allowed_origins: config.http.allowed_origins.clone(),
            are_stacks_public: config.network.are_stacks_public,
            body_budget,
            memory,
            response_counts: ResponseCounts::default(),
        }
    }

    fn get_secrets(&self) -> Arc<HttpSecrets> {
        self.secrets.borrow().clone()
    }
}

pub fn build_router(gateway: Arc<Gateway>, web_console: Router) -> Router {
    let confirm_credential =
        axum::middleware::map_request_with_state(gateway.clone(), credential::confirm_unknown_credential);
    let openapi_document = ([(header::CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    let refuse = |status, message: &str| ApiError::new(status, Failure::new(ErrorCode::InvalidRequest, message));
    let refuse_method =
        async move || refuse(StatusCode::METHOD_NOT_ALLOWED, "wrong HTTP method: the Allow header names the right one");
    Router::new()
        .route("/v1/call", post(api::handle_call))
        .route("/v1/query", post(api::handle_query))
        .route("/v1/outcome", post(api::handle_outcome))
        .route("/v1/watch", post(watches::handle_watch))
        .route("/v1/watches", post(watches::handle_watches))
        .method_not_allowed_fallback(refuse_method)
        .route_layer(caller::build_cors_layer(gateway.allowed_origins.clone()))
        .route("/v1/record", post(record::handle_read).route_layer(confirm_credential.clone()))
        .layer(axum::middleware::map_response_with_state(gateway.clone(), monitoring::count_response))
        .route("/openapi.json", get(openapi_document))
        .route("/health", get(monitoring::handle_health))
        .route("/ready", get(monitoring::handle_readiness))
        .route("/metrics", get(monitoring::handle_metrics))
        .fallback(async move || refuse(StatusCode::NOT_FOUND, "no such path: /openapi.json lists the endpoints"))
        .method_not_allowed_fallback(refuse_method)
        .with_state(gateway)
        .merge(web_console.route_layer(confirm_credential))
}
