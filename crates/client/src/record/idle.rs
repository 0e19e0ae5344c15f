//! Compares a cursor with the ends of idle vats, which have no leader to verify it.

use std::mem;

use vatline_model::{IdleEnds, IdleVats, TimelineSet, admin::record::LeaderEnds};

use super::{RecordCursor, end::MAX_ACTIVATED_VAT_COUNT};

/// One item for each node that has answered.
pub(super) struct IdleReports(Vec<(IdleVats, Vec<IdleEnds>)>);

impl IdleReports {
    pub fn take_from(replies: &mut [LeaderEnds]) -> Self {
        Self(
            replies
                .iter_mut()
                .map(|reply| (mem::take(&mut reply.idle_vats), mem::take(&mut reply.idle_ends)))
                .collect(),
        )
    }

    pub fn list_idle_vats(&self) -> TimelineSet {
        IdleVats::find_confirmed(self.0.iter().map(|(idle_vats, _)| idle_vats))
    }

    /// Returns the vats of which a majority is idle at exactly the turn of `cursor`, and those to activate next.
    pub fn compare_with_cursor(&self, cursor: &RecordCursor) -> (TimelineSet, TimelineSet) {
        let (mut matching_reports, mut vats_at_other_index) = (Vec::new(), TimelineSet::default());
        for (IdleVats(electorates), groups) in &self.0 {
            let mut matching_vats = TimelineSet::default();
            for &IdleEnds { turn_count, ref vats, mut epoch_checksum } in groups {
                let mut has_other_index = false;
                for vat in vats.iter() {
                    let turn = cursor.get_verified_turn(vat);
                    epoch_checksum ^= turn.epoch;
                    if turn.index != turn_count || cursor.get_position(vat) != turn_count {
                        has_other_index = true;
                        vats_at_other_index.insert(vat);
                    }
                }
                if !has_other_index && epoch_checksum == 0 {
                    matching_vats |= vats;
                }
            }
            let matching = electorates.iter().map(|(electorate, vats)| (*electorate, vats & &matching_vats));
            matching_reports.push(IdleVats(matching.collect()));
        }
        let (read_vats, mut unverified_vats) = (IdleVats::find_confirmed(&matching_reports), self.list_idle_vats());
        unverified_vats -= &read_vats;
        // Their groups may match without them.
        let unread_vats = &unverified_vats & &vats_at_other_index;
        (read_vats, if unread_vats.is_empty() { choose_page(&unverified_vats) } else { unread_vats })
    }
}

/// A checksum does not tell which vat differs, and earlier pages become idle again, so the start is random.
fn choose_page(vats: &TimelineSet) -> TimelineSet {
    let start_index =
        getrandom::u32().expect("the operating system provides random bytes") as usize % vats.len().max(1);
    vats.iter().chain(vats.iter()).skip(start_index).take(MAX_ACTIVATED_VAT_COUNT).collect()
}

#[cfg(test)]
mod tests {
    use vatline_model::{Electorate, TimelineId, admin::record::TurnId};

    use super::*;

    /// Each node reports vats 1 and 2 with 5 turns. The cursor has the epoch 1 for vat 1, and `turn` for vat 2.
    fn compare_turn(epoch_checksums: &[u64], turn: TurnId) -> [Vec<u32>; 2] {
        let (vats, electorate) = (TimelineSet::from_range(1..3), Electorate { membership_version: 0, voter_count: 3 });
        let create_report = |&epoch_checksum| {
            (
                IdleVats(vec![(electorate, vats.clone())]),
                vec![IdleEnds { turn_count: 5, vats: vats.clone(), epoch_checksum }],
            )
        };
        let mut cursor = RecordCursor::default();
        cursor.set_position(TimelineId(1), TurnId { index: 5, epoch: 1 });
        cursor.set_position(TimelineId(2), turn);
        let sets = IdleReports(epoch_checksums.iter().map(create_report).collect()).compare_with_cursor(&cursor);
        [sets.0, sets.1].map(|vats| vats.iter().map(|vat| vat.0).collect())
    }

    #[test]
    fn only_a_majority_at_the_turn_of_the_cursor_spares_a_vat_its_activation() {
        let turn = TurnId { index: 5, epoch: 2 };
        assert_eq!(compare_turn(&[3, 3, 9], turn), [vec![1, 2], vec![]]);
        assert_eq!(compare_turn(&[3, 9, 9], turn), [vec![], vec![1, 2]]);
        assert_eq!(compare_turn(&[3, 3, 3], TurnId { index: 4, ..turn }), [vec![], vec![2]]);
    }
}
