//! Finds the undecided transactions in a copy of a timeline's rows.

use std::sync::Arc;

use vatline_commit::AttemptId;
use vatline_model::{Key, KeySpace, NodeId, Row, TimelineId, Timestamp, TurnOrigin, TurnRecord};

use crate::{
    cells::Footprint,
    codec::{decode_tagged_rows, encode_row, get_attempt_key},
    leader::Leader,
    stream::PENDING_BATCH_TAG,
};

/// One timeline's part of a transaction of several, which it has neither committed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PreparedTurn {
    /// [`TurnOrigin::tag`], which the attempts of one call can share.
    pub tag: [u8; 8],
    /// Only the root's turn names them all. The others name the root.
    pub known_participants: Vec<TimelineId>,
    /// The clock of the commit that the timeline has accepted. Always `None` in a stream.
    pub accepted_commit: Option<Timestamp>,
    /// For a branch, the sequencer of its stream, which need not be a participant.
    pub sequencer: Option<TimelineId>,
}

/// Like [`Leader::decode_prepared_footprints`], with the pending batches of streams.
fn decode_footprints(
    rows: &[(Key, Row)],
) -> impl Iterator<Item = (Arc<Footprint>, Option<Timestamp>, Option<TimelineId>)> {
    let batches =
        decode_tagged_rows(rows, KeySpace::Prepared, Some(PENDING_BATCH_TAG)).map(|footprint| (footprint, None, None));
    Leader::decode_prepared_footprints(rows).into_iter().chain(batches)
}

/// Returns the latest [time](vatline_model::TurnView::get_time) of the turns that an entry with `clock` prepares. `rows` are its sorted writes,
/// without the deletions.
pub fn find_latest_prepared_time(rows: &[(Key, Row)], clock: Timestamp) -> Option<Timestamp> {
    let get_time = |turn: &TurnRecord| {
        let mut view = turn.to_view(None);
        view.timestamp = clock;
        view.get_time()
    };
    decode_footprints(rows).filter_map(|(footprint, ..)| footprint.turns.iter().map(get_time).max()).max()
}

/// Returns a row that prepares `turn`, for the tests of its readers.
#[doc(hidden)]
pub fn encode_prepared_turn(turn: TurnRecord) -> (Key, Row) {
    let attempt = AttemptId { start: turn.timestamp, executor: NodeId(1), incarnation: 0 };
    let key = get_attempt_key(KeySpace::Prepared, attempt).with_suffix(&[PENDING_BATCH_TAG]);
    (key, encode_row(&Footprint { turns: [turn].into(), ..Footprint::default() }))
}

/// `rows` is sorted, and includes all of [`KeySpace::Prepared`] and [`KeySpace::Acceptor`].
pub fn decode_prepared_turns(rows: &[(Key, Row)]) -> Vec<PreparedTurn> {
    let mut turns = Vec::new();
    for (footprint, accepted_commit, sequencer) in decode_footprints(rows) {
        for turn in footprint.turns.iter().filter(|turn| turn.error.is_none()) {
            let TurnOrigin { tag, call } = TurnOrigin::split_details(&turn.details).0;
            let known_participants = call.map_or_else(|| vec![turn.root], |call| call.participants.into_vec());
            turns.extend(tag.map(|tag| PreparedTurn { tag, known_participants, accepted_commit, sequencer }));
        }
    }
    turns
}
