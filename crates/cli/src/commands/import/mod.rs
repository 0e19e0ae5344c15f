//! `vatline import`: passes the rows of a file to a method, each once.
//!
//! Its only state is the cluster's permanent outcomes. Each batch has an idempotency key. The halves of a batch, or the next attempt of
//! a single row, get keys of their own, and are sent only after it has aborted. So every run walks the same tree of calls, in which at most one
//! call with a given row commits.

mod rows;

use std::{
    cell::Cell,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures_util::{TryStreamExt, stream};
use indicatif::ProgressBar;
use serde_json::json;
use tokio::time::sleep;
use vatline_client::{CallOptions, Client, Error, ErrorCode, Failure, Token, TransactionId, Value};

use self::rows::{Format, Row, read_rows};
use super::request::Target;
use crate::output::{escape_control_characters, print_json, print_line};

/// How long one call is repeated before the command gives up.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// No class can have a public method with this name.
const MARKER_METHOD: &str = "_import";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Gets an array of rows, in one transaction.
    method: String,
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// The default follows from the file's extension.
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// Identifies the import among those to this token and method. A repeat continues it [default: the file's name].
    #[arg(long)]
    id: Option<String>,
    /// The rows in one call.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    batch_size: u32,
    /// The calls in progress. With 1, the rows arrive in order.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// Stop when the method has failed for more than this many rows.
    #[arg(long = "max-rejected", value_name = "COUNT", default_value_t = 100)]
    max_rejected_count: u64,
}

struct Importer {
    client: Client,
    target: Token,
    method: String,
    key_prefix: String,
    /// Counts the runs of this import from 1. Each gives a rejected row one more attempt.
    run_number: u64,
    rejected_count: Cell<u64>,
    max_rejected_count: u64,
    progress: ProgressBar,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, method, path, format, id, batch_size, concurrency, max_rejected_count } = arguments;
    let format = format.map_or_else(|| Format::from_extension(&path), Ok)?;
    let (mut hasher, mut row_count) = (blake3::Hasher::new(), 0);
    let check_row = |row: anyhow::Result<Row>| {
        let Row { row_number, value } = row?;
        hasher.update(&row_number.to_le_bytes()).update(&value.encode()?);
        row_count += 1;
        Ok(())
    };
    (read_rows(&path, format).and_then(|mut rows| rows.try_for_each(check_row)))
        .with_context(|| format!("cannot read {}, so nothing was imported", path.display()))?;

    let id = id.unwrap_or_else(|| path.file_name().unwrap_or_default().to_string_lossy().into_owned());
    let (client, token) = target.resolve()?;
    let mut importer = Importer {
        client,
        target: token,
        key_prefix: format!(
            "import/{:.32}",
            blake3::hash(json!([method, id]).to_string().as_bytes()).to_hex().as_str()
        ),
        method,
        run_number: 1,
        rejected_count: Cell::new(0),
        max_rejected_count,
        progress: ProgressBar::new(row_count),
    };
    ensure!(
        importer.store_marker("content", format!("{}/{batch_size}", hasher.finalize())).await?,
        "the import with id={id:?} began with other rows or another --batch-size, so nothing was imported. \
         Repeat it unchanged, or pass a new --id to import every row of this file"
    );
    while !importer.store_marker(&format!("run/{}", importer.run_number), format!("{:?}", Instant::now())).await? {
        importer.run_number += 1;
    }

    let batches = stream::iter(read_rows(&path, format)?).try_chunks(batch_size as usize).map_err(|error| error.1);
    let import_batch = async |rows: Vec<Row>| importer.import_rows(&rows).await;
    let result = batches.try_for_each_concurrent(usize::from(concurrency), &import_batch).await;
    importer.progress.finish_and_clear();
    result.context("the import is incomplete; repeat the command to continue it")?;

    let rejected_count = importer.rejected_count.get();
    let imported_count = row_count - rejected_count;
    if target.cluster.is_json {
        print_json(&json!({"id": id, "imported_count": imported_count, "rejected_count": rejected_count}))?;
    } else {
        print_line(format!("Imported {imported_count} of {row_count} rows."))?;
    }
    ensure!(
        rejected_count == 0,
        "rejected_count={rejected_count}; repeat the command to try those rows again, or import corrected ones from another file"
    );
    Ok(())
}

impl Importer {
    /// Returns false if `name` already has another value. An aborted call keeps the digest of its arguments, like any other.
    async fn store_marker(&self, name: &str, value: String) -> anyhow::Result<bool> {
        let failure = self.send_call(name, MARKER_METHOD, value.as_str().into()).await?;
        Ok(failure.is_none_or(|failure| failure.code != ErrorCode::IdReused))
    }

    async fn import_rows(&self, rows: &[Row]) -> anyhow::Result<()> {
        let (start_time, mut failure_count) = (Instant::now(), 0);
        for attempt in 0.. {
            let name = format!("{}+{}/{attempt}", rows[0].row_number, rows.len());
            let values = rows.iter().map(|row| row.value.clone()).collect();
            let Some(failure) = self.send_call(&name, &self.method, values).await? else { break };
            ensure!(failure.code != ErrorCode::IdReused, "the file has changed at row {}", rows[0].row_number);
            if rows.len() > 1 {
                let (first_half, second_half) = rows.split_at(rows.len() / 2);
                Box::pin(self.import_rows(first_half)).await?;
                return Box::pin(self.import_rows(second_half)).await;
            }
            if matches!(failure.code, ErrorCode::TimelineUnavailable | ErrorCode::Overloaded | ErrorCode::ErrorExpired)
            {
                ensure!(start_time.elapsed() < OUTAGE_TIMEOUT * self.run_number as u32, failure);
                sleep(RETRY_DELAY).await;
                continue;
            }
            failure_count += 1;
            if failure_count == self.run_number {
                self.reject_row(&rows[0], &failure)?;
                break;
            }
        }
        self.progress.inc(rows.len() as u64);
        Ok(())
    }

    fn reject_row(&self, row: &Row, failure: &Failure) -> anyhow::Result<()> {
        let message = escape_control_characters(&failure.to_string());
        self.progress.suspend(|| eprintln!("row {} is rejected: {message}", row.row_number));
        self.rejected_count.update(|count| count + 1);
        let max_count = self.max_rejected_count;
        ensure!(self.rejected_count.get() <= max_count, "the rejected rows exceed --max-rejected={max_count}");
        Ok(())
    }

    /// Repeats a call until it has committed, or else returns the reason why it never will.
    async fn send_call(&self, name: &str, method: &str, argument: Value) -> anyhow::Result<Option<Failure>> {
        let options = CallOptions {
            id: Some(TransactionId::Keyed(format!("{}/{name}", self.key_prefix))),
            ..CallOptions::default()
        };
        let mut call = match self.client.prepare_call(self.target, method, &[argument], options) {
            Err(Error::Refused(failure)) => return Ok(Some(failure)),
            call => call?,
        };
        let start_time = Instant::now();
        loop {
            match call.send_encoded().await {
                Ok(_) => return Ok(None),
                Err(Error::Aborted(failure) | Error::Refused(failure @ Failure { code: ErrorCode::IdReused, .. })) => {
                    return Ok(Some(failure));
                }
                Err(error) if error.is_retryable() && start_time.elapsed() < OUTAGE_TIMEOUT => {
                    sleep(error.get_retry_delay().unwrap_or(RETRY_DELAY)).await;
                }
                Err(error) => bail!(error),
            }
        }
    }
}
