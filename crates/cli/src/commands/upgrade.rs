//! `vatline upgrade`: shows and finalizes a rolling upgrade.

use serde_json::json;
use vatline_model::admin::directory::{ClusterStatus, DirectoryRequest, NodeStatus};

use crate::{
    options::{ClusterOptions, ask_directory},
    output::{print_json, print_line, print_table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster version, and the versions that each node supports.
    Status(ClusterOptions),
    /// Switch to the new release's messages and formats. No node can return to the previous release afterwards.
    Finalize(ClusterOptions),
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (cluster, request) = match command {
        Command::Status(cluster) => (cluster, DirectoryRequest::GetStatus),
        Command::Finalize(cluster) => (cluster, DirectoryRequest::FinalizeUpgrade),
    };
    let ClusterStatus { cluster_version, nodes, .. } =
        ask_directory(&cluster.create_operator_client()?, request).await?;
    let is_pending = nodes.iter().flat_map(|node| node.supported_versions).any(|range| range.newest > cluster_version);
    if cluster.is_json {
        let describe_node = |node: &NodeStatus| json!({"id": node.member.id, "version": node.version, "supported_versions": node.supported_versions});
        let nodes: Vec<_> = nodes.iter().map(describe_node).collect();
        return print_json(&json!({"cluster_version": cluster_version, "is_pending": is_pending, "nodes": nodes}));
    }
    print_line(format!("Cluster version {cluster_version}\n"))?;
    let build_row = |node: NodeStatus| {
        let supported_versions = node.supported_versions.map_or("-".into(), |range| range.to_string());
        vec![node.member.id.to_string(), node.version.unwrap_or_else(|| "unreachable".into()), supported_versions]
    };
    print_table(&["NODE", "RELEASE", "SUPPORTS"], nodes.into_iter().map(build_row))?;
    if is_pending {
        print_line("\nAny node can return to the previous release until you run `vatline upgrade finalize`.")?;
    }
    Ok(())
}
