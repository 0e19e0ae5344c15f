//! A deterministic simulator. It runs the production [`vatline_node::Node`] and the production log code on simulated
//! hosts, under faults, and checks every promise. One seed gives one trace.
//!
//! - [`cluster`] is the hosts and the network, [`clients`] the clients, and [`Simulation`] the loop over both.
//! - [`workload`], [`faults`] and [`checker`] know nothing of each other's choices.
//! - [`scenario`] combines them: [`scenario::run_seed`] is one randomized run.
//! - [`application`] runs the benchmarks' TypeScript applications on the same hosts, and [`migration`] runs backfills there.

pub mod application;
pub mod checker;
pub mod clients;
pub mod cluster;
mod drain;
pub mod faults;
pub mod migration;
mod queue;
pub mod scenario;
mod seed_sweep;
mod simulation;
mod verification;
pub mod workload;

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};
pub use seed_sweep::{check_seeds, measure_seeds, repeat_scenario};
pub use simulation::{Simulation, get_deploy_request};

/// Draws from a log-uniform distribution, so that every order of magnitude is equally likely.
pub(crate) fn draw_duration(rng: &mut SmallRng, min: Duration, max: Duration) -> Duration {
    // Integer arithmetic, because `powf` may round differently on another platform.
    let (min, max) = (min.as_nanos() as u64, max.as_nanos() as u64);
    let ceiling = (max >> rng.random_range(0..=(max / min).ilog2())).max(min);
    Duration::from_nanos(rng.random_range((ceiling / 2).max(min)..=ceiling))
}
