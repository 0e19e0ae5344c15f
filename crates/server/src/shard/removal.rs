//! Removes a shard that is left from a higher count, at the first start after it has given up everything.

use std::fs;

use vatline_model::admin::{
    record::{SegmentName, SegmentPart},
    replication::DiskState,
};
use vatline_record::RecordWriter;
use vatline_storage::{DataDirectory, sync_directory};

use super::{Shard, ShardPlan, startup::get_record_directory};
use crate::{config::Config, inbox::Inbox};

impl Shard {
    /// Moves the turns of its last replicas from the log to the record.
    pub(super) fn prepare_removal(&mut self) {
        let replicator = self.node.replicator();
        if replicator.count_replicas() == 0 && replicator.iter_detached_runs().next().is_some() {
            self.node.request_checkpoint();
        }
    }

    /// Returns true if it has no replica, not even for a salvage, and its record has all its turns that the archive does not.
    fn has_only_record(&mut self) -> bool {
        let report = self.node.get_report(self.clock.read_now()).replication;
        (report.replica_count, report.uncheckpointed_turn_count) == (0, 0)
            && !self.node.replicator().has_refuted_replicas()
            && self.node.replicator().get_disk_state() == DiskState::Trusted
            && self.disk.archive.get_archiver().is_none_or(|archiver| archiver.get_report().spooled_bytes == 0)
    }
}

impl ShardPlan {
    /// Gives the shard's record to the first shard, which has `host_config`, and deletes its data directory. Returns false,
    /// and does neither, if it has any other data. No shard may be running.
    pub fn remove_if_empty(self, host_config: &Config) -> anyhow::Result<bool> {
        let config = self.config.clone();
        let (path, record_directory) = (&config.data_directory, get_record_directory(&config));
        let mut shard = self.recover_shard(Inbox::new(|| {}))?;
        let has_only_record = shard.has_only_record();
        shard.close();
        let has_abandoned_record = record_directory.with_file_name("").read_dir()?.count() > 1;
        if !has_only_record || has_abandoned_record || DataDirectory::has_damaged_data(path)? {
            return Ok(false);
        }

        let open_record =
            |directory| anyhow::Ok(RecordWriter::open(directory, host_config.record.max_bytes)?.get_store());
        let (source, recipient) = (open_record(record_directory)?, open_record(get_record_directory(host_config))?);
        for (name, _) in source.list_segments() {
            let mut next_offset = Some(0);
            while let Some(offset) = next_offset {
                let part = source.read_segment(name, offset)?;
                next_offset = (!part.is_last).then_some(offset + part.data.len() as u64);
                let name = SegmentName { origin: name.origin.or(Some(config.node_id)), ..name };
                recipient.adopt_segment(SegmentPart { name, ..part })?;
            }
        }
        // A crash must not leave part of a data directory under the shard's name.
        let removed_path = path.with_file_name("removed");
        if removed_path.try_exists()? {
            fs::remove_dir_all(&removed_path)?;
        }
        fs::rename(path, &removed_path)?;
        sync_directory(&path.with_file_name(""))?;
        fs::remove_dir_all(removed_path)?;
        tracing::info!(?path, "removed an empty shard");
        Ok(true)
    }
}
