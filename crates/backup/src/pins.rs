//! The requests to the nodes that take part in one cut.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::{DeserializeOwned, IgnoredAny};
use vatline_client::{Client, Destination, Error};
use vatline_model::{
    Key, NodeId, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, RowPage},
        directory::{DirectoryRequest, MapDescription, MemberState, Membership},
    },
};

use crate::sources::{CutTimeline, Source};

const MAX_CONCURRENT_REQUESTS: usize = 256;
/// A node that does not answer within this time takes no part in the backup.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// The nodes that have pinned their replicas for one cut.
pub(crate) struct Pins {
    pub client: Client,
    pub id: BackupId,
    pub nodes: Vec<NodeId>,
    /// The recipient of [`Self::ask_directory`].
    pub directory_destination: Destination,
    /// These are asked last for rows, so that a dead node costs one timeout and not one for each of its timelines.
    failed_nodes: RefCell<BTreeSet<NodeId>>,
    /// Each node that the command cannot reach, with the node that relays its backup requests.
    relays: BTreeMap<NodeId, NodeId>,
}

impl Pins {
    pub fn new(client: Client) -> Self {
        let id = BackupId(crate::generate_random_number() as u32);
        Self {
            client,
            id,
            nodes: Vec::new(),
            directory_destination: Destination::AnyNode,
            failed_nodes: RefCell::default(),
            relays: BTreeMap::new(),
        }
    }

    pub async fn renew(&self) {
        self.broadcast::<IgnoredAny>(BackupRequest::Renew { id: self.id }).await;
    }

    /// A pin that misses this request expires.
    pub async fn release(&self) {
        self.broadcast::<IgnoredAny>(BackupRequest::End { id: self.id }).await;
    }

    pub async fn broadcast<Reply: DeserializeOwned>(
        &self,
        request: BackupRequest,
    ) -> Vec<(NodeId, Result<Reply, Error>)> {
        self.stream_replies(&AdminRequest::Backup(request)).collect().await
    }

    /// Fails as soon as one node does.
    async fn require_replies<Reply: DeserializeOwned>(&self, request: BackupRequest) -> Result<Vec<Reply>> {
        let request = AdminRequest::Backup(request);
        let replies = self.stream_replies(&request);
        replies.map(|(node, reply)| reply.with_context(|| format!("node={node}"))).try_collect().await
    }

    fn stream_replies<Reply: DeserializeOwned>(
        &self,
        request: &AdminRequest,
    ) -> impl stream::Stream<Item = (NodeId, Result<Reply, Error>)> {
        let ask_node = move |&node| async move {
            let (recipient, request) = match (self.relays.get(&node), request) {
                (Some(&relay), AdminRequest::Backup(request)) => {
                    (relay, &AdminRequest::RelayBackup { node, request: request.clone() })
                }
                _ => (node, request),
            };
            (
                node,
                self.client.with_timeout(NODE_TIMEOUT).send_admin_request(Destination::Node(recipient), request).await,
            )
        };
        stream::iter(&self.nodes).map(ask_node).buffer_unordered(MAX_CONCURRENT_REQUESTS)
    }

    pub async fn ask_directory<Reply: DeserializeOwned>(&self, request: DirectoryRequest) -> Result<Reply> {
        Ok(self.client.send_admin_request(self.directory_destination, &AdminRequest::Directory(request)).await?)
    }

    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.relays.contains_key(&node)
    }

    /// Returns the error of a node that takes no part.
    pub async fn pin_nodes(&mut self) -> Result<Option<Error>> {
        let members: Vec<Membership> = self.ask_directory(DirectoryRequest::ListMembers).await?;
        let members = members.iter().filter(|membership| membership.state != MemberState::Removed);
        self.nodes = members.map(|membership| membership.member.id).collect();
        let (request, mut refusal) =
            (BackupRequest::Begin { id: self.id, protocol_version: BACKUP_PROTOCOL_VERSION }, None);
        let mut replies = BTreeMap::from_iter(self.broadcast::<u64>(request.clone()).await);
        if let Some((&relay, _)) = replies.iter().find(|(_, reply)| reply.is_ok()) {
            self.relays = replies.iter().filter(|(_, reply)| reply.is_err()).map(|(&node, _)| (node, relay)).collect();
        }
        if !self.relays.is_empty() {
            replies.extend(self.broadcast::<u64>(request).await.into_iter().filter(|(_, reply)| reply.is_ok()));
        }
        for (node, reply) in replies {
            match reply {
                Ok(version) => ensure!(
                    version == BACKUP_PROTOCOL_VERSION,
                    "node={node} runs an earlier release; run `vatline backup` with the same binary as the nodes"
                ),
                Err(error) => {
                    self.nodes.retain(|other| *other != node);
                    refusal = Some(error);
                }
            }
        }
        Ok(refusal)
    }

    /// Returns a pinned node whose cluster map is newer than `map_version`.
    pub async fn find_node_with_newer_map(&self, map_version: u64) -> Option<NodeId> {
        let request = AdminRequest::Directory(DirectoryRequest::DescribeMap);
        let replies: Vec<_> = self.stream_replies::<MapDescription>(&request).collect().await;
        replies.into_iter().find_map(|(node, reply)| (reply.ok()?.version > map_version).then_some(node))
    }

    /// Chooses the timestamp of the cut, and advances every node's clock past it while none acknowledges anything.
    /// After an error, [`Self::release`] ends the hold.
    pub async fn agree_on_timestamp(&self, hold_timeout_ms: u16) -> Result<Timestamp> {
        let (id, nodes) = (self.id, self.nodes.clone());
        let set_cut = async {
            let clocks = self.require_replies(BackupRequest::Hold { id, nodes, timeout_ms: hold_timeout_ms }).await?;
            let cut = clocks.into_iter().max().unwrap_or_default();
            self.require_replies::<()>(BackupRequest::SetCut { id, cut }).await.map(|_| cut)
        };
        let cut = (tokio::time::timeout(Duration::from_millis(hold_timeout_ms.into()), set_cut).await)
            .map_err(|_| anyhow!("a node did not answer within hold_timeout_ms={hold_timeout_ms}"))??;
        self.require_replies::<()>(BackupRequest::Release { id }).await.map(|_| cut)
    }

    /// All sealed replicas have the same rows, so any can continue where another has failed.
    pub async fn read_page(&self, id: TimelineId, timeline: &CutTimeline, start: &Key) -> Result<RowPage> {
        let is_salvage = matches!(timeline.source, Source::Salvaged { .. });
        let start = Bytes::copy_from_slice(start);
        let request = AdminRequest::Backup(BackupRequest::ReadRows { id: self.id, timeline: id, start, is_salvage });
        let mut nodes = timeline.list_source_nodes();
        nodes.sort_by_key(|node| (self.is_relayed(*node), self.failed_nodes.borrow().contains(node)));
        let mut causes = Vec::new();
        for node in nodes {
            match self.client.send_admin_request(Destination::Node(node), &request).await {
                Ok(page) => return Ok(page),
                Err(error) => causes.push(format!("node={node}: {error}")),
            }
            self.failed_nodes.borrow_mut().insert(node);
        }
        Err(anyhow!("cannot read timeline={id}: {}", causes.join("; ")))
    }
}
