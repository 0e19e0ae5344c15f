//! Operator requests about the whole cluster. Any node accepts them, and every one can be repeated safely.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::deploy::{DeployOptions, DryRunSummary, MigrationState};
use super::transaction::{ContendedCell, TransactionReport};
use crate::{
    ClassId, ClusterVersion, Degradation, DeployNumber, NodeId, Reference, SupportedVersions, TimelineId, Token,
};

/// The maximum size of a compiled application, in bytes.
pub const MAX_BUNDLE_BYTES: usize = 8 << 20;

/// Explains [`ClusterStatus::is_closed`], and names the remedy.
pub const CLOSED_CLUSTER_MESSAGE: &str = "the cluster is closed, because a restore or an accepted rollback has undone \
    every revocation after the backup or the copies. It refuses tokens, and holds messages and timers. Repeat any such \
    revocations with `vatline call --operator` or `vatline rotate token --revoke-stored`, and then run `vatline cluster open`";

/// Explains [`ClusterStatus::lost_timelines`], and names the remedies.
pub const LOST_TIMELINES_MESSAGE: &str = "the data directories of most replicas of a timeline are missing, damaged \
    or not trusted, and it is not created again, because it may have committed calls. If the files still exist, for example on a \
    volume that is not mounted, stop those nodes, put their data directories back and start them. Otherwise restore a \
    backup with `vatline restore`, or create an empty cluster in a new --cluster directory";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryRequest {
    /// Answered with a [`Location`].
    Locate { timeline: TimelineId },
    /// Answered with a [`ClusterStatus`].
    GetStatus,
    /// Ends [`ClusterStatus::is_closed`]. Answered with a [`ClusterStatus`], whose reachable nodes have the change.
    OpenCluster,
    /// Closes the recipient at once, and the cluster as soon as the directory has a leader. `id` is random, and equal for all
    /// recipients and repeats. Answered with whether the recipient's map has had the change.
    CloseCluster { id: u64 },
    /// Answered with a [`DeployReply`] when every reachable node has the code. A request with the `id` of a stored or
    /// finally refused deploy is a repeat, and creates no version; so each deploy needs a new `id`, best a random one.
    /// It is refused as `overloaded` if `previous` is given and is not the latest version, which is 0 at first. So a copy that
    /// outlives its sender replaces no later deploy.
    ///
    /// The reply to this and to each of the next four requests is wrapped in a [`super::deploy::DeployResponse`].
    Deploy {
        id: u64,
        previous: Option<DeployNumber>,
        application: Application,
        #[serde(default)]
        options: DeployOptions,
    },
    /// Refused as `Deploy` would be, or else answered with a [`super::deploy::CheckReply`]. It changes nothing.
    CheckDeploy { application: Application, options: DeployOptions },
    /// Leaves [`MigrationState::Unconfirmed`] by a `Deploy` of the active application. Unless `is_confirmed`, it is refused
    /// if the dry run changes an object.
    StartLegacyBackfill { id: u64, previous: DeployNumber, is_confirmed: bool, options: DeployOptions },
    /// The `CheckDeploy` of a confirmed `StartLegacyBackfill`.
    CheckLegacyBackfill { options: DeployOptions },
    /// Answered as the request that returned this [`super::deploy::PendingDeploy`]. If it is refused as `overloaded`,
    /// repeat that request.
    ContinueDeploy { operation_id: u64 },
    /// Answered with a [`super::deploy::MigrationStatus`].
    GetMigrationStatus,
    /// Pauses or resumes an unfinished backfill, if `id` from `AllocateRequestId` is the highest so far. Answered as
    /// `GetMigrationStatus`.
    SetBackfillPause { id: u64, is_paused: bool },
    /// Starts to move `timeline` to `replicas`, the first of which is its preferred leader, unless it is there or on
    /// its way. Answered with a [`Progress`]. A repetition replaces any later move, so poll with `CheckMove`.
    MoveTimeline { timeline: TimelineId, replicas: Vec<NodeId> },
    /// Answered with an `id` for `StartMove`, `AnnounceNode` or `StartDrain`, which exceeds all earlier ones.
    AllocateRequestId,
    /// Like `MoveTimeline` if `id` is the highest so far for `timeline`, and otherwise like `CheckMove`. So a late copy
    /// replaces no later move.
    StartMove { id: u64, timeline: TimelineId, replicas: Vec<NodeId> },
    /// Answered with the [`Progress`] of a `MoveTimeline`, or refused if that was replaced or cannot finish. It changes nothing.
    CheckMove { timeline: TimelineId, replicas: Vec<NodeId> },
    /// Adds a member, which receives replicas once it runs. Answered with a [`Progress`], which is complete.
    AddNode(Member),
    /// Like `AddNode`, but refused if a `StartDrain` with a higher `id` has found that the node is no member.
    AnnounceNode { id: u64, member: Member },
    /// Removes `node` from the cluster if it has no replicas. Refused unless a `StartDrain` has named it. Answered with a
    /// [`Progress`]; repeat the request until that is complete.
    DrainNode { node: NodeId },
    /// Starts to move all replicas off `nodes`, and is answered likewise. Each stays a member until `DrainNode`, so that its record is read
    /// until it has been copied. After a refusal, only a request with a higher `id` starts the drain.
    StartDrain { id: u64, nodes: Vec<NodeId> },
    /// Makes those of `nodes` that are draining active again, and refuses their `StartDrain` with a lower `id`. Answered with a
    /// [`Progress`], which is complete.
    CancelDrain { id: u64, nodes: Vec<NodeId> },
    /// Answered with a [`Membership`] for each shard, from the receiving node's cache, including removed nodes.
    ListMembers,
    /// Like `ListMembers`, once the node's cache reflects every earlier change of the map.
    ConfirmMembers,
    /// Answered with a [`MapDescription`] from the receiving node's cache.
    DescribeMap,
    /// Answered from the receiving node's cache with the [`TimelineId`] of a vat that has no majority among `nodes`, or with
    /// `null`. If `timelines` is `None`, it checks all vats.
    FindVatWithoutMajority { nodes: BTreeSet<NodeId>, timelines: Option<BTreeSet<TimelineId>> },
    /// Answered with a [`DeployDescription`] from the receiving node's cache, or `null` before the first deploy.
    DescribeDeploy,
    /// Answered with a [`Catalog`] that reflects every earlier change, or if `is_cached`, from the node's cache.
    ReadCatalog { first_timeline: TimelineId, is_cached: bool },
    /// Raises [`ClusterStatus::cluster_version`] for good, to the newest version of the members' binaries. It is refused
    /// unless they all support that. Answered with a [`ClusterStatus`], whose reachable nodes have the change.
    FinalizeUpgrade,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// `host:port` for the binary client protocol.
    pub client_address: String,
    /// Nodes with the same label can fail together. An empty label is a domain of its own.
    pub failure_domain: String,
}

/// The order of the variants is part of the wire and disk formats: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// Added, and not yet seen running. It has no replicas.
    Joining,
    Active,
    /// Unreachable for so long that its replicas are rebuilt elsewhere. It becomes active again when it returns.
    Dead,
    Draining,
    /// Drained. Its id is never used again.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub member: Member,
    pub state: MemberState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    pub id: ClassId,
    /// The class's `static version`.
    pub version: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    /// The output of the compiler. Base64 in JSON.
    #[serde(with = "super::base64_encoding")]
    pub bundle: Bytes,
    /// Every persistent class, including the root class.
    pub classes: Vec<Class>,
    /// The name of the default export.
    pub root_class: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployReply {
    /// The target of the [`crate::client::CallKind::CreateRoot`] call that completes a deploy.
    pub root: Token,
    pub version: DeployNumber,
    /// Nodes that did not confirm. They install the code when they return.
    pub unreachable_nodes: Vec<NodeId>,
    /// Dropped or changed classes whose first objects were created while the deploy was in progress. Those objects are intact,
    /// and unusable until code that can read them is deployed again.
    pub orphaned_classes: Vec<String>,
    pub migration_state: MigrationState,
    pub dry_run: Option<DryRunSummary>,
    /// Describes a node that cannot load the code. The deploy is stored nevertheless, so this is no refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub installation_error: Option<String>,
    /// Whether this deploy has created the root object. The client sets it if that call returns `true`.
    #[serde(skip)]
    pub is_root_created: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeployDescription {
    pub version: DeployNumber,
    pub root: Reference,
    pub classes: Vec<Class>,
    #[serde(default)]
    pub migration_state: MigrationState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub timeline: TimelineId,
    /// The preferred leader is first.
    pub replicas: Vec<NodeId>,
    /// The leader that a majority of the replicas confirmed, or `None` during an election.
    pub leader: Option<NodeId>,
    /// The destination of a move in progress.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moving_to: Option<Vec<NodeId>>,
}

impl Location {
    /// Returns the location as operators see it, with each shard replaced by its host.
    pub fn without_shards(&self) -> Self {
        let (leader, moving_to) = (self.leader.map(NodeId::host), self.moving_to.as_deref().map(NodeId::list_hosts));
        Self { timeline: self.timeline, replicas: NodeId::list_hosts(&self.replicas), leader, moving_to }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub is_complete: bool,
    /// The number of timelines that have yet to move.
    pub remaining_timeline_count: u32,
}

/// The cluster as seen from the node that answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The cluster was restored with its old key. It serves only operators, and delivers no message or timer.
    #[serde(default)]
    pub is_closed: bool,
    /// Every member that is not removed.
    pub nodes: Vec<NodeStatus>,
    /// Includes the directory and spare vats.
    pub timeline_count: u32,
    /// Timelines without a majority of working replicas.
    pub unavailable_timelines: Vec<TimelineId>,
    /// Timelines with fewer working replicas than they should have, including the unavailable ones.
    pub under_replicated_timelines: Vec<TimelineId>,
    /// The unavailable timelines of which a majority of the nodes run without a replica, or withhold it.
    #[serde(default)]
    pub lost_timelines: Vec<TimelineId>,
    #[serde(default)]
    pub tolerated_failures: FailureTolerance,
    /// The pairs of running nodes with a common timeline, of which one does not hear the other.
    #[serde(default)]
    pub cut_links: Vec<(NodeId, NodeId)>,
    pub prepared_count: u64,
    pub oldest_prepare_age_ms: u64,
    /// Timelines that no reachable node leads, whether or not they have a majority.
    pub leaderless_timeline_count: u32,
    pub moving_timeline_count: u32,
    /// Each moving timeline with a running destination that none of its replicas reaches, or whose disk has no room.
    #[serde(default)]
    pub blocked_moves: Vec<(TimelineId, NodeId)>,
    pub deploy: DeployNumber,
    #[serde(default)]
    pub migration_state: MigrationState,
    /// The most contended cells of the cluster, in descending order.
    pub contended_cells: Vec<ContendedCell>,
    /// Of all reachable nodes together.
    #[serde(default)]
    pub record: super::record::RecordReport,
    #[serde(default)]
    pub cluster_version: ClusterVersion,
}

/// How many further failures, whichever they are, leave every timeline a majority of working replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureTolerance {
    pub node_count: u32,
    /// Of whole failure domains, instead of `node_count` nodes.
    pub domain_count: u32,
}

impl FailureTolerance {
    /// Returns the failures that both tolerate.
    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self {
            node_count: self.node_count.min(other.node_count),
            domain_count: self.domain_count.min(other.domain_count),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub member: Member,
    pub state: MemberState,
    /// Whether each of its shards has answered.
    pub is_reachable: bool,
    pub shard_count: u8,
    /// Excludes the shards that are left from a higher count.
    pub active_shard_count: u8,
    /// The number of replicas that are placed on the node.
    pub replica_count: u32,
    /// If the node is unreachable, the timelines that have a replica on it.
    #[serde(default)]
    pub affected_timelines: Vec<TimelineId>,
    /// The timelines in which the node does not vote, because its `disk` is not trusted.
    #[serde(default)]
    pub withheld_timelines: Vec<TimelineId>,
    /// The timelines in which the node's replica disagrees with too many others on a committed entry, and serves nothing.
    #[serde(default)]
    pub diverged_timelines: Vec<TimelineId>,
    /// The remaining fields are `None` if the node is unreachable.
    pub leader_count: Option<u32>,
    /// The release of the node's binary.
    pub version: Option<String>,
    pub supported_versions: Option<SupportedVersions>,
    pub degradation: Option<Degradation>,
    #[serde(default)]
    pub disk_space: Option<crate::DiskSpace>,
    pub disk: Option<super::replication::DiskState>,
    pub deploy: Option<DeployNumber>,
    pub transactions: Option<TransactionReport>,
    pub record: Option<super::record::RecordReport>,
}

impl NodeStatus {
    pub fn iter_shards(&self) -> impl Iterator<Item = NodeId> {
        (0..self.shard_count).map(|shard_index| self.member.id.with_shard(shard_index))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapDescription {
    /// Increases with each change of the cluster map. It is 0 if the node has none.
    pub version: u64,
    /// The versions of different histories cannot be compared. Release 0.4.0 omits it.
    pub history: Option<super::rollback::HistoryPosition>,
    /// Excludes removed nodes.
    pub members: Vec<Member>,
    /// The node has missed an accepted rollback, and had this deploy, which the cluster's history is not known to have.
    pub abandoned_deploy: Option<DeployNumber>,
}

/// What a backup needs from the directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub timeline_count: u32,
    /// A page of consecutive timelines, from the requested one on.
    pub timelines: Vec<CatalogTimeline>,
    pub deploy_number: DeployNumber,
    /// Only in the page that starts at timeline 0.
    pub code: Option<DeployedCode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogTimeline {
    pub replicas: Vec<NodeId>,
    /// Empty unless the timeline is moving.
    pub destination: Vec<NodeId>,
    pub requested_replica_count: u8,
    /// A spare that has not started, because a founding node failed first.
    pub is_abandoned: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeployedCode {
    pub number: DeployNumber,
    pub root: Reference,
    pub application: Application,
    /// `None` in the backups of releases up to 0.3.0, whose checksums do not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration_state: Option<MigrationState>,
}
