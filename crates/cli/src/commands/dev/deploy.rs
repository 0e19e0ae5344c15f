//! Chooses the mode of each deploy of `vatline dev`, so that a save can repair a backfill that cannot finish.

use std::path::Path;

use anyhow::anyhow;
use tokio::time::sleep;
use vatline_client::Client;
use vatline_model::admin::{
    deploy::{DeployMode, DeployOptions, DeployProgress, MigrationState},
    directory::{Application, DeployReply},
};

use super::POLL_INTERVAL;
use crate::commands::{
    deploy::{deploy_application, dry_run::create_progress_display},
    migration::fetch_status,
};

/// Deploys `application` after the backfill. If that is paused or has failed objects, deploys it as a hotfix.
///
/// It is never a revert: that can have the same declarations as a further step, which the unconverted objects would skip.
pub async fn deploy_saved_code(
    client: &Client,
    application: Application,
    accepted_changes: &[String],
    cluster_directory: &Path,
) -> anyhow::Result<DeployReply> {
    let deploy_in_mode = async |mode| {
        let mut accepted_changes = accepted_changes.to_vec();
        // The options apply to every save, and the cluster refuses those that a deploy does not need.
        loop {
            let options =
                DeployOptions { mode, accepted_changes: accepted_changes.clone(), ..DeployOptions::default() };
            let result = deploy_application(client, application.clone(), options, cluster_directory).await;
            let message = result.as_ref().err().map(|error| format!("{error:#}")).unwrap_or_default();
            let is_unneeded = |name: &mut String| message.contains(&vatline_bundle::describe_unneeded_acceptance(name));
            if accepted_changes.extract_if(.., is_unneeded).count() == 0 {
                return result;
            }
        }
    };
    if wait_for_backfill(client).await {
        return deploy_in_mode(DeployMode::Ordinary).await.map_err(|error| {
            anyhow!(
                "{error:#}\nTo start without stored objects, stop this command and delete {}.",
                cluster_directory.display()
            )
        });
    }
    eprintln!("The backfill of the last deploy is paused or has failed objects, so this one is a hotfix.");
    deploy_in_mode(DeployMode::Hotfix).await
}

/// Returns false if the backfill is paused or has failed objects. It leaves an unavailable node to the deploy, which retries.
async fn wait_for_backfill(client: &Client) -> bool {
    let display_progress = create_progress_display();
    while let Ok(status) = fetch_status(client).await {
        match status.state {
            MigrationState::Backfilling if status.failed_count == 0 => sleep(POLL_INTERVAL).await,
            MigrationState::Backfilling | MigrationState::Paused => return false,
            _ => break,
        }
        display_progress(&DeployProgress::Waiting(status));
    }
    true
}
