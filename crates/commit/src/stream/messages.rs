//! The identifiers and messages of streams. [`Stream`], [`Batch`] and [`Closure`] are also part of the disk format.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, Timestamp};

use super::{Ballot, Proposal};
use crate::AttemptId;

/// Drawn like the id of an attempt, by the leader that opens the stream.
pub type StreamId = AttemptId;

/// A timeline in its role as a mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MirrorId {
    pub timeline: TimelineId,
    /// Random, and stored with the copies. A backup has neither, so a restored timeline never answers for an older stream.
    pub incarnation: u32,
}

/// What is fixed when a stream opens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    pub sequencer: TimelineId,
    /// `None` for a stream of release 0.2.0, whose mirrors ended with their processes.
    #[serde(with = "super::mirror_format")]
    pub mirror: Option<MirrorId>,
    /// When the first of the sequencer's consecutive streams opened. An attempt that could join several takes the oldest.
    pub first_opened_at: Timestamp,
}

impl Stream {
    /// Returns the distinct timelines of the witness and the mirror.
    pub fn list_acceptors(&self) -> Vec<TimelineId> {
        let mirror = self.mirror.map(|mirror| mirror.timeline).filter(|&timeline| timeline != TimelineId::DIRECTORY);
        [TimelineId::DIRECTORY].into_iter().chain(mirror).collect()
    }

    pub(super) fn address_mirror(&self, message: MirrorMessage) -> Option<Envelope> {
        Some(Envelope::Mirror(self.mirror?.timeline, message))
    }
}

/// The position of a commit in its stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// The commit timestamp, which the attempts of a batch share. It is above all their votes.
    pub timestamp: Timestamp,
    pub index: u32,
}

/// What one participant needs to apply a commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    pub timeline: TimelineId,
    /// The previous commit of the stream in this timeline, unless that was applied before this branch's vote.
    pub predecessor: Option<AttemptId>,
    /// How the executed writes differ from the prepared ones.
    pub amendment: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub attempt: AttemptId,
    pub slot: Slot,
    pub branches: Vec<Branch>,
    /// Tells the executor that similar transactions should keep using the stream.
    pub is_contended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    /// Counts from 0.
    pub number: u64,
    pub commits: Vec<Commit>,
    /// The numbers of earlier batches that the mirror may now drop.
    pub forgotten: Vec<u64>,
}

impl Batch {
    /// Iterates over the timeline of each branch.
    pub(super) fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.commits.iter().flat_map(|commit| &commit.branches).map(|branch| branch.timeline)
    }
}

/// A prefix of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    pub stream: Arc<Stream>,
    pub batch_count: u64,
    /// In ascending order. A missing one is forgotten, or each of its prepared branches has accepted a copy.
    pub batches: Vec<Arc<Batch>>,
}

/// Returns the commit of `attempt`, with the number of its batch.
pub(super) fn find_commit<'a>(
    batches: impl Iterator<Item = &'a Arc<Batch>>,
    attempt: AttemptId,
) -> Option<(u64, &'a Commit)> {
    batches
        .filter(|batch| batch.commits.first().is_some_and(|commit| commit.slot.timestamp >= attempt.start))
        .find_map(|batch| Some((batch.number, batch.commits.iter().find(|commit| commit.attempt == attempt)?)))
}

/// Asks for the decision of an attempt, and aborts it if it is in no batch yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inquiry {
    pub stream: Arc<Stream>,
    pub attempt: AttemptId,
    /// `None` if the executor asks.
    pub participant: Option<TimelineId>,
}

impl Inquiry {
    pub(super) fn create_answer(&self, commit: Option<&Commit>) -> Envelope {
        let attempt = self.attempt;
        let Some(timeline) = self.participant else {
            return Envelope::Learner(attempt, commit.cloned().map_or(LearnerMessage::Absent, LearnerMessage::Chosen));
        };
        let find_branch = |commit: &Commit| {
            let branch = commit.branches.iter().find(|branch| branch.timeline == timeline)?;
            Some(commit.create_decision(branch))
        };
        commit.and_then(find_branch).unwrap_or(Envelope::Participant(timeline, ParticipantMessage::Abort { attempt }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessInquiry {
    pub inquiry: Inquiry,
    /// What the participant has promised.
    pub ballot: Ballot,
    /// The latest proposal with the attempt that it has accepted.
    pub accepted: Option<Proposal>,
}

/// Phase 1b or 2b of a participant. Each of its branches in a pending batch is prepared, committed or in `excluded`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub stream: StreamId,
    pub participant: TimelineId,
    /// That of the proposal, or a higher one because of which it is rejected.
    pub ballot: Ballot,
    /// The end of the accepted proposal, or 0.
    pub accepted_count: u64,
    /// The attempts that it has aborted with the witness.
    pub excluded: BTreeSet<AttemptId>,
}

impl Commit {
    pub(super) fn create_decision(&self, branch: &Branch) -> Envelope {
        let message = ParticipantMessage::Commit { attempt: self.attempt, slot: self.slot, branch: branch.clone() };
        Envelope::Participant(branch.timeline, message)
    }
}

/// A message with its recipient. A timeline stands for its leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Envelope {
    Learner(AttemptId, LearnerMessage),
    Participant(TimelineId, ParticipantMessage),
    Sequencer(TimelineId, SequencerMessage),
    Mirror(TimelineId, MirrorMessage),
    Witness(WitnessMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LearnerMessage {
    /// The mirror has logged the batch of the commit, and all earlier ones.
    Receipt(Commit),
    Chosen(Commit),
    /// The attempt will never commit, or it has and every participant has applied it.
    Absent,
    /// The stream's closure lacks the attempt. Its own timelines can still commit it, until one of them has aborted.
    Excluded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ParticipantMessage {
    Commit {
        attempt: AttemptId,
        slot: Slot,
        branch: Branch,
    },
    /// The attempt is in no pending batch, and never will be.
    Abort {
        attempt: AttemptId,
    },
    /// The witness has accepted the abort of `attempt` in `ballot`.
    Exclude {
        attempt: AttemptId,
        ballot: Ballot,
    },
    /// Asks for [`SequencerMessage::Answer`].
    Propose {
        stream: Arc<Stream>,
        proposal: Proposal,
    },
    /// Asks for [`SequencerMessage::Applied`], if neither the chosen `attempt` nor a branch that can precede it is prepared.
    Confirm {
        stream: Arc<Stream>,
        attempt: AttemptId,
        slot: Slot,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SequencerMessage {
    Mirrored {
        stream: StreamId,
        batch_count: u64,
    },
    /// `participant` has durably applied all its commits up to `slot`.
    Applied {
        stream: StreamId,
        participant: TimelineId,
        slot: Slot,
    },
    Answer(Answer),
    Inquire(Inquiry),
    /// Ends the stream, and asks for [`WitnessMessage::Complete`], because its mirror may be lost.
    End(Arc<Stream>),
    /// The witness has committed the closure, and has accepted in `ballot` that the later pending batches abort. It also
    /// asks for [`WitnessMessage::Released`].
    Closed {
        stream: StreamId,
        batch_count: u64,
        ballot: Ballot,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MirrorMessage {
    Open(Arc<Stream>),
    Append { stream: Arc<Stream>, batch: Arc<Batch> },
    Fence(Arc<Stream>),
    Closed(StreamId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WitnessMessage {
    /// Closes the stream without its sequencer, unless it is closed.
    Inquire(WitnessInquiry),
    /// The same on behalf of the mirror, which waits for [`MirrorMessage::Closed`].
    Close(Arc<Stream>),
    /// The whole log of a sequencer that appends no more, and has promised `ballot`.
    Complete { log: Closure, chosen_count: u64, ballot: Ballot },
    /// All that the mirror has. It accepts no further batch.
    Fenced(Closure),
    /// The sequencer has no batch of the closed stream or of an older one, and will never have one.
    Released(StreamId),
}
