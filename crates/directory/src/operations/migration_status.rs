//! Combines the nodes' answers into the status of the migration, and waits for the end of a backfill.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    Failure, IdleVats, TimelineSet, Timelines,
    admin::deploy::{ClassProgress, MigrationStatus},
    migration::MAX_REPORTED_FAILURE_COUNT,
};

use super::refuse_request;
use crate::{
    context::Context,
    exchanges::{Answers, Exchanges},
    message::{Answer, MigrationAnswer, Question},
    migration::{format_failures, format_vats},
    repeated_survey::RepeatedSurvey,
};

fn iter_answers(answers: &Answers) -> impl Iterator<Item = &MigrationAnswer> {
    answers.values().filter_map(|answer| if let Answer::Migration(answer) = answer { Some(&**answer) } else { None })
}

pub fn build_migration_status(context: &Context, answers: &Answers) -> MigrationStatus {
    let idle_vats = IdleVats::find_confirmed(iter_answers(answers).map(|answer| &answer.idle_vats));
    let mut unavailable_vats = TimelineSet::from_range(0..context.map.timeline_count());
    unavailable_vats -= &iter_answers(answers).flat_map(|answer| &answer.led_vats).copied().collect();
    unavailable_vats -= &idle_vats;
    let mut unconverted_counts = BTreeMap::<String, u64>::new();
    // The map of a node can precede the deploy that has started a generation.
    let counts = iter_answers(answers).flat_map(|answer| &answer.unconverted_counts);
    for (column, count) in counts.filter(|(column, _)| context.map.omits_generation(column)) {
        *unconverted_counts.entry(column.clone()).or_default() += count;
    }
    let status = MigrationStatus {
        unconverted_counts,
        deploy: context.map.deploy_number(),
        state: context.get_migration_state(),
        unavailable_vats: context.map.select_vats(&unavailable_vats).collect(),
        idle_vat_count: idle_vats.len() as u32,
        ..MigrationStatus::default()
    };
    let Some(migration) = context.map.get_backfill() else { return status };
    let count_objects = |column: &String| -> u64 {
        iter_answers(answers).filter_map(|answer| answer.object_counts.get(column.as_bytes())).sum()
    };
    let mut remaining_counts = BTreeMap::<&String, u64>::new();
    for source in &migration.sources {
        *remaining_counts.entry(&source.class_name).or_default() += count_objects(&source.count_column);
    }
    let classes = remaining_counts.into_iter().map(|(class_name, remaining_count)| ClassProgress {
        class_name: class_name.clone(),
        remaining_count,
        current_count: migration.target_columns.get(class_name).map_or(0, count_objects),
    });
    let failures = iter_answers(answers).flat_map(|answer| &answer.report.failures);
    MigrationStatus {
        classes: classes.collect(),
        failed_count: iter_answers(answers).map(|answer| answer.report.failed_count).sum(),
        failures: failures.take(MAX_REPORTED_FAILURE_COUNT).cloned().collect(),
        ..status
    }
}

/// Follows a backfill for a deploy that waits until the map shows its end.
pub struct BackfillWait {
    survey: RepeatedSurvey,
    progress_timeout: Duration,
    last_progress_time: Duration,
    /// The rows that the nodes have scanned, plus the vats that they have finished.
    scanned_count: u64,
    /// From the last round.
    pub status: MigrationStatus,
}

impl BackfillWait {
    pub fn start(context: &mut Context, progress_timeout: Duration) -> Self {
        let (deploy, state) = (context.map.deploy_number(), context.get_migration_state());
        Self {
            survey: RepeatedSurvey::start(context, Question::Migration),
            progress_timeout,
            last_progress_time: context.now,
            scanned_count: 0,
            status: MigrationStatus { deploy, state, ..MigrationStatus::default() },
        }
    }

    /// Fails when the backfill has made no progress for `progress_timeout`.
    pub fn check_progress(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Result<(), Failure> {
        let Some(answers) = self.survey.poll_answers(context, exchanges, timelines) else { return Ok(()) };
        let earlier_status = std::mem::replace(&mut self.status, build_migration_status(context, &answers));
        let scanned_count =
            iter_answers(&answers).map(|answer| answer.report.scanned_row_count + answer.finished_vat_count).sum();
        let is_scanning = std::mem::replace(&mut self.scanned_count, scanned_count) < scanned_count;
        if is_scanning || self.status.count_remaining_objects() < earlier_status.count_remaining_objects() {
            self.last_progress_time = context.now;
        } else if context.now - self.last_progress_time >= self.progress_timeout {
            return refuse_request(self.describe_timeout());
        }
        Ok(())
    }

    pub fn cancel_survey(&mut self, exchanges: &mut Exchanges) {
        self.survey.cancel_round(exchanges);
    }

    fn describe_timeout(&self) -> String {
        let MigrationStatus { deploy, state, failed_count, failures, unavailable_vats, .. } = &self.status;
        let mut message = format!(
            "nothing was deployed, because the backfill of version={deploy} has remaining_count={} and made no progress \
             for timeout={:?}; only `vatline deploy --hotfix` and `--revert` do not wait for it",
            self.status.count_remaining_objects(),
            self.progress_timeout
        );
        if state.is_paused() {
            message += "\nit is paused; run `vatline migration resume`";
        }
        if !unavailable_vats.is_empty() {
            message += &format!("\nit ends only after the unavailable {} return", format_vats(unavailable_vats));
        }
        if *failed_count > 0 {
            message +=
                &format!("\nthe upgrade fails for failed_count={failed_count} objects:{}", format_failures(failures));
        }
        message
    }
}
