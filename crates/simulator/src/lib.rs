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
pub mod faults;
pub mod migration;
mod queue;
pub mod scenario;
mod simulation;
mod verification;
pub mod workload;

use std::{ops::Range, panic::resume_unwind, thread, time::Duration};

use rand::{Rng, rngs::SmallRng};
pub use simulation::{Simulation, get_deploy_request};

/// Runs `measure` with each of `seeds`, on a thread each. A figure that depends on the placement or on a tail needs
/// several seeds, because any new message changes what one seed does.
pub fn measure_seeds<T: Send>(seeds: Range<u64>, measure: impl Fn(u64) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let measure = &measure;
        let threads = Vec::from_iter(seeds.map(|seed| scope.spawn(move || measure(seed))));
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}

/// Draws from a log-uniform distribution, so that every order of magnitude is equally likely.
pub(crate) fn draw_duration(rng: &mut SmallRng, min: Duration, max: Duration) -> Duration {
    // Integer arithmetic, because `powf` may round differently on another platform.
    let (min, max) = (min.as_nanos() as u64, max.as_nanos() as u64);
    let ceiling = (max >> rng.random_range(0..=(max / min).ilog2())).max(min);
    Duration::from_nanos(rng.random_range((ceiling / 2).max(min)..=ceiling))
}
