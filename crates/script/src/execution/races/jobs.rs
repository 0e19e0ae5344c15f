//! Finds the **jobs** that consist of several sibling strands, such as `check(n).then(() => sell(n))`.
//!
//! A strand **continues** the sibling whose result it receives, if no other sibling uses that result and it can be stale.
//! A result can be stale if its strand only reads a location that a sibling changes later, or continues such a strand.
//! That change **invalidates** the read. So the users of a shared result, and the functions of a queue that discard the
//! result of their predecessor, remain separate jobs.
//!
//! A **summary** follows an invalidating change by design: it waits for one, or is started after it. It continues nothing.
//! Nor does a strand that leads to no change of a location with conflicts.

use rustc_hash::{FxHashMap, FxHashSet};

use super::order::{Position, Strands};

/// Marks the id of a relay: a promise that passes results on, such as that of `Promise.all`. See `patches/strands.patch`.
const RELAY_FLAG: u32 = 1 << 31;
/// An estimate of what [`find_jobs`] allocates for each [`Dependency`], including itself.
pub const DEPENDENCY_BYTES: usize = 96;

/// `receiver` has waited for `source`. Each is the id of a strand or of a relay.
#[derive(Clone, Copy)]
pub struct Dependency {
    pub source: u32,
    pub receiver: u32,
    /// False for the statement `await source;`, a callback without parameters, and a rejection.
    pub uses_result: bool,
}

pub fn is_relay(id: u32) -> bool {
    id & RELAY_FLAG != 0
}

/// What the conflicts show about branches, each of which is identified by the time of its start.
#[derive(Default)]
pub struct BranchFacts {
    /// Those that change a location on which they conflict with a sibling.
    pub changing_branches: FxHashSet<u32>,
    /// Those that only read a location which a sibling changes later, with the time of the latest invalidation.
    pub stale_times: FxHashMap<u32, u32>,
    /// The ids of the strands that change a location after such a read.
    pub invalidating_strands: FxHashSet<u32>,
}

/// For each branch that is continued, the last branch of its job.
pub type Jobs = FxHashMap<u32, u32>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Receivers {
    One(u32),
    Several,
}

fn add_receivers(receivers_by_source: &mut FxHashMap<u32, Receivers>, source: u32, added: Receivers) {
    let receivers = receivers_by_source.entry(source).or_insert(added);
    if *receivers != added {
        *receivers = Receivers::Several;
    }
}

/// Returns the sibling branches that contain the strands `ids`, unless one strand contains the other.
fn find_siblings(strands: &Strands, ids: [u32; 2]) -> Option<[u32; 2]> {
    let ends = ids.map(|strand| Position { strand, time: u32::MAX });
    Some(strands.find_branches(ends).map(|start| start.time)).filter(|pair| !pair.contains(&u32::MAX))
}

/// Returns the pairs of a branch and the only sibling that uses its result, in the order in which the results were passed.
fn list_sole_receivers(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> Vec<[u32; 2]> {
    let (mut by_relay, mut by_branch, mut pairs) = (FxHashMap::default(), FxHashMap::default(), Vec::new());
    // A receiver passes its own result on later, so its receivers are known by then.
    for &Dependency { source, receiver, .. } in dependencies.iter().rev().filter(|dependency| dependency.uses_result) {
        let receivers =
            if is_relay(receiver) { by_relay.get(&receiver).copied() } else { Some(Receivers::One(receiver)) };
        match receivers {
            None => {}
            Some(receivers) if is_relay(source) => add_receivers(&mut by_relay, source, receivers),
            Some(Receivers::Several) => {
                by_branch.extend(strands.get_start(source).map(|start| (start.time, Receivers::Several)));
            }
            Some(Receivers::One(receiver)) => {
                let Some(pair @ [source, receiver]) = find_siblings(strands, [source, receiver]) else { continue };
                if facts.changing_branches.contains(&receiver) || by_branch.contains_key(&receiver) {
                    add_receivers(&mut by_branch, source, Receivers::One(receiver));
                    pairs.push(pair);
                }
            }
        }
    }
    pairs.reverse();
    pairs.retain(|[source, _]| by_branch.remove(source).is_some_and(|receivers| receivers != Receivers::Several));
    pairs
}

/// Returns the branches that wait for an invalidating sibling, directly or through other strands.
fn find_summaries(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> FxHashSet<u32> {
    // The strands that contain an invalidating change, or wait for one.
    let mut marked_strands = FxHashSet::default();
    let mark_with_ancestors = |marked_strands: &mut FxHashSet<u32>, mut strand| {
        while let Some(start) = strands.get_start(strand).filter(|_| marked_strands.insert(strand)) {
            strand = start.strand;
        }
    };
    facts.invalidating_strands.iter().for_each(|&strand| mark_with_ancestors(&mut marked_strands, strand));
    // For each relay, its oldest marked source: a strand that is older than the receiver is not within it.
    let (mut by_relay, mut summaries) = (FxHashMap::<u32, u32>::default(), FxHashSet::default());
    for &Dependency { source, receiver, .. } in dependencies {
        let Some(&source) = marked_strands.get(&source).or(by_relay.get(&source)) else { continue };
        if is_relay(receiver) {
            by_relay.entry(receiver).and_modify(|oldest| *oldest = source.min(*oldest)).or_insert(source);
        } else {
            mark_with_ancestors(&mut marked_strands, receiver);
            summaries.extend(find_siblings(strands, [source, receiver]).map(|[_, receiver]| receiver));
        }
    }
    summaries
}

pub fn find_jobs(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> Jobs {
    let summaries = find_summaries(strands, dependencies, facts);
    let mut pairs = list_sole_receivers(strands, dependencies, facts);
    let mut stale_times = facts.stale_times.clone();
    pairs.retain(|&[source, receiver]| {
        let stale_time = stale_times.get(&source).copied().unwrap_or(0);
        let is_continuation = receiver < stale_time && !summaries.contains(&receiver);
        if is_continuation {
            record_stale_time(&mut stale_times, receiver, stale_time);
        }
        is_continuation
    });
    let mut jobs = Jobs::default();
    for &[source, receiver] in pairs.iter().rev() {
        jobs.insert(source, *jobs.get(&receiver).unwrap_or(&receiver));
    }
    jobs
}

pub fn record_stale_time(stale_times: &mut FxHashMap<u32, u32>, branch: u32, time: u32) {
    stale_times.entry(branch).and_modify(|latest| *latest = time.max(*latest)).or_insert(time);
}
