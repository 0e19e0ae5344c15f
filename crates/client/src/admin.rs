//! Operator requests and deploys. They need the operator's credential, and all are safe to repeat.

mod dead_letters;
mod deploy;
mod membership;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{AdminRequest, transaction::TransactionRequest},
    client::{RequestBody, ResponseBody},
};

pub use self::{deploy::Deployer, membership::MemberList};
use crate::{Client, Error, Seed, client::check_request_size, delivery::send_to_node};

const MAX_CONCURRENT_REQUESTS: usize = 64;

/// The node that receives an operator request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    AnyNode,
    /// A host, or one of the shards that [`Client::list_members`] returns.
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
        self.shared.router.apply_nodes(nodes.into_iter().map(|node| (node.id.host(), node.address)).collect());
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
            Destination::Node(shard) => {
                let node = shard.host();
                let request = if shard == node {
                    request
                } else {
                    let request = postcard::to_stdvec(&request).expect("writing to a vector cannot fail").into();
                    RequestBody::Forward { node: shard, request }
                };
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
}
