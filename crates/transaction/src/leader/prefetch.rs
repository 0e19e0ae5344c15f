//! What [`crate::prefetch`] loads of one leader.

use vatline_commit::CommitMessage;
use vatline_model::{
    Key, RowAddress,
    prefetch::{prefetch_queue_ends, prefetch_value},
};

use super::{Leader, locks::Owner, participant::get_prepared_key};
use crate::{cells::Footprint, prefetch::RowList, wire::Request};

/// A larger request is not dominated by its first misses.
const MAX_ROWS_PER_REQUEST: usize = 8;

impl Leader {
    pub fn prefetch_queues(&self) {
        prefetch_queue_ends(&self.gated);
        self.history.prefetch_ends();
    }

    /// Starts to load the fields that [`Self::handle_commit`] uses.
    pub fn prefetch_commit_fields(&self) {
        prefetch_value(&self.gated);
        prefetch_value(&self.committed_entry);
        prefetch_value(&self.committed_clock);
        prefetch_value(&self.reversals);
        prefetch_value(&self.commit_requests);
        prefetch_value(&self.snapshot_reads);
        prefetch_value(&self.pacing);
    }

    pub fn prefetch_first_gated(&self) {
        self.gated.front().inspect(|gated| prefetch_value(*gated));
    }

    pub fn prefetch_attempts(&self) {
        self.manager.prefetch_attempts();
    }

    /// Adds the rows that `request` is likely to read or write.
    pub fn list_used_rows(&self, request: &Request, rows: &mut RowList) {
        let locate = |key: Key| RowAddress { timeline: self.timeline, key };
        let mut add_prepared = |attempt, footprint: &Footprint| {
            rows.push(locate(get_prepared_key(attempt)));
            rows.extend(footprint.rows.iter().take(MAX_ROWS_PER_REQUEST).map(|(key, _)| locate(key.clone())));
            rows.extend(footprint.outcomes.first().map(|write| locate(write.id.get_outcome_key())));
        };
        match *request {
            Request::Fetch(ref fetch) => rows.extend(fetch.keys.iter().take(MAX_ROWS_PER_REQUEST).cloned().map(locate)),
            Request::Prepare(ref prepare) => add_prepared(prepare.descriptor.id, &prepare.footprint),
            Request::Commit(CommitMessage::Decide { attempt, .. }) => {
                self.locks
                    .get_footprint(Owner::Prepared(attempt))
                    .inspect(|footprint| add_prepared(attempt, footprint));
            }
            _ => {}
        }
    }
}
