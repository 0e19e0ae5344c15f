//! Drives one operation to its answer, in the ways that real clients do: retries, duplicates and outcome requests.

use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};
use tokio::time::{Instant, sleep};
use vatline_client::{CallKind, CallOptions, Client, TransactionId, format_transaction_id};

use super::{
    Load,
    transport::{Invocation, Reply, request_outcome},
};
use crate::{
    history::{Action, Answer, Exchange, Operation, Request, Transaction, get_time},
    operator::LIVENESS_TIMEOUT,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct OperationDriver<'a> {
    load: &'a Load,
    number: Transaction,
    action: Action,
    invocation: Invocation,
    rng: Mutex<SmallRng>,
    exchanges: Mutex<Vec<Exchange>>,
}

impl<'a> OperationDriver<'a> {
    pub fn new(load: &'a Load, number: Transaction, action: Action, rng: SmallRng) -> Self {
        let invocation = load.build_invocation(number, &action);
        Self { load, number, action, invocation, rng: Mutex::new(rng), exchanges: Mutex::default() }
    }

    pub async fn run_query(self) -> Operation {
        if self.flip_coin(0.3) {
            self.send_http_request(Request::Query, None, REQUEST_TIMEOUT).await;
        } else {
            let (client, Invocation { target, method, arguments }) = (self.choose_client(), &self.invocation);
            let query = async { Reply::from_native_result(client.query(*target, method, arguments).await.map(Some)) };
            self.record_exchange(Request::Query, None, query).await;
        }
        self.finish(None)
    }

    pub async fn run_call(self) -> anyhow::Result<Operation> {
        let mut key = self.flip_coin(0.4).then(|| self.load.allocate_key(self.action.list_accounts()[0]));
        // Some calls time out while they are being committed.
        let has_short_timeout = self.flip_coin(0.04);
        let timeout = if has_short_timeout { self.choose_delay() + Duration::from_millis(1) } else { REQUEST_TIMEOUT };
        if key.is_none() && self.flip_coin(0.05) {
            // The id that the node assigns must then work like a key, on every node and in both protocols.
            let Some(id) = self.send_http_request(Request::Call, None, timeout).await else {
                return Ok(self.finish(None));
            };
            key = Some(TransactionId::Keyed(id));
        }
        let (is_keyed, is_retained) = (key.is_some(), key.is_some() || self.flip_coin(0.2));
        let kind = if is_retained { CallKind::Retained } else { CallKind::Acknowledging };
        let Invocation { target, method, arguments } = &self.invocation;
        let options = CallOptions { id: key, kind, timeout: Some(timeout) };
        let mut call = self.choose_client().prepare_call(*target, method, arguments, options)?;
        let id = call.id().clone();

        let mut send_native_call = async || {
            let send = async { Reply::from_native_result(call.send().await) };
            self.record_exchange(Request::Call, None, send).await;
        };
        let send_first_copy = async {
            if is_keyed && self.flip_coin(0.4) {
                self.send_http_request(Request::Call, Some(&id), timeout).await;
            } else {
                send_native_call().await;
            }
        };
        let race_first_copy = async {
            if self.flip_coin(0.04) {
                sleep(self.choose_delay()).await;
                self.ask_outcome(&id).await;
            } else if is_keyed && self.flip_coin(0.1) {
                self.send_http_request(Request::Call, Some(&id), REQUEST_TIMEOUT).await;
            }
        };
        tokio::join!(send_first_copy, race_first_copy);

        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        while !self.is_decided() && Instant::now() < deadline {
            // A call that is abandoned after its refusals must turn out to be aborted.
            if self.is_refused() && self.flip_coin(0.5) {
                break;
            }
            if has_short_timeout || (!self.is_refused() && self.flip_coin(0.5)) {
                self.ask_outcome(&id).await;
            } else {
                send_native_call().await;
            }
            if !self.is_decided() {
                let exchange_count = self.exchanges.lock().len();
                sleep(RETRY_DELAY * exchange_count.min(20) as u32).await;
            }
        }
        if is_retained && self.is_decided() && self.flip_coin(0.1) {
            sleep(self.choose_delay() * 500).await;
            self.send_http_request(Request::Call, Some(&id), REQUEST_TIMEOUT).await;
        }
        if is_keyed && self.action.is_write() && self.is_committed() && self.flip_coin(0.03) {
            sleep(self.choose_delay() * 500).await;
            self.reuse_key(&id).await;
        }
        Ok(self.finish(Some(&id)))
    }

    /// Sends the call with the transaction number 0, which the checks reject in any account's log.
    async fn reuse_key(&self, id: &TransactionId) {
        let mut invocation = self.invocation.clone();
        invocation.arguments[0] = 0.into();
        let (node_choice, id) = (self.rng.lock().random(), format_transaction_id(id));
        let reply = self.load.http.send_request(node_choice, Request::Call, &invocation, Some(&id), REQUEST_TIMEOUT);
        self.record_exchange(Request::KeyReuse, Some(node_choice), reply).await;
    }

    async fn ask_outcome(&self, id: &TransactionId) {
        if self.flip_coin(0.3) {
            self.send_http_request(Request::Outcome, Some(id), REQUEST_TIMEOUT).await;
        } else {
            let client = self.choose_client();
            self.record_exchange(Request::Outcome, None, request_outcome(&client, self.invocation.target, id)).await;
        }
    }

    /// Returns the id in the response.
    async fn send_http_request(
        &self,
        request: Request,
        id: Option<&TransactionId>,
        timeout: Duration,
    ) -> Option<String> {
        let (node_choice, id) = (self.rng.lock().random(), id.map(format_transaction_id));
        let reply = self.load.http.send_request(node_choice, request, &self.invocation, id.as_deref(), timeout);
        self.record_exchange(request, Some(node_choice), reply).await
    }

    /// Only an HTTP request has a `node_choice`.
    async fn record_exchange(
        &self,
        request: Request,
        node_choice: Option<u32>,
        reply: impl Future<Output = Reply>,
    ) -> Option<String> {
        let start = get_time();
        let Reply { answer, license, id } = reply.await;
        let node = node_choice.map(|node_choice| self.load.http.select_node(node_choice));
        self.exchanges.lock().push(Exchange { request, is_http: node.is_some(), node, start, end: get_time(), answer });
        if let Some(license) = license {
            self.load.licenses.lock()[self.action.list_accounts()[0]].insert(self.number, license);
        }
        id
    }

    fn is_committed(&self) -> bool {
        self.exchanges.lock().iter().any(|exchange| matches!(exchange.answer, Answer::Committed(_)))
    }

    fn is_decided(&self) -> bool {
        self.exchanges.lock().iter().any(|exchange| exchange.answer.is_final())
    }

    fn is_refused(&self) -> bool {
        self.exchanges.lock().iter().all(|exchange| matches!(exchange.answer, Answer::Refused(_)))
    }

    fn flip_coin(&self, probability: f64) -> bool {
        self.rng.lock().random_bool(probability)
    }

    /// Returns about the time of a commit.
    fn choose_delay(&self) -> Duration {
        Duration::from_millis(self.rng.lock().random_range(0..5))
    }

    fn choose_client(&self) -> Client {
        self.load.clients[self.rng.lock().random_range(0..self.load.clients.len())].with_timeout(REQUEST_TIMEOUT)
    }

    fn finish(self, id: Option<&TransactionId>) -> Operation {
        let (id, exchanges) = (id.map(format_transaction_id), self.exchanges.into_inner());
        Operation { number: self.number, action: self.action, id, exchanges }
    }
}
