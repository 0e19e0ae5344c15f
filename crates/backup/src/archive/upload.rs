//! Moves the spool to the archive, as one series of objects.
//!
//! An object has the reports of the new spool files, and the runs of the timelines that the node leads or reports as idle.
//! Another run stays in the spool until a peer's object has it, or until it is overdue.

use std::{cell::RefCell, collections::BTreeMap, fs, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::{Instant, timeout_at};
use vatline_model::{TimelineId, admin::rollback::HistoryId};
use vatline_replication::{CaptureHeader, ReplicaReport, ReplicaRole};

use super::{
    Shared,
    format::{BlockRecord, Index, ObjectId, Span, split_block, split_run},
    progress::Progress,
    search::{RunSearch, SummaryBuilder},
    series::list_node_series,
    spool::{SpoolFile, find_system_error},
};

/// An object takes no further spool file at this size.
pub(super) const OBJECT_BYTES: usize = 16 << 20;
/// A leader's upload and its discovery each take up to one interval, and together this much longer.
const FOLLOWER_MARGIN: Duration = Duration::from_secs(1);

/// A spool file whose reports have been taken.
struct RetainedFile {
    byte_count: u64,
    /// Those that the archive is not known to have.
    blocks: Vec<(BlockRecord, Range<usize>)>,
    due_time: Instant,
    is_damaged: bool,
}

/// After an error it must be dropped. Its successor starts another series.
pub(super) struct Uploader<'a> {
    shared: &'a Shared,
    store: &'a Arc<dyn ObjectStore>,
    progress: &'a RefCell<Progress>,
    next_id: ObjectId,
    files: BTreeMap<PathBuf, RetainedFile>,
    /// The state after all of `files`. `None` until one of them has had full reports.
    reports: Option<BTreeMap<TimelineId, ReplicaReport>>,
    header: CaptureHeader,
    summaries: SummaryBuilder,
    /// The files up to this one can have gaps between them, so their reports do not count.
    last_inherited_path: Option<PathBuf>,
    /// Of the objects that existed at the first comparison with an earlier history.
    search: Option<RunSearch>,
    /// The timelines whose runs have passed the end of every earlier history, with their own.
    verified_timelines: BTreeMap<TimelineId, Option<HistoryId>>,
}

impl<'a> Uploader<'a> {
    pub async fn start(
        shared: &'a Shared,
        store: &'a Arc<dyn ObjectStore>,
        progress: &'a RefCell<Progress>,
    ) -> Result<Self> {
        shared.identity.verify_id(&**store).await?;
        let node = shared.options.node;
        let series = list_node_series(&**store, node).await?.pop().map_or(0, |last| last + 1);
        let last_inherited_path = shared.spool.list_files()?.pop().map(|(path, _)| path);
        shared.lock_state().needs_full_capture = true;
        Ok(Self {
            shared,
            store,
            progress,
            next_id: ObjectId { node, series, sequence: 0 },
            files: BTreeMap::new(),
            reports: None,
            header: CaptureHeader::default(),
            summaries: SummaryBuilder::default(),
            last_inherited_path,
            search: None,
            verified_timelines: BTreeMap::new(),
        })
    }

    /// Returns only with an error.
    pub async fn run(mut self) -> Result<()> {
        loop {
            let is_flush = self.shared.take_flush_request();
            while self.upload_object(is_flush).await? {}
            self.report_success();
            let due_time = self.files.values().map(|file| file.due_time).min();
            match due_time {
                Some(due_time) => _ = timeout_at(due_time, self.shared.upload_request.notified()).await,
                None => self.shared.upload_request.notified().await,
            }
        }
    }

    /// Returns false if there was nothing to upload.
    async fn upload_object(&mut self, is_flush: bool) -> Result<bool> {
        let (mut index, file_count) = (Index::default(), self.files.len());
        let has_later_history = self.take_new_files(&mut index)?;
        self.shared.rollback_detector.detect_rollback(&**self.store, self.next_id.node, self.next_id.series).await?;
        let blocks = self.take_due_blocks(&mut index, is_flush, has_later_history)?;
        let has_object = self.files.len() > file_count || !blocks.is_empty();
        if has_object {
            self.compare_histories(&index, &blocks).await?;
            if index.header.is_full || self.next_id == self.next_id.get_full_predecessor() {
                let reports = self.reports.iter().flatten();
                index.reports = reports.map(|(timeline, report)| (*timeline, Some(report.clone()))).collect();
                index.header.is_full = true;
            }
            index.summaries = self.summaries.add_object(self.next_id.sequence, &index.blocks);
            self.put_object([index.encode(), blocks].concat().into()).await?;
            self.progress.borrow_mut().add_index(self.next_id.node, &index);
        }
        for (path, file) in self.files.extract_if(.., |_, file| file.blocks.is_empty()) {
            if file.is_damaged { fs::rename(&path, path.with_extension("damaged")) } else { fs::remove_file(path) }?;
            let report = &mut self.shared.lock_state().report;
            report.spooled_bytes = report.spooled_bytes.saturating_sub(file.byte_count);
            self.shared.spool_change.notify_all();
        }
        if has_object {
            self.report_success();
        }
        Ok(has_object)
    }

    /// An object without the runs of the inherited files does not show that their upload can succeed.
    fn report_success(&self) {
        let oldest_path = self.files.keys().next();
        self.shared.report_success(oldest_path.is_some_and(|path| Some(path) <= self.last_inherited_path.as_ref()));
    }

    async fn put_object(&mut self, object: Bytes) -> Result<()> {
        let (shared, store, path) = (self.shared, &**self.store, self.next_id.to_path());
        shared.identity.verify_id(store).await?;
        if let Some(sequence) = self.next_id.sequence.checked_sub(1) {
            // The object has only the changes of the reports, so a replaced archive needs another series.
            let previous_path = self.next_id.with_sequence(sequence).to_path();
            let is_missing = matches!(store.head(&previous_path).await, Err(object_store::Error::NotFound { .. }));
            ensure!(!is_missing, "the archive no longer has {previous_path}");
        }
        let is_created = shared.options.location.create_object(store, &path, object.clone()).await?;
        ensure!(is_created, "another process has uploaded {path}");
        // The volume may have been unmounted during the upload.
        shared.identity.verify_id(store).await?;
        self.next_id.sequence += 1;
        let mut state = shared.lock_state();
        state.report.uploaded_bytes_total += object.len() as u64;
        (state.uploaded_header, state.last_upload_at) = (self.header, Some(Instant::now().into_std()));
        Ok(())
    }

    /// Sets the header and the reports of `index`. Returns true if it has left a file of a later history for a further object.
    fn take_new_files(&mut self, index: &mut Index) -> Result<bool> {
        let (mut new_bytes, mut is_full, mut has_later_history) = (0, false, false);
        let due_time = Instant::now() + self.shared.options.upload_interval * 2 + FOLLOWER_MARGIN;
        for (path, byte_count) in self.shared.spool.list_files()? {
            if self.files.contains_key(&path) {
                continue;
            }
            let spooled = match SpoolFile::open(&path).and_then(|file| file.read_index()) {
                Err(error) if find_system_error(&error).is_some() => return Err(error),
                Err(error) => {
                    tracing::error!(
                        ?path,
                        "a spool file is damaged; only other replicas can archive its turns: {error:#}"
                    );
                    (self.reports, self.shared.lock_state().needs_full_capture) = (None, true);
                    self.files
                        .insert(path, RetainedFile { byte_count, blocks: Vec::new(), due_time, is_damaged: true });
                    continue;
                }
                Ok(spooled) => spooled,
            };
            let is_other_history = spooled.header.history != self.header.history;
            if new_bytes >= OBJECT_BYTES || (new_bytes > 0 && is_other_history) {
                has_later_history = is_other_history || self.has_other_last_history()?;
                break;
            }
            new_bytes += byte_count as usize;
            is_full |= is_other_history || spooled.header.is_full;
            self.header = CaptureHeader { clock: self.header.clock.max(spooled.header.clock), ..spooled.header };
            if spooled.header.is_full && Some(&path) > self.last_inherited_path.as_ref() {
                self.reports = Some(BTreeMap::new());
            }
            let blocks = spooled.locate_blocks().map(|(block, range)| (*block, range)).collect();
            self.files.insert(path, RetainedFile { byte_count, blocks, due_time, is_damaged: false });
            if let Some(reports) = &mut self.reports {
                for (timeline, report) in &spooled.reports {
                    match report {
                        Some(report) => reports.insert(*timeline, report.clone()),
                        None => reports.remove(timeline),
                    };
                }
                index.reports.extend(spooled.reports);
            }
        }
        if self.reports.is_none() {
            self.header.fence = Default::default();
        }
        index.header = CaptureHeader { is_full: is_full || self.reports.is_none(), ..self.header };
        Ok(has_later_history)
    }

    /// Returns true if the last undamaged spool file has another history than `self.header`.
    fn has_other_last_history(&self) -> Result<bool> {
        for (path, _) in self.shared.spool.list_files()?.into_iter().rev() {
            match SpoolFile::open(&path).and_then(|file| file.read_index()) {
                Ok(spooled) => return Ok(spooled.header.history != self.header.history),
                Err(error) if find_system_error(&error).is_some() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(false)
    }

    /// Adds the records of the returned blocks to `index`. With `has_later_history` no run is overdue: it may be abandoned, so it
    /// waits for an object of that history, in which it is not [`Index::is_current`].
    fn take_due_blocks(&mut self, index: &mut Index, is_flush: bool, has_later_history: bool) -> Result<Vec<u8>> {
        let (mut blocks, progress, now) = (Vec::new(), self.progress.borrow(), Instant::now());
        let is_rolled_back = self.shared.rollback_detector.is_disk_rolled_back();
        // The proof that such a report gives needs the runs.
        let is_uploader = |timeline| {
            let report = self.reports.as_ref().and_then(|reports| reports.get(&timeline));
            report.is_some_and(|report| report.role != ReplicaRole::Follower)
        };
        for (path, file) in &mut self.files {
            file.blocks.retain(|(block, _)| is_rolled_back || !progress.has_entries(block.timeline, &block.span));
            let is_overdue = !has_later_history && (is_flush || now >= file.due_time) && blocks.len() < OBJECT_BYTES;
            let has_space = blocks.len() < 4 * OBJECT_BYTES;
            let mut due_blocks = file
                .blocks
                .extract_if(.., |(block, _)| is_overdue || (has_space && is_uploader(block.timeline)))
                .peekable();
            let Some(source) = due_blocks.peek().map(|_| SpoolFile::open(path)).transpose()? else { continue };
            for (block, range) in due_blocks {
                let bytes = source.read_range(range)?;
                if let Err(error) = split_block(&mut &bytes[..]) {
                    tracing::error!(?block, "a spooled run is damaged; only other replicas can archive it: {error:#}");
                    let Span { first_turn_index, last_turn, .. } = block.span;
                    self.shared.lock_state().report.discarded_turns_total +=
                        first_turn_index.map_or(0, |first| last_turn.index + 1 - first);
                } else {
                    blocks.extend_from_slice(&bytes);
                    index.blocks.push(block);
                }
            }
        }
        Ok(blocks)
    }

    /// Fails if a run differs from what was archived before a rollback, which uses entry indexes again.
    /// A run that is uploaded after its history has ended is never compared. A node that has missed the rollback brings such
    /// runs to any location, and a recovery ignores them.
    async fn compare_histories(&mut self, index: &Index, blocks: &[u8]) -> Result<()> {
        let is_rolled_back = self.shared.rollback_detector.is_disk_rolled_back();
        let first_history = Some(HistoryId::default()).filter(|_| !is_rolled_back);
        for (&BlockRecord { timeline, span, .. }, range) in
            index.locate_blocks().filter(|(block, _)| index.is_current(block))
        {
            if span.history == self.verified_timelines.get(&timeline).copied().unwrap_or(first_history) {
                continue;
            }
            if self.search.is_none() {
                self.search.insert(RunSearch::new(self.store.clone())).list_objects().await?;
            }
            let (search, run) = (self.search.as_mut().expect("it was just set"), split_run(&mut &blocks[range])?);
            let (mut cursor, mut has_later_entries) = (search.open_filtered_cursor(timeline, true).await?, false);
            let mut is_skipped = |archived: &Span| {
                let is_earlier_history = is_rolled_back || archived.history != span.history;
                has_later_entries |= is_earlier_history && archived.last_entry_index > span.last_entry_index;
                !is_earlier_history
                    || archived.last_entry_index + 1 < span.first_entry_index
                    || archived.first_entry_index > span.last_entry_index
            };
            while let Some((_, archived_runs)) = search.read_next_runs(&mut cursor, &mut is_skipped).await? {
                for archived in archived_runs {
                    let entry_index = archived.get_last_entry_index().min(span.last_entry_index);
                    ensure!(
                        entry_index < archived.get_start().entry_index.max(run.get_start().entry_index)
                            || archived.compute_position(entry_index) == run.compute_position(entry_index),
                        "the archive has another history of timeline={timeline} at entry_index={entry_index}, as after a return to old \
                         data directories; set a new archive.location on every node, restart them, and run `vatline archive init`"
                    );
                }
            }
            self.verified_timelines.extend((!has_later_entries).then_some((timeline, span.history)));
        }
        Ok(())
    }
}
