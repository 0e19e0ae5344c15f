//! One leader: a production state machine, and the log that its effects write.

mod mirror;
mod participant;
mod sequencer;
mod witness;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use internment::Intern;
pub use mirror::MirrorNode;
pub use participant::ParticipantNode;
use rustc_hash::FxHashMap;
pub use sequencer::SequencerNode;
use vatline_commit::{
    AttemptId, Gate,
    stream::{Envelope, MirrorMessage, ParticipantMessage, Resolution, SequencerMessage, Slot, WitnessMessage},
};
use vatline_model::{TimelineId, Timestamp};
pub use witness::WitnessNode;

use crate::topology::{Bug, Fault, MIRROR_ID, Role, Topology};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vote {
    pub timeline: TimelineId,
    pub timestamp: Timestamp,
    pub watermark: Slot,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Packet {
    Envelope(Envelope),
    Prepare(TimelineId, AttemptId),
    Vote(AttemptId, Vote),
    Submission(AttemptId, Vec<Vote>),
    /// After this, the executor retries without asking whether the attempt has committed.
    Refusal(AttemptId),
    /// What an executor may have acted on.
    Resolution(AttemptId, Resolution),
}

impl Packet {
    /// Returns `None` unless a node handles the packet by [`Input::Packet`].
    pub fn get_recipient(&self) -> Option<Role> {
        match *self {
            Self::Envelope(Envelope::Participant(timeline, _)) | Self::Prepare(timeline, _) => {
                Some(Role::Participant(timeline))
            }
            Self::Envelope(Envelope::Sequencer(..)) => Some(Role::Sequencer),
            Self::Envelope(Envelope::Mirror(..)) => Some(Role::Mirror),
            Self::Envelope(Envelope::Witness(_)) => Some(Role::Witness),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Packet(Intern<Packet>),
    OpenStream {
        index: usize,
    },
    Append {
        first: Intern<Packet>,
        second: Option<Intern<Packet>>,
        clock_step: u64,
    },
    Refuse(Intern<Packet>),
    Fault(Fault),
    /// Only repeats the node's requests, as every other input also does.
    Timer,
}

impl Input {
    /// Returns true if it tends to abort attempts.
    pub fn is_disruptive(self) -> bool {
        match self {
            Self::Packet(packet) => matches!(
                *packet,
                Packet::Envelope(
                    Envelope::Witness(WitnessMessage::Inquire(_))
                        | Envelope::Sequencer(_, SequencerMessage::Inquire(_))
                )
            ),
            Self::OpenStream { index } => index > 0,
            Self::Refuse(_) | Self::Fault(_) => true,
            Self::Append { .. } | Self::Timer => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Machine {
    Sequencer(SequencerNode),
    Witness(WitnessNode),
    Participant(ParticipantNode),
    Mirror(MirrorNode),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub topology: Intern<Topology>,
    pub role: Role,
    /// The log of a deposed leader is a private copy, which no property and no successor reads.
    pub is_deposed: bool,
    pub machine: Machine,
}

/// The packets that one input sends.
pub struct Outbox {
    pub topology: &'static Topology,
    are_gates_open: bool,
    packets: Vec<Intern<Packet>>,
}

impl Outbox {
    pub fn send_packet(&mut self, packet: Packet, gate: Gate) {
        if gate == Gate::Open || self.are_gates_open {
            self.packets.push(Intern::new(packet));
        }
    }

    pub fn send_envelope(&mut self, mut envelope: Envelope, gate: Gate) {
        match (self.topology.bug, &mut envelope) {
            (Some(Bug::HidesProposal), Envelope::Witness(WitnessMessage::Inquire(request))) => request.accepted = None,
            (Some(Bug::HidesExclusions), Envelope::Sequencer(_, SequencerMessage::Answer(answer))) => {
                answer.excluded.clear()
            }
            _ => {}
        }
        match (self.topology.bug, &envelope) {
            (Some(Bug::NeverOffersLog), Envelope::Witness(WitnessMessage::Complete { .. }))
            | (Some(Bug::NeverFences), Envelope::Mirror(_, MirrorMessage::Fence(_)))
            | (Some(Bug::NeverProposes), Envelope::Participant(_, ParticipantMessage::Propose { .. }))
            | (Some(Bug::NeverConfirms), Envelope::Participant(_, ParticipantMessage::Confirm { .. })) => {}
            _ => self.send_packet(Packet::Envelope(envelope), gate),
        }
    }
}

/// `None` deletes.
fn write_row<K: Ord, V>(rows: &mut BTreeMap<K, V>, key: K, row: Option<V>) {
    rows.remove(&key);
    rows.extend(row.map(|row| (key, row)));
}

pub type Transition = (Intern<Node>, Rc<[Intern<Packet>]>);

thread_local! {
    static TRANSITIONS: RefCell<FxHashMap<(Intern<Node>, Input), Transition>> = RefCell::default();
}

/// Memoizes [`Node::handle_input`]. The states of one node are few compared with their combinations.
pub fn apply_input(node: Intern<Node>, input: Input) -> Transition {
    TRANSITIONS.with_borrow_mut(|transitions| {
        transitions.entry((node, input)).or_insert_with(|| Node::clone(&node).handle_input(input)).clone()
    })
}

impl Node {
    pub fn new(topology: Intern<Topology>, role: Role) -> Self {
        let machine = match role {
            Role::Sequencer => Machine::Sequencer(SequencerNode::default()),
            Role::Witness => Machine::Witness(WitnessNode::default()),
            Role::Participant(timeline) => Machine::Participant(ParticipantNode::new(timeline)),
            Role::Mirror => Machine::Mirror(MirrorNode::new(MIRROR_ID)),
        };
        Self { topology, role, is_deposed: false, machine }
    }

    fn handle_input(mut self, input: Input) -> Transition {
        let topology = self.topology.as_ref();
        let are_gates_open = !self.is_deposed || topology.has_bug(Bug::IgnoresGates(self.role));
        let mut outbox = Outbox { topology, are_gates_open, packets: Vec::new() };
        match &mut self.machine {
            Machine::Sequencer(node) => node.handle_input(input, &mut outbox),
            Machine::Witness(node) => node.handle_input(input, &mut outbox),
            Machine::Participant(node) => node.handle_input(input, &mut outbox),
            Machine::Mirror(node) => node.handle_input(input, &mut outbox),
        }
        (Intern::new(self), outbox.packets.into())
    }
}
