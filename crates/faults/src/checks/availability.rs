//! Progress. The bounds here are generous; the report has the measured times.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{AccountIndex, Action, Answer, Exchange, Failure, Fault, History, Operation, Request, Time};

/// Covers a commit that was complete before an outage and whose answer was still on its way.
const OUTAGE_MARGIN_MICROSECONDS: u64 = 100_000;
/// A client whose timeout is a few milliseconds can report `timeline_unavailable` before it has a connection.
const MIN_REFUSAL_MICROSECONDS: u64 = 100_000;
/// The time in which promise 5 lets the other operations resume.
const MAX_BACKLOG_MICROSECONDS: u64 = 2_000_000;
/// A cluster that refuses more of the operations as `overloaded` is saturated.
const MAX_SHED_PERCENT: usize = 10;
/// An outage may lower the share of the other operations that are served promptly by at most this factor.
const MAX_SERVICE_REDUCTION: usize = 2;
/// How long after its end a fault without a recorded repair can still explain a failure.
const ASSUMED_REPAIR_MICROSECONDS: u64 = 10_000_000;

/// A timeline without a majority refuses work and names itself. Everything else keeps committing.
pub fn check_availability(evidence: &Evidence) -> Vec<String> {
    check_outages(evidence.history, false)
}

pub(super) fn check_outages(history: &History, is_strict: bool) -> Vec<String> {
    let faults = history.faults.iter().filter(|fault| fault.is_outage || !fault.lost_timelines.is_empty());
    let outages = faults.map(|fault| Outage::new(history, fault, is_strict));
    let checks = [Outage::check_lost_timelines, Outage::check_other_timelines, Outage::check_service_level];
    outages.flat_map(|outage| checks.map(|check| check(&outage)).concat()).collect()
}

/// The parts of an account that can be blocked separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    Read,
    Balance,
    Credit,
}

/// The operations that began while some timelines had no majority.
struct Outage<'a> {
    lost: &'a [u32],
    stopped_nodes: &'a [u32],
    /// Shedding excuses no blocked account, and only an HTTP request to one of `stopped_nodes` does.
    is_strict: bool,
    /// The start, and the ends of the four quarters.
    times: [Time; 5],
    has_lost_account: bool,
    /// Those that need a lost timeline.
    affected: Vec<&'a Operation>,
    unaffected: Vec<&'a Operation>,
    /// Those that need no lost timeline, and began up to a quarter of the outage before it.
    earlier: Vec<&'a Operation>,
}

impl<'a> Outage<'a> {
    fn new(history: &'a History, fault: &'a Fault, is_strict: bool) -> Self {
        let (lost, window) = (&fault.lost_timelines, fault.start + OUTAGE_MARGIN_MICROSECONDS..fault.end);
        let list_operations =
            |window: Range<Time>| history.operations.iter().filter(move |o| window.contains(&o.get_start()));
        let is_affected =
            |operation: &&Operation| history.list_timelines(&operation.action).iter().any(|id| lost.contains(id));
        let earlier_window = fault.start.saturating_sub((fault.end - fault.start) / 4)..window.start;
        let (affected, unaffected) = list_operations(window).partition(is_affected);
        Self {
            lost,
            stopped_nodes: &fault.nodes,
            is_strict,
            times: [0, 1, 2, 3, 4].map(|quarter| fault.start + (fault.end - fault.start) * quarter / 4),
            has_lost_account: history.accounts.iter().any(|account| lost.contains(&account.timeline)),
            affected,
            unaffected,
            earlier: list_operations(earlier_window).filter(|operation| !is_affected(operation)).collect(),
        }
    }

    /// Iterates over the `timeline_unavailable` messages of an operation that began in the second half.
    fn refusals(&self, operation: &'a Operation) -> impl Iterator<Item = &'a str> {
        let [_, _, midpoint, _, end] = self.times;
        let exchanges = operation.exchanges.iter().filter(move |e| operation.get_start() >= midpoint && e.end < end);
        let failures = exchanges.filter_map(|exchange| exchange.answer.get_failure());
        failures.filter(|failure| failure.code == ErrorCode::TimelineUnavailable).map(|failure| &*failure.message)
    }

    fn check_lost_timelines(&self) -> Vec<String> {
        let (mut violations, lost, [_, _, midpoint, last_quarter, end]) = (Vec::new(), self.lost, self.times);
        let names_lost_timeline = |message: &str| list_named_timelines(message).iter().any(|id| lost.contains(id));
        for operation in &self.affected {
            if operation.find_commit().is_some_and(|commit| commit.end < end) {
                violations.push(format!("operation={} committed without timelines={lost:?}", operation.number));
            }
        }
        for operation in self.affected.iter().chain(&self.unaffected) {
            if let Some(message) = self.refusals(operation).find(|message| !names_lost_timeline(message)) {
                violations.push(format!("operation={} failed with {message:?}; lost={lost:?}", operation.number));
            }
        }
        if self.has_lost_account && self.affected.iter().all(|operation| self.refusals(operation).next().is_none()) {
            violations
                .push(format!("timelines={lost:?} had no majority, but nothing failed with timeline_unavailable"));
        }
        // By the third quarter every node knows of the loss. An HTTP request can go to a stopped node.
        let is_probe = |operation: &&&Operation| {
            (midpoint..last_quarter).contains(&operation.get_start()) && operation.exchanges.iter().all(|e| !e.is_http)
        };
        let is_answered = |operation: &&Operation| {
            operation.exchanges.iter().any(|exchange| exchange.end < end && exchange.answer != Answer::Unknown)
        };
        let (answered, waiting): (Vec<_>, Vec<_>) =
            self.affected.iter().filter(is_probe).copied().partition(is_answered);
        if waiting.len() > answered.len() {
            violations.push(format!("{} requests waited for timelines={lost:?} without a refusal", waiting.len()));
        }
        violations
    }

    fn check_other_timelines(&self) -> Vec<String> {
        let (mut violations, lost, [start, first_quarter, _, last_quarter, end]) = (Vec::new(), self.lost, self.times);
        // With several timelines lost, an attempt can stay in doubt and block others.
        if lost.len() > 1 {
            return violations;
        }
        // The loss of one timeline leaves nothing in doubt, not even for the operations that it has interrupted.
        for operation in self.earlier.iter().chain(&self.unaffected) {
            // Until a node has noticed the loss, it may shed calls for that timeline's full queue. It may do so again
            // after the outage, when a paused node forwards its HTTP requests.
            let is_shedding_allowed = |e: &Exchange| {
                !(first_quarter..end).contains(&e.start)
                    || (!self.is_strict && self.is_sent_to_stopped_node(e) && self.may_target_stopped_node(e))
            };
            let exchanges = operation
                .exchanges
                .iter()
                .filter(|e| !(e.answer.has_code(ErrorCode::Overloaded) && is_shedding_allowed(e)));
            let mut failures = exchanges.filter_map(|exchange| exchange.answer.get_failure());
            let is_for_lost_timeline =
                |failure: &&Failure| !lost.is_empty() && list_named_timelines(&failure.message) == lost;
            if let Some(failure) = failures.find(is_for_lost_timeline) {
                violations.push(format!("operation={} does not use the timeline of {failure:?}", operation.number));
            }
        }
        let mut executions = BTreeMap::<_, Vec<_>>::new();
        for operation in &self.unaffected {
            if let Some(message) = self.refusals(operation).next() {
                violations.push(format!("operation={} needs no lost timeline, but got {message:?}", operation.number));
            }
            // A failed bound is a read of the counter, and half of the credit moves end so.
            let out_of_bounds =
                || operation.exchanges.iter().find(|e| e.answer.has_code(ErrorCode::CounterOutOfBounds));
            if let Some(execution) = operation.find_commit().or_else(out_of_bounds) {
                list_accesses(operation).for_each(|access| executions.entry(access).or_default().push(execution.end));
            }
        }

        let is_shed =
            |operation: &Operation| operation.exchanges.iter().any(|e| e.answer.has_code(ErrorCode::Overloaded));
        let shed_count = self.unaffected.iter().filter(|operation| is_shed(operation)).count();
        let is_saturated = shed_count * 100 > self.unaffected.len() * MAX_SHED_PERCENT;
        // One slow request can be bad luck. An account is blocked if, besides, nothing of that kind executes on it.
        let (quarter, mut blocked) = (first_quarter - start, BTreeMap::new());
        for operation in self.unaffected.iter().filter(|operation| operation.get_start() < last_quarter) {
            // The backlog of the first seconds is a documented limit. A call that was given up then has not waited.
            let mut answers = operation.exchanges.iter().filter(|exchange| exchange.start < end);
            let is_given_up_early = !self.is_strict
                && answers.all(|e| {
                    e.end < first_quarter.min(start + MAX_BACKLOG_MICROSECONDS)
                        && e.answer.has_code(ErrorCode::Overloaded)
                });
            if self.is_served(operation) || is_given_up_early || self.has_missed_its_node(operation) {
                continue;
            }
            // A cluster that lacks CPU can skip an account for seconds, but must still write it once in the outage.
            let is_excused = !self.is_strict && (is_saturated || is_shed(operation));
            let window = if is_excused {
                start..end
            } else {
                operation.get_start()..end.min(operation.get_start() + 2 * quarter)
            };
            for access in list_accesses(operation).filter(|(_, access)| !is_excused || *access == Access::Balance) {
                if !executions.get(&access).is_some_and(|times| times.iter().any(|time| window.contains(time))) {
                    blocked.entry(access).or_insert(operation.number);
                }
            }
        }
        violations.extend(blocked.into_iter().map(|((account, access), number)| {
            format!("account={account} was blocked for access={access:?} from operation={number}; lost={lost:?}")
        }));
        violations
    }

    /// A locked hot object makes the cluster shed its calls, which [`Self::check_other_timelines`] takes for a lack of
    /// CPU. So the third quarter is also compared with the time before the outage, on the same machines.
    fn check_service_level(&self) -> Vec<String> {
        let [_, _, midpoint, last_quarter, _] = self.times;
        let later =
            self.unaffected.iter().filter(|operation| (midpoint..last_quarter).contains(&operation.get_start()));
        let measure_percent = |operations: &mut dyn Iterator<Item = &&Operation>, is_hot: bool| {
            let results: Vec<_> = operations
                .filter(|operation| operation.action.is_sale() == is_hot)
                .filter(|operation| !self.has_missed_its_node(operation))
                .map(|operation| self.is_served(operation))
                .collect();
            (100 * results.iter().filter(|&&is_served| is_served).count()).checked_div(results.len())
        };
        let compare = |is_hot| {
            let before = measure_percent(&mut self.earlier.iter(), is_hot)?;
            let during = measure_percent(&mut later.clone(), is_hot)?;
            (self.lost.len() <= 1 && during * MAX_SERVICE_REDUCTION < before).then(|| {
                format!("served_percent fell from {before} to {during} for is_hot={is_hot}; lost={:?}", self.lost)
            })
        };
        [false, true].into_iter().filter_map(compare).collect()
    }

    /// Returns true if a request may have gone to a stopped node, which says nothing of the others. Such a node answers
    /// only after the outage, if at all.
    fn may_target_stopped_node(&self, exchange: &Exchange) -> bool {
        exchange.is_http
            && (!self.is_strict || self.is_sent_to_stopped_node(exchange))
            && (exchange.answer == Answer::Unknown || (exchange.start..exchange.end).contains(&self.times[4]))
    }

    fn is_sent_to_stopped_node(&self, exchange: &Exchange) -> bool {
        exchange.node.is_some_and(|node| self.stopped_nodes.contains(&node))
    }

    fn has_missed_its_node(&self, operation: &Operation) -> bool {
        operation.exchanges.iter().any(|exchange| self.may_target_stopped_node(exchange))
    }

    /// Returns true if `operation` was decided within a quarter of the outage, and not as `timeline_unavailable`.
    fn is_served(&self, operation: &Operation) -> bool {
        operation.find_decision().is_some_and(|decision| {
            decision.end - operation.get_start() < self.times[1] - self.times[0]
                && !decision.answer.has_code(ErrorCode::TimelineUnavailable)
        })
    }
}

/// Returns the ids that follow the word "timeline" or "timelines". A message can also have node ids and addresses.
fn list_named_timelines(message: &str) -> Vec<u32> {
    let words = message.split(|character: char| !character.is_ascii_alphanumeric());
    let (mut timelines, mut is_in_list) = (Vec::new(), false);
    for word in words.filter(|word| !["", "and"].contains(word)) {
        match word.parse() {
            Ok(id) => timelines.extend(is_in_list.then_some::<u32>(id)),
            Err(_) => is_in_list = ["timeline", "timelines"].contains(&word),
        }
    }
    timelines
}

fn list_accesses(operation: &Operation) -> impl Iterator<Item = (AccountIndex, Access)> {
    let access = match operation.action {
        Action::MoveCredit { .. } => Access::Credit,
        ref action if action.is_write() => Access::Balance,
        _ => Access::Read,
    };
    operation.action.list_accounts().into_iter().map(move |account| (account, access))
}

/// A deploy, a move, a drain, a backup or a rolling restart makes no timeline unavailable to a native client.
pub fn check_planned_operations(evidence: &Evidence) -> Vec<String> {
    let (history, mut violations) = (evidence.history, Vec::new());
    let is_explained_by_fault = |exchange: &Exchange| {
        history.faults.iter().filter(|fault| !fault.is_planned).any(|fault| {
            fault.start <= exchange.end
                && exchange.start <= fault.repair.unwrap_or(fault.end + ASSUMED_REPAIR_MICROSECONDS)
        })
    };
    let is_failure = |exchange: &&Exchange| {
        exchange.answer.has_code(ErrorCode::TimelineUnavailable)
            && !exchange.is_http
            && exchange.request != Request::Outcome
            && (exchange.answer.is_final() || exchange.end - exchange.start >= MIN_REFUSAL_MICROSECONDS)
            && !is_explained_by_fault(exchange)
    };
    for fault in history.faults.iter().filter(|fault| fault.is_planned) {
        for operation in history.operations.iter().filter(|o| (fault.start..fault.end).contains(&o.get_start())) {
            if let Some(Exchange { answer, .. }) = operation.exchanges.iter().find(is_failure) {
                violations.push(format!("operation={} got {answer:?} during {}", operation.number, fault.name));
            }
        }
    }
    violations
}

/// No node crashed, the cluster repaired itself after each fault, and every timeline committed after the last one.
pub fn check_liveness(evidence: &Evidence) -> Vec<String> {
    let history = evidence.history;
    let last_end = history.faults.iter().map(|fault| fault.end).max().unwrap_or_default();
    let mut idle_timelines: BTreeSet<_> = history.accounts.iter().map(|account| account.timeline).collect();
    for operation in history.operations.iter().filter(|operation| operation.get_start() > last_end) {
        if evidence.is_applied(operation.number) {
            history.list_timelines(&operation.action).iter().for_each(|timeline| _ = idle_timelines.remove(timeline));
        }
    }
    let violations = idle_timelines.iter().map(|id| format!("timeline={id} committed nothing after the last fault"));
    history.incidents.iter().cloned().chain(violations).collect()
}
