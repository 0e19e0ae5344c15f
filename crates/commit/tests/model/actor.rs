//! The callers of the state machines. A leader executes its effects against a model of the committed log.

use internment::Intern;
use vatline_commit::{
    Acceptor, Admission, CommitMessage, Conclusion, Decision, Effect, Gate, Initiator, InitiatorStep, Outgoing,
    PreparedVote, Record, ResourceManager, Witness,
};
use vatline_model::{Epoch, TimelineId, Timestamp};

use crate::{
    bugs::Bug,
    topology::{ATTEMPT, Topology, WITNESS, get_vote_timestamp},
};

/// What a timeline has committed for the attempt. Only the properties read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Outcome {
    pub prepare_count: usize,
    pub decisions: Vec<Decision>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    clock: Timestamp,
    pub vote: Option<PreparedVote>,
    acceptor: Option<Acceptor>,
    pub record: Option<Record>,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Deliver(Intern<Outgoing>),
    Prepare { is_valid: bool },
    ContinueRecovery,
    AskWitness,
    Inquire,
    RaiseHorizon,
    ExpireAttempt,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Actor {
    Leader(Box<Leader>),
    /// `None` after its announcement.
    Executor(Option<Initiator>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Participant(ResourceManager),
    Witness(Witness),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub timeline: TimelineId,
    pub epoch: Epoch,
    role: Role,
    /// `None` for a deposed leader, whose entries never commit.
    log: Option<Log>,
}

impl Actor {
    /// Returns the leaders in the order of their timelines, and then the executor.
    pub fn create_all(topology: &Topology) -> Vec<Self> {
        let leaders = topology.iter_timelines().map(|timeline| Self::start_leader(timeline, Epoch(1), Log::default()));
        leaders.chain([Self::Executor(Some(Initiator::new(ATTEMPT)))]).collect()
    }

    pub fn start_leader(timeline: TimelineId, epoch: Epoch, log: Log) -> Self {
        let vote = log.vote.clone().map(|vote| (vote, log.acceptor.clone().unwrap_or_default()));
        let role = match timeline {
            WITNESS => Role::Witness(Witness::new(log.record.clone())),
            _ => Role::Participant(ResourceManager::new(timeline, epoch, log.clock, vote, log.record.clone())),
        };
        Self::Leader(Box::new(Leader { timeline, epoch, role, log: Some(log) }))
    }

    pub fn get_log(&self) -> Option<&Log> {
        if let Self::Leader(leader) = self { leader.log.as_ref() } else { None }
    }

    /// For a current leader, returns its successor, which knows only the committed log, and its deposed self.
    pub fn change_leader(&self, topology: &Topology) -> Option<(Self, Self)> {
        let (Self::Leader(leader), mut log) = (self, self.get_log()?.clone()) else { return None };
        let record_bug = if leader.timeline == WITNESS { Bug::WitnessDropsRecord } else { Bug::SuccessorDropsRecord };
        log.record.take_if(|_| topology.bug == Some(record_bug));
        log.acceptor.take_if(|_| topology.bug == Some(Bug::SuccessorDropsAcceptor));
        let deposed = Self::Leader(Box::new(Leader { log: None, ..Leader::clone(leader) }));
        Some((Self::start_leader(leader.timeline, Epoch(leader.epoch.0 + 1), log), deposed))
    }

    pub fn is_recipient(&self, packet: &Outgoing) -> bool {
        match (self, packet) {
            (Self::Leader(leader), Outgoing::Timeline(timeline, _)) => leader.timeline == *timeline,
            (Self::Executor(_), Outgoing::Executor(..)) => true,
            _ => false,
        }
    }

    /// Returns the packets that leave.
    pub fn handle_input(&mut self, topology: &Topology, input: Input) -> Vec<Outgoing> {
        let sent = match self {
            Self::Leader(leader) => leader.handle_input(topology, input),
            Self::Executor(initiator) => {
                let Some(message) = run_initiator(initiator, input) else { return Vec::new() };
                topology.iter_participants().map(|timeline| Outgoing::Timeline(timeline, message.clone())).collect()
            }
        };
        sent.into_iter().flat_map(|packet| crate::bugs::corrupt_packet(topology, packet)).collect()
    }
}

/// Returns the message for every participant.
fn run_initiator(initiator: &mut Option<Initiator>, input: Input) -> Option<CommitMessage> {
    let conclusion = match input {
        Input::Deliver(packet) => {
            let Outgoing::Executor(_, report) = *packet else { panic!("misdirected packet={packet:?}") };
            match initiator.as_mut()?.handle_report(report)? {
                InitiatorStep::Propose(message) => return Some(message),
                InitiatorStep::Conclude(conclusion) => conclusion,
            }
        }
        Input::ExpireAttempt => Conclusion::Unknown,
        _ => return None,
    };
    let announcement = initiator.take()?.into_announcement();
    let decision = match conclusion {
        Conclusion::Committed(timestamp) => Decision::Commit(timestamp),
        Conclusion::Aborted => Decision::Abort,
        Conclusion::Unknown => return Some(announcement),
    };
    // So the invariants need to check only the announcement, and not what the client is told.
    assert_eq!(announcement, CommitMessage::Decide { attempt: ATTEMPT, decision, is_recovered: false });
    Some(announcement)
}

impl Leader {
    fn handle_input(&mut self, topology: &Topology, input: Input) -> Vec<Outgoing> {
        let mut effects = Vec::new();
        let get_message = |packet: Intern<Outgoing>| match &*packet {
            Outgoing::Timeline(_, message) => message.clone(),
            Outgoing::Executor(..) => panic!("misdirected packet={packet:?}"),
        };
        match (&mut self.role, input) {
            (Role::Participant(manager), Input::Deliver(packet)) => {
                manager.handle_message(get_message(packet), &mut effects)
            }
            (Role::Participant(_), Input::Prepare { is_valid }) => {
                self.handle_prepare(topology, is_valid, &mut effects)
            }
            (Role::Participant(manager), Input::ContinueRecovery) => manager.continue_recovery(ATTEMPT, &mut effects),
            (Role::Participant(manager), Input::AskWitness) => manager.ask_witness(ATTEMPT, &mut effects),
            (Role::Participant(manager), Input::Inquire) => manager.inquire(ATTEMPT, &mut effects),
            (Role::Participant(manager), Input::RaiseHorizon) => manager.raise_horizon(ATTEMPT.start),
            (Role::Witness(witness), Input::Deliver(packet)) => {
                witness.handle_message(get_message(packet), &mut effects)
            }
            (Role::Witness(witness), Input::Inquire) => witness.send_inquiries(ATTEMPT, &mut effects),
            _ => {}
        }
        effects.into_iter().filter_map(|effect| self.execute_effect(topology.bug, effect)).collect()
    }

    fn handle_prepare(&mut self, topology: &Topology, is_valid: bool, effects: &mut Vec<Effect>) {
        let Role::Participant(manager) = &mut self.role else { return };
        if manager.admit_prepare(ATTEMPT, effects) == Admission::Answered {
            return;
        }
        if !is_valid {
            return manager.vote_aborted(ATTEMPT, Gate::Open, effects);
        }
        let (descriptor, timestamp) = (topology.descriptor.clone(), get_vote_timestamp(self.timeline));
        let vote = PreparedVote { descriptor, participant_index: self.timeline.0 - 1, timestamp };
        if let Some(log) = &mut self.log {
            log.vote = Some(vote.clone());
            log.outcome.prepare_count += 1;
        }
        manager.vote_prepared(vote, effects);
    }

    fn execute_effect(&mut self, bug: Option<Bug>, effect: Effect) -> Option<Outgoing> {
        if let Effect::Send(packet, gate) = &effect
            && (*gate == Gate::Open || (self.log.is_none() && bug.is_some_and(|bug| bug.opens_gate(packet))))
        {
            return Some(packet.clone());
        }
        let log = self.log.as_mut()?;
        if bug != Some(Bug::EntryOmitsClock) {
            log.clock = ATTEMPT.start;
        }
        match effect {
            Effect::Send(packet, _) => return Some(packet),
            Effect::StoreAcceptor { acceptor, is_new, .. } => {
                assert_eq!(log.acceptor.replace(acceptor).is_none(), is_new)
            }
            Effect::StoreRecord { record, is_new } => assert_eq!(log.record.replace(record).is_none(), is_new),
            Effect::DeleteRecord { .. } => log.record = None,
            Effect::ApplyDecision { decision, .. } => {
                (log.vote, log.acceptor) = (None, None);
                log.outcome.decisions.push(decision);
            }
        }
        None
    }
}
