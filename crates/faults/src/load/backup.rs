//! Backups under load. After the run, each is restored to a cluster of one node and read like the final state.

use std::{
    fs,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, bail};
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
    directory: Arc<TempDir>,
    /// The archive continues the backup up to `start`.
    is_recovery: bool,
}

/// Returns the cut that the refusal of a time names as having every call that may have been acknowledged by then.
fn find_complete_cut(message: &str) -> Option<u64> {
    message.split_once("  has every call")?.0.rsplit_once("--at ")?.1.parse().ok()
}

impl Load {
    pub async fn take_backup(&self) -> anyhow::Result<()> {
        let (start, directory) = (get_time(), tempfile::tempdir()?);
        self.operator.run_command(&["backup", &directory.path().join("backup").to_string_lossy()]).await?;
        self.backups.lock().push(BackupFiles {
            start,
            end: get_time(),
            directory: directory.into(),
            is_recovery: false,
        });
        Ok(())
    }

    /// The first call takes a backup. Each other one chooses a time, at `fraction` of the period since the previous one.
    pub async fn choose_recovery_time(&self, fraction: f64) -> anyhow::Result<()> {
        let Some((previous_end, directory)) =
            self.backups.lock().last().map(|files| (files.end, files.directory.clone()))
        else {
            return self.take_backup().await;
        };
        let end = get_time();
        let start = previous_end + ((end - previous_end) as f64 * fraction) as Time;
        self.backups.lock().push(BackupFiles { start, end, directory, is_recovery: true });
        Ok(())
    }

    pub async fn restore_backups(&self, operations: &[Operation]) -> anyhow::Result<Vec<Backup>> {
        let files = std::mem::take(&mut *self.backups.lock());
        stream::iter(&files).then(|files| self.restore_backup(files, operations)).try_collect().await
    }

    async fn restore_backup(&self, files: &BackupFiles, operations: &[Operation]) -> anyhow::Result<Backup> {
        let (location, directory) = (files.directory.path().join("backup"), tempfile::tempdir()?);
        let [hosts, cluster] = ["hosts", "cluster"].map(|name| directory.path().join(name));
        fs::write(&hosts, format!("127.0.0.1:{}", reserve_ports(2)))?;
        let operator = Operator::new(self.operator.binary.clone(), cluster);
        let mut arguments = vec![
            "restore".to_owned(),
            location.display().to_string(),
            format!("--hosts-file={}", hosts.display()),
            format!("--cluster-key={}/cluster.key", self.operator.cluster_directory.display()),
        ];
        if files.is_recovery {
            arguments.push(format!("--archive={}/archive", self.operator.cluster_directory.display()));
            arguments.push(format!(
                "--until={}",
                humantime::format_rfc3339(UNIX_EPOCH + Duration::from_micros(files.start))
            ));
        }
        let restore = async |arguments: &[String]| {
            operator.run_command(&Vec::from_iter(arguments.iter().map(String::as_str))).await
        };
        let result = restore(&arguments).await;
        let complete_cut = result.as_ref().err().and_then(|error| find_complete_cut(&format!("{error:#}")));
        if let Some(cut) = complete_cut {
            arguments.pop();
            arguments.push(format!("--at={cut}"));
            restore(&arguments).await?;
        } else {
            result?;
        }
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
        self.verify_effects(&client)
            .await
            .context("the restored cluster has wrong tasks, timers, jobs or index entries")?;
        Ok(Backup {
            start: files.start,
            is_recovery: files.is_recovery,
            is_time_refused: complete_cut.is_some(),
            accounts,
            dead_letters,
            outcomes,
        })
    }
}
