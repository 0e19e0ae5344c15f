//! Sends votes, acceptances and receipts through a follower too, which knows of their commit one trip before the leader.
//!
//! The leader still sends its own copy, so no failure of a follower or of its links delays anything. Executors ignore the later copy.
//!
//! # Invariants
//! - A transaction can be acknowledged before a participant knows that its vote has committed. So the horizon of queries
//!   includes every attached vote; see [`Leader::get_horizon`].
//! - The follower's clock passes that of the entry first, as the leader's has. So a backup's cut has the causes of all its entries.

use vatline_commit::{Report, stream::LearnerMessage};
use vatline_model::{NodeId, Now, TimelineId, Timestamp, append_encoded};

use super::{Gated, Leader};
use crate::{
    Host, Transactions,
    services::Services,
    wire::{Body, Reply},
};

/// A hub has no packets to spare.
fn is_worth_copying(services: &Services, recipient: NodeId) -> bool {
    let relays = &services.router.relays;
    relays.get_packet_interval().is_none() && !relays.is_hub(recipient)
}

impl Gated {
    /// Attaches a copy to the open entry of `timeline`, for which it waits. Returns true if it has, and is a vote.
    pub fn attach_copy(&self, services: &Services, host: &mut Host, timeline: TimelineId) -> bool {
        let Self::Reply(recipient, reply) = self else { return false };
        // Any other reply can follow an explanation that it must not overtake.
        let is_vote = match reply {
            Reply::Commit { report: Report::Prepared(_), .. } | Reply::BranchPrepared { .. } => true,
            Reply::Commit { report: Report::Accepted(_), .. }
            | Reply::Learner { message: LearnerMessage::Receipt(_), .. } => false,
            _ => return false,
        };
        if recipient.host() == services.node.host() || !is_worth_copying(services, *recipient) {
            return false;
        }
        host.timelines.attach_message(timeline, &|output| append_encoded(output, &(recipient, reply)));
        is_vote
    }
}

impl Leader {
    /// Returns a clock up to which every transaction that can have been acknowledged or seen was logged here.
    pub(super) fn get_horizon(&self) -> Timestamp {
        self.committed_clock.max(self.attached_vote_clock)
    }
}

impl Transactions {
    /// Sends the `messages` that other leaders have attached to entries whose clocks are at most `clock`.
    pub fn send_attached_replies(&mut self, now: Now, clock: Timestamp, mut messages: &[u8]) {
        let services = &mut self.services;
        services.clock.observe(now, clock);
        while let Ok(((recipient, reply), remaining)) = postcard::take_from_bytes::<(NodeId, Reply)>(messages) {
            messages = remaining;
            if is_worth_copying(services, recipient) {
                services.router.send(recipient, Body::AttachedReply(reply), false);
            }
        }
    }
}
