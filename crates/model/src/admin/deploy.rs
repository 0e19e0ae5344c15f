//! The options and the progress of a deploy, and the status of its migration.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    DeployNumber, NodeId, TimelineId,
    migration::{ObjectFailure, ObjectSample},
};

pub const DEFAULT_PROGRESS_TIMEOUT_SECONDS: u64 = 30;

/// How a deploy treats an unfinished backfill. Without one, every deploy is ordinary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeployMode {
    /// It waits for the end of the backfill.
    #[default]
    Ordinary,
    /// It replaces the code that converts the remaining objects.
    Hotfix,
    /// It converts the migrated objects back, and keeps the others.
    Revert,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DeployOptions {
    pub mode: DeployMode,
    /// The arguments of `--accept-change`.
    pub accepted_changes: Vec<String>,
    /// The maximum number of objects of one generation that the dry run checks in each vat. 0 omits the dry run.
    pub check_limit: Option<u64>,
    /// The deploy is refused if its dry run, or the backfill for which it waits, makes no progress for this long.
    pub progress_timeout_ms: u64,
    /// The active `version` of each class when the client began. The deploy is refused if another one has changed any.
    pub expected_versions: Option<BTreeMap<String, u32>>,
}

impl Default for DeployOptions {
    fn default() -> Self {
        Self {
            mode: DeployMode::Ordinary,
            accepted_changes: Vec::new(),
            check_limit: None,
            progress_timeout_ms: DEFAULT_PROGRESS_TIMEOUT_SECONDS * 1000,
            expected_versions: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum DeployResponse<Reply> {
    Pending(PendingDeploy),
    Done(Reply),
}

/// An unfinished deploy. It proceeds only if `node` receives a [`super::directory::DirectoryRequest::ContinueDeploy`]
/// within [`crate::migration::MIGRATION_LEASE_DURATION`], so it stores nothing after its client has exited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingDeploy {
    pub node: NodeId,
    pub operation_id: u64,
    pub progress: DeployProgress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeployProgress {
    /// The backfill of the active deploy is unfinished.
    Waiting(MigrationStatus),
    /// `object_count` is an estimate of the final `checked_count` of the dry run.
    Checking { checked_count: u64, object_count: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReply {
    /// The number that the deploy would get.
    pub version: DeployNumber,
    pub dry_run: Option<DryRunSummary>,
}

/// The result of a dry run in which no object has failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunSummary {
    pub checked_count: u64,
    /// See [`crate::migration::DryRunReport::changed_count`].
    pub changed_count: u64,
    /// At most one of each class.
    pub samples: Vec<ObjectSample>,
    /// The vats that a hotfix or a revert has omitted, because they or the vats that they call were unavailable.
    pub unchecked_vats: Vec<TimelineId>,
}

/// The order of the variants is part of the formats of the cluster map and of backups: append only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MigrationState {
    /// Each class has objects of one generation.
    #[default]
    Stable,
    /// Like `Stable`, during the dry run of a deploy. It is never stored.
    Checking,
    /// The leaders are upgrading the objects of the source generations.
    Backfilling,
    /// Only an access upgrades an object.
    Paused,
    /// Like `Paused`, for the objects of a release up to 0.3.0. Only
    /// [`super::directory::DirectoryRequest::StartLegacyBackfill`] starts their backfill.
    Unconfirmed,
}

impl MigrationState {
    pub fn has_backfill(self) -> bool {
        !matches!(self, Self::Stable | Self::Checking)
    }

    pub fn is_paused(self) -> bool {
        matches!(self, Self::Paused | Self::Unconfirmed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationStatus {
    pub deploy: DeployNumber,
    pub state: MigrationState,
    /// The classes of an unfinished backfill. Their counts omit `unavailable_vats`.
    pub classes: Vec<ClassProgress>,
    /// The number of objects whose last upgrade by the backfill has failed.
    pub failed_count: u64,
    /// At most [`crate::migration::MAX_REPORTED_FAILURE_COUNT`] of them.
    pub failures: Vec<ObjectFailure>,
    /// The vats that are not idle, and that no reachable node leads.
    pub unavailable_vats: Vec<TimelineId>,
    /// The idle vats whose objects all counts omit: those not read in time, or all in the progress of a deploy.
    pub idle_vat_count: u32,
    /// The objects of each generation that is outdated and has no backfill, after a salvage or an accepted rollback.
    pub unconverted_counts: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassProgress {
    pub class_name: String,
    /// The number of objects of the source generations.
    pub remaining_count: u64,
    /// That of the target generation, including new objects.
    pub current_count: u64,
}

impl MigrationStatus {
    pub fn count_remaining_objects(&self) -> u64 {
        self.classes.iter().map(|class| class.remaining_count).sum()
    }

    pub fn count_current_objects(&self) -> u64 {
        self.classes.iter().map(|class| class.current_count).sum()
    }
}
