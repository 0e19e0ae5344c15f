//! Measures the time from the other side's write of a segment to this side's read.
//!
//! The offset between the two clocks comes from the shortest recent round trip, as in the clock filter of RFC 5905. That
//! assumes equal delays in both directions, so an error in one direction has the opposite sign in the other.

use std::{mem, time::Duration};

use vatline_model::admin::stage_times::StageTime;

use crate::round_trip::get_timestamp_us;

/// A round trip counts as longer by its age divided by this, which covers a drift of 250 ppm.
const DRIFT_DIVISOR: u32 = 2000;

struct OffsetSample {
    measured_at: Duration,
    round_trip: Duration,
    /// This side's timestamp minus the other side's, at one moment.
    offset_us: u32,
}

#[derive(Default)]
pub struct TransitMeter {
    best_sample: Option<OffsetSample>,
    total: StageTime,
    /// Smoothed over the same segments as the round trip.
    queueing_delay: Duration,
}

impl TransitMeter {
    /// `round_trip` is the one that the segment completes.
    pub fn record_segment(
        &mut self,
        now: Duration,
        timestamp_us: u32,
        round_trip: Option<Duration>,
        byte_count: usize,
    ) {
        let difference_us = get_timestamp_us(now).wrapping_sub(timestamp_us);
        if let Some(round_trip) = round_trip
            && self
                .best_sample
                .as_ref()
                .is_none_or(|best| round_trip <= best.round_trip + now.saturating_sub(best.measured_at) / DRIFT_DIVISOR)
        {
            let offset_us = difference_us.wrapping_sub(get_timestamp_us(round_trip / 2));
            self.best_sample = Some(OffsetSample { measured_at: now, round_trip, offset_us });
        }
        if let Some(best) = &self.best_sample {
            let transit_us = (difference_us.wrapping_sub(best.offset_us) as i32).max(0);
            let transit_time = Duration::from_micros(transit_us as u64);
            self.total.record_items(byte_count, transit_time);
            if round_trip.is_some() {
                self.queueing_delay = (7 * self.queueing_delay + transit_time.saturating_sub(best.round_trip / 2)) / 8;
            }
        }
    }

    /// Returns by how much recent transits to this side exceed the shortest.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delay
    }

    pub fn take_total(&mut self) -> StageTime {
        mem::take(&mut self.total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_in_one_direction_is_measured_despite_an_offset_of_the_clocks() {
        let (mut meter, millis) = (TransitMeter::default(), Duration::from_millis);
        let get_remote_timestamp = |time_ms| get_timestamp_us(millis(time_ms)).wrapping_sub(77_000_000);
        meter.record_segment(millis(11), get_remote_timestamp(10), Some(millis(2)), 0);
        meter.record_segment(millis(25), get_remote_timestamp(20), Some(millis(6)), 100);
        meter.record_segment(millis(25), get_remote_timestamp(22), None, 100);
        let total = meter.take_total();
        assert_eq!((total.item_count, (total.get_mean_seconds() * 1e6).round()), (200, 4000.0));
    }
}
