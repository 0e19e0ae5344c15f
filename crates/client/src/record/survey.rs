//! Asks the nodes for their turn counts, and finds the vats for which the answers do not suffice.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::try_join_all;
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, MemberState},
        record::{LogWitness, RecordRequest, TurnCounts},
    },
};

use super::{MAX_CONCURRENT_TIMELINES, NODE_TIMEOUT, build_outage_error};
use crate::{Client, Destination, Error};

/// Another replica reports the same turns, so a silent node must not hold up the follower for long.
pub(super) const COUNT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct TurnSurvey {
    /// Not empty. The last node has the most recent map of the cluster.
    pub replies: Vec<(NodeId, TurnCounts)>,
    /// A node that was asked and has not answered.
    pub failure: Option<(NodeId, Error)>,
    /// Like `failure`, among the active members. Only their silence ends by itself, when they are declared dead.
    pub active_node_failure: Option<(NodeId, Error)>,
    has_dead_nodes: bool,
    /// A member that has issued one of the witnesses, and has not answered after the check of its disk.
    pub absent_witness_node: Option<NodeId>,
}

impl TurnSurvey {
    /// Returns the node with the most recent map.
    pub fn get_map_node(&self) -> NodeId {
        self.replies.last().expect("a survey has a reply").0
    }

    /// Returns the number of nodes that have checked a witness with the result `is_rolled_back`.
    pub fn count_verdicts(&self, is_rolled_back: bool) -> usize {
        self.replies.iter().filter(|(_, reply)| reply.is_rolled_back == Some(is_rolled_back)).count()
    }

    /// Returns true if every node has answered after the check of its disk.
    pub fn are_all_disks_checked(&self) -> bool {
        self.failure.is_none() && !self.has_dead_nodes && self.replies.iter().all(|(_, reply)| reply.witness.is_some())
    }

    /// Returns true if the map of a node that has answered has `timeline`.
    pub fn contains_timeline(&self, timeline: TimelineId) -> bool {
        self.replies.iter().any(|(_, reply)| timeline.0 < reply.leadership.timeline_count)
    }

    pub fn iter_counts(&self) -> impl Iterator<Item = (TimelineId, u64, NodeId)> {
        let replies = self.replies.iter();
        replies.flat_map(|(node, reply)| reply.counts.iter().map(|&(timeline, count)| (timeline, count, *node)))
    }
}

impl Client {
    /// Asks the nodes that can have `timelines`, or else any vat, according to the map of `map_node` or else of any node.
    pub(super) async fn survey_turns(
        &self,
        timelines: Option<&[TimelineId]>,
        includes_pending: bool,
        map_node: Option<NodeId>,
        witnesses: &BTreeMap<NodeId, LogWitness>,
    ) -> Result<TurnSurvey, Error> {
        let nodes = self.list_survey_nodes(timelines, map_node, witnesses).await?;
        let build_request = |node| {
            let (timelines, witness) = (timelines.map(Vec::from), witnesses.get(&node).cloned());
            AdminRequest::Record(RecordRequest::CountTurns { timelines, includes_pending, witness })
        };
        let live_nodes = nodes.iter().filter(|(_, state)| **state != MemberState::Dead);
        let requests: Vec<_> = live_nodes.map(|(&node, _)| (node, build_request(node))).collect();
        let has_dead_nodes = requests.len() < nodes.len();
        let (mut replies, mut failure, mut active_node_failure) = (Vec::new(), None, None);
        for (node, reply) in self.with_timeout(COUNT_TIMEOUT).send_admin_requests::<TurnCounts>(requests).await {
            match reply {
                Ok(reply) => replies.push((node, reply)),
                Err(error) => {
                    if nodes[&node] == MemberState::Active {
                        active_node_failure = Some((node, error.clone()));
                    }
                    failure = Some((node, error));
                }
            }
        }
        if replies.is_empty() {
            return Err(failure.map_or_else(|| build_outage_error("no node is known".into()), |(_, error)| error));
        }
        remove_deposed_leaders(&mut replies);
        replies.sort_by_key(|(_, reply)| reply.leadership.map_version);
        let checked_nodes: BTreeSet<_> =
            replies.iter().filter(|(_, reply)| reply.witness.is_some()).map(|(node, _)| *node).collect();
        let absent_witness_node =
            witnesses.keys().copied().find(|node| nodes.contains_key(node) && !checked_nodes.contains(node));
        Ok(TurnSurvey { replies, failure, active_node_failure, has_dead_nodes, absent_witness_node })
    }

    /// Returns true if each of `nodes` has issued one of `witnesses`, and confirms it.
    pub(super) async fn confirm_witnesses(
        &self,
        nodes: &BTreeSet<NodeId>,
        witnesses: &BTreeMap<NodeId, LogWitness>,
    ) -> bool {
        let build_request = |node: &NodeId| {
            let (timelines, witness) = (Some(Vec::new()), witnesses.get(node).cloned());
            (*node, AdminRequest::Record(RecordRequest::CountTurns { timelines, includes_pending: false, witness }))
        };
        let requests: Vec<_> = nodes.iter().map(build_request).collect();
        let replies = self.with_timeout(COUNT_TIMEOUT).send_admin_requests::<TurnCounts>(requests).await;
        replies.into_iter().all(|(_, reply)| reply.is_ok_and(|reply| reply.is_rolled_back == Some(false)))
    }

    /// Nodes that are found as replicas of `timelines` count as active.
    async fn list_survey_nodes(
        &self,
        timelines: Option<&[TimelineId]>,
        map_node: Option<NodeId>,
        witnesses: &BTreeMap<NodeId, LogWitness>,
    ) -> Result<BTreeMap<NodeId, MemberState>, Error> {
        // A repeated survey asks all nodes, since a vat may have left those that a stale map names.
        if let Some(timelines) =
            timelines.filter(|listed| listed.len() <= MAX_CONCURRENT_TIMELINES && map_node.is_none())
        {
            let lists: Vec<_> = timelines.iter().map(|timeline| self.list_replica_nodes(*timeline)).collect();
            let nodes = try_join_all(lists).await?.into_iter().flatten();
            let nodes: BTreeMap<_, _> = nodes.map(|node| (node, MemberState::Active)).collect();
            // A rollback can undo a move, and only the former replicas can check their witnesses.
            if witnesses.keys().all(|node| nodes.contains_key(node)) {
                return Ok(nodes);
            }
        }
        Ok(self.list_record_nodes(map_node).await?.into_iter().collect())
    }

    /// Fails unless each of `timelines`, or else each vat, has a majority among the nodes that have answered.
    pub(super) async fn require_majorities(
        &self,
        survey: &TurnSurvey,
        timelines: Option<&[TimelineId]>,
    ) -> Result<(), Error> {
        if survey.failure.is_none() && !survey.has_dead_nodes {
            return Ok(());
        }
        let timelines = timelines.map(|listed| listed.iter().copied().collect());
        let nodes = survey.replies.iter().map(|(node, _)| *node).collect();
        match self.find_vat_without_majority(survey, nodes, timelines).await? {
            Some(timeline) => Err(describe_unknown_end(timeline, "no majority of its replicas has answered")),
            None => Ok(()),
        }
    }

    /// Returns one of `timelines`, or else any vat, that is in use and fails `is_covered`.
    pub(super) async fn find_uncovered_vat(
        &self,
        survey: &TurnSurvey,
        timelines: Option<&[TimelineId]>,
        is_covered: impl Fn(&TimelineId) -> bool,
    ) -> Result<Option<TimelineId>, Error> {
        let timeline_count = survey.replies.last().map_or(0, |(_, reply)| reply.leadership.timeline_count);
        let mut uncovered: BTreeSet<_> = match timelines {
            Some(listed) => listed.iter().copied().collect(),
            None => (1..timeline_count).map(TimelineId).collect(),
        };
        uncovered.retain(|timeline| !is_covered(timeline));
        if uncovered.is_empty() && timeline_count > 0 {
            return Ok(None);
        }
        self.find_vat_without_majority(survey, BTreeSet::new(), Some(uncovered)).await
    }

    async fn find_vat_without_majority(
        &self,
        survey: &TurnSurvey,
        nodes: BTreeSet<NodeId>,
        timelines: Option<BTreeSet<TimelineId>>,
    ) -> Result<Option<TimelineId>, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::FindVatWithoutMajority { nodes, timelines });
        self.with_timeout(NODE_TIMEOUT).send_admin_request(Destination::Node(survey.get_map_node()), &request).await
    }
}

/// A leader that was paused reports its timelines until it notices its successor. Whatever that has acknowledged is in the
/// logs of a majority. So a claim needs the terms of a majority of its voters, and none may be higher than its own.
fn remove_deposed_leaders(replies: &mut [(NodeId, TurnCounts)]) {
    let mut terms = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (node, reply) in &*replies {
        for &(timeline, term) in &reply.last_terms {
            terms.entry(timeline).or_default().insert(*node, term);
        }
    }
    for (node, TurnCounts { leadership, .. }) in replies {
        let stale = leadership.voters.iter().filter(|(timeline, voters)| {
            terms.get(timeline).is_none_or(|terms| {
                let answer_count = voters.iter().filter(|voter| terms.contains_key(voter)).count();
                2 * answer_count <= voters.len() || terms.get(node) < terms.values().max()
            })
        });
        let stale: BTreeSet<_> = stale.map(|(timeline, _)| timeline).collect();
        leadership.led_timelines.retain(|timeline| !stale.contains(timeline));
        leadership.prepared_ranges.retain(|(timeline, ..)| !stale.contains(timeline));
    }
}

pub(super) fn describe_unknown_end(timeline: TimelineId, cause: &str) -> Error {
    build_outage_error(format!("timeline={timeline} may have further turns: {cause}"))
}
