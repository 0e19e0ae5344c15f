//! Decides which work waits and which is refused as `overloaded`.
//!
//! There is one rule, [`AdmissionRule`]: work is refused if the work ahead of it would delay it beyond a limit. Each
//! place where work can accumulate applies it:
//!
//! | Queue | Work ahead | Owner |
//! |---|---|---|
//! | Turns for the protocol thread | Execution time, shared fairly between vats | [`FairQueue`] |
//! | Turns for the background threads | The same | [`FairQueue`] |
//! | Messages for one vat | Undelivered messages | [`Backpressure`] |
//! | Transactions over several timelines | Those that wait for the same window | [`CongestionWindow`] |
//! | Calls that wait for locks | Older calls of the vat | `executor::backlog` |
//!
//! A shortage of anything else, such as replication bandwidth or memory, pauses a queue and so becomes delay. Work that
//! has no client to refuse, such as a message, waits instead. What waits in memory counts against a bound in bytes, and
//! one handler and one job run at any pressure, so that no queue holds the memory that it waits for.

mod backpressure;
mod byte_share;
mod channel_memory;
mod fair_queue;
mod rule;
#[cfg(test)]
mod tests;
mod upload_memory;
mod window;

pub(crate) use backpressure::{Backpressure, MessageOrigin, PROGRESS_INTERVAL};
pub(crate) use byte_share::ByteShare;
pub(crate) use channel_memory::{ChannelMemory, MAX_SMALL_SHIPMENT_BYTES};
pub(crate) use fair_queue::{FairQueue, FlowId, REVIEW_INTERVAL};
pub(crate) use rule::{AdmissionRule, Overload};
pub(crate) use upload_memory::{UploadMemory, UploadShare};
pub(crate) use window::CongestionWindow;
