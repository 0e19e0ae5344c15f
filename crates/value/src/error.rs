//! Errors of decoding, encoding and token checks.

use vatline_model::{ErrorCode, Failure};

use crate::{MAX_BIGINT_BYTES, MAX_DEPTH, MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// A refusal of a value, a token or an id. It converts to the [`Failure`] that a request is refused with.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("malformed value at offset={offset}: {cause}")]
    Malformed { offset: usize, cause: &'static str },
    #[error("value nesting exceeds max_depth={MAX_DEPTH}")]
    TooDeep,
    #[error("value of byte_count={byte_count} exceeds max_value_bytes={MAX_VALUE_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("bigint exceeds max_bigint_bytes={MAX_BIGINT_BYTES}")]
    BigIntTooLarge,
    #[error(
        "the number at offset={offset} cannot be kept exactly: write a large integer as a string or as \
         {{\"$bigint\": \"digits\"}}, and NaN or an infinity with the tag $number"
    )]
    InexactNumber { offset: usize },
    #[error("an object has the same key twice: remove one of the two")]
    RepeatedKey,
    #[error("arguments must be an array")]
    ArgumentsNotArray,
    #[error("invalid {tag} value: expected {expected}")]
    InvalidTag { tag: &'static str, expected: &'static str },
    #[error("malformed token: expected the unmodified text of a reference, which starts with \"vt1_\"")]
    MalformedToken,
    #[error("token was not issued by this cluster, or has been replaced")]
    ForgedToken,
    #[error(
        "a token is from another cluster with the same key; if this cluster was installed again by mistake, return the \
         original data directories or restore a backup"
    )]
    ForeignToken,
    #[error("reference has no authentication code: only tokens are accepted from outside the cluster")]
    BareReference,
    #[error("id must have 1 to {MAX_KEY_BYTES} bytes, got byte_count={byte_count}")]
    InvalidKeyLength { byte_count: usize },
    #[error("id prefix {prefix:?} is reserved for the ids that Vatline assigns")]
    ReservedKey { prefix: &'static str },
}

impl ValueError {
    pub fn code(&self) -> ErrorCode {
        match self {
            Self::TooDeep | Self::TooLarge { .. } | Self::BigIntTooLarge => ErrorCode::LimitExceeded,
            Self::MalformedToken | Self::ForgedToken | Self::ForeignToken | Self::BareReference => {
                ErrorCode::InvalidReference
            }
            _ => ErrorCode::InvalidRequest,
        }
    }
}

impl From<ValueError> for Failure {
    fn from(error: ValueError) -> Self {
        Failure::new(error.code(), error.to_string())
    }
}
