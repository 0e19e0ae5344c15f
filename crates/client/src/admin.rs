//! Operator requests and deploys. They need the operator's credential, and all are safe to repeat.

mod dead_letters;
mod membership;

use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use vatline_model::{
    DeployNumber, ErrorCode, Failure, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{Application, DeployDescription, DeployReply, DirectoryRequest},
        transaction::TransactionRequest,
    },
    client::{CallKind, RequestBody, ResponseBody},
};

pub use self::membership::MemberList;
use crate::{CallOptions, Client, Error, Seed, client::check_request_size, delivery::send_to_node};

const DEPLOY_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_REQUESTS: usize = 64;

/// The node that receives an operator request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    AnyNode,
    Node(NodeId),
    Leader(TimelineId),
}

impl Client {
    /// Sends an operator request, and parses the reply that its documentation names.
    pub async fn send_admin_request<Reply: DeserializeOwned>(
        &self,
        destination: Destination,
        request: &AdminRequest,
    ) -> Result<Reply, Error> {
        let json = serde_json::to_string(request).expect("an operator request is valid JSON");
        let reply = match (destination, request) {
            (
                Destination::Leader(timeline),
                AdminRequest::Transaction(TransactionRequest::ResolveDeadLetter { .. }),
            ) => self.resolve_dead_letter(timeline, json).await?,
            _ => self.send_admin_json(destination, json).await?,
        };
        serde_json::from_str(&reply).map_err(Error::from_invalid_response)
    }

    /// Makes `nodes` reachable with [`Destination::Node`], even if the nodes that supply the topology lack them.
    pub fn add_nodes(&self, nodes: impl IntoIterator<Item = Seed>) {
        self.shared.router.apply_nodes(nodes.into_iter().map(|node| (node.id, node.address)).collect());
    }

    /// Sends each request to its node, several at a time, and returns the replies in order of node id.
    pub async fn send_admin_requests<Reply: DeserializeOwned>(
        &self,
        requests: impl IntoIterator<Item = (NodeId, AdminRequest)>,
    ) -> Vec<(NodeId, Result<Reply, Error>)> {
        let send_request =
            |(node, request)| async move { (node, self.send_admin_request(Destination::Node(node), &request).await) };
        let mut replies: Vec<_> =
            stream::iter(requests).map(send_request).buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await;
        replies.sort_by_key(|(node, _)| *node);
        replies
    }

    /// Like [`Self::send_admin_request`], with JSON text. A reply that is a value is returned as tagged JSON.
    pub async fn send_admin_json(&self, destination: Destination, json: String) -> Result<String, Error> {
        check_request_size(json.len())?;
        let (router, request) = (&self.shared.router, RequestBody::Admin(json));
        let response = match destination {
            Destination::AnyNode => send_to_node(router, None, &request, self.timeout).await?.1,
            Destination::Leader(timeline) => self.send_to_leader(timeline, &request).await?,
            Destination::Node(node) => {
                if router.get_connection(node).is_none() {
                    router.fetch_page(TimelineId::DIRECTORY).await?;
                }
                let is_absence_confirmed =
                    router.get_connection(node).is_none() && self.list_members().await?.is_confirmed;
                let connection = router.get_connection(node).ok_or_else(|| {
                    Error::Refused(if is_absence_confirmed {
                        Failure::new(ErrorCode::InvalidRequest, format!("node={node} is not a member"))
                    } else {
                        let message = format!("node={node} is unknown, and the directory (timeline=0) does not answer");
                        Failure::new(ErrorCode::TimelineUnavailable, message)
                    })
                })?;
                send_to_node(router, Some(&connection), &request, self.timeout).await?.1
            }
        };
        match response {
            ResponseBody::Admin(json) => Ok(json),
            ResponseBody::QueryResult(value) => {
                serde_json::to_string(&vatline_value::JsonStream::new(&value)).map_err(Error::from_invalid_response)
            }
            ResponseBody::Done => Ok("null".into()),
            response => Err(Error::from_response(response)),
        }
    }

    /// Installs `application` on every reachable node, and creates the root object unless it exists. An unavailable
    /// timeline, as in a cluster that has just started, is retried until the client's timeout.
    ///
    /// After [`Error::Unresolved`] the code is installed or may be, as its message says. [`Error::Aborted`] is from the
    /// creation of the root, which follows the installation.
    pub async fn deploy(&self, application: Application) -> Result<DeployReply, Error> {
        let id = getrandom::u64().expect("the operating system provides random bytes");
        let start_time = Instant::now();
        let is_retried = |error: &Error| error.is_retryable() && start_time.elapsed() < self.timeout;
        let mut may_be_sent = false;
        let reply: DeployReply = loop {
            match self.replace_latest_deploy(id, application.clone(), &mut may_be_sent).await {
                Err(error) if is_retried(&error) => sleep(DEPLOY_RETRY_DELAY).await,
                // It describes only the last copy of the request, and a rotation can retire the credential of an earlier one.
                Err(error) if error.is_retryable() || (may_be_sent && error.code() == ErrorCode::PermissionDenied) => {
                    return Err(qualify_deploy_error("the deploy may still take effect", error));
                }
                result => break result?,
            }
        };
        if let Some(error) = &reply.installation_error {
            let message = format!("version={} is stored, but {error}", reply.version);
            return Err(Error::Unresolved(Failure::new(ErrorCode::ApplicationError, message)));
        }
        loop {
            let options = CallOptions { kind: CallKind::CreateRoot, ..CallOptions::default() };
            match self.prepare_call(reply.root, "", &[], options)?.send().await {
                Ok(Some(vatline_value::Value::Token(root))) => return Ok(DeployReply { root, ..reply }),
                Ok(_) => return Ok(reply),
                Err(error) if is_retried(&error) => sleep(DEPLOY_RETRY_DELAY).await,
                Err(error @ Error::Aborted(_)) => return Err(error),
                Err(error) => {
                    let effect =
                        format!("version={} is installed, but the root object is not confirmed", reply.version);
                    return Err(qualify_deploy_error(&effect, error));
                }
            }
        }
    }

    /// Fails as [`Self::deploy`] would, or else returns the number that the deploy would get. It changes nothing.
    pub async fn check_deploy(&self, application: Application) -> Result<DeployNumber, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::CheckDeploy { application });
        self.send_admin_request(Destination::AnyNode, &request).await
    }

    async fn replace_latest_deploy(
        &self,
        id: u64,
        application: Application,
        may_be_sent: &mut bool,
    ) -> Result<DeployReply, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::DescribeDeploy);
        let latest: Option<DeployDescription> = self.send_admin_request(Destination::AnyNode, &request).await?;
        let previous = Some(latest.map_or(DeployNumber(0), |latest| latest.version));
        let request = AdminRequest::Directory(DirectoryRequest::Deploy { id, previous, application });
        *may_be_sent = true;
        self.send_admin_request(Destination::AnyNode, &request).await
    }
}

fn qualify_deploy_error(effect: &str, error: Error) -> Error {
    let cause = if let Error::Refused(failure) = &error { failure.message.clone() } else { error.to_string() };
    Error::Unresolved(Failure::new(error.code(), format!("{effect}: {cause}")))
}
