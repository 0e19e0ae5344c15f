//! The work of the backup thread: it reads a timeline's rows at a cut, from a view of the store and later entries.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use vatline_model::{
    Key, Row, Scan, TimelineId, Timestamp,
    admin::{backup::RowPage, replication::ChainPosition},
};
use vatline_storage::StateReader;

use crate::{
    entry::{Payload, WriteKind, apply_patch, decode_row, decode_writes},
    entry_log::EntryRun,
    replicator::get_full_range,
    row_cache::{expect_readable, merge_rows},
};

/// Small enough that reading a page, and sending it, delays no request on the same core by much.
const PAGE_BYTES: usize = 256 << 10;

/// The effect of the entries between the view and the cut.
pub(crate) struct Overlay {
    /// An empty row hides the stored one.
    rows: BTreeMap<Key, Row>,
    position: ChainPosition,
}

/// Reads one page. It can take as long as a checkpoint, so it does not belong on the protocol thread.
pub struct ExportJob {
    pub(crate) timeline: TimelineId,
    pub(crate) cut: Timestamp,
    /// Holds the rows as of some entry of `runs` within the cut, or as of their base. `None` is empty.
    pub(crate) view: Option<Arc<dyn StateReader>>,
    /// Consecutive, and not empty.
    pub(crate) runs: Vec<Arc<EntryRun>>,
    /// Kept from one page to the next.
    pub(crate) overlay: Arc<Mutex<Option<Overlay>>>,
    pub(crate) start: Key,
}

/// Iterates over the longest prefix of entries that has no clock above `cut`.
pub(crate) fn entries_in_cut(runs: &[Arc<EntryRun>], cut: Timestamp) -> impl Iterator<Item = &[u8]> {
    let entries = runs.iter().flat_map(|run| run.entries()).map(|(_, data)| data);
    entries.take_while(move |data| !matches!(Payload::decode(data), Payload::Batch(batch) if batch.clock > cut))
}

impl ExportJob {
    pub fn execute(self) -> RowPage {
        let mut cached_overlay = self.overlay.lock().expect("no holder of the lock panics");
        let overlay = cached_overlay.take().unwrap_or_else(|| self.build_overlay());
        let written = overlay.rows.range(self.start.clone()..).map(|(key, row)| (key.clone(), row.clone()));
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        let is_last = merge_rows(written, self.scan_view(), false).all(|(key, row)| {
            byte_count += key.len() + row.get_byte_count();
            rows.push((key, row));
            byte_count < PAGE_BYTES
        });
        let rows = postcard::to_stdvec(&rows).expect("rows are serializable").into();
        let page = RowPage { position: overlay.position, rows, is_last };
        *cached_overlay = (!is_last).then_some(overlay);
        page
    }

    /// Writes set absolute values, so replaying those that the view already has is harmless.
    fn build_overlay(&self) -> Overlay {
        let (mut rows, mut index) = (BTreeMap::new(), self.runs[0].base.index);
        for data in entries_in_cut(&self.runs, self.cut) {
            index += 1;
            for (kind, key, value) in decode_writes(data) {
                let key = Key::from(key);
                let row = match kind {
                    WriteKind::Put | WriteKind::Insert => decode_row(value),
                    WriteKind::Patch => apply_patch(&rows.remove(&key).unwrap_or_else(|| self.read_view(&key)), value),
                };
                rows.insert(key, row);
            }
        }
        let last_run = self.runs.iter().rfind(|run| run.base.index <= index).expect("the first run qualifies");
        Overlay { rows, position: last_run.compute_position(index) }
    }

    fn read_view(&self, key: &Key) -> Row {
        self.view.as_ref().map(|view| expect_readable(view.get_row(self.timeline, key))).unwrap_or_default()
    }

    fn scan_view(&self) -> impl Iterator<Item = (Key, Row)> {
        let mut scan = Scan::forward(get_full_range(), u32::MAX);
        scan.range.start = self.start.clone();
        std::iter::from_fn(move || {
            let rows = expect_readable(self.view.as_ref()?.scan_page(self.timeline, &scan, PAGE_BYTES)).rows;
            scan.range.start = rows.last()?.0.get_successor();
            Some(rows)
        })
        .flatten()
    }
}
