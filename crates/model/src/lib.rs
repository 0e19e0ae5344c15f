//! The vocabulary that Vatline's layers share, and the traits between them. No I/O and no protocol logic.
//!
//! - [`Timelines`] is what replication offers to the transaction and directory layers.
//! - [`Placement`] is what the directory offers to the transaction layer.
//! - [`Engine`] runs application code against a [`Turn`], which the transaction layer implements.
//! - [`client`] and [`admin`] are the messages of the binary protocol.

pub mod admin;
mod byte_reserve;
pub mod client;
mod cluster_version;
mod console;
mod disk_space;
mod encoding;
mod execution;
mod failure;
mod failure_detector;
mod ids;
mod key;
mod memory_budget;
pub mod migration;
mod placement;
pub mod prefetch;
mod row;
mod row_update;
mod small_bytes;
mod time;
mod timeline_set;
mod timelines;
mod turn;
mod worker;

pub use byte_reserve::ByteReserve;
pub use cluster_version::*;
pub use console::*;
pub use disk_space::*;
pub use encoding::*;
pub use execution::*;
pub use failure::*;
pub use failure_detector::*;
pub use ids::*;
pub use key::*;
pub use memory_budget::*;
pub use placement::*;
pub use row::*;
pub use row_update::*;
pub use small_bytes::*;
pub use time::*;
pub use timeline_set::*;
pub use timelines::*;
pub use turn::*;
pub use worker::*;
