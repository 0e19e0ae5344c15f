//! Deletes the objects that a restore of a given backup does not need.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use vatline_model::TimelineId;
use vatline_replication::CaptureHeader;

use super::{
    legacy,
    recovery::find_cluster_archive,
    series::{MAX_CONCURRENT_REQUESTS, Series, list_numbers},
};
use crate::{Location, Manifest, location::convert_error};

/// Returns the number of deleted objects. Each series keeps its last full reports, so that its number is not used again.
pub async fn prune_archive(location: &Location, manifest: &Manifest) -> Result<u64> {
    let location = find_cluster_archive(location, manifest).await?;
    let store = &*location.open_store()?;
    let mut ranges = Vec::new();
    // A rollback can lower the hybrid clock, also an undetected one, so the clock alone does not order an object and the backup.
    let precedes_backup =
        |header: &CaptureHeader| header.clock <= manifest.cut && header.time.0 / 1_000_000 <= manifest.start_time_ms;
    for series in Series::list_all(store).await? {
        let first_needed = series.find_first_after(store, precedes_backup).await?.unwrap_or(series.last);
        ranges.push((series.first, first_needed.get_full_predecessor().sequence));
    }
    ensure!(!ranges.is_empty(), "{location} has no archive");
    let mut legacy_paths = Vec::new();
    for timeline in list_numbers(store, String::new()).await? {
        let entry_index = manifest.timelines.get(timeline as usize).map_or(0, |record| record.position.entry_index);
        let objects = legacy::list_objects(store, TimelineId(timeline as u32)).await?.into_iter();
        legacy_paths.extend(objects.filter(|(_, span)| span.last_entry_index <= entry_index).map(|(path, _)| path));
    }
    let paths = ranges
        .into_iter()
        .flat_map(|(first, end)| (first.sequence..end).map(move |sequence| first.with_sequence(sequence).to_path()));
    let delete_object = async |path| match store.delete(&path).await {
        Err(object_store::Error::NotFound { .. }) => Ok(0),
        result => result.map(|()| 1).map_err(convert_error),
    };
    let deletions =
        stream::iter(legacy_paths.into_iter().chain(paths)).map(&delete_object).buffered(MAX_CONCURRENT_REQUESTS);
    deletions.try_fold(0, async |total, count| Ok(total + count)).await
}
