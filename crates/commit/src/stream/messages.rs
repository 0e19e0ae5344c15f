//! The identifiers and messages of streams. [`Stream`], [`Batch`] and [`Closure`] are also part of the disk format.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::AttemptId;
pub use crate::Process;

/// Drawn like the id of an attempt, by the leader that opens the stream.
pub type StreamId = AttemptId;

/// What is fixed when a stream opens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    pub sequencer: TimelineId,
    /// On distinct nodes. Not empty.
    pub mirrors: Vec<Process>,
    /// When the first of the sequencer's consecutive streams opened. An attempt that could join several takes the oldest.
    pub first_opened_at: Timestamp,
}

impl Stream {
    /// Returns the number of mirrors that must have a batch for it to be chosen.
    pub fn get_append_quorum_size(mirror_count: usize) -> usize {
        mirror_count.div_ceil(2)
    }

    /// Returns the number of mirrors that the witness must fence. They include one of every append quorum.
    pub fn get_fence_quorum_size(mirror_count: usize) -> usize {
        mirror_count / 2 + 1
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
    /// The previous commit of the stream in this timeline, unless that is known to be applied.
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
    /// The numbers of earlier batches that the mirrors may now drop.
    pub forgotten: Vec<u64>,
}

/// A prefix of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    pub stream: Arc<Stream>,
    pub batch_count: u64,
    /// Those that are not forgotten.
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
    Mirror(NodeId, MirrorMessage),
    Witness(WitnessMessage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LearnerMessage {
    /// `mirror` has the batch of `commit`, and all earlier ones.
    Receipt {
        mirror: NodeId,
        commit: Commit,
    },
    Chosen(Commit),
    /// The attempt will never commit, or it has and every participant has applied it.
    Absent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ParticipantMessage {
    Commit {
        attempt: AttemptId,
        slot: Slot,
        branch: Branch,
    },
    Abort {
        attempt: AttemptId,
    },
    /// Asks for [`SequencerMessage::Applied`], if the chosen `attempt` is no longer prepared.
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
        mirror: NodeId,
        batch_count: u64,
    },
    /// `participant` has durably applied all its commits up to `slot`.
    Applied {
        stream: StreamId,
        participant: TimelineId,
        slot: Slot,
    },
    Inquire(Inquiry),
    /// Ends the stream, and asks for [`WitnessMessage::Complete`], because a majority of its mirrors may be gone.
    End(Arc<Stream>),
    /// The witness has committed the closure. It also asks for [`WitnessMessage::Released`].
    Closed {
        stream: StreamId,
        batch_count: u64,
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
    Inquire(Inquiry),
    /// The whole log of a sequencer that appends no more.
    Complete(Closure),
    /// All that `mirror` has. It accepts no further batch.
    Fenced { mirror: NodeId, closure: Closure },
    /// The sequencer has no batch of the closed stream or of an older one, and will never have one.
    Released(StreamId),
}
