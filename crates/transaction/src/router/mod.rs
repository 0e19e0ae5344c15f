//! Carries the layer's messages: to the leader of a timeline or to a node, and directly, through a relay or on a detour.

mod lost_replicas;
mod probes;
mod processes;
mod requests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

pub(crate) use probes::Health;
pub(crate) use processes::Processes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
pub(crate) use requests::Route;
use rustc_hash::FxHashMap;
use vatline_commit::Process;
use vatline_model::{Condition, NodeId, TimelineId, Timestamp};

use self::{probes::Probe, requests::Hint};
use crate::{
    Host, Output, Settings,
    relay::{Detours, Packet, Relays},
    timeouts::{SyncTimes, Timeouts},
    timers::Timers,
    wire::{Body, PeerMessage, Reply},
};

pub(crate) struct Router {
    node: NodeId,
    incarnation: u32,
    condition: Condition,
    random: SmallRng,
    pub timeouts: Timeouts,
    pub detours: Detours,
    pub processes: Processes,
    pub relays: Relays,
    /// Until this monotonic time, the node counts as busy because a sequencer had a backlog.
    sequencer_busy_until: Duration,
    hints: FxHashMap<TimelineId, Hint>,
    probes: BTreeMap<TimelineId, Probe>,
    /// The start time tells a probe from an earlier one of the same timeline.
    probe_timers: Timers<(TimelineId, Duration)>,
    lost_replicas: lost_replicas::LostReplicas,
    /// For timelines that this node hosts and does not serve, the nodes that have probed them, and when the last did.
    watchers: BTreeMap<TimelineId, (BTreeSet<NodeId>, Duration)>,
    /// Messages from this node to itself. Queueing them keeps every handler from being re-entered.
    pub loopback: VecDeque<Body>,
    /// Each with its recipient, and whether it is deferrable.
    messages: Vec<(NodeId, Body, bool)>,
    packets: Vec<(NodeId, Packet, bool)>,
}

impl Router {
    pub fn new(Process { node, incarnation }: Process, settings: &Settings, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            node,
            incarnation,
            condition: Condition::default(),
            relays: Relays::new(node, settings, random.random()),
            sequencer_busy_until: Duration::ZERO,
            random,
            timeouts: Timeouts::new(settings, Duration::ZERO, SyncTimes::default(), 0),
            detours: Detours::default(),
            processes: Processes::default(),
            hints: FxHashMap::default(),
            probes: BTreeMap::new(),
            probe_timers: Timers::new(),
            lost_replicas: Default::default(),
            watchers: BTreeMap::new(),
            loopback: VecDeque::new(),
            messages: Vec::new(),
            packets: Vec::new(),
        }
    }

    pub fn send(&mut self, node: NodeId, body: Body, is_deferrable: bool) {
        if node == self.node {
            self.loopback.push_back(body);
        } else {
            self.relays.record_departure(node, &body, is_deferrable);
            self.messages.push((node, body, is_deferrable));
        }
    }

    pub fn reply(&mut self, node: NodeId, reply: Reply) {
        self.send(node, Body::Reply(reply), false);
    }

    /// Appends the messages for this node to `bodies`. Returns the number of messages for other nodes.
    pub fn handle_message(
        &mut self,
        host: &mut Host,
        sender: NodeId,
        message: PeerMessage,
        bodies: &mut Vec<Body>,
    ) -> u64 {
        let (now, detector) = (host.now, host.timelines.get_failure_detector_mut());
        detector.record_message(sender, message.condition);
        self.processes.record_message(now.monotonic, Process { node: sender, incarnation: message.incarnation });
        self.relays.handle_packet(now.monotonic, sender, message.packet, &mut self.detours, |source, body| {
            detector.set_silent(source, false);
            bodies.push(body);
        })
    }

    pub fn handle_disconnect(&mut self, host: &mut Host, node: NodeId) {
        host.timelines.get_failure_detector_mut().set_silent(node, true);
        self.detours.remove_relay(node);
        self.relays.handle_disconnect(node);
        self.processes.remove_node(node);
    }

    /// Records that a run has ended with submissions that a sequencer could have executed. That load would move with the
    /// leadership, so the stalls that it causes must not degrade the node.
    pub fn record_sequencer_backlog(&mut self, now: Duration) {
        /// Longer than an iteration of a saturated node, which can empty the queue before it reads the next submissions.
        const BUSY_DURATION: Duration = Duration::from_millis(500);
        self.sequencer_busy_until = now + BUSY_DURATION;
    }

    /// Updates the timeouts and the relays.
    pub fn advance_time(&mut self, host: &mut Host, settings: &Settings) {
        self.timeouts.update(
            settings,
            host.timelines.get_round_trip(),
            SyncTimes {
                lower_bound: host.timelines.get_failure_detector().slow_sync_time,
                sample: host.timelines.get_sync_time(),
            },
            host.placement.get_node_count(),
        );
        let detector = host.timelines.get_failure_detector_mut();
        self.condition = detector.get_condition(self.node);
        while let Some(node) = detector.poll_degraded_node() {
            self.hints.retain(|_, hint| hint.leader != node);
        }
        host.timelines.set_serving_cluster(self.relays.has_role() || host.now.monotonic < self.sequencer_busy_until);
        host.timelines.set_cut_link_count(self.detours.count_cut_links());
        self.relays.advance_time(host, &mut self.detours);
    }

    /// Call it after the inputs, which may hold the answers that a timer would miss.
    pub fn fire_timers(&mut self, host: &mut Host) {
        self.discover_processes(host);
        while let Some(timers) = self.probe_timers.pop_due(host.now.monotonic) {
            timers.into_iter().for_each(|(timeline, started_at)| self.handle_probe_timer(host, timeline, started_at));
        }
    }

    pub fn get_deadline(&self) -> Duration {
        if !self.loopback.is_empty() {
            return Duration::ZERO;
        }
        self.probe_timers.get_deadline().into_iter().chain(self.relays.get_deadline()).min().unwrap_or(Duration::MAX)
    }

    fn create_packets(&mut self) {
        for (node, body, is_deferrable) in self.messages.drain(..) {
            let routed = self.relays.route_message(node, body, is_deferrable);
            self.packets.extend(routed.map(|(node, packet)| (node, packet, is_deferrable)));
        }
    }

    /// Chooses the way of each pending message. They can themselves make this node a hub, as a new leader's reports do.
    pub fn detour_packets(&mut self, host: &Host) {
        self.relays.update_hub(host, &mut self.detours, &self.processes);
        self.create_packets();
        for (node, packet, _) in &mut self.packets {
            self.relays.detour_packet(host, &self.detours, node, packet);
        }
    }

    /// Returns the packets that are due, each with `clock`.
    pub fn drain_outputs(&mut self, clock: Timestamp) -> impl Iterator<Item = Output> {
        self.create_packets();
        let (incarnation, condition) = (self.incarnation, self.condition);
        let relayed = self.relays.drain_packets().map(|(node, packet)| (node, packet, false));
        self.packets.drain(..).chain(relayed).map(move |(node, packet, is_deferrable)| Output::Send {
            node,
            message: PeerMessage { clock, incarnation, condition, packet },
            is_deferrable,
        })
    }
}
