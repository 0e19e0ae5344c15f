//! Draws random programs. Each seed also draws its own mix, so that some seeds concentrate on a few features.

use std::collections::BTreeMap;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use vatline_model::{DeployNumber, TimelineId};

use super::program::*;

/// The registers of this object give the delivery order of each channel into its timeline.
const CHANNEL_OBJECT_INDEX: u8 = 200;
const MAX_BITS_PER_COUNTER: u64 = 60;
/// An element of [`Set::Rows`] is a random slot in its upper half and a unique number in its lower half.
const SLOT_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StepKind {
    Read,
    ReadObject,
    Append,
    TakeSerial,
    Transfer,
    TransferCounters,
    Audit,
    InsertBit,
    ReadBits,
    InsertRow,
    Scan,
    RemoveRow,
    Send,
    SetTimer,
    CreateVat,
    Purge,
    ExceedBudget,
    Throw,
}

use StepKind::*;

const BASE_WEIGHTS: [(StepKind, u32); 18] = [
    (Read, 20),
    (ReadObject, 5),
    (Append, 30),
    (TakeSerial, 20),
    (Transfer, 15),
    (TransferCounters, 20),
    (Audit, 3),
    (InsertBit, 10),
    (ReadBits, 8),
    (InsertRow, 10),
    (Scan, 8),
    (RemoveRow, 5),
    (Send, 12),
    (SetTimer, 3),
    (CreateVat, 1),
    (Purge, 1),
    (ExceedBudget, 2),
    (Throw, 3),
];
const QUERY_KINDS: [StepKind; 6] = [Read, ReadObject, Audit, ReadBits, Scan, ExceedBudget];
/// Steps that cannot throw, so that the checker knows which handlers must commit.
const HANDLER_KINDS: [StepKind; 9] =
    [Read, Append, TakeSerial, InsertBit, ReadBits, InsertRow, Scan, Send, ExceedBudget];

pub struct Generator {
    /// The timelines that new programs may use.
    pub timelines: Vec<TimelineId>,
    /// The handlers that were generated with a [`Step::Throw`].
    pub throwing_handlers: Vec<ProgramId>,
    /// All fields that transfers use. An audit reads them.
    pub accounts: Vec<Field>,
    all_timelines: Vec<TimelineId>,
    rng: SmallRng,
    weights: Vec<(StepKind, u32)>,
    object_count: u8,
    field_count: u8,
    max_step_count: usize,
    /// The probability that a step leaves the root timeline.
    remote_probability: f64,
    hot_fields: Vec<Field>,
    /// The probability that a step of a call or a handler depends on a serial number from one of `hot_fields`.
    select_probability: f64,
    bit_counts: BTreeMap<Field, u64>,
    last_program: ProgramId,
    last_element: u64,
}

impl Generator {
    pub fn new(mut rng: SmallRng, timelines: Vec<TimelineId>) -> Self {
        let mut generator = Self {
            weights: BASE_WEIGHTS.map(|(kind, weight)| (kind, weight * [0, 1, 1, 4][rng.random_range(0..4)])).into(),
            object_count: *[1, 2, 4, 16].choose(&mut rng).expect("the list is not empty"),
            field_count: rng.random_range(1..=3),
            max_step_count: rng.random_range(1..=5),
            remote_probability: rng.random_range(0.2..1.0),
            all_timelines: timelines.clone(),
            timelines,
            rng,
            throwing_handlers: Vec::new(),
            hot_fields: Vec::new(),
            select_probability: 0.0,
            accounts: Vec::new(),
            bit_counts: BTreeMap::new(),
            last_program: ProgramId(0),
            last_element: 0,
        };
        generator.hot_fields = generator.draw_distinct_fields(2);
        generator.accounts = generator.draw_distinct_fields(8);
        generator
    }

    /// Makes most calls use hot fields in up to three timelines, whose values decide what else they use.
    pub fn concentrate_on_hot_fields(&mut self) {
        self.hot_fields = self.draw_distinct_fields(3);
        self.select_probability = self.rng.random_range(0.3..0.9);
    }

    /// Returns a program with the given steps and a new id.
    pub fn create_program(&mut self, steps: Vec<Step>) -> Program {
        self.last_program.0 += 1;
        Program::new(self.last_program, steps)
    }

    /// Returns the timelines of the workload, including those that were removed from [`Self::timelines`].
    pub fn list_all_timelines(&self) -> Vec<TimelineId> {
        self.all_timelines.clone()
    }

    pub fn add_timelines(&mut self, timelines: impl IntoIterator<Item = TimelineId>) {
        for timeline in timelines {
            if !self.all_timelines.contains(&timeline) {
                self.all_timelines.push(timeline);
                self.timelines.push(timeline);
            }
        }
    }

    pub fn draw_timeline(&mut self) -> TimelineId {
        *self.timelines.choose(&mut self.rng).expect("the workload has a timeline")
    }

    pub fn draw_call(&mut self, root: TimelineId) -> Program {
        let step_count = self.rng.random_range(1..=self.max_step_count);
        let mut program = self.draw_program(root, step_count, |_| true);
        program.is_result_omitted = self.rng.random_bool(0.1);
        program
    }

    pub fn draw_query(&mut self, root: TimelineId) -> Program {
        let step_count = self.rng.random_range(1..=6);
        self.draw_program(root, step_count, |kind| QUERY_KINDS.contains(&kind))
    }

    /// Returns steps that read every cell that a program can have written in `timeline`.
    pub fn list_full_read_steps(&self, timeline: TimelineId) -> Vec<Step> {
        let read_object =
            |index| Step::ReadObject { object: ObjectAddress { timeline, index }, field_count: self.field_count };
        let counters = self.bit_counts.keys().filter(|field| field.object.timeline == timeline);
        let scan =
            Step::Scan { timeline, start: 0, end: u64::MAX, limit: 1_000_000, is_reverse: false, is_removing: false };
        (0..self.object_count).map(read_object).chain(counters.copied().map(Step::ReadBits)).chain([scan]).collect()
    }

    pub fn get_audit_step(&self) -> Step {
        Step::Audit(self.accounts.clone())
    }

    fn draw_program(&mut self, root: TimelineId, step_count: usize, is_allowed: impl Fn(StepKind) -> bool) -> Program {
        let weights: Vec<_> = self.weights.iter().copied().filter(|(kind, _)| is_allowed(*kind)).collect();
        let draw_step = |_| {
            let (mut kind, mut timeline) = (self.draw_kind(&weights), self.draw_step_timeline(root));
            let first = self.draw_step(timeline, kind);
            if !(is_allowed(Append) && self.select_probability > 0.0 && self.rng.random_bool(self.select_probability)) {
                return first;
            }
            // Alternatives of one kind in one timeline differ only in their keys, ranges, amounts or messages.
            let mut alternatives = vec![first];
            for _ in 0..self.rng.random_range(0..=3) {
                if self.rng.random_bool(0.2) {
                    (kind, timeline) = (self.draw_kind(&weights), self.draw_step_timeline(root));
                }
                alternatives.push(self.draw_step(timeline, kind));
            }
            match self.filter_usable(&self.hot_fields).choose(&mut self.rng) {
                Some(&source) => Step::Select { source, alternatives },
                None => alternatives.swap_remove(0),
            }
        };
        let steps = (0..step_count).map(draw_step).collect();
        let mut program = Program { is_prefetching: self.rng.random_bool(0.7), ..self.create_program(steps) };
        program.steps.extend((!program.id.0.is_multiple_of(4)).then_some(Step::AllowGuesses));
        program
    }

    fn draw_kind(&mut self, weights: &[(StepKind, u32)]) -> StepKind {
        weights.choose_weighted(&mut self.rng, |entry| entry.1).map_or(Read, |entry| entry.0)
    }

    fn draw_step_timeline(&mut self, root: TimelineId) -> TimelineId {
        if self.rng.random_bool(self.remote_probability) { self.draw_timeline() } else { root }
    }

    fn draw_step(&mut self, timeline: TimelineId, kind: StepKind) -> Step {
        self.try_draw_step(timeline, kind).unwrap_or_else(|| Step::Read(self.draw_field(timeline)))
    }

    /// Returns `None` if no step of `kind` is possible at present.
    fn try_draw_step(&mut self, timeline: TimelineId, kind: StepKind) -> Option<Step> {
        let field = self.draw_field(timeline);
        let is_unrestricted = self.timelines.len() == self.all_timelines.len();
        Some(match kind {
            Read => Step::Read(field),
            ReadObject => Step::ReadObject { object: field.object, field_count: self.field_count },
            Append => Step::Append(field),
            TakeSerial => {
                let source = *self.filter_usable(&self.hot_fields).choose(&mut self.rng)?;
                let candidates = (0..self.rng.random_range(1..=3)).map(|_| self.draw_field(timeline)).collect();
                Step::TakeSerial { source, candidates }
            }
            Transfer | TransferCounters => {
                let [from, to] = self.filter_usable(&self.accounts).choose_multiple_array(&mut self.rng)?;
                let amount = self.rng.random_range(1..=BALANCE_LIMIT * 2 / 3);
                if kind == Transfer {
                    Step::Transfer { from, to, amount }
                } else {
                    Step::TransferCounters { from, to, amount }
                }
            }
            Audit => is_unrestricted.then(|| self.get_audit_step())?,
            InsertBit => {
                let bit_count = self.bit_counts.entry(field).or_default();
                let element = Some(*bit_count).filter(|&element| element < MAX_BITS_PER_COUNTER)?;
                *bit_count += 1;
                Step::Insert { set: Set::Bits(field), element }
            }
            ReadBits => Step::ReadBits(field),
            InsertRow => {
                self.last_element += 1;
                let element = self.rng.random_range(0..SLOT_COUNT) << 32 | self.last_element;
                Step::Insert { set: Set::Rows(timeline), element }
            }
            Scan | RemoveRow => {
                let start = self.rng.random_range(0..SLOT_COUNT);
                let end = self.rng.random_range(start + 1..=SLOT_COUNT);
                let (limit, is_reverse) = (1 << self.rng.random_range(0..6), self.rng.random());
                Step::Scan {
                    timeline,
                    start: start << 32,
                    end: end << 32,
                    limit,
                    is_reverse,
                    is_removing: kind == RemoveRow,
                }
            }
            Send | SetTimer => {
                let destination = self.draw_timeline();
                let delay_ms = if kind == SetTimer { self.rng.random_range(1..2000) } else { 0 };
                let handler = self.draw_handler(timeline, destination);
                Step::Send { sender: field.object, destination, delay_ms, handler }
            }
            CreateVat => {
                is_unrestricted.then_some(Step::CreateVat { replica_count: self.rng.random_bool(0.2).then_some(5) })?
            }
            Purge => Step::Purge(timeline),
            ExceedBudget => Step::ExceedBudget,
            Throw if self.rng.random_bool(0.2) => Step::CallMethodOf(DeployNumber(2)),
            Throw => Step::Throw,
        })
    }

    fn draw_handler(&mut self, source: TimelineId, destination: TimelineId) -> Program {
        let (step_count, can_send) = (self.rng.random_range(0..=2), self.rng.random_bool(0.3));
        let is_allowed = move |kind| HANDLER_KINDS.contains(&kind) && (can_send || kind != Send);
        let mut handler = self.draw_program(destination, step_count, is_allowed);
        let object = ObjectAddress { timeline: destination, index: CHANNEL_OBJECT_INDEX };
        handler.steps.insert(0, Step::Append(Field { object, index: source.0 as u8 }));
        if self.rng.random_bool(0.05) {
            handler.steps.push(Step::Throw);
            self.throwing_handlers.push(handler.id);
        }
        handler
    }

    fn draw_field(&mut self, timeline: TimelineId) -> Field {
        let object = ObjectAddress { timeline, index: self.rng.random_range(0..self.object_count) };
        Field { object, index: self.rng.random_range(0..self.field_count) }
    }

    fn draw_distinct_fields(&mut self, max_count: usize) -> Vec<Field> {
        let mut fields = Vec::new();
        for _ in 0..self.rng.random_range(max_count / 2..=max_count) {
            let timeline = self.draw_timeline();
            fields.push(self.draw_field(timeline));
        }
        fields.sort();
        fields.dedup();
        fields
    }

    fn filter_usable(&self, fields: &[Field]) -> Vec<Field> {
        fields.iter().copied().filter(|field| self.timelines.contains(&field.object.timeline)).collect()
    }
}
