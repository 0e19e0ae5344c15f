//! Errors of requests, grouped by what the caller does next.

use std::time::Duration;

use vatline_model::{ErrorCode, Failure, TransactionId, client::ResponseBody};
use vatline_value::{ValueError, redact_tokens};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The transaction or query failed and had no effect. This is final for a call's id.
    #[error("aborted: {0}")]
    Aborted(Failure),
    /// The request started nothing, nor did another call of this client with its id. If [`Error::is_retryable`], send it
    /// again later with the same id.
    #[error("refused: {0}")]
    Refused(Failure),
    /// The request started nothing, but it has the caller's key. If another process has sent that key, the call
    /// may commit: send it again later, or ask for its outcome. Unless [`Error::is_retryable`], both need the current tokens
    /// and credential.
    #[error("unresolved: {0}; an earlier request with the same id may commit")]
    Unresolved(Failure),
    /// No final answer arrived. A call, which has an `id`, may commit: send it again or ask for its outcome.
    #[error("no answer within timeout={timeout:?}{}", describe_id(id.as_ref()))]
    Timeout { id: Option<TransactionId>, timeout: Duration },
    /// A node's response violates the protocol. The request may have taken effect, as after a timeout.
    #[error("invalid response: {cause}")]
    InvalidResponse { cause: String },
}

impl Error {
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::Aborted(failure) | Self::Refused(failure) | Self::Unresolved(failure) => failure.code,
            Self::Timeout { .. } | Self::InvalidResponse { .. } => ErrorCode::Timeout,
        }
    }

    /// Returns true if the same request, with the same id, can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(failure) => is_transient(failure),
            Self::Unresolved(failure) => !failure.may_follow_rotation(),
            Self::Timeout { .. } => true,
            Self::Aborted(_) | Self::InvalidResponse { .. } => false,
        }
    }

    /// Returns how long an overloaded node asks the caller to wait before it sends the request again.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        if let Self::Refused(failure) | Self::Unresolved(failure) = self { failure.get_retry_delay() } else { None }
    }

    pub(crate) fn from_invalid_response(cause: impl ToString) -> Self {
        Self::InvalidResponse { cause: cause.to_string() }
    }

    /// Converts a response that is not the success of its request. It is not printed, since it can hold tokens.
    pub(crate) fn from_response(response: ResponseBody) -> Self {
        match response {
            ResponseBody::Aborted { failure, .. } => Self::Aborted(failure),
            ResponseBody::Refused(failure) => Self::Refused(failure),
            _ => Self::from_invalid_response("the response type does not match the request type"),
        }
    }
}

impl From<ValueError> for Error {
    fn from(error: ValueError) -> Self {
        Self::Refused(error.into())
    }
}

/// Returns false for the refusals that every copy of a request receives.
pub(crate) fn is_transient(refusal: &Failure) -> bool {
    matches!(refusal.code, ErrorCode::Overloaded | ErrorCode::TimelineUnavailable | ErrorCode::Timeout)
}

/// Omits a numbered id, whose session is a secret: programs log errors and pass them on to their users.
fn describe_id(id: Option<&TransactionId>) -> String {
    match id {
        Some(TransactionId::Keyed(key)) => format!(": the call with id={} may commit", redact_tokens(key)),
        Some(TransactionId::Numbered { .. }) => ": the call may commit".into(),
        None => String::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_of_a_timeout_has_no_session() {
        let id = TransactionId::Numbered { session: vatline_model::SessionId([0xab; 16]), number: 7 };
        let text = Error::Timeout { id: Some(id), timeout: Duration::from_secs(1) }.to_string();
        assert!(text.ends_with("may commit") && !text.contains("abab"), "{text}");
    }
}
