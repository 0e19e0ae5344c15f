//! The `vatline` binary. Each subcommand has one file in [`commands`].

mod commands;
mod options;
mod output;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Persistent objects with transactions across machines.
#[derive(Parser)]
#[command(name = "vatline", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print a completion script for a shell.
    Completions(commands::completions::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Completions(arguments) => commands::completions::run(arguments),
    }
}

/// Runs an asynchronous command on the calling thread.
#[allow(dead_code)]
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed_output(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
