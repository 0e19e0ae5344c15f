//! Errors that reach a client.

use serde::{Deserialize, Serialize};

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
}
