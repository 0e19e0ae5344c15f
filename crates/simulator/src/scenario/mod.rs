//! Complete runs: settings, workload and faults from one seed, followed by [`Simulation::verify`].

mod effects;
mod migrations;
mod outage;
mod peak;
mod peak_fault;
mod scale;
mod settings;
mod statistics;

use std::time::Duration;

pub use effects::run_effect_scenario;
pub use migrations::run_migration_scenario;
pub use outage::run_outage_scenario;
pub use peak::{PeakOptions, PeakRun, RequestKind, Sample, run_peak_scenario};
pub use peak_fault::PeakFault;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
pub use scale::run_scale_scenario;
pub use statistics::Statistics;

use crate::{
    Simulation,
    checker::{Violation, check_failure_domains},
    draw_duration,
    faults::{
        FaultInjector, FaultKind, MAX_SHARD_COUNT, MEMBERSHIP_KINDS, draw_fault_kinds, draw_kinds_with_two_old_copies,
    },
    workload::{clear_guesses, count_guesses},
};

/// Of 20 seeds, one takes a timeline's majority, one concentrates on membership, and the others draw their faults.
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    match seed % 20 {
        19 => run_outage_scenario(seed),
        18 => run_fault_scenario(seed, FaultSelection::Membership),
        _ => run_fault_scenario(seed, FaultSelection::Any),
    }
}

/// One seed in three concentrates on hot fields. That count has no factor in common with the 20 of [`run_seed`].
fn is_hot_seed(seed: u64) -> bool {
    seed % 3 == 2
}

pub fn run_two_old_copies_scenario(seed: u64) -> Result<Statistics, Violation> {
    run_fault_scenario(seed, FaultSelection::TwoOldCopies)
}

/// Adds watchers to the workload of [`run_seed`].
pub fn run_live_query_scenario(seed: u64) -> Result<Statistics, Violation> {
    run_fault_scenario(seed, FaultSelection::AnyWithWatchers)
}

/// Every node has several shards, and some change their number.
pub fn run_shard_scenario(seed: u64) -> Result<Statistics, Violation> {
    run_fault_scenario(seed, FaultSelection::Shards)
}

/// Moves timelines between hosts in three or four failure domains, and checks each membership that is committed. One seed in
/// five stays at the first cluster version, which has no joint configuration for that.
pub fn run_domain_scenario(seed: u64) -> Result<Statistics, Violation> {
    run_fault_scenario(seed, FaultSelection::Domains)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FaultSelection {
    Domains,
    Shards,
    Any,
    AnyWithWatchers,
    Membership,
    TwoOldCopies,
}

/// Sends bursts of requests, and injects most faults in the middle of a burst.
fn run_fault_scenario(seed: u64, selection: FaultSelection) -> Result<Statistics, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut options = settings::draw_options(&mut rng);
    if is_hot_seed(seed) {
        options.settings.transaction.hot_conflict_count = rng.random_range(1..=4);
    }
    let (fault_kinds, max_burst_fault_count) = match selection {
        FaultSelection::Any | FaultSelection::AnyWithWatchers => (draw_fault_kinds(&mut rng), 3),
        FaultSelection::Shards => {
            options.shard_count = rng.random_range(2..=MAX_SHARD_COUNT);
            let mut kinds = draw_fault_kinds(&mut rng);
            if kinds != [FaultKind::RolledBackDisk] {
                kinds.extend(vec![FaultKind::ShardCountChange; 1 + kinds.len() / 3]);
            }
            (kinds, 3)
        }
        FaultSelection::Membership => {
            options.node_count = options.node_count.max(4);
            (MEMBERSHIP_KINDS.to_vec(), 10)
        }
        FaultSelection::Domains => {
            options.node_count = rng.random_range(6..=9);
            options.domain_count = if rng.random_bool(0.8) { 3 } else { 4 };
            let mut kinds = [&MEMBERSHIP_KINDS[..], &[FaultKind::Move; 8], &draw_fault_kinds(&mut rng)].concat();
            kinds.retain(|&kind| kind != FaultKind::RolledBackDisk);
            kinds.extend(rng.random_bool(0.2).then_some(FaultKind::ShardCountChange));
            (kinds, 10)
        }
        FaultSelection::TwoOldCopies => (draw_kinds_with_two_old_copies(&mut rng), 3),
    };
    tracing::info!(?options, ?fault_kinds, "scenario");
    let round_trip = options.network_latency * 2 + options.max_sync_time;
    clear_guesses();
    let mut simulation = Simulation::new(rng.random(), options);
    simulation.cluster.membership_history = (selection == FaultSelection::Domains).then(Default::default);
    simulation.clients.abandon_probability = 0.1;
    simulation.clients.stale_route_probability = 0.2;
    let mut injector = FaultInjector::new(SmallRng::from_rng(&mut rng));
    if rng.random_bool(0.1) {
        injector.inject_founding_faults(&mut simulation)?;
    }
    simulation.deploy(rng.random_range(2..=6))?;
    if is_hot_seed(seed) {
        simulation.generator.concentrate_on_hot_fields();
    }
    if selection == FaultSelection::AnyWithWatchers {
        simulation.start_random_watchers();
    }

    let mut time = simulation.time();
    for _ in 0..rng.random_range(4..=12) {
        let request_count = rng.random_range(2..=30);
        let length = draw_duration(&mut rng, round_trip, round_trip * 100);
        for _ in 0..request_count {
            simulation.submit_random_program(time + rng.random_range(Duration::ZERO..length));
        }
        for _ in 0..rng.random_range(0..=max_burst_fault_count) {
            if let Some(&kind) = fault_kinds.choose(&mut rng) {
                injector.schedule_fault(time + rng.random_range(Duration::ZERO..length + round_trip * 4), kind);
            }
        }
        time += length + draw_duration(&mut rng, Duration::from_millis(20), Duration::from_secs(4));
    }
    injector.run(&mut simulation, time)?;
    simulation.verify()?;
    let mut statistics = Statistics::collect(&simulation);
    let guesses = count_guesses(&simulation.clients.history.records);
    statistics.add_count("simulation.right_guesses", guesses.right_count);
    statistics.add_count("simulation.wrong_guesses", guesses.wrong_count);
    statistics.add_count("simulation.removed_nodes", simulation.has_removed_node().into());
    if let Some(history) = &simulation.cluster.membership_history {
        check_failure_domains(history)?;
        let joint_count = history.memberships.values().filter(|membership| membership.is_joint).count() as u64;
        statistics.add_count("simulation.joint_configurations", joint_count);
    }
    Ok(statistics)
}
