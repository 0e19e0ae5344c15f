//! What the executor borrows for one step.

use vatline_model::{Epoch, ErrorCode, Failure, LeaderStatus, NodeId, TimelineId, client::ResponseBody};

use crate::{
    Host, Requester, admission::Overload, executor::describe_unavailable, leader::Leaders, router::Health,
    services::Services,
};

pub(crate) struct Context<'a, 'host> {
    pub host: &'a mut Host<'host>,
    pub services: &'a mut Services,
    /// A transaction reads and commits in its root without a message.
    pub leaders: &'a mut Leaders,
}

impl Context<'_, '_> {
    /// Precedes an execution. The commit timestamp then bounds the recorded time, also on a node whose own clock is behind.
    pub fn follow_wall_time(&mut self) {
        let wall = self.host.timelines.get_wall_time(self.host.now);
        self.services.clock.follow_wall_time(vatline_model::Now { wall, ..self.host.now });
    }

    /// Returns the epoch if this node serves `timeline`, and otherwise answers the request.
    pub fn require_leadership(&mut self, requester: Requester, timeline: TimelineId) -> Option<Epoch> {
        if let Some(leader) = self.leaders.get_mut(&timeline) {
            leader.record_request(self.host.now.monotonic);
            return Some(leader.epoch);
        }
        self.host.timelines.activate_timeline(timeline);
        let leader = self.find_other_leader(timeline);
        let is_vat = timeline != TimelineId::DIRECTORY;
        let is_unavailable = leader.is_none()
            && is_vat
            && self.services.router.probe_timeline(self.host, timeline) == Health::Unavailable;
        let body = if is_unavailable {
            ResponseBody::Refused(describe_unavailable(timeline))
        } else {
            ResponseBody::NotLeader { leader }
        };
        self.services.respond(requester, body);
        None
    }

    pub fn find_other_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        match self.host.timelines.get_leader_status(timeline) {
            LeaderStatus::Known(leader) => Some(leader).filter(|&leader| leader != self.services.node),
            LeaderStatus::NotHosted | LeaderStatus::Electing | LeaderStatus::NoQuorum => None,
        }
    }

    /// Returns the refusal of a request that would wait too long for `cause`, with a retry hint.
    pub fn describe_delay(&mut self, cause: &str, overload: Overload) -> Failure {
        let (delay_ms, limit_ms) = (overload.delay.as_millis(), overload.limit.as_millis());
        self.describe_overload(&format!("the wait for {cause} has delay_ms={delay_ms}, above limit_ms={limit_ms}"))
            .with_retry_delay(overload.get_retry_delay())
    }

    pub fn describe_overload(&mut self, reason: &str) -> Failure {
        self.services.counters.overloaded_total += 1;
        Failure::new(ErrorCode::Overloaded, format!("node {} is overloaded: {reason}", self.services.node))
    }
}
