//! Decides which nodes are unreachable, and which of them are dead.
//!
//! The directory receives no heartbeats. A node's peers report it when their failure detectors suspect it, and from
//! then on the leader pings it. Without an answer the map lists it as unreachable, and after `repair_delay` it is dead.
//!
//! When many nodes are unreachable at once, the cause is often a partition or a restart that will end by itself. Such a
//! mass failure is one event with a longer delay, after which its nodes are dead together.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{NodeId, admin::directory::MemberState};

use crate::{context::Context, map::ClusterMap, message::Body};

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A reported node is unreachable if it has not answered this long after the first ping.
const FIRST_PING_TIMEOUT: Duration = Duration::from_millis(200);
/// A node is not dead before this many pings of the present leader went unanswered.
const MIN_PING_COUNT: u32 = 4;
/// How often the destinations of unfinished moves are pinged. They may have no peer that would report them.
const DESTINATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A mass failure is one of more than this many nodes, and of more than a tenth of the cluster.
const MAX_ORDINARY_FAILURE_COUNT: usize = 2;
/// The multiple of `repair_delay` for a mass failure in one failure domain.
const DOMAIN_FAILURE_DELAY_FACTOR: u32 = 4;
/// The same for any other mass failure.
const MASS_FAILURE_DELAY_FACTOR: u32 = 10;
/// How long a report or an answer counts as current. Reports are repeated every 2 s, and each causes a ping.
pub const OBSERVATION_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// The node is a destination that is only being checked.
    None,
    Reported,
    /// It has also left pings unanswered, so the map lists it.
    Confirmed,
}

struct Suspect {
    since: Duration,
    evidence: Evidence,
    ping_count: u32,
    next_ping: Duration,
}

pub struct Health {
    suspects: BTreeMap<NodeId, Suspect>,
    /// When each node last answered. Across a cut link, its peers suspect it nevertheless.
    answer_times: BTreeMap<NodeId, Duration>,
    /// By reporter and suspect: the time of the last report, and how long the suspicion had lasted.
    reports: BTreeMap<(NodeId, NodeId), (Duration, Duration)>,
    /// The same for the hosts that accept no replica.
    disk_pressure_reports: BTreeMap<NodeId, (Duration, Duration)>,
    next_destination_check: Duration,
    /// When a mass failure was last observed. Stragglers get the full delay from then on.
    last_mass_failure: Duration,
}

impl Suspect {
    fn new(now: Duration, evidence: Evidence) -> Self {
        Self { since: now, evidence, ping_count: 0, next_ping: now }
    }

    fn send_due_ping(&mut self, context: &mut Context, node: NodeId) {
        let timeout = if self.ping_count == 0 { FIRST_PING_TIMEOUT } else { PING_INTERVAL };
        if context.poll_timer(&mut self.next_ping, timeout) {
            if self.ping_count >= if self.evidence == Evidence::None { MIN_PING_COUNT } else { 1 } {
                self.evidence = Evidence::Confirmed;
            }
            self.ping_count += 1;
            context.send(node, Body::Ping);
        }
        if self.evidence == Evidence::Reported {
            context.wake_at(self.next_ping);
        }
    }
}

impl Health {
    pub fn new(now: Duration, map: &ClusterMap) -> Self {
        let dead_shards = map.get_nodes_in(&[MemberState::Dead]).into_iter().flat_map(|host| map.iter_shards(host));
        let nodes = map.unreachable_nodes().iter().copied().chain(dead_shards);
        Self {
            suspects: nodes.map(|node| (node, Suspect::new(now, Evidence::Confirmed))).collect(),
            answer_times: BTreeMap::new(),
            reports: BTreeMap::new(),
            disk_pressure_reports: BTreeMap::new(),
            next_destination_check: now + DESTINATION_CHECK_INTERVAL,
            last_mass_failure: Duration::ZERO,
        }
    }

    /// Unlike [`ClusterMap::is_reachable`], it is false from the first report on.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.suspects.get(&node).is_none_or(|suspect| suspect.evidence == Evidence::None)
    }

    pub fn list_unreachable_nodes(&self) -> BTreeSet<NodeId> {
        self.suspects
            .iter()
            .filter(|(_, suspect)| suspect.evidence == Evidence::Confirmed)
            .map(|(&node, _)| node)
            .collect()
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

    pub fn record_disk_pressure(&mut self, now: Duration, node: NodeId, duration: Duration) {
        self.disk_pressure_reports.insert(node.host(), (now, duration));
    }

    /// Returns for how long the host of `node` has had no room for further replicas, if it has none.
    pub fn get_disk_pressure_duration(&self, now: Duration, node: NodeId) -> Option<Duration> {
        let &(report_time, duration) = self.disk_pressure_reports.get(&node.host())?;
        (now < report_time + OBSERVATION_LIFETIME).then_some(duration)
    }

    /// A report of one shard is one of its whole host. The shards that work then answer their pings.
    pub fn handle_report(
        &mut self,
        now: Duration,
        map: &ClusterMap,
        reporter: NodeId,
        suspects: &[(NodeId, Duration)],
    ) {
        let list_shards =
            |&(node, duration): &(NodeId, Duration)| map.iter_shards(node).map(move |shard| (shard, duration));
        for (node, duration) in suspects.iter().flat_map(list_shards) {
            let suspect = self.suspects.entry(node).or_insert(Suspect::new(now, Evidence::Reported));
            // The reporter's duration survives a change of the directory's leader.
            let answer_time = self.answer_times.get(&node).copied().unwrap_or_default();
            suspect.since = suspect.since.min(now.saturating_sub(duration).max(answer_time));
            suspect.evidence = suspect.evidence.max(Evidence::Reported);
            self.reports.insert((reporter, node), (now, duration));
        }
    }

    pub fn send_pings(&mut self, context: &mut Context, map: &ClusterMap) {
        if context.poll_timer(&mut self.next_destination_check, DESTINATION_CHECK_INTERVAL) {
            for &node in map.moving_timelines().iter().flat_map(|&timeline| map.get_hosts(timeline)) {
                self.suspects.entry(node).or_insert(Suspect::new(context.now, Evidence::None));
            }
            self.reports.retain(|_, (report_time, _)| context.now < *report_time + OBSERVATION_LIFETIME);
        }
        self.suspects.retain(|&node, suspect| match map.get_state(node) {
            Some(MemberState::Active | MemberState::Draining) => {
                suspect.send_due_ping(context, node);
                true
            }
            // It reports its own return.
            Some(MemberState::Dead) => true,
            Some(MemberState::Joining | MemberState::Removed) | None => false,
        });
    }

    /// Returns the active hosts with a shard whose delay has passed.
    pub fn find_dead_nodes(&mut self, context: &Context, map: &ClusterMap) -> Vec<NodeId> {
        let mut failures: Vec<_> = self.suspects.iter().map(|(&node, suspect)| (node.host(), suspect)).collect();
        failures.retain(|&(node, suspect)| {
            suspect.evidence == Evidence::Confirmed && map.get_state(node) == Some(MemberState::Active)
        });
        if failures.is_empty() {
            return Vec::new();
        }
        failures.sort_by_key(|(_, suspect)| suspect.since);
        let mut hosts = BTreeSet::new();
        failures.retain(|&(host, _)| hosts.insert(host));
        let (now, delay) = (context.now, context.settings.repair_delay);
        let max_count = MAX_ORDINARY_FAILURE_COUNT.max(map.get_nodes_in(&[MemberState::Active]).len() / 10);
        let repair_time = match failures.get(max_count) {
            None => self.last_mass_failure + delay,
            Some((_, first_excess)) => {
                self.last_mass_failure = now;
                let domain_node_count = map.count_by_domain(failures.iter().map(|&(node, _)| node))[0];
                let is_one_domain = domain_node_count > max_count && failures.len() - domain_node_count <= max_count;
                first_excess.since
                    + delay * if is_one_domain { DOMAIN_FAILURE_DELAY_FACTOR } else { MASS_FAILURE_DELAY_FACTOR }
            }
        };
        failures.retain(|(_, suspect)| {
            suspect.ping_count >= MIN_PING_COUNT && now >= repair_time.max(suspect.since + delay)
        });
        failures.into_iter().map(|(node, _)| node).collect()
    }
}
