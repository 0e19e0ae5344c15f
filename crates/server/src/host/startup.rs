//! Recovers the shards of a host, and then opens its port.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use mio::Waker;
use socket2::Socket;
use vatline_record::RecordQuota;

use super::{Host, HostInput, Reports, Shutdown};
use crate::{
    ServerOptions,
    config::Config,
    console_log::ConsoleLog,
    inbox::Inbox,
    known_members::KnownMembers,
    secrets::{Gossip, InstalledSecrets},
    server::start_listening,
    shard::ShardPlan,
    stored_version::StoredVersion,
    threads::ShardThreads,
    transport::Transport,
};

/// What the host's thread needs in order to start.
pub struct HostPlan {
    pub config: Config,
    pub options: ServerOptions,
    pub secrets: InstalledSecrets,
    /// Bound, and not listening yet.
    pub node_socket: Socket,
    pub console: ConsoleLog,
}

/// Wakes the host's event loop. That exists only after recovery, and nothing waits before.
#[derive(Clone, Default)]
pub struct HostWaker(Arc<OnceLock<Arc<Waker>>>);

impl HostWaker {
    pub fn create_inbox<T>(&self) -> Inbox<T> {
        let waker = self.0.clone();
        Inbox::new(move || waker.wait().wake().expect("the event loop can be woken"))
    }
}

impl HostPlan {
    /// Runs the node on the calling thread. `report_start` is called when it listens.
    pub fn run_host(self, report_start: impl FnOnce(Inbox<HostInput>)) -> anyhow::Result<()> {
        let (waker, reports) = (HostWaker::default(), Reports::new(self.options.memory.clone()));
        let supported_versions = self.options.settings.directory.supported_versions;
        let stored_version = Arc::new(StoredVersion::load(&self.config.data_directory, supported_versions)?);
        let mut plans = self.plan_shards(&stored_version)?;
        while let Some(last) = plans.last().filter(|last| last.shard_counts.running > last.shard_counts.active)
            && last.clone().remove_if_empty(&self.config)?
        {
            plans = self.plan_shards(&stored_version)?;
        }
        if plans.len() == 1 {
            let shard = plans.remove(0).recover_shard(waker.create_inbox())?;
            self.open_port(&waker, reports, stored_version).inspect(|host| report_start(host.inbox.clone()))?.run(shard)
        } else {
            let shards = ShardThreads::start(plans, waker.create_inbox())?;
            self.open_port(&waker, reports, stored_version)
                .inspect(|host| report_start(host.inbox.clone()))?
                .run(shards)
        }
    }

    fn plan_shards(&self, stored_version: &Arc<StoredVersion>) -> anyhow::Result<Vec<ShardPlan>> {
        let (shard_counts, known_members) = (self.config.read_shard_counts()?, KnownMembers::load(&self.config)?);
        let memory = self.options.memory.divide(shard_counts.running.into());
        let quotas = RecordQuota::divide(self.config.record.max_bytes, shard_counts.running.into());
        let plans = (0..).zip(quotas).map(|(shard_index, record_quota)| ShardPlan {
            config: self.config.derive_shard_config(shard_index, shard_counts, memory.get_shard_bytes()),
            options: ServerOptions { memory: memory.clone(), ..self.options.clone() },
            secrets: Arc::new(self.secrets.secrets().clone()),
            known_members: known_members.clone(),
            console: self.console.clone(),
            stored_version: stored_version.clone(),
            shard_counts,
            record_quota,
        });
        Ok(plans.collect())
    }

    fn open_port(
        self,
        waker: &HostWaker,
        reports: Reports,
        stored_version: Arc<StoredVersion>,
    ) -> anyhow::Result<Host> {
        let Self { config, mut secrets, node_socket, .. } = self;
        secrets.attach_data_directory(&config)?;
        let listener = start_listening(node_socket, config.get_listen_address())?;
        let (tls, operator_digests) = (secrets.tls().clone(), secrets.secrets().operator_digests.clone());
        let transport =
            Transport::new(config.node_id, listener, tls, operator_digests, config.network, stored_version)?;
        waker.0.get_or_init(|| transport.get_waker());
        Ok(Host {
            transport,
            secrets,
            gossip: Gossip::new(),
            members: BTreeSet::new(),
            has_stored_replica: false,
            secrets_flags: [false; 3],
            requests: Vec::new(),
            reports,
            inbox: waker.create_inbox(),
            shutdown: Shutdown::default(),
            paused_time: Default::default(),
        })
    }
}
