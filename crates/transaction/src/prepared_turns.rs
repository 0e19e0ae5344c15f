//! Finds the undecided transactions in a copy of a timeline's rows.

use std::sync::Arc;

use vatline_model::{Key, KeySpace, Row, TimelineId, Timestamp, TurnOrigin};

use crate::{cells::Footprint, codec::decode_tagged_rows, leader::Leader, stream::PENDING_BATCH_TAG};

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
