//! Live queries.
//!
//! Equal watches of a client share one **feed**, a task that keeps one request with the leader. A request without a digest is
//! answered promptly, so it finds the leader as a query does. One with a digest is held, and goes only to that leader.
//!
//! # Invariants
//! - A feed publishes only the answer to a request that it sent after its previous value had arrived.
//! - The first value of a watch answers a request that was sent after the watch had joined its feed.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    task::AbortHandle,
    time::{Instant, sleep, sleep_until},
};
use vatline_model::{
    NodeId, Token,
    client::{MAX_WATCH_HOLD_TIME, RequestBody, ResponseBody, ResultDigest},
};
use vatline_value::Value;

use crate::{
    Client, Error,
    client::{check_request_size, decode_result, encode_timeout},
    connection::{Connection, PendingResponse},
};

/// A held request that is unanswered for this long was lost.
const HOLD_TIMEOUT: Duration = MAX_WATCH_HOLD_TIME.saturating_add(Duration::from_secs(5));
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq, Hash)]
struct Query {
    target: Token,
    method: String,
    arguments: Bytes,
    timeout: Duration,
}

/// What the watches of one client share.
#[derive(Default)]
pub(crate) struct Feeds {
    by_query: Mutex<HashMap<Query, Weak<FeedHandle>>>,
    /// Each is dropped when its node stops answering.
    monitors: Mutex<HashMap<NodeId, watch::Sender<()>>>,
}

/// Each answer has the number of watches that had joined before its request was sent.
#[derive(Default)]
struct Answers {
    result: Option<(u64, WatchResult)>,
    refusal: Option<(u64, Error)>,
}

type WatchResult = Result<(ResultDigest, Bytes), Error>;

struct Feed {
    client: Client,
    query: Query,
    join_count: AtomicU64,
    joined: Notify,
    answers: watch::Sender<Answers>,
}

/// Ends its feed when the last watch is dropped.
struct FeedHandle {
    feed: Arc<Feed>,
    task: AbortHandle,
}

impl Drop for FeedHandle {
    fn drop(&mut self) {
        self.task.abort();
        let mut feeds = self.feed.client.shared.feeds.by_query.lock();
        if feeds.get(&self.feed.query).is_some_and(|handle| handle.strong_count() == 0) {
            feeds.remove(&self.feed.query);
        }
    }
}

struct HeldRequest {
    digest: ResultDigest,
    response: PendingResponse,
    monitor: watch::Receiver<()>,
    deadline: Instant,
    /// A later request has been answered, so the answer to this one only signals a change.
    is_overtaken: bool,
}

struct Membership {
    answers: watch::Receiver<Answers>,
    join_number: u64,
    _handle: Arc<FeedHandle>,
}

/// The results of a live query. Drop it to end the query.
pub struct Watch {
    client: Client,
    query: Query,
    membership: Option<Membership>,
    /// That of the last result.
    digest: Option<ResultDigest>,
}

impl Client {
    /// Runs `method` of `target` as a query, and again whenever something that it has read changes.
    pub fn watch(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Watch, Error> {
        self.watch_encoded(target, method, Value::encode_array(arguments)?)
    }

    /// Like [`Self::watch`], with an encoded array of `arguments`.
    pub fn watch_encoded(&self, target: Token, method: &str, arguments: Bytes) -> Result<Watch, Error> {
        check_request_size(method.len() + arguments.len())?;
        let query = Query { target, method: method.to_owned(), arguments, timeout: self.timeout };
        Ok(Watch { client: self.clone(), query, membership: None, digest: None })
    }

    fn join_feed(&self, query: &Query) -> Membership {
        let mut feeds = self.shared.feeds.by_query.lock();
        let handle = feeds.get(query).and_then(Weak::upgrade).unwrap_or_else(|| {
            let feed = Arc::new(Feed {
                client: self.with_timeout(query.timeout),
                query: query.clone(),
                join_count: AtomicU64::new(0),
                joined: Notify::new(),
                answers: watch::Sender::default(),
            });
            let handle = Arc::new(FeedHandle { task: tokio::spawn(feed.clone().run()).abort_handle(), feed });
            feeds.insert(query.clone(), Arc::downgrade(&handle));
            handle
        });
        let join_number = handle.feed.join_count.fetch_add(1, Ordering::SeqCst) + 1;
        handle.feed.joined.notify_one();
        Membership { answers: handle.feed.answers.subscribe(), join_number, _handle: handle }
    }

    /// Returns a channel that closes when `connection` is no longer ready. One task checks that for all held requests.
    fn monitor_connection(&self, connection: Arc<Connection>) -> watch::Receiver<()> {
        let mut monitors = self.shared.feeds.monitors.lock();
        let sender = monitors.entry(connection.node).or_insert_with(|| {
            let shared = self.shared.clone();
            tokio::spawn(async move {
                loop {
                    sleep(CONNECTION_CHECK_INTERVAL).await;
                    let mut monitors = shared.feeds.monitors.lock();
                    if !connection.is_ready() || monitors[&connection.node].is_closed() {
                        return drop(monitors.remove(&connection.node));
                    }
                }
            });
            watch::Sender::new(())
        });
        sender.subscribe()
    }
}

impl Watch {
    /// Waits for a result that differs from the last one. It is one snapshot, and never older than the last.
    ///
    /// The first result is as fresh as a query, and fails like one. Later ones wait out every retryable error. After an error, the
    /// next call starts over. It is cancel-safe.
    pub async fn next_result(&mut self) -> Result<Value, Error> {
        decode_result(&self.next_encoded_result().await?)
    }

    /// Like [`Self::next_result`], without decoding it.
    pub async fn next_encoded_result(&mut self) -> Result<Bytes, Error> {
        let Membership { answers, join_number, .. } =
            self.membership.get_or_insert_with(|| self.client.join_feed(&self.query));
        let result = loop {
            match &*answers.borrow_and_update() {
                Answers { result: Some((_, Ok((digest, _)))), .. } if Some(*digest) == self.digest => {}
                Answers { result: Some((join_count, result)), .. } if join_count >= join_number => {
                    break result.clone();
                }
                Answers { refusal: Some((join_count, error)), .. }
                    if join_count >= join_number && self.digest.is_none() =>
                {
                    break Err(error.clone());
                }
                _ => {}
            }
            answers.changed().await.expect("the membership keeps the sender");
        };
        self.digest = result.as_ref().ok().map(|(digest, _)| *digest);
        self.membership.take_if(|_| result.is_err());
        result.map(|(_, result)| result)
    }

    /// Continues through `client`, as after a rotation of the cluster's certificates.
    pub fn replace_client(&mut self, client: Client) {
        (self.client, self.membership) = (client, None);
    }
}

impl Feed {
    async fn run(self: Arc<Self>) {
        let (mut held, mut retry_delay) = (None::<HeldRequest>, MIN_RETRY_DELAY);
        self.wait_for_join(0).await;
        loop {
            let join_count = self.join_count.load(Ordering::SeqCst);
            let (timeline, request) = (self.query.target.reference.timeline, self.create_request(None));
            // Its future is several times as large as the rest of the feed.
            let result = Box::pin(self.client.send_to_leader(timeline, &request)).await.and_then(convert_response);
            held.iter_mut().for_each(|held| held.is_overtaken = true);
            if result.is_ok() {
                retry_delay = MIN_RETRY_DELAY;
            }
            let Err(error) = self.follow_results(join_count, result, &mut held).await else { continue };
            // The token spreads the retries of different queries.
            let jitter = retry_delay * u32::from(self.query.target.mac[0]) / 512;
            let delay = retry_delay.max(error.get_retry_delay().unwrap_or_default()) + jitter;
            self.answers.send_modify(|answers| answers.refusal = Some((join_count, error)));
            sleep(delay).await;
            retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
        }
    }

    /// Publishes `result` and its successors, until another watch joins or a retryable error occurs.
    async fn follow_results(
        &self,
        join_count: u64,
        mut result: WatchResult,
        held: &mut Option<HeldRequest>,
    ) -> Result<(), Error> {
        loop {
            let digest = match &result {
                Err(error) if error.is_retryable() => return result.map(drop),
                result => result.as_ref().ok().map(|(digest, _)| *digest),
            };
            self.answers.send_modify(|answers| answers.result = Some((join_count, result)));
            result = tokio::select! {
                biased;
                () = self.wait_for_join(join_count) => return Ok(()),
                Some(result) = async { Some(self.wait_for_change(digest?, held).await) } => result,
            };
        }
    }

    /// If this is cancelled, its request stays in `held`. Each joining watch would otherwise leave one with the leader.
    async fn wait_for_change(&self, digest: ResultDigest, held: &mut Option<HeldRequest>) -> WatchResult {
        let interruption = Error::Timeout { id: None, timeout: self.query.timeout };
        loop {
            *held = held.take().filter(|held| held.digest == digest).or_else(|| self.send_held_request(digest));
            let Some(request) = held else { return Err(interruption) };
            let response = tokio::select! {
                biased;
                response = &mut request.response => response.ok(),
                _ = request.monitor.changed() => None,
                () = sleep_until(request.deadline) => None,
            };
            let is_overtaken = held.take().is_some_and(|request| request.is_overtaken);
            match response {
                None | Some(ResponseBody::NotLeader { .. } | ResponseBody::Interrupted { .. }) => {
                    return Err(interruption);
                }
                Some(response) if is_overtaken || response == ResponseBody::Done => {}
                Some(response) => return convert_response(response),
            }
        }
    }

    fn send_held_request(&self, digest: ResultDigest) -> Option<HeldRequest> {
        let leader = self.client.shared.router.get_leader(self.query.target.reference.timeline)?;
        let response = leader.send_request(&self.create_request(Some(digest)))?;
        let (monitor, deadline) = (self.client.monitor_connection(leader), Instant::now() + HOLD_TIMEOUT);
        Some(HeldRequest { digest, response, monitor, deadline, is_overtaken: false })
    }

    async fn wait_for_join(&self, known_join_count: u64) {
        while self.join_count.load(Ordering::SeqCst) == known_join_count {
            self.joined.notified().await;
        }
    }

    fn create_request(&self, known_digest: Option<ResultDigest>) -> RequestBody {
        let Query { target, method, arguments, timeout } = self.query.clone();
        RequestBody::Watch { target, method, arguments, timeout_ms: encode_timeout(timeout), known_digest }
    }
}

fn convert_response(response: ResponseBody) -> WatchResult {
    match response {
        ResponseBody::WatchResult { digest, result } => Ok((digest, result)),
        response => Err(Error::from_response(response)),
    }
}
