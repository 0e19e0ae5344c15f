//! Repeats a finished move that a rollback of its timeline has undone, so that a recovering disk gets its replica.
//!
//! The map has no move for such a timeline, and its leader replaces only the replicas of members. Only a recovering disk is
//! added: another one can hold a replica of the abandoned history, with the serial that the new member would get.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{NodeId, TimelineId};
use vatline_replication::Replicator;

use super::moves::activate_timelines;
use crate::{
    context::{Context, IDLE_TICK},
    map::Assignment,
};

/// The number of timelines that each [`IDLE_TICK`] examines while a disk is recovering.
const PAGE_TIMELINE_COUNT: u32 = 4096;

#[derive(Default)]
pub struct UndoneMoves {
    timelines: BTreeSet<TimelineId>,
    next_page_start: u32,
    next_round: Duration,
}

impl UndoneMoves {
    pub fn tick(&mut self, context: &Context, replicator: &mut Replicator) {
        if !context.poll_timer(&mut self.next_round, IDLE_TICK) {
            return;
        }
        let mut recovering_nodes = context.map.get_nodes();
        recovering_nodes.retain(|&node| context.map.get_disks(node).is_some_and(|disks| disks.is_recovering));
        if recovering_nodes.is_empty() {
            return self.timelines.clear();
        }
        let timeline_count = context.map.timeline_count();
        let page = self.next_page_start..timeline_count.min(self.next_page_start.saturating_add(PAGE_TIMELINE_COUNT));
        self.next_page_start = if page.end < timeline_count { page.end } else { 0 };
        let find_assignment = |timeline| find_undone_assignment(context, replicator, &recovering_nodes, timeline);
        self.timelines.retain(|&timeline| find_assignment(timeline).is_some());
        self.timelines.extend(page.map(TimelineId).filter(|&timeline| find_assignment(timeline).is_some()));

        activate_timelines(context, replicator, &self.timelines);
        for &timeline in self.timelines.intersection(&context.led_timelines) {
            let assignment = context.map.get_assignment(timeline).expect("the assignment was just found");
            replicator.reconfigure(timeline, assignment.generation().0, assignment.replicas());
        }
    }
}

/// Returns the assignment of `timeline` if the local replica lacks its last move, which adds only `recovering_nodes`.
/// That is true of a follower that is behind, but of a leader only after a rollback.
fn find_undone_assignment<'a>(
    context: &'a Context,
    replicator: &Replicator,
    recovering_nodes: &[NodeId],
    timeline: TimelineId,
) -> Option<&'a Assignment> {
    let assignment = context.map.get_assignment(timeline)?;
    if assignment.destination().is_some() || !assignment.replicas().iter().any(|node| recovering_nodes.contains(node)) {
        return None;
    }
    let membership = replicator.get_replica_status(timeline)?.membership;
    let mut added_nodes =
        assignment.replicas().iter().filter(|&&node| membership.find_member(node).is_none()).peekable();
    (membership.generation < assignment.generation().0
        && added_nodes.peek().is_some()
        && added_nodes.all(|node| recovering_nodes.contains(node)))
    .then_some(assignment)
}
