//! Live queries.
//!
//! Equal watches of a client share one **feed**, a task that keeps one request with the leader. A request without the digest of a
//! result is answered promptly, so it finds the leader as a query does. One with it is held, and goes only to that leader.
//!
//! # Invariants
//! - A feed publishes only the answer to a request that it sent after its previous value had arrived.
//! - The first value of a watch answers a request that was sent after the watch had joined its feed.

mod answers;
mod budget;

use std::{
    collections::HashMap,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, watch},
    task::AbortHandle,
    time::{Instant, sleep, sleep_until, timeout},
};
use vatline_model::{
    ErrorCode, NodeId, Token,
    client::{MAX_WATCH_HOLD_TIME, RequestBody, ResponseBody, ResultDigest},
};
use vatline_value::Value;

use self::answers::{Answers, Refusal};
pub use self::budget::{BytePool, ResultBudget};
use crate::{
    Client, Error,
    client::{check_request_size, decode_result, encode_timeout},
    connection::{Connection, PendingResponse},
};

/// How long a feed that has had a value first waits for an answer, before it takes the request for lost.
const MIN_ANSWER_TIMEOUT: Duration = MAX_WATCH_HOLD_TIME.saturating_add(Duration::from_secs(5));
/// Each expiry multiplies that time by this. On a slow link, a repeat only queues another answer behind the abandoned one.
const ANSWER_TIMEOUT_FACTOR: u32 = 4;
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A result that a watch has not taken for this long leaves its budget to the feeds that lack room.
const EVICTION_DELAY: Duration = Duration::from_secs(2);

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
    /// By node and first hop. Each is dropped when the node stops answering on that path, or another path replaces it.
    monitors: Mutex<HashMap<(NodeId, NodeId), watch::Sender<()>>>,
}

type WatchResult = Result<(ResultDigest, Bytes), Error>;

struct Feed {
    client: Client,
    query: Query,
    join_count: AtomicU64,
    joined: Notify,
    answers: watch::Sender<Answers>,
    /// See [`WatchOptions::is_resumed`].
    is_resumed: AtomicBool,
    /// A watch waits for a result that was dropped, so the next request reserves room for it.
    needs_reservation: AtomicBool,
    result_budget: Option<Arc<ResultBudget>>,
    answer_timeout: Mutex<Duration>,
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
    seen_version: u64,
    /// While a dropped result is fetched again: the `join_count` of that request, and its share of [`WatchOptions::refetch_pool`].
    refetch: Option<(u64, Option<OwnedSemaphorePermit>)>,
    handle: Arc<FeedHandle>,
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.handle.feed.update_silently(|answers| answers.remove_member(&mut self.seen_version));
    }
}

/// What a node's HTTP API needs of its watches.
#[derive(Clone, Default)]
pub struct WatchOptions {
    /// The reader may have had a value, so a leader without room for new watches still answers.
    pub is_resumed: bool,
    /// A later result fails with a retryable error when the timeline has been unavailable for this long.
    pub outage_timeout: Option<Duration>,
    /// Equal watches use that of the first.
    pub result_budget: Option<Arc<ResultBudget>>,
    /// Bounds the dropped results that the watches of one reader fetch again at a time.
    pub refetch_pool: Option<Arc<BytePool>>,
}

/// The results of a live query. Drop it to end the query.
pub struct Watch {
    client: Client,
    query: Query,
    options: WatchOptions,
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
        Ok(Watch { client: self.clone(), query, options: WatchOptions::default(), membership: None, digest: None })
    }

    fn join_feed(&self, query: &Query, options: &WatchOptions) -> Membership {
        let mut feeds = self.shared.feeds.by_query.lock();
        let handle = feeds.get(query).and_then(Weak::upgrade).unwrap_or_else(|| {
            let feed = Arc::new(Feed {
                client: self.with_timeout(query.timeout),
                query: query.clone(),
                join_count: AtomicU64::new(0),
                joined: Notify::new(),
                answers: watch::Sender::default(),
                is_resumed: AtomicBool::new(false),
                needs_reservation: AtomicBool::new(false),
                result_budget: options.result_budget.clone(),
                answer_timeout: Mutex::new(MIN_ANSWER_TIMEOUT),
            });
            let handle = Arc::new(FeedHandle { task: tokio::spawn(feed.clone().run()).abort_handle(), feed });
            feeds.insert(query.clone(), Arc::downgrade(&handle));
            handle
        });
        handle.feed.is_resumed.fetch_or(options.is_resumed, Ordering::SeqCst);
        let seen_version = handle.feed.update_silently(Answers::add_member);
        let join_number = handle.feed.request_fresh_result();
        Membership { answers: handle.feed.answers.subscribe(), join_number, seen_version, refetch: None, handle }
    }

    /// Returns a channel that closes when `connection` no longer uses `first_hop`. One task checks that for all held requests.
    fn monitor_connection(&self, connection: Arc<Connection>, first_hop: NodeId) -> watch::Receiver<()> {
        let mut monitors = self.shared.feeds.monitors.lock();
        let path = (connection.node, first_hop);
        let sender = monitors.entry(path).or_insert_with(|| {
            let shared = self.shared.clone();
            tokio::spawn(async move {
                loop {
                    sleep(CONNECTION_CHECK_INTERVAL).await;
                    let mut monitors = shared.feeds.monitors.lock();
                    if connection.get_first_hop() != Some(first_hop) || monitors[&path].is_closed() {
                        return drop(monitors.remove(&path));
                    }
                }
            });
            watch::Sender::new(())
        });
        sender.subscribe()
    }
}

impl Watch {
    #[doc(hidden)]
    #[must_use]
    pub fn with_options(self, options: WatchOptions) -> Self {
        Self { options, ..self }
    }

    /// Waits for a result that differs from the last one. It is one snapshot, and never older than the last.
    ///
    /// The first result is as fresh as a query, and fails like one. Later ones wait out every retryable error. After an error, the
    /// next call starts over. It is cancel-safe.
    pub async fn next_result(&mut self) -> Result<Value, Error> {
        decode_result(&self.next_encoded_result().await?)
    }

    /// Like [`Self::next_result`], without decoding it.
    pub async fn next_encoded_result(&mut self) -> Result<Bytes, Error> {
        let Membership { answers: receiver, join_number, seen_version, refetch, handle } =
            self.membership.get_or_insert_with(|| self.client.join_feed(&self.query, &self.options));
        let outage_timeout = self.options.outage_timeout.unwrap_or(Duration::MAX);
        let result = loop {
            receiver.mark_unchanged();
            let mut dropped_bytes = None;
            let result = handle.feed.update_silently(|answers| {
                refetch.take_if(|(join_count, _)| answers.get_join_count() >= *join_count);
                let result = match (&answers.result, &answers.contents) {
                    (Some((_, Ok(digest))), _) if Some(*digest) == self.digest => None,
                    (Some((join_count, _)), _) if join_count < join_number => None,
                    (Some((_, Ok(digest))), Some((contents, _))) => Some(Ok((*digest, contents.clone()))),
                    (Some((_, Ok(_))), None) => {
                        // After a refusal, the feed repeats its request anyway.
                        dropped_bytes =
                            (refetch.is_none() && answers.refusal.is_none()).then_some(answers.result_bytes);
                        None
                    }
                    (Some((_, Err(error))), _) => Some(Err(error.clone())),
                    (None, _) => None,
                };
                answers.mark_seen(seen_version);
                let refusal = answers.refusal.as_ref().filter(|refusal| match self.digest {
                    None => refusal.join_count >= *join_number,
                    Some(_) => refusal.outage_duration >= outage_timeout,
                });
                result.or_else(|| refusal.map(|refusal| Err(refusal.error.clone())))
            });
            if let Some(result) = result {
                break result;
            }
            let reserve_refetch = async {
                let byte_count = dropped_bytes?;
                let Some(pool) = &self.options.refetch_pool else { return Some(None) };
                Some(Some(pool.reserve_bytes(byte_count).await))
            };
            tokio::select! {
                biased;
                Some(permit) = reserve_refetch => {
                    handle.feed.needs_reservation.store(true, Ordering::SeqCst);
                    *refetch = Some((handle.feed.request_fresh_result(), permit));
                }
                change = receiver.changed() => change.expect("the membership keeps the sender"),
            }
        };
        *refetch = None;
        self.options.is_resumed |= result.is_ok();
        self.digest = result.as_ref().ok().map(|(digest, _)| *digest);
        self.membership.take_if(|_| result.is_err());
        result.map(|(_, result)| result)
    }

    /// Continues through `client`, as after a rotation of the cluster's certificates.
    pub fn replace_client(&mut self, client: Client) {
        (self.client, self.membership) = (client, None);
    }
}

/// Why a feed sends a request that is answered promptly.
enum Restart {
    Joined,
    Failed(Error),
}

impl Feed {
    async fn run(self: Arc<Self>) {
        tokio::join!(self.send_requests(), self.evict_unread_results());
    }

    async fn send_requests(&self) {
        let (mut held, mut retry_delay) = (None::<HeldRequest>, MIN_RETRY_DELAY);
        let mut outage_start = None::<Instant>;
        self.wait_for_join(0).await;
        loop {
            let reserved = self.reserve_dropped_result(&mut held).await;
            let join_count = self.join_count.load(Ordering::SeqCst);
            // Its future is several times as large as the rest of the feed.
            let result = Box::pin(self.fetch_result()).await;
            held.iter_mut().for_each(|held| held.is_overtaken = true);
            if result.is_ok() {
                (retry_delay, outage_start) = (MIN_RETRY_DELAY, None);
                self.is_resumed.store(true, Ordering::SeqCst);
            }
            let error = match self.follow_results(join_count, result, &mut held, reserved).await {
                Restart::Joined => continue,
                Restart::Failed(error) => error,
            };
            // A timeout can be the effect of load, which a client that changes its node would only add to.
            let outage_duration = match error.code() {
                ErrorCode::TimelineUnavailable => outage_start.get_or_insert_with(Instant::now).elapsed(),
                _ => Duration::ZERO,
            };
            // The token spreads the retries of different queries.
            let jitter = retry_delay * u32::from(self.query.target.mac[0]) / 512;
            let delay = retry_delay.max(error.get_retry_delay().unwrap_or_default()) + jitter;
            self.answers.send_modify(|answers| answers.refusal = Some(Refusal { join_count, error, outage_duration }));
            sleep(delay).await;
            retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
        }
    }

    /// Sends a request that is answered promptly. A feed that has had a value also takes a late answer.
    async fn fetch_result(&self) -> WatchResult {
        let timeline = self.query.target.reference.timeline;
        if !self.is_resumed.load(Ordering::SeqCst) {
            return convert_response(self.client.send_to_leader(timeline, &self.create_request(None)).await?);
        }
        let client = self.client.with_timeout(self.query.timeout.max(*self.answer_timeout.lock()));
        let request = self.create_request(Some(ResultDigest::UNKNOWN));
        let response = self.wait_beyond_timeout(client.send_to_leader(timeline, &request)).await;
        if let Err(Error::Timeout { .. }) = response {
            self.extend_answer_timeout();
        }
        convert_response(response?)
    }

    fn extend_answer_timeout(&self) {
        let answer_timeout = &mut *self.answer_timeout.lock();
        *answer_timeout = MAX_ANSWER_TIMEOUT.min(*answer_timeout * ANSWER_TIMEOUT_FACTOR);
    }

    /// While `future` is pending, first values fail after the query's timeout.
    async fn wait_beyond_timeout<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let join_count = self.join_count.load(Ordering::SeqCst);
            if let Ok(output) = timeout(self.query.timeout.max(MIN_RETRY_DELAY), &mut future).await {
                return output;
            }
            let error = Error::Timeout { id: None, timeout: self.query.timeout };
            let refusal = Refusal { join_count, error, outage_duration: Duration::ZERO };
            self.answers.send_modify(|answers| answers.refusal = Some(refusal));
        }
    }

    /// Waits for room if a watch has asked for a dropped result.
    async fn reserve_dropped_result(&self, held: &mut Option<HeldRequest>) -> Option<OwnedSemaphorePermit> {
        let budget = self.result_budget.as_ref().filter(|_| self.needs_reservation.swap(false, Ordering::SeqCst))?;
        let byte_count = self.update_silently(|answers| answers.contents.is_none().then_some(answers.result_bytes))?;
        let mut reservation = pin!(budget.reserve_bytes(byte_count));
        if let Ok(permit) = timeout(Duration::ZERO, &mut reservation).await {
            return Some(permit);
        }
        // Its answer would wait outside the budget.
        *held = None;
        Some(self.wait_beyond_timeout(reservation).await)
    }

    /// Publishes `result` and its successors.
    async fn follow_results(
        &self,
        join_count: u64,
        mut result: WatchResult,
        held: &mut Option<HeldRequest>,
        mut reserved: Option<OwnedSemaphorePermit>,
    ) -> Restart {
        loop {
            let digest = match &result {
                Err(error) if error.is_retryable() => return Restart::Failed(error.clone()),
                Err(_) => None,
                Ok((digest, _)) => Some(*digest),
            };
            *self.answer_timeout.lock() = MIN_ANSWER_TIMEOUT;
            // Nodes of different releases can give one result different digests, so watches compare those of the client.
            let answer = result.map(|(_, contents)| (compute_digest(&contents), contents));
            let budget = self.result_budget.as_deref();
            self.answers.send_modify(|answers| answers.publish_result(join_count, answer, budget, reserved.take()));
            result = tokio::select! {
                biased;
                () = self.wait_for_join(join_count) => return Restart::Joined,
                Some(result) = async { Some(self.wait_for_change(digest?, held).await) } => result,
            };
        }
    }

    /// Keeps a slow reader from blocking the budget. Its watch asks for a fresh result when it is read.
    async fn evict_unread_results(&self) {
        let Some(budget) = &self.result_budget else { return };
        let mut receiver = self.answers.subscribe();
        loop {
            let version =
                receiver.wait_for(Answers::uses_budget).await.expect("the feed keeps the sender").first_unread_version;
            let drop_count = budget.get_drop_count();
            sleep(EVICTION_DELAY).await;
            self.update_silently(|answers| {
                answers
                    .contents
                    .take_if(|_| answers.first_unread_version == version && budget.is_contended(drop_count));
            });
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
                () = sleep_until(request.deadline) => {
                    self.extend_answer_timeout();
                    None
                }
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
        let first_hop = leader.get_first_hop()?;
        let response = leader.send_request(&self.create_request(Some(digest)))?;
        let deadline = Instant::now() + *self.answer_timeout.lock();
        let monitor = self.client.monitor_connection(leader, first_hop);
        Some(HeldRequest { digest, response, monitor, deadline, is_overtaken: false })
    }

    /// Returns the lowest `join_count` of an answer whose request is sent from now on.
    fn request_fresh_result(&self) -> u64 {
        let join_number = self.join_count.fetch_add(1, Ordering::SeqCst) + 1;
        self.joined.notify_one();
        join_number
    }

    /// Wakes no watch.
    fn update_silently<T>(&self, update: impl FnOnce(&mut Answers) -> T) -> T {
        let mut output = None;
        self.answers.send_if_modified(|answers| {
            output = Some(update(answers));
            false
        });
        output.expect("the update has run")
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

fn compute_digest(contents: &[u8]) -> ResultDigest {
    ResultDigest(*blake3::hash(contents).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn convert_response(response: ResponseBody) -> WatchResult {
    match response {
        ResponseBody::WatchResult { digest, result } => Ok((digest, result)),
        response => Err(Error::from_response(response)),
    }
}
