//! Decides whether a footprint can take effect now: its locks are free, its reads still hold, and its bounds are safe.

use std::sync::Arc;

use vatline_commit::stream::{Stream, StreamId};
use vatline_model::{Key, Row, Scan, Timelines, decode_counter};

use super::{Leader, LockRequest, StreamedCall, locks::Owner};
use crate::{
    Host,
    cells::{Addition, Digest, Footprint, RowFootprint, can_grow},
    router::Health,
    services::Services,
    wire::{Priority, Refusal, Reply, Request, SequencerRequest},
};

/// Why a streamed footprint cannot go ahead.
#[derive(Debug)]
pub(crate) enum Obstacle {
    /// It has a queue entry, and must wait for the locks of this owner.
    Lock(Owner),
    Refusal(Refusal),
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refusal(refusal)
    }
}

/// Whether the reads of a footprint can be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// It was executed on this leader's rows, and nothing has run since.
    Current,
    Unknown,
}

impl Leader {
    fn check_outputs(&self, services: &Services, host: &Host, footprint: &Footprint) -> Result<(), Refusal> {
        let mut refusable = footprint.sends.iter().filter(|sending| sending.is_from_call);
        if let Some(sending) = refusable.find(|sending| self.is_outbox_full(services, host, sending)) {
            return Err(Refusal::OutboxFull { destination: sending.message.target.timeline });
        }
        Self::check_created_classes(host, footprint)
    }

    pub(super) fn check_created_classes(host: &Host, footprint: &Footprint) -> Result<(), Refusal> {
        if footprint.sends.iter().any(|sending| host.placement.is_message_retired(&sending.message)) {
            return Err(Refusal::ClassRetired);
        }
        if let Some(counts) = footprint.get_row(&Key::new(vatline_model::KeySpace::ClassCount))
            && counts
                .iter_additions()
                .any(|(class, addition)| addition.delta > 0 && host.placement.is_class_retired(class))
        {
            return Err(Refusal::ClassRetired);
        }
        Ok(())
    }

    /// Like [`Self::check_footprint`], for an attempt outside a stream. It may lock a hot row only under a reservation.
    pub fn check_attempt(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        footprint: &Footprint,
        priority: Priority,
        freshness: Freshness,
    ) -> Result<(), Refusal> {
        self.check_footprint(services, host, footprint, priority, freshness).map_err(|refusal| {
            match (refusal, self.locks.find_blocking_branch(LockRequest::new(footprint, priority))) {
                (Refusal::Conflict(rows), Some(stream)) => Refusal::StreamConflict(stream.clone(), rows),
                (refusal, _) => refusal,
            }
        })?;
        let is_reserved = |key| {
            self.locks
                .get_footprint(Owner::Reserved(priority))
                .is_some_and(|footprint| footprint.get_row(key).is_some())
        };
        match footprint
            .rows
            .iter()
            .find(|(key, row)| self.contention.find_stream(host.now, key, row).is_some() && !is_reserved(key))
        {
            Some((key, _)) => Err(Refusal::Conflict(vec![(key.clone(), true)])),
            None => Ok(()),
        }
    }

    /// Checks a branch, or the sequencer's own part of a transaction. Their reads need no validation. `read_row` returns
    /// the row to which the footprint will apply.
    pub(super) fn check_streamed_footprint(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        call: StreamedCall,
        request: LockRequest,
        mut read_row: impl FnMut(&Self, &mut dyn Timelines, &Key) -> Row,
    ) -> Result<(), Obstacle> {
        self.check_outputs(services, host, request.footprint)?;
        if self.contention.is_misdirected(host.now, request.footprint, call) {
            return Err(Refusal::Conflict(Vec::new()).into());
        }
        self.check_lock_queue(services, host, call, request)?;
        if request.footprint.outcomes.iter().any(|write| self.open_outcomes(host).find_outcome(&write.id).is_some()) {
            return Err(Refusal::Conflict(Vec::new()).into());
        }
        for (key, row) in
            request.footprint.rows.iter().filter(|(_, row)| row.cells.iter().any(|cell| cell.write.is_bounded()))
        {
            let current = read_row(self, host.timelines, key);
            let has_escrow = |(column, addition)| self.has_escrow(key, column, addition, &current, request.stream);
            if !row.iter_additions().all(has_escrow) {
                return Err(Refusal::Conflict(vec![(key.clone(), false)]).into());
            }
        }
        for (key, row) in &request.footprint.rows {
            if !self.has_capacity(key, row, Some(call.stream), || read_row(self, host.timelines, key)) {
                return Err(Refusal::TooLarge.into());
            }
        }
        Ok(())
    }

    /// Like [`Self::check_streamed_footprint`], for the part of `call` in its sequencer's timeline.
    pub fn check_member(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        call: StreamedCall,
        footprint: &Footprint,
        read_row: impl FnMut(&Self, &mut dyn Timelines, &Key) -> Row,
    ) -> Result<(), Obstacle> {
        if self.get_queue_entry(call.priority).is_none() {
            for (key, row) in &footprint.rows {
                self.contention.record_request(&services.settings, host.now, (key, row), call, None);
            }
        }
        // No vote tells the root how much the rows of this timeline are used.
        let rank = self.contention.choose_stream(host.now, footprint).ranks.get_highest();
        if rank.zip(call.ranks.find_inside(self.timeline)).is_some_and(|(rank, known)| rank != known) {
            let describe_row = |(key, _): &(Key, RowFootprint)| {
                self.contention.describe_hot_row(host.now, key, || host.timelines.read_row(self.timeline, key))
            };
            let hot_rows = footprint.rows.iter().filter_map(describe_row).collect();
            services.router.reply(call.attempt.executor, Reply::HotRows { timeline: self.timeline, hot_rows });
        }
        let request = LockRequest { stream: Some(call.stream.id), ..LockRequest::new(footprint, call.priority) };
        self.check_streamed_footprint(services, host, call, request, read_row)?;
        self.contention.count_uses(host.now, footprint);
        Ok(())
    }

    /// Returns this timeline's stream if `footprint` conflicts with one of its pending batches.
    pub fn find_blocking_stream(&self, footprint: &Footprint) -> Option<&Arc<Stream>> {
        let has_conflict = |stream: &&Arc<Stream>| {
            footprint.rows.iter().any(|(key, row)| self.locks.has_stream_conflict(stream.id, key, row))
        };
        self.contention.get_own_stream().filter(has_conflict)
    }

    /// Returns true if the row is now hot, and has a stream.
    pub(super) fn record_conflict(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        key: &Key,
        columns: Vec<Key>,
    ) -> bool {
        self.contention.conflict_pause = services.timeouts().conflict_pause;
        let is_hot = self.contention.record_conflict(&services.settings, host.now, key, columns);
        if let Some(sequencer) = self.contention.get_foreign_sequencer(key)
            && services.router.probe_timeline(host, sequencer) != Health::Healthy
        {
            self.contention.forget_sequencer(sequencer);
        }
        if is_hot && self.contention.lacks_stream(host.now, key) {
            services.router.send_request(host, self.timeline, Request::Sequencer(SequencerRequest::Open), false);
            return false;
        }
        is_hot
    }

    pub fn check_footprint(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        footprint: &Footprint,
        priority: Priority,
        freshness: Freshness,
    ) -> Result<(), Refusal> {
        self.check_outputs(services, host, footprint)?;
        if freshness == Freshness::Current && self.locks.is_empty() {
            return Ok(());
        }
        let mut is_range_refused = false;
        let mut refused_rows: Vec<(Key, Vec<Key>)> = Vec::new();
        for conflict in self.locks.list_conflicts(LockRequest::new(footprint, priority)) {
            match conflict.row {
                Some((key, columns)) => refused_rows.push((key.clone(), columns)),
                None => is_range_refused = true,
            }
        }
        for (key, row) in &footprint.rows {
            let columns = self.find_invalid_columns(host, key, row, freshness);
            refused_rows.extend(columns.map(|columns| (key.clone(), columns)));
            if !self.has_capacity(key, row, None, || host.timelines.read_row(self.timeline, key)) {
                refused_rows.push((key.clone(), Vec::new()));
            }
        }
        if freshness == Freshness::Unknown {
            for write in &footprint.outcomes {
                if self.open_outcomes(host).find_outcome(&write.id).is_some() {
                    refused_rows.push((write.id.get_result_key(), Vec::new()));
                }
            }
            is_range_refused |= footprint.scans.iter().any(|read| {
                let scan = Scan::forward(read.range.clone(), read.row_count + 1);
                // A page exceeds `MAX_SCAN_BYTES` by its last row, which in a reverse scan is the first of the range.
                Digest::from_rows(&host.timelines.scan_page(self.timeline, &scan, 2 * super::MAX_SCAN_BYTES).rows)
                    != read.version
            });
        }
        if refused_rows.is_empty() && !is_range_refused {
            return Ok(());
        }
        refused_rows.sort_by(|left, right| left.0.cmp(&right.0));
        refused_rows.dedup_by(|next, previous| next.0 == previous.0);
        let record = |(key, columns): (Key, Vec<Key>)| {
            let is_hot = self.record_conflict(services, host, &key, columns);
            (key, is_hot)
        };
        Err(Refusal::Conflict(refused_rows.into_iter().map(record).collect()))
    }

    /// Returns true if a prepared attempt has locked `key`.
    pub fn is_prepared(&self, key: &Key) -> bool {
        self.locks.iter_row(key).any(|(owner, _)| matches!(owner, Owner::Prepared(_)))
    }

    /// Returns `None` if the row is valid, and otherwise the columns that are likely to be contended.
    fn find_invalid_columns(
        &self,
        host: &mut Host,
        key: &Key,
        row: &RowFootprint,
        freshness: Freshness,
    ) -> Option<Vec<Key>> {
        let mut bounded = row.iter_additions().filter(|(_, addition)| addition.bounds.is_some()).peekable();
        let version = row.version.filter(|_| freshness == Freshness::Unknown);
        if version.is_none() && bounded.peek().is_none() {
            return None;
        }
        let current = host.timelines.read_row(self.timeline, key);
        if version.is_some() && version != row.compute_version(&current) {
            let cells = row.cells.iter().filter(|cell| cell.is_self_conflicting());
            return Some(cells.map(|cell| cell.column.clone()).collect());
        }
        let is_unsafe =
            |(column, addition): &(&Key, &Addition)| !self.has_escrow(key, column, addition, &current, None);
        bounded.find(is_unsafe).map(|(column, _)| vec![column.clone()])
    }

    /// Returns false if `row` relies on an estimate of its size, and may exceed the limit together with the prepared footprints.
    fn has_capacity(
        &self,
        key: &Key,
        row: &RowFootprint,
        stream: Option<&Stream>,
        read_row: impl FnOnce() -> Row,
    ) -> bool {
        let is_branch = stream.is_some_and(|stream| stream.sequencer != self.timeline);
        let growth = row.compute_max_growth(is_branch);
        if growth == 0 || (row.is_read_whole && !is_branch) {
            return true;
        }
        let prepared_growth = self.locks.sum_unordered_growth(key, stream.map(|stream| stream.id));
        can_grow(&read_row(), growth + prepared_growth)
    }

    /// Returns true if `addition` stays within its bounds, whichever prepared additions commit and in whatever order.
    /// Each of those is counted at its extreme, which also keeps it within its own bounds. `current` already includes the
    /// pending batches of `stream`.
    fn has_escrow(
        &self,
        key: &Key,
        column: &Key,
        addition: &Addition,
        current: &Row,
        stream: Option<StreamId>,
    ) -> bool {
        let value = decode_counter(current.get_column(column));
        let add_to_value = |sum: i128| (sum + i128::from(value)).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        let [lowest, highest] = self.locks.sum_unordered_additions(key, column, stream).map(add_to_value);
        addition.fits(lowest, highest)
    }
}
