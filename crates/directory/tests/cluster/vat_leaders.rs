//! Replaces the part that a node's transaction layer has in a migration. The tests write the class counts themselves.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{DeployNumber, TimelineEvent, TimelineId, migration::*};

#[derive(Default)]
pub struct VatLeaders {
    led_timelines: BTreeSet<TimelineId>,
    /// The deploy whose backfill runs, and until when.
    lease: Option<(DeployNumber, Duration)>,
    pub dry_run_id: Option<u64>,
    /// No vat finishes its dry run.
    pub is_dry_run_blocked: bool,
    pub checked_count: u64,
    pub failures: Vec<ObjectFailure>,
}

impl VatLeaders {
    pub fn get_running_backfill(&self, now: Duration) -> Option<DeployNumber> {
        self.lease.filter(|&(_, expiry_time)| now < expiry_time).map(|(deploy, _)| deploy)
    }

    pub fn handle_timeline_event(&mut self, event: TimelineEvent) {
        match event {
            TimelineEvent::LeadershipGained { timeline, .. } => _ = self.led_timelines.insert(timeline),
            TimelineEvent::LeadershipLost { timeline } => _ = self.led_timelines.remove(&timeline),
            _ => {}
        }
    }

    pub fn handle_command(&mut self, now: Duration, command: MigrationCommand) {
        match command {
            MigrationCommand::RunBackfill { deploy, .. } => self.lease = Some((deploy, now + MIGRATION_LEASE_DURATION)),
            MigrationCommand::PauseBackfill => self.lease = None,
            MigrationCommand::StartDryRun(plan) => self.dry_run_id = self.dry_run_id.max(Some(plan.id)),
            MigrationCommand::RenewDryRun { .. } => {}
            MigrationCommand::EndDryRun { id } => _ = self.dry_run_id.take_if(|running_id| *running_id == id),
        }
    }
}

impl MigrationReports for VatLeaders {
    fn get_backfill_report(&self, _: DeployNumber) -> BackfillReport {
        BackfillReport {
            failed_count: self.failures.len() as u64,
            failures: self.failures.clone(),
            ..Default::default()
        }
    }

    fn get_dry_run_report(&self, id: u64) -> Option<DryRunReport> {
        (self.dry_run_id == Some(id)).then(|| DryRunReport {
            checked_vats: self.led_timelines.iter().copied().filter(|_| !self.is_dry_run_blocked).collect(),
            checked_count: self.checked_count,
            failed_count: self.failures.len() as u64,
            failures: self.failures.clone(),
            ..DryRunReport::default()
        })
    }
}
