//! The shards of each host, and which of them gets a timeline.
//!
//! Members, their states, copysets and plans are of hosts. Only assignments name shards, and the shard depends on nothing
//! but the timeline and the host's count. So hosts with equal counts keep a timeline on the same index, and a shard has no more
//! peers than its host. The one exception is a dedicated shard, whose other timelines are spread over the rest of its host.

use serde::{Deserialize, Serialize};
use vatline_model::{
    NodeId, TimelineId,
    admin::directory::{Member, Membership},
};

use super::{ClusterMap, Nodes, RecordKey};
use crate::planning::mix_bits;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCounts {
    /// The first shards, on which timelines are placed.
    pub active: u8,
    /// Also includes the shards that are left from a higher count, and give up their replicas.
    pub running: u8,
}

impl Default for ShardCounts {
    fn default() -> Self {
        Self { active: 1, running: 1 }
    }
}

/// Returns the shard of `timeline` on a host with `active_count` shards. A further shard takes an equal part from each
/// other one, and nothing else moves. The directory is on shard 0.
///
/// Multiples of the square root of 2 spread consecutive ids, and every n-th id, more evenly than a hash does.
#[inline]
pub fn select_shard_index(timeline: TimelineId, active_count: u8) -> u8 {
    // The timeline's position among those of its shard, as a fraction of 2^32.
    let (mut position, mut shard_index) = (u64::from(timeline.0.wrapping_mul(0x6a09_e667)), 0);
    for added_index in 1..u64::from(active_count) {
        // Each shard keeps `added_index` of `added_index + 1` parts. The new one strings their last parts together.
        let mut scaled = position * (added_index + 1);
        if scaled >> 32 == added_index {
            (scaled, shard_index) = (shard_index << 32 | scaled & u64::from(u32::MAX), added_index);
        }
        position = scaled / added_index;
    }
    shard_index as u8
}

impl ClusterMap {
    /// Returns those of the host of `node`.
    pub fn get_shard_counts(&self, node: NodeId) -> ShardCounts {
        self.shard_counts.get(&node.host()).copied().unwrap_or_default()
    }

    pub fn set_shard_counts(&mut self, host: NodeId, counts: ShardCounts) {
        self.edited_records.insert(RecordKey::ShardCounts);
        self.shard_counts.insert(host, counts);
        self.count_further_shards();
    }

    pub(super) fn count_further_shards(&mut self) {
        self.further_shard_count = self.shard_counts.values().map(|counts| usize::from(counts.running) - 1).sum();
    }

    /// Returns the number of shards in constant time. It includes those of removed hosts.
    pub fn get_node_count(&self) -> usize {
        self.members.len() + self.further_shard_count
    }

    /// Iterates over the running shards of the host of `node`.
    pub fn iter_shards(&self, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.get_shard_counts(node).running).map(move |shard_index| node.with_shard(shard_index))
    }

    /// Returns a membership for each shard, with the addresses and the state of its host.
    pub fn list_shard_memberships(&self) -> Vec<Membership> {
        let shards = self.members().flat_map(|host| self.iter_shards(host.member.id).map(move |id| (id, host)));
        let mut memberships: Vec<_> = shards
            .map(|(id, host)| Membership { member: Member { id, ..host.member.clone() }, state: host.state })
            .collect();
        memberships.sort_by_key(|membership| membership.member.id);
        memberships
    }

    /// Returns the shard of `timeline` on each of `hosts`.
    pub fn select_shards(&self, timeline: TimelineId, hosts: &[NodeId]) -> Nodes {
        hosts.iter().map(|&host| self.select_shard(timeline, host)).collect()
    }

    fn select_shard(&self, timeline: TimelineId, host: NodeId) -> NodeId {
        let count = self.get_shard_counts(host).active;
        let shard = host.with_shard(select_shard_index(timeline, count));
        let is_displaced = self.dedications.get(&shard).is_some_and(|&dedicated| dedicated != timeline);
        if !is_displaced || count == 1 || timeline == TimelineId::DIRECTORY {
            return shard;
        }
        let offset = 1 + (mix_bits(timeline.0.into()) % u64::from(count - 1)) as u8;
        host.with_shard((shard.shard_index() + offset) % count)
    }

    /// Returns the timeline to which the only shard of `host` is dedicated.
    pub fn get_host_dedication(&self, host: NodeId) -> Option<TimelineId> {
        self.dedications.get(&host).copied().filter(|_| self.get_shard_counts(host).active == 1)
    }

    /// Iterates over the shards of `host` that can share timelines with `shard`.
    pub fn iter_peer_shards(&self, shard: NodeId, host: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let (index, count) = (shard.shard_index(), self.get_shard_counts(host).active);
        let is_aligned = index < count && count == self.get_shard_counts(shard).active;
        if is_aligned { index..index + 1 } else { 0..count }.map(move |shard_index| host.with_shard(shard_index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_shard_only_takes_timelines() {
        for timeline in (0..2000).chain([u32::MAX]).map(TimelineId) {
            for count in 1..NodeId::MAX_SHARD_COUNT {
                let [before, after] = [count, count + 1].map(|count| select_shard_index(timeline, count));
                assert!(before < count && (after == before || after == count), "timeline={timeline} count={count}");
            }
        }
        assert_eq!(select_shard_index(TimelineId::DIRECTORY, NodeId::MAX_SHARD_COUNT), 0);
    }

    #[test]
    fn timelines_of_one_leader_are_spread_evenly() {
        for (host_count, shard_count) in [(1, 2), (3, 3), (3, 6), (12, 6), (12, 8)] {
            let mut counts = vec![0_u32; shard_count.into()];
            for index in 0..u32::from(shard_count) * 200 {
                counts[usize::from(select_shard_index(TimelineId(index * host_count), shard_count))] += 1;
            }
            assert!(counts.iter().all(|count| count.abs_diff(200) <= 10), "host_count={host_count} counts={counts:?}");
        }
    }
}
