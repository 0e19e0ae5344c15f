//! Measures the queues in which started transactions wait, and which no node can shed.

use std::time::Duration;

use rustc_hash::FxHashSet;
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
/// A fetch and a prepare.
const REQUESTS_PER_SLOT: f64 = 2.0;
/// Work is counted over about this much time of the thread.
const WORK_WINDOW: Duration = Duration::from_millis(300);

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

/// The parties that share a protocol thread. Each has limits of its own.
#[derive(Clone, Copy, Debug)]
enum Source {
    /// The turns that this node starts, whatever becomes of them.
    Turns,
    /// The requests that this node sends as a root.
    Node,
    /// The requests of the calls of any root.
    Commits,
    /// Those of their queries.
    Reads,
}

/// The load of this node's protocol thread. An input waits for the step that is running, and its reply for the end of the next.
///
/// Only the [`Source`] with the most work gets the whole load, and the others a proportional part. Otherwise whichever reacts
/// first would leave its time to the others, and starve.
#[derive(Debug, Default)]
pub(crate) struct ThreadLoad {
    /// The latest comes first.
    step_times: [Duration; 2],
    /// The recent requests of each [`Source`].
    request_counts: [f64; 4],
    /// The reports of the current step.
    reports: FxHashSet<(NodeId, Resource)>,
}

impl ThreadLoad {
    pub fn record_step(&mut self, duration: Duration) {
        self.step_times = [duration, self.step_times[0]];
        self.reports.clear();
        let weight = WORK_WINDOW.div_duration_f64(WORK_WINDOW + duration);
        self.request_counts = self.request_counts.map(|count| count * weight);
    }

    /// Takes the result of [`super::Limits::end_step`].
    pub fn record_own_work(&mut self, (turn_count, slot_count): (u32, u32)) {
        self.request_counts[Source::Turns as usize] += f64::from(turn_count);
        self.request_counts[Source::Node as usize] += f64::from(slot_count) * REQUESTS_PER_SLOT;
    }

    pub fn list_own_loads(&self) -> [(Resource, Load); 2] {
        [(Resource::Turns, self.get_load(Source::Turns)), (Resource::Node, self.get_load(Source::Node))]
    }

    /// One long step is a stall, and no standing queue.
    fn get_load(&self, source: Source) -> Load {
        let Load(percent) = Load::from_delay(self.step_times[0].min(self.step_times[1]), TARGET_STEP_TIME);
        let max_count = self.request_counts.into_iter().fold(1.0, f64::max);
        Load((f64::from(percent) * self.request_counts[source as usize] / max_count) as u16)
    }
}

impl Services {
    /// Counts a request that adds work to a timeline that this node leads, and reports the load to its root.
    pub fn record_request(&mut self, host: &Host, Routed { timeline, origin, request, .. }: &Routed) {
        let (source, resource) = match request {
            Request::Fetch(fetch) if matches!(fetch.mode, FetchMode::Snapshot(_) | FetchMode::Validate(_)) => {
                (Source::Reads, Resource::Reads(*timeline))
            }
            Request::Fetch(_) | Request::Prepare(_) | Request::PrepareBranch(_) => {
                (Source::Commits, Resource::Commits(*timeline))
            }
            _ => return,
        };
        // The report shares the frame of the reply, unless that goes through a relay.
        let is_deferrable = self.router.relays.get_packet_interval().is_none();
        let load = self.count_request(host, source, *timeline);
        self.report_load(*origin, resource, load, is_deferrable);
    }

    /// Like [`Self::record_request`], for a submission to a sequencer whose queue has `queue_delay`.
    pub fn record_submission(&mut self, host: &Host, root: NodeId, timeline: TimelineId, queue_delay: Duration) {
        let queue_load = Load::from_delay(queue_delay, self.settings.max_queue_delay);
        let load = self.count_request(host, Source::Commits, timeline).max(queue_load);
        self.report_load(root, Resource::Commits(timeline), load, false);
    }

    /// Returns the load of `source` on the thread, or on the log of `timeline` if that is higher.
    fn count_request(&mut self, host: &Host, source: Source, timeline: TimelineId) -> Load {
        self.thread_load.request_counts[source as usize] += 1.0;
        let is_backlogged = matches!(source, Source::Commits) && host.timelines.is_log_backlogged(timeline);
        self.thread_load.get_load(source).max(if is_backlogged { Load::SEVERE } else { Load::default() })
    }

    fn report_load(&mut self, root: NodeId, resource: Resource, load: Load, is_deferrable: bool) {
        if load >= Load::MIN_REPORTED && self.thread_load.reports.insert((root, resource)) {
            self.router.send(root, Body::Reply(Reply::Load { resource, load }), is_deferrable);
        }
    }
}
