//! Turns a committed footprint into row writes.

use std::sync::Arc;

use vatline_commit::AttemptId;
use vatline_model::{KeySpace, Row, TimelineId, Timestamp, Urgency};

use super::{
    Leader,
    history::{Change, Difference},
    large_footprints::get_part_key,
    locks::{LockGrant, Owner},
};
use crate::{
    Host,
    cells::{Footprint, RowBase},
    record::TurnRecorder,
    services::Services,
    wire::Position,
};

/// When and how a footprint has committed.
#[derive(Clone, Copy)]
pub(super) struct ApplyOrigin {
    pub logged_at: Timestamp,
    pub committed_at: Timestamp,
    sequencer: Option<TimelineId>,
}

impl ApplyOrigin {
    /// `grant` had the locks of the footprint, if it was prepared.
    pub fn new(grant: Option<&LockGrant>, committed_at: Timestamp) -> Self {
        let logged_at = grant.map_or(committed_at, |grant| grant.timestamp);
        Self { logged_at, committed_at, sequencer: grant.and_then(LockGrant::get_sequencer) }
    }
}

impl Leader {
    /// Commits a footprint that has no other participant. The caller has just passed it to [`Self::check_footprint`].
    pub fn commit_directly(&mut self, services: &mut Services, host: &mut Host, footprint: &Footprint) {
        self.commit_from_index(services, host, footprint, 0);
    }

    /// Like [`Self::commit_directly`], with the [`Position::index`] of the first message.
    pub(super) fn commit_from_index(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        footprint: &Footprint,
        index: u32,
    ) {
        host.timelines.close_full_entry(self.timeline);
        let timestamp = services.clock.tick(host.now);
        self.apply_footprint(services, host, footprint, None, timestamp, Some(Position { timestamp, index }));
        self.request_paced_commit(services, host);
        self.ship_released_messages(services, host, footprint);
    }

    /// Releases the locks of a prepared attempt, branch or batch, and applies its footprint if it has `committed_at`. `amend`
    /// may change that footprint first, and return the position of its first message.
    ///
    /// The locks are released before the decision is committed. Whatever depends on that is in the same or a later
    /// entry, and if the entry is lost, the next leader learns the same decision.
    pub fn release_prepared(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        id: AttemptId,
        committed_at: Option<Timestamp>,
        amend: impl FnOnce(&mut Arc<Footprint>) -> Option<Position>,
    ) {
        let grant = self.locks.remove(Owner::Prepared(id)).expect("a prepared attempt holds locks");
        if let Some(committed_at) = committed_at {
            if grant.stored_part_count > 0 {
                self.locks.insert(Owner::Prepared(id), grant);
                return self.queue_application(services, host, id, committed_at, false);
            }
            let mut footprint = grant.footprint.clone();
            let send_position = amend(&mut footprint);
            self.apply_footprint(services, host, &footprint, Some(&grant), committed_at, send_position);
        }
        self.finish_release(services, host, id, grant, committed_at);
    }

    /// Follows the last write of a decision.
    pub(super) fn finish_release(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        id: AttemptId,
        grant: LockGrant,
        committed_at: Option<Timestamp>,
    ) {
        for index in 0..grant.stored_part_count {
            host.timelines.write_row(self.timeline, get_part_key(id, index), Row::default());
        }
        self.snapshot_reads.record_decision(&grant, committed_at, services.clock.get_latest());
        self.request_commit(services, host, Urgency::Deferred);
        self.resume_blocked_work(services, host, grant);
    }

    /// `grant` has just been removed.
    pub(super) fn resume_blocked_work(&mut self, services: &mut Services, host: &mut Host, grant: LockGrant) {
        self.ship_released_messages(services, host, &grant.footprint);
        self.wake_waiters(services, host, grant.waiters);
        if grant.stored_part_count > 0 {
            vatline_model::drop_in_background(grant.footprint);
        }
    }

    /// `grant` had the locks of `footprint`, if it was prepared. The caller requests the commit.
    pub(super) fn apply_footprint(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        footprint: &Footprint,
        grant: Option<&LockGrant>,
        committed_at: Timestamp,
        send_position: Option<Position>,
    ) {
        services.clock.observe(host.now, committed_at);
        let origin = ApplyOrigin::new(grant, committed_at);
        let send_position = send_position.unwrap_or(Position { timestamp: origin.logged_at, index: 0 });
        let mut recorder = self.create_recorder(host, footprint, committed_at);
        self.apply_writes(services, host, footprint, origin, send_position, &mut recorder);
        self.finish_recorder(host, recorder);
    }

    /// Applies a footprint, or one of its parts.
    pub(super) fn apply_writes(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        footprint: &Footprint,
        ApplyOrigin { logged_at, committed_at, sequencer }: ApplyOrigin,
        send_position: Position,
        recorder: &mut TurnRecorder,
    ) {
        for (key, row) in footprint.rows.iter().filter(|(_, row)| row.is_changed()) {
            let is_new = row.base == RowBase::New;
            let before = if is_new { Row::default() } else { host.timelines.read_row(self.timeline, key) };
            let after = row.apply(&before);
            recorder.add_row(host.timelines, key, row, [&before, &after]);
            if key[0] >= KeySpace::Object as u8 {
                if key.is_in(KeySpace::TimerHandle) {
                    self.delete_cancelled_timer(host, key, &before);
                }
                let added_columns = row.iter_additions().map(|(column, _)| column.clone()).collect();
                let difference = Difference::new(before, &after, added_columns);
                let change = Change { key: key.clone(), difference, logged_at, committed_at, sequencer };
                self.record_change(services, host, change);
            } else if key.is_in(KeySpace::Purge) {
                self.schedule_purge(services, host);
            } else if key.is_in(KeySpace::DeadLetter) {
                self.dead_letter_count = self.dead_letter_count.filter(|count| count.is_partial);
                self.dead_letter_clock = Some(services.clock.get_latest());
            }
            if is_new {
                host.timelines.insert_row(self.timeline, key.clone(), after);
            } else {
                host.timelines.write_row(self.timeline, key.clone(), after);
            }
        }
        for write in &footprint.outcomes {
            self.open_outcomes(host).write_outcome(write, services.settings.max_outcome_runs);
        }
        if !footprint.sends.is_empty() {
            self.store_sends(services, host, &footprint.sends, send_position);
        }
    }
}
