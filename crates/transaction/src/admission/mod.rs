//! Decides which work waits and which is refused as `overloaded`.
//!
//! There is one rule, [`AdmissionRule`]: work is refused if the work ahead of it would delay it beyond a limit. Each
//! place where work can accumulate applies it:
//!
//! | Queue | Work ahead | Owner |
//! |---|---|---|
//! | Turns for the protocol thread | Execution time, shared fairly between each vat and [`WorkClass`] | [`FairQueue`] |
//! | Turns for the background threads | The same | [`FairQueue`] |
//! | Transactions that need a [`Permit`] | Those of the same class that wait for the same [`Resource`] | [`FairQueue`] |
//! | Messages for one vat | Undelivered messages | [`Backpressure`] |
//!
//! Started transactions are never shed. The queues in which they wait are reported as a [`Load`], and [`Limits`] keep them short.
//!
//! A shortage of anything else, such as replication bandwidth or memory, pauses a queue and so becomes delay. Work that
//! has no client to refuse, such as a message, waits instead. What waits in memory counts against a bound in bytes, and
//! one handler and one job run at any pressure, so that no queue holds the memory that it waits for.

mod backpressure;
mod byte_share;
mod channel_memory;
mod fair_queue;
mod limits;
#[cfg(test)]
mod limits_tests;
mod load;
mod rule;
#[cfg(test)]
mod tests;
mod upload_memory;

pub(crate) use backpressure::{Backpressure, MessageOrigin, PROGRESS_INTERVAL};
pub(crate) use byte_share::ByteShare;
pub(crate) use channel_memory::{ChannelMemory, MAX_SMALL_SHIPMENT_BYTES};
pub(crate) use fair_queue::{FairQueue, FlowId, REVIEW_INTERVAL, WorkClass};
pub(crate) use limits::{Limits, Permit, Resource};
pub(crate) use load::{Load, ThreadLoad};
pub(crate) use rule::{AdmissionRule, BURST_ALLOWANCE, Overload};
pub(crate) use upload_memory::{UploadMemory, UploadShare};
