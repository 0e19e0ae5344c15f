//! Chooses the mirrors of a stream: the first nodes that answer, among those that fail neither with its sequencer nor with
//! the witness.

use rand::seq::SliceRandom;
use vatline_commit::stream::{Process, Stream};
use vatline_model::{NodeId, TimelineId};

use crate::{Host, services::Services, wire::Body};

const MIRROR_COUNT: usize = 3;
const MAX_INVITATION_COUNT: usize = 5;
/// Wherever they are, six can accept a batch without three of them, and be fenced without two. Seven do both without three.
const WIDE_MIRROR_COUNTS: [usize; 2] = [6, 7];

/// The greater is the better. On 6 or 7 nodes the sequencer and the witness can be on the two sides of a partition, of which
/// only one may decide, so no choice has all these properties.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// They can be fenced after the loss of all the sequencer's nodes.
    survives_sequencer: bool,
    /// They can be fenced after the loss of any smallest majority of the sequencer's nodes, and of one more process.
    survives_majority_and_process: bool,
    /// They can accept a batch after the loss of any smallest majority of the witness's nodes.
    survives_witness: bool,
    /// They can be fenced after the loss of all the sequencer's nodes, and of one more process.
    survives_sequencer_and_process: bool,
    /// Those without a replica of the sequencer, up to [`MIRROR_COUNT`].
    remote_count: usize,
    has_no_degraded_node: bool,
}

fn rank_mirrors(host: &Host, sequencer: TimelineId, nodes: impl Iterator<Item = NodeId> + Clone) -> Rank {
    let [sequencer, witness] = [sequencer, TimelineId::DIRECTORY].map(|timeline| host.placement.get_replicas(timeline));
    let count = nodes.clone().count();
    let count_shared = |replicas: &[NodeId]| nodes.clone().filter(|node| replicas.contains(node)).count();
    let count_in_majority = |replicas: &[NodeId]| count_shared(replicas).min(replicas.len() / 2 + 1);
    let can_fence_without = |lost_count: usize| count >= lost_count + Stream::get_fence_quorum_size(count);
    Rank {
        survives_sequencer: can_fence_without(count_shared(sequencer)),
        survives_majority_and_process: can_fence_without(count_in_majority(sequencer) + 1),
        survives_witness: count >= count_in_majority(witness) + Stream::get_append_quorum_size(count),
        survives_sequencer_and_process: can_fence_without(count_shared(sequencer) + 1),
        remote_count: (count - count_shared(sequencer)).min(MIRROR_COUNT),
        has_no_degraded_node: !nodes.clone().any(|node| host.timelines.get_failure_detector().is_degraded(node)),
    }
}

/// With 0 or 2 other nodes, the sequencer's own is a mirror too.
fn needs_own_node(other_count: usize) -> bool {
    matches!(other_count, 0 | 2)
}

/// Returns the best of `nodes` in order of preference, how many of them are needed, and the rank of the result.
fn plan_mirrors(
    services: &Services,
    host: &Host,
    sequencer: TimelineId,
    mut nodes: Vec<NodeId>,
) -> (Vec<NodeId>, usize, Rank) {
    let is_replica = |node: &NodeId| *node == services.node || host.placement.get_replicas(sequencer).contains(node);
    let is_witness = |node: &NodeId| host.placement.get_replicas(TimelineId::DIRECTORY).contains(node);
    let is_fast = host.timelines.get_failure_detector().create_speed_filter(&nodes);
    nodes.sort_by_key(|node| (is_replica(node), *node != services.node, is_witness(node), !is_fast(*node)));
    let mut count = nodes.partition_point(|node| !is_replica(node)).min(MIRROR_COUNT);
    let own_node = needs_own_node(count).then_some(services.node);
    let mut rank = rank_mirrors(host, sequencer, nodes[..count].iter().copied().chain(own_node));
    for wide_nodes in WIDE_MIRROR_COUNTS.into_iter().filter_map(|count| nodes.get(..count)) {
        let wide_rank = rank_mirrors(host, sequencer, wide_nodes.iter().copied());
        if wide_rank > rank {
            (count, rank) = (wide_nodes.len(), wide_rank);
        }
    }
    let independent_count = nodes.partition_point(|node| !is_replica(node) && !is_witness(node));
    nodes.truncate(independent_count.min(MAX_INVITATION_COUNT).max(count));
    (nodes, count, rank)
}

#[derive(Debug)]
pub(super) struct MirrorSearch {
    current_rank: Option<Rank>,
    required_count: usize,
    offers: Vec<Process>,
    /// A timer has fired since the invitations, so the next one ends the search.
    pub is_late: bool,
}

impl MirrorSearch {
    /// Sends the invitations, unless they could find no better mirrors than those of the `current` stream.
    pub fn start(
        services: &mut Services,
        host: &Host,
        sequencer: TimelineId,
        current: Option<&Stream>,
    ) -> Option<Self> {
        let current_rank =
            current.map(|stream| rank_mirrors(host, sequencer, stream.mirrors.iter().map(|mirror| mirror.node)));
        let mut nodes = host.placement.list_nodes();
        nodes.retain(|&node| node == services.node || services.router.detours.is_usable(host, node));
        nodes.shuffle(&mut services.random);
        let (candidates, required_count, rank) = plan_mirrors(services, host, sequencer, nodes);
        (Some(rank) > current_rank).then_some(())?;
        for node in candidates {
            services.router.send(node, Body::MirrorInvitation { sequencer, leader: services.node }, false);
        }
        Some(Self { current_rank, required_count, offers: Vec::new(), is_late: false })
    }

    pub fn add_offer(&mut self, process: Process) {
        self.offers.retain(|other| other.node != process.node);
        self.offers.push(process);
    }

    pub fn is_complete(&self) -> bool {
        self.offers.len() >= self.required_count
    }

    /// Returns `None` if the current mirrors are as good.
    pub fn into_mirrors(mut self, services: &Services, host: &Host, sequencer: TimelineId) -> Option<Vec<Process>> {
        if !self.is_complete() {
            // A part of a wide set can have more of the sequencer's nodes than a fence can spare.
            let offered_nodes = self.offers.iter().map(|offer| offer.node).collect();
            let (nodes, count, _) = plan_mirrors(services, host, sequencer, offered_nodes);
            self.offers.retain(|offer| nodes[..count].contains(&offer.node));
        }
        if needs_own_node(self.offers.len()) {
            self.add_offer(services.process);
        }
        let rank = rank_mirrors(host, sequencer, self.offers.iter().map(|offer| offer.node));
        (Some(rank) > self.current_rank).then_some(self.offers)
    }
}
