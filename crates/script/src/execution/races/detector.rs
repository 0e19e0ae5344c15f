//! Follows the strands of one execution, and records their accesses for each frame that may have a race.

use std::cell::{Cell, RefCell};

use rustc_hash::FxHashMap;
use vatline_model::ObjectId;

use super::{
    aliases::{Aliases, FieldCopy, FieldId},
    bounds::{COUNTER_CHANGE_BYTES, CounterChange, find_violated_counters},
    conflicts::{Access, History, Race, find_race},
    location::{Location, Member},
    order::{Position, Strand, Strands},
    phases::{PHASE_BYTES, Phase, Phases},
};
use crate::{
    execution::{Tables, scheduler::Frame},
    quickjs::{Atom, Context, OwnedAtom, StrandEvent, Value},
};

pub struct RaceDetector<'a> {
    context: &'a Context,
    tables: &'a Tables,
    /// Whether the running code has made a call that has not started.
    has_queued_call: Cell<bool>,
    /// Whether a log needs the accesses of the running code.
    is_recording: Cell<bool>,
    /// The identity of an async function that the host is about to call and wait for.
    awaited_function: Cell<Option<usize>>,
    /// `None` until a frame gets a log. From then on, the objects in fields are watched.
    state: RefCell<Option<Box<State>>>,
}

/// The result of checking one frame. The locations are those of one race.
pub enum Verdict {
    Serializable,
    Cycle(Vec<Location>),
    StaleRead(Vec<Location>),
    ViolatedBounds(Vec<Location>),
}

#[derive(Default)]
struct State {
    strands: Strands,
    time: u32,
    counter_change_count: u32,
    aliases: Aliases,
    /// One for each frame that has started a strand or overtaken an operation, the innermost last.
    logs: Vec<FrameLog>,
    /// Prevents the reuse of the identities and atoms in locations.
    retained_keys: Vec<(Value, Option<OwnedAtom>)>,
}

/// The accesses of one frame, including those of the calls that it makes.
#[derive(Default)]
struct FrameLog {
    id: u32,
    frame_depth: u32,
    /// Of the running code. Within an operation, it is where that was submitted.
    position: Position,
    running_strand_count: usize,
    /// The object of the frame, from an access that overtakes one of its operations until all of them have ended.
    overtaking_object: Option<ObjectId>,
    history_indexes: FxHashMap<Location, usize>,
    histories: Vec<History>,
    phases: Phases,
    /// Those of bounded counters that have not been undone, from the first one beside a running strand.
    counter_changes: Vec<CounterChange>,
}

impl FrameLog {
    fn has_running_strand(&self) -> bool {
        self.running_strand_count > 0 || self.position.strand != 0
    }

    fn has_concurrency(&self) -> bool {
        self.has_running_strand() || self.phases.get_current_phase(0) != Phase::NONE
    }

    /// Returns whether `location` is new. Charges the added memory to the budget of `context`.
    fn add_access(&mut self, location: &Location, access: Access, context: &Context) -> bool {
        let index = *self.history_indexes.entry(location.clone()).or_insert(self.histories.len());
        let is_new = index == self.histories.len();
        self.histories.extend(is_new.then(History::default));
        let phase = self.phases.get_current_phase(self.position.strand);
        let added_bytes = self.histories[index].add_access(self.position, access, phase)
            + usize::from(is_new) * 2 * size_of::<(Location, usize, History)>();
        if added_bytes > 0 {
            context.budget().charge_heap(added_bytes);
        }
        is_new
    }
}

impl State {
    fn get_log(&mut self) -> &mut FrameLog {
        self.logs.last_mut().expect("the current frame has a log")
    }

    fn update_phases(&mut self, update: impl FnOnce(&mut Phases, &Strands)) {
        update(&mut self.logs.last_mut().expect("the current frame has a log").phases, &self.strands);
    }

    /// Moves the innermost log to a new position in `strand`, and returns it. A job that a nested call runs for its caller
    /// is part of that nested call, so the strands of other frames count as strand 0.
    fn enter_strand(&mut self, strand: u32) -> Position {
        self.time += 1;
        let is_local = self.strands.get_log_id(strand) == Some(self.get_log().id);
        let position = Position { strand: if is_local { strand } else { 0 }, time: self.time };
        self.get_log().position = position;
        position
    }

    /// Returns a position in `strand` between the code that has run and the code that follows.
    fn reserve_position(&mut self, strand: u32) -> Position {
        let position = self.enter_strand(strand);
        self.enter_strand(strand);
        position
    }
}

/// Returns the depth of the outermost frame whose log gets the accesses of `frame`.
fn get_min_log_depth(frame: &Frame) -> u32 {
    // An upgrade precedes each use of its object, whichever strand causes it.
    let upgrade = frame.iter_stack().take_while(|frame| frame.is_within_upgrade).find(|frame| frame.is_upgrade());
    upgrade.map_or(0, |frame| frame.depth)
}

/// Each `frame` parameter is the current frame, unless stated otherwise.
impl<'a> RaceDetector<'a> {
    pub fn new(context: &'a Context, tables: &'a Tables) -> Self {
        Self {
            context,
            tables,
            has_queued_call: Cell::new(false),
            is_recording: Cell::new(false),
            awaited_function: Cell::new(None),
            state: RefCell::new(None),
        }
    }

    /// Runs `action` if `frame` has a log.
    #[inline]
    fn with_log<T>(&self, frame: &Frame, action: impl FnOnce(&mut State) -> T) -> Option<T> {
        let mut state = self.state.borrow_mut();
        let state =
            state.as_mut().filter(|state| state.logs.last().is_some_and(|log| log.frame_depth == frame.depth))?;
        let result = action(state);
        self.update_recording(state);
        Some(result)
    }

    /// Gives `frame` a log if it has none, and runs `action`. Does nothing in a frame that is not checked.
    fn with_new_log<T>(&self, frame: &Frame, action: impl FnOnce(&mut State) -> T) -> Option<T> {
        if frame.is_checked_for_races {
            let mut state = self.state.borrow_mut();
            let state = state.get_or_insert_with(|| {
                for instance in self.tables.instances.borrow().iter() {
                    instance.list_touched_fields().iter().flat_map(|(_, value)| value).for_each(Value::watch);
                }
                Box::default()
            });
            if state.logs.last().is_none_or(|log| log.frame_depth != frame.depth) {
                state.logs.push(FrameLog { id: state.time, frame_depth: frame.depth, ..FrameLog::default() });
                // The operations that are already queued have time 0.
                state.enter_strand(0);
            }
        }
        self.with_log(frame, action)
    }

    fn update_recording(&self, state: &State) {
        let is_recording = state.logs.iter().any(|log| log.has_concurrency() || log.overtaking_object.is_some());
        if self.is_recording.replace(is_recording) != is_recording {
            self.context.set_access_reports(is_recording);
        }
    }

    /// Declares that the host is about to call `function` and wait for it, so that the call starts no strand.
    #[inline]
    pub fn expect_awaited_call(&self, function: &Value) {
        self.awaited_function.set(function.get_identity());
    }

    /// Returns the id of a new strand within `parent`, or 0 for none. `function` is undefined except for an async call.
    pub fn start_strand(&self, frame: &Frame, parent: u32, function: &Value, is_awaited: bool) -> u32 {
        if self.awaited_function.take().is_some_and(|identity| function.get_identity() == Some(identity)) {
            return 0;
        }
        // Without a strand for it, the calls within an awaited function would be siblings of the strands that run beside it.
        if is_awaited && self.with_log(frame, |state| state.get_log().running_strand_count).unwrap_or(0) == 0 {
            return 0;
        }
        let strand = self.with_new_log(frame, |state| {
            self.context.budget().charge_heap(size_of::<Strand>() + PHASE_BYTES);
            state.get_log().running_strand_count += 1;
            let (start, log_id) = (state.reserve_position(parent), state.get_log().id);
            let strand = state.strands.add(start, log_id, !function.is_undefined() && !is_awaited);
            state.update_phases(|phases, strands| phases.start_strand(strands, [start.strand, strand], is_awaited));
            strand
        });
        strand.unwrap_or(0)
    }

    /// Like [`Self::start_strand`], for a step that a package requests of the async `generator`.
    pub fn start_generator_step(&self, frame: &Frame, parent: u32, generator: &Value) -> u32 {
        let strand = self.start_strand(frame, parent, &self.context.new_undefined(), false);
        self.with_log(frame, |state| {
            self.context.budget().charge_heap(size_of::<(Value, Option<OwnedAtom>)>());
            state.retained_keys.push((generator.clone(), None));
            state.strands.set_generator(strand, generator.get_identity());
        });
        strand
    }

    /// Returns the strand in which the following code runs.
    #[inline]
    pub fn handle_strand_event(&self, frame: &Frame, event: StrandEvent, strand: u32) -> u32 {
        let next_strand = self.with_log(frame, |state| {
            let strand = state.enter_strand(strand).strand;
            let is_end = event == StrandEvent::End && strand != 0;
            state.get_log().running_strand_count -= usize::from(is_end);
            state.update_phases(|phases, strands| match event {
                StrandEvent::ResumeApplication => phases.resume_application(strand),
                StrandEvent::ResumePackage => phases.resume_package(strands, strand),
                StrandEvent::End if is_end => phases.end_strand(strands, strand),
                StrandEvent::Enter | StrandEvent::End => {}
            });
            strand
        });
        next_strand.unwrap_or(0)
    }

    /// Records a successful change of a bounded counter. Returns its id, unless no log needs it.
    pub fn record_counter_change(&self, frame: &Frame, counter: usize, delta: Option<i64>) -> Option<u32> {
        let mut state = self.state.borrow_mut();
        let state = state.as_mut()?;
        state.counter_change_count += 1;
        let (id, min_depth, mut is_recorded) = (state.counter_change_count, get_min_log_depth(frame), false);
        for log in state.logs.iter_mut().filter(|log| log.frame_depth >= min_depth) {
            if log.has_running_strand() || !log.counter_changes.is_empty() {
                self.context.budget().charge_heap(COUNTER_CHANGE_BYTES);
                log.counter_changes.push(CounterChange { id, position: log.position, counter, delta });
                is_recorded = true;
            }
        }
        is_recorded.then_some(id)
    }

    /// Forgets the change `id`, which is the last one that has not been undone.
    pub fn undo_counter_change(&self, id: u32) {
        for log in self.state.borrow_mut().iter_mut().flat_map(|state| &mut state.logs) {
            log.counter_changes.pop_if(|change| change.id == id);
        }
    }

    pub fn get_running_strand(&self, frame: &Frame) -> u32 {
        self.with_log(frame, |state| state.get_log().position.strand).unwrap_or(0)
    }

    /// Returns the position of an operation that the running code submits.
    #[inline]
    pub fn submit_operation(&self, frame: &Frame, is_call: bool) -> Position {
        self.has_queued_call.update(|has_call| has_call || is_call);
        let position = self.with_log(frame, |state| {
            let strand = state.get_log().position.strand;
            state.reserve_position(strand)
        });
        position.unwrap_or_default()
    }

    /// Must precede the operation that was submitted at `position`.
    #[inline]
    pub fn enter_operation(&self, frame: &Frame, position: Position) {
        self.has_queued_call.set(false);
        self.with_log(frame, |state| state.get_log().position = position);
    }

    /// Runs `action`, whose accesses belong to the operation that was submitted at `position`, ahead of that operation.
    pub fn run_at_position(&self, frame: &Frame, position: Position, action: impl FnOnce()) {
        let replace_position =
            |position| self.with_log(frame, |state| std::mem::replace(&mut state.get_log().position, position));
        let running_position = replace_position(position);
        action();
        running_position.and_then(replace_position);
    }

    /// Must follow each operation of `frame`.
    #[inline]
    pub fn leave_operation(&self, frame: &Frame) {
        let queue = frame.queue.borrow();
        self.has_queued_call.set(queue.has_call());
        if !queue.has_call() && !queue.has_collection_access() {
            self.with_log(frame, |state| state.get_log().overtaking_object = None);
        }
    }

    /// Records the accesses of the object of `frame` until its queued operations have ended.
    pub fn start_overtaking(&self, frame: &Frame) {
        self.with_new_log(frame, |state| state.get_log().overtaking_object = Some(frame.instance.reference.object));
    }

    /// Must be called for each value that enters a field.
    #[inline]
    pub fn watch_value(&self, value: &Value) {
        if self.state.borrow().is_some() {
            value.watch();
        }
    }

    /// Returns whether a new copy of the field `id` needs [`Self::add_field_copy`].
    #[inline]
    pub(super) fn needs_aliases(&self, id: FieldId, may_be_undone: bool) -> bool {
        let state = self.state.borrow();
        state.as_ref().is_some_and(|state| (may_be_undone && self.is_recording.get()) || state.aliases.has_field(id))
    }

    pub(super) fn add_field_copy(&self, id: FieldId, copy: FieldCopy) {
        if let Some(state) = &mut *self.state.borrow_mut() {
            self.context.budget().charge_heap(state.aliases.add_copy(id, copy));
        }
    }

    pub(super) fn find_aliased_field(&self, alias: usize) -> Option<FieldId> {
        self.state.borrow().as_ref()?.aliases.find_field(alias)
    }

    /// Returns false if [`Self::record_access`] would do nothing.
    #[inline]
    pub fn needs_accesses(&self) -> bool {
        self.is_recording.get() || self.has_queued_call.get()
    }

    pub fn record_access(&self, frame: &Frame, location: &Location, access: Access) {
        if self.has_queued_call.get() {
            self.start_overtaking(frame);
        }
        self.add_access(frame, location, access);
    }

    /// Records an access of a watched object; see [`crate::quickjs::Host::track_access`].
    pub fn record_nested_access(&self, frame: &Frame, object: &Value, atom: Option<Atom>, key: &Value, is_write: bool) {
        let Some(identity) = object.get_identity() else { return };
        let member = (atom.map(|atom| Member::Atom(atom.get_id(), std::mem::discriminant(&key.get_kind()))))
            .or(key.get_identity().map(Member::Object));
        let add_access = |member, access| self.add_access(frame, &Location::Nested(identity, member), access);
        let mut is_new = add_access(member.unwrap_or(Member::All), if is_write { Access::Write } else { Access::Read });
        if is_write && member.is_some() {
            is_new |= add_access(Member::All, Access::Addition);
        }
        if is_new && let Some(state) = &mut *self.state.borrow_mut() {
            state.retained_keys.extend(key.is_object().then(|| (key.clone(), None)));
            state.retained_keys.push((object.clone(), atom.map(|atom| self.context.share_atom(atom))));
        }
    }

    /// Returns whether `location` is new to a log.
    fn add_access(&self, frame: &Frame, location: &Location, access: Access) -> bool {
        let Some(state) = &mut *self.state.borrow_mut() else { return false };
        let (min_depth, mut is_new) = (get_min_log_depth(frame), false);
        let location = &state.aliases.resolve_location(location);
        for log in state.logs.iter_mut().filter(|log| log.frame_depth >= min_depth) {
            if log.has_concurrency() || log.overtaking_object == Some(frame.instance.reference.object) {
                is_new |= log.add_access(location, access, self.context);
            }
        }
        is_new
    }

    /// Runs `action`, whose accesses of watched objects are not the application's, such as the undoing of a tried call.
    pub fn run_unrecorded<T>(&self, action: impl FnOnce() -> T) -> T {
        // The reports may be enabled for the execution that a speculation runs ahead of.
        if !self.is_recording.get() {
            return action();
        }
        self.context.set_access_reports(false);
        let result = action();
        self.context.set_access_reports(true);
        result
    }

    /// Drops the log of `frame`, which has ended after all frames within it. Returns `None` if it has none.
    ///
    /// The search interrupts the execution if it exceeds a limit. For `require_headrooms`, see [`find_violated_counters`].
    #[inline]
    pub fn finish_frame(
        &self,
        frame: &Frame,
        require_headrooms: impl Fn(usize, [i64; 2]) -> [i64; 2],
    ) -> Option<Verdict> {
        self.with_log(frame, |state| {
            let log = state.logs.pop().expect("the frame has a log");
            if let Some(race) = self.search_log(&state.strands, &log) {
                let (indexes, create_verdict): (_, fn(_) -> _) = match race {
                    Race::Cycle(indexes) => (indexes, Verdict::Cycle),
                    Race::StaleRead(index) => (vec![index], Verdict::StaleRead),
                };
                let mut locations = Vec::from_iter(
                    log.history_indexes
                        .into_iter()
                        .filter_map(|(location, index)| Some((indexes.binary_search(&index).ok()?, location))),
                );
                locations.sort_unstable_by_key(|(rank, _)| *rank);
                return create_verdict(locations.into_iter().map(|(_, location)| location).collect());
            }
            let counters = find_violated_counters(&state.strands, &log.counter_changes, require_headrooms);
            self.context.budget().release_heap(log.counter_changes.len() * COUNTER_CHANGE_BYTES);
            if counters.is_empty() {
                return Verdict::Serializable;
            }
            Verdict::ViolatedBounds(counters.into_iter().map(Location::Attachment).collect())
        })
    }

    /// Runs [`find_race`] within the limits of the execution.
    fn search_log(&self, strands: &Strands, log: &FrameLog) -> Option<Race> {
        let (budget, charged_bytes) = (self.context.budget(), Cell::new(0));
        let race = find_race(strands, &log.phases, &log.histories, &|byte_count| {
            if byte_count > charged_bytes.get() {
                budget.charge_heap(byte_count - charged_bytes.replace(byte_count));
            }
            budget.check_clock();
            !budget.is_interrupted()
        });
        budget.release_heap(charged_bytes.get());
        race
    }

    /// Drops the logs of the frames within `caller`, which have been undone.
    pub fn discard_inner_frames(&self, caller: &Frame) {
        if let Some(state) = &mut *self.state.borrow_mut() {
            state.logs.retain(|log| log.frame_depth <= caller.depth);
            self.update_recording(state);
        }
    }

    /// Returns the name of a recorded `member`, if it has one.
    pub(super) fn find_atom(&self, member: Member) -> Option<OwnedAtom> {
        let Member::Atom(id, _) = member else { return None };
        let state = self.state.borrow();
        let mut atoms = state.as_ref()?.retained_keys.iter().flat_map(|(_, atom)| atom).map(OwnedAtom::as_atom);
        atoms.find(|atom| atom.get_id() == id).map(|atom| self.context.share_atom(atom))
    }
}
