//! The text form of a transaction id: a caller's key as it is, or `vts1_<session in hexadecimal>_<number>`.
//!
//! No key can start with that prefix, so each text names at most one id, and each valid id has one text.
//!
//! The record shows only the public digits of a shared session, since the whole one lets its holder use up or cancel the ids of
//! other callers. That text is no valid id in any release, so only a search accepts it.

use vatline_model::{SessionId, TransactionId};

use crate::ValueError;

/// The maximum length of a caller's idempotency key.
pub const MAX_KEY_BYTES: usize = 512;
const NUMBERED_PREFIX: &str = "vts1_";
/// Starts an id that the HTTP API has assigned to a call. A client sends it as a key.
pub const SEALED_ID_PREFIX: &str = "vth1_";

pub fn format_transaction_id(id: &TransactionId) -> String {
    match id {
        TransactionId::Numbered { session, number } => format!("{NUMBERED_PREFIX}{}_{number}", hex::encode(session.0)),
        TransactionId::Keyed(key) => key.clone(),
    }
}

/// Returns the text of a numbered id in the record.
pub fn format_recorded_id(session: SessionId, number: u64) -> String {
    let byte_count = if session.is_shared() { SessionId::PUBLIC_BYTE_COUNT } else { session.0.len() };
    format!("{NUMBERED_PREFIX}{}_{number}", hex::encode(&session.0[..byte_count]))
}

/// Parses the id of a search. The result for the record's text of a shared session has [`SessionId::clear_secret`].
pub fn parse_recorded_id(text: &str) -> Result<TransactionId, ValueError> {
    let parse_public_id = || {
        let (digits, number) = text.strip_prefix(NUMBERED_PREFIX)?.split_once('_')?;
        let (mut session, number) = (SessionId([0; 16]), number.parse().ok()?);
        hex::decode_to_slice(digits, &mut session.0[..SessionId::PUBLIC_BYTE_COUNT]).ok()?;
        (format_recorded_id(session, number) == text).then_some(TransactionId::Numbered { session, number })
    };
    parse_public_id().map_or_else(|| parse_transaction_id(text), Ok)
}

/// Parses the `id` of an HTTP request or a command line.
pub fn parse_transaction_id(text: &str) -> Result<TransactionId, ValueError> {
    let id = parse_numbered_id(text).unwrap_or_else(|| TransactionId::Keyed(text.to_owned()));
    validate_transaction_id(&id).map(|()| id)
}

/// Checks the length and the prefix of a key.
pub fn validate_transaction_id(id: &TransactionId) -> Result<(), ValueError> {
    match id {
        TransactionId::Keyed(key) if !(1..=MAX_KEY_BYTES).contains(&key.len()) => {
            Err(ValueError::InvalidKeyLength { byte_count: key.len() })
        }
        TransactionId::Keyed(key) if key.starts_with(NUMBERED_PREFIX) => {
            Err(ValueError::ReservedKey { prefix: NUMBERED_PREFIX })
        }
        _ => Ok(()),
    }
}

fn parse_numbered_id(text: &str) -> Option<TransactionId> {
    let (session, number) = text.strip_prefix(NUMBERED_PREFIX)?.split_once('_')?;
    let session = SessionId(hex::FromHex::from_hex(session).ok()?);
    let id = TransactionId::Numbered { session, number: number.parse().ok()? };
    (format_transaction_id(&id) == text).then_some(id)
}
