//! Reads the record of past transactions, which needs the operator's credential. See `docs/record.md`.
//!
//! A turn stays on the nodes that committed it, also when its timeline moves. So a page comes from the node that had the
//! last one, or else from any node, or else from the archive.

mod cursor;
pub mod end;
mod follower;
mod leader_wait;
pub mod messages;
mod parts;
mod search;

use std::{collections::BTreeSet, time::Duration};

pub use cursor::{RecordCursor, UnlistedVats};
pub use end::TimelineEnd;
use end::{POLL_INTERVAL, build_outage_error};
pub use follower::RecordFollower;
use futures_util::{StreamExt, stream};
pub use search::{CallMatches, TimelineScan};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location, MemberState, Membership},
        record::{PageRequest, RecordPage, RecordRequest},
    },
};

use crate::{Client, Destination, Error, Seed};

/// How long a read waits for a node that answers no ping.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read waits for a node that answers pings. Asking other nodes instead would multiply the work.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_NODES: usize = 64;
const MAX_CONCURRENT_TIMELINES: usize = 16;

pub struct FoundPage {
    /// The node that should be asked for the next page.
    pub node: NodeId,
    pub page: RecordPage,
    /// Set if `page` is a gap that a node which does not answer may fill.
    pub outage: Option<Error>,
}

impl Client {
    /// A page that does not advance is either at the end of the timeline, or has `resumes_after` because no source has
    /// the turn. Its `replica` is that of `preferred_node` if that has one, since another node may be a follower that lags.
    pub async fn read_record_page(&self, preferred_node: NodeId, request: &PageRequest) -> Result<FoundPage, Error> {
        let reply = self.read_node_page(preferred_node, RecordRequest::Read, request).await;
        let replica = reply.as_ref().ok().and_then(|page| page.replica);
        if let Ok(page) = reply
            && (page.next_index > request.from_index || (replica.is_some() && page.resumes_after.is_none()))
        {
            return Ok(FoundPage { node: preferred_node, page, outage: None });
        }
        let mut found = self.find_record_page(request, replica.map(|_| preferred_node)).await?;
        found.page.replica = replica.or(found.page.replica);
        Ok(found)
    }

    /// Asks every node, and then the archive.
    async fn find_record_page(&self, request: &PageRequest, map_node: Option<NodeId>) -> Result<FoundPage, Error> {
        let has_advanced = |page: &RecordPage| page.next_index > request.from_index;
        let read_node = |node| async move { (node, self.read_node_page(node, RecordRequest::Read, request).await) };
        let members = self.list_record_nodes(map_node).await?;
        let nodes: Vec<_> = members.iter().map(|(node, _)| *node).collect();
        let mut replies = stream::iter(nodes).map(read_node).buffer_unordered(MAX_CONCURRENT_NODES);
        let (mut pages, mut failures) = (Vec::new(), Vec::new());
        while let Some((node, reply)) = replies.next().await {
            match reply {
                Ok(page) if has_advanced(&page) => return Ok(FoundPage { node, page, outage: None }),
                Ok(page) => pages.push((node, page)),
                Err(error) => failures.push((node, error)),
            }
        }
        // The refusal of a running node names a remedy, so it precedes the unreachable nodes.
        let failure = failures.into_iter().min_by_key(|(node, _)| (!self.is_node_connected(*node), *node));
        let failure = failure.map(|(node, error)| format!("node={node} may have it: {error}"));
        let archive_pages = pages.iter().filter(|(_, page)| page.has_archive && request.includes_archive);
        let archive_nodes = archive_pages.map(|(node, _)| *node).collect();
        if let Some((node, page)) = self.read_archive_page(archive_nodes, request).await? {
            if has_advanced(&page) {
                return Ok(FoundPage { node, page, outage: None });
            }
            pages.push((node, page));
        }
        pages.retain(|(_, page)| page.resumes_after.is_some() || page.replica.is_some());
        let page = pages.into_iter().min_by_key(|(_, page)| page.resumes_after.map_or(u64::MAX, |end| end.turn_count));
        let describe_outage = |cause: &str| {
            let PageRequest { timeline, from_index, .. } = request;
            build_outage_error(format!("cannot read turn index={from_index} of timeline={timeline}: {cause}"))
        };
        let (node, page) =
            page.ok_or_else(|| describe_outage(failure.as_deref().unwrap_or("no node has a replica")))?;
        Ok(FoundPage { node, outage: page.resumes_after.and(failure.as_deref()).map(describe_outage), page })
    }

    /// Asks `nodes` in order until one can read the archive. Returns `None` if `nodes` is empty.
    async fn read_archive_page(
        &self,
        nodes: BTreeSet<NodeId>,
        request: &PageRequest,
    ) -> Result<Option<(NodeId, RecordPage)>, Error> {
        let (mut result, start_time) = (Ok(None), Instant::now());
        for node in nodes {
            let reply = self.read_node_page(node, RecordRequest::ReadArchive, request).await;
            result = reply.map(|page| Some((node, page)));
            if result.is_ok() || start_time.elapsed() >= 2 * READ_TIMEOUT {
                break;
            }
        }
        result
    }

    /// Returns the nodes that have or get a replica of `timeline`, with its leader first.
    pub async fn list_replica_nodes(&self, timeline: TimelineId) -> Result<Vec<NodeId>, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::Locate { timeline });
        let Location { mut replicas, leader, moving_to, .. } =
            self.send_admin_request(Destination::AnyNode, &request).await?;
        replicas.extend(moving_to.into_iter().flatten());
        replicas.sort_by_key(|node| (Some(*node) != leader, *node));
        replicas.dedup();
        Ok(replicas)
    }

    /// Reads the map of `map_node`, or else of any node, which can be stale.
    async fn list_record_nodes(&self, map_node: Option<NodeId>) -> Result<Vec<(NodeId, MemberState)>, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::ListMembers);
        let members: Vec<Membership> = match map_node {
            Some(node) => self.with_timeout(NODE_TIMEOUT).send_admin_request(Destination::Node(node), &request).await?,
            None => self.send_admin_request(Destination::AnyNode, &request).await?,
        };
        let current = members.iter().filter(|membership| membership.state != MemberState::Removed);
        let unknown =
            current.clone().filter(|known| self.shared.router.get_connection(known.member.id.host()).is_none());
        self.add_nodes(
            unknown.map(|Membership { member, .. }| Seed { id: member.id, address: member.client_address.clone() }),
        );
        Ok(current.map(|membership| (membership.member.id, membership.state)).collect())
    }

    fn is_node_connected(&self, node: NodeId) -> bool {
        self.shared.router.get_connection(node.host()).is_some_and(|connection| connection.is_ready())
    }

    /// Waits while `node` answers pings, and repeats `request` while the node is overloaded, for at most [`READ_TIMEOUT`].
    async fn ask_node<Reply: DeserializeOwned>(&self, node: NodeId, request: RecordRequest) -> Result<Reply, Error> {
        let (client, request) = (self.with_timeout(READ_TIMEOUT), AdminRequest::Record(request));
        let start_time = Instant::now();
        let send_request = async {
            loop {
                match client.send_admin_request(Destination::Node(node), &request).await {
                    Err(Error::Refused(failure))
                        if failure.code == ErrorCode::Overloaded && start_time.elapsed() < READ_TIMEOUT => {}
                    reply => return reply,
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        self.wait_for_node(node, send_request).await
    }

    /// Waits for `reply` while `node` answers pings.
    async fn wait_for_node<Reply>(
        &self,
        node: NodeId,
        reply: impl Future<Output = Result<Reply, Error>>,
    ) -> Result<Reply, Error> {
        let wait_for_silence = async {
            let mut last_ready_time = Instant::now();
            while last_ready_time.elapsed() < NODE_TIMEOUT {
                sleep(POLL_INTERVAL).await;
                if self.is_node_connected(node) {
                    last_ready_time = Instant::now();
                }
            }
        };
        tokio::select! {
            reply = reply => reply,
            () = wait_for_silence => Err(Error::Timeout { id: None, timeout: NODE_TIMEOUT }),
        }
    }
}
