//! Compares each deploy with the stored objects, as the directory does.

use vatline_bundle::{DeployMode, DeployPlan, DeployRequest};
use vatline_model::{
    DeployNumber, Engine, Failure, Invocation, InvocationKind, KeySpace, Lane, Message, Reference,
    admin::directory::Application, decode_counter,
};
use vatline_script::ScriptEngine;
use vatline_value::Value;

use crate::harness::*;

const ROOT: &str = "export default class Root extends Persistent { make() { return create(Item, []); } }";

pub struct Cluster {
    pub harness: Harness,
    deployed: Option<Application>,
    /// The arguments of `--accept-change`.
    pub accepted_changes: Vec<String>,
}

/// Returns the source of the class `Item`.
pub fn format_item(members: &str) -> String {
    format!("export class Item extends Persistent {{ {members}\n read() {{ return {{ ...this }}; }} }}")
}

fn build_application(classes: &str) -> Application {
    let application = compile_source(&format!("{classes}\n{ROOT}")).to_application();
    let mut engine = ScriptEngine::new(Lane::Background);
    engine.install_deploy(DeployNumber(1), &application.bundle).unwrap();
    Application { classes: engine.list_classes(), ..application }
}

impl Cluster {
    pub fn without_history(classes: &str) -> Self {
        Self {
            harness: Harness::new(&format!("{classes}\n{ROOT}")),
            deployed: Some(build_application(classes)),
            accepted_changes: Vec::new(),
        }
    }

    /// Deploys as release 0.1.0 did, with no comparison and no generations.
    pub fn deploy_without_history(&mut self, classes: &str) {
        self.install_application(build_application(classes));
    }

    pub fn new(classes: &str) -> Self {
        let mut cluster =
            Self { harness: Harness::new(&format!("{classes}\n{ROOT}")), deployed: None, accepted_changes: Vec::new() };
        cluster.deploy(classes);
        cluster
    }

    pub fn plan_deploy(&self, classes: &str) -> Result<DeployPlan, String> {
        let number = DeployNumber(self.harness.engine.get_deploy().0 + 1);
        DeployPlan::new(&DeployRequest {
            candidate: &build_application(classes),
            active: self.deployed.as_ref(),
            number,
            mode: DeployMode::Ordinary,
            accepted_changes: &self.accepted_changes,
            is_backfill_finished: true,
        })
        .map_err(|error| error.to_string())
    }

    pub fn install_plan(&mut self, plan: DeployPlan) {
        self.install_application(plan.application);
    }

    pub fn install_application(&mut self, application: Application) {
        let engine = &mut self.harness.engine;
        engine.install_deploy(DeployNumber(engine.get_deploy().0 + 1), &application.bundle).unwrap();
        self.deployed = Some(application);
    }

    pub fn try_deploy(&mut self, classes: &str) -> Result<(), String> {
        let plan = self.plan_deploy(classes)?;
        let has_objects = |column: &str| {
            let mut rows =
                self.harness.store.rows.iter().filter(|(address, _)| address.key.is_in(KeySpace::ClassCount));
            rows.any(|(_, row)| decode_counter(row.get_column(column.as_bytes())) > 0)
        };
        for unreadable in &plan.unreadable_messages {
            if self.harness.store.messages.iter().any(|(message, _)| unreadable.filter.matches(message)) {
                return Err(unreadable.conflict.clone());
            }
        }
        match plan.unreadable_generations.iter().find(|generation| has_objects(&generation.count_column)) {
            Some(generation) => return Err(generation.conflicts.join("\n")),
            None => self.install_plan(plan),
        }
        Ok(())
    }

    #[track_caller]
    pub fn deploy(&mut self, classes: &str) {
        self.try_deploy(classes).unwrap();
    }

    #[track_caller]
    pub fn expect_refusal(&mut self, classes: &str, expected: &str) {
        let result = self.try_deploy(classes);
        assert!(result.as_ref().is_err_and(|message| message.contains(expected)), "{classes}\ngave {result:?}");
    }

    /// Runs the handler of `message`, as the transaction layer does.
    pub fn deliver_message(&mut self, message: Message) -> Result<Value, Failure> {
        let Message { target, method, arguments, deploy } = message;
        let invocation =
            Invocation { kind: InvocationKind::Call, target, method, arguments, wall_time_ms: 0, seed: [0; 16] };
        self.harness.engine.check_message(&invocation, deploy)?;
        decode_execution(self.harness.execute_encoded(
            invocation.kind,
            target,
            &invocation.method,
            invocation.arguments,
        ))
    }

    pub fn create_item(&mut self) -> Reference {
        self.harness.call_for_reference("make", &[])
    }

    #[track_caller]
    pub fn expect_fields(&mut self, item: Reference, expected_json: &str) {
        expect_json(self.harness.call_on(item, "read", &[]), expected_json);
    }
}

/// Returns a cluster with one object of an `Item` that has `members`.
pub fn store_item(members: &str) -> (Cluster, Reference) {
    let mut cluster = Cluster::new(&format_item(members));
    let item = cluster.create_item();
    (cluster, item)
}
