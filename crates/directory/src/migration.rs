//! Answers the questions about dry runs and backfills, and passes their commands to the leaders of this node's vats.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    DeployNumber, Key, KeyRange, KeySpace, Row, TimelineId, TimelineSet, Timelines,
    admin::deploy::MigrationState,
    decode_counter,
    migration::{
        ClassGeneration, DryRunPlan, MIGRATION_LEASE_DURATION, MigrationCommand, MigrationReports, ObjectFailure,
    },
};
use vatline_replication::Replicator;

use crate::{
    Event,
    context::Context,
    message::{Answer, IdleObjectCounts, MigrationAnswer, ObjectCounts},
    retirement::Retirement,
};

const MAX_LISTED_ITEM_COUNT: usize = 10;
/// Half of the time for which the asking node waits.
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns an indented line for each of the first `failures`.
pub fn format_failures(failures: &[ObjectFailure]) -> String {
    let format_line = |ObjectFailure { timeline, object, class_name, failure }: &ObjectFailure| {
        let frame = failure.stack.iter().flat_map(|stack| stack.lines()).next();
        let position = frame.map(|frame| format!(", {}", frame.trim())).unwrap_or_default();
        format!("\n  {class_name}({timeline}/{object}): {failure}{position}")
    };
    failures.iter().take(MAX_LISTED_ITEM_COUNT).map(format_line).collect()
}

pub fn format_vats(vats: &[TimelineId]) -> String {
    let listed: Vec<_> = vats.iter().take(MAX_LISTED_ITEM_COUNT).map(ToString::to_string).collect();
    format!("timelines=[{}{}]", listed.join(", "), if vats.len() > listed.len() { ", ..." } else { "" })
}

/// The backfill in the vats that this node leads.
#[derive(Default)]
pub struct LocalBackfill {
    deploy: DeployNumber,
    /// They have no object of a source generation, and can get none, whichever node leads them.
    pub finished_vats: TimelineSet,
    /// Both are from the last [`Self::advance_backfill`].
    pub remaining_count: u64,
    pub failed_count: u64,
}

impl LocalBackfill {
    /// Answers [`crate::message::Question::RunBackfill`]. `retirement` has the sources of the map's deploy.
    pub fn advance_backfill(
        &mut self,
        context: &mut Context,
        timelines: &mut impl Timelines,
        retirement: &mut Retirement,
        reports: &dyn MigrationReports,
        deploy: DeployNumber,
    ) -> Answer {
        let Some(migration) = context.map.get_backfill().filter(|_| context.map.deploy_number() == deploy) else {
            return Answer::FinishedVats(TimelineSet::default());
        };
        if std::mem::replace(&mut self.deploy, deploy) != deploy {
            self.finished_vats = TimelineSet::default();
        }
        (self.remaining_count, self.failed_count) = (0, reports.get_backfill_report(deploy).failed_count);
        for vat in context.list_led_vats() {
            if !self.finished_vats.contains(vat) {
                let object_count = count_objects(timelines, vat, &migration.sources, u64::MAX);
                self.remaining_count += object_count;
                if object_count == 0 && retirement.poll_search(timelines, vat) {
                    self.finished_vats.insert(vat);
                }
            }
        }
        context.events.push_back(Event::Migration(match migration.state {
            MigrationState::Backfilling => MigrationCommand::RunBackfill { deploy, sources: migration.sources.clone() },
            _ => MigrationCommand::PauseBackfill,
        }));
        Answer::FinishedVats(self.finished_vats.clone())
    }
}

/// Answers [`crate::message::Question::Migration`].
pub fn describe_migration(
    context: &mut Context,
    backfill: &LocalBackfill,
    replicator: &mut Replicator,
    reports: &dyn MigrationReports,
) -> Answer {
    // The reply to a pause follows this answer, so the backfill has stopped by then.
    if context.map.get_migration_state().is_paused() {
        context.events.push_back(Event::Migration(MigrationCommand::PauseBackfill));
    }
    let led_vats = context.list_led_vats();
    Answer::Migration(Box::new(MigrationAnswer {
        counts: sum_counts(context, led_vats.iter().map(|&vat| read_counts(replicator, vat))),
        led_vats,
        idle_vats: replicator.list_idle_vats(),
        idle_ends: replicator.list_idle_ends(),
        finished_vat_count: backfill.finished_vats.len() as u64,
        report: reports.get_backfill_report(context.map.deploy_number()),
    }))
}

/// The rows that other threads load for one [`crate::message::Question::IdleObjectCounts`].
pub struct IdleCountLoad {
    /// The answer omits those that remain at the deadline.
    pub uncached_vats: TimelineSet,
    deadline: Duration,
}

impl IdleCountLoad {
    pub fn start(now: Duration, replicator: &mut Replicator, vats: &TimelineSet) -> Self {
        Self { uncached_vats: select_uncached_vats(replicator, vats, true), deadline: now + LOAD_TIMEOUT }
    }

    pub fn poll_rows(&mut self, replicator: &mut Replicator) {
        self.uncached_vats = select_uncached_vats(replicator, &self.uncached_vats, false);
    }

    pub fn has_ended(&self, now: Duration) -> bool {
        self.uncached_vats.is_empty() || now >= self.deadline
    }
}

fn select_uncached_vats(replicator: &mut Replicator, vats: &TimelineSet, starts_loads: bool) -> TimelineSet {
    let range = KeyRange::from_space(KeySpace::ClassCount);
    vats.iter().filter(|&vat| !replicator.probe_committed_row(vat, &range, starts_loads)).collect()
}

/// Answers [`crate::message::Question::IdleObjectCounts`].
pub fn count_idle_objects(context: &Context, replicator: &Replicator, vats: &TimelineSet) -> Answer {
    let range = KeyRange::from_space(KeySpace::ClassCount);
    let rows = Vec::from_iter(vats.iter().filter_map(|vat| replicator.read_committed_row(vat, &range)));
    Answer::IdleObjectCounts(IdleObjectCounts { vat_count: rows.len() as u32, counts: sum_counts(context, rows) })
}

fn sum_counts(context: &Context, rows: impl IntoIterator<Item = Row>) -> ObjectCounts {
    let mut totals = BTreeMap::<Vec<u8>, u64>::new();
    for row in rows {
        for (column, cell) in row.columns() {
            *totals.entry(column.to_vec()).or_default() += decode_count(Some(cell));
        }
    }
    let unconverted = (totals.iter())
        .map(|(column, &count)| (String::from_utf8_lossy(column).into_owned(), count))
        .filter(|(column, count)| *count > 0 && context.map.omits_generation(column))
        .collect();
    ObjectCounts { totals, unconverted }
}

/// Answers [`crate::message::Question::StartDryRun`].
pub fn start_dry_run(context: &mut Context, timelines: &mut impl Timelines, plan: DryRunPlan) -> Answer {
    let max_count = plan.check_limit.unwrap_or(u64::MAX);
    let vats = context.list_led_vats().into_iter();
    let object_count = vats.map(|vat| count_objects(timelines, vat, &plan.sources, max_count)).sum();
    context.events.push_back(Event::Migration(MigrationCommand::StartDryRun(plan)));
    Answer::DryRunStarted { object_count }
}

/// Answers [`crate::message::Question::RenewDryRun`].
pub fn renew_dry_run(
    context: &mut Context,
    timelines: &impl Timelines,
    reports: &dyn MigrationReports,
    id: u64,
) -> Answer {
    context.dry_run_expiry_time = context.now + MIGRATION_LEASE_DURATION;
    context.events.push_back(Event::Migration(MigrationCommand::RenewDryRun { id }));
    Answer::DryRun {
        led_vats: context.list_led_vats(),
        idle_vats: timelines.list_idle_vats(),
        report: reports.get_dry_run_report(id).map(Box::new),
    }
}

pub fn end_dry_run(context: &mut Context, id: u64) {
    context.dry_run_expiry_time = Duration::ZERO;
    context.events.push_back(Event::Migration(MigrationCommand::EndDryRun { id }));
}

/// Counts at most `max_count` objects of each of `generations`.
fn count_objects(
    timelines: &mut impl Timelines,
    vat: TimelineId,
    generations: &[ClassGeneration],
    max_count: u64,
) -> u64 {
    let counts = read_counts(timelines, vat);
    let cells = generations.iter().map(|generation| counts.get_column(generation.count_column.as_bytes()));
    cells.map(|cell| decode_count(cell).min(max_count)).sum()
}

pub fn read_counts(timelines: &mut impl Timelines, vat: TimelineId) -> Row {
    timelines.read_row(vat, &Key::new(KeySpace::ClassCount))
}

fn decode_count(cell: Option<&[u8]>) -> u64 {
    decode_counter(cell).max(0) as u64
}
