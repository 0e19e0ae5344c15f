//! Timers. None is ever cancelled: its handler finds that there is nothing left to do.

use std::{collections::BTreeMap, time::Duration};

use vatline_commit::AttemptId;
use vatline_model::{Epoch, TimelineId};

use crate::{
    channel::ChannelId,
    wire::{Priority, TaskId},
};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Timer {
    Task(TaskId),
    RenewReservations(TaskId),
    Attempt(AttemptId),
    Leader { timeline: TimelineId, epoch: Epoch, timer: LeaderTimer },
    ExpireResults,
    RetainHistory,
    SendAppliedReports,
    InquireWitnessed { epoch: Epoch, attempt: AttemptId },
    Sequencer { timeline: TimelineId, epoch: Epoch },
    Mirror { timeline: TimelineId, epoch: Epoch },
    Witness(Epoch),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum LeaderTimer {
    /// Carries what remains of [`crate::wire::Prepare::timeout_extension_ms`].
    CheckExecutor {
        attempt: AttemptId,
        extension_ms: u32,
    },
    Recover(AttemptId),
    Inquire(AttemptId),
    RecoverLegacy {
        repeat_count: u32,
    },
    InquireBranch {
        attempt: AttemptId,
        is_repeated: bool,
    },
    ExpireReservation(Priority),
    Reship(ChannelId),
    /// Carries the due time of the application timer that it was set for.
    FireTimers(u64),
    Purge,
    DiscardUpload(AttemptId),
    ReleaseBatch,
    TrimHistory,
}

#[derive(Debug)]
pub(crate) struct Timers<T> {
    buckets: BTreeMap<Duration, Vec<T>>,
}

impl<T> Timers<T> {
    pub fn new() -> Self {
        Self { buckets: BTreeMap::new() }
    }

    /// Rounds the deadline up by at most a quarter of `delay`, so that timers share wake-ups.
    pub fn schedule(&mut self, now: Duration, delay: Duration, timer: T) {
        let resolution_ms = (delay.as_millis() as u64 / 8).next_power_of_two().min(1024);
        let deadline_ms = ((now + delay).as_millis() as u64 + 1).next_multiple_of(resolution_ms);
        self.buckets.entry(Duration::from_millis(deadline_ms)).or_default().push(timer);
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.buckets.keys().next().copied()
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Vec<T>> {
        self.buckets.first_entry().filter(|bucket| *bucket.key() <= now).map(|bucket| bucket.remove())
    }
}
