//! Establishes that a reader has reached the end of the record. One replica cannot show that: it may be cut off, and a
//! transaction is acknowledged while its timelines have only prepared it.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::{Instant, sleep, timeout};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location},
        record::{PageRequest, RecordPage, RecordRequest},
        transaction::{PreparedRange, TransactionRequest},
    },
};

use super::{POLL_INTERVAL, build_outage_error};
use crate::{Client, Destination, Error};

/// Covers an election.
pub(super) const RETRY_TIME: Duration = Duration::from_secs(3);
/// How long a reader waits for prepared transactions to become turns.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);

/// Every transaction that was acknowledged before the search for this end has its turn at or before `last_index`.
#[derive(Clone, Copy)]
pub(super) struct TimelineEnd {
    pub leader: NodeId,
    pub last_index: u64,
}

impl Client {
    pub(super) async fn find_timeline_end(&self, timeline: TimelineId) -> Result<TimelineEnd, Error> {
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
                return Err(build_outage_error(format!("timeline={timeline} may have further turns: {cause}")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Fails unless each of `timelines`, or else each vat, has a majority among `nodes`.
    pub(super) async fn require_majorities(
        &self,
        nodes: BTreeSet<NodeId>,
        timelines: Option<&[TimelineId]>,
    ) -> Result<(), Error> {
        let timelines = timelines.map(|listed| listed.iter().copied().collect());
        let request = AdminRequest::Directory(DirectoryRequest::FindVatWithoutMajority { nodes, timelines });
        match self.send_admin_request::<Option<TimelineId>>(Destination::AnyNode, &request).await? {
            Some(timeline) => Err(build_outage_error(format!(
                "timeline={timeline} may have further turns: no majority of its replicas has answered"
            ))),
            None => Ok(()),
        }
    }

    /// Waits until the attempts that are now prepared on `nodes` are applied or aborted.
    pub(super) async fn wait_for_all_decisions(&self, nodes: &BTreeSet<NodeId>) -> Result<(), Error> {
        let waits: Vec<_> = nodes.iter().map(|node| self.wait_for_decisions(*node, None)).collect();
        let result = timeout(DECISION_TIMEOUT, futures_util::future::try_join_all(waits)).await.map_err(|_| {
            build_outage_error(format!("prepared transactions have not finished within timeout={DECISION_TIMEOUT:?}"))
        });
        result?.map(drop)
    }

    async fn ask_leader_for_end(&self, timeline: TimelineId) -> Result<TimelineEnd, Error> {
        let leader = self.find_confirmed_leader(timeline).await?;
        let epoch = self.wait_for_decisions(leader, Some(timeline)).await?.epoch;
        let request = PageRequest { timeline, from_index: u64::MAX, ..PageRequest::default() };
        let mut last_index = None;
        loop {
            let page: RecordPage = self.ask_node(leader, RecordRequest::Read(request.clone())).await.1?;
            // A later leader can have replaced the pending turns.
            let is_leading = epoch.is_some() && self.get_prepared_range(leader, Some(timeline)).await?.epoch == epoch;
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
    async fn find_confirmed_leader(&self, timeline: TimelineId) -> Result<NodeId, Error> {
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
    async fn wait_for_decisions(&self, node: NodeId, timeline: Option<TimelineId>) -> Result<PreparedRange, Error> {
        let initial = self.get_prepared_range(node, timeline).await?;
        let mut current = initial;
        while current.earliest_start.is_some() && current.earliest_start <= initial.latest_start {
            sleep(POLL_INTERVAL).await;
            current = self.get_prepared_range(node, timeline).await?;
        }
        Ok(initial)
    }

    async fn get_prepared_range(&self, node: NodeId, timeline: Option<TimelineId>) -> Result<PreparedRange, Error> {
        let request = AdminRequest::Transaction(TransactionRequest::GetPreparedRange { timeline });
        self.send_admin_request(Destination::Node(node), &request).await
    }
}
