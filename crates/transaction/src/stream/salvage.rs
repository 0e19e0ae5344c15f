//! Gives a salvaged sequencer the chosen batches that it has lost. It would otherwise abort their prepared branches.

use std::{collections::BTreeMap, sync::Arc};

use vatline_commit::stream::{Batch, ClosureRecord, StoredBatch, Stream};
use vatline_model::{Key, KeySpace, Row, TimelineId};

use super::{mirror::decode_copies, sequencing::encode_pending_rows};
use crate::{cells::Footprint, codec::decode_row};

/// Returns the rows to add to each of the `salvaged` timelines. `rows` is indexed by timeline. Each list is sorted, and
/// includes all of [`KeySpace::Mirror`] and [`KeySpace::Stream`].
///
/// The batches become pending, so an ordinary recovery chooses them. The sequencer's own writes in them stay lost.
pub fn recover_lost_batches(
    rows: &[Vec<(Key, Row)>],
    salvaged: &[TimelineId],
) -> BTreeMap<TimelineId, Vec<(Key, Row)>> {
    let mut added_rows = BTreeMap::<_, Vec<_>>::new();
    for (stream, batches) in list_chosen_batches(rows) {
        if !salvaged.contains(&stream.sequencer) {
            continue;
        }
        let batch_count = count_stored_batches(rows, &stream);
        // A copy lacks the batches that every participant has applied, and pending ones must be consecutive.
        for (number, batch) in (batch_count..).zip(batches.iter().filter(|batch| batch.number >= batch_count)) {
            let batch = Arc::new(Batch { number, commits: batch.commits.clone(), forgotten: Vec::new() });
            let stored = StoredBatch { stream: stream.clone(), batch };
            added_rows.entry(stream.sequencer).or_default().extend(encode_pending_rows(&stored, &Footprint::default()));
        }
    }
    added_rows
}

/// Returns the number after that of the last batch of `stream` that its sequencer has.
fn count_stored_batches(rows: &[Vec<(Key, Row)>], stream: &Stream) -> u64 {
    let stored = select_rows(&rows[stream.sequencer.0 as usize], KeySpace::Stream).iter();
    let mut batches = stored.filter_map(|(_, row)| decode_row::<StoredBatch>(row));
    batches.rfind(|stored| stored.stream.id == stream.id).map_or(0, |stored| stored.batch.number + 1)
}

/// Returns the batches of all sequencers, closures and mirrors, with duplicates. Each comes with whether its sequencer will have it
/// after [`recover_lost_batches`]. A copy can outlast a batch that the sequencer has forgotten, whose prepared branches it then aborts.
pub(crate) fn list_known_batches(
    rows: &[Vec<(Key, Row)>],
    is_salvaged: impl Fn(TimelineId) -> bool,
) -> Vec<(Arc<Batch>, bool)> {
    let vat_rows = rows.iter().skip(1).flat_map(|rows| select_rows(rows, KeySpace::Stream));
    let mut known = Vec::from_iter(vat_rows.filter_map(|(_, row)| Some((decode_row::<StoredBatch>(row)?.batch, true))));
    for (stream, batches) in list_chosen_batches(rows) {
        let first_lost = if is_salvaged(stream.sequencer) { count_stored_batches(rows, &stream) } else { u64::MAX };
        known.extend(batches.into_iter().map(|batch| (batch.clone(), batch.number >= first_lost)));
    }
    known
}

/// Returns the closure of each stream, or else its mirror's copy. A released stream has no batches.
fn list_chosen_batches(rows: &[Vec<(Key, Row)>]) -> Vec<(Arc<Stream>, Vec<Arc<Batch>>)> {
    let directory_rows = select_rows(&rows[TimelineId::DIRECTORY.0 as usize], KeySpace::Stream);
    let records: Vec<ClosureRecord> = directory_rows.iter().filter_map(|(_, row)| decode_row(row)).collect();
    let is_closed = |stream: &Stream| {
        records.iter().any(|ClosureRecord { closure, is_released }| {
            closure.stream.id == stream.id
                || (*is_released && closure.stream.sequencer == stream.sequencer && closure.stream.id > stream.id)
        })
    };
    let copies = rows.iter().flat_map(|rows| decode_copies(select_rows(rows, KeySpace::Mirror)));
    let copies = copies.map(|(record, batches)| (record.stream, batches)).filter(|(stream, _)| !is_closed(stream));
    copies.chain(records.iter().map(|record| (record.closure.stream.clone(), record.closure.batches.clone()))).collect()
}

fn select_rows(rows: &[(Key, Row)], space: KeySpace) -> &[(Key, Row)] {
    let rows = &rows[rows.partition_point(|(key, _)| *key < Key::new(space))..];
    &rows[..rows.partition_point(|(key, _)| key.is_in(space))]
}
