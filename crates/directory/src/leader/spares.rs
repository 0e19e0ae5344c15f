//! The timelines that are not known to be claimed as vats.
//!
//! Each has a row that says whether it is free or granted. Nodes do not report what became of a grant: when it is
//! older than any pool keeps it, the directory asks the timeline itself. A timeline that is granted twice is harmless,
//! because only one transaction can write its claim row.
//!
//! A spare that cannot start, because a founding node is gone, is marked as abandoned until its leader answers a check.
//! Drains, backups and the status ignore it, so it must be empty and stay empty:
//! - Half of its founders have answered that none of their disks has had a replica. Silence is no evidence.
//! - They are asked only when no pool waits for the spare any more, and no leader confirms an abandoned one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{Key, NodeId, Row, TimelineId, Timelines, admin::directory::MemberState};

use super::scan_prefix;
use crate::{
    context::Context,
    map::{Assignment, ClusterMap},
    message::{Body, CheckPurpose, Claims},
    planning::{Balancing, ROOT_TIMELINE, plan_moves},
    pool::CONFIRMATION_TIMEOUT,
};

/// A row's key is this byte and the big-endian timeline id.
const SPARE_KEY_PREFIX: u8 = b's';
const FREE: &[u8] = b"f";
const GRANTED: &[u8] = b"g";
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// These keep a check from delaying the transactions of the nodes that take part in it.
const MAX_HOSTS_PER_CHECK: usize = 16;
const MAX_TIMELINES_PER_CHECK: usize = 512;

struct Grant {
    check_time: Duration,
    /// Until then, a pool can still confirm the spare and offer it.
    earliest_check_time: Duration,
    /// Whether the check asks all hosts, and not only the preferred leader.
    is_failure_suspected: bool,
    /// The hosts that had never had a replica at the latest check.
    absent_hosts: BTreeSet<NodeId>,
}

impl Grant {
    fn new(check_time: Duration, is_failure_suspected: bool) -> Self {
        Self { check_time, earliest_check_time: Duration::ZERO, is_failure_suspected, absent_hosts: BTreeSet::new() }
    }
}

#[derive(Default)]
pub struct Spares {
    /// By requested replica count.
    free: BTreeMap<u8, BTreeSet<TimelineId>>,
    granted: BTreeMap<TimelineId, Grant>,
    /// Rows to write. `None` deletes.
    edits: BTreeMap<TimelineId, Option<&'static [u8]>>,
    next_check: Duration,
}

impl Spares {
    /// Makes every vat of the founding map a free spare, except that of the root object.
    pub fn found(map: &ClusterMap) -> Self {
        let mut spares = Self::default();
        (ROOT_TIMELINE.0 + 1..map.timeline_count()).for_each(|id| spares.mark_free(map, TimelineId(id)));
        spares
    }

    pub fn load(context: &Context, map: &ClusterMap, timelines: &mut impl Timelines) -> Self {
        let mut spares = Self::default();
        for (key, row) in scan_prefix(timelines, SPARE_KEY_PREFIX) {
            let timeline = TimelineId(u32::from_be_bytes(key[1..].try_into().expect("a spare's key ends in its id")));
            if row.get_value() == Some(FREE) {
                spares.mark_free(map, timeline);
            } else if map.get_assignment(timeline).is_some_and(|assignment| assignment.is_abandoned) {
                // It can be a vat whose hosts were only unreachable, and its moves wait for the check.
                spares.granted.insert(timeline, Grant::new(context.now, true));
            } else {
                spares.record_grant(context, timeline);
            }
        }
        spares.edits.clear();
        spares
    }

    pub fn mark_free(&mut self, map: &ClusterMap, timeline: TimelineId) {
        let assignment = map.get_assignment(timeline).expect("a spare is in the map");
        self.free.entry(assignment.requested_replica_count).or_default().insert(timeline);
        self.edits.insert(timeline, Some(FREE));
    }

    /// The caller passes each result to [`Self::record_grant`].
    pub fn take_free(
        &mut self,
        requested_replica_count: u8,
        count: usize,
        is_usable: impl Fn(TimelineId) -> bool,
    ) -> Vec<TimelineId> {
        let free = self.free.entry(requested_replica_count).or_default();
        free.extract_if(.., |&timeline| is_usable(timeline)).take(count).collect()
    }

    pub fn record_grant(&mut self, context: &Context, timeline: TimelineId) {
        let earliest_check_time = context.now + CONFIRMATION_TIMEOUT;
        let check_time = earliest_check_time.max(context.now + 2 * context.settings.spare_lifetime);
        self.granted.insert(timeline, Grant { earliest_check_time, ..Grant::new(check_time, false) });
        self.edits.insert(timeline, Some(GRANTED));
    }

    pub fn check_old_grants(&mut self, context: &mut Context, map: &ClusterMap) {
        if !context.poll_timer(&mut self.next_check, CHECK_INTERVAL) {
            return;
        }
        let mut timelines_by_host = BTreeMap::<NodeId, Vec<TimelineId>>::new();
        let mut check_count = 0;
        for (&timeline, grant) in self.granted.iter_mut().filter(|(_, grant)| grant.check_time <= context.now) {
            let hosts = map.get_hosts(timeline);
            let hosts = if grant.is_failure_suspected { hosts } else { &hosts[..1] };
            if timelines_by_host.len() >= MAX_HOSTS_PER_CHECK && !timelines_by_host.contains_key(&hosts[0]) {
                continue;
            }
            *grant = Grant::new(context.now + context.settings.spare_lifetime, true);
            hosts.iter().for_each(|&host| timelines_by_host.entry(host).or_default().push(timeline));
            check_count += 1;
            if check_count == MAX_TIMELINES_PER_CHECK {
                break;
            }
        }
        for (host, timelines) in timelines_by_host {
            context.send(host, Body::CheckClaims(CheckPurpose::Reclaim, timelines));
        }
    }

    /// Has the spares of a node that is leaving checked soon, since they may be waiting for it to start.
    pub fn check_spares_on(&mut self, context: &Context, map: &ClusterMap, node: NodeId) {
        let is_on_node = |timeline: &TimelineId| map.get_hosts(*timeline).iter().any(|shard| shard.host() == node);
        for timeline in self.free.values_mut().flat_map(|free| free.extract_if(.., is_on_node)) {
            self.granted.insert(timeline, Grant::new(context.now, true));
            self.edits.insert(timeline, Some(GRANTED));
        }
        for (_, grant) in self.granted.iter_mut().filter(|(timeline, _)| is_on_node(timeline)) {
            (grant.check_time, grant.is_failure_suspected) = (grant.earliest_check_time, true);
        }
    }

    pub fn handle_claims(&mut self, map: &mut ClusterMap, sender: NodeId, claims: &Claims) {
        let mut is_plan_due = false;
        for (timelines, is_claimed) in [(&claims.claimed, true), (&claims.unclaimed, false)] {
            for &timeline in timelines {
                if self.granted.remove(&timeline).is_none() {
                    continue;
                }
                is_plan_due |= set_abandoned(map, timeline, false);
                if is_claimed {
                    self.edits.insert(timeline, None);
                } else {
                    self.mark_free(map, timeline);
                }
            }
        }
        // Releases up to 0.2.0 could mark a vat as abandoned.
        for &timeline in claims.written.iter().filter(|timeline| self.granted.contains_key(timeline)) {
            is_plan_due |= set_abandoned(map, timeline, false);
        }
        if is_plan_due {
            plan_moves(map, Balancing::RepairOnly);
        }
        for &timeline in &claims.absent {
            let Some(grant) = self.granted.get_mut(&timeline) else { continue };
            grant.absent_hosts.insert(sender);
            let founders = map.get_assignment(timeline).and_then(Assignment::founding_replicas).unwrap_or_default();
            let is_active = |node: &NodeId| map.get_state(*node) == Some(MemberState::Active);
            let absent_count = founders.iter().filter(|node| grant.absent_hosts.contains(node)).count();
            if !founders.iter().all(is_active) && 2 * absent_count >= founders.len() {
                set_abandoned(map, timeline, true);
            }
        }
    }

    pub fn has_edits(&self) -> bool {
        !self.edits.is_empty()
    }

    pub fn write_edits(&mut self, timelines: &mut impl Timelines) {
        for (timeline, value) in std::mem::take(&mut self.edits) {
            let key = encode_key(timeline);
            timelines.write_row(TimelineId::DIRECTORY, key, value.map(Row::from_value).unwrap_or_default());
        }
    }
}

fn encode_key(timeline: TimelineId) -> Key {
    Key::from(&[SPARE_KEY_PREFIX][..]).with_suffix(&timeline.0.to_be_bytes())
}

pub fn encode_free_spare(timeline: TimelineId) -> (Key, Row) {
    (encode_key(timeline), Row::from_value(FREE))
}

/// Returns true if that is a change.
fn set_abandoned(map: &mut ClusterMap, timeline: TimelineId, is_abandoned: bool) -> bool {
    let mut assignment = map.get_assignment(timeline).expect("a spare is in the map").clone();
    let is_changed = std::mem::replace(&mut assignment.is_abandoned, is_abandoned) != is_abandoned;
    map.set_assignment(timeline, assignment);
    is_changed
}

#[cfg(test)]
mod tests {
    use vatline_model::admin::directory::{Member, Membership};

    use super::*;
    use crate::planning::build_founding_map;

    fn build_member(id: NodeId) -> Member {
        Member { id, peer_address: String::new(), client_address: String::new(), failure_domain: String::new() }
    }

    #[test]
    fn spare_is_abandoned_only_if_half_of_its_founders_have_never_had_it() {
        let nodes: Vec<_> = (1..=6).map(NodeId).collect();
        let mut map = build_founding_map(&nodes.iter().copied().map(build_member).collect::<Vec<_>>());
        let timeline = TimelineId(2);
        let founders = map.get_hosts(timeline).to_vec();
        let destinations: Vec<_> = nodes.into_iter().filter(|node| !founders.contains(node)).collect();
        map.set_assignment(timeline, map.get_assignment(timeline).unwrap().with_goal(&destinations));
        for &founder in &founders[1..] {
            map.set_member(Membership { member: build_member(founder), state: MemberState::Draining });
        }

        let mut spares = Spares::default();
        spares.granted.insert(timeline, Grant::new(Duration::ZERO, true));
        let claims = Claims { absent: vec![timeline], ..Claims::default() };
        for (senders, is_abandoned) in [(&destinations[..], false), (&founders[..1], false), (&founders[1..2], true)] {
            senders.iter().for_each(|&sender| spares.handle_claims(&mut map, sender, &claims));
            assert_eq!(map.get_assignment(timeline).unwrap().is_abandoned, is_abandoned);
        }
        spares.handle_claims(&mut map, founders[2], &Claims { written: vec![timeline], ..Claims::default() });
        assert!(!map.get_assignment(timeline).unwrap().is_abandoned);
    }
}
