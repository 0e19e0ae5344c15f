//! The work of the backup thread: it reads a timeline's rows at a cut, from a view of the store and later entries.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use vatline_model::{
    Key, KeyRange, KeySpace, RowUpdate, ScanPage, TimelineId, Timestamp,
    admin::{backup::RowPage, replication::ChainPosition, rollback::HistoryId},
};
use vatline_storage::{MemoryStore, StateReader};

use crate::{
    HistoryRun,
    entry::{Payload, decode_writes, fold_write},
    entry_log::{EntryRun, LoggedPayload},
    replicator::get_full_range,
    row_cache::visit_overlaid_rows,
};

/// Small enough that reading a page, and sending it, delays no request on the same core by much.
const PAGE_BYTES: usize = 256 << 10;
/// A page has at least one row, which release 0.2.0 let grow without bound. A part fits in a frame, also in Base64.
const MAX_PART_BYTES: usize = vatline_model::client::MAX_FRAME_BYTES / 8;

pub(crate) enum ExportContent {
    Rows { start: Key, includes_mirror: bool },
    History,
}

/// The effect of the entries between the view and the cut.
pub(crate) struct Overlay {
    rows: BTreeMap<Key, RowUpdate>,
    position: ChainPosition,
}

/// Reads one page. It can take as long as a checkpoint, so it does not belong on the protocol thread.
pub struct ExportJob {
    pub(crate) history: HistoryId,
    pub(crate) timeline: TimelineId,
    pub(crate) cut: Timestamp,
    /// Holds the rows as of some entry of `runs` within the cut, or as of their base. The id is that of their
    /// slot. `None` is empty.
    pub(crate) view: Option<(Arc<dyn StateReader>, TimelineId)>,
    /// Consecutive, and not empty.
    pub(crate) runs: Vec<Arc<EntryRun>>,
    /// Kept from one page to the next.
    pub(crate) overlay: Arc<Mutex<Option<Overlay>>>,
    pub(crate) content: ExportContent,
    /// Where the requested part starts in the encoded page.
    pub(crate) offset: usize,
}

/// Iterates over the longest prefix of payloads that has no clock above `cut`.
pub(crate) fn payloads_in_cut(runs: &[Arc<EntryRun>], cut: Timestamp) -> impl Iterator<Item = LoggedPayload<'_>> {
    let payloads = runs.iter().flat_map(|run| run.payloads());
    payloads
        .take_while(move |payload| !matches!(Payload::decode(payload.data), Payload::Batch(batch) if batch.clock > cut))
}

impl ExportJob {
    pub fn execute(self) -> RowPage {
        let mut cached_overlay = self.overlay.lock().expect("no holder of the lock panics");
        let overlay = cached_overlay.take().unwrap_or_else(|| self.build_overlay());
        let (encoded, is_last) = match &self.content {
            ExportContent::Rows { start, includes_mirror } => self.encode_rows(&overlay, start, *includes_mirror),
            ExportContent::History => {
                let runs: Vec<_> = self.runs.iter().map(|run| HistoryRun(run.clone()).encode()).collect();
                (postcard::to_stdvec(&runs).expect("bytes are serializable"), true)
            }
        };
        let [start, end] =
            [self.offset, self.offset.saturating_add(MAX_PART_BYTES)].map(|offset| offset.min(encoded.len()));
        let (position, remaining_bytes) = (overlay.position, encoded.len() - end);
        *cached_overlay = (!is_last || remaining_bytes > 0).then_some(overlay);
        RowPage {
            history: self.history,
            position,
            rows: Bytes::from(encoded).slice(start..end),
            remaining_bytes,
            is_last,
        }
    }

    /// Also returns true if no row follows the page.
    fn encode_rows(&self, overlay: &Overlay, start: &Key, includes_mirror: bool) -> (Vec<u8>, bool) {
        // The directory's higher keys describe the nodes of this cluster, which a restored one does not share.
        let is_directory = self.timeline == TimelineId::DIRECTORY;
        let end = if is_directory { Key::new(KeySpace::Object) } else { get_full_range().end };
        let range = KeyRange { start: start.clone(), end };
        let (mut page, empty_store) = (ScanPage::default(), MemoryStore::new());
        let source = match &self.view {
            Some((view, store_id)) => (&**view, *store_id),
            None => (&empty_store as _, self.timeline),
        };
        // A salvage may read an outdated replica of a mirror, whose copy would abort acknowledged commits.
        let push_row = |key: Key, row| {
            if key.is_in(KeySpace::Mirror) && !includes_mirror {
                return ControlFlow::Continue(());
            }
            page.push_row(key, row, u32::MAX, PAGE_BYTES)
        };
        let updates = overlay.rows.range(start.clone()..).take_while(|(key, _)| range.contains(key));
        let is_last = crate::row_cache::expect_readable(visit_overlaid_rows(
            (source.0, source.1),
            &range,
            false,
            updates,
            push_row,
        ))
        .is_continue();
        (postcard::to_stdvec(&page.rows).expect("rows are serializable"), is_last)
    }

    /// Writes set absolute values, so replaying those that the view already has is harmless.
    fn build_overlay(&self) -> Overlay {
        let (mut rows, mut index) = (BTreeMap::new(), self.runs[0].base.index);
        for payload in payloads_in_cut(&self.runs, self.cut) {
            index = payload.last_index;
            for (kind, key, value) in decode_writes(payload.data) {
                let key = Key::from(key);
                let update = fold_write(|| rows.remove(&key), kind, value);
                rows.insert(key, update);
            }
        }
        let last_run = self.runs.iter().rfind(|run| run.base.index <= index).expect("the first run qualifies");
        Overlay { rows, position: last_run.compute_position(index) }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{Row, client::MAX_FRAME_BYTES};

    use super::*;

    #[test]
    fn each_part_of_an_oversized_row_fits_in_a_frame() {
        let (key, row) = (Key::new(KeySpace::Object), Row::from_value(&vec![7; MAX_FRAME_BYTES / 4 * 3 + 1]));
        let rows = BTreeMap::from([(key.clone(), RowUpdate::Put(row.clone()))]);
        let overlay = Arc::new(Mutex::new(Some(Overlay { rows, position: ChainPosition::default() })));
        let mut joined = Vec::new();
        loop {
            let job = ExportJob {
                history: HistoryId::default(),
                timeline: TimelineId(1),
                cut: Timestamp::default(),
                view: None,
                runs: Vec::new(),
                overlay: overlay.clone(),
                content: ExportContent::Rows { start: Key::default(), includes_mirror: false },
                offset: joined.len(),
            };
            let part = job.execute();
            let base64_bytes = part.rows.len().div_ceil(3) * 4;
            assert!(base64_bytes < MAX_FRAME_BYTES, "base64_bytes={base64_bytes}");
            joined.extend_from_slice(&part.rows);
            if part.remaining_bytes == 0 {
                break;
            }
        }
        assert!(postcard::from_bytes::<Vec<(Key, Row)>>(&joined).unwrap() == [(key, row)]);
    }
}
