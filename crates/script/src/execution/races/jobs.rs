//! Finds the **jobs** that consist of several sibling strands, such as `check(n).then(() => sell(n))`.
//!
//! A strand **continues** the sibling whose result it receives, if no other sibling uses that result and it can be stale.
//! A result can be stale if its strand only reads a location that a sibling changes later, or continues such a strand.
//! That change **invalidates** the read. So the users of a shared result, and the functions of a queue that discard the
//! result of their predecessor, remain separate jobs.
//!
//! A **summary** follows an invalidating change by design: it waits for one, or is started after it. It continues nothing.
//! A package's delay of its start counts only if the change was also called between the source and the summary.
//! Nor does a strand that leads to no **exposed** change: one that invalidates a source, or follows a conflicting access by a
//! sibling that does. So a total of the results of complete updates joins none of them.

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
    /// Those that only read a location which a sibling changes later, with the position of the latest invalidation.
    pub invalidations: FxHashMap<u32, Position>,
    /// The ids of the strands that read such a location before its last change.
    pub reading_strands: FxHashSet<u32>,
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

/// The strands that use the result of a relay.
#[derive(Clone, Copy)]
struct RelayReceivers {
    /// The innermost strand that contains all of them.
    common_strand: u32,
    /// Whether that is one of them, like a package's function that passes its input to the strands which it starts.
    is_common_receiver: bool,
    has_descendants: bool,
}

impl RelayReceivers {
    fn from_strand(strand: u32) -> Self {
        Self { common_strand: strand, is_common_receiver: true, has_descendants: false }
    }

    fn merge(&mut self, strands: &Strands, other: Self) {
        let parts = [*self, other];
        let [common, _] = strands.find_branches(parts.map(|part| Position { strand: part.common_strand, time: 0 }));
        let is_common = |part: &Self| part.common_strand == common.strand;
        *self = Self {
            common_strand: common.strand,
            is_common_receiver: parts.iter().any(|part| is_common(part) && part.is_common_receiver),
            has_descendants: parts.iter().any(|part| !is_common(part) || part.has_descendants),
        };
    }

    /// Returns them as seen from the strand `source`.
    fn resolve(self, strands: &Strands, source: u32) -> Receivers {
        let is_one_branch = !self.has_descendants
            || (self.is_common_receiver && find_siblings(strands, [source, self.common_strand]).is_some());
        if is_one_branch { Receivers::One(self.common_strand) } else { Receivers::Several }
    }
}

/// Returns the sibling branches that contain the strands `ids`, unless one strand contains the other.
fn find_siblings(strands: &Strands, ids: [u32; 2]) -> Option<[u32; 2]> {
    let ends = ids.map(|strand| Position { strand, time: u32::MAX });
    Some(strands.find_branches(ends).map(|start| start.time)).filter(|pair| !pair.contains(&u32::MAX))
}

/// Returns the strands and relays whose result can derive from a read before a change, unlike a lookup within a stale branch.
fn find_stale_sources(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> FxHashSet<u32> {
    let mut sources = FxHashSet::default();
    facts.reading_strands.iter().for_each(|&strand| strands.insert_with_ancestors(&mut sources, strand));
    for &Dependency { source, receiver, uses_result } in dependencies {
        if uses_result && sources.contains(&source) {
            strands.insert_with_ancestors(&mut sources, receiver);
            sources.insert(receiver);
        }
    }
    sources
}

/// Returns the pairs of a branch and the only sibling that uses its result, in the order in which the results were passed.
fn list_sole_receivers(strands: &Strands, dependencies: &[Dependency], facts: &BranchFacts) -> Vec<[u32; 2]> {
    let (mut by_relay, mut by_branch, mut pairs) = (FxHashMap::default(), FxHashMap::default(), Vec::new());
    let stale_sources = find_stale_sources(strands, dependencies, facts);
    let passes_stale_value =
        |dependency: &&Dependency| dependency.uses_result && stale_sources.contains(&dependency.source);
    // A receiver passes its own result on later, so its receivers are known by then.
    for &Dependency { source, receiver, .. } in dependencies.iter().rev().filter(passes_stale_value) {
        let receivers = if is_relay(receiver) {
            by_relay.get(&receiver).copied()
        } else {
            Some(RelayReceivers::from_strand(receiver))
        };
        let Some(receivers) = receivers else { continue };
        if is_relay(source) {
            by_relay.entry(source).or_insert(receivers).merge(strands, receivers);
            continue;
        }
        match receivers.resolve(strands, source) {
            Receivers::Several => {
                by_branch.extend(strands.get_start(source).map(|start| (start.time, Receivers::Several)));
            }
            Receivers::One(receiver) => {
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
    facts.invalidating_strands.iter().for_each(|&strand| strands.insert_with_ancestors(&mut marked_strands, strand));
    // For each relay, its oldest marked source: a strand that is older than the receiver is not within it.
    let (mut by_relay, mut summaries) = (FxHashMap::<u32, u32>::default(), FxHashSet::default());
    for &Dependency { source, receiver, .. } in dependencies {
        let Some(&source) = marked_strands.get(&source).or(by_relay.get(&source)) else { continue };
        if is_relay(receiver) {
            by_relay.entry(receiver).and_modify(|oldest| *oldest = source.min(*oldest)).or_insert(source);
        } else {
            strands.insert_with_ancestors(&mut marked_strands, receiver);
            summaries.extend(find_siblings(strands, [source, receiver]).map(|[_, receiver]| receiver));
        }
    }
    summaries
}

/// Returns whether the branch `receiver` is started after the `invalidation` of `source` by design.
fn starts_after(strands: &Strands, [source, receiver]: [u32; 2], invalidation: Position) -> bool {
    let Some(start) = strands.find_start(receiver).filter(|_| receiver > invalidation.time) else { return false };
    let [_, changing_branch] = strands.find_branches([start, invalidation]);
    let ranks @ [.., [call_time, _]] = [source, changing_branch.time, receiver].map(|time| strands.get_call_rank(time));
    call_time >= invalidation.time || ranks.is_sorted()
}

/// Returns `None` if there is no job.
///
/// `find_exposed_branches` gets the sources, and returns the branches with an exposed change, or `None` beyond a limit.
pub fn find_jobs(
    strands: &Strands,
    dependencies: &[Dependency],
    facts: &BranchFacts,
    find_exposed_branches: impl FnOnce(&FxHashSet<u32>) -> Option<FxHashSet<u32>>,
) -> Option<Jobs> {
    let summaries = find_summaries(strands, dependencies, facts);
    let mut pairs = list_sole_receivers(strands, dependencies, facts);
    let mut invalidations = facts.invalidations.clone();
    pairs.retain(|&pair @ [source, receiver]| {
        let Some(&invalidation) = invalidations.get(&source) else { return false };
        let is_continuation = !summaries.contains(&receiver) && !starts_after(strands, pair, invalidation);
        if is_continuation {
            record_invalidation(&mut invalidations, receiver, invalidation);
        }
        is_continuation
    });
    (!pairs.is_empty()).then_some(())?;
    let exposed_branches = find_exposed_branches(&pairs.iter().map(|&[source, _]| source).collect())?;
    let mut jobs = Jobs::default();
    for &[source, receiver] in pairs.iter().rev() {
        if let Some(&last_branch) = jobs.get(&receiver).or(exposed_branches.get(&receiver)) {
            jobs.insert(source, last_branch);
        }
    }
    Some(jobs).filter(|jobs| !jobs.is_empty())
}

pub fn record_invalidation(invalidations: &mut FxHashMap<u32, Position>, branch: u32, position: Position) {
    let latest = invalidations.entry(branch).or_insert(position);
    if position.time > latest.time {
        *latest = position;
    }
}
