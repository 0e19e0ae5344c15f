//! `vatline backup`.

mod key;

use std::{ops::RangeInclusive, time::Instant};

use anyhow::{Context, ensure};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use serde_json::json;
use vatline_backup::{
    BackupMode, BackupOptions, BackupProgress, CLUSTER_KEY_FILE, Location, Manifest, SalvageReport, UnreadableObjects,
    take_backup,
};
use vatline_model::{
    TimelineId,
    admin::{
        directory::{DeployDescription, DirectoryRequest},
        record::RecordedTurn,
    },
};
use vatline_record::{ClassNames, describe_history};
use vatline_replication::HistoryRun;
use vatline_server::ClusterDirectory;

use crate::{
    options::{ClusterOptions, ask_directory},
    output::{format_list, format_wall_time, print_json, print_line},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A new or empty directory, or s3://BUCKET/PREFIX.
    #[arg(value_name = "LOCATION")]
    location: Location,
    /// Store the cluster key in the directory. Whoever can read that backup can forge any token of the cluster.
    #[arg(long = "include-cluster-key", overrides_with = "_is_key_omitted")]
    is_key_stored: bool,
    /// Leave the cluster key out, which is the default.
    #[arg(long = "omit-cluster-key")]
    _is_key_omitted: bool,
    /// Take each timeline that has no majority from a surviving replica, which can lack its last commits.
    #[arg(long = "salvage")]
    is_salvage: bool,
    /// Let a salvage give up the data of each timeline of which no replica answers.
    #[arg(long = "omit-missing-timelines", requires = "is_salvage")]
    omits_missing_timelines: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { location, is_key_stored, is_salvage, omits_missing_timelines, cluster, .. } = arguments;
    ensure!(
        !is_key_stored || matches!(location, Location::Directory(_)),
        "the cluster key is never uploaded to S3: omit --include-cluster-key, and keep {CLUSTER_KEY_FILE} in a secret store"
    );
    let mode = match (is_salvage, omits_missing_timelines) {
        (false, _) => BackupMode::Complete,
        (true, false) => BackupMode::Salvage,
        (true, true) => BackupMode::SalvageAndOmit,
    };
    let client = cluster.create_operator_client()?;
    let directory = ClusterDirectory::open(&cluster.directory)?;
    let key_ring = key::read_latest_key(&client, &directory, is_key_stored, is_salvage).await;
    let key_ring = key_ring.context("no backup was made")?;
    // The status is slow if a node is silent, but one node's map can be behind.
    if let Ok(None) = ask_directory::<Option<DeployDescription>>(&client, DirectoryRequest::DescribeDeploy).await {
        let status = ask_directory(&client, DirectoryRequest::GetStatus).await;
        status
            .and_then(|status| super::status::check_first_founding(&status, &cluster))
            .context("no backup was made")?;
    }
    let (bar, start_time) = (create_progress_bar("timelines")?, Instant::now());
    let report_progress = |progress: BackupProgress| match progress {
        BackupProgress::Copied { timeline_count, total_count } => {
            bar.set_length(total_count as u64);
            bar.set_position(timeline_count as u64);
        }
        BackupProgress::Searching => bar.suspend(|| eprintln!("Searching the record for partial transactions.")),
        BackupProgress::Retrying(error) => bar.suspend(|| eprintln!("warning: starting again: {error:#}")),
    };
    let stored_key_file = is_key_stored.then(|| key_ring.format_text());
    let options = BackupOptions {
        cluster_id: directory.read_cluster_id()?,
        cluster_key: *key_ring.current().secret(),
        stored_key_file,
        refused_tokens: key::list_refused_tokens(&directory, &key_ring)?,
        mode,
        describe_run,
    };
    let result = take_backup(&client, &location, &options, &report_progress).await;
    bar.finish_and_clear();
    let backup = result.context("no backup was made")?;
    eprintln!("Backed up in {:.1?}.", start_time.elapsed());
    if is_key_stored {
        eprintln!("Keep it private: its {CLUSTER_KEY_FILE} can forge any token of this cluster.");
    } else {
        let path = cluster.directory.join(CLUSTER_KEY_FILE);
        eprintln!(
            "This backup has no cluster key, and no token works after a restore without it. Keep a copy of {} in a secret \
             store, apart from the backups, and update it after each rotation.",
            path.display()
        );
    }
    backup.salvage_report.iter().for_each(warn_of_partial_transactions);
    backup.salvage_report.iter().flat_map(|report| &report.unreadable_objects).for_each(warn_of_unreadable_objects);
    print_summary(&cluster, &location, &backup.manifest, backup.salvage_report.as_ref())
}

pub fn describe_run(timeline: TimelineId, run: &HistoryRun, indexes: RangeInclusive<u64>) -> Vec<RecordedTurn> {
    describe_history(timeline, run, indexes, &ClassNames::default()).collect()
}

pub fn warn_of_partial_transactions(
    SalvageReport {
        partial_transactions,
        uncertain_transactions,
        searched_since,
        unsearched_timelines,
        abandoned_timelines,
        ..
    }: &SalvageReport,
) {
    for partial in partial_transactions {
        let turn = &partial.turns[0];
        eprintln!(
            "warning: transaction={} at {} is in timeline={}, and is missing in: {}",
            turn.transaction,
            turn.time,
            turn.timeline,
            format_list(&Vec::from_iter(&partial.missing_timelines), 20)
        );
    }
    if !abandoned_timelines.is_empty() {
        eprintln!(
            "warning: only disks that have missed an accepted rollback have these timelines, which can therefore have commits \
             that it has abandoned: {}",
            format_list(abandoned_timelines, 20)
        );
    }
    if !unsearched_timelines.is_empty() {
        eprintln!(
            "warning: some turns of these timelines could not be searched: {}",
            format_list(unsearched_timelines, 20)
        );
    }
    if !uncertain_transactions.is_empty() {
        eprintln!(
            "warning: {} further transaction(s) may be whole, absent or partial. --json lists them as \
             uncertain_transactions; check each once the cluster runs again, before you repair it.",
            uncertain_transactions.len()
        );
    }
    eprintln!(
        "Found {} partial transaction(s) since {}; --json has their changes. The record cannot show which messages \
         from or to a salvaged timeline are lost or repeated.",
        partial_transactions.len(),
        format_wall_time(searched_since.0 / 1_000_000)
    );
}

fn warn_of_unreadable_objects(UnreadableObjects { generation, object_count, timelines }: &UnreadableObjects) {
    eprintln!(
        "warning: the deployed code cannot read {object_count} object(s) of generation={generation} in timelines={}. After \
         the restore, convert them with `vatline deploy APP.ts --convert '{generation}=EARLIER.ts'`, where EARLIER.ts is \
         the application that stored them.",
        format_list(timelines, 20)
    );
}

pub fn create_progress_bar(unit: &str) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{bar:30} {pos}/{len} {msg}, {elapsed}")?;
    Ok(ProgressBar::new(0).with_style(style).with_message(unit.to_owned()))
}

pub fn print_summary(
    cluster: &ClusterOptions,
    location: &Location,
    manifest: &Manifest,
    report: Option<&SalvageReport>,
) -> anyhow::Result<()> {
    let Manifest { start_time_ms, salvaged_timelines, timelines, .. } = manifest;
    if !salvaged_timelines.is_empty() {
        eprintln!(
            "warning: these timelines had no majority, and may lack their last commits or parts of them: {}",
            format_list(salvaged_timelines, 20)
        );
    }
    let (time, row_count, byte_count) =
        (format_wall_time(*start_time_ms), manifest.count_rows(), manifest.count_chunk_bytes());
    if cluster.is_json {
        return print_json(&json!({
            "location": location.to_string(),
            "time": time,
            "timeline_count": timelines.len(),
            "row_count": row_count,
            "byte_count": byte_count,
            "version": manifest.code.as_ref().map(|code| code.number),
            "salvaged_timelines": salvaged_timelines,
            "salvage": report,
        }));
    }
    let (timeline_count, size) = (timelines.len(), HumanBytes(byte_count));
    print_line(format!("{location}: {timeline_count} timelines, {row_count} rows and {size}, as of {time}"))
}
