//! The asking side of requests: calls to the directory's leader, and surveys of many nodes.
//!
//! Both are repeated until they are answered or time out. A result is handed over only when this node's map is as new
//! as that of the nodes that answered, so that the caller can interpret it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::Rng;
use vatline_model::{ErrorCode, Failure, LeaderStatus, NodeId, TimelineId, Timelines, admin::directory::MemberState};

use crate::{
    context::Context,
    map::Version,
    message::{Answer, Body, Command, CredentialId, ExchangeId, Question, Reply},
};

pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// Many silent nodes suggest overload, which repeated questions would make worse.
const RESEND_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// A survey waits this long even for nodes that are suspected.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(500);

struct Call {
    command: Command,
    credential: Option<CredentialId>,
    deadline: Duration,
    next_send: Duration,
    send_count: u32,
    /// The recipient of the last copy, until it redirects the call.
    silent_recipient: Option<NodeId>,
    reply: Option<(Version, Result<Reply, Failure>)>,
}

struct Survey {
    question: Question,
    start: Duration,
    deadline: Duration,
    next_send: Duration,
    /// The version of this node's map at the start, which every answer reflects.
    asked_version: Version,
    newest_version: Version,
    silent_nodes: BTreeSet<NodeId>,
    suspects: BTreeSet<NodeId>,
    answers: Answers,
}

pub type Answers = BTreeMap<NodeId, Answer>;

pub struct Exchanges {
    /// That of the operator request which is running now. Each call that starts meanwhile carries it.
    pub credential: Option<CredentialId>,
    next_id: u64,
    /// The node that last answered as the directory's leader, or was named as such.
    leader_hint: Option<NodeId>,
    calls: BTreeMap<ExchangeId, Call>,
    surveys: BTreeMap<ExchangeId, Survey>,
}

impl Exchanges {
    pub fn new(context: &mut Context) -> Self {
        let next_id = context.rng.random::<u64>() >> 1;
        Self { credential: None, next_id, leader_hint: None, calls: BTreeMap::new(), surveys: BTreeMap::new() }
    }

    fn allocate_id(&mut self) -> ExchangeId {
        self.next_id += 1;
        ExchangeId(self.next_id)
    }

    /// The caller must poll [`Self::take_reply`] until it has the result.
    pub fn start_call(&mut self, context: &Context, command: Command, timeout: Duration) -> ExchangeId {
        let id = self.allocate_id();
        let call = Call {
            command,
            credential: self.credential,
            deadline: context.now + timeout,
            next_send: context.now,
            send_count: 0,
            silent_recipient: None,
            reply: None,
        };
        self.calls.insert(id, call);
        id
    }

    /// The caller must poll [`Self::take_answers`] until it has the result, or call [`Self::cancel_survey`].
    pub fn start_survey(
        &mut self,
        context: &Context,
        nodes: impl IntoIterator<Item = NodeId>,
        question: Question,
        timeout: Duration,
    ) -> ExchangeId {
        let id = self.allocate_id();
        let survey = Survey {
            question,
            start: context.now,
            deadline: context.now + timeout,
            next_send: context.now,
            asked_version: context.map.version(),
            newest_version: context.map.version(),
            silent_nodes: nodes.into_iter().collect(),
            suspects: BTreeSet::new(),
            answers: Answers::new(),
        };
        self.surveys.insert(id, survey);
        id
    }

    pub fn handle_reply(&mut self, sender: NodeId, id: ExchangeId, version: Version, result: Result<Reply, Failure>) {
        if let Some(call) = self.calls.get_mut(&id) {
            self.leader_hint = Some(sender);
            call.reply.get_or_insert((version, result));
        }
    }

    /// Handles the news that `leader` leads the directory, by sending it the unanswered calls.
    pub fn handle_leader(&mut self, context: &Context, leader: NodeId) {
        self.leader_hint = Some(leader);
        self.calls.values_mut().filter(|call| call.reply.is_none()).for_each(|call| call.next_send = context.now);
    }

    pub fn handle_not_leader(&mut self, context: &Context, id: ExchangeId, leader: Option<NodeId>) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        (self.leader_hint, call.silent_recipient) = (leader, None);
        // Only the first redirects are followed at once, because two stale replicas can name each other.
        if leader.is_some() && call.send_count < 3 {
            call.next_send = context.now;
        }
    }

    pub fn handle_answer(
        &mut self,
        sender: NodeId,
        id: ExchangeId,
        version: Version,
        suspects: Vec<NodeId>,
        answer: Answer,
    ) {
        if let Some(survey) = self.surveys.get_mut(&id)
            && survey.silent_nodes.remove(&sender)
        {
            survey.newest_version = survey.newest_version.max(version);
            survey.suspects.extend(suspects);
            survey.answers.insert(sender, answer);
        }
    }

    /// Returns the result of a call that has ended. After `timeline_unavailable` the command may still take effect.
    pub fn take_reply(&mut self, context: &Context, id: ExchangeId) -> Option<Result<Reply, Failure>> {
        let call = &self.calls[&id];
        if call.reply.as_ref().is_some_and(|(version, _)| *version <= context.map.version()) {
            return self.calls.remove(&id)?.reply.map(|(_, result)| result);
        }
        if context.now < call.deadline {
            return None;
        }
        self.calls.remove(&id);
        let hosts: Vec<u32> = context.map.get_hosts(TimelineId::DIRECTORY).iter().map(|node| node.0).collect();
        let message = format!("the directory (timeline=0, nodes={hosts:?}) did not answer node={}", context.node_id);
        Some(Err(Failure::new(ErrorCode::TimelineUnavailable, message)))
    }

    /// Like [`Self::take_reply`] for the call in `slot`, if there is one. It empties the slot when the call has ended.
    pub fn poll_call(&mut self, context: &Context, slot: &mut Option<ExchangeId>) -> Option<Result<Reply, Failure>> {
        self.take_reply(context, (*slot)?).inspect(|_| *slot = None)
    }

    /// Returns the answers of a survey that has ended: all nodes have answered, the others have failed, or it is late.
    pub fn take_answers(&mut self, context: &Context, timelines: &impl Timelines, id: ExchangeId) -> Option<Answers> {
        let survey = &self.surveys[&id];
        let has_failed = |node: &NodeId| {
            survey.suspects.contains(node)
                || timelines.get_failure_detector().is_suspected(*node)
                || context.map.get_state(*node) == Some(MemberState::Dead)
        };
        let is_complete = survey.silent_nodes.is_empty()
            || context.now >= survey.start + SUSPECT_TIMEOUT && survey.silent_nodes.iter().all(has_failed);
        let has_ended = is_complete && survey.newest_version <= context.map.version() || context.now >= survey.deadline;
        has_ended.then(|| self.cancel_survey(id))
    }

    /// Returns the answers so far, if this node's map is as new as theirs.
    pub fn peek_answers(&self, context: &Context, id: ExchangeId) -> Option<&Answers> {
        let survey = &self.surveys[&id];
        (survey.newest_version <= context.map.version()).then_some(&survey.answers)
    }

    pub fn cancel_survey(&mut self, id: ExchangeId) -> Answers {
        self.surveys.remove(&id).map(|survey| survey.answers).unwrap_or_default()
    }

    /// Sends what is due. It runs after the parts that start exchanges.
    pub fn send_requests(&mut self, context: &mut Context, timelines: &impl Timelines) {
        // An expired exchange waits for its owner to poll it. Its deadline must not keep waking the node meanwhile.
        let now = context.now;
        for (&id, call) in self.calls.iter_mut().filter(|(_, call)| now < call.deadline) {
            if context.poll_timer(&mut call.next_send, RESEND_INTERVAL * call.send_count.clamp(1, 5)) {
                call.send_count += 1;
                // A silent leader is replaced by another replica.
                self.leader_hint.take_if(|hint| call.silent_recipient == Some(*hint));
                call.silent_recipient = choose_recipient(context, timelines, self.leader_hint);
                if let Some(recipient) = call.silent_recipient {
                    let version = context.map.version();
                    context.send(
                        recipient,
                        Body::Command { id, version, command: call.command.clone(), credential: call.credential },
                    );
                }
            }
            context.wake_at(call.next_send.min(call.deadline));
        }
        for (&id, survey) in self.surveys.iter_mut().filter(|(_, survey)| now < survey.deadline) {
            let interval = RESEND_INTERVAL + RESEND_INTERVAL_PER_NODE * survey.silent_nodes.len() as u32;
            if context.poll_timer(&mut survey.next_send, interval) {
                let version = survey.asked_version;
                for &node in &survey.silent_nodes {
                    context.send(node, Body::Question { id, version, question: survey.question.clone() });
                }
            }
            context.wake_at(survey.next_send.min(survey.deadline));
        }
    }
}

/// Answers a command on a node that does not lead the directory.
pub fn redirect_command(context: &mut Context, timelines: &impl Timelines, sender: NodeId, id: ExchangeId) {
    let leader = match timelines.get_leader_status(TimelineId::DIRECTORY) {
        LeaderStatus::Known(leader) if leader != context.node_id => Some(leader),
        _ => None,
    };
    context.send(sender, Body::NotLeader { id, leader });
}

fn choose_recipient(context: &mut Context, timelines: &impl Timelines, hint: Option<NodeId>) -> Option<NodeId> {
    if let LeaderStatus::Known(leader) = timelines.get_leader_status(TimelineId::DIRECTORY) {
        return Some(leader);
    }
    let hosts = context.map.get_hosts(TimelineId::DIRECTORY);
    let first_index = context.rng.random_range(0..hosts.len().max(1));
    let rotated = hosts[first_index..].iter().chain(&hosts[..first_index]).copied();
    // A suspected node can be the leader, if only its link to this node is cut.
    hint.or_else(|| {
        rotated.min_by_key(|&node| node == context.node_id || timelines.get_failure_detector().is_suspected(node))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::SmallRng};
    use vatline_model::Now;
    use vatline_replication::{Config, Replicator};
    use vatline_storage::{LogOptions, LogSequence, MemoryStore, SimulatedDisk, open_log};

    use super::*;

    #[test]
    fn expired_exchange_that_is_not_polled_does_not_wake_the_node() {
        let (node_id, now) = (NodeId(1), Now { monotonic: Duration::ZERO, wall: Duration::ZERO });
        let log = open_log(SimulatedDisk::new(1).share(), LogOptions::for_simulation(1), LogSequence::default().next())
            .unwrap();
        let store = Arc::new(MemoryStore::new());
        let replicator = Replicator::open(now, Config::new(node_id, 1), store, &log.get_handle()).unwrap();
        let mut context = Context {
            clock: Default::default(),
            node_id,
            settings: Default::default(),
            active_version: vatline_model::ClusterVersion::FIRST,
            now: Duration::ZERO,
            map: Default::default(),
            history: Default::default(),
            led_timelines: Default::default(),
            dry_run_expiry_time: Duration::ZERO,
            answer_times: Default::default(),
            rng: SmallRng::seed_from_u64(1),
            messages: Default::default(),
            events: Default::default(),
            next_tick: Duration::MAX,
        };
        let mut exchanges = Exchanges::new(&mut context);
        exchanges.start_call(&context, Command::Synchronize, CALL_TIMEOUT);
        exchanges.start_survey(&context, [NodeId(2)], Question::Status, CALL_TIMEOUT);
        for (now, expected_tick) in [(Duration::ZERO, RESEND_INTERVAL), (CALL_TIMEOUT, Duration::MAX)] {
            (context.now, context.next_tick) = (now, Duration::MAX);
            exchanges.send_requests(&mut context, &replicator);
            assert_eq!(context.next_tick, expected_tick);
        }
    }
}
