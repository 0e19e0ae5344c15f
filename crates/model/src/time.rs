//! Time as an input of the sans-IO layers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One reading of both clocks of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin in this process. Every timeout uses it.
    pub monotonic: Duration,
    /// Time since the Unix epoch. It can step in either direction.
    pub wall: Duration,
}

/// A reading of a hybrid logical clock, in nanoseconds. It orders commits and is never used as a duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

/// Work that takes many steps continues this long after the start of the last, so that it also takes virtual time.
pub const MIN_STEP_TIME: Duration = Duration::from_micros(1);
