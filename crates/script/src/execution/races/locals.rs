//! Summarizes which writes of local state the strands of a replay have seen.
//!
//! Local state is the captured variables, and the objects that are in no field. Worker pools race on it on purpose, so a race
//! is no failure. But if another schedule gives an observation other writes, the program means something else under it.
//!
//! A **guard** of a write is an instruction at which the writer has tested the location, such as the lookup in a cache or the
//! comparison with a maximum. A strand that sees the write there makes the same conditional update, which is no observation.

use std::num::{NonZeroU8, Wrapping};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{
    effects::compute_hash,
    order::{Position, Strands},
};
use crate::{
    execution::Runner,
    quickjs::{Context, Instruction, LocalEvent},
};

/// The member that stands for a variable, or for all of an object.
const ALL_MEMBERS: usize = 0;
/// An object with more written members counts as one location.
const MAX_MEMBER_COUNT: usize = 1 << 16;
const MAX_READ_COUNT: usize = 16;

/// Identifies some accesses of an execution.
#[derive(Clone, Copy, Default)]
struct Digest {
    /// Whether one may have run out of serial order.
    has_race: bool,
    hash: Wrapping<u64>,
}

impl Digest {
    /// Without a race, a difference is due to the order of persistent writes.
    fn matches(self, other: Self) -> bool {
        self.hash == other.hash || !self.has_race && !other.has_race
    }

    fn merge(self, other: Self) -> Self {
        Self { has_race: self.has_race || other.has_race, hash: self.hash + other.hash }
    }
}

/// Describes the use of the local locations that several strands share. It omits which strand has made an access, since the
/// workers of a pool exchange their roles.
#[derive(Clone, Copy, Default)]
pub struct Observations {
    /// The number of writes before each observation.
    reads: Digest,
    /// The same for the **inputs**: the locations that one strand writes, or that strands other than their observers assign.
    inputs: Digest,
    /// The order in which different instructions have written a location, such as a `push` and a `pop`.
    writes: Digest,
    /// Whether any access of a variable or an object may have changed places with a write of it, also within a package.
    pub has_race: bool,
    /// Whether the application has such a race that no digest shows: a read at a guard, or two assignments.
    pub has_hidden_race: bool,
}

impl Observations {
    pub fn matches(&self, other: &Self) -> bool {
        self.reads.matches(other.reads) && self.writes.matches(other.writes)
    }

    /// Returns whether updates have changed places, and nothing else has.
    pub fn differs_only_in_updates(&self, other: &Self) -> bool {
        let both = self.merge(*other);
        both.writes.has_race && !both.has_hidden_race && self.matches(other)
    }

    pub fn has_same_inputs(&self, other: &Self) -> bool {
        self.inputs.matches(other.inputs)
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            reads: self.reads.merge(other.reads),
            inputs: self.inputs.merge(other.inputs),
            writes: self.writes.merge(other.writes),
            has_race: self.has_race || other.has_race,
            has_hidden_race: self.has_hidden_race || other.has_hidden_race,
        }
    }
}

/// The accesses of one location, from its first write on.
#[derive(Default)]
struct History {
    write_count: u32,
    /// The last in serial order.
    latest_write: Option<Position>,
    latest_observation: Option<Position>,
    /// Whether the newest write was no update. Each read of it is an observation.
    is_assigned: bool,
    is_deleted: bool,
    /// That of the first write in the newest segment that has one.
    write_instruction: Option<Instruction>,
    /// Those of that write.
    guards: SmallVec<[Instruction; 2]>,
    /// The observations of the newest write.
    current_read_count: u64,
    segment: u32,
    is_read_in_segment: bool,
    is_written_in_segment: bool,
    /// A read in `segment` that no write has followed.
    unclassified_read: Option<Position>,
    is_library_read: bool,
    is_guard_read: bool,
    /// Whether an observation may precede the first write. In a cache, none does.
    has_initial_observation: bool,
    /// The observations of an input that have seen a later write.
    overtaken_read_count: u64,
    writers: SmallVec<[u32; 4]>,
    observers: SmallVec<[u32; 4]>,
    observations: Observations,
}

fn add_strand(strands: &mut SmallVec<[u32; 4]>, position: Position) {
    if strands.last() != Some(&position.strand) {
        strands.push(position.strand);
    }
}

impl History {
    /// `creation` is the position at which the owner of the location was created.
    fn classify_read(&mut self, strands: &Strands, creation: Position) {
        let Some((read, write)) = self.unclassified_read.take().zip(self.latest_write) else { return };
        if self.is_guard_read {
            self.observations.has_hidden_race = true;
            return;
        }
        let [read_branch, write_branch] = strands.find_branches([read, write]);
        let is_write_later = write_branch.time > read_branch.time;
        self.observations.reads.has_race |= is_write_later;
        self.current_read_count += 1;
        // No input is what a strand learns about its descendants, or finds in a queue's node that a later strand has created.
        let is_from_descendant = read_branch == read && !is_write_later;
        if !is_from_descendant && !self.is_library_read && strands.compare(creation, read).is_le() {
            self.observations.inputs.has_race |= is_write_later;
            self.observations.inputs.hash += compute_hash((self.write_count, self.write_instruction));
            self.overtaken_read_count += u64::from(is_write_later && !self.is_cache_entry());
        }
        strands.advance(&mut self.latest_observation, read);
        add_strand(&mut self.observers, read);
    }

    /// Adds the observations of the newest write, which `write_number` identifies, to the digest.
    fn flush_reads(&mut self, write_number: u32) {
        self.observations.reads.hash +=
            Wrapping(std::mem::take(&mut self.current_read_count)) * compute_hash(write_number);
    }

    /// Returns whether `read` is at a guard, or its strand has been at a guard of the only write.
    fn has_passed_guard(&self, read: &LocalAccess) -> bool {
        let is_guard = |instruction| self.guards.contains(&instruction);
        !self.guards.is_empty()
            && (read.instruction.is_some_and(is_guard)
                || self.write_count == 1 && read.iter_earlier_tests(self.is_cache_entry()).any(is_guard))
    }

    /// Returns whether the newest write followed its guard after an `await`.
    fn is_cache_entry(&self) -> bool {
        self.is_assigned && !self.guards.is_empty()
    }

    fn add_access(&mut self, access: &LocalAccess, event: LocalEvent, creation: Position) {
        let &LocalAccess { context, strands, position, segment, instruction, .. } = access;
        if std::mem::replace(&mut self.segment, segment) != segment {
            self.classify_read(strands, creation);
            (self.is_read_in_segment, self.is_written_in_segment) = (false, false);
        }
        if event == LocalEvent::Read {
            if !std::mem::replace(&mut self.is_read_in_segment, true) && !self.is_written_in_segment {
                self.unclassified_read = Some(position);
                self.is_library_read = context.is_library_job();
                self.is_guard_read = self.has_passed_guard(access);
            }
            return;
        }
        if self.is_assigned {
            self.classify_read(strands, creation);
        }
        if !std::mem::replace(&mut self.is_written_in_segment, true) {
            self.is_assigned = event == LocalEvent::Write && !self.is_read_in_segment;
            self.guards = access.iter_earlier_tests(false).collect();
            if self.is_cache_entry() {
                // Another strand can look up this key where this one has looked up another.
                self.guards = access.iter_earlier_tests(true).collect();
            }
            let previous = std::mem::replace(&mut self.write_instruction, instruction);
            // The strands that have missed one entry of a cache make one write together.
            let is_duplicate =
                self.is_cache_entry() && previous == instruction && self.writers.last() != Some(&position.strand);
            if !is_duplicate {
                self.flush_reads(self.write_count);
                self.write_count = if self.is_deleted { 1 } else { self.write_count + 1 };
            }
            if self.write_count > 1 && previous != self.write_instruction {
                self.observations.writes.hash += compute_hash((self.write_count, self.write_instruction));
            }
        }
        self.is_deleted = event == LocalEvent::Deletion;
        self.unclassified_read = None;
        if let Some(read) = self.latest_observation {
            let [read_branch, write_branch] = strands.find_branches([read, position]);
            self.observations.reads.has_race |= read_branch.time > write_branch.time;
            self.observations.inputs.has_race |= read_branch.time > write_branch.time && read_branch != read;
        }
        let is_overtaken = strands.advance(&mut self.latest_write, position).is_some();
        self.observations.writes.has_race |= is_overtaken;
        self.observations.has_hidden_race |= is_overtaken && self.is_assigned;
        add_strand(&mut self.writers, position);
    }

    fn into_observations(mut self) -> Observations {
        // The number of conditional updates depends on the schedule.
        self.flush_reads(if self.guards.is_empty() { self.write_count } else { u32::MAX });
        self.writers.sort_unstable();
        if self.writers.iter().chain(&self.observers).all(|strand| Some(strand) == self.writers.first()) {
            (self.observations.reads.hash, self.observations.writes.hash) = Default::default();
        }
        let has_writing_observer = self.observers.iter().any(|strand| self.writers.binary_search(strand).is_ok());
        if self.writers.first() != self.writers.last() && (has_writing_observer || !self.is_assigned) {
            self.observations.inputs = Digest::default();
        }
        self.observations
    }
}

/// The address and the generation of an owner, and a member of it.
type LocalLocation = ((usize, u32), usize);
/// For each strand, the location that each instruction has tested last.
type LatestTests = FxHashMap<u32, FxHashMap<Instruction, LocalLocation>>;

/// An access of the running code.
struct LocalAccess<'a> {
    context: &'a Context,
    strands: &'a Strands,
    position: Position,
    segment: u32,
    instruction: Option<Instruction>,
    location: LocalLocation,
    latest_tests: &'a LatestTests,
}

impl LocalAccess<'_> {
    /// Iterates over the instructions at which the running strand has tested the location, or any member of its owner.
    fn iter_earlier_tests(&self, includes_other_members: bool) -> impl Iterator<Item = Instruction> {
        let (owner, member) = (self.location.0, if includes_other_members { ALL_MEMBERS } else { self.location.1 });
        let readers = [Some(self.position.strand), self.strands.find_callback_parent(self.position.strand)];
        let reads = readers.into_iter().filter_map(|strand| self.latest_tests.get(&strand?)).flatten();
        reads
            .filter(move |(_, read)| read.0 == owner && [read.1, ALL_MEMBERS].contains(&member))
            .map(|(&instruction, _)| instruction)
    }
}

/// The reads of a member before its first write.
struct InitialRead {
    member: usize,
    first_segment: u32,
    last_segment: u32,
}

/// A variable or an object.
#[derive(Default)]
struct Owner {
    /// Distinguishes the owners that have had one address.
    generation: u32,
    creation: Position,
    /// Of any member. It stands for the reads of a member before its first write.
    latest_read: Option<Position>,
    latest_write: Option<Position>,
    /// The [opcode](Context::get_commutative_opcode) of the newest access.
    commutative_opcode: Option<NonZeroU8>,
    /// The last access in serial order, of those that do not commute with the newest.
    latest_conflict: Option<Position>,
    has_race: bool,
    /// Those of the members without a history. Once it has [`MAX_READ_COUNT`] of them, any member counts as read.
    initial_reads: SmallVec<[InitialRead; 2]>,
    /// Whether [`ALL_MEMBERS`] stands for each member.
    is_merged: bool,
    histories: FxHashMap<usize, History>,
}

impl Owner {
    fn add_access(&mut self, access: &LocalAccess, member: usize, event: LocalEvent) {
        let member = if self.is_merged { ALL_MEMBERS } else { member };
        let is_later = |other: Position| access.strands.compare(other, access.position).is_gt();
        let opcode = access.context.get_commutative_opcode();
        if std::mem::replace(&mut self.commutative_opcode, opcode) != opcode {
            for position in [self.latest_read, self.latest_write].into_iter().flatten() {
                access.strands.advance(&mut self.latest_conflict, position);
            }
        }
        let conflicts = match opcode {
            Some(_) => [self.latest_conflict, None],
            None => [self.latest_write, self.latest_read.filter(|_| event != LocalEvent::Read)],
        };
        self.has_race = self.has_race || conflicts.into_iter().flatten().any(is_later);
        if event == LocalEvent::Read {
            access.strands.advance(&mut self.latest_read, access.position);
            if let Some(history) = self.histories.get_mut(&member) {
                history.add_access(access, event, self.creation);
            } else if self.initial_reads.len() < MAX_READ_COUNT {
                match self.initial_reads.iter_mut().find(|read| read.member == member) {
                    Some(read) => read.last_segment = access.segment,
                    None => self.initial_reads.push(InitialRead {
                        member,
                        first_segment: access.segment,
                        last_segment: access.segment,
                    }),
                }
            }
            return;
        }
        access.strands.advance(&mut self.latest_write, access.position);
        let is_repeated = self
            .histories
            .get(&ALL_MEMBERS)
            .is_some_and(|all| all.segment == access.segment && all.is_written_in_segment);
        // The bookkeeping of a scheduler such as `p-map` differs under each schedule.
        if !is_repeated && access.context.is_library_job() {
            return;
        }
        if !self.is_merged && (member == ALL_MEMBERS || self.histories.len() > MAX_MEMBER_COUNT) {
            self.is_merged = true;
            self.histories.entry(ALL_MEMBERS).and_modify(|history| history.latest_observation = self.latest_read);
        }
        let update_of_all = (member != ALL_MEMBERS).then_some((ALL_MEMBERS, LocalEvent::Update));
        for (member, event) in update_of_all.into_iter().chain([(member, event)]) {
            let history = self.histories.entry(member).or_insert_with(|| {
                let is_full = self.initial_reads.len() == MAX_READ_COUNT;
                let is_related = |read: &&InitialRead| [member, ALL_MEMBERS].contains(&read.member) || self.is_merged;
                let iter_reads = || self.initial_reads.iter().filter(is_related);
                let has_initial_observation = is_full || iter_reads().any(|read| read.first_segment != access.segment);
                let is_read_in_segment = is_full || iter_reads().any(|read| read.last_segment == access.segment);
                self.initial_reads.retain(|read| is_full || read.member != member);
                let latest_observation = self.latest_read.filter(|_| has_initial_observation);
                History {
                    latest_observation,
                    has_initial_observation,
                    is_read_in_segment,
                    segment: access.segment,
                    ..History::default()
                }
            });
            history.add_access(access, event, self.creation);
            if event == LocalEvent::Update && !self.is_merged {
                // The write of a member updates its object and a length, but takes no value from them.
                history.observations.writes = Digest::default();
            }
        }
    }

    fn into_observations(mut self, strands: &Strands) -> Observations {
        let has_initial_observation = self.histories.values().any(|history| history.has_initial_observation);
        for history in self.histories.values_mut() {
            history.classify_read(strands, self.creation);
            if has_initial_observation {
                // Two strands can exchange the old value and the new one.
                history.observations.inputs.hash += history.overtaken_read_count;
            }
        }
        let observations = self.histories.into_values().map(History::into_observations);
        let observations = observations.fold(Observations::default(), Observations::merge);
        let has_hidden_race = self.has_race && observations.has_hidden_race;
        Observations { has_race: self.has_race, has_hidden_race, ..observations }
    }
}

/// The local state of one call, from its first strand on.
#[derive(Default)]
pub struct Locals {
    /// By address. An entry is replaced when its address is reused.
    owners: FxHashMap<usize, Owner>,
    /// Those of the replaced entries.
    observations: Observations,
    /// Unlike the detector's, it ends at each event of a strand, so that it is the same code under each schedule.
    pub segment: u32,
    is_test_by_instruction: FxHashMap<Instruction, bool>,
    latest_tests: LatestTests,
    test_capacity: usize,
    history_count: usize,
    charged_bytes: usize,
}

impl Locals {
    /// Returns the number of added bytes.
    fn add_event(
        &mut self,
        context: &Context,
        strands: &Strands,
        position: Position,
        (address, member): (usize, usize),
        event: LocalEvent,
    ) -> usize {
        if event == LocalEvent::UntracedWrite {
            self.observations.has_race = true;
            return 0;
        }
        let owner = self.owners.entry(address).or_default();
        let old_history_count = owner.histories.capacity();
        if event == LocalEvent::Creation {
            let generation = owner.generation.wrapping_add(1);
            let replaced = std::mem::replace(owner, Owner { creation: position, generation, ..Owner::default() });
            self.observations = self.observations.merge(replaced.into_observations(strands));
        } else if owner.creation != position {
            let (segment, instruction, latest_tests) =
                (self.segment, context.get_latest_instruction(), &self.latest_tests);
            let location = ((address, owner.generation), member);
            let access = LocalAccess { context, strands, position, segment, instruction, location, latest_tests };
            owner.add_access(&access, member, event);
            if let (LocalEvent::Read, Some(instruction)) = (event, instruction)
                && *self.is_test_by_instruction.entry(instruction).or_insert_with(|| context.may_test_result())
            {
                let reads = self.latest_tests.entry(position.strand).or_default();
                self.test_capacity -= reads.capacity();
                reads.insert(instruction, location);
                self.test_capacity += reads.capacity();
            }
        }
        self.history_count = self.history_count + owner.histories.capacity() - old_history_count;
        let byte_count = self.owners.capacity() * size_of::<Owner>()
            + self.history_count * size_of::<History>()
            + self.test_capacity * size_of::<(Instruction, LocalLocation)>();
        let added_bytes = byte_count.saturating_sub(self.charged_bytes);
        self.charged_bytes += added_bytes;
        added_bytes
    }

    pub fn into_observations(self, strands: &Strands) -> Observations {
        let observations = self.owners.into_values().map(|owner| owner.into_observations(strands));
        observations.fold(self.observations, Observations::merge)
    }
}

impl Runner<'_> {
    pub(in crate::execution) fn record_local_event(&self, address: usize, member: usize, event: LocalEvent) {
        let mut state = self.races.state.borrow_mut();
        let Some(state) = state.as_deref_mut() else { return };
        for detector in &mut state.detectors {
            let Some(locals) = &mut detector.locals else { continue };
            let added_bytes =
                locals.add_event(self.context, &state.strands, detector.position, (address, member), event);
            if added_bytes > 0 {
                self.context.budget().charge_heap(added_bytes);
            }
        }
    }
}
