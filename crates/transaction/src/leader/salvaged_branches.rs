//! Keeps a salvaged vat from applying a stream's commit without the earlier ones, whose writes it has read.
//!
//! Branches are not sequenced in the order of their votes, so a salvaged replica can have a branch and lack the vote of its
//! predecessor. The stream can also have forgotten a prepared predecessor, because the lost replicas have applied it.
//!
//! The participant would discard such a branch itself. But a salvage reports each partial transaction beforehand, and can
//! have branches of releases up to 0.3.0, which a participant cannot check.

use std::collections::{BTreeMap, BTreeSet};

use vatline_commit::{
    AttemptId,
    stream::{BranchVote, Commit},
};
use vatline_model::{Key, KeySpace, Row, TimelineId, Timestamp};

use super::branches::{
    BRANCH_TAG, BranchRecord, LAST_COMMIT_TAG, PROMISE_TAG, TRACKED_COLUMN, get_branch_key, get_recovery_key,
};
use crate::{codec::decode_tagged_rows, stream::list_known_batches};

/// Removes each prepared branch whose predecessor its vat is not certain to apply first.
///
/// `commit_rows` is indexed by timeline. Each list is sorted, and includes all of [`KeySpace::Prepared`],
/// [`KeySpace::StreamRecovery`], [`KeySpace::Mirror`] and [`KeySpace::Stream`]. Only rows of the first two are removed.
/// `salvaged_clocks` has a lower bound of the clock of each salvaged vat's last entry.
///
/// Returns the timelines whose participant would not have noticed the gap itself, because release 0.3.0 prepared the branch.
pub fn remove_branches_after_gaps(
    commit_rows: &mut [Vec<(Key, Row)>],
    salvaged_clocks: &BTreeMap<TimelineId, Timestamp>,
) -> BTreeSet<TimelineId> {
    let mut unchecked_timelines = BTreeSet::new();
    let batches = list_known_batches(commit_rows, |timeline| salvaged_clocks.contains_key(&timeline));
    let commits = batches.iter().flat_map(|(batch, _)| &batch.commits).map(|commit| (commit.attempt, commit)).collect();
    let retained_batches = batches.iter().filter_map(|(batch, is_retained)| is_retained.then_some(batch));
    let retained_attempts = retained_batches.flat_map(|batch| &batch.commits).map(|commit| commit.attempt).collect();
    for (&timeline, &clock) in salvaged_clocks {
        let rows = &mut commit_rows[timeline.0 as usize];
        let records = decode_tagged_rows::<BranchRecord>(rows, KeySpace::Prepared, Some(BRANCH_TAG));
        let votes: Vec<_> = records.map(|record| record.vote).collect();
        let attempts = find_attempts_after_gaps(timeline, clock, &votes, &commits, &retained_attempts);
        let (removed, kept): (Vec<_>, Vec<_>) = votes.iter().partition(|vote| attempts.contains(&vote.attempt));
        let list_keys = |vote: &BranchVote| {
            let [promise_key, last_commit_key] =
                [PROMISE_TAG, LAST_COMMIT_TAG].map(|tag| get_recovery_key(vote.stream.id, tag));
            [get_branch_key(vote.attempt), promise_key, last_commit_key]
        };
        let [removed_keys, kept_keys] =
            [removed, kept].map(|votes| BTreeSet::from_iter(votes.into_iter().flat_map(list_keys)));
        let is_unchecked =
            |(key, row): &(Key, Row)| key.is_in(KeySpace::Prepared) && row.get_column(TRACKED_COLUMN).is_none();
        if !removed_keys.is_empty()
            && rows.iter().filter(|(key, _)| removed_keys.contains(key) || kept_keys.contains(key)).any(is_unchecked)
        {
            unchecked_timelines.insert(timeline);
        }
        rows.retain(|(key, _)| kept_keys.contains(key) || !removed_keys.contains(key));
    }
    unchecked_timelines
}

/// A branch that is not in `commits` aborts after the restore, and is not returned. One that is not in `retained_attempts` may abort.
fn find_attempts_after_gaps(
    timeline: TimelineId,
    clock: Timestamp,
    votes: &[BranchVote],
    commits: &BTreeMap<AttemptId, &Commit>,
    retained_attempts: &BTreeSet<AttemptId>,
) -> BTreeSet<AttemptId> {
    // A slot is above the clock of each entry with one of its votes, so the vat has the votes of all slots up to this.
    let clock = votes.iter().map(|vote| vote.timestamp).fold(clock, Timestamp::max);
    let prepared: BTreeSet<_> = votes.iter().map(|vote| vote.attempt).collect();
    let mut sequenced: Vec<_> = prepared.iter().filter_map(|attempt| commits.get(attempt)).collect();
    sequenced.sort_by_key(|commit| commit.slot);
    let mut attempts = BTreeSet::new();
    for commit in sequenced {
        let branch = commit.branches.iter().find(|branch| branch.timeline == timeline);
        let Some(predecessor) = branch.and_then(|branch| branch.predecessor) else { continue };
        let is_contiguous = if prepared.contains(&predecessor) {
            retained_attempts.contains(&predecessor) && !attempts.contains(&predecessor)
        } else {
            commits.get(&predecessor).unwrap_or(commit).slot.timestamp <= clock
        };
        attempts.extend((!is_contiguous).then_some(commit.attempt));
    }
    attempts
}
