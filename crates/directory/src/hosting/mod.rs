//! Makes this node's replicas follow the map, and tells the directory what only their hosts can know.

mod disk_space;
mod founding;
mod isolation;
mod leadership;
mod load;
mod moves;
mod readiness;
mod registration;
mod shedding;
mod suspects;
mod undone_moves;

pub use founding::{FOUNDING_MAP_VERSION, FounderSurvey};
use leadership::LeadershipReturn;
use moves::Mover;
use readiness::Readiness;
pub use registration::Registration;
use rustc_hash::FxHashSet;
use shedding::Shedder;
use suspects::SuspectReporter;
use undone_moves::UndoneMoves;
use vatline_model::{TimelineId, TimelineSet, admin::replication::DiskState};
use vatline_replication::Replicator;

use crate::{context::Context, exchanges::Exchanges, map::Assignment, message::Load};

pub struct Hosting {
    pub registration: Registration,
    pub founder_survey: Option<FounderSurvey>,
    /// Whether the map is known not to be a relic of an empty or old disk.
    is_map_verified: bool,
    /// The timelines whose only replica is, or is about to be, on this node.
    sole_timelines: FxHashSet<TimelineId>,
    was_disk_trusted: bool,
    pub mover: Mover,
    undone_moves: UndoneMoves,
    pub readiness: Readiness,
    leadership_return: LeadershipReturn,
    shedder: Shedder,
    suspect_reporter: SuspectReporter,
    disk_space_reporter: disk_space::DiskSpaceReporter,
    is_stopping: bool,
}

impl Hosting {
    pub fn new(registration: Registration) -> Self {
        let (mover, leadership_return, shedder, suspect_reporter) = Default::default();
        Self {
            registration,
            founder_survey: None,
            is_map_verified: false,
            sole_timelines: FxHashSet::default(),
            was_disk_trusted: true,
            mover,
            undone_moves: UndoneMoves::default(),
            readiness: Readiness::default(),
            leadership_return,
            shedder,
            suspect_reporter,
            disk_space_reporter: Default::default(),
            is_stopping: false,
        }
    }

    /// Starts to create and remove replicas. Before, the map could name timelines as new that have long moved away,
    /// and this node would found them a second time if no founder remembered them.
    pub fn handle_map_verified(&mut self, context: &Context, replicator: &mut Replicator) {
        if !std::mem::replace(&mut self.is_map_verified, true) {
            context.map.assignments().for_each(|(timeline, _)| self.handle_assignment(context, replicator, timeline));
        }
    }

    pub fn handle_map_discarded(&mut self) {
        self.is_map_verified = false;
        self.registration.is_map_confirmed = false;
        (self.sole_timelines, self.mover, self.readiness, self.leadership_return) = Default::default();
    }

    pub fn record_load(&mut self, timeline: TimelineId, write_count: u64) {
        self.shedder.meter.record_writes(timeline, write_count);
    }

    pub fn has_sole_replica(&self) -> bool {
        !self.sole_timelines.is_empty()
    }

    pub fn is_map_verified(&self) -> bool {
        self.is_map_verified
    }

    /// See [`crate::message::StatusAnswer::missing_timelines`].
    pub fn list_missing_timelines(
        &self,
        context: &Context,
        replicator: &Replicator,
        working_timelines: &TimelineSet,
    ) -> TimelineSet {
        let mut candidates =
            TimelineSet::from_range(0..if self.is_map_verified { context.map.timeline_count() } else { 0 });
        candidates -= working_timelines;
        let assignments =
            candidates.iter().filter_map(|timeline| Some((timeline, context.map.get_assignment(timeline)?)));
        let assigned = assignments.filter(|(_, assignment)| assignment.hosts().contains(&context.node_id));
        assigned.map(|(timeline, _)| timeline).filter(|&timeline| replicator.is_replica_missing(timeline)).collect()
    }

    /// Called when the assignment of `timeline` has changed.
    pub fn handle_assignment(&mut self, context: &Context, replicator: &mut Replicator, timeline: TimelineId) {
        self.leadership_return.handle_assignment(context, timeline);
        let is_sole =
            |assignment: &Assignment| [assignment.replicas(), assignment.goal()].contains(&&[context.node_id][..]);
        if context.map.get_assignment(timeline).is_some_and(is_sole) {
            self.sole_timelines.insert(timeline);
        } else {
            self.sole_timelines.remove(&timeline);
        }
        let Some(assignment) = context.map.get_assignment(timeline).filter(|_| self.is_map_verified) else { return };
        if let Some(nodes) = assignment.founding_replicas().filter(|nodes| nodes.contains(&context.node_id)) {
            replicator.create_replica_on_disks(timeline, nodes, context.map.find_founding_disks(timeline, nodes));
        } else if !assignment.hosts().contains(&context.node_id) && assignment.generation().0 > 0 {
            // If the map is stale and a later move has added this node again, the generation protects the replica.
            replicator.remove_replica(timeline, assignment.generation().0, assignment.hosts());
        }
    }

    /// Called when this node has gained or lost the leadership of `timeline`.
    pub fn handle_leadership(&mut self, context: &Context, timeline: TimelineId) {
        self.leadership_return.handle_leadership(context, timeline);
    }

    pub fn begin_shutdown(&mut self) {
        self.is_stopping = true;
    }

    pub fn get_load(&self) -> Load {
        self.shedder.meter.get_node_load()
    }

    pub fn tick(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        replicator: &mut Replicator,
        is_busy: impl Fn(TimelineId) -> bool,
    ) {
        let is_disk_trusted = replicator.get_disk_state() == DiskState::Trusted;
        if !std::mem::replace(&mut self.was_disk_trusted, is_disk_trusted) && is_disk_trusted {
            // An accepted disk can be a founder of timelines that have not started.
            context.map.assignments().for_each(|(timeline, _)| self.handle_assignment(context, replicator, timeline));
        }
        if !is_disk_trusted && self.is_map_verified {
            replicator
                .release_abandoned_replicas(|timeline| context.map.get_hosts(timeline).contains(&context.node_id));
        }
        self.founder_survey.take_if(|survey| !survey.tick(context, replicator));
        self.registration.tick(context, exchanges, replicator, self.is_map_verified);
        self.readiness.tick(context, replicator, self.registration.is_map_confirmed);
        // A node is activated only after its registration, so that its disk covers the vats that it is then given.
        if registration::find_own_disks(context, replicator).is_some() {
            self.suspect_reporter.tick(context, exchanges, replicator);
            self.disk_space_reporter.tick(context, exchanges, replicator);
        }
        if !self.is_stopping {
            self.mover.tick(context, exchanges, replicator);
            // A map from an old disk can have the moves of an abandoned history.
            if self.is_map_verified {
                self.undone_moves.tick(context, replicator);
            }
            self.shedder.tick(context, exchanges, replicator);
            let is_loaded = self.get_load().latest >= context.settings.min_shedding_load.into();
            self.leadership_return.tick(context, replicator, is_loaded, is_busy);
        }
    }
}
