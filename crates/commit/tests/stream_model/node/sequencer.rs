//! A leader of the sequencer's timeline.

use std::collections::{BTreeMap, BTreeSet};

use internment::Intern;
use vatline_commit::{
    AttemptId, Gate,
    stream::{
        Commit, Envelope, Executed, ExecutedBranch, Quorum, Sequencer, SequencerEffect, SequencerMessage, StoredBatch,
        StreamId, WitnessMessage,
    },
};
use vatline_model::Timestamp;

use super::{Input, Outbox, Packet, Vote};
use crate::topology::{Bug, Fault, INITIAL_CLOCK, Topology};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SequencerNode {
    pub sequencer: Sequencer,
    clock: Timestamp,
    leader_start: Timestamp,
    /// Each with whether it is pending.
    pub batches: BTreeMap<(StreamId, u64), (StoredBatch, bool)>,
    /// All that the log has ever held, in order.
    pub appended: Vec<Commit>,
    pub applied: Vec<AttemptId>,
    pub discarded: BTreeSet<AttemptId>,
}

impl SequencerNode {
    pub fn handle_input(&mut self, input: Input, outbox: &mut Outbox) {
        let (topology, effects) = (outbox.topology, &mut Vec::new());
        match input {
            Input::Packet(packet) => {
                let Packet::Envelope(Envelope::Sequencer(_, message)) = &*packet else { unreachable!() };
                self.handle_message(message, topology, effects);
            }
            Input::OpenStream { index } => {
                let stream = &topology.streams[index];
                self.sequencer.open_stream(stream.clone(), effects);
                for attempt in topology.attempts.iter().filter(|attempt| attempt.stream == *stream) {
                    let prepares = attempt.participants.iter().map(|&timeline| Packet::Prepare(timeline, attempt.id));
                    let submission =
                        attempt.participants.is_empty().then(|| Packet::Submission(attempt.id, Vec::new()));
                    prepares.chain(submission).for_each(|packet| outbox.send_packet(packet, Gate::Open));
                }
            }
            Input::Append { first, second, clock_step } => {
                let admit = |submission| self.admit_submission(submission, topology, effects);
                let admitted: Vec<_> = [first].into_iter().chain(second).filter_map(admit).collect();
                admitted.iter().for_each(|&(attempt, _)| self.sequencer.close_attempt(attempt));
                if !admitted.is_empty() {
                    self.append_batch(&admitted, clock_step, effects);
                }
            }
            Input::Refuse(submission) => {
                if let Some((attempt, _)) = self.admit_submission(submission, topology, effects) {
                    outbox.send_packet(Packet::Refusal(attempt), Gate::Open);
                    if !topology.has_bug(Bug::ForgetsRefusal) {
                        self.sequencer.close_attempt(attempt);
                    }
                }
            }
            Input::Fault(Fault::Restart | Fault::Deposal) => {
                self.leader_start.0 += u64::from(!topology.has_bug(Bug::ReusesBallots));
                self.sequencer = Sequencer::new(self.leader_start, self.batches.values().cloned());
            }
            Input::Fault(Fault::Horizon) => self.sequencer.raise_horizon(INITIAL_CLOCK),
            Input::Fault(fault @ (Fault::Timeout | Fault::Suspicion)) => {
                self.sequencer.end_stream(effects);
                self.sequencer.set_quorum(if fault == Fault::Timeout { Quorum::Witness } else { Quorum::Participants });
            }
            Input::Fault(Fault::Restore) | Input::Timer => {}
        }
        self.sequencer.repeat_requests(effects);
        self.sequencer.request_confirmations(Timestamp(u64::MAX), effects);
        if topology.has_bug(Bug::NeverRepeatsAppend) && !matches!(input, Input::Append { .. }) {
            effects.retain(|effect| !matches!(effect, SequencerEffect::Send(Envelope::Mirror(..), _)));
        }
        effects.drain(..).for_each(|effect| self.execute_effect(effect, outbox));
    }

    fn handle_message(&mut self, message: &SequencerMessage, topology: &Topology, effects: &mut Vec<SequencerEffect>) {
        self.sequencer.handle_message(message.clone(), effects);
        match (topology.bug, message) {
            (Some(Bug::ReleasesOutOfOrder), &SequencerMessage::Closed { stream, .. })
                if self.batches.keys().all(|&(other, _)| other != stream) =>
            {
                effects.push(SequencerEffect::Send(Envelope::Witness(WitnessMessage::Released(stream)), Gate::Commit));
            }
            (Some(Bug::ForgetsUnappliedBatch), &SequencerMessage::Mirrored { stream, .. }) => {
                for Commit { slot, branches, .. } in &self.appended {
                    for participant in branches.iter().map(|branch| branch.timeline) {
                        let message = SequencerMessage::Applied { stream, participant, slot: *slot };
                        self.sequencer.handle_message(message, effects);
                    }
                }
            }
            _ => {}
        }
    }

    /// Like the production caller, it takes each watermark as a report of what is applied.
    fn admit_submission(
        &mut self,
        submission: Intern<Packet>,
        topology: &Topology,
        effects: &mut Vec<SequencerEffect>,
    ) -> Option<(AttemptId, &'static [Vote])> {
        let Packet::Submission(attempt, votes) = submission.as_ref() else { unreachable!() };
        let stream = &topology.get_attempt(*attempt).stream;
        self.sequencer.admit_attempt(stream, *attempt, effects).then_some(())?;
        for &Vote { timeline: participant, watermark: slot, .. } in votes {
            self.sequencer.handle_message(SequencerMessage::Applied { stream: stream.id, participant, slot }, effects);
        }
        Some((*attempt, votes))
    }

    fn append_batch(&mut self, admitted: &[(AttemptId, &[Vote])], clock_step: u64, effects: &mut Vec<SequencerEffect>) {
        let timestamps = admitted.iter().flat_map(|(_, votes)| *votes).map(|vote| vote.timestamp);
        self.clock = Timestamp(timestamps.fold(self.clock.max(INITIAL_CLOCK), Timestamp::max).0 + clock_step);
        let execute = |&(attempt, votes): &(AttemptId, &[Vote])| {
            let create_branch = |&Vote { timeline, watermark, .. }| ExecutedBranch {
                timeline,
                watermark,
                amendment: Some(format!("{}/{timeline}", attempt.start.0).into()),
            };
            Executed { attempt, branches: votes.iter().map(create_branch).collect(), is_contended: true }
        };
        let stored = self.sequencer.append_batch(self.clock, admitted.iter().map(execute).collect(), effects);
        self.appended.extend_from_slice(&stored.batch.commits);
        self.batches.insert((stored.stream.id, stored.batch.number), (stored, true));
    }

    fn execute_effect(&mut self, effect: SequencerEffect, outbox: &mut Outbox) {
        match effect {
            SequencerEffect::Send(envelope, gate) => outbox.send_envelope(envelope, gate),
            SequencerEffect::ApplyBatch(stored) => {
                self.applied.extend(stored.batch.commits.iter().map(|commit| commit.attempt));
                self.batches.insert((stored.stream.id, stored.batch.number), (stored, false));
            }
            SequencerEffect::DiscardBatch(stored) => {
                self.discarded.extend(stored.batch.commits.iter().map(|commit| commit.attempt));
            }
            SequencerEffect::DeleteBatch { stream, number } => drop(self.batches.remove(&(stream, number))),
        }
    }
}
