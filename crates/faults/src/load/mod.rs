//! The open-loop load. It knows nothing of the faults, so they can come from anywhere.

mod backup;
mod effects;
mod final_state;
mod generator;
mod metrics;
mod operation;
mod record;
mod rotation;
mod scenarios;
mod transport;
mod watches;

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::ensure;
use futures_util::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value as Json, json};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{MissedTickBehavior, interval, sleep, timeout},
};
use vatline_client::{Client, ClientConfig, Token, TransactionId, Value, format_token};

pub use self::{metrics::list_nodes_with_role, record::follow_record, transport::HttpClient};
use self::{operation::OperationDriver, scenarios::ScenarioLoad, transport::Invocation};
use crate::{
    history::{
        AccountIndex, Action, HOT_ACCOUNT, INITIAL_BALANCE, INITIAL_CREDIT, Operation, Scenario, Transaction,
        TurnSample,
    },
    operator::{LIVENESS_TIMEOUT, Operator},
};

/// Each has its own session, connections and view of the leaders.
const CLIENT_COUNT: usize = 3;
const MAX_RUNNING_OPERATIONS: usize = 10_000;
const TURN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const TURN_SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Operations per second.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Further sales per second, through one or both of two hot objects. The run then fails unless the nodes' metrics
    /// show a sequencer and mirrors.
    #[arg(long, default_value_t = 0)]
    pub hot_rate: u32,
    #[arg(long = "vats", default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..))]
    pub vat_count: u16,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(2..))]
    pub accounts_per_vat: u16,
    /// The most accounts that an audit reads as a call. As a query it reads all. Calls that read hundreds start a backlog.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    pub max_call_accounts: u16,
    /// Workers for each scenario: guessed rows, tryCall, new vats and destroy, dead letters, and large transactions.
    /// New vats can lose their majority in a fault that is meant to stop one timeline or none.
    #[arg(long = "scenario-workers", default_value_t = 0)]
    pub scenario_worker_count: u16,
    /// Workers whose calls and queries throw or exceed a limit if they see part of a transaction.
    #[arg(long = "comparison-workers", default_value_t = 0)]
    pub comparison_worker_count: u16,
    /// Live queries of a few accounts each. The fault `rotate` would retire their tokens.
    #[arg(long = "watchers", default_value_t = 0)]
    pub watcher_count: u16,
    /// Workers that enqueue and run tasks, set and cancel timers, start jobs and change an index.
    #[arg(long = "effect-workers", default_value_t = 0)]
    pub effect_worker_count: u16,
    /// Determines the operations and the choices of the faults, but not their interleaving.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

pub struct Load {
    pub operator: Arc<Operator>,
    pub accounts: Vec<Token>,
    pub root: Token,
    scenarios: ScenarioLoad,
    dispatchers: Vec<Token>,
    /// Each old token with its replacement.
    replaced_tokens: Mutex<Vec<(Token, Token)>>,
    options: LoadOptions,
    clients: Vec<Client>,
    pub http: HttpClient,
    key_prefix: u64,
    /// For each account, the number of keys that calls on it have used.
    key_counts: Mutex<Vec<u64>>,
    /// For each account, its licenses by the number of their purchase.
    licenses: Mutex<Vec<BTreeMap<Transaction, Token>>>,
    backups: Mutex<Vec<backup::BackupFiles>>,
    is_paused: AtomicBool,
}

impl Load {
    /// Deploys the application and creates the accounts.
    pub async fn set_up(operator: Arc<Operator>, options: LoadOptions) -> anyhow::Result<Self> {
        let root = operator.deploy_next_revision().await?;
        let client = create_client(&operator)?.with_timeout(LIVENESS_TIMEOUT);
        let (mut accounts, count) = (Vec::new(), usize::from(options.accounts_per_vat));
        for _ in 0..options.vat_count {
            let arguments = [accounts.len() as i64, count as i64, INITIAL_BALANCE, INITIAL_CREDIT].map(Value::from);
            let created = client.call(root, "createVat", &arguments).await?;
            accounts.extend((0..count).filter_map(|index| created[index].as_token()));
        }
        ensure!(accounts.len() == count * usize::from(options.vat_count), "createVat returned too few references");
        let first_accounts: Vec<_> = accounts.iter().copied().step_by(count).collect();
        Ok(Self {
            root,
            dispatchers: effects::create_dispatchers(&client, root, &first_accounts, &options).await?,
            scenarios: ScenarioLoad::set_up(operator.clone(), root, first_accounts, &options).await?,
            replaced_tokens: Mutex::default(),
            clients: (0..CLIENT_COUNT).map(|_| create_client(&operator)).collect::<Result<_, _>>()?,
            http: HttpClient::new(&operator.cluster_directory)?,
            key_prefix: RandomState::new().hash_one(()),
            key_counts: Mutex::new(vec![0; accounts.len()]),
            licenses: Mutex::new(vec![BTreeMap::new(); accounts.len()]),
            backups: Mutex::default(),
            is_paused: AtomicBool::new(false),
            operator,
            accounts,
            options,
        })
    }

    pub fn list_timelines(&self) -> Vec<u32> {
        let vats = self.accounts.chunks(self.options.accounts_per_vat.into());
        vats.map(|accounts| accounts[0].reference.timeline.0).collect()
    }

    /// While `is_paused`, no operation starts and no replica is sampled. Workers and watchers continue.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
    }

    /// Starts operations until `is_stopped`, and returns them in order once all have ended.
    pub async fn run_operations(self: Arc<Self>, is_stopped: watch::Receiver<bool>) -> anyhow::Result<Vec<Operation>> {
        let mut rng = SmallRng::seed_from_u64(self.options.seed);
        let LoadOptions { rate, hot_rate, max_call_accounts, .. } = self.options;
        let mut ticks = interval(Duration::from_secs(1) / (rate + hot_rate));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
        let (mut tasks, mut operations) = (JoinSet::new(), Vec::new());
        while !*is_stopped.borrow() {
            ticks.tick().await;
            while let Some(result) = tasks.try_join_next() {
                operations.push(result??);
            }
            if tasks.len() >= MAX_RUNNING_OPERATIONS || self.is_paused.load(Ordering::Relaxed) {
                continue;
            }
            let number = (operations.len() + tasks.len() + 1) as Transaction;
            let (load, mut rng) = (self.clone(), SmallRng::from_rng(&mut rng));
            tasks.spawn(async move {
                let choose_license = |rng: &mut SmallRng, account: AccountIndex| {
                    load.licenses.lock()[account].keys().nth_back(usize::from(rng.random_bool(0.3))).copied()
                };
                let (action, is_query) = if rng.random_ratio(hot_rate, rate + hot_rate) {
                    (generator::generate_sale(&mut rng, load.accounts.len()), false)
                } else {
                    generator::generate_action(&mut rng, load.accounts.len(), max_call_accounts.into(), choose_license)
                };
                let driver = OperationDriver::new(&load, number, action, rng);
                if is_query { Ok(driver.run_query().await) } else { driver.run_call().await }
            });
        }
        while let Some(result) = tasks.join_next().await {
            operations.push(result??);
        }
        operations.sort_by_key(|operation| operation.number);
        Ok(operations)
    }

    pub async fn run_scenarios(&self, is_stopped: watch::Receiver<bool>) -> anyhow::Result<Vec<Scenario>> {
        self.scenarios.run_workers(&self.options, is_stopped).await
    }

    /// Reads the replicas of one timeline after the other until `is_stopped`. Those that do not answer are skipped.
    pub async fn observe_turns(&self, is_stopped: watch::Receiver<bool>) -> Vec<TurnSample> {
        let mut samples = Vec::new();
        for timeline in self.list_timelines().into_iter().cycle().take_while(|_| !*is_stopped.borrow()) {
            if !self.is_paused.load(Ordering::Relaxed)
                && let Ok(Ok(location)) = timeout(TURN_SAMPLE_TIMEOUT, self.operator.locate_timeline(timeline)).await
            {
                let sample_replica = |&node| timeout(TURN_SAMPLE_TIMEOUT, self.operator.sample_turns(timeline, node));
                samples.extend(
                    join_all(location.replicas.iter().map(sample_replica)).await.into_iter().flatten().flatten(),
                );
            }
            sleep(TURN_SAMPLE_INTERVAL).await;
        }
        samples
    }

    /// A key is scoped to its reference, so all accounts use the same sequence of keys.
    fn allocate_key(&self, account: AccountIndex) -> TransactionId {
        let key_count = &mut self.key_counts.lock()[account];
        *key_count += 1;
        TransactionId::Keyed(format!("{}-{key_count}", self.key_prefix))
    }

    fn build_invocation(&self, number: Transaction, action: &Action) -> Invocation {
        let refer = |account: AccountIndex| format_reference(&self.accounts[account]);
        let (method, arguments) = match action {
            Action::Transfer { changes, message } | Action::Purchase { changes, message } => {
                let catalog = action.is_sale().then(|| refer(HOT_ACCOUNT));
                let changes = &changes[..changes.len() - usize::from(catalog.is_some())];
                let changes: Json = changes.iter().map(|&(account, delta)| json!([refer(account), delta])).collect();
                let message = message.map(|message| {
                    let (receiver, relay) = (refer(message.receiver), message.relay.map(refer));
                    json!({"receiver": receiver, "relay": relay, "delayMs": message.delay_ms, "isFailing": message.is_failing})
                });
                let method = if matches!(action, Action::Transfer { .. }) { "transfer" } else { "purchase" };
                (method, vec![json!(number), changes, json!(message), json!(catalog)])
            }
            Action::MoveCredit { receiver, amount, .. } => {
                ("moveCredit", vec![json!(number), refer(*receiver), json!(amount)])
            }
            Action::Download { .. } => ("download", vec![json!(number)]),
            Action::Preview { .. } => ("preview", Vec::new()),
            Action::CallOutsideFacet { .. } => ("record", vec![json!(number), json!(0)]),
            Action::Read { accounts } => {
                ("read", vec![accounts.iter().copied().map(refer).collect(), json!(number % 2 == 0)])
            }
            Action::Audit { accounts } => ("audit", vec![accounts.iter().copied().map(refer).collect()]),
        };
        let arguments = arguments.iter().map(|json| Value::from_json(json).expect("arguments are valid")).collect();
        Invocation { target: self.get_target(action), method, arguments }
    }

    fn get_target(&self, action: &Action) -> Token {
        match *action {
            Action::Download { account, license }
            | Action::Preview { account, license }
            | Action::CallOutsideFacet { account, license } => self.licenses.lock()[account][&license],
            _ => self.accounts[action.list_accounts()[0]],
        }
    }
}

fn format_reference(token: &Token) -> Json {
    json!({"$ref": format_token(token)})
}

pub fn create_client(operator: &Operator) -> anyhow::Result<Client> {
    Ok(Client::new(ClientConfig::load(&operator.cluster_directory)?)?)
}
