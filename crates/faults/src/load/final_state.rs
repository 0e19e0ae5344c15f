//! The end of a run: every outcome once more, then the accounts and the replicas' digests.

use std::{collections::HashSet, time::Duration};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::sleep;
use vatline_client::{Client, Token, Value, parse_transaction_id};

use super::{Load, create_client, generator::MAX_TIMER_DELAY_MS, transport::request_outcome};
use crate::{
    history::{Account, Exchange, History, Observation, Operation, Request, TurnSample, get_time},
    operator::retry_until_timeout,
};

const CONCURRENT_OUTCOME_REQUESTS: usize = 256;
const PAGE_ENTRY_COUNT: i64 = 2000;

impl Load {
    /// Completes `history` after the faults have ended. It fails only if the accounts cannot be read.
    pub async fn record_final_state(&self, history: &mut History) -> anyhow::Result<()> {
        let client = create_client(&self.operator)?;
        let outcomes = stream::iter(&mut history.operations)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_OUTCOME_REQUESTS, |operation| self.record_outcome(&client, operation));
        let outcomes = outcomes.await.context("an outcome is not available");
        // Lets the timers of aborted transactions fire, if they wrongly exist.
        sleep(Duration::from_millis(MAX_TIMER_DELAY_MS)).await;
        let deliveries = retry_until_timeout(async || {
            history.accounts = try_join_all(self.accounts.iter().map(|&token| read_account(&client, token))).await?;
            check_deliveries(history)
        });
        let deliveries = deliveries.await;
        let quiescence = retry_until_timeout(async || {
            let prepared_count = self.operator.check_health().await?.prepared_count;
            ensure!(prepared_count == 0, "the idle cluster has prepared_count={prepared_count}");
            Ok(())
        });
        let quiescence = quiescence.await;
        let samples =
            try_join_all(self.list_timelines().into_iter().map(|id| self.sample_converged_replicas(id))).await;
        let samples = samples.map(|samples| history.turn_samples.extend(samples.concat()));
        let errors = [outcomes, deliveries, quiescence, samples].into_iter().filter_map(Result::err);
        history.incidents.extend(errors.map(|error| format!("after the faults: {error:#}")));

        // The earlier reads may have overlapped the last deliveries.
        let read_accounts =
            async || try_join_all(self.accounts.iter().map(|&token| read_account(&client, token))).await;
        history.accounts = retry_until_timeout(read_accounts).await.context("cannot read the accounts")?;
        Ok(())
    }

    async fn record_outcome(&self, client: &Client, operation: &mut Operation) -> anyhow::Result<()> {
        let Some(id) = &operation.id else { return Ok(()) };
        let (id, target) = (parse_transaction_id(id)?, self.get_target(&operation.action));
        retry_until_timeout(async || {
            let start = get_time();
            let answer = request_outcome(client, target, &id).await.answer;
            let exchange = Exchange { request: Request::Outcome, is_http: false, start, end: get_time(), answer };
            operation.exchanges.push(exchange.clone());
            ensure!(exchange.answer.is_final(), "operation={} has answer={:?}", operation.number, exchange.answer);
            Ok(())
        })
        .await
    }

    /// Waits until the replicas of `timeline` have the same last turn. One that has just received a snapshot has none.
    async fn sample_converged_replicas(&self, timeline: u32) -> anyhow::Result<Vec<TurnSample>> {
        retry_until_timeout(async || {
            let replicas = self.operator.locate_timeline(timeline).await?.replicas;
            let samples = try_join_all(replicas.iter().map(|&node| self.operator.sample_turns(timeline, node))).await?;
            let last_indexes: HashSet<_> = samples.iter().filter_map(|sample| Some(sample.digests.last()?.0)).collect();
            ensure!(last_indexes.len() <= 1, "the replicas of timeline={timeline} end at indexes={last_indexes:?}");
            Ok(samples)
        })
        .await
    }
}

fn check_deliveries(history: &History) -> anyhow::Result<()> {
    let logged: HashSet<_> = history.accounts.iter().flat_map(|a| &a.log).map(|entry| entry.transaction).collect();
    let is_pending = |operation: &&Operation| {
        operation.action.get_message().is_some()
            && logged.contains(&operation.number)
            && !logged.contains(&-operation.number)
    };
    let pending_count = history.operations.iter().filter(is_pending).count();
    ensure!(pending_count == 0, "{pending_count} message(s) are not delivered");
    Ok(())
}

async fn read_account(client: &Client, token: Token) -> anyhow::Result<Account> {
    #[derive(Deserialize)]
    struct Description {
        observation: Observation,
        sizes: [usize; 2],
        migrated_versions: Vec<u32>,
    }
    let Description { observation, sizes, migrated_versions } =
        serde_json::from_value(client.query(token, "describe", &[]).await?.to_json())?;
    let log = scan_map(client, token, "scanLog").await?.into_iter().map(|(_, entry)| entry).collect();
    let credit_log = scan_map(client, token, "scanCreditLog").await?;
    Ok(Account { timeline: token.reference.timeline.0, observation, log, credit_log, sizes, migrated_versions })
}

async fn scan_map<T: DeserializeOwned>(client: &Client, token: Token, method: &str) -> anyhow::Result<Vec<(i64, T)>> {
    let mut entries: Vec<(i64, T)> = Vec::new();
    loop {
        let arguments = [entries.last().map_or(0, |&(key, _)| key + 1), PAGE_ENTRY_COUNT].map(Value::from);
        let page: Vec<_> = serde_json::from_value(client.query(token, method, &arguments).await?.to_json())?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}
