//! Decides the transactions that are prepared in the cut of a point-in-time recovery: each commits only if the cut proves
//! that the old cluster has chosen its commit. The ordinary recovery of the restored cluster could also commit one that the
//! old cluster aborted later.
//!
//! | Transaction | Proof |
//! |---|---|
//! | An attempt | A participant has applied the commit, or all have accepted it in ballot 0 |
//! | A batch | The sequencer has applied it, or the mirror or the closure has it or a later one |
//!
//! An answer to a client follows one of these proofs, and a cut has the causes of everything in it. So no transaction aborts
//! that was acknowledged, or applied anywhere, before the cut.

use std::{collections::BTreeMap, convert::Infallible};

use vatline_commit::{
    Acceptor, Ballot, Decision,
    stream::{ClosureRecord, Promise, StoredBatch, Stream, StreamId},
};
use vatline_model::{Key, KeySpace, Row, RowUpdate, TimelineId};

use super::{
    branches::PROMISE_TAG,
    participant::{get_acceptor_key, get_record_key},
    salvaged_attempts::collect_attempts,
};
use crate::{
    cells::Footprint,
    codec::{decode_row, encode_row, get_attempt_key, get_attempt_tag},
    stream::encode_pending_rows,
};

const KEY_SPACES: [KeySpace; 5] =
    [KeySpace::Prepared, KeySpace::Acceptor, KeySpace::Stream, KeySpace::StreamRecovery, KeySpace::Mirror];
/// The row of an acceptor has this column if it replaces one that had accepted ballot 0.
const BALLOT_ZERO_COLUMN: &[u8] = b"0";

/// Returns the row that replaces `previous_row`. Both can be written in one entry, which then has only the latter.
pub(super) fn encode_changed_acceptor(acceptor: &Acceptor, previous_row: &Row) -> Row {
    encode_row(acceptor)
        .with_changes([(BALLOT_ZERO_COLUMN, has_accepted_ballot_zero(previous_row).then_some(&[1][..]))])
}

fn has_accepted_ballot_zero(row: &Row) -> bool {
    let accepted = decode_row::<Acceptor>(row).and_then(|acceptor| acceptor.accepted);
    accepted.is_some_and(|(ballot, _)| ballot == Ballot::default()) || row.get_column(BALLOT_ZERO_COLUMN).is_some()
}

fn decode_batch(timeline: TimelineId, key: &Key, row: &Row) -> Option<StoredBatch> {
    (timeline != TimelineId::DIRECTORY && key.is_in(KeySpace::Stream)).then(|| decode_row(row))?
}

/// The rows of the commit protocols, as a backup and the entries between it and the cut leave them.
#[derive(Default)]
pub struct CutRows {
    rows: BTreeMap<(TimelineId, Key), Row>,
    /// The end of each stream in the backup. That omits the mirrors, but its sequencers have vouched for their batches.
    backup_batch_counts: BTreeMap<StreamId, u64>,
}

impl CutRows {
    pub fn add_backup_rows(&mut self, timeline: TimelineId, rows: &[(Key, Row)]) {
        for (key, row) in rows.iter().filter(|(key, _)| KEY_SPACES.iter().any(|&space| key.is_in(space))) {
            if let Some(StoredBatch { stream, batch }) = decode_batch(timeline, key, row) {
                let batch_count = self.backup_batch_counts.entry(stream.id).or_default();
                *batch_count = (batch.number + 1).max(*batch_count);
            }
            self.rows.insert((timeline, key.clone()), row.clone());
        }
    }

    /// `updates` include those of [`KeySpace::Mirror`].
    pub fn add_updates(&mut self, timeline: TimelineId, updates: &[(Key, RowUpdate)]) {
        for (key, update) in updates.iter().filter(|(key, _)| KEY_SPACES.iter().any(|&space| key.is_in(space))) {
            let address = (timeline, key.clone());
            let old_row = self.rows.remove(&address).unwrap_or_default();
            let Ok(row) = update.clone().into_row(|| Ok::<_, Infallible>(old_row));
            self.rows.extend((!row.is_empty()).then_some((address, row)));
        }
    }

    /// Returns the writes that make the restored cluster abort every transaction without a proof of its commit.
    pub fn list_abort_writes(&self) -> Vec<(TimelineId, Key, Row)> {
        [self.abort_attempts(), self.discard_batches()].concat()
    }

    fn get_row(&self, timeline: TimelineId, key: &Key) -> Option<&Row> {
        self.rows.get(&(timeline, key.clone()))
    }

    fn abort_attempts(&self) -> Vec<(TimelineId, Key, Row)> {
        let (mut rows_by_timeline, mut writes) = (Vec::<Vec<_>>::new(), Vec::new());
        for ((timeline, key), row) in &self.rows {
            rows_by_timeline.resize_with(timeline.0 as usize + 1, Vec::new);
            rows_by_timeline[timeline.0 as usize].push((key.clone(), row.clone()));
        }
        for (id, attempt) in collect_attempts(&rows_by_timeline) {
            let key = get_acceptor_key(id);
            // Ballot 0 follows all votes, so a participant that is not prepared and has left no record has committed.
            let has_accepted = |&timeline: &_| self.get_row(timeline, &key).is_some_and(has_accepted_ballot_zero);
            let is_committed = match attempt.applied_decision {
                Some(decision) => decision != Decision::Abort,
                None => attempt.prepared_timelines.iter().all(has_accepted),
            };
            if !is_committed {
                // A recovery that finds no accepted value aborts.
                writes
                    .extend(attempt.prepared_timelines.iter().map(|&timeline| (timeline, key.clone(), Row::default())));
                writes.push((TimelineId::DIRECTORY, get_record_key(id), Row::default()));
            }
        }
        writes
    }

    /// Returns the length of the longest prefix of `stream` in the backup, the closure or the mirror.
    fn count_chosen_batches(&self, stream: &Stream) -> u64 {
        let closure_row = self.get_row(TimelineId::DIRECTORY, &get_attempt_key(KeySpace::Stream, stream.id));
        let closure_count = closure_row.and_then(decode_row::<ClosureRecord>).map(|record| record.closure.batch_count);
        let mirror_count = stream.mirror.and_then(|mirror| {
            let prefix = get_attempt_key(KeySpace::Mirror, stream.id);
            let get_address = |number: u64| (mirror.timeline, prefix.clone().with_suffix(&number.to_be_bytes()));
            let ((_, key), _) = self.rows.range(get_address(0)..=get_address(u64::MAX)).next_back()?;
            Some(u64::from_be_bytes(*key.last_chunk()?) + 1)
        });
        closure_count.max(mirror_count).max(self.backup_batch_counts.get(&stream.id).copied()).unwrap_or(0)
    }

    fn discard_batches(&self) -> Vec<(TimelineId, Key, Row)> {
        let (mut first_discarded_numbers, mut writes) = (BTreeMap::new(), Vec::new());
        for stored in self.rows.iter().filter_map(|((timeline, key), row)| decode_batch(*timeline, key, row)) {
            let StoredBatch { stream, batch } = &stored;
            let [(batch_key, _), (pending_key, _)] = encode_pending_rows(&stored, &Footprint::default());
            if self.get_row(stream.sequencer, &pending_key).is_some()
                && batch.number >= self.count_chosen_batches(stream)
            {
                first_discarded_numbers.entry(stream.id).or_insert(batch.number);
                writes.extend([batch_key, pending_key].map(|key| (stream.sequencer, key, Row::default())));
            }
        }
        // The witness would extend the closure by a participant's copy of a discarded batch.
        for ((timeline, key), row) in &self.rows {
            if key.is_in(KeySpace::StreamRecovery)
                && get_attempt_tag(key) == Some(PROMISE_TAG)
                && let Some((stream, mut promise)) = decode_row::<(StreamId, Promise)>(row)
                && let Some(&first_number) = first_discarded_numbers.get(&stream)
            {
                promise.discard_batches(first_number);
                writes.push((*timeline, key.clone(), encode_row(&(stream, promise))));
            }
        }
        writes
    }
}
