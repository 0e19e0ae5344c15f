//! The check that precedes the finalization of an upgrade.
//!
//! It protects availability only. A node that lacks the new version nevertheless is refused by its peers.

use vatline_model::{
    ClusterVersion, Failure,
    admin::directory::{ClusterStatus, MemberState, NodeStatus},
};

use super::refuse_request;

/// Returns the newest version of any node, if all support it. Unreachable nodes that are dead or joining do not count.
pub fn choose_version(status: &ClusterStatus) -> Result<ClusterVersion, Failure> {
    let newest_versions = status.nodes.iter().filter_map(|node| Some(node.supported_versions?.newest));
    let version = newest_versions.fold(status.cluster_version, Ord::max);
    let describe_obstacle = |node: &NodeStatus| match node.supported_versions {
        Some(supported) if supported.contains(version) => None,
        Some(supported) => Some(format!("node={} has supported_versions={supported}, so upgrade it", node.member.id)),
        None if matches!(node.state, MemberState::Dead | MemberState::Joining) => None,
        None => Some(format!("node={} is unreachable, so start or drain it", node.member.id)),
    };
    let obstacles: Vec<_> = status.nodes.iter().filter_map(describe_obstacle).collect();
    if obstacles.is_empty() {
        return Ok(version);
    }
    refuse_request(format!("cannot finalize cluster_version={version}: {}", obstacles.join("; ")))
}
