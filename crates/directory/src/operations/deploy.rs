//! Performs a deploy: checks it against the latest one, stores it, and waits until the nodes have installed it.
//!
//! A [`DeployPlan`] lists the generations of objects that the new code cannot read. The deploy proceeds only if no
//! timeline stores such an object, or a message that the code cannot handle. The plan is stored only on top of the
//! deploy that it was made for.
//!
//! An ordinary deploy is planned only after the backfill of that one has ended, so no class gets a third generation. A
//! deploy that has a backfill of its own passes a [`DryRun`] first.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    sync::mpsc,
    time::Duration,
};

use rand::Rng;
use rustc_hash::FxBuildHasher;
use vatline_bundle::{DeployPlan, DeployRequest, PlanError, UnreadableGeneration};
use vatline_model::{
    ClassId, DeployNumber, ErrorCode, Failure, NodeId, ObjectId, Reference, TimelineId, TimelineSet, Timelines, Token,
    admin::{
        deploy::{CheckReply, DeployMode, DeployOptions, DeployProgress, DryRunSummary, MigrationState},
        directory::{Application, DeployReply, MAX_BUNDLE_BYTES},
    },
    migration::DryRunPlan,
};

use super::{dry_run::DryRun, migration_status::BackfillWait, refuse_request};
use crate::{
    activation::activate_page,
    context::Context,
    exchanges::{Answers, CALL_TIMEOUT, Exchanges},
    map::{Deploy, Migration},
    message::{Answer, Command, DeployKind, DeploySearch, ExchangeId, PlannedDeploy, Question, Reply},
    retirement::format_message_name,
};

/// A node that has not answered within this time, plus the next two for an installation, counts as unreachable.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a deploy waits for the nodes that answer other questions, and have not confirmed its installation.
const INSTALLATION_TIMEOUT: Duration = Duration::from_secs(45);
const TIMEOUT_PER_MIB: Duration = Duration::from_secs(2);
const TIMEOUT_PER_NODE: Duration = Duration::from_millis(10);
/// How long the search for objects that the new code cannot read can make no progress.
const CLASS_CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const CLASS_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MESSAGE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PLAN_POLL_INTERVAL: Duration = Duration::from_millis(2);

enum Step {
    Synchronize(ExchangeId),
    WaitForBackfill(Box<BackfillWait>),
    /// Another thread decodes and compares the bundles.
    Plan(mpsc::Receiver<Result<(DeployPlan, Migration), PlanError>>),
    /// `survey` is `None` between two rounds. The first pass disturbs no transaction of a deploy that is refused. The
    /// second retires the classes, so that its result stays true.
    CheckClasses {
        survey: Option<ExchangeId>,
        unchecked: TimelineSet,
        next_round: Duration,
        deadline: Duration,
    },
    /// Ends each pass of `CheckClasses`.
    CheckMessages {
        search_id: u64,
        survey: Option<ExchangeId>,
        unchecked: TimelineSet,
        next_round: Duration,
        deadline: Duration,
    },
    /// Follows the first pass.
    DryRun(Box<DryRun>),
    /// A check has found no reason to refuse the deploy.
    Accepted,
    Store(ExchangeId),
    Install(Installation),
    /// Ends the retirement of a deploy that has failed.
    Reinstate {
        survey: ExchangeId,
        failure: Failure,
    },
    /// Ends it for the vats that have no leader to remove their row.
    AdvanceEpoch {
        call: ExchangeId,
        failure: Failure,
    },
    /// Makes a refusal hold for the copies of the request on other nodes.
    Refuse {
        call: ExchangeId,
        failure: Failure,
    },
    /// Verifies that the retirement has held.
    RecheckClasses {
        survey: ExchangeId,
        unreachable_nodes: Vec<NodeId>,
    },
}

/// A node that is still loading the code runs the previous one, so only a node that answers nothing is left out.
struct Installation {
    survey: ExchangeId,
    /// Goes to the same nodes, which answer it at once.
    probe: ExchangeId,
    /// Those of the surveys that have ended.
    answers: Answers,
    deadline: Duration,
}

/// The code that a deploy stores.
pub enum Candidate {
    New(Application),
    /// The active application again, which starts the backfill of the objects that a release up to 0.3.0 has stored.
    Legacy {
        is_confirmed: bool,
    },
}

pub struct Deployment {
    candidate: Candidate,
    options: DeployOptions,
    root_object: ObjectId,
    /// `None` for a check, which ends before it changes anything.
    nonce: Option<u64>,
    /// The only deploy that this one may replace.
    expected_previous: Option<DeployNumber>,
    /// The deploy that this one replaces.
    previous: DeployNumber,
    /// For replacing `previous`.
    plan: DeployPlan,
    migration: Migration,
    kind: DeployKind,
    /// The last dry run that has passed, with its id.
    dry_run: Option<(u64, DryRunSummary)>,
    /// Identifies this operation in retirements. A repeat of the request on another node has the same nonce.
    requester: ExchangeId,
    search_epoch: i64,
    /// The last search for objects that the new code cannot read.
    search: Option<DeploySearch>,
    is_retiring: bool,
    /// See [`DeployReply::installation_error`].
    installation_error: Option<String>,
    step: Step,
}

/// Returns the id of the root class, if `application` can replace `previous`.
pub fn check_application(application: &Application, previous: Option<&Deploy>) -> Result<ClassId, Failure> {
    let Application { bundle, classes, root_class } = application;
    if bundle.len() > MAX_BUNDLE_BYTES {
        let message = format!("bundle_bytes={} exceeds max_bundle_bytes={MAX_BUNDLE_BYTES}", bundle.len());
        return Err(Failure::new(ErrorCode::LimitExceeded, message));
    }
    if let Some(Application { root_class: deployed, .. }) = previous.map(|deploy| &deploy.application)
        && deployed != root_class
    {
        return refuse_request(format!(
            "the root object has class {deployed}, so the default export cannot change to class {root_class}"
        ));
    }
    match classes.iter().find(|class| class.name == *root_class) {
        Some(class) => Ok(class.id),
        None => refuse_request(format!("root_class={root_class} is not one of the application's classes")),
    }
}

/// Refuses a deploy that another migration has overtaken. With the same `version`, its own migration would never run.
fn check_active_versions(active: &Application, expected_versions: &BTreeMap<String, u32>) -> Result<(), Failure> {
    active.classes.iter().try_for_each(|class| match expected_versions.get(&class.name) {
        Some(&expected) if expected != class.version => refuse_request(format!(
            "nothing was deployed, because another deploy has changed {}.version from {expected} to {} since this one \
             began; base the code and its `version` on that deploy, and deploy again",
            class.name, class.version
        )),
        _ => Ok(()),
    })
}

impl Deployment {
    pub fn start(
        context: &Context,
        exchanges: &mut Exchanges,
        nonce: Option<u64>,
        expected_previous: Option<DeployNumber>,
        candidate: Candidate,
        options: DeployOptions,
        root_object: ObjectId,
    ) -> Self {
        let call = exchanges.start_call(context, Command::GetSearchEpoch { nonce }, CALL_TIMEOUT);
        Self {
            plan: DeployPlan {
                application: Application::default(),
                unreadable_generations: Vec::new(),
                unreadable_messages: Vec::new(),
                backfills: Vec::new(),
            },
            migration: Migration::default(),
            kind: DeployKind::Ordinary,
            dry_run: None,
            candidate,
            options,
            root_object,
            nonce,
            expected_previous,
            previous: DeployNumber(0),
            requester: call,
            search_epoch: 0,
            search: None,
            is_retiring: false,
            installation_error: None,
            step: Step::Synchronize(call),
        }
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
        sign_reference: impl Fn(Reference) -> Token,
    ) -> Option<Result<DeployReply, Failure>> {
        let (unreachable_nodes, orphaned_classes) = match self.advance(context, exchanges, timelines) {
            Ok(result) => result?,
            // After a timeout the deploy can still take effect.
            Err(failure) if failure.code != ErrorCode::Timeout && std::mem::take(&mut self.is_retiring) => {
                let question =
                    Question::ReinstateClasses { requester: self.requester, classes: list_count_columns(&self.plan) };
                let survey = start_class_survey(context, exchanges, question);
                self.step = Step::Reinstate { survey, failure };
                return None;
            }
            Err(failure) => {
                let is_final = !matches!(
                    failure.code,
                    ErrorCode::Timeout | ErrorCode::TimelineUnavailable | ErrorCode::Overloaded
                );
                let has_result = matches!(self.step, Step::Synchronize(_) | Step::Install(_) | Step::Refuse { .. });
                let Some(nonce) = self.nonce.filter(|_| is_final && !has_result) else { return Some(Err(failure)) };
                let call = exchanges.start_call(context, Command::RefuseDeploy(nonce), CALL_TIMEOUT);
                self.step = Step::Refuse { call, failure };
                return None;
            }
        };
        let root = sign_reference(context.map.deploy().expect("the deploy is in the map").root);
        Some(Ok(DeployReply {
            is_root_created: false,
            root,
            version: self.get_number(),
            unreachable_nodes,
            orphaned_classes,
            migration_state: context.map.get_migration_state(),
            dry_run: self.take_dry_run_summary(),
            installation_error: self.installation_error.take(),
        }))
    }

    pub fn poll_check(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Option<Result<CheckReply, Failure>> {
        let result = self.advance(context, exchanges, timelines).transpose()?;
        Some(result.map(|_| CheckReply { version: self.get_number(), dry_run: self.take_dry_run_summary() }))
    }

    /// Returns `None` unless the current step can last for any time. The deploy can be dropped in such a step, after
    /// [`Self::cancel_surveys`].
    pub fn get_progress(&self) -> Option<DeployProgress> {
        match &self.step {
            Step::WaitForBackfill(wait) => Some(DeployProgress::Waiting(wait.status.clone())),
            Step::DryRun(dry_run) => Some(dry_run.get_progress()),
            _ => None,
        }
    }

    pub fn cancel_surveys(&mut self, exchanges: &mut Exchanges) {
        match &mut self.step {
            Step::WaitForBackfill(wait) => wait.cancel_survey(exchanges),
            Step::DryRun(dry_run) => dry_run.cancel_surveys(exchanges),
            _ => {}
        }
    }

    fn get_number(&self) -> DeployNumber {
        DeployNumber(self.previous.0 + 1)
    }

    fn get_progress_timeout(&self) -> Duration {
        Duration::from_millis(self.options.progress_timeout_ms)
    }

    /// Copies of the request share a dry run if they have the same plan.
    fn compute_dry_run_id(&self) -> u64 {
        FxBuildHasher.hash_one((self.nonce.unwrap_or(self.requester.0), self.previous.0, self.kind))
    }

    fn take_dry_run_summary(&mut self) -> Option<DryRunSummary> {
        self.dry_run.take().filter(|(id, _)| *id == self.compute_dry_run_id()).map(|(_, summary)| summary)
    }

    /// Returns the unreachable nodes and the orphaned classes when the last step has ended.
    #[allow(clippy::type_complexity)]
    fn advance(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
    ) -> Result<Option<(Vec<NodeId>, Vec<String>)>, Failure> {
        match &mut self.step {
            Step::Synchronize(id) => match exchanges.take_reply(context, *id).transpose()? {
                Some(Reply::SearchEpoch(epoch)) => {
                    self.search_epoch = epoch;
                    self.compare_with_previous(context)?;
                }
                Some(Reply::DeployStored(number)) => self.start_installation(context, exchanges, number),
                Some(Reply::DeployStoredAfterDryRun(number, summary)) => {
                    self.continue_stored_copy(context, exchanges, number, summary);
                }
                _ => {}
            },
            Step::WaitForBackfill(_) | Step::DryRun(_) if context.map.deploy_number() != self.previous => {
                self.restart_comparison(context, exchanges);
            }
            Step::WaitForBackfill(_) if context.map.get_backfill().is_none() => {
                self.restart_comparison(context, exchanges);
            }
            Step::WaitForBackfill(wait) => wait.check_progress(context, exchanges, timelines)?,
            Step::DryRun(dry_run) => {
                if let Some(result) = dry_run.poll_result(context, exchanges, timelines) {
                    self.dry_run = Some((self.compute_dry_run_id(), self.check_confirmation(result)?));
                    self.finish_pass(context, exchanges);
                }
            }
            Step::Plan(receiver) => match receiver.try_recv() {
                Ok(result) => {
                    (self.plan, self.migration) = result.or_else(|error| refuse_request(error.to_string()))?;
                    self.start_planned_deploy(context, exchanges)?;
                }
                Err(_) => context.wake_at(context.now + PLAN_POLL_INTERVAL),
            },
            Step::CheckClasses { survey: survey @ None, unchecked, next_round, .. } => {
                if context.poll_timer(next_round, CLASS_CHECK_INTERVAL) {
                    activate_page(context, timelines, unchecked.iter());
                    let classes = list_count_columns(&self.plan);
                    let question = match self.is_retiring {
                        true => Question::RetireClasses {
                            requester: self.requester,
                            search_epoch: self.search_epoch,
                            classes,
                        },
                        false => Question::StoredClasses(classes),
                    };
                    *survey = Some(start_class_survey(context, exchanges, question));
                }
                context.wake_at(*next_round);
            }
            Step::CheckClasses { survey: survey @ Some(_), unchecked, deadline, .. } => {
                let Some(answers) = survey.and_then(|id| exchanges.take_answers(context, timelines, id)) else {
                    return Ok(None);
                };
                *survey = None;
                context.wake_now();
                let unchecked_count = unchecked.len();
                refuse_conflicts(&find_stored_generations(&self.plan, answers, unchecked))?;
                if unchecked.len() < unchecked_count {
                    *deadline = context.now + CLASS_CHECK_TIMEOUT;
                }
                match unchecked.first() {
                    None if self.plan.unreadable_messages.is_empty() => self.finish_pass(context, exchanges),
                    None => {
                        let (search_id, unchecked) = (context.rng.random(), context.map.iter_vats().collect());
                        let deadline = context.now + CLASS_CHECK_TIMEOUT;
                        self.step = Step::CheckMessages {
                            search_id,
                            survey: None,
                            unchecked,
                            next_round: context.now,
                            deadline,
                        };
                    }
                    Some(timeline) if context.now >= *deadline => {
                        return Err(describe_missing_leader(&self.plan, timeline));
                    }
                    Some(_) => {}
                }
            }
            Step::CheckMessages { search_id, survey: survey @ None, unchecked, next_round, .. } => {
                if context.poll_timer(next_round, MESSAGE_POLL_INTERVAL) {
                    activate_page(context, timelines, unchecked.iter());
                    let filters =
                        self.plan.unreadable_messages.iter().map(|messages| messages.filter.clone()).collect();
                    *survey = Some(start_class_survey(
                        context,
                        exchanges,
                        Question::StoredMessages { search_id: *search_id, filters },
                    ));
                }
                context.wake_at(*next_round);
            }
            Step::CheckMessages { survey: survey @ Some(_), unchecked, deadline, .. } => {
                let Some(answers) = survey.and_then(|id| exchanges.take_answers(context, timelines, id)) else {
                    return Ok(None);
                };
                *survey = None;
                context.wake_now();
                let unchecked_count = unchecked.len();
                if refuse_pending_messages(&self.plan, answers, unchecked)? || unchecked.len() < unchecked_count {
                    *deadline = context.now + CLASS_CHECK_TIMEOUT;
                }
                match unchecked.first() {
                    None => self.finish_pass(context, exchanges),
                    Some(timeline) if context.now >= *deadline => {
                        return Err(describe_missing_leader(&self.plan, timeline));
                    }
                    Some(_) => {}
                }
            }
            Step::Accepted => return Ok(Some(Default::default())),
            Step::Store(id) => match exchanges.take_reply(context, *id) {
                None => {}
                Some(Ok(Reply::DeployStored(number))) => self.start_installation(context, exchanges, number),
                Some(Ok(Reply::DeployStoredAfterDryRun(number, summary))) => {
                    self.continue_stored_copy(context, exchanges, number, summary);
                }
                Some(Ok(Reply::DeployConflict)) => self.restart_comparison(context, exchanges),
                Some(Err(Failure { code: ErrorCode::TimelineUnavailable, message, .. })) => {
                    let message = format!("{message}; the deploy may take effect, and it is safe to repeat");
                    return Err(Failure::new(ErrorCode::Timeout, message));
                }
                Some(Ok(reply)) => return refuse_request(format!("the directory sent an unexpected reply={reply:?}")),
                Some(Err(failure)) => return Err(failure),
            },
            Step::Install(Installation { survey, probe, answers, deadline }) => {
                let Some(new_answers) = exchanges.take_answers(context, timelines, *survey) else { return Ok(None) };
                answers.extend(new_answers);
                let (answers, deadline) = (std::mem::take(answers), *deadline);
                let loading_nodes = Vec::from_iter(
                    exchanges.cancel_survey(*probe).into_keys().filter(|node| !answers.contains_key(node)),
                );
                if let Some(node) = loading_nodes.first() {
                    if context.now >= deadline {
                        let message = format!(
                            "version={} is stored, but node={} has not installed it within timeout={INSTALLATION_TIMEOUT:?}",
                            self.get_number(),
                            node.host()
                        );
                        return Err(Failure::new(ErrorCode::Timeout, message));
                    }
                    self.survey_installation(context, exchanges, loading_nodes, answers, deadline);
                    return Ok(None);
                }
                self.installation_error = find_installation_error(&answers);
                let silent_shards = context.map.get_nodes().into_iter().filter(|node| !answers.contains_key(node));
                let unreachable_nodes = NodeId::list_hosts(&Vec::from_iter(silent_shards));
                if self.plan.unreadable_generations.is_empty() {
                    return Ok(Some((unreachable_nodes, Vec::new())));
                }
                let survey =
                    start_class_survey(context, exchanges, Question::StoredClasses(list_count_columns(&self.plan)));
                self.step = Step::RecheckClasses { survey, unreachable_nodes };
            }
            Step::Reinstate { survey, failure } => {
                if exchanges.take_answers(context, timelines, *survey).is_some() {
                    let call = exchanges.start_call(context, Command::AdvanceSearchEpoch, CALL_TIMEOUT);
                    self.step = Step::AdvanceEpoch { call, failure: failure.clone() };
                }
            }
            Step::AdvanceEpoch { call, failure } => {
                return exchanges.take_reply(context, *call).map_or(Ok(None), |_| Err(failure.clone()));
            }
            Step::Refuse { call, failure } => match exchanges.take_reply(context, *call) {
                None => {}
                Some(Ok(Reply::DeployStored(number))) => self.start_installation(context, exchanges, number),
                Some(Ok(Reply::DeployStoredAfterDryRun(number, summary))) => {
                    self.continue_stored_copy(context, exchanges, number, summary);
                }
                Some(Err(outage @ Failure { code: ErrorCode::TimelineUnavailable, .. })) => return Err(outage),
                Some(_) => return Err(failure.clone()),
            },
            Step::RecheckClasses { survey, unreachable_nodes } => {
                return Ok(exchanges.take_answers(context, timelines, *survey).map(|answers| {
                    let orphans = find_stored_generations(&self.plan, answers, &mut TimelineSet::default());
                    (std::mem::take(unreachable_nodes), list_class_names(orphans))
                }));
            }
        }
        Ok(None)
    }

    fn restart_comparison(&mut self, context: &Context, exchanges: &mut Exchanges) {
        self.cancel_surveys(exchanges);
        let command = Command::GetSearchEpoch { nonce: self.nonce };
        self.step = Step::Synchronize(exchanges.start_call(context, command, CALL_TIMEOUT));
    }

    fn compare_with_previous(&mut self, context: &mut Context) -> Result<(), Failure> {
        self.previous = context.map.deploy_number();
        if let Some(expected) = self.expected_previous.filter(|&expected| expected != self.previous) {
            let message = format!("another deploy has replaced version={expected} with version={}", self.previous);
            return Err(Failure::new(ErrorCode::Overloaded, message));
        }
        let active = context.map.deploy().map(|deploy| deploy.application.clone());
        if let Some((active, expected_versions)) = active.as_ref().zip(self.options.expected_versions.as_ref()) {
            check_active_versions(active, expected_versions)?;
        }
        let state = context.map.get_migration_state();
        let (candidate, mode);
        (candidate, mode, self.kind) = match (&self.candidate, self.options.mode, state) {
            (Candidate::Legacy { .. }, _, MigrationState::Unconfirmed) => {
                (active.clone().expect("a backfill has a deploy"), DeployMode::Hotfix, DeployKind::Confirmation)
            }
            (Candidate::Legacy { .. }, ..) => {
                return Err(Failure::new(ErrorCode::Overloaded, "the backfill no longer needs a confirmation"));
            }
            (_, DeployMode::Ordinary, MigrationState::Unconfirmed) => {
                return refuse_request(PlanError::LegacyBackfillPaused.to_string());
            }
            (_, DeployMode::Ordinary, MigrationState::Backfilling | MigrationState::Paused) => {
                self.step = Step::WaitForBackfill(Box::new(BackfillWait::start(context, self.get_progress_timeout())));
                return Ok(());
            }
            (Candidate::New(application), mode, state) => (
                application.clone(),
                mode,
                if state.has_backfill() { DeployKind::Repair } else { DeployKind::Ordinary },
            ),
        };
        let (accepted_changes, number) = match self.candidate {
            // Its options are those of the ordinary deploy that follows it.
            Candidate::Legacy { is_confirmed: false } => (Vec::new(), self.get_number()),
            _ => (self.options.accepted_changes.clone(), self.get_number()),
        };
        let (sender, receiver) = mpsc::channel();
        vatline_model::run_in_background(move || {
            let plan = DeployPlan::new_with_required_acceptances(&DeployRequest {
                candidate: &candidate,
                active: active.as_ref(),
                number,
                mode,
                accepted_changes: &accepted_changes,
                is_backfill_finished: !state.has_backfill(),
            });
            drop(sender.send(plan.map(|plan| {
                let migration = Migration::new(&plan.application);
                (plan, migration)
            })));
        });
        self.step = Step::Plan(receiver);
        context.wake_now();
        Ok(())
    }

    fn start_planned_deploy(&mut self, context: &mut Context, exchanges: &mut Exchanges) -> Result<(), Failure> {
        check_application(&self.plan.application, context.map.deploy())?;
        if self.needs_search() {
            self.start_class_check(context);
        } else {
            self.search = None;
            self.finish_pass(context, exchanges);
        }
        Ok(())
    }

    fn needs_search(&self) -> bool {
        !self.plan.unreadable_generations.is_empty() || !self.plan.unreadable_messages.is_empty()
    }

    /// Returns `None` if the deploy needs no dry run, or has passed it.
    fn plan_dry_run(&self) -> Option<DryRunPlan> {
        // Only a check of all objects can replace a confirmation.
        let is_unconfirmed = matches!(self.candidate, Candidate::Legacy { is_confirmed: false });
        let (id, check_limit) = (self.compute_dry_run_id(), self.options.check_limit.filter(|_| !is_unconfirmed));
        let has_passed = self.dry_run.as_ref().is_some_and(|(passed_id, _)| *passed_id == id);
        (!has_passed && check_limit != Some(0) && !self.migration.sources.is_empty()).then(|| DryRunPlan {
            id,
            deploy: self.get_number(),
            bundle: self.plan.application.bundle.clone(),
            sources: self.migration.sources.clone(),
            check_limit,
        })
    }

    /// Refuses an unconfirmed backfill unless `result` shows that it changes no object.
    fn check_confirmation(&self, result: Result<DryRunSummary, Failure>) -> Result<DryRunSummary, Failure> {
        let Candidate::Legacy { is_confirmed } = self.candidate else { return result };
        match result {
            Ok(summary) if is_confirmed || summary.changed_count == 0 => Ok(summary),
            Ok(DryRunSummary { changed_count, .. }) => refuse_request(format!(
                "nothing was deployed, because an earlier release has left object_count={changed_count} behind the active \
                 code; review and start their backfill with `vatline migration resume`, and then deploy again"
            )),
            Err(failure) => refuse_request(format!("{}\n{}", failure.message, PlanError::LegacyBackfillPaused)),
        }
    }

    fn start_class_check(&mut self, context: &mut Context) {
        let unchecked = context.map.iter_vats().collect();
        self.search = Some(DeploySearch { epoch: self.search_epoch, timeline_count: context.map.timeline_count() });
        let deadline = context.now + CLASS_CHECK_TIMEOUT;
        self.step = Step::CheckClasses { survey: None, unchecked, next_round: context.now, deadline };
        context.wake_now();
    }

    fn finish_pass(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        if let Some(plan) = self.plan_dry_run() {
            let dry_run = DryRun::start(context, plan, self.kind == DeployKind::Repair, self.get_progress_timeout());
            self.step = Step::DryRun(Box::new(dry_run));
        } else if self.is_retiring || self.nonce.is_none() || !self.needs_search() {
            self.start_storing(context, exchanges);
        } else {
            self.is_retiring = true;
            self.start_class_check(context);
        }
    }

    fn start_installation(&mut self, context: &Context, exchanges: &mut Exchanges, number: DeployNumber) {
        // A copy of this request on another node may have been the one that was stored.
        self.previous = DeployNumber(number.0 - 1);
        let deadline = context.now + INSTALLATION_TIMEOUT;
        self.survey_installation(context, exchanges, context.map.get_nodes(), Answers::new(), deadline);
    }

    /// Like [`Self::start_installation`], with the `summary` of the dry run that the stored copy has passed.
    fn continue_stored_copy(
        &mut self,
        context: &Context,
        exchanges: &mut Exchanges,
        number: DeployNumber,
        summary: DryRunSummary,
    ) {
        self.start_installation(context, exchanges, number);
        self.dry_run = Some((self.compute_dry_run_id(), summary));
    }

    fn survey_installation(
        &mut self,
        context: &Context,
        exchanges: &mut Exchanges,
        nodes: Vec<NodeId>,
        answers: Answers,
        deadline: Duration,
    ) {
        let transfer_time =
            context.map.deploy().map_or(Duration::ZERO, |deploy| get_transfer_time(&deploy.application.bundle));
        let timeout = SURVEY_TIMEOUT + transfer_time + TIMEOUT_PER_NODE * nodes.len() as u32;
        let probe = exchanges.start_survey(context, nodes.clone(), Question::Load, timeout);
        let survey = exchanges.start_survey(context, nodes, Question::Installation(self.get_number()), timeout);
        self.step = Step::Install(Installation { survey, probe, answers, deadline });
    }

    fn start_storing(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        let Some(nonce) = self.nonce else {
            self.step = Step::Accepted;
            return context.wake_now();
        };
        let Self { previous, search, root_object, kind, .. } = *self;
        let (application, migration) = (self.plan.application.clone(), self.migration.clone());
        let timeout = CALL_TIMEOUT + get_transfer_time(&application.bundle);
        let deploy = PlannedDeploy { previous, search, nonce, root_object, application, migration, kind };
        let command = match self.dry_run.as_ref().filter(|(id, _)| *id == self.compute_dry_run_id()) {
            // The samples are data of the application, and the directory keeps the summary for ever.
            Some((_, summary)) => {
                Command::DeployAfterDryRun(Box::new(deploy), DryRunSummary { samples: Vec::new(), ..summary.clone() })
            }
            None => Command::Deploy(Box::new(deploy)),
        };
        self.step = Step::Store(exchanges.start_call(context, command, timeout));
    }
}

pub(super) fn get_transfer_time(bundle: &[u8]) -> Duration {
    TIMEOUT_PER_MIB * (bundle.len() >> 20) as u32
}

fn start_class_survey(context: &Context, exchanges: &mut Exchanges, question: Question) -> ExchangeId {
    exchanges.start_survey(context, context.map.get_nodes(), question, SURVEY_TIMEOUT)
}

/// Includes the names of the unreadable messages, which are retired, and have no count.
fn list_count_columns(plan: &DeployPlan) -> Vec<String> {
    let message_names = plan.unreadable_messages.iter().map(|messages| format_message_name(&messages.filter));
    plan.unreadable_generations.iter().map(|generation| generation.count_column.clone()).chain(message_names).collect()
}

fn describe_missing_leader(plan: &DeployPlan, timeline: TimelineId) -> Failure {
    let (change, contents) = match plan.unreadable_messages.first() {
        Some(messages) if plan.unreadable_generations.is_empty() => {
            (format!("method {}", messages.filter.method), "messages to it")
        }
        _ => (format!("class {}", list_class_names(&plan.unreadable_generations).join(", ")), "such objects"),
    };
    let message = format!(
        "the deploy drops or changes {change}, and timeline={timeline} has no leader that can tell whether it stores \
         {contents}; keep it unchanged until that vat is available"
    );
    Failure::new(ErrorCode::TimelineUnavailable, message)
}

/// Removes the timelines that were searched from `unchecked`. Returns whether a node is still searching.
fn refuse_pending_messages(plan: &DeployPlan, answers: Answers, unchecked: &mut TimelineSet) -> Result<bool, Failure> {
    let (mut conflicts, mut is_unfinished) = (BTreeSet::new(), false);
    for answer in answers.into_values() {
        if let Answer::StoredMessages { searched_timelines, matched_indexes, is_searching } = answer {
            let matched = matched_indexes.into_iter().filter_map(|index| plan.unreadable_messages.get(index));
            conflicts.extend(matched.map(|messages| messages.conflict.as_str()));
            is_unfinished |= is_searching;
            for timeline in searched_timelines {
                unchecked.remove(timeline);
            }
        }
    }
    if conflicts.is_empty() { Ok(is_unfinished) } else { refuse_request(Vec::from_iter(conflicts).join("\n")) }
}

fn list_class_names<'a>(generations: impl IntoIterator<Item = &'a UnreadableGeneration>) -> Vec<String> {
    let names: BTreeSet<_> = generations.into_iter().map(|generation| generation.class_name.clone()).collect();
    names.into_iter().collect()
}

/// Returns the unreadable generations that have objects, and removes the timelines that were searched from `unchecked`.
fn find_stored_generations<'a>(
    plan: &'a DeployPlan,
    answers: Answers,
    unchecked: &mut TimelineSet,
) -> Vec<&'a UnreadableGeneration> {
    let mut count_columns = BTreeSet::new();
    for answer in answers.into_values() {
        if let Answer::StoredClasses { led_timelines, classes } = answer {
            count_columns.extend(classes);
            for timeline in led_timelines {
                unchecked.remove(timeline);
            }
        }
    }
    plan.unreadable_generations.iter().filter(|generation| count_columns.contains(&generation.count_column)).collect()
}

/// Refuses the deploy with one line for each conflict of `generations`, if there is any.
fn refuse_conflicts(generations: &[&UnreadableGeneration]) -> Result<(), Failure> {
    let conflicts: BTreeSet<_> =
        generations.iter().flat_map(|generation| generation.conflicts.iter().cloned()).collect();
    if conflicts.is_empty() { Ok(()) } else { refuse_request(Vec::from_iter(conflicts).join("\n")) }
}

fn find_installation_error(answers: &Answers) -> Option<String> {
    answers.iter().find_map(|(node, answer)| {
        let Answer::Installation(Err(failure)) = answer else { return None };
        Some(format!("node={node} cannot install it: {}", failure.message))
    })
}
