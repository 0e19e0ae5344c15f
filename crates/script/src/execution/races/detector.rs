//! Compares the accesses of one call with the serial order.

use std::mem::Discriminant;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use vatline_model::{Key, ObjectId, Reference};

use super::{
    draws::Draw,
    locals::Locals,
    order::{Position, Strands},
    sums::SumState,
};
use crate::quickjs::{Budget, Context, Kind};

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
    /// All that a tried call has used before it failed.
    TriedCall,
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
    /// A read and a write that accumulate, such as an append.
    Update,
    /// An update that commutes with others of its kind, such as an addition to a `Counter`.
    Addition,
    /// An addition to a `Counter` with a bound. It commutes with those of the same sign.
    BoundedAddition {
        is_negative: bool,
    },
    /// An update of an array by one of its methods, after which the elements are in the order of execution.
    Move,
    /// A message. It precedes those of the calls that its strand has queued, as it does without strands.
    Send,
}

/// The accesses of one location. Each `latest_` position is the last in serial order.
#[derive(Default)]
struct History {
    latest_read: Option<Position>,
    /// Unlike `latest_read`, it excludes the updates that give the code no value.
    latest_value_read: Option<Position>,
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
    has_noncommuting_write: bool,
    /// Whether the first [`Access::BoundedAddition`] was negative.
    is_decreasing: Option<bool>,
    has_several_strands: bool,
    has_moved_elements: bool,
    sum_state: SumState,
    /// The first write of each segment.
    writes: SmallVec<[SegmentWrite; 1]>,
}

#[derive(Clone, Copy)]
struct SegmentWrite {
    segment: u32,
    position: Position,
}

/// Returns whether one function may have made two of `writes`, which are in the order of execution.
fn has_repeated_writer(strands: &Strands, writes: &[SegmentWrite]) -> bool {
    let [SegmentWrite { position: first_write, .. }, later_writes @ ..] = writes else { return false };
    // The start times of the branches, as seen from `first_write`, that have written.
    let mut writing_branches = FxHashSet::default();
    later_writes.iter().any(|&SegmentWrite { position, .. }| {
        let [branch, _] = strands.find_branches([position, *first_write]);
        let is_separate = |write: Position| {
            write.strand != branch.strand && strands.get(write.strand).is_some_and(|strand| !strand.is_within_callback)
        };
        // A function that starts after a write may be the next step of the writer.
        let is_sibling = is_separate(position) && is_separate(*first_write) && branch.time < first_write.time;
        !is_sibling || !writing_branches.insert(branch.time)
    })
}

impl History {
    fn end_segment(&mut self, strands: &Strands) {
        self.is_written_in_segment = false;
        if self.sum_state != SumState::Complete {
            self.sum_state = SumState::OtherUse;
        }
        if let Some(read) = self.unclassified_read.take() {
            self.add_access(strands, read, Access::Observation);
        }
    }

    /// Returns whether the order of several strands decides what one of them reads here.
    fn is_contended(&self) -> bool {
        (self.has_several_strands || self.has_reordered_write)
            && self.latest_write.is_some()
            && (self.has_read_in_update || self.latest_observation.is_some())
    }

    fn add_access(&mut self, strands: &Strands, position: Position, access: Access) {
        let is_later = |other: Position| strands.compare(other, position).is_gt();
        match access {
            Access::QueuedRead if self.newest_write.time > position.time => {
                self.has_race |= !is_later(self.newest_write);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Read | Access::QueuedRead => {
                // A segment can span the end of a strand and its parent, with another strand between them in serial order.
                if self.latest_write.is_some_and(is_later) {
                    (self.has_reordered_write, self.has_noncommuting_write) = (true, true);
                }
                strands.advance(&mut self.latest_value_read, position);
                if self.is_written_in_segment {
                    self.has_read_in_update |= self.has_accumulated;
                } else {
                    self.unclassified_read = Some(position);
                }
            }
            Access::Send => {
                let later_send = strands.advance(&mut self.latest_write, position);
                self.has_reordered_write |= later_send.is_some_and(|send| send.strand != position.strand);
                self.has_noncommuting_write = true;
            }
            Access::BoundedAddition { is_negative } => {
                self.has_noncommuting_write |= *self.is_decreasing.get_or_insert(is_negative) != is_negative;
                self.add_access(strands, position, Access::Addition);
            }
            Access::Observation => {
                self.has_race |= self.latest_write.is_some_and(is_later);
                strands.advance(&mut self.latest_observation, position);
            }
            Access::Write | Access::NumberWrite | Access::Update | Access::Addition | Access::Move => {
                let follows_read = self.unclassified_read.take().is_some();
                let accumulates = matches!(access, Access::Update | Access::Addition | Access::Move);
                let is_update = follows_read || self.is_written_in_segment || accumulates;
                if !self.is_written_in_segment {
                    self.writes.push(SegmentWrite { segment: self.segment, position });
                }
                self.has_read_in_update |= follows_read;
                self.has_accumulated |= accumulates;
                self.has_moved_elements |= matches!(access, Access::Move);
                self.has_noncommuting_write |= !matches!(access, Access::Addition);
                self.has_race |= self.latest_observation.is_some_and(is_later);
                if self.latest_value_read.is_some_and(is_later) {
                    (self.has_reordered_write, self.has_noncommuting_write) = (true, true);
                }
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
                    let is_sum = is_update && matches!(access, Access::NumberWrite | Access::Update | Access::Addition);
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
    /// In the order of execution, which is serial within each nested call. Only a replay has any.
    pub draws: Vec<(Position, Draw)>,
    /// The last in serial order of the newest operation, and of the ends of strands since it started.
    pub latest_outcome: Option<Position>,
    /// Only a replay has them.
    pub locals: Option<Locals>,
    /// Whether the newest access has completed an addition.
    has_stored_sum: bool,
    /// The last access of strand 0.
    latest_method_access: Option<Position>,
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

    /// Must be called when the running strand ends.
    pub fn end_strand(&mut self, strands: &Strands) {
        self.running_strand_count -= 1;
        strands.advance(&mut self.latest_outcome, self.position);
    }

    pub fn add_draw(&mut self, draw: Draw, budget: &Budget) {
        budget.charge_heap(size_of::<(Position, Draw)>());
        self.draws.push((self.position, draw));
    }

    /// Returns the last position, in serial order, that can have caused a failure of the running code.
    pub fn find_failure_cause(&self, strands: &Strands) -> Option<Position> {
        let causes = [
            self.latest_outcome,
            self.latest_method_access,
            Some(self.position).filter(|position| position.strand != 0),
        ];
        causes.into_iter().flatten().max_by(|&first, &second| strands.compare(first, second))
    }

    /// Returns whether `location` is new. Charges the added memory to the budget of `context`.
    pub fn add_access(&mut self, strands: &Strands, location: &Location, access: Access, context: &Context) -> bool {
        if self.position.strand == 0 {
            strands.advance(&mut self.latest_method_access, self.position);
        }
        let rank = self.histories.len() as u32;
        let history = self.histories.entry(location.clone()).or_insert_with(|| History { rank, ..History::default() });
        // A callback that is the only job continues the segment, but may precede the rest of it in serial order.
        if history.segment != self.segment || strands.compare(self.position, history.position).is_lt() {
            history.end_segment(strands);
        }
        let (is_new, old_capacity) = (history.rank == rank, history.writes.capacity());
        history.has_several_strands |= !is_new && history.position.strand != self.position.strand;
        (history.segment, history.position) = (self.segment, self.position);
        history.add_access(strands, self.position, access);
        // The write of a member is followed by an update of its object.
        let is_same_sum =
            self.has_stored_sum && matches!((location, access), (Location::Nested(_, Member::All), Access::Update));
        if !is_same_sum {
            history.sum_state = history.sum_state.add_access(access, context);
        }
        self.has_stored_sum = !is_same_sum && history.sum_state == SumState::Complete;
        let added_bytes = usize::from(is_new) * 2 * size_of::<(Location, History)>()
            + (history.writes.capacity() - old_capacity) * size_of::<SegmentWrite>();
        if added_bytes > 0 {
            context.budget().charge_heap(added_bytes);
        }
        is_new
    }

    /// Classifies the last reads. Must precede the following methods.
    pub fn finish_histories(&mut self, strands: &Strands) {
        for history in self.histories.values_mut() {
            history.end_segment(strands);
            if history.sum_state == SumState::Complete {
                (history.has_noncommuting_write, history.has_read_in_update) = (false, false);
            }
        }
    }

    /// Returns whether each function uses the contended locations in one segment, so that any order is a serial one.
    fn has_atomic_functions(&self, strands: &Strands) -> bool {
        let iter_contended = || self.histories.values().filter(|history| history.is_contended());
        let mut writes: Vec<_> = iter_contended().flat_map(|history| history.writes.iter().copied()).collect();
        writes.sort_unstable_by_key(|write| (write.segment, write.position.time));
        writes.dedup_by_key(|write| (write.segment, write.position.strand));
        iter_contended().all(|history| history.latest_observation.is_none()) && !has_repeated_writer(strands, &writes)
    }

    /// Returns whether an update may have acted on a value that it has in no order of whole functions.
    pub fn has_interleaved_updates(&self, strands: &Strands) -> bool {
        self.histories.values().any(|history| history.has_read_in_update && history.has_reordered_write)
            && !self.has_atomic_functions(strands)
    }

    /// Returns the first location whose writes ran out of serial order, and may not commute.
    pub fn find_reordered_write(&self) -> Option<&Location> {
        let histories = self.histories.iter().filter(|(_, history)| {
            history.has_reordered_write && (history.has_noncommuting_write || history.has_read_in_update)
        });
        histories.min_by_key(|(_, history)| history.rank).map(|(location, _)| location)
    }

    /// Iterates over the arrays whose elements are in another order than the serial one.
    pub fn iter_reordered_arrays(&self) -> impl Iterator<Item = &Location> {
        let arrays =
            self.histories.iter().filter(|(_, history)| history.has_reordered_write && history.has_moved_elements);
        arrays.map(|(location, _)| location)
    }

    /// Returns the first location that has a race.
    pub fn find_race(&self) -> Option<&Location> {
        let races = self.histories.iter().filter(|(_, history)| history.has_race);
        races.min_by_key(|(_, history)| history.rank).map(|(location, _)| location)
    }
}
