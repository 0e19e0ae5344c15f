//! A random number generator for each component, so that a further draw by one shifts the draws of no other.

use rand::{SeedableRng, rngs::SmallRng};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use vatline_model::NodeId;

use super::Host;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Component {
    /// From the first host to the second.
    Link(Host, Host),
    EventLoop(NodeId),
    Log(NodeId),
    /// Checkpoints, reads of the store and background jobs.
    WorkerThreads(NodeId),
    /// Disks, starts and crashes.
    Machine(NodeId),
}

impl Component {
    pub fn peer_link(sender: NodeId, receiver: NodeId) -> Self {
        Self::Link(Host::Node(sender), Host::Node(receiver))
    }

    pub fn response_link(node: NodeId, request_id: u64) -> Self {
        Self::Link(Host::Node(node), Host::from_request_id(request_id))
    }
}

pub(super) struct RandomStreams {
    seed: u64,
    generators: FxHashMap<Component, SmallRng>,
}

impl RandomStreams {
    pub fn new(seed: u64) -> Self {
        Self { seed, generators: FxHashMap::default() }
    }

    pub fn get_rng(&mut self, component: Component) -> &mut SmallRng {
        let create_rng = || SmallRng::seed_from_u64(FxBuildHasher.hash_one((self.seed, component)));
        self.generators.entry(component).or_insert_with(create_rng)
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;

    #[test]
    fn a_draw_changes_only_the_stream_of_its_component() {
        let [first, second] = [(1, 2), (2, 1)].map(|(from, to)| Component::peer_link(NodeId(from), NodeId(to)));
        let [mut streams, mut unused_streams] = [7; 2].map(RandomStreams::new);
        let first_draw: u64 = streams.get_rng(first).random();
        let second_draw: u64 = streams.get_rng(second).random();
        assert_ne!(first_draw, second_draw);
        assert_eq!(second_draw, unused_streams.get_rng(second).random::<u64>());
        assert_ne!(first_draw, RandomStreams::new(8).get_rng(first).random::<u64>());
    }
}
