//! The attempts of a model, and the timelines on which they run.

use bytes::Bytes;
use vatline_commit::{AttemptId, Descriptor, Link, Participants, Role};
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::bugs::Bug;

/// The timelines are numbered from 1.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Topology {
    /// In the order of their starts. A batch is one that the linker may try to prepare, once its members have voted.
    pub attempts: Vec<Descriptor>,
    pub acceptors: [TimelineId; 3],
    pub bug: Option<Bug>,
}

impl Topology {
    /// Returns one attempt whose participants are the timelines `1..=participant_count`.
    pub fn new_independent(participant_count: u32, acceptors: [u32; 3]) -> Self {
        let mut topology = Self::new(acceptors);
        topology.add_attempt(1..=participant_count, Role::Independent);
        topology
    }

    /// Each of `members` lists its participants other than `linker`, and each of `batches` lists indexes of `members`.
    pub fn new_linked(linker: u32, acceptors: [u32; 3], members: &[&[u32]], batches: &[&[usize]]) -> Self {
        let mut topology = Self::new(acceptors);
        for participants in members {
            let role = Role::Member { linker: TimelineId(linker) };
            topology.add_attempt(participants.iter().copied().chain([linker]), role);
        }
        for (batch_index, member_indexes) in batches.iter().enumerate() {
            let create_link = |&member_index: &usize| {
                // Every amendment is distinct, and a member's second participant has none.
                let amend = |(index, &id): (usize, &u32)| {
                    let amendment = format!("batch {batch_index}, member {member_index}, timeline {id}");
                    (TimelineId(id), (index != 1).then(|| Bytes::from(amendment)))
                };
                let participants = members[member_index].iter().enumerate().map(amend).collect();
                Link { member: topology.attempts[member_index].id, participants }
            };
            let role = Role::Batch(member_indexes.iter().map(create_link).collect());
            topology.add_attempt([linker], role);
        }
        topology
    }

    pub fn with_bug(self, bug: Bug) -> Self {
        Self { bug: Some(bug), ..self }
    }

    pub fn get_descriptor(&self, attempt: AttemptId) -> &Descriptor {
        self.attempts.iter().find(|descriptor| descriptor.id == attempt).expect("the attempt is in the topology")
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Descriptor> {
        self.attempts.iter().filter(|descriptor| !descriptor.links().is_empty())
    }

    pub fn iter_timelines(&self) -> impl Iterator<Item = TimelineId> + use<> {
        let participants = self.attempts.iter().flat_map(|descriptor| descriptor.participants.to_vec());
        let last = participants.chain(self.acceptors).max().expect("there are three acceptors");
        (1..=last.0).map(TimelineId)
    }

    fn new(acceptors: [u32; 3]) -> Self {
        Self { attempts: Vec::new(), acceptors: acceptors.map(TimelineId), bug: None }
    }

    fn add_attempt(&mut self, participants: impl IntoIterator<Item = u32>, role: Role) {
        let mut participants: Vec<_> = participants.into_iter().map(TimelineId).collect();
        participants.sort();
        let id = AttemptId { start: Timestamp(self.attempts.len() as u64 + 1), executor: NodeId(1), incarnation: 0 };
        let participants = Participants::new(participants);
        self.attempts.push(Descriptor { id, participants, acceptors: self.acceptors, role });
    }
}

/// Returns the participants that prepare the attempt under its own name, which the linker of a member does not.
pub fn list_voters(descriptor: &Descriptor) -> Vec<TimelineId> {
    let mut voters = descriptor.participants.to_vec();
    voters.retain(|&timeline| descriptor.role != Role::Member { linker: timeline });
    voters
}

/// Each vote has another timestamp, so that a wrong maximum shows.
pub fn get_vote_timestamp(attempt: AttemptId, participant: TimelineId) -> Timestamp {
    Timestamp(attempt.start.0 + 100 * u64::from(participant.0))
}
