//! The commands that move all replicas off nodes, and remove them.

use std::collections::BTreeSet;

use vatline_model::{ErrorCode, Failure, Key, NodeId, Row, TimelineId, Timelines, admin::directory::MemberState};

use super::{
    Leader,
    commands::{RECOVERING_MAJORITY_MESSAGE, report_progress},
    repeats::Subject,
};
use crate::{
    context::Context,
    message::Reply,
    operations::refuse_request,
    planning::{Balancing, DEFAULT_REPLICA_COUNT, can_have_majority, can_move_to, limit_replica_count, plan_moves},
};

/// A row with this byte and the big-endian node id as its key marks a node that `Command::StartDrain` has named. Its value
/// is the id of that command, or empty if release 0.5.0 has written it.
const RETAINED_NODE_KEY_PREFIX: u8 = b'h';

fn encode_retained_node_key(node: NodeId) -> Key {
    Key::from(&[RETAINED_NODE_KEY_PREFIX][..]).with_suffix(&node.0.to_be_bytes())
}

fn decode_drain_id(row: &Row) -> u64 {
    row.get_value().and_then(|value| value.try_into().ok()).map_or(0, u64::from_be_bytes)
}

impl Leader {
    pub(super) fn start_drain(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        id: u64,
        nodes: &[NodeId],
    ) -> Result<Reply, Failure> {
        for &node in nodes {
            if let (last_id, Some(refusal)) = Subject::Drain(node).read_last_request(timelines)
                && id <= last_id
            {
                return Err(refusal);
            }
        }
        let draining_nodes = self.drain_nodes(context, nodes).inspect_err(|refusal| {
            nodes.iter().for_each(|&node| Subject::Drain(node).write_last_request(timelines, id, Some(refusal)));
        })?;
        for &node in &draining_nodes {
            let key = encode_retained_node_key(node);
            let drain_id = id.max(decode_drain_id(&timelines.read_row(TimelineId::DIRECTORY, &key)));
            timelines.write_row(TimelineId::DIRECTORY, key, Row::from_value(&drain_id.to_be_bytes()));
        }
        let hosts = self.map.live_assignments().map(|(_, assignment)| assignment.hosts());
        Ok(report_progress(
            hosts.filter(|hosts| hosts.iter().any(|node| draining_nodes.contains(&node.host()))).count() as u32,
        ))
    }

    /// Undoes the unfinished moves off `nodes`, which then get their share of the replicas like new ones.
    pub(super) fn cancel_drain(
        &mut self,
        timelines: &mut impl Timelines,
        id: u64,
        nodes: &[NodeId],
    ) -> Result<Reply, Failure> {
        let is_member = |node: NodeId| {
            node == node.host() && self.map.get_state(node).is_some_and(|state| state != MemberState::Removed)
        };
        if let Some(node) = nodes.iter().find(|&&node| !is_member(node)) {
            return refuse_request(format!("node={node} is not a member, or has been removed"));
        }
        let mut returning_nodes = BTreeSet::new();
        for &node in nodes {
            // A late copy must not end a later drain, whose id is in the row of the retained node.
            let drain_row = timelines.read_row(TimelineId::DIRECTORY, &encode_retained_node_key(node));
            if id <= Subject::Drain(node).read_last_request(timelines).0.max(decode_drain_id(&drain_row)) {
                continue;
            }
            let refusal = Failure::new(ErrorCode::InvalidRequest, format!("the drain of node={node} was cancelled"));
            Subject::Drain(node).write_last_request(timelines, id, Some(&refusal));
            timelines.write_row(TimelineId::DIRECTORY, encode_retained_node_key(node), Row::default());
            if self.map.get_state(node) == Some(MemberState::Draining) {
                let has_run = self.map.get_disks(node).is_some_and(|disks| !disks.registrations.is_empty());
                self.map.set_state(node, if has_run { MemberState::Active } else { MemberState::Joining });
                returning_nodes.insert(node);
            }
        }
        if returning_nodes.is_empty() {
            return Ok(report_progress(0));
        }
        for timeline in self.map.moving_timelines().clone() {
            let assignment = self.map.get_assignment(timeline).expect("a moving timeline is in the map");
            let (replicas, map) = (assignment.replicas(), &self.map);
            let is_working =
                |&node: &NodeId| map.get_state(node) == Some(MemberState::Active) && map.is_reachable(node);
            if replicas.iter().any(|node| returning_nodes.contains(&node.host()))
                && replicas.iter().all(is_working)
                && can_move_to(map, assignment, replicas)
            {
                self.map.set_assignment(timeline, assignment.with_goal(replicas));
            }
        }
        plan_moves(&mut self.map, Balancing::Level);
        Ok(report_progress(0))
    }

    /// Drains `nodes` in one plan, so that none receives the replicas of another. Returns those that are not removed yet.
    fn drain_nodes(&mut self, context: &Context, nodes: &[NodeId]) -> Result<BTreeSet<NodeId>, Failure> {
        if let Some(node) = nodes.iter().find(|&&node| node != node.host() || self.map.get_member(node).is_none()) {
            return refuse_request(format!("node={node} is not a member"));
        }
        let has_state = |node, state| self.map.get_state(node) == Some(state);
        let nodes: BTreeSet<_> = nodes.iter().copied().filter(|&node| !has_state(node, MemberState::Removed)).collect();
        let new_nodes: Vec<_> = nodes.iter().copied().filter(|&node| !has_state(node, MemberState::Draining)).collect();
        // Other nodes can have died since the drain began.
        self.check_capacity_without(&nodes)?;
        if new_nodes.is_empty() {
            self.check_drain_destinations(&nodes)?;
        } else {
            for node in new_nodes {
                self.spares.check_spares_on(context, &self.map, node);
                self.map.set_state(node, MemberState::Draining);
            }
            plan_moves(&mut self.map, Balancing::Level);
        }
        Ok(nodes)
    }

    /// Removes `node` if it hosts no timeline. Its record is copied by the operator's command, after `Command::StartDrain`.
    pub(super) fn finish_drain(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        node: NodeId,
    ) -> Result<Reply, Failure> {
        let is_member =
            node == node.host() && self.map.get_state(node).is_some_and(|state| state != MemberState::Removed);
        if is_member && timelines.read_row(TimelineId::DIRECTORY, &encode_retained_node_key(node)).is_empty() {
            if let (_, Some(refusal)) = Subject::Drain(node).read_last_request(timelines) {
                return Err(refusal);
            }
            return refuse_request(format!(
                "no drain of node={node} has started. The command of a release before 0.3.0 would lose that node's \
                 record; run `vatline node drain` with the same binary as the nodes"
            ));
        }
        self.drain_nodes(context, &[node])?;
        let hosted_count = self.map.count_hosted_timelines(node);
        if is_member && hosted_count == 0 {
            tracing::info!(%node, "removed a drained node");
            self.map.set_state(node, MemberState::Removed);
        }
        Ok(report_progress(if is_member { hosted_count } else { 0 }))
    }

    /// Fails if recovering disks leave a timeline of the draining `nodes` without a destination.
    fn check_drain_destinations(&self, nodes: &BTreeSet<NodeId>) -> Result<(), Failure> {
        let has_recovering_node = self.map.get_nodes().into_iter().any(|other| self.map.is_recovering(other));
        for (timeline, assignment) in self.map.live_assignments().take_while(|_| has_recovering_node) {
            if let Some(node) = assignment.goal().iter().map(|node| node.host()).find(|node| nodes.contains(node))
                && can_have_majority(&self.map, assignment)
            {
                return refuse_request(format!(
                    "cannot move timeline={timeline} off node={node}: {RECOVERING_MAJORITY_MESSAGE}"
                ));
            }
        }
        Ok(())
    }

    /// Only the directory may lose replicas through a drain, and it keeps three.
    fn check_capacity_without(&self, nodes: &BTreeSet<NodeId>) -> Result<(), Failure> {
        let active_count =
            self.map.get_nodes_in(&[MemberState::Active]).iter().filter(|node| !nodes.contains(node)).count();
        for (timeline, assignment) in self.map.live_assignments() {
            let replica_count = match timeline {
                TimelineId::DIRECTORY => limit_replica_count(DEFAULT_REPLICA_COUNT, assignment.goal().len()),
                _ => assignment.goal().len(),
            };
            if replica_count > active_count
                && let Some(node) = assignment.hosts().iter().map(|node| node.host()).find(|node| nodes.contains(node))
            {
                return refuse_request(format!(
                    "draining node={node} would leave active_node_count={active_count}, and timeline={timeline} needs \
                     replica_count={replica_count}; add a node first, or start one that is dead"
                ));
            }
        }
        Ok(())
    }
}
