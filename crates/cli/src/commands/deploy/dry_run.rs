//! The options, the progress and the result of a dry run, for `vatline deploy` and `vatline migration resume`.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use indicatif::ProgressBar;
use serde_json::{Value, json};
use vatline_model::{
    admin::deploy::{DEFAULT_PROGRESS_TIMEOUT_SECONDS, DeployOptions, DeployProgress, DryRunSummary},
    migration::ObjectSample,
};

use crate::{commands::migration::describe_status, output::escape_control_characters};

/// The interval between lines of progress if standard error is no terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(5);
/// A shorter wait prints no such line.
const FIRST_LINE_DELAY: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
pub struct DryRunArguments {
    /// Check at most COUNT objects of each class in each vat. 0 omits the dry run.
    #[arg(long, value_name = "COUNT")]
    check_limit: Option<u64>,
    /// Fail if the dry run, or the backfill of an earlier deploy, makes no progress for this long.
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = DEFAULT_PROGRESS_TIMEOUT_SECONDS, value_parser = clap::value_parser!(u64).range(1..))]
    timeout_seconds: u64,
}

impl DryRunArguments {
    pub fn build_options(&self) -> DeployOptions {
        let progress_timeout_ms = self.timeout_seconds.saturating_mul(1000);
        DeployOptions { check_limit: self.check_limit, progress_timeout_ms, ..DeployOptions::default() }
    }
}

/// Returns a function that shows progress on standard error. On a terminal, dropping it clears the line.
pub fn create_progress_display() -> impl Fn(&DeployProgress) + Sync {
    let (spinner, next_line_time) = (ProgressBar::new_spinner(), Mutex::new(Instant::now() + FIRST_LINE_DELAY));
    move |progress| {
        let line = match progress {
            DeployProgress::Waiting(status) => {
                format!("Waiting for version {}: {}", status.deploy, describe_status(status))
            }
            DeployProgress::Checking { checked_count, object_count } => {
                format!("Dry run: {checked_count} of {object_count} objects")
            }
        };
        let mut next_line_time = next_line_time.lock().expect("no holder of the lock panics");
        if !spinner.is_hidden() {
            spinner.set_message(line);
            spinner.tick();
        } else if Instant::now() >= *next_line_time {
            *next_line_time = Instant::now() + LINE_INTERVAL;
            eprintln!("{line}");
        }
    }
}

/// Returns the counts of `summary`, and its sample objects before and after their upgrades.
pub fn describe_dry_run(summary: &DryRunSummary) -> String {
    let DryRunSummary { checked_count, changed_count, samples, .. } = summary;
    let mut text =
        format!("The dry run upgraded {checked_count} objects in memory, and {changed_count} of them changed.");
    for ObjectSample { timeline, object, class_name, before, after } in samples {
        text += &format!("\n{class_name}({timeline}/{object})\n  before  {before}\n  after   {after}");
    }
    escape_control_characters(&text)
}

/// Returns `summary` with the fields of its samples as JSON objects instead of text.
pub fn encode_dry_run(summary: &DryRunSummary) -> Value {
    let mut document = json!(summary);
    for (index, sample) in summary.samples.iter().enumerate() {
        for (name, text) in [("before", &sample.before), ("after", &sample.after)] {
            document["samples"][index][name] = serde_json::from_str(text).unwrap_or_else(|_| json!(text));
        }
    }
    document
}
