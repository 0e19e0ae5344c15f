//! Decides the attempts that earlier releases left undecided in a data directory or a backup. Nothing starts such an attempt.
//! Those of release 0.2.0 first need [`polling`].
//!
//! Release 0.1.0 logged ballot 0 at the acceptors, so a recovery needs no other evidence and proposes `Abort` by default.
//!
//! It also had **members**, which prepared all participants but one. That one, the **linker**, voted once for many
//! members by preparing a **batch**. A batch and its members are one Paxos instance with several names:
//!
//! - A member's participant does not know its batch, and recovers under the member's name. An acceptor that knows the
//!   batch refuses that, and the recovery starts again under the batch's name. So only `Abort` is chosen under a member's.
//! - An acceptor that first hears of a batch takes over the promises and values that it has under its members' names.
//! - Those records last until the linker has finished with the member, which it does only with its batch.
//!
//! The caller's obligations are those of [`crate::ResourceManager`].

pub mod polling;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, TimelineId, Timestamp};

use self::polling::Poll;
use crate::{
    Acceptor, Answer, AttemptId, Ballot, Decision, Gate, Participants, Proposal, Vote,
    paxos::{BallotStatus, Proposer},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    pub id: AttemptId,
    pub participants: Participants,
    pub acceptors: [TimelineId; 3],
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Independent,
    Member {
        linker: TimelineId,
    },
    /// Its only participant is the linker of these members, and its acceptors are theirs.
    Batch(Vec<Link>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub member: AttemptId,
    /// All but the linker, each with the amendment that replaces its prepared writes, if they differ.
    pub participants: Vec<(TimelineId, Option<Bytes>)>,
}

impl Descriptor {
    fn get_links(&self) -> &[Link] {
        if let Role::Batch(links) = &self.role { links } else { &[] }
    }

    fn has_member(&self, member: AttemptId) -> bool {
        self.get_links().iter().any(|link| link.member == member)
    }

    /// Iterates over every timeline that may be prepared until the decision, with the attempt that it has prepared and
    /// the amendment that it applies on a commit.
    fn iter_voters(&self) -> impl Iterator<Item = (AttemptId, TimelineId, Option<Bytes>)> {
        let linked = self.get_links().iter().flat_map(|link| {
            link.participants.iter().map(|(timeline, amendment)| (link.member, *timeline, amendment.clone()))
        });
        self.participants.to_vec().into_iter().map(|timeline| (self.id, timeline, None)).chain(linked)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreparedVote {
    pub descriptor: Descriptor,
    pub participant_index: u32,
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub descriptor: Descriptor,
    pub acceptor: Acceptor,
}

/// `Decide`, `Inquire` and `Finished` mean what those of [`crate::CommitMessage`] do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Propose {
        descriptor: Descriptor,
        proposal: Proposal,
    },
    Answer {
        attempt: AttemptId,
        ballot: Ballot,
        acceptor: TimelineId,
        answer: Answer,
    },
    /// The acceptor knows `member` as part of `batch`, so only a ballot of the batch can decide it.
    Linked {
        member: AttemptId,
        batch: Descriptor,
    },
    Decide {
        attempt: AttemptId,
        decision: Decision,
        amendment: Option<Bytes>,
    },
    Inquire {
        attempt: AttemptId,
        acceptor: TimelineId,
    },
    Finished {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// Asks for `Polled`, or for the `Decide` of a commit record.
    Poll {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// `vote` is `None` if the sender is not prepared.
    Polled {
        attempt: AttemptId,
        vote: Option<Vote>,
    },
}

#[derive(Clone, Debug)]
pub enum Effect {
    Send(TimelineId, Message, Gate),
    StoreRecord(Record),
    DeleteRecord(AttemptId),
    ApplyDecision { attempt: AttemptId, decision: Decision, amendment: Option<Bytes> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct StoredRecord {
    record: Record,
    unfinished: BTreeSet<(AttemptId, TimelineId)>,
    /// Only in the commit record of a root of release 0.2.0.
    committed_at: Option<Timestamp>,
}

impl StoredRecord {
    fn new(record: Record) -> Self {
        let unfinished = record.descriptor.iter_voters().map(|(attempt, timeline, _)| (attempt, timeline)).collect();
        Self { record, unfinished, committed_at: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ResourceManager {
    timeline: TimelineId,
    epoch: Epoch,
    /// Shared by all proposers, because a member and its batch must not use the same ballot.
    highest_round: u32,
    /// For each prepared attempt, the instance under whose name it is recovered: its own, or that of its batch.
    prepared: BTreeMap<AttemptId, Descriptor>,
    /// For those of `prepared` that are of release 0.2.0.
    polls: BTreeMap<AttemptId, Poll>,
    /// By instance.
    proposers: BTreeMap<AttemptId, (Descriptor, Proposer)>,
    records: BTreeMap<AttemptId, StoredRecord>,
}

impl ResourceManager {
    pub fn new(
        timeline: TimelineId,
        epoch: Epoch,
        prepared: impl IntoIterator<Item = Descriptor>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        Self {
            timeline,
            epoch,
            highest_round: 0,
            prepared: prepared.into_iter().map(|descriptor| (descriptor.id, descriptor)).collect(),
            polls: BTreeMap::new(),
            proposers: BTreeMap::new(),
            records: records.into_iter().map(|record| (record.descriptor.id, StoredRecord::new(record))).collect(),
        }
    }

    /// Adds what release 0.2.0 has stored. A [`Record`] of the same attempt is newer, and takes precedence.
    pub fn add_polled_attempts(
        &mut self,
        votes: impl IntoIterator<Item = polling::PreparedVote>,
        records: impl IntoIterator<Item = polling::Record>,
    ) {
        for (descriptor, poll) in votes.into_iter().map(Poll::new) {
            self.polls.insert(descriptor.id, poll);
            self.prepared.insert(descriptor.id, descriptor);
        }
        for record in records {
            self.records.entry(record.attempt).or_insert_with(|| record.into());
        }
    }

    /// Returns true if no ballot can start for `attempt` until more participants have answered.
    pub fn is_polling(&self, attempt: AttemptId) -> bool {
        self.polls.get(&attempt).is_some_and(|poll| poll.permitted.is_none())
    }

    pub fn get_instance(&self, attempt: AttemptId) -> Option<&Descriptor> {
        self.prepared.get(&attempt)
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.prepared.is_empty() && self.records.is_empty()
    }

    /// Sends a proposal for every prepared attempt, and the inquiries of every record.
    pub fn repeat_requests(&mut self, effects: &mut Vec<Effect>) {
        let instances: BTreeMap<_, _> =
            self.prepared.values().map(|instance| (instance.id, instance.clone())).collect();
        instances.into_values().for_each(|instance| self.continue_recovery(instance, effects));
        for &(attempt, timeline) in self.records.values().flat_map(|stored| &stored.unfinished) {
            effects.push(Effect::Send(timeline, Message::Inquire { attempt, acceptor: self.timeline }, Gate::Open));
        }
    }

    pub fn handle_message(&mut self, message: Message, effects: &mut Vec<Effect>) {
        match message {
            Message::Propose { descriptor, proposal } => self.handle_proposal(descriptor, proposal, effects),
            Message::Answer { attempt, ballot, acceptor, answer } => {
                let Some((descriptor, proposer)) = self.proposers.get_mut(&attempt) else { return };
                match proposer.handle_answer(ballot, acceptor, answer) {
                    Some(BallotStatus::Propose(proposal)) => send_proposal(descriptor, proposal, effects),
                    Some(BallotStatus::Chosen(decision)) => {
                        effects.extend(descriptor.iter_voters().map(|(attempt, timeline, amendment)| {
                            let message = Message::Decide { attempt, decision: decision.clone(), amendment };
                            Effect::Send(timeline, message, Gate::Open)
                        }));
                    }
                    None => {}
                }
            }
            Message::Linked { member, batch } => {
                if let Some(instance) = self.prepared.get_mut(&member) {
                    *instance = batch;
                }
            }
            Message::Decide { attempt, decision, amendment } => {
                self.polls.remove(&attempt);
                if self.prepared.remove(&attempt).is_some() {
                    effects.push(Effect::ApplyDecision { attempt, decision, amendment });
                }
            }
            Message::Poll { attempt, participant } => {
                let message = match self.records.get(&attempt).and_then(|stored| stored.committed_at) {
                    Some(timestamp) => {
                        Message::Decide { attempt, decision: Decision::Commit(timestamp), amendment: None }
                    }
                    None => Message::Polled { attempt, vote: self.polls.get(&attempt).map(|poll| poll.vote) },
                };
                effects.push(Effect::Send(participant, message, Gate::Commit));
            }
            Message::Polled { attempt, vote } => {
                self.polls.get_mut(&attempt).into_iter().for_each(|poll| poll.add_answer(vote))
            }
            Message::Inquire { attempt, acceptor } => {
                let is_linker = |(&id, instance): (_, &Descriptor)| id == instance.id && instance.has_member(attempt);
                if !self.prepared.contains_key(&attempt) && !self.prepared.iter().any(is_linker) {
                    let message = Message::Finished { attempt, participant: self.timeline };
                    effects.push(Effect::Send(acceptor, message, Gate::DeferredCommit));
                }
            }
            Message::Finished { attempt, participant } => {
                let is_finished = |_: &_, stored: &mut StoredRecord| {
                    stored.unfinished.remove(&(attempt, participant)) && stored.unfinished.is_empty()
                };
                effects.extend(self.records.extract_if(.., is_finished).map(|(id, _)| Effect::DeleteRecord(id)));
            }
        }
    }

    fn continue_recovery(&mut self, instance: Descriptor, effects: &mut Vec<Effect>) {
        let Some(default_decision) =
            self.polls.get(&instance.id).map_or(Some(Decision::Abort), |poll| poll.permitted.clone())
        else {
            let root = instance.acceptors[0];
            let timelines = if root == self.timeline { instance.participants.to_vec() } else { vec![root] };
            let poll = Message::Poll { attempt: instance.id, participant: self.timeline };
            return effects
                .extend(timelines.into_iter().map(|timeline| Effect::Send(timeline, poll.clone(), Gate::Open)));
        };
        let entry = self.proposers.entry(instance.id);
        let (descriptor, proposer) =
            entry.or_insert_with(|| (instance, Proposer::new(self.timeline, self.epoch, default_decision)));
        let proposal = proposer.renew_proposal(self.highest_round);
        self.highest_round = self.highest_round.max(proposal.ballot.round);
        send_proposal(descriptor, proposal, effects);
    }

    fn handle_proposal(&mut self, descriptor: Descriptor, proposal: Proposal, effects: &mut Vec<Effect>) {
        let (attempt, ballot) = (descriptor.id, proposal.ballot);
        let mut known = self.records.values().map(|stored| &stored.record.descriptor);
        if let Some(batch) = known.find(|batch| batch.has_member(attempt)).cloned() {
            return effects.push(Effect::Send(ballot.timeline, Message::Linked { member: attempt, batch }, Gate::Open));
        }
        if !self.records.contains_key(&attempt) {
            let members = descriptor.get_links().iter().filter_map(|link| self.records.get(&link.member));
            let members = members.map(|stored| &stored.record.acceptor);
            let promised = members.clone().map(|member| member.promised).max().unwrap_or_default();
            let accepted = members.filter_map(|member| member.accepted.clone()).max_by_key(|&(ballot, _)| ballot);
            let acceptor = Acceptor { promised, accepted };
            self.records.insert(attempt, StoredRecord::new(Record { descriptor, acceptor }));
        }
        let record = &mut self.records.get_mut(&attempt).expect("the record exists").record;
        let answer = record.acceptor.handle_proposal(proposal);
        effects.push(Effect::StoreRecord(record.clone()));
        let message = Message::Answer { attempt, ballot, acceptor: self.timeline, answer };
        effects.push(Effect::Send(ballot.timeline, message, Gate::Commit));
    }
}

fn send_proposal(descriptor: &Descriptor, proposal: Proposal, effects: &mut Vec<Effect>) {
    let message = Message::Propose { descriptor: descriptor.clone(), proposal };
    effects.extend(descriptor.acceptors.map(|acceptor| Effect::Send(acceptor, message.clone(), Gate::Open)));
}
