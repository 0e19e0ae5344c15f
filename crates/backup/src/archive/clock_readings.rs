//! Finds the cut that a wall time names, or the candidates if it names none.
//!
//! Each header has a node's hybrid clock and its wall time. Within one process the hybrid clock advances at least as fast as time, so
//! the two headers that enclose a time bound the node's hybrid clock at that time. The cut is the highest such bound. The time names
//! that cut only if all of these hold, and nothing is estimated otherwise:
//!
//! 1. No later header returns to the period between the enclosing ones.
//! 2. A call that began by the time is above the cut only in objects whose node has kept its process and its offset since.
//! 3. Each entry around the time was written by a node whose own bounds are within [`MAX_DISAGREEMENT`] of the cut; see `authors`.

use std::{
    collections::BTreeMap,
    fmt,
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use serde::Serialize;
use vatline_model::{NodeId, Timestamp, admin::rollback::HistoryId};
use vatline_replication::CaptureHeader;

use super::{
    format::{BlockRecord, Index, ObjectId, split_run},
    recovery::find_cluster_archive,
    series::{MAX_CONCURRENT_REQUESTS, PREFETCH_COUNT, Series, read_blocks, read_index},
};
use crate::{Location, Manifest};

/// A recovery to a time has no call that began this much later. It equals the default `max_clock_error` of the nodes.
pub(super) const MAX_DISAGREEMENT: Duration = Duration::from_millis(100);
const MAX_DISAGREEMENT_NANOS: u64 = MAX_DISAGREEMENT.as_nanos() as u64;
/// The candidates that an error lists.
const MAX_LISTED_COUNT: usize = 16;

pub(super) fn format_time(time: Timestamp) -> impl fmt::Display {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_nanos(time.0))
}

/// Returns by how much the hybrid clock of `header` is ahead of its wall time.
fn get_offset(header: &CaptureHeader) -> i64 {
    header.clock.0.wrapping_sub(header.time.0) as i64
}

/// Returns the wall time of `clock`, by the offset of `header` alone.
pub(super) fn convert_to_time(header: &CaptureHeader, clock: Timestamp) -> Timestamp {
    Timestamp(clock.0.saturating_add_signed(-get_offset(header)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CutSource {
    /// The node has read both clocks for an upload.
    Upload,
    /// The highest hybrid clock that the node can have had at that time, by two uploads of one process.
    BetweenUploads,
}

/// A cut, with the wall time that one node has shown at it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DatedCut {
    pub cut: Timestamp,
    pub time: Timestamp,
    pub node: NodeId,
    pub source: CutSource,
}

impl fmt::Display for DatedCut {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let source = match self.source {
            CutSource::Upload => "at an upload",
            CutSource::BetweenUploads => "between two uploads",
        };
        write!(formatter, "--at {}  {} on node={}, {source}", self.cut.0, format_time(self.time), self.node)
    }
}

#[derive(Clone, Copy)]
struct Reading {
    object: ObjectId,
    header: CaptureHeader,
}

impl Reading {
    fn to_dated_cut(self) -> DatedCut {
        DatedCut { cut: self.header.clock, time: self.header.time, node: self.object.node, source: CutSource::Upload }
    }

    /// Returns the bounds of the hybrid clock at `time`, if one process has taken this reading and `end`, which enclose it.
    fn find_clock_bounds(self, end: Self, time: Timestamp) -> Option<RangeInclusive<Timestamp>> {
        // A header without a fence can be from a spool file of an earlier process.
        let is_one_process = self.object.series == end.object.series && self.header.fence > Timestamp(0);
        let [first, second] =
            [self, end].map(|reading| Timestamp(time.0.saturating_add_signed(get_offset(&reading.header))));
        is_one_process.then(|| first.min(second)..=first.max(second))
    }
}

#[derive(Default)]
struct NodeReadings {
    last: Option<Reading>,
    /// The first one after the time.
    first_later: Option<Reading>,
    /// The highest hybrid clock before `first_later`.
    earlier_clock: Timestamp,
    /// Of the hybrid clock at the time, if they differ by at most [`MAX_DISAGREEMENT`].
    clock_bounds: Option<RangeInclusive<Timestamp>>,
    is_set_back: bool,
    dated_cuts: Vec<DatedCut>,
    /// The objects after the time that have a call from before it, and another process or offset than the node had then.
    unsteady_objects: Vec<Reading>,
}

impl NodeReadings {
    async fn read_series(
        store: &dyn ObjectStore,
        series: Vec<Series>,
        history: HistoryId,
        time: Timestamp,
    ) -> Result<Self> {
        let read_object_index = async |id: ObjectId| anyhow::Ok((id, read_index(store, id).await?));
        let ids = series.iter().flat_map(Series::iter_ids);
        let (mut indexes, mut readings) =
            (stream::iter(ids).map(&read_object_index).buffered(PREFETCH_COUNT), Self::default());
        while let Some((id, index)) = indexes.try_next().await? {
            // The plan reports the damage and the other histories that affect its cut.
            if let Some(index) = index.and_then(Result::ok).filter(|index| index.header.history == history) {
                readings.add_index(id, &index, time);
            }
        }
        let final_reading = readings.last.filter(|last| last.header.time <= time);
        readings.dated_cuts.extend(final_reading.map(Reading::to_dated_cut));
        Ok(readings)
    }

    fn add_index(&mut self, object: ObjectId, index: &Index, time: Timestamp) {
        let (header, reading) = (index.header, Reading { object, header: index.header });
        // A restarted node can upload the header of a spool file again.
        if header.fence > Timestamp(0) || self.last.is_none_or(|last| header.clock > last.header.clock) {
            self.add_reading(reading, time);
        }
        let Some(first_later) = self.first_later else { return };
        let is_steady = self.clock_bounds.is_some()
            && object.series == first_later.object.series
            && get_offset(&header).abs_diff(get_offset(&first_later.header)) <= MAX_DISAGREEMENT_NANOS;
        if !is_steady && index.blocks.iter().any(|block| has_earlier_call(index, block, time)) {
            self.unsteady_objects.push(reading);
        }
    }

    fn add_reading(&mut self, reading: Reading, time: Timestamp) {
        let (previous, header) = (self.last.replace(reading), reading.header);
        if let Some(start) = previous.filter(|start| start.header.time <= time && time < header.time) {
            let bounds = start.find_clock_bounds(reading, time);
            self.dated_cuts.extend([start, reading].map(Reading::to_dated_cut));
            self.dated_cuts.extend(bounds.as_ref().map(|bounds| DatedCut {
                cut: header.clock.min(*bounds.end()),
                time,
                node: reading.object.node,
                source: CutSource::BetweenUploads,
            }));
            if self.first_later.is_none() {
                self.clock_bounds = bounds.filter(|bounds| bounds.end().0 - bounds.start().0 <= MAX_DISAGREEMENT_NANOS);
            }
        }
        match (self.first_later, previous) {
            (Some(first_later), Some(previous)) => {
                let period_end = time.0.max(first_later.header.time.0.saturating_sub(MAX_DISAGREEMENT_NANOS));
                if header.time.0 <= period_end && header.time < previous.header.time {
                    self.is_set_back = true;
                    self.dated_cuts.extend([previous, reading].map(Reading::to_dated_cut));
                }
            }
            _ if header.time > time => self.first_later = Some(reading),
            _ => self.earlier_clock = self.earlier_clock.max(header.clock),
        }
    }
}

fn has_earlier_call(index: &Index, block: &BlockRecord, time: Timestamp) -> bool {
    index.is_current(block) && block.span.earliest <= time
}

/// What the headers of all objects after a backup show about one wall time.
pub(super) struct ClockReadings {
    pub time: Timestamp,
    /// It has every entry that a node with [agreeing clocks](Self::has_agreeing_clocks) had written by `time`.
    pub cut: Timestamp,
    nodes: BTreeMap<NodeId, NodeReadings>,
}

impl ClockReadings {
    /// Reads every index up to the end of the archive, because any later one can show `time` again.
    pub async fn read_archive(store: &dyn ObjectStore, manifest: &Manifest, time: Timestamp) -> Result<Self> {
        let history = manifest.origin.as_ref().map(|origin| origin.history).unwrap_or_default();
        let mut series_by_node = BTreeMap::<NodeId, Vec<Series>>::new();
        for series in Series::list_all(store).await? {
            if let Some(first) = series.find_first_after(store, |header| header.clock <= manifest.cut).await? {
                let first = first.with_sequence(first.sequence.saturating_sub(1)).max(series.first);
                series_by_node.entry(first.node).or_default().push(Series { first, ..series });
            }
        }
        let read_node =
            async |(node, series)| anyhow::Ok((node, NodeReadings::read_series(store, series, history, time).await?));
        let reads = stream::iter(series_by_node).map(&read_node).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let nodes: BTreeMap<_, _> = reads.try_collect().await?;
        let get_clock = |node: &NodeReadings| {
            node.clock_bounds.as_ref().map(|bounds| *bounds.end()).unwrap_or_default().max(node.earlier_clock)
        };
        Ok(Self { time, cut: nodes.values().map(get_clock).max().unwrap_or_default(), nodes })
    }

    /// Returns true if the entries of `node` above the cut follow the time, and the others precede it or follow it closely.
    pub fn has_agreeing_clocks(&self, node: NodeId) -> bool {
        let bounds = self.nodes.get(&node).and_then(|node| node.clock_bounds.as_ref());
        bounds.is_some_and(|bounds| self.cut.0 - bounds.start().0 <= MAX_DISAGREEMENT_NANOS)
    }

    /// Returns a node that violates rule 1.
    pub fn find_set_back_node(&self) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.is_set_back).map(|(id, _)| *id)
    }

    /// Returns the highest clock of an entry that violates rule 2, and its uploader.
    pub async fn find_omitted_call(&self, store: &dyn ObjectStore) -> Result<Option<(Timestamp, NodeId)>> {
        let mut objects = Vec::from_iter(self.nodes.values().flat_map(|node| &node.unsteady_objects));
        objects.sort_unstable_by_key(|reading| reading.header.clock);
        let mut omitted: Option<(Timestamp, NodeId)> = None;
        while let Some(Reading { object, .. }) =
            objects.pop_if(|reading| reading.header.clock > omitted.map_or(self.cut, |(clock, _)| clock))
        {
            let Some(Ok(index)) = read_index(store, *object).await? else { continue };
            let blocks = index.locate_blocks().filter(|(block, _)| has_earlier_call(&index, block, self.time));
            for encoded in read_blocks(store, *object, &Vec::from_iter(blocks.map(|(_, range)| range))).await? {
                let clock = match split_run(&mut &encoded[..]) {
                    Ok(run) => {
                        let entries =
                            run.entries().filter(|entry| entry.turns().any(|turn| turn.get_time() <= self.time));
                        entries.filter_map(|entry| entry.clock).max()
                    }
                    // The header bounds the entries of a damaged block.
                    Err(_) => Some(index.header.clock),
                };
                omitted = omitted.max(clock.filter(|&clock| clock > self.cut).map(|clock| (clock, object.node)));
            }
        }
        Ok(omitted)
    }

    fn list_dated_cuts(&self, backup_cut: Timestamp) -> Vec<DatedCut> {
        let cuts = self.nodes.values().flat_map(|node| &node.dated_cuts).filter(|dated| dated.cut >= backup_cut);
        let mut cuts = Vec::from_iter(cuts.copied());
        cuts.sort_unstable();
        cuts.dedup();
        cuts
    }

    /// Returns the error for a time that names no cut. `complete_cut` has every call that may have been acknowledged by then.
    pub fn build_refusal(&self, cause: &str, backup_cut: Timestamp, complete_cut: Option<Timestamp>) -> anyhow::Error {
        let mut cuts = self.list_dated_cuts(backup_cut);
        cuts.dedup_by(|later, earlier| {
            (later.cut.0 - earlier.cut.0).max(later.time.0.abs_diff(earlier.time.0)) <= MAX_DISAGREEMENT_NANOS
                && later.source == earlier.source
        });
        cuts.sort_by_key(|dated| dated.time.0.abs_diff(self.time.0));
        cuts.truncate(MAX_LISTED_COUNT);
        cuts.sort_unstable();
        let mut lines = Vec::from_iter(cuts.iter().map(DatedCut::to_string));
        lines.extend(complete_cut.map(|cut| {
            format!("--at {}  has every call that may have been acknowledged by then, and can have later ones", cut.0)
        }));
        anyhow::anyhow!(
            "the archive's clocks do not agree on a cut for time={}: {cause}. Name a transaction with --through or --before, or one of \
             these cuts:\n  {}",
            format_time(self.time),
            lines.join("\n  ")
        )
    }
}

/// Returns, in ascending order, the cuts after the backup of `manifest` at which a node's wall clock passed `time` or returned to it.
pub async fn list_cuts(location: &Location, manifest: &Manifest, time: Timestamp) -> Result<Vec<DatedCut>> {
    let location = find_cluster_archive(location, manifest).await?;
    let readings = ClockReadings::read_archive(&*location.open_store()?, manifest, time).await;
    Ok(readings.with_context(|| format!("cannot read {location}"))?.list_dated_cuts(manifest.cut))
}
