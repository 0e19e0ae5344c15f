//! Moves spooled runs to the archive, as about one object per timeline and interval.

use std::{collections::BTreeMap, fs, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, path::Path};
use tokio::time::{sleep, timeout};
use vatline_model::{TimelineId, Timestamp, TurnView};

use super::{
    Shared,
    format::{Extent, OBJECT_MAGIC, ObjectName, decode_object, split_run},
    spool::{SpooledBlock, find_system_error, list_blocks},
};
use crate::location::{convert_error, read_object};

const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Bounds the open files and the indexes in memory.
const MAX_FILES_PER_ROUND: usize = 64;
const MAX_CONCURRENT_TIMELINES: usize = 8;
/// An object ends with the block that reaches this size.
const OBJECT_BYTES: usize = 8 << 20;

pub(super) async fn run_uploads(shared: &Shared) {
    let mut store = None;
    loop {
        while let Err(error) = upload_spool(shared, &mut store).await {
            if !std::mem::replace(&mut shared.lock_state().report.is_failing, true) {
                let location = &shared.options.location;
                tracing::warn!(%location, "cannot upload to the archive; the turns stay in the spool: {error:#}");
            }
            sleep(RETRY_DELAY).await;
        }
        if std::mem::take(&mut shared.lock_state().report.is_failing) {
            tracing::info!("uploads to the archive have resumed");
        }
        // Replicas that upload at different times find each other's objects, and do not repeat them.
        let fraction = 0.5 + (crate::generate_random_number() % 1024) as f64 / 2048.0;
        let _ = timeout(shared.options.upload_interval.mul_f64(fraction), shared.upload_request.notified()).await;
    }
}

async fn upload_spool(shared: &Shared, store: &mut Option<Arc<dyn ObjectStore>>) -> Result<()> {
    let store = match store {
        Some(store) => &**store,
        None => &**store.insert(shared.options.location.open_store()?),
    };
    let files = shared.spool.list_files()?;
    shared.identity.verify_id(store).await?;
    for files in files.chunks(MAX_FILES_PER_ROUND) {
        let mut blocks_by_timeline = BTreeMap::<TimelineId, Vec<SpooledBlock>>::new();
        let mut damaged_paths = Vec::new();
        for (path, byte_count) in files {
            let blocks = list_blocks(path, *byte_count).or_else(|error| {
                if find_system_error(&error).is_some() {
                    return Err(error);
                }
                tracing::error!(?path, "a spool file is damaged; only other replicas can archive its turns: {error:#}");
                damaged_paths.push(path);
                Ok(Vec::new())
            })?;
            blocks
                .into_iter()
                .for_each(|block| blocks_by_timeline.entry(block.record.timeline).or_default().push(block));
        }
        stream::iter(blocks_by_timeline)
            .map(|(timeline, blocks)| upload_timeline(shared, store, timeline, blocks))
            .buffer_unordered(MAX_CONCURRENT_TIMELINES)
            .try_collect::<()>()
            .await?;
        // The volume may have been unmounted during the uploads.
        shared.identity.verify_id(store).await?;
        for (path, byte_count) in files {
            if damaged_paths.contains(&path) {
                fs::rename(path, path.with_extension("damaged"))?;
            } else {
                fs::remove_file(path)?;
            }
            let report = &mut shared.lock_state().report;
            report.spooled_bytes = report.spooled_bytes.saturating_sub(*byte_count);
            shared.spool_change.notify_all();
        }
    }
    Ok(())
}

/// Returns the objects of `timeline` that end at or after `entry_index`, in order of their first entry.
pub(super) async fn list_objects(
    store: &dyn ObjectStore,
    timeline: TimelineId,
    entry_index: u64,
) -> Result<Vec<ObjectName>> {
    let (prefix, offset) = (Path::from(timeline.to_string()), Path::from(format!("{timeline}/{entry_index:020}")));
    let objects = store.list_with_offset(Some(&prefix), &offset);
    let mut names: Vec<_> = objects
        .try_filter_map(async |object| Ok(ObjectName::from_path(&object.location)))
        .try_collect()
        .await
        .map_err(convert_error)?;
    names.sort_unstable();
    Ok(names)
}

/// Returns true if the sorted `objects` together have every entry of `extent`.
fn is_covered(extent: Extent, objects: &[ObjectName]) -> bool {
    let mut next_index = extent.first_entry_index;
    for ObjectName { extent: other, .. } in objects {
        if other.first_entry_index <= next_index {
            next_index = next_index.max(other.last_entry_index + 1);
        }
    }
    next_index > extent.last_entry_index
}

/// Fails if the object `name` and the sorted `blocks` differ in the digest of their last common entry. They do after all
/// replicas have returned to old data, which uses the later entry indexes again. Unreadable data is no evidence.
async fn compare_histories(
    store: &dyn ObjectStore,
    timeline: TimelineId,
    name: ObjectName,
    blocks: &[SpooledBlock],
) -> Result<()> {
    let has_common_entry = |block: &&SpooledBlock| {
        let extent = block.record.extent;
        extent.first_entry_index <= name.extent.last_entry_index + 1
            && extent.last_entry_index >= name.extent.first_entry_index
    };
    let Some(block) = blocks.iter().rfind(has_common_entry) else { return Ok(()) };
    let entry_index = block.record.extent.last_entry_index.min(name.extent.last_entry_index);
    let path = name.to_path(timeline);
    let compare_digests = async {
        let object = read_object(store, &path).await?;
        let expected = split_run(&mut &block.read()?[..])?.compute_position(entry_index);
        let run =
            decode_object(&object)?.find(|run| !run.as_ref().is_ok_and(|run| run.get_last_entry_index() < entry_index));
        anyhow::Ok(run.context("the object is truncated")??.compute_position(entry_index) == expected)
    };
    match compare_digests.await {
        Ok(is_equal) => ensure!(
            is_equal,
            "the archive has another history of timeline={timeline} at entry_index={entry_index}, as after a return to old data \
             directories; set a new archive.location on every node, restart them, and run `vatline archive init`"
        ),
        Err(error) => tracing::warn!(%path, "cannot compare the spool with an archived object: {error:#}"),
    }
    Ok(())
}

async fn upload_timeline(
    shared: &Shared,
    store: &dyn ObjectStore,
    timeline: TimelineId,
    mut blocks: Vec<SpooledBlock>,
) -> Result<()> {
    // Runs overlap after a restart, and leave a gap after a snapshot.
    blocks.sort_by_key(|block| block.record.extent);
    let archived = list_objects(store, timeline, blocks[0].record.extent.first_entry_index - 1).await?;
    if !shared.lock_state().verified_timelines.contains(&timeline) {
        for &name in &archived {
            compare_histories(store, timeline, name, &blocks).await?;
        }
        let spooled_end = blocks.iter().map(|block| block.record.extent.last_entry_index).max();
        if archived.iter().map(|name| name.extent.last_entry_index).max() <= spooled_end {
            shared.lock_state().verified_timelines.insert(timeline);
        }
    }
    let put_object = async |(name, object): (ObjectName, Vec<u8>)| {
        let byte_count = object.len() as u64;
        // Another replica's object of the same name has the same entries, in other blocks.
        shared.options.location.create_object(store, &name.to_path(timeline), object.into()).await?;
        shared.lock_state().report.uploaded_bytes_total += byte_count;
        anyhow::Ok(())
    };
    let mut pending: Option<(ObjectName, Vec<u8>)> = None;
    for block in blocks.iter().filter(|block| !is_covered(block.record.extent, &archived)) {
        let next = block.record.extent;
        let (run, bytes) = match block.read().and_then(|bytes| Ok((split_run(&mut &bytes[..])?, bytes))) {
            Ok(contents) => contents,
            Err(error) if find_system_error(&error).is_some() => return Err(error),
            Err(error) => {
                tracing::error!(%timeline, ?next, "a spooled run is damaged; only other replicas can archive it: {error:#}");
                shared.lock_state().report.discarded_turns_total += block.record.turn_count;
                continue;
            }
        };
        let is_finished = |(name, object): &mut (ObjectName, Vec<u8>)| {
            object.len() >= OBJECT_BYTES || next.first_entry_index > name.extent.last_entry_index + 1
        };
        if let Some(finished) = pending.take_if(is_finished) {
            put_object(finished).await?;
        }
        let name = ObjectName { extent: next, earliest: Timestamp(u64::MAX), latest: Timestamp(0), turn_bounds: None };
        let (ObjectName { extent, earliest, latest, turn_bounds }, object) =
            pending.get_or_insert_with(|| (name, OBJECT_MAGIC.to_vec()));
        for turn in run.turn_batches().flat_map(|batch| TurnView::decode_all(batch.turns)) {
            (*earliest, *latest) = (turn.get_time().min(*earliest), turn.get_time().max(*latest));
        }
        let (_, epoch) = turn_bounds.get_or_insert((run.get_start().turn_count + 1, 0));
        if let Some(turn) = run.iter_entry_ends().last().filter(|turn| turn.index >= extent.last_turn_index) {
            *epoch = turn.epoch;
        }
        extent.last_entry_index = extent.last_entry_index.max(next.last_entry_index);
        extent.last_turn_index = extent.last_turn_index.max(next.last_turn_index);
        object.extend_from_slice(&bytes);
    }
    match pending {
        Some(finished) => put_object(finished).await,
        None => Ok(()),
    }
}
