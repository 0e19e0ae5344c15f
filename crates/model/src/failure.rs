//! Errors that reach a client.

use std::{fmt::Write, time::Duration};

use serde::{Deserialize, Serialize};

/// Precedes the retry hint, which ends a message so that the layout of [`Failure`] stays that of stored data.
const RETRY_DELAY_PREFIX: &str = "; retry_after_ms=";
/// Ends the cause of a refusal that any method of the target's vat would have received.
const VAT_SCOPE_MARKER: &str = "; scope=vat";

/// The order of the variants is part of the wire and disk formats: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    ApplicationError,
    CounterOutOfBounds,
    InvalidArgument,
    InvalidValue,
    MethodNotAllowed,
    PermissionDenied,
    ReferenceRevoked,
    ObjectDestroyed,
    UnawaitedCall,
    LimitExceeded,
    ReadOnly,
    Cancelled,
    TimelineUnavailable,
    InvalidRequest,
    IdReused,
    InvalidReference,
    Overloaded,
    Timeout,
    /// The transaction aborted, and its original error is no longer retained.
    ErrorExpired,
}

/// Prints the name that the HTTP API uses, such as `counter_out_of_bounds`.
impl std::fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// An error with its cause. `message` and `stack` never contain a token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Failure {
    pub code: ErrorCode,
    pub message: String,
    /// The TypeScript stack trace of an error that arose in application code.
    pub stack: Option<String>,
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), stack: None }
    }

    /// Adds a hint of how long the client should wait before it sends the request again.
    pub fn with_retry_delay(mut self, delay: Duration) -> Self {
        write!(self.message, "{RETRY_DELAY_PREFIX}{}", delay.as_millis()).expect("a string accepts every write");
        self
    }

    /// Marks a refusal with a retry hint as one that does not depend on the method.
    pub fn with_vat_scope(mut self) -> Self {
        let offset = self.message.rfind(RETRY_DELAY_PREFIX).unwrap_or(self.message.len());
        self.message.insert_str(offset, VAT_SCOPE_MARKER);
        self
    }

    pub fn has_vat_scope(&self) -> bool {
        self.message.contains(VAT_SCOPE_MARKER)
    }

    /// Returns how long an overloaded node asks the client to wait.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        let (_, delay_ms) =
            self.message.rsplit_once(RETRY_DELAY_PREFIX).filter(|_| self.code == ErrorCode::Overloaded)?;
        delay_ms.parse::<u32>().ok().map(|delay_ms| Duration::from_millis(delay_ms.into()))
    }
}
