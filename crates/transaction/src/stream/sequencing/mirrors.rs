//! Chooses the mirrors of a stream: the first nodes that answer, among those that do not fail with its sequencer.

use rand::seq::SliceRandom;
use vatline_commit::stream::Process;
use vatline_model::{NodeId, TimelineId};

use crate::{Host, shared::Shared, wire::Body};

const MIRROR_COUNT: usize = 3;
const MAX_INVITATION_COUNT: usize = 5;

/// Returns the nodes to invite. The witness's nodes are among them only if there are too few others.
fn list_candidates(shared: &mut Shared, host: &Host, sequencer: TimelineId) -> Vec<NodeId> {
    let mut nodes = host.placement.list_nodes();
    let replicas = host.placement.get_replicas(sequencer);
    nodes.retain(|&node| node != shared.node && !replicas.contains(&node) && shared.router.is_usable(host, node));
    nodes.shuffle(&mut shared.random);
    let is_witness = |node: &NodeId| host.placement.get_replicas(TimelineId::DIRECTORY).contains(node);
    nodes.sort_by_key(is_witness);
    nodes.truncate(nodes.partition_point(|node| !is_witness(node)).clamp(MIRROR_COUNT, MAX_INVITATION_COUNT));
    nodes
}

#[derive(Debug)]
pub(super) struct MirrorSearch {
    current_count: Option<usize>,
    required_count: usize,
    offers: Vec<Process>,
    /// A timer has fired since the invitations, so the next one ends the search.
    pub is_late: bool,
}

impl MirrorSearch {
    /// Sends the invitations, unless they could find no more than `current_count` other nodes.
    pub fn start(
        shared: &mut Shared,
        host: &Host,
        sequencer: TimelineId,
        current_count: Option<usize>,
    ) -> Option<Self> {
        (current_count < Some(MIRROR_COUNT)).then_some(())?;
        let candidates = list_candidates(shared, host, sequencer);
        let required_count = Some(candidates.len().min(MIRROR_COUNT)).filter(|&count| Some(count) > current_count)?;
        for node in candidates {
            shared.send(node, Body::MirrorInvitation { sequencer, leader: shared.node }, false);
        }
        Some(Self { current_count, required_count, offers: Vec::new(), is_late: false })
    }

    pub fn add_offer(&mut self, process: Process) {
        self.offers.retain(|other| other.node != process.node);
        self.offers.push(process);
    }

    pub fn is_complete(&self) -> bool {
        self.offers.len() >= self.required_count
    }

    /// Returns `None` if the current mirrors are as many. With too few other nodes, the `own` process makes the number odd.
    pub fn into_mirrors(mut self, own: Process) -> Option<Vec<Process>> {
        (Some(self.offers.len()) > self.current_count).then_some(())?;
        self.offers.extend(self.offers.len().is_multiple_of(2).then_some(own));
        Some(self.offers)
    }
}
