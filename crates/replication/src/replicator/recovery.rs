//! Startup: the last checkpoint, then the log records after it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use vatline_model::{Key, NodeId, Now, Row, Scan, TimelineId, admin::replication::DiskState};
use vatline_storage::{DiskCondition, LogHandle, LogSequence, StateStore, StorageError};

use super::{
    Replicator, checkpoint::Checkpoints, disk_state::StoredDiskState, history::DetachedRuns, refuted::RefutedReplica,
    returned_disk::ReturnedDisk, snapshot::get_full_range,
};
use crate::{
    Config,
    conflicts::Conflicts,
    context::Context,
    fence_ceiling::FenceCeiling,
    identity::BootHistory,
    outbox::Outbox,
    peers::Peers,
    record::{FORMAT_VERSION, NODE_VALUE_TIMELINE, Record, ReplicaImage, StoredNode, StoredPeer, StoredReplica},
    replica::idle_index::{IdleIndex, IdleState},
    replica::{Replica, UnloadedReplica},
};

/// Nothing was changed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("invalid replication setting: {reason}")]
    InvalidConfig { reason: String },
    /// Run a release that supports the format.
    #[error(
        "replicas are stored with format_version={found}, but this release supports format_version={FORMAT_VERSION}"
    )]
    UnsupportedFormat { found: u8 },
    /// The data passed its checksum, so a different program wrote it.
    #[error("cannot decode stored replication data: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("log record sequence={sequence} names timeline={timeline}, which is not hosted")]
    UnknownReplica { sequence: LogSequence, timeline: TimelineId },
}

fn check_format_version(found: u8) -> Result<(), StartError> {
    if found == FORMAT_VERSION { Ok(()) } else { Err(StartError::UnsupportedFormat { found }) }
}

pub(crate) fn decode_metadata<T: DeserializeOwned>(encoded: &[u8]) -> Result<T, StartError> {
    let (format_version, remaining) = postcard::take_from_bytes(encoded)?;
    check_format_version(format_version)?;
    Ok(postcard::from_bytes(remaining)?)
}

pub(super) fn can_stay_unloaded(image: &ReplicaImage) -> bool {
    let base = &image.run.base;
    image.has_rows()
        && image.run.last_index() == base.index
        && base.membership.is_at_target()
        && base.membership.is_voter(image.member.id)
}

#[derive(Default)]
struct Recovered {
    history: Option<BootHistory>,
    record_count: u64,
    peers: BTreeMap<NodeId, StoredPeer>,
    /// Each replica, and whether the log has changed it.
    replicas: FxHashMap<TimelineId, (StoredReplica, bool)>,
    /// The log has changed none of these.
    unloaded_replicas: BTreeMap<TimelineId, Box<UnloadedReplica>>,
    idle: IdleIndex,
    /// The tombstones and rowless replicas of earlier incarnations, whose metadata must be deleted.
    discarded: BTreeSet<TimelineId>,
    replaced_timelines: BTreeSet<TimelineId>,
    detached_runs: DetachedRuns,
    node_values: BTreeMap<Key, Row>,
    is_disk_copied: bool,
    replayed_bytes: usize,
    /// An upper bound of the final `replayed_bytes`.
    log_bytes: usize,
}

impl Recovered {
    fn load(config: &Config, store: &dyn StateStore, log: &LogHandle) -> Result<Self, StartError> {
        let mut recovered = Self { log_bytes: log.get_retained_bytes() as usize, ..Self::default() };
        if let Some(encoded) = store.get_node_metadata()? {
            let StoredNode { history, record_count, peers, is_disk_copied } = decode_metadata(&encoded)?;
            recovered = Self { history: Some(history), record_count, peers, is_disk_copied, ..recovered };
        }
        for (timeline, encoded) in store.list_replica_metadata()? {
            let is_surplus = recovered.replicas.len() > config.max_active_replica_count;
            let (image, idle_state) = match decode_metadata(&encoded)? {
                StoredReplica::Idle(image, idle_state) => (image, idle_state),
                // A restore, and releases up to 0.3.0, store every replica as active.
                StoredReplica::Hosted(image) if is_surplus && can_stay_unloaded(&image) => (image, IdleState::UNKNOWN),
                stored => {
                    recovered.replicas.insert(timeline, (stored, false));
                    continue;
                }
            };
            recovered
                .unloaded_replicas
                .insert(timeline, UnloadedReplica::new(&mut recovered.idle, timeline, *image, idle_state));
        }
        let mut result = Ok(());
        log.read_records(store.get_log_start()?, |sequence, encoded| {
            result = recovered.replay_record(sequence, encoded);
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result.map(|()| recovered)
    }

    fn replay_record(&mut self, sequence: LogSequence, encoded: &[u8]) -> Result<(), StartError> {
        let record: Record = postcard::from_bytes(encoded)?;
        self.record_count += u64::from(record.is_counted());
        self.replayed_bytes += encoded.len();
        match record {
            Record::Boot { format_version, history } => {
                check_format_version(format_version)?;
                let incarnation = history.get_current_boot().incarnation;
                let previous = self.history.replace(history.into_owned());
                if previous.is_some_and(|previous| previous.get_current_boot().incarnation != incarnation) {
                    self.refute_replicas();
                }
            }
            Record::Entry { timeline, index, term, commit_index, data } => {
                let growth_factor = self.log_bytes as f64 / self.replayed_bytes as f64;
                let remaining_bytes = self.log_bytes.saturating_sub(self.replayed_bytes);
                let image = self.modify_image(sequence, timeline)?;
                image.run.reserve_entry(data.len(), growth_factor, remaining_bytes);
                image.run.put_entry(index, term, data);
                image.hard_state.commit_index = image.hard_state.commit_index.max(commit_index);
            }
            Record::HardState { timeline, state } => self.modify_image(sequence, timeline)?.hard_state = state,
            Record::Replica { timeline, stored } => {
                self.replaced_timelines.extend(self.replicas.contains_key(&timeline).then_some(timeline));
                self.detach_replica(timeline);
                self.replicas.insert(timeline, (stored, true));
            }
            Record::Receiving { timeline, image: hosted } => {
                let stored = match self.detach_replica(timeline) {
                    Some(previous) => StoredReplica::Receiving { hosted, previous },
                    None => StoredReplica::Hosted(hosted),
                };
                self.replicas.insert(timeline, (stored, true));
            }
            Record::Superseded { timeline, tombstone } => {
                let image = self.detach_replica(timeline).ok_or(StartError::UnknownReplica { sequence, timeline })?;
                self.replicas.insert(timeline, (StoredReplica::Superseded(tombstone, image), true));
            }
            Record::Reinstated { timeline } => {
                let image = self.detach_replica(timeline).ok_or(StartError::UnknownReplica { sequence, timeline })?;
                self.replicas.insert(timeline, (StoredReplica::Hosted(image), true));
            }
            Record::Peer { node, stored } => drop(self.peers.insert(node, stored.into_owned())),
            Record::DiskCopied(is_disk_copied) => self.is_disk_copied = is_disk_copied,
            Record::NodeValue { key, row } => drop(self.node_values.insert(key, row)),
        }
        Ok(())
    }

    /// Repeats the effect of [`Replicator::distrust_disk`].
    fn refute_replicas(&mut self) {
        self.is_disk_copied = false;
        for timeline in Vec::from_iter(self.replicas.keys().chain(self.unloaded_replicas.keys()).copied()) {
            match self.detach_replica(timeline) {
                Some(image) => drop(self.replicas.insert(timeline, (StoredReplica::Refuted(image), true))),
                None => drop(self.discarded.insert(timeline)),
            }
        }
    }

    fn load_replica(&mut self, timeline: TimelineId) {
        if let Some(unloaded) = self.unloaded_replicas.remove(&timeline) {
            self.idle.remove(timeline, &unloaded.applied, unloaded.idle_state);
            self.replicas.insert(timeline, (StoredReplica::Hosted(unloaded.to_image().into()), false));
        }
    }

    /// Removes what is stored of `timeline`, and returns the image that has rows.
    fn detach_replica(&mut self, timeline: TimelineId) -> Option<Box<ReplicaImage>> {
        self.load_replica(timeline);
        let (stored, _) = self.replicas.remove(&timeline)?;
        if let StoredReplica::Hosted(image) = &stored {
            self.detached_runs.add_image(timeline, (**image).clone());
        }
        stored.into_image_with_rows()
    }

    fn modify_image(&mut self, sequence: LogSequence, timeline: TimelineId) -> Result<&mut ReplicaImage, StartError> {
        self.load_replica(timeline);
        let Some((StoredReplica::Hosted(image) | StoredReplica::Receiving { hosted: image, .. }, is_changed)) =
            self.replicas.get_mut(&timeline)
        else {
            return Err(StartError::UnknownReplica { sequence, timeline });
        };
        *is_changed = true;
        Ok(image)
    }
}

impl Replicator {
    /// Recovers from the last checkpoint in `store` and the tail of `log`, which is not read afterwards.
    pub fn open(now: Now, config: Config, store: Arc<dyn StateStore>, log: &LogHandle) -> Result<Self, StartError> {
        if let Some(reason) = config.find_invalid_setting() {
            return Err(StartError::InvalidConfig { reason });
        }
        let Recovered {
            history,
            record_count,
            peers,
            replicas,
            unloaded_replicas,
            idle,
            discarded,
            replaced_timelines,
            detached_runs,
            mut node_values,
            is_disk_copied,
            replayed_bytes,
            ..
        } = Recovered::load(&config, &*store, log)?;
        let stored_values = store.scan_rows(NODE_VALUE_TIMELINE, &Scan::forward(get_full_range(), u32::MAX))?;
        let mut all_values: BTreeMap<_, _> = stored_values.into_iter().chain(node_values.clone()).collect();
        let fence_ceiling = FenceCeiling::from_row(&all_values.remove(&FenceCeiling::get_key()).unwrap_or_default())?;
        node_values.remove(&FenceCeiling::get_key());
        let disk = all_values.remove(&StoredDiskState::get_key()).unwrap_or_default();
        let returned_disk = all_values.remove(&ReturnedDisk::get_key()).unwrap_or_default();
        let mut obsolete_keys = StoredDiskState::OBSOLETE_KEYS.map(Key::from).to_vec();
        obsolete_keys.retain(|key| all_values.remove(key).is_some_and(|row| !row.is_empty()));
        let mut checkpoints = Checkpoints::new(store.get_log_start()?, node_values, detached_runs);
        checkpoints.replaced_timelines = replaced_timelines;

        let outbox = Outbox::new(log.get_durable_sequence(), record_count, replayed_bytes);
        let peers = Peers::new(config.node, config.suspicion_tick_count, peers);
        let mut context = Context::new(now.monotonic, config, store, outbox, peers, fence_ceiling);
        context.queues.dirty_replicas.extend(discarded);
        let backup_time = all_values.remove(&Key::from(super::backup::BACKUP_TIME_KEY)).unwrap_or_default();
        context.counters.last_backup_time_ms = backup_time.get_value().map_or(Ok(0), postcard::from_bytes)?;
        let min_log_ends = all_values.remove(&Key::from(super::disk_state::MIN_LOG_ENDS_KEY)).unwrap_or_default();
        context.peers.min_log_ends =
            min_log_ends.get_value().map(postcard::from_bytes).transpose()?.unwrap_or_default();
        let stopped_boot = all_values.remove(&Key::from(super::disk_state::STOPPED_BOOT_KEY)).unwrap_or_default();
        let refuting_peer =
            all_values.remove(&Key::from(super::disk_state::PENDING_REFUTATION_KEY)).unwrap_or_default();
        let conflicts = all_values.remove(&Conflicts::get_key()).unwrap_or_default();
        context.conflicts = conflicts.get_value().map(postcard::from_bytes).transpose()?.unwrap_or_default();
        idle.groups.keys().for_each(|membership| context.peers.watch_membership(membership));
        context.idle = idle;
        let mut replicator = Self {
            boot_history: match history {
                Some(history) => history.with_next_boot(&mut context.rng, record_count, now.wall),
                None => BootHistory::new(&mut context.rng, record_count),
            },
            disk: disk.get_value().map(postcard::from_bytes).transpose()?.unwrap_or_default(),
            returned_disk: returned_disk.get_value().map(postcard::from_bytes).transpose()?.unwrap_or_default(),
            log: log.clone(),
            context,
            replicas: FxHashMap::default(),
            unloaded_replicas,
            campaigns: Default::default(),
            activations: Default::default(),
            deactivations: Default::default(),
            comparisons: Default::default(),
            digest_checks: Default::default(),
            tombstones: FxHashMap::default(),
            successors: BTreeMap::new(),
            refuted_replicas: BTreeMap::new(),
            inbox: Vec::new(),
            boot_sequence: LogSequence::default(),
            node_value_sequence: LogSequence::default(),
            liveness: Default::default(),
            pings: Default::default(),
            measurements: Default::default(),
            creations: Default::default(),
            checkpoints,
            snapshots: Default::default(),
            pins: BTreeMap::new(),
            eviction_cursor: 0,
            recovered_node_values: all_values
                .into_iter()
                .filter_map(|(key, row)| Some((key, bytes::Bytes::copy_from_slice(row.get_value()?))))
                .collect(),
        };
        replicator.disk.stopped_boot_id = stopped_boot.get_value().map(postcard::from_bytes).transpose()?;
        replicator.liveness.shard_checks.pending_peer =
            refuting_peer.get_value().map(postcard::from_bytes).transpose()?;
        replicator.context.peers.accepting_nodes.clone_from(&replicator.disk.accepting_nodes);
        for (timeline, (stored, is_changed)) in replicas {
            replicator.context.queues.dirty_replicas.extend(is_changed.then_some(timeline));
            let (hosted, kept, tombstone) = match stored {
                StoredReplica::Hosted(image) | StoredReplica::Idle(image, _) => (Some(image), None, None),
                StoredReplica::Receiving { hosted, previous } => (Some(hosted), Some(previous), None),
                StoredReplica::Refuted(image) => (None, Some(image), None),
                StoredReplica::Removed(tombstone) => (None, None, Some(tombstone)),
                StoredReplica::Superseded(tombstone, image) => {
                    replicator.successors.insert(timeline, tombstone.membership.nodes().collect());
                    (None, Some(image), Some(tombstone))
                }
            };
            tombstone.into_iter().for_each(|tombstone| replicator.insert_tombstone(timeline, tombstone));
            replicator.refuted_replicas.extend(kept.map(|image| (timeline, RefutedReplica::from_image(image).into())));
            let Some(image) = hosted else { continue };
            if replicator.disk.reinstated_timelines.contains(&timeline) {
                replicator.host_reinstated_replica(timeline, *image);
            } else {
                let mut replica = Replica::new(&mut replicator.context, timeline, *image);
                replica.begin_survey();
                replicator.replicas.insert(timeline, replica);
            }
        }
        for timeline in replicator.disk.reinstated_timelines.clone() {
            if replicator.context.idle.unexamined.contains(timeline) {
                continue;
            }
            replicator.load_replica(timeline);
            replicator.with_replica(timeline, |replica, context| {
                replica.end_idleness(context);
                replica.begin_rollback_survey();
            });
        }
        replicator.wake_diverged_replicas();
        obsolete_keys.into_iter().for_each(|key| replicator.put_node_value(key, None));
        replicator.liveness.next_tick_time = now.monotonic + replicator.context.config.tick_interval;
        replicator.log_boot();
        if replicator.get_disk_state() != DiskState::Trusted {
            replicator.log_disk_state();
        }
        replicator.check_disk_condition(match replicator.context.config.disk_condition {
            DiskCondition::Intact if is_disk_copied => DiskCondition::Copied,
            condition => condition,
        });
        Ok(replicator)
    }
}
