//! The commands that move all replicas off nodes, and remove them.

use std::collections::BTreeSet;

use vatline_model::{Failure, Key, NodeId, Row, TimelineId, Timelines, admin::directory::MemberState};

use super::{
    Leader,
    commands::{RECOVERING_MAJORITY_MESSAGE, report_progress},
    repeats::Subject,
};
use crate::{
    context::Context,
    message::Reply,
    operations::refuse_request,
    planning::{Balancing, DEFAULT_REPLICA_COUNT, can_have_majority, limit_replica_count, plan_moves},
};

/// A row with this byte and the big-endian node id as its key marks a node that `Command::StartDrain` has named.
const RETAINED_NODE_KEY_PREFIX: u8 = b'h';

fn encode_retained_node_key(node: NodeId) -> Key {
    Key::from(&[RETAINED_NODE_KEY_PREFIX][..]).with_suffix(&node.0.to_be_bytes())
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
            timelines.write_row(TimelineId::DIRECTORY, encode_retained_node_key(node), Row::from_value(&[]));
        }
        let hosts = self.map.live_assignments().map(|(_, assignment)| assignment.hosts());
        Ok(report_progress(
            hosts.filter(|hosts| hosts.iter().any(|node| draining_nodes.contains(&node.host()))).count() as u32,
        ))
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
