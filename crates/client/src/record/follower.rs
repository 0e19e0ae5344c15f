//! Follows the record from a cursor.
//!
//! A step asks the leaders for their last turns, reads pages up to those from any source, and then has the leaders verify the
//! cursor and those last turns. Only then does it return the pages, so no rollback before or during the step goes unnoticed.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId, TimelineSet,
    admin::{
        AdminRequest,
        record::{EpochEnds, LeaderEnd, PageRequest, PositionCheck, RecordRequest, RecordedTurn, TurnId, Verification},
    },
};

use super::{
    FoundPage, MAX_CONCURRENT_TIMELINES, POLL_INTERVAL, RecordCursor, build_outage_error,
    end::{
        ACTIVATION_TIMEOUT, ClusterEnds, DECISION_TIMEOUT, LEADER_PAGE_SIZE, MAX_ACTIVATED_VAT_COUNT, POLL_TIMEOUT,
        RETRY_TIME, describe_missing_leader, describe_unknown_end,
    },
    leader_wait::LeaderWait,
};
use crate::{Client, Error};

/// A read requests no further page after this much JSON.
const MAX_READ_BYTES: usize = 4 << 20;

/// A timeline whose last turn is not that of the cursor.
#[derive(Clone, Copy)]
struct Backlog {
    end: LeaderEnd,
    /// The node that is asked first for the next page.
    source_node: NodeId,
    /// When its leader was asked for. After [`ACTIVATION_TIMEOUT`], the vat can be idle.
    poll_time: Instant,
}

/// The next turns of a backlog, before their verification.
struct UnverifiedPage {
    backlog: Backlog,
    turns: Vec<RecordedTurn>,
    byte_count: usize,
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
        let found = self.client.find_record_end(self.timelines.as_deref(), DECISION_TIMEOUT).await?;
        let backlogs = self.list_backlogs(&found).await?;
        if let Some((node, error)) = found.active_node_failure.filter(|_| self.timelines.is_none()) {
            return Err(build_outage_error(format!("cannot count the turns of node={node}: {error}")));
        }
        let started = backlogs.iter().filter(|backlog| self.cursor.get_position(backlog.end.timeline) > 0);
        for page in Vec::from_iter(started.copied()).chunks(LEADER_PAGE_SIZE) {
            self.verify_cursor(page.into()).await?;
        }
        self.backlogs.clear();
        backlogs.iter().for_each(|Backlog { end, .. }| self.cursor.set_position(end.timeline, end.last_turn));
        Ok(())
    }

    /// Has leaders verify the positions of the cursor in the timelines of `backlogs`, which may have become idle.
    async fn verify_cursor(&self, mut backlogs: Vec<Backlog>) -> Result<(), Error> {
        let start_time = Instant::now();
        loop {
            refresh_leaders(&self.client, &mut backlogs).await?;
            let positions = backlogs.iter().map(|Backlog { end, .. }| (*end, self.cursor.get_position(end.timeline)));
            let verified_turns = self.verify_positions(&Vec::from_iter(positions)).await?;
            backlogs.retain(|backlog| !verified_turns.contains_key(&backlog.end.timeline));
            match backlogs.first() {
                None => return Ok(()),
                Some(Backlog { end, .. }) if start_time.elapsed() >= DECISION_TIMEOUT => {
                    return Err(describe_missing_leader(end.timeline));
                }
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns at most `limit` further turns, in order per timeline, or none if there is none within `wait_time`. It
    /// retries for that long. An error or a cancellation leaves the positions as they were.
    pub async fn read_turns(&mut self, limit: usize, wait_time: Duration) -> Result<Vec<RecordedTurn>, Error> {
        let start_time = Instant::now();
        loop {
            let attempt_time = Instant::now();
            match self.read_available_turns(limit, false).await {
                // Only the answer that nothing is new needs a confirmation of every leader.
                Ok(turns) if turns.is_empty() && start_time.elapsed() >= wait_time => {
                    return self.read_available_turns(limit, true).await;
                }
                Ok(turns) if turns.is_empty() => {}
                Err(error) if error.is_retryable() && start_time.elapsed() < wait_time => {}
                result => return result,
            }
            // A large cluster takes longer to ask, and is asked less often.
            sleep(attempt_time.elapsed().clamp(POLL_INTERVAL, POLL_TIMEOUT)).await;
        }
    }

    /// If it finds none and `is_confirmed`, it fails unless a majority has confirmed a leader of each followed timeline.
    async fn find_backlogs(&mut self, is_confirmed: bool) -> Result<VecDeque<Backlog>, Error> {
        if self.timelines.as_ref().is_some_and(Vec::is_empty) {
            return Ok(VecDeque::new());
        }
        // It accumulates, so that elections in different timelines at different times are no failure.
        let (mut covered_timelines, mut map_node, start_time) = (TimelineSet::default(), None, Instant::now());
        let (mut activated_vats, mut leader_wait) = (None, LeaderWait::new(RETRY_TIME));
        loop {
            let found = self.client.poll_ends(self.timelines.as_deref(), is_confirmed, map_node).await?;
            let backlogs = self.list_backlogs(&found).await?;
            let (read_vats, unread_vats) = found.idle_reports.compare_with_cursor(&self.cursor);
            covered_timelines |= &read_vats;
            covered_timelines -= &unread_vats;
            // While a step waits for these, it activates no others, so that it uses a bounded number of active replicas.
            let awaited_vats: &TimelineSet =
                activated_vats.get_or_insert_with(|| unread_vats.iter().take(MAX_ACTIVATED_VAT_COUNT).collect());
            let idle_vats = awaited_vats.iter().filter(|vat| unread_vats.contains(*vat)).collect();
            self.client.activate_vats(&idle_vats, found.map_node).await?;
            map_node = Some(found.map_node);
            // They would be idle again at the next step of a slow reader, so busy vats would hide their turns for ever.
            if awaited_vats.iter().any(|vat| !found.ends.contains_key(&vat))
                && start_time.elapsed() < ACTIVATION_TIMEOUT
            {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            activated_vats = None;
            if !backlogs.is_empty() || !is_confirmed {
                return Ok(backlogs.into());
            }
            covered_timelines.extend(found.ends.keys().copied());
            let is_covered = |timeline: &TimelineId| covered_timelines.contains(*timeline);
            match self.client.find_uncovered_vat(&found, self.timelines.as_deref(), is_covered).await? {
                None => return Ok(VecDeque::new()),
                Some(timeline) if leader_wait.is_unavailable(&self.client, timeline).await? => {
                    return Err(describe_missing_leader(timeline));
                }
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Fails if the cursor is from another cluster, or has read a timeline that no longer exists.
    async fn list_backlogs(&mut self, found: &ClusterEnds) -> Result<Vec<Backlog>, Error> {
        let ClusterEnds { cluster_id, timeline_count, ends, .. } = found;
        let expected = self.cursor.cluster_id.get_or_insert_with(|| cluster_id.clone());
        if expected != cluster_id {
            let message =
                format!("the cursor belongs to cluster_id={expected:.64}, and this is cluster_id={cluster_id}");
            return Err(Error::Refused(Failure::new(ErrorCode::InvalidRequest, message)));
        }
        let cursor = &self.cursor;
        if let Some(&highest) = cursor.epochs.keys().next_back().filter(|_| self.timelines.is_none()) {
            match self.client.require_timeline(highest, *timeline_count).await {
                Err(error) if error.code() == ErrorCode::InvalidRequest => return Err(build_rollback_error(highest)),
                result => result?,
            }
        }
        let is_current = |end: &LeaderEnd| {
            cursor.get_position(end.timeline) == end.last_turn.index
                && cursor.get_verified_turn(end.timeline) == end.last_turn
        };
        let poll_time = Instant::now();
        let create_backlog = |&end: &LeaderEnd| Backlog { end, source_node: end.leader, poll_time };
        let mut backlogs: Vec<_> = ends.values().filter(|end| !is_current(end)).map(create_backlog).collect();
        // Each HTTP request has a new follower, so an order by id would starve the last timelines. Those without unread turns
        // go first, since they may have diverged.
        backlogs.sort_by_key(|backlog| Some(Reverse(self.count_unread_turns(backlog))).filter(|count| count.0 > 0));
        Ok(backlogs)
    }

    fn count_unread_turns(&self, Backlog { end, .. }: &Backlog) -> usize {
        end.last_turn.index.saturating_sub(self.cursor.get_position(end.timeline)) as usize
    }

    /// Reads at most one page of each timeline. One that is unavailable does not hold up the others.
    async fn read_available_turns(&mut self, limit: usize, is_confirmed: bool) -> Result<Vec<RecordedTurn>, Error> {
        if self.backlogs.is_empty() {
            self.backlogs = self.find_backlogs(is_confirmed).await?;
        }
        let (pages, mut last_error) = self.read_pages(limit).await?;
        let get_position = |UnverifiedPage { backlog: Backlog { end, .. }, turns, .. }: &UnverifiedPage| {
            (*end, turns.last().map_or(self.cursor.get_position(end.timeline), |turn| turn.index))
        };
        let verified_turns = self.verify_positions(&Vec::from_iter(pages.iter().map(get_position))).await?;
        let mut turns = Vec::new();
        for page in pages {
            let timeline = page.backlog.end.timeline;
            let Some(&verified_turn) = verified_turns.get(&timeline) else {
                last_error = Some(describe_missing_leader(timeline));
                continue;
            };
            self.cursor.set_position(timeline, verified_turn);
            turns.extend(page.turns);
            self.backlogs.extend((self.count_unread_turns(&page.backlog) > 0).then_some(page.backlog));
        }
        last_error.filter(|_| turns.is_empty()).map_or(Ok(turns), Err)
    }

    /// Removes the backlogs that it reads. Also returns the last retryable error.
    async fn read_pages(&mut self, limit: usize) -> Result<(Vec<UnverifiedPage>, Option<Error>), Error> {
        let (mut pages, mut turn_count, mut byte_count, mut last_error) = (Vec::new(), 0, 0, None);
        while !self.backlogs.is_empty() && turn_count < limit && byte_count < MAX_READ_BYTES {
            let is_outdated = |backlog: &Backlog| backlog.poll_time.elapsed() >= ACTIVATION_TIMEOUT;
            if self.backlogs.iter().take(MAX_CONCURRENT_TIMELINES).any(is_outdated) {
                // The vats of `pages` could become idle during the wait.
                if turn_count > 0 {
                    break;
                }
                let page_size = LEADER_PAGE_SIZE.min(self.backlogs.len());
                refresh_leaders(&self.client, &mut self.backlogs.make_contiguous()[..page_size]).await?;
            }
            let (mut requests, mut remaining_count) = (Vec::new(), limit - turn_count);
            while remaining_count > 0
                && requests.len() < MAX_CONCURRENT_TIMELINES
                && let Some(backlog) = self.backlogs.pop_front()
            {
                let count = remaining_count.min(self.count_unread_turns(&backlog));
                remaining_count -= count;
                requests.push((backlog, count));
            }
            for result in join_all(requests.into_iter().map(|(backlog, count)| self.read_page(backlog, count))).await {
                match result {
                    Ok(page) => {
                        turn_count += page.turns.len();
                        byte_count += page.byte_count;
                        pages.push(page);
                    }
                    Err(error) if error.is_retryable() => last_error = Some(error),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok((pages, last_error))
    }

    async fn read_page(&self, backlog: Backlog, limit: usize) -> Result<UnverifiedPage, Error> {
        if limit == 0 {
            return Ok(UnverifiedPage { backlog, turns: Vec::new(), byte_count: 0 });
        }
        let (timeline, from_index) = (backlog.end.timeline, self.cursor.get_position(backlog.end.timeline) + 1);
        let (verified_turn, LeaderEnd { leader, last_turn, .. }) =
            (self.cursor.get_verified_turn(timeline), backlog.end);
        let epoch_ends = Some(if verified_turn.index < from_index && verified_turn.epoch == last_turn.epoch {
            EpochEnds(vec![last_turn])
        } else {
            self.client
                .list_epoch_ends(leader, timeline, from_index)
                .await
                .map_err(|_| describe_missing_leader(timeline))?
        });
        let request =
            PageRequest { timeline, from_index, limit, includes_archive: true, epoch_ends, ..PageRequest::default() };
        let FoundPage { node, page, outage } = self.client.read_record_page(backlog.source_node, &request).await?;
        if !page.turns.is_empty() {
            let backlog = Backlog { source_node: node, ..backlog };
            return Ok(UnverifiedPage { backlog, turns: page.turns, byte_count: page.byte_count });
        }
        let Some(end) = page.resumes_after else {
            return Err(describe_unknown_end(timeline, &format!("no node has returned turn index={from_index}")));
        };
        let message = format!(
            "the cursor is older than the record: the turns from index={from_index} to last_missing_index={} of \
             timeline={timeline} are gone; to continue without them, set its position to last_missing_index",
            end.turn_count
        );
        outage.map_or(Ok(()), Err)?;
        // After a rollback, the sources report the discarded turns of `backlog` as a gap too.
        self.verify_cursor(vec![backlog]).await?;
        Err(Error::Refused(Failure::new(ErrorCode::RecordExpired, message)))
    }

    /// Takes an end and a new position for each timeline. Returns the ids of those turns, except where no leader has verified one.
    async fn verify_positions(&self, positions: &[(LeaderEnd, u64)]) -> Result<BTreeMap<TimelineId, TurnId>, Error> {
        let mut checks_by_node = BTreeMap::<_, Vec<_>>::new();
        for &(LeaderEnd { timeline, leader, last_turn, .. }, index) in positions {
            let verified_turn = self.cursor.get_verified_turn(timeline);
            checks_by_node.entry(leader).or_default().push(PositionCheck { timeline, verified_turn, last_turn, index });
        }
        let build_request =
            |checks: &Vec<_>| AdminRequest::Record(RecordRequest::VerifyPositions { checks: checks.clone() });
        let requests: Vec<_> = checks_by_node.iter().map(|(node, checks)| (*node, build_request(checks))).collect();
        let mut verified_turns = BTreeMap::new();
        for (node, reply) in self.client.with_timeout(RETRY_TIME).send_admin_requests::<Vec<_>>(requests).await {
            for (check, verification) in checks_by_node[&node].iter().zip(reply.unwrap_or_default()) {
                match verification {
                    Verification::Valid(turn) => _ = verified_turns.insert(check.timeline, turn),
                    Verification::Diverged => return Err(build_rollback_error(check.timeline)),
                    Verification::Unknown => {}
                }
            }
        }
        Ok(verified_turns)
    }
}

/// A backlog whose vat finds no leader keeps its former one.
async fn refresh_leaders(client: &Client, backlogs: &mut [Backlog]) -> Result<(), Error> {
    let vats = Vec::from_iter(backlogs.iter().map(|backlog| backlog.end.timeline));
    let (leaders, now) = (client.find_current_leaders(&vats).await?, Instant::now());
    for Backlog { end, poll_time, .. } in backlogs {
        (end.leader, *poll_time) = (leaders.get(&end.timeline).copied().unwrap_or(end.leader), now);
    }
    Ok(())
}

fn build_rollback_error(timeline: TimelineId) -> Error {
    let message = format!(
        "timeline={timeline} has returned to older data than the cursor has seen, so its position can cover other turns; \
         start from the end without the cursor, and rebuild"
    );
    Error::Refused(Failure::new(ErrorCode::InvalidRequest, message))
}
