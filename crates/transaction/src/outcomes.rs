//! The permanent record of which transaction ids committed, and the temporary record of their results.
//!
//! A session's outcomes in a timeline are runs of consecutive numbers with equal outcome. The newest runs are in the
//! session's head row, which each of its turns rewrites. Older ones move to immutable archive rows, so that the head
//! stays small however many aborts interrupt the runs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{
    Failure, Key, KeyRange, KeySpace, Reference, Row, Scan, SessionId, TimelineId, Timelines, TransactionId,
};

use crate::{
    cells::Digest,
    codec::{decode_row, encode_row},
};

const NUMBERED_TAG: u8 = 0;
const KEYED_TAG: u8 = 1;
const ARCHIVE_PAGE_ROWS: u32 = 64;

/// The encoded result of a transaction, or the reason why it aborted.
pub(crate) type Verdict = Result<Bytes, Failure>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OutcomeId {
    Numbered {
        session: SessionId,
        number: u64,
    },
    /// The digest of an idempotency key and of the reference that scopes it.
    Keyed(Digest),
}

impl OutcomeId {
    pub fn new(id: &TransactionId, target: &Reference) -> Self {
        match *id {
            TransactionId::Numbered { session, number } => Self::Numbered { session, number },
            TransactionId::Keyed(ref key) => {
                let facet = target.facet.map_or(0, |facet| facet.0.get()).to_le_bytes();
                Self::Keyed(Digest::compute([&target.object.0[..], &facet, key.as_bytes()].map(Some)))
            }
        }
    }

    /// Returns the key of the result row, which is also the lock on this id.
    pub fn get_result_key(&self) -> Key {
        match self {
            Self::Numbered { number, .. } => self.get_key(KeySpace::Result).with_suffix(&number.to_be_bytes()),
            Self::Keyed(_) => self.get_key(KeySpace::Result),
        }
    }

    pub fn get_outcome_key(&self) -> Key {
        self.get_key(KeySpace::Outcome)
    }

    fn get_key(&self, space: KeySpace) -> Key {
        match self {
            Self::Numbered { session, .. } => Key::new(space).with_suffix(&[NUMBERED_TAG]).with_suffix(&session.0),
            Self::Keyed(digest) => Key::new(space).with_suffix(&[KEYED_TAG]).with_suffix(&digest.0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub is_committed: bool,
    /// The digest of the call. It is permanent only for a keyed id, and `None` if an outcome request came first.
    pub request: Option<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OutcomeWrite {
    pub id: OutcomeId,
    pub outcome: Outcome,
}

/// The value of a result row.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredResult {
    pub wall_time_ms: u64,
    pub request: Option<Digest>,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: u64,
    last: u64,
    is_committed: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct SessionHead {
    /// Sorted and disjoint.
    runs: Vec<Run>,
    highest_archived: Option<u64>,
    /// The highest number whose result was deleted without an acknowledgement.
    highest_expired: Option<u64>,
}

impl SessionHead {
    fn insert(&mut self, number: u64, is_committed: bool) {
        let index = self.runs.partition_point(|run| run.last < number);
        assert!(self.runs.get(index).is_none_or(|run| run.first > number), "second outcome for number={number}");
        self.runs.insert(index, Run { first: number, last: number, is_committed });
        self.runs.dedup_by(|next, previous| {
            let is_joined = previous.last + 1 == next.first && previous.is_committed == next.is_committed;
            if is_joined {
                previous.last = next.last;
            }
            is_joined
        });
    }
}

fn find_in_runs(runs: &[Run], number: u64) -> Option<Outcome> {
    let run = runs.get(runs.partition_point(|run| run.last < number)).filter(|run| run.first <= number)?;
    Some(Outcome { is_committed: run.is_committed, request: None })
}

/// The outcome and result rows of one timeline that this node leads.
pub(crate) struct Outcomes<'a> {
    pub timelines: &'a mut dyn Timelines,
    pub timeline: TimelineId,
}

impl Outcomes<'_> {
    pub fn find_outcome(&mut self, id: &OutcomeId) -> Option<Outcome> {
        let key = id.get_key(KeySpace::Outcome);
        let row = self.timelines.read_row(self.timeline, &key);
        let &OutcomeId::Numbered { number, .. } = id else { return decode_row(&row) };
        let head: SessionHead = decode_row(&row)?;
        let outcome = find_in_runs(&head.runs, number);
        if outcome.is_some() || head.highest_archived < Some(number) {
            return outcome;
        }
        // An archive row's key ends in its highest number. A late outcome can be in any row from there on.
        let end = KeyRange::from_prefix(&key).end;
        let mut start = key.with_suffix(&number.to_be_bytes());
        loop {
            let scan = Scan::forward(KeyRange { start, end: end.clone() }, ARCHIVE_PAGE_ROWS);
            let rows = self.timelines.scan_rows(self.timeline, &scan);
            let outcome = rows.iter().find_map(|(_, row)| find_in_runs(&decode_row::<Vec<Run>>(row)?, number));
            if outcome.is_some() {
                return outcome;
            }
            start = rows.last()?.0.get_successor();
        }
    }

    pub fn find_result(&mut self, id: &OutcomeId) -> Option<StoredResult> {
        decode_row(&self.timelines.read_row(self.timeline, &id.get_result_key()))
    }

    /// Returns true if `id` may have had a result that was deleted because of its age.
    pub fn may_have_expired(&mut self, id: &OutcomeId) -> bool {
        let &OutcomeId::Numbered { number, .. } = id else { return true };
        self.read_head(&id.get_key(KeySpace::Outcome)).highest_expired >= Some(number)
    }

    pub fn write_outcome(&mut self, write: &OutcomeWrite, max_run_count: usize) {
        let key = write.id.get_key(KeySpace::Outcome);
        let OutcomeId::Numbered { number, .. } = write.id else {
            return self.timelines.insert_row(self.timeline, key, encode_row(&write.outcome));
        };
        let mut head = self.read_head(&key);
        head.insert(number, write.outcome.is_committed);
        if head.runs.len() > max_run_count {
            let archived: Vec<Run> = head.runs.drain(..max_run_count.div_ceil(2).max(1)).collect();
            let highest_number = archived.last().expect("at least one run is archived").last;
            head.highest_archived = head.highest_archived.max(Some(highest_number));
            let archive_key = key.clone().with_suffix(&highest_number.to_be_bytes());
            self.timelines.insert_row(self.timeline, archive_key, encode_row(&archived));
        }
        self.timelines.write_row(self.timeline, key, encode_row(&head));
    }

    pub fn acknowledge_result(&mut self, id: &OutcomeId) {
        self.timelines.write_row(self.timeline, id.get_result_key(), Row::default());
    }

    pub fn expire_result(&mut self, result_key: Key) {
        if let [_, NUMBERED_TAG, suffix @ ..] = &*result_key
            && let Some((session, number)) = suffix.split_last_chunk()
        {
            let key = Key::new(KeySpace::Outcome).with_suffix(&[NUMBERED_TAG]).with_suffix(session);
            let mut head = self.read_head(&key);
            head.highest_expired = head.highest_expired.max(Some(u64::from_be_bytes(*number)));
            self.timelines.write_row(self.timeline, key, encode_row(&head));
        }
        self.timelines.write_row(self.timeline, result_key, Row::default());
    }

    fn read_head(&mut self, key: &Key) -> SessionHead {
        decode_row(&self.timelines.read_row(self.timeline, key)).unwrap_or_default()
    }
}
