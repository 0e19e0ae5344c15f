//! Carries the requests of a backup to a node that the command cannot reach, but whose leaders must take part.
//!
//! The relaying node keeps no state. The command times out if a message is lost.

use serde::{Deserialize, Serialize};
use vatline_model::{ConnectionId, Failure};

/// Names the request that a reply answers.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RelayTicket {
    /// Random for each start of the relaying node, because connection ids repeat after it.
    pub process_id: u64,
    pub connection: ConnectionId,
    pub request_id: u64,
}

/// The documents are JSON.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    Request { ticket: RelayTicket, document: String },
    Reply { ticket: RelayTicket, result: Result<String, Failure> },
}
