//! `vatline node`: one node in the foreground.

use std::{io, path::PathBuf, sync::mpsc, thread};

use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
};
use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};
use vatline_server::{
    Server, ServerOptions,
    config::{Config, LogFormat, LogLevel, LoggingConfig},
};

use super::{node_membership, node_salvage};

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Membership(node_membership::Command),
    /// On a node's host: let the node serve its data to operators while it reaches no majority.
    AllowSalvage(node_salvage::Arguments),
}

/// The option of the commands that run on a node's host.
#[derive(clap::Args)]
pub struct ConfigOption {
    /// The node.toml that `cluster init` wrote, or its directory.
    #[arg(long = "config", env = "VATLINE_CONFIG", value_name = "FILE", default_value = "node.toml")]
    path: PathBuf,
}

impl ConfigOption {
    pub fn load_config(self) -> anyhow::Result<Config> {
        Config::load(&if self.path.is_dir() { self.path.join("node.toml") } else { self.path })
    }
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    config: ConfigOption,
    /// Replaces the configuration's data_directory.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Replaces the configuration's shard_count.
    #[arg(long = "shards", env = "VATLINE_SHARDS", value_name = "COUNT")]
    shard_count: Option<u8>,
    /// Validate the configuration, and exit.
    #[arg(long = "check")]
    is_check: bool,
    /// While the node is busy, give each of its shards a core that no other local node uses. Linux only.
    ///
    /// It shortens the latency of nodes that share a machine. `cluster start` passes it if there are enough cores. It
    /// is off by default, because nodes in separate containers cannot see each other's choice.
    #[arg(long = "reserve-core")]
    // See `journal/decisions/performance/efficiency.md`.
    is_reserving_core: bool,
}

pub fn run(
    Arguments { command, config, data_directory, shard_count, is_check, is_reserving_core }: Arguments,
) -> anyhow::Result<()> {
    match command {
        Some(Command::Membership(command)) => return crate::block_on(node_membership::run(command)),
        Some(Command::AllowSalvage(arguments)) => return node_salvage::run(arguments),
        None => {}
    }
    let mut config = config.load_config()?;
    config.data_directory = data_directory.unwrap_or(config.data_directory);
    config.shard_count = shard_count.or(config.shard_count);
    config.validate()?;
    if is_check {
        return Ok(());
    }
    install_log_subscriber(config.logging);
    let shard_count = config.detect_shard_count();
    config.shard_count = Some(shard_count);
    vatline_server::exit_on_read_errors();
    let memory = crate::heap::start_heap_manager(config.get_memory_limit_bytes())?;
    start_worker_thread()?;
    tracing::info!(memory_limit_bytes = memory.get_limit_bytes(), shard_count, "starting");
    if is_reserving_core && std::env::var_os("VATLINE_SWITCH_FILE").is_none() {
        #[cfg(target_os = "linux")]
        crate::affinity::start_affinity_manager(shard_count)?;
    }

    // Registered first, so that a signal during recovery is not lost.
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let mut options = ServerOptions { memory, ..ServerOptions::default() };
    if cfg!(debug_assertions) && std::env::var_os("VATLINE_TEST_RELEASE").is_some() {
        options.settings.directory.supported_versions = vatline_model::SupportedVersions::TEST_RELEASE;
    }
    let server = Server::start(config, options)?;
    let handle = server.handle().clone();
    thread::Builder::new().name("signals".into()).spawn(move || {
        let mut is_stopping = false;
        for signal in signals.forever() {
            match signal {
                SIGHUP => tracing::info!("ignoring SIGHUP; only a restart reads the configuration again"),
                _ if std::mem::replace(&mut is_stopping, true) => handle.stop_immediately(),
                _ => handle.stop_gracefully(),
            }
        }
    })?;
    server.wait()?;
    tracing::info!("stopped");
    Ok(())
}

/// Starts the thread of [`vatline_model::run_in_background`].
fn start_worker_thread() -> io::Result<()> {
    let (worker, tasks) = mpsc::channel();
    vatline_model::set_background_worker(worker);
    thread::Builder::new().name("worker".into()).spawn(move || tasks.into_iter().for_each(|task| task())).map(drop)
}

/// Sends the structured log of the nodes in this process to standard error.
pub fn install_log_subscriber(LoggingConfig { level, format }: LoggingConfig) {
    let level = match level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    };
    // Reporting a failed write would panic when the log's own disk is full.
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(io::stderr).log_internal_errors(false);
    // The S3 client logs each of its retries.
    let targets = Targets::new().with_default(level).with_target("object_store", Level::WARN);
    match format {
        LogFormat::Text => builder.with_ansi(false).with_target(false).finish().with(targets).init(),
        LogFormat::Json => builder.json().flatten_event(true).finish().with(targets).init(),
    }
}
