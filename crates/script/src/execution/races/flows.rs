//! Decides whether local state, rather than the order of persistent writes, makes two schedules commit different values.
//!
//! A **source** is an instruction that reads persistent state which several strands write. Its result gets a **label**, and so does
//! each value that is computed from a labeled one. A label is a hash of that computation and of its other operands, so
//! `this.balance += fee` has the same label in any order of the additions, and another with another `fee`.
//!
//! The **outputs** of an execution are its result and the operands of its **sinks**, the instructions that write persistent
//! state or send a message. They are compared without their order, and a label stands for its value.
//!
//! A branch on a labeled value can go the other way in another order. The concurrent execution is then repeated with the outcomes
//! of the serial one **forced**.
//!
//! # Invariants
//! - An execution with labels never commits.
//! - Two executions are compared only if they have had the same sources and sinks, and have found no others.

use std::{
    cell::RefCell,
    num::{NonZeroU32, Wrapping},
    rc::Rc,
};

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use vatline_model::{ObjectId, Reference};

use super::{Access, Location, State, detector::Member, effects::compute_hash};
use crate::{
    execution::{
        Runner, Step,
        collections::CollectionOperation,
        counters::Attachment,
        scheduler::Frame,
        tables::{Delivery, Handle},
    },
    quickjs::{FlowObserver, Instruction, Role, Value},
};

/// How the outputs of a serial execution compare with those of the concurrent one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Equal,
    /// Their labels are equal, but can stand for different values.
    Imprecise,
    /// Local state has changed an output.
    Different,
    /// They differ, and the cause can also be the order of persistent writes. Or an execution with labels has failed.
    Unexplained,
    /// An execution with labels has exceeded a limit, or has had strands in an upgrade, whose accesses get no labels.
    Unknown,
}

/// The bits of each [`Role`], by instruction.
pub type Roles = FxHashMap<Instruction, u8>;

/// The outcomes of the branches on labeled conditions.
#[derive(Default)]
struct Branches {
    /// `None` for a label that has had both outcomes.
    by_label: FxHashMap<u32, Option<bool>>,
    /// The same by the label and the arguments of the strand. They identify the job of a worker in a pool.
    by_job: FxHashMap<(u32, u64), Option<bool>>,
    /// By the label and the [path](Flow::strand_paths) of the strand, in the order of execution.
    by_strand: FxHashMap<(u32, u64), SmallVec<[bool; 8]>>,
}

impl Branches {
    fn hash_conditions(&self) -> Wrapping<u64> {
        self.by_label.keys().map(compute_hash).sum()
    }
}

/// A persistent location that has been written.
#[derive(Default)]
struct History {
    first_writer: u32,
    /// Whether several strands have written it, or it has received a label.
    is_order_dependent: bool,
    readers: SmallVec<[Instruction; 2]>,
    /// For a field: the newest assignment, unless it has been read. The next one replaces it.
    unread_output: Option<u32>,
}

/// Outputs that have two hashes, of which one must be equal.
#[derive(PartialEq, Eq, Hash)]
enum Part {
    /// All assignments of the fields with one name, and those that no other has replaced before a read.
    Field { key_id: u32 },
    /// The labels and the values of a primitive that is output after the strands, such as the highest of their balances.
    Leaf { path: u32 },
}

/// What one execution with labels has found.
#[derive(Default)]
pub struct Flow {
    roles: Roles,
    sinks: FxHashSet<Instruction>,
    histories: FxHashMap<Location, History>,
    /// The reads of written locations.
    read_count: u64,
    /// The number of the newest such read whose location another strand has written first.
    latest_shared_read: u64,
    output_hash: Wrapping<u64>,
    part_hashes: FxHashMap<Part, [Wrapping<u64>; 2]>,
    /// Whether a label was lost, or a forced outcome may have been that of another job.
    is_inexact: bool,
    /// Of the operands that labels have omitted outside strands.
    omission_hash: Wrapping<u64>,
    /// Whether a fingerprint has omitted something that `omission_hash` does not cover.
    is_imprecise: bool,
    has_concurrent_upgrade: bool,
    branches: Branches,
    /// Those of a serial execution, which this one repeats.
    forced_branches: Branches,
    /// By strand: a hash of its index among its siblings and of those of its ancestors, and the number of its children.
    strand_paths: FxHashMap<u32, (u64, u32)>,
    /// By strand: the fingerprint of its arguments when it last submitted an operation.
    caller_arguments: FxHashMap<u32, u32>,
    /// Their ids differ between executions.
    created_objects: FxHashSet<ObjectId>,
    /// The fingerprints of the objects in fields, by identity.
    fingerprints: FxHashMap<Option<usize>, u32>,
}

impl Flow {
    /// Adds the sources and sinks that this execution has found to `roles`.
    fn collect_roles(&self, roles: &mut Roles) {
        self.sinks.iter().for_each(|&sink| *roles.entry(sink).or_default() |= Role::Sink as u8);
        for (location, history) in &self.histories {
            // Which member a strand writes can depend on the order, as with an index or a serial number.
            let container = match *location {
                Location::Nested(identity, _) => Location::Nested(identity, Member::All),
                _ => location.clone(),
            };
            if history.is_order_dependent
                || self.histories.get(&container).is_some_and(|container| container.is_order_dependent)
            {
                history.readers.iter().for_each(|&source| *roles.entry(source).or_default() |= Role::Source as u8);
            }
        }
    }

    fn has_same_outputs(&self, other: &Self) -> bool {
        self.output_hash == other.output_hash
            && self.part_hashes.len() == other.part_hashes.len()
            && self.part_hashes.iter().all(|(part, [first, second])| {
                other.part_hashes.get(part).is_some_and(|hashes| *first == hashes[0] || *second == hashes[1])
            })
    }
}

/// `execute(is_serial, flow)` runs the serial or the concurrent schedule. `roles` has those of earlier comparisons.
pub fn compare_flows<E>(
    roles: &mut Roles,
    mut execute: impl FnMut(bool, Flow) -> Result<Flow, E>,
) -> Result<Verdict, E> {
    let mut flows: [Option<Flow>; 2] = [None, None];
    for index in [0, 1].into_iter().cycle() {
        let flow = execute(index == 1, Flow { roles: roles.clone(), ..Flow::default() })?;
        if flow.has_concurrent_upgrade {
            return Ok(Verdict::Unknown);
        }
        flows[index].insert(flow).collect_roles(roles);
        if flows.iter().all(|flow| flow.as_ref().is_some_and(|flow| flow.roles == *roles)) {
            break;
        }
    }
    let [mut concurrent, mut serial] = flows.map(Option::unwrap_or_default);
    let serial_condition_hash = serial.branches.hash_conditions();
    if !serial.has_same_outputs(&concurrent) && !serial.branches.by_label.is_empty() {
        let forced_branches = std::mem::take(&mut serial.branches);
        concurrent = execute(false, Flow { roles: roles.clone(), forced_branches, ..Flow::default() })?;
    }
    let is_imprecise = serial.is_imprecise
        || concurrent.is_imprecise
        || serial.omission_hash != concurrent.omission_hash
        || serial_condition_hash != concurrent.branches.hash_conditions();
    Ok(match (serial.has_same_outputs(&concurrent), serial.is_inexact || concurrent.is_inexact) {
        (true, _) if is_imprecise => Verdict::Imprecise,
        (true, _) => Verdict::Equal,
        (false, false) => Verdict::Different,
        (false, true) => Verdict::Unexplained,
    })
}

impl State {
    /// Returns the innermost strand on whose behalf the running code runs.
    fn find_running_strand(&self) -> u32 {
        self.detectors.iter().map(|detector| detector.position.strand).rfind(|&strand| strand != 0).unwrap_or(0)
    }
}

impl Runner<'_> {
    #[inline]
    fn get_flow(&self) -> Option<&RefCell<Flow>> {
        self.races.replay.flow.as_deref()
    }

    #[inline]
    pub(in crate::execution) fn has_labels(&self) -> bool {
        self.get_flow().is_some()
    }

    #[inline]
    fn change_flow<T>(&self, action: impl FnOnce(&mut Flow) -> T) -> Option<T> {
        self.get_flow().map(|flow| action(&mut flow.borrow_mut()))
    }

    /// Must be called for each new `strand` of `frame`, before it runs.
    pub(super) fn record_strand_path(&self, state: &State, frame: &Frame, strand: u32) {
        self.change_flow(|flow| {
            flow.has_concurrent_upgrade |= frame.is_within_upgrade;
            let parent = flow.strand_paths.entry(state.find_running_strand()).or_default();
            parent.1 += 1;
            let path = compute_hash(*parent).0;
            flow.strand_paths.insert(strand, (path, 0));
            self.context.budget().charge_heap(2 * size_of::<(u32, (u64, u32))>());
        });
    }

    /// Returns the running strand, and whether the running code is in a call that it has made.
    fn locate_strand(&self) -> (u32, bool) {
        let (state, frame) = (self.races.state.borrow(), self.current_frame.borrow());
        let Some((state, frame)) = state.as_deref().zip(frame.as_deref()) else { return (0, false) };
        let strand = state.find_running_strand();
        (strand, state.get_local_strand(strand, frame.depth) != strand)
    }

    /// Returns the fingerprint of the arguments of the running strand. It is part of no output, so it may be imprecise.
    fn compute_job_fingerprint(&self) -> u32 {
        let was_imprecise = self.change_flow(|flow| flow.is_imprecise) == Some(true);
        let fingerprint = self.context.compute_argument_fingerprint();
        self.change_flow(|flow| flow.is_imprecise = was_imprecise);
        fingerprint
    }

    /// Must be called for each operation that the running code submits.
    #[inline]
    pub(in crate::execution) fn record_caller_arguments(&self) {
        if self.has_labels()
            && let (strand @ 1.., false) = self.locate_strand()
        {
            let fingerprint = self.compute_job_fingerprint();
            self.change_flow(|flow| flow.caller_arguments.insert(strand, fingerprint));
        }
    }

    /// Records the outcome of a branch on `label`. `decide` gets the one that is forced, if any.
    pub(in crate::execution) fn take_branch(&self, label: u32, decide: impl FnOnce(Option<bool>) -> bool) -> bool {
        let Some(cell) = self.get_flow() else { return decide(None) };
        let ((strand, is_in_callee), arguments) = (self.locate_strand(), self.compute_job_fingerprint());
        let mut flow = cell.borrow_mut();
        let Flow { branches, forced_branches, strand_paths, caller_arguments, is_inexact, .. } = &mut *flow;
        let job_key = (label, compute_hash((arguments, caller_arguments.get(&strand).filter(|_| is_in_callee))).0);
        let strand_key = (label, strand_paths.get(&strand).map_or(0, |(path, _)| *path));
        let forced_outcome = forced_branches.by_label.get(&label).and_then(|only_outcome| {
            only_outcome.or_else(|| *forced_branches.by_job.get(&job_key)?).or_else(|| {
                *is_inexact |= strand != 0;
                let index = branches.by_strand.get(&strand_key).map_or(0, SmallVec::len);
                forced_branches.by_strand.get(&strand_key)?.get(index).copied()
            })
        });
        drop(flow);
        let outcome = decide(forced_outcome);
        let Branches { by_label, by_job, by_strand } = &mut cell.borrow_mut().branches;
        let old_count = by_label.len() + by_job.len() + by_strand.len();
        by_strand.entry(strand_key).or_default().push(outcome);
        for only_outcome in
            [by_label.entry(label).or_insert(Some(outcome)), by_job.entry(job_key).or_insert(Some(outcome))]
        {
            only_outcome.take_if(|other| *other != outcome);
        }
        let added_count = by_label.len() + by_job.len() + by_strand.len() - old_count;
        self.context.budget().charge_heap(added_count * 4 * size_of_val(&job_key) + 2 * size_of::<bool>());
        outcome
    }

    pub(super) fn record_creation(&self, reference: &Reference) {
        self.change_flow(|flow| {
            flow.created_objects.insert(reference.object);
            flow.output_hash += compute_hash(reference.class);
        });
    }

    pub(super) fn record_flow_access(&self, state: &State, location: &Location, access: Access) {
        let Some(mut flow) = self.get_flow().map(RefCell::borrow_mut) else { return };
        let (flow, instruction) = (&mut *flow, self.context.get_flow_instruction());
        if matches!(access, Access::Read | Access::QueuedRead | Access::Observation) {
            if let Some(history) = flow.histories.get_mut(location) {
                flow.read_count += 1;
                if history.first_writer != state.find_running_strand() {
                    flow.latest_shared_read = flow.read_count;
                }
                history.unread_output = None;
                let reader = instruction.filter(|instruction| !history.readers.contains(instruction));
                history.readers.extend(reader);
            }
            return;
        }
        flow.sinks.extend(instruction);
        let writer = state.find_running_strand();
        let history = flow.histories.entry(location.clone()).or_insert_with(|| {
            self.context.budget().charge_heap(2 * size_of::<(Location, History)>());
            History { first_writer: writer, ..History::default() }
        });
        let (output, has_label) = self.context.take_flow_output().unzip();
        history.is_order_dependent |= has_label == Some(true)
            || history.first_writer != writer
            || state.detectors.iter().any(|detector| detector.overtaking_object.is_some() && writer == 0);
        match (output, location) {
            (Some(output), &Location::Field(_, key_id)) => {
                let [total_hash, live_hash] = flow.part_hashes.entry(Part::Field { key_id }).or_default();
                let replaced_hash = history.unread_output.replace(output).map(compute_hash).unwrap_or_default();
                *total_hash += compute_hash(output);
                *live_hash += compute_hash(output) - replaced_hash;
            }
            (output, _) => flow.output_hash += output.map(compute_hash).unwrap_or_default(),
        }
    }

    /// Must be called for the `source` of each copy, which does not know that strands have ordered its arrays.
    pub(in crate::execution) fn record_copied_order(&self, source: &Value) {
        if self.locate_strand().0 == 0 && self.context.has_unordered_array(source) {
            self.record_lost_label();
        }
    }

    /// Runs `read`, which copies persistent state outside of any instruction. `compute_label` identifies what it copies.
    #[inline]
    pub(in crate::execution) fn label_copy<E>(
        &self,
        read: impl FnOnce() -> Result<Value, E>,
        compute_label: impl FnOnce() -> u32,
    ) -> Result<Value, E> {
        let Some(flow) = self.get_flow() else { return read() };
        let read_count = flow.borrow().read_count;
        let copy = read()?;
        if flow.borrow().read_count == read_count {
            return Ok(copy);
        }
        if self.locate_strand().0 != 0 && flow.borrow().latest_shared_read > read_count {
            // Under another schedule, the read can precede the first write.
            self.record_lost_label();
        }
        Ok(copy.with_label(compute_label()))
    }

    /// Returns the result of `run` for `operation`, with a label if it has read what this execution has written.
    #[inline]
    pub(in crate::execution) fn label_collection_result(
        &self,
        collection: &Rc<Attachment>,
        operation: &mut CollectionOperation,
        run: impl FnOnce(&mut CollectionOperation) -> Step<Value>,
    ) -> Step<Value> {
        if !self.has_labels() {
            return run(operation);
        }
        let label = match &*operation {
            CollectionOperation::Get(key) | CollectionOperation::Has(key) => compute_hash(key),
            CollectionOperation::Scan(progress) => compute_hash(progress.get_parameters()),
            CollectionOperation::Write(..) | CollectionOperation::GetSize => Wrapping(0),
        };
        let read = || {
            // The detector has recorded a scan when it was submitted.
            if let (CollectionOperation::Scan(_), Some(state)) = (&*operation, self.races.state.borrow().as_deref()) {
                self.record_flow_access(state, &Location::Attachment(collection.index), Access::Read);
            }
            run(operation)
        };
        self.label_copy(read, || label.0 as u32)
    }

    /// Must be called with the result of the invocation.
    #[inline]
    pub(in crate::execution) fn record_result(&self, result: &Value) {
        if self.has_labels() {
            self.add_output(self.context.compute_result_fingerprint(result));
        }
    }
}

impl FlowObserver for Runner<'_> {
    fn get_roles(&self, instruction: Instruction) -> u8 {
        let roles = self.change_flow(|flow| flow.roles.get(&instruction).copied()).flatten().unwrap_or(0);
        let is_outside_strands = roles & Role::Sink as u8 != 0 && self.locate_strand().0 == 0;
        if is_outside_strands { roles | Role::OutsideStrands as u8 } else { roles }
    }

    fn add_leaf(&self, path: u32, leaf: &Value) {
        let value_fingerprint = self.context.compute_fingerprint(&leaf.clone().with_mark(0));
        self.context.budget().charge_heap(2 * size_of::<(Part, [u64; 2])>());
        self.change_flow(|flow| {
            let [label_hash, value_hash] = flow.part_hashes.entry(Part::Leaf { path }).or_default();
            *label_hash += compute_hash(leaf.get_mark());
            *value_hash += compute_hash(value_fingerprint);
        });
    }

    fn add_output(&self, fingerprint: u32) {
        self.change_flow(|flow| flow.output_hash += compute_hash(fingerprint));
    }

    fn decide_branch(&self, label: u32, outcome: bool) -> bool {
        self.take_branch(label, |forced_outcome| forced_outcome.unwrap_or(outcome))
    }

    fn get_identity(&self, object: &Value) -> Option<u32> {
        let flow = self.get_flow()?.borrow();
        let (reference, detail) = match self.tables.get_handle(object) {
            None => return flow.fingerprints.get(&object.get_identity()).copied(),
            Some(Handle::Reference(index)) => (self.tables.references.borrow()[index].reference, 0),
            Some(Handle::Instance(index)) => (self.tables.instances.borrow().get(index)?.reference, 0),
            Some(Handle::Attachment(index)) => {
                let attachment = self.tables.attachments.borrow().get(index)?.clone();
                let column_hash = compute_hash(attachment.field.borrow().as_ref().map(|field| &field.column));
                (attachment.owner.reference, column_hash.0)
            }
            Some(Handle::Sender(index)) => match self.tables.senders.borrow()[index] {
                (target, Delivery::Message { delay_ms }) => (target, delay_ms),
                (target, Delivery::TriedCall) => (target, 0),
            },
        };
        let object = Some(reference.object).filter(|object| !flow.created_objects.contains(object));
        Some(compute_hash((reference.class, object, detail)).0 as u32 >> 1)
    }

    fn set_identity(&self, object: &Value, fingerprint: u32) {
        self.change_flow(|flow| flow.fingerprints.insert(object.get_identity(), fingerprint));
        self.context.budget().charge_heap(4 * size_of::<Value>());
        self.races.state.borrow_mut().get_or_insert_default().retained_keys.push((object.clone(), None));
    }

    fn record_lost_label(&self) {
        self.change_flow(|flow| flow.is_inexact = true);
    }

    fn record_omission(&self, fingerprint: Option<NonZeroU32>) {
        // A sum would not show that two strands have exchanged their operands.
        let fingerprint = fingerprint.filter(|_| self.locate_strand().0 == 0);
        self.change_flow(|flow| match fingerprint {
            Some(fingerprint) => flow.omission_hash += compute_hash(fingerprint),
            None => flow.is_imprecise = true,
        });
    }
}
