//! Finds the runs of one timeline among the objects of all nodes.
//!
//! Every 16th object of a series summarizes the last 16, every 256th the last 16 of those summaries, and so on. So a series
//! is a few trees, and a search descends only into the branches that have its timeline.

use std::{collections::BTreeMap, mem, sync::Arc};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use vatline_model::TimelineId;
use vatline_replication::HistoryRun;

use super::{
    format::{BlockRecord, Index, ObjectId, Span, SummaryRecord, decode_runs},
    legacy,
    series::{MAX_CONCURRENT_REQUESTS, Series, read_index},
};
use crate::location::{convert_error, read_object};

const FANOUT: u64 = u16::BITS as u64;
/// The highest summaries cover 12 days of objects that are one second apart.
const LEVEL_COUNT: usize = 5;
/// About 32 MiB.
const MAX_CACHED_RECORD_COUNT: usize = 350_000;

fn count_objects(level: usize) -> u64 {
    FANOUT.pow(level as u32)
}

/// The unfinished summary of each level.
#[derive(Default)]
pub struct SummaryBuilder([BTreeMap<TimelineId, SummaryRecord>; LEVEL_COUNT]);

impl SummaryBuilder {
    /// Returns the summaries that end with the object `sequence`, which has `blocks`.
    pub fn add_object(&mut self, sequence: u64, blocks: &[BlockRecord]) -> Vec<Vec<SummaryRecord>> {
        let mut summaries: Vec<Vec<SummaryRecord>> = Vec::new();
        let mut children: Vec<_> = blocks.iter().map(|block| (block.timeline, block.span)).collect();
        for (child_level, records) in self.0.iter_mut().enumerate() {
            for (timeline, span) in children {
                let entry = records.entry(timeline).and_modify(|record| record.span.extend(&span));
                entry.or_insert(SummaryRecord { timeline, span, child_mask: 0 }).child_mask |=
                    1 << (sequence / count_objects(child_level) % FANOUT);
            }
            if !(sequence + 1).is_multiple_of(count_objects(child_level + 1)) {
                break;
            }
            children = records.values().map(|record| (record.timeline, record.span)).collect();
            summaries.push(mem::take(records).into_values().collect());
        }
        summaries
    }
}

/// Iterates over the objects whose highest summaries together cover the series up to `last`.
fn iter_roots(last: ObjectId) -> impl Iterator<Item = ObjectId> {
    std::iter::successors(Some(last), |root| {
        let level = (0..=LEVEL_COUNT).rfind(|&level| (root.sequence + 1).is_multiple_of(count_objects(level)))?;
        Some(root.with_sequence(root.sequence.checked_sub(count_objects(level))?))
    })
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Summary { object: ObjectId, level: usize, child_mask: u16 },
    Block { object: ObjectId, start: u64, end: u64 },
    LegacyObject(Path),
}

/// The sources of one timeline that have yet to be visited, by their first entry index.
#[derive(Clone)]
pub struct RunCursor {
    pub timeline: TimelineId,
    /// Omits the blocks that are not [`Index::is_current`].
    is_current_only: bool,
    sources: BTreeMap<(u64, Source), Span>,
}

impl RunCursor {
    fn add_sources(&mut self, object: ObjectId, index: &Index, level: usize) {
        if level == 0 {
            let is_included = |block: &BlockRecord| {
                block.timeline == self.timeline && (!self.is_current_only || index.is_current(block))
            };
            for (block, range) in index.locate_blocks().filter(|(block, _)| is_included(block)) {
                let source = Source::Block { object, start: range.start as u64, end: range.end as u64 };
                self.sources.insert((block.span.first_entry_index, source), block.span);
            }
        } else if let Some(summary) = index.summaries.get(level - 1)
            && let Ok(position) = summary.binary_search_by_key(&self.timeline, |record| record.timeline)
        {
            let SummaryRecord { span, child_mask, .. } = summary[position];
            self.sources.insert((span.first_entry_index, Source::Summary { object, level, child_mask }), span);
        }
    }
}

pub struct RunSearch {
    store: Arc<dyn ObjectStore>,
    roots: Vec<ObjectId>,
    cache: BTreeMap<ObjectId, Index>,
    cached_record_count: usize,
    /// A large turn is read once for each of its parts.
    last_runs: Option<(Source, Vec<HistoryRun>)>,
}

impl RunSearch {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, roots: Vec::new(), cache: BTreeMap::new(), cached_record_count: 0, last_runs: None }
    }

    /// Makes later cursors include the objects that exist now.
    pub async fn list_objects(&mut self) -> Result<()> {
        let list_roots = |series: Series| iter_roots(series.last).take_while(move |root| *root >= series.first);
        self.roots = Series::list_all(&*self.store).await?.into_iter().flat_map(list_roots).collect();
        Ok(())
    }

    pub async fn open_cursor(&mut self, timeline: TimelineId) -> Result<RunCursor> {
        self.open_filtered_cursor(timeline, false).await
    }

    /// With `is_current_only`, it omits the runs that a node has uploaded after their history had ended.
    pub async fn open_filtered_cursor(&mut self, timeline: TimelineId, is_current_only: bool) -> Result<RunCursor> {
        let objects = legacy::list_objects(&*self.store, timeline).await?.into_iter();
        let sources = objects.map(|(path, span)| ((span.first_entry_index, Source::LegacyObject(path)), span));
        let mut cursor = RunCursor { timeline, is_current_only, sources: sources.collect() };
        self.visit_indexes(self.roots.clone(), |root, index| cursor.add_sources(root, index, index.summaries.len()))
            .await?;
        Ok(cursor)
    }

    /// Returns the next runs of `cursor` in order of their first entry, and the name of their object. It omits the runs
    /// of each span that `is_skipped`, and those that have been deleted.
    pub async fn read_next_runs(
        &mut self,
        cursor: &mut RunCursor,
        mut is_skipped: impl FnMut(&Span) -> bool,
    ) -> Result<Option<(Path, Vec<HistoryRun>)>> {
        while let Some(((_, source), span)) = cursor.sources.pop_first() {
            let path = match &source {
                _ if is_skipped(&span) => continue,
                &Source::Summary { object, level, child_mask } => {
                    let bits = (0..FANOUT).filter(|bit| child_mask >> bit & 1 == 1);
                    let sequences = bits.map(|bit| object.sequence - (FANOUT - 1 - bit) * count_objects(level - 1));
                    let children = sequences.map(|sequence| object.with_sequence(sequence)).collect();
                    self.visit_indexes(children, |child, index| cursor.add_sources(child, index, level - 1)).await?;
                    continue;
                }
                Source::Block { object, .. } => object.to_path(),
                Source::LegacyObject(path) => path.clone(),
            };
            if let Some(runs) = self.read_source(&path, source).await.with_context(|| format!("cannot use {path}"))? {
                return Ok(Some((path, runs)));
            }
        }
        Ok(None)
    }

    async fn read_source(&mut self, path: &Path, source: Source) -> Result<Option<Vec<HistoryRun>>> {
        let runs = match (self.last_runs.take(), &source) {
            (Some((last_source, runs)), _) if last_source == source => runs,
            (_, &Source::Block { start, end, .. }) => match self.store.get_range(path, start..end).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                result => decode_runs(&result.map_err(convert_error)?)?,
            },
            _ => legacy::decode_object(&read_object(&*self.store, path).await?)?,
        };
        self.last_runs = Some((source, runs.clone()));
        Ok(Some(runs))
    }

    async fn visit_indexes(
        &mut self,
        mut objects: Vec<ObjectId>,
        mut visit: impl FnMut(ObjectId, &Index),
    ) -> Result<()> {
        objects.retain(|&object| self.cache.get(&object).map(|index| visit(object, index)).is_none());
        let read_object_index = async |object| anyhow::Ok((object, read_index(&*self.store, object).await?));
        let mut reads = stream::iter(objects).map(&read_object_index).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some((object, index)) = reads.try_next().await? {
            // One damaged object must not make all timelines unreadable. The readers report its runs as a gap.
            let log_error = |error: &anyhow::Error| tracing::error!("an archived object is damaged: {error:#}");
            let Some(index) = index.and_then(|index| index.inspect_err(log_error).ok()) else { continue };
            visit(object, &index);
            if self.cached_record_count > MAX_CACHED_RECORD_COUNT {
                (self.cache, self.cached_record_count) = Default::default();
            }
            self.cached_record_count += 2 + index.blocks.len() + index.summaries.iter().map(Vec::len).sum::<usize>();
            self.cache.insert(object, Index { reports: Vec::new(), ..index });
        }
        Ok(())
    }
}
