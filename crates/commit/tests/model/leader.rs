//! The caller of one [`Site`]: it executes the effects against a model of the timeline's committed log.

use std::collections::BTreeMap;

use bytes::Bytes;
use internment::Intern;
use vatline_commit::{AcceptorRecord, Admission, AttemptId, Ballot, Decision, Effect, Gate, PreparedVote, Role, Site};
use vatline_model::{Epoch, TimelineId, Timestamp};

use crate::{
    bugs::Bug,
    network::Packet,
    topology::{Topology, get_vote_timestamp},
};

/// What the committed log of a timeline holds about the attempts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    clock: Timestamp,
    pub votes: BTreeMap<AttemptId, PreparedVote>,
    pub records: BTreeMap<AttemptId, AcceptorRecord>,
    /// Only the properties read these two.
    pub prepare_counts: BTreeMap<AttemptId, usize>,
    pub applied_decisions: BTreeMap<AttemptId, Vec<(Decision, Option<Bytes>)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// A request to prepare, which can arrive at any time and any number of times.
    Prepare {
        attempt: AttemptId,
        is_valid: bool,
        /// For a batch, the highest timestamp that the executors of its members have sent.
        min_timestamp: Timestamp,
    },
    RefuseLink(AttemptId),
    Deliver(Intern<Packet>),
    StartRecovery(AttemptId),
    Inquire(AttemptId),
    RaiseHorizon(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub timeline: TimelineId,
    pub epoch: Epoch,
    pub site: Site,
    /// `None` for a deposed leader, whose entries never commit.
    pub log: Option<Log>,
    pub topology: Intern<Topology>,
}

impl Leader {
    pub fn new(timeline: TimelineId, topology: Intern<Topology>) -> Self {
        let epoch = Epoch(1);
        let site = Site::new(timeline, epoch, Timestamp::default(), None, None);
        Self { timeline, epoch, site, log: Some(Log::default()), topology }
    }

    /// Returns the next leader, which knows only the committed log.
    pub fn elect_successor(&self) -> Self {
        let mut successor = Self { epoch: Epoch(self.epoch.0 + 1), ..self.clone() };
        successor.restore_site(self.get_log().clock);
        successor
    }

    pub fn depose(&self) -> Self {
        Self { log: None, ..self.clone() }
    }

    pub fn owns_ballot(&self, ballot: &Ballot) -> bool {
        (ballot.timeline, ballot.epoch) == (self.timeline, self.epoch)
    }

    pub fn is_prepared(&self) -> bool {
        self.topology.attempts.iter().any(|descriptor| self.site.get_vote(descriptor.id).is_some())
    }

    pub fn is_linker_of(&self, attempt: AttemptId) -> bool {
        self.topology.get_descriptor(attempt).role == Role::Member { linker: self.timeline }
    }

    /// Returns the batch with `member` that is prepared here.
    pub fn find_batch(&self, member: AttemptId) -> Option<AttemptId> {
        let mut prepared = self.topology.iter_batches().filter(|batch| self.site.get_vote(batch.id).is_some());
        prepared.find(|batch| batch.links().iter().any(|link| link.member == member)).map(|batch| batch.id)
    }

    /// Returns the packets that leave.
    pub fn handle_input(&mut self, input: Input) -> Vec<Intern<Packet>> {
        let mut effects = Vec::new();
        match input {
            Input::Prepare { attempt, is_valid, min_timestamp } => {
                return self.handle_prepare(attempt, is_valid, min_timestamp);
            }
            Input::RefuseLink(member) => self.site.refuse_link(member, &mut effects),
            Input::Deliver(packet) => {
                if let Packet::Message(_, message) = packet.as_ref() {
                    self.deliver_message(message, &mut effects);
                }
            }
            Input::StartRecovery(attempt) => self.site.start_recovery(attempt, &mut effects),
            Input::Inquire(attempt) => self.site.inquire(attempt, &mut effects),
            Input::RaiseHorizon(horizon) => self.site.raise_horizon(horizon),
        }
        self.execute_effects(None, effects)
    }

    fn get_log(&self) -> &Log {
        self.log.as_ref().expect("only the current leader has a log")
    }

    pub fn restore_site(&mut self, horizon: Timestamp) {
        let log = self.get_log();
        let records = log.records.values().filter(|_| self.topology.bug != Some(Bug::DropsAcceptorRecords));
        self.site = Site::new(self.timeline, self.epoch, horizon, log.votes.values().cloned(), records.cloned());
    }

    fn handle_prepare(&mut self, attempt: AttemptId, is_valid: bool, min_timestamp: Timestamp) -> Vec<Intern<Packet>> {
        let mut effects = Vec::new();
        if self.site.admit_prepare(attempt, &mut effects) == Admission::Answered {
            return self.execute_effects(None, effects);
        }
        let descriptor = self.topology.get_descriptor(attempt).clone();
        let closed_members: Vec<_> =
            descriptor.links().iter().map(|link| link.member).filter(|&member| !self.site.can_link(member)).collect();
        let index = descriptor.participants.to_vec().iter().position(|&id| id == self.timeline);
        let participant_index = index.expect("a prepare goes to a participant") as u32;
        let timestamp = get_vote_timestamp(attempt, self.timeline).max(min_timestamp);
        let vote = PreparedVote { descriptor, participant_index, timestamp };
        if is_valid && closed_members.is_empty() {
            self.site.vote_prepared(vote.clone(), &mut effects);
            return self.execute_effects(Some(vote), effects);
        }
        let are_only_linked = closed_members.iter().all(|&member| self.find_batch(member).is_some());
        if is_valid && are_only_linked && self.log.is_some() && self.topology.bug == Some(Bug::LinksTwice) {
            // The site of this leader would fail an assertion.
            self.create_empty_site().vote_prepared(vote.clone(), &mut effects);
            let sent = self.execute_effects(Some(vote), effects);
            self.restore_site(self.get_log().clock);
            return sent;
        }
        self.site.vote_aborted(attempt, &mut effects);
        self.execute_effects(None, effects)
    }

    fn execute_effects(&mut self, new_vote: Option<PreparedVote>, effects: Vec<Effect>) -> Vec<Intern<Packet>> {
        let bug = self.topology.bug;
        let is_current = self.log.is_some();
        let mut log = self.log.take().unwrap_or_default();
        // The attempts that the entry is written for.
        let mut logged_attempts = Vec::new();
        if let Some(vote) = new_vote {
            let attempt = vote.descriptor.id;
            log.votes.insert(attempt, vote);
            *log.prepare_counts.entry(attempt).or_default() += 1;
            logged_attempts.push(attempt);
        }
        let mut sent = Vec::new();
        for effect in effects {
            let is_gate_passed = is_current || self.is_gate_ignored(&effect);
            let (packet, gate) = match effect {
                Effect::Send { timeline, message, gate } => (Packet::Message(timeline, message), gate),
                Effect::Report { attempt, report, gate } => (Packet::Report(attempt, report), gate),
                write => {
                    logged_attempts.push(log.apply_write(write));
                    continue;
                }
            };
            if gate != Gate::Open && bug != Some(Bug::SkipsEmptyEntries) {
                logged_attempts.push(packet.get_attempt());
            }
            if gate == Gate::Open || is_gate_passed {
                sent.push(Intern::new(packet));
            }
        }
        // A real clock is also above the attempts of earlier entries' inputs. The lowest clock closes the fewest.
        if bug != Some(Bug::OmitsClock) {
            log.clock = logged_attempts.iter().map(|attempt| attempt.start).fold(log.clock, Timestamp::max);
        }
        self.log = is_current.then_some(log);
        sent
    }
}

impl Log {
    /// Returns what the invariants can read.
    pub fn get_visible_part(&self) -> Self {
        Self { clock: Timestamp::default(), records: BTreeMap::new(), ..self.clone() }
    }

    /// Returns the attempt that `write` is for.
    fn apply_write(&mut self, write: Effect) -> AttemptId {
        match write {
            Effect::StoreAcceptorRecord { record, .. } => {
                let attempt = record.descriptor.id;
                self.records.insert(attempt, record);
                attempt
            }
            Effect::DeleteAcceptorRecord { attempt } => {
                self.records.remove(&attempt);
                attempt
            }
            Effect::ApplyDecision { attempt, decision, amendment } => {
                self.votes.remove(&attempt);
                self.applied_decisions.entry(attempt).or_default().push((decision, amendment));
                attempt
            }
            Effect::Send { .. } | Effect::Report { .. } => unreachable!("effect={write:?} is not a write"),
        }
    }
}
