//! The commands that `api.js` sends on behalf of one test.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{anyhow, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use rand::Rng;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};
use vatline_model::{
    ErrorCode, Failure, NodeId, SessionId, TimelineId, Token, TransactionId,
    admin::{
        AdminRequest,
        deploy::{DeployOptions, DeployResponse, PendingDeploy},
        directory::{Application, ClusterStatus, DeployReply, DirectoryRequest, Location},
        transaction::{DeadLetter, NodeDeadLetters, TransactionRequest},
    },
    client::{Call, CallKind, RequestBody, ResponseBody, ResultDigest},
};
use vatline_value::{Value, parse_token};

use crate::{
    LoadApplication,
    cluster::{Cluster, Output},
    requests::{RequestId, Requests},
};

/// `Date.now()` at the start of a test: 2030-01-01T00:00:00Z.
pub const START_TIME: Duration = Duration::from_secs(1_893_456_000);
/// The virtual time for which a command waits for the cluster. It exceeds the interval at which nodes check timers.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The virtual time for which the watches of a test that has returned wait for a further value.
const LAST_WATCH_DELAY: Duration = Duration::from_secs(2);
/// The calls in progress run for up to this long before a crash, which thus hits varying steps of their commits.
const MAX_CRASH_DELAY_MS: u64 = 16;

/// `arguments` are encoded, and then in base64.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum Command {
    Invoke { token: String, method: String, arguments: String, is_query: bool },
    Watch { token: String, method: String, arguments: String, known_digest: Option<ResultDigest> },
    AdvanceTime { duration_ms: u64 },
    DrainMessages,
    ListDeadLetters,
    Locate { token: String },
    CrashNode { node_id: NodeId },
    RestartNode { node_id: NodeId },
    Deploy { entry_path: PathBuf, accepted_changes: Vec<String> },
    Print { text: String },
}

/// Identifies the promise that waits for a command.
pub(crate) type CommandId = u32;

pub(crate) struct Session<'a, 'b> {
    requests: Requests,
    output: Output,
    test_directory: &'a Path,
    load_application: &'a mut LoadApplication<'b>,
    /// The calls and queries in progress.
    invocations: BTreeMap<RequestId, CommandId>,
    /// The watches that wait for a change. A test can end before they do.
    watches: BTreeMap<RequestId, CommandId>,
    next_numbers: BTreeMap<TimelineId, u64>,
    has_listed_dead_letters: bool,
    deploy_count: u64,
}

impl<'a, 'b> Session<'a, 'b> {
    pub fn new(
        cluster: Cluster,
        output: Output,
        test_directory: &'a Path,
        load_application: &'a mut LoadApplication<'b>,
    ) -> Self {
        Self {
            requests: Requests::new(cluster),
            output,
            test_directory,
            load_application,
            invocations: BTreeMap::new(),
            watches: BTreeMap::new(),
            next_numbers: BTreeMap::new(),
            has_listed_dead_letters: false,
            deploy_count: 0,
        }
    }

    /// Deploys the application at `entry_path`, and returns its root.
    pub fn deploy_application(&mut self, entry_path: &Path, accepted_changes: Vec<String>) -> anyhow::Result<Token> {
        let application: Application = (self.load_application)(entry_path)?;
        // Each deploy needs a new id, also after a refusal.
        self.deploy_count += 1;
        let (id, options) = (self.deploy_count, DeployOptions { accepted_changes, ..DeployOptions::default() });
        let mut response = self.ask_directory(DirectoryRequest::Deploy { id, previous: None, application, options })?;
        let DeployReply { root, installation_error, .. } = loop {
            let PendingDeploy { node, operation_id, .. } = match response {
                DeployResponse::Pending(pending) => pending,
                DeployResponse::Done(reply) => break reply,
            };
            let request = AdminRequest::Directory(DirectoryRequest::ContinueDeploy { operation_id });
            response = self.ask_node(Some(node), &request)?;
        };
        if let Some(error) = installation_error {
            anyhow::bail!("the deploy is stored, but {error}");
        }
        let call = self.create_call(CallKind::CreateRoot, root, String::new(), Value::Array(Vec::new()).encode()?);
        convert_response(self.requests.perform_request(None, call)?)?;
        Ok(root)
    }

    /// Returns the command's result, or `None` if [`Self::wait_for_invocations`] returns it later.
    pub fn execute_command(&mut self, id: CommandId, command: Command) -> anyhow::Result<Option<Json>> {
        match command {
            Command::Invoke { token, method, arguments, is_query } => {
                let (target, arguments) = (parse_token(&token)?, BASE64_STANDARD.decode(arguments)?.into());
                let body = if is_query {
                    RequestBody::Query { target, method, arguments, timeout_ms: 10_000 }
                } else {
                    self.create_call(CallKind::Retained, target, method, arguments)
                };
                self.invocations.insert(self.requests.start_request(None, body), id);
                return Ok(None);
            }
            Command::Watch { token, method, arguments, known_digest } => {
                let (target, arguments) = (parse_token(&token)?, BASE64_STANDARD.decode(arguments)?.into());
                let body = RequestBody::Watch { target, method, arguments, timeout_ms: 10_000, known_digest };
                self.watches.insert(self.requests.start_request(None, body), id);
                return Ok(None);
            }
            Command::AdvanceTime { duration_ms } => self.advance_time(Duration::from_millis(duration_ms))?,
            Command::DrainMessages => self.drain_messages()?,
            Command::ListDeadLetters => {
                self.has_listed_dead_letters = true;
                return Ok(Some(self.list_dead_letters()?.iter().map(vatline_value::describe_dead_letter).collect()));
            }
            Command::Locate { token } => {
                let timeline = parse_token(&token)?.reference.timeline;
                let Location { replicas, leader, .. } = self.wait_until("the vat has no leader", |session| {
                    let location: Location = session.ask_directory(DirectoryRequest::Locate { timeline })?;
                    let running_nodes = session.requests.cluster.list_running_nodes();
                    Ok(location.leader.is_some_and(|leader| running_nodes.contains(&leader)).then_some(location))
                })?;
                return Ok(Some(json!({"timeline": timeline, "replicas": replicas, "leader": leader})));
            }
            Command::CrashNode { node_id } => {
                let delay = Duration::from_millis(self.requests.cluster.rng.random_range(0..=MAX_CRASH_DELAY_MS));
                self.requests.run_for(delay)?;
                self.requests.crash_node(node_id)?;
            }
            Command::RestartNode { node_id } => self.requests.cluster.start_node(node_id)?,
            Command::Deploy { entry_path, accepted_changes } => {
                self.deploy_application(&self.test_directory.join(entry_path), accepted_changes)?;
            }
            Command::Print { text } => self.output.borrow_mut().push(text),
        }
        Ok(Some(Json::Null))
    }

    /// Runs the cluster until a call, a query or a watch has an answer. Returns nothing if none is in progress.
    pub fn wait_for_invocations(&mut self) -> anyhow::Result<Vec<(CommandId, anyhow::Result<Json>)>> {
        while !(self.invocations.is_empty() && self.watches.is_empty()) && self.requests.responses.is_empty() {
            self.requests.step(Duration::MAX)?;
        }
        Ok(self.take_results())
    }

    /// Returns the values that the watches of a test that has returned still have, so that the assertions on them run.
    pub fn wait_for_last_watch_results(&mut self) -> anyhow::Result<Vec<(CommandId, anyhow::Result<Json>)>> {
        if self.watches.is_empty() || !self.invocations.is_empty() {
            return Ok(Vec::new());
        }
        self.requests.run_for(LAST_WATCH_DELAY)?;
        // A watch without a further change ends with a timeout.
        Ok(self.take_results().into_iter().filter(|(_, result)| result.is_ok()).collect())
    }

    fn take_results(&mut self) -> Vec<(CommandId, anyhow::Result<Json>)> {
        let responses = std::mem::take(&mut self.requests.responses).into_iter();
        responses
            .filter_map(|(id, response)| {
                Some((self.invocations.remove(&id).or(self.watches.remove(&id))?, convert_response(response)))
            })
            .collect()
    }

    /// Fails if the test has ignored a failure: a call that it did not await, or a message whose handler threw.
    pub fn check_ignored_failures(&mut self) -> anyhow::Result<()> {
        ensure!(self.invocations.is_empty(), "the test returned with {} call(s) in progress", self.invocations.len());
        // After a crash, the messages of a test's last calls may be undeliverable.
        if self.has_listed_dead_letters || self.requests.cluster.has_crashed_node() {
            return Ok(());
        }
        self.drain_messages()?;
        let Some(DeadLetter { method, failure, .. }) = self.list_dead_letters()?.into_iter().next() else {
            return Ok(());
        };
        bail!(
            "the handler of the message `{method}` failed with {failure}\n{}",
            failure.stack.as_deref().unwrap_or_default()
        )
    }

    fn create_call(&mut self, kind: CallKind, target: Token, method: String, arguments: bytes::Bytes) -> RequestBody {
        let next_number = self.next_numbers.entry(target.reference.timeline).or_default();
        let id = TransactionId::Numbered { session: SessionId([1; 16]), number: *next_number };
        *next_number += 1;
        RequestBody::Call(Call { kind, id, target, method, arguments, acknowledged: Vec::new() })
    }

    /// Sets the wall clock to the due time of each timer in turn, so that its handler sees that time.
    fn advance_time(&mut self, duration: Duration) -> anyhow::Result<()> {
        let end_time = self.requests.cluster.now.wall + duration;
        self.drain_messages()?;
        while let Some(due_time) = self.find_next_timer().filter(|due_time| *due_time <= end_time) {
            let wall = &mut self.requests.cluster.now.wall;
            *wall = due_time.max(*wall);
            self.wait_until("a timer has not fired", |session| {
                Ok(session.find_next_timer().is_none_or(|next_time| next_time > due_time).then_some(()))
            })?;
            self.drain_messages()?;
        }
        self.requests.cluster.now.wall = end_time;
        Ok(())
    }

    fn find_next_timer(&self) -> Option<Duration> {
        let due_times = self.requests.cluster.list_reports().filter_map(|report| report.transactions.next_timer_due_ms);
        due_times.min().map(Duration::from_millis)
    }

    fn drain_messages(&mut self) -> anyhow::Result<()> {
        self.wait_until("messages are undelivered, because a vat is unavailable or handlers keep sending", |session| {
            let is_idle = |session: &Self| {
                session.requests.cluster.list_reports().map(|report| report.transactions).all(|report| {
                    report.undelivered_message_count + report.prepared_count + report.running_transaction_count == 0
                })
            };
            if !is_idle(session) {
                return Ok(None);
            }
            // Only a leader reports the messages and timers of its timeline.
            let status: ClusterStatus = session.ask_directory(DirectoryRequest::GetStatus)?;
            let is_electing = status.leaderless_timeline_count as usize > status.unavailable_timelines.len();
            Ok((!is_electing && is_idle(session)).then_some(()))
        })
    }

    fn list_dead_letters(&mut self) -> anyhow::Result<Vec<DeadLetter>> {
        let (mut letters, mut covered_vats) = (Vec::new(), BTreeSet::new());
        // A vat that changes its leader during a round is in no answer, or in two.
        self.wait_until("a vat has no leader that could list its dead letters", |session| {
            let mut vats = BTreeSet::new();
            for node in session.requests.cluster.list_running_nodes() {
                vats.extend(session.list_vats(node)?);
                let part = session.list_node_dead_letters(node)?;
                let added_vats = &part.timelines - &covered_vats;
                letters.extend(part.letters.into_iter().filter(|letter| added_vats.contains(&letter.timeline)));
                covered_vats.extend(added_vats);
            }
            Ok((!vats.is_empty() && vats.is_subset(&covered_vats)).then_some(()))
        })?;
        letters.sort_by_key(|letter| letter.wall_time_ms);
        Ok(letters)
    }

    /// The result has the timelines that every page has covered.
    fn list_node_dead_letters(&mut self, node: NodeId) -> anyhow::Result<NodeDeadLetters> {
        let mut read_page = |after_id| {
            let request = TransactionRequest::ListNodeDeadLetters { limit: 1000, after_id };
            self.ask_node::<NodeDeadLetters>(Some(node), &AdminRequest::Transaction(request))
        };
        let (mut result, mut previous_count) = (read_page(None)?, 0);
        while let Some(last_letter) = result.letters[previous_count..].last() {
            let page = read_page(Some(last_letter.id.clone()))?;
            previous_count = result.letters.len();
            result.letters.extend(page.letters);
            result.timelines.retain(|timeline| page.timelines.contains(timeline));
        }
        Ok(result)
    }

    /// Returns the vats in the cluster map of `node`.
    fn list_vats(&mut self, node: NodeId) -> anyhow::Result<Vec<TimelineId>> {
        let mut replicas = Vec::new();
        loop {
            let request =
                RequestBody::Topology { first_timeline: TimelineId(replicas.len() as u32), timeline_count: u32::MAX };
            match self.requests.perform_request(Some(node), request)? {
                ResponseBody::Topology(topology) if topology.replicas.is_empty() => break,
                ResponseBody::Topology(topology) => replicas.extend(topology.replicas),
                response => bail!("node={node} has not listed its vats: response={response:?}"),
            }
        }
        let timelines = (0..).map(TimelineId).zip(replicas).skip(1);
        Ok(timelines.filter(|(_, nodes)| !nodes.is_empty()).map(|(timeline, _)| timeline).collect())
    }

    fn wait_until<Output>(
        &mut self,
        timeout_cause: &str,
        mut poll: impl FnMut(&mut Self) -> anyhow::Result<Option<Output>>,
    ) -> anyhow::Result<Output> {
        let deadline = self.requests.cluster.now.monotonic + WAIT_TIMEOUT;
        loop {
            if let Some(output) = poll(self)? {
                return Ok(output);
            }
            ensure!(
                self.requests.cluster.now.monotonic < deadline,
                "after {WAIT_TIMEOUT:?} of virtual time, {timeout_cause}"
            );
            self.requests.run_for(POLL_INTERVAL)?;
        }
    }

    fn ask_directory<Reply: DeserializeOwned>(&mut self, request: DirectoryRequest) -> anyhow::Result<Reply> {
        self.ask_node(None, &AdminRequest::Directory(request))
    }

    fn ask_node<Reply: DeserializeOwned>(
        &mut self,
        node: Option<NodeId>,
        request: &AdminRequest,
    ) -> anyhow::Result<Reply> {
        let body = RequestBody::Admin(serde_json::to_string(request)?);
        Ok(serde_json::from_value(convert_response(self.requests.perform_request(node, body)?)?)?)
    }
}

/// Returns the result as JSON. The error is a [`Failure`] if the request was aborted or refused.
fn convert_response(response: ResponseBody) -> anyhow::Result<Json> {
    match response {
        ResponseBody::Committed { result: Some(result), .. } | ResponseBody::QueryResult(result) => {
            Ok(Value::decode(&result)?.to_json())
        }
        ResponseBody::Committed { result: None, .. } => Ok(Value::Undefined.to_json()),
        ResponseBody::WatchResult { digest, result } => Ok(json!([digest, Value::decode(&result)?.to_json()])),
        ResponseBody::Admin(json) => Ok(serde_json::from_str(&json)?),
        ResponseBody::Aborted { failure, .. } | ResponseBody::Refused(failure) => Err(failure.into()),
        _ => Err(anyhow!(Failure::new(ErrorCode::InvalidRequest, "the response does not match the request"))),
    }
}
