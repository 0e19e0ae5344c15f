//! Detection of a disk that has lost synced writes.
//!
//! Such a disk passes every local check, so peers must catch it. A node counts its log records, and announces the
//! durable count ahead of any message that depends on it. Each peer persists the latest announcement as a [`Witness`]
//! and repeats it in its heartbeats. A witness that the node's own boot history cannot explain proves the disk old.

use std::{collections::VecDeque, time::Duration};

use rand::{Rng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use crate::Incarnation;

const MAX_REMEMBERED_BOOT_COUNT: usize = 64;

/// One run of a node's process on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boot {
    pub incarnation: Incarnation,
    /// Increases, and is at least the wall time in milliseconds after the first, so that it also orders the boots of copies.
    pub number: u64,
    /// The low half is random, so that a boot from an old disk differs from the lost boot with the same number. The
    /// high half is the lineage.
    pub id: u64,
}

impl Boot {
    /// Returns a random value that each boot inherits from the previous one, except at [`BootHistory::start_lineage`].
    fn get_lineage(self) -> u64 {
        self.id >> 32
    }
}

/// States that `boot` had `record_count` durable records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub boot: Boot,
    pub record_count: u64,
}

/// The latest boots of this incarnation, each with the record count that it started from. Never empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BootHistory(VecDeque<Witness>);

impl BootHistory {
    /// Starts a new incarnation.
    pub fn new(rng: &mut SmallRng, record_count: u64) -> Self {
        let boot = Boot { incarnation: Incarnation(rng.random()), number: 1, id: rng.random() };
        Self([Witness { boot, record_count }].into())
    }

    pub fn with_next_boot(mut self, rng: &mut SmallRng, record_count: u64, wall_time: Duration) -> Self {
        let id = self.get_current_boot().get_lineage() << 32 | rng.random::<u64>() >> 32;
        self.push_boot(id, record_count, wall_time);
        self
    }

    /// Adds a boot that [`Self::is_outside_lineage`] can tell from all earlier ones, whatever the clocks say.
    pub fn start_lineage(&mut self, rng: &mut SmallRng, record_count: u64) {
        self.push_boot(rng.random(), record_count, Duration::ZERO);
    }

    fn push_boot(&mut self, id: u64, record_count: u64, wall_time: Duration) {
        let previous = self.get_current_boot();
        let number = (previous.number + 1).max(wall_time.as_millis() as u64);
        self.0.push_back(Witness { boot: Boot { number, id, ..previous }, record_count });
        self.0.drain(..self.0.len().saturating_sub(MAX_REMEMBERED_BOOT_COUNT));
    }

    pub fn get_current_boot(&self) -> Boot {
        self.0[self.0.len() - 1].boot
    }

    /// Returns the boot before the current one, with the record count that it ended at.
    pub fn find_previous_boot(&self) -> Option<Witness> {
        let [current, previous] = [0, 1].map(|age| self.0.iter().nth_back(age));
        Some(Witness { boot: previous?.boot, record_count: current?.record_count })
    }

    pub fn is_first_boot(&self) -> bool {
        self.get_current_boot().number == 1
    }

    /// Returns true if `boot`, on this disk or on a copy of it, does not descend from the boot `first_number`, which
    /// started a lineage.
    pub fn is_outside_lineage(&self, boot: Boot, first_number: u64) -> bool {
        let mut earlier = self.0.iter().map(|start| start.boot).take_while(|earlier| earlier.number < first_number);
        boot.number < first_number || earlier.any(|earlier| earlier.get_lineage() == boot.get_lineage())
    }

    /// Returns true if `witness` saw this incarnation with records that are no longer on the disk.
    pub fn is_refuted_by(&self, witness: &Witness) -> bool {
        let oldest = self.0[0].boot;
        if witness.boot.incarnation != oldest.incarnation || witness.boot.number < oldest.number {
            return false;
        }
        let Some(position) = self.0.iter().rposition(|start| start.boot == witness.boot) else { return true };
        self.0.get(position + 1).is_some_and(|next_start| next_start.record_count < witness.record_count)
    }
}
