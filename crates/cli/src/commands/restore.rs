//! `vatline restore`.
//!
//! The cluster is written in a subdirectory and moved up when it is complete, so that no node can start on a part of it.

mod staging;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use vatline_backup::{
    Backup, CLUSTER_KEY_FILE, Location, RestoredNode,
    archive::{RecordedTransaction, Recovery, RecoveryTarget},
};
use vatline_model::{DeployNumber, Timestamp, admin::directory::CLOSED_CLUSTER_MESSAGE};
use vatline_script::layout::{HEADER_COLUMN, Header};
use vatline_server::{ClusterDirectory, config::Config, read_key_ring, read_text_file};
use vatline_value::KeyRing;

use super::{
    backup::{create_progress_bar, print_summary},
    cluster::{DEFAULT_BASE_PORT, plan_nodes},
    deploy::write_root_token,
};
use crate::{
    local_cluster::{self, LocalCluster},
    options::ClusterOptions,
    output::{format_wall_time, print_json, print_line},
};

/// The latest restorable point of a healthy cluster is at most this far before the end of its archive.
const MAX_NORMAL_LAG: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory or s3://BUCKET/PREFIX that `vatline backup` wrote.
    #[arg(value_name = "LOCATION")]
    location: Location,
    /// Continue the backup from this archive, which is the `archive.location` of the old nodes.
    #[arg(long, value_name = "LOCATION", requires = "target")]
    archive: Option<Location>,
    /// Recover to this cut, which `vatline archive cuts`, an error or an earlier recovery has printed.
    #[arg(long = "at", value_name = "CUT", group = "target", requires = "archive")]
    cut: Option<u64>,
    /// Recover to the first cut that has this `transaction` of `vatline record --json`.
    #[arg(long = "through", value_name = "TRANSACTION", group = "target", requires = "archive")]
    through_transaction: Option<RecordedTransaction>,
    /// Recover to just before this `transaction` of `vatline record --json`.
    #[arg(long = "before", value_name = "TRANSACTION", group = "target", requires = "archive")]
    before_transaction: Option<RecordedTransaction>,
    /// Recover to `latest`, or to a time such as 2027-01-31T12:00:00Z or 90m (ago) if the archive's clocks agree on its cut.
    #[arg(long, value_name = "TIME", value_parser = parse_target, group = "target", requires = "archive")]
    until: Option<RecoveryTarget>,
    /// Recover to just before this deploy.
    #[arg(long, value_name = "VERSION", group = "target", requires = "archive")]
    before_deploy: Option<u32>,
    /// The number of nodes to start on this machine.
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    node_count: u16,
    /// Write the nodes of these hosts, listed as for `cluster init`, and start none.
    #[arg(long, value_name = "FILE", conflicts_with = "node_count")]
    hosts_file: Option<PathBuf>,
    /// The first port. Each node takes two.
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The latest cluster.key of the backed-up cluster. One that the backup includes undoes every later rotation.
    ///
    /// The new cluster serves only operators until `vatline cluster open`.
    #[arg(long = "cluster-key", value_name = "FILE")]
    cluster_key_path: Option<PathBuf>,
    /// Generate a key, so that old tokens do not work, and new ones do not work on the old cluster.
    #[arg(long = "new-cluster-key", conflicts_with = "cluster_key_path")]
    is_key_replaced: bool,
    /// Restore a salvage, although it can have partial transactions.
    #[arg(long = "accept-salvage")]
    is_salvage_accepted: bool,
    /// Only check that the backup is complete and intact.
    #[arg(long = "verify-only", conflicts_with_all = ["node_count", "hosts_file", "is_key_replaced"])]
    is_verification: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

fn parse_target(text: &str) -> anyhow::Result<RecoveryTarget> {
    if text == "latest" {
        Ok(RecoveryTarget::Latest)
    } else {
        super::record::parse_time(text).map(RecoveryTarget::Time)
    }
}

async fn plan_recovery(arguments: &Arguments, backup: &Backup) -> anyhow::Result<Option<Recovery>> {
    let target = (arguments.until)
        .or(arguments.cut.map(Timestamp).map(RecoveryTarget::Cut))
        .or(arguments.through_transaction.map(RecoveryTarget::ThroughTransaction))
        .or(arguments.before_transaction.map(RecoveryTarget::BeforeTransaction))
        .or(arguments.before_deploy.map(DeployNumber).map(RecoveryTarget::BeforeDeploy));
    let Some((archive, target)) = arguments.archive.as_ref().zip(target) else { return Ok(None) };
    let recovery = Recovery::plan(archive, backup.manifest(), target).await?;
    let lag = Duration::from_nanos(recovery.archive_time.0.saturating_sub(recovery.time.0));
    if target == RecoveryTarget::Latest && lag > MAX_NORMAL_LAG {
        eprintln!(
            "warning: the archive continues for {} s after {}, but timeline={} was unavailable or not uploaded",
            lag.as_secs(),
            format_wall_time(recovery.manifest.start_time_ms),
            recovery.limiting_timeline
        );
    }
    Ok(Some(recovery))
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { location, cluster, .. } = &arguments;
    let backup = Backup::open(location).await?;
    let key_ring = find_key_ring(&arguments, &backup)?;
    let salvaged_count = backup.manifest().salvaged_timelines.len();
    ensure!(
        salvaged_count == 0 || arguments.is_salvage_accepted || arguments.is_verification,
        "{location} is a salvage of timeline_count={salvaged_count} without a majority, and can have partial transactions; \
         review those that `vatline backup` listed, and pass --accept-salvage"
    );
    let recovery = plan_recovery(&arguments, &backup).await?;
    let recovery = recovery.as_ref();
    let bar = create_progress_bar("files")?;
    bar.set_length((backup.manifest().chunks.len() + recovery.map_or(0, Recovery::count_objects)) as u64);
    let result = if arguments.is_verification {
        backup.verify(recovery, &|| bar.inc(1)).await
    } else {
        write_cluster(&arguments, &backup, recovery, key_ring, &|| bar.inc(1)).await
    };
    bar.finish_and_clear();
    result?;

    let path = cluster.directory.display();
    if arguments.is_verification {
        eprintln!("The backup is complete and intact.");
    } else if arguments.hosts_file.is_some() {
        eprintln!("Copy each directory in {path}/nodes to its host, and run `vatline node --config DIRECTORY` there.");
        eprintln!("When all nodes run, accept those copies with `vatline node accept-rollback`.");
    } else {
        (LocalCluster::new(ClusterDirectory::open(&cluster.directory)?).start_nodes(None).await)
            .context("the data is restored; start the nodes with `vatline cluster start`")?;
        eprintln!("{} node(s) are running; {path}/cluster.json lists them.", arguments.node_count);
    }
    if arguments.is_key_replaced {
        eprintln!(
            "warning: stored references that `replaceRef`, `revoke` or `rotate token --revoke-stored` revoked after the \
             backup work again; repeat those revocations"
        );
    } else if !arguments.is_verification {
        eprintln!("warning: {CLOSED_CLUSTER_MESSAGE}. Revocations include `replaceRef` and `revoke`.");
    }
    if recovery.is_some() && !arguments.is_verification {
        eprintln!(
            "warning: the new cluster has no archive; add an [archive] section to its nodes, and then take a backup"
        );
    }
    if let Some(Recovery { manifest, .. }) = recovery {
        let (time, timeline_count) = (format_wall_time(manifest.start_time_ms), manifest.timelines.len());
        let version = manifest.code.as_ref().map_or(0, |code| code.number.0);
        // A cut exceeds the integers that JavaScript represents exactly.
        let cut = manifest.cut.0.to_string();
        return if cluster.is_json {
            print_json(
                &serde_json::json!({"cut": cut, "time": time, "timeline_count": timeline_count, "version": version}),
            )
        } else {
            print_line(format!(
                "{location} and the archive: {timeline_count} timelines and deploy {version}, at cut {cut}, as of about {time}"
            ))
        };
    }
    print_summary(cluster, location, backup.manifest(), None)
}

/// Returns `None` if the old key is not needed.
fn find_key_ring(arguments: &Arguments, backup: &Backup) -> anyhow::Result<Option<KeyRing>> {
    let Arguments { location, cluster_key_path, is_key_replaced, is_verification, .. } = arguments;
    let stored_path = match location {
        Location::Directory(path) if !is_key_replaced => Some(path.join(CLUSTER_KEY_FILE)).filter(|path| path.exists()),
        _ => None,
    };
    if let Some(path) = stored_path.as_ref().filter(|_| cluster_key_path.is_none() && !is_verification) {
        bail!(
            "the key in the backup would accept the tokens that `vatline rotate` has replaced since. Pass the cluster's \
             latest {CLUSTER_KEY_FILE} with --cluster-key. If nothing was rotated after the backup, that can be {}",
            path.display()
        );
    }
    let Some(path) = cluster_key_path.clone().or(stored_path.clone()) else {
        ensure!(
            *is_key_replaced || *is_verification,
            "{location} has no {CLUSTER_KEY_FILE}: pass that of the backed-up cluster with --cluster-key, or give up \
             all of its tokens with --new-cluster-key"
        );
        return Ok(None);
    };
    let key_ring = read_key_ring(&path).with_context(|| {
        format!(
            "--cluster-key needs the cluster's {CLUSTER_KEY_FILE}, which a backup has only with --include-cluster-key"
        )
    })?;
    ensure!(
        key_ring.iter_all_keys().any(|key| backup.is_authenticated_by(key.secret())),
        "{} is not the key of the backed-up cluster, or the backup was altered",
        path.display()
    );
    // The backups of releases up to 0.4.0 list none. A damaged copy of the key must not prevent a restore with another.
    let stored_ring = stored_path.and_then(|path| read_key_ring(&path).ok());
    let stored_tokens = stored_ring.iter().flat_map(KeyRing::list_refused_tokens).collect::<Vec<_>>();
    ensure!(
        !backup.manifest().refused_tokens.iter().chain(&stored_tokens).any(|token| key_ring.accepts_token(token)),
        "{} is older than the backup, and would accept tokens that `vatline rotate` had replaced by then. Pass the \
         cluster's latest {CLUSTER_KEY_FILE}, or give up all of its tokens with --new-cluster-key",
        path.display()
    );
    Ok(Some(key_ring))
}

async fn write_cluster(
    arguments: &Arguments,
    backup: &Backup,
    recovery: Option<&Recovery>,
    key_ring: Option<KeyRing>,
    report_progress: &dyn Fn(),
) -> anyhow::Result<()> {
    let path = &std::path::absolute(&arguments.cluster.directory)?;
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    let lock = File::open(path)?;
    lock.try_lock().with_context(|| format!("another command is using {}", path.display()))?;
    let staging_path = staging::prepare_staging(path)?;
    match write_staged_cluster(arguments, backup, recovery, key_ring, &staging_path, report_progress).await {
        Ok(staged) => staging::publish_cluster(staged, path),
        Err(error) => {
            // The next restore removes whatever remains.
            let _ = fs::remove_dir_all(&staging_path);
            Err(error.context("nothing was restored"))
        }
    }
}

async fn write_staged_cluster(
    arguments: &Arguments,
    backup: &Backup,
    recovery: Option<&Recovery>,
    key_ring: Option<KeyRing>,
    path: &Path,
    report_progress: &dyn Fn(),
) -> anyhow::Result<ClusterDirectory> {
    let directory = match &arguments.hosts_file {
        Some(hosts_path) => {
            let nodes = plan_nodes(&read_text_file(hosts_path)?, 1, arguments.base_port)?;
            ClusterDirectory::create(path, &nodes, key_ring)?
        }
        None => local_cluster::create_directory(path, arguments.node_count, arguments.base_port, key_ring)?,
    };
    directory.delete_founding_permits()?;
    let listed_nodes = directory.read_manifest()?.nodes;
    let Config { cluster_id, members, .. } = Config::load(&directory.get_config_path(listed_nodes[0].id))?;
    let nodes = members.iter().zip(listed_nodes);
    let nodes =
        nodes.map(|(member, listed)| RestoredNode { member: member.into(), data_directory: listed.data_directory });
    let (nodes, is_closed) = (Vec::from_iter(nodes), !arguments.is_key_replaced);
    let root_row = backup.write_data_directories(&cluster_id, &nodes, is_closed, recovery, report_progress).await?;
    if let Some(code) = &recovery.map_or(backup.manifest(), |recovery| &recovery.manifest).code {
        let header = root_row.and_then(|row| Header::decode(row.get_column(HEADER_COLUMN)?));
        let root = header.map_or(code.root, |header| code.root.with_revision(header.revisions.current));
        write_root_token(path, &directory.read_key_ring()?.current().issue_token(root))?;
    }
    Ok(directory)
}
