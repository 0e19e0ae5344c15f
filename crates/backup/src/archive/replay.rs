//! Folds the archived entries between a backup and a cut into row updates. Each must continue its timeline's digest chain.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use vatline_model::{Key, RowUpdate, TimelineId, Timestamp, admin::replication::ChainPosition};
use vatline_replication::fold_entries;

use super::{
    Recovery,
    format::{BlockRecord, Index, ObjectId, split_run},
    recovery::format_time,
};
use crate::location::read_object;

/// The objects that are folded together. A row that changes several times within them is written once.
const BATCH_BYTES: usize = 256 << 20;
const MAX_CONCURRENT_OBJECTS: usize = 16;

pub(super) fn describe_damage(object: ObjectId, restorable_time: Timestamp) -> String {
    format!("cannot use {}, so the last restorable time is --until {}", object.to_path(), format_time(restorable_time))
}

struct PendingBlock {
    record: BlockRecord,
    bytes: Bytes,
    /// An element of [`Recovery::objects`].
    object: (ObjectId, Timestamp),
}

struct TimelineReplay {
    timeline: TimelineId,
    position: ChainPosition,
    has_reached_cut: bool,
    /// Those that do not continue `position` yet.
    blocks: Vec<PendingBlock>,
}

impl TimelineReplay {
    fn fold_blocks(&mut self, cut: Timestamp, hash_seed: u64) -> Result<Vec<(Key, RowUpdate)>> {
        self.blocks.sort_by_key(|block| block.record.span.first_entry_index);
        let (mut runs, mut last_index) = (Vec::new(), self.position.entry_index);
        for mut block in std::mem::take(&mut self.blocks) {
            let PendingBlock { record: BlockRecord { span, is_first, .. }, object: (object, time), .. } = block;
            if span.first_entry_index > last_index + 1 && !is_first {
                block.bytes = Bytes::copy_from_slice(&block.bytes);
                self.blocks.push(block);
            } else if span.last_entry_index > last_index {
                runs.push((
                    split_run(&mut &block.bytes[..]).with_context(|| describe_damage(object, time))?,
                    object,
                    time,
                ));
                last_index = span.last_entry_index;
            }
        }
        let mut entries = Vec::new();
        'runs: for (run, object, time) in &runs {
            let mut previous = run.get_start();
            for entry in run.entries() {
                if entry.end.entry_index > self.position.entry_index {
                    ensure!(
                        previous.digest == self.position.digest,
                        "{}: it does not continue the digest of timeline={} at entry_index={}",
                        describe_damage(*object, *time),
                        self.timeline,
                        self.position.entry_index
                    );
                    self.has_reached_cut = entry.clock > Some(cut);
                    if self.has_reached_cut {
                        break 'runs;
                    }
                    self.position = entry.end;
                    entries.push(entry);
                }
                previous = entry.end;
            }
        }
        Ok(fold_entries(entries, hash_seed))
    }
}

impl Recovery {
    pub fn count_objects(&self) -> usize {
        self.objects.len()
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
            blocks: Vec::new(),
        };
        let mut replays: Vec<_> = (0..self.manifest.timelines.len() as u32).map(TimelineId).map(start_replay).collect();
        let download = async |&(id, time): &(ObjectId, Timestamp)| {
            let bytes = read_object(&*self.store, &id.to_path())
                .await
                .with_context(|| format!("cannot read {}", self.location))?;
            anyhow::Ok(((id, time), Index::decode(&bytes).with_context(|| describe_damage(id, time))?, bytes))
        };
        let mut downloads = stream::iter(&self.objects).map(&download).buffered(MAX_CONCURRENT_OBJECTS);
        let (mut byte_count, hash_seed) = (0, crate::generate_random_number());
        while let Some((object, index, bytes)) = downloads.try_next().await? {
            for (&record, range) in index.locate_blocks().filter(|(block, _)| index.is_current(block)) {
                if let Some(replay) =
                    replays.get_mut(record.timeline.0 as usize).filter(|replay| !replay.has_reached_cut)
                {
                    ensure!(range.end <= bytes.len(), "{}: it is truncated", describe_damage(object.0, object.1));
                    replay.blocks.push(PendingBlock { record, bytes: bytes.slice(range), object });
                }
            }
            byte_count += bytes.len();
            if byte_count >= BATCH_BYTES || self.objects.last() == Some(&object) {
                let pending =
                    replays.par_iter_mut().filter(|replay| !replay.has_reached_cut && !replay.blocks.is_empty());
                let updates =
                    pending.map(|replay| Ok((replay.timeline, replay.fold_blocks(self.manifest.cut, hash_seed)?)));
                write_updates(updates.collect::<Result<_>>()?)?;
                byte_count = 0;
            }
            report_progress();
        }
        Ok(replays.into_iter().map(|replay| replay.position).collect())
    }
}
