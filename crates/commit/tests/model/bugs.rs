//! Breaks one rule at a time, and expects a counterexample.

use vatline_commit::{Answer, CommitMessage, Conclusion, Decision, HolderMessage, Outgoing, Vote, Voter};

use crate::{
    properties::*,
    topology::{ROOT, Topology},
    walk::{FaultSet, Walk},
};

const MAX_SEED_COUNT: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    UngatedVote,
    UngatedPolledVote,
    UngatedRefusal,
    UngatedFinished,
    UngatedAnswer,
    UngatedRootCommit,
    UngatedRootAbort,
    UngatedRootProposal,
    EntryOmitsClock,
    SuccessorDropsRecord,
    RestartKeepsIncarnation,
    CommitBypassesRoot,
    OneHolderSuffices,
    PermitIsDecision,
    OneFinishedSuffices,
    /// A participant other than the root takes another's `Finished` as evidence.
    AnyParticipantPolls,
    PromiseOmitsValue,
}

impl Bug {
    /// Returns true if `packet` leaves although its entry never commits.
    pub fn opens_gate(self, packet: &Outgoing) -> bool {
        self == match packet {
            Outgoing::Holder(..) => Self::UngatedVote,
            Outgoing::Executor(_, Conclusion::Aborted) => Self::UngatedRefusal,
            Outgoing::Timeline(_, CommitMessage::Prepared { .. }) => Self::UngatedPolledVote,
            Outgoing::Timeline(_, CommitMessage::Finished { .. }) => Self::UngatedFinished,
            Outgoing::Timeline(_, CommitMessage::Answer { .. }) => Self::UngatedAnswer,
            Outgoing::Timeline(_, CommitMessage::Decide { decision: Decision::Abort, .. }) => Self::UngatedRootAbort,
            Outgoing::Timeline(_, CommitMessage::Decide { .. }) => Self::UngatedRootCommit,
            Outgoing::Timeline(_, CommitMessage::Propose { .. }) => Self::UngatedRootProposal,
            _ => panic!("no bug opens the gate of packet={packet:?}"),
        }
    }
}

/// Returns the packets whose delivery has the effect that a recipient with the topology's bug would give `packet`.
pub fn corrupt_packet(topology: &Topology, mut packet: Outgoing) -> Vec<Outgoing> {
    match (topology.bug, &mut packet) {
        (Some(Bug::OneHolderSuffices), Outgoing::Holder(_, HolderMessage::Vote { vote, holder: None, .. })) => {
            *vote = Vote { voter: Voter { index: 0, count: 1 }, ..*vote };
        }
        (
            Some(Bug::PromiseOmitsValue),
            Outgoing::Timeline(_, CommitMessage::Answer { answer: Answer::Promised(accepted), .. }),
        ) => *accepted = None,
        (
            Some(Bug::PermitIsDecision),
            &mut Outgoing::Timeline(timeline, CommitMessage::Permit { attempt, decision }),
        ) => {
            packet = Outgoing::Timeline(timeline, CommitMessage::Decide { attempt, decision });
        }
        (
            Some(Bug::OneFinishedSuffices),
            &mut Outgoing::Timeline(timeline, CommitMessage::Finished { attempt, .. }),
        ) => {
            let create_packet =
                |participant| Outgoing::Timeline(timeline, CommitMessage::Finished { attempt, participant });
            return topology.iter_participants().map(create_packet).collect();
        }
        (Some(Bug::AnyParticipantPolls), &mut Outgoing::Timeline(_, CommitMessage::Finished { attempt, .. })) => {
            let permit = CommitMessage::Permit { attempt, decision: Decision::Abort };
            let others = topology.iter_participants().filter(|&timeline| timeline != ROOT);
            return others.map(|timeline| Outgoing::Timeline(timeline, permit.clone())).chain([packet]).collect();
        }
        _ => {}
    }
    vec![packet]
}

/// Each search starts at the first counterexample of the current walks. After a change to them, it only takes longer.
#[test]
fn each_bug_violates_an_invariant() {
    for (bug, invariant, first_seed) in [
        (Bug::UngatedVote, VALIDITY, 281),
        (Bug::UngatedPolledVote, VALIDITY, 38_754),
        (Bug::UngatedRefusal, TRUE_CONCLUSION, 13_130),
        (Bug::UngatedFinished, TRUE_CONCLUSION, 6_917),
        (Bug::UngatedAnswer, AGREEMENT, 175_766),
        (Bug::UngatedRootCommit, AGREEMENT, 25_790),
        (Bug::UngatedRootAbort, AGREEMENT, 1_404),
        (Bug::UngatedRootProposal, VALIDITY, 24_904),
        (Bug::UngatedRootProposal, TRUE_CONCLUSION, 50_527),
        (Bug::EntryOmitsClock, AT_MOST_ONCE, 9),
        (Bug::SuccessorDropsRecord, AGREEMENT, 1_067),
        (Bug::RestartKeepsIncarnation, TRUE_CONCLUSION, 559),
        (Bug::CommitBypassesRoot, AGREEMENT, 745),
        (Bug::OneHolderSuffices, TRUE_CONCLUSION, 1_710),
        (Bug::PermitIsDecision, AGREEMENT, 2),
        (Bug::OneFinishedSuffices, AGREEMENT, 67),
        (Bug::AnyParticipantPolls, AGREEMENT, 2_079),
        (Bug::PromiseOmitsValue, AGREEMENT, 1_018),
    ] {
        let topology = Topology::new(3, 2, Some(bug));
        let seed =
            (first_seed..MAX_SEED_COUNT).find(|&seed| !(invariant.holds)(&Walk::run(topology, seed).get_history()));
        println!("bug={bug:?} seed={seed:?}");
        assert!(seed.is_some(), "bug={bug:?} does not violate: {}", invariant.name);
    }
}

/// This is why an attempt needs three holders, and shows that the check of progress can fail.
#[test]
fn loss_of_a_participant_and_of_every_holder_can_block() {
    let topology = Topology::new(3, 2, None);
    for timeline in topology.iter_participants() {
        let faults = FaultSet { lost_timeline: Some(timeline), surviving_holder: None };
        assert!((0..MAX_SEED_COUNT).any(|seed| !Walk::run(topology, seed).recover_under_faults(faults)));
    }
}
