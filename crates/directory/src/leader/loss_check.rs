//! Finds the nodes with a copied disk that only a missing one could verify, and marks them as recovering.
//!
//! Such a copy keeps its registration. But the return of the missing disk can refute it, and that discards its replicas
//! together with those of the disk that is exchanged. So the leader polls the status while any node is recovering.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{NodeId, TimelineId, Timelines, admin::directory::MemberState};

use crate::{
    context::Context,
    exchanges::{Answers, Exchanges},
    map::{ClusterMap, NodeDisks},
    message::{Answer, ExchangeId, Question},
    operations::status::build_status,
    planning::{Balancing, plan_moves},
};

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LossCheck {
    /// The running survey, and the number of registrations at its start.
    survey: Option<(ExchangeId, usize)>,
    next_survey_time: Duration,
    /// The number of registrations at the start of the last survey that has ended.
    checked_registration_count: usize,
    /// The nodes that were missing from a lost timeline, until they report no missing timeline.
    missing_nodes: BTreeSet<NodeId>,
}

impl LossCheck {
    /// Returns true if a node is recovering, and no survey has followed the latest registration.
    pub fn is_pending(&self, map: &ClusterMap) -> bool {
        has_recovering_node(map) && self.checked_registration_count != count_registrations(map)
    }

    pub fn can_finish_recovery(&self, map: &ClusterMap, node: NodeId) -> bool {
        !self.is_pending(map) && !self.missing_nodes.contains(&node)
    }

    pub fn tick(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
        map: &mut ClusterMap,
    ) {
        if let Some((id, registration_count)) = self.survey {
            let Some(answers) = exchanges.take_answers(context, timelines, id) else { return };
            (self.survey, self.checked_registration_count) = (None, registration_count);
            self.mark_missing_nodes(map, &answers);
        }
        if has_recovering_node(map)
            && (context.poll_timer(&mut self.next_survey_time, SURVEY_INTERVAL) || self.is_pending(map))
        {
            let id = exchanges.start_survey(context, iter_live_nodes(map), Question::Status, SURVEY_INTERVAL);
            self.survey = Some((id, count_registrations(map)));
        }
    }

    pub fn cancel_survey(&mut self, exchanges: &mut Exchanges) {
        if let Some((id, _)) = self.survey.take() {
            exchanges.cancel_survey(id);
        }
    }

    fn mark_missing_nodes(&mut self, map: &mut ClusterMap, answers: &Answers) {
        let lost_timelines = build_status(map, &[], answers.clone()).lost_timelines;
        let is_lost = |timeline: &TimelineId| lost_timelines.binary_search(timeline).is_ok();
        let mut has_marked_node = false;
        for (&node, answer) in answers {
            let Answer::Status(status) = answer else { continue };
            if status.missing_timelines.is_empty() {
                self.missing_nodes.remove(&node);
            } else if status.missing_timelines.iter().any(is_lost) {
                self.missing_nodes.insert(node);
                if let Some(disks) = map.get_disks(node).filter(|disks| !disks.is_recovering) {
                    map.set_disks(node, NodeDisks { is_recovering: true, ..disks.clone() });
                    has_marked_node = true;
                }
            }
        }
        if has_marked_node {
            plan_moves(map, Balancing::RepairOnly);
        }
    }
}

fn iter_live_nodes(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
    let members = map.members().filter(|member| !matches!(member.state, MemberState::Dead | MemberState::Removed));
    members.map(|membership| membership.member.id)
}

fn has_recovering_node(map: &ClusterMap) -> bool {
    iter_live_nodes(map).any(|node| map.is_recovering(node))
}

fn count_registrations(map: &ClusterMap) -> usize {
    map.members()
        .filter_map(|membership| map.get_disks(membership.member.id))
        .map(|disks| disks.registrations.len())
        .sum()
}
