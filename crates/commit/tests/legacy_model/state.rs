//! The timelines with their logs, the network, and the steps between states.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use vatline_commit::{
    Answer, AttemptId, Decision, Gate, Participants,
    legacy::{Effect, Message, Record, ResourceManager, polling},
};
use vatline_model::{Epoch, NodeId, TimelineId, Timestamp};

use crate::origins::{Origin, get_commit, get_vote_timestamp};

const ATTEMPT: AttemptId = AttemptId { start: Timestamp(10), executor: NodeId(1), incarnation: 0 };

pub type Violation = String;

/// A rule that the model breaks on purpose.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    AnswerBeforeDurable,
    PromiseOmitsValue,
    RecordNotStored,
    FinishedWhilePrepared,
    PollOmitsVote,
    DecisionNotSent,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// Delivers a message of [`Model::messages`] to its timeline's leader, or to the last deposed one.
    Deliver {
        message_index: usize,
        is_deposed: bool,
    },
    RepeatRequests {
        timeline: usize,
        is_deposed: bool,
    },
    CommitLog(usize),
    /// The successor lacks the uncommitted writes, or has them without the messages that waited for them.
    ChangeLeader {
        timeline: usize,
        keeps_writes: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Rows {
    is_prepared: bool,
    old_record: Option<polling::RecordState>,
    record: Option<Record>,
}

#[derive(Clone, Debug, Hash)]
struct Timeline {
    epoch: Epoch,
    manager: ResourceManager,
    /// It keeps running, and commits nothing.
    deposed_manager: Option<ResourceManager>,
    rows: Rows,
    committed_rows: Rows,
    gated_messages: Vec<usize>,
}

#[derive(Clone, Debug, Hash)]
pub struct State {
    timelines: Vec<Rc<Timeline>>,
    /// Sorted indexes in [`Model::messages`]. A delivery removes none, so each can arrive late, repeatedly or never.
    pub network: Vec<usize>,
    decision: Option<Decision>,
}

impl State {
    pub fn get_timeline_count(&self) -> usize {
        self.timelines.len()
    }

    pub fn is_forgotten(&self) -> bool {
        self.timelines.iter().all(|timeline| timeline.manager.is_empty() && timeline.committed_rows == Rows::default())
    }

    fn send_message(&mut self, message_index: usize) {
        if let Err(index) = self.network.binary_search(&message_index) {
            self.network.insert(index, message_index);
        }
    }
}

pub struct Model<'a> {
    origin: &'a Origin,
    bug: Option<Bug>,
    /// Every distinct message so far, with its recipient.
    pub messages: Vec<(TimelineId, Message)>,
    message_indexes: FxHashMap<(TimelineId, Message), usize>,
}

impl<'a> Model<'a> {
    pub fn new(origin: &'a Origin, bug: Option<Bug>) -> Self {
        Self { origin, bug, messages: Vec::new(), message_indexes: FxHashMap::default() }
    }

    pub fn create_initial_state(&self) -> State {
        let Origin { is_prepared, acceptors, records, expected } = self.origin;
        let create_timeline = |index: usize| {
            let acceptor_index = acceptors.iter().position(|acceptor| acceptor.0 as usize == index);
            let old_record = acceptor_index.and_then(|index| records[index].clone());
            let rows = Rows { is_prepared: is_prepared.get(index) == Some(&true), old_record, record: None };
            let (epoch, committed_rows) = (Epoch(2), rows.clone());
            let manager = self.restore_manager(index, epoch, &rows);
            Rc::new(Timeline {
                epoch,
                manager,
                deposed_manager: None,
                rows,
                committed_rows,
                gated_messages: Vec::new(),
            })
        };
        let timeline_count = is_prepared.len().max(acceptors[2].0 as usize + 1);
        State {
            timelines: (0..timeline_count).map(create_timeline).collect(),
            network: Vec::new(),
            decision: expected.clone(),
        }
    }

    fn restore_manager(&self, index: usize, epoch: Epoch, rows: &Rows) -> ResourceManager {
        let participants = Participants::new((0..self.origin.is_prepared.len() as u32).map(TimelineId));
        let vote = polling::PreparedVote {
            id: ATTEMPT,
            participants: participants.clone(),
            acceptors: self.origin.acceptors,
            holders: Vec::new(),
            participant_index: index as u32,
            timestamp: get_vote_timestamp(index),
        };
        let old_record = rows.old_record.clone().map(|state| polling::Record { attempt: ATTEMPT, participants, state });
        let mut manager = ResourceManager::new(TimelineId(index as u32), epoch, [], rows.record.clone());
        manager.add_polled_attempts(rows.is_prepared.then_some(vote), old_record);
        manager
    }

    pub fn apply_action(&mut self, state: &mut State, action: Action) -> Result<(), Violation> {
        let (index, is_deposed, message) = match action {
            Action::Deliver { message_index, is_deposed } => {
                let (recipient, message) = self.messages[message_index].clone();
                (recipient.0 as usize, is_deposed, Some(message))
            }
            Action::RepeatRequests { timeline, is_deposed } => (timeline, is_deposed, None),
            Action::CommitLog(index) => {
                let timeline = Rc::make_mut(&mut state.timelines[index]);
                timeline.committed_rows = timeline.rows.clone();
                std::mem::take(&mut timeline.gated_messages)
                    .into_iter()
                    .for_each(|message| state.send_message(message));
                return Ok(());
            }
            Action::ChangeLeader { timeline: index, keeps_writes } => {
                let timeline = Rc::make_mut(&mut state.timelines[index]);
                let rows = if keeps_writes { timeline.rows.clone() } else { timeline.committed_rows.clone() };
                timeline.epoch.0 += 1;
                let manager = self.restore_manager(index, timeline.epoch, &rows);
                timeline.deposed_manager = Some(std::mem::replace(&mut timeline.manager, manager));
                (timeline.committed_rows, timeline.rows, timeline.gated_messages) = (rows.clone(), rows, Vec::new());
                return Ok(());
            }
        };
        let (timeline, mut effects) = (Rc::make_mut(&mut state.timelines[index]), Vec::new());
        let manager = if is_deposed { timeline.deposed_manager.as_mut() } else { Some(&mut timeline.manager) };
        match (manager, message) {
            (None, _) => {}
            (_, Some(Message::Inquire { attempt, acceptor })) if self.bug == Some(Bug::FinishedWhilePrepared) => {
                let message = Message::Finished { attempt, participant: TimelineId(index as u32) };
                effects.push(Effect::Send(acceptor, message, Gate::Commit));
            }
            (Some(manager), Some(message)) => manager.handle_message(message, &mut effects),
            (Some(manager), None) => manager.repeat_requests(&mut effects),
        }
        for effect in effects {
            match self.inject_bug(effect) {
                Some(effect) if !is_deposed || matches!(effect, Effect::Send(.., Gate::Open)) => {
                    self.execute_effect(state, index, effect)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn inject_bug(&self, mut effect: Effect) -> Option<Effect> {
        match (self.bug, &mut effect) {
            (Some(Bug::AnswerBeforeDurable), Effect::Send(_, Message::Answer { .. }, gate)) => *gate = Gate::Open,
            (
                Some(Bug::PromiseOmitsValue),
                Effect::Send(_, Message::Answer { answer: Answer::Promised(value), .. }, _),
            ) => *value = None,
            (Some(Bug::PollOmitsVote), Effect::Send(_, Message::Polled { vote, .. }, _)) => *vote = None,
            (Some(Bug::RecordNotStored), Effect::StoreRecord(_))
            | (Some(Bug::DecisionNotSent), Effect::Send(_, Message::Decide { .. }, _)) => return None,
            _ => {}
        }
        Some(effect)
    }

    fn execute_effect(&mut self, state: &mut State, index: usize, effect: Effect) -> Result<(), Violation> {
        let timeline = Rc::make_mut(&mut state.timelines[index]);
        match effect {
            Effect::Send(recipient, message, gate) => {
                let message_index = *self.message_indexes.entry((recipient, message)).or_insert_with_key(|key| {
                    self.messages.push(key.clone());
                    self.messages.len() - 1
                });
                if gate == Gate::Open {
                    state.send_message(message_index)
                } else {
                    timeline.gated_messages.push(message_index)
                }
            }
            Effect::StoreRecord(record) => timeline.rows.record = Some(record),
            Effect::DeleteRecord(_) => (timeline.rows.record, timeline.rows.old_record) = (None, None),
            Effect::ApplyDecision { decision, .. } => {
                let was_prepared = std::mem::take(&mut timeline.rows.is_prepared);
                let expected = state.decision.get_or_insert(decision.clone()).clone();
                let is_valid = [Decision::Abort, get_commit(self.origin.is_prepared.len())].contains(&decision);
                if !(was_prepared && is_valid && decision == expected) {
                    return Err(format!(
                        "timeline={index} with was_prepared={was_prepared} applied {decision:?}, expected={expected:?}"
                    ));
                }
            }
        }
        Ok(())
    }
}
