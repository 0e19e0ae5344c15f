//! Runs the scenarios in closed loops. Each request is repeated under its id until it has a final answer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use serde_json::{Value as Json, json};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use vatline_client::{CallOptions, Client, Error, Token, Value, format_transaction_id, parse_token};

use super::{LoadOptions, create_client, format_reference};
use crate::{
    history::{
        DESTROYED_TALLY, FULL_TALLY, FailureKind, Ledger, Plan, Scenario, Scenarios, Step, TABLE_ROW_COUNT,
        get_multiplier, get_time,
    },
    operator::{LIVENESS_TIMEOUT, Operator, retry_until, retry_until_timeout},
};

/// One for each host, which is an account near which the objects are created. The first two hosts are the hot objects.
const LEDGER_COUNT: usize = 6;
const TALLY_COUNT: usize = 60;
/// The first tallies differ from all others.
const UNUSUAL_TALLY_COUNT: usize = 3;
/// The hosts of the tables in each group.
const TABLE_GROUPS: [&[usize]; 3] = [&[0, 1], &[1], &[2, 0]];
const CURSOR_PAIR_COUNT: usize = LEDGER_COUNT - 1;
const CONCURRENT_FINAL_READS: usize = 32;

type Generator = fn(&mut SmallRng) -> Plan;

/// Each kind of worker, with its mean pause in milliseconds.
const GENERATORS: [(u64, Generator); 6] = [
    (10, generate_payment),
    (300, |_| Plan::ReadTotals),
    (100, |rng| Plan::TriedCalls {
        caller: choose_ledger(rng),
        callees: (0..3).map(|_| (choose_ledger(rng), rng.random())).collect(),
    }),
    (500, |rng| Plan::Lifecycle {
        parent: choose_ledger(rng),
        is_new_vat: rng.random_bool(0.4),
        is_failing: rng.random_bool(0.2),
        is_destroyed: rng.random_bool(0.7),
    }),
    (1000, |rng| Plan::DeadLetter {
        sender: choose_ledger(rng),
        receiver: choose_ledger(rng),
        is_discarded: rng.random_bool(0.3),
    }),
    (1500, |rng| Plan::LargeWrite { group: rng.random_range(0..TABLE_GROUPS.len()) }),
];

const COMPARISON_GENERATOR: (u64, Generator) = (20, |rng| Plan::Comparison {
    pair: rng.random_range(0..CURSOR_PAIR_COUNT),
    root: rng.random_range(0..2),
    failure: [FailureKind::Error, FailureKind::VatLimit, FailureKind::MemoryLimit][rng.random_range(0..3)],
});

fn choose_ledger(rng: &mut SmallRng) -> usize {
    rng.random_range(0..LEDGER_COUNT)
}

/// An unusual payee is rare, because a node that has seen one stops guessing for a while.
fn generate_payment(rng: &mut SmallRng) -> Plan {
    let indexes = sample(rng, TALLY_COUNT - UNUSUAL_TALLY_COUNT, 4);
    let mut payees: Vec<_> = indexes.iter().map(|index| index + UNUSUAL_TALLY_COUNT).collect();
    payees.extend(rng.random_bool(0.03).then(|| rng.random_range(0..UNUSUAL_TALLY_COUNT)));
    Plan::Payment { payer: payees.remove(0), payees }
}

pub struct ScenarioLoad {
    operator: Arc<Operator>,
    client: Client,
    tallies: Vec<Token>,
    ledgers: Vec<Token>,
    table_groups: Vec<Vec<Token>>,
    cursor_pairs: Vec<Vec<Token>>,
    scenario_count: AtomicI64,
}

impl ScenarioLoad {
    /// `accounts` has one account of each vat.
    pub async fn set_up(
        operator: Arc<Operator>,
        root: Token,
        mut accounts: Vec<Token>,
        options: &LoadOptions,
    ) -> anyhow::Result<Self> {
        accounts[1..].rotate_right(1);
        let client = create_client(&operator)?;
        let create_object = async |method, host: usize, mut arguments: Vec<Value>| {
            arguments.push(accounts[host % LEDGER_COUNT % accounts.len()].into());
            let result = client.with_timeout(LIVENESS_TIMEOUT).call(root, method, &arguments).await?;
            result.as_token().with_context(|| format!("method={method} returned no reference"))
        };
        let create_tally = |index| {
            let max: i64 = if index == FULL_TALLY { 0 } else { 1 << 50 };
            create_object("createTally", index, vec![get_multiplier(index).into(), max.into()])
        };
        let create_tables =
            |hosts: &[usize]| try_join_all(hosts.iter().map(|&host| create_object("createTable", host, Vec::new())));
        let (tallies, ledgers, table_groups) = tokio::try_join!(
            try_join_all((0..TALLY_COUNT).map(create_tally)),
            try_join_all((0..LEDGER_COUNT).map(|host| create_object("createLedger", host, Vec::new()))),
            try_join_all(TABLE_GROUPS.map(create_tables)),
        )?;
        client.call(tallies[DESTROYED_TALLY], "destroyTally", &[]).await?;
        let create_pair =
            |index| try_join_all([index, index + 1].map(|host| create_object("createCursor", host, Vec::new())));
        let pair_count = if options.comparison_worker_count > 0 { CURSOR_PAIR_COUNT } else { 0 };
        let cursor_pairs = try_join_all((0..pair_count).map(create_pair)).await?;
        Ok(Self { operator, client, tallies, ledgers, table_groups, cursor_pairs, scenario_count: AtomicI64::new(0) })
    }

    /// Runs the workers of `options` until `is_stopped`.
    pub async fn run_workers(
        &self,
        options: &LoadOptions,
        is_stopped: watch::Receiver<bool>,
    ) -> anyhow::Result<Vec<Scenario>> {
        let run_worker = async |(pause_ms, generate_plan): (u64, Generator), mut rng: SmallRng| {
            let mut runs = Vec::new();
            while !*is_stopped.borrow() {
                let (number, plan) = (self.allocate_number(), generate_plan(&mut rng));
                let steps =
                    self.run_plan(number, &plan).await.with_context(|| format!("scenario={number}, {plan:?}"))?;
                runs.push(Scenario { number, plan, steps });
                sleep(Duration::from_millis(rng.random_range(0..2 * pause_ms))).await;
            }
            anyhow::Ok(runs)
        };
        let mut rng = SmallRng::seed_from_u64(options.seed);
        let generators = GENERATORS.repeat(options.scenario_worker_count.into()).into_iter();
        let generators = generators.chain([COMPARISON_GENERATOR].repeat(options.comparison_worker_count.into()));
        Ok(try_join_all(generators.map(|generator| run_worker(generator, SmallRng::from_rng(&mut rng))))
            .await?
            .concat())
    }

    fn allocate_number(&self) -> i64 {
        self.scenario_count.fetch_add(1, Ordering::Relaxed) + 1
    }

    async fn run_plan(&self, number: i64, plan: &Plan) -> anyhow::Result<Vec<Step>> {
        Ok(match *plan {
            Plan::Payment { payer, ref payees } => {
                let payees: Json = payees.iter().map(|&payee| format_reference(&self.tallies[payee])).collect();
                vec![self.send_call(self.tallies[payer], "pay", json!([number, payees])).await?]
            }
            Plan::ReadTotals => vec![self.read_totals().await?],
            Plan::TriedCalls { caller, ref callees } => {
                let format_callee =
                    |&(callee, is_failing): &(usize, bool)| (format_reference(&self.ledgers[callee]), is_failing);
                let callees: Vec<_> = callees.iter().map(format_callee).collect();
                vec![self.send_call(self.ledgers[caller], "tryCallees", json!([number, callees])).await?]
            }
            Plan::Lifecycle { parent, is_new_vat, is_failing, is_destroyed } => {
                let parent = self.ledgers[parent];
                let mut steps =
                    vec![self.send_call(parent, "createChild", json!([number, is_new_vat, is_failing])).await?];
                if let Ok(child) = steps[0].result.clone() {
                    let methods = ["useChild", if is_destroyed { "destroyChild" } else { "useChild" }, "useChild"];
                    steps.extend(
                        try_join_all(methods.map(|method| self.send_call(parent, method, json!([number, child]))))
                            .await?,
                    );
                }
                steps
            }
            Plan::DeadLetter { sender, receiver, is_discarded } => {
                let (label, receiver) = (format!("{number}/letter"), self.ledgers[receiver]);
                let step = self
                    .send_call(self.ledgers[sender], "sendLetter", json!([label, format_reference(&receiver)]))
                    .await?;
                if step.result.is_ok() {
                    self.resolve_dead_letter(receiver, &label, if is_discarded { "discard" } else { "retry" }).await?;
                }
                vec![step]
            }
            Plan::LargeWrite { group } => {
                let tables = &self.table_groups[group];
                let write =
                    self.send_call(tables[0], "writeTables", json!([format_references(tables), TABLE_ROW_COUNT]));
                let reads = stream::iter(0..3).then(|_| self.read_tables(group)).try_collect::<Vec<_>>();
                let (write, reads) = tokio::try_join!(write, reads)?;
                [vec![write], reads].concat()
            }
            Plan::Comparison { pair, root, failure } => {
                let cursors = &self.cursor_pairs[pair];
                let (target, other) = (cursors[root], format_reference(&cursors[1 - root]));
                let compare_pair = || self.send_call(target, "comparePair", json!([other, failure]));
                let (write, call, query) = tokio::try_join!(
                    self.send_call(target, "advancePair", json!([other])),
                    compare_pair(),
                    self.send_query(target, "comparePair", json!([other, failure])),
                )?;
                vec![write, call, query, compare_pair().await?]
            }
        })
    }

    /// Waits for the dead letter, lets its handler succeed, and runs `command` twice at once until the letter is gone.
    async fn resolve_dead_letter(&self, receiver: Token, label: &str, command: &str) -> anyhow::Result<()> {
        let timeline = receiver.reference.timeline.0;
        let find_letter = async || {
            let letters = self.operator.list_dead_letters(timeline).await?;
            anyhow::Ok(letters.into_iter().find(|letter| letter.failure.message == label))
        };
        let letter = retry_until_timeout(async || find_letter().await?.context("no dead letter is listed")).await?;
        repeat_until_success(async || self.send_call(receiver, "enableLabel", json!([label])).await).await?;
        let arguments = ["dead-letters", command, &timeline.to_string(), &letter.id];
        retry_until_timeout(async || {
            let results = tokio::join!(self.operator.run_command(&arguments), self.operator.run_command(&arguments));
            ensure!(find_letter().await?.is_none(), "the dead letter is still listed after {results:?}");
            Ok(())
        })
        .await
    }

    async fn read_totals(&self) -> anyhow::Result<Step> {
        let tallies = &self.tallies[DESTROYED_TALLY + 1..];
        self.send_query(tallies[0], "readTotals", json!([format_references(tallies)])).await
    }

    async fn read_tables(&self, group: usize) -> anyhow::Result<Step> {
        let tables = &self.table_groups[group];
        self.send_query(tables[0], "readTables", json!([format_references(tables)])).await
    }

    /// Reads every object after the faults have ended.
    pub async fn read_final_state(&self, mut runs: Vec<Scenario>, deadline: Instant) -> anyhow::Result<Scenarios> {
        let read_child = async |run: &mut Scenario| {
            let Some((_, child)) = run.iter_results("createChild").next() else { return Ok(()) };
            let child = parse_token(child["$ref"].as_str().context("createChild returned no reference")?)?;
            run.steps.push(self.send_query(child, "getUseCount", json!([])).await?);
            anyhow::Ok(())
        };
        stream::iter(&mut runs).map(Ok).try_for_each_concurrent(CONCURRENT_FINAL_READS, &read_child).await?;
        for group in 0..TABLE_GROUPS.len() {
            let steps = vec![repeat_until_success(async || self.read_tables(group).await).await?];
            runs.push(Scenario { number: self.allocate_number(), plan: Plan::LargeWrite { group }, steps });
        }
        let totals: Vec<i64> = parse_result(self.read_totals().await?)?;

        let read_ledger =
            async |&token: &Token| parse_result::<Ledger>(self.send_query(token, "describe", json!([])).await?);
        let read_ledgers = async || try_join_all(self.ledgers.iter().map(&read_ledger)).await;
        let check_deliveries = async || {
            let (ledgers, mut effects) = (read_ledgers().await?, runs.iter().flat_map(Scenario::list_expected_effects));
            ensure!(effects.all(|(ledger, label)| ledgers[ledger].effects.contains_key(&label)));
            Ok(())
        };
        // The checks name the effects that are missing.
        retry_until(deadline, check_deliveries).await.ok();
        Ok(Scenarios { ledgers: read_ledgers().await?, totals: (DESTROYED_TALLY + 1..).zip(totals).collect(), runs })
    }

    async fn send_call(&self, target: Token, method: &str, arguments: Json) -> anyhow::Result<Step> {
        let mut call =
            self.client.prepare_call(target, method, &parse_arguments(&arguments)?, CallOptions::default())?;
        let id = format_transaction_id(call.id());
        record_step(target, method, Some(id), async || call.send().await).await
    }

    async fn send_query(&self, target: Token, method: &str, arguments: Json) -> anyhow::Result<Step> {
        let arguments = parse_arguments(&arguments)?;
        record_step(target, method, None, async || self.client.query(target, method, &arguments).await.map(Some)).await
    }
}

async fn record_step(
    target: Token,
    method: &str,
    id: Option<String>,
    mut send_request: impl AsyncFnMut() -> Result<Option<Value>, Error>,
) -> anyhow::Result<Step> {
    let start = get_time();
    let result = retry_until_timeout(async || match send_request().await {
        Ok(value) => Ok(Ok(value.map_or(Json::Null, |value| value.to_json()))),
        Err(Error::Aborted(failure)) => Ok(Err(failure.into())),
        Err(error) => Err(error).with_context(|| format!("method={method} has no final answer")),
    });
    let result = result.await?;
    Ok(Step { timeline: target.reference.timeline.0, method: method.into(), id, start, end: get_time(), result })
}

async fn repeat_until_success(run_step: impl AsyncFn() -> anyhow::Result<Step>) -> anyhow::Result<Step> {
    retry_until_timeout(async || {
        let step = run_step().await?;
        parse_result::<Json>(step.clone()).map(|_| step)
    })
    .await
}

fn parse_result<T: serde::de::DeserializeOwned>(step: Step) -> anyhow::Result<T> {
    Ok(serde_json::from_value(step.result.map_err(|failure| anyhow!("method={} has {failure:?}", step.method))?)?)
}

fn parse_arguments(arguments: &Json) -> anyhow::Result<Vec<Value>> {
    Ok(arguments.as_array().into_iter().flatten().map(Value::from_json).collect::<Result<_, _>>()?)
}

fn format_references(tokens: &[Token]) -> Json {
    tokens.iter().map(format_reference).collect()
}
