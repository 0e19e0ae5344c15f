//! Finds jobs whose additions to bounded counters have succeeded only because they interleave.
//!
//! A job **needs** the greatest distance by which its additions approach a bound, and **gains** the distance by which they
//! finally move away from it. It can run once the headroom and the gains of the jobs before it cover its needs. Net losses
//! are ignored, so a job that can never run proves that each serial order violates a bound.

use std::collections::BTreeMap;

use super::order::{Position, Strands};

/// An estimate of what [`find_violated_counters`] allocates for each [`CounterChange`], including itself.
pub const COUNTER_CHANGE_BYTES: usize = 128;

#[derive(Clone, Copy)]
pub struct CounterChange {
    /// Ascends within one execution.
    pub id: u32,
    pub position: Position,
    /// The index of the attachment.
    pub counter: usize,
    /// `None` for `Counter.set`.
    pub delta: Option<i64>,
}

/// A counter, and the index of its `min` or `max` in a pair.
type BoundId = (usize, usize);

/// How a sequence of additions changes the distance from one bound.
#[derive(Clone, Copy, Default)]
struct Movement {
    net: i128,
    need: i128,
}

fn add_movement(movements: &mut BTreeMap<BoundId, Movement>, counter: usize, delta: i64) {
    for (side, delta) in [i128::from(delta), -i128::from(delta)].into_iter().enumerate() {
        let movement = movements.entry((counter, side)).or_default();
        movement.net += delta;
        movement.need = movement.need.max(-movement.net);
    }
}

/// Returns the counters on which no order of the jobs stays within the bounds, if any.
///
/// `require_headrooms` gets a counter, and present distances from its `min` and `max` that suffice for each job. It returns
/// those if the counter has them, or else the actual ones. The commit depends on the result, so it is called only if some
/// value for which the additions succeed would not suffice.
pub fn find_violated_counters(
    strands: &Strands,
    changes: &[CounterChange],
    require_headrooms: impl Fn(usize, [i64; 2]) -> [i64; 2],
) -> Vec<usize> {
    let has_sign = |sign| changes.iter().any(|change| change.delta.is_some_and(|delta| delta.signum() == sign));
    if !has_sign(1) || !has_sign(-1) {
        return Vec::new();
    }
    let mut totals = BTreeMap::new();
    changes.iter().for_each(|change| add_movement(&mut totals, change.counter, change.delta.unwrap_or(0)));
    let mut headrooms: BTreeMap<_, _> = totals.iter().map(|(&bound, total)| (bound, total.need)).collect();
    // What an assignment leaves depends on its order, which its conflicts decide.
    for change in changes.iter().filter(|change| change.delta.is_none()) {
        headrooms.extend([0, 1].map(|side| ((change.counter, side), i128::from(u64::MAX))));
    }
    let jobs = group_jobs(strands, changes);
    let suspected_counters = list_blocking_counters(&jobs, headrooms.clone());
    let mut max_needs = headrooms.clone();
    for (&bound, movement) in jobs.iter().flatten() {
        max_needs.entry(bound).and_modify(|need| *need = movement.need.max(*need));
    }
    for &counter in &suspected_counters {
        let sufficient_headrooms = [0, 1]
            .map(|side| i64::try_from(max_needs[&(counter, side)] + totals[&(counter, side)].net).unwrap_or(i64::MAX));
        for (side, headroom) in require_headrooms(counter, sufficient_headrooms).into_iter().enumerate() {
            headrooms.insert((counter, side), i128::from(headroom) - totals[&(counter, side)].net);
        }
    }
    if suspected_counters.is_empty() { suspected_counters } else { list_blocking_counters(&jobs, headrooms) }
}

/// Returns the movements of each branch of the closest strand that contains all concurrent changes.
fn group_jobs(strands: &Strands, changes: &[CounterChange]) -> Vec<BTreeMap<BoundId, Movement>> {
    let concurrent_positions = changes.iter().map(|change| change.position).filter(|position| position.strand != 0);
    let Some(ancestor) = concurrent_positions.reduce(|first, second| strands.find_branches([first, second])[0]) else {
        return Vec::new();
    };
    let mut jobs = BTreeMap::new();
    for change in changes {
        let [start, _] = strands.find_branches([change.position, ancestor]);
        add_movement(jobs.entry(start.time).or_default(), change.counter, change.delta.unwrap_or(0));
    }
    jobs.into_values().collect()
}

/// Runs each job that can run, and returns the counters for which the others wait.
fn list_blocking_counters(jobs: &[BTreeMap<BoundId, Movement>], mut headrooms: BTreeMap<BoundId, i128>) -> Vec<usize> {
    // For each bound, the needs that exceed its headroom with the indexes of their jobs, the smallest last.
    let mut waiters = BTreeMap::<BoundId, Vec<(i128, usize)>>::new();
    let mut unmet_counts = vec![0; jobs.len()];
    for (index, job) in jobs.iter().enumerate() {
        for (bound, movement) in job.iter().filter(|(bound, movement)| movement.need > headrooms[bound]) {
            waiters.entry(*bound).or_default().push((movement.need, index));
            unmet_counts[index] += 1;
        }
    }
    waiters.values_mut().for_each(|needs| needs.sort_unstable_by(|first, second| second.cmp(first)));
    let mut ready_indexes = Vec::from_iter((0..jobs.len()).filter(|&index| unmet_counts[index] == 0));
    while let Some(index) = ready_indexes.pop() {
        for (bound, movement) in &jobs[index] {
            let (Some(headroom), Some(needs)) = (headrooms.get_mut(bound), waiters.get_mut(bound)) else { continue };
            *headroom += movement.net.max(0);
            while let Some((_, waiter)) = needs.pop_if(|(need, _)| need <= headroom) {
                unmet_counts[waiter] -= 1;
                ready_indexes.extend((unmet_counts[waiter] == 0).then_some(waiter));
            }
        }
    }
    let mut counters = Vec::from_iter(waiters.iter().filter(|(_, needs)| !needs.is_empty()).map(|(bound, _)| bound.0));
    counters.dedup();
    counters
}
