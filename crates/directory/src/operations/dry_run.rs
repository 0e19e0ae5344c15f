//! Makes the leaders of all vats upgrade their objects in memory, with the code of a deploy that is not stored yet.
//!
//! It only finds errors early. No invariant depends on it, because each upgrade validates itself.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    Failure, IdleVats, NodeId, TimelineSet, Timelines,
    admin::deploy::{DeployProgress, DryRunSummary},
    migration::{DryRunPlan, DryRunReport},
};

use super::{deploy::get_transfer_time, refuse_request};
use crate::{
    activation::activate_page,
    context::Context,
    exchanges::Exchanges,
    message::{Answer, Body, ExchangeId, Question},
    migration::{format_failures, format_vats},
    repeated_survey::RepeatedSurvey,
};

/// The timeout for a node's receipt of the plan, and the minimum interval between two copies for one node.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time without progress, a dry run that may omit unavailable vats does so. It covers an election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);

pub struct DryRun {
    plan: DryRunPlan,
    may_omit_unavailable_vats: bool,
    progress_timeout: Duration,
    last_progress_time: Duration,
    unchecked_vats: TimelineSet,
    survey: RepeatedSurvey,
    start_survey: Option<ExchangeId>,
    nodes: BTreeMap<NodeId, NodeProgress>,
}

#[derive(Default)]
struct NodeProgress {
    next_start_time: Duration,
    /// In the vats that the node led when it received the plan.
    object_count: u64,
    report: DryRunReport,
    /// The counts of the reports that the node has lost by a restart or an expired lease.
    earlier_checked_count: u64,
    earlier_changed_count: u64,
}

impl DryRun {
    pub fn start(
        context: &mut Context,
        plan: DryRunPlan,
        may_omit_unavailable_vats: bool,
        progress_timeout: Duration,
    ) -> Self {
        Self {
            survey: RepeatedSurvey::start(context, Question::RenewDryRun(plan.id)),
            plan,
            may_omit_unavailable_vats,
            progress_timeout,
            last_progress_time: context.now,
            unchecked_vats: context.map.iter_vats().collect(),
            start_survey: None,
            nodes: BTreeMap::new(),
        }
    }

    pub fn get_progress(&self) -> DeployProgress {
        let checked_count = self.count_checked_objects();
        let object_count = checked_count.max(self.nodes.values().map(|node| node.object_count).sum());
        DeployProgress::Checking { checked_count, object_count }
    }

    /// Ends the dry run on the nodes when it has a result.
    pub fn poll_result(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Option<Result<DryRunSummary, Failure>> {
        let result = self.advance_round(context, exchanges, timelines).transpose()?;
        self.cancel_surveys(exchanges);
        context.map.get_nodes().into_iter().for_each(|node| context.send(node, Body::EndDryRun(self.plan.id)));
        Some(result)
    }

    /// The nodes continue until their leases expire, so that a repeat of the request finds their progress.
    pub fn cancel_surveys(&mut self, exchanges: &mut Exchanges) {
        self.survey.cancel_round(exchanges);
        if let Some(id) = self.start_survey.take() {
            exchanges.cancel_survey(id);
        }
    }

    fn advance_round(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Result<Option<DryRunSummary>, Failure> {
        if let Some(answers) = self.start_survey.and_then(|id| exchanges.take_answers(context, timelines, id)) {
            self.start_survey = None;
            for (node, answer) in answers {
                if let Answer::DryRunStarted { object_count } = answer {
                    self.nodes.entry(node).or_default().object_count = object_count;
                }
            }
        }
        let Some(answers) = self.survey.poll_answers(context, exchanges, timelines) else { return Ok(None) };
        let (mut idle_nodes, mut unavailable_vats) = (Vec::new(), TimelineSet::from_iter(context.map.iter_vats()));
        self.unchecked_vats = &self.unchecked_vats & &unavailable_vats;
        let mut idle_reports = Vec::new();
        for (node, answer) in answers {
            let Answer::DryRun { led_vats, idle_vats, report } = answer else { continue };
            idle_reports.push(idle_vats);
            led_vats.into_iter().for_each(|vat| _ = unavailable_vats.remove(vat));
            idle_nodes.extend(report.is_none().then_some(node));
            self.record_report(context.now, node, *report.unwrap_or_default())?;
        }
        self.refuse_failed_objects()?;
        unavailable_vats -= &IdleVats::find_confirmed(&idle_reports);
        activate_page(context, timelines, self.unchecked_vats.iter());
        let idle_time = context.now - self.last_progress_time;
        let omits_vats = self.may_omit_unavailable_vats
            && !unavailable_vats.is_empty()
            && idle_nodes.is_empty()
            && idle_time >= ELECTION_TIMEOUT.min(self.progress_timeout);
        if self.unchecked_vats.is_empty() || omits_vats {
            return Ok(Some(self.build_summary()));
        }
        if idle_time >= self.progress_timeout {
            return refuse_request(self.describe_timeout(unavailable_vats, idle_nodes.first()));
        }
        self.send_plan(context, exchanges, idle_nodes);
        Ok(None)
    }

    fn record_report(&mut self, now: Duration, node: NodeId, report: DryRunReport) -> Result<(), Failure> {
        if let Some(failure) = &report.load_failure {
            return refuse_request(format!(
                "nothing was deployed, because node={node} cannot load the code: {failure}"
            ));
        }
        let (progress, unchecked_count) = (self.nodes.entry(node).or_default(), self.unchecked_vats.len());
        report.checked_vats.iter().for_each(|&vat| _ = self.unchecked_vats.remove(vat));
        let earlier = std::mem::replace(&mut progress.report, report);
        if progress.report.checked_count < earlier.checked_count {
            progress.earlier_checked_count += earlier.checked_count;
            progress.earlier_changed_count += earlier.changed_count;
        }
        if self.unchecked_vats.len() < unchecked_count
            || progress.report.checked_count > earlier.checked_count
            || progress.report.scanned_row_count > earlier.scanned_row_count
        {
            self.last_progress_time = now;
        }
        Ok(())
    }

    fn send_plan(&mut self, context: &Context, exchanges: &mut Exchanges, mut nodes: Vec<NodeId>) {
        let timeout = START_TIMEOUT + get_transfer_time(&self.plan.bundle);
        nodes.retain(|&node| {
            self.start_survey.is_none()
                && context.poll_timer(&mut self.nodes.entry(node).or_default().next_start_time, timeout)
        });
        if !nodes.is_empty() {
            let question = Question::StartDryRun(self.plan.clone());
            self.start_survey = Some(exchanges.start_survey(context, nodes, question, timeout));
        }
    }

    fn count_checked_objects(&self) -> u64 {
        self.nodes.values().map(|node| node.earlier_checked_count + node.report.checked_count).sum()
    }

    fn refuse_failed_objects(&self) -> Result<(), Failure> {
        let failed_count: u64 = self.nodes.values().map(|node| node.report.failed_count).sum();
        if failed_count == 0 {
            return Ok(());
        }
        let failures: Vec<_> = self.nodes.values().flat_map(|node| node.report.failures.clone()).collect();
        refuse_request(format!(
            "nothing was changed, because the dry run cannot upgrade some objects; it stopped at \
             failed_count={failed_count}, checked_count={}:{}",
            self.count_checked_objects(),
            format_failures(&failures)
        ))
    }

    fn build_summary(&self) -> DryRunSummary {
        let mut samples: Vec<_> = self.nodes.values().flat_map(|node| node.report.samples.clone()).collect();
        samples.sort_by_cached_key(|sample| (sample.class_name.clone(), sample.before == sample.after));
        samples.dedup_by(|sample, earlier| sample.class_name == earlier.class_name);
        DryRunSummary {
            checked_count: self.count_checked_objects(),
            changed_count: self.nodes.values().map(|node| node.earlier_changed_count + node.report.changed_count).sum(),
            samples,
            unchecked_vats: self.unchecked_vats.iter().collect(),
        }
    }

    fn describe_timeout(&self, unavailable_vats: TimelineSet, idle_node: Option<&NodeId>) -> String {
        let cause = match idle_node {
            _ if !unavailable_vats.is_empty() => {
                format!("{} are unavailable", format_vats(&Vec::from_iter(unavailable_vats.iter())))
            }
            Some(node) => format!("node={node} is running the dry run of another deploy"),
            None => format!("{} are unchecked", format_vats(&Vec::from_iter(self.unchecked_vats.iter()))),
        };
        format!(
            "nothing was changed, because the dry run made no progress for timeout={:?}: {cause}; repeat the command \
             later, or omit the dry run with `--check-limit 0`",
            self.progress_timeout
        )
    }
}
