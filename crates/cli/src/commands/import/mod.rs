//! `vatline import`: passes the rows of a file to a method, each once.
//!
//! Its only state is the cluster's permanent outcomes. Each batch has an idempotency key. The halves of a batch, or the next attempt of
//! a single row, get keys of their own, and are sent only after it has aborted. So every run walks the same tree of calls, in which at most one
//! call with a given row commits.

mod content;
mod csv_records;
mod rows;

use std::{cell::Cell, path::PathBuf, time::Instant};

use anyhow::{Context, ensure};
use futures_util::{TryStreamExt, stream};
use indicatif::ProgressBar;
use serde_json::json;
use tokio::time::sleep;
use vatline_client::{ErrorCode, Failure};

use self::{
    content::Content,
    rows::{Format, Row},
};
use super::{
    keyed_calls::{KeyedCalls, OUTAGE_TIMEOUT, RETRY_DELAY},
    request::Target,
};
use crate::output::{escape_control_characters, print_json, print_line};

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
    calls: KeyedCalls,
    method: String,
    /// Counts the runs of this import from 1. Each gives a rejected row one more attempt.
    run_number: u64,
    rejected_count: Cell<u64>,
    max_rejected_count: u64,
    progress: ProgressBar,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { target, method, path, format, id, batch_size, concurrency, max_rejected_count } = arguments;
    let format = format.map_or_else(|| Format::from_extension(&path), Ok)?;
    let content = Content::check_file(&path, format, batch_size as usize)
        .with_context(|| format!("cannot read {}, so nothing was imported", path.display()))?;

    let id = id.unwrap_or_else(|| path.file_name().unwrap_or_default().to_string_lossy().into_owned());
    let (client, token) = target.resolve()?;
    let name_digest = blake3::hash(json!([method, id]).to_string().as_bytes());
    let key_prefix = format!("import/{:.32}", name_digest.to_hex().as_str());
    let row_count = content.row_count;
    let mut importer = Importer {
        calls: KeyedCalls { client, target: token, key_prefix, marker_method: "_import" },
        method,
        run_number: 1,
        rejected_count: Cell::new(0),
        max_rejected_count,
        progress: ProgressBar::new(row_count),
    };
    ensure!(
        importer.calls.bind_to_reference().await?,
        "the import with id={id:?} began before the reference of its target was replaced, so nothing was imported. \
         To import rows that are still missing, put them in a file of their own, and pass a new --id"
    );
    ensure!(
        importer.calls.store_marker("content", format!("{}/{batch_size}", content.digest)).await?,
        "the import with id={id:?} began with other rows or another --batch-size, so nothing was imported. \
         Repeat it unchanged, or pass a new --id to import every row of this file"
    );
    while !importer.calls.store_marker(&format!("run/{}", importer.run_number), format!("{:?}", Instant::now())).await?
    {
        importer.run_number += 1;
    }

    let batches = stream::iter(content.read_batches()?);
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
    async fn import_rows(&self, rows: &[Row]) -> anyhow::Result<()> {
        let (start_time, mut failure_count) = (Instant::now(), 0);
        for attempt in 0.. {
            let name = format!("{}+{}/{attempt}", rows[0].row_number, rows.len());
            let values = rows.iter().map(|row| row.value.clone()).collect();
            let Some(failure) = self.calls.send_call(&name, &self.method, values).await? else { break };
            ensure!(failure.code != ErrorCode::IdReused, "the file has changed at line {}", rows[0].line_number);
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
        self.progress.suspend(|| eprintln!("the row at line {} is rejected: {message}", row.line_number));
        self.rejected_count.update(|count| count + 1);
        let max_count = self.max_rejected_count;
        ensure!(self.rejected_count.get() <= max_count, "the rejected rows exceed --max-rejected={max_count}");
        Ok(())
    }
}
