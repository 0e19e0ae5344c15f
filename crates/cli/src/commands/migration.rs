//! `vatline migration`: shows, pauses and resumes the backfill of the latest deploy.

use std::io::{IsTerminal, stdin};

use anyhow::ensure;
use vatline_client::{Client, Deployer};
use vatline_model::{
    admin::{
        deploy::{ClassProgress, DeployOptions, MigrationState, MigrationStatus},
        directory::DirectoryRequest,
    },
    migration::ObjectFailure,
};

use super::deploy::{
    DEPLOY_TIMEOUT,
    dry_run::{DryRunArguments, create_progress_display, describe_dry_run},
};
use crate::{
    options::{ClusterOptions, ask_directory, explain_error},
    output::{format_list, print_json, print_line, print_table},
    progress::allocate_request_id,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the progress of the backfill, its failed objects and the vats that it waits for.
    Status(ClusterOptions),
    /// Stop the backfill. An access still upgrades its object.
    Pause(ClusterOptions),
    /// Continue a paused backfill. That of an earlier release's objects starts after a dry run and a confirmation.
    Resume(ResumeArguments),
}

#[derive(clap::Args)]
pub struct ResumeArguments {
    /// Confirm the dry run in advance, if no object fails in it.
    #[arg(long = "yes")]
    is_confirmed: bool,
    /// Confirm what an earlier release did not record, by the name in its refusal. It can be repeated.
    #[arg(long = "accept-change", value_name = "NAME")]
    accepted_changes: Vec<String>,
    #[command(flatten)]
    dry_run: DryRunArguments,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (Command::Status(cluster) | Command::Pause(cluster) | Command::Resume(ResumeArguments { cluster, .. })) =
        &command;
    let client = cluster.create_operator_client()?;
    let status = match &command {
        Command::Status(_) => fetch_status(&client).await?,
        Command::Pause(_) => set_pause(&client, true).await?,
        Command::Resume(arguments) => match set_pause(&client, false).await? {
            MigrationStatus { state: MigrationState::Unconfirmed, .. } => {
                let accepted_changes = arguments.accepted_changes.clone();
                let options = DeployOptions { accepted_changes, ..arguments.dry_run.build_options() };
                start_legacy_backfill(&client, options, arguments.is_confirmed).await?;
                fetch_status(&client).await?
            }
            status => status,
        },
    };
    if matches!(command, Command::Pause(_)) && !status.state.has_backfill() {
        eprintln!("No backfill is running, so nothing was paused.");
    }
    if cluster.is_json { print_json(&status) } else { print_status(&status) }
}

pub async fn fetch_status(client: &Client) -> anyhow::Result<MigrationStatus> {
    ask_directory(client, DirectoryRequest::GetMigrationStatus).await
}

async fn set_pause(client: &Client, is_paused: bool) -> anyhow::Result<MigrationStatus> {
    let id = allocate_request_id(client).await?;
    ask_directory(client, DirectoryRequest::SetBackfillPause { id, is_paused }).await
}

async fn start_legacy_backfill(client: &Client, options: DeployOptions, is_confirmed: bool) -> anyhow::Result<()> {
    let client = client.with_timeout(DEPLOY_TIMEOUT);
    let check = Deployer::new(&client, options.clone(), &create_progress_display()).check_legacy_backfill().await;
    let check = check.map_err(explain_error)?;
    check.dry_run.iter().for_each(|summary| eprintln!("{}", describe_dry_run(summary)));
    let changes_no_object =
        options.check_limit.is_none() && check.dry_run.as_ref().is_none_or(|summary| summary.changed_count == 0);
    ensure!(
        is_confirmed || changes_no_object || ask_for_confirmation()?,
        "the backfill is not confirmed, so nothing was changed; start it with `vatline migration resume --yes`"
    );
    Deployer::new(&client, options, &|_| {}).confirm_legacy_backfill(&check).await.map_err(explain_error)?;
    Ok(())
}

/// Returns false at once if standard input is no terminal.
fn ask_for_confirmation() -> anyhow::Result<bool> {
    let mut answer = String::new();
    if stdin().is_terminal() {
        eprint!("Upgrade all stored objects in this way? [y/N] ");
        stdin().read_line(&mut answer)?;
    }
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

pub fn describe_state(state: MigrationState) -> &'static str {
    match state {
        MigrationState::Stable => "stable",
        MigrationState::Checking => "checking a deploy",
        MigrationState::Backfilling => "backfilling",
        MigrationState::Paused => "paused until `vatline migration resume`",
        MigrationState::Unconfirmed => "objects of an earlier release may be behind; run `vatline migration resume`",
    }
}

/// Returns the state and the progress in one line.
pub fn describe_status(status: &MigrationStatus) -> String {
    let mut text = describe_state(status.state).to_owned();
    let has_progress = !status.classes.is_empty() && status.state != MigrationState::Unconfirmed;
    if has_progress {
        let current_count = status.count_current_objects();
        text += &format!(", {current_count} of {} objects", current_count + status.count_remaining_objects());
    }
    if has_progress && status.failed_count > 0 {
        text += &format!(", {} failed", status.failed_count);
    }
    if status.idle_vat_count > 0 {
        text += &format!(", not counting {} idle vats", status.idle_vat_count);
    }
    if has_progress && !status.unavailable_vats.is_empty() {
        text += &format!(", not counting {} unavailable vats", status.unavailable_vats.len());
    }
    text
}

fn print_status(status: &MigrationStatus) -> anyhow::Result<()> {
    print_line(format_args!(
        "Deploy       {}\nState        {}\nUnavailable  {}",
        status.deploy,
        describe_status(status),
        format_list(&status.unavailable_vats, 12)
    ))?;
    if !status.classes.is_empty() {
        let rows = status.classes.iter().map(|ClassProgress { class_name, remaining_count, current_count }| {
            let percentage = (100 * current_count).checked_div(current_count + remaining_count).unwrap_or(100);
            vec![class_name.clone(), current_count.to_string(), remaining_count.to_string(), format!("{percentage}%")]
        });
        print_line("")?;
        print_table(&["CLASS", "CURRENT", "REMAINING", "PROGRESS"], rows)?;
    }
    if status.failed_count > 0 {
        let rows = status.failures.iter().map(|ObjectFailure { timeline, object, class_name, failure }| {
            vec![format!("{class_name}({timeline}/{object})"), failure.to_string()]
        });
        print_line(format_args!("\nFailed objects, {} of {}", status.failures.len(), status.failed_count))?;
        print_table(&["OBJECT", "ERROR"], rows)?;
        print_line("\nThey are unchanged, and their calls abort. Use `vatline deploy --hotfix` or `--revert`.")?;
    }
    for (generation, object_count) in &status.unconverted_counts {
        print_line(format_args!(
            "\nA salvage or a rollback has left object_count={object_count} in generation={generation}, which has no \
             backfill. Run `vatline deploy APP.ts --convert '{generation}=EARLIER.ts'`."
        ))?;
    }
    Ok(())
}
