//! Bounds the parts of large prepares that wait on a node, over all its timelines.

use std::sync::{Arc, Weak};

use vatline_commit::AttemptId;
use vatline_model::MemoryBudget;

use super::ByteShare;

const MAX_SMALL_UPLOAD_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub(crate) struct UploadMemory {
    total: ByteShare,
    /// The one attempt that may exceed the bound, so that any size can commit and they are not all refused together.
    exempt_attempt: Weak<AttemptId>,
}

/// What one upload holds of [`UploadMemory`] until it is dropped.
#[derive(Debug, Default)]
pub(crate) struct UploadShare {
    byte_count: usize,
    /// `None` for the exempt attempt, which therefore leaves room for others even if its sender fails.
    share: Option<ByteShare>,
    exemption: Option<Arc<AttemptId>>,
}

impl UploadShare {
    /// Returns false if the upload becomes large while the log's copies of earlier ones take much of the budget.
    pub fn add_bytes(&mut self, memory: &MemoryBudget, added_bytes: usize, is_log_backlogged: bool) -> bool {
        let was_large = self.byte_count > MAX_SMALL_UPLOAD_BYTES;
        self.byte_count += added_bytes;
        let has_room = !is_log_backlogged || memory.get_used_bytes() < memory.get_limit_bytes() / 4;
        has_room || was_large || self.byte_count <= MAX_SMALL_UPLOAD_BYTES
    }
}

impl UploadMemory {
    /// Returns false if the `upload` of `attempt` has grown beyond the bound, and must be discarded.
    pub fn admit_upload(&mut self, memory: &MemoryBudget, attempt: AttemptId, upload: &mut UploadShare) -> bool {
        upload.share = None;
        if upload.exemption.is_none()
            && self.total.get_total_bytes() + upload.byte_count <= memory.get_shard_bytes() / 32
        {
            upload.share = Some(self.total.create_share(upload.byte_count));
            return true;
        }
        let holder = self.exempt_attempt.upgrade().unwrap_or_else(|| Arc::new(attempt));
        self.exempt_attempt = Arc::downgrade(&holder);
        upload.exemption = Some(holder).filter(|holder| **holder == attempt);
        upload.exemption.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_divide_the_bound_on_uploads() {
        for (shard_count, is_exemption_expected) in [(1, false), (4, true)] {
            let memory = MemoryBudget::new(512 << 20, || 0).divide(shard_count);
            let attempt = postcard::from_bytes(&[1; 64]).unwrap();
            let mut upload = UploadShare { byte_count: 8 << 20, ..UploadShare::default() };
            assert!(UploadMemory::default().admit_upload(&memory, attempt, &mut upload));
            assert_eq!(upload.exemption.is_some(), is_exemption_expected);
        }
    }

    #[test]
    fn a_backlog_that_holds_memory_refuses_only_the_start_of_a_large_upload() {
        let memory = MemoryBudget::new(512 << 20, || 128 << 20);
        let [mut refused, mut admitted] = [(); 2].map(|()| UploadShare::default());
        assert!(refused.add_bytes(&memory, MAX_SMALL_UPLOAD_BYTES, true));
        assert!(!refused.add_bytes(&memory, 1, true));
        assert!(admitted.add_bytes(&memory, 1 << 20, false));
        assert!(admitted.add_bytes(&memory, 1 << 20, true));
    }
}
