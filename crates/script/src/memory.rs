//! An in-memory [`Turn`] without concurrency, for tests and benchmarks of application code and of the engine.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use vatline_model::{
    AddError, Bounds, CellValue, Engine, ErrorCode, Execution, Failure, Invocation, InvocationKind, Key, KeyRange,
    Message, NotFetched, Row, RowAddress, SavepointEnd, Scan, TimelineId, Turn, decode_counter, encode_counter,
};

/// How the rows outside the target's timeline become available.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FetchMode {
    /// They always are.
    #[default]
    Local,
    /// [`Turn::wait_for_fetches`] returns true, as in the background lane.
    Blocking,
    /// [`Turn::wait_for_fetches`] returns false and the execution is repeated, as in the inline lane.
    Repeating,
}

/// The rows of all timelines.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    pub rows: BTreeMap<RowAddress, Row>,
    /// The messages of committed transactions with their delays in milliseconds, in send order.
    pub messages: Vec<(Message, u64)>,
    pub fetch_mode: FetchMode,
    /// The highest timeline in use. `claim_vat` returns the ones above it.
    pub last_timeline: TimelineId,
    /// The timelines that `poll_vats` omits.
    pub abandoned_vats: BTreeSet<TimelineId>,
    /// The target of the latest creation of a root.
    pub root_object: Option<vatline_model::ObjectId>,
}

/// What the last execution of a transaction did. A row that is read or deleted whole has no column.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    pub reads: Vec<(RowAddress, Option<Key>)>,
    pub writes: Vec<(RowAddress, Option<Key>)>,
    pub additions: Vec<(RowAddress, Key)>,
    /// Summed over all executions, as is `fetched_row_count`.
    pub fetch_round_count: usize,
    pub fetched_row_count: usize,
    pub upgrade_count: usize,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    Row(RowAddress),
    Scan(TimelineId, Scan),
}

/// The lengths of a turn's lists.
#[derive(Default)]
struct Savepoint {
    undo_count: usize,
    purge_count: usize,
    message_count: usize,
    read_count: usize,
    write_count: usize,
    addition_count: usize,
}

/// One transaction. It changes the store in place, and undoes that unless it commits.
pub struct MemoryTurn<'a> {
    store: &'a mut MemoryStore,
    root_timeline: TimelineId,
    fetched: BTreeSet<Request>,
    requested: Vec<Request>,
    undo_log: Vec<(RowAddress, Row)>,
    purged_prefixes: Vec<RowAddress>,
    messages: Vec<(Message, u64)>,
    claimed_count: u32,
    savepoints: Vec<Savepoint>,
    failed_upgrades: BTreeMap<Bytes, Failure>,
    trace: Trace,
}

impl MemoryStore {
    /// Runs one transaction, and commits it if it returns and is not a query. The upgrades that it requires run first.
    pub fn run_transaction(&mut self, engine: &mut dyn Engine, invocation: &Invocation) -> (Execution, Trace) {
        self.last_timeline = self.last_timeline.max(invocation.target.timeline);
        if invocation.kind == InvocationKind::CreateRoot {
            self.root_object = Some(invocation.target.object);
        }
        let mut turn = MemoryTurn::new(self, invocation.target.timeline);
        loop {
            let execution = engine.execute(invocation, &mut turn);
            let console_lines = engine.take_console_lines();
            engine.publish_console_lines(console_lines);
            let trace = turn.trace.clone();
            match (&execution, invocation.kind) {
                (
                    Execution::Returned(_),
                    InvocationKind::Call
                    | InvocationKind::CreateRoot
                    | InvocationKind::Upgrade
                    | InvocationKind::ReplaceReference { .. },
                ) => turn.commit(),
                _ => turn.roll_back(),
            }
            match execution {
                Execution::Incomplete => {}
                Execution::UpgradesRequired(arguments) => {
                    turn.trace.upgrade_count += arguments.len();
                    turn.fetched.clear();
                    turn.failed_upgrades.extend(turn.store.run_upgrades(engine, invocation, arguments));
                }
                execution => return (execution, trace),
            }
        }
    }

    /// Returns the failures, by the arguments of their upgrades.
    fn run_upgrades(
        &mut self,
        engine: &mut dyn Engine,
        cause: &Invocation,
        upgrades: Vec<Bytes>,
    ) -> Vec<(Bytes, Failure)> {
        let run_upgrade = |arguments: Bytes| {
            let mut seed = [0; 16];
            blake3::Hasher::new().update(&cause.seed).update(&arguments).finalize_xof().fill(&mut seed);
            let upgrade = Invocation { kind: InvocationKind::Upgrade, arguments, seed, ..cause.clone() };
            match self.run_transaction(engine, &upgrade).0 {
                Execution::Returned(_) => None,
                Execution::Failed(failure) | Execution::MethodMissing(failure) => Some((upgrade.arguments, failure)),
                execution => {
                    Some((upgrade.arguments, Failure::new(ErrorCode::LimitExceeded, format!("{execution:?}"))))
                }
            }
        };
        upgrades.into_iter().filter_map(run_upgrade).collect()
    }
}

impl<'a> MemoryTurn<'a> {
    /// The rows of `root_timeline` need no fetch.
    pub fn new(store: &'a mut MemoryStore, root_timeline: TimelineId) -> Self {
        Self {
            store,
            root_timeline,
            fetched: BTreeSet::new(),
            requested: Vec::new(),
            undo_log: Vec::new(),
            purged_prefixes: Vec::new(),
            messages: Vec::new(),
            claimed_count: 0,
            savepoints: Vec::new(),
            failed_upgrades: BTreeMap::new(),
            trace: Trace::default(),
        }
    }

    /// Undoes the last execution. The fetched rows remain fetched.
    pub fn roll_back(&mut self) {
        self.return_to(&Savepoint::default());
        self.claimed_count = 0;
    }

    fn return_to(&mut self, savepoint: &Savepoint) {
        for (address, row) in self.undo_log.split_off(savepoint.undo_count).into_iter().rev() {
            self.store_row(&address, row);
        }
        self.purged_prefixes.truncate(savepoint.purge_count);
        self.messages.truncate(savepoint.message_count);
        self.trace.reads.truncate(savepoint.read_count);
        self.trace.writes.truncate(savepoint.write_count);
        self.trace.additions.truncate(savepoint.addition_count);
    }

    fn commit(&mut self) {
        for prefix in std::mem::take(&mut self.purged_prefixes) {
            let range = KeyRange::from_prefix(&prefix.key);
            self.store.rows.extract_if(get_addresses(prefix.timeline, &range), |_, _| true).for_each(drop);
        }
        self.store.messages.append(&mut self.messages);
        self.store.last_timeline.0 += self.claimed_count;
    }

    fn is_local(&self, timeline: TimelineId) -> bool {
        self.store.fetch_mode == FetchMode::Local
            || timeline == self.root_timeline
            || timeline > self.store.last_timeline
    }

    fn is_fetched(&self, row: &RowAddress) -> bool {
        self.is_local(row.timeline) || self.fetched.contains(&Request::Row(row.clone()))
    }

    fn require_row(&mut self, row: &RowAddress) -> Result<Row, NotFetched> {
        self.peek_row(row).ok_or_else(|| {
            self.requested.push(Request::Row(row.clone()));
            NotFetched
        })
    }

    fn store_row(&mut self, address: &RowAddress, row: Row) {
        if row.is_empty() {
            self.store.rows.remove(address);
        } else {
            self.store.rows.insert(address.clone(), row);
        }
    }

    fn update_row(&mut self, address: &RowAddress, update: impl FnOnce(&Row) -> Row) {
        let previous = self.store.rows.get(address).cloned().unwrap_or_default();
        self.store_row(address, update(&previous));
        self.undo_log.push((address.clone(), previous));
    }
}

fn get_addresses(timeline: TimelineId, range: &KeyRange) -> std::ops::Range<RowAddress> {
    RowAddress { timeline, key: range.start.clone() }..RowAddress { timeline, key: range.end.clone() }
}

impl Turn for MemoryTurn<'_> {
    fn get_root_object(&self) -> Option<vatline_model::ObjectId> {
        self.store.root_object
    }

    fn poll_vats(
        &mut self,
        _job: vatline_model::ObjectId,
        first_vat: TimelineId,
        limit: usize,
    ) -> Option<Vec<TimelineId>> {
        let vats = (first_vat.0..=self.store.last_timeline.0.max(TimelineId::ROOT.0)).map(TimelineId);
        Some(vats.filter(|vat| !self.store.abandoned_vats.contains(vat)).take(limit).collect())
    }

    /// This store does not tell the delivery of one of its messages from a call.
    fn is_message(&self) -> bool {
        true
    }

    fn read_cell(&mut self, row: &RowAddress, column: &[u8]) -> Result<Option<CellValue>, NotFetched> {
        let cell = self.require_row(row)?.copy_column(column);
        self.trace.reads.push((row.clone(), Some(column.into())));
        Ok(cell)
    }

    fn read_row(&mut self, row: &RowAddress) -> Result<Row, NotFetched> {
        self.require_row(row).inspect(|_| self.trace.reads.push((row.clone(), None)))
    }

    fn peek_row(&mut self, row: &RowAddress) -> Option<Row> {
        self.is_fetched(row).then(|| self.store.rows.get(row).cloned().unwrap_or_default())
    }

    fn scan_rows(&mut self, timeline: TimelineId, scan: &Scan) -> Result<Vec<(Key, Row)>, NotFetched> {
        let request = Request::Scan(timeline, scan.clone());
        if !self.is_local(timeline) && !self.fetched.contains(&request) {
            self.requested.push(request);
            return Err(NotFetched);
        }
        let mut rows = self.store.rows.range(get_addresses(timeline, &scan.range));
        let ordered_rows = std::iter::from_fn(|| if scan.is_reverse { rows.next_back() } else { rows.next() });
        Ok(ordered_rows.take(scan.limit as usize).map(|(address, row)| (address.key.clone(), row.clone())).collect())
    }

    fn create_row(&mut self, row: &RowAddress) {
        assert!(!self.store.rows.contains_key(row), "created row={row:?} exists");
        if !self.is_local(row.timeline) {
            self.fetched.insert(Request::Row(row.clone()));
        }
    }

    fn write_cell(&mut self, row: &RowAddress, column: &[u8], value: Option<CellValue>) {
        self.trace.writes.push((row.clone(), Some(column.into())));
        self.update_row(row, |previous| previous.with_changes([(column, value.as_deref())]));
    }

    fn delete_row(&mut self, row: &RowAddress) {
        self.trace.writes.push((row.clone(), None));
        self.update_row(row, |_| Row::default());
    }

    fn add_to_cell(
        &mut self,
        row: &RowAddress,
        column: &[u8],
        delta: i64,
        bounds: Option<Bounds>,
    ) -> Result<(), AddError> {
        if let Some(Bounds { min, max }) = bounds {
            let value =
                decode_counter(self.require_row(row).map_err(|NotFetched| AddError::NotFetched)?.get_column(column));
            if !(min..=max).contains(&(value + delta)) {
                return Err(AddError::OutOfBounds { value });
            }
        }
        self.trace.additions.push((row.clone(), column.into()));
        self.update_row(row, |previous| {
            let sum = encode_counter(decode_counter(previous.get_column(column)) + delta);
            previous.with_changes([(column, Some(&sum[..]))])
        });
        Ok(())
    }

    fn purge_rows(&mut self, prefix: &RowAddress) {
        self.purged_prefixes.push(prefix.clone());
    }

    fn send_message(&mut self, _timeline: TimelineId, message: Message, delay_ms: u64) {
        self.messages.push((message, delay_ms));
    }

    /// Its message stays in [`MemoryStore::messages`] after a cancellation.
    fn set_cancellable_timer(&mut self, handle: &RowAddress, message: Message, delay_ms: u64) {
        self.create_row(handle);
        self.write_cell(handle, &[], Some(CellValue::new()));
        self.send_message(handle.timeline, message, delay_ms);
    }

    fn claim_vat(&mut self, _replica_count: Option<u8>) -> Result<TimelineId, NotFetched> {
        self.claimed_count += 1;
        Ok(TimelineId(self.store.last_timeline.0 + self.claimed_count))
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<Failure> {
        self.failed_upgrades.get(arguments).cloned()
    }

    fn restart(&mut self) {
        self.roll_back();
    }

    fn create_savepoint(&mut self) {
        self.savepoints.push(Savepoint {
            undo_count: self.undo_log.len(),
            purge_count: self.purged_prefixes.len(),
            message_count: self.messages.len(),
            read_count: self.trace.reads.len(),
            write_count: self.trace.writes.len(),
            addition_count: self.trace.additions.len(),
        });
    }

    fn end_savepoint(&mut self, end: SavepointEnd) {
        let savepoint = self.savepoints.pop().expect("the engine ends only the savepoints that it created");
        match end {
            SavepointEnd::Release => {}
            SavepointEnd::RollBack => self.return_to(&Savepoint { read_count: self.trace.reads.len(), ..savepoint }),
            SavepointEnd::Forget => self.return_to(&savepoint),
        }
    }

    fn prefetch_row(&mut self, row: &RowAddress) {
        let _ = self.require_row(row);
    }

    fn wait_for_fetches(&mut self) -> bool {
        assert!(!self.requested.is_empty(), "the engine waits without a request");
        self.trace.fetch_round_count += 1;
        for request in self.requested.drain(..) {
            self.trace.fetched_row_count += usize::from(self.fetched.insert(request));
        }
        self.store.fetch_mode == FetchMode::Blocking
    }
}
