//! The programs that clients submit, and the observations that their executions report.
//!
//! Every value that a program writes names the program, so the observations alone determine the dependency graph.

use serde::{Deserialize, Serialize};
use vatline_model::{DeployNumber, TimelineId};

/// Accounts start at 0 and must stay within this distance of it.
pub const BALANCE_LIMIT: i64 = 20;

/// Unique within a simulation. Ids start at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectAddress {
    pub timeline: TimelineId,
    pub index: u8,
}

/// One field of an object. A register, a counter and a bit set with the same address are different cells of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Field {
    pub object: ObjectAddress,
    pub index: u8,
}

/// The value of a register: an append-only list of programs, and a balance. Each appender reports the value that it
/// replaced, so the length and the last element identify the whole list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub length: u32,
    pub last_writer: ProgramId,
    pub balance: i64,
}

/// A set whose elements are each inserted at most once and removed at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Set {
    /// One row per element, read by range scans.
    Rows(TimelineId),
    /// An unbounded counter. Element `n` is inserted by adding `1 << n`, so a read reveals which additions it saw.
    Bits(Field),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub id: ProgramId,
    pub steps: Vec<Step>,
    /// Prefetch the objects of all steps, instead of discovering them one round trip at a time.
    pub is_prefetching: bool,
    /// Return `undefined`, which the root does not store.
    pub is_result_omitted: bool,
}

impl Program {
    pub fn new(id: ProgramId, steps: Vec<Step>) -> Self {
        Self { id, steps, is_prefetching: true, is_result_omitted: false }
    }

    /// Returns true if the program writes whenever it commits.
    pub fn is_writing(&self) -> bool {
        use Step::*;
        self.steps.iter().any(|step| {
            let is_transfer = matches!(step, Transfer { .. } | TransferCounters { .. });
            is_transfer
                || matches!(
                    step,
                    Append(_) | TakeSerial { .. } | Select { .. } | Insert { .. } | Send { .. } | CreateVat { .. }
                )
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Read(Field),
    /// Reads the first `field_count` registers of an object with one whole-row read.
    ReadObject {
        object: ObjectAddress,
        field_count: u8,
    },
    Append(Field),
    /// Appends to `source`, and then to the candidate that the serial number (the list's length) selects.
    TakeSerial {
        source: Field,
        candidates: Vec<Field>,
    },
    /// Moves `amount` between registers. Throws, after the deposit, if `from` falls below its limit.
    Transfer {
        from: Field,
        to: Field,
        amount: i64,
    },
    /// Moves `amount` between bounded counters.
    TransferCounters {
        from: Field,
        to: Field,
        amount: i64,
    },
    /// Reads all accounts, both registers and counters.
    Audit(Vec<Field>),
    Insert {
        set: Set,
        element: u64,
    },
    ReadBits(Field),
    /// Scans the elements from `start` (inclusive) to `end` (exclusive), and removes the first if `is_removing`.
    Scan {
        timeline: TimelineId,
        start: u64,
        end: u64,
        limit: u32,
        is_reverse: bool,
        is_removing: bool,
    },
    Send {
        sender: ObjectAddress,
        destination: TimelineId,
        delay_ms: u64,
        handler: Program,
    },
    /// Claims a vat and creates an object in it.
    CreateVat {
        replica_count: Option<u8>,
    },
    /// Reads the object that `CreateVat` created.
    ReadVat(TimelineId),
    /// Creates rows and has them deleted in the background.
    Purge(TimelineId),
    /// Lists the [`Record`] of each committed program that wrote something and whose root is the timeline.
    ListRecords(TimelineId),
    /// Ends an inline execution, so that the program runs in the background lane.
    ExceedBudget,
    Throw,
    /// Calls a method that this deploy added. An engine with older code lacks it.
    CallMethodOf(DeployNumber),
    /// Also writes the program's [`Record`] in this timeline, whose writes thus depend on every value that it has read.
    CopyRecord(TimelineId),
    /// Appends to `source`, and then runs the alternative that the serial number selects.
    Select {
        source: Field,
        alternatives: Vec<Step>,
    },
    /// Reads two registers, and runs `steps` if their lengths differ.
    IfUnequal {
        fields: [Field; 2],
        steps: Vec<Step>,
    },
    /// Fetches `field`. While that is missing, it also requests `queued`, as the script engine does for the calls that follow.
    Probe {
        field: Field,
        queued: Field,
    },
    /// Reads `source`, and then the candidate to which the last [`Step::TakeSerial`] has appended.
    ReadSerial {
        source: Field,
        candidates: Vec<Field>,
    },
    /// Scans the elements below the milliseconds from [`crate::cluster::WALL_CLOCK_ORIGIN`] to the time of the invocation.
    ScanUntilNow(TimelineId),
    /// Prefetches an object without using it.
    Prefetch(Field),
    /// Ends the execution, which must first commit these programs as upgrades, or fails as one of them has.
    RequireUpgrades(Vec<Program>),
    /// Announces an upgrade that a later [`Self::RequireUpgrades`] has.
    ListUpgrade(Program),
    /// Has all steps of its program declare their objects, as the script engine does, so that the executor may guess rows.
    AllowGuesses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    Read {
        field: Field,
        value: Register,
    },
    Appended {
        field: Field,
        previous: Register,
    },
    Added {
        field: Field,
        delta: i64,
    },
    /// The balances of all accounts, in the order of [`Step::Audit`].
    Audited {
        registers: Vec<i64>,
        counters: Vec<(Field, i64)>,
    },
    Inserted {
        set: Set,
        element: u64,
    },
    Removed {
        set: Set,
        element: u64,
    },
    /// `elements` were all the elements from `start` (inclusive) to `end` (exclusive).
    Scanned {
        set: Set,
        start: u64,
        end: u64,
        elements: Vec<u64>,
    },
    Sent {
        sender: ObjectAddress,
        destination: TimelineId,
        delay_ms: u64,
        handler: ProgramId,
    },
    VatCreated(TimelineId),
    VatRead {
        timeline: TimelineId,
        creators: Vec<ProgramId>,
    },
    Listed(Record),
}

impl Observation {
    pub fn is_write(&self) -> bool {
        use Observation::*;
        matches!(self, Appended { .. } | Added { .. } | Inserted { .. } | Removed { .. } | Sent { .. } | VatCreated(_))
    }
}

/// The row that a program leaves in its root timeline if it writes anything. It tells the checkers what a transaction
/// did even if no client received its result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub program: ProgramId,
    /// A counter that each committed execution increments.
    pub commit_count: i64,
    pub observations: Vec<Observation>,
}
