//! How a leader reads the state store: from its cache while it is cold, and from its files only as a last resort.

use vatline_model::{Key, KeyRange, KeySpace, Row, Scan, ScanPage, StoreRead, TimelineId};

use super::{Leader, Replica};
use crate::{
    context::{Context, select_reader},
    read_job::LoadWaiter,
};

/// What the upper layers read when a leadership starts: from one key space up to another, with the number of rows.
const FIRST_SCANS: [(KeySpace, KeySpace, u32); 5] = [
    (KeySpace::Prepared, KeySpace::Timer, u32::MAX),
    (KeySpace::Timer, KeySpace::Outbox, 1),
    (KeySpace::Outbox, KeySpace::Inbox, 64),
    (KeySpace::VatClaim, KeySpace::Object, u32::MAX),
    (KeySpace::ClassCount, KeySpace::TimerHandle, 1),
];
const MAX_FIRST_SCAN_BYTES: usize = 1 << 20;

impl Leader {
    #[inline]
    pub fn try_read_row(&mut self, context: &mut Context, key: &Key) -> Option<Row> {
        self.rows.read_row(|| select_reader(&*context.store), &mut context.cache_account, key)
    }

    #[inline]
    pub fn read_row(&mut self, context: &mut Context, key: &Key) -> Row {
        self.try_read_row(context, key).unwrap_or_else(|| {
            context.counters.blocking_reads_total += 1;
            tracing::debug!(?key, "a read blocks the protocol thread");
            self.rows.read_row(|| &*context.store, &mut context.cache_account, key).expect("the store reads its files")
        })
    }

    pub fn try_scan_page(&mut self, context: &Context, scan: &Scan, max_bytes: usize) -> Result<ScanPage, Box<Scan>> {
        self.rows.scan_page(select_reader(&*context.store), scan, max_bytes)
    }

    pub fn scan_page(&mut self, context: &mut Context, scan: &Scan, max_bytes: usize) -> ScanPage {
        self.try_scan_page(context, scan, max_bytes).unwrap_or_else(|_| {
            context.counters.blocking_reads_total += 1;
            tracing::debug!(?scan, "a scan blocks the protocol thread");
            self.rows.scan_page(&*context.store, scan, max_bytes).expect("the store reads its files")
        })
    }

    /// A new leader loads [`FIRST_SCANS`] while it commits its first entry, and serves only afterwards.
    pub(super) fn start_first_reads(&mut self, context: &mut Context, timeline: TimelineId, term: u64) {
        self.is_loading = context.store.get_cached_reader().is_some();
        if self.is_loading {
            let reads = FIRST_SCANS.map(|(start, end, limit)| StoreRead::Page {
                scan: Scan::forward(KeyRange { start: Key::new(start), end: Key::new(end) }, limit),
                max_bytes: MAX_FIRST_SCAN_BYTES,
            });
            context.start_load(self.rows.store_id, reads.into(), usize::MAX, LoadWaiter::NewLeader { timeline, term });
        }
    }
}

impl Replica {
    pub fn finish_first_reads(&mut self, context: &mut Context, term: u64) {
        if let Some(leader) = self.leader.as_mut().filter(|_| self.raft.term == term) {
            leader.is_loading = false;
            self.update_role(context);
        }
    }
}
