//! The state that all parts of a node's directory layer share.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use rand::rngs::SmallRng;
use vatline_model::{
    ClusterVersion, NodeId, TimelineId, Timestamp,
    admin::{deploy::MigrationState, rollback::HistoryPosition},
};

use crate::{Event, Message, Settings, map::ClusterMap, message::Body};

/// The interval between rounds of periodic work on an idle node.
pub const IDLE_TICK: Duration = Duration::from_millis(250);
/// The interval while a part waits for something that raises no event.
pub const BUSY_TICK: Duration = Duration::from_millis(20);

pub struct Context {
    pub node_id: NodeId,
    pub settings: Settings,
    /// See [`crate::Directory::set_active_version`].
    pub active_version: ClusterVersion,
    /// The monotonic time of the current input.
    pub now: Duration,
    /// See [`crate::Directory::set_clock`].
    pub clock: Timestamp,
    /// The node's cache. It holds only committed versions.
    pub map: ClusterMap,
    /// The history of `map`. Messages from any other are ignored.
    pub history: HistoryPosition,
    /// The timelines that this node serves as leader.
    pub led_timelines: BTreeSet<TimelineId>,
    /// When the lease of the last dry run ends.
    pub dry_run_expiry_time: Duration,
    /// When each node last answered a survey of this one.
    pub answer_times: std::collections::BTreeMap<NodeId, Duration>,
    pub rng: SmallRng,
    pub messages: VecDeque<(NodeId, Message)>,
    pub events: VecDeque<Event>,
    /// When all parts run next.
    pub next_tick: Duration,
}

impl Context {
    pub fn send(&mut self, recipient: NodeId, body: Body) {
        self.messages.push_back((recipient, Message(Box::new(body), self.history.id)));
    }

    pub fn list_led_vats(&self) -> Vec<TimelineId> {
        self.led_timelines.range(TimelineId(1)..).copied().collect()
    }

    pub fn get_migration_state(&self) -> MigrationState {
        match self.map.get_migration_state() {
            MigrationState::Stable if self.now < self.dry_run_expiry_time => MigrationState::Checking,
            state => state,
        }
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.next_tick = self.next_tick.min(time);
    }

    pub fn wake_after(&mut self, delay: Duration) {
        self.wake_at(self.now + delay);
    }

    /// Makes all parts run in the next flush.
    pub fn wake_now(&mut self) {
        self.next_tick = Duration::ZERO;
    }

    /// Returns true, and restarts `timer`, if it has expired.
    pub fn poll_timer(&self, timer: &mut Duration, interval: Duration) -> bool {
        let has_expired = self.now >= *timer;
        if has_expired {
            *timer = self.now + interval;
        }
        has_expired
    }
}
