//! The cluster, the shorthands and the sweep that the scenarios share.

use std::time::Duration;

use vatline_model::{ErrorCode, NodeId, TimelineId, admin::transaction::TransactionReport, client::ResponseBody};
use vatline_node::Settings;
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::TaskId,
    cluster::{ClusterOptions, Frame},
    workload::{Field, ObjectAddress, Observation, ProgramId, Step},
};

pub type TestResult = Result<(), Violation>;

pub const A: TimelineId = TimelineId(1);
pub const B: TimelineId = TimelineId(2);
pub const C: TimelineId = TimelineId(3);
pub const TIMEOUT: Duration = Duration::from_secs(10);

pub fn get_field(timeline: TimelineId, object_index: u8) -> Field {
    Field { object: ObjectAddress { timeline, index: object_index }, index: 0 }
}

pub fn append(timeline: TimelineId, object_index: u8) -> Step {
    Step::Append(get_field(timeline, object_index))
}

pub fn read(timeline: TimelineId, object_index: u8) -> Step {
    Step::Read(get_field(timeline, object_index))
}

/// Returns a quiet cluster of 9 nodes in which `A`, `B` and `C` have different leaders.
pub fn start_cluster() -> Result<Simulation, Violation> {
    start_cluster_with(|_| {})
}

pub fn start_cluster_with(change_settings: impl FnOnce(&mut Settings)) -> Result<Simulation, Violation> {
    let mut options = ClusterOptions::new(9);
    change_settings(&mut options.settings);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(3)?;
    simulation.generator.accounts = vec![get_field(A, 0), get_field(B, 0), get_field(B, 1)];
    simulation.run_for(Duration::from_millis(600))?;
    let leaders = [simulation.find_leader(A)?, simulation.find_leader(B)?, simulation.find_leader(C)?];
    assert!(leaders[0] != leaders[1] && leaders[1] != leaders[2] && leaders[0] != leaders[2], "leaders={leaders:?}");
    Ok(simulation)
}

/// Submits a call on `A` that appends to object 0 of `A` and of `B`.
pub fn submit_transfer(simulation: &mut Simulation) -> (ProgramId, TaskId) {
    simulation.submit_call(A, vec![append(A, 0), append(B, 0)])
}

/// Returns every frame from the submission of a call until 5 ms after its answer.
pub fn capture_frames(
    simulation: &mut Simulation,
    submit: impl Fn(&mut Simulation) -> (ProgramId, TaskId),
) -> Result<Vec<Frame>, Violation> {
    simulation.cluster.captured_frames = Some(Vec::new());
    let (_, task) = submit(simulation);
    expect_commit(simulation, task)?;
    simulation.run_for(Duration::from_millis(5))?;
    Ok(simulation.cluster.captured_frames.take().unwrap())
}

/// The moment at which a sweep calls its fault: `frame` is the next to be sent.
pub struct Interruption {
    pub program: ProgramId,
    pub task: TaskId,
    pub sender: NodeId,
    pub receiver: NodeId,
}

/// Runs the call of `submit` once per frame that it causes, and calls `interrupt` before that frame.
#[track_caller]
pub fn sweep_frames(
    submit: impl Fn(&mut Simulation) -> (ProgramId, TaskId),
    interrupt: impl Fn(&mut Simulation, &Interruption) -> TestResult,
) {
    sweep_frames_from(start_cluster, submit, interrupt);
}

/// Like [`sweep_frames`], on the clusters that `start_cluster` returns.
#[track_caller]
pub fn sweep_frames_from(
    start_cluster: fn() -> Result<Simulation, Violation>,
    submit: impl Fn(&mut Simulation) -> (ProgramId, TaskId),
    interrupt: impl Fn(&mut Simulation, &Interruption) -> TestResult,
) {
    let frames = capture_frames(&mut start_cluster().unwrap(), &submit).unwrap();
    assert!(frames.len() >= 4, "frame_count={}", frames.len());
    for (frame_index, &Frame { sender, receiver, .. }) in frames.iter().enumerate() {
        let run = || {
            let mut simulation = start_cluster()?;
            let frame_count = simulation.cluster.network.frame_count() + frame_index as u64;
            let (program, task) = submit(&mut simulation);
            assert!(
                simulation.run_until(TIMEOUT, |simulation| simulation.cluster.network.frame_count() >= frame_count)?
            );
            interrupt(&mut simulation, &Interruption { program, task, sender, receiver })?;
            simulation.verify()
        };
        if let Err(violation) = run() {
            panic!("frame_index={frame_index} sender={sender} receiver={receiver}: {violation}");
        }
    }
}

#[track_caller]
pub fn expect_commit(simulation: &mut Simulation, task: TaskId) -> TestResult {
    expect_commit_within(simulation, task, TIMEOUT)
}

#[track_caller]
pub fn expect_commit_within(simulation: &mut Simulation, task: TaskId, timeout: Duration) -> TestResult {
    let body = simulation.wait_for_task(task, timeout)?;
    assert!(matches!(body, ResponseBody::Committed { .. }), "response={body:?}");
    Ok(())
}

/// Returns `None` for each call that committed, and the error code of each other.
pub fn wait_for_errors(simulation: &mut Simulation, tasks: &[TaskId]) -> Result<Vec<Option<ErrorCode>>, Violation> {
    let wait_for_error = |&task| match simulation.wait_for_task(task, TIMEOUT)? {
        ResponseBody::Aborted { failure, .. } => Ok(Some(failure.code)),
        _ => Ok(None),
    };
    tasks.iter().map(wait_for_error).collect()
}

/// Sums a field of the reports of the running nodes, other than `excluded_node`.
pub fn sum_reports(
    simulation: &Simulation,
    excluded_node: Option<NodeId>,
    get_count: impl Fn(&TransactionReport) -> u64,
) -> u64 {
    let nodes = simulation.cluster.list_nodes().filter(|&node| Some(node) != excluded_node);
    nodes.filter_map(|node| simulation.cluster.get_report(node)).map(|report| get_count(&report.transactions)).sum()
}

/// Returns the counters of object 0 of `A` and of `B`.
pub fn get_counter_balances(simulation: &mut Simulation) -> Result<Vec<i64>, Violation> {
    match simulation.run_query(A, vec![Step::Audit(vec![get_field(A, 0), get_field(B, 0)])])?.pop() {
        Some(Observation::Audited { counters, .. }) => Ok(counters.into_iter().map(|(_, balance)| balance).collect()),
        observation => panic!("an audit ended with observation={observation:?}"),
    }
}

/// Returns the number of appends to the first register of an object.
pub fn get_length(simulation: &mut Simulation, timeline: TimelineId, object_index: u8) -> Result<u32, Violation> {
    match simulation.run_query(timeline, vec![read(timeline, object_index)])?.pop() {
        Some(Observation::Read { value, .. }) => Ok(value.length),
        observation => panic!("a read ended with observation={observation:?}"),
    }
}
