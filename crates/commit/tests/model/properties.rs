//! What must hold in every state, and what some state must show.

use stateright::Property;
use vatline_commit::{CommitMessage, Conclusion, Decision};

use crate::{
    leader::{Log, get_vote_timestamp},
    protocol::{Protocol, State},
};

pub const AGREEMENT: &str = "all applied decisions agree";
pub const TRUE_CONCLUSION: &str = "the learner's conclusion is true";
pub const AT_MOST_ONCE: &str = "each participant prepares and applies at most once";
pub const VALIDITY: &str = "a commit needs every participant's vote, and has the highest timestamp";

pub fn list_properties(protocol: &Protocol) -> Vec<Property<Protocol>> {
    let mut properties = vec![
        Property::always(AGREEMENT, |_, state| are_all_equal(iter_applied_decisions(state))),
        Property::always(TRUE_CONCLUSION, |_, state| {
            iter_concluded_decisions(state).all(|concluded| {
                iter_applied_decisions(state).chain(iter_concluded_decisions(state)).all(|other| other == concluded)
            })
        }),
        Property::always(AT_MOST_ONCE, |_, state: &State| {
            state.iter_logs().all(|log| log.prepare_count <= 1 && log.applied_decisions.len() <= log.prepare_count)
        }),
        Property::always(VALIDITY, |protocol, state| {
            iter_applied_decisions(state).chain(iter_concluded_decisions(state)).all(|decision| {
                decision == Decision::Abort || (decision == get_commit(protocol) && have_all_prepared(protocol, state))
            })
        }),
        Property::sometimes("ballot 0 commits", |protocol, state| {
            have_all_applied(protocol, state, get_commit(protocol)) && iter_concluded_decisions(state).count() > 0
        }),
        Property::sometimes("a refusal aborts", |_, state| {
            iter_applied_decisions(state).count() > 0 && iter_concluded_decisions(state).eq([Decision::Abort])
        }),
        Property::sometimes("a commit is forgotten", |protocol, state| {
            have_all_applied(protocol, state, get_commit(protocol)) && state.iter_logs().all(|log| log.record.is_none())
        }),
    ];
    if protocol.max_recovery_count > 0 {
        properties.extend([
            Property::sometimes("a recovery commits", |protocol, state| {
                have_all_applied(protocol, state, get_commit(protocol)) && iter_concluded_decisions(state).count() == 0
            }),
            Property::sometimes("a recovery aborts although all have prepared", |protocol, state| {
                have_all_applied(protocol, state, Decision::Abort)
            }),
        ]);
    }
    if protocol.max_recovery_count > 0 && protocol.max_leader_change_count > 0 && protocol.do_leaders_linger {
        properties.push(Property::sometimes("a late recovery aborts a forgotten commit", |protocol, state| {
            let is_abort = |message: &_| matches!(message, CommitMessage::Decide { decision: Decision::Abort, .. });
            have_all_applied(protocol, state, get_commit(protocol))
                && state.network.iter_messages().any(|(_, message)| is_abort(message))
        }));
    }
    properties
}

fn are_all_equal(mut decisions: impl Iterator<Item = Decision>) -> bool {
    decisions.next().is_none_or(|first| decisions.all(|decision| decision == first))
}

fn get_commit(protocol: &Protocol) -> Decision {
    let timestamps = protocol.participants.iter().map(|&id| get_vote_timestamp(&protocol.descriptor, id));
    Decision::Commit(timestamps.max().expect("an attempt has participants"))
}

fn iter_applied_decisions(state: &State) -> impl Iterator<Item = Decision> {
    state.iter_logs().flat_map(|log| log.applied_decisions.iter().copied())
}

fn iter_concluded_decisions(state: &State) -> impl Iterator<Item = Decision> {
    state.network.iter_conclusions().filter_map(|conclusion| match conclusion {
        Conclusion::Committed(timestamp) => Some(Decision::Commit(timestamp)),
        Conclusion::Aborted => Some(Decision::Abort),
        Conclusion::Unknown => None,
    })
}

fn iter_participant_logs<'a>(protocol: &Protocol, state: &'a State) -> impl Iterator<Item = &'a Log> {
    state.iter_logs().take(protocol.participants.len())
}

fn have_all_prepared(protocol: &Protocol, state: &State) -> bool {
    iter_participant_logs(protocol, state).all(|log| log.prepare_count > 0)
}

fn have_all_applied(protocol: &Protocol, state: &State, decision: Decision) -> bool {
    iter_participant_logs(protocol, state).all(|log| log.applied_decisions == [decision])
}
