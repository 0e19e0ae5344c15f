//! Decides that a node is dead.
//!
//! The directory receives no heartbeats. A node's peers report it when their failure detectors suspect it, and from
//! then on the leader pings it. It is dead when it has been suspected for `repair_delay` and has answered no ping.
//!
//! When many nodes are unreachable at once, the cause is usually a partition or a restart that will end by itself, and
//! copying their data would overload the rest. Then the delay is ten times as long, and nodes are given up one by one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{NodeId, admin::directory::MemberState};

use crate::{context::Context, map::ClusterMap, message::Body};

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A node is not dead before this many pings of the present leader went unanswered.
const MIN_PING_COUNT: u32 = 4;
/// How often the destinations of unfinished moves are pinged. They may have no peer that would report them.
const DESTINATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A mass failure is one of more than this many nodes, and of more than a tenth of the cluster.
const MAX_ORDINARY_FAILURE_COUNT: usize = 2;
const MASS_FAILURE_DELAY_FACTOR: u32 = 10;
/// How long a report or an answer counts as current. Reports are repeated every 2 s, and each causes a ping.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(5);

struct Suspect {
    since: Duration,
    ping_count: u32,
    /// False for a destination that is only being checked.
    is_reported: bool,
}

pub struct Health {
    suspects: BTreeMap<NodeId, Suspect>,
    /// When each node last answered. Across a cut link, its peers suspect it nevertheless.
    answer_times: BTreeMap<NodeId, Duration>,
    /// By reporter and suspect: the time of the last report, and how long the suspicion had lasted.
    reports: BTreeMap<(NodeId, NodeId), (Duration, Duration)>,
    next_ping: Duration,
    next_destination_check: Duration,
    /// When a mass failure was last observed. Stragglers get the full delay from then on.
    last_mass_failure: Duration,
    next_mass_repair: Duration,
}

impl Suspect {
    fn is_unreachable(&self) -> bool {
        self.is_reported || self.ping_count >= MIN_PING_COUNT
    }
}

impl Health {
    pub fn new(now: Duration) -> Self {
        Self {
            suspects: BTreeMap::new(),
            answer_times: BTreeMap::new(),
            reports: BTreeMap::new(),
            next_ping: now,
            next_destination_check: now + DESTINATION_CHECK_INTERVAL,
            last_mass_failure: Duration::ZERO,
            next_mass_repair: now,
        }
    }

    pub fn is_reachable(&self, node: NodeId) -> bool {
        !self.suspects.get(&node).is_some_and(Suspect::is_unreachable)
    }

    pub fn mark_reachable(&mut self, now: Duration, node: NodeId) {
        self.answer_times.insert(node, now);
        self.suspects.remove(&node);
    }

    /// Returns how long `reporter` has suspected `node`, if `node` nevertheless answers the directory.
    pub fn get_cut_duration(&self, now: Duration, reporter: NodeId, node: NodeId) -> Option<Duration> {
        let &(report_time, duration) = self.reports.get(&(reporter, node))?;
        (now < report_time.min(*self.answer_times.get(&node)?) + OBSERVATION_LIFETIME).then_some(duration)
    }

    pub fn handle_report(
        &mut self,
        now: Duration,
        map: &ClusterMap,
        reporter: NodeId,
        suspects: &[(NodeId, Duration)],
    ) {
        for &(node, duration) in suspects.iter().filter(|(node, _)| map.get_state(*node) == Some(MemberState::Active)) {
            let suspect = self.suspects.entry(node).or_insert(Suspect { since: now, ping_count: 0, is_reported: true });
            // The reporter's duration survives a change of the directory's leader.
            let answer_time = self.answer_times.get(&node).copied().unwrap_or_default();
            suspect.since = suspect.since.min(now.saturating_sub(duration).max(answer_time));
            suspect.is_reported = true;
            self.reports.insert((reporter, node), (now, duration));
        }
    }

    /// Returns the nodes to mark as dead.
    pub fn tick(&mut self, context: &mut Context, map: &ClusterMap) -> Vec<NodeId> {
        if context.poll_timer(&mut self.next_destination_check, DESTINATION_CHECK_INTERVAL) {
            let hosts = map.moving_timelines().iter().flat_map(|&timeline| map.get_hosts(timeline));
            for &node in hosts.collect::<BTreeSet<_>>() {
                self.suspects.entry(node).or_insert(Suspect { since: context.now, ping_count: 0, is_reported: false });
            }
        }
        if self.suspects.is_empty() || !context.poll_timer(&mut self.next_ping, PING_INTERVAL) {
            return Vec::new();
        }
        self.suspects.retain(|&node, _| map.get_state(node) == Some(MemberState::Active));
        self.reports.retain(|_, (report_time, _)| context.now < *report_time + OBSERVATION_LIFETIME);
        let dead_nodes = self.find_dead_nodes(context, map);
        for (&node, suspect) in &mut self.suspects {
            suspect.ping_count += 1;
            context.send(node, Body::Ping);
        }
        dead_nodes
    }

    fn find_dead_nodes(&mut self, context: &Context, map: &ClusterMap) -> Vec<NodeId> {
        let delay = context.settings.repair_delay;
        let confirmed = self.suspects.iter().filter(|(_, suspect)| suspect.ping_count >= MIN_PING_COUNT);
        // Peers across a cut link keep reporting a node that answers each ping.
        let unreachable_count =
            self.suspects.values().filter(|suspect| suspect.is_unreachable() && suspect.ping_count > 0).count();
        let active_count = map.get_nodes_in(&[MemberState::Active]).len();
        if unreachable_count <= MAX_ORDINARY_FAILURE_COUNT.max(active_count / 10) {
            let overdue =
                confirmed.filter(|(_, suspect)| suspect.since.max(self.last_mass_failure) + delay <= context.now);
            return overdue.map(|(&node, _)| node).collect();
        }
        self.last_mass_failure = context.now;
        let mut overdue =
            confirmed.filter(|(_, suspect)| suspect.since + delay * MASS_FAILURE_DELAY_FACTOR <= context.now);
        let first = overdue.next().filter(|_| context.poll_timer(&mut self.next_mass_repair, delay / 2));
        first.map(|(&node, _)| node).into_iter().collect()
    }
}
