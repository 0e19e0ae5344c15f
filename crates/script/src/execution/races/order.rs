//! The tree of strands, and **call order**: that in which code would run if each async function were awaited where it is called.

use std::cmp::Ordering;

/// A point in the code of a strand. Strand 0 is the method of a call, and `time` counts events of the execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub strand: u32,
    pub time: u32,
}

#[derive(Clone, Copy)]
pub struct Strand {
    start: Position,
    ancestor_count: u32,
    /// A skew-binary jump pointer, so that finding an ancestor takes logarithmic time. A pool can nest thousands of strands.
    jump: u32,
    /// Identifies the frame that has started it.
    log_id: u32,
    /// False for a callback, a step of a generator, and a call that is awaited at once.
    is_concurrent_call: bool,
    /// The identity of an async generator, if this is a step that a package has requested of it.
    generator: Option<usize>,
}

/// The tree of strands, without its root.
#[derive(Default)]
pub struct Strands(Vec<Strand>);

impl Strands {
    fn get(&self, id: u32) -> Option<&Strand> {
        self.0.get((id as usize).checked_sub(1)?)
    }

    pub fn get_log_id(&self, id: u32) -> Option<u32> {
        self.get(id).map(|strand| strand.log_id)
    }

    /// Returns the position at which the strand `id` has been started, unless it is the root.
    pub fn get_start(&self, id: u32) -> Option<Position> {
        self.get(id).map(|strand| strand.start)
    }

    /// Returns the id of the strand that starts at `position`.
    pub fn find_id(&self, position: Position) -> Option<u32> {
        Some(self.0.binary_search_by_key(&position.time, |strand| strand.start.time).ok()? as u32 + 1)
    }

    /// Returns whether an async call that is not awaited at once starts at `position`.
    pub fn is_concurrent_call(&self, position: Position) -> bool {
        self.find_by_start(position).is_some_and(|strand| strand.is_concurrent_call)
    }

    /// Returns the [`Strand::generator`] of the strand that starts at `position`.
    pub fn find_generator(&self, position: Position) -> Option<usize> {
        self.find_by_start(position)?.generator
    }

    pub fn set_generator(&mut self, id: u32, generator: Option<usize>) {
        self.0[id as usize - 1].generator = generator;
    }

    fn find_by_start(&self, position: Position) -> Option<&Strand> {
        self.get(self.find_id(position)?)
    }

    fn count_ancestors(&self, id: u32) -> u32 {
        self.get(id).map_or(0, |strand| strand.ancestor_count)
    }

    fn get_jump(&self, id: u32) -> u32 {
        self.get(id).map_or(0, |strand| strand.jump)
    }

    /// Returns the id of a new strand. `start` is later than all other starts, and no other position has its time.
    pub fn add(&mut self, start: Position, log_id: u32, is_concurrent_call: bool) -> u32 {
        let parent_jump = self.get_jump(start.strand);
        let measure_jump = |id| self.count_ancestors(id) - self.count_ancestors(self.get_jump(id));
        let jump = if measure_jump(start.strand) == measure_jump(parent_jump) {
            self.get_jump(parent_jump)
        } else {
            start.strand
        };
        self.0.push(Strand {
            start,
            ancestor_count: self.count_ancestors(start.strand) + 1,
            jump,
            log_id,
            is_concurrent_call,
            generator: None,
        });
        self.0.len() as u32
    }

    /// Replaces each position with the start of its branch in the closest strand that contains both.
    pub fn find_branches(&self, mut positions: [Position; 2]) -> [Position; 2] {
        while positions[0].strand != positions[1].strand {
            let depths = positions.map(|position| self.count_ancestors(position.strand));
            let jumps = positions.map(|position| self.get_jump(position.strand));
            let deeper = usize::from(depths[1] > depths[0]);
            // No jump reaches the common ancestor, so the last step of each branch sets its time.
            if self.count_ancestors(jumps[deeper]) > depths[1 - deeper] {
                positions[deeper].strand = jumps[deeper];
            } else if depths[0] == depths[1] && jumps[0] != jumps[1] {
                [positions[0].strand, positions[1].strand] = jumps;
            } else {
                positions[deeper] = self.0[positions[deeper].strand as usize - 1].start;
            }
        }
        positions
    }

    /// Compares in call order. The start of a strand is equal to each position in it.
    pub fn compare(&self, first: Position, second: Position) -> Ordering {
        let [first, second] = self.find_branches([first, second]);
        first.time.cmp(&second.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branches_are_the_first_ancestors_in_one_strand() {
        let (mut strands, mut paths) = (Strands::default(), vec![Vec::new()]);
        for id in 1..120u32 {
            let start = Position { strand: id.saturating_sub(if id % 37 == 0 { 1 } else { 3 }), time: id };
            strands.add(start, 0, false);
            paths.push([&[start], &paths[start.strand as usize][..]].concat());
        }
        for (path, strand) in paths.iter_mut().zip(0..) {
            path.insert(0, Position { strand, time: 1000 });
        }
        for (first, second) in paths.iter().flat_map(|first| paths.iter().map(move |second| (first, second))) {
            let expected = first
                .iter()
                .find_map(|&branch| Some([branch, *second.iter().find(|other| other.strand == branch.strand)?]));
            assert_eq!(Some(strands.find_branches([first[0], second[0]])), expected);
        }
    }
}
