//! `vatline status`.

use std::collections::BTreeSet;

use vatline_model::{
    DeployNumber, DiskPressure, DiskSpace, TimelineId,
    admin::{
        directory::{
            CLOSED_CLUSTER_MESSAGE, ClusterStatus, DirectoryRequest, FailureTolerance, LOST_TIMELINES_MESSAGE,
            MemberState, NodeStatus,
        },
        replication::{DiskState, UNTRUSTED_DISK_REMEDY},
    },
};

use crate::{
    options::{ClusterOptions, ROOT_TOKEN_FILE, ask_directory},
    output::{format_list, format_wall_time, print_json, print_line, print_table},
};

/// In a larger cluster, the table lists only the nodes that need attention.
const MAX_LISTED_NODES: usize = 30;
const DIVERGED_REPLICA_REMEDY: &str = "Such a replica serves nothing, and keeps its data. To discard it, replace its node \
    with `vatline node add` and `vatline node drain`, or move the timeline off it with `vatline timeline move`. If the \
    timeline is unavailable although its nodes run, run `vatline backup --salvage` and restore that";

#[derive(clap::Args)]
pub struct Arguments {
    /// List every node, however many there are.
    #[arg(long = "all")]
    is_complete: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(Arguments { is_complete, cluster }: Arguments) -> anyhow::Result<()> {
    let status: ClusterStatus = ask_directory(&cluster.create_operator_client()?, DirectoryRequest::GetStatus).await?;
    check_first_founding(&status, &cluster)?;
    if cluster.is_json {
        return print_json(&status);
    }
    let versions = BTreeSet::from_iter(status.nodes.iter().flat_map(|node| &node.version));
    print_line(format_args!(
        "Nodes             {} of {} reachable\n\
         Versions          {}\n\
         Timelines         {}, {} without a leader, {} moving\n\
         Unavailable       {}\n\
         Under-replicated  {}\n\
         Tolerates         {}\n\
         Prepared          {}, the oldest for {} ms\n\
         Record            {}\n\
         Deploy            {}\n\
         Migration         {}",
        status.nodes.iter().filter(|node| node.is_reachable).count(),
        status.nodes.len(),
        format_list(&Vec::from_iter(versions), 12),
        status.timeline_count,
        status.leaderless_timeline_count,
        status.moving_timeline_count,
        format_list(&status.unavailable_timelines, 12),
        format_list(&status.under_replicated_timelines, 12),
        describe_tolerance(status.tolerated_failures),
        status.prepared_count,
        status.oldest_prepare_age_ms,
        describe_record(status.record),
        status.deploy,
        super::migration::describe_state(status.migration_state),
    ))?;

    if !status.cut_links.is_empty() {
        let links = Vec::from_iter(status.cut_links.iter().map(|(first, second)| format!("{first} to {second}")));
        print_line(format!(
            "Cut links         {}: these nodes run, but do not reach each other",
            format_list(&links, 12)
        ))?;
    }
    if status.record.is_archive_failing {
        print_line(
            "Archive           uploads fail, so turns stay in the spools; `vatline archive init` initializes a new archive \
             or checks its volume, and the nodes' logs name the cause",
        )?;
    }

    for warning in status.nodes.iter().filter_map(describe_disk_pressure) {
        print_line(warning)?;
    }

    if status.is_closed {
        print_line(format!("\nwarning: {CLOSED_CLUSTER_MESSAGE}"))?;
    }
    let is_complete = is_complete || status.nodes.len() <= MAX_LISTED_NODES;
    let is_listed = |node: &&NodeStatus| {
        is_complete || !node.is_reachable || node.degradation.is_some() || node.state != MemberState::Active
    };
    let rows: Vec<_> = status.nodes.iter().filter(is_listed).map(build_node_row).collect();
    if !rows.is_empty() {
        print_line("")?;
        print_table(
            &["NODE", "ADDRESS", "DOMAIN", "STATE", "VERSION", "REPLICAS", "LEADERS", "COMMITS", "PREPARED"],
            rows,
        )?;
    }
    if let Some(description) = describe_diverged_replicas(&status) {
        print_line(format!("\n{description}"))?;
    }
    let loss_description = describe_lost_timelines(&status).or_else(|| describe_untrusted_disks(&status));
    if !status.contended_cells.is_empty() {
        let rows = status.contended_cells.into_iter().map(|cell| {
            vec![format!("{}/{}", cell.timeline, cell.object), cell.field, cell.transaction_count.to_string()]
        });
        print_line("\nContended fields")?;
        print_table(&["OBJECT", "FIELD", "TRANSACTIONS"], rows)?;
    }
    loss_description.map_or(Ok(()), |description| print_line(format!("\n{description}")))
}

fn describe_disk_pressure(node: &NodeStatus) -> Option<String> {
    let DiskSpace { pressure, total_bytes, free_bytes, reserved_bytes } = node.disk_space?;
    let effect = match pressure {
        DiskPressure::None => return None,
        DiskPressure::Low => "It will soon accept no further replica",
        DiskPressure::High | DiskPressure::Severe => "It accepts no further replica, so repairs and moves to it wait",
        DiskPressure::Full => "Vats that need it for a majority refuse the calls that delete nothing",
        DiskPressure::Exhausted => "It stores no write",
    };
    let [total_mib, free_mib, reserved_mib] =
        [total_bytes, free_bytes, reserved_bytes].map(|byte_count| byte_count >> 20);
    Some(format!(
        "Disk              node {} has {free_mib} of {total_mib} MiB free, of which {reserved_mib} are reserved. {effect}; \
         enlarge its disk, or add nodes",
        node.member.id
    ))
}

fn describe_tolerance(FailureTolerance { node_count, domain_count }: FailureTolerance) -> String {
    match (node_count, domain_count) {
        (0, _) => "no further failure".into(),
        (_, 0) => format!("the failure of {node_count} more node(s), but not that of a whole failure domain"),
        _ => format!("the failure of {node_count} more node(s), or of {domain_count} failure domain(s)"),
    }
}

fn describe_record(record: vatline_model::admin::record::RecordReport) -> String {
    let [stored_mib, max_mib] = [record.stored_bytes, record.max_bytes].map(|byte_count| byte_count.div_ceil(1 << 20));
    let expiry = if record.has_expired_turns { "older turns have expired" } else { "no turn has expired" };
    match record.start_time_ms {
        _ if record.max_bytes == 0 => "only in memory".into(),
        Some(time_ms) => format!("since {}, {stored_mib} of {max_mib} MiB, {expiry}", format_wall_time(time_ms)),
        None => format!("only in the log so far, 0 of {max_mib} MiB"),
    }
}

pub fn describe_lost_timelines(status: &ClusterStatus) -> Option<String> {
    (!status.lost_timelines.is_empty()).then(|| {
        let disks =
            describe_untrusted_disks(status).map(|description| format!("\n\n{description}")).unwrap_or_default();
        format!("lost timelines: {}: {LOST_TIMELINES_MESSAGE}{disks}", format_list(&status.lost_timelines, 12))
    })
}

/// Fails for a working cluster without a deploy, if the cluster directory has the root token of one.
pub fn check_first_founding(status: &ClusterStatus, cluster: &ClusterOptions) -> anyhow::Result<()> {
    let token_path = cluster.directory.join(ROOT_TOKEN_FILE);
    let has_directory = !status.unavailable_timelines.contains(&TimelineId::DIRECTORY);
    let is_deploy_lost = has_directory && status.deploy == DeployNumber(0) && token_path.exists();
    anyhow::ensure!(!is_deploy_lost, super::deploy::describe_second_founding(&token_path));
    Ok(())
}

fn describe_diverged_replicas(status: &ClusterStatus) -> Option<String> {
    let format_line = |node: &NodeStatus| {
        let (id, timelines) = (node.member.id, format_list(&node.diverged_timelines, 12));
        format!("Node {id} disagrees with other replicas on a committed entry of timeline(s) {timelines}.\n")
    };
    let lines: String =
        status.nodes.iter().filter(|node| !node.diverged_timelines.is_empty()).map(format_line).collect();
    (!lines.is_empty()).then(|| format!("{lines}{DIVERGED_REPLICA_REMEDY}"))
}

fn describe_untrusted_disks(status: &ClusterStatus) -> Option<String> {
    let lines = format_withheld_votes(status);
    (!lines.is_empty()).then(|| format!("{lines}{UNTRUSTED_DISK_REMEDY}"))
}

/// Returns one line for each node that withholds a vote.
pub fn format_withheld_votes(status: &ClusterStatus) -> String {
    let format_line = |node: &NodeStatus| {
        let (id, count, disk) = (node.member.id, node.withheld_timelines.len(), node.disk?);
        let reason = match disk {
            DiskState::Trusted => "Another node has not finished `accept-rollback`".to_owned(),
            disk => format!("Its disk is {disk}"),
        };
        (count > 0).then(|| format!("Node {id} withholds its vote in {count} timeline(s). {reason}.\n"))
    };
    status.nodes.iter().filter_map(format_line).collect()
}

fn build_node_row(node: &NodeStatus) -> Vec<String> {
    let format_count = |count: Option<u64>| count.map_or("-".into(), |count| count.to_string());
    let state = match (node.state, node.is_reachable) {
        (MemberState::Active, true) => "up",
        (MemberState::Active, false) => "unreachable",
        (MemberState::Dead, _) => "dead",
        (MemberState::Draining, true) => "draining",
        (MemberState::Draining, false) => "draining, unreachable",
        (MemberState::Removed, _) => "removed",
        (MemberState::Joining, _) => "joining",
    };
    let report = node.transactions.as_ref();
    vec![
        node.member.id.to_string(),
        node.member.peer_address.clone(),
        if node.member.failure_domain.is_empty() { "-".into() } else { node.member.failure_domain.clone() },
        node.degradation.map_or(state.into(), |cause| format!("{state}, degraded: {cause}")),
        node.version.clone().unwrap_or_else(|| "-".into()),
        node.replica_count.to_string(),
        format_count(node.leader_count.map(u64::from)),
        format_count(report.map(|report| report.single_timeline_commits_total + report.cross_timeline_commits_total)),
        format_count(report.map(|report| report.prepared_count)),
    ]
}
