//! Use counts choose the sequencer: a call joins the stream that its most used hot row names.

use std::{cmp::Reverse, sync::Arc};

use serde::{Deserialize, Serialize};
use vatline_commit::stream::Stream;
use vatline_model::TimelineId;

/// Orders the hot rows of different timelines, in the same way on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UseRank {
    /// The logarithm of the row's highest recent use count. It never falls while the row is hot, so an outdated rank is
    /// only too low, and two rows cannot each follow the other.
    pub level: u8,
    pub timeline: TimelineId,
}

impl UseRank {
    pub fn exceeds(self, other: Self) -> bool {
        (self.level, Reverse(self.timeline)) > (other.level, Reverse(other.timeline))
    }

    /// Returns true if a row with `level` should stop following this one. Rows that are used alike must not keep changing
    /// their roles, and one with a single commit may be an item that all calls have wrongly predicted.
    pub fn is_far_below(self, level: u8) -> bool {
        level > self.level + u8::from(self.level > 0)
    }
}

/// The ranks of a call's most used row and of its most used row in another timeline, as its root knows them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CallRanks([Option<UseRank>; 2]);

impl CallRanks {
    /// Returns the rank of the row that has chosen the call's stream.
    pub fn get_highest(&self) -> Option<UseRank> {
        self.0[0]
    }

    pub fn find_inside(&self, timeline: TimelineId) -> Option<UseRank> {
        self.0.into_iter().flatten().find(|rank| rank.timeline == timeline)
    }

    pub fn find_outside(&self, timeline: TimelineId) -> Option<UseRank> {
        self.0.into_iter().flatten().find(|rank| rank.timeline != timeline)
    }
}

/// Collects the hot rows of a call. Of two with the same rank, the first decides.
#[derive(Default)]
pub(crate) struct StreamChoice<'a> {
    pub stream: Option<&'a Arc<Stream>>,
    pub ranks: CallRanks,
}

impl<'a> StreamChoice<'a> {
    pub fn add_row(&mut self, (stream, rank): (&'a Arc<Stream>, UseRank)) {
        let [highest, second] = self.ranks.0;
        if highest.is_none_or(|highest| rank.exceeds(highest)) {
            (self.stream, self.ranks.0) = (Some(stream), [Some(rank), self.ranks.find_outside(rank.timeline)]);
        } else if highest.is_some_and(|highest| highest.timeline != rank.timeline)
            && second.is_none_or(|second| rank.exceeds(second))
        {
            self.ranks.0[1] = Some(rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_commit::AttemptId;
    use vatline_model::{NodeId, Timestamp};

    use super::*;

    #[test]
    fn the_most_used_row_chooses_the_stream_in_any_order() {
        let id = AttemptId { start: Timestamp(1), executor: NodeId(1), incarnation: 0 };
        let create_row = |(level, timeline)| {
            let stream = Stream { id, sequencer: TimelineId(timeline), mirror: None, first_opened_at: id.start };
            (Arc::new(stream), UseRank { level, timeline: TimelineId(timeline) })
        };
        let mut rows = [(5, 7), (4, 7), (3, 2), (3, 4), (1, 1)].map(create_row);
        let expected = [rows[0].1, rows[2].1].map(Some);
        for _ in 0..rows.len() {
            rows.rotate_left(1);
            let mut choice = StreamChoice::default();
            rows.iter().for_each(|(stream, rank)| choice.add_row((stream, *rank)));
            assert_eq!((choice.stream.unwrap().sequencer, choice.ranks.0), (TimelineId(7), expected));
        }
    }
}
