//! Finds the **jobs** that consist of several sibling strands, such as `check(n).then(() => sell(n))`.
//!
//! A strand **continues** the sibling whose result it receives, if no other sibling uses that result and it can be stale.
//! A result can be stale if its strand only reads a location that a sibling changes later, or continues such a strand.
//! So the users of a shared result, and the functions of a queue that only wait for their turn, remain separate jobs.

use rustc_hash::{FxHashMap, FxHashSet};

use super::order::{Position, Strands};

/// Marks the id of a relay: a promise that passes results on, such as that of `Promise.all`. See `patches/strands.patch`.
const RELAY_FLAG: u32 = 1 << 31;
/// An estimate of what [`find_jobs`] allocates for each [`Dependency`], including itself.
pub const DEPENDENCY_BYTES: usize = 96;

/// `receiver` has got the result of `source`. Each is the id of a strand or of a relay.
#[derive(Clone, Copy)]
pub struct Dependency {
    pub source: u32,
    pub receiver: u32,
}

pub fn is_relay(id: u32) -> bool {
    id & RELAY_FLAG != 0
}

/// What the conflicts show about branches, each of which is identified by the time of its start.
#[derive(Default)]
pub struct BranchFacts {
    pub conflicting_branches: FxHashSet<u32>,
    /// Those that only read a location which a sibling changes later.
    pub stale_readers: FxHashSet<u32>,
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

/// Returns the pairs of a branch and the only sibling that uses its result, in the order in which the results were passed.
fn list_sole_receivers(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> Vec<[u32; 2]> {
    let (mut by_relay, mut by_branch, mut pairs) = (FxHashMap::default(), FxHashMap::default(), Vec::new());
    // A receiver passes its own result on later, so its receivers are known by then.
    for &Dependency { source, receiver } in dependencies.iter().rev() {
        let receivers =
            if is_relay(receiver) { by_relay.get(&receiver).copied() } else { Some(Receivers::One(receiver)) };
        match receivers {
            None => {}
            Some(receivers) if is_relay(source) => add_receivers(&mut by_relay, source, receivers),
            Some(Receivers::Several) => {
                by_branch.extend(strands.get_start(source).map(|start| (start.time, Receivers::Several)));
            }
            Some(Receivers::One(receiver)) => {
                let ends = [source, receiver].map(|strand| Position { strand, time: u32::MAX });
                let pair @ [source, receiver] = strands.find_branches(ends).map(|start| start.time);
                let has_effect = facts.conflicting_branches.contains(&receiver) || by_branch.contains_key(&receiver);
                // A strand that contains the other one has no branch.
                if has_effect && !pair.contains(&u32::MAX) {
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

fn link_branches<'a>(pairs: impl DoubleEndedIterator<Item = &'a [u32; 2]>) -> Jobs {
    let mut jobs = Jobs::default();
    for &[source, receiver] in pairs.rev() {
        jobs.insert(source, *jobs.get(&receiver).unwrap_or(&receiver));
    }
    jobs
}

/// Returns each grouping of branches that must be serializable.
///
/// A strand that continues several others may be the last step of one job, or summarize separate jobs. Both are checked.
pub fn find_jobs(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> Vec<Jobs> {
    let mut pairs = list_sole_receivers(strands, dependencies, facts);
    let mut source_counts = FxHashMap::<u32, usize>::default();
    pairs.retain(|&[source, receiver]| {
        let can_be_stale = facts.stale_readers.contains(&source) || source_counts.contains_key(&source);
        if can_be_stale {
            *source_counts.entry(receiver).or_default() += 1;
        }
        can_be_stale
    });
    let chains = link_branches(pairs.iter().filter(|[_, receiver]| source_counts[receiver] == 1));
    // Without the summaries, which nothing continues, the jobs that join several results are still separate.
    let all = link_branches(pairs.iter());
    let inner =
        link_branches(pairs.iter().filter(|[_, receiver]| source_counts[receiver] == 1 || all.contains_key(receiver)));
    let mut groupings = vec![chains, inner, all];
    groupings.dedup_by_key(|jobs| jobs.len());
    groupings.retain(|jobs| !jobs.is_empty());
    groupings
}
