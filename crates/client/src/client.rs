//! The client handle: calls, queries and outcomes.

use std::{
    sync::{Arc, Once, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::select_ok;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId, Token, TransactionId,
    admin::stage_times::StageReport,
    client::{Hello, MAX_FRAME_BYTES, PROTOCOL_VERSION, RequestBody, ResponseBody},
};
use vatline_value::{Value, validate_transaction_id};

use crate::{
    CallOptions, ClientConfig, ConfigError, Error, Seed,
    connection::{Connection, Connector},
    delivery::Delivery,
    progress::{CallProgress, SentKeys},
    retry_budget::{BudgetKey, RetryBudget},
    router::Router,
    session::Session,
    watch::Feeds,
};

/// How long an outcome request waits for the replicas of a timeline without a majority.
const STORED_OUTCOME_TIMEOUT: Duration = Duration::from_millis(500);
/// The limit of a request, including its repeats, unless [`Client::with_timeout`] changes it.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// Acknowledgements that no call has carried are sent at this interval.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(10);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the bursts of acknowledgements and of handshakes, which would delay calls.
const MAX_BACKGROUND_CONCURRENCY: usize = 32;
/// The part of a frame that is reserved for ids and acknowledgements.
const FRAME_RESERVE_BYTES: usize = 1 << 20;

/// The final outcome of a call. It never changes and never expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
}

pub(crate) struct Shared {
    pub router: Arc<Router>,
    pub session: Session,
    pub retry_budget: RetryBudget,
    pub sent_keys: Arc<SentKeys>,
    pub feeds: Feeds,
    pub operator_credential: Option<String>,
    acknowledger_start: Once,
}

impl Shared {
    pub fn find_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        self.router.get_leader(timeline).map(|leader| leader.node)
    }
}

/// A session with a cluster. Clones share the session and the connections.
///
/// Its background tasks run on the Tokio runtime of the first requests, and end when the last clone is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) timeout: Duration,
}

impl Client {
    /// Creates a client. It connects to a node when a request first needs it.
    pub fn new(config: ClientConfig) -> Result<Self, ConfigError> {
        Self::create_session(config, Arc::default(), false)
    }

    /// Creates the client of an HTTP gateway. The record abbreviates its numbered ids, so that they reveal no session.
    #[doc(hidden)]
    pub fn new_shared(config: ClientConfig) -> Result<Self, ConfigError> {
        Self::create_session(config, Arc::default(), true)
    }

    /// Creates a client with a new session, which knows the keys that this one sends, and so refuses no repeat of them.
    pub fn create_successor(&self, config: ClientConfig) -> Result<Self, ConfigError> {
        Self::create_session(config, self.shared.sent_keys.clone(), self.shared.session.id.is_shared())
    }

    fn create_session(config: ClientConfig, sent_keys: Arc<SentKeys>, is_shared: bool) -> Result<Self, ConfigError> {
        if config.seeds.is_empty() {
            return Err(ConfigError::NoSeeds);
        }
        let tls = Arc::new(config.create_tls_config()?).into();
        let hello =
            Hello { protocol_version: PROTOCOL_VERSION, operator_credential: config.operator_credential.clone() };
        let session = Session::new(is_shared);
        let router = Router::new(Connector { tls, hello }, session.id, config.seeds);
        let shared = Arc::new(Shared {
            router,
            session,
            retry_budget: RetryBudget::default(),
            sent_keys,
            feeds: Feeds::default(),
            operator_credential: config.operator_credential,
            acknowledger_start: Once::new(),
        });
        Ok(Self { shared, timeout: DEFAULT_TIMEOUT })
    }

    /// Returns a clone whose requests have another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), timeout }
    }

    /// Fetches all placement and connects to every node, so that no request pays for a handshake. Returns the nodes
    /// that could not be reached.
    pub async fn warm_connections(&self) -> Result<Vec<NodeId>, Error> {
        self.shared.router.fetch_all_pages().await?;
        let connections = self.shared.router.list_connections();
        run_limited(connections.iter().cloned().map(|connection| async move {
            connection.connect().await;
        }))
        .await;
        Ok(connections.iter().filter(|connection| !connection.is_ready()).map(|connection| connection.node).collect())
    }

    /// Fetches the cluster's nodes, and returns them with every node that this client has known, in order of id.
    pub async fn list_nodes(&self) -> Result<Vec<Seed>, Error> {
        self.shared.router.fetch_page(TimelineId::DIRECTORY).await?;
        let connections = self.shared.router.list_connections();
        Ok(connections
            .iter()
            .map(|connection| Seed { id: connection.node, address: connection.get_address() })
            .collect())
    }

    /// Returns the time that requests have spent in the client's stages, which complete the `stages` of the nodes' reports.
    pub fn get_stage_times(&self) -> StageReport {
        let mut report = StageReport::new();
        self.shared.router.list_connections().iter().for_each(|connection| connection.add_stage_times(&mut report));
        report
    }

    /// Runs `method` of `target` as one transaction, and returns its result once it is durable.
    ///
    /// Each invocation has a new id. To send the same call again after a timeout, use [`Self::prepare_call`].
    pub async fn call(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Value, Error> {
        let mut call = self.prepare_call(target, method, arguments, CallOptions::default())?;
        // The cluster keeps a result until it is acknowledged, so only a delay of 24 hours loses it.
        call.send()
            .await?
            .ok_or_else(|| Error::from_invalid_response("the call has committed, but its result has expired"))
    }

    /// Runs `method` of `target` without writes, on one consistent and fresh snapshot.
    pub async fn query(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Value, Error> {
        decode_result(&self.query_encoded(target, method, arguments).await?)
    }

    /// Like [`Self::query`], without decoding the result.
    pub async fn query_encoded(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Bytes, Error> {
        self.send_encoded_query(target, method, Value::encode_array(arguments)?).await
    }

    /// Like [`Self::query_encoded`], with an encoded array of `arguments`.
    pub async fn send_encoded_query(&self, target: Token, method: &str, arguments: Bytes) -> Result<Bytes, Error> {
        check_request_size(method.len() + arguments.len())?;
        let (timeline, timeout_ms) = (target.reference.timeline, encode_timeout(self.timeout));
        let request = RequestBody::Query { target, method: method.to_owned(), arguments, timeout_ms };
        let key = BudgetKey {
            timeline,
            method,
            may_be_repeat: false,
            find_leader: &|timeline| self.shared.find_leader(timeline),
        };
        self.shared.retry_budget.acquire_token(Instant::now().into(), &key)?;
        let answer = self.send_to_leader(timeline, &request).await;
        self.shared.retry_budget.record_result(Instant::now().into(), &key, answer.as_ref().err());
        match answer {
            Ok(ResponseBody::QueryResult(result)) => Ok(result),
            Ok(response) => Err(Error::from_response(response)),
            // The node has the same timeout, and can notice it first.
            Err(Error::Refused(Failure { code: ErrorCode::Timeout, .. })) => {
                Err(Error::Timeout { id: None, timeout: self.timeout })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the outcome of the call on `target` with `id`. A call that has not arrived is aborted, so that it cannot
    /// commit later.
    pub async fn get_outcome(&self, target: Token, id: &TransactionId) -> Result<Outcome, Error> {
        validate_transaction_id(id)?;
        let (timeline, request) = (target.reference.timeline, RequestBody::Outcome { target, id: id.clone() });
        let response = match self.send_to_leader(timeline, &request).await {
            Err(Error::Refused(failure)) if failure.code == ErrorCode::TimelineUnavailable => {
                self.find_stored_outcome(timeline, &request).await.ok_or(Error::Refused(failure))?
            }
            result => result?,
        };
        match response {
            ResponseBody::Outcome { is_committed: true } => Ok(Outcome::Committed),
            ResponseBody::Outcome { is_committed: false } => Ok(Outcome::Aborted),
            response => Err(Error::from_response(response)),
        }
    }

    /// Sends the outcome `request` to each replica of `timeline`. One that has the outcome needs no majority to answer.
    async fn find_stored_outcome(&self, timeline: TimelineId, request: &RequestBody) -> Option<ResponseBody> {
        let ask_replica = |replica: Arc<Connection>| {
            Box::pin(async move {
                let response = replica.send_request(request).ok_or(())?.await;
                response.ok().filter(|response| matches!(response, ResponseBody::Outcome { .. })).ok_or(())
            })
        };
        let replicas = Some(self.shared.router.list_replicas(timeline)).filter(|replicas| !replicas.is_empty())?;
        let first_answer = select_ok(replicas.into_iter().map(ask_replica));
        Some(tokio::time::timeout(STORED_OUTCOME_TIMEOUT, first_answer).await.ok()?.ok()?.0)
    }

    /// Sends the pending acknowledgements. Without this, the last results stay in the cluster for 24 hours.
    pub async fn close(self) {
        // An acknowledgement is only an optimization, so an outage must not delay the caller for long.
        let _ = tokio::time::timeout(self.timeout, self.flush_acknowledgements()).await;
    }

    pub(crate) async fn send_to_leader(
        &self,
        timeline: TimelineId,
        request: &RequestBody,
    ) -> Result<ResponseBody, Error> {
        Delivery::new(&self.shared.router, timeline, request, &CallProgress::default()).run(self.timeout).await
    }

    pub(crate) fn acknowledge_result(&self, root: TimelineId, number: u64) {
        self.shared.session.queue_acknowledgements(root, &[number]);
        self.shared.acknowledger_start.call_once(|| {
            tokio::spawn(run_acknowledger(Arc::downgrade(&self.shared)));
        });
    }

    async fn flush_acknowledgements(&self) {
        run_limited(self.shared.session.take_acknowledgements().into_iter().map(|(timeline, numbers)| {
            let client = self.with_timeout(ACKNOWLEDGEMENT_TIMEOUT);
            async move {
                let session = &client.shared.session;
                let request = RequestBody::Acknowledge { timeline, session: session.id, numbers: numbers.clone() };
                if client.send_to_leader(timeline, &request).await.is_err_and(|error| error.is_retryable()) {
                    session.queue_acknowledgements(timeline, &numbers);
                }
            }
        }))
        .await;
    }
}

async fn run_acknowledger(shared: Weak<Shared>) {
    loop {
        sleep(ACKNOWLEDGEMENT_INTERVAL).await;
        let Some(shared) = shared.upgrade() else { return };
        Client { shared, timeout: ACKNOWLEDGEMENT_TIMEOUT }.flush_acknowledgements().await;
    }
}

/// Runs `tasks`, at most [`MAX_BACKGROUND_CONCURRENCY`] at a time.
async fn run_limited(tasks: impl Iterator<Item = impl Future<Output = ()> + Send + 'static>) {
    let mut running = JoinSet::new();
    for task in tasks {
        if running.len() == MAX_BACKGROUND_CONCURRENCY {
            running.join_next().await;
        }
        running.spawn(task);
    }
    running.join_all().await;
}

/// Refuses a request that a node would answer by closing the connection, which other requests share.
pub(crate) fn check_request_size(byte_count: usize) -> Result<(), Error> {
    let max_byte_count = MAX_FRAME_BYTES - FRAME_RESERVE_BYTES;
    if byte_count > max_byte_count {
        let message = format!("request of byte_count={byte_count} exceeds max_byte_count={max_byte_count}");
        return Err(Error::Refused(Failure::new(ErrorCode::LimitExceeded, message)));
    }
    Ok(())
}

pub(crate) fn encode_timeout(timeout: Duration) -> u32 {
    timeout.as_millis().try_into().unwrap_or(u32::MAX)
}

pub(crate) fn decode_result(encoded: &[u8]) -> Result<Value, Error> {
    Value::decode(encoded).map_err(Error::from_invalid_response)
}
