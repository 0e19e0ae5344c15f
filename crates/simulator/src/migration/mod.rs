//! Deploys versions of `application.ts` on the production script engine, as an operator does, while clients call it.

mod checker;

use std::{collections::BTreeMap, time::Duration};

pub use checker::{ItemState, MigrationStep};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::DeserializeOwned;
use vatline_bench::schedule::is_transient;
use vatline_model::{
    DeployNumber, ErrorCode, Failure, Reference, TransactionId,
    admin::{
        AdminRequest,
        deploy::{DeployMode, DeployOptions, DeployResponse, MigrationState, MigrationStatus},
        directory::{DeployReply, DirectoryRequest},
    },
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_value::Value;

use self::checker::Versions;
use crate::{
    Simulation,
    application::{build_application, create_script_engine},
    checker::{Promise, Violation, ensure},
    clients::{Route, TaskId},
    cluster::ClusterOptions,
    faults::FaultInjector,
    simulation::{PROGRESS_TIMEOUT, decode_admin_reply},
};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// Includes the longest backoff of a backfill.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(120);

/// One text of `application.ts`.
#[derive(Clone, Copy, Debug)]
pub struct Code {
    /// That of `Item`.
    pub version: u32,
    /// Distinguishes the texts of one version.
    pub revision: u32,
    /// The item whose migration throws.
    pub failing_id: Option<usize>,
}

impl Code {
    pub const fn new(version: u32) -> Self {
        Self { version, revision: 0, failing_id: None }
    }

    fn format_source(&self) -> String {
        include_str!("application.ts")
            .replace("$MIGRATIONS", if self.version == 1 { "unusedMigrations" } else { "migrations" })
            .replace("$VERSION", &self.version.to_string())
            .replace("$REVISION", &self.revision.to_string())
            .replace("$FAILING_ID", &self.failing_id.map_or(-1, |id| id as i64).to_string())
    }
}

/// A deploy that has been sent.
#[derive(Clone)]
pub struct DeployTask {
    request: AdminRequest,
    task: TaskId,
    code: Code,
    options: DeployOptions,
}

pub struct MigrationSimulation {
    pub simulation: Simulation,
    /// Runs during every wait.
    pub injector: FaultInjector,
    pub ledger: Reference,
    pub shards: Vec<Reference>,
    /// The initial items, by id.
    pub items: Vec<Reference>,
    deploy: DeployNumber,
    versions: Versions,
    /// The calls of `countCall`, each with the id of its item.
    item_calls: Vec<(usize, TaskId)>,
    /// The calls that add one item each. Their ids follow those of `items`.
    creations: Vec<TaskId>,
    request_count: u64,
}

impl MigrationSimulation {
    /// Deploys version 1, and creates a vat with each of `item_counts`.
    pub fn start(seed: u64, options: ClusterOptions, item_counts: &[usize]) -> Result<Self, Violation> {
        let mut simulation = Simulation::with_engine(seed, options, create_script_engine);
        let request = build_deploy_request(0, None, Code::new(1), DeployOptions::default());
        let root = simulation.request_admin::<DeployReply>(Route::AnyNode, &request)?.root.reference;
        simulation.read_placement()?;
        let mut this = Self {
            injector: FaultInjector::new(SmallRng::from_rng(&mut simulation.rng)),
            simulation,
            ledger: root,
            shards: Vec::new(),
            items: Vec::new(),
            deploy: DeployNumber(1),
            versions: Versions { latest: 1, reverts: Default::default() },
            item_calls: Vec::new(),
            creations: Vec::new(),
            request_count: 0,
        };
        let root_creation = this.submit_call(Duration::ZERO, CallKind::CreateRoot, root, "", &[]);
        this.wait_for_task(root_creation)?;
        this.ledger = get_reference(&this.call_method(root, "createLedger", &[])?);
        for &item_count in item_counts {
            let references = [this.ledger].into_iter().chain(this.shards.last().copied());
            let arguments: Vec<_> =
                references.map(|reference| this.simulation.cluster.key.issue_token(reference).into()).collect();
            let shard = get_reference(&this.call_method(root, "createShard", &arguments)?);
            let arguments = [this.items.len(), item_count].map(|number| Value::from(number as f64));
            let items = this.call_method(shard, "addItems", &arguments)?;
            this.items.extend(items.as_array().expect("addItems returns an array").iter().map(get_reference));
            this.shards.push(shard);
        }
        this.run_for(Duration::from_secs(1))?;
        this.simulation.read_placement()?;
        let objects = this.shards.iter().chain([&this.ledger]);
        this.simulation.generator.add_timelines(objects.map(|object| object.timeline));
        Ok(this)
    }

    pub fn get_version(&self) -> u32 {
        self.versions.latest
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end_time = self.simulation.time() + duration;
        self.injector.run(&mut self.simulation, end_time)
    }

    pub fn wait_for_task(&mut self, task: TaskId) -> Result<ResponseBody, Violation> {
        self.run_until_answer(task, PROGRESS_TIMEOUT)?;
        self.simulation.wait_for_task(task, Duration::ZERO)
    }

    /// Returns false at the timeout.
    fn run_until_answer(&mut self, task: TaskId, timeout: Duration) -> Result<bool, Violation> {
        let deadline = self.simulation.time() + timeout;
        while self.simulation.clients.get_task(task).result.is_none() {
            if self.simulation.time() >= deadline {
                return Ok(false);
            }
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(true)
    }

    /// Calls the initial item `id` after `delay`.
    pub fn submit_item_call(&mut self, delay: Duration, id: usize) -> TaskId {
        let task = self.submit_call(delay, CallKind::Retained, self.items[id], "countCall", &[]);
        self.item_calls.push((id, task));
        task
    }

    /// Adds an item to `shard` after `delay`.
    pub fn submit_creation(&mut self, delay: Duration, shard: Reference) -> TaskId {
        let arguments = [self.items.len() + self.creations.len(), 1].map(|number| Value::from(number as f64));
        let task = self.submit_call(delay, CallKind::Retained, shard, "addItems", &arguments);
        self.creations.push(task);
        task
    }

    pub fn submit_deploy(&mut self, code: Code, options: DeployOptions) -> DeployTask {
        tracing::info!(time = ?self.simulation.time(), ?code, ?options, "deploy");
        let request = build_deploy_request(self.simulation.rng.random(), Some(self.deploy), code, options.clone());
        DeployTask { task: self.simulation.submit_admin(Route::AnyNode, &request), request, code, options }
    }

    /// Sends the request of `deploy` again, as a client does after a lost answer.
    pub fn repeat_deploy(&mut self, deploy: DeployTask) -> DeployTask {
        DeployTask { task: self.simulation.submit_admin(Route::AnyNode, &deploy.request), ..deploy }
    }

    /// Continues the deploy until it is stored or refused. If its node fails, the request is repeated at any node.
    pub fn wait_for_deploy(&mut self, mut deploy: DeployTask) -> Result<Result<DeployReply, Failure>, Violation> {
        let deadline = self.simulation.time() + BACKFILL_TIMEOUT;
        loop {
            let response = self.wait_for_task(deploy.task)?;
            match (decode_admin_reply::<DeployResponse<DeployReply>>(&response), response) {
                (Some(DeployResponse::Pending(pending)), _) => {
                    ensure!(self.simulation.time() < deadline, Promise::Progress, "the deploy stays at {pending:?}");
                    let request = AdminRequest::Directory(DirectoryRequest::ContinueDeploy {
                        operation_id: pending.operation_id,
                    });
                    deploy.task = self.simulation.submit_admin(Route::Node(pending.node), &request);
                    if !self.run_until_answer(deploy.task, NODE_TIMEOUT)? {
                        deploy.task = self.simulation.submit_admin(Route::AnyNode, &deploy.request);
                    }
                }
                (Some(DeployResponse::Done(reply)), _) => {
                    let version = deploy.code.version;
                    (self.deploy, self.versions.latest) = (reply.version, version);
                    self.versions.reverts.extend((deploy.options.mode == DeployMode::Revert).then_some(version));
                    return Ok(Ok(reply));
                }
                (_, ResponseBody::Refused(failure)) if failure.message.ends_with("deploy again to see the cause") => {
                    deploy = self.submit_deploy(deploy.code, deploy.options);
                }
                (_, ResponseBody::Refused(failure)) => return Ok(Err(failure)),
                (_, response) => return Err(describe_response("a deploy", &response)),
            }
        }
    }

    pub fn try_deploy(
        &mut self,
        code: Code,
        options: DeployOptions,
    ) -> Result<Result<DeployReply, Failure>, Violation> {
        let deploy = self.submit_deploy(code, options);
        self.wait_for_deploy(deploy)
    }

    pub fn deploy_code(&mut self, code: Code, options: DeployOptions) -> Result<DeployReply, Violation> {
        let describe_refusal = |failure| Violation::new(Promise::Migration, format!("{code:?} was refused: {failure}"));
        self.try_deploy(code, options)?.map_err(describe_refusal)
    }

    pub fn set_pause(&mut self, is_paused: bool) -> Result<(), Violation> {
        self.request_count += 1;
        let request = DirectoryRequest::SetBackfillPause { id: self.request_count, is_paused };
        self.ask_directory::<serde_json::Value>(request).map(drop)
    }

    pub fn fetch_status(&mut self) -> Result<MigrationStatus, Violation> {
        self.ask_directory(DirectoryRequest::GetMigrationStatus)
    }

    /// Waits for a status of the latest deploy that satisfies `condition`.
    pub fn wait_for_status(
        &mut self,
        condition: impl Fn(&MigrationStatus) -> bool,
    ) -> Result<MigrationStatus, Violation> {
        let deadline = self.simulation.time() + BACKFILL_TIMEOUT;
        loop {
            let status = self.fetch_status()?;
            if status.deploy == self.deploy && condition(&status) {
                return Ok(status);
            }
            ensure!(self.simulation.time() < deadline, Promise::Progress, "the migration stays at {status:?}");
            self.run_for(STATUS_INTERVAL)?;
        }
    }

    /// Ends the faults, waits for the backfill, checks every item, and returns them in order of id.
    pub fn verify(&mut self) -> Result<Vec<ItemState>, Violation> {
        self.injector = FaultInjector::new(SmallRng::from_rng(&mut self.simulation.rng));
        self.simulation.end_faults();
        self.wait_for_status(|status| status.state == MigrationState::Stable)?;
        let expected_call_counts = self.count_committed_calls()?;
        // The reads below would hide an item that the backfill has missed, if they upgraded it with the same code.
        self.deploy_code(Code { revision: u32::MAX, ..Code::new(self.versions.latest) }, DeployOptions::default())?;
        self.simulation.retry_check(Simulation::check_all_quiescent)?;

        let mut items = Vec::new();
        for shard in self.shards.clone() {
            items.extend(self.read_result::<Vec<ItemState>>(shard, "describeItems")?);
        }
        items.sort_by_key(|item| item.id);
        let effect_counts =
            BTreeMap::from_iter(self.read_result::<Vec<(usize, usize)>>(self.ledger, "listEffectCounts")?);
        for item in &items {
            let is_missed = item.steps.iter().any(|step| step.revision == u32::MAX);
            ensure!(!is_missed, Promise::Migration, "the backfill has missed {item:?}");
            self.versions.check_steps(item, effect_counts.get(&item.id).copied().unwrap_or(0))?;
            let expected = expected_call_counts.get(&item.id);
            ensure!(expected == Some(&item.call_count), Promise::Outcome, "expected call_count={expected:?}: {item:?}");
        }
        let (item_count, expected_count) = (items.len(), expected_call_counts.len());
        ensure!(item_count == expected_count, Promise::Outcome, "item_count={item_count}, expected {expected_count}");
        Ok(items)
    }

    /// Fails if the times of the steps of `items` show three generations at once. No clock may have been stepped.
    pub fn check_generation_count(&self, items: &[ItemState]) -> Result<(), Violation> {
        self.versions.check_generation_count(items)
    }

    /// Returns a count for each item that must exist.
    fn count_committed_calls(&mut self) -> Result<BTreeMap<usize, usize>, Violation> {
        let mut counts: BTreeMap<_, _> = (0..self.items.len()).map(|id| (id, 0)).collect();
        let creations = (self.items.len()..).zip(self.creations.clone()).map(|call| (call, 0));
        for ((id, task), added_count) in creations.chain(self.item_calls.clone().into_iter().map(|call| (call, 1))) {
            match self.wait_for_task(task)? {
                ResponseBody::Committed { .. } => *counts.entry(id).or_default() += added_count,
                ResponseBody::Aborted { failure, .. }
                    if is_transient(failure.code)
                        || failure.code == ErrorCode::ErrorExpired
                        || failure.message.contains(&format!("cannot convert id={id}")) => {}
                response => return Err(describe_response(&format!("a call for id={id}"), &response)),
            }
        }
        Ok(counts)
    }

    fn ask_directory<Reply: DeserializeOwned>(&mut self, request: DirectoryRequest) -> Result<Reply, Violation> {
        let task = self.simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request.clone()));
        let response = self.wait_for_task(task)?;
        decode_admin_reply(&response).ok_or_else(|| describe_response(&format!("{request:?}"), &response))
    }

    fn submit_call(
        &mut self,
        delay: Duration,
        kind: CallKind,
        target: Reference,
        method: &str,
        arguments: &[Value],
    ) -> TaskId {
        self.request_count += 1;
        let call = Call {
            kind,
            id: TransactionId::Keyed(self.request_count.to_string()),
            target: self.simulation.cluster.key.issue_token(target),
            method: method.into(),
            arguments: Value::encode_array(arguments).expect("the arguments are valid"),
            acknowledged: Vec::new(),
        };
        let time = self.simulation.time() + delay;
        self.simulation.clients.submit_request(time, Route::Leader(target.timeline), RequestBody::Call(call))
    }

    /// Repeats a call that aborts for a transient cause.
    fn call_method(&mut self, target: Reference, method: &str, arguments: &[Value]) -> Result<Value, Violation> {
        let deadline = self.simulation.time() + PROGRESS_TIMEOUT;
        loop {
            let task = self.submit_call(Duration::ZERO, CallKind::Retained, target, method, arguments);
            match self.wait_for_task(task)? {
                ResponseBody::Committed { result: Some(result), .. } => {
                    return Ok(Value::decode(&result).expect("a result is a valid value"));
                }
                ResponseBody::Aborted { failure, .. }
                    if is_transient(failure.code) && self.simulation.time() < deadline => {}
                response => return Err(describe_response(method, &response)),
            }
        }
    }

    fn read_result<T: DeserializeOwned>(&mut self, target: Reference, method: &str) -> Result<T, Violation> {
        let json = self.call_method(target, method, &[])?.to_json();
        Ok(serde_json::from_str(&json.to_string()).expect("the result has the type that application.ts declares"))
    }
}

fn build_deploy_request(id: u64, previous: Option<DeployNumber>, code: Code, options: DeployOptions) -> AdminRequest {
    let application = build_application(&[("application.ts", &code.format_source())]).expect("the source compiles");
    AdminRequest::Directory(DirectoryRequest::Deploy { id, previous, application, options })
}

fn get_reference(value: &Value) -> Reference {
    value.as_token().expect("the result is a reference").reference
}

fn describe_response(request: &str, response: &ResponseBody) -> Violation {
    Violation::new(Promise::Protocol, format!("{request} got response={response:?}"))
}
