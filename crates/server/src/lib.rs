//! Runs a node on real sockets, disks and threads. It makes no commit decision. Entry point: [`Server`].
//!
//! | Thread | Job |
//! |---|---|
//! | `protocol` | The host: owns the sockets, TLS and the secrets. It also runs the shard if there is only one. |
//! | `shard-N` | Owns one sans-IO node and its inline engine, and has its own threads of the next rows, except `secrets` and `http`. |
//! | `log-sync` | Commits the write-ahead log, in groups. |
//! | `checkpoint` | Applies checkpoints to the state store. |
//! | `archive` | Uploads spooled turns, if an archive is configured. |
//! | `backup` | Reads rows for backups. Started on demand. |
//! | `record`, `record-archive` | Read past turns from the node's files and from the archive. Started on demand. |
//! | `secrets` | Stores the keys and the certificate after a rotation. Started on demand. |
//! | `background` | Run the turns that exceed the inline budget. Started on demand. |
//! | `http` | Serve the HTTP API as a client of the cluster, and health checks and metrics. |
//!
//! ```no_run
//! use vatline_model::NodeId;
//! use vatline_server::{ClusterDirectory, NodePlan, Server, ServerOptions, config::Config};
//!
//! let node = NodePlan::new(NodeId(1), "127.0.0.1", 7400, "")?;
//! let directory = ClusterDirectory::create("my-cluster".as_ref(), &[node], None)?;
//! let server = Server::start(Config::load(&directory.get_config_path(NodeId(1)))?, ServerOptions::default())?;
//! server.handle().stop_gracefully();
//! server.wait()?;
//! # anyhow::Ok(())
//! ```

mod address;
mod admin_request;
mod archive;
mod background;
mod certificates;
mod clock;
mod cluster_directory;
pub mod config;
mod console_log;
mod credential;
mod disk_threads;
mod files;
mod founding_permit;
mod hardware_probe;
mod host;
mod http;
mod inbox;
mod known_members;
mod memory_limit;
mod pacing;
mod process;
mod processor_meter;
mod record;
mod reply_thread;
mod request_sampler;
mod sealed_id;
mod secrets;
mod server;
mod shard;
mod shard_count;
mod stage_queue;
mod step_meter;
mod stored_version;
mod threads;
mod transport;

pub use cluster_directory::{ClusterDirectory, Manifest, ManifestNode, NodePlan};
pub use console_log::ConsoleLog;
pub use credential::{CredentialDigest, read_key_ring};
pub use files::{read_text_file, replace_secret_file};
pub use http::{ApiError, ResultDocument};
pub use known_members::KNOWN_MEMBERS_FILE;
pub use process::{
    exit_on_read_errors, get_process_cpu_seconds, get_resident_memory_bytes, raise_file_descriptor_limit,
};
pub use secrets::{Rotation, SalvagePermit, Secrets, format_secrets_file_name};
pub use server::{EngineFactory, Server, ServerHandle, ServerOptions, check_listen_address};
pub use vatline_link::experiment;
