//! Decides whether the accesses of one frame are conflict serializable.
//!
//! A **branch** of a strand is one of its own positions, or a strand that it has started with all descendants. A conflict
//! is an edge between two branches of the closest strand that contains both accesses, from the one that ran first.
//! Two async calls that are not awaited at once can have either order. Every other branch is **ordered**: its edges must
//! agree with call order, and it precedes the next ordered branch of its strand. A race is an edge against that, or a cycle.
//!
//! A package can run an async generator as a job. So the steps that packages request of one generator also count as one
//! unit against those of other generators. They do not against other code: a generator always alternates with its consumer.
//!
//! A job can consist of several branches, such as `sellIf(check())`, which no cycle between branches shows. So within a
//! [phase](super::phases), a **stale read** is a race too: one branch only reads a location that another changes later. The
//! parent's own code and the calls that it awaits count as one branch. The exception is a phase whose conflicts all agree with
//! call order, unless its strand uses a package, which can delay a call.
//!
//! Conflicts are never enumerated in pairs, so the graph is linear in the number of accesses.

use std::{collections::BTreeSet, ops::Range};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::{
    order::{Position, Strands},
    phases::{Phase, Phases},
};

/// Estimates of what the search allocates for each edge, and for each access of the location that it is adding.
const EDGE_BYTES: usize = 2 * size_of::<Edge>();
const GROUPED_ACCESS_BYTES: usize = 128;
/// The number of steps of the depth-first search between two checks of the limits.
const STEPS_PER_CHECK: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Read,
    Write,
    /// A change that commutes with others of its kind: `Counter.add`, or what the write of one key does to its container.
    Addition,
}

impl Access {
    const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Addition];

    fn conflicts_with(self, other: Self) -> bool {
        self != other || self == Self::Write
    }
}

/// The accesses of one location in the order of execution, each with the phase that its strand was in.
#[derive(Default)]
pub struct History(SmallVec<[(Position, Access, Phase); 1]>);

impl History {
    /// Returns the number of bytes that it has allocated.
    pub fn add_access(&mut self, position: Position, access: Access, phase: Phase) -> usize {
        let old_capacity = self.0.capacity();
        match self.0.last_mut().filter(|(last_position, ..)| *last_position == position) {
            // Two different kinds together conflict with every kind.
            Some(last) => *last = (position, if last.1 == access { access } else { Access::Write }, phase),
            None => self.0.push((position, access, phase)),
        }
        (self.0.capacity() - old_capacity) * size_of::<(Position, Access, Phase)>()
    }

    /// Returns false without a conflict, and for the accesses of one strand in call order, which add no constraint.
    fn can_race(&self) -> bool {
        let is_in_order = |first: Position, second: Position| first.strand == second.strand && first.time < second.time;
        self.0.windows(2).any(|pair| pair[0].1.conflicts_with(pair[1].1))
            && !self.0.windows(2).all(|pair| is_in_order(pair[0].0, pair[1].0))
    }
}

/// Locations are indexes of histories.
pub enum Race {
    /// The locations are in ascending order.
    Cycle(Vec<usize>),
    StaleRead(usize),
}

/// `is_within_limits` gets the number of bytes that the search needs at present. Once it returns false, the result is `None`.
pub fn find_race(
    strands: &Strands,
    phases: &Phases,
    histories: &[History],
    is_within_limits: &dyn Fn(usize) -> bool,
) -> Option<Race> {
    let (mut graph, mut stale_reads) = (Graph::new(is_within_limits), StaleReads::default());
    for (location, history) in histories.iter().enumerate().filter(|(_, history)| history.can_race()) {
        graph.reserve_memory(history.0.len())?;
        for branches in group_branches(strands, history) {
            if !follows_call_order(&branches, |branch| branch.is_ordered) {
                return Some(Race::Cycle(vec![location]));
            }
            // The links in call order imply the edges between ordered branches.
            if !branches.iter().all(|branch| branch.is_ordered) {
                graph
                    .ordered_branches
                    .extend(branches.iter().filter(|branch| branch.is_ordered).map(|branch| branch.start));
                graph.add_conflicts(&branches, location, |start| Some(Vertex::Branch { start_time: start.time }));
            }
            graph.add_conflicts(&branches, location, |start| {
                Some(Vertex::Generator { parent_strand: start.strand, identity: strands.find_generator(start)? })
            });
            stale_reads.add_branches(strands, phases, (location, history), &branches);
        }
    }
    graph.link_ordered_branches();
    graph.find_cycle().map(Race::Cycle).or_else(|| stale_reads.find_location().map(Race::StaleRead))
}

#[derive(Default)]
struct StaleReads {
    /// The first location with a stale read in each phase.
    locations: FxHashMap<Phase, usize>,
    /// The phases that have a conflict against call order, or whose strand uses a package.
    unordered_phases: FxHashSet<Phase>,
}

impl StaleReads {
    /// `branches` is one result of [`group_branches`] for `history`.
    fn add_branches(
        &mut self,
        strands: &Strands,
        phases: &Phases,
        (location, history): (usize, &History),
        branches: &[Branch],
    ) {
        let mut members = Vec::from_iter(branches.iter().filter_map(|branch| {
            let (phase, is_parent_code) = match strands.find_id(branch.start) {
                Some(strand) => phases.get_parent_phase(strand),
                None => (history.0[branch.summary.iter().map(|(_, [_, last])| last).max()? as usize].2, true),
            };
            (phase != Phase::NONE).then_some((phase, is_parent_code, branch))
        }));
        members.sort_by_key(|&(phase, ..)| phase);
        for members in members.chunk_by(|first, second| first.0 == second.0) {
            let (phase, _, Branch { start, .. }) = members[0];
            if phases.uses_package(start.strand) || !follows_call_order(members.iter().map(|member| member.2), |_| true)
            {
                self.unordered_phases.insert(phase);
            }
            let (mut all, mut parent) = (Summary::default(), Summary::default());
            members.iter().for_each(|(.., branch)| all.merge(branch.summary));
            members.iter().filter(|member| member.1).for_each(|(.., branch)| parent.merge(branch.summary));
            let children = members.iter().filter(|member| !member.1).map(|(.., branch)| branch.summary);
            if children.chain([parent]).any(|summary| !summary.has_change() && summary.has_edge_to(all)) {
                self.locations.entry(phase).or_insert(location);
            }
        }
    }

    fn find_location(&self) -> Option<usize> {
        self.unordered_phases.iter().filter_map(|phase| self.locations.get(phase).copied()).min()
    }
}

/// For each kind of access, the indexes of the first and the last within a subset of a [`History`].
#[derive(Clone, Copy, Default)]
struct Summary([Option<[u32; 2]>; Access::ALL.len()]);

impl Summary {
    fn iter(self) -> impl Iterator<Item = (Access, [u32; 2])> {
        Access::ALL.into_iter().filter_map(move |access| Some((access, self.0[access as usize]?)))
    }

    fn has_change(self) -> bool {
        self.iter().any(|(access, _)| access != Access::Read)
    }

    fn insert(&mut self, access: Access, [first, last]: [u32; 2]) {
        let bounds = self.0[access as usize].get_or_insert([first, last]);
        *bounds = [bounds[0].min(first), bounds[1].max(last)];
    }

    fn merge(&mut self, other: Self) {
        other.iter().for_each(|(access, bounds)| self.insert(access, bounds));
    }

    /// Returns whether one of these accesses ran before a conflicting one of `other`.
    fn has_edge_to(self, other: Self) -> bool {
        self.iter().any(|(access, [first, _])| {
            other.iter().any(|(other_access, [_, last])| access.conflicts_with(other_access) && first < last)
        })
    }
}

/// The accesses of one location by one branch.
struct Branch {
    start: Position,
    is_ordered: bool,
    summary: Summary,
}

/// For each strand of which several branches are in `history`, returns those branches in call order.
fn group_branches(strands: &Strands, history: &History) -> Vec<Vec<Branch>> {
    let mut accesses: Vec<_> = history.0.iter().map(|&(position, access, _)| (position, access)).zip(0..).collect();
    accesses.sort_by(|((first, _), _), ((second, _), _)| strands.compare(*first, *second));
    let create_branch = |start, summary| Branch { start, is_ordered: !strands.is_concurrent_call(start), summary };
    let mut groups = Vec::new();
    // For ancestors of the current access, the outermost first: the branch that contains it, and those before that one.
    let mut open_groups: Vec<(Position, Vec<Branch>)> = Vec::new();
    let mut summary = Summary::default();
    for (rank, &((position, access), index)) in accesses.iter().enumerate() {
        summary.insert(access, [index; 2]);
        let next_position = accesses.get(rank + 1).map(|&((next_position, _), _)| next_position);
        if next_position == Some(position) {
            continue;
        }
        let fork = next_position.map(|next_position| strands.find_branches([position, next_position]));
        // A strand has a higher id than its ancestors.
        while let Some((start, mut branches)) =
            open_groups.pop_if(|(start, _)| fork.is_none_or(|[branch, _]| start.strand > branch.strand))
        {
            branches.push(create_branch(start, summary));
            branches.iter().for_each(|branch| summary.merge(branch.summary));
            groups.push(branches);
        }
        if let Some([start, next_start]) = fork {
            let (_, mut branches) = open_groups.pop_if(|(other, _)| *other == start).unwrap_or_default();
            branches.push(create_branch(start, std::mem::take(&mut summary)));
            open_groups.push((next_start, branches));
        }
    }
    groups
}

/// Returns whether each edge from or to a branch that `is_ordered` agrees with the order of `branches`.
fn follows_call_order<'a>(
    branches: impl IntoIterator<Item = &'a Branch>,
    is_ordered: impl Fn(&Branch) -> bool,
) -> bool {
    let (mut earlier, mut earlier_ordered) = (Summary::default(), Summary::default());
    branches.into_iter().all(|branch| {
        let has_backward_edge = branch.summary.has_edge_to(if is_ordered(branch) { earlier } else { earlier_ordered });
        earlier.merge(branch.summary);
        if is_ordered(branch) {
            earlier_ordered.merge(branch.summary);
        }
        !has_backward_edge
    })
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vertex {
    Branch {
        start_time: u32,
    },
    Generator {
        parent_strand: u32,
        identity: usize,
    },
    /// Stands for the edges from each branch of one set to each branch of another.
    Junction {
        id: u32,
    },
}

struct Edge {
    source: Vertex,
    target: Vertex,
    /// `None` for a link in call order.
    location: Option<usize>,
}

struct Graph<'a> {
    edges: Vec<Edge>,
    ordered_branches: Vec<Position>,
    is_within_limits: &'a dyn Fn(usize) -> bool,
}

impl<'a> Graph<'a> {
    fn new(is_within_limits: &'a dyn Fn(usize) -> bool) -> Self {
        Self { edges: Vec::new(), ordered_branches: Vec::new(), is_within_limits }
    }

    /// Returns `None` if time is up, or if the graph and a location with `access_count` accesses exceed the memory.
    fn reserve_memory(&self, access_count: usize) -> Option<()> {
        let graph_bytes = self.edges.len() * EDGE_BYTES + self.ordered_branches.capacity() * size_of::<Position>();
        (self.is_within_limits)(graph_bytes + access_count * GROUPED_ACCESS_BYTES).then_some(())
    }

    fn add_edge(&mut self, source: Vertex, target: Vertex, location: Option<usize>) {
        if source != target {
            self.edges.push(Edge { source, target, location });
        }
    }

    /// Adds a path for each conflict between those `branches` whose start has a vertex.
    fn add_conflicts(
        &mut self,
        branches: &[Branch],
        location: usize,
        find_vertex: impl Fn(Position) -> Option<Vertex>,
    ) {
        let mut accesses = Vec::new();
        for branch in branches {
            let Some(vertex) = find_vertex(branch.start) else { continue };
            accesses
                .extend(branch.summary.iter().flat_map(|(access, bounds)| bounds.map(|index| (index, access, vertex))));
        }
        accesses.sort_unstable();
        accesses.dedup();
        // Each access conflicts with all those of the next run, and with none of its own.
        let runs: Vec<_> = accesses.chunk_by(|(_, first, _), (_, second, _)| !first.conflicts_with(*second)).collect();
        for pair in runs.windows(2) {
            let [sources, targets] = [pair[0], pair[1]].map(|run| run.iter().map(|&(_, _, vertex)| vertex));
            // A branch in both runs would reach itself through a junction, so it takes the junction's role.
            let source_set: FxHashSet<_> = sources.clone().collect();
            let shared_branch = targets.clone().find(|target| source_set.contains(target));
            let junction = shared_branch.unwrap_or(Vertex::Junction { id: self.edges.len() as u32 });
            sources.for_each(|source| self.add_edge(source, junction, Some(location)));
            targets.for_each(|target| self.add_edge(junction, target, Some(location)));
        }
    }

    fn link_ordered_branches(&mut self) {
        let mut starts = std::mem::take(&mut self.ordered_branches);
        starts.sort_unstable_by_key(|start| (start.strand, start.time));
        for pair in starts.windows(2).filter(|pair| pair[0].strand == pair[1].strand) {
            let [source, target] = [pair[0], pair[1]].map(|start| Vertex::Branch { start_time: start.time });
            self.add_edge(source, target, None);
        }
    }

    /// Returns the locations on one cycle in ascending order, by a depth-first search.
    fn find_cycle(mut self) -> Option<Vec<usize>> {
        self.reserve_memory(0)?;
        self.edges.sort_by_key(|edge| edge.source);
        let edges = &self.edges;
        let find_edges = |vertex| {
            edges.partition_point(|edge| edge.source < vertex)..edges.partition_point(|edge| edge.source <= vertex)
        };
        // For each visited vertex, the index that it has or had in `path`.
        let mut depths = FxHashMap::default();
        // Each vertex with the indexes of the edges that remain to be followed.
        let mut path: Vec<(Vertex, Range<usize>)> = Vec::new();
        let mut roots = edges.iter().map(|edge| edge.source);
        let mut step_count = 0;
        loop {
            step_count += 1;
            if step_count % STEPS_PER_CHECK == 0 {
                self.reserve_memory(0)?;
            }
            let vertex = match path.last_mut().map(|(_, remaining)| remaining.next()) {
                None => roots.next()?,
                Some(Some(index)) => edges[index].target,
                Some(None) => {
                    path.pop();
                    continue;
                }
            };
            match depths.get(&vertex) {
                None => {
                    depths.insert(vertex, path.len());
                    path.push((vertex, find_edges(vertex)));
                }
                Some(&depth) if depth < path.len() && path[depth].0 == vertex => {
                    let cycle = path[depth..].iter().map(|(_, remaining)| &edges[remaining.start - 1]);
                    return Some(Vec::from_iter(BTreeSet::from_iter(cycle.filter_map(|edge| edge.location))));
                }
                Some(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Generator;

    /// Applies the rules to each pair of accesses. Requires times below 64.
    fn has_race_by_definition(strands: &Strands, histories: &[Vec<(Position, Access)>]) -> bool {
        let (mut successors, mut ordered_starts) = ([0u64; 64], Vec::new());
        for history in histories {
            for (index, &(first, access)) in history.iter().enumerate() {
                for &(second, other_access) in &history[index..] {
                    if first == second || !access.conflicts_with(other_access) {
                        continue;
                    }
                    let starts @ [source, target] = strands.find_branches([first, second]);
                    if source.time > target.time && !starts.iter().all(|&start| strands.is_concurrent_call(start)) {
                        return true;
                    }
                    successors[source.time as usize] |= 1 << target.time;
                    ordered_starts.extend(starts.into_iter().filter(|&start| !strands.is_concurrent_call(start)));
                }
            }
        }
        for first in &ordered_starts {
            for second in ordered_starts.iter().filter(|other| other.strand == first.strand && other.time > first.time)
            {
                successors[first.time as usize] |= 1 << second.time;
            }
        }
        for middle in 0..64 {
            let reachable = successors[middle];
            successors.iter_mut().filter(|set| **set >> middle & 1 == 1).for_each(|set| *set |= reachable);
        }
        (0..64).any(|time| successors[time] >> time & 1 == 1)
    }

    #[test]
    fn graph_agrees_with_the_comparison_of_all_pairs() {
        let generator = Generator::new([1; 16], 0);
        let draw = |count: usize| (generator.generate_fraction() * count as f64) as usize;
        let (case_count, mut race_count) = (20_000, 0);
        for case in 0..case_count {
            let (mut strands, mut strand_count, mut positions) = (Strands::default(), 1, vec![Position::default()]);
            let mut phases = Phases::default();
            for time in (1..16).step_by(2) {
                let mut position = Position { strand: (draw(strand_count) * draw(2)) as u32, time };
                if draw(3) > 0 {
                    let strand = strands.add(position, 0, draw(8) > 0);
                    // An awaited strand starts no phase, so each race is a cycle.
                    phases.start_strand(&strands, [position.strand, strand], true);
                    position = Position { strand, time: time + 1 };
                    strand_count += 1;
                }
                positions.push(position);
            }
            let draw_access = |_| (positions[draw(positions.len())], Access::ALL[draw(3)]);
            let accesses: Vec<Vec<_>> = (0..=draw(3)).map(|_| (0..=draw(5)).map(draw_access).collect()).collect();
            let mut histories = Vec::from_iter(accesses.iter().map(|_| History::default()));
            for (history, accesses) in histories.iter_mut().zip(&accesses) {
                for &(position, access) in accesses {
                    history.add_access(position, access, Phase::NONE);
                }
            }
            let expected = has_race_by_definition(&strands, &accesses);
            assert_eq!(
                find_race(&strands, &phases, &histories, &|_| true).is_some(),
                expected,
                "case={case}, accesses={accesses:?}"
            );
            race_count += usize::from(expected);
        }
        assert!((case_count / 5..case_count * 4 / 5).contains(&race_count), "race_count={race_count}");
    }
}
