//! The executors have no state: each sends whatever some order of its messages leads to. A real one sends less, so this
//! only adds behaviors.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use vatline_commit::stream::{Envelope, Learner, Resolution, WitnessMessage};

use crate::{
    node::Packet,
    set::InternSet,
    topology::{Bug, Topology},
};

/// Returns what the executor that `packet` is for, if any, can send. `network` includes `packet`.
pub fn list_responses(topology: &Topology, network: &InternSet<Packet>, packet: &Packet) -> Vec<Packet> {
    let (Packet::Vote(id, _) | Packet::Refusal(id) | Packet::Envelope(Envelope::Learner(id, _))) = *packet else {
        return Vec::new();
    };
    let attempt = topology.get_attempt(id);
    let mut stream = attempt.stream.clone();
    if topology.has_bug(Bug::AcceptsOneReceipt) {
        Arc::make_mut(&mut stream).mirrors.truncate(1);
    }
    let mut learner = Learner::new(id, stream, attempt.participants.iter().copied());
    let (mut votes, mut messages) = (Vec::new(), Vec::new());
    for sent in network.iter() {
        match sent.as_ref() {
            Packet::Vote(other, vote) if *other == id && learner.handle_vote(vote.timeline) => votes.push(*vote),
            Packet::Envelope(Envelope::Learner(other, message)) if *other == id => messages.push(message),
            _ => {}
        }
    }
    let resolution = match packet {
        Packet::Vote(..) if learner.iter_missing_votes().next().is_none() => {
            votes.sort_by_key(|vote| vote.timeline);
            let inquiry = Envelope::Witness(WitnessMessage::Inquire(learner.create_inquiry()));
            return vec![Packet::Submission(id, votes), Packet::Envelope(inquiry)];
        }
        Packet::Refusal(_) => Some(Resolution::Discarded),
        Packet::Envelope(Envelope::Learner(_, last_message)) => {
            // Every state in which the learner can still wait, duplicates included.
            let (mut pending, mut waiting) = (vec![learner.clone()], FxHashSet::default());
            while let Some(learner) = pending.pop() {
                if waiting.insert(learner.clone()) {
                    pending.extend(messages.iter().filter_map(|&message| {
                        let mut learner = learner.clone();
                        learner.handle_message(message.clone()).is_none().then_some(learner)
                    }));
                }
            }
            waiting.into_iter().find_map(|mut learner| learner.handle_message(last_message.clone()))
        }
        _ => None,
    };
    let Some(resolution) = resolution else { return Vec::new() };
    let decisions = learner.create_decisions(&resolution).into_iter().map(Packet::Envelope);
    decisions.chain([Packet::Resolution(id, resolution)]).collect()
}
