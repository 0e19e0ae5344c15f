//! The caller of one [`Site`]: it executes the effects against a model of the timeline's committed log.

use std::cell::RefCell;

use internment::Intern;
use rustc_hash::FxHashMap;
use vatline_commit::{AcceptorRecord, Admission, Ballot, Decision, Descriptor, Effect, Gate, PreparedVote, Site};
use vatline_model::{Epoch, TimelineId, Timestamp};

use crate::network::Packet;

/// A way to break an obligation of the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CallerBug {
    /// Gated messages leave before their entry commits, so a deposed leader sends them too.
    IgnoresGates,
    /// Log entries do not carry a clock that reaches the attempt's start.
    OmitsClock,
    /// A gated message gets no log entry unless there is something to write.
    SkipsEmptyEntries,
    /// A new leader does not restore the acceptor records.
    DropsAcceptorRecords,
}

/// What the committed log of a timeline holds about the attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    clock: Timestamp,
    pub vote: Option<PreparedVote>,
    pub record: Option<AcceptorRecord>,
    pub prepare_count: usize,
    pub applied_decisions: Vec<Decision>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// A request to prepare, which can arrive at any time and any number of times.
    Prepare {
        is_valid: bool,
    },
    Deliver(Intern<Packet>),
    StartRecovery,
    Inquire,
    RaiseHorizon,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub timeline: TimelineId,
    pub epoch: Epoch,
    site: Site,
    /// `None` for a deposed leader, whose entries never commit.
    pub log: Option<Intern<Log>>,
    descriptor: Descriptor,
    bug: Option<CallerBug>,
}

#[derive(PartialEq, Eq, Hash)]
pub struct Step {
    pub leader: Intern<Leader>,
    pub sent: Vec<Intern<Packet>>,
}

/// Each participant votes with another timestamp, so that a wrong maximum shows.
pub fn get_vote_timestamp(descriptor: &Descriptor, participant: TimelineId) -> Timestamp {
    Timestamp(descriptor.id.start.0 + u64::from(participant.0))
}

/// Memoized, because the same few leader states recur in millions of global states.
pub fn apply_input(leader: Intern<Leader>, input: Input) -> Intern<Step> {
    type Steps = FxHashMap<(Intern<Leader>, Input), Intern<Step>>;
    thread_local!(static STEPS: RefCell<Steps> = RefCell::default());
    let compute_step = || Intern::new(Leader::clone(&leader).handle_input(input));
    STEPS.with_borrow_mut(|steps| *steps.entry((leader, input)).or_insert_with(compute_step))
}

impl Leader {
    pub fn new(timeline: TimelineId, descriptor: Descriptor, bug: Option<CallerBug>) -> Self {
        let epoch = Epoch(1);
        let site = Site::new(timeline, epoch, Timestamp::default(), None, None);
        Self { timeline, epoch, site, log: Some(Intern::default()), descriptor, bug }
    }

    /// Returns the next leader, which knows only the committed log.
    pub fn elect_successor(&self) -> Intern<Self> {
        let log = self.log.expect("only the current leader has a successor");
        let epoch = Epoch(self.epoch.0 + 1);
        let record = log.record.clone().filter(|_| self.bug != Some(CallerBug::DropsAcceptorRecords));
        let site = Site::new(self.timeline, epoch, log.clock, log.vote.clone(), record);
        Intern::new(Self { epoch, site, ..self.clone() })
    }

    pub fn depose(&self) -> Intern<Self> {
        Intern::new(Self { log: None, ..self.clone() })
    }

    pub fn clear_memory(&self) -> Self {
        Self { site: Site::new(self.timeline, self.epoch, Timestamp::default(), None, None), ..self.clone() }
    }

    pub fn owns_ballot(&self, ballot: &Ballot) -> bool {
        (ballot.timeline, ballot.epoch) == (self.timeline, self.epoch)
    }

    pub fn is_prepared(&self) -> bool {
        self.site.get_vote(self.descriptor.id).is_some()
    }

    fn handle_input(mut self, input: Input) -> Step {
        let attempt = self.descriptor.id;
        let mut effects = Vec::new();
        let mut new_vote = None;
        match input {
            Input::Prepare { is_valid } => {
                if let Some(index) = self.descriptor.participants.to_vec().iter().position(|&id| id == self.timeline)
                    && self.site.admit_prepare(attempt, &mut effects) == Admission::New
                {
                    if is_valid {
                        let descriptor = self.descriptor.clone();
                        let timestamp = get_vote_timestamp(&descriptor, self.timeline);
                        let vote = PreparedVote { descriptor, participant_index: index as u32, timestamp };
                        self.site.vote_prepared(new_vote.insert(vote).clone(), &mut effects);
                    } else {
                        self.site.vote_aborted(attempt, &mut effects);
                    }
                }
            }
            Input::Deliver(packet) => {
                if let Packet::Message(_, message) = &*packet {
                    self.site.handle_message(message.clone(), &mut effects);
                }
            }
            Input::StartRecovery => self.site.start_recovery(attempt, &mut effects),
            Input::Inquire => self.site.inquire(attempt, &mut effects),
            Input::RaiseHorizon => self.site.raise_horizon(attempt.start),
        }
        self.execute_effects(new_vote, effects)
    }

    fn execute_effects(mut self, new_vote: Option<PreparedVote>, effects: Vec<Effect>) -> Step {
        let is_gate_passed = self.log.is_some() || self.bug == Some(CallerBug::IgnoresGates);
        let mut log = self.log.as_deref().cloned().unwrap_or_default();
        let mut has_writes = new_vote.is_some();
        if new_vote.is_some() {
            log.vote = new_vote;
            log.prepare_count += 1;
        }
        let mut outgoing = Vec::new();
        for effect in effects {
            has_writes |= !matches!(effect, Effect::Send { .. } | Effect::Report { .. });
            match effect {
                Effect::Send { timeline, message, gate } => outgoing.push((Packet::Message(timeline, message), gate)),
                Effect::Report { report, gate, .. } => outgoing.push((Packet::Report(report), gate)),
                Effect::StoreAcceptorRecord { record, .. } => log.record = Some(record),
                Effect::DeleteAcceptorRecord { .. } => log.record = None,
                Effect::ApplyDecision { decision, .. } => {
                    log.vote = None;
                    log.applied_decisions.push(decision);
                }
            }
        }
        let has_gated_message = outgoing.iter().any(|&(_, gate)| gate != Gate::Open);
        let has_entry = has_writes || (has_gated_message && self.bug != Some(CallerBug::SkipsEmptyEntries));
        if has_entry && self.bug != Some(CallerBug::OmitsClock) {
            log.clock = self.descriptor.id.start;
        }
        self.log = self.log.map(|_| Intern::new(log));
        outgoing.retain(|&(_, gate)| gate == Gate::Open || is_gate_passed);
        Step { leader: Intern::new(self), sent: outgoing.into_iter().map(|(packet, _)| Intern::new(packet)).collect() }
    }
}
