//! Combines the nodes' answers into the status of the migration, and waits for the end of a backfill.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use vatline_model::{
    Failure, IdleEnds, IdleVats, NodeId, TimelineSet, Timelines,
    admin::deploy::{ClassProgress, MigrationStatus},
    migration::MAX_REPORTED_FAILURE_COUNT,
};

use super::{STATUS_TIMEOUT, refuse_request};
use crate::{
    context::Context,
    exchanges::{Answers, Exchanges},
    message::{Answer, ExchangeId, IdleObjectCounts, MigrationAnswer, Question},
    migration::{format_failures, format_vats},
    repeated_survey::RepeatedSurvey,
};

/// How many idle replicas a node reads for one question.
const PAGE_VAT_COUNT: usize = 1024;
/// Bounds the size of one question.
const MAX_PAGE_COUNT: usize = 16;
/// After this time, the status omits the remaining idle vats and reports their number.
const IDLE_COUNT_TIMEOUT: Duration = Duration::from_secs(3);

fn iter_answers(answers: &Answers) -> impl Iterator<Item = &MigrationAnswer> {
    answers.values().filter_map(|answer| if let Answer::Migration(answer) = answer { Some(&**answer) } else { None })
}

/// Asks the leaders, and then one replica of each idle vat, a page at a time.
pub struct StatusSurvey {
    survey: ExchangeId,
    /// Those to [`Question::Migration`], with the time after which no page is requested.
    answers: Option<(Answers, Duration)>,
    unrequested_vats: BTreeMap<NodeId, TimelineSet>,
    idle_counts: Vec<IdleObjectCounts>,
}

impl StatusSurvey {
    /// `survey` asks [`Question::Migration`].
    pub fn new(survey: ExchangeId) -> Self {
        Self { survey, answers: None, unrequested_vats: BTreeMap::new(), idle_counts: Vec::new() }
    }

    pub fn poll_status(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Option<MigrationStatus> {
        let latest = exchanges.take_answers(context, timelines, self.survey)?;
        let (answers, deadline) = match &mut self.answers {
            Some(first) => {
                self.unrequested_vats.retain(|node, _| latest.contains_key(node));
                for answer in latest.into_values() {
                    if let Answer::IdleObjectCounts(counts) = answer {
                        self.idle_counts.push(counts);
                    }
                }
                first
            }
            None => {
                self.unrequested_vats = list_current_idle_replicas(&latest);
                self.answers.insert((latest, context.now + IDLE_COUNT_TIMEOUT))
            }
        };
        let pages = take_pages(&mut self.unrequested_vats);
        if pages.is_empty() || context.now >= *deadline {
            return Some(build_migration_status(context, answers, &self.idle_counts));
        }
        let nodes = self.unrequested_vats.keys().copied();
        self.survey = exchanges.start_survey(context, nodes, Question::IdleObjectCounts(pages), STATUS_TIMEOUT);
        context.wake_now();
        None
    }
}

/// Gives each vat to at most one node, and removes it from the `vats_by_node` of all.
fn take_pages(vats_by_node: &mut BTreeMap<NodeId, TimelineSet>) -> BTreeMap<NodeId, TimelineSet> {
    vats_by_node.retain(|_, vats| !vats.is_empty());
    let (mut pages, mut taken_vats) = (BTreeMap::new(), TimelineSet::default());
    for (&node, vats) in vats_by_node.iter().take(MAX_PAGE_COUNT) {
        let page = vats.iter().filter(|&vat| !taken_vats.contains(vat)).take(PAGE_VAT_COUNT).collect();
        taken_vats |= &page;
        pages.insert(node, page);
    }
    vats_by_node.values_mut().for_each(|vats| *vats -= &taken_vats);
    pages
}

fn list_led_vats(answers: &Answers) -> TimelineSet {
    iter_answers(answers).flat_map(|answer| &answer.led_vats).copied().collect()
}

fn list_idle_vats(answers: &Answers) -> TimelineSet {
    let mut vats = IdleVats::find_confirmed(iter_answers(answers).map(|answer| &answer.idle_vats));
    vats -= &list_led_vats(answers);
    vats
}

/// In an idle majority, the replicas with the most turns have all of them.
fn list_current_idle_replicas(answers: &Answers) -> BTreeMap<NodeId, TimelineSet> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (&node, answer) in answers {
        let Answer::Migration(answer) = answer else { continue };
        for IdleEnds { turn_count, vats, .. } in &answer.idle_ends {
            groups.entry(Reverse(turn_count)).or_default().push((node, vats));
        }
    }
    let (mut remaining_vats, mut vats_by_node) = (list_idle_vats(answers), BTreeMap::<_, TimelineSet>::new());
    for group in groups.into_values() {
        group.iter().for_each(|&(node, vats)| *vats_by_node.entry(node).or_default() |= &(vats & &remaining_vats));
        group.iter().for_each(|&(_, vats)| remaining_vats -= vats);
    }
    vats_by_node
}

fn build_migration_status(context: &Context, answers: &Answers, idle_counts: &[IdleObjectCounts]) -> MigrationStatus {
    let idle_vats = list_idle_vats(answers);
    let iter_counts =
        || iter_answers(answers).map(|answer| &answer.counts).chain(idle_counts.iter().map(|idle| &idle.counts));
    let mut unavailable_vats = TimelineSet::from_range(0..context.map.timeline_count());
    unavailable_vats -= &list_led_vats(answers);
    unavailable_vats -= &idle_vats;
    let mut unconverted_counts = BTreeMap::<String, u64>::new();
    // The map of a node can precede the deploy that has started a generation.
    let counts = iter_counts().flat_map(|counts| &counts.unconverted);
    for (column, count) in counts.filter(|(column, _)| context.map.omits_generation(column)) {
        *unconverted_counts.entry(column.clone()).or_default() += count;
    }
    let status = MigrationStatus {
        unconverted_counts,
        deploy: context.map.deploy_number(),
        state: context.get_migration_state(),
        unavailable_vats: context.map.select_vats(&unavailable_vats).collect(),
        idle_vat_count: idle_vats.len() as u32 - idle_counts.iter().map(|idle| idle.vat_count).sum::<u32>(),
        ..MigrationStatus::default()
    };
    let Some(migration) = context.map.get_backfill() else { return status };
    let count_objects =
        |column: &String| -> u64 { iter_counts().filter_map(|counts| counts.totals.get(column.as_bytes())).sum() };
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
        let earlier_status = std::mem::replace(&mut self.status, build_migration_status(context, &answers, &[]));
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
