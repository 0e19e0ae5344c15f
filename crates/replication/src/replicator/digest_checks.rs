//! Finds the [`crate::conflicts`] of this node's replicas.
//!
//! Whenever a peer starts or becomes reachable again, each of the two sends the other a summary of every timeline that they
//! share. The replica that has applied more entries decides, so one that finds itself behind sends its own summary again,
//! at once and when it has caught up. The messages share the packets of heartbeats, unless further pages wait.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use vatline_model::{
    NodeId, TimelineId, TimelineSet,
    admin::{replication::DiskState, rollback::HistoryId},
};

use super::Replicator;
use crate::{
    ReplicaId,
    conflicts::{CommitSummary, Conflict, Conflicts, has_peer},
    message::{DigestProbe, NodeMessage, ProbeId},
};

const PAGE_TIMELINE_COUNT: usize = 2048;
const RETRANSMISSION_TICK_COUNT: u32 = 8;
/// The recipient leaves the rest of a page to the next probe after it has hashed this much.
const MAX_HASHED_BYTES: usize = 8 << 20;

/// A check starts again when any of these changes.
#[derive(Clone, Copy, Default, PartialEq)]
struct CheckScope {
    peer_boot_id: u64,
    history: HistoryId,
    disk_state: DiskState,
}

#[derive(Default)]
struct PeerCheck {
    scope: CheckScope,
    remaining: TimelineSet,
    /// The timelines that join `remaining` when this node has applied these indexes. Each tick examines one page of them.
    deferred: VecDeque<(TimelineId, u64)>,
    /// The probe in flight, with its timelines.
    page: Option<(ProbeId, Vec<TimelineId>)>,
    silent_tick_count: u32,
}

#[derive(Default)]
pub(super) struct DigestChecks {
    peers: BTreeMap<NodeId, PeerCheck>,
    /// The replies that wait for a heartbeat.
    replies: BTreeMap<NodeId, NodeMessage>,
    probe_count: u64,
    has_unstored_conflicts: bool,
}

impl Replicator {
    /// Returns the timelines whose replica on this node disagrees with so many others on a committed entry that it has no majority.
    pub fn list_diverged_timelines(&self) -> TimelineSet {
        let is_diverged = |timeline: &_| {
            let replica = self.find_replica_id(*timeline).zip(self.find_applied_state(*timeline));
            replica.is_some_and(|(id, applied)| self.context.conflicts.is_diverged(*timeline, id, &applied.membership))
        };
        self.iter_conflicting_timelines().filter(is_diverged).collect()
    }

    /// Returns the timelines whose replica on this node conflicts with a voter, and reaches no majority. It can still count on a
    /// voter that the other history has removed, and so not be diverged by its own knowledge.
    pub fn list_isolated_timelines(&self) -> TimelineSet {
        let is_isolated =
            |timeline: &_| self.replicas.get(timeline).is_some_and(|replica| replica.is_isolated(&self.context));
        self.iter_conflicting_timelines().filter(is_isolated).collect()
    }

    pub(super) fn iter_conflicting_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.context.conflicts.0.keys().map(|&(timeline, _)| timeline)
    }

    /// An idle replica would count as evidence that its timeline has not changed.
    pub(super) fn wake_diverged_replicas(&mut self) {
        for timeline in self.list_diverged_timelines().iter() {
            self.load_replica(timeline);
            self.with_replica(timeline, |replica, context| _ = replica.end_idleness(context));
        }
    }

    pub(super) fn tick_digest_checks(&mut self) {
        self.review_conflicts();
        let (history, disk_state) = (self.get_history_id(), self.get_disk_state());
        let healthy_peers = self.context.peers.iter().filter(|(node, _)| self.is_peer_healthy(*node));
        let scopes: BTreeMap<_, _> = healthy_peers
            .filter_map(|(node, peer)| Some((node, CheckScope { peer_boot_id: peer.boot?.id, history, disk_state })))
            .collect();
        let mut checks = mem::take(&mut self.digest_checks.peers);
        checks.retain(|node, check| scopes.get(node) == Some(&check.scope));
        for check in checks.values_mut() {
            for _ in 0..check.deferred.len().min(PAGE_TIMELINE_COUNT) {
                let (timeline, index) = check.deferred.pop_front().expect("the loop is bounded by the length");
                if self.find_applied_state(timeline).is_some_and(|applied| applied.index < index) {
                    check.deferred.push_back((timeline, index));
                } else {
                    check.remaining.insert(timeline);
                }
            }
            check.silent_tick_count += u32::from(check.page.is_some());
            if let Some((_, timelines)) = check.page.take_if(|_| check.silent_tick_count >= RETRANSMISSION_TICK_COUNT) {
                check.remaining.extend(timelines);
            }
        }
        let new_scopes = scopes.into_iter().filter(|(node, _)| !checks.contains_key(node));
        let new_checks: BTreeMap<_, _> =
            new_scopes.map(|(node, scope)| (node, PeerCheck { scope, ..PeerCheck::default() })).collect();
        self.digest_checks.peers = checks;
        if !new_checks.is_empty() {
            self.start_digest_checks(new_checks);
        }
    }

    /// Adds the timelines that this node shares with each peer. It scans the loaded replicas.
    fn start_digest_checks(&mut self, mut new_checks: BTreeMap<NodeId, PeerCheck>) {
        for (membership, timelines) in &self.context.idle.groups {
            for node in membership.nodes() {
                new_checks.entry(node).and_modify(|check| check.remaining |= timelines);
            }
        }
        for replica in self.replicas.values() {
            for node in replica.membership().nodes() {
                new_checks.entry(node).and_modify(|check| _ = check.remaining.insert(replica.timeline));
            }
        }
        self.digest_checks.peers.append(&mut new_checks);
    }

    /// Follows each heartbeat.
    pub(super) fn send_digest_messages(&mut self, peer: NodeId) {
        if let Some(reply) = self.digest_checks.replies.remove(&peer) {
            self.context.outbox.send_message_after(self.boot_sequence, peer, reply);
        }
        let checks = &mut self.digest_checks;
        let Some(check) = checks.peers.get_mut(&peer).filter(|check| check.page.is_none()) else { return };
        let timelines = Vec::from_iter(std::iter::from_fn(|| check.remaining.pop_first()).take(PAGE_TIMELINE_COUNT));
        if timelines.is_empty() {
            return;
        }
        let has_next_page = !check.remaining.is_empty();
        checks.probe_count += 1;
        let id = ProbeId { boot_id: self.context.outbox.boot_id, number: checks.probe_count };
        let summarize = |&timeline: &TimelineId| {
            let summary = CommitSummary::new(self.find_applied_state(timeline)?);
            Some((timeline, self.find_replica_id(timeline)?.serial, summary))
        };
        let summaries = timelines.iter().filter_map(summarize).collect();
        let probe = DigestProbe { id, history: self.get_history_id(), summaries, has_next_page };
        self.context.outbox.send_message_after(self.boot_sequence, peer, NodeMessage::DigestProbe(probe));
        let check = self.digest_checks.peers.get_mut(&peer).expect("the check was just found");
        (check.page, check.silent_tick_count) = (Some((id, timelines)), 0);
    }

    pub(super) fn handle_digest_probe(&mut self, sender: NodeId, probe: DigestProbe) {
        // A late probe can describe commits that a rollback has abandoned since.
        let boot = self.context.peers.get(sender).and_then(|peer| peer.boot);
        if boot.is_none_or(|boot| boot.id != probe.id.boot_id) || probe.history != self.get_history_id() {
            return;
        }
        let (mut hashed_bytes, mut first_unchecked) = (0, None);
        for (timeline, serial, summary) in probe.summaries {
            if hashed_bytes >= MAX_HASHED_BYTES {
                first_unchecked = Some(timeline);
                break;
            }
            let Some(own_summary) = self.find_applied_state(timeline).map(CommitSummary::new) else { continue };
            let replica = self.replicas.get(&timeline);
            if summary.contradicts(own_summary)
                || replica.is_some_and(|replica| replica.is_contradicted_by(summary, &mut hashed_bytes))
            {
                let peer = ReplicaId { node: sender, serial };
                self.record_conflict(timeline, peer);
                self.with_replica(timeline, |replica, context| replica.report_conflict(context, peer));
            } else if own_summary.index < summary.index
                && let Some(check) = self.digest_checks.peers.get_mut(&sender)
            {
                check.remaining.insert(timeline);
                check.deferred.push_back((timeline, summary.index));
            }
        }
        let reply = NodeMessage::DigestReply { probe: probe.id, first_unchecked };
        if probe.has_next_page || first_unchecked.is_some() {
            self.context.outbox.send_message(sender, reply);
        } else {
            self.digest_checks.replies.insert(sender, reply);
        }
    }

    pub(super) fn handle_digest_reply(&mut self, sender: NodeId, probe: ProbeId, first_unchecked: Option<TimelineId>) {
        let Some(check) = self.digest_checks.peers.get_mut(&sender) else { return };
        let Some((_, timelines)) = check.page.take_if(|page| page.0 == probe) else { return };
        let is_urgent = timelines.len() == PAGE_TIMELINE_COUNT || first_unchecked.is_some();
        let is_unchecked = |timeline: &TimelineId| first_unchecked.is_some_and(|first| *timeline >= first);
        check.remaining.extend(timelines.into_iter().filter(is_unchecked));
        if is_urgent {
            self.send_digest_messages(sender);
        }
    }

    fn queue_digest_check(&mut self, peer: NodeId, timeline: TimelineId) {
        self.digest_checks.peers.entry(peer).and_modify(|check| _ = check.remaining.insert(timeline));
    }

    /// The replica of `timeline` must be hosted.
    pub(super) fn record_conflict(&mut self, timeline: TimelineId, peer: ReplicaId) {
        self.load_replica(timeline);
        let replica = &self.replicas[&timeline];
        // The serials of two histories are unrelated. While the node has `peer`, it cannot have the voter of this one.
        let voter = replica.membership().find_member(peer.node).filter(|member| member.is_voter);
        let voter = voter.map(|voter| Conflict { peer: voter.id, foreign_disk: None });
        let disk = self.context.peers.get_known_incarnation(peer.node).unwrap_or_default();
        let sender = Conflict { peer, foreign_disk: (peer.serial > replica.membership().version).then_some(disk) };
        let sender = Some(sender).filter(|_| voter.is_none() || !replica.membership().has_removed(peer));
        let peers = self.context.conflicts.0.entry((timeline, replica.member.id.serial)).or_default();
        let previous_count = peers.len();
        for conflict in voter.into_iter().chain(sender) {
            peers.extend((!has_peer(peers, conflict.peer)).then_some(conflict));
        }
        if peers.len() == previous_count {
            return;
        }
        tracing::error!(%timeline, peer = %peer.node, "two replicas disagree on a committed entry, and ignore each other");
        self.digest_checks.has_unstored_conflicts = true;
        // The other members must take a side too.
        Vec::from_iter(replica.membership().nodes())
            .into_iter()
            .for_each(|node| self.queue_digest_check(node, timeline));
        self.with_replica(timeline, |replica, context| replica.handle_conflict(context, peer));
    }

    /// Forgets the conflicts of removed replicas, and stores any change.
    fn review_conflicts(&mut self) {
        let mut conflicts = mem::take(&mut self.context.conflicts);
        let mut has_changed = mem::take(&mut self.digest_checks.has_unstored_conflicts);
        conflicts.0.retain(|&(timeline, serial), peers| {
            let previous_count = peers.len();
            if self.tombstones.contains_key(&timeline)
                || self.find_replica_id(timeline).is_some_and(|id| id.serial != serial)
            {
                peers.clear();
            } else if let Some(applied) = self.find_applied_state(timeline) {
                peers.retain(|conflict| !conflict.has_ended(&applied.membership, &self.context.peers));
            }
            has_changed |= peers.len() < previous_count;
            !peers.is_empty()
        });
        if has_changed {
            let encoded = postcard::to_stdvec(&conflicts).expect("ids are serializable");
            self.put_node_value(Conflicts::get_key(), (!conflicts.0.is_empty()).then(|| encoded.into()));
        }
        self.context.conflicts = conflicts;
    }
}
