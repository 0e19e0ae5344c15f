//! Drives the backfill of the latest deploy, and records its end.
//!
//! Each survey renews the lease under which a node upgrades objects. So a node with an outdated map upgrades none.
//!
//! # Invariants
//! - [`MigrationState::Stable`] is recorded only if every vat that existed at the deploy is finished: it has no
//!   object of a source generation, and has committed their retirement. A later vat starts empty on nodes whose map has
//!   the deploy, and which have therefore retired those generations.
//! - That state lasts until the next deploy.

use vatline_model::{DeployNumber, TimelineSet, Timelines, admin::deploy::MigrationState};

use crate::{
    activation::{PageRotation, activate_page},
    context::Context,
    exchanges::Exchanges,
    map::ClusterMap,
    message::{Answer, Question},
    repeated_survey::RepeatedSurvey,
};

#[derive(Default)]
pub struct BackfillMonitor {
    deploy: DeployNumber,
    /// That of the map at the start of the survey.
    timeline_count: u32,
    finished_vats: TimelineSet,
    survey: Option<RepeatedSurvey>,
    rotation: PageRotation,
}

impl BackfillMonitor {
    /// `map` is the leader's working copy.
    pub fn tick(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        timelines: &impl Timelines,
        map: &mut ClusterMap,
    ) {
        let deploy = map.deploy_number();
        if std::mem::replace(&mut self.deploy, deploy) != deploy {
            self.cancel_survey(exchanges);
        }
        if map.get_backfill().is_none() {
            return self.cancel_survey(exchanges);
        }
        let survey = self.survey.get_or_insert_with(|| {
            self.timeline_count = map.timeline_count();
            RepeatedSurvey::start(context, Question::RunBackfill(deploy))
        });
        let Some(answers) = survey.poll_answers(context, exchanges, timelines) else { return };
        for answer in answers.into_values() {
            if let Answer::FinishedVats(vats) = answer {
                self.finished_vats |= &vats;
            }
        }
        let mut unfinished_vats = TimelineSet::from_range(0..self.timeline_count);
        unfinished_vats -= &self.finished_vats;
        let (mut other_vats, deferred_vats) =
            (unfinished_vats.clone(), &unfinished_vats & &self.rotation.deferred_vats);
        other_vats -= &deferred_vats;
        let page =
            activate_page(context, timelines, map.select_vats(&other_vats).chain(map.select_vats(&deferred_vats)));
        if map.get_migration_state() == MigrationState::Backfilling {
            self.rotation.record_page(context.now, page);
        } else {
            self.rotation = PageRotation::default();
        }
        if map.select_vats(&unfinished_vats).next().is_none() {
            tracing::info!(%deploy, "the backfill has finished");
            map.set_migration_state(MigrationState::Stable);
        }
    }

    pub fn cancel_survey(&mut self, exchanges: &mut Exchanges) {
        self.survey.take().into_iter().for_each(|mut survey| survey.cancel_round(exchanges));
        (self.finished_vats, self.rotation) = Default::default();
    }
}
