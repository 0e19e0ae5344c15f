//! `vatline bench`: verified benchmarks against a running cluster.

use std::{fmt::Display, path::PathBuf};

use anyhow::ensure;
use serde::Serialize;
use vatline_bench::{LoadOptions, Report, furlong, hot_object, width};

use crate::{
    options::ClusterOptions,
    output::{print_json, print_line},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the Furlong marketplace: one-timeline writes, and purchases over 2 to 5 timelines with a hot catalog.
    Furlong(Arguments<furlong::Options>),
    /// Commit cross-timeline transactions through one plain object. Needs a cluster without another application.
    HotObject(Arguments<hot_object::Options>),
    /// Time HTTP, queries, messages, large values, wide transactions, bulk creation and deploys. It can share a cluster
    /// with hot-object.
    Width(Arguments<width::Options>),
}

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    options: Options,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Furlong(Arguments { cluster, options }) => {
            let report = furlong::run(&cluster.load_client_config()?, &options)?;
            report.map_or(Ok(()), |report| finish_load(&cluster, &options.load, "furlong.svg", &report))
        }
        Command::HotObject(Arguments { cluster, options }) => {
            let report = hot_object::run(&cluster.load_client_config()?, &options)?;
            finish_load(&cluster, &options.load, "hot-object.svg", &report)
        }
        Command::Width(Arguments { cluster, options }) => {
            let config = cluster.load_client_config()?;
            let manifest = vatline_server::ClusterDirectory::open(&cluster.directory)?.read_manifest()?;
            let addresses = manifest.nodes.iter().map(|node| node.http_address.to_string());
            let report = width::run(&config, &addresses.collect::<Vec<_>>(), &options)?;
            print_report(&cluster, &report, report.violation_count)
        }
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
