//! The root's side of group commit: recognize a transaction that needs a hot row, hand it to that row's leader with the
//! other rows that it needs, and answer its client.

use std::{collections::BTreeMap, time::Duration};

use vatline_commit::Conclusion;
use vatline_model::{Invocation, Key, Lane, Now, Row, RowAddress, TimelineId};

use super::{Phase, Transaction, answers::Durability, linking::Linking};
use crate::{
    Host, Transactions,
    cells::{Fetched, RowWork, Works},
    leader::touches_columns,
    router::{Health, Route},
    wire::{Advice, HotRow, Member, MemberResult, Request, TaskId},
};

/// On a large cluster a node sees few transactions of a hot row, and should still remember it for the next.
/// A hint that is out of date costs one forwarded transaction, whose reply removes it.
const HINT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_HINTS: usize = 1024;
/// A transaction that batches have ejected this often, or that was incomplete twice, runs alone and locks the hot row
/// like any other. That stalls the queue for a whole commit, so it must not follow from a few aborted batches.
pub(super) const MAX_EJECTION_SCORE: u32 = 16;
/// A member that wrongly assumes an entry to be absent aborts its batch, so only its first tries may.
const MAX_ASSUMING_EJECTION_SCORE: u32 = 3;
const MAX_MEMBER_BYTES: usize = 64 << 10;

pub(super) struct Destination {
    queue: RowAddress,
    /// The transaction's hot rows, with its locks on them.
    hot_rows: Vec<(RowAddress, RowWork)>,
    /// The transaction must first reserve its other cells.
    pub is_reserving: bool,
}

#[derive(Debug)]
struct HotHint {
    row: HotRow,
    expires_at: Duration,
}

/// The hot rows of other nodes.
#[derive(Debug, Default)]
pub(super) struct HotHints {
    hints: BTreeMap<RowAddress, HotHint>,
}

impl HotHints {
    pub fn get_copy(&self, now: Now, address: &RowAddress) -> Option<Row> {
        self.get(now, address)?.row.clone()
    }

    /// Records that of `keys` in `timeline`, exactly `hot_rows` are hot.
    pub fn update(&mut self, now: Now, timeline: TimelineId, keys: &[Key], hot_rows: impl IntoIterator<Item = HotRow>) {
        if self.hints.len() >= MAX_HINTS {
            self.hints.clear();
        }
        if !self.hints.is_empty() {
            keys.iter().for_each(|key| drop(self.hints.remove(&RowAddress { timeline, key: key.clone() })));
        }
        for row in hot_rows {
            let address = RowAddress { timeline, key: row.key.clone() };
            self.hints.insert(address, HotHint { row, expires_at: now.monotonic + HINT_LIFETIME });
        }
    }

    /// Directs no other row to `queue` any more, because its own row has stopped being hot.
    fn remove_queue(&mut self, queue: &RowAddress) {
        self.hints.values_mut().for_each(|hint| _ = hint.row.advice.queue.take_if(|advised| advised == queue));
    }

    fn get(&self, now: Now, address: &RowAddress) -> Option<&HotRow> {
        self.hints.get(address).filter(|hint| now.monotonic < hint.expires_at).map(|hint| &hint.row)
    }
}

impl Transaction {
    pub(super) fn can_join_batch(&self) -> bool {
        self.lane == Lane::Inline && self.ejection_score < MAX_EJECTION_SCORE && self.forced_failure.is_none()
    }
}

impl Transactions {
    /// Returns the queue that the transaction should join, if it uses a hot row. Of several it takes the lowest, so that
    /// transactions which share hot rows meet in one queue.
    pub(super) fn find_queue(&self, host: &Host, transaction: &Transaction, works: &Works) -> Option<Destination> {
        if !transaction.can_join_batch() {
            return None;
        }
        let mut destination: Option<Destination> = None;
        for (&timeline, work) in works {
            let leader = self.leaders.get(&timeline);
            for (key, row) in &work.rows {
                let address = RowAddress { timeline, key: key.clone() };
                let advice = match leader {
                    Some(leader) => leader.contention.find_hot(host.now, key, row),
                    None => {
                        let hint = self.executor.hot_hints.get(host.now, &address);
                        hint.filter(|hot| touches_columns(row, &hot.columns)).map(|hot| hot.advice.clone())
                    }
                };
                let Some(Advice { is_reserving, queue, .. }) = advice else { continue };
                let is_healthy = |queue: &RowAddress| self.shared.router.get_health(queue.timeline) == Health::Healthy;
                let queue = queue.filter(is_healthy).unwrap_or_else(|| address.clone());
                let chosen = destination.get_or_insert_with(|| Destination {
                    queue: queue.clone(),
                    hot_rows: Vec::new(),
                    is_reserving,
                });
                chosen.queue = queue.min(chosen.queue.clone());
                chosen.is_reserving |= is_reserving;
                chosen.hot_rows.push((address, row.to_footprint(false)));
            }
        }
        destination
    }

    /// Returns the queue of the transaction's target, if its first round of fetches is likely to have been its last. It
    /// can then join without a complete execution, which would run on the one node that has no time to spare.
    pub(super) fn predict_queue(&self, host: &Host, transaction: &Transaction) -> Option<Destination> {
        let (hot, Invocation { target, method, .. }) = (transaction.window.as_ref()?, &transaction.invocation);
        let is_first_round = transaction.incomplete_count == 1 && transaction.round == 1;
        let is_target = hot.timeline == target.timeline && hot.key == Key::from_object(target.object);
        if !(is_first_round && is_target && self.executor.windows.is_predictable(hot, method)) {
            return None;
        }
        let advice = self.leaders.get(&hot.timeline)?.contention.get_advice(host.now, &hot.key)?;
        let has_hot_input =
            transaction.cache.rows.keys().any(|address| self.executor.hot_hints.get(host.now, address).is_some());
        (!advice.is_reserving && advice.queue.is_none() && !has_hot_input).then(|| Destination {
            queue: hot.clone(),
            hot_rows: Vec::new(),
            is_reserving: false,
        })
    }

    /// `works` is empty if the destination is only predicted.
    pub(super) fn forward(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        Destination { queue: hot, mut hot_rows, .. }: Destination,
        works: Works,
        mut inputs: Fetched,
    ) {
        // A call that has already waited is cheapest to finish in a batch.
        if transaction.first_conflict_at.is_none()
            && let Err(failure) = self.enter_backlog(host, &mut transaction)
        {
            return self.refuse(host, transaction, failure);
        }
        self.executor.windows.open(host, &hot, &transaction.invocation.method);
        if let Err(failure) = self.enter_window(host, &mut transaction, |address| *address == hot) {
            return self.refuse(host, transaction, failure);
        }
        inputs.rows.retain(|address, _| address.timeline != hot.timeline);
        inputs.scans.retain(|(timeline, _), _| *timeline != hot.timeline);
        let own_cells = hot_rows.extract_if(.., |(address, _)| *address == hot).flat_map(|(_, row)| row.cells);
        let columns = own_cells.filter(|cell| cell.is_self_conflicting()).map(|cell| cell.column).collect();
        if !works.is_empty() && transaction.ejection_score == 0 {
            self.executor.windows.set_predictable(&hot, transaction.incomplete_count <= 1 && hot_rows.is_empty());
        }
        inputs.vats.clone_from(&transaction.cache.vats);
        if inputs.get_byte_count() + transaction.invocation.arguments.len() > MAX_MEMBER_BYTES {
            transaction.ejection_score = MAX_EJECTION_SCORE;
            return self.reserve(host, transaction, &works);
        }
        transaction.round += 1;
        let member = Box::new(Member {
            key: hot.key.clone(),
            task: transaction.id,
            round: transaction.round,
            priority: transaction.priority,

            invocation: transaction.invocation.clone(),
            claim: transaction.get_claim().expect("a query does not commit"),
            inputs,
            columns,
            uses_queue_row: works.is_empty()
                || works.get(&hot.timeline).is_some_and(|work| work.get_row(&hot.key).is_some()),
            may_assume_absence: !works.is_empty() && transaction.ejection_score < MAX_ASSUMING_EJECTION_SCORE,
            is_linkable: transaction.is_linkable(hot.timeline, &hot_rows),
            hot_rows,
            leaders: works
                .keys()
                .filter_map(|&timeline| Some((timeline, self.shared.router.choose_node(host, timeline)?)))
                .collect(),
            link: None,
        });
        if let Some(acceptors) =
            self.shared.aggregation.get_link_acceptors(host, hot.timeline).filter(|_| member.is_linkable)
        {
            return self.start_linking(host, transaction, acceptors, Linking { hot, works, member, refusal: None });
        }
        // A stale member aborts its whole batch. The root's rows are the likeliest to change, and reserving them is free.
        let root = transaction.get_root();
        if let Some(leader) = self.leaders.get_mut(&root).filter(|_| works.len() > 1 || root != hot.timeline) {
            if !leader.try_reserve(
                &mut self.shared,
                host,
                transaction.priority,
                transaction.round,
                works[&root].clone(),
            ) {
                return self.reserve(host, transaction, &works);
            }
            if !transaction.reserved.contains(&root) {
                transaction.reserved.push(root);
            }
        }
        let route = self.shared.send_request(host, hot.timeline, Request::Enqueue(member), false);
        self.suspend(host, transaction, Phase::Forwarded { hot, works, route, sent_at: host.now.monotonic });
    }

    pub(crate) fn handle_dequeued(
        &mut self,
        host: &mut Host,
        task: TaskId,
        round: u32,
        result: MemberResult,
        hot_row: Option<HotRow>,
    ) {
        let Some(transaction) = self.executor.waiting.get_mut(&task).filter(|transaction| transaction.round == round)
        else {
            return;
        };
        let Some(hot) = transaction.phase.get_queue() else { return };
        if hot_row.is_none() {
            self.executor.hot_hints.remove_queue(hot);
        }
        self.executor.hot_hints.update(host.now, hot.timeline, std::slice::from_ref(&hot.key), hot_row);
        if let Phase::Linking(linking) = &mut transaction.phase {
            let MemberResult::Linked { timestamp, amendments, .. } = &result else {
                linking.refusal = Some(result);
                return;
            };
            let attempt = linking.member.link.as_ref().expect("the member is linked").attempt;
            self.end_attempt(host, attempt, Conclusion::Committed(*timestamp), amendments);
        }
        let mut transaction = self.executor.waiting.remove(&task).expect("the transaction was just found");
        let (hot, works) = match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Forwarded { hot, works, .. } => (hot, works),
            Phase::Linking(linking) => (linking.hot, linking.works),
            _ => unreachable!("the phase was just matched"),
        };
        // The network may have duplicated the request, so a copy of the member may still be queued whatever the reply.
        transaction.is_in_doubt = true;
        self.apply_member_result(host, transaction, &hot, &works, result);
    }

    pub(super) fn apply_member_result(
        &mut self,
        host: &mut Host,
        mut transaction: Box<Transaction>,
        hot: &RowAddress,
        works: &Works,
        result: MemberResult,
    ) {
        match result {
            MemberResult::Settled(verdict) | MemberResult::Linked { verdict, .. } => {
                let counters = &mut self.shared.counters;
                let commit_count = if works.len() == 1 {
                    &mut counters.single_timeline_commits_total
                } else {
                    &mut counters.cross_timeline_commits_total
                };
                *commit_count += u64::from(verdict.is_ok());

                self.answer_with_verdict(host, transaction, verdict, Durability::Durable);
            }
            MemberResult::Ejected { refused_rows } => {
                transaction.ejection_score += 1;
                transaction.exact_rows.extend(refused_rows);
                self.reserve(host, transaction, works);
            }
            MemberResult::Incomplete if works.is_empty() => {
                self.executor.windows.set_predictable(hot, false);
                self.restart_in_doubt(host, transaction);
            }
            MemberResult::Incomplete => {
                transaction.ejection_score += MAX_EJECTION_SCORE / 2;
                self.reserve(host, transaction, works);
            }
            MemberResult::Unknown => self.restart_in_doubt(host, transaction),
        }
    }

    pub(super) fn poll_forwarded(&mut self, host: &mut Host, transaction: Box<Transaction>, phase: Phase) {
        let Phase::Forwarded { hot, route, sent_at, .. } = &phase else { unreachable!("the caller matched the phase") };
        let shared = &mut self.shared;
        let age = host.now.monotonic.saturating_sub(*sent_at);
        // A probe for each member of a slow queue would add to the load that makes it slow.
        let is_aggregated = matches!(route, Some(Route::Aggregated { .. }));
        let is_late = age >= shared.settings.probe_delay * if is_aggregated { 1 } else { 4 };
        let is_lost = route.is_some_and(|route| shared.is_route_broken(host, hot.timeline, route))
            || (is_late && shared.probe_timeline(host, hot.timeline) != Health::Healthy)
            || age > shared.settings.recovery_timeout * 2;
        if is_lost { self.restart_in_doubt(host, transaction) } else { self.suspend(host, transaction, phase) }
    }
}
