//! Chooses the holders of an attempt, so that one survives the loss of any participant's nodes and of one more process.
//!
//! The executor's process is a holder too, so two others suffice unless the participants' replicas cover most of the
//! cluster. The leaders of participants come first, because their own votes need no packet. The choice affects only
//! availability, so it may rest on a stale placement.

use rand::Rng;
use smallvec::SmallVec;
use vatline_commit::Process;
use vatline_model::{NodeId, TimelineId};

use crate::{Host, router::MIN_KNOWN_PROCESS_COUNT, services::Services};

/// For each participant, the number of holders on nodes without a replica of it.
const INDEPENDENT_HOLDER_COUNT: u8 = 2;
const MAX_LEADER_CANDIDATES: usize = 8;

pub(super) fn choose_holders(
    services: &mut Services,
    host: &Host,
    participants: &[TimelineId],
) -> SmallVec<[Process; 2]> {
    let offset = services.random.random::<u32>() as usize;
    let services = &*services;
    let leaders = iter_from_offset(participants, offset, MAX_LEADER_CANDIDATES)
        .filter_map(|timeline| services.router.choose_node(host, timeline));
    let others = iter_from_offset(services.router.processes.get_nodes(), offset, MIN_KNOWN_PROCESS_COUNT);
    // The failure detector watches only a few nodes, so a recent message is the only sign that another is running.
    let recent_time = host.now.monotonic.saturating_sub(services.timeouts().recovery);
    let candidates = leaders
        .chain(others.clone().filter(|&node| services.router.processes.was_heard_since(node, recent_time)))
        .chain(others)
        // The votes for a hub would wait at its relays.
        .filter(|&node| services.router.detours.is_usable(host, node) && !services.router.relays.is_hub(node))
        .filter_map(|node| services.router.processes.get_process(node));
    let replica_sets = participants.iter().map(|&timeline| host.placement.get_replicas(timeline));
    place_holders(replica_sets, services.node, candidates)
}

fn iter_from_offset<T: Copy>(items: &[T], offset: usize, max_count: usize) -> impl Iterator<Item = T> + Clone {
    (0..items.len().min(max_count)).map(move |index| items[(offset + index) % items.len()])
}

/// `candidates` are in order of preference, and none is on the `executor` node.
fn place_holders<'a>(
    replica_sets: impl Iterator<Item = &'a [NodeId]>,
    executor: NodeId,
    candidates: impl Iterator<Item = Process> + Clone,
) -> SmallVec<[Process; 2]> {
    let mut deficits: SmallVec<[_; 8]> = replica_sets.map(|replicas| (replicas, INDEPENDENT_HOLDER_COUNT)).collect();
    let mut holders = SmallVec::new();
    let first = deficits[0].0;
    let is_colocated =
        |replicas: &[NodeId]| replicas.len() == first.len() && first.iter().all(|node| replicas.contains(node));
    // Timelines on the same nodes are lost together, so none of them stays locked for another.
    if deficits.iter().all(|(replicas, _)| is_colocated(replicas)) {
        return holders;
    }
    let mut added_node = executor;
    loop {
        deficits.retain(|(replicas, deficit)| {
            *deficit -= u8::from(!replicas.contains(&added_node));
            *deficit > 0
        });
        let Some(max_deficit) = deficits.iter().map(|&(_, deficit)| deficit).max() else { return holders };
        let mut best = None;
        for candidate in candidates.clone().filter(|candidate| !holders.contains(candidate)) {
            let unserved = deficits.iter().filter(|(replicas, _)| replicas.contains(&candidate.node));
            let cost = (unserved.clone().filter(|&&(_, deficit)| deficit == max_deficit).count(), unserved.count());
            if cost.1 < deficits.len() && best.is_none_or(|(lowest_cost, _)| cost < lowest_cost) {
                best = Some((cost, candidate));
            }
            if cost.0 == 0 {
                break;
            }
        }
        let Some((_, holder)) = best else { return holders };
        holders.push(holder);
        added_node = holder.node;
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};

    use super::*;

    /// The executor is the first node of the first set, and the first node of each set is its leader.
    fn place_on_nodes(replica_sets: &[Vec<NodeId>], node_count: u32) -> Vec<NodeId> {
        let executor = replica_sets[0][0];
        let nodes = replica_sets.iter().map(|replicas| replicas[0]).chain((0..node_count).map(NodeId));
        let candidates = nodes.filter(|&node| node != executor).map(|node| Process { node, incarnation: 0 });
        let holders = place_holders(replica_sets.iter().map(Vec::as_slice), executor, candidates);
        holders.iter().map(|holder| holder.node).collect()
    }

    fn create_sets(sets: &[[u32; 3]]) -> Vec<Vec<NodeId>> {
        sets.iter().map(|set| set.map(NodeId).to_vec()).collect()
    }

    #[test]
    fn disjoint_participants_need_only_two_of_their_leaders() {
        let replica_sets = create_sets(&[[0, 1, 2], [3, 4, 5], [6, 7, 8], [9, 10, 11]]);
        assert_eq!(place_on_nodes(&replica_sets, 20), [NodeId(3), NodeId(6)]);
    }

    #[test]
    fn colocated_participants_need_no_other_process() {
        assert_eq!(place_on_nodes(&create_sets(&[[0, 1, 2], [2, 0, 1]]), 9), []);
    }

    #[test]
    fn every_participant_gets_two_holders_on_other_nodes_if_the_cluster_has_them() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let (node_count, participant_count) = (rng.random_range(4..12), rng.random_range(0..10));
            let mut replica_sets = create_sets(&[[0, 1, 2], [3, 1, 0]]);
            replica_sets
                .extend((0..participant_count).map(|_| (0..node_count).map(NodeId).choose_multiple(&mut rng, 3)));
            let mut holders = place_on_nodes(&replica_sets, node_count);
            assert!(holders.len() <= 4, "replica_sets={replica_sets:?} holders={holders:?}");
            holders.push(NodeId(0));
            for replicas in &replica_sets {
                let independent_count = holders.iter().filter(|node| !replicas.contains(node)).count() as u32;
                assert!(independent_count >= 2.min(node_count - 3), "replicas={replicas:?} holders={holders:?}");
            }
        }
    }
}
