//! The recovery of the states in which release 0.2.0 can leave an attempt of three participants.

use std::collections::{BTreeMap, VecDeque};

use vatline_commit::{
    Acceptor, AttemptId, Ballot, Decision, Participants,
    legacy::{
        Effect, ResourceManager,
        polling::{PreparedVote, Record, RecordState},
    },
};
use vatline_model::{Epoch, NodeId, TimelineId, Timestamp};

const ATTEMPT: AttemptId = AttemptId { start: Timestamp(10), executor: NodeId(1), incarnation: 0 };
/// The first is the root.
const TIMELINES: [TimelineId; 3] = [TimelineId(1), TimelineId(2), TimelineId(3)];
const COMMIT: Decision = Decision::Commit(Timestamp(22));

fn create_accepted(round: u32, decision: Decision) -> Option<RecordState> {
    let ballot = Ballot { round, timeline: TIMELINES[2], epoch: Epoch(1) };
    Some(RecordState::Accepting(Acceptor { promised: ballot, accepted: Some((ballot, decision)) }))
}

#[track_caller]
fn check_recovery(is_prepared: [bool; 3], states: [Option<RecordState>; 3], expected: Decision) {
    for first_index in 0..3 {
        let mut managers = [0, 1, 2].map(|index: usize| {
            let participants = Participants::new(TIMELINES);
            let vote = PreparedVote {
                id: ATTEMPT,
                participants: participants.clone(),
                acceptors: TIMELINES,
                holders: Vec::new(),
                participant_index: index as u32,
                timestamp: Timestamp(20 + index as u64),
            };
            let record = states[index].clone().map(|state| Record { attempt: ATTEMPT, participants, state });
            let mut manager = ResourceManager::new(TIMELINES[index], Epoch(2), [], []);
            manager.add_polled_attempts(is_prepared[index].then_some(vote), record);
            manager
        });
        let mut decisions = BTreeMap::new();
        for index in (first_index..30).map(|step| step % 3) {
            let mut effects = Vec::new();
            managers[index].repeat_requests(&mut effects);
            let mut pending = VecDeque::from_iter(effects.drain(..).map(|effect| (index, effect)));
            while let Some((index, effect)) = pending.pop_front() {
                if let Effect::Send(timeline, message, _) = effect {
                    let recipient_index = timeline.0 as usize - 1;
                    managers[recipient_index].handle_message(message, &mut effects);
                    pending.extend(effects.drain(..).map(|effect| (recipient_index, effect)));
                } else if let Effect::ApplyDecision { decision, .. } = effect {
                    assert_eq!(decisions.insert(index, decision), None);
                }
            }
        }
        assert_eq!(
            decisions,
            (0..3).filter(|&index| is_prepared[index]).map(|index| (index, expected.clone())).collect()
        );
        assert!(managers.iter().all(ResourceManager::is_empty));
    }
}

#[test]
fn every_vote_commits_because_the_client_may_have_its_answer() {
    check_recovery([true; 3], [None, None, None], COMMIT);
}

#[test]
fn missing_vote_aborts() {
    for mask in 1..7 {
        check_recovery([1, 2, 4].map(|bit| mask & bit != 0), [None, None, None], Decision::Abort);
    }
}

#[test]
fn commit_record_of_the_root_decides() {
    for is_prepared in [[false, true, true], [false, false, true]] {
        check_recovery(is_prepared, [Some(RecordState::Committed(Timestamp(22))), None, None], COMMIT);
    }
}

#[test]
fn value_that_a_recovery_has_chosen_overrides_the_poll() {
    check_recovery([true, true, false], [None, create_accepted(1, COMMIT), create_accepted(1, COMMIT)], COMMIT);
    let abort = create_accepted(2, Decision::Abort);
    check_recovery([true; 3], [create_accepted(1, COMMIT), abort.clone(), abort], Decision::Abort);
}
