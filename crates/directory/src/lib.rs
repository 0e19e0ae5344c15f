//! The directory: members, placement, spare vats, deploys and repair. Entry point: [`Directory`].
//!
//! The cluster's state is a versioned map (`map`). The leader of timeline 0 edits it (`leader`, `planning`), and every
//! node keeps a copy on disk (`gossip`), so that nothing on the data path needs the directory. The map says only where
//! timelines belong; their own leaders take them there (`hosting`). The directory tracks no leaders and receives no
//! heartbeats: a node that needs live facts asks the nodes that have them (`exchanges`, `answers`, `operations`).

mod abandoned_deploy;
mod activation;
mod answers;
mod closing;
mod config;
mod context;
mod directory;
mod exchanges;
mod gossip;
mod hosting;
mod leader;
mod map;
mod message;
mod message_search;
mod migration;
mod operations;
mod planning;
mod pool;
mod profile;
mod repeated_survey;
mod restore;
mod retirement;
mod silent_nodes;
mod unknown_vats;
mod vat_listings;

pub use config::{Config, MAX_NODE_ID, Settings, StartError};
pub use directory::{Directory, DirectoryReport, Event};
pub use map::{ShardCounts, select_shard_index};
pub use message::{CredentialId, Message};
pub use message_search::MessageDecoder;
pub use planning::DEFAULT_REPLICA_COUNT;
pub use profile::NodeProfile;
pub use restore::{CatalogChange, RestoredMap};
pub use unknown_vats::UnknownVatRequest;
