//! The queues in virtual time, under open-loop load.

use std::{collections::HashSet, ops::Range, time::Duration};

use vatline_model::{OverloadScope, TimelineId};

use super::*;

const MAX_DELAY: Duration = Duration::from_millis(75);
const SECOND: Duration = Duration::from_secs(1);
const MESSAGES_PER_CALL: usize = 10;
const RUN_TIME: Duration = Duration::from_millis(1);

/// Requests at a constant rate, spread evenly over `timelines`.
#[derive(Clone)]
struct Load {
    timelines: Range<u32>,
    cost: Duration,
    /// The offered execution time per second.
    utilization: f64,
    period: Range<Duration>,
}

#[derive(Default)]
struct Tally {
    /// The arrival and the delay of each request that ran.
    started: Vec<(Duration, Duration)>,
    refusal_delays: Vec<Duration>,
    refusal_scopes: HashSet<OverloadScope>,
}

impl Tally {
    fn get_max_delay(&self, earliest_arrival: Duration) -> Duration {
        self.started.iter().filter(|(arrival, _)| *arrival >= earliest_arrival).map(|(_, delay)| *delay).max().unwrap()
    }
}

fn create_load(timelines: Range<u32>, cost_us: u64, utilization: f64, seconds: Range<u32>) -> Load {
    let period = SECOND * seconds.start..SECOND * seconds.end;
    Load { timelines, cost: Duration::from_micros(cost_us), utilization, period }
}

/// Runs one processor until the loads have ended and the queue is empty. `can_start` receives the time.
fn run_loads(loads: &[Load], can_start: impl Fn(Duration, FlowId) -> bool) -> Vec<Tally> {
    let mut queue = FairQueue::new(AdmissionRule::new(MAX_DELAY, 0).with_burst_allowance(SECOND));
    let mut tallies: Vec<Tally> = loads.iter().map(|_| Tally::default()).collect();
    let mut sent_counts = vec![0; loads.len()];
    let mut now = Duration::ZERO;
    while queue.len() > 0 || loads.iter().any(|load| now < load.period.end) {
        let mut refused = queue.begin_review(now);
        for (index, load) in loads.iter().enumerate() {
            loop {
                let arrival = load.period.start + load.cost.mul_f64(f64::from(sent_counts[index]) / load.utilization);
                if arrival > now || arrival >= load.period.end {
                    break;
                }
                let timeline = TimelineId(load.timelines.start + sent_counts[index] % load.timelines.len() as u32);
                refused
                    .extend(queue.offer(FlowId { timeline, class: WorkClass::Call }, (index, arrival, timeline)).err());
                sent_counts[index] += 1;
            }
        }
        for ((index, arrival, timeline), overload) in refused {
            tallies[index].refusal_delays.push(now - arrival);
            let flow = FlowId { timeline, class: WorkClass::Call };
            tallies[index].refusal_scopes.insert(queue.get_overload_scope(flow, overload));
        }
        let run_end = now + RUN_TIME;
        while now < run_end {
            let Some((flow, (index, arrival, _))) = queue.pop(|flow, _| can_start(now, flow)) else {
                queue.end_backlog();
                now = run_end;
                break;
            };
            tallies[index].started.push((arrival, now - arrival));
            now += loads[index].cost;
            queue.record_service(flow, loads[index].cost);
        }
    }
    tallies
}

#[test]
fn overload_keeps_throughput_refuses_quickly_and_ends_with_its_cause() {
    for (timeline_count, cost_us) in [(1, 900), (1, 100), (30, 900), (2000, 200)] {
        for factor in [3.0, 10.0] {
            let burst = create_load(0..timeline_count, cost_us, factor, 0..2);
            let normal = create_load(0..timeline_count, cost_us, 0.5, 2..3);
            let tallies = run_loads(&[burst.clone(), normal], |_, _| true);
            let context = format!("timeline_count={timeline_count} cost_us={cost_us} factor={factor}");
            assert!(burst.cost * tallies[0].started.len() as u32 > SECOND.mul_f64(1.9), "{context}");
            assert!(*tallies[0].refusal_delays.iter().max().unwrap() < Duration::from_millis(100), "{context}");
            assert!(tallies[0].get_max_delay(SECOND) < Duration::from_millis(100), "{context}");
            assert!(tallies[1].get_max_delay(SECOND.mul_f64(2.5)) < Duration::from_millis(3), "{context}");
        }
    }
}

#[test]
fn brief_shortage_is_not_paid_by_the_most_popular_vat_alone() {
    // For one second, 2% of the offered work has to wait.
    let loads =
        [create_load(0..1, 10, 0.1, 0..3), create_load(1..1000, 30, 0.8, 0..3), create_load(1..1000, 30, 0.12, 1..2)];
    let tallies = run_loads(&loads, |_, _| true);
    for tally in tallies {
        let max_delay = tally.get_max_delay(Duration::ZERO);
        assert!(tally.refusal_delays.is_empty() && max_delay < Duration::from_millis(60), "max_delay={max_delay:?}");
    }
}

#[test]
fn overloaded_vats_neither_delay_nor_refuse_a_vat_below_its_share() {
    for (heavy_count, light_utilization) in [(1, 0.3), (300, 0.001)] {
        // The light load begins when each heavy vat has run once, since nothing tells them apart before that.
        let loads = [create_load(1..1 + heavy_count, 4000, 10.0, 0..5), create_load(0..1, 20, light_utilization, 2..5)];
        let tallies = run_loads(&loads, |_, _| true);
        assert_eq!(tallies[1].refusal_delays.len(), 0, "heavy_count={heavy_count}");
        let max_delay = tallies[1].get_max_delay(SECOND * 2);
        assert!(max_delay < Duration::from_millis(20), "heavy_count={heavy_count} max_delay={max_delay:?}");
    }
}

#[test]
fn quiet_vat_with_cold_caches_is_not_refused_beside_many_cheap_vats() {
    let loads = [create_load(1..2001, 15, 3.0, 0..2), create_load(0..1, 100, 0.0008, 0..1)];
    assert_eq!(run_loads(&loads, |_, _| true)[1].refusal_delays.len(), 0);
}

#[test]
fn simultaneous_calls_of_a_quiet_vat_are_not_refused_beside_many_cheap_vats() {
    let burst = Load { period: SECOND..SECOND + RUN_TIME, ..create_load(0..1, 50, 0.2, 0..0) };
    let tallies = run_loads(&[create_load(1..1001, 50, 3.0, 0..2), burst], |_, _| true);
    assert_eq!((tallies[1].started.len(), tallies[1].refusal_delays.len()), (4, 0));
}

#[test]
fn only_many_cheap_vats_are_limited_together() {
    use OverloadScope::*;
    for (timeline_count, cost_us, scope) in
        [(1, 50, Vat), (4, 50, Vat), (1, 900, Method), (300, 900, Method), (300, 50, Node)]
    {
        let tally = &run_loads(&[create_load(0..timeline_count, cost_us, 3.0, 0..2)], |_, _| true)[0];
        assert_eq!(tally.refusal_scopes, [scope].into(), "timeline_count={timeline_count} cost_us={cost_us}");
    }
}

#[test]
fn cheap_vat_that_slow_vats_delay_limits_no_other() {
    let loads = [create_load(1..301, 4000, 10.0, 0..3), create_load(0..1, 20, 0.02, 2..3)];
    assert_eq!(run_loads(&loads, |_, _| true)[1].refusal_scopes, [OverloadScope::Method].into());
}

#[test]
fn overloaded_vats_get_equal_execution_time() {
    let loads = [create_load(0..1, 2000, 10.0, 0..3), create_load(1..2, 100, 1.0, 0..3)];
    let tallies = run_loads(&loads, |_, _| true);
    let [slow, quick] = [0, 1].map(|index| loads[index].cost * tallies[index].started.len() as u32);
    assert!((0.9..1.1).contains(&slow.div_duration_f64(quick)), "slow={slow:?} quick={quick:?}");
}

#[test]
fn burst_that_drains_within_the_allowance_is_not_refused() {
    let burst = Load { period: SECOND..SECOND + RUN_TIME, ..create_load(0..1, 50, 400.0, 0..0) };
    let tallies = run_loads(&[create_load(0..100, 50, 0.4, 0..3), burst], |_, _| true);
    assert_eq!(tallies[1].started.len(), 8000);
    assert_eq!(tallies[0].refusal_delays.len(), 0);
}

#[test]
fn first_refusal_ends_the_burst_allowance() {
    let tally = &run_loads(&[create_load(0..1, 20, 10.0, 0..1)], |_, _| true)[0];
    assert!(tally.get_max_delay(Duration::ZERO) > MAX_DELAY * 2);
    assert!(tally.get_max_delay(SECOND / 10) < Duration::from_millis(100));
}

#[test]
fn paused_vat_is_refused_and_affects_no_other() {
    let loads = [create_load(0..1, 100, 0.3, 0..4), create_load(1..2, 100, 0.3, 0..4)];
    let tallies = run_loads(&loads, |now, flow| flow.timeline.0 == 1 || now > SECOND * 3);
    let delays = &tallies[0].refusal_delays;
    let slow_count = delays.iter().filter(|delay| **delay > Duration::from_millis(100)).count();
    assert!(delays.len() > 8000 && slow_count < 20, "refusal_count={} slow_count={slow_count}", delays.len());
    assert!(tallies[0].started.len() > 2900);
    assert_eq!(tallies[1].refusal_delays.len(), 0);
    assert!(tallies[1].get_max_delay(Duration::ZERO) < Duration::from_millis(3));
}

/// Offers and handles the given numbers of messages in each progress interval. Returns the number that were refused.
fn run_channel(state: &mut (Backpressure, Duration, usize), offered: usize, capacity: usize, seconds: u32) -> usize {
    let (backpressure, now, backlog) = state;
    let (destination, mut refused_count) = (TimelineId(1), 0);
    for _ in 0..seconds * 10 {
        for _ in 0..offered / MESSAGES_PER_CALL {
            if backpressure.check_sender(*now, destination).is_ok() {
                for _ in 0..MESSAGES_PER_CALL {
                    backpressure.resize_backlog(*now, destination, 1);
                    backpressure.charge_message(*now, destination, MessageOrigin::Call);
                }
                *backlog += MESSAGES_PER_CALL;
            } else {
                refused_count += MESSAGES_PER_CALL;
            }
        }
        *now += PROGRESS_INTERVAL;
        let delivered_count = capacity.min(*backlog);
        if delivered_count > 0 {
            backpressure.record_delivery(*now, destination, delivered_count, PROGRESS_INTERVAL);
            backpressure.resize_backlog(*now, destination, -(delivered_count as i64));
            *backlog -= delivered_count;
        }
    }
    refused_count
}

#[test]
fn senders_are_held_to_the_rate_of_their_handlers() {
    let mut state = Default::default();
    let refused_count = run_channel(&mut state, 1000, 100, 10);
    assert!((88_000..90_000).contains(&refused_count), "refused_count={refused_count}");
    assert!((500..=1100).contains(&state.2), "backlog={}", state.2);
}

/// Offers calls without end for a minute, while 100 messages are handled in each progress interval. The handler of a call's
/// message sends `successor_count` more, and `chain_count` others each send themselves. Returns the number of admitted
/// calls and the longest backlog.
fn run_sending_handlers(successor_count: usize, chain_count: usize) -> (usize, usize) {
    #[derive(Clone, Copy)]
    enum Kind {
        Call,
        Successor,
        Chain,
    }
    let (mut backpressure, destination) = (Backpressure::default(), TimelineId(1));
    let (mut queue, mut admitted_count, mut max_length) = (vec![Kind::Chain; chain_count], 0, 0);
    backpressure.resize_backlog(Duration::ZERO, destination, chain_count as i64);
    for now in (1..=600).map(|step| PROGRESS_INTERVAL * step) {
        for _ in 0..100 {
            if backpressure.check_sender(now, destination).is_ok() {
                backpressure.resize_backlog(now, destination, 1);
                backpressure.charge_message(now, destination, MessageOrigin::Call);
                queue.push(Kind::Call);
                admitted_count += 1;
            }
        }
        let delivered: Vec<_> = queue.drain(..queue.len().min(100)).collect();
        for kind in delivered.iter().flat_map(|kind| match kind {
            Kind::Call => vec![Kind::Successor; successor_count],
            Kind::Successor => Vec::new(),
            Kind::Chain => vec![Kind::Chain],
        }) {
            backpressure.resize_backlog(now, destination, 1);
            backpressure.charge_message(now, destination, MessageOrigin::Handler);
            queue.push(kind);
        }
        backpressure.record_delivery(now, destination, delivered.len(), PROGRESS_INTERVAL);
        backpressure.resize_backlog(now, destination, -(delivered.len() as i64));
        max_length = max_length.max(queue.len());
    }
    (admitted_count, max_length)
}

#[test]
fn backlog_stays_bounded_when_handlers_send() {
    for (successor_count, limit) in [(1, 1500), (2, 2500), (9, 12_000)] {
        let (admitted_count, max_length) = run_sending_handlers(successor_count, 0);
        assert!(max_length <= limit, "successor_count={successor_count} max_length={max_length}");
        assert!(admitted_count * (1 + successor_count) >= 60_000, "admitted_count={admitted_count}");
    }
}

#[test]
fn calls_keep_a_share_beside_endless_chains_of_handlers() {
    let (admitted_count, max_length) = run_sending_handlers(0, 3000);
    assert!(admitted_count >= 6000 && max_length <= 4000, "admitted_count={admitted_count} max_length={max_length}");
}

#[test]
fn backfill_and_endless_calls_share_the_handlers_with_a_bounded_backlog() {
    for upgrade_message_count in [1, 2000] {
        let (mut state, destination) = (<(Backpressure, Duration, usize)>::default(), TimelineId(1));
        run_channel(&mut state, 1000, 100, 2);
        let (mut backfill_count, mut refused_count) = (0, 0);
        for _ in 0..600 {
            let (backpressure, now, backlog) = &mut state;
            while backpressure.check_backfill(*now, destination).is_ok() {
                for _ in 0..upgrade_message_count {
                    backpressure.resize_backlog(*now, destination, 1);
                    backpressure.charge_message(*now, destination, MessageOrigin::Backfill);
                }
                *backlog += upgrade_message_count;
                backfill_count += upgrade_message_count;
            }
            assert!(*backlog <= 1200 + upgrade_message_count, "backlog={backlog}");
            refused_count += run_channel(&mut state, 1000, 100, 1);
        }
        // The handlers have handled 600,000 messages.
        let call_count = 6_000_000 - refused_count;
        assert!(
            backfill_count >= 20_000 && call_count >= 500_000,
            "backfill_count={backfill_count} call_count={call_count}"
        );
    }
}

#[test]
fn backfill_behind_a_long_backlog_takes_the_credit_that_calls_leave() {
    let (mut backpressure, destination) = (Backpressure::default(), TimelineId(1));
    backpressure.resize_backlog(Duration::ZERO, destination, 100_000);
    let mut backfill_count = 0;
    for now in (1..=100).map(|step| PROGRESS_INTERVAL * step) {
        backpressure.record_delivery(now, destination, 100, now);
        backpressure.resize_backlog(now, destination, -100);
        for _ in 0..20 {
            assert!(backpressure.check_sender(now, destination).is_ok());
            backpressure.resize_backlog(now, destination, 1);
            backpressure.charge_message(now, destination, MessageOrigin::Call);
        }
        while backfill_count < 10_000 && backpressure.check_backfill(now, destination).is_ok() {
            backpressure.resize_backlog(now, destination, 1);
            backpressure.charge_message(now, destination, MessageOrigin::Backfill);
            backfill_count += 1;
        }
    }
    // The handlers have handled 10,000 messages, and the calls have sent 2,000.
    assert!((5000..7500).contains(&backfill_count), "backfill_count={backfill_count}");
}

#[test]
fn outage_of_the_destination_and_its_backlog_refuse_no_sender() {
    let mut state = Default::default();
    for (capacity, seconds) in [(100, 2), (0, 30), (100, 40)] {
        assert_eq!(run_channel(&mut state, 50, capacity, seconds), 0, "capacity={capacity}");
    }
    assert_eq!(state.2, 0);
}
