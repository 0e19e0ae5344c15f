//! Fault tests on real processes.
//!
//! The cluster is a black box: this crate uses only the `vatline` binary, the HTTP API and the Rust client. A run
//! records a [`History`] while faults occur, and [`check_history`] judges it afterwards, one check per promise.

mod checks;
mod history;
mod load;
mod nemesis;
mod operator;
mod ports;
mod report;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use checks::{Verdict, check_history, check_strict_availability};
pub use history::{Fault, History, Role};
pub use load::{HttpClient, LoadOptions, list_nodes_with_role};
pub use nemesis::FaultKind;
pub use ports::reserve_ports;
pub use report::format_report;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    load::{Load, create_client, follow_record},
    nemesis::{LocalCluster, Nemesis},
    operator::Operator,
};

/// The load runs without a fault for this long before and after each one.
const QUIET_DURATION: Duration = Duration::from_secs(1);
/// During an outage, each waiting HTTP request has a connection.
const FILE_DESCRIPTOR_COUNT: u64 = 10_000;

#[derive(Clone, Debug, clap::Args)]
pub struct LocalOptions {
    #[arg(long = "nodes", default_value_t = 7, value_parser = clap::value_parser!(u16).range(5..100))]
    pub node_count: u16,
    /// The first port. Each node takes three, and an added node the next two [default: free ports].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1024..65_000))]
    pub base_port: Option<u16>,
    /// Consecutive starts of nodes take their shard counts from this list in rotation [default: that of `vatline node`].
    #[arg(long = "shards", value_name = "COUNTS", value_delimiter = ',')]
    pub shard_counts: Vec<u8>,
}

/// Starts a cluster in `cluster_directory`, and injects each of `faults` in order under load.
pub async fn run_local_test(
    binary: PathBuf,
    cluster_directory: &Path,
    local: LocalOptions,
    options: LoadOptions,
    faults: &[FaultKind],
) -> anyhow::Result<History> {
    reserve_file_descriptors()?;
    let operator = Arc::new(Operator::new(binary, cluster_directory.to_owned()).with_shard_counts(local.shard_counts));
    let mut cluster = LocalCluster::start(operator.clone(), local.node_count, local.base_port, faults).await?;
    let mut history = record_history(operator, options, async |nemesis, history| {
        for &kind in faults {
            sleep(QUIET_DURATION).await;
            let (fault, result) = nemesis.run_fault(kind, Some(&mut cluster)).await;
            let is_repaired = fault.repair.is_some();
            history.faults.push(fault);
            history.incidents.extend(result.err().map(|error| format!("{error:#}")));
            if !is_repaired {
                break;
            }
        }
        sleep(QUIET_DURATION).await;
    })
    .await?;
    cluster.undo_faults()?;
    history.incidents.append(&mut cluster.crashes);
    Ok(history)
}

/// Runs the load for `duration` on an existing cluster, into which something else injects faults. Meanwhile it repeats
/// `faults`, one every `fault_interval`. These may fail, since the cluster can be unavailable at any time.
pub async fn run_external_test(
    binary: PathBuf,
    cluster_directory: &Path,
    options: LoadOptions,
    duration: Duration,
    faults: &[FaultKind],
    fault_interval: Duration,
) -> anyhow::Result<History> {
    reserve_file_descriptors()?;
    let operator = Arc::new(Operator::new(binary, cluster_directory.to_owned()));
    record_history(operator, options, async |nemesis, history| {
        let deadline = Instant::now() + duration;
        for &kind in faults.iter().cycle().take_while(|_| Instant::now() + fault_interval < deadline) {
            sleep(fault_interval).await;
            let (mut fault, result) = nemesis.run_fault(kind, None).await;
            fault.detail += &result.err().map(|error| format!(", failed: {error:#}")).unwrap_or_default();
            history.faults.push(fault);
        }
        tokio::time::sleep_until(deadline.max(Instant::now() + QUIET_DURATION)).await;
    })
    .await
}

/// Runs the load while `inject_faults` runs.
async fn record_history(
    operator: Arc<Operator>,
    options: LoadOptions,
    inject_faults: impl AsyncFnOnce(&mut Nemesis, &mut History),
) -> anyhow::Result<History> {
    let seed = options.seed;
    let load = Arc::new(Load::set_up(operator, options).await?);
    eprintln!(
        "The accounts are in timelines={:?}; the first and the last have the hot objects.",
        load.list_timelines()
    );
    let (stop, is_stopped) = watch::channel(false);
    let operations = tokio::spawn(load.clone().run_operations(is_stopped.clone()));
    let watchers = load.start_watchers()?;
    let (set_idle, is_idle) = watch::channel(false);
    let follower = tokio::spawn(follow_record(create_client(&load.operator)?, is_idle));
    let mut history = History::default();
    let run_nemesis = async {
        inject_faults(&mut Nemesis::new(&load, seed), &mut history).await;
        stop.send_replace(true);
    };
    let (turn_samples, metric_samples, effects, scenario_runs, ()) = tokio::join!(
        load.observe_turns(is_stopped.clone()),
        load.observe_metrics(is_stopped.clone()),
        load.run_effects(is_stopped.clone()),
        load.run_scenarios(is_stopped),
        run_nemesis
    );
    (history.turn_samples, history.metric_samples) = (turn_samples, metric_samples);
    history.effect_failure = effects.err().map(|error| format!("{error:#}"));
    history.operations = operations.await??;
    let followed_turns = async {
        set_idle.send_replace(true);
        follower.await?
    };
    load.record_final_state(&mut history, scenario_runs, followed_turns).await;
    watchers.finish(&mut history).await;
    Ok(history)
}

/// Raises the limit and grows the table now. Linux blocks every thread that opens a socket while it grows the table,
/// which can take seconds on a busy machine and would stall the proxies.
fn reserve_file_descriptors() -> std::io::Result<()> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let count = maximum.map_or(FILE_DESCRIPTOR_COUNT, |maximum| maximum.min(FILE_DESCRIPTOR_COUNT));
    setrlimit(Resource::Nofile, Rlimit { current: current.map(|current| current.max(count)), maximum })?;
    // This fails only if the descriptor is in use, and then the table is large enough.
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1).ok();
    Ok(())
}
