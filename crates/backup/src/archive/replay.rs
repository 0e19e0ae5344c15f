//! Applies the archived entries of a recovery, and verifies that they are whole: each timeline continues the digest of the
//! backup, overlapping runs are equal, and its end agrees with the proof by which the plan has chosen the cut.
//! A damaged block is an error only if the cut may need one of its entries, and no other block has it.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use vatline_model::{Key, RowUpdate, TimelineId, Timestamp, admin::replication::ChainPosition};
use vatline_replication::{HistoryRun, fold_entries};

use super::{
    Recovery,
    format::{BlockRecord, Index, ObjectId, split_run},
    progress::{Point, get_predecessor},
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
    /// Each with its last entry index, in the order of their discovery.
    damaged_blocks: Vec<(u64, Damage)>,
}

impl TimelineReplay {
    /// Decodes the blocks that continue the position or overlap it. An earlier upload precedes a later one where it can.
    fn take_contiguous_runs(&mut self) -> Vec<(HistoryRun, (ObjectId, Point))> {
        let (mut runs, mut last_index) = (Vec::new(), self.position.entry_index);
        loop {
            let previous_index = last_index;
            self.blocks.retain(|PendingBlock { record: BlockRecord { span, is_first, .. }, bytes, object }| {
                let is_contiguous = span.first_entry_index <= last_index + 1 || *is_first;
                if is_contiguous && span.last_entry_index >= self.position.entry_index {
                    match split_run(&mut &bytes[..]) {
                        Ok(run) => {
                            last_index = last_index.max(span.last_entry_index);
                            runs.push((run, *object));
                        }
                        Err(error) => self.damaged_blocks.push((span.last_entry_index, (*object, error))),
                    }
                }
                !is_contiguous
            });
            if last_index == previous_index {
                break;
            }
        }
        self.blocks.iter_mut().for_each(|block| block.bytes = Bytes::copy_from_slice(&block.bytes));
        runs
    }

    /// Returns the damaged blocks with entries that the replay lacks.
    fn take_unreplaced_blocks(&mut self) -> Vec<Damage> {
        let is_lacking = |last_index| !self.has_reached_cut && last_index > self.position.entry_index;
        let damaged_blocks = std::mem::take(&mut self.damaged_blocks).into_iter();
        damaged_blocks.filter_map(|(last_index, damage)| is_lacking(last_index).then_some(damage)).collect()
    }

    /// An error has the point that is restorable without its object.
    fn fold_blocks(&mut self, cut: Timestamp, hash_seed: u64) -> Result<Vec<(Key, RowUpdate)>, Damage> {
        let runs = self.take_contiguous_runs();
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
                    // A row of retired classes has the clock 0 whenever it is written, so no proof covers it.
                    let is_unproven = entry.end.entry_index > self.proven_index && entry.clock > Some(Timestamp(0));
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

    fn describe_restorable_cut(&self, point: Point) -> String {
        self.times.describe_restorable_cut(point.clock)
    }

    fn explain_damage(&self, ((object, point), error): Damage) -> anyhow::Error {
        error.context(format!("cannot use {}, so {}", object.to_path(), self.describe_restorable_cut(point)))
    }

    /// Fails with the earliest of `damages`, if there is one.
    fn report_damage(&self, damages: Vec<Damage>) -> Result<()> {
        match damages.into_iter().min_by_key(|((_, point), _)| *point) {
            Some(damage) => Err(self.explain_damage(damage)),
            None => Ok(()),
        }
    }

    /// Fails unless each timeline has ended above the cut or at its proof.
    fn verify_ends(&self, replays: &mut [TimelineReplay]) -> Result<()> {
        let mut damages = Vec::new();
        for replay in &mut *replays {
            let unreplaced = replay.take_unreplaced_blocks();
            // The objects before it have all entries within the cut, which are those before the block.
            let is_above_cut = |((_, point), _): &Damage| self.manifest.cut <= point.clock;
            replay.has_reached_cut |= !unreplaced.is_empty() && unreplaced.iter().all(is_above_cut);
            damages.extend(unreplaced.into_iter().filter(|damage| !is_above_cut(damage)));
        }
        self.report_damage(damages)?;
        let refutations = replays.iter().filter_map(|replay| Some((replay.unproven_clock?, replay.timeline)));
        if let Some((clock, timeline)) = refutations.min() {
            let restorable_cut = self.describe_restorable_cut(Point { clock: get_predecessor(clock), ..Point::MAX });
            bail!(
                "the archive has entries of timeline={timeline} that the reports of its nodes deny; {restorable_cut}"
            );
        }
        for TimelineReplay { timeline, position, has_reached_cut, proven_index, .. } in &*replays {
            ensure!(
                *has_reached_cut || position.entry_index >= *proven_index,
                "the archive has a gap in timeline={timeline} after entry_index={}; {}",
                position.entry_index,
                self.describe_restorable_cut(Point::default())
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
            damaged_blocks: Vec::new(),
        };
        let mut replays: Vec<_> = (0..self.manifest.timelines.len() as u32).map(TimelineId).map(start_replay).collect();
        let download = async |&object: &(ObjectId, Point)| {
            let bytes = read_object(&*self.store, &object.0.to_path())
                .await
                .with_context(|| format!("cannot read {}", self.location))?;
            match Index::decode(&bytes) {
                Ok(index) => Ok((object, index, bytes)),
                Err(error) => Err(self.explain_damage((object, error))),
            }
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
                self.report_damage(damages)?;
                write_updates(updates)?;
                byte_count = 0;
            }
            report_progress();
        }
        self.verify_ends(&mut replays)?;
        Ok(replays.into_iter().map(|replay| replay.position).collect())
    }
}
