//! The end of a run: every outcome once more, then the objects, the dead letters, the digests and the record.

use std::{collections::HashSet, time::Duration};

use anyhow::{Context, ensure};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{OptionFuture, try_join_all},
    stream,
};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};
use vatline_client::{Client, Token, Value, parse_transaction_id};

use super::{Load, create_client, generator::MAX_TIMER_DELAY_MS, record::reread_record, transport::request_outcome};
use crate::{
    history::{
        Account, Entry, Exchange, History, Observation, Operation, Record, Request, Scenario, Transaction, Turn,
        TurnSample, get_time,
    },
    operator::{LIVENESS_TIMEOUT, Operator, retry_until},
};

pub(super) const CONCURRENT_OUTCOME_REQUESTS: usize = 256;
/// Many more would overload the single node of a restored cluster.
const CONCURRENT_ACCOUNT_READS: usize = 8;
const PAGE_ENTRY_COUNT: i64 = 2000;
/// Replaces [`LIVENESS_TIMEOUT`] in a run that has failed already, so that it reaches its verdict soon.
const FAILED_RUN_TIMEOUT: Duration = Duration::from_secs(10);

impl Load {
    /// Completes `history` after the faults have ended. Each step that fails becomes an incident. `followed_turns` is
    /// awaited once the cluster is idle.
    pub async fn record_final_state(
        &self,
        history: &mut History,
        scenario_runs: anyhow::Result<Vec<Scenario>>,
        followed_turns: impl Future<Output = anyhow::Result<Vec<Turn>>>,
    ) {
        let get_deadline = |history: &History| {
            Instant::now() + if history.incidents.is_empty() { LIVENESS_TIMEOUT } else { FAILED_RUN_TIMEOUT }
        };
        history.deployed_revision = self.operator.get_deployed_revision();
        let outcomes = self.record_outcomes(get_deadline(history), &mut history.operations).await;
        record_result(history, outcomes);

        let state = self.read_settled_state(&self.operator, &history.operations, get_deadline(history)).await;
        (history.accounts, history.dead_letters) = record_result(history, state).unwrap_or_default();
        if !are_messages_handled(&history.operations, &history.accounts, &history.dead_letters) {
            history.incidents.push("after the faults: some messages are not delivered".into());
        }

        if let Some(runs) = record_result(history, scenario_runs) {
            let scenarios = self.scenarios.read_final_state(runs, get_deadline(history)).await;
            history.scenarios = record_result(history, scenarios).unwrap_or_default();
        }

        let check_quiescence = async || {
            let prepared_count = self.operator.check_health().await?.prepared_count;
            ensure!(prepared_count == 0, "the idle cluster has prepared_count={prepared_count}");
            Ok(())
        };
        let quiescence = retry_until(get_deadline(history), check_quiescence).await;
        record_result(history, quiescence);

        let deadline = get_deadline(history);
        let samples = self.list_timelines().into_iter().map(|id| self.sample_converged_replicas(id, deadline));
        let samples = record_result(history, try_join_all(samples).await);
        let final_samples = samples.unwrap_or_default().concat();

        let read_record = async {
            let (turns, reread_turns) =
                reread_record(create_client(&self.operator)?, &final_samples, followed_turns).await?;
            Ok(Record { turns, reread_turns: reread_turns.iter().map(Turn::get_summary).collect() })
        };
        let restore_backups =
            OptionFuture::from(history.incidents.is_empty().then(|| self.restore_backups(&history.operations)));
        let (record, backups) = tokio::join!(read_record, restore_backups);
        history.turn_samples.extend(final_samples);
        history.record = record_result(history, record);
        let backups = backups.transpose().context("cannot restore a backup");
        history.backups = record_result(history, backups).flatten().unwrap_or_default();

        if history.incidents.is_empty() {
            let rotation = self.finish_rotation(history).await;
            record_result(history, rotation);
        }
    }

    async fn record_outcomes(&self, deadline: Instant, operations: &mut [Operation]) -> anyhow::Result<()> {
        let client = create_client(&self.operator)?;
        let record_outcome = async |operation: &mut Operation| {
            let exchange =
                request_final_outcome(&client, self.get_target(&operation.action), operation, deadline).await?;
            operation.exchanges.push(exchange);
            Ok(())
        };
        let calls = stream::iter(operations.iter_mut().filter(|operation| operation.id.is_some())).map(Ok);
        calls.try_for_each_concurrent(CONCURRENT_OUTCOME_REQUESTS, &record_outcome).await
    }

    /// Returns the accounts and the dead letters once every message is handled, or as they are at `deadline`.
    pub(super) async fn read_settled_state(
        &self,
        operator: &Operator,
        operations: &[Operation],
        deadline: Instant,
    ) -> anyhow::Result<(Vec<Account>, Vec<Transaction>)> {
        let client = create_client(operator)?;
        let read_state = async || {
            let reads = stream::iter(&self.accounts).map(|&token| read_account(&client, token));
            let accounts: Vec<_> = reads.buffered(CONCURRENT_ACCOUNT_READS).try_collect().await?;
            let letters = try_join_all(self.list_timelines().into_iter().map(|id| operator.list_dead_letters(id)));
            // The failed handler of an account has made its operation the error message.
            let letters = letters.await?.into_iter().flatten().filter(|letter| letter.method != "handleLetter");
            let numbers =
                letters.map(|letter| letter.failure.message.parse().with_context(|| format!("unexpected {letter:?}")));
            anyhow::Ok((accounts, numbers.collect::<Result<Vec<_>, _>>()?))
        };
        // Lets the timers of aborted transactions fire, if they wrongly exist.
        sleep(Duration::from_millis(MAX_TIMER_DELAY_MS)).await;
        let check_deliveries = async || {
            let (accounts, dead_letters) = read_state().await?;
            ensure!(are_messages_handled(operations, &accounts, &dead_letters));
            Ok(())
        };
        // The checks name the messages that are missing.
        retry_until(deadline, check_deliveries).await.ok();
        // The earlier reads may have overlapped the last deliveries.
        retry_until(deadline, &read_state).await.context("cannot read the accounts")
    }

    /// Waits until the replicas of `timeline` have the same last turn. One that has just received a snapshot has none.
    async fn sample_converged_replicas(&self, timeline: u32, deadline: Instant) -> anyhow::Result<Vec<TurnSample>> {
        retry_until(deadline, async || {
            let replicas = self.operator.locate_timeline(timeline).await?.replicas;
            let samples = try_join_all(replicas.iter().map(|&node| self.operator.sample_turns(timeline, node))).await?;
            let last_indexes: HashSet<_> = samples.iter().filter_map(|sample| Some(sample.digests.last()?.0)).collect();
            ensure!(last_indexes.len() <= 1, "the replicas of timeline={timeline} end at indexes={last_indexes:?}");
            Ok(samples)
        })
        .await
    }
}

/// Repeats the outcome request until it has a final answer.
pub(super) async fn request_final_outcome(
    client: &Client,
    target: Token,
    call: &Operation,
    deadline: Instant,
) -> anyhow::Result<Exchange> {
    let id = parse_transaction_id(call.id.as_deref().context("the operation has no id")?)?;
    retry_until(deadline, async || {
        let start = get_time();
        let answer = request_outcome(client, target, &id).await.answer;
        ensure!(answer.is_final(), "the outcome of operation={} has answer={answer:?}", call.number);
        Ok(Exchange { request: Request::Outcome, is_http: false, node: None, start, end: get_time(), answer })
    })
    .await
}

fn record_result<T>(history: &mut History, result: anyhow::Result<T>) -> Option<T> {
    result.map_err(|error| history.incidents.push(format!("after the faults: {error:#}"))).ok()
}

fn are_messages_handled(operations: &[Operation], accounts: &[Account], dead_letters: &[Transaction]) -> bool {
    let entries = accounts.iter().flat_map(|account| &account.log).map(|entry| entry.transaction);
    let logged: HashSet<_> = entries.chain(dead_letters.iter().map(|number| -number)).collect();
    let mut senders = operations.iter().filter(|operation| operation.action.get_message().is_some());
    senders.all(|sender| !logged.contains(&sender.number) || logged.contains(&-sender.number))
}

async fn read_account(client: &Client, token: Token) -> anyhow::Result<Account> {
    #[derive(Deserialize)]
    struct Description {
        observation: Observation,
        sizes: [usize; 2],
        revision: u32,
        migrated_versions: Vec<u32>,
    }
    let Description { observation, sizes, revision, migrated_versions } =
        serde_json::from_value(client.query(token, "describe", &[]).await?.to_json())?;
    let log = scan_map::<Entry>(client, token, "scanLog").await?.into_iter().map(|(_, entry)| entry).collect();
    let credit_log = scan_map(client, token, "scanCreditLog").await?;
    let (timeline, object) = (token.reference.timeline.0, token.reference.object.to_string());
    Ok(Account { timeline, object, observation, log, credit_log, sizes, revision, migrated_versions })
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
