//! Recovers a shard from its data directory, and starts its threads.

use std::{path::PathBuf, sync::Arc, time::Instant};

use vatline_directory::{NodeProfile, ShardCounts};
use vatline_model::{Lane, admin::server::ServerReport};
use vatline_node::{Node, Storage};
use vatline_record::{RecordQuota, RecordWriter};
use vatline_storage::{DataDirectory, DataDirectoryOptions, StorageError};

use super::{Access, Phase, SecretsState, Shard};
use crate::{
    ServerOptions,
    background::{BackgroundPool, CreateEngine},
    clock::Clock,
    config::Config,
    console_log::ConsoleLog,
    credential::generate_random_bytes,
    disk_threads::DiskThreads,
    founding_permit::FoundingPermit,
    hardware_probe::HardwareProbe,
    inbox::Inbox,
    known_members::KnownMembers,
    processor_meter::ProcessorMeter,
    record::RecordService,
    reply_thread::ReplyThread,
    request_sampler::RequestSampler,
    secrets::{SalvagePermit, Secrets},
    step_meter::StepMeter,
    stored_version::StoredVersion,
};

pub(super) fn get_record_directory(config: &Config) -> PathBuf {
    config.data_directory.join("record").join(&config.cluster_id)
}

/// What a shard needs in order to start.
#[derive(Clone)]
pub struct ShardPlan {
    /// Its `node_id`, `data_directory` and sizes are the shard's own.
    pub config: Config,
    pub options: ServerOptions,
    pub secrets: Arc<Secrets>,
    pub known_members: KnownMembers,
    pub console: ConsoleLog,
    pub stored_version: Arc<StoredVersion>,
    pub shard_counts: ShardCounts,
    pub record_quota: RecordQuota,
}

impl ShardPlan {
    /// The engine, and so the result, cannot move to another thread.
    pub fn recover_shard(self, inbox: Inbox) -> anyhow::Result<Shard> {
        let mut clock = Clock::new();
        let DataDirectory { condition, log, store } = self.open_data_directory()?;
        self.stored_version.raise_version(self.options.settings.directory.supported_versions.oldest)?;
        let Self { config, options, secrets, known_members, shard_counts, record_quota, console, stored_version } =
            self;
        let is_first_shard = config.node_id.shard_index() == 0;
        let founding_permit =
            if is_first_shard { FoundingPermit::load(&config, &known_members, condition)? } else { None };

        let (engine_console, memory) = (console.clone(), options.memory.clone());
        let create_engine: CreateEngine = Arc::new(move |lane| {
            let console = engine_console.clone();
            (options.create_engine)(lane, Box::new(move |line| console.append_line(line)), &memory)
        });

        let node_config = vatline_node::Config {
            node_id: config.node_id,
            initial_members: config.members.iter().map(Into::into).collect(),
            last_known_members: known_members.members().to_vec(),
            cluster_key: secrets.key_ring.current().clone(),
            seed: generate_random_bytes(),
            settings: config.apply_to_settings(options.settings).with_memory_budget(&options.memory),
        };
        let storage = Storage {
            condition,
            has_founding_permit: founding_permit.is_some(),
            log: log.get_handle(),
            store: store.clone(),
        };
        let mut node = Node::recover(clock.read_now(), node_config, storage, create_engine(Lane::Inline))?;
        let archive = config.archive.as_ref().map(serde_json::to_string).transpose()?;
        node.announce_profile(NodeProfile { address: config.address.to_string(), archive, shard_counts });
        let record = RecordWriter::open(get_record_directory(&config), record_quota)?;
        node.set_record_report(record.get_store().get_report());
        let (data_directory, duration) = (config.data_directory.display(), clock.read_now().monotonic);
        tracing::info!(%data_directory, ?condition, ?duration, version = env!("CARGO_PKG_VERSION"), "recovered");

        Ok(Shard {
            id: config.node_id,
            node,
            clock,
            stored_version,
            secrets: SecretsState { secrets, is_lost: false, is_behind: false, is_disk_empty: true },
            access: Access::new(SalvagePermit::new(&config)),
            id_keys: Vec::new(),
            held_requests: None,
            sampler: RequestSampler::new(),
            server_requests: Vec::new(),
            report_tickets: Vec::new(),
            known_members: is_first_shard.then_some(known_members),
            founding_permit,
            has_sole_replica: None,
            has_reported_replica: false,
            is_archive_update_due: true,
            is_surplus: config.node_id.shard_index() >= shard_counts.active,
            capture_schedule: Default::default(),
            inputs: Vec::new(),
            batches: Vec::new(),
            checkpoint: None,
            log: log.get_handle(),
            record: RecordService::new(config.cluster_id.clone(), inbox.clone(), record.get_store()),
            disk: DiskThreads::start(&config, log, store, record, &inbox)?,
            export: ReplyThread::new("backup"),
            hardware_probe: HardwareProbe::new(config.get_listen_address().ip(), config.data_directory.clone()),
            background: BackgroundPool::new(
                config.execution.background_thread_count,
                options.stuck_timeout,
                create_engine,
                inbox.clone(),
                options.memory.clone(),
            ),
            data_directory: config.data_directory,
            inbox,
            console,
            step_meter: StepMeter::new(Instant::now()),
            processor_meter: ProcessorMeter::default(),
            report: ServerReport::default(),
            stage_times: Default::default(),
            unflushed: Default::default(),
            phase: Phase::Serving,
        })
    }

    fn open_data_directory(&self) -> anyhow::Result<DataDirectory> {
        let config = &self.config;
        let mut options = DataDirectoryOptions::new(&config.cluster_id, config.node_id);
        options.cache_bytes = config.storage.block_cache_bytes;
        options.is_replicated = self.known_members.is_replicated();
        options.witness_directory = Some(config.known_members_file.with_file_name("log-witness"));
        if DataDirectory::has_unlabeled_format(&config.data_directory, &options) {
            vatline_backup::archive::claim_unlabeled_files(&config.data_directory, &config.cluster_id)?;
        }
        match DataDirectory::open(&config.data_directory, &options) {
            Err(error @ StorageError::Damaged { .. }) => anyhow::bail!(
                "{error}; no other node has this data, so repair the file, restore a backup with `vatline restore`, or \
                 create an empty cluster in a new --cluster directory"
            ),
            result => Ok(result?),
        }
    }
}
