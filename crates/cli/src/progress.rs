//! Waits for work that the cluster does by itself, such as moves.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::sleep;
use vatline_client::Error;
use vatline_model::ErrorCode;

use crate::options::explain_error;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the cluster can fail to answer before the command gives up.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// After this long without progress, the command says what to check.
const STALL_TIME: Duration = Duration::from_secs(30);

/// Calls `count_remaining` until it returns 0, through failovers, and shows a bar if standard error is a terminal.
pub async fn wait_for_moves(
    description: &str,
    mut count_remaining: impl AsyncFnMut() -> Result<u32, Error>,
) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{msg} {bar:30} {pos}/{len} timelines, {elapsed}")?;
    let bar = ProgressBar::new(0).with_style(style).with_message(description.to_owned());
    let (mut last_answer, mut last_progress) = (Instant::now(), Some(Instant::now()));
    let mut interval = MIN_POLL_INTERVAL;
    loop {
        match count_remaining().await {
            Ok(0) => {
                bar.finish_and_clear();
                return Ok(());
            }
            Ok(remaining_count) => {
                last_answer = Instant::now();
                let total_count = bar.length().unwrap_or(0).max(remaining_count.into());
                if total_count - u64::from(remaining_count) != bar.position() {
                    last_progress = Some(last_answer);
                }
                bar.set_length(total_count);
                bar.set_position(total_count - u64::from(remaining_count));
            }
            Err(error) if !error.is_retryable() && error.code() != ErrorCode::Timeout => {
                return Err(explain_error(error));
            }
            Err(error) if last_answer.elapsed() >= OUTAGE_TIMEOUT => {
                return Err(explain_error(error).context("moves that have begun continue; repeat the command to wait"));
            }
            Err(_) => {}
        }
        if last_progress.take_if(|time| time.elapsed() >= STALL_TIME).is_some() {
            bar.suspend(|| {
                eprintln!(
                    "still {description}; `vatline status` shows whether a node is down. The moves continue if this \
                     command is interrupted."
                );
            });
        }
        sleep(interval).await;
        interval = (interval * 3 / 2).min(MAX_POLL_INTERVAL);
    }
}
