//! The state that only a transaction with a commit has.

use std::{sync::Arc, time::Duration};

use vatline_commit::stream::Stream;
use vatline_model::{RowAddress, TransactionId};

use super::predictions::HeldPosition;
use super::stages::Stage;
use crate::{
    Requester, admission::ByteShare, cells::Footprints, claim::Claim, outcomes::Verdict, stream::Submission,
    wire::TaskId,
};

/// A call commits alone after this many submissions within one request, which ends any loop of refusals.
const MAX_ATTEMPT_COUNT: u32 = 48;

/// Who gets the answer of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Client(Requester),
    /// A request for an outcome: a call that fails with `cancelled`, and is answered without its result.
    Outcome(Requester),
    /// The handler of a message or a timer.
    Delivery,
    /// The upgrade of an object that `requester` needs.
    Upgrade {
        requester: TaskId,
        /// Identifies one round of its upgrades.
        round: u32,
    },
    /// A [`super::ScanTask`].
    Scan,
}

#[derive(Debug)]
pub(super) struct Call {
    pub origin: Origin,
    pub claim: Claim,
    pub next_stage: Stage,
    /// Its latest step has found that its id has no outcome and no prepared attempt.
    pub is_deduplicated: bool,
    /// Empty unless the caller chose the id. The claim has only its digest.
    pub idempotency_key: String,
    /// The numbers of its session whose results its client has received. They are deleted with its commit or its end.
    pub acknowledged_numbers: Vec<u64>,
    /// An attempt that included it may still commit.
    pub is_in_doubt: bool,
    /// An execution has exceeded a limit, and none has returned since. The next one confirms that even after the deadline,
    /// or else a call whose limit is longer than its timeout would exceed it in every repeat, and get no outcome.
    pub is_confirming_limit: bool,
    /// A complete execution that is submitted again once its channels are reserved.
    pub pending_commit: Option<Box<(Verdict, Footprints)>>,
    pub stream_history: StreamHistory,
    /// The least extension of the timeouts of its next large attempt. It doubles with each that may have exceeded them.
    pub min_timeout_extension: Duration,
    /// It has the age of an earlier request with its id. See [`super::undecided_calls`].
    pub is_continued: bool,
    /// Present if it is in [`super::Executor::originals`]: the later requests with the same id, each with its part of
    /// [`super::Executor::repeat_bytes`].
    pub repeats: Option<Vec<(TaskId, ByteShare)>>,
}

impl Call {
    pub fn new(origin: Origin, claim: Claim) -> Self {
        Self {
            origin,
            claim,
            next_stage: Stage::Deduplicate,
            is_deduplicated: false,
            idempotency_key: String::new(),
            acknowledged_numbers: Vec::new(),
            is_in_doubt: false,
            is_confirming_limit: false,
            pending_commit: None,
            stream_history: StreamHistory::default(),
            min_timeout_extension: Duration::ZERO,
            is_continued: false,
            repeats: None,
        }
    }

    pub fn with_id(mut self, id: TransactionId) -> Self {
        if let TransactionId::Keyed(key) = id {
            self.idempotency_key = key;
        }
        self
    }
}

/// What a call remembers of its attempts in streams.
#[derive(Debug, Default)]
pub(super) struct StreamHistory {
    /// A sequencer has found its locks insufficient, possibly in an earlier request with its id.
    pub has_mispredicted: bool,
    /// A sequencer has had no prediction for it.
    pub is_unpredictable: bool,
    pub position: Option<Box<HeldPosition>>,
    /// The rows that it has used before it requested a position.
    pub unordered_rows: Box<[RowAddress]>,
    /// Only those of this request.
    pub attempt_count: u32,
    /// The stream whose branch has refused an attempt of it. It joins that one if it uses no hot row.
    pub blocking_stream: Option<Arc<Stream>>,
    /// The [`crate::stream::Widening::range_row_count`] of its latest streamed attempt.
    pub range_row_count: Option<u32>,
    /// Its latest attempt, if that was streamed and has ended.
    pub last_submission: Option<Arc<Submission>>,
}

impl StreamHistory {
    pub fn is_excluded(&self) -> bool {
        self.attempt_count >= MAX_ATTEMPT_COUNT
    }

    pub fn exclude_call(&mut self) {
        self.attempt_count = MAX_ATTEMPT_COUNT;
    }
}
