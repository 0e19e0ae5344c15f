//! Returns a workspace to an earlier state. A savepoint copies the footprint of a row when the row is first used after it.

use std::{collections::BTreeMap, mem};

use vatline_model::{RowAddress, SavepointEnd, TimelineId};

use super::Workspace;
use crate::cells::{Addition, Footprint, Needs, RowFootprint, Write};

#[derive(Debug, Default)]
pub(super) struct Savepoint {
    rows: BTreeMap<RowAddress, RowFootprint>,
    /// `None` for a timeline that had no [`Footprint`].
    footprints: BTreeMap<TimelineId, Option<FootprintLengths>>,
    needs: Needs,
    vat_cursors: BTreeMap<Option<u8>, usize>,
    new_vat_count: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct FootprintLengths {
    scan_count: usize,
    send_count: usize,
}

impl Savepoint {
    #[cold]
    pub fn record_footprint(&mut self, timeline: TimelineId, footprint: Option<&Footprint>) {
        let lengths = footprint
            .map(|footprint| FootprintLengths { scan_count: footprint.scans.len(), send_count: footprint.sends.len() });
        self.footprints.entry(timeline).or_insert(lengths);
    }

    #[cold]
    fn record_row(&mut self, address: &RowAddress, footprint: &RowFootprint) {
        if !self.rows.contains_key(address) {
            self.rows.insert(address.clone(), footprint.clone());
        }
    }
}

impl Workspace {
    pub(super) fn create_savepoint(&mut self) {
        self.savepoints.push(Savepoint {
            needs: mem::take(&mut self.needs),
            vat_cursors: self.vat_cursors.clone(),
            new_vat_count: self.new_vat_count,
            ..Savepoint::default()
        });
    }

    /// Must precede each change of the footprint of a row.
    #[inline]
    pub(super) fn record_row(&mut self, address: &RowAddress) {
        if let Some(savepoint) = self.savepoints.last_mut() {
            savepoint.record_row(address, &self.rows.get_or_insert(address).footprint);
        }
    }

    pub(super) fn end_savepoint(&mut self, end: SavepointEnd) {
        let Savepoint { rows, footprints, needs, vat_cursors, new_vat_count } =
            self.savepoints.pop().expect("the engine ends only the savepoints that it created");
        if end == SavepointEnd::RollBack {
            (self.vat_cursors, self.new_vat_count) = (vat_cursors, new_vat_count);
        }
        let later_needs = mem::replace(&mut self.needs, needs);
        for (address, is_needed) in later_needs.rows {
            *self.needs.rows.entry(address).or_default() |= is_needed && end != SavepointEnd::Forget;
        }
        for (scan, is_needed) in later_needs.scans {
            *self.needs.scans.entry(scan).or_default() |= is_needed && end != SavepointEnd::Forget;
        }
        self.needs.vats.extend(later_needs.vats);
        if end != SavepointEnd::Forget {
            self.needs.blocking_timeline = self.needs.blocking_timeline.or(later_needs.blocking_timeline);
            self.needs.oversized_scan = self.needs.oversized_scan.or(later_needs.oversized_scan);
        }

        for (address, earlier) in rows {
            if let Some(outer) = self.savepoints.last_mut() {
                outer.record_row(&address, &earlier);
            }
            if end != SavepointEnd::Release {
                let footprint = &mut self.rows.get_or_insert(&address).footprint;
                let undone = mem::replace(footprint, earlier);
                if end == SavepointEnd::RollBack {
                    copy_dependencies(&undone, footprint);
                }
            }
        }
        for (timeline, lengths) in footprints {
            if let Some(outer) = self.savepoints.last_mut() {
                outer.footprints.entry(timeline).or_insert(lengths);
            }
            if end != SavepointEnd::Release {
                let footprint = self.footprints.get_or_insert(&timeline);
                footprint.sends.truncate(lengths.unwrap_or_default().send_count);
                if end == SavepointEnd::Forget {
                    footprint.scans.truncate(lengths.unwrap_or_default().scan_count);
                }
                if lengths.is_none() && footprint.scans.is_empty() {
                    self.footprints.extract_entries(|&other| other == timeline);
                }
            }
        }
    }
}

/// Adds to `footprint` what an execution learned through `undone`: its reads, and that its additions stayed within bounds.
fn copy_dependencies(undone: &RowFootprint, footprint: &mut RowFootprint) {
    footprint.is_read_whole |= undone.is_read_whole;
    for undone_cell in &undone.cells {
        if undone_cell.is_read {
            footprint.get_or_insert_cell(&undone_cell.column).is_read = true;
        }
        if let Write::Add(addition @ Addition { bounds: Some(_), .. }) = undone_cell.write {
            let cell = footprint.get_or_insert_cell(&undone_cell.column);
            let delta = if let Write::Add(earlier) = cell.write { earlier.delta } else { 0 };
            cell.write = Write::Add(Addition { delta, ..addition });
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use vatline_model::{Bounds, CellValue, Key, KeyRange, KeySpace, Row, Scan, Turn, encode_counter};

    use super::*;
    use crate::cells::{Fetched, WorkspaceTurn};

    const ROW_COUNT: usize = 2;
    /// A selector, a row index and an amount.
    type Operation = (u8, usize, i64);

    fn get_address(index: usize) -> RowAddress {
        RowAddress { timeline: TimelineId(index as u32), key: Key::new(KeySpace::Entry) }
    }

    fn create_row(count: i64) -> Row {
        Row::from_value(&encode_counter(count))
    }

    /// Runs three lists of operations, the second within two savepoints if `end` is given. Returns what each observed.
    fn execute(lists: [&[Operation]; 3], end: Option<SavepointEnd>, counts: &[i64]) -> (Workspace, [Vec<String>; 3]) {
        let (mut workspace, mut source) = (Workspace::default(), Fetched::default());
        let scan = Scan::forward(KeyRange::from_space(KeySpace::Facet), 1);
        for (index, &count) in counts.iter().enumerate() {
            source.rows.insert(get_address(index), create_row(count));
            source.insert_scan(get_address(index).timeline, scan.clone(), Vec::new());
        }
        let mut turn = WorkspaceTurn {
            workspace: &mut workspace,
            source: &mut source,
            wall_time_ms: 0,
            root_object: None,
            is_message: false,
        };
        let observations = std::array::from_fn(|list_index| {
            let end = end.filter(|_| list_index == 1);
            let ends = Vec::from_iter(end.into_iter().flat_map(|end| [SavepointEnd::Release, end]));
            ends.iter().for_each(|_| turn.create_savepoint());
            let mut observations = Vec::new();
            for &(selector, index, amount) in lists[list_index] {
                let (row, bounds) = (get_address(index), Some(Bounds { min: 0, max: 9 }));
                match selector {
                    0 => observations.push(format!("{:?}", turn.read_cell(&row, b""))),
                    1 => observations.push(format!("{:?}", turn.read_row(&row))),
                    2 => drop(turn.scan_rows(row.timeline, &scan)),
                    3 => turn.write_cell(&row, b"", Some(CellValue::copy_from_slice(&encode_counter(amount.abs())))),
                    4 => turn.delete_row(&row),
                    _ => observations.push(format!("{:?}", turn.add_to_cell(&row, b"", amount, bounds))),
                }
            }
            ends.into_iter().for_each(|end| turn.end_savepoint(end));
            observations
        });
        (workspace, observations)
    }

    #[test]
    fn restart_keeps_the_reads_and_offers_the_same_vats() {
        let (mut workspace, mut source) = (Workspace::default(), Fetched::default());
        source.rows.insert(get_address(0), create_row(1));
        source.vats = vec![(None, TimelineId(7))];
        let mut turn = WorkspaceTurn {
            workspace: &mut workspace,
            source: &mut source,
            wall_time_ms: 0,
            root_object: None,
            is_message: false,
        };
        for _ in 0..2 {
            assert_eq!(turn.claim_vat(None), Ok(TimelineId(7)));
            assert_eq!(turn.read_row(&get_address(0)), Ok(create_row(1)));
            turn.delete_row(&get_address(0));
            turn.restart();
        }
        assert_eq!(workspace.list_timelines()[..], [TimelineId(0)]);
    }

    #[test]
    fn undone_vats_are_offered_again_and_do_not_count() {
        let (mut workspace, mut source) = (Workspace::default(), Fetched::default());
        source.vats = Vec::from_iter((1..5000).map(|index| (None, TimelineId(index))));
        let mut turn = WorkspaceTurn {
            workspace: &mut workspace,
            source: &mut source,
            wall_time_ms: 0,
            root_object: None,
            is_message: false,
        };
        assert_eq!(turn.claim_vat(None), Ok(TimelineId(1)));
        for end in [SavepointEnd::RollBack; 4500].into_iter().chain([SavepointEnd::Release]) {
            turn.create_savepoint();
            assert_eq!(turn.claim_vat(None), Ok(TimelineId(2)));
            turn.end_savepoint(end);
        }
        assert_eq!(turn.claim_vat(None), Ok(TimelineId(3)));
        assert_eq!((workspace.check_limits(), workspace.new_vat_count), (Ok(()), 3));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

        #[test]
        fn savepoint_keeps_what_its_end_says(
            [before, within, after] in proptest::array::uniform3(vec((0..12u8, 0..ROW_COUNT, -4..5i64), 0..4)),
            [counts, other_counts] in proptest::array::uniform2(vec(0..10i64, ROW_COUNT)),
        ) {
            let (all, outer) = ([&before[..], &within, &after], [&before[..], &[], &after]);
            let describe_footprints = |lists, end| format!("{:?}", execute(lists, end, &counts).0.into_footprints());
            prop_assert_eq!(describe_footprints(all, Some(SavepointEnd::Release)), describe_footprints(all, None));
            prop_assert_eq!(describe_footprints(all, Some(SavepointEnd::Forget)), describe_footprints(outer, None));

            let (mut undone, observations) = execute(all, Some(SavepointEnd::RollBack), &counts);
            let (mut skipped, mut is_valid) = (execute(outer, None, &counts).0, true);
            for (index, (&count, &other_count)) in counts.iter().zip(&other_counts).enumerate() {
                let (footprint, row) = (&undone.get_state(&get_address(index)).footprint, create_row(count));
                prop_assert_eq!(footprint.apply(&row), skipped.get_state(&get_address(index)).footprint.apply(&row));
                is_valid &= footprint.compute_version(&row) == footprint.compute_version(&create_row(other_count));
                if let Some(Write::Add(addition)) = footprint.get_cell(b"").map(|cell| &cell.write) {
                    is_valid &= addition.fits(other_count, other_count);
                }
            }
            // Wherever the footprint passes validation, the execution observes the same.
            prop_assert!(!is_valid || execute(all, Some(SavepointEnd::RollBack), &other_counts).1 == observations);
        }
    }
}
