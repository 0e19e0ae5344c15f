//! The phases of a run, and what each measures.

use std::{ops::Range, time::Duration};

use anyhow::Result;

use super::{
    data_set::DataSet,
    figures::{compute_commit_rate, compute_latency_ms, find_max_commit_gap, find_recovery_seconds, select_orders},
    generator::{Generator, Segment},
    history::{Operation, Outcome, Record},
    report::{BurstFigures, SteadyFigures, Trial},
    shape::Shape,
    verification::verify_history,
};
use crate::{
    schedule::{ANSWER_TIMEOUT, ScheduleRunner, ScheduledRequest},
    violations::Violations,
};

const SECOND: Duration = Duration::from_secs(1);
/// A trial is measured in the second that follows this time.
const TRIAL_WARMUP: Duration = Duration::from_millis(500);
const TRIAL_RATE_FACTOR: f64 = 1.5;
/// The search for the capacity ends with the first trial that commits less than this share of its calls.
const MIN_TRIAL_COMMIT_FRACTION: f64 = 0.85;
const BURST_RATE_FACTOR: f64 = 3.0;
/// The durations of the load before the burst, of the burst, and of the load after it.
const BURST_PHASE_SECONDS: [u32; 3] = [3, 3, 5];
/// Keeps the burst phase meaningful if almost nothing has committed.
const MIN_BASE_RATE: f64 = 10.0;

pub struct Run<'a> {
    runner: &'a mut dyn ScheduleRunner,
    shape: &'a Shape,
    data_set: DataSet<'a>,
    generator: Generator<'a>,
    /// Ordered by send time. Their clock omits the time between phases, in which no request is outstanding.
    records: Vec<Record>,
    next_phase_start: Duration,
}

impl<'a> Run<'a> {
    /// Creates the objects, and warms up connections and routes with orders that use no hot object.
    pub fn start(runner: &'a mut dyn ScheduleRunner, shape: &'a Shape, seed: u64) -> Result<Self> {
        let (data_set, generator) = (DataSet::create(runner, shape)?, Generator::new(shape, seed));
        let mut run =
            Self { runner, shape, data_set, generator, records: Vec::new(), next_phase_start: Duration::ZERO };
        run.run_phase(&[Segment {
            period: SECOND..SECOND * 3,
            rate: shape.rate / 10.0,
            products: 0..0,
            sell_out_rate: 0.0,
        }])?;
        Ok(run)
    }

    pub fn measure_steady_load(&mut self, duration: Duration) -> Result<SteadyFigures> {
        let hot_count = self.shape.hot_objects.len();
        let mut segments = if self.shape.moves_hot_spot {
            let [first, second] = self.create_segments([(duration / 2, self.shape.rate); 2]);
            vec![first, Segment { products: hot_count..2 * hot_count, ..second }]
        } else {
            self.create_segments([(duration, self.shape.rate)]).into()
        };
        // Only this phase has sell-outs. The others count commits, which a sell-out stops.
        segments.iter_mut().for_each(|segment| segment.sell_out_rate = self.shape.sell_out_rate);
        if self.shape.has_outage {
            self.runner.schedule_outage(self.data_set.products[0].reference.timeline, duration / 3..duration)?;
        }
        let period = self.next_phase_start..self.next_phase_start + duration;
        let (first_index, initial_traffic) = (self.records.len(), self.runner.count_traffic()?);
        self.run_phase(&segments)?;
        let (records, traffic) = (&self.records[first_index..], self.runner.count_traffic()?);

        let first_seconds: Vec<_> =
            segments.iter().map(|Segment { period, .. }| period.start..period.start + SECOND).collect();
        let compute_later_latency = |percent, is_selected: fn(&Operation) -> bool| {
            let is_later = |record: &&Record| !first_seconds.iter().any(|period| period.contains(&record.send_time));
            compute_latency_ms(records.iter().filter(is_later).filter(|record| is_selected(&record.operation)), percent)
        };
        let call_count = select_orders(records, period.clone()).count().max(1) as f64;
        Ok(SteadyFigures {
            committed_per_second: compute_commit_rate(records, &period),
            p50_ms: compute_later_latency(50, |operation| matches!(operation, Operation::Order(_))),
            p99_ms: compute_later_latency(99, |operation| matches!(operation, Operation::Order(_))),
            first_second_p99_ms: first_seconds.iter().map(|period| self.compute_p99_ms(period)).fold(0.0, f64::max),
            query_p99_ms: compute_later_latency(99, |operation| matches!(operation, Operation::Query { .. })),
            hot_timeline_turn_p99_ms: compute_later_latency(99, |operation| {
                matches!(operation, Operation::Turn { is_timeline_hot: true, .. })
            }),
            quiet_timeline_turn_p99_ms: compute_later_latency(99, |operation| {
                matches!(operation, Operation::Turn { is_timeline_hot: false, .. })
            }),
            max_commit_gap_seconds: find_max_commit_gap(records, &period).as_secs_f64(),
            frames_per_call: traffic.frame_count.saturating_sub(initial_traffic.frame_count) as f64 / call_count,
            entries_per_call: traffic.entry_count.saturating_sub(initial_traffic.entry_count) as f64 / call_count,
        })
    }

    pub fn measure_burst(&mut self, steady_commit_rate: f64) -> Result<BurstFigures> {
        let trials = self.run_capacity_trials(steady_commit_rate.max(MIN_BASE_RATE))?;
        let capacity = trials.iter().map(|trial| trial.committed_per_second).fold(steady_commit_rate, f64::max);
        // A backlog can end only if the load after the burst is below the capacity.
        let base_rate = self.shape.rate.min(capacity / 2.0).max(MIN_BASE_RATE);
        let rates = match self.shape.burst_rate {
            Some(burst_rate) => [self.shape.rate, burst_rate, self.shape.rate],
            None => [base_rate, BURST_RATE_FACTOR * capacity.max(base_rate), base_rate],
        };
        let segments: [_; 3] =
            self.create_segments(std::array::from_fn(|index| (SECOND * BURST_PHASE_SECONDS[index], rates[index])));
        self.run_phase(&segments)?;
        let [before, burst, after] = segments;
        let former_p99_ms = self.compute_p99_ms(&(before.period.start + SECOND..before.period.end));
        Ok(BurstFigures {
            trials,
            capacity_per_second: capacity,
            offered_per_second: burst.rate,
            committed_per_second: compute_commit_rate(&self.records, &burst.period),
            former_p99_ms,
            recovery_seconds: find_recovery_seconds(&self.records, &after.period, former_p99_ms),
        })
    }

    /// Returns the number of requests and their violations.
    pub fn verify_history(self) -> Result<(usize, Violations)> {
        let state = self.data_set.read_state(self.runner)?;
        Ok((self.records.len(), verify_history(self.shape, &self.records, &state)))
    }

    fn run_capacity_trials(&mut self, mut rate: f64) -> Result<Vec<Trial>> {
        let mut trials = Vec::new();
        loop {
            rate *= TRIAL_RATE_FACTOR;
            let segments = self.create_segments([(TRIAL_WARMUP + SECOND, rate)]);
            self.run_phase(&segments)?;
            let period = segments[0].period.start + TRIAL_WARMUP..segments[0].period.end;
            let offered_per_second = select_orders(&self.records, period.clone()).count() as f64;
            let committed_per_second = compute_commit_rate(&self.records, &period);
            trials.push(Trial { offered_per_second, committed_per_second, p99_ms: self.compute_p99_ms(&period) });
            if committed_per_second < offered_per_second * MIN_TRIAL_COMMIT_FRACTION {
                return Ok(trials);
            }
        }
    }

    fn compute_p99_ms(&self, period: &Range<Duration>) -> f64 {
        compute_latency_ms(select_orders(&self.records, period.clone()), 99)
    }

    /// Returns consecutive segments of the next phase, on the first hot spot. A load is a duration and a rate.
    fn create_segments<const COUNT: usize>(&self, loads: [(Duration, f64); COUNT]) -> [Segment; COUNT] {
        let mut end = self.next_phase_start;
        loads.map(|(duration, rate)| {
            end += duration;
            Segment { period: end - duration..end, rate, products: 0..self.shape.hot_objects.len(), sell_out_rate: 0.0 }
        })
    }

    /// Returns when every request has a reply.
    fn run_phase(&mut self, segments: &[Segment]) -> Result<()> {
        let start = self.next_phase_start;
        let mut operations: Vec<_> =
            segments.iter().flat_map(|segment| self.generator.draw_operations(segment)).collect();
        operations.sort_by_key(|(send_time, _)| *send_time);
        let mut requests = operations.iter().map(|(send_time, operation)| ScheduledRequest {
            send_time: *send_time - start,
            retry_timeout: match operation {
                // Otherwise a product could stay sold out for the rest of the run.
                Operation::SetStock { .. } => ANSWER_TIMEOUT,
                _ => Duration::from_secs_f64(self.shape.retry_seconds),
            },
            request: self.data_set.create_request(operation),
        });
        let replies = self.runner.run_schedule(&mut requests)?;
        let end_times = replies.iter().map(|reply| start + reply.time);
        self.next_phase_start =
            end_times.chain(segments.iter().map(|segment| segment.period.end)).fold(start, Ord::max);
        self.records.extend(operations.into_iter().zip(replies).map(|((send_time, operation), reply)| Record {
            operation,
            send_time,
            reply_time: start + reply.time,
            outcome: Outcome::from_result(reply.result),
        }));
        Ok(())
    }
}
