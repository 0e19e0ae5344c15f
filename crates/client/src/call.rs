//! Calls whose id is known before they are sent.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use tokio::time::Instant;
use vatline_model::{
    ErrorCode, Token, TransactionId,
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_value::{Value, validate_transaction_id};

use crate::{
    Client, Error,
    client::{check_request_size, decode_result, encode_timeout},
    delivery::Delivery,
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
    request: RequestBody,
    timeout: Duration,
    /// The number that this call took from the client's session.
    session_number: Option<u64>,
    /// The id is new or was refused. Any other may have an outcome, so the retry budget does not apply to it.
    is_unstarted: bool,
    may_be_proposed: bool,
    is_answered: bool,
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
        let arguments = Value::encode_array(arguments)?;
        check_request_size(method.len() + arguments.len())?;
        let session = &self.shared.session;
        let (id, session_number, acknowledged) = match options.id {
            Some(id) => validate_transaction_id(&id).map(|()| (id, None, Vec::new()))?,
            None => {
                let (number, acknowledged) = session.allocate_number(target.reference.timeline);
                (TransactionId::Numbered { session: session.id, number }, Some(number), acknowledged)
            }
        };
        let call = Call { kind: options.kind, id, target, method: method.to_owned(), arguments, acknowledged };
        let timeout = options.timeout.unwrap_or(self.timeout);
        Ok(PreparedCall {
            client: self.clone(),
            request: RequestBody::TimedCall { call, timeout_ms: encode_timeout(timeout) },
            timeout,
            is_unstarted: session_number.is_some(),
            session_number,
            may_be_proposed: false,
            is_answered: false,
            acknowledged_response: None,
            is_id_revealed: AtomicBool::new(false),
        })
    }
}

impl PreparedCall {
    pub fn id(&self) -> &TransactionId {
        self.is_id_revealed.store(true, Ordering::Relaxed);
        &self.call().id
    }

    /// Sends the call, and repeats it through failovers until it has an answer or the timeout expires.
    ///
    /// `Ok` means committed. It holds `None` if the call had committed earlier and its result has expired. After an
    /// error that [`Error::is_retryable`], call this again. Dropping the future is like a timeout.
    pub async fn send(&mut self) -> Result<Option<Value>, Error> {
        let response = match &self.acknowledged_response {
            Some(response) => response.clone(),
            None => self.fetch_response().await?,
        };
        match response {
            ResponseBody::Committed { result, .. } => result.map(|result| decode_result(&result)).transpose(),
            response => Err(Error::from_response(response)),
        }
    }

    async fn fetch_response(&mut self) -> Result<ResponseBody, Error> {
        let root = self.call().target.reference.timeline;
        let (router, retry_budget) = (&self.client.shared.router, &self.client.shared.retry_budget);
        if self.is_unstarted && !self.may_be_proposed {
            retry_budget.acquire_token(Instant::now().into(), root, &self.call().method)?;
        }
        let answer = Delivery::new(router, root, &self.request, &mut self.may_be_proposed).run(self.timeout).await;
        retry_budget.record_answer(Instant::now().into(), root, &self.call().method, &answer);
        self.is_unstarted |= answer.as_ref().is_err_and(|error| error.get_retry_delay().is_some());
        let response = answer.map_err(|error| match error {
            // The node has the same timeout, and can notice it first.
            Error::Refused(failure) if failure.code == ErrorCode::Timeout => {
                Error::Timeout { id: Some(self.id().clone()), timeout: self.timeout }
            }
            Error::Timeout { timeout, .. } => Error::Timeout { id: Some(self.id().clone()), timeout },
            error => error,
        })?;
        self.may_be_proposed = true;
        self.is_answered = true;
        if let ResponseBody::Committed { is_retained: true, .. } | ResponseBody::Aborted { is_retained: true, .. } =
            response
            && let Some(number) = self.session_number
            && self.call().kind != CallKind::Retained
        {
            self.client.acknowledge_result(root, number);
            self.acknowledged_response = Some(response.clone());
        }
        Ok(response)
    }

    fn call(&self) -> &Call {
        self.request.get_call().expect("prepare_call creates a call")
    }
}

/// Returns to the session what the cluster has not received.
impl Drop for PreparedCall {
    fn drop(&mut self) {
        let (session, root) = (&self.client.shared.session, self.call().target.reference.timeline);
        if !self.is_answered {
            session.queue_acknowledgements(root, &self.call().acknowledged);
        }
        if let Some(number) = self.session_number
            && !self.may_be_proposed
            && !self.is_id_revealed.load(Ordering::Relaxed)
        {
            session.release_number(root, number);
        }
    }
}
