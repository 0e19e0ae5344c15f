//! Spreads leaders by load. A busy node compares its load with its peers', and asks the directory to prefer them as
//! leaders of some of its timelines. A node that is not busy sends nothing.
//!
//! The hottest timeline always stays, because a transfer would pause it and only move the problem.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{NodeId, TimelineId, admin::directory::MemberState};
use vatline_replication::Replicator;

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Answer, Command, ExchangeId, Question},
    planning::get_copyset_peers,
};

const LOAD_WINDOW: Duration = Duration::from_secs(2);
/// The weight of the latest window in a timeline's load, which thus averages about the last 20 s.
const WINDOW_WEIGHT: f64 = 0.1;
/// The pause after shedding, unless a timeline is dominant. A transfer interrupts turns and empties the row cache, and
/// the receivers' averages need time to show it.
const COOL_DOWN: Duration = Duration::from_secs(60);
/// The number of consecutive windows in which an imbalance must show.
const MIN_IMBALANCED_WINDOW_COUNT: u32 = 5;
/// The same for a timeline that has become dominant, or has ceased to be.
const MIN_DOMINANCE_WINDOW_COUNT: u32 = 3;
/// A peer receives leaderships only if this node's load is this many times its own.
const IMBALANCE_RATIO: f64 = 1.3;
/// From this load on a core is nearly saturated, so that a smaller imbalance is worth a transfer.
const SATURATING_LOAD: f64 = 40_000.0;
const SATURATED_IMBALANCE_RATIO: f64 = 1.12;
/// The isolation of a dominant timeline ends when its load has fallen by this factor.
const ISOLATION_END_LOAD_DIVISOR: u64 = 4;

type Leaders = Vec<(TimelineId, NodeId)>;

/// A timeline that this node leads.
struct LedTimeline<'a> {
    timeline: TimelineId,
    load: u64,
    replicas: &'a [NodeId],
}

/// The leaderships that this node gave up for one dominant timeline. It takes them back when that has cooled.
struct Isolation {
    timeline: TimelineId,
    load: u64,
    shed_timelines: BTreeSet<TimelineId>,
    cool_window_count: u32,
}

#[derive(Default)]
pub struct Shedder {
    isolation: Option<Isolation>,
    window_start: Duration,
    /// The average writes per second of the led timelines that have had writes recently.
    loads: BTreeMap<TimelineId, f64>,
    /// The work in this window that is not a write, in writes of equal cost.
    reported_counts: BTreeMap<TimelineId, u64>,
    cool_down_end: Duration,
    imbalanced_window_count: u32,
    survey: Option<ExchangeId>,
    call: Option<ExchangeId>,
}

impl Shedder {
    pub fn get_load(&self) -> u64 {
        self.loads.values().sum::<f64>() as u64
    }

    pub fn record_load(&mut self, timeline: TimelineId, write_count: u64) {
        *self.reported_counts.entry(timeline).or_default() += write_count;
    }

    fn get_timeline_load(&self, timeline: TimelineId) -> u64 {
        self.loads.get(&timeline).map_or(0, |load| load.round() as u64)
    }

    fn update_loads(&mut self, context: &Context, elapsed: Duration, write_counts: Vec<(TimelineId, u64)>) {
        self.loads.values_mut().for_each(|load| *load *= 1.0 - WINDOW_WEIGHT);
        for (timeline, write_count) in write_counts {
            *self.loads.entry(timeline).or_default() += WINDOW_WEIGHT * write_count as f64 / elapsed.as_secs_f64();
        }
        self.loads.retain(|timeline, load| *load >= 0.04 && context.led_timelines.contains(timeline));
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        exchanges.poll_call(context, &mut self.call);
        if let Some(answers) = self.survey.and_then(|id| exchanges.take_answers(context, replicator, id)) {
            self.survey = None;
            let peer_loads = answers.into_iter().filter_map(|(node, answer)| match answer {
                Answer::Load(load) => Some((node, load)),
                _ => None,
            });
            self.compare_loads(context, exchanges, peer_loads.collect());
        }
        let elapsed = context.now.saturating_sub(self.window_start);
        if elapsed < LOAD_WINDOW {
            return;
        }
        self.window_start = context.now;
        replicator.take_write_counts().into_iter().for_each(|(timeline, count)| self.record_load(timeline, count));
        let write_counts: Vec<_> = std::mem::take(&mut self.reported_counts).into_iter().collect();
        let write_rate = write_counts.iter().map(|entry| entry.1).sum::<u64>() as f64 / elapsed.as_secs_f64();
        self.end_idle_isolation(context, exchanges, &write_counts);
        self.update_loads(context, elapsed, write_counts);
        // While a peer is down, loads are not what they will be.
        let is_peer_down =
            replicator.suspected_peers().any(|node| context.map.get_state(node) == Some(MemberState::Active));
        if is_peer_down || write_rate < context.settings.min_shedding_load.into() {
            self.imbalanced_window_count = 0;
        } else if self.survey.is_none() && self.call.is_none() {
            let mut peers = get_copyset_peers(&context.map, &[context.node_id]);
            peers.retain(|&node| node != context.node_id && context.map.get_state(node) == Some(MemberState::Active));
            self.survey = Some(exchanges.start_survey(context, peers, Question::Load, LOAD_WINDOW / 2));
        }
    }

    fn end_idle_isolation(&mut self, context: &Context, exchanges: &mut Exchanges, write_counts: &[(TimelineId, u64)]) {
        let Some(isolation) = &mut self.isolation else { return };
        let write_count = write_counts.iter().find(|entry| entry.0 == isolation.timeline).map_or(0, |entry| entry.1);
        let has_low_load = write_count * ISOLATION_END_LOAD_DIVISOR < isolation.load * LOAD_WINDOW.as_secs();
        isolation.cool_window_count = if has_low_load { isolation.cool_window_count + 1 } else { 0 };
        if isolation.cool_window_count >= MIN_DOMINANCE_WINDOW_COUNT && self.call.is_none() {
            let leaders = isolation.shed_timelines.iter().map(|&timeline| (timeline, context.node_id)).collect();
            self.call = Some(exchanges.start_call(context, Command::PreferLeaders(leaders), CALL_TIMEOUT));
            self.isolation = None;
        }
    }

    fn compare_loads(&mut self, context: &Context, exchanges: &mut Exchanges, peer_loads: BTreeMap<NodeId, u64>) {
        let describe_timeline = |&timeline: &TimelineId| {
            let assignment = context.map.get_assignment(timeline)?;
            let load = self.get_timeline_load(timeline);
            // Leading in place of a failed node is temporary, and no reason to change any preference.
            let is_settled = assignment.hosts()[0] == context.node_id && assignment.destination().is_none();
            is_settled.then_some(LedTimeline { timeline, load, replicas: assignment.replicas() })
        };
        let (leaders, dominant) =
            choose_leaders(context.led_timelines.iter().filter_map(describe_timeline).collect(), peer_loads);
        let is_cooling_down = context.now < self.cool_down_end && dominant.is_none();
        self.imbalanced_window_count =
            if leaders.is_empty() || is_cooling_down { 0 } else { self.imbalanced_window_count + 1 };
        let min_window_count =
            if dominant.is_some() { MIN_DOMINANCE_WINDOW_COUNT } else { MIN_IMBALANCED_WINDOW_COUNT };
        if self.imbalanced_window_count >= min_window_count && self.call.is_none() {
            tracing::info!(timeline_count = leaders.len(), load = self.get_load(), "shedding leaderships");
            self.imbalanced_window_count = 0;
            self.cool_down_end = context.now + COOL_DOWN;
            if let Some((timeline, load)) = dominant {
                let mut shed_timelines =
                    self.isolation.take().map(|earlier| earlier.shed_timelines).unwrap_or_default();
                shed_timelines.extend(leaders.iter().map(|&(timeline, _)| timeline));
                self.isolation = Some(Isolation { timeline, load, shed_timelines, cool_window_count: 0 });
            }
            self.call = Some(exchanges.start_call(context, Command::PreferLeaders(leaders), CALL_TIMEOUT));
        }
    }
}

/// Returns new preferred leaders for some of `timelines`, and the dominant timeline with its load, if there is one.
fn choose_leaders(
    mut timelines: Vec<LedTimeline>,
    peer_loads: BTreeMap<NodeId, u64>,
) -> (Leaders, Option<(TimelineId, u64)>) {
    timelines.sort_by_key(|led| Reverse(led.load));
    let Some((hottest, others)) = timelines.split_first() else { return Default::default() };
    let own_load = timelines.iter().map(|led| led.load).sum::<u64>() as f64;
    let mean_peer_load = peer_loads.values().sum::<u64>() as f64 / peer_loads.len().max(1) as f64;
    // A timeline that outweighs a whole peer gets the node to itself, even from idle timelines, which may wake up.
    let is_dominant = hottest.load as f64 > (IMBALANCE_RATIO * mean_peer_load).max(own_load / 2.0);
    // A peer receives only this part of the difference in load, because its other peers shed to it too.
    let shed_fraction = 1.0 / (peer_loads.len() + 1) as f64;
    let min_ratio = if own_load >= SATURATING_LOAD { SATURATED_IMBALANCE_RATIO } else { IMBALANCE_RATIO };
    // For each peer that can receive leaderships: its load, and the load and the number that it has received.
    let mut receivers: BTreeMap<NodeId, (u64, u64, usize)> = peer_loads
        .into_iter()
        .filter(|&(_, load)| load as f64 * min_ratio < own_load)
        .map(|(node, load)| (node, (load, 0, 0)))
        .collect();
    let mut leaders = Vec::new();
    for led in others.iter().filter(|led| is_dominant || led.load > 0) {
        let fits = |&(load, received_load, _): &(u64, u64, usize)| {
            is_dominant || (received_load + led.load) as f64 <= (own_load - load as f64) * shed_fraction
        };
        let candidates = receivers.iter_mut().filter(|(node, state)| led.replicas.contains(node) && fits(state));
        let best = candidates.min_by_key(|(_, (load, received_load, count))| {
            (if led.load == 0 { 0 } else { load + received_load }, *count)
        });
        if let Some((&node, (_, received_load, count))) = best {
            *received_load += led.load;
            *count += 1;
            leaders.push((led.timeline, node));
        }
    }
    (leaders, is_dominant.then_some((hottest.timeline, hottest.load)))
}
