//! Counts the votes of one attempt.

use smallvec::SmallVec;
use vatline_model::Timestamp;

use crate::Vote;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tally {
    /// A bit for each voter index.
    voters: SmallVec<[u64; 2]>,
    vote_count: u32,
    timestamp: Timestamp,
}

impl Tally {
    pub fn has_vote(&self, index: u32) -> bool {
        self.voters.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns the commit timestamp once every voter has voted.
    pub fn add_vote(&mut self, Vote { voter, timestamp }: Vote) -> Option<Timestamp> {
        if !self.has_vote(voter.index) {
            self.voters.resize(voter.count.div_ceil(64) as usize, 0);
            self.voters[voter.index as usize / 64] |= 1 << (voter.index % 64);
            self.vote_count += 1;
            self.timestamp = self.timestamp.max(timestamp);
        }
        (self.vote_count == voter.count).then_some(self.timestamp)
    }
}
