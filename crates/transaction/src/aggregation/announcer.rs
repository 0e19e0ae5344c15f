//! The leader of a busy timeline: it notices that it is busy, chooses and checks its aggregators, and announces them.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use vatline_commit::{CommitMessage, QUORUM_SIZE};
use vatline_model::{Epoch, NodeId, TimelineId};

use super::{ANNOUNCEMENT_INTERVAL, Aggregation, Announcement, MAX_FORWARDING_INTERVAL, Progress};
use crate::{
    Host,
    executor::choose_link_acceptors,
    router::Health,
    shared::Shared,
    timers::Timer,
    wire::{Body, Reply, Request, Routed},
};

/// The period in which `min_aggregation_arrivals` requests must arrive.
const RATE_WINDOW: Duration = Duration::from_millis(50);
/// In members per second. Above it, the prepares of an ordinary batch share frames, and linked members would not.
const MAX_LINKED_RATE_PER_NODE: u32 = 50;
/// How long that rate must last. The burst after a failover is when links are most needed.
const MIN_DENSE_TIME: Duration = Duration::from_millis(500);
/// After this time without many requests, a timeline makes a last announcement, without acceptors.
const MAX_QUIET_TIME: Duration = Duration::from_millis(500);
const LINK_SUSPENSION_TIME: Duration = Duration::from_secs(10);
/// The forwarding interval, in commits of the leader.
const FORWARDING_COMMIT_COUNT: u32 = 3;
const AGGREGATOR_COUNT: usize = 4;
/// An aggregator is replaced when this many checks in a row have found no frame from it.
const MAX_MISSED_CHECKS: u32 = 4;
/// Aggregators are random nodes. If two fail within this time, it is more likely that the leader is losing its links.
const HANDOVER_WINDOW: Duration = Duration::from_secs(2);
/// The time without a failure that must precede those two. Where checks always fail, each successor would hand over too.
const MIN_STABLE_TIME: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    requests: u32,
    /// Those requests that are members of a queue.
    members: u32,
}

/// The recent requests for the timelines that this node leads.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    counted_since: Duration,
    counts: FxHashMap<TimelineId, Counts>,
    /// The counts of the window before.
    previous_counts: FxHashMap<TimelineId, Counts>,
    /// When the last counted request of each node arrived.
    arrival_times: FxHashMap<NodeId, Duration>,
}

impl Arrivals {
    /// Returns the number of requests for its timeline in the current window.
    fn record_request(&mut self, now: Duration, routed: &Routed) -> u32 {
        self.arrival_times.insert(routed.origin, now);
        if now > self.counted_since + RATE_WINDOW {
            std::mem::swap(&mut self.counts, &mut self.previous_counts);
            self.counts.clear();
            if now > self.counted_since + 2 * RATE_WINDOW {
                self.previous_counts.clear();
            }
            self.counted_since = now;
        }
        let counts = self.counts.entry(routed.timeline).or_default();
        counts.members += u32::from(matches!(routed.request, Request::Enqueue(_)));
        counts.requests += 1;
        counts.requests
    }

    /// Returns the counts per second of the last complete window.
    fn get_rates(&self, timeline: TimelineId) -> Counts {
        let Counts { requests, members } = self.previous_counts.get(&timeline).copied().unwrap_or_default();
        let window_count = 1000 / RATE_WINDOW.as_millis() as u32;
        Counts { requests: requests * window_count, members: members * window_count }
    }
}

#[derive(Debug, Default)]
struct Aggregator {
    /// The number of checks since its last frame.
    missed_check_count: u32,
    /// It has sent no frame yet. A node that has already failed would lose its share of the requests if it were announced.
    is_candidate: bool,
}

#[derive(Debug)]
pub(super) struct Announcer {
    aggregators: BTreeMap<NodeId, Aggregator>,
    /// When the timeline last had `min_aggregation_arrivals`, had a backlog, or was taken over.
    busy_at: Duration,
    links_suspended_until: Duration,
    /// Since when every announcement has found more than [`MAX_LINKED_RATE_PER_NODE`].
    dense_since: Option<Duration>,
    /// The last two times at which an aggregator failed its checks, or else the start.
    failure_times: [Duration; 2],
    /// The moving average of the time from proposing an entry to its commit.
    commit_time: Duration,
    /// As of the last check.
    progress: Progress,
}

impl Announcer {
    fn list_confirmed_aggregators(&self) -> Vec<NodeId> {
        self.aggregators.iter().filter(|(_, aggregator)| !aggregator.is_candidate).map(|(&node, _)| node).collect()
    }
}

impl Aggregation {
    /// Returns true if this node leads a timeline that it has announced.
    pub fn is_announcing(&self) -> bool {
        !self.announcers.is_empty()
    }

    /// Returns the aggregators of this node from which a frame has just arrived.
    pub fn list_responsive_aggregators(&self) -> Vec<NodeId> {
        let aggregators = self.announcers.values().flat_map(|announcer| &announcer.aggregators);
        let is_responsive = |aggregator: &Aggregator| !aggregator.is_candidate && aggregator.missed_check_count <= 1;
        aggregators.filter(|(_, aggregator)| is_responsive(aggregator)).map(|(&node, _)| node).collect()
    }

    /// From the next announcement on, members of `timeline` are not linked for a time.
    pub fn suspend_links(&mut self, host: &Host, timeline: TimelineId) {
        if let Some(announcer) = self.announcers.get_mut(&timeline) {
            announcer.links_suspended_until = host.now.monotonic + LINK_SUSPENSION_TIME;
        }
    }

    pub fn record_commit_time(&mut self, timeline: TimelineId, time: Duration) {
        if let Some(announcer) = self.announcers.get_mut(&timeline) {
            announcer.commit_time = (announcer.commit_time * 15 + time) / 16;
        }
    }

    pub fn record_aggregate(&mut self, node: NodeId) {
        let aggregators = self.announcers.values_mut().filter_map(|announcer| announcer.aggregators.get_mut(&node));
        aggregators.for_each(|aggregator| *aggregator = Aggregator::default());
    }
}

impl Shared {
    /// Counts a request for a timeline that this node leads, and announces the timeline while there are many.
    pub fn record_arrival(&mut self, host: &Host, epoch: Epoch, routed: &Routed) {
        // The other kinds follow from these, or arrive in bursts of one attempt.
        let is_counted = matches!(
            routed.request,
            Request::Fetch(_)
                | Request::Prepare(_)
                | Request::Enqueue(_)
                | Request::Commit(CommitMessage::Phase1a { .. })
        );
        if !is_counted || routed.origin == self.node || self.node_count < self.settings.min_aggregation_nodes {
            return;
        }
        let (now, timeline) = (host.now.monotonic, routed.timeline);
        let count = self.aggregation.arrivals.record_request(now, routed);
        if count != self.settings.min_aggregation_arrivals || !self.is_among_busiest(host, timeline) {
            return;
        }
        let aggregation = &mut self.aggregation;
        if let Some(announcer) = aggregation.announcers.get_mut(&timeline) {
            announcer.busy_at = now;
        }
        if aggregation.get_announcement_within(host, timeline, ANNOUNCEMENT_INTERVAL).is_none() {
            self.announce_aggregators(host, timeline, epoch);
        }
    }

    /// Aggregators only move frames to other nodes, and add some. So one timeline in `min_aggregation_nodes` nodes gets them,
    /// and another takes them over only at twice its rate.
    fn is_among_busiest(&self, host: &Host, timeline: TimelineId) -> bool {
        let aggregation = &self.aggregation;
        let is_announced = aggregation.get_announcement(host, timeline).is_some();
        let rate = aggregation.arrivals.get_rates(timeline).requests / if is_announced { 1 } else { 2 };
        let others = aggregation.announcements.keys().filter(|&&other| other != timeline);
        let current = others.filter_map(|&other| aggregation.get_current_announcement(host, other));
        current.filter(|other| other.request_rate > rate).count()
            < self.node_count / self.settings.min_aggregation_nodes
    }

    /// Returns true if a request of `node` has arrived within `probe_delay`.
    pub fn has_recent_arrival(&self, host: &Host, node: NodeId) -> bool {
        let time = self.aggregation.arrivals.arrival_times.get(&node);
        time.is_some_and(|&time| host.now.monotonic < time + self.settings.probe_delay)
    }

    /// Asks the aggregators that have been quiet for a frame, replaces those that stay so, and announces what has changed.
    /// `epoch` is `None` if this node no longer leads `timeline`.
    pub fn check_aggregators(
        &mut self,
        host: &mut Host,
        timeline: TimelineId,
        epoch: Option<Epoch>,
        progress: Progress,
    ) {
        let aggregation = &mut self.aggregation;
        let Some(last) = aggregation.get_announcement(host, timeline).filter(|last| Some(last.epoch) == epoch).cloned()
        else {
            aggregation.announcers.remove(&timeline);
            return;
        };
        // Roots wait for the next announcement for as long as the last one has acceptors.
        let is_due = last.link_acceptors.is_some()
            && (aggregation.get_announcement_within(host, timeline, ANNOUNCEMENT_INTERVAL).is_none()
                || (progress == Progress::Stalled) != (last.progress == Progress::Stalled));
        let announcer = aggregation.announcers.get_mut(&timeline).expect("a checked timeline has an announcer");
        announcer.progress = progress;
        // Roots hold back their members during a stall. Without acceptors they would all join one ordinary batch.
        if progress == Progress::Stalled {
            announcer.busy_at = host.now.monotonic;
        }
        let mut has_changed = announcer.list_confirmed_aggregators() != last.aggregators;
        let mut quiet_nodes = Vec::new();
        for (&node, aggregator) in &mut announcer.aggregators {
            aggregator.missed_check_count += 1;
            if aggregator.missed_check_count >= MAX_MISSED_CHECKS {
                has_changed = true;
                self.router.set_silent(node, true);
                let [older, newer] = announcer.failure_times;
                announcer.failure_times = [newer, host.now.monotonic];
                if newer >= older + MIN_STABLE_TIME && host.now.monotonic < newer + HANDOVER_WINDOW {
                    host.timelines.request_handover(timeline);
                }
            } else if aggregator.missed_check_count > 1 {
                quiet_nodes.push(node);
            }
        }
        quiet_nodes.into_iter().for_each(|node| self.send(node, Body::AggregatorCheck { leader: self.node }, false));
        self.schedule(host.now, self.settings.probe_delay * 2 / 3, Timer::CheckAggregators(timeline));
        if has_changed || is_due {
            self.announce_aggregators(host, timeline, last.epoch);
        }
    }

    /// Announces a busy timeline that this node has just begun to lead.
    pub fn announce_takeover(&mut self, host: &Host, timeline: TimelineId, epoch: Epoch, progress: Progress) {
        if self.aggregation.get_announcement(host, timeline).is_some() {
            self.get_announcer(host, timeline).progress = progress;
            self.announce_aggregators(host, timeline, epoch);
        }
    }

    fn get_announcer(&mut self, host: &Host, timeline: TimelineId) -> &mut Announcer {
        // The aggregators of an earlier leader stay, so that the requests that they hold are not repeated.
        let inherited = self.aggregation.get_announcement(host, timeline).map(|last| last.aggregators.clone());
        self.aggregation.announcers.entry(timeline).or_insert_with(|| {
            self.timers.schedule(host.now.monotonic, self.settings.probe_delay / 10, Timer::CheckAggregators(timeline));
            Announcer {
                aggregators: inherited.into_iter().flatten().map(|node| (node, Aggregator::default())).collect(),
                busy_at: host.now.monotonic,
                links_suspended_until: Duration::ZERO,
                dense_since: None,
                commit_time: MAX_FORWARDING_INTERVAL,
                failure_times: [host.now.monotonic; 2],
                progress: Progress::AnsweredUntil(Default::default()),
            }
        })
    }

    pub fn announce_aggregators(&mut self, host: &Host, timeline: TimelineId, epoch: Epoch) {
        let (now, nodes) = (host.now.monotonic, host.placement.list_nodes());
        let last = self.aggregation.get_announcement(host, timeline).cloned();
        let mut aggregators = std::mem::take(&mut self.get_announcer(host, timeline).aggregators);
        self.replace_failed_aggregators(host, timeline, &nodes, &mut aggregators);
        let rates = self.aggregation.arrivals.get_rates(timeline);
        let announcer = self.get_announcer(host, timeline);
        announcer.aggregators = aggregators;
        announcer.dense_since = announcer
            .dense_since
            .or(Some(now))
            .filter(|_| rates.members > MAX_LINKED_RATE_PER_NODE * nodes.len() as u32);
        let is_dense = announcer.dense_since.is_some_and(|time| now >= time + MIN_DENSE_TIME);
        let (aggregators, progress) = (announcer.list_confirmed_aggregators(), announcer.progress);
        let forwarding_interval = (announcer.commit_time * FORWARDING_COMMIT_COUNT).min(MAX_FORWARDING_INTERVAL);
        let is_linking =
            !is_dense && now <= announcer.busy_at + MAX_QUIET_TIME && now >= announcer.links_suspended_until;

        let link_acceptors = if !is_linking {
            None
        } else {
            let previous = last.and_then(|last| last.link_acceptors);
            previous
                .filter(|acceptors| self.are_acceptors_healthy(acceptors))
                .or_else(|| choose_link_acceptors(self, host, timeline, previous))
        };
        let announcement = Announcement {
            timeline,
            leader: self.node,
            epoch,
            sent_at: now,
            request_rate: rates.requests,
            aggregators,
            forwarding_interval,
            link_acceptors,
            progress,
        };
        self.broadcast(host, nodes, &Reply::Announcement(announcement.clone()));
        self.aggregation.announcements.insert(timeline, (announcement, now));
    }

    fn replace_failed_aggregators(
        &mut self,
        host: &Host,
        timeline: TimelineId,
        nodes: &[NodeId],
        aggregators: &mut BTreeMap<NodeId, Aggregator>,
    ) {
        let is_usable = |node: NodeId| {
            node != self.node
                && !host.placement.get_replicas(timeline).contains(&node)
                && !self.router.is_silent(node)
                && !host.timelines.is_suspected(node)
        };
        aggregators.retain(|&node, _| is_usable(node));
        let others: Vec<_> = nodes.iter().filter(|node| is_usable(**node) && !aggregators.contains_key(node)).collect();
        for &&node in others.choose_multiple(&mut self.random, AGGREGATOR_COUNT.saturating_sub(aggregators.len())) {
            aggregators.insert(node, Aggregator { missed_check_count: 0, is_candidate: true });
            self.send(node, Body::AggregatorCheck { leader: self.node }, false);
        }
    }

    /// Returns true if ballot 0 can succeed.
    pub fn are_acceptors_healthy(&self, acceptors: &[TimelineId; 3]) -> bool {
        acceptors[..QUORUM_SIZE].iter().all(|&acceptor| self.router.get_health(acceptor) == Health::Healthy)
    }
}
