//! The event loop over a cluster and its clients, and the steps from which scenarios are written.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::DeserializeOwned;
use vatline_model::{
    ClassId, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{Application, Class, DeployReply, DirectoryRequest, Location},
    },
    client::{RequestBody, ResponseBody},
};

use crate::{
    checker::{Promise, ReplicaDigests, Violation, ensure},
    clients::{Clients, Route, TaskId},
    cluster::{Cluster, ClusterOptions, EngineFactory, WALL_CLOCK_ORIGIN},
    drain::Drain,
    workload::{Generator, Observation, ProgramId, Step, decode_payload},
};

/// How long a healthy cluster may take to finish anything.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Catches a node that spins, or a storm of messages that sustains itself.
const MAX_EVENTS_PER_NODE: u64 = 2_000_000;

pub struct Simulation {
    pub cluster: Cluster,
    pub clients: Clients,
    pub generator: Generator,
    pub rng: SmallRng,
    pub(crate) digests: ReplicaDigests,
    /// The furthest that any wall clock has been ahead. A timer that was set on it is due that much later.
    pub(crate) max_wall_clock_origin: Duration,
    pub(crate) drain: Option<Drain>,
}

impl Simulation {
    /// Starts the nodes. Call [`Self::deploy`] before submitting a program.
    pub fn new(seed: u64, options: ClusterOptions) -> Self {
        Self::start(seed, options, Cluster::new)
    }

    pub fn with_engine(seed: u64, options: ClusterOptions, create_engine: EngineFactory) -> Self {
        Self::start(seed, options, |rng, options| Cluster::with_engine(rng, options, create_engine))
    }

    fn start(
        seed: u64,
        options: ClusterOptions,
        create_cluster: impl FnOnce(SmallRng, ClusterOptions) -> Cluster,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed + crate::seed_sweep::SEED_OFFSET.get());
        let mut clients = Clients::new(SmallRng::from_rng(&mut rng));
        clients.can_results_expire = options.settings.transaction.result_retention < Duration::from_secs(24 * 3600);
        Self {
            cluster: create_cluster(SmallRng::from_rng(&mut rng), options),
            clients,
            generator: Generator::new(SmallRng::from_rng(&mut rng), vec![TimelineId(1)]),
            rng,
            digests: ReplicaDigests::default(),
            max_wall_clock_origin: WALL_CLOCK_ORIGIN,
            drain: None,
        }
    }

    /// Deploys, and chooses up to `timeline_count` timelines for the workload.
    pub fn deploy(&mut self, timeline_count: u32) -> Result<(), Violation> {
        let _: DeployReply = self.request_admin(Route::AnyNode, &get_deploy_request(0))?;
        self.read_placement()?;
        let timelines = (1..self.clients.placement.len() as u32).take(timeline_count as usize).map(TimelineId);
        self.generator = Generator::new(SmallRng::from_rng(&mut self.rng), timelines.collect());
        Ok(())
    }

    pub fn time(&self) -> Duration {
        self.cluster.time()
    }

    /// Steps the wall clock of `node`.
    pub fn set_wall_clock_origin(&mut self, node: NodeId, origin: Duration) {
        self.cluster.list_shards(node).for_each(|shard| self.cluster.get_machine(shard).wall_clock_origin = origin);
        self.max_wall_clock_origin = self.max_wall_clock_origin.max(origin);
        self.clients.can_results_expire |= origin.abs_diff(WALL_CLOCK_ORIGIN) > Duration::from_secs(3600);
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Runs until `condition` holds, which it evaluates after each event. Returns false at the timeout.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.time() + timeout;
        let max_event_count = MAX_EVENTS_PER_NODE * self.cluster.list_nodes().count() as u64;
        loop {
            self.clients.handle_timeouts(&mut self.cluster);
            if condition(self) {
                return Ok(true);
            }
            if self.time() == deadline {
                return Ok(false);
            }
            if let Some(response) = self.cluster.step(deadline.min(self.clients.get_next_timeout())) {
                self.clients.handle_response(self.cluster.time(), response)?;
                self.advance_drain();
            }
            let event_count = self.cluster.event_count();
            ensure!(event_count < max_event_count, Promise::Progress, "event_count={event_count} at {:?}", self.time());
        }
    }

    /// Runs until `task` has a final response.
    pub fn wait_for_task(&mut self, task: TaskId, timeout: Duration) -> Result<ResponseBody, Violation> {
        self.run_until(timeout, |simulation| simulation.clients.get_task(task).result.is_some())?;
        let task = self.clients.get_task(task);
        let describe_timeout = || format!("no answer within timeout={timeout:?} at {:?}: {task:?}", self.time());
        Ok(task.result.clone().ok_or_else(|| Violation::new(Promise::Progress, describe_timeout()))?.1)
    }

    /// Sends a call now.
    pub fn submit_call(&mut self, root: TimelineId, steps: Vec<Step>) -> (ProgramId, TaskId) {
        let program = self.generator.create_program(steps);
        (program.id, self.clients.submit_call(&self.cluster, self.time(), root, &program))
    }

    /// Sends a query now.
    pub fn submit_query(&mut self, root: TimelineId, steps: Vec<Step>) -> TaskId {
        let program = self.generator.create_program(steps);
        self.clients.submit_query(&self.cluster, self.time(), root, &program)
    }

    pub fn run_query(&mut self, root: TimelineId, steps: Vec<Step>) -> Result<Vec<Observation>, Violation> {
        let task = self.submit_query(root, steps);
        match self.wait_for_task(task, PROGRESS_TIMEOUT)? {
            ResponseBody::QueryResult(result) => Ok(decode_payload(&result).expect("a query returns observations")),
            body => Err(Violation::new(Promise::Protocol, format!("a query got response={body:?}"))),
        }
    }

    /// Submits a random call or query for `time`. A call may come with repeats and outcome requests.
    pub fn submit_random_program(&mut self, time: Duration) -> TaskId {
        let root = self.generator.draw_timeline();
        if self.rng.random_bool(0.2) {
            let program = self.generator.draw_query(root);
            return self.clients.submit_query(&self.cluster, time, root, &program);
        }
        let program = self.generator.draw_call(root);
        let task = self.clients.submit_call(&self.cluster, time, root, &program);
        let mut draw_followup_time = |probability| {
            let delay = crate::draw_duration(&mut self.rng, Duration::from_micros(50), Duration::from_secs(5));
            self.rng.random_bool(probability).then_some(time + delay)
        };
        if let Some(time) = draw_followup_time(0.15) {
            self.clients.submit_repeat(time, program.id);
        }
        if let Some(time) = draw_followup_time(0.15) {
            self.clients
                .submit_outcome_request(time.saturating_sub(Duration::from_micros(100)).max(self.time()), program.id);
        }
        task
    }

    pub fn submit_admin(&mut self, route: Route, request: &AdminRequest) -> TaskId {
        self.submit_admin_at(self.time(), route, request)
    }

    pub(crate) fn submit_admin_at(&mut self, time: Duration, route: Route, request: &AdminRequest) -> TaskId {
        let json = serde_json::to_string(request).expect("an admin request is serializable");
        self.clients.submit_request(time, route, RequestBody::Admin(json))
    }

    pub fn request_admin<Reply: DeserializeOwned>(
        &mut self,
        route: Route,
        request: &AdminRequest,
    ) -> Result<Reply, Violation> {
        let task = self.submit_admin(route, request);
        let response = self.wait_for_task(task, PROGRESS_TIMEOUT)?;
        decode_admin_reply(&response)
            .ok_or_else(|| Violation::new(Promise::Protocol, format!("request={request:?} got response={response:?}")))
    }

    /// Updates [`Clients::placement`] from a running node.
    pub fn read_placement(&mut self) -> Result<(), Violation> {
        let body = RequestBody::Topology { first_timeline: TimelineId::DIRECTORY, timeline_count: u32::MAX };
        let task = self.clients.submit_request(self.time(), Route::AnyNode, body);
        match self.wait_for_task(task, PROGRESS_TIMEOUT)? {
            ResponseBody::Topology(topology) => self.clients.placement = topology.replicas,
            body => return Err(Violation::new(Promise::Protocol, format!("a topology request got response={body:?}"))),
        }
        Ok(())
    }

    /// Runs until a node serves `timeline`, and returns it.
    pub fn find_leader(&mut self, timeline: TimelineId) -> Result<NodeId, Violation> {
        self.run_query(timeline, Vec::new())?;
        Ok(self.clients.get_leader_hint(timeline).expect("the node that answered is the hint"))
    }

    pub fn locate_timeline(&mut self, timeline: TimelineId) -> Result<Location, Violation> {
        self.request_admin(Route::AnyNode, &AdminRequest::Directory(DirectoryRequest::Locate { timeline }))
    }
}

pub(crate) fn decode_admin_reply<Reply: DeserializeOwned>(response: &ResponseBody) -> Option<Reply> {
    let ResponseBody::Admin(json) = response else { return None };
    serde_json::from_str(json).ok()
}

/// Returns a deploy whose bundle differs for each `revision`.
pub fn get_deploy_request(revision: u32) -> AdminRequest {
    let application = Application {
        bundle: Bytes::copy_from_slice(&revision.to_le_bytes()),
        classes: vec![Class { name: "Program".into(), id: ClassId(1), version: 1 }],
        root_class: "Program".into(),
    };
    AdminRequest::Directory(DirectoryRequest::Deploy {
        id: revision.into(),
        previous: None,
        application,
        options: Default::default(),
    })
}
