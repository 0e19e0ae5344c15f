//! Establishes that a reader has reached the end of the record. One replica cannot show that: it may be cut off, and a
//! transaction is acknowledged while its timelines have only prepared it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::{Instant, sleep, timeout};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location},
        record::{LogWitness, PageRequest, RecordPage, RecordRequest},
        transaction::{PreparedRange, TransactionRequest},
    },
};

use super::{
    POLL_INTERVAL, build_outage_error,
    survey::{TurnSurvey, describe_unknown_end},
};
use crate::{Client, Destination, Error};

/// Covers an election.
pub(super) const RETRY_TIME: Duration = Duration::from_secs(3);
/// How long a reader waits for prepared transactions to become turns.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);

/// Every transaction that was acknowledged before the search for this end has its turn at or before `last_index`.
#[derive(Clone, Copy)]
pub struct TimelineEnd {
    pub leader: NodeId,
    pub last_index: u64,
}

impl Client {
    /// Fails unless a leader that a majority follows confirms the end.
    pub async fn find_timeline_end(&self, timeline: TimelineId) -> Result<TimelineEnd, Error> {
        let start_time = Instant::now();
        loop {
            let cause = match timeout(DECISION_TIMEOUT, self.ask_leader_for_end(timeline)).await {
                Ok(Err(error)) if error.is_retryable() => match error {
                    Error::Refused(failure) => failure.message.to_string(),
                    error => error.to_string(),
                },
                Ok(result) => return result,
                Err(_) => format!("its transactions have not finished within timeout={DECISION_TIMEOUT:?}"),
            };
            if start_time.elapsed() >= RETRY_TIME {
                return Err(describe_unknown_end(timeline, &cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns committed turn counts that cover every transaction of `timelines`, or else of any vat, that was acknowledged
    /// before. It takes a few requests for each node, however many vats there are.
    pub(super) async fn find_record_end(
        &self,
        timelines: Option<&[TimelineId]>,
        witnesses: &BTreeMap<NodeId, LogWitness>,
    ) -> Result<TurnSurvey, Error> {
        let (logged_counts, map_node) = self.count_logged_turns(timelines).await?;
        let start_time = Instant::now();
        loop {
            let survey = self.survey_turns(timelines, false, Some(map_node), witnesses).await?;
            let reached =
                survey.iter_counts().filter(|(timeline, count, _)| Some(count) >= logged_counts.get(timeline));
            let reached: BTreeSet<_> = reached.map(|(timeline, ..)| timeline).collect();
            match logged_counts.iter().find(|(timeline, count)| **count > 0 && !reached.contains(timeline)) {
                None => return Ok(survey),
                Some((timeline, _)) if start_time.elapsed() >= RETRY_TIME => {
                    return Err(describe_unknown_end(*timeline, "its last ones are not known to be committed"));
                }
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns the number of turns that each timeline's leader has logged, once the attempts that are now prepared there
    /// have ended. Also returns the node with the most recent map.
    async fn count_logged_turns(
        &self,
        timelines: Option<&[TimelineId]>,
    ) -> Result<(BTreeMap<TimelineId, u64>, NodeId), Error> {
        let (mut logged_counts, mut latest_starts, mut map_node) = (BTreeMap::new(), BTreeMap::new(), None);
        let start_time = Instant::now();
        loop {
            let survey = self.survey_turns(timelines, true, map_node, &BTreeMap::new()).await?;
            // A leader that has not yet noticed its successor reports the timeline too.
            let (mut led_counts, mut undecided) = (BTreeMap::<_, u64>::new(), BTreeSet::new());
            for (_, reply) in &survey.replies {
                let counts: BTreeMap<_, _> = reply.counts.iter().copied().collect();
                for timeline in &reply.leadership.led_timelines {
                    let count = led_counts.entry(*timeline).or_default();
                    *count = counts.get(timeline).copied().unwrap_or(0).max(*count);
                }
                for &(timeline, earliest, latest) in &reply.leadership.prepared_ranges {
                    undecided
                        .extend((earliest <= *latest_starts.entry(timeline).or_insert(latest)).then_some(timeline));
                }
            }
            led_counts.retain(|timeline, _| !undecided.contains(timeline) && !logged_counts.contains_key(timeline));
            let is_first_survey = map_node.replace(survey.get_map_node()).is_none();
            match self.require_majorities(&survey, timelines).await {
                Err(_) if is_first_survey => continue,
                result => result?,
            }
            logged_counts.append(&mut led_counts);
            match self.find_uncovered_vat(&survey, timelines, |timeline| logged_counts.contains_key(timeline)).await? {
                None => return Ok((logged_counts, survey.get_map_node())),
                Some(timeline) if start_time.elapsed() >= DECISION_TIMEOUT => {
                    let is_undecided = undecided.contains(&timeline);
                    let cause =
                        if is_undecided { "its transactions have not finished" } else { "no leader has answered" };
                    return Err(describe_unknown_end(
                        timeline,
                        &format!("{cause} within timeout={DECISION_TIMEOUT:?}"),
                    ));
                }
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn ask_leader_for_end(&self, timeline: TimelineId) -> Result<TimelineEnd, Error> {
        let leader = self.find_confirmed_leader(timeline).await?;
        let epoch = self.wait_for_decisions(leader, timeline).await?.epoch;
        let request = PageRequest { timeline, from_index: u64::MAX, ..PageRequest::default() };
        let mut last_index = None;
        loop {
            let page: RecordPage = self.ask_node(leader, RecordRequest::Read(request.clone())).await?;
            // A later leader can have replaced the pending turns.
            let is_leading = epoch.is_some() && self.get_prepared_range(leader, timeline).await?.epoch == epoch;
            let Some(progress) = page.replica.filter(|_| is_leading) else {
                return Err(build_outage_error(format!("node={leader} no longer leads it")));
            };
            let last_index = *last_index.get_or_insert(progress.turn_count + progress.pending_turn_count);
            if progress.turn_count >= last_index {
                return Ok(TimelineEnd { leader, last_index });
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the leader that a majority follows. The first node that it asks may be cut off, so it then asks each replica.
    pub async fn find_confirmed_leader(&self, timeline: TimelineId) -> Result<NodeId, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::Locate { timeline });
        let Location { replicas, leader, moving_to, .. } =
            self.send_admin_request(Destination::AnyNode, &request).await?;
        if let Some(leader) = leader {
            return Ok(leader);
        }
        let nodes = replicas.into_iter().chain(moving_to.unwrap_or_default());
        let requests: Vec<_> = nodes.map(|node| (node, request.clone())).collect();
        let replies = self.with_timeout(RETRY_TIME).send_admin_requests::<Location>(requests).await;
        let leader = replies.into_iter().find_map(|(_, reply)| reply.ok()?.leader);
        leader.ok_or_else(|| build_outage_error("no majority has confirmed a leader".into()))
    }

    /// Returns the attempts that were prepared at first, when none of them is any longer.
    async fn wait_for_decisions(&self, node: NodeId, timeline: TimelineId) -> Result<PreparedRange, Error> {
        let initial = self.get_prepared_range(node, timeline).await?;
        let mut current = initial;
        while current.earliest_start.is_some() && current.earliest_start <= initial.latest_start {
            sleep(POLL_INTERVAL).await;
            current = self.get_prepared_range(node, timeline).await?;
        }
        Ok(initial)
    }

    async fn get_prepared_range(&self, node: NodeId, timeline: TimelineId) -> Result<PreparedRange, Error> {
        let request = AdminRequest::Transaction(TransactionRequest::GetPreparedRange { timeline: Some(timeline) });
        self.send_admin_request(Destination::Node(node), &request).await
    }
}
