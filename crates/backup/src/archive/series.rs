//! Lists the series of an archive, and reads the indexes of their objects.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use vatline_model::NodeId;
use vatline_replication::CaptureHeader;

use super::format::{Index, LOG_DIRECTORY, ObjectId, get_head_bytes};
use crate::location::convert_error;

pub const MAX_CONCURRENT_REQUESTS: usize = 16;
/// The indexes of each node that are read ahead.
pub const PREFETCH_COUNT: usize = 8;
/// Most indexes fit in the first request.
const FIRST_READ_BYTES: u64 = 128 << 10;

/// Returns the numeric names in `directory`, in ascending order.
pub async fn list_numbers(store: &dyn ObjectStore, directory: String) -> Result<Vec<u64>> {
    let listing = store.list_with_delimiter(Some(&directory.into())).await.map_err(convert_error)?;
    let paths = listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
    let mut numbers: Vec<_> = paths.filter_map(Path::filename).filter_map(|name| name.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub async fn list_node_series(store: &dyn ObjectStore, node: NodeId) -> Result<Vec<u64>> {
    list_numbers(store, format!("{LOG_DIRECTORY}/{}", node.0)).await
}

/// The first and the last object of a series.
#[derive(Clone, Copy, Debug)]
pub struct Series {
    pub first: ObjectId,
    pub last: ObjectId,
}

impl Series {
    /// Returns `None` if the series has no object.
    pub async fn find(store: &dyn ObjectStore, node: NodeId, series: u64) -> Result<Option<Self>> {
        let path = format!("{LOG_DIRECTORY}/{}/{series}", node.0);
        let (mut directories, mut sequences) = (list_numbers(store, path.clone()).await?, Vec::new());
        for _ in 0..2 {
            let known_count = sequences.len();
            while let Some(directory) = directories.pop_if(|_| sequences.len() == known_count) {
                sequences.extend(list_numbers(store, format!("{path}/{directory}")).await?);
            }
            directories.reverse();
        }
        let ids = sequences.into_iter().map(|sequence| ObjectId { node, series, sequence });
        Ok(ids.clone().min().zip(ids.max()).map(|(first, last)| Self { first, last }))
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ObjectId> {
        (self.first.sequence..=self.last.sequence).map(|sequence| self.first.with_sequence(sequence))
    }

    /// Returns all series, in order of node and number.
    pub async fn list_all(store: &dyn ObjectStore) -> Result<Vec<Self>> {
        let nodes = list_numbers(store, LOG_DIRECTORY.into()).await?.into_iter().map(|node| NodeId(node as u32));
        let list_node = async |node| anyhow::Ok((node, list_node_series(store, node).await?));
        let nodes: Vec<_> = stream::iter(nodes).map(&list_node).buffered(MAX_CONCURRENT_REQUESTS).try_collect().await?;
        let searches =
            nodes.iter().flat_map(|(node, numbers)| numbers.iter().map(|&series| Self::find(store, *node, series)));
        let found: Vec<_> = stream::iter(searches).buffered(MAX_CONCURRENT_REQUESTS).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Returns the first object whose header may not be `is_earlier`, by a binary search.
    pub async fn find_first_after(
        self,
        store: &dyn ObjectStore,
        is_earlier: impl Fn(&CaptureHeader) -> bool,
    ) -> Result<Option<ObjectId>> {
        let (mut low, mut high) = (self.first.sequence, self.last.sequence + 1);
        let mut probe = self.last.sequence;
        while low < high {
            match read_index(store, self.first.with_sequence(probe)).await? {
                Some(Ok(index)) if is_earlier(&index.header) => low = probe + 1,
                _ => high = probe,
            }
            probe = low.midpoint(high);
        }
        Ok((low <= self.last.sequence).then(|| self.first.with_sequence(low)))
    }
}

/// Returns `None` if the object does not exist. The inner error is damage, and the outer one can be transient.
pub async fn read_index(store: &dyn ObjectStore, id: ObjectId) -> Result<Option<Result<Index>>> {
    let path = id.to_path();
    let mut head = match store.get_range(&path, 0..FIRST_READ_BYTES).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(None),
        // An empty object has no valid range.
        Err(_) if store.head(&path).await.is_ok_and(|object| object.size == 0) => Default::default(),
        result => result.map_err(convert_error)?,
    };
    if let Some(head_bytes) = get_head_bytes(&head).ok().filter(|&head_bytes| head_bytes > head.len()) {
        head = store.get_range(&path, 0..head_bytes as u64).await.map_err(convert_error)?;
    }
    Ok(Some(Index::decode(&head).with_context(|| format!("cannot use {path}"))))
}

/// Returns the bytes of each of the ascending `ranges`, as far as the object has them.
pub async fn read_blocks(store: &dyn ObjectStore, id: ObjectId, ranges: &[Range<usize>]) -> Result<Vec<Bytes>> {
    let Some((first, last)) = ranges.first().zip(ranges.last()) else { return Ok(Vec::new()) };
    let (path, start) = (id.to_path(), first.start);
    let bytes = match store.get_range(&path, start as u64..last.end as u64).await {
        Err(_) if store.head(&path).await.is_ok_and(|object| object.size <= start as u64) => Bytes::new(),
        result => result.map_err(convert_error)?,
    };
    let get_offset = |position: usize| (position - start).min(bytes.len());
    Ok(ranges.iter().map(|range| bytes.slice(get_offset(range.start)..get_offset(range.end))).collect())
}
