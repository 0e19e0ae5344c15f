//! Reads past the cut of a recovery, for the decisions of the transactions that are prepared in it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use vatline_model::{Key, KeySpace, Row, RowUpdate, TimelineId, Timestamp};
use vatline_replication::fold_entries;
use vatline_transaction::LaterAborts;

use super::{
    Recovery,
    format::{Index, split_run},
    series::MAX_CONCURRENT_REQUESTS,
};
use crate::location::read_object;

/// How far past the cut the first round reads. Each further round doubles it.
const FIRST_HORIZON: Duration = Duration::from_secs(2);

/// The rows of the commit protocols, as the backup and the replay leave them.
#[derive(Default)]
pub struct CommitRows(BTreeMap<(TimelineId, Key), Row>);

fn is_commit_row(key: &Key) -> bool {
    LaterAborts::KEY_SPACES.iter().any(|&space| key.is_in(space))
}

fn apply_update(update: RowUpdate, old_row: Row) -> Row {
    let Ok(row) = update.into_row(|| Ok::<_, std::convert::Infallible>(old_row));
    row
}

impl CommitRows {
    pub fn add_rows(&mut self, timeline: TimelineId, rows: &[(Key, Row)]) {
        let rows = rows.iter().filter(|(key, _)| is_commit_row(key));
        self.0.extend(rows.map(|(key, row)| ((timeline, key.clone()), row.clone())));
    }

    pub fn add_updates(&mut self, timeline: TimelineId, updates: &[(Key, RowUpdate)]) {
        for (key, update) in updates.iter().filter(|(key, _)| is_commit_row(key)) {
            let address = (timeline, key.clone());
            let row = apply_update(update.clone(), self.0.remove(&address).unwrap_or_default());
            self.0.extend((!row.is_empty()).then_some((address, row)));
        }
    }
}

impl Recovery {
    /// Returns the updates that abort what the old cluster has aborted after the cut. It reads until the archive ends, or
    /// is complete up to the deletion of every prepared row.
    pub(crate) async fn find_later_aborts(
        &self,
        CommitRows(rows): CommitRows,
    ) -> Result<Vec<(TimelineId, Vec<(Key, RowUpdate)>)>> {
        let mut prepared: BTreeSet<_> = rows.keys().filter(|(_, key)| key.is_in(KeySpace::Prepared)).cloned().collect();
        let (cut, mut aborts, mut visited) = (self.manifest.cut, LaterAborts::default(), BTreeSet::new());
        let (mut horizon, mut distance, mut last_decision_clock) = (cut, FIRST_HORIZON, cut);
        while !prepared.is_empty() || last_decision_clock > horizon {
            horizon = Timestamp(cut.0.saturating_add(distance.as_nanos() as u64));
            distance *= 2;
            let (mut objects, is_complete) = self.list_later_objects(horizon).await?;
            objects.retain(|&id| visited.insert(id));
            let downloads = stream::iter(objects).map(async |id| read_object(&*self.store, &id.to_path()).await);
            let mut downloads = downloads.buffered(MAX_CONCURRENT_REQUESTS);
            while let Some(object) = downloads.try_next().await? {
                let index = Index::decode(&object)?;
                for (block, range) in index.locate_blocks().filter(|(block, _)| index.is_current(block)) {
                    // Damage after the cut must not prevent a recovery to the last restorable time.
                    let Ok(run) = split_run(&mut object.get(range).unwrap_or_default()) else { continue };
                    for entry in run.entries().filter(|entry| entry.clock > Some(cut)) {
                        for (key, update) in fold_entries([entry], 0).into_iter().filter(|(key, _)| is_commit_row(key))
                        {
                            let is_deletion = update.is_deletion();
                            // These rows have one column, so a patch has all of it.
                            aborts.add_write(block.timeline, &key, &apply_update(update, Row::default()));
                            if is_deletion && prepared.remove(&(block.timeline, key)) {
                                last_decision_clock = last_decision_clock.max(entry.clock.unwrap_or(cut));
                            }
                        }
                    }
                }
            }
            if !is_complete {
                break;
            }
        }
        let mut rows_by_timeline = vec![Vec::new(); self.manifest.timelines.len()];
        rows.into_iter().for_each(|((timeline, key), row)| rows_by_timeline[timeline.0 as usize].push((key, row)));
        let writes = aborts.list_writes(&rows_by_timeline).into_iter();
        Ok(writes.map(|(timeline, key, row)| (timeline, vec![(key, RowUpdate::Put(row))])).collect())
    }
}
