//! The contention benchmark at a small scale. Only its verification is asserted, not its figures.

use vatline_bench::contention::{Options, Report, ShapeName, run_benchmark};
use vatline_simulator::{
    application::ApplicationCluster,
    cluster::{ClusterOptions, ProcessorCosts},
};

/// Returns the report and the hash of the trace.
fn run_seed(seed: u64) -> (Report, u64) {
    let assignments = ["rate=100", "accounts_per_vat=20"].map(String::from).into();
    let options = Options { shape: None, assignments, duration: 3, no_burst: true };
    let mut runner =
        ApplicationCluster::new(seed, ClusterOptions::new(5)).with_processors(ProcessorCosts::SMALL_MACHINE);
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

/// The serial number advances during each fetch of the entry that it selects. That must not cause another fetch.
#[test]
fn calls_of_a_hot_target_with_serial_numbers_as_keys_stay_in_the_stream() {
    let assignments =
        ["rate=800", "accounts_per_vat=100", "timeline_count=2", "is_target_hot=true", "serial_use=map_key"];
    let assignments = assignments.map(String::from).into();
    let options = Options { shape: Some(ShapeName::Plain), assignments, duration: 3, no_burst: true };
    let mut runner = ApplicationCluster::new(1, ClusterOptions::new(9)).with_processors(ProcessorCosts::SMALL_MACHINE);
    let report = run_benchmark(&mut runner, 1, &options).unwrap();
    assert_eq!(report.violation_count, 0, "{report}");
    let (mut streamed_count, mut background_count) = (0, 0);
    for node_report in runner.cluster.list_nodes().filter_map(|node| runner.cluster.get_report(node)) {
        streamed_count += node_report.transactions.batch_members_total;
        background_count += node_report.transactions.background_executions_total;
    }
    assert!(
        streamed_count >= 2200 && background_count == 0,
        "streamed_count={streamed_count} of about 2,400 calls, background_count={background_count}"
    );
}

/// Runs `shape` with few rows on 5 slow nodes. Without `burst_assignments`, it has only the steady load.
fn run_ledger(seed: u64, shape: ShapeName, burst_assignments: &[&str]) -> Report {
    let assignments = ["rate=60", "row_count=2000", "query_rate=10"].iter().chain(burst_assignments);
    let assignments = assignments.map(|&assignment| assignment.into()).collect();
    let options = Options { shape: Some(shape), assignments, duration: 3, no_burst: burst_assignments.is_empty() };
    let costs = ProcessorCosts::for_large_machine(50);
    let mut runner = ApplicationCluster::new(seed, ClusterOptions::new(5)).with_processors(costs);
    let report = run_benchmark(&mut runner, seed, &options).unwrap();
    assert!(report.violation_count == 0 && report.steady.committed_per_second > 0.0, "{report}");
    report
}

#[test]
fn ledgers_have_no_violations_with_queries_and_a_leader_fault_in_their_burst() {
    let runs = [
        (ShapeName::Tpcc, "leader_fault=kill"),
        (ShapeName::Transfers, "leader_fault=pause"),
        (ShapeName::SeatSale, "leader_fault=pause"),
        (ShapeName::ItemSale, "leader_fault=kill"),
    ];
    vatline_simulator::measure_seeds(0..4, |seed| {
        let (shape, fault) = runs[seed as usize];
        run_ledger(seed, shape, &[fault]);
    });
}

/// Each commit changes which item the next call needs.
#[test]
fn sale_of_the_next_free_object_commits_with_few_attempts_from_a_cold_start() {
    for report in vatline_simulator::measure_seeds(1..4, |seed| run_ledger(seed, ShapeName::ItemSale, &[])) {
        assert!(report.steady.committed_per_second > 45.0 && report.steady.attempts_per_commit < 2.5, "{report}");
    }
}
