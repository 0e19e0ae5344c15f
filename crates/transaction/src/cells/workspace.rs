//! The private view of one execution: it records reads, buffers writes, and notes what is missing.

mod assumptions;
mod savepoints;

use std::{collections::BTreeMap, mem, sync::Arc};

use smallvec::SmallVec;
use vatline_model::{
    AddError, Bounds, CellValue, ClassId, Failure, Key, KeyRange, KeySpace, Message, NotFetched, ObjectId, Row,
    RowAddress, SavepointEnd, Scan, TimelineId, Turn, decode_counter,
};

use super::{
    Addition, Digest, Footprint, Footprints, MAX_SCAN_BYTES, Needs, PARTICIPANT_COST, RowBase, RowFootprint,
    SIZE_COLUMN, ScanRead, Schedule, Sending, StepCost, Write, can_grow,
    cost::MAX_COMMIT_COST,
    limits::{MAX_NEW_VAT_COUNT, MAX_PARTICIPANT_COUNT, check_limit},
    scan::OverlaidScan,
    table::Table,
};

/// Where a workspace gets the rows that it has not seen. `None` means that they must be fetched.
pub(crate) trait RowSource {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row>;

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>>;

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)];

    /// Returns true if the rows of `timeline` are never fetched, or if this source learns nothing from them.
    fn is_local(&self, _timeline: TimelineId) -> bool {
        true
    }

    /// Returns true if a write may assume that its missing entry in `timeline` is absent. See [`assumptions`].
    fn allows_assumptions(&self, _timeline: TimelineId) -> bool {
        false
    }

    /// Returns a likely row for an object that is not fetched.
    fn guess_row(&self, _class: ClassId) -> Option<Row> {
        None
    }

    /// Returns true if the source has stopped supplying rows, so that the execution must move to the background lane.
    fn is_over_budget(&self) -> bool {
        false
    }

    /// See [`Turn::poll_vats`].
    fn poll_vats(&mut self, _job: ObjectId, _first_vat: TimelineId, _limit: usize) -> Option<Vec<TimelineId>> {
        None
    }

    /// See [`Turn::find_upgrade_failure`].
    fn find_upgrade_failure(&self, _arguments: &[u8]) -> Option<&Failure> {
        None
    }

    /// Blocks until `needs` are fetched, if this source can block.
    fn fetch(&mut self, _needs: &Needs) -> bool {
        false
    }
}

#[derive(Debug, Default)]
struct RowState {
    /// The row as the source returned it. It is present if any cell was read.
    original: Option<Row>,
    footprint: RowFootprint,
    is_declared: bool,
}

impl RowState {
    /// Returns true if the value of the cell depends on the source.
    fn is_inherited(&self, column: &[u8]) -> bool {
        let is_put = || self.footprint.get_cell(column).is_some_and(|cell| matches!(cell.write, Write::Put(_)));
        self.footprint.base == RowBase::Existing && !is_put()
    }

    /// Returns the write of the cell.
    fn mark_read(&mut self, column: &[u8]) -> Option<&Write> {
        if self.footprint.base != RowBase::Existing {
            return self.footprint.get_cell(column).map(|cell| &cell.write);
        }
        let cell = self.footprint.get_or_insert_cell(column);
        cell.is_read |= !matches!(cell.write, Write::Put(_));
        Some(&cell.write)
    }

    /// Requires `original` if the cell is inherited.
    fn read_value(&mut self, column: &[u8]) -> Option<CellValue> {
        match self.mark_read(column) {
            Some(Write::None) => self.get_original(column).map(CellValue::from),
            _ => self.get_value(column),
        }
    }

    /// Like [`Self::read_value`], but the cell does not count as read.
    fn get_value(&self, column: &[u8]) -> Option<CellValue> {
        match self.footprint.get_cell(column).map(|cell| &cell.write) {
            Some(Write::Put(value)) => value.clone(),
            Some(Write::Add(addition)) => Some(addition.apply(self.get_original(column))),
            _ => self.get_original(column).map(CellValue::from),
        }
    }

    fn get_original(&self, column: &[u8]) -> Option<&[u8]> {
        self.original.as_ref().filter(|_| self.footprint.base == RowBase::Existing)?.get_column(column)
    }

    fn get_row(&self) -> Row {
        self.footprint.apply(self.original.as_ref().unwrap_or(&Row::default()))
    }

    fn into_footprint(mut self, is_versioned: bool) -> RowFootprint {
        self.footprint.version =
            self.original.filter(|_| is_versioned).and_then(|row| self.footprint.compute_version(&row));
        self.footprint
    }
}

#[derive(Debug, Default)]
pub(crate) struct Workspace {
    rows: Table<RowAddress, RowState>,
    /// Everything but the rows.
    footprints: Table<TimelineId, Footprint>,
    /// For each replica count, the index of the next spare vat to consider.
    vat_cursors: BTreeMap<Option<u8>, usize>,
    savepoints: Vec<savepoints::Savepoint>,
    new_vat_count: usize,
    /// Those of `new_vat_count` that have no timeline, in a dry run.
    unclaimed_vat_count: usize,
    pub needs: Needs,
    pub assumptions: assumptions::Assumptions,
    /// The objects of other nodes whose rows the source has supplied, and those whose rows it has guessed.
    pub remote_objects: Vec<(RowAddress, ClassId)>,
    pub guessed_objects: Vec<(RowAddress, ClassId)>,
    /// No commit can validate the failure of its execution.
    pub has_lost_reads: bool,
    /// The output of its execution, which is published only if the reads are validated.
    pub console_lines: Vec<vatline_model::ConsoleLine>,
}

impl Workspace {
    /// Stands for a failed execution whose reads are too many to commit, or are unknown.
    pub fn without_reads() -> Self {
        Self { has_lost_reads: true, ..Self::default() }
    }

    pub fn get_footprint(&mut self, timeline: TimelineId) -> &mut Footprint {
        if let Some(savepoint) = self.savepoints.last_mut() {
            savepoint.record_footprint(timeline, self.footprints.get(&timeline));
        }
        self.footprints.get_or_insert(&timeline)
    }

    pub fn write_cell(&mut self, address: &RowAddress, column: &[u8], write: Write) {
        self.get_state(address).footprint.write_cell(column, write);
    }

    pub fn create_row(&mut self, address: &RowAddress) {
        self.get_state(address).footprint.base = RowBase::New;
    }

    fn iter_used_rows(&self) -> impl Iterator<Item = &RowAddress> {
        self.rows.iter().filter(|(_, state)| !state.footprint.is_empty()).map(|(address, _)| address)
    }

    /// Iterates over the timelines that are read or written, with repetitions.
    fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> {
        let row_timelines = self.iter_used_rows().map(|address| address.timeline);
        row_timelines.chain(self.footprints.iter().map(|(timeline, _)| *timeline))
    }

    /// Returns the timelines that are read or written, in ascending order.
    pub fn list_timelines(&self) -> SmallVec<[TimelineId; 8]> {
        let mut timelines = SmallVec::new();
        self.iter_timelines().for_each(|timeline| {
            if timelines.last() != Some(&timeline) {
                timelines.push(timeline);
            }
        });
        timelines.sort_unstable();
        timelines.dedup();
        timelines
    }

    pub fn get_row_footprint(&self, address: &RowAddress) -> Option<&RowFootprint> {
        self.rows.get(address).map(|state| &state.footprint)
    }

    pub fn iter_row_footprints(&self) -> impl Iterator<Item = (&RowAddress, &RowFootprint)> {
        self.rows.iter().map(|(address, state)| (address, &state.footprint))
    }

    /// Returns the rows that the source has supplied.
    pub fn list_inputs(&self) -> Vec<(RowAddress, Row)> {
        self.rows.iter().filter_map(|(address, state)| Some((address.clone(), state.original.clone()?))).collect()
    }

    pub fn get_written_byte_count(&self) -> usize {
        let cells =
            self.rows.iter().flat_map(|(_, state)| &state.footprint.cells).map(super::CellFootprint::get_written_bytes);
        let sends = self
            .footprints
            .iter()
            .flat_map(|(_, footprint)| &footprint.sends)
            .map(|sending| sending.message.arguments.len());
        cells.chain(sends).map(|byte_count| byte_count + size_of::<Key>()).sum()
    }

    /// Returns the size of the keys, column names and scan bounds of the footprints, which a commit copies like its writes.
    pub fn get_key_byte_count(&self) -> usize {
        let rows =
            self.iter_row_footprints().filter(|(_, footprint)| !footprint.is_empty()).map(|(address, footprint)| {
                address.key.len() + footprint.cells.iter().map(|cell| cell.column.len()).sum::<usize>()
            });
        let scans = self.footprints.iter().flat_map(|(_, footprint)| &footprint.scans);
        rows.chain(scans.map(|scan| scan.range.start.len() + scan.range.end.len())).sum()
    }

    /// Reads the whole of each row that its writes may take beyond the size limit. Its leader would refuse an estimate.
    pub fn read_large_rows(&mut self) {
        for RowState { original, footprint, .. } in self.rows.values_mut() {
            let is_large = original.as_ref().is_some_and(|row| !can_grow(row, footprint.compute_max_growth(false)));
            footprint.is_read_whole |= is_large;
        }
    }

    /// The engine repeats the scan of an operation that it has probed.
    pub fn remove_duplicate_scans(&mut self) {
        for Footprint { scans, .. } in self.footprints.values_mut() {
            scans.sort_unstable_by(|first, second| (&first.range, first.version).cmp(&(&second.range, second.version)));
            scans.dedup_by(|next, previous| next.range == previous.range && next.version == previous.version);
        }
    }

    /// Checks the limits of a call, counting the new vats that the execution is waiting for.
    pub fn check_limits(&self) -> Result<(), Failure> {
        self.check_new_vat_count()?;
        check_limit("commit_cost", self.compute_commit_cost(), MAX_COMMIT_COST)?;
        if self.rows.len() + self.footprints.len() + self.unclaimed_vat_count <= MAX_PARTICIPANT_COUNT {
            return Ok(());
        }
        check_limit("participant_count", self.list_timelines().len() + self.unclaimed_vat_count, MAX_PARTICIPANT_COUNT)
    }

    pub fn compute_step_cost(&self) -> usize {
        let row_costs = self.rows.iter().map(|(_, state)| state.footprint.get_step_cost());
        row_costs.chain(self.footprints.iter().map(|(_, footprint)| footprint.get_step_cost())).sum()
    }

    /// Returns the step cost of [`Self::into_footprints`], once each participant has its turn.
    pub fn compute_attempt_cost(&self) -> usize {
        let rows = self.iter_row_footprints().filter(|(_, row)| !row.is_empty());
        let row_costs = rows.map(|(address, row)| row.get_keyed_step_cost(&address.key));
        row_costs.chain(self.footprints.iter().map(|(_, footprint)| PARTICIPANT_COST + footprint.get_step_cost())).sum()
    }

    fn check_new_vat_count(&self) -> Result<(), Failure> {
        check_limit("new_vat_count", self.new_vat_count + self.needs.vats.len(), MAX_NEW_VAT_COUNT)
    }

    fn compute_commit_cost(&self) -> usize {
        let row_costs = self.rows.iter().map(|(_, state)| state.footprint.get_commit_cost());
        row_costs.chain(self.footprints.iter().map(|(_, footprint)| footprint.compute_commit_cost())).sum()
    }

    pub fn has_messages(&self) -> bool {
        self.footprints.iter().any(|(_, footprint)| !footprint.sends.is_empty())
    }

    pub fn is_confined_to(&self, timeline: TimelineId) -> bool {
        self.iter_timelines().all(|other| other == timeline)
    }

    /// Keeps only what a failure depends on: the reads, and that earlier additions stayed within their bounds.
    pub fn discard_writes(&mut self) {
        for state in self.rows.values_mut() {
            state.footprint.base = RowBase::Existing;
            state.footprint.cells.retain_mut(|cell| {
                if let Write::Add(addition @ Addition { bounds: Some(_), .. }) = mem::take(&mut cell.write) {
                    cell.write = Write::Add(Addition { delta: 0, ..addition });
                }
                cell.is_read || cell.write != Write::None
            });
        }
        for (timeline, footprint) in
            mem::take(&mut self.footprints).into_iter().filter(|(_, footprint)| !footprint.scans.is_empty())
        {
            *self.get_footprint(timeline) = Footprint { sends: Vec::new(), ..footprint };
        }
    }

    /// Returns the cells and ranges that a query has read, without versions.
    pub fn copy_reads(&self) -> Footprints {
        let mut copy = Self::default();
        for (address, footprint) in self.iter_row_footprints() {
            copy.rows.get_or_insert(address).footprint = footprint.clone();
        }
        for (timeline, footprint) in self.footprints.iter() {
            copy.footprints.get_or_insert(timeline).scans = footprint.scans.clone();
        }
        copy.into_footprints()
    }

    /// Like [`Self::into_footprints`], for an execution whose reads need no validation.
    pub fn into_unversioned_footprints(self) -> impl Iterator<Item = (TimelineId, Footprint)> {
        self.split_by_timeline(|_| false).into_iter()
    }

    pub fn into_footprints(self) -> Footprints {
        self.into_footprints_with(|_| true)
    }

    /// Like [`Self::into_footprints`], with versions only in the timelines that `is_versioned` selects.
    pub fn into_footprints_with(self, is_versioned: impl Fn(TimelineId) -> bool) -> Footprints {
        let mut footprints = Footprints::new();
        for (timeline, footprint) in self.split_by_timeline(is_versioned) {
            footprints.insert(timeline, Arc::new(footprint));
        }
        footprints
    }

    fn split_by_timeline(mut self, is_versioned: impl Fn(TimelineId) -> bool) -> Table<TimelineId, Footprint> {
        let mut rows = self.rows.into_sorted();
        rows.retain(|(_, state)| !state.footprint.is_empty());
        for rows in rows.chunk_by_mut(|(first, _), (second, _)| first.timeline == second.timeline) {
            let footprint = self.footprints.get_or_insert(&rows[0].0.timeline);
            let is_versioned = is_versioned(rows[0].0.timeline);
            let take_row = |(address, state): &mut (RowAddress, RowState)| {
                (mem::take(&mut address.key), mem::take(state).into_footprint(is_versioned))
            };
            footprint.rows = rows.iter_mut().map(take_row).collect();
        }
        self.footprints
    }

    /// Returns the footprint of a workspace that is confined to one timeline. `is_versioned` may be false if the footprint is
    /// applied before anything else can change the source.
    pub fn into_footprint(self, is_versioned: bool) -> Footprint {
        let mut footprint = self.footprints.into_iter().next().map(|(_, footprint)| footprint).unwrap_or_default();
        footprint.rows = Vec::with_capacity(self.rows.len());
        for (address, state) in self.rows.into_iter().filter(|(_, state)| !state.footprint.is_empty()) {
            footprint.rows.push((address.key, state.into_footprint(is_versioned)));
        }
        footprint.rows.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        footprint
    }

    /// Records a read of `range`. `rows` ascend, and include all of it.
    fn record_scan(&mut self, timeline: TimelineId, range: KeyRange, rows: &[(Key, Row)]) {
        let select_rows = |range: &KeyRange| {
            let [start, end] = [&range.start, &range.end].map(|bound| rows.partition_point(|(key, _)| key < bound));
            &rows[start..end]
        };
        let scans = &mut self.get_footprint(timeline).scans;
        // Each scan of a loop that deletes what it finds implies the previous one. Keeping all would make the cost quadratic.
        scans.pop_if(|last| {
            (range.start <= last.range.start && last.range.end <= range.end)
                && last.version == Digest::from_rows(select_rows(&last.range))
        });
        let rows = select_rows(&range);
        scans.push(ScanRead { range, row_count: rows.len() as u32, version: Digest::from_rows(rows) });
    }

    fn get_state(&mut self, address: &RowAddress) -> &mut RowState {
        self.record_row(address);
        self.rows.get_or_insert(address)
    }
}

/// A workspace with its source, for the time of one execution.
pub(crate) struct WorkspaceTurn<'a> {
    pub workspace: &'a mut Workspace,
    pub source: &'a mut dyn RowSource,
    pub wall_time_ms: u64,
    pub root_object: Option<ObjectId>,
    pub is_message: bool,
}

impl WorkspaceTurn<'_> {
    /// Returns the state of a row with its original, unless no read of `column` (`None` is all) depends on that.
    fn load_state(&mut self, address: &RowAddress, column: Option<&[u8]>) -> Result<&mut RowState, NotFetched> {
        self.workspace.record_row(address);
        let state = self.workspace.rows.get_or_insert(address);
        if state.original.is_none()
            && column.map_or(state.footprint.base == RowBase::Existing, |column| state.is_inherited(column))
        {
            state.original = self.source.get_row(address);
            if state.original.is_none() {
                self.workspace.needs.rows.insert(address.clone(), true);
                self.workspace.needs.blocking_timeline.get_or_insert(address.timeline);
                return Err(NotFetched);
            }
        }
        Ok(state)
    }
}

/// Returns the key of the row whose columns lock channels. It is that of no object, in the key space whose locks a stream shares.
pub(crate) fn get_channel_lock_key() -> Key {
    Key::new(KeySpace::Object)
}

impl Turn for WorkspaceTurn<'_> {
    fn read_cell(&mut self, row: &RowAddress, column: &[u8]) -> Result<Option<CellValue>, NotFetched> {
        Ok(self.load_state(row, Some(column))?.read_value(column))
    }

    fn assume_absent_cell(&mut self, row: &RowAddress, column: &[u8]) -> bool {
        self.add_assumption(row, column)
    }

    fn check_assumptions(&self) -> Result<(), NotFetched> {
        self.workspace.assumptions.are_verified().then_some(()).ok_or(NotFetched)
    }

    fn read_row(&mut self, row: &RowAddress) -> Result<Row, NotFetched> {
        let state = self.load_state(row, None)?;
        state.footprint.is_read_whole |= state.footprint.base == RowBase::Existing;
        Ok(state.get_row())
    }

    fn peek_row(&mut self, row: &RowAddress) -> Option<Row> {
        if let Some(original) = self.workspace.rows.get(row).and_then(|state| state.original.clone()) {
            return Some(original);
        }
        let original = self.source.get_row(row)?;
        self.workspace.get_state(row).original = Some(original.clone());
        Some(original)
    }

    fn estimate_row_size(&mut self, row: &RowAddress) -> usize {
        let Ok(state) = self.load_state(row, Some(SIZE_COLUMN)) else { return 0 };
        state.mark_read(SIZE_COLUMN);
        state.original.as_ref().map_or(0, Row::get_byte_count)
    }

    fn scan_rows(&mut self, timeline: TimelineId, scan: &Scan) -> Result<Vec<(Key, Row)>, NotFetched> {
        if scan.range.is_empty() || scan.limit == 0 {
            return Ok(Vec::new());
        }
        let workspace = &mut *self.workspace;
        let locate = |key: &Key| RowAddress { timeline, key: key.clone() };
        let states = workspace.rows.iter_range(locate(&scan.range.start)..locate(&scan.range.end));
        let changed_keys: Vec<Key> =
            states.filter(|(_, state)| state.footprint.is_changed()).map(|(address, _)| address.key.clone()).collect();
        let mut overlaid = OverlaidScan::new(scan, changed_keys);
        while let Some(base_scan) = overlaid.get_base_scan() {
            let Some(mut base) = self.source.get_scan(timeline, &base_scan) else {
                workspace.needs.scans.insert((timeline, base_scan), true);
                workspace.needs.blocking_timeline.get_or_insert(timeline);
                return Err(NotFetched);
            };
            let view = |key: &Key, row| workspace.get_state(&locate(key)).footprint.apply(&row);
            let range = overlaid.add_base_page(&base_scan, &base, view);
            if scan.is_reverse {
                base.reverse();
            }
            workspace.record_scan(timeline, range, &base);
        }
        if overlaid.result.byte_count > MAX_SCAN_BYTES && !scan.range.start.is_in(KeySpace::Object) {
            if workspace.needs.blocking_timeline.is_none() {
                workspace.needs.oversized_scan.get_or_insert((timeline, overlaid.result.byte_count));
            }
            return Err(NotFetched);
        }
        Ok(overlaid.result.rows)
    }

    fn create_row(&mut self, row: &RowAddress) {
        self.workspace.create_row(row);
    }

    fn write_cell(&mut self, row: &RowAddress, column: &[u8], value: Option<CellValue>) {
        self.workspace.write_cell(row, column, Write::Put(value));
    }

    fn delete_row(&mut self, row: &RowAddress) {
        self.workspace.get_state(row).footprint.clear_cells();
    }

    fn add_to_cell(
        &mut self,
        row: &RowAddress,
        column: &[u8],
        delta: i64,
        bounds: Option<Bounds>,
    ) -> Result<(), AddError> {
        let addition = Addition::new(delta, bounds);
        let state = if bounds.is_some() {
            let state = self.load_state(row, Some(column)).map_err(|NotFetched| AddError::NotFetched)?;
            let value = decode_counter(state.get_value(column).as_deref());
            if !addition.fits(value, value) {
                state.mark_read(column);
                return Err(AddError::OutOfBounds { value });
            }
            state
        } else {
            self.workspace.get_state(row)
        };
        state.footprint.write_cell(column, Write::Add(addition));
        Ok(())
    }

    fn purge_rows(&mut self, prefix: &RowAddress) {
        let key = Key::new(KeySpace::Purge).with_suffix(&prefix.key);
        self.write_cell(&RowAddress { timeline: prefix.timeline, key }, &[], Some(CellValue::new()));
    }

    fn send_message(&mut self, timeline: TimelineId, message: Message, delay_ms: u64) {
        let mut schedule = Schedule::Timer { due_ms: self.wall_time_ms.saturating_add(delay_ms) };
        if delay_ms == 0 {
            schedule = Schedule::Immediate;
            // The lock lasts from the vote to the turn, so the order of a channel is both the serial order and that of the turns.
            let column = Key::from(&[0xff, 0xff][..]).with_suffix(&message.target.timeline.0.to_be_bytes());
            self.workspace.write_cell(&RowAddress { timeline, key: get_channel_lock_key() }, &column, Write::Lock);
        }
        self.workspace.get_footprint(timeline).sends.push(Sending::new(message, schedule));
    }

    fn set_cancellable_timer(&mut self, handle: &RowAddress, message: Message, delay_ms: u64) {
        let due_ms = self.wall_time_ms.saturating_add(delay_ms);
        self.create_row(handle);
        self.write_cell(handle, &[], Some(crate::codec::encode_cell(&due_ms)[..].into()));
        let schedule = Schedule::CancellableTimer { due_ms, handle: handle.key.clone().into() };
        self.workspace.get_footprint(handle.timeline).sends.push(Sending::new(message, schedule));
    }

    fn claim_vat(&mut self, replica_count: Option<u8>) -> Result<TimelineId, NotFetched> {
        loop {
            let cursor = self.workspace.vat_cursors.entry(replica_count).or_default();
            let Some(&(spare_replica_count, timeline)) = self.source.get_vats().get(*cursor) else {
                self.workspace.needs.vats.push(replica_count);
                self.workspace.needs.blocking_timeline.get_or_insert(TimelineId::DIRECTORY);
                return Err(NotFetched);
            };
            *cursor += 1;
            if spare_replica_count != replica_count {
                continue;
            }
            // A spare is assumed to be unclaimed. If it is not, validation fails and the retry fetches the row.
            let address = RowAddress { timeline, key: Key::new(KeySpace::VatClaim) };
            let original = self.source.get_row(&address).unwrap_or_default();
            let state = self.workspace.get_state(&address);
            // A claim that has been rolled back has left its read.
            let is_unclaimed = state.original.as_ref().is_none_or(Row::is_empty) && !state.footprint.is_changed();
            if original.is_empty() && (state.footprint.is_empty() || is_unclaimed) {
                state.original = Some(original);
                state.mark_read(&[]);
                state.footprint.write_cell(&[], Write::Put(Some(CellValue::new())));
                self.workspace.new_vat_count += 1;
                return Ok(timeline);
            }
        }
    }

    fn count_unclaimed_vat(&mut self) {
        self.workspace.new_vat_count += 1;
        self.workspace.unclaimed_vat_count += 1;
    }

    fn is_vat_claimed(&mut self, timeline: TimelineId) -> bool {
        if timeline == TimelineId::ROOT {
            return true;
        }
        // It is assumed to be claimed. If it is not, validation fails and the retry fetches the row.
        let address = RowAddress { timeline, key: Key::new(KeySpace::VatClaim) };
        if self.peek_row(&address).is_none() {
            self.workspace.get_state(&address).original = Some(Row::from_value(&[]));
        }
        self.read_cell(&address, &[]).is_ok_and(|claim| claim.is_some())
    }

    fn get_root_object(&self) -> Option<ObjectId> {
        self.root_object
    }

    fn is_message(&self) -> bool {
        self.is_message
    }

    fn poll_vats(&mut self, job: ObjectId, first_vat: TimelineId, limit: usize) -> Option<Vec<TimelineId>> {
        self.source.poll_vats(job, first_vat, limit)
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<Failure> {
        self.source.find_upgrade_failure(arguments).cloned()
    }

    fn list_upgrade(&mut self, arguments: bytes::Bytes) {
        self.workspace.needs.upgrades.push(arguments);
    }

    fn restart(&mut self) {
        let workspace = &mut *self.workspace;
        let is_created = |(row, footprint): &(&RowAddress, &RowFootprint)| {
            footprint.base == RowBase::New || row.key.is_in(KeySpace::VatClaim) && footprint.is_changed()
        };
        for address in Vec::from_iter(workspace.iter_row_footprints().filter(is_created).map(|(row, _)| row.clone())) {
            workspace.get_state(&address).footprint = RowFootprint::default();
        }
        (workspace.vat_cursors, workspace.new_vat_count, workspace.unclaimed_vat_count) = Default::default();
        workspace.discard_writes();
    }

    fn create_savepoint(&mut self) {
        self.workspace.create_savepoint();
    }

    fn end_savepoint(&mut self, end: SavepointEnd) {
        self.workspace.end_savepoint(end);
    }

    fn declare_object(&mut self, object: &RowAddress, class: ClassId) {
        if self.source.is_local(object.timeline) {
            return;
        }
        let state = self.workspace.rows.get_or_insert(object);
        if mem::replace(&mut state.is_declared, true) || state.footprint.base != RowBase::Existing {
            return;
        }
        state.original = state.original.take().or_else(|| self.source.get_row(object));
        if state.original.is_some() {
            self.workspace.remote_objects.push((object.clone(), class));
        } else if let Some(guess) = self.source.guess_row(class) {
            state.original = Some(guess);
            self.workspace.guessed_objects.push((object.clone(), class));
        }
    }

    fn prefetch_row(&mut self, row: &RowAddress) {
        let is_detached = self.workspace.rows.get(row).is_some_and(|state| state.footprint.base != RowBase::Existing);
        if !is_detached && self.peek_row(row).is_none() {
            self.workspace.needs.rows.entry(row.clone()).or_insert(false);
        }
    }

    fn wait_for_fetches(&mut self) -> bool {
        self.request_assumed_rows();
        // Without a missing row, the execution waits only for assumptions that no fetch can make true.
        let is_futile = self.workspace.assumptions.is_wrong && self.workspace.needs.blocking_timeline.is_none();
        let is_fetched = !is_futile
            && self.workspace.check_new_vat_count().is_ok()
            && self.workspace.needs.oversized_scan.is_none()
            && self.source.fetch(&self.workspace.needs);
        if is_fetched {
            self.workspace.needs = Needs::default();
            self.verify_assumptions();
        }
        is_fetched
    }
}
