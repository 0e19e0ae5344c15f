//! What a transaction reads and writes, apart from where it runs and how it commits.

mod cost;
mod fetched;
mod footprint;
mod growth;
pub(crate) mod limits;
mod parts;
mod scan;
mod table;
mod workspace;

pub(crate) use cost::{PARTICIPANT_COST, SCAN_COST, StepCost, compute_timeout_extension};
pub(crate) use fetched::MAX_FETCH_COST;
pub use fetched::{Fetched, Needs};
pub(crate) use footprint::*;
pub(crate) use growth::{SIZE_COLUMN, can_grow};
pub(crate) use parts::PartCursor;
pub(crate) use scan::{OverlaidScan, overlay_scan};
pub(crate) use vatline_model::MAX_SCAN_BYTES;
pub(crate) use workspace::{RowSource, Workspace, WorkspaceTurn, get_channel_lock_key};
