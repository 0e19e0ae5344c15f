//! `vatline dev`: one embedded node that redeploys on save.

mod deploy;
mod engine;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, anyhow, ensure};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};
use vatline_model::NodeId;
use vatline_server::{
    ClusterDirectory, ConsoleLog, Server, ServerOptions,
    config::{AllowedOrigin, Config, LogLevel, LoggingConfig},
};

use self::{deploy::deploy_saved_code, engine::DevelopmentEngine};
use crate::{
    commands::{
        cluster::DEFAULT_BASE_PORT, deploy::build_application, logs::format_record, node::install_log_subscriber,
    },
    local_cluster::create_directory,
    options::{ClusterOptions, ROOT_TOKEN_FILE},
    output::print_line,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    /// The TypeScript module whose default export is the root class.
    #[arg(value_name = "APP.ts", default_value = "app.ts")]
    entry_path: PathBuf,
    /// The port of the binary protocol when the data directory is created. HTTP uses the next one.
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// Discard and repeat one in COUNT executions, as conflicts do in production. 0 turns this off.
    #[arg(long = "reexecute-every", value_name = "COUNT", default_value_t = 5)]
    reexecution_interval: u32,
    /// Confirm this change in every deploy, as `vatline deploy --accept-change` does. It can be repeated.
    #[arg(long = "accept-change", value_name = "NAME")]
    accepted_changes: Vec<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(
    Arguments { entry_path, base_port, reexecution_interval, accepted_changes, cluster }: Arguments,
) -> anyhow::Result<()> {
    ensure!(entry_path.is_file(), "{} is not a file; `vatline init` writes an application", entry_path.display());
    let directory = if ClusterDirectory::exists(&cluster.directory) {
        ClusterDirectory::open(&cluster.directory)?
    } else {
        create_directory(&cluster.directory, 1, base_port, None)?
    };
    let node_count = directory.read_manifest()?.nodes.len();
    ensure!(
        node_count == 1,
        "{} holds a cluster of {node_count} nodes, expected 1; use `vatline deploy`, or name another --cluster",
        cluster.directory.display()
    );
    let mut config = Config::load(&directory.get_config_path(NodeId(1)))?;
    // One engine counts the executions for `--reexecute-every`, and an idle node stays small.
    config.shard_count.get_or_insert(1);
    config.network.are_stacks_public = true;
    if config.http.allowed_origins.is_empty() {
        config.http.allowed_origins.push(AllowedOrigin::Any);
    }
    install_log_subscriber(LoggingConfig { level: LogLevel::Warn, ..config.logging });
    let http_address = config.http.address.clone();
    let options = ServerOptions {
        create_engine: Arc::new(move |lane, sink, _| {
            Box::new(DevelopmentEngine::new(lane, sink, reexecution_interval))
        }),
        ..ServerOptions::default()
    };
    let (mut interrupts, mut terminations) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let server = Server::start(config, options).context("cannot start the embedded node")?;
    eprintln!(
        "Serving the HTTP API and the console on http://{http_address}/\n\
         The root's token is in {}; try `vatline call root METHOD`.",
        cluster.directory.join(ROOT_TOKEN_FILE).display()
    );

    let handle = server.handle().clone();
    let mut exit = tokio::task::spawn_blocking(move || server.wait());
    let result = tokio::select! {
        result = &mut exit => return result?,
        result = print_console(handle.console()) => result,
        () = deploy_on_change(&cluster, &entry_path, &accepted_changes) => Ok(()),
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
    };
    handle.stop_immediately();
    exit.await?.and(result)
}

async fn print_console(console: &ConsoleLog) -> anyhow::Result<()> {
    let mut next_sequence = 0;
    loop {
        for record in console.read_records(next_sequence) {
            next_sequence = record.sequence + 1;
            print_line(format_record(&record))?;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Deploys whenever the sources compile to another result, or are saved after a failed deploy. It never returns.
async fn deploy_on_change(cluster: &ClusterOptions, entry_path: &Path, accepted_changes: &[String]) {
    let (mut previous_result, mut input_paths, mut has_deploy_failed) = (None, Vec::new(), false);
    loop {
        // The versions are read first, so that a save during the compilation is noticed.
        let (start_time, versions) = (Instant::now(), read_file_versions(&input_paths));
        let compilation = super::deploy::compile_with_warnings(entry_path);
        let has_same_inputs = input_paths == compilation.input_paths;
        input_paths = compilation.input_paths;
        let compiled = compilation.result.map_err(|error| error.to_string());
        if previous_result.as_ref() != Some(&compiled) {
            let deploy = async {
                let bundle = compiled.as_ref().map_err(|error| anyhow!("{error}"))?;
                // A rotation may have replaced the credential or the authority since the last deploy.
                let client = cluster.create_operator_client()?;
                deploy_saved_code(&client, build_application(bundle)?, accepted_changes, &cluster.directory).await
            };
            let result = deploy.await;
            has_deploy_failed = compiled.is_ok() && result.is_err();
            match result {
                Ok(reply) => {
                    eprintln!("Deployed version {} in {} ms.", reply.version, start_time.elapsed().as_millis())
                }
                Err(error) => eprintln!("error: {error:#}\nNothing was deployed. Waiting for a change."),
            }
        }
        // A failed compilation is repeated without a change, because the fix may be a file that does not exist yet.
        while compiled.is_ok() && read_file_versions(&input_paths) == versions {
            sleep(POLL_INTERVAL).await;
        }
        // With other inputs, `versions` was outdated, so the wait has ended without a save.
        previous_result = Some(compiled).filter(|_| !(has_deploy_failed && has_same_inputs));
        // An editor may truncate a file first and write it a moment later.
        sleep(POLL_INTERVAL).await;
    }
}

fn read_file_versions(paths: &[PathBuf]) -> Vec<Option<(SystemTime, u64)>> {
    let read_version = |path| fs::metadata(path).and_then(|file| Ok((file.modified()?, file.len()))).ok();
    paths.iter().map(read_version).collect()
}
