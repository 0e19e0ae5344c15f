//! The requests to the nodes that take part in one cut.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, future::select_ok, stream};
use serde::de::{DeserializeOwned, IgnoredAny};
use vatline_client::{Client, Destination, Error};
use vatline_model::{
    Key, NodeId, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, RowPage},
        directory::{DirectoryRequest, MapDescription, MemberState, Membership},
        record::RecordRequest,
        server::ALLOW_SALVAGE_COMMAND,
    },
};
use vatline_replication::HistoryRun;

use crate::sources::{CutTimeline, Source};

const MAX_CONCURRENT_REQUESTS: usize = 256;
/// How many relays are tried for a node that the command cannot reach. Each cut chooses them anew.
const MAX_RELAY_COUNT: usize = 8;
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
        Self {
            client,
            id: generate_id(),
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

    /// Returns the error of a node that takes no part. A salvage fails if a node lacks its permit, because that node can
    /// have the most recent replica.
    pub async fn pin_nodes(&mut self, is_salvage: bool) -> Result<Option<Error>> {
        let members: Vec<Membership> = self.ask_directory(DirectoryRequest::ListMembers).await?;
        let members = members.iter().filter(|membership| membership.state != MemberState::Removed);
        self.nodes = members.map(|membership| membership.member.id).collect();
        let mut replies = self.create_pins().await;
        let refusals = replies.values().filter_map(|reply| match reply {
            Err(Error::Refused(failure)) if failure.message.contains(ALLOW_SALVAGE_COMMAND) => Some(&*failure.message),
            _ => None,
        });
        let refusals: Vec<_> = refusals.collect();
        ensure!(!is_salvage || refusals.is_empty(), "{}", refusals.join("\n"));
        let (reached, unreached): (Vec<NodeId>, Vec<NodeId>) =
            self.nodes.iter().partition(|node| replies[node].is_ok());
        if !unreached.is_empty() {
            let (client, id) = (&self.client.with_timeout(NODE_TIMEOUT), self.id);
            let searches = stream::iter(unreached).map(async |node| {
                // A `Begin` that a slower relay delivers after the `End` would leave a pin behind.
                let probe = &AdminRequest::RelayBackup { node, request: BackupRequest::End { id } };
                Some((
                    node,
                    find_relay(&reached, |relay| client.send_admin_request(Destination::Node(relay), probe)).await?,
                ))
            });
            let relays: Vec<_> = searches.buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await;
            self.relays = relays.into_iter().flatten().collect();
            self.nodes = reached.into_iter().chain(self.relays.keys().copied()).collect();
            // The pins are a timeout old, and lack the replicas that have moved since.
            self.release().await;
            self.id = generate_id();
            replies.extend(self.create_pins().await);
        }
        let mut refusal = None;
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

    async fn create_pins(&self) -> BTreeMap<NodeId, Result<u64, Error>> {
        let request = BackupRequest::Begin { id: self.id, protocol_version: BACKUP_PROTOCOL_VERSION };
        self.broadcast(request).await.into_iter().collect()
    }

    /// Returns the cluster maps of the pinned nodes that answer.
    pub async fn describe_maps(&self) -> Vec<(NodeId, MapDescription)> {
        let request = AdminRequest::Directory(DirectoryRequest::DescribeMap);
        let replies: Vec<_> = self.stream_replies(&request).collect().await;
        replies.into_iter().filter_map(|(node, reply)| Some((node, reply.ok()?))).collect()
    }

    /// Returns the highest vat of which a pinned node has turns. Its cluster map can lack that vat.
    pub async fn find_last_written_vat(&self) -> Option<TimelineId> {
        let request = AdminRequest::Record(RecordRequest::ListTimelines);
        let replies: Vec<_> = self.stream_replies::<Vec<TimelineId>>(&request).collect().await;
        replies.into_iter().filter_map(|(_, reply)| reply.ok()).flatten().max()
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
    pub async fn read_page(
        &self,
        id: TimelineId,
        timeline: &CutTimeline,
        start: &Key,
        includes_mirror: bool,
    ) -> Result<RowPage> {
        let is_salvage = matches!(timeline.source, Source::Salvaged { .. });
        let start = Bytes::copy_from_slice(start);
        let build_request = |offset| BackupRequest::ReadRows {
            id: self.id,
            timeline: id,
            start: start.clone(),
            is_salvage,
            includes_mirror,
            idle_index: if let Source::Idle { entry_index, .. } = timeline.source { Some(entry_index) } else { None },
            offset,
        };
        self.read_from_sources(id, timeline, build_request).await
    }

    /// Returns the log entries that a salvaged timeline's source applies to its stored rows.
    pub async fn read_history(&self, id: TimelineId, timeline: &CutTimeline) -> Result<Vec<HistoryRun>> {
        let build_request = |offset| BackupRequest::ReadHistory { id: self.id, timeline: id, offset };
        let runs: Vec<Bytes> = postcard::from_bytes(&self.read_from_sources(id, timeline, build_request).await?.rows)?;
        runs.iter().map(|run| Ok(HistoryRun::decode(run)?)).collect()
    }

    /// Joins the parts of a page. `build_request` takes the offset of a part.
    async fn read_parts(&self, node: NodeId, build_request: impl Fn(usize) -> BackupRequest) -> Result<RowPage> {
        let read_part = async |offset| {
            let request = AdminRequest::Backup(build_request(offset));
            self.client.send_admin_request::<RowPage>(Destination::Node(node), &request).await
        };
        let mut page = read_part(0).await?;
        while page.remaining_bytes > 0 {
            let part = read_part(page.rows.len()).await?;
            ensure!(
                part.position == page.position && part.rows.len() + part.remaining_bytes == page.remaining_bytes,
                "the page has changed before offset={}",
                page.rows.len()
            );
            page = RowPage { rows: [page.rows, part.rows].concat().into(), ..part };
        }
        Ok(page)
    }

    async fn read_from_sources(
        &self,
        id: TimelineId,
        timeline: &CutTimeline,
        build_request: impl Fn(usize) -> BackupRequest,
    ) -> Result<RowPage> {
        let mut nodes = timeline.list_source_nodes();
        nodes.sort_by_key(|node| (self.is_relayed(*node), self.failed_nodes.borrow().contains(node)));
        let mut causes = Vec::new();
        for node in nodes {
            match self.read_parts(node, &build_request).await {
                Ok(page) => return Ok(page),
                Err(error) => causes.push(format!("node={node}: {error}")),
            }
            self.failed_nodes.borrow_mut().insert(node);
        }
        Err(anyhow!("cannot read timeline={id}: {}", causes.join("; ")))
    }
}

fn generate_id() -> BackupId {
    BackupId(crate::generate_random_number() as u32)
}

/// Returns the first of `candidates` for which `ask_relay` succeeds.
async fn find_relay<Request: Future<Output = Result<bool, Error>>>(
    candidates: &[NodeId],
    ask_relay: impl Fn(NodeId) -> Request,
) -> Option<NodeId> {
    if candidates.is_empty() {
        return None;
    }
    let mut candidates = candidates.to_vec();
    candidates.sort_by_cached_key(|_| crate::generate_random_number());
    let requests = candidates.into_iter().map(|relay| Box::pin(ask_relay(relay).map_ok(move |_| relay)));
    select_ok(requests.take(MAX_RELAY_COUNT)).await.ok().map(|(found, _)| found)
}

#[cfg(test)]
mod tests {
    use vatline_model::{ErrorCode, Failure};

    use super::*;

    #[tokio::test]
    async fn the_one_candidate_with_a_working_link_becomes_the_relay() {
        for linked_node in (1..=4).map(NodeId) {
            let refusal = || Error::Refused(Failure::new(ErrorCode::InvalidRequest, "cannot relay"));
            let ask_relay = |relay| std::future::ready((relay == linked_node).then_some(true).ok_or_else(refusal));
            let expected = (linked_node.0 <= 3).then_some(linked_node);
            assert_eq!(find_relay(&[1, 2, 3].map(NodeId), ask_relay).await, expected);
        }
    }
}
