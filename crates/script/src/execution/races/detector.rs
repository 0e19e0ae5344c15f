//! Compares the accesses of one call with the serial order.

use std::mem::Discriminant;

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::{Key, ObjectId, Reference};

use super::order::{Position, Strands};
use crate::quickjs::Kind;

/// A part of persistent state.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Location {
    /// By the id of the name's atom.
    Field(ObjectId, u32),
    /// Which undeclared fields the object has.
    FieldNames(ObjectId),
    /// By the identity of an object within a field.
    Nested(usize, Member),
    /// A `Counter` or a whole collection, by the index of the attachment.
    Attachment(usize),
    Entry(usize, Key),
    /// Whether the reference is usable.
    Status(Reference),
    /// The messages of the transaction.
    Outbox,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Member {
    /// A property, or a primitive key of a `Map` or `Set` with its type.
    Atom(u32, Discriminant<Kind>),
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
    /// A read and a write that accumulate, with the amount for a `Counter`.
    Update(i64),
    /// An update of an array by one of its methods, after which the elements are in the order of execution.
    Move,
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
    /// The segment and the position of the newest access.
    segment: u32,
    position: Position,
    is_written_in_segment: bool,
    /// A read in `segment` that no write has followed.
    unclassified_read: Option<Position>,
    /// The number of locations that were accessed before this one.
    rank: u32,
    has_race: bool,
    has_accumulated: bool,
    /// Whether the code has obtained a value in an update, and may therefore have tested it.
    has_read_in_update: bool,
    has_reordered_write: bool,
    first_write: Option<Position>,
    /// The start times of the branches, as seen from `first_write`, that have written.
    writing_branches: FxHashSet<u32>,
    /// Whether one function may have written in two segments. Otherwise any order of the updates is a serial one.
    has_repeated_writer: bool,
}

impl History {
    fn end_segment(&mut self, strands: &Strands) {
        self.is_written_in_segment = false;
        if let Some(read) = self.unclassified_read.take() {
            self.add_access(strands, read, Access::Observation);
        }
    }

    /// Must be called for the first write of each segment.
    fn add_writer(&mut self, strands: &Strands, position: Position) {
        let Some(first_write) = self.first_write else { return self.first_write = Some(position) };
        let [branch, _] = strands.find_branches([position, first_write]);
        let is_separate = |write: Position| {
            write.strand != branch.strand && strands.get(write.strand).is_some_and(|strand| !strand.is_within_callback)
        };
        // A function that starts after a write may be the next step of the writer.
        self.has_repeated_writer = self.has_repeated_writer
            || !(is_separate(position) && is_separate(first_write) && branch.time < first_write.time)
            || !self.writing_branches.insert(branch.time);
    }

    fn add_access(&mut self, strands: &Strands, position: Position, access: Access) {
        let is_later = |other: Position| strands.compare(other, position).is_gt();
        match access {
            Access::QueuedRead if self.newest_write.time > position.time => {
                self.has_race |= !is_later(self.newest_write);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Read | Access::QueuedRead if self.is_written_in_segment => {
                self.has_read_in_update |= self.has_accumulated
            }
            Access::Read | Access::QueuedRead => self.unclassified_read = Some(position),
            Access::Observation => {
                self.has_race |= self.latest_write.is_some_and(is_later);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Write | Access::NumberWrite | Access::Update(_) | Access::Move => {
                let follows_read = self.unclassified_read.take().is_some();
                let accumulates = matches!(access, Access::Update(_) | Access::Move);
                let is_update = follows_read || self.is_written_in_segment || accumulates;
                if !self.is_written_in_segment {
                    self.add_writer(strands, position);
                }
                self.has_read_in_update |= follows_read;
                self.has_accumulated |= accumulates;
                self.has_race |= self.latest_observation.is_some_and(is_later);
                let earlier_count = self.replacements.partition_point(|&other| !is_later(other));
                if let Some(later_write) = strands.advance(&mut self.latest_write, position) {
                    // Two writes can change places, unless this one may depend on a value from before the other.
                    let [branch, _] = strands.find_branches([position, later_write]);
                    self.has_reordered_write = true;
                    let source = if is_update { self.latest_observation } else { self.latest_read };
                    // Such an update may have been a check, as in a change of a status from "open" to "pending".
                    let replacement = self.replacements[..earlier_count].last().filter(|_| !self.is_written_in_segment);
                    self.has_race |=
                        source.iter().chain(replacement).any(|&source| strands.compare(source, branch).is_ge());
                    // The caller has overtaken its own call. No JavaScript engine has that order, so only sums may take it.
                    let is_sum = is_update && matches!(access, Access::NumberWrite | Access::Update(_));
                    self.has_race |= later_write.strand == position.strand && !is_sum;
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
        // A callback that is the only job continues the segment, but may precede the rest of it in serial order.
        if history.segment != self.segment || strands.compare(self.position, history.position).is_lt() {
            history.end_segment(strands);
        }
        (history.segment, history.position) = (self.segment, self.position);
        history.add_access(strands, self.position, access);
        history.rank == rank
    }

    /// Classifies the last reads. Must precede the following methods.
    pub fn finish_histories(&mut self, strands: &Strands) {
        self.histories.values_mut().for_each(|history| history.end_segment(strands));
    }

    /// Returns the locations whose updates may have acted on a value that no serial execution has.
    pub fn iter_reordered_updates(&self) -> impl Iterator<Item = &Location> {
        // The second removal of an observed element writes only the length, and so does not race with the observation.
        let get_object =
            |location: &Location| if let Location::Nested(identity, _) = location { Some(*identity) } else { None };
        let observed_objects: FxHashSet<_> = (self.histories.iter())
            .filter(|(_, history)| history.latest_observation.is_some() && history.latest_write.is_some())
            .filter_map(|(location, _)| get_object(location))
            .collect();
        let needs_replay = |(location, history): &(&Location, &History)| {
            history.has_read_in_update
                && history.has_reordered_write
                && (history.has_repeated_writer
                    || get_object(location).is_some_and(|object| observed_objects.contains(&object)))
        };
        let mut histories: Vec<_> = self.histories.iter().filter(needs_replay).collect();
        histories.sort_unstable_by_key(|(_, history)| history.rank);
        histories.into_iter().map(|(location, _)| location)
    }

    /// Returns the first location that has a race.
    pub fn find_race(self) -> Option<Location> {
        let races = self.histories.into_iter().filter(|(_, history)| history.has_race);
        races.min_by_key(|(_, history)| history.rank).map(|(location, _)| location)
    }
}
