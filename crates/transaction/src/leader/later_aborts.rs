//! Makes a cut abort what the cluster has aborted after it. A restore would otherwise commit each attempt that has an accepted
//! commit in the cut, and each pending batch.

use std::collections::BTreeMap;

use vatline_commit::{
    Acceptor, Ballot, Decision, Record,
    stream::{Closure, ClosureRecord, StoredBatch, StreamId},
};
use vatline_model::{Key, KeySpace, Row, TimelineId};

use super::{
    participant::{ATTEMPT_TAG, RECORD_TAG, get_acceptor_key, get_record_key},
    salvaged_attempts::collect_attempts,
};
use crate::codec::{decode_row, encode_row, get_attempt_key, get_attempt_tag};

/// Collects the committed writes after a cut, in any order.
#[derive(Default)]
pub struct LaterAborts {
    /// By the key of an attempt's acceptor, the highest ballot that has an accepted value, and whether that is an abort.
    accepted_values: BTreeMap<Key, (Ballot, bool)>,
    /// That of the longest closure of each stream.
    batch_counts: BTreeMap<StreamId, u64>,
}

impl LaterAborts {
    /// The rows that this type uses.
    pub const KEY_SPACES: [KeySpace; 3] = [KeySpace::Prepared, KeySpace::Acceptor, KeySpace::Stream];

    pub fn add_write(&mut self, timeline: TimelineId, key: &Key, row: &Row) {
        let is_witness = timeline == TimelineId::DIRECTORY;
        if is_witness
            && key.is_in(KeySpace::Stream)
            && let Some(ClosureRecord { closure, .. }) = decode_row(row)
        {
            let batch_count = self.batch_counts.entry(closure.stream.id).or_default();
            *batch_count = closure.batch_count.max(*batch_count);
        }
        let accepted = match get_attempt_tag(key).filter(|_| key.is_in(KeySpace::Acceptor)) {
            Some(ATTEMPT_TAG) => {
                decode_row::<Acceptor>(row).and_then(|acceptor| Some((key.clone(), acceptor.accepted?)))
            }
            Some(RECORD_TAG) if is_witness => decode_row::<Record>(row)
                .map(|record| (get_acceptor_key(record.attempt), (record.ballot, record.decision))),
            _ => None,
        };
        if let Some((key, (ballot, decision))) = accepted.filter(|(_, (ballot, _))| *ballot > Ballot::default()) {
            let highest = self.accepted_values.entry(key).or_default();
            *highest = (ballot, decision == Decision::Abort).max(*highest);
        }
    }

    /// Returns the writes to add to the cut. `rows` is indexed by timeline. Each list is sorted, and includes all of
    /// [`Self::KEY_SPACES`].
    pub fn list_writes(&self, rows: &[Vec<(Key, Row)>]) -> Vec<(TimelineId, Key, Row)> {
        let mut writes = self.close_streams(rows);
        for (id, attempt) in collect_attempts(rows) {
            let key = get_acceptor_key(id);
            // Every ballot above a chosen commit accepts that commit, so no participant has applied one in the cut.
            if let Some(&(ballot, true)) = self.accepted_values.get(&key)
                && attempt.applied_decision.is_none()
                && attempt.accepted_values.iter().all(|(earlier, _)| *earlier <= ballot)
            {
                // A recovery that finds no accepted value aborts.
                writes
                    .extend(attempt.prepared_timelines.iter().map(|&timeline| (timeline, key.clone(), Row::default())));
                writes.push((TimelineId::DIRECTORY, get_record_key(id), Row::default()));
            }
        }
        writes
    }

    /// Gives the witness each later closure that excludes a batch of the cut. Its batches are those of the cut, because the
    /// later one lacks any that were forgotten meanwhile.
    fn close_streams(&self, rows: &[Vec<(Key, Row)>]) -> Vec<(TimelineId, Key, Row)> {
        let mut logs = BTreeMap::<StreamId, Closure>::new();
        let batch_rows = rows[1..].iter().flatten().filter(|(key, _)| key.is_in(KeySpace::Stream));
        for StoredBatch { stream, batch } in batch_rows.filter_map(|(_, row)| decode_row(row)) {
            if let Some(&batch_count) = self.batch_counts.get(&stream.id) {
                logs.entry(stream.id)
                    .or_insert(Closure { stream, batch_count, batches: Vec::new() })
                    .batches
                    .push(batch);
            }
        }
        let encode_closure = |(id, mut closure): (StreamId, Closure)| {
            let key = get_attempt_key(KeySpace::Stream, id);
            let excluded_count = closure.batches.extract_if(.., |batch| batch.number >= closure.batch_count).count();
            (excluded_count > 0 && rows[0].iter().all(|(stored, _)| *stored != key))
                .then(|| (TimelineId::DIRECTORY, key, encode_row(&ClosureRecord { closure, is_released: false })))
        };
        logs.into_iter().filter_map(encode_closure).collect()
    }
}
