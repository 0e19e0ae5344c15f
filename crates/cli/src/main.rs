//! The `vatline` binary. Each subcommand has one file in [`commands`].

#[cfg(target_os = "linux")]
mod affinity;
mod allocator;
mod commands;
mod heap;
mod json_tree;
mod local_cluster;
#[cfg(test)]
mod manual_tests;
mod options;
mod output;
mod progress;
mod revocations;
mod syntax;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use vatline_value::redact_tokens;

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// Persistent objects with transactions across machines.
#[derive(Parser)]
#[command(name = "vatline", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write a small application with a test.
    Init(commands::init::Arguments),
    /// Serve an application on one embedded node, and redeploy it on save.
    Dev(commands::dev::Arguments),
    /// Run an application's tests on an in-process cluster.
    Test(commands::test::Arguments),
    /// Start and stop a cluster on this machine, or write the configuration for other hosts.
    #[command(subcommand)]
    Cluster(commands::cluster::Command),
    /// Run one node in the foreground.
    Node(commands::node::Arguments),
    /// Compile an application and install it on a cluster.
    Deploy(commands::deploy::Arguments),
    /// Show, pause or resume the upgrade of the stored objects after a deploy.
    #[command(subcommand)]
    Migration(commands::migration::Command),
    /// Run a method as one transaction.
    Call(commands::request::CallArguments),
    /// Run a method without writes, on one consistent snapshot.
    Query(commands::request::QueryArguments),
    /// Print the result of a query, and a line for each later result.
    Watch(commands::request::WatchArguments),
    /// Ask whether a call committed. A call that has not arrived is aborted.
    Outcome(commands::request::OutcomeArguments),
    /// Pass the rows of a JSON Lines or CSV file to a method, each once.
    Import(commands::import::Arguments),
    /// Call a method once on each object of a class.
    #[command(subcommand)]
    Job(commands::job::Command),
    /// Show the class and the fields of an object.
    Inspect(commands::inspect::Arguments),
    /// Show past transactions, by the id of their call or by object and time.
    Record(commands::record::Arguments),
    /// Show the timeline of an object, and its replicas.
    Locate(commands::locate::Arguments),
    /// Show the health of the nodes and the timelines.
    Status(commands::status::Arguments),
    /// Show the application's console output.
    Logs(commands::logs::Arguments),
    /// Observe or move a timeline.
    #[command(subcommand)]
    Timeline(commands::timeline::Command),
    /// List, retry or discard the messages whose handlers failed.
    #[command(subcommand)]
    DeadLetters(commands::dead_letters::Command),
    /// Write one consistent snapshot of a running cluster to a directory or to S3.
    Backup(commands::backup::Arguments),
    /// Create a cluster of any size from a backup.
    Restore(commands::restore::Arguments),
    /// Set up the turn archive.
    #[command(subcommand)]
    Archive(commands::archive::Command),
    /// Replace a token, the cluster key, the certificates or the operator's credential, without downtime.
    #[command(subcommand)]
    Rotate(commands::rotate::Command),
    /// Show or finalize a rolling upgrade of the nodes' binary.
    #[command(subcommand)]
    Upgrade(commands::upgrade::Command),
    /// Measure a cluster under load, and verify every answer.
    #[command(subcommand)]
    Bench(commands::bench::Command),
    /// Print a completion script for a shell.
    Completions(commands::completions::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => commands::init::run(arguments),
        Command::Dev(arguments) => block_on(commands::dev::run(arguments)),
        Command::Test(arguments) => commands::test::run(arguments),
        Command::Cluster(command) => block_on(commands::cluster::run(command)),
        Command::Node(arguments) => commands::node::run(arguments),
        Command::Deploy(arguments) => block_on(commands::deploy::run(arguments)),
        Command::Migration(command) => block_on(commands::migration::run(command)),
        Command::Call(arguments) => block_on(commands::request::run_call(arguments)),
        Command::Query(arguments) => block_on(commands::request::run_query(arguments)),
        Command::Watch(arguments) => block_on(commands::request::run_watch(arguments)),
        Command::Outcome(arguments) => block_on(commands::request::run_outcome(arguments)),
        Command::Import(arguments) => block_on(commands::import::run(arguments)),
        Command::Job(command) => block_on(commands::job::run(command)),
        Command::Inspect(arguments) => block_on(commands::inspect::run(arguments)),
        Command::Record(arguments) => block_on(commands::record::run(arguments)),
        Command::Locate(arguments) => block_on(commands::locate::run(arguments)),
        Command::Status(arguments) => block_on(commands::status::run(arguments)),
        Command::Logs(arguments) => block_on(commands::logs::run(arguments)),
        Command::Timeline(command) => block_on(commands::timeline::run(command)),
        Command::DeadLetters(command) => block_on(commands::dead_letters::run(command)),
        Command::Backup(arguments) => block_on(commands::backup::run(arguments)),
        Command::Restore(arguments) => block_on(commands::restore::run(arguments)),
        Command::Archive(command) => block_on(commands::archive::run(command)),
        Command::Rotate(command) => block_on(commands::rotate::run(command)),
        Command::Upgrade(command) => block_on(commands::upgrade::run(command)),
        Command::Bench(command) => commands::bench::run(command),
        Command::Completions(arguments) => commands::completions::run(arguments),
    }
}

/// Runs an asynchronous command on the calling thread.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

/// Like [`Parser::parse`], except that an error does not repeat a token.
fn parse_arguments() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|error| {
        let message = redact_tokens(&error.to_string());
        if message == error.to_string() {
            error.exit();
        }
        eprint!("{message}");
        std::process::exit(error.exit_code())
    })
}

fn main() -> ExitCode {
    vatline_server::raise_file_descriptor_limit();
    vatline_server::experiment::start_switch_reader(affinity::create_experiment());
    match run_command(parse_arguments().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed_output(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", redact_tokens(format!("{error:#}").trim_end()));
            ExitCode::FAILURE
        }
    }
}
