//! Keeps the frames that a busy timeline's leader receives from growing with the size of the cluster.
//!
//! On a large cluster each request comes from another node, in a frame of its own, and a small machine can receive about
//! 2,000 frames a second. So a leader that gets many requests announces a few aggregators to all nodes. These then send
//! it every request through one of those, which passes on several to a frame. No retry of any kind can add a frame.
//!
//! The announcement is repeated, and doubles as a heartbeat: nobody probes a leader that keeps announcing. Its successor
//! announces itself as soon as it is elected, which makes every node repeat its outstanding requests.
//!
//! An announcement is lost with a relay that has failed. A node that waits for the timeline therefore asks random other
//! nodes for a newer one, which costs the leader and its replicas nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_commit::{CommitMessage, QUORUM_SIZE};
use vatline_model::{Epoch, NodeId, TimelineId};

use crate::{
    Host,
    executor::choose_link_acceptors,
    router::Health,
    shared::Shared,
    timers::Timer,
    wire::{Body, Reply, Request, Routed},
};

/// The least time between two frames of an aggregator. It is a fraction of the time that a batch takes.
const FORWARDING_INTERVAL: Duration = Duration::from_millis(10);
/// The period in which `min_aggregation_arrivals` requests must arrive.
const RATE_WINDOW: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(300);
const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(550);
/// Longer than an election.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(3);
/// In requests per second. Above it, the prepares of an ordinary batch share frames, and linked members would not.
const MAX_LINKED_RATE_PER_NODE: f64 = 50.0;
/// After this time without many requests, a timeline makes a last announcement, without acceptors.
const MAX_QUIET_TIME: Duration = Duration::from_millis(500);
const LINK_SUSPENSION_TIME: Duration = Duration::from_secs(10);
const AGGREGATOR_COUNT: usize = 4;
/// An aggregator is replaced when this many checks in a row have found no frame from it.
const MAX_MISSED_CHECKS: u32 = 4;

/// The `epoch` and the `sent_at` of an announcement.
pub(crate) type AnnouncementVersion = (Epoch, Duration);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub timeline: TimelineId,
    pub leader: NodeId,
    pub epoch: Epoch,
    /// The leader's monotonic time, which orders the announcements of one epoch.
    pub sent_at: Duration,
    pub aggregators: Vec<NodeId>,
    /// The acceptors of linked members. `None` while members should not be linked.
    pub link_acceptors: Option<[TimelineId; 3]>,
}

impl Announcement {
    fn get_version(&self) -> AnnouncementVersion {
        (self.epoch, self.sent_at)
    }
}

/// The recent requests for the timelines that this node leads.
#[derive(Debug, Default)]
struct Arrivals {
    counted_since: Duration,
    counts: FxHashMap<TimelineId, u32>,
    /// The counts of the window before.
    previous_counts: FxHashMap<TimelineId, u32>,
    /// When the last counted request of each node arrived.
    arrival_times: FxHashMap<NodeId, Duration>,
    /// The number of checks since the last frame of each aggregator.
    missed_check_counts: BTreeMap<(TimelineId, NodeId), u32>,
    /// The keys of `missed_check_counts` that have sent no frame yet, and are not announced until they have.
    candidates: BTreeSet<(TimelineId, NodeId)>,
    /// Those that have a [`Timer::CheckAggregators`].
    checked_timelines: BTreeSet<TimelineId>,
    /// When each announced timeline last had `min_aggregation_arrivals`, or was taken over.
    busy_times: BTreeMap<TimelineId, Duration>,
    /// The time until which each timeline announces no acceptors for linked members.
    link_suspensions: BTreeMap<TimelineId, Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct Aggregation {
    /// The latest announcement of each timeline, with the time of its arrival.
    announcements: BTreeMap<TimelineId, (Announcement, Duration)>,
    arrivals: Arrivals,
    /// The requests that this node holds as an aggregator, by leader.
    held_requests: BTreeMap<NodeId, Vec<Routed>>,
    forwarded_at: Duration,
}

impl Aggregation {
    pub fn get_announcement(&self, host: &Host, timeline: TimelineId) -> Option<&Announcement> {
        let (announcement, time) = self.announcements.get(&timeline)?;
        (host.now.monotonic < *time + ANNOUNCEMENT_LIFETIME).then_some(announcement)
    }

    pub fn get_link_acceptors(&self, host: &Host, timeline: TimelineId) -> Option<[TimelineId; 3]> {
        self.get_announcement(host, timeline)?.link_acceptors
    }

    /// Returns true if the leader of a timeline with linked members has missed an announcement.
    pub fn is_overdue(&self, host: &Host, timeline: TimelineId) -> bool {
        self.announcements
            .get(&timeline)
            .is_some_and(|(_, time)| host.now.monotonic > *time + MAX_ANNOUNCEMENT_INTERVAL)
    }

    /// From the next announcement on, members of `timeline` are not linked for a time.
    pub fn suspend_links(&mut self, host: &Host, timeline: TimelineId) {
        self.arrivals.link_suspensions.insert(timeline, host.now.monotonic + LINK_SUSPENSION_TIME);
    }

    pub fn remove_announcement(&mut self, timeline: TimelineId) {
        self.announcements.remove(&timeline);
    }

    /// Returns true if `node` has announced a timeline.
    pub fn is_announcing(&self, host: &Host, node: NodeId) -> bool {
        let mut current = self.announcements.keys().filter_map(|&timeline| self.get_announcement(host, timeline));
        current.any(|announcement| announcement.leader == node)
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
        let (now, Aggregation { arrivals, announcements, .. }) = (host.now.monotonic, &mut self.aggregation);
        arrivals.arrival_times.insert(routed.origin, now);
        if now > arrivals.counted_since + RATE_WINDOW {
            std::mem::swap(&mut arrivals.counts, &mut arrivals.previous_counts);
            arrivals.counts.clear();
            if now > arrivals.counted_since + 2 * RATE_WINDOW {
                arrivals.previous_counts.clear();
            }
            arrivals.counted_since = now;
        }
        let count = arrivals.counts.entry(routed.timeline).or_default();
        *count += 1;
        if *count != self.settings.min_aggregation_arrivals {
            return;
        }
        arrivals.busy_times.insert(routed.timeline, now);
        if announcements.get(&routed.timeline).is_none_or(|(_, time)| now > *time + ANNOUNCEMENT_INTERVAL) {
            self.announce_aggregators(host, routed.timeline, epoch);
        }
    }

    /// Returns true if a request of `node` has arrived within `probe_delay`.
    pub fn has_recent_arrival(&self, host: &Host, node: NodeId) -> bool {
        let time = self.aggregation.arrivals.arrival_times.get(&node);
        time.is_some_and(|&time| host.now.monotonic < time + self.settings.probe_delay)
    }

    pub fn record_aggregate(&mut self, aggregator: NodeId) {
        let counts = self.aggregation.arrivals.missed_check_counts.iter_mut();
        counts.filter(|((_, node), _)| *node == aggregator).for_each(|(_, count)| *count = 0);
        self.aggregation.arrivals.candidates.retain(|(_, node)| *node != aggregator);
    }

    /// Asks the aggregators that have been quiet for a frame, and replaces those that stay so. `epoch` is `None` if this
    /// node no longer leads `timeline`.
    pub fn check_aggregators(&mut self, host: &Host, timeline: TimelineId, epoch: Option<Epoch>) {
        let announcement =
            self.aggregation.get_announcement(host, timeline).filter(|last| Some(last.epoch) == epoch).cloned();
        let Arrivals { missed_check_counts: counts, candidates, checked_timelines, busy_times, .. } =
            &mut self.aggregation.arrivals;
        let Some(announcement) = announcement else {
            checked_timelines.remove(&timeline);
            busy_times.remove(&timeline);
            candidates.retain(|(other, _)| *other != timeline);
            return counts.retain(|(other, _), _| *other != timeline);
        };
        let (mut quiet_nodes, mut has_changed) = (Vec::new(), false);
        for (&(_, node), count) in counts.iter_mut().filter(|((other, _), _)| *other == timeline) {
            *count += 1;
            quiet_nodes.extend((*count > 1).then_some(node));
            let is_new = !candidates.contains(&(timeline, node)) && !announcement.aggregators.contains(&node);
            has_changed |= *count >= MAX_MISSED_CHECKS || is_new;
            if *count >= MAX_MISSED_CHECKS {
                // It must not be a relay either, least of all for the announcement that replaces it.
                self.router.set_silent(node, true);
            }
        }
        // Roots wait for the next announcement for as long as the last one has acceptors.
        let is_due = host.now.monotonic > self.aggregation.announcements[&timeline].1 + ANNOUNCEMENT_INTERVAL;
        has_changed |= is_due && announcement.link_acceptors.is_some();
        self.schedule(host.now, self.settings.probe_delay * 2 / 3, Timer::CheckAggregators(timeline));
        if has_changed {
            return self.announce_aggregators(host, timeline, announcement.epoch);
        }
        quiet_nodes.into_iter().for_each(|node| self.send(node, Body::AggregatorCheck { leader: self.node }, false));
    }

    pub fn answer_aggregator_check(&mut self, leader: NodeId) {
        self.send(leader, Body::Aggregated { aggregator: self.node, requests: Vec::new() }, false);
    }

    /// Keeps the aggregators that work, also those of an earlier leader, so that their requests are not repeated.
    pub fn announce_aggregators(&mut self, host: &Host, timeline: TimelineId, epoch: Epoch) {
        let (nodes, replicas) = (host.placement.list_nodes(), host.placement.get_replicas(timeline));
        let counts = &self.aggregation.arrivals.missed_check_counts;
        let is_usable = |node: &NodeId| {
            *node != self.node
                && !replicas.contains(node)
                && !self.router.is_silent(*node)
                && !host.timelines.is_suspected(*node)
                && counts.get(&(timeline, *node)).is_none_or(|&count| count < MAX_MISSED_CHECKS)
        };
        let previous = self.aggregation.get_announcement(host, timeline).into_iter().flat_map(|last| &last.aggregators);
        let checked = counts.keys().filter(|(other, _)| *other == timeline).map(|(_, node)| node);
        let kept: BTreeSet<NodeId> = previous.chain(checked).copied().filter(is_usable).collect();
        let others: Vec<NodeId> =
            nodes.iter().copied().filter(|node| is_usable(node) && !kept.contains(node)).collect();
        // A node that has already failed would lose its share of the requests until its checks had run out.
        for &node in others.choose_multiple(&mut self.random, AGGREGATOR_COUNT.saturating_sub(kept.len())) {
            self.aggregation.arrivals.candidates.insert((timeline, node));
            self.send(node, Body::AggregatorCheck { leader: self.node }, false);
        }
        let Arrivals { missed_check_counts: counts, candidates, .. } = &mut self.aggregation.arrivals;
        candidates.retain(|key| key.0 != timeline || kept.contains(&key.1) || !counts.contains_key(key));
        counts.retain(|(other, node), _| *other != timeline || kept.contains(node));
        for key in kept.iter().map(|&node| (timeline, node)).chain(candidates.iter().copied()) {
            counts.entry(key).or_default();
        }
        let aggregators = kept.into_iter().filter(|&node| !candidates.contains(&(timeline, node))).collect();
        let arrival_count = self.aggregation.arrivals.previous_counts.get(&timeline).copied().unwrap_or(0);
        let is_dense =
            f64::from(arrival_count) > MAX_LINKED_RATE_PER_NODE * RATE_WINDOW.as_secs_f64() * nodes.len() as f64;
        let suspensions = &mut self.aggregation.arrivals.link_suspensions;
        suspensions.retain(|_, until| host.now.monotonic < *until);
        let is_quiet = host.now.monotonic
            > *self.aggregation.arrivals.busy_times.entry(timeline).or_insert(host.now.monotonic) + MAX_QUIET_TIME;
        let link_acceptors = if is_dense || is_quiet || suspensions.contains_key(&timeline) {
            None
        } else {
            let previous = self.aggregation.get_announcement(host, timeline).and_then(|last| last.link_acceptors);
            previous
                .filter(|acceptors| self.are_acceptors_healthy(acceptors))
                .or_else(|| choose_link_acceptors(self, host, timeline, previous))
        };
        let sent_at = host.now.monotonic;
        let announcement = Announcement { timeline, leader: self.node, epoch, sent_at, aggregators, link_acceptors };
        self.broadcast(host, nodes, &Reply::Announcement(announcement.clone()));
        if self.aggregation.arrivals.checked_timelines.insert(timeline) {
            self.schedule(host.now, self.settings.probe_delay / 10, Timer::CheckAggregators(timeline));
        }
        self.aggregation.announcements.insert(timeline, (announcement, host.now.monotonic));
    }

    /// Returns true if ballot 0 can succeed.
    pub fn are_acceptors_healthy(&self, acceptors: &[TimelineId; 3]) -> bool {
        acceptors[..QUORUM_SIZE].iter().all(|&acceptor| self.router.get_health(acceptor) == Health::Healthy)
    }

    pub fn handle_announcement(&mut self, host: &mut Host, announcement: Announcement) {
        let Announcement { timeline, leader, .. } = announcement;
        let latest = self.aggregation.get_announcement(host, timeline);
        if latest.is_none_or(|latest| latest.get_version() <= announcement.get_version()) {
            let now = host.now.monotonic;
            self.aggregation.announcements.retain(|_, (_, time)| now < *time + ANNOUNCEMENT_LIFETIME);
            self.aggregation.announcements.insert(timeline, (announcement, now));
            self.confirm_leader(host, timeline, leader);
        }
    }

    /// Asks a random node whether this one has missed an announcement of `timeline`.
    pub fn request_announcement(&mut self, host: &Host, timeline: TimelineId) {
        let Some(latest) = self.aggregation.get_announcement(host, timeline) else { return };
        let request = Body::AnnouncementRequest { timeline, origin: self.node, version: latest.get_version() };
        let (mut nodes, replicas) = (host.placement.list_nodes(), host.placement.get_replicas(timeline));
        nodes.retain(|node| *node != self.node && !replicas.contains(node) && !self.router.is_silent(*node));
        if let Some(&node) = nodes.choose(&mut self.random) {
            self.send(node, request, false);
        }
    }

    /// Sends `node` the announcement of `timeline`, if that is newer than `version`.
    pub fn share_announcement(
        &mut self,
        host: &Host,
        timeline: TimelineId,
        node: NodeId,
        version: AnnouncementVersion,
    ) {
        let latest = self.aggregation.get_announcement(host, timeline);
        if let Some(newer) = latest.filter(|latest| latest.get_version() > version) {
            self.reply(node, Reply::Announcement(newer.clone()));
        }
    }

    pub fn aggregate_request(&mut self, host: &Host, leader: NodeId, routed: Routed) {
        self.counters.aggregated_requests_total += 1;
        let aggregation = &mut self.aggregation;
        let is_scheduled = !aggregation.held_requests.is_empty();
        aggregation.held_requests.entry(leader).or_default().push(routed);
        if !is_scheduled {
            match (aggregation.forwarded_at + FORWARDING_INTERVAL).checked_sub(host.now.monotonic) {
                Some(delay) => self.schedule(host.now, delay, Timer::ForwardAggregates),
                None => self.forward_aggregates(host),
            }
        }
    }

    pub fn forward_aggregates(&mut self, host: &Host) {
        self.aggregation.forwarded_at = host.now.monotonic;
        for (leader, requests) in std::mem::take(&mut self.aggregation.held_requests) {
            self.send(leader, Body::Aggregated { aggregator: self.node, requests }, false);
        }
    }
}
