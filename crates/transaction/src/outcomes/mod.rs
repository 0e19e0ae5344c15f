//! The permanent record of which transaction ids committed, and the temporary record of their results.
//!
//! A session's outcomes in a timeline are runs of consecutive numbers with equal outcome. The newest runs are in the
//! session's head row, which each of its turns rewrites. Older ones move to archive rows, so that the head stays small
//! however many aborts interrupt the runs. An archive row's key ends in its highest number, and it holds every archived
//! run above the row before it, so a lookup reads at most one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{
    Failure, Key, KeyRange, KeySpace, OBJECT_SCOPED_KEY_PREFIX, Reference, Row, Scan, SessionId, TimelineId, Timelines,
    TransactionId,
};

use crate::{
    cells::Digest,
    codec::{decode_row, encode_row},
    store_reads::RowLoads,
};

const NUMBERED_TAG: u8 = 0;
const KEYED_TAG: u8 = 1;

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// Sorted and disjoint. A session without aborts has one run, and more only while its calls overtake each other.
type Runs = SmallVec<[Run; 4]>;

#[derive(Debug, Default, Serialize, Deserialize)]
struct SessionHead {
    runs: Runs,
    highest_archived: Option<u64>,
    /// The highest number whose result was deleted without an acknowledgement.
    highest_expired: Option<u64>,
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
        decode_row(&self.timelines.read_row(self.timeline, key)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
