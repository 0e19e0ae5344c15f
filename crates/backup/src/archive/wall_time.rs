//! Converts between the hybrid clock, by which a recovery cuts, and the wall time that an operator names.
//!
//! A node's hybrid clock is its wall time plus an **offset**, which jumps at a restart, at an election and with a wrong clock.
//! A header has the offset at one moment, so two consecutive headers bound it in between. Each conversion errs only towards a
//! cut that has more calls than its time requires.

use std::collections::BTreeMap;

use vatline_model::{NodeId, Timestamp};
use vatline_replication::{CaptureHeader, HistoryRun};

use super::{former_leaders::EntryClock, progress::Point};

pub fn get_offset(header: &CaptureHeader) -> i64 {
    header.clock.0.wrapping_sub(header.time.0) as i64
}

pub fn add_offset(time: Timestamp, offset: i64) -> Timestamp {
    Timestamp(time.0.saturating_add_signed(offset))
}

/// Returns the wall time of `clock`, by the offset of `header` alone.
pub fn convert_to_time(header: &CaptureHeader, clock: Timestamp) -> Timestamp {
    add_offset(clock, -get_offset(header))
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
    /// so the result omits such calls of other terms, and `add_former_entry` receives their terms and clocks.
    pub fn find_required_clock(
        &self,
        run: &HistoryRun,
        leader_term: Option<u64>,
        time: Timestamp,
        mut add_former_entry: impl FnMut(u64, EntryClock),
    ) -> Timestamp {
        let min_offset = self.get_offset_range().0;
        let (earliest_clock, latest_clock) = (add_offset(time, min_offset), self.find_max_clock(time));
        // The clock exceeds this only after a jump.
        let steady_clock = add_offset(self.end.time, min_offset);
        let entries = Vec::from_iter(run.entries());
        let (mut required_clock, mut term, mut leader_clock) = (Timestamp(0), None, Timestamp(u64::MAX));
        for entry in entries.iter().rev() {
            let Some(clock) = entry.clock else { continue };
            // It bounds the clock that the entry's leader had at `time`.
            if term.replace(entry.term) != Some(entry.term) {
                leader_clock = if leader_term == Some(entry.term) { latest_clock } else { Timestamp(u64::MAX) };
            }
            let turn_time = entry.turns().map(|turn| turn.get_time()).max();
            if let Some(turn_time) = turn_time {
                leader_clock = leader_clock.min(add_offset(time, clock.0.wrapping_sub(turn_time.0) as i64));
            }
            let is_before_time = clock <= earliest_clock || (steady_clock < clock && clock <= latest_clock);
            required_clock = required_clock.max(match turn_time {
                Some(turn_time) if turn_time <= time && leader_term != term => {
                    let clock_at_time = entry.get_time().map_or(clock, |entry_time| {
                        Timestamp(clock.0.saturating_sub(entry_time.0.saturating_sub(time.0)))
                    });
                    let entry_clock =
                        EntryClock { clock: clock.min(leader_clock), without_headers: clock_at_time.min(leader_clock) };
                    add_former_entry(entry.term, entry_clock);
                    continue;
                }
                Some(turn_time) if turn_time <= time => clock.min(leader_clock),
                None if is_before_time => clock,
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
