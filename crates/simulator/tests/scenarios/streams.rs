//! Streams: transactions that prepare their other timelines before the hot timeline sequences them.
//!
//! A purchase appends to the hot register, and to one in its root and one in a payee's timeline. Both of those store its
//! record, which has the hot register's length, so all but the first purchase of a burst commit with two amendments.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest},
    client::ResponseBody,
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Crash},
    workload::{Field, Observation, ProgramId, Record, Set, Step},
};

use crate::{
    backup::{restore_backup, take_backup},
    support::*,
};

const NODE_COUNT: u32 = 18;
pub const HOT: TimelineId = A;
/// The timelines that follow `HOT`. Each is the root of some purchases and the payee of others.
pub const BUYER_COUNT: u8 = 6;
/// Enough for the hot leader to open a stream.
const WARM_UP_COUNT: u8 = 5 * BUYER_COUNT;
pub const CALL_INTERVAL: Duration = Duration::from_millis(2);
const BURST_SIZE: u8 = BUYER_COUNT;
pub const MILLISECOND: Duration = Duration::from_millis(1);
/// The limit of promise 5.
const MAX_OUTAGE: Duration = Duration::from_secs(2);

/// A timeline's part in the first purchase of a burst.
#[derive(Clone, Copy, Debug)]
enum StreamRole {
    Root,
    Payee,
    Sequencer,
    Witness,
}

const STREAM_ROLES: [StreamRole; 4] = [StreamRole::Root, StreamRole::Payee, StreamRole::Sequencer, StreamRole::Witness];

/// What a run without faults shows. Every other run of the seed is the same until its fault.
pub struct ReferenceRun {
    /// From the submission of a burst until no attempt is prepared.
    duration_ms: u32,
}

pub fn get_buyer(index: u8) -> TimelineId {
    TimelineId(2 + u32::from(index % BUYER_COUNT))
}

/// Returns the root and the payee of purchase `index`.
pub fn get_parties(index: u8) -> [TimelineId; 2] {
    [get_buyer(index), get_buyer(index + 1)]
}

/// Returns the steps of purchase `index` outside the hot timeline.
fn list_payment_steps(index: u8) -> Vec<Step> {
    let [root, payee] = get_parties(index);
    vec![append(root, index), append(payee, index)]
}

/// Submits purchase `index` after `delay`, with `extra_steps` first.
pub fn submit_purchase(simulation: &mut Simulation, index: u8, delay: Duration, extra_steps: Vec<Step>) -> TaskId {
    let [root, payee] = get_parties(index);
    let steps = [extra_steps, list_payment_steps(index), vec![append(HOT, 0), Step::CopyRecord(payee)]].concat();
    let program = simulation.generator.create_program(steps);
    simulation.clients.submit_call(&simulation.cluster, simulation.time() + delay, root, &program)
}

fn submit_burst(simulation: &mut Simulation, get_extra_steps: impl Fn(u8) -> Vec<Step>) -> Vec<TaskId> {
    (0..BURST_SIZE).map(|index| submit_purchase(simulation, index, Duration::ZERO, get_extra_steps(index))).collect()
}

pub fn count_streamed_commits(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.batch_members_total)
}

pub fn count_prepared(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.prepared_count)
}

/// Returns a cluster without running transactions, in which every buyer's leader streams its next purchase.
pub fn start_streaming_cluster(seed: u64) -> Result<Simulation, Violation> {
    let options = ClusterOptions::new(NODE_COUNT);
    let mut simulation = Simulation::new(seed, options);
    simulation.deploy(1 + u32::from(BUYER_COUNT))?;
    simulation.generator.accounts = (0..BUYER_COUNT).map(get_buyer).chain([HOT]).map(|id| get_field(id, 250)).collect();
    simulation.run_for(Duration::from_millis(600))?;
    (0..BUYER_COUNT).try_for_each(|index| simulation.find_leader(get_buyer(index)).map(drop))?;
    simulation.find_leader(HOT)?;
    let submit = |index: u8| submit_purchase(&mut simulation, 100 + index, CALL_INTERVAL * index.into(), Vec::new());
    let tasks: Vec<_> = (0..WARM_UP_COUNT).map(submit).collect();
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    simulation.run_for(10 * MILLISECOND)?;
    assert!(count_streamed_commits(&simulation) > 0 && count_prepared(&simulation) == 0);
    Ok(simulation)
}

/// Runs a burst without faults, and asserts that each of its purchases is streamed.
pub fn run_reference_burst(seed: u64) -> Result<ReferenceRun, Violation> {
    let start_burst = || {
        let mut simulation = start_streaming_cluster(seed)?;
        let tasks = submit_burst(&mut simulation, |_| Vec::new());
        Ok::<_, Violation>((simulation, tasks))
    };
    let (mut simulation, tasks) = start_burst()?;
    let (start_time, initial_count) = (simulation.time(), count_streamed_commits(&simulation));
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) == 0)?);
    assert_eq!(count_streamed_commits(&simulation) - initial_count, u64::from(BURST_SIZE));
    let duration_ms = (simulation.time() - start_time).as_millis() as u32 + 1;

    Ok(ReferenceRun { duration_ms })
}

impl StreamRole {
    fn get_timeline(self) -> TimelineId {
        match self {
            Self::Root => get_parties(0)[0],
            Self::Payee => get_parties(0)[1],
            Self::Sequencer => HOT,
            Self::Witness => TimelineId::DIRECTORY,
        }
    }
}

/// Interrupts a burst at every `step_ms`, once for the leader of each role.
fn sweep_leader_faults(step_ms: usize, inject_fault: impl Fn(&mut Simulation, NodeId)) -> TestResult {
    let reference = run_reference_burst(1)?;
    for role in STREAM_ROLES {
        for delay_ms in (0..=reference.duration_ms).step_by(step_ms) {
            println!("role={role:?} delay_ms={delay_ms}");
            let mut simulation = start_streaming_cluster(1)?;
            let tasks = submit_burst(&mut simulation, |_| Vec::new());
            simulation.run_for(MILLISECOND * delay_ms)?;
            let leader = get_first_leader(&simulation, role.get_timeline());
            inject_fault(&mut simulation, leader);
            assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; BURST_SIZE as usize]);
            simulation.verify()?;
            assert_eq!(expect_whole_purchases(&mut simulation)?, u32::from(WARM_UP_COUNT + BURST_SIZE));
        }
    }
    Ok(())
}

/// Returns the node that placement prefers, which leads `timeline` until the first fault.
pub fn get_first_leader(simulation: &Simulation, timeline: TimelineId) -> NodeId {
    simulation.clients.placement[timeline.0 as usize][0]
}

/// Asserts that each purchase has the same record in its root and its payee, and that their serial numbers count up to
/// the hot register's length. Returns that length.
pub fn expect_whole_purchases(simulation: &mut Simulation) -> Result<u32, Violation> {
    let steps = (0..BUYER_COUNT).map(|index| Step::ListRecords(get_buyer(index))).collect();
    let mut copies: BTreeMap<ProgramId, Vec<Record>> = BTreeMap::new();
    for observation in simulation.run_query(HOT, steps)? {
        let Observation::Listed(record) = observation else { continue };
        copies.entry(record.program).or_default().push(record);
    }
    let mut serials = Vec::new();
    for records in copies.values() {
        let hot_appends = records[0].observations.iter().filter_map(|observation| match observation {
            Observation::Appended { field, previous } if *field == get_field(HOT, 0) => Some(previous.length),
            _ => None,
        });
        for serial in hot_appends {
            assert!(records.len() == 2 && records[0] == records[1], "records={records:?}");
            serials.push(serial);
        }
    }
    serials.sort_unstable();
    let length = get_length(simulation, HOT, 0)?;
    assert_eq!(serials, (0..length).collect::<Vec<_>>());
    Ok(length)
}

#[test]
fn result_of_the_hot_leader_replaces_the_prepared_writes_in_every_timeline() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let initial_count = count_streamed_commits(&simulation);
    let tasks = submit_burst(&mut simulation, |_| Vec::new());
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; BURST_SIZE as usize]);
    assert_eq!(count_streamed_commits(&simulation) - initial_count, u64::from(BURST_SIZE));
    assert_eq!(expect_whole_purchases(&mut simulation)?, u32::from(WARM_UP_COUNT + BURST_SIZE));
    simulation.verify()
}

#[test]
fn purchases_commit_whole_through_a_crash_of_any_leader_at_any_millisecond() -> TestResult {
    sweep_leader_faults(1, |simulation, leader| simulation.cluster.crash_node(leader, Crash::Process))
}

#[test]
fn purchases_commit_whole_through_a_power_loss_of_any_leader() -> TestResult {
    sweep_leader_faults(3, |simulation, leader| simulation.cluster.crash_node(leader, Crash::PowerLoss))
}

#[test]
fn purchases_commit_whole_while_a_deposed_leader_keeps_running() -> TestResult {
    sweep_leader_faults(3, |simulation, leader| simulation.cluster.isolate_node(leader))
}

/// Crashes two replicas of `timeline` after `fault_offset` of steady purchases. The later calls use the same cells, and
/// are purchases unless the hot timeline is lost.
fn check_majority_loss(seed: u64, timeline: TimelineId, fault_offset: Duration) -> TestResult {
    let mut simulation = start_streaming_cluster(seed)?;
    let placement = simulation.clients.placement.clone();
    // An election of the hot timeline would be a second fault, whose delay adds to that of the first.
    let is_spared = |node: &NodeId| timeline != HOT && *node == get_first_leader(&simulation, HOT);
    let lost_nodes: Vec<_> =
        placement[timeline.0 as usize].iter().copied().filter(|node| !is_spared(node)).take(2).collect();
    let is_lost = |id: TimelineId| lost_nodes.iter().all(|node| placement[id.0 as usize].contains(node));
    let (start_time, initial_count) = (simulation.time(), count_streamed_commits(&simulation));
    let mut unaffected = Vec::new();
    let offsets = (0..).map(|number| CALL_INTERVAL * number).take_while(|&offset| offset < fault_offset + MAX_OUTAGE);
    for (offset, index) in offsets.zip((0..40 * BUYER_COUNT).cycle()) {
        let ([root, payee], is_purchase) = (get_parties(index), offset < fault_offset || !is_lost(HOT));
        let task = if is_purchase {
            submit_purchase(&mut simulation, index, offset, Vec::new())
        } else {
            let program = simulation.generator.create_program(list_payment_steps(index));
            simulation.clients.submit_call(&simulation.cluster, start_time + offset, root, &program)
        };
        // A call on a crashed root's leader would also measure the client's search for the next.
        let is_root_affected = lost_nodes.contains(&get_first_leader(&simulation, root));
        if !(is_root_affected || is_lost(root) || is_lost(payee) || (is_purchase && is_lost(HOT))) {
            unaffected.push(task);
        }
    }
    simulation.run_for(fault_offset)?;
    assert!(count_streamed_commits(&simulation) > initial_count && count_prepared(&simulation) > 0);
    lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    for task in unaffected {
        expect_commit(&mut simulation, task)?;
        let task = simulation.clients.get_task(task);
        let latency = task.result.as_ref().unwrap().0 - task.submitted_at;
        assert!(latency <= MAX_OUTAGE, "latency={latency:?} at offset={:?}", task.submitted_at - start_time);
    }
    simulation.verify()?;
    expect_whole_purchases(&mut simulation).map(drop)
}

#[test]
fn others_resume_within_2_s_when_any_timeline_loses_its_majority() -> TestResult {
    for seed in 1..=3 {
        for role in STREAM_ROLES {
            println!("seed={seed} role={role:?}");
            check_majority_loss(seed, role.get_timeline(), MILLISECOND * (100 + 3 * seed as u32))?;
        }
    }
    Ok(())
}

#[test]
fn purchase_whose_keys_depend_on_the_hot_value_stays_in_the_stream() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let initial_count = count_streamed_commits(&simulation);
    let source = Field { index: 1, ..get_field(HOT, 0) };
    let list_candidates = |index| (0..BURST_SIZE).map(move |serial| get_field(get_buyer(index), 200 + serial));
    let tasks = submit_burst(&mut simulation, |index| {
        vec![Step::TakeSerial { source, candidates: list_candidates(index).collect() }]
    });
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; BURST_SIZE as usize]);
    // All have prepared their first candidate, which is right for one. None may commit alone.
    assert_eq!(count_streamed_commits(&simulation) - initial_count, u64::from(BURST_SIZE));
    for serial in 0..BURST_SIZE {
        let lengths = (0..BURST_SIZE).map(|index| get_length(&mut simulation, get_buyer(index), 200 + serial));
        assert_eq!(lengths.sum::<Result<u32, _>>()?, 1, "serial={serial}");
    }
    expect_whole_purchases(&mut simulation)?;
    simulation.verify()
}

#[test]
fn purchase_that_throws_only_at_the_hot_leader_writes_nothing() -> TestResult {
    for is_counter in [false, true] {
        let mut simulation = start_streaming_cluster(1)?;
        let initial_count = count_streamed_commits(&simulation);
        // The hot account covers two of these, and every root sees it untouched.
        let tasks = submit_burst(&mut simulation, |index| {
            let (from, to, amount) = (get_field(HOT, 250), get_field(get_buyer(index), 250), 8);
            vec![if is_counter {
                Step::TransferCounters { from, to, amount }
            } else {
                Step::Transfer { from, to, amount }
            }]
        });
        // The two purchases that commit, and their batch, account for 5 prepared attempts.
        assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) > 5)?);
        let errors = wait_for_errors(&mut simulation, &tasks)?;
        let expected = if is_counter { ErrorCode::CounterOutOfBounds } else { ErrorCode::ApplicationError };
        assert_eq!(errors.iter().filter(|&&error| error == Some(expected)).count(), usize::from(BURST_SIZE - 2));
        // Those that throw are in the stream too, with the failure as their verdict.
        assert_eq!(count_streamed_commits(&simulation) - initial_count, u64::from(BURST_SIZE));
        for (index, error) in (0..).zip(errors) {
            for party in get_parties(index) {
                assert_eq!(get_length(&mut simulation, party, index)?, u32::from(error.is_none()));
            }
        }
        assert_eq!(expect_whole_purchases(&mut simulation)?, u32::from(WARM_UP_COUNT + 2));
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn restored_backup_has_whole_purchases_and_every_acknowledged_one() -> TestResult {
    let mut recovery_count = 0;
    for seed in 0..20 {
        println!("seed={seed}");
        let mut simulation = start_streaming_cluster(seed)?;
        let request = DirectoryRequest::ReadCatalog { first_timeline: TimelineId::DIRECTORY, is_cached: false };
        let catalog = simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(request))?;
        let initial_count = count_streamed_commits(&simulation);
        let submit = |index: u8| submit_purchase(&mut simulation, index, CALL_INTERVAL * index.into(), Vec::new());
        let tasks: Vec<_> = (0..80).map(submit).collect();
        simulation.run_for(MILLISECOND * (40 + seed as u32))?;
        assert!(count_streamed_commits(&simulation) > initial_count && count_prepared(&simulation) > 0);
        let is_committed = |task: &&TaskId| {
            matches!(simulation.clients.get_task(**task).result, Some((_, ResponseBody::Committed { .. })))
        };
        let acknowledged_count = u32::from(WARM_UP_COUNT) + tasks.iter().filter(is_committed).count() as u32;

        let mut restored = restore_backup(seed, take_backup(&mut simulation, catalog)?)?;
        restored.run_for(TIMEOUT)?;
        assert_eq!(count_prepared(&restored), 0);
        assert!(expect_whole_purchases(&mut restored)? >= acknowledged_count);
        recovery_count += sum_reports(&restored, None, |report| report.recoveries_total);
    }
    assert!(recovery_count > 0, "no cut had a prepared attempt");
    Ok(())
}

#[test]
fn scan_sees_an_entry_whose_key_depends_on_the_hot_value() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let (source, timeline) = (Field { index: 1, ..get_field(HOT, 0) }, get_buyer(1));
    for index in 0..60_u8 {
        let insert = |slot: u64| Step::Insert { set: Set::Rows(timeline), element: slot << 32 | u64::from(index) };
        let select = Step::Select { source, alternatives: (0..16).map(insert).collect() };
        let delay = CALL_INTERVAL * u32::from(index);
        submit_purchase(&mut simulation, index, delay, vec![select]);
        for (start, end) in (0..16).map(|slot| (slot << 32, (slot + 1) << 32)) {
            let scan = Step::Scan { timeline, start, end, limit: 100, is_reverse: false, is_removing: false };
            let query = simulation.generator.create_program(vec![scan, Step::Read(source)]);
            simulation.clients.submit_query(&simulation.cluster, simulation.time() + delay, timeline, &query);
        }
    }
    simulation.run_for(Duration::from_secs(1))?;
    simulation.verify()
}
