//! Serves the followers of the record, on the node that they ask. See `docs/record.md`.
//!
//! A [`Follower`] asks the leaders where their timelines end (`polls`), reads and verifies turns from any node (`reads`), and
//! joins them into transactions (`assembler`). Its cursor omits the vats without recent turns (`unlisted`).
//! [`FollowerPool`] keeps it between two requests.
//!
//! # Invariants
//! - A page has all turns of a transaction or none, and follows the transactions that it can depend on.
//! - Each timeline's turns are returned in the order of their indexes, unless the request waives that.
//! - A turn is returned only after its timeline's leader has verified it, and the cursor's earlier turns.
//! - The cursor alone determines what is still to be returned. All other state is a cache.

mod assembler;
mod ends;
mod follower;
mod idle;
mod page;
mod polls;
mod pool;
mod positions;
mod reads;
mod unlisted;

pub use follower::{Follower, Selection};
pub use pool::FollowerPool;
