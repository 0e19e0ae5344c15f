//! Compares idle replicas with those of a peer that has started or become reachable again, and activates the timelines
//! in which they differ.
//!
//! No leader would otherwise notice that the peer has missed entries, or has lost them with its disk.

use std::collections::BTreeMap;

use vatline_model::{NodeId, TimelineId, TimelineSet, Timelines};

use super::Replicator;
use crate::message::{LogPosition, NodeMessage, ProbeId};

const PAGE_TIMELINE_COUNT: usize = 2048;
const RETRANSMISSION_TICK_COUNT: u32 = 4;

struct Comparison {
    /// The first [`PAGE_TIMELINE_COUNT`] are in the probe that is in flight.
    remaining: TimelineSet,
    probe: ProbeId,
    silent_tick_count: u32,
}

#[derive(Default)]
pub(super) struct Comparisons {
    peers: BTreeMap<NodeId, Comparison>,
    probe_count: u64,
    /// The timelines in which each peer has had the log with which this node started.
    matching_timelines: BTreeMap<NodeId, TimelineSet>,
}

impl Replicator {
    /// Follows a change in the health of `node`. For this node, it concerns all peers.
    pub(super) fn restart_comparisons(&mut self, node: NodeId) {
        let own_node = self.context.config.node;
        let mut shared_timelines = BTreeMap::<_, TimelineSet>::new();
        for (membership, timelines) in &self.context.idle.groups {
            for peer in membership.voters().filter(|&peer| peer != own_node && [peer, own_node].contains(&node)) {
                *shared_timelines.entry(peer).or_default() |= timelines;
            }
        }
        shared_timelines.into_iter().for_each(|(peer, timelines)| self.compare_timelines(peer, timelines));
    }

    fn compare_timelines(&mut self, peer: NodeId, remaining: TimelineSet) {
        if !remaining.is_empty() {
            self.comparisons.probe_count += 1;
            let probe = ProbeId { boot_id: self.context.outbox.boot_id, number: self.comparisons.probe_count };
            self.comparisons.peers.insert(peer, Comparison { remaining, probe, silent_tick_count: 0 });
            self.send_idle_probe(peer);
        }
    }

    fn send_idle_probe(&mut self, peer: NodeId) {
        let Comparison { remaining, probe, .. } = &self.comparisons.peers[&peer];
        let timelines = remaining.iter().take(PAGE_TIMELINE_COUNT);
        let positions = timelines.filter_map(|timeline| Some((timeline, self.find_last_position(timeline)?))).collect();
        self.context.outbox.send_message(peer, NodeMessage::IdleProbe { probe: *probe, positions });
    }

    pub(super) fn tick_comparisons(&mut self) {
        let (peers, mut silent_peers) = (&self.context.peers, Vec::new());
        self.comparisons
            .peers
            .retain(|&node, _| peers.get(node).is_some_and(|peer| peer.is_watched) && !peers.is_suspected(node));
        for (&peer, comparison) in &mut self.comparisons.peers {
            comparison.silent_tick_count += 1;
            silent_peers.extend(comparison.silent_tick_count.is_multiple_of(RETRANSMISSION_TICK_COUNT).then_some(peer));
        }
        silent_peers.into_iter().for_each(|peer| self.send_idle_probe(peer));
    }

    pub(super) fn handle_idle_probe(
        &mut self,
        sender: NodeId,
        probe: ProbeId,
        mut positions: Vec<(TimelineId, LogPosition)>,
    ) {
        positions.retain(|&(timeline, position)| {
            self.find_applied_state(timeline).is_none() || self.find_last_position(timeline) != Some(position)
        });
        let differing = positions.into_iter().map(|(timeline, _)| timeline).collect();
        self.context.outbox.send_message(sender, NodeMessage::IdleReply { probe, differing });
    }

    pub(super) fn handle_idle_reply(&mut self, sender: NodeId, probe: ProbeId, differing: Vec<TimelineId>) {
        let answered =
            self.comparisons.peers.extract_if(sender..=sender, |_, comparison| comparison.probe == probe).next();
        let Some((_, Comparison { mut remaining, .. })) = answered else { return };
        let mut page: TimelineSet = remaining.iter().take(PAGE_TIMELINE_COUNT).collect();
        remaining -= &page;
        for timeline in differing {
            page.remove(timeline);
            if self.is_idle(timeline) {
                self.context.idle.outdated.insert(timeline);
                self.context.idle.queued.insert(timeline);
                self.schedule_activations();
            }
        }
        *self.comparisons.matching_timelines.entry(sender).or_default() |= &(&page & &self.context.idle.recovered);
        self.compare_timelines(sender, remaining);
    }

    /// Returns the timelines that have been idle since this node's start, and whose log no majority has confirmed.
    pub(super) fn list_uncompared_timelines(&self) -> TimelineSet {
        let (idle, matching) = (&self.context.idle, &self.comparisons.matching_timelines);
        let mut timelines = idle.recovered.clone();
        for (membership, group) in &idle.groups {
            let peer_sets = membership.voters().filter_map(|voter| Some(matching.get(&voter)? & group));
            let sets: Vec<_> = peer_sets.chain([group.clone()]).collect();
            timelines -= &TimelineSet::find_common(&sets, membership.voters().count() / 2 + 1);
        }
        timelines
    }
}
