//! No node executes earlier code on the data of a later deploy, or for a request that follows the deploy's reply.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use vatline_model::{
    DeployNumber, Engine, ErrorCode, Execution, Failure, Invocation, InvocationKind, Key, Lane, NodeId, ObjectId,
    RowAddress, TimelineId, TransactionId, Turn,
    admin::directory::DeployReply,
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Crash},
    get_deploy_request,
    workload::{METHOD, decode_payload, encode_payload, get_target},
};

use crate::support::*;

const NODE_COUNT: u32 = 6;
const VATS: [TimelineId; 3] = [A, B, C];
const COLUMN: &[u8] = b"deploy";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum LoadMode {
    #[default]
    Immediate,
    Unfinished,
    Failing,
}

thread_local! {
    /// That of each inline engine, in the order in which the nodes have started.
    static LOAD_MODES: RefCell<Vec<Rc<Cell<LoadMode>>>> = RefCell::default();
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Access {
    /// The first is the root.
    vats: Vec<TimelineId>,
    object_index: u8,
    is_query: bool,
    is_background: bool,
    /// It reads nothing, so its first contact with another vat is its prepare.
    is_write_only: bool,
    /// After its reads, it does not end until this deploy executes it.
    min_deploy: u32,
    /// It requires an upgrade with each `min_deploy`, all of which fail. `writing_deploy` is the earliest that has executed one.
    upgrades: Vec<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Observation {
    executing_deploy: u32,
    /// The latest deploy that has written one of the objects.
    writing_deploy: u32,
}

/// Each call stores the engine's deploy in one object of each vat of an [`Access`].
struct RecordingEngine {
    lane: Lane,
    deploy: DeployNumber,
    load_mode: Rc<Cell<LoadMode>>,
}

impl Engine for RecordingEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, _bundle: &Bytes) -> Result<(), Failure> {
        if self.load_mode.get() == LoadMode::Failing {
            return Err(Failure::new(ErrorCode::LimitExceeded, "the load has exhausted its CPU time"));
        }
        self.deploy = deploy;
        Ok(())
    }

    fn prepare_deploy(&mut self, _deploy: DeployNumber, _bundle: &Bytes) -> bool {
        self.load_mode.get() != LoadMode::Unfinished || self.deploy == DeployNumber(0)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.deploy
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        let Some(access) = decode_payload::<Access>(&invocation.arguments) else {
            assert_eq!(invocation.kind, InvocationKind::CreateRoot);
            return Execution::Returned(encode_payload(&()));
        };
        if access.is_background && self.lane == Lane::Inline {
            return Execution::OverBudget;
        }
        let mut observation = Observation { executing_deploy: self.deploy.0, writing_deploy: 0 };
        for timeline in access.vats {
            let row = RowAddress { timeline, key: Key::from_object(ObjectId([access.object_index; 12])) };
            let cell = loop {
                match if access.is_write_only { Ok(None) } else { turn.read_cell(&row, COLUMN) } {
                    Ok(cell) => break cell,
                    Err(_) if turn.wait_for_fetches() => {}
                    Err(_) => return Execution::Incomplete,
                }
            };
            observation.writing_deploy = observation.writing_deploy.max(cell.map_or(0, |cell| cell[0].into()));
            if !access.is_query {
                turn.write_cell(&row, COLUMN, Some([self.deploy.0 as u8][..].into()));
            }
        }
        if self.deploy.0 < access.min_deploy {
            return Execution::DeployMissing(DeployNumber(access.min_deploy));
        }
        if invocation.kind == InvocationKind::Upgrade {
            return Execution::Failed(Failure::new(ErrorCode::ApplicationError, self.deploy.0.to_string()));
        }
        let encode_upgrade = |&min_deploy: &u32| encode_payload(&Access { min_deploy, ..Access::default() });
        let upgrades = Vec::from_iter(access.upgrades.iter().map(encode_upgrade));
        let find_deploy = |arguments: &Bytes| turn.find_upgrade_failure(arguments)?.message.parse::<u32>().ok();
        let Some(deploys) = upgrades.iter().map(find_deploy).collect::<Option<Vec<_>>>() else {
            return Execution::UpgradesRequired(upgrades);
        };
        observation.writing_deploy = deploys.into_iter().min().unwrap_or(observation.writing_deploy);
        Execution::Returned(encode_payload(&observation))
    }
}

fn create_engine(lane: Lane) -> Box<dyn Engine> {
    let load_mode = Rc::<Cell<LoadMode>>::default();
    if lane == Lane::Inline {
        LOAD_MODES.with_borrow_mut(|modes| modes.push(load_mode.clone()));
    }
    Box::new(RecordingEngine { lane, deploy: DeployNumber(0), load_mode })
}

struct Fixture {
    simulation: Simulation,
    /// By node id, less 1.
    load_modes: Vec<Rc<Cell<LoadMode>>>,
    request_count: u32,
    deploy_count: u32,
}

impl Fixture {
    fn start(seed: u64) -> Result<Self, Violation> {
        Self::start_nodes(seed, NODE_COUNT)
    }

    fn start_nodes(seed: u64, node_count: u32) -> Result<Self, Violation> {
        let mut simulation = Simulation::with_engine(seed, ClusterOptions::new(node_count), create_engine);
        let load_modes = LOAD_MODES.take();
        simulation.deploy(3)?;
        simulation.run_for(Duration::from_secs(1))?;
        Ok(Self { simulation, load_modes, request_count: 0, deploy_count: 1 })
    }

    fn set_load_mode(&self, node: NodeId, mode: LoadMode) {
        self.load_modes[node.0 as usize - 1].set(mode);
    }

    fn start_node(&mut self, node: NodeId) {
        self.simulation.cluster.start_node(node);
        self.load_modes[node.0 as usize - 1] = LOAD_MODES.take().remove(0);
    }

    fn get_hosts(&self, timeline: TimelineId) -> Vec<NodeId> {
        self.simulation.clients.placement[timeline.0 as usize].clone()
    }

    fn submit_deploy(&mut self, node: NodeId) -> TaskId {
        self.deploy_count += 1;
        self.simulation.submit_admin(Route::Node(node), &get_deploy_request(self.deploy_count))
    }

    fn wait_for_deploy(&mut self, task: TaskId) -> Result<DeployReply, Violation> {
        match self.simulation.wait_for_task(task, 3 * TIMEOUT)? {
            ResponseBody::Admin(json) => Ok(serde_json::from_str(&json).unwrap()),
            body => panic!("body={body:?}"),
        }
    }

    fn submit_access(&mut self, delay: Duration, access: &Access) -> TaskId {
        self.request_count += 1;
        let Simulation { cluster, clients, .. } = &mut self.simulation;
        let (target, arguments) = (cluster.key.issue_token(get_target(access.vats[0])), encode_payload(access));
        let (id, method) = (TransactionId::Keyed(self.request_count.to_string()), METHOD.into());
        let body = match access.is_query {
            true => RequestBody::Query { target, method, arguments, timeout_ms: 5000 },
            false => {
                let acknowledged = Vec::new();
                RequestBody::Call(Call { kind: CallKind::Retained, id, target, method, arguments, acknowledged })
            }
        };
        clients.submit_request(cluster.time() + delay, Route::Leader(access.vats[0]), body)
    }

    /// Returns `None` if the call has aborted because a vat was unavailable.
    fn wait_for_observation(&mut self, task: TaskId) -> Result<Option<Observation>, Violation> {
        match self.simulation.wait_for_task(task, 3 * TIMEOUT)? {
            ResponseBody::Committed { result: Some(result), .. } | ResponseBody::QueryResult(result) => {
                Ok(Some(decode_payload(&result).unwrap()))
            }
            ResponseBody::Aborted { failure, .. } if failure.code == ErrorCode::TimelineUnavailable => Ok(None),
            body => panic!("body={body:?}"),
        }
    }

    /// Commits a call in `vat` alone, and returns the deploy that has executed it.
    fn commit_call(&mut self, vat: TimelineId) -> Result<u32, Violation> {
        let access = Access { vats: vec![vat], ..Access::default() };
        let task = self.submit_access(Duration::ZERO, &access);
        Ok(self.wait_for_observation(task)?.unwrap().executing_deploy)
    }

    fn separate_nodes(&mut self, nodes: &[NodeId]) {
        let others = Vec::from_iter(self.simulation.cluster.list_nodes().filter(|node| !nodes.contains(node)));
        for (&node, &other) in nodes.iter().flat_map(|node| others.iter().map(move |other| (node, other))) {
            self.simulation.cluster.network.block_link(node, other);
            self.simulation.cluster.network.block_link(other, node);
        }
    }

    /// Returns a vat and two of its hosts, without which the directory has a majority.
    fn find_separable_majority(&self) -> (TimelineId, Vec<NodeId>) {
        let directory = self.get_hosts(TimelineId::DIRECTORY);
        let find_majority = |vat| {
            let mut hosts = self.get_hosts(vat);
            hosts.sort_by_key(|node| directory.contains(node));
            hosts.truncate(2);
            (2 * hosts.iter().filter(|node| directory.contains(node)).count() < directory.len()).then_some((vat, hosts))
        };
        VATS.into_iter().find_map(find_majority).unwrap()
    }

    fn find_other_node(&self, nodes: &[NodeId]) -> NodeId {
        self.simulation.cluster.list_nodes().find(|node| !nodes.contains(node)).unwrap()
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Partition,
    Restart,
    Load(LoadMode),
}

/// Deploys during `fault`, which ends at a random time after the reply, or after 5 s without one.
fn check_deploy_during_fault(fixture: &mut Fixture, rng: &mut SmallRng, fault: Fault) -> TestResult {
    let hosts = fixture.get_hosts(*VATS.choose(rng).unwrap());
    let nodes = match fault {
        Fault::Partition if rng.random() => fixture.find_separable_majority().1,
        Fault::Load(LoadMode::Unfinished) => hosts[..rng.random_range(1..=3)].to_vec(),
        _ => hosts[..1].to_vec(),
    };
    match fault {
        Fault::Partition => fixture.separate_nodes(&nodes),
        Fault::Restart => fixture.simulation.cluster.crash_node(nodes[0], Crash::PowerLoss),
        Fault::Load(mode) => nodes.iter().for_each(|&node| fixture.set_load_mode(node, mode)),
    }
    let submit_accesses = |fixture: &mut Fixture, rng: &mut SmallRng| {
        let submit_access = |_| {
            let (vat_count, object_index) = (rng.random_range(1..=2), rng.random_range(0..3));
            let vats = VATS.choose_multiple(rng, vat_count).copied().collect();
            let access = Access {
                vats,
                object_index,
                is_query: rng.random(),
                is_background: rng.random(),
                is_write_only: false,
                ..Access::default()
            };
            let max_delay_ms = *[20, 2000].choose(rng).unwrap();
            (fixture.submit_access(Duration::from_millis(rng.random_range(0..max_delay_ms)), &access), access)
        };
        Vec::from_iter((0..100).map(submit_access))
    };
    let concurrent_accesses = submit_accesses(fixture, rng);
    let deploy = fixture.submit_deploy(fixture.find_other_node(&nodes));
    let has_returned = |simulation: &Simulation| simulation.clients.get_task(deploy).result.is_some();
    if !fixture.simulation.run_until(Duration::from_secs(5), |simulation| has_returned(simulation))? {
        nodes.iter().for_each(|&node| fixture.set_load_mode(node, LoadMode::Immediate));
    }
    let reply = fixture.wait_for_deploy(deploy)?;
    let later_accesses = submit_accesses(fixture, rng);

    fixture.simulation.run_for(Duration::from_millis(*[0, 30, 1000].choose(rng).unwrap()))?;
    fixture.simulation.cluster.network.heal();
    if let Fault::Restart = fault {
        fixture.start_node(nodes[0]);
    }
    if let Fault::Restart | Fault::Partition = fault {
        nodes.iter().for_each(|&node| fixture.set_load_mode(node, LoadMode::Unfinished));
    }
    fixture.simulation.run_for(Duration::from_millis(rng.random_range(0..3000)))?;
    nodes.iter().for_each(|&node| fixture.set_load_mode(node, LoadMode::Immediate));

    let is_separated = |vat: &TimelineId| {
        matches!(fault, Fault::Partition)
            && nodes.iter().filter(|node| fixture.get_hosts(*vat).contains(node)).count() > 1
    };
    let separated_vats = Vec::from_iter(VATS.into_iter().filter(is_separated));
    for (accesses, is_later) in [(concurrent_accesses, false), (later_accesses, true)] {
        for (task, access) in accesses {
            let Some(observation) = fixture.wait_for_observation(task)? else { continue };
            let context = format!("fault={fault:?}, nodes={nodes:?}, access={access:?}, observation={observation:?}");
            assert!(observation.executing_deploy >= observation.writing_deploy, "{context}");
            if is_later && !access.vats.iter().all(|vat| separated_vats.contains(vat)) {
                assert_eq!(observation.executing_deploy, reply.version.0, "{context}");
            }
        }
    }
    fixture.simulation.run_for(TIMEOUT)
}

fn check_random_deploys(fault: Fault) -> TestResult {
    for seed in 0..4 {
        println!("seed={seed}");
        let (mut fixture, mut rng) = (Fixture::start(seed)?, SmallRng::seed_from_u64(seed));
        (0..3).try_for_each(|_| check_deploy_during_fault(&mut fixture, &mut rng, fault))?;
    }
    Ok(())
}

#[test]
fn no_earlier_code_runs_after_a_partition() -> TestResult {
    check_random_deploys(Fault::Partition)
}

#[test]
fn no_earlier_code_runs_after_a_restart() -> TestResult {
    check_random_deploys(Fault::Restart)
}

#[test]
fn no_earlier_code_runs_during_a_slow_load() -> TestResult {
    check_random_deploys(Fault::Load(LoadMode::Unfinished))
}

#[test]
fn no_earlier_code_runs_after_a_failed_load() -> TestResult {
    check_random_deploys(Fault::Load(LoadMode::Failing))
}

#[test]
fn node_whose_load_fails_leads_no_vat_until_a_retry_succeeds() -> TestResult {
    let mut fixture = Fixture::start(1)?;
    let node = fixture.get_hosts(A)[0];
    fixture.set_load_mode(node, LoadMode::Failing);
    let deploy = fixture.submit_deploy(node);
    assert!(fixture.wait_for_deploy(deploy)?.installation_error.is_some());
    for _ in 0..3 {
        assert_eq!(fixture.commit_call(A)?, 2);
        assert_ne!(fixture.simulation.clients.get_leader_hint(A), Some(node));
        assert!(!fixture.simulation.cluster.get_report(node).unwrap().is_ready);
        fixture.simulation.run_for(TIMEOUT)?;
    }

    fixture.set_load_mode(node, LoadMode::Immediate);
    fixture.simulation.run_for(3 * TIMEOUT)?;
    assert!(fixture.simulation.cluster.get_report(node).unwrap().is_ready);
    assert_eq!(fixture.commit_call(A)?, 2);
    assert_eq!(fixture.simulation.clients.get_leader_hint(A), Some(node));
    let repeat = fixture.simulation.submit_admin(Route::Node(node), &get_deploy_request(fixture.deploy_count));
    assert_eq!(fixture.wait_for_deploy(repeat)?.installation_error, None);
    Ok(())
}

#[test]
fn vat_that_a_deploy_cannot_reach_keeps_committing() -> TestResult {
    let mut fixture = Fixture::start(1)?;
    let (vat, nodes) = fixture.find_separable_majority();
    fixture.separate_nodes(&nodes);
    let deploy = fixture.submit_deploy(fixture.find_other_node(&nodes));
    assert_eq!(fixture.wait_for_deploy(deploy)?.unreachable_nodes.len(), 2);
    assert_eq!(fixture.commit_call(vat)?, 1);
    Ok(())
}

#[test]
fn attempt_of_earlier_code_does_not_commit_in_a_vat_that_the_deploy_has_reached() -> TestResult {
    let mut fixture = Fixture::start_nodes(1, 24)?;
    let (vat, nodes) = fixture.find_separable_majority();
    // The separated nodes suspect only their peers, so they send this vat a prepare without a probe.
    let placement = &fixture.simulation.clients.placement;
    let copysets = placement.iter().filter(|hosts| hosts.iter().any(|node| nodes.contains(node)));
    let peers = Vec::from_iter(copysets.flatten());
    let index = placement.iter().rposition(|hosts| hosts.iter().all(|node| !peers.contains(&node))).unwrap();
    let reached_vat = TimelineId(index as u32);
    fixture.separate_nodes(&nodes);
    let deploy = fixture.submit_deploy(fixture.find_other_node(&nodes));
    fixture.wait_for_deploy(deploy)?;
    assert_eq!(fixture.commit_call(vat)?, 1);

    fixture.simulation.cluster.network.heal();
    let access = Access { vats: vec![vat, reached_vat], is_write_only: true, ..Access::default() };
    let task = fixture.submit_access(Duration::ZERO, &access);
    assert_eq!(fixture.wait_for_observation(task)?.unwrap().executing_deploy, 2);
    Ok(())
}

/// The code of a deploy cannot read the rows that preceded the backfill of the previous one.
#[test]
fn query_that_spans_deploys_reads_a_new_snapshot() -> TestResult {
    for is_background in [false, true] {
        let mut fixture = Fixture::start(1)?;
        let access = Access { vats: vec![A, B], is_query: true, is_background, min_deploy: 3, ..Access::default() };
        let query = fixture.submit_access(Duration::ZERO, &access);
        fixture.simulation.run_for(Duration::from_millis(100))?;
        for deploy in [2, 3] {
            assert_eq!(fixture.commit_call(B)?, deploy - 1);
            let task = fixture.submit_deploy(NodeId(1));
            fixture.wait_for_deploy(task)?;
        }
        let Observation { executing_deploy, writing_deploy } = fixture.wait_for_observation(query)?.unwrap();
        assert_eq!((executing_deploy, writing_deploy), (3, 2), "is_background={is_background}");
    }
    Ok(())
}

#[test]
fn call_that_spans_a_deploy_repeats_its_failed_upgrades() -> TestResult {
    for is_background in [false, true] {
        let mut fixture = Fixture::start(1)?;
        let access = Access { vats: vec![A], is_background, upgrades: vec![1, 2], ..Access::default() };
        let call = fixture.submit_access(Duration::ZERO, &access);
        fixture.simulation.run_for(Duration::from_millis(100))?;
        let deploy = fixture.submit_deploy(NodeId(1));
        fixture.wait_for_deploy(deploy)?;
        let Observation { executing_deploy, writing_deploy } = fixture.wait_for_observation(call)?.unwrap();
        assert_eq!((executing_deploy, writing_deploy), (2, 2), "is_background={is_background}");
    }
    Ok(())
}

/// One node has long suspected the leader, so the deploy gives up on it before its followers do.
#[test]
fn leader_that_hears_nothing_during_a_deploy_commits_no_later_call_with_earlier_code() -> TestResult {
    let mut fixture = Fixture::start(1)?;
    let hosts = fixture.get_hosts(A);
    let (leader, coordinator) = (hosts[0], hosts[1]);
    let peers = fixture.simulation.clients.placement.iter().filter(|replicas| replicas.contains(&leader)).flatten();
    let suspecting_node = peers.copied().find(|node| !hosts.contains(node)).unwrap();
    fixture.simulation.cluster.network.block_link(leader, suspecting_node);
    fixture.simulation.run_for(Duration::from_secs(3))?;
    fixture.commit_call(A)?;
    assert_eq!(fixture.simulation.clients.get_leader_hint(A), Some(leader));

    for node in fixture.simulation.cluster.list_nodes() {
        fixture.simulation.cluster.network.block_link(node, leader);
    }
    let deploy = fixture.submit_deploy(coordinator);
    assert_eq!(fixture.wait_for_deploy(deploy)?.unreachable_nodes, [leader]);
    fixture.simulation.cluster.network.heal();
    assert_eq!(fixture.commit_call(A)?, 2);
    Ok(())
}

/// The followers elect no successor, so they later accept whatever the leader has proposed in its term.
#[test]
fn paused_leader_whose_followers_lack_a_quorum_commits_no_later_call_with_earlier_code() -> TestResult {
    for seed in 0..12 {
        let mut fixture = Fixture::start(seed)?;
        let directory = fixture.get_hosts(TimelineId::DIRECTORY);
        let count_shared =
            |vat: &TimelineId| fixture.get_hosts(*vat).iter().filter(|node| directory.contains(node)).count();
        let vat = VATS.into_iter().min_by_key(count_shared).unwrap();
        fixture.commit_call(vat)?;
        let leader = fixture.simulation.clients.get_leader_hint(vat).unwrap();
        let hosts = fixture.get_hosts(vat);
        let followers = Vec::from_iter(hosts.iter().copied().filter(|&node| node != leader));
        fixture.simulation.cluster.network.block_link(followers[0], followers[1]);
        fixture.simulation.cluster.network.block_link(followers[1], followers[0]);
        // With an even seed, the leader finds no frame that announces the deploy when it continues.
        let is_isolated = seed % 2 == 0;
        if is_isolated {
            fixture.separate_nodes(&[leader]);
        }
        fixture.simulation.cluster.set_paused(leader, true);
        fixture.simulation.run_for(Duration::from_millis(200 * seed))?;
        let deploy = fixture.submit_deploy(fixture.find_other_node(&hosts));
        assert_eq!(fixture.wait_for_deploy(deploy)?.unreachable_nodes, [leader], "seed={seed}");

        fixture.simulation.clients.set_leader_hint(vat, leader);
        let task = fixture.submit_access(Duration::ZERO, &Access { vats: vec![vat], ..Access::default() });
        fixture.simulation.run_for(Duration::from_millis(10))?;
        fixture.simulation.cluster.network.heal();
        fixture.simulation.cluster.set_paused(leader, false);
        assert_eq!(fixture.wait_for_observation(task)?.unwrap().executing_deploy, 2, "seed={seed}");
    }
    Ok(())
}
