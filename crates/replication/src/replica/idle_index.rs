//! Finds idle replicas without visiting them. See `replica/idleness.rs`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{Electorate, IdleEnds, IdleVats, TimelineId, TimelineSet, Timestamp};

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
    pub activation_time: ActivationTime,
    /// That of the last turn.
    pub last_epoch: u64,
}

impl IdleState {
    pub const UNKNOWN: Self = Self { activation_time: ActivationTime::UNKNOWN, last_epoch: 0 };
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
    /// Those whose activation an operation waits for.
    pub awaited: TimelineSet,
    /// Those that are activated when no other is due.
    pub queued: TimelineSet,
    /// Those that were queued, and that another node would lead. That node usually activates them, at its own pace.
    pub postponed: TimelineSet,
    /// Those that are queued again when the health of a node changes.
    pub without_quorum: TimelineSet,
}

impl IdleIndex {
    /// Returns the shared copy of the membership.
    pub fn insert(&mut self, timeline: TimelineId, applied: &AppliedState, state: IdleState) -> Arc<Membership> {
        match state.activation_time {
            ActivationTime::NEVER => {}
            ActivationTime::UNKNOWN => _ = (self.unexamined.insert(timeline), self.queued.insert(timeline)),
            time => _ = self.scheduled.insert((time, timeline)),
        }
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
        self.scheduled.remove(&(state.activation_time, timeline));
        for set in [
            &mut self.unexamined,
            &mut self.recovered,
            &mut self.outdated,
            &mut self.loaded,
            &mut self.awaited,
            &mut self.queued,
            &mut self.postponed,
            &mut self.without_quorum,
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
