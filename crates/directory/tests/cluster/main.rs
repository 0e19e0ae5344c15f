//! The directory's behavior in a simulated cluster.

mod deploys;
mod harness;
mod moves;
mod repair;
mod spares;
mod status;
