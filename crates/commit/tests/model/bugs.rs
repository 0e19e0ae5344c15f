//! Injected bugs, each of which must violate a property. They wrap the production [`Site`], which has no test switches.

use vatline_commit::{CommitMessage, Decision, Effect, Gate, Site};
use vatline_model::Timestamp;

use crate::leader::Leader;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    /// Gated messages leave before their entry commits, so a deposed leader sends them too.
    IgnoresGates,
    /// Log entries do not carry a clock that reaches the attempt's start.
    OmitsClock,
    /// A gated message gets no log entry unless there is something to write.
    SkipsEmptyEntries,
    /// A new leader does not restore the acceptor records.
    DropsAcceptorRecords,
    /// The linker prepares a batch although another prepared batch has one of its members.
    LinksTwice,
    /// The linker starts the recovery of a batch before its vote is durable.
    RecoversUndurableBatch,
    /// An acceptor that knows a batch still takes part in ballots under the names of its members.
    AcceptsMemberBallots,
    /// An acceptor accepts ballot 0 of a batch despite its records of the members.
    IgnoresMembersInBallot0,
    /// An acceptor accepts ballot 0 of a batch after it has forgotten its records of the members.
    IgnoresForgottenMembers,
    /// An acceptor that first hears of a batch in a recovery does not take over its records of the members.
    IgnoresMembersInRecovery,
    /// The linker says that it has finished with a member whose batch is still prepared.
    FinishesLinkedMember,
    /// The linker aborts a batch, without a ballot, when it learns that one of the members has aborted.
    AbortsBatchWithMember,
    /// A participant applies a commit without its amendment.
    DropsAmendments,
    /// The linker never says that it has finished with a member.
    NeverFinishesMember,
}

impl Leader {
    /// Calls [`Site::handle_message`], with the deviations of the topology's bug.
    pub fn deliver_message(&mut self, message: &CommitMessage, effects: &mut Vec<Effect>) {
        use CommitMessage::*;
        let topology = self.topology;
        match (topology.bug, message) {
            (Some(Bug::AcceptsMemberBallots), Phase1a { .. } | Phase2a { .. }) => {
                self.site.handle_message(message.clone(), effects);
                if let [Effect::Send { message: Linked { .. }, .. }] = effects[..] {
                    *effects = self.answer_without_state(message);
                }
            }
            (Some(Bug::IgnoresMembersInBallot0), Vote { descriptor: Some(batch), .. }) => {
                let mut names = batch.links().iter().map(|link| link.member).chain([batch.id]);
                if names.all(|name| self.site.can_link(name))
                    && let Some(log) = &mut self.log
                {
                    batch.links().iter().for_each(|link| _ = log.records.remove(&link.member));
                    self.restore_site(self.site.get_horizon());
                }
                self.site.handle_message(message.clone(), effects);
            }
            (Some(Bug::IgnoresMembersInRecovery), Phase1a { descriptor, .. } | Phase2a { descriptor, .. }) => {
                // The members' records are dropped only if the batch's record replaces them.
                let (mut site, mut mutated_effects) = (self.site.clone(), Vec::new());
                for link in descriptor.links() {
                    site.handle_message(Forget { attempt: link.member }, &mut mutated_effects);
                }
                site.handle_message(message.clone(), &mut mutated_effects);
                if site.has_acceptor_record(descriptor.id) {
                    (self.site, *effects) = (site, mutated_effects);
                }
            }
            (Some(Bug::IgnoresForgottenMembers), Vote { attempt, .. }) => {
                if self.log.is_some() && self.site.can_link(*attempt) {
                    self.restore_site(self.site.get_horizon());
                }
                self.site.handle_message(message.clone(), effects);
            }
            (Some(Bug::FinishesLinkedMember), &Inquire { attempt, .. }) if self.find_batch(attempt).is_some() => {
                *effects = self.answer_without_state(message);
            }
            (Some(Bug::AbortsBatchWithMember), &Decide { attempt, decision: Decision::Abort, .. }) => {
                let attempt = self.find_batch(attempt).unwrap_or(attempt);
                self.site.handle_message(Decide { attempt, decision: Decision::Abort, amendment: None }, effects);
            }
            (Some(Bug::DropsAmendments), &Decide { attempt, decision, .. }) => {
                self.site.handle_message(Decide { attempt, decision, amendment: None }, effects);
            }
            (Some(Bug::NeverFinishesMember), &Inquire { attempt, .. }) if self.is_linker_of(attempt) => {}
            _ => self.site.handle_message(message.clone(), effects),
        }
    }

    /// Returns true if a message passes `gate` although its entry never commits.
    pub fn is_gate_ignored(&self, effect: &Effect) -> bool {
        match self.topology.bug {
            Some(Bug::IgnoresGates) => true,
            Some(Bug::RecoversUndurableBatch) => {
                matches!(effect, Effect::Send { message: CommitMessage::Phase1a { .. }, gate: Gate::Commit, .. })
            }
            _ => false,
        }
    }

    pub fn create_empty_site(&self) -> Site {
        Site::new(self.timeline, self.epoch, Timestamp::default(), None, None)
    }

    /// Returns the messages with which a site that knows of no attempt answers `message`.
    fn answer_without_state(&self, message: &CommitMessage) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.create_empty_site().handle_message(message.clone(), &mut effects);
        effects.retain(|effect| matches!(effect, Effect::Send { .. }));
        effects
    }
}
