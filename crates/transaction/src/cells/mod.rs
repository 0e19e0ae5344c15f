//! What a transaction reads and writes, apart from where it runs and how it commits.

mod cost;
mod fetched;
pub(crate) mod limits;
mod scan;
mod table;
mod work;
mod workspace;

pub use fetched::{Fetched, Needs};
pub(crate) use scan::overlay_scan;
pub(crate) use work::*;
pub(crate) use workspace::{RowSource, Workspace, WorkspaceTurn};
