//! One node's part of the record of past transactions. See `docs/record.md`.
//!
//! A turn is in a replica's memory until a checkpoint. Before that truncates the log, [`RecordWriter`] copies the turns,
//! without the row writes, to files of bounded total size (`store`). [`PageReader`] selects turns from memory, from those
//! files or from the archive (`page`), and converts them to JSON (`description`). A node never asks another: the client
//! finds the one that has a turn.
//!
//! # Invariants
//! - Only committed entries are read, so all sources agree on the turn with a given index.
//! - A page has no gap: it ends before a turn that its source lacks, unless that turn is outside the requested period.
//! - No description contains a token.

mod description;
mod line_cache;
mod page;
mod run;
mod store;
#[cfg(test)]
mod tests;

pub use description::{ClassNames, describe_history};
pub use line_cache::LineCache;
pub use page::{PageReader, find_calls_in_history};
pub use run::CallSelector;
pub use store::{RecordQuota, RecordStore, RecordWriter};
pub use vatline_replication::HistoryRun;
