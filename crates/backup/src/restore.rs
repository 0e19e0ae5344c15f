//! Verifies a backup, and writes the data directories of a new cluster from it. No node runs meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use object_store::{ObjectStore, ObjectStoreExt};
use rayon::prelude::*;
use vatline_directory::RestoredMap;
use vatline_model::{Key, KeySpace, NodeId, Row, RowUpdate, TimelineId, admin::directory::Member};
use vatline_replication::RestoredReplicas;
use vatline_storage::{Checkpoint, DataDirectory, DataDirectoryOptions, DiskCondition, LogSequence, StateStore};
use vatline_transaction::CutRows;

use crate::{
    Location, Manifest,
    archive::Recovery,
    format::{MANIFEST_NAME, ManifestFile, decode_chunk},
    location::{convert_error, read_object},
};

/// The rows that wait for all nodes together. Above it, those of the node with the most are written.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// A backup whose manifest is intact.
pub struct Backup {
    location: Location,
    store: Arc<dyn ObjectStore>,
    file: ManifestFile,
}

pub struct RestoredNode {
    /// As in the founding members of the new cluster.
    pub member: Member,
    /// It must not have data yet.
    pub data_directory: PathBuf,
}

impl Backup {
    pub async fn open(location: &Location) -> Result<Self> {
        let store = location.open_store()?;
        let encoded = match store.get(&MANIFEST_NAME.into()).await {
            Err(object_store::Error::NotFound { .. }) => {
                bail!("{location} has no {MANIFEST_NAME}: it is not a backup, or the backup did not finish")
            }
            result => result.map_err(convert_error).with_context(|| format!("cannot read {location}"))?.bytes().await?,
        };
        let file =
            ManifestFile::decode(&encoded).with_context(|| format!("cannot use {}", location.join(MANIFEST_NAME)))?;
        Ok(Self { location: location.clone(), store, file })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.file.manifest
    }

    /// Returns true if `cluster_key` is that of the backed-up cluster, and nobody without it has changed the backup.
    pub fn is_authenticated_by(&self, cluster_key: &[u8; 32]) -> bool {
        self.file.is_authenticated_by(cluster_key)
    }

    /// Reads every row, and every entry of `recovery`. `report_progress` is called after each chunk and each object.
    pub async fn verify(&self, recovery: Option<&Recovery>, report_progress: &dyn Fn()) -> Result<()> {
        self.visit_rows(report_progress, |_, _| Ok(())).await?;
        if let Some(recovery) = recovery {
            recovery.replay(report_progress, |_| Ok(())).await?;
        }
        Ok(())
    }

    async fn visit_rows(
        &self,
        report_progress: &dyn Fn(),
        mut visit: impl FnMut(TimelineId, Vec<(Key, Row)>) -> Result<()>,
    ) -> Result<()> {
        let manifest = self.manifest();
        let mut row_counts = vec![0; manifest.timelines.len()];
        for chunk in &manifest.chunks {
            let read_pages =
                async { decode_chunk(chunk, &read_object(&*self.store, &chunk.name.as_str().into()).await?) };
            let pages = read_pages.await.with_context(|| format!("cannot use {}/{}", self.location, chunk.name))?;
            for (timeline, encoded) in pages {
                let rows: Vec<(Key, Row)> = postcard::from_bytes(&encoded)?;
                let row_count = row_counts.get_mut(timeline.0 as usize);
                *row_count.with_context(|| format!("the manifest lacks timeline={timeline}"))? += rows.len() as u64;
                visit(timeline, rows)?;
            }
            report_progress();
        }
        for (timeline, (record, actual)) in manifest.timelines.iter().zip(row_counts).enumerate() {
            let expected = record.row_count;
            ensure!(actual == expected, "timeline={timeline} has row_count={actual}, and the manifest has {expected}");
        }
        Ok(())
    }

    /// Places the timelines on `nodes`, which are all the founding members of the cluster `cluster_id`. After an error
    /// the data directories are incomplete, and no node may be started on them. Returns the row of the root object.
    pub async fn write_data_directories(
        &self,
        cluster_id: &str,
        nodes: &[RestoredNode],
        is_closed: bool,
        recovery: Option<&Recovery>,
        report_progress: &dyn Fn(),
    ) -> Result<Option<Row>> {
        let manifest = recovery.map_or(self.manifest(), |recovery| &recovery.manifest);
        let members: Vec<_> = nodes.iter().map(|node| node.member.clone()).collect();
        let replica_counts: Vec<_> = manifest.timelines.iter().map(|record| record.requested_replica_count).collect();
        let mut map = RestoredMap::new(&members, &replica_counts, manifest.code.clone());
        let node_ids = members.iter().map(|member| member.id);
        let replicas = RestoredReplicas::new(node_ids, manifest.cut, crate::generate_random_number());
        map.register_disks(|node| replicas.get_incarnation(node));
        if is_closed {
            map.close_cluster();
        }
        let mut writer = StoreWriter::open(cluster_id, nodes)?;
        let (mut claimed_timelines, mut cut_rows) = (BTreeSet::new(), CutRows::default());
        self.visit_rows(report_progress, |timeline, mut rows| {
            cut_rows.add_backup_rows(timeline, &rows);
            rows.retain(|(key, _)| !is_retirement_row(key));
            claimed_timelines.extend(rows.iter().any(|(key, _)| key.is_in(KeySpace::VatClaim)).then_some(timeline));
            writer.write_rows(map.get_replicas(timeline), timeline, &rows)
        })
        .await?;
        let mut positions = Vec::from_iter(manifest.timelines.iter().map(|record| record.position));
        writer.apply_updates(&map, &[])?;
        if let Some(recovery) = recovery {
            let write_updates = |mut updates: Vec<(TimelineId, Vec<(Key, RowUpdate)>)>| {
                let claims =
                    updates.iter().filter(|(_, rows)| rows.iter().any(|(key, _)| key.is_in(KeySpace::VatClaim)));
                claimed_timelines.extend(claims.map(|(timeline, _)| timeline));
                for (timeline, rows) in &mut updates {
                    cut_rows.add_updates(*timeline, rows);
                    // A backup omits the same rows.
                    let is_map_row =
                        |key: &Key| *timeline == TimelineId::DIRECTORY && *key >= Key::new(KeySpace::Object);
                    rows.retain(|(key, _)| !key.is_in(KeySpace::Mirror) && !is_map_row(key) && !is_retirement_row(key));
                }
                writer.apply_updates(&map, &updates)
            };
            positions = recovery.replay(report_progress, write_updates).await?;
            for (timeline, key, row) in cut_rows.list_abort_writes() {
                writer.write_rows(map.get_replicas(timeline), timeline, &[(key, row)])?;
            }
            writer.apply_updates(&map, &[])?;
        }
        let read_root = |root: vatline_model::Reference| {
            writer.stores[&map.get_replicas(root.timeline)[0]]
                .store
                .get_row(root.timeline, &Key::from_object(root.object))
        };
        let root_row = manifest.code.as_ref().map(|code| read_root(code.root)).transpose()?;
        let directory_rows = map.encode_rows(|timeline| claimed_timelines.contains(&timeline));
        writer.write_rows(map.get_replicas(TimelineId::DIRECTORY), TimelineId::DIRECTORY, &directory_rows)?;

        for timeline in (0..map.get_timeline_count()).map(TimelineId) {
            let position = positions.get(timeline.0 as usize).copied();
            let hosts = map.get_replicas(timeline);
            for &node in hosts {
                let checkpoint = &mut writer.stores.get_mut(&node).expect("the map has only these nodes").checkpoint;
                replicas.write_replica(checkpoint, (node, timeline), hosts, position.unwrap_or_default());
            }
        }
        let node_values = map.encode_node_values();
        for (node, mut store) in writer.stores {
            replicas.write_node(&mut store.checkpoint, node, &node_values);
            store.flush_checkpoint()?;
        }
        Ok(root_row)
    }
}

/// Such a row restricts earlier code for a deploy. A restored cluster runs no earlier code, and finishes no deploy of the original.
fn is_retirement_row(key: &Key) -> bool {
    key.is_in(KeySpace::RetiredClasses)
}

struct BufferedStore {
    store: Arc<dyn StateStore>,
    checkpoint: Checkpoint,
    byte_count: usize,
}

impl BufferedStore {
    /// Returns the number of bytes that are no longer buffered.
    fn flush_checkpoint(&mut self) -> Result<usize> {
        self.store.apply_checkpoint(mem::replace(&mut self.checkpoint, Checkpoint::new(LogSequence::FIRST)))?;
        Ok(mem::take(&mut self.byte_count))
    }
}

struct StoreWriter {
    stores: BTreeMap<NodeId, BufferedStore>,
    byte_count: usize,
}

impl StoreWriter {
    fn open(cluster_id: &str, nodes: &[RestoredNode]) -> Result<Self> {
        let open_store = |RestoredNode { member, data_directory }: &RestoredNode| {
            let options =
                DataDirectoryOptions { cache_bytes: 1 << 20, ..DataDirectoryOptions::new(cluster_id, member.id) };
            let DataDirectory { condition, store, .. } = DataDirectory::open(data_directory, &options)?;
            ensure!(condition == DiskCondition::Fresh, "data_directory={} has data", data_directory.display());
            Ok((member.id, BufferedStore { store, checkpoint: Checkpoint::new(LogSequence::FIRST), byte_count: 0 }))
        };
        Ok(Self { stores: nodes.iter().map(open_store).collect::<Result<_>>()?, byte_count: 0 })
    }

    /// Writes the buffered rows and `updates` to all stores in parallel. No key may be in both.
    fn apply_updates(&mut self, map: &RestoredMap, updates: &[(TimelineId, Vec<(Key, RowUpdate)>)]) -> Result<()> {
        self.byte_count = 0;
        self.stores.par_iter_mut().try_for_each(|(node, store)| {
            for (timeline, rows) in updates.iter().filter(|(timeline, _)| map.get_replicas(*timeline).contains(node)) {
                store.checkpoint.rows.extend(rows.iter().map(|(key, update)| (*timeline, key.clone(), update.clone())));
            }
            store.flush_checkpoint().map(drop)
        })
    }

    fn write_rows(&mut self, nodes: &[NodeId], timeline: TimelineId, rows: &[(Key, Row)]) -> Result<()> {
        let get_row_bytes =
            |(key, row): &(Key, Row)| size_of::<(TimelineId, Key, Row)>() + key.len() + row.get_byte_count();
        let byte_count: usize = rows.iter().map(get_row_bytes).sum();
        for node in nodes {
            let store = self.stores.get_mut(node).expect("the map has only these nodes");
            rows.iter().for_each(|(key, row)| store.checkpoint.write_row(timeline, key.clone(), row.clone()));
            store.byte_count += byte_count;
            self.byte_count += byte_count;
        }
        while self.byte_count > MAX_BUFFERED_BYTES {
            let fullest = self.stores.values_mut().max_by_key(|store| store.byte_count).expect("there is a node");
            self.byte_count -= fullest.flush_checkpoint()?;
        }
        Ok(())
    }
}
