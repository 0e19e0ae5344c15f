//! Authentication, and the state that exists while somebody has the console open.
//!
//! All viewers of a node share one session, so the load on the cluster does not grow with their number. The session
//! ends after [`IDLE_TIMEOUT`], which closes its connections and drops the credential. A console that nobody has open
//! costs nothing.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    extract::{Request, State},
    http::header,
    middleware::Next,
    response::Response,
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};
use vatline_client::{Client, ClientConfig};
use vatline_model::{ErrorCode, Failure};

use crate::{
    ConsoleConfig,
    cluster::Cluster,
    cursors::Cursors,
    overview::Sampler,
    response::{ApiError, ApiResult},
};

/// Longer than the minute to which browsers slow the timers of a hidden tab.
const IDLE_TIMEOUT: Duration = Duration::from_secs(180);

pub struct Sessions {
    config: ConsoleConfig,
    /// The sampling task owns a session. There is more than one only around a rotation.
    current: Mutex<Vec<(ClientConfig, Weak<Session>)>>,
}

pub struct Session {
    pub cluster: Cluster,
    pub cursors: Cursors,
    last_request_time: Mutex<Instant>,
    /// `None` until the first sample.
    overview: watch::Sender<Option<ApiResult>>,
}

pub async fn authenticate_request(
    State(sessions): State<Arc<Sessions>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let session = (request.headers().get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "))
        .and_then(&sessions.config.authorize_operator)
        .map(|config| sessions.join_session(config))
        .ok_or_else(|| {
            let message = "the Authorization header must be \"Bearer\" and the contents of operator.credential";
            ApiError(Failure::new(ErrorCode::PermissionDenied, message))
        })?;
    request.extensions_mut().insert(session);
    Ok(next.run(request).await)
}

impl Sessions {
    pub fn new(config: ConsoleConfig) -> Self {
        Self { config, current: Mutex::default() }
    }

    fn join_session(&self, config: ClientConfig) -> Arc<Session> {
        let mut current = self.current.lock();
        current.retain(|(_, session)| session.strong_count() > 0);
        if let Some(session) =
            current.iter().find(|(other, _)| *other == config).and_then(|(_, session)| session.upgrade())
        {
            *session.last_request_time.lock() = Instant::now();
            return session;
        }
        let client = Client::new(config.clone()).expect("the node's own client has the same seeds and certificate");
        let session = Arc::new(Session {
            cluster: Cluster::new(client, self.config.node),
            cursors: Cursors::default(),
            last_request_time: Mutex::new(Instant::now()),
            overview: watch::Sender::new(None),
        });
        current.push((config, Arc::downgrade(&session)));
        tokio::spawn(session.clone().sample_until_idle());
        session
    }
}

impl Session {
    /// Returns the latest sample of the cluster.
    pub async fn get_overview(&self) -> ApiResult {
        let mut receiver = self.overview.subscribe();
        let overview = receiver.wait_for(Option::is_some).await.expect("`self` holds the sender");
        overview.clone().expect("the wait ends with a sample")
    }

    async fn sample_until_idle(self: Arc<Self>) {
        let mut sampler = Sampler::default();
        while self.last_request_time.lock().elapsed() < IDLE_TIMEOUT {
            let start_time = Instant::now();
            self.overview.send_replace(Some(sampler.take_sample(&self.cluster).await));
            sleep_until(start_time + sampler.get_interval()).await;
        }
    }
}
