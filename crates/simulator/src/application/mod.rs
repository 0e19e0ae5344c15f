//! A simulated cluster that runs a TypeScript application on the production script engine, for the benchmarks.

mod client;
mod engine;

use std::{ops::Range, time::Duration};

use anyhow::{Result, bail, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_bench::schedule::{
    ANSWER_TIMEOUT, Fault, LeaderFault, Reply, ScheduleRunner, ScheduledRequest, Traffic, is_transient,
};
use vatline_model::{
    NodeId, TimelineId, Token, TransactionId,
    admin::{
        AdminRequest,
        deploy::DeployResponse,
        directory::{DeployReply, DirectoryRequest},
    },
    client::{Call, CallKind, Request, RequestBody, ResponseBody},
};
use vatline_value::Value;

use self::client::Client;
pub use self::engine::{build_application, create_script_engine};
use crate::{
    cluster::{Cluster, ClusterOptions, Crash, Processor, ProcessorCosts},
    queue::EventQueue,
};

/// The client numbers its requests from 0.
const OPERATOR_REQUEST_ID: u64 = u64::MAX;
const OPERATOR_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
enum NodeEvent {
    Crash,
    Restart,
    Pause,
    Resume,
}

pub struct ApplicationCluster {
    pub cluster: Cluster,
    client: Client,
    rng: SmallRng,
    /// Those of the next schedule, each with its time from the start.
    events: Vec<(Duration, NodeId, NodeEvent)>,
    /// That of the crashed processes, without frames.
    crashed_traffic: Traffic,
}

impl ApplicationCluster {
    pub fn new(seed: u64, options: ClusterOptions) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::with_engine(SmallRng::from_rng(&mut rng), options, create_script_engine);
        cluster.are_requests_pipelined = true;
        Self { cluster, client: Client::new(), rng, events: Vec::new(), crashed_traffic: Traffic::default() }
    }

    pub fn with_processors(mut self, costs: ProcessorCosts) -> Self {
        for node in self.cluster.list_nodes() {
            let processor = Processor::new(self.rng.random(), self.cluster.time());
            self.cluster.get_machine(node).processor.insert(processor).costs = costs;
        }
        self
    }

    /// Runs the cluster without requests.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.time() + duration;
        while self.cluster.time() < end {
            self.cluster.step(end);
        }
    }

    /// Keeps `nodes` down during `period` of the next schedule.
    pub fn schedule_crashes(&mut self, nodes: Vec<NodeId>, period: Range<Duration>) {
        for node in nodes {
            self.events.extend([(period.start, node, NodeEvent::Crash), (period.end, node, NodeEvent::Restart)]);
        }
    }

    /// Returns the node that last answered a request for `timeline`.
    pub fn get_leader(&self, timeline: TimelineId) -> NodeId {
        self.client.get_route(timeline)
    }

    /// Repeats `body` until a node answers it. All nodes must be running.
    fn send_operator_request(&mut self, body: &RequestBody) -> Result<ResponseBody> {
        let (deadline, mut node) = (self.cluster.time() + ANSWER_TIMEOUT, NodeId(1));
        loop {
            self.cluster.send_request(node, true, Request { request_id: OPERATOR_REQUEST_ID, body: body.clone() });
            let response = loop {
                ensure!(self.cluster.time() < deadline, "node={node} did not answer within {ANSWER_TIMEOUT:?}");
                match self.cluster.step(deadline) {
                    Some(response) if response.request_id == OPERATOR_REQUEST_ID => break response.body,
                    _ => {}
                }
            };
            match response {
                ResponseBody::NotLeader { leader } | ResponseBody::Interrupted { leader } => {
                    node = leader.or(self.cluster.list_nodes().find(|&next| next > node)).unwrap_or(NodeId(1))
                }
                ResponseBody::Refused(failure) if is_transient(failure.code) => {}
                response => return Ok(response),
            }
            self.run_for(OPERATOR_RETRY_DELAY);
        }
    }

    fn read_placement(&mut self) -> Result<()> {
        let request = RequestBody::Topology { first_timeline: TimelineId::DIRECTORY, timeline_count: u32::MAX };
        match self.send_operator_request(&request)? {
            ResponseBody::Topology(topology) => self.client.placement = topology.replicas,
            response => bail!("a topology request got response={response:?}"),
        }
        Ok(())
    }

    fn add_traffic(&self, mut traffic: Traffic, node: NodeId) -> Traffic {
        if let Some(report) = self.cluster.get_report(node) {
            traffic.entry_count += report.replication.entries_proposed_total;
            traffic.attempt_count += report.transactions.attempts_total;
            traffic.execution_count += report.transactions.executions_total;
        }
        traffic
    }

    fn inject_event(&mut self, node: NodeId, event: NodeEvent) {
        match event {
            NodeEvent::Crash => {
                self.crashed_traffic = self.add_traffic(self.crashed_traffic, node);
                self.cluster.crash_node(node, Crash::Process);
                self.client.handle_disconnect(self.cluster.time(), node);
            }
            NodeEvent::Restart => self.cluster.start_node(node),
            NodeEvent::Pause => self.cluster.set_paused(node, true),
            NodeEvent::Resume => self.cluster.set_paused(node, false),
        }
    }
}

impl ScheduleRunner for ApplicationCluster {
    fn deploy_sources(&mut self, sources: &[(&str, &str)]) -> Result<Token> {
        let deploy = DirectoryRequest::Deploy {
            id: self.rng.random(),
            previous: None,
            application: build_application(sources)?,
            options: Default::default(),
        };
        let request = RequestBody::Admin(serde_json::to_string(&AdminRequest::Directory(deploy))?);
        let root = loop {
            let json = match self.send_operator_request(&request)? {
                ResponseBody::Admin(json) => json,
                response => bail!("the deploy got response={response:?}"),
            };
            if let DeployResponse::<DeployReply>::Done(reply) = serde_json::from_str(&json)? {
                break reply.root;
            }
        };
        let call = Call {
            kind: CallKind::CreateRoot,
            id: TransactionId::Keyed("create-root".into()),
            target: root,
            method: String::new(),
            arguments: Value::encode_array(&[])?,
            acknowledged: Vec::new(),
        };
        match self.send_operator_request(&RequestBody::Call(call))? {
            ResponseBody::Committed { .. } => Ok(root),
            response => bail!("the creation of the root object got response={response:?}"),
        }
    }

    fn run_schedule(&mut self, requests: &mut dyn Iterator<Item = ScheduledRequest>) -> Result<Vec<Reply>> {
        self.read_placement()?;
        let (start, mut requests, mut faults) = (self.cluster.time(), requests.peekable(), EventQueue::new());
        self.events.drain(..).for_each(|(time, node, event)| faults.push(start + time, (node, event)));
        self.client.schedule_start = start;
        loop {
            let now = self.cluster.time();
            while let Some((_, (node, event))) = faults.pop_until(now) {
                self.inject_event(node, event);
            }
            while let Some(request) = requests.next_if(|request| start + request.send_time <= now) {
                self.client.submit_request(request)?;
            }
            self.client.handle_timers(&mut self.cluster)?;
            let next_send_time = requests.peek().map_or(Duration::MAX, |request| start + request.send_time);
            let next_input_time = next_send_time.min(faults.get_next_time());
            if next_input_time == Duration::MAX
                && let Some(replies) = self.client.take_replies()
            {
                return Ok(replies);
            }
            if let Some(response) = self.cluster.step(next_input_time.min(self.client.get_next_timer())) {
                self.client.handle_response(self.cluster.time(), response)?;
            }
        }
    }

    fn count_traffic(&mut self) -> Result<Traffic> {
        let traffic =
            self.cluster.list_nodes().fold(self.crashed_traffic, |traffic, node| self.add_traffic(traffic, node));
        Ok(Traffic { frame_count: self.cluster.network.frame_count(), ..traffic })
    }

    fn schedule_fault(&mut self, fault: Fault, timeline: TimelineId, period: Range<Duration>) -> Result<()> {
        let leader = self.get_leader(timeline);
        match fault {
            Fault::Outage => {
                let replicas = &self.client.placement[timeline.0 as usize];
                let nodes: Vec<_> = self.cluster.list_nodes().filter(|node| !replicas.contains(node)).take(2).collect();
                ensure!(
                    nodes.len() == 2,
                    "an outage needs 2 nodes without a replica of timeline={timeline}, got {nodes:?}"
                );
                self.schedule_crashes(nodes, period);
            }
            Fault::Leader(LeaderFault::Kill) => self.schedule_crashes(vec![leader], period),
            Fault::Leader(LeaderFault::Pause) => {
                self.events.extend([(period.start, leader, NodeEvent::Pause), (period.end, leader, NodeEvent::Resume)]);
            }
        }
        Ok(())
    }
}
