//! The commands that start, check and finish moves.

use vatline_model::{Failure, Key, NodeId, Row, TimelineId, Timelines, admin::directory::MemberState};

use super::{
    Leader,
    commands::{RECOVERING_MAJORITY_MESSAGE, report_progress},
};
use crate::{
    map::{Assignment, Generation, is_same_set},
    message::Reply,
    operations::refuse_request,
    planning::{Balancing, DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT, can_move_to, find_domain_violation, plan_moves},
};

/// A row with this byte and the big-endian timeline id as its key marks a move that changes the requested replica count.
const RESIZE_KEY_PREFIX: u8 = b'z';

impl Leader {
    pub(super) fn move_timeline(
        &mut self,
        timelines: &mut impl Timelines,
        timeline: TimelineId,
        replicas: &[NodeId],
    ) -> Result<Reply, Failure> {
        let assignment = self.require_assignment(timeline)?;
        let present_count = assignment.goal().len();
        let is_standard_count = [DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT].map(usize::from).contains(&replicas.len());
        if replicas.len() != present_count && !is_standard_count {
            return refuse_request(format!(
                "timeline={timeline} has replica_count={present_count} and cannot move to node_count={}",
                replicas.len()
            ));
        }
        self.check_destination(timeline, replicas)?;
        let replicas = &self.map.select_shards(timeline, replicas);
        // A repeated request leaves the order alone, since leaderships may have been shed in the meantime.
        let is_repeated = assignment.destination().is_some_and(|destination| is_same_set(destination, replicas));
        let mut moved = if is_repeated { assignment.clone() } else { assignment.with_goal(replicas) };
        moved.is_pinned = true;
        if replicas.len() != present_count || replicas.len() != assignment.replicas().len() {
            timelines.write_row(TimelineId::DIRECTORY, encode_resize_key(timeline), encode_resize_row(&moved));
        }
        let remaining_count = moved.destination().is_some().into();
        self.map.set_assignment(timeline, moved);
        Ok(report_progress(remaining_count))
    }

    pub(super) fn finish_moves(&mut self, timelines: &mut impl Timelines, moves: &[(TimelineId, Generation)]) {
        let mut is_plan_due = false;
        for &(timeline, generation) in moves {
            if let Some(assignment) = self.map.get_assignment(timeline)
                && assignment.destination().is_some()
                && assignment.generation() == generation
            {
                let (mut finished, key) = (assignment.with_move_finished(), encode_resize_key(timeline));
                let replica_count = finished.replicas().len() as u8;
                if finished.is_pinned
                    && timelines.read_row(TimelineId::DIRECTORY, &key) == encode_resize_row(assignment)
                {
                    finished.requested_replica_count = replica_count;
                }
                // Plans do not change the replica count of a pinned timeline while it moves.
                is_plan_due |= finished.is_pinned && finished.requested_replica_count != replica_count;
                self.map.set_assignment(timeline, finished);
            }
        }
        if is_plan_due {
            plan_moves(&mut self.map, Balancing::RepairOnly);
        }
    }

    /// Like a repetition of [`Self::move_timeline`] that never starts a move.
    pub(super) fn check_move(&self, timeline: TimelineId, replicas: &[NodeId]) -> Result<Reply, Failure> {
        let assignment = self.require_assignment(timeline)?.without_shards();
        let is_goal = is_same_set(assignment.goal(), replicas);
        if is_goal && assignment.destination().is_none() {
            return Ok(report_progress(0));
        }
        self.check_destination(timeline, replicas)?;
        if !is_goal {
            let nodes: Vec<u32> = assignment.goal().iter().map(|node| node.0).collect();
            return refuse_request(format!(
                "the move of timeline={timeline} was replaced by a later move to nodes={nodes:?}"
            ));
        }
        Ok(report_progress(1))
    }

    fn require_assignment(&self, timeline: TimelineId) -> Result<&Assignment, Failure> {
        self.map
            .get_assignment(timeline)
            .map_or_else(|| refuse_request(format!("timeline={timeline} does not exist")), Ok)
    }

    fn check_destination(&self, timeline: TimelineId, replicas: &[NodeId]) -> Result<(), Failure> {
        for (index, &node) in replicas.iter().enumerate() {
            if replicas[..index].contains(&node) {
                return refuse_request(format!("node={node} appears twice in the destination"));
            }
            match self.map.get_state(node).filter(|_| node == node.host()) {
                Some(MemberState::Active) => {}
                None | Some(MemberState::Removed) => return refuse_request(format!("node={node} is not a member")),
                Some(MemberState::Joining) => return refuse_request(format!("node={node} has not started yet")),
                Some(MemberState::Dead) => return refuse_request(format!("node={node} is dead")),
                Some(MemberState::Draining) => return refuse_request(format!("node={node} is draining")),
            }
        }
        if let Some(node) = find_domain_violation(&self.map, replicas) {
            let domain = &self.map.get_member(node).expect("the node is active").member.failure_domain;
            return refuse_request(format!(
                "node={node} would put too many replicas of timeline={timeline} into failure_domain={domain:?}"
            ));
        }
        if !can_move_to(&self.map, self.require_assignment(timeline)?, replicas) {
            return refuse_request(format!("cannot move timeline={timeline}: {RECOVERING_MAJORITY_MESSAGE}"));
        }
        Ok(())
    }
}

fn encode_resize_key(timeline: TimelineId) -> Key {
    Key::from(&[RESIZE_KEY_PREFIX][..]).with_suffix(&timeline.0.to_be_bytes())
}

fn encode_resize_row(assignment: &Assignment) -> Row {
    Row::from_value(
        &postcard::to_stdvec(&(assignment.generation(), assignment.goal().len())).expect("numbers are serializable"),
    )
}
