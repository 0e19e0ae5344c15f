//! Keeps this node's disk registered in the map, and tells replication which vats it covers.
//!
//! The map decides, because a disk cannot know whether its node has run on another one meanwhile. `leader/disks.rs` is
//! the other side.

use std::time::Duration;

use vatline_model::{Key, TimelineId};
use vatline_replication::{Incarnation, Replicator};

use crate::{
    context::{BUSY_TICK, Context},
    exchanges::{CALL_TIMEOUT, Exchanges},
    map::{Assignment, NodeDisks},
    message::{Command, ExchangeId},
    planning::ROOT_TIMELINE,
};

/// The key of the node value that holds [`Registration::stored_coverage`].
const REGISTRATION_KEY: &[u8] = b"r";
/// Each check of a recovering disk scans the map.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct Registration {
    /// An incarnation with the first vat that it covered before the map had any disk of this node.
    stored_coverage: (Incarnation, Option<TimelineId>),
    next_recovery_check: Duration,
    call: Option<ExchangeId>,
    /// Fetches the current map for [`Replicator::set_generations_at_copy`].
    synchronization: Option<ExchangeId>,
}

impl Registration {
    /// `node_values` are those that existed at startup. It must precede the first write of the map.
    pub fn load(replicator: &mut Replicator, node_values: &[(Key, bytes::Bytes)]) -> postcard::Result<Self> {
        let stored = node_values.iter().find(|(key, _)| **key == *REGISTRATION_KEY);
        let stored_coverage = match stored {
            Some((_, encoded)) => postcard::from_bytes(encoded)?,
            // A restore, or a release without registrations, wrote the map. Such a disk has all of its node's replicas.
            None => (replicator.get_incarnation(), (!node_values.is_empty()).then_some(ROOT_TIMELINE)),
        };
        let encoded = postcard::to_stdvec(&stored_coverage).expect("ids are serializable");
        replicator.put_node_value(Key::from(REGISTRATION_KEY), Some(encoded.into()));
        Ok(Self { stored_coverage, next_recovery_check: Duration::ZERO, call: None, synchronization: None })
    }

    /// Follows every change of the map.
    pub fn update_coverage(&self, context: &Context, replicator: &mut Replicator) {
        let first_vat = match context.map.get_disks(context.node_id) {
            Some(_) => find_own_disks(context, replicator).map(|disks| disks.first_covered_vat),
            None => self.get_stored_first_covered_vat(replicator),
        };
        replicator.set_covered_vats(first_vat.map(|first_vat| first_vat..TimelineId(context.map.timeline_count())));
    }

    pub fn tick(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        replicator: &mut Replicator,
        is_map_verified: bool,
    ) {
        if exchanges.poll_call(context, &mut self.synchronization).is_some_and(|reply| reply.is_ok()) {
            let generations = context.map.assignments().map(|(_, assignment)| assignment.generation().0);
            replicator.set_generations_at_copy(generations.collect());
        } else if self.synchronization.is_none() && replicator.needs_first_vat_after_copy() {
            self.synchronization = Some(exchanges.start_call(context, Command::Synchronize, CALL_TIMEOUT));
        }
        exchanges.poll_call(context, &mut self.call);
        if self.call.is_some() {
            return;
        }
        let (node, incarnation) = (context.node_id, replicator.get_incarnation());
        let command = match find_own_disks(context, replicator).map(|disks| disks.is_recovering) {
            // Before replication is ready, the incarnation is not durable, and a crash would turn this disk into a second one.
            None if !replicator.is_ready() => return context.wake_after(BUSY_TICK),
            None => Command::RegisterDisk {
                incarnation,
                stored_first_covered_vat: self.get_stored_first_covered_vat(replicator),
                has_kept_replicas: has_replicas(context, replicator, |assignment| {
                    assignment.replicas().contains(&node) && assignment.goal().contains(&node)
                }),
            },
            Some(true)
                if context.poll_timer(&mut self.next_recovery_check, RECOVERY_CHECK_INTERVAL)
                    && is_map_verified
                    && has_replicas(context, replicator, |assignment| assignment.hosts().contains(&node)) =>
            {
                Command::FinishRecovery(incarnation)
            }
            Some(_) => return,
        };
        self.call = Some(exchanges.start_call(context, command, CALL_TIMEOUT));
    }

    fn get_stored_first_covered_vat(&self, replicator: &Replicator) -> Option<TimelineId> {
        let (incarnation, first_covered_vat) = self.stored_coverage;
        first_covered_vat.filter(|_| incarnation == replicator.get_incarnation())
    }
}

/// Returns true if this node votes in each timeline that `is_selected` and has started.
fn has_replicas(context: &Context, replicator: &Replicator, is_selected: impl Fn(&Assignment) -> bool) -> bool {
    let is_voter = |timeline| replicator.get_replica_status(timeline).is_some_and(|status| status.is_voter);
    let mut selected = context.map.live_assignments().filter(|(_, assignment)| is_selected(assignment));
    selected.all(|(timeline, _)| is_voter(timeline) || replicator.is_uncreated(timeline))
}

/// Returns the map's entry of this node, if the disk on which it runs is registered.
pub fn find_own_disks<'a>(context: &'a Context, replicator: &Replicator) -> Option<&'a NodeDisks> {
    context.map.get_disks(context.node_id).filter(|disks| disks.is_current(replicator.get_incarnation()))
}
