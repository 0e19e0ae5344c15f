//! A node's TOML configuration. `docs/configuration.md` describes every key.

mod origin;

use std::{
    fmt::Debug,
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use vatline_backup::{Location, archive};
use vatline_model::{NodeId, admin::directory::Member};

pub use self::origin::AllowedOrigin;
pub use crate::address::Address;
use crate::{credential::CredentialDigest, files::read_text_file};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub cluster_id: String,
    pub node_id: NodeId,
    /// Where peers and binary clients reach this node.
    pub address: Address,
    pub listen_address: Option<SocketAddr>,
    pub data_directory: PathBuf,
    /// The founding members: the same list on every node, for the life of the cluster.
    pub members: Vec<MemberConfig>,
    /// Where the node records the members once nodes have been added. It must survive the loss of `data_directory`.
    #[serde(default = "get_default_known_members_file")]
    pub known_members_file: PathBuf,
    /// The file that lets a new node help to found the cluster. The node deletes it.
    #[serde(default = "get_default_founding_permit_file")]
    pub founding_permit_file: PathBuf,
    /// `None` derives it from the machine.
    pub memory_limit_bytes: Option<usize>,
    /// See [`Self::detect_shard_count`].
    pub shard_count: Option<u8>,
    /// The most cores that the default of `shard_count` counts on, such as a container's CPU request. `None` and 0 are no limit.
    pub max_core_count: Option<usize>,
    pub security: SecurityConfig,
    pub http: HttpConfig,
    #[serde(default)]
    pub network: NetworkConfig,
    #[serde(default)]
    pub replication: ReplicationConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub execution: ExecutionConfig,
    #[serde(default)]
    pub placement: PlacementConfig,
    #[serde(default)]
    pub logging: LoggingConfig,
    #[serde(default)]
    pub record: RecordConfig,
    pub archive: Option<ArchiveConfig>,
}

fn get_default_founding_permit_file() -> PathBuf {
    crate::founding_permit::FOUNDING_PERMIT_FILE.into()
}

fn get_default_known_members_file() -> PathBuf {
    crate::KNOWN_MEMBERS_FILE.into()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    pub id: NodeId,
    pub address: Address,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub failure_domain: String,
}

impl From<&MemberConfig> for Member {
    fn from(member: &MemberConfig) -> Self {
        Self {
            id: member.id,
            peer_address: member.address.to_string(),
            client_address: member.address.to_string(),
            failure_domain: member.failure_domain.clone(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecurityConfig {
    pub authority_certificate_file: PathBuf,
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
    /// The key that authenticates tokens, as 64 hexadecimal digits.
    pub cluster_key_file: PathBuf,
    pub operator_credential_digest: CredentialDigest,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    pub address: Address,
    pub listen_address: Option<SocketAddr>,
    /// `None` means HTTPS unless the node listens on a loopback address.
    pub tls: Option<bool>,
    /// With `private_key_file`, replaces the node's certificate for HTTPS.
    pub certificate_file: Option<PathBuf>,
    pub private_key_file: Option<PathBuf>,
    /// The web pages that may read the responses of the API.
    #[serde(default)]
    pub allowed_origins: Vec<AllowedOrigin>,
}

impl HttpConfig {
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address.unwrap_or_else(|| self.address.get_default_listen_address())
    }

    pub fn is_tls_enabled(&self) -> bool {
        self.tls.unwrap_or(self.certificate_file.is_some() || !self.get_listen_address().ip().is_loopback())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    #[serde(with = "humantime_serde")]
    pub peer_timeout: Duration,
    #[serde(with = "humantime_serde")]
    pub keepalive_interval: Duration,
    pub warm_connections_per_second: u32,
    pub max_client_connections: u64,
    pub max_client_buffer_bytes: usize,
    /// Callers without the operator's credential get stack traces. Only `vatline dev` sets it.
    #[serde(skip)]
    pub are_stacks_public: bool,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            peer_timeout: Duration::from_secs(3),
            keepalive_interval: Duration::from_secs(20),
            warm_connections_per_second: 10,
            max_client_connections: 10_000,
            max_client_buffer_bytes: 512 << 20,
            are_stacks_public: false,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationConfig {
    #[serde(with = "humantime_serde")]
    pub heartbeat_interval: Duration,
    pub missed_heartbeat_count: u32,
    #[serde(with = "humantime_serde")]
    pub election_delay: Duration,
    #[serde(with = "humantime_serde")]
    pub disk_stall_timeout: Duration,
    pub history_bytes: usize,
    pub max_active_replica_count: usize,
    pub snapshot_bytes_per_second: usize,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        let settings = vatline_node::Settings::default().replication;
        Self {
            heartbeat_interval: settings.tick_interval,
            missed_heartbeat_count: settings.suspicion_tick_count,
            election_delay: settings.election_delay,
            disk_stall_timeout: settings.disk_stall_timeout,
            history_bytes: settings.history_bytes,
            max_active_replica_count: settings.max_active_replica_count,
            snapshot_bytes_per_second: settings.snapshot_bytes_per_second,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    pub row_cache_bytes: usize,
    pub block_cache_bytes: u64,
    pub checkpoint_bytes: usize,
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Duration,
}

impl Default for StorageConfig {
    fn default() -> Self {
        let settings = vatline_node::Settings::default().replication;
        Self {
            row_cache_bytes: settings.cache_bytes,
            checkpoint_bytes: settings.checkpoint_bytes,
            checkpoint_interval: settings.checkpoint_interval,
            block_cache_bytes: vatline_storage::DataDirectoryOptions::new("", NodeId(1)).cache_bytes,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExecutionConfig {
    pub background_thread_count: usize,
    #[serde(with = "humantime_serde")]
    pub max_queue_delay: Duration,
    pub max_running_transactions: usize,
}

impl Default for ExecutionConfig {
    fn default() -> Self {
        let settings = vatline_node::Settings::default().transaction;
        Self {
            background_thread_count: settings.background_thread_count,
            max_queue_delay: settings.max_queue_delay,
            max_running_transactions: settings.max_running_transactions,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    #[serde(with = "humantime_serde")]
    pub repair_delay: Duration,
    pub max_concurrent_moves: usize,
    pub min_shedding_load: u32,
}

impl Default for PlacementConfig {
    fn default() -> Self {
        let settings = vatline_node::Settings::default().directory;
        Self {
            repair_delay: settings.repair_delay,
            max_concurrent_moves: settings.max_concurrent_moves,
            min_shedding_load: settings.min_shedding_load,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordConfig {
    pub max_bytes: u64,
}

impl Default for RecordConfig {
    fn default() -> Self {
        Self { max_bytes: 1 << 30 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    pub location: Location,
    #[serde(default = "get_default_upload_interval", with = "humantime_serde")]
    pub upload_interval: Duration,
    #[serde(default = "get_default_max_spool_bytes")]
    pub max_spool_bytes: u64,
    #[serde(default)]
    pub when_full: archive::OverflowPolicy,
}

fn get_default_upload_interval() -> Duration {
    Duration::from_secs(1)
}

fn get_default_max_spool_bytes() -> u64 {
    8 << 30
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoggingConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

impl Config {
    pub const MIN_MEMORY_LIMIT_BYTES: usize = 256 << 20;

    /// Reads and validates the file at `path`. Relative paths in it start from its directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path)?;
        Self::parse(&text, path.parent().unwrap_or(Path::new("")))
            .with_context(|| format!("invalid {}", path.display()))
    }

    fn parse(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        let Self { data_directory, known_members_file, founding_permit_file, security, http, .. } = &mut config;
        let paths = [
            data_directory,
            known_members_file,
            founding_permit_file,
            &mut security.authority_certificate_file,
            &mut security.certificate_file,
            &mut security.private_key_file,
            &mut security.cluster_key_file,
        ];
        for path in paths.into_iter().chain(&mut http.certificate_file).chain(&mut http.private_key_file) {
            *path = base_directory.join(&path);
        }
        if let Some(ArchiveConfig { location: Location::Directory(path), .. }) = &mut config.archive {
            *path = std::path::absolute(base_directory.join(&path))?;
        }
        config.validate()?;
        Ok(config)
    }

    pub fn get_memory_limit_bytes(&self) -> usize {
        self.memory_limit_bytes.unwrap_or_else(|| crate::memory_limit::detect_memory_limit(self.count_local_nodes()))
    }

    /// Returns the number of members on this machine, including this one.
    pub(crate) fn count_local_nodes(&self) -> usize {
        let is_loopback = |address: &Address| address.get_default_listen_address().ip().is_loopback();
        let is_local = |address: Address| address.host() == self.address.host() || is_loopback(&address);
        // The start reports an unreadable file.
        let known_members = crate::known_members::KnownMembers::load(self);
        let members = known_members.iter().flat_map(|known| known.get_latest_members());
        1 + members
            .filter(|member| member.id != self.node_id && member.peer_address.parse().is_ok_and(is_local))
            .count()
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { network, replication, storage, execution, placement, http, .. } = self;
        let (second, hour) = (Duration::from_secs(1), Duration::from_secs(3600));
        check_range("node_id", self.node_id.0, 1..=vatline_directory::MAX_NODE_ID)?;
        check_range("shard_count", self.shard_count.unwrap_or(1), 0..=NodeId::MAX_SHARD_COUNT)?;
        check_range("network.peer_timeout", network.peer_timeout, second / 2..=hour)?;
        check_range("network.keepalive_interval", network.keepalive_interval, second..=hour)?;
        check_range("network.warm_connections_per_second", network.warm_connections_per_second, 0..=1000)?;
        check_range("network.max_client_connections", network.max_client_connections, 1..=1_000_000)?;
        check_range("network.max_client_buffer_bytes", network.max_client_buffer_bytes, 64 << 20..=1 << 40)?;
        check_range("replication.heartbeat_interval", replication.heartbeat_interval, second / 100..=second * 10)?;
        check_range("replication.missed_heartbeat_count", replication.missed_heartbeat_count, 3..=1000)?;
        check_range("replication.election_delay", replication.election_delay, second / 100..=second * 10)?;
        check_range("replication.disk_stall_timeout", replication.disk_stall_timeout, second / 10..=hour)?;
        check_range("replication.max_active_replica_count", replication.max_active_replica_count, 0..=80_000_000)?;
        check_range("replication.history_bytes", replication.history_bytes, 1 << 20..=1 << 40)?;
        check_range("replication.snapshot_bytes_per_second", replication.snapshot_bytes_per_second, 1 << 16..=1 << 40)?;
        check_range("storage.row_cache_bytes", storage.row_cache_bytes, 1 << 20..=1 << 40)?;
        check_range("storage.checkpoint_bytes", storage.checkpoint_bytes, 1 << 16..=1 << 30)?;
        check_range("storage.checkpoint_interval", storage.checkpoint_interval, second / 10..=hour)?;
        check_range("storage.block_cache_bytes", storage.block_cache_bytes, 1 << 20..=1 << 40)?;
        check_range("execution.background_thread_count", execution.background_thread_count, 1..=256)?;
        check_range("execution.max_queue_delay", execution.max_queue_delay, second / 1000..=second * 60)?;
        check_range("execution.max_running_transactions", execution.max_running_transactions, 1..=10_000_000)?;
        check_range("placement.repair_delay", placement.repair_delay, second..=hour * 24 * 365)?;
        check_range("placement.max_concurrent_moves", placement.max_concurrent_moves, 1..=100_000)?;
        if let Some(limit_bytes) = self.memory_limit_bytes {
            check_range("memory_limit_bytes", limit_bytes, Self::MIN_MEMORY_LIMIT_BYTES..=1 << 50)?;
        }
        if self.record.max_bytes > 0 {
            check_range("record.max_bytes", self.record.max_bytes, 1 << 20..=1 << 40)?;
        }
        if let Some(archive) = &self.archive {
            check_range("archive.upload_interval", archive.upload_interval, second / 10..=hour * 24)?;
            check_range("archive.max_spool_bytes", archive.max_spool_bytes, 1 << 16..=1 << 50)?;
        }
        ensure!(!self.members.is_empty(), "members must not be empty");
        ensure!(
            http.certificate_file.is_some() == http.private_key_file.is_some(),
            "http.certificate_file and http.private_key_file must be set together"
        );
        let listen_address = self.get_listen_address();
        ensure!(listen_address != http.get_listen_address(), "address and http.address both use {listen_address}");
        Ok(())
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address.unwrap_or_else(|| self.address.get_default_listen_address())
    }

    pub(crate) fn apply_to_settings(&self, mut settings: vatline_node::Settings) -> vatline_node::Settings {
        settings.replication.tick_interval = self.replication.heartbeat_interval;
        settings.replication.suspicion_tick_count = self.replication.missed_heartbeat_count;
        settings.replication.election_delay = self.replication.election_delay;
        settings.replication.disk_stall_timeout = self.replication.disk_stall_timeout;
        settings.replication.history_bytes = self.replication.history_bytes;
        settings.replication.max_active_replica_count = self.replication.max_active_replica_count;
        settings.replication.min_active_replica_count = self.replication.max_active_replica_count / 8;
        settings.replication.snapshot_bytes_per_second = self.replication.snapshot_bytes_per_second;
        settings.replication.cache_bytes = self.storage.row_cache_bytes;
        settings.replication.checkpoint_bytes = self.storage.checkpoint_bytes;
        settings.replication.max_uncheckpointed_bytes = (self.storage.checkpoint_bytes * 12 / 5).max(192 << 20);
        settings.replication.checkpoint_interval = self.storage.checkpoint_interval;
        settings.transaction.background_thread_count = self.execution.background_thread_count;
        settings.transaction.max_queue_delay = self.execution.max_queue_delay;
        settings.transaction.max_running_transactions = self.execution.max_running_transactions;
        settings.directory.repair_delay = self.placement.repair_delay;
        settings.directory.max_concurrent_moves = self.placement.max_concurrent_moves;
        settings.directory.min_shedding_load = self.placement.min_shedding_load;
        settings
    }
}

fn check_range<T: PartialOrd + Debug>(name: &str, value: T, range: RangeInclusive<T>) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{name}={value:?} must be between {:?} and {:?}", range.start(), range.end());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_text(host: &str, extra_lines: &str) -> String {
        let digest = "0".repeat(64);
        format!(
            r#"cluster_id = "c"
            node_id = 1
            address = "{host}:7400"
            data_directory = "data"
            members = [{{ id = 1, address = "{host}:7400" }}]
            [security]
            authority_certificate_file = "ca.pem"
            certificate_file = "node.pem"
            private_key_file = "/secrets/node.key"
            cluster_key_file = "cluster.key"
            operator_credential_digest = "{digest}"
            [http]
            address = "{host}:7401"
            {extra_lines}"#
        )
    }

    fn parse_config(host: &str, extra_lines: &str) -> anyhow::Result<Config> {
        Config::parse(&build_text(host, extra_lines), Path::new("/etc/vatline"))
    }

    #[test]
    fn https_is_the_default_unless_the_listener_is_loopback() {
        for (host, extra_lines, expected) in [
            ("127.0.0.1", "", false),
            ("[::1]", "", false),
            ("localhost", "", false),
            ("db1.example.com", "", true),
            ("192.0.2.1", "", true),
            ("127.0.0.1", "listen_address = '0.0.0.0:7401'", true),
            ("192.0.2.1", "tls = false", false),
        ] {
            assert_eq!(
                parse_config(host, extra_lines).unwrap().http.is_tls_enabled(),
                expected,
                "{host} {extra_lines}"
            );
        }
    }

    #[test]
    fn loads_a_file_with_a_byte_order_mark_and_crlf() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nœud 1.toml");
        std::fs::write(&path, format!("\u{feff}{}", build_text("localhost", "").replace('\n', "\r\n"))).unwrap();
        let config = Config::load(&path).unwrap();
        assert_eq!(config.data_directory, directory.path().join("data"));
        assert_eq!(config.security.private_key_file, Path::new("/secrets/node.key"));
    }

    #[test]
    fn errors_name_the_key() {
        for (extra_lines, expected) in [
            ("[network]\npeer_timeout = '1ms'", "network.peer_timeout=1ms must be between 500ms and 3600s"),
            ("[network]\npeer_timeot = '1s'", "unknown field `peer_timeot`"),
            ("listen_address = '127.0.0.1:7400'", "both use 127.0.0.1:7400"),
            ("certificate_file = 'web.pem'", "must be set together"),
        ] {
            let message = parse_config("127.0.0.1", extra_lines).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
