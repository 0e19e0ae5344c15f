//! Compares a cursor with the ends of idle vats, which have no leader to verify it.

use vatline_client::record_ends::{IdleReports, MAX_ACTIVATED_VAT_COUNT};
use vatline_model::{IdleEnds, IdleVats, TimelineId, TimelineSet, admin::record::TurnId};

/// Returns the vats of which a majority is idle at exactly the turn of `get_read_turn`, and those to activate next, which are
/// not in `excluded_vats`.
pub fn compare_idle_vats(
    reports: &IdleReports,
    excluded_vats: &TimelineSet,
    get_read_turn: impl Fn(TimelineId) -> Option<TurnId>,
) -> (TimelineSet, TimelineSet) {
    let (mut matching_reports, mut vats_at_other_index) = (Vec::new(), TimelineSet::default());
    let mut vats_of_other_groups = TimelineSet::default();
    for (IdleVats(electorates), groups) in &reports.0 {
        let mut matching_vats = TimelineSet::default();
        for &IdleEnds { turn_count, ref vats, mut epoch_checksum } in groups {
            let mut has_other_index = false;
            for vat in vats.iter() {
                match get_read_turn(vat).filter(|turn| turn.index == turn_count) {
                    Some(turn) => epoch_checksum ^= turn.epoch,
                    None => {
                        has_other_index = true;
                        vats_at_other_index.insert(vat);
                    }
                }
            }
            if has_other_index {
                vats_of_other_groups |= vats;
            } else if epoch_checksum == 0 {
                matching_vats |= vats;
            }
        }
        let matching = electorates.iter().map(|(electorate, vats)| (*electorate, vats & &matching_vats));
        matching_reports.push(IdleVats(matching.collect()));
    }
    let (read_vats, mut unverified_vats) = (IdleVats::find_confirmed(&matching_reports), reports.list_idle_vats());
    unverified_vats -= &read_vats;
    // Their groups may match without them.
    let mut unread_vats = &unverified_vats & &vats_at_other_index;
    if !unread_vats.is_empty() {
        unverified_vats -= &vats_of_other_groups;
    }
    unread_vats -= excluded_vats;
    (read_vats, if unread_vats.is_empty() { choose_page(&unverified_vats) } else { unread_vats })
}

/// A checksum does not tell which vat differs, and earlier pages become idle again, so the start is random.
fn choose_page(vats: &TimelineSet) -> TimelineSet {
    let start_index =
        getrandom::u32().expect("the operating system provides random bytes") as usize % vats.len().max(1);
    vats.iter().chain(vats.iter()).skip(start_index).take(MAX_ACTIVATED_VAT_COUNT).collect()
}

#[cfg(test)]
mod tests {
    use vatline_model::Electorate;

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
        let get_turn = |vat| Some(if vat == TimelineId(1) { TurnId { index: 5, epoch: 1 } } else { turn });
        let reports = IdleReports(epoch_checksums.iter().map(create_report).collect());
        let sets = compare_idle_vats(&reports, &TimelineSet::default(), get_turn);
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
