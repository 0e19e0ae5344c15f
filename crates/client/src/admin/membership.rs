//! Members and placement. A node that is cut off has an outdated map, so the directory confirms them.

use std::time::Duration;

use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DeployDescription, DirectoryRequest, Location, MemberState, Membership},
    },
    client::{RequestBody, ResponseBody},
};

use crate::{Client, Destination, Error, Seed, delivery::send_to_node};

/// Lets several nodes in turn wait for the directory.
const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct MemberList {
    /// One for each shard, including those of removed hosts.
    pub memberships: Vec<Membership>,
    /// The node whose map has them.
    pub map_node: NodeId,
    /// False if the directory has not answered, so that the map can lack members and vats.
    pub is_confirmed: bool,
}

impl MemberList {
    /// Returns the members that have not been removed.
    pub fn list_node_ids(&self) -> Vec<NodeId> {
        let current = self.memberships.iter().filter(|membership| membership.state != MemberState::Removed);
        current.map(|membership| membership.member.id).collect()
    }
}

impl Client {
    /// Returns the members according to the directory, or if it does not answer, according to some node.
    pub async fn list_members(&self) -> Result<MemberList, Error> {
        match self.with_timeout(self.timeout.max(MIN_CONFIRMATION_TIMEOUT)).fetch_members(true).await {
            Err(error) if error.is_retryable() => self.fetch_members(false).await,
            result => result,
        }
    }

    /// Returns the members that have not been removed. It fails unless the directory confirms them.
    pub async fn list_node_ids(&self) -> Result<Vec<NodeId>, Error> {
        Ok(self.fetch_members(true).await?.list_node_ids())
    }

    /// Returns the latest deploy, or `None` before the first. It fails unless the directory confirms the answering node's map.
    pub async fn describe_deploy(&self) -> Result<Option<DeployDescription>, Error> {
        let node = self.fetch_members(true).await?.map_node;
        self.send_admin_request(Destination::Node(node), &AdminRequest::Directory(DirectoryRequest::DescribeDeploy))
            .await
    }

    /// Also returns true if a majority of `timeline` or the directory has confirmed the location.
    pub async fn locate_timeline(&self, timeline: TimelineId) -> Result<(Location, bool), Error> {
        let request = AdminRequest::Directory(DirectoryRequest::Locate { timeline });
        let location: Location = self.send_admin_request(Destination::AnyNode, &request).await?;
        if location.leader.is_some() {
            return Ok((location, true));
        }
        match self.list_members().await? {
            MemberList { is_confirmed: false, .. } => Ok((location, false)),
            MemberList { map_node, .. } => {
                Ok((self.send_admin_request(Destination::Node(map_node), &request).await?, true))
            }
        }
    }

    async fn fetch_members(&self, is_confirmed: bool) -> Result<MemberList, Error> {
        let request = if is_confirmed { DirectoryRequest::ConfirmMembers } else { DirectoryRequest::ListMembers };
        let request = RequestBody::Admin(serde_json::json!(AdminRequest::Directory(request)).to_string());
        let (connection, response) = send_to_node(&self.shared.router, None, &request, self.timeout).await?;
        let ResponseBody::Admin(json) = response else { return Err(Error::from_response(response)) };
        let memberships: Vec<Membership> = serde_json::from_str(&json).map_err(Error::from_invalid_response)?;
        let unknown = memberships.iter().filter(|Membership { member, state, .. }| {
            *state != MemberState::Removed && self.shared.router.get_connection(member.id.host()).is_none()
        });
        self.add_nodes(
            unknown.map(|Membership { member, .. }| Seed { id: member.id, address: member.client_address.clone() }),
        );
        Ok(MemberList { memberships, map_node: connection.node, is_confirmed })
    }
}
