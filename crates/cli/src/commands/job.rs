//! `vatline job`.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde_json::json;
use vatline_client::{CallKind, CallOptions, Client, ErrorCode, Value, format_token, parse_transaction_id};
use vatline_model::Token;

use super::{keyed_calls::KeyedCalls, request::parse_arguments};
use crate::{
    options::{ClusterOptions, explain_error},
    output::{print_json, print_line},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLLS_PER_REPORT: u64 = 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a job, and print its token.
    Run {
        /// The objects of its subclasses are included.
        #[arg(value_name = "CLASS")]
        class_name: String,
        method: String,
        /// Written like the arguments of `call`.
        #[arg(value_name = "ARGUMENT", allow_negative_numbers = true)]
        arguments: Vec<String>,
        /// The maximum number of calls per second. The default is 10,000.
        #[arg(long, value_name = "RATE")]
        max_per_second: Option<f64>,
        /// An idempotency key: a repeat with the same key returns the first job.
        #[arg(long)]
        id: Option<String>,
        #[command(flatten)]
        options: ReportOptions,
    },
    /// Show the progress of a job.
    Status(JobArguments),
    /// Stop a job after the batches that have started.
    Cancel(JobArguments),
}

#[derive(clap::Args)]
pub struct JobArguments {
    /// The token of the job, or @FILE.
    #[arg(value_name = "TOKEN")]
    job: String,
    #[command(flatten)]
    options: ReportOptions,
}

#[derive(clap::Args)]
pub struct ReportOptions {
    /// Wait for the end of the job. `run` and `status` then fail unless every call has succeeded.
    #[arg(long = "wait")]
    should_wait: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Progress {
    status: String,
    succeeded_count: u64,
    failed_count: u64,
    awaited_vat_count: Option<u64>,
    error: Option<String>,
}

impl std::fmt::Display for Progress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {} succeeded, {} failed", self.status, self.succeeded_count, self.failed_count)?;
        self.awaited_vat_count.iter().try_for_each(|count| write!(formatter, ", waiting for {count} vat(s)"))?;
        self.error.iter().try_for_each(|error| write!(formatter, "; {error}"))
    }
}

/// A key is scoped to its reference, so after a replacement of the root's it would start the job again.
async fn check_key_scope(client: &Client, root: Token, id: &str) -> anyhow::Result<()> {
    let key_prefix = format!("job/{:.32}", blake3::hash(id.as_bytes()).to_hex().as_str());
    let calls = KeyedCalls { client: client.clone(), target: root, key_prefix, marker_method: "_job" };
    ensure!(
        calls.bind_to_reference().await?,
        "a job with id={id:?} was started before the root's reference was replaced; pass a new --id to start another"
    );
    Ok(())
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (client, job, options) = match &command {
        Command::Run { class_name, method, arguments, max_per_second, id, options } => {
            let (client, root) = (options.cluster.create_operator_client()?, options.cluster.resolve_target("root")?);
            let call = [
                ("className", class_name.as_str().into()),
                ("method", method.as_str().into()),
                ("args", Value::Array(parse_arguments(arguments)?)),
            ];
            let call = Value::Object(call.into_iter().map(|(name, value)| (name.into(), value)).collect());
            let arguments = [call, max_per_second.map_or(Value::Undefined, Value::from)];
            if let Some(id) = id {
                check_key_scope(&client, root, id).await?;
            }
            let id = id.as_deref().map(parse_transaction_id).transpose()?;
            let call_options = CallOptions { id, kind: CallKind::StartJob, timeout: None };
            let result = client.prepare_call(root, "startJob", &arguments, call_options)?.send_encoded().await;
            let result =
                result.map_err(explain_error)?.context("the job started earlier, and its token has expired")?;
            let job = Value::decode(&result)?.as_token().context("the cluster has returned no token")?;
            if !options.cluster.is_json {
                print_line(format_token(&job))?;
            }
            (client, job, options)
        }
        Command::Status(JobArguments { job, options }) | Command::Cancel(JobArguments { job, options }) => {
            (options.cluster.create_client()?, options.cluster.resolve_target(job)?, options)
        }
    };
    let is_cancellation = matches!(command, Command::Cancel(_));
    if is_cancellation {
        client.call(job, "cancelJob", &[]).await.map_err(explain_error)?;
    }
    let progress = read_progress(&client, job, options.should_wait).await?;
    let Progress { status, succeeded_count, failed_count, awaited_vat_count, error } = &progress;
    if options.cluster.is_json {
        let mut report = json!({
            "job": format_token(&job), "status": status, "succeeded_count": succeeded_count, "failed_count": failed_count,
        });
        awaited_vat_count.iter().for_each(|count| report["awaited_vat_count"] = json!(count));
        error.iter().for_each(|error| report["error"] = json!(error));
        print_json(&report)?;
    } else if matches!(command, Command::Run { .. }) {
        eprintln!("{progress}");
    } else {
        print_line(&progress)?;
    }
    if options.should_wait && !is_cancellation {
        ensure!(
            status != "failed",
            "a step of the job has failed: retry the dead letters of `vatline dead-letters list --filter=retryStep`, or cancel the job"
        );
        ensure!(status == "finished", "the job was cancelled");
        ensure!(*failed_count == 0, "the job has failed_count={failed_count}: see `vatline dead-letters list`");
    }
    Ok(())
}

/// With `should_wait`, it returns only the final progress, and outlasts the unavailability of the job's vat.
async fn read_progress(client: &Client, job: Token, should_wait: bool) -> anyhow::Result<Progress> {
    use ErrorCode::{Overloaded, TimelineUnavailable, Timeout};
    let mut poll_count = 0;
    loop {
        let report = match client.query(job, "getProgress", &[]).await {
            Err(error) if should_wait && matches!(error.code(), Overloaded | TimelineUnavailable | Timeout) => {
                error.to_string()
            }
            result => {
                let progress: Progress = serde_json::from_value(result.map_err(explain_error)?.to_json())?;
                if !should_wait || matches!(progress.status.as_str(), "finished" | "cancelled" | "failed") {
                    return Ok(progress);
                }
                progress.to_string()
            }
        };
        poll_count += 1;
        if poll_count % POLLS_PER_REPORT == 0 {
            eprintln!("{report}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
