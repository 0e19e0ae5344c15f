//! A copied disk cannot know which replicas its original received after the copy was taken.
//!
//! So the absence of a replica from it is no evidence that its incarnation has never voted in that timeline. Before it
//! hosts a voter anew, every other voter must have had the chance to object since the copy was detected. Vats and members
//! that were added after that are exempt, because the original no longer ran.

use vatline_model::{Key, NodeId, TimelineId};

use super::Replicator;
use crate::{GroupMember, membership::DiskId};

const REPORT_INTERVAL_TICK_COUNT: u32 = 20;
const VERIFICATIONS_PER_TICK: usize = 256;

/// Returns the key of the node value that holds [`crate::peers::Peers::copy_check`].
pub(super) fn get_met_nodes_key() -> Key {
    Key::from(&b"\x7fcopied"[..])
}

/// Returns the key of the node value that holds [`crate::peers::CopyCheck::generations`].
pub(super) fn get_generations_key() -> Key {
    Key::from(&b"\x7fgenerations"[..])
}

/// Returns the key of the node value that holds [`crate::peers::CopyCheck::met_disks`].
pub(super) fn get_met_disks_key() -> Key {
    Key::from(&b"\x7fmet-disks"[..])
}

/// Returns the key of the node value that holds [`crate::peers::CopyCheck::verified_timelines`].
pub(super) fn get_verified_timelines_key() -> Key {
    Key::from(&b"\x7fverified"[..])
}

/// One visit of each replica in `Queues::unverified_copies`. Its results are stored together.
#[derive(Default)]
pub(super) struct VerificationPass {
    remaining_count: usize,
    has_unstored_results: bool,
}

impl Replicator {
    pub(super) fn tick_copy_verification(&mut self) {
        let (context, pass) = (&mut self.context, &mut self.liveness.verification_pass);
        if pass.remaining_count == 0 {
            pass.remaining_count = context.queues.unverified_copies.len();
        }
        for _ in 0..pass.remaining_count.min(VERIFICATIONS_PER_TICK) {
            pass.remaining_count -= 1;
            let timeline = context.queues.unverified_copies.pop_front().expect("the queue has remaining_count ids");
            let replica = self.replicas.get_mut(&timeline).filter(|_| context.peers.is_copy_unverified(timeline));
            let Some(replica) = replica.filter(|replica| replica.may_lack_original_commits(context)) else { continue };
            if !replica.verify_copy(context) {
                context.queues.unverified_copies.push_back(timeline);
            } else if let Some(check) = &mut context.peers.copy_check {
                pass.has_unstored_results |= check.verified_timelines.insert(timeline);
            }
        }
        if pass.remaining_count == 0 && std::mem::take(&mut pass.has_unstored_results) {
            self.store_verified_timelines();
        }
    }

    fn store_verified_timelines(&mut self) {
        let timelines = self.context.peers.copy_check.as_ref().map(|check| &check.verified_timelines);
        let encoded = timelines.map(|timelines| postcard::to_stdvec(timelines).expect("ids are serializable").into());
        self.put_node_value(get_verified_timelines_key(), encoded);
    }

    /// Returns true if the replica of `timeline` is a copy that votes for nobody, because another node has lost its disk.
    pub fn is_unverifiable_copy(&self, timeline: TimelineId) -> bool {
        self.replicas.get(&timeline).is_some_and(|replica| replica.is_unverifiable_copy(&self.context))
    }

    pub(super) fn report_unverifiable_copies(&mut self) {
        // A disk that has caught up does not visit its replicas for this. The status still reports them.
        if !self.context.is_disk_copied {
            return;
        }
        self.liveness.copy_tick_count += 1;
        if self.liveness.copy_tick_count.is_multiple_of(REPORT_INTERVAL_TICK_COUNT)
            && let Some(first_timeline) = self.replicas.keys().filter(|&&id| self.is_unverifiable_copy(id)).min()
        {
            tracing::error!(
                %first_timeline,
                "the data directory is a copy that may lack commits, and another node's is missing, damaged or old, so \
                 this replica does not vote; start that node on its current data directory, or run `vatline backup --salvage`"
            );
        }
    }

    /// Returns true from the detection of a copy until [`Self::set_generations_at_copy`].
    pub fn needs_first_vat_after_copy(&self) -> bool {
        self.context.peers.copy_check.as_ref().is_some_and(|check| check.first_later_vat.is_none())
    }

    /// Declares that when this process started, there were at most `generations.len()` timelines, and none had a higher
    /// [`crate::Membership::generation`] than `generations` has at its id.
    pub fn set_generations_at_copy(&mut self, generations: Vec<u64>) {
        let Some(check) = &mut self.context.peers.copy_check else { return };
        let encoded = postcard::to_stdvec(&generations).expect("numbers are serializable");
        (check.first_later_vat, check.generations) = (Some(TimelineId(generations.len() as u32)), generations);
        // In this order, a stored `first_later_vat` implies that the generations are not those of an earlier copy.
        self.put_node_value(get_generations_key(), Some(encoded.into()));
        self.store_met_nodes();
    }

    /// Returns true if the original of this disk may have voted as `member`, unnoticed by the peers that it has met.
    /// It then starts a handshake with the other `voters`.
    pub(super) fn may_have_lost_voter(
        &mut self,
        timeline: TimelineId,
        member: &GroupMember,
        voters: &[NodeId],
    ) -> bool {
        member.is_voter
            && self.replicas.get(&timeline).is_none_or(|replica| replica.member.id != member.id)
            && self.context.peers.await_unmet_voters(timeline, member, voters)
    }

    /// Follows a heartbeat in which a peer on `disk` has not objected to this node's disk.
    pub(super) fn record_met_disk(&mut self, disk: DiskId) {
        if let Some(check) = self.context.peers.copy_check.as_mut().filter(|check| !check.met_disks.contains(&disk)) {
            check.met_nodes.insert(disk.0);
            check.met_disks.push(disk);
            self.store_met_nodes();
        }
    }

    pub(super) fn reset_met_nodes(&mut self, is_disk_copied: bool) {
        self.context.peers.copy_check = is_disk_copied.then(Default::default);
        self.context.queues.unverified_copies.extend(self.replicas.keys());
        self.store_verified_timelines();
        self.store_met_nodes();
    }

    fn store_met_nodes(&mut self) {
        let check = self.context.peers.copy_check.as_ref();
        let encoded = check.map(|check| postcard::to_stdvec(check).expect("ids are serializable").into());
        let disks = check.map(|check| postcard::to_stdvec(&check.met_disks).expect("ids are serializable").into());
        self.put_node_value(get_met_disks_key(), disks);
        self.put_node_value(get_met_nodes_key(), encoded);
    }
}
