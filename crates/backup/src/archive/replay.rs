//! Applies the archived entries of a recovery, and verifies that they are whole: each timeline continues the digest of the
//! backup, overlapping runs are equal, and its end agrees with the proof by which the plan has chosen the cut.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use vatline_model::{Key, RowUpdate, TimelineId, Timestamp, admin::replication::ChainPosition};
use vatline_replication::fold_entries;

use super::{
    Recovery,
    format::{BlockRecord, Index, ObjectId, split_run},
    progress::{Point, get_predecessor},
    recovery::format_time,
};
use crate::location::read_object;

/// The objects that are folded together. A row that changes several times within them is written once.
const BATCH_BYTES: usize = 256 << 20;
const MAX_CONCURRENT_OBJECTS: usize = 16;

struct PendingBlock {
    record: BlockRecord,
    bytes: Bytes,
    /// An element of [`Recovery::objects`].
    object: (ObjectId, Point),
}

struct TimelineReplay {
    timeline: TimelineId,
    position: ChainPosition,
    has_reached_cut: bool,
    /// By the plan, the archive has the entries up to this one, and no later one is within the cut.
    proven_index: u64,
    /// That of the first entry that refutes `proven_index`.
    unproven_clock: Option<Timestamp>,
    /// Those that do not continue `position` yet, in the order of their uploads.
    blocks: Vec<PendingBlock>,
}

impl TimelineReplay {
    /// Removes the blocks that continue the position or overlap it. An earlier upload precedes a later one where it can.
    fn take_contiguous_blocks(&mut self) -> Vec<PendingBlock> {
        let (mut blocks, mut last_index) = (Vec::new(), self.position.entry_index);
        loop {
            let previous_index = last_index;
            blocks.extend(self.blocks.extract_if(.., |PendingBlock { record, .. }| {
                let is_contiguous = record.span.first_entry_index <= last_index + 1 || record.is_first;
                last_index = last_index.max(if is_contiguous { record.span.last_entry_index } else { 0 });
                is_contiguous
            }));
            if last_index == previous_index {
                break;
            }
        }
        self.blocks.iter_mut().for_each(|block| block.bytes = Bytes::copy_from_slice(&block.bytes));
        blocks.retain(|block| block.record.span.last_entry_index >= self.position.entry_index);
        blocks
    }

    /// An error has the point that is restorable without its object.
    fn fold_blocks(&mut self, cut: Timestamp, hash_seed: u64) -> Result<Vec<(Key, RowUpdate)>, Damage> {
        let decode_block = |PendingBlock { bytes, object, .. }| match split_run(&mut &bytes[..]) {
            Ok(run) => Ok((run, object)),
            Err(error) => Err((object, error)),
        };
        let runs = self.take_contiguous_blocks().into_iter().map(decode_block).collect::<Result<Vec<_>, _>>()?;
        // They include the first entry above the cut.
        let (mut entries, mut positions) = (Vec::new(), vec![self.position]);
        for (run, object) in &runs {
            let mut previous = run.get_start();
            for entry in run.entries() {
                let is_next = !self.has_reached_cut && entry.end.entry_index > self.position.entry_index;
                let (expected, actual) =
                    match positions.binary_search_by_key(&entry.end.entry_index, |position| position.entry_index) {
                        Ok(position_index) => (positions[position_index], entry.end),
                        Err(_) if is_next => (self.position, previous),
                        Err(_) if entry.end.entry_index > self.position.entry_index => break,
                        Err(_) => (entry.end, entry.end),
                    };
                if expected.digest != actual.digest {
                    let error = anyhow::anyhow!(
                        "it does not continue the digest of timeline={} at entry_index={}, as after a return to old data \
                         directories",
                        self.timeline,
                        expected.entry_index
                    );
                    return Err((*object, error));
                }
                previous = entry.end;
                if is_next {
                    positions.push(entry.end);
                    self.has_reached_cut = entry.clock > Some(cut);
                }
                if is_next && !self.has_reached_cut {
                    let is_unproven = entry.end.entry_index > self.proven_index;
                    self.unproven_clock = self.unproven_clock.or(entry.clock.filter(|_| is_unproven));
                    self.position = entry.end;
                    entries.push(entry);
                }
            }
        }
        Ok(fold_entries(entries, hash_seed))
    }
}

/// An element of [`Recovery::objects`], and why it cannot be used.
type Damage = ((ObjectId, Point), anyhow::Error);

impl Recovery {
    pub fn count_objects(&self) -> usize {
        self.objects.len()
    }

    fn describe_restorable_time(&self, point: Point) -> String {
        format!("the last restorable time is --until {}", format_time(self.times.find_restorable_time(point)))
    }

    fn describe_damage(&self, (object, point): (ObjectId, Point)) -> String {
        format!("cannot use {}, so {}", object.to_path(), self.describe_restorable_time(point))
    }

    /// Fails unless each timeline has ended above the cut or at its proof.
    fn verify_ends(&self, replays: &[TimelineReplay]) -> Result<()> {
        let refutations = replays.iter().filter_map(|replay| Some((replay.unproven_clock?, replay.timeline)));
        if let Some((clock, timeline)) = refutations.min() {
            let restorable_time = self.describe_restorable_time(Point { clock: get_predecessor(clock), ..Point::MAX });
            bail!(
                "the archive has entries of timeline={timeline} that the reports of its nodes deny; {restorable_time}"
            );
        }
        for TimelineReplay { timeline, position, has_reached_cut, proven_index, .. } in replays {
            ensure!(
                *has_reached_cut || position.entry_index >= *proven_index,
                "the archive has a gap in timeline={timeline} after entry_index={}; {}",
                position.entry_index,
                self.describe_restorable_time(Point::default())
            );
        }
        Ok(())
    }

    /// Passes batches of updates to `write_updates`, in order, and returns the position of each timeline at the cut.
    /// `report_progress` is called for each object.
    pub(crate) async fn replay(
        &self,
        report_progress: &dyn Fn(),
        mut write_updates: impl FnMut(Vec<(TimelineId, Vec<(Key, RowUpdate)>)>) -> Result<()>,
    ) -> Result<Vec<ChainPosition>> {
        let start_replay = |timeline| TimelineReplay {
            timeline,
            position: self.manifest.get_position(timeline),
            has_reached_cut: false,
            proven_index: self.proven_indexes.get(&timeline).copied().unwrap_or(0),
            unproven_clock: None,
            blocks: Vec::new(),
        };
        let mut replays: Vec<_> = (0..self.manifest.timelines.len() as u32).map(TimelineId).map(start_replay).collect();
        let download = async |&object: &(ObjectId, Point)| {
            let bytes = read_object(&*self.store, &object.0.to_path())
                .await
                .with_context(|| format!("cannot read {}", self.location))?;
            anyhow::Ok((object, Index::decode(&bytes).with_context(|| self.describe_damage(object))?, bytes))
        };
        let mut downloads = stream::iter(&self.objects).map(&download).buffered(MAX_CONCURRENT_OBJECTS);
        let (mut byte_count, hash_seed) = (0, crate::generate_random_number());
        while let Some((object, index, bytes)) = downloads.try_next().await? {
            for (&record, range) in index.locate_blocks().filter(|(block, _)| index.is_current(block)) {
                if let Some(replay) =
                    replays.get_mut(record.timeline.0 as usize).filter(|replay| !replay.has_reached_cut)
                {
                    // A truncated block fails like any other damaged one.
                    let range = range.start.min(bytes.len())..range.end.min(bytes.len());
                    replay.blocks.push(PendingBlock { record, bytes: bytes.slice(range), object });
                }
            }
            byte_count += bytes.len();
            if byte_count >= BATCH_BYTES || self.objects.last() == Some(&object) {
                let pending =
                    replays.par_iter_mut().filter(|replay| !replay.has_reached_cut && !replay.blocks.is_empty());
                let (updates, damages): (Vec<_>, Vec<_>) =
                    pending.partition_map(|replay| match replay.fold_blocks(self.manifest.cut, hash_seed) {
                        Ok(updates) => rayon::iter::Either::Left((replay.timeline, updates)),
                        Err(damage) => rayon::iter::Either::Right(damage),
                    });
                if let Some((object, error)) = damages.into_iter().min_by_key(|((_, point), _)| *point) {
                    return Err(error.context(self.describe_damage(object)));
                }
                write_updates(updates)?;
                byte_count = 0;
            }
            report_progress();
        }
        self.verify_ends(&replays)?;
        Ok(replays.into_iter().map(|replay| replay.position).collect())
    }
}
