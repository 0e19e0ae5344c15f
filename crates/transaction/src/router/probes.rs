//! Finds the leader of a timeline, and learns which timelines have none.
//!
//! Nothing is watched in advance. Whoever has waited too long for a timeline calls [`Router::probe_timeline`], and its
//! replicas are then asked until one says that it serves. How long that has failed is the timeline's [`Health`].
//!
//! Every node of a large cluster may be waiting for the same hot timeline, so the replicas are asked rarely. They
//! remember who asked, and the one that becomes leader says so at once.

use std::time::Duration;

use vatline_model::{LeaderStatus, NodeId, TimelineId};

use super::{Router, requests::Hint};
use crate::{
    Host,
    wire::{Body, Routed},
};

const MAX_PARKED_REQUESTS: usize = 4096;
/// A probe ends when nobody has asked about its timeline for this long.
const PROBE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// An ordinary election ends sooner. The clients report an outage after 1.5 s without a leader.
const SLOW_ELECTION_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Healthy,
    /// No attempt should start on the timeline or wait for it.
    Suspected,
    /// Transactions that need the timeline fail.
    Unavailable,
}

#[derive(Debug)]
pub(super) struct Probe {
    started_at: Duration,
    requested_at: Duration,
    /// When the replicas are next asked.
    next_round_at: Duration,
    /// The node that was thought to lead, until it answers.
    silent_leader: Option<NodeId>,
    /// The relay through which it was asked.
    relay: Option<NodeId>,
    /// A leader that has not answered, and a follower that hears it.
    detour_candidate: Option<(NodeId, NodeId)>,
    /// Since when replicas have reported nothing but a missing majority.
    no_quorum_since: Option<Duration>,
    /// When a majority of the replicas last reported an election, or else `started_at`.
    election_reported_at: Duration,
    /// The replicas that have reported one since.
    electing_replicas: Vec<NodeId>,
    health: Health,
    /// Requests that wait for a leader.
    parked: Vec<Routed>,
}

impl Probe {
    pub fn is_leaderless(&self) -> bool {
        !self.parked.is_empty() || self.health == Health::Unavailable
    }

    fn record_election_status(&mut self, now: Duration, replicas: &[NodeId], reporter: NodeId, status: LeaderStatus) {
        self.electing_replicas.retain(|&node| node != reporter);
        if status == LeaderStatus::Electing && replicas.contains(&reporter) {
            self.electing_replicas.push(reporter);
            if 2 * self.electing_replicas.len() > replicas.len() {
                self.electing_replicas.clear();
                self.election_reported_at = now;
            }
        }
    }
}

/// Returns false if the failure detector leaves `timeline` no majority. It knows nothing of an unknown timeline.
fn has_reachable_majority(host: &Host, timeline: TimelineId) -> bool {
    let (replicas, detector) = (host.placement.get_replicas(timeline), host.timelines.get_failure_detector());
    replicas.is_empty() || 2 * replicas.iter().filter(|&&node| detector.is_reachable(node)).count() > replicas.len()
}

impl Router {
    pub fn get_health(&self, timeline: TimelineId) -> Health {
        self.probes.get(&timeline).map_or(Health::Healthy, |probe| probe.health)
    }

    /// Like [`Self::get_health`], for work that takes locks elsewhere before it hears from `timeline`.
    ///
    /// A timeline whose majority seems to have failed is probed, and is suspected unless its leader has answered recently.
    /// That answer overrides the failure detector, because the links of this node or its placement may be at fault.
    pub fn check_health(&mut self, host: &mut Host, timeline: TimelineId) -> Health {
        if has_reachable_majority(host, timeline) {
            return self.get_health(timeline);
        }
        let is_confirmed = self.is_confirmed_within(host, timeline, self.timeouts.recovery);
        self.probe_timeline(host, timeline).max(if is_confirmed { Health::Healthy } else { Health::Suspected })
    }

    /// Returns true if `timeline` is unavailable, or another one on the same nodes is.
    ///
    /// It is for work that can be skipped or repeated, and that would otherwise wait for the probes of many timelines in turn.
    /// A wrong prediction ends with the leader's answer.
    pub fn is_presumed_lost(&mut self, host: &mut Host, timeline: TimelineId) -> bool {
        if self.get_health(timeline) == Health::Unavailable {
            return true;
        }
        let is_predicted = self.lost_replicas.predicts_loss(timeline, host.placement.get_replicas(timeline));
        if is_predicted {
            self.start_probe(host, timeline);
        }
        is_predicted
    }

    /// Returns true if neither a probe nor the failure detector has any evidence against `timeline`.
    pub fn is_presumed_healthy(&self, host: &Host, timeline: TimelineId) -> bool {
        self.get_health(timeline) == Health::Healthy && has_reachable_majority(host, timeline)
    }

    /// Returns true if `vat` has lacked a leader for [`SLOW_ELECTION_TIME`], and a majority has reported an election or has
    /// elected this node. The local replica's state only starts the probe, since it can be due to its link to the leader.
    ///
    /// If that majority is lost, it stays true until clients have got this node's refusal, which precedes their own.
    pub fn check_slow_election(&mut self, host: &mut Host, vat: TimelineId) -> bool {
        // No probe refuses the requests to the directory.
        let is_electing = vat != TimelineId::DIRECTORY && host.timelines.is_electing(vat);
        if is_electing {
            self.probe_timeline(host, vat);
        }
        let Some(probe) = self.probes.get(&vat) else { return false };
        let (now, status) = (host.now.monotonic, host.timelines.get_leader_status(vat));
        let is_current = match probe.no_quorum_since.filter(|_| status == LeaderStatus::NoQuorum) {
            Some(time) => now < time + self.timeouts.missing_quorum * 2 + self.timeouts.poll_interval,
            None => (is_electing || status == LeaderStatus::NoQuorum) && probe.health != Health::Unavailable,
        };
        is_current
            && now >= probe.started_at + SLOW_ELECTION_TIME
            && (probe.election_reported_at > probe.started_at || status == LeaderStatus::Known(self.node))
    }

    /// Returns the presumed leader of `timeline`, if it has said itself that it serves.
    pub fn find_confirmed_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        self.hints.get(&timeline).filter(|hint| hint.confirmed_at.is_some()).map(|hint| hint.leader)
    }

    /// Returns true if a node has said within the last `validity` that it serves `timeline`.
    fn is_confirmed_within(&self, host: &Host, timeline: TimelineId, validity: Duration) -> bool {
        let confirmed_at = self.hints.get(&timeline).and_then(|hint| hint.confirmed_at);
        confirmed_at.is_some_and(|time| host.now.monotonic < time + validity)
    }

    pub fn park_request(&mut self, host: &mut Host, routed: Routed) {
        host.placement.require_timeline(routed.timeline);
        let probe = self.start_probe(host, routed.timeline);
        if probe.health != Health::Unavailable && probe.parked.len() < MAX_PARKED_REQUESTS {
            probe.parked.push(Routed { forward_count: 0, ..routed });
        }
    }

    /// Checks `timeline` unless its leader answered recently, and returns what is known so far.
    pub fn probe_timeline(&mut self, host: &mut Host, timeline: TimelineId) -> Health {
        if self.is_confirmed_within(host, timeline, self.timeouts.repeat_interval) {
            return self.get_health(timeline);
        }
        self.start_probe(host, timeline).health
    }

    /// Tells the nodes that are looking for the leader of `timeline` that this node has become it.
    pub fn announce_leadership(&mut self, host: &Host, timeline: TimelineId) {
        let (mut nodes, probed_at) = self.watchers.remove(&timeline).unwrap_or_default();
        if host.now.monotonic > probed_at + self.timeouts.unavailability {
            nodes.clear();
        }
        nodes.extend(self.probes.contains_key(&timeline).then_some(self.node));

        nodes.into_iter().for_each(|node| self.report_leader(host, timeline, node, true));
        // A leadership can begin after the run. Reports that leave directly make every watcher answer directly.
        self.relays.update_hub(host, &mut self.detours, &self.processes);
    }

    pub fn handle_probe(&mut self, host: &mut Host, timeline: TimelineId, origin: NodeId, is_serving: bool) {
        if !is_serving && host.timelines.get_leader_status(timeline) != LeaderStatus::NotHosted {
            host.timelines.activate_timeline(timeline);
            host.timelines.ping_leader(timeline);
            let (nodes, probed_at) = self.watchers.entry(timeline).or_default();
            if host.now.monotonic > std::mem::replace(probed_at, host.now.monotonic) + self.timeouts.unavailability {
                nodes.clear();
            }
            nodes.insert(origin);
        }
        self.report_leader(host, timeline, origin, is_serving);
    }

    pub(super) fn report_leader(&mut self, host: &Host, timeline: TimelineId, origin: NodeId, is_serving: bool) {
        let status = host.timelines.get_leader_status(timeline);
        self.send(origin, Body::LeaderReport { timeline, reporter: self.node, status, is_serving }, false);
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
        self.detours.record_probe_answer(reporter);
        let mut is_first_answer = false;
        if let Some(probe) = self.probes.get_mut(&timeline) {
            is_first_answer = probe.silent_leader.take_if(|node| *node == reporter).is_some()
                && probe.next_round_at == probe.started_at;
            if is_first_answer {
                probe.next_round_at = now + self.timeouts.probe_delay;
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
            probe.record_election_status(now, host.placement.get_replicas(timeline), reporter, status);
        }
        if is_serving {
            return self.confirm_leader(host, timeline, reporter);
        }
        match status {
            LeaderStatus::Known(leader) => self.suggest_leader(timeline, leader),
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
        self.hints.insert(timeline, Hint { leader, confirmed_at: Some(host.now.monotonic) });
        let probe = self.probes.remove(&timeline);
        self.lost_replicas.record_confirmation(timeline, host.placement.get_replicas(timeline));
        probe
            .iter()
            .filter_map(|probe| probe.silent_leader)
            .for_each(|node| host.timelines.get_failure_detector_mut().set_silent(node, true));
        host.timelines.get_failure_detector_mut().set_silent(leader, false);
        for routed in probe.into_iter().flat_map(|probe| probe.parked) {
            self.send(leader, Body::Request(routed), false);
        }
    }

    pub(super) fn handle_probe_timer(&mut self, host: &mut Host, timeline: TimelineId, started_at: Duration) {
        let round_interval = self.timeouts.probe_interval;
        let (now, timeouts) = (host.now.monotonic, &self.timeouts);
        let Some(probe) = self.probes.get_mut(&timeline).filter(|probe| probe.started_at == started_at) else {
            return;
        };
        if now > probe.requested_at + PROBE_IDLE_TIMEOUT {
            self.probes.remove(&timeline);
            return self.lost_replicas.forget_timeline(timeline);
        }
        let has_no_quorum = probe.no_quorum_since.is_some_and(|time| now >= time + timeouts.missing_quorum);
        let deadline = (probe.election_reported_at + timeouts.unavailability).min(probe.started_at + timeouts.election);
        if has_no_quorum || now >= deadline {
            probe.health = Health::Unavailable;
            probe.parked = Vec::new();
            self.lost_replicas.record_unavailability(timeline, host.placement.get_replicas(timeline));
        } else if now >= probe.started_at + timeouts.suspicion {
            probe.health = probe.health.max(Health::Suspected);
        }
        // A failed relay has lost the probe. The next round would come after its healthy timeline is suspected.
        let current_relay = probe.silent_leader.and_then(|node| self.relays.get_relay(node));
        let detector = host.timelines.get_failure_detector();
        if probe.relay.take_if(|relay| Some(*relay) != current_relay && !detector.is_reachable(*relay)).is_some() {
            probe.next_round_at = now;
        }
        let is_round_due = now >= probe.next_round_at;
        let interval =
            if probe.health == Health::Unavailable { timeouts.probe_delay * 3 } else { timeouts.poll_interval };
        // The presumed leader was asked when the probe started.
        let asked_node = probe.silent_leader.filter(|_| probe.next_round_at == started_at);
        if is_round_due {
            probe.next_round_at = now + round_interval;
        }
        let detour = probe.detour_candidate.filter(|_| probe.health != Health::Healthy);
        // A hub is reached through its relays, which are checked separately.
        if let Some((leader, follower)) = detour.filter(|&(leader, _)| !self.relays.is_hub(leader)) {
            if self.detours.get_relay(leader).is_some() {
                probe.detour_candidate = None;
                self.send(leader, Body::Probe { timeline, origin: self.node }, false);
            } else {
                self.detours.start_trial(now, leader, follower);
            }
        }
        self.probe_timers.schedule(now, interval, (timeline, started_at));
        if is_round_due {
            self.probe_replicas(host, timeline, asked_node);
        }
    }

    fn probe_replicas(&mut self, host: &mut Host, timeline: TimelineId, asked_node: Option<NodeId>) {
        let mut nodes = host.placement.get_replicas(timeline).to_vec();
        if nodes.is_empty() || self.get_health(timeline) != Health::Healthy {
            host.placement.request_refresh();
        }
        nodes.extend(self.hints.get(&timeline).map(|hint| hint.leader).filter(|leader| !nodes.contains(leader)));
        for node in nodes.into_iter().filter(|&node| Some(node) != asked_node) {
            self.send(node, Body::Probe { timeline, origin: self.node }, false);
        }
    }

    fn start_probe(&mut self, host: &mut Host, timeline: TimelineId) -> &mut Probe {
        let now = host.now.monotonic;
        let mut silent_leader = None;
        if !self.probes.contains_key(&timeline) {
            // Usually the leader is only slow, so the other replicas are not asked until the first timer.
            silent_leader = self.choose_node(host, timeline);
            match silent_leader {
                Some(node) => {
                    self.relays.check_path(node);
                    self.send(node, Body::Probe { timeline, origin: self.node }, false);
                }
                None => host.placement.request_refresh(),
            }
            self.probe_timers.schedule(now, self.timeouts.poll_interval, (timeline, now));
        }
        let probe = self.probes.entry(timeline).or_insert_with(|| Probe {
            started_at: now,
            requested_at: now,
            next_round_at: now,
            silent_leader,
            relay: silent_leader.and_then(|node| self.relays.get_relay(node)),
            detour_candidate: None,
            no_quorum_since: None,
            election_reported_at: now,
            electing_replicas: Vec::new(),
            health: Health::Healthy,
            parked: Vec::new(),
        });
        probe.requested_at = now;
        probe
    }
}
