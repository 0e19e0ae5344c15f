//! Finds the leader of a timeline by asking its replicas.

use std::time::Duration;

use vatline_model::{Failure, LeaderStatus, NodeId, TimelineId, Timelines, admin::directory::Location};

use super::{CONFIRMATION_TIMEOUT, refuse_request};
use crate::{
    context::Context,
    exchanges::{Answers, Exchanges},
    map::{Assignment, Nodes, get_majority},
    message::{Answer, Command, ExchangeId, Question},
};

const LOCATE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Locator {
    timeline: TimelineId,
    /// The hosts according to the map when the survey started.
    asked_hosts: Nodes,
    survey: ExchangeId,
    /// The call that follows the survey if the map lacks the timeline. Only the directory can confirm an absence.
    confirmation: Option<ExchangeId>,
}

impl Locator {
    /// For a timeline that this node does not know, it asks the directory's hosts, to learn whether its map is stale.
    pub fn start(context: &Context, exchanges: &mut Exchanges, timeline: TimelineId) -> Self {
        let asked_hosts = Nodes::from(context.map.get_hosts(timeline));
        let nodes = if asked_hosts.is_empty() { context.map.get_hosts(TimelineId::DIRECTORY) } else { &asked_hosts };
        let survey = exchanges.start_survey(context, nodes.iter().copied(), Question::Leader(timeline), LOCATE_TIMEOUT);
        Self { timeline, asked_hosts, survey, confirmation: None }
    }

    pub fn poll(
        &mut self,
        context: &Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Option<Result<Location, Failure>> {
        let timeline = self.timeline;
        if let Some(call) = self.confirmation {
            let result = exchanges.take_reply(context, call)?;
            if context.map.get_assignment(timeline).is_none() {
                return Some(result.and_then(|_| refuse_request(format!("timeline={timeline} does not exist"))));
            }
            *self = Self::start(context, exchanges, timeline);
        }
        if context.map.get_hosts(timeline) != &self.asked_hosts[..] {
            exchanges.cancel_survey(self.survey);
            *self = Self::start(context, exchanges, timeline);
            return None;
        }
        let Some(assignment) = context.map.get_assignment(timeline) else {
            exchanges.take_answers(context, timelines, self.survey)?;
            self.confirmation = Some(exchanges.start_call(context, Command::Synchronize, CONFIRMATION_TIMEOUT));
            return None;
        };
        let leader =
            match exchanges.peek_answers(context, self.survey).and_then(|answers| find_leader(assignment, answers)) {
                Some(leader) => {
                    exchanges.cancel_survey(self.survey);
                    Some(leader)
                }
                None => find_leader(assignment, &exchanges.take_answers(context, timelines, self.survey)?),
            };
        // A leader outside the settled replicas shows that the move has taken effect.
        let has_moved = leader.is_some_and(|leader| !assignment.replicas().contains(&leader));
        let replicas = if has_moved { assignment.goal() } else { assignment.replicas() }.to_vec();
        Some(Ok(Location { timeline, replicas, leader, moving_to: assignment.destination().map(<[_]>::to_vec) }))
    }
}

/// Returns the node that serves the timeline and that a majority follows.
fn find_leader(assignment: &Assignment, answers: &Answers) -> Option<NodeId> {
    let serving = answers.iter().filter(|(_, answer)| matches!(answer, Answer::Leader { is_serving: true, .. }));
    serving.map(|(&node, _)| node).find(|&leader| {
        let is_following = |node: &&NodeId| {
            matches!(answers.get(node), Some(Answer::Leader { status, .. }) if *status == LeaderStatus::Known(leader))
        };
        let has_majority = |nodes: &[NodeId]| nodes.iter().filter(is_following).count() >= get_majority(nodes.len());
        has_majority(assignment.replicas()) || has_majority(assignment.goal())
    })
}
