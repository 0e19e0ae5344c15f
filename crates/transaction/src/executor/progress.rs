//! The timeouts of a linked member, which follow the [`Progress`] of its queue instead of the clock.
//!
//! A member that times out costs a recovery and a retry, which is more than its commit. If a backlog caused timeouts, it
//! would therefore sustain itself. So a member waits for as long as its queue advances and has not passed it.

use std::time::Duration;

use vatline_commit::AttemptId;
use vatline_model::{TimelineId, Timestamp};

use crate::{Host, Settings, Transactions, aggregation::Progress, shared::Shared};

/// How long a root waits for its member's batch, unless the queue has a backlog. It is longer than an election of the hot
/// timeline, after which the member is sent again, because a recovery for each member would keep the acceptors busy.
pub(crate) fn get_link_timeout(settings: &Settings) -> Duration {
    settings.recovery_timeout * 9 / 4
}

/// Returns the time without a commit after which a queue is stalled.
fn get_stall_timeout(settings: &Settings) -> Duration {
    settings.recovery_timeout * 3 / 4
}

fn add_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(duration.as_nanos() as u64))
}

impl Shared {
    /// Returns true if `member` may still be in a queue of `linker` that will answer it, although its link timeout has passed.
    pub fn is_member_in_backlog(&self, host: &Host, linker: TimelineId, member: AttemptId) -> bool {
        let deadline = add_duration(member.start, get_link_timeout(&self.settings));
        // A stalled queue refuses its members, which is cheaper than their recoveries.
        let is_stalled = self.aggregation.is_stalled(host, linker);
        self.clock.get_latest() < add_duration(member.start, self.settings.horizon_lag)
            && (is_stalled || self.aggregation.get_answered_time(host, linker).is_some_and(|time| time < deadline))
    }

    /// Returns true if `linker` has answered members that were sent well after `sent_at`.
    pub(super) fn has_queue_passed(&self, host: &Host, linker: TimelineId, sent_at: Timestamp) -> bool {
        let latest_arrival = add_duration(sent_at, self.settings.probe_delay * 3 / 2);
        self.aggregation.get_answered_time(host, linker).is_some_and(|time| time > latest_arrival)
    }
}

impl Transactions {
    pub(crate) fn compute_progress(&mut self, host: &Host, timeline: TimelineId) -> Progress {
        // Members that arrived now could only delay the recovery. One that lasts is for them to find out about.
        let max_age = self.shared.settings.unavailability_timeout;
        if self.leaders.get(&timeline).is_some_and(|leader| leader.is_recovering_batch(host.now, max_age)) {
            return Progress::Stalled;
        }
        let mut oldest = self.shared.clock.tick(host.now);
        for queue in self.executor.queues.values().filter(|queue| queue.address.timeline == timeline) {
            if queue.get_stall_time(host) > get_stall_timeout(&self.shared.settings) {
                return Progress::Stalled;
            }
            let links = queue.iter_members().filter_map(|member| member.link.as_ref());
            oldest = links.map(|link| link.sent_at).fold(oldest, Timestamp::min);
        }
        Progress::AnsweredUntil(oldest)
    }
}
