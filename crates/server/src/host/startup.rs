//! Recovers the shards of a host, and then opens its port.

use std::sync::{Arc, OnceLock};

use mio::Waker;
use socket2::Socket;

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
        let plan = ShardPlan {
            config: self.config.clone(),
            options: self.options.clone(),
            secrets: Arc::new(self.secrets.secrets().clone()),
            known_members: KnownMembers::load(&self.config)?,
            console: self.console.clone(),
            stored_version: stored_version.clone(),
        };
        let shard = plan.recover_shard(waker.create_inbox())?;
        let host = self.open_port(&waker, reports, stored_version)?;
        report_start(host.inbox.clone());
        host.run(shard)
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
            gossip: Gossip::default(),
            was_behind: false,
            requests: Vec::new(),
            reports,
            inbox: waker.create_inbox(),
            shutdown: Shutdown::default(),
        })
    }
}
