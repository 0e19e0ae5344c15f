//! What a branch locks: whether an execution stays within that, and how the next try locks more if it does not.

use std::sync::Arc;

use vatline_model::{Key, KeyRange, KeySpace, ObjectId, Row, RowAddress, TimelineId};

use super::{Amendment, PreparedBranch, RangeRequest, Submission};
use crate::cells::{
    Addition, CellFootprint, Footprint, Footprints, RowBase, RowFootprint, Schedule, Sending, Write,
    get_channel_lock_key,
};

const MAX_RANGE_ROW_COUNT: u32 = 512;
/// A method needs positions until this many consecutive calls have used the objects that their roots had predicted.
const MAX_SELECTION_CREDIT: u8 = 8;

impl PreparedBranch {
    /// Iterates over the ranges of which the snapshot has every row.
    pub fn iter_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.footprint.scans.iter().map(|scan| &scan.range).chain(&self.snapshot.ranges)
    }

    fn covers_range(&self, read: &KeyRange) -> bool {
        self.iter_ranges().any(|range| range.start <= read.start && read.end <= range.end)
    }

    /// Returns `None` unless the branch covers `executed`. `inputs` are the rows that were read.
    pub(super) fn compute_amendment(
        &self,
        executed: &mut Footprint,
        inputs: &[(RowAddress, Row)],
    ) -> Option<Amendment> {
        if self.footprint.is_repeated_by(executed) {
            return Some(Amendment::EMPTY);
        }
        self.resolve_additions(executed, inputs);
        let replace = || self.covers(executed).then(|| Amendment::from_replacement(&self.footprint, executed));
        Amendment::from_values(&self.footprint, executed).or_else(replace)
    }

    /// Turns the additions to exclusively locked counters into puts of their sums. `inputs` are the rows that were read.
    ///
    /// Such a counter may be shared with a branch that relies on escrow, and whose snapshot lacks additions from outside
    /// the stream. A put replaces that snapshot, so the branch's execution checks its bounds against the true value.
    pub(super) fn resolve_additions(&self, executed: &mut Footprint, inputs: &[(RowAddress, Row)]) {
        for (key, row) in &mut executed.rows {
            for cell in &mut row.cells {
                if let Write::Add(addition @ Addition { bounds: Some(_), .. }) = cell.write
                    && self
                        .footprint
                        .get_row(key)
                        .and_then(|row| row.get_cell(&cell.column))
                        .is_some_and(|locked| locked.is_exclusive() && locked.is_read)
                    && let Some((_, input)) =
                        inputs.iter().find(|(address, _)| address.timeline == self.timeline && address.key == *key)
                {
                    // An undone addition remains with `delta` 0, and must not create the cell of an untouched counter.
                    let sum = addition.apply(input.get_column(&cell.column));
                    cell.write = if addition.delta == 0 { Write::None } else { Write::Put(Some(sum)) };
                }
            }
        }
    }

    /// Returns true if the branch's locks and snapshot are enough for `executed`.
    pub(super) fn covers(&self, executed: &Footprint) -> bool {
        let covers_row = |(key, row): &(Key, RowFootprint)| {
            self.footprint.get_row(key).is_some_and(|locked| locked.covers(key, row))
                || self.snapshot.ranges.iter().any(|range| range.contains(key))
                || (!row.is_written() && self.iter_ranges().any(|range| range.contains(key)))
                // The lock on its channel protects a dead letter.
                || key.is_in(KeySpace::DeadLetter)
        };
        executed.rows.iter().all(covers_row)
            && executed.scans.iter().all(|scan| self.covers_range(&scan.range))
            && executed.sends.iter().all(|sending| covers_sending(&self.footprint.sends, sending))
    }
}

/// A prepare holds up the channel of each message, and checks that no deploy has retired a message or a timer.
fn covers_sending(prepared: &[Sending], executed: &Sending) -> bool {
    let get_key = |Sending { message, schedule, .. }: &Sending| {
        (message.target.class, message.deploy, (*schedule == Schedule::Immediate).then_some(message.target.timeline))
    };
    prepared.iter().any(|other| get_key(other) == get_key(executed) && other.message.method == executed.message.method)
}

impl RowFootprint {
    fn covers(&self, key: &Key, executed: &Self) -> bool {
        let is_exclusive_row = self.base != RowBase::Existing;
        let covers_cell = |cell: &CellFootprint| {
            let locked = self.get_cell(&cell.column);
            let is_known = self.is_read_whole || locked.is_some_and(|locked| locked.is_read);
            let is_exclusive = is_exclusive_row || locked.is_some_and(CellFootprint::is_exclusive);
            let is_writable = match (&cell.write, locked.map(|locked| &locked.write)) {
                (Write::None, _) => true,
                (Write::Add(addition), Some(Write::Add(escrow))) => covers_addition(key, escrow, addition),
                (Write::Add(addition), _) => is_exclusive && addition.bounds.is_none(),
                (Write::Lock | Write::Put(_), _) => is_exclusive,
            };
            is_writable && (is_known || !cell.is_read)
        };
        (self.is_read_whole || !executed.is_read_whole)
            && (is_exclusive_row || executed.base == RowBase::Existing)
            && executed.cells.iter().all(covers_cell)
            && executed.compute_max_growth(false) <= self.compute_max_growth(true)
    }

    /// Returns the columns of `row` that are locked.
    pub fn project(&self, row: &Row) -> Row {
        if self.is_read_whole {
            return row.clone();
        }
        row.with_changes(row.columns().filter(|(name, _)| self.get_cell(name).is_none()).map(|(name, _)| (name, None)))
    }

    /// Locks the bounded counters that `is_selected` against other additions, so that any amount can be added.
    pub fn lock_counters(&mut self, is_selected: impl Fn(&Key) -> bool) {
        for cell in self.cells.iter_mut().filter(|cell| cell.write.is_bounded() && is_selected(&cell.column)) {
            (cell.is_read, cell.write, self.version) = (true, Write::Lock, None);
        }
    }
}

fn covers_addition(key: &Key, escrow: &Addition, addition: &Addition) -> bool {
    // A prepare checks the bounds of a counter, and that a class whose count it raises is not being dropped.
    escrow.bounds == addition.bounds
        && (addition.bounds.is_none() || (escrow.lowest <= addition.lowest && addition.highest <= escrow.highest))
        && (!key.is_in(KeySpace::ClassCount) || addition.delta <= 0 || escrow.delta > 0)
}

/// What hot values decide in the calls of a method. That is a property of its code, which wrong predictions only reveal.
#[derive(Clone, Debug, Default)]
pub(crate) struct Widening {
    /// The fields with a collection in which hot values decide the keys. The other collections are never locked in ranges.
    ranged_fields: Vec<Key>,
    /// See [`RangeRequest::row_count`].
    pub range_row_count: Option<u32>,
    /// The counters to which the method adds varying amounts.
    pub counter_columns: Vec<Key>,
    selection_credit: u8,
}

/// Iterates over the first key of each scan of `footprint`, and over its rows.
fn iter_used_keys(footprint: &Footprint) -> impl Iterator<Item = &Key> {
    footprint.scans.iter().map(|scan| &scan.range.start).chain(footprint.rows.iter().map(|(key, _)| key))
}

fn iter_objects(footprint: &Footprint) -> impl Iterator<Item = &Key> {
    let rows = footprint.rows.iter().filter(|(_, row)| row.base != RowBase::New);
    rows.map(|(key, _)| key).filter(|key| key.is_in(KeySpace::Object) && **key != get_channel_lock_key())
}

/// Returns the prefix of the collection that has the entry `key`, and the column that holds the collection's id. That is
/// empty if `inputs` lack its object.
fn find_collection(inputs: &[(RowAddress, Row)], timeline: TimelineId, key: &Key) -> Option<(Key, Key)> {
    let prefix = key.get_collection_range()?.start;
    let (object, id) = prefix[1..].split_at(size_of::<ObjectId>());
    let address = RowAddress { timeline, key: Key::new(KeySpace::Object).with_suffix(object) };
    let mut columns = inputs.iter().filter(|(other, _)| *other == address).flat_map(|(_, row)| row.columns());
    let field = columns.find(|(_, value)| value.ends_with(id)).map(|(name, _)| name.into()).unwrap_or_default();
    Some((prefix, field))
}

impl Widening {
    /// Returns the ranges that a branch with `footprint` needs. `inputs` are the rows on which that was predicted.
    pub fn request_ranges(
        &self,
        inputs: &[(RowAddress, Row)],
        timeline: TimelineId,
        footprint: &Footprint,
    ) -> Option<RangeRequest> {
        let row_count = self.range_row_count?;
        let used = iter_used_keys(footprint).filter_map(|key| find_collection(inputs, timeline, key));
        let mut collections: Vec<_> =
            used.filter(|(_, field)| self.ranged_fields.contains(field)).map(|(prefix, _)| prefix).collect();
        collections.dedup();
        (!collections.is_empty()).then_some(RangeRequest { collections, row_count })
    }

    /// Returns true if hot values select the objects of the method, so that each call needs a position.
    pub fn is_selecting(&self) -> bool {
        self.selection_credit > 0
    }

    /// Records whether a call has used other objects at its turn than its root had predicted.
    pub fn record_selection(&mut self, has_differed: bool) {
        self.selection_credit =
            if has_differed { MAX_SELECTION_CREDIT } else { self.selection_credit.saturating_sub(1) };
    }

    /// Learns from the difference between `footprints` and the locks of `previous`, which were not enough.
    ///
    /// The ranges grow from `previous_row_count`, with which `previous` was prepared, so concurrent refusals count once.
    pub fn compare_locks(
        &mut self,
        footprints: &Footprints,
        inputs: &[(RowAddress, Row)],
        previous: &Submission,
        previous_row_count: Option<u32>,
    ) {
        let (sequencer, previous) = (previous.stream.sequencer, &previous.branches);
        let (mut has_new_entry, mut has_unused_object) = (false, false);
        for branch @ PreparedBranch { timeline, footprint: previous, .. } in previous {
            let footprint = footprints.get(timeline);
            has_unused_object |=
                iter_objects(previous).any(|key| footprint.is_none_or(|new| new.get_row(key).is_none()));
            let Some(footprint) = footprint else { continue };
            let is_new = |key: &&Key| {
                previous.get_row(key).is_none() && !branch.snapshot.ranges.iter().any(|range| range.contains(key))
            };
            let new_scans = footprint.scans.iter().filter(|scan| !branch.covers_range(&scan.range));
            let new_keys = footprint.rows.iter().map(|(key, _)| key).filter(is_new);
            for key in new_keys.chain(new_scans.map(|scan| &scan.range.start)) {
                // A branch without that collection was a wrong prediction of another kind, such as a failure.
                if let Some((prefix, field)) = find_collection(inputs, *timeline, key)
                    && iter_used_keys(previous).any(|key| key.starts_with(&prefix))
                {
                    has_new_entry = true;
                    self.ranged_fields.extend((!self.ranged_fields.contains(&field)).then_some(field));
                }
            }
            for (key, old) in &previous.rows {
                footprint.get_row(key).into_iter().for_each(|row| self.compare_additions(row, old));
            }
        }
        if has_new_entry {
            let row_count = previous_row_count.map_or(0, |count| (count * 2 + 8).min(MAX_RANGE_ROW_COUNT));
            self.range_row_count = self.range_row_count.max(Some(row_count));
        }
        // A call that fails instead of succeeding only uses fewer objects, and the reverse only more.
        let has_new_object = |(timeline, footprint): (&TimelineId, &Arc<Footprint>)| {
            let old = previous.iter().find(|branch| branch.timeline == *timeline);
            iter_objects(footprint).any(|key| old.is_none_or(|old| old.footprint.get_row(key).is_none()))
        };
        if has_unused_object && footprints.iter().filter(|(timeline, _)| **timeline != sequencer).any(has_new_object) {
            self.record_selection(true);
        }
    }

    fn compare_additions(&mut self, row: &RowFootprint, old: &RowFootprint) {
        for CellFootprint { column, write, .. } in row.cells.iter().filter(|cell| cell.write.is_bounded()) {
            // A failed execution keeps the range of its additions, without their sum.
            let has_other_range = old.get_cell(column).is_some_and(|old| {
                !matches!((write, &old.write), (Write::Add(new), Write::Add(old))
                    if (new.lowest, new.highest) == (old.lowest, old.highest))
            });
            if has_other_range && !self.counter_columns.contains(column) {
                self.counter_columns.push(column.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{Bounds, ClassId, DeployNumber, Message, ObjectId, Reference, TimelineId};

    use super::*;

    #[test]
    fn undone_addition_to_a_locked_counter_writes_nothing() {
        let address = RowAddress { timeline: TimelineId(1), key: Key::new(KeySpace::Object) };
        let addition = Addition::new(5, Some(Bounds { min: 0, max: 10 }));
        let mut row = RowFootprint::default();
        row.get_or_insert_cell(b"spent").write = Write::Add(Addition { delta: 0, ..addition });
        let mut executed = Footprint { rows: vec![(address.key.clone(), row)], ..Footprint::default() };
        let mut locked = executed.clone();
        locked.rows[0].1.lock_counters(|_| true);
        let branch = PreparedBranch {
            timeline: address.timeline,
            footprint: Arc::new(locked).into(),
            snapshot: Default::default(),
        };
        branch.resolve_additions(&mut executed, &[(address, Row::default())]);
        assert!(branch.covers(&executed));
        assert_eq!(executed.rows[0].1.apply(&Row::default()), Row::default());
    }

    #[test]
    fn only_a_branch_that_sends_to_a_method_covers_a_message_to_it() {
        let build_footprint = |method: &str, schedule| {
            let target =
                Reference { timeline: TimelineId(2), object: ObjectId([0; 12]), class: ClassId(1), facet: None };
            let message =
                Message { target, method: method.into(), arguments: Default::default(), deploy: DeployNumber(1) };
            Footprint { sends: vec![Sending::new(message, schedule)], ..Footprint::default() }
        };
        let prepare_branch = |footprint: Arc<Footprint>| PreparedBranch {
            timeline: TimelineId(1),
            footprint: footprint.into(),
            snapshot: Default::default(),
        };
        for schedule in [Schedule::Immediate, Schedule::Timer { due_ms: 1 }] {
            let [payment, refund] = ["pay", "refund"].map(|method| build_footprint(method, schedule.clone()));
            let branch = prepare_branch(payment.clone().into());
            assert!(branch.covers(&payment) && !branch.covers(&refund));
        }
    }

    #[test]
    fn only_a_branch_that_raises_a_class_count_covers_a_new_object() {
        let (key, [creation, destruction]) =
            (Key::new(KeySpace::ClassCount), [1, -1].map(|delta| Addition::new(delta, None)));
        assert!(!covers_addition(&key, &creation.followed_by(destruction), &creation));
        assert!(covers_addition(&key, &creation, &creation.followed_by(creation)));
        assert!(covers_addition(&key, &creation, &destruction));
    }
}
