//! Gives each prepared attempt of a salvage one decision, before it is restored.
//!
//! The recoveries of an attempt agree only because their quorums intersect in an acceptor that forgets nothing. A salvaged
//! timeline can have lost promises, accepted values and records. So the acceptor rows are rewritten to hold one value.

use std::collections::BTreeMap;

use vatline_commit::{Acceptor, AttemptId, Ballot, Decision, Record};
use vatline_model::{Key, KeySpace, Row, TimelineId, Timestamp, TurnOrigin, split_turn_time};

use super::participant::{ATTEMPT_TAG, PreparedRecord, RECORD_TAG, get_acceptor_key, get_record_key, restore_vote};
use crate::codec::{decode_tagged_rows, encode_row};

/// What a search has found among the turns of a salvage.
pub trait CommittedTurns {
    /// Returns true if any timeline has a turn with this [`TurnOrigin::tag`] and commit clock.
    fn has_commit(&self, tag: [u8; 8], clock: Timestamp) -> bool;

    /// Returns true if `timeline` has lost no entry, and the search has read all its turns of `time`.
    fn is_complete(&self, timeline: TimelineId, time: Timestamp) -> bool;
}

#[derive(Default)]
pub(super) struct SalvagedAttempt {
    participants: Vec<TimelineId>,
    pub prepared_timelines: Vec<TimelineId>,
    /// The tag and the wall time of its turns, after any amendment, unless they record a failure.
    origin: Option<([u8; 8], Timestamp)>,
    /// From the record of a participant.
    pub applied_decision: Option<Decision>,
    pub accepted_values: Vec<(Ballot, Decision)>,
}

impl SalvagedAttempt {
    /// Prefers the decision that a participant is known to have applied, and otherwise does what a Paxos proposer would.
    fn choose_decision(&self, turns: &impl CommittedTurns) -> Decision {
        let is_applied = |decision: &&Decision| {
            self.origin.zip(decision.get_timestamp()).is_some_and(|((tag, _), clock)| turns.has_commit(tag, clock))
        };
        let mut values = self.accepted_values.iter().map(|(_, decision)| decision);
        if let Some(decision) = self.applied_decision.as_ref().or_else(|| values.find(is_applied)) {
            return decision.clone();
        }
        let highest = self.accepted_values.iter().max_by_key(|(ballot, _)| *ballot).map(|(_, decision)| decision);
        let Some((commit, clock)) = highest.zip(highest.and_then(Decision::get_timestamp)) else {
            return Decision::Abort;
        };
        // A commit is proposed only after all have prepared, so one that has finished without a turn has aborted.
        let has_aborted = |timeline: &TimelineId| {
            self.prepared_timelines.binary_search(timeline).is_err()
                && self.origin.is_some_and(|(_, time)| turns.is_complete(*timeline, time.min(clock)))
        };
        if self.participants.iter().any(has_aborted) { Decision::Abort } else { commit.clone() }
    }

    /// All ballots of an attempt that commit have the same value.
    fn find_commit(&self) -> Option<&Decision> {
        let accepted = self.accepted_values.iter().map(|(_, decision)| decision);
        accepted.chain(&self.applied_decision).find(|decision| **decision != Decision::Abort)
    }
}

/// `commit_rows` is indexed by timeline. Each list is sorted, and includes all of [`KeySpace::Prepared`] and
/// [`KeySpace::Acceptor`]. Only rows of the latter change, and none of a stream or of an earlier release's attempt.
pub fn decide_salvaged_attempts(commit_rows: &mut [Vec<(Key, Row)>], turns: &impl CommittedTurns) {
    for (id, attempt) in collect_attempts(commit_rows) {
        let decision = attempt.choose_decision(turns);
        let acceptor = Acceptor { accepted: Some((Ballot::default(), decision.clone())), ..Acceptor::default() };
        // A recovery that finds no accepted value aborts.
        let row = (decision != Decision::Abort).then(|| encode_row(&acceptor));
        for timeline in attempt.prepared_timelines {
            replace_row(&mut commit_rows[timeline.0 as usize], get_acceptor_key(id), row.clone());
        }
        replace_row(&mut commit_rows[TimelineId::DIRECTORY.0 as usize], get_record_key(id), None);
    }
}

pub(super) fn collect_attempts(commit_rows: &[Vec<(Key, Row)>]) -> BTreeMap<AttemptId, SalvagedAttempt> {
    let mut attempts = BTreeMap::<_, SalvagedAttempt>::new();
    let mut prepared = Vec::new();
    for (timeline, rows) in (0..).map(TimelineId).zip(commit_rows) {
        for record in decode_tagged_rows::<PreparedRecord>(rows, KeySpace::Prepared, Some(ATTEMPT_TAG)) {
            let vote = &record.vote;
            let attempt = attempts.entry(vote.descriptor.id).or_insert_with(|| SalvagedAttempt {
                participants: vote.descriptor.participants.to_vec(),
                ..SalvagedAttempt::default()
            });
            attempt.prepared_timelines.push(timeline);
            attempt.accepted_values.extend(restore_vote(vote, rows).1.accepted);
            prepared.push((record, rows));
        }
    }
    for (timeline, rows) in (0..).map(TimelineId).zip(commit_rows) {
        for record in decode_tagged_rows::<Record>(rows, KeySpace::Acceptor, Some(RECORD_TAG)) {
            let Some(attempt) = attempts.get_mut(&record.attempt) else { continue };
            if timeline == TimelineId::DIRECTORY {
                attempt.accepted_values.push((record.ballot, record.decision));
            } else {
                attempt.applied_decision = Some(record.decision);
            }
        }
    }
    for (record, rows) in prepared {
        let attempt = attempts.get_mut(&record.vote.descriptor.id).expect("each vote has an attempt");
        let footprint = record.restore_footprint(rows, attempt.find_commit());
        if let Some(turn) = footprint.turns.iter().find(|turn| turn.error.is_none()) {
            let time = split_turn_time(&turn.details).0.map(|time_ms| Timestamp(time_ms.saturating_mul(1_000_000)));
            attempt.origin = TurnOrigin::split_details(&turn.details).0.tag.zip(time);
        }
    }
    attempts
}

fn replace_row(rows: &mut Vec<(Key, Row)>, key: Key, row: Option<Row>) {
    let range = rows.partition_point(|(other, _)| *other < key)..rows.partition_point(|(other, _)| *other <= key);
    rows.splice(range, row.map(|row| (key, row)));
}
