//! Sends each request to the node that is thought to lead its timeline.

use std::time::Duration;

use vatline_commit::{
    CommitMessage,
    stream::{Inquiry, MirrorMessage, ParticipantMessage, SequencerMessage, WitnessMessage},
};
use vatline_model::{LeaderStatus, NodeId, TimelineId};

use super::{Router, probes::Probe};
use crate::{
    Host,
    wire::{Body, MirrorRequest, Request, Routed, SequencerRequest},
};

const MAX_FORWARD_COUNT: u8 = 2;

/// The way that a request took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    node: NodeId,
    relay: Option<NodeId>,
    is_detoured: bool,
}

#[derive(Debug)]
pub(super) struct Hint {
    pub leader: NodeId,
    /// When `leader` last said that it serves.
    pub confirmed_at: Option<Duration>,
}

impl Router {
    /// Returns `None` if the request waits for a leader.
    pub fn send_request(
        &mut self,
        host: &mut Host,
        timeline: TimelineId,
        request: Request,
        is_deferrable: bool,
    ) -> Option<Route> {
        let routed = Routed { timeline, origin: self.node, forward_count: 0, request };
        let is_parked = self.probes.get(&timeline).is_some_and(Probe::is_leaderless);
        let Some(node) = self.choose_node(host, timeline).filter(|_| !is_parked) else {
            self.park_request(host, routed);
            return None;
        };
        self.send(node, Body::Request(routed), is_deferrable);
        let is_detoured = self.detours.get_relay(node).is_some();
        Some(Route { node, relay: self.relays.get_relay(node), is_detoured })
    }

    /// Returns true if a request that took `route` should be repeated, because it would now go elsewhere.
    pub fn has_better_route(&self, host: &Host, timeline: TimelineId, route: Route) -> bool {
        Some(route.node) != self.choose_node(host, timeline) || self.is_path_broken(host, route)
    }

    /// Returns true if a request that took `route` has probably been lost.
    pub fn is_route_broken(&self, host: &Host, route: Route) -> bool {
        host.timelines.get_failure_detector().is_silent(route.node) || self.is_path_broken(host, route)
    }

    /// Handles a request for a timeline that this node does not serve.
    pub fn redirect_request(&mut self, host: &mut Host, mut routed: Routed) {
        host.timelines.activate_timeline(routed.timeline);
        match host.timelines.get_leader_status(routed.timeline) {
            LeaderStatus::Known(leader) if leader != self.node && routed.forward_count < MAX_FORWARD_COUNT => {
                self.report_leader(host, routed.timeline, routed.origin, false);
                routed.forward_count += 1;
                self.send(leader, Body::Request(routed), false);
            }
            _ => self.send(routed.origin, Body::Bounce(routed), false),
        }
    }

    /// Notes the leader that sent `routed`, if the answer goes to its timeline. Nothing waits for such an answer here,
    /// so nothing would probe that timeline, and every repetition would be answered to a leader that has failed.
    pub fn learn_sender(&mut self, host: &mut Host, routed: &Routed) {
        let timeline = match routed.request {
            Request::Commit(CommitMessage::Propose { ref proposal, .. }) => proposal.ballot.timeline,
            Request::Commit(
                CommitMessage::Inquire { acceptor: sender, .. }
                | CommitMessage::RequestDecision { participant: sender, .. }
                | CommitMessage::PromiseWitness { participant: sender, .. },
            ) => sender,
            Request::Deliver { source, .. } => source.peer,
            ref request => match find_stream_sender(request) {
                Some(timeline) => timeline,
                None => return,
            },
        };
        host.timelines.get_failure_detector_mut().set_silent(routed.origin, false);
        self.suggest_leader(timeline, routed.origin);
    }

    pub fn suggest_leader(&mut self, timeline: TimelineId, leader: NodeId) {
        if self.hints.get(&timeline).is_none_or(|hint| hint.leader != leader) {
            self.hints.insert(timeline, Hint { leader, confirmed_at: None });
        }
    }

    /// Returns the node to which a request for `timeline` goes now.
    pub fn choose_node(&self, host: &Host, timeline: TimelineId) -> Option<NodeId> {
        if let LeaderStatus::Known(leader) = host.timelines.get_leader_status(timeline) {
            return Some(leader);
        }
        let replicas = host.placement.get_replicas(timeline);
        let hint = self
            .hints
            .get(&timeline)
            .map(|hint| hint.leader)
            .filter(|&node| host.timelines.get_failure_detector().is_reachable(node));
        let mut reachable =
            replicas.iter().copied().filter(|&node| host.timelines.get_failure_detector().is_reachable(node));
        hint.or_else(|| reachable.clone().find(|&node| !host.timelines.get_failure_detector().is_degraded(node)))
            .or_else(|| reachable.next())
            .or(replicas.first().copied())
    }

    /// Returns true if the relay of `route` has failed, or a detour has replaced its link.
    fn is_path_broken(&self, host: &Host, route: Route) -> bool {
        match route.relay {
            Some(relay) => host.timelines.get_failure_detector().is_silent(relay),
            None => !route.is_detoured && self.detours.get_relay(route.node).is_some(),
        }
    }
}

/// Returns the timeline whose leader sent `request`, if it is a message of a stream that is answered to that timeline.
fn find_stream_sender(request: &Request) -> Option<TimelineId> {
    match request {
        Request::Branch(ParticipantMessage::Confirm { stream, .. } | ParticipantMessage::Propose { stream, .. })
        | Request::Mirror(MirrorRequest::Protocol(MirrorMessage::Append { stream, .. })) => Some(stream.sequencer),
        Request::Witness(WitnessMessage::Complete { log, .. }) => Some(log.stream.sequencer),
        Request::Mirror(MirrorRequest::Invite { sequencer, .. }) => Some(*sequencer),
        Request::Sequencer(SequencerRequest::Protocol(SequencerMessage::Closed { .. }))
        | Request::Mirror(MirrorRequest::Protocol(MirrorMessage::Fence(_))) => Some(TimelineId::DIRECTORY),
        Request::Sequencer(SequencerRequest::OfferMirror { mirror, .. }) => Some(mirror.timeline),
        Request::Witness(WitnessMessage::Close(stream)) => Some(stream.mirror?.timeline),
        Request::Sequencer(SequencerRequest::Protocol(SequencerMessage::Inquire(Inquiry { participant, .. }))) => {
            *participant
        }
        Request::Witness(WitnessMessage::Inquire(request)) => request.inquiry.participant,
        _ => None,
    }
}
