//! Operators' requests, on the node that received them. Only those that change the map need the directory's leader.

mod deploy;
mod locate;
pub(crate) mod status;

use std::time::Duration;

use deploy::Deployment;
pub use deploy::check_application;
use locate::Locator;
use serde::Serialize;
use vatline_model::{
    ConnectionId, ErrorCode, Failure, NodeId, ObjectId, Reference, TimelineId, Timelines, Token,
    admin::directory::{DeployDescription, DirectoryRequest, MapDescription, MemberState},
    client::{Response, ResponseBody},
};

use crate::{
    Event,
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
}

pub struct Operations {
    running: Vec<(ConnectionId, u64, Option<CredentialId>, Operation)>,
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
        (connection, request_id): (ConnectionId, u64),
        request: DirectoryRequest,
    ) {
        if self.running.len() >= MAX_RUNNING_OPERATIONS {
            let message = format!("node={} is running {MAX_RUNNING_OPERATIONS} operator requests", context.node_id);
            return respond(context, connection, request_id, Err(Failure::new(ErrorCode::Overloaded, message)));
        }
        let mut start_command = |command| Operation::Command(exchanges.start_call(context, command, CALL_TIMEOUT));
        let operation =
            match request {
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
                DirectoryRequest::StartDrain { id, node } => start_command(Command::StartDrain { id, node }),
                DirectoryRequest::AllocateRequestId => start_command(Command::AllocateRequestId),
                DirectoryRequest::Locate { timeline } => {
                    Operation::Locate(Locator::start(context, exchanges, timeline))
                }
                DirectoryRequest::GetStatus => {
                    let nodes =
                        if context.map.timeline_count() == 0 { self.seeds.clone() } else { context.map.get_nodes() };
                    Operation::Status(exchanges.start_survey(context, nodes, Question::Status, STATUS_TIMEOUT))
                }
                DirectoryRequest::Deploy { id, previous, application } => Operation::Deploy(Box::new(
                    Deployment::start(context, exchanges, Some(id), previous, application, self.root_object),
                )),
                DirectoryRequest::CheckDeploy { application } => Operation::DeployCheck(Box::new(Deployment::start(
                    context,
                    exchanges,
                    None,
                    None,
                    application,
                    self.root_object,
                ))),
                DirectoryRequest::ReadCatalog { first_timeline, is_cached: false } => Operation::Catalog(
                    exchanges.start_call(context, Command::Synchronize, CALL_TIMEOUT),
                    first_timeline,
                ),
                DirectoryRequest::ReadCatalog { first_timeline, is_cached: true } => {
                    let catalog = encode_json(&build_catalog(&context.map, first_timeline));
                    return respond(context, connection, request_id, Ok(catalog));
                }
                DirectoryRequest::ListMembers => {
                    let members = encode_json(&context.map.members().collect::<Vec<_>>());
                    return respond(context, connection, request_id, Ok(members));
                }
                DirectoryRequest::ConfirmMembers => {
                    Operation::Members(exchanges.start_call(context, Command::Synchronize, CONFIRMATION_TIMEOUT))
                }
                DirectoryRequest::DescribeMap => {
                    let members = context.map.members().filter(|membership| membership.state != MemberState::Removed);
                    let members = members.map(|membership| membership.member.clone()).collect();
                    let description = MapDescription { version: context.map.version().0, members };
                    return respond(context, connection, request_id, Ok(encode_json(&description)));
                }
                DirectoryRequest::FindVatWithoutMajority { nodes, timelines } => {
                    let has_majority = |replicas: &[NodeId]| {
                        replicas.iter().filter(|node| nodes.contains(node)).count() >= get_majority(replicas.len())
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
                    });
                    return respond(context, connection, request_id, Ok(encode_json(&description)));
                }
            };
        self.running.push((connection, request_id, exchanges.credential, operation));
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, timelines: &impl Timelines) {
        self.running.retain_mut(|(connection, request_id, credential, operation)| {
            exchanges.credential = *credential;
            let outcome = match operation {
                Operation::Status(id) => exchanges
                    .take_answers(context, timelines, *id)
                    .map(|answers| Ok(encode_json(&status::build_status(&context.map, &self.seeds, answers)))),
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
                    .map(|result| encode_result(result.map(|_| context.map.members().collect::<Vec<_>>()))),
                Operation::Command(id) => exchanges.take_reply(context, *id).map(|result| match result? {
                    Reply::Progress(progress) => Ok(encode_json(&progress)),
                    Reply::RequestId(id) => Ok(encode_json(&id)),
                    reply => refuse_request(format!("the directory sent an unexpected reply={reply:?}")),
                }),
            };
            exchanges.credential = None;
            outcome.map(|outcome| respond(context, *connection, *request_id, outcome)).is_none()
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
