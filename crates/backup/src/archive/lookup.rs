//! Finds the runs with a given turn, in the spool and in the archive. A run moves only from the first to the second.

use std::{io::ErrorKind, sync::Arc};

use anyhow::{Context, Result};
use object_store::ObjectStore;
use tokio::runtime::Runtime;
use vatline_model::{
    TimelineId,
    admin::record::{PageRequest, TurnId},
};
use vatline_replication::HistoryRun;

use super::{
    Archiver,
    format::{ObjectName, decode_object, split_run},
    spool::{find_system_error, list_blocks},
    upload::list_objects,
};
use crate::{Location, location::read_object};

impl Archiver {
    pub fn get_location(&self) -> &Location {
        &self.shared.options.location
    }

    /// Returns the first spooled run that has the first turn of `request` or a later one.
    pub fn find_spooled_run(&self, request: &PageRequest) -> Result<Option<HistoryRun>> {
        let (timeline, turn_index) = (request.timeline, request.from_index);
        for (path, byte_count) in self.shared.spool.list_files()? {
            let blocks = match list_blocks(&path, byte_count) {
                Err(error) if find_system_error(&error).is_some_and(|cause| cause.kind() != ErrorKind::NotFound) => {
                    return Err(error);
                }
                // A missing file has been uploaded, and the upload thread reports a damaged one.
                result => result.unwrap_or_default(),
            };
            let blocks = blocks.into_iter().filter(|block| {
                let record = block.record;
                record.timeline == timeline && record.turn_count > 0 && record.extent.last_turn_index >= turn_index
            });
            for block in blocks {
                let run = split_run(&mut &block.read()?[..])?;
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
    /// Those of the first object that has the turn `from_index` or a later one.
    pub runs: Vec<HistoryRun>,
}

/// Reads the archive from a thread that can block. It keeps the last listing and object, which the next page needs too.
pub struct ArchiveLookup {
    archiver: Archiver,
    runtime: Runtime,
    store: Arc<dyn ObjectStore>,
    timeline: TimelineId,
    names: Vec<ObjectName>,
    last_object: Option<(ObjectName, Vec<HistoryRun>)>,
}

impl ArchiveLookup {
    pub fn new(archiver: &Archiver) -> Result<Self> {
        Ok(Self {
            archiver: archiver.clone(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            store: archiver.get_location().open_store()?,
            timeline: TimelineId::DIRECTORY,
            names: Vec::new(),
            last_object: None,
        })
    }

    pub fn uses_archiver(&self, archiver: &Archiver) -> bool {
        Arc::ptr_eq(&self.archiver.shared, &archiver.shared)
    }

    pub fn find_runs(&mut self, request: &PageRequest) -> Result<ArchivedRuns> {
        // The last listing can lack new objects, and have deleted ones.
        if self.timeline == request.timeline
            && let Ok(found) = self.find_listed_runs(request)
            && found.runs.first().is_some_and(|run| run.get_start().turn_count < found.from_index)
        {
            return Ok(found);
        }
        let names = self.runtime.block_on(async {
            let identity = &self.archiver.shared.identity;
            identity.verify_id(&*self.store).await?;
            let names = list_objects(&*self.store, request.timeline, 0).await?;
            identity.verify_id(&*self.store).await.map(|()| names)
        });
        self.names = names.with_context(|| format!("cannot list {}", self.archiver.get_location()))?;
        (self.timeline, self.last_object) = (request.timeline, None);
        self.find_listed_runs(request)
    }

    fn find_listed_runs(&mut self, request: &PageRequest) -> Result<ArchivedRuns> {
        let (mut from_index, mut last_entry_index) = (request.from_index, 0);
        for position in 0..self.names.len() {
            let name @ ObjectName { extent, earliest, latest, turn_bounds } = self.names[position];
            if extent.last_turn_index >= from_index {
                // Without `turn_bounds`, only the object itself tells whether missing entries before it had turns.
                let may_follow_gap = turn_bounds
                    .map_or(extent.first_entry_index > last_entry_index + 1, |(first_index, _)| {
                        first_index > from_index
                    });
                if request.filter.overlaps_period(earliest, latest)
                    || may_follow_gap
                    || !request.allows_turn(name.get_last_turn())
                {
                    let mut runs = self.read_runs(name)?;
                    let has_turn = |run: &HistoryRun| {
                        run.count_turns() > 0 && run.get_start().turn_count + run.count_turns() >= from_index
                    };
                    match runs.iter().position(|run| has_turn(run) && !is_discarded(run, request, from_index)) {
                        Some(first) => return Ok(ArchivedRuns { from_index, runs: runs.split_off(first) }),
                        None if runs.iter().any(has_turn) => continue,
                        None => return Ok(ArchivedRuns { from_index, runs }),
                    }
                }
                from_index = extent.last_turn_index + 1;
            }
            last_entry_index = last_entry_index.max(extent.last_entry_index);
        }
        Ok(ArchivedRuns { from_index, runs: Vec::new() })
    }

    fn read_runs(&mut self, name: ObjectName) -> Result<Vec<HistoryRun>> {
        if let Some((_, runs)) = self.last_object.as_ref().filter(|(last_name, _)| *last_name == name) {
            return Ok(runs.clone());
        }
        let path = name.to_path(self.timeline);
        let runs = self
            .runtime
            .block_on(read_object(&*self.store, &path))
            .and_then(|object| decode_object(&object)?.collect());
        let runs: Vec<_> = runs.with_context(|| format!("cannot use {}/{path}", self.archiver.get_location()))?;
        self.last_object = Some((name, runs.clone()));
        Ok(runs)
    }
}
