//! Spreads leaders by load. A busy node compares its load with its peers', and asks the directory to prefer them as
//! leaders of some of its timelines. A node that is not busy sends nothing.
//!
//! A transfer pauses its timeline and empties its row cache, so it must remove a queue: the node's thread is busy, its
//! load is above the mean of its peers, and a round moves only its heaviest timelines.
//!
//! The hottest timeline always stays, because a transfer would pause it and only move the problem. If it outweighs a
//! whole peer, [`Isolation`] decides instead.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{NodeId, TimelineId, Timelines, admin::directory::MemberState};
use vatline_replication::Replicator;

use super::{
    isolation::Isolation,
    load::{LOAD_WINDOW, LoadMeter},
};
use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Answer, Command, ExchangeId, Load, Question},
    planning::list_peer_shards,
};

pub(super) const IMBALANCE_RATIO: f64 = 1.3;

struct Policy {
    /// A peer receives leaderships only if this node's load is this many times its own, and the mean of all peers.
    min_ratio: f64,
    /// The number of windows in which the imbalance with one peer must show. A window without it cancels two.
    min_window_count: u32,
    /// The pause after shedding. A transfer interrupts turns and empties the row cache, and the receivers' averages need
    /// time to show it.
    cool_down: Duration,
    /// Whether this node's steal time counts as load. It comes and goes, so it matters only once it causes a backlog.
    counts_own_steal_time: bool,
}

const NORMAL_POLICY: Policy = Policy {
    min_ratio: IMBALANCE_RATIO,
    min_window_count: 10,
    cool_down: Duration::from_secs(60),
    counts_own_steal_time: false,
};
/// Near saturation the busiest node limits the cluster.
const SATURATED_POLICY: Policy =
    Policy { min_ratio: 1.15, min_window_count: 3, cool_down: Duration::from_secs(6), counts_own_steal_time: true };
/// The values of [`vatline_model::ProcessorScore::busy_percent`] from which each policy applies.
const MIN_BUSY_PERCENT: u8 = 70;
const SATURATED_BUSY_PERCENT: u8 = 90;
/// A round moves at most this fraction of the led timelines, or the minimum.
const ROUND_SIZE_DIVISOR: usize = 32;
const MIN_ROUND_SIZE: usize = 32;
/// A round that would move less than this fraction of the load is not worth its transfers.
const MIN_SHED_FRACTION: f64 = 0.02;
/// For this long after a suspicion, a peer's load is low because its leaderships are still returning.
const RETURN_TIME: Duration = Duration::from_secs(30);

pub(super) type PeerLoads = BTreeMap<NodeId, Load>;

/// A timeline whose leadership this node can pass on.
pub(super) struct Candidate<'a> {
    pub timeline: TimelineId,
    pub load: Load,
    pub replicas: &'a [NodeId],
}

#[derive(Default)]
pub struct Shedder {
    pub meter: LoadMeter,
    isolation: Isolation,
    shed_at: Option<Duration>,
    imbalanced_window_counts: BTreeMap<NodeId, u32>,
    survey: Option<ExchangeId>,
    call: Option<ExchangeId>,
}

impl Shedder {
    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        if let Some(result) = exchanges.poll_call(context, &mut self.call) {
            self.isolation.handle_command_result(result.is_ok());
        }
        if let Some(answers) = self.survey.and_then(|id| exchanges.take_answers(context, replicator, id)) {
            self.survey = None;
            let peer_loads = answers.into_iter().filter_map(|(node, answer)| match answer {
                // A degraded node has little load, and can take none.
                Answer::Load(load) if replicator.degraded_peers().all(|other| other != node) => Some((node, load)),
                _ => None,
            });
            self.compare_loads(context, exchanges, replicator, &peer_loads.collect());
        }
        if !self.meter.tick(context, replicator) || self.survey.is_some() {
            return;
        }
        let is_busy = self.meter.get_node_load().latest >= context.settings.min_shedding_load.into();
        if self.meter.is_bulk_creation_running(context) || !(is_busy || self.isolation.is_active(context)) {
            self.imbalanced_window_counts.clear();
            self.isolation.handle_idle_window();
        } else {
            self.survey = Some(exchanges.start_survey(context, list_peers(context), Question::Load, LOAD_WINDOW / 2));
        }
    }

    fn compare_loads(
        &mut self,
        context: &Context,
        exchanges: &mut Exchanges,
        replicator: &Replicator,
        peer_loads: &PeerLoads,
    ) {
        if self.call.is_some() {
            return;
        }
        let mut command =
            self.isolation.choose_command(context, replicator.get_failure_detector(), &self.meter, peer_loads);
        // While a peer is down, degraded or returning, loads are not what they will be.
        let has_returned = |&node: &NodeId| {
            replicator.get_failure_detector().was_suspected_since(node, context.now.saturating_sub(RETURN_TIME))
        };
        let is_peer_down = replicator
            .suspected_peers()
            .chain(replicator.degraded_peers())
            .chain(peer_loads.keys().copied().filter(has_returned))
            .any(|node| context.map.get_state(node) == Some(MemberState::Active));
        let policy = match replicator.get_processor_score(context.node_id).busy_percent {
            Some(SATURATED_BUSY_PERCENT..) => Some(SATURATED_POLICY),
            Some(MIN_BUSY_PERCENT..) | None => Some(NORMAL_POLICY),
            Some(_) => None,
        };
        let policy = policy.filter(|policy| self.shed_at.is_none_or(|time| context.now >= time + policy.cool_down));
        match policy.filter(|_| !self.isolation.is_active(context) && !is_peer_down) {
            None => self.imbalanced_window_counts.clear(),
            Some(policy) if command.is_none() => {
                let peer_loads = weigh_steal_time(context, replicator, peer_loads, &policy);
                command = self.spread_leaders(context, &peer_loads, policy);
            }
            Some(_) => {}
        }
        self.call = command.map(|command| exchanges.start_call(context, command, CALL_TIMEOUT));
    }

    fn spread_leaders(&mut self, context: &Context, peer_loads: &PeerLoads, policy: Policy) -> Option<Command> {
        let own_load = self.meter.get_node_load();
        let Policy { min_ratio, min_window_count, .. } = policy;
        // For each peer that can receive leaderships: its load, and the load that it has received.
        let mut receivers = BTreeMap::new();
        let mean_load = peer_loads.values().map(|load| load.average).sum::<f64>() / peer_loads.len() as f64;
        for (&node, load) in peer_loads {
            // An average keeps the imbalance of a burst that has ended. The latest window is noisy, so half suffices.
            let is_imbalanced = own_load.average > load.average.max(mean_load) * min_ratio
                && own_load.latest > load.latest * f64::midpoint(1.0, min_ratio);
            let count = self.imbalanced_window_counts.entry(node).or_default();
            *count = if is_imbalanced { (*count + 1).min(min_window_count) } else { count.saturating_sub(2) };
            // All peers that are well on their way take part, because the next chance is a cool-down away.
            if is_imbalanced && *count > min_window_count - 2 {
                // The average of a peer that has just received leaderships is too low.
                receivers.insert(node, (load.average.max(load.latest), 0.0));
            }
        }
        if !self.meter.has_settled()
            || receivers.keys().all(|node| self.imbalanced_window_counts[node] < min_window_count)
        {
            return None;
        }
        // A peer receives only this part of the difference in load, because its other peers shed to it too.
        let shed_fraction = 1.0 / (peer_loads.len() + 1) as f64;
        let (mut leaders, round_size) =
            (Vec::new(), MIN_ROUND_SIZE.max(context.led_timelines.len() / ROUND_SIZE_DIVISOR));
        for Candidate { timeline, load, replicas } in list_candidates(context, &self.meter) {
            if leaders.len() == round_size {
                break;
            }
            let fitting = receivers.iter_mut().filter(|(node, (peer_load, received_load))| {
                replicas.contains(node)
                    && received_load + load.average <= (own_load.average - peer_load) * shed_fraction
            });
            let best = fitting.min_by_key(|(_, (peer_load, received_load))| (peer_load + received_load) as u64);
            if let Some((&node, (_, received_load))) = best.filter(|_| load.average >= 0.5) {
                *received_load += load.average;
                leaders.push((timeline, node));
            }
        }
        let shed_load: f64 = receivers.values().map(|(_, received_load)| received_load).sum();
        if shed_load < MIN_SHED_FRACTION * own_load.average {
            return None;
        }
        tracing::info!(timeline_count = leaders.len(), load = own_load.average as u64, "shedding leaderships");
        self.shed_at = Some(context.now);
        Some(Command::PreferLeaders(leaders))
    }
}

/// Returns the loads that would keep this node's processor as busy as the peers' are.
fn weigh_steal_time(context: &Context, replicator: &Replicator, peer_loads: &PeerLoads, policy: &Policy) -> PeerLoads {
    let get_slowdown = |node| 1.0 + f64::from(replicator.get_processor_score(node).steal_percent) / 100.0;
    let min_factor = if policy.counts_own_steal_time { 0.0 } else { 1.0 };
    let weigh_load = |(&node, load): (&NodeId, &Load)| {
        let factor = (get_slowdown(node) / get_slowdown(context.node_id)).max(min_factor);
        (node, Load { latest: load.latest * factor, average: load.average * factor })
    };
    peer_loads.iter().map(weigh_load).collect()
}

/// Returns the nodes with which this one compares its load. A dedicated node is in no copyset, so it uses those of its
/// followers.
fn list_peers(context: &Context) -> impl Iterator<Item = NodeId> {
    let own_node = [context.node_id];
    let dedicated_timeline = context.map.dedications().get(&context.node_id);
    let nodes = dedicated_timeline.map_or(&own_node[..], |&timeline| context.map.get_hosts(timeline));
    let peers = list_peer_shards(&context.map, context.node_id, &NodeId::list_hosts::<Vec<_>>(nodes)).into_iter();
    peers.filter(|&node| context.map.get_state(node) == Some(MemberState::Active))
}

/// Returns the timelines that this node leads as their preferred leader, by descending load, without the hottest.
pub(super) fn list_candidates<'a>(context: &'a Context, meter: &LoadMeter) -> Vec<Candidate<'a>> {
    let hottest = meter.find_hottest_timeline();
    let describe_timeline = |&timeline: &TimelineId| {
        let assignment = context.map.get_assignment(timeline).filter(|_| Some(timeline) != hottest)?;
        // Leading in place of a failed node is temporary, and no reason to change any preference.
        let is_settled = assignment.hosts()[0] == context.node_id && assignment.destination().is_none();
        is_settled.then(|| Candidate {
            timeline,
            load: meter.get_timeline_load(timeline),
            replicas: assignment.replicas(),
        })
    };
    let mut candidates: Vec<_> = context.led_timelines.iter().filter_map(describe_timeline).collect();
    candidates.sort_by(|left, right| right.load.average.total_cmp(&left.load.average));
    candidates
}
