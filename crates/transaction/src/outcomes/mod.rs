//! The permanent record of which transaction ids committed, and the temporary record of their results.
//!
//! A session's outcomes in a timeline are runs of consecutive numbers with equal outcome. The newest runs are in the
//! session's head row, which each of its turns rewrites. Older ones move to archive rows, so that the head stays small
//! however many aborts interrupt the runs. An archive row's key ends in its highest number, and it holds every archived
//! run above the row before it, so a lookup reads at most one.
//!
//! Most calls stay in their root and return `undefined`. Until its acknowledgement, the head lists such a call, so that no result
//! row is written and deleted. The oldest of a full list gets its row after all, and can then expire.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{
    ENCODED_UNDEFINED, Failure, Key, KeyRange, KeySpace, OBJECT_SCOPED_KEY_PREFIX, Reference, Row, Scan, SessionId,
    TimelineId, Timelines, TransactionId, append_encoded, client::MAX_ACKNOWLEDGED_COUNT, decode_sequence,
};

use crate::{
    cells::Digest,
    codec::{build_row, concatenate_key, decode_cell_prefix, decode_row, encode_row},
    store_reads::RowLoads,
};

const NUMBERED_TAG: u8 = 0;
const KEYED_TAG: u8 = 1;
const MAX_UNDEFINED_RESULT_COUNT: usize = 4;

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

/// Returns the highest result key in the session of `result_key`, or `result_key` itself for an idempotency key.
pub(crate) fn get_last_session_key(result_key: Key) -> Key {
    match result_key.split_last_chunk::<{ size_of::<u64>() }>() {
        Some((session, _)) if result_key[1] == NUMBERED_TAG => Key::from(session).with_suffix(&u64::MAX.to_be_bytes()),
        _ => result_key,
    }
}

impl OutcomeId {
    pub fn new(id: &TransactionId, target: &Reference) -> Self {
        match *id {
            TransactionId::Numbered { session, number } => Self::Numbered { session, number },
            TransactionId::Keyed(ref key) => {
                let is_object_scoped = key.starts_with(OBJECT_SCOPED_KEY_PREFIX) && target.get_facet().is_none();
                let facet = Reference { facet: target.facet.filter(|_| !is_object_scoped), ..*target }.encode_facet();
                Self::Keyed(Digest::compute([&target.object.0[..], &facet, key.as_bytes()].map(Some)))
            }
        }
    }

    /// Returns the key of the result row, which is also the lock on this id.
    pub fn get_result_key(&self) -> Key {
        let prefix = self.get_prefix(KeySpace::Result);
        match self {
            Self::Numbered { number, .. } => concatenate_key::<26>(&[&prefix, &number.to_be_bytes()]),
            Self::Keyed(_) => Key::from(&prefix[..]),
        }
    }

    #[inline]
    pub fn get_outcome_key(&self) -> Key {
        Key::from(&self.get_prefix(KeySpace::Outcome)[..])
    }

    #[inline]
    fn get_prefix(&self, space: KeySpace) -> [u8; 18] {
        let (tag, id) = match self {
            Self::Numbered { session, .. } => (NUMBERED_TAG, &session.0),
            Self::Keyed(digest) => (KEYED_TAG, &digest.0),
        };
        let mut prefix = [space as u8; 18];
        prefix[1] = tag;
        prefix[2..].copy_from_slice(id);
        prefix
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub is_committed: bool,
    /// The digest of the call. It is permanent only for a keyed id, and `None` if an outcome request came first.
    pub request: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutcomeWrite {
    pub id: OutcomeId,
    pub outcome: Outcome,
    /// The wall time of a call whose result is `undefined`, and has no row. Like the next field, it is only for a direct commit.
    #[serde(skip)]
    pub undefined_at_ms: Option<u64>,
    /// Earlier numbers of the session, whose results are deleted in the same write of its head.
    #[serde(skip)]
    pub acknowledged_numbers: Vec<u64>,
}

impl OutcomeWrite {
    pub fn new(id: OutcomeId, outcome: Outcome) -> Self {
        Self { id, outcome, undefined_at_ms: None, acknowledged_numbers: Vec::new() }
    }
}

/// The value of a result row.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredResult {
    pub wall_time_ms: u64,
    pub request: Option<Digest>,
    pub verdict: Verdict,
}

impl StoredResult {
    pub fn from_undefined(wall_time_ms: u64, request: Option<Digest>) -> Self {
        Self { wall_time_ms, request, verdict: Ok(Bytes::from_static(ENCODED_UNDEFINED)) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: u64,
    last: u64,
    is_committed: bool,
}

/// Sorted and disjoint. A session without aborts has one run, and more only while its calls overtake each other.
type Runs = SmallVec<[Run; 4]>;

#[derive(Debug, Default, Serialize, Deserialize)]
struct SessionHead {
    runs: Runs,
    highest_archived: Option<u64>,
    /// The highest number whose result was deleted without an acknowledgement.
    highest_expired: Option<u64>,
    /// The number and the request of the unacknowledged calls without a result row, oldest first. They follow the other fields
    /// up to the end of the cell.
    #[serde(skip)]
    undefined_results: SmallVec<[(u64, Digest); MAX_UNDEFINED_RESULT_COUNT + 1]>,
}

impl SessionHead {
    fn decode(row: &Row) -> Self {
        let Some((mut head, suffix)) = row.get_value().map(decode_cell_prefix::<Self>) else { return Self::default() };
        decode_sequence(suffix).for_each(|result| head.undefined_results.push(result));
        head
    }

    fn encode(&self) -> Row {
        build_row(|cell| {
            append_encoded(cell, self);
            self.undefined_results.iter().for_each(|result| append_encoded(cell, result));
        })
    }
}

fn insert_run(runs: &mut Runs, run: Run) {
    if let Some(newest) = runs.last_mut()
        && run.first.checked_sub(1) == Some(newest.last)
        && run.is_committed == newest.is_committed
    {
        newest.last = run.last;
        return;
    }
    let index = runs.partition_point(|other| other.last < run.first);
    assert!(runs.get(index).is_none_or(|other| other.first > run.last), "second outcome for a number of run={run:?}");
    runs.insert(index, run);
    runs.dedup_by(|next, previous| {
        let is_joined = previous.last + 1 == next.first && previous.is_committed == next.is_committed;
        if is_joined {
            previous.last = next.last;
        }
        is_joined
    });
}

fn find_in_runs(runs: &[Run], number: u64) -> Option<Outcome> {
    let run = runs.get(runs.partition_point(|run| run.last < number)).filter(|run| run.first <= number)?;
    Some(Outcome { is_committed: run.is_committed, request: None })
}

/// `row` is that of [`OutcomeId::get_outcome_key`].
fn decode_outcome(id: &OutcomeId, row: &Row, find_archive_row: impl FnOnce(u64) -> Option<Runs>) -> Option<Outcome> {
    let &OutcomeId::Numbered { number, .. } = id else { return decode_row(row) };
    let head: SessionHead = decode_row(row)?;
    let outcome = find_in_runs(&head.runs, number);
    if outcome.is_some() || head.highest_archived < Some(number) {
        return outcome;
    }
    find_in_runs(&find_archive_row(number)?, number)
}

/// Returns the range whose first row is the archive row that `number` belongs to.
fn get_archive_range(head_key: &Key, number: u64) -> KeyRange {
    KeyRange { start: head_key.clone().with_suffix(&number.to_be_bytes()), ..KeyRange::from_prefix(head_key) }
}

/// Reads the local replica, which need not lead or be current, because an outcome never changes. `None` proves nothing.
pub(crate) fn find_committed_outcome(
    timelines: &dyn Timelines,
    timeline: TimelineId,
    id: &OutcomeId,
) -> Option<Outcome> {
    let key = id.get_outcome_key();
    let row =
        timelines.find_committed_row(timeline, &KeyRange { start: key.clone(), end: key.clone().get_successor() })?;
    decode_outcome(id, &row, |number| {
        decode_row(&timelines.find_committed_row(timeline, &get_archive_range(&key, number))?)
    })
}

/// The outcome and result rows of one timeline that this node leads.
pub(crate) struct Outcomes<'a> {
    pub timelines: &'a mut dyn Timelines,
    pub timeline: TimelineId,
}

impl Outcomes<'_> {
    pub fn find_outcome(&mut self, id: &OutcomeId) -> Option<Outcome> {
        let key = id.get_outcome_key();
        let row = self.timelines.read_row(self.timeline, &key);
        decode_outcome(id, &row, |number| self.find_archive_row(&key, number))
    }

    /// Covers [`Self::find_outcome`] and, for a repeat, [`Self::find_result`].
    pub fn probe_outcome(&mut self, id: &OutcomeId, loads: &mut RowLoads) {
        let key = id.get_outcome_key();
        let Some(row) = loads.read_row(self.timelines, self.timeline, &key) else { return };
        let find_archive_row = |number| {
            let scan = Scan::forward(get_archive_range(&key, number), 1);
            decode_row(&loads.scan_page(self.timelines, self.timeline, &scan, usize::MAX)?.rows.pop()?.1)
        };
        if decode_outcome(id, &row, find_archive_row).is_some() {
            loads.read_row(self.timelines, self.timeline, &id.get_result_key());
        }
    }

    pub fn has_session(&mut self, session: SessionId) -> bool {
        let key = OutcomeId::Numbered { session, number: 0 }.get_outcome_key();
        !self.timelines.read_row(self.timeline, &key).is_empty()
    }

    pub fn find_result(&mut self, id: &OutcomeId) -> Option<StoredResult> {
        if let OutcomeId::Numbered { number, .. } = *id
            && let results = self.read_head(&id.get_outcome_key()).undefined_results
            && let Some(&(_, request)) = results.iter().find(|(other, _)| *other == number)
        {
            return Some(StoredResult::from_undefined(0, Some(request)));
        }
        decode_row(&self.timelines.read_row(self.timeline, &id.get_result_key()))
    }

    /// Returns true if `id` may have had a result that was deleted because of its age.
    pub fn may_have_expired(&mut self, id: &OutcomeId) -> bool {
        let &OutcomeId::Numbered { number, .. } = id else { return true };
        self.read_head(&id.get_outcome_key()).highest_expired >= Some(number)
    }

    pub fn write_outcome(&mut self, write: &OutcomeWrite, max_run_count: usize) {
        let key = write.id.get_outcome_key();
        let OutcomeId::Numbered { session, number } = write.id else {
            return self.timelines.insert_row(self.timeline, key, encode_row(&write.outcome));
        };
        let mut head = self.read_head(&key);
        self.delete_results(&mut head, session, &write.acknowledged_numbers);
        if let Some((wall_time_ms, request)) = write.undefined_at_ms.zip(write.outcome.request) {
            head.undefined_results.push((number, request));
            if head.undefined_results.len() > MAX_UNDEFINED_RESULT_COUNT {
                let (number, request) = head.undefined_results.remove(0);
                let row = encode_row(&StoredResult::from_undefined(wall_time_ms, Some(request)));
                self.timelines.insert_row(self.timeline, OutcomeId::Numbered { session, number }.get_result_key(), row);
            }
        }
        insert_run(&mut head.runs, Run { first: number, last: number, is_committed: write.outcome.is_committed });
        if head.runs.len() > max_run_count {
            let mut archived: Vec<Run> = head.runs.drain(..max_run_count.div_ceil(2).max(1)).collect();
            let newest = archived.split_off(archived.partition_point(|run| Some(run.last) < head.highest_archived));
            self.archive_late_runs(&key, &archived, max_run_count);
            if let Some(run) = newest.last() {
                head.highest_archived = Some(run.last);
                self.write_archive_row(&key, &newest);
            }
        }
        self.timelines.write_row(self.timeline, key, head.encode());
    }

    pub fn acknowledge_results(&mut self, session: SessionId, numbers: &[u64]) {
        let key = OutcomeId::Numbered { session, number: 0 }.get_outcome_key();
        let mut head = self.read_head(&key);
        let listed_count = head.undefined_results.len();
        self.delete_results(&mut head, session, numbers);
        if head.undefined_results.len() < listed_count {
            self.timelines.write_row(self.timeline, key, head.encode());
        }
    }

    fn delete_results(&mut self, head: &mut SessionHead, session: SessionId, numbers: &[u64]) {
        for &number in numbers.iter().take(MAX_ACKNOWLEDGED_COUNT) {
            if let Some(index) = head.undefined_results.iter().position(|(other, _)| *other == number) {
                head.undefined_results.remove(index);
            } else {
                let key = OutcomeId::Numbered { session, number }.get_result_key();
                self.timelines.write_row(self.timeline, key, Row::default());
            }
        }
    }

    pub fn expire_result(&mut self, result_key: Key) {
        if let [_, NUMBERED_TAG, suffix @ ..] = &*result_key
            && let Some((session, number)) = suffix.split_last_chunk()
        {
            let key = Key::new(KeySpace::Outcome).with_suffix(&[NUMBERED_TAG]).with_suffix(session);
            let mut head = self.read_head(&key);
            head.highest_expired = head.highest_expired.max(Some(u64::from_be_bytes(*number)));
            self.timelines.write_row(self.timeline, key, head.encode());
        }
        self.timelines.write_row(self.timeline, result_key, Row::default());
    }

    /// Returns the runs of the archive row that `number` belongs to.
    fn find_archive_row(&mut self, head_key: &Key, number: u64) -> Option<Runs> {
        let range = get_archive_range(head_key, number);
        decode_row(&self.timelines.scan_rows(self.timeline, &Scan::forward(range, 1)).pop()?.1)
    }

    fn write_archive_row(&mut self, head_key: &Key, runs: &[Run]) {
        let highest_number = runs.last().expect("an archive row has a run").last;
        self.timelines.write_row(
            self.timeline,
            head_key.clone().with_suffix(&highest_number.to_be_bytes()),
            encode_row(&runs),
        );
    }

    /// Merges runs that fill gaps between archived numbers into their rows, and splits rows that become too long.
    fn archive_late_runs(&mut self, head_key: &Key, mut late_runs: &[Run], max_run_count: usize) {
        while let Some(first) = late_runs.first() {
            let mut runs = self.find_archive_row(head_key, first.first).expect("a higher number is archived");
            let highest_number = runs.last().expect("an archive row has a run").last;
            let (own_runs, remaining) = late_runs.split_at(late_runs.partition_point(|run| run.last < highest_number));
            own_runs.iter().for_each(|&run| insert_run(&mut runs, run));
            runs.chunks(2 * max_run_count.max(1)).for_each(|chunk| self.write_archive_row(head_key, chunk));
            late_runs = remaining;
        }
    }

    fn read_head(&mut self, key: &Key) -> SessionHead {
        SessionHead::decode(&self.timelines.read_row(self.timeline, key))
    }
}

#[cfg(test)]
mod tests;
