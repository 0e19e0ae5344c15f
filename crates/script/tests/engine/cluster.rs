//! Deploys successive versions of a class `Item`.

use vatline_bundle::{DeployMode, DeployPlan};
use vatline_model::{Engine, ErrorCode, Failure, Invocation, InvocationKind, Message, Reference, UpgradeSample};
use vatline_value::Value;

use crate::{backfills::build_application, harness::*};

const ROOT: &str = "export default class Root extends Persistent { make() { return create(Item, []); } }";

pub struct Cluster {
    pub harness: Harness,
    /// The arguments of `--accept-change`.
    pub accepted_changes: Vec<String>,
}

/// Returns the source of the class `Item`. Unless `members` has a list, its queries are `read`, and `probe` if it has that.
pub fn format_item(members: &str) -> String {
    let names = if members.contains("probe(") { "'read', 'probe'" } else { "'read'" };
    let list = if members.contains("static queries") { String::new() } else { format!("static queries = [{names}];") };
    format!("export class Item extends Persistent {{ {members}\n {list} read() {{ return {{ ...this }}; }} }}")
}

/// `steps` is the body of the only migration.
pub fn format_version(version: u32, members: &str, steps: &str) -> String {
    match version {
        1 => format_item(members),
        _ => format_item(&format!("{members} static migrations = {{ async {version}() {{ {steps} }} }};")),
    }
}

impl Cluster {
    pub fn new(classes: &str) -> Self {
        Self { harness: Harness::new(&format!("{classes}\n{ROOT}")), accepted_changes: Vec::new() }
    }

    pub fn plan_in_mode(&self, classes: &str, mode: DeployMode) -> Result<DeployPlan, String> {
        self.harness.plan_deploy(&build_application(&format!("{classes}\n{ROOT}")), mode, &self.accepted_changes)
    }

    pub fn plan_deploy(&self, classes: &str) -> Result<DeployPlan, String> {
        self.plan_in_mode(classes, DeployMode::Ordinary)
    }

    pub fn install_plan(&mut self, plan: DeployPlan) {
        self.harness.install_application(plan.application);
    }

    /// Implements `deploy --check`.
    #[track_caller]
    pub fn check_deploy(&mut self, classes: &str) -> Result<Vec<UpgradeSample>, Failure> {
        self.harness.perform_dry_run(&self.plan_deploy(classes).unwrap())
    }

    /// Waits for the previous backfill, and deploys without a dry run.
    pub fn try_deploy(&mut self, classes: &str) -> Result<(), String> {
        self.harness.finish_backfill().map_err(|failure| failure.message)?;
        self.plan_deploy(classes).map(|plan| self.install_plan(plan))
    }

    #[track_caller]
    pub fn deploy_hotfix(&mut self, classes: &str) {
        self.install_plan(self.plan_in_mode(classes, DeployMode::Hotfix).unwrap());
    }

    #[track_caller]
    pub fn deploy_revert(&mut self, classes: &str) {
        self.install_plan(self.plan_in_mode(classes, DeployMode::Revert).unwrap());
    }

    /// Asserts that a call, a query and the backfill each fail to upgrade `item`, and change nothing.
    #[track_caller]
    pub fn expect_invalid_upgrade(&mut self, item: Reference, message_part: &str) {
        let rows = self.harness.store.rows.clone();
        for kind in [InvocationKind::Call, InvocationKind::Query] {
            let result = decode_execution(self.harness.execute(kind, item, "read", &[]));
            expect_failure(result, ErrorCode::InvalidValue, message_part);
        }
        let result = self.harness.upgrade_object(item).map(|()| Value::Undefined);
        expect_failure(result, ErrorCode::InvalidValue, message_part);
        assert_eq!(self.harness.store.rows, rows);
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
