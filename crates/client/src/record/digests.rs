//! Checks a cursor against the turns themselves, for a survey in which no node can check its witness.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::record::{PageRequest, RecordedTurn},
};

use super::{FoundPage, RecordCursor, build_outage_error, survey::TurnSurvey};
use crate::{Client, Error};

/// Bounds the size of a cursor and the reads of a check.
pub(super) const MAX_DIGEST_COUNT: usize = 16;

/// Identifies a turn and all earlier ones of its timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TurnDigest {
    timeline: TimelineId,
    index: u64,
    /// [`RecordedTurn::clock`] in milliseconds, which a JavaScript number holds exactly.
    clock_ms: u64,
    digest: String,
}

impl From<&RecordedTurn> for TurnDigest {
    fn from(turn: &RecordedTurn) -> Self {
        let clock_ms = Duration::from_nanos(turn.clock.0).as_millis() as u64;
        Self { timeline: turn.timeline, index: turn.index, clock_ms, digest: turn.digest.clone() }
    }
}

/// Keeps the last turn of the [`MAX_DIGEST_COUNT`] timelines with the highest clocks, since a rollback discards the latest turns.
pub(super) fn update_digests(digests: &mut Vec<TurnDigest>, turns: &[RecordedTurn]) {
    for turn in turns.chunk_by(|first, second| first.timeline == second.timeline).filter_map(<[_]>::last) {
        digests.retain(|stored| stored.timeline != turn.timeline);
        // The sort is stable, and a clock that is ahead stays within one millisecond.
        digests.insert(0, turn.into());
        digests.sort_by_key(|stored| Reverse(stored.clock_ms));
        digests.truncate(MAX_DIGEST_COUNT);
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DigestVerdict {
    Confirmed,
    /// The timeline has another turn at the index, ends before it or does not exist.
    Refuted,
    /// No source has the turn, or a position has no digest.
    Unknown,
}

impl Client {
    /// Any digest can refute `cursor`. It is confirmed only if each of its positions is covered by one that matches.
    pub(super) async fn check_digests(
        &self,
        survey: &TurnSurvey,
        cursor: &RecordCursor,
    ) -> Result<DigestVerdict, Error> {
        let checks: Vec<_> =
            cursor.digests.iter().take(MAX_DIGEST_COUNT).map(|expected| self.check_digest(survey, expected)).collect();
        let verdicts = join_all(checks).await;
        if verdicts.iter().any(|verdict| matches!(verdict, Ok(DigestVerdict::Refuted))) {
            return Ok(DigestVerdict::Refuted);
        }
        let mut confirmed_indexes = BTreeMap::new();
        for (expected, verdict) in cursor.digests.iter().zip(verdicts) {
            if verdict? == DigestVerdict::Confirmed {
                confirmed_indexes.insert(expected.timeline, expected.index);
            }
        }
        let is_covered = |(timeline, position)| confirmed_indexes.get(timeline).unwrap_or(&0) >= position;
        Ok(if cursor.positions.iter().all(is_covered) { DigestVerdict::Confirmed } else { DigestVerdict::Unknown })
    }

    async fn check_digest(&self, survey: &TurnSurvey, expected: &TurnDigest) -> Result<DigestVerdict, Error> {
        let &TurnDigest { timeline, index, .. } = expected;
        let replica = survey.iter_counts().find(|&(counted, turn_count, _)| counted == timeline && turn_count >= index);
        let node = match replica {
            Some((.., node)) => node,
            None => match self.find_timeline_end(timeline).await {
                Ok(end) if end.last_index >= index => end.leader,
                Err(error) if error.code() != ErrorCode::InvalidRequest || survey.contains_timeline(timeline) => {
                    return Err(error);
                }
                _ => return Ok(DigestVerdict::Refuted),
            },
        };
        Ok(match self.read_committed_turn(node, timeline, index).await? {
            Some(turn) if turn.digest == expected.digest => DigestVerdict::Confirmed,
            Some(_) => DigestVerdict::Refuted,
            None => DigestVerdict::Unknown,
        })
    }

    /// Reads a turn that `node` has counted. Returns `None` if it is in a gap of every source.
    pub(super) async fn read_committed_turn(
        &self,
        node: NodeId,
        timeline: TimelineId,
        index: u64,
    ) -> Result<Option<RecordedTurn>, Error> {
        let request =
            PageRequest { timeline, from_index: index, limit: 1, includes_archive: true, ..PageRequest::default() };
        let FoundPage { page, outage, .. } = self.read_record_page(node, &request).await?;
        if page.turns.is_empty() && page.resumes_after.is_none() {
            return Err(build_outage_error(format!("no node has returned turn index={index} of timeline={timeline}")));
        }
        outage.map_or(Ok(page.turns.into_iter().next()), Err)
    }
}
