//! The state of all nodes and of the network, and its transitions.

use internment::Intern;
use vatline_commit::stream::{Envelope, Resolution};

use crate::{
    executor::list_responses,
    node::{Input, Machine, MirrorNode, Node, Packet, ParticipantNode, SequencerNode, WitnessNode, apply_input},
    set::InternSet,
    topology::{Fault, Role, Topology},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Action {
    pub node_index: usize,
    pub input: Input,
}

/// In the order of [`Topology::list_roles`], followed by the deposed leaders.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Nodes(pub Vec<Intern<Node>>);

impl Nodes {
    pub fn get_topology(&self) -> &'static Topology {
        self.0[0].topology.as_ref()
    }

    pub fn iter_current(&self) -> impl Iterator<Item = &Intern<Node>> {
        self.0.iter().take_while(|node| !node.is_deposed)
    }

    pub fn get_sequencer(&self) -> &SequencerNode {
        if let Machine::Sequencer(node) = &self.0[0].machine { node } else { unreachable!() }
    }

    pub fn get_witness(&self) -> &WitnessNode {
        if let Machine::Witness(node) = &self.0[1].machine { node } else { unreachable!() }
    }

    pub fn iter_participants(&self) -> impl Iterator<Item = &ParticipantNode> {
        self.iter_current()
            .filter_map(|node| if let Machine::Participant(node) = &node.machine { Some(node) } else { None })
    }

    pub fn get_mirror(&self) -> &MirrorNode {
        if let Machine::Mirror(node) = &self.0[2].machine { node } else { unreachable!() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: Nodes,
    /// Everything that has been sent.
    pub network: InternSet<Packet>,
    opened_stream_count: usize,
    fault_count: u8,
}

impl State {
    pub fn new(topology: Intern<Topology>) -> Self {
        let nodes = topology.list_roles().into_iter().map(|role| Intern::new(Node::new(topology, role))).collect();
        Self { nodes: Nodes(nodes), network: InternSet::default(), opened_stream_count: 0, fault_count: 0 }
    }

    /// `packets` are those of the network. The order of the result depends only on theirs.
    pub fn list_actions(&self, packets: &[Intern<Packet>]) -> Vec<Action> {
        let (topology, mut actions) = (self.nodes.get_topology(), Vec::new());
        let submissions = packets.iter().copied().filter(|packet| matches!(**packet, Packet::Submission(..)));
        for (node_index, node) in self.nodes.0.iter().enumerate() {
            let mut add_input = |input| actions.push(Action { node_index, input });
            let received = packets.iter().filter(|packet| packet.get_recipient() == Some(node.role));
            received.for_each(|&packet| add_input(Input::Packet(packet)));
            if !node.is_deposed && self.fault_count < topology.max_fault_count {
                let faults = topology.faults.iter().filter(|(role, _)| *role == node.role);
                faults.for_each(|&(_, fault)| add_input(Input::Fault(fault)));
            }
            if node.role != Role::Sequencer {
                continue;
            }
            if self.opened_stream_count < topology.streams.len() {
                add_input(Input::OpenStream { index: self.opened_stream_count });
            }
            for first in submissions.clone() {
                add_input(Input::Refuse(first));
                for second in submissions.clone().map(|second| (second != first).then_some(second)) {
                    let create_input = |&clock_step| Input::Append { first, second, clock_step };
                    topology.clock_steps.iter().map(create_input).for_each(&mut add_input);
                }
            }
        }
        actions
    }

    /// Returns `None` if `action` changes nothing. Otherwise it appends the new packets to `sent`.
    pub fn apply_action(&self, Action { node_index, input }: Action, sent: &mut Vec<Intern<Packet>>) -> Option<Self> {
        let previous = self.nodes.0[node_index];
        let (node, packets) = apply_input(previous, input);
        let is_unchanged = node == previous && input != Input::Fault(Fault::Deposal);
        if is_unchanged && packets.iter().all(|&packet| self.network.contains(packet)) {
            return None;
        }
        let sent_count = sent.len();
        let mut next = self.clone();
        next.nodes.0[node_index] = node;
        next.opened_stream_count += usize::from(matches!(input, Input::OpenStream { .. }));
        next.fault_count += u8::from(matches!(input, Input::Fault(_)));
        if input == Input::Fault(Fault::Deposal) {
            next.nodes.0.push(Intern::new(Node { is_deposed: true, ..Node::clone(&previous) }));
        }
        packets.iter().for_each(|&packet| next.send_packet(packet, sent));
        (!is_unchanged || sent.len() > sent_count).then_some(next)
    }

    fn send_packet(&mut self, packet: Intern<Packet>, sent: &mut Vec<Intern<Packet>>) {
        // Only the responses to these matter, so keeping them would multiply equivalent states.
        let is_transient =
            matches!(*packet, Packet::Envelope(Envelope::Learner(..)) | Packet::Resolution(_, Resolution::Excluded));
        if is_transient || self.network.insert(packet) {
            sent.extend((!is_transient).then_some(packet));
            for response in list_responses(self.nodes.get_topology(), &self.network, &packet) {
                self.send_packet(Intern::new(response), sent);
            }
        }
    }
}
