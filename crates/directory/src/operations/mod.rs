//! Operators' requests, on the node that received them. Only those that change the map need the directory's leader.

mod deploy;
mod dry_run;
mod locate;
mod migration_status;
pub(crate) mod status;
mod upgrade;

use std::time::Duration;

pub use deploy::check_application;
use deploy::{Candidate, Deployment};
use locate::Locator;
use migration_status::StatusSurvey;
use rand::Rng;
use serde::Serialize;
use vatline_model::{
    ConnectionId, DeployNumber, ErrorCode, Failure, NodeId, ObjectId, Reference, TimelineId, Timelines, Token,
    admin::{
        deploy::{DeployOptions, PendingDeploy},
        directory::{ClusterStatus, DeployDescription, DirectoryRequest, MapDescription, MemberState},
    },
    client::{Response, ResponseBody},
    migration::MIGRATION_LEASE_DURATION,
};

use crate::{
    Event,
    abandoned_deploy::AbandonedDeploy,
    closing::Closing,
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    map::get_majority,
    message::{Command, CredentialId, ExchangeId, Question, Reply},
    restore::build_catalog,
};

const MAX_RUNNING_OPERATIONS: usize = 64;
/// A node that has not answered a status survey within this time counts as unreachable.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The wait for the directory's confirmation of the map, after which the client can still try another node.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The time after which a deploy in a long step answers with its progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A JSON document, or the reason for a refusal.
type Outcome = Result<String, Failure>;

enum Operation {
    Status(ExchangeId),
    Locate(Locator),
    Deploy(Box<Deployment>),
    DeployCheck(Box<Deployment>),
    /// A command whose reply is a `Progress` or a `RequestId`.
    Command(ExchangeId),
    /// Waits until the cache is current.
    Catalog(ExchangeId, TimelineId),
    /// Likewise.
    Members(ExchangeId),
    /// A command that continues as `Status` or `MigrationStatus`. A node answers their question only when it has its effect.
    CommandWithStatus(ExchangeId, Question, fn(ExchangeId) -> Operation),
    MigrationStatus(StatusSurvey),
    /// The survey that precedes [`Command::RaiseClusterVersion`].
    UpgradeCheck(ExchangeId),
}

impl Operation {
    fn from_migration_survey(survey: ExchangeId) -> Self {
        Self::MigrationStatus(StatusSurvey::new(survey))
    }
}

struct RunningOperation {
    /// The connection and the id of the request to answer. `None` suspends a deploy until its client continues it.
    requester: Option<(ConnectionId, u64)>,
    /// When `requester` last changed.
    request_time: Duration,
    /// See [`PendingDeploy::operation_id`].
    id: Option<u64>,
    credential: Option<CredentialId>,
    operation: Operation,
}

impl RunningOperation {
    /// Answers a deploy with its progress when that is due. Returns false if its client has not continued it in time.
    fn check_lease(&mut self, context: &mut Context, exchanges: &mut Exchanges) -> bool {
        let (Operation::Deploy(deployment) | Operation::DeployCheck(deployment)) = &mut self.operation else {
            return true;
        };
        let elapsed_time = context.now - self.request_time;
        if self.requester.is_none() && elapsed_time >= MIGRATION_LEASE_DURATION {
            deployment.cancel_surveys(exchanges);
            return false;
        }
        if elapsed_time >= PROGRESS_INTERVAL
            && let Some(progress) = deployment.get_progress()
            && let Some((connection, request_id)) = self.requester.take()
        {
            self.request_time = context.now;
            let operation_id = *self.id.get_or_insert_with(|| context.rng.random());
            let pending = PendingDeploy { node: context.node_id, operation_id, progress };
            respond(context, connection, request_id, Ok(encode_json(&pending)));
        }
        true
    }
}

pub struct Operations {
    running: Vec<RunningOperation>,
    /// The nodes to ask while this node has no map.
    seeds: Vec<NodeId>,
    root_object: ObjectId,
    sign_reference: Box<dyn Fn(Reference) -> Token + Send>,
}

impl Operations {
    pub fn new(
        seeds: Vec<NodeId>,
        root_object: ObjectId,
        sign_reference: Box<dyn Fn(Reference) -> Token + Send>,
    ) -> Self {
        Self { running: Vec::new(), seeds, root_object, sign_reference }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        closing: &mut Closing,
        abandoned_deploy: &AbandonedDeploy,
        (connection, request_id): (ConnectionId, u64),
        request: DirectoryRequest,
    ) {
        let is_continuation = matches!(request, DirectoryRequest::ContinueDeploy { .. });
        if !is_continuation && self.running.len() >= MAX_RUNNING_OPERATIONS {
            let message = format!("node={} is running {MAX_RUNNING_OPERATIONS} operator requests", context.node_id);
            return respond(context, connection, request_id, Err(Failure::new(ErrorCode::Overloaded, message)));
        }
        let mut start_command = |command| Operation::Command(exchanges.start_call(context, command, CALL_TIMEOUT));
        let operation = match request {
            DirectoryRequest::MoveTimeline { timeline, replicas } => {
                start_command(Command::MoveTimeline { timeline, replicas })
            }
            DirectoryRequest::StartMove { id, timeline, replicas } => {
                start_command(Command::StartMove { id, timeline, replicas })
            }
            DirectoryRequest::CheckMove { timeline, replicas } => {
                start_command(Command::CheckMove { timeline, replicas })
            }
            DirectoryRequest::AddNode(member) => start_command(Command::AddNode(member)),
            DirectoryRequest::AnnounceNode { id, member } => start_command(Command::AnnounceNode { id, member }),
            DirectoryRequest::DrainNode { node } => start_command(Command::DrainNode(node)),
            DirectoryRequest::StartDrain { id, nodes } => start_command(Command::StartDrain { id, nodes }),
            DirectoryRequest::CancelDrain { id, nodes } => start_command(Command::CancelDrain { id, nodes }),
            DirectoryRequest::AllocateRequestId => start_command(Command::AllocateRequestId),
            DirectoryRequest::OpenCluster => {
                let call = exchanges.start_call(context, Command::OpenCluster, CALL_TIMEOUT);
                Operation::CommandWithStatus(call, Question::Status, Operation::Status)
            }
            DirectoryRequest::CloseCluster { id } => {
                return respond(context, connection, request_id, Ok(encode_json(&closing.handle_request(id))));
            }
            DirectoryRequest::FinalizeUpgrade => {
                let call = exchanges.start_call(context, Command::Synchronize, CONFIRMATION_TIMEOUT);
                Operation::CommandWithStatus(call, Question::Status, Operation::UpgradeCheck)
            }
            DirectoryRequest::Locate { timeline } => Operation::Locate(Locator::start(context, exchanges, timeline)),
            DirectoryRequest::GetStatus => {
                let nodes =
                    if context.map.timeline_count() == 0 { self.seeds.clone() } else { context.map.get_nodes() };
                Operation::Status(exchanges.start_survey(context, nodes, Question::Status, STATUS_TIMEOUT))
            }
            DirectoryRequest::Deploy { id, previous, application, options } => {
                self.start_deploy(context, exchanges, Some(id), previous, Candidate::New(application), options)
            }
            DirectoryRequest::CheckDeploy { application, options } => {
                self.start_deploy(context, exchanges, None, None, Candidate::New(application), options)
            }
            DirectoryRequest::StartLegacyBackfill { id, previous, is_confirmed, options } => {
                let candidate = Candidate::Legacy { is_confirmed };
                self.start_deploy(context, exchanges, Some(id), Some(previous), candidate, options)
            }
            DirectoryRequest::CheckLegacyBackfill { options } => {
                self.start_deploy(context, exchanges, None, None, Candidate::Legacy { is_confirmed: true }, options)
            }
            DirectoryRequest::ContinueDeploy { operation_id } => {
                return self.continue_deploy(context, exchanges, (connection, request_id), operation_id);
            }
            DirectoryRequest::GetMigrationStatus => {
                let call = exchanges.start_call(context, Command::Synchronize, CONFIRMATION_TIMEOUT);
                Operation::CommandWithStatus(call, Question::Migration, Operation::from_migration_survey)
            }
            DirectoryRequest::SetBackfillPause { id, is_paused } => {
                let call = exchanges.start_call(context, Command::SetBackfillPause { id, is_paused }, CALL_TIMEOUT);
                Operation::CommandWithStatus(call, Question::Migration, Operation::from_migration_survey)
            }
            DirectoryRequest::ReadCatalog { first_timeline, is_cached: false } => {
                Operation::Catalog(exchanges.start_call(context, Command::Synchronize, CALL_TIMEOUT), first_timeline)
            }
            DirectoryRequest::ReadCatalog { first_timeline, is_cached: true } => {
                let catalog = encode_json(&build_catalog(&context.map, first_timeline));
                return respond(context, connection, request_id, Ok(catalog));
            }
            DirectoryRequest::ListMembers => {
                let members = encode_json(&context.map.list_shard_memberships());
                return respond(context, connection, request_id, Ok(members));
            }
            DirectoryRequest::ConfirmMembers => {
                Operation::Members(exchanges.start_call(context, Command::Synchronize, CONFIRMATION_TIMEOUT))
            }
            DirectoryRequest::DescribeMap => {
                let members = context.map.members().filter(|membership| membership.state != MemberState::Removed);
                let members = members.map(|membership| membership.member.clone()).collect();
                let description = MapDescription {
                    version: context.map.version().0,
                    history: Some(context.history),
                    members,
                    abandoned_deploy: abandoned_deploy.get_number(),
                };
                return respond(context, connection, request_id, Ok(encode_json(&description)));
            }
            DirectoryRequest::FindVatWithoutMajority { nodes, timelines } => {
                let has_majority = |replicas: &[NodeId]| {
                    replicas.iter().filter(|node| nodes.contains(&node.host())).count() >= get_majority(replicas.len())
                };
                // During a move, either configuration can be the one in force.
                let found = context.map.live_assignments().find(|(timeline, assignment)| {
                    *timeline != TimelineId::DIRECTORY
                        && timelines.as_ref().is_none_or(|listed| listed.contains(timeline))
                        && !(has_majority(assignment.replicas()) && has_majority(assignment.goal()))
                });
                let timeline = found.map(|(timeline, _)| timeline);
                // A node without a map cannot exclude any vat.
                let result = if context.map.timeline_count() == 0 {
                    Err(Failure::new(ErrorCode::TimelineUnavailable, "the node has no map of the cluster yet"))
                } else {
                    Ok(encode_json(&timeline))
                };
                return respond(context, connection, request_id, result);
            }
            DirectoryRequest::DescribeDeploy => {
                let description = context.map.deploy().map(|deploy| DeployDescription {
                    version: deploy.number,
                    root: deploy.root,
                    classes: deploy.application.classes.clone(),
                    migration_state: context.get_migration_state(),
                });
                return respond(context, connection, request_id, Ok(encode_json(&description)));
            }
        };
        let (requester, credential) = (Some((connection, request_id)), exchanges.credential);
        self.running.push(RunningOperation { requester, request_time: context.now, id: None, credential, operation });
    }

    /// Only checks the deploy if `nonce` is `None`.
    fn start_deploy(
        &self,
        context: &Context,
        exchanges: &mut Exchanges,
        nonce: Option<u64>,
        previous: Option<DeployNumber>,
        candidate: Candidate,
        options: DeployOptions,
    ) -> Operation {
        let deployment = Deployment::start(context, exchanges, nonce, previous, candidate, options, self.root_object);
        if nonce.is_some() { Operation::Deploy(deployment.into()) } else { Operation::DeployCheck(deployment.into()) }
    }

    fn continue_deploy(
        &mut self,
        context: &mut Context,
        exchanges: &Exchanges,
        requester: (ConnectionId, u64),
        id: u64,
    ) {
        let is_continued = |running: &&mut RunningOperation| {
            running.id == Some(id)
                && (running.requester.is_some() || context.now < running.request_time + MIGRATION_LEASE_DURATION)
        };
        if let Some(running) = self.running.iter_mut().find(is_continued) {
            (running.requester, running.request_time) = (Some(requester), context.now);
            running.credential = exchanges.credential;
        } else {
            let message = format!("node={} has no deploy with operation_id={id}; repeat the deploy", context.node_id);
            respond(context, requester.0, requester.1, Err(Failure::new(ErrorCode::Overloaded, message)));
        }
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, timelines: &impl Timelines) {
        self.running.retain_mut(|running| {
            let Some((connection, request_id)) = running.requester else {
                return running.check_lease(context, exchanges);
            };
            exchanges.credential = running.credential;
            let outcome = match &mut running.operation {
                Operation::Status(id) => exchanges.take_answers(context, timelines, *id).map(|answers| {
                    let mut status = status::build_status(&context.map, &self.seeds, answers);
                    // A rollback can undo the finalization in the map, but not on a disk that has stored it.
                    status.cluster_version = status.cluster_version.max(context.active_version);
                    Ok(encode_json(&ClusterStatus { migration_state: context.get_migration_state(), ..status }))
                }),
                Operation::CommandWithStatus(id, question, create_operation) => {
                    match exchanges.take_reply(context, *id) {
                        Some(Ok(_)) => {
                            let nodes = context.map.get_nodes();
                            let survey = exchanges.start_survey(context, nodes, question.clone(), STATUS_TIMEOUT);
                            running.operation = create_operation(survey);
                            None
                        }
                        Some(Err(failure)) => Some(Err(failure)),
                        None => None,
                    }
                }
                Operation::UpgradeCheck(id) => exchanges.take_answers(context, timelines, *id).and_then(|answers| {
                    match upgrade::choose_version(&status::build_status(&context.map, &self.seeds, answers)) {
                        Ok(version) => {
                            let call =
                                exchanges.start_call(context, Command::RaiseClusterVersion(version), CALL_TIMEOUT);
                            running.operation = Operation::CommandWithStatus(call, Question::Status, Operation::Status);
                            None
                        }
                        Err(failure) => Some(Err(failure)),
                    }
                }),
                Operation::MigrationStatus(survey) => {
                    survey.poll_status(context, exchanges, timelines).map(|status| Ok(encode_json(&status)))
                }
                Operation::Locate(locator) => locator.poll(context, exchanges, timelines).map(encode_result),
                Operation::Deploy(deployment) => {
                    deployment.poll(context, exchanges, timelines, &self.sign_reference).map(encode_result)
                }
                Operation::DeployCheck(deployment) => {
                    deployment.poll_check(context, exchanges, timelines).map(encode_result)
                }
                Operation::Catalog(id, first_timeline) => exchanges
                    .take_reply(context, *id)
                    .map(|result| encode_result(result.map(|_| build_catalog(&context.map, *first_timeline)))),
                Operation::Members(id) => exchanges
                    .take_reply(context, *id)
                    .map(|result| encode_result(result.map(|_| context.map.list_shard_memberships()))),
                Operation::Command(id) => exchanges.take_reply(context, *id).map(|result| match result? {
                    Reply::Progress(progress) => Ok(encode_json(&progress)),
                    Reply::RequestId(id) => Ok(encode_json(&id)),
                    reply => refuse_request(format!("the directory sent an unexpected reply={reply:?}")),
                }),
            };
            exchanges.credential = None;
            outcome.map(|outcome| respond(context, connection, request_id, outcome)).is_none()
                && running.check_lease(context, exchanges)
        });
    }
}

pub fn refuse_request<T>(message: String) -> Result<T, Failure> {
    Err(Failure::new(ErrorCode::InvalidRequest, message))
}

fn encode_json(document: &impl Serialize) -> String {
    serde_json::to_string(document).expect("a reply is serializable")
}

fn encode_result(result: Result<impl Serialize, Failure>) -> Outcome {
    result.map(|document| encode_json(&document))
}

fn respond(context: &mut Context, connection: ConnectionId, request_id: u64, outcome: Outcome) {
    let body = outcome.map_or_else(ResponseBody::Refused, ResponseBody::Admin);
    context.events.push_back(Event::Respond { connection, response: Response { request_id, body } });
}
