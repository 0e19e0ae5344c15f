//! The callers of [`ResourceManager`] and [`Holder`]. A leader executes its effects against a model of the committed log.

use internment::Intern;
use vatline_commit::{
    Admission, Decision, Effect, Gate, Holder, Outgoing, PreparedVote, Process, Record, ResourceManager,
};
use vatline_model::{Epoch, TimelineId, Timestamp};

use crate::{
    bugs::Bug,
    topology::{ATTEMPT, Topology, get_vote_timestamp},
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
    pub record: Option<Record>,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Deliver(Intern<Outgoing>),
    Prepare { is_valid: bool },
    ContinueRecovery,
    Inquire,
    RaiseHorizon,
    RestartHolder,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Actor {
    Leader(Box<Leader>),
    Holder(Process, Holder),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub timeline: TimelineId,
    pub epoch: Epoch,
    pub manager: ResourceManager,
    /// `None` for a deposed leader, whose entries never commit.
    log: Option<Log>,
}

impl Actor {
    /// Returns the leaders in the order of their timelines, and then the holders.
    pub fn create_all(topology: &Topology) -> Vec<Self> {
        let leaders = topology.iter_timelines().map(|timeline| Self::start_leader(timeline, Epoch(1), Log::default()));
        leaders.chain(topology.iter_processes().map(|process| Self::Holder(process, Holder::new(process)))).collect()
    }

    fn start_leader(timeline: TimelineId, epoch: Epoch, log: Log) -> Self {
        let manager = ResourceManager::new(timeline, epoch, log.clock, log.vote.clone(), log.record.clone());
        Self::Leader(Box::new(Leader { timeline, epoch, manager, log: Some(log) }))
    }

    pub fn get_log(&self) -> Option<&Log> {
        if let Self::Leader(leader) = self { leader.log.as_ref() } else { None }
    }

    /// For a current leader, returns its successor, which knows only the committed log, and its deposed self.
    pub fn change_leader(&self, topology: &Topology) -> Option<(Self, Self)> {
        let (Self::Leader(leader), mut log) = (self, self.get_log()?.clone()) else { return None };
        log.record.take_if(|_| topology.bug == Some(Bug::SuccessorDropsRecord));
        let deposed = Self::Leader(Box::new(Leader { log: None, ..Leader::clone(leader) }));
        Some((Self::start_leader(leader.timeline, Epoch(leader.epoch.0 + 1), log), deposed))
    }

    pub fn is_recipient(&self, packet: &Outgoing) -> bool {
        match (self, packet) {
            (Self::Leader(leader), Outgoing::Timeline(timeline, _)) => leader.timeline == *timeline,
            (Self::Holder(process, _), Outgoing::Holder(recipient, _)) => process == recipient,
            _ => false,
        }
    }

    /// Returns the packets that leave.
    pub fn handle_input(&mut self, topology: &Topology, input: Input) -> Vec<Outgoing> {
        let mut sent = Vec::new();
        match (self, input) {
            (Self::Leader(leader), _) => sent = leader.handle_input(topology, input),
            (Self::Holder(_, holder), Input::Deliver(packet)) => {
                let Outgoing::Holder(recipient, message) = *packet else { panic!("misdirected packet={packet:?}") };
                sent.extend(holder.handle_message(recipient, message));
            }
            (Self::Holder(_, holder), Input::RaiseHorizon) => holder.raise_horizon(ATTEMPT.start),
            (Self::Holder(process, holder), Input::RestartHolder) => {
                let incarnation = u32::from(topology.bug != Some(Bug::RestartKeepsIncarnation));
                *holder = Holder::new(Process { incarnation, ..*process });
            }
            (Self::Holder(..), _) => {}
        }
        let sent = sent.into_iter().flat_map(|packet| crate::bugs::corrupt_packet(topology, packet));
        sent.flat_map(|packet| topology.add_announcement(packet)).collect()
    }
}

impl Leader {
    fn handle_input(&mut self, topology: &Topology, input: Input) -> Vec<Outgoing> {
        let mut effects = Vec::new();
        match input {
            Input::Deliver(packet) => {
                let Outgoing::Timeline(_, message) = &*packet else { panic!("misdirected packet={packet:?}") };
                self.manager.handle_message(message.clone(), &mut effects);
            }
            Input::Prepare { is_valid } => self.handle_prepare(topology, is_valid, &mut effects),
            Input::ContinueRecovery => self.manager.continue_recovery(ATTEMPT, &mut effects),
            Input::Inquire => self.manager.inquire(ATTEMPT, &mut effects),
            Input::RaiseHorizon => self.manager.raise_horizon(ATTEMPT.start),
            Input::RestartHolder => {}
        }
        effects.into_iter().filter_map(|effect| self.execute_effect(topology.bug, effect)).collect()
    }

    fn handle_prepare(&mut self, topology: &Topology, is_valid: bool, effects: &mut Vec<Effect>) {
        let Some(index) = topology.iter_participants().position(|timeline| timeline == self.timeline) else { return };
        if self.manager.admit_prepare(ATTEMPT, effects) == Admission::Answered {
            return;
        }
        if !is_valid {
            return self.manager.vote_aborted(ATTEMPT, effects);
        }
        let (descriptor, timestamp) = (topology.descriptor.clone(), get_vote_timestamp(self.timeline));
        let vote = PreparedVote { descriptor, participant_index: index as u32, timestamp };
        if let Some(log) = &mut self.log {
            log.vote = Some(vote.clone());
            log.outcome.prepare_count += 1;
        }
        self.manager.vote_prepared(vote, effects);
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
            Effect::StoreRecord { record, is_new } => assert_eq!(log.record.replace(record).is_none(), is_new),
            Effect::DeleteRecord { .. } => log.record = None,
            Effect::ApplyDecision { decision, .. } => {
                log.vote = None;
                log.outcome.decisions.push(decision);
            }
        }
        None
    }
}
