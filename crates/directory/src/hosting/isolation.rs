//! Gives a shard to a **dominant** timeline: one with most of the node's load, and more than that of a whole peer.
//!
//! If a follower has a much faster processor, the timeline first goes there. Then:
//!
//! 1. The node passes on its other leaderships, a few in each window. That is cheap and starts within seconds.
//! 2. If a high load lasts, the node asks the directory to **dedicate** it, which moves its other replicas away.
//!
//! Each stage is undone only at a much lower load than started it, and after a much longer time, so a load that comes
//! and goes leaves the node isolated. A dedication is in the map and survives a restart; the rest is in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{FailureDetector, NodeId, TimelineId};

use super::{
    load::LoadMeter,
    shedding::{Candidate, IMBALANCE_RATIO, PeerLoads, list_candidates},
};
use crate::{context::Context, message::Command, planning::can_dedicate_node};

/// The number of consecutive windows in which a timeline is dominant before the first leaderships are passed on.
const MIN_DOMINANT_WINDOW_COUNT: u32 = 2;
/// A smaller difference between two processors is within the error of their scores.
const MIN_SPEED_RATIO: f64 = 1.3;
/// Leaderships are passed on, and taken back, in this many windows, unless that makes a step smaller than the minimum.
const STEP_COUNT: usize = 10;
const MIN_STEP_SIZE: usize = 4;
/// A dedication needs this many windows with this many times `min_shedding_load`.
const MIN_DEDICATION_WINDOW_COUNT: u32 = 15;
const DEDICATION_LOAD_FACTOR: f64 = 4.0;
/// At this many times `min_shedding_load`, a timeline takes a large part of a core. Its node then passes on its leaderships in
/// [`SATURATING_STEP_COUNT`] windows. One of several shards needs this load for a dedication, which saves its host no packets.
const SATURATING_LOAD_FACTOR: f64 = 60.0;
const SATURATING_STEP_COUNT: usize = 2;
/// A timeline has cooled below this fraction of a peer's load, or of the lowest dominant load.
const COOL_LOAD_FRACTION: f64 = 0.5;
/// How long a timeline stays cool before its node takes back its leaderships, and before a dedication ends.
const LEADERSHIP_RETURN_DELAY: Duration = Duration::from_secs(30);
const RELEASE_DELAY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Isolation {
    /// The timeline that was dominant last.
    timeline: Option<TimelineId>,
    dominant_window_count: u32,
    /// The windows with the load of a dedication, since `timeline` was last cool.
    hot_window_count: u32,
    cool_since: Option<Duration>,
    /// The leaderships to take back.
    shed_timelines: BTreeSet<TimelineId>,
    /// Those that the latest command takes back.
    returning_timelines: Vec<TimelineId>,
    step_size: usize,
    /// The number of leaderships that each peer has received.
    received_counts: BTreeMap<NodeId, usize>,
}

impl Isolation {
    /// Returns true while there is something to undo.
    pub fn is_active(&self, context: &Context) -> bool {
        !self.shed_timelines.is_empty() || context.map.dedications().contains_key(&context.node_id)
    }

    /// Called in place of [`Self::choose_command`] for a window without a comparison.
    pub fn handle_idle_window(&mut self) {
        (self.dominant_window_count, self.hot_window_count) = (0, 0);
    }

    /// A leadership is taken back only once, because another node that has shed it may take it next.
    pub fn handle_command_result(&mut self, is_executed: bool) {
        for timeline in self.returning_timelines.drain(..).filter(|_| is_executed) {
            self.shed_timelines.remove(&timeline);
        }
    }

    /// Called once per window.
    pub fn choose_command(
        &mut self,
        context: &Context,
        detector: &FailureDetector,
        meter: &LoadMeter,
        peer_loads: &PeerLoads,
    ) -> Option<Command> {
        let mut sorted_loads: Vec<f64> = peer_loads.values().map(|load| load.latest).collect();
        sorted_loads.sort_by(f64::total_cmp);
        // The median, because a peer can have a dominant timeline too.
        let peer_load = *sorted_loads.get(sorted_loads.len() / 2)?;
        let min_load = f64::from(context.settings.min_shedding_load);
        let get_load = |timeline| meter.get_timeline_load(timeline).latest;

        let dedicated_timeline = context.map.dedications().get(&context.node_id).copied();
        let dominant_load = (IMBALANCE_RATIO * peer_load).max(meter.get_node_load().latest.max(min_load) / 2.0);
        let dominant = meter.find_hottest_timeline().filter(|&timeline| get_load(timeline) > dominant_load);
        if dominant.is_some() && dominant != self.timeline {
            self.timeline = dominant;
            self.handle_idle_window();
        }
        self.dominant_window_count = if dominant.is_some() { self.dominant_window_count + 1 } else { 0 };
        let timeline = dedicated_timeline.or(self.timeline)?;

        if get_load(timeline) < COOL_LOAD_FRACTION * peer_load.max(min_load / 2.0) {
            self.hot_window_count = 0;
            let cool_time = context.now - *self.cool_since.get_or_insert(context.now);
            return match dedicated_timeline {
                Some(_) => (cool_time >= RELEASE_DELAY).then_some(Command::ReleaseNode),
                None => self.take_leaderships(context, cool_time >= LEADERSHIP_RETURN_DELAY),
            };
        }
        self.cool_since = None;
        if self.dominant_window_count < MIN_DOMINANT_WINDOW_COUNT {
            return None;
        }
        if let Some(node) = find_faster_follower(context, detector, timeline, get_load(timeline), peer_loads) {
            let is_preferred = context.map.get_hosts(timeline)[0] == node;
            return (!is_preferred).then(|| Command::PreferLeaders(vec![(timeline, node)]));
        }
        let is_saturating = get_load(timeline) >= SATURATING_LOAD_FACTOR * min_load;
        let is_whole_host = context.map.get_shard_counts(context.node_id).active == 1;
        self.hot_window_count +=
            u32::from(is_saturating || (is_whole_host && get_load(timeline) >= DEDICATION_LOAD_FACTOR * min_load));
        if self.hot_window_count >= MIN_DEDICATION_WINDOW_COUNT
            && can_dedicate_node(&context.map, context.node_id, timeline)
        {
            return Some(Command::DedicateNode(timeline));
        }
        self.pass_leaderships(context, meter, peer_loads, is_saturating)
    }

    /// Passes on idle timelines too, which may wake up, but last.
    fn pass_leaderships(
        &mut self,
        context: &Context,
        meter: &LoadMeter,
        peer_loads: &PeerLoads,
        is_saturating: bool,
    ) -> Option<Command> {
        let candidates = list_candidates(context, meter);
        if self.shed_timelines.is_empty() {
            self.step_size = candidates.len().div_ceil(STEP_COUNT).max(MIN_STEP_SIZE);
            self.received_counts.clear();
        }
        if is_saturating {
            self.step_size = self.step_size.max(candidates.len().div_ceil(SATURATING_STEP_COUNT));
        }
        let own_load = meter.get_node_load().latest;
        let mut receivers: BTreeMap<NodeId, f64> = peer_loads.iter().map(|(&node, load)| (node, load.latest)).collect();
        receivers
            .retain(|node, load| *load * IMBALANCE_RATIO < own_load && !context.map.dedications().contains_key(node));
        let choose_leader = |Candidate { timeline, load, replicas }| {
            let best = receivers.iter_mut().filter(|(node, _)| replicas.contains(node));
            let (&node, receiver_load) = best.min_by_key(|(node, receiver_load)| {
                (if load.latest > 0.0 { **receiver_load as u64 } else { 0 }, self.received_counts.get(node).copied())
            })?;
            *receiver_load += load.latest;
            *self.received_counts.entry(node).or_default() += 1;
            Some((timeline, node))
        };
        let leaders: Vec<_> = candidates.into_iter().filter_map(choose_leader).take(self.step_size).collect();
        if self.shed_timelines.is_empty() && !leaders.is_empty() {
            tracing::info!(timeline = ?self.timeline, load = own_load as u64, "isolating a dominant timeline");
        }
        self.shed_timelines.extend(leaders.iter().map(|&(timeline, _)| timeline));
        (!leaders.is_empty()).then_some(Command::PreferLeaders(leaders))
    }

    /// Also forgets the timelines that have returned or moved without a command of this node.
    fn take_leaderships(&mut self, context: &Context, is_due: bool) -> Option<Command> {
        self.shed_timelines.retain(|&timeline| {
            context
                .map
                .get_assignment(timeline)
                .is_some_and(|assignment| assignment.goal()[1..].contains(&context.node_id))
        });
        self.returning_timelines =
            self.shed_timelines.iter().copied().take(self.step_size).filter(|_| is_due).collect();
        let leaders = self.returning_timelines.iter().map(|&timeline| (timeline, context.node_id));
        (!self.returning_timelines.is_empty()).then(|| Command::PreferLeaders(leaders.collect()))
    }
}

/// Returns the fastest follower that is much faster than this node, and has little load beside the timeline's `load`.
fn find_faster_follower(
    context: &Context,
    detector: &FailureDetector,
    timeline: TimelineId,
    load: f64,
    peer_loads: &PeerLoads,
) -> Option<NodeId> {
    let get_speed = |node| detector.get_condition(node).processor_speed;
    let (map, own_speed) = (&context.map, get_speed(context.node_id));
    let assignment = map.get_assignment(timeline).filter(|assignment| assignment.destination().is_none())?;
    if own_speed == 0 || map.dedications().values().any(|&dedicated| dedicated == timeline) {
        return None;
    }
    let candidates = assignment.replicas().iter().copied().filter(|node| {
        f64::from(get_speed(*node)) >= MIN_SPEED_RATIO * f64::from(own_speed)
            && peer_loads.get(node).is_some_and(|peer_load| peer_load.latest * IMBALANCE_RATIO < load)
            && !map.dedications().contains_key(node)
    });
    candidates.max_by_key(|&node| get_speed(node))
}
