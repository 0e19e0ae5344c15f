//! One batch of a [`Queue`]: the execution of its members, its attempt, and what follows a refusal.
//!
//! A refused row that one member used ejects that member, whose root retries it under a reservation. A refused row that
//! several used is reserved by the queue from then on. The other members execute again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use smallvec::SmallVec;
use vatline_commit::{Conclusion, Link, Role};
use vatline_model::{Execution, Key, Row, RowAddress, TimelineId, Urgency};

use super::{
    Amendments, MemberLink,
    acceptors::Preference,
    attempts::Plan,
    queue::{Queue, Queued},
    source::{LinkedSource, LocalSource},
};
use crate::{
    Host, Transactions,
    cells::{Fetched, Works, Workspace, WorkspaceTurn},
    claim::execute_turn,
    leader::{Freshness, Gated},
    outcomes::Verdict,
    router::Health,
    wire::{Member, MemberResult, Priority, Refusal, TaskId},
};

/// Members execute for this long at a time, so that the node's other work is not delayed.
const SLICE_TIME: Duration = Duration::from_millis(2);
/// The same while the previous batch commits. Nothing waits for these executions yet.
pub(crate) const EARLY_SLICE_TIME: Duration = Duration::from_micros(500);
const MAX_BATCH_BYTES: usize = 4 << 20;
/// On a large cluster. Each participant gets a frame and stores the list of all, so more would outlast the timeouts.
const MAX_BATCH_PARTICIPANTS: usize = 768;
/// The descriptor of a batch holds their amendments, and every message of a recovery holds the descriptor.
const MAX_LINKED_MEMBERS: usize = 256;
/// Linking is suspended when about one in 8 members is prepared in vain.
const MISMATCH_COST: u32 = 8;
const MAX_MISMATCH_SCORE: u32 = 4 * MISMATCH_COST;
/// How long after a refusal the queue keeps reserving a row.
const SHARING_TIME: Duration = Duration::from_secs(1);
/// A member whose batches aborted this often goes back to its root.
const MAX_ABORTS: u32 = 4;
/// A member costs the hot leader about as much CPU time as this many row writes, and a whole batch writes the row once.
const WRITES_PER_MEMBER: u64 = 18;

pub(super) struct Executed {
    pub queued: Queued,
    verdict: Verdict,
    addresses: Vec<RowAddress>,
    timelines: SmallVec<[TimelineId; 8]>,
    /// Empty unless it is linked.
    amendments: Amendments,
}

#[derive(Default)]
pub(super) struct Forming {
    pub members: Vec<Executed>,
    /// Those that cannot share a batch with `members`.
    pub skipped: Vec<Queued>,
    /// Set by the first member that uses another timeline: the acceptors if it is linked, or else `None`.
    link_acceptors: Option<Option<[TimelineId; 3]>>,
    /// The participants of its attempt, counted once for each member.
    participant_count: usize,
    linked_count: usize,
    workspace: Workspace,
    /// Two copies of one transaction must not share a batch.
    claims: BTreeSet<(TimelineId, Key)>,
    byte_count: usize,
}

impl Forming {
    pub fn iter_queued(&self) -> impl Iterator<Item = &Queued> {
        self.members.iter().map(|executed| &executed.queued).chain(&self.skipped)
    }
}

pub(super) struct Committing {
    members: Vec<Executed>,
    works: Works,
    /// Rows as they are if the batch commits. `None` if the batch scans, since no copy can stand in for a range.
    predicted_rows: Option<BTreeMap<RowAddress, Row>>,
}

impl Committing {
    pub fn iter_queued(&self) -> impl Iterator<Item = &Queued> {
        self.members.iter().map(|executed| &executed.queued)
    }
}

impl Transactions {
    /// Adds members to the forming batch while `can_continue`. Returns true if it stopped only for lack of time.
    pub(super) fn execute_members(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        can_continue: impl Fn(&Queue) -> bool,
    ) -> bool {
        let slice_time = if queue.committing.is_some() { EARLY_SLICE_TIME } else { SLICE_TIME };
        let time_limit = host.engine.get_busy_time() + slice_time;
        while queue.forming.members.len() < self.shared.settings.max_batch_members
            && queue.forming.byte_count < MAX_BATCH_BYTES
            && queue.forming.linked_count < MAX_LINKED_MEMBERS
            && (queue.forming.participant_count < MAX_BATCH_PARTICIPANTS
                || self.shared.node_count < self.shared.settings.min_aggregation_nodes)
            && queue.committing.as_ref().is_none_or(|batch| batch.predicted_rows.is_some())
            && !queue.members.is_empty()
            && can_continue(queue)
        {
            if host.engine.get_busy_time() > time_limit {
                return true;
            }
            let queued = queue.members.pop_front().expect("the queue is not empty");
            let link_acceptors = queued.member.link.as_ref().map(|link| link.acceptors);
            if !queued.member.is_confined_to(queue.address.timeline)
                && *queue.forming.link_acceptors.get_or_insert(link_acceptors) != link_acceptors
            {
                queue.forming.skipped.push(queued);
            } else if let Err((queued, result)) = self.execute_member(host, queue, queued) {
                let hot_row = self.describe_hot_row(host, &queue.address);
                self.dequeue(host, queue, &queued.member, result, &hot_row);
            }
        }
        false
    }

    fn execute_member(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        mut queued: Queued,
    ) -> Result<(), (Queued, MemberResult)> {
        let ejected = MemberResult::Ejected { refused_rows: Vec::new() };
        let hot = queue.address.timeline;
        match &queued.member.link {
            Some(link) if !self.can_link(host, hot, link) => return Err((queued, MemberResult::Unknown)),
            // A root that has missed the announcement is likely to have failed links, which would delay the whole batch.
            None if queued.member.is_linkable && self.shared.aggregation.get_link_acceptors(host, hot).is_some() => {
                self.shared.share_announcement(host, hot, queued.member.priority.executor, Default::default());
                return Err((queued, ejected));
            }
            _ => {}
        }
        let Queue { forming, committing, copies, mismatch_score, .. } = queue;
        let Member { invocation, claim, inputs, may_assume_absence, link, .. } = &mut *queued.member;
        let mut no_inputs = Fetched::default();
        let (inputs, prepared_inputs) = if link.is_some() { (&mut no_inputs, Some(inputs)) } else { (inputs, None) };
        let source = &mut LocalSource {
            leaders: &self.leaders,
            timelines: host.timelines,
            predicted_rows: committing.as_ref().and_then(|batch| batch.predicted_rows.as_ref()),
            fetched: inputs,
            choose_copy: &|address, fetched| copies.get(address).map(|(row, _)| row.clone()).or(fetched),
            may_assume_absence: *may_assume_absence,
        };
        let source =
            &mut WorkspaceTurn { workspace: &mut forming.workspace, source, wall_time_ms: invocation.wall_time_ms };
        self.shared.counters.executions_total += 1;
        let (execution, mut workspace) = match prepared_inputs {
            Some(inputs) => {
                execute_turn(host.engine, invocation, Some(claim), &mut LinkedSource { hot, batch: source, inputs })
            }
            None => execute_turn(host.engine, invocation, Some(claim), source),
        };
        let verdict = match execution {
            Execution::Returned(result) => Ok(result),
            Execution::Failed(failure) => Err(failure),
            _ if link.is_some() => return Err((queued, self.record_mismatch(host, hot, mismatch_score))),
            _ => return Err((queued, MemberResult::Incomplete)),
        };
        claim.record_verdict(&mut workspace, invocation, &verdict);
        let mut amendments = Amendments::new();
        if let Some(link) = link {
            let Some(covered) = link.compute_amendments(&workspace.extract_other_works(hot)) else {
                return Err((queued, self.record_mismatch(host, hot, mismatch_score)));
            };
            *mismatch_score = mismatch_score.saturating_sub(1);
            amendments = covered;
            workspace.get_work(hot);
        }
        let timelines = workspace.list_timelines();
        // A member that seemed confined to the hot timeline may no longer be.
        if timelines[..] != [hot] && forming.link_acceptors.get_or_insert(None).is_some() {
            return Err((queued, MemberResult::Incomplete));
        }
        let is_healthy = timelines.iter().all(|&timeline| self.shared.router.get_health(timeline) == Health::Healthy);
        if !is_healthy || !forming.claims.insert((invocation.target.timeline, claim.get_key())) {
            return Err((queued, ejected));
        }
        let addresses = workspace.iter_addresses().cloned().collect();
        forming.byte_count += workspace.get_written_byte_count()
            + amendments.iter().flat_map(|(_, work)| work).map(Bytes::len).sum::<usize>();
        forming.linked_count += usize::from(link.is_some());
        forming.participant_count += timelines.len() - 1;
        forming.workspace.merge_member(workspace);
        forming.members.push(Executed { queued, verdict, addresses, timelines, amendments });
        Ok(())
    }

    /// Replaces the announced acceptors if they are those of `link`, and have failed.
    fn can_link(&mut self, host: &Host, hot: TimelineId, link: &MemberLink) -> bool {
        let leader = &self.leaders[&hot];
        let are_acceptors_healthy = self.shared.are_acceptors_healthy(&link.acceptors);
        if !are_acceptors_healthy && self.shared.aggregation.get_link_acceptors(host, hot) == Some(link.acceptors) {
            self.shared.announce_aggregators(host, hot, leader.epoch);
        }
        if !are_acceptors_healthy {
            // A root that has missed their replacement would link its next member with them too.
            self.shared.share_announcement(host, hot, link.attempt.executor, Default::default());
        }
        // A member that falls below the horizon of an acceptor would abort the batch.
        let age = Duration::from_nanos(self.shared.clock.get_latest().0.saturating_sub(link.attempt.start.0));
        are_acceptors_healthy && age < self.shared.settings.horizon_lag * 3 / 4 && leader.can_link(link.attempt)
    }

    /// Returns the result of a linked member that needs more than it has prepared.
    fn record_mismatch(&mut self, host: &Host, hot: TimelineId, score: &mut u32) -> MemberResult {
        *score += MISMATCH_COST;
        if *score >= MAX_MISMATCH_SCORE {
            *score = 0;
            self.shared.aggregation.suspend_links(host, hot);
        }
        MemberResult::Ejected { refused_rows: Vec::new() }
    }

    /// Starts the attempt of the forming batch, if it has members.
    pub(super) fn commit_batch(&mut self, host: &mut Host, queue: &mut Queue, priority: Priority) {
        let Forming { members, workspace, link_acceptors, .. } = queue.take_forming();
        if members.is_empty() {
            return;
        }
        let predicted_rows = workspace.predict_rows(|timeline| self.leaders.contains_key(&timeline));
        let (hot, mut works) = (queue.address.timeline, workspace.into_works());
        if link_acceptors.flatten().is_some() {
            // A member that left the batch may have scanned another timeline.
            works.retain(|&timeline, _| timeline == hot);
        }
        let predicted_rows = works.values().all(|work| work.scans.is_empty()).then_some(predicted_rows);
        let batch = Committing { members, works, predicted_rows };
        host.placement.record_load(hot, WRITES_PER_MEMBER * batch.members.len() as u64);
        self.shared.is_relaying = true;
        let create_link = |executed: &Executed| {
            Some(Link {
                member: executed.queued.member.link.as_ref()?.attempt,
                participants: executed.amendments.clone(),
            })
        };
        let links: Arc<[Link]> = batch.members.iter().filter_map(create_link).collect();
        let link_count = links.len() as u64;
        let started = match link_acceptors.flatten().filter(|_| !links.is_empty()) {
            Some(acceptors) => {
                let plan = Plan::Fixed(acceptors, Role::Batch(links));
                self.start_attempt(host, queue.id, plan, priority, &batch.works)
            }
            None if batch.works.keys().eq([&hot]) => return self.commit_local_batch(host, queue, batch, priority),
            None => {
                self.start_attempt(host, queue.id, Plan::Independent(Preference::Avoid(hot)), priority, &batch.works)
            }
        };
        match started {
            Ok(_) => {
                let counters = &mut self.shared.counters;
                counters.batches_total += 1;
                counters.batch_members_total += batch.members.len() as u64;
                counters.linked_members_total += link_count;
                counters.attempts_total += batch.members.len() as u64;
                queue.committing = Some(batch);
            }
            Err(refusals) => self.requeue_batch(host, queue, batch, refusals),
        }
    }

    /// Commits a batch whose only participant is the hot timeline.
    fn commit_local_batch(&mut self, host: &mut Host, queue: &mut Queue, batch: Committing, priority: Priority) {
        let hot = queue.address.timeline;
        let hot_row = self.describe_hot_row(host, &queue.address);
        let leader = self.leaders.get_mut(&hot).expect("a batch starts only at the leader");
        if let Err(refusal) = leader.check_work(&self.shared, host, &batch.works[&hot], priority, Freshness::Unknown) {
            return self.requeue_batch(host, queue, batch, vec![(hot, refusal)]);
        }
        leader.commit_directly(&mut self.shared, host, &batch.works[&hot]);
        queue.advanced_at = host.now.monotonic;
        for Executed { queued: Queued { member, .. }, verdict, .. } in batch.members {
            let reply = queue.take_reply(&member, MemberResult::Settled(verdict), &hot_row);
            leader.after_commit(
                &mut self.shared,
                host,
                Urgency::Immediate,
                Gated::Reply(member.priority.executor, reply),
            );
        }
    }

    pub(super) fn conclude_batch(
        &mut self,
        host: &mut Host,
        id: TaskId,
        conclusion: Conclusion,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        self.shared.is_relaying = true;
        self.update_queue(id, |this, queue| {
            let batch = queue.committing.take().expect("the owner of an attempt is committing");
            let is_committed = matches!(conclusion, Conclusion::Committed(_));
            if !is_committed {
                queue.dissolve_forming();
            }
            match conclusion {
                Conclusion::Aborted => return this.requeue_batch(host, queue, batch, refusals),
                Conclusion::Unknown => queue.copies.clear(),
                Conclusion::Committed(_) => {
                    queue.advanced_at = host.now.monotonic;
                    queue.refusal_score = queue.refusal_score.saturating_sub(1);
                    let mut rows = batch.predicted_rows.unwrap_or_default();
                    // A local row has a copy only if it is reserved.
                    rows.retain(|address, _| {
                        !this.leaders.contains_key(&address.timeline) || queue.copies.contains_key(address)
                    });
                    queue.store_copies(host, rows);
                }
            }
            let hot_row = this.describe_hot_row(host, &queue.address);
            for Executed { queued: Queued { member, .. }, verdict, amendments, .. } in batch.members {
                let result = match (conclusion, &member.link) {
                    (Conclusion::Committed(timestamp), Some(_)) => {
                        MemberResult::Linked { verdict, timestamp, amendments }
                    }
                    (Conclusion::Committed(_), None) => MemberResult::Settled(verdict),
                    // The recovery of the batch tells the root. Any earlier reply would make it start another.
                    (_, Some(link))
                        if this
                            .leaders
                            .get(&queue.address.timeline)
                            .is_some_and(|leader| !leader.can_link(link.attempt)) =>
                    {
                        queue.rounds.remove(&link.attempt);
                        continue;
                    }
                    _ => MemberResult::Unknown,
                };
                this.dequeue(host, queue, &member, result, &hot_row);
            }
        });
    }

    /// Ejects the members that caused `refusals`, and puts the others back at the front of the queue.
    fn requeue_batch(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        batch: Committing,
        refusals: Vec<(TimelineId, Refusal)>,
    ) {
        tracing::debug!(member_count = batch.members.len(), ?refusals, "a batch was refused");
        self.shared.counters.refused_batches_total += 1;
        let mut refused_rows = BTreeSet::new();
        let mut refused_timelines = BTreeSet::new();
        let count_users = |address: &RowAddress| {
            batch.members.iter().filter(|executed| executed.addresses.binary_search(address).is_ok()).count()
        };
        for (timeline, refusal) in refusals {
            let rows = match refusal {
                Refusal::Conflict(rows) if !rows.is_empty() => rows,
                Refusal::MemberClosed => continue,
                _ => {
                    refused_timelines.insert(timeline);
                    continue;
                }
            };
            for (key, is_hot) in rows {
                let address = RowAddress { timeline, key };
                queue.copies.remove(&address);
                let is_shared = address == queue.address || is_hot || count_users(&address) > 1;
                match batch.works.get(&timeline).and_then(|work| work.get_row(&address.key)).filter(|_| is_shared) {
                    Some(row) => drop(
                        queue.refused_rows.insert(address, (row.to_footprint(true), host.now.monotonic + SHARING_TIME)),
                    ),
                    None => drop(refused_rows.insert(address)),
                }
            }
        }
        if !refused_rows.is_empty() {
            queue.refusal_score = (queue.refusal_score + 3).min(12);
        }
        if let Some(leader) = self.leaders.get_mut(&queue.address.timeline).filter(|_| queue.refusal_score > 6) {
            leader.contention.require_reservations(host.now, &queue.address.key);
        }
        let hot_row = self.describe_hot_row(host, &queue.address);
        for Executed { mut queued, mut addresses, timelines, .. } in batch.members.into_iter().rev() {
            addresses.retain(|address| refused_rows.contains(address));
            queued.abort_count += 1;
            let is_culprit =
                !addresses.is_empty() || timelines.iter().any(|timeline| refused_timelines.contains(timeline));
            if is_culprit || queued.abort_count >= MAX_ABORTS {
                self.dequeue(host, queue, &queued.member, MemberResult::Ejected { refused_rows: addresses }, &hot_row);
            } else {
                queue.members.push_front(queued);
            }
        }
    }
}
