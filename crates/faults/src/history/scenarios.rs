//! Short sequences of requests that use what the accounts do not. Their classes are in `scenarios.ts`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use vatline_client::ErrorCode;

use super::{Failure, Time};

/// A guess is wrong for these three tallies.
pub const DESTROYED_TALLY: usize = 0;
pub const FULL_TALLY: usize = 1;
const TRIPLING_TALLY: usize = 2;
/// Takes more than one step to apply, and more than one fragment to replicate.
pub const TABLE_ROW_COUNT: u64 = 2500;

pub fn get_multiplier(tally: usize) -> i64 {
    if tally == TRIPLING_TALLY { 3 } else { 1 }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scenarios {
    pub runs: Vec<Scenario>,
    /// The final total of each tally but the destroyed one.
    pub totals: BTreeMap<usize, i64>,
    pub ledgers: Vec<Ledger>,
}

/// A ledger at the end of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// By label, which starts with the scenario's number and a slash.
    pub effects: BTreeMap<String, usize>,
    /// The plain field and the counter.
    pub totals: [usize; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scenario {
    pub number: i64,
    pub plan: Plan,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Plan {
    /// Each payee gets the scenario's number times its multiplier.
    Payment {
        payer: usize,
        payees: Vec<usize>,
    },
    ReadTotals,
    /// Each callee is a ledger, and whether it throws after its effects.
    TriedCalls {
        caller: usize,
        callees: Vec<(usize, bool)>,
    },
    /// Creates an object, and races uses of it with its destruction. The last step reads it after the faults.
    Lifecycle {
        parent: usize,
        is_new_vat: bool,
        is_failing: bool,
        is_destroyed: bool,
    },
    /// A message fails, the cause is removed, and two concurrent commands resolve the dead letter.
    DeadLetter {
        sender: usize,
        receiver: usize,
        is_discarded: bool,
    },
    /// Rewrites a group of tables, and reads it meanwhile. After the faults, one more scenario only reads it.
    LargeWrite {
        group: usize,
    },
    /// Advances a pair of cursors, and compares them meanwhile and afterwards. The cursor at `root` is the target.
    Comparison {
        pair: usize,
        root: usize,
        failure: FailureKind,
    },
}

/// How a comparison fails if it sees part of a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Error,
    /// A limit of the commit.
    VatLimit,
    /// A limit of the engine.
    MemoryLimit,
}

/// A request with all its repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    /// That of the target.
    pub timeline: u32,
    pub method: String,
    /// Absent for a query.
    pub id: Option<String>,
    pub start: Time,
    pub end: Time,
    pub result: Result<Json, Failure>,
}

impl Step {
    pub fn get_error_code(&self) -> Option<ErrorCode> {
        self.result.as_ref().err().map(|failure| failure.code)
    }
}

impl Scenario {
    /// Iterates over the steps with `method` that succeeded, and their results.
    pub fn iter_results<'a>(&'a self, method: &'a str) -> impl Iterator<Item = (&'a Step, &'a Json)> {
        let steps = self.steps.iter().filter(move |step| step.method == method);
        steps.filter_map(|step| Some((step, step.result.as_ref().ok()?)))
    }

    /// Returns the ledger and the label of each effect that the answers imply.
    pub fn list_expected_effects(&self) -> Vec<(usize, String)> {
        let mut effects = Vec::new();
        for step in self.steps.iter().filter(|step| step.id.is_some() && step.result.is_ok()) {
            let mut add_effect = |ledger, name: &str| effects.push((ledger, format!("{}/{name}", self.number)));
            match self.plan {
                Plan::TriedCalls { caller, ref callees } => {
                    add_effect(caller, "caller");
                    for (index, &(callee, _)) in callees.iter().enumerate().filter(|(_, (_, is_failing))| !is_failing) {
                        for (ledger, name) in [(callee, "call"), (caller, "callback"), (caller, "message")] {
                            add_effect(ledger, &format!("{index}/{name}"));
                        }
                    }
                }
                Plan::Lifecycle { parent, .. } => add_effect(parent, &step.method),
                Plan::DeadLetter { receiver, is_discarded: false, .. } if step.method == "sendLetter" => {
                    add_effect(receiver, "letter");
                }
                _ => {}
            }
        }
        effects
    }
}
