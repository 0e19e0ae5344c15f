//! The boundary between application code and transactions.
//!
//! An [`Engine`] is a function of an [`Invocation`] and of the cells that it reads through a [`Turn`]. It keeps no
//! state between executions. When a cell has not been fetched, the engine runs whatever else can run and then calls
//! [`Turn::wait_for_fetches`]. That either blocks until the cells are there, or ends the execution, which the
//! transaction layer then repeats from the start.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CellValue, ClassId, ConsoleLine, DeployNumber, Failure, Key, Reference, Row, RowAddress, Scan, TimelineId,
};

/// The encoding of `undefined` in the value format. Every other value is opaque below the engine.
pub const ENCODED_UNDEFINED: &[u8] = &[0];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InvocationKind {
    /// A client's call or a delivered message.
    Call,
    /// Fails with `read_only` at the first write, except in an upgrade: see [`Execution::UpgradesRequired`].
    Query,
    /// Constructs the application's root class as `target`, unless that object exists. The result is `true` after
    /// that, or the current reference if `target` has been replaced.
    CreateRoot,
    /// A query that returns the class and the fields of `target` to an operator, without calling a method. If the
    /// invocation has a method and arguments, they are those of an [`crate::admin::transaction::EntryPage`]. With a
    /// method and no arguments, it returns only the object's revision.
    Inspect,
    /// Upgrades the object of the reference that is the only argument, if it exists and is outdated.
    Upgrade,
    /// Has the effect and the result of `replaceRef` in `target`, whose revision is not checked.
    ReplaceReference { revokes_facets: bool },
    /// Upgrades `target` with the code of a [`Candidate`], within the limits of a transaction. The caller discards the
    /// turn. The arguments are a [`DryRunRequest`], and the result is a [`DryRunResult`].
    DryRun,
    /// Starts a job over a class for an operator, and returns it. The arguments are those of the job's constructor.
    StartJob,
}

/// A planned deploy that is not active.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// Differs between candidates, even if they have the same `deploy`.
    pub id: u64,
    /// The number that it was planned for.
    pub deploy: DeployNumber,
    pub bundle: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunRequest {
    /// A [`Candidate::id`]. An engine that has not loaded it returns [`Execution::DeployMissing`].
    pub candidate: u64,
    pub has_sample: bool,
    /// The [`DryRunResult::next_cursor`] of the previous execution for this object.
    pub cursor: Option<EntryCursor>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunResult {
    /// `None` unless it was requested and the object is outdated.
    pub sample: Option<UpgradeSample>,
    /// Set if the object has collection entries that have yet to be checked.
    pub next_cursor: Option<EntryCursor>,
}

/// The last entry that a dry run has checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryCursor {
    pub field_name: String,
    /// Without the prefix of the collection.
    pub key: Key,
}

/// The fields of an object as JSON, which may be truncated and has no tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeSample {
    pub before: String,
    /// `null` if the migration destroys the object.
    pub after: String,
}

impl DryRunRequest {
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).expect("the request is serializable").into()
    }

    pub fn decode(encoded: &[u8]) -> Option<Self> {
        postcard::from_bytes(encoded).ok()
    }
}

impl DryRunResult {
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).expect("the result is serializable").into()
    }

    pub fn decode(encoded: &[u8]) -> Option<Self> {
        postcard::from_bytes(encoded).ok()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    pub kind: InvocationKind,
    pub target: Reference,
    pub method: String,
    /// An encoded array, with references and no tokens.
    pub arguments: Bytes,
    /// The value of `Date.now()`. It is the same in every execution of one transaction.
    pub wall_time_ms: u64,
    /// The seed of `Math.random()` and of new object and facet ids. It is unpredictable, and the same in every
    /// execution of one transaction, so that a repeated execution asks for the same cells.
    pub seed: [u8; 16],
}

/// A one-way message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub target: Reference,
    pub method: String,
    pub arguments: Bytes,
    /// The deploy of the sender. An executor with older code waits.
    pub deploy: DeployNumber,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Execution {
    /// The encoded result. All writes have been passed to the [`Turn`].
    Returned(Bytes),
    /// The transaction layer discards the writes, and reports the failure once the reads are validated.
    Failed(Failure),
    /// Like `Failed`, for a method that this deploy lacks. The transaction layer checks for a newer deploy first.
    MethodMissing(Failure),
    /// [`Turn::wait_for_fetches`] returned false.
    Incomplete,
    /// An object was written by a deploy that this engine does not have.
    DeployMissing(DeployNumber),
    /// Only in [`Lane::Inline`]: the execution needs more time or memory than that lane allows.
    OverBudget,
    /// The execution has met outdated objects, and is discarded. It runs again when one [`InvocationKind::Upgrade`] with
    /// each of these arguments has committed or aborted; see [`Turn::find_upgrade_failure`].
    UpgradesRequired(Vec<Bytes>),
}

/// Where an engine runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// On the protocol thread, with a budget small enough that replication does not notice.
    Inline,
    /// On a thread of its own, with the documented limits. Exceeding one fails with `limit_exceeded`.
    Background,
}

impl Lane {
    pub const INLINE_CPU_BUDGET: Duration = Duration::from_millis(5);
}

/// Runs application code. An engine is created for one [`Lane`] and stays on one thread.
pub trait Engine {
    /// Replaces the code with `bundle`, the output of the compiler.
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure>;

    /// Does the slow part of [`Self::install_deploy`] on another thread. Call it again until it returns true.
    fn prepare_deploy(&mut self, _deploy: DeployNumber, _bundle: &Bytes) -> bool {
        true
    }

    /// Loads `candidate` beside the installed deploy, in place of any other. Call it again until it returns true.
    fn prepare_candidate(&mut self, _candidate: &Candidate) -> Result<bool, Failure> {
        Ok(true)
    }

    fn unload_candidate(&mut self) {}

    /// Returns the class and the generation of the object in `row`. They do not depend on the installed deploy.
    fn classify_object(&self, _row: &Row) -> Option<(ClassId, u32)> {
        None
    }

    /// Returns false if `reference` is a facet of the object in `row`. A few facets of release 0.2.0 look like revisions.
    fn is_own_reference(&self, _row: &Row, reference: &Reference) -> bool {
        reference.get_revision().is_some()
    }

    /// Returns `None` unless the installed deploy has the class.
    fn get_class_name(&self, _class: ClassId) -> Option<String> {
        None
    }

    /// Returns true if `class` of the installed deploy has that public method. Any other name can be a user's text.
    fn is_method_declared(&self, _class: ClassId, _method: &str) -> bool {
        false
    }

    /// Returns true if a class of the installed deploy declares the field in `column`. Any other name can be a user's text.
    fn is_field_declared(&self, _column: &[u8]) -> bool {
        false
    }

    /// Returns the number of the installed deploy, or 0.
    fn get_deploy(&self) -> DeployNumber;

    /// Fails if the installed code would misread `invocation`, a message that the code of `deploy` has sent.
    fn check_message(&self, _invocation: &Invocation, _deploy: DeployNumber) -> Result<(), Failure> {
        Ok(())
    }

    /// Returns a message to send in the transaction that stores `message` as a dead letter. It may change what is stored.
    fn report_dead_letter(&self, _message: &mut Message, _failure: &Failure) -> Option<Message> {
        None
    }

    /// Returns a message to send in the transaction that discards the dead letter `message`.
    fn report_discard(&self, _message: &Message) -> Option<Message> {
        None
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution;

    /// Takes the console output of the latest execution, if that has returned or failed.
    fn take_console_lines(&mut self) -> Vec<ConsoleLine> {
        Vec::new()
    }

    /// Outputs `lines`, which may be another engine's. Requires that the reads of their execution are validated.
    fn publish_console_lines(&mut self, _lines: Vec<ConsoleLine>) {}

    /// Returns the total time in `execute`, without preemptions, so that the caller can yield to replication between executions.
    fn get_busy_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// The data is not here. The turn has noted the request; repeat it after [`Turn::wait_for_fetches`] returns true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotFetched;

/// The inclusive bounds of a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddError {
    NotFetched,
    /// Adding the delta to `value` violates the bounds. The cell now counts as read.
    OutOfBounds {
        value: i64,
    },
}

/// What becomes of the reads, writes and messages since a savepoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavepointEnd {
    /// All remain.
    Release,
    /// Only the reads remain, because the rest of the execution depends on them.
    RollBack,
    /// None remains, and the missing rows are only prefetched. Nothing that was read may influence the execution.
    Forget,
}

/// The cells of one transaction. Reads see the transaction's own writes, and every read is validated at commit.
///
/// Rows are fetched whole: once a read of a row has succeeded, or the row has been created, no operation on it returns
/// [`NotFetched`].
pub trait Turn {
    /// Reads one cell. It conflicts only with writes of that cell.
    fn read_cell(&mut self, row: &RowAddress, column: &[u8]) -> Result<Option<CellValue>, NotFetched>;

    /// Follows a [`Self::read_cell`] that has returned [`NotFetched`]. Returns true if the execution may continue as if the cell
    /// were absent. It is repeated if that is wrong.
    fn assume_absent_cell(&mut self, _row: &RowAddress, _column: &[u8]) -> bool {
        false
    }

    /// Fails until the results of [`Self::assume_absent_cell`] are verified. A wrong value must not steer a loop.
    fn check_assumptions(&self) -> Result<(), NotFetched> {
        Ok(())
    }

    /// Reads all cells of a row. It conflicts with every write of the row.
    fn read_row(&mut self, row: &RowAddress) -> Result<Row, NotFetched>;

    /// Returns a row without reading it, to find references to prefetch. It must not influence the execution.
    fn peek_row(&mut self, row: &RowAddress) -> Option<Row>;

    /// Returns the size of a fetched row before this transaction's writes, possibly from a guess or a stale copy. The
    /// transaction then commits only if that size is true, or if the row stays within [`crate::MAX_OBJECT_BYTES`].
    fn estimate_row_size(&mut self, row: &RowAddress) -> usize {
        self.peek_row(row).map_or(0, |row| row.get_byte_count())
    }

    /// Reads a range of rows. It conflicts with every write in the part of the range that the result covers.
    fn scan_rows(&mut self, timeline: TimelineId, scan: &Scan) -> Result<Vec<(Key, Row)>, NotFetched>;

    /// Declares that `row` is absent because its key contains a new random id, so that it is never fetched.
    fn create_row(&mut self, row: &RowAddress);

    /// Sets a cell, or removes it if `value` is `None`. The row need not be fetched.
    fn write_cell(&mut self, row: &RowAddress, column: &[u8], value: Option<CellValue>);

    /// Removes all cells of a row. The row need not be fetched.
    fn delete_row(&mut self, row: &RowAddress);

    /// Adds to a counter cell (see [`crate::encode_counter`]), commuting with other transactions. With `bounds`, the
    /// row must be fetched. Without, it need not be, and the call cannot fail.
    fn add_to_cell(
        &mut self,
        row: &RowAddress,
        column: &[u8],
        delta: i64,
        bounds: Option<Bounds>,
    ) -> Result<(), AddError>;

    /// Deletes the rows that start with `prefix.key` in the background after commit. They must be unreachable.
    fn purge_rows(&mut self, prefix: &RowAddress);

    /// Queues `message` in the outbox of the sending object's timeline, or as a timer if `delay_ms` is not 0.
    fn send_message(&mut self, timeline: TimelineId, message: Message, delay_ms: u64);

    /// Queues a timer, and creates the row `handle` in [`crate::KeySpace::TimerHandle`], which exists until the timer fires. Deleting
    /// that row cancels the timer.
    fn set_cancellable_timer(&mut self, handle: &RowAddress, message: Message, delay_ms: u64);

    /// Claims an empty timeline for this transaction. Each successful call returns another.
    fn claim_vat(&mut self, replica_count: Option<u8>) -> Result<TimelineId, NotFetched>;

    /// Counts a vat that a dry run does not claim toward the limits of the transaction.
    fn count_unclaimed_vat(&mut self) {}

    /// Returns false if `timeline` is a spare, which only a reference from after a restored backup can name. It fetches nothing.
    fn is_vat_claimed(&mut self, _timeline: TimelineId) -> bool {
        true
    }

    /// See [`crate::Placement::get_root_object`].
    fn get_root_object(&self) -> Option<crate::ObjectId>;

    /// Returns true if the invocation is a message, which only an object can have sent.
    fn is_message(&self) -> bool;

    /// See [`crate::Placement::poll_vats`]. Only a turn on the protocol thread of its root gets an answer.
    fn poll_vats(&mut self, _job: crate::ObjectId, _first_vat: TimelineId, _limit: usize) -> Option<Vec<TimelineId>> {
        None
    }

    /// Returns the failure of the upgrade with `arguments`, if an earlier execution has required it and it has aborted.
    fn find_upgrade_failure(&self, _arguments: &[u8]) -> Option<Failure> {
        None
    }

    /// Announces an element of [`Execution::UpgradesRequired`], which is committed even if the execution cannot be completed.
    fn list_upgrade(&mut self, _arguments: Bytes) {}

    /// Undoes all writes, messages and claims, for another execution. The reads remain. Requires that no savepoint is open.
    fn restart(&mut self);

    /// Marks a state that the turn can return to. Savepoints nest, and each ends before the execution does.
    fn create_savepoint(&mut self);

    /// Ends the latest savepoint.
    fn end_savepoint(&mut self, end: SavepointEnd);

    /// Hints that the row of `object` is about to be read. The turn may then guess it from others of its class.
    fn declare_object(&mut self, _object: &RowAddress, _class: ClassId) {}

    /// Hints that `row` is likely to be read. It is fetched along with the next rows that are needed.
    fn prefetch_row(&mut self, row: &RowAddress);

    /// Returns true when the requests that returned [`NotFetched`] should be repeated. After false, the engine
    /// returns [`Execution::Incomplete`]. Time spent here does not count as the execution's CPU time.
    fn wait_for_fetches(&mut self) -> bool;
}
