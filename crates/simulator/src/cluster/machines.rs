//! The table of all shards, by host.

use std::ops::{Index, IndexMut};

use rand::{Rng, rngs::SmallRng};
use vatline_model::NodeId;
use vatline_node::ShardCounts;

use super::Machine;

#[derive(Default)]
struct HostShards {
    active_count: u8,
    /// A shard keeps running when `active_count` no longer includes it.
    machines: Vec<Machine>,
}

#[derive(Default)]
pub(super) struct Machines(Vec<HostShards>);

fn get_host_index(node: NodeId) -> usize {
    node.host().0 as usize - 1
}

impl Machines {
    /// The new host has no shard.
    pub fn add_host(&mut self) -> NodeId {
        self.0.push(HostShards::default());
        NodeId(self.get_host_count())
    }

    pub fn get_host_count(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn get_shard_counts(&self, node: NodeId) -> ShardCounts {
        let host = &self.0[get_host_index(node)];
        ShardCounts { active: host.active_count, running: host.machines.len() as u8 }
    }

    pub fn set_shard_count(&mut self, node: NodeId, shard_count: u8, rng: &mut SmallRng) {
        let HostShards { active_count, machines } = &mut self.0[get_host_index(node)];
        *active_count = shard_count;
        for index in machines.len()..shard_count.into() {
            machines.push(Machine::new(rng.random()));
            machines[index].has_founding_permit &= index == 0;
            machines[index].wall_clock_origin = machines[0].wall_clock_origin;
        }
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut Machine> {
        self.0.get_mut(get_host_index(node))?.machines.get_mut(usize::from(node.shard_index()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Machine> {
        self.0.iter().flat_map(|host| &host.machines)
    }
}

impl Index<NodeId> for Machines {
    type Output = Machine;

    fn index(&self, node: NodeId) -> &Machine {
        &self.0[get_host_index(node)].machines[usize::from(node.shard_index())]
    }
}

impl IndexMut<NodeId> for Machines {
    fn index_mut(&mut self, node: NodeId) -> &mut Machine {
        self.get_mut(node).expect("the shard exists")
    }
}
