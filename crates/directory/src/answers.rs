//! The answering side of surveys.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{
    DeployNumber, Failure, Key, KeyRange, KeySpace, LeaderStatus, NodeId, TimelineId, Timelines,
    admin::{record::RecordReport, transaction::TransactionReport},
    decode_counter,
    migration::MigrationReports,
};

use vatline_replication::Replicator;

use crate::{
    context::{BUSY_TICK, Context},
    hosting::Hosting,
    map::Version,
    message::{Answer, Body, CheckPurpose, Claims, ExchangeId, Question, StatusAnswer},
    message_search::{MessageDecoder, MessageSearches},
    migration::{IdleCountLoad, LocalBackfill, count_idle_objects, describe_migration, renew_dry_run, start_dry_run},
    retirement::Retirement,
};

/// Beyond this, questions are dropped, and their senders repeat them.
const MAX_WAITING_QUESTIONS: usize = 1024;
const ACTIVATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Answerer {
    /// Each question waits for the next flush, and for the map to reach its version.
    questions: BTreeMap<(NodeId, ExchangeId), (Version, Question)>,
    /// The idle vats whose election a [`Question::Leader`] waits for, each with the end of that wait.
    activations: BTreeMap<TimelineId, Duration>,
    idle_count_loads: BTreeMap<(NodeId, ExchangeId), IdleCountLoad>,
    install_failure: Option<(DeployNumber, Failure)>,
    /// No installation is confirmed meanwhile.
    is_installing: bool,
    pub retirement: Retirement,
    pub message_searches: MessageSearches,
    pub backfill: LocalBackfill,
    pub record: RecordReport,
}

impl Answerer {
    /// Returns true if the question was already waiting.
    pub fn add_question(&mut self, sender: NodeId, id: ExchangeId, version: Version, question: Question) -> bool {
        self.questions.len() >= MAX_WAITING_QUESTIONS
            || self.questions.insert((sender, id), (version, question)).is_some()
    }

    pub fn set_installing(&mut self, is_installing: bool) {
        self.is_installing = is_installing;
        self.install_failure.take_if(|_| is_installing);
    }

    pub fn set_install_failure(&mut self, deploy: DeployNumber, failure: Failure) {
        self.install_failure = Some((deploy, failure));
    }

    pub fn tick(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        hosting: &Hosting,
        get_transaction_report: impl FnOnce() -> TransactionReport,
        decode_message: MessageDecoder,
        migration_reports: &dyn MigrationReports,
    ) {
        // An installation is confirmed only after the node has taken the event.
        if !context.events.is_empty() && !self.questions.is_empty() {
            return context.wake_now();
        }
        let version = context.map.version();
        let mut get_transaction_report = Some(get_transaction_report);
        let mut status = None;
        self.activations.retain(|&vat, deadline| {
            context.now < *deadline
                && !context.led_timelines.contains(&vat)
                && [LeaderStatus::Electing, LeaderStatus::Known(context.node_id)]
                    .contains(&replicator.get_leader_status(vat))
        });
        self.idle_count_loads.values_mut().for_each(|load| load.poll_rows(replicator));
        for (&key, (_, question)) in &self.questions {
            if let Question::IdleObjectCounts(pages) = question
                && let Some(vats) = pages.get(&context.node_id).filter(|_| !self.idle_count_loads.contains_key(&key))
            {
                self.idle_count_loads.insert(key, IdleCountLoad::start(context.now, replicator, vats));
            }
            if let &Question::Leader(vat) = question {
                if replicator.is_idle(vat) && replicator.get_leader_status(vat) == LeaderStatus::Electing {
                    self.activations.entry(vat).or_insert(context.now + ACTIVATION_TIMEOUT);
                }
                replicator.keep_active(vat);
            }
        }

        let now = context.now;
        if !self.activations.is_empty() || self.idle_count_loads.values().any(|load| !load.has_ended(now)) {
            context.wake_after(BUSY_TICK);
        }
        let is_answerable = |key: &_, (asked, question): &mut (Version, Question)| {
            *asked <= version
                && match question {
                    Question::Installation(_) => !self.is_installing,
                    Question::Leader(vat) => !self.activations.contains_key(vat),
                    _ => self.idle_count_loads.get(key).is_none_or(|load| load.has_ended(now)),
                }
        };
        for ((sender, id), (_, question)) in Vec::from_iter(self.questions.extract_if(.., is_answerable)) {
            let answer = match question {
                Question::Status => {
                    if let Some(get_transaction_report) = get_transaction_report.take() {
                        status =
                            Some(describe_node(context, replicator, hosting, get_transaction_report(), self.record));
                    }
                    let status = Box::new(status.clone().expect("the first question set it"));
                    let (diverged, isolated) =
                        (replicator.list_diverged_timelines(), replicator.list_isolated_timelines());
                    if diverged.is_empty() && isolated.is_empty() {
                        Answer::Status(status)
                    } else {
                        Answer::DivergedStatus { status, diverged, isolated }
                    }
                }
                Question::Leader(timeline) => Answer::Leader {
                    status: replicator.get_leader_status(timeline),
                    is_serving: context.led_timelines.contains(&timeline),
                },
                Question::StoredClasses(classes) => find_stored_classes(replicator, context.list_led_vats(), &classes),
                Question::ReinstateClasses { requester, classes } => {
                    self.retirement.reinstate_classes(context, replicator, requester, &classes);
                    find_stored_classes(replicator, Vec::new(), &[])
                }
                Question::RetireClasses { requester, search_epoch, classes } => {
                    self.retirement.retire_classes(context, requester, search_epoch, &classes);
                    let mut vats = context.list_led_vats();
                    vats.retain(|&vat| self.retirement.poll_search(replicator, vat));
                    find_stored_classes(replicator, vats, &classes)
                }
                Question::StoredMessages { search_id, filters } => {
                    self.message_searches.poll_search(context, search_id, filters, context.list_led_vats())
                }
                Question::Installation(deploy) => Answer::Installation(match &self.install_failure {
                    Some((failed_deploy, failure)) if *failed_deploy == deploy => Err(failure.clone()),
                    _ => Ok(()),
                }),
                Question::RunBackfill(deploy) => {
                    self.backfill.advance_backfill(context, replicator, &mut self.retirement, migration_reports, deploy)
                }
                Question::Migration => describe_migration(context, &self.backfill, replicator, migration_reports),
                Question::IdleObjectCounts(mut pages) => {
                    let mut vats = pages.remove(&context.node_id).unwrap_or_default();
                    self.idle_count_loads.remove(&(sender, id)).inspect(|load| vats -= &load.uncached_vats);
                    count_idle_objects(context, replicator, &vats)
                }
                Question::StartDryRun(plan) => start_dry_run(context, replicator, plan),
                Question::RenewDryRun(id) => renew_dry_run(context, replicator, migration_reports, id),
                Question::Load => Answer::Load(hosting.get_load()),
            };
            context
                .send(sender, Body::Answer { id, version, suspects: replicator.suspected_peers().collect(), answer });
        }
        self.message_searches.advance_searches(context, replicator, decode_message);
    }
}

fn describe_node(
    context: &Context,
    replicator: &Replicator,
    hosting: &Hosting,
    mut transactions: TransactionReport,
    record: RecordReport,
) -> StatusAnswer {
    transactions.undelivered_message_count += replicator.count_idle_messages();
    let mut working_timelines = replicator.list_working_timelines();
    let mut withheld_timelines =
        [replicator.list_withheld_timelines(), replicator.list_interrupted_timelines()].concat();
    withheld_timelines.sort_unstable();
    working_timelines -= &withheld_timelines.iter().copied().collect();
    StatusAnswer {
        missing_timelines: hosting.list_missing_timelines(context, replicator, &working_timelines),
        working_timelines,
        idle_vats: replicator.list_idle_vats(),
        lagging_timelines: replicator.list_lagging_timelines(),
        led_timelines: context.led_timelines.iter().copied().collect(),
        version: env!("CARGO_PKG_VERSION").into(),
        supported_versions: context.settings.supported_versions,
        suspected_nodes: replicator.suspected_peers().collect(),
        has_map: context.map.version() > Version(0),
        degradation: replicator.get_degradation(),
        disk_space: replicator.get_disk_space(context.node_id),

        disk: replicator.get_disk_state(),
        withheld_timelines,
        deploy: context.map.deploy_number(),
        transactions,
        record,
    }
}

fn find_stored_classes(replicator: &mut Replicator, led_timelines: Vec<TimelineId>, classes: &[String]) -> Answer {
    let mut stored_classes = BTreeSet::new();
    for &timeline in &led_timelines {
        let counts = replicator.read_row(timeline, &Key::new(KeySpace::ClassCount));
        stored_classes.extend(classes.iter().filter(|class| decode_counter(counts.get_column(class.as_bytes())) > 0));
    }
    Answer::StoredClasses { led_timelines, classes: stored_classes.into_iter().cloned().collect() }
}

/// Answers [`Body::CheckClaims`].
pub fn check_claims(
    context: &mut Context,
    replicator: &mut Replicator,
    sender: NodeId,
    purpose: CheckPurpose,
    timelines: Vec<TimelineId>,
) {
    let mut claims = Claims::default();
    for timeline in timelines {
        if context.led_timelines.contains(&timeline) {
            let is_claimed = !replicator.read_row(timeline, &Key::new(KeySpace::VatClaim)).is_empty();
            let is_abandoned = context.map.get_assignment(timeline).is_some_and(|assignment| assignment.is_abandoned);
            if is_claimed {
                claims.claimed.push(timeline);
            } else if purpose == CheckPurpose::Reclaim || !is_abandoned {
                claims.unclaimed.push(timeline);
            }
        } else if purpose == CheckPurpose::Confirm {
            replicator.activate_timeline(timeline);
        } else if replicator.is_idle(timeline) {
            // An outdated replica can only cause a second grant.
            let claim = replicator.find_committed_row(timeline, &KeyRange::from_space(KeySpace::VatClaim));
            if claim.is_some() { &mut claims.claimed } else { &mut claims.unclaimed }.push(timeline);
        } else {
            let has_turns = replicator.get_replica_status(timeline).is_some_and(|status| status.turn_count > 0);
            claims.written.extend(has_turns.then_some(timeline));
            claims.absent.extend(replicator.is_uncreated(timeline).then_some(timeline));
        }
    }
    if claims != Claims::default() {
        context.send(sender, Body::Claims(purpose, claims));
    }
}
