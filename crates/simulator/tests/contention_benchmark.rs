//! The contention benchmark at a small scale. Only its verification is asserted, not its figures.

use vatline_bench::contention::{Options, Report, run_benchmark};
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions};

/// Returns the report and the hash of the trace.
fn run_seed(seed: u64) -> (Report, u64) {
    let assignments = ["rate=100", "accounts_per_vat=20"].map(String::from).into();
    let options = Options { shape: None, assignments, duration: 3, no_burst: true };
    let mut runner = ApplicationCluster::new(seed, ClusterOptions::new(5)).with_processors();
    (run_benchmark(&mut runner, seed, &options).unwrap(), runner.cluster.get_trace_hash())
}

#[test]
fn drawn_shapes_have_no_violations() {
    for seed in 1..=5 {
        let (report, _) = run_seed(seed);
        assert!(report.violation_count == 0 && report.steady.committed_per_second > 0.0, "{report}");
    }
}

#[test]
fn a_seed_gives_one_trace_on_the_script_engine() {
    assert_eq!(run_seed(5).1, run_seed(5).1);
}
