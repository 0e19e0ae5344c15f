//! Sums the phase times of answered transactions by class, method, path and duration.
//! See `journal/decisions/tools/phase-times.md`.

mod timer;

use std::time::Duration;

use rustc_hash::FxHashMap;
pub(crate) use timer::PhaseTimer;
use vatline_model::{
    ClassId, Engine,
    admin::call_times::{CallCounts, CallPath, CallPhase, MethodTimes, PhaseTimes, PhaseTotals},
};

/// Further methods share the series of [`OTHER_NAME`].
const MAX_SERIES_COUNT: usize = 256;
const OTHER_NAME: &str = "(other)";
/// A bucket is the exponent and the two highest mantissa bits of a duration in microseconds, as `f32`.
const BUCKET_SHIFT: u32 = f32::MANTISSA_DIGITS - 3;
const FIRST_BUCKET_BITS: u32 = 8f32.to_bits();

#[derive(Clone, Copy, Debug)]
pub(crate) struct SeriesId(usize);

/// The timer of a transaction whose answer is known, and the series that it counts in.
pub(crate) type CallTiming = (SeriesId, PhaseTimer);

#[derive(Default)]
pub(crate) struct CallTimes {
    ids: FxHashMap<(Option<ClassId>, CallPath), FxHashMap<String, SeriesId>>,
    buckets_by_series: Vec<Vec<PhaseTotals>>,
    counts_by_series: Vec<CallCounts>,
}

impl CallTimes {
    /// Only a method that `is_declared` gets a new series, so that callers cannot fill the table with invented names.
    pub fn choose_series(&mut self, class: ClassId, method: &str, path: CallPath, is_declared: bool) -> SeriesId {
        if let Some(id) = self.find_series(Some(class), method, path) {
            id
        } else if is_declared && self.buckets_by_series.len() < MAX_SERIES_COUNT {
            self.add_series(Some(class), method, path)
        } else {
            self.find_series(None, OTHER_NAME, path).unwrap_or_else(|| self.add_series(None, OTHER_NAME, path))
        }
    }

    pub fn record_end(&mut self, now: Duration, timing: Option<CallTiming>) {
        if let Some((series, timer)) = timing {
            let times = timer.get_times(now);
            let has_conflicted = timer.path == CallPath::HotObject || times[CallPhase::Locks as usize] > 0;
            self.counts_by_series[series.0].conflict_count += u64::from(has_conflicted);
            self.record_call(series, times);
        }
    }

    pub fn record_failure(&mut self, series: SeriesId) {
        self.counts_by_series[series.0].failure_count += 1;
    }

    fn record_call(&mut self, series: SeriesId, phase_ns: PhaseTimes) {
        let duration_us = phase_ns.iter().sum::<u64>() as f32 / 1000.0;
        let index = (duration_us.to_bits().saturating_sub(FIRST_BUCKET_BITS) >> BUCKET_SHIFT) as usize;
        let buckets = &mut self.buckets_by_series[series.0];
        if index >= buckets.len() {
            buckets.resize(index + 1, PhaseTotals::default());
        }
        buckets[index].add_totals(&PhaseTotals { call_count: 1, phase_ns });
    }

    pub fn list_methods(&self, engine: &dyn Engine, has_buckets: bool) -> Vec<MethodTimes> {
        let get_name = |class| engine.get_class_name(class).unwrap_or_else(|| format!("{:08x}", class.0));
        let mut methods = Vec::new();
        for (&(class, path), ids) in &self.ids {
            for (method, id) in ids {
                let (class, method) = (class.map_or(OTHER_NAME.into(), get_name), method.clone());
                let mut times = MethodTimes {
                    class,
                    method,
                    path,
                    totals: Default::default(),
                    counts: self.counts_by_series[id.0],
                    buckets: [].into(),
                };
                for (index, bucket) in (0..).zip(&self.buckets_by_series[id.0]) {
                    times.totals.add_totals(bucket);
                    if has_buckets && bucket.call_count > 0 {
                        let min_duration_us = f32::from_bits(FIRST_BUCKET_BITS + (index << BUCKET_SHIFT));
                        times.buckets.insert(min_duration_us as u64, *bucket);
                    }
                }
                methods.push(times);
            }
        }
        methods.sort_by_cached_key(|times| (times.class.clone(), times.method.clone(), times.path));
        methods
    }

    fn find_series(&self, class: Option<ClassId>, method: &str, path: CallPath) -> Option<SeriesId> {
        self.ids.get(&(class, path))?.get(method).copied()
    }

    fn add_series(&mut self, class: Option<ClassId>, method: &str, path: CallPath) -> SeriesId {
        let id = SeriesId(self.buckets_by_series.len());
        self.buckets_by_series.push(Vec::new());
        self.counts_by_series.push(CallCounts::default());
        self.ids.entry((class, path)).or_default().insert(method.into(), id);
        id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_are_bounded_and_unknown_methods_create_none() {
        for (is_declared, expected_count) in [(false, 1), (true, MAX_SERIES_COUNT + 1)] {
            let mut times = CallTimes::default();
            for index in 0..1000 {
                let series = times.choose_series(ClassId(1), &format!("method{index}"), CallPath::Query, is_declared);
                times.record_call(series, [index; 8]);
            }
            assert_eq!(times.buckets_by_series.len(), expected_count);
            assert_eq!(times.buckets_by_series.iter().flatten().map(|bucket| bucket.call_count).sum::<u64>(), 1000);
        }
    }
}
