//! The operator requests that the console sends.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use vatline_client::{Client, Destination, Error};
use vatline_model::{
    ClassId, NodeId, Reference, TimelineId,
    admin::{
        AdminRequest,
        directory::{DeployDescription, DirectoryRequest, Location},
        transaction::{DeadLetterPage, DeadLetterSelection, EntryPage, TransactionRequest},
    },
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request to several nodes waits for one of them.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Cluster {
    client: Client,
    /// The node that serves the console.
    pub node: NodeId,
}

impl Cluster {
    pub fn new(client: Client, node: NodeId) -> Self {
        Self { client: client.with_timeout(REQUEST_TIMEOUT), node }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub async fn ask_directory<Reply: DeserializeOwned>(&self, request: DirectoryRequest) -> Result<Reply, Error> {
        self.ask_node(self.node, &AdminRequest::Directory(request)).await
    }

    pub async fn ask_node<Reply: DeserializeOwned>(
        &self,
        node: NodeId,
        request: &AdminRequest,
    ) -> Result<Reply, Error> {
        self.client.send_admin_request(Destination::Node(node), request).await
    }

    pub async fn ask_leader(&self, timeline: TimelineId, request: TransactionRequest) -> Result<Json, Error> {
        self.client.send_admin_request(Destination::Leader(timeline), &AdminRequest::Transaction(request)).await
    }

    /// Returns the replies of those of `nodes` that answer in time.
    pub async fn ask_nodes<Reply: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        request: &AdminRequest,
    ) -> BTreeMap<NodeId, Reply> {
        let replies = self.collect_replies(nodes, request).await;
        replies.into_iter().filter_map(|(node, reply)| Some((node, reply.ok()?))).collect()
    }

    /// Returns the reply or the error of each of `nodes`.
    pub async fn collect_replies<Reply: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        request: &AdminRequest,
    ) -> BTreeMap<NodeId, Result<Reply, Error>> {
        let requests: Vec<_> = nodes.into_iter().map(|node| (node, request.clone())).collect();
        self.client.with_timeout(NODE_TIMEOUT).send_admin_requests(requests).await.into_iter().collect()
    }

    pub async fn list_node_ids(&self) -> Result<Vec<NodeId>, Error> {
        Ok(self.client.list_members().await?.list_node_ids())
    }

    pub async fn locate_timeline(&self, timeline: TimelineId) -> Result<Location, Error> {
        Ok(self.client.locate_timeline(timeline).await?.0)
    }

    pub async fn list_dead_letters(&self, selection: &DeadLetterSelection) -> Result<DeadLetterPage, Error> {
        self.client.with_timeout(NODE_TIMEOUT).list_dead_letters(selection).await
    }

    /// Returns the root, unless nothing is deployed, and the names of the deployed classes.
    pub async fn fetch_deploy(&self) -> Result<(Option<Reference>, HashMap<ClassId, String>), Error> {
        let deploy: Option<DeployDescription> = self.ask_directory(DirectoryRequest::DescribeDeploy).await?;
        let root = deploy.as_ref().map(|deploy| deploy.root);
        Ok((root, deploy.into_iter().flat_map(|deploy| deploy.classes).map(|class| (class.id, class.name)).collect()))
    }

    /// Returns the fields of `object`, which is in hexadecimal, or a page of its entries. The result holds tokens.
    pub async fn inspect_object(
        &self,
        timeline: TimelineId,
        object: &str,
        entries: Option<EntryPage>,
    ) -> Result<Json, Error> {
        let object = object.parse().map_err(Error::Refused)?;
        // An inspection reads the class from the object.
        let target = Reference { timeline, object, class: ClassId::default(), facet: None };
        self.ask_leader(timeline, TransactionRequest::Inspect { target, entries }).await
    }
}
