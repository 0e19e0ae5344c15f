//! Finds idle replicas without visiting them. See `replica/idleness.rs`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{Electorate, IdleEnds, IdleVats, StoredWork, TimelineId, TimelineSet, Timestamp};

use crate::{Membership, entry_log::AppliedState};

/// When an idle timeline needs a leader again, in milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ActivationTime(pub u64);

impl ActivationTime {
    /// The replica was active before a restart, and waits for its turn to be loaded. It can have any work.
    pub const UNKNOWN: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);
}

/// What the last leader of an idle timeline has told its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdleState {
    /// The [`ActivationTime`], alone or with flags.
    packed_time: u64,
    /// That of the last turn.
    pub last_epoch: u64,
}

impl IdleState {
    pub const UNKNOWN: Self = Self { packed_time: ActivationTime::UNKNOWN.0, last_epoch: 0 };
    /// The highest two bits of the form with flags. Those of a plain time are 0b00, and those of `NEVER` are 0b11.
    const FLAGGED_PREFIX: u64 = 0b10;
    const RETRY_FLAG: u64 = 1 << 61;
    const DEAD_LETTER_FLAG: u64 = 1 << 60;
    /// As a time it stands for `NEVER`.
    const TIME_MASK: u64 = (1 << 60) - 1;
    /// With `RETRY_FLAG` the time has this many bits. Those above are the seconds from it until other work is due.
    const RETRY_TIME_BITS: u32 = 44;
    /// As a number of seconds it stands for `NEVER`.
    const NO_OFFSET: u64 = Self::TIME_MASK >> Self::RETRY_TIME_BITS;

    /// `retry_time` counts only if `work.needs_retry`.
    pub fn new(work: StoredWork, retry_time: Duration, last_epoch: u64) -> Self {
        let to_millis = |time: Duration| time.as_millis().min(Self::TIME_MASK.into()) as u64;
        let mut time = work.due_time.map_or(Self::TIME_MASK, to_millis);
        if work.needs_retry {
            let retry_ms = to_millis(retry_time).clamp(1, (1 << Self::RETRY_TIME_BITS) - 1).min(time);
            let offset = work.due_time.map_or(Self::NO_OFFSET, |_| ((time - retry_ms) / 1000).min(Self::NO_OFFSET - 1));
            time = offset << Self::RETRY_TIME_BITS | retry_ms;
        }
        let flags = (u64::from(work.needs_retry) * Self::RETRY_FLAG)
            | (u64::from(work.has_dead_letters) * Self::DEAD_LETTER_FLAG);
        let packed_time = match (flags, time) {
            (0, Self::TIME_MASK) => ActivationTime::NEVER.0,
            (0, _) => time,
            _ => Self::FLAGGED_PREFIX << 62 | flags | time,
        };
        Self { packed_time, last_epoch }
    }

    fn has_flag(self, flag: u64) -> bool {
        self.packed_time >> 62 == Self::FLAGGED_PREFIX && self.packed_time & flag != 0
    }

    fn get_retry_time(self) -> Option<ActivationTime> {
        self.has_flag(Self::RETRY_FLAG).then_some(ActivationTime(self.packed_time & ((1 << Self::RETRY_TIME_BITS) - 1)))
    }

    /// Returns that of the work apart from retries. It can be early, but is never late.
    fn get_activation_time(self) -> ActivationTime {
        let time = self.packed_time & Self::TIME_MASK;
        match (self.get_retry_time(), time >> Self::RETRY_TIME_BITS) {
            (Some(_), Self::NO_OFFSET) => ActivationTime::NEVER,
            (Some(retry_time), offset) => ActivationTime(retry_time.0 + 1000 * offset),
            _ if !self.has_flag(Self::DEAD_LETTER_FLAG) => ActivationTime(self.packed_time),
            _ if time == Self::TIME_MASK => ActivationTime::NEVER,
            _ => ActivationTime(time),
        }
    }
}

#[derive(Default)]
pub(crate) struct IdleIndex {
    pub replica_count: usize,
    /// No entry of an idle replica has a higher clock.
    pub highest_clock: Timestamp,
    /// All idle replicas. The unloaded ones share these memberships.
    pub groups: FxHashMap<Arc<Membership>, TimelineSet>,
    /// The same without `unexamined`, by their number of turns.
    pub ends: FxHashMap<u64, IdleEnds>,
    /// Those with [`ActivationTime::UNKNOWN`].
    pub unexamined: TimelineSet,
    /// Those that were idle at the start of the process, and have stayed so.
    pub recovered: TimelineSet,
    /// Those whose log differs from that of a peer.
    pub outdated: TimelineSet,
    /// Those that are still a [`crate::replica::Replica`].
    pub loaded: TimelineSet,
    /// Those whose activation time has not been handled yet.
    pub scheduled: BTreeSet<(ActivationTime, TimelineId)>,
    /// Like `scheduled`, for those that retry stalled work. They can be many for a long time, and must delay no timer,
    /// so a timeline can be in both.
    pub retries: BTreeSet<(ActivationTime, TimelineId)>,
    /// The undelivered messages of those that this process has made idle.
    pub undelivered_counts: FxHashMap<TimelineId, u64>,
    pub with_dead_letters: TimelineSet,
    /// Those whose activation an operation waits for.
    pub awaited: TimelineSet,
    /// Those that are activated when no other is due.
    pub queued: TimelineSet,
    /// Those that were queued, and that another node would lead. That node usually activates them, at its own pace.
    pub postponed: TimelineSet,
    /// Those that are queued again when the health of a node changes.
    pub without_quorum: TimelineSet,
    /// The replicas that are no longer idle because a voter with a shorter log has campaigned, each with that time and its
    /// number of turns.
    pub woken_for_catch_up: FxHashMap<TimelineId, (Duration, u64)>,
}

impl IdleIndex {
    /// Returns the shared copy of the membership.
    pub fn insert(&mut self, timeline: TimelineId, applied: &AppliedState, state: IdleState) -> Arc<Membership> {
        match state.get_activation_time() {
            ActivationTime::NEVER => {}
            ActivationTime::UNKNOWN => _ = (self.unexamined.insert(timeline), self.queued.insert(timeline)),
            time => _ = self.scheduled.insert((time, timeline)),
        }
        self.retries.extend(state.get_retry_time().map(|time| (time, timeline)));
        self.with_dead_letters.extend(state.has_flag(IdleState::DEAD_LETTER_FLAG).then_some(timeline));
        self.woken_for_catch_up.remove(&timeline);
        self.replica_count += 1;
        self.toggle_end(timeline, applied.turn_count, state);
        self.highest_clock = self.highest_clock.max(applied.clock);
        let group = self.groups.entry(applied.membership.clone());
        let shared = group.key().clone();
        group.or_default().insert(timeline);
        shared
    }

    pub fn remove(&mut self, timeline: TimelineId, applied: &AppliedState, state: IdleState) {
        let group = self.groups.get_mut(&applied.membership).expect("an idle replica applies no entry");
        group.remove(timeline);
        if group.is_empty() {
            self.groups.remove(&applied.membership);
        }
        self.toggle_end(timeline, applied.turn_count, state);
        self.replica_count -= 1;
        self.scheduled.remove(&(state.get_activation_time(), timeline));
        if let Some(time) = state.get_retry_time() {
            self.retries.remove(&(time, timeline));
            self.undelivered_counts.remove(&timeline);
        }
        for set in [
            &mut self.unexamined,
            &mut self.recovered,
            &mut self.outdated,
            &mut self.loaded,
            &mut self.awaited,
            &mut self.queued,
            &mut self.postponed,
            &mut self.without_quorum,
            &mut self.with_dead_letters,
        ] {
            set.remove(timeline);
        }
    }

    /// Adds `timeline` to `ends`, or removes it if it is there.
    fn toggle_end(&mut self, timeline: TimelineId, turn_count: u64, state: IdleState) {
        if state == IdleState::UNKNOWN {
            return;
        }
        let ends = self.ends.entry(turn_count).or_insert_with(|| IdleEnds { turn_count, ..IdleEnds::default() });
        ends.epoch_checksum ^= state.last_epoch;
        if !ends.vats.remove(timeline) {
            ends.vats.insert(timeline);
        } else if ends.vats.is_empty() {
            self.ends.remove(&turn_count);
        }
    }

    pub fn list_examined(&self) -> IdleVats {
        let mut groups = BTreeMap::<_, TimelineSet>::new();
        for (membership, timelines) in &self.groups {
            let electorate =
                Electorate { membership_version: membership.version, voter_count: membership.voters().count() as u8 };
            *groups.entry(electorate).or_default() |= timelines;
        }
        groups.values_mut().for_each(|timelines| *timelines -= &self.unexamined);
        IdleVats(groups.into_iter().collect())
    }

    pub fn select_timelines(&self, is_selected: impl Fn(&Membership) -> bool) -> TimelineSet {
        let mut timelines = TimelineSet::default();
        self.groups.iter().filter(|(membership, _)| is_selected(membership)).for_each(|(_, group)| timelines |= group);
        timelines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_state_keeps_its_time_and_flags_and_the_plain_form_of_release_0_4_0() {
        for (due_time, expected_ms) in
            [(Some(Duration::from_secs(9)), 9000), (Some(Duration::MAX), u64::MAX), (None, u64::MAX)]
        {
            for (needs_retry, has_dead_letters) in [(false, false), (false, true), (true, false), (true, true)] {
                let work = StoredWork { due_time, needs_retry, has_dead_letters, undelivered_count: 0 };
                let encoded = postcard::to_stdvec(&IdleState::new(work, Duration::from_secs(5), 7)).unwrap();
                let state: IdleState = postcard::from_bytes(&encoded).unwrap();
                let is_offset_saturated = needs_retry && due_time == Some(Duration::MAX);
                let activation_ms = if is_offset_saturated { 5000 + 65_534_000 } else { expected_ms };
                assert_eq!(state.get_activation_time(), ActivationTime(activation_ms));
                assert_eq!(state.get_retry_time(), needs_retry.then_some(ActivationTime(5000)));
                assert_eq!(state.has_flag(IdleState::DEAD_LETTER_FLAG), has_dead_letters);
                assert_eq!(
                    encoded == postcard::to_stdvec(&(expected_ms, 7u64)).unwrap(),
                    !needs_retry && !has_dead_letters
                );
            }
        }
    }
}
