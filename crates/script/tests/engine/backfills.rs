//! Plans deploys, and runs their dry runs and backfills on a [`Harness`], as the directory and the leaders do.

use vatline_bundle::{Backfill, Bundle, DeployMode, DeployPlan, DeployRequest, list_backfills};
use vatline_model::{
    Candidate, DeployNumber, DryRunRequest, DryRunResult, Engine, Execution, Failure, InvocationKind, KeySpace, Lane,
    ObjectId, Reference, UpgradeSample, admin::directory::Application, decode_counter,
};
use vatline_script::ScriptEngine;

use crate::{
    cluster::{format_version, store_item},
    harness::*,
};

pub fn build_application(source: &str) -> Application {
    describe_bundle(&compile_source(source))
}

pub fn describe_bundle(bundle: &Bundle) -> Application {
    install_bundle(&mut ScriptEngine::new(Lane::Background), bundle)
}

impl Harness {
    pub fn get_next_deploy(&self) -> DeployNumber {
        DeployNumber(self.engine.get_deploy().0 + 1)
    }

    /// Also refuses a plan that the stored objects or messages contradict.
    pub fn plan_deploy(
        &self,
        candidate: &Application,
        mode: DeployMode,
        accepted_changes: &[String],
    ) -> Result<DeployPlan, String> {
        let (active, number) = (self.application.as_ref(), self.get_next_deploy());
        let is_backfill_finished = self.list_source_objects().is_empty();
        let request = DeployRequest { candidate, active, number, mode, accepted_changes, is_backfill_finished };
        let plan = DeployPlan::new(&request).map_err(|error| error.to_string())?;
        for unreadable in &plan.unreadable_messages {
            if self.store.messages.iter().any(|(message, _)| unreadable.filter.matches(message)) {
                return Err(unreadable.conflict.clone());
            }
        }
        match plan.unreadable_generations.iter().find(|generation| self.sum_class_counts(&generation.count_column) > 0)
        {
            Some(generation) => Err(generation.conflicts.join("\n")),
            None => Ok(plan),
        }
    }

    pub fn install_application(&mut self, application: Application) {
        self.engine.install_deploy(self.get_next_deploy(), &application.bundle).unwrap();
        self.application = Some(application);
    }

    /// Deploys `source` without a dry run, and converts no object. The previous backfill must have finished.
    #[track_caller]
    pub fn deploy(&mut self, source: &str) {
        let plan = self.plan_deploy(&build_application(source), DeployMode::Ordinary, &[]).unwrap();
        self.install_application(plan.application);
    }

    /// Returns the samples of all objects that `plan` converts, or the first failure.
    pub fn perform_dry_run(&mut self, plan: &DeployPlan) -> Result<Vec<UpgradeSample>, Failure> {
        self.transaction_count += 1;
        let (id, bundle) = (self.transaction_count as u64, plan.application.bundle.clone());
        assert!(self.engine.prepare_candidate(&Candidate { id, deploy: self.get_next_deploy(), bundle })?);
        let mut samples = Vec::new();
        for object in self.list_objects(&plan.backfills) {
            let mut request = DryRunRequest { candidate: id, has_sample: true, cursor: None };
            while request.has_sample || request.cursor.is_some() {
                let result = match self.execute_encoded(InvocationKind::DryRun, object, "migrate", request.encode()) {
                    Execution::Returned(result) => DryRunResult::decode(&result).unwrap(),
                    execution => return Err(decode_execution(execution).unwrap_err()),
                };
                samples.extend(result.sample);
                (request.has_sample, request.cursor) = (false, result.next_cursor);
            }
        }
        Ok(samples)
    }

    pub fn upgrade_object(&mut self, object: Reference) -> Result<(), Failure> {
        decode_execution(self.execute(InvocationKind::Upgrade, object, "migrate", &[object.into()])).map(drop)
    }

    pub fn finish_backfill(&mut self) -> Result<(), Failure> {
        self.list_source_objects().into_iter().try_for_each(|object| self.upgrade_object(object))
    }

    /// Returns the objects that the backfill of the active deploy has yet to convert.
    pub fn list_source_objects(&self) -> Vec<Reference> {
        self.list_objects(&self.application.as_ref().map(list_backfills).unwrap_or_default())
    }

    /// Also asserts that the class counts agree with the headers.
    fn list_objects(&self, backfills: &[Backfill]) -> Vec<Reference> {
        let rows = self.store.rows.iter().filter(|(address, _)| address.key.is_in(KeySpace::Object));
        let objects = Vec::from_iter(rows.filter_map(|(address, row)| {
            let (class, generation) = self.engine.classify_object(row).unwrap();
            backfills
                .iter()
                .find(|backfill| backfill.class_id == class)?
                .sources
                .iter()
                .find(|id| id.0 == generation)?;
            let object = ObjectId(address.key[1..].try_into().unwrap());
            Some(Reference { timeline: address.timeline, object, class, facet: None })
        }));
        let columns = backfills.iter().flat_map(Backfill::list_count_columns);
        assert_eq!(columns.map(|column| self.sum_class_counts(&column)).sum::<i64>(), objects.len() as i64);
        objects
    }

    fn sum_class_counts(&self, column: &str) -> i64 {
        let rows = self.store.rows.iter().filter(|(address, _)| address.key.is_in(KeySpace::ClassCount));
        rows.map(|(_, row)| decode_counter(row.get_column(column.as_bytes()))).sum()
    }
}

/// A query stores no timer, so only the upgrade's own transaction shows whether the migration fails.
#[test]
fn a_query_before_the_backfill_succeeds_if_its_upgrade_throws_only_in_memory() {
    let members =
        "hasMigrated = false; getHasMigrated() { return this.hasMigrated; } static queries = ['getHasMigrated'];";
    let (mut cluster, item) = store_item(members);
    let steps = "const timer = sendLater(getRef<Item>(this), 1000).getHasMigrated();
                 if (!(await cancelTimer(timer))) throw new Error('the timer is missing');
                 this.hasMigrated = true;";
    cluster
        .deploy(&format!("import {{ cancelTimer, sendLater }} from 'vatline'; {}", format_version(2, members, steps)));
    let execution = cluster.harness.execute(vatline_model::InvocationKind::Query, item, "getHasMigrated", &[]);
    expect_json(decode_execution(execution), "true");
}

#[test]
fn a_query_starts_no_transaction_for_a_migration_that_throws_on_stored_values() {
    let members = "static queries = ['read'];";
    let (mut cluster, item) = store_item(members);
    cluster.deploy(&format_version(2, members, "throw new Error('broken');"));
    let execution = cluster.harness.execute(vatline_model::InvocationKind::Query, item, "read", &[]);
    assert!(matches!(execution, vatline_model::Execution::Failed(_)), "{execution:?}");
    assert_eq!(cluster.harness.trace.upgrade_count, 0);
}
