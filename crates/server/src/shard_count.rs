//! How many shards a host runs, and what each gets of its configuration.

use std::{path::PathBuf, thread};

use vatline_directory::ShardCounts;
use vatline_model::NodeId;

use crate::config::Config;

/// 0 lets a node use all cores of its machine. It becomes the default when all tests of real processes pass with
/// `VATLINE_SHARDS=2`; see `journal/decisions/performance/shards.md`.
const DEFAULT_COUNT: u8 = 1;
/// One thread serves the sockets of all shards.
const MAX_DETECTED_COUNT: usize = 16;
const MIN_MEMORY_BYTES_PER_SHARD: usize = 512 << 20;

/// A quarter of the cores is left to the threads for sockets, logs and checkpoints.
fn compute_machine_count(core_count: usize, local_node_count: usize, memory_limit_bytes: usize) -> u8 {
    let count = core_count * 3 / 4 / local_node_count;
    count.min(memory_limit_bytes / MIN_MEMORY_BYTES_PER_SHARD).clamp(1, MAX_DETECTED_COUNT) as u8
}

impl Config {
    /// Returns `shard_count`, or if that is 0, this node's share of the cores that its affinity and its control group allow.
    pub fn detect_shard_count(&self) -> u8 {
        Some(self.shard_count.unwrap_or(DEFAULT_COUNT)).filter(|&count| count > 0).unwrap_or_else(|| {
            let core_count = thread::available_parallelism().map_or(1, usize::from);
            compute_machine_count(core_count, self.count_local_nodes(), self.get_memory_limit_bytes())
        })
    }

    /// A shard runs for as long as it has a data directory.
    pub(crate) fn read_shard_counts(&self) -> std::io::Result<ShardCounts> {
        let active = self.detect_shard_count();
        for shard_index in (active..NodeId::MAX_SHARD_COUNT).rev() {
            if self.data_directory.is_dir() && self.get_shard_directory(shard_index).try_exists()? {
                return Ok(ShardCounts { active, running: shard_index + 1 });
            }
        }
        Ok(ShardCounts { active, running: active })
    }

    fn get_shard_directory(&self, shard_index: u8) -> PathBuf {
        match shard_index {
            0 => self.data_directory.clone(),
            _ => self.data_directory.join("shards").join(shard_index.to_string()),
        }
    }

    /// Divides the limits on the disk and on the network. Those on memory are capped by the shard's part of the budget.
    pub(crate) fn derive_shard_config(&self, shard_index: u8, counts: ShardCounts, memory_bytes: usize) -> Self {
        let (node_id, data_directory) = (self.node_id.with_shard(shard_index), self.get_shard_directory(shard_index));
        let mut config = Self { node_id, data_directory, ..self.clone() };
        config.storage.block_cache_bytes = config.storage.block_cache_bytes.min(memory_bytes as u64 / 8);
        config.replication.snapshot_bytes_per_second /= usize::from(counts.active);
        config.archive.iter_mut().for_each(|archive| archive.max_spool_bytes /= u64::from(counts.active));
        config
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_nodes_divide_the_cores_and_memory_limits_the_count() {
        for (core_count, local_node_count, memory_mib, expected) in [
            (1, 1, 4096, 1),
            (2, 1, 8192, 1),
            (8, 1, 32_768, 6),
            (12, 3, 16_384, 3),
            (12, 9, 4096, 1),
            (8, 1, 1024, 2),
            (8, 1, 256, 1),
            (96, 1, 1 << 20, 16),
        ] {
            assert_eq!(compute_machine_count(core_count, local_node_count, memory_mib << 20), expected);
        }
    }
}
