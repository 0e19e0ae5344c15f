//! The identity of a channel. Each pair of vats has one for messages and one for due timers, with separate positions, so
//! that a stalled message does not block timers.

use serde::{Deserialize, Serialize};
use vatline_model::{Key, KeySpace, TimelineId};

use crate::wire::Position;

/// Follows the peer in the keys of a channel of timers. It exceeds the timestamp of every message.
const TIMER_KEY_SUFFIX: [u8; 8] = u64::MAX.to_be_bytes();

/// A channel, as seen from one of its timelines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChannelId {
    /// The destination of an outbox, or the source of an inbox.
    pub peer: TimelineId,
    pub is_for_timers: bool,
}

impl ChannelId {
    pub fn for_messages(peer: TimelineId) -> Self {
        Self { peer, is_for_timers: false }
    }

    pub fn for_timers(peer: TimelineId) -> Self {
        Self { peer, is_for_timers: true }
    }

    pub fn from_position(peer: TimelineId, position: Position) -> Self {
        Self { peer, is_for_timers: position.is_timer() }
    }

    /// Returns the key of this channel's row in `space`, or the prefix of its rows.
    pub fn get_key(self, space: KeySpace) -> Key {
        let key = Key::new(space).with_suffix(&self.peer.0.to_be_bytes());
        if self.is_for_timers { key.with_suffix(&TIMER_KEY_SUFFIX) } else { key }
    }
}
