//! What the polls of the leaders have shown about the ends of the timelines, and up to when the returned turns are complete.
//!
//! Polls are numbered. A transaction that has a turn anywhere has been prepared everywhere, so a later poll finds it in each
//! participant, as a turn or as an attempt. When those attempts have finished, the poll is **settled** in that timeline.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatline_client::record_ends::EndWait;
use vatline_model::{NodeId, TimelineId, TimelineSet, Timestamp, admin::record::LeaderEnd};

use crate::positions::Positions;

pub struct KnownEnd {
    pub report: LeaderEnd,
    /// The node that is asked first for the next turns.
    pub source_node: NodeId,
    /// When its leader was asked for. Soon afterwards the vat can be idle.
    pub poll_time: Instant,
    /// The last poll in which a majority has confirmed the leader.
    pub confirmed_poll: u64,
    /// Each transaction that had committed before `settled_poll` has its turn up to `settled_index`.
    pub settled_poll: u64,
    pub settled_index: u64,
    wait: Option<(u64, EndWait)>,
}

/// A proof in progress that all transactions before `time` have been returned.
///
/// No call with an earlier time was running when the leaders were polled. So each had a turn or an attempt in its root.
pub struct Watermark {
    first_poll: u64,
    pub start_time: Instant,
    pub time: Timestamp,
    /// The vats that a poll has found with a confirmed leader, or idle.
    pub covered_vats: TimelineSet,
    /// Whether those are all followed vats.
    pub is_covered: bool,
    pub unsettled_vats: TimelineSet,
    /// The turns up to these must be returned.
    pub required_indexes: BTreeMap<TimelineId, u64>,
}

#[derive(Default)]
pub struct Ends {
    pub by_vat: FxHashMap<TimelineId, KnownEnd>,
    /// That of the latest poll.
    pub poll_number: u64,
    pub watermark: Option<Watermark>,
}

impl Ends {
    /// Must precede the requests of each poll.
    pub fn start_poll(&mut self) {
        self.poll_number += 1;
    }

    pub fn get_last_index(&self, vat: TimelineId) -> u64 {
        self.by_vat.get(&vat).map_or(0, |end| end.report.last_turn.index)
    }

    /// `report` must be from the latest poll.
    pub fn record_end(&mut self, report: LeaderEnd, is_confirmed: bool) {
        let (poll_time, poll) = (Instant::now(), self.poll_number);
        let end = self.by_vat.entry(report.timeline).or_insert_with(|| KnownEnd {
            report,
            source_node: report.leader,
            poll_time,
            confirmed_poll: 0,
            settled_poll: 0,
            settled_index: 0,
            wait: None,
        });
        if report.term != end.report.term {
            end.source_node = report.leader;
        }
        (end.report, end.poll_time) = (report, poll_time);
        if !is_confirmed {
            return;
        }
        end.confirmed_poll = poll;
        let mut waits = end.wait.take().into_iter().chain([(poll, EndWait::new(report))]);
        end.wait = waits.find_map(|(poll, mut wait)| {
            if !wait.handle_end(report) {
                return Some((poll, wait));
            }
            (end.settled_poll, end.settled_index) = (poll, report.last_turn.index);
            None
        });
        self.update_watermark(report.timeline);
    }

    /// Starts a watermark with the latest poll, unless there is one. `time` is that poll's earliest of running calls.
    pub fn extend_watermark(&mut self, time: Timestamp, led_vats: impl Iterator<Item = TimelineId>) -> &mut Watermark {
        let mut watermark = self.watermark.take().unwrap_or_else(|| Watermark {
            first_poll: self.poll_number,
            start_time: Instant::now(),
            time,
            covered_vats: TimelineSet::default(),
            is_covered: false,
            unsettled_vats: TimelineSet::default(),
            required_indexes: BTreeMap::new(),
        });
        let mut new_vats = Vec::new();
        if !watermark.is_covered {
            watermark.time = watermark.time.min(time);
            new_vats.extend(led_vats.filter(|vat| watermark.covered_vats.insert(*vat)));
            watermark.unsettled_vats.extend(new_vats.iter().copied());
        }
        self.watermark = Some(watermark);
        new_vats.into_iter().for_each(|vat| self.update_watermark(vat));
        self.watermark.as_mut().expect("it has just been set")
    }

    fn update_watermark(&mut self, vat: TimelineId) {
        if let Some((watermark, end)) = self.watermark.as_mut().zip(self.by_vat.get(&vat))
            && end.settled_poll >= watermark.first_poll
            && watermark.unsettled_vats.remove(vat)
        {
            watermark.required_indexes.insert(vat, end.settled_index);
        }
    }

    /// Ends the watermark and returns its time, if the turns of `positions` prove it.
    pub fn take_complete_time(&mut self, positions: &Positions) -> Option<Timestamp> {
        let is_complete = |watermark: &mut Watermark| {
            watermark.required_indexes.retain(|vat, index| positions.get_position(*vat) < *index);
            watermark.is_covered && watermark.unsettled_vats.is_empty() && watermark.required_indexes.is_empty()
        };
        self.watermark.take_if(is_complete).map(|watermark| watermark.time)
    }
}
