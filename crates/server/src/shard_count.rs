//! How many shards a host runs, and what each gets of its configuration.

use std::{path::PathBuf, thread};

use vatline_directory::ShardCounts;
use vatline_model::NodeId;
use walkdir::WalkDir;

use crate::config::Config;

/// One thread serves the sockets of all shards.
const MAX_DETECTED_COUNT: usize = 16;
const MIN_MEMORY_BYTES_PER_SHARD: usize = 512 << 20;

/// The threads for sockets, logs and checkpoints take three eighths of the CPU time. See `journal/decisions/performance/shards.md`.
fn compute_machine_count(core_count: usize, local_node_count: usize, memory_limit_bytes: usize) -> u8 {
    let count = (core_count * 5 / local_node_count + 4) / 8;
    count.min(memory_limit_bytes / MIN_MEMORY_BYTES_PER_SHARD).clamp(1, MAX_DETECTED_COUNT) as u8
}

impl Config {
    /// Returns `shard_count`, or if that is unset or 0, this node's share of the cores that its affinity and its control group allow.
    pub fn detect_shard_count(&self) -> u8 {
        self.shard_count.filter(|&count| count > 0).unwrap_or_else(|| {
            let core_count = thread::available_parallelism().map_or(1, usize::from);
            let local_node_count = self.count_local_nodes();
            let count = compute_machine_count(core_count, local_node_count, self.get_memory_limit_bytes());
            self.limit_increase(count, local_node_count)
        })
    }

    /// Returns the stored count if `count` is higher, and the disk lacks space for the copies that the moves would make.
    fn limit_increase(&self, count: u8, local_node_count: usize) -> u8 {
        // A new node has no directory, and the start reports any other error.
        let (Ok(stored_count), Ok(disk)) = (self.count_stored_shards(), rustix::fs::statvfs(&self.data_directory))
        else {
            return count;
        };
        if count <= stored_count {
            return count;
        }
        let files = WalkDir::new(&self.data_directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        let required_bytes = files.map(|file| file.len()).sum::<u64>() * local_node_count as u64;
        let available_bytes = disk.f_bavail * disk.f_frsize;
        if available_bytes >= required_bytes {
            return count;
        }
        tracing::warn!(
            "keeping shard_count={stored_count}: the moves to {count} shards can need required_bytes={required_bytes}, \
             and the disk has available_bytes={available_bytes}"
        );
        stored_count
    }

    /// A shard runs for as long as it has a data directory.
    pub(crate) fn read_shard_counts(&self) -> std::io::Result<ShardCounts> {
        let active = self.detect_shard_count();
        Ok(ShardCounts { active, running: active.max(self.count_stored_shards()?) })
    }

    fn count_stored_shards(&self) -> std::io::Result<u8> {
        for shard_index in (1..NodeId::MAX_SHARD_COUNT).rev() {
            if self.data_directory.is_dir() && self.get_shard_directory(shard_index).try_exists()? {
                return Ok(shard_index + 1);
            }
        }
        Ok(1)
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
    use std::fs;

    use super::*;
    use crate::{ClusterDirectory, NodePlan};

    #[test]
    fn local_nodes_divide_the_cores_and_memory_limits_the_count() {
        for (core_count, local_node_count, memory_mib, expected) in [
            (1, 1, 4096, 1),
            (2, 1, 8192, 1),
            (4, 1, 16_384, 3),
            (8, 1, 32_768, 5),
            (3, 3, 4096, 1),
            (12, 3, 16_384, 3),
            (12, 9, 4096, 1),
            (8, 1, 1024, 2),
            (8, 1, 256, 1),
            (96, 1, 1 << 20, 16),
        ] {
            assert_eq!(compute_machine_count(core_count, local_node_count, memory_mib << 20), expected);
        }
    }

    #[test]
    fn count_rises_only_if_the_disk_has_space_for_a_copy() {
        let path = tempfile::tempdir().unwrap();
        let plan = NodePlan::new(NodeId(1), "127.0.0.1", 7400, "").unwrap();
        let directory = ClusterDirectory::create(path.path(), &[plan], None).unwrap();
        let config = Config::load(&directory.get_config_path(NodeId(1))).unwrap();
        assert_eq!(config.limit_increase(6, 1), 6);
        fs::create_dir_all(config.get_shard_directory(2)).unwrap();
        fs::write(config.get_shard_directory(2).join("table"), vec![0; 1 << 20]).unwrap();
        assert_eq!(config.limit_increase(6, 1), 6);
        // So many local nodes need 2 PiB.
        assert_eq!([6, 2].map(|count| config.limit_increase(count, 1 << 31)), [3, 2]);
    }
}
