//! The executors have no state: each sends whatever some order of its messages leads to. A real one sends less, so this
//! only adds behaviors.

use internment::Intern;
use vatline_commit::stream::{Envelope, Learner, Resolution, WitnessMessage};

use crate::{node::Packet, set::InternSet, topology::Topology};

/// Returns what the executor that `packet` is for, if any, can send. `network` includes `packet`.
pub fn list_responses(topology: &Topology, network: &InternSet<Packet>, packet: &Packet) -> Vec<Packet> {
    let (Packet::Vote(id, _) | Packet::Refusal(id) | Packet::Envelope(Envelope::Learner(id, _))) = *packet else {
        return Vec::new();
    };
    let attempt = topology.get_attempt(id);
    let mut learner = Learner::new(id, attempt.stream.clone(), attempt.participants.iter().copied());
    let count_vote = |sent: Intern<Packet>| match *sent {
        Packet::Vote(other, vote) if other == id && learner.handle_vote(vote.timeline) => Some(vote),
        _ => None,
    };
    let mut votes: Vec<_> = network.iter().filter_map(count_vote).collect();
    let resolution = match packet {
        Packet::Vote(..) if learner.iter_missing_votes().next().is_none() => {
            votes.sort_by_key(|vote| vote.timeline);
            let inquiry = Envelope::Witness(WitnessMessage::Inquire(learner.create_inquiry()));
            return vec![Packet::Submission(id, votes), Packet::Envelope(inquiry)];
        }
        Packet::Refusal(_) => Some(Resolution::Discarded),
        Packet::Envelope(Envelope::Learner(_, message)) => Some(message.clone().into()),
        _ => None,
    };
    let Some(resolution) = resolution else { return Vec::new() };
    let decisions = learner.create_decisions(&resolution).into_iter().map(Packet::Envelope);
    decisions.chain([Packet::Resolution(id, resolution)]).collect()
}
