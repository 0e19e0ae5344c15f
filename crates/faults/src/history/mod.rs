//! What the clients sent and received, and the final state. The checks see nothing else.

mod record;
mod scenarios;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
    sync::LazyLock,
    time::{Instant, SystemTime},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use vatline_client::ErrorCode;

pub use self::{record::*, scenarios::*};

pub const INITIAL_BALANCE: i64 = 500;
pub const INITIAL_CREDIT: i64 = 100;
/// The plain object that most purchases change. Its version is their serial number.
pub const HOT_ACCOUNT: AccountIndex = 0;
/// A sale whose number is a multiple of this succeeds only at an even version of the hot account, as in `app.ts`.
pub const CONDITIONAL_SALE_STRIDE: Transaction = 199;
/// The roles that a fault has hit are those of this period before it.
const ROLE_WINDOW_MICROSECONDS: u64 = 3_000_000;
/// A node that has no metric sample for this long was stopped.
const MIN_SAMPLE_GAP_MICROSECONDS: u64 = 2_500_000;

/// Microseconds since 1970.
pub type Time = u64;
/// The number of an operation, from 1. Its negative stands for the turn that handles the operation's message.
pub type Transaction = i64;
pub type AccountIndex = usize;

/// Reads the wall clock only once, so that a clock step cannot reorder a history.
pub fn get_time() -> Time {
    static ORIGIN: LazyLock<(SystemTime, Instant)> = LazyLock::new(|| (SystemTime::now(), Instant::now()));
    (ORIGIN.0 + ORIGIN.1.elapsed()).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as Time
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub accounts: Vec<Account>,
    /// The operations whose messages are dead letters at the end of the run, once per letter.
    pub dead_letters: Vec<Transaction>,
    pub operations: Vec<Operation>,
    /// The live queries, with an exchange for each value.
    #[serde(default)]
    pub watches: Vec<Operation>,
    /// What the application's own check of its tasks and timers has found.
    pub effect_failure: Option<String>,
    pub backups: Vec<Backup>,
    /// Absent only after an incident.
    pub record: Option<Record>,
    pub scenarios: Scenarios,
    pub token_probes: Vec<TokenProbe>,
    pub faults: Vec<Fault>,
    pub turn_samples: Vec<TurnSample>,
    /// In order of time. Empty unless the load has a `hot_rate`.
    pub metric_samples: Vec<MetricSample>,
    /// The class version of the last deploy that succeeded.
    pub deployed_revision: u32,
    /// Failures to make progress: a node that crashed, a command that failed, a cluster that did not recover.
    pub incidents: Vec<String>,
}

/// A backup that was taken under load, as a cluster that was restored from it ends up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backup {
    /// When the command began, or the requested time of a recovery.
    pub start: Time,
    /// It is a point-in-time recovery from the archive.
    #[serde(default)]
    pub is_recovery: bool,
    /// The archive's clocks did not agree on a cut for `start`, so the recovery is to the cut that has at least its calls.
    #[serde(default)]
    pub is_time_refused: bool,
    pub accounts: Vec<Account>,
    pub dead_letters: Vec<Transaction>,
    /// For some operations, whether the restored cluster reports them as committed.
    pub outcomes: Vec<(Transaction, bool)>,
}

/// A node's answer to a token after a rotation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TokenProbe {
    pub node: u32,
    /// False if the token was replaced or its key retired.
    pub is_current: bool,
    pub is_accepted: bool,
}

/// An account at the end of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub timeline: u32,
    pub object: String,
    pub observation: Observation,
    /// Entry `n` produced version `n + 1`.
    pub log: Vec<Entry>,
    pub credit_log: Vec<(Transaction, i64)>,
    /// What `getSize` returned for `log` and `credit_log`.
    pub sizes: [usize; 2],
    /// The class version of the code that read the account.
    pub revision: u32,
    pub migrated_versions: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub transaction: Transaction,
    pub balance: i64,
    /// The class version of the code that wrote the entry.
    pub revision: u32,
    /// Set for a sale, and for the handler of its message.
    pub serial: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub account: AccountIndex,
    pub version: usize,
    pub balance: i64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub number: Transaction,
    pub action: Action,
    /// Absent for a query, and for an HTTP call whose caller has not learned the id that the node assigned.
    pub id: Option<String>,
    /// In the order of their ends.
    pub exchanges: Vec<Exchange>,
}

/// The first account of an action is its target. `license` is the number of the purchase that issued it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Transfer { changes: Vec<(AccountIndex, i64)>, message: Option<Message> },
    Purchase { changes: Vec<(AccountIndex, i64)>, message: Option<Message> },
    MoveCredit { sender: AccountIndex, receiver: AccountIndex, amount: i64 },
    Download { account: AccountIndex, license: Transaction },
    Preview { account: AccountIndex, license: Transaction },
    CallOutsideFacet { account: AccountIndex, license: Transaction },
    Read { accounts: Vec<AccountIndex> },
    Audit { accounts: Vec<AccountIndex> },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Message {
    pub receiver: AccountIndex,
    /// A second account that the handler changes.
    pub relay: Option<AccountIndex>,
    /// Set for a timer.
    pub delay_ms: Option<u64>,
    /// The handler throws after its changes.
    pub is_failing: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub request: Request,
    pub is_http: bool,
    /// The node to which an HTTP request was sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<u32>,
    pub start: Time,
    pub end: Time,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Call,
    Query,
    Outcome,
    /// A call with the key of a committed one, and other arguments.
    KeyReuse,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// An outcome request gives no result.
    Committed(Option<Vec<Observation>>),
    /// An outcome request gives no failure.
    Aborted(Option<Failure>),
    Refused(Failure),
    /// A timeout, or a broken connection.
    Unknown,
    /// The response has no meaning in the documented interface.
    Invalid(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub code: ErrorCode,
    pub message: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Fault {
    pub name: String,
    /// The fault was in full effect from `start` to `end`.
    pub start: Time,
    pub end: Time,
    /// When `status` showed full replication again.
    pub repair: Option<Time>,
    /// The timelines that had no majority from `start` to `end`.
    pub lost_timelines: Vec<u32>,
    /// Nodes were down from `start` to `end`, and availability is checked even if no timeline was lost.
    pub is_outage: bool,
    /// A planned operation, such as a move or a graceful stop, which must fail no request.
    pub is_planned: bool,
    /// A node's wall clock was wrong from `start` to `end`, so timers could fire early.
    pub is_clock_step: bool,
    /// The time within which commits should resume. It is reported and never asserted.
    pub target_ms: Option<u64>,
    /// The nodes that were hit. Only the checks of availability need those that stopped serving their metrics.
    pub nodes: Vec<u32>,
    /// What one of the nodes that were hit is expected to have been doing.
    pub role: Option<Role>,
    pub detail: String,
}

/// Some of the digests that one replica reported at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TurnSample {
    pub timeline: u32,
    pub node: u32,
    pub digests: Vec<(u64, String)>,
}

/// A node's part in the commits of a hot object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It leads the hot timeline that orders the calls into batches.
    Sequencer,
    Mirror,
    Relay,
    /// It leads the directory, and closes a stream.
    Witness,
}

/// The counters of one node at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MetricSample {
    pub time: Time,
    pub node: u32,
    pub totals: BTreeMap<Role, u64>,
}

/// Returns by how much each counter of each node rose between consecutive `samples`, if it did.
pub fn sum_increases<'a>(samples: impl IntoIterator<Item = &'a MetricSample>) -> BTreeMap<(Role, u32), u64> {
    let (mut increases, mut previous_totals) = (BTreeMap::new(), BTreeMap::new());
    for sample in samples {
        for (&role, &total) in &sample.totals {
            // A restart resets the counter.
            let previous = previous_totals.insert((role, sample.node), total).filter(|&previous| previous < total);
            previous.inspect(|previous| *increases.entry((role, sample.node)).or_default() += total - previous);
        }
    }
    increases
}

impl History {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is not a history", path.display()))
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?);
        serde_json::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    /// Returns true if the last value of `watch` is the final state of its accounts.
    pub fn has_final_value(&self, watch: &Operation) -> bool {
        let is_final = |seen: &Observation| {
            let state = self.accounts.get(seen.account).map(|account| account.observation);
            state.is_none_or(|state| *seen == Observation { credit: seen.credit.and(state.credit), ..state })
        };
        matches!(watch.exchanges.last(), Some(Exchange { answer: Answer::Committed(Some(value)), .. }) if value.iter().all(is_final))
    }

    /// Returns the timelines that `action` names, without those of its message.
    pub fn list_timelines(&self, action: &Action) -> Vec<u32> {
        let mut timelines: Vec<_> = action.list_accounts().iter().map(|&index| self.accounts[index].timeline).collect();
        timelines.sort_unstable();
        timelines.dedup();
        timelines
    }

    /// Returns the roles that the nodes which `fault` has hit had just before it, with those nodes.
    pub fn list_hit_roles(&self, fault: &Fault) -> Vec<(Role, u32)> {
        let (mut nodes, mut previous_times) = (fault.nodes.clone(), BTreeMap::new());
        for &MetricSample { time, node, .. } in &self.metric_samples {
            let gap = previous_times.insert(node, time).unwrap_or(time)..time;
            let overlap = gap.end.min(fault.end).saturating_sub(gap.start.max(fault.start));
            nodes.extend((overlap >= MIN_SAMPLE_GAP_MICROSECONDS).then_some(node));
        }
        let window = fault.start.saturating_sub(ROLE_WINDOW_MICROSECONDS)..fault.start;
        let increases = sum_increases(self.metric_samples.iter().filter(|sample| window.contains(&sample.time)));
        increases.into_keys().filter(|(_, node)| nodes.contains(node)).collect()
    }
}

impl Action {
    pub fn list_accounts(&self) -> Vec<AccountIndex> {
        match self {
            Self::Transfer { changes, .. } | Self::Purchase { changes, .. } => changes.iter().map(|c| c.0).collect(),
            Self::MoveCredit { sender, receiver, .. } => vec![*sender, *receiver],
            Self::Download { account, .. } | Self::Preview { account, .. } | Self::CallOutsideFacet { account, .. } => {
                vec![*account]
            }
            Self::Read { accounts } | Self::Audit { accounts } => accounts.clone(),
        }
    }

    /// Returns the log entries that a commit appends, as accounts and deltas.
    pub fn list_changes(&self) -> Vec<(AccountIndex, i64)> {
        match self {
            Self::Transfer { changes, .. } | Self::Purchase { changes, .. } => changes.clone(),
            Self::Download { account, .. } | Self::CallOutsideFacet { account, .. } => vec![(*account, 0)],
            _ => Vec::new(),
        }
    }

    pub fn get_message(&self) -> Option<Message> {
        if let Self::Transfer { message, .. } | Self::Purchase { message, .. } = self { *message } else { None }
    }

    /// Returns true if it takes a serial number from the hot account, which is then its last change.
    pub fn is_sale(&self) -> bool {
        matches!(self.list_changes()[..], [_, .., (HOT_ACCOUNT, 0)])
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Preview { .. } | Self::Read { .. } | Self::Audit { .. })
    }
}

impl From<vatline_client::Failure> for Failure {
    fn from(failure: vatline_client::Failure) -> Self {
        Self { code: failure.code, message: failure.message }
    }
}

impl Operation {
    /// Returns true if a node assigned the id. The record has another form of it.
    pub fn has_assigned_id(&self) -> bool {
        self.id.as_deref().is_some_and(|id| id.starts_with("vth1_"))
    }

    pub fn is_query(&self) -> bool {
        self.exchanges.iter().any(|exchange| exchange.request == Request::Query)
    }

    pub fn get_start(&self) -> Time {
        self.exchanges.iter().map(|exchange| exchange.start).min().unwrap_or_default()
    }

    /// Returns the first exchange that said committed or aborted.
    pub fn find_decision(&self) -> Option<&Exchange> {
        self.exchanges.iter().find(|exchange| exchange.answer.is_final())
    }

    /// Returns the first exchange that said committed.
    pub fn find_commit(&self) -> Option<&Exchange> {
        self.exchanges.iter().find(|exchange| matches!(exchange.answer, Answer::Committed(_)))
    }

    /// Returns what the client has learned about accounts: a result, or the balance that an error blames.
    pub fn find_observations(&self) -> Option<(&Exchange, Vec<Observation>)> {
        self.exchanges.iter().find_map(|exchange| match &exchange.answer {
            Answer::Committed(Some(observations)) => Some((exchange, observations.clone())),
            Answer::Aborted(Some(Failure { code: ErrorCode::ApplicationError, message })) => {
                Some((exchange, vec![serde_json::from_str(message).ok()?]))
            }
            _ => None,
        })
    }
}

impl Answer {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Committed(_) | Self::Aborted(_))
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        if let Self::Aborted(Some(failure)) | Self::Refused(failure) = self { Some(failure) } else { None }
    }

    pub fn has_code(&self, code: ErrorCode) -> bool {
        self.get_failure().is_some_and(|failure| failure.code == code)
    }
}
