//! Kills nodes while no vat has a leader, so that the load activates each vat during the fault.

use anyhow::ensure;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::time::sleep;

use super::{FAULT_DURATION, FaultKind, LocalCluster, Nemesis};
use crate::{history::get_time, operator::retry_until_timeout};

impl Nemesis<'_> {
    pub(super) async fn kill_while_idle(&mut self, kind: FaultKind, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        self.load.set_paused(true);
        let result = self.kill_once_idle(kind, cluster).await;
        self.load.set_paused(false);
        result?;
        sleep(FAULT_DURATION).await;
        Ok(())
    }

    /// One node stays down.
    async fn kill_once_idle(&mut self, kind: FaultKind, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let status = retry_until_timeout(async || {
            let status = self.load.operator.check_health().await?;
            let leader_count: u32 = status.nodes.iter().filter_map(|node| node.leader_count).sum();
            ensure!(leader_count == 1, "leader_count={leader_count}, but only the directory may have a leader");
            Ok(status)
        })
        .await?;
        let hosts: Vec<_> = status.nodes.iter().filter(|node| node.replica_count > 0).map(|node| node.id).collect();
        let stopped_node = *hosts.choose(&mut self.rng).expect("a healthy cluster has replicas");
        self.fault.detail = format!("idle_vat_count={}, node={stopped_node} stays down", status.timeline_count - 1);
        self.fault.nodes = vec![stopped_node];
        self.fault.start = get_time();
        let nodes = if kind == FaultKind::KillAllWhileIdle { cluster.nodes.clone() } else { vec![stopped_node] };
        cluster.stop_nodes(&nodes, Signal::KILL).await?;
        nodes.into_iter().filter(|&node| node != stopped_node).try_for_each(|node| cluster.start_node(node))
    }
}
