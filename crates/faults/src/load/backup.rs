//! Backups under load. After the run, each is restored to a cluster of one node and read like the final state.

use std::fs;

use anyhow::bail;
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;
use tokio::time::Instant;

use super::{
    Load, create_client,
    final_state::{CONCURRENT_OUTCOME_REQUESTS, request_final_outcome},
};
use crate::{
    history::{Answer, Backup, Operation, Time, get_time},
    operator::{LIVENESS_TIMEOUT, Operator, retry_until},
    ports::reserve_ports,
};

/// The number of calls, up to the end of a backup, whose outcomes the restored cluster is asked for.
const SAMPLED_OUTCOME_COUNT: usize = 2000;

pub(super) struct BackupFiles {
    start: Time,
    end: Time,
    directory: TempDir,
}

impl Load {
    pub async fn take_backup(&self) -> anyhow::Result<()> {
        let (start, directory) = (get_time(), tempfile::tempdir()?);
        self.operator.run_command(&["backup", &directory.path().join("backup").to_string_lossy()]).await?;
        self.backups.lock().push(BackupFiles { start, end: get_time(), directory });
        Ok(())
    }

    pub async fn restore_backups(&self, operations: &[Operation]) -> anyhow::Result<Vec<Backup>> {
        let files = std::mem::take(&mut *self.backups.lock());
        stream::iter(&files).then(|files| self.restore_backup(files, operations)).try_collect().await
    }

    async fn restore_backup(&self, files: &BackupFiles, operations: &[Operation]) -> anyhow::Result<Backup> {
        let [location, hosts, cluster] = ["backup", "hosts", "cluster"].map(|name| files.directory.path().join(name));
        fs::write(&hosts, format!("127.0.0.1:{}", reserve_ports(2)))?;
        let operator = Operator::new(self.operator.binary.clone(), cluster);
        let key_argument = format!("--cluster-key={}/cluster.key", location.display());
        operator
            .run_command(&[
                "restore",
                &location.to_string_lossy(),
                "--hosts-file",
                &hosts.to_string_lossy(),
                &key_argument,
            ])
            .await?;
        let _node = operator.spawn_node(1, false)?;

        let (client, deadline) = (create_client(&operator)?, Instant::now() + LIVENESS_TIMEOUT);
        retry_until(deadline, async || operator.check_health().await).await?;
        retry_until(deadline, async || operator.run_command(&["cluster", "open"]).await).await?;
        let ask_outcome = async |operation: &Operation| match request_final_outcome(
            &client,
            self.get_target(&operation.action),
            operation,
            deadline,
        )
        .await?
        .answer
        {
            Answer::Committed(_) => Ok((operation.number, true)),
            Answer::Aborted(_) => Ok((operation.number, false)),
            answer => bail!("operation={} has answer={answer:?} after a restore", operation.number),
        };
        let writes = operations.iter().filter(|operation| operation.action.is_write() && operation.id.is_some());
        let sample = writes.filter(|operation| operation.get_start() < files.end).rev().take(SAMPLED_OUTCOME_COUNT);
        let outcomes =
            stream::iter(sample).map(&ask_outcome).buffered(CONCURRENT_OUTCOME_REQUESTS).try_collect().await?;
        let (accounts, dead_letters) = self.read_settled_state(&operator, operations, deadline).await?;
        Ok(Backup { start: files.start, accounts, dead_letters, outcomes })
    }
}
