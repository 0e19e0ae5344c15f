//! Measures the queues in which started transactions wait, and which no node can shed.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId};

use super::Resource;
use crate::{
    Host,
    services::Services,
    wire::{Body, FetchMode, Reply, Request, Routed},
};

/// Longer steps form larger batches, but a commit takes about a dozen, and must end before its recovery timeout.
const TARGET_STEP_TIME: Duration = Duration::from_millis(25);
/// Its execution, and then its commit and answer. The queue of turns refuses all kinds of requests alike, so it should react first.
const REQUESTS_PER_TURN: u32 = 2;
/// A fetch and a prepare.
const REQUESTS_PER_SLOT: u32 = 2;
/// The counts of work are halved after this much time of the thread.
const WORK_HALF_LIFE: Duration = Duration::from_millis(200);
/// A thread with long steps and so few recent requests, about 3,000 a second, spends its steps on their packets. Smaller limits
/// would hardly shorten those.
const MAX_PACKET_BOUND_REQUEST_COUNT: u32 = 1000;

/// The delay of a queue, as a percentage of its target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Load(u16);

impl Load {
    /// A lower load is not reported.
    pub const MIN_REPORTED: Self = Self(50);
    pub const TARGET: Self = Self(100);
    /// Above it, transactions end too slowly to resize their limits. A log that exceeds its bound in bytes has it.
    pub const SEVERE: Self = Self(200);

    pub fn from_delay(delay: Duration, target: Duration) -> Self {
        Self((100.0 * delay.div_duration_f64(target)) as u16)
    }

    /// Returns the factor by which the queue may grow until it reaches its target.
    pub fn get_headroom(self) -> f64 {
        100.0 / f64::from(self.max(Self::MIN_REPORTED).0)
    }
}

/// The load of this node's protocol thread. An input waits for the step that is running, and its reply for the end of the next.
///
/// Only the [`Resource`] with the most work gets the whole load, and the others a proportional part. Otherwise a limit would
/// shrink for work that it does not count, and leave its time to that work until it starves.
#[derive(Debug, Default)]
pub(crate) struct ThreadLoad {
    /// The latest comes first.
    step_times: [Duration; 2],
    /// The recent requests that each limit counts.
    request_counts: FxHashMap<Resource, u32>,
    /// The highest of `request_counts`.
    max_request_count: u32,
    /// The time of the steps since `request_counts` were halved.
    window_time: Duration,
    /// The reports of the current step.
    reports: FxHashSet<(NodeId, Resource)>,
}

impl ThreadLoad {
    pub fn record_step(&mut self, duration: Duration) {
        self.step_times = [duration, self.step_times[0]];
        self.reports.clear();
        self.window_time += duration;
        if self.window_time >= WORK_HALF_LIFE {
            (self.window_time, self.max_request_count) = (Duration::ZERO, self.max_request_count / 2);
            self.request_counts.values_mut().for_each(|count| *count /= 2);
            self.request_counts.retain(|_, count| *count > 0);
        }
    }

    pub fn record_requests(&mut self, resource: Resource, added_count: u32) {
        let count = self.request_counts.entry(resource).or_default();
        *count = count.saturating_add(added_count);
        self.max_request_count = self.max_request_count.max(*count);
    }

    /// Takes the result of [`super::Limits::end_step`].
    pub fn record_own_work(&mut self, (turn_count, slot_count): (u32, u32)) {
        self.record_requests(Resource::Turns, turn_count * REQUESTS_PER_TURN);
        self.record_requests(Resource::Node, slot_count * REQUESTS_PER_SLOT);
    }

    /// One long step is a stall, and no standing queue.
    pub fn get_load(&self, resource: Resource) -> Load {
        // No load below `Load::MIN_REPORTED` has an effect.
        if self.step_times[0].min(self.step_times[1]) < const { TARGET_STEP_TIME.checked_div(2).unwrap() } {
            return Load::default();
        }
        let count = self.request_counts.get(&resource).copied().unwrap_or(0);
        let share = f64::from(count) / f64::from(self.max_request_count.max(1));
        Load::from_delay(self.step_times[0].min(self.step_times[1]).mul_f64(share), TARGET_STEP_TIME)
    }
}

impl Services {
    /// Counts a request that adds work to a timeline that this node leads, and reports the load to its root.
    pub fn record_request(&mut self, host: &Host, Routed { timeline, origin, request, .. }: &Routed) {
        let resource = match request {
            Request::Fetch(fetch) if matches!(fetch.mode, FetchMode::Snapshot(_) | FetchMode::Validate(_)) => {
                Resource::Reads(*timeline)
            }
            Request::Fetch(_) | Request::Prepare(_) | Request::PrepareBranch(_) => Resource::Commits(*timeline),
            _ => return,
        };
        // The report shares the frame of the reply, unless that goes through a relay.
        let is_deferrable = self.router.relays.get_packet_interval().is_none();
        let load = self.count_request(host, resource);
        self.report_load(*origin, resource, load, is_deferrable);
    }

    /// Like [`Self::record_request`], for a prepare that this node passes to its own leader of `timeline` without a message.
    pub fn record_own_prepare(&mut self, host: &Host, timeline: TimelineId) {
        let load = self.count_request(host, Resource::Commits(timeline));
        self.report_load(self.node, Resource::Commits(timeline), load, false);
    }

    /// Like [`Self::record_request`], for a submission to a sequencer whose queue has `queue_delay`.
    pub fn record_submission(&mut self, host: &Host, root: NodeId, timeline: TimelineId, queue_delay: Duration) {
        let queue_load = Load::from_delay(queue_delay, self.settings.max_queue_delay);
        let load = self.count_request(host, Resource::Commits(timeline)).max(queue_load);
        self.report_load(root, Resource::Commits(timeline), load, false);
    }

    /// Returns the load of `resource` on the thread, or on the log of its timeline if that is higher.
    fn count_request(&mut self, host: &Host, resource: Resource) -> Load {
        self.thread_load.record_requests(resource, 1);
        let is_backlogged =
            matches!(resource, Resource::Commits(timeline) if host.timelines.is_log_backlogged(timeline));
        let load = self.thread_load.get_load(resource);
        if load >= Load::MIN_REPORTED && self.thread_load.max_request_count < MAX_PACKET_BOUND_REQUEST_COUNT {
            self.router.relays.record_saturation(host.now.monotonic);
        }
        load.max(if is_backlogged { Load::SEVERE } else { Load::default() })
    }

    fn report_load(&mut self, root: NodeId, resource: Resource, load: Load, is_deferrable: bool) {
        if load >= Load::MIN_REPORTED && self.thread_load.reports.insert((root, resource)) {
            self.router.send(root, Body::Reply(Reply::Load { resource, load }), is_deferrable);
        }
    }
}
