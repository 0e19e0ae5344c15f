//! The time that requests, frames and log records spend in each queue and thread.
//!
//! Each stage begins at the clock reading with which the previous one ends, so the means of a path add up. Items move in
//! batches, and a batch counts with the number of its items. See `journal/decisions/tools/stage-times.md`.

use std::{
    collections::BTreeMap,
    ops::{AddAssign, Index, IndexMut},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// A path that consists of consecutive stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StageGroup {
    /// From a client's caller to the flush that follows the request's arrival in a shard.
    Request,
    /// From the flush of one shard to the flush that follows the frame's arrival in another.
    Hop,
    /// From a flush to the flush that follows the sync of its log records.
    Sync,
    /// From a flush to the client.
    Response,
    /// It spans other stages.
    Total,
}

macro_rules! define_stages {
    ($($(#[$documentation:meta])* $stage:ident = $name:literal in $group:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Stage {
            $($(#[$documentation])* $stage,)*
        }

        impl Stage {
            /// Each group is in the order of its path.
            pub const ALL: &[Self] = &[$(Self::$stage,)*];

            pub fn get_name(self) -> &'static str {
                [$($name,)*][self as usize]
            }

            pub fn get_group(self) -> StageGroup {
                [$(StageGroup::$group,)*][self as usize]
            }
        }
    };
}

define_stages! {
    /// In the client, until its write. It includes the client's pacing.
    ClientQueue = "client_queue" in Request,
    /// From the sender's write to the receiver's read: the network, and the wait in the socket.
    RequestTransit = "request_transit" in Request,
    /// From the read until the sockets' thread passes it to a shard.
    RequestDispatch = "request_dispatch" in Request,
    /// Until the shard takes it.
    RequestMailbox = "request_mailbox" in Request,
    /// Until the end of the shard's next flush.
    RequestIteration = "request_iteration" in Request,
    /// From the shard's flush until the sockets' thread has taken it.
    FrameOutput = "frame_output" in Hop,
    /// Until the write to its socket begins.
    FrameWrite = "frame_write" in Hop,
    FrameTransit = "frame_transit" in Hop,
    FrameDispatch = "frame_dispatch" in Hop,
    FrameMailbox = "frame_mailbox" in Hop,
    FrameIteration = "frame_iteration" in Hop,
    /// Until the log's thread takes it, after the previous sync.
    LogQueue = "log_queue" in Sync,
    /// The write and the sync.
    LogWrite = "log_write" in Sync,
    /// Until the shard takes the completion.
    LogCompletion = "log_completion" in Sync,
    LogIteration = "log_iteration" in Sync,
    ResponseOutput = "response_output" in Response,
    /// Until the write to its socket. It includes the node's pacing of writes to clients.
    ResponseWrite = "response_write" in Response,
    ResponseTransit = "response_transit" in Response,
    /// In the client, from the queueing of a request to the arrival of its response.
    ClientRoundTrip = "client_round_trip" in Total,
}

/// An item is a request, a response or a log record. For frames and in transit it is a byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageTime {
    /// The sum over all items.
    pub seconds: f64,
    pub item_count: u64,
}

impl StageTime {
    /// Adds `item_count` items that have each taken `duration`.
    pub fn record_items(&mut self, item_count: usize, duration: Duration) {
        self.seconds += item_count as f64 * duration.as_secs_f64();
        self.item_count += item_count as u64;
    }

    /// Returns 0 without items.
    pub fn get_mean_seconds(&self) -> f64 {
        self.seconds / self.item_count.max(1) as f64
    }
}

impl AddAssign for StageTime {
    fn add_assign(&mut self, other: Self) {
        self.seconds += other.seconds;
        self.item_count += other.item_count;
    }
}

/// By the name of the stage. Stages without items are omitted.
pub type StageReport = BTreeMap<String, StageTime>;

/// The totals of one thread or connection.
#[derive(Clone, Debug, Default)]
pub struct StageTimes([StageTime; Stage::ALL.len()]);

impl StageTimes {
    pub fn add_to_report(&self, report: &mut StageReport) {
        for (stage, time) in Stage::ALL.iter().zip(self.0).filter(|(_, time)| time.item_count > 0) {
            *report.entry(stage.get_name().into()).or_default() += time;
        }
    }
}

impl Index<Stage> for StageTimes {
    type Output = StageTime;

    fn index(&self, stage: Stage) -> &StageTime {
        &self.0[stage as usize]
    }
}

impl IndexMut<Stage> for StageTimes {
    fn index_mut(&mut self, stage: Stage) -> &mut StageTime {
        &mut self.0[stage as usize]
    }
}
