//! How a member leaves a [`Queue`]. Each gets one reply, and a linked one without a commit also gets a refusal.

use std::sync::Arc;

use vatline_commit::AttemptId;
use vatline_model::TimelineId;

use super::queue::{Queue, Queued};
use crate::{
    Host, Transactions,
    wire::{HotRow, Member, MemberResult, Reply},
};

impl Member {
    /// Returns what the copies of a member have in common.
    pub(super) fn get_identity(&self) -> AttemptId {
        self.link.as_ref().map_or(self.priority, |link| link.attempt)
    }

    /// Returns true if its root saw it use no other timeline, so that it fits any batch.
    pub(super) fn is_confined_to(&self, hot: TimelineId) -> bool {
        self.link.is_none() && matches!(self.leaders[..], [(timeline, _)] if timeline == hot)
    }
}

impl Queue {
    pub fn take_reply(&mut self, member: &Member, result: MemberResult, hot_row: &Option<Arc<HotRow>>) -> Reply {
        let round = self.rounds.remove(&member.get_identity()).expect("a member has one reply");
        Reply::Dequeued { task: member.task, round, result, hot_row: hot_row.clone() }
    }
}

impl Transactions {
    pub(super) fn dequeue(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        member: &Member,
        result: MemberResult,
        hot_row: &Option<Arc<HotRow>>,
    ) {
        let refused_link = member.link.as_ref().filter(|_| !matches!(result, MemberResult::Linked { .. }));
        self.shared.reply(member.priority.executor, queue.take_reply(member, result, hot_row));
        if let Some((link, leader)) = refused_link.zip(self.leaders.get_mut(&queue.address.timeline)) {
            leader.refuse_link(&mut self.shared, host, link.attempt);
        }
    }

    pub(super) fn eject_members(
        &mut self,
        host: &mut Host,
        queue: &mut Queue,
        is_ejected: impl Fn(&Member) -> bool,
        result: &MemberResult,
    ) {
        let hot_row = self.describe_hot_row(host, &queue.address);
        for queued in std::mem::take(&mut queue.members) {
            if is_ejected(&queued.member) {
                self.dequeue(host, queue, &queued.member, result.clone(), &hot_row);
            } else {
                queue.members.push_back(queued);
            }
        }
    }

    /// A root gives up on an ordinary member at twice the age at which it expires. Executing such members, or reserving
    /// rows for them, would keep the queue too long for every later one. A linked member expires only in a stall, so that
    /// its root can release its locks without a recovery.
    pub(super) fn eject_expired_members(&mut self, host: &mut Host, queue: &mut Queue) {
        let (now, timeout) = (host.now.monotonic, self.shared.settings.recovery_timeout);
        let is_stalled = queue.get_stall_time(host) > timeout;
        let is_expired =
            |queued: &mut Queued| now > queued.queued_at + timeout && (is_stalled || queued.member.link.is_none());
        while let Some(queued) = queue.members.pop_front_if(is_expired) {
            let hot_row = self.describe_hot_row(host, &queue.address);
            self.dequeue(host, queue, &queued.member, MemberResult::Unknown, &hot_row);
        }
    }
}
