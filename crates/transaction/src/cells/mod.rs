//! What a transaction reads and writes, apart from where it runs and how it commits.

mod cost;
mod fetched;
mod footprint;
pub(crate) mod limits;
mod scan;
mod table;
mod workspace;

pub use fetched::{Fetched, Needs};
pub(crate) use footprint::*;
pub(crate) use scan::overlay_scan;
pub(crate) use workspace::{RowSource, Workspace, WorkspaceTurn};
