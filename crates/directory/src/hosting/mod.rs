//! Makes this node's replicas follow the map, and tells the directory what only their hosts can know.

mod leadership;
mod moves;
mod shedding;
mod suspects;

use leadership::LeadershipReturn;
use moves::Mover;
use shedding::Shedder;
use suspects::SuspectReporter;
use vatline_model::TimelineId;
use vatline_replication::Replicator;

use crate::{context::Context, exchanges::Exchanges};

#[derive(Default)]
pub struct Hosting {
    /// Timelines that have a local replica although the map has settled them elsewhere.
    departed_timelines: Vec<TimelineId>,
    mover: Mover,
    leadership_return: LeadershipReturn,
    shedder: Shedder,
    suspect_reporter: SuspectReporter,
    is_stopping: bool,
}

impl Hosting {
    /// Called at startup for every timeline, and later for those whose assignment has changed.
    pub fn handle_assignment(&mut self, context: &Context, replicator: &mut Replicator, timeline: TimelineId) {
        let assignment = context.map.get_assignment(timeline).expect("the timeline is in the map");
        if let Some(nodes) = assignment.founding_replicas().filter(|nodes| nodes.contains(&context.node_id)) {
            replicator.create_replica(timeline, nodes);
        } else if !assignment.hosts().contains(&context.node_id) && replicator.get_replica_status(timeline).is_some() {
            self.departed_timelines.push(timeline);
        }
        self.handle_leadership(context, timeline);
    }

    /// Called when this node has gained or lost the leadership of `timeline`.
    pub fn handle_leadership(&mut self, context: &Context, timeline: TimelineId) {
        self.leadership_return.update_timeline(context, timeline);
    }

    pub fn begin_shutdown(&mut self) {
        self.is_stopping = true;
    }

    /// Returns the writes per second in the timelines that this node leads.
    pub fn get_load(&self) -> u64 {
        self.shedder.get_load()
    }

    /// This can end leaderships, so no rows may be used between it and the delivery of replication's events.
    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        for timeline in self.departed_timelines.drain(..) {
            // If the map is stale and a later move has added this node again, the generation protects the replica.
            let assignment = context.map.get_assignment(timeline).expect("the timeline is in the map");
            if !assignment.hosts().contains(&context.node_id) {
                replicator.remove_replica(timeline, assignment.generation().0);
            }
        }
        self.suspect_reporter.tick(context, exchanges, replicator);
        if !self.is_stopping {
            self.mover.tick(context, exchanges, replicator);
            self.shedder.tick(context, exchanges, replicator);
            self.leadership_return.tick(context, replicator, &self.suspect_reporter);
        }
    }
}
