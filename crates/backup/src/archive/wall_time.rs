//! Converts between the hybrid clock, by which a recovery cuts, and the wall time that an operator names.
//!
//! A node's hybrid clock is its wall time plus an **offset**, which jumps at a restart, at an election and with a wrong clock.
//! A header has the offset at one moment, so two consecutive headers bound it in between. Each conversion errs only towards a
//! cut that has more calls than its time requires.

use std::collections::BTreeMap;

use vatline_model::{KeySpace, NodeId, Row, Timestamp};
use vatline_replication::{CaptureHeader, HistoryEntry, HistoryRun, fold_entries};
use vatline_transaction::find_latest_prepared_time;

use super::{
    former_leaders::{EntryClock, UndatedEntry},
    progress::Point,
};

pub fn get_offset(header: &CaptureHeader) -> i64 {
    compute_offset(header.clock, header.time)
}

pub fn add_offset(time: Timestamp, offset: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(offset))
}

/// Returns the wall time of `clock`, by the offset of `header` alone.
pub fn convert_to_time(header: &CaptureHeader, clock: Timestamp) -> Timestamp {
    add_offset(clock, -get_offset(header))
}

/// Returns the offset of `clock` if it was read at `time`. An earlier `time` than the true one gives an upper bound.
pub fn compute_offset(clock: Timestamp, time: Timestamp) -> i64 {
    clock.0.wrapping_sub(time.0) as i64
}

/// Returns the latest arrival of the calls that `entry` prepares.
fn find_prepared_time(entry: HistoryEntry) -> Option<Timestamp> {
    let updates = fold_entries([entry], 0).into_iter().filter(|(key, _)| key.is_in(KeySpace::Prepared));
    // A record is one column of its row, so a patch has all or none of it.
    let rows = updates.filter_map(|(key, update)| Some((key, update.into_row(|| anyhow::Ok(Row::default())).ok()?)));
    let mut rows = Vec::from_iter(rows.filter(|(_, row)| row.get_value().is_some()));
    rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    find_latest_prepared_time(&rows, entry.clock?)
}

/// The headers of two consecutive objects of one node. Its first object has `start == end`.
#[derive(Clone, Copy)]
pub struct Interval {
    pub start: CaptureHeader,
    pub end: CaptureHeader,
}

impl Interval {
    fn get_offset_range(&self) -> (i64, i64) {
        let (start, end) = (get_offset(&self.start), get_offset(&self.end));
        (start.min(end), start.max(end))
    }

    /// Returns a time until which the node's clock has not exceeded `clock`, which lies in the interval.
    fn find_time(&self, clock: Timestamp) -> Timestamp {
        let time = add_offset(clock, -self.get_offset_range().1);
        if self.start.time <= self.end.time { time.max(self.start.time) } else { time }
    }

    /// Returns a bound of the node's clock at `time`.
    pub fn find_max_clock(&self, time: Timestamp) -> Timestamp {
        add_offset(time, self.get_offset_range().1)
    }

    /// Returns the lowest cut that has the calls of `run` that may have been acknowledged by `time`. `run` is in the object that
    /// ends the interval, and its uploader is the leader of `leader_term`.
    ///
    /// The time of a turn is that of its arrival. So a later one excludes its entry, and an earlier one only shows that the call
    /// was in progress: the offsets limit how far that moves the cut. The headers of the uploader may lack the jump of another leader,
    /// so the result omits such calls of other terms. `add_undated_entry` receives their terms and entries, and also the prepares and
    /// the entries without a turn that nothing in `run` excludes.
    pub fn find_required_clock(
        &self,
        run: &HistoryRun,
        leader_term: Option<u64>,
        time: Timestamp,
        mut add_undated_entry: impl FnMut(u64, UndatedEntry),
    ) -> Timestamp {
        let min_offset = self.get_offset_range().0;
        let (earliest_clock, latest_clock) = (add_offset(time, min_offset), self.find_max_clock(time));
        // The clock exceeds this only after a jump.
        let steady_clock = add_offset(self.end.time, min_offset);
        let may_enclose_time = self.start.time <= time || self.start == self.end;
        let entries = Vec::from_iter(run.entries().map(|entry| {
            let turn_time = entry.turns().map(|turn| turn.get_time()).max();
            (entry, turn_time, find_prepared_time(entry))
        }));
        // An entry with a later time was committed after `time`, and so were those that follow it, unless the clocks were then set back.
        // A prepare that arrived by `time` can be the only sign of that step, so it ends such a sequence.
        let mut is_later = false;
        let later_flags = Vec::from_iter(entries.iter().map(|&(entry, turn_time, prepared_time)| {
            let has_later_time = turn_time.max(prepared_time).max(entry.get_time()) > Some(time);
            is_later = has_later_time || (is_later && prepared_time.is_none());
            is_later
        }));
        let (mut required_clock, mut term) = (Timestamp(0), None);
        // Both bound the clock that the entry's leader had at `time`. The second is too exact to stand in for other leaders.
        let (mut leader_clock, mut commit_clock) = (Timestamp(u64::MAX), Timestamp(u64::MAX));
        for (index, &(entry, turn_time, prepared_time)) in entries.iter().enumerate().rev() {
            let Some(clock) = entry.clock else { continue };
            let is_own_term = leader_term == Some(entry.term);
            if term.replace(entry.term) != Some(entry.term) {
                leader_clock = if is_own_term { latest_clock } else { Timestamp(u64::MAX) };
                commit_clock = leader_clock;
            }
            // A step forward lowers the offset of later entries. So does a restart, whose object is full, but that ends the term.
            let step =
                if is_own_term || !self.end.is_full { get_offset(&self.start).saturating_sub(min_offset) } else { 0 };
            let find_clock_at_time = |earlier_time: Option<Timestamp>| {
                earlier_time.map_or(Timestamp(u64::MAX), |earlier| {
                    add_offset(time, compute_offset(clock, earlier).saturating_add(step))
                })
            };
            let arrival_time = turn_time.max(prepared_time);
            leader_clock = leader_clock.min(find_clock_at_time(arrival_time));
            commit_clock = commit_clock.min(leader_clock).min(find_clock_at_time(entry.get_time()));
            if !later_flags[index] && clock <= commit_clock && (prepared_time.is_some() || turn_time.is_none()) {
                add_undated_entry(entry.term, UndatedEntry::Undecided { clock, arrival_time });
            }
            let is_before_time = clock <= earliest_clock || (steady_clock < clock && clock <= latest_clock);
            required_clock = required_clock.max(match turn_time {
                Some(turn_time) if turn_time <= time && !is_own_term => {
                    let clock_at_time = clock.min(find_clock_at_time(entry.get_time()));
                    let entry_clock =
                        EntryClock { clock: clock.min(leader_clock), without_headers: clock_at_time.min(leader_clock) };
                    add_undated_entry(entry.term, UndatedEntry::FormerTurn(entry_clock));
                    continue;
                }
                Some(turn_time) if turn_time <= time => clock.min(leader_clock),
                None if is_before_time && (is_own_term || may_enclose_time) => clock,
                _ => continue,
            });
        }
        required_clock
    }
}

/// The headers that a plan has read.
pub struct WallTimes {
    backup_cut: Timestamp,
    backup_time: Option<Timestamp>,
    headers: BTreeMap<NodeId, Vec<CaptureHeader>>,
}

impl WallTimes {
    pub fn new(backup_cut: Timestamp) -> Self {
        Self { backup_cut, backup_time: None, headers: BTreeMap::new() }
    }

    /// Returns a time by which every acknowledged call is within `point` or the backup.
    pub fn find_restorable_time(&self, point: Point) -> Timestamp {
        let time = self.find_time(point.clock.max(self.backup_cut)).min(point.time);
        time.max(self.get_backup_time())
    }

    pub fn get_backup_time(&self) -> Timestamp {
        self.backup_time.unwrap_or_else(|| self.find_time(self.backup_cut))
    }

    /// Makes the backup's time independent of further headers, so that all plans agree on it however far they read.
    pub fn freeze_backup_time(&mut self) {
        self.backup_time = Some(self.get_backup_time());
    }

    pub fn find_last_time(&self, node: NodeId) -> Option<Timestamp> {
        Some(self.headers.get(&node)?.last()?.time)
    }

    /// Takes the objects of each `node` in order.
    pub fn add_header(&mut self, node: NodeId, end: CaptureHeader) -> Interval {
        let headers = self.headers.entry(node).or_default();
        let start = headers.last().copied().unwrap_or(end);
        headers.push(end);
        Interval { start, end }
    }

    /// Returns a time until which no node's clock has exceeded `clock`. It scans all headers.
    fn find_time(&self, clock: Timestamp) -> Timestamp {
        let pairs = self.headers.values().flat_map(|headers| headers.windows(2));
        let intervals = pairs.map(|pair| Interval { start: pair[0], end: pair[1] });
        let enclosing = intervals.filter(|interval| (interval.start.clock..interval.end.clock).contains(&clock));
        enclosing.map(|interval| interval.find_time(clock)).min().unwrap_or_else(|| {
            let nearest = self.headers.values().flatten().min_by_key(|header| header.clock.0.abs_diff(clock.0));
            nearest.map_or(clock, |header| convert_to_time(header, clock))
        })
    }
}
