//! Compares the accesses of one call with the serial order.

use rustc_hash::FxHashMap;
use vatline_model::{Key, ObjectId, Reference};

use super::order::{Position, Strands};

/// A part of persistent state.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Location {
    /// By the id of the name's atom.
    Field(ObjectId, u32),
    /// By the identity of an object within a field.
    Nested(usize, Member),
    /// A `Counter` or a whole collection, by the index of the attachment.
    Attachment(usize),
    Entry(usize, Key),
    /// Whether the reference is usable.
    Status(Reference),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Member {
    /// A property, or a primitive key of a `Map` or `Set`.
    Atom(u32),
    /// The identity of a key.
    Object(usize),
    All,
}

#[derive(Clone, Copy)]
pub enum Access {
    /// An observation, unless the segment also writes the location.
    Read,
    /// A read that misses the writes since it was submitted.
    QueuedRead,
    Observation,
    Write,
    /// A write of a number that the code has computed, and that may therefore accumulate, unlike an enum member.
    NumberWrite,
    /// A read and a write that accumulate.
    Update,
}

/// The accesses of one location. Each `latest_` position is the last in serial order.
#[derive(Default)]
pub struct History {
    latest_read: Option<Position>,
    latest_observation: Option<Position>,
    latest_write: Option<Position>,
    /// The updates that wrote something other than a computed number, in serial order.
    replacements: Vec<Position>,
    /// The write that was submitted last. One within a call counts as submitted with that call.
    newest_write: Position,
    /// The segment of the newest access.
    segment: u32,
    is_written_in_segment: bool,
    /// A read in `segment` that no write has followed.
    unclassified_read: Option<Position>,
    /// The number of locations that were accessed before this one.
    rank: u32,
    has_race: bool,
}

impl History {
    fn enter_segment(&mut self, strands: &Strands, segment: u32) {
        if self.segment != segment {
            (self.segment, self.is_written_in_segment) = (segment, false);
            if let Some(read) = self.unclassified_read.take() {
                self.add_access(strands, read, Access::Observation);
            }
        }
    }

    fn add_access(&mut self, strands: &Strands, position: Position, access: Access) {
        let is_later = |other: Position| strands.compare(other, position).is_gt();
        match access {
            Access::QueuedRead if self.newest_write.time > position.time => {
                self.has_race |= !is_later(self.newest_write);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Read | Access::QueuedRead if self.is_written_in_segment => {}
            Access::Read | Access::QueuedRead => self.unclassified_read = Some(position),
            Access::Observation => {
                self.has_race |= self.latest_write.is_some_and(is_later);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Write | Access::NumberWrite | Access::Update => {
                let is_update = self.unclassified_read.take().is_some()
                    || self.is_written_in_segment
                    || matches!(access, Access::Update);
                self.has_race |= self.latest_observation.is_some_and(is_later);
                let earlier_count = self.replacements.partition_point(|&other| !is_later(other));
                if let Some(later_write) = strands.advance(&mut self.latest_write, position) {
                    // Two writes can change places, unless this one may depend on a value from before the other.
                    let [branch, _] = strands.find_branches([position, later_write]);
                    let source = if is_update { self.latest_observation } else { self.latest_read };
                    // Such an update may have been a check, as in a change of a status from "open" to "pending".
                    let replacement = self.replacements[..earlier_count].last().filter(|_| !self.is_written_in_segment);
                    self.has_race |=
                        source.iter().chain(replacement).any(|&source| strands.compare(source, branch).is_ge());
                }
                if is_update && matches!(access, Access::Write) && !self.is_written_in_segment {
                    self.replacements.insert(earlier_count, position);
                }
                self.newest_write = std::cmp::max_by_key(self.newest_write, position, |write| write.time);
                self.is_written_in_segment = true;
            }
        }
        if !matches!(access, Access::Write | Access::NumberWrite) {
            strands.advance(&mut self.latest_read, position);
        }
    }
}

#[derive(Default)]
pub struct Detector {
    pub frame_depth: u32,
    /// Of the running code. Within a nested call, it is where that call was made.
    pub position: Position,
    pub running_strand_count: usize,
    /// The object of the frame, from an access that overtakes one of its queued calls until all of them have ended.
    pub overtaking_object: Option<ObjectId>,
    /// Whether the next job may belong to other code than the current segment.
    pub has_competing_job: bool,
    segment: u32,
    histories: FxHashMap<Location, History>,
}

impl Detector {
    pub fn new(frame_depth: u32, has_competing_job: bool) -> Self {
        Self { frame_depth, has_competing_job, ..Self::default() }
    }

    pub fn is_recording(&self) -> bool {
        self.has_running_strand() || self.overtaking_object.is_some()
    }

    pub fn has_running_strand(&self) -> bool {
        self.running_strand_count > 0 || self.position.strand != 0
    }

    pub fn end_segment(&mut self) {
        self.segment += 1;
    }

    /// Returns whether `location` is new.
    pub fn add_access(&mut self, strands: &Strands, location: &Location, access: Access) -> bool {
        let rank = self.histories.len() as u32;
        let history = self.histories.entry(location.clone()).or_insert_with(|| History { rank, ..History::default() });
        history.enter_segment(strands, self.segment);
        history.add_access(strands, self.position, access);
        history.rank == rank
    }

    /// Returns the first location that has a race.
    pub fn find_race(mut self, strands: &Strands) -> Option<Location> {
        self.histories.values_mut().for_each(|history| history.enter_segment(strands, self.segment + 1));
        let races = self.histories.into_iter().filter(|(_, history)| history.has_race);
        races.min_by_key(|(_, history)| history.rank).map(|(location, _)| location)
    }
}
