//! Follows the record from a cursor. A turn's index is the same on every replica, so the cursor survives any failure.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::record::{LogWitness, PageRequest, RecordPage, RecordedTurn, TurnCounts},
};

use super::{
    FoundPage, MAX_CONCURRENT_TIMELINES, NODE_TIMEOUT, POLL_INTERVAL, build_outage_error,
    digests::{DigestVerdict, MAX_DIGEST_COUNT, TurnDigest, update_digests},
    end::RETRY_TIME,
    survey::{COUNT_TIMEOUT, TurnSurvey, describe_unknown_end},
};
use crate::{Client, Error};

/// A read requests no further page after this much JSON.
const MAX_READ_BYTES: usize = 4 << 20;

/// How far a follower has read. The default is the start of every timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordCursor {
    /// A restored cluster has another id, and gives the indexes after its backup to other turns.
    pub cluster_id: Option<String>,
    /// The index of the last turn that was read in each timeline.
    pub positions: BTreeMap<TimelineId, u64>,
    /// The state of each node's log when the turns were counted. Nodes that return to older data use indexes again.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub witnesses: BTreeMap<NodeId, LogWitness>,
    /// The latest turns that `positions` cover. They reveal a rollback if no node can check its witness.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub digests: Vec<TurnDigest>,
}

/// A timeline with unread turns, and the node that has reported the most.
#[derive(Clone, Copy)]
struct Backlog {
    timeline: TimelineId,
    node: NodeId,
    turn_count: u64,
}

pub struct RecordFollower {
    client: Client,
    cursor: RecordCursor,
    timelines: Option<Vec<TimelineId>>,
    backlogs: VecDeque<Backlog>,
}

impl Client {
    /// Returns a follower of the turns after `cursor`, in `timelines` or else in all vats, including future ones.
    pub fn follow_record(&self, cursor: RecordCursor, timelines: Option<Vec<TimelineId>>) -> RecordFollower {
        RecordFollower { client: self.clone(), cursor, timelines, backlogs: VecDeque::new() }
    }
}

impl RecordFollower {
    /// Covers exactly the turns that have been returned. Store it atomically with their effects.
    pub fn cursor(&self) -> &RecordCursor {
        &self.cursor
    }

    /// Moves the cursor past the turns of every transaction that has been acknowledged. It fails unless each followed timeline
    /// has a leader. A follower of all vats also needs each active node.
    pub async fn skip_to_end(&mut self) -> Result<(), Error> {
        if self.timelines.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let survey = self.client.find_record_end(self.timelines.as_deref(), &self.cursor.witnesses).await?;
        self.refuse_unknown_timeline(&survey).await?;
        self.check_cursor(&survey).await?;
        let backlogs = self.list_backlogs(&survey);
        if let Some((node, error)) = survey.active_node_failure.as_ref().filter(|_| self.timelines.is_none()) {
            return Err(build_outage_error(format!("cannot count the turns of node={node}: {error}")));
        }
        let last_turns = self.read_last_turns(&backlogs).await;
        update_digests(&mut self.cursor.digests, &last_turns);
        self.backlogs.clear();
        self.store_witnesses(&survey);
        self.cursor.positions.extend(backlogs.into_iter().map(|backlog| (backlog.timeline, backlog.turn_count)));
        Ok(())
    }

    /// Returns the last turn of the first [`MAX_DIGEST_COUNT`] of `backlogs`, except for those that cannot be read.
    async fn read_last_turns(&self, backlogs: &[Backlog]) -> Vec<RecordedTurn> {
        let read_turn = |&Backlog { timeline, node, turn_count }| {
            timeout(NODE_TIMEOUT, self.client.read_committed_turn(node, timeline, turn_count))
        };
        let reads: Vec<_> = backlogs.iter().take(MAX_DIGEST_COUNT).map(read_turn).collect();
        join_all(reads).await.into_iter().filter_map(|result| result.ok()?.ok()?).collect()
    }

    /// Returns at most `limit` further turns, in order per timeline, or none if there is none within `wait_time`. It
    /// retries for that long. An error or a cancellation leaves the positions as they were.
    pub async fn read_turns(&mut self, limit: usize, wait_time: Duration) -> Result<Vec<RecordedTurn>, Error> {
        let start_time = Instant::now();
        loop {
            let attempt_time = Instant::now();
            let result = self.read_available_turns(limit).await;
            if !result.as_ref().map_or_else(Error::is_retryable, Vec::is_empty) || start_time.elapsed() >= wait_time {
                return result;
            }
            // A large cluster takes longer to ask, and is asked less often.
            sleep(attempt_time.elapsed().clamp(POLL_INTERVAL, COUNT_TIMEOUT)).await;
        }
    }

    /// If it finds none, it fails unless each followed timeline has a majority among the answering nodes, and a leader.
    async fn find_backlogs(&mut self) -> Result<(), Error> {
        if self.timelines.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let (mut led_timelines, mut map_node, start_time) = (BTreeSet::new(), None, Instant::now());
        loop {
            let survey =
                self.client.survey_turns(self.timelines.as_deref(), false, map_node, &self.cursor.witnesses).await?;
            self.refuse_unknown_timeline(&survey).await?;
            self.check_cursor(&survey).await?;
            self.backlogs = self.list_backlogs(&survey).into();
            if !self.backlogs.is_empty() || self.has_unchecked_witnesses(&survey) {
                self.store_witnesses(&survey);
            }
            if !self.backlogs.is_empty() {
                return Ok(());
            }
            let is_first_survey = map_node.replace(survey.get_map_node()).is_none();
            match self.check_coverage(&survey, &mut led_timelines).await {
                Err(_) if is_first_survey => {}
                Err(error) if error.is_retryable() && start_time.elapsed() < RETRY_TIME => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// The surveyed maps can be stale, so it fails only if the directory confirms the absence.
    async fn refuse_unknown_timeline(&self, survey: &TurnSurvey) -> Result<(), Error> {
        if let Some(&highest) = self.timelines.iter().flatten().max()
            && !survey.contains_timeline(highest)
            && let Err(error) = self.client.list_replica_nodes(highest).await
            && !error.is_retryable()
        {
            return Err(error);
        }
        Ok(())
    }

    /// Adds to `led_timelines`, so that elections in different timelines at different times are no failure.
    async fn check_coverage(&self, survey: &TurnSurvey, led_timelines: &mut BTreeSet<TimelineId>) -> Result<(), Error> {
        let (client, timelines) = (&self.client, self.timelines.as_deref());
        client.require_majorities(survey, timelines).await?;
        led_timelines.extend(survey.replies.iter().flat_map(|(_, reply)| &reply.leadership.led_timelines));
        while let Some(timeline) = client.find_uncovered_vat(survey, timelines, |id| led_timelines.contains(id)).await?
        {
            // A leader that only this client cannot reach still sends its turns to the nodes that answer.
            if survey.failure.is_none() || client.find_confirmed_leader(timeline).await.is_err() {
                return Err(describe_unknown_end(timeline, "no leader has answered"));
            }
            led_timelines.insert(timeline);
        }
        Ok(())
    }

    /// Replaces the witnesses, because an outdated one would be confirmed after a rollback. It keeps the others if a node
    /// reports a rollback.
    fn store_witnesses(&mut self, survey: &TurnSurvey) {
        let witnesses = &mut self.cursor.witnesses;
        let current = survey.replies.iter().filter(|(_, reply)| {
            let has_followed_replica = !reply.counts.is_empty() || !reply.last_terms.is_empty();
            has_followed_replica && reply.is_rolled_back != Some(true)
        });
        let current: Vec<_> = current.filter_map(|(node, reply)| Some((*node, reply.witness.clone()?))).collect();
        if !current.is_empty() && survey.count_verdicts(true) == 0 {
            witnesses.clear();
        }
        witnesses.extend(current);
    }

    fn get_position(&self, timeline: TimelineId) -> u64 {
        self.cursor.positions.get(&timeline).copied().unwrap_or(0)
    }

    /// Reads at most one page of each timeline. One that is unavailable does not hold up the others.
    async fn read_available_turns(&mut self, limit: usize) -> Result<Vec<RecordedTurn>, Error> {
        if self.backlogs.is_empty() {
            self.find_backlogs().await?;
        }
        let (mut turns, mut byte_count, mut unfinished, mut last_error) = (Vec::new(), 0, Vec::new(), None);
        let mut source_nodes = BTreeSet::new();
        while !self.backlogs.is_empty() && turns.len() < limit && byte_count < MAX_READ_BYTES {
            let (mut requests, mut remaining_count) = (Vec::new(), limit - turns.len());
            while remaining_count > 0
                && requests.len() < MAX_CONCURRENT_TIMELINES
                && let Some(backlog) = self.backlogs.pop_front()
            {
                let count = remaining_count.min((backlog.turn_count - self.get_position(backlog.timeline)) as usize);
                remaining_count -= count;
                requests.push((backlog, count));
            }
            for result in join_all(requests.into_iter().map(|(backlog, count)| self.read_page(backlog, count))).await {
                match result {
                    Ok((backlog, page)) => {
                        unfinished.extend(
                            (!page.turns.is_empty() && page.next_index <= backlog.turn_count).then_some(backlog),
                        );
                        source_nodes.extend((!page.turns.is_empty()).then_some(backlog.node));
                        byte_count += page.byte_count;
                        turns.extend(page.turns);
                    }
                    Err(error) if error.is_retryable() => last_error = Some(error),
                    Err(error) => return Err(error),
                }
            }
        }
        self.check_source_nodes(&source_nodes).await?;
        self.backlogs.extend(unfinished);
        self.cursor.positions.extend(turns.iter().map(|turn| (turn.timeline, turn.index)));
        update_digests(&mut self.cursor.digests, &turns);
        last_error.filter(|_| turns.is_empty()).map_or(Ok(turns), Err)
    }

    /// Fails if a rollback since the last survey has invalidated the cursor, which the pages of `nodes` are about to advance.
    async fn check_source_nodes(&mut self, nodes: &BTreeSet<NodeId>) -> Result<(), Error> {
        let witnesses = &self.cursor.witnesses;
        if witnesses.is_empty() || self.client.confirm_witnesses(nodes, witnesses).await {
            return Ok(());
        }
        let survey = self.client.survey_turns(self.timelines.as_deref(), false, None, witnesses).await?;
        self.check_cursor(&survey).await
    }

    async fn read_page(&self, backlog: Backlog, limit: usize) -> Result<(Backlog, RecordPage), Error> {
        let (timeline, from_index) = (backlog.timeline, self.get_position(backlog.timeline) + 1);
        let request = PageRequest { timeline, from_index, limit, includes_archive: true, ..PageRequest::default() };
        let FoundPage { node, page, outage } = self.client.read_record_page(backlog.node, &request).await?;
        if let Some(end) = page.resumes_after.filter(|_| page.turns.is_empty()) {
            let message = format!(
                "the cursor is older than the record: the turns from index={from_index} to last_missing_index={} of \
                 timeline={timeline} are gone; to continue without them, set its position to last_missing_index",
                end.turn_count
            );
            return Err(outage.unwrap_or(Error::Refused(Failure::new(ErrorCode::RecordExpired, message))));
        }
        Ok((Backlog { node, ..backlog }, page))
    }

    /// Fails if the cursor's positions can cover other turns than those that it has read.
    async fn check_cursor(&mut self, survey: &TurnSurvey) -> Result<(), Error> {
        for (_, TurnCounts { cluster_id, .. }) in &survey.replies {
            let expected = self.cursor.cluster_id.get_or_insert_with(|| cluster_id.clone());
            if expected != cluster_id {
                let message =
                    format!("the cursor belongs to cluster_id={expected:.64}, and this is cluster_id={cluster_id}");
                return Err(Error::Refused(Failure::new(ErrorCode::InvalidRequest, message)));
            }
        }
        if !self.has_unchecked_witnesses(survey) {
            return refuse_rollback(survey);
        }
        match (self.client.check_digests(survey, &self.cursor).await?, survey.absent_witness_node) {
            (DigestVerdict::Refuted, _) => Err(build_rollback_error("the nodes")),
            (DigestVerdict::Unknown, Some(node)) => Err(build_outage_error(format!(
                "no node that answers can confirm the cursor, and node={node}, which may, is unavailable; start or drain it"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns true if the cursor has witnesses, and no node of `survey` could check its own.
    fn has_unchecked_witnesses(&self, survey: &TurnSurvey) -> bool {
        !self.cursor.witnesses.is_empty() && survey.replies.iter().all(|(_, reply)| reply.is_rolled_back.is_none())
    }

    fn list_backlogs(&self, survey: &TurnSurvey) -> Vec<Backlog> {
        let unread = survey.iter_counts().filter(|&(timeline, turn_count, _)| turn_count > self.get_position(timeline));
        let mut backlogs: Vec<_> =
            unread.map(|(timeline, turn_count, node)| Backlog { timeline, node, turn_count }).collect();
        // The last part of the key spreads the reads over the replicas.
        backlogs.sort_by_key(|&Backlog { timeline, node, turn_count }| {
            (timeline, Reverse(turn_count), node.0 ^ timeline.0)
        });
        backlogs.dedup_by_key(|backlog| backlog.timeline);
        // Each HTTP request has a new follower, so an order by id would starve the last timelines.
        backlogs.sort_by_key(|backlog| Reverse(backlog.turn_count - self.get_position(backlog.timeline)));
        backlogs
    }
}

/// The rollback of a single node loses no replicated turn, so it counts only if no other node can confirm its witness.
fn refuse_rollback(survey: &TurnSurvey) -> Result<(), Error> {
    let node_count = survey.count_verdicts(true);
    if node_count <= survey.count_verdicts(false).min(1) {
        return Ok(());
    }
    if node_count == 1 && !survey.are_all_disks_checked() {
        let message = "one node has returned to older data than the cursor has seen, and a node that may confirm the \
                       cursor is unavailable; start or drain it";
        return Err(build_outage_error(message.into()));
    }
    Err(build_rollback_error(&format!("node_count={node_count} nodes")))
}

fn build_rollback_error(node_description: &str) -> Error {
    let message = format!(
        "{node_description} have returned to older data than the cursor has seen, so its positions can cover other \
         turns; start from the end without the cursor, and rebuild"
    );
    Error::Refused(Failure::new(ErrorCode::InvalidRequest, message))
}
