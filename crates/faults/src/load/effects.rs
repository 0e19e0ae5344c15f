//! Tasks, cancellable timers, jobs and an index. `application/effects.ts` logs and checks their events.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{sync::watch, time::sleep};
use vatline_client::{Client, ErrorCode, Token, Value};

use super::{Load, LoadOptions};
use crate::operator::{LIVENESS_TIMEOUT, retry_until_timeout};

const STEP_INTERVAL: Duration = Duration::from_millis(40);

/// Creates a dispatcher beside each of the first three `neighbors`, unless `effect_worker_count` is 0.
pub(super) async fn create_dispatchers(
    client: &Client,
    root: Token,
    neighbors: &[Token],
    options: &LoadOptions,
) -> anyhow::Result<Vec<Token>> {
    if options.effect_worker_count == 0 {
        return Ok(Vec::new());
    }
    let created = client.call(root, "createDispatchers", &[neighbors.iter().copied().take(3).collect()]).await?;
    Ok(created.as_array().into_iter().flatten().filter_map(Value::as_token).collect())
}

impl Load {
    /// Fails unless every task and timer has exactly the promised events, some time after `is_stopped`.
    pub async fn run_effects(&self, is_stopped: watch::Receiver<bool>) -> anyhow::Result<()> {
        let worker_count = usize::from(self.options.effect_worker_count);
        let (client, dispatchers) = (&self.clients[0].with_timeout(LIVENESS_TIMEOUT), &self.dispatchers);
        let run_worker = async |index: usize| {
            let mut rng = SmallRng::seed_from_u64(self.options.seed ^ index as u64);
            for number in (index << 32..).take_while(|_| !*is_stopped.borrow()) {
                let [target, peer] = [(); 2].map(|()| dispatchers[rng.random_range(0..dispatchers.len())]);
                if let Err(error) =
                    client.call(target, "runStep", &[number.into(), peer.into(), dispatchers[0].into()]).await
                    && !matches!(error.code(), ErrorCode::TimelineUnavailable | ErrorCode::Overloaded)
                    && !error.to_string().contains("no effect")
                {
                    bail!("step={number} failed: {error}");
                }
                sleep(STEP_INTERVAL).await;
            }
            Ok(())
        };
        try_join_all((0..worker_count).map(run_worker)).await?;
        self.verify_effects(client).await
    }

    /// Runs the remaining tasks on the cluster of `client`, which can be a restored one, and waits until no violation is left.
    pub(super) async fn verify_effects(&self, client: &Client) -> anyhow::Result<()> {
        for &dispatcher in &self.dispatchers {
            retry_until_timeout(async || {
                while client.call(dispatcher, "workOnTasks", &[1.into()]).await?.as_i64() > Some(0) {}
                let violations = client.query(dispatcher, "listViolations", &[]).await?;
                ensure!(violations.as_array() == Some(&[]), "events={}", violations.to_json());
                Ok(())
            })
            .await?;
        }
        Ok(())
    }
}
