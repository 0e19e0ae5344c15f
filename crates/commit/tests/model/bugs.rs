//! Breaks one rule at a time, and expects a counterexample.

use vatline_commit::{Answer, CommitMessage, Decision, Outgoing, Report, Voter};

use crate::{
    properties::*,
    topology::{CORRECTOR, Topology},
    walk::Walk,
};

const MAX_SEED_COUNT: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    UngatedVote,
    UngatedAcceptance,
    UngatedFinished,
    UngatedClosed,
    UngatedAnswer,
    UngatedDecision,
    UngatedRootProposal,
    UngatedWitnessPromise,
    UngatedWitnessProposal,
    EntryOmitsClock,
    SuccessorDropsRecord,
    SuccessorDropsAcceptor,
    WitnessDropsRecord,
    OneAcceptanceSuffices,
    ExecutorAbortsAfterProposing,
    WitnessDecidesAlone,
    RecoveryLeavesNoRecord,
    ClosedMeansAbort,
    OneFinishedSuffices,
    PromiseOmitsValue,
    WitnessPromiseOmitsValue,
    RepeatedVoteOmitsCorrection,
    StoredAcceptorOmitsAmendments,
    StoredRecordOmitsAmendments,
    OnlyCorrectorAcceptsAmendments,
}

impl Bug {
    /// Returns true if `packet` leaves although its entry never commits.
    pub fn opens_gate(self, packet: &Outgoing) -> bool {
        self == match packet {
            Outgoing::Executor(_, Report::Prepared(_) | Report::Corrected(..)) => Self::UngatedVote,
            Outgoing::Executor(_, Report::Accepted(_)) => Self::UngatedAcceptance,
            Outgoing::Executor(_, Report::Refused) => return false,
            Outgoing::Timeline(_, CommitMessage::Finished { .. }) => Self::UngatedFinished,
            Outgoing::Timeline(_, CommitMessage::Closed { .. }) => Self::UngatedClosed,
            Outgoing::Timeline(_, CommitMessage::Answer { .. }) => Self::UngatedAnswer,
            Outgoing::Timeline(_, CommitMessage::Decide { .. }) => Self::UngatedDecision,
            Outgoing::Timeline(_, CommitMessage::Propose { .. }) => Self::UngatedRootProposal,
            Outgoing::Timeline(_, CommitMessage::PromiseWitness { .. }) => Self::UngatedWitnessPromise,
            Outgoing::Timeline(_, CommitMessage::Witnessed { .. }) => Self::UngatedWitnessProposal,
            _ => panic!("no bug opens the gate of packet={packet:?}"),
        }
    }
}

pub fn omit_amendments(decision: &mut Decision) {
    *decision = decision.get_timestamp().map_or(Decision::Abort, Decision::Commit);
}

/// Returns the packets whose delivery has the effect that a recipient with the topology's bug would give `packet`.
pub fn corrupt_packet(topology: &Topology, mut packet: Outgoing) -> Vec<Outgoing> {
    let Some(bug) = topology.bug else { return vec![packet] };
    if let (Bug::OneAcceptanceSuffices, Outgoing::Executor(_, Report::Accepted(vote))) = (bug, &mut packet) {
        vote.voter = Voter { index: 0, count: 1 };
    }
    if let (Bug::RepeatedVoteOmitsCorrection, &Outgoing::Executor(attempt, Report::Corrected(vote, _))) = (bug, &packet)
    {
        return vec![packet, Outgoing::Executor(attempt, Report::Prepared(vote))];
    }
    let Outgoing::Timeline(timeline, message) = &mut packet else { return vec![packet] };
    match (bug, &mut *message) {
        (Bug::PromiseOmitsValue, CommitMessage::Answer { answer: Answer::Promised(accepted), .. }) => *accepted = None,
        (Bug::WitnessPromiseOmitsValue, CommitMessage::PromiseWitness { acceptor, .. }) => acceptor.accepted = None,
        (Bug::OnlyCorrectorAcceptsAmendments, &mut CommitMessage::AcceptAmended { attempt, timestamp, .. })
            if *timeline != CORRECTOR =>
        {
            *message = CommitMessage::Accept { attempt, timestamp };
        }
        (Bug::RecoveryLeavesNoRecord, CommitMessage::Decide { is_recovered, .. }) => *is_recovered = false,
        (Bug::WitnessDecidesAlone, &mut CommitMessage::Witnessed { attempt, ref decision, .. }) => {
            *message = CommitMessage::Decide { attempt, decision: decision.clone(), is_recovered: true };
        }
        (Bug::ExecutorAbortsAfterProposing, &mut CommitMessage::Recover { attempt })
        | (Bug::ClosedMeansAbort, &mut CommitMessage::Closed { attempt }) => {
            *message = CommitMessage::Decide { attempt, decision: Decision::Abort, is_recovered: false };
        }
        (Bug::OneFinishedSuffices, &mut CommitMessage::Finished { attempt, .. }) => {
            let create_packet =
                |participant| Outgoing::Timeline(*timeline, CommitMessage::Finished { attempt, participant });
            return topology.iter_participants().map(create_packet).collect();
        }
        _ => {}
    }
    vec![packet]
}

/// Each search starts at the first counterexample of the current walks. After a change to them, it only takes longer.
#[test]
fn each_bug_violates_an_invariant() {
    for (bug, invariant, first_seed) in [
        (Bug::UngatedVote, VALIDITY, 92),
        (Bug::EntryOmitsClock, AT_MOST_ONCE, 8),
        (Bug::UngatedAcceptance, TRUE_CONCLUSION, 3_729),
        (Bug::UngatedFinished, TRUE_CONCLUSION, 65_905),
        (Bug::UngatedClosed, TRUE_CONCLUSION, 1_518),
        (Bug::UngatedAnswer, TRUE_CONCLUSION, 29_252),
        (Bug::UngatedDecision, TRUE_CONCLUSION, 10_467),
        (Bug::UngatedRootProposal, TRUE_CONCLUSION, 10_408),
        (Bug::UngatedWitnessPromise, TRUE_CONCLUSION, 1_265),
        (Bug::UngatedWitnessProposal, TRUE_CONCLUSION, 6_587),
        (Bug::SuccessorDropsRecord, TRUE_CONCLUSION, 817),
        (Bug::SuccessorDropsAcceptor, TRUE_CONCLUSION, 741),
        (Bug::WitnessDropsRecord, TRUE_CONCLUSION, 1_190),
        (Bug::OneAcceptanceSuffices, TRUE_CONCLUSION, 2),
        (Bug::ExecutorAbortsAfterProposing, TRUE_CONCLUSION, 35),
        (Bug::WitnessDecidesAlone, TRUE_CONCLUSION, 716),
        (Bug::RecoveryLeavesNoRecord, TRUE_CONCLUSION, 95),
        (Bug::ClosedMeansAbort, TRUE_CONCLUSION, 2),
        (Bug::OneFinishedSuffices, TRUE_CONCLUSION, 493),
        (Bug::PromiseOmitsValue, TRUE_CONCLUSION, 2_459),
        (Bug::WitnessPromiseOmitsValue, TRUE_CONCLUSION, 145),
        (Bug::RepeatedVoteOmitsCorrection, VALIDITY, 0),
        (Bug::StoredAcceptorOmitsAmendments, VALIDITY, 0),
        (Bug::StoredRecordOmitsAmendments, VALIDITY, 0),
        (Bug::OnlyCorrectorAcceptsAmendments, VALIDITY, 0),
    ] {
        let topology = Topology::new(2, Some(bug));
        let seed =
            (first_seed..MAX_SEED_COUNT).find(|&seed| !(invariant.holds)(&Walk::run(topology, seed).get_history()));
        println!("bug={bug:?} seed={seed:?}");
        assert!(seed.is_some(), "bug={bug:?} does not violate: {}", invariant.name);
    }
}

/// No protocol can decide here, because the lost timelines might have. It also shows that the check of progress can fail.
#[test]
fn loss_of_a_participant_and_of_the_witness_can_block() {
    let topology = Topology::new(3, None);
    for lost_timeline in topology.iter_participants() {
        let timelines = Vec::from_iter(topology.iter_participants().filter(|&timeline| timeline != lost_timeline));
        assert!((0..MAX_SEED_COUNT).any(|seed| !Walk::run(topology, seed).recover_among(&timelines)));
    }
}
