//! Finds the runs with a given turn, in the spool and in the archive. A run moves only from the first to the second.

use std::{io::ErrorKind, sync::Arc};

use anyhow::{Context, Result};
use object_store::ObjectStore;
use tokio::runtime::Runtime;
use vatline_model::admin::record::{PageRequest, TurnId};
use vatline_replication::HistoryRun;

use super::{
    Archiver,
    format::{Span, split_run},
    search::{RunCursor, RunSearch},
    spool::{SpoolFile, find_system_error},
};
use crate::Location;

/// A lookup reads further consecutive runs until it has this many, or this many bytes.
const MAX_RUN_COUNT: usize = 32;
const MAX_RUN_BYTES: usize = 256 << 10;

impl Archiver {
    pub fn get_location(&self) -> &Location {
        &self.shared.options.location
    }

    /// Returns the first spooled run that has the first turn of `request` or a later one.
    pub fn find_spooled_run(&self, request: &PageRequest) -> Result<Option<HistoryRun>> {
        let (timeline, turn_index) = (request.timeline, request.from_index);
        for (path, _) in self.shared.spool.list_files()? {
            let (index, file) = match SpoolFile::open(&path).and_then(|file| Ok((file.read_index()?, file))) {
                Err(error) if find_system_error(&error).is_some_and(|cause| cause.kind() != ErrorKind::NotFound) => {
                    return Err(error);
                }
                // A missing file has been uploaded, and the upload thread reports a damaged one.
                Err(_) => continue,
                Ok(opened) => opened,
            };
            let blocks = index.locate_blocks().filter(|(block, _)| {
                block.timeline == timeline && block.span.has_turns() && block.span.last_turn.index >= turn_index
            });
            for (_, range) in blocks {
                let run = split_run(&mut &file.read_range(range)?[..])?;
                if !is_discarded(&run, request, turn_index) {
                    return Ok(Some(run));
                }
            }
        }
        Ok(None)
    }
}

/// Returns true if `request` does not allow the first turn of `run` at or after `turn_index`.
fn is_discarded(run: &HistoryRun, request: &PageRequest, turn_index: u64) -> bool {
    let index = turn_index.max(run.get_start().turn_count + 1);
    run.iter_entry_ends()
        .find(|end| end.index >= index)
        .is_some_and(|end| !request.allows_turn(TurnId { index, ..end }))
}

pub struct ArchivedRuns {
    /// The turns from the requested one to just before this one are outside the requested period.
    pub from_index: u64,
    /// The first has the turn `from_index` or a later one.
    pub runs: Vec<HistoryRun>,
}

/// Reads the archive from a thread that can block. It keeps the last listing, which the next page needs too.
pub struct ArchiveLookup {
    archiver: Archiver,
    runtime: Runtime,
    store: Arc<dyn ObjectStore>,
    search: RunSearch,
    cursor: Option<RunCursor>,
}

impl ArchiveLookup {
    pub fn new(archiver: &Archiver) -> Result<Self> {
        let store = archiver.get_location().open_store()?;
        Ok(Self {
            archiver: archiver.clone(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            search: RunSearch::new(store.clone()),
            store,
            cursor: None,
        })
    }

    pub fn uses_archiver(&self, archiver: &Archiver) -> bool {
        Arc::ptr_eq(&self.archiver.shared, &archiver.shared)
    }

    pub fn find_runs(&mut self, request: &PageRequest) -> Result<ArchivedRuns> {
        let Self { archiver, runtime, store, search, cursor: last_cursor } = self;
        let found = runtime.block_on(async {
            // The last listing can lack new objects, and have deleted ones.
            if let Some(cursor) = last_cursor.clone().filter(|cursor| cursor.timeline == request.timeline)
                && let Ok(found) = read_runs(search, cursor, request).await
                && found.runs.first().is_some_and(|run| run.get_start().turn_count < found.from_index)
            {
                return Ok(found);
            }
            let identity = &archiver.shared.identity;
            identity.verify_id(&**store).await?;
            search.list_objects().await?;
            let cursor = last_cursor.insert(search.open_cursor(request.timeline).await?).clone();
            let found = read_runs(search, cursor, request).await?;
            identity.verify_id(&**store).await.map(|()| found)
        });
        found.with_context(|| format!("cannot read {}", archiver.get_location()))
    }
}

async fn read_runs(search: &mut RunSearch, mut cursor: RunCursor, request: &PageRequest) -> Result<ArchivedRuns> {
    let mut found = ArchivedRuns { from_index: request.from_index, runs: Vec::new() };
    let (mut next_index, mut byte_count) = (request.from_index, 0);
    while found.runs.len() < MAX_RUN_COUNT && byte_count < MAX_RUN_BYTES {
        let is_skipped = |span: &Span| {
            if found.runs.is_empty()
                && span
                    .first_turn_index
                    .is_some_and(|first_index| (first_index..=span.last_turn.index).contains(&next_index))
                && !request.filter.overlaps_period(span.earliest, span.latest)
                && request.allows_turn(span.last_turn)
            {
                next_index = span.last_turn.index + 1;
                found.from_index = next_index;
            }
            !span.has_turns() || span.last_turn.index < next_index
        };
        let Some((_, runs)) = search.read_next_runs(&mut cursor, is_skipped).await? else { break };
        for run in runs {
            let (first_index, turn_count) = (run.get_start().turn_count + 1, run.count_turns());
            if first_index > next_index && !found.runs.is_empty() {
                return Ok(found);
            } else if turn_count > 0
                && first_index + turn_count > next_index
                && !is_discarded(&run, request, next_index)
            {
                (next_index, byte_count) = (first_index + turn_count, byte_count + run.get_byte_count());
                found.runs.push(run);
            }
        }
    }
    Ok(found)
}
