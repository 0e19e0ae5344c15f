//! The randomized runs. `VATLINE_SEED_COUNT` sets the number of seeds; the binary is better for long runs.

use std::thread;

use rayon::prelude::*;
use vatline_simulator::scenario::{
    Statistics, run_domain_scenario, run_migration_scenario, run_scale_scenario, run_seed, run_shard_scenario,
};

const DEFAULT_SEED_COUNT: u64 = 2000;

#[test]
fn seeds_keep_every_promise_and_reach_every_counted_path() {
    let seed_count = std::env::var("VATLINE_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let thread_count = thread::available_parallelism().map_or(1, usize::from).min(8);
    let run_seeds = |first_seed: usize| {
        let mut totals = Statistics::default();
        for seed in (first_seed as u64..seed_count).step_by(thread_count) {
            let result = std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| panic!("seed={seed} panicked"));
            totals.merge(&result.unwrap_or_else(|violation| panic!("seed={seed} {violation}")));
        }
        totals
    };
    let mut totals = Statistics::default();
    thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || run_seeds(index))).collect();
        threads.into_iter().for_each(|thread| totals.merge(&thread.join().unwrap()));
    });
    let unreached: Vec<_> = totals.counters.iter().filter(|(_, count)| **count == 0).map(|(name, _)| name).collect();
    assert!(unreached.is_empty(), "no seed incremented {unreached:?}");
}

#[test]
fn migration_seeds_upgrade_each_object_once() {
    (0..60).into_par_iter().for_each(|seed| {
        run_migration_scenario(seed).unwrap_or_else(|violation| panic!("seed={seed} {violation}"));
    });
    assert_eq!(run_migration_scenario(1), run_migration_scenario(1));
}

#[test]
fn seeds_with_shards_keep_every_promise() {
    (0..200).into_par_iter().for_each(|seed| {
        run_shard_scenario(seed).unwrap_or_else(|violation| panic!("seed={seed} {violation}"));
    });
}

#[test]
fn seeds_with_failure_domains_commit_no_membership_that_depends_on_one() {
    let count_joint_configurations = |seed| {
        let statistics = run_domain_scenario(seed).unwrap_or_else(|violation| panic!("seed={seed} {violation}"));
        statistics.counters["simulation.joint_configurations"]
    };
    assert!((0..200).into_par_iter().map(count_joint_configurations).sum::<u64>() > 1000);
}

#[test]
fn one_seed_gives_one_trace() {
    let run_seeds = || (0..40).map(run_seed).collect::<Result<Vec<_>, _>>().unwrap();
    let (first, second) = (run_seeds(), thread::spawn(run_seeds).join().unwrap());
    assert_eq!(first, second);
    assert_ne!(first[0].trace_hash, first[1].trace_hash);
}

#[test]
fn large_cluster_keeps_every_promise_and_idles_cheaply() {
    let statistics = run_scale_scenario(1, 50).unwrap();
    assert!(statistics.counters["scale.timelines"] >= 6000);
}
