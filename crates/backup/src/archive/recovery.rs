//! Plans a point-in-time recovery: reads the indexes that follow a backup, and chooses the cut.
//!
//! Like a backup's, the cut has the entries of each timeline up to one reading of the hybrid clock, and so the causes of
//! everything in it. It is valid once every timeline that exists at the cut is complete up to it; see `progress`.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use vatline_directory::CatalogChange;
use vatline_model::{DeployNumber, NodeId, Row, TimelineId, Timestamp, admin::directory::CatalogTimeline};
use vatline_replication::{CaptureHeader, fold_entries};

use super::{
    format::{Index, ObjectId, split_run},
    progress::{Progress, convert_to_time, get_predecessor},
    series::{Series, read_index},
};
use crate::{Location, Manifest, TimelineRecord, location::convert_error};

/// The indexes of each node that are read ahead.
const PREFETCH_COUNT: usize = 8;
/// Evaluating all timelines is worth it after one object for this many of them, and after each of the last objects.
const TIMELINES_PER_OBJECT: usize = 4096;
const FINAL_OBJECT_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryTarget {
    Latest,
    /// A wall time.
    Time(Timestamp),
    BeforeDeploy(DeployNumber),
}

pub struct Recovery {
    pub(super) location: Location,
    pub(super) store: Arc<dyn ObjectStore>,
    /// Those with runs after the backup, each with the time that is restorable without it.
    pub(super) objects: Vec<(ObjectId, Timestamp)>,
    /// That of the backup, with the cut, the code and the timelines of the recovery. The positions are still the backup's.
    pub manifest: Manifest,
    /// The wall time of the cut.
    pub time: Timestamp,
    /// The wall time of the last object that was read.
    pub archive_time: Timestamp,
    /// The timeline that is the least complete.
    pub limiting_timeline: TimelineId,
}

pub(super) fn format_time(time: Timestamp) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_nanos(time.0))
}

/// Accepts the location of the nodes' configuration, or that of the backed-up cluster within it.
pub(super) fn find_cluster_archive(location: &Location, manifest: &Manifest) -> Result<Location> {
    let origin = manifest
        .origin
        .as_ref()
        .context("a backup of a release before 0.4.0 cannot be combined with an archive; use a later one")?;
    ensure!(
        manifest.salvaged_timelines.is_empty(),
        "a salvage cannot be combined with an archive; use a complete backup"
    );
    let is_cluster_location = location.to_string().trim_end_matches('/').ends_with(&origin.cluster_id);
    Ok(if is_cluster_location { location.clone() } else { location.join(&origin.cluster_id) })
}

impl Recovery {
    pub async fn plan(location: &Location, manifest: &Manifest, target: RecoveryTarget) -> Result<Self> {
        let location = find_cluster_archive(location, manifest)?;
        if let (RecoveryTarget::BeforeDeploy(deploy), Some(code)) = (target, &manifest.code) {
            ensure!(code.number < deploy, "the backup already has deploy={}; use an earlier backup", code.number);
        }
        let store = location.open_store()?;
        let mut planner = Planner::new(manifest, target);
        planner.read_objects(&*store).await.with_context(|| format!("cannot read {location}"))?;
        let cut = planner.choose_cut().with_context(|| format!("cannot restore from {location}"))?;
        Ok(Self {
            manifest: planner.build_manifest(cut),
            time: planner.find_time(cut),
            archive_time: planner.headers.last().map_or(Timestamp(0), |header| header.time),
            limiting_timeline: planner.limiting_timeline,
            objects: planner.objects,
            location,
            store,
        })
    }
}

struct Planner<'a> {
    manifest: &'a Manifest,
    target: RecoveryTarget,
    /// The cut that the target asks for, once the objects have shown it.
    target_clock: Option<Timestamp>,
    progress: Progress,
    complete_clock: Timestamp,
    limiting_timeline: TimelineId,
    /// In ascending order of clock.
    headers: Vec<CaptureHeader>,
    objects: Vec<(ObjectId, Timestamp)>,
    /// The changes after the backup with their clocks, by the index of the directory's entry.
    catalog_changes: BTreeMap<u64, (Timestamp, Vec<CatalogChange>)>,
    /// The timelines that had not started in the backup, each with a clock up to which it has no entry.
    new_timelines: BTreeMap<TimelineId, (Timestamp, CatalogTimeline)>,
    /// Why the archive may be incomplete, and the clock after which that has no effect.
    defect: Option<(String, Timestamp)>,
}

impl<'a> Planner<'a> {
    fn new(manifest: &'a Manifest, target: RecoveryTarget) -> Self {
        let unstarted = manifest.origin.iter().flat_map(|origin| &origin.unstarted_timelines);
        Self {
            manifest,
            target,
            target_clock: None,
            progress: Progress::for_history(manifest.origin.as_ref().map(|origin| origin.history).unwrap_or_default()),
            complete_clock: manifest.cut,
            limiting_timeline: TimelineId::DIRECTORY,
            headers: Vec::new(),
            objects: Vec::new(),
            catalog_changes: BTreeMap::new(),
            new_timelines: unstarted.map(|(id, timeline)| (*id, (manifest.cut, timeline.clone()))).collect(),
            defect: None,
        }
    }

    /// Merges the objects of all nodes in order of their clocks, until the archive is complete up to the target.
    async fn read_objects(&mut self, store: &dyn ObjectStore) -> Result<()> {
        let mut ids_by_node = BTreeMap::<NodeId, Vec<ObjectId>>::new();
        for series in Series::list_all(store).await? {
            if let Some(first) = series.find_first_after(store, self.manifest.cut).await? {
                let sequences = first.get_full_predecessor().sequence..=series.last.sequence;
                ids_by_node
                    .entry(first.node)
                    .or_default()
                    .extend(sequences.map(|sequence| first.with_sequence(sequence)));
            }
        }
        ensure!(!ids_by_node.is_empty(), "it has no upload from after the backup");
        let mut remaining_count: usize = ids_by_node.values().map(Vec::len).sum();
        let read_object_index = async |id: ObjectId| {
            let index = read_index(store, id).await?.with_context(|| format!("{} is missing", id.to_path()));
            anyhow::Ok((id, index.flatten()))
        };
        let open_reader = |(node, ids)| (node, stream::iter(ids).map(&read_object_index).buffered(PREFETCH_COUNT));
        let mut readers: BTreeMap<_, _> = ids_by_node.into_iter().map(open_reader).collect();
        let (mut heads, mut advancing_nodes) = (BTreeMap::new(), Vec::from_iter(readers.keys().copied()));
        loop {
            for node in advancing_nodes.drain(..) {
                let (reader, mut defect) = (readers.get_mut(&node).expect("each node has a reader"), None);
                while let Some((id, index)) = reader.try_next().await? {
                    remaining_count -= 1;
                    match index {
                        Ok(index) => {
                            heads.insert((index.header.clock, id), (index, defect.take()));
                            break;
                        }
                        Err(error) => defect = Some(format!("{error:#}")),
                    }
                }
                if let Some(defect) = defect {
                    self.defect =
                        Some((defect, self.headers.last().map_or(Timestamp(u64::MAX), |header| header.clock)));
                }
            }
            let Some(((clock, id), (index, defect))) = heads.pop_first() else { break };
            if let Some(defect) = defect {
                self.update_complete_clock();
                self.progress.invalidate_reports(id.node);
                self.defect = Some((defect, clock));
            }
            self.add_object(store, id, &index).await?;
            let evaluation_interval = self.progress.timelines.len() / TIMELINES_PER_OBJECT + 1;
            if remaining_count < FINAL_OBJECT_COUNT || remaining_count.is_multiple_of(evaluation_interval) {
                self.update_complete_clock();
            }
            if self.target_clock.is_some_and(|clock| clock <= self.complete_clock) {
                break;
            }
            advancing_nodes.push(id.node);
        }
        self.update_complete_clock();
        Ok(())
    }

    async fn add_object(&mut self, store: &dyn ObjectStore, id: ObjectId, index: &Index) -> Result<()> {
        let header = index.header;
        if !self.progress.add_index(id.node, index) {
            self.defect =
                Some(("it continues after an accepted rollback, which needs a later backup".into(), header.clock));
            return Ok(());
        }
        if let (RecoveryTarget::Time(time), None) = (self.target, self.target_clock)
            && header.time > time
        {
            // The hybrid clock only gains on the wall clock, so the earlier offset includes nothing after `time`.
            let earlier = self.headers.last().unwrap_or(&header);
            let clock = earlier.clock.0.saturating_add_signed(time.0.wrapping_sub(earlier.time.0) as i64);
            self.target_clock = Some(Timestamp(clock).min(header.clock));
        }
        self.headers.extend(self.headers.last().is_none_or(|last| last.clock < header.clock).then_some(header));
        if header.clock <= self.manifest.cut || index.blocks.is_empty() {
            return Ok(());
        }
        let restorable_time = self.find_time(self.complete_clock);
        self.objects.push((id, restorable_time));
        for (_, range) in index
            .locate_blocks()
            .filter(|(block, _)| block.timeline == TimelineId::DIRECTORY && index.is_current(block))
        {
            let block =
                store.get_range(&id.to_path(), range.start as u64..range.end as u64).await.map_err(convert_error)?;
            self.add_directory_run(&block).with_context(|| super::replay::describe_damage(id, restorable_time))?;
        }
        Ok(())
    }

    fn add_directory_run(&mut self, mut block: &[u8]) -> Result<()> {
        let (run, base_index) = (split_run(&mut block)?, self.manifest.get_position(TimelineId::DIRECTORY).entry_index);
        for entry in run.entries().filter(|entry| entry.end.entry_index > base_index) {
            let (Some(clock), mut changes) = (entry.clock, Vec::new()) else { continue };
            for (key, update) in fold_entries([entry], 0) {
                // A record is the only column of its row, so a patch has all of it.
                changes.extend(CatalogChange::decode(&key, &update.into_row(|| anyhow::Ok(Row::default()))?)?);
            }
            for change in &mut changes {
                match change {
                    CatalogChange::Deploy(code) if self.target == RecoveryTarget::BeforeDeploy(code.number) => {
                        self.target_clock = Some(get_predecessor(clock));
                    }
                    CatalogChange::Timelines(timelines) => {
                        timelines.retain(|(id, _)| {
                            id.0 as usize >= self.manifest.timelines.len() || self.new_timelines.contains_key(id)
                        });
                        for (id, timeline) in timelines {
                            let first_clock = self.new_timelines.get(id).map_or(clock, |(known_clock, _)| *known_clock);
                            self.new_timelines.insert(*id, (first_clock.min(get_predecessor(clock)), timeline.clone()));
                        }
                    }
                    _ => {}
                }
            }
            self.catalog_changes.extend((!changes.is_empty()).then_some((entry.end.entry_index, (clock, changes))));
        }
        Ok(())
    }

    fn update_complete_clock(&mut self) {
        self.progress.update_clocks(|timeline| self.manifest.get_position(timeline).entry_index);
        let timeline_count = self
            .new_timelines
            .keys()
            .next_back()
            .map_or(0, |last| last.0 + 1)
            .max(self.manifest.timelines.len() as u32);
        let find_clock = |id: TimelineId| {
            let reported = self.progress.timelines.get(&id).filter(|timeline| timeline.was_reported);
            let reported_clock = reported.map(|timeline| timeline.complete_clock);
            let clock = match self.new_timelines.get(&id) {
                None => reported_clock.unwrap_or_default(),
                Some((_, timeline)) if timeline.is_abandoned && reported_clock <= Some(Timestamp(0)) => {
                    Timestamp(u64::MAX)
                }
                Some((empty_clock, timeline)) => reported_clock
                    .unwrap_or_else(|| self.progress.find_unstarted_clock(&timeline.replicas))
                    .max(*empty_clock),
            };
            (clock, id)
        };
        if let Some((clock, timeline)) = (0..timeline_count).map(TimelineId).map(find_clock).min() {
            (self.complete_clock, self.limiting_timeline) = (self.complete_clock.max(clock), timeline);
        }
    }

    fn find_time(&self, clock: Timestamp) -> Timestamp {
        let position = self.headers.partition_point(|header| header.clock <= clock);
        self.headers.get(position.saturating_sub(1)).map_or(clock, |header| convert_to_time(header, clock))
    }

    fn choose_cut(&self) -> Result<Timestamp> {
        let (timeline, last_time) = (self.limiting_timeline, self.find_time(self.complete_clock));
        let defect =
            self.defect.as_ref().filter(|(_, clock)| *clock > self.complete_clock).map(|(defect, _)| defect.clone());
        let has_gap = self.progress.timelines.get(&timeline).is_some_and(|timeline| timeline.has_gap);
        let defect = defect.or(has_gap.then(|| format!("it has a gap in timeline={timeline}")));
        let backup_time = self.find_time(self.manifest.cut);
        let cause = match (self.target, self.target_clock, defect) {
            // Times are printed in whole milliseconds.
            (RecoveryTarget::Time(time), ..) if time.0 / 1_000_000 < backup_time.0 / 1_000_000 => {
                bail!("the backup is from {}; use an earlier backup", format_time(backup_time))
            }
            (_, Some(clock), _) if clock <= self.complete_clock => return Ok(clock.max(self.manifest.cut)),
            (RecoveryTarget::Time(time), ..) if time <= last_time => return Ok(self.complete_clock),
            (RecoveryTarget::Latest, _, None) => return Ok(self.complete_clock),
            (_, _, Some(defect)) => defect,
            (RecoveryTarget::BeforeDeploy(deploy), None, _) => format!("it does not have deploy={deploy}"),
            _ => format!("its uploads of timeline={timeline} end"),
        };
        bail!("{cause}; the last restorable time is --until {}", format_time(last_time))
    }

    fn build_manifest(&self, cut: Timestamp) -> Manifest {
        let mut manifest = Manifest { cut, start_time_ms: self.find_time(cut).0 / 1_000_000, ..self.manifest.clone() };
        let mut migration_state = manifest.code.as_ref().and_then(|code| code.migration_state);
        for change in
            self.catalog_changes.values().take_while(|(clock, _)| *clock <= cut).flat_map(|(_, changes)| changes)
        {
            match change {
                CatalogChange::Deploy(code) => manifest.code = Some((**code).clone()),
                CatalogChange::MigrationState(state) => migration_state = Some(*state),
                CatalogChange::Timelines(timelines) => {
                    let known_count = manifest.timelines.len();
                    let added = timelines.iter().filter(|(id, _)| id.0 as usize >= known_count);
                    manifest.timelines.extend(added.map(|(_, timeline)| TimelineRecord {
                        requested_replica_count: timeline.requested_replica_count,
                        ..TimelineRecord::default()
                    }));
                }
            }
        }
        if let Some(origin) = &mut manifest.origin {
            let existing = self.new_timelines.range(..TimelineId(manifest.timelines.len() as u32));
            origin.unstarted_timelines = existing.map(|(id, (_, timeline))| (*id, timeline.clone())).collect();
        }
        manifest.code.iter_mut().for_each(|code| code.migration_state = migration_state);
        manifest
    }
}
