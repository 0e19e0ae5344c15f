//! `vatline bench`: verified benchmarks against a running cluster.

use std::{fmt::Display, path::PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;
use vatline_bench::{
    LoadOptions, Report, calls, cold_reads, contention, furlong, hot_object, idle_vats, long_timeline, width,
};
use vatline_client::ClientConfig;
use vatline_model::NodeId;
use vatline_server::ClusterDirectory;

use crate::{
    local_cluster::LocalCluster,
    options::ClusterOptions,
    output::{print_json, print_line},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the Furlong marketplace: one-timeline writes, and purchases over 2 to 5 timelines with a hot catalog.
    Furlong(Arguments<furlong::Options>),
    /// Commit cross-timeline transactions through one plain object. Needs a cluster without another application.
    HotObject(Arguments<hot_object::Options>),
    /// Send one-timeline calls of a chosen cost to some vats, beside quiet vats. It can share a cluster with hot-object.
    Calls(Arguments<calls::Options>),
    /// Create a vat for each of many users, and call a changing fraction of them. Needs a cluster without another application.
    IdleVats(Arguments<idle_vats::Options>),
    /// Read more documents than memory holds, beside unrelated calls. Needs a cluster without another application.
    ColdReads(Arguments<cold_reads::Options>),
    /// Run a contended application whose shape a seed draws, at a steady rate and in a burst. Needs a cluster without
    /// another application.
    Contention(Arguments<contention::ClientOptions>),
    /// Time HTTP, queries, messages, large values, wide transactions, bulk creation and deploys. It can share a cluster
    /// with hot-object.
    Width(Arguments<width::Options>),
    /// Compare restart time, move time, memory and disk use of one timeline at two ages. It restarts every node of two
    /// local clusters, which need at least 4 each. It can share them with hot-object.
    LongTimeline {
        #[command(flatten)]
        arguments: Arguments<long_timeline::Options>,
        /// The directory of a second cluster, for the short history.
        #[arg(long, value_name = "DIRECTORY")]
        baseline_cluster: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    options: Options,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    // A page fault or a purge in the generator would count as latency.
    crate::heap::start_heap_manager(usize::MAX)?;
    match command {
        Command::Furlong(Arguments { cluster, options }) => {
            let report = furlong::run(&cluster.load_client_config()?, &options)?;
            report.map_or(Ok(()), |report| finish_load(&cluster, &options.load, "furlong.svg", &report))
        }
        Command::HotObject(Arguments { cluster, options }) => {
            let report = hot_object::run(&cluster.load_client_config()?, &options)?;
            finish_load(&cluster, &options.load, "hot-object.svg", &report)
        }
        Command::Calls(Arguments { cluster, options }) => {
            let report = calls::run(&cluster.load_client_config()?, &options)?;
            finish_load(&cluster, &options.load, "calls.svg", &report)
        }
        Command::IdleVats(Arguments { cluster, options }) => {
            let report = idle_vats::run(&cluster.load_client_config()?, &options)?;
            finish_load(&cluster, &options.load, "idle-vats.svg", &report)
        }
        Command::ColdReads(Arguments { cluster, options }) => {
            let report = cold_reads::run(&cluster.load_client_config()?, &options)?;
            finish_load(&cluster, &options.load, "cold-reads.svg", &report)
        }
        Command::Contention(Arguments { cluster, options }) => {
            let report = contention::run_on_cluster(&cluster.load_client_config()?, &options)?;
            print_report(&cluster, &report, report.violation_count)
        }
        Command::LongTimeline { arguments: Arguments { cluster, options }, baseline_cluster } => {
            let baseline = LocalNodes::open(ClusterOptions { directory: baseline_cluster, ..cluster.clone() })?;
            let long = LocalNodes::open(cluster.clone())?;
            ensure!(
                baseline.directory.path().canonicalize()? != long.directory.path().canonicalize()?,
                "--baseline-cluster and --cluster must name different clusters"
            );
            let report = long_timeline::run(&baseline, &long, &options)?;
            print_report(&cluster, &report, report.violation_count)
        }
        Command::Width(Arguments { cluster, options }) => {
            let config = cluster.load_client_config()?;
            let manifest = ClusterDirectory::open(&cluster.directory)?.read_manifest()?;
            let addresses = manifest.nodes.iter().map(|node| node.http_address.to_string());
            let report = width::run(&config, &addresses.collect::<Vec<_>>(), &options)?;
            print_report(&cluster, &report, report.violation_count)
        }
    }
}

struct LocalNodes {
    directory: ClusterDirectory,
    options: ClusterOptions,
}

impl LocalNodes {
    fn open(options: ClusterOptions) -> anyhow::Result<Self> {
        Ok(Self { directory: ClusterDirectory::open(&options.directory)?, options })
    }
}

impl long_timeline::NodeControl for LocalNodes {
    fn load_client_config(&self) -> anyhow::Result<ClientConfig> {
        self.options.load_client_config()
    }

    async fn stop_nodes(&self) -> anyhow::Result<()> {
        LocalCluster::new(self.directory.clone()).stop_nodes(None).await.map(drop)
    }

    async fn start_nodes(&self) -> anyhow::Result<()> {
        LocalCluster::new(self.directory.clone()).start_nodes(None).await
    }

    fn measure_disk_bytes(&self, node: NodeId) -> anyhow::Result<u64> {
        let listed = self.directory.read_manifest()?.nodes.into_iter().find(|listed| listed.id == node);
        let path = listed.with_context(|| format!("cluster.json has no node_id={node}"))?.data_directory;
        ensure!(path.is_dir(), "data_directory={} of node_id={node} is not on this machine", path.display());
        // The node deletes files during the walk.
        let entries = walkdir::WalkDir::new(path).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        Ok(entries.map(|metadata| metadata.len()).sum())
    }
}

fn finish_load(cluster: &ClusterOptions, load: &LoadOptions, plot_name: &str, report: &Report) -> anyhow::Result<()> {
    let plot_path: PathBuf = load.plot.clone().unwrap_or_else(|| cluster.directory.join(plot_name));
    // A plot that cannot be written must not lose the report.
    match report.write_plot(&plot_path) {
        Ok(()) => eprintln!("Plot: {}", plot_path.display()),
        Err(error) => eprintln!("warning: {error:#}"),
    }
    print_report(cluster, report, report.violation_count)
}

fn print_report(
    cluster: &ClusterOptions,
    report: &(impl Display + Serialize),
    violation_count: u64,
) -> anyhow::Result<()> {
    let printed = if cluster.is_json { print_json(report) } else { print_line(report) };
    ensure!(violation_count == 0, "verification failed: violation_count={violation_count}");
    printed
}
