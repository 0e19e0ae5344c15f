//! The directory's behavior in a simulated cluster.

mod backfills;
mod deploys;
mod disk_space;
mod disks;
mod failovers;
mod founding;
mod harness;
mod leaders;
mod moves;
mod repair;
mod spares;
mod status;
mod vat_leaders;
mod zones;
