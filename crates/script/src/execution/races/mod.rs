//! Aborts a call whose concurrent async functions race on persistent state.
//!
//! Within one call, the order of execution is JavaScript's. A **strand** is a call of an async function that is not
//! awaited at once, or a callback of a promise, with all calls that it makes. A **segment** is code that runs without
//! a switch to concurrent code; a call through a reference is always within one. A segment that reads and writes a
//! location **updates** it, and one that only reads it **observes** it.
//!
//! A call through a reference starts at its caller's next `await`, but its position in the serial order is where it was
//! made. So the caller's accesses in between **overtake** it, and race with it if it calls back.
//!
//! # Invariants
//! - In a call that returns, each observation has seen exactly the writes that precede it in [serial order](order).
//! - Writes depart from that order only if no update is lost. Unless they commute, as additions to a `Counter` and
//!   [sums] do, the execution is then [replaced with a serial one](replay).
//! - A call that has no strands and overtakes no call records nothing, unless it is nested in one that does.

mod detector;
mod draws;
mod effects;
mod flows;
mod locals;
mod order;
mod replay;
mod sums;
mod trials;

use std::cell::{Cell, RefCell};

use vatline_model::{ErrorCode, FacetId, Reference};

pub use self::{
    detector::{Access, Location},
    effects::Effect,
    order::Position,
    replay::{Replay, Schedule},
    trials::run_checked,
};
use self::{
    detector::{Detector, Member},
    order::{Strand, Strands},
};
use super::{
    Runner,
    queue::Resolver,
    scheduler::{Frame, Operation},
};
use crate::{
    layout::Descriptor,
    quickjs::{Atom, FlowObserver, JsResult, Kind, ObjectAccess, OwnedAtom, StrandEvent, Value},
};

#[derive(Default)]
pub struct Races {
    /// Whether a call of this execution has had a detector. From then on, the objects in fields are watched.
    is_watching: Cell<bool>,
    /// Whether the running code has made a call that has not started.
    pub has_queued_call: Cell<bool>,
    /// Whether a detector needs the accesses of the running code.
    is_recording: Cell<bool>,
    /// The identity of a method that the scheduler is about to call, and which is therefore no strand.
    pub starting_method: Cell<Option<usize>>,
    state: RefCell<Option<Box<State>>>,
    pub replay: Replay,
}

#[derive(Default)]
struct State {
    strands: Strands,
    time: u32,
    /// One for each frame that has started a strand or overtaken a call, the innermost last.
    detectors: Vec<Detector>,
    /// Prevents the reuse of the identities and atoms in locations.
    retained_keys: Vec<(Value, Option<OwnedAtom>)>,
}

impl Races {
    pub fn new(replay: Replay) -> Self {
        Self { replay, ..Self::default() }
    }
}

impl State {
    /// Returns 0 for a strand of a frame other than that at `depth`.
    fn get_local_strand(&self, strand: u32, depth: u32) -> u32 {
        self.strands.get(strand).filter(|other| other.frame_depth == depth).map_or(0, |_| strand)
    }

    /// Moves the innermost detector to a new position in `strand`.
    fn enter_strand(&mut self, strand: u32) -> &mut Detector {
        self.time += 1;
        let detector = self.detectors.last_mut().expect("the current frame has a detector");
        detector.position = Position { strand, time: self.time };
        detector
    }

    /// Removes the innermost detector. Its draws move, in serial order, to the next one or else to `replay`.
    fn pop_detector(&mut self, replay: &Replay) -> Option<Detector> {
        let mut detector = self.detectors.pop()?;
        if let Some(locals) = detector.locals.take() {
            replay.local_observations.update(|others| others.merge(locals.into_observations(&self.strands)));
        }
        detector.draws.sort_by(|(first, _), (second, _)| self.strands.compare(*first, *second));
        let draws = detector.draws.drain(..).map(|(_, draw)| draw);
        match self.detectors.last_mut() {
            Some(outer) => outer.draws.extend(draws.map(|draw| (outer.position, draw))),
            None => replay.draws.borrow_mut().extend(draws),
        }
        Some(detector)
    }
}

impl Runner<'_> {
    /// Runs `action` on the state, which is created if necessary.
    fn change_race_state<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.races.state.borrow_mut();
        let state = state.get_or_insert_default();
        let result = action(state);
        let is_recording = self.has_labels() || state.detectors.iter().any(Detector::is_recording);
        if self.races.is_recording.replace(is_recording) != is_recording {
            self.context.set_access_reports(is_recording);
        }
        result
    }

    /// Runs `action` if the current frame has a detector.
    #[inline]
    fn with_detector<T>(&self, action: impl FnOnce(&mut State) -> T) -> Option<T> {
        if !self.races.is_watching.get() {
            return None;
        }
        let depth = self.current_frame.borrow().as_ref()?.depth;
        self.change_race_state(|state| (state.detectors.last()?.frame_depth == depth).then(|| action(state)))
    }

    /// Returns the id of a new strand within `parent`, or 0 if `function` needs none.
    pub(super) fn fork_strand(&self, parent: u32, function: &Value) -> u32 {
        let is_method = self.races.starting_method.take().is_some_and(|method| function.get_identity() == Some(method));
        if is_method {
            return 0;
        }
        if self.races.replay.schedule.is_eager() || self.races.replay.schedule == Schedule::Lazy {
            self.run_pending_work();
        }
        let strand = self.with_new_detector(|state, frame| {
            let parent = state.get_local_strand(parent, frame.depth);
            self.context.budget().charge_heap(size_of::<Strand>());
            let start = state.enter_strand(parent).position;
            let detector = state.enter_strand(parent);
            detector.running_strand_count += 1;
            if self.races.replay.is_traced {
                detector.locals.get_or_insert_default();
            }
            let strand = state.strands.add(start, frame.depth, function.is_undefined());
            self.record_strand_path(state, frame, strand);
            strand
        });
        strand.unwrap_or(0)
    }

    /// Queues the start of the running strand, which `start` performs.
    pub(super) fn queue_strand_start(&self, start: &Value) {
        if self.queue_operation(Operation::StartStrand, Resolver::Function(start.clone())).is_err() {
            self.record_exception();
        }
    }

    /// Must be called for a call whose caller continues. That code can reach the contents of a field through a variable.
    pub(super) fn record_held_values(&self, frame: &Frame) {
        if frame.instance.has_changeable_object() {
            self.record_until_calls_end();
        }
    }

    /// Records the accesses of the current object until the current frame has no call left.
    fn record_until_calls_end(&self) {
        self.with_new_detector(|state, frame| {
            let strand = state.detectors.last().map_or(0, |detector| detector.position.strand);
            state.enter_strand(strand).overtaking_object = Some(frame.instance.reference.object);
        });
    }

    /// Gives the current frame a detector if it has none, and runs `action`. Does nothing where no race matters.
    fn with_new_detector<T>(&self, action: impl FnOnce(&mut State, &Frame) -> T) -> Option<T> {
        let frame = self.current_frame.borrow();
        let frame = frame.as_deref().filter(|_| !self.is_query() && !self.is_speculative())?;
        if !self.races.is_watching.replace(true) {
            for instance in self.tables.instances.borrow().iter() {
                instance.list_touched_fields().iter().flat_map(|(_, value)| value).for_each(Value::watch);
            }
        }
        self.change_race_state(|state| {
            if state.detectors.last().is_none_or(|detector| detector.frame_depth != frame.depth) {
                state.detectors.push(Detector::new(frame.depth, self.context.has_pending_job()));
            }
            Some(action(state, frame))
        })
    }

    /// Returns the strand that runs next. A job that a nested call runs for its caller is part of that nested call.
    pub(super) fn handle_strand_event(&self, event: StrandEvent, strand: u32) -> u32 {
        self.count_event();
        if matches!(event, StrandEvent::Return | StrandEvent::Registered) && self.races.replay.schedule.is_eager() {
            self.run_pending_work();
        }
        let next_strand = self.with_detector(|state| {
            let strand = state.get_local_strand(strand, state.detectors.last()?.frame_depth);
            let detector = state.enter_strand(strand);
            detector.locals.iter_mut().for_each(|locals| locals.segment += 1);
            match event {
                StrandEvent::Call | StrandEvent::Registered => {}
                StrandEvent::Return => {
                    detector.end_segment();
                    detector.has_competing_job |= self.context.has_pending_job();
                }
                StrandEvent::Job => {
                    let has_other_job = self.context.has_pending_job();
                    if std::mem::replace(&mut detector.has_competing_job, has_other_job) || has_other_job {
                        detector.end_segment();
                    }
                }
                StrandEvent::End if strand != 0 => state.detectors.last_mut()?.end_strand(&state.strands),
                StrandEvent::End => {}
            }
            Some(strand)
        });
        next_strand.flatten().unwrap_or(0)
    }

    pub(super) fn may_have_strands(&self) -> bool {
        self.races.is_watching.get()
    }

    /// Compares two positions of one frame in serial order.
    pub(super) fn precedes(&self, first: Position, second: Position) -> bool {
        self.races.state.borrow().as_ref().is_some_and(|state| state.strands.compare(first, second).is_lt())
    }

    /// Returns whether a deferred task from `first` runs before one from `second`.
    pub(super) fn has_priority(&self, first: Position, second: Position) -> bool {
        if self.races.replay.schedule != Schedule::ParentFirst {
            return self.precedes(first, second);
        }
        self.races
            .state
            .borrow()
            .as_ref()
            .is_some_and(|state| state.strands.compare_parent_first(first, second).is_lt())
    }

    /// Returns the position of an operation that the running code submits.
    #[inline]
    pub(super) fn reserve_position(&self) -> Position {
        let position = self.with_detector(|state| {
            let position = state.detectors.last()?.position;
            state.enter_strand(position.strand);
            Some(position)
        });
        position.flatten().unwrap_or_default()
    }

    /// Starts the segment of an operation that was submitted at `position`.
    #[inline]
    pub(super) fn enter_operation(&self, position: Position) {
        self.races.has_queued_call.set(false);
        self.count_event();
        self.with_detector(|state| {
            let detector = state.enter_strand(position.strand);
            (detector.position, detector.has_competing_job) = (position, false);
            detector.latest_outcome = Some(position);
            detector.end_segment();
        });
    }

    /// Must be called after each operation of `frame`.
    #[inline]
    pub(super) fn leave_operation(&self, frame: &Frame) {
        let has_call = frame.queue.borrow().may_have_call();
        self.races.has_queued_call.set(has_call);
        if !has_call {
            self.with_detector(|state| state.detectors.last_mut()?.overtaking_object.take());
        }
    }

    /// Must be called for each value that enters a field.
    #[inline]
    pub(super) fn watch_value(&self, value: &Value) {
        if self.races.is_watching.get() {
            value.watch();
        }
    }

    #[inline]
    pub(super) fn record_access(&self, access: Access, get_location: impl FnOnce() -> Location) {
        if self.prepare_recording() {
            self.add_access(&get_location(), access);
        }
    }

    /// Records the assignment of `value`, or a deletion.
    #[inline]
    pub(super) fn record_write(&self, value: Option<&Value>, get_location: impl FnOnce() -> Location) {
        if self.prepare_recording() {
            let is_number = value.is_some_and(|value| matches!(value.get_kind(), Kind::Number(_) | Kind::BigInt));
            let is_computed = is_number && self.context.is_operand_computed();
            self.add_access(&get_location(), if is_computed { Access::NumberWrite } else { Access::Write });
        }
    }

    /// Records the sending of a message. It starts no recording, since it does not race with a queued call.
    #[inline]
    pub(super) fn record_send(&self) {
        if self.races.is_recording.get() {
            self.add_access(&Location::Outbox, Access::Send);
        }
    }

    /// Returns whether a detector needs the access that the running code is making.
    #[inline]
    fn prepare_recording(&self) -> bool {
        if self.races.has_queued_call.get() {
            self.record_until_calls_end();
        }
        self.races.is_recording.get()
    }

    /// Returns whether the operations on `location` wait in the same queue as calls, and so cannot overtake one.
    fn has_queued_accesses(&self, location: &Location) -> bool {
        match location {
            Location::Attachment(index) => {
                matches!(self.tables.attachments.borrow()[*index].descriptor, Descriptor::Map(_))
            }
            location => matches!(location, Location::Entry(..)),
        }
    }

    /// Records an access of the existence of the object of `target`, or of its `facet`.
    #[inline]
    pub(super) fn record_status_access(&self, access: Access, target: &Reference, facet: Option<FacetId>) {
        self.record_access(access, || Location::Status(Reference { facet, ..*target }));
    }

    /// Returns whether `location` is new to a detector.
    fn add_access(&self, location: &Location, access: Access) -> bool {
        let (mut state, frame) = (self.races.state.borrow_mut(), self.current_frame.borrow());
        let Some((state, frame)) = state.as_deref_mut().zip(frame.as_deref()) else { return false };
        // An upgrade precedes each use of its object, whichever strand causes it.
        let upgrade = frame.iter_stack().take_while(|frame| frame.is_within_upgrade).find(|frame| frame.is_upgrade());
        let (min_depth, mut is_new) = (upgrade.map_or(0, |frame| frame.depth), false);
        if upgrade.is_none() {
            self.record_flow_access(state, location, access);
        }
        for detector in state.detectors.iter_mut().filter(|detector| detector.frame_depth >= min_depth) {
            let is_relevant = detector.has_running_strand()
                || detector.overtaking_object == Some(frame.instance.reference.object)
                    && !self.has_queued_accesses(location);
            is_new |= is_relevant && detector.add_access(&state.strands, location, access, self.context);
        }
        is_new
    }

    pub(super) fn record_nested_access(&self, object: &Value, atom: Option<Atom>, key: &Value, access: ObjectAccess) {
        let Some(identity) = object.get_identity() else { return };
        let member = (atom.map(|atom| Member::Atom(atom.get_id(), std::mem::discriminant(&key.get_kind()))))
            .or(key.get_identity().map(Member::Object));
        let locate = |member| Location::Nested(identity, member);
        let is_new = match access {
            ObjectAccess::Read => self.add_access(&locate(member.unwrap_or(Member::All)), Access::Read),
            ObjectAccess::Write { is_computed, is_move } => {
                let write = if is_computed { Access::NumberWrite } else { Access::Write };
                member.is_some_and(|member| self.add_access(&locate(member), write))
                    | self.add_access(&locate(Member::All), if is_move { Access::Move } else { Access::Update })
            }
        };
        if is_new {
            let mut state = self.races.state.borrow_mut();
            let state = state.get_or_insert_default();
            state.retained_keys.extend(key.is_object().then(|| (key.clone(), None)));
            state.retained_keys.push((object.clone(), atom.map(|atom| self.context.share_atom(atom))));
        }
    }

    /// Calls a `function` of the sandbox whose accesses are not the application's, such as the undoing of a tried call.
    pub(super) fn apply_unrecorded(&self, function: &Value, arguments: &[Value]) -> JsResult<Value> {
        self.run_unrecorded(|| function.apply(arguments))
    }

    pub(super) fn run_unrecorded<T>(&self, action: impl FnOnce() -> T) -> T {
        // The reports may be enabled for the execution that a speculation runs ahead of.
        if !self.races.is_recording.get() {
            return action();
        }
        self.context.set_access_reports(false);
        let result = action();
        self.context.set_access_reports(true);
        result
    }

    /// Starts a replay if the calls within `caller`, which have just failed, may have another outcome in serial order.
    pub(super) fn check_failed_calls(&self, caller: &Frame) {
        let (mut state, frame) = (self.races.state.borrow_mut(), self.current_frame.borrow());
        let Some((State { strands, detectors, .. }, frame)) = state.as_deref_mut().zip(frame.as_deref()) else {
            return;
        };
        let mut frames = frame.iter_stack();
        for detector in detectors.iter_mut().rev().take_while(|detector| detector.frame_depth > caller.depth) {
            detector.finish_histories(strands);
            // How far the other strands have come depends on the schedule.
            self.record_lost_label();
            // A strand that precedes the cause has yet to make its writes, so no history shows that it was overtaken.
            let queue = frames.find(|frame| frame.depth == detector.frame_depth).map(|frame| frame.queue.borrow());
            let has_overtaken_strand = queue.zip(detector.find_failure_cause(strands)).is_some_and(|(queue, cause)| {
                let mut positions = queue.iter_outstanding().map(|task| task.position);
                // A callback waits for an operation of the strand that registered it.
                let may_delay_strand =
                    |position: Position| position.strand != cause.strand || detector.running_strand_count > 0;
                positions.any(|position| may_delay_strand(position) && strands.compare(position, cause).is_lt())
            });
            let has_interrupted_strand = detector.running_strand_count > 0 && self.context.has_pending_job();
            let has_race = detector.find_race().is_some();
            if has_race || has_overtaken_strand || has_interrupted_strand || detector.find_reordered_write().is_some() {
                let has_interleaved_updates = has_race || detector.has_interleaved_updates(strands);
                self.races.replay.add_reordered_location(&Location::TriedCall, has_interleaved_updates);
            }
        }
    }

    /// Drops the detectors of the calls that a failure has ended.
    pub(super) fn drop_inner_detectors(&self, caller: &Frame) {
        if self.races.is_watching.get() {
            self.change_race_state(|state| {
                while state.detectors.last().is_some_and(|detector| detector.frame_depth > caller.depth) {
                    state.pop_detector(&self.races.replay);
                }
            });
        }
    }

    /// Fails if the strands of `frame`, which is the current one and has returned, have raced.
    #[inline]
    pub(super) fn check_races(&self, frame: &Frame) -> JsResult<()> {
        let race = self.with_detector(|state| {
            let mut detector = state.pop_detector(&self.races.replay)?;
            detector.finish_histories(&state.strands);
            if let Some(location) = detector.find_reordered_write() {
                self.races.replay.add_reordered_location(location, detector.has_interleaved_updates(&state.strands));
                self.races.replay.reordered_arrays.borrow_mut().extend(detector.iter_reordered_arrays().cloned());
            }
            detector.find_race().cloned()
        });
        race.flatten().map_or(Ok(()), |location| self.fail_on_race(frame, &location))
    }

    #[cold]
    pub(super) fn fail_on_race(&self, frame: &Frame, location: &Location) -> JsResult<()> {
        Err(self.fail(ErrorCode::UnawaitedCall, self.describe_race(&self.describe_frame(frame), location)?))
    }

    #[cold]
    fn describe_race(&self, method: &str, location: &Location) -> JsResult<String> {
        Ok(format!(
            "concurrent async functions in {method} race on {}: one changed it, and another used it out of order; await \
             each function or call where it is made, as in a for...of loop, or call the functions through getRef(this)",
            self.describe_location(location)?.unwrap_or_else(|| "a value that was in a field".into())
        ))
    }

    fn describe_location(&self, location: &Location) -> JsResult<Option<String>> {
        let get_attachment = |index: usize| self.tables.attachments.borrow()[index].clone();
        let instances = self.tables.instances.borrow().clone();
        let mut fields = instances.iter().flat_map(|instance| {
            instance.list_touched_fields().into_iter().map(move |(name, value)| (instance, name, value))
        });
        Ok(match location {
            Location::Field(object, key_id) => fields
                .find(|(owner, name, _)| owner.reference.object == *object && name.atom.as_atom().get_id() == *key_id)
                .map(|(owner, name, _)| self.describe_field(owner, &name)),
            Location::Nested(identity, member) => {
                let state = self.races.state.take().unwrap_or_default();
                let mut atoms = state.retained_keys.iter().flat_map(|(_, atom)| atom).map(OwnedAtom::as_atom);
                let part = (atoms.find(|atom| matches!(*member, Member::Atom(id, _) if id == atom.get_id())))
                    .map_or("the contents of".into(), |atom| format!("{:?} in", self.describe_key(atom)));
                fields
                    .find(|(_, _, value)| value.as_ref().is_some_and(|value| self.contains_object(value, *identity)))
                    .map(|(owner, name, _)| format!("{part} {}", self.describe_field(owner, &name)))
            }
            Location::FieldNames(object) => (instances.iter().find(|instance| instance.reference.object == *object))
                .map(|owner| format!("the names of the fields of {}", self.get_class(owner).name)),
            Location::Outbox => Some("the order of messages".into()),
            Location::TriedCall => Some("the state that a failed tryCall used".into()),
            Location::Attachment(index) => Some(self.describe_attachment(&get_attachment(*index))),
            Location::Entry(index, key) => Some(self.describe_entry(&get_attachment(*index), key)?),
            Location::Status(reference) => Some(format!("the status of {}", self.describe_reference(reference))),
        })
    }
}
