//! Bounds the messages that a node keeps in memory, over all its channels. The others wait in their senders' rows.

use std::{collections::VecDeque, time::Duration};

use vatline_model::TimelineId;

use super::ByteShare;
use crate::{Settings, channel::ChannelId};

/// Shipments up to this size may use each bound twice over, so that large messages do not delay ordinary ones.
pub(crate) const MAX_SMALL_SHIPMENT_BYTES: usize = 16 << 10;
const RETRY_SPACING: Duration = Duration::from_millis(4);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct ChannelMemory {
    pub inboxes: ByteShare,
    pub shipments: ByteShare,
    /// The source and the destination of each channel that waits for room in `shipments`. Any item can be stale.
    pub queued_channels: VecDeque<(TimelineId, ChannelId)>,
    /// The monotonic time of the latest step that fired timers, and the size of their messages.
    fired_at: Duration,
    fired_bytes: usize,
    /// The result of the latest [`Self::reserve_retry_time`].
    last_retry_at: Duration,
    /// When the executor may next search its queue for handlers that lack memory.
    pub next_eviction_at: Duration,
}

fn get_max_inbox_bytes(settings: &Settings) -> usize {
    settings.max_inbox_bytes.min(settings.memory.get_shard_bytes() / 16)
}

impl ChannelMemory {
    /// Returns false if further timers must wait for the next step. Replication counts their entries only after this one.
    pub fn can_fire_timers(&self, settings: &Settings, now: Duration) -> bool {
        now > self.fired_at || self.fired_bytes < settings.max_shipped_bytes / 2
    }

    pub fn record_fired_timers(&mut self, now: Duration, byte_count: usize) {
        let earlier_bytes = if now > self.fired_at { 0 } else { self.fired_bytes };
        (self.fired_at, self.fired_bytes) = (now, earlier_bytes + byte_count);
    }

    /// Returns the monotonic time, at least `min_delay` from `now`, at which to repeat a handler that needs a lost timeline.
    ///
    /// The delay grows with the number of such retries, so that their vats become idle in between.
    pub fn reserve_retry_time(&mut self, now: Duration, min_delay: Duration) -> Duration {
        self.last_retry_at = (self.last_retry_at + RETRY_SPACING).clamp(now, now + MAX_RETRY_DELAY);
        self.last_retry_at.max(now + min_delay)
    }

    /// Returns true if a shipment need not wait in `queued_channels`.
    pub fn can_ship(&self, settings: &Settings, is_small: bool) -> bool {
        let byte_count = self.shipments.get_total_bytes();
        if is_small {
            byte_count < 2 * settings.max_shipped_bytes
        } else {
            byte_count < settings.max_shipped_bytes && self.queued_channels.is_empty()
        }
    }

    /// Returns the next queued channel, if there is room for its shipment.
    pub fn pop_channel(&mut self, settings: &Settings) -> Option<(TimelineId, ChannelId)> {
        self.queued_channels.pop_front_if(|_| self.shipments.get_total_bytes() < settings.max_shipped_bytes)
    }

    /// Returns true if an inbox may take another message. Its own size does not count, so a large one cannot starve.
    pub fn can_receive(&self, settings: &Settings, is_small: bool) -> bool {
        let (byte_count, max_bytes) = (self.inboxes.get_total_bytes(), get_max_inbox_bytes(settings));
        if is_small {
            byte_count < 2 * max_bytes
        } else {
            byte_count < max_bytes && !self.inboxes.must_drain(&settings.memory)
        }
    }

    /// Returns true if an inbox whose handler cannot continue must leave its room to others.
    pub fn must_evict_inboxes(&self, settings: &Settings) -> bool {
        self.inboxes.get_total_bytes() > get_max_inbox_bytes(settings) / 2 || self.inboxes.must_drain(&settings.memory)
    }
}
