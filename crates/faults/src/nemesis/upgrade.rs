//! Rolling upgrades to the test release, which changes the peer frames and a stored format.

use std::fs;

use anyhow::{Context, ensure};
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::time::timeout;

use super::{LocalCluster, Nemesis};
use crate::operator::{LIVENESS_TIMEOUT, retry_until_timeout};

impl Nemesis<'_> {
    pub(super) async fn upgrade_half(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let old_nodes: Vec<_> =
            cluster.nodes.iter().copied().filter(|node| !cluster.upgraded_nodes.contains(node)).collect();
        let nodes: Vec<_> =
            old_nodes.choose_multiple(&mut self.rng, cluster.nodes.len().div_ceil(2)).copied().collect();
        self.fault.detail = format!("nodes={nodes:?}");
        replace_release(cluster, nodes, true).await
    }

    /// Also checks that an early finalization and a late downgrade are refused.
    pub(super) async fn finalize_upgrade(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let operator = &self.load.operator;
        let finalize = async || operator.run_command(&["upgrade", "finalize"]).await;
        if cluster.nodes.iter().any(|node| !cluster.upgraded_nodes.contains(node)) && !cluster.upgraded_nodes.is_empty()
        {
            ensure!(
                finalize().await.is_err(),
                "the upgrade was finalized with only nodes={:?}",
                cluster.upgraded_nodes
            );
        }
        replace_release(cluster, cluster.nodes.clone(), true).await?;
        retry_until_timeout(finalize).await?;
        // Every node has now answered a peer that has the new version, or has asked one.
        cluster.wait_until_healthy().await?;

        let node = *cluster.nodes.choose(&mut self.rng).context("no node")?;
        cluster.stop_nodes(&[node], Signal::TERM).await?;
        let exit = timeout(LIVENESS_TIMEOUT, operator.spawn_node(node, false)?.wait()).await;
        let log = fs::read_to_string(operator.get_node_directory(node).join("node.log"))?;
        ensure!(
            exit.is_ok() && log.lines().last().is_some_and(|line| line.contains("the upgrade has been finalized")),
            "the previous release did not refuse the data of node={node}"
        );
        Ok(())
    }
}

/// Restarts those of `nodes` that run the other release, one at a time.
pub async fn replace_release(cluster: &mut LocalCluster, nodes: Vec<u32>, is_upgrade: bool) -> anyhow::Result<()> {
    for node in nodes {
        let has_changed =
            if is_upgrade { cluster.upgraded_nodes.insert(node) } else { cluster.upgraded_nodes.remove(&node) };
        if has_changed {
            cluster.stop_nodes(&[node], Signal::TERM).await?;
            cluster.wait_until_healthy().await?;
        }
    }
    Ok(())
}
