//! An in-memory disk with seeded faults.
#![allow(unused_variables)]

use std::sync::Arc;

use super::Disk;

/// An in-memory directory whose faults all derive from one seed.
pub struct SimulatedDisk;

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        todo!()
    }

    /// Returns the disk as [`crate::open_log`] takes it. It shares its files with `self`.
    pub fn share(&self) -> Arc<dyn Disk> {
        todo!()
    }

    /// Returns an independent copy of the files, to come back later as an old disk.
    pub fn duplicate(&self) -> Self {
        todo!()
    }

    /// Keeps, drops or tears each unsynced write and directory change. Drop the log first.
    pub fn lose_power(&self) {
        todo!()
    }

    /// Makes the next sync fail, and lose unsynced writes as a power loss would.
    pub fn fail_next_sync(&self) {
        todo!()
    }

    /// While true, every write that needs more space fails.
    pub fn set_full(&self, is_full: bool) {
        todo!()
    }

    /// Lets `operation_count` more modifications and syncs succeed, and fails all later ones until [`Self::heal`].
    pub fn fail_after(&self, operation_count: u64) {
        todo!()
    }

    /// Ends the faults of [`Self::fail_next_sync`], [`Self::set_full`] and [`Self::fail_after`].
    pub fn heal(&self) {
        todo!()
    }

    /// Inverts one random bit of a sector that is not all zeros. Returns false if there is no such sector.
    pub fn flip_random_bit(&self) -> bool {
        todo!()
    }
}
