//! Errors that reach a client.

use std::{fmt::Write, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Precedes the retry hint, which ends a message so that the layout of [`Failure`] stays that of stored data.
const RETRY_DELAY_PREFIX: &str = "; retry_after_ms=";
const SCOPE_PREFIX: &str = "; scope=";
const UNRESOLVED_SUFFIX: &str = "; an earlier copy of the call may have committed";

/// The requests that a client should limit after a refusal with a retry hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum OverloadScope {
    /// Those for the same method in the same vat. Refusing them costs the node little.
    #[default]
    Method,
    /// Those for a vat whose cheap calls take much of the node.
    Vat,
    /// Those for every vat that the node leads, because the cheap calls of many overload it.
    Node,
}

impl OverloadScope {
    pub const ALL: [Self; 3] = [Self::Method, Self::Vat, Self::Node];

    fn get_name(self) -> &'static str {
        match self {
            Self::Method => "method",
            Self::Vat => "vat",
            Self::Node => "node",
        }
    }
}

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
    /// A cursor is older than the record.
    RecordExpired,
}

/// Prints the name that the HTTP API uses, such as `counter_out_of_bounds`.
impl std::fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// An error with its cause. No part of it contains a token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
#[serde(remote = "Self")]
pub struct Failure {
    pub code: ErrorCode,
    pub message: String,
    /// The TypeScript stack trace of an error that arose in application code.
    pub stack: Option<String>,
    /// Present if the application threw an error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thrown: Option<Box<ThrownError>>,
}

/// What tells one `application_error` from another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ThrownError {
    /// Such as `SoldOutError` or `TypeError`.
    pub name: String,
    /// The error's `data` property, as an encoded value.
    pub data: Option<Bytes>,
}

/// What follows the code and the message in postcard. The first two variants have the layout of `Option<String>`, which
/// is what version 1 of the client protocol and of the stored rows has here.
#[derive(Serialize, Deserialize)]
enum Details<Text, Thrown> {
    None,
    Stack(Text),
    Thrown(Option<Text>, Thrown),
}

impl Serialize for Failure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let details = match (self.stack.as_ref(), &self.thrown) {
            (None, None) => Details::None,
            (Some(stack), None) => Details::Stack(stack),
            (stack, Some(thrown)) => Details::Thrown(stack, thrown),
        };
        (self.code, &self.message, details).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Failure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (code, message, details) = Deserialize::deserialize(deserializer)?;
        let (stack, thrown) = match details {
            Details::None => (None, None),
            Details::Stack(stack) => (Some(stack), None),
            Details::Thrown(stack, thrown) => (stack, Some(thrown)),
        };
        Ok(Self { code, message, stack, thrown })
    }
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), stack: None, thrown: None }
    }

    /// Adds a hint of how long the client should wait before it sends the request again.
    pub fn with_retry_delay(mut self, delay: Duration) -> Self {
        write!(self.message, "{RETRY_DELAY_PREFIX}{}", delay.as_millis()).expect("a string accepts every write");
        self
    }

    /// Marks the refusal of a call whose token the cluster may have accepted before.
    pub fn mark_unresolved(&mut self) {
        self.message += UNRESOLVED_SUFFIX;
    }

    /// Returns true for the refusal of a token or a credential that the cluster may have accepted before.
    pub fn may_follow_rotation(&self) -> bool {
        self.code == ErrorCode::PermissionDenied || self.message.ends_with(UNRESOLVED_SUFFIX)
    }

    /// Names the scope of a refusal, before its retry hint.
    pub fn with_scope(mut self, scope: OverloadScope) -> Self {
        let offset = self.message.rfind(RETRY_DELAY_PREFIX).unwrap_or(self.message.len());
        self.message.insert_str(offset, scope.get_name());
        self.message.insert_str(offset, SCOPE_PREFIX);
        self
    }

    pub fn get_scope(&self) -> OverloadScope {
        let suffix = self.message.rsplit_once(SCOPE_PREFIX).map_or("", |(_, suffix)| suffix);
        OverloadScope::ALL.into_iter().find(|scope| suffix.starts_with(scope.get_name())).unwrap_or_default()
    }

    /// Returns how long an overloaded node asks the client to wait.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        let (_, delay_ms) =
            self.message.rsplit_once(RETRY_DELAY_PREFIX).filter(|_| self.code == ErrorCode::Overloaded)?;
        delay_ms.parse::<u32>().ok().map(|delay_ms| Duration::from_millis(delay_ms.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_match_fixtures() {
        let plain = Failure::new(ErrorCode::ApplicationError, "m");
        let traced = Failure { stack: Some("s".into()), ..plain.clone() };
        let error = ThrownError { name: "n".into(), data: Some(Bytes::from_static(b"\x81")) };
        let thrown = Failure { thrown: Some(error.into()), ..traced.clone() };
        for (failure, encoded) in [
            (plain, &b"\0\x01m\0"[..]),
            (traced, b"\0\x01m\x01\x01s"),
            (thrown, b"\0\x01m\x02\x01\x01s\x01n\x01\x01\x81"),
        ] {
            assert_eq!(postcard::to_stdvec(&failure).unwrap(), encoded);
            assert_eq!(postcard::from_bytes(encoded), Ok(failure));
        }
    }
}
