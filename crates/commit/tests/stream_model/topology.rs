//! What is fixed in a run: the streams, the attempts, the possible faults and the injected bug.

use std::sync::Arc;

use vatline_commit::{
    AttemptId,
    stream::{MirrorId, Stream},
};
use vatline_model::{NodeId, TimelineId, Timestamp};

const SEQUENCER: TimelineId = TimelineId(100);
pub const MIRROR_ID: MirrorId = MirrorId { timeline: TimelineId(101), incarnation: 0 };
/// Above the start of every attempt.
pub const INITIAL_CLOCK: Timestamp = Timestamp(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Sequencer,
    Witness,
    Participant(TimelineId),
    Mirror,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// A new leader starts from the log.
    Restart,
    /// Like a restart, but the previous leader keeps running.
    Deposal,
    /// The horizon passes every attempt and stream.
    Horizon,
    /// The sequencer ends its stream and turns to the witness, the witness abandons its fencings, or the mirror has its
    /// streams closed.
    Timeout,
    /// The sequencer ends its stream and turns to the participants, or a participant turns to the witness.
    Suspicion,
    /// The mirror loses its rows, as in a backup.
    Restore,
}

/// Each must violate a property. They wrap the production state machines, which have no test switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Gated messages leave before their entry commits, so a deposed leader sends them too.
    IgnoresGates(Role),
    /// A restored mirror answers for the streams whose copies it has lost.
    ReusesIncarnation,
    AppendsAfterFence,
    /// A new leader of the witness restores no record.
    DropsRecords,
    /// A new leader of the witness restores no record of a released stream, as if those expired.
    ExpiresReleasedRecords,
    /// The sequencer releases a stream while it retains an older one.
    ReleasesOutOfOrder,
    /// The sequencer forgets a batch as soon as it is chosen.
    ForgetsUnappliedBatch,
    ForgetsRefusal,
    /// A new leader of a participant restores no promise and no proposal.
    DropsPromises,
    /// A new leader of the witness restores no accepted abort.
    DropsAborts,
    /// A participant does not show the witness what it has accepted.
    HidesProposal,
    /// A participant does not tell the sequencer what it has aborted with the witness.
    HidesExclusions,
    /// A new leader of the sequencer starts with the default ballot.
    ReusesBallots,
    IgnoresPredecessor,
    /// A participant reports the timestamp of the new vote as its watermark.
    OverstatesWatermark,
    /// A participant's clock does not observe the commits that it applies.
    IgnoresCommitTimestamp,
    /// The entries of a participant or a mirror do not carry a clock that reaches the start of the attempt or the stream.
    OmitsClock,
    NeverOffersLog,
    NeverRepeatsAppend,
    NeverFences,
    NeverProposes,
    NeverConfirms,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub id: AttemptId,
    pub stream: Arc<Stream>,
    pub participants: Vec<TimelineId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Topology {
    /// They open in this order, each once, on any leader of the sequencer.
    pub streams: Vec<Arc<Stream>>,
    pub attempts: Vec<Attempt>,
    pub faults: Vec<(Role, Fault)>,
    pub max_fault_count: u8,
    /// How far a batch's timestamp may be above its votes and the previous batch.
    pub clock_steps: Vec<u64>,
    pub bug: Option<Bug>,
}

impl Topology {
    /// Each of `attempts` is the index of its stream, and its participants.
    pub fn new(attempts: &[(usize, &[u32])]) -> Self {
        let create_id = |index: usize, executor| AttemptId {
            start: Timestamp(1 + index as u64),
            executor: NodeId(executor),
            incarnation: 0,
        };
        let create_stream = |index| {
            let mirror = Some(MIRROR_ID);
            Arc::new(Stream { id: create_id(index, 100), sequencer: SEQUENCER, mirror, first_opened_at: Timestamp(1) })
        };
        let stream_count = attempts.iter().map(|(index, _)| index + 1).max().unwrap();
        let streams: Vec<_> = (0..stream_count).map(create_stream).collect();
        let create_attempt = |(index, &(stream_index, participants)): (usize, &(usize, &[u32]))| Attempt {
            id: create_id(index, 200),
            stream: streams[stream_index].clone(),
            participants: participants.iter().copied().map(TimelineId).collect(),
        };
        let attempts = attempts.iter().enumerate().map(create_attempt).collect();
        Self { streams, attempts, faults: Vec::new(), max_fault_count: 0, clock_steps: vec![3], bug: None }
    }

    /// Makes the streams those of release 0.2.0, after the upgrade.
    pub fn without_mirror(mut self) -> Self {
        let streams = self.streams.iter_mut().chain(self.attempts.iter_mut().map(|attempt| &mut attempt.stream));
        streams.for_each(|stream| Arc::make_mut(stream).mirror = None);
        self
    }

    /// Allows `max_fault_count` faults of any kind, in any roles.
    pub fn with_any_faults(self, max_fault_count: u8) -> Self {
        use Fault::*;
        let list_faults = |role| {
            let faults: &[Fault] = match role {
                Role::Sequencer => &[Deposal, Horizon, Timeout, Suspicion],
                Role::Witness => &[Deposal, Timeout],
                Role::Participant(_) => &[Deposal, Horizon, Suspicion],
                Role::Mirror => &[Deposal, Horizon, Timeout, Restore],
            };
            faults.iter().map(move |&fault| (role, fault))
        };
        let faults: Vec<_> = self.list_roles().into_iter().flat_map(list_faults).collect();
        self.with_faults(max_fault_count, &faults)
    }

    pub fn with_faults(self, max_fault_count: u8, faults: &[(Role, Fault)]) -> Self {
        Self { faults: faults.to_vec(), max_fault_count, ..self }
    }

    pub fn list_roles(&self) -> Vec<Role> {
        let last = self.attempts.iter().flat_map(|attempt| &attempt.participants).max().map_or(0, |last| last.0);
        let participants = (1..=last).map(|timeline| Role::Participant(TimelineId(timeline)));
        [Role::Sequencer, Role::Witness, Role::Mirror].into_iter().chain(participants).collect()
    }

    pub fn get_attempt(&self, id: AttemptId) -> &Attempt {
        self.attempts.iter().find(|attempt| attempt.id == id).unwrap()
    }

    pub fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}
