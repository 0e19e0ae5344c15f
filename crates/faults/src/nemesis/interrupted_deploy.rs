//! Interrupts the dry run and the backfill of one deploy, while the next deploy waits.

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tokio::time::sleep;
use vatline_client::Value;

use super::{FAULT_DURATION, LocalCluster, Nemesis};
use crate::{
    load::create_client,
    operator::{LIVENESS_TIMEOUT, retry_until_timeout},
};

/// With their slow migration, these make the backfill of a vat last for seconds.
const IDLE_OBJECTS_PER_VAT: i64 = 400;

impl Nemesis<'_> {
    /// Fails unless objects that nothing calls run the migration of each of the two deploys exactly once.
    pub(super) async fn interrupt_deploys(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let (load, mut groups) = (self.load, Vec::new());
        let (operator, client) = (&*load.operator, create_client(&load.operator)?.with_timeout(LIVENESS_TIMEOUT));
        let first_revision = operator.get_deployed_revision();
        for accounts in load.accounts.chunk_by(|first, second| first.reference.timeline == second.reference.timeline) {
            let arguments = [Value::Token(accounts[0]), IDLE_OBJECTS_PER_VAT.into()];
            groups.push(client.call(load.root, "createIdleGroup", &arguments).await?.as_token().context("no group")?);
        }

        let (leader, initial_status) =
            (self.choose_timeline().await?.replicas[0], operator.get_migration_status().await?);
        let interrupt_dry_run = async {
            while operator.get_migration_status().await? == initial_status {}
            cluster.stop_nodes(&[leader], Signal::KILL).await
        };
        tokio::try_join!(operator.deploy_next_revision(), interrupt_dry_run)?;
        operator.set_backfill_pause(true).await?;
        cluster.wait_until_healthy().await?;

        let mut remaining_counts = Vec::new();
        let interrupt_backfill = async {
            for step in [Step::Move, Step::KillLeader, Step::PauseLeader, Step::KillDirectoryLeader] {
                let leader = match step {
                    Step::KillDirectoryLeader => operator.locate_timeline(0).await?.leader.unwrap_or(leader),
                    _ => self.choose_timeline().await?.replicas[0],
                };
                remaining_counts.push(operator.set_backfill_pause(false).await?.count_remaining_objects());
                match step {
                    Step::Move => self.move_timeline().await?,
                    Step::PauseLeader => cluster.signal_node(leader, Signal::STOP)?,
                    Step::KillLeader | Step::KillDirectoryLeader => cluster.stop_nodes(&[leader], Signal::KILL).await?,
                }
                // This leaves objects for the later steps.
                operator.set_backfill_pause(true).await?;
                if let Step::PauseLeader = step {
                    sleep(FAULT_DURATION).await;
                }
                cluster.wait_until_healthy().await?;
            }
            operator.set_backfill_pause(false).await
        };
        tokio::try_join!(operator.deploy_next_revision(), interrupt_backfill)?;
        operator.wait_for_backfill().await?;
        (self.fault.detail, self.fault.target_ms) = (format!("remaining_counts={remaining_counts:?}"), None);

        let expected = format!("{first_revision},{}", first_revision + 1);
        for group in groups {
            let actual = retry_until_timeout(async || Ok(client.query(group, "listMigrations", &[]).await?)).await?;
            let actual = actual.to_json();
            ensure!(
                actual == serde_json::json!([expected]),
                "idle objects migrated from {actual}, expected={expected}"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Step {
    Move,
    KillLeader,
    PauseLeader,
    KillDirectoryLeader,
}
