//! What the directory layers of two nodes send to each other. The order of variants and fields is part of the format.
//!
//! Every message can be lost, duplicated or late. Senders repeat them, and handlers are idempotent.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use vatline_model::{
    ClusterVersion, Degradation, DeployNumber, Failure, IdleEnds, IdleVats, LeaderStatus, NodeId, ObjectId,
    SupportedVersions, TimelineId, TimelineSet,
    admin::{
        deploy::DryRunSummary,
        directory::{Application, Member, Progress},
        rollback::HistoryId,
        transaction::TransactionReport,
    },
    migration::{BackfillReport, DryRunPlan, DryRunReport},
};
use vatline_replication::Incarnation;

use crate::{
    NodeProfile,
    map::{Delta, Generation, Migration, Version},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message(pub(crate) Box<Body>, pub(crate) HistoryId);

/// The digest of an operator's credential. The default is that of a cluster without a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialId(pub [u8; 32]);

/// Matches a reply to its request. Ids start at a random value, so that a restarted node ignores old replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExchangeId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Announces the sender's version. A receiver with a newer map sends `Update`, and one with an older map fetches.
    Gossip(Version),
    /// Asks for an `Update`, even an empty one.
    Fetch(Version),
    /// The receiver passes `delta` on to `subtree`.
    Update {
        delta: Delta,
        subtree: Vec<NodeId>,
    },
    /// To the directory's leader. `version` is the sender's, and `credential` that of the operator who caused it.
    Command {
        id: ExchangeId,
        version: Version,
        command: Command,
        credential: Option<CredentialId>,
    },
    /// Sent after the command's effect has committed. The sender uses it when its map has reached `version`.
    Reply {
        id: ExchangeId,
        version: Version,
        result: Result<Reply, Failure>,
    },
    NotLeader {
        id: ExchangeId,
        leader: Option<NodeId>,
    },
    /// The receiver answers when its map has reached `version`.
    Question {
        id: ExchangeId,
        version: Version,
        question: Question,
    },
    Answer {
        id: ExchangeId,
        version: Version,
        suspects: Vec<NodeId>,
        answer: Answer,
    },
    /// From the directory's leader to a node that may have failed, or may be looking for it.
    Ping,
    Pong,
    /// To the hosts of spare vats. Each answers for those that it leads.
    CheckClaims(CheckPurpose, Vec<TimelineId>),
    Claims(CheckPurpose, Claims),
    /// Ends the lease of the dry run with this id early.
    EndDryRun(u64),
    /// See [`vatline_replication::Replicator::keep_active`].
    KeepActive(TimelineSet),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    pub claimed: Vec<TimelineId>,
    pub unclaimed: Vec<TimelineId>,
    /// Timelines of which no disk of the sender has ever had a replica. Only for [`CheckPurpose::Reclaim`].
    pub absent: Vec<TimelineId>,
    /// Timelines of which the sender has a replica with turns, and is not the leader. Only for [`CheckPurpose::Reclaim`].
    pub written: Vec<TimelineId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CheckPurpose {
    /// A pool is about to offer the spares.
    Confirm,
    /// The directory granted the spares long ago.
    Reclaim,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Has no effect, so its reply only brings the sender's map up to date.
    Synchronize,
    GrantSpares {
        requested_replica_count: u8,
        count: u32,
    },
    Deploy(Box<PlannedDeploy>),
    MoveTimeline {
        timeline: TimelineId,
        replicas: Vec<NodeId>,
    },
    FinishMoves(Vec<(TimelineId, Generation)>),
    PreferLeaders(Vec<(TimelineId, NodeId)>),
    AddNode(Member),
    DrainNode(NodeId),
    /// Peers of the sender, each with the time for which it has been suspected.
    ReportSuspects(Vec<(NodeId, Duration)>),
    /// The sender is marked as joining or dead, and is running.
    Activate,
    /// Moves all other replicas off the sender, if the cluster can spare it.
    DedicateNode(TimelineId),
    /// Ends the sender's dedication.
    ReleaseNode,
    /// The sender runs on this disk.
    RegisterDisk {
        incarnation: Incarnation,
        /// What a restore or an earlier release has established. It counts only if the map has no disk of the sender.
        stored_first_covered_vat: Option<TimelineId>,
        /// The disk has every replica of the sender that no move adds or removes. It counts only with the above.
        has_kept_replicas: bool,
    },
    /// This disk of the sender has all of its replicas.
    FinishRecovery(Incarnation),
    /// Replaces that of the sender.
    SetProfile(NodeProfile),
    /// Like `Synchronize`, with the result of the deploy with `nonce` if it has one, and otherwise [`Reply::SearchEpoch`].
    GetSearchEpoch {
        nonce: Option<u64>,
    },
    /// Like `Synchronize`, and no deploy is stored afterwards that relies on an earlier search.
    AdvanceSearchEpoch,
    CheckMove {
        timeline: TimelineId,
        replicas: Vec<NodeId>,
    },
    /// Adds free spares, a limited number at a time, until the map has this timeline.
    AddSparesThrough(TimelineId),
    /// No copy of the deploy with this nonce is stored afterwards. The reply is [`Reply::DeployStored`] if one was before.
    RefuseDeploy(u64),
    /// `MoveTimeline` if `id` is the highest so far for `timeline`, and otherwise `CheckMove`.
    StartMove {
        id: u64,
        timeline: TimelineId,
        replicas: Vec<NodeId>,
    },
    /// Moves all replicas off `nodes`. Each stays a member until `DrainNode`.
    StartDrain {
        id: u64,
        nodes: Vec<NodeId>,
    },
    /// Ends the drains of `nodes`, and refuses every `StartDrain` of them with a lower id.
    CancelDrain {
        id: u64,
        nodes: Vec<NodeId>,
    },
    /// For this long, the sender has had no room for further replicas.
    ReportDiskPressure(Duration),
    AllocateRequestId,
    /// `AddNode`, unless a drain with a higher `id` has found that the node is no member.
    AnnounceNode {
        id: u64,
        member: Member,
    },
    OpenCluster,
    /// Has no effect unless `id` is the highest so far.
    SetBackfillPause {
        id: u64,
        is_paused: bool,
    },
    RaiseClusterVersion(ClusterVersion),
    /// `Deploy`, and later copies get the summary with their reply.
    DeployAfterDryRun(Box<PlannedDeploy>, DryRunSummary),
    /// Has an effect once for each id. Only the nodes that accept a rollback send it.
    CloseCluster(u64),
}

/// It is stored only if `previous` is still the latest deploy, and the result of the search still holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedDeploy {
    pub previous: DeployNumber,
    /// `None` if the new code can read all objects and messages.
    pub search: Option<DeploySearch>,
    pub nonce: u64,
    pub root_object: ObjectId,
    pub application: Application,
    pub migration: Migration,
    pub kind: DeployKind,
}

/// The relation of a deploy to the backfill of the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum DeployKind {
    /// It relies on the end of that backfill.
    Ordinary,
    /// A hotfix or a revert, which replaces that backfill and keeps its pause.
    Repair,
    /// It starts the backfill of the objects that a release up to 0.3.0 has stored.
    Confirmation,
}

/// A search that found nothing that the code of a deploy cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeploySearch {
    /// The directory's, from before the search started.
    pub epoch: i64,
    /// The number of timelines that were searched.
    pub timeline_count: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Spares(Vec<TimelineId>),
    Progress(Progress),
    /// Another deploy came first, or timelines were added or a retirement has ended after the search.
    DeployConflict,
    SearchEpoch(i64),
    /// This or another copy of the deploy has been stored.
    DeployStored(DeployNumber),
    RequestId(u64),
    /// `DeployStored`, for a copy of a [`Command::DeployAfterDryRun`].
    DeployStoredAfterDryRun(DeployNumber, DryRunSummary),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    Status,
    Leader(TimelineId),
    /// Which of these classes have objects in the timelines that the receiver leads?
    StoredClasses(Vec<String>),
    Installation(DeployNumber),
    Load,
    /// Like `StoredClasses`, and the receiver stops creating objects of these classes.
    RetireClasses {
        requester: ExchangeId,
        search_epoch: i64,
        classes: Vec<String>,
    },
    /// Reverts `RetireClasses` for `requester`.
    ReinstateClasses {
        requester: ExchangeId,
        classes: Vec<String>,
    },
    /// Which of `filters` match a pending message of the timelines that the receiver leads? Each repetition gets the
    /// progress of the same search.
    StoredMessages {
        search_id: u64,
        filters: Vec<vatline_bundle::MessageFilter>,
    },
    /// From the directory's leader. Renews the lease of this deploy's backfill, unless the receiver's map pauses it.
    RunBackfill(DeployNumber),
    Migration,
    /// How many objects do the receiver's replicas of its listed vats have? It activates none.
    IdleObjectCounts(BTreeMap<NodeId, TimelineSet>),
    StartDryRun(DryRunPlan),
    RenewDryRun(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<StatusAnswer>),
    Leader {
        status: LeaderStatus,
        is_serving: bool,
    },
    StoredClasses {
        led_timelines: Vec<TimelineId>,
        classes: Vec<String>,
    },
    Installation(Result<(), Failure>),
    /// That of the timelines that the sender leads.
    Load(Load),
    StoredMessages {
        searched_timelines: Vec<TimelineId>,
        /// Into the question's `filters`.
        matched_indexes: Vec<usize>,
        is_searching: bool,
    },
    /// The vats that have no object of a source generation, and can get none.
    FinishedVats(TimelineSet),
    Migration(Box<MigrationAnswer>),
    IdleObjectCounts(IdleObjectCounts),
    DryRunStarted {
        object_count: u64,
    },
    DryRun {
        led_vats: Vec<TimelineId>,
        idle_vats: IdleVats,
        /// `None` if the sender needs [`Question::StartDryRun`].
        report: Option<Box<DryRunReport>>,
    },
    /// Replaces `Status` unless both sets are empty.
    DivergedStatus {
        status: Box<StatusAnswer>,
        diverged: TimelineSet,
        /// See [`vatline_replication::Replicator::list_isolated_timelines`].
        isolated: TimelineSet,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MigrationAnswer {
    pub led_vats: Vec<TimelineId>,
    pub idle_vats: IdleVats,
    pub idle_ends: Vec<IdleEnds>,
    /// The vats in which the sender has seen the backfill end.
    pub finished_vat_count: u64,
    /// Those of `led_vats`.
    pub counts: ObjectCounts,
    pub report: BackfillReport,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectCounts {
    /// The sum of each count column.
    pub totals: BTreeMap<Vec<u8>, u64>,
    /// Those of the generations that the node's own map does not convert, in any state.
    pub unconverted: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdleObjectCounts {
    pub vat_count: u32,
    pub counts: ObjectCounts,
}

/// Row writes per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// In the latest window of about 1 s.
    pub latest: f64,
    /// Over about 5 s.
    pub average: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusAnswer {
    /// The timelines in which the sender is a voter that can reach a majority.
    pub working_timelines: TimelineSet,
    pub idle_vats: IdleVats,
    /// See [`vatline_replication::Replicator::list_lagging_timelines`].
    pub lagging_timelines: TimelineSet,
    pub led_timelines: TimelineSet,
    /// The timelines that the sender should host, and of which only another node can give it a replica.
    pub missing_timelines: TimelineSet,
    pub disk: vatline_model::admin::replication::DiskState,
    /// See [`vatline_replication::Replicator::list_withheld_timelines`].
    pub withheld_timelines: Vec<TimelineId>,
    pub suspected_nodes: Vec<NodeId>,
    pub has_map: bool,
    pub version: String,
    pub supported_versions: SupportedVersions,
    pub degradation: Option<Degradation>,
    pub disk_space: vatline_model::DiskSpace,
    pub deploy: DeployNumber,
    pub transactions: TransactionReport,
    pub record: vatline_model::admin::record::RecordReport,
}
