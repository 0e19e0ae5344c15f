//! Calls with idempotency keys, by which a repeated command finds what its earlier runs have done.

use std::time::{Duration, Instant};

use anyhow::bail;
use tokio::time::sleep;
use vatline_client::{CallOptions, Client, Error, ErrorCode, Failure, Outcome, Token, TransactionId, Value};
use vatline_model::OBJECT_SCOPED_KEY_PREFIX;

/// How long one call is repeated before the command gives up.
pub const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
pub const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct KeyedCalls {
    pub client: Client,
    pub target: Token,
    pub key_prefix: String,
    /// The method of the calls that only store a value. It starts with `_`, so no class can have it.
    pub marker_method: &'static str,
}

impl KeyedCalls {
    /// Returns false if `key_prefix` was first used with another revision of the target's reference, whose keys are out of reach.
    pub async fn bind_to_reference(&self) -> anyhow::Result<bool> {
        // A replaced reference must not take the marker of all revisions.
        if let Some(failure) = self.send_call("reference", self.marker_method, Value::Undefined).await?
            && failure.code == ErrorCode::ReferenceRevoked
        {
            bail!(failure);
        }
        let revision_digest = blake3::hash(&self.target.reference.encode_facet());
        self.store_value(format!("{OBJECT_SCOPED_KEY_PREFIX}{}", self.key_prefix), revision_digest.to_string()).await
    }

    /// Returns false if `name` already has another value.
    pub async fn store_marker(&self, name: &str, value: String) -> anyhow::Result<bool> {
        self.store_value(format!("{}/{name}", self.key_prefix), value).await
    }

    /// An aborted call keeps the digest of its arguments, like any other.
    async fn store_value(&self, key: String, value: String) -> anyhow::Result<bool> {
        let failure = self.send_with_key(key, self.marker_method, value.as_str().into()).await?;
        Ok(failure.is_none_or(|failure| failure.code != ErrorCode::IdReused))
    }

    /// Repeats a call until it has committed, or else returns the reason why it never will.
    pub async fn send_call(&self, name: &str, method: &str, argument: Value) -> anyhow::Result<Option<Failure>> {
        self.send_with_key(format!("{}/{name}", self.key_prefix), method, argument).await
    }

    async fn send_with_key(&self, key: String, method: &str, argument: Value) -> anyhow::Result<Option<Failure>> {
        let id = TransactionId::Keyed(key);
        let options = CallOptions { id: Some(id.clone()), ..CallOptions::default() };
        let mut call = match self.client.prepare_call(self.target, method, &[argument], options) {
            Err(Error::Refused(failure)) => return Ok(Some(failure)),
            call => call?,
        };
        let start_time = Instant::now();
        loop {
            let error = match call.send_encoded().await {
                Ok(_) => return Ok(None),
                Err(Error::Aborted(failure) | Error::Refused(failure @ Failure { code: ErrorCode::IdReused, .. })) => {
                    return Ok(Some(failure));
                }
                // An earlier copy may have committed. If only the argument is at fault, the outcome request succeeds.
                Err(Error::Refused(failure) | Error::Unresolved(failure)) if can_argument_cause(failure.code) => {
                    match self.client.get_outcome(self.target, &id).await {
                        Ok(outcome) => return Ok((outcome == Outcome::Aborted).then_some(failure)),
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            if !error.is_retryable() || start_time.elapsed() >= OUTAGE_TIMEOUT {
                bail!(error);
            }
            sleep(error.get_retry_delay().unwrap_or(RETRY_DELAY)).await;
        }
    }
}

fn can_argument_cause(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::InvalidReference | ErrorCode::InvalidValue | ErrorCode::LimitExceeded)
}
