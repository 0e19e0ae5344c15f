//! Turns committed work into row writes.

use vatline_model::{KeySpace, Row, Timestamp, TurnRecord};

use super::{
    Leader,
    history::{Change, Difference},
};
use crate::{
    Host,
    cells::{RowBase, Work},
    shared::Shared,
};

impl Leader {
    /// Commits work that has no other participant. The caller has just passed it to [`Self::check_work`].
    pub fn commit_directly(&mut self, shared: &mut Shared, host: &mut Host, work: &Work) {
        host.timelines.close_full_batch(self.timeline);
        let timestamp = shared.clock.tick(host.now);
        self.apply_work(shared, host, work, timestamp, timestamp);
        self.request_paced_commit(shared, host);
        self.ship_released_messages(shared, host, work);
    }

    /// `logged_at` is the timestamp at which this timeline first logged the work. The caller requests the commit.
    pub(super) fn apply_work(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        work: &Work,
        logged_at: Timestamp,
        committed_at: Timestamp,
    ) {
        shared.clock.observe(host.now, committed_at);
        for (key, row) in work.rows.iter().filter(|(_, row)| row.is_changed()) {
            let is_new = row.base == RowBase::New;
            let before = if is_new { Row::default() } else { host.timelines.read_row(self.timeline, key) };
            let after = row.apply(&before);
            if key[0] >= KeySpace::Object as u8 {
                let added_columns = row.iter_additions().map(|(column, _)| column.clone()).collect();
                let difference = Difference::new(before, &after, added_columns);
                let change = Change { key: key.clone(), difference, logged_at, committed_at };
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
            self.store_sends(shared, host, &work.sends, logged_at);
        }
        for turn in &work.turns {
            host.timelines.record_turn(self.timeline, TurnRecord { timestamp: committed_at, ..turn.clone() });
        }
    }
}
