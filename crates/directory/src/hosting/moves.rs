//! Carries out the moves of the timelines that this node leads.
//!
//! A move has no state but the map's destination and the timeline's own membership, which records the generation of
//! its target. So any later leader continues it, and a leader with a stale map cannot reverse it.
//!
//! Replication takes no detours, but pings do. So a destination that is suspected and answers a ping is behind a cut link,
//! and the leader passes the timeline to another voter.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use rand::seq::SliceRandom;
use vatline_model::{DiskPressure, LeaderStatus, NodeId, TimelineId, Timelines, admin::directory::MemberState};
use vatline_replication::Replicator;

use crate::{
    context::{BUSY_TICK, Context, IDLE_TICK},
    exchanges::{CALL_TIMEOUT, Exchanges},
    map::{Assignment, ClusterMap, Generation},
    message::{Body, Command, ExchangeId},
};

/// After this long, a move no longer counts toward `max_concurrent_moves`, so that stuck moves cannot block the rest.
const SLOW_MOVE_TIME: Duration = Duration::from_secs(20);
/// The interval between the moves off a dedicated node. Each costs that node frames, of which it has none to spare.
const EVACUATION_INTERVAL: Duration = Duration::from_millis(250);
/// A move, and the suspicion of its destination, must have lasted this long before the link is checked.
const MIN_STALL_TIME: Duration = Duration::from_secs(2);
const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A node keeps this many times `max_concurrent_moves` of its moving timelines active.
const ACTIVE_MOVE_FACTOR: usize = 16;

#[derive(Default)]
pub struct Mover {
    next_activation: Duration,
    /// When each unfinished move was started.
    started_moves: BTreeMap<(TimelineId, Generation), Duration>,
    next_round: Duration,
    next_evacuation: Duration,
    call: Option<ExchangeId>,
    next_link_check: Duration,
    /// The destinations that the last link check has pinged, and whether each has answered.
    pinged_nodes: BTreeMap<NodeId, bool>,
}

impl Mover {
    pub fn handle_pong(&mut self, sender: NodeId) {
        self.pinged_nodes.entry(sender).and_modify(|has_answered| *has_answered = true);
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &mut Replicator) {
        exchanges.poll_call(context, &mut self.call);
        if context.map.moving_timelines().is_empty() {
            self.pinged_nodes.clear();
            return self.started_moves.clear();
        }
        if !context.poll_timer(&mut self.next_round, BUSY_TICK) {
            return context.wake_at(self.next_round);
        }
        if context.poll_timer(&mut self.next_activation, IDLE_TICK) {
            activate_timelines(context, replicator, context.map.moving_timelines());
        }
        let (mut finished_moves, mut waiting_moves, mut started_moves) = (Vec::new(), Vec::new(), BTreeMap::new());
        for &timeline in context.map.moving_timelines().intersection(&context.led_timelines) {
            let assignment = context.map.get_assignment(timeline).expect("a moving timeline is in the map");
            let Some(status) = replicator.get_replica_status(timeline) else { continue };
            let key = (timeline, assignment.generation());
            let is_target_set = status.membership.generation >= assignment.generation().0;
            if status.membership.generation == assignment.generation().0 && status.is_settled {
                finished_moves.push(key);
            } else if is_target_set || self.started_moves.contains_key(&key) {
                started_moves.insert(key, self.started_moves.get(&key).copied().unwrap_or(context.now));
            } else if !lacks_room(replicator, timeline, assignment) {
                let is_intact =
                    !assignment.replicas().iter().any(|&node| replicator.get_failure_detector().is_suspected(node));
                let is_evacuation = is_intact && !assignment.is_pinned && is_evacuation(&context.map, assignment);
                if !is_evacuation || context.poll_timer(&mut self.next_evacuation, EVACUATION_INTERVAL) {
                    // An operator is waiting for a pinned timeline. Next come those that have lost a replica.
                    waiting_moves.push((!assignment.is_pinned, is_intact, key));
                }
            }
        }
        let running_count = started_moves.values().filter(|&&start| context.now < start + SLOW_MOVE_TIME).count();
        waiting_moves.sort_unstable();
        waiting_moves.truncate(context.settings.max_concurrent_moves.saturating_sub(running_count));
        started_moves.extend(waiting_moves.iter().map(|&(_, _, key)| (key, context.now)));
        for &(timeline, generation) in started_moves.keys() {
            let goal = context.map.get_assignment(timeline).expect("a moving timeline is in the map").goal();
            for &node in goal {
                if let Some(&(_, incarnation)) =
                    context.map.get_disks(node).and_then(|disks| disks.registrations.last())
                {
                    replicator.set_registered_disk(node, incarnation);
                }
            }
            replicator.reconfigure(timeline, generation.0, goal);
        }
        self.started_moves = started_moves;
        if context.poll_timer(&mut self.next_link_check, LINK_CHECK_INTERVAL) {
            self.check_links(context, replicator);
        }
        if running_count + waiting_moves.len() > 0 {
            context.wake_at(self.next_round);
        }
        if self.call.is_none() && !finished_moves.is_empty() {
            self.call = Some(exchanges.start_call(context, Command::FinishMoves(finished_moves), CALL_TIMEOUT));
        }
    }

    /// Pings the suspected destinations, and transfers the timelines whose destination has answered the previous ping.
    fn check_links(&mut self, context: &mut Context, replicator: &mut Replicator) {
        let (answers, mut suspected_nodes, now) = (mem::take(&mut self.pinged_nodes), BTreeSet::new(), context.now);
        let suspicions = replicator.get_failure_detector().suspicions();
        let suspicions: BTreeMap<_, _> = suspicions.filter(|&(_, start)| start + MIN_STALL_TIME <= now).collect();
        for (&(timeline, _), _) in self.started_moves.iter().filter(|&(_, &start)| start + MIN_STALL_TIME <= now) {
            let assignment = context.map.get_assignment(timeline).expect("a moving timeline is in the map");
            let is_stalled = |node: &&NodeId| !assignment.replicas().contains(node) && suspicions.contains_key(node);
            let mut destinations = assignment.goal().iter().filter(is_stalled);
            suspected_nodes.extend(destinations.clone().copied());
            if destinations.any(|node| answers.get(node) == Some(&true)) {
                // Another voter can have a cut link too, so a fixed order could alternate between two such nodes.
                let mut successors = assignment.hosts().to_vec();
                successors.shuffle(&mut context.rng);
                _ = successors.into_iter().any(|node| replicator.transfer_leadership(timeline, node));
            }
        }
        for node in suspected_nodes {
            context.send(node, Body::Ping);
            self.pinged_nodes.insert(node, false);
        }
    }
}

/// Returns true if a node that the move adds is known to refuse its snapshot.
fn lacks_room(replicator: &Replicator, timeline: TimelineId, assignment: &Assignment) -> bool {
    let mut added = assignment.goal().iter().filter(|node| !assignment.replicas().contains(node));
    timeline != TimelineId::DIRECTORY
        && added.any(|&node| replicator.get_disk_space(node).pressure >= DiskPressure::High)
}

/// Keeps a bounded number of `timelines` active.
pub(super) fn activate_timelines(context: &Context, replicator: &mut Replicator, timelines: &BTreeSet<TimelineId>) {
    let can_have_leader = |timeline: &TimelineId| {
        context.map.get_hosts(*timeline).contains(&context.node_id)
            && matches!(replicator.get_leader_status(*timeline), LeaderStatus::Electing | LeaderStatus::Known(_))
    };
    let timelines = timelines.iter().copied().filter(can_have_leader);
    for timeline in Vec::from_iter(timelines.take(ACTIVE_MOVE_FACTOR * context.settings.max_concurrent_moves)) {
        replicator.keep_active(timeline);
    }
}

/// Returns true if the move takes a replica off a dedicated node, and off no node that is leaving the cluster.
fn is_evacuation(map: &ClusterMap, assignment: &Assignment) -> bool {
    let mut sources = assignment.replicas().iter().filter(|node| !assignment.goal().contains(node));
    sources.clone().any(|node| map.dedications().contains_key(node))
        && sources.all(|&node| map.get_state(node) == Some(MemberState::Active))
}
