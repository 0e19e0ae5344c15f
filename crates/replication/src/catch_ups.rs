//! The followers that lack committed entries and that no majority needs, in the order in which they are sent them.
//!
//! A node that returns lags in all its timelines at once. Each leader would send it a whole window, which fills the link
//! and both threads for seconds. So these followers stay paused, and get one message per step, within the
//! [`crate::background_pacer`] and a window for their node. See `replica/catch_up.rs`. Nothing here affects safety.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId};

use crate::ReplicaId;

/// No step for a node starts while it has not acknowledged this many bytes.
const WINDOW_BYTES: usize = 4 << 20;
/// After this many ticks without an acknowledgement, the entries in flight count as lost.
const TIMEOUT_TICK_COUNT: u32 = 4;

/// A follower's turn to be sent the entries after `sent_index`, or after those that it has acknowledged.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub timeline: TimelineId,
    pub follower: ReplicaId,
    pub term: u64,
    pub sent_index: u64,
}

struct Lag {
    step: Step,
    is_queued: bool,
    /// The last index and the size of each unacknowledged message.
    messages: SmallVec<[(u64, usize); 1]>,
    silent_tick_count: u32,
}

impl Lag {
    fn count_bytes(&self) -> usize {
        self.messages.iter().map(|(_, byte_count)| byte_count).sum()
    }
}

#[derive(Default)]
struct LaggingNode {
    lags: FxHashMap<TimelineId, Lag>,
    /// Any item can be stale.
    queue: VecDeque<TimelineId>,
    unacknowledged_bytes: usize,
}

impl LaggingNode {
    fn remove_lag(&mut self, timeline: TimelineId) {
        self.unacknowledged_bytes -= self.lags.remove(&timeline).map_or(0, |lag| lag.count_bytes());
    }

    fn has_ready_step(&self) -> bool {
        !self.queue.is_empty() && self.unacknowledged_bytes < WINDOW_BYTES
    }
}

#[derive(Default)]
pub(crate) struct CatchUps {
    nodes: BTreeMap<NodeId, LaggingNode>,
    /// That of the last step. Nodes take turns.
    last_node: NodeId,
}

impl CatchUps {
    pub fn is_node_lagging(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|lagging| !lagging.lags.is_empty())
    }

    pub fn is_queued(&self, timeline: TimelineId, node: NodeId) -> bool {
        self.nodes.get(&node).and_then(|lagging| lagging.lags.get(&timeline)).is_some_and(|lag| lag.is_queued)
    }

    pub fn queue_follower(&mut self, timeline: TimelineId, follower: ReplicaId, term: u64) {
        let lagging = self.nodes.entry(follower.node).or_default();
        if lagging
            .lags
            .get(&timeline)
            .is_some_and(|lag| lag.is_queued && (lag.step.follower, lag.step.term) == (follower, term))
        {
            return;
        }
        lagging.remove_lag(timeline);
        let step = Step { timeline, follower, term, sent_index: 0 };
        lagging.lags.insert(timeline, Lag { step, is_queued: true, messages: SmallVec::new(), silent_tick_count: 0 });
        if timeline == TimelineId::DIRECTORY {
            lagging.queue.push_front(timeline)
        } else {
            lagging.queue.push_back(timeline)
        }
    }

    /// The follower's next answer to a probe queues it again.
    pub fn remove_follower(&mut self, timeline: TimelineId, node: NodeId) {
        if let Some(lagging) = self.nodes.get_mut(&node) {
            lagging.remove_lag(timeline);
        }
    }

    pub fn record_acknowledgement(&mut self, timeline: TimelineId, node: NodeId, index: u64) {
        let Some(lagging) = self.nodes.get_mut(&node) else { return };
        let Some(lag) = lagging.lags.get_mut(&timeline) else { return };
        for (_, byte_count) in lag.messages.drain(..lag.messages.partition_point(|message| message.0 <= index)) {
            lagging.unacknowledged_bytes -= byte_count;
            lag.silent_tick_count = 0;
        }
        if !lag.is_queued && lag.messages.is_empty() {
            lagging.lags.remove(&timeline);
        }
    }

    pub fn has_ready_step(&self) -> bool {
        self.nodes.values().any(LaggingNode::has_ready_step)
    }

    /// Returns `None` for a stale item too. [`Self::finish_step`] or [`Self::remove_follower`] must follow a step.
    pub fn take_step(&mut self) -> Option<Step> {
        let ready_nodes = self.nodes.iter_mut().filter(|(_, lagging)| lagging.has_ready_step());
        let (&node, lagging) = ready_nodes.min_by_key(|(node, _)| **node <= self.last_node)?;
        self.last_node = node;
        lagging.lags.get(&lagging.queue.pop_front()?).filter(|lag| lag.is_queued).map(|lag| lag.step)
    }

    /// A timeline with further entries continues first, because it adds none to the backlog once it has caught up.
    pub fn finish_step(&mut self, step: Step, byte_count: usize, has_further_entries: bool) {
        let lagging = self.nodes.get_mut(&step.follower.node).expect("a step has a node");
        let lag = lagging.lags.get_mut(&step.timeline).expect("a step has a lag");
        (lag.step, lag.is_queued) = (step, has_further_entries);
        lag.messages.push((step.sent_index, byte_count));
        lagging.unacknowledged_bytes += byte_count;
        if has_further_entries {
            lagging.queue.push_front(step.timeline);
        }
    }

    pub fn handle_tick(&mut self, is_suspected: impl Fn(NodeId) -> bool) {
        self.nodes.retain(|&node, lagging| {
            lagging.lags.retain(|_, lag| {
                lag.silent_tick_count += u32::from(!lag.messages.is_empty());
                let is_lost = lag.silent_tick_count >= TIMEOUT_TICK_COUNT;
                lagging.unacknowledged_bytes -= if is_lost { lag.count_bytes() } else { 0 };
                !is_lost
            });
            !lagging.lags.is_empty() && !is_suspected(node)
        });
    }
}
