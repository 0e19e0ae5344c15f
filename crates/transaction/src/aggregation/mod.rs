//! Keeps the frames of a busy timeline's leader from growing with the size of the cluster.
//!
//! On a large cluster each request comes from another node, in a frame of its own, and a small machine can receive about
//! 2,000 frames a second. So a leader that gets many requests announces a few aggregators to all nodes. These then send
//! it every request through one of those, which passes on several to a frame. No retry of any kind can add a frame. The
//! leader's replies return through the aggregators, whose links it checks.
//!
//! The announcement is repeated, and doubles as a heartbeat: nobody probes a leader that keeps announcing. Its successor
//! announces itself as soon as it is elected, which makes every node repeat its outstanding requests.
//!
//! An announcement is lost with a relay that has failed. A node that waits for the timeline therefore asks random other
//! nodes for a newer one, which costs the leader and its replicas nothing.
//!
//! This file is the part of every node. `announcer` is the leader's, and `aggregator` an aggregator's.

mod aggregator;
mod announcer;

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, NodeId, TimelineId, Timestamp};

use self::{
    aggregator::HeldRequests,
    announcer::{Announcer, Arrivals},
};
use crate::{
    Host,
    shared::Shared,
    wire::{Body, Reply},
};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(300);
/// After this time a node has missed an announcement.
const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(550);
/// After this time a node has missed two, and no longer assumes that the leader's queues advance.
const PROGRESS_LIFETIME: Duration = Duration::from_millis(900);
/// Longer than an election.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(3);

const MAX_FORWARDING_INTERVAL: Duration = Duration::from_millis(10);

/// The `epoch` and the `sent_at` of an announcement.
pub(crate) type AnnouncementVersion = (Epoch, Duration);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    pub timeline: TimelineId,
    pub leader: NodeId,
    pub epoch: Epoch,
    /// The leader's monotonic time, which orders the announcements of one epoch.
    pub sent_at: Duration,
    /// In requests per second.
    pub request_rate: u32,
    pub aggregators: Vec<NodeId>,
    /// The least time between two frames of an aggregator. It follows the time in which the leader commits an entry, so it
    /// grows as the leader saturates, and does not multiply the time for which locks are held on a fast network.
    pub forwarding_interval: Duration,
    /// The acceptors of linked members. `None` while members should not be linked.
    pub link_acceptors: Option<[TimelineId; 3]>,
    pub progress: Progress,
}

/// How far the queues of a timeline's hot rows have come. It tells a late member from a lost one, so that a backlog
/// causes no timeout, which would add a recovery and a retry to the backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// No queue holds a linked member that was sent before this time.
    AnsweredUntil(Timestamp),
    /// A queue has members, and commits none.
    Stalled,
}

impl Announcement {
    fn get_version(&self) -> AnnouncementVersion {
        (self.epoch, self.sent_at)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Aggregation {
    /// The latest announcement of each timeline, with the time of its arrival.
    announcements: BTreeMap<TimelineId, (Announcement, Duration)>,
    arrivals: Arrivals,
    /// The timelines that this node announces. Each has a [`crate::timers::Timer::CheckAggregators`].
    announcers: BTreeMap<TimelineId, Announcer>,
    held_requests: HeldRequests,
}

impl Aggregation {
    pub fn get_announcement(&self, host: &Host, timeline: TimelineId) -> Option<&Announcement> {
        self.get_announcement_within(host, timeline, ANNOUNCEMENT_LIFETIME)
    }

    fn get_announcement_within(&self, host: &Host, timeline: TimelineId, max_age: Duration) -> Option<&Announcement> {
        let (announcement, time) = self.announcements.get(&timeline)?;
        (host.now.monotonic < *time + max_age).then_some(announcement)
    }

    /// Returns `None` if this node has missed an announcement of `timeline`.
    pub fn get_current_announcement(&self, host: &Host, timeline: TimelineId) -> Option<&Announcement> {
        self.get_announcement_within(host, timeline, MAX_ANNOUNCEMENT_INTERVAL)
    }

    pub fn get_link_acceptors(&self, host: &Host, timeline: TimelineId) -> Option<[TimelineId; 3]> {
        self.get_announcement(host, timeline)?.link_acceptors
    }

    pub fn is_stalled(&self, host: &Host, timeline: TimelineId) -> bool {
        self.get_current_announcement(host, timeline).is_some_and(|latest| latest.progress == Progress::Stalled)
    }

    /// Returns `None` unless the queues of `timeline` are known to advance.
    pub fn get_answered_time(&self, host: &Host, timeline: TimelineId) -> Option<Timestamp> {
        match self.get_announcement_within(host, timeline, PROGRESS_LIFETIME)?.progress {
            Progress::AnsweredUntil(time) => Some(time),
            Progress::Stalled => None,
        }
    }

    pub fn remove_announcement(&mut self, timeline: TimelineId) {
        self.announcements.remove(&timeline);
    }
}

impl Shared {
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
}
