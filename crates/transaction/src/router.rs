//! Finds the leader of a timeline, and learns which timelines have none.
//!
//! Nothing is watched in advance. Whoever has waited too long for a timeline calls [`Shared::probe_timeline`], and its
//! replicas are then asked until one says that it serves. How long that has failed is the timeline's [`Health`].
//!
//! Every node of a large cluster may be waiting for the same hot timeline, so the replicas are asked rarely. They
//! remember who asked, and the one that becomes leader says so at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_commit::{
    CommitMessage,
    stream::{Inquiry, ParticipantMessage, SequencerMessage, WitnessMessage},
};
use vatline_model::{LeaderStatus, NodeId, TimelineId};

use crate::{
    Host,
    relay::Detours,
    shared::Shared,
    timers::Timer,
    wire::{Body, Reply, Request, Routed, SequencerRequest},
};

const MAX_PARKED_REQUESTS: usize = 4096;
const MAX_FORWARD_COUNT: u8 = 2;
/// A probe ends when nobody has asked about its timeline for this long.
const PROBE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// No attempt should start on the timeline or wait for it.
    Suspected,
    /// Transactions that need the timeline fail.
    Unavailable,
}

/// The way that a request took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    node: NodeId,
    relay: Option<NodeId>,
    is_detoured: bool,
}

#[derive(Debug)]
struct Hint {
    leader: NodeId,
    /// When `leader` last said that it serves.
    confirmed_at: Option<Duration>,
}

#[derive(Debug)]
struct Probe {
    started_at: Duration,
    requested_at: Duration,
    /// When the replicas are next asked.
    next_round_at: Duration,
    /// The node that was thought to lead, until it answers.
    silent_leader: Option<NodeId>,
    /// A leader that has not answered, and a follower that hears it.
    detour_candidate: Option<(NodeId, NodeId)>,
    /// Since when replicas have reported nothing but a missing majority.
    no_quorum_since: Option<Duration>,
    health: Health,
    /// Requests that wait for a leader.
    parked: Vec<Routed>,
}

#[derive(Debug, Default)]
pub(crate) struct Router {
    hints: FxHashMap<TimelineId, Hint>,
    probes: BTreeMap<TimelineId, Probe>,
    /// Nodes that disconnected or ignored a probe, and have sent nothing since.
    silent_nodes: FxHashSet<NodeId>,
    /// Nodes whose latest message said that they are degraded.
    degraded_nodes: FxHashSet<NodeId>,
    pub detours: Detours,
    /// For timelines that this node hosts and does not serve, the nodes that have probed them, and when the last did.
    watchers: BTreeMap<TimelineId, (BTreeSet<NodeId>, Duration)>,
}

impl Router {
    pub fn set_silent(&mut self, node: NodeId, is_silent: bool) {
        if is_silent {
            self.silent_nodes.insert(node);
        } else if !self.silent_nodes.is_empty() {
            self.silent_nodes.remove(&node);
        }
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent_nodes.contains(&node)
    }

    pub fn set_degraded(&mut self, node: NodeId, is_degraded: bool) {
        if !is_degraded {
            self.degraded_nodes.remove(&node);
        } else if self.degraded_nodes.insert(node) {
            self.hints.retain(|_, hint| hint.leader != node);
        }
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.degraded_nodes.contains(&node)
    }

    /// Notes the leader that sent `routed`, if the answer goes to its timeline. Nothing waits for such an answer here,
    /// so nothing would probe that timeline, and every repetition would be answered to a leader that has failed.
    pub fn learn_sender(&mut self, routed: &Routed) {
        let timeline = match routed.request {
            Request::Commit(CommitMessage::Propose { proposal, .. }) => proposal.ballot.timeline,
            Request::Commit(
                CommitMessage::Inquire { acceptor: sender, .. }
                | CommitMessage::Poll { root: sender, .. }
                | CommitMessage::RequestDecision { participant: sender, .. }
                | CommitMessage::RequestPermit { participant: sender, .. },
            ) => sender,
            Request::Deliver { source, .. } => source,
            Request::Branch(ParticipantMessage::Confirm { ref stream, .. }) => stream.sequencer,
            Request::Sequencer(SequencerRequest::Protocol(SequencerMessage::Closed { .. })) => TimelineId::DIRECTORY,
            Request::Witness(WitnessMessage::Complete(ref closure)) => closure.stream.sequencer,
            Request::Sequencer(SequencerRequest::Protocol(SequencerMessage::Inquire(Inquiry {
                participant: Some(timeline),
                ..
            })))
            | Request::Witness(WitnessMessage::Inquire(Inquiry { participant: Some(timeline), .. })) => timeline,
            _ => return,
        };
        self.set_silent(routed.origin, false);
        self.suggest_leader(timeline, routed.origin);
    }

    pub fn suggest_leader(&mut self, timeline: TimelineId, leader: NodeId) {
        if self.hints.get(&timeline).is_none_or(|hint| hint.leader != leader) {
            self.hints.insert(timeline, Hint { leader, confirmed_at: None });
        }
    }

    pub fn get_health(&self, timeline: TimelineId) -> Health {
        self.probes.get(&timeline).map_or(Health::Healthy, |probe| probe.health)
    }

    /// Returns true if `node` may serve this one as a relay, a mirror or a holder.
    pub fn is_usable(&self, host: &Host, node: NodeId) -> bool {
        self.is_reachable(host, node) && !self.is_degraded(node) && !self.detours.is_link_cut(node)
    }

    /// Returns true if the relay of `route` has failed, or a detour has replaced its link.
    fn is_path_broken(&self, route: Route) -> bool {
        match route.relay {
            Some(relay) => self.is_silent(relay),
            None => !route.is_detoured && self.detours.get_relay(route.node).is_some(),
        }
    }

    /// Returns false if `node` seems to have failed.
    pub fn is_reachable(&self, host: &Host, node: NodeId) -> bool {
        !self.is_silent(node) && !host.timelines.is_suspected(node)
    }

    /// Returns the node to which a request for `timeline` goes now.
    pub fn choose_node(&self, host: &Host, timeline: TimelineId) -> Option<NodeId> {
        if let LeaderStatus::Known(leader) = host.timelines.get_leader_status(timeline) {
            return Some(leader);
        }
        let replicas = host.placement.get_replicas(timeline);
        let hint = self.hints.get(&timeline).map(|hint| hint.leader).filter(|&node| self.is_reachable(host, node));
        let mut reachable = replicas.iter().copied().filter(|&node| self.is_reachable(host, node));
        hint.or_else(|| reachable.clone().find(|&node| !self.is_degraded(node)))
            .or_else(|| reachable.next())
            .or(replicas.first().copied())
    }
}

impl Shared {
    /// Returns `None` if the request waits for a leader.
    pub fn send_request(
        &mut self,
        host: &mut Host,
        timeline: TimelineId,
        request: Request,
        is_deferrable: bool,
    ) -> Option<Route> {
        let routed = Routed { timeline, origin: self.node, forward_count: 0, request };
        let is_leaderless = |probe: &Probe| !probe.parked.is_empty() || probe.health == Health::Unavailable;
        let is_parked = self.router.probes.get(&timeline).is_some_and(is_leaderless);
        let Some(node) = self.router.choose_node(host, timeline).filter(|_| !is_parked) else {
            self.park_request(host, routed);
            return None;
        };
        self.send(node, Body::Request(routed), is_deferrable);
        let is_detoured = self.router.detours.get_relay(node).is_some();
        Some(Route { node, relay: self.relays.get_relay(node), is_detoured })
    }

    /// Returns true if a request that took `route` should be repeated, because it would now go elsewhere.
    pub fn has_better_route(&self, host: &Host, timeline: TimelineId, route: Route) -> bool {
        Some(route.node) != self.router.choose_node(host, timeline) || self.router.is_path_broken(route)
    }

    /// Returns true if a request that took `route` has probably been lost.
    pub fn is_route_broken(&self, route: Route) -> bool {
        self.router.is_silent(route.node) || self.router.is_path_broken(route)
    }

    /// Handles a request for a timeline that this node does not serve.
    pub fn redirect_request(&mut self, host: &mut Host, mut routed: Routed) {
        match host.timelines.get_leader_status(routed.timeline) {
            LeaderStatus::Known(leader) if leader != self.node && routed.forward_count < MAX_FORWARD_COUNT => {
                self.report_leader(host, routed.timeline, routed.origin, false);
                routed.forward_count += 1;
                self.send(leader, Body::Request(routed), false);
            }
            _ => self.send(routed.origin, Body::Bounce(routed), false),
        }
    }

    pub fn park_request(&mut self, host: &mut Host, routed: Routed) {
        let probe = self.start_probe(host, routed.timeline);
        if probe.health != Health::Unavailable && probe.parked.len() < MAX_PARKED_REQUESTS {
            probe.parked.push(Routed { forward_count: 0, ..routed });
        }
    }

    /// Checks `timeline` unless its leader answered recently, and returns what is known so far.
    pub fn probe_timeline(&mut self, host: &mut Host, timeline: TimelineId) -> Health {
        let confirmed_at = self.router.hints.get(&timeline).and_then(|hint| hint.confirmed_at);
        let validity = self.scale_interval(self.settings.probe_delay);
        if confirmed_at.is_some_and(|time| host.now.monotonic < time + validity) {
            return self.router.get_health(timeline);
        }
        self.start_probe(host, timeline).health
    }

    /// Tells the nodes that are looking for the leader of `timeline` that this node has become it.
    pub fn announce_leadership(&mut self, host: &Host, timeline: TimelineId) {
        let (mut nodes, probed_at) = self.router.watchers.remove(&timeline).unwrap_or_default();
        if host.now.monotonic > probed_at + self.settings.unavailability_timeout {
            nodes.clear();
        }
        nodes.extend(self.router.probes.contains_key(&timeline).then_some(self.node));

        nodes.into_iter().for_each(|node| self.report_leader(host, timeline, node, true));
    }

    pub fn handle_probe(&mut self, host: &Host, timeline: TimelineId, origin: NodeId, is_serving: bool) {
        if !is_serving && host.timelines.get_leader_status(timeline) != LeaderStatus::NotHosted {
            let (nodes, probed_at) = self.router.watchers.entry(timeline).or_default();
            if host.now.monotonic
                > std::mem::replace(probed_at, host.now.monotonic) + self.settings.unavailability_timeout
            {
                nodes.clear();
            }
            nodes.insert(origin);
        }
        self.report_leader(host, timeline, origin, is_serving);
    }

    fn report_leader(&mut self, host: &Host, timeline: TimelineId, origin: NodeId, is_serving: bool) {
        let status = host.timelines.get_leader_status(timeline);
        self.send(
            origin,
            Body::Reply(Reply::LeaderReport { timeline, reporter: self.node, status, is_serving }),
            false,
        );
    }

    pub fn handle_leader_report(
        &mut self,
        host: &mut Host,
        timeline: TimelineId,
        reporter: NodeId,
        status: LeaderStatus,
        is_serving: bool,
    ) {
        let now = host.now.monotonic;
        self.router.detours.record_probe_answer(reporter);
        let mut is_first_answer = false;
        if let Some(probe) = self.router.probes.get_mut(&timeline) {
            is_first_answer = probe.silent_leader.take_if(|node| *node == reporter).is_some()
                && probe.next_round_at == probe.started_at;
            if is_first_answer {
                probe.next_round_at = now + self.settings.probe_delay;
            }
            probe.detour_candidate = match status {
                LeaderStatus::Known(leader) if leader != reporter && ![leader, reporter].contains(&self.node) => {
                    Some((leader, reporter))
                }
                _ => probe.detour_candidate.filter(|&(leader, _)| leader != reporter),
            };
            match status {
                LeaderStatus::NoQuorum => probe.no_quorum_since = probe.no_quorum_since.or(Some(now)),
                LeaderStatus::Known(_) | LeaderStatus::Electing => probe.no_quorum_since = None,
                LeaderStatus::NotHosted => {}
            }
        }
        if is_serving {
            return self.confirm_leader(host, timeline, reporter);
        }
        match status {
            LeaderStatus::Known(leader) => self.router.suggest_leader(timeline, leader),
            LeaderStatus::NotHosted => host.placement.request_refresh(),
            LeaderStatus::Electing | LeaderStatus::NoQuorum => {}
        }
        if is_first_answer {
            // The presumed leader does not serve. After a transfer its successor does within milliseconds.
            self.probe_replicas(host, timeline, Some(reporter));
        }
    }

    /// Records that `leader` serves `timeline`, and sends it the requests that have waited.
    pub fn confirm_leader(&mut self, host: &mut Host, timeline: TimelineId, leader: NodeId) {
        self.router.hints.insert(timeline, Hint { leader, confirmed_at: Some(host.now.monotonic) });
        let probe = self.router.probes.remove(&timeline);
        self.router.silent_nodes.extend(probe.as_ref().and_then(|probe| probe.silent_leader));
        self.router.set_silent(leader, false);
        for routed in probe.into_iter().flat_map(|probe| probe.parked) {
            self.send(leader, Body::Request(routed), false);
        }
    }

    pub fn handle_probe_timer(&mut self, host: &mut Host, timeline: TimelineId, started_at: Duration) {
        let round_interval = self.scale_interval(self.settings.probe_delay * 5 / 2);
        let (now, settings) = (host.now.monotonic, &self.settings);
        let Some(probe) = self.router.probes.get_mut(&timeline).filter(|probe| probe.started_at == started_at) else {
            return;
        };
        if now > probe.requested_at + PROBE_IDLE_TIMEOUT {
            self.router.probes.remove(&timeline);
            return;
        }
        let has_no_quorum = probe.no_quorum_since.is_some_and(|time| now >= time + settings.unavailability_timeout / 6);
        if has_no_quorum || now >= probe.started_at + settings.unavailability_timeout {
            probe.health = Health::Unavailable;
            probe.parked = Vec::new();
        } else if now >= probe.started_at + settings.suspicion_timeout {
            probe.health = probe.health.max(Health::Suspected);
        }
        let is_round_due = now >= probe.next_round_at;
        let interval =
            if probe.health == Health::Unavailable { settings.probe_delay * 3 } else { settings.probe_delay / 2 };
        // The presumed leader was asked when the probe started.
        let asked_node = probe.silent_leader.filter(|_| probe.next_round_at == started_at);
        if is_round_due {
            probe.next_round_at = now + round_interval;
        }
        let detour = probe.detour_candidate.filter(|_| probe.health != Health::Healthy);
        // A hub is reached through its relays, which are checked separately.
        if let Some((leader, follower)) = detour.filter(|&(leader, _)| !self.relays.is_hub(leader)) {
            if self.router.detours.get_relay(leader).is_some() {
                probe.detour_candidate = None;
                self.send(leader, Body::Probe { timeline, origin: self.node }, false);
            } else {
                self.router.detours.start_trial(now, leader, follower);
            }
        }
        self.schedule(host.now, interval, Timer::Probe { timeline, started_at });
        if is_round_due {
            self.probe_replicas(host, timeline, asked_node);
        }
    }

    fn probe_replicas(&mut self, host: &mut Host, timeline: TimelineId, asked_node: Option<NodeId>) {
        let mut nodes = host.placement.get_replicas(timeline).to_vec();
        if nodes.is_empty() || self.router.get_health(timeline) != Health::Healthy {
            host.placement.request_refresh();
        }
        nodes.extend(self.router.hints.get(&timeline).map(|hint| hint.leader).filter(|leader| !nodes.contains(leader)));
        for node in nodes.into_iter().filter(|&node| Some(node) != asked_node) {
            self.send(node, Body::Probe { timeline, origin: self.node }, false);
        }
    }

    fn start_probe(&mut self, host: &mut Host, timeline: TimelineId) -> &mut Probe {
        let now = host.now.monotonic;
        let mut silent_leader = None;
        if !self.router.probes.contains_key(&timeline) {
            // Usually the leader is only slow, so the other replicas are not asked until the first timer.
            silent_leader = self.router.choose_node(host, timeline);
            match silent_leader {
                Some(node) => {
                    self.relays.check_path(node);
                    self.send(node, Body::Probe { timeline, origin: self.node }, false);
                }
                None => host.placement.request_refresh(),
            }
            self.schedule(host.now, self.settings.probe_delay / 2, Timer::Probe { timeline, started_at: now });
        }
        let probe = self.router.probes.entry(timeline).or_insert_with(|| Probe {
            started_at: now,
            requested_at: now,
            next_round_at: now,
            silent_leader,
            detour_candidate: None,
            no_quorum_since: None,
            health: Health::Healthy,
            parked: Vec::new(),
        });
        probe.requested_at = now;
        probe
    }
}
