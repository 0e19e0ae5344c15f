//! What the directory asks of the leaders of vats during a migration, and what they report.
//!
//! A node keeps none of this on disk, and works only under a **lease**: for [`MIGRATION_LEASE_DURATION`] after the last
//! command. So a node that restarts or is partitioned does not continue a backfill that was paused or replaced meanwhile.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClassId, DeployNumber, Failure, ObjectId, TimelineId};

pub const MIGRATION_LEASE_DURATION: Duration = Duration::from_secs(5);
/// The maximum length of the `failures` of one node's report.
pub const MAX_REPORTED_FAILURE_COUNT: usize = 20;

/// One generation of a class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassGeneration {
    pub class: ClassId,
    pub class_name: String,
    pub generation: u32,
    /// The column of the [`crate::KeySpace::ClassCount`] row that counts its objects.
    pub count_column: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationCommand {
    /// Starts the backfill of `deploy` in place of any other, or renews its lease.
    RunBackfill {
        deploy: DeployNumber,
        sources: Vec<ClassGeneration>,
    },
    /// Ends the lease of the backfill, and keeps its report. The next `RunBackfill` retries failed objects at once.
    PauseBackfill,
    /// Starts a dry run, or renews its lease. It has no effect while a dry run with a higher id has a lease.
    StartDryRun(DryRunPlan),
    RenewDryRun {
        id: u64,
    },
    EndDryRun {
        id: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunPlan {
    /// Random, and never used for another plan.
    pub id: u64,
    /// The number for which `bundle` was planned.
    pub deploy: DeployNumber,
    pub bundle: Bytes,
    pub sources: Vec<ClassGeneration>,
    /// The maximum number of objects of each source to check in one vat.
    pub check_limit: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectFailure {
    pub timeline: TimelineId,
    pub object: ObjectId,
    pub class_name: String,
    pub failure: Failure,
}

/// The fields of one object before and after its upgrade, as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSample {
    pub timeline: TimelineId,
    pub object: ObjectId,
    pub class_name: String,
    pub before: String,
    pub after: String,
}

/// The failed objects in the vats that one node leads. The class counts show the progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillReport {
    /// The rows that the first pass of each vat has read. Retries add nothing, so it rises only with progress.
    pub scanned_row_count: u64,
    pub failed_count: u64,
    pub failures: Vec<ObjectFailure>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunReport {
    /// The node cannot load the bundle, and checks nothing.
    pub load_failure: Option<Failure>,
    /// In ascending order. Each was checked whole within one confirmed leadership, and its failures are in this report.
    pub checked_vats: Vec<TimelineId>,
    /// An object counts again after a change of its leader.
    pub checked_count: u64,
    /// The checked objects whose upgrade sends a message, or writes anything but headers and class counts.
    pub changed_count: u64,
    /// The object rows of any class that were read, and one for each page of a collection's entries.
    pub scanned_row_count: u64,
    pub failed_count: u64,
    pub failures: Vec<ObjectFailure>,
    /// At most one of each class.
    pub samples: Vec<ObjectSample>,
}

/// What the transaction layer of a node reports to its directory layer.
pub trait MigrationReports {
    /// Returns an empty report unless the node has run the backfill of `deploy`.
    fn get_backfill_report(&self, deploy: DeployNumber) -> BackfillReport;

    /// Returns `None` unless the node has the dry run. It then needs [`MigrationCommand::StartDryRun`].
    fn get_dry_run_report(&self, id: u64) -> Option<DryRunReport>;
}
