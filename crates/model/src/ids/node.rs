//! The id of a node, which also names its host.

use std::fmt;

use serde::{Deserialize, Serialize};

const HOST_BITS: u32 = 20;

/// One party of the protocols, with its own thread, log and replicas: a **shard** of a **host**.
///
/// A host is one process, which operators and clients know as a node. Its shards fail together, so every count of
/// independent failures compares [`Self::host`]. Shard 0 has the id of its host. Ids start at 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl NodeId {
    pub const MAX_SHARD_COUNT: u8 = 64;

    #[inline]
    pub const fn host(self) -> Self {
        Self(self.0 & ((1 << HOST_BITS) - 1))
    }

    #[inline]
    pub const fn shard_index(self) -> u8 {
        (self.0 >> HOST_BITS) as u8
    }

    /// Returns the shard at `shard_index` of the same host.
    #[inline]
    pub const fn with_shard(self, shard_index: u8) -> Self {
        Self(self.host().0 | (shard_index as u32) << HOST_BITS)
    }

    /// Returns the hosts of `nodes`, in order and without repetitions.
    pub fn list_hosts<Hosts: FromIterator<Self>>(nodes: &[Self]) -> Hosts {
        let is_first = |&(index, node): &(usize, &Self)| nodes[..index].iter().all(|other| other.host() != node.host());
        nodes.iter().enumerate().filter(is_first).map(|(_, node)| node.host()).collect()
    }
}

/// `3` for the first shard of host 3, and `3.1` for the next.
impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shard_index() {
            0 => self.0.fmt(formatter),
            shard_index => write!(formatter, "{}.{shard_index}", self.host().0),
        }
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "NodeId({self})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_keeps_its_host() {
        let (host, other) = (NodeId(1_000_000), NodeId(3));
        let shard = host.with_shard(NodeId::MAX_SHARD_COUNT - 1);
        assert_eq!((shard.host(), shard.shard_index(), shard.with_shard(0)), (host, 63, host));
        assert_eq!([shard, other].map(|node| node.to_string()), ["1000000.63", "3"]);
        assert_eq!(NodeId::list_hosts::<Vec<_>>(&[shard, other.with_shard(1), host]), [host, other]);
    }
}
