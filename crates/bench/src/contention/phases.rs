//! The phases of a run, and what each measures.

use std::{ops::Range, time::Duration};

use anyhow::Result;
use vatline_client::TimelineId;

use super::{
    figures::{
        compute_commit_rate, compute_latency_ms, compute_min_share_percent, find_max_commit_gap, find_recovery_seconds,
        is_order, select_orders,
    },
    generator::Segment,
    history::{Operation, Outcome, Record},
    ledgers::LedgerWorkload,
    report::{BurstFigures, SteadyFigures, Trial},
    shape::{Application, Shape},
    shop::ShopWorkload,
};
use crate::{
    schedule::{ANSWER_TIMEOUT, Fault, Request, ScheduleRunner, ScheduledRequest},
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

/// The part of the burst in which a [`Shape::leader_fault`] lasts.
const LEADER_FAULT_PERIOD: Range<Duration> = Duration::from_millis(500)..Duration::from_millis(2000);

/// The objects of an application, with its requests and their verification.
pub trait Workload {
    /// Returns the operations of `segment`, in no particular order.
    fn draw_operations(&mut self, segment: &Segment) -> Vec<(Duration, Operation)>;

    /// Precedes each phase. Until its end, the run commits at most `max_call_count` calls.
    fn prepare_phase(&mut self, _runner: &mut dyn ScheduleRunner, _max_call_count: usize) -> Result<()> {
        Ok(())
    }

    fn create_request(&self, operation: &Operation) -> Request;

    /// Returns the timeline of the most used object.
    fn get_hot_timeline(&self) -> TimelineId;

    /// Reads the final state, and checks it and every answer.
    fn verify_records(&self, runner: &mut dyn ScheduleRunner, records: &[Record]) -> Result<Violations>;
}

/// The averages of a phase over its calls. They include its other requests.
struct PhaseCosts {
    frames_per_call: f64,
    entries_per_call: f64,
    attempts_per_commit: f64,
    executions_per_commit: f64,
}

pub struct Run<'a> {
    runner: &'a mut dyn ScheduleRunner,
    shape: &'a Shape,
    workload: Box<dyn Workload + 'a>,
    /// Ordered by send time. Their clock omits the time between phases, in which no request is outstanding.
    records: Vec<Record>,
    next_phase_start: Duration,
}

impl<'a> Run<'a> {
    /// Creates the objects, and warms up connections and routes with orders that use no hot object.
    pub fn start(runner: &'a mut dyn ScheduleRunner, shape: &'a Shape, seed: u64) -> Result<Self> {
        let workload: Box<dyn Workload> = match shape.application {
            Application::Shop => Box::new(ShopWorkload::create(runner, shape, seed)?),
            _ => Box::new(LedgerWorkload::create(runner, shape, seed)?),
        };
        let mut run = Self { runner, shape, workload, records: Vec::new(), next_phase_start: Duration::ZERO };
        let segment =
            Segment { period: SECOND..SECOND * 3, rate: shape.rate / 10.0, products: 0..0, sell_out_rate: 0.0 };
        run.run_phase(&[segment], None)?;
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
        let fault = self.shape.has_outage.then_some((Fault::Outage, duration / 3..duration));
        let period = self.next_phase_start..self.next_phase_start + duration;
        let first_index = self.records.len();
        let costs = self.run_phase(&segments, fault)?;
        let records = &self.records[first_index..];

        let first_seconds: Vec<_> =
            segments.iter().map(|Segment { period, .. }| period.start..period.start + SECOND).collect();
        let compute_later_latency = |percent, is_selected: fn(&Operation) -> bool| {
            let is_later = |record: &&Record| !first_seconds.iter().any(|period| period.contains(&record.send_time));
            compute_latency_ms(records.iter().filter(is_later).filter(|record| is_selected(&record.operation)), percent)
        };
        Ok(SteadyFigures {
            committed_per_second: compute_commit_rate(records, &period),
            p50_ms: compute_later_latency(50, |operation| operation.get_call_kind().is_some()),
            p99_ms: compute_later_latency(99, |operation| operation.get_call_kind().is_some()),
            first_second_p99_ms: first_seconds.iter().map(|period| self.compute_p99_ms(period)).fold(0.0, f64::max),
            query_p99_ms: compute_later_latency(99, Operation::is_query),
            hot_timeline_turn_p99_ms: compute_later_latency(99, |operation| {
                matches!(operation, Operation::Turn { is_timeline_hot: true, .. })
            }),
            quiet_timeline_turn_p99_ms: compute_later_latency(99, |operation| {
                matches!(operation, Operation::Turn { is_timeline_hot: false, .. })
            }),
            max_commit_gap_seconds: find_max_commit_gap(records, &period).as_secs_f64(),
            frames_per_call: costs.frames_per_call,
            entries_per_call: costs.entries_per_call,
            attempts_per_commit: costs.attempts_per_commit,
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
        let burst_start = SECOND * BURST_PHASE_SECONDS[0];
        let fault_period = burst_start + LEADER_FAULT_PERIOD.start..burst_start + LEADER_FAULT_PERIOD.end;
        let costs =
            self.run_phase(&segments, self.shape.leader_fault.map(|fault| (Fault::Leader(fault), fault_period)))?;
        let [before, burst, after] = segments;
        let former_p99_ms = self.compute_p99_ms(&(before.period.start + SECOND..before.period.end));
        Ok(BurstFigures {
            trials,
            capacity_per_second: capacity,
            offered_per_second: burst.rate,
            committed_per_second: compute_commit_rate(&self.records, &burst.period),
            min_share_percent: compute_min_share_percent(&self.records, burst.period),
            attempts_per_commit: costs.attempts_per_commit,
            executions_per_commit: costs.executions_per_commit,
            former_p99_ms,
            recovery_seconds: find_recovery_seconds(&self.records, &after.period, former_p99_ms),
        })
    }

    /// Returns the number of requests and their violations.
    pub fn verify_history(self) -> Result<(usize, Violations)> {
        Ok((self.records.len(), self.workload.verify_records(self.runner, &self.records)?))
    }

    fn run_capacity_trials(&mut self, mut rate: f64) -> Result<Vec<Trial>> {
        let mut trials = Vec::new();
        loop {
            rate *= TRIAL_RATE_FACTOR;
            let segments = self.create_segments([(TRIAL_WARMUP + SECOND, rate)]);
            self.run_phase(&segments, None)?;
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

    /// Returns when every request has a reply. The period of `fault` counts from the start of the phase.
    fn run_phase(&mut self, segments: &[Segment], fault: Option<(Fault, Range<Duration>)>) -> Result<PhaseCosts> {
        let start = self.next_phase_start;
        let mut operations: Vec<_> =
            segments.iter().flat_map(|segment| self.workload.draw_operations(segment)).collect();
        operations.sort_by_key(|(send_time, _)| *send_time);
        let call_count = operations.iter().filter(|(_, operation)| operation.get_call_kind().is_some()).count();
        let earlier_commit_count = self.count_commits();
        self.workload.prepare_phase(self.runner, earlier_commit_count + call_count)?;
        if let Some((fault, period)) = fault {
            self.runner.schedule_fault(fault, self.workload.get_hot_timeline(), period)?;
        }
        let initial = self.runner.count_traffic()?;
        let mut requests = operations.iter().map(|(send_time, operation)| ScheduledRequest {
            send_time: *send_time - start,
            retry_timeout: match operation {
                // Otherwise a product could stay sold out for the rest of the run.
                Operation::SetStock { .. } => ANSWER_TIMEOUT,
                _ => Duration::from_secs_f64(self.shape.retry_seconds),
            },
            request: self.workload.create_request(operation),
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
        let (traffic, commit_count) = (self.runner.count_traffic()?, self.count_commits() - earlier_commit_count);
        let divide_increase =
            |end: u64, start: u64, count: usize| end.saturating_sub(start) as f64 / count.max(1) as f64;
        Ok(PhaseCosts {
            frames_per_call: divide_increase(traffic.frame_count, initial.frame_count, call_count),
            entries_per_call: divide_increase(traffic.entry_count, initial.entry_count, call_count),
            attempts_per_commit: divide_increase(traffic.attempt_count, initial.attempt_count, commit_count),
            executions_per_commit: divide_increase(traffic.execution_count, initial.execution_count, commit_count),
        })
    }

    fn count_commits(&self) -> usize {
        self.records.iter().filter(is_order).filter(|record| record.get_result().is_some()).count()
    }
}
