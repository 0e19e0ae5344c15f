//! An [`Engine`] that interprets a [`Program`], so that simulations need no JavaScript.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use vatline_model::{
    AddError, Bounds, CellValue, ClassId, DeployNumber, ENCODED_UNDEFINED, Engine, ErrorCode, Execution, Failure,
    Invocation, InvocationKind, Key, KeyRange, KeySpace, Lane, Message, NotFetched, ObjectId, Reference, RowAddress,
    Scan, TimelineId, Turn, decode_counter,
};

use super::{
    guesses::record_execution,
    payload::{decode_payload, encode_payload},
    program::*,
};

pub const METHOD: &str = "run";

const REGISTER_COLUMN: u8 = b'r';
const COUNTER_COLUMN: u8 = b'c';
const BITS_COLUMN: u8 = b'b';

const ELEMENT_TABLE: u8 = b'e';
const RECORD_TABLE: u8 = b'r';
const VAT_TABLE: u8 = b'v';
const PURGE_TABLE: u8 = b'p';

pub struct ProgramEngine {
    lane: Lane,
    deploy: DeployNumber,
}

impl ProgramEngine {
    pub fn new(lane: Lane) -> Self {
        Self { lane, deploy: DeployNumber(0) }
    }
}

impl Engine for ProgramEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, _bundle: &Bytes) -> Result<(), Failure> {
        self.deploy = deploy;
        Ok(())
    }

    fn get_deploy(&self) -> DeployNumber {
        self.deploy
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        if invocation.kind == InvocationKind::CreateRoot {
            return Execution::Returned(Bytes::from_static(ENCODED_UNDEFINED));
        }
        let program: Program = decode_payload(&invocation.arguments).expect("the arguments hold a program");
        let mut interpreter = Interpreter {
            engine: self,
            turn,
            id: program.id,
            wall_time_ms: invocation.wall_time_ms,
            observations: Vec::new(),
            can_guess: program.steps.contains(&Step::AllowGuesses),
            has_guessed: false,
        };
        let result = interpreter.run_program(&program, invocation);
        record_execution(program.id, interpreter.has_guessed && result.is_ok(), &interpreter.observations);
        match result {
            Ok(()) if program.is_result_omitted => Execution::Returned(Bytes::from_static(ENCODED_UNDEFINED)),
            Ok(()) => Execution::Returned(encode_payload(&interpreter.observations)),
            Err(Stop::Incomplete) => Execution::Incomplete,
            Err(Stop::OverBudget) => Execution::OverBudget,
            Err(Stop::UpgradesRequired(arguments)) => Execution::UpgradesRequired(arguments),
            Err(Stop::UpgradeFailed(failure)) => Execution::Failed(failure),
            Err(Stop::Failed(code)) => {
                let message = serde_json::to_string(&interpreter.observations).expect("observations are serializable");
                let failure = Failure::new(code, message);
                if code == ErrorCode::MethodNotAllowed {
                    Execution::MethodMissing(failure)
                } else {
                    Execution::Failed(failure)
                }
            }
        }
    }
}

/// Returns what a program had observed when it threw, or `None` if `failure` does not come from a program.
pub fn decode_failure(failure: &Failure) -> Option<Vec<Observation>> {
    serde_json::from_str(&failure.message).ok()
}

/// Returns the target of the programs whose root is `timeline`.
pub fn get_target(timeline: TimelineId) -> Reference {
    Reference { timeline, object: ObjectId([0; 12]), class: ClassId(1), facet: None }
}

enum Stop {
    Incomplete,
    OverBudget,
    UpgradesRequired(Vec<Bytes>),
    UpgradeFailed(Failure),
    Failed(ErrorCode),
}

struct Interpreter<'a> {
    engine: &'a ProgramEngine,
    turn: &'a mut dyn Turn,
    id: ProgramId,
    wall_time_ms: u64,
    observations: Vec<Observation>,
    can_guess: bool,
    has_guessed: bool,
}

impl Interpreter<'_> {
    fn run_program(&mut self, program: &Program, invocation: &Invocation) -> Result<(), Stop> {
        if program.is_prefetching {
            program.steps.iter().for_each(|step| self.prefetch_step(step));
        }
        program.steps.iter().try_for_each(|step| self.run_step(step))?;
        if self.observations.iter().any(Observation::is_write) {
            let copies = program.steps.iter().filter_map(|step| match *step {
                Step::CopyRecord(timeline) => Some(timeline),
                _ => None,
            });
            for timeline in copies.chain([invocation.target.timeline]) {
                let row = get_entry_row(timeline, RECORD_TABLE, self.id.0.into());
                self.turn.write_cell(&row, b"turn", Some(encode_cell(&self.observations)));
                self.add_unbounded(&row, b"count", 1);
            }
        }
        Ok(())
    }

    fn prefetch_step(&mut self, step: &Step) {
        let fields = match step {
            Step::Read(field) | Step::Append(field) | Step::ReadBits(field) | Step::Prefetch(field) => {
                std::slice::from_ref(field)
            }
            Step::TakeSerial { source, .. } | Step::Select { source, .. } => std::slice::from_ref(source),
            Step::Transfer { from, to, .. } | Step::TransferCounters { from, to, .. } => &[*from, *to],
            Step::Audit(fields) => fields,
            _ => &[],
        };
        for field in fields {
            let row = self.declare_object(field.object);
            self.turn.prefetch_row(&row);
        }
    }

    /// Returns the row of `object`, which the turn may now have guessed.
    fn declare_object(&mut self, object: ObjectAddress) -> RowAddress {
        let row = get_object_row(object);
        if self.can_guess {
            let is_missing = self.turn.peek_row(&row).is_none();
            self.turn.declare_object(&row, get_target(object.timeline).class);
            self.has_guessed |= is_missing && self.turn.peek_row(&row).is_some();
        }
        row
    }

    fn run_step(&mut self, step: &Step) -> Result<(), Stop> {
        match *step {
            Step::Read(field) => drop(self.observe_register(field)?),
            Step::ReadObject { object, field_count } => {
                let address = self.declare_object(object);
                let row = self.fetch(|turn| turn.read_row(&address))?;
                for index in 0..field_count {
                    let value = decode_register(row.get_column(&[REGISTER_COLUMN, index]));
                    self.observations.push(Observation::Read { field: Field { object, index }, value });
                }
            }
            Step::Append(field) => drop(self.append(field, 0)?),
            Step::TakeSerial { source, ref candidates } => {
                let serial = self.append(source, 0)?.length as usize;
                self.append(candidates[serial % candidates.len()], 0)?;
            }
            Step::Select { source, ref alternatives } => {
                let serial = self.append(source, 0)?.length as usize;
                self.run_step(&alternatives[serial % alternatives.len()])?;
            }
            Step::IfUnequal { fields: [first, second], ref steps } => {
                if self.observe_register(first)?.length != self.observe_register(second)?.length {
                    steps.iter().try_for_each(|step| self.run_step(step))?;
                }
            }
            Step::ReadSerial { source, ref candidates } => {
                let serial = self.observe_register(source)?.length.saturating_sub(1) as usize;
                self.observe_register(candidates[serial % candidates.len()])?;
            }
            Step::ScanUntilNow(timeline) => {
                let end = self.wall_time_ms - crate::cluster::WALL_CLOCK_ORIGIN.as_millis() as u64;
                self.run_step(&Step::Scan {
                    timeline,
                    start: 0,
                    end,
                    limit: 20,
                    is_reverse: true,
                    is_removing: false,
                })?;
            }
            Step::Probe { field, queued } => {
                let read =
                    |turn: &mut dyn Turn, field: Field| turn.read_cell(&get_object_row(field.object), &[]).map(drop);
                self.fetch(|turn| read(turn, field).inspect_err(|_| _ = read(turn, queued)))?;
            }
            Step::Transfer { from, to, amount } => {
                self.append(to, amount)?;
                if self.append(from, -amount)?.balance < -BALANCE_LIMIT {
                    return Err(Stop::Failed(ErrorCode::ApplicationError));
                }
            }
            Step::TransferCounters { from, to, amount } => {
                self.add_bounded(to, amount)?;
                self.add_bounded(from, -amount)?;
            }
            Step::Audit(ref fields) => {
                let (mut registers, mut counters) = (Vec::new(), Vec::new());
                for &field in fields {
                    registers.push(self.observe_register(field)?.balance);
                    counters.push((field, decode_counter(self.read_field(field, COUNTER_COLUMN)?.as_deref())));
                }
                self.observations.push(Observation::Audited { registers, counters });
            }
            Step::Insert { set, element } => {
                match set {
                    Set::Rows(timeline) => {
                        let row = get_entry_row(timeline, ELEMENT_TABLE, element);
                        self.turn.write_cell(&row, b"", Some(CellValue::copy_from_slice(b"present")));
                    }
                    Set::Bits(field) => {
                        let row = self.declare_object(field.object);
                        self.add_unbounded(&row, &[BITS_COLUMN, field.index], 1 << element);
                    }
                }
                self.observations.push(Observation::Inserted { set, element });
            }
            Step::ReadBits(field) => {
                let bits = decode_counter(self.read_field(field, BITS_COLUMN)?.as_deref());
                let elements = (0..64).filter(|bit| bits >> bit & 1 == 1).collect();
                self.observations.push(Observation::Scanned { set: Set::Bits(field), start: 0, end: 64, elements });
            }
            Step::Scan { timeline, start, end, limit, is_reverse, is_removing } => {
                let get_key = |element| get_entry_row(timeline, ELEMENT_TABLE, element).key;
                let scan = Scan { range: KeyRange { start: get_key(start), end: get_key(end) }, limit, is_reverse };
                let rows = self.fetch(|turn| turn.scan_rows(timeline, &scan))?;
                let elements: Vec<u64> = rows.iter().map(|(key, _)| decode_entry_number(key)).collect();
                let (start, end) = match elements.last() {
                    Some(&last) if elements.len() == limit as usize && is_reverse => (last, end),
                    Some(&last) if elements.len() == limit as usize => (start, last + 1),
                    _ => (start, end),
                };
                let (set, first) = (Set::Rows(timeline), elements.first().copied());
                self.observations.push(Observation::Scanned { set, start, end, elements });
                if let Some(element) = first.filter(|_| is_removing) {
                    self.turn.delete_row(&get_entry_row(timeline, ELEMENT_TABLE, element));
                    self.observations.push(Observation::Removed { set, element });
                }
            }
            Step::Send { sender, destination, delay_ms, ref handler } => {
                let message = Message {
                    target: get_target(destination),
                    method: METHOD.into(),
                    arguments: encode_payload(handler),
                    deploy: self.engine.deploy,
                };
                self.turn.send_message(sender.timeline, message, delay_ms);
                self.observations.push(Observation::Sent { sender, destination, delay_ms, handler: handler.id });
            }
            Step::CreateVat { replica_count } => {
                let timeline = self.fetch(|turn| turn.claim_vat(replica_count))?;
                let row = get_entry_row(timeline, VAT_TABLE, self.id.0.into());
                self.turn.create_row(&row);
                self.turn.write_cell(&row, b"", Some(CellValue::copy_from_slice(b"created")));
                self.observations.push(Observation::VatCreated(timeline));
            }
            Step::ReadVat(timeline) => {
                let rows = self.fetch(|turn| turn.scan_rows(timeline, &get_table_scan(VAT_TABLE)))?;
                let creators = rows.iter().map(|(key, _)| ProgramId(decode_entry_number(key) as u32)).collect();
                self.observations.push(Observation::VatRead { timeline, creators });
            }
            Step::Purge(timeline) => {
                let prefix = get_entry_row(timeline, PURGE_TABLE, self.id.0.into());
                for suffix in 0..3 {
                    let row = RowAddress { timeline, key: prefix.key.clone().with_suffix(&[suffix]) };
                    self.turn.write_cell(&row, b"", Some(CellValue::copy_from_slice(b"unreachable")));
                }
                self.turn.purge_rows(&prefix);
            }
            Step::ListRecords(timeline) => {
                for (key, row) in self.fetch(|turn| turn.scan_rows(timeline, &get_table_scan(RECORD_TABLE)))? {
                    self.observations.push(Observation::Listed(Record {
                        program: ProgramId(decode_entry_number(&key) as u32),
                        commit_count: decode_counter(row.get_column(b"count")),
                        observations: decode_cell(row.get_column(b"turn").expect("a record has a turn")),
                    }));
                }
            }
            Step::ExceedBudget if self.engine.lane == Lane::Inline => return Err(Stop::OverBudget),
            Step::ExceedBudget => {}
            Step::CallMethodOf(deploy) if deploy > self.engine.deploy => {
                return Err(Stop::Failed(ErrorCode::MethodNotAllowed));
            }
            Step::CallMethodOf(_) | Step::CopyRecord(_) | Step::Prefetch(_) | Step::AllowGuesses => {}
            Step::ListUpgrade(ref upgrade) => self.turn.list_upgrade(encode_payload(upgrade)),
            Step::RequireUpgrades(ref upgrades) => {
                let arguments: Vec<_> = upgrades.iter().map(encode_payload).collect();
                let failure = arguments.iter().find_map(|arguments| self.turn.find_upgrade_failure(arguments));
                return Err(failure.map_or(Stop::UpgradesRequired(arguments), Stop::UpgradeFailed));
            }
            Step::Throw => return Err(Stop::Failed(ErrorCode::ApplicationError)),
        }
        Ok(())
    }

    /// Repeats `operation` until its data has been fetched.
    fn fetch<T>(&mut self, mut operation: impl FnMut(&mut dyn Turn) -> Result<T, NotFetched>) -> Result<T, Stop> {
        loop {
            match operation(self.turn) {
                Ok(value) => return Ok(value),
                Err(NotFetched) if self.turn.wait_for_fetches() => {}
                Err(NotFetched) => return Err(Stop::Incomplete),
            }
        }
    }

    fn read_field(&mut self, field: Field, column_kind: u8) -> Result<Option<CellValue>, Stop> {
        let row = self.declare_object(field.object);
        self.fetch(|turn| turn.read_cell(&row, &[column_kind, field.index]))
    }

    fn observe_register(&mut self, field: Field) -> Result<Register, Stop> {
        let value = decode_register(self.read_field(field, REGISTER_COLUMN)?.as_deref());
        self.observations.push(Observation::Read { field, value });
        Ok(value)
    }

    /// Appends this program to a register, adds `delta` to its balance, and returns the new value.
    fn append(&mut self, field: Field, delta: i64) -> Result<Register, Stop> {
        let previous = decode_register(self.read_field(field, REGISTER_COLUMN)?.as_deref());
        let value = Register { length: previous.length + 1, last_writer: self.id, balance: previous.balance + delta };
        self.turn.write_cell(&get_object_row(field.object), &[REGISTER_COLUMN, field.index], Some(encode_cell(&value)));
        self.observations.push(Observation::Appended { field, previous });
        Ok(value)
    }

    fn add_bounded(&mut self, field: Field, delta: i64) -> Result<(), Stop> {
        let (row, bounds) = (self.declare_object(field.object), Bounds { min: -BALANCE_LIMIT, max: BALANCE_LIMIT });
        let is_in_bounds =
            self.fetch(|turn| match turn.add_to_cell(&row, &[COUNTER_COLUMN, field.index], delta, Some(bounds)) {
                Ok(()) => Ok(true),
                Err(AddError::OutOfBounds { .. }) => Ok(false),
                Err(AddError::NotFetched) => Err(NotFetched),
            })?;
        self.observations.push(Observation::Added { field, delta });
        if is_in_bounds { Ok(()) } else { Err(Stop::Failed(ErrorCode::CounterOutOfBounds)) }
    }

    fn add_unbounded(&mut self, row: &RowAddress, column: &[u8], delta: i64) {
        self.turn.add_to_cell(row, column, delta, None).expect("an addition without bounds cannot fail");
    }
}

fn get_object_row(object: ObjectAddress) -> RowAddress {
    RowAddress { timeline: object.timeline, key: Key::from_object(ObjectId([object.index; 12])) }
}

/// A table has the prefix of a collection, so that branches can lock ranges of it.
fn get_table_prefix(table: u8) -> Key {
    Key::new(KeySpace::Entry).with_suffix(&[0; size_of::<ObjectId>()]).with_suffix(&u64::from(table).to_be_bytes())
}

fn get_entry_row(timeline: TimelineId, table: u8, number: u64) -> RowAddress {
    RowAddress { timeline, key: get_table_prefix(table).with_suffix(&number.to_be_bytes()) }
}

fn get_table_scan(table: u8) -> Scan {
    Scan::forward(KeyRange::from_prefix(&get_table_prefix(table)), 1_000_000)
}

fn decode_entry_number(key: &Key) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("an entry key ends with its number"))
}

fn encode_cell(value: &impl Serialize) -> CellValue {
    postcard::to_stdvec(value).expect("cells are serializable")[..].into()
}

fn decode_cell<T: DeserializeOwned>(cell: &[u8]) -> T {
    postcard::from_bytes(cell).expect("the cell was written by encode_cell")
}

fn decode_register(cell: Option<&[u8]>) -> Register {
    cell.map(decode_cell).unwrap_or_default()
}
