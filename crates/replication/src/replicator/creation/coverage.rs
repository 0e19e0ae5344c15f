//! The timelines of which no other disk of this node can have had a replica.

use std::ops::Range;

use vatline_model::TimelineId;

use crate::{Replicator, peers::Peers};

#[derive(Default)]
pub(in crate::replicator) struct Coverage {
    pub has_founding_permit: bool,
    pub is_permit_suspended: bool,
    /// See [`Replicator::set_covered_vats`].
    pub vats: Option<Range<TimelineId>>,
    /// See [`Replicator::set_unmapped_vats`].
    unmapped_vats: Range<TimelineId>,
    /// A peer has seen this node run on another disk.
    pub has_other_disk: bool,
}

impl Coverage {
    /// Returns `None` while it is unknown.
    pub fn covers_timeline(&self, peers: &Peers, timeline: TimelineId) -> Option<bool> {
        if timeline == TimelineId::DIRECTORY {
            return (!self.is_permit_suspended).then_some(self.has_founding_permit);
        }
        let vats = self.vats.as_ref().filter(|vats| timeline < vats.end)?;
        if timeline < vats.start || (self.has_other_disk && timeline < self.unmapped_vats.end) {
            return Some(false);
        }
        if !self.unmapped_vats.contains(&timeline) {
            return Some(true);
        }
        // Another disk would have met these peers. One whose own disk was replaced may have forgotten it.
        let watched_peers = || peers.iter().map(|(_, peer)| peer).filter(|peer| peer.is_watched);
        (watched_peers().all(|peer| peer.boot.is_some()))
            .then(|| watched_peers().all(|peer| peer.stored.witnesses.len() == 1))
    }
}

impl Replicator {
    /// Declares that this disk held data before the directory registered it, so that the coverage of the vats before
    /// `vats.end` is only inferred. A peer that has seen another disk refutes it. `vats` were missing from the disk's map, as
    /// they would be if the node had run on another disk, so they are covered only once all peers have denied that.
    pub fn set_unmapped_vats(&mut self, vats: Range<TimelineId>) {
        self.creations.coverage.unmapped_vats = vats;
    }

    /// Suspends the effect of [`Self::cover_directory`] with `None`, resumes it with true, and ends it with false. Returns
    /// true if the node still has its permit.
    pub fn restrict_founding_permit(&mut self, is_valid: Option<bool>) -> bool {
        let coverage = &mut self.creations.coverage;
        coverage.has_founding_permit &= is_valid != Some(false);
        let (has_permit, was_suspended) = (coverage.has_founding_permit, coverage.is_permit_suspended);
        coverage.is_permit_suspended = has_permit && is_valid.is_none();
        if was_suspended && is_valid.is_some() {
            self.resume_probes();
        }
        has_permit
    }
}
