//! Calls whose id is known before they are sent.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;
use vatline_model::{
    ErrorCode, Token, TransactionId,
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_value::{SEALED_ID_PREFIX, Value, validate_transaction_id};

use crate::{
    Client, Error,
    client::{check_request_size, decode_result},
    delivery::Delivery,
    error::is_transient,
    progress::CallProgress,
    retry_budget::BudgetKey,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallOptions {
    /// The caller's idempotency key, or the id of an earlier call that is repeated. The default is the next number of
    /// the client's session, which costs the cluster less than a key.
    pub id: Option<TransactionId>,
    /// The default, [`CallKind::Acknowledging`], lets the cluster drop the result once this client has it. With
    /// [`CallKind::Retained`] or a key, any process can repeat the call for 24 hours and get the result.
    pub kind: CallKind,
    /// The limit of each [`PreparedCall::send`]. The default is the client's timeout.
    pub timeout: Option<Duration>,
}

impl Default for CallOptions {
    fn default() -> Self {
        Self { id: None, kind: CallKind::Acknowledging, timeout: None }
    }
}

/// A call with a fixed id. However often it is sent, it takes effect at most once.
pub struct PreparedCall {
    client: Client,
    /// Each [`Self::send`] sets its id, and each copy gets a deadline.
    request: RequestBody,
    timeout: Duration,
    /// A number of the session is held only while it is revealed or a node may have it. Calls that wait to be sent
    /// again would otherwise split the runs that the root stores.
    id: OnceLock<TransactionId>,
    is_numbered_by_session: bool,
    /// The id is new or was refused. Any other may have an outcome.
    is_unstarted: bool,
    progress: Arc<CallProgress>,
    is_answered: bool,
    is_token_refusal_final: bool,
    /// The cluster drops an acknowledged result, and would answer a repeat as if it had been `undefined`.
    acknowledged_response: Option<ResponseBody>,
    is_id_revealed: AtomicBool,
}

impl Client {
    /// Creates a call without sending it.
    ///
    /// ```no_run
    /// # use vatline_client::*;
    /// # async fn run(client: Client, right: Token, buyer: Token) -> Result<(), Error> {
    /// let mut call = client.prepare_call(right, "purchase", &[buyer.into()], CallOptions::default())?;
    /// // Store this first: after a crash, `parse_transaction_id` and `get_outcome` tell what happened.
    /// println!("{}", format_transaction_id(call.id()));
    /// match call.send().await {
    ///     Ok(license) => println!("committed: {license:?}"),
    ///     Err(Error::Timeout { .. }) => println!("{:?}", client.get_outcome(right, call.id()).await?),
    ///     Err(error) => return Err(error),
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn prepare_call(
        &self,
        target: Token,
        method: &str,
        arguments: &[Value],
        options: CallOptions,
    ) -> Result<PreparedCall, Error> {
        self.prepare_encoded_call(target, method, Value::encode_array(arguments)?, options)
    }

    /// Like [`Self::prepare_call`], with an encoded array of `arguments`.
    pub fn prepare_encoded_call(
        &self,
        target: Token,
        method: &str,
        arguments: Bytes,
        mut options: CallOptions,
    ) -> Result<PreparedCall, Error> {
        check_request_size(method.len() + arguments.len())?;
        options.id.iter().try_for_each(validate_transaction_id)?;
        let progress = match &options.id {
            Some(TransactionId::Keyed(key)) => self.shared.sent_keys.get_progress(&target.reference, key),
            _ => Arc::default(),
        };
        if matches!(&options.id, Some(TransactionId::Keyed(key)) if key.starts_with(SEALED_ID_PREFIX)) {
            // A gateway has sent the call under the numbered id that the key stands for.
            progress.mark_proposed();
        }
        if let Some(TransactionId::Numbered { .. }) = options.id {
            // The id is that of an earlier call. Its owner may have sent it, and acknowledged its result.
            progress.mark_proposed();
            if options.kind == CallKind::Acknowledging {
                options.kind = CallKind::Retained;
            }
        }
        let (id, acknowledged) = (TransactionId::Keyed(String::new()), Vec::new());
        let call = Call { kind: options.kind, id, target, method: method.to_owned(), arguments, acknowledged };
        let timeout = options.timeout.unwrap_or(self.timeout);
        Ok(PreparedCall {
            client: self.clone(),
            request: RequestBody::Call(call),
            timeout,
            is_unstarted: options.id.is_none(),
            is_numbered_by_session: options.id.is_none(),
            id: options.id.map(OnceLock::from).unwrap_or_default(),
            progress,
            is_answered: false,
            is_token_refusal_final: false,
            acknowledged_response: None,
            is_id_revealed: AtomicBool::new(false),
        })
    }
}

impl PreparedCall {
    pub fn id(&self) -> &TransactionId {
        self.is_id_revealed.store(true, Ordering::Relaxed);
        self.allocate_id()
    }

    /// Declares that no process has sent its numbered id, so that it can be refused like a new call.
    pub fn mark_first_copy(&mut self) {
        if let Some(TransactionId::Numbered { .. }) = self.id.get() {
            (self.progress, self.is_unstarted) = (Arc::default(), true);
        }
    }

    /// Makes a call with the numbered id of another process end with [`Error::Unresolved`] at an overload, an outage or the
    /// refusal of a token, like one with a key. Otherwise it is repeated until its timeout.
    pub fn end_at_refusal(&mut self) {
        if let Some(TransactionId::Numbered { .. }) = self.id.get() {
            (self.progress, self.is_token_refusal_final) = (Arc::default(), true);
        }
    }

    /// Sends the call, and repeats it through failovers until it has an answer or the timeout expires.
    ///
    /// `Ok` means committed. It holds `None` if the call had committed earlier and its result has expired. After an
    /// error that [`Error::is_retryable`], call this again. Dropping the future is like a timeout.
    pub async fn send(&mut self) -> Result<Option<Value>, Error> {
        self.send_encoded().await?.map(|result| decode_result(&result)).transpose()
    }

    /// Like [`Self::send`], without decoding the result.
    pub async fn send_encoded(&mut self) -> Result<Option<Bytes>, Error> {
        let response = match &self.acknowledged_response {
            Some(response) => response.clone(),
            None => self.fetch_response().await?,
        };
        match response {
            ResponseBody::Committed { result, .. } => Ok(result),
            response => Err(Error::from_response(response)),
        }
    }

    async fn fetch_response(&mut self) -> Result<ResponseBody, Error> {
        let root = self.call().target.reference.timeline;
        let answer = self.deliver_request().await;
        if answer.as_ref().is_err_and(|error| error.code() != ErrorCode::Timeout) {
            self.release_unused_number();
        }
        let response = answer.map_err(|error| match error {
            // Another process may have sent an id that the caller chose, and its copy may be running or in transit.
            Error::Refused(failure)
                if (is_transient(&failure) || failure.may_follow_rotation()) && !self.is_numbered_by_session =>
            {
                Error::Unresolved(failure)
            }
            Error::Timeout { timeout, .. } => Error::Timeout { id: Some(self.id().clone()), timeout },
            error => error,
        })?;
        self.progress.mark_answered();
        self.is_answered = true;
        if let ResponseBody::Committed { is_retained: true, .. } | ResponseBody::Aborted { is_retained: true, .. } =
            response
            && let Some(number) = self.get_session_number()
            && self.call().kind != CallKind::Retained
        {
            self.client.acknowledge_result(root, number);
            self.acknowledged_response = Some(response.clone());
        }
        Ok(response)
    }

    async fn deliver_request(&mut self) -> Result<ResponseBody, Error> {
        let (shared, timeline) = (&*self.client.shared, self.call().target.reference.timeline);
        let find_leader = &|timeline| shared.find_leader(timeline);
        let (is_repeat, may_be_repeat) = (self.progress.may_have_effect(), !self.is_unstarted);
        if !is_repeat {
            let key = BudgetKey { timeline, method: &self.call().method, may_be_repeat, find_leader };
            shared.retry_budget.acquire_token(Instant::now().into(), &key)?;
        }
        let id = self.allocate_id().clone();
        let RequestBody::Call(call) = &mut self.request else { unreachable!("prepare_call creates one") };
        call.id = id;
        if self.is_numbered_by_session && !self.is_answered {
            shared.session.drain_acknowledgements(timeline, &mut call.acknowledged);
        }
        let mut delivery = Delivery::new(&shared.router, timeline, &self.request, &self.progress);
        delivery.is_token_refusal_final = self.is_token_refusal_final;
        let answer = delivery.run(self.timeout).await;
        if !is_repeat && answer.as_ref().is_err_and(|error| error.get_retry_delay().is_some()) {
            self.is_unstarted = true;
        }
        let key = BudgetKey { timeline, method: &self.call().method, may_be_repeat, find_leader };
        shared.retry_budget.record_result(Instant::now().into(), &key, answer.as_ref().err());
        answer
    }

    fn allocate_id(&self) -> &TransactionId {
        let (session, root) = (&self.client.shared.session, self.call().target.reference.timeline);
        self.id.get_or_init(|| TransactionId::Numbered { session: session.id, number: session.allocate_number(root) })
    }

    fn get_session_number(&self) -> Option<u64> {
        match self.id.get() {
            Some(&TransactionId::Numbered { number, .. }) if self.is_numbered_by_session => Some(number),
            _ => None,
        }
    }

    fn release_unused_number(&mut self) {
        if let Some(number) = self.get_session_number()
            && !self.progress.may_have_effect()
            && !self.is_id_revealed.load(Ordering::Relaxed)
        {
            self.id.take();
            self.client.shared.session.release_number(self.call().target.reference.timeline, number);
        }
    }

    fn call(&self) -> &Call {
        self.request.get_call().expect("prepare_call creates a call")
    }
}

/// Returns to the session what the cluster has not received.
impl Drop for PreparedCall {
    fn drop(&mut self) {
        if !self.is_answered {
            let Call { target, acknowledged, .. } = self.call();
            self.client.shared.session.queue_acknowledgements(target.reference.timeline, acknowledged);
        }
        self.release_unused_number();
    }
}
