//! What the links of a process share: its recent losses, and the bytes that it has sent.
//!
//! The losses choose how long an acknowledgement may wait for data to share its packet. The repair of a lost packet
//! starts only after that time. A short one costs packets for every exchange, and a long one costs latency for every loss.
//! One link carries too few packets to measure the loss rate.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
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

/// Its clones share their state.
#[derive(Clone, Default)]
pub struct TrafficMonitor {
    /// The packets that must still arrive before the last loss is forgotten.
    remaining_packet_count: Arc<AtomicU32>,
    sent_bytes: Arc<AtomicU64>,
}

impl TrafficMonitor {
    pub(crate) fn record_loss(&self) {
        self.remaining_packet_count.store(LOSS_WINDOW_PACKET_COUNT, Relaxed);
    }

    pub(crate) fn record_packet(&self) {
        let _ = self.remaining_packet_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }

    /// Returns the earlier total of all links.
    pub(crate) fn record_write(&self, byte_count: usize) -> u64 {
        self.sent_bytes.fetch_add(byte_count as u64, Relaxed)
    }

    pub(crate) fn has_recent_loss(&self) -> bool {
        self.remaining_packet_count.load(Relaxed) > 0
    }

    pub(crate) fn get_acknowledgement_delay(&self) -> AcknowledgementDelay {
        if self.has_recent_loss() { AcknowledgementDelay::Short } else { AcknowledgementDelay::Long }
    }
}
