//! Measures the load of the timelines that this node leads, in row writes per second.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::TimelineId;
use vatline_replication::Replicator;

use crate::{context::Context, message::Load};

pub const LOAD_WINDOW: Duration = Duration::from_secs(1);
/// The weight of the latest window in the average, which thus covers about the last 5 s. Averages are comparable only
/// if all nodes use the same weight.
const WINDOW_WEIGHT: f64 = 0.2;
/// An average has settled if it differs by less than this fraction from the latest window.
const MAX_SETTLED_DEVIATION: f64 = 0.25;
/// A timeline's rate counts only up to this, plus [`MAX_GROWTH_FACTOR`] times its rate in the previous window. A single
/// large turn, as in a bulk load, does not predict any future load.
const MAX_INITIAL_RATE: f64 = 32.0;
const MAX_GROWTH_FACTOR: f64 = 8.0;
/// A timeline with a lower average is forgotten.
const MIN_AVERAGE_RATE: f64 = 0.04;
/// For this long after the number of timelines has grown by [`BULK_CREATION_FRACTION`], loads predict nothing either.
const BULK_CREATION_TIME: Duration = Duration::from_secs(5);
const BULK_CREATION_FRACTION: f64 = 0.01;

#[derive(Default)]
struct TimelineRates {
    /// The writes in the current window.
    write_count: u64,
    /// The rate in the latest window, without the limit on growth.
    measured_rate: f64,
    load: Load,
}

#[derive(Default)]
pub struct LoadMeter {
    window_start: Duration,
    /// The led timelines that have had writes recently.
    timelines: BTreeMap<TimelineId, TimelineRates>,
    node_load: Load,
    /// The number of timelines in the map, and the time, at the start of the interval in which growth is measured.
    growth_start: (u32, Duration),
    bulk_creation_end: Duration,
}

impl LoadMeter {
    /// The directory's writes do not count: they come in bursts, and passing on leaderships causes more of them.
    pub fn record_writes(&mut self, timeline: TimelineId, write_count: u64) {
        if timeline != TimelineId::DIRECTORY {
            self.timelines.entry(timeline).or_default().write_count += write_count;
        }
    }

    pub fn get_node_load(&self) -> Load {
        self.node_load
    }

    /// Returns false while the average follows a change of the load.
    pub fn has_settled(&self) -> bool {
        (self.node_load.latest - self.node_load.average).abs() < MAX_SETTLED_DEVIATION * self.node_load.latest
    }

    pub fn get_timeline_load(&self, timeline: TimelineId) -> Load {
        self.timelines.get(&timeline).map(|rates| rates.load).unwrap_or_default()
    }

    /// Returns the timeline with the highest load in the latest window.
    pub fn find_hottest_timeline(&self) -> Option<TimelineId> {
        let hottest = self.timelines.iter().max_by(|left, right| left.1.load.latest.total_cmp(&right.1.load.latest));
        hottest.map(|(&timeline, _)| timeline)
    }

    pub fn is_bulk_creation_running(&self, context: &Context) -> bool {
        context.now < self.bulk_creation_end
    }

    /// Returns true if a window has ended, and the loads have changed.
    pub fn tick(&mut self, context: &Context, replicator: &mut Replicator) -> bool {
        let elapsed = context.now.saturating_sub(self.window_start);
        if elapsed < LOAD_WINDOW {
            return false;
        }
        self.window_start = context.now;
        self.detect_bulk_creation(context);
        replicator.take_write_counts().into_iter().for_each(|(timeline, count)| self.record_writes(timeline, count));
        self.node_load = Load::default();
        let is_creating = self.is_bulk_creation_running(context);
        self.timelines.retain(|timeline, rates| {
            let measured_rate = std::mem::take(&mut rates.write_count) as f64 / elapsed.as_secs_f64();
            let latest = measured_rate.min(MAX_INITIAL_RATE + MAX_GROWTH_FACTOR * rates.measured_rate);
            let average =
                if is_creating { 0.0 } else { rates.load.average + WINDOW_WEIGHT * (latest - rates.load.average) };
            (rates.measured_rate, rates.load) = (measured_rate, Load { latest, average });
            let is_retained = average.max(latest) >= MIN_AVERAGE_RATE && context.led_timelines.contains(timeline);
            if is_retained {
                self.node_load.latest += latest;
                self.node_load.average += average;
            }
            is_retained
        });
        true
    }

    fn detect_bulk_creation(&mut self, context: &Context) {
        let (timeline_count, (start_count, start_time)) = (context.map.timeline_count(), self.growth_start);
        let has_grown = f64::from(timeline_count) > f64::from(start_count) * (1.0 + BULK_CREATION_FRACTION);
        if has_grown {
            self.bulk_creation_end = context.now + BULK_CREATION_TIME;
        }
        if has_grown || context.now >= start_time + BULK_CREATION_TIME {
            self.growth_start = (timeline_count, context.now);
        }
    }
}
