//! Turns committed work into row writes.

use std::sync::Arc;

use vatline_commit::AttemptId;
use vatline_model::{KeySpace, Row, Timestamp, TurnRecord, Urgency};

use super::{
    Leader,
    history::{Change, Difference},
    locks::{Holder, Owner},
};
use crate::{
    Host,
    cells::{RowBase, Work},
    shared::Shared,
    wire::Position,
};

impl Leader {
    /// Commits work that has no other participant. The caller has just passed it to [`Self::check_work`].
    pub fn commit_directly(&mut self, shared: &mut Shared, host: &mut Host, work: &Work) {
        host.timelines.close_full_batch(self.timeline);
        let timestamp = shared.clock.tick(host.now);
        self.apply_work(shared, host, work, None, timestamp, None);
        self.request_paced_commit(shared, host);
        self.ship_released_messages(shared, host, work);
    }

    /// Releases the locks of a prepared attempt, branch or batch, and applies its work if it has `committed_at`. `amend`
    /// may change that work first, and return the position of its first message.
    ///
    /// The locks are released before the decision is committed. Whatever depends on that is in the same or a later
    /// entry, and if the entry is lost, the next leader learns the same decision.
    pub fn release_prepared(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        id: AttemptId,
        committed_at: Option<Timestamp>,
        amend: impl FnOnce(&mut Arc<Work>) -> Option<Position>,
    ) {
        let holder = self.locks.remove(Owner::Prepared(id)).expect("a prepared attempt holds locks");
        if let Some(committed_at) = committed_at {
            let mut work = holder.work.clone();
            let send_position = amend(&mut work);
            self.apply_work(shared, host, &work, Some(&holder), committed_at, send_position);
        }
        self.snapshot_reads.record_decision(&holder, committed_at, shared.clock.get_latest());
        self.request_commit(shared, host, Urgency::Deferred);
        self.ship_released_messages(shared, host, &holder.work);
        self.wake_waiters(shared, host, holder.waiters);
    }

    /// `holder` had the locks of `work`, if it was prepared. The caller requests the commit.
    pub(super) fn apply_work(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        work: &Work,
        holder: Option<&Holder>,
        committed_at: Timestamp,
        send_position: Option<Position>,
    ) {
        shared.clock.observe(host.now, committed_at);
        let logged_at = holder.map_or(committed_at, |holder| holder.timestamp);
        let sequencer = holder.and_then(Holder::get_sequencer);
        for (key, row) in work.rows.iter().filter(|(_, row)| row.is_changed()) {
            let is_new = row.base == RowBase::New;
            let before = if is_new { Row::default() } else { host.timelines.read_row(self.timeline, key) };
            let after = row.apply(&before);
            if key[0] >= KeySpace::Object as u8 {
                let added_columns = row.iter_additions().map(|(column, _)| column.clone()).collect();
                let difference = Difference::new(before, &after, added_columns);
                let change = Change { key: key.clone(), difference, logged_at, committed_at, sequencer };
                self.record_change(shared, host, change);
            } else if key.is_in(KeySpace::Purge) {
                self.schedule_purge(shared, host);
            }
            if is_new {
                host.timelines.insert_row(self.timeline, key.clone(), after);
            } else {
                host.timelines.write_row(self.timeline, key.clone(), after);
            }
        }
        for write in &work.outcomes {
            self.open_outcomes(host).write_outcome(write, shared.settings.max_outcome_runs);
        }
        if !work.sends.is_empty() {
            self.store_sends(
                shared,
                host,
                &work.sends,
                send_position.unwrap_or(Position { timestamp: logged_at, index: 0 }),
            );
        }
        for turn in &work.turns {
            host.timelines.record_turn(self.timeline, TurnRecord { timestamp: committed_at, ..turn.clone() });
        }
    }
}
