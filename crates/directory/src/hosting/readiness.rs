//! Decides when the cluster can spare another node again after this one has started. What is unknown counts as missing.
//!
//! The node lists its timelines once, from a map that the directory has confirmed. Each leaves the list for good when its
//! replica has caught up, so that a later move or election does not take a serving node out of its load balancer.

use std::time::Duration;

use vatline_model::{NodeId, TimelineId, TimelineSet, admin::replication::DiskState};
use vatline_replication::{Incarnation, Replicator};

use super::registration::find_own_disks;
use crate::{
    context::{Context, IDLE_TICK},
    map::{Assignment, get_majority},
};

#[derive(Default)]
pub struct Readiness {
    /// The disk for which `pending_timelines` was listed.
    incarnation: Option<Incarnation>,
    pending_timelines: TimelineSet,
    next_check: Duration,
}

impl Readiness {
    /// `is_map_confirmed` is whether the directory has answered this process.
    pub fn tick(&mut self, context: &Context, replicator: &Replicator, is_map_confirmed: bool) {
        if self.incarnation != Some(replicator.get_incarnation()) {
            if is_map_confirmed && find_own_disks(context, replicator).is_some_and(|disks| !disks.is_recovering) {
                self.incarnation = Some(replicator.get_incarnation());
                let assigned = context.map.assignments().filter(|(_, other)| other.hosts().contains(&context.node_id));
                self.pending_timelines = assigned.map(|(timeline, _)| timeline).collect();
                self.pending_timelines = self.list_lagging_timelines(context, replicator);
            }
        } else if !self.pending_timelines.is_empty() && context.poll_timer(&mut self.next_check, IDLE_TICK) {
            self.pending_timelines = self.list_lagging_timelines(context, replicator);
        }
    }

    /// Returns `None` if the node is ready.
    pub fn find_unready_reason(&self, context: &Context, replicator: &Replicator) -> Option<String> {
        match replicator.get_disk_state() {
            DiskState::Trusted if replicator.is_ready() => {}
            DiskState::Trusted => return Some("the node has not checked its disk with its peers".to_owned()),
            state => return Some(format!("the disk is {state}")),
        }
        if self.incarnation != Some(replicator.get_incarnation()) {
            let reason = if find_own_disks(context, replicator).is_some_and(|disks| disks.is_recovering) {
                "the disk has replaced another, and still lacks replicas; one of a timeline that `vatline status` \
                 lists as unavailable or lost arrives only when that timeline has a majority again"
            } else {
                "the node has not heard from a majority of the directory since its start"
            };
            return Some(reason.to_owned());
        }
        let lagging_timelines = self.list_lagging_timelines(context, replicator);
        let timeline =
            lagging_timelines.iter().find(|&timeline| !is_outage_confirmed(context, replicator, timeline))?;
        Some(format!(
            "the replica of timeline={timeline} has not caught up with a majority; it cannot while `vatline status` \
             lists that timeline as unavailable or lost"
        ))
    }

    fn list_lagging_timelines(&self, context: &Context, replicator: &Replicator) -> TimelineSet {
        let mut timelines = self.pending_timelines.clone();
        if !timelines.is_empty() {
            timelines -= &replicator.list_caught_up_timelines();
        }
        timelines.iter().filter(|&timeline| may_need_vote(context, replicator, timeline)).collect()
    }
}

fn get_assignment(context: &Context, timeline: TimelineId) -> &Assignment {
    context.map.get_assignment(timeline).expect("a pending timeline is in the map")
}

/// Returns true if this node can be a voter of `timeline`.
fn may_need_vote(context: &Context, replicator: &Replicator, timeline: TimelineId) -> bool {
    let (map, assignment, own_node) = (&context.map, get_assignment(context, timeline), context.node_id);
    if assignment.is_abandoned || !assignment.hosts().contains(&own_node) {
        return false;
    }
    // A timeline that is down to two voters adds a third without waiting for its node.
    let is_incomplete = || {
        let replicas = assignment.replicas();
        replicas.len() < 3 || replicas.iter().any(|&node| !map.is_reachable(node) || map.is_recovering(node))
    };
    let is_in_goal = assignment.goal().contains(&own_node);
    (is_in_goal && assignment.replicas().contains(&own_node))
        || replicator.get_replica_status(timeline).is_some()
        || (is_in_goal && is_incomplete())
}

/// Returns true if `timeline` cannot have a leader without nodes that the directory lists as unreachable.
fn is_outage_confirmed(context: &Context, replicator: &Replicator, timeline: TimelineId) -> bool {
    let (map, assignment) = (&context.map, get_assignment(context, timeline));
    let is_down = |node: &NodeId| {
        *node != context.node_id && map.unreachable_nodes().contains(node) && !replicator.is_peer_healthy(*node)
    };
    let replicas = assignment.replicas();
    match replicator.get_replica_status(timeline) {
        // The map does not say how far a move has come.
        Some(status) if assignment.destination().is_some() => {
            !status.membership.is_majority(|member| !is_down(&member.id.node))
        }
        // Without founding disks, the creation needs every founder.
        None if replicator.is_uncreated(timeline)
            && assignment
                .founding_replicas()
                .is_some_and(|nodes| map.find_founding_disks(timeline, nodes).is_none()) =>
        {
            replicas.iter().any(is_down)
        }
        _ => replicas.iter().filter(|node| !is_down(node)).count() < get_majority(replicas.len()),
    }
}
