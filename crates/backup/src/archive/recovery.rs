//! Plans a point-in-time recovery: reads the indexes that follow a backup, and chooses the cut.
//!
//! Like a backup's, the cut has the entries of each timeline up to one reading of the hybrid clock, and so the causes of
//! everything in it. It is valid once every timeline that exists at the cut is complete up to it; see `progress`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use vatline_directory::CatalogChange;
use vatline_model::{
    DeployNumber, NodeId, Row, TimelineId, Timestamp,
    admin::{directory::CatalogTimeline, rollback::HistoryId},
};
use vatline_replication::{HistoryRun, fold_entries};

use super::{
    clock_steps::{ClockCorrections, NodeHeaders, read_later_headers},
    format::{BlockRecord, Index, LOG_DIRECTORY, ObjectId, split_run},
    former_leaders::FormerLeaders,
    progress::{Point, Progress, get_predecessor},
    series::{PREFETCH_COUNT, Series, list_numbers, read_blocks, read_index},
    wall_time::{Interval, WallTimes},
};
use crate::{Location, Manifest, TimelineRecord};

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
    /// Those with runs that reach the end of the backup, each with the point that is restorable without it.
    pub(super) objects: Vec<(ObjectId, Point)>,
    /// The entry index of the proof of each timeline that has one.
    pub(super) proven_indexes: BTreeMap<TimelineId, u64>,
    pub(super) times: WallTimes,
    pub(super) backup_manifest: Manifest,
    /// That of the backup, with the cut, the code and the timelines of the recovery. The positions are still the backup's.
    pub manifest: Manifest,
    /// The cut has every call that was acknowledged by this wall time.
    pub time: Timestamp,
    /// The wall time of the upload before the last one that was read. By then a healthy cluster is restorable, whatever the interval.
    pub archive_time: Timestamp,
    /// The timeline that is the least complete.
    pub limiting_timeline: TimelineId,
}

pub(super) fn format_time(time: Timestamp) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_nanos(time.0))
}

/// Accepts the location of the nodes' configuration, or that of the backed-up cluster within it.
pub(super) async fn find_cluster_archive(location: &Location, manifest: &Manifest) -> Result<Location> {
    let origin = manifest
        .origin
        .as_ref()
        .context("a backup of a release before 0.4.0 cannot be combined with an archive; use a later one")?;
    ensure!(
        manifest.salvaged_timelines.is_empty(),
        "a salvage cannot be combined with an archive; use a complete backup"
    );
    let nested_location = location.join(&origin.cluster_id);
    let is_cluster_location = location.to_string().trim_end_matches('/').ends_with(&origin.cluster_id) && {
        let nodes = list_numbers(&*nested_location.open_store()?, LOG_DIRECTORY.into()).await;
        nodes.with_context(|| format!("cannot read {location}"))?.is_empty()
    };
    Ok(if is_cluster_location { location.clone() } else { nested_location })
}

impl Recovery {
    pub async fn plan(location: &Location, manifest: &Manifest, target: RecoveryTarget) -> Result<Self> {
        let location = find_cluster_archive(location, manifest).await?;
        if let (RecoveryTarget::BeforeDeploy(deploy), Some(code)) = (target, &manifest.code) {
            ensure!(code.number < deploy, "the backup already has deploy={}; use an earlier backup", code.number);
        }
        let store = location.open_store()?;
        let planner = Planner::read_archive(&*store, manifest, target)
            .await
            .with_context(|| format!("cannot read {location}"))?;
        let (cut, time) = planner.choose_cut().with_context(|| format!("cannot restore from {location}"))?;
        let proven_indexes = planner.progress.timelines.iter().map(|(id, timeline)| (*id, timeline.proof.entry_index));
        // The replay must also verify that the archive continues the backup if no entry has followed it.
        let has_entries = cut > manifest.cut || time > planner.times.get_backup_time();
        Ok(Self {
            manifest: planner.build_manifest(cut, time),
            backup_manifest: manifest.clone(),
            time,
            archive_time: planner.archive_time,
            limiting_timeline: planner.limiting_timeline,
            proven_indexes: proven_indexes.filter(|_| has_entries).collect(),
            objects: if has_entries { planner.objects } else { Vec::new() },
            times: planner.times,
            location,
            store,
        })
    }
}

struct Planner<'a> {
    manifest: &'a Manifest,
    target: RecoveryTarget,
    /// The cut that the target asks for, by the objects so far.
    target_clock: Option<Timestamp>,
    progress: Progress,
    /// Of all timelines.
    complete: Point,
    limiting_timeline: TimelineId,
    times: WallTimes,
    archive_time: Timestamp,
    objects: Vec<(ObjectId, Point)>,
    /// The changes after the backup with their clocks, by the index of the directory's entry.
    catalog_changes: BTreeMap<u64, (Timestamp, Vec<CatalogChange>)>,
    /// The timelines that had not started in the backup, each with a point up to which it has no entry.
    new_timelines: BTreeMap<TimelineId, (Point, CatalogTimeline)>,
    /// A node that has missed a rollback still uploads one of these.
    earlier_histories: Vec<HistoryId>,
    /// Why the last invalid reports of each node were invalid, and the clock after which that has no effect.
    defects: BTreeMap<NodeId, (String, Timestamp)>,
    /// The defects that valid reports have followed. A later invalidation has another cause, and does not prolong them.
    ended_defects: Vec<(String, Timestamp)>,
    /// Those that continue after the backup, each from the first object that is read.
    series: Vec<Series>,
    /// A series has objects before and after the backup's cut, so its reports can be from while the backup was taken.
    has_enclosing_series: bool,
    /// Only for [`RecoveryTarget::Time`].
    node_headers: BTreeMap<NodeId, NodeHeaders>,
    corrections: ClockCorrections,
    former_leaders: FormerLeaders,
    /// The blocks that the plan needs and cannot decode, each with that error and the point that is restorable without its object.
    /// The archive lacks them, unless a copy follows.
    damaged_blocks: Vec<(BlockRecord, String, Point)>,
}

impl<'a> Planner<'a> {
    fn new(manifest: &'a Manifest, target: RecoveryTarget) -> Self {
        let unstarted = manifest.origin.iter().flat_map(|origin| &origin.unstarted_timelines);
        let backup_point = Point { clock: manifest.cut, time: Timestamp(0) };
        Self {
            manifest,
            target,
            target_clock: matches!(target, RecoveryTarget::Time(_)).then_some(manifest.cut),
            progress: Progress::for_history(manifest.origin.as_ref().map(|origin| origin.history).unwrap_or_default()),
            complete: backup_point,
            limiting_timeline: TimelineId::DIRECTORY,
            times: WallTimes::new(manifest.cut),
            archive_time: Timestamp(0),
            objects: Vec::new(),
            catalog_changes: BTreeMap::new(),
            new_timelines: unstarted.map(|(id, timeline)| (*id, (backup_point, timeline.clone()))).collect(),
            earlier_histories: vec![HistoryId::default()],
            defects: BTreeMap::new(),
            ended_defects: Vec::new(),
            damaged_blocks: Vec::new(),
            series: Vec::new(),
            has_enclosing_series: false,
            node_headers: BTreeMap::new(),
            corrections: ClockCorrections::default(),
            former_leaders: FormerLeaders::default(),
        }
    }

    /// Starts again with corrected headers if the clocks have gone back around the target's time.
    async fn read_archive(store: &dyn ObjectStore, manifest: &'a Manifest, target: RecoveryTarget) -> Result<Self> {
        let mut planner = Self::new(manifest, target);
        planner.read_objects(store).await?;
        let RecoveryTarget::Time(time) = target else { return Ok(planner) };
        let mut nodes = std::mem::take(&mut planner.node_headers);
        read_later_headers(store, &mut nodes, &planner.series, planner.progress.get_history(), time).await?;
        // The clocks of the remaining nodes decide alone only if those nodes have kept the archive complete.
        for counts_stopped_nodes in [false, true] {
            let corrections = ClockCorrections::compute(&nodes, time, counts_stopped_nodes);
            if corrections != planner.corrections {
                let target_clock = Some(corrections.min_cut.max(manifest.cut));
                planner = Self { corrections, target_clock, ..Self::new(manifest, target) };
                planner.read_objects(store).await?;
            }
            if planner.find_complete_target().is_some() || planner.find_defect().is_some() {
                break;
            }
        }
        for (id, header) in nodes.values_mut().flat_map(|node| &mut node.headers) {
            planner.corrections.correct_header(*id, header);
        }
        for &node in nodes.keys().filter(|node| planner.times.find_last_time(**node) <= Some(time)) {
            planner.former_leaders.add_reports(&planner.progress, node, false);
        }
        planner.former_leaders.limit_clocks(&nodes, time);
        Ok(planner)
    }

    /// Returns the cut once the archive is complete up to the target.
    fn find_complete_target(&self) -> Option<Timestamp> {
        let has_time = !matches!(self.target, RecoveryTarget::Time(time) if time > self.complete.time);
        self.target_clock
            .max(self.former_leaders.find_max_clock())
            .filter(|&clock| has_time && clock <= self.complete.clock)
    }

    /// Merges the objects of all nodes in order of their clocks, until the archive is complete up to the target.
    async fn read_objects(&mut self, store: &dyn ObjectStore) -> Result<()> {
        let mut ids_by_node = BTreeMap::<NodeId, Vec<ObjectId>>::new();
        for series in Series::list_all(store).await? {
            if let Some(first) = series.find_first_after(store, |header| header.clock <= self.manifest.cut).await? {
                if first > series.first && !self.has_enclosing_series {
                    // An object without a fence can be a spool file of an earlier process.
                    let previous = read_index(store, first.with_sequence(first.sequence - 1)).await?;
                    self.has_enclosing_series =
                        matches!(previous, Some(Ok(index)) if index.header.fence > Timestamp(0));
                }
                let series = Series { first: first.get_full_predecessor(), ..series };
                ids_by_node.entry(first.node).or_default().extend(series.iter_ids());
                self.series.push(series);
            } else if let Some(Ok(Index { header, .. })) = read_index(store, series.last).await?
                && header.time.0 / 1_000_000 < self.manifest.start_time_ms
            {
                self.earlier_histories.push(header.history);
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
        let (mut last_clock, mut damage) = (Timestamp(u64::MAX), None);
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
                self.defects.extend(defect.map(|defect| (node, (defect, last_clock))));
            }
            let Some(((clock, id), (mut index, defect))) = heads.pop_first() else { break };
            self.corrections.correct_header(id, &mut index.header);
            last_clock = clock;
            if let Some(defect) = defect {
                self.update_complete_point();
                self.progress.invalidate_reports(id.node);
                self.defects.insert(id.node, (defect, clock));
            }
            if let Err(error) = self.add_object(store, id, &index).await? {
                damage.get_or_insert((id, error, self.complete));
                self.objects.pop();
            }
            // Each plan reads as far as the backup's time needs.
            if damage.is_some() && self.complete.clock > self.manifest.cut {
                break;
            }
            let evaluation_interval = self.progress.timelines.len() / TIMELINES_PER_OBJECT + 1;
            if remaining_count < FINAL_OBJECT_COUNT || remaining_count.is_multiple_of(evaluation_interval) {
                self.update_complete_point();
            }
            if self.find_complete_target().is_some() && self.complete.clock > self.manifest.cut {
                break;
            }
            advancing_nodes.push(id.node);
        }
        match damage {
            Some((id, error, complete)) => {
                let defect = format!("cannot use {}: {error:#}", id.to_path());
                self.ended_defects.clear();
                (self.complete, self.defects) = (complete, [(id.node, (defect, Point::MAX.clock))].into());
            }
            None => self.update_complete_point(),
        }
        Ok(())
    }

    /// The inner error is damage, and the outer one can be transient.
    async fn add_object(&mut self, store: &dyn ObjectStore, id: ObjectId, index: &Index) -> Result<Result<()>> {
        let (header, had_current_reports) = (index.header, self.progress.has_current_reports(id.node));
        let previous_time = self.times.find_last_time(id.node);
        let is_passing_time =
            matches!(self.target, RecoveryTarget::Time(time) if previous_time <= Some(time) && time < header.time);
        if is_passing_time {
            self.former_leaders.add_reports(&self.progress, id.node, false);
        }
        if !self.progress.add_reports(id.node, index) {
            if !self.earlier_histories.contains(&header.history) {
                let defect = "it continues after an accepted rollback, which needs a later backup";
                self.defects.insert(id.node, (defect.into(), header.clock));
            }
            return Ok(Ok(()));
        }
        if had_current_reports {
            self.ended_defects.extend(self.defects.remove(&id.node));
        } else if let Some((_, clock)) = self.defects.get_mut(&id.node) {
            *clock = header.clock;
        }
        if is_passing_time {
            self.former_leaders.add_reports(&self.progress, id.node, true);
        }
        if matches!(self.target, RecoveryTarget::Time(_)) {
            self.node_headers.entry(id.node).or_default().add_header(id, header);
        }
        let interval = self.times.add_header(id.node, header);
        self.archive_time = interval.start.time;
        let get_base_index = |block: &BlockRecord| self.manifest.get_position(block.timeline).entry_index;
        // The replay compares the digest of a run that ends where the backup does.
        let reaches_backup =
            |block: &BlockRecord| index.is_current(block) && block.span.last_entry_index >= get_base_index(block);
        let mut blocks = Vec::from_iter(index.locate_blocks().filter(|(block, _)| reaches_backup(block)));
        self.objects.extend((!blocks.is_empty()).then_some((id, self.complete)));
        blocks.retain(|(block, _)| block.span.last_entry_index > get_base_index(block));
        if let RecoveryTarget::Time(time) = self.target
            && header.time <= time
            && blocks.iter().any(|(block, _)| self.find_uncovered_time(block.timeline).is_some())
        {
            self.target_clock = self.target_clock.max(Some(header.clock));
        }
        blocks.retain(|(block, _)| {
            block.timeline == TimelineId::DIRECTORY || self.find_split_time(block, interval).is_some()
        });
        let ranges = Vec::from_iter(blocks.iter().map(|(_, range)| range.clone()));
        let encoded_runs = read_blocks(store, id, &ranges).await?;
        let (mut runs, mut damaged_offsets) = (Vec::new(), BTreeSet::new());
        for ((block, range), encoded) in blocks.into_iter().zip(encoded_runs) {
            match split_run(&mut &encoded[..]) {
                Ok(run) => runs.push((block, run)),
                Err(error) => {
                    damaged_offsets.insert(range.start);
                    self.damaged_blocks.push((
                        *block,
                        format!("cannot use {}: {error:#}", id.to_path()),
                        self.complete,
                    ));
                }
            }
        }
        for (block, range) in index.locate_blocks() {
            if index.is_current(block) && !damaged_offsets.contains(&range.start) {
                self.progress.add_block(block);
            }
        }
        Ok(runs.into_iter().try_for_each(|(block, run)| {
            if let Some(time) = self.find_split_time(block, interval) {
                let leader_term = self.progress.timelines[&block.timeline].find_leader_term(id.node);
                let add_undated_entry = |term, entry| self.former_leaders.add_entry(block.timeline, term, entry);
                let required_clock = interval.find_required_clock(&run, leader_term, time, add_undated_entry);
                self.target_clock = self.target_clock.max(Some(required_clock));
            }
            if block.timeline == TimelineId::DIRECTORY { self.add_directory_run(&run) } else { Ok(()) }
        }))
    }

    /// Returns the target's time, unless the objects so far have all entries that `timeline` had committed by then.
    fn find_uncovered_time(&self, timeline: TimelineId) -> Option<Timestamp> {
        let RecoveryTarget::Time(time) = self.target else { return None };
        let own_time = self.progress.timelines.get(&timeline).map(|timeline| timeline.complete.time);
        (self.complete.time.max(own_time.unwrap_or_default()) < time).then_some(time)
    }

    /// Returns the target's time if only the entries of `block` tell which of them precede it.
    fn find_split_time(&self, block: &BlockRecord, interval: Interval) -> Option<Timestamp> {
        self.find_uncovered_time(block.timeline).filter(|&time| time < interval.end.time)
    }

    fn add_directory_run(&mut self, run: &HistoryRun) -> Result<()> {
        let base_index = self.manifest.get_position(TimelineId::DIRECTORY).entry_index;
        // An entry that the archive has lacked so far was committed after this.
        let time = self.progress.timelines[&TimelineId::DIRECTORY].complete.time;
        for entry in run.entries().filter(|entry| entry.end.entry_index > base_index) {
            let (Some(clock), mut changes) = (entry.clock, Vec::new()) else { continue };
            for (key, update) in fold_entries([entry], 0) {
                // A record is the only column of its row, so a patch has all of it.
                changes.extend(CatalogChange::decode(&key, &update.into_row(|| anyhow::Ok(Row::default()))?)?);
            }
            for change in &changes {
                match change {
                    CatalogChange::Deploy(code) if self.target == RecoveryTarget::BeforeDeploy(code.number) => {
                        self.target_clock = Some(get_predecessor(clock));
                    }
                    CatalogChange::Timelines(timelines) => {
                        for (id, timeline) in timelines {
                            let known_point = self.new_timelines.get(id).map(|(point, _)| *point);
                            if known_point.is_some() || id.0 as usize >= self.manifest.timelines.len() {
                                let point = Point { clock: get_predecessor(clock), time };
                                let point = point.intersect(known_point.unwrap_or(Point::MAX));
                                self.new_timelines.insert(*id, (point, timeline.clone()));
                            }
                        }
                    }
                    _ => {}
                }
            }
            self.catalog_changes.extend((!changes.is_empty()).then_some((entry.end.entry_index, (clock, changes))));
        }
        Ok(())
    }

    fn update_complete_point(&mut self) {
        self.progress.update_clocks(|timeline| {
            // The nodes report index 0 for a timeline without content. A backup has its real index if it was idle.
            let position = self.manifest.get_position(timeline);
            Some(if position.digest == 0 { 0 } else { position.entry_index })
        });
        let timeline_count = self
            .new_timelines
            .keys()
            .next_back()
            .map_or(0, |last| last.0 + 1)
            .max(self.manifest.timelines.len() as u32);
        let find_point = |id: TimelineId| {
            let reported = self.progress.timelines.get(&id).filter(|timeline| timeline.was_reported);
            let reported_point = reported.map(|timeline| timeline.complete);
            let point = match self.new_timelines.get(&id) {
                None => reported_point.unwrap_or_default(),
                Some((_, timeline)) if timeline.is_abandoned && reported_point <= Some(Point::default()) => Point::MAX,
                Some((empty_point, timeline)) => reported_point
                    .unwrap_or_else(|| self.progress.find_unstarted_point(id, &timeline.replicas))
                    .unite(*empty_point),
            };
            (point, id)
        };
        let points = (0..timeline_count).map(TimelineId).map(find_point);
        if let Some((point, timeline)) = points.reduce(|left, right| (left.0.intersect(right.0), left.min(right).1)) {
            (self.complete, self.limiting_timeline) = (self.complete.unite(point), timeline);
        }
        if self.complete.clock > self.manifest.cut {
            self.times.freeze_backup_time();
        }
    }

    /// Returns the first of `damaged_blocks` of which the archive has no copy.
    fn find_unreplaced_block(&self) -> Option<&(BlockRecord, String, Point)> {
        self.damaged_blocks.iter().find(|(block, ..)| !self.progress.has_entries(block.timeline, &block.span))
    }

    /// Returns why the archive may be complete only up to an earlier point than its nodes had reached.
    fn find_defect(&self) -> Option<String> {
        let defects = self.defects.values().chain(&self.ended_defects);
        let defect = defects.filter(|(_, clock)| *clock > self.complete.clock).min_by_key(|(_, clock)| clock);
        let rolled_back =
            self.progress.timelines.iter().find(|(_, timeline)| {
                timeline.is_rolled_back || (timeline.precedes_backup && !self.has_enclosing_series)
            });
        let timeline = self.limiting_timeline;
        let has_gap = self.progress.timelines.get(&timeline).is_some_and(|timeline| timeline.has_gap);
        (self.find_unreplaced_block().map(|(_, damage, _)| damage.clone()))
            .or(defect.map(|(defect, _)| defect.clone()))
            .or(rolled_back
                .map(|(id, _)| format!("it continues after timeline={id} has returned to old data directories")))
            .or(has_gap.then(|| format!("it has a gap in timeline={timeline}")))
    }

    /// Also returns the time of the cut.
    fn choose_cut(&self) -> Result<(Timestamp, Timestamp)> {
        let (backup_time, last_time) = (self.times.get_backup_time(), self.times.find_restorable_time(self.complete));
        if let Some(times) = &self.corrections.ambiguous_times {
            bail!(
                "that time names two moments, because the clocks were set back; use --until {} or earlier, or --until {} or later",
                format_time(get_predecessor(times.start)),
                format_time(Timestamp(times.end.0.next_multiple_of(1_000_000)))
            );
        }
        let cause = match (self.target, self.find_complete_target(), self.find_defect()) {
            // Times are printed in whole milliseconds.
            (RecoveryTarget::Time(time), ..) if time.0 / 1_000_000 < backup_time.0 / 1_000_000 => {
                bail!("the backup is from {}; use an earlier backup", format_time(backup_time))
            }
            (RecoveryTarget::Time(time), ..) if time <= backup_time => return Ok((self.manifest.cut, time)),
            (RecoveryTarget::Time(time), Some(clock), _) => return Ok((clock, time)),
            (RecoveryTarget::Time(time), ..) if time <= last_time => return Ok((self.complete.clock, time)),
            (_, Some(clock), _) => {
                let time = self.times.find_restorable_time(Point { clock, ..self.complete });
                return Ok((clock.max(self.manifest.cut), time));
            }
            (RecoveryTarget::Latest, _, None) => return Ok((self.complete.clock, last_time)),
            (_, _, Some(defect)) => defect,
            (RecoveryTarget::BeforeDeploy(deploy), ..) if self.target_clock.is_none() => {
                format!("it does not have deploy={deploy}")
            }
            _ => format!("its uploads of timeline={} end", self.limiting_timeline),
        };
        // The replay refuses a cut above the point before a damaged object.
        let last_time =
            self.find_unreplaced_block().map_or(last_time, |&(.., point)| self.times.find_restorable_time(point));
        // Only a replay decodes the blocks of vats.
        bail!(
            "{cause}; if no earlier object is damaged, the last restorable time is --until {}",
            format_time(last_time)
        )
    }

    fn build_manifest(&self, cut: Timestamp, time: Timestamp) -> Manifest {
        let mut manifest = Manifest { cut, start_time_ms: time.0 / 1_000_000, ..self.manifest.clone() };
        let mut migration_state = manifest.code.as_ref().and_then(|code| code.migration_state);
        for change in
            self.catalog_changes.values().take_while(|(clock, _)| *clock <= cut).flat_map(|(_, changes)| changes)
        {
            match change {
                CatalogChange::Deploy(code) => manifest.code = Some((**code).clone()),
                CatalogChange::MigrationState(state) => migration_state = Some(*state),
                CatalogChange::Timelines(timelines) => {
                    for (id, timeline) in timelines {
                        let timeline_count = manifest.timelines.len().max(id.0 as usize + 1);
                        manifest.timelines.resize_with(timeline_count, TimelineRecord::default);
                        manifest.timelines[id.0 as usize].requested_replica_count = timeline.requested_replica_count;
                    }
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
