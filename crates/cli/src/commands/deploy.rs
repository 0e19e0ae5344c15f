//! `vatline deploy`.

pub mod dry_run;
mod engine_memory;

use std::{
    fs::File,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, anyhow, ensure};
use serde_json::json;
use vatline_client::{Client, Deployer, Error, Token, format_token};
use vatline_compiler::Bundle;
use vatline_model::{
    DeployNumber, Engine, Lane,
    admin::{
        deploy::{CheckReply, DeployMode, DeployOptions, DryRunSummary},
        directory::{Application, ClusterStatus, DeployReply, DirectoryRequest, MAX_BUNDLE_BYTES},
    },
};
use vatline_script::{ScriptEngine, add_load_time};
use vatline_server::{ClusterDirectory, read_text_file, replace_secret_file};

use self::dry_run::{DryRunArguments, create_progress_display, describe_dry_run, encode_dry_run};
use crate::{
    options::{ClusterOptions, ROOT_TOKEN_FILE, ask_directory, explain_error},
    output::{format_list, print_json, print_line},
};

pub const DEPLOY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The TypeScript module whose default export is the root class.
    #[arg(value_name = "APP.ts")]
    entry_path: PathBuf,
    /// Only report whether the cluster would accept the deploy, and show sample objects before and after their upgrade.
    #[arg(long = "check")]
    is_check: bool,
    /// Print the root's token, as the first deploy does.
    #[arg(long = "print-token", conflicts_with = "is_check")]
    is_token_printed: bool,
    /// During a backfill, replace the code that upgrades the remaining objects.
    #[arg(long = "hotfix")]
    is_hotfix: bool,
    /// During a backfill, return to the earlier fields. Only the objects that were upgraded run its migration.
    #[arg(long = "revert", conflicts_with = "is_hotfix")]
    is_revert: bool,
    /// Confirm a change that the cluster cannot verify, by the name in its refusal. It can be repeated.
    #[arg(long = "accept-change", value_name = "NAME")]
    accepted_changes: Vec<String>,
    /// Convert the unreadable objects that a salvage has listed. EARLIER.ts is the application that stored them. It can be
    /// repeated for other classes.
    #[arg(long = "convert", value_name = "GENERATION=EARLIER.ts")]
    conversions: Vec<String>,
    #[command(flatten)]
    dry_run: DryRunArguments,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Arguments {
    fn build_options(&self) -> DeployOptions {
        let mode = match self {
            Self { is_hotfix: true, .. } => DeployMode::Hotfix,
            Self { is_revert: true, .. } => DeployMode::Revert,
            _ => DeployMode::Ordinary,
        };
        DeployOptions { mode, accepted_changes: self.accepted_changes.clone(), ..self.dry_run.build_options() }
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.build_options();
    let Arguments { entry_path, is_check, is_hotfix, is_token_printed, conversions, cluster, .. } = arguments;
    let client = cluster.create_operator_client()?.with_timeout(DEPLOY_TIMEOUT);
    let bundle = compile_with_warnings(&entry_path).result?;
    let mut application = build_application(&bundle)?;
    for conversion in &conversions {
        let (generation, earlier_path) = (conversion.split_once('='))
            .with_context(|| format!("--convert {conversion} must have the form GENERATION=EARLIER.ts"))?;
        let earlier = build_application(&compile_with_warnings(Path::new(earlier_path)).result?)?;
        application = vatline_bundle::request_conversion(application, generation, &earlier)?;
    }
    engine_memory::check_engine_memory(&client, &application).await?;
    if is_check {
        let result = Deployer::new(&client, options, &create_progress_display()).check_deploy(application).await;
        return print_check(result.map_err(explain_error)?, cluster.is_json);
    }
    let reply = deploy_application(&client, application, options, &cluster.directory).await?;
    let root = format_token(&reply.root);
    if cluster.is_json {
        return print_json(&json!({"root": root, "version": reply.version, "migration_state": reply.migration_state}));
    }
    if reply.migration_state.has_backfill() && !reply.migration_state.is_paused() {
        eprintln!("A backfill is upgrading the stored objects; `vatline migration status` shows its progress.");
    }
    if is_hotfix {
        eprintln!("A hotfix upgrades no object again. To correct the upgraded ones, deploy the next `version`.");
    }
    if reply.version != DeployNumber(1) && !reply.is_root_created && !is_token_printed {
        eprintln!(
            "Deployed version {}. Commands accept `root` for the root's token; --print-token prints it.",
            reply.version
        );
        return Ok(());
    }
    eprintln!("Deployed version {}. The root's token follows; commands also accept `root` for it.", reply.version);
    print_line(root)
}

fn print_check(CheckReply { version, dry_run }: CheckReply, is_json: bool) -> anyhow::Result<()> {
    dry_run.iter().for_each(warn_of_unchecked_vats);
    if is_json {
        return print_json(&json!({"version": version, "dry_run": dry_run.as_ref().map(encode_dry_run)}));
    }
    dry_run.iter().map(describe_dry_run).try_for_each(print_line)?;
    print_line(format!("The cluster would accept this as version {version}. Nothing was deployed."))
}

fn warn_of_unchecked_vats(DryRunSummary { unchecked_vats, .. }: &DryRunSummary) {
    if !unchecked_vats.is_empty() {
        eprintln!("warning: a vat is unavailable, so the dry run omitted these: {}", format_list(unchecked_vats, 20));
    }
}

/// Compiles an application, and prints the compiler's warnings.
pub fn compile_with_warnings(entry_path: &Path) -> vatline_compiler::Compilation {
    let compilation = vatline_compiler::compile_file_with_details(entry_path);
    for warning in &compilation.warnings {
        eprintln!("warning: {}\n", warning.rendered);
    }
    compilation
}

/// Loads `bundle` in a local engine first, so that an error in its top-level code never reaches the cluster.
pub fn build_application(bundle: &Bundle) -> anyhow::Result<Application> {
    build_application_at(bundle, UNIX_EPOCH.elapsed()?)
}

/// Like [`build_application`], with the `load_time` after the Unix epoch that libraries read while they load.
pub fn build_application_at(bundle: &Bundle, load_time: Duration) -> anyhow::Result<Application> {
    let application = add_load_time(bundle, load_time).to_application();
    let byte_count = application.bundle.len();
    ensure!(byte_count <= MAX_BUNDLE_BYTES, "bundle_bytes={byte_count} exceeds max_bundle_bytes={MAX_BUNDLE_BYTES}");
    let mut engine = ScriptEngine::new(Lane::Background);
    engine.install_deploy(DeployNumber(1), &application.bundle).map_err(|failure| {
        anyhow!("the application fails to load: {}\n{}", failure.message, failure.stack.unwrap_or_default())
    })?;
    Ok(Application { classes: engine.list_classes(), ..application })
}

/// Deploys, prints warnings, and keeps the root's token in `cluster_directory`.
pub async fn deploy_application(
    client: &Client,
    application: Application,
    options: DeployOptions,
    cluster_directory: &Path,
) -> anyhow::Result<DeployReply> {
    check_earlier_deploy_exists(client, &application, cluster_directory).await?;
    if crate::revocations::can_revoke(&application) {
        crate::revocations::write_revocation_marker(cluster_directory)
            .unwrap_or_else(|error| eprintln!("warning: {error:#}"));
    }
    let earlier_token = read_root_token(cluster_directory);
    let client = client.with_timeout(DEPLOY_TIMEOUT);
    let result = Deployer::new(&client, options, &create_progress_display()).deploy(application).await;
    let reply = result.map_err(|error| match error {
        Error::Unresolved(failure) => anyhow!(
            "{failure}\nRun `vatline status`, and then deploy again. `vatline cluster start` restarts the stopped nodes of a \
             local cluster."
        ),
        error => explain_error(error),
    })?;
    if !reply.unreachable_nodes.is_empty() {
        eprintln!("warning: these nodes install it when they return: {}", format_list(&reply.unreachable_nodes, 20));
    }
    if !reply.orphaned_classes.is_empty() {
        let classes = format_list(&reply.orphaned_classes, 20);
        eprintln!(
            "warning: objects of removed or changed classes were created meanwhile; deploy code that reads them: {classes}"
        );
    }
    reply.dry_run.iter().for_each(warn_of_unchecked_vats);
    if reply.migration_state.is_paused() {
        eprintln!("The backfill stays paused until `vatline migration resume`.");
    }
    // The deploy has succeeded, and the next one can print the token.
    update_root_token(cluster_directory, earlier_token, &reply.root)
        .unwrap_or_else(|error| eprintln!("warning: {error:#}"));
    if let Ok(directory) = ClusterDirectory::open(cluster_directory) {
        directory.delete_founding_permits().unwrap_or_else(|error| eprintln!("warning: {error:#}"));
    }
    Ok(reply)
}

/// Refuses a cluster that was founded a second time. Once it had code, it would take the first one's tokens for its own.
async fn check_earlier_deploy_exists(
    client: &Client,
    application: &Application,
    cluster_directory: &Path,
) -> anyhow::Result<()> {
    let (token_path, client) = (cluster_directory.join(ROOT_TOKEN_FILE), client.with_timeout(DEPLOY_TIMEOUT));
    // The status is cheaper than the check, but can come from a node that is behind.
    let is_deploy_lost = token_path.exists()
        && ask_directory::<ClusterStatus>(&client, DirectoryRequest::GetStatus).await?.deploy == DeployNumber(0)
        && client.check_deploy(application.clone()).await.map_err(explain_error)?.version == DeployNumber(1);
    ensure!(!is_deploy_lost, describe_second_founding(&token_path));
    Ok(())
}

pub fn describe_second_founding(token_path: &Path) -> String {
    format!(
        "the cluster is empty, but {} is from an earlier deploy: its nodes have started without their data and with their \
         founding permits. Put their data directories back, restore a backup, or create a cluster in a new --cluster \
         directory. If that file belongs to another cluster, delete it",
        token_path.display()
    )
}

fn read_root_token(cluster_directory: &Path) -> Option<String> {
    Some(read_text_file(&cluster_directory.join(ROOT_TOKEN_FILE)).ok()?.trim().to_owned())
}

/// Replaces `earlier_token` with `root`. A token that another command has written since can be newer than `root`.
fn update_root_token(cluster_directory: &Path, earlier_token: Option<String>, root: &Token) -> anyhow::Result<()> {
    if earlier_token == Some(format_token(root)) {
        return Ok(());
    }
    let _lock = (File::open(cluster_directory).and_then(|directory| directory.lock().map(|()| directory)))
        .with_context(|| format!("cannot write {}", cluster_directory.join(ROOT_TOKEN_FILE).display()))?;
    if read_root_token(cluster_directory) == earlier_token { write_root_token(cluster_directory, root) } else { Ok(()) }
}

pub fn write_root_token(cluster_directory: &Path, root: &Token) -> anyhow::Result<()> {
    replace_secret_file(&cluster_directory.join(ROOT_TOKEN_FILE), &(format_token(root) + "\n"))
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, Reference, TimelineId};
    use vatline_value::ClusterKey;

    use super::*;

    fn issue_token(secret_byte: u8) -> Token {
        let root = Reference { timeline: TimelineId(1), object: ObjectId([1; 12]), class: ClassId(1), facet: None };
        ClusterKey::new([secret_byte; 32]).issue_token(root)
    }

    #[test]
    fn a_deploy_keeps_the_token_of_a_concurrent_rotation() {
        let (directory, rotated) = (tempfile::tempdir().unwrap(), issue_token(2));
        write_root_token(directory.path(), &rotated).unwrap();
        for earlier_token in [None, Some(format_token(&issue_token(1)))] {
            update_root_token(directory.path(), earlier_token, &issue_token(1)).unwrap();
            assert_eq!(read_root_token(directory.path()), Some(format_token(&rotated)));
        }
    }

    #[test]
    fn concurrent_deploys_write_the_token() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(8));
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    barrier.wait();
                    update_root_token(directory.path(), None, &issue_token(1)).unwrap();
                });
            }
        });
        assert_eq!(read_root_token(directory.path()), Some(format_token(&issue_token(1))));
    }
}
