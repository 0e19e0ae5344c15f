//! The leader's side of [`crate::read_order`].

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{NodeId, Timestamp};

use super::{
    Leader, LockRequest,
    history::{Change, Selection},
    locks::LockGrant,
    snapshot_reads::compute_fence,
};
use crate::{
    Host,
    read_order::{LastChanges, Validation, ValidationRequest},
    services::Services,
    wire::{Fetch, FetchResult, Priority},
};

/// Older entries of the history count as changes of whatever is read.
const MAX_EXAMINED_ENTRY_COUNT: usize = 4096;
/// No reservation blocks it.
const HIGHEST_PRIORITY: Priority = Priority { start: Timestamp(0), executor: NodeId(0), incarnation: 0 };

impl Leader {
    /// Bounds the changes up to `timestamp` that `is_read` selects. It need not be exact below `known_clock`.
    pub(super) fn find_last_changes(
        &self,
        services: &Services,
        changes: &Selection,
        timestamp: Timestamp,
        known_clock: Timestamp,
        is_read: impl Fn(&Change) -> bool,
    ) -> LastChanges {
        let logged_at = self.start_clock.max(self.history.get_discarded_clock());
        let mut last = LastChanges { process: services.process, logged_at, branches: BTreeMap::new() };
        let included = changes.iter_entries().filter(|(_, change)| change.committed_at <= timestamp);
        for (index, (applied_at, change)) in included.enumerate() {
            if applied_at <= known_clock.max(last.logged_at) || index == MAX_EXAMINED_ENTRY_COUNT {
                last.logged_at = last.logged_at.max(applied_at);
                break;
            }
            match change.sequencer.filter(|&sequencer| sequencer != self.timeline) {
                _ if !is_read(change) => {}
                Some(sequencer) => last.add_branch(sequencer, (applied_at, change.committed_at)),
                None => last.logged_at = last.logged_at.max(change.logged_at),
            }
        }
        last
    }

    /// The reply waits for no lock. It waits for a new confirmation of the leadership, unless the root is asking a follower.
    pub(super) fn serve_validation(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        origin: NodeId,
        fetch: &Fetch,
        request: &ValidationRequest,
    ) {
        let needs_follower =
            request.follower.is_some_and(|follower| host.timelines.has_majority_with(self.timeline, follower));
        let validation = Validation { needs_follower, ..self.validate_reads(services, request) };
        let reply = self.create_reply(fetch, FetchResult::Validated(Box::new(validation)));
        // It still waits for the tentative decisions, because this leader can have been deposed since the root sent the round.
        let fence = if needs_follower { Timestamp::default() } else { compute_fence(services.clock.tick(host.now)) };
        self.reply_after_confirmation(services, host, origin, reply, fence, None);
    }

    fn validate_reads(&self, services: &Services, request: &ValidationRequest) -> Validation {
        let &ValidationRequest { timestamp, known_clock, ref reads, .. } = request;
        let is_read = |change: &Change| change.affects_reads(reads);
        let (keys, ranges) = (reads.rows.iter().map(|(key, _)| key), reads.scans.iter().map(|scan| &scan.range));
        let selection =
            (timestamp >= self.history.get_floor()).then(|| self.history.select_changes(timestamp, keys, ranges));
        let Some(selection) = selection.filter(|selection| !selection.skips_read_turn(timestamp, is_read)) else {
            return Validation {
                last_changes: None,
                is_current: false,
                needs_follower: false,
                sequencers: BTreeSet::new(),
            };
        };
        // The writers that can have been acknowledged, each as its sequencer if it has one.
        let horizon = self.get_horizon();
        let mut writers: BTreeSet<_> = self.locks.iter_prepared().map(|(_, grant)| grant.get_sequencer()).collect();
        writers.retain(|&sequencer| {
            let is_relevant = |grant: &LockGrant| grant.timestamp <= horizon && grant.get_sequencer() == sequencer;
            !self.locks.list_conflicts_with(LockRequest::new(reads, HIGHEST_PRIORITY), is_relevant).is_empty()
        });
        let changes = selection.iter_changes_after(timestamp).filter(|change| change.logged_at <= horizon);
        writers.extend(changes.filter(|change| is_read(change)).map(|change| change.sequencer));
        Validation {
            last_changes: Some(self.find_last_changes(services, &selection, timestamp, known_clock, is_read)),
            is_current: !writers.contains(&None),
            needs_follower: false,
            sequencers: writers.into_iter().flatten().collect(),
        }
    }
}
