//! The `vatline-faults` command.

use std::{fs, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Context;
use clap::{Parser, ValueEnum};
use vatline_faults::{
    Fault, FaultKind, History, HttpClient, LoadOptions, LocalOptions, Role, check_history, check_strict_availability,
    format_report, list_nodes_with_role, run_external_test, run_local_test,
};

/// Tests a Vatline cluster under faults. The exit status is 1 if a promise was broken.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Also check availability without its allowances for saturated CPUs.
    #[arg(long = "strict", global = true)]
    is_strict: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster on this machine, inject faults under load, and check the history.
    Local {
        #[command(flatten)]
        run: RunOptions,
        #[command(flatten)]
        local: LocalOptions,
        /// The faults, in order [default: all that the load allows].
        #[arg(long, value_delimiter = ',')]
        faults: Vec<FaultKind>,
        /// How often the list of faults is run.
        #[arg(long = "rounds", default_value_t = 1)]
        round_count: usize,
    },
    /// Run the load on a new cluster while you inject faults, and check the history. It deploys its own application.
    Load {
        #[command(flatten)]
        run: RunOptions,
        /// In seconds. End your faults before it has passed.
        #[arg(long, default_value_t = 60)]
        duration: u64,
        /// What the load does itself, in rotation: any of move, deploy, backup, rotate and overload.
        #[arg(long, value_delimiter = ',')]
        faults: Vec<FaultKind>,
        /// The seconds before each of those.
        #[arg(long, default_value_t = 30)]
        fault_interval: u64,
    },
    /// Check a recorded history.
    Check {
        history: PathBuf,
        /// A JSON list of the faults that you injected: {"name", "start", "end", "lost_timelines", "is_clock_step",
        /// "target_ms", "nodes", "role"}. Times are microseconds since 1970.
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
    },
    /// Print the nodes that have a role now, one per line, so that your faults can hit them.
    ListNodes {
        role: Role,
        #[arg(long, value_name = "DIRECTORY")]
        cluster: PathBuf,
    },
}

#[derive(clap::Args)]
struct RunOptions {
    /// The binary under test.
    #[arg(long, value_name = "FILE", default_value = "vatline")]
    binary: PathBuf,
    /// The cluster directory. `local` creates it, and leaves the nodes' logs and data there.
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// Where the history is written [default: history.json in the cluster directory].
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
}

impl RunOptions {
    fn save_history(&self, history: History) -> anyhow::Result<History> {
        history.save(self.history.as_ref().unwrap_or(&self.cluster.join("history.json"))).map(|()| history)
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<ExitCode> {
    let Arguments { command, is_strict } = Arguments::parse();
    let history = match command {
        Command::Local { run, local, faults, round_count } => {
            let mut all_faults = FaultKind::value_variants().to_vec();
            all_faults.retain(|kind| kind.is_possible(local.node_count, run.load.hot_rate));
            all_faults.retain(|kind| !kind.needs_test_release() && !kind.needs_idle_vats());
            let faults = if faults.is_empty() { all_faults } else { faults }.repeat(round_count);
            run.save_history(run_local_test(run.binary.clone(), &run.cluster, local, run.load.clone(), &faults).await?)?
        }
        Command::Load { run, duration, faults, fault_interval } => {
            let [duration, interval] = [duration, fault_interval].map(Duration::from_secs);
            let test =
                run_external_test(run.binary.clone(), &run.cluster, run.load.clone(), duration, &faults, interval);
            let mut history = run.save_history(test.await?)?;
            // Only `check` learns of the faults from outside, which may explain a failure during a move or a deploy.
            history.faults.iter_mut().for_each(|fault| fault.is_planned = false);
            history
        }
        Command::Check { history, faults } => {
            let mut history = History::load(&history)?;
            if let Some(path) = faults {
                let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                let faults = serde_json::from_slice::<Vec<Fault>>(&bytes);
                history.faults.extend(faults.with_context(|| format!("{} is not a list of faults", path.display()))?);
                history.faults.sort_by_key(|fault| fault.start);
            }
            history
        }
        Command::ListNodes { role, cluster } => {
            list_nodes_with_role(&HttpClient::new(&cluster)?, role).await?.iter().for_each(|node| println!("{node}"));
            return Ok(ExitCode::SUCCESS);
        }
    };
    let mut verdicts = check_history(&history);
    verdicts.extend(is_strict.then(|| check_strict_availability(&history)));
    println!("{}", format_report(&history, &verdicts));
    Ok(if verdicts.iter().all(|verdict| verdict.violations.is_empty()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
