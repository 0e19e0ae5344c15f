//! Plans a point-in-time recovery: reads the indexes that follow a backup, and chooses the cut.
//!
//! Like a backup's, the cut has the entries of each timeline up to one reading of the hybrid clock, and so the causes of
//! everything in it. It is valid once every timeline that exists at the cut is complete up to it; see `progress`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use vatline_directory::CatalogChange;
use vatline_model::{
    NodeId, Row, TimelineId, Timestamp,
    admin::{directory::CatalogTimeline, rollback::HistoryId},
};
use vatline_replication::{CaptureHeader, HistoryRun, fold_entries};

use super::{
    RecoveryTarget,
    authors::EntryAuthors,
    clock_readings::{ClockReadings, MAX_DISAGREEMENT, convert_to_time, format_time},
    format::{BlockRecord, Index, LOG_DIRECTORY, ObjectId, split_run},
    progress::{Point, Progress, get_predecessor},
    series::{PREFETCH_COUNT, Series, list_numbers, read_blocks, read_index},
};
use crate::{Location, Manifest, TimelineRecord};

/// Evaluating all timelines is worth it after one object for this many of them, and after each of the last objects.
const TIMELINES_PER_OBJECT: usize = 4096;
const FINAL_OBJECT_COUNT: usize = 256;

/// Dates cuts for the operator. No choice of a cut depends on it.
pub(super) struct CutTimes {
    backup_cut: Timestamp,
    /// Those that a plan has read.
    headers: Vec<CaptureHeader>,
}

impl CutTimes {
    fn estimate_time(&self, cut: Timestamp) -> Timestamp {
        let nearest = self.headers.iter().min_by_key(|header| header.clock.0.abs_diff(cut.0));
        nearest.map_or(cut, |header| convert_to_time(header, cut))
    }

    pub fn describe_restorable_cut(&self, clock: Timestamp) -> String {
        let cut = clock.max(self.backup_cut);
        format!("the last restorable cut is --at {} (about {})", cut.0, format_time(self.estimate_time(cut)))
    }
}

pub struct Recovery {
    pub(super) location: Location,
    pub(super) store: Arc<dyn ObjectStore>,
    /// Those with runs that reach the end of the backup, each with the point that is restorable without it.
    pub(super) objects: Vec<(ObjectId, Point)>,
    /// The entry index of the proof of each timeline that has one.
    pub(super) proven_indexes: BTreeMap<TimelineId, u64>,
    pub(super) times: CutTimes,
    /// That of the backup, with the cut, the code and the timelines of the recovery. The positions are still the backup's.
    pub manifest: Manifest,
    /// The target's time, or else an estimate of the wall time at the cut.
    pub time: Timestamp,
    /// The wall time of the upload before the last one that was read. By then a healthy cluster is restorable, whatever the interval.
    pub archive_time: Timestamp,
    /// The timeline that is the least complete.
    pub limiting_timeline: TimelineId,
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
        check_backup_precedes(manifest, target)?;
        let store = location.open_store()?;
        let (read_context, restore_context) =
            (|| format!("cannot read {location}"), || format!("cannot restore from {location}"));
        let (mut readings, mut omitted_call) = (None, None);
        if let RecoveryTarget::Time(time) = target {
            let readings =
                readings.insert(ClockReadings::read_archive(&*store, manifest, time).await.with_context(read_context)?);
            if let Some(node) = readings.find_set_back_node() {
                let cause = format!("the clock of node={node} was later set back to that period");
                return Err(readings.build_refusal(&cause, manifest.cut, None));
            }
            omitted_call = readings.find_omitted_call(&*store).await.with_context(read_context)?;
        }
        let mut planner = Planner::new(manifest, target, readings);
        planner.read_objects(&*store).await.with_context(read_context)?;
        let cut = planner.choose_cut().with_context(restore_context)?;
        let time = match &planner.authors {
            Some(authors) => verify_time(authors, omitted_call, manifest)?,
            None => planner.times.estimate_time(cut),
        };
        let proven_indexes = planner.progress.timelines.iter().map(|(id, timeline)| (*id, timeline.proof.entry_index));
        let has_entries = cut > manifest.cut;
        Ok(Self {
            manifest: planner.build_manifest(cut, time),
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

fn check_backup_precedes(manifest: &Manifest, target: RecoveryTarget) -> Result<()> {
    let backup_cut = manifest.cut.0;
    if let (RecoveryTarget::BeforeDeploy(deploy), Some(code)) = (target, &manifest.code) {
        ensure!(code.number < deploy, "the backup already has deploy={}; use an earlier backup", code.number);
    } else if let RecoveryTarget::Cut(cut) = target {
        ensure!(
            cut >= manifest.cut,
            "the backup has cut={backup_cut}, which follows cut={}; use an earlier backup",
            cut.0
        );
    } else if let Some(transaction) = target.get_transaction() {
        ensure!(
            transaction.clock > manifest.cut,
            "the backup has cut={backup_cut}, which follows transaction={transaction}; use an earlier backup"
        );
    }
    Ok(())
}

/// Returns the time of `authors` if it names their cut. `omitted_call` is the result of [`ClockReadings::find_omitted_call`].
fn verify_time(
    authors: &EntryAuthors,
    omitted_call: Option<(Timestamp, NodeId)>,
    manifest: &Manifest,
) -> Result<Timestamp> {
    let readings = &authors.readings;
    let (backup_time, follows_backup) = (Timestamp(manifest.start_time_ms * 1_000_000), readings.cut >= manifest.cut);
    ensure!(
        follows_backup || readings.time >= backup_time,
        "the backup began at {}; use an earlier backup",
        format_time(backup_time)
    );
    let (clock, cause) = match authors.find_undated_entry().max(omitted_call) {
        Some((clock, node)) => (
            clock,
            format!(
                "around then node={node} stopped, restarted or uploaded nothing, or a clock jumped by over {MAX_DISAGREEMENT:?}"
            ),
        ),
        None if follows_backup => return Ok(readings.time),
        None => (manifest.cut, "no upload shows that it follows the backup".into()),
    };
    Err(readings.build_refusal(&cause, manifest.cut, Some(clock.max(readings.cut).max(manifest.cut))))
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
    times: CutTimes,
    /// Of each node's last object.
    upload_times: BTreeMap<NodeId, Timestamp>,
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
    /// A series has objects before and after the backup's cut, so its reports can be from while the backup was taken.
    has_enclosing_series: bool,
    /// Only for [`RecoveryTarget::Time`].
    authors: Option<EntryAuthors>,
    /// The blocks that the plan needs and cannot decode, each with that error and the point that is restorable without its object.
    /// The archive lacks them, unless a copy follows.
    damaged_blocks: Vec<(BlockRecord, String, Point)>,
}

impl<'a> Planner<'a> {
    fn new(manifest: &'a Manifest, target: RecoveryTarget, readings: Option<ClockReadings>) -> Self {
        let unstarted = manifest.origin.iter().flat_map(|origin| &origin.unstarted_timelines);
        let backup_point = Point { clock: manifest.cut, time: Timestamp(0) };
        Self {
            manifest,
            target,
            target_clock: match target {
                RecoveryTarget::Cut(cut) => Some(cut),
                _ => readings.as_ref().map(|readings| readings.cut),
            },
            progress: Progress::for_history(manifest.origin.as_ref().map(|origin| origin.history).unwrap_or_default()),
            complete: backup_point,
            limiting_timeline: TimelineId::DIRECTORY,
            times: CutTimes { backup_cut: manifest.cut, headers: Vec::new() },
            upload_times: BTreeMap::new(),
            archive_time: Timestamp(0),
            objects: Vec::new(),
            catalog_changes: BTreeMap::new(),
            new_timelines: unstarted.map(|(id, timeline)| (*id, (backup_point, timeline.clone()))).collect(),
            earlier_histories: vec![HistoryId::default()],
            defects: BTreeMap::new(),
            ended_defects: Vec::new(),
            damaged_blocks: Vec::new(),
            has_enclosing_series: false,
            authors: readings.map(EntryAuthors::new),
        }
    }

    /// Returns the cut once the archive is complete up to the target.
    fn find_complete_target(&self) -> Option<Timestamp> {
        let has_time = !matches!(self.target, RecoveryTarget::Time(time) if time > self.complete.time);
        self.target_clock.filter(|&clock| has_time && clock <= self.complete.clock)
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
            let Some(((clock, id), (index, defect))) = heads.pop_first() else { break };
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
            if damage.is_some() {
                break;
            }
            let evaluation_interval = self.progress.timelines.len() / TIMELINES_PER_OBJECT + 1;
            if remaining_count < FINAL_OBJECT_COUNT || remaining_count.is_multiple_of(evaluation_interval) {
                self.update_complete_point();
            }
            if self.find_complete_target().is_some() {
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
        self.authors.iter_mut().for_each(|authors| authors.add_reports(id.node, index));
        self.times.headers.push(header);
        self.archive_time = self.upload_times.insert(id.node, header.time).unwrap_or(header.time);
        let get_base_index = |block: &BlockRecord| self.manifest.get_position(block.timeline).entry_index;
        // The replay compares the digest of a run that ends where the backup does.
        let reaches_backup =
            |block: &BlockRecord| index.is_current(block) && block.span.last_entry_index >= get_base_index(block);
        let mut blocks = Vec::from_iter(index.locate_blocks().filter(|(block, _)| reaches_backup(block)));
        self.objects.extend((!blocks.is_empty()).then_some((id, self.complete)));
        blocks.retain(|(block, _)| block.span.last_entry_index > get_base_index(block));
        blocks.retain(|(block, _)| block.timeline == TimelineId::DIRECTORY || self.needs_run(&header, block));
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
        for (block, run) in &runs {
            if self.needs_run(&header, block) {
                self.search_run(block.timeline, run);
            }
        }
        for (block, range) in index.locate_blocks() {
            if index.is_current(block) && !damaged_offsets.contains(&range.start) {
                self.progress.add_block(block);
            }
        }
        runs.retain(|(block, _)| block.timeline == TimelineId::DIRECTORY);
        Ok(runs.iter().try_for_each(|(_, run)| self.add_directory_run(run)))
    }

    /// Returns true if the target's cut can depend on the entries of `block`, whose object has `header`.
    fn needs_run(&self, header: &CaptureHeader, block: &BlockRecord) -> bool {
        if let Some(authors) = &self.authors {
            return self
                .progress
                .timelines
                .get(&block.timeline)
                .is_none_or(|progress| authors.needs_run(header, progress));
        }
        // The time of a turn never exceeds its clock.
        let clock = self.target.get_transaction().map(|transaction| transaction.clock);
        clock.is_some_and(|clock| block.span.earliest <= clock && clock <= header.clock)
    }

    fn search_run(&mut self, timeline: TimelineId, run: &HistoryRun) {
        if let Some(authors) = &mut self.authors {
            let base_index = self.manifest.get_position(timeline).entry_index;
            authors.add_run(timeline, run, self.progress.timelines.entry(timeline).or_default(), base_index);
        } else if let Some(transaction) = self.target.get_transaction()
            && let Some(entry_clock) = transaction.find_entry_clock(timeline, run)
        {
            let is_included = matches!(self.target, RecoveryTarget::ThroughTransaction(_));
            let cut = if is_included { entry_clock } else { get_predecessor(transaction.clock) };
            self.target_clock = Some(self.target_clock.map_or(cut, |known_cut| known_cut.min(cut)));
        }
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

    fn choose_cut(&self) -> Result<Timestamp> {
        let cause = match (self.target, self.find_complete_target(), self.find_defect()) {
            (_, Some(clock), _) => return Ok(clock.max(self.manifest.cut)),
            (RecoveryTarget::Latest, _, None) => return Ok(self.complete.clock),
            (_, _, Some(defect)) => defect,
            (RecoveryTarget::BeforeDeploy(deploy), ..) if self.target_clock.is_none() => {
                format!("it does not have deploy={deploy}")
            }
            (RecoveryTarget::ThroughTransaction(transaction) | RecoveryTarget::BeforeTransaction(transaction), ..)
                if self.target_clock.is_none() =>
            {
                format!("it does not have transaction={transaction}")
            }
            _ => format!("its uploads of timeline={} end", self.limiting_timeline),
        };
        // The replay refuses a cut above the point before a damaged object.
        let point = self.find_unreplaced_block().map_or(self.complete, |&(.., point)| point);
        // Only a replay decodes the blocks of vats.
        bail!("{cause}; if no earlier object is damaged, {}", self.times.describe_restorable_cut(point.clock))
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
