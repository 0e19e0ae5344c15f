//! `vatline archive`.

use anyhow::{Context, bail, ensure};
use vatline_backup::{
    Backup, Location,
    archive::{generate_archive_id, list_cuts, prune_archive},
};
use vatline_client::Client;
use vatline_model::{
    NodeId, Timestamp,
    admin::{
        AdminRequest,
        record::{ArchiveIdState, ArchiveIdStep, RecordRequest},
    },
};

use crate::{
    options::{ClusterOptions, explain_error, list_node_ids},
    output::{format_list, format_wall_time, print_json, print_line},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write an id to the archive's directory, without which no node uploads. Mount its volume on every node first.
    Init {
        /// Accept the directory as it is now, although the nodes have used another one that is lost for good.
        #[arg(long = "replace")]
        is_replacement: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// List the cuts around a time for `restore --at`, each with the wall time that a node has shown at it.
    Cuts {
        /// The `archive.location` of the nodes.
        #[arg(value_name = "LOCATION")]
        archive: Location,
        /// The backup that the recovery continues.
        #[arg(long = "after", value_name = "BACKUP")]
        backup: Location,
        /// A time such as 2027-01-31T12:00:00Z or 90m (ago).
        #[arg(long = "around", value_name = "TIME", value_parser = super::record::parse_time)]
        time: Timestamp,
        /// Print JSON.
        #[arg(long = "json")]
        is_json: bool,
    },
    /// Delete for good what precedes a backup. Earlier turns and earlier points in time are then lost.
    Prune {
        /// The `archive.location` of the nodes.
        #[arg(value_name = "LOCATION")]
        archive: Location,
        /// The oldest backup from which a recovery must remain possible.
        #[arg(long = "before", value_name = "BACKUP")]
        backup: Location,
    },
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init { is_replacement, cluster } => initialize_archive(is_replacement, cluster).await,
        Command::Cuts { archive, backup, time, is_json } => print_cuts(&archive, &backup, time, is_json).await,
        Command::Prune { archive, backup } => {
            let backup = Backup::open(&backup).await?;
            backup.verify(None, &|| {}).await.context("nothing was deleted")?;
            print_line(format!("Deleted {} object(s).", prune_archive(&archive, backup.manifest()).await?))
        }
    }
}

async fn print_cuts(archive: &Location, backup: &Location, time: Timestamp, is_json: bool) -> anyhow::Result<()> {
    let cuts = list_cuts(archive, Backup::open(backup).await?.manifest(), time).await?;
    let format_time = |time: Timestamp| format_wall_time(time.0 / 1_000_000);
    ensure!(
        !cuts.is_empty(),
        "{archive} has no upload between the backup and time={}; use an earlier backup",
        format_time(time)
    );
    if !is_json {
        return cuts.iter().try_for_each(print_line);
    }
    let documents = cuts.iter().map(|dated| {
        serde_json::json!({"cut": dated.cut.0.to_string(), "time": format_time(dated.time), "node": dated.node, "source": dated.source})
    });
    print_json(&Vec::from_iter(documents))
}

async fn initialize_archive(is_replacement: bool, cluster: ClusterOptions) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let nodes = list_node_ids(&client).await?;
    let mut states = run_step(&client, &nodes, ArchiveIdStep::Verify).await?;
    if is_replacement {
        states = run_step(&client, &nodes, ArchiveIdStep::Forget).await?;
    }
    let is_created = states.iter().all(|(_, state)| state.error.is_some() && !state.has_expected_id);
    if is_created {
        create_id(&client, &nodes).await?;
        states = run_step(&client, &nodes, ArchiveIdStep::Verify).await?;
    }
    if let Some((node, error)) = states.iter().find_map(|(node, state)| Some((node, state.error.as_ref()?))) {
        bail!("node={node} cannot use the archive: {error}");
    }
    let location = &states[0].1.location;
    if cluster.is_json {
        return print_json(&serde_json::json!({"location": location, "is_created": is_created}));
    }
    print_line(format!("The archive in {location} {} initialized.", if is_created { "is now" } else { "was already" }))
}

/// Has the first of `nodes` write a new id, if all of them see the files that it writes.
async fn create_id(client: &Client, nodes: &[NodeId]) -> anyhow::Result<()> {
    let (id, writer) = (generate_archive_id(), *nodes.first().context("the cluster has no known member")?);
    run_step(client, &[writer], ArchiveIdStep::Propose(id.clone())).await?;
    let mut states = run_step(client, nodes, ArchiveIdStep::Verify).await?;
    states.retain(|(_, state)| state.proposed_id.as_ref() != Some(&id));
    ensure!(
        states.is_empty(),
        "nodes {} do not see the file that node={writer} has written to the archive's directory; mount the same volume on \
         every node, and repeat the command",
        format_list(&NodeId::list_hosts::<Vec<_>>(&Vec::from_iter(states.iter().map(|(node, _)| *node))), 12)
    );
    run_step(client, &[writer], ArchiveIdStep::Commit(id)).await.map(drop)
}

/// Fails unless each of `nodes` answers and has an archive.
async fn run_step(
    client: &Client,
    nodes: &[NodeId],
    step: ArchiveIdStep,
) -> anyhow::Result<Vec<(NodeId, ArchiveIdState)>> {
    let request = AdminRequest::Record(RecordRequest::InitializeArchive(step));
    let replies = client.send_admin_requests::<Option<_>>(nodes.iter().map(|node| (*node, request.clone()))).await;
    let states = replies.into_iter().map(|(node, reply)| {
        let state = reply.map_err(explain_error).with_context(|| format!("node={node} cannot check the archive"))?;
        Ok((
            node,
            state.with_context(|| format!("node={node} has no archive; add an [archive] section, and restart it"))?,
        ))
    });
    states.collect()
}
