//! This node's part in a migration: the backfill and the dry run of the vats that it leads, under the directory's leases.

mod backfill;
mod dry_run;

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{
    Candidate, DeployNumber, Failure, Reference, TimelineId,
    migration::{
        BackfillReport, DryRunPlan, DryRunReport, MIGRATION_LEASE_DURATION, MigrationCommand, MigrationReports,
        ObjectFailure,
    },
};

pub(crate) use self::dry_run::discard_upgrade;
use self::{backfill::Backfill, dry_run::DryRun};
use crate::{
    Transactions,
    context::Context,
    executor::Executor,
    scan::{Pacer, ScanJob, Scanner, Selection, StepBudget},
};

/// Returns the object of the upgrade with `arguments`, or `None` if they have the format of another engine, such as the simulator's.
pub(crate) fn find_upgraded_object(arguments: &[u8]) -> Option<Reference> {
    vatline_value::Value::decode(arguments).ok()?.as_array()?.first()?.as_reference()
}

/// How often the engine is asked whether it has loaded the code that a scan needs.
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(10);

struct LeasedScan<Job: ScanJob> {
    scanner: Scanner<Job>,
    expires_at: Duration,
}

pub(crate) struct Migrations {
    /// Ordered, so that a sweep can continue after any of them.
    led_vats: BTreeSet<TimelineId>,
    /// It outlasts its lease, for its report and its position.
    backfill: Option<LeasedScan<Backfill>>,
    dry_run: Option<LeasedScan<DryRun>>,
    pacer: Pacer,
    /// When a step is next needed if no input arrives.
    deadline: Duration,
    seeds: blake3::OutputReader,
}

impl Migrations {
    /// `seed` must be secret and differ for each process.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            led_vats: BTreeSet::new(),
            backfill: None,
            dry_run: None,
            pacer: Pacer::default(),
            deadline: Duration::MAX,
            seeds: blake3::Hasher::new_keyed(seed).update(b"migrations").finalize_xof(),
        }
    }

    pub fn handle_leadership_gain(&mut self, vat: TimelineId) {
        self.led_vats.insert(vat);
    }

    pub fn handle_leadership_loss(&mut self, executor: &mut Executor, vat: TimelineId) {
        self.led_vats.remove(&vat);
        self.backfill.iter_mut().for_each(|scan| scan.scanner.handle_leadership_loss(executor, vat));
        self.dry_run.iter_mut().for_each(|scan| scan.scanner.handle_leadership_loss(executor, vat));
    }

    pub fn handle_command(&mut self, executor: &mut Executor, now: Duration, command: MigrationCommand) {
        let expires_at = now + MIGRATION_LEASE_DURATION;
        self.deadline = now;
        match command {
            MigrationCommand::RunBackfill { deploy, sources } => match &mut self.backfill {
                Some(scan) if scan.scanner.job.deploy == deploy => scan.expires_at = expires_at,
                Some(scan) if scan.scanner.job.deploy > deploy => {}
                backfill => {
                    let mut seed = [0; 32];
                    self.seeds.fill(&mut seed);
                    let selection = Selection { generations: sources, limit: u64::MAX };
                    let scanner = Scanner::new(Backfill::new(deploy, &seed), selection);
                    cancel_scan(executor, backfill.replace(LeasedScan { scanner, expires_at }));
                }
            },
            MigrationCommand::PauseBackfill => {
                if let Some(scan) = &mut self.backfill {
                    scan.expires_at = now;
                    scan.scanner.job.reset_backoff();
                }
            }
            MigrationCommand::StartDryRun(DryRunPlan { id, deploy, bundle, sources, check_limit }) => {
                if self.dry_run.as_ref().is_some_and(|scan| now < scan.expires_at && scan.scanner.job.get_id() >= id) {
                    return self.set_dry_run_expiry(id, expires_at);
                }
                let selection = Selection { generations: sources, limit: check_limit.unwrap_or(u64::MAX) };
                let scanner = Scanner::new(DryRun::new(Candidate { id, deploy, bundle }), selection);
                cancel_scan(executor, self.dry_run.replace(LeasedScan { scanner, expires_at }));
            }
            MigrationCommand::RenewDryRun { id } => self.set_dry_run_expiry(id, expires_at),
            MigrationCommand::EndDryRun { id } => self.set_dry_run_expiry(id, now),
        }
    }

    fn set_dry_run_expiry(&mut self, id: u64, expires_at: Duration) {
        if let Some(scan) = self.dry_run.as_mut().filter(|scan| scan.scanner.job.get_id() == id) {
            scan.expires_at = expires_at;
        }
    }

    pub fn get_deadline(&self, executor: &Executor) -> Duration {
        let deadline = if executor.has_scan_results() { Duration::ZERO } else { self.deadline };
        deadline.max(self.pacer.get_earliest_step_time())
    }

    /// Does a bounded part of the scans, unless it is too early for that.
    pub fn run_step(&mut self, executor: &mut Executor, context: &mut Context, has_queued_turns: bool) {
        if self.get_deadline(executor) == Duration::MAX {
            return;
        }
        let Some(mut budget) = self.pacer.begin_step(context, has_queued_turns) else { return };
        let now = context.host.now.monotonic;
        for (id, answer) in executor.take_scan_results() {
            match (&mut self.backfill, &mut self.dry_run) {
                (Some(scan), _) if scan.scanner.has_task(id) => scan.scanner.handle_answer(now, id, answer),
                (_, Some(scan)) if scan.scanner.has_task(id) => scan.scanner.handle_answer(now, id, answer),
                _ => {}
            }
        }
        // An operator waits for the dry run. During a backfill it is that of a hotfix or a revert, which replaces the backfill.
        let dry_run_deadline = self.advance_dry_run(executor, context, &mut budget);
        let backfill_deadline = self.advance_backfill(executor, context, &mut budget);
        let has_work = self.pacer.end_step(context.host, budget);
        self.deadline = if has_work { now } else { dry_run_deadline.min(backfill_deadline) };
    }

    /// Returns the dry run's deadline.
    fn advance_dry_run(&mut self, executor: &mut Executor, context: &mut Context, budget: &mut StepBudget) -> Duration {
        let now = context.host.now.monotonic;
        cancel_scan(executor, self.dry_run.take_if(|scan| now >= scan.expires_at));
        let Some(LeasedScan { scanner, expires_at }) = &mut self.dry_run else {
            if context.services.candidate.take().is_some() {
                context.host.engine.unload_candidate();
            }
            return Duration::MAX;
        };
        if !scanner.job.load_candidate(context) {
            return now + LOAD_POLL_INTERVAL;
        }
        scanner.run_step(executor, context, &self.led_vats, budget);
        scanner.get_deadline(now).min(*expires_at)
    }

    /// Returns the backfill's deadline.
    fn advance_backfill(
        &mut self,
        executor: &mut Executor,
        context: &mut Context,
        budget: &mut StepBudget,
    ) -> Duration {
        let (now, installed_deploy) = (context.host.now.monotonic, context.host.engine.get_deploy());
        cancel_scan(executor, self.backfill.take_if(|scan| scan.scanner.job.deploy < installed_deploy));
        let Some(LeasedScan { scanner, .. }) = self.backfill.as_mut().filter(|scan| now < scan.expires_at) else {
            return Duration::MAX;
        };
        if scanner.job.deploy > installed_deploy {
            return now + LOAD_POLL_INTERVAL;
        }
        scanner.run_step(executor, context, &self.led_vats, budget);
        scanner.get_deadline(now)
    }
}

impl MigrationReports for Transactions {
    fn get_backfill_report(&self, deploy: DeployNumber) -> BackfillReport {
        let backfill = self.migrations.backfill.as_ref().map(|scan| &scan.scanner.job);
        backfill.filter(|backfill| backfill.deploy == deploy).map(Backfill::create_report).unwrap_or_default()
    }

    fn get_dry_run_report(&self, id: u64) -> Option<DryRunReport> {
        let dry_run = self.migrations.dry_run.as_ref().map(|scan| &scan.scanner.job);
        dry_run.filter(|dry_run| dry_run.get_id() == id).map(DryRun::create_report)
    }
}

fn cancel_scan(executor: &mut Executor, scan: Option<LeasedScan<impl ScanJob>>) {
    scan.into_iter().for_each(|scan| scan.scanner.cancel_tasks(executor));
}

fn describe_failure(selection: &Selection, object: &Reference, failure: Failure) -> ObjectFailure {
    let class_name = selection.get_class_name(object).to_owned();
    ObjectFailure { timeline: object.timeline, object: object.object, class_name, failure }
}
