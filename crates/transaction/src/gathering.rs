//! Two-level fan-in for the votes of a large attempt.
//!
//! Each acceptor needs a vote from every participant. For a batch on a large cluster that is about 2.5 frames per
//! member, more than a small machine can receive. So the participants form groups of about the square root of their
//! number, and one node per group passes its votes on together. It never has to give up waiting: without every vote,
//! ballot 0 cannot succeed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatline_commit::{AttemptId, CommitMessage};
use vatline_model::{NodeId, TimelineId};

use crate::{Host, shared::Shared, wire::Request};

/// Where a participant sends its votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct VoteGroup {
    pub gatherer: NodeId,
    index: u32,
    participant_count: u32,
}

/// One participant's vote for each acceptor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Votes {
    pub attempt: AttemptId,
    pub group: VoteGroup,
    pub participant: TimelineId,
    pub messages: Vec<(TimelineId, CommitMessage)>,
}

/// The votes of incomplete groups, by participant.
#[derive(Debug, Default)]
pub(crate) struct GatheredVotes(BTreeMap<(AttemptId, VoteGroup), BTreeMap<TimelineId, Votes>>);

impl Shared {
    /// Returns the group of each participant. A gatherer leads a participant, so it adds no node that can fail.
    pub fn assign_vote_groups(&self, host: &Host, participants: &[TimelineId]) -> Vec<Option<VoteGroup>> {
        let settings = &self.settings;
        if participants.len() < 2 * settings.min_relay_destinations
            || self.node_count < 2 * settings.min_aggregation_nodes
        {
            return Vec::new();
        }
        let groups = (0..).zip(participants.chunks(participants.len().isqrt() + 1));
        let assign_group = |(index, members): (u32, &[TimelineId])| {
            let mut leaders = members.iter().filter_map(|&timeline| self.router.choose_node(host, timeline));
            let gatherer = leaders.find(|&node| node != self.node);
            let group = gatherer.map(|gatherer| VoteGroup { gatherer, index, participant_count: members.len() as u32 });
            std::iter::repeat_n(group, members.len())
        };
        groups.flat_map(assign_group).collect()
    }

    pub fn gather_votes(&mut self, host: &mut Host, votes: Votes) {
        let horizon = self.clock.get_latest().0.saturating_sub(self.settings.horizon_lag.as_nanos() as u64);
        let groups = &mut self.gathered_votes.0;
        while groups.first_key_value().is_some_and(|((attempt, _), _)| attempt.start.0 < horizon) {
            groups.pop_first();
        }
        let key = (votes.attempt, votes.group);
        let gathered = groups.entry(key).or_default();
        gathered.insert(votes.participant, votes);
        if gathered.len() < key.1.participant_count as usize {
            return;
        }
        for (acceptor, message) in groups.remove(&key).into_iter().flatten().flat_map(|(_, votes)| votes.messages) {
            self.send_request(host, acceptor, Request::Commit(message), false);
        }
    }
}
