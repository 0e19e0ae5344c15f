//! Runs every fault of `vatline-faults` once against this package's binary.

use std::fs;

use vatline_faults::{
    FaultKind, FaultKind::*, LoadOptions, LocalOptions, check_history, format_report, run_local_test,
};

const LOAD: LoadOptions = LoadOptions {
    rate: 400,
    hot_rate: 0,
    vat_count: 8,
    accounts_per_vat: 4,
    max_call_accounts: 32,
    scenario_worker_count: 0,
    comparison_worker_count: 0,
    watcher_count: 0,
    effect_worker_count: 0,
    seed: 0,
};
const HOT_LOAD: LoadOptions = LoadOptions { rate: 100, hot_rate: 400, accounts_per_vat: 16, ..LOAD };

async fn assert_promises_hold(faults: &[FaultKind]) {
    assert_promises_hold_with(7, LoadOptions { watcher_count: 6, effect_worker_count: 2, ..LOAD }, faults).await;
}

async fn assert_promises_hold_with(node_count: u16, load: LoadOptions, faults: &[FaultKind]) {
    assert_promises_hold_on(LocalOptions { node_count, base_port: None, shard_counts: Vec::new() }, load, faults).await;
}

/// A failed run leaves its history and the nodes' logs.
async fn assert_promises_hold_on(local: LocalOptions, load: LoadOptions, faults: &[FaultKind]) {
    let directory = tempfile::tempdir().unwrap().keep();
    let cluster_directory = directory.join("cluster");
    let run = run_local_test(env!("CARGO_BIN_EXE_vatline").into(), &cluster_directory, local, load, faults);
    let history = run.await.unwrap();
    history.save(&directory.join("history.json")).unwrap();
    let verdicts = check_history(&history);
    println!("{}", format_report(&history, &verdicts));
    assert!(verdicts.iter().all(|verdict| verdict.violations.is_empty()), "see {}", directory.display());
    fs::remove_dir_all(directory).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_process_faults() {
    assert_promises_hold(&[KillLeader, PauseLeader, KillAll, LoseMajority, LoseDirectory, Overload]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_cluster_management() {
    assert_promises_hold(&[RollingRestart, Deploy, Backup, LoseNode, AddAndDrain, Move]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "the proxies identify nodes through /proc")]
async fn promises_hold_under_network_faults() {
    assert_promises_hold(&[IsolateLeader, CutLeaderOutput, CutLeaderInput, CutOneLink, SplitCluster, Mixed]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_a_backfill_is_interrupted() {
    assert_promises_hold_with(5, LOAD, &[InterruptedDeploy]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_disk_faults() {
    assert_promises_hold(&[EmptyDisk, OldDisk, RolledBackDisk, DamagedDisk, MissingDisks]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_with_two_old_copies() {
    assert_promises_hold(&[TwoOldCopies]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_without_any_one_role_of_a_stream() {
    assert_promises_hold_with(7, HOT_LOAD, &[LoseMirrors, LoseDirectory, LoseSequencer, LoseHotBranch]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(target_os = "linux"), ignore = "the proxies identify nodes through /proc")]
async fn promises_hold_while_a_stream_is_interrupted() {
    let faults = [KillMirror, PauseMirror, KillSequencerAndWitness, IsolateHotGroup, KillAll, Deploy, Backup];
    assert_promises_hold_with(7, HOT_LOAD, &faults).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_in_scenarios_and_through_a_rotation() {
    let load = LoadOptions { rate: 100, scenario_worker_count: 1, ..LOAD };
    assert_promises_hold_with(5, load, &[KillLeader, Rotate, PauseLeader, Deploy, KillAll, EmptyDisk, Move]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_failure_follows_from_part_of_a_transaction() {
    let load = LoadOptions { rate: 100, comparison_worker_count: 2, ..LOAD };
    assert_promises_hold_with(5, load, &[KillLeader, PauseLeader, Move]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(debug_assertions), ignore = "the binary has no test release")]
async fn promises_hold_through_an_upgrade_and_its_rollback() {
    let faults = [Upgrade, KillLeader, Move, Upgrade, Deploy, Downgrade, Upgrade, FinalizeUpgrade, EmptyDisk];
    assert_promises_hold_with(5, LOAD, &faults).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_while_restarts_change_the_shard_counts() {
    let local = LocalOptions { node_count: 5, base_port: None, shard_counts: vec![3, 2, 1] };
    assert_promises_hold_on(local, LOAD, &[KillLeader, KillAll, Backup]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_with_idle_vats_on_shards() {
    let local = LocalOptions { node_count: 5, base_port: None, shard_counts: vec![3, 2] };
    assert_promises_hold_on(local, LOAD, &[KillNodeWhileIdle, KillAllWhileIdle, Backup]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recoveries_to_random_times_match_the_history() {
    let load = LoadOptions { effect_worker_count: 1, ..LOAD };
    assert_promises_hold_with(5, load, &[Recover, KillLeader, Recover, Move, Deploy, Recover]).await;
}
