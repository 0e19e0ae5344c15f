//! The objects and the spool files of releases up to 0.3.0, which are read and never written.
//!
//! ```text
//! object     = "VLARCH01" block*           each block is a `HistoryRun`, and none leaves a gap
//! spool file = "VLSPOOL1" block block*     the first block has the timeline of each other one
//! name       = <timeline>/<last entry>-<first entry>-<last turn>[-<earliest>-<latest>]
//! ```

use anyhow::Result;
use futures_util::TryStreamExt;
use object_store::{ObjectStore, path::Path};
use vatline_model::{TimelineId, Timestamp, admin::record::TurnId};
use vatline_replication::HistoryRun;

use super::format::{Span, decode_runs, decompress_payload, split_block, split_run, strip_magic};
use crate::location::convert_error;

pub const OBJECT_MAGIC: &[u8; 8] = b"VLARCH01";
pub const SPOOL_MAGIC: &[u8; 8] = b"VLSPOOL1";

pub fn parse_name(path: &Path) -> Option<Span> {
    let numbers: Vec<u64> = path.filename()?.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
    let (&[last_entry_index, first_entry_index, last_turn_index], period) = numbers.split_first_chunk()?;
    let [earliest, latest] = if period.is_empty() { [0, u64::MAX] } else { period.try_into().ok()? }.map(Timestamp);
    let last_turn = TurnId { index: last_turn_index, epoch: 0 };
    Some(Span {
        first_entry_index,
        last_entry_index,
        first_turn_index: None,
        last_turn,
        earliest,
        latest,
        history: Some(Default::default()),
    })
}

/// Returns the objects of `timeline` in order of their first entry.
pub async fn list_objects(store: &dyn ObjectStore, timeline: TimelineId) -> Result<Vec<(Path, Span)>> {
    let listing: Vec<_> = store.list(Some(&timeline.to_string().into())).try_collect().await.map_err(convert_error)?;
    let mut objects: Vec<_> = listing
        .into_iter()
        .filter_map(|object| parse_name(&object.location).map(|span| (object.location, span)))
        .collect();
    objects.sort_unstable_by_key(|(_, span)| span.first_entry_index);
    // A name lacks the first turn, but an object that leaves no gap has every turn after those of its predecessors.
    let (mut entry_index, mut turn_count) = (0, 0);
    for (_, span) in &mut objects {
        span.first_turn_index = (span.first_entry_index <= entry_index + 1).then_some(turn_count + 1);
        (entry_index, turn_count) = (entry_index.max(span.last_entry_index), turn_count.max(span.last_turn.index));
    }
    Ok(objects)
}

pub fn decode_object(object: &[u8]) -> Result<Vec<HistoryRun>> {
    decode_runs(strip_magic(object, OBJECT_MAGIC)?)
}

pub fn decode_spool_file(file: &[u8]) -> Result<Vec<(TimelineId, Result<HistoryRun>)>> {
    let mut blocks = strip_magic(file, SPOOL_MAGIC)?;
    let records: Vec<(TimelineId, [u64; 4], usize)> =
        postcard::from_bytes(&decompress_payload(split_block(&mut blocks)?)?)?;
    let decode_block =
        |(timeline, _, byte_count)| (timeline, split_run(&mut blocks.split_off(..byte_count).unwrap_or_default()));
    Ok(records.into_iter().map(decode_block).collect())
}
