//! Chooses how long an acknowledgement may wait for data to share its packet.
//!
//! The repair of a lost packet starts only after that time. A short one costs packets for every exchange, and a long one
//! costs latency for every loss, so the choice follows the loss rate. One link carries too few packets to measure it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// With at most one loss in this many packets, about one request in 1,000 meets one.
pub const LOSS_WINDOW_PACKET_COUNT: u32 = 20_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcknowledgementDelay {
    /// Covers a reply that waits for one sync.
    Short,
    /// Covers a whole transaction, and the queue of a busy receiver.
    #[default]
    Long,
}

impl AcknowledgementDelay {
    pub fn get_duration(self) -> Duration {
        match self {
            Self::Short => Duration::from_millis(6),
            Self::Long => Duration::from_millis(40),
        }
    }
}

/// The recent losses of all links of a process. Its clones share their state.
#[derive(Clone, Default)]
pub struct LossMonitor {
    /// The packets that must still arrive before the last loss is forgotten.
    remaining_packet_count: Arc<AtomicU32>,
}

impl LossMonitor {
    pub(crate) fn record_loss(&self) {
        self.remaining_packet_count.store(LOSS_WINDOW_PACKET_COUNT, Relaxed);
    }

    pub(crate) fn record_packet(&self) {
        let _ = self.remaining_packet_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }

    pub(crate) fn get_acknowledgement_delay(&self) -> AcknowledgementDelay {
        match self.remaining_packet_count.load(Relaxed) {
            0 => AcknowledgementDelay::Long,
            _ => AcknowledgementDelay::Short,
        }
    }
}
